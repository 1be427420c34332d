// What selection and a digest's leading bits survive, and the traces of frames that are on no lane.
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "packet/quiet_services.h"
#include "packet/renumbering.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

using Maker = std::function<Bytes(uint32_t number)>;

constexpr uint32_t count = 2048;
const Ip public_nat{.src = "203.0.113.1"};

Bytes with(Bytes bytes, size_t at, const Bytes& field) {
  std::ranges::copy(field, bytes.begin() + at);
  return bytes;
}
Bytes with_id(const Bytes& ip, uint16_t id) { return with(ip, 4, be16(id)); }
Bytes with_numbers(const Bytes& ip, uint32_t number) { return with(ip, 24, be32(1448 * number) + be32(7 * number)); }
Bytes behind_nat(const Bytes& ip) { return with(with(ip, 12, address("10.1.9.9")), 20, be16(61000)); }
Bytes timestamps(uint32_t time) { return hex("0101080a") + be32(time) + be32(5); }

/// Each stamp is its packet's number.
Sampled sampled(const Maker& make, const SamplerSettings& settings = settings_at("b", 16), uint32_t packets = count) {
  Sampler sampler(settings);
  Sampled out;
  for (uint32_t number = 1; number <= packets; ++number) {
    const Bytes bytes = ethernet(make(number));
    Frame frame = frame_of(bytes);
    frame.stamp = Nanos(number);
    sampler.sample({&frame, 1}, out);
  }
  return out;
}

template <typename Kept>
auto leads_of(const std::vector<Kept>& all, int bits) {
  std::set<std::pair<Nanos, uint64_t>> leads;
  for (const Kept& kept : all) leads.emplace(kept.stamp, kept.digest >> (64 - bits));
  return leads;
}

/// About 1 in 16 are kept, the same on both sides, and their digests agree in so many bits but not in all.
void expect_survives(const Maker& before, const Maker& after, int bits) {
  const Sampled sent = sampled(before);
  const Sampled received = sampled(after);
  EXPECT_NEAR(sent.samples.size(), count / 16.0, 50);
  EXPECT_EQ(leads_of(sent.samples, bits), leads_of(received.samples, bits));
  const int more_bits = bits == core_bits ? portable_bits : 64;
  EXPECT_NE(leads_of(sent.samples, more_bits), leads_of(received.samples, more_bits));
}

/// Each differs from the next by its timestamp, its IP ID or its data alone.
std::vector<Maker> segments() {
  return {[](uint32_t n) { return ipv4(6, tcp({}, 0x10, timestamps(n))); },
          [](uint32_t n) { return with_id(ipv4(6, tcp(Bytes(500))), n); },
          [](uint32_t n) { return ipv4(6, tcp(Bytes(20) + be32(n))); },
          [](uint32_t n) { return ipv4(6, tcp({}, 0x12, hex("020405b4 0402 080a") + be32(n) + be32(0))); },
          [](uint32_t n) { return with_id(ipv4(6, tcp({}, 0x02, hex("020405b4"))), n); }};
}

TEST(Core, SurvivesANatWithAllPortableBits) {
  std::vector<Maker> makers = segments();
  makers.emplace_back([](uint32_t n) { return with_numbers(ipv4(6, tcp({})), n); });
  makers.emplace_back([](uint32_t n) { return ipv4(17, udp(be32(n))); });
  makers.emplace_back([](uint32_t n) { return with_id(ipv4(17, udp(Bytes(200))), n); });
  makers.emplace_back([](uint32_t n) { return with_id(ipv4(17, udp(counting(200))), n); });
  for (const Maker& make : makers)
    expect_survives(
        make, [&](uint32_t n) { return behind_nat(make(n)); }, portable_bits);
}

Bytes error_about(const Bytes& quoted) { return ipv4(1, hex("0303 0000 00000000") + quoted); }

