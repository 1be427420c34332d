#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "packet/number_gaps.h"
#include "packet/numbers.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Frames are 1 ms apart. The quick and the general way must agree.
Sampled sample(const std::vector<Bytes>& frames, uint16_t link_type = link::ethernet) {
  std::vector<Frame> stamped;
  for (const Bytes& bytes : frames) {
    Frame frame = frame_of(bytes, link_type);
    frame.stamp += std::ssize(stamped) * 1ms;
    stamped.push_back(frame);
  }
  SamplerSettings settings = settings_at("a");
  // Or the outside addresses would have a warning of their own.
  settings.network = or_throw(
      config::parse_network(settings.network->text + "\n[matching]\noutside_tunnels = 'unrelated'", "declared"));
  Sampled out;
  Sampler(settings).sample(stamped, out);
  Sampler quick(settings);
  settings.vectors = Vectors::none;
  Sampler general(settings);
  EXPECT_EQ(outcome_of(quick, stamped), outcome_of(general, stamped));
  return out;
}

/// The same, with ARP after them until no frame can still have been overtaken.
Sampled sample_and_wait(std::vector<Bytes> frames) {
  frames.resize(frames.size() + longest_overtaking / 1ms, macs() + hex("0806") + Bytes(46));
  return sample(frames);
}

Bytes noise(size_t size, uint32_t seed = 1) {
  std::mt19937 random(seed);
  Bytes bytes(size);
  std::ranges::generate(bytes, std::ref(random));
  return bytes;
}

Bytes to_group() { return hex("0180c200000e 020000000002"); }

void expect_blind(const Bytes& frame, const std::string& named, uint16_t link_type = link::ethernet) {
  SCOPED_TRACE(named);
  const Sampled out = sample({frame, frame}, link_type);
  ASSERT_EQ(out.impairments.size(), 1);
  EXPECT_EQ(out.impairments[0].reason, Reason::frames_unreadable);
  EXPECT_THAT(out.warnings, ElementsAre(HasSubstr(named)));
}

TEST(BlindSpots, ATagLeftInACookedFrameIsReadAndAnyOtherFalseTypeIsNamed) {
  for (const Bytes& ip : {ipv4(17, udp(counting(30))), ipv6(17, udp(counting(30)))}) {
    for (const char* tag : {"8123", "4523", "6023", "0005 8100 0007"}) {
      const Bytes tagged = hex(tag) + type_of(ip) + ip;
      EXPECT_EQ(sample({Bytes(14) + type_of(ip) + tagged}, link::cooked).samples.size(), 1) << tag;
      EXPECT_EQ(sample({type_of(ip) + Bytes(18) + tagged}, link::cooked2).samples.size(), 1) << tag;
    }
    expect_blind(macs() + type_of(ip) + hex("010203040506") + ip, "other than IP");
  }
}

TEST(BlindSpots, AMirrorsFragmentsAreNotItsPackets) {
  const auto first_fragment = [](const Ip& outer) {
    const Bytes whole = udp(hex("08000000 00000100") + ethernet(ipv4(17, udp(counting(200)))), 4789);
    return ethernet(outer(17, Bytes(whole.begin(), whole.begin() + 200)));
  };
  const Sampled local = sample({first_fragment({"10.1.9.1", "10.1.9.2", 0x2000})});
  EXPECT_EQ(local.samples.size(), 1);
  EXPECT_THAT(local.fragments, IsEmpty());
  EXPECT_NE(sample({first_fragment({"192.0.2.1", "192.0.2.2", 0x2000})}).fragments.at(0).wrapping, 0);
  EXPECT_EQ(sample({first_fragment({"10.1.9.1", "10.2.9.2", 0x2000})}).fragments.at(0).wrapping, 0);
}

