#include "match/rows/unsampled.h"

#include <algorithm>
#include <bit>

#include "match/circuits.h"
#include "match/input/own_traffic.h"
#include "match/rows/moves.h"
#include "match/rows/shortfall.h"
#include "match/rows/tally.h"
#include "match/rows/unowed.h"

namespace sojourn::match {
namespace {

/// Fewer packets than this go missing together by chance.
constexpr uint64_t least_telling = 3;

constexpr bool is_a_quarter(double part, double whole) { return part > 0 && 4 * part >= whole; }

struct Samples {
  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;

  void add(Fate fate, uint64_t count) {
    sent += count;
    delivered += fate == Fate::delivered ? count : 0;
    lost += fate == Fate::lost ? count : 0;
  }
  [[nodiscard]] bool got_through() const { return delivered > 0 && 4 * delivered >= sent; }
  [[nodiscard]] bool failed() const { return 4 * lost > 3 * sent; }
};

/// The packets that passed one probe of the near stage in the second.
struct Entered {
  Samples path;
  Samples kept;  ///< The path's, and those that only their flow's rate kept.
  uint64_t unsampled = 0;
  std::vector<uint32_t> listed;  ///< The ids of some of those, in order.
};

Entered samples_of(Node node, const Followed& followed) {
  Entered entered;
  for (const PlainEntry& plain : followed.plain.entries()) {
    if (plain.node != node) continue;
    entered.kept.add(Fate::delivered, plain.packets);
    for (const auto& [slot, trips] : plain.runs)
      entered.path.add(Fate::delivered,
                       trips.size() - (plain.has_extras ? std::ranges::count_if(trips, &PlainTrip::is_extra) : 0));
  }
  for (const Packet& packet : followed.packets) {
    if (packet.sent->node != node) continue;
    entered.kept.add(packet.fate, packet.count);
    if (followed.shedding.is_even(*packet.group, *packet.sent)) entered.path.add(packet.fate, packet.count);
  }
  return entered;
}

/// False if its samples all count under another probe, which then speaks for the other packets too.
bool add_unsampled(const Window& window, Node node, const Shedding& shedding, Entered& entered) {
  const bool keeps_all = window.one_in_log2(node) == 0 && shedding.base_bits == 0;
  for (const Block& block : window.route.track->blocks(window.from, window.own_slots)) {
    if (block.node != node || keeps_all) continue;
    if (entered.kept.sent == 0 && !block.groups.empty() && shedding.base_bits == 0) return false;
    const batch::Evidence& evidence = block.evidence;
    const uint64_t counted = evidence.traffic.value_or(batch::Traffic()).packets;
    // A whole list is the better count, since it has a doubled packet once.
    const bool lists_all = evidence.witness_zero_bits == 0 && shedding.base_bits == 0;
    const uint64_t beyond_records = lists_all ? 0 : counted - std::min<uint64_t>(counted, block.groups.size());
    entered.unsampled += std::max(std::min<uint64_t>(beyond_records, UINT16_MAX), evidence.witnesses.size());
    for (const batch::Witness& witness : evidence.witnesses) entered.listed.push_back(witness.id);
  }
  std::ranges::sort(entered.listed);
  return true;
}

/// The far probes on the entry's carrier, or else all. Another carrier's busy tap must not hide this one's outage.
NodeSet expected_exits(const Window& window, Node entry) {
  const Route& route = window.route;
  NodeSet exits = 0;
  for_each_node(route.stages[window.to], [&](Node node) {
    const std::string& carrier = route.taps[node].probe->carrier;
    exits |= carrier.empty() || carrier == route.taps[entry].probe->carrier ? only(node) : 0;
  });
  return exits == 0 || route.taps[entry].probe->carrier.empty() ? route.stages[window.to] : exits;
}

/// Where packets go over several carriers at once, those that can see the entry's own copy. A hub may change its
/// carrier.
NodeSet own_exits(const Window& window, Node entry) {
  const NodeSet reach = reach_of(window.route, entry) & window.route.stages[window.to];
  const NodeSet named = reach & expected_exits(window, entry);
  return window.route.on_the_way == 0 && named != 0 ? named : reach;
}

/// A tap that sees nothing at all, as when its circuit is down, still shows that nothing came.
bool counted_all(const Window& window, NodeSet exits, SlotRange slot) {
  bool counted = std::ranges::none_of(window.blindness(window.to, slot), [&](const Blindness& span) {
    return (span.nodes & exits) != 0 && span.reason != Reason::tap_silent && span.reason != Reason::link_down;
  });
  for_each_node(exits, [&](Node node) {
    const std::span<const Held> held = window.route.taps[node].holdings->batches(slot);
    counted &= !held.empty() && held.front().header->counts_every_direction;
  });
  return counted;
}

/// Looks for one probe's listed packets in the far stage's lists, slot by slot.
class Search {
 public:
  Search(Window& window, Node entry, const Entered& entered)
      : window_(window),
        entry_(entry),
        entered_(entered),
        exits_(expected_exits(window, entry)),
        missing_(entered.listed) {}

