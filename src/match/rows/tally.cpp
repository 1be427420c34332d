#include "match/rows/tally.h"

#include <algorithm>

#include "base/blame.h"
#include "base/scratch.h"
#include "base/vectors.h"
#include "match/notices/absent_handoffs.h"
#include "match/rows/companions.h"
#include "match/rows/group_counts.h"
#include "match/rows/reordering.h"
#include "match/rows/shortfall.h"

namespace sojourn::match {
namespace {

/// Everything that a row's circumstances follow from.
struct Situation {
  NodeSet to = 0;
  NodeSet timed_to = 0;
  uint32_t causes = 0;  // A bit for each of the entry's causes.
  uint32_t one_in_log2 = 0;

  bool operator==(const Situation&) const = default;
};

constexpr uint32_t no_row = UINT32_MAX;

struct RowSum {
  Counts counts;
  Situation situation;
  uint32_t flow = 0;
  uint32_t timed = 0;  // Its delays in the list of Timed. Later, where the next of those goes.
  bool written = false;
};

struct Timed {
  int32_t delay_us;
  uint32_t row;  // Among the sums.
  Node to;
  bool is_in_path;
  uint8_t dscp;
};

constexpr size_t dscp_count = 64;

void add_up(uint32_t& sum, uint64_t count) {
  constexpr uint64_t most = UINT32_MAX / 4;  // So that forged counts cannot overflow their total.
  sum = std::min(sum + count, most);
}

struct PlainCounts {
  uint32_t packets;
  uint64_t duplicates;

  void add_to(Counts& counts) const {
    counts.delivered += packets;
    add_up(counts.duplicates, duplicates);
  }
};

/// Kept from one entry to the next, since most are too small to repay an allocation.
struct Scratch {
  std::vector<uint32_t> sum_of;  // By flow number: 1 more than its place among the sums. All zeros between entries.
  std::vector<RowSum> sums;
  std::vector<Timed> timed;
  std::vector<uint32_t> places;  // By a plain flow's key: that of its sum, or of its next delay.
  std::vector<int64_t> delays;   // Of a run of plain packets.
};

/// Packets of one run that have the same lap name arrived at one probe in one slot.
[[gnu::always_inline]] inline uint64_t lap_name(const PlainTrip& trip) {
  return trip.arrived().place & bits_of(Place{.node = node_count - 1, .slot = -1});
}

/// Times the trips that are on the lap of this name. Returns the next name among them all, going round from the largest
/// to the least.
SOJOURN_VECTORISED uint64_t time_lap(std::span<const PlainTrip> run, uint64_t name, const clock::Lap lap,
                                     int64_t* delays) {
  const PlainTrip* const trips = run.data();
  const size_t count = run.size();
  const size_t padded = in_whole_vectors(count);
  uint64_t nearest = UINT64_MAX;
  SOJOURN_INDEPENDENT_TURNS
  for (size_t at = 0; at < padded; ++at) {
    const uint64_t beyond = lap_name(trips[at]) - name - 1;
    const int64_t delay = lap.delay_us(trips[at].sent_us(), trips[at].arrived().offset_us());
    const int64_t before = delays[at];
    delays[at] = beyond == UINT64_MAX ? delay : before;
    nearest = std::min(nearest, beyond | ~ones_if_below(at, count));
  }
  return name + nearest + 1;
}

void count_in(Counts& counts, const Packet& packet) {
  add_up(counts.duplicates, packet.duplicates);
  counts.fragments += packet.later_fragments;
  counts.lost_fragments += packet.lost_fragments;
  if (packet.sight != Sight::seen) ++(packet.sight == Sight::unseen ? counts.unseen : counts.missed);
  if (packet.fate == Fate::delivered) {
    ++counts.delivered;
  } else if (packet.fate == Fate::lost) {
    ++counts.lost;
  } else if (packet.is_repeat) {
    add_up(counts.repeats, packet.count);
  } else {
    add_up(packet.fate == Fate::unknown ? counts.unknown : counts.pending, packet.count);
  }
}

/// Nothing if the probe has no batch in the second, or one that may not have counted this direction.
std::optional<batch::Traffic> traffic_at(const Window& window, Node from) {
  const Holdings& holdings = *window.route.taps[from].holdings;
  const auto batches = holdings.batches(window.own_slots);
  if (batches.empty() || holdings.first_lacking(window.own_slots) < window.own_slots.end) return std::nullopt;
  const auto blocks = window.route.track->blocks(window.from, window.own_slots);
  batch::Traffic sum;
  for (const Held& held : batches) {
    const auto block =
        std::ranges::find_if(blocks, [&](const Block& one) { return one.slot == held.slot && one.node == from; });
    if (block != blocks.end() && block->evidence.traffic) {
      sum = {sum.packets + block->evidence.traffic->packets, sum.bytes + block->evidence.traffic->bytes};
    } else if (!held.header->counts_every_direction || (block != blocks.end() && block->damaged)) {
      return std::nullopt;
    }
  }
  return sum;
}

/// Most rows have only plain packets, all timed, and are written straight from their counts. The others have a sum.
class Tallier {
 public:
  Tallier(const Window& window, Node from, const Followed& followed, const Timing& timing, FlowIndex& flows,
          Scratch& scratch)
      : window_(window),
        from_(from),
        followed_(followed),
        timing_(timing),
        flows_(flows),
        scratch_(scratch),
        sums_(scratch.sums),
        timed_(scratch.timed),
        base_one_in_log2_(window.one_in_log2(from)) {
    static const PlainEntry none;
    const auto plain = std::ranges::find(followed.plain.entries(), from, &PlainEntry::node);
    plain_ = plain != followed.plain.entries().end() ? &*plain : &none;
    room_for(scratch.sum_of, flows.size() + plain_->flows.size() + followed.packets.size());
    room_for(scratch.places, plain_->keys);
    sums_.clear();
    timed_.clear();
  }
  ~Tallier() {
    for (const RowSum& sum : sums_) scratch_.sum_of[sum.flow] = 0;
  }

