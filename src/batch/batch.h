// What a probe reports: one immutable batch for each slot, or a gap (docs/formats/batch.md).
#pragma once

#include <algorithm>
#include <optional>
#include <variant>

#include "base/level.h"
#include "batch/slice.h"
#include "batch/transit.h"

namespace sojourn::batch {

/// A report past one of these limits is refused.
inline constexpr Nanos longest_batch = 4 * slot_length;
inline constexpr size_t most_unhealthy_ranges = 4096;
inline constexpr size_t most_hop_samples = 64;
inline constexpr size_t most_outside_ends = 1024;
inline constexpr size_t most_unnamed_end_bytes = 4096;
inline constexpr size_t most_trace_bytes = 1 << 20;
inline constexpr size_t most_tunnels = 1024;
inline constexpr size_t most_notices = 1024;
inline constexpr size_t most_passing = 64;
inline constexpr size_t most_memberships = 1024;
inline constexpr size_t most_slices = 65536;
inline constexpr uint8_t most_one_in_log2 = 31;

/// What a bound rests on, strongest first.
enum class Basis : uint8_t { anchor, declared, holdover, traffic };

/// Whether the probe's source surely agrees with the collectors' time, or surely does not. Unknown before version 5.
enum class Concord : uint8_t { unknown, agrees, differs };

/// True time is the probe's clock plus an offset, give or take `error`. The offset runs linearly over the batch.
struct Anchor {
  Nanos offset_at_start{};
  Nanos offset_at_end{};
  Nanos error{};
  Basis basis = Basis::anchor;

  bool operator==(const Anchor&) const = default;
};

/// Batches tile the probe's own clock. The probe steers that clock onto the axis by making batches a little longer or
/// shorter than a slot, so a record's second is simply its batch's, and its stamp stays unbent for measuring delay.
struct ClockEvidence {
  uint64_t epoch = 0;  ///< Changes when the clock steps or restarts. Stamps of different epochs cannot be compared.
  Nanos start{};       ///< The probe's clock where the batch begins.
  Nanos length = slot_length;
  /// A record truly passed within this of the slot's start plus its offset.
  Nanos axis_error{};
  /// Without an anchor, nothing vouches for axis_error: the stamps come from a file. With one, see disputes_collectors.
  bool axis_assumed = false;
  Nanos stamp_lateness{};  ///< An ordinary stamp is late by no more than this. An anchor's error already covers it.
  bool timed = true;       ///< False if the clock ran unevenly: the records then count for loss, but give no delay.
  std::optional<Anchor> anchor;
  Concord concord = Concord::unknown;
  /// Beside its lateness, any stamp may be off by this either way. An anchor's error covers it too. 0 before version 6.
  Nanos stamp_error{};

  /// The probe's source says that the collectors' time is wrong, and with it the axis of probes that have no source.
  [[nodiscard]] bool disputes_collectors() const { return axis_assumed && anchor; }

  bool operator==(const ClockEvidence&) const = default;
};

/// Where a stamp lies in its batch, in microseconds.
inline uint32_t offset_in(const ClockEvidence& clock, Nanos stamp) {
  return std::clamp(stamp - clock.start, 0ns, longest_batch) / 1us;
}

/// Offsets from `begin_us` up to `end_us` for which the probe does not vouch.
struct Unhealthy {
  uint32_t begin_us = 0;
  uint32_t end_us = 0;
  Reason reason = Reason::capture_drops;

  bool operator==(const Unhealthy&) const = default;
};

/// One of the few smallest digests of a direction across all lanes, with none left out between them. A site's probes
/// pick the same ones, which bounds the hops between them even where a lane is quiet, and shows what one of them
/// missed.
struct HopSample {
  uint64_t digest = 0;
  uint32_t offset_us = 0;
  Direction direction = Direction::outbound;
  uint16_t source = 0;    ///< source_tag(), or 0 in a report of version 1 or 2, which also leaves out repeated digests.
  bool repeated = false;  ///< The digest has or lately had another record, so it times nothing.
  uint16_t flow = 0;      ///< flow_tag(), or 0 before version 5.

  bool operator==(const HopSample&) const = default;
};

/// The traffic that may be a lane's packets under an address of no site (packet/outside.h).
struct OutsideTraffic {
  struct End {
    uint32_t hash = 0;
    uint32_t frames = 0;

    bool operator==(const End&) const = default;
  };

  std::vector<End> ends;        ///< Those with the smallest hashes, in order.
  uint32_t unnamed_frames = 0;  ///< Of all the others.
  /// A bit for each of the others, at bit_of(). Empty, as before version 4, it tells nothing.
  std::vector<uint8_t> unnamed_ends;

