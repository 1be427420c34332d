// The part of GroupTable that tells regular groups from the rest.
#include "base/vectors.h"
#include "match/input/group_table.h"

namespace sojourn::match {
namespace {

/// A record's group was nearly always made no more than this many slots earlier.
constexpr Slot usual_flight = 2;

/// The extremes among some groups that were seen once at every stage.
struct Extremes {
  std::array<Time, stage_count - 1> quickest_hops;
  Time slowest;
  Time latest;
};

// What keeps such a group from being regular, and from being ordinary.
constexpr uint64_t misfit = 1;
constexpr uint64_t special = 2;

/// A page's groups, with a column for each stage.
template <size_t Size>
struct Columns {
  std::array<std::array<Words, Size>, stage_count> stages;
  std::array<uint64_t, Size> flaws;

  SOJOURN_VECTORISED Extremes inspect(size_t count) {
    Time egress = INT64_MAX;
    Time wan = INT64_MAX;
    Time ingress = INT64_MAX;
    Time slowest = 0;
    Time latest = INT64_MIN;
    for (size_t group = 0; group < count; ++group) {
      const Words& a = stages[0][group];
      const Words& b = stages[1][group];
      const Words& c = stages[2][group];
      const Words& d = stages[3][group];
      egress = std::min(egress, b.at() - a.at());
      wan = std::min(wan, c.at() - b.at());
      ingress = std::min(ingress, d.at() - c.at());
      slowest = std::max(slowest, d.at() - a.at());
      latest = std::max(latest, d.at());
      flaws[group] = flaws_of(a, b, c, d);
    }
    return {{egress, wan, ingress}, slowest, latest};
  }

