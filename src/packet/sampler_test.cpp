#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "packet/site_table.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

struct Outcome : Sampled {
  FrameCounts counts;
};

Outcome run(const SamplerSettings& settings, const std::vector<Frame>& frames) {
  Sampler sampler(settings);
  Outcome outcome;
  sampler.sample(frames, outcome);
  outcome.counts = sampler.counts();
  return outcome;
}

Outcome run(const SamplerSettings& settings, const std::vector<Bytes>& packets) {
  std::vector<Frame> frames;
  frames.reserve(packets.size());
  for (const Bytes& packet : packets) frames.push_back(frame_of(packet, 101));
  return run(settings, frames);
}

std::vector<Bytes> numbered(uint32_t count, uint16_t port) {
  std::vector<Bytes> packets;
  packets.reserve(count);
  for (uint32_t number = 0; number < count; ++number) packets.push_back(ipv4(17, udp(be32(number), port)));
  return packets;
}

std::vector<uint64_t> base_digests(const Outcome& outcome) {
  std::vector<uint64_t> digests;
  for (const Sample& sample : outcome.samples) {
    if (!sample.watch_only) digests.push_back(sample.digest);
  }
  std::ranges::sort(digests);
  return digests;
}

TEST(Sampler, BothEndsDescribeAPacketAlike) {
  Bytes packet = ipv4(17, udp(counting(10)));
  packet[1] = 46 << 2 | 3;
  const Sample sent = run(settings_at("a"), std::vector<Bytes>{packet}).samples.at(0);
  const Sample received = run(settings_at("b"), std::vector<Bytes>{packet}).samples.at(0);
  EXPECT_EQ(sent.flow, (FlowKey{*parse_address("10.1.0.1"), *parse_address("10.2.0.1"), 5000, 4991, 17, 46}));
  EXPECT_EQ(std::pair(sent.peer, sent.direction), std::pair(Peer{config::id_of("b")}, Direction::outbound));
  EXPECT_EQ(std::pair(received.peer, received.direction), std::pair(Peer{config::id_of("a")}, Direction::inbound));
  EXPECT_EQ(sent.digest, received.digest);
  // Probes of different releases must agree: if this changes, so must profile_version.
  EXPECT_EQ(sent.digest, 9917160251480012840ULL);
}

TEST(Sampler, OutsideTrafficLeavesItsEndInASite) {
  const Bytes datagram = udp({});
  const Outcome outcome =
      run(settings_at("b"),
          {Ip{.src = "203.0.113.1"}(17, datagram), Ip{.dst = "8.8.8.8"}(17, datagram),
           Ip{"203.0.113.1", "203.0.113.2"}(50, counting(20)), Ip{"203.0.113.1", "203.0.113.2"}(17, udp({}, 443)),
           Ip{.dst = "239.1.1.1"}(17, datagram), Ip{"10.2.0.1", "8.8.8.8"}(17, datagram), ipv4(17, datagram)});
  std::vector<uint32_t> ends;
  std::ranges::transform(outcome.outside_frames, std::back_inserter(ends), &OutsideFrame::end);
  const FlowKey flow = outcome.samples.at(0).flow;
  EXPECT_EQ(ends, (std::vector{end_of(flow, Side::destination), end_of(flow, Side::source)}));
  EXPECT_EQ(outcome.tunnel_frames.size(), 1);
}

TEST(Sampler, UdpBetweenOutsideAddressesMayBeATunnelUnlessItsPortIsKnownOrItIsTooShort) {
  const Ip outside{"203.0.113.1", "203.0.113.2"};
  const Outcome outcome = run(settings_at("b"), {outside(17, udp(Bytes(36), 12346)), outside(17, udp(Bytes(35), 12346)),
                                                 outside(17, udp(Bytes(36), 3784)), outside(6, tcp({}))});
  EXPECT_EQ(outcome.tunnel_frames.size(), 1);
  EXPECT_TRUE(outcome.outside_frames.empty());
}

TEST(Sampler, ATunnelHasADirectionUnlessBothOfItsEndsAreOutside) {
  const auto frame_between = [](const Ip& ends) {
    return run(settings_at("b"), std::vector<Bytes>{ends(50, counting(20))}).tunnel_frames.at(0);
  };
  const auto ways = [&](const Ip& ends) {
    return std::pair(frame_between(ends).may_leave, frame_between(ends).may_arrive);
  };
  EXPECT_EQ(ways({"10.2.0.1", "192.0.2.1"}), std::pair(true, false));
  EXPECT_EQ(ways({"192.0.2.1", "10.1.0.1"}), std::pair(true, false));
  EXPECT_EQ(ways({"192.0.2.1", "10.2.0.1"}), std::pair(false, true));
  EXPECT_EQ(ways({"10.1.0.1", "192.0.2.1"}), std::pair(false, true));
  EXPECT_EQ(ways(carrier), std::pair(true, true));
  EXPECT_NE(frame_between(carrier).ends, frame_between({carrier.dst, carrier.src}).ends);
}

