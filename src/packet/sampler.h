// From frames to the few packets that every probe keeps (docs/selection.md).
#pragma once

#include <array>
#include <vector>

#include "base/level.h"
#include "config/network.h"
#include "packet/capture.h"
#include "packet/digest.h"
#include "packet/outside.h"
#include "packet/places.h"
#include "packet/vectors.h"

namespace sojourn::packet {

/// The deployment's secret. Both hash keys derive from it and the network file's key epoch.
using HashSecret = std::array<uint8_t, 32>;

/// Seen from the probe's site.
enum class Direction : uint8_t {
  outbound,
  inbound,
  through,   ///< Between two other sites, one of which lists this one in `via`.
  multicast  ///< To declared groups, and owed to other sites. It is reported once for all their paths.
};
/// Whether the path begins or ends at the probe's site.
constexpr bool is_own(Direction direction) { return direction <= Direction::inbound; }

/// With a direction, it says what traffic is filed under. Of the site's own paths it is the other site. Otherwise its
/// high half is the source's site, and its low half the destination's, or the index of a [[multicast]] table.
using Peer = uint64_t;
constexpr Peer peer_between(config::SiteId source, uint32_t destination) { return Peer{source} << 32 | destination; }
constexpr config::SiteId source_in(Peer peer) { return static_cast<config::SiteId>(peer >> 32); }
constexpr uint32_t destination_in(Peer peer) { return static_cast<uint32_t>(peer); }

/// A packet with no more hops to live than this may be a traceroute's. Hosts begin with 32 or more.
inline constexpr uint8_t low_hop_limit = 30;

/// How many routers a packet has passed, if its sender began with 64, 128 or 255 as nearly all do.
constexpr std::optional<uint8_t> hops_taken(uint8_t hop_limit) {
  const auto hops = static_cast<uint8_t>((hop_limit > 128 ? UINT8_MAX : hop_limit > 64 ? 128 : 64) - hop_limit);
  return hops <= low_hop_limit ? std::optional(hops) : std::nullopt;
}

struct Sample {
  Nanos stamp{};
  uint64_t digest = 0;
  FlowKey flow;
  uint16_t check = 0;  ///< The transport checksum, which can tell apart packets that differ beyond the hashed bytes.
  Peer peer = 0;
  Direction direction = Direction::outbound;
  uint8_t one_in_log2 = 0;  ///< This flow's rate: a watch's, or the base rate.
  bool watch_only = false;  ///< The base rate alone would not have kept it.
  uint8_t hop_limit = 64;
  uint8_t size = 0;      ///< A TCP segment's data, in steps of 6 bytes up to the most that fit. 0 for any other packet.
  uint16_t ordinal = 0;  ///< Its place among all the packets of a lane's direction at this tap. It wraps round.
  uint64_t tally = 0;    ///< Of the TCP data that passed there before it (packet/stream_tally.h).
};

/// Frames since the sampler was made, by fate.
struct FrameCounts {
  uint64_t seen = 0;
  uint64_t kept = 0;
  uint64_t not_ip = 0;
  uint64_t malformed = 0;
  uint64_t cut_short = 0;
  uint64_t merged = 0;
  uint64_t later_fragments = 0;
  uint64_t off_lane = 0;  ///< Local, in transit, bound outside, multicast or Sojourn's own.
  uint64_t unreadable = 0;
};

/// What a tap has learned of the remote mirrors that bring it frames, and could not learn again while they are down.
struct Feeds {
  bool is_fed = false;                ///< By mirrors alone, so that no other frames show that it can see.
  std::vector<uint64_t> sessions;     ///< The numbered ones whose silence another feed would hide. Stored keys.
  bool has_plain_port = false;        ///< Beside those sessions.
  std::vector<uint32_t> left_groups;  ///< Nobody says twice that they have left one. By batch::group_tag().
  std::vector<uint8_t> fed_ports;     ///< The interfaces that mirrors alone feed, if the tap as a whole is not.
};

struct SamplerSettings {
  config::NetworkPtr network;
  config::SiteId site = 0;
  HashSecret secret{};
  std::vector<Endpoint> collectors;  ///< Traffic to and from these is Sojourn's own. Hosts must be addresses.
  /// Hash no more than this many bytes from the start of the transport header. Lower it only for captures cut short.
  uint16_t hashed_transport_bytes = UINT16_MAX;
  Vectors vectors = widest_vectors();
  Feeds feeds{};                 ///< Sampler::feeds(), as the probe's last run ended.
  uint64_t network_version = 0;  ///< In the cluster, or 0 for a probe's own file.
  Level level = levels_of_this_release().newest;
  config::ProbeId probe = 0;  ///< Whose tap it is, if that is known.
};

/// Each frame on a lane is counted in a LaneFrame whose stamp is closer to its own than this.
inline constexpr Nanos lane_frame_gap = 100ms;

/// Frames on a lane, kept or not (packet/census.h). It tells a path that sampling passed over from one that carried
/// nothing.
struct LaneFrame {
  Nanos stamp{};
  Peer peer = 0;
  Direction direction = Direction::outbound;
  // These are set only if it has more data than a link of the usual MTU can carry. One tap cannot tell a jumbo frame
  // from packets that offload merged, but two taps can.
  uint16_t data_bytes = 0;  ///< Of a TCP segment.
  bool is_datagram = false;
  uint32_t packets = 0;
  uint64_t bytes = 0;
  std::optional<uint8_t> most_hops;  ///< Only of packets in transit, which have no witnesses to tell it.
};

/// A direction's packets, kept or not, that share a place.
struct PlaceFrames {
  Nanos stamp{};
  Peer peer = 0;
  Direction direction = Direction::outbound;
  Place place = 0;
  uint32_t packets = 0;
};

/// From this level on, a slice has a headcount (batch/headcount.h).
inline constexpr Level level_with_headcounts = 3;

/// Packets with a hash that keeps recurring (packet/steady_cores.h).
struct SteadyFrames {
  Nanos stamp{};
  Peer peer = 0;
  Direction direction = Direction::outbound;
  bool watch_only = false;
  uint32_t core = 0;  ///< Of their digests, or 0 if they were not kept.
  uint32_t packets = 0;
};

/// An unsampled packet that may be one of its flow's specimens (packet/specimens.h).
struct SpecimenFrame {
  Nanos stamp{};
  config::SiteId peer = 0;
  uint32_t name = 0;
  uint16_t rank = 0;  ///< Bits of the selection hash, as is `mark`.
  uint16_t mark = 0;
  Direction direction = Direction::outbound;
};

/// Any fragment, of a packet or of a tunnel around it.
struct FragmentFrame {
  Nanos stamp{};
  uint64_t datagram = 0;  ///< A hash of the addresses and the identification.
  uint32_t begin = 0;
  uint32_t end = 0;
  bool is_last = false;
  bool is_on_lane = false;  ///< Otherwise it has no peer and no direction.
  Peer peer = 0;
  Direction direction = Direction::outbound;
  uint32_t content = 0;            ///< Of a first fragment: bits of its selection hash.
  std::optional<uint64_t> digest;  ///< If it was kept.
  /// A hash of the addresses, if they are UDP's and do not lead from one site to another, as a remote mirror's. Or 0.
  uint32_t wrapping = 0;
};

/// One of the frames whose addresses are both at other sites, and of which at most one is noted in a millisecond.
struct ForeignFrame {
  Nanos stamp{};
  Address src{};
  Address dst{};
  uint8_t hop_limit = 0;
};

/// A sign of whether the probe's site wants a group that it is declared to receive (packet/membership.h).
struct GroupSign {
  enum Kind : uint8_t { left, joined, arrived };

