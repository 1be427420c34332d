// What the matcher keeps for one lane: its probes, a join for each direction, and how far its open seconds have got.
#pragma once

#include "match/input/site_input.h"
#include "match/legs/wan_outcome.h"
#include "match/matcher.h"
#include "match/notices/scout.h"
#include "match/segment.h"

namespace sojourn::match {

/// A second that was judged, and did not settle.
struct OpenSecond {
  Second second = 0;
  std::array<std::array<Progress, segment_count>, 2> progress;  ///< By direction and segment.
};

/// Direction 0 runs from the lane's low site to its high site.
class LaneInput {
 public:
  /// `sites` are those of sites_of(). They, `network` and `reread` must outlive it.
  LaneInput(const config::Network& network, std::vector<SiteInput*> sites, const Reread& reread);
  LaneInput(const LaneInput&) = delete;
  LaneInput& operator=(const LaneInput&) = delete;

  void add(const config::Probe& probe, Slot slot, const batch::EncodedSlice& slice);
  void forget(SlotRange slots);
  [[nodiscard]] bool empty() const { return std::ranges::all_of(tracks_, &Track::empty); }
  [[nodiscard]] size_t bytes() const;

  /// Valid until the next call.
  [[nodiscard]] Route route(int direction);
  [[nodiscard]] NodeSet absent_probes(Second second) const;
  [[nodiscard]] Scouted& scouted(Second second, int direction) { return scouted_[second][direction]; }

  /// Progress holds only while the matcher's count of `revisions` stays the same.
  [[nodiscard]] OpenSecond resume(Second second, uint64_t revisions);
  void note_judged(const OpenSecond& judged, bool settled);
  /// Lets go of the joins that only earlier seconds read.
  void keep_joins_from(Second second);
  /// The same, for a caller who has just judged this second, and may come back to those that have lately not settled.
  void keep_likely_joins(Second judged);

 private:
  void seat_probes();
  [[nodiscard]] Track make_track(int direction, StageSet stages, const Reread& reread) const;

  const config::Network& network_;
  std::vector<SiteInput*> sites_;
  std::vector<Tap> taps_;       // By node.
  std::vector<NodeSet> stops_;  // Each site's nodes.
  Route route_;                 // In direction 0.
  std::vector<Track> tracks_;   // By direction: the ends', and then any of the sites on the way.
  std::array<WanOutcomes, 2> outcomes_;
  std::vector<Superseded> superseded_;
  std::vector<OpenSecond> unsettled_;
  std::map<Second, std::array<Scouted, 2>> scouted_;
  uint64_t revisions_ = 0;  // When the open seconds' progress was made.
};

}  // namespace sojourn::match
