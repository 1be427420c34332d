// A device may change in place what selection hashes: a datagram's IP ID, or the timestamps of a SYN that has no ID.
// Each tap then keeps other packets. A busy service shows that by its strangers, but a quiet one may have none for many
// seconds. So all such packets of a quiet service leave a trace at both ends (journal/tracing-quiet-services.md).
//
// A service is the tag of a flow's lower port.
#pragma once

#include "base/level.h"
#include "packet/dissect.h"
#include "packet/extra_traces.h"

namespace sojourn::packet {

// Up to QuietServices, all of this is stored, so it must never change.

inline uint16_t service_tag(const FlowKey& flow) { return port_tag(std::min(flow.src_port, flow.dst_port)); }

/// The core of a packet's trace, which such a device leaves alone. The bits after it are of what the device changes.
inline uint32_t lasting_core(uint64_t digest, const FlowKey& flow, uint64_t from_site, uint64_t to_site) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  uint64_t hash = flow.proto == protocol::udp ? core_of(digest) : uint32_t{flow.src_port} << 16 | flow.dst_port;
  for (const uint64_t word : {uint64_t{flow.proto}, from_site, to_site}) hash = (std::rotl(hash, 29) ^ word) * odd;
  return core_of(hash);
}

/// From level 3 on, it stands in for the lasting core where such a device may spare nothing but the service: that of a
/// SYN, whose client's port may change too, and of a datagram whose core holds its ID for want of varied data.
inline uint32_t core_of_service(const FlowKey& flow, uint64_t from_site, uint64_t to_site) {
  const uint16_t service = std::min(flow.src_port, flow.dst_port);
  return lasting_core(uint64_t{service} << core_bits, {.dst_port = service, .proto = flow.proto}, from_site, to_site);
}
inline constexpr Level level_with_service_cores = 3;
/// From that level on, multicast is traced too, as if it went to this site.
inline constexpr uint64_t any_receiver = 0;

/// Two cores that stand for no packet. A batch with the first lists all such packets, but for those of the services
/// that follow the second, in this batch or an earlier one. The bits after the first are 1 if it has service cores.
inline constexpr uint32_t lists_quiet_services = 1;
inline constexpr uint32_t service_is_busy = 2;

/// Until it is sealed, such a trace has its service for a port, and ones in the bits that are not stored.
inline Trace service_trace(Nanos stamp, uint32_t core, uint32_t detail, uint16_t service) {
  return {stamp, uint64_t{core} << core_bits | uint32_t{detail << (64 - portable_bits)} | UINT64_MAX >> portable_bits,
          service, OffLane::extra};
}
inline Trace sign_of_busy(Nanos stamp, uint16_t service) {
  return service_trace(stamp, service_is_busy, service, service);
}
inline bool is_service_trace(const Trace& trace) {
  return trace.kind == OffLane::extra && ~trace.digest << portable_bits == 0 && trace.port >> port_tag_bits == 0;
}

inline bool is_syn_without_id(const IpPacket& packet) {
  constexpr uint8_t syn = 0x02;
  return packet.proto == protocol::tcp && packet.id == 0 && packet.held > 13 && (packet.transport[13] & syn) != 0;
}

/// Picks the packets of each service until it has more than a few in a slot's time, and then none for some seconds.
class QuietServices {
 public:
  explicit QuietServices(uint32_t one_in) : quota_(quota_of_a_service(one_in)), udp_(one_in > 1 ? protocol::udp : -1) {}

  /// For every packet on a lane. TCP and UDP are mixed, so the protocol has no branch of its own.
  [[gnu::always_inline]] void note_if_datagram(const IpPacket& packet, const Frame& frame) {
    if (packet.ipv6 || packet.held < 4) return;
    const uint16_t service = service_in(packet.transport);
    if ((uint32_t{packet.proto == udp_} & uint32_t{!is_resting(service, frame)}) != 0) [[unlikely]]
      take(service, frame);
  }
  void note_if_syn(const IpPacket& packet, const Frame& frame) {
    if (udp_ >= 0 && is_syn_without_id(packet) && !is_resting(service_in(packet.transport), frame))
      take(service_in(packet.transport), frame);
  }

  // The caller clears both.
  std::vector<const Frame*> taken;
  std::vector<Trace> signs_of_busy;

 private:
  static constexpr size_t services = 1 << port_tag_bits;
  /// A period is about a slot.
  static constexpr int period_bits = 28;
  static constexpr uint32_t periods_of_rest = 16;

  struct Count {
    uint32_t period = 0;
    uint16_t packets = 0;
  };

  [[gnu::always_inline]] static uint16_t service_in(const uint8_t* transport) {
    return port_tag(std::min(load_be16(transport), load_be16(transport + 2)));
  }
  [[gnu::always_inline]] static uint32_t period_of(const Frame& frame) { return frame.stamp.count() >> period_bits; }
  /// A stamp that runs backwards wraps round, and so ends the rest too.
  [[nodiscard, gnu::always_inline]] bool is_resting(uint16_t service, const Frame& frame) const {
    return period_of(frame) - rests_from_[service] < periods_of_rest;
  }
  [[gnu::noinline]] void take(uint16_t service, const Frame& frame) {
    Count& count = counts_[service];
    if (count.period != period_of(frame)) count = {period_of(frame)};
    if (++count.packets <= quota_) return taken.push_back(&frame);
    // Rests differ in length, so that busy services do not all wake together.
    rests_from_[service] = count.period - service % (periods_of_rest / 2);
    signs_of_busy.push_back(sign_of_busy(frame.stamp, service));
  }

  uint16_t quota_;
  int udp_;  // No protocol's number, if selection keeps every packet.
  std::vector<uint32_t> rests_from_ = std::vector<uint32_t>(services, UINT32_MAX / 2);
  std::vector<Count> counts_ = std::vector<Count>(services);
};

}  // namespace sojourn::packet
