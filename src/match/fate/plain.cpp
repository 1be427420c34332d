#include "match/fate/plain.h"

#include "base/scratch.h"
#include "base/vectors.h"
#include "match/fate/flow_counter.h"

namespace sojourn::match {
namespace {

/// A trip's rank is its delay above the least allowed, and then its index in this many bits.
constexpr int index_bits = std::countr_zero(KeyIndex::most_numbers);

/// Some records' groups, as columns. So few stay in the nearest cache.
struct Columns {
  static constexpr size_t size = 64;

  std::array<uint64_t, size> heads;
  std::array<Words, size> sent;
  std::array<Words, size> arrivals;
  std::array<PlainTrip, size> trips;
  std::array<uint64_t, size> marks;  ///< 0 if it needs another look.
};

/// Kept from one entry to the next, since most are too small to repay an allocation.
struct Scratch {
  Columns columns;
  std::vector<const Group*> groups;  // The entry's.
  FlowCounter counter;
};

/// `a` if `bit` is 1, and `b` if it is 0, in a form that stays vector code.
[[gnu::always_inline]] inline uint64_t either(uint64_t bit, uint64_t a, uint64_t b) { return b ^ ((a ^ b) & -bit); }

/// What makes a packet plain, if its two sightings are of the same bytes, alone in the window, and in no flood.
struct PlainTest {
  PlainRules rules;
  Slot first_slot;
  uint64_t one_in_log2;
  uint64_t watch_one_in_log2;
  uint64_t most_copies;

  [[gnu::always_inline]] bool operator()(const Words& sent, const Words& arrival) const {
    const Time delay = arrival.at() - sent.at();
    const uint64_t watched = sent.detail / bits_of(Detail{.is_watched = true}) % 2;
    return all_of(rules.delays.least <= delay, delay <= rules.delays.most,
                  std::max(sent.at(), arrival.at()) < rules.closed_before, arrival.slot() >= first_slot,
                  sent.one_in_log2() == either(watched, watch_one_in_log2, one_in_log2),
                  sent.place / bits_of(Place{.watch_only = true}) % 2 <= watched, sent.copies() <= most_copies);
  }
};

/// A trip has no room for a rate. So only the densest watches' packets are plain, which are the most.
uint64_t densest_watch(const config::Network& network) {
  uint32_t one_in = network.one_in;
  for (const auto& watch : network.watches) one_in = std::min<uint32_t>(one_in, watch.one_in);
  return std::countr_zero(one_in);
}

/// Picks the packets that entered at one probe.
class EntryPicker {
 public:
  EntryPicker(const Window& window, const PlainRules& rules, Node node, PlainTrip* trips, Scratch& scratch,
              std::vector<const Group*>& others)
      : window_(window),
        test_{rules, window.slots.begin, window.one_in_log2(node), densest_watch(*window.route.network),
              rules.copies[node]},
        others_(others),
        scratch_(scratch),
        trips_(trips),
        entry_{.node = node,
               .watch_one_in_log2 = static_cast<uint32_t>(test_.watch_one_in_log2),
               .keys = window.route.track->groups().flows().size()} {}

  PlainEntry run(std::span<const Block> blocks, PlainExtremes& extremes) {
    const std::span<const Group* const> groups = list_groups(blocks);
    pen_ = scratch_.counter.begin(entry_.keys, groups.size());
    for (size_t first = 0; first < groups.size(); first += Columns::size) {
      const size_t count = std::min(groups.size() - first, Columns::size);
      gather(groups.subspan(first, count));
      test_ordinary_groups(in_whole_vectors(count));
      pick(first, count);
    }
    return finish(extremes);
  }

  PlainEntry run(std::span<const PairedPacket> packets, std::vector<PairedPacket>& others, PlainExtremes& extremes) {
    pen_ = scratch_.counter.begin(entry_.keys, packets.size());
    for (const PairedPacket& packet : packets) {
      const auto [group, sent, arrival] = packet;
      if (!has_a_plain_rate(*group, *sent) || !test_(words_of(*sent), words_of(*arrival))) {
        others.push_back(packet);
        continue;
      }
      if (parts_.empty() || parts_.back().slot != sent->slot) parts_.push_back({sent->slot, 0, 0});
      ++parts_.back().plain;
      PlainTrip& trip = trips_[entry_.packets++];
      trip.set(words_of(*sent), words_of(*arrival), group->flow, !test_.rules.shedding.is_even(*group, *sent));
      pen_.count(trip, FlowCounter::marks_of(trip));
    }
    return finish(extremes);
  }

 private:
  /// The groups of one block.
  struct Part {
    Slot slot;
    size_t end;
    size_t plain;  // As far as is known yet.
  };

