// What a shard's sites have reported, turned from probes' slots into seconds. A site is worked out again only when its
// input has changed, so its lanes need look only then.
#pragma once

#include <ranges>

#include "cluster/input/coverage.h"

namespace sojourn::cluster {

class Survey {
 public:
  /// Where a probe's batches end, and since when.
  struct Pace {
    Slot through = earliest_slot;
    Nanos since{};
  };

  struct Site {
    config::SiteId id = 0;
    SiteInputPtr input;
    RangeSet near;             ///< Seconds with a batch in their usual reach.
    RangeSet replayed;         ///< Those that read a capture which is replayed after a loss.
    RangeSet complete;         ///< Seconds with all of their usual reach.
    RangeSet unlisted;         ///< Those in which the network file lacks the site.
    RangeSet nearly_complete;  ///< With all of their likely reach.
    RangeSet holed;            ///< Their likely reach lacks slots of a probe that has sent later ones.
    /// For the edges and the hand-offs, or whichever the site then had: seconds in the term of such a probe, which has
    /// yet to account for them, or has a gap.
    std::array<RangeSet, 2> unheard;
    std::array<RangeSet, 2> absent;
    /// Its streams have ended, with all others, and their next runs may be spooling the seconds from this one on.
    Second may_resume_from = latest_slot;
    /// Its probes that keep up have reported through this. `latest_slot` if none does.
    Slot progress = earliest_slot;

    // What the last update() found.
    bool has_news = false;
    RangeSet changed;  ///< Seconds with new input in their usual reach.
    RangeSet changed_widely;
    RangeSet filled;  ///< Seconds with new input of their own.

    RangeSet added;  ///< Slots that have yet to be news.
    std::optional<Nanos> news_by;
    Nanos got_batch_at{};
    boost::container::small_vector<Pace, 4> paces;  ///< By probe.
  };

  Survey(const Atlas& atlas, Shard shard);

  /// If `reader_waits`, old input is news at once: a reader who has seen it acknowledged expects its seconds.
  void update(const Coverage& coverage, Nanos wall_now, bool reader_waits);

  [[nodiscard]] const Site& site(size_t lane_index, size_t end) const { return sites_[routes_[lane_index][end]]; }
  /// The lane's two ends, and then the sites on its way.
  [[nodiscard]] auto sites(size_t lane_index, size_t skipped = 0) const {
    return std::span(routes_[lane_index].data(), routes_[lane_index].size()).subspan(skipped) |
           std::views::transform([this](uint32_t place) -> const Site& { return sites_[place]; });
  }
  [[nodiscard]] auto on_the_way(size_t lane_index) const { return sites(lane_index, 2); }
  /// Just past the newest batch, or the present if that is earlier or no newer batch has come yet.
  [[nodiscard]] Slot front() const { return front_; }
  /// Every probe that keeps up has reported through this.
  [[nodiscard]] Slot rear() const { return rear_; }
  [[nodiscard]] bool has_news() const { return has_news_; }
  /// The seconds with input that has yet to be news.
  [[nodiscard]] RangeSet unannounced() const;

 private:
  void take_in(Site& site, SiteInputPtr input, Nanos now);
  void make_news(Site& site) const;
  void find_silences(Site& site) const;
  [[nodiscard]] Slot progress_of(const Site& site, Nanos now) const;

  const Atlas& atlas_;
  Shard shard_;
  std::vector<Site> sites_;
  std::vector<boost::container::small_vector<uint32_t, 4>> routes_;  // By lane index.
  Slot newest_ = earliest_slot;
  Slot front_ = earliest_slot;
  Slot rear_ = earliest_slot;
  Nanos paces_checked_at_{};
  bool is_moving_ = false;
  bool has_news_ = false;
};

}  // namespace sojourn::cluster
