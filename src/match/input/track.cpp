#include "match/input/track.h"

#include "batch/batch.h"

namespace sojourn::match {
namespace {

/// Keeps a forged slice's counts from overflowing a row's.
constexpr uint32_t most_unrecorded = 1U << 24;
/// A verdict that had to look far back will probably have company for this many seconds.
constexpr Second look_back_memory = 8;

/// Only its first lines, since a burst of more would stall.
void prefetch(ByteView bytes) {
  for (size_t at = 0; at < std::min<size_t>(bytes.size(), 512); at += 64) prefetch_line(&bytes[at]);
}

size_t bytes_of(const Block& block) {
  return sizeof block + block.encoded.view().size() + block.groups.capacity() * sizeof(const Group*);
}

bool share_only_a_core(uint64_t a, uint64_t b) { return a != b && packet::core_of(a) == packet::core_of(b); }

/// Each digest is compared with the last that took its place in a table. That finds all neighbours, and misses a lone
/// pair that lies far apart up to one time in five.
bool repeats_a_core(std::span<const uint64_t> digests, size_t twins) {
  thread_local std::vector<uint64_t> table;
  // It makes earlier calls' entries differ, which saves clearing them.
  thread_local uint64_t salt = 0;
  salt += uint64_t{0x9e3779b1} << packet::core_bits;
  const size_t places = std::bit_ceil(4 * digests.size());
  if (table.size() < places) table.resize(places);
  size_t equal = 0;
  for (const uint64_t digest : digests) {
    const uint64_t last = std::exchange(table[packet::core_of(digest) & (places - 1)], digest ^ salt) ^ salt;
    if (share_only_a_core(last, digest)) return true;
    equal += last == digest ? 1 : 0;
  }
  // Short digests do not tell flows apart.
  return equal > twins;
}

}  // namespace

void Track::add(Stage stage, Block block) {
  const Slot slot = block.slot;
  const size_t bytes = bytes_of(block);
  if (!blocks_[stage].add(std::move(block))) return;
  block_bytes_ += bytes;
  if (joined_.contains(slot)) joined_.end = slot;
}

void Track::forget(SlotRange slots) {
  if (empty()) return;
  thinned_.clear();
  Slot last_joined = earliest_slot - 1;
  for (BlockList& blocks : blocks_) {
    for (const Block& block : blocks.within(slots)) {
      last_joined = block.joined ? std::max(last_joined, block.slot) : last_joined;
      block_bytes_ -= bytes_of(block);
    }
    blocks.erase(slots);
  }
  // Sightings of forgotten blocks stay in their groups, so their slots must not be read again as they are.
  if (empty()) return start_over();
  if (last_joined < kept_from_) return;
  kept_from_ = last_joined + 1;
  groups_.drop_before(kept_from_);
}

SlotRange Track::unsure(SlotRange slots) const {
  return {joined_.contains(slots.begin) ? joined_.end : slots.begin, slots.end};
}

bool Track::is_joined(Second second, SlotRange slots) {
  const Slot look_back = first_slot_of(second) - slots.begin;
  if (look_back >= look_back_ || std::abs(second - look_back_needed_) > look_back_memory) {
    look_back_ = look_back;
    look_back_needed_ = second;
  }
  if (slots.begin < kept_from_) return false;
  if (joined_.begin <= slots.begin && slots.end <= joined_.end) return true;
  return std::ranges::all_of(blocks_, [&](const BlockList& blocks) {
    return std::ranges::all_of(blocks.within(unsure(slots)), &Block::joined);
  });
}

void Track::join(Second second, SlotRange slots) {
  if (!is_joined(second, slots)) {
    if (slots.begin < kept_from_) start_over();
    // Slot by slot, so that a packet's group is still in the cache when its next sighting comes.
    boost::container::small_vector<std::pair<Block*, Stage>, 32> waiting;
    for (Stage stage = 0; stage < stage_count; ++stage) {
      for (Block& block : blocks_[stage].within(unsure(slots))) {
        if (block.joined) continue;
        block_bytes_ -= bytes_of(block);
        if (reread_ && block.encoded.empty()) block.encoded = reread_(block);
        waiting.emplace_back(&block, stage);
      }
    }
    std::ranges::sort(waiting, {},
                      [](const auto& next) { return std::tuple(next.first->slot, next.second, next.first->node); });
    if (!waiting.empty()) prefetch(waiting.front().first->encoded.view());
    if (!waiting.empty()) groups_.prepare_for(waiting.front().first->slot);
    for (size_t index = 0; index < waiting.size(); ++index) {
      const ByteView upcoming = waiting[std::min(index + 1, waiting.size() - 1)].first->encoded.view();
      prefetch(upcoming);
      join(waiting[index].second, *waiting[index].first, upcoming);
      if (reread_) waiting[index].first->encoded = {};
      block_bytes_ += bytes_of(*waiting[index].first);
    }
    groups_.sum_up();
  }
  const bool adjoins = slots.begin <= joined_.end && joined_.begin <= slots.end;
  joined_ = adjoins ? SlotRange{std::min(joined_.begin, slots.begin), std::max(joined_.end, slots.end)} : slots;
}

void Track::join(Stage stage, Block& block, ByteView upcoming) {
  thread_local batch::SliceReader reader;
  std::optional<batch::SliceView> slice = reader.read(block.encoded.view());
  block.joined = true;
  block.track = this;
  block.stage = stage;
  block.damaged = !slice || slice->latest_offset_us > in_micros(batch::longest_batch);
  may_be_damaged_ |= block.damaged;
  if (block.damaged) return;
  if (edit_ != nullptr) edit_(*slice);
  groups_.add(*slice, stage, {.node = block.node, .slot = block.slot}, block.groups, upcoming.data());
  for (const batch::MarkedRecords& some : slice->marked) block.most_copies = std::max(block.most_copies, some.copies);
  block.has_copies = block.most_copies > 0;
  block.repeats_a_core = repeats_a_core(slice->digests, slice->digests.size() - block.groups.size());
  block.shed_bits = slice->shed_bits;
  block.watch_shed_bits = slice->watch_shed_bits;
  block.largest_segment = slice->largest_segment;
  block.has_large_datagram = slice->has_large_datagram;
  block.remarks = Remarks(*slice);
  block.evidence = std::move(slice->evidence);
  may_have_remarks_ |= !block.remarks.empty();
  block.most_thinned = std::max(slice->thinned[0].most_shed(), slice->thinned[1].most_shed());
  if (block.most_thinned > 0) block.thinned = std::make_unique<std::array<batch::ThinnedFlows, 2>>(slice->thinned);
  if (!slice->shared_cores.empty()) block.shared_cores = std::make_unique<std::vector<uint32_t>>(slice->shared_cores);
  may_be_shed_ |= (block.shed_bits | block.watch_shed_bits | block.most_thinned) != 0 || block.shared_cores;
  thinned_.clear();
  for (const batch::Flood& flood : slice->floods) {
    const uint32_t tail = slice->digests[flood.record] & low_bits(tail_bits);
    floods_[{block.slot, block.node, slice->offsets_us[flood.record], tail}] =
        std::min(flood.unrecorded, most_unrecorded);
  }
}

batch::Fall Track::fall_of(const Group& group, Stage stage, const Sighting& sighting) const {
  if (!may_have_remarks_) return {};
  const Remark* remark = remark_on(blocks(stage, {sighting.slot, sighting.slot + 1}), group, sighting);
  if (remark == nullptr) return {};
  // Records that share a stamp share a remark.
  return {remark->fall.hops, std::min<uint8_t>(remark->fall.copies, sighting.copies)};
}

ThinnedIndex& Track::thinned(Stage stage, SlotRange slots) const {
  for (auto& [its_stage, its_slots, index] : thinned_) {
    if (its_stage == stage && its_slots == slots) return index;
  }
  constexpr size_t most_indexes = 32;
  if (thinned_.size() == most_indexes) thinned_.erase(thinned_.begin(), thinned_.begin() + most_indexes / 2);
  return std::get<ThinnedIndex>(thinned_.emplace_back(stage, slots, ThinnedIndex(blocks(stage, slots))));
}

uint32_t Track::unrecorded(const Sighting& sighting) const {
  return sighting.flooded ? floods_.at({+sighting.slot, +sighting.node, +sighting.offset_us, +sighting.tail}) : 0;
}

void Track::add_alias(FlowId flow, const Sighting& before, FlowId alias, const Sighting& after) {
  if (flow >= aliases_.size()) aliases_.resize(groups_.flows().size());
  const Alias one{alias, before.is_watched == after.is_watched && before.one_in_log2 == after.one_in_log2};
  if (std::ranges::count(aliases_[flow], one) > 0) return;
  aliases_[flow].push_back(one);
  // Several hosts' pings have one alias, and ids depend on what was joined before.
  FlowId& origin = origins_.try_emplace(alias, flow).first->second;
  if (this->flow(flow) < this->flow(origin)) origin = flow;
}

void Track::release_before(Second second) {
  const Slot slot = first_slot_of(second) - look_back_;
  if (slot <= kept_from_) return;
  for (BlockList& blocks : blocks_) {
    for (Block& block : blocks.within({kept_from_, slot})) {
      block_bytes_ -= bytes_of(block);
      block.groups = GroupList();
      block_bytes_ += bytes_of(block);
      block.place_counts = std::vector<batch::PlaceCount>();
      block.rare_groups = GroupList();
      block.thinned = nullptr;
    }
  }
  kept_from_ = slot;
  thinned_.clear();
  groups_.drop_before(slot);
  floods_.erase(floods_.begin(), floods_.lower_bound({slot, 0, 0, 0}));
}

void Track::start_over() {
  block_bytes_ = 0;
  for (BlockList& blocks : blocks_) {
    for (Block& block : blocks.all()) {
      block = {.slot = block.slot, .node = block.node, .encoded = std::move(block.encoded)};
      block_bytes_ += bytes_of(block);
    }
  }
  groups_ = GroupTable(stages_);
  floods_.clear();
  thinned_.clear();
  ++version_;
  may_be_shed_ = may_be_damaged_ = may_have_remarks_ = false;
  joined_ = {};
  kept_from_ = earliest_slot;
}

}  // namespace sojourn::match