TEST(Core, OfAnIcmpErrorSurvivesTheTranslationOfItsQuoteFromLevel2) {
  const auto quoted = [](uint32_t n) { return ipv4(17, udp(be32(n))); };
  const auto sent = [&](uint32_t n) { return error_about(quoted(n)); };
  const auto translated = [&](uint32_t n) { return error_about(with(behind_nat(quoted(n)), 26, be16(n))); };
  expect_survives(sent, translated, core_bits);

  SamplerSettings earlier = settings_at("b", 16);
  earlier.level = first_level;
  EXPECT_NE(leads_of(sampled(sent, earlier).samples, core_bits),
            leads_of(sampled(translated, earlier).samples, core_bits));
  EXPECT_EQ(leads_of(sampled(quoted, earlier).samples, 64), leads_of(sampled(quoted).samples, 64));
}

TEST(Core, SurvivesAShiftOfSequenceNumbersAndSackEdges) {
  for (const Maker& make : segments())
    expect_survives(
        make, [&](uint32_t n) { return with_numbers(make(n), 99); }, core_bits);
  const auto sacking = [](uint32_t edge) {
    return [=](uint32_t n) {
      return ipv4(6, tcp({}, 0x10, timestamps(n) + hex("0101050a") + be32(edge) + be32(edge + n)));
    };
  };
  expect_survives(sacking(1), sacking(77777), core_bits);
}

Bytes datagram(uint32_t n) { return with_id(ipv4(17, udp(be32(n) + Bytes(100))), n); }

TEST(Core, SurvivesAProxysNewId) {
  const Maker relayed = [](uint32_t n) { return with_id(datagram(n), 3 * n); };
  EXPECT_EQ(leads_of(sampled(datagram, settings_at("b")).samples, core_bits),
            leads_of(sampled(relayed, settings_at("b")).samples, core_bits));
}

TEST(Core, SurvivesAMergedDatagramAndANewEchoId) {
  expect_survives(
      datagram, [](uint32_t n) { return with_id(ipv4(17, udp(be32(n) + Bytes(900))), n); }, core_bits);
  const auto ping = [](uint16_t id) {
    return [=](uint32_t n) { return ipv4(1, hex("08000000") + be16(id) + be16(n) + counting(32)); };
  };
  expect_survives(ping(1), ping(2), core_bits);
}

TEST(Core, ASynWithAnIdMayLoseItsTimestamps) {
  const auto syn = [](const Bytes& options) {
    return leads_of(sampled([&](uint32_t n) { return with_id(ipv4(6, tcp({}, 0x02, options)), n); }).samples, 64);
  };
  EXPECT_EQ(syn(timestamps(9)), syn({}));
}

TEST(Core, KeepsTcpsNumbersWhereFramesAreCutShort) {
  SamplerSettings settings = settings_at("b", 16);
  settings.hashed_transport_bytes = *transport_bytes_within(96);
  const Maker burst = [](uint32_t n) { return with_numbers(ipv4(6, tcp(counting(99), 0x10, timestamps(1))), n); };
  EXPECT_NEAR(sampled(burst, settings).samples.size(), count / 16.0, 50);
}

size_t pairs_with_one_portable_part(const std::vector<Sample>& samples) {
  std::set<uint64_t> parts;
  for (const Sample& sample : samples) parts.insert(portable_part_of(sample.digest));
  return samples.size() - parts.size();
}

TEST(Digest, PacketsWithOneCoreCollideNoMoreThanTheBoundSays) {
  constexpr uint32_t packets = 1 << 17;
  constexpr uint32_t group = 32;
  const Maker bursts = [](uint32_t n) { return with_numbers(ipv4(6, tcp({}, 0x10, timestamps(n / group))), n); };
  const Sampled out = sampled(bursts, settings_at("b"), packets);
  EXPECT_LT(pairs_with_one_portable_part(out.samples), packets * (group - 1) / 2 >> 13);

  const Maker heartbeat = [](uint32_t n) { return with_id(ipv4(17, udp(counting(20))), n); };
  EXPECT_EQ(pairs_with_one_portable_part(sampled(heartbeat, settings_at("b"), 1 << 14).samples), 0);
}