TEST(BlindSpots, AHeaderThatIsNotReadBlindsTheTapAndIsNamed) {
  for (const Bytes& ip : {ipv4(17, udp({})), ipv4(6, tcp(counting(900))), ipv6(17, udp(counting(30)))}) {
    const Bytes tagged = hex("8abc 0102030405") + type_of(ip) + ip;
    expect_blind(macs() + tagged, "EtherType 0x8abc");
    expect_blind(to_group() + hex("8100 0001") + tagged, "EtherType 0x8abc");
    expect_blind(macs() + hex("d28b 0002 0010") + Bytes(16) + ip, "EtherType 0xd28b");
    expect_blind(hex("01000c000000 00000c000001 0100 aaaa03 00000c 0002 0000 0000") + ethernet(ip), "LLC");
    expect_blind(macs() + hex("8847 00020140 00000000 0021") + ip, "MPLS");
    expect_blind(hex("003d c0000001 0021") + ip, "PPP protocol 0x003d", link::ppp);
    expect_blind(Bytes(24) + ip, "link type 147", 147);
    expect_blind(ethernet(carrier(47, hex("0000 88be") + macs() + tagged)), "EtherType 0x8abc");
    expect_blind(ethernet(carrier(47, hex("0000 883e 00000000") + ip)), "EtherType 0x883e");
    expect_blind(ethernet(carrier(17, udp(Bytes(12) + ethernet(ip), 7932))), "UDP port 7932");
    expect_blind(ethernet(carrier(115, Bytes(8) + ethernet(ip))), "IP protocol 115");
  }
  expect_blind(macs() + hex("8abc") + noise(200), "EtherType 0x8abc");
  expect_blind(macs() + hex("8abc 0000") + carrier(50, noise(200)), "EtherType 0x8abc");
}

TEST(BlindSpots, AThinUnknownTunnelIsFoundAmongAnyAmountOfOtherUdp) {
  const Bytes other = ethernet(carrier(17, udp(noise(200))));
  for (const Bytes& ip : {ipv4(17, udp({})), ipv6(6, tcp(counting(900)))}) {
    for (const size_t header : {0, 1, 31, 87}) {
      const Bytes tunnel = carrier(17, udp(Bytes(header) + ip + Bytes(header % 4), 7932));
      for (const Bytes& hidden : {ethernet(tunnel), ethernet(carrier(4, tunnel))}) {
        std::vector<Frame> frames(1000, frame_of(other));
        frames.push_back(frame_of(hidden));
        Sampled out;
        Sampler(settings_at("a")).sample(frames, out);
        EXPECT_EQ(out.impairments.size(), 1) << header;
      }
    }
  }
}

TEST(BlindSpots, FramesThatHideNoPacketLeaveTheTapHealthy) {
  const Bytes lost = ipv4(17, udp(counting(20)));
  std::vector<Bytes> frames{to_group() + hex("0027 424203") + Bytes(43),
                            to_group() + hex("0100 aaaa03 00000c 2000") + noise(248),
                            to_group() + hex("8abc") + noise(400),
                            macs() + hex("8abc") + noise(46),
                            macs() + hex("8abc 0000") + Ip{.dst = "10.1.0.2"}(6, tcp(counting(99))),
                            macs() + hex("8864 1100 0001 000a c021") + Bytes(80),
                            macs() + hex("8847 0000d140 10000007") + Bytes(80),
                            macs() + hex("8847 00020140 00000000") + macs() + hex("0806") + Bytes(46),
                            ethernet(Ip{"192.0.2.1", "10.1.0.1"}(1, hex("0b000000 00000000") + lost)),
                            ethernet(carrier(17, udp(Bytes(92) + ethernet(lost), 6343)))};
  for (const uint16_t type : ethertype::without_ip) frames.push_back(macs() + be16(type) + noise(300, type));
  for (uint32_t seed = 0; seed < 2000; ++seed)
    frames.push_back(
        ethernet(carrier(17, udp(noise(seed % 300, seed), port::tunnels.at(seed % port::tunnels.size())))));
  const Sampled out = sample(frames);
  EXPECT_THAT(out.impairments, IsEmpty());
  EXPECT_THAT(out.warnings, IsEmpty());
  EXPECT_THAT(sample({noise(99)}, 189).impairments, IsEmpty());
}