  Unsampled run() {
    const Route& route = window_.route;
    // A second with samples has waited for those. Inside a site, delays are far shorter than the window.
    const bool waits =
        entered_.path.sent == 0 && window_.segment != Segment::egress && window_.segment != Segment::ingress;
    const Slot end = waits ? full_window(window_.second, window_.loss_wait, window_.slack).end : window_.slots.end;
    for (Slot next = slot_holding(time_of(window_.own_slots.begin) - window_.slack); next < end; ++next) {
      if (has_passed(arrived(), entered_.listed.size())) break;
      if (missing_.empty() && !(is_counted_ && is_quiet_)) break;
      const SlotRange slot{next, next + 1};
      if (!window_.require(route.stages[window_.from] | route.stages[window_.to], slot)) return {};
      is_counted_ &= counted_all(window_, exits_, slot) &&
                     !DisputedOwnTraffic(route, route.stages[window_.from], window_.own_slots, exits_, slot).any();
      for (const Block& arrivals : route.track->blocks(window_.to, slot)) read(arrivals);
    }
    const Unsampled found = conclusion();
    // With no sample, nothing tells a copy that was lost from a frame that the other carrier's tap saw too.
    return found.vanished > 0 && !came_otherwise_.empty() ? Unsampled{.untold = true} : found;
  }

  /// After run(): the same packets, less the missing ones that were not owed, and a like share of the unlisted.
  [[nodiscard]] Entered without(Unowed& unowed) const {
    Entered rest = entered_;
    for (const Block& block : window_.route.track->blocks(window_.from, window_.own_slots)) {
      if (block.node != entry_) continue;
      for (const batch::Witness& witness : block.evidence.witnesses) {
        const auto other = came_otherwise_.find(witness.id);
        if (std::ranges::binary_search(missing_, witness.id) &&
            unowed.has(block, witness, other != came_otherwise_.end() ? other->second : 0))
          std::erase(rest.listed, witness.id);
      }
    }
    if (!entered_.listed.empty()) rest.unsampled = entered_.unsampled * rest.listed.size() / entered_.listed.size();
    return rest;
  }

 private:
  [[nodiscard]] uint64_t arrived() const { return entered_.listed.size() - missing_.size(); }

  /// The unsampled packets are taken to have fared as these listed ones and the path's samples did.
  [[nodiscard]] bool has_passed(uint64_t arrived, uint64_t listed) const {
    const double share = static_cast<double>(arrived + entered_.path.delivered) /
                         static_cast<double>(std::max<uint64_t>(listed + entered_.path.sent, 1));
    const auto unsampled = static_cast<double>(entered_.unsampled + entered_.path.sent);
    const auto watched = static_cast<double>(entered_.kept.sent - entered_.path.sent);
    return is_a_quarter(static_cast<double>(entered_.kept.delivered - entered_.path.delivered) + share * unsampled,
                        watched + unsampled);
  }

  [[nodiscard]] bool is_anothers_copy(uint32_t id, Node exit) const {
    if (own_exits_.contains(exit)) return false;
    bool found = false;
    for_each_node(listers_of(window_, id), [&](Node other) { found |= own_exits(window_, other).contains(exit); });
    return found;
  }

