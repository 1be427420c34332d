// What readers, scouts and the status are told of open seconds. For a lane that is asleep, that follows from its sites.
#include <algorithm>

#include "cluster/judging/open_lanes.h"
#include "config/routes.h"

namespace sojourn::cluster {
namespace {

/// The position of the probes that first see the segment's packets.
size_t entry_of(match::Segment segment) {
  const bool is_first = segment == match::Segment::egress || segment == match::Segment::end_to_end;
  return static_cast<size_t>(is_first ? config::Position::edge : config::Position::handoff);
}

bool has_two_stages(const config::Network& network, config::SiteId id) {
  const config::Site* site = network.site(id);
  const auto is_an_edge = [&](config::ProbeId probe) {
    return network.probe(probe)->position == config::Position::edge;
  };
  return site != nullptr && std::ranges::any_of(site->probes, is_an_edge) &&
         !std::ranges::all_of(site->probes, is_an_edge);
}

/// The seconds to which slices in these slots could give rows.
RangeSet given_rows_by(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots) seconds |= seconds_with(SlotRange{range.begin - 1, range.end});
  return seconds;
}

}  // namespace

RangeSet OpenLanes::open(size_t lane_index) const {
  if (states_[lane_index]) return states_[lane_index]->open;
  const auto& [lane, life] = lanes()[lane_index];
  const RangeSet unfinished = life - final_->seconds(lane);
  return ((survey_.outline(lane_index, 0).near | survey_.outline(lane_index, 1).near) & unfinished) -
         barred_seconds(lane_index, unfinished).all;
}

RangeSet OpenLanes::unskimmed(size_t lane_index) const {
  const RangeSet slots = quiet_.site(lane_index, 0).unread | quiet_.site(lane_index, 1).unread;
  return slots.empty() ? RangeSet() : given_rows_by(slots) & open(lane_index);
}

std::vector<uint32_t> OpenLanes::awake_or_at(const std::function<bool(SitePlace)>& is_wanted) const {
  const std::span<const ShardSite> sites = timeline_->sites_in(shard_);
  boost::dynamic_bitset<> chosen(states_.size());
  for (const uint32_t index : awake_) chosen.set(index);
  for (SitePlace place = 0; place < sites.size(); ++place) {
    if (!is_wanted(place)) continue;
    for (const uint32_t index : sites[place].lanes) chosen.set(index);
  }
  std::vector<uint32_t> indices;
  for (size_t index = chosen.find_first(); index < chosen.size(); index = chosen.find_next(index))
    indices.push_back(index);
  return indices;
}

std::vector<uint32_t> OpenLanes::lanes_for_a_reader(SlotRange seconds) const {
  const SlotRange due{seconds.begin, std::min(seconds.end, shown_before_)};
  return awake_or_at([&](SitePlace place) {
    const Outline& site = *survey_.at(place).outline;
    return site.unheard[0].overlaps(due) || site.unheard[1].overlaps(due) || site.absent[0].overlaps(seconds) ||
           site.absent[1].overlaps(seconds) || given_rows_by(quiet_.at(place).unread).overlaps(due);
  });
}

std::vector<uint32_t> OpenLanes::lanes_for_the_status(Second overdue_before) const {
  Second oldest_lacking = latest_slot;
  Second oldest_open = latest_slot;
  Second newest = earliest_slot;
  const auto is_older = [](const RangeSet& seconds, Second& oldest) {
    const bool found = seconds.overlaps(seconds_before(oldest));
    if (found) oldest = seconds.hull().begin;
    return found;
  };
  return awake_or_at([&](SitePlace place) {
    const RangeSet lacking = quiet_.lacking(place);
    const RangeSet& final = final_->of_site(survey_.at(place).id);
    bool is_wanted = final.overlaps({newest, latest_slot});
    if (is_wanted) newest = final.hull().end;
    is_wanted |= is_older(lacking, oldest_lacking);
    is_wanted |= is_older(lacking & survey_.at(place).outline->near, oldest_open);
    return is_wanted || lacking.overlaps(seconds_before(overdue_before));
  });
}

Second OpenLanes::first_to_scout(SlotRange seconds) const {
  RangeSet found = seconds_with(quiet_.unread());
  for (const uint32_t index : awake_) {
    if (found.contains(seconds.begin)) break;
    found |= states_[index]->open;
  }
  found &= seconds;
  return found.empty() ? seconds.end : found.hull().begin;
}

bool OpenLanes::has_ripe_seconds(size_t index) const {
  RangeSet seconds = open(index);
  for (const Survey::Site& site : survey_.sites(index)) seconds &= site.outline->complete | site.outline->unlisted;
  return !seconds.empty();
}

