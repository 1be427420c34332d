#include "cluster/input/probe_liveness.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos wait_granularity = 1min;
/// Longer than a status takes to come round, so that retiring a live probe by mistake costs nothing.
constexpr Nanos retired_silence = 2500ms;
/// A status that was on its way when the probe died must not end its retirement.
constexpr Nanos least_retirement = 1s;
constexpr Nanos offer_lasts = 1min;
/// A copy of a probe that has been silent for this long gives way to one that is heard.
constexpr Nanos copy_silence = 5s;
/// A hearing seems newer by its time on the way, and must not keep itself fresh by going round.
constexpr Nanos longest_passing_on = 250ms;

Slot offered_from(const ProbeLiveness::Heard& heard) {
  return heard.status.oldest_unacknowledged.value_or(latest_slot);
}

}  // namespace

bool is_removed(const NetworkTimeline& timeline, config::ProbeId probe, Second second) {
  return std::none_of(timeline.eras().rbegin(), timeline.eras().rend(),
                      [&](const Era& era) { return era.seconds.end > second && era.network->probe(probe) != nullptr; });
}

ProbeLiveness::ProbeLiveness(Loop& loop, Agreement& agreement, const Peers& peers, ProbeRuns& probe_runs)
    : loop_(loop), agreement_(agreement), peers_(peers), probe_runs_(probe_runs), started_(loop.steady_now()) {
  const Task follow = [this] {
    doubted_at_ = loop_.steady_now();
    const auto before = std::exchange(retired_, {});
    for (const auto& [probe, version] : agreement_.charter().retired) {
      const bool is_known = before.contains(probe) && before.at(probe).version == version;
      retired_[probe] = {is_known ? before.at(probe).at : loop_.steady_now(), version};
    }
    // Until the cluster was known, their seals could not be checked.
    for (const auto& [probe, copies] : heard_) {
      for (const auto& [origin, heard] : copies) agreement_.learn(heard.status);
    }
  };
  follow();
  agreement.on_charter.listen(follow);
  repeat(loop, 1s, [this] {
    note_running();
    end_retirements();
  });
}

/// What came while it was paused is read all at once afterwards, and must not make a dead probe seem to be alive.
Nanos ProbeLiveness::note_running() {
  const Nanos now = loop_.steady_now();
  if (const Nanos before = std::exchange(ran_at_, now); now - before > retired_silence) stood_still_ = {before, now};
  return stood_still_ && now - stood_still_->second < longest_passing_on ? stood_still_->first : now;
}

void ProbeLiveness::hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status, Nanos wall) {
  const Nanos now = loop_.steady_now();
  // The list of runs holds the return until etcd has taken it, through restarts too.
  const bool returns = retired_.contains(probe) && now - retired_[probe].at >= least_retirement;
  const Run told{.origin = status.origin,
                 .began = wall - std::chrono::seconds(status.running_seconds),
                 .returned_in = returns ? agreement_.charter().version : 0};
  note(probe, {agreement_.self(), note_running(), status});
  probe_runs_.hear(probe, incarnation, told, outlives_current_run(probe, status.origin));
  if (returns) end_retirements();
}

void ProbeLiveness::note(config::ProbeId probe, Heard heard) {
  agreement_.learn(heard.status);
  if (!agreement_.charter().reign.takes(heard.status)) doubted_at_ = loop_.steady_now();
  auto& copies = heard_[probe];
  const uint64_t origin = heard.status.origin;
  const auto is_newer_than = [&](const Heard& held) {
    const bool may_be_passed_on = heard.collector != held.collector && heard.collector != agreement_.self();
    return heard.at >= held.at + (may_be_passed_on ? longest_passing_on : 0ns);
  };
  const auto [held, is_first] = copies.try_emplace(origin);
  // The first status on each connection lacks it.
  batch::Recollection& known = held->second.status.recollection.value;
  batch::Recollection& told = heard.status.recollection.value;
  told.retirements.charter_version > known.retirements.charter_version ? known = told : told = known;
  if (is_first || is_newer_than(held->second)) held->second = std::move(heard);
  const Nanos last = last_heard(probe);
  std::erase_if(copies, [last](const auto& copy) { return last - copy.second.at >= copy_silence; });
}

bool ProbeLiveness::outlives_current_run(config::ProbeId probe, uint64_t origin) const {
  const ProbeRuns::Page* page = probe_runs_.page(probe);
  if (page == nullptr || page->runs.empty()) return false;
  const Run& current = current_run(page->runs)->second;
  if (current.origin == origin) return false;
  return !current.endings.empty() || (loop_.steady_now() - started_ >= copy_silence &&
                                      std::ranges::count(origins_in_touch(probe), current.origin) == 0);
}

bool ProbeLiveness::has_returned(config::ProbeId probe) const {
  const ProbeRuns::Page* page = probe_runs_.page(probe);
  const auto retired = retired_.find(probe);
  return page != nullptr && retired != retired_.end() && std::ranges::any_of(page->runs, [&](const auto& run) {
           return run.second.returned_in >= retired->second.version;
         });
}

