#include "packet/xdp/xdp_ring.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <net/if_arp.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "packet/packet_socket.h"
#include "packet/sinks.h"
#include "packet/xdp/head_check.h"
#include "packet/xdp/program.h"

namespace sojourn::packet {
namespace {

/// A frame is left this long in its ring, since another core may still be writing an earlier one.
constexpr Nanos writing_time = 200us;
/// IPv6 sends about ten on a port that comes up before it is switched off.
constexpr uint64_t most_greetings = 32;

Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// It changes only when the time of day is stepped. The coarse clocks give it exactly, since they tick together.
Nanos monotonic_to_system() {
  while (true) {
    const Nanos monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const Nanos system = read_clock(CLOCK_REALTIME_COARSE);
    if (read_clock(CLOCK_MONOTONIC_COARSE) == monotonic) return system - monotonic;
  }
}

/// The AF_PACKET sockets that wait for an interface's frames.
struct Listeners {
  size_t for_all = 0;
  size_t for_one_protocol = 0;
};

Listeners listeners_on(int interface_index) {
  Listeners found;
  std::ifstream table("/proc/thread-self/net/packet");
  for (std::string line; std::getline(table, line);) {
    std::string skipped;
    int protocol = 0;
    int index = 0;
    std::istringstream(line) >> skipped >> skipped >> skipped >> std::hex >> protocol >> std::dec >> index;
    if (protocol == ETH_P_ALL && (index == interface_index || index == 0)) ++found.for_all;
    if (protocol != ETH_P_ALL && protocol != 0 && index == interface_index) ++found.for_one_protocol;
  }
  return found;
}

/// XDP hides frames from the host, and does not see those that the host sends.
Result<> check_unused_by_host(const Interface& interface, const LinkState& link) {
  if (link.master_index != 0) return fail("it is a port of a bridge, a bond or the like");
  if (const auto upper = interface.first_above(link)) return fail("{} gets its frames through it", *upper);
  if (interface.has_address(link, AF_INET)) return fail("it has an IPv4 address, so the host may use it");
  if (interface.has_address(link, AF_INET6)) {
    return fail("it has an IPv6 address, so the host may use it (if not, set net.ipv6.conf.{}.disable_ipv6=1)",
                link.name);
  }
  return {};
}

/// What rules XDP out both at the start and later.
Result<> check_suitable(const Interface& interface, const LinkState& link, bool has_other_listener) {
  SOJOURN_TRY(check_unused_by_host(interface, link));
  if (has_other_listener) return fail("another program listens on it");
  if (interface.stamping_clock()) return fail("its NIC stamps frames, and XDP would lose those stamps");
  if (link.hides_drops) return fail("only its peer would count XDP's drops, and that cannot be asked");
  return {};
}

Result<> check_fit(const Interface& interface, const LinkState& link, size_t own_sinks) {
  if (link.has_xdp) return fail("it has an XDP program already, such as a running probe's");
  if (link.hardware_type != ARPHRD_ETHER) return fail("it is not an Ethernet port");
  // Those run XDP on merged frames, or count what it takes as dropped, or hand it to ports that are not checked here.
  if (!link.kind.empty() && link.kind != "veth") return fail("it is a {} device, and not a NIC", link.kind);
  SOJOURN_TRY(check_suitable(interface, link, listeners_on(link.index).for_one_protocol > own_sinks));
  if (link.frames_sent > most_greetings) return fail("the host has sent {} frames on it", link.frames_sent);
  if (Interface::has_route(link)) return fail("the host has a route through it");
  if (!link.up) return fail("it is down, and the host may yet set it up");
  return {};
}

class XdpRing final : public Ring {
 public:
  XdpRing(Descriptor socket, XdpProgram program, LinkState link)
      : Ring(std::move(socket)), program_(std::move(program)), link_(std::move(link)) {
    share_with_other_captures();
  }

  Result<> attach() {
    SOJOURN_TRY(program_.attach(link_.index));
    // A capture that began just now saw no program, and does not know that it would miss frames.
    share_with_other_captures();
    return {};
  }

  void release() override { rings_.release(); }
  [[nodiscard]] int descriptor() const override { return -1; }