TEST(Sampler, AnswersFromTheInternetAreToldFromVisitsToAServer) {
  Bytes answer = udp({});
  answer[0] = 0;
  answer[1] = 53;
  const Outcome outcome = run(settings_at("b"), {Ip{.src = "8.8.8.8"}(17, answer), Ip{.src = "8.8.8.8"}(17, udp({}))});
  EXPECT_TRUE(outcome.outside_frames.at(0).is_answer);
  EXPECT_FALSE(outcome.outside_frames.at(1).is_answer);
}

TEST(Sampler, TrafficOffTheLanesIsOnlyCounted) {
  SamplerSettings settings = settings_at("a", 1,
                                         "[[site]]\nname = 'rest'\nprefixes = ['128.0.0.0/1', '8000::/1']\n"
                                         "[[probe]]\nname = 'r'\nsite = 'rest'\nposition = 'edge'\n");
  settings.collectors = {{"10.2.0.1", 443}, {"10.1.0.1", 5000}};
  const Bytes datagram = udp({});
  const Outcome outcome =
      run(settings, {Ip{.dst = "10.1.9.9"}(17, datagram), Ip{.src = "10.3.0.1"}(17, datagram),
                     Ip{.dst = "8.8.8.8"}(17, datagram), Ip{.dst = "239.1.1.1"}(17, datagram),
                     Ip{.dst = "255.255.255.255"}(17, datagram), Ip{ipv6.src, "ff02::1"}(17, datagram),
                     Ip{.src = "10.1.0.2"}(6, tcp({})), Ip{.dst = "10.3.0.1"}(6, tcp({}))});
  EXPECT_EQ(outcome.counts.off_lane, 8);
  EXPECT_TRUE(outcome.samples.empty());
}

TEST(Sampler, ALongerPrefixTakesAnAddressFromTheSiteAroundIt) {
  const SamplerSettings settings = settings_at("a", 1, "[[site]]\nname = 'd'\nprefixes = ['10.1.7.0/24']\n");
  for (const auto& [source, kept] : {std::pair("10.1.6.1", 1), std::pair("10.1.7.1", 0), std::pair("10.3.0.1", 0)}) {
    const Bytes bytes = ethernet(Ip{.src = source}(17, udp(counting(9))));
    EXPECT_EQ(run(settings, {frame_of(bytes)}).samples.size(), kept) << source;
  }
}

TEST(Sampler, AnOverlayBetweenSitesIsMeasuredAsItsTunnel) {
  const Bytes tenant = udp(hex("08000000 00000100") + ethernet(carrier(6, tcp(counting(9)))), 4789);
  const Outcome outcome = run(settings_at("a"), {ipv4(17, tenant), Ip{.dst = "10.3.0.1"}(17, tenant)});
  ASSERT_EQ(outcome.samples.size(), 2);
  EXPECT_EQ(outcome.samples[0].flow.dst_port, 4789);
  EXPECT_EQ(outcome.samples[1].peer, config::id_of("c"));
  EXPECT_NE(outcome.samples[0].digest, outcome.samples[1].digest);
  EXPECT_EQ(run(settings_at("b"), std::vector<Bytes>{ipv4(17, tenant)}).samples.at(0).digest,
            outcome.samples[0].digest);
}

TEST(Sampler, RatesNest) {
  const std::vector<Bytes> packets = numbered(8000, 4991);
  const auto rare = base_digests(run(settings_at("a", 64), packets));
  const auto common = base_digests(run(settings_at("a", 16), packets));
  EXPECT_NEAR(rare.size(), 125, 45);
  EXPECT_NEAR(common.size(), 500, 90);
  EXPECT_TRUE(std::ranges::includes(common, rare));
}

TEST(Sampler, AWatchAddsPacketsWithoutChangingTheBaseSample) {
  const std::string watches =
      "[[watch]]\nname = 'some'\nsrc = '10.1.0.0/24'\ndst_port = 7002\none_in = 4\n"
      "[[watch]]\nname = 'all'\ndst_port = 7001\none_in = 1\n";
  for (const auto& [port, log2] : {std::pair(7001, 0), std::pair(7002, 2), std::pair(7003, 4)}) {
    const std::vector<Bytes> packets = numbered(2000, port);
    const Outcome watched = run(settings_at("a", 16, watches), packets);
    EXPECT_EQ(watched.samples.size(), run(settings_at("a", 1 << log2), packets).samples.size());
    EXPECT_EQ(watched.samples.at(0).one_in_log2, log2);
    EXPECT_EQ(base_digests(watched), base_digests(run(settings_at("a", 16), packets)));
  }
  for (const auto& [flows, kept] :
       {std::pair("dst = '10.2.0.1'", true), std::pair("src = '10.1.0.0/24'", true), std::pair("proto = 17", true),
        std::pair("src = '10.2.0.1'", false), std::pair("src = '10.0.0.0/8'\ndst = '10.2.0.2'", false)}) {
    const std::string portless = fmt::format("[[watch]]\nname = 'w'\n{}\none_in = 1\n", flows);
    EXPECT_EQ(run(settings_at("a", 16, portless), numbered(100, 9)).samples.size() == 100, kept) << flows;
  }
}