TEST(BlindSpots, OrdinaryTrafficToATunnelsPortIsMeasured) {
  std::vector<Bytes> frames;
  frames.reserve(4000);
  for (uint32_t seed = 0; seed < 4000; ++seed)
    frames.push_back(ethernet(ipv4(17, udp(noise(seed % 300, seed), port::tunnels.at(seed % port::tunnels.size())))));
  const Sampled out = sample(frames);
  EXPECT_EQ(out.samples.size(), frames.size());
  EXPECT_THAT(out.impairments, IsEmpty());
}

TEST(BlindSpots, NoSliceOfAFramePassesUnnoticed) {
  for (const Bytes& whole : {ethernet(ipv4(6, tcp(counting(200)))), ethernet(ipv6(17, udp(counting(200)))),
                             macs() + hex("8847 00020140") + ethernet(ipv6(6, tcp(counting(200))))}) {
    for (size_t length = 14; length < 160; ++length) {
      const Bytes sliced(whole.begin(), whole.begin() + length);
      const Sampled out = sample({sliced, sliced});
      if (out.samples.empty()) {
        ASSERT_EQ(out.impairments.size(), 1) << length;
        EXPECT_THAT(out.warnings, ElementsAre(HasSubstr(fmt::format("sliced to {} bytes", length))));
      } else {
        EXPECT_EQ(out.samples[0].digest, sample({whole}).samples.at(0).digest) << length;
      }
    }
  }
}

Bytes numbered(uint32_t number, const Bytes& ip, const char* type = "88be", uint16_t session = 1) {
  const Bytes erspan = type == std::string_view("88be") ? be16(0x1000) + be16(session) + be32(0) : Bytes();
  return ethernet(carrier(47, hex("1000") + hex(type) + be32(number) + erspan + ethernet(ip)));
}

TEST(BlindSpots, AMirrorsMissingNumbersAreCaptureDrops) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  const Sampled out =
      sample_and_wait({numbered(UINT32_MAX, ip), numbered(0, ip), numbered(70, ip, "88be", 2), numbered(1, ip),
                       numbered(1, ip), numbered(71, ip, "88be", 2), numbered(3, ip), numbered(4, ip)});
  ASSERT_EQ(out.impairments.size(), 1);
  EXPECT_EQ(std::tuple(out.impairments[0].begin, out.impairments[0].end, out.impairments[0].reason),
            std::tuple(1004ms, 1006ms, Reason::capture_drops));
  EXPECT_THAT(out.warnings, ElementsAre(HasSubstr("192.0.2.1")));
}

Sampled sample_numbers(std::initializer_list<uint32_t> numbers) {
  std::vector<Bytes> frames;
  for (const uint32_t number : numbers) frames.push_back(numbered(number, ipv4(17, udp(counting(9)))));
  return sample_and_wait(frames);
}

TEST(BlindSpots, AMirrorsFramesThatWereOvertakenAreNoDrops) {
  for (const Sampled& out : {sample_numbers({1, 3, 2, 4}), sample_numbers({1, 6, 4, 8, 2, 5, 7, 3, 9}),
                             sample_numbers({UINT32_MAX - 1, 1, 0, UINT32_MAX})}) {
    EXPECT_THAT(out.impairments, IsEmpty());
    EXPECT_THAT(out.warnings, IsEmpty());
  }
}

TEST(BlindSpots, NeitherACopyNorALateFrameMakesUpForADrop) {
  EXPECT_EQ(sample_numbers({1, 4, 2, 2, 5}).impairments.size(), 1);
  EXPECT_EQ(sample_numbers({1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 2}).impairments.size(), 1);
}

