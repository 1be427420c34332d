// Reads by height, not by time: a reader who keeps its heights gets every final row once, however late it became final.
#include <numeric>

#include "store/archive/forks.h"
#include "store/archive/query/scan.h"

namespace sojourn::store {
namespace {

using results::Answer;
using results::Query;

/// An answer ends at this cost, even if it is short.
constexpr uint64_t row_budget = uint64_t{64} << 20;
constexpr uint64_t evidence_budget = uint64_t{8} << 20;

class Follower {
 public:
  Follower(Reader& reader, const Query& query, Answer& answer) : reader_(reader), query_(query), answer_(answer) {}

  [[nodiscard]] bool is_full() const {
    return query_.evidence
               ? answer_.evidence.size() >= query_.limit || shown_bytes_ > evidence_budget || cost_ > 8 * row_budget
               : answer_.rows.size() >= query_.limit || cost_ > row_budget;
  }

  /// From the first height that may have a row in `times` to just past the last.
  [[nodiscard]] Range heights_with(const History& history, Range times) const {
    if (!may_hold_path(query_, history)) return {};
    RangeSet heights;
    const Expired& expired = history.shelves->expired[index_of(Tier::seconds)];
    if (expired.times.overlaps(times)) heights = expired.heights;
    for (const Range& hole : history.lacking(Tier::seconds)) {
      if (times.begin < end_of_times_in(reader_, history, hole)) heights.add(hole);
    }
    for (const Range& hole : history.lost()) {
      if (history.lost_seconds(hole).overlaps(times)) heights.add(hole);
    }
    for (const auto& [height, rest] : history.rests_of_write_offs()) {
      if (rest.overlaps(times)) heights.add(height);
    }
    for (const PackPtr& pack : history.shelves->packs_during(Tier::seconds, times)) heights.add(pack->heights);
    for (const auto& [first, page] : history.pages) {
      for (const Page::Held& one : page->blocks) {
        if (overlap(one.times, times)) heights.add(one.height);
      }
    }
    return heights.hull();
  }

  /// Moves `done` on by a block or more, but not past `last`. False if it can go no further.
  Result<bool> step(const History& history, int64_t& done, int64_t last) {
    if (done >= last) return false;
    const int64_t height = done + 1;
    const Expired& expired = history.shelves->expired[index_of(Tier::seconds)];
    if (!may_hold_path(query_, history)) {
      done = last;
      return true;
    }
    if (expired.heights.contains(height)) {
      if (expired.times.overlaps(period()))
        answer_.unavailable.push_back(
            {"seconds past their retention have expired", results::Omission::Kind::expired, expired.times & period()});
      done = std::min(last, (expired.heights & Range{height, last + 1}).begin()->end - 1);
      return true;
    }
    if (const RangeSet lost = history.lost() & Range{height, last + 1}; lost.contains(height)) {
      if (const RangeSet seconds = history.lost_seconds(*lost.begin()) & period(); !seconds.empty())
        answer_.unavailable.push_back(lost_results(history.shard, seconds));
      done = lost.begin()->end - 1;
      return true;
    }
    const PagePtr page = history.page_at(height);
    const PackPtr pack = history.shelves->pack_at(Tier::seconds, height);
    if (!pack && (!page || !page->held.contains(height))) {
      answer_.unavailable.push_back(lacking_results(history.shard));
      return false;
    }
    done = height;
    if (query_.evidence) {
      SOJOURN_TRY(add_evidence(history, height));
    } else if (page) {
      const auto listing = page->find(height)->listing(table(), direction_filter_of(query_));
      SOJOURN_TRY(listing);
      SOJOURN_TRY(add_rows(page, *listing, height));
    } else if (overlap(pack->times, period())) {
      SOJOURN_TRY(add_rows(pack, height));
    } else {
      done = std::min(last, pack->heights.end - 1);
    }
    return true;
  }

