// A checker that passes everything proves nothing, so each test plants one wrong answer among right ones.
#include "emulator/check/checker.h"

#include <gmock/gmock.h>

#include <bit>
#include <numeric>

#include "emulator/check/history.h"

namespace sojourn::emulator {
namespace {

using results::Row;
using testing::Contains;
using testing::ElementsAre;
using testing::Key;
using testing::Not;

constexpr std::string_view blind_tap = R"(
  seconds = 14
  traffic = { loss_share = 0.05 }
  tap = [{ probe = "ops-h1", from_s = 2, until_s = 3, missed_share = 0.1, declared = true }])";

void set_delays(Row& row, std::vector<double>& delays) {
  if (delays.empty()) return;
  std::ranges::sort(delays);
  const auto rank = [&](double share) {
    return delays[static_cast<size_t>(std::ceil(share * static_cast<double>(delays.size()) - 1e-9)) - 1];
  };
  row.delay = {.count = delays.size(),
               .min = delays.front(),
               .mean = std::reduce(delays.begin(), delays.end()) / static_cast<double>(delays.size()),
               .p50 = rank(0.5),
               .p99 = rank(0.99),
               .max = delays.back(),
               .error_bound = 1};
  row.variation = {.p50 = rank(0.5) - delays.front(), .p99 = rank(0.99) - delays.front(), .error_bound = 1};
}

class Checking : public testing::Test {
 protected:
  /// Makes the right rows for the first route, with each packet in the earliest or the latest second that it may be in.
  void start(const Scenario& scenario, Second Passage::*second_of = &Passage::first) {
    emulation = or_throw(Emulation::create(scenario, 1));
    const Route& route = emulation->routes().front();
    std::map<std::tuple<Second, Segment, std::string, std::optional<FlowKey>>, std::pair<Row, std::vector<double>>>
        cells;
    RouteTruth truth(*emulation, route);
    for (Second second = seconds_of(*emulation).begin; second < seconds_of(*emulation).end; ++second) {
      const Passages passages = truth.take(second);
      for (const SegmentEnds& ends : segments_of(route)) {
        for (const Passage& passage : passages[static_cast<size_t>(ends.segment)]) {
          if (passage.*second_of != second) continue;
          const std::string& from =
              emulation->taps()[route.stages[ends.near_stage][std::countr_zero(passage.from)]].name;
          for (const auto& flow : {std::optional<FlowKey>(), std::optional(passage.flow)}) {
            auto& [row, delays] = cells[{second, ends.segment, from, flow}];
            ++(passage.delivered ? row.delivered : row.lost);
            if (passage.delay) delays.push_back(in_seconds(*passage.delay) * 1e6);
          }
        }
      }
    }
    rows.clear();
    for (auto& [key, cell] : cells) {
      Row& row = rows.emplace_back(cell.first);
      std::tie(row.time, row.segment, row.from, row.flow) = key;
      row.state = results::State::final;
      set_delays(row, cell.second);
    }
  }

  void start(const std::string& name, Second Passage::*second_of = &Passage::first) {
    start(or_throw(load_scenario(name)), second_of);
  }

  /// Calls up to `most` of the WAN's losses in one second unknown, in their flow rows and path rows.
  void hedge(Second second, const match::Cause& cause, size_t most) {
    const auto is_lossy = [&](const Row& row) {
      return row.time == second && row.segment == Segment::wan && row.lost > 0;
    };
    for (Row& flow_row : rows) {
      if (!is_lossy(flow_row) || !flow_row.flow) continue;
      for (Row& row : rows) {
        if (&row != &flow_row && (!is_lossy(row) || row.flow || row.from != flow_row.from)) continue;
        --row.lost;
        ++row.unknown;
        row.unknown_because = {cause};
      }
      if (--most == 0) return;
    }
  }

