#include "emulator/check/ways.h"

#include <algorithm>

#include "emulator/layout.h"
#include "emulator/travel.h"

namespace sojourn::emulator {
namespace {

using results::Segment;

constexpr int into_hub = stage_into_hub(0);
/// A tap remembers by which hand-off so many of a group's senders come (docs/routes.md).
constexpr uint32_t most_remembered_senders = 16;
/// A batch has a sender's last arrival, which a tap notes ten times a second.
constexpr Nanos time_to_report = 350ms;

bool pass_hubs_alike(const Route& one, const Route& other) {
  const auto traits = [](const Detour& detour) {
    const ViaRule& rule = detour.rule;
    return std::tuple(detour.trunk, rule.turn_round, rule.flow_share, rule.from_s, rule.until_s, rule.every_s);
  };
  return one.carrier_delays.size() == other.carrier_delays.size() &&
         std::ranges::equal(one.detours, other.detours, {}, traits, traits);
}

}  // namespace

RouteWays::RouteWays(const Emulation& emulation, const Route& route) : emulation_(emulation), route_(route) {
  for (const size_t tap : route.stages[into_hub]) hubs_.insert(emulation.taps()[tap].site);
  for (const StreamRule& stream : route.streams) {
    if (stream.group != 0) groups_[stream.group].senders += stream.flows;
  }
  for (auto& [number, group] : groups_) {
    group.feeders = hubs_;
    if (const std::optional<Feeders> declared = declared_feeders(emulation, route.dst, number)) {
      heed(*declared, group);
    } else if (emulation.scenario().network.find("fed_by") != std::string::npos) {
      heed_fed_by(number, group);
    }
    for (const size_t index : emulation.sites()[route.src].routes) {
      const Route& other = emulation.routes()[index];
      if (other.src == route.src && other.dst != route.dst &&
          std::ranges::count(other.streams, number, &StreamRule::group) > 0)
        note_other_receiver(other, group);
    }
  }
}

void RouteWays::heed_fed_by(uint32_t number, Group& group) const {
  const config::NetworkPtr network = or_throw(emulation_.network());
  const auto has_it = [&](const Prefix& groups) { return groups.contains(group_address(number, false)); };
  for (const config::Multicast& table : network->multicast) {
    const auto feed =
        std::ranges::find(table.fed_by, config::id_of(site_name(route_.dst)), &config::Multicast::Feed::receiver);
    if (feed == table.fed_by.end() || std::ranges::none_of(table.groups, has_it)) continue;
    Feeders declared{.has_source = feed->by_source};
    for (size_t site = 0; site < emulation_.sites().size(); ++site) {
      if (std::ranges::count(feed->hubs, config::id_of(site_name(site))) > 0) declared.hubs.insert(site);
    }
    heed(declared, group);
  }
}

void RouteWays::heed(const Feeders& declared, Group& group) const {
  group.may_come_direct = declared.has_source || declared.hubs.contains(route_.src);
  std::erase_if(group.feeders, [&](size_t hub) { return !declared.hubs.contains(hub); });
  group.has_one_declared_feeder = group.feeders.size() + (group.may_come_direct ? 1 : 0) == 1;
}

void RouteWays::note_other_receiver(const Route& other, Group& group) const {
  group.has_other_receivers = true;
  const auto shares_a_hub = [&](const Detour& detour) {
    return detour.trunk != nullptr && (hubs_.contains(detour.trunk->dst) || detour.trunk->dst == route_.dst);
  };
  const auto is_alike = [&](const Route* known) { return pass_hubs_alike(*known, other); };
  if (hubs_.contains(other.dst) ||
      (std::ranges::any_of(other.detours, shares_a_hub) && std::ranges::none_of(group.beside, is_alike)))
    group.beside.push_back(&other);
}

/// Those at this route's hubs, and those by which its receiver sends a group on.
void RouteWays::add_frames(const Route& route, const Packet& packet, int stage, Frames& frames) const {
  const size_t site = is_at_a_hub(stage) ? packet.hub_at(stage) : route.dst;
  const bool leaves = stage % 2 == 1;
  for (const size_t tap : route_.stages[site == route_.dst && leaves ? 2 : into_hub]) {
    const auto is_that_one = [&](const Frame& one) { return one.tap == tap && one.leaves == leaves; };
    if (emulation_.taps()[tap].site != site || std::ranges::any_of(frames, is_that_one)) continue;
    if (const Sighting sighting = sight(emulation_.taps()[tap], packet, stage); sighting.seen) {
      frames.push_back(
          {{tap, packet.at[stage] + sighting.late_by, datagram_at(route, packet, stage).flow, sighting.copies},
           leaves,
           &route == &route_});
    }
  }
}

RouteWays::Frames RouteWays::frames_of(const Packet& packet) const {
  Frames frames;
  const auto add_those_at_hubs = [&](const Route& route, const Packet& copy) {
    for (int stage = into_hub; stage < stage_into_hub(copy.hub_count); ++stage) add_frames(route, copy, stage, frames);
  };
  add_those_at_hubs(route_, packet);
  if (packet.group == 0) return frames;
  for (const Route* other : groups_.at(packet.group).beside) {
    Packet copy{.sent = packet.sent, .key = packet.key, .keep = packet.keep, .group = packet.group};
    travel(emulation_.scenario(), *other, copy, packet.at[0], packet.flow_key);
    add_those_at_hubs(*other, copy);
    add_frames(*other, copy, 2, frames);
  }
  return frames;
}

/// Whether the hub sends some of the group's packets back out by their carrier about then.
bool RouteWays::may_turn_round_at(size_t hub, const Packet& packet, const Troubles& troubles) const {
  const auto does_so = [&](const Route* route) {
    const bool has_one_carrier =
        std::min<size_t>(route->carrier_delays.size(), emulation_.scenario().sites.handoffs) < 2;
    return std::ranges::any_of(route->detours, [&](const Detour& detour) {
      return detour.trunk != nullptr && detour.trunk->dst == hub && (detour.rule.turn_round || has_one_carrier) &&
             troubles.is_within_reach(detour.rule, packet.at[1]);
    });
  };
  return does_so(&route_) || std::ranges::any_of(groups_.at(packet.group).beside, does_so);
}

/// The source is one way if it sent the packet by the carrier that brought it, and so is each hub that did so in time.
/// A hub that turns the packets around it round, and was seen only to get this one, may have done so unseen.
size_t RouteWays::ways_of_an_arrival(const Packet& packet, const Frames& frames, const Troubles& troubles) const {
  const Nanos latest = packet.at[2] + troubles.clock_doubt({Segment::leg, into_hub, 2});
  const Group& group = groups_.at(packet.group);
  size_t ways = group.may_come_direct && packet.via[1] == packet.via[2] ? 1 : 0;
  for (const size_t hub : group.feeders) {
    const auto find = [&](bool leaves) {
      return std::ranges::find_if(frames, [&](const Frame& one) {
        const Tap& tap = emulation_.taps()[one.tap];
        return tap.site == hub && tap.ordinal == packet.via[2] && one.leaves == leaves;
      });
    };
    const auto going = find(true);
    const bool fits = going != frames.end() ? going->at <= latest
                                            : find(false) != frames.end() && may_turn_round_at(hub, packet, troubles);
    ways += fits ? 1 : 0;
  }
  return ways;
}

/// Whether a tap of the stage, or its one with that ordinal, had been getting the packet's sender when it left.
bool RouteWays::is_remembered(const Packet& packet, int stage, const Troubles& troubles,
                              std::optional<uint8_t> ordinal) const {
  return std::ranges::any_of(route_.stages[stage], [&](size_t tap) {
    const auto known = arrivals_.find({packet.sent.flow.dst, packet.sent.flow.src, tap});
    return known != arrivals_.end() && (!ordinal || emulation_.taps()[tap].ordinal == ordinal) &&
           known->second.first + time_to_report + troubles.clock_doubt({Segment::wan, 1, 2}) <= packet.at[0] &&
           troubles.runs_throughout(tap, known->second.last, packet.at[0]);
  });
}

/// For a missing packet: whether its sender has always come from the only hub, by a carrier that the source does not
/// send it on, and that hub sent it nowhere else.
bool RouteWays::keeps_to_one_hub(const Packet& packet, const Frames& frames) const {
  const auto is_steady = [&](const Detour& detour) {
    return share_taking(route_, detour, packet.group) == 1 && detour.rule.is_always();
  };
  const Group& group = groups_.at(packet.group);
  return group.feeders.size() == 1 && (!group.may_come_direct || packet.via[1] != packet.via[2]) &&
         std::ranges::all_of(frames, &Frame::is_own) && std::ranges::all_of(route_.detours, is_steady) &&
         group.senders <= most_remembered_senders;
}

void RouteWays::doubt_the_branch(const Packet& packet, const Frames& frames, const Troubles& troubles,
                                 WayDoubts& doubts) const {
  const auto is_troubled = [&](int stage) {
    return troubles.has_trouble_within_reach(route_.stages[stage], packet.at[1]);
  };
  const auto is_at_a_hub_of_its_own = [&](const Frame& one) { return hubs_.contains(emulation_.taps()[one.tap].site); };
  const bool has_arrived = packet.at[2] != never;
  doubts.is_unclaimed = !has_arrived && !is_remembered(packet, 2, troubles, packet.via[2]);
  doubts.of_wan = doubts.is_unclaimed || is_troubled(1) || is_troubled(2);
  if (doubts.is_unclaimed || packet.identical) {
    doubts.of_steps = doubts.is_lasting = true;
  } else if (has_arrived) {
    doubts.of_steps = doubts.is_lasting = ways_of_an_arrival(packet, frames, troubles) > 1;
  } else if (!groups_.at(packet.group).feeders.empty() && std::ranges::any_of(frames, is_at_a_hub_of_its_own)) {
    doubts.of_steps = true;
    doubts.is_lasting = !keeps_to_one_hub(packet, frames);
  }
  doubts.of_steps |= doubts.of_wan || is_troubled(into_hub);
  for (const Frame& frame : frames) {
    if (!doubts.of_steps || frame.is_own || !is_at_a_hub_of_its_own(frame)) continue;
    doubts.spares.push_back({frame, frame.leaves ? Segment::leg : Segment::transit});
  }
  // The receiver's own way out passes for its way in, if that missed the packet.
  const auto saw_it_come = [&](size_t tap) {
    return sight(emulation_.taps()[tap], packet, 2).seen && !troubles.is_absent(tap, packet.at[2]);
  };
  for (const Frame& frame : frames) {
    if (!is_at_a_hub_of_its_own(frame) && std::ranges::none_of(route_.stages[2], saw_it_come))
      doubts.spares.push_back({frame, Segment::ingress});
  }
}

/// A frame of a troubled hub that saw only one side of the packet may be of the other side.
void RouteWays::doubt_lone_frames(const Frames& frames, const Troubles& troubles, WayDoubts& doubts) const {
  for (const Frame& frame : frames) {
    const size_t hub = emulation_.taps()[frame.tap].site;
    const auto is_its_other_side = [&](const Frame& other) {
      return emulation_.taps()[other.tap].site == hub && other.leaves != frame.leaves &&
             !troubles.is_absent(other.tap, other.at);
    };
    std::vector<size_t> taps = route_.stages[into_hub];
    std::erase_if(taps, [&](size_t tap) { return emulation_.taps()[tap].site != hub; });
    if (std::ranges::none_of(frames, is_its_other_side) && troubles.has_trouble_within_reach(taps, frame.at))
      doubts.spares.push_back({frame, frame.leaves ? Segment::transit : Segment::leg});
  }
}

/// A mirror's copy with a lower hop limit looks like the packet leaving by the same hand-off. The frame by which
/// it did leave tells them apart, unless that may be a twin's.
void RouteWays::doubt_routed_copies(const Packet& packet, const Troubles& troubles, WayDoubts& doubts) const {
  const bool may_have_a_twin = packet.identical || troubles.has_trouble_within_reach(route_.stages[1], packet.at[1]);
  for (int stage = into_hub; stage < stage_into_hub(packet.hub_count); stage += 2) {
    if (!may_have_a_twin && packet.at[stage + 1] != never) continue;
    for (const size_t tap : route_.stages[into_hub]) {
      const Sighting sighting = sight(emulation_.taps()[tap], packet, stage);
      if (!sighting.seen || !sighting.copies_lose_hops || sighting.copies < 2) continue;
      doubts.spares.push_back({{tap, packet.at[stage] + sighting.late_by + sighting.doubled_after,
                                datagram_at(route_, packet, stage).flow, static_cast<uint8_t>(sighting.copies - 1)},
                               Segment::leg,
                               true});
    }
  }
}

/// A packet to a host that has moved to a hub comes there as one does that is to cross it, and its answer leaves as one
/// does that the hub has long held. An answer that two taps see, or that goes no further, may also seem to come.
void RouteWays::doubt_a_guest(const Packet& packet, WayDoubts& doubts) const {
  const int stage = packet.bypasses(2) ? 2 : 1;
  std::vector<SpareFrame> frames;
  for (const size_t tap : route_.stages[into_hub]) {
    if (const Sighting sighting = sight(emulation_.taps()[tap], packet, stage); sighting.seen) {
      frames.push_back({{tap, packet.at[stage], datagram_at(route_, packet, stage).flow, sighting.copies},
                        stage == 2 ? Segment::transit : Segment::leg});
    }
  }
  for (SpareFrame frame : frames) {
    doubts.spares.push_back(frame);
    frame.segment = Segment::transit;
    if (stage == 1 && (frames.size() > 1 || packet.at[2] == never)) doubts.spares.push_back(frame);
  }
}

void RouteWays::note_arrival(const Packet& packet, const Troubles& troubles) {
  const FlowKey& flow = packet.sent.flow;
  for (const int stage : {2, 3}) {
    for (const size_t tap : route_.stages[stage]) {
      if (!sight(emulation_.taps()[tap], packet, stage).captured) continue;
      const Nanos now = packet.at[stage];
      Arrivals& known = arrivals_.try_emplace({flow.dst, flow.src, tap}, Arrivals{now, now}).first->second;
      known = {troubles.runs_throughout(tap, known.last, now) ? known.first : now, now};
    }
  }
}

WayDoubts RouteWays::doubts_of(const Packet& packet, const Troubles& troubles) {
  WayDoubts doubts;
  const bool has_left = packet.at[1] != never;
  doubts.is_shared = has_left && packet.group != 0 && groups_.at(packet.group).has_other_receivers;
  const bool hubs_may_miss = has_left && troubles.has_trouble_within_reach(route_.stages[into_hub], packet.at[1]);
  if (doubts.is_shared || hubs_may_miss) {
    const Frames frames = frames_of(packet);
    if (doubts.is_shared) doubt_the_branch(packet, frames, troubles, doubts);
    if (hubs_may_miss) doubt_lone_frames(frames, troubles, doubts);
    doubts.of_steps |= hubs_may_miss;
  }
  if (packet.hub_count > 0 && has_left) doubt_routed_copies(packet, troubles, doubts);
  if (hubs_.contains(packet.guest_of)) doubt_a_guest(packet, doubts);
  if (packet.group == 0) return doubts;
  doubts.is_declared = groups_.at(packet.group).has_one_declared_feeder;
  note_arrival(packet, troubles);
  const bool edges_remember = is_remembered(packet, 3, troubles);
  doubts.is_unjoined = !edges_remember && !is_remembered(packet, 2, troubles);
  doubts.is_unjoined_at_edges = !edges_remember;
  return doubts;
}

}  // namespace sojourn::emulator
