#include "match/fate/twins/onward.h"

#include "config/routes.h"
#include "match/fate/spells.h"
#include "match/fate/twins/habits.h"
#include "match/input/affinity.h"
#include "match/ways/turned_round.h"

namespace sojourn::match {
namespace {

constexpr Stage handoffs = destination_handoffs;

bool is_multicast(const Window& window, const Group& group) { return match::is_multicast(window.route, group.flow); }

NodeSet nodes_sighted(std::span<const Sighting> sightings) {
  NodeSet nodes = 0;
  for (const Sighting& seen : sightings) nodes |= only(seen.node);
  return nodes;
}

size_t frames_at(Node node, std::span<const Sighting> sightings) {
  size_t frames = 0;
  for (const Sighting& seen : sightings) frames += seen.node == node ? 1 + seen.copies : 0;
  return frames;
}

/// A tree has one branch to each entry. `wan` reads no hub's records, so of the copies that may lead there it takes the
/// one that fits best, with the other taps of that circuit.
NodeSet one_copy_for_each(const Route& route, GroupWays& ways, FlowId flow, NodeSet entries, Passed passed) {
  NodeSet chosen = 0;
  for_each_node(entries, [&](Node entry) {
    const NodeSet way = ways.way(flow, only(entry), {only(entry), passed.went});
    if (way == 0 || way == ~NodeSet{0}) return;
    const auto fit = [&](Node exit) { return std::pair(affinity(route, exit, entry), !chosen.contains(exit)); };
    Node best = first_of(way & passed.went);
    for_each_node(way & passed.went, [&](Node exit) { best = fit(exit) > fit(best) ? exit : best; });
    const config::Probe& model = *route.taps[best].probe;
    for_each_node(passed.went, [&](Node exit) {
      const config::Probe& probe = *route.taps[exit].probe;
      chosen |= probe.carrier == model.carrier && probe.circuit == model.circuit ? only(exit) : 0;
    });
  });
  return chosen;
}

/// Whether an arrival can have come only from hand-offs that were blind, so that those which saw it had others' copies.
bool own_copy_left_unseen(const Window& window, GroupWays& ways, FlowId flow, Passed passed) {
  if (passed.came == 0 || (ways.feeders(passed.came) & passed.went) != 0) return false;
  const NodeSet way = ways.way(flow, passed.came, {passed.came, window.route.departures()});
  const Time reach = window.slack + copy_spacing;
  return (way & passed.went) == 0 &&
         Spells(window.blindness(window.from, window.slots)).find(passed.sent - reach, passed.sent + reach, way) !=
             nullptr;
}

struct Seers {
  NodeSet all = 0;
  NodeSet first = 0;  ///< With the highest hop limit.
  int highest = 0;
  int lowest = UINT8_MAX;
};

Seers seers_of(const Window& window, const Group& group) {
  Seers seers;
  for (const Sighting& seen : group.within(handoffs, window.slots)) {
    const Remark* remark = remark_on(window.route.track->blocks(handoffs, {seen.slot, seen.slot + 1}), group, seen);
    const int limit = remark != nullptr && remark->hop_limit != 0 ? remark->hop_limit : UINT8_MAX;
    if (limit > seers.highest) seers.first = 0;
    if (limit >= seers.highest) seers.first |= only(seen.node);
    seers.highest = std::max(seers.highest, limit);
    seers.lowest = std::min(seers.lowest, limit);
    seers.all |= only(seen.node);
  }
  return seers;
}

/// A blind hand-off by which a packet may have come, so that those that saw it were its way out.
struct OtherWayIn {
  const Blindness* blind = nullptr;
  bool fits_better = false;
};

/// Once a hand-off has been blind for a whole window, no packet shows both sides of the hub. Only the carrier by which
/// the source sent a group then says which side is left.
class SourceCarriers {
 public:
  SourceCarriers(Window& window, const Spells& blind) : window_(window), route_(window.route), blind_(blind) {}