  void read(const Block& arrivals) {
    const batch::Evidence& evidence = arrivals.evidence;
    std::erase_if(missing_, [&](uint32_t id) {
      if (!lists(evidence, id)) return false;
      if (!is_anothers_copy(id, arrivals.node)) return true;
      came_otherwise_[id] |= only(arrivals.node);
      return false;
    });
    if (arrivals.groups.empty() && evidence.traffic == batch::Traffic()) return;
    is_quiet_ = false;
    if ((exits_ & only(arrivals.node)) == 0) return;
    is_listed_ &= evidence.witness_zero_bits && arrivals.shed_bits == 0;
    far_zero_bits_ = std::max<int>(far_zero_bits_, evidence.witness_zero_bits.value_or(0));
    if (entered_.path.sent == 0 && !has_passed(arrived(), entered_.listed.size())) look_for_strangers(arrivals);
  }

  /// A missing packet may have come in disguise, unless each arrival that the near stage would have listed is known.
  void look_for_strangers(const Block& arrivals) {
    const SlotRange so_far{window_.slots.begin, std::max(window_.own_slots.end, arrivals.slot + 1)};
    for (const batch::Witness& witness : arrivals.evidence.witnesses) {
      bool is_known = false;
      bool is_beyond_a_list = false;
      for (const Block& sent : window_.route.track->blocks(window_.from, so_far)) {
        is_beyond_a_list |= std::countl_zero(witness.id) < sent.evidence.witness_zero_bits.value_or(0);
        is_known |= lists(sent.evidence, witness.id);
      }
      has_strangers_ |= !is_known && !is_beyond_a_list;
      has_unchecked_ |= !is_known;
      known_arrivals_ += is_known ? 1 : 0;
    }
    has_strangers_ |= std::ranges::any_of(arrivals.groups,
                                          [&](const Group* one) { return one->within(window_.from, so_far).empty(); });
  }

  [[nodiscard]] Unsampled conclusion() const {
    // A busy slice lists only the packets whose ids begin with so many zeros. Those of all lists are a finer sample.
    const auto would_be_listed = [&](uint32_t id) { return is_listed_ && std::countl_zero(id) >= far_zero_bits_; };
    const uint64_t compared = std::ranges::count_if(entered_.listed, would_be_listed);
    const uint64_t missing = std::ranges::count_if(missing_, would_be_listed);
    if (has_passed(arrived(), entered_.listed.size()) || has_passed(compared - missing, compared))
      return {.passed = true};

    const Samples& path = entered_.path;
    if (path.sent > 0 && (!path.failed() || path.lost >= least_telling)) return {};
    if (is_counted_ && (is_quiet_ || shows_a_failure(compared, missing))) {
      return {.vanished =
                  path.sent > 0 ? 0 : static_cast<uint32_t>(entered_.unsampled - arrived() + entered_.kept.lost)};
    }
    // What arrived is then surer than what did not.
    if (arrived() > 0 || entered_.kept.got_through()) return {.passed = true};
    if (path.sent == 0 && entered_.kept.failed()) return {.vanished = static_cast<uint32_t>(entered_.kept.lost)};
    return {.untold = true};
  }

  /// With partial lists, enough packets must be missing for chance to be no likely cause. And unless a sample was lost,
  /// as many others must have come, or every packet may have been rewritten into one that no list holds.
  [[nodiscard]] bool shows_a_failure(uint64_t compared, uint64_t missing) const {
    if (entered_.path.sent > 0) return compared == entered_.unsampled || missing + entered_.path.lost >= least_telling;
    if (missing == 0 || has_strangers_) return false;
    return (!has_unchecked_ && far_zero_bits_ == 0) || std::min(missing, known_arrivals_) >= least_telling;
  }

  static bool lists(const batch::Evidence& evidence, uint32_t id) {
    return std::ranges::binary_search(evidence.witnesses, id, {}, &batch::Witness::id);
  }

