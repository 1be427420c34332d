// Each test runs in a network namespace of its own, on its loopback interface or on a tap device.
#include "packet/live_capture.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <sys/utsname.h>

#include <fstream>

#include "packet/interface.h"
#include "packet/nic_clock.h"
#include "packet/test_frames.h"

namespace sojourn::packet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using namespace test;

Nanos now() { return std::chrono::system_clock::now().time_since_epoch(); }

Result<std::unique_ptr<CaptureSource>> open_interface(const std::string& name) {
  return open_tap({{name}, true}).map([](OpenedTap tap) { return std::move(tap.source); });
}

bool kernel_is_before(const char* release) {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, release) < 0;
}

class LiveCapture : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot make a network namespace: " << errno_text();
    sender = Descriptor(socket(AF_INET, SOCK_DGRAM, 0));
    set_link(true);
    ASSERT_EQ(bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    capture = or_throw(open_interface("lo"));
    read_through(now());
    impairments.clear();
  }
  void TearDown() override { setns(original_namespace.get(), CLONE_NEWNET); }

  void set_link(bool up, ifreq request = {.ifr_ifrn = {"lo"}}) const {
    request.ifr_flags = up ? IFF_UP : 0;
    ASSERT_EQ(ioctl(sender.get(), SIOCSIFFLAGS, &request), 0);
  }

  /// Makes "tap0", always with the same index. It lasts as long as the result, and receives what is written to that.
  [[nodiscard]] Descriptor make_tap(int flags, bool names_protocol = false) const {
    Descriptor tap(open("/dev/net/tun", O_RDWR));
    const int index = 77;
    ifreq request{.ifr_ifrn = {"tap0"}};
    request.ifr_flags = static_cast<int16_t>(flags | (names_protocol ? 0 : IFF_NO_PI));
    EXPECT_EQ(ioctl(tap.get(), TUNSETIFINDEX, &index), 0) << errno_text();
    EXPECT_EQ(ioctl(tap.get(), TUNSETIFF, &request), 0) << errno_text();
    set_link(true, request);
    return tap;
  }

  void send(size_t count, size_t size) const {
    const Bytes payload(size);
    while (count-- > 0)
      sendto(sender.get(), payload.data(), size, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }

  void read_through(Nanos stamp) {
    for (Nanos through{}; through < stamp; ++reads) {
      const CaptureBlock block = or_throw(capture->read(10ms));
      frames += block.frames.size();
      for (const Frame& frame : block.frames) {
        if (frame.wire_length > 500) long_frames.emplace_back(frame.bytes.size(), frame.merged);
      }
      impairments.insert(impairments.end(), block.impairments.begin(), block.impairments.end());
      for (const std::string& warning : block.warnings) warnings += warning;
      through = block.read_through.value_or(through);
    }
  }

  [[nodiscard]] bool impaired(Nanos stamp, Reason reason) const {
    return std::ranges::any_of(impairments, [&](const Impairment& impairment) {
      return impairment.reason == reason && impairment.begin <= stamp && stamp <= impairment.end;
    });
  }

  const Descriptor original_namespace{open("/proc/thread-self/ns/net", O_RDONLY)};
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Descriptor sender;
  std::unique_ptr<CaptureSource> capture;
  size_t frames = 0;
  size_t reads = 0;
  /// The bytes held of each, and whether it was merged. The kernel's own chatter is shorter.
  std::vector<std::pair<size_t, bool>> long_frames;
  std::vector<Impairment> impairments;
  std::string warnings;
};

TEST_F(LiveCapture, EveryFrameComesOnceAndBeforeReadThroughPassesIt) {
  for (const size_t count : {1, 0, 3000}) {
    frames = 0;
    send(count, 100);
    read_through(now());
    EXPECT_EQ(frames, count);
  }
  EXPECT_TRUE(impairments.empty());
}

