#include "match/input/group_table.h"

namespace sojourn::match {
namespace {

constexpr GroupId no_group = UINT32_MAX;

/// Spreads keys evenly even if a forged slice's digests are not random.
uint64_t key_of(uint64_t flow_hash, uint64_t digest) { return (flow_hash ^ digest >> tail_bits) * 0x9e3779b97f4a7c15; }

auto order_of(const Sighting& sighting) { return std::pair<Slot, Node>(+sighting.slot, +sighting.node); }

/// A slice laid out record by record. Runs are short and uneven, so a loop over each one's records would mispredict.
struct Plan {
  struct Run {
    uint64_t hash;
    Sighting pattern;
  };
  struct Step {
    uint64_t key;
    uint32_t run;
    bool flooded;
  };

  std::vector<Run> runs;
  std::vector<Step> steps;

  void make(const batch::Slice& slice, Sighting pattern) {
    runs.resize(std::max(runs.size(), slice.runs.size()));
    steps.assign(slice.records.size(), {});
    for (uint32_t index = 0; index < slice.runs.size(); ++index) {
      const batch::FlowRun& run = slice.runs[index];
      pattern.has_check = run.has_checks;
      pattern.bits_cut = 64 - run.digest_bits;
      pattern.dscp = run.flow.dscp;
      pattern.one_in_log2 = run.one_in_log2;
      runs[index] = {FlowTable::hash(run.flow), pattern};
      steps[run.first].run = index;
    }
    uint32_t run = 0;
    for (size_t index = 0; index < steps.size(); ++index) {
      steps[index].run = run = std::max(run, steps[index].run);
      steps[index].key = key_of(runs[run].hash, slice.records[index].digest);
    }
    for (const batch::Flood& flood : slice.floods) steps[flood.record].flooded = true;
  }
};

}  // namespace

[[gnu::always_inline]] inline GroupId GroupTable::new_group() {
  if (next_group_ % page_size == 0) {
    if (free_pages_.empty()) {
      free_pages_.push_back(pages_.size());
      pages_.emplace_back();
    }
    next_group_ = free_pages_.back() * page_size;
    free_pages_.pop_back();

    pages_[next_group_ / page_size].groups = std::make_unique_for_overwrite<std::array<Group, page_size>>();
  }
  pages_[next_group_ / page_size].used |= 1U << next_group_ % page_size;
  return next_group_++;
}

/// Keys are even, so one counting pass leaves only neighbours out of order.
void GroupTable::sort(std::vector<Keyed>& items) {
  thread_local std::vector<uint32_t> starts;
  thread_local std::vector<Keyed> sorted;
  const auto bucket_of = [buckets = items.size()](const Keyed& item) { return (item.key >> 32) * buckets >> 32; };
  starts.assign(items.size() + 1, 0);
  for (const Keyed& item : items) ++starts[bucket_of(item) + 1];
  for (size_t bucket = 1; bucket < starts.size(); ++bucket) starts[bucket] += starts[bucket - 1];
  sorted.resize(items.size());
  for (const Keyed& item : items) sorted[starts[bucket_of(item)]++] = item;
  for (size_t next = 1; next < sorted.size(); ++next) {
    for (size_t at = next; at > 0 && sorted[at].key < sorted[at - 1].key; --at) std::swap(sorted[at], sorted[at - 1]);
  }
  items.swap(sorted);
}

/// Returns each record's place in the new index.
std::vector<uint32_t> GroupTable::merge(std::span<const Keyed> sorted) {
  std::vector<uint32_t> places(sorted.size());
  std::vector<Keyed> merged;
  merged.reserve(index_.size() + sorted.size());
  auto old = index_.begin();
  for (const Keyed& record : sorted) {
    for (; old != index_.end() && old->key <= record.key; ++old) merged.push_back(*old);
    if (merged.empty() || merged.back().key != record.key) merged.push_back({record.key, no_group});
    places[record.value] = merged.size() - 1;
  }
  merged.insert(merged.end(), old, index_.end());
  index_ = std::move(merged);
  return places;
}

[[gnu::always_inline]] inline void GroupTable::note_if_regular(GroupId id) {
  Page& page = pages_[id / page_size];
  const Group& group = (*page.groups)[id % page_size];
  const Sighting& first = group.cells[std::countr_zero(stages_)].sole;
  SlotRange slots{first.slot, first.slot};
  Time latest = first.at();
  Time reversal = 0;
  for (Stage stage = 1; stage < stage_count; ++stage) {
    if ((stages_ >> stage & 1) == 0) continue;
    const Sighting& sighting = group.cells[stage].sole;
    for (Stage earlier = 0; earlier < stage; ++earlier) {
      if ((stages_ >> earlier & 1) != 0 && !same_bytes(sighting, group.cells[earlier].sole)) return;
    }
    slots = {std::min<Slot>(slots.begin, sighting.slot), std::max<Slot>(slots.end, sighting.slot)};
    reversal = std::max(reversal, latest - sighting.at());
    latest = std::max(latest, sighting.at());
  }
  page.regular |= 1U << id % page_size;
  page.scatter = {std::max(page.scatter.slots, slots.end - slots.begin), std::max(page.scatter.reversal, reversal)};
}

/// False if the group already has a sighting from the same batch.
[[gnu::always_inline]] inline bool GroupTable::put(GroupId id, Stage stage, Sighting sighting) {
  Page& page = pages_[id / page_size];
  Group& group = (*page.groups)[id % page_size];
  page.first = std::min<Slot>(page.first, sighting.slot);
  page.last = std::max<Slot>(page.last, sighting.slot);
  if (((group.sole | group.crowded) >> stage & 1) != 0) return put_in_crowd(id, stage, sighting);
  group.cells[stage].sole = sighting;
  group.sole |= 1U << stage;
  if (group.sole == stages_) note_if_regular(id);
  return true;
}

[[gnu::noinline]] bool GroupTable::put_in_crowd(GroupId id, Stage stage, Sighting sighting) {
  Page& page = pages_[id / page_size];
  Group& group = (*page.groups)[id % page_size];
  Group::Cell& cell = group.cells[stage];
  if ((group.crowded >> stage & 1) == 0) {
    cell.crowd = &page.crowds.emplace_front(1, cell.sole);
    group.sole &= ~(1U << stage);
    group.crowded |= 1U << stage;
    page.regular &= ~(1U << id % page_size);
  }
  Crowd& crowd = *cell.crowd;
  crowd.erase(crowd.begin(),
              std::ranges::find_if(crowd, [&](const Sighting& old) { return old.slot >= dropped_before_; }));
  const auto place = std::ranges::upper_bound(crowd, order_of(sighting), {}, order_of);
  const bool is_first = place == crowd.begin() || order_of(place[-1]) != order_of(sighting);
  crowd.insert(place, sighting);
  return is_first;
}

void GroupTable::add(std::span<const Input> inputs) {
  if (flows_.size() > 2 * flows_at_sweep_) sweep();
  thread_local std::vector<Plan> plans;
  thread_local std::vector<Keyed> keys;
  plans.resize(std::max(plans.size(), inputs.size()));
  keys.clear();
  for (size_t index = 0; index < inputs.size(); ++index) {
    plans[index].make(inputs[index].slice, inputs[index].pattern);
    for (const Plan::Step& step : plans[index].steps) keys.push_back({step.key, static_cast<uint32_t>(keys.size())});
  }
  sort(keys);
  const std::vector<uint32_t> places = merge(keys);

  const uint32_t* place = places.data();
  const Plan* plan = plans.data();
  for (const auto& [slice, stage, pattern, groups] : inputs) {
    groups->resize(slice.records.size());
    size_t count = 0;
    for (size_t index = 0; index < slice.records.size(); ++index) {
      const batch::Record& record = slice.records[index];
      const Plan::Step step = plan->steps[index];
      const Plan::Run& run = plan->runs[step.run];
      GroupId& id = index_[*place++].value;
      if (id == no_group) {
        id = new_group();
        Group& group = (*pages_[id / page_size].groups)[id % page_size];
        group.key = step.key;
        group.flow = flows_.intern(slice.runs[step.run].flow, run.hash);
        group.leading_zeros = std::countl_zero(record.digest | uint64_t{1} << tail_bits);
        group.sole = group.crowded = 0;
      }
      Sighting sighting = run.pattern;
      sighting.offset_us = record.offset_us;
      sighting.watch_only = record.watch_only;
      sighting.flooded = step.flooded;
      sighting.tail = record.digest;
      sighting.check = record.check;
      sighting.copies = record.copies;
      (*groups)[count] = id;
      count += put(id, stage, sighting) ? 1 : 0;
    }
    groups->resize(count);
    ++plan;
  }
}

void GroupTable::drop_before(Slot slot) {
  dropped_before_ = slot;
  for (uint32_t number = 0; number < pages_.size(); ++number) {
    Page& page = pages_[number];
    if (page.used == 0 || page.last >= slot) continue;
    if (number == next_group_ / page_size) next_group_ = 0;
    page = {};
    free_pages_.push_back(number);
  }
  std::erase_if(index_, [&](const Keyed& entry) { return pages_[entry.value / page_size].used == 0; });
}

void GroupTable::sweep() {
  flows_at_sweep_ = flows_.size();
  std::vector<bool> flows_in_use(flows_.size());
  for (const Keyed& entry : index_) flows_in_use[(*this)[entry.value].flow] = true;
  flows_.keep_only(flows_in_use);
}

}  // namespace sojourn::match
