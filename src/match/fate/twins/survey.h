// What the other packets of a window say about its stages and legs. Each part is gathered once, when first asked for.
#pragma once

#include "match/fate/twins/leg.h"

namespace sojourn::match {

class Survey {
 public:
  /// `extremes` are the segment's fastest and slowest plain packets. Both must outlive this.
  Survey(Window& window, const std::vector<PlainPacket>& extremes) : window_(window), extremes_(extremes) {}

  const Habits& habits(Stage stage) {
    if (!habits_[stage]) habits_[stage] = habits_of(window_, stage);
    return *habits_[stage];
  }

  /// Of the near stage.
  NodeSet copying_probes() {
    if (!copying_) copying_ = probes_that_copy(window_, habits(window_.to));
    return *copying_;
  }

  /// The near stage was caught missing packets. This must come before any leg is asked for.
  void distrust(const Blindness& span) { caught_ = span; }

  Leg& leg(Stage from, Stage to) {
    const auto [known, is_new] =
        legs_.try_emplace({from, to}, window_, from, to, from == window_.from ? caught_ : std::nullopt);
    if (is_new && from == window_.from && to == window_.to) {
      for (const PlainPacket& packet : extremes_) known->second.neighbours().stretch_to(packet);
    }
    return known->second;
  }
  Leg& segment() { return leg(window_.from, window_.to); }

  /// Between two probes of the segment.
  const Custom& custom(Node near, Node far) { return segment().neighbours().custom_between(only(near) | only(far)); }

 private:
  Window& window_;
  const std::vector<PlainPacket>& extremes_;
  std::array<std::optional<Habits>, stage_count> habits_;
  std::optional<NodeSet> copying_;
  std::optional<Blindness> caught_;
  std::map<std::pair<Stage, Stage>, Leg> legs_;
};

}  // namespace sojourn::match