  Window& window_;
  Node entry_;
  const Entered& entered_;
  NodeSet exits_;
  NodeSet own_exits_ = window_.segment == Segment::wan ? own_exits(window_, entry_) : ~NodeSet{0};
  std::map<uint32_t, NodeSet> came_otherwise_;  ///< By id: where another carrier's copy arrived.
  std::vector<uint32_t> missing_;
  bool is_quiet_ = true;  ///< No packet at all reached the far stage.
  // Of the exits:
  bool is_counted_ = true;
  bool is_listed_ = true;
  int far_zero_bits_ = 0;
  bool has_strangers_ = false;
  bool has_unchecked_ = false;
  uint64_t known_arrivals_ = 0;
};

/// Whether a path that was in use may only seem silent, since the probe's budget had no room to count its packets.
bool may_be_uncounted(const Window& window, Node entry) {
  const auto counts_all = [](const Held& held) { return held.header->counts_every_direction; };
  return !std::ranges::all_of(window.route.taps[entry].holdings->batches(window.own_slots), counts_all) &&
         window.one_in_log2(entry) > 0 &&
         std::ranges::any_of(window.route.track->blocks(window.from, window.slots), [&](const Block& block) {
           return block.node == entry && block.evidence.traffic.value_or(batch::Traffic()).packets > 0;
         });
}

Unsampled follow_at(Window& window, Node node, const Followed& followed, std::optional<Unowed>& unowed) {
  Entered entered = samples_of(node, followed);
  if (entered.kept.sent == 0 && followed.onward.off_the_way(window).contains(node)) return {};
  if (entered.path.got_through() || !add_unsampled(window, node, followed.shedding, entered)) return {};
  if (entered.unsampled > 0) {
    Search search(window, node, entered);
    const Unsampled found = search.run();
    if ((found.vanished == 0 && !found.untold) || window.route.network->multicast.empty()) return found;
    entered = search.without(unowed ? *unowed : unowed.emplace(window));
  }
  if (entered.unsampled > 0) return Search(window, node, entered).run();
  if (entered.kept.sent == 0) return {.untold = may_be_uncounted(window, node)};
  if (entered.kept.got_through()) return {.passed = true};
  if (entered.path.sent > 0) return {};
  return entered.kept.failed() ? Unsampled{.vanished = static_cast<uint32_t>(entered.kept.lost)}
                               : Unsampled{.untold = true};
}

void tally_watch(Entry& entry, uint32_t id, const std::vector<bool>& is_watched) {
  WatchTally sum{id};
  for (const Tally& flow : entry.flows) {
    if (!is_watched[flow.flow]) continue;
    sum.one_in = std::max(sum.one_in, entry.circumstances[flow.circumstances].one_in);
    sum.sent += flow.counts.sent();
    sum.delivered += flow.counts.delivered;
    sum.lost += flow.counts.lost;
  }
  if (sum.sent > 0) tally_of(entry, id) = sum;
}

}  // namespace

void Unsampled::add_to(Entry& entry, bool has_row) const {
  // A row with no flow is a blind probe's, whose lists show only what did arrive.
  entry.vanished = has_row && entry.flows.empty() ? 0 : vanished;
  entry.passed = passed;
  entry.untold = untold;
  entry.deserted = deserted;
  entry.relieves = relieves;
  entry.rowless = !has_row;
  if (is_mixed) entry.traffic.reset();
}

UnsampledByNode follow_unsampled(Window& window, const Followed& followed) {
  UnsampledByNode all;
  const NodeSet near = window.route.stages[window.from];
  std::optional<Unowed> unowed;
  for_each_node(near, [&](Node node) { all[node] = follow_at(window, node, followed, unowed); });
  for_each_node(near & (followed.onward.mixed() | (unowed ? unowed->mixed() : 0)),
                [&](Node node) { all[node].is_mixed = true; });
  if (window.segment == Segment::wan) note_moves(window, {*window.route.track, window.from, near}, all);
  return window.lacking() == 0 ? all : UnsampledByNode();
}

void tally_watches(Verdict& verdict, const config::Network& network) {
  // One watch's filters lie together.
  for (auto watch = network.watches.begin(); watch != network.watches.end();) {
    const std::string& name = watch->name;
    std::vector<bool> is_watched;
    for (; watch != network.watches.end() && watch->name == name; ++watch) {
      for (size_t flow = 0; flow < verdict.flows.size(); ++flow) {
        if (!watch->matches(verdict.flows[flow])) continue;
        is_watched.resize(verdict.flows.size());
        is_watched[flow] = true;
      }
    }
    if (is_watched.empty()) continue;
    for (SegmentVerdict& segment : verdict.segments) {
      for (Entry& entry : segment.entries) tally_watch(entry, config::id_of(name), is_watched);
    }
  }
}

}  // namespace sojourn::match