  /// With `sum_all` every row has a sum. Without, it gives nothing if some plain packet's delay does not count.
  std::optional<Entry> run(std::span<const Blindness> blind, bool sum_all, std::string& clock_blame) {
    // A span with several probes says only that one of them was blind, so none is named alone.
    for (const Blindness& span : blind) {
      if ((span.nodes & only(from_)) != 0) blind_causes_ |= cause_bit(span.reason, span.nodes);
    }
    count_plain_in_path();
    path_.situation.timed_to = sum_all ? 0 : path_.situation.to;
    path_.situation.one_in_log2 = base_one_in_log2_ + followed_.shedding.base_bits;
    plain_timed_to_ = sum_all ? 0 : plain_->to;
    shares_delays_ = !plain_->has_extras;
    if (sum_all) sum_plain_packets();
    for (const Packet& packet : followed_.packets) {
      if (packet.sent->node == from_) count(packet);
    }
    for (const PlainFragments& some : followed_.plain_fragments) {
      if (some.from != from_) continue;
      sums_[sum_of(flows_.number(some.flow))].counts.fragments += some.count;
      path_.counts.fragments += some.is_in_path ? some.count : 0;
    }

    if (const std::optional<NodeSet> bounded = bounded_if_not_all()) {
      if (!sum_all) return std::nullopt;
      drop_incomparable_delays(*bounded);
    }

    entry_.from = window_.route.taps[from_].probe->name;
    entry_.circumstances.reserve(size_of(path_.situation.to) > 1 ? 4 : 1);
    entry_.path.circumstances = index_of(path_.situation);
    if (!write_rows(sum_all ? std::span<const PlainFlow>() : std::span(plain_->flows.data(), plain_->flows.size())))
      return std::nullopt;
    entry_.path.counts = path_.counts;
    entry_.traffic = traffic_at(window_, from_);
    count_reordered();
    for_each_node(plain_->to | arrived_at_, [&](Node to) { add_blame(clock_blame, timing_.bound(from_, to).blame); });
    return std::move(entry_);
  }

