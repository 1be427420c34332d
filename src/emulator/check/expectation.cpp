#include "emulator/check/expectation.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sojourn::emulator {
namespace {

/// Covers only the arithmetic here. A row's own rounding has to fit inside its bound.
constexpr double slack_us = 0.002;

struct Interval {
  double low;
  double high;

  [[nodiscard]] bool is_near(double figure, double bound) const {
    return low - bound - slack_us <= figure && figure <= high + bound + slack_us;
  }
};

/// The figures that some `count` of the true delays could give. If they are all of them, each interval is a point.
class Subsets {
 public:
  Subsets(std::span<const double> sorted, size_t count) : sorted_(sorted), count_(count) {}

  /// From 1.
  [[nodiscard]] Interval at_rank(size_t rank) const {
    return {sorted_[rank - 1], sorted_[rank - 1 + sorted_.size() - count_]};
  }
  [[nodiscard]] Interval percentile(size_t percent) const { return at_rank((count_ * percent + 99) / 100); }
  [[nodiscard]] Interval mean() const { return {mean_of(sorted_.first(count_)), mean_of(sorted_.last(count_))}; }
  [[nodiscard]] Interval variation(size_t percent) const {
    return {std::max(0.0, percentile(percent).low - at_rank(1).high), percentile(percent).high - at_rank(1).low};
  }

 private:
  [[nodiscard]] double mean_of(std::span<const double> part) const {
    return std::reduce(part.begin(), part.end()) / static_cast<double>(count_);
  }

  std::span<const double> sorted_;
  size_t count_;
};

uint64_t excess(uint64_t count, uint64_t over) { return count - std::min(count, over); }

}  // namespace

void Claim::add(const results::Row& row) {
  delivered += row.delivered;
  lost += row.lost;
  undecided += row.unknown + row.pending;
  duplicates += row.duplicates;
  repeats += row.extras.repeats;
}

void Expectation::count(const Passage& passage, bool sure) {
  if (passage.is_spare) {
    spare_frames_ += 1 + passage.near_copies;
    return;
  }
  ++(passage.expired ? expired_ : passage.delivered ? possible_delivered_ : possible_lost_);
  if (sure && !passage.expired) ++(passage.delivered ? sure_delivered_ : sure_lost_);
  seeming_lost_ += passage.seems_lost ? 1 : 0;
  identical_ += passage.identical ? 1 : 0;
  wayless_ += passage.is_wayless && !passage.identical && !passage.expired ? 1 : 0;
  near_copies_ += passage.near_copies;
  far_copies_ += passage.far_copies;
  measurable_ += sure && passage.measurable ? 1 : 0;
  measurable_lost_ += sure && passage.measurable && !passage.delivered ? 1 : 0;
  moot_copies_ += passage.identical || passage.copies_are_moot ? passage.near_copies : 0;
  witnessed_ = witnessed_ || passage.witnessed;
}

void Expectation::add(const Passage& passage, bool sure) {
  count(passage, sure);
  if (passage.is_spare) return;
  if (passage.delay) delays_us_.push_back(in_seconds(*passage.delay) * 1e6);
  if ((!passage.delivered && !passage.expired) || passage.seems_lost)
    halvings_of_losses_.push_back(passage.halvings_survived);
}

std::optional<Fault> Expectation::judge_thinned_loss(const results::Row& row) const {
  const auto is_kept = [&](uint8_t halvings) { return halvings >= std::countr_zero(row.one_in); };
  if (std::cmp_greater(row.lost, std::ranges::count_if(halvings_of_losses_, is_kept))) return Fault::false_loss;
  return {};
}

std::optional<Fault> Expectation::judge_counts(const Claim& claim, bool may_fall_short) const {
  const uint64_t possible = possible_delivered_ + possible_lost_;
  if (claim.sent() + claim.repeats > 0 && possible + expired_ + spare_frames_ == 0) return Fault::extra_row;
  if (claim.lost > possible_lost_ + seeming_lost_) return Fault::false_loss;
  // A copy that cannot be told from a second packet is a repeat, and never in `sent`.
  if (claim.delivered + claim.lost > possible || claim.sent() > possible + expired_ ||
      claim.sent() + claim.repeats > possible + expired_ + near_copies_ + spare_frames_)
    return Fault::double_count;
  if (claim.delivered > possible_delivered_) return Fault::missed_loss;
  if (claim.duplicates > near_copies_ + far_copies_) return Fault::false_duplicates;
  if (may_fall_short) return {};
  const uint64_t most = claim.sent() + claim.repeats;
  if (most < sure_delivered_ + sure_lost_) return most == 0 ? Fault::missing_row : Fault::short_count;
  if (most - claim.delivered < sure_lost_) return Fault::missed_loss;
  if (most - claim.lost + seeming_lost_ < sure_delivered_) return Fault::false_loss;
  return {};
}

