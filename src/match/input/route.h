// One direction of a lane: the probes that its packets may pass, and what is held of them.
#pragma once

#include "clock/timeline.h"
#include "match/input/holdings.h"
#include "match/input/track.h"
#include "match/notices/review.h"

namespace sojourn::match {

struct Tap {
  const config::Probe* probe = nullptr;
  const Holdings* holdings = nullptr;
  clock::SiteMemo* memo = nullptr;
  uint8_t position = 0;  ///< Among its site's probes.
  NodeSet site = 0;      ///< All those of its site.
  NodeSet partners = 0;  ///< Those of other sites by which a packet that leaves by this one may arrive.
};

/// A version of the network file under which probes filed the lane's packets otherwise, and slots that are not its own.
struct Superseded {
  uint64_t version = 0;
  SlotRange slots;
};

/// A track of the sites on the way has this one stage. Their taps cannot tell what comes from what goes.
inline constexpr Stage passing_stage = 0;

struct WanOutcome;
/// One direction's, by second. They only save judging `wan` again.
using WanOutcomes = std::map<Second, WanOutcome>;

struct Route {
  /// Where packets leave the source's site, and where they come to the destination's.
  [[nodiscard]] Stage departure_stage() const { return stages[source_handoffs] != 0 ? source_handoffs : source_edges; }
  [[nodiscard]] Stage arrival_stage() const {
    return stages[destination_handoffs] != 0 ? destination_handoffs : destination_edges;
  }
  [[nodiscard]] NodeSet departures() const { return stages[departure_stage()]; }
  [[nodiscard]] NodeSet arrivals() const { return stages[arrival_stage()]; }
  /// The same probes, in the lane's other direction. It has no `outcomes`.
  [[nodiscard]] Route reversed() const {
    Route back = *this;
    std::ranges::reverse(back.stages);
    std::ranges::reverse(back.whole_stages);
    std::swap(back.track, back.reverse);
    std::swap(back.through, back.through_back);
    back.outcomes = nullptr;
    return back;
  }

  const config::Network* network = nullptr;
  std::span<const Tap> taps;                  ///< By node.
  std::array<NodeSet, stage_count> stages{};  ///< Empty for a stage that the site lacks.
  /// The same with every probe of the site, even those that a verdict does without. Empty if there are too many.
  std::array<NodeSet, stage_count> whole_stages{};
  NodeSet on_the_way = 0;   ///< The hand-offs of the sites that the path may pass through.
  NodeSet on_circuits = 0;  ///< Those of any site that have a `circuit`.
  NodeSet unusable = 0;     ///< Those whose circuits lead to no other site of the route.
  Track* track = nullptr;   ///< What the path's two ends saw.
  Track* reverse = nullptr;
  // These three are null unless there are sites on the way.
  Track* through = nullptr;
  Track* through_back = nullptr;
  WanOutcomes* outcomes = nullptr;
  std::span<const Superseded> superseded;
  const Reviews* reviews = nullptr;  ///< Null where none are kept.
  OpenReview open_review = OpenReview::await;
  mutable NodeSet unreviewed = 0;  ///< The probes whose reviews verdicts have found open.
};

}  // namespace sojourn::match
