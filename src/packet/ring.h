// Memory that the kernel fills with one interface's frames, by AF_PACKET or by XDP.
#pragma once

#include <memory>
#include <vector>

#include "packet/capture.h"
#include "packet/interface.h"
#include "packet/nic_clock.h"

namespace sojourn::packet {

inline constexpr const char* stopped_ring_reason = "it was gone for a while";

class Ring {
 public:
  virtual ~Ring() = default;

  /// 0 or less once the interface has left this namespace or been removed, even if it is back with its old index.
  [[nodiscard]] int interface_index() const;
  /// Whether the interface went down since the last call, however briefly.
  [[nodiscard]] bool take_link_loss();

  /// Hands back the memory of the last take(), whose frames become invalid.
  virtual void release() = 0;
  /// As TapRing::descriptor().
  [[nodiscard]] virtual int descriptor() const { return socket_.get(); }
  /// Appends some ready frames. False if it left out some whose NIC stamps could not be converted.
  [[nodiscard]] virtual bool take(uint32_t mtu, std::vector<Frame>& frames) = 0;
  /// Of the NIC's stamps that the last take() converted, or 0.
  [[nodiscard]] virtual Nanos stamp_error() const { return 0ns; }

  /// Ask this and the next just after take().
  [[nodiscard]] virtual bool has_more_ready() const = 0;
  /// No frame is waiting, ready or not, unless it came in the last millisecond.
  [[nodiscard]] virtual bool is_empty() const = 0;
  /// Frames that found the ring full since the last call.
  [[nodiscard]] virtual uint64_t take_drops() = 0;
  /// How many sockets it has that each take one protocol (sinks.h).
  [[nodiscard]] virtual size_t sinks() const { return 0; }

  /// It gets no more frames, and leaves them all to the host. Every review() fails from then on.
  virtual void stop() = 0;
  /// Fails, with the reason, once this way of capturing no longer suits the interface. The ring then gets no more
  /// frames. A thorough review costs some questions to the kernel.
  [[nodiscard]] virtual Result<> review(const Interface& interface, const LinkState& link, bool thoroughly) = 0;

 protected:
  /// An AF_PACKET socket that is bound to the interface.
  explicit Ring(Descriptor socket) : socket_(std::move(socket)) {}
  [[nodiscard]] const Descriptor& bound_socket() const { return socket_; }

 private:
  Descriptor socket_;
};

/// By AF_PACKET. Sees both directions, and frames for other hosts too. With `clock`, it takes the NIC's stamps.
[[nodiscard]] Result<std::unique_ptr<Ring>> open_packet_ring(const std::string& name, const LinkState& link,
                                                             std::optional<NicClock> clock);

}  // namespace sojourn::packet