TEST(BlindSpots, AFlowExportThatQuotesAPacketIsNoTunnel) {
  const Bytes quoted = ethernet(ipv4(6, tcp({})));
  const Bytes set = be16(384) + be16(4 + quoted.size()) + quoted;
  const Ip local{.src = "10.1.9.1", .dst = "10.1.9.2"};
  for (const Bytes& message : {be16(10) + be16(16 + set.size()) + Bytes(12) + set, be16(9) + be16(1) + Bytes(16) + set,
                               be32(5) + be32(1) + Bytes(60) + quoted}) {
    const Bytes exported = ethernet(local(17, udp(message, 9995)));
    EXPECT_THAT(sample({quoted, exported}).impairments, IsEmpty());
    expect_blind(exported, "9995");
  }
  const Bytes other = ethernet(local(17, udp(be16(10) + Bytes(14) + set, 9995)));
  EXPECT_EQ(sample({quoted, other}).impairments.size(), 1);
}

TEST(BlindSpots, TheIpsecInterfaceOfABsdFirewallIsRead) {
  for (const Bytes& ip : {ipv4(6, tcp(counting(90))), ipv6(17, udp(counting(9)))}) {
    const uint64_t digest = sample({ethernet(ip)}).samples.at(0).digest;
    const Bytes header = hex("02000000 00001234 000c0000");
    EXPECT_EQ(sample({header + ip}, link::bsd_ipsec).samples.at(0).digest, digest);
    // In tunnel mode the outer header may still be there.
    EXPECT_EQ(sample({header + carrier(ip[0] >> 4 == 4 ? 4 : 41, ip)}, link::bsd_ipsec).samples.at(0).digest, digest);
  }
}

TEST(BlindSpots, ASessionThatFallsSilentBesideAnotherBlindsTheTap) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  for (const uint32_t silent_from : {100, 1500}) {
    std::vector<Bytes> frames;
    for (uint32_t n = 0; n < 1500; ++n) {
      const bool is_second = n % 2 == 1 && n < silent_from;
      frames.push_back(numbered(n < silent_from ? n / 2 : n - silent_from / 2, ip, "88be", is_second ? 2 : 1));
    }
    const Sampled out = sample(frames);
    ASSERT_EQ(out.impairments.empty(), silent_from == 1500);
    if (!out.impairments.empty()) {
      EXPECT_LT(out.impairments[0].begin, 1100ms);
    }
  }
}

TEST(BlindSpots, ASessionThatFallsSilentBesideAPlainPortBlindsTheTapUnlessItOnlyPassed) {
  for (const bool passes : {false, true}) {
    std::vector<Bytes> frames;
    for (uint32_t n = 0; n < 2000; ++n) {
      frames.push_back(ethernet(ipv4(17, udp(be32(n)))));
      if (n < 300) frames.push_back(numbered(n, ipv4(17, udp(be32(passes ? n : ~n)))));
    }
    const Sampled out = sample(frames);
    ASSERT_EQ(out.impairments.empty(), passes);
    if (!passes) {
      EXPECT_EQ(std::pair(out.impairments[0].begin, out.impairments[0].reason),
                std::pair(1599ms + 1ns, Reason::tap_silent));
    }
  }
}

TEST(BlindSpots, OnlySessionsThatShareTheWorkAreToBeRemembered) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  const Bytes plain = ethernet(ipv4(17, udp(counting(8))));
  const auto remembered = [](const std::vector<std::pair<std::vector<Bytes>, int>>& spells, Feeds feeds = {}) {
    SamplerSettings settings = settings_at("a");
    settings.feeds = std::move(feeds);
    Sampler sampler(settings);
    Sampled out;
    for (const auto& [cycle, count] : spells) {
      for (size_t n = 0; n < count * cycle.size(); ++n)
        sampler.sample(std::array{frame_of(cycle[n % cycle.size()])}, out);
    }
    return sampler.feeds();
  };
  const Feeds two = remembered({{{numbered(1, ip), numbered(1, ip, "88be", 2)}, 1000}});
  EXPECT_EQ(two.sessions.size(), 2);
  EXPECT_THAT(remembered({{{plain}, 2000}}, two).sessions, IsEmpty()) << "the tap was rewired";
  EXPECT_THAT(remembered({{{numbered(1, ip)}, 2000}}).sessions, IsEmpty()) << "it is the only feed";
  const Bytes next = ipv4(17, udp(counting(10)));
  EXPECT_THAT(remembered({{{ethernet(ip), numbered(1, ip), ethernet(next), numbered(1, next)}, 500}}).sessions,
              IsEmpty())
      << "it only passes";
}

