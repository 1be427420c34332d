#include <gmock/gmock.h>

#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

using config::id_of;
using namespace testing;

/// Site d, with 10.4.0.0/16, lists the hub c. Sites b and d receive the groups.
Sampled seen_at(const std::string& site, const Bytes& packet, Vectors vectors = widest_vectors()) {
  SamplerSettings settings = settings_at(site, 1, R"(
    [[site]]
    name = 'd'
    prefixes = '10.4.0.0/16'
    via = 'c'
    [[probe]]
    name = 'c2'
    site = 'c'
    position = 'handoff'
    [[multicast]]
    groups = ['224.0.0.0/4', 'ff3e::/32']
    receivers = ['b', 'd'])");
  settings.vectors = vectors;
  Sampled sampled;
  const Bytes frame = ethernet(packet);
  Sampler(settings).sample(std::array{frame_of(frame)}, sampled);
  return sampled;
}

using Filings = std::vector<std::pair<Peer, Direction>>;

Filings filed_at(const std::string& site, const std::string& src, const std::string& dst) {
  std::array<Filings, 2> filings;
  for (size_t way = 0; const Vectors vectors : {Vectors{}, widest_vectors()}) {
    for (const Sample& sample : seen_at(site, Ip{src, dst}(17, udp(counting(40))), vectors).samples)
      filings[way].emplace_back(sample.peer, sample.direction);
    ++way;
  }
  EXPECT_EQ(filings[0], filings[1]) << "the shortcut differs";
  return filings[0];
}

TEST(DeclaredWays, AHubFilesUnderBothEndsWhatEitherDeclares) {
  EXPECT_EQ(filed_at("c", "10.1.0.1", "10.4.0.1"),
            (Filings{{peer_between(id_of("a"), id_of("d")), Direction::through}}));
  EXPECT_EQ(filed_at("c", "10.4.0.1", "10.1.0.1"),
            (Filings{{peer_between(id_of("d"), id_of("a")), Direction::through}}));
  EXPECT_THAT(filed_at("c", "10.1.0.1", "10.2.0.1"), IsEmpty());
  EXPECT_THAT(filed_at("b", "10.1.0.1", "10.4.0.1"), IsEmpty());
  const Sampled declared = seen_at("c", Ip{.dst = "10.4.0.1"}(17, udp(counting(40))));
  EXPECT_TRUE(declared.traces.empty() && declared.passing.empty() && declared.foreign_frames.empty());
}

TEST(DeclaredWays, EachTapFilesAMulticastPacketOnce) {
  EXPECT_EQ(filed_at("a", "10.1.0.1", "239.1.1.1"), (Filings{{0, Direction::multicast}}));
  EXPECT_EQ(filed_at("a", "2001:db8:1::1", "ff3e::7"), (Filings{{0, Direction::multicast}}));
  EXPECT_EQ(filed_at("b", "10.1.0.1", "239.1.1.1"), (Filings{{id_of("a"), Direction::inbound}}));
  EXPECT_EQ(filed_at("c", "10.1.0.1", "239.1.1.1"), (Filings{{peer_between(id_of("a"), 0), Direction::multicast}}));
  EXPECT_THAT(filed_at("a", "10.2.0.1", "239.1.1.1"), IsEmpty());
  for (const char* local : {"224.0.0.5", "239.255.255.250", "255.255.255.255"})
    EXPECT_THAT(filed_at("a", "10.1.0.1", local), IsEmpty()) << local;
}

TEST(Membership, ReadsEachProtocolsJoinsAndLeaves) {
  const Ip host{"10.2.0.9", "239.1.1.1"};
  const Ip host6{"fe80::1", "ff02::16"};
  const Ip router{"172.16.0.1", "224.0.0.13"};
  const Bytes group = address("239.1.1.1");
  const Bytes group6 = address("ff3e::7");
  const Bytes source = hex("01000420 0a010001");
  const Bytes own_source = hex("01000420 0a020001");
  const Bytes own_rendezvous_point = hex("01000720 0a020001");
  const Bytes pim = hex("23000000 0100 ac100002 0001 00d2 01000020") + group;
  const Bytes pim6 = hex("23000000 0200") + address("fe80::2") + hex("0001 00d2 02000080") + group6;
  const std::vector<std::pair<Bytes, GroupSign::Kind>> cases{
      {host(2, hex("16000000") + group), GroupSign::joined},
      {host(2, hex("17000000") + group), GroupSign::left},
      {host(2, hex("22000000 00000001 04000000") + group), GroupSign::joined},
      {host(2, hex("22000000 00000002 04000001 e00000fb 0a010001 03000000") + group), GroupSign::left},
      {host(2, hex("22000000 00000001 06000001") + group + hex("0a010001")), GroupSign::left},
      {host(2, hex("22000000 00000002 05000001 ef010101 0a010001 06000001 ef010101 0a010002")), GroupSign::joined},
      {host6(58, hex("84000000 00000000") + group6), GroupSign::left},
      {host6(0, hex("3a000502 00000100 8f000000 00000001 04000000") + group6), GroupSign::joined},
      {router(103, pim + hex("0000 0001") + source), GroupSign::left},
      {router(103, pim + hex("0001 0001") + source + source), GroupSign::joined},
      {router(103, pim + hex("0001 0001") + own_source + source), GroupSign::left},
      {router(103, pim + hex("0001 0001 01010420 0a020001 0002ffff 4002ffff") + source), GroupSign::left},
      {router(103, pim + hex("0001 0000") + own_rendezvous_point), GroupSign::joined},
      {host6(103, pim6 + hex("0000 0001 02000480") + address("2001:db8:1::1")), GroupSign::left},
  };
  for (size_t index = 0; const auto& [packet, kind] : cases) {
    const Sampled sampled = seen_at("b", packet);
    const auto is_of_the_group = [](const GroupSign& one) { return !one.source && !one.sender; };
    ASSERT_EQ(std::ranges::count_if(sampled.group_signs, is_of_the_group), 1) << index;
    const GroupSign& sign = *std::ranges::find_if(sampled.group_signs, is_of_the_group);
    EXPECT_EQ(sign.kind, kind) << index;
    EXPECT_THAT(format_address(sign.group), AnyOf("239.1.1.1", "ff3e::7"));
    EXPECT_THAT(sampled.samples, IsEmpty()) << "a message is not the group's traffic";
    ++index;
  }
  for (const char* join_or_prune : {"0001 0000", "0000 0001"})
    EXPECT_THAT(seen_at("b", router(103, pim + hex(join_or_prune) + own_source)).group_signs, IsEmpty());
  // With attributes, which must not be read as the next source.
  const Bytes two_of_its_own = pim + hex("0001 0001 01010420 0a020001 0002ffff 4002ffff") + own_source;
  EXPECT_THAT(seen_at("b", router(103, two_of_its_own)).group_signs, IsEmpty());
  EXPECT_THAT(seen_at("a", cases[1].first).group_signs, IsEmpty());
  EXPECT_THAT(seen_at("b", host(2, hex("22000000 0000ffff 03000000 ef01"))).group_signs, IsEmpty());
}

}  // namespace
}  // namespace sojourn::packet::test
