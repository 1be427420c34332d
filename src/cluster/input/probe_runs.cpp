#include "cluster/input/probe_runs.h"

#include <spdlog/spdlog.h>

#include "base/record_file.h"

namespace sojourn::cluster {
namespace {
constexpr Format format{"the ledger of gaps", 2};
/// One that failed to read is kept under this name, out of the way of the next, until it has been taken in.
const std::string unread_name = "unread-ledger";
constexpr Nanos probe_runs_retry_period = 2s;

Result<Book> unpack_book(const SharedBytes& bytes) {
  struct FirstRun {
    int64_t rank = 0;
    std::map<Reason, RangeSet> gaps;
    std::map<Reason, Slot> endings;
  };
  const auto first = unpack<std::map<config::ProbeId, std::map<uint64_t, FirstRun>>>({format.name, 1}, bytes);
  if (!first) return unpack<Book>(format, bytes);
  Book book;
  for (const auto& [probe, runs] : *first) {
    for (const auto& [incarnation, run] : runs) {
      const Nanos heard(run.rank);
      book[probe][incarnation] = {run.rank, run.gaps, run.endings, 0, heard, run.endings.empty() ? 0ns : heard};
    }
  }
  return book;
}

Result<Book> load_book(Disk& disk, const std::string& name) {
  return load_whole(disk, name).and_then([](const std::optional<SharedBytes>& bytes) {
    return bytes ? unpack_book(*bytes) : Book();
  });
}

}  // namespace

ProbeRuns::ProbeRuns(Loop& loop, Disk& disk, const Agreement& agreement, Peers& peers)
    : loop_(loop),
      disk_(disk),
      agreement_(agreement),
      peers_(peers),
      save_(loop, 20ms, [this] { save(); }),
      sound_(loop, 10ms, [this] { peers_.sound(); }) {
  peers.greet_with([this](Peer& peer) {
    peers_.send(peer, ProbeRunsNews{saved_, true});
    if (!unsaved_.empty() || saving_) peers_.send(peer, ProbeRunsNews{book(), false});
  });
  peers.on<ProbeRunsNews>([this](Peer& peer, const ProbeRunsNews& news) {
    merge(news.probes, false);
    if (!news.saved) return;
    for (const auto& [probe, runs] : news.probes) peer.saved_runs[probe] = runs;
    on_saved.raise();
  });
}

bool ProbeRuns::load() {
  const auto saved = load_book(disk_, file_name);
  if (!saved && !saved.error().is_damage) std::ignore = disk_.rename(file_name, unread_name);
  if (const auto unread = disk_.list(unread_name); !unread || !unread->empty()) retry_unread();
  if (!saved) {
    spdlog::warn("{}; it will be fetched from the other collectors", saved.error().message);
    return false;
  }
  const Nanos now = loop_.steady_now();
  for (const auto& [probe, runs] : *saved) {
    pages_[probe] = {runs, now};
    note_comeback(runs, now);
  }
  saved_ = *saved;
  was_on_disk_ = !saved_.empty();
  return true;
}

/// The file goes only once the saved list of runs has all that it held.
void ProbeRuns::retry_unread() {
  loop_.compute(
      Pool::disk, [this] { return load_book(disk_, unread_name); },
      [this](const Result<Book>& unread) {
        if (unread) merge(*unread, true);
        if (unread ? saving_ || !unsaved_.empty() : !unread.error().is_damage)
          return loop_.schedule(probe_runs_retry_period, [this] { retry_unread(); });
        loop_.compute(
            Pool::disk, [this] { return disk_.remove(unread_name); }, [](const Result<>&) {});
      });
}

const ProbeRuns::Page* ProbeRuns::page(config::ProbeId probe) const {
  const auto found = pages_.find(probe);
  return found == pages_.end() ? nullptr : &found->second;
}

void ProbeRuns::hear(config::ProbeId probe, uint64_t incarnation, Run told, bool outlives) {
  const Runs& runs = pages_[probe].runs;
  const auto run = runs.find(incarnation);
  bool comes_first = true;
  if (run != runs.end() && run->second.rank != 0) {
    // A collector with an empty list of runs and a slow clock ranks a new run below its forerunner.
    const bool outranked = current_run(runs)->first < incarnation;
    comes_first = (outranked || outlives) && run->second.endings.empty();
    if (!comes_first && told.returned_in <= run->second.returned_in) return;
    told.began = {};
  }
  const int64_t newest = runs.empty() ? 0 : current_run(runs)->second.rank;
  if (comes_first) told.rank = std::max(newest + 1, peers_.wall_now().count());
  merge({{probe, {{incarnation, std::move(told)}}}}, true);
}

void ProbeRuns::add(const batch::Gap& gap) {
  Runs told = runs_of(gap);
  Run& run = told.begin()->second;
  const Runs& runs = pages_[gap.probe].runs;
  const bool had_ended = runs.contains(gap.incarnation) && !runs.at(gap.incarnation).endings.empty();
  if (!run.endings.empty() && !had_ended) run.ended = peers_.wall_now();
  merge({{gap.probe, std::move(told)}}, true);
}

void ProbeRuns::merge(const Book& news, bool pass_on) {
  const Nanos now = loop_.steady_now();
  Book changed;
  for (const auto& [probe, more] : news) {
    Page& page = pages_[probe];
    Runs runs = merged(page.runs, more);
    if (runs == page.runs) continue;
    const bool is_new_run = page.runs.empty() || current_run(runs)->first != current_run(page.runs)->first;
    if (is_new_run && note_comeback(runs, now)) on_comeback.raise();
    changed[probe] = page.runs = std::move(runs);
    page.changed_at = now;
    unsaved_.insert(probe);
    on_page(probe);
  }
  if (changed.empty()) return;
  // The peers' disks serve even if ours is full, and a new run must be known before its batches are.
  if (pass_on) peers_.broadcast(ProbeRunsNews{std::move(changed), false});
  save_.request();
  sound_.request();
  on_change.raise();
}

/// It dates from when this process learns of it, since the other probes may have been waiting for a collector.
bool ProbeRuns::note_comeback(const Runs& runs, Nanos now) {
  if (!follows_an_ending(runs)) return false;
  last_comeback_ = {now, std::max(runs.size(), last_comeback_.at == now ? last_comeback_.runs : 0)};
  return true;
}

Book ProbeRuns::book() const {
  Book book;
  for (const auto& [probe, page] : pages_) book[probe] = page.runs;
  return book;
}

void ProbeRuns::save() {
  if (unsaved_.empty() || std::exchange(saving_, true)) return;
  const auto whole = std::make_shared<const Book>(book());
  loop_.compute(
      Pool::disk, [this, whole] { return save_whole(disk_, file_name, pack(format, *whole)); },
      [this, whole, probes = std::exchange(unsaved_, {})](const Result<>& outcome) {
        saving_ = false;
        if (!outcome) {
          unsaved_.insert(probes.begin(), probes.end());
          return loop_.schedule(500ms, [this] { save_.request(); });
        }
        saved_ = *whole;
        ProbeRunsNews news{{}, true};
        for (const config::ProbeId probe : probes) news.probes[probe] = whole->at(probe);
        peers_.broadcast(std::move(news));
        on_saved.raise();
        save_.request();
      });
}

bool ProbeRuns::has_quorum(const batch::Gap& gap) const {
  const auto holds = [&gap](const Book& book) {
    const auto runs = book.find(gap.probe);
    return runs != book.end() && merged(runs->second, runs_of(gap)) == runs->second;
  };
  Copies copies;
  if (holds(saved_)) copies.add(peers_.zone(), all_shards);
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable && holds(peer->saved_runs)) copies.add(peer->zone, all_shards);
  }
  return agreement_.quorum().met_by(copies) == all_shards;
}

}  // namespace sojourn::cluster
