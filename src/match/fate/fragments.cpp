#include "match/fate/fragments.h"

#include "batch/copy_habit.h"
#include "batch/reassembly.h"
#include "match/fate/loss/packet_balance.h"
#include "packet/fragment_finder.h"

namespace sojourn::match {
namespace {

bool is_whole(std::span<const batch::Piece> pieces) {
  return !pieces.empty() && pieces.front().begin == 0 && pieces.front().end == batch::to_the_end;
}

bool covers(std::span<const batch::Piece> arrived, std::span<const batch::Piece> sent) {
  return std::ranges::all_of(sent, [&](const batch::Piece& piece) {
    return std::ranges::any_of(
        arrived, [&](const batch::Piece& other) { return other.begin <= piece.begin && piece.end <= other.end; });
  });
}

}  // namespace

Fragments::Fragments(Window& window) : window_(window), track_(*window.route.track) {
  for (Stage stage = window.from; stage < stage_count; ++stage) {
    for (const Block& block : track_.blocks(stage, window.slots)) {
      for (const batch::Piece& piece : block.evidence.pieces) {
        std::vector<Listing>& listings = pieces_[{stage, piece.datagram}];
        if (listings.empty() || listings.back().block != &block) {
          listings.push_back({&block});
          if (piece.begin > 0) orphans_[{stage, block.slot}] |= only(block.node);
        }
        batch::add_piece(listings.back().pieces, piece);
      }
    }
  }
  if (pieces_.empty()) return;
  // Later stages are not awaited yet, so they must not decide which packets count as plain.
  for (const Block& block : track_.blocks(window.to, window.slots)) {
    for (const batch::Incomplete& one : block.evidence.incomplete)
      may_be_torn_ |= !is_whole(pieces_of(window.to, one, {.node = block.node, .slot = block.slot},
                                          {window.route.stages[window.to], time_of(block.slot + 1)}));
  }
}

Fragments::Pieces Fragments::pieces_of(Stage stage, const batch::Incomplete& datagram, const Place& first,
                                       Scope scope) const {
  const auto listed_as = [&](uint32_t name) {
    const auto found = pieces_.find({stage, name});
    return found != pieces_.end() ? std::span<const Listing>(found->second) : std::span<const Listing>();
  };
  // Names are short, and now and then another datagram's. A tap's own listings only grow, and an orphan's has no start.
  Pieces pieces;
  for (const auto& [block, listed] : listed_as(datagram.own_name)) {
    if (block->node == first.node && block->slot >= first.slot && time_of(block->slot) <= scope.until &&
        covers(listed, pieces))
      pieces = listed;
  }
  for (const auto& [block, listed] : listed_as(datagram.datagram)) {
    if (listed.front().begin == 0 || time_of(block->slot) > scope.until || (scope.probes & only(block->node)) == 0)
      continue;
    for (const batch::Piece& piece : listed) batch::add_piece(pieces, piece);
  }
  return pieces;
}

std::optional<Fragments::Pieces> Fragments::pieces_of(Stage stage, const Group& group, const Sighting& sighting,
                                                      Scope scope) const {
  const Remark* remark = remark_on(track_.blocks(stage, {sighting.slot, sighting.slot + 1}), group, sighting);
  if (remark == nullptr) return std::nullopt;
  const Held& held = window_.route.taps[sighting.node].holdings->batches({sighting.slot, sighting.slot + 1}).front();
  const batch::Incomplete* note = remark->incomplete(held.header->clock.start);
  if (note == nullptr) return std::nullopt;
  Pieces pieces = pieces_of(stage, *note, sighting, {scope.probes, std::max(scope.until, time_of(sighting.slot))});
  return is_whole(pieces) ? std::nullopt : std::optional(std::move(pieces));
}

bool Fragments::may_be_scattered(Stage stage, const Pieces& pieces, NodeSet others, Slot slot) const {
  const auto has_cut = [&](auto is_one) {
    return std::ranges::any_of(pieces,
                               [&](const batch::Piece& piece) { return is_one(piece.begin) || is_one(piece.end); });
  };
  if (!has_cut(packet::is_tunnels_cut)) return false;
  const SlotRange around{std::max(slot - 1, window_.slots.begin), std::min(slot + 2, window_.slots.end)};
  NodeSet with_orphans = 0;
  for (Slot near = around.begin; near < around.end && has_cut(packet::is_cut_within_fragment); ++near) {
    if (const auto found = orphans_.find({stage, near}); found != orphans_.end()) with_orphans |= found->second;
  }
  // Those of a tunnel between outside addresses are on no lane, and only counted.
  for_each_node(window_.route.stages[stage], [&](Node node) {
    for (const Held& held : window_.route.taps[node].holdings->batches(around))
      with_orphans |= held.header->outside_answers.may_hold(packet::orphans_end) ? only(node) : 0;
  });
  return (with_orphans & others) != 0;
}

Fragments::Arrival Fragments::arrival_at(Stage stage, const Packet& packet) const {
  const Group& group = *packet.group;
  const Time slack = stage == window_.to ? window_.slack
                                         : window_.axis_error(window_.from).largest + window_.axis_error(stage).largest;
  const Time until = packet.sent->at() + window_.loss_wait + slack;
  const Time copies_within = packet.duplicates > 0 ? in_micros(batch::fragment_copy_window) : 0;
  const auto is_apart = [&](const Sighting& one, const Sighting& other) {
    return std::abs(one.at() - other.at()) > copies_within;
  };
  const auto near = group.within(window_.from, window_.slots);
  const bool has_twins = !packet.left_once && std::ranges::any_of(near, [&](const Sighting& other) {
    if (other.node == packet.sent->node) return is_apart(other, *packet.sent);
    // Another probe's sighting, however close, is a twin unless it was counted as a copy.
    return packet.duplicates == 0 || std::abs(other.at() - packet.sent->at()) > copy_spacing;
  });
  // Each copy answers only for what it entered with.
  std::vector<Pieces> sent;
  for (const Sighting& copy : near) {
    if (has_twins && &copy != packet.sent) continue;
    if (auto pieces = pieces_of(window_.from, group, copy, {packet.probes, until})) sent.push_back(std::move(*pieces));
  }
  const auto is_all = [&](const Pieces& arrived) {
    return is_whole(arrived) || std::ranges::any_of(sent, [&](const Pieces& one) { return covers(arrived, one); });
  };
  const bool is_paired = has_twins && stage == window_.to && packet.arrival != nullptr;
  NodeSet torn_at = 0;
  bool is_scattered = false;
  bool any_whole = false;
  Pieces of_all;
  for (const Sighting& arrival : group.within(stage, window_.slots)) {
    if ((packet.probes & only(arrival.node)) == 0) continue;
    const bool is_in_time = packet.sent->at() - slack <= arrival.at() + 1 && arrival.at() <= until;
    if (is_paired ? is_apart(arrival, *packet.arrival) : !is_in_time && &arrival != packet.arrival) continue;
    const std::optional<Pieces> arrived = pieces_of(stage, group, arrival, {packet.probes, until});
    for (const batch::Piece& piece : arrived.value_or(Pieces())) batch::add_piece(of_all, piece);
    const bool is_torn = arrived && !is_all(*arrived);
    torn_at |= is_torn ? only(arrival.node) : 0;
    is_scattered |= is_torn && may_be_scattered(stage, *arrived, packet.probes & ~only(arrival.node), arrival.slot);
    any_whole |= !is_torn;
  }
  // Copies of one datagram make up for each other.
  any_whole |= (is_paired || !has_twins) && is_all(of_all);
  // A tap's late copy of one twin may land beside the next.
  const auto is_close = [&](const Sighting& other) {
    return is_apart(other, *packet.sent) &&
           std::abs(other.at() - packet.sent->at()) <= in_micros(batch::longest_copy_lag);
  };
  const bool may_be_anothers = has_twins ? !is_paired || std::ranges::any_of(near, is_close) : hides_twins_;
  if (any_whole) return torn_at != 0 && may_be_anothers ? Arrival::mixed : Arrival::whole;
  if (torn_at == 0) return Arrival::none;
  if (batch::is_cut_off(of_all)) return Arrival::cut_off;
  if (is_scattered) return Arrival::scattered;
  const bool may_lie_elsewhere = std::ranges::any_of(track_.blocks(stage, window_.slots), [&](const Block& block) {
    return block.evidence.omits_pieces && (packet.probes & ~torn_at & only(block.node)) != 0;
  });
  return may_lie_elsewhere ? Arrival::unclear : Arrival::torn;
}

void Fragments::judge(std::span<Packet> packets, Patience& patience, bool hides_twins) {
  if (pieces_.empty()) return;
  hides_twins_ = hides_twins;
  for (const Packet& packet : packets) {
    if (packet.fate == Fate::unknown) unsorted_.insert(packet.group);
  }
  for (Packet& packet : packets) {
    if (packet.fate == Fate::delivered || packet.fate == Fate::borderline) judge(packet, patience);
    if (packet.fate == Fate::missing && window_.segment == Segment::ingress) excuse_torn_in_the_wan(packet);
  }
}

/// A tunnel's end drops what is left of a packet of its own that the WAN tore. That is no second loss.
void Fragments::excuse_torn_in_the_wan(Packet& packet) {
  const Scope scope{packet.probes, packet.sent->at() + window_.loss_wait + window_.slack};
  const std::optional<Pieces> entered = pieces_of(window_.from, *packet.group, *packet.sent, scope);
  if (entered && std::ranges::any_of(*entered, packet::is_tunnels_cut, &batch::Piece::end))
    packet.mark_unknown(Reason::inconclusive, only(packet.sent->node));
}

const Spells& Fragments::near_blind() {
  if (!near_blind_) near_blind_ = Spells(window_.blindness(window_.from, window_.slots));
  return *near_blind_;
}

/// One that arrived torn is delivered only if it entered so, which takes a full list of what entered.
void Fragments::doubt_torn_entry(Packet& packet) {
  const Time sent = packet.sent->at();
  const Scope scope{packet.probes, sent + window_.loss_wait + window_.slack};
  if (packet.arrival == nullptr) return;
  const std::optional<Pieces> entered = pieces_of(window_.from, *packet.group, *packet.sent, scope);
  if (!entered || !pieces_of(window_.to, *packet.group, *packet.arrival, scope)) return;
  const auto mark_unknown = [&](Reason reason, NodeSet nodes) {
    packet.arrival = nullptr;
    packet.to = 0;
    packet.mark_unknown(reason, nodes);
  };
  if (batch::is_cut_off(*entered)) return mark_unknown(Reason::frames_cut_short, only(packet.sent->node));
  if (may_be_scattered(window_.from, *entered, packet.probes & ~only(packet.sent->node), packet.sent->slot))
    return mark_unknown(Reason::inconclusive, only(packet.sent->node));
  if (const Blindness* span = near_blind().find(sent - copy_spacing, sent + copy_spacing))
    return mark_unknown(span->reason, span->nodes);
  for (const Block& block : track_.blocks(window_.from, window_.slots)) {
    if (block.evidence.omits_pieces && block.node != packet.sent->node && (packet.probes & only(block.node)) != 0)
      return mark_unknown(Reason::over_budget, only(block.node));
  }
}

void Fragments::judge(Packet& packet, Patience& patience) {
  const auto arrivals = packet.group->within(window_.to, window_.slots);
  const auto is_torn = [&](const Sighting& arrival) {
    return pieces_of(window_.to, *packet.group, arrival, {packet.probes, window_.end()}).has_value();
  };
  Arrival at_far = packet.seen_later ? Arrival::none : arrival_at(window_.to, packet);
  // Where a tap's copies mingle with twins, a packet may have left before its sighting, and any arrival may be its own.
  if (at_far == Arrival::none && !packet.seen_later && !packet.left_once)
    at_far = std::ranges::any_of(arrivals, is_torn) ? Arrival::mixed : Arrival::whole;
  if (at_far == Arrival::whole) return doubt_torn_entry(packet);
  Arrival best = at_far;
  for (Stage stage = window_.to + 1; stage < stage_count; ++stage) {
    window_.require(stage);
    best = std::max(best, arrival_at(stage, packet));
  }
  // Its copy may be among the arrivals that were given to its twins, or to none.
  const size_t senders = packet.left_once ? 1 : packet.group->within(window_.from, window_.slots).size();
  const auto is_whole_copy = [&](const Sighting& arrival) {
    return packet.arrival != nullptr && arrival.at() > packet.arrival->at() && !is_torn(arrival);
  };
  if (senders > 1 && (packet.duplicates > 0 || arrivals.size() > senders || unsorted_.contains(packet.group)) &&
      std::ranges::any_of(arrivals, is_whole_copy))
    best = std::max(best, Arrival::mixed);
  // Where the near tap's late copies mingle with a twin's pieces, one that entered torn may seem to have been whole.
  const auto mingles = [&](const Sighting& other) {
    return other.node == packet.sent->node && &other != packet.sent &&
           std::abs(other.at() - packet.sent->at()) <= in_micros(batch::longest_copy_lag);
  };
  if (senders > 1 && packet.duplicates > 0 && arrivals.size() > 1 &&
      std::ranges::any_of(packet.group->within(window_.from, window_.slots), mingles))
    best = std::max(best, Arrival::mixed);
  // What a later stage saw whole may be a twin.
  if (best == Arrival::whole && at_far != Arrival::none && senders > 1) best = Arrival::mixed;
  if (best == Arrival::whole || best == Arrival::none) return;
  packet.arrival = nullptr;
  packet.to = 0;
  packet.fate = Fate::missing;
  const NodeSet far = window_.route.stages[window_.to];
  if (best == Arrival::mixed) packet.mark_unknown(Reason::identical_packets, only(packet.sent->node));
  if (best == Arrival::cut_off) packet.mark_unknown(Reason::frames_cut_short, far);
  if (best == Arrival::unclear) packet.mark_unknown(Reason::over_budget, far);
  if (best == Arrival::scattered) packet.mark_unknown(Reason::inconclusive, far);
  // Another copy may have entered unseen, with no more than it brought.
  const Time sent = packet.sent->at();
  const bool has_copies = arrivals.size() > 1 || (!arrivals.empty() && arrivals[0].copies > packet.sent->copies);
  if (const Blindness* span = has_copies ? near_blind().find(sent - usual_longest_delay, sent + usual_longest_delay,
                                                             packet.probes & ~only(packet.sent->node))
                                         : nullptr)
    packet.mark_unknown(span->reason, span->nodes);
  // The rest may have been lost beyond the far stage.
  if (at_far == Arrival::none) packet.mark_unknown(Reason::tap_missed_packets, far);
  patience.await_deadline(packet);
}

}  // namespace sojourn::match
