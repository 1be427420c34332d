// Each test runs in a network namespace of its own. Frames sent on "wire0" or "wire1" arrive on "tap0" or "tap1".
#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <net/if.h>
#include <sched.h>

#include <fstream>

#include "packet/interface.h"
#include "packet/invariant.h"
#include "packet/layers.h"
#include "packet/live_capture.h"
#include "packet/packet_socket.h"
#include "packet/test_frames.h"
#include "packet/xdp/program.h"

namespace sojourn::packet {
namespace {

using testing::HasSubstr;
using namespace test;

Nanos now() { return std::chrono::system_clock::now().time_since_epoch(); }

bool ip(const std::string& commands) {
  return std::system(("echo '" + commands + "' | ip -batch -").c_str()) == 0;  // NOLINT(concurrency-mt-unsafe)
}

LinkState link_of(const std::string& name) { return or_throw(Interface::find(name)).link_state().value(); }

void finish_checksum(Bytes& frame) {
  Layers layers;
  ASSERT_EQ(layers.read_outermost(frame_of(frame)), Found::ip);
  const IpPacket& packet = layers.outermost();
  const size_t field = packet.transport - frame.data() + (packet.proto == protocol::udp ? 6 : 16);
  std::ranges::copy(be16(check_of(packet)), &frame[field]);
}

/// A tap, and all that it has given.
struct Listener {
  explicit Listener(const TapSettings& settings) : tap(or_throw(open_tap(settings))) {}

  void read_through(Nanos stamp) {
    for (Nanos through{}; through < stamp;) {
      const CaptureBlock block = or_throw(tap.source->read(10ms));
      for (Frame frame : block.frames) {
        if (keeps_bytes) frame.bytes = bytes.emplace_back(frame.bytes.begin(), frame.bytes.end());
        frames.push_back(frame);
      }
      impairments.insert(impairments.end(), block.impairments.begin(), block.impairments.end());
      for (const std::string& warning : block.warnings) warnings += warning;
      drops = block.interfaces.front().ring_drops;
      through = block.read_through.value_or(through);
    }
  }

  void await_frames(size_t count) {
    for (const Nanos end = now() + 20s; frames.size() < count && now() < end;) read_through(now());
  }

  void await_warning(const char* text) {
    for (const Nanos end = now() + 20s; warnings.find(text) == std::string::npos && now() < end;) read_through(now());
  }

  [[nodiscard]] bool is_impaired(Nanos stamp, std::optional<Reason> reason = {}) const {
    return std::ranges::any_of(impairments, [&](const Impairment& one) {
      return one.reason == reason.value_or(one.reason) && one.begin <= stamp && stamp <= one.end;
    });
  }

  OpenedTap tap;
  bool keeps_bytes = true;
  std::vector<Frame> frames;
  std::vector<Bytes> bytes;
  std::vector<Impairment> impairments;
  std::string warnings;
  uint64_t drops = 0;
};

class Xdp : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace: " << errno_text();
    const char* no_ipv6 = "/proc/sys/net/ipv6/conf/default/disable_ipv6";
    if (std::ifstream(no_ipv6) && !(std::ofstream(no_ipv6) << 1 << std::flush))
      GTEST_SKIP() << "cannot switch IPv6 off";
    if (!lay_cable(0) || !lay_cable(1)) GTEST_SKIP() << "cannot make veth pairs";
    const auto attach = [](XdpProgram program) { return program.attach(link_of("tap0").index); };
    if (const Result<> tried = XdpProgram::load(1).and_then(attach); !tried) GTEST_SKIP() << tried.error().message;
    sender = Descriptor(socket(AF_PACKET, SOCK_RAW, 0));
    // Just after a link comes up, its queue may still discard frames and report success.
    ASSERT_TRUE(set_option(sender, SOL_PACKET, PACKET_QDISC_BYPASS, 1));
  }
  void TearDown() override { setns(original_namespace.get(), CLONE_NEWNET); }

  static bool lay_cable(int number) {
    return ip(
        fmt::format("link add wire{0} up mtu 9000 type veth peer name tap{0} mtu 9000\nlink set tap{0} up", number));
  }

