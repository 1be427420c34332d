#include "api/routes.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>
#include <boost/json.hpp>

#include "api/client.h"
#include "api/fake_service_test.h"
#include "cluster/wan_spared.h"
#include "fakes/world.h"

namespace sojourn::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

Request request_of(const std::string& target) {
  std::vector<std::string> parts;
  boost::split(parts, target, boost::is_any_of("?&"));
  Request request{.path = parts[0]};
  for (const std::string& part : std::span(parts).subspan(1)) {
    request.parameters.emplace_back(part.substr(0, part.find('=')), part.substr(part.find('=') + 1));
  }
  return request;
}

struct Rig {
  explicit Rig(uint64_t seed = 1) : world(seed) {}

  /// The answer goes to `done` unless the returned sink has been dropped.
  std::shared_ptr<Reply::Sink> send(const std::string& target, Reply::Sink done, uint8_t peer = 0) {
    auto sink = std::make_shared<Reply::Sink>(std::move(done));
    routes.handle(request_of(target), Reply(sink, {}, Address{peer}));
    return sink;
  }

  Response get(const std::string& target) {
    std::optional<Response> response;
    const auto sink = send(target, [&](Response given) { response = std::move(given); });
    EXPECT_TRUE(world.run_until([&] { return response.has_value(); }, 60s));
    return response.value();
  }

  Page page(const std::string& target) { return or_throw(parse_page(*get(target).body)); }

  fakes::World world;
  fakes::Host& host = world.boot({Role::collector, "c1"});
  FakeService service{host};
  bool has_room = true;
  Routes routes{host, host, service, [this] { return has_room; }};
};

TEST(Routes, RecountTheRowsForFiveMinutesAfterACollectorHasGone) {
  Rig rig;
  rig.service.state.now = 1005s;
  rig.service.state.collectors = {{.name = "c1", .reachable = true}, {.name = "c2", .reachable = true}};
  rig.service.answer = {{path_row(705)}};
  rig.service.answer.rows.front().lost = 10;
  const auto recounts_after = [&](Nanos wait) {
    for (const Nanos each : {wait, Nanos(2s), Nanos(2s)}) {
      std::ignore = rig.world.run_until([] { return false; }, each);
      std::ignore = rig.get("/metrics");
    }
    return rig.get("/metrics").body->find("sojourn_cluster_recounted_breach{") != std::string::npos;
  };
  EXPECT_TRUE(recounts_after(1s)) << "its own last run may have been cut short";
  rig.service.queries.clear();
  EXPECT_FALSE(recounts_after(300s));
  EXPECT_THAT(rig.service.queries, testing::IsEmpty());
  rig.service.state.collectors.back().reachable = false;
  EXPECT_TRUE(recounts_after(10s));
  EXPECT_FALSE(recounts_after(300s));
}

/// A host leaves the watch in the middle of the minute in which it loses packets.
boost::json::value report_on_a_changed_watch(uint64_t lost, bool has_seconds) {
  Rig rig;
  for (const auto& [since, hosts] : {std::pair(0, "10.2.0.0/24"), {270, "10.2.0.1/32"}}) {
    std::string text = test_network()->text;
    text.replace(
        text.find("watch = ["), std::string::npos,
        fmt::format("watch = [{{name = 'w', src = '{}'}}]\nsla = [{{watch = 'w', max_loss_percent = 1}}]", hosts));
    rig.service.versions.push_back({since, or_throw(config::parse_network(text, "test"))});
  }
  rig.service.answer_to = [&](const results::Query& query) {
    results::Answer answer;
    if (!has_seconds && (query.start % 60 != 0 || query.end % 60 != 0)) {
      answer.expired.seconds = SlotRange{0, 300};
      return answer;
    }
    const bool has_the_host = query.flows.empty() || query.flows.front().matches({.src = *parse_address("10.2.0.9")});
    results::Row& row = answer.rows.emplace_back(path_row(query.start));
    row.delivered = 10 * (query.end - query.start);
    row.lost = has_the_host && query.end > 240 ? lost : 0;
    return answer;
  };
  return boost::json::parse(*rig.get("/api/v1/report?start=0&end=300&src_site=north").body);
}

TEST(Routes, ReportAChangedWatchAlikeBeforeAndAfterItsSecondsExpire) {
  EXPECT_EQ(report_on_a_changed_watch(100, true), report_on_a_changed_watch(100, false));
}

TEST(Routes, ReportNoWatchAsMetIfAHostThatLeftItLostPacketsInAMinuteWhoseSecondsAreGone) {
  for (const uint64_t lost : {0, 100}) {
    const auto report = report_on_a_changed_watch(lost, false);
    const boost::json::value& line = report.at("lines").as_array().back();
    EXPECT_EQ(line.at("watch"), "w");
    EXPECT_EQ(line.at("outcome"), lost > 0 ? "inconclusive" : "met");
    EXPECT_EQ(line.at("sent"), 3000 + lost);
  }
}

TEST(Routes, ReadAnotherCarriersPathInFullIfOnlyItsWatchCrossedTheReportsCarrier) {
  for (const bool crosses : {false, true}) {
    Rig rig;
    std::string text = test_network()->text;
    text.replace(text.find("sla = ["), std::string::npos,
                 "sla = [{watch = 'telecommand', min_availability_percent = 99}]");
    rig.service.use(or_throw(config::parse_network(text, "test")));
    rig.service.answer_to = [&](const results::Query& query) {
      results::Row row = path_row(600, "north-h2");
      row.carrier = "Red";
      if (query.pools && crosses) row.other_carriers = {"Blue"};
      if (!query.pools && query.focus != "Blue") row.availability = {.available = 300};
      return results::Answer{{row}};
    };
    const auto report = boost::json::parse(*rig.get("/api/v1/report?start=600&end=900&carrier=Blue").body);
    EXPECT_EQ(report.at("total").at("availability_outcome"), "no_threshold");
    EXPECT_EQ(rig.service.queries.back().focus, crosses ? "" : "Blue");
  }
}

TEST(Routes, ReportNoBreachOfADeadPathWhoseWayCannotBeRead) {
  for (const bool can_be_read : {true, false}) {
    Rig rig;
    results::Row dead = path_row(600, "ops-h1");
    dead.carrier = "Blue";
    dead.lost = std::exchange(dead.delivered, 0) * 100;
    rig.service.answer_to = [&](const results::Query& query) {
      if (query.start == 600 || can_be_read) return results::Answer{{dead}};
      return results::Answer{
          .unavailable = {{"ops <-> north: no collector in reach can answer", results::Omission::Kind::unreachable}}};
    };
    const auto report = boost::json::parse(*rig.get("/api/v1/report?start=600&end=900&src_site=ops").body);
    EXPECT_EQ(report.at("lines").at(0).at("outcome"), can_be_read ? "breached" : "inconclusive");
  }
}

