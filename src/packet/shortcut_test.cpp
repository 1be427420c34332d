// A sampler with no vector instructions takes no shortcut, so it says what the answers must be.
#include <gtest/gtest.h>

#include <random>

#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

/// Returns how many were kept.
uint64_t expect_same_answers(SamplerSettings settings, const std::vector<Frame>& frames) {
  Sampler quick(settings);
  settings.vectors = Vectors::none;
  Sampler general(settings);
  EXPECT_TRUE(outcome_of(quick, frames) == outcome_of(general, frames));
  return general.counts().kept;
}

TEST(Shortcut, HashesEveryProtocolAndLengthAsTheGeneralPathDoes) {
  std::mt19937 random(1);
  std::vector<Bytes> packets;
  std::vector<Frame> frames;
  for (const Ip& ip : {ipv4, ipv6}) {
    const Bytes empty = ethernet(ip(0, {}));
    for (int trial = 0; trial < 400; ++trial) {
      for (size_t length = 0; length <= 80; ++length) {
        Bytes transport(length);
        std::ranges::generate(transport, std::ref(random));
        Bytes& bytes = packets.emplace_back(empty + transport + Bytes(random() % 2 * 16, 0xff));
        const bool is_ipv6 = empty.size() > 40;
        bytes[is_ipv6 ? 20 : 23] = trial < 256 ? trial : 6;
        bytes[is_ipv6 ? 19 : 17] += length;
        frames.push_back(frame_of(bytes));
      }
    }
  }
  for (const uint16_t limit : {8, 13, 20, 45, 71, 72}) {
    SamplerSettings settings = settings_at("a");
    settings.hashed_transport_bytes = limit;
    EXPECT_GT(expect_same_answers(settings, frames), frames.size() * 9 / 10) << limit;
  }
}

TEST(Shortcut, SparesTheSameFieldsAsTheGeneralPathDoes) {
  std::vector<Bytes> packets;
  const auto add = [&](uint8_t proto, const Bytes& transport) {
    for (ptrdiff_t length = 0; length <= std::ssize(transport); ++length) {
      const Bytes part(transport.begin(), transport.begin() + length);
      for (const Ip& ip : {ipv4, ipv6, carrier}) packets.push_back(ethernet(ip(proto, part)));
      packets.emplace_back(ethernet(ipv4(proto, part)))[19] = 9;  // Its ID.
    }
  };
  for (const Bytes& data : {Bytes(70), Bytes(70, 'x'), counting(70), Bytes(9) + counting(61)}) {
    add(17, udp(data));
    for (const char* options : {"", "0101080a 01020304 05060708", "0101050a 01020304 05060708", "020405b4"}) {
      for (const uint8_t flags : {0x02, 0x10, 0x11}) add(6, tcp(data, flags, hex(options)));
    }
  }
  std::vector<Frame> frames;
  std::ranges::transform(packets, std::back_inserter(frames), [](const Bytes& bytes) { return frame_of(bytes); });
  for (const uint16_t limit : {34, 40, 72}) {
    SamplerSettings settings = settings_at("a");
    settings.hashed_transport_bytes = limit;
    EXPECT_GT(expect_same_answers(settings, frames), frames.size() * 7 / 10) << limit;
  }
}

TEST(Shortcut, ARunOfLargeFramesLeavesANoteEachMillisecondAndOneAtItsEnd) {
  const Bytes jumbo = ethernet(ipv4(17, udp(counting(8000))));
  std::vector<Frame> frames(10'000, frame_of(jumbo));
  for (Nanos stamp = 1s; Frame & frame : frames) frame.stamp = stamp += 1us;
  Sampled sampled;
  Sampler(settings_at("a", 16)).sample(frames, sampled);
  std::erase_if(sampled.lane_frames, [](const LaneFrame& frame) { return !frame.is_datagram; });
  // The first frames are counted singly, and those counts come between the notes.
  ASSERT_EQ(std::ranges::count_if(sampled.lane_frames, [](const LaneFrame& frame) { return frame.stamp > 1005ms; }), 6);
  EXPECT_EQ(sampled.lane_frames.front().stamp, frames.front().stamp);
  EXPECT_EQ(sampled.lane_frames.back().stamp, frames.back().stamp);
}

TEST(Shortcut, JudgesDamagedFramesOfEveryFramingAsTheGeneralPathDoes) {
  const std::vector<Bytes> originals{ipv4(17, udp(counting(90))),
                                     ipv4(17, udp(counting(5), 7001)),
                                     ipv4(6, tcp(counting(1460))),
                                     ipv4(6, tcp(counting(1461))),
                                     ipv4(17, udp(counting(2000))),
                                     ipv6(6, tcp(counting(1500))),
                                     carrier(17, udp(counting(1600))),
                                     ipv4(1, counting(8)),
                                     ipv6(6, tcp({})),
                                     ipv6(17, udp(counting(70), 4788)),
                                     carrier(6, tcp(counting(9)))};
  const Bytes vxlan = hex("08000000 00000100");
  std::mt19937 random(1);
  std::vector<Bytes> packets;
  std::vector<Frame> frames;
  for (int count = 0; count < 60'000; ++count) {
    Bytes ip = originals[random() % originals.size()];
    while (random() % 3 == 0) {
      const Ip& outer = *std::array{&ipv4, &ipv6, &carrier}[random() % 3];
      ip = random() % 2 == 0 ? outer(17, udp(vxlan + ethernet(ip), 4789)) : outer(47, be16(0) + type_of(ip) + ip);
    }
    const std::array fronts{type_of(ip), hex("8100 0001") + type_of(ip), hex("88a8 0001 8100 0001") + type_of(ip),
                            hex("8847 00001040 00002140"),
                            hex("8100 0001 8847 00002140 00000000") + macs() + type_of(ip)};
    const bool cooked = random() % 8 == 0;
    Bytes& bytes = packets.emplace_back(Bytes(cooked ? 2 : 0) + macs() + fronts[random() % fronts.size()] + ip);
    for (int changes = 0; changes < 2; ++changes)
      bytes[random() % std::min<size_t>(bytes.size(), 128)] ^= 1 << random() % 8;
    frames.push_back(frame_of(bytes, cooked ? 113 : 1, random() % 4 == 0 ? random() % 200 : SIZE_MAX));
    frames.back().stamp = count * 1ms;
    frames.back().merged = random() % 64 == 0;
  }
  const std::string watch = "[[watch]]\nname = 'w'\ndst_port = 7001\none_in = 2\n";
  EXPECT_GT(expect_same_answers(settings_at("a", 4, watch), frames), 5000);
}

}  // namespace
}  // namespace sojourn::packet::test