TEST_F(LiveCapture, AFullRingIsAnImpairment) {
  send(45'000, 1600);
  const Nanos overflowed = now();
  send(1, 1600);
  read_through(now());
  EXPECT_LT(frames, 45'000);
  EXPECT_TRUE(impaired(overflowed, Reason::capture_drops));
  EXPECT_THAT(warnings, HasSubstr("ring overflowed"));
}

TEST_F(LiveCapture, ALinkThatFlapsIsAnImpairmentAndCaptureResumes) {
  for (const Nanos downtime : {0ms, 100ms}) {
    set_link(false);
    const Nanos went_down = now();
    reads = 0;
    if (downtime > 0ns) read_through(went_down + downtime);
    EXPECT_LT(reads, 100) << "a dead link must not spin the reader";
    const Nanos still_down = now();
    set_link(true);
    frames = 0;
    send(5, 100);
    read_through(now());
    EXPECT_TRUE(impaired(went_down, Reason::link_down) && impaired(still_down, Reason::link_down));
    EXPECT_EQ(frames, 5);
  }
}

TEST_F(LiveCapture, TaggedFramesThatTheKernelHasNoUseForAreNotDrops) {
  const Descriptor raw(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("lo"))};
  const auto send_each_kind = [&] {
    // Spanning tree, PPPoE, MPLS and a second tag, each behind a VLAN tag.
    for (const uint16_t type : {0x0026, 0x8864, 0x8847, 0x8100}) {
      std::array<uint16_t, 32> frame{0x0202, 2, 2, 0x0404, 4, 4, htons(0x8100), htons(7), htons(type), htons(9), 8};
      ASSERT_GT(sendto(raw.get(), frame.data(), sizeof frame, 0, reinterpret_cast<const sockaddr*>(&link), sizeof link),
                0);
    }
    read_through(now() + 50ms);
  };
  send_each_kind();
  impairments.clear();
  frames = 0;
  send_each_kind();
  EXPECT_EQ(frames, 4);
  EXPECT_TRUE(impairments.empty()) << warnings;
}

class LiveTap : public LiveCapture {
 protected:
  void SetUp() override {
    if (access("/dev/net/tun", W_OK) != 0) GTEST_SKIP() << "cannot make a tap device: " << errno_text();
    LiveCapture::SetUp();
  }

  /// The kernel puts each piece after the first in a page fragment, if the tap has IFF_NAPI_FRAGS.
  void receive(const Descriptor& tap, std::vector<Bytes> pieces) {
    std::vector<iovec> parts;
    parts.reserve(pieces.size());
    for (Bytes& piece : pieces) parts.push_back({piece.data(), piece.size()});
    ASSERT_GT(writev(tap.get(), parts.data(), static_cast<int>(parts.size())), 0) << errno_text();
    const size_t known = long_frames.size();
    for (const Nanos end = now() + 20s; long_frames.size() == known && now() < end;) read_through(now());
  }

  /// 1,000 bytes of IPv4.
  static Bytes carrying(uint8_t proto) {
    return hex("450003e8 00004000 40") + Bytes{proto} + hex("0000 0a010001 0a020001 1388 1389 0000000000000000 5010") +
           Bytes(966);
  }

  const Bytes link_header = hex("020202020202 040404040404 0800");
};

TEST_F(LiveTap, AnInterfaceThatReturnsWithItsOldIndexIsCapturedAgain) {
  Descriptor tap = make_tap(IFF_TAP);
  capture = or_throw(open_interface("tap0"));
  tap = Descriptor();
  tap = make_tap(IFF_TUN);
  const Nanos returned = now();
  for (int turn = 0; turn < 3; ++turn) read_through(now() + 30ms);
  receive(tap, {carrying(IPPROTO_UDP)});
  EXPECT_TRUE(impaired(returned, Reason::link_down));
  EXPECT_THAT(long_frames, ElementsAre(std::pair(1000, false)));
}

TEST_F(LiveTap, OnlyTcpIsCutShortWhereverTheKernelKeepsItsHeaders) {
  for (const int flags : {IFF_TAP, IFF_TAP | IFF_NAPI | IFF_NAPI_FRAGS, IFF_TUN}) {
    const Descriptor tap = make_tap(flags);
    capture = or_throw(open_interface("tap0"));
    long_frames.clear();
    const Bytes header = flags == IFF_TUN ? Bytes() : link_header;
    for (const uint8_t proto : {IPPROTO_TCP, IPPROTO_UDP}) receive(tap, {header, carrying(proto)});
    EXPECT_THAT(long_frames, ElementsAre(std::pair(160, false), std::pair(header.size() + 1000, false))) << flags;
  }
}

TEST_F(LiveTap, LabelsAreReadOnALinkWithNoHeader) {
  const Descriptor tap = make_tap(IFF_TUN, true);
  capture = or_throw(open_interface("tap0"));
  Sampler sampler(test::settings_at("a"));
  Sampled sampled;
  for (const char* front : {"0000 0800", "0000 8847 00020140", "0000 8abc 0000"}) {
    const Bytes frame = hex(front) + carrying(IPPROTO_UDP);
    ASSERT_EQ(write(tap.get(), frame.data(), frame.size()), frame.size()) << errno_text();
  }
  for (const Nanos end = now() + 20s; sampled.warnings.empty() && now() < end;)
    sampler.sample(or_throw(capture->read(10ms)).frames, sampled);
  ASSERT_EQ(sampled.samples.size(), 2);
  EXPECT_EQ(sampled.samples[0].digest, sampled.samples[1].digest);
  EXPECT_THAT(sampled.warnings, ElementsAre(testing::HasSubstr("EtherType 0x8abc")));
}

TEST_F(LiveTap, SegmentsMergedIntoAFrameWithinTheMtuAreKnownAsMerged) {
  const Descriptor tap = make_tap(IFF_TAP | IFF_VNET_HDR);
  capture = or_throw(open_interface("tap0"));
  // A virtio_net_hdr comes first: for one segment, then for segments of 480 bytes.
  receive(tap, {Bytes(10), link_header, carrying(IPPROTO_TCP)});
  receive(tap, {hex("01 01 3600 e001 2200 1000"), link_header, carrying(IPPROTO_TCP)});
  EXPECT_THAT(long_frames, ElementsAre(std::pair(160, false), std::pair(160, true)));
}

TEST_F(LiveCapture, MergedUdpWithinTheMtuIsKnownAsMerged) {
  const int segment_bytes = 100;
  send(1, 1000);
  ASSERT_EQ(setsockopt(sender.get(), IPPROTO_UDP, UDP_SEGMENT, &segment_bytes, sizeof segment_bytes), 0);
  const Nanos sent = now();
  send(1, 1000);
  read_through(now());
  if (kernel_is_before("6.2")) {
    EXPECT_TRUE(impaired(sent, Reason::capture_drops));
  } else {
    EXPECT_THAT(long_frames, ElementsAre(std::pair(1042, false), std::pair(1042, true)));
  }
}

TEST_F(LiveTap, AMergedFrameThatTheKernelCannotDescribeIsADropAndRevivesNoOldFrame) {
  const Descriptor tap = make_tap(IFF_TAP | IFF_VNET_HDR);
  capture = or_throw(open_interface("tap0"));
  const auto write_udp = [&](const Bytes& virtio_header) {
    const Bytes frame = virtio_header + link_header + carrying(IPPROTO_UDP);
    ASSERT_GT(write(tap.get(), frame.data(), frame.size()), 0) << errno_text();
  };
  // More than the ring holds, so that each later record lies on an old one.
  for (int block = 0; block < 300; ++block) {
    for (int frame = 0; frame < 230; ++frame) write_udp(Bytes(10));
    std::ignore = capture->read(0ns);
  }
  read_through(now());
  long_frames.clear();
  impairments.clear();
  const Nanos sent = now();
  for (int pair = 0; pair < 3; ++pair) {
    write_udp(Bytes(10));
    write_udp(hex("01 03 2a00 e001 2200 0600"));  // One datagram, yet to be cut into fragments.
  }
  read_through(now());
  EXPECT_THAT(long_frames, testing::AllOf(testing::SizeIs(3), testing::Each(std::pair(1014, false))));
  EXPECT_TRUE(impaired(sent, Reason::capture_drops));
}

/// Frames sent on "wire" arrive on "nic", which drops those of over 1,000 bytes. "upper" lies over it.
class LiveUnderlay : public LiveCapture, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    LiveCapture::SetUp();
    if (IsSkipped()) return;
    std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
    if (!ip(std::string("link add wire up type veth peer name nic mtu 1000\nlink set nic up\n") + GetParam()))
      GTEST_SKIP() << "cannot make these interfaces";
    capture = or_throw(open_interface("upper"));
  }

  static bool ip(const std::string& commands) {
    return std::system(("echo '" + commands + "' | ip -batch -").c_str()) == 0;  // NOLINT(concurrency-mt-unsafe)
  }

  /// Whether the moment of sending is then marked as one of drops.
  bool is_missed(const Bytes& frame) {
    const sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("wire"))};
    impairments.clear();
    const Nanos sent = now();
    const Descriptor raw(socket(AF_PACKET, SOCK_RAW, 0));
    sendto(raw.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&link), sizeof link);
    read_through(now() + 50ms);
    return impaired(sent, Reason::capture_drops);
  }
};

