// The short form of final ranges says of every lane just what a plain list would.
#include "cluster/charter/final_lanes.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

constexpr Shard shard = 7;
constexpr Second added_at = 10;
constexpr SlotRange seconds{0, 20};

/// Twenty of its sites come at `added_at`.
NetworkTimelinePtr growing_timeline(int sites) {
  const std::vector<config::Revision> revisions{{1, second_of(earliest_slot), network_text(sites - 20)},
                                                {2, added_at, network_text(sites)}};
  return or_throw(NetworkTimeline::draw(revisions, nullptr));
}

store::FinalRanges as_stored(const NetworkTimeline& timeline, store::FinalRanges final) {
  move_to_sites(timeline, shard, final);
  return or_throw(store::FinalRanges::decode(final.encode()));
}

TEST(FinalLanes, ASiteThatIsAddedLaterInheritsNoFinalSeconds) {
  const NetworkTimelinePtr before =
      or_throw(NetworkTimeline::draw({{{1, second_of(earliest_slot), network_text(40)}}}, nullptr));
  store::FinalRanges final;
  for (const LaneLife& life : before->lanes(shard)) final.add(life.lane, seconds);
  final = as_stored(*before, final);
  EXPECT_TRUE(final.listed().empty());
  const NetworkTimelinePtr after = growing_timeline(60);
  final = as_stored(*after, final);
  for (const LaneLife& life : after->lanes(shard))
    EXPECT_EQ(final.seconds(life.lane), before->index_of(shard, life.lane) ? RangeSet(seconds) : RangeSet());
}

TEST(FinalLanes, AHeaderGrowsWithSitesAndNotWithLanes) {
  const NetworkTimelinePtr timeline = growing_timeline(250);
  store::FinalRanges final;
  for (const auto& [lane, life] : timeline->lanes(shard)) final.add(lane, life & seconds);
  const Bytes bytes = as_stored(*timeline, final).encode();
  EXPECT_LT(bytes.size(), 250 * 6);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(store::FinalRanges::decode(ByteView(bytes).first(size)));
}

void expect_open_seconds(const NetworkTimeline& timeline, const store::FinalRanges& final,
                         const store::FinalRanges& plain) {
  const std::array<RangeSet, 3> nears{seconds, SlotRange{3, 12}, RangeSet()};
  const auto near = [&](config::SiteId site) -> const RangeSet& { return nears.at(site % 3); };
  std::map<config::SiteId, RangeSet> by_site;
  const std::vector<LaneLife> listed = lanes_open_in(timeline, shard, final, seconds);
  for (const auto& [lane, life] : timeline.lanes(shard)) {
    const RangeSet open = ((near(lane.low) | near(lane.high)) & life) - plain.seconds(lane);
    for (const config::SiteId site : {lane.low, lane.high}) by_site[site] |= open;
    EXPECT_TRUE(open.empty() || std::ranges::binary_search(listed, lane, {}, &LaneLife::lane));
  }
  const OpenSeconds open = open_seconds(timeline, shard, final, near);
  for (size_t place = 0; place < open.by_site.size(); ++place)
    EXPECT_EQ(open.by_site[place], by_site[timeline.sites_in(shard)[place].id]);
}

TEST(FinalLanes, TheShortFormAgreesWithAPlainListWhateverTurnsFinal) {
  const NetworkTimelinePtr timeline = growing_timeline(60);
  const std::vector<LaneLife>& lanes = timeline->lanes(shard);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    std::mt19937_64 random(seed);
    store::FinalRanges final;
    store::FinalRanges plain;
    for (int block = 0; block < 150; ++block) {
      const store::FinalRanges final_before = final;
      const store::FinalRanges plain_before = plain;
      const auto& [lane, life] = lanes[random() % lanes.size()];
      const auto second = static_cast<Second>(random() % seconds.end);
      const RangeSet some = life & seconds & SlotRange{second, second + static_cast<Second>(random() % 12)};
      if (block % 3 == 0 && life.contains(second)) {
        const auto segments = static_cast<match::SegmentSet>(random() & match::all_segments);
        for (auto* ranges : {&final, &plain}) ranges->add(lane, second, segments);
      } else if (block % 3 == 1) {
        for (auto* ranges : {&final, &plain}) ranges->add(lane, some);
      } else {
        // Its sites gain the seconds, and all other lanes are busy then.
        for (const LaneLife& other : lanes) final.withhold(other.lane, other.lane != lane ? some : RangeSet());
        for (const config::SiteId site : {lane.low, lane.high})
          final.add_to_site(shard, site, some - final.withheld(lane));
        plain.add(lane, some - final.withheld(lane));
      }
      final = as_stored(*timeline, final);
      for (const LaneLife& other : lanes) {
        ASSERT_EQ(final.seconds(other.lane, 1), plain.seconds(other.lane, 1));
        ASSERT_EQ(final.at(other.lane, second), plain.at(other.lane, second));
      }
      for (const auto* before : {&final_before, &plain_before})
        ASSERT_EQ(final.gained_since(*before), plain.gained_since(plain_before));
      ASSERT_EQ(final.gained_since({}), plain.gained_since({}));
      expect_open_seconds(*timeline, final, plain);
    }
  }
}

}  // namespace
}  // namespace sojourn::cluster