  OtherWayIn other_way_in(const Group& group, NodeSet seers) {
    const Time at = group.within(handoffs, window_.slots).front().at();
    const Time since = at - window_.slack - copy_spacing;
    const NodeSet blind = blind_.nodes(since, at + window_.slack) & ~seers;
    if (blind == 0 || route_.departures() == 0 || !passes_on(group.flow)) return {};
    const NodeSet senders = senders_of(group);
    const int fit = best_affinity(route_, senders, seers);
    NodeSet rivals = 0;
    for_each_node(blind,
                  [&](Node node) { rivals |= best_affinity(route_, senders, only(node)) >= fit ? only(node) : 0; });
    if (rivals == 0) return {};
    // Another hub may have moved it to the carrier on which it was seen.
    return {
        blind_.find(since, at + window_.slack, rivals),
        best_affinity(route_, senders | route_.on_the_way, seers) < 0 && best_affinity(route_, senders, rivals) > fit};
  }

 private:
  bool passes_on(FlowId flow) {
    const auto [known, is_new] = passes_on_.try_emplace(flow);
    if (is_new) known->second = may_pass_on(route_, flow);
    return known->second;
  }

  /// The source's probes that saw it leave, or else its flow, or else all.
  NodeSet senders_of(const Group& group) {
    const Stage source = route_.departure_stage();
    if (!by_flow_) {
      by_flow_.emplace();
      window_.require(source);
      for (const Block& block : route_.track->blocks(source, window_.slots)) {
        for (const Group* sent : block.groups) (*by_flow_)[sent->flow] |= only(block.node);
      }
    }
    NodeSet senders = 0;
    for (const Sighting& seen : group.within(source, window_.slots)) senders |= only(seen.node);
    if (senders == 0) senders = (*by_flow_)[group.flow];
    return senders != 0 ? senders : route_.departures();
  }

  Window& window_;
  const Route& route_;
  const Spells& blind_;
  std::map<FlowId, bool> passes_on_;
  std::optional<std::map<FlowId, NodeSet>> by_flow_;
};

}  // namespace

NodeSet first_to_see(const Window& window, const Group& group) { return seers_of(window, group).first; }

int hop_limit_on_arrival(const Window& window, const Group& group) {
  const int highest = seers_of(window, group).highest;
  return highest < UINT8_MAX ? highest : 0;
}

bool FanOut::may_explain(const Window& window, const Track& track, Stage stage, Node node, size_t frames) {
  if (frames < 2) return false;
  const auto [usual, is_new] = frames_of_any_packet_.try_emplace(node);
  if (is_new) {
    std::vector<size_t> unicast;
    // The group's own copies must not be what gives the tap its name for doubling.
    int64_t other_records = 0;
    int64_t other_doubled = 0;
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      other_records += held.header->records;
      other_doubled += held.header->doubled_records;
    }
    for (const Block& block : track.blocks(stage, window.slots)) {
      if (block.node != node) continue;
      for (const Group* group : block.groups) {
        const size_t own_frames = frames_at(node, group->within(stage, window.slots));
        --other_records;
        other_doubled -= own_frames > 1 ? 1 : 0;
        if (!config::is_multicast({track.flow(group->flow).dst, 128})) unicast.push_back(own_frames);
      }
    }
    std::ranges::sort(unicast);
    const bool doubles = doubles_other_lanes(window, node) ? other_records > 0 && 3 * other_doubled > other_records
                                                           : copy_lag_of(window, node) > 0;
    usual->second = !unicast.empty() ? unicast[unicast.size() / 2] : doubles ? 2 : 1;
  }
  return frames > usual->second;
}

bool OnwardCopies::ends_at_a_hub(const Window& window) {
  const Route& route = window.route;
  if (route.network->multicast.empty() || (window.from != handoffs && window.to != handoffs)) return false;
  if (!ends_at_a_hub_) {
    const config::SiteId end = route.taps[first_of(route.stages[handoffs])].probe->site;
    ends_at_a_hub_ = std::ranges::any_of(
        route.network->sites, [&](const config::Site& site) { return std::ranges::count(site.via, end) > 0; });
  }
  return *ends_at_a_hub_;
}

