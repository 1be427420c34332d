#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "packet/test_frames.h"
#include "packet/xdp/head_check.h"
#include "packet/xdp/memory_feed.h"

namespace sojourn::packet {
namespace {

using namespace test;

/// Its length and all of its bytes follow from its stamp.
Bytes frame_stamped(int64_t stamp) { return Bytes(14 + stamp * 7919 % 2000, static_cast<uint8_t>(stamp)); }  // NOLINT

void write(MemoryFeed& feed, size_t core, int64_t stamp) {
  const Bytes frame = frame_stamped(stamp);
  feed.write(core, Nanos(stamp), frame, frame.size());
}

bool is_intact(const Frame& frame) {
  const Bytes sent = frame_stamped(frame.stamp.count());
  return frame.wire_length == sent.size() && frame.bytes.size() >= std::min<size_t>(sent.size(), xdp_head_bytes) &&
         std::ranges::equal(frame.bytes, std::span(sent).first(frame.bytes.size()));
}

TEST(CoreRings, EachFrameComesOnceAndInOrderOrIsCounted) {
  uint64_t all_drops = 0;
  for (uint32_t seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    const size_t cores = 1 + random() % 9;
    MemoryFeed feed(cores, cores + 1 + random() % 30);
    CoreRings rings(feed.memory());
    int64_t sent = 0;
    uint64_t read = 0;
    Nanos last{};
    for (int turn = 0; turn < 40; ++turn) {
      const bool is_ending = turn >= 20;
      const Nanos through(is_ending ? sent : sent - static_cast<int64_t>(random() % 100));
      std::vector<Frame> frames;
      rings.take(through, frames);
      feed.memory().pool->keeps_whole = random() % 4 == 0 ? 1 : 0;
      for (size_t left = is_ending ? 0 : random() % 1500; left > 0; --left) write(feed, random() % cores, ++sent);
      for (const Frame& frame : frames)
        ASSERT_TRUE(is_intact(frame) && std::exchange(last, frame.stamp) < frame.stamp && last <= through) << seed;
      read += frames.size();
      rings.release();
    }
    const uint64_t drops = rings.take_drops();
    EXPECT_EQ(read + drops, sent) << seed;
    all_drops += drops;
  }
  EXPECT_GT(all_drops, 0);
}

TEST(CoreRings, OneRingAndFourGiveTheSameSamples) {
  const auto outcome_by = [](size_t cores) {
    MemoryFeed feed(cores, 20);
    CoreRings rings(feed.memory());
    std::mt19937 random(1);
    for (uint32_t number = 0; number < 1000; ++number) {
      const Bytes frame = ethernet(ipv4(17, udp(be32(number) + counting(number))));
      feed.write(random() % cores, 1s + number * 100ns, frame, frame.size());
    }
    std::vector<Frame> frames;
    rings.take(2s, frames);
    EXPECT_EQ(frames.size(), 1000);
    Sampler sampler(settings_at("a", 4));
    return outcome_of(sampler, frames);
  };
  EXPECT_EQ(outcome_by(1), outcome_by(4));
}

TEST(CoreRings, CoresShareASmallPoolWhileItIsRead) {
  constexpr size_t cores = 3;
  constexpr int64_t each = 20'000;
  MemoryFeed feed(cores, cores + 4);
  CoreRings rings(feed.memory());
  std::array<std::jthread, cores> writers;
  for (size_t core = 0; core < cores; ++core) {
    writers.at(core) = std::jthread([&, core] {
      for (int64_t stamp = 0; stamp < each; ++stamp) write(feed, core, stamp);
    });
  }
  uint64_t accounted = 0;
  for (std::vector<Frame> frames; accounted < cores * each; frames.clear()) {
    rings.take(Nanos::max(), frames);
    ASSERT_TRUE(std::ranges::all_of(frames, is_intact));
    accounted += frames.size() + rings.take_drops();
    rings.release();
  }
  EXPECT_EQ(accounted, cores * each);
}

TEST(CoreRings, OneCoreCanFillAllOfThePoolAndThatTakesOver100Ms) {
  constexpr size_t cores = 64;
  MemoryFeed feed(cores, xdp_blocks_for(1000, cores));
  CoreRings rings(feed.memory());
  const Bytes frame(1500);
  for (int sent = 0; sent < 2'000'000 / 10; ++sent) feed.write(5, 1s, frame, frame.size());
  EXPECT_EQ(rings.take_drops(), 0);
  EXPECT_GE(xdp_blocks_for(100'000, 0), 5 * xdp_blocks_for(1000, 0));
}

bool needs_whole(const std::function<Bytes(uint32_t)>& packet_numbered) {
  HeadCheck check;
  bool needed = false;
  for (uint32_t number = 0; number < 10; ++number) {
    const Bytes bytes = ethernet(packet_numbered(number));
    needed = check.needs_whole(std::array{frame_of(bytes, 1, xdp_head_bytes)}, 1s + number * 1ms);
  }
  EXPECT_FALSE(check.needs_whole({}, 11min));
  return needed;
}

TEST(HeadCheck, WholeFramesAreKeptOnlyWhileHeadsAreTooShort) {
  const auto in_tunnels = [](int count) {
    Bytes packet = ipv4(6, tcp(Bytes(900)));
    for (; count > 0; --count) packet = ipv6(17, udp(hex("08000000 00000100") + ethernet(packet), 4789));
    return packet;
  };
  EXPECT_FALSE(needs_whole([&](uint32_t) { return in_tunnels(1); }));
  EXPECT_TRUE(needs_whole([&](uint32_t) { return in_tunnels(3); }));

  EXPECT_FALSE(needs_whole([](uint32_t number) { return ipv4(17, udp(be32(number) + Bytes(900))); }));
  EXPECT_TRUE(needs_whole([](uint32_t number) { return ipv4(17, udp(be32(number / 2) + Bytes(900) + be32(number))); }));
  EXPECT_TRUE(needs_whole([](uint32_t number) { return ipv4(17, udp(Bytes(900) + be32(number))); }));
}

TEST(HeadCheck, AMirrorsCopiesNeedWholeFramesOnlyIfTheirHeadsCannotShowWhatTheyAre) {
  const auto doubled = [](uint32_t number) { return be32(number / 2) + Bytes(904); };
  const auto with_checksum = [&](uint32_t number) {
    Bytes datagram = udp(doubled(number));
    datagram[7] = 1;
    return ipv4(17, datagram);
  };
  EXPECT_FALSE(needs_whole(with_checksum));
  EXPECT_FALSE(needs_whole([&](uint32_t number) { return ipv4(6, tcp(doubled(number))); }));

  // With no checksum, a copy has the very head of a packet that differs only at its end.
  const Bytes copy = ethernet(ipv4(17, udp(doubled(1))));
  const Bytes other = ethernet(ipv4(17, udp(be32(0) + Bytes(900) + be32(1))));
  EXPECT_NE(copy, other);
  EXPECT_TRUE(std::ranges::equal(frame_of(copy, 1, xdp_head_bytes).bytes, frame_of(other, 1, xdp_head_bytes).bytes));
  EXPECT_TRUE(needs_whole([&](uint32_t number) { return ipv4(17, udp(doubled(number))); }));
}

}  // namespace
}  // namespace sojourn::packet