  Nanos stamp{};
  Address group{};
  Kind kind = left;
  /// Set if it is instead a sign of whether this tap carries what that site sends to the group. 0 is any site.
  std::optional<config::SiteId> source;
  uint8_t hop_limit = 0;            ///< Of such an arrival.
  bool is_for_shared_tree = false;  ///< Such a leave does not undo a join that named the source.
  /// Set if it is instead a sign of whether the site wants what this one host sends to the group. All zeros stand for
  /// the hosts that the message does not name.
  std::optional<Address> sender;
  bool is_restated = false;  ///< A host answers a query. That does not undo another's join.
  bool is_from_router = false;
  /// Set if it is instead a router's word on how long it waits before it heeds a leave: of this group, or with none of
  /// any prune.
  std::optional<Nanos> patience;
};

struct Sampled {
  std::vector<Sample> samples;
  std::vector<Impairment> impairments;  ///< From frames that were merged, encrypted or cut short.
  std::vector<LaneFrame> lane_frames;
  std::vector<OutsideFrame> outside_frames;
  std::vector<Trace> traces;
  std::vector<TunnelFrame> tunnel_frames;
  /// Those of quiet directions that were not kept. In place of a digest each has bits of the selection hash.
  std::vector<Sample> unsampled;
  std::vector<FragmentFrame> fragments;
  std::vector<ForeignFrame> foreign_frames;
  std::vector<GroupSign> group_signs;
  std::vector<SteadyFrames> steady_frames;
  std::vector<SpecimenFrame> specimens;
  std::vector<Nanos> hollow_frames;   ///< Their stamps, in the order of the frames (packet/hollow.h).
  std::vector<std::string> warnings;  ///< About frames that cannot be read. Each comes at most once a minute.
  std::vector<std::pair<config::SiteId, config::SiteId>> passing;  ///< Paths between other sites (packet/unmeasured.h).
};

/// One thread at a time may use a sampler.
class Sampler {
 public:
  explicit Sampler(const SamplerSettings& settings);
  Sampler(Sampler&&) noexcept;
  Sampler& operator=(Sampler&&) noexcept;
  ~Sampler();

  /// Shares what `earlier`, which read the same tap under other settings, knows of its mirrors and fragments. One
  /// thread at a time may then use the two.
  void go_on_from(const Sampler& earlier);

  /// Appends to `out`.
  void sample(std::span<const Frame> frames, Sampled& out);
  /// Appends the counts of the busy directions since the last call, under this stamp.
  void sum_up(Nanos stamp, Sampled& out);
  /// The same for the places of all directions.
  void sum_up_places(Nanos stamp, std::vector<PlaceFrames>& out);

  /// Whether the capture holds too little of some lane's packet for a full hash.
  [[nodiscard]] bool cuts_a_lanes_packet(std::span<const Frame> frames) const;

  [[nodiscard]] Feeds feeds() const;

  /// Equal for two samplers exactly when they keep the same packets under the same digests, but for their levels
  /// (packet/fingerprint.h).
  [[nodiscard]] uint64_t fingerprint() const;
  [[nodiscard]] const FrameCounts& counts() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// What probes with a short snap length agree to hash. Nothing if it is unknown (0), or holds most frames' full share.
[[nodiscard]] std::optional<uint16_t> transport_bytes_within(uint32_t snap_length);
/// The largest `hashed_transport_bytes` that these frames can supply, leaving out any that hold next to nothing.
[[nodiscard]] uint16_t transport_bytes_held(std::span<const Frame> frames);

}  // namespace sojourn::packet