const Group* OnwardCopies::with_only(const Window& window, const Group& group, Stage stage, NodeSet nodes) {
  const auto is_kept = [&](const Sighting& seen) {
    return nodes.contains(seen.node) && (stage != handoffs || !is_a_second_frame(window, group, seen));
  };
  if (std::ranges::all_of(group.within(stage, window.slots), is_kept)) return &group;
  auto& [trimmed, crowd] = trimmed_.emplace_back(group, Crowd());
  std::ranges::copy_if(group.within(stage, window.deep_slots()), std::back_inserter(crowd), is_kept);
  trimmed.cells[stage].crowd = &crowd;
  return &trimmed;
}

void OnwardCopies::doubt_copies(const Window& window, const Group& group, NodeSet exits) {
  arrivals_ = window.route.arrivals();
  for (const Sighting& sent : group.within(window.from, window.slots)) {
    if (exits.contains(sent.node)) maybe_others_.emplace(+sent.node, sent.at());
  }
}

/// Followed with the copy that arrived, one of these could be taken for it.
void OnwardCopies::set_aside(const Window& window, const Group& group, NodeSet exits) {
  for (const Sighting& sent : group.within(window.from, window.own_slots)) {
    if (!exits.contains(sent.node)) continue;
    Packet& copy = set_aside_[{group.key, +sent.node}] = {.sent = &sent, .group = &group, .is_repeat = true};
    copy.mark_unknown(Reason::way_unknown, window.route.arrivals());
  }
}

void OnwardCopies::note_left_out(FlowId flow, NodeSet nodes) {
  mixed_ |= nodes;
  for_each_node(nodes, [&](Node node) { left_out_.emplace(node, flow); });
}

NodeSet OnwardCopies::off_the_way(const Window& window) const {
  NodeSet nodes = mixed_;
  for (const Block& block : window.route.track->blocks(window.from, window.slots)) {
    const auto is_own = [&](const Group* group) { return !left_out_.contains({block.node, group->flow}); };
    if (nodes.contains(block.node) && std::ranges::any_of(block.groups, is_own)) nodes &= ~only(block.node);
  }
  return nodes;
}

const Group* OnwardCopies::leave_out(Window& window, const Group& whole) {
  if (!is_multicast(window, whole)) return &whole;
  const Group* own = trim(window, whole);
  const NodeSet kept = own != nullptr ? nodes_sighted(own->within(window.from, window.slots)) : 0;
  note_left_out(whole.flow, nodes_sighted(whole.within(window.from, window.own_slots)) & ~kept);
  return own;
}

