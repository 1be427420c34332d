#include "match/fate/twins/carriers.h"

#include "match/circuits.h"
#include "match/fate/loss/caught.h"
#include "match/fate/spells.h"
#include "match/fate/twins/habits.h"
#include "match/fate/twins/missed_witnesses.h"
#include "match/fate/twins/wildcards.h"

namespace sojourn::match {
namespace {

constexpr size_t most_votes = 96;
/// So many packets that all fare alike are no coincidence of twins.
constexpr size_t votes_for_carrier = 8;
/// Two taps' views of one frame keep their distance this well, from one frame to the next.
constexpr Time steady_lag = 100;
/// One or two may be twins that were held up, and changed carriers.
constexpr size_t fewest_misses = 3;

/// How long after the group's lowest probe the highest one saw it.
Time lag_of(std::span<const Sighting> sightings) {
  const auto [low, high] = std::ranges::minmax(sightings, {}, [](const Sighting& seen) -> Node { return seen.node; });
  return high.at() - low.at();
}

/// Whether a probe has more frames side by side than its tap makes of one packet.
bool has_a_run(const Window& window, std::span<const Sighting> sightings) {
  return std::ranges::any_of(sightings, [&](const Sighting& seen) {
    if (seen.copies > 1) return !copies_every_frame(window, only(seen.node), votes_for_carrier);
    return seen.copies > 0 && !doubles_other_lanes(window, seen.node);
  });
}

/// Of a flow's packets by time, and whether each was copied: only one run of them was, or under half.
bool is_a_spell(const std::map<Time, bool>& packets) {
  size_t copied = 0;
  size_t spells = 0;
  for (bool last = false; const auto& [time, is_copied] : packets) {
    copied += is_copied ? 1 : 0;
    spells += !std::exchange(last, is_copied) && is_copied ? 1 : 0;
  }
  return copied < packets.size() && (spells < 2 || 2 * copied < packets.size());
}

/// Copies that arrived by a carrier whose near tap has no record of them.
std::vector<Blindness> missed_departures(const Window& window, const Stretch& stretch) {
  const NodeSet near = window.route.stages[window.stage_of(stretch.track, stretch.from)];
  const auto carrier_at = [&](Node node) -> auto& { return window.route.taps[node].probe->carrier; };
  const Time at_once =
      in_micros(batch::fold_window) + 2 * window.axis_error(window.stage_of(stretch.track, stretch.to)).largest;
  std::vector<Blindness> misses;
  std::vector<std::pair<FlowId, Blindness>> close_misses;  // The far taps may only see each other's frames.
  boost::unordered_flat_map<FlowId, size_t> whole;
  stretch.track.groups().for_each_irregular(window.witness_slots(), any_scatter, [&](const Group& group) {
    const auto sent = group.within(stretch.from, stretch.slots);
    const auto far = group.within(stretch.to, stretch.slots);
    if (far.size() != 2 || far[0].node == far[1].node || sent.empty() ||
        !window.witness_slots().contains(sent[0].slot) || !stretch.shedding.keeps(group, sent[0]))
      return;
    if (has_a_run(window, sent)) return;
    const auto is_elsewhere = [&](const Sighting& seen) { return seen.node != sent[0].node; };
    if (std::ranges::any_of(sent, is_elsewhere)) ++whole[group.flow];
    if (sent.size() > 1) return;
    // Under loose clocks, the other hand-off may place its copy beyond the window.
    if (sent[0].at() + stretch.slack >= window.end()) return;
    const std::string& own = carrier_at(sent[0].node);
    const Sighting& other = far[carrier_at(far[0].node) == own ? 1 : 0];
    const Sighting& arrival = far[carrier_at(far[0].node) == own ? 0 : 1];
    if (own.empty() || carrier_at(arrival.node) != own || carrier_at(other.node) == own) return;
    // An earlier arrival is a twin's, on either carrier: a hub may have passed this packet to the other one.
    if (std::min(arrival.at(), other.at()) + stretch.slack < sent[0].at()) return;
    NodeSet taps = 0;
    for_each_node(near, [&](Node node) { taps |= carrier_at(node) == carrier_at(other.node) ? only(node) : 0; });
    if (taps == 0) return;
    const Blindness miss{sent[0].at(), sent[0].at() + 1, Reason::tap_missed_packets, taps};
    if (std::abs(far[1].at() - far[0].at()) > at_once) return misses.push_back(miss);
    close_misses.emplace_back(group.flow, miss);
  });
  // Those count only as the exceptions of a flow that usually passes both near taps.
  boost::unordered_flat_map<FlowId, size_t> halved;
  for (const auto& [flow, miss] : close_misses) ++halved[flow];
  for (const auto& [flow, miss] : close_misses) {
    if (whole[flow] >= votes_for_carrier + 2 * halved[flow]) misses.push_back(miss);
  }
  return misses;
}

/// Packets that reach the edge twice from one hand-off, where most such have passed two. The site itself may have
/// copied them.
std::vector<Blindness> missed_arrivals(const Window& window, const Stretch& stretch) {
  const NodeSet near = window.route.stages[window.stage_of(stretch.track, stretch.from)];
  // Each edge by itself, since one may double its frames. While it drops some, their number says nothing.
  NodeSet edges = window.route.stages[window.stage_of(stretch.track, stretch.to)];
  for (const Blindness& span : window.blindness(window.stage_of(stretch.track, stretch.to), stretch.slots))
    edges &= drops_frames(span) ? ~span.nodes : edges;
  ByNode<std::vector<Blindness>> halved;
  ByNode<size_t> whole;
  ByNode<size_t> whole_at_once;
  stretch.track.groups().for_each_irregular(window.witness_slots(), any_scatter, [&](const Group& group) {
    const auto sent = group.within(stretch.from, stretch.slots);
    const auto far = group.within(stretch.to, stretch.slots);
    if (far.empty() || far.size() + far.front().copies + (far.size() > 1 ? far[1].copies : 0) != 2 ||
        far.front().node != far.back().node || sent.empty() || sent[0].copies > 0 ||
        !window.witness_slots().contains(sent[0].slot) || !stretch.shedding.keeps(group, sent[0]))
      return;
    // Under loose clocks, the other hand-off may place its copy beyond the window.
    if (far.back().at() + stretch.slack >= window.end()) return;
    // Otherwise the edge's two frames are one copy and its tap's repeat of that.
    const bool keep_their_gap = std::abs(std::abs(lag_of(sent)) - (far.back().at() - far.front().at())) <=
                                in_micros(batch::fold_window) + 2 * stretch.slack;
    // Under loose clocks any gap seems kept, even by frames that the edge folded into one record.
    const Time lag = std::abs(lag_of(sent));
    const bool come_apart = lag > steady_lag && (far.size() > 1 || lag <= in_micros(batch::fold_window));
    if (sent.size() == 2 && sent[0].node != sent[1].node && keep_their_gap)
      ++(come_apart ? whole : whole_at_once)[far[0].node];
    if (sent.size() == 1)
      halved[far[0].node].push_back({sent[0].at(), sent[0].at() + 1, Reason::inconclusive, near & ~only(sent[0].node)});
  });
  std::vector<Blindness> misses;
  for_each_node(edges, [&](Node edge) {
    if (halved[edge].empty()) return;
    // Two taps' views of one frame, which the edge's tap then doubled, are no copies.
    if (!doubles_other_lanes(window, edge) && copy_lag_of(window, edge) == 0) whole[edge] += whole_at_once[edge];
    if (whole[edge] >= votes_for_carrier + 2 * halved[edge].size())
      misses.insert(misses.end(), halved[edge].begin(), halved[edge].end());
  });
  return misses;
}

}  // namespace

/// By packets that each probe saw once at most, in both directions.
struct Carriers::Votes {
  size_t all = 0;
  size_t astray = 0;   ///< Seen to arrive on a carrier by which they did not leave.
  size_t unseen = 0;   ///< The same, or they left while a tap was blind, and took one delay on both.
  size_t crossed = 0;  ///< Astray, but a hub may have passed them from one to the other.
  size_t apart = 0;    ///< Arrived twice, each copy at a delay of its own.
  size_t alike = 0;    ///< Arrived twice, as two taps would see one frame.
  size_t halved = 0;   ///< Left twice and arrived once.
  Set working = 0;     ///< Something arrived by these.
  /// At the near site and the far one: how many passed on several carriers, and how many on each carrier alone.
  std::array<size_t, 2> shared{};
  std::array<ByNode<size_t>, 2> alone{};
  /// By two carriers, and then direction: how much longer each packet that went over both seemed to take by the second.
  std::map<std::pair<Node, Node>, std::array<std::vector<Time>, 2>> leads;