  /// Names the seconds that the blocks of `passed` closed with no rows, where no lost height has named them.
  void name_rests(const History& history, Range passed) {
    if (!may_hold_path(query_, history)) return;
    for (const auto& [height, rest] : history.rests_of_write_offs()) {
      if (const RangeSet seconds = rest & period(); passed.contains(height) && !seconds.empty())
        answer_.unavailable.push_back(lost_results(history.shard, seconds));
    }
    // A reader who had every lost block steps over none of them, but still misses the seconds closed after them.
    const RangeSet lost = history.lost();
    for (const auto& [hole, closed_before] : history.write_offs()) {
      const RangeSet gone = lost & hole.heights;
      if (closed_before == latest_slot || gone.empty() || gone.overlaps(passed)) continue;
      if (const RangeSet seconds = hole.seconds & period(); passed.contains(hole.heights.end) && !seconds.empty())
        answer_.unavailable.push_back(lost_results(history.shard, seconds));
    }
  }

 private:
  [[nodiscard]] Table table() const { return results::table_of(query_.kind); }
  [[nodiscard]] Range period() const { return {query_.start, query_.end}; }

  Result<> add_rows(const PackPtr& pack, int64_t height) {
    const auto slabs = reader_.slabs(pack, table());
    SOJOURN_TRY(slabs);
    for (const Slab& slab : **slabs) {
      if (!slab.heights.contains(height) || !overlap(slab.times, period())) continue;
      const auto listing = reader_.listing(pack, table(), slab);
      SOJOURN_TRY(listing);
      SOJOURN_TRY(add_rows(pack, **listing, height));
    }
    return {};
  }

  Result<> add_rows(const Holder& holder, const Listing& listing, int64_t height) {
    cost_ += listing.entries.size();
    Stretches stretches(reader_);
    std::vector<std::pair<const Entry*, Stretches::Number>> wanted;
    for (const Entry& entry : listing.entries) {
      const auto& [src_site, dst_site] = listing.directions[entry.direction];
      if (entry.height == height && period().contains(entry.time) && (entry.segments & segments_of(query_)) != 0 &&
          wants_direction(query_, src_site, dst_site)) {
        wanted.emplace_back(&entry, stretches.add(holder, entry));
      }
    }
    for (const auto& [place, stretch] : wanted) {
      const Entry& entry = *place;
      const Direction& direction = listing.directions[entry.direction];
      auto bytes = stretches.read(holder, entry, stretch);
      SOJOURN_TRY(bytes);
      cost_ += entry.size;
      const results::Sheet sheet{
          {entry.time, direction.first, direction.second, table()}, std::nullopt, std::move(*bytes)};
      const auto add_if_wanted = [&](const results::Row& row) {
        if (wants_entrance(query_, row.segment, row.from) && wants_flow(query_, row.flow.value_or(FlowKey{}))) {
          answer_.rows.push_back(row);
        }
      };
      SOJOURN_TRY(results::for_each_row(sheet, labels_, add_if_wanted, query_.by_dscp));
    }
    return {};
  }

  Result<> add_evidence(const History& history, int64_t height) {
    const auto block = reader_.block_at(history, height);
    SOJOURN_TRY(block);
    auto evidence = results::evidence_of(*block, [&](const results::SheetName& name) {
      return name.table == table() && period().contains(name.time) &&
             wants_direction(query_, name.src_site, name.dst_site);
    });
    SOJOURN_TRY(evidence);
    cost_ += block->body.size();
    ByteWriter encoded;
    put(encoded, *evidence);
    shown_bytes_ += encoded.view().size();
    answer_.evidence.push_back(std::move(*evidence));
    return {};
  }

