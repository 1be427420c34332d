// A verdict's rows, without the detour through a sheet.
#include "results/delay_stats.h"
#include "results/figures.h"

namespace sojourn::results {
namespace {

/// A row for each of an entry's circumstances, in which only the flow and the numbers change from tally to tally.
struct Blank {
  Row row;
  Delay delay;  ///< Those of a row with one packet, for their bounds.
  Variation variation;
};

void fill(Blank& blank, const match::Tally& tally, const DelayStats& stats) {
  Row& row = blank.row;
  row.delivered = tally.counts.delivered;
  row.lost = tally.counts.lost;
  row.unknown = tally.counts.unknown;
  row.pending = tally.counts.pending;
  row.duplicates = tally.counts.duplicates;
  row.extras = extras_of(tally.counts);
  if (tally.timed == 0) {
    row.delay.reset();
    row.variation.reset();
    return;
  }
  Delay& delay = row.delay ? *row.delay : row.delay.emplace(blank.delay);
  Variation& variation = row.variation ? *row.variation : row.variation.emplace(blank.variation);
  const double min = stats.min;
  const double p50 = stats.p50;
  const double p99 = stats.p99;
  const double max = stats.max;
  delay.count = tally.timed;
  variation.p50 = p50 - min;
  variation.p99 = p99 - min;
  variation.max = max - min;
  if (!delay.error_bound) return;
  delay.min = min;
  delay.mean = static_cast<double>(stats.mean_tenths) / 10;
  delay.p50 = p50;
  delay.p99 = p99;
  delay.max = max;
}

}  // namespace

void for_each_row(const match::Verdict& verdict, RowKind kind, State state, const RowVisitor& visit, size_t skipped,
                  size_t most) {
  Labels labels;
  Summariser summariser(labels);
  std::vector<Blank> blanks;
  DelayStatistician statistician;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    for (const match::Entry& entry : segment.entries) {
      auto tallies = kind == RowKind::path ? std::span(&entry.path, 1) : std::span(entry.flows);
      const size_t first = std::min(skipped, tallies.size());
      tallies = tallies.subspan(first, std::min(most, tallies.size() - first));
      skipped -= first;
      most -= tallies.size();
      if (tallies.empty() || entry.rowless) continue;
      for (size_t index = 0; const Terms& terms : summariser.terms_of(verdict, segment.segment, entry)) {
        if (blanks.size() == index) {
          blanks.push_back(
              {{.time = verdict.time, .state = state, .src_site = verdict.src_site, .dst_site = verdict.dst_site}});
        }
        Blank& blank = blanks[index++];
        fill_row(blank.row, summariser.summarise({}, std::array{0}, terms, kind), labels);
        blank.row.time_error_ms = entry.time_error_ms;
        blank.delay = blank.row.delay.value();
        blank.variation = blank.row.variation.value();
        if (kind == RowKind::path) blank.row.traffic = entry.traffic;
        if (kind == RowKind::flow) blank.row.flow.emplace();
        if (state == State::provisional) blank.row.waiting_for = segment.waiting_for;
      }
      const DelayStats* stats = statistician.stats_of(tallies, entry.delays_us).data();
      Blank* const ready = blanks.data();
      const FlowKey* const flows = kind == RowKind::flow ? verdict.flows.data() : nullptr;
      for (const match::Tally& tally : tallies) {
        Blank& blank = ready[tally.circumstances];
        fill(blank, tally, *stats++);
        if (flows != nullptr) *blank.row.flow = flows[tally.flow];
        visit(blank.row);
      }
    }
  }
}

}  // namespace sojourn::results
