// What was truly wrong at a route's taps and on its hops, and when. It decides which of a row's excuses hold, and
// which packets a right answer must decide.
#pragma once

#include <map>

#include "emulator/check/tunnel_doubts.h"
#include "emulator/traffic.h"
#include "packet/keyed_hash.h"
#include "results/row.h"

namespace sojourn::emulator {

struct SegmentEnds {
  results::Segment segment;
  int near_stage;
  int far_stage;
};

/// Whether it is one of those into which hubs cut `wan`.
[[nodiscard]] inline bool is_step(results::Segment segment) {
  return segment == results::Segment::leg || segment == results::Segment::transit;
}
[[nodiscard]] inline bool crosses_wan(const SegmentEnds& ends) {
  return is_step(ends.segment) || (ends.near_stage < 2 && ends.far_stage >= 2);
}

/// What analyze announces of a capture that it places by a guess.
struct GuessedPlace {
  uint32_t stated_error_ms = 0;  ///< The largest.
  std::vector<Nanos> shifts;     ///< Each stamp is moved by one of these.
  /// The rows of the seconds from `surer_from`, up to `surer_until`, state only `surer_error_ms`.
  Second surer_from = 0;
  Second surer_until = 0;
  uint32_t surer_error_ms = 0;

  [[nodiscard]] uint32_t stated_at(Second second) const {
    return surer_from <= second && second < surer_until ? surer_error_ms : stated_error_ms;
  }
};

/// Faults that the scenario does not play, such as those of a simulated cluster.
struct Mishaps {
  /// For each tap by its index, when its probe's records may not have reached the collectors.
  std::map<size_t, std::vector<Window>> absences;
  /// When some probe kept fewer packets than the network file asks for.
  std::vector<Window> thinned;
  /// When the probes did not all run the same settings.
  std::vector<Window> unsettled;
  /// For each tap by its index, when its probe went by a network file that was no longer in force.
  std::map<size_t, std::vector<Window>> outdated;
  /// For each tap by its index, the error that its probe stated for its place on the axis, by the second of the run.
  std::map<size_t, std::map<Second, double>> stated_errors_s;
  /// The collectors, from which a probe with no clock source takes its time, had wrong clocks.
  bool wrong_time_given = false;
  std::map<size_t, GuessedPlace> guesses;  ///< By the tap's index.
  /// The probes'. Without it, the truth cannot tell which packets thinning kept.
  std::optional<packet::HashSecret> secret;
};

/// What the packets that entered a segment in one second were like.
struct Doubts {
  bool twins = false;       ///< Some were identical, or had copies.
  bool borderline = false;  ///< One took so nearly the loss wait that the clocks cannot tell.
  bool short_lived = false;
  bool bypassed = false;
  bool multicast = false;
  bool near_a_leave = false;
  bool missing_datagram = false;
  bool ping_in_vain = false;  ///< One of the row's own is a missing ping to one of the UnseenSubnets.
  bool several_ways = false;
  /// One of the row's own is missing from a step, and left its source in an earlier second whose `wan` was thinned.
  bool left_while_thinned = false;
  bool unjoined = false;  ///< One is of a group that its receiver has not been seen to get.
};

class Troubles {
 public:
  /// `emulation` must outlive this.
  Troubles(const Emulation& emulation, const Route& route, const Mishaps& mishaps);