 private:
  void count_plain_in_path() {
    const auto count = [&](unsigned dscp, const NodeSet& to, uint32_t packets, uint32_t duplicates) {
      path_.situation.to |= to;
      if ((dscps_ >> dscp & 1) == 0) plain_by_dscp_[dscp] = {};
      dscps_ |= uint64_t{1} << dscp;
      plain_by_dscp_[dscp].packets += packets;
      plain_by_dscp_[dscp].duplicates += duplicates;
    };
    if (plain_->has_extras) {
      for (const PlainRun& run : plain_->runs) {
        for (const PlainTrip& trip : run.trips) {
          if (!trip.is_extra()) count(trip.dscp(), only(trip.arrival().node), 1, trip.copies());
        }
      }
    } else {
      for (const PlainFlow& flow : plain_->flows) count(flow.flow.dscp(), flow.to, flow.packets, flow.duplicates);
    }
    plain_dscps_ = dscps_;
    for (uint64_t rest = dscps_; rest != 0; rest &= rest - 1)
      plain_by_dscp_[std::countr_zero(rest)].add_to(path_.counts);
  }

  /// Calls `visit` with each plain packet and its delay, until it returns false. Returns whether it never did.
  template <typename Visit>
  [[gnu::always_inline]] bool time_plain_packets(Visit&& visit) {
    for (const PlainRun& run : plain_->runs) {
      const int64_t* delay = time(run);
      for (const PlainTrip& trip : run.trips) {
        if (!visit(trip, *delay++)) [[unlikely]]
          return false;
      }
    }
    return true;
  }

  /// A run has few laps, and a pass for each costs less than finding each packet's.
  const int64_t* time(const PlainRun& run) {
    int64_t* const delays = room_for(scratch_.delays, in_whole_vectors(run.trips.size())).data();
    const uint64_t first = lap_name(run.trips.front());
    uint64_t name = first;
    do {
      const auto arrival = std::bit_cast<Place>(name);
      name = time_lap(run.trips, name, timing_.stopwatch(from_, arrival.node).lap(run.slot, arrival.slot), delays);
    } while (name != first);
    return delays;
  }

  void sum_plain_packets() {
    for (const PlainFlow& flow : plain_->flows)
      add_plain(flow, sums_[scratch_.places[flow.key] = sum_of(flows_.number(flow.flow))]);
    time_plain_packets([&](const PlainTrip& trip, int64_t delay_us) {
      if (delay_us == clock::Lap::untimed) return true;
      const NodeSet to = only(trip.arrival().node);
      plain_timed_to_ |= to;
      if (!trip.is_extra()) path_.situation.timed_to |= to;
      const uint32_t row = scratch_.places[trip.key().id()];
      sums_[row].situation.timed_to |= to;
      ++sums_[row].timed;
      timed_.push_back({static_cast<int32_t>(delay_us), row, static_cast<Node>(trip.arrival().node), !trip.is_extra(),
                        static_cast<uint8_t>(trip.dscp())});
      return true;
    });
  }

  void add_plain(const PlainFlow& flow, RowSum& sum) {
    sum.counts.delivered += flow.packets;
    add_up(sum.counts.duplicates, flow.duplicates);
    sum.situation.to |= flow.to;
    sum.situation.one_in_log2 = std::max(sum.situation.one_in_log2, one_in_log2_of(flow));
  }

  uint32_t sum_of(uint32_t flow) {
    uint32_t& known = scratch_.sum_of[flow];
    if (known == 0) {
      sums_.push_back({.flow = flow});
      known = sums_.size();
    }
    return known - 1;
  }