TEST_P(LiveUnderlay, WhatTheNicMissesIsAnImpairmentAndWhatNobodyWantsIsNot) {
  const Bytes addresses = hex("0180c200000e 040404040404");
  const std::array unwanted{addresses + hex("88cc") + Bytes(60), addresses + hex("8100 0007 8864") + Bytes(60)};
  // The first of a protocol may count.
  for (const Bytes& frame : unwanted) is_missed(frame);
  for (const Bytes& frame : unwanted) EXPECT_FALSE(is_missed(frame)) << warnings;
  EXPECT_TRUE(is_missed(addresses + hex("0800") + Bytes(1400)));
  EXPECT_THAT(warnings, HasSubstr("nic, beneath it, is dropping frames"));

  ASSERT_TRUE(ip("link set wire down"));
  const Nanos down = now();
  read_through(down + 50ms);
  EXPECT_TRUE(impaired(down, Reason::link_down));
}

class LiveLegs : public LiveUnderlay {
 protected:
  bool is_down() {
    impairments.clear();
    const Nanos asked = now() + 100ms;
    read_through(asked + 100ms);
    return impaired(asked, Reason::link_down);
  }
};

TEST_P(LiveLegs, OneThatIsDownAtTheStartOrVanishesBlindsTheTapButOneTakenOutDoesNot) {
  ASSERT_TRUE(ip("link set wire down"));
  capture = or_throw(open_interface("upper"));
  EXPECT_TRUE(is_down());
  ASSERT_TRUE(ip("link set nic nomaster"));
  read_through(now() + 1200ms);
  EXPECT_FALSE(is_down());
  ASSERT_TRUE(ip("link set wire up\nlink set nic master upper"));
  read_through(now() + 1200ms);
  ASSERT_TRUE(ip("link del wire"));
  read_through(now() + 1200ms);
  EXPECT_TRUE(is_down());
}