TEST(BlindSpots, ASessionThatBroughtNextToNothingMayEnd) {
  std::vector<Bytes> frames;
  for (uint32_t n = 0; n < 4000; ++n) {
    frames.push_back(ethernet(ipv4(17, udp(be32(n)))));
    if (n < 2000 && n % 40 == 0) frames.push_back(numbered(n / 40, ipv4(17, udp(be32(~n)))));
  }
  EXPECT_THAT(sample(frames).impairments, IsEmpty());
}

TEST(BlindSpots, AnAnswerToThePortOfTzspIsNoMirror) {
  const Ip to_host{ipv4.dst, ipv4.src};
  const Bytes tunnelled = ethernet(to_host(50, counting(40)));
  const Bytes answer = ethernet(Ip{"192.0.2.53", ipv4.src}(17, udp(hex("0101 8180") + Bytes(30), port::tzsp)));
  std::vector<Frame> frames(100, frame_of(tunnelled));
  frames[10] = frame_of(answer);
  for (Frame& frame : frames) frame.own = true;
  Sampled out;
  Sampler(settings_at("a")).sample(frames, out);
  EXPECT_EQ(out.hollow_frames.size(), 1);
}

TEST(BlindSpots, GreThatAlsoCarriesTheSitesOwnTrafficIsAMirror) {
  const Bytes in = Ip{ipv4.dst, ipv4.src}(17, udp(counting(9)));
  const Bytes local = Ip{.dst = "10.1.0.2"}(17, udp(counting(9)));
  EXPECT_EQ(sample_and_wait({numbered(1, local, "6558"), numbered(2, in, "6558"), numbered(5, in, "6558")})
                .impairments.size(),
            1);
}

Bytes erspan(const Ip& outer, const Bytes& ip) {
  return ethernet(outer(47, hex("1000 88be 00000001 1000 0001 00000000") + ethernet(ip)));
}

TEST(BlindSpots, AMirrorFromOneSiteToAnotherIsAFlowOfItsOwnUnlessItFeedsTheTap) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  const Bytes copy = erspan({"10.2.9.1", "10.1.9.1"}, ip);
  const Sample passing = sample({copy, ethernet(ip)}).samples.at(0);
  EXPECT_EQ(std::tuple(passing.flow.proto, passing.direction), std::tuple(47, Direction::inbound));
  EXPECT_EQ(sample({copy, copy}).samples.at(0).flow.proto, 17);
}

TEST(BlindSpots, ATapThatAMirrorFeedsVouchesByNothingElseAndOneThatItPassesDoes) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  const Bytes hello = hex("01005e000012 020000000002 0800") + Ip{"10.1.9.254", "224.0.0.18"}(112, counting(20));
  for (const bool passes : {false, true}) {
    std::vector<Bytes> frames;
    for (uint32_t n = 0; n < 100; ++n) {
      if (passes) frames.push_back(ethernet(ip));
      frames.push_back(numbered(n, ip));
    }
    frames.insert(frames.end(), {hello, ethernet(Ip{.dst = "10.1.0.2"}(17, udp({}))), ethernet(ip)});
    EXPECT_EQ(sample(frames).hollow_frames.size(), passes ? 0 : 3);
  }
}