  [[nodiscard]] uint32_t one_in_log2_of(const PlainFlow& flow) const {
    const uint32_t unwatched = flow.has_unwatched ? base_one_in_log2_ + followed_.shedding.bits_of(flow.flow.id()) : 0;
    if (!flow.has_watched) return unwatched;
    return std::max(unwatched, plain_->watch_one_in_log2 + followed_.shedding.watched_bits_of(flow.flow.id()));
  }
  [[nodiscard]] uint8_t shed_bits_of(const Packet& packet) const {
    const Sighting& sent = *packet.sent;
    if (sent.one_in_log2 < base_one_in_log2_ && !sent.is_watched) return followed_.shedding.watched_bits();
    return followed_.shedding.bits_of(*packet.group, sent);
  }
  [[nodiscard]] bool is_in_path_row(const Packet& packet) const {
    return followed_.shedding.is_even(*packet.group, *packet.sent);
  }
  [[nodiscard]] bool is_in_flow_row(const Packet& packet) const {
    return followed_.shedding.zeros_of(*packet.group, *packet.sent) >= shed_bits_of(packet);
  }

  void count(const Packet& packet) {
    const Sighting& sent = *packet.sent;
    const uint8_t shed_bits = shed_bits_of(packet);
    const bool is_in_path = is_in_path_row(packet);
    uint32_t row = no_row;
    if (followed_.shedding.zeros_of(*packet.group, sent) >= shed_bits) {
      RowSum& sum = sums_[row = sum_of(flows_.number({packet.group->flow, static_cast<uint32_t>(sent.dscp)}))];
      sum.situation.one_in_log2 = std::max<uint32_t>(sum.situation.one_in_log2, sent.one_in_log2 + shed_bits);
      count(packet, sum);
    }
    if (is_in_path) {
      count(packet, path_);
      dscps_ |= uint64_t{1} << sent.dscp;
    }
    if (packet.arrival != nullptr) arrived_at_ |= only(packet.arrival->node);
    if (packet.fate != Fate::delivered || !packet.delay_us) return;
    timed_.push_back(
        {*packet.delay_us, row, static_cast<Node>(packet.arrival->node), is_in_path, static_cast<uint8_t>(sent.dscp)});
    if (row != no_row) ++sums_[row].timed;
    shares_delays_ &= is_in_path && row != no_row;
  }

  void count(const Packet& packet, RowSum& row) {
    count_in(row.counts, packet);
    if (packet.fate == Fate::delivered) {
      row.situation.to |= packet.to;
      if (packet.delay_us) row.situation.timed_to |= only(packet.arrival->node);
    } else if (packet.fate == Fate::unknown) {
      row.situation.causes |= cause_bit(packet.reason, probes_to_name(packet));
    }
  }

  /// A row that names its own `from` says that packets may have gone uncounted there, which costs a whole second of
  /// coverage. Doubt about what became of one that it did count names those who did not see it arrive.
  [[nodiscard]] NodeSet probes_to_name(const Packet& packet) const {
    const bool is_of_its_fate = packet.reason == Reason::ttl_expired || packet.reason == Reason::inconclusive;
    const NodeSet far = window_.route.stages[window_.to] & ~only(from_);
    return is_of_its_fate && packet.blamed == only(from_) && far != 0 ? far : packet.blamed;
  }

  uint32_t cause_bit(Reason reason, NodeSet nodes) {
    auto known = std::ranges::find(causes_, std::pair(reason, nodes));
    if (known == causes_.end()) known = causes_.size() < 32 ? causes_.emplace(known, reason, nodes) : known - 1;
    return 1U << (known - causes_.begin());
  }

