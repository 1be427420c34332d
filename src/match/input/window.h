// The slots that one attempt at a verdict may read, and a note of those that it needed and did not find.
//
// A verdict stays pure because it asks for input before it reads it, and counts as settled only if nothing that it
// asked for was lacking. It asks as late as it can, so a missing probe holds up only what could depend on it.
#pragma once

#include <array>

#include "match/input/route.h"
#include "match/verdict.h"

namespace sojourn::match {

/// Sightings of the same bytes this close together at one stage may be copies of one packet.
inline constexpr Time copy_spacing = 20'000;
/// An arrival is known for a late one if its packet left no more than this before the usual window.
inline constexpr Time late_memory = 4'000'000;

/// What a verdict on `second` reads when it waits in full. `slack` is the sum of both ends' errors.
[[nodiscard]] SlotRange full_window(Second second, Time loss_wait, Time slack);

/// No verdict on `second` is taken before this slot begins.
constexpr Slot first_horizon(Second second) { return first_slot_of(second + 1) + 1; }

/// A stretch of time for which some probes do not vouch.
struct Blindness {
  Time begin = 0;
  Time end = 0;
  Reason reason = Reason::capture_drops;
  NodeSet nodes = 0;

  [[nodiscard]] bool touches(Time from, Time to) const { return begin <= to && from < end; }
};

struct Packet;

class Window {
 public:
  /// Reads up to `horizon`, and back far enough to hold the sender of any arrival in the second.
  Window(const Route& route, Stage from, Stage to, Second second, Slot horizon);

  /// Whether these probes' slots are all held. Those that are not are noted as lacking.
  bool require(NodeSet nodes, SlotRange wanted);
  bool require(Stage stage) { return require(route.stages[stage], slots); }
  /// Requires the deep slots of a stage of either track. False if they are not joined: the attempt must then be made
  /// again.
  bool require_deep(const Track& track, Stage stage, Time memory = late_memory);
  /// What the probe's review says of the second. If that is awaited, the probe is noted as lacking `latest_slot`.
  [[nodiscard]] std::vector<TapDoubt> require_review(Node node);
  [[nodiscard]] NodeSet lacking() const { return lacking_; }
  [[nodiscard]] Slot first_lacking(Node node) const { return first_lacking_[node]; }

  [[nodiscard]] AxisError axis_error(Stage stage) const;
  /// The rate at which a probe kept unwatched packets in the second.
  [[nodiscard]] uint8_t one_in_log2(Node node) const;
  /// Whether these probes had one set of settings in those of the slots that are the window's.
  [[nodiscard]] bool run_alike(NodeSet nodes, SlotRange range) const;
  /// Gaps, unhealthy ranges and unusable batches within `range`, whose blocks must have been joined.
  [[nodiscard]] std::vector<Blindness> blindness(Stage stage, SlotRange range) const;

  /// When a stage may have let a twin of one of the second's packets pass unrecorded: it was blind, or kept other
  /// packets under other digests.
  [[nodiscard]] std::vector<Blindness> blindness_to_twins(Stage stage) const;

  /// The route's stage that has the same probes as a stage of either track.
  [[nodiscard]] Stage stage_of(const Track& track, Stage stage) const {
    return &track == route.track ? stage : opposite(stage);
  }

  [[nodiscard]] Time begin() const { return time_of(slots.begin); }
  [[nodiscard]] Time end() const { return time_of(slots.end); }
  /// The window less its first part, where a packet that seems alone may have had a twin just before.
  [[nodiscard]] SlotRange witness_slots() const { return {(slots.begin + own_slots.begin + 1) >> 1, slots.end}; }
  [[nodiscard]] SlotRange deep_slots(Time memory = late_memory) const {
    return {slots.begin - memory / slot_time, slots.end};
  }

  /// The memory that reaches the earliest slot that any verdict on this second reads.
  [[nodiscard]] Time longest_memory() const;

  const Route& route;
  const Stage from;
  const Stage to;
  const Second second;
  const SlotRange own_slots;  ///< The second's.
  const Time loss_wait;
  Segment segment = Segment::wan;  ///< Two may have the same stages.
  SlotRange slots;
  Time slack = 0;                         ///< A delay read off the axis is true to within this.
  bool assumed = false;                   ///< Nothing vouches for the slack.
  std::array<Time, 2> memory_required{};  ///< Of the route's track, and of the reverse.
  bool must_join_deep = false;
  Time memory = late_memory;  ///< How far back the loss rules look for a stranger's sender.
  /// For a leg or a transit, whose arrivals are not the far stage's: packets that began it after the second.
  const std::vector<Packet>* pursuers = nullptr;
  bool strangers_may_be_late = false;

 private:
  NodeSet lacking_ = 0;
  ByNode<Slot> first_lacking_;
};

}  // namespace sojourn::match
