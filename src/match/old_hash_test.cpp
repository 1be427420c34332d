// Batches that release 0.6.0 made have another hash, and no traces. They are judged beside today's of the same frames.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "match/lab_test.h"
#include "packet/test_frames.h"

namespace sojourn::match {
namespace {

constexpr Format fixture_format{"a list of stored reports", 1};

/// Each is a flow's source port.
enum Flow : uint16_t { lossy = 5001, behind_public_nat, lone_and_lost };
enum class Release : uint8_t { old, current };

/// For 5 s, the first two flows send 50 packets a second, which take 20 to 20.9 ms. The lossy one loses 1 in 25.
std::map<Nanos, Bytes> packets_at(const std::string& probe) {
  const bool is_far = probe == "bh";
  std::map<Nanos, Bytes> packets;
  for (uint32_t number = 0; number < 250; ++number) {
    for (const Flow flow : {lossy, behind_public_nat, lone_and_lost}) {
      if (flow == lone_and_lost ? is_far || number != 100 : is_far && flow == lossy && number % 25 == 12) continue;
      const packet::test::Ip hosts{is_far && flow == behind_public_nat ? "203.0.113.1" : "10.1.0.1"};
      Bytes datagram =
          packet::test::udp(packet::test::operator+(packet::test::be32(number), packet::test::be32(flow)), flow - 1000);
      std::ranges::copy(packet::test::be16(flow), datagram.begin());
      const Nanos sent = std::chrono::seconds(lab::start) + number * 20ms + (flow - 5000) * 1ms;
      packets[sent + (is_far ? 20ms + number % 10 * 100us : 0ms)] = packet::test::ethernet(hosts(17, datagram));
    }
  }
  return packets;
}

class OldHash : public testing::Test {
 protected:
  static std::string path_of(const std::string& probe) { return "tests/fixtures/reports-v5b/" + probe; }

  [[nodiscard]] std::vector<Bytes> make_reports(const std::string& probe) const {
    const config::SiteId site = config::id_of(probe.substr(0, 1));
    packet::Sampler sampler({.network = network, .site = site, .secret = {7}});
    batch::Slicer slicer;
    const std::map<Nanos, Bytes> packets = packets_at(probe);
    std::vector<Bytes> reports;
    for (Slot slot = lab::slots.begin; slot < lab::slots.end; ++slot) {
      std::vector<packet::Frame> frames;
      for (const auto& [stamp, bytes] : packets) {
        if (slot_at(stamp) == slot) frames.emplace_back(packet::test::frame_of(bytes)).stamp = stamp;
      }
      packet::Sampled sampled;
      sampler.sample(frames, sampled);
      sampler.sum_up(start_of(slot), sampled);
      batch::Batch batch{
          .header = {.probe = config::id_of(probe),
                     .site = site,
                     .slot = slot,
                     .fingerprint = sampler.fingerprint(),
                     .clock = {.start = start_of(slot), .axis_error = 25us, .anchor = batch::Anchor{.error = 25us}},
                     .frames = frames.size()}};
      slicer.note(sampled.outside_frames);
      slicer.fill(batch, sampled.samples, 1 << 20, 2s, {.lane_frames = sampled.lane_frames, .traces = sampled.traces});
      reports.push_back(batch::encode_report(batch));
    }
    return reports;
  }

  static std::vector<Bytes> load_reports(const std::string& probe) {
    std::ifstream file(path_of(probe), std::ios::binary);
    const Bytes bytes(std::istreambuf_iterator<char>(file), {});
    return or_throw(unpack<std::vector<Bytes>>(fixture_format, ByteView(bytes)));
  }

  [[nodiscard]] std::map<uint16_t, lab::Sum> judge(Release near, Release far) const {
    Matcher matcher(network);
    for (const auto& [probe, release] : {std::pair("ah", near), {"bh", far}}) {
      for (Bytes& report : release == Release::old ? load_reports(probe) : make_reports(probe))
        matcher.add(std::get<batch::Batch>(or_throw(batch::decode_report(std::move(report)))));
    }
    std::map<uint16_t, lab::Sum> sums;
    for (Second second = 0; second < 5; ++second) {
      const Verdict verdict = lab::Lab::judge(matcher, second);
      const Entry& entry = verdict.segments.at(0).entries.at(0);
      for (const Tally& row : entry.flows) sums[verdict.flows.at(row.flow).src_port].add(entry, row);
    }
    return sums;
  }

  config::NetworkPtr network = lab::Lab().network;
};

TEST_F(OldHash, DISABLED_WriteFixture) {
  for (const char* probe : {"ah", "bh"}) {
    ASSERT_FALSE(std::filesystem::exists(path_of(probe)));
    std::ofstream file(path_of(probe), std::ios::binary);
    std::ranges::copy(pack(fixture_format, make_reports(probe)), std::ostreambuf_iterator<char>(file));
  }
}

TEST_F(OldHash, GivesTheSameDeliveriesAndDelaysAndTheLossOfFlowsThatCross) {
  std::vector<int32_t> delays_us;
  for (int number = 0; number < 250; ++number) {
    if (number % 25 != 12) delays_us.push_back(20'000 + number % 10 * 100);
  }
  std::ranges::sort(delays_us);
  for (const Release release : {Release::old, Release::current}) {
    auto sums = judge(release, release);
    EXPECT_EQ(sums[lossy].counts, (Counts{.delivered = 240, .lost = 10}));
    EXPECT_EQ(sums[lossy].delays_us, delays_us);
    EXPECT_EQ(sums[behind_public_nat].counts, Counts{.unknown = 250});
    EXPECT_EQ(sums[lone_and_lost].counts, release == Release::old ? Counts{.unknown = 1} : Counts{.lost = 1});
  }
}

TEST_F(OldHash, DISABLED_B85GivesTheLossOfAFlowThatNeverCrosses) {
  EXPECT_EQ(judge(Release::old, Release::old)[lone_and_lost].counts, Counts{.lost = 1});
}

TEST_F(OldHash, AtOneEndOfAPathGivesNoLoss) {
  for (const auto& sums : {judge(Release::old, Release::current), judge(Release::current, Release::old)}) {
    EXPECT_EQ(sums.size(), 3);
    for (const auto& [flow, sum] : sums) {
      EXPECT_EQ(sum.counts, Counts{.unknown = flow == lone_and_lost ? 1U : 250U});
      EXPECT_THAT(sum.causes, testing::Each(testing::Field(&Cause::reason, Reason::settings_differ)));
    }
  }
}

}  // namespace
}  // namespace sojourn::match