bool OpenLanes::has_ripe_seconds() const {
  const auto has_some = [this](uint32_t index) { return has_ripe_seconds(index); };
  if (std::ranges::any_of(awake_, has_some)) return true;
  const std::span<const ShardSite> sites = timeline_->sites_in(shard_);
  for (SitePlace place = 0; place < sites.size(); ++place) {
    if (!(quiet_.lacking(place) & survey_.at(place).outline->complete).empty() &&
        std::ranges::any_of(sites[place].lanes, has_some))
      return true;
  }
  return false;
}

RangeSet OpenLanes::unheard(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const {
  const auto unheard_at = [&](const Outline& site) {
    // A path in use has rows that wait for longer than this, and an idle one need not be named for every slow batch.
    // One that is late already gets no such grace for its newest second.
    const bool is_late = site.unheard[0].contains(shown_before_ - 2) || site.unheard[1].contains(shown_before_ - 2);
    const SlotRange overdue{seconds.begin, std::min(seconds.end, shown_before_ - (is_late ? 0 : 1))};
    const RangeSet& all = site.unheard.at(entry_of(segment));
    return all.overlaps(overdue) ? all & overdue & lanes()[lane_index].seconds : RangeSet();
  };
  RangeSet found = unheard_at(survey_.outline(lane_index, direction));
  if (segment != match::Segment::ingress && !match::is_part_of_wan(segment)) return found;
  const config::SiteId receiver = survey_.site(lane_index, 1 - direction).id;
  for (const Survey::Site& site : survey_.sites(lane_index)) {
    const RangeSet late = unheard_at(*site.outline);
    if (late.empty()) continue;
    for (const Era& era : timeline_->eras()) {
      if (!late.overlaps(era.seconds)) continue;
      const bool begins_there =
          segment == match::Segment::ingress
              ? site.id == receiver && has_two_stages(*era.network, site.id)
              : std::ranges::count(config::sites_on_the_way(*era.network, lanes()[lane_index].lane), site.id) > 0;
      if (begins_there) found |= late & era.seconds;
    }
  }
  return found;
}

RangeSet OpenLanes::after_the_end(size_t lane_index, int direction, SlotRange seconds) const {
  const SlotRange unaccounted{survey_.outline(lane_index, direction).unaccounted_from, shown_before_ - 1};
  return unaccounted.empty() ? RangeSet() : RangeSet(unaccounted) & seconds & lanes()[lane_index].seconds;
}

RangeSet OpenLanes::unwatched(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const {
  const Outline& source = survey_.outline(lane_index, direction);
  if (!source.absent[0].overlaps(seconds) && !source.absent[1].overlaps(seconds)) return {};
  return (source.absent.at(entry_of(segment)) & seconds & lanes()[lane_index].seconds) - open(lane_index);
}

bool OpenLanes::may_have_lost_input(size_t lane_index, SlotRange seconds) const {
  const RangeSet slots = timeline_->reach(open(lane_index) & seconds, Reach::widest);
  const auto has_lost = [&](const auto& probe) {
    return (slots - probe.second.covered).overlaps({earliest_slot, probe.second.claimed_through});
  };
  return std::ranges::any_of(survey_.sites(lane_index), [&](const Survey::Site& site) {
    return std::ranges::any_of(site.input->probes, has_lost);
  });
}

std::vector<std::string> OpenLanes::lacking(size_t lane_index, Second second) const {
  const Era& era = timeline_->era_at(second);
  std::vector<std::string> names;
  const config::Lane lane = lanes()[lane_index].lane;
  const std::vector<config::SiteId> route = match::sites_of(*era.network, lane);
  for (const Survey::Site& site : survey_.sites(lane_index)) {
    if (std::ranges::count(route, site.id) == 0) continue;
    const std::vector<config::ProbeId> used = config::probes_of(*era.network, lane, site.id);
    for (const auto& [id, usable] : site.input->probes) {
      if (std::ranges::count(used, id) > 0 && !usable.covered.contains(era.reach(second, Reach::usual)))
        names.push_back(era.network->probe(id)->name);
    }
  }
  return names;
}

bool OpenLanes::is_wan_overdue(size_t lane_index, Second overdue_before) const {
  // A second with no traffic turns final all at once, and so waits for the edges too.
  RangeSet seconds = states_[lane_index] ? states_[lane_index]->busy : RangeSet();
  for (const int end : {0, 1}) seconds |= survey_.outline(lane_index, end).unheard.at(entry_of(match::Segment::wan));
  const config::Lane lane = lanes()[lane_index].lane;
  const auto final_in = [&](match::Segment segment) {
    return final_->seconds(lane, match::segment_bit(0, segment) | match::segment_bit(1, segment));
  };
  seconds &= open(lane_index) & seconds_before(overdue_before);
  const auto lacks_legs = [&](const Era& era) {
    return seconds.overlaps(era.seconds) && config::has_legs(*era.network, lane) &&
           (seconds - final_in(match::Segment::leg)).overlaps(era.seconds);
  };
  return !(seconds - final_in(match::Segment::wan)).empty() || std::ranges::any_of(timeline_->eras(), lacks_legs);
}

}  // namespace sojourn::cluster
