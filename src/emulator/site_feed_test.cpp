#include "emulator/site_feed.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "emulator/capture_writer.h"

namespace sojourn::emulator {
namespace {

struct Rig {
  EmulationPtr emulation;
  config::NetworkPtr network;
  packet::HashSecret secret{7};

  explicit Rig(const Scenario& scenario, uint64_t seed = 1)
      : emulation(or_throw(Emulation::create(scenario, seed))), network(or_throw(emulation->network())) {}

  /// The whole capture of the first of `taps`, taken `step` at a time.
  [[nodiscard]] Bytes capture(const std::vector<size_t>& taps, Nanos step) const {
    SiteFeed feed(emulation, network, secret, taps);
    CaptureWriter writer(emulation->taps()[taps.front()]);
    Bytes bytes;
    for (Nanos until = Emulation::capture_begin; until < emulation->capture_end();) {
      writer.append(or_throw(feed.take(taps.front(), until += step)), bytes);
    }
    return bytes;
  }

  [[nodiscard]] packet::FrameCounts sample(size_t tap, packet::CaptureSource& source, packet::Sampled& out) const {
    const std::string& site = emulation->sites()[emulation->taps()[tap].site].name;
    packet::Sampler sampler({.network = network, .site = config::id_of(site), .secret = secret});
    for (bool ended = false; !ended;) {
      const packet::CaptureBlock block = or_throw(source.read(0ns));
      sampler.sample(block.frames, out);
      out.impairments.insert(out.impairments.end(), block.impairments.begin(), block.impairments.end());
      ended = block.ended;
    }
    return sampler.counts();
  }

