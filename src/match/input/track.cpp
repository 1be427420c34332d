#include "match/input/track.h"

#include <algorithm>

#include "batch/batch.h"

namespace sojourn::match {
namespace {

/// Keeps a hostile slice's counts from overflowing a row's.
constexpr uint32_t most_unrecorded = 1U << 24;

template <typename T>
uint32_t take_place(std::vector<T>& items, std::vector<uint32_t>& free_places) {
  if (free_places.empty()) {
    items.emplace_back();
    return items.size() - 1;
  }
  const uint32_t place = free_places.back();
  free_places.pop_back();
  return place;
}

auto order_of(const Sighting& sighting) { return std::tuple(sighting.slot, sighting.node); }

bool plausible(const batch::Slice& slice) {
  return std::ranges::all_of(
      slice.records, [](const batch::Record& record) { return record.offset_us <= in_micros(batch::longest_batch); });
}

}  // namespace

std::span<const Sighting> Group::within(Stage stage, SlotRange slots) const {
  const std::span all(stages[stage].data(), stages[stage].size());
  return {std::ranges::lower_bound(all, slots.begin, {}, &Sighting::slot),
          std::ranges::lower_bound(all, slots.end, {}, &Sighting::slot)};
}

void Track::add(Block block) { blocks_.try_emplace({block.slot, block.node}, std::move(block)); }

void Track::forget(SlotRange slots) {
  auto held = blocks_.lower_bound({slots.begin, 0});
  for (; held != blocks_.end() && held->second.slot < slots.end; held = blocks_.erase(held)) release(held->second);
}

void Track::join(NodeSet nodes, SlotRange slots) {
  for (auto held = blocks_.lower_bound({slots.begin, 0}); held != blocks_.end(); ++held) {
    Block& block = held->second;
    if (block.slot >= slots.end) return;
    if (!block.joined && (nodes & only(block.node)) != 0) join(block);
  }
}

void Track::join(Block& block) {
  thread_local batch::Slice slice;
  block.joined = true;
  block.damaged = !batch::decode_slice(block.encoded.view(), slice) || !plausible(slice);
  block.encoded = {};
  if (block.damaged) return;
  block.shed_bits = slice.shed_bits;
  block.watch_shed_bits = slice.watch_shed_bits;
  block.largest_segment = slice.largest_segment;
  std::vector<uint32_t> unrecorded(slice.floods.empty() ? 0 : slice.records.size());
  for (const batch::Flood& flood : slice.floods) unrecorded[flood.record] = std::min(flood.unrecorded, most_unrecorded);

  for (const batch::FlowRun& run : slice.runs) {
    FlowKey flow = run.flow;
    flow.dscp = 0;
    const uint64_t flow_hash = hash_value(flow);
    for (uint32_t index = run.first; index < run.first + run.count; ++index) {
      const batch::Record& record = slice.records[index];
      const Sighting sighting{.slot = block.slot,
                              .offset_us = record.offset_us,
                              .tail = static_cast<uint32_t>(record.digest & ((1U << tail_bits) - 1)),
                              .unrecorded = unrecorded.empty() ? 0 : unrecorded[index],
                              .check = record.check,
                              .digest_bits = run.digest_bits,
                              .node = block.node,
                              .copies = record.copies,
                              .dscp = run.flow.dscp,
                              .one_in_log2 = run.one_in_log2,
                              .watch_only = record.watch_only,
                              .has_check = run.has_checks};
      const GroupId id = group_of(flow, flow_hash, record.digest);
      auto& sightings = groups_[id].stages[block.stage];
      const auto place = std::ranges::upper_bound(sightings, order_of(sighting), {}, order_of);
      if (place == sightings.begin() || order_of(place[-1]) != order_of(sighting)) block.groups.push_back(id);
      sightings.insert(place, sighting);
    }
  }
}

GroupId Track::group_of(const FlowKey& flow, uint64_t flow_hash, uint64_t digest) {
  const uint64_t key = flow_hash ^ (digest >> tail_bits);
  const auto [known, is_new] = group_ids_.try_emplace(key);
  if (!is_new) return known->second;

  const auto [flow_id, is_new_flow] = flow_ids_.try_emplace(flow);
  if (is_new_flow) {
    flow_id->second = take_place(flows_, free_flows_);
    flows_[flow_id->second].key = flow;
  }
  ++flows_[flow_id->second].groups;
  known->second = take_place(groups_, free_groups_);
  const int leading_zeros = std::min(std::countl_zero(digest), batch::least_digest_bits);
  groups_[known->second] = {key, flow_id->second, static_cast<uint8_t>(leading_zeros)};
  return known->second;
}

void Track::release(const Block& block) {
  for (const GroupId id : block.groups) {
    Group& group = groups_[id];
    auto& sightings = group.stages[block.stage];
    const auto own = std::ranges::equal_range(sightings, std::tuple(block.slot, block.node), {}, order_of);
    sightings.erase(own.begin(), own.end());
    if (!std::ranges::all_of(group.stages, [](const auto& stage) { return stage.empty(); })) continue;
    group_ids_.erase(group.key);
    free_groups_.push_back(id);
    if (--flows_[group.flow].groups > 0) continue;
    flow_ids_.erase(flows_[group.flow].key);
    free_flows_.push_back(group.flow);
  }
}

}  // namespace sojourn::match