void ProbeLiveness::end_retirements() {
  const auto returned = [this](const auto& retirement) { return has_returned(retirement.first); };
  if (std::ranges::none_of(agreement_.charter().retired, returned) || std::exchange(amending_, true)) return;
  agreement_.amend([returned](Charter& charter) { return std::erase_if(charter.retired, returned) > 0; },
                   [this](const Result<>&) { amending_ = false; });
}

void ProbeLiveness::merge(const std::string& collector, std::span<const Hearing> hearings) {
  for (const Hearing& hearing : hearings)
    note(hearing.probe, {collector, loop_.steady_now() - hearing.age, hearing.status});
}

std::vector<Hearing> ProbeLiveness::hearings_by(std::span<const std::string> collectors) const {
  std::vector<Hearing> hearings;
  for (const auto& [probe, copies] : heard_) {
    for (const auto& [origin, heard] : copies) {
      if (std::ranges::count(collectors, heard.collector) > 0)
        hearings.push_back({probe, loop_.steady_now() - heard.at, heard.status});
    }
  }
  return hearings;
}

const ProbeLiveness::Heard* ProbeLiveness::heard(config::ProbeId probe) const {
  const auto found = heard_.find(probe);
  if (found == heard_.end()) return nullptr;
  const Nanos last = last_heard(probe);
  const auto order = [last](const auto& copy) {
    return std::tuple(last - copy.second.at >= retired_silence, offered_from(copy.second), -copy.second.at);
  };
  return &std::ranges::min_element(found->second, {}, order)->second;
}

std::vector<const ProbeLiveness::Heard*> ProbeLiveness::copies_heard(config::ProbeId probe, Nanos within) const {
  std::vector<const Heard*> copies;
  if (const auto found = heard_.find(probe); found != heard_.end()) {
    for (const auto& [origin, heard] : found->second) {
      if (loop_.steady_now() - heard.at < within) copies.push_back(&heard);
    }
  }
  return copies;
}

boost::container::small_vector<uint64_t, 2> ProbeLiveness::origins_in_touch(config::ProbeId probe) const {
  boost::container::small_vector<uint64_t, 2> origins;
  if (const auto found = heard_.find(probe); found != heard_.end()) {
    for (const auto& [origin, heard] : found->second) {
      if (loop_.steady_now() - heard.at < copy_silence) origins.push_back(origin);
    }
  }
  return origins;
}

Nanos ProbeLiveness::last_heard(config::ProbeId probe) const {
  const auto found = heard_.find(probe);
  if (found == heard_.end()) return started_;
  return std::ranges::max_element(found->second, {}, [](const auto& copy) { return copy.second.at; })->second.at;
}

std::optional<Nanos> ProbeLiveness::retired_since(config::ProbeId probe) const {
  if (const auto retired = retired_.find(probe); retired != retired_.end() && !has_returned(probe)) {
    return std::max(retired->second.at, last_heard(probe) + retired_silence);
  }
  const NetworkTimeline& timeline = *agreement_.timeline();
  if (timeline.eras().size() == 1 || !is_removed(timeline, probe, second_of(slot_at(peers_.wall_now()))))
    return std::nullopt;
  return last_heard(probe) + removed_silence;
}

RangeSet ProbeLiveness::given_up(config::ProbeId probe) const {
  if (overdue_.empty() || loop_.steady_now() - started_ < offer_lasts) return {};
  const Heard* last = heard(probe);
  if (last == nullptr || loop_.steady_now() - last->at > offer_lasts || !last->status.oldest_unacknowledged)
    return overdue_;
  return overdue_ - SlotRange{*last->status.oldest_unacknowledged, latest_slot};
}

Slot ProbeLiveness::oldest_offered() const {
  Slot oldest = latest_slot;
  for (const auto& [probe, copies] : heard_) {
    for (const auto& [origin, last] : copies) {
      if (loop_.steady_now() - last.at < retired_silence) oldest = std::min(oldest, offered_from(last));
    }
  }
  return oldest;
}

size_t ProbeLiveness::probes_offering_before(Slot slot) const {
  return std::ranges::count_if(heard_, [&](const auto& probe) {
    const Heard& last = *heard(probe.first);
    return loop_.steady_now() - last.at < retired_silence && offered_from(last) < slot;
  });
}

void ProbeLiveness::note_waits(std::vector<Wait>& waits, Nanos running_for, const RangeSet& needed) {
  RangeSet fresh = needed;
  overdue_ = {};
  for (Wait& wait : waits) {
    fresh -= wait.slots &= needed;
    if (running_for - wait.since >= longest_absence) overdue_ |= wait.slots;
  }
  std::erase_if(waits, [](const Wait& wait) { return wait.slots.empty(); });
  // Rounding the start up lets neighbours share an entry, and never shortens a wait.
  const Nanos since = (running_for / wait_granularity + 1) * wait_granularity;
  if (waits.empty() || waits.back().since != since) waits.push_back({since, {}});
  waits.back().slots |= fresh;
}

}  // namespace sojourn::cluster
