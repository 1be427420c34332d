// Each test runs in a network namespace of its own, on that namespace's loopback interface.
#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include "packet/capture.h"
#include "packet/nic_clock.h"

namespace sojourn::packet {
namespace {

using testing::HasSubstr;

Nanos now() { return std::chrono::system_clock::now().time_since_epoch(); }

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

  void set_link(bool up) const {
    ifreq request{.ifr_ifrn = {"lo"}};
    request.ifr_flags = up ? IFF_UP : 0;
    ASSERT_EQ(ioctl(sender.get(), SIOCSIFFLAGS, &request), 0);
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

TEST_F(LiveCapture, AMissingInterfaceIsNamedBesideThoseThereAre) {
  EXPECT_THAT(open_interface("tap9").error().message, HasSubstr("no interface named \"tap9\"; this machine has lo"));
}

TEST(NicClock, StampsMoveOntoTheSystemClock) {
  const ClockPair earlier{.nic = 1037s, .system = 1000s};
  const ClockPair later{.nic = 1038s, .system = 1001s + 100us};
  EXPECT_EQ(system_time_of(1037s + 250ms, earlier, later), 1000s + 250ms + 25us);
  EXPECT_EQ(system_time_of(1037s - 1ms, earlier, earlier), 1000s - 1ms);
}

}  // namespace
}  // namespace sojourn::packet
