// A reader's question and its answer. No row spans two lanes, so shards answer apart and their answers are merged.
#pragma once

#include <map>

#include "results/block.h"
#include "results/row.h"

namespace sojourn::results {

/// Any order but `time` gives the worst rows first, and has no further pages.
enum class Order : uint8_t { time, loss, delay, variation };

/// For each shard, the height of the last block that a reader has had.
using Heights = std::map<Shard, uint64_t>;

struct Query {
  RowKind kind = RowKind::path;
  Second start = 0;
  Second end = 0;
  /// Seconds a row. Rows start at multiples of it, or cover all of start to end if it is 0.
  uint32_t step = 1;
  std::optional<std::string> src_site;
  std::optional<std::string> dst_site;
  std::optional<Segment> segment;
  std::optional<std::string> from;
  std::optional<State> state;
  std::vector<config::FlowFilter> flows;  ///< A flow must match one of them, if there are any.
  std::optional<uint8_t> dscp;
  Order order = Order::time;
  uint32_t limit = 10'000;
  Bytes cursor;  ///< Empty, or an earlier answer's `next`.
  /// If set, the answer is the final rows of the whole blocks after these heights, until `limit` is passed. A shard
  /// that is not listed starts at its first block with a row at or after `start`.
  std::optional<Heights> after;
};

struct Answer {
  std::vector<Row> rows;
  Bytes next;       ///< Empty on the last page.
  Heights heights;  ///< If the query had `after`: what to send as `after` next.
  std::vector<std::string> unavailable;
};

/// `parts` answer `query` for disjoint sets of shards.
[[nodiscard]] Answer merge(const Query& query, std::vector<Answer> parts);

}  // namespace sojourn::results
