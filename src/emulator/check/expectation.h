// What one row may say. A packet is `sure` to be in the row, or else it may be: at a second's edge under a clock that
// is not declared, or where two taps of a stage saw it. With only sure packets, every comparison is exact.
#pragma once

#include <boost/container/small_vector.hpp>

#include "emulator/check/score.h"
#include "emulator/check/truth.h"

namespace sojourn::emulator {

struct Claim {
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t undecided = 0;
  uint64_t duplicates = 0;
  uint64_t repeats = 0;

  [[nodiscard]] uint64_t sent() const { return delivered + lost + undecided; }
  void add(const results::Row& row);
};

class Expectation {
 public:
  void count(const Passage& passage, bool sure);
  /// Also keeps its delay, and the rates that would show its loss.
  void add(const Passage& passage, bool sure);

  /// `may_fall_short` is for a row whose own probe withheld records and says so, or that sampled less.
  [[nodiscard]] std::optional<Fault> judge_counts(const Claim& claim, bool may_fall_short) const;
  /// Under automatic rates, a row may have only the losses that its own rate keeps.
  [[nodiscard]] std::optional<Fault> judge_thinned_loss(const results::Row& row) const;
  [[nodiscard]] std::optional<Fault> judge_delays(const results::Row& row);

  /// Packets with no twin that the claim leaves undecided or leaves out, beyond `passed_over`. Twins are taken to be
  /// those first, and so are the packets of a group whose way only `fed_by` or the circuits could show.
  [[nodiscard]] uint64_t distinct_undecided(const Claim& claim, uint64_t passed_over) const;
  [[nodiscard]] uint64_t left_out(const Claim& claim) const;
  /// Packets that are owed no fate are taken to be the undecided ones first.
  [[nodiscard]] Dues dues(const Claim& claim) const;
  /// For a row that holds only some of the packets, and does not say which.
  [[nodiscard]] Dues dues_of_sample(const Claim& claim) const;
  [[nodiscard]] bool has_sure_delivery() const { return sure_delivered_ > 0; }
  /// Whether any probe that was not absent saw one of the packets.
  [[nodiscard]] bool is_witnessed() const { return witnessed_; }
  [[nodiscard]] std::string describe() const;

 private:
  uint64_t sure_delivered_ = 0;
  uint64_t sure_lost_ = 0;
  uint64_t possible_delivered_ = 0;
  uint64_t possible_lost_ = 0;
  uint64_t seeming_lost_ = 0;
  uint64_t expired_ = 0;
  uint64_t identical_ = 0;
  uint64_t wayless_ = 0;
  uint64_t near_copies_ = 0;
  uint64_t far_copies_ = 0;
  uint64_t measurable_ = 0;
  uint64_t measurable_lost_ = 0;
  uint64_t moot_copies_ = 0;
  uint64_t spare_frames_ = 0;
  bool witnessed_ = false;
  boost::container::small_vector<double, 2> delays_us_;
  std::vector<uint8_t> halvings_of_losses_;
};

/// Tells whether a path's rows, each weighed by its rate, estimate its true counts as an even sample would.
class Evenness {
 public:
  void count(const Passage& passage);
  void add(const results::Row& row);
  /// A rate that rows with no sample would have had.
  void allow_for(uint32_t one_in) { heaviest_ = std::max<double>(heaviest_, one_in); }
  /// Empty if they do.
  [[nodiscard]] std::string flaw() const;

 private:
  struct Sum {
    double estimate = 0;
    double variance = 0;
  };

  double packets_ = 0;
  double lost_ = 0;
  double owed_lost_ = 0;
  double bunched_ = 0;   // Packets that share their hash with others, and are kept all together or not at all.
  double optional_ = 0;  // Those, and the others that `sent` may rightly lack.
  double heaviest_ = 1;
  Sum sent_rows_;
  Sum lost_rows_;
  Sum undelivered_rows_;
};

}  // namespace sojourn::emulator