TEST(BlindSpots, AMirrorOfPacketTrainsDoesNotFeedTheTapThatItPasses) {
  std::vector<Bytes> frames;
  for (uint32_t n = 0; n < 44 * 40; ++n) {
    const Bytes ip = ipv4(17, udp(be32(n / 88 * 44 + n % 44)));
    frames.push_back(n % 88 < 44 ? ethernet(ip) : erspan({"10.1.9.1", "10.2.9.1"}, ip));
  }
  EXPECT_EQ(std::ranges::count(sample(frames).samples, 47, [](const Sample& one) { return one.flow.proto; }), 44 * 20);
}

TEST(BlindSpots, TheMissingNumbersOfAFeedFromAnotherSitesAddressAreCaptureDrops) {
  std::vector<Bytes> frames;
  for (const uint32_t number : {1, 2, 3, 5}) {
    const Bytes header = hex("1000 88be") + be32(number) + hex("1000 0001 00000000");
    frames.push_back(ethernet(Ip{"10.1.9.1", "10.2.9.1"}(47, header + ethernet(ipv4(17, udp(be32(number)))))));
  }
  EXPECT_EQ(sample_and_wait(frames).impairments.size(), 1);
}

TEST(BlindSpots, VxlanToTheHostIsAFeedUnlessAnythingGoesBackInIt) {
  const Bytes hello = hex("01005e000012 020000000002 0800") + Ip{"10.1.9.254", "224.0.0.18"}(112, counting(20));
  const auto in = [](const Ip& outer) {
    return ethernet(outer(17, udp(hex("08000000 00000100") + ethernet(ipv4(17, udp(counting(9)))), 4789)));
  };
  for (const auto& [is_own, is_answered] : {std::pair(true, false), {true, true}, {false, false}}) {
    std::vector<Bytes> frames(200, in({"10.1.9.1", "10.1.9.2"}));
    if (is_answered) frames[3] = in({"10.1.9.2", "10.1.9.1"});
    frames.push_back(hello);
    std::vector<Frame> seen;
    for (const Bytes& bytes : frames) seen.emplace_back(frame_of(bytes)).own = is_own && bytes != hello;
    Sampled out;
    Sampler(settings_at("a")).sample(seen, out);
    EXPECT_EQ(out.hollow_frames.size(), is_own && !is_answered ? 1 : 0);
  }
}

/// A live interface at the end of a VXLAN tunnel.
class TunnelsEnd {
 public:
  void take(size_t count, Nanos gap = 1ms) {
    pass({"10.1.9.1", "10.1.9.2"}, Ip{ipv4.dst, ipv4.src}(17, udp(counting(9))), count, gap);
  }
  /// True if those frames are hollow.
  bool send(const Bytes& ip, size_t count = 1, Nanos gap = 1ms) {
    return pass({"10.1.9.2", "10.1.9.1"}, ip, count, gap) == count;
  }
  [[nodiscard]] bool is_fed() const { return sampler_.feeds().is_fed; }

 private:
  size_t pass(const Ip& outer, const Bytes& ip, size_t count, Nanos gap) {
    const Bytes bytes = ethernet(outer(17, udp(hex("08000000 00000100") + ethernet(ip), 4789)));
    std::vector<Frame> frames(count, frame_of(bytes));
    for (Frame& frame : frames) {
      frame.own = true;
      frame.stamp = now_ += gap;
    }
    Sampled out;
    sampler_.sample(frames, out);
    return out.hollow_frames.size();
  }

  Sampler sampler_{settings_at("a")};
  Nanos now_ = 1s;
};

Bytes local_packet() { return Ip{.dst = "10.1.0.2"}(17, udp({})); }