TEST(Routes, CountAnOutageThatTheyTakeOverOnTheCarriersThatItsPathCrossedBefore) {
  for (const std::string far : {"north-h1", "north-h2"}) {
    Rig rig;
    results::Row before = path_row(0, "ops-h1");
    before.carrier = "Blue";
    before.to = {far};
    if (far == "north-h2") before.other_carriers = {"Red"};
    rig.service.answer = {{before}};
    for (Second time = 900; time < 903; ++time) {
      match::Entry entry{.from = "ops-h1", .path = {.counts = {.lost = 10}}, .circumstances = {{}}};
      entry.carrier = "Blue";
      const match::Verdict verdict{time, "ops", "north", 0, {}, {{.settled = true, .entries = {entry}}}};
      rig.service.events.on_own_commit({std::make_shared<match::Verdict>(verdict)});
      rig.world.run_for(1ms);
    }
    rig.world.run_for(1s);
    EXPECT_EQ(rig.service.queries.size(), 1);
    EXPECT_THAT(
        *rig.get("/metrics").body,
        HasSubstr(fmt::format(R"(lost_packets_total{{src_site="ops",dst_site="north",segment="wan",carrier="{}"}} 30)",
                              far == "north-h2" ? "Blue + Red" : "Blue")));
  }
}

TEST(Routes, AScrapeAsksForNoStepSinceThatClosesIdleTime) {
  Rig rig;
  rig.service.state.now = 1005s;
  rig.service.answer = {{path_row(705)}};
  rig.service.answer.rows.front().other_carriers = {"Red"};
  std::ignore = rig.get("/metrics");
  std::ignore = rig.world.run_until([] { return false; }, 2s);
  EXPECT_GT(rig.service.queries.size(), 5);
  EXPECT_THAT(rig.service.queries, testing::Each(testing::Field(&results::Query::step, 0)));
}

TEST(Routes, RecountEndToEndThoughAnotherPathIsSilent) {
  Rig rig;
  rig.service.state.now = 1005s;
  results::Row row = path_row(705);
  row.segment = results::Segment::end_to_end;
  row.lost = 10;
  rig.service.answer = {.rows = {row},
                        .unavailable = {{"some seconds of ops > north", results::Omission::Kind::awaited}}};
  rig.service.answer.silences[{config::id_of("ops"), config::id_of("north")}].awaited = SlotRange{800, 810};
  std::ignore = rig.get("/metrics");
  std::ignore = rig.world.run_until([] { return false; }, 2s);
  EXPECT_THAT(*rig.get("/metrics").body, HasSubstr(R"(recounted_breach{kind="loss",watch="",src_site="north")"));
}

TEST(Routes, CallNoIncidentOverWhileTheSecondsAfterItAreNotFinal) {
  const auto is_ongoing = [](std::optional<Second> oldest, const std::vector<cluster::Holdup>& holdups,
                             std::optional<Second> ops_handoff_reached = 1900) {
    Rig rig;
    rig.service.state.probes = {{.name = "north-h1", .site = "north", .reported_through = first_slot_of(1900)}};
    if (ops_handoff_reached) {
      rig.service.state.probes.push_back(
          {.name = "ops-h1", .site = "ops", .reported_through = first_slot_of(*ops_handoff_reached)});
    }
    rig.service.state.oldest_unfinished = oldest;
    rig.service.state.holdups = holdups;
    std::string text = test_network()->text;
    text.insert(text.find(R"({name = "ops-h1")"), R"({name = "ops-e1", site = "ops", position = "edge"}, )");
    rig.service.use(or_throw(config::parse_network(text, "test")));
    rig.service.answer = {{path_row(0)}};
    rig.service.answer.rows[0].episodes = {{results::Trouble::outage, 1200, 1320, 1320, 240, 240}};
    return rig.get("/api/v1/incidents?start=0&end=1900&flows=0").body->find(R"("ongoing":true)") != std::string::npos;
  };
  EXPECT_TRUE(is_ongoing(1320, {}));
  EXPECT_TRUE(is_ongoing(900, {{"ops", "south", 900}, {"ops", "north", 1320}}));
  EXPECT_FALSE(is_ongoing(1320, {{"ops", "south", 1320}}));
  EXPECT_FALSE(is_ongoing(1500, {{"ops", "north", 1500}}));
  EXPECT_FALSE(is_ongoing(1320, {{"ops", "north", 1320, {"ops-e1"}, cluster::wan_is_spared}}));
  EXPECT_TRUE(is_ongoing(1320, {{"ops", "north", 1320, {"ops-e1"}, cluster::wan_is_spared}}, 1324));
  EXPECT_TRUE(is_ongoing(1320, {{"ops", "north", 1320, {"ops-e1"}, cluster::wan_is_spared}}, std::nullopt));
  EXPECT_TRUE(is_ongoing(1320, {{"ops", "north", 1320, {"ops-e1"}, "records are late"}}));
  EXPECT_FALSE(is_ongoing(std::nullopt, {}));
}

TEST(Routes, CallAnIncidentOfWanOverOnceTheOutermostProbesHaveReported) {
  const auto is_ongoing = [](const std::string& awaited, Second edge_reached, bool is_red_retired) {
    Rig rig;
    rig.service.use(or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16"}, {name = "ops", prefixes = "10.1.0.0/16"}]
probe = [{name = "north-e1", site = "north", position = "edge"}, {name = "ops-e1", site = "ops", position = "edge"},
         {name = "north-h1", site = "north", position = "handoff"},
         {name = "north-h2", site = "north", position = "handoff"}])",
                                                   "test")));
    rig.service.state.probes = {{.name = "north-e1", .site = "north", .reported_through = first_slot_of(1320)},
                                {.name = "north-h1", .site = "north", .reported_through = first_slot_of(1900)},
                                {.name = "north-h2", .site = "north", .retired = is_red_retired},
                                {.name = "ops-e1", .site = "ops", .reported_through = first_slot_of(edge_reached)}};
    rig.service.state.oldest_unfinished = 1320;
    rig.service.state.holdups = {{"ops", "north", 1320, {awaited}, cluster::wan_is_spared}};
    rig.service.answer = {{path_row(0)}};
    rig.service.answer.rows[0].episodes = {{results::Trouble::outage, 1200, 1320, 1320, 240, 240}};
    return rig.get("/api/v1/incidents?start=0&end=1900&flows=0").body->find(R"("ongoing":true)") != std::string::npos;
  };
  EXPECT_FALSE(is_ongoing("north-e1", 1900, true));
  EXPECT_TRUE(is_ongoing("north-e1", 1900, false));
  EXPECT_TRUE(is_ongoing("north-e1", 1324, true));
  EXPECT_TRUE(is_ongoing("ops-e1", 1900, true));
}