  /// Tries again while veth's own short queue is full.
  void send(const Bytes& frame, const char* device = "wire0") const {
    const sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex(device))};
    while (sendto(sender.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&link), sizeof link) <
           0)
      ASSERT_EQ(errno, ENOBUFS) << errno_text();
  }

  const Descriptor original_namespace{open("/proc/thread-self/ns/net", O_RDONLY)};
  Descriptor sender;
  const TapSettings one_port{.interfaces = {"tap0"}};
  const Bytes datagram = ethernet(ipv4(17, udp(counting(100))));
};

TEST_F(Xdp, FramesOfEverySizeComeWithTheirLengthsAndTheTimeOfDay) {
  Listener listener(one_port);
  ASSERT_THAT(listener.tap.methods.front(), HasSubstr("tap0 is read by XDP"));
  for (const size_t size : {60, 243, 244, 245, 1514, 9014}) {
    const Bytes sent = ethernet(ipv4(6, tcp(counting(size - 54))));
    const Nanos before = now();
    send(sent);
    listener.await_frames(1);
    ASSERT_EQ(listener.frames.size(), 1);
    const Frame frame = std::exchange(listener.frames, {}).front();
    EXPECT_EQ(frame.wire_length, size);
    EXPECT_TRUE(std::ranges::equal(frame.bytes, frame_of(sent, 1, 244).bytes));
    EXPECT_TRUE(before <= frame.stamp && frame.stamp <= now() && !listener.is_impaired(frame.stamp));
  }
}

TEST_F(Xdp, BothProgramsCopyEveryLengthExactly) {
  for (const char* entry : {"sojourn_plain", "sojourn_capture"}) {
    Result<XdpProgram> program = XdpProgram::load_named(entry, 1);
    if (!program) GTEST_SKIP() << entry << ": " << program.error().message;
    CoreRings rings(program->memory());
    or_throw(program->attach(link_of("tap0").index));
    for (size_t size = 14; size < 270; ++size) {
      const Bytes sent = counting(size);
      send(sent);
      std::vector<Frame> frames;
      for (const Nanos end = now() + 20s; frames.empty() && now() < end;) rings.take(Nanos::max(), frames);
      ASSERT_EQ(frames.size(), 1);
      ASSERT_TRUE(std::ranges::equal(frames[0].bytes, frame_of(sent, 1, 244).bytes)) << entry << " " << size;
    }
  }
}

TEST_F(Xdp, EitherWayAndOneOrTwoInterfacesGiveTheSameSamples) {
  constexpr uint32_t count = 200;
  const auto samples_by = [&](const TapSettings& settings) {
    Listener listener(settings);
    for (uint32_t number = 0; number < count; ++number) {
      const Bytes payload = be32(number) + counting(size_t{number} * 7);
      Bytes frame = ethernet(number % 2 == 0 ? ipv4(17, udp(payload)) : ipv6(6, tcp(payload)));
      finish_checksum(frame);
      send(frame, number % settings.interfaces.size() == 0 ? "wire0" : "wire1");
    }
    listener.await_frames(count);
    Sampled sampled;
    Sampler(settings_at("a", 2)).sample(listener.frames, sampled);
    std::set<std::tuple<uint64_t, uint16_t, uint8_t>> samples;
    for (const Sample& sample : sampled.samples) samples.emplace(sample.digest, sample.check, sample.size);
    return samples;
  };
  const auto expected = samples_by({{"tap0"}, true});
  EXPECT_GT(expected.size(), count / 4);
  EXPECT_EQ(samples_by(one_port), expected);
  EXPECT_EQ(samples_by({.interfaces = {"tap0", "tap1"}}), expected);
}

