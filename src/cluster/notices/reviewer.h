// Keeps the reviews of taps whose probes were out of touch, in etcd (docs/leaky-taps.md).
//
// Any collector adds its notices to a review's open seconds. One that needs a second closes it, once the tap's other
// lanes have been scouted there. Both are swaps of one key, so every replica reads the same of a closed second. When to
// close is a matter of patience, and no verdict depends on it except through what the review then holds.
#pragma once

#include <deque>

#include "cluster/input/coverage.h"
#include "cluster/notices/passing_log.h"
#include "match/notices/review.h"

namespace sojourn::cluster {

/// From the value of a review's key in etcd. Nothing if that is damaged.
[[nodiscard]] std::optional<std::pair<config::ProbeId, match::Review>> review_in(const std::string& value);

class Reviewer {
 public:
  struct Parts {
    Loop& loop;
    Registry& registry;
    const Agreement& agreement;
    const Peers& peers;
    const Intake& intake;
    const Coverage& coverage;
    const ProbeLiveness& liveness;
  };

  explicit Reviewer(const Parts& parts) : parts_(parts) {}

  /// As last read or written.
  [[nodiscard]] const match::ReviewsPtr& reviews() const { return reviews_; }
  void file(config::ProbeId probe, const batch::Notice& notice);
  /// A verdict waits for this second of the probe's review. If its probes were `in_touch`, it would have waited for no
  /// third site, and needs only what late scouts find in input that came on time.
  void want(config::ProbeId probe, Second second, bool in_touch = false);
  /// Those of the notices that are not in etcd yet.
  [[nodiscard]] RangeSet unfiled_seconds() const;

  /// Call often.
  void tick();

 private:
  using Seconds = std::map<config::ProbeId, RangeSet>;

  /// The seconds that were first wanted about then.
  struct Wait {
    Nanos since{};
    RangeSet seconds;
  };

  [[nodiscard]] bool is_closed(config::ProbeId probe, Second second) const;
  [[nodiscard]] RangeSet wanted_for(Nanos time) const;
  /// The seconds that ended less than `age` ago, or have yet to.
  [[nodiscard]] SlotRange younger_than(Nanos age) const;
  void note_backlogs();
  void note_scouts();
  [[nodiscard]] bool has_one_stage(config::ProbeId probe) const;
  [[nodiscard]] RangeSet closable_for(config::ProbeId probe) const;
  /// Those of the wanted seconds for which no more input is worth waiting for, and all input has been scouted.
  [[nodiscard]] RangeSet scouted_seconds();
  [[nodiscard]] std::vector<config::ProbeId> next_turns() const;
  void read(std::vector<config::ProbeId> turns);
  /// Learns every review, notes those that etcd has lost, and returns the swaps that delete expired ones.
  [[nodiscard]] std::vector<Swap> survey(const Registry::Entries& entries, match::Reviews& reviews);
  [[nodiscard]] bool has_expired(config::ProbeId probe, const match::Review& review) const;
  /// With the probe's unfiled notices, and closed wherever that is due.
  [[nodiscard]] match::Review updated(config::ProbeId probe, match::Review review,
                                      const batch::Passings& passings) const;
  void write(const Registry::Entries& entries, std::span<const config::ProbeId> turns, bool is_survey);
  void log_passings();
  void learn(match::Reviews reviews);

  Parts parts_;
  match::ReviewsPtr reviews_ = std::make_shared<match::Reviews>();
  match::Reviews unfiled_;
  std::set<config::ProbeId> lost_;  // By etcd, and still to be written back.
  PassingLog passings_;
  Nanos next_logging_{};
  Seconds wanted_;
  Seconds in_touch_;  // Of those.
  std::deque<Wait> waits_;
  Nanos stirred_at_{};  // When old input last seemed to be coming in.
  RangeSet scouted_;    // At every look since `scouted_since_`.
  Nanos scouted_since_{};
  RangeSet closable_;                               // In any probe's review.
  std::map<config::ProbeId, Second> backlog_ends_;  // Each probe has been live since.
  RangeSet unscouted_;                              // By any collector in reach.
  RangeSet awaiting_scouts_;                        // The seconds that those may yet put in doubt.
  RangeSet awaiting_late_scouts_;                   // The same, for the collectors that lack time.
  RangeSet awaiting_owed_scouts_;                   // The same, for input that came on time.
  std::map<config::SiteId, RangeSet> unchecked_;    // The seconds that each site's missing input could put in doubt.
  RangeSet soon_checked_;                           // Of those, the ones whose probes are heard.
  Nanos all_led_at_{};                              // When every shard last had a collector that acts.
  Nanos unled_at_{};
  Nanos next_lag_check_{};
  config::ProbeId last_turn_ = 0;
  Nanos surveyed_at_ = parts_.loop.steady_now();
  bool wants_survey_ = true;  // With the next write.
  Nanos next_look_{};
  Nanos next_call_{};
  bool calling_ = false;
};

}  // namespace sojourn::cluster
