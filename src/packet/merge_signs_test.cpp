#include "packet/merge_signs.h"

#include <gtest/gtest.h>

#include "packet/stream_tally.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

uint16_t sum_of(const Bytes& bytes) {
  uint32_t sum = 0;
  for (size_t at = 0; at < bytes.size(); ++at) sum += bytes[at] << (at % 2 == 0 ? 8 : 0);
  return (sum - 1) % UINT16_MAX + 1;
}

/// The parameters are the protocol, and whether it runs over IPv6.
class Merges : public testing::TestWithParam<std::tuple<uint8_t, bool>> {
 protected:
  enum Checksum : uint8_t { finished, unfinished, both_by_chance, spoiled };

  [[nodiscard]] Bytes frame_with(Checksum kind) const {
    const uint8_t proto = bare ? 6 : std::get<0>(GetParam());
    const Ip& ip = std::get<1>(GetParam()) ? ipv6 : ipv4;
    const Bytes data = bare ? Bytes() : Bytes(40) + counting(361);
    Bytes body = proto == 6 ? tcp(data) : udp(data);
    const auto write = [&](ptrdiff_t at, uint16_t word) { std::ranges::copy(be16(word), body.begin() + at); };
    const Bytes pseudo = address(ip.src) + address(ip.dst) + be16(proto) + be16(body.size());
    write(proto == 6 ? 16 : 6, kind == finished ? ~sum_of(pseudo + body) : kind == spoiled ? 1 : sum_of(pseudo));
    if (kind == both_by_chance) write(30, ~sum_of(pseudo + body));
    return ethernet(ip(proto, body));
  }

  /// Returns how many were taken for merged.
  size_t pass(Checksum kind, int count = 1) {
    const Bytes bytes = frame_with(kind);
    Frame frame = frame_of(bytes, link::ethernet, snap);
    frame.live = live;
    IpPacket packet;
    EXPECT_EQ(find_packet(frame, packet), Found::ip);
    std::vector<Impairment> out;
    for (int n = 0; n < count; ++n) signs.note(way, packet, frame, out);
    return std::ranges::count(out, Reason::offload, &Impairment::reason);
  }

  MergeSigns signs;
  Way way = 2;
  size_t snap = SIZE_MAX;
  bool live = false;
  bool bare = false;
};

TEST_P(Merges, OneUnfinishedChecksumAmongFinishedOnesIsAMerge) {
  EXPECT_EQ(pass(finished, 1000), 0);
  EXPECT_EQ(pass(unfinished), 1);
  EXPECT_EQ(pass(both_by_chance, 100), 0);
}

TEST_P(Merges, AVirtualLinkThatFinishesNoChecksumShowsNone) { EXPECT_EQ(pass(unfinished, 1000), 0); }

TEST_P(Merges, NorDoesOneThatFinishesSomeIfItsBareAcknowledgementsHaveTheSign) {
  bare = true;
  EXPECT_EQ(pass(finished, 3) + pass(unfinished, 10), 0);
  bare = false;
  EXPECT_EQ(pass(finished, 3) + pass(unfinished, 10), 0);
}

TEST_P(Merges, DeparturesAndAnInterfacesFramesShowNone) {
  live = true;
  EXPECT_EQ(pass(finished) + pass(unfinished, 100), 0);
  live = false;
  ++way;
  EXPECT_EQ(pass(finished) + pass(unfinished, 100), 0);
}

TEST_P(Merges, WhereNoChecksumCanBeVerifiedTheSignMustBeatChance) {
  for (const bool is_cut : {false, true}) {
    signs = {};
    snap = is_cut ? 160 : SIZE_MAX;
    const auto pass_one_in = [&](int frames, int times) {
      size_t merged = 0;
      for (int n = 0; n < times; ++n) {
        merged += pass(is_cut ? finished : spoiled, frames - 1);
        merged += pass(unfinished);
      }
      return merged;
    };
    EXPECT_EQ(pass_one_in(10'000, 50), 0);
    EXPECT_EQ(pass_one_in(400, 50), 43);
  }
}

INSTANTIATE_TEST_SUITE_P(, Merges, testing::Combine(testing::Values(6, 17), testing::Bool()));

TEST(StreamTally, ShiftingSequenceNumbersLeavesItsCountsOfSegmentsAndBytes) {
  for (const uint32_t first : {0U, 123'456'789U, UINT32_MAX - 100})
    EXPECT_EQ(tally_of(first, 200) % (1U << (tally_count_bits + tally_byte_bits)), (200U << tally_count_bits) + 1);
}

TEST(StreamTally, MergingChangesOnlyItsCount) {
  for (const uint32_t first : {0U, 123'456'789U, UINT32_MAX - 300}) {
    EXPECT_EQ(tally_of(first, 200) + tally_of(first + 200, 150), tally_of(first, 350) + 1);
    EXPECT_NE(tally_of(first, 200) >> tally_count_bits, tally_of(first + 200, 200) >> tally_count_bits);
  }
}

}  // namespace
}  // namespace sojourn::packet::test
