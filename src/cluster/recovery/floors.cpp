// A probe gets its floor once (docs/cluster.md#floors). Until it has one, answers name its lanes' time before the reign
// as lost, and their input is kept. With no block left, all earlier time is lost. A capture that is replayed into lost
// time gets rows, except below a sent mark, and that time stays named.
#include "cluster/recovery/floors.h"

#include "cluster/charter/counters.h"
#include "cluster/input/probe_liveness.h"

namespace sojourn::cluster {
namespace {

/// As long as a probe keeps its spool.
constexpr Second longest_wait_seconds = 6 * 3600;
/// The wait for a slot begins once an open second reads it, which is less than this long before its time.
constexpr Second wait_lead_seconds = 300;

/// Those that the reign takes and that have no floor, from the latest network file to the earliest.
std::vector<Claimant> waiting_among(std::span<const Claimant> heard, const Charter& charter,
                                    const NetworkTimeline& timeline) {
  std::vector<Claimant> waiting;
  std::ranges::copy_if(heard, std::back_inserter(waiting), [&](const Claimant& one) {
    return charter.reign.takes(*one.status) && timeline.floorless().contains(one.probe);
  });
  std::ranges::stable_sort(waiting, std::greater(), [](const Claimant& one) { return one.status->network_version; });
  return waiting;
}

bool follows(const Claimant& claimant, const KeptFile& file) {
  const config::Probe* listed = file.network->probe(claimant.probe);
  return listed != nullptr && file.has_digests(claimant.status->addresses, listed->site, claimant.status->roster);
}

/// A later version with the same digests may still have had other limits.
bool shows_a_lost_file(const Claimant& claimant, const Charter& charter, const NetworkTimeline& timeline) {
  if (claimant.status->pin.reign == charter.reign.id) return false;
  const LostTime& lost = charter.lost.back();
  const uint64_t followed = claimant.status->network_version;
  const uint64_t in_force = timeline.era_at(lost.seconds.end - 1).version;
  return followed > lost.known_version && (followed > in_force || !follows(claimant, *timeline.files().at(in_force)));
}

/// A folder with no mark may have replaced one that had sent reports, but not after this run began.
Floor floor_of(const Claimant& claimant) {
  const batch::Pin& pin = claimant.status->pin;
  return pin.sent_until > earliest_slot ? Floor{pin.sent_until, true} : Floor{claimant.run_began};
}

/// Returns whether any of the probes was the first confirmer, or knew of later retirements than `lost` did.
bool hear_of_retirements(LostTime& lost, const Reign& reign, std::span<const Claimant> heard) {
  batch::Retirements& known = lost.retirements.value;
  const auto before = std::pair(known.charter_version, lost.witnessed.value.has_value());
  for (const Claimant& one : heard) {
    const batch::Retirements& told = one.status->recollection.value.retirements;
    const bool is_of_the_lost_cluster = one.status->pin.reign != reign.id && reign.takes(*one.status);
    if (!is_of_the_lost_cluster || told.charter_version == 0) continue;
    if (told.charter_version > known.charter_version) known = told;
    if (!lost.witnessed.value) lost.witnessed.value.emplace();
  }
  return std::pair(known.charter_version, lost.witnessed.value.has_value()) != before;
}

/// Adds those that `lost` lacks. A probe had been given up if it was retired, or silent for the longest wait.
void settle(LostTime& lost, const std::map<config::ProbeId, Floor>& floors) {
  std::vector<config::ProbeId> added;
  for (const auto& [probe, floor] : floors) {
    if (lost.floors.try_emplace(probe, Floor{std::min(floor.slot, lost.highest_floor().slot), floor.is_mark}).second)
      added.push_back(probe);
  }
  Second overdue_until = second_of(earliest_slot);
  for (const auto& [probe, floor] : lost.floors) {
    if (floor.is_mark)
      overdue_until = std::max(overdue_until, floor.second() - longest_wait_seconds + wait_lead_seconds);
  }
  for (const config::ProbeId probe : added) {
    if (lost.witnessed.value && !lost.floors.at(probe).is_mark) lost.witnessed.value->push_back(probe);
    const bool was_retired = std::ranges::count(lost.retirements.value.probes, probe) > 0;
    const Second until = was_retired ? lost.seconds.end : overdue_until;
    if (until > lost.floors.at(probe).second()) lost.given_up_until.value[probe] = until;
  }
}

/// An earlier version's text is an edit that was undone, or a stale copy. A probe that is yet to be heard may tell.
bool may_be_a_lost_file(const Charter& charter, const NetworkTimeline& timeline, std::span<const Claimant> heard,
                        const order::Recover& order) {
  if (order.network.empty() || order.network == charter.revisions.back().text) return false;
  const auto is_heard = [&](config::ProbeId probe) { return std::ranges::count(heard, probe, &Claimant::probe) > 0; };
  return std::ranges::count(charter.revisions, order.network, &config::Revision::text) == 0 ||
         std::ranges::all_of(timeline.floorless(), is_heard);
}

/// The probes' file keeps its own date if it is the only one that was lost. Otherwise it must stand in for the others.
Second date_of_lost_file(const Charter& charter, std::span<const Claimant> followers) {
  const LostTime& lost = charter.lost.back();
  for (const Claimant& one : followers) {
    const auto& [retirements, version, since] = one.status->recollection.value;
    if (lost.known_version != 0 && !lost.lacks_file && version == one.status->network_version &&
        version == next_file_version(charter.revisions.back().version, retirements.charter_version))
      return std::clamp(since, lost.kept_until, lost.seconds.end - 1);
  }
  return lost.kept_until;
}

void put_in_force(Charter& charter, const NetworkTimeline& timeline, const config::Network& network, Second since,
                  Nanos now) {
  LostTime& lost = charter.lost.back();
  // Whatever has been taken since has lost its slices for sites that were not known.
  const bool has_taken_input = !lost.floors.empty();
  for (const config::Probe& probe : network.probes) {
    if (has_taken_input && timeline.era_at(lost.seconds.end - 1).network->site(probe.site) == nullptr)
      lost.floors[probe.id] = {slot_at(now) + revision_lead_seconds * slots_per_second};
  }
  const uint64_t version =
      next_file_version(charter.revisions.back().version, std::max(charter.version, version_after_loss(0, now)));
  const config::Revision next{version, since, network.text};
  charter.make_way_for(next);
  charter.revisions.push_back(next);
}

}  // namespace

LostTime& add_lost_time(Charter& charter, const RangeSet& kept, Second end, const ShardRecords& records) {
  const Second earliest = second_of(earliest_slot);
  const SlotRange span = kept.empty() ? SlotRange{earliest, earliest} : kept.hull();
  LostTime lost{{span.begin, std::max(end, span.end + 1)}, span.end, charter.revisions.back().version};
  for (const ShardRecord& record : records) lost.heights.push_back(record.head.height);
  return charter.lost.emplace_back(std::move(lost));
}

Result<bool> make_up_for_lost_file(Charter& charter, const NetworkTimeline& timeline, std::span<const Claimant> heard,
                                   const order::Recover& order, bool is_new, Nanos now) {
  LostTime& lost = charter.lost.back();
  std::vector<Claimant> foremost = waiting_among(heard, charter, timeline);
  std::erase_if(foremost, [&](const Claimant& one) { return one.status->pin.reign == charter.reign.id; });
  const uint64_t latest = foremost.empty() ? 0 : foremost.front().status->network_version;
  std::erase_if(foremost,
                [latest](const Claimant& one) { return latest == 0 || one.status->network_version < latest; });
  if (!std::ranges::all_of(foremost, [&](const Claimant& one) { return shows_a_lost_file(one, charter, timeline); }))
    return false;
  if (foremost.empty() && !(is_new && may_be_a_lost_file(charter, timeline, heard, order))) return false;

  // Rows have been made under versions that were applied since, so no file may take their place.
  const auto next = std::ranges::lower_bound(charter.revisions, lost.seconds.end, {}, &config::Revision::in_force_from);
  if (!lost.floors.empty() && next != charter.revisions.end()) {
    lost.lacks_file |= !foremost.empty() && next->in_force_from < lost.seconds.end + longest_wait_seconds;
    lost.known_version = std::max(lost.known_version, latest);
    return false;
  }

  // A cluster that was founded anew has been handed its file by the operator too.
  const bool may_keep_its_own = order.accepts_network || lost.known_version == 0;
  if (order.network.empty() && !may_keep_its_own)
    return fail("the probes follow a newer network file than the collectors have; give that file with --config");
  const auto network =
      order.network.empty() ? timeline.newest() : config::parse_network(order.network, "the network file");
  SOJOURN_TRY(network);
  const auto follows_it = [file = KeptFile(*network)](const Claimant& one) { return follows(one, file); };
  lost.lacks_file = !foremost.empty() && std::ranges::none_of(foremost, follows_it);
  const auto differs = std::ranges::find_if_not(foremost, follows_it);
  if (differs != foremost.end() && !order.accepts_network) {
    return fail(
        "probe {} follows a network file with other sites, prefixes or probes, or other carriers; give that file with "
        "--config, or add "
        "--accept-config to go on with loss unknown in what the probes have spooled",
        timeline.probe(differs->probe)->name);
  }
  put_in_force(charter, timeline, **network, date_of_lost_file(charter, foremost), now);
  lost.known_version = std::max(lost.known_version, latest);
  return true;
}

RangeSet awaiting_floors(const NetworkTimeline& timeline, const LaneLife& life) {
  const BelowFloors below = timeline.below_floors(life.lane);
  return (below.unkept - below.settled) & life.seconds;
}

bool set_floors(Charter& charter, const NetworkTimeline& timeline, std::span<const Claimant> heard, Nanos now) {
  LostTime& newest = charter.lost.back();
  std::map<config::ProbeId, Floor> floors;
  for (const Claimant& claimant : waiting_among(heard, charter, timeline)) {
    if (shows_a_lost_file(claimant, charter, timeline)) continue;
    newest.known_version = std::max(newest.known_version, claimant.status->network_version);
    Floor& floor = floors.try_emplace(claimant.probe, floor_of(claimant)).first->second;
    floor = std::max(floor, floor_of(claimant));
  }
  const bool is_overdue = second_of(slot_at(now)) > newest.seconds.end + longest_wait_seconds;
  const Second silent_since = second_of(slot_at(now - removed_silence));
  for (const config::ProbeId probe : timeline.floorless()) {
    const bool is_given_up = charter.retired.contains(probe) ||
                             (silent_since >= newest.seconds.end && is_removed(timeline, probe, silent_since));
    const bool is_dead = is_given_up && std::ranges::count(heard, probe, &Claimant::probe) == 0;
    if (is_dead || is_overdue) floors.try_emplace(probe, newest.highest_floor());
  }
  const bool has_news = hear_of_retirements(newest, charter.reign, heard);
  for (LostTime& lost : charter.lost) settle(lost, floors);
  return has_news || !floors.empty();
}

}  // namespace sojourn::cluster