  [[gnu::always_inline]] static uint64_t flaws_of(const auto&... sightings) {
    const Words all{0, (sightings.detail | ...)};
    // The bits that a record lacks are zero, so every two tails agree if each agrees with their union.
    return ((((all.tail() ^ sightings.tail()) >> sightings.bits_cut()) | ...) != 0 ? misfit : 0) |
           ((all.detail & bits_of(Detail{.flooded = true})) != 0 ? special : 0);
  }
};

/// The largest scatter among a few twins, if each stage saw every one, and none strayed by more than a second or so.
std::optional<Scatter> scatter_of_twins(const Group& group, StageSet stages) {
  constexpr size_t most_twins = 8;
  if (group.crowded != stages) return std::nullopt;
  const Crowd& sent = *group.cells[std::countr_zero(stages)].crowd;
  if (sent.size() > most_twins) return std::nullopt;
  Scatter scatter{0, 0};
  for (size_t twin = 0; twin < sent.size(); ++twin) {
    boost::container::static_vector<const Sighting*, stage_count> earlier;
    for (unsigned rest = stages; rest != 0; rest &= rest - 1) {
      const Crowd& crowd = *group.cells[std::countr_zero(rest)].crowd;
      if (crowd.size() != sent.size()) return std::nullopt;
      const Sighting& seen = crowd[twin];
      for (const Sighting* before : earlier) {
        if (!same_bytes(*before, seen)) return std::nullopt;
        scatter.slots = std::max<Slot>(scatter.slots, std::abs(seen.slot - before->slot));
        scatter.reversal =
            std::max({scatter.reversal, before->at() - seen.at(), Time{before->slot > seen.slot ? 1 : 0}});
      }
      earlier.push_back(&seen);
    }
  }
  return scatter.slots <= slots_per_second ? std::optional(scatter) : std::nullopt;
}

}  // namespace

void GroupTable::sum_up_twins(Page& page) const {
  page.paired &= ~page.grown;
  for (uint64_t left = std::exchange(page.grown, 0); left != 0; left &= left - 1) {
    const std::optional<Scatter> scatter = scatter_of_twins((*page.groups)[std::countr_zero(left)], stages_);
    if (!scatter) continue;
    page.paired |= left & -left;
    page.paired_slots = std::max(page.paired_slots, static_cast<int32_t>(scatter->slots));
    page.paired_reversal = std::max(page.paired_reversal, static_cast<int32_t>(scatter->reversal));
  }
}

void GroupTable::sum_up() {
  if (std::exchange(unsummed_, 0) == 0) return;
  for (Page& page : pages_) {
    if (page.complete != 0) sum_up(page);
    if (page.grown != 0) sum_up_twins(page);
  }
}

/// The scatter needs only to be large enough, so it is worked out from the extremes of each hop.
SOJOURN_VECTORISED void GroupTable::sum_up(Page& page) const {
  // A stage that the lane lacks repeats the one before it, which changes none of the answers.
  std::array<size_t, stage_count> stages{};
  for (Stage stage = 0, last = std::countr_zero(stages_); stage < stage_count; ++stage)
    stages[stage] = last = (stages_ >> stage & 1) != 0 ? stage : last;
  Group* const groups = page.groups->data();
  const uint64_t complete = std::exchange(page.complete, 0);

  Columns<page_size> columns;
  size_t count = 0;
  const auto append = [&](const Group& group) {
#pragma GCC unroll 4
    for (Stage stage = 0; stage < stage_count; ++stage) columns.stages[stage][count] = group.cells[stages[stage]].words;
    ++count;
  };
  for (uint64_t left = complete; left != 0; left &= left - 1) append(groups[std::countr_zero(left)]);
  while (count % wide_vector_items != 0) append(groups[std::countr_zero(complete)]);
  const Extremes extremes = columns.inspect(count);

  Time reversal = 0;
  for (Time behind = 0; const Time hop : extremes.quickest_hops)
    reversal = std::max(reversal, behind = std::max<Time>(behind - hop, 0));
  // The callers' limits are a few seconds, so one that does not fit is as bad as any other.
  const auto narrowed = [](int64_t value) { return static_cast<int32_t>(std::min<int64_t>(value, INT32_MAX)); };
  page.reversal = std::max(page.reversal, narrowed(reversal));
  page.most_slots = std::max(page.most_slots, narrowed((extremes.slowest + 2 * reversal + latest_offset_) / slot_time));
  page.latest = std::max(page.latest, extremes.latest + reversal);

  uint64_t regular = complete;
  const uint64_t* flaws = columns.flaws.data();
  for (uint64_t left = complete; left != 0; left &= left - 1, ++flaws) {
    Group& group = groups[std::countr_zero(left)];
    if ((*flaws & (misfit | special)) == 0) [[likely]] {
      group.ordinary = true;
    } else if ((*flaws & misfit) != 0) {
      regular &= ~(left & -left);
    }
  }
  page.regular |= regular;
}

const Group* GroupTable::find(uint64_t key) const {
  const Group* group = nullptr;
  const auto is_its_group = [&](GroupId id) {
    const Page& page = pages_[id / page_size];
    return page.groups && (group = &(*page.groups)[id % page_size])->key == key;
  };
  return !pages_.empty() && index_.entries().find(key, is_its_group) ? group : nullptr;
}

void GroupTable::find_like(std::span<const Group* const> others, std::span<const Group*> found) const {
  if (pages_.empty()) return void(std::ranges::fill(found, nullptr));
  const KeyIndex::Entries index = index_.entries();
  for (const Group* other : others) other->prefetch();
  for (const Group* other : others) {
    index.prefetch(index.home_of(other->key));
    other->prefetch_crowds();
  }
  for (const Group* other : others) {
    const GroupId guess = index.guess(other->key, index.home_of(other->key));
    if (const auto& groups = pages_[guess / page_size].groups) (*groups)[guess % page_size].prefetch();
  }
  for (size_t at = 0; at < others.size(); ++at) {
    found[at] = find(others[at]->key);
    if (found[at] != nullptr) found[at]->prefetch_crowds();
  }
}

void GroupTable::prepare_for(Slot slot) const {
  for (const Page& page : pages_) {
    if (page.last < slot - usual_flight) continue;
    for (uint64_t left = page.used & ~page.regular; left != 0; left &= left - 1)
      (*page.groups)[std::countr_zero(left)].prefetch();
  }
}

std::span<const Group* const> GroupTable::gather_irregular(SlotRange slots, Scatter scatter, size_t& next_page,
                                                           Batch& batch) const {
  const Group** next = batch.data();
  const Page* page = &pages_[next_page];
  for (const Page* const end = pages_.data() + pages_.size(); page != end && next < &batch[page_size]; ++page) {
    if (page->last < slots.begin || page->first >= slots.end) continue;
    const bool tidy =
        page->most_slots <= scatter.slots && page->reversal <= scatter.reversal && page->latest <= scatter.latest;
    const bool twins_are_tidy =
        page->paired_slots <= scatter.slots && page->paired_reversal <= scatter.reversal_of_twins;
    const uint64_t spared = (tidy ? page->regular : 0) | (twins_are_tidy ? page->paired : 0);
    for (uint64_t left = page->used & ~spared; left != 0; left &= left - 1)
      (*next++ = &(*page->groups)[std::countr_zero(left)])->prefetch();
  }
  next_page = page - pages_.data();
  const std::span<const Group* const> gathered(batch.data(), next);
  for (const Group* group : gathered) group->prefetch_crowds();
  return gathered;
}

}  // namespace sojourn::match