TEST(Routes, TellAnOutagesCarrierByItsHourOnceItsMinutesHaveExpired) {
  Rig rig;
  results::Row own = path_row(0);
  own.carrier = "Blue";
  own.episodes = {{results::Trouble::outage, 1200, 1320, 1320, 240, 240}};
  results::Row crossing = own;
  crossing.other_carriers = {"Red"};
  rig.service.answer = {{crossing}};
  std::string body;
  const auto sink = rig.send("/api/v1/incidents?start=0&end=1900&carrier=Blue&flows=0&unjudged=0",
                             [&](const Response& response) { body = *response.body; });
  results::Answer expired{
      .unavailable = {{"minutes past their retention have expired", results::Omission::Kind::expired}}};
  expired.expired.minutes = SlotRange{0, 3600};
  for (size_t asked = 1; const results::Answer& answer : {expired, results::Answer{{own}}}) {
    ++asked;
    ASSERT_TRUE(rig.world.run_until([&] { return rig.service.queries.size() == asked; }, 1s));
    rig.service.answer = answer;
  }
  ASSERT_TRUE(rig.world.run_until([&] { return !body.empty(); }, 1s));
  EXPECT_THAT(body, testing::AllOf(HasSubstr("Outage from north to ops, on Blue"), HasSubstr(R"("unavailable":[])")));
  EXPECT_EQ(rig.service.queries.back().end, 3600);
}

TEST(Routes, RankWhatADeadProbeHoldsUpByItsFinalParts) {
  Rig rig;
  rig.service.state.oldest_unfinished = 900;
  rig.service.answer = {
      .unavailable = {{"some provisional rows of north <-> ops", results::Omission::Kind::provisional}}};
  std::string body;
  const auto sink = rig.send("/api/v1/paths?start=400&end=1000&step=all&order=loss",
                             [&](const Response& response) { body = *response.body; });
  // Each query is answered with what the service holds when its latency is over.
  for (const auto& [asked, time, lost] : {std::tuple(2U, 950, 3), {3U, 400, 8}}) {
    ASSERT_TRUE(rig.world.run_until([&, asked = asked] { return rig.service.queries.size() == asked; }, 1s));
    rig.service.answer = {{path_row(time), path_row(time, "north-h" + std::to_string(asked))}};
    rig.service.answer.rows.front().lost = lost;
  }
  ASSERT_TRUE(rig.world.run_until([&] { return !body.empty(); }, 1s));
  const Page page = or_throw(parse_page(body));
  ASSERT_EQ(page.rows.size(), 3);
  EXPECT_EQ(std::pair(page.rows[0].time, page.rows[0].lost), std::pair(Second{400}, uint64_t{8}));
  EXPECT_EQ(page.unavailable.size(), 1);
  EXPECT_EQ(std::pair(rig.service.queries[1].start, rig.service.queries[2].end), std::pair(Second{900}, Second{900}));
  EXPECT_EQ(rig.service.queries[1].state, results::State::final);
  EXPECT_EQ(rig.service.queries[2].state, std::nullopt);
}

TEST(Routes, RankByPartsOnlyTheLanesThatWait) {
  Rig rig;
  rig.service.state.oldest_unfinished = 900;
  rig.service.state.holdups = {{"north", "ops", 900}};
  rig.service.answer = {
      .unavailable = {{"some provisional rows of north <-> ops", results::Omission::Kind::provisional}}};
  const auto sink = rig.send("/api/v1/flows?start=400&end=1000&step=all&order=loss", [](const Response&) {});
  ASSERT_TRUE(rig.world.run_until([&] { return rig.service.queries.size() == 3; }, 1s));
  const results::SitePair out{config::id_of("north"), config::id_of("ops")};
  for (const size_t part : {1, 2}) {
    EXPECT_THAT(rig.service.queries[part].directions,
                testing::Optional(testing::UnorderedElementsAre(out, results::SitePair{out.second, out.first})));
  }
}

constexpr std::array long_routes{
    "incidents?", "matrix?", "report?", "report?carrier=Blue&", "flows?step=all&order=loss&", "paths?step=all&"};

std::string next_of(const Response& response) {
  return boost::json::parse(*response.body).at("next").as_string().c_str();
}

TEST(Routes, ShowTheProgressOfALongQueryAndGiveItsWholeAnswerInTheEnd) {
  for (const char* route : long_routes) {
    const std::string target = fmt::format("/api/v1/{}start=0&end=999", route);
    Rig quick;
    Rig rig;
    quick.service.answer = rig.service.answer = {{path_row(0)}};
    const Response expected = quick.get(target);
    rig.service.latency = 100s;
    Response response = rig.get(target + "&wait=20");
    std::vector<double> shares;
    for (; response.status == 202; response = rig.get(target + "&wait=20&cursor=" + next_of(response))) {
      shares.push_back(boost::json::parse(*response.body).at("progress").to_number<double>());
      rig.service.last_progress->share = 0.5;
      rig.world.run_for(25s);
    }
    EXPECT_EQ(*response.body, *expected.body) << route;
    EXPECT_EQ(rig.service.queries.size(), quick.service.queries.size()) << route;
    EXPECT_TRUE(std::ranges::is_sorted(shares) && shares.at(0) == 0 && shares.back() > 0) << route;
  }
}

TEST(Routes, LeadAReaderWhoGaveNoWaitOnToTheWholeAnswer) {
  Rig rig;
  rig.service.answer = {{path_row(0)}};
  rig.service.latency = 70s;
  const Response ranking = rig.get("/api/v1/paths?start=0&end=999&order=loss");
  ASSERT_EQ(std::pair(ranking.status, ranking.headers.at(0).first), std::pair(307U, std::string("Location")));
  EXPECT_EQ(rig.page("/api/v1/paths" + ranking.headers[0].second).rows.size(), 1);

  const Page empty = rig.page("/api/v1/paths?start=0&end=999");
  EXPECT_TRUE(empty.rows.empty() && empty.unavailable.empty());
  EXPECT_EQ(rig.page("/api/v1/paths?start=0&end=999&cursor=" + empty.next.value()).rows.size(), 1);
}

TEST(Routes, BeginAPageAgainForACursorOfAnotherCollectorOrQuestion) {
  Rig rig;
  rig.service.answer = {.next = results::cursor_at({.time = 500})};
  const std::string target = "/api/v1/paths?start=0&end=1000&wait=1&cursor=";
  const Page first = rig.page(target);
  EXPECT_EQ(first.progress, 0.5);
  rig.service.latency = 10s;
  const std::string cursor = next_of(rig.get(target + first.next.value()));
  std::ignore = rig.get(target + cursor + "&src_site=ops");
  EXPECT_EQ(rig.service.queries.back().src_site, "ops");
  Rig other;
  EXPECT_EQ(other.get(target + cursor).status, 200);
  EXPECT_EQ(other.service.queries.at(0).cursor, rig.service.answer.next);
}

TEST(Routes, StopReadingOnceNobodyWaitsOrReturns) {
  for (const char* route : long_routes) {
    for (const bool has_a_cursor : {false, true}) {
      Rig rig;
      rig.service.latency = 40s;
      rig.service.answer = {.next = results::cursor_at({0, "north", "ops"})};
      const std::string target = fmt::format("/api/v1/{}start=0&end=999", route);
      auto sink = rig.send(target + (has_a_cursor ? "&wait=1" : ""), [](const Response&) {});
      rig.world.run_for(2s);
      const size_t asked = rig.service.queries.size();
      sink.reset();
      rig.world.run_for(2s);
      EXPECT_EQ(rig.service.last_progress->is_dropped, !has_a_cursor) << route;
      rig.world.run_for(37s);
      EXPECT_TRUE(rig.service.last_progress->is_dropped) << route;
      EXPECT_EQ(rig.service.queries.size(), asked) << route;
      rig.service.latency = 1ms;
      rig.service.answer = {};
      EXPECT_THAT(*rig.get(target).body, HasSubstr(R"("unavailable":[])")) << route;
    }
  }
}