INSTANTIATE_TEST_SUITE_P(Bridge, LiveLegs,
                         testing::Values("link add leg up type veth\nlink set veth0 up\nlink add upper up type bridge\n"
                                         "link set leg master upper\nlink set nic master upper"));

INSTANTIATE_TEST_SUITE_P(
    Kinds, LiveUnderlay,
    testing::Values("link add upper up link nic type macvlan", "link add upper up link nic type vlan id 5",
                    "link add upper up type vxlan id 4 dev nic dstport 4789",
                    "link add upper up type bridge\nlink set nic master upper",
                    "link add spare up type veth\nlink set veth0 up\nlink add middle up type bridge\n"
                    "link set spare master middle\nlink set nic master middle\n"
                    "link add upper up link middle type macvlan"));

TEST_F(LiveTap, OffloadsAreNamedAsEthtoolSpellsThem) {
  const Descriptor tap = make_tap(IFF_TAP);
  std::string names;
  for (const Offload& offload : or_throw(Interface::find("tap0")).offloads()) names += offload.name + " ";
  EXPECT_EQ(names, "gro gso ");
}

TEST_F(LiveCapture, TheCountersOfAnUnknownDriverAreNotTakenAsUpToDate) {
  EXPECT_FALSE(or_throw(capture->read(0ns)).uncounted);
  if (ioctl(sender.get(), SIOCBRADDBR, "br0") != 0) GTEST_SKIP() << "cannot make a bridge: " << errno_text();
  capture = or_throw(open_interface("br0"));
  const std::optional<Uncounted> uncounted = or_throw(capture->read(0ns)).uncounted;
  ASSERT_TRUE(uncounted);
  EXPECT_LE(uncounted->since, now() - 2s);
  EXPECT_GT(uncounted->due, now() + 1h);
}

