#include "batch/places.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace sojourn::batch {
namespace {

TEST(Places, KeepEveryPlaceAndTheMagnitudeOfItsCount) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<PlaceCount> counts(random() % 60);
    std::map<packet::Place, uint64_t> truth;
    for (uint32_t place = 0; PlaceCount & count : counts) {
      place = (place + random() % (random() % 4 == 0 ? 2000 : 7)) % packet::place_count;
      count = {static_cast<packet::Place>(place), 1 + (static_cast<uint32_t>(random()) >> (8 + random() % 24))};
      truth[count.place] += count.packets;
    }
    const std::vector<PlaceCount> read = Places::from_bytes(Places(counts).bytes()).counts();
    ASSERT_EQ(read.size(), truth.size());
    for (const auto [place, packets] : read) {
      EXPECT_LE(packets, truth.at(place));
      EXPECT_GT(uint64_t{packets} * (place < packet::places_of_a_kind ? 2 : 4), truth.at(place));
    }
  }
}

TEST(Places, DamagedBytesGiveSoundPlacesInOrder) {
  std::mt19937 random(2);
  for (int round = 0; round < 2000; ++round) {
    Bytes bytes(random() % 40);
    for (uint8_t& byte : bytes) byte = random() % 256 >> random() % 8;
    const std::vector<PlaceCount> read = Places::from_bytes(bytes).counts();
    EXPECT_EQ(std::ranges::adjacent_find(read, std::greater_equal(), &PlaceCount::place), read.end());
    EXPECT_TRUE(read.empty() || read.back().place < packet::place_count);
  }
}

TEST(Places, TheSubnetsOfOneSiteAreNeighboursAndNeverShareOne) {
  for (const auto& [pattern, first] : {std::pair("10.7.{}.9", "10.7.0.1"), {"2001:db8:7:{:x}::9", "2001:db8:7::1"}}) {
    const packet::Place base = packet::place_of(or_throw(parse_address(first)), packet::destination_place);
    for (int subnet = 0; subnet < 256; ++subnet) {
      const Address address = or_throw(parse_address(fmt::format(fmt::runtime(pattern), subnet)));
      EXPECT_EQ(packet::place_of(address, packet::destination_place), base / 512 * 512 + (base + subnet) % 512);
    }
  }
}

}  // namespace
}  // namespace sojourn::batch