TEST(Sampler, TheFingerprintCoversWhatDecidesTheSamples) {
  const auto fingerprint = [](const SamplerSettings& settings) { return Sampler(settings).fingerprint(); };
  const auto changed = [&](const auto& change) {
    SamplerSettings settings = settings_at("a", 16);
    change(settings);
    return fingerprint(settings);
  };
  const uint64_t usual = fingerprint(settings_at("a", 16));
  EXPECT_EQ(usual, fingerprint(settings_at("b", 16, "[matching]\nloss_wait_ms = 500\n")));
  EXPECT_EQ(usual, changed([](auto& settings) { settings.collectors = {{"127.0.0.1", 9}}; }));
  EXPECT_EQ(usual, changed([](auto& settings) { settings.hashed_transport_bytes = 100; }));
  EXPECT_NE(usual, fingerprint(settings_at("a", 8)));
  EXPECT_NE(usual, fingerprint(settings_at("a", 16, "[[watch]]\nname = 'w'\nproto = 17\none_in = 1\n")));
  EXPECT_EQ(usual, changed([](auto& settings) { settings.collectors = {{"10.2.0.1", 9}}; }));
  EXPECT_NE(usual, changed([](auto& settings) { settings.hashed_transport_bytes = 30; }));
  EXPECT_NE(usual, changed([](auto& settings) { settings.secret[31] = 1; }));
  EXPECT_NE(usual, changed([](auto& settings) {
              auto network = std::make_shared<config::Network>(*settings.network);
              network->key_epoch = 1;
              settings.network = network;
            }));
}

TEST(Sampler, CapturesCutDifferentlyMatchOnWhatBothHold) {
  const Bytes bytes = ethernet(ipv4(6, tcp(counting(500))));
  const Frame cut = frame_of(bytes, 1, 64);
  const Frame useless = frame_of(bytes, 1, 36);
  EXPECT_EQ(run(settings_at("a"), std::vector{cut}).impairments.at(0).reason, Reason::frames_cut_short);
  EXPECT_EQ(transport_bytes_held(std::array{frame_of(bytes), frame_of(bytes, 1, 106)}), UINT16_MAX);

  SamplerSettings settings = settings_at("a");
  settings.hashed_transport_bytes = transport_bytes_held(std::array{frame_of(bytes), cut, useless});
  EXPECT_EQ(settings.hashed_transport_bytes, 30);
  const Outcome outcome = run(settings, {frame_of(bytes), cut});
  EXPECT_EQ(outcome.samples.at(0).digest, outcome.samples.at(1).digest);
  EXPECT_TRUE(outcome.impairments.empty());
}

TEST(Sampler, MergedFramesImpairTheTapButJumboFramesDoNot) {
  const Bytes huge = ethernet(ipv4(6, tcp(Bytes(30000))));
  const Bytes jumbo = ethernet(ipv4(6, tcp(Bytes(8960))));
  Bytes unsized = jumbo;
  unsized[16] = unsized[17] = 0;
  Frame merged = frame_of(jumbo);
  merged.merged = true;
  for (const Frame& frame : {frame_of(huge), frame_of(unsized), merged}) {
    const Outcome outcome = run(settings_at("a"), {frame, frame});
    EXPECT_EQ(outcome.counts.merged, 2);
    ASSERT_EQ(outcome.impairments.size(), 1);
    EXPECT_EQ(outcome.impairments[0].reason, Reason::offload);
  }

  const Bytes usual = ethernet(ipv4(6, tcp(Bytes(1460))));
  const Outcome outcome = run(settings_at("a", 65536), {frame_of(jumbo), frame_of(usual)});
  EXPECT_TRUE(outcome.impairments.empty());
  EXPECT_EQ(std::ranges::count(outcome.lane_frames, 8960, &LaneFrame::data_bytes), 1);
  EXPECT_EQ(std::ranges::count(outcome.lane_frames, 0, &LaneFrame::data_bytes), std::ssize(outcome.lane_frames) - 1);
}