  [[nodiscard]] size_t planned_for(size_t tap) const {
    std::vector<Packet> packets;
    size_t seen = 0;
    for (const Route& route : emulation->routes()) {
      for (int stage = 0; stage < stage_count; ++stage) {
        if (std::ranges::count(route.stages[stage], tap) == 0) continue;
        packets.clear();
        for (Tick tick = 0; tick * tick_length < emulation->traffic_end(); ++tick)
          make_packets(*emulation, route, tick, packets);
        for (const Packet& packet : packets) {
          const Sighting sighting = sight(emulation->taps()[tap], packet, stage);
          seen += sighting.seen ? sighting.copies : 0;
        }
      }
    }
    return seen;
  }
};

Scenario short_run_of(const std::string& name) {
  Scenario scenario = or_throw(load_scenario(name));
  scenario.seconds = 3;
  return scenario;
}

uint64_t ones_complement_sum(ByteView bytes, uint64_t sum) {
  for (size_t at = 0; at < bytes.size(); at += 2) sum += bytes[at] << 8 | bytes[at + 1];
  return sum % 0xffff;
}

TEST(SiteFeed, ACaptureDependsOnTheSeedAloneNotOnHowItIsTaken) {
  const Scenario scenario = short_run_of("retransmissions");
  const Bytes alone = Rig(scenario).capture({5}, 100ms);
  EXPECT_EQ(Rig(scenario).capture({5, 4, 6, 7}, 7ms), alone);
  EXPECT_NE(Rig(scenario, 2).capture({5}, 100ms), alone);
}

TEST(SiteFeed, SamplersKeepExactlyThePlannedPackets) {
  for (const char* name : {"encapsulation", "headers", "fragments", "nat", "ipsec", "watch-list", "two-carriers",
                           "torn-fragments", "router-pings", "strays", "three-copies", "outage-beside-nat"}) {
    const Rig rig(short_run_of(name));
    for (size_t tap = 0; tap < rig.emulation->taps().size(); ++tap) {
      packet::Sampled sampled;
      const packet::FrameCounts counts =
          rig.sample(tap, *open_tap(rig.emulation, rig.network, rig.secret, tap), sampled);
      EXPECT_EQ(sampled.samples.size(), rig.planned_for(tap)) << name << " " << tap;
      EXPECT_EQ(counts.malformed + counts.cut_short + counts.not_ip, 0) << name << " " << tap;
    }
  }
}

TEST(SiteFeed, EveryFrameAddsThePacketsThatAreNotKept) {
  Scenario scenario = short_run_of("plain");
  scenario.traffic.every_frame = true;
  const Rig rig(scenario);
  packet::Sampled sampled;
  const packet::FrameCounts counts = rig.sample(2, *open_tap(rig.emulation, rig.network, rig.secret, 2), sampled);
  EXPECT_EQ(counts.kept, rig.planned_for(2));
  EXPECT_NEAR(static_cast<double>(counts.seen) / static_cast<double>(counts.kept), 17, 2.5);
}

TEST(SiteFeed, AThinRouteHasItsUnkeptPacketsWhateverTheScenarioSays) {
  Scenario scenario = short_run_of("one-stage");
  scenario.traffic = {.packets_per_second = 1000, .chatter = false};
  const Rig rig(scenario);
  packet::Sampled sampled;
  const packet::FrameCounts counts = rig.sample(0, *open_tap(rig.emulation, rig.network, rig.secret, 0), sampled);
  EXPECT_EQ(counts.kept, rig.planned_for(0));
  EXPECT_NEAR(static_cast<double>(counts.seen) / static_cast<double>(counts.kept), 16, 2);
}

TEST(SiteFeed, AMovedSubnetsPacketsAndRepliesPassTheTapsOfItsNewSite) {
  const Scenario scenario = or_throw(parse_scenario(R"(
    one_in = 1
    sites = { edges = 1, handoffs = 0 }
    traffic = { packets_per_second = 0, loss_share = 0, chatter = false }
    stream = [{ per_second = 50, answered = true, moved_to = "south", moved_at_s = 2 }])",
                                                    "moved"));
  const Rig rig(scenario);
  std::vector<uint64_t> frames;
  for (size_t tap = 0; tap < 3; ++tap) {
    packet::Sampled sampled;
    frames.push_back(rig.sample(tap, *open_tap(rig.emulation, rig.network, rig.secret, tap), sampled).seen);
  }
  EXPECT_THAT(frames, testing::ElementsAre(800, 200, 600));
}

TEST(CaptureWriter, FramesOfASecondLinkTypeReadBackAsSuch) {
  const Rig rig(or_throw(load_scenario("unread-link-type")));
  const std::string path = testing::TempDir() + fmt::format("two-interfaces-{}", getpid());
  std::ofstream(path, std::ios::binary) << text_of(rig.capture({2}, 100ms));
  packet::Sampled sampled;
  const packet::FrameCounts direct = rig.sample(2, *open_tap(rig.emulation, rig.network, rig.secret, 2), sampled);
  const packet::FrameCounts from_file = rig.sample(2, *or_throw(packet::open_capture(path)), sampled);
  EXPECT_EQ(from_file.seen, direct.seen);
  EXPECT_FALSE(sampled.impairments.empty());
  EXPECT_EQ(from_file.kept, rig.planned_for(2));
  std::filesystem::remove(path);
}

TEST(CaptureWriter, FilesReadBackWithTheirPacketsAndDeclaredDrops) {
  const Rig rig(or_throw(load_scenario("declared-drops")));
  const std::string path = testing::TempDir() + fmt::format("emulated-{}", getpid());
  for (const size_t tap : {4, 5}) {
    std::ofstream(path, std::ios::binary) << text_of(rig.capture({tap}, 100ms));
    packet::Sampled sampled;
    EXPECT_EQ(rig.sample(tap, *or_throw(packet::open_capture(path)), sampled).kept, rig.planned_for(tap));
    const auto impaired_at = [&](Nanos time) {
      const Nanos stamp = rig.emulation->stamp(rig.emulation->taps()[tap], time);
      return std::ranges::any_of(sampled.impairments,
                                 [&](auto& drops) { return drops.begin <= stamp && stamp <= drops.end; });
    };
    for (const Nanos time : {2000ms, 2500ms, 2999ms}) EXPECT_EQ(impaired_at(time), tap == 4);
    for (const Nanos time : {1900ms, 3100ms}) EXPECT_FALSE(impaired_at(time));
  }
  std::filesystem::remove(path);
}

TEST(Frames, ChecksumsHoldWhateverTheNonce) {
  for (const uint8_t proto : {proto_tcp, proto_udp}) {
    const Datagram datagram{.flow = {host_address(0, 9, false), host_address(1, 9, false), 5, 6, proto},
                            .payload_length = 16,
                            .identity = 12345};
    FrameBytes frame(datagram, {.wrap = Wrap::raw_ip});
    frame.set_nonce(777);
    const ByteView bytes = frame.captured();
    EXPECT_EQ(bytes[2] << 8 | bytes[3], bytes.size());
    EXPECT_EQ(ones_complement_sum(bytes.first(20), 0), 0);
    EXPECT_EQ(ones_complement_sum(bytes.subspan(12), proto + bytes.size() - 20), 0);
  }
}

}  // namespace
}  // namespace sojourn::emulator
