#include <gmock/gmock.h>

#include "batch/shedding.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Key;

/// The destination keeps half of its samples. All that it keeps came to the hub at `hh1` and left at `hh2`.
class ThinnedLegs : public testing::Test {
 protected:
  struct Counted {
    uint32_t packets = 0;
    uint8_t most_hops = 0;
  };

  ThinnedLegs() {
    for (int packet = 0; packet < 30; ++packet) send(packet * 100ms + 3ms, "hh1", "hh2", packet % 2 == 0);
    lab.tamper("bh", [](batch::Batch& batch) {
      edit_slices(batch, [](batch::Slice& slice) { batch::shed_to(slice, 1, 1); });
    });
    for (const char* probe : {"hh1", "hh2"}) {
      lab.tamper(probe, [this, probe](batch::Batch& batch) {
        const Counted own = counted[{probe, batch.header.slot}];
        batch.header.counts_every_direction = true;
        edit_slices(batch, [&](batch::Slice& slice) {
          slice.evidence.traffic = {own.packets, 100 * own.packets};
          slice.evidence.most_hops = own.most_hops;
        });
      });
    }
  }

  void send(Nanos time, const std::string& comes_at, const std::string& goes_at, bool is_kept) {
    do ++bytes.id;
    while ((std::countl_zero(bytes.digest()) > 0) != is_kept);
    Bytes routed = bytes;
    --routed.hop_limit;
    lab.see("ah", time, bytes);
    lab.see(comes_at, time + 10ms, bytes);
    lab.see(goes_at, time + 11ms, routed);
    lab.see("bh", time + 20ms, routed);
    const Slot slot = slot_at(start * 1s + time + 10ms);
    for (const std::string& probe : {comes_at, goes_at}) ++counted[{probe, slot}].packets;
    counted[{goes_at, slot}].most_hops = 1;
  }

  /// Of second 1, by `from`.
  std::map<std::string, Entry> entries(Segment segment) {
    Matcher matcher = lab.matcher();
    const Verdict verdict = Lab::judge(matcher, 1, segment);
    std::map<std::string, Entry> all;
    for (const Entry& entry : verdict.segments.at(0).entries) all[entry.from] = entry;
    return all;
  }

  void expect_rows_of_a_way_without_samples(const std::string& comes_at, const std::string& goes_at) {
    send(1450ms, comes_at, goes_at, false);
    EXPECT_THAT(entries(Segment::transit), Contains(Key(comes_at)));
    EXPECT_THAT(entries(Segment::leg), Contains(Key(goes_at)));
    EXPECT_FALSE(entries(Segment::transit)["hh2"].traffic) << "most of those packets began a leg";
    EXPECT_FALSE(entries(Segment::leg)["hh1"].traffic);
  }

  Lab lab{{"ah", "hh1", "hh2", "bh"}};
  Bytes bytes;
  std::map<std::pair<std::string, Slot>, Counted> counted;
};

TEST_F(ThinnedLegs, OneWayAcrossAHubGivesNoOtherLegAndClaimsNoOtherTransit) {
  EXPECT_THAT(entries(Segment::leg), ElementsAre(Key("ah"), Key("hh2")));
  const Entry back = entries(Segment::transit).at("hh2");
  EXPECT_EQ(back.path.counts, Counts());
  EXPECT_FALSE(back.traffic);
}

TEST_F(ThinnedLegs, TheOppositeWayKeepsItsRows) { expect_rows_of_a_way_without_samples("hh2", "hh1"); }
TEST_F(ThinnedLegs, ATurnAtTheEntranceKeepsItsRows) { expect_rows_of_a_way_without_samples("hh1", "hh1"); }
TEST_F(ThinnedLegs, ATurnAtTheExitKeepsItsRows) { expect_rows_of_a_way_without_samples("hh2", "hh2"); }

}  // namespace
}  // namespace sojourn::match::lab
