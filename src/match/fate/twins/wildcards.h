// Senders that are not among those being paired: one that passed while the near stage was blind, left before the
// window, or outlasted the loss wait.
//
// A wildcard could explain almost any arrival, so it is admitted only where it does so as well as a known sender:
// if the arrival's delay is odd, or if the same bytes are to be expected of it.
#pragma once

#include "match/fate/neighbours.h"
#include "match/fate/twins/pairing.h"

namespace sojourn::match {

class Survey;

/// Delays this far from the custom are rare enough to be worth reading the deep slots for.
inline constexpr Time gross_oddness = copy_spacing;

struct Doubt {
  Reason reason = Reason::identical_packets;
  NodeSet blamed = 0;
};

struct UsualDelays {
  const Custom& own;  ///< Between a group's probes.
  const Custom& by_any_way;
  bool is_an_odd_way = false;  ///< Hardly any neighbour took it, which is as odd as a delay that none had.
};

/// Whether frames surely went unrecorded.
[[nodiscard]] bool drops_frames(const Blindness& span);

/// Whether traffic surely went on during one of the spells, which are those of `slots`. A capture often ends, or
/// falls silent, just because the traffic does.
[[nodiscard]] bool cuts_in(SlotRange slots, const Spells& blind, const Blindness& span);

class Wildcards {
 public:
  Wildcards(Window& window, Survey& survey, Stage from, Stage to);

  /// When the first stage may have let a twin pass, by its own word or in a suspected leak.
  [[nodiscard]] const Spells& blind() const { return blind_; }

  /// Sets each arrival's `odd`, `shaded` and `contested`. Both lists are in order of time, and there is a sender.
  /// Returns the blind spell to blame, if any is.
  std::optional<Doubt> mark(const Group& group, std::span<const Passage> senders, std::span<Passage> arrivals,
                            const PairingRules& rules, const UsualDelays& customs);

  /// Packets have been seen to take this long, which is past the loss wait.
  std::optional<DelayRange> overdue;

 private:
  [[nodiscard]] std::optional<Doubt> out_of_sight(const Group& group, Time since);
  [[nodiscard]] std::optional<Doubt> unseen_twin(const Group& group, std::span<const Passage> senders,
                                                 std::span<const Passage> arrivals, bool has_spare);
  [[nodiscard]] bool is_odd_after_trouble(const Passage& arrival) const;
  [[nodiscard]] bool is_seen_more_often(const Group& group, size_t senders, Stage end);
  bool let_packets_pass(const Blindness& span) { return cuts_in(window_.slots, blind_, span) || has_strangers(); }
  bool has_strangers();

  Time closest_twins();

  Window& window_;
  Survey& survey_;
  Stage from_;
  Stage to_;
  Spells blind_;
  bool is_troubled_ = false;  // It was blind while it was capturing.
  std::optional<Spells> deep_blind_;
  std::optional<Time> closest_twins_;
  std::optional<bool> has_strangers_;
  std::optional<bool> surplus_may_be_twins_;
};

}  // namespace sojourn::match
