#include "batch/multicast.h"

#include <gtest/gtest.h>

#include "batch/slicer.h"
#include "batch/wire.h"

namespace sojourn::batch {
namespace {

using config::id_of;

/// Sites s0, s1 and so on, which all receive one group.
config::NetworkPtr network_of(int sites) {
  std::string text = "[[probe]]\nname = 'p'\nsite = 's0'\nposition = 'edge'\n";
  std::string receivers;
  for (int site = 0; site < sites; ++site) {
    text += fmt::format("[[site]]\nname = 's{0}'\nprefixes = '10.{0}.0.0/16'\n", site);
    receivers += fmt::format("'s{}',", site);
  }
  return or_throw(
      config::parse_network(text + "[[multicast]]\ngroups = '239.1.1.1'\nreceivers = [" + receivers + "]", ""));
}

packet::Sample sample_of(uint64_t number, const char* dst, Filing filing) {
  return {.stamp = number * 1ms,
          .digest = (number + 1) * 0x9e3779b97f4a7c15,
          .flow = {*parse_address("10.0.0.1"), *parse_address(dst), 1, 2, 17},
          .peer = filing.first,
          .direction = filing.second};
}

/// Of s0, with 100 packets to the group and 10 to s1.
Batch source_batch(int sites) {
  std::vector<packet::Sample> samples;
  samples.reserve(110);
  for (int number = 0; number < 110; ++number) {
    samples.push_back(number % 11 != 0 ? sample_of(number, "239.1.1.1", {0, Direction::multicast})
                                       : sample_of(number, "10.1.0.1", {id_of("s1"), Direction::outbound}));
    samples.back().size = number % 11 != 0 ? 0 : number + 1;
  }
  Batch batch{.header = {.site = id_of("s0")}};
  Slicer().fill(batch, samples, 1 << 20);
  name_audiences(batch, *network_of(sites));
  return batch;
}

Slice decoded(const EncodedSlice& encoded) {
  Slice slice;
  or_throw(decode_slice(encoded.bytes.view(), slice));
  return slice;
}

TEST(Multicast, ASourceSendsNoMoreForMoreReceivers) {
  const auto bytes_of_a_later_batch = [](int sites) {
    const Report report = source_batch(sites);
    WireEncoder encoder;
    WireDecoder decoder;
    size_t size = 0;
    for (int round = 0; round < 2; ++round) {
      const SharedBytes bytes = or_throw(encoder.encode(report));
      EXPECT_EQ(or_throw(decoder.decode(bytes)), report);
      size = bytes.size();
    }
    return size;
  };
  EXPECT_EQ(bytes_of_a_later_batch(200), bytes_of_a_later_batch(2));
}

TEST(Multicast, EachReceiverButTheSourceGetsTheRecordsBesideItsOwn) {
  Batch batch = source_batch(4);
  or_throw(deal_multicast(batch));
  or_throw(check_report(batch));
  ASSERT_EQ(batch.slices.size(), 3);
  for (const EncodedSlice& encoded : batch.slices) {
    const Slice slice = decoded(encoded);
    EXPECT_EQ(encoded.direction, Direction::outbound);
    EXPECT_EQ(slice.records.size(), encoded.peer == id_of("s1") ? 110 : 100);
    if (encoded.peer != id_of("s1")) continue;
    for (int number = 0; number < 110; ++number)
      EXPECT_EQ(slice.evidence.sizes.at(number), number % 11 != 0 ? 0 : number + 1);
  }
}

TEST(Multicast, ADamagedSliceIsRefused) {
  Batch batch = source_batch(2);
  batch.slices.front().bytes = Bytes{6, 1, 2};
  EXPECT_FALSE(deal_multicast(batch));
}

TEST(Transit, APacketThatIsTurnedRoundHasTwoRecordsWithTheirHopLimits) {
  std::vector samples(3, sample_of(1, "10.1.0.1", {packet::peer_between(7, 8), Direction::through}));
  samples[2].hop_limit = 63;
  Batch batch;
  Slicer().fill(batch, samples, 1 << 20);
  EXPECT_EQ(or_throw(WireDecoder().decode(or_throw(WireEncoder().encode(batch)))), Report(batch));
  const Slice slice = decoded(batch.slices.at(0));
  ASSERT_EQ(slice.records.size(), 2);
  EXPECT_EQ(slice.records[0].hop_limit, 64);
  EXPECT_EQ(slice.records[0].copies, 1);
  EXPECT_EQ(slice.records[1].hop_limit, 63);
  EXPECT_TRUE(batch.header.hop_samples.empty());
}

}  // namespace
}  // namespace sojourn::batch
