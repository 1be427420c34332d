// Stands in for the lanes that carry nothing, which are most of a large network's (journal/active-lanes.md).
//
// Such a lane is asleep: it has no state, and is never judged. Each site's batches are skimmed instead. Where they show
// nothing out of the ordinary (match/quiet.h), the site gains that second, and it is final between any two that have.
// A lane wakes when it has a slice, or an open second that is odd at one of its ends. A hub's slices
// count too. A site waits for them only while it is blind or a clock is loose, or one dead probe would hold up every
// idle lane.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <set>

#include "cluster/commit/finding.h"
#include "cluster/gaps/idle.h"
#include "cluster/judging/contents.h"
#include "cluster/judging/survey.h"

namespace sojourn::cluster {

class QuietSites {
 public:
  struct Site {
    RangeSet open;             ///< Seconds with a batch in reach, which the site has yet to gain.
    RangeSet unread;           ///< Slots of the batches that no judge has told of.
    RangeSet odd;              ///< Seconds that it cannot gain by itself, so each of its lanes must be judged.
    RangeSet late;             ///< Seconds that wait for a probe which has stopped.
    RangeSet calm;             ///< Seconds that it can gain, unless its unread batches say otherwise.
    RangeSet quiet;            ///< Seconds that it can gain, unless its hubs' unread batches say otherwise.
    RangeSet troubled;         ///< Seconds that read a batch which is not plain, or has another fingerprint.
    RangeSet blind;            ///< Seconds in which its packets may have reached a hub unseen, or by a loose clock.
    std::set<uint32_t> loose;  ///< The positions of its probes whose clocks were loose when last read.
    boost::container::small_vector<RangeSet, 1> read;  ///< By probe. With the slots that need no reading.
    std::optional<uint64_t> fingerprint;               ///< As last read.
    Second near_end = earliest_slot;                   ///< Of the seconds that have a batch in reach.
    Nanos near_end_at{};
    std::optional<Nanos> stranded_since;
    std::vector<SitePlace> hubs;    ///< Those that either end of any of its lanes lists in `via`.
    std::vector<SitePlace> spokes;  ///< The sites that have it among those.
    size_t lanes_awake = 0;
    bool has_news = false;  ///< Since the last for_each_odd_lane().
  };

  /// What a look at the sites goes by.
  struct Moment {
    std::shared_ptr<const store::FinalRanges> final;
    Nanos now{};
    Second present = 0;
    Second late_before = 0;  ///< A probe that has stopped short of these seconds is holding some segments up.
    RollUps roll_ups = RollUps::none;
    bool thrifty = false;
  };

  /// `survey` must outlive it.
  QuietSites(const NetworkTimeline& timeline, Shard shard, const Survey& survey);

  /// Looks at the sites that have news, or at all.
  void review(Moment moment, bool sweeping);
  void note(std::span<const Contents::Batches> all);
  /// All must be skimmed again, as far as `final` leaves it open.
  void forget_contents(const store::FinalRanges& final);
  void note_lane(size_t lane_index, bool is_awake);

  [[nodiscard]] const Site& at(SitePlace place) const { return sites_[place]; }
  [[nodiscard]] const Site& site(size_t lane_index, size_t end) const { return sites_[ends_[lane_index][end]]; }
  /// Those in which the lane must be judged even if it has no slice.
  [[nodiscard]] RangeSet odd_seconds(size_t lane_index) const;
  /// When the newest batch came, of all the sites that the lane reads.
  [[nodiscard]] Nanos last_advance(size_t lane_index) const;
  /// Seconds outside these can be neither idle nor absent.
  [[nodiscard]] const RangeSet& known_hours() const { return known_hours_; }
  /// Visits the lanes that have odd seconds, and news at either end. Some come twice.
  void for_each_odd_lane(const std::function<void(uint32_t)>& visit);
  /// The seconds that may be open in the site's lanes that are asleep, because of this site.
  [[nodiscard]] RangeSet lacking(SitePlace place) const;
  /// The oldest second that has become some site's oldest open one since the last call.
  [[nodiscard]] Second take_oldest_opened() { return std::exchange(oldest_opened_, latest_slot); }

  /// The slots that are to be skimmed.
  [[nodiscard]] const RangeSet& unread() const;
  [[nodiscard]] std::vector<Skim> skims(SlotRange slots) const;
  /// The seconds that sites can gain, as far as that would make any final.
  [[nodiscard]] const std::vector<std::pair<config::SiteId, RangeSet>>& gains(
      const std::shared_ptr<const store::FinalRanges>& final) const;
  [[nodiscard]] const store::Fingerprints& fingerprints() const { return fingerprints_; }

 private:
  /// Returns whether the hours in view have changed.
  bool review_hours(bool sweeping);
  void review_site(SitePlace place, bool sweeping);
  /// The part of that which depends on what has been read.
  void review_reading(SitePlace place);
  /// The site cannot gain these seconds until the hub has reported them.
  [[nodiscard]] RangeSet awaiting(const Site& site, SitePlace hub) const;
  /// Those that wait for a hub's probe which has stopped.
  [[nodiscard]] RangeSet held_up_by_hubs(const Site& site) const;
  [[nodiscard]] Nanos patience() const;
  /// The seconds that it has yet to gain.
  [[nodiscard]] RangeSet unfinished_at(SitePlace place) const;
  [[nodiscard]] RangeSet gainable(SitePlace place) const;
  void tidy(SitePlace place);
  [[nodiscard]] RangeSet late_seconds(SitePlace place, const RangeSet& unfinished) const;
  /// Settles the fingerprint of those that have none yet, and returns those that have another than `own`.
  [[nodiscard]] RangeSet check_fingerprint(const RangeSet& seconds, uint64_t own, uint64_t likeliest);
  [[nodiscard]] uint64_t commonest_fingerprint() const;
  void mark(SitePlace place);

  const NetworkTimeline& timeline_;
  std::span<const ShardSite> layout_;
  std::span<const LaneEnds> ends_;
  const Survey& survey_;
  Moment moment_;
  std::vector<Site> sites_;  // By place, as are the next three.
  boost::dynamic_bitset<> to_skim_;
  boost::dynamic_bitset<> odd_;
  boost::dynamic_bitset<> gaining_;
  boost::dynamic_bitset<> awake_;  // By lane index.
  bool owes_sweep_ = true;

  RangeSet near_;         // Of any site.
  RangeSet near_hours_;   // The whole roll-ups that those are in. Idle seconds turn final only there.
  RangeSet known_hours_;  // With those that have final seconds.
  Second oldest_opened_ = latest_slot;
  store::Fingerprints fingerprints_;
  std::map<uint64_t, size_t> sites_by_fingerprint_;

  // Worked out when first asked for.
  mutable std::optional<RangeSet> unread_;
  mutable std::vector<std::pair<config::SiteId, RangeSet>> gains_;
  mutable std::shared_ptr<const store::FinalRanges> gains_beyond_;
};

}  // namespace sojourn::cluster
