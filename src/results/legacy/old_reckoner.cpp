#include "results/legacy/old_reckoner.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/bits.h"

namespace sojourn::results {
namespace {

constexpr Second minute_length = Minutes::length;

/// A path is busy if at least half of its last 64 seconds, and this many, had samples.
constexpr int least_busy_seconds = 5;
/// A thin path's first seconds can have fewer by luck.
constexpr int surely_busy_seconds = 16;
/// How seldom chance may leave a gap that is taken for a fall to nothing. No gap under 4 s is so rare.
constexpr double chance_of_a_gap = 1e-6;
/// Chance leaves a dead path unsampled for so many of its usual intervals once in 20,000.
constexpr Second old_most_missed_tries = 10;
/// Polls that are further apart say nothing of the time between them.
constexpr Second old_longest_poll = 1200;

/// Seconds with samples, beside a run of failed ones.
struct Scatter {
  static constexpr uint64_t neighbours = 64;  ///< So many to either side of a run are near it.

  uint64_t seconds = 0;
  uint64_t lone = 0;  ///< Those of them that failed, and are in no outage.
};

[[nodiscard]] bool scatter_explains(uint64_t losses, bool has_a_proven_second, Scatter near, Scatter all) {
  // A second that is proof by itself may have lost far more than three, unless the path was thin and lossy just then.
  if (has_a_proven_second && near.lone == 0) return false;
  constexpr double least_chance = 0.01;
  const auto share = [](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  };
  // A short row says little of the path's rate of loss. So that starts from one in three, and where the row has lone
  // losses, each of the run's raises it.
  auto chance = static_cast<double>(all.seconds + 1);
  for (uint64_t loss = 0; loss < losses && chance > least_chance; ++loss) {
    const uint64_t before = all.lone > 0 ? loss : 0;
    chance *= share(all.lone + 1 + before, all.seconds + 3 + before);
  }
  return chance > least_chance ||
         (near.lone > 1 &&
          static_cast<double>(near.seconds) * std::pow(share(near.lone, near.seconds), losses) > least_chance);
}

/// Is shown the seconds that are not silent, in order.
class OldReckoner {
 public:
  explicit OldReckoner(bool sampled) : sampled_(sampled) {}

  [[nodiscard]] const Availability& sum() const { return sum_; }
  [[nodiscard]] const std::vector<Outage>& outages() const { return outages_; }
  [[nodiscard]] const RangeSet& unavailable() const { return unavailable_; }
  [[nodiscard]] std::vector<Outage> shown_outages() const {
    std::vector<Outage> shown;
    for (const Part& part : parts_) {
      const Outage& whole = outages_[part.outage];
      shown.push_back({.begin = part.begin,
                       .end = part.end,
                       .quiet_until = part.end == whole.end ? whole.quiet_until : part.end,
                       .may_be_chance = whole.may_be_chance});
    }
    return shown;
  }
  /// The gaps after a few busy seconds, if the rest of the time shows that the path is thin.
  [[nodiscard]] uint64_t chance_gaps() const { return 3 * place_ < sum_.available ? early_gaps_ : 0; }

  /// `seconds` has a bit for each of the first 64 that had samples. Later ones all had.
  void good(Second begin, Second end, uint64_t seconds) {
    pass_silence(begin);
    remember(seconds, end - begin);
    place_ += end - begin >= 64 ? end - begin : std::popcount(seconds & low_bits(end - begin));
    if (counted_ && begin - outages_.back().end <= longest_silence) outages_.back().quiet_until = begin;
    ailing_ = counted_ = after_unclear_ = false;
    recovered_from_ = lone_places_.size();
    sum_.available += end - begin;
    reached_ = end;
  }

  void unclear(Second time) {
    pass_silence(time);
    after_unclear_ = true;
    ++sum_.unknown;
    reached_ = time + 1;
  }

  void failed(Second time, bool proven) {
    if (!run_ || silence_before(time) > longest_silence) {
      const bool is_apart = ailing_ || after_unclear_ || silence_before(time) > longest_silence || gap_before(time) > 0;
      const Second lead = is_apart ? 0 : silence_before(time);
      const std::optional<Second> carries_on = is_bridged_until(time) ? reached_ : std::nullopt;
      pause_before_run_ = silence_before(time);
      pass_silence(time - lead);
      run_ = {.begin = time, .lead = lead, .first_place = place_, .carries_on = carries_on};
    }
    ++place_;
    run_->has_a_proven_second |= proven;
    run_->proof += proven ? least_proof : 1;
    ailing_ = true;
    reached_ = time + 1;
  }

