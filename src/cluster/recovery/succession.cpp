#include "cluster/recovery/succession.h"

#include <fmt/format.h>

#include "batch/link/messages.h"
#include "cluster/recovery/confirmers.h"
#include "store/archive/history.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos succession_period = 250ms;
constexpr Nanos peer_status_lasts = 3s;
/// When a link is back, its probes are heard within this time. One of them may know that another had been retired.
constexpr Nanos returning_together = 2s;

std::string names_of(const std::set<config::ProbeId>& probes, const NetworkTimeline& timeline) {
  constexpr size_t most_named = 8;
  std::vector<std::string> names;
  names.reserve(probes.size());
  for (const config::ProbeId probe : probes) names.push_back(timeline.probe(probe)->name);
  std::ranges::sort(names);
  if (names.size() > most_named) {
    names.resize(most_named);
    names.push_back(fmt::format("and {} more", probes.size() - most_named));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::set<config::ProbeId> probes_of(std::span<const Claimant> claimants) {
  std::set<config::ProbeId> probes;
  for (const Claimant& claimant : claimants) probes.insert(claimant.probe);
  return probes;
}

/// All that set_floors() reads, without the network files.
Charter outline_of(const Charter& charter) {
  return {.retired = charter.retired, .reign = charter.reign, .lost = charter.lost};
}

/// For each probe with a sent mark, the slots below it that seconds above their lanes' floors read. A lane's floor is
/// that of its ends, so a hub's slots may be read from the lowest floor on.
std::map<config::ProbeId, SlotRange> slots_read_below_marks(const NetworkTimeline& timeline, const LostTime& lost) {
  std::set<config::ProbeId> at_hubs;
  for (const auto& [end, probes] : timeline.sites()) {
    for (const config::SiteId site : timeline.sites_of({end, end})) {
      if (site != end) at_hubs.insert(timeline.sites().at(site).begin(), timeline.sites().at(site).end());
    }
  }
  Slot lowest = latest_slot;
  for (const auto& [probe, floor] : lost.floors) lowest = std::min(lowest, floor.slot);
  std::map<config::ProbeId, SlotRange> read;
  for (const auto& [probe, floor] : lost.floors) {
    const Second first = second_of(at_hubs.contains(probe) ? lowest : floor.slot);
    if (floor.is_mark) read[probe] = {timeline.era_at(first).reach(first, Reach::widest).begin, floor.slot};
  }
  return read;
}

}  // namespace

Succession::Succession(const Parts& parts, bool is_veteran)
    : the_(parts), is_veteran_(is_veteran), started_(parts.loop.steady_now()) {
  const Task follow = [this] {
    const Charter& charter = the_.agreement.charter();
    welcome_ = std::make_shared<const Welcome>(Welcome{charter.reign, the_.agreement.timeline()->floorless()});
    if (charter.lost.empty()) return;
    for (const auto& [probe, slots] : slots_read_below_marks(*the_.agreement.timeline(), charter.lost.back())) {
      if (marks_noted_.emplace(probe, slots).second) marks_to_clear_[probe] = slots;
    }
  };
  follow();
  the_.agreement.on_charter.listen(follow);
  the_.agreement.has_confirmers = [this] { return has_confirmers(); };
  repeat(the_.loop, succession_period, [this] {
    const bool has_waited = the_.loop.steady_now() - started_ >= confirmers_awaited;
    if (has_waited && !the_.agreement.synced() && !has_confirmers()) the_.agreement.note_succeeded();
    set_floors_unasked();
    give_up_slots_below_marks();
  });
}

std::vector<Claimant> Succession::heard() const {
  std::vector<Claimant> claimants;
  const Nanos steady_to_wall = the_.peers.wall_now() - the_.loop.steady_now();
  for (const auto& [site, probes] : the_.agreement.timeline()->sites()) {
    for (const config::ProbeId probe : probes) {
      for (const ProbeLiveness::Heard* copy : the_.liveness.copies_heard(probe, peer_status_lasts)) {
        const Nanos began = copy->at + steady_to_wall - std::chrono::seconds(copy->status.running_seconds);
        claimants.push_back({probe, &copy->status, slot_at(began)});
      }
    }
  }
  return claimants;
}

std::vector<Claimant> Succession::strangers() const {
  if (!the_.liveness.may_hear_strangers(peer_status_lasts)) return {};
  std::vector<Claimant> strangers = heard();
  std::erase_if(strangers, [this](const Claimant& one) { return the_.agreement.charter().reign.takes(*one.status); });
  return strangers;
}

bool Succession::is_unused() const {
  return blocks_in(the_.agreement.records()) == 0 && the_.intake.newest_slot() == earliest_slot &&
         the_.intake.known_through() == earliest_slot;
}

/// Most of the probes that are heard have gone over to another reign, as after a copy from before a `recover`.
bool Succession::is_deserted() const {
  const Reign& reign = the_.agreement.charter().reign;
  if (reign.is_drill || blocks_in(the_.agreement.records()) == 0) return false;
  const auto is_pinned = [](const Claimant& one) { return one.status->pin.reign != 0; };
  return 2 * std::ssize(strangers()) > std::ranges::count_if(heard(), is_pinned);
}

bool Succession::has_confirmers() const {
  return (the_.loop.steady_now() - started_ >= confirmers_awaited && !is_deserted()) ||
         has_heard_confirmers(the_.agreement, the_.peers, the_.probe_runs, the_.liveness, is_veteran_);
}

bool Succession::hears_of_a_successor() const {
  return std::ranges::any_of(strangers(), [this](const Claimant& one) {
    const batch::Milestone& given = one.status->milestone;
    return given.blocks > blocks_in(the_.agreement.records()) &&
           given.seal == milestone_of(the_.agreement.charter().cluster, given.blocks).seal;
  });
}

bool Succession::hears_of_a_former_cluster() const {
  const Charter& charter = the_.agreement.charter();
  if (!the_.agreement.founded() || !charter.lost.empty() || charter.reign.is_drill) return false;
  // A cluster that took reports after this one was founded worked beside it.
  const Slot founded = slot_at(std::chrono::seconds(charter.reign.founded_at) + batch::future_tolerance);
  return std::ranges::any_of(strangers(),
                             [&](const Claimant& one) { return one.status->pin.sent_until <= founded || is_unused(); });
}

std::shared_ptr<const Welcome> Succession::welcome() const {
  const Agreement& agreement = the_.agreement;
  if (!agreement.founded() || (is_unused() && hears_of_a_former_cluster())) return nullptr;
  const bool is_outrun = agreement.witnessed_blocks() > blocks_in(agreement.records());
  const bool may_have_gone_back = agreement.synced()
                                      ? agreement.rolled_back() && is_outrun
                                      : agreement.reaches_etcd() || is_outrun || !is_veteran_ || !has_confirmers();
  return may_have_gone_back ? nullptr : welcome_;
}

std::vector<std::string> Succession::problems() const {
  const Agreement& agreement = the_.agreement;
  const NetworkTimeline& timeline = *agreement.timeline();
  std::vector<std::string> problems;
  if (!agreement.founded()) return problems;
  if (const std::set<config::ProbeId> probes = probes_of(strangers()); !probes.empty()) {
    problems.push_back(fmt::format("takes no reports from another cluster's probes ({}){}", names_of(probes, timeline),
                                   agreement.charter().reign.is_drill ? ", since this one is a drill"
                                                                      : "; to take them over, run `sojourn recover`"));
  }
  if (timeline.floorless().empty()) return problems;
  const std::vector<Claimant> claimants = heard();
  Charter outline = outline_of(agreement.charter());
  std::ignore = set_floors(outline, timeline, claimants, the_.peers.wall_now());
  std::set<config::ProbeId> held;
  for (const Claimant& one : claimants) {
    if (outline.reign.takes(*one.status) && timeline.floorless().contains(one.probe) &&
        !outline.lost.back().floors.contains(one.probe))
      held.insert(one.probe);
  }
  if (!held.empty()) {
    problems.push_back(
        fmt::format("takes no reports from probes that follow a lost network file ({}); to take them "
                    "over, run `sojourn recover` with that file as its --config",
                    names_of(held, timeline)));
  }
  return problems;
}

Result<Succession::Deeds> Succession::begin_reign(Charter& charter, const RangeSet& kept, const ShardRecords& records,
                                                  const order::Recover& order) const {
  charter.reign.succeeds.push_back(
      std::exchange(charter.reign.id, static_cast<batch::ReignId>(the_.loop.random()) | 1));
  LostTime& lost = add_lost_time(charter, kept, second_of(slot_at(the_.peers.wall_now())) + 1, records);
  lost.retirements = {the_.agreement.charter().retirements()};
  return adopt(charter, order);
}

void Succession::note_former_cluster(Charter& charter) const {
  const Second end = is_unused() ? second_of(slot_at(the_.peers.wall_now())) : charter.reign.founded_at;
  LostTime& lost = add_lost_time(charter, {}, end + 1, the_.agreement.records());
  lost.known_version = 0;  // The former cluster gave the same numbers to its own files.
  // The folders that this cluster has welcomed were new, and their marks are of what they have sent to it.
  for (const Claimant& one : heard()) {
    if (one.status->pin.reign == charter.reign.id)
      lost.floors[one.probe] = std::min(Floor{one.run_began}, lost.highest_floor());
  }
}

Result<Succession::Deeds> Succession::adopt(Charter& charter, const order::Recover& order) const {
  Deeds deeds;
  const bool follows_a_former = charter.lost.empty() && hears_of_a_former_cluster();
  if (follows_a_former) note_former_cluster(charter);
  if (const std::vector<Claimant> others = strangers(); !others.empty() && !charter.reign.is_drill) {
    for (const Claimant& one : others) {
      if (!charter.reign.takes(*one.status)) charter.reign.succeeds.push_back(one.status->pin.reign);
    }
    deeds.push_back(fmt::format("Another cluster's probes are taken over: {}.",
                                names_of(probes_of(others), *the_.agreement.timeline())));
  }
  if (charter.lost.empty()) return deeds;

  const auto draw = [&] {
    return NetworkTimeline::draw(charter.revisions, the_.agreement.timeline().get(), {}, 0, charter.lost);
  };
  const std::vector<Claimant> claimants = heard();
  const Nanos now = the_.peers.wall_now();
  const bool is_new = charter.lost.size() > the_.agreement.charter().lost.size();
  const auto takes_file = draw().and_then([&](const NetworkTimelinePtr& timeline) {
    return make_up_for_lost_file(charter, *timeline, claimants, order, is_new, now);
  });
  SOJOURN_TRY(takes_file);
  if (*takes_file)
    deeds.emplace_back("The newest network file was lost, so the one given is in force for all that was spooled.");
  if (is_new && !order.network.empty() && order.network != charter.revisions.back().text)
    deeds.emplace_back("The network file given is not the one in force. If it is today's, run `sojourn apply`.");
  const auto timeline = draw();
  SOJOURN_TRY(timeline);
  std::ignore = set_floors(charter, **timeline, claimants, now);

  const LostTime& lost = charter.lost.back();
  std::set<config::ProbeId> unheard = (*timeline)->floorless();
  std::erase_if(unheard, [&](config::ProbeId probe) { return lost.floors.contains(probe); });
  if (follows_a_former) {
    Second end = unheard.empty() ? lost.seconds.begin : lost.seconds.end;
    for (const auto& [probe, floor] : lost.floors) end = std::max(end, floor.second());
    deeds.push_back(fmt::format("Any results {} are gone. Answers name the hole, and measuring goes on.",
                                store::describe_period(SlotRange{lost.seconds.begin, end})));
  }
  if (is_new && !unheard.empty()) {
    deeds.push_back(fmt::format("Some probes are not heard: {}. Once they are, what they have spooled is measured.",
                                names_of(unheard, **timeline)));
  }
  return deeds;
}

/// For the probes that `recover` did not hear.
void Succession::set_floors_unasked() {
  Agreement& agreement = the_.agreement;
  const auto edit = [this](Charter& charter) {
    const NetworkTimeline& timeline = *the_.agreement.timeline();
    return !timeline.floorless().empty() && set_floors(charter, timeline, heard(), the_.peers.wall_now());
  };
  if (amending_ || !agreement.can_commit() || agreement.timeline()->floorless().empty()) return;
  Charter outline = outline_of(agreement.charter());
  if (!edit(outline)) return floors_due_.reset();
  if (!floors_due_) floors_due_ = the_.loop.steady_now() + returning_together;
  amending_ = the_.loop.steady_now() >= *floors_due_;
  if (amending_) floors_due_.reset();
  if (amending_) agreement.amend(edit, [this](const Result<>&) { amending_ = false; });
}

/// The first seconds above a floor read some slots below it. Those that the probe no longer owes will never come.
void Succession::give_up_slots_below_marks() {
  std::erase_if(marks_to_clear_, [this](const auto& marked) {
    const auto [probe, slots] = marked;
    const ProbeLiveness::Heard* heard = the_.liveness.heard(probe);
    if (heard == nullptr || heard->status.pin.reign != the_.agreement.charter().reign.id ||
        heard->status.oldest_unacknowledged.value_or(latest_slot) < slots.end)
      return false;
    the_.probe_runs.add({probe, slots, earlier_runs, Reason::never_reported});
    return true;
  });
}

}  // namespace sojourn::cluster