const Group* OnwardCopies::trim(Window& window, const Group& whole) {
  const Route& route = window.route;
  const Group* group = ends_at_a_hub(window) ? with_only(window, whole, handoffs, first_to_see(window, whole)) : &whole;
  if (window.from != source_handoffs || is_single(route.departures())) return group;

  const auto own = group->within(window.from, window.own_slots);
  Passed passed{.went = nodes_sighted(group->within(window.from, window.slots)),
                .sent = own.empty() ? time_of(window.own_slots.begin) : own.front().at()};
  const bool is_wan = window.segment == Segment::wan;
  if (!is_wan && (is_single(passed.went) || !window.require(route.arrival_stage()))) return group;
  passed.came = nodes_sighted(group->within(route.arrival_stage(), window.slots));
  if (!group_ways_) group_ways_.emplace(route, window);
  if (is_wan && own_copy_left_unseen(window, *group_ways_, group->flow, passed)) {
    // Unless a tap saw the blind one's frame, or the receiver is a hub that was seen only to send it on.
    set_aside(window, *group, passed.went);
    return nullptr;
  }
  if (passed.came != 0 && is_single(passed.went)) return group;
  const NodeSet shown = ways_in(window, group->flow).value_or(0);
  NodeSet entries = group_ways_->entries(group->flow, passed);
  NodeSet doubtful = is_wan && shown == 0 ? group_ways_->doubtful_entries(group->flow, passed) : 0;
  if ((shown & entries) != 0) {
    entries = passed.came | (shown & entries);
  } else if (shown != 0 && passed.came == 0) {
    entries = shown;
  } else if (shown != 0) {
    // The window's other packets may show a way in that had only just been joined when this one left.
    doubtful = is_wan ? shown & group_ways_->doubtful_entries(group->flow, passed) : 0;
    entries = passed.came | (shown & ~doubtful & ~group_ways_->pruned_entries(group->flow, passed));
  }
  // A hand-off whose probe is off lists no sign, and may have brought the copy that arrived.
  if (!is_wan && passed.came == 0) entries |= absent_among(window, route.arrivals());
  NodeSet owed = group_ways_->way(group->flow, entries, passed) & passed.went;
  // The receiver lacks it all the same, which `end_to_end` must show.
  if (owed == 0 && !is_wan) return group;
  if (owed == 0) {
    // No copy took the known way. One that can reach the receiver may have been its own, after a join that no tap saw.
    const NodeSet usable = with_standbys(route, route.arrival_stage());
    const NodeSet possible = group_ways_->way(group->flow, usable, passed) & passed.went;
    if (possible == 0) return nullptr;
    group = with_only(window, *group, window.from, possible);
    doubt_copies(window, *group, possible);
    return group->within(window.from, window.own_slots).empty() ? nullptr : group;
  }
  if (route.on_the_way != 0 && !is_single(owed) &&
      std::ssize(group->within(route.arrival_stage(), window.slots)) <= size_of(entries)) {
    if (const NodeSet chosen = one_copy_for_each(route, *group_ways_, group->flow, entries, passed)) owed = chosen;
  }
  if (doubtful != 0) {
    const NodeSet exits = feeders_of(route, doubtful) & passed.went & ~owed;
    if (passed.came == 0) {
      doubt_copies(window, *group, exits);
      owed |= exits;
    } else {
      set_aside(window, *group, exits);
    }
  }
  // It may still take the group there too, by a way that has failed.
  if (const NodeSet deserted = is_wan ? group_ways_->deserted_entries(group->flow, passed) & ~entries : 0)
    set_aside(window, *group, one_copy_for_each(route, *group_ways_, group->flow, deserted, passed) & ~owed);
  group = with_only(window, *group, window.from, owed);
  return group->within(window.from, window.own_slots).empty() ? nullptr : group;
}

std::optional<NodeSet> OnwardCopies::ways_in(const Window& window, FlowId flow) {
  if (!ends_at_a_hub(window)) return std::nullopt;
  const auto [passes_on, is_new] = passes_on_.try_emplace(flow);
  if (is_new) passes_on->second = may_pass_on(window.route, flow);
  if (!passes_on->second) return std::nullopt;
  if (ways_.empty()) {
    for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
      for (const Group* group : block.groups) {
        if (!is_multicast(window, *group)) continue;
        const Seers seers = seers_of(window, *group);
        Ways& ways = ways_[group->flow];
        (is_single(seers.all) ? ways.alone : ways.in) |= seers.first;
        ways.out |= seers.all & ~seers.first;
      }
    }
  }
  const Ways& ways = ways_[flow];
  return ways.in | (ways.alone & ~ways.out);
}

/// A hand-off that sends a group back out reports only the first frame of each packet. If it dropped that, it has the
/// second, with a lower hop limit.
void OnwardCopies::find_halves(const Window& window) {
  const Spells blind(window.blindness(handoffs, window.slots));
  if (blind.empty()) return;
  std::map<std::pair<FlowId, Node>, std::pair<int, size_t>> flows;  // The highest hop limit, and how many packets.
  std::vector<std::tuple<FlowId, const Sighting*, int, const Blindness*>> while_blind;
  for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(window, *group)) continue;
      const int limit = seers_of(window, *group).highest;
      auto& [highest, packets] = flows[{group->flow, block.node}];
      highest = std::max(highest, limit);
      ++packets;
      const Sighting& seen = group->within(handoffs, window.slots).front();
      if (const Blindness* spell = blind.find(seen.at() - copy_spacing, seen.at(), only(seen.node)))
        while_blind.emplace_back(group->flow, &seen, limit, spell);
    }
  }
  for (const auto& [flow, seen, limit, spell] : while_blind) {
    const auto [highest, packets] = flows[{flow, +seen->node}];
    // A flow's only sample has no other to show its usual limit.
    if (limit < highest || (packets == 1 && may_pass_on(window.route, flow))) add_half(window, *seen, *spell);
  }
}