  /// The probes to which delays have a finite bound, if there are delays both with and without one.
  [[nodiscard]] std::optional<NodeSet> bounded_if_not_all() const {
    NodeSet all = plain_timed_to_;
    for (const Packet& packet : followed_.packets)
      all |= packet.sent->node == from_ && packet.delay_us ? only(packet.arrival->node) : 0;
    NodeSet bounded = 0;
    for_each_node(all, [&](Node to) { bounded |= timing_.bound(from_, to).delay_error ? only(to) : 0; });
    return bounded == all || bounded == 0 ? std::nullopt : std::optional(bounded);
  }

  /// Delays with no finite bound would rob the path's others of theirs. Flows drop them too, so that the rows agree.
  void drop_incomparable_delays(NodeSet bounded) {
    path_.situation.timed_to &= bounded;
    for (RowSum& sum : sums_) sum.situation.timed_to &= bounded;
    std::erase_if(timed_, [&](const Timed& timed) {
      const bool dropped = !bounded.contains(timed.to);
      if (dropped && timed.row != no_row) --sums_[timed.row].timed;
      return dropped;
    });
  }

  /// Each flow's delays lie together. The path's are those same ones, unless it has other packets than its flows.
  /// `plain` are the flows that have not been summed. False if one of their packets cannot be timed.
  bool write_rows(std::span<const PlainFlow> plain) {
    std::vector<int32_t>& delays = entry_.delays_us;
    const size_t plain_packets = plain.empty() ? 0 : plain_->packets;
    delays.resize(plain_packets + timed_.size() - std::ranges::count(timed_, no_row, &Timed::row));
    entry_.flows.reserve(plain.size() + sums_.size());
    uint32_t next = write_plain_rows(plain);
    for (RowSum& sum : sums_) next += sum.written ? 0 : write_row(sum, next, 0);
    if (!plain.empty() && !write_plain_delays()) return false;
    for (const Timed& timed : timed_) {
      if (timed.row != no_row) delays[sums_[timed.row].timed++] = timed.delay_us;
    }
    count_classes();
    if (!shares_delays_ || entry_.classes.size() > 1) write_path_delays(plain_->has_extras ? plain.first(0) : plain);
    entry_.path.timed = delays.size() - entry_.path.first_delay;
    return true;
  }

  [[nodiscard]] Tally& class_of(unsigned dscp) { return entry_.classes[std::popcount(dscps_ & low_bits(dscp))]; }

  void count_classes() {
    for (uint64_t rest = dscps_; rest != 0; rest &= rest - 1)
      entry_.classes.push_back({static_cast<uint32_t>(std::countr_zero(rest))});
    if (entry_.classes.size() < 2) return;
    for (Tally& one : entry_.classes) {
      if ((plain_dscps_ >> one.flow & 1) != 0) plain_by_dscp_[one.flow].add_to(one.counts);
    }
    for (const PlainFragments& some : followed_.plain_fragments) {
      if (some.from == from_ && some.is_in_path) class_of(some.flow.dscp()).counts.fragments += some.count;
    }
    for (const Packet& packet : followed_.packets) {
      if (packet.sent->node == from_ && is_in_path_row(packet)) count_in(class_of(packet.sent->dscp).counts, packet);
    }
  }

  /// Appends them class by class.
  void write_path_delays(std::span<const PlainFlow> plain) {
    std::array<uint32_t, dscp_count> next{};
    for (const PlainFlow& flow : plain) next[flow.flow.dscp()] += flow.packets;
    for (const Timed& timed : timed_) next[timed.dscp] += timed.is_in_path ? 1 : 0;
    std::vector<int32_t>& delays = entry_.delays_us;
    uint32_t end = entry_.path.first_delay = delays.size();
    for (Tally& one : entry_.classes) {
      const uint32_t timed = std::exchange(next[one.flow], end);
      if (entry_.classes.size() > 1) std::tie(one.first_delay, one.timed) = std::pair(end, timed);
      end += timed;
    }
    delays.resize(end);
    for (size_t row = 0; const PlainFlow& flow : plain) {
      std::copy_n(&delays[entry_.flows[row++].first_delay], flow.packets, &delays[next[flow.flow.dscp()]]);
      next[flow.flow.dscp()] += flow.packets;
    }
    for (const Timed& timed : timed_) {
      if (timed.is_in_path) delays[next[timed.dscp]++] = timed.delay_us;
    }
  }