std::optional<Fault> Expectation::judge_delays(const results::Row& row) {
  if (!row.delay) return {};
  const results::Delay& delay = *row.delay;
  if (delay.count == 0 || delay.count > std::min<uint64_t>(delays_us_.size(), row.delivered))
    return Fault::delay_outside_bound;
  std::ranges::sort(delays_us_);
  const Subsets truth({delays_us_.data(), delays_us_.size()}, delay.count);
  if (const auto bound = delay.error_bound) {
    const bool inside = truth.at_rank(1).is_near(delay.min, *bound) && truth.mean().is_near(delay.mean, *bound) &&
                        truth.percentile(50).is_near(delay.p50, *bound) &&
                        truth.percentile(99).is_near(delay.p99, *bound) &&
                        truth.at_rank(delay.count).is_near(delay.max, *bound);
    if (!inside) return Fault::delay_outside_bound;
  }
  const auto& variation = row.variation;
  const bool inside = variation && truth.variation(50).is_near(variation->p50, variation->error_bound) &&
                      truth.variation(99).is_near(variation->p99, variation->error_bound);
  return inside ? std::nullopt : std::optional(Fault::variation_outside_bound);
}

uint64_t Expectation::left_out(const Claim& claim) const { return excess(sure_delivered_ + sure_lost_, claim.sent()); }

uint64_t Expectation::distinct_undecided(const Claim& claim, uint64_t passed_over) const {
  return excess(claim.undecided + left_out(claim) - passed_over, identical_ + expired_ + wayless_);
}

Dues Expectation::dues(const Claim& claim) const {
  return {.packets = measurable_,
          .undecided = excess(measurable_, claim.delivered + claim.lost),
          .losses = measurable_lost_,
          .hidden_losses = excess(measurable_lost_, claim.lost),
          .copies = near_copies_ - moot_copies_,
          .doubted_copies = excess(claim.sent() + claim.repeats,
                                   possible_delivered_ + possible_lost_ + expired_ + moot_copies_ + spare_frames_)};
}

Dues Expectation::dues_of_sample(const Claim& claim) const {
  const uint64_t owed = excess(claim.sent(), possible_delivered_ + possible_lost_ + expired_ - measurable_);
  return {.packets = owed, .undecided = excess(owed, claim.delivered + claim.lost)};
}

void Evenness::count(const Passage& passage) {
  if (passage.is_spare) return;
  ++packets_;
  lost_ += !passage.delivered || passage.seems_lost ? 1 : 0;
  owed_lost_ += !passage.delivered && passage.measurable && !passage.same_hash && !passage.expired ? 1 : 0;
  bunched_ += passage.same_hash ? 1 : 0;
  const bool may_be_a_repeat = passage.identical || passage.same_hash || passage.has_several_ways;
  optional_ += may_be_a_repeat || passage.may_be_absent || passage.expired ? 1 : 0;
}

void Evenness::add(const results::Row& row) {
  const double weight = row.one_in;
  allow_for(row.one_in);
  for (const auto& [sum, samples] : {std::pair(&sent_rows_, row.sent()), std::pair(&lost_rows_, row.lost),
                                     std::pair(&undelivered_rows_, row.sent() - row.delivered)}) {
    sum->estimate += static_cast<double>(samples) * weight;
    sum->variance += static_cast<double>(samples) * weight * (weight - 1);
  }
}

std::string Evenness::flaw() const {
  constexpr double deviations = 7;
  const auto chance = [&](const Sum& sum) { return deviations * std::sqrt(sum.variance) + 3 * deviations * heaviest_; };
  if (sent_rows_.estimate + chance(sent_rows_) < packets_ - optional_ ||
      sent_rows_.estimate - chance(sent_rows_) > packets_ + bunched_ * (heaviest_ - 1))
    return fmt::format("{} packets were sent, and its rows stand for {}", packets_, sent_rows_.estimate);
  if (lost_rows_.estimate - chance(lost_rows_) > lost_ + std::min(lost_, bunched_) * (heaviest_ - 1))
    return fmt::format("{} packets were lost, and its rows stand for {}", lost_, lost_rows_.estimate);
  if (undelivered_rows_.estimate + chance(undelivered_rows_) < owed_lost_)
    return fmt::format("{} packets were lost, and its rows leave room for {}", owed_lost_, undelivered_rows_.estimate);
  return "";
}

std::string Expectation::describe() const {
  const auto range = [](uint64_t least, uint64_t most) {
    return least == most ? fmt::format("{}", least) : fmt::format("{} to {}", least, most);
  };
  std::string text = fmt::format("truly {} delivered, {} lost, {} identical, {}+{} copies",
                                 range(sure_delivered_, possible_delivered_), range(sure_lost_, possible_lost_),
                                 identical_, near_copies_, far_copies_);
  if (expired_ > 0) text += fmt::format(", {} expired", expired_);
  if (spare_frames_ > 0) text += fmt::format(", {} frames that may be repeats", spare_frames_);
  if (delays_us_.empty()) return text;
  const auto [least, most] = std::ranges::minmax(delays_us_);
  return text + fmt::format(", {} delays of {:.1f} to {:.1f} us", delays_us_.size(), least, most);
}

}  // namespace sojourn::emulator