TEST_F(LiveCapture, AMissingInterfaceIsNamedBesideThoseThereAre) {
  EXPECT_THAT(open_interface("tap9").error().message, HasSubstr("no interface named \"tap9\"; this machine has lo"));
  EXPECT_THAT(open_tap({.interfaces = {"lo", "tap9"}}).error().message, HasSubstr("tap9"));
  EXPECT_THAT(open_tap({.interfaces = {"lo", "lo"}}).error().message, HasSubstr("lo is given twice"));
}

TEST(NicClock, StampsMoveOntoTheSystemClock) {
  ClockLine line;
  line.add(ClockPair{.nic = 1037s, .system = 1000s}, true);
  EXPECT_EQ(line.to_system(1037s - 1ms), 1000s - 1ms);
  line.add(ClockPair{.nic = 1038s, .system = 1001s + 100us}, true);
  EXPECT_EQ(line.to_system(1037s + 250ms), 1000s + 250ms + 25us);
}

TEST(NicClock, AStepOrAFailedReadingGivesNoStampRatherThanAWrongOne) {
  for (const auto& [nic_step, system_step] : {std::pair<Nanos, Nanos>(37s, 0s), {-1ms, 0s}, {0s, -1s}, {0s, 0s}}) {
    ClockLine line;
    const auto reading = [&](Nanos time) {
      return time < 500ms ? ClockPair{time, time} : ClockPair{time + nic_step, time + system_step};
    };
    int unusable = 0;
    for (Nanos time = 10ms; time < 3s; time += 10ms) {
      const bool fails = nic_step == system_step && time == 500ms;
      line.add(fails ? std::nullopt : std::optional(reading(time)), true);
      const ClockPair frame = reading(time - 8ms);
      unusable += line.to_system(frame.nic) ? 0 : 1;
      EXPECT_EQ(line.to_system(frame.nic).value_or(frame.system), frame.system) << time.count();
    }
    EXPECT_THAT(unusable, testing::AllOf(testing::Ge(1), testing::Le(12)));
  }
}

TEST(NicClock, TheErrorOfSlowReadingsIsStated) {
  ClockLine line;
  const auto nic_at = [](Nanos time) { return 37s + time + time / 10'000; };
  for (Nanos time = 10ms; time < 3s; time += 10ms) {
    // Each reading takes 60 us, and the NIC answers at its very start.
    line.add(ClockPair{nic_at(time), time + 30us, 30us}, true);
    if (time == 10ms) continue;
    EXPECT_LE(std::chrono::abs(*line.to_system(nic_at(time - 8ms)) - (time - 8ms)), line.error() + 1ns);
    EXPECT_LE(line.error(), 40us);
  }
}

}  // namespace
}  // namespace sojourn::packet
