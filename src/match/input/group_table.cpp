#include "match/input/group_table.h"

namespace sojourn::match {
namespace {

/// An entry's low bits. They leave room for 2^26 groups, which is 5 GiB in one direction of one lane.
constexpr int tag_bits = 6;
constexpr uint32_t tag_mask = (1U << tag_bits) - 1;

/// Spreads keys evenly even if a forged slice's digests are not random.
uint64_t key_of(uint64_t flow_hash, uint64_t digest) { return (flow_hash ^ digest >> tail_bits) * 0x9e3779b97f4a7c15; }
uint32_t tag_of(uint64_t key) { return (key >> 20 & tag_mask) | 1; }
size_t home_of(uint64_t key, size_t size) { return (key >> 32) * size >> 32; }

auto order_of(const Sighting& sighting) { return std::pair<Slot, Node>(+sighting.slot, +sighting.node); }

/// The fields that are set in either. Assigning them one by one goes through memory, and stalls the load that follows.
template <typename Word>
Word overlay(Word a, Word b) {
  return std::bit_cast<Word>(std::bit_cast<uint64_t>(a) | std::bit_cast<uint64_t>(b));
}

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

  void make(const batch::Slice& slice, Place batch) {
    runs.resize(std::max(runs.size(), slice.runs.size()));
    steps.assign(slice.records.size(), {});
    for (uint32_t index = 0; index < slice.runs.size(); ++index) {
      const batch::FlowRun& run = slice.runs[index];
      runs[index] = {FlowTable::hash(run.flow),
                     {overlay<Place>(batch, {.has_check = run.has_checks}),
                      {.bits_cut = 64U - run.digest_bits, .dscp = run.flow.dscp, .one_in_log2 = run.one_in_log2}}};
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
    assert(next_group_ >> (32 - tag_bits) == 0);
    pages_[next_group_ / page_size].groups = std::make_unique_for_overwrite<std::array<Group, page_size>>();
  }
  pages_[next_group_ / page_size].used |= 1U << next_group_ % page_size;
  return next_group_++;
}

/// Only a guess: it takes the first entry that the search would try.
[[gnu::always_inline]] inline void GroupTable::prefetch_group_of(uint64_t key) const {
  const GroupId id = index_[home_of(key, index_.size())] >> tag_bits;
  if (id / page_size < pages_.size() && pages_[id / page_size].groups) prefetch(id);
}

[[gnu::always_inline]] inline GroupId GroupTable::find_or_add(uint64_t key, bool& is_new) {
  const uint32_t tag = tag_of(key);
  size_t place = home_of(key, index_.size());
  for (uint32_t entry = 0; (entry = index_[place]) != 0; place = place + 1 == index_.size() ? 0 : place + 1) {
    if ((entry & tag_mask) != tag) continue;
    const GroupId id = entry >> tag_bits;
    if ((pages_[id / page_size].used >> id % page_size & 1) != 0 && (*this)[id].key == key) return id;
  }
  const GroupId id = new_group();
  index_[place] = id << tag_bits | tag;
  ++entries_;
  is_new = true;
  return id;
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

std::vector<GroupId> GroupTable::add(const batch::Slice& slice, Stage stage, Place batch) {
  make_room(slice.records.size());
  thread_local Plan plan;
  plan.make(slice, batch);
  // The index is cold each time, so its lines are asked for well before they are needed, and then the groups'.
  const auto prefetch_entry = [&](size_t index) {
    if (index < plan.steps.size()) prefetch_line(&index_[home_of(plan.steps[index].key, index_.size())]);
  };
  for (size_t index = 0; index < 2 * fetch_ahead; ++index) prefetch_entry(index);
  const bool outgrew_cache = slice.records.size() > 1024;

  std::vector<GroupId> ids(slice.records.size());
  size_t count = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    const batch::Record& record = slice.records[index];
    const Plan::Step step = plan.steps[index];
    prefetch_entry(index + 2 * fetch_ahead);
    if (outgrew_cache && index + fetch_ahead < ids.size()) prefetch_group_of(plan.steps[index + fetch_ahead].key);
    const Plan::Run& run = plan.runs[step.run];
    bool is_new = false;
    const GroupId id = find_or_add(step.key, is_new);
    if (is_new) {
      Group& group = (*pages_[id / page_size].groups)[id % page_size];
      group.key = step.key;
      group.flow = flows_.intern(slice.runs[step.run].flow);
      group.leading_zeros = std::countl_zero(record.digest | uint64_t{1} << tail_bits);
      group.sole = group.crowded = 0;
    }
    const Sighting sighting{
        overlay<Place>(run.pattern,
                       {.offset_us = record.offset_us, .watch_only = record.watch_only, .flooded = step.flooded}),
        overlay<Detail>(run.pattern, {.tail = record.digest, .check = record.check, .copies = record.copies})};
    ids[count] = id;
    count += put(id, stage, sighting) ? 1 : 0;
  }
  ids.resize(count);
  return ids;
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
}

void GroupTable::make_room(size_t groups) {
  if (3 * (entries_ + groups) < index_.size()) return;
  entries_ = 0;
  for (const Page& page : pages_) entries_ += std::popcount(page.used);
  index_.assign(7 * (entries_ + groups) + 16, 0);
  std::vector<bool> flows_in_use(flows_.size());
  for (uint32_t number = 0; number < pages_.size(); ++number) {
    for (int member = 0; member < std::popcount(pages_[number].used); ++member) {
      const Group& group = (*pages_[number].groups)[member];
      size_t place = home_of(group.key, index_.size());
      while (index_[place] != 0) place = place + 1 == index_.size() ? 0 : place + 1;
      index_[place] = (number * page_size + member) << tag_bits | tag_of(group.key);
      flows_in_use[group.flow] = true;
    }
  }
  flows_.keep_only(flows_in_use);
}

}  // namespace sojourn::match