  /// By the leading bits of the hash, which a witness's server tag also has.
  [[nodiscard]] size_t bit_of(uint32_t end) const { return uint64_t{end} * 8 * unnamed_ends.size() >> 32; }
  [[nodiscard]] bool names(uint32_t end) const { return std::ranges::binary_search(ends, end, {}, &End::hash); }
  /// False only if no frame had this end.
  [[nodiscard]] bool may_hold(uint32_t end) const {
    if (unnamed_frames == 0 || (!ends.empty() && end <= ends.back().hash)) return names(end);
    return unnamed_ends.empty() || (unnamed_ends[bit_of(end) / 8] >> bit_of(end) % 8 & 1) != 0;
  }

  bool operator==(const OutsideTraffic&) const = default;
};

/// The encrypted frames between two outer addresses, of which one or both belong to no site.
struct Tunnel {
  uint32_t ends = 0;  ///< A hash of the two addresses, in their order. 0 stands for all that the budget left out.
  Direction direction = Direction::outbound;
  uint32_t frames = 0;
  bool is_new = false;  ///< It lately appeared, or its traffic doubled.

  bool operator==(const Tunnel&) const = default;
};

/// What one lane found out about this tap. The probe writes it down for all the others (docs/leaky-taps.md).
struct Notice {
  /// For `wrong_source`, `trait` says who contradicts its clock, and how far (match/notices/contradictions.h).
  enum class Kind : uint8_t {
    seems_to_miss,
    misses,
    seems_to_lack_flows,
    lacks_flows,
    wrong_source,
    host_elsewhere,
    late_scouts,  ///< It doubts no packet, but other notices may come too late (match/notices/late_scouts.h).
  };

  SlotRange slots;  ///< Packets that left then are in doubt. They may lie before or after the batch's own.
  Kind kind = Kind::seems_to_miss;
  uint32_t trait = 0;       ///< A hash of what the flows concerned share (batch/traits.h), or 0 for any flow.
  uint8_t one_in_log2 = 0;  ///< The tap lacked about one packet in so many. At most most_one_in_log2.

  bool operator==(const Notice&) const = default;
};

/// The tap saw a packet that runs between two other sites.
struct Passing {
  config::SiteId dst = 0;
  uint32_t trait = 0;  ///< Of its source's site and its destination (batch/traits.h).

  bool operator==(const Passing&) const = default;
};

/// What a slice is filed under.
using Filing = std::pair<Peer, Direction>;

/// The paths that each get the records of one multicast slice (batch/multicast.h).
struct Audience {
  Peer peer = 0;  ///< The slice's.
  std::vector<Filing> paths;

  bool operator==(const Audience&) const = default;
};

/// What a receiver's tap last saw of a multicast group.
struct Membership {
  uint32_t group = 0;  ///< group_tag(), or 0 for all that the budget left out.
  /// By packet::GroupSign::Kind: how many milliseconds before the batch's end, rounded up. 0 for never.
  std::array<uint64_t, 3> ages_ms{};

  bool operator==(const Membership&) const = default;
};

/// A silence of the tap, or of one of its interfaces, that passed for a pause in the traffic. It may as well have been
/// a mirror that flaps, which only a lane can tell.
struct Pause {
  uint32_t begin_us = 0;
  uint32_t end_us = 0;

  bool operator==(const Pause&) const = default;
};

/// What a probe adds to its headers from this level on.
struct Additions {
  static constexpr Level level = 2;

  uint64_t rules_fingerprint = 0;  ///< The sampler's, or 0 below the level.
  std::vector<Pause> pauses;
  std::optional<std::array<bool, 2>> whole_hop_lists;  ///< By direction. See hop_lists.h.

  bool operator==(const Additions&) const = default;
};

/// What it adds from this level on.
struct LaterAdditions {
  static constexpr Level level = 3;

  /// The site to which the tap kept the most outbound records, or 0. Set only at a site with one stage.
  config::SiteId busiest_peer = 0;
  /// Whether its own paths' slices have their Headcount::servers. False if the budget had no room for them all.
  bool lists_servers = false;
  /// It lists pauses, and its tap has several interfaces, of which one alone may have been dark in them.
  bool pauses_may_be_a_fibres = false;