  void count_reordered() {
    const std::vector<Overtaken> overtaken = find_overtaken(window_, from_, *plain_, followed_.packets);
    if (overtaken.empty()) return;
    const std::span<uint32_t> row_of = room_for(scratch_.places, flows_.size());
    for (uint32_t row = 0; const Tally& tally : entry_.flows) row_of[tally.flow] = row++;
    for (const auto& [flow, packet, is_extra] : overtaken) {
      if (packet == nullptr || is_in_flow_row(*packet)) ++entry_.flows[row_of[flows_.number(flow)]].counts.reordered;
      if (packet != nullptr ? !is_in_path_row(*packet) : is_extra) continue;
      ++entry_.path.counts.reordered;
      if (entry_.classes.size() > 1) ++class_of(flow.dscp()).counts.reordered;
    }
  }

  /// Returns how many delays they have.
  [[gnu::noinline]] uint32_t write_plain_rows(std::span<const PlainFlow> plain) {
    // The circumstances of plain rows, by the lowest probe that they went to.
    ByNode<std::tuple<NodeSet, uint32_t, uint32_t>> known;
    uint32_t* const places = scratch_.places.data();
    const uint32_t* const sum_of = scratch_.sum_of.data();
    uint32_t first = 0;
    for (const PlainFlow& flow : plain) {
      places[flow.key] = first;
      const uint32_t number = flows_.number(flow.flow);
      if (sum_of[number] != 0) [[unlikely]] {
        RowSum& sum = sums_[sum_of[number] - 1];
        add_plain(flow, sum);
        sum.situation.timed_to |= flow.to;
        first += write_row(sum, first, flow.packets);
        continue;
      }
      const uint32_t rate = one_in_log2_of(flow);
      auto& [to, one_in_log2, circumstances] = known[first_of(flow.to)];
      if (to != flow.to || one_in_log2 != rate) [[unlikely]] {
        one_in_log2 = rate;
        to = flow.to;
        circumstances = index_of({to, to, 0, rate});
      }
      entry_.flows.push_back(
          {number, circumstances, {.delivered = flow.packets, .duplicates = flow.duplicates}, first, flow.packets});
      first += flow.packets;
    }
    return first;
  }

  /// Its delays begin at `first`, with those of `plain` packets that are not in the list. Returns how many there are.
  [[gnu::noinline]] uint32_t write_row(RowSum& sum, uint32_t first, uint32_t plain) {
    const uint32_t timed = plain + std::exchange(sum.timed, first + plain);
    entry_.flows.push_back({sum.flow, index_of(sum.situation), sum.counts, first, timed});
    sum.written = true;
    return timed;
  }

  [[gnu::noinline]] bool write_plain_delays() {
    uint32_t* const places = scratch_.places.data();
    int32_t* const delays = entry_.delays_us.data();
    const bool has_extras = plain_->has_extras;
    return time_plain_packets([&](const PlainTrip& trip, int64_t delay_us) {
      if (delay_us == clock::Lap::untimed) return false;
      delays[places[trip.key().id()]++] = static_cast<int32_t>(delay_us);
      if (has_extras && !trip.is_extra()) [[unlikely]]
        timed_.push_back({static_cast<int32_t>(delay_us), no_row, static_cast<Node>(trip.arrival().node), true,
                          static_cast<uint8_t>(trip.dscp())});
      return true;
    });
  }

  uint32_t index_of(const Situation& situation) {
    const auto index = static_cast<uint32_t>(std::ranges::find(situations_, situation) - situations_.begin());
    if (index == situations_.size()) {
      situations_.push_back(situation);
      entry_.circumstances.push_back(circumstances_of(situation));
    }
    return index;
  }