TEST_F(Xdp, WhatAStalledReaderMissesIsCountedAndItsTimeIsMarked) {
  Listener listener(one_port);
  listener.keeps_bytes = false;
  // Such datagrams are kept whole, so fewer fill the rings.
  const Bytes twin = ethernet(ipv4(17, udp(Bytes(1500))));
  uint64_t sent = 0;
  for (; listener.frames.empty() || listener.frames.back().bytes.size() < twin.size(); ++sent) {
    ASSERT_LT(sent, 100);
    send(twin);
    listener.read_through(now());
  }
  for (; sent < 110'000; ++sent) send(twin);
  const Nanos overflowing = now();
  while (listener.frames.size() + listener.drops < sent && now() < overflowing + 20s) listener.read_through(now());
  EXPECT_GT(listener.drops, 0);
  EXPECT_EQ(listener.frames.size() + listener.drops, sent);
  EXPECT_TRUE(listener.is_impaired(listener.frames.back().stamp, Reason::capture_drops));
  EXPECT_TRUE(listener.is_impaired(overflowing, Reason::capture_drops));
}

TEST_F(Xdp, APortThatTheHostMayUseIsLeftToIt) {
  const auto method = [&] { return Listener(one_port).tap.methods.front(); };
  ASSERT_TRUE(ip("address add 192.0.2.1/24 dev tap0"));
  EXPECT_THAT(method(), HasSubstr("AF_PACKET, since it has an IPv4 address"));
  ASSERT_TRUE(ip("address flush dev tap0\nroute add 192.0.2.0/24 dev tap0 table 7"));
  EXPECT_THAT(method(), HasSubstr("AF_PACKET, since the host has a route through it"));
  ASSERT_TRUE(ip("route replace 192.0.2.0/24 dev tap1 table 7"));
  EXPECT_THAT(method(), HasSubstr("read by XDP"));
  if (ip("link add upper link tap0 type macvlan")) {
    EXPECT_THAT(method(), HasSubstr("AF_PACKET, since upper gets its frames through it"));
    ASSERT_TRUE(ip("link del upper"));
  }
  if (ip("link add upper type bridge\nlink set tap0 master upper")) {
    EXPECT_THAT(method(), HasSubstr("AF_PACKET, since it is a port of a bridge"));
    ASSERT_TRUE(ip("link del upper"));
  }
  for (int count = 0; count < 40; ++count) send(datagram, "tap0");
  EXPECT_THAT(method(), HasSubstr("AF_PACKET, since the host has sent 40 frames"));
}

TEST_F(Xdp, APortThatTheHostBeginsToUseIsGivenBackAndCaptureGoesOn) {
  Bytes addressed = datagram;
  std::ranges::copy(link_of("tap0").address, addressed.begin());
  const std::array<std::function<void()>, 3> uses{[&] { send(datagram, "tap0"); }, [&] { send(addressed); },
                                                  [] { ip("address add 192.0.2.1/24 dev tap0"); }};
  for (const auto& use : uses) {
    Listener listener(one_port);
    ASSERT_TRUE(link_of("tap0").has_xdp);
    const Nanos used = now();
    use();
    while (listener.warnings.empty() && now() < used + 20s) listener.read_through(now());
    EXPECT_THAT(listener.warnings, HasSubstr("tap0 is read by AF_PACKET"));
    EXPECT_FALSE(link_of("tap0").has_xdp);
    EXPECT_TRUE(&use != uses.data() || listener.is_impaired(used)) << "XDP missed the frame that the host sent";
    listener.frames.clear();
    send(datagram);
    listener.await_frames(1);
    EXPECT_EQ(listener.frames.size(), 1);
  }
}

TEST_F(Xdp, AnotherCaptureOfThePortGetsTheFramesToo) {
  Listener first(one_port);
  Listener second(one_port);
  EXPECT_THAT(second.tap.methods.front(), HasSubstr("AF_PACKET, since it has an XDP program already"));
  first.read_through(now() + 1100ms);
  send(datagram);
  for (Listener* listener : {&first, &second}) {
    listener->await_frames(1);
    EXPECT_EQ(listener->frames.size(), 1);
  }
}

TEST_F(Xdp, ALinkThatFlapsOrIsReplacedIsAnImpairmentAndCaptureResumes) {
  Listener listener(one_port);
  for (const bool is_replaced : {false, true}) {
    ASSERT_TRUE(ip(is_replaced ? "link del tap0" : "link set tap0 down"));
    const Nanos down = now();
    ASSERT_TRUE(is_replaced ? lay_cable(0) : ip("link set tap0 up"));
    for (listener.frames.clear(); listener.frames.empty() && now() < down + 20s; listener.read_through(now()))
      send(datagram);
    EXPECT_TRUE(listener.is_impaired(down, Reason::link_down));
    EXPECT_FALSE(listener.frames.empty());
    EXPECT_EQ(listener.warnings.find("AF_PACKET, since it is new") != std::string::npos, is_replaced);
    if (is_replaced) listener.await_warning("read by XDP");
    EXPECT_TRUE(link_of("tap0").has_xdp);
  }
}

TEST_F(Xdp, APortThatIsDownGetsItOnlyIfTheHostThenLeavesItAlone) {
  ASSERT_TRUE(ip("link set tap0 down\nlink set tap1 down"));
  Listener listener({.interfaces = {"tap1", "tap0"}});
  EXPECT_THAT(listener.tap.methods, testing::Each(HasSubstr("AF_PACKET, since it is down")));
  ASSERT_TRUE(ip("link set tap1 up\naddress add 192.0.2.1/24 dev tap1\nlink set tap0 up"));
  // The ring opens a socket for this protocol, which is no other program's.
  const Bytes frame = ethernet(ipv6(17, udp(counting(100))));
  std::vector<std::pair<Nanos, Nanos>> sends;
  for (const Nanos end = now() + 20s; !link_of("tap0").has_xdp && now() < end; listener.read_through(1ns)) {
    const Nanos before = now();
    send(frame);
    sends.emplace_back(before, now());
  }
  ASSERT_TRUE(link_of("tap0").has_xdp);
  listener.read_through(now());
  EXPECT_FALSE(link_of("tap1").has_xdp);
  const auto is_clear = [&](auto send) {
    return !listener.is_impaired(send.first) && !listener.is_impaired(send.second);
  };
  const auto last_clear = std::ranges::find_if(sends.rbegin(), sends.rend(), is_clear);
  EXPECT_GE(std::ssize(listener.frames), sends.rend() - last_clear);
  listener.frames.clear();
  send(frame);
  listener.await_frames(1);
  EXPECT_EQ(listener.frames.size(), 1);
}

TEST_F(Xdp, WhatOnlyAVethsPeerCountsIsADropToo) {
  const LinkState before = link_of("tap0");
  // A frame that is too long is refused as surely as one that finds the ring full.
  ASSERT_TRUE(ip("link set tap0 mtu 1000"));
  const Bytes frame = ethernet(ipv4(17, udp(Bytes(1400))));
  const sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = link_of("wire0").index};
  sendto(sender.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&link), sizeof link);
  EXPECT_EQ(link_of("tap0").drops.back(), before.drops.back() + 1);
  EXPECT_FALSE(before.hides_drops);
}

