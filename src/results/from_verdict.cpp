// Rows and sheets from a verdict. A verdict lists tallies entry by entry, and a sheet lists them flow by flow.
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "results/sheet.h"

namespace sojourn::results {
namespace {

struct Column {
  const match::Entry* entry = nullptr;
  std::vector<Terms> terms;
};

constexpr uint32_t no_tally = UINT32_MAX;

/// A verdict has left the cache by the time that it is settled, and flows are visited out of their stored order.
void prefetch(const auto& items) {
  constexpr size_t most_bytes = 64 << 10;
  constexpr size_t line_bytes = 64;
  const auto bytes = std::as_bytes(std::span(items));
  for (size_t at = 0; at < std::min(bytes.size(), most_bytes); at += line_bytes) __builtin_prefetch(&bytes[at]);
}

std::vector<uint32_t> in_order(const std::vector<FlowKey>& flows, std::span<const uint32_t> only) {
  std::vector<uint32_t> order(only.begin(), only.end());
  if (only.empty()) {
    order.resize(flows.size());
    std::iota(order.begin(), order.end(), 0);
  }
  boost::sort::pdqsort(order.begin(), order.end(), [&](uint32_t a, uint32_t b) { return flows[a] < flows[b]; });
  return order;
}

void write_flows(const match::Verdict& verdict, std::span<const uint32_t> only, std::span<const Column> columns,
                 Summariser& summariser, SheetWriter& writer) {
  std::vector<uint32_t> tallies(verdict.flows.size() * columns.size(), no_tally);
  for (size_t column = 0; column < columns.size(); ++column) {
    for (uint32_t index = 0; const match::Tally& tally : columns[column].entry->flows) {
      tallies[tally.flow * columns.size() + column] = index++;
    }
  }
  for (const uint32_t flow : in_order(verdict.flows, only)) {
    for (const uint32_t* index = &tallies[flow * columns.size()]; const Column& column : columns) {
      if (*index != no_tally) {
        const match::Tally& tally = column.entry->flows[*index];
        writer.add(verdict.flows[flow],
                   summariser.summarise(*column.entry, tally, column.terms[tally.circumstances], RowKind::flow));
      }
      ++index;
    }
  }
}

}  // namespace

void for_each_row(const match::Verdict& verdict, RowKind kind, State state, const RowVisitor& visit) {
  Labels labels;
  Summariser summariser(labels);
  // One for each of an entry's circumstances, so that no name is copied for each tally.
  std::vector<Row> rows;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    for (const match::Entry& entry : segment.entries) {
      const std::vector<Terms> terms = summariser.terms_of(verdict, segment.segment, entry);
      if (rows.size() < terms.size())
        rows.resize(terms.size(),
                    {.time = verdict.time, .state = state, .src_site = verdict.src_site, .dst_site = verdict.dst_site});
      for (size_t i = 0; i < terms.size(); ++i) {
        fill_names(rows[i], terms[i].label, labels);
        if (state == State::provisional) rows[i].waiting_for = segment.waiting_for;
      }
      for (const match::Tally& tally : kind == RowKind::path ? std::span(&entry.path, 1) : std::span(entry.flows)) {
        Row& row = rows[tally.circumstances];
        fill_numbers(row, summariser.summarise(entry, tally, terms[tally.circumstances], kind));
        if (kind == RowKind::flow) row.flow = verdict.flows[tally.flow];
        visit(row);
      }
    }
  }
}

void write_sheets(const match::Verdict& verdict, RowKind kind,
                  const std::function<bool(const match::SegmentVerdict&)>& wanted, Labels& labels,
                  std::vector<Sheet>& out, std::span<const uint32_t> only_flows) {
  Summariser summariser(labels);
  std::vector<Column> columns;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if (!wanted(segment)) continue;
    for (const match::Entry& entry : segment.entries) {
      if (only_flows.empty()) prefetch(entry.delays_us);
      if (kind == RowKind::flow) prefetch(entry.flows);
      columns.push_back({&entry, summariser.terms_of(verdict, segment.segment, entry)});
    }
  }
  if (columns.empty()) return;

  SheetWriter writer({verdict.time, verdict.src_site, verdict.dst_site}, kind, labels, out);
  if (kind == RowKind::flow) {
    write_flows(verdict, only_flows, columns, summariser, writer);
  } else {
    for (const Column& column : columns) {
      const match::Tally& path = column.entry->path;
      writer.add({}, summariser.summarise(*column.entry, path, column.terms[path.circumstances], kind));
    }
  }
  writer.finish();
}

}  // namespace sojourn::results
