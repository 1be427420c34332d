// The rules that the manual only outlines:
// - An outage's unavailable time leaves out unknown seconds, and silences of over `longest_silence`.
// - Suspect time is the other down seconds, the silence after any down second until a packet gets through, and the
//   silence just before three packets go missing.
// - In `egress` and `ingress` a tunnel can hide packets from the next tap. A second in which only unsampled packets
//   vanished is therefore unknown there, unless it lies between an outage's lost samples.
// - Traffic has left a circuit if its hand-off falls silent on a path, while a flow that it carried within the loss
//   wait goes on by another carrier. A silence that chance explains does not count. Nor does that of a standby, which
//   is a circuit that had no traffic for `longest_silence`, or since the row began, until it took over a flow.
// - Other traffic does not show that a watch is back, if the watch tries again within `longest_silence`. Unless the
//   watch keeps every packet, a second must lose three of its samples to prove anything.
#include "results/availability/reckoning.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sojourn::results {
namespace {

/// Polls that are further apart say nothing of the time between them.
constexpr Second longest_poll = 1200;
/// Senders that try at a steady rate pause for so many of their usual intervals once in 20,000.
constexpr Second most_missed_tries = 10;

/// Is shown the seconds that are not silent, in order.
class Reckoner {
 public:
  Reckoner(const RangeSet& cut, Reckoning& out) : cut_(cut), cut_hull_(cut.hull()), out_(out) {}

  /// Any silence inside the range is short.
  void good(SlotRange seconds, bool relieves = false) {
    weigh_desertion(seconds.begin);
    is_standing_in_ |= relieves && (last_ == Health::silent ||
                                    (last_ == Health::good && length_of({reached_, seconds.begin}) > longest_silence));
    pass_silence(seconds.begin);
    if (end_trouble() && length_of({out_.outages.back().end, seconds.begin}) <= longest_silence) {
      Outage& outage = out_.outages.back();
      outage.quiet_until = seconds.begin;
      if (!out_.shown.empty() && out_.shown.back().end == outage.end) out_.shown.back().quiet_until = seconds.begin;
    }
    out_.sum.available += length_of(seconds);
    last_ = Health::good;
    reached_ = seconds.end;
  }

  /// The same as good() for each of the first of `minutes` that are not eventful. Returns how many those are.
  size_t calm(std::span<const Minutes> minutes) {
    size_t count = 0;
    for (; count < minutes.size() && !minutes[count].is_eventful(); ++count) {
      const Minutes& run = minutes[count];
      const SlotRange seconds{run.start() + std::countr_zero(run.good), run.heard_until()};
      if (count == 0) {
        good(seconds);
        continue;
      }
      const Second silence = length_of({reached_, seconds.begin});
      out_.sum.available += length_of(seconds) + (silence <= longest_silence ? silence : 0);
      reached_ = seconds.end;
    }
    return count;
  }

  void deserted(Second time, Second chance_silence) {
    // If it was down as traffic left, the silence is suspect.
    if (runs_.empty() && !desertion_) desertion_ = {time, time + chance_silence};
  }

  void troubled(Second time, Health health, uint64_t missing) {
    weigh_desertion(time);
    add_trouble(time, health, missing);
  }

  void finish(Second end) {
    weigh_desertion(end);
    if (!runs_.empty() || is_deserted()) pass_silence(end);
    end_trouble();
  }

 private:
  /// Call once it is known that the circuit stayed silent up to `until`.
  void weigh_desertion(Second until) {
    const std::optional<SlotRange> desertion = std::exchange(desertion_, std::nullopt);
    if (!desertion) return;
    const bool was_standing_in = std::exchange(is_standing_in_, false);
    if (until <= desertion->end) return;
    if (!was_standing_in) return add_trouble(desertion->begin, Health::deserted, 0);
    // The traffic has gone back, and left a standby with none, as before.
    last_ = Health::silent;
    is_deserted_ = false;
  }