  /// A second whose unsampled packets arrived is silent too. So it takes several to cast doubt on the silence around.
  void vanished(Second time, bool many) {
    if (ailing_) {
      vanished_seconds_ = last_vanished_ >= reached_ ? vanished_seconds_ + 1 : 1;
      if (silence_before(time) <= longest_silence || is_still_vanishing(time)) last_vanished_ = time;
      return;
    }
    if (!doubt_ || doubt_->last < reached_ || time - doubt_->last > longest_silence) doubt_ = {.begin = time};
    doubt_->last = time;
    doubt_->packets += many ? least_proof : 1;
    if (doubt_->packets < least_proof) return void(++lone_doubts_);
    lone_doubts_ -= doubt_->packets - (many ? least_proof : 1);
    pass_silence(doubt_->begin);
    sum_.suspect += time + 1 - doubt_->begin;
    ailing_ = true;
    reached_ = time + 1;
  }

  void finish(Second end) {
    if (ailing_) pass_silence(end);
    sum_.suspect += lone_doubts_;
    sum_.available -= std::min(sum_.available, lone_doubts_);
    sum_.outages = outages_.size();
    for (size_t index = 0; index < outages_.size(); ++index)
      outages_[index].may_be_chance = may_be_chance(proofs_[index]);
  }

 private:
  /// Failed seconds with only silence between them.
  struct Run {
    Second begin = 0;
    Second lead = 0;  ///< The silence since the last good second.
    uint64_t proof = 0;
    uint64_t first_place = 0;
    bool has_a_proven_second = false;
    std::optional<Second> carries_on;  ///< Where the silence before it began, if that is bridged.
  };

  /// Runs of one outage that carry each other on, or are not much further apart than their own failed seconds.
  struct Part {
    size_t outage = 0;
    Second begin = 0;
    Second end = 0;
    Second failed = 0;
  };

  [[nodiscard]] bool is_still_vanishing(Second time) const {
    return last_vanished_ && last_vanished_ >= reached_ && time - *last_vanished_ <= longest_silence;
  }

  /// Whether unsampled packets vanished throughout the silence, or it is the path's pause between two polls.
  [[nodiscard]] bool is_bridged_until(Second time) const {
    const auto [shorter, longer] = std::minmax({silence_before(time), pause_before_run_});
    // A thin path that works and has slight loss makes some vanish too.
    const bool is_dense = vanished_seconds_ * vanishing_span >= silence_before(time);
    return (is_still_vanishing(time) && is_dense) || (longer <= 2 * shorter && longer <= old_longest_poll);
  }

  void add_part(const Run& run, bool is_proven) {
    const Part part{outages_.size() - 1, run.begin, outages_.back().end, static_cast<Second>(place_ - run.first_place)};
    Part* const last = !parts_.empty() && parts_.back().outage == part.outage ? &parts_.back() : nullptr;
    if (last != nullptr && (run.carries_on == last->end || (part.begin - last->end) * last->failed <=
                                                               old_most_missed_tries * (last->end - last->begin))) {
      *last = {part.outage, last->begin, part.end, last->failed + part.failed};
    } else if (is_proven) {
      parts_.push_back(part);
    }
  }

  /// Of an outage. A place counts the seconds with samples before it.
  struct Proof {
    uint64_t first_place = 0;
    uint64_t last_place = 0;
    uint64_t losses = 0;
    bool has_a_proven_second = false;
  };

  [[nodiscard]] bool may_be_chance(const Proof& proof) const {
    const auto among = [&](uint64_t first, uint64_t last) {
      return Scatter{last - first - (proof.last_place - proof.first_place),
                     static_cast<uint64_t>(std::ranges::upper_bound(lone_places_, last) -
                                           std::ranges::lower_bound(lone_places_, first))};
    };
    const Scatter near = among(proof.first_place - std::min(proof.first_place, Scatter::neighbours),
                               std::min(proof.last_place + Scatter::neighbours, place_));
    return scatter_explains(proof.losses, proof.has_a_proven_second, near, among(0, place_));
  }

  /// Seconds whose packets vanished, with no sample between them.
  struct Doubt {
    Second begin = 0;
    Second last = 0;
    uint64_t packets = 0;
  };