TEST(Routes, LetAReportPassQueriesThatTakeMinutes) {
  Rig rig;
  rig.service.latency = 40s;
  const auto one = rig.send("/api/v1/flows?start=0&end=999&order=loss", [](const Response&) {});
  const auto other = rig.send("/api/v1/flows?start=0&end=999&order=delay", [](const Response&) {});
  rig.world.run_for(11s);
  rig.service.latency = 1ms;
  EXPECT_EQ(rig.get("/api/v1/report?start=0&end=999&wait=1").status, 200);
}

TEST(Routes, KnowNoIncidentsOfTimeThatAnOldReleaseRolledUp) {
  Rig rig;
  rig.service.answer = {{path_row(0)}};
  rig.service.answer.rows[0].availability = {.unrecorded = 60};
  EXPECT_THAT(*rig.get("/api/v1/incidents?start=0&end=60").body, HasSubstr("up to 0.3.0 rolled up"));
  EXPECT_THAT(*rig.get("/api/v1/report?carrier=Blue&start=0&end=60").body, HasSubstr(R"("outage_minutes":null)"));
}

TEST(Routes, GiveEveryReportItsIncidentsHoweverManyDiffer) {
  Rig rig;
  const auto report = [](int day) {
    return fmt::format("/api/v1/report?carrier=Blue&src_site=north&start={}&end={}", day * 86'400, day * 86'400 + 60);
  };
  for (int day = 0; day < 40; ++day) EXPECT_THAT(*rig.get(report(day)).body, HasSubstr(R"("outage_minutes":0)"));

  std::vector<std::shared_ptr<Reply::Sink>> readers;
  std::vector<std::string> bodies;
  readers.reserve(40);
  for (int day = 40; day < 80; ++day) {
    readers.push_back(rig.send(fmt::format("/api/v1/incidents?start={}&end={}", day * 86'400, day * 86'400 + 60),
                               [&](const Response& response) { bodies.push_back(*response.body); }));
  }
  ASSERT_TRUE(rig.world.run_until([&] { return bodies.size() == readers.size(); }, 60s));
  EXPECT_THAT(bodies, testing::Each(HasSubstr(R"("unavailable":[])")));
}

TEST(Routes, NameTheCauseOfEveryBadRequest) {
  Rig rig;
  const std::vector<std::pair<std::string, std::string>> cases{
      {"paths?strat=1", "unknown parameter \"strat\""},
      {"paths?dscp=1", "unknown parameter \"dscp\""},
      {"status?x=1", "takes none"},
      {"paths?start=noon", "start must be a number"},
      {"paths?start=", "start must be a number"},
      {"paths?end=nan", "end must be a number"},
      {"paths?start=5&end=4", "end (4) is before start (5)"},
      {"paths?start=5&start=6", "start is given twice"},
      {"paths?start=5&last=6", "either last"},
      {"report?wait=51", "wait must be a whole number from 1 to 50"},
      {"paths?step=0", "step must be"},
      {"paths?start=-9&step=all", "start must be 0 or later"},
      {"paths?limit=50001", "limit must be a whole number from 1 to 50000"},
      {"paths?segment=lan", "egress, wan, ingress, end_to_end"},
      {"paths?state=done", "provisional, final"},
      {"paths?cursor=abcd", "cursor must be"},
      {"paths?cursor=%", "cursor must be"},
      {"paths?src_site=nowhere", "no site named \"nowhere\""},
      {"stream?from=nobody", "no probe named \"nobody\""},
      {"flows?src=10.0.0.1/8", "write 10.0.0.0/8"},
      {"flows?proto=256", "proto must be"},
      {"flows?watch=none", "no watch named"},
      {"flows?watch=telecommand&dst_port=80", "contradict"},
      {"flows?dscp=\xff", "dscp must be"},
      {"report?format=pdf", "json, csv, html"},
  };
  for (const auto& [target, cause] : cases) {
    const Response response = rig.get("/api/v1/" + target);
    EXPECT_EQ(response.status, 400) << target;
    EXPECT_THAT(boost::json::parse(*response.body).at("error").as_string().c_str(), HasSubstr(cause));
  }
  EXPECT_EQ(rig.get("/api/v2/paths").status, 404);
}

