#include <gmock/gmock.h>

#include "batch/slice_layout.h"
#include "demo/load.h"
#include "demo/players/recorder.h"
#include "demo/players/recordings.h"
#include "demo/players/thin_batch.h"
#include "emulator/site_feed.h"
#include "probe/seal/sealer.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;

/// It has hubs, multicast, NAT, watched flows, and a site with no clock source.
emulator::EmulationPtr small_backbone(Second start = recorded_start) {
  const Load load{.scenario = "backbone", .seconds = 2, .sites = 12, .fraction = 0.03};
  return or_throw(Emulation::create(or_throw(make_scenario(load)), 7, start));
}

std::vector<batch::Report> reports_of_site(const emulator::EmulationPtr& emulation, size_t site) {
  std::vector<batch::Report> reports;
  or_throw(seal_reports(emulation, or_throw(emulation->network()), {}, emulation->sites()[site].taps,
                        [&](size_t, const RecordedReport& recorded) { reports.push_back(recorded.report); }));
  return reports;
}

/// The batches of the first hub's first hand-off, from a sealer that is asked for `thinning`.
std::vector<batch::Batch> sealed_under(batch::Thinning thinning) {
  const emulator::EmulationPtr emulation = small_backbone();
  const config::NetworkPtr network = or_throw(emulation->network());
  const size_t tap = emulation->sites().front().taps.back();
  const config::Probe& probe = *network->probe(config::id_of(emulation->taps()[tap].name));
  probe::Sealer sealer({.sampler = {.network = network, .site = probe.site}, .probe = probe.id});
  sealer.thin(thinning);
  const auto capture = emulator::open_tap(emulation, network, {}, tap);
  for (bool has_ended = false; !has_ended;) {
    const packet::CaptureBlock block = or_throw(capture->read(0ns));
    sealer.consume(block, {});
    has_ended = block.ended;
  }
  std::vector<batch::Batch> batches;
  for (probe::Sealed& sealed : sealer.take()) {
    if (auto* whole = std::get_if<batch::Batch>(&sealed.report)) batches.push_back(std::move(*whole));
  }
  return batches;
}

TEST(RecordedReports, MovedInTimeAreThoseThatWouldBeSealedThen) {
  // A sampler's periods are powers of two of its own clock's nanoseconds, and this keeps their phase.
  constexpr Second later = recorded_start + (Second{15} << 21);
  const auto without_traces = [](std::vector<batch::Report> reports) {
    for (batch::Report& report : reports) {
      // Some are drawn by a hash of their stamps.
      if (auto* whole = std::get_if<batch::Batch>(&report)) whole->header.traces.clear();
    }
    return reports;
  };
  for (const size_t site : {0, 2, 11}) {
    std::vector<batch::Report> moved = reports_of_site(small_backbone(), site);
    for (batch::Report& report : moved) move_to_run(report, later, 0);
    EXPECT_GT(moved.size(), 30);
    EXPECT_TRUE(without_traces(moved) == without_traces(reports_of_site(small_backbone(later), site)))
        << "site " << site;
  }
}

TEST(RecordedReports, ThinnedHoldTheRecordsThatAThinnedProbeKeeps) {
  const std::vector<batch::Batch> whole = sealed_under({});
  for (const uint8_t steps : {1, 3, 8}) {
    const std::vector<batch::Batch> real = sealed_under({steps});
    ASSERT_EQ(real.size(), whole.size());
    size_t left_out = 0;
    for (size_t index = 0; index < whole.size(); ++index) {
      batch::Batch played = whole[index];
      or_throw(thin_batch(played, {steps}));
      left_out += whole[index].header.records - played.header.records;
      EXPECT_EQ(played.header.records, real[index].header.records);
      ASSERT_EQ(played.slices.size(), real[index].slices.size());
      for (size_t place = 0; place < played.slices.size(); ++place) {
        batch::Slice own;
        batch::Slice expected;
        or_throw(batch::decode_slice(played.slices[place].bytes.view(), own));
        or_throw(batch::decode_slice(real[index].slices[place].bytes.view(), expected));
        EXPECT_EQ(own.shed_bits, expected.shed_bits);
        EXPECT_EQ(own.watch_shed_bits, expected.watch_shed_bits);
        // A real probe numbers a flow afresh if all its records were shed, so runs may come in another order.
        const auto sightings = [](const batch::Slice& slice) {
          std::multiset<std::pair<uint32_t, uint64_t>> all;
          for (const batch::Record& record : slice.records)
            all.emplace(record.offset_us, record.digest >> (64 - batch::least_digest_bits));
          return all;
        };
        EXPECT_EQ(sightings(own), sightings(expected));
      }
    }
    EXPECT_GT(left_out, 1000);
  }
}

TEST(RecordedReports, ThinnedKeepTheirFlowsNumbers) {
  size_t compared = 0;
  const auto numbers_by_flow = [](const batch::EncodedSlice& encoded) {
    batch::Slice slice;
    or_throw(batch::decode_slice(encoded.bytes.view(), slice));
    batch::SliceFront front = *batch::SliceFront::read(encoded.bytes.view().subspan(1));
    std::map<FlowKey, uint32_t> numbers;
    for (uint32_t next = 0; const batch::FlowRun& run : slice.runs) {
      if (batch::family_of(run.flow) == 0) next = (numbers[run.flow] = next + front.numbers.number()) + 1;
    }
    return numbers;
  };
  for (const batch::Batch& whole : sealed_under({})) {
    batch::Batch played = whole;
    or_throw(thin_batch(played, {2}));
    for (size_t place = 0; place < whole.slices.size(); ++place) {
      const auto kept = numbers_by_flow(played.slices[place]);
      EXPECT_TRUE(std::ranges::includes(numbers_by_flow(whole.slices[place]), kept));
      compared += kept.size();
    }
  }
  EXPECT_GT(compared, 100);
}

TEST(Players, LeaveTheLastSiteAndTheNamedProbesReal) {
  const emulator::EmulationPtr emulation = small_backbone();
  const ProbeKinds kinds = or_throw(choose_players(*emulation, {.folder = "any", .real = {"north-h1"}}));
  std::vector<std::string> real;
  std::ranges::transform(kinds.real, std::back_inserter(real), [&](size_t tap) { return emulation->taps()[tap].name; });
  EXPECT_THAT(real, testing::ElementsAre("north-h1", "site012-e1", "site012-h1"));
  EXPECT_EQ(kinds.played.size(), emulation->taps().size() - 3);
  EXPECT_THAT(or_throw(choose_players(*emulation, {})).played, testing::IsEmpty());
  EXPECT_FALSE(choose_players(*emulation, {.folder = "any", .real = {"nobody"}}));
}

}  // namespace
}  // namespace sojourn::demo
