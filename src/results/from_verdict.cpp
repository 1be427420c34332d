// Sheets from a verdict. A verdict lists tallies entry by entry, and a sheet lists them flow by flow.
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/prefetch.h"
#include "results/sheets/sheet_writer.h"

namespace sojourn::results {
namespace {

std::span<const int32_t> delays_of(const match::Entry& entry, const match::Tally& tally) {
  return std::span(entry.delays_us).subspan(tally.first_delay, tally.timed);
}

struct Column {
  const match::Entry* entry = nullptr;
  boost::container::small_vector<uint32_t, 8> kinds;  ///< Beside the entry's circumstances.

  [[nodiscard]] Measured row_of(const match::Tally& tally) const {
    return {kinds[tally.circumstances], &tally.counts, delays_of(*entry, tally)};
  }
};

std::vector<uint32_t> in_order(const std::vector<FlowKey>& flows, std::span<const uint32_t> only) {
  struct Ranked {
    uint64_t start = 0;
    uint32_t flow = 0;
  };
  std::vector<Ranked> ranked(only.empty() ? flows.size() : only.size());
  for (uint32_t at = 0; at < ranked.size(); ++at) {
    const uint32_t flow = only.empty() ? at : only[at];
    ranked[at] = {coarse_rank(flows[flow]), flow};
  }
  boost::sort::pdqsort_branchless(ranked.begin(), ranked.end(),
                                  [](const Ranked& a, const Ranked& b) { return a.start < b.start; });
  std::vector<uint32_t> order(ranked.size());
  for (size_t begin = 0, at = 0; at < ranked.size(); ++at) {
    order[at] = ranked[at].flow;
    if (at + 1 < ranked.size() && ranked[at + 1].start == ranked[at].start) continue;
    const auto tied = std::span(order).first(at + 1).subspan(std::exchange(begin, at + 1));
    if (tied.size() > 1)
      boost::sort::pdqsort(tied.begin(), tied.end(), [&](auto a, auto b) { return flows[a] < flows[b]; });
  }
  return order;
}

void write_flows(const match::Verdict& verdict, std::span<const uint32_t> only, std::span<const Column> columns,
                 SheetWriter& writer) {
  const std::vector<uint32_t> order = in_order(verdict.flows, only);
  // Each flow's tallies are listed together, in order of column, so that no flow looks at a column that it is not in.
  struct Cell {
    const Column* column;
    const match::Tally* tally;
  };
  std::vector<uint32_t> counts(verdict.flows.size());
  for (const Column& column : columns) {
    for (const match::Tally& tally : column.entry->flows) ++counts[tally.flow];
  }
  constexpr uint32_t unwanted = UINT32_MAX;
  std::vector<uint32_t> next(verdict.flows.size(), unwanted);
  uint32_t size = 0;
  for (const uint32_t flow : order) next[flow] = std::exchange(size, size + counts[flow]);
  std::vector<Cell> cells(size);
  for (const Column& column : columns) {
    for (const match::Tally& tally : column.entry->flows) {
      if (next[tally.flow] != unwanted) cells[next[tally.flow]++] = {&column, &tally};
    }
  }

  // A verdict has left the cache by the time that it is settled, and flows are visited out of their stored order.
  constexpr size_t ahead = 16;
  std::vector<Measured> rows(columns.size());
  for (size_t at = 0, place = 0; place < order.size(); ++place) {
    prefetch_line(&verdict.flows[order[std::min(place + ahead, order.size() - 1)]].dst);
    const std::span own = std::span(rows).first(counts[order[place]]);
    for (Measured& row : own) {
      if (at + 2 * ahead < size) {
        prefetch_line(cells[at + 2 * ahead].tally);
        const auto [column, tally] = cells[at + ahead];
        prefetch_line(column->entry->delays_us.data() + tally->first_delay);
      }
      row = cells[at].column->row_of(*cells[at].tally);
      ++at;
    }
    writer.add(verdict.flows[order[place]], own);
  }
}

}  // namespace

void write_sheets(const match::Verdict& verdict, RowKind kind,
                  const std::function<bool(const match::SegmentVerdict&)>& wanted, SheetWriter& writer,
                  std::span<const uint32_t> only_flows) {
  const auto has_rows = [&](const match::SegmentVerdict& one) { return !one.entries.empty() && wanted(one); };
  if (std::ranges::none_of(verdict.segments, has_rows)) return;
  writer.begin({verdict.time, verdict.src_site, verdict.dst_site}, kind);
  boost::container::small_vector<Column, 16> columns;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if (!wanted(segment)) continue;
    for (const match::Entry& entry : segment.entries) {
      if (kind == RowKind::flow && entry.rowless) continue;
      Column& column = columns.emplace_back(Column{&entry});
      for (const Terms& terms : writer.summariser().terms_of(verdict, segment.segment, entry))
        column.kinds.push_back(writer.kind_of(terms));
    }
  }
  if (columns.empty()) return;

  if (kind == RowKind::flow) {
    write_flows(verdict, only_flows, {columns.data(), columns.size()}, writer);
  } else {
    boost::container::small_vector<Measured, 16> rows;
    for (const Column& column : columns) rows.emplace_back(column.row_of(column.entry->path)).path = column.entry;
    writer.add({}, std::span<const Measured>(rows.data(), rows.size()));
  }
  writer.finish();
}

}  // namespace sojourn::results
