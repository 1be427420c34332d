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
};

/// A version of the network file under which probes filed the lane's packets otherwise, and slots that are not its own.
struct Superseded {
  uint64_t version = 0;
  SlotRange slots;
};

struct Route {
  const config::Network* network = nullptr;
  std::span<const Tap> taps;                  ///< By node.
  std::array<NodeSet, stage_count> stages{};  ///< Empty for a stage that the site lacks.
  Track* track = nullptr;
  Track* reverse = nullptr;
  std::span<const Superseded> superseded;
  const Reviews* reviews = nullptr;  ///< Null where none are kept.
  OpenReview open_review = OpenReview::await;
  mutable NodeSet unreviewed = 0;  ///< The probes whose reviews verdicts have found open.
};

}  // namespace sojourn::match