TEST(Digest, WithoutItsFlowMarkIsTheSameBehindANatAndEndsAlikeWhenRenumbered) {
  const auto unmarked = [](const Bytes& ip) {
    const Sample sample = sampled([&](uint32_t) { return ip; }, settings_at("b"), 1).samples.at(0);
    return sample.digest ^ flow_mark(sample.flow);
  };
  const Bytes ip = ipv4(6, tcp(counting(50)));
  EXPECT_EQ(unmarked(ip), unmarked(behind_nat(ip)));
  for (const Maker& make : segments())
    EXPECT_EQ((unmarked(make(7)) ^ unmarked(with_numbers(behind_nat(make(7)), 99))) & ~numbered_bits, 0);
}

TEST(Trace, IsLeftByJustThePacketsThatALaneWouldKeep) {
  const SamplerSettings settings = settings_at("b", 16, "[[watch]]\nname = 'w'\ndst_port = 7001\none_in = 2\n");
  for (const uint16_t port : {4991, 7001}) {
    const auto between = [&](const Ip& hosts) {
      return sampled([&](uint32_t n) { return hosts(17, udp(be32(n) + counting(9), port)); }, settings);
    };
    const Sampled on_lane = between(ipv4);
    EXPECT_TRUE(std::ranges::all_of(on_lane.traces, is_service_trace));
    EXPECT_TRUE(between({"10.2.0.1", "224.0.0.251"}).traces.empty());
    for (const auto& [hosts, kind, spared_port] : {std::tuple<Ip, OffLane, int>{public_nat, OffLane::outside, port},
                                                   {{.dst = "203.0.113.2"}, OffLane::outside, 5000},
                                                   {{.dst = "239.1.1.1"}, OffLane::outside, 5000},
                                                   {{"10.2.0.1", "203.0.113.2"}, OffLane::leaving, 5000},
                                                   {{.src = "10.2.0.9"}, OffLane::local, port},
                                                   {{.dst = "10.3.0.1"}, OffLane::transit, port}}) {
      Sampled out = between(hosts);
      std::erase_if(out.traces, [](const Trace& trace) { return trace.kind == OffLane::extra; });
      EXPECT_TRUE(out.samples.empty());
      ASSERT_EQ(leads_of(out.traces, portable_bits), leads_of(on_lane.samples, portable_bits));
      EXPECT_EQ(out.traces.at(0).kind, kind);
      EXPECT_EQ(out.traces.at(0).port, spared_port);
    }
  }
}

TEST(Trace, IsLeftByTheFirstFewDatagramsToEachPortWhateverSelectionSays) {
  const Sampled out = sampled([](uint32_t n) { return public_nat(17, udp(be32(n), n == count ? 7001 : 4991)); });
  std::multiset<uint16_t> ports;
  for (const Trace& trace : out.traces) {
    if (trace.kind == OffLane::extra) ports.insert(trace.port);
  }
  EXPECT_EQ(ports.count(4991), 8);
  EXPECT_EQ(ports.count(7001), 1);
}

TEST(Trace, OfAnOverlayBehindANatMatchesItsRecord) {
  const auto overlay = [](const Ip& ends) {
    const Ip tenants{"172.16.0.1", "172.16.0.2"};
    return sampled([&](uint32_t n) {
      return ends(17, udp(hex("08000000 00000100") + ethernet(tenants(17, udp(be32(n)))), 4789));
    });
  };
  const auto records = leads_of(overlay(ipv4).samples, portable_bits);
  EXPECT_FALSE(records.empty());
  EXPECT_TRUE(std::ranges::includes(leads_of(overlay(public_nat).traces, portable_bits), records));
}

}  // namespace
}  // namespace sojourn::packet::test
