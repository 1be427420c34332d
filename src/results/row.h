// A row as users see it (docs/results.md).
#pragma once

#include <functional>

#include "match/verdict.h"

namespace sojourn::results {

using match::Segment;

enum class State : uint8_t { provisional, final };
enum class RowKind : uint8_t { path, flow };

/// In microseconds.
struct Delay {
  uint64_t count = 0;
  double min = 0;
  double mean = 0;
  double p50 = 0;
  double p99 = 0;
  double max = 0;
  std::optional<double> error_bound;  ///< Unset if no bound is finite; the figures then mean nothing.
  batch::Basis basis = batch::Basis::traffic;
  std::optional<double> percentile_error;  ///< Set in rolled-up rows.
};

/// In microseconds.
struct Variation {
  double p50 = 0;
  double p99 = 0;
  double error_bound = 0;
};

/// The second of a rolled-up row that lost the most.
struct WorstSecond {
  Second time = 0;
  uint64_t sent = 0;
  uint64_t lost = 0;
};

struct Row {
  Second time = 0;
  uint32_t seconds = 1;
  State state = State::provisional;
  std::string src_site;
  std::string dst_site;
  Segment segment = Segment::wan;
  std::string from;
  std::vector<std::string> to;
  std::optional<FlowKey> flow;
  uint32_t one_in = 1;
  uint32_t loss_wait_ms = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  uint64_t duplicates = 0;
  std::optional<Delay> delay;
  std::optional<Variation> variation;
  std::vector<match::Cause> unknown_because;
  std::vector<std::string> waiting_for;
  std::optional<WorstSecond> worst_second;

  [[nodiscard]] uint64_t sent() const { return delivered + lost + unknown + pending; }
};

[[nodiscard]] const char* name_of(Segment segment);

/// Visits a verdict's rows of one kind. A row is valid during its visit.
void for_each_row(const match::Verdict& verdict, RowKind kind, State state,
                  const std::function<void(const Row&)>& visit);

}  // namespace sojourn::results
