// What a shard's sites have reported, turned from probes' slots into seconds. A site is worked out again only when its
// input has changed, so its lanes need look only then.
#pragma once

#include "cluster/input/coverage.h"

namespace sojourn::cluster {

[[nodiscard]] RangeSet seconds_with(const RangeSet& slots);

/// What follows from a site's input.
struct Outline {
  Outline(const NetworkTimeline& timeline, config::SiteId site, SiteInputPtr its_input, RangeSet new_slots);

  SiteInputPtr input;
  RangeSet near;             ///< Seconds with a batch in their usual reach.
  RangeSet replayed;         ///< Those that read a capture which is replayed after a loss.
  RangeSet complete;         ///< Seconds with all of their usual reach.
  RangeSet unlisted;         ///< Those in which the network file lacks the site.
  RangeSet nearly_complete;  ///< With all of their likely reach.
  RangeSet reported;         ///< With all that a quiet lane reads.
  RangeSet holed;            ///< Their likely reach lacks slots of a probe that has sent later ones.
  /// For the edges and the hand-offs, or whichever the site then had: seconds in the term of such a probe, which has
  /// yet to account for them, or has a gap.
  std::array<RangeSet, 2> unheard;
  std::array<RangeSet, 2> absent;
  /// Its streams have ended, with all others, and their next runs may be spooling the seconds from this one on.
  Second may_resume_from = latest_slot;
  Second unaccounted_from = latest_slot;  ///< The same, past the gaps that closed those streams' last seconds.

  // Since the outline before.
  RangeSet added;    ///< Slots.
  RangeSet changed;  ///< Seconds with new input in their usual reach.
  RangeSet changed_for_scouts;
  RangeSet filled;  ///< Seconds with new input of their own.

 private:
  void find_silences(const NetworkTimeline& timeline, config::SiteId site);
};

/// What was last worked out for each site. Most of a collector's shards have the same input, and take the same steps.
struct SurveyMemo {
  struct Site {
    SiteInputPtr before;
    SiteInputPtr after;
    RangeSet added;
    bool got_batch = false;
    bool has_ended = false;
    std::shared_ptr<const Outline> outline;

    void compare(const SiteInputPtr& earlier, const SiteInputPtr& later);
  };

  std::vector<Site> sites;  ///< By ShardSite::index.
};

class Survey {
 public:
  /// Where a probe's batches end, and since when.
  struct Pace {
    Slot through = earliest_slot;
    Nanos since{};
  };

  struct Site {
    config::SiteId id = 0;
    bool has_news = false;           ///< The last update() gave it a new outline.
    bool has_other_seconds = false;  ///< That has other near, reported or absent seconds, as every other slot does.
    SiteInputPtr input;              ///< It may be newer than the outline's.
    std::optional<Nanos> news_by;
    /// Its probes that keep up have reported through this. `latest_slot` if none does.
    Slot progress = earliest_slot;
    std::shared_ptr<const Outline> outline;
    RangeSet added;  ///< Slots that have yet to be news.
    Nanos got_batch_at{};
    boost::container::small_vector<Pace, 4> paces;  ///< By probe.
  };
  using Route = boost::container::small_vector<std::reference_wrapper<const Site>, 4>;

  Survey(const NetworkTimeline& timeline, Shard shard, SurveyMemo& memo);

  /// If `reader_waits`, old input is news at once: a reader who has seen it acknowledged expects its seconds.
  void update(const Coverage& coverage, Nanos wall_now, bool reader_waits);

  [[nodiscard]] const Site& at(SitePlace place) const { return sites_[place]; }
  [[nodiscard]] const Site& site(size_t lane_index, size_t end) const { return sites_[ends_[lane_index][end]]; }
  [[nodiscard]] const Outline& outline(size_t lane_index, size_t end) const { return *site(lane_index, end).outline; }
  /// The lane's two ends, and then the sites on its way.
  [[nodiscard]] Route sites(size_t lane_index) const;
  /// Whether one of the site's probes has been silent for a while, beyond any silence of all probes.
  [[nodiscard]] bool has_stopped(SitePlace place, Nanos now) const;
  /// Just past the newest batch, or the present if that is earlier or no newer batch has come yet.
  [[nodiscard]] Slot front() const { return front_; }
  /// Every probe that keeps up has reported through this.
  [[nodiscard]] Slot rear() const { return rear_; }
  [[nodiscard]] bool has_news() const { return has_news_; }
  /// The seconds with input that has yet to be news.
  [[nodiscard]] RangeSet unannounced() const;

 private:
  void take_in(Site& site, const SiteInputPtr& input, SurveyMemo::Site& memo, Nanos now);
  void make_news(Site& site, SurveyMemo::Site& memo) const;
  [[nodiscard]] Slot progress_of(const Site& site, Nanos now) const;

  const NetworkTimeline& timeline_;
  Shard shard_;
  SurveyMemo& memo_;
  std::span<const ShardSite> layout_;
  std::span<const LaneEnds> ends_;
  std::vector<Site> sites_;  // By place.
  Nanos got_batch_at_{};
  Nanos lull_ended_at_{};
  Slot newest_ = earliest_slot;
  Slot front_ = earliest_slot;
  Slot rear_ = earliest_slot;
  Nanos paces_checked_at_{};
  bool is_moving_ = false;
  bool has_news_ = false;
};

}  // namespace sojourn::cluster
