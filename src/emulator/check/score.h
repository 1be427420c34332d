// The measures of a run: wrong answers, and how much of each path was decided.
#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace sojourn::emulator {

// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Fault, uint8_t,
    false_loss,
    missed_loss,
    double_count,
    short_count,
    false_duplicates,
    missing_row,
    extra_row,
    delay_outside_bound,
    variation_outside_bound,
    good_clocks_degraded,
    unknown_without_cause,
    false_cause,
    rows_disagree,
    uneven_sample,
    not_final,
    final_changed,
    loss_taken_back)
// clang-format on

/// What a right answer owes a path, and how much of it the rows did not give. A packet is owed a fate if it has no
/// identical twin, its taps were healthy, and nothing rewrote it.
struct Dues {
  uint64_t packets = 0;
  uint64_t undecided = 0;
  uint64_t losses = 0;
  uint64_t hidden_losses = 0;
  uint64_t copies = 0;
  uint64_t doubted_copies = 0;  ///< Left as repeats. One in `sent` is a wrong answer.

  Dues& operator+=(const Dues& other);
  /// Empty if 99.9% of the packets were decided, 99% of the losses found and 99% of the copies told as such.
  [[nodiscard]] std::string shortfall() const;
};

/// A packet counts once for each segment that it enters. With automatic rates, `packets` and `distinct` count samples.
struct Score {
  uint64_t path_rows = 0;
  uint64_t flow_rows = 0;
  uint64_t degraded_path_rows = 0;
  /// From path rows, and from the truth about them.
  uint64_t packets = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t timed = 0;
  uint64_t truly_lost = 0;
  /// From flow rows: packets with no identical twin, and those of them that ended neither delivered nor lost.
  uint64_t distinct = 0;
  uint64_t distinct_undecided = 0;
  /// In `wan`, with automatic rates: the seconds in which a flow surely had a packet delivered, and those of them whose
  /// row has a delay.
  uint64_t flow_seconds = 0;
  uint64_t timed_flow_seconds = 0;

  /// A path is one segment of one direction.
  Dues dues;
  uint64_t paths = 0;
  uint64_t short_paths = 0;
  std::vector<std::string> shortfalls;  ///< The first few.

  std::map<Fault, uint64_t> faults;
  std::vector<std::string> examples;  ///< The first few of each fault.

  void report(Fault fault, const std::string& detail);
  void add_path(const std::string& name, const Dues& path);
  Score& operator+=(const Score& other);

  [[nodiscard]] uint64_t wrong() const;
  /// Fails if an answer was wrong, or a path fell short of its dues.
  [[nodiscard]] Result<> outcome() const;
  [[nodiscard]] double decided_share() const;
  [[nodiscard]] double distinct_decided_share() const;
  /// Such as "2 false_loss, 1 missing_row", or "none".
  [[nodiscard]] std::string fault_list() const;
  /// A few lines for a person, examples first.
  [[nodiscard]] std::string summary() const;
};

}  // namespace sojourn::emulator
