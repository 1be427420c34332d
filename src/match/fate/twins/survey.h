// What the other packets of a window say about its stages and legs. Each part is gathered once, when first asked for.
#pragma once

#include "match/fate/loss/clock_agreement.h"
#include "match/fate/strangers.h"
#include "match/fate/twins/doubling.h"
#include "match/fate/twins/leaks.h"
#include "match/fate/twins/leg.h"
#include "match/notices/heed.h"

namespace sojourn::match {

class Survey {
 public:
  /// `extremes` are the segment's fastest and slowest plain packets. Both must outlive this.
  Survey(Window& window, const std::vector<PlainPacket>& extremes) : window_(window), extremes_(extremes) {}

  const Habits& habits(Stage stage) {
    if (!habits_[stage]) habits_[stage] = std::make_unique<Habits>(habits_of(window_, stage, may_trail(stage)));
    return *habits_[stage];
  }

  const NodeSet& may_trail(Stage stage) {
    if (!may_trail_[stage]) may_trail_[stage] = match::may_trail(window_, stage);
    return *may_trail_[stage];
  }

  /// The near stage must be the first.
  Doubling& doubling() {
    if (!doubling_) doubling_.emplace(window_, *this);
    return *doubling_;
  }

  /// Whether the flow is seen to send runs of identical packets too close for a stage's probes to stamp apart.
  bool sends_runs(Stage stage, FlowId flow) {
    if (!runs_[stage]) runs_[stage] = flows_with_runs(window_, stage, habits(stage));
    return runs_[stage]->contains(flow);
  }

  /// The same at the near stage, or its runs may close up on the way, or that stage has too few packets to show either
  /// a run or a leak.
  bool may_send_runs(FlowId flow) {
    if (records_in(window_.route.track->blocks(window_.from, window_.slots)) < Spread::fewest ||
        sends_runs(window_.from, flow))
      return true;
    if (!close_repeats_) close_repeats_ = flows_with_close_repeats(window_, window_.from, habits(window_.from));
    return close_repeats_->contains(flow);
  }

  /// A near tap that makes copies, and was dropping frames, may have kept only a later copy. Its stamp is then too late
  /// to time the packet by.
  bool may_lack_its_first_frame(const Sighting& sent) {
    return sent.copies < habits(window_.from).copies[sent.node] && segment().was_blind_to(sent);
  }

  bool clocks_may_lie() {
    if (!clocks_may_lie_) clocks_may_lie_ = agreement_of(window_).may_lie;
    return *clocks_may_lie_;
  }

  /// Whether something arrives that did not leave in the window.
  bool has_stragglers() {
    if (!has_stragglers_) {
      const Stretch stretch = forward_stretch(window_, window_.from, window_.to);
      has_stragglers_ = !Strangers(window_, stretch, window_.witness_slots(), window_.slack).seem_none();
    }
    return *has_stragglers_;
  }

  const Leaks& leaks(Stage from, Stage to) {
    const auto [known, is_new] = leaks_.try_emplace({from, to});
    if (is_new) known->second = leaks_between(window_, from, to);
    return known->second;
  }
  const std::optional<Blindness>& leak(Stage from, Stage to) { return leaks(from, to).likely; }

  /// Set if the stage's other lanes show that it misses packets. Asking can hold up the verdict.
  const std::optional<Doubt>& noticed_leak(Stage stage) {
    const auto [known, is_new] = noticed_.try_emplace(stage);
    if (!is_new || window_.lacking() != 0) return known->second;
    for (const Blindness& leak : noticed_leaks(window_, stage))
      known->second = {leak.reason, leak.nodes | known->second.value_or(Doubt()).blamed};
    return known->second;
  }

  Leg& leg(Stage from, Stage to) {
    const auto [known, is_new] = legs_.try_emplace({from, to}, window_, *this, from, to);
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
  std::array<std::unique_ptr<Habits>, stage_count> habits_;
  std::array<std::optional<NodeSet>, stage_count> may_trail_;
  std::array<std::optional<FlowSet>, stage_count> runs_;
  std::optional<FlowSet> close_repeats_;
  std::optional<Doubling> doubling_;
  std::optional<bool> clocks_may_lie_;
  std::optional<bool> has_stragglers_;
  std::map<std::pair<Stage, Stage>, Leaks> leaks_;
  std::map<Stage, std::optional<Doubt>> noticed_;
  std::map<std::pair<Stage, Stage>, Leg> legs_;
};

}  // namespace sojourn::match