TEST_F(Xdp, APortOnWhichAProgramBeginsToListenIsGivenBack) {
  Listener listener(one_port);
  const Descriptor ptp(socket(AF_PACKET, SOCK_RAW, 0));
  ASSERT_TRUE(listen_promiscuously(ptp, link_of("tap0").index, htons(0x88f7)));
  listener.await_warning("AF_PACKET, since another program listens");
  EXPECT_FALSE(link_of("tap0").has_xdp);
}

TEST_F(Xdp, ARenamedPortIsLetGoEitherWayUntilItHasItsNameAgain) {
  for (const bool avoids_xdp : {false, true}) {
    Listener listener({{"tap0"}, avoids_xdp});
    ASSERT_TRUE(ip("link set tap0 down\nlink set tap0 name other\nlink set other up"));
    listener.await_warning("the interface is gone");
    EXPECT_FALSE(link_of("other").has_xdp);
    send(datagram);
    listener.read_through(now());
    EXPECT_TRUE(listener.frames.empty());
    ASSERT_TRUE(ip("link set other down\nlink set other name tap0\nlink set tap0 up"));
    listener.await_warning("tap0 is read by");
    send(datagram);
    listener.await_frames(1);
    EXPECT_EQ(listener.frames.size(), 1);
  }
}

}  // namespace
}  // namespace sojourn::packet