  Score score() {
    RouteChecker checker(*emulation, emulation->routes().front(), 0, mishaps);
    std::map<Second, std::vector<Row>> by_second;
    for (const Row& row : rows) by_second[row.time].push_back(row);
    for (const auto& [second, own] : by_second) checker.check(second, own);
    return checker.finish();
  }

  /// A row from the middle of the run, with packets both delivered and lost.
  Row& lossy_row(bool of_flow) {
    const auto found = std::ranges::find_if(rows, [&](const Row& row) {
      return row.time > emulation->start() + 1 && row.flow.has_value() == of_flow && row.lost > 0 && row.delivered > 2;
    });
    return rows.at(found - rows.begin());
  }

  EmulationPtr emulation;
  Mishaps mishaps;
  std::vector<Row> rows;
};

TEST_F(Checking, RightRowsPass) {
  for (const char* scenario : {"plain", "two-taps", "clocks-over-lan", "late-packets"}) {
    for (const auto second_of : {&Passage::first, &Passage::last}) {
      start(scenario, second_of);
      const Score right = score();
      EXPECT_THAT(right.examples, testing::IsEmpty()) << scenario;
      EXPECT_EQ(right.decided_share(), 1);
      EXPECT_EQ(right.lost, right.truly_lost);
    }
  }
}

TEST_F(Checking, EachPlantedFaultIsCaughtInPathRowsAndFlowRows) {
  const std::vector<std::pair<Fault, void (*)(Row&)>> plants{
      {Fault::false_loss, [](Row& row) { --row.delivered, ++row.lost; }},
      {Fault::missed_loss, [](Row& row) { ++row.delivered, --row.lost; }},
      {Fault::double_count, [](Row& row) { ++row.delivered; }},
      {Fault::double_count, [](Row& row) { ++row.unknown; }},
      {Fault::short_count, [](Row& row) { --row.delivered; }},
      {Fault::false_duplicates, [](Row& row) { ++row.duplicates; }},
      {Fault::extra_row, [](Row& row) { row.time += 100; }},
      {Fault::missing_row, [](Row& row) { row.time += 100; }},
      {Fault::extra_row, [](Row& row) { row.from = "south-e1"; }},
      {Fault::delay_outside_bound, [](Row& row) { row.delay->min -= 1.1; }},
      {Fault::delay_outside_bound, [](Row& row) { row.delay->mean += 1.1; }},
      {Fault::delay_outside_bound, [](Row& row) { row.delay->p50 += 1.1; }},
      {Fault::delay_outside_bound, [](Row& row) { row.delay->p99 -= 1.1; }},
      {Fault::delay_outside_bound, [](Row& row) { row.delay->max += 1.1; }},
      {Fault::delay_outside_bound, [](Row& row) { ++row.delay->count; }},
      {Fault::variation_outside_bound, [](Row& row) { row.variation->p99 += 1.1; }},
      {Fault::unknown_without_cause, [](Row& row) { --row.lost, ++row.unknown; }},
      {Fault::false_cause,
       [](Row& row) {
         row.unknown_because = {{Reason::packets_rewritten, "ops-h1"}};
       }},
      {Fault::rows_disagree, [](Row& row) { --row.delay->count; }},
      {Fault::not_final, [](Row& row) { row.state = results::State::provisional; }},
  };
  start("plain");
  for (const bool of_flow : {false, true}) {
    Row& row = lossy_row(of_flow);
    const Row right = row;
    for (const auto& [fault, plant] : plants) {
      plant(row);
      EXPECT_THAT(score().faults, Contains(Key(fault))) << static_cast<int>(fault);
      row = right;
    }
  }
}

TEST_F(Checking, TheTruthMustLieFromSentToSentAndRepeats) {
  start("two-taps");
  const std::vector<Row> right = rows;
  const auto with = [&](const std::function<void(Row&)>& change) {
    rows = right;
    for (Row& row : rows) change(row);
    return score();
  };
  EXPECT_THAT(with([](Row& row) { ++row.unknown; }).faults, Contains(Key(Fault::double_count)));
  EXPECT_THAT(with([](Row& row) { row.extras.repeats = 9 * row.sent(); }).faults, Contains(Key(Fault::double_count)));
  const Score hedged = with([](Row& row) { row.extras.repeats = std::exchange(row.lost, 0); });
  EXPECT_THAT(hedged.faults, ElementsAre(Key(Fault::unknown_without_cause)));
  EXPECT_EQ(hedged.dues.hidden_losses, hedged.dues.losses);
  EXPECT_GT(hedged.short_paths, 0);
}

TEST_F(Checking, CopiesThatAreLeftAsRepeatsMakeAPathShort) {
  start(or_throw(parse_scenario("tap = [{ probe = '*', doubled = true }]", "doubled")));
  EXPECT_EQ(score().short_paths, 0);
  for (Row& row : rows) row.extras.repeats = row.sent();
  EXPECT_THAT(score().shortfalls, Contains(testing::HasSubstr("copies left as repeats")));
}

TEST_F(Checking, AStatedTimeErrorExcusesOnlyWhatTheGuessTrulyMissedBy) {
  start(or_throw(parse_scenario("clock = [{ source = 'none' }]", "free")));
  const auto earliest_second = [&](const GuessedPlace& guess) {
    return seconds_of(*emulation, {.guesses = {{0, guess}}}).begin - emulation->start();
  };
  EXPECT_EQ(earliest_second({9000, {0s}}), -1);
  EXPECT_EQ(earliest_second({9000, {-3500ms}}), -4);
  EXPECT_EQ(earliest_second({2000, {-3500ms}}), -2);
}

TEST_F(Checking, ASecondThatStatesLessThanTheLargestTimeErrorIsHeldToThat) {
  start(or_throw(parse_scenario("clock = [{ source = 'none' }]", "free")));
  const Route& route = emulation->routes().front();
  const auto seconds_of_a_packet = [&](Second surer_from, Second surer_until) {
    Mishaps mishaps;
    for (size_t tap = 0; tap < emulation->taps().size(); ++tap)
      mishaps.guesses[tap] = {9000, {-3s}, emulation->start() + surer_from, emulation->start() + surer_until, 0};
    RouteTruth truth(*emulation, route, mishaps);
    const Passage earliest = truth.take(emulation->start())[static_cast<size_t>(Segment::wan)].at(0);
    return std::pair(earliest.first - emulation->start(), earliest.last - emulation->start());
  };
  EXPECT_EQ(seconds_of_a_packet(0, 0), std::pair(Second{-3}, Second{3}));
  EXPECT_EQ(seconds_of_a_packet(0, 100), std::pair(Second{-3}, Second{0}));
}

TEST_F(Checking, GoodClocksMayNotBeDegraded) {
  start("plain");
  lossy_row(false).delay->error_bound = 201;
  EXPECT_EQ(score().fault_list(), "1 good_clocks_degraded");
}

TEST_F(Checking, UnknownForATrueReasonIsNotWrongButIsNotDecided) {
  start(or_throw(parse_scenario(blind_tap, "blind")));
  hedge(emulation->start() + 2, {Reason::capture_drops, "ops-h1"}, 1);
  const Score hedged = score();
  EXPECT_TRUE(hedged.outcome());
  EXPECT_EQ(hedged.distinct_undecided, 1);
  EXPECT_EQ(hedged.delivered + hedged.lost + 1, hedged.packets);
}

TEST_F(Checking, ACauseNeedsTheRightReasonProbeAndTime) {
  const std::vector<std::pair<Second, match::Cause>> excuses{
      {2, {Reason::capture_drops, "ops-h2"}},      {2, {Reason::capture_drops, "north-h1"}},
      {2, {Reason::capture_drops, "ops-e1"}},      {2, {Reason::tap_silent, "ops-h1"}},
      {2, {Reason::tap_missed_packets, "ops-h2"}}, {2, {Reason::packets_rewritten, "ops-h1"}},
      {2, {Reason::clock_uncertain, "ops-h1"}},    {2, {Reason::identical_packets, "north-h1"}},
      {12, {Reason::capture_drops, "ops-h1"}}};
  for (const auto& [second, cause] : excuses) {
    start(or_throw(parse_scenario(blind_tap, "blind")));
    hedge(emulation->start() + second, cause, 1);
    EXPECT_EQ(score().fault_list(), "2 false_cause") << name_of(cause.reason) << " at " << cause.probe;
  }
}

TEST_F(Checking, LossThatIsCalledUnknownUnderHealthyTapsFallsShort) {
  start(or_throw(parse_scenario(blind_tap, "blind")));
  hedge(emulation->start() + 7, {Reason::capture_drops, "ops-h1"}, SIZE_MAX);
  const Score hedged = score();
  EXPECT_EQ(hedged.wrong(), 0);
  EXPECT_THAT(hedged.shortfalls, testing::ElementsAre(testing::ContainsRegex("north to ops, wan: .* losses hidden")));
  EXPECT_FALSE(hedged.outcome());
}

TEST_F(Checking, StraysExcuseOnlyTheLossOfTheirOwnTime) {
  for (const int stray_until_s : {1, 14}) {
    const std::string strays =
        fmt::format("\nstream = [{{ per_second = 100, stray = true, until_s = {} }}]", stray_until_s);
    start(or_throw(parse_scenario(std::string(blind_tap) + strays, "strays")));
    hedge(emulation->start() + 7, {Reason::capture_drops, "ops-h1"}, SIZE_MAX);
    EXPECT_EQ(score().shortfalls.empty(), stray_until_s > 7);
  }
}

TEST_F(Checking, ARowMayLeavePacketsOutOnlyIfItsProbeTrulyWithheldThem) {
  start("plain");
  Row& row = lossy_row(false);
  --row.lost;
  row.unknown_because = {{Reason::not_capturing, row.from}};
  EXPECT_THAT(score().faults, Contains(Key(Fault::short_count)));

  const auto second = static_cast<double>(row.time - emulation->start());
  const size_t tap = std::ranges::find(emulation->taps(), row.from, &Tap::name) - emulation->taps().begin();
  mishaps.absences[tap] = {{second, second + 0.25}};
  EXPECT_THAT(score().faults, Not(Contains(Key(Fault::short_count))));

  std::erase_if(rows, [gone = row](const Row& one) { return one.time == gone.time && one.from == gone.from; });
  EXPECT_THAT(score().faults, Contains(Key(Fault::missing_row))) << "other probes saw that the path was in use";
}

/// Each segment's packets on the only route of a small network, with how many are lost, expired and measurable.
std::map<Segment, std::array<int, 4>> fates_under(const std::string& rules) {
  const std::string text =
      "one_in = 1\nsites = { count = 2 }\ntraffic = { packets_per_second = 0, loss_share = 0 }\n" + rules;
  const EmulationPtr emulation = or_throw(Emulation::create(or_throw(parse_scenario(text, "small")), 1));
  RouteTruth truth(*emulation, emulation->routes().front());
  std::map<Segment, std::array<int, 4>> fates;
  for (Second second = seconds_of(*emulation).begin; second < seconds_of(*emulation).end; ++second) {
    const Passages passages = truth.take(second);
    for (const SegmentEnds& ends : segments_of(emulation->routes().front())) {
      for (const Passage& one : passages[static_cast<size_t>(ends.segment)]) {
        const std::array<bool, 4> counts{true, !one.delivered && !one.expired, one.expired, one.measurable};
        for (size_t at = 0; at < counts.size(); ++at)
          fates[ends.segment][at] += one.first == second && counts[at] ? 1 : 0;
      }
    }
  }
  return fates;
}

TEST(Truth, EachCarrierAnswersForItsOwnCopyAndOtherSegmentsForThePacket) {
  auto fates =
      fates_under("stream = [{per_second = 10}]\npath = [{both_carriers = true}, {carrier = 1, loss_share = 1}]");
  EXPECT_THAT(fates[Segment::wan], ElementsAre(160, 80, 0, 160));
  for (const Segment segment : {Segment::egress, Segment::ingress, Segment::end_to_end})
    EXPECT_THAT(fates[segment], ElementsAre(80, 0, 0, 80));
}

TEST(Truth, ATornDatagramIsLostOnlyWhereItLostItsFragment) {
  auto fates = fates_under("stream = [{per_second = 10, fragmented = true}]\npath = [{torn_share = 1}]");
  for (const Segment segment : {Segment::wan, Segment::end_to_end})
    EXPECT_THAT(fates[segment], ElementsAre(80, 80, 0, 80));
  for (const Segment segment : {Segment::egress, Segment::ingress})
    EXPECT_THAT(fates[segment], ElementsAre(80, 0, 0, 80));
}

TEST(Truth, APacketWhoseTtlRunsOutIsNotLost) {
  auto fates = fates_under("stream = [{per_second = 10, least_ttl = 1, most_ttl = 10}]");
  EXPECT_THAT(fates[Segment::egress], ElementsAre(80, 0, 8, 72));
  EXPECT_THAT(fates[Segment::wan], ElementsAre(72, 0, 56, 16));
  EXPECT_THAT(fates[Segment::ingress], ElementsAre(16, 0, 8, 8));
}

TEST_F(Checking, TotalsCatchWhatLooseEdgesLetThrough) {
  start("clocks-over-lan");
  Row& row = *std::ranges::find_if(rows, [&](const Row& candidate) {
    return candidate.time == emulation->start() + 3 && !candidate.flow && candidate.from == "north-e1";
  });
  ++row.delivered;
  const Score counted_twice = score();
  ASSERT_EQ(counted_twice.fault_list(), "1 double_count, 1 rows_disagree");
  EXPECT_THAT(counted_twice.examples.back(), testing::HasSubstr("double_count: over the whole run"));
}

std::string faults_of(const std::vector<Row>& readings, const std::vector<Row>& last_reading) {
  History history;
  for (const Row& row : readings) history.observe(row);
  for (const Row& row : last_reading) history.confirm(row);
  return history.finish().fault_list();
}

TEST(History, CatchesChangedRowsAndLossTakenBack) {
  const auto row = [](results::State state, uint64_t delivered, uint64_t lost) {
    return Row{.time = 5, .state = state, .from = "north-h1", .delivered = delivered, .lost = lost};
  };
  const Row early = row(results::State::provisional, 5, 1);
  const Row settled = row(results::State::final, 8, 2);
  EXPECT_EQ(faults_of({early, settled, early}, {settled}), "none");
  EXPECT_EQ(faults_of({settled}, {row(results::State::final, 9, 2)}), "1 final_changed");
  EXPECT_EQ(faults_of({settled}, {}), "1 final_changed");
  EXPECT_EQ(faults_of({settled}, {early}), "1 final_changed");
  EXPECT_EQ(faults_of({early}, {row(results::State::final, 10, 0)}), "1 loss_taken_back");
  EXPECT_EQ(faults_of({settled, row(results::State::provisional, 5, 3)}, {settled}), "2 loss_taken_back");
}

TEST(History, PacketsAfterTheLastReadingAreExtraAndNotGone) {
  History history;
  history.observe({.time = 5, .state = results::State::final, .delivered = 1});
  history.observe({.time = 6, .state = results::State::final});
  EXPECT_EQ(history.finish(5).fault_list(), "1 extra_row");
}

TEST(History, ARowIsGoneOnlyIfItsDirectionWasRead) {
  History history;
  for (const char* site : {"north", "south"})
    history.observe({.time = 5, .state = results::State::final, .src_site = site, .dst_site = "ops", .delivered = 1});
  history.leave_unread("north", "ops");
  EXPECT_EQ(history.finish().fault_list(), "1 final_changed");
}

}  // namespace
}  // namespace sojourn::emulator
