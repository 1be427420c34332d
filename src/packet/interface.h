// What the kernel says about a network interface of this process's namespace.
#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace sojourn::packet {

struct LinkState {
  static constexpr std::array drop_counters{"rx_dropped",     "rx_missed_errors", "rx_fifo_errors",
                                            "rx_over_errors", "rx_errors",        "its peer's tx_dropped"};

  std::string name;
  int index = 0;
  uint16_t hardware_type = 0;  ///< An ARPHRD_ number.
  bool up = false;             ///< Switched on, and with a carrier.
  uint32_t mtu = 0;
  uint32_t carrier_changes = 0;
  std::array<uint64_t, drop_counters.size()> drops{};
  int parent_index = 0;              ///< Of the interface that carries it, as a NIC does a VLAN, or 0.
  bool parent_is_elsewhere = false;  ///< In another namespace.
  int master_index = 0;              ///< Of the bond or bridge that it is a port of, or 0.
  std::string kind;                  ///< Such as "vlan". Empty for a NIC.
  std::array<uint8_t, 6> address{};
  uint64_t frames_sent = 0;
  bool has_xdp = false;
  uint64_t frames_refused = 0;        ///< Of those that it was to send.
  int peer_index = 0;                 ///< Of a veth's other end, or 0.
  std::optional<int> peer_namespace;  ///< By this namespace's number for it, if it is another.
  bool hides_drops = false;           ///< Only its peer counts what its receive ring refuses, and that cannot be asked.

  [[nodiscard]] bool has_stayed_up_since(const LinkState& before) const {
    return up && before.up && carrier_changes == before.carrier_changes;
  }
  /// The name of a drop counter that has changed, or null.
  [[nodiscard]] const char* risen_since(const LinkState& before) const;
};

/// The interfaces through which another gets its frames, at any depth.
struct Beneath {
  std::vector<LinkState> links;
  bool goes_on_elsewhere = false;  ///< Some more are in another namespace.
};

/// A setting that shows a capture other frames than those on the wire.
struct Offload {
  std::string name;  ///< As `ethtool -K` spells it.
  bool on_receive = false;
  std::string device;
};

class Interface {
 public:
  /// Fails if there is no such interface, naming those there are.
  [[nodiscard]] static Result<Interface> find(const std::string& name);

  [[nodiscard]] const std::string& name() const { return name_; }
  /// Nothing if the interface has gone.
  [[nodiscard]] std::optional<LinkState> link_state() const;
  /// The same for any interface.
  [[nodiscard]] std::optional<LinkState> link_state_of(int index) const;
  [[nodiscard]] Beneath beneath() const;
  /// The name of an interface in this namespace that lies over it, as a VLAN does.
  [[nodiscard]] std::optional<std::string> first_above(const LinkState& own) const;
  /// `family` is AF_INET or AF_INET6.
  [[nodiscard]] bool has_address(const LinkState& own, uint8_t family) const;
  /// Whether an IPv4 route leads through it. The kernel walks all its routes to answer.
  [[nodiscard]] static bool has_route(const LinkState& own);
  /// Nothing if the driver does not say, as while the link is down.
  [[nodiscard]] std::optional<uint32_t> speed_mbps() const;
  /// Those that are switched on, and then those that merge frames beneath it.
  [[nodiscard]] std::vector<Offload> offloads() const;
  /// How long after a drop the counters of link_state() may first show it.
  [[nodiscard]] Nanos counting_lag() const;
  /// The device of the NIC's clock, if the NIC has been told to stamp every frame that it receives.
  [[nodiscard]] std::optional<std::string> stamping_clock() const;

 private:
  Interface(std::string name, Descriptor netlink) : name_(std::move(name)), netlink_(std::move(netlink)) {}

  /// Sends an RTM_GETLINK request with one attribute.
  [[nodiscard]] std::vector<LinkState> ask_links(uint16_t flags, int index, uint16_t attribute, ByteView value) const;
  [[nodiscard]] std::optional<LinkState> with_peers_drops(std::optional<LinkState> link) const;
  [[nodiscard]] std::vector<Offload> own_offloads() const;
  /// Those that are switched on, by the kernel's names.
  [[nodiscard]] std::set<std::string> features() const;
  [[nodiscard]] bool ask_driver(unsigned long request, void* answer) const;

  std::string name_;
  Descriptor netlink_;
};

}  // namespace sojourn::packet
