#include "match/input/group_table.h"

#include "base/scratch.h"
#include "base/vectors.h"
#include "batch/batch.h"

namespace sojourn::match {
namespace {

/// The index is cold each time, so its lines are asked for this many records before they are needed.
constexpr size_t fetch_ahead = 32;
/// A slot with slices larger than this outgrows the cache, so its groups are asked for early too.
constexpr size_t large_slice = 1024;
constexpr size_t usual_record_bytes = 16;
/// The groups of this many records are still in the cache.
constexpr size_t most_unsummed = 8192;

/// A key takes all the bits that every record has, since packets that share a core differ only in the last of them.
constexpr int unkeyed_bits = 64 - batch::least_digest_bits;
constexpr uint64_t spreader = 0x9e3779b97f4a7c15;
constexpr uint64_t unspreader = 0xf1de83e19937733d;
static_assert(spreader * unspreader == 1);

/// Spreads keys evenly even if a forged slice's digests are not random. No key is 0, which marks an unused group.
uint64_t key_of(uint64_t flow_hash, uint64_t digest) {
  return ((flow_hash | KeyIndex::key_mark) ^ digest >> unkeyed_bits) * spreader | KeyIndex::key_mark;
}

auto order_of(const Sighting& sighting) { return std::pair<Slot, Node>(+sighting.slot, +sighting.node); }

}  // namespace

/// A slice on its way in. Runs are short and uneven, and so is the need for a new group or a flow's id. A loop that did
/// it all would mispredict at every turn, so each step has a plain loop of its own, and leaves columns for the next.
struct GroupTable::Work {
  struct Run {
    uint64_t flow_hash;
    uint64_t detail;  // What its records share.
  };
  struct Fresh {
    Group* group;
    size_t record;
  };

  std::vector<Run> runs;
  // For each record.
  std::vector<Run> own_runs;
  std::vector<Words> sightings;
  std::vector<uint64_t> keys;
  std::vector<uint64_t> homes;

  std::vector<Fresh> fresh;
  std::vector<FlowTable::Request> requests;
  /// The next page to be opened, by whichever table. It is fetched while the last one fills.
  std::unique_ptr<Groups> spare = std::make_unique_for_overwrite<Groups>();
  const void* upcoming = nullptr;
  Fresh* next_fresh = nullptr;
  const Group** next_listed = nullptr;

  template <uint8_t Family>
  SOJOURN_VECTORISED void plan_runs(const batch::LikeRuns& stretch, const uint8_t* digest_bits) {
    const uint64_t detail = 64 + stretch.one_in_log2 * bits_of(Detail{.one_in_log2 = 1}) +
                            bits_of(Detail{.is_watched = stretch.is_watched});
    const uint8_t* key = stretch.keys;
    digest_bits += stretch.runs.begin;
    for (Run& run : std::span(runs).first(stretch.runs.end).subspan(stretch.runs.begin)) {
      const batch::EncodedFlow flow{std::exchange(key, key + batch::key_bytes[Family]), Family};
      run.flow_hash = FlowTable::hash(flow);
      run.detail = detail - *digest_bits++ + FlowTable::dscp_of(flow) % 64 * bits_of(Detail{.dscp = 1});
    }
  }

  SOJOURN_VECTORISED void plan_records(const batch::SliceView& slice, const uint64_t batch,
                                       const KeyIndex::Entries index) {
    const size_t count = slice.digests.size();
    const uint32_t* const run_of = slice.run_of.data();
    const uint32_t* const offsets_us = slice.offsets_us.data();
    const uint64_t* const digests = slice.digests.data();
    const Run* const all_runs = runs.data();
    Run* const own = room_for(own_runs, count).data();
    Words* const words = room_for(sightings, count).data();
    uint64_t* const key_of_record = room_for(keys, count).data();
    uint64_t* const home_of_record = room_for(homes, count + fetch_ahead).data();
    for (size_t record = 0; record < count; ++record) own[record] = all_runs[run_of[record]];
    SOJOURN_INDEPENDENT_TURNS
    for (size_t record = 0; record < count; ++record) {
      const uint64_t key = key_of_record[record] = key_of(own[record].flow_hash, digests[record]);
      home_of_record[record] = index.home_of(key);
      words[record].place = batch + offsets_us[record] * bits_of(Place{.offset_us = 1});
      words[record].detail = own[record].detail + digests[record] * bits_of(Detail{.tail = 1});
    }
    std::fill_n(home_of_record + count, fetch_ahead, 0);
    for (size_t record = 0; record < std::min(count, fetch_ahead); ++record) index.prefetch(home_of_record[record]);
  }