void OnwardCopies::add_half(const Window& window, const Sighting& going, const Blindness& why) {
  if (halves_.insert(&going).second && window.from == handoffs) unsure_.emplace(&going, why);
}

/// The source sent a packet both towards a hand-off that may have missed it, and on the carrier of those that saw it.
/// If they were its way out, the second copy was for another receiver.
void OnwardCopies::doubt_copies_to(const Window& window, const Group& group, NodeSet seers, const Blindness& blind) {
  const auto sent = group.within(window.from, window.slots);
  for (const Sighting& copy : sent) {
    const NodeSet others = nodes_sighted(sent) & ~only(copy.node);
    if (best_affinity(window.route, only(copy.node), seers) >= 0 &&
        best_affinity(window.route, others, blind.nodes) >= 0)
      for_ways_out_.emplace(std::pair(+copy.node, copy.at()), blind);
  }
}

/// A hub's NAT gives what it sends on another source, but leaves a part of the digest alone.
void OnwardCopies::find_renamed_goings(const Window& window) {
  const Track& track = *window.route.track;
  std::map<std::pair<Address, uint64_t>, std::set<const Group*>> names;
  for (const Block& block : track.blocks(handoffs, window.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(window, *group)) continue;
      const uint64_t digest = track.groups().digest_of(*group, group->within(handoffs, window.slots).front());
      names[{track.flow(group->flow).dst, packet::portable_part_of(digest)}].insert(group);
    }
  }
  for (const auto& [content, groups] : names) {
    if (groups.size() < 2) continue;
    int highest = 0;
    for (const Group* group : groups) highest = std::max(highest, seers_of(window, *group).highest);
    for (const Group* group : groups) {
      if (seers_of(window, *group).highest == highest || !group->within(window.to, window.slots).empty()) continue;
      for (const Sighting& seen : group->within(handoffs, window.slots)) lone_.insert(&seen);
    }
  }
}

void OnwardCopies::find_fanned_out(const Window& window) {
  const Track& track = *window.route.track;
  FanOut fan_out;
  for (const Block& block : track.blocks(window.from, window.own_slots)) {
    for (const Group* group : block.groups) {
      const auto sent = group->within(window.from, window.slots);
      const size_t frames = frames_at(block.node, sent);
      // Identical packets are no such copies, and all of them arrive.
      if (frames < 2 || !is_multicast(window, *group) || sent.back().at() - sent.front().at() > copy_spacing) continue;
      const auto far = group->within(window.to, window.slots);
      if (far.empty() || frames_at(far[0].node, far) >= frames || !has_other_receivers(window.route, group->flow) ||
          !fan_out.may_explain(window, track, window.from, block.node, frames))
        continue;
      mixed_ |= only(block.node);
      for (const Sighting& seen : sent) {
        if (seen.node == block.node) fanned_out_.emplace(block.node, seen.at());
      }
    }
  }
}

bool OnwardCopies::has_lone_ones(Window& window, std::span<const Group* const> unusual) {
  if (window.route.network->multicast.empty()) return false;
  if (window.from == source_handoffs) find_fanned_out(window);
  const bool found = finds_goings(window, unusual);
  for (const Sighting* going : lone_) mixed_ |= only(going->node);
  return found || !fanned_out_.empty();
}