  bool operator==(const LaterAdditions&) const = default;
};

struct Header {
  config::ProbeId probe = 0;
  config::SiteId site = 0;
  Slot slot = 0;
  uint64_t incarnation = 0;  ///< Differs for each run of the probe.
  uint64_t fingerprint = 0;  ///< The sampler's.
  uint8_t one_in_log2 = 0;
  ClockEvidence clock;
  std::vector<Unhealthy> unhealthy;
  std::vector<HopSample> hop_samples;
  uint64_t frames = 0;           ///< All that the tap saw.
  uint32_t records = 0;          ///< In all slices.
  uint32_t doubled_records = 0;  ///< Those with copies folded in: most of them, on a tap that doubles everything.
  OutsideTraffic outside;
  /// A direction with no slice carried no packet. False if the budget had no room to count them all.
  bool counts_every_direction = false;
  /// Of the cluster's network file that the probe followed. 0 if it followed its own file, and before version 5.
  uint64_t network_version = 0;
  uint32_t roster = 0;  ///< roster_of() its site, in that file.
  /// What internet services sent to the site's clients (packet::is_answer). Its many ends would crowd the servers' out
  /// of `outside`, which holds them before version 5.
  OutsideTraffic outside_answers;
  // The rest is new in version 6.
  uint32_t addresses = 0;  ///< addresses_of() the network file that the probe followed.
  Bytes traces;            ///< The digests of selected frames that are on no lane (batch/traces.h).
  std::vector<Tunnel> tunnels;
  std::vector<Notice> notices;
  uint32_t copy_lag_us = 0;  ///< How far this tap's copies habitually trail their packets, or 0 if it makes none.
  std::vector<Passing> passing;
  bool out_of_touch = false;  ///< No notice could have reached the probe: it was cut off, or read a file.
  Vias vias;  ///< The third sites' probes that see this probe's traffic pass, as collectors have told it.
  uint64_t own_traffic = 0;  ///< The collectors whose traffic it left out (batch/own_traffic.h).
  std::vector<Audience> audiences;
  std::vector<Membership> memberships;
  /// The least shed bits of every direction, for unwatched and for watched flows. They are 0 unless the budget had no
  /// room for the slices of some directions that were thinned.
  std::array<uint8_t, 2> shed_bits{};
  Since<Additions::level, Additions> additions;
  Since<LaterAdditions::level, LaterAdditions> later_additions;

  bool operator==(const Header&) const = default;
};

struct EncodedSlice {
  Peer peer = 0;
  Direction direction = Direction::outbound;
  SharedBytes bytes;

  bool operator==(const EncodedSlice&) const = default;
};

struct Path {
  config::SiteId src = 0;
  config::SiteId dst = 0;
};
/// For a slice of a probe at `site`. A multicast slice has none: it is dealt out before anything asks.
[[nodiscard]] inline Path path_of(config::SiteId site, const EncodedSlice& slice) {
  const config::SiteId other = packet::destination_in(slice.peer);
  if (slice.direction == Direction::inbound) return {other, site};
  return {slice.direction == Direction::outbound ? site : packet::source_in(slice.peer), other};
}
[[nodiscard]] inline config::Lane lane_of(config::SiteId site, const EncodedSlice& slice) {
  const Path path = path_of(site, slice);
  return config::Lane::between(path.src, path.dst);
}

/// A whole batch, or the part of one that some shards hold. A direction with no slice had no records. An empty
/// slice says that frames passed and none was kept, or at a blind tap that the direction was in use.
struct Batch {
  Header header;
  std::vector<EncodedSlice> slices;  ///< In order of peer, then direction.

  bool operator==(const Batch&) const = default;
};

/// The probe has nothing for these slots. A batch for one of them beats the gap. A gap that runs to latest_slot lasts
/// until the probe next runs.
struct Gap {
  config::ProbeId probe = 0;
  SlotRange slots;
  uint64_t incarnation = 0;
  Reason reason = Reason::not_capturing;

  bool operator==(const Gap&) const = default;
};

/// Marks the gap of a stream that has had no frame yet, which its first frame takes back. Rows call it not_capturing.
inline constexpr Reason frameless_reason = Reason::never_reported;
/// A stream with no frame yet may have a late writer, or be a replay of the past. Unless it may be a standby, it is
/// waited for this long.
inline constexpr Nanos writer_patience = 60s;

using Report = std::variant<Batch, Gap>;

/// The self-contained form, for the spool and for collectors' disks. It is of the lowest level that holds the report.
[[nodiscard]] Bytes encode_report(const Report& report);
/// Checks the header against its limits, and the order of the slices. Times must lie within the axis's ends.
[[nodiscard]] Result<> check_report(const Report& report);
/// Applies check_report(), but leaves the slices encoded; they share `bytes`.
[[nodiscard]] Result<Report> decode_report(const SharedBytes& bytes);

}  // namespace sojourn::batch