  void add_trouble(Second time, Health health, uint64_t missing) {
    const bool is_down = health == Health::failed || health == Health::vanished;
    const bool is_near = last_ != Health::silent && length_of({reached_, time}) <= longest_silence;
    const bool leads = is_down && is_near && last_ == Health::good;
    leads ? void(lead_ = {reached_, time}) : pass_silence(time);
    is_running_ &= is_near && (is_down || health == Health::hidden);
    if (is_down) {
      if (!std::exchange(is_running_, true)) runs_.push_back({.all = {time, time}});
      runs_.back().add(time, health, missing);
      ailing_.add(time);
    } else {
      runs_.empty() ? void(++out_.sum.unknown) : unknown_.add(time);
    }
    is_deserted_ = health == Health::deserted || (is_deserted_ && last_ != Health::good);
    last_ = health;
    reached_ = time + 1;
  }

  /// Down seconds, with only short silences or hidden seconds between them.
  struct Run {
    SlotRange all;
    SlotRange sampled;  ///< From the first lost sample to the last.
    uint64_t lost = 0;
    uint64_t vanished = 0;
    Second seconds = 0;  ///< Those that were down.

    void add(Second time, Health health, uint64_t missing) {
      all.end = time + 1;
      ++seconds;
      if (health == Health::failed) sampled = {lost == 0 ? time : sampled.begin, time + 1};
      (health == Health::failed ? lost : vanished) += missing;
    }
  };

  [[nodiscard]] Second length_of(SlotRange seconds) const {
    if (seconds.empty()) return 0;
    const bool may_be_cut = seconds.begin < cut_hull_.end && seconds.end > cut_hull_.begin;
    return seconds.end - seconds.begin - (may_be_cut ? cut_from(seconds) : 0);
  }

  [[gnu::noinline]] [[nodiscard]] Second cut_from(SlotRange seconds) const {
    return cut_.overlaps(seconds) ? (cut_ & seconds).size() : 0;
  }

  [[nodiscard]] bool is_deserted() const { return is_deserted_ && last_ != Health::good; }

  /// A silence has the state of the second before it. Only a delivery shows that a path has come back.
  void pass_silence(Second until) {
    if (last_ == Health::silent) return;
    const SlotRange silence{reached_, until};
    if (!runs_.empty()) return ailing_.add(silence);
    if (const Second length = length_of(silence); length <= longest_silence || is_deserted())
      (last_ == Health::good ? out_.sum.available : out_.sum.unknown) += length;
  }

  /// Counts the time since the last good second. Returns whether it was an outage.
  bool end_trouble() {
    if (runs_.empty()) return false;
    uint64_t lost = 0;
    RangeSet unavailable;
    for (const Run& run : runs_) {
      lost += run.lost;
      unavailable.add(run.sampled);
      if (run.vanished > 0 && run.lost + run.vanished >= least_vanished) out_.vanishings.push_back(run.all);
    }
    const bool is_an_outage = lost >= least_proof;
    unavailable = is_an_outage ? unavailable - cut_ : RangeSet();
    // It may have begun at any time since the last good second. A lone loss casts no such doubt.
    if (runs_.front().lost + runs_.front().vanished >= least_proof) ailing_.add(std::exchange(lead_, {}));
    const RangeSet suspect = ailing_ - unavailable - cut_;
    const auto size_of = [](const RangeSet& seconds) { return static_cast<uint64_t>(seconds.size()); };
    out_.sum += {.available = static_cast<uint64_t>(length_of(lead_)),
                 .unavailable = size_of(unavailable),
                 .suspect = size_of(suspect),
                 .unknown = size_of(unknown_ - unavailable),
                 .outages = is_an_outage ? 1U : 0U};
    for (const SlotRange& seconds : unavailable) out_.unavailable.add(seconds);
    for (const SlotRange& seconds : suspect) out_.suspect.add(seconds);
    if (is_an_outage) {
      const Second end = runs_.back().all.end;
      out_.outages.push_back({runs_.front().all.begin, end, end, size_of(unavailable)});
      show_runs();
    }
    runs_.clear();
    lead_ = {};
    ailing_ = unknown_ = {};
    is_running_ = false;
    return is_an_outage;
  }