  [[nodiscard]] Second silence_before(Second time) const { return std::max<Second>(time - reached_.value_or(time), 0); }

  /// How long a busy path has had no samples, if that is too long for chance. Senders that back off in an outage send
  /// so few packets that sampling can miss them all.
  [[nodiscard]] Second gap_before(Second time) const {
    if (!sampled_ || ailing_ || after_unclear_ || silence_before(time) < 3) return 0;
    const int busy = std::popcount(recent_);
    if (busy < least_busy_seconds || 2 * busy < remembered_) return 0;
    const double chance_of_no_sample = (remembered_ - busy + 1.0) / (remembered_ + 2);
    const auto length = silence_before(time);
    return std::pow(chance_of_no_sample, length) < chance_of_a_gap ? length : 0;
  }

  void remember(uint64_t seconds, Second count) {
    if (count <= 0) return;
    recent_ = count >= 64 ? seconds : recent_ >> count | seconds << (64 - count);
    remembered_ = static_cast<int>(std::min<Second>(remembered_ + count, 64));
  }

  void pass_silence(Second until) {
    if (const auto run = std::exchange(run_, {})) {
      const bool is_proven = run->proof >= least_proof;
      (is_proven ? sum_.unavailable : sum_.suspect) += reached_.value_or(run->begin) - run->begin;
      (is_proven ? sum_.suspect : sum_.available) += run->lead;
      if (is_proven && !std::exchange(counted_, true)) {
        outages_.push_back({run->begin});
        const uint64_t earlier = lone_places_.size() - recovered_from_;
        proofs_.push_back({.first_place = run->first_place - earlier, .losses = earlier});
        lone_places_.resize(recovered_from_);
      }
      if (is_proven) outages_.back().unavailable += reached_.value_or(run->begin) - run->begin;
      if (is_proven) unavailable_.add({run->begin, reached_.value_or(run->begin)});
      if (counted_)
        proofs_.back() = {proofs_.back().first_place, place_, proofs_.back().losses + run->proof,
                          proofs_.back().has_a_proven_second || run->has_a_proven_second};
      if (!counted_) lone_places_.insert(lone_places_.end(), run->proof, place_);
      if (counted_) outages_.back().end = outages_.back().quiet_until = reached_.value_or(run->begin);
      if (counted_) add_part(*run, is_proven);
    }
    // A gap is not remembered, or it would excuse the next.
    if (const Second gap = gap_before(until); gap > 0) {
      sum_.suspect += gap;
      if (std::popcount(recent_) < surely_busy_seconds && gap <= longest_silence) early_gaps_ += gap;
      return;
    }
    if (!ailing_ && !after_unclear_) remember(0, silence_before(until));
    // Only a delivery shows that a path has come back.
    if (const Second silence = silence_before(until); ailing_ || silence <= longest_silence)
      (ailing_ ? sum_.suspect : after_unclear_ ? sum_.unknown : sum_.available) += silence;
  }

