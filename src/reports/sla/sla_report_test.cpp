#include "reports/sla/sla_report.h"

#include <gmock/gmock.h>

#include "reports/sample_rows_test.h"
#include "reports/sla/maintenance.h"
#include "reports/sla/report_queries.h"
#include "results/figures.h"

namespace sojourn::reports {
namespace {

using testing::HasSubstr;
using testing::Not;

results::Row good_row(const std::string& from = "north-h1") {
  results::Row row = path_row(0, from);
  row.one_in = 16;
  row.delivered = 100'000;
  row.active_seconds = 1000;
  row.delay = {.count = 100'000, .mean = 9000, .p99 = 10'000, .error_bound = 50, .percentile_error = 100};
  return row;
}

SlaReport report_of(results::Answer answer) {
  return make_report({{.end = 1000, .segment = results::Segment::wan}, {}, {{0, test_network()}}}, {std::move(answer)});
}

ReportLine line_of(const std::function<void(results::Row&)>& change) {
  results::Row row = good_row();
  change(row);
  return report_of({{row}}).lines.back();
}

TEST(SlaReport, JudgesLossOnlyBeyondTheDoubtOfSampling) {
  EXPECT_EQ(line_of([](auto& row) { row.lost = 500; }).outcome, Outcome::met);
  EXPECT_EQ(line_of([](auto& row) { row.lost = 1020; }).outcome, Outcome::inconclusive);
  EXPECT_EQ(line_of([](auto& row) { row.lost = 1020, row.one_in = 1; }).outcome, Outcome::breached);
  EXPECT_EQ(line_of([](auto& row) { row.lost = 2000; }).outcome, Outcome::breached);
}

TEST(SlaReport, AwaitsTheEdgeThatShowsWhatPassedNoHandOff) {
  const auto line_beside = [](results::Row egress) {
    egress.segment = results::Segment::egress;
    egress.delivered = 0;
    SlaReport report = report_of({{egress, good_row()}});
    std::erase_if(report.lines, [](const ReportLine& one) { return one.sum.delivered == 0; });
    const ReportLine& line = report.lines.at(0);
    return std::pair(line.provisional, line.outcome);
  };
  results::Row edge = path_row(0, "north-e1");
  EXPECT_EQ(line_beside(edge), std::pair(false, Outcome::met));
  edge.state = results::State::provisional;
  EXPECT_EQ(line_beside(edge), std::pair(true, Outcome::met)) << "as when no probe ran in some seconds";
  edge.waiting_for = {"north-e1"};
  EXPECT_EQ(line_beside(edge), std::pair(true, Outcome::inconclusive));
  std::swap(edge.src_site, edge.dst_site);
  EXPECT_EQ(line_beside(edge), std::pair(false, Outcome::met));
}

TEST(SlaReport, ALineWithNoRowsIsProvisionalWhileItsRecordsAreAwaited) {
  results::Answer answer;
  answer.silences[{config::id_of("north"), config::id_of("ops")}].awaited = SlotRange{0, 1000};
  const SlaReport report = report_of(answer);
  EXPECT_EQ(report.lines.back().src_site, "north");
  EXPECT_TRUE(report.lines.back().provisional);
  EXPECT_FALSE(report.lines.front().provisional) << "another path's";
}

TEST(SlaReport, JudgesDelayOnlyBeyondTheDoubtOfClocks) {
  EXPECT_EQ(line_of([](auto& row) { row.delay->p99 = 19'800; }).delay, Outcome::met);
  EXPECT_EQ(line_of([](auto& row) { row.delay->p99 = 20'100; }).delay, Outcome::inconclusive);
  EXPECT_EQ(line_of([](auto& row) { row.delay->p99 = 20'200; }).delay, Outcome::breached);
  EXPECT_EQ(line_of([](auto& row) { row.delay->error_bound.reset(); }).delay, Outcome::inconclusive);
  EXPECT_EQ(line_of([](auto& row) { row.delay->unbounded = 1; }).delay, Outcome::inconclusive);
}

TEST(SlaReport, CountsUnknownPacketsAndBlindSecondsAgainstCoverage) {
  const ReportLine line = line_of([](auto& row) { row.unknown = 25'000, row.blind_seconds = 500; });
  EXPECT_DOUBLE_EQ(line.coverage_percent, 40);
  EXPECT_EQ(line.loss, Outcome::inconclusive);
  const ReportLine blind = line_of([](auto& row) { row.blind_seconds = 500; });
  EXPECT_EQ(blind.loss, Outcome::inconclusive);
  EXPECT_EQ(blind.loss_percent, std::nullopt);
  EXPECT_EQ(blind.loss_range_percent->high, 100);
  EXPECT_EQ(blind.outcome, Outcome::inconclusive);
}

TEST(SlaReport, GivesNoQuietLossIfTheUnknownPacketsCouldBreachTheLimit) {
  EXPECT_EQ(line_of([](auto& row) { row.unknown = 500; }).loss_percent, 0);
  EXPECT_EQ(line_of([](auto& row) { row.unknown = 3000; }).loss_percent, std::nullopt);
}

TEST(SlaReport, StillShowsABreachThatItsBlindTimeCouldNotUndo) {
  EXPECT_EQ(line_of([](auto& row) { row.lost = 10'000, row.blind_seconds = 500; }).loss, Outcome::breached);
  EXPECT_EQ(line_of([](auto& row) { row.lost = 1500, row.blind_seconds = 500; }).loss, Outcome::inconclusive);
}

TEST(SlaReport, KeepsTheColumnsAndRulesOfLevel2ForVerify) {
  results::Row row = good_row();
  row.blind_seconds = 500;
  ReportRequest request{{.end = 1000, .segment = results::Segment::wan}, {}, {{0, test_network()}}};
  request.rules = Rules::of_level_2;
  const SlaReport report = make_report(request, {{{row}}});
  EXPECT_EQ(report.lines.back().loss, Outcome::met);
  EXPECT_EQ(report.lines.back().loss_percent, 0);
  EXPECT_THAT(report_csv(report), HasSubstr(",doubtful_lost,network_version,"));
}

TEST(SlaReport, WeighsAThinPathsBlindSecondsAgainstAllOfItsTime) {
  const ReportLine line = line_of([](auto& row) {
    row.active_seconds = 70, row.blind_seconds = 10;
    row.availability = {.available = 990, .unknown = 10};
  });
  EXPECT_DOUBLE_EQ(line.coverage_percent, 99);
}

TEST(SlaReport, NeedsCoverageThoughTheFileAsksForNone) {
  results::Row row = good_row();
  row.src_site = "=<b>";
  EXPECT_EQ(report_of({{row}}).lines.at(0).outcome, Outcome::met);
  row.unknown = row.delivered;
  EXPECT_EQ(report_of({{row}}).lines.at(0).outcome, Outcome::inconclusive);
}

TEST(SlaReport, JudgesNothingWhileRecordsAreAwaited) {
  for (const ReportLine& line : {line_of([](auto& row) { row.waiting_for = {"north-h1"}; }),
                                 line_of([](auto& row) { row.pending = 1, row.lost = 5000; })}) {
    EXPECT_THAT((std::array{line.loss, line.delay, line.outcome}), testing::Each(Outcome::inconclusive));
  }
}

TEST(SlaReport, NorWhileItsLastSecondsMayHaveNoRowYet) {
  results::Row row = good_row();
  row.state = results::State::provisional;
  for (const Second now : {1000, 1010}) {
    ReportRequest request{{.end = 1000, .segment = results::Segment::wan}, {}, {{0, test_network()}}, {}, now};
    EXPECT_EQ(make_report(request, {{{row}}}).lines.back().outcome, now == 1000 ? Outcome::inconclusive : Outcome::met);
  }
}

TEST(SlaReport, JoinsACarriersProbesWithoutInventingAPercentile) {
  results::Answer answer{{good_row("north-h1"), good_row("north-h2"), good_row("north-h3")}};
  answer.rows[2].delay->p99 = 30'000;
  const ReportLine red = report_of(answer).lines.at(2);
  EXPECT_EQ(red.carrier, "Red");
  EXPECT_EQ(red.sum.sent(), 200'000);
  EXPECT_DOUBLE_EQ(red.p99_delay_range_ms->low, 9.85);
  EXPECT_DOUBLE_EQ(red.p99_delay_range_ms->high, 30.15);
  EXPECT_EQ(red.delay, Outcome::inconclusive);
}

TEST(SlaReport, NeverPassesAPathThatItCouldNotSee) {
  const SlaReport report = report_of({.rows = {good_row()}, .unavailable = {{"shard 3"}}});
  EXPECT_EQ(report.lines.at(0).loss_percent, std::nullopt);
  for (const ReportLine& line : report.lines) EXPECT_EQ(line.outcome, Outcome::inconclusive);
  EXPECT_THAT(report_csv(report), HasSubstr(",shard 3\n"));
  EXPECT_THAT(report_html(report), HasSubstr("incomplete: shard 3"));
}

TEST(SlaReport, WithNoLineTheCsvStillNamesWhatWasOutOfReach) {
  SlaReport report = report_of({.unavailable = {{"shard 3"}}});
  report.lines.clear();
  const std::string text = report_csv(report);
  const size_t second_line = text.find('\n') + 1;
  EXPECT_THAT(text, testing::EndsWith(",shard 3\n"));
  EXPECT_EQ(std::ranges::count(text.substr(second_line), ','), std::ranges::count(text.substr(0, second_line), ','));
}

TEST(SlaReport, DoubtsAnOldRollUpWhoseWorstSecondWasAnOutage) {
  const auto outcome = [](uint64_t sent_in_worst_second) {
    return line_of([&](auto& row) {
             row.availability = {.unrecorded = 1000};
             row.worst_second = {.sent = sent_in_worst_second, .lost = row.lost = 3};
           })
        .outcome;
  };
  EXPECT_EQ(outcome(100), Outcome::met);
  EXPECT_EQ(outcome(3), Outcome::inconclusive);
}

TEST(SlaReport, ClaimsNeitherWeightsNorTheAbsenceOfOutagesForOldRollUps) {
  results::Row row = good_row();
  row.delivered = 9800;
  row.lost = 200;
  row.estimated = {.delivered = 50'000, .lost = 3200, .squares = 51'200};
  row.overweight = {.delivered = 40'200, .lost = 3000};
  row.availability = {.unrecorded = 1000};
  const SlaReport report = report_of({{row}});
  EXPECT_EQ(report.lines.back().loss_percent, std::nullopt);
  // The truth lies between all the lost at 1 in 1 among the rest at 1 in 16, and the reverse.
  EXPECT_LE(report.lines.back().loss_range_percent.value().low, 100.0 * 200 / 50'200);
  EXPECT_GE(report.lines.back().loss_range_percent.value().high, 100.0 * 3200 / 13'000);
  EXPECT_EQ(report.lines.back().loss, Outcome::inconclusive);
  EXPECT_THAT(report_json(report), HasSubstr(R"("outages":null)"));
}

config::NetworkPtr network_with(std::string_view near, std::string_view far) {
  return or_throw(config::parse_network(fmt::format(R"(
site = [{{name = "north", prefixes = "10.2.0.0/16"}}, {{name = "ops", prefixes = "10.1.0.0/16"}}]
probe = [{{name = "north-h1", site = "north", position = "handoff", carrier = "{0}"}},
         {{name = "ops-h1", site = "ops", position = "handoff", carrier = "{1}"}}]
sla = [{{carrier = "{0}", max_loss_percent = 1}}])",
                                                    near, far),
                                        "test"));
}

ReportLine lossy_line(const config::History& history) {
  results::Row row = good_row();
  row.lost = 5000;
  return make_report({{.end = 1000, .segment = results::Segment::wan}, {}, history}, {{{row}}}).lines.at(0);
}

TEST(SlaReport, ARowWithNoCarrierOfItsOwnTakesTheNameAndLimitsOfItsTime) {
  const ReportLine line = lossy_line({{0, network_with("Red", "Red")}, {2000, network_with("Pink", "Pink")}});
  EXPECT_EQ(line.carrier, "Red");
  EXPECT_EQ(line.outcome, Outcome::breached);
}

TEST(SlaReport, APathThatCrossesTwoCarriersBreachesNeithersLimits) {
  const ReportLine line = lossy_line({{0, network_with("Red", "Blue")}});
  EXPECT_EQ(line.carrier, "");
  EXPECT_THAT(line.other_carriers, testing::ElementsAre("Red", "Blue"));
  EXPECT_EQ(line.outcome, Outcome::inconclusive);
}

TEST(SlaReport, ABlindProbeMakesNoLineForACrossingThatNoPacketTook) {
  results::Row used = good_row();
  used.carrier = "Blue";
  results::Row blind = path_row(0, "north-h2");
  blind.delivered = blind.lost = blind.unknown = 0;
  blind.active_seconds = blind.blind_seconds = 3;
  blind.carrier = "Red";
  blind.other_carriers = {"Blue"};
  const auto report = [](std::vector<results::Row> rows) {
    return make_report({{.end = 1000, .segment = results::Segment::wan}, {}, {{0, network_with("Blue", "Blue")}}},
                       {{std::move(rows)}});
  };
  EXPECT_THAT(report({used, blind}).lines, testing::ElementsAre(testing::Field(&ReportLine::outcome, Outcome::met)));
  EXPECT_EQ(report({blind}).lines.size(), 1);
  blind.delivered = 1;
  EXPECT_THAT(report_json(report({used, blind})), HasSubstr(R"("other_carriers":["Red","Blue"])"));
  EXPECT_THAT(report_csv(report({used, blind})), HasSubstr("Red + Blue"));
}

TEST(SlaReport, KeepsNamesAsText) {
  const SlaReport report = report_of({});
  EXPECT_THAT(report_csv(report), HasSubstr(R"(,"'=<b>",)"));
  EXPECT_THAT(report_html(report), HasSubstr("=&#60;b&#62; &rarr; ops"));
  EXPECT_THAT(report_html(report), Not(HasSubstr("=<b>")));
}

ReportRequest request_for(const std::string& carrier) {
  return {{.end = 1000, .segment = results::Segment::wan}, carrier, {{0, network_with("Blue", "Blue")}}};
}

results::Row blue_row() {
  results::Row row = good_row();
  row.carrier = "Blue";
  return row;
}

const results::SitePair southbound{config::id_of("north"), config::id_of("ops")};
const results::SitePair northbound{southbound.second, southbound.first};

TEST(SlaReport, TimeWithNoProbeCountsAgainstItsOwnPathsCoverage) {
  const auto total = [](results::SitePair path, results::Silence silence) {
    const results::Answer paths{.rows = {blue_row()},
                                .unavailable = {{"some seconds of it", results::Omission::Kind::awaited}},
                                .silences = {{path, silence}}};
    return make_report(request_for("Blue"), {paths}).total.value();
  };
  EXPECT_EQ(total(southbound, {.unwatched = SlotRange{0, 10}}).outcome, Outcome::met);
  EXPECT_DOUBLE_EQ(total(southbound, {.unwatched = SlotRange{0, 1000}}).coverage_percent, 50);
  EXPECT_EQ(total(southbound, {.awaited = SlotRange{0, 10}}).outcome, Outcome::inconclusive);
  EXPECT_EQ(total(northbound, {.unwatched = SlotRange{0, 10}}).outcome, Outcome::met);
  EXPECT_EQ(total(northbound, {.unwatched = SlotRange{0, 500}}).outcome, Outcome::inconclusive);
  EXPECT_EQ(total(northbound, {.awaited = SlotRange{0, 10}}).outcome, Outcome::inconclusive);
}

TEST(SlaReport, AProbesRestartMakesNoLineForAnIdlePath) {
  const auto total = [](uint32_t seconds) {
    results::Row blind = path_row(0, "ops-h1");
    blind.delivered = 0;
    blind.active_seconds = blind.blind_seconds = seconds;
    blind.unknown_because = {{Reason::not_capturing, "ops-h1"}};
    return make_report(request_for("Blue"), {{{blue_row(), blind}}}).total.value().outcome;
  };
  EXPECT_EQ(total(5), Outcome::met);
  EXPECT_EQ(total(500), Outcome::inconclusive);
}

/// As 0.6.0 stored it, with no count of unseen packets.
results::Row untimed_egress(const std::string& from) {
  results::Row row = path_row(0, from);
  row.segment = results::Segment::egress;
  row.delivered = row.extras.unexplained = 50'000;
  row.active_seconds = 1000;
  return row;
}

TEST(SlaReport, APathThatIsWhollyInATunnelCountsAgainstItsCarrier) {
  results::Row counted = untimed_egress("ops-e1");
  counted.extras = {.unseen = 50'000};
  for (const results::Row& egress : {counted, untimed_egress("ops-e1")}) {
    const SlaReport report = make_report(request_for("Blue"), {{{blue_row(), egress}}});
    ASSERT_EQ(report.lines.size(), 2);
    EXPECT_EQ(report.lines[1].sum.unseen_share(), 1);
    EXPECT_EQ(report.total.value().outcome, Outcome::inconclusive);
  }
}

TEST(SlaReport, AnAwaitedEdgeHidesNoBreachAndKeepsTheTotalProvisional) {
  results::Row edge = path_row(0, "north-e1");
  edge.segment = results::Segment::egress;
  edge.delivered = 0;
  edge.state = results::State::provisional;
  edge.waiting_for = {"north-e1"};
  results::Row wan = blue_row();
  wan.lost = wan.delivered;
  const ReportLine total = make_report(request_for("Blue"), {{{edge, wan}}}).total.value();
  EXPECT_EQ(total.outcome, Outcome::breached);
  EXPECT_TRUE(total.provisional);
}

TEST(SlaReport, APathWithOnlyItsLateEdgesRowKeepsTheTotalOpen) {
  results::Row edge = untimed_egress("ops-e1");
  edge.delivered = 0;
  edge.state = results::State::provisional;
  edge.waiting_for = {"ops-e1"};
  const ReportLine total = make_report(request_for("Blue"), {{{blue_row(), edge}}}).total.value();
  EXPECT_EQ(total.outcome, Outcome::inconclusive);
  EXPECT_TRUE(total.provisional);
}

TEST(SlaReport, WhatABlindHandOffMissedIsUnknownButNoTunnel) {
  const auto sum = [](const results::Row& egress, uint32_t blind_seconds) {
    results::Row wan = blue_row();
    wan.delivered = 0;
    wan.blind_seconds = blind_seconds;
    return make_report(request_for("Blue"), {{{egress, wan}}}).lines.at(0).sum;
  };
  const results::Row old = untimed_egress("north-e1");
  results::Row counted = old;
  counted.extras = {.missed = 50'000};
  for (const results::RowSum& explained : {sum(counted, 5), sum(old, 1000)}) {
    EXPECT_EQ(explained.unseen, 0);
    EXPECT_EQ(explained.packets.unknown, 50'000);
  }
  EXPECT_GT(sum(old, 5).unseen_share(), 0.98);
}

TEST(SlaReport, AHealthyCarriersLineNamesTheDeadHandOffThatLeavesItInDoubt) {
  results::Row egress = untimed_egress("north-e1");
  egress.extras = {.missed = 50'000};
  results::Row dead = blue_row();
  dead.from = "north-h2";
  dead.carrier = "Red";
  dead.delivered = 0;
  dead.blind_seconds = 1000;
  const auto why = [&] {
    return make_report(request_for("Blue"), {{{egress, blue_row(), dead}}}).lines.at(0).gap.why();
  };
  EXPECT_EQ(why(), "some packets' carrier is not known for lack of north-h2");
  egress.extras.unseen = 100;
  EXPECT_THAT(why(), HasSubstr("north-h2; no hand-off saw some packets"));
}

results::Row troubled(const std::string& site, results::Episode episode) {
  results::Row row = blue_row();
  row.src_site = site;
  row.from = site + "-h1";
  row.episodes = {episode};
  if (episode.trouble == Trouble::outage)
    row.availability = {.unavailable = static_cast<uint64_t>(episode.end - episode.start), .outages = 1};
  return row;
}

results::Episode outage_between(Second start, Second end) {
  return {.trouble = Trouble::outage,
          .start = start,
          .end = end,
          .quiet_until = end,
          .sent = static_cast<uint64_t>(end - start),
          .lost = static_cast<uint64_t>(end - start),
          .loss_share = 1};
}

SlaReport report_with_incidents(const ReportRequest& request, const std::vector<results::Row>& rows) {
  return make_report(request, {.paths = {rows}, .incidents = group_incidents(rows, request.history)});
}

TEST(SlaReport, APathIsDownOnlyForItsOwnTimeWithinAnIncident) {
  ReportRequest request = request_for("Blue");
  request.maintenance = {{.start = 100, .end = 700, .site = "north"}};
  const SlaReport report = report_with_incidents(
      request, {troubled("north", outage_between(100, 700)), troubled("south", outage_between(400, 405))});
  EXPECT_EQ(report.incidents.size(), 1);
  EXPECT_EQ(report.outage_seconds, 5);
}

TEST(SlaReport, MildLossOnABusyPathHidesNoOutageOfAThinOne) {
  const auto beside_loss_of = [](double share, results::Episode thin) {
    const results::Episode loss{.start = 200, .end = 920, .sent = 144'000, .lost = 1440, .loss_share = share};
    return report_with_incidents(request_for("Blue"), {troubled("north", loss), troubled("south", thin)});
  };
  EXPECT_EQ(beside_loss_of(0.01, outage_between(400, 640)).outage_seconds, 240);
  EXPECT_EQ(beside_loss_of(0.5, outage_between(400, 404)).incidents.size(), 1)
      << "such loss takes four in a row by chance";
}

TEST(SlaReport, NorDoesItHideOneOfSevenSamplesInThreeMinutes) {
  const results::Episode loss{.start = 200, .end = 480, .sent = 56'000, .lost = 1700, .loss_share = 0.03};
  results::Episode thin = outage_between(240, 421);
  thin.sent = thin.lost = 7;
  EXPECT_EQ(
      report_with_incidents(request_for("Blue"), {troubled("north", loss), troubled("south", thin)}).outage_seconds,
      181);
}

TEST(SlaReport, AnOutageThatTwoTapsOfOneCircuitSawIsOne) {
  results::Answer answer{{good_row("north-h2"), good_row("north-h3")}};
  for (results::Row& row : answer.rows) {
    row.availability = {.available = 900, .unavailable = 100, .outages = 1};
    row.episodes = {outage_between(100, 200)};
  }
  EXPECT_THAT(report_json(report_of(answer)),
              HasSubstr(R"("unavailable_seconds":100,"suspect_seconds":0,"outages":1)"));
  answer.rows[1].episodes = {outage_between(600, 700)};
  EXPECT_THAT(report_json(report_of(answer)),
              HasSubstr(R"("unavailable_seconds":200,"suspect_seconds":0,"outages":2)"));
}

TEST(SlaReport, ItIsOneWhicheverTapSawItInTwoParts) {
  for (const size_t torn : {0, 1}) {
    results::Answer answer{{good_row("north-h2"), good_row("north-h3")}};
    answer.rows[torn].availability = {.available = 920, .unavailable = 80, .outages = 2};
    answer.rows[torn].episodes = {outage_between(100, 140), outage_between(160, 200)};
    answer.rows[1 - torn].availability = {.available = 900, .unavailable = 100, .outages = 1};
    answer.rows[1 - torn].episodes = {outage_between(100, 200)};
    EXPECT_THAT(report_json(report_of(answer)),
                HasSubstr(R"("unavailable_seconds":100,"suspect_seconds":0,"outages":1)"));
  }
}

TEST(SlaReport, ASmallFastPartDoesNotExcuseALargeSlowOne) {
  results::Answer answer{{good_row("north-h2"), good_row("north-h3")}};
  answer.rows[0].delay->p50 = answer.rows[0].delay->p99 = 80'000;
  EXPECT_EQ(report_of(answer).lines.back().delay, Outcome::breached);
}

TEST(SlaReport, TimeThatIsYetToComeExcusesNoDeadProbe) {
  results::Row blind = path_row(0, "ops-h1");
  blind.delivered = 0;
  blind.active_seconds = blind.blind_seconds = 1000;
  blind.unknown_because = {{Reason::retired, "ops-h1"}};
  ReportRequest request = request_for("Blue");
  request.query.end = 1'000'000;
  request.now = 1000;
  EXPECT_EQ(make_report(request, {{{blue_row(), blind}}}).total.value().outcome, Outcome::inconclusive);
}

TEST(SlaReport, APathWhoseNetworkFileIsGoneIsNotHeldToAnothersThresholds) {
  results::Row gone = blue_row();
  gone.src_site = "gone";
  ReportRequest request = request_for("Blue");
  request.history.front().since = 5000;
  const SlaReport report = make_report(request, {{{blue_row(), gone}}});
  EXPECT_EQ(report.total.value().outcome, Outcome::inconclusive);
  EXPECT_THAT(report.unavailable, testing::ElementsAre(HasSubstr("no longer kept")));
  EXPECT_EQ(make_report(request, {{{blue_row()}}}).total.value().outcome, Outcome::met);
}

TEST(SlaReport, AWatchHasTheFlowsThatItHadAtTheTime) {
  ReportRequest request = request_for("Blue");
  const std::string text = request.history.back().network->text;
  request.history.clear();
  for (const auto& [since, port] : {std::pair(0, 1), {200, 1}, {430, 2}, {5000, 3}}) {
    const std::string watch = fmt::format("\nwatch = [{{name = 'w', dst_port = {}}}]", port);
    request.history.push_back({since, or_throw(config::parse_network(text + watch, "test"))});
  }
  const auto parts = [&](Second unit) {
    std::vector<std::array<Second, 3>> found;
    for (const results::Query& query : rows_for(request, "w", unit))
      found.push_back({query.start, query.end, query.flows.at(0).dst_port.value().first});
    return found;
  };
  EXPECT_EQ(parts(1), (std::vector<std::array<Second, 3>>{{0, 430, 1}, {430, 1000, 2}}));
  EXPECT_EQ(parts(60), (std::vector<std::array<Second, 3>>{{0, 420, 1}, {420, 480, 1}, {420, 480, 2}, {480, 1000, 2}}));
}

TEST(SlaReport, AWindowAtOneSiteTakesEndToEndFromASiteWhoseEdgeNamesNoCarrier) {
  const auto network = or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16"}, {name = "south", prefixes = "10.1.0.0/16"},
        {name = "west", prefixes = "10.3.0.0/16"}]
probe = [{name = "ne", site = "north", position = "edge"}, {name = "n", site = "north", position = "handoff", carrier = "Blue"},
         {name = "sb", site = "south", position = "handoff", carrier = "Blue"},
         {name = "sr", site = "south", position = "handoff", carrier = "Red"}]
)",
                                                      "test"));
  const ReportRequest request{
      {.end = 1000, .segment = results::Segment::end_to_end}, {}, {{0, network}}, {{100, 200, "Blue", "south"}}};
  const auto left_out_to = [&](const std::string& site) {
    return excluded_seconds(rows_for(request).exclusions, {.src_site = "north", .dst_site = site, .from = "ne"}).size();
  };
  EXPECT_EQ(left_out_to("south"), 100);
  EXPECT_EQ(left_out_to("west"), 0);
}

config::NetworkPtr two_sites(std::string_view north, std::string_view ops, std::string_view rest = "") {
  return or_throw(config::parse_network(
      fmt::format(R"(site = [{{name = "north", prefixes = "10.2.0.0/16"}}, {{name = "ops", prefixes = "10.1.0.0/16"}}]
probe = [{{name = "north-h1", site = "north", {}}}, {{name = "ops-h1", site = "ops", {}}}]
{})",
                  north, ops, rest),
      "test"));
}

constexpr std::string_view on_blue = "position = 'handoff', carrier = 'Blue'";
constexpr std::string_view watched =
    "watch = [{name = 'w', dst_port = 1}]\nsla = [{watch = 'w', max_loss_percent = 1}]";

TEST(SlaReport, AWindowTakesThePathFromAnEdgeIntoASiteThatOnlyItsCarrierServes) {
  const ReportRequest request{{.end = 1000, .segment = results::Segment::wan},
                              {},
                              {{0, two_sites("position = 'edge'", on_blue)}},
                              {{100, 200, "Blue"}}};
  EXPECT_EQ(excluded_seconds(rows_for(request).exclusions, path_row(0)).size(), 100);
}

TEST(SlaReport, ACircuitKeepsItsThresholdsWhenItsFarEndChangesCarrier) {
  ReportRequest request = request_for("Blue");
  request.history = {
      {0, two_sites(on_blue, on_blue, "sla = [{carrier = 'Blue', max_loss_percent = 1}]")},
      {5000, two_sites(on_blue, "position = 'handoff', carrier = 'Red'", "sla = [{max_loss_percent = 5}]")}};
  EXPECT_EQ(make_report(request, {{{blue_row()}}}).lines.at(0).thresholds.max_loss_percent, 1);
}

TEST(SlaReport, AWatchTakesItsPathsBlindTimeThoughOtherPacketsCrossedAnotherCarrier) {
  ReportRequest request = request_for("Blue");
  request.history = {{0, two_sites(on_blue, on_blue, watched)}};
  results::Row path = blue_row();
  path.other_carriers = {"Red"};
  path.blind_seconds = 500;
  results::Row watch = blue_row();
  watch.active_seconds = 0;
  EXPECT_DOUBLE_EQ(make_report(request, {{{path}}, {{"w", {{watch}}}}}).lines.at(0).coverage_percent, 50);
}

TEST(SlaReport, AWatchOnASharedPathIsHeldToTheFarCarriersThresholdsToo) {
  ReportRequest request = request_for("Red");
  request.history = {
      {0, two_sites(
              on_blue, "position = 'handoff', carrier = 'Red'",
              "watch = [{name = 'w', dst_port = 1}]\nsla = [{watch = 'w', carrier = 'Red', max_loss_percent = 1}]")}};
  results::Row shared = blue_row();
  shared.other_carriers = {"Red"};
  shared.lost = 5000;
  results::Row own = good_row("ops-h1");
  own.carrier = "Red";
  const results::Answer rows{{shared, own}};
  EXPECT_EQ(make_report(request, {rows, {{"w", rows}}}).total.value().outcome, Outcome::inconclusive);
}

TEST(SlaReport, AWatchWhoseRowsAreWithheldDoesNotClearItsCarrier) {
  ReportRequest request = request_for("Blue");
  request.history = {{0, two_sites(on_blue, on_blue, watched)}};
  const SlaReport report = make_report(
      request,
      {{{blue_row()}}, {{"w", {.unavailable = {{"minutes have expired", results::Omission::Kind::expired}}}}}});
  EXPECT_EQ(report.lines.size(), 2);
  EXPECT_EQ(report.total.value().outcome, Outcome::inconclusive);
}

TEST(SlaReport, APathIsTheCarriersByThePeriodAloneAndASharedOneDoesNotClearIt) {
  results::Row own = troubled("north", outage_between(200, 320));
  own.lost = 5000;
  results::Row crossing = own;
  crossing.other_carriers = {"Red"};
  const ReportRequest request = request_for("Blue");
  const auto report = [&](const results::Row& in_period) {
    return make_report(request, {.paths = {{in_period, troubled("south", {})}},
                                 .incidents = group_incidents({&crossing, 1}, request.history)});
  };
  EXPECT_EQ(report(own).outage_seconds, 120);
  EXPECT_THAT(report_json(report(own)), Not(HasSubstr("Red")));
  EXPECT_EQ(report(crossing).outage_seconds, 0);
  EXPECT_EQ(report(crossing).most_outage_seconds, 120);
  EXPECT_EQ(report(crossing).total.value().outcome, Outcome::inconclusive);
}

TEST(SlaReport, TapsThatSampleDifferentlyShowNoTunnelByChance) {
  const auto unseen = [](uint64_t sampled) {
    results::Row wan = blue_row();
    wan.one_in = 16;
    wan.delivered = sampled;
    return make_report(request_for("Blue"), {{{untimed_egress("north-e1"), wan}}}).lines.at(0).sum.unseen;
  };
  EXPECT_EQ(unseen(3000), 0);
  EXPECT_EQ(unseen(2000), 18'000);
}

TEST(SlaReport, NothingIsFinalWhileRowsAreOutOfReachOrHaveExpired) {
  using enum results::Omission::Kind;
  ReportRequest request = request_for("Blue");
  request.history = {{0, two_sites(on_blue, on_blue, watched)}};
  for (const auto kind : {unreachable, cut_off, expired, lost}) {
    const SlaReport report =
        make_report(request, {{.rows = {blue_row()}, .unavailable = {{"some", kind}}}, {{"w", {{blue_row()}}}}});
    EXPECT_EQ(report.total.value().provisional, kind != lost);
    ASSERT_EQ(report.lines.size(), 2);
    for (const ReportLine& line : report.lines) EXPECT_EQ(line.provisional, kind != lost);
    EXPECT_EQ(report.lines.back().outcome, Outcome::inconclusive);
  }
}

TEST(SlaReport, AWatchAddsNothingToItsCarriersTotal) {
  ReportRequest request = request_for("Blue");
  std::string text = request.history.back().network->text + "\nwatch = [{name = 'w', dst_port = 1}]";
  text.replace(text.find("sla = ["), 7, "sla = [{watch = 'w', max_loss_percent = 1}, ");
  request.history = {{0, or_throw(config::parse_network(text, "test"))}};
  const results::Answer tunnelled{{untimed_egress("north-e1")}};
  const SlaReport report = make_report(request, {tunnelled, {{"w", tunnelled}}});
  EXPECT_EQ(report.lines.size(), 2);
  EXPECT_EQ(report.total.value().sum.unseen, 50'000);
}

TEST(SlaReport, AWatchIsNoMoreFinalThanThePathThatGaveItsTime) {
  ReportRequest request = request_for("Blue");
  request.history = {{0, two_sites(on_blue, on_blue, watched)}};
  results::Row watch = blue_row();
  watch.state = results::State::final;
  const auto line_beside = [&](std::vector<results::Row> paths) {
    const ReportLine line = make_report(request, {{std::move(paths)}, {{"w", {{watch}}}}}).lines.back();
    return std::pair(line.provisional, line.outcome);
  };
  results::Row path = watch;
  EXPECT_EQ(line_beside({path}), std::pair(false, Outcome::met));
  path.state = results::State::provisional;
  EXPECT_EQ(line_beside({path}), std::pair(true, Outcome::met));
  path.waiting_for = {"ops-h1"};
  EXPECT_EQ(line_beside({path}), std::pair(true, Outcome::inconclusive));
  request.now = request.query.end;
  EXPECT_EQ(line_beside({}), std::pair(true, Outcome::inconclusive));
}

TEST(SlaReport, TimeInDoubtIsInTheRangesAlone) {
  results::Row counted = blue_row();
  counted.one_in = 1;
  counted.delivered = 990;
  counted.lost = 10;
  counted.availability = {.available = 900};
  results::Row doubtful = counted;
  doubtful.is_in_doubt = true;
  doubtful.other_carriers = {"Red"};
  doubtful.delivered = 1000;
  doubtful.lost = 250;
  doubtful.availability = {.available = 60, .unavailable = 100};
  doubtful.episodes = {outage_between(100, 200)};
  const SlaReport report = make_report(request_for("Blue"), {{{doubtful, counted}}});
  ASSERT_EQ(report.lines.size(), 1);
  for (const ReportLine& line : {report.lines[0], report.total.value()}) {
    EXPECT_EQ(line.loss_percent, 1);
    EXPECT_DOUBLE_EQ(line.loss_range_percent.value().low, 0.5);
    EXPECT_DOUBLE_EQ(line.loss_range_percent.value().high, 20.8);
    EXPECT_EQ(line.availability_range_percent, (Bounds{90, 100}));
    EXPECT_EQ(line.outcome, Outcome::inconclusive);
  }
  EXPECT_EQ(std::pair(report.outage_seconds, report.most_outage_seconds), (std::pair<Second, Second>(0, 100)));
}

TEST(SlaReport, TheMinuteOrHourAtAWindowsEndIsInDoubtOnceItCannotBeSplit) {
  using Parts = std::vector<std::tuple<Second, Second, bool>>;
  const auto parts_of = [](Second start, Second end) {
    std::vector<results::Exclusion> exclusions{{start, end}};
    const results::Expiry expired{SlotRange{0, 9000}, SlotRange{0, 3600}};
    fit_to_kept_rows(exclusions, expired);
    EXPECT_FALSE(fit_to_kept_rows(exclusions, expired));
    Parts parts;
    for (const results::Exclusion& one : exclusions) parts.emplace_back(one.start, one.end, one.is_in_doubt);
    return parts;
  };
  EXPECT_EQ(parts_of(605, 7805), (Parts{{0, 3600, true}, {3600, 7800, false}, {7800, 7860, true}}));
  EXPECT_EQ(parts_of(600, 1200), (Parts{{0, 3600, true}}));
  EXPECT_EQ(parts_of(18'005, 18'605), (Parts{{18'005, 18'605, false}}));
}

TEST(SlaReport, ATotalIsProvisionalWhileAnySecondOfItsPeriodMayBeUnfinished) {
  ReportInput input{{{blue_row()}}};
  EXPECT_FALSE(make_report(request_for("Blue"), input).total.value().provisional);
  input.has_unfinished_seconds = true;
  EXPECT_TRUE(make_report(request_for("Blue"), input).total.value().provisional);
}

TEST(SlaReport, ItsOutageMinutesNeedNoIncident) {
  const ReportInput input{
      .paths = {{troubled("north", outage_between(100, 103)), troubled("south", outage_between(102, 106))}},
      .incidents_unavailable = {{"no time"}}};
  EXPECT_THAT(report_json(make_report(request_for("Blue"), input)),
              HasSubstr(R"("outage_minutes":0.1,"outage_high_minutes":0.1)"));
}

TEST(SlaReport, ACircuitThatTrafficHasLeftMayHaveBeenDown) {
  results::Row row = blue_row();
  row.availability = {.available = 40, .unknown = 30};
  const SlaReport report = make_report(request_for("Blue"), {{{row}}});
  EXPECT_EQ(report.lines.at(0).availability_percent, std::nullopt);
  EXPECT_EQ(report.most_outage_seconds, 30);
  EXPECT_THAT(report_html(report), HasSubstr("57.142% to 100.000%"));
}

TEST(SlaReport, SoMayOneInSuspectTimeThatAnEarlierReleaseDidNotDate) {
  results::Row row = blue_row();
  row.availability = {.available = 40, .suspect = 30};
  row.episodes = {{.trouble = Trouble::outage, .start = 100, .end = 110, .suspected = true}};
  EXPECT_EQ(make_report(request_for("Blue"), {{{row}}}).most_outage_seconds, 30);
}

TEST(SlaReport, LostDatagramsBreachNoLimitThatTheirFragmentsMayMeet) {
  const ReportLine line = line_of([](auto& row) {
    row.one_in = 1, row.delivered = 4855, row.lost = 145;
    row.extras = {.fragments = 25'000, .lost_fragments = 725};
  });
  EXPECT_DOUBLE_EQ(line.loss_range_percent.value().low, 2.9 / 6);
  EXPECT_EQ(line.loss, Outcome::inconclusive);
}

TEST(SlaReport, ASecondWithNoClockBoundHidesNoBreachOfDelay) {
  const auto outcome = [](int seconds_with_no_bound, int64_t delay_us) {
    results::Labels labels;
    results::Figures sum;
    results::Label label{.segment = results::Segment::wan, .from = labels.number_of("north-h1")};
    sum.start_roll_up(labels.intern(label));
    for (int second = 0; second < 1000; ++second) {
      results::Figures part{.terms = sum.terms, .delivered = 10};
      part.terms.one_in = 1;
      part.terms.loss_wait_ms = 500;
      part.terms.unbounded = second < seconds_with_no_bound;
      part.delay.assign_list(std::vector<int64_t>(10, delay_us));
      sum.add(part, second, labels);
      sum.add_time(part, second, labels);
    }
    sum.settle(results::RowKind::path);
    return line_of([&](auto& row) { results::fill_numbers(row, sum); }).delay;
  };
  EXPECT_EQ(outcome(1, 80'000), Outcome::breached);
  EXPECT_EQ(outcome(1, 10'000), Outcome::met);
  EXPECT_EQ(outcome(11, 10'000), Outcome::inconclusive);
  EXPECT_EQ(outcome(995, 80'000), Outcome::inconclusive);
}

}  // namespace
}  // namespace sojourn::reports