  void mark_records(const batch::SliceView& slice) {
    for (const batch::LikeRuns& stretch : slice.stretches) {
      for (uint32_t at = stretch.records.begin; stretch.checks != nullptr && at < stretch.records.end; ++at) {
        sightings[at].detail |= bits_of(Detail{.has_check = true}) | stretch.check(at) * bits_of(Detail{.check = 1});
      }
    }
    for (const auto [records, copies, watch_only] : slice.marked) {
      for (Words& sighting : std::span(sightings).first(records.end).subspan(records.begin)) {
        sighting.place |= bits_of(Place{.watch_only = watch_only});
        sighting.detail |= bits_of(Detail{.copies = copies});
      }
    }
    for (const batch::Flood& flood : slice.floods) sightings[flood.record].detail |= bits_of(Detail{.flooded = true});
  }
};

uint64_t GroupTable::digest_of(const Group& group, const Sighting& sighting) const {
  // The mark hides one bit of the key. Only the right guess leaves no more than a digest's leading bits.
  const auto lead_of = [&](uint64_t key) { return key * unspreader ^ flows_.marked_hash(group.flow); };
  return std::min(lead_of(group.key), lead_of(group.key ^ KeyIndex::key_mark)) << unkeyed_bits | sighting.tail;
}

uint64_t GroupTable::key_of_record(batch::EncodedFlow flow, uint64_t digest) {
  return key_of(FlowTable::hash(flow), digest);
}

void GroupTable::add(const batch::SliceView& slice, Stage stage, Place batch, GroupList& groups, const void* upcoming) {
  const size_t count = slice.digests.size();
  if (count == 0) return;
  thread_local Work scratch;
  Work& work = scratch;
  make_room(count);
  latest_offset_ = std::max<Time>(latest_offset_, slice.latest_offset_us);
  newest_ = std::max<Slot>(newest_, batch.slot);

  room_for(work.runs, slice.digest_bits.size());
  for (const batch::LikeRuns& stretch : slice.stretches) {
    stretch.family == 0 ? work.plan_runs<0>(stretch, slice.digest_bits.data())
                        : work.plan_runs<1>(stretch, slice.digest_bits.data());
  }
  const KeyIndex::Entries index = index_.entries();
  work.plan_records(slice, bits_of(batch), index);
  work.upcoming = upcoming;
  work.mark_records(slice);

  groups.resize(count, boost::container::default_init);
  work.next_listed = groups.data();
  work.next_fresh = room_for(work.fresh, count).data();
  size_t done = 0;
  for (; count > large_slice && done + 2 * fetch_ahead <= count; done += fetch_ahead) {
    for (size_t record = done + fetch_ahead; record < done + 2 * fetch_ahead; ++record) {
      index.prefetch(work.homes[record + fetch_ahead]);
      const GroupId guess = index.guess(work.keys[record], work.homes[record]);
      if (const auto& coming = pages_[guess / page_size].groups) (*coming)[guess % page_size].prefetch();
    }
    place(done, done + fetch_ahead, stage, work);
  }
  place(done, count, stage, work);
  groups.resize(work.next_listed - groups.data(), boost::container::default_init);
  if (work.next_fresh != work.fresh.data()) {
    name_flows(work, slice);
    last_begun_[stage] = newest_;
  }

  if (batch.slot < newest_) {
    for (Page& page : pages_) page.first = page.last == newest_ ? std::min<Slot>(page.first, batch.slot) : page.first;
  }
  unsummed_ += count;
  if (unsummed_ >= std::max(most_unsummed, pages_.size())) sum_up();
}

SOJOURN_VECTORISED void GroupTable::place(size_t record, const size_t end, const Stage stage, Work& work) {
  // Copies, because the compiler must assume that storing a byte can change any member.
  const KeyIndex::Entries index = index_.entries();
  Page* const pages = pages_.data();
  const Slot newest = newest_;
  const StageSet stages = stages_;
  const auto bit = static_cast<StageSet>(1U << stage);
  const size_t cell = stage;
  const Group** listed = work.next_listed;
  Work::Fresh* fresh = work.next_fresh;
  GroupId next_group = next_group_;
  const uint64_t* const keys = work.keys.data();
  const uint64_t* const homes = work.homes.data();
  const Words* const sightings = work.sightings.data();
  const void* const upcoming = work.upcoming;
  for (; record < end; ++record) {
    index.prefetch(homes[record + fetch_ahead]);
    prefetch_line(upcoming, record * usual_record_bytes);
    prefetch_line(static_cast<const void*>(listed + fetch_ahead));
    const uint64_t key = keys[record];
    Page* page = nullptr;
    Group* group = nullptr;
    const auto is_its_group = [&](GroupId id) {
      page = &pages[id / page_size];
      return page->groups && (group = &(*page->groups)[id % page_size])->key == key;
    };
    const auto new_group = [&] {
      const GroupId id = next_group % page_size == 0 ? open_page(work) : next_group;
      next_group = id + 1;
      page = &pages[id / page_size];
      page->used = ~uint64_t{0} >> ~id % page_size;
      group = &(*page->groups)[id % page_size];
      group->key = key;
      (*work.spare)[id % page_size].prefetch();
      *fresh++ = {group, record};
      return id;
    };
    const GroupId id = index.find_or_add(key, homes[record], is_its_group, new_group);
    page->last = newest;
    *listed = group;
    const StageSet sole = group->sole;
    if (((sole | group->crowded) & bit) != 0) [[unlikely]] {
      // A stream of identical strangers stays in one group for as long as it lasts.
      if (((sole | group->crowded) & (bit - 1)) == 0) last_begun_[stage] = newest;
      listed += put_in_crowd(id, stage, sightings[record]) ? 1 : 0;
      continue;
    }
    ++listed;
    group->cells[cell].words = sightings[record];
    group->sole = sole | bit;
    if (group->sole == stages) page->complete |= uint64_t{1} << id % page_size;
  }
  work.next_listed = listed;
  work.next_fresh = fresh;
  next_group_ = next_group;
}

[[gnu::noinline]] GroupTable::GroupId GroupTable::open_page(Work& work) {
  const uint32_t number = free_pages_.back();
  free_pages_.pop_back();
  Page& page = pages_[number];
  page.groups = std::exchange(work.spare, std::make_unique_for_overwrite<Groups>());
  for (Group& group : *page.groups) std::memset(static_cast<void*>(&group), 0, sizeof group - sizeof group.cells);
  page.first = newest_;
  return number * page_size;
}

/// False if the group already has a sighting from the same batch.
[[gnu::noinline]] bool GroupTable::put_in_crowd(GroupId id, Stage stage, Words words) {
  const auto sighting = std::bit_cast<Sighting>(words);
  Page& page = pages_[id / page_size];
  Group& group = (*page.groups)[id % page_size];
  Group::Cell& cell = group.cells[stage];
  if ((group.crowded >> stage & 1) == 0) {
    cell.crowd = &crowds_[id / page_size].emplace_front(1, cell.sole);
    group.sole &= ~(1U << stage);
    group.crowded |= 1U << stage;
    group.ordinary = false;
    page.regular &= ~(uint64_t{1} << id % page_size);
    page.complete &= ~(uint64_t{1} << id % page_size);
  }
  page.grown |= uint64_t{1} << id % page_size;
  Crowd& crowd = *cell.crowd;
  if (crowd.front().slot < dropped_before_) {
    crowd.erase(crowd.begin(),
                std::ranges::find_if(crowd, [&](const Sighting& old) { return old.slot >= dropped_before_; }));
  }
  const auto place = std::ranges::upper_bound(crowd, order_of(sighting), {}, order_of);
  const bool is_first = place == crowd.begin() || order_of(place[-1]) != order_of(sighting);
  crowd.insert(place, sighting);
  return is_first;
}

/// Completes the new groups, asking for each run's flow once.
SOJOURN_VECTORISED void GroupTable::name_flows(Work& work, const batch::SliceView& slice) {
  const std::span fresh(work.fresh.data(), work.next_fresh);
  index_.note_added(fresh.size());
  const uint32_t* const run_of = slice.run_of.data();
  const Work::Run* const runs = work.runs.data();
  FlowTable::Request* const requests = room_for(work.requests, fresh.size() + 1).data();
  FlowTable::Request* request = requests;
  const Work::Fresh* added = fresh.data();
  for (const batch::LikeRuns stretch : slice.stretches) {
    for (uint32_t previous = UINT32_MAX; added != work.next_fresh && added->record < stretch.records.end; ++added) {
      const uint32_t run = run_of[added->record];
      request->key = stretch.flow(run).key;
      request->family = stretch.family;
      request->hash = runs[run].flow_hash;
      request += run != std::exchange(previous, run) ? 1 : 0;
    }
  }
  flows_.intern({requests, request});
  const uint64_t* const digests = slice.digests.data();
  request = requests;
  for (uint32_t previous = run_of[fresh.front().record]; const auto [group, record] : fresh) {
    request += run_of[record] != std::exchange(previous, run_of[record]) ? 1 : 0;
    group->flow = request->id;
    group->leading_zeros = std::countl_zero(digests[record] | uint64_t{1} << tail_bits);
  }
}

bool GroupTable::may_have_strangers(Stage stage, Slot slot) const {
  return std::ranges::any_of(std::span(last_begun_).subspan(stage + 1), [&](auto last) { return last >= slot; });
}

void GroupTable::drop_before(Slot slot) {
  dropped_before_ = slot;
  for (uint32_t number = 0; number < pages_.size(); ++number) {
    Page& page = pages_[number];
    if (page.used == 0 || page.last >= slot) continue;
    if (number == next_group_ / page_size) next_group_ = 0;
    page = {};
    crowds_[number].clear();
    free_pages_.push_back(number);
  }
}

size_t GroupTable::bytes() const {
  constexpr size_t index_bytes_a_group = 12;
  constexpr size_t bytes_a_flow = sizeof(FlowKey) + 24;
  return (pages_.size() - free_pages_.size()) * sizeof(Groups) + pages_.size() * page_size * index_bytes_a_group +
         flows_.size() * bytes_a_flow;
}

void GroupTable::make_room(size_t groups) {
  while (free_pages_.size() * page_size < groups) {
    free_pages_.push_back(pages_.size());
    pages_.emplace_back();
    crowds_.emplace_back();
  }
  if (!index_.has_room_for(groups, pages_.size() * page_size)) rebuild_index(groups);
}

void GroupTable::rebuild_index(size_t coming) {
  size_t kept = 0;
  for (const Page& page : pages_) kept += std::bit_width(page.used);
  index_.reset(kept, coming, pages_.size() * page_size);
  const KeyIndex::Entries index = index_.entries();
  std::vector<uint8_t> flows_in_use(flows_.size());
  uint8_t* const marks = flows_in_use.data();
  const auto next_used = [&](const Page* page) {
    return std::ranges::find_if(page, std::as_const(pages_).data() + pages_.size(), &Page::used);
  };
  const Page* const end = pages_.data() + pages_.size();
  for (const Page* page = next_used(pages_.data()); page != end;) {
    const Page* const next = next_used(page + 1);
    const std::span groups = std::span(*page->groups).first(std::bit_width(page->used));
    for (const Group& group : groups) {
      marks[group.flow] = 1;
      index.prefetch(index.home_of(group.key));
    }
    const Group* coming = (next != end ? next : page)->groups->data();
    for (GroupId id = (page - pages_.data()) * page_size; const Group& group : groups) {
      prefetch_line(coming++);
      index.add(group.key, id++);
    }
    page = next;
  }
  flows_.keep_only(flows_in_use);
}

}  // namespace sojourn::match