TEST(BlindSpots, WhatAHostSaysOnAnyLinkDoesNotAnswerItsMirror) {
  for (const Bytes& chatter : {Ip{"fe80::1", "ff02::2"}(58, hex("8500 0000 00000000")),
                               Ip{"0.0.0.0", "255.255.255.255"}(17, udp(Bytes(240), 67))}) {
    TunnelsEnd host;
    host.send(chatter);
    host.take(20);
    EXPECT_TRUE(host.send(chatter, 20));
    host.take(2000);
    EXPECT_TRUE(host.is_fed());
  }
}

TEST(BlindSpots, AFewStrayPacketsDoNotAnswerAMirrorAndATunnelsOwnDo) {
  const Bytes ospf = Ip{"10.1.255.1", "224.0.0.5"}(89, counting(44));
  for (const auto& [back, count, is_fed] : {std::tuple(local_packet(), 3, true),
                                            {local_packet(), 8, false},
                                            {ospf, 1, false},
                                            {ipv4(17, udp(counting(9))), 1, false}}) {
    TunnelsEnd host;
    host.take(20);
    host.send(back, count);
    host.take(2000);
    EXPECT_EQ(host.is_fed(), is_fed);
  }
}

TEST(BlindSpots, AnAnswerDoesNotHoldForGood) {
  for (const bool goes_on : {false, true}) {
    TunnelsEnd host;
    for (int minute = 0; minute < 15; ++minute) {
      if (goes_on || minute == 0) host.send(local_packet());
      host.take(600, 100ms);
    }
    EXPECT_EQ(host.is_fed(), !goes_on);
  }
}

TEST(BlindSpots, ALongOutageMakesNoMirrorOfWhatAHostSendsIntoItsTunnel) {
  TunnelsEnd host;
  host.take(1);
  host.send(ipv4(17, udp(counting(9))), 2000, 1s);
  EXPECT_FALSE(host.is_fed());
}

TEST(BlindSpots, ACallBetweenOutsideAddressesIsNoTunnel) {
  for (const uint16_t port : {8801, 12346})
    EXPECT_EQ(sample({ethernet(carrier(17, udp(noise(200), port)))}).tunnel_frames.size(), port == 8801 ? 0 : 1);
}

TEST(BlindSpots, AnAnsweredTunnelThatBeginsLikeRtpIsStillATunnel) {
  const Bytes datagram = be16(50000) + be16(50000) + be16(209) + be16(0) + hex("80") + noise(200);
  std::vector<Bytes> frames(1000, ethernet(Ip{"192.0.2.1", "192.0.2.2"}(17, datagram)));
  frames[100] = ethernet(Ip{"192.0.2.2", "192.0.2.1"}(17, datagram));
  EXPECT_EQ(sample(frames).tunnel_frames.size(), 1000U);
}

TEST(BlindSpots, WhatNothingAnswersOnAConferencingPortIsATunnel) {
  const Bytes datagram = be16(8801) + be16(8801) + be16(208) + be16(0) + noise(200);
  std::vector<Bytes> frames(1000, ethernet(Ip{"192.0.2.1", "192.0.2.2"}(17, datagram)));
  EXPECT_GT(sample(frames).tunnel_frames.size(), 800);
  frames[100] = ethernet(Ip{"192.0.2.2", "192.0.2.1"}(17, datagram));
  EXPECT_THAT(sample(frames).tunnel_frames, IsEmpty());
}

TEST(BlindSpots, ATunnelOnThePathIsNoMirrorForItsRoutersOwnTalk) {
  const Ip there{"10.1.250.1", "10.2.250.1"};
  const Ip here{there.dst, there.src};
  const auto in = [](const Ip& outer, uint32_t number, const Bytes& ip) {
    return ethernet(outer(47, hex("1000 0800") + be32(number) + ip));
  };
  const Bytes arriving = Ip{ipv4.dst, ipv4.src}(17, udp(counting(9)));
  const Bytes bgp = Ip{"10.1.255.1", "10.1.255.2"}(6, tcp({}));
  EXPECT_THAT(
      sample_and_wait({in(there, 1, bgp), in(here, 1, bgp), in(here, 2, arriving), in(here, 5, arriving)}).impairments,
      IsEmpty());
  const Sampled out = sample_and_wait({in(here, 1, there(47, Bytes(4))), in(here, 2, arriving), in(here, 5, arriving)});
  EXPECT_THAT(out.impairments, IsEmpty());
  EXPECT_EQ(out.samples.at(0).direction, Direction::inbound) << "a keepalive's answer has yet to be sent";
}

