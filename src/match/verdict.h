// What the matcher says about one direction of a lane in one second. `results` turns it into rows and blocks.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock_suspects.h"
#include "batch/batch.h"

namespace sojourn::match {

enum class Segment : uint8_t { egress, wan, ingress, end_to_end, leg, transit };
inline constexpr int segment_count = 6;
/// Those before `leg`, which need only the probes at a path's two ends.
inline constexpr int main_segment_count = 4;

/// Only a path with a `via` has these.
constexpr bool is_part_of_wan(Segment segment) { return segment == Segment::leg || segment == Segment::transit; }

struct Counts {
  uint32_t delivered = 0;
  uint32_t lost = 0;
  uint32_t unknown = 0;
  uint32_t pending = 0;
  uint32_t duplicates = 0;
  /// Sightings that may be copies of a packet in sent(), or packets of their own. They count nowhere else.
  uint32_t repeats = 0;
  /// Only in `egress`: delivered or unknown packets that passed no hand-off's tap, as in a tunnel. `wan` lacks them.
  uint32_t unseen = 0;
  /// The other such packets that `wan` lacks: a hand-off could not have reported them, as when it was blind.
  uint32_t missed = 0;
  /// The delivered and lost datagrams entered as this many IP packets more than their number.
  uint32_t fragments = 0;
  /// Of all those IP packets, from `lost` to `lost + lost_fragments` were lost.
  uint32_t lost_fragments = 0;
  uint32_t companions =
      0;  ///< For each sample, the others of its flow that share its core, and so were selected with it.
  uint32_t reordered = 0;  ///< Delivered samples that arrived after a sample of their flow that left later.
  /// Only for a path: packets, not samples, that repeat the bytes of many before them and so had no draw of their own.
  /// Its samples say nothing of their fate.
  uint32_t undrawn = 0;

  [[nodiscard]] uint32_t sent() const { return delivered + lost + unknown + pending; }
  bool operator==(const Counts&) const = default;
};

struct Cause {
  Reason reason = Reason::capture_drops;
  std::string probe;

  auto operator<=>(const Cause&) const = default;
};

/// What rows have in common, kept once because most rows are alike in it.
struct Circumstances {
  std::vector<std::string> to;
  uint32_t one_in = 1;
  std::optional<Nanos> delay_error;  ///< Unset if no bound is finite: the delays then serve for variation only.
  Nanos variation_error{};
  batch::Basis basis = batch::Basis::traffic;
  std::vector<Cause> unknown_because;
  ClockSuspects suspects = ClockSuspects::unrecorded;

  bool operator==(const Circumstances&) const = default;
};

/// One row. Its timed packets' delays are `timed` values of its entry's delays_us from `first_delay`, in any order.
struct Tally {
  uint32_t flow = 0;           ///< Index into the verdict's flows. Unused in a path's tally.
  uint32_t circumstances = 0;  ///< Index into its entry's circumstances.
  Counts counts;
  uint32_t first_delay = 0;
  uint32_t timed = 0;

  bool operator==(const Tally&) const = default;
};

/// The samples of one watch's flows, under the definition that it had in the second.
struct WatchTally {
  uint32_t id = 0;  ///< config::id_of() its name.
  uint32_t one_in = 1;
  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;

  bool operator==(const WatchTally&) const = default;
};

/// The packets that entered a segment at one probe.
struct Entry {
  std::string from;
  Tally path;
  std::vector<Tally> flows;
  std::vector<Circumstances> circumstances;
  std::vector<int32_t> delays_us;
  /// The names that they had in this second. Only a segment that is a circuit has any.
  std::string carrier;
  std::vector<std::string> other_carriers;  ///< In order. The path crosses these too.
  // What the second shows beyond the path's samples (rows/unsampled.h).
  uint32_t vanished = 0;  ///< With no sample: the packets that went in, if over three quarters did not come out.
  bool passed = false;    ///< At least a quarter of all its packets got through, though its samples do not show that.
  bool deserted = false;  ///< It had no packet, and flows that it had just carried went by another carrier.
  bool relieves = false;  ///< It had been silent, and took flows that another carrier had just carried.
  bool rowless = false;   ///< The entry holds nothing but these, and has no row.
  bool untold = false;    ///< It had packets that were not sampled, and the lists do not show what became of them.
  std::vector<WatchTally> watches;  ///< Those with samples, or that were thinned, in order of id.
  /// If not 0, only a guess places `from` in time, and its packets may have passed this long before or after the
  /// second.
  uint32_t time_error_ms = 0;
  std::optional<batch::Traffic> traffic;  ///< All packets of the direction that `from` saw, if it counted them.
  /// The path's samples by DSCP, which each has as its `flow`, in order. A sole class has nothing else: it is the path.
  /// The delays of several lie within the path's.
  std::vector<Tally> classes;

  bool operator==(const Entry&) const = default;
};

/// The rows that turn final together.
struct SegmentVerdict {
  Segment segment = Segment::wan;
  /// No further input can change it. It is final once it is committed.
  bool settled = false;
  std::vector<std::string> waiting_for;
  std::vector<Entry> entries;  ///< In order of name. Empty if there was no traffic.

  bool operator==(const SegmentVerdict&) const = default;
};

struct Verdict {
  Second time = 0;
  std::string src_site;
  std::string dst_site;
  uint32_t loss_wait_ms = 0;
  std::vector<FlowKey> flows;  ///< May hold flows that no tally names.
  std::vector<SegmentVerdict> segments;

  bool operator==(const Verdict&) const = default;
};

}  // namespace sojourn::match
