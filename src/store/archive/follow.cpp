// Reads by height, not by time: a reader who keeps its heights gets every final row once, however late it became final.
#include "store/archive/scan.h"

namespace sojourn::store {
namespace {

using results::Answer;
using results::Query;

/// An answer ends at this cost, even if it is short.
constexpr uint64_t row_budget = uint64_t{64} << 20;
constexpr uint64_t evidence_budget = uint64_t{8} << 20;

bool overlap(Range a, Range b) { return std::max(a.begin, b.begin) < std::min(a.end, b.end); }

class Follower {
 public:
  Follower(Reader& reader, const Query& query, Answer& answer) : reader_(reader), query_(query), answer_(answer) {}

  [[nodiscard]] bool is_full() const {
    return query_.evidence
               ? answer_.evidence.size() >= query_.limit || shown_bytes_ > evidence_budget || cost_ > 8 * row_budget
               : answer_.rows.size() >= query_.limit || cost_ > row_budget;
  }

  /// The last height to skip, for a shard that the reader has not listed.
  [[nodiscard]] int64_t start_in(const History& history) {
    const Range period{query_.start, std::numeric_limits<Second>::max()};
    int64_t first = history.height() + 1;
    if (const RangeSet holes = history.lacking(Tier::seconds); !holes.empty() && may_be_final_since_start(history))
      first = holes.hull().begin;
    if (history.shelves->expired[index_of(Tier::seconds)].times.overlaps(period)) return 0;
    for (const auto& [height, pack] : history.shelves->packs[index_of(Tier::seconds)]) {
      if (overlap(pack->times, period)) first = std::min(first, height);
    }
    for (const auto& [height, page] : history.pages) {
      for (const auto& block : page->blocks) {
        if (overlap(block->times, period)) first = std::min(first, block->place.height);
      }
    }
    return first - 1;
  }

  /// Moves `done` on by a block or more, but not past `last`. False if it can go no further.
  Result<bool> step(const History& history, int64_t& done, int64_t last) {
    if (done >= last) return false;
    const int64_t height = done + 1;
    const Expired& expired = history.shelves->expired[index_of(Tier::seconds)];
    if (expired.heights.contains(height)) {
      if (expired.times.overlaps(period()))
        answer_.unavailable.emplace_back("seconds past their retention have expired");
      done = std::min(last, (expired.heights & Range{height, last + 1}).begin()->end - 1);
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
      SOJOURN_TRY(add_rows(page, page->find(height)->listings[index_of(table())], height));
    } else if (overlap(pack->times, period())) {
      const auto listing = reader_.listing(pack, table());
      SOJOURN_TRY(listing);
      SOJOURN_TRY(add_rows(pack, **listing, height));
    } else {
      done = std::min(last, pack->heights.end - 1);
    }
    return true;
  }

 private:
  [[nodiscard]] Table table() const { return results::table_of(query_.kind); }
  [[nodiscard]] Range period() const { return {query_.start, query_.end}; }
  [[nodiscard]] bool may_be_final_since_start(const History& history) const {
    return history.tip->final_ranges.end() > query_.start;
  }

  Result<> add_rows(const Holder& holder, const Listing& listing, int64_t height) {
    cost_ += listing.entries.size();
    for (const Entry& entry : listing.entries) {
      const Direction& direction = listing.directions[entry.direction];
      if (entry.height != height || !period().contains(entry.time) || !wants_direction(query_, direction)) continue;
      auto bytes = reader_.sheet(holder, entry);
      SOJOURN_TRY(bytes);
      cost_ += entry.size;
      const results::Sheet sheet{
          {entry.time, direction.first, direction.second, table()}, std::nullopt, std::move(*bytes)};
      SOJOURN_TRY(results::for_each_row(sheet, labels_, [&](const results::Row& row) {
        if (wants_entrance(query_, row.segment, row.from) && wants_flow(query_, row.flow.value_or(FlowKey{}))) {
          answer_.rows.push_back(row);
        }
      }));
    }
    return {};
  }

  Result<> add_evidence(const History& history, int64_t height) {
    const auto block = reader_.block_at(history, height);
    SOJOURN_TRY(block);
    auto evidence = results::evidence_of(*block, [&](const results::SheetName& name) {
      return name.table == table() && period().contains(name.time) &&
             wants_direction(query_, {name.src_site, name.dst_site});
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
  return static_cast<int64_t>(std::min<uint64_t>(heights->at(shard), latest_slot));
}

}  // namespace

Result<Answer> follow_blocks(Reader& reader, const Query& query, std::span<const HistoryPtr> histories) {
  Answer answer;
  Follower follower(reader, query, answer);
  std::vector<int64_t> done;
  std::vector<size_t> turns;
  for (const HistoryPtr& history : histories) {
    const auto given = height_in(query.after, history->shard);
    turns.push_back(done.size());
    done.push_back(given ? *given : follower.start_in(*history));
  }
  // The shards take turns, so that a busy one cannot hold the others back.
  while (!turns.empty() && !follower.is_full()) {
    std::vector<size_t> again;
    for (const size_t index : turns) {
      const History& history = *histories[index];
      const int64_t last = std::min(history.height(), height_in(query.through, history.shard).value_or(latest_slot));
      const auto moved = follower.step(history, done[index], last);
      SOJOURN_TRY(moved);
      if (*moved) again.push_back(index);
    }
    turns = std::move(again);
  }
  for (size_t index = 0; index < histories.size(); ++index) answer.heights[histories[index]->shard] = done[index];
  return answer;
}

}  // namespace sojourn::store
