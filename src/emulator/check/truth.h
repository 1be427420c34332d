// What really happened on a route, in the terms of rows. It follows from the emulated packets alone.
#pragma once

#include <map>

#include "emulator/check/telltales.h"
#include "emulator/check/ways.h"
#include "emulator/selection.h"

namespace sojourn::emulator {

using results::Segment;

/// The segments that exist on the route.
[[nodiscard]] std::vector<SegmentEnds> segments_of(const Route& route);
/// The taps at which packets may enter the segment.
[[nodiscard]] std::vector<size_t> entrances_of(const Route& route, const SegmentEnds& ends);

/// One packet's way across one segment. A packet that no tap of the near stage saw has none.
struct Passage {
  FlowKey flow;
  uint64_t from = 0;        ///< A bit for each near tap that saw it, by its place in entrances_of().
  uint8_t near_copies = 0;  ///< Sightings at the near stage beyond the first.
  uint8_t far_copies = 0;
  /// If it is lost or seems so, thinning leaves it out beyond so many halvings.
  uint8_t halvings_survived = UINT8_MAX;
  bool delivered = false;  ///< It reached the far stage within the loss wait, seen or not.
  bool expired = false;    ///< Its TTL, or a leave, kept it from going that far: it is neither delivered nor lost.
  bool is_near_a_leave = false;  ///< It is multicast, and its receiver had left or may seem to have.
  bool short_lived = false;      ///< It left with a TTL that a long path might use up.
  bool bypassed = false;         ///< Its way leads past none of the far stage's taps, or may seem to.
  bool seems_lost = false;       ///< It was delivered, but a far tap missed it and nothing gives that tap away.
  bool identical = false;
  bool same_hash = false;        ///< It differs from others only beyond the hashed bytes.
  bool copies_are_moot = false;  ///< Its copies may as well be other packets (second_truth_test.cpp).
  bool watch_only = false;
  bool may_be_absent = false;     ///< It was seen only inside a merged frame.
  bool measurable = false;        ///< Nothing keeps a right answer from deciding it.
  bool borderline = false;        ///< The clocks cannot tell whether it was in time.
  bool is_beside_strays = false;  ///< It was lost, while strays came that it may have been taken for.
  bool has_several_ways = false;  ///< The captures do not show that it took this one.
  bool is_wayless = false;   ///< It is multicast, and is owed no fate because only `fed_by` or circuits could show it.
  bool is_unjoined = false;  ///< It is multicast, and its receiver has not been seen to get the group.
  bool is_spare = false;     ///< It is no passage but a SpareFrame, which a row may have among its repeats.
  bool witnessed = true;     ///< A probe that was not absent saw it, at any stage.
  /// A right answer may put it in any one of these seconds. There are several only where the clock is not declared.
  Second first = 0;
  Second last = 0;
  Second left_source = 0;      ///< On a step, the true second in which it passed its source's hand-off.
  std::optional<Nanos> delay;  ///< Set if it was delivered and a far tap saw it.
};

/// By segment.
using Passages = std::array<std::vector<Passage>, match::segment_count>;

class RouteTruth {
 public:
  /// `emulation` must outlive this.
  RouteTruth(const Emulation& emulation, const Route& route, const Mishaps& mishaps = {});

  [[nodiscard]] const Troubles& troubles() const { return troubles_; }

  [[nodiscard]] const std::vector<size_t>& entrances(Segment segment) const {
    return entrances_[static_cast<size_t>(segment)];
  }

  /// What the rows of the packets that entered at a tap in that second must state.
  [[nodiscard]] uint32_t time_error_ms(size_t tap, Second second) const {
    return time_errors_[tap].guess.stated_at(second);
  }

  /// How many sampled packets the strays so far could stand for, if they were rewritten ones.
  [[nodiscard]] uint64_t strays() const;

  /// Every passage that may belong to `second`. Ask for seconds in order.
  [[nodiscard]] Passages take(Second second);

 private:
  struct TimeError {
    GuessedPlace guess;
    double allowed_ms = 0;
  };

  /// The first and last second whose rows may hold a frame that passed the tap at that true time.
  [[nodiscard]] std::pair<Second, Second> seconds_for(size_t tap, Nanos time) const;
  /// `copies` are those of one packet, on different carriers.
  void file(std::span<const Packet> copies, const SegmentEnds& ends);
  /// Each of its legs, or its way across each hub.
  void file_steps(const Packet& packet, Segment segment);
  void file_spare(const SpareFrame& frame, const Packet& packet);
  void doubt_its_way(const Packet& packet, const SegmentEnds& ends, Nanos entered, Passage& passage) const;
  /// Fills in what the near stage saw. Returns when it first did, or `never`.
  [[nodiscard]] Nanos enter(std::span<const Packet> copies, const SegmentEnds& ends, Passage& passage) const;
  void leave(std::span<const Packet> copies, const SegmentEnds& ends, Nanos entered, Passage& passage) const;
  [[nodiscard]] bool are_copies_moot(std::span<const Packet> copies, const SegmentEnds& ends) const;
  [[nodiscard]] bool seems_lost(std::span<const Packet> copies, const SegmentEnds& ends, Nanos entered);
  [[nodiscard]] bool is_witnessed(const Packet& packet) const;

  const Emulation& emulation_;
  const Route& route_;
  Troubles troubles_;
  RouteWays ways_;
  WayDoubts way_doubts_;  // Of the packet that is being filed.
  bool has_absences_;
  std::vector<TimeError> time_errors_;  // For each tap.
  Nanos widest_shift_;
  std::vector<SegmentEnds> segments_;
  std::array<std::vector<size_t>, match::segment_count> entrances_;
  Tick next_tick_ = 0;
  uint64_t strays_ = 0;
  uint64_t kept_strays_ = 0;
  std::optional<NonceSearch> selection_;  // Under automatic rates, if the secret is known.
  std::vector<Packet> packets_;
  std::map<Second, Passages> seconds_;
  std::map<size_t, Telltales> telltales_;  // By tap.
};

struct SecondRange {
  Second begin = 0;
  Second end = 0;
};

/// The seconds in which a right answer may put any packet of the run.
[[nodiscard]] SecondRange seconds_of(const Emulation& emulation, const Mishaps& mishaps = {});

}  // namespace sojourn::emulator
