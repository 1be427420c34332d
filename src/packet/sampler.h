// From frames to the few packets that every probe keeps (docs/selection.md).
#pragma once

#include <array>
#include <vector>

#include "config/network.h"
#include "packet/capture.h"
#include "packet/outside.h"
#include "packet/vectors.h"

namespace sojourn::packet {

/// The deployment's secret. Both hash keys derive from it and the network file's key epoch.
using HashSecret = std::array<uint8_t, 32>;

/// Seen from the probe's site.
enum class Direction : uint8_t { outbound, inbound };

/// A packet with no more hops to live than this may be a traceroute's. Hosts begin with 32 or more.
inline constexpr uint8_t low_hop_limit = 30;

struct Sample {
  Nanos stamp{};
  uint64_t digest = 0;
  FlowKey flow;
  uint16_t check = 0;  ///< The transport checksum, which can tell apart packets that differ beyond the hashed bytes.
  config::SiteId peer = 0;
  Direction direction = Direction::outbound;
  uint8_t one_in_log2 = 0;  ///< This flow's rate: a watch's, or the base rate.
  bool watch_only = false;  ///< The base rate alone would not have kept it.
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
};

struct SamplerSettings {
  config::NetworkPtr network;
  config::SiteId site = 0;
  HashSecret secret{};
  std::vector<Endpoint> collectors;  ///< Traffic to and from these is Sojourn's own. Hosts must be addresses.
  /// Hash no more than this many bytes from the start of the transport header. Lower it only for captures cut short.
  uint16_t hashed_transport_bytes = UINT16_MAX;
  Vectors vectors = widest_vectors();
};

/// Each frame on a lane is a LaneFrame, or follows one of its direction by less than this.
inline constexpr Nanos lane_frame_gap = 100ms;

/// A frame on a lane, kept or not. It tells a path that sampling passed over from one that carried nothing.
struct LaneFrame {
  Nanos stamp{};
  config::SiteId peer = 0;
  Direction direction = Direction::outbound;
  // These are set only if it has more data than a link of the usual MTU can carry. One tap cannot tell a jumbo frame
  // from packets that offload merged, but two taps can.
  uint16_t data_bytes = 0;  ///< Of a TCP segment.
  bool is_datagram = false;
};

struct Sampled {
  std::vector<Sample> samples;
  std::vector<Impairment> impairments;  ///< From frames that were merged, encrypted or cut short.
  std::vector<LaneFrame> lane_frames;
  std::vector<OutsideFrame> outside_frames;
  std::vector<std::string> warnings;  ///< About frames that cannot be read. Each comes at most once a minute.
};

/// One thread at a time may use a sampler.
class Sampler {
 public:
  explicit Sampler(const SamplerSettings& settings);
  Sampler(Sampler&&) noexcept;
  Sampler& operator=(Sampler&&) noexcept;
  ~Sampler();

  /// Appends to `out`.
  void sample(std::span<const Frame> frames, Sampled& out);

  /// Equal for two samplers exactly when they keep the same packets under the same digests.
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
