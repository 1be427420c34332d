// Pairs identical packets between two stages on the best evidence that there is: transport checksums, then the range
// of delays that lone packets took at the time, then the loss wait alone.
#pragma once

#include "match/fate/twins/wildcards.h"

namespace sojourn::match {

/// Both stages' blocks in the window must have been joined.
class Leg {
 public:
  Leg(Window& window, Survey& survey, Stage from, Stage to);

  [[nodiscard]] Neighbours& neighbours() { return neighbours_; }

  [[nodiscard]] const Spells& blind() const { return wildcards_.blind(); }
  [[nodiscard]] bool is_blind_at(Time time) const { return wildcards_.blind().find(time, time) != nullptr; }
  [[nodiscard]] bool was_blind_to(const Sighting& sent) const {
    return wildcards_.blind().find(sent.at(), sent.at() + in_micros(batch::fold_window), only(sent.node)) != nullptr;
  }

  /// Whether an arrival is slow, and the far tap was blind when the packet was due. It may then be the network's copy.
  [[nodiscard]] bool may_have_missed_the_first_copy(const Group& group, const Sighting& sent, const Sighting& arrival);

  /// For a group's only sender and arrival: marks the arrival, and says what is to blame if it is contested.
  [[nodiscard]] std::optional<Doubt> contest(const Group& group, const Sighting& sent, Passage& arrival);

  /// Judges the senders in `judged`. Copies of them are known to travel up to `echo` behind. The answer lasts until the
  /// next call.
  const Pairing& pair(const Group& group, std::span<const Passage> senders, std::span<Passage> arrivals,
                      SlotRange judged, Time echo = 0);
  /// What put some arrival of the last pairing in doubt, if anything but its known twins did.
  [[nodiscard]] std::optional<Doubt> doubt() const { return doubt_; }

 private:
  void add_witnesses_with_copies(Survey& survey);
  void add_witnesses_by_two_carriers();
  [[nodiscard]] bool crosses_carriers() const;
  [[nodiscard]] bool went_another_way(const Group& group, std::span<const Passage> senders,
                                      std::span<const Passage> arrivals, const PairingRules& rules,
                                      const Spread& spread);
  [[nodiscard]] bool took_another_carrier(const Group& group);
  [[nodiscard]] Spread spread_between(NodeSet nodes) const;
  PairingRules rules_given(const Spread& spread, const Custom& custom);
  std::optional<Doubt> mark(const Group& group, std::span<const Passage> senders, std::span<Passage> arrivals,
                            const PairingRules& rules, NodeSet nodes);
  void pair_by_rhythm(std::span<const Passage> senders, std::span<const Passage> arrivals, PairingRules rules,
                      Pairing& pairing);
  void pair_by_time(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                    const Spread& spread, Pairing& pairing);
  void doubt_the_unaccompanied(std::span<const Passage> senders, std::span<const Passage> arrivals, PairingRules rules,
                               Pairing& pairing);

  Window& window_;
  Stage from_;
  Stage to_;
  Wildcards wildcards_;
  PairingRules rules_;
  Neighbours neighbours_;
  std::array<const Habits*, 2> trailing_{};  // Each stage's, if some of its taps' copies trail.
  bool surveyed_ = false;
  std::optional<DelayRange> overdue_;

  Pairing pairing_;
  std::optional<Doubt> doubt_;
};

}  // namespace sojourn::match