  bool sampled_;
  uint64_t recent_ = 0;  ///< Which of the last `remembered_` seconds had samples. The newest is the highest bit.
  int remembered_ = 0;
  Availability sum_;
  RangeSet unavailable_;
  std::vector<Outage> outages_;
  std::vector<Proof> proofs_;
  std::vector<Part> parts_;
  uint64_t place_ = 0;
  std::vector<uint64_t> lone_places_;  ///< Of the failed seconds that are in no outage.
  size_t recovered_from_ = 0;          ///< How many of those a delivery has followed. The rest may begin an outage.
  std::optional<Second> reached_;
  std::optional<Run> run_;
  Second pause_before_run_ = 0;
  std::optional<Second> last_vanished_;  ///< Of those that have followed a failed second with no long break.
  Second vanished_seconds_ = 0;          ///< How many of those there are.
  std::optional<Doubt> doubt_;
  uint64_t lone_doubts_ = 0;
  uint64_t early_gaps_ = 0;
  // Since the last good second:
  bool ailing_ = false;
  bool after_unclear_ = false;
  bool counted_ = false;
};

OldReckoner reckon(const SecondStates& seconds, Second end, const RangeSet& cut, uint32_t one_in) {
  OldReckoner reckoner(one_in > 1);
  const auto at = [&](Second time) {
    return cut.empty() ? time : time - (cut & SlotRange{earliest_slot, time}).size();
  };
  for (const Minutes& run : seconds.minutes()) {
    const Second start = run.first * minute_length;
    if (run.good == Minutes::whole) {
      reckoner.good(at(start), at(start + run.count * minute_length), UINT64_MAX);
      continue;
    }
    if (run.troubled() == 0) {
      // Stretch by stretch, each up to the next three silent seconds.
      for (uint64_t left = run.good; left != 0;) {
        const int first = std::countr_zero(left);
        const uint64_t silent = ~(left >> first);
        const int length = std::countr_zero(silent & silent >> 1 & silent >> 2);
        reckoner.good(at(start + first), at(start + first + length), left >> first);
        left &= ~low_bits(first + length);
      }
      continue;
    }
    for (uint64_t left = run.good | run.troubled(); left != 0; left &= left - 1) {
      const Second time = at(start + std::countr_zero(left));
      const uint64_t bit = left & -left;
      if ((run.failed & bit) != 0) {
        reckoner.failed(time, (run.proven & bit) != 0);
      } else if ((run.vanished & bit) != 0) {
        reckoner.vanished(time, (run.proven & bit) != 0);
      } else {
        (run.good & bit) != 0 ? reckoner.good(time, time + 1, 1) : reckoner.unclear(time);
      }
    }
  }
  reckoner.finish(at(end));
  return reckoner;
}

std::vector<SlotRange> vanishings_in(const SecondStates& seconds) {
  std::vector<SlotRange> spells;
  std::deque<Second> recent;  // When each packet went missing, since the last good second.
  Second last_vanished = INT64_MIN;
  bool is_open = false;
  for (const Minutes& run : seconds.minutes()) {
    const uint64_t missing = run.failed | run.vanished;
    if (missing == 0 && run.good != 0) recent.clear();
    for (uint64_t left = missing == 0 ? 0 : run.good | missing; left != 0; left &= left - 1) {
      const Second time = run.first * minute_length + std::countr_zero(left);
      const uint64_t bit = left & -left;
      while (!recent.empty() && ((missing & bit) == 0 || time - recent.front() >= vanishing_span)) recent.pop_front();
      is_open &= !recent.empty();
      if ((missing & bit) == 0) continue;
      recent.insert(recent.end(), (run.proven & bit) != 0 ? least_proof : 1, time);
      if ((run.vanished & bit) != 0) last_vanished = time;
      if (!is_open && recent.size() >= least_vanished && last_vanished >= recent.front()) {
        spells.push_back({recent.front(), time});
        is_open = true;
      }
      if (is_open) spells.back().end = time + 1;
    }
  }
  return spells;
}

/// The reckoner's time lacks the seconds that are cut. This puts them back.
Second uncut(Second time, const RangeSet& cut) {
  for (const SlotRange& range : cut) time += range.begin <= time ? range.end - range.begin : 0;
  return time;
}

}  // namespace

Reckoning reckon_old_seconds(const SecondStates& seconds, Second end, const RangeSet& cut, OldRules rules) {
  const OldReckoner reckoner = reckon(seconds, end, cut, rules.one_in);
  Reckoning all{.sum = reckoner.sum(),
                .outages = reckoner.outages(),
                .shown = reckoner.shown_outages(),
                .vanishings = vanishings_in(seconds)};
  RangeSet unavailable = reckoner.unavailable();
  if (rules.doubts_chance) {
    all.sum.suspect -= reckoner.chance_gaps();
    all.sum.available += reckoner.chance_gaps();
    for (const Outage& outage : reckoner.outages()) {
      if (rules.one_in == 1 || !outage.may_be_chance) continue;
      all.sum.unavailable -= outage.unavailable;
      all.sum.suspect += outage.unavailable;
      --all.sum.outages;
      unavailable -= SlotRange{outage.begin, outage.end};
    }
  }
  const auto end_of = [&](Second time) { return uncut(time - 1, cut) + 1; };
  for (const SlotRange& range : unavailable) all.unavailable.add({uncut(range.begin, cut), end_of(range.end)});
  all.unavailable -= cut;
  for (std::vector<Outage>* outages : {&all.outages, &all.shown}) {
    for (Outage& one : *outages)
      one = {uncut(one.begin, cut), end_of(one.end), end_of(one.quiet_until), one.unavailable, one.may_be_chance};
  }
  return all;
}

}  // namespace sojourn::results