  [[nodiscard]] bool has_round_trips() const {
    return std::ranges::any_of(leads, [](const auto& one) { return !one.second[0].empty() && !one.second[1].empty(); });
  }
  /// The probes' clocks, however loose, cancel out of a round trip.
  [[nodiscard]] bool round_trips_differ() const {
    return std::ranges::any_of(leads, [](const auto& one) {
      const auto& [forth, back] = one.second;
      if (forth.size() < 2 || back.size() < 2) return false;
      return std::max(std::ranges::min(forth) + std::ranges::min(back),
                      -std::ranges::max(forth) - std::ranges::max(back)) > side_by_side;
    });
  }

  void pass(size_t site, Set carriers) { ++(is_single(carriers) ? alone[site][first_of(carriers)] : shared[site]); }
  /// A tap that sees another carrier's frames, and misses some, leaves a few of them alone too.
  [[nodiscard]] Set exclusive(size_t site) const {
    Set carriers = 0;
    for (Node first = 0; const size_t packets : alone[site]) {
      carriers |= 2 * packets > shared[site] ? only(first) : 0;
      ++first;
    }
    return carriers;
  }
};

Carriers::Carriers(Window& window, OnwardCopies& onward) : window_(window), onward_(onward) {
  const Route& route = window.route;
  const NodeSet near = route.stages[window.from];
  const NodeSet far = route.stages[window.to];
  for_each_node(near, [&](Node first) {
    const std::string& name = route.taps[first].probe->carrier;
    if (name.empty() || carrier_of_[first] != 0) return;
    NodeSet taps = 0;
    for_each_node(near | far, [&](Node node) { taps |= route.taps[node].probe->carrier == name ? only(node) : 0; });
    for_each_node(taps, [&](Node node) { carrier_of_[node] = only(first); });
    if ((taps & far) == 0) unmatched_ |= only(first);
    for_each_node(route.on_the_way,
                  [&](Node node) { at_one_hub_ |= route.taps[node].probe->carrier == name ? only(first) : 0; });
  });
  go_by_circuits();
}

/// Circuits that cannot meet tell copies apart, whatever their carriers are called.
void Carriers::go_by_circuits() {
  const NodeSet near = window_.route.stages[window_.from];
  const NodeSet far = window_.route.stages[window_.to];
  const std::vector<NodeSet> strands = strands_of(window_.route, near);
  if (strands.empty()) return;
  const Set unmatched_names = std::exchange(unmatched_, 0);
  const ByNode<Set> by_name = std::exchange(carrier_of_, {});
  at_one_hub_ = 0;
  goes_by_circuits_ = true;
  for (const NodeSet strand : strands) {
    const Set own = strand & near;
    for_each_node(strand & (near | far), [&](Node node) { carrier_of_[node] = own; });
    if ((strand & far) == 0) unmatched_ |= own;
    if ((by_name[first_of(own)] & ~unmatched_names) == 0) changing_ |= own;
  }
}

/// 0 if any of them is on none.
Carriers::Set Carriers::carriers_of(std::span<const Sighting> sightings) const {
  Set carriers = 0;
  for (const Sighting& sighting : sightings) {
    if (carrier_of_[sighting.node] == 0) return 0;
    carriers |= carrier_of_[sighting.node];
  }
  return carriers;
}

const Blindness* Carriers::blindness_on(Set carriers) const {
  const auto found = std::ranges::find_if(
      blind_, [&](const Blindness& span) { return (carrier_of_[first_of(span.nodes)] & carriers) != 0; });
  return found != blind_.end() ? &*found : nullptr;
}

/// A frame that only one carrier's tap has may be its view of another's packet, if that one's tap was blind just then.
/// What that tap did see leave is then a twin, and does not account for what `came`.
const Blindness* Carriers::hiding_its_original(std::span<const Sighting> near, Set carrier, Set came) const {
  const Time room = in_micros(batch::fold_window) + window_.slack;
  const auto found = std::ranges::find_if(blind_, [&](const Blindness& span) {
    const Set other = carrier_of_[first_of(span.nodes)] & came & ~carrier;
    return other != 0 && std::ranges::any_of(near.last(std::min(near.size(), most_votes)), [&](const Sighting& own) {
             const auto is_beside = [&](const Sighting& seen) {
               return carrier_of_[seen.node] == other && std::abs(seen.at() - own.at()) <= room;
             };
             return carrier_of_[own.node] == carrier && span.touches(own.at() - room, own.at() + room) &&
                    std::ranges::none_of(near, is_beside);
           });
  });
  return found != blind_.end() ? &*found : nullptr;
}

void Carriers::vote(bool forward, SlotRange sent_in, Votes& votes) const {
  Stretch way = (forward ? forward_stretch : reverse_stretch)(window_, window_.from, window_.to);
  way.slots.begin = sent_in.begin < way.slots.begin ? window_.deep_slots().begin : way.slots.begin;
  const Spells entry_blind(window_.blindness(forward ? window_.from : window_.to, way.slots));
  const Spells exit_blind(window_.blindness(forward ? window_.to : window_.from, way.slots));
  std::optional<Time> last_change;
  Time last_far_lag = 0;
  for_each_sample(way.track.blocks(way.from, sent_in), most_votes, [&](const Group& group, const Block& block) {
    const Crowd entered = without_stated_copies(window_, group.within(way.from, way.slots));
    const Crowd arrived = without_stated_copies(window_, group.within(way.to, way.slots));
    const std::span near(entered.data(), entered.size());
    const std::span far(arrived.data(), arrived.size());
    const Sighting* sent = lone_sighting(near, copy_spacing + way.slack);
    const Sighting* arrival = lone_sighting(far, window_.loss_wait);
    if (sent == nullptr || arrival == nullptr || sent->node != block.node || !way.shedding.keeps(group, *sent)) return;
    // What came before the packet left is a missed twin's.
    if (far.size() > 1 && arrival->at() + way.slack + copy_spacing < sent->at()) return;
    const Set left = carriers_of(near);
    const Set came = carriers_of(far);
    const auto saw_all = [&](const Spells& blind, Time at) { return !blind.find(at - way.slack, at + way.slack); };
    const bool entry_saw_all = saw_all(entry_blind, sent->at());
    const bool exit_saw_all = saw_all(exit_blind, arrival->at()) && arrival->at() + way.slack < window_.end();
    // A run that is sprayed over two carriers proves nothing about them.
    if (left == 0 || came == 0 || has_a_run(window_, near) || has_a_run(window_, far)) return;
    ++votes.all;
    votes.working |= came;
    if (left == came && near.size() == 2 && far.size() == 2 && !is_single(left)) {
      const Node first = first_of(left);
      const auto lag = [&](std::span<const Sighting> two) {
        return (two[1].at() - two[0].at()) * (carrier_of_[two[0].node].contains(first) ? 1 : -1);
      };
      votes.leads[{first, first_of(left & ~only(first))}][forward ? 0 : 1].push_back(lag(far) - lag(near));
    }
    if (entry_saw_all) votes.pass(forward ? 0 : 1, left);
    if (exit_saw_all) votes.pass(forward ? 1 : 0, came);
    if (entry_saw_all && (came & left) == 0) {
      ++(meet_at_a_hub(left | came) ? votes.crossed : votes.astray);
    } else if (!is_single(came)) {
      const Time change = std::abs(lag_of(far)) - std::abs(lag_of(near));
      const bool is_one_frame_at_near = std::abs(lag_of(near)) <= 2 * way.slack + steady_lag;
      const bool jitters =
          left == came && is_one_frame_at_near && std::abs(change - last_change.value_or(change)) > steady_lag;
      const bool is_steady = std::abs(lag_of(far) - std::exchange(last_far_lag, lag_of(far))) <= steady_lag;
      if (jitters || change > 2 * way.slack) {
        ++votes.apart;
      } else if (2 * way.slack <= side_by_side || (last_change && (left == came || (entry_saw_all && is_steady)))) {
        // Under loose clocks only the next packet can show that.
        ++(left == came ? votes.alike : entry_saw_all ? votes.astray : votes.unseen);
      }
      last_change = change;
    } else if (!is_single(left) && forward && block.slot < window_.own_slots.end && exit_saw_all &&
               !exit_blind.find(sent->at(), arrival->at() + window_.loss_wait / 4, drops_frames)) {
      ++votes.halved;
    }
  });
}

Carriers::Taps Carriers::survey() {
  blind_ = window_.blindness(window_.from, window_.slots);
  const Taps taps = weigh({window_.witness_slots().begin, window_.own_slots.end});
  if (taps != Taps::unclear) return taps;
  // A thin lane has too few packets in one window.
  bool held = true;
  for (const Stage stage : {window_.from, window_.to}) {
    held &= window_.require_deep(*window_.route.track, stage);
    held &= window_.require_deep(*window_.route.reverse, opposite(stage));
  }
  return held ? weigh({window_.deep_slots().begin + slots_per_second, window_.slots.end}) : taps;
}

Carriers::Taps Carriers::weigh(SlotRange sent_in) {
  Votes votes;
  vote(true, sent_in, votes);
  vote(false, sent_in, votes);
  only_hub_crosses_ = votes.crossed > 0 && votes.astray + votes.shared[1] == 0;
  // Without copies, twins that a hub passed to each other's carriers must be followed whole.
  // A blind far tap hides one copy of each.
  const bool none_arrive = votes.shared[1] == 0 && window_.blindness(window_.to, window_.slots).empty();
  if (votes.apart == 0 && (votes.shared[0] == 0 || none_arrive)) votes.astray += votes.crossed;
  hub_crosses_ = votes.crossed > 0;
  // A few packets may take the same delay on two carriers by chance.
  if (votes.unseen >= votes_for_carrier && votes.unseen > votes_for_carrier * votes.apart / 2)
    votes.astray += votes.unseen;
  exclusive_ = {votes.exclusive(0), votes.exclusive(1)};
  // Other flows may change carriers on their way.
  const bool many_come_apart = votes.apart >= votes_for_carrier * (votes.alike + 1) && votes.shared[0] >= votes.apart;
  if (many_come_apart || votes.round_trips_differ()) return Taps::separate;
  if (votes.astray * votes_for_carrier > votes.all) return Taps::overlapping;
  if (votes.alike > votes_for_carrier * votes.apart / 2) {
    if (votes.halved > 0 || (votes.working & ~(exclusive_[0] & exclusive_[1])) == 0) return Taps::separate;
    // Two carriers may have the same delay, and a few packets may meet the same jitter on both.
    // Under loose clocks, only a round trip shows that two delays are alike.
    const bool may_differ = 2 * window_.slack > side_by_side && votes.astray == 0 && !votes.has_round_trips();
    return may_differ || votes.alike + votes.astray < votes_for_carrier ? Taps::unclear : Taps::overlapping;
  }
  if (votes.astray > votes.apart) return Taps::overlapping;
  // Where copies leave by two carriers and come by one, the other may drop them, whatever else it delivers.
  return votes.apart > 0 ? Taps::separate : Taps::unclear;
}

bool Carriers::may_be_two_copies(std::span<const PlainPacket> packets) {
  const auto changes = [&](const PlainPacket& packet) {
    const Set left = carrier_of_[packet.sent.node];
    const Set came = carrier_of_[packet.arrival.node];
    return left != 0 && came != 0 && left != came && !meet_at_a_hub(left | came);
  };
  if (std::ranges::none_of(packets, changes)) return false;
  if (!taps_) taps_ = survey();
  return taps_ == Taps::separate;
}

bool Carriers::finds_missed_copies(const std::list<Share>& shares) {
  if (shares.empty() || size_of(at_one_hub_) < 2 || taps_ != Taps::separate) return false;
  missing_copies_ = blind_;
  std::ranges::copy(spells_around(missed_copies(window_, forward_stretch(window_, window_.from, window_.to))),
                    std::back_inserter(missing_copies_));
  if (missing_copies_.empty()) return false;
  for (const Share& share : shares) copying_hosts_.insert(window_.route.track->flow(share.group.flow).src);
  return true;
}

const Blindness* Carriers::missing_a_copy(const Group& group, const Sighting& sent) const {
  const Set own = carrier_of_[sent.node];
  const Time reach = window_.slack + side_by_side;
  const auto found = std::ranges::find_if(missing_copies_, [&](const Blindness& span) {
    const Set other = carrier_of_[first_of(span.nodes)];
    return (other & at_one_hub_ & ~own) != 0 && span.touches(sent.at() - reach, sent.at() + reach);
  });
  if (found == missing_copies_.end()) return nullptr;
  const bool most_are_copied = (own & exclusive_[0]) == 0;
  return most_are_copied || copying_hosts_.contains(window_.route.track->flow(group.flow).src) ? &*found : nullptr;
}

bool Carriers::split(const Group& group, std::list<Share>& shares) {
  const auto near = group.within(window_.from, window_.slots);
  const auto far = group.within(window_.to, window_.slots);
  const Set left = carriers_of(near);
  const Set came = carriers_of(far);
  if (left == 0) return false;
  const bool may_be_swapped =
      came != 0 && is_single(left) && meet_at_a_hub(left | came) && (hub_crosses_ || (came & left) == 0);
  if (const Blindness* span = may_be_swapped ? missing_a_copy(group, near[0]) : nullptr) {
    add_share(group, left, shares);
    shares.back().fate = Fate::unknown;
    shares.back().copy_missed_by = *span;
    return true;
  }
  if (is_single(left | came)) return false;
  if (far.empty() && doubt_copies_to_a_hub(group, left, shares)) return true;
  // A hub may have sent it back, so that it left again by another circuit.
  if ((left & changing_) != 0 && window_.route.on_the_way != 0 && far.size() < 2 &&
      lone_sighting(near, in_micros(batch::fold_window) + window_.slack) == nullptr)
    return split_by_count(group, shares);
  if ((left & unmatched_) != 0 || (came == 0 && !far.empty())) return split_by_count(group, shares);
  if (meet_at_a_hub(left | came) && is_single(left) && is_single(came)) return false;
  if (!taps_) taps_ = survey();
  const bool is_one_packet = lone_sighting(near, copy_spacing + window_.slack) != nullptr && far.size() <= near.size();
  const bool halved = is_one_packet && is_single(came);
  const bool separate = taps_ == Taps::separate ||
                        (halved ? came & ~exclusive_[0] : (left | came) & ~(exclusive_[0] & exclusive_[1])) == 0;
  const auto side_by_side = [&](const Sighting& a, const Sighting& b) {
    return carrier_of_[a.node] != carrier_of_[b.node] &&
           std::abs(a.at() - b.at()) <= in_micros(batch::fold_window) + (a.slot == b.slot ? window_.slack : 0);
  };
  const auto few = near.last(std::min(near.size(), most_votes));
  const bool left_together = is_one_packet || std::ranges::find_first_of(few, few, side_by_side) != few.end();
  // A run that is sprayed over the carriers may leave the hub in other shares than it came.
  const auto frames_on = [&](const Sighting& one) {
    size_t frames = 0;
    for (const Sighting& seen : near) frames += carrier_of_[seen.node] == carrier_of_[one.node] ? 1 + seen.copies : 0;
    return frames;
  };
  const auto is_uneven = [&](const Sighting& one) { return frames_on(one) != frames_on(near[0]); };
  const bool may_be_mixed = hub_crosses_ && !far.empty() && meet_at_a_hub(left | came) &&
                            (!left_together || std::ranges::any_of(few, is_uneven));
  // Where copies are rare or all lost, a hub's crossings pass for taps that overlap. They prove no such thing, and the
  // taps are separate if most frames pass each of them alone.
  Taps taps = *taps_;
  if (only_hub_crosses_ && left_together && !is_single(left)) {
    if (taps == Taps::overlapping) taps = Taps::unclear;
    if (separate && (left & ~exclusive_[0]) == 0) taps = Taps::separate;
  }
  const bool lacks_a_departure = is_single(left) && far.size() > near.size();
  // Where other packets go over both, each carrier must still count its own.
  if (may_be_mixed && !((left_together || lacks_a_departure) && taps == Taps::separate)) return false;
  // An arrival on a carrier by which nothing left may have changed carriers, unless a tap was blind to its leaving.
  const bool strayed = (came & ~left) != 0;
  const bool are_queued = !separate && !left_together && are_queued_copies(left);
  const bool left_unseen = blindness_on(came) != nullptr;
  if (taps == Taps::overlapping || (!separate && !left_together && !left_unseen && !are_queued)) return false;
  if (strayed && !left_unseen && taps != Taps::separate && (!separate || (came & left) == 0)) return false;
  // Of what may be one packet, the copy that counts is the first that arrived, if any did.
  const Node counted = first_of((came & left) != 0 ? came & left : left);
  for_each_node(left, [&](Node first) {
    add_share(group, only(first), shares);
    const bool is_spare = (came & left) != 0 && !came.contains(first);
    shares.back().may_be_image =
        left_together && first != counted && (!separate || (is_spare && may_be_flooded(group, only(first))));
    if (shares.back().may_be_image || may_be_mixed) shares.back().fate = Fate::unknown;
    const Blindness* span = blindness_on(came & ~left);
    if (span == nullptr && !is_one_packet) span = hiding_its_original(near, only(first), came);
    if (span != nullptr) shares.back().hidden_by = *span;
    shares.back().may_have_strayed =
        strayed || span != nullptr || (!separate && !are_queued && (came & ~only(first)) != 0);
  });
  return true;
}

const Carriers::Service& Carriers::service_of(Set carrier) {
  if (services_.empty()) {
    std::map<FlowId, std::map<Time, bool>> copied;
    for (const Block& block : window_.route.track->blocks(window_.from, window_.slots)) {
      for (const Group* other : block.groups) {
        const auto near = other->within(window_.from, window_.slots);
        const Set left = carriers_of(near);
        const Set came = carriers_of(other->within(window_.to, window_.slots));
        if (left == 0) continue;
        copied[other->flow][near[0].at()] = !is_single(left | came);
        if (is_single(left) && (came & ~left) == 0) {
          if (came == 0) continue;
          Service& own = services_[first_of(left)];
          own.first = std::min(own.first, near[0].at());
          own.last = std::max(own.last, near[0].at());
        } else if (!is_single(left) || !is_single(came)) {
          for_each_node(came, [&](Node first) { services_[first].brings_copies = true; });
        }
      }
    }
    for (const auto& [flow, packets] : copied) {
      if (is_a_spell(packets)) briefly_copied_.insert(flow);
    }
  }
  return services_[first_of(carrier)];
}

/// A switch that floods shows one carrier's frames to another's tap for a while, however separate the taps are. So
/// where a carrier is not seen to bring any copy, one that it seems to lose may never have been given to it. It has
/// lost the copy only if the whole flow is copied, and its other packets do not show it working. A group's way is
/// known.
bool Carriers::may_be_flooded(const Group& group, Set carrier) {
  if (is_multicast(window_.route, group.flow)) return false;
  const Service& service = service_of(carrier);
  if (service.brings_copies) return false;
  const Time sent = group.within(window_.from, window_.slots)[0].at();
  return (briefly_copied_.contains(group.flow) && blind_.empty()) || (service.first < sent && sent < service.last);
}

/// One copy may wait in the source's router. Where no hub can swap the copies, it counts all the same.
bool Carriers::are_queued_copies(Set left) {
  bool all = goes_by_circuits_ || window_.route.on_the_way == 0;
  if (!all) return false;
  // A carrier whose far tap is blind cannot be seen to bring any.
  Set unseen = 0;
  for (const Blindness& span : window_.blindness(window_.to, window_.slots))
    unseen |= carrier_of_[first_of(span.nodes)];
  for_each_node(left & ~unseen, [&](Node first) { all = all && service_of(only(first)).brings_copies; });
  return all;
}

/// Once nothing comes to a hub, its signs may not tell the hand-off that brought a group from one that took it on.
bool Carriers::doubt_copies_to_a_hub(const Group& group, Set left, std::list<Share>& shares) {
  if (!is_multicast(window_.route, group.flow) || onward_.ways_in(window_, group.flow) != NodeSet{0}) return false;
  for_each_node(left, [&](Node first) {
    add_share(group, only(first), shares);
    shares.back().may_have_strayed = true;
    shares.back().hidden_by = {.reason = Reason::inconclusive, .nodes = window_.route.stages[window_.to]};
  });
  return true;
}

/// Whether the packets that come the other way show that the near taps do not see each other's frames.
bool Carriers::arrivals_pass_one_tap() {
  if (arrivals_pass_one_tap_) return *arrivals_pass_one_tap_;
  const Stage stage = opposite(window_.from);
  std::array<size_t, 2> votes{};
  for_each_sample(window_.route.reverse->blocks(stage, window_.slots), most_votes,
                  [&](const Group& other, const Block&) {
                    ++votes[is_single(carriers_of(other.within(stage, window_.slots))) ? 1 : 0];
                  });
  return arrivals_pass_one_tap_.emplace(votes[1] >= votes_for_carrier && votes[0] == 0);
}

/// Where the far probes do not name the carriers, no arrival is known for one carrier's, and only their number tells.
bool Carriers::split_by_count(const Group& group, std::list<Share>& shares) {
  const auto left_once_by_each = [&](const Group& other) {
    const auto near = other.within(window_.from, window_.slots);
    return near.size() > 1 && lone_sighting(near, copy_spacing + window_.slack) != nullptr &&
           std::cmp_equal(size_of(carriers_of(near)), near.size());
  };
  const auto all_arrived = [&](const Group& other) {
    const auto near = other.within(window_.from, window_.slots);
    const auto far = other.within(window_.to, window_.slots);
    const auto is_timely = [&](const Sighting& seen) {
      return seen.at() - near[0].at() <= window_.loss_wait / 2 && seen.at() + window_.slack >= near[0].at();
    };
    return far.size() == near.size() &&
           std::abs(far[1].at() - far[0].at()) >
               std::abs(lag_of(near)) + in_micros(batch::fold_window) + 2 * window_.slack &&
           std::ranges::all_of(far, is_timely);
  };
  if (!copies_arrive_) {
    std::array<size_t, 2> votes{};
    for_each_sample(window_.route.track->blocks(window_.from, {window_.witness_slots().begin, window_.own_slots.end}),
                    most_votes, [&](const Group& other, const Block&) {
                      if (left_once_by_each(other)) ++votes[all_arrived(other) ? 1 : 0];
                    });
    copies_arrive_ = votes[1] >= votes_for_carrier && 3 * votes[1] >= votes[0];
  }
  const Set left = carriers_of(group.within(window_.from, window_.slots));
  const bool may_lack_a_copy = !*copies_arrive_ && left_once_by_each(group) && arrivals_pass_one_tap();
  if (!(*copies_arrive_ || may_lack_a_copy) || is_single(left)) return false;
  for_each_node(left, [&](Node first) {
    add_share(group, only(first), shares);
    shares.back().may_be_image = may_lack_a_copy && first != first_of(left);
    if (group.within(window_.to, window_.slots).empty()) return;
    shares.back().fate = left_once_by_each(group) && all_arrived(group) ? Fate::delivered : Fate::unknown;
  });
  return true;
}

void Carriers::add_share(const Group& group, Set carrier, std::list<Share>& shares) const {
  Share& share = shares.emplace_back(Share{.group = group, .whole = &group});
  const StageSet earlier = (1U << window_.from) - 1;
  share.group.sole &= earlier;
  share.group.crowded &= earlier;
  share.group.ordinary = false;
  for_each_node(window_.route.stages[window_.from] | window_.route.stages[window_.to],
                [&](Node node) { share.probes |= carrier_of_[node] == carrier ? only(node) : 0; });
  for (const Stage stage : {window_.from, window_.to}) {
    Crowd& crowd = share.crowds[stage == window_.from ? 0 : 1];
    // As far back as a verdict may ask. It reads only what it has required.
    std::ranges::copy_if(group.within(stage, window_.deep_slots()), std::back_inserter(crowd),
                         [&](const Sighting& sighting) { return carrier_of_[sighting.node] == carrier; });
    if (crowd.empty()) continue;
    share.group.cells[stage].crowd = &crowd;
    share.group.crowded |= 1U << stage;
  }
}

std::vector<Blindness> missed_copies(const Window& window, const Stretch& stretch) {
  const Stage stage = window.stage_of(stretch.track, stretch.from);
  if (stretch.to != stretch.from + 1 || stretch.from == source_edges || is_single(window.route.stages[stage]))
    return {};
  std::vector<Blindness> misses =
      (stretch.from == source_handoffs ? missed_departures : missed_arrivals)(window, stretch);
  if (stretch.from == source_handoffs && misses.size() < fewest_misses)
    std::ranges::copy(missed_witnesses(window, stretch), std::back_inserter(misses));
  if (misses.empty()) return misses;
  const Spells blind(window.blindness(stage, stretch.slots));
  std::erase_if(misses, [&](const Blindness& miss) {
    return blind.find(miss.begin - stretch.slack - side_by_side, miss.end + stretch.slack + side_by_side, miss.nodes) !=
           nullptr;
  });
  std::ranges::sort(misses, {}, [](const Blindness& miss) { return std::pair(miss.begin, miss.nodes); });
  return misses.size() >= fewest_misses ? misses : std::vector<Blindness>();
}

}  // namespace sojourn::match