  /// Whether the row's `cause` names something that did happen, near enough to the row's second to bear on it.
  [[nodiscard]] bool bear_out(const match::Cause& cause, const results::Row& row, const SegmentEnds& ends,
                              Doubts doubts) const;
  /// Whether the tap's probe may have no record of some frames that the tap captured in `second`.
  [[nodiscard]] bool may_withhold(size_t tap, Second second) const;
  [[nodiscard]] bool is_absent(size_t tap, Nanos time) const;
  /// Whether its probe never stopped between those times, and so remembers what it saw at the first.
  [[nodiscard]] bool runs_throughout(size_t tap, Nanos since, Nanos until) const;
  /// Whether a verdict on a packet of that time may read some of the window, or a time when those taps had trouble.
  [[nodiscard]] bool is_within_reach(const Window& window, Nanos time) const;
  [[nodiscard]] bool has_trouble_within_reach(std::span<const size_t> taps, Nanos time) const;
  [[nodiscard]] bool is_thinned(Second second) const;
  /// Both stages' taps are healthy around that time, and nothing between them rewrites the flow.
  /// Far taps that merely miss frames are no hindrance if one of them `saw_it`.
  [[nodiscard]] bool leave_measurable(const FlowKey& flow, Nanos entered, const SegmentEnds& ends, bool saw_it) const;
  /// Whether a tunnel brought a frame in the wait of a missing packet, which may therefore have arrived.
  [[nodiscard]] bool may_be_in_a_tunnel(const Packet& packet, Nanos entered, const SegmentEnds& ends) const;
  /// Whether the route's receiver may seem not to want a packet of the group that left then.
  [[nodiscard]] bool is_near_a_leave(uint32_t group, Nanos entered) const;
  /// Within the loss wait of that time's second.
  [[nodiscard]] bool has_strays_around(Nanos entered, const SegmentEnds& ends) const;
  /// Whether twins that left so far apart count in one row, and neither can pass for a copy of the other.
  [[nodiscard]] bool leave_twins_apart(Nanos entered, Nanos gap) const;
  /// How nearly a packet may take the loss wait before the stages' clocks cannot tell whether it was in time.
  [[nodiscard]] Nanos clock_doubt(const SegmentEnds& ends) const;

 private:
  enum class Kind : uint8_t {
    drops,
    misses,
    silence,
    offload,
    cut_short,
    disguise,
    clock_step,
    false_clock,
    absence,
    other_settings,
    idleness
  };
  struct Spell {
    Kind kind;
    Window window;
  };
  struct Span {
    double from_s;
    double until_s;
  };

  [[nodiscard]] bool bear_out_between(const match::Cause& cause, const results::Row& row, const SegmentEnds& ends,
                                      Doubts doubts) const;
  [[nodiscard]] bool bear_out_at(size_t tap, int stage, const match::Cause& cause, const results::Row& row,
                                 const SegmentEnds& ends, Doubts doubts) const;
  [[nodiscard]] std::optional<size_t> named_at_a_hub(const match::Cause& cause, const SegmentEnds& ends) const;
  [[nodiscard]] std::vector<Spell> spells_of(const Tap& tap) const;
  [[nodiscard]] std::vector<Spell> spells_with(const Mishaps& mishaps, size_t tap) const;
  [[nodiscard]] Span around(Second second, double before_s, double after_s) const;
  [[nodiscard]] Span reach_from(Nanos time) const;
  [[nodiscard]] bool names_a_tap_of(const match::Cause& cause, std::initializer_list<int> stages) const;
  [[nodiscard]] bool has(size_t tap, std::initializer_list<Kind> kinds, Span span) const;
  [[nodiscard]] bool has_any(size_t tap, Span span) const;
  [[nodiscard]] bool rewrites(const SegmentEnds& ends, Span span, const FlowKey* flow) const;
  [[nodiscard]] bool has_strays(const SegmentEnds& ends, Span span) const;
  [[nodiscard]] bool has_unlisted_tunnel(const SegmentEnds& ends, bool came_in, Span span) const;
  [[nodiscard]] bool was_caught(int stage, const results::Row& row, Span span) const;
  [[nodiscard]] bool has_doubtful_clocks() const;
  /// A verdict reads further by the errors that its two stages state.
  [[nodiscard]] double stated_slack_s(const SegmentEnds& ends, Span span) const;

  const Emulation& emulation_;
  const Route& route_;
  TunnelDoubts tunnels_{emulation_, route_};
  double loss_wait_s_;
  /// How far from true time the two sites' probes may place a packet.
  double axis_error_s_ = 0;
  std::map<size_t, std::vector<Spell>> spells_;
  /// Of the hubs' taps that the route does not use. A row may name them, but they excuse no packet.
  std::map<size_t, std::vector<Spell>> spells_beside_hubs_;
  std::vector<Window> thinned_;
  std::map<size_t, std::map<Second, double>> stated_errors_s_;
  bool any_spell_ = false;
};

[[nodiscard]] bool is_true_to_its_word(const Tap& tap);

}  // namespace sojourn::emulator