TEST(Sampler, ASegmentThatClaimsToBeHugeIsNotedAtTheLargestRealSize) {
  Bytes damaged = ethernet(ipv4(6, tcp(Bytes(1000))));
  damaged[16] = 0xf0;
  EXPECT_EQ(std::ranges::count(run(settings_at("a"), {frame_of(damaged)}).lane_frames, 16'384, &LaneFrame::data_bytes),
            1);
}

TEST(Sampler, FramesThatAreNotKeptShowThatTheirPathIsInUse) {
  const Bytes on_lane = ethernet(ipv4(17, udp(counting(10))));
  const std::vector<Nanos> sent{0ms, 99ms, 100ms, 150ms, 20ms};
  std::vector<Frame> frames;
  for (const Nanos stamp : sent) frames.emplace_back(frame_of(on_lane)).stamp = stamp;
  for (const auto& [site, peer] : {std::pair("a", "b"), std::pair("b", "a")}) {
    for (const Vectors vectors : {Vectors{}, widest_vectors()}) {
      SamplerSettings settings = settings_at(site, 65536);
      settings.vectors = vectors;
      const Outcome outcome = run(settings, frames);
      ASSERT_TRUE(outcome.samples.empty());
      std::vector<Nanos> stamps;
      for (const LaneFrame& frame : outcome.lane_frames) {
        stamps.push_back(frame.stamp);
        EXPECT_EQ(frame.peer, config::id_of(peer));
        EXPECT_EQ(frame.direction, *site == 'a' ? Direction::outbound : Direction::inbound);
        EXPECT_EQ(frame.packets, 1);
        EXPECT_EQ(frame.bytes, 38);
      }
      EXPECT_EQ(stamps, sent);
      EXPECT_EQ(outcome.unsampled.size(), sent.size());
    }
  }
}

TEST(Sampler, BadFramesOffTheLanesAndRuntsDoNotBlindTheTap) {
  const Bytes local = ethernet(Ip{.dst = "10.1.0.2"}(6, tcp(Bytes(30000))));
  const Bytes arp = macs() + hex("0806") + Bytes(28);
  Bytes runt = ethernet(ipv4(17, udp(Bytes(100))));
  runt.resize(50);
  const Bytes garbage = macs() + hex("0800") + Bytes(40, 0xff);
  const Outcome outcome = run(settings_at("a"), {frame_of(local), frame_of(local, 1, 40), frame_of(arp, 1, 20),
                                                 frame_of(runt), frame_of(garbage)});
  EXPECT_TRUE(outcome.impairments.empty());
  EXPECT_EQ(std::tuple(outcome.counts.off_lane, outcome.counts.not_ip, outcome.counts.malformed), std::tuple(2, 1, 2));
}

TEST(Sampler, ATapBehindMacsecDoesNotVouch) {
  const Bytes frame = macs() + hex("88e5 2c00 00000001") + counting(60);
  EXPECT_EQ(run(settings_at("a"), std::vector{frame_of(frame)}).impairments.at(0).reason, Reason::packets_rewritten);
}

TEST(SiteTable, AgreesWithASearchOfEveryPrefix) {
  std::mt19937 random(1);
  const auto some_address = [&](bool is_ipv6) {
    Address address = *parse_address(is_ipv6 ? "::" : "0.0.0.0");
    for (size_t byte = is_ipv6 ? 0 : 12; byte < 16; ++byte) address[byte] = random() % 4 == 0 ? random() & 0x51 : 0;
    return address;
  };
  config::Network network;
  std::vector<std::pair<Prefix, SiteTable::Index>> all;
  network.sites.resize(20);
  while (all.size() < 300) {
    const bool is_ipv6 = random() % 2 == 0;
    const auto prefix =
        parse_prefix(fmt::format("{}/{}", format_address(some_address(is_ipv6)), random() % (is_ipv6 ? 129 : 33)));
    if (!prefix || std::ranges::count(all, *prefix, [](const auto& entry) { return entry.first; }) > 0) continue;
    all.emplace_back(*prefix, random() % network.sites.size());
    network.sites[all.back().second].prefixes.push_back(*prefix);
  }
  std::ranges::sort(all, std::greater(), [](const auto& entry) { return entry.first.length; });
  const SiteTable table(network);
  for (int trial = 0; trial < 3000; ++trial) {
    const bool is_ipv6 = trial % 2 == 0;
    const Address address = some_address(is_ipv6);
    const auto longest = std::ranges::find_if(all, [&](const auto& entry) { return entry.first.contains(address); });
    ASSERT_EQ(table.find(&address[is_ipv6 ? 0 : 12], is_ipv6),
              longest == all.end() ? SiteTable::no_site : longest->second);
  }
}

}  // namespace
}  // namespace sojourn::packet::test