  /// A tap that blinks, or a pause between two polls, does not make two incidents of one outage. But a lone try long
  /// after senders have given up does not stretch it.
  [[nodiscard]] bool carries_on(const Run& so_far, const Run& next) const {
    const SlotRange pause{so_far.all.end, next.all.begin};
    if (length_of(pause) * so_far.seconds <= most_missed_tries * length_of(so_far.all)) return true;
    if (so_far.lost >= least_proof && next.lost < least_proof) return false;
    return length_of(pause) <= (unknown_.overlaps(pause) ? longest_silence : longest_poll);
  }

  void show_runs() {
    std::vector<Run> parts;
    for (const Run& run : runs_) {
      if (parts.empty() || !carries_on(parts.back(), run)) {
        if (!parts.empty() && parts.back().lost >= least_proof && run.lost < least_proof) continue;
        parts.push_back({.all = run.all});
      }
      parts.back().all.end = run.all.end;
      parts.back().lost += run.lost;
      parts.back().seconds += run.seconds;
    }
    for (const Run& part : parts) {
      if (part.lost >= least_proof) out_.shown.push_back({part.all.begin, part.all.end, part.all.end});
    }
  }

  const RangeSet& cut_;
  SlotRange cut_hull_;
  Reckoning& out_;
  Health last_ = Health::silent;
  Second reached_ = 0;
  bool is_deserted_ = false;
  std::optional<SlotRange> desertion_;  ///< Not yet counted. It was chance if a packet comes by the end of this.
  bool is_standing_in_ = false;         ///< It had no traffic until it took over another carrier's.
  // From the first down second since the last good one:
  std::vector<Run> runs_;
  bool is_running_ = false;  ///< The next down second may carry on the last run.
  SlotRange lead_;           ///< The silence just before it.
  RangeSet ailing_;
  RangeSet unknown_;
};

}  // namespace

Second longest_chance_silence(std::span<const Minutes> minutes, size_t index) {
  constexpr size_t reach = 2;
  constexpr Second least = 2;
  constexpr double unlikely = 1e-6;
  // The seconds before the silence in question, and before the last of all, say nothing of chance.
  int64_t good = -2;
  int64_t silences = -2;
  int64_t seconds = 0;
  for (size_t at = index - std::min(index, reach); at < std::min(index + reach + 1, minutes.size()); ++at) {
    const Minutes& run = minutes[at];
    good += run.count * std::popcount(run.good);
    silences += std::popcount(run.good << 1 & ~run.good & Minutes::whole);
    seconds += run.count * Minutes::length;
  }
  if (silences <= 0) return least;
  // The first share is too high for a steady poll, and the second for bursts.
  const auto share = [](int64_t part, int64_t whole) { return static_cast<double>(part) / static_cast<double>(whole); };
  const double silent = std::min(share(silences, good), 1 - share(good, seconds));
  return std::max(least, static_cast<Second>(std::ceil(std::log(unlikely) / std::log(silent))));
}

Availability& Availability::operator+=(const Availability& more) {
  boost::pfr::for_each_field(*this, [&](uint64_t& field, auto index) { field += boost::pfr::get<index>(more); });
  return *this;
}

void reckon_seconds(const SecondStates& seconds, Second end, const RangeSet& cut, Reckoning& reckoning) {
  Reckoner reckoner(cut, reckoning);
  const std::span<const Minutes> minutes = seconds.minutes();
  for (size_t index = 0; index < minutes.size(); ++index) {
    const Minutes& run = minutes[index];
    if (!run.is_eventful()) {
      index += reckoner.calm(minutes.subspan(index)) - 1;
      continue;
    }
    for (uint64_t left = run.heard(); left != 0; left &= left - 1) {
      const Second time = run.start() + std::countr_zero(left);
      const uint64_t bit = left & -left;
      const Health health = run.health_at(bit);
      const bool is_proven = (run.proven & bit) != 0;
      if (health == Health::good) {
        reckoner.good({time, time + 1}, is_proven);
      } else if (health == Health::deserted) {
        reckoner.deserted(time, longest_chance_silence(minutes, index));
      } else {
        reckoner.troubled(time, health, is_proven ? least_proof : 1);
      }
    }
  }
  reckoner.finish(end);
}

}  // namespace sojourn::results