bool OnwardCopies::finds_goings(Window& window, std::span<const Group* const> unusual) {
  if (!ends_at_a_hub(window)) return false;
  find_halves(window);
  for (const Sighting* going : find_turned_round(window))
    add_half(window, *going, {.reason = Reason::way_unknown, .nodes = only(going->node)});
  const bool has_unusual =
      std::ranges::any_of(unusual, [&](const Group* group) { return is_multicast(window, *group); });
  if (has_unusual && window.from == handoffs) find_renamed_goings(window);
  if (is_single(window.route.stages[handoffs])) return !halves_.empty() || !lone_.empty();
  std::vector<Blindness> spans = window.blindness(handoffs, window.slots);
  // A hand-off that has yet to report may be the way in too. The verdict waits for it, so no row gives this reason.
  late_ = window.lacking() & window.route.stages[handoffs];
  for_each_node(late_, [&](Node node) {
    spans.push_back({time_of(window.first_lacking(node)), window.end(), Reason::not_capturing, only(node)});
  });
  const Spells blind(std::move(spans));
  if (blind.empty() && !has_unusual) return !halves_.empty();
  std::map<std::pair<FlowId, int>, Ways> ways;  // By hop limit too.
  std::vector<std::pair<const Group*, Seers>> alone;
  for (const Block& block : window.route.track->blocks(handoffs, window.slots)) {
    for (const Group* group : block.groups) {
      if (!is_multicast(window, *group)) continue;
      const Seers seers = seers_of(window, *group);
      if (seers.first == seers.all) {
        alone.emplace_back(group, seers);
      } else {
        note_left_out(group->flow, seers.all & ~seers.first);
        ways[{group->flow, seers.highest}].in |= seers.first;
        ways[{group->flow, seers.lowest}].out |= seers.all & ~seers.first;
      }
    }
  }
  SourceCarriers source(window, blind);
  for (const auto& [group, seers] : alone) {
    const Ways& usual = ways[{group->flow, seers.highest}];
    if ((seers.all & usual.in) != 0) continue;
    const bool usually_leaves = (seers.all & ~usual.out) == 0;
    const OtherWayIn other = usually_leaves ? OtherWayIn() : source.other_way_in(*group, seers.all);
    if (usually_leaves || other.blind != nullptr) goings_.insert(group->key);
    if (window.segment == Segment::wan && (usually_leaves || other.blind != nullptr)) {
      const Blindness missed{.reason = Reason::way_unknown, .nodes = window.route.stages[handoffs] & ~seers.all};
      doubt_copies_to(window, *group, seers.all, usually_leaves ? missed : *other.blind);
    }
    for (const Sighting& seen : group->within(handoffs, window.slots)) {
      if (usually_leaves || other.fits_better) {
        lone_.insert(&seen);
      } else if (other.blind != nullptr) {
        unsure_.emplace(&seen, *other.blind);
      }
    }
  }
  return !lone_.empty() || !halves_.empty() || !unsure_.empty();
}

void OnwardCopies::discount_lone_ones(const Shedding& shedding, std::vector<Packet>& packets) const {
  for (const auto& [key, copy] : set_aside_) {
    if (shedding.keeps(*copy.group, *copy.sent)) packets.push_back(copy);
  }
  if (lone_.empty() && halves_.empty() && unsure_.empty() && maybe_others_.empty() && fanned_out_.empty()) return;
  std::erase_if(packets, [&](const Packet& packet) { return lone_.contains(packet.sent); });
  for (Packet& packet : packets) {
    if (packet.fate == Fate::missing && maybe_others_.contains({+packet.sent->node, packet.sent->at()}))
      packet.mark_unknown(Reason::inconclusive, arrivals_);
    const bool is_fanned_out = fanned_out_.contains({+packet.sent->node, packet.sent->at()});
    if (is_fanned_out) packet.duplicates = 0;
    if (packet.fate == Fate::delivered &&
        (halves_.contains(packet.sent) || halves_.contains(packet.arrival) || is_fanned_out))
      packet.arrival = nullptr;
    const auto unsure = unsure_.find(packet.sent);
    if (unsure != unsure_.end() && (unsure->second.nodes & late_) != 0) {
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .fate = Fate::pending};
    } else if (unsure != unsure_.end() && packet.fate != Fate::pending) {
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = true};
      packet.mark_unknown(unsure->second.reason, unsure->second.nodes);
    }
    const auto anothers = for_ways_out_.find({+packet.sent->node, packet.sent->at()});
    if (anothers != for_ways_out_.end() && packet.fate == Fate::delivered) {
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = true};
      packet.mark_unknown(anothers->second.reason, anothers->second.nodes);
      if ((packet.blamed & late_) != 0) packet.fate = Fate::pending;
    }
    // Another rule may have taken its arrival away already.
    if (packet.fate != Fate::delivered || !goings_.contains(packet.group->key)) continue;
    packet.arrival = nullptr;
    packet.to = 0;
    packet.seen_later = true;
  }
}

}  // namespace sojourn::match
