#include "cluster/charter/network_timeline.h"

#include <algorithm>
#include <ranges>

#include "batch/roster.h"
#include "match/quiet.h"
#include "match/segment.h"

namespace sojourn::cluster {
namespace {

SlotRange clip(SlotRange range, SlotRange to) { return {std::max(range.begin, to.begin), std::min(range.end, to.end)}; }
Second second_at_or_after(Slot slot) { return second_of(slot + slots_per_second - 1); }

Result<KeptFilePtr> file_of(const config::Revision& revision, const NetworkTimeline* previous) {
  if (previous != nullptr) {
    const auto& files = previous->files();
    const auto has_its_text = [&](const auto& file) { return file.second->network->text == revision.text; };
    auto same = files.find(revision.version);
    if (same == files.end() || !has_its_text(*same)) same = std::ranges::find_if(files, has_its_text);
    if (same != files.end()) return same->second;
  }
  return config::parse_network(revision.text, fmt::format("version {} of the network file", revision.version))
      .map([](config::NetworkPtr network) { return std::make_shared<const KeptFile>(std::move(network)); });
}

}  // namespace

KeptFile::KeptFile(config::NetworkPtr parsed)
    : network(std::move(parsed)), addresses(batch::addresses_digest(*network)) {
  for (const config::Site& site : network->sites) rosters[site.id] = batch::roster_digest(*network, site.id);
}

SlotRange Era::reach(Second second, Reach how) const {
  const SlotRange offsets = reaches[static_cast<size_t>(how)];
  return {first_slot_of(second) + offsets.begin, first_slot_of(second) + offsets.end};
}

SlotRange Era::likely_reach(Second second) const {
  const Slot end = reach(second, Reach::usual).end;
  return {first_slot_of(second) - (end - first_slot_of(second + 1)), end};
}

RangeSet Era::seconds_within(const RangeSet& slots, SlotRange offsets) const {
  RangeSet within;
  for (const SlotRange range : slots) {
    within.add(
        clip({second_at_or_after(range.begin - offsets.begin), second_of(range.end - offsets.end) + 1}, seconds));
  }
  return within;
}

Result<NetworkTimelinePtr> NetworkTimeline::draw(std::span<const config::Revision> revisions,
                                                 const NetworkTimeline* previous,
                                                 std::span<const config::Revision> withdrawn,
                                                 uint64_t last_unnamed_version, std::span<const LostTime> lost) {
  if (revisions.empty()) return fail("the cluster has no network file");
  auto timeline = std::make_shared<NetworkTimeline>();
  timeline->last_unnamed_version_ = last_unnamed_version;
  for (const config::Revision& revision : revisions) {
    const auto file = file_of(revision, previous);
    SOJOURN_TRY(file);
    const config::NetworkPtr& network = (timeline->files_[revision.version] = *file)->network;
    if (!timeline->eras_.empty()) timeline->eras_.back().seconds.end = revision.in_force_from;
    timeline->eras_.push_back(
        {revision.version,
         network,
         {revision.in_force_from, second_of(latest_slot)},
         {match::reach(*network, 0, 0ns), match::reach(*network, 0, 24h), match::quiet_reach(*network)},
         batch::short_addresses((*file)->addresses)});
  }
  for (const config::Revision& revision : withdrawn) {
    const auto file = file_of(revision, previous);
    SOJOURN_TRY(file);
    timeline->files_[revision.version] = *file;
  }
  timeline->add_lanes();
  for (const LostTime& time : lost) timeline->add_floors(time);
  return timeline;
}

config::NetworkPtr NetworkTimeline::network(uint64_t version) const {
  const auto found = files_.find(version);
  return found != files_.end() ? found->second->network : nullptr;
}

void NetworkTimeline::add_lanes() {
  std::map<config::SiteId, RangeSet> lives;
  for (const Era& era : eras_) {
    for (const config::Site& site : era.network->sites) {
      lives[site.id].add(era.seconds);
      for (const config::SiteId via : site.via) vias_.emplace(site.id, via);
      std::vector<config::ProbeId>& probes = sites_[site.id];
      for (const config::ProbeId probe : site.probes) {
        if (std::ranges::find(probes, probe) == probes.end()) probes.push_back(probe);
      }
    }
  }
  LaneEnds indices{};
  for (auto low = lives.begin(); low != lives.end(); ++low, ++indices[0]) {
    indices[1] = indices[0] + 1;
    for (auto high = std::next(low); high != lives.end(); ++high, ++indices[1]) {
      const LaneLife life{{low->first, high->first}, low->second & high->second};
      if (life.seconds.empty()) continue;
      lanes_[store::shard_of(life.lane)].push_back(life);
      ends_[store::shard_of(life.lane)].push_back(indices);
    }
  }
  for (Shard shard = 0; shard < shard_count; ++shard) place_sites(shard, lives);
}

/// Turns the lanes' ends from indices among all sites into places.
void NetworkTimeline::place_sites(Shard shard, const std::map<config::SiteId, RangeSet>& lives) {
  lanes_[shard].shrink_to_fit();
  std::vector<ShardSite>& sites = shard_sites_[shard];
  for (const auto& [id, life] : lives) sites.push_back({id, static_cast<uint32_t>(sites.size()), life});
  for (uint32_t index = 0; index < ends_[shard].size(); ++index) {
    for (const uint32_t end : ends_[shard][index]) sites[end].lanes.push_back(index);
  }
  const auto find = [&](config::SiteId id) { return std::ranges::lower_bound(sites, id, {}, &ShardSite::id); };
  std::vector<std::pair<config::SiteId, config::SiteId>> vias;
  std::set<config::SiteId> on_the_way;
  for (const auto& [site, via] : vias_) {
    if (!find(site)->lanes.empty()) on_the_way.insert(vias.emplace_back(site, via).second);
  }
  std::erase_if(sites, [&](const ShardSite& site) { return site.lanes.empty() && !on_the_way.contains(site.id); });
  for (const auto& [site, via] : vias) find(site)->vias.push_back(find(via) - sites.begin());
  std::vector<SitePlace> places(lives.size());
  for (SitePlace place = 0; place < sites.size(); ++place) places[sites[place].index] = place;
  for (LaneEnds& ends : ends_[shard]) ends = {places[ends[0]], places[ends[1]]};
}

std::optional<uint32_t> NetworkTimeline::index_of(Shard shard, config::Lane lane) const {
  const auto found = std::ranges::lower_bound(lanes_[shard], lane, {}, &LaneLife::lane);
  if (found == lanes_[shard].end() || found->lane != lane) return std::nullopt;
  return found - lanes_[shard].begin();
}

std::vector<config::SiteId> NetworkTimeline::sites_of(config::Lane lane) const {
  std::vector<config::SiteId> sites{lane.low, lane.high};
  for (const config::SiteId end : {lane.low, lane.high}) {
    for (auto via = vias_.lower_bound({end, 0}); via != vias_.end() && via->first == end; ++via) {
      if (std::ranges::count(sites, via->second) == 0) sites.push_back(via->second);
    }
  }
  return sites;
}

void NetworkTimeline::add_site_floors(const LostTime& lost, const config::Network& network, const config::Site& site) {
  SiteFloors& floors = losses_.back().sites[site.id];
  const auto& given_up_until = lost.given_up_until.value;
  Second unawaited_until = lost.seconds.end;
  std::array<bool, 2> has_mark{};
  for (const config::ProbeId probe : site.probes) {
    const auto position = static_cast<size_t>(network.probe(probe)->position);
    const bool is_settled = lost.floors.contains(probe);
    const Floor floor = is_settled ? lost.floors.at(probe) : lost.highest_floor();
    const SlotRange seconds{lost.seconds.begin, floor.second()};
    const Second until = given_up_until.contains(probe) ? given_up_until.at(probe) : seconds.end;
    Place& place = floors.places.at(position);
    place.has_probes = true;
    place.given_up.add({seconds.end, until});
    // One that has yet to be heard may have held up everything.
    unawaited_until = std::min(unawaited_until, is_settled ? until : lost.seconds.begin);
    has_mark.at(position) |= !is_settled || floor.is_mark;
    // A floor beyond the lost time stands for a site whose slices the other sites' batches have lost.
    if (lost.is_witnessed(probe) && seconds.end <= lost.seconds.end) {
      place.unmarked.add(seconds);
      continue;
    }
    floors.alone.all.add(seconds);
    floors.alone.unkept.add({lost.kept_until, seconds.end});
    if (floor.is_mark) floors.alone.sent.add(seconds);
    is_settled ? floors.alone.settled.add(seconds) : void(floorless_.insert(probe));
  }
  for (size_t position = 0; position < has_mark.size(); ++position) {
    if (!has_mark.at(position)) floors.places.at(position).silent = floors.places.at(position).unmarked;
  }
  floors.unawaited.add({lost.seconds.begin, unawaited_until});
}

void NetworkTimeline::add_floors(const LostTime& lost) {
  losses_.push_back({{lost.kept_until, lost.seconds.end}, lost.heights, lost.lacks_file});
  add_forgotten_floors(lost);
  for (const Era& era : eras_) {
    if (clip(era.seconds, {lost.kept_until, lost.seconds.end}).empty()) continue;
    for (const config::Site& site : era.network->sites) add_site_floors(lost, *era.network, site);
  }
  if (const Era& era = era_at(lost.kept_until); era.seconds.begin == lost.kept_until) {
    dated_back_until_[era.version] = lost.seconds.end;
    losses_.back().lacks_files = true;
  }
  // A later file is dated back to the end of what was kept, so the sites that it lacks may have lived on unseen.
  for (const config::Site& site : era_at(lost.kept_until - 1).network->sites) {
    if (era_at(lost.kept_until).network->site(site.id) == nullptr)
      losses_.back().sites[site.id].alone.unlisted.add({lost.kept_until, lost.seconds.end});
  }
  if (!lost.lacks_file) return;
  const Era& then = era_at(lost.seconds.end - 1);
  const auto next = std::ranges::find_if(
      eras_, [&](const Era& era) { return era.version > then.version && era.addresses != then.addresses; });
  if (next == eras_.end()) return;
  for (const config::Site& site : next->network->sites) {
    if (then.network->site(site.id) == nullptr)
      losses_.back().sites[site.id].alone.unlisted.add({lost.kept_until, next->seconds.begin});
  }
}

/// No lane lives before the oldest version that is kept, but what was lost then must stay named.
void NetworkTimeline::add_forgotten_floors(const LostTime& lost) {
  const SlotRange forgotten{lost.kept_until, std::min(lost.seconds.end, eras_.front().seconds.begin)};
  if (forgotten.empty()) return;
  if (lost.lacks_file) lost_anywhere_.add(forgotten);
  const auto name = [&](config::ProbeId probe, Second until) {
    const auto era = std::ranges::find_if(eras_, [&](const Era& one) { return one.network->probe(probe) != nullptr; });
    RangeSet& named =
        era != eras_.end() ? losses_.back().sites[era->network->probe(probe)->site].alone.unlisted : lost_anywhere_;
    named.add({forgotten.begin, std::min(forgotten.end, until)});
  };
  for (const auto& [probe, floor] : lost.floors) name(probe, floor.second());
  for (const auto& [probe, until] : lost.given_up_until.value) name(probe, until);
}

RangeSet NetworkTimeline::maybe_below_floors(config::SiteId site) const {
  RangeSet seconds;
  for (const Loss& loss : losses_) {
    if (loss.sites.contains(site)) seconds |= loss.sites.at(site).at_most();
  }
  return seconds;
}

RangeSet NetworkTimeline::maybe_unkept() const {
  RangeSet seconds;
  for (const Loss& loss : losses_) {
    for (const auto& [site, floors] : loss.sites) seconds |= floors.at_most() & loss.unkept;
  }
  return seconds;
}

RangeSet NetworkTimeline::of_unknown_lanes() const {
  RangeSet seconds = SlotRange{second_of(earliest_slot), eras_.front().seconds.begin};
  for (const Loss& loss : losses_) {
    // A probe that is yet to be heard may follow a file that is gone.
    if (loss.lacks_files || !floorless_.empty()) seconds.add(loss.unkept);
  }
  return seconds;
}

Second NetworkTimeline::end_of_losses_below(Shard shard, uint64_t height) const {
  Second end = second_of(earliest_slot);
  for (const Loss& loss : losses_) {
    if (shard < loss.heights.size() && loss.heights[shard] < height) end = std::max(end, loss.unkept.end);
  }
  return end;
}

/// A segment turns final once both of its ends have reported or been given up. Nobody may be left to tell of a
/// retirement, so a segment is judged again only where that gains something: both ends have reports to give.
BelowFloors NetworkTimeline::final_beyond_marks(const SiteFloors& low, const SiteFloors& high, SlotRange unkept) {
  using match::Segment;
  // The stages of a path from the low site. Those of the way back are their mirror image.
  const std::array stages{&low.places.front(), &low.places.back(), &high.places.back(), &high.places.front()};
  match::StageSet existing = 0;
  for (size_t stage = 0; stage < stages.size(); ++stage) existing |= stages.at(stage)->has_probes ? 1U << stage : 0;
  const auto both_ways = [](Segment there, Segment back) {
    return static_cast<match::SegmentSet>(match::segment_bit(0, there) | match::segment_bit(1, back));
  };
  const std::array<std::pair<Segment, match::SegmentSet>, 4> segments{
      {{Segment::egress, both_ways(Segment::egress, Segment::ingress)},
       {Segment::ingress, both_ways(Segment::ingress, Segment::egress)},
       {Segment::wan, both_ways(Segment::wan, Segment::wan) | (match::all_segments & ~match::main_segments)},
       {Segment::end_to_end, both_ways(Segment::end_to_end, Segment::end_to_end)}}};

  BelowFloors beyond{.all = low.unawaited & high.unawaited};
  RangeSet nothing_to_gain = all_time;
  for (const auto& [segment, bits] : segments) {
    const std::optional<match::SegmentEnds> ends = match::ends_of(existing, segment);
    if (!ends) continue;
    const Place& from = *stages.at(ends->from);
    const Place& to = *stages.at(ends->to);
    const RangeSet closed = (from.unmarked & (to.unmarked | to.given_up)) | (from.given_up & to.unmarked);
    const RangeSet lost = closed | from.silent | to.silent;
    // The chain names what was open in the blocks that survived, and that goes by whole seconds.
    beyond.all |= closed - unkept;
    beyond.of_segments.emplace_back(bits, lost & unkept);
    if (segment == Segment::wan || (segment == Segment::end_to_end && ends->from == 0 && ends->to == 3))
      nothing_to_gain &= lost;
  }
  if (match::ends_of(existing, Segment::wan)) beyond.all |= nothing_to_gain;
  std::erase_if(beyond.of_segments, [&](const auto& part) { return (part.second - beyond.all).empty(); });
  return beyond;
}

BelowFloors NetworkTimeline::below_floors(config::Lane lane) const {
  static const SiteFloors none;
  BelowFloors both;
  for (const Loss& loss : losses_) {
    const SiteFloors& low = loss.sites.contains(lane.low) ? loss.sites.at(lane.low) : none;
    const SiteFloors& high = loss.sites.contains(lane.high) ? loss.sites.at(lane.high) : none;
    const BelowFloors beyond = final_beyond_marks(low, high, loss.unkept);
    both.all |= low.alone.all | high.alone.all | beyond.all;
    both.settled |= low.alone.settled | high.alone.settled | beyond.all;
    both.sent |= low.alone.sent | high.alone.sent;
    both.unkept |= low.alone.unkept | high.alone.unkept | (beyond.all & loss.unkept);
    both.unlisted |= low.alone.unlisted | high.alone.unlisted;
    std::ranges::copy(beyond.of_segments, std::back_inserter(both.of_segments));
  }
  return both;
}

match::SegmentSet NetworkTimeline::lost_segments(config::Lane lane, Second second) const {
  if (std::ranges::none_of(losses_, [second](const Loss& loss) { return loss.unkept.contains(second); })) return 0;
  const BelowFloors below = below_floors(lane);
  // Only a capture that is replayed into such time is judged at all, and its operator wants all of its rows.
  if (below.all.contains(second)) return 0;
  match::SegmentSet lost = 0;
  for (const auto& [segments, seconds] : below.of_segments) lost |= seconds.contains(second) ? segments : 0;
  return lost;
}

RangeSet BelowFloors::named(match::SegmentSet segments, const RangeSet& life) const {
  RangeSet seconds = unkept;
  for (const auto& [its_segments, its_seconds] : of_segments) {
    if ((its_segments & segments) != 0) seconds |= its_seconds;
  }
  return (seconds & life) | unlisted;
}

const Era& NetworkTimeline::era_at(Second second) const {
  for (const Era& era : eras_ | std::views::reverse) {
    if (era.seconds.begin <= second) return era;
  }
  return eras_.front();
}

const config::Probe* NetworkTimeline::probe(config::ProbeId id) const {
  for (const Era& era : eras_ | std::views::reverse) {
    if (const config::Probe* found = era.network->probe(id)) return found;
  }
  return nullptr;
}

std::string NetworkTimeline::site_name(config::SiteId id) const {
  for (const Era& era : eras_ | std::views::reverse) {
    if (const config::Site* found = era.network->site(id)) return found->name;
  }
  return {};
}

RangeSet NetworkTimeline::readers(const RangeSet& slots, Reach how) const {
  RangeSet seconds;
  for (const Era& era : eras_) {
    const SlotRange offsets = era.reach(0, how);
    for (const SlotRange range : slots) {
      seconds.add(
          clip({second_of(range.begin - offsets.end) + 1, second_at_or_after(range.end - offsets.begin)}, era.seconds));
    }
  }
  return seconds;
}

RangeSet NetworkTimeline::reach(const RangeSet& seconds, Reach how) const {
  RangeSet slots;
  for (const Era& era : eras_) {
    for (const SlotRange range : seconds) {
      const SlotRange own = clip(range, era.seconds);
      if (!own.empty()) slots.add({era.reach(own.begin, how).begin, era.reach(own.end - 1, how).end});
    }
  }
  return slots;
}

}  // namespace sojourn::cluster