  /// Whether its flow's row counts it, and every probe would have kept it.
  [[nodiscard]] bool has_a_plain_rate(const Group& group, const Sighting& sent) const {
    const Shedding& shedding = test_.rules.shedding;
    if (!sent.is_watched && shedding.is_even(group, sent)) return true;
    return !shedding.lists_cores() && group.leading_zeros >= shedding.bits_of(group, sent);
  }

  PlainEntry finish(PlainExtremes& extremes) {
    for (const PlainTrip* next = trips_; const Part& part : parts_) {
      if (part.plain > 0) entry_.runs.push_back({part.slot, {next, part.plain}});
      next += part.plain;
    }
    std::fill_n(trips_ + entry_.packets, wide_vector_items, PlainTrip());
    scratch_.counter.finish(pen_, {trips_, entry_.packets}, window_.route.stages[window_.to], entry_);
    const bool are_all_even = !entry_.has_extras && std::ranges::none_of(entry_.flows, &PlainFlow::has_watched);
    for_each_node(entry_.to, [&](Node far) {
      add_extremes(far, 0, extremes.all);
      if (!are_all_even) return add_extremes(far, 1, extremes.even);
      extremes.even.insert(extremes.even.end(), extremes.all.end() - 2, extremes.all.end());
    });
    return std::move(entry_);
  }

  std::span<const Group* const> list_groups(std::span<const Block> blocks) {
    // With room to fetch ahead of the last.
    const Group** const groups = room_for(scratch_.groups, records_in(blocks) + Columns::size).data();
    size_t count = 0;
    for (const Block& block : blocks) {
      if (block.node != entry_.node) continue;
      std::copy_n(block.groups.data(), block.groups.size(), groups + count);
      count += block.groups.size();
      parts_.push_back({block.slot, count, block.groups.size()});
    }
    std::fill_n(groups + count, Columns::size, groups[0]);
    return {groups, count};
  }

  /// It has no branch to wait for, so its cache misses overlap.
  [[gnu::noinline]] void gather(std::span<const Group* const> groups) {
    Columns& columns = scratch_.columns;
    const size_t from = window_.from;
    const size_t to = window_.to;
    for (size_t at = 0; const Group* group : groups) {
      columns.heads[at] = bits_of<GroupHead>(*group);
      columns.sent[at] = group->cells[from].words;
      columns.arrivals[at++] = group->cells[to].words;
    }
  }

  /// Makes a trip of every record, and gives marks to those that are plain and ordinary.
  SOJOURN_VECTORISED void test_ordinary_groups(size_t count) {
    Columns& columns = scratch_.columns;
    const PlainTest test = test_;
    // Leading zeros say nothing of a core that is listed, so then every group gets a second look.
    const uint64_t shed_bits = test.rules.shedding.lists_cores() ? UINT8_MAX : test.rules.shedding.base_bits;
    const uint64_t watched_bits =
        test.rules.shedding.lists_cores() ? UINT8_MAX : test.rules.shedding.most_watched_bits();
    for (size_t at = 0; at < count; ++at) {
      const uint64_t head = columns.heads[at];
      const uint64_t zeros = head / bits_of(GroupHead{.leading_zeros = 1}) % 256;
      const uint64_t watched = columns.sent[at].detail / bits_of(Detail{.is_watched = true}) % 2;
      const uint64_t is_extra =
          (ones_if_below(zeros, shed_bits) | columns.sent[at].place / bits_of(Place{.watch_only = true})) % 2;
      const bool plain =
          all_of((head & bits_of(GroupHead{.ordinary = true})) != 0, zeros >= either(watched, watched_bits, shed_bits),
                 test(columns.sent[at], columns.arrivals[at]));
      PlainTrip& trip = columns.trips[at];
      trip.set(columns.sent[at], columns.arrivals[at], head % (uint64_t{1} << 32), is_extra);
      const uint64_t marks = FlowCounter::marks_of(trip);
      columns.marks[at] = plain ? marks : 0;
    }
  }

  /// Keeps and counts the plain trips in the columns. Meanwhile the next columns' groups are fetched.
  [[gnu::noinline]] void pick(size_t first, size_t size) {
    Columns& columns = scratch_.columns;
    const Group* const* const coming = &scratch_.groups[first + Columns::size];
    PlainTrip* kept = trips_ + entry_.packets;
    FlowCounter::Pen pen = pen_;
    for (size_t at = 0; at < size; ++at) {
      coming[at]->prefetch();
      if (columns.marks[at] == 0) [[unlikely]] {
        if (!look_again(first + at, columns.trips[at])) continue;
        columns.marks[at] = FlowCounter::marks_of(columns.trips[at]);
      }
      pen.count(columns.trips[at], columns.marks[at]);
      *kept++ = columns.trips[at];
    }
    pen_ = pen;
    entry_.packets = kept - trips_;
  }