TEST(BlindSpots, NewSettingsForgetNoSession) {
  const Bytes ip = ipv4(17, udp(counting(9)));
  const std::array frames{numbered(1, ip), numbered(5, ip), numbered(6, ip)};
  Sampler before(settings_at("a"));
  Sampler after(settings_at("a", 16));
  after.go_on_from(before);
  Sampled out;
  before.sample(std::array{frame_of(frames[0])}, out);
  Frame later = frame_of(frames[2]);
  later.stamp += longest_overtaking;
  after.sample(std::array{frame_of(frames[1]), later}, out);
  EXPECT_EQ(out.impairments.size(), 1);
}

TEST(BlindSpots, TheFragmentsOfErspanAreNotItsPackets) {
  EXPECT_THAT(sample({erspan({"192.0.2.1", "192.0.2.2", 0x2000}, ipv4(17, udp(counting(90))))}).fragments, IsEmpty());
}

TEST(BlindSpots, AHostThatIsSentAMirrorDoesNotVouchByItsOwnPackets) {
  const Bytes polled = ethernet(Ip{ipv4.dst, ipv4.src}(17, udp(counting(9))));
  const Bytes mirrored = erspan(carrier, ipv4(17, udp(counting(9))));
  for (const Vectors vectors : {settings_at("a").vectors, Vectors::none}) {
    std::array frames{frame_of(polled), frame_of(mirrored), frame_of(polled)};
    for (Nanos stamp{}; Frame & frame : frames) {
      frame.own = true;
      frame.stamp = stamp += 1s;
    }
    SamplerSettings settings = settings_at("a");
    settings.vectors = vectors;
    Sampled out;
    Sampler(settings).sample(frames, out);
    EXPECT_EQ(out.samples.size(), 3);
    EXPECT_THAT(out.hollow_frames, ElementsAre(3s));
  }
}

TEST(BlindSpots, ARouterThatForwardsAMirrorIsNotSentIt) {
  const Bytes forwarded = ethernet(Ip{ipv4.dst, ipv4.src}(17, udp(counting(9))));
  const Bytes mirrored = erspan({"10.1.9.1", "10.1.9.2"}, Ip{.dst = "10.1.0.2"}(17, udp({})));
  const Bytes polled = ethernet(Ip{ipv4.dst, "10.1.9.2"}(17, udp(counting(9))));
  for (const Bytes* bare : {&forwarded, &polled}) {
    std::vector<Frame> frames(100, frame_of(*bare));
    frames[10] = frame_of(mirrored);
    for (Frame& frame : frames) frame.own = true;
    Sampled out;
    Sampler(settings_at("a")).sample(frames, out);
    EXPECT_EQ(out.hollow_frames.size(), bare == &polled ? 89 : 1);
  }
}

TEST(BlindSpots, PlainGreIsAMirrorOnlyIfItCarriesBothDirections) {
  const Bytes out = ipv4(17, udp(counting(9)));
  const Bytes back = Ip{ipv4.dst, ipv4.src}(17, udp(counting(9)));
  EXPECT_THAT(
      sample_and_wait({numbered(1, back, "6558"), numbered(2, back, "6558"), numbered(5, back, "6558")}).impairments,
      IsEmpty());
  EXPECT_EQ(sample_and_wait({numbered(1, out, "6558"), numbered(2, back, "6558"), numbered(5, back, "6558")})
                .impairments.size(),
            1);
}

}  // namespace
}  // namespace sojourn::packet::test