  Reader& reader_;
  const Query& query_;
  Answer& answer_;
  results::Labels labels_;
  uint64_t cost_ = 0;
  uint64_t shown_bytes_ = 0;
};

std::optional<int64_t> height_in(const std::optional<results::Heights>& heights, Shard shard) {
  if (!heights || !heights->contains(shard)) return std::nullopt;
  return static_cast<int64_t>(std::min<uint64_t>(results::height_at(heights->at(shard)), greatest_height));
}

/// It has no mark if the block is not held.
uint64_t place_at(Reader& reader, const History& history, int64_t height) {
  const auto plain = static_cast<uint64_t>(height);
  if (!history.blocks().contains(height)) return plain;
  return reader.hash_at(history, height).map(std::bind_front(results::place_of, plain)).value_or(plain);
}

/// Evidence need not run on to the tip, which may be a day of blocks away. But a hole within it is sound only on the
/// word of a later block.
int64_t end_of_evidence(Reader& reader, const History& history, Range heights) {
  const RangeSet held = history.blocks();
  const auto lists_its_holes = [&](int64_t height) {
    const int64_t shown = (held & Range{1, height + 1}).hull().end - 1;
    RangeSet unlisted = history.lost() & Range{heights.begin, shown};
    if (unlisted.empty()) return true;
    const auto final = reader.block_at(history, shown).and_then([](const Block& block) {
      return FinalRanges::decode(block.header.final_ranges.view());
    });
    if (!final) return false;
    for (const WriteOff& write_off : final->write_offs) unlisted -= write_off.hole.heights;
    return unlisted.empty();
  };
  if (heights.empty() || lists_its_holes(heights.end - 1)) return heights.end - 1;
  int64_t sound = history.height();
  for (int64_t unsound = heights.end - 1; unsound + 1 < sound;) {
    const int64_t middle = std::midpoint(unsound, sound);
    (lists_its_holes(middle) ? sound : unsound) = middle;
  }
  return sound;
}

/// Whoever had reached a height that was skipped has not had the blocks that took the place of its own below it.
bool is_beyond_a_fork(Reader& reader, const History& history, int64_t height) {
  return std::ranges::any_of(history.write_offs(), [&](const WriteOff& write_off) {
    const Range heights = write_off.hole.heights;
    if (!heights.contains(height) || !history.blocks().contains(heights.end)) return false;
    const auto bridge = reader.block_at(history, heights.end);
    return bridge && (bridge->header.parent == skip_after_a_fork || bridge->header.parent == former_cluster);
  });
}

bool is_of_another_chain(Reader& reader, const History& history, uint64_t place) {
  const uint64_t height = results::height_at(place);
  if (place == height) return false;
  const uint64_t own = place_at(reader, history, static_cast<int64_t>(height));
  return own != height ? own != place : is_beyond_a_fork(reader, history, static_cast<int64_t>(height));
}

}  // namespace

Result<Answer> follow_blocks(Reader& reader, const Query& query, std::span<const HistoryPtr> histories) {
  Answer answer;
  Follower follower(reader, query, answer);
  std::vector<int64_t> done;
  std::vector<int64_t> lasts;
  std::vector<size_t> turns;
  for (const HistoryPtr& history : histories) {
    const auto given = height_in(query.after, history->shard);
    const Range heights =
        given && !query.evidence ? Range{} : follower.heights_with(*history, {query.start, query.end});
    turns.push_back(done.size());
    done.push_back(given.value_or(heights.empty() ? history->height() : heights.begin - 1));
    const int64_t last = query.evidence ? end_of_evidence(reader, *history, heights) : history->height();
    lasts.push_back(std::min(last, height_in(query.through, history->shard).value_or(last)));
    if (given && is_of_another_chain(reader, *history, query.after->at(history->shard))) {
      answer.unavailable.push_back(results::foreign_cursor());
      lasts.back() = *given;
    }
  }
  const std::vector<int64_t> done_before = done;
  // The shards take turns, so that a busy one cannot hold the others back. A page may end within the first round.
  std::ranges::stable_sort(turns, std::greater(), [&](size_t index) { return lasts[index] - done[index]; });
  while (!turns.empty() && !follower.is_full()) {
    std::vector<size_t> again;
    for (const size_t index : turns) {
      if (follower.is_full()) break;
      const auto moved = follower.step(*histories[index], done[index], lasts[index]);
      SOJOURN_TRY(moved);
      if (*moved) again.push_back(index);
    }
    turns = std::move(again);
  }
  for (size_t index = 0; index < histories.size(); ++index) {
    follower.name_rests(*histories[index], {done_before[index] + 1, done[index] + 1});
    const Shard shard = histories[index]->shard;
    answer.heights[shard] = height_in(query.after, shard) == done[index]
                                ? query.after->at(shard)
                                : place_at(reader, *histories[index], done[index]);
  }
  return answer;
}

}  // namespace sojourn::store