  /// Sightings outside the window must make no difference, so a group that is not ordinary may be plain after all.
  [[gnu::noinline]] bool look_again(size_t record, PlainTrip& trip) {
    const Group& group = *scratch_.groups[record];
    Part& part = *std::ranges::upper_bound(parts_, record, {}, &Part::end);
    --part.plain;
    const Sighting& sent = group.within(window_.from, window_.own_slots).front();
    if (sent.slot != part.slot || sent.node != entry_.node || !test_.rules.shedding.is_sample(group, sent))
      return false;
    const auto far = group.within(window_.to, window_.slots);
    if (far.size() != 1 || group.within(window_.from, test_.rules.alone_in).size() != 1 ||
        !has_a_plain_rate(group, sent) || sent.flooded || far[0].flooded || !same_bytes(sent, far[0]) ||
        !test_(words_of(sent), words_of(far[0]))) {
      others_.push_back(&group);
      return false;
    }
    trip.set(words_of(sent), words_of(far[0]), group.flow, !test_.rules.shedding.is_even(group, sent));
    ++part.plain;
    return true;
  }

  SOJOURN_VECTORISED void add_extremes(uint64_t far, uint64_t only_even, std::vector<PlainPacket>& extremes) const {
    const PlainTrip* const trips = trips_;
    const size_t count = entry_.packets;
    const size_t padded = in_whole_vectors(count);
    const Slot first_slot = window_.own_slots.begin;
    const Time least = test_.rules.delays.least;
    uint64_t fastest = UINT64_MAX;
    uint64_t slowest = 0;
    for (size_t at = 0; at < padded; ++at) {
      const PlainTrip& trip = trips[at];
      const Time sent = time_of(first_slot + trip.slot_in_second()) + static_cast<Time>(trip.sent_us());
      const uint64_t rank = (trip.arrived().at() - sent - least) << index_bits | at;
      const uint64_t counts =
          ones_if_below(at, count) &
          ones_if_below((trip.arrived().node() ^ far) | (trip.is_watched_or_extra() & only_even), 1);
      fastest = std::min(fastest, rank | ~counts);
      slowest = std::max(slowest, rank & counts);
    }
    if (fastest == UINT64_MAX) return;
    for (const uint64_t rank : {fastest, slowest}) {
      const PlainTrip& trip = trips[rank & low_bits(index_bits)];
      extremes.push_back(
          {{.node = entry_.node, .offset_us = trip.sent_us(), .slot = first_slot + trip.slot_in_second()},
           trip.arrival()});
    }
  }

  const Window& window_;
  PlainTest test_;
  std::vector<const Group*>& others_;
  Scratch& scratch_;
  PlainTrip* trips_;
  boost::container::static_vector<Part, slots_per_second> parts_;
  FlowCounter::Pen pen_;
  PlainEntry entry_;
};

}  // namespace

void PlainPackets::pick(const Window& window, const PlainRules& rules, std::vector<const Group*>& others) {
  const std::span<const Block> blocks = window.route.track->blocks(window.from, window.own_slots);
  const size_t records = records_in(blocks);
  trips_ = std::make_unique_for_overwrite<PlainTrip[]>(records + wide_vector_items);  // NOLINT(*-avoid-c-arrays)
  size_ = 0;
  entries_.clear();
  for (std::vector<PlainPacket>* some : {&extremes_.all, &extremes_.even}) {
    some->clear();
    some->reserve(8);
  }
  NodeSet nodes = 0;
  for (const Block& block : blocks) nodes |= only(block.node);
  thread_local Scratch scratch;
  for_each_node(nodes, [&](Node node) {
    PlainEntry entry = EntryPicker(window, rules, node, &trips_[size_], scratch, others).run(blocks, extremes_);
    size_ += entry.packets;
    if (entry.packets > 0) entries_.push_back(std::move(entry));
  });
}

void PlainPackets::pick(const Window& window, const PlainRules& rules, std::span<const std::vector<PairedPacket>> lists,
                        std::vector<PairedPacket>& others) {
  size_t packets = 0;
  for (const std::vector<PairedPacket>& list : lists) packets += list.size();
  *this = {};
  trips_ = std::make_unique_for_overwrite<PlainTrip[]>(packets + wide_vector_items);  // NOLINT(*-avoid-c-arrays)
  thread_local Scratch scratch;
  std::vector<const Group*> none;
  for (const std::vector<PairedPacket>& list : lists) {
    if (list.empty()) continue;
    PlainEntry entry =
        EntryPicker(window, rules, list[0].sent->node, &trips_[size_], scratch, none).run(list, others, extremes_);
    size_ += entry.packets;
    if (entry.packets > 0) entries_.push_back(std::move(entry));
  }
}

}  // namespace sojourn::match