  bool take(uint32_t /*mtu*/, std::vector<Frame>& frames) override {
    const Nanos now = read_clock(CLOCK_MONOTONIC);
    const size_t before = frames.size();
    is_drained_ = rings_.take(objection_ ? now : now - writing_time, frames);
    const std::span<Frame> fresh = std::span(frames).subspan(before);
    for (Frame& frame : fresh) {
      frame.stamp += frame.stamp < step_noticed_at_ ? to_system_before_step_ : to_system_;
      frame.live = true;
      if (std::memcmp(frame.bytes.data(), link_.address.data(), link_.address.size()) == 0) [[unlikely]]
        frame.own = is_addressed_ = true;
    }
    if (const bool whole = head_check_.needs_whole(fresh, now); whole != std::exchange(keeps_whole_, whole))
      XDP_PUBLISH(program_.memory().pool->keeps_whole, whole);
    if (sinks_ && is_drained_) sinks_->fill();
    // Frames from before a step keep the old time of day, as the kernel's own stamps do.
    if (const Nanos to_system = monotonic_to_system(); to_system != to_system_) {
      to_system_before_step_ = std::exchange(to_system_, to_system);
      step_noticed_at_ = read_clock(CLOCK_MONOTONIC);
    }
    return true;
  }

  [[nodiscard]] bool has_more_ready() const override { return !is_drained_; }
  [[nodiscard]] bool is_empty() const override { return is_drained_; }
  uint64_t take_drops() override { return rings_.take_drops(); }

  Result<> review(const Interface& interface, const LinkState& link, bool thoroughly) override {
    if (objection_) return fail(*objection_);
    const Result<> fit = check_still_fit(interface, link, thoroughly);
    if (!fit) {
      give_up(fit.error());
    } else if (thoroughly) {
      share_with_other_captures();
    }
    return fit;
  }

  void stop() override {
    if (!objection_) give_up(Error{stopped_ring_reason});
  }

 private:
  void give_up(Error objection) {
    objection_ = std::move(objection);
    program_.detach();
    is_drained_ = false;
  }

  [[nodiscard]] Result<> check_still_fit(const Interface& interface, const LinkState& link, bool thoroughly) const {
    if (link.frames_sent > link_.frames_sent) return fail("the host has begun to send on it");
    if (is_addressed_) return fail("frames come that are addressed to it");
    if (!thoroughly) return {};
    // One socket is the ring's own. Another capture has sinks, and while it runs the host gets every frame anyway.
    const Listeners listeners = listeners_on(link_.index);
    return check_suitable(interface, link, !sinks_ && listeners.for_all == 0 && listeners.for_one_protocol > 1);
  }

  /// Such as tcpdump, or `sojourn doctor`. The sinks have one such socket themselves.
  void share_with_other_captures() {
    const bool is_shared = listeners_on(link_.index).for_all > (sinks_ ? 1 : 0);
    if (is_shared && !sinks_) sinks_.emplace(link_.index);
    XDP_PUBLISH(program_.memory().pool->passes_on, is_shared);
    if (!is_shared) sinks_.reset();
  }

  XdpProgram program_;
  CoreRings rings_{program_.memory()};
  LinkState link_;  // Before the program was attached.
  HeadCheck head_check_;
  std::optional<SelfFillingSinks> sinks_;  // While frames go on to the host.
  std::optional<Error> objection_;
  Nanos to_system_ = monotonic_to_system();
  Nanos to_system_before_step_{};
  Nanos step_noticed_at_{};
  bool is_drained_ = true;
  bool is_addressed_ = false;
  bool keeps_whole_ = false;
};

}  // namespace

Result<std::unique_ptr<Ring>> open_xdp_ring(const Interface& interface, const LinkState& link, size_t own_sinks) {
  SOJOURN_TRY(check_fit(interface, link, own_sinks));
  // It is bound to a protocol that no Ethernet frame has.
  Descriptor idle(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (!idle || !listen_promiscuously(idle, link.index, htons(ETH_P_CONTROL)))
    return fail("it cannot be made promiscuous ({})", errno_text());
  auto program = XdpProgram::load(interface.speed_mbps());
  SOJOURN_TRY(program);
  auto ring = std::make_unique<XdpRing>(std::move(idle), std::move(*program), link);
  SOJOURN_TRY(ring->attach());
  return ring;
}

}  // namespace sojourn::packet