  [[nodiscard]] Circumstances circumstances_of(const Situation& situation) const {
    const auto name_of = [&](Node node) -> const std::string& { return window_.route.taps[node].probe->name; };
    Circumstances circumstances{.one_in = 1U << std::min<int>(situation.one_in_log2, batch::most_one_in_log2)};
    circumstances.to.reserve(size_of(situation.to));
    for_each_node(situation.to, [&](Node to) { circumstances.to.push_back(name_of(to)); });

    if (situation.timed_to != 0) circumstances.basis = batch::Basis::anchor;
    for_each_node(situation.timed_to, [&](Node to) {
      const clock::PairBound& bound = timing_.bound(from_, to);
      circumstances.delay_error = std::max(circumstances.delay_error, bound.delay_error);
      circumstances.variation_error = std::max(circumstances.variation_error, bound.variation_error);
      circumstances.basis = std::max(circumstances.basis, bound.basis);
      circumstances.suspects = joined(circumstances.suspects, bound.suspects);
    });
    // The fastest packet may have left by another probe, so the offset between two clocks no longer cancels.
    if (size_of(situation.timed_to) > 1) {
      circumstances.variation_error = circumstances.delay_error
                                          ? 2 * *circumstances.delay_error
                                          : timing_.variation_error_across(from_, situation.timed_to);
    }

    std::vector<Cause>& causes = circumstances.unknown_because;
    for (size_t index = 0; index < causes_.size(); ++index) {
      if (((situation.causes | blind_causes_) >> index & 1) == 0) continue;
      for_each_node(causes_[index].second, [&](Node node) { causes.push_back({causes_[index].first, name_of(node)}); });
    }
    std::ranges::sort(causes);
    causes.erase(std::unique(causes.begin(), causes.end()), causes.end());
    return circumstances;
  }

  const Window& window_;
  Node from_;
  const Followed& followed_;
  const Timing& timing_;
  FlowIndex& flows_;
  Scratch& scratch_;
  std::vector<RowSum>& sums_;
  std::vector<Timed>& timed_;
  const PlainEntry* plain_;
  uint32_t base_one_in_log2_;
  std::vector<std::pair<Reason, NodeSet>> causes_;
  uint32_t blind_causes_ = 0;
  NodeSet arrived_at_ = 0;  // Their clocks may be to blame, even if that left nothing timed.
  RowSum path_;
  uint64_t dscps_ = 0;        // A bit for each class of the path.
  uint64_t plain_dscps_ = 0;  // Those with plain packets. Only theirs are set in the next.
  std::array<PlainCounts, dscp_count> plain_by_dscp_;
  NodeSet plain_timed_to_ = 0;
  bool shares_delays_ = true;
  boost::container::small_vector<Situation, 8> situations_;
  Entry entry_;
};

}  // namespace

Entry tally_entry(const Window& window, Node from, const Followed& followed, const Timing& timing,
                  std::span<const Blindness> blind, FlowIndex& flows, std::string& clock_blame) {
  flows.begin(followed.plain.size() / 2 + followed.packets.size());
  thread_local Scratch scratch;
  const auto tally = [&](bool sum_all) {
    return Tallier(window, from, followed, timing, flows, scratch).run(blind, sum_all, clock_blame);
  };
  std::optional<Entry> entry = tally(false);
  if (!entry) entry = tally(true);
  blame_absent_handoffs(window, clock_blame);
  count_companions(window, from, followed.shedding, flows, *entry);
  own_up_to_shortfall(window, *window.route.track, window.from, from, followed.shedding.base_bits, *entry,
                      followed.packets);
  if (may_miscount_groups(window, from, followed.shedding)) entry->traffic.reset();
  flows.end();
  return std::move(*entry);
}

}  // namespace sojourn::match