TEST(Routes, TakeAnyWindow) {
  Rig rig;
  const auto window_of = [&](const std::string& parameters) {
    EXPECT_EQ(rig.get("/api/v1/paths" + parameters).status, 200);
    return std::pair(rig.service.queries.back().start, rig.service.queries.back().end);
  };
  EXPECT_EQ(window_of("?start=10.75&end=20.25"), std::pair(Second{10}, Second{21}));
  EXPECT_EQ(window_of("?start=0&end=99999999999999999999999"), std::pair(Second{0}, last_second));
  EXPECT_EQ(window_of("?end=7"), std::pair(Second{0}, Second{7}));
  EXPECT_EQ(window_of("?last=10"), std::pair(Second{990}, Second{1000}));
  EXPECT_EQ(window_of(""), std::pair(Second{940}, last_second));
  EXPECT_EQ(window_of("?step=all"), std::pair(Second{940}, Second{1000}));
  // Seconds expire after a day and minutes after a month, so a long row starts where a roll-up does.
  EXPECT_EQ(window_of("?step=all&last=86400"), std::pair(Second{-85'440}, Second{1000}));
  EXPECT_EQ(window_of("?step=all&last=3600000"), std::pair(Second{-3'600'000}, Second{1000}));
  for (const auto& [unfinished, end] : {std::pair(998, 998), std::pair(500, 997), std::pair(1001, 1000)}) {
    rig.service.state.oldest_unfinished = unfinished;
    rig.world.run_for(1s);
    EXPECT_EQ(window_of("?last=10").second, end);
  }
}

TEST(Routes, ReadersWhoPollShareAQueryThatStartsAfterTheyAsked) {
  Rig rig;
  rig.service.latency = 50ms;
  std::vector<size_t> rows;
  std::vector<std::shared_ptr<Reply::Sink>> sinks;
  const auto poll = [&] {
    sinks.push_back(rig.send("/api/v1/paths?start=1&end=9", [&](const Response& response) {
      rows.push_back(or_throw(parse_page(*response.body)).rows.size());
    }));
  };
  poll();
  rig.world.run_for(30ms);
  for (int reader = 0; reader < 3; ++reader) poll();
  ASSERT_TRUE(rig.world.run_until([&] { return !rows.empty(); }, 1s));
  rig.service.answer.rows = {path_row(5)};
  rig.world.run_for(1s);
  EXPECT_THAT(rows, ElementsAre(0, 1, 1, 1));
  EXPECT_EQ(rig.service.queries.size(), 2);
}

TEST(Routes, GiveNoStatusFromBeforeTheRequest) {
  Rig rig;
  for (const Second unfinished : {5, 6, 7}) {
    rig.service.state.oldest_unfinished = unfinished;
    EXPECT_EQ(boost::json::parse(*rig.get("/api/v1/status").body).at("oldest_unfinished"), unfinished);
  }
}

TEST(Routes, KeepARelativeWindowStillFromPageToPage) {
  Rig rig;
  rig.service.answer.next = results::cursor_at({.time = 995});
  const std::string next = rig.page("/api/v1/paths?last=10").next.value();
  rig.service.state.newest_final = 1500;
  rig.world.run_for(5s);
  rig.get("/api/v1/paths?last=10&cursor=" + next);
  EXPECT_EQ(rig.service.queries.back().start, 990);
  EXPECT_EQ(rig.service.queries.back().cursor, rig.service.answer.next);
  EXPECT_EQ(rig.get("/api/v1/stream?cursor=" + next).status, 400);
}

TEST(Routes, EndARelativeWindowAtTheLastRowOfACaptureThatHasEnded) {
  Rig rig;
  rig.service.state.newest_final = 510;
  rig.service.state.newest_row = 500;
  rig.get("/api/v1/paths?last=3");
  EXPECT_EQ(rig.service.queries.back().end, 501);
  rig.service.state.newest_final = rig.service.state.now / 1s - 1;
  rig.world.run_for(1s);
  rig.get("/api/v1/paths?last=3");
  EXPECT_EQ(rig.service.queries.back().end, rig.service.state.now / 1s) << "the network is live, and idle";
}

TEST(Routes, ServeTheHistoryOfASiteThatHasLeftTheFile) {
  Rig rig;
  rig.service.answer = {.rows = {path_row(5)}, .unavailable = {{"shard 3"}}};
  const Page page = rig.page("/api/v1/paths?src_site=closed");
  EXPECT_EQ(page.rows, rig.service.answer.rows);
  EXPECT_THAT(texts_of(page.unavailable), ElementsAre("shard 3"));
}

TEST(Routes, CombineFlowFilters) {
  Rig rig;
  rig.get("/api/v1/flows?watch=telecommand&host=10.1.0.8/29&port=7001");
  const auto passes = [&](const char* src, const char* dst, uint16_t dst_port) {
    const FlowKey flow{*parse_address(src), *parse_address(dst), 1, dst_port};
    return std::ranges::any_of(rig.service.queries.back().flows, [&](auto& filter) { return filter.matches(flow); });
  };
  EXPECT_TRUE(passes("10.2.0.1", "10.1.0.9", 7001));
  EXPECT_TRUE(passes("10.1.0.9", "10.1.0.200", 7001));
  EXPECT_FALSE(passes("10.2.0.1", "10.1.0.200", 7001));
  EXPECT_FALSE(passes("10.1.0.9", "10.2.0.1", 7001));
  EXPECT_FALSE(passes("10.2.0.1", "10.1.0.9", 7002));
}

TEST(Routes, ShareOneMatrixAndShowTheWorstCarrier) {
  Rig rig;
  rig.service.answer.rows = {path_row(990, "north-h1"), path_row(990, "north-h2")};
  rig.service.answer.rows[0].delay = {.count = 10, .p50 = 100, .p99 = 900, .error_bound = 50};
  rig.service.answer.rows[1].delay = {.count = 10, .p50 = 300, .p99 = 400, .error_bound = 250};
  rig.service.answer.rows[1].lost = 3;
  for (int reader = 0; reader < 50; ++reader) {
    EXPECT_THAT(
        *rig.get("/api/v1/matrix").body,
        HasSubstr(R"("cells":[[1,2,23,3,0,0,300,900,null,250,4,0.130435,0.130435,0.130435,23,23,0,0,null,0,0]])"));
  }
  EXPECT_EQ(rig.service.queries.size(), 1);
}

TEST(Routes, FlagACellWhoseOtherCarriersProbeIsLateOrBlind) {
  const auto flags_with = [](const std::function<void(results::Row&)>& trouble) {
    Rig rig;
    rig.service.answer.rows = {path_row(990, "north-h1"), path_row(990, "north-h2")};
    rig.service.answer.rows[0].active_seconds = 1000;
    trouble(rig.service.answer.rows[0]);
    return boost::json::parse(*rig.get("/api/v1/matrix").body).at_pointer("/cells/0/10").as_int64();
  };
  EXPECT_EQ(flags_with([](results::Row& row) { row.waiting_for = {"north-h1"}; }), 16);
  EXPECT_EQ(flags_with([](results::Row& row) { row.blind_seconds = 10; }), 16);
  EXPECT_EQ(flags_with([](results::Row& row) { row.blind_seconds = 1; }), 0);
}

TEST(Routes, GiveAShareOfUnseenPacketsInTheMatrixFromOnePercentUp) {
  for (const auto& [untimed, share] : {std::pair(1, ",0,0,null,0,0]"), {1000, ",0.2,0,null,0,1]"}}) {
    Rig rig;
    rig.service.answer.rows = {path_row(990, "north-e1"), path_row(990, "north-h1")};
    rig.service.answer.rows[0].segment = results::Segment::egress;
    for (results::Row& row : rig.service.answer.rows) {
      row.delivered = 4000;
      row.delay = {.count = 4000, .error_bound = 50};
    }
    rig.service.answer.rows[0].delivered += untimed;
    rig.service.answer.rows[0].extras.unseen = untimed;
    EXPECT_THAT(*rig.get("/api/v1/matrix").body, HasSubstr(fmt::format("{},4000{}", 4000 + untimed, share)));
  }
}

TEST(Routes, KeepGreedyReadersFromTheClusterAndFromOtherReaders) {
  Rig rig;
  rig.service.latency = 1s;
  std::vector<std::shared_ptr<Reply::Sink>> greedy(100);
  for (auto& sink : greedy) sink = rig.send("/api/v1/flows?start=0", [](const Response&) {});
  rig.get("/api/v1/paths?start=0");
  EXPECT_LT(rig.world.now() - fakes::World::start, 1500ms);
  greedy.clear();
  rig.world.run_for(60s);
  EXPECT_LE(rig.service.queries.size(), 17);
}

TEST(Routes, KeepLongRankingsFromHoldingUpFlows) {
  Rig rig;
  rig.service.latency = 10s;
  std::vector<std::shared_ptr<Reply::Sink>> greedy;
  greedy.reserve(200);
  for (int i = 0; i < 200; ++i)
    greedy.push_back(rig.send(fmt::format("/api/v1/flows?start={}&end=9000&order=loss", i), [](const Response&) {}));
  rig.world.run_for(1s);
  EXPECT_EQ(rig.service.queries.size(), 2);
  rig.service.latency = 2ms;
  rig.get("/api/v1/flows?start=0");
  EXPECT_LT(rig.world.now() - fakes::World::start, 2s);
}

TEST(Routes, AskForFewLargePagesAtATime) {
  Rig rig;
  rig.service.latency = 10s;
  std::vector<std::shared_ptr<Reply::Sink>> greedy(300);
  for (auto& sink : greedy) sink = rig.send("/api/v1/stream?kind=flow&start=0&limit=50000", [](const Response&) {});
  rig.world.run_for(1s);
  EXPECT_EQ(std::ranges::count(rig.service.queries, 50'000U, &results::Query::limit), 1);
}

TEST(Routes, WithNoRoomCutPagesShortAndKeepOtherLargeAnswersWaiting) {
  Rig rig;
  rig.has_room = false;
  int answered = 0;
  const auto ranking = rig.send("/api/v1/flows?start=0&end=60&order=loss", [&](const Response&) { ++answered; });
  const auto stream = rig.send("/api/v1/stream?kind=flow&start=0&wait=0", [&](const Response&) { ++answered; });
  rig.get("/api/v1/flows?start=0&limit=50000");
  EXPECT_EQ(rig.service.queries.back().limit, 200);
  rig.get("/api/v1/flows?start=0&end=60&order=loss&limit=100");
  EXPECT_EQ(std::ranges::count(rig.service.queries, results::RowKind::flow, &results::Query::kind), 2);
  rig.has_room = true;
  EXPECT_TRUE(rig.world.run_until([&] { return answered == 2; }, 1s));
}

TEST(Routes, WithNoRoomPutAReaderWhoHasTakenAPageFirst) {
  Rig rig;
  rig.service.commit(0, {path_row(5)});
  const std::string stream = "/api/v1/stream?kind=flow&start=0&limit=50000";
  const std::string cursor = rig.page(stream).next.value();
  rig.service.commit(0, {path_row(6)});
  rig.world.run_for(1s);
  rig.has_room = false;
  int unread = 0;
  std::vector<std::shared_ptr<Reply::Sink>> greedy(20);
  for (auto& sink : greedy) sink = rig.send(stream, [&](const Response&) { ++unread; });
  rig.world.run_for(1s);
  std::optional<int> served_after;
  const auto reader = rig.send(stream + "&cursor=" + cursor, [&](const Response&) { served_after = unread; });
  rig.world.run_for(1s);
  rig.has_room = true;
  rig.world.run_for(1s);
  EXPECT_EQ(served_after, 0);
}

TEST(Routes, WithNoRoomNoCrowdKeepsANewReaderWaiting) {
  for (const bool shares_their_address : {false, true}) {
    Rig rig;
    rig.has_room = false;
    int unread = 0;
    std::vector<std::shared_ptr<Reply::Sink>> crowd;
    const auto ranking = [&] {
      return fmt::format("/api/v1/flows?start=0&end=9&order=loss&limit={}", 50'000 - crowd.size());
    };
    const auto add_to_the_crowd = [&] {
      for (int count = 0; count < 20; ++count) crowd.push_back(rig.send(ranking(), [&](const Response&) { ++unread; }));
      rig.world.run_for(1s);
    };
    add_to_the_crowd();
    std::optional<int> served_after;
    crowd.push_back(rig.send(
        ranking(), [&](const Response&) { served_after = unread; }, shares_their_address ? 0 : 1));
    rig.world.run_for(1s);
    if (!shares_their_address) add_to_the_crowd();
    rig.has_room = true;
    rig.world.run_for(1s);
    EXPECT_THAT(served_after, testing::Optional(testing::Le(1)));
  }
}

TEST(Routes, AreHealthyOnlyWhenReady) {
  Rig rig;
  EXPECT_EQ(rig.get("/healthz").status, 200);
  rig.service.view.ready = false;
  EXPECT_EQ(rig.get("/healthz").status, 503);
}

TEST(Routes, CountOnlyTheSettledSegmentsOfOwnCommits) {
  Rig rig;
  const match::Entry entry{.from = "north-h1",
                           .path = {.counts = {.delivered = 3, .lost = 2}, .timed = 3},
                           .circumstances = {{.delay_error = 50us}},
                           .delays_us = {10'000, 20'040, 30'000},
                           .carrier = "Blue"};
  const match::Verdict verdict{
      .src_site = "north",
      .dst_site = "ops",
      .segments = {{results::Segment::wan, true, {}, {entry}}, {results::Segment::end_to_end, false, {}, {entry}}}};
  rig.service.events.on_own_commit({std::make_shared<match::Verdict>(verdict)});
  rig.service.commit(0, {path_row(5)});
  rig.service.state.newest_final = 5;
  const std::string text = *rig.get("/metrics").body;
  const std::string labels = R"({src_site="north",dst_site="ops",segment="wan",carrier="Blue"})";
  EXPECT_THAT(text, HasSubstr("sojourn_path_delivered_packets_total" + labels + " 3\n"));
  EXPECT_THAT(text, HasSubstr("sojourn_path_lost_packets_total" + labels + " 2\n"));
  EXPECT_THAT(text, HasSubstr("sojourn_path_slow_packets_total" + labels + " 1\n"));
  EXPECT_THAT(text, Not(HasSubstr("end_to_end")));

  EXPECT_THAT(text, HasSubstr("delay_p99_seconds"));
  rig.service.state.newest_final = 120;
  rig.world.run_for(1s);
  EXPECT_THAT(*rig.get("/metrics").body, Not(HasSubstr("delay_p99_seconds"))) << "others have committed since";
}

/// Follows the stream for as long as it lives, and thinks for `pause` between pages.
class Follower {
 public:
  Follower(Rig& rig, std::string parameters, Nanos pause) : rig_(rig), target_(std::move(parameters)), pause_(pause) {
    ask("");
  }

  std::multiset<Second> times;
  Nanos last_row_at{};

 private:
  void ask(const std::string& cursor) {
    sink_ = rig_.send(fmt::format("/api/v1/stream?{}&cursor={}", target_, cursor), [this](const Response& response) {
      const Page page = or_throw(parse_page(*response.body));
      for (const results::Row& row : page.rows) times.insert(row.time);
      if (!page.rows.empty()) last_row_at = rig_.world.now();
      rig_.world.schedule(pause_, [this, next = page.next.value()] { ask(next); });
    });
  }

  Rig& rig_;
  std::string target_;
  Nanos pause_;
  std::shared_ptr<Reply::Sink> sink_;
};

TEST(Stream, GivesEveryReaderEachRowOnceWhateverTheTiming) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    const auto draw = [&](uint64_t choices) { return static_cast<int>(rig.world.random()() % choices); };
    std::list<Follower> followers;
    std::multiset<Second> wanted;
    for (Second time = 0; time < 300; ++time) {
      const std::string from = draw(2) == 0 ? "north-h1" : "ops-h1";
      rig.service.commit(draw(4), {path_row(time, from)}, draw(10) > 0);
      if (from == "ops-h1" && time >= 20) wanted.insert(time);
      if (draw(20) == 0) rig.service.unreachable = draw(8);
      if (draw(20) == 0) rig.service.latency = draw(300) * 1ms;
      if (time % 50 == 0) {
        followers.emplace_back(rig, fmt::format("start=20&from=ops-h1&limit={}&wait={}", 20 + draw(50), draw(3)),
                               std::array<Nanos, 3>{20ms, 700ms, 15s}.at(draw(3)));
      }
      rig.world.run_for(draw(200) * 1ms);
    }
    rig.service.unreachable.reset();
    rig.world.run_for(200s);
    for (const Follower& follower : followers) EXPECT_EQ(follower.times, wanted);
  }
}

TEST(Stream, FollowsOnlyTheSitesThatAreReadAndMissesNothingWhenAnotherIs) {
  Rig rig;
  std::list<Follower> followers;
  for (Second time = 0; time < 60; ++time) {
    if (time % 20 == 0) {
      followers.emplace_back(rig, std::array{"start=0&src_site=north", "start=0&src_site=ops", "start=0"}.at(time / 20),
                             300ms);
    }
    rig.service.commit(time % 4, {path_row(time, "north-h1"), path_row(time, "ops-h1")});
    rig.world.run_for(100ms);
    if (time == 19) {
      EXPECT_EQ(rig.service.queries.back().src_sites, std::vector{config::id_of("north")});
    }
  }
  rig.world.run_for(5s);
  std::vector<size_t> counts;
  for (const Follower& follower : followers) counts.push_back(follower.times.size());
  EXPECT_THAT(counts, ElementsAre(60, 60, 120));
}

TEST(Stream, CostsOneQueryACommitForAllReadersAndDoesNotWaitForAPoll) {
  Rig rig;
  std::list<Follower> followers;
  for (int reader = 0; reader < 50; ++reader) followers.emplace_back(rig, "start=0", 1ms);
  rig.world.run_for(1100ms);
  rig.service.queries.clear();
  for (Second time = 0; time < 20; ++time) {
    const Nanos committed = rig.world.now();
    rig.service.commit(time % 4, {path_row(time)});
    rig.world.run_for(100ms);
    for (const Follower& follower : followers) {
      ASSERT_EQ(follower.times.size(), time + 1);
      EXPECT_LT(follower.last_row_at - committed, 10ms);
    }
  }
  EXPECT_EQ(rig.service.queries.size(), 20);
}

TEST(Stream, ServesThoseWhoStartAgainAfterTheClusterHasDisownedWhatItFollowed) {
  Rig rig;
  for (Second time = 0; time < 5; ++time) rig.service.commit(0, {path_row(time)});
  const std::string old_cursor = rig.page("/api/v1/stream?start=0").next.value();
  rig.world.run_for(1s);
  rig.service.chains[0].resize(1);
  rig.service.commit(0, {path_row(10)});
  rig.world.run_for(1s);
  const results::Omission foreign = results::foreign_cursor();
  EXPECT_THAT(rig.page("/api/v1/stream?start=0&wait=1&cursor=" + old_cursor).unavailable, ElementsAre(foreign));
  const Follower follower(rig, "start=0", 1ms);
  for (Second time = 11; time < 13; ++time) {
    rig.world.run_for(1s);
    rig.service.commit(0, {path_row(time)});
  }
  rig.world.run_for(1s);
  EXPECT_THAT(follower.times, ElementsAre(0, 10, 11, 12));
  EXPECT_EQ(rig.service.queries.back().after->at(0), 4U) << "and wakes them at each commit";
}

TEST(Stream, AsksForClassesThoughItHasTheWholePathsInMemory) {
  Rig rig;
  const Follower follower(rig, "start=0&by=dscp", 1ms);
  rig.world.run_for(1s);
  for (Second time = 0; time < 3; ++time) {
    rig.service.queries.clear();
    rig.service.commit(0, {path_row(time)});
    rig.world.run_for(100ms);
    EXPECT_EQ(std::ranges::count(rig.service.queries, true, &results::Query::by_dscp), 1);
  }
  EXPECT_THAT(follower.times, ElementsAre(0, 1, 2));
}

TEST(Routes, NameTheTimeBeforeAGroupWasDeclared) {
  Rig rig;
  const std::string table = "multicast = [{groups = ['239.1.0.0/16'], receivers = ['ops']}]";
  rig.service.versions = {{0, test_network()},
                          {500, or_throw(config::parse_network(test_network()->text + table, "test"))}};
  const Page before = rig.page("/api/v1/flows?dst=239.1.1.1&start=400&end=600");
  ASSERT_EQ(before.unavailable.size(), 1);
  EXPECT_EQ(before.unavailable[0].kind, results::Omission::Kind::unmeasured);
  EXPECT_EQ(before.unavailable[0].seconds, RangeSet(SlotRange{400, 500}));
  EXPECT_TRUE(rig.page("/api/v1/flows?dst=239.1.1.1&start=500&end=600").unavailable.empty());
  EXPECT_THAT(*rig.get("/api/v1/report?start=400&end=600").body, HasSubstr("multicast"));
  EXPECT_THAT(*rig.get("/api/v1/report?start=500&end=600").body, Not(HasSubstr("multicast")));
}

TEST(Routes, ReportADeadPathByWholeHoursThatEndWithThePeriod) {
  Rig rig;
  rig.service.answer_to = [](const results::Query& query) {
    results::Row row = path_row(query.start, "ops-h1");
    row.carrier = "Blue";
    row.lost = 1000;
    const bool sees_red = query.end > 10'800 || query.start % 3600 != 0;
    sees_red ? row.other_carriers.push_back("Red") : void(row.delivered = 0);
    return results::Answer{{row}};
  };
  const auto report = boost::json::parse(*rig.get("/api/v1/report?start=7200&end=10800&src_site=ops").body);
  EXPECT_EQ(report.at("lines").at(0).at("carrier"), "Blue");
}

TEST(Stream, StopsAskingOnceNobodyReads) {
  Rig rig;
  rig.service.unreachable = 2;
  const Page page = rig.page("/api/v1/stream?wait=1");
  EXPECT_TRUE(page.next);
  EXPECT_THAT(texts_of(page.unavailable), ElementsAre("a shard"));
  rig.world.run_for(15s);
  rig.service.queries.clear();
  rig.service.commit(0, {path_row(1)});
  rig.world.run_for(15s);
  EXPECT_EQ(rig.service.queries.size(), 0);
}

TEST(Routes, AReportDoubtsOnlyTheEndsOfMaintenanceWhoseFinerRowsHaveExpired) {
  constexpr Second day = 1'767'225'600;
  Rig rig;
  rig.service.use(
      or_throw(config::parse_network("maintenance = [{start = 2026-01-01T00:10:05Z, end = 2026-01-01T02:10:05Z},"
                                     "{start = 2026-01-01T05:00:05Z, end = 2026-01-01T05:10:05Z}]\n" +
                                         test_network()->text,
                                     "test")));
  rig.service.answer = {.unavailable = {{"seconds have expired", results::Omission::Kind::expired}},
                        .expired = {SlotRange{day, day + 9000}, SlotRange{day, day + 3600}}};
  rig.get(fmt::format("/api/v1/report?start={}&end={}", day, day + 86'400));
  std::vector<SlotRange> windows;
  for (const results::Exclusion& one : rig.service.queries.back().exclusions)
    windows.push_back({one.start - day, one.end - day});
  EXPECT_THAT(windows,
              ElementsAre(SlotRange{0, 3600}, SlotRange{3600, 7800}, SlotRange{7800, 7860}, SlotRange{18'005, 18'605}));
}

TEST(Routes, TheStreamNamesWhatItPassedOverThoughThePageHasNoRows) {
  Rig rig;
  rig.service.commit(0, {path_row(1)});
  rig.service.expired_blocks = 1;
  const Page page = rig.page("/api/v1/stream?start=0&wait=1");
  EXPECT_TRUE(page.rows.empty());
  EXPECT_THAT(texts_of(page.unavailable), ElementsAre("expired"));
}

TEST(Routes, NameTheTimeBeforeAWatchWasNarrowedButNotBeforeItWasWidened) {
  const auto notes_after = [](const char* before, const char* after) {
    Rig rig;
    for (const auto& [since, ports] : {std::pair(0, before), {500, after}}) {
      rig.service.versions.push_back(
          {since,
           or_throw(config::parse_network(boost::replace_all_copy(test_network()->text, "7001", ports), "test"))});
    }
    return texts_of(rig.page("/api/v1/flows?watch=telecommand&start=100&end=200").unavailable);
  };
  EXPECT_THAT(notes_after("7000", "'7000-7001'"), testing::IsEmpty());
  EXPECT_THAT(notes_after("'7000-7001'", "7000"), ElementsAre(HasSubstr("until second 500")));
}

TEST(Routes, SayThatLastMayEndEarlyWhileOutOfTouch) {
  for (const bool is_out_of_touch : {false, true}) {
    Rig rig;
    rig.service.state.is_out_of_touch = is_out_of_touch;
    for (const std::string route : {"paths", "flows", "matrix", "report", "incidents"})
      EXPECT_EQ(boost::contains(*rig.get("/api/v1/" + route + "?last=5").body, "may end too early"), is_out_of_touch)
          << route;
  }
}

TEST(Routes, CallAnUnknownNameAMistakeOnlyIfTheirFileIsCurrent) {
  for (const bool is_cut_off : {false, true}) {
    Rig rig;
    if (is_cut_off) rig.service.answer.unavailable = {{"the newest rows", results::Omission::Kind::cut_off}};
    for (const std::string request :
         {"flows?watch=new", "paths?src_site=new", "stream?from=new", "evidence?dst_site=new", "report?carrier=new",
          "report?network_version=2", "incidents?site=new"})
      EXPECT_EQ(rig.get("/api/v1/" + request).status, is_cut_off ? 503 : 400) << request;
    EXPECT_EQ(rig.get("/api/v1/paths?step=soon").status, 400);
  }
}

TEST(Routes, MarkAnswersThatAnotherCollectorMayGiveWhole) {
  for (const auto kind : {results::Omission::Kind::cut_off, results::Omission::Kind::expired}) {
    Rig rig;
    rig.service.answer.unavailable = {{"some rows", kind}};
    for (const std::string route : {"report", "incidents"}) {
      EXPECT_EQ(std::ranges::count(rig.get("/api/v1/" + route).headers,
                                   std::pair<std::string, std::string>(out_of_reach_header, "true")),
                kind == results::Omission::Kind::cut_off);
    }
  }
}

TEST(Routes, NameTheOverdueTimeOfAListOfIncidents) {
  Rig rig;
  rig.service.state.holdups = {{"north", "ops", 500, {"north-h1"}}};
  EXPECT_THAT(*rig.get("/api/v1/incidents?start=400&end=600").body,
              HasSubstr(R"("lanes":[["north","ops"]],"times":[{"start":500,"end":600}])"));
  EXPECT_THAT(*rig.get("/api/v1/incidents?start=400&end=500").body, HasSubstr(R"("unavailable":[])"));
}

TEST(Routes, ListNoFlowsFromMinutesThatAnotherIncidentShares) {
  for (const Second other : {165, 185}) {
    Rig rig;
    rig.service.answer_to = [other](const results::Query& query) {
      results::Row row = path_row(120);
      row.lost = 600;
      if (query.episodes)
        row.episodes = {{results::Trouble::outage, 125, 132, 132, 350, 350},
                        {results::Trouble::outage, other, other + 12, other + 12, 600, 600}};
      if (query.kind == results::RowKind::flow) row.flow.emplace();
      return query.start % 60 == 0 ? results::Answer{{row}} : results::Answer();
    };
    const auto list = boost::json::parse(*rig.get("/api/v1/incidents?start=120&end=140").body);
    EXPECT_EQ(list.at_pointer("/incidents/0/flows").is_null(), other < 180);
    EXPECT_EQ(list.at_pointer("/incidents/0/flows_partial"), other >= 180);
  }
}

TEST(Routes, BlameNoCarrierForALegThatGrewByAShortCut) {
  for (const bool has_wan_risen : {false, true}) {
    Rig rig;
    rig.service.use(or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16", via = ["hub"]}, {name = "ops", prefixes = "10.1.0.0/16"},
        {name = "hub", prefixes = "10.3.0.0/16"}]
probe = [{name = "north-h1", site = "north", position = "handoff"}, {name = "hub-h1", site = "hub", position = "handoff"},
         {name = "ops-h1", site = "ops", position = "handoff"}])",
                                                   "test")));
    results::Row row = path_row(0);
    row.episodes = {{.trouble = results::Trouble::delay, .start = 100, .end = 120, .added_us = 14'000}};
    if (has_wan_risen) rig.service.answer.rows.push_back(row);
    row.segment = results::Segment::leg;
    row.carrier = "Red";
    row.to = {"hub-h1", "ops-h1"};
    rig.service.answer.rows.push_back(row);
    EXPECT_EQ(boost::contains(*rig.get("/api/v1/incidents?start=0&end=200").body, "on Red"), has_wan_risen);
  }
}

TEST(Routes, ReportOnAPeriodWhoseNetworkFileIsKeptOnlyAsADifference) {
  const std::string kept = R"(
site = [{name = "north", prefixes = "10.2.0.0/16"}, {name = "ops", prefixes = "10.1.0.0/16"}]
probe = [{name = "north-h1", site = "north", position = "handoff"}, {name = "ops-h1", site = "ops", position = "handoff"}]
watch = [{name = "w", dst_port = 1}]
sla = [{watch = "w", max_loss_percent = 1}]
)";
  for (const bool has_former : {false, true}) {
    Rig rig;
    rig.service.use(or_throw(config::parse_network(kept, "test")));
    rig.service.versions = {{500, rig.service.network()}};
    const std::array first{config::Revision{1, 0, kept + "# Earlier"}};
    if (has_former) cluster::keep_as_former(rig.service.former, first, {2, 500, kept});
    EXPECT_NE(boost::contains(*rig.get("/api/v1/report?start=60&end=120").body, "no longer kept"), has_former);
  }
}

TEST(Routes, GiveTheWorstStepInAMatrixOfLegs) {
  Rig rig;
  rig.service.answer.rows = {path_row(990, "north-h1"), path_row(990, "north-h2"), path_row(990, "hub-h1")};
  for (results::Row& row : rig.service.answer.rows) row.segment = results::Segment::leg;
  rig.service.answer.rows[0].lost = 20;
  const auto matrix = boost::json::parse(*rig.get("/api/v1/matrix?segment=leg").body);
  EXPECT_EQ(matrix.at_pointer("/cells/0/2"), 40);
  EXPECT_EQ(matrix.at_pointer("/total/loss"), 0.5);
}

}  // namespace
}  // namespace sojourn::api
