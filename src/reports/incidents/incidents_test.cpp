#include <gmock/gmock.h>

#include "reports/incidents/made_day_test.h"

namespace sojourn::reports {
namespace {

TEST(Incidents, EachPlantedCauseIsOneIncidentWithItsCarrierAndTimes) {
  const DayScore score = MadeDay({.sites = 6, .seconds = 7200, .planted_every = 500}).score();
  EXPECT_THAT(score.misses, testing::IsEmpty());
  EXPECT_GE(score.by_kind.size(), 6);
}

TEST(Incidents, BackgroundLossAndJitterAreNone) {
  for (const double loss : {0.001, 0.005, 0.03}) {
    const DayShape shape{
        .sites = 4, .seconds = 7200, .samples_per_path = 50, .background_loss = loss, .planted_every = 0};
    EXPECT_THAT(MadeDay(shape).score().misses, testing::IsEmpty()) << loss;
  }
}

TEST(Incidents, ABusyPathsSteadyLossIsNoneThoughFewOfItsSecondsAreInTheTrace) {
  const DayShape shape{
      .sites = 4, .seconds = 7200, .samples_per_path = 3000, .background_loss = 0.004, .planted_every = 0};
  EXPECT_EQ(MadeDay(shape).score().invented, 0);
}

TEST(Incidents, NorIsThatOfAVeryThinPathThoughItLastsForDays) {
  results::Trace trace;
  for (Second time = 0; time < 300'000; time += 4) trace.add_counts(time, 1, time % 900 == 0 ? 1 : 0);
  EXPECT_THAT(results::find_episodes(trace, {}), testing::IsEmpty());
}

TEST(Incidents, LaterLossOnANewPathLeavesAnEarlierBurstAsItWas) {
  const auto first_after = [](Second seconds) {
    results::Trace trace;
    for (Second time = 0; time < seconds; ++time) trace.add_counts(time, 100, time / 10 == 1 ? 5 : time >= 60 ? 3 : 0);
    return results::find_episodes(trace, {}).at(0);
  };
  for (const Second seconds : {100, 400, 3600, 20'000}) EXPECT_EQ(first_after(seconds), first_after(40)) << seconds;
}

TEST(Incidents, ABlindSpellAfterAPathsLastBurstIsListedOrNotOnceItHasSettled) {
  const auto episodes = [](std::optional<Second> next_burst) {
    results::Trace trace;
    for (Second time = 0; time < 20; ++time) trace.add_counts(time, 100, 0);
    for (Second time = 25; time < 30; ++time) trace.add_fault(time, Reason::not_capturing, "b-h");
    if (next_burst) trace.add_counts(*next_burst, 100, 0);
    trace.settle();
    return results::find_episodes(trace, {}).size();
  };
  EXPECT_EQ(episodes(results::settled_by(30) - 1), 1);
  EXPECT_EQ(episodes(results::settled_by(30)), episodes(std::nullopt));
}

TEST(Incidents, ANewPathsSteadyLossIsNoneWhereverInAMinuteItBegins) {
  for (Second first = 0; first < 60; ++first) {
    results::Trace trace;
    for (Second time = first; time < 600; ++time) trace.add_counts(time, 4000, 80);
    EXPECT_THAT(results::find_episodes(trace, {}), testing::IsEmpty()) << first;
  }
}

TEST(Incidents, HeavyLossMakesNoOutageOfAThinPathsBadLuck) {
  const auto incidents_with = [](uint64_t lost, uint64_t sent) {
    std::array<results::Row, 2> rows;
    rows[0] = {.src_site = "north", .dst_site = "ops", .carrier = "Blue"};
    rows[0].episodes = {{.start = 100, .end = 150, .sent = 40'000, .lost = 10'000, .loss_share = 0.25}};
    rows[1] = {.src_site = "south", .dst_site = "ops", .carrier = "Blue"};
    rows[1].episodes = {{Trouble::outage, 120, 122, 122, sent, lost}};
    return group_incidents(rows, blank_history()).size();
  };
  EXPECT_EQ(incidents_with(9, 9), 1);
  EXPECT_EQ(incidents_with(16, 21), 1);
  EXPECT_EQ(incidents_with(40, 40), 2);
}

/// Ten minutes of 78 paths at one site, with 10 samples a second each. `loss` gives each second's chance of a loss.
std::vector<Incident> incidents_of_thin_paths(uint64_t seed, const std::function<double(Second)>& loss) {
  std::mt19937_64 random(seed);
  std::vector<results::Row> rows;
  for (int path = 0; path < 78; ++path) {
    results::Row row{.src_site = "north", .dst_site = fmt::format("s{}", path / 2), .active_seconds = 600};
    if (path % 2 != 0) std::swap(row.src_site, row.dst_site);
    results::Trace trace;
    for (Second time = 0; time < 600; ++time) {
      uint64_t lost = 0;
      for (int sample = 0; sample < 10; ++sample) lost += static_cast<double>(random() >> 11) < loss(time) * 0x1p53;
      trace.add_counts(time, 10, lost, 16);
    }
    row.episodes = results::find_episodes(trace, {});
    rows.push_back(std::move(row));
  }
  return group_incidents(rows, blank_history());
}

TEST(Incidents, LossThatIsSpreadOverASitesThinPathsIsOne) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const std::vector<Incident> incidents =
        incidents_of_thin_paths(seed, [](Second time) { return time >= 300 && time < 308 ? 0.022 : 0.001; });
    ASSERT_EQ(incidents.size(), 1) << seed;
    EXPECT_EQ(incidents[0].site, "north");
    EXPECT_FALSE(incidents[0].suspected);
    EXPECT_LT(incidents[0].start, 308);
    EXPECT_GT(incidents[0].end, 300);
    EXPECT_LE(incidents[0].end - incidents[0].start, 20) << seed;
  }
}

TEST(Incidents, SteadyLossOnASitesThinPathsIsNone) {
  for (uint64_t seed = 0; seed < 20; ++seed)
    EXPECT_THAT(incidents_of_thin_paths(seed, [](Second) { return 0.002; }), testing::IsEmpty()) << seed;
}

TEST(Incidents, MildLossHidesNoSuspectedOutageOfAThinPath) {
  std::array<results::Row, 2> rows{
      {{.src_site = "north", .dst_site = "ops"}, {.src_site = "north", .dst_site = "south"}}};
  rows[0].episodes = {{.start = 30, .end = 130, .sent = 2000, .lost = 80, .loss_share = 0.04}};
  rows[1].episodes = {{.trouble = Trouble::outage, .start = 70, .end = 89, .suspected = true}};
  EXPECT_EQ(group_incidents(rows, blank_history()).size(), 2);
}

struct Hit {
  std::string path;  ///< A letter for each site.
  Second start = 100;
  Second end = 108;
  uint64_t percent = 10;
};

std::vector<std::string> summaries_of(const std::vector<Hit>& hits) {
  std::vector<results::Row> rows;
  for (const auto& [path, start, end, percent] : hits) {
    const auto seconds = static_cast<uint64_t>(end - start);
    rows.push_back({.src_site = path.substr(0, 1), .dst_site = path.substr(1), .carrier = "Blue"});
    rows.back().episodes = {{.start = start, .end = end, .sent = 100 * seconds, .lost = percent * seconds}};
  }
  std::vector<std::string> summaries;
  for (const Incident& incident : group_incidents(rows, blank_history())) summaries.push_back(summary_of(incident));
  return summaries;
}

TEST(Incidents, ACarriersLossIsOneThoughFewPathsShowItOrItHasFewSites) {
  using testing::ElementsAre;
  EXPECT_THAT(summaries_of({{"ab"}, {"cd", 101, 107}, {"ef", 100, 104}}), ElementsAre("Loss on 3 paths, on Blue"));
  EXPECT_THAT(summaries_of({{"ab"}, {"bc"}, {"ca"}}), ElementsAre("Loss on 3 paths, on Blue"));
  EXPECT_EQ(summaries_of({{"ab", 0, 600}, {"cd", 90, 170}, {"ef"}}).size(), 3) << "at times of their own";
}

TEST(Incidents, OnePathsLossTakesInNoneOfAnotherSites) {
  for (const Hit& heavy : {Hit{"cd", 80, 130, 50}, Hit{"cd", 100, 108, 50}}) {
    std::vector hits{heavy};
    for (const char site : std::string_view("bcdefgh")) hits.insert(hits.end(), {{{'a', site}}, {{site, 'a'}}});
    EXPECT_THAT(summaries_of(hits),
                testing::UnorderedElementsAre("Loss from c to d, on Blue", "Loss on 14 paths to and from a, on Blue"));
  }
}

results::Row row_with(std::string_view path, results::Segment segment, const results::Episode& episode) {
  return {.src_site = std::string(1, path[0]),
          .dst_site = std::string(1, path[1]),
          .segment = segment,
          .carrier = segment == results::Segment::wan ? "Blue" : "",
          .episodes = {episode}};
}

results::Episode outage(Second start, Second end, uint64_t rate = 10) {
  return {Trouble::outage, start, end, end, rate * (end - start), rate * (end - start)};
}

TEST(Incidents, ATunnelsTroubleIsLeftOutOnlyIfAnotherSegmentsCouldBeAllOfIt) {
  const auto count_beside = [](const results::Episode& tunnel, const char* path, const results::Episode& other) {
    const std::array rows{row_with("ah", results::Segment::end_to_end, tunnel),
                          row_with(path, results::Segment::ingress, other)};
    return group_incidents(rows, blank_history()).size();
  };
  const results::Episode heavy{.start = 100, .end = 700, .sent = 6000, .lost = 3000};
  EXPECT_EQ(count_beside(outage(100, 700), "ah", {.start = 100, .end = 700, .sent = 24'000, .lost = 6000}), 1);
  const results::Episode mild{.start = 50, .end = 900, .sent = 85'000, .lost = 850};
  for (const char* path : {"ah", "ch"}) {
    for (const results::Episode& tunnel : {outage(100, 700), heavy}) {
      EXPECT_EQ(count_beside(tunnel, path, outage(400, 402)), 2);
      EXPECT_EQ(count_beside(tunnel, path, mild), 2);
      EXPECT_EQ(count_beside(tunnel, path, outage(101, 699)), 1);
    }
    EXPECT_EQ(count_beside(heavy, path, heavy), 1);
  }
}

TEST(Incidents, AQuietEdgesOutageIsLeftOutIfItsPathsLongerLossHasAsManyPackets) {
  const auto count_beside_wan = [](const results::Episode& at_the_edge, const char* path = "ah") {
    const std::array rows{row_with("ah", results::Segment::end_to_end, at_the_edge),
                          row_with(path, results::Segment::wan, {.start = 300, .end = 700, .sent = 6000, .lost = 85})};
    return group_incidents(rows, blank_history()).size();
  };
  EXPECT_EQ(count_beside_wan({Trouble::outage, 400, 430, 430, 9, 9}), 1);
  EXPECT_EQ(count_beside_wan({Trouble::outage, 400, 405, 405, 4, 4}), 1);
  EXPECT_EQ(count_beside_wan({Trouble::outage, 400, 430, 430, 9, 9}, "ch"), 2);
  EXPECT_EQ(count_beside_wan(outage(400, 403)), 2);
  EXPECT_EQ(count_beside_wan(outage(400, 460, 1)), 2);
}

TEST(Incidents, LossThatAnotherEdgeSentHidesNoOutageOfATunnel) {
  const auto count_with = [](uint64_t lost_in_the_wan) {
    std::array rows{
        row_with("ah", results::Segment::end_to_end, {Trouble::outage, 900, 1500, 1500, 645, 645}),
        row_with("ah", results::Segment::end_to_end, {.start = 800, .end = 1700, .sent = 54'000, .lost = 686}),
        row_with("ah", results::Segment::wan, {.start = 800, .end = 1700, .sent = 55'000, .lost = lost_in_the_wan})};
    rows[1].from = "a-e2";
    return group_incidents(rows, blank_history()).size();
  };
  EXPECT_EQ(count_with(686), 2);
  EXPECT_EQ(count_with(686 + 645), 1) << "no tunnel";
}

TEST(Incidents, WhatAnotherEdgeLostElsewhereOnThePathRepeatsNoOutage) {
  const results::Episode elsewhere{.start = 800, .end = 1700, .sent = 54'000, .lost = 686};
  std::array rows{row_with("ah", results::Segment::end_to_end, {Trouble::outage, 900, 1500, 1500, 645, 645}),
                  row_with("ah", results::Segment::end_to_end, elsewhere),
                  row_with("ah", results::Segment::egress, elsewhere),
                  row_with("ah", results::Segment::wan, {.start = 800, .end = 1700, .sent = 55'000, .lost = 645})};
  rows[1].from = rows[2].from = "a-e2";
  EXPECT_EQ(
      std::ranges::count(group_incidents(rows, blank_history()), results::Segment::end_to_end, &Incident::segment), 0);
}

TEST(Incidents, OneOnACarrierHoldsNoPathThatCrossesAnother) {
  const results::Episode loss{.start = 100, .end = 125, .sent = 3000, .lost = 150};
  std::array rows{row_with("nh", results::Segment::wan, loss), row_with("on", results::Segment::wan, loss),
                  row_with("no", results::Segment::wan, loss)};
  rows[1].carrier = "Red";
  rows[1].other_carriers = {"Blue"};
  rows[2].other_carriers = {"Red"};
  const std::vector<Incident> incidents = group_incidents(rows, blank_history());
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(summary_of(incidents[0]), "Loss from n to h, on Blue");
  EXPECT_EQ(summary_of(incidents[1]), "Loss both ways between o and n, on Red + Blue");
}

TEST(Incidents, NameAPathThatOnlyEndToEndShows) {
  const results::Episode loss{.start = 100, .end = 125, .sent = 3000, .lost = 150};
  const std::array rows{row_with("na", results::Segment::wan, loss), row_with("nb", results::Segment::wan, loss),
                        row_with("nb", results::Segment::end_to_end, loss),
                        row_with("ne", results::Segment::end_to_end, loss)};
  const std::vector<Incident> incidents = group_incidents(rows, blank_history());
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_THAT(incidents[0].end_to_end_paths, testing::ElementsAre(testing::Field(&PathHit::dst_site, "e")));
  EXPECT_EQ(incidents[0].lost, 300);
}

TEST(Incidents, LossOfTrafficThatPassesNoEdgeHidesNoOutageOfATunnel) {
  for (const uint64_t unseen : {0, 100, 700, 9000}) {
    std::array rows{row_with("ah", results::Segment::end_to_end, {Trouble::outage, 900, 1500, 1500, 645, 645}),
                    row_with("ah", results::Segment::wan, {.start = 800, .end = 1700, .sent = 55'000, .lost = 686}),
                    results::Row{.src_site = "a", .dst_site = "h", .segment = results::Segment::egress}};
    rows[0].delivered = 9000;
    rows[2].extras.unseen = unseen;
    EXPECT_EQ(group_incidents(rows, blank_history()).size(), unseen > 100 ? 2 : 1);
  }
}

TEST(Incidents, AWatchsOwnOutageIsOneOfItsOwn) {
  results::Episode blocked = outage(100, 130);
  blocked.watch = config::id_of("telecommand");
  const std::array rows{row_with("ah", results::Segment::wan, blocked),
                        row_with("ah", results::Segment::end_to_end, blocked),
                        row_with("ch", results::Segment::wan, outage(100, 130))};
  const config::History history{{0, std::make_shared<config::Network>(config::Network{.watches = {{"telecommand"}}})}};
  const std::vector<Incident> incidents = group_incidents(rows, history);
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(summary_of(incidents[1]), "Outage of watch telecommand from a to h, on Blue");
}

TEST(Incidents, ASilentTapIsLeftOutOnlyForAsLongAnOutage) {
  const config::History history{{0, std::make_shared<config::Network>()}};
  const results::Episode silence{
      .trouble = Trouble::blind_tap, .start = 100, .end = 700, .cause = {Reason::tap_silent, "a-h1"}};
  for (const auto& [down, listed] : {std::pair(outage(400, 403), 2), {outage(99, 700), 1}}) {
    const std::array rows{row_with("ha", results::Segment::wan, silence), row_with("hc", results::Segment::wan, down)};
    EXPECT_EQ(group_incidents(rows, history).size(), listed);
  }
}

TEST(Incidents, OnePathsLongTroubleTakesInNoBriefOnesAtOtherSites) {
  const auto loss = [](Second start, Second end, uint64_t sent, uint64_t lost) {
    return results::Episode{.start = start, .end = end, .sent = sent, .lost = lost};
  };
  for (const auto& [lasting, at_c, at_e] :
       {std::tuple(outage(100, 700), outage(200, 205), outage(500, 503)),
        {loss(100, 700, 30'000, 1500), loss(200, 230, 300, 90), loss(500, 530, 300, 90)},
        {loss(100, 700, 30'000, 1500), loss(200, 205, 50, 15), loss(500, 505, 50, 15)}}) {
    std::vector rows{row_with("ab", results::Segment::wan, lasting)};
    for (const auto& [site, episode] : {std::pair('c', at_c), {'e', at_e}}) {
      for (const char other : std::string_view("abcdef")) {
        if (other == site) continue;
        for (const std::string& path : {std::string{site, other}, std::string{other, site}})
          rows.push_back(row_with(path, results::Segment::wan, episode));
      }
    }
    std::vector<std::string> sites;
    for (const Incident& incident : group_incidents(rows, blank_history())) sites.push_back(incident.site);
    EXPECT_THAT(sites, testing::ElementsAre("e", "c", ""));
  }
}

TEST(Incidents, AnOutageBeginsWithTheFirstPathThatWasSurelyDown) {
  std::array<results::Row, 2> rows{
      {{.src_site = "north", .dst_site = "ops"}, {.src_site = "south", .dst_site = "ops"}}};
  rows[0].episodes = {{Trouble::outage, 1200, 1260, 1260, 6000, 6000}};
  rows[1].episodes = {{Trouble::outage, 1150, 1260, 1260, 550, 550}};
  EXPECT_THAT(group_incidents(rows, blank_history()), testing::ElementsAre(testing::Field(&Incident::start, 1150)));
}

TEST(Incidents, HeavyLossOnOneThinPathIsOneThoughSomeSecondsLoseAll) {
  std::mt19937_64 random(1);
  int whole = 0;
  for (int round = 0; round < 200; ++round) {
    results::Trace trace;
    results::Timeline timeline;
    for (Second time = 0; time < 1800; ++time) {
      const uint64_t lost = time >= 880 && time < 930 ? std::popcount(random() % 32) : 0;
      trace.add_counts(time, 5, lost, 1);
      timeline.add(time, {5, 5 - lost, lost});
    }
    results::Row row{.src_site = "north", .dst_site = "ops", .active_seconds = 1800};
    row.episodes = results::find_episodes(trace, timeline);
    whole += group_incidents({&row, 1}, blank_history()).size() == 1 ? 1 : 0;
  }
  EXPECT_GE(whole, 195);
}

TEST(Incidents, LoneTriesAfterAnOutageNeitherStretchItNorMakeItABurst) {
  results::Trace trace;
  results::Timeline timeline;
  for (Second time = 0; time < 6000; ++time) {
    const uint64_t sent = time < 2400 || time >= 5400 ? 5 : time % 150 == 149 ? 1 : 0;
    const uint64_t lost = time >= 1800 && time < 5400 ? sent : 0;
    if (sent > 0) trace.add_counts(time, sent, lost, 1);
    timeline.add(time, {sent, sent - lost, lost});
  }
  const std::vector<results::Episode> episodes = results::find_episodes(trace, timeline);
  ASSERT_EQ(episodes.size(), 1);
  EXPECT_EQ(std::tuple(episodes[0].trouble, episodes[0].start, episodes[0].end),
            std::tuple(Trouble::outage, 1800, 2400));
}

TEST(Incidents, BurstsThatRecurStayApart) {
  for (size_t bursts = 1; bursts <= 8; ++bursts) {
    results::Trace trace;
    for (Second time = 0; time < 100 * static_cast<Second>(bursts); ++time)
      trace.add_counts(time, 50, time % 100 >= 50 && time % 100 < 58 ? 4 : 0, 1);
    const std::vector<results::Episode> episodes = results::find_episodes(trace, {});
    ASSERT_EQ(episodes.size(), bursts);
    for (const results::Episode& episode : episodes) EXPECT_EQ(episode.end - episode.start, 8);
  }
}

TEST(Incidents, WeighTheirLossByTheRateOfEachSecond) {
  // Of 16,000 packets a second, 20% are lost for 10 s at 1 in 1, and then 5% for 30 s at 1 in 16.
  results::Trace seconds;
  for (Second time = 0; time < 600; ++time) {
    const uint32_t one_in = time < 310 ? 1 : 16;
    seconds.add_counts(time, 16'000 / one_in, time < 300 || time >= 340 ? 0 : one_in == 1 ? 3200 : 50, one_in);
  }
  const auto percent_after_storing = [](const results::Trace& trace, bool with_weights, uint32_t one_in) {
    ByteWriter out;
    trace.write(out, 0, with_weights);
    results::Trace stored;
    stored.add_stored(out.view(), 0, one_in);
    results::Row row{.segment = results::Segment::wan};
    row.episodes = results::find_episodes(stored, {});
    const std::vector<Incident> incidents = group_incidents({&row, 1}, blank_history());
    EXPECT_EQ(incidents.size(), 1);
    return incidents.at(0).loss_percent;
  };
  EXPECT_THAT(percent_after_storing(seconds, true, 0), testing::Optional(testing::DoubleEq(8.75)));
  // As an earlier release stored it: at several rates, and at one.
  EXPECT_EQ(percent_after_storing(seconds, false, 0), std::nullopt);
  EXPECT_THAT(percent_after_storing(seconds, false, 16),
              testing::Optional(testing::DoubleNear(100.0 * 33'500 / 190'000, 1e-9)));
}

TEST(Traces, KeepEachMinutesWayInAnHour) {
  using enum results::Trace::Way;
  const std::vector ways{own_carrier, nothing_arrived, other_carriers, own_carrier};
  for (const uint32_t one_in : {0, 1}) {
    results::Trace trace;
    for (Second time = 0; const auto way : ways) trace.add_counts(time += 60, 10, 0, 1, way);
    ByteWriter out;
    trace.write(out, 0, one_in == 0);
    results::Trace stored;
    stored.add_stored(out.view(), 0, one_in, 0, other_carriers);
    for (size_t minute = 0; minute < ways.size(); ++minute) EXPECT_EQ(stored.volumes.at(minute).way, ways[minute]);
  }
}

TEST(Incidents, ACarriersOutageThatAlsoHitsASharedPathIsOne) {
  std::vector<results::Row> rows(2, {.src_site = "north",
                                     .dst_site = "ops",
                                     .from = "north-blue",
                                     .carrier = "Blue",
                                     .episodes = {{Trouble::outage, 100, 110, 110, 500, 500}}});
  rows[1].dst_site = "south";
  rows[1].other_carriers = {"Red"};
  const std::vector<Incident> one = group_incidents(rows, blank_history());
  ASSERT_EQ(one.size(), 1);
  EXPECT_EQ(std::tuple(one[0].carrier, one[0].site, one[0].paths.size()), std::tuple("Blue", "north", 2U));

  const auto count_with = [&](const std::function<void(results::Row&)>& change) {
    std::vector<results::Row> changed = rows;
    change(changed[1]);
    return group_incidents(changed, blank_history()).size();
  };
  EXPECT_EQ(count_with([](auto& row) { row.episodes[0].end = row.episodes[0].quiet_until = 105; }), 2);
  EXPECT_EQ(count_with([](auto& row) { row.carrier = "Green"; }), 2);
  EXPECT_EQ(count_with([](auto& row) { row.src_site = "west"; }), 2);
}

TEST(Incidents, ASharedPathIsNeitherCarriersIfBothWereDownAtItsSites) {
  const auto paths_on_red = [](const results::Row& third) {
    std::vector<results::Row> rows{{.src_site = "a", .dst_site = "b", .carrier = "Red"},
                                   {.src_site = "b", .dst_site = "d", .carrier = "Red", .other_carriers = {"Blue"}},
                                   third};
    for (results::Row& row : rows) row.episodes = {{Trouble::outage, 100, 110, 110, 500, 500}};
    const std::vector<Incident> all = group_incidents(rows, blank_history());
    return std::ranges::find(all, "Red", &Incident::carrier)->paths.size();
  };
  EXPECT_EQ(paths_on_red({.src_site = "c", .dst_site = "d", .carrier = "Blue"}), 1);
  EXPECT_EQ(paths_on_red({.src_site = "d", .dst_site = "e", .carrier = "Blue", .other_carriers = {"Green"}}), 1);
  EXPECT_EQ(paths_on_red({.src_site = "c", .dst_site = "e", .carrier = "Blue"}), 2);
  EXPECT_EQ(paths_on_red({.src_site = "c", .dst_site = "d", .carrier = "Green"}), 2);
}

TEST(Incidents, OfDelayHaveNoCounts) {
  const json::object delay =
      json_of({.kind = Trouble::delay, .segment = results::Segment::wan, .paths = {{"a", "b", "a-h"}}, .sent = 9});
  EXPECT_TRUE(delay.at("sent").is_null() && delay.at("lost").is_null());
}

TEST(Incidents, AnOutageTakesInAThinPathsLossOnlyIfThatPathMayHaveBeenDown) {
  const auto paths_hit = [](uint64_t sent) {
    std::array<results::Row, 2> rows{{{.src_site = "a", .dst_site = "b"}, {.src_site = "b", .dst_site = "a"}}};
    rows[0].episodes = {{Trouble::outage, 114, 119, 119, 100, 100}};
    rows[1].episodes = {{.start = 100, .end = 138, .sent = sent, .lost = 12}};
    const std::vector<Incident> all = group_incidents(rows, blank_history());
    return std::ranges::find(all, Trouble::outage, &Incident::kind)->paths.size();
  };
  EXPECT_EQ(paths_hit(760), 1);
  EXPECT_EQ(paths_hit(60), 2);
}

TEST(Incidents, AnOutageCountsOnlyWhatAThinPathSentInItsTime) {
  std::array<results::Row, 2> rows{{{.src_site = "a", .dst_site = "b"}, {.src_site = "b", .dst_site = "a"}}};
  rows[0].episodes = {{Trouble::outage, 114, 119, 119, 100, 100}};
  rows[1].episodes = {{.start = 100, .end = 138, .sent = 76, .lost = 12}};
  const Incident outage = group_incidents(rows, blank_history()).at(0);
  EXPECT_LE(outage.sent, 100 + 2 * (outage.counted_end() - outage.counted_start()));
  EXPECT_EQ(std::pair(outage.counted_start(), outage.counted_end()), std::pair(Second{114}, Second{119}));
  EXPECT_EQ(json_of(outage).at("paths").at(1).at("counted"), false);
}

TEST(Incidents, CountedTimeTakesInEveryPathThatIsCounted) {
  const std::array rows{row_with("ab", results::Segment::wan, {.start = 100, .end = 120, .sent = 9000, .lost = 900}),
                        row_with("ac", results::Segment::wan, {.start = 97, .end = 126, .sent = 2900, .lost = 200})};
  const Incident loss = group_incidents(rows, blank_history()).at(0);
  EXPECT_EQ(std::tuple(loss.lost, loss.counted_start(), loss.counted_end()), std::tuple(1100U, 97, 126));
}

TEST(Incidents, AnOutageBeforeATunnelHasItsWholeTimeThoughEgressShowsOnlyMost) {
  const std::array rows{row_with("wo", results::Segment::end_to_end, outage(100, 120, 950)),
                        row_with("wo", results::Segment::egress, outage(107, 120, 910))};
  const std::vector<Incident> all = group_incidents(rows, blank_history());
  ASSERT_EQ(all.size(), 1);
  EXPECT_EQ(summary_of(all[0]), "Outage on the way out of w");
  EXPECT_EQ(std::tuple(all[0].start, all[0].end, all[0].lost), std::tuple(100, 120, 19'000U));
}

TEST(Incidents, ACarrierAnswersForNoTimeThatOnlyEndToEndWasDown) {
  const std::array rows{row_with("wo", results::Segment::end_to_end, outage(100, 120, 950)),
                        row_with("wo", results::Segment::wan, outage(107, 120, 950))};
  std::vector<std::pair<std::string, Second>> starts;
  for (const Incident& one : group_incidents(rows, blank_history())) starts.emplace_back(one.carrier, one.start);
  EXPECT_THAT(starts, testing::ElementsAre(testing::Pair("Blue", 107), testing::Pair("", 100)));
}

TEST(Incidents, ACarriersLossHidesNoneBeforeItsTunnel) {
  const auto suspected_with = [](uint64_t lost_inside, uint32_t outer_one_in) {
    std::array rows{
        row_with("wo", results::Segment::end_to_end, {.start = 100, .end = 125, .sent = 23'750, .lost = lost_inside}),
        row_with("wo", results::Segment::wan,
                 {.start = 100, .end = 125, .sent = 24'000U / outer_one_in, .lost = 480U / outer_one_in})};
    rows[1].one_in = outer_one_in;
    std::vector<bool> each;
    for (const Incident& incident : group_incidents(rows, blank_history())) each.push_back(incident.suspected);
    return each;
  };
  using testing::ElementsAre;
  EXPECT_THAT(suspected_with(475 + 229, 1), ElementsAre(false, false));
  for (const uint32_t outer_one_in : {1, 16}) EXPECT_THAT(suspected_with(500, outer_one_in), ElementsAre(false));
  EXPECT_THAT(suspected_with(475 + 229, 16), ElementsAre(false, true))
      << "30 samples of the carrier's loss could be of so many packets";
}

TEST(Incidents, NameTheWholePathsWhereALegsSitesDoNot) {
  using Step = std::pair<std::string, std::string>;
  const auto summary = [](const char* site, std::vector<PathHit> paths) {
    return summary_of({.segment = results::Segment::leg, .carrier = "Blue", .site = site, .paths = std::move(paths)});
  };
  const PathHit onward{"east", "ops", "north-h", {}, Step{"north", "ops"}};
  EXPECT_EQ(summary("", {onward}), "Loss from north to ops (a leg of east to ops), on Blue");
  EXPECT_EQ(summary("", {onward, {"north", "ops", "north-h"}}), "Loss from north to ops, on Blue");
  EXPECT_EQ(summary("north", {{"east", "north", "east-h"}, onward}),
            "Loss on 2 paths to and from north (all from east), on Blue");
}

TEST(Incidents, LossThatNoStepIsSureOfJoinsItsHubsButNoCarriers) {
  std::string text;
  for (int number = 0; const char* site : {"a", "b", "c", "h"}) {
    text += fmt::format(
        "[[site]]\nname = '{0}'\nprefixes = ['10.{1}.0.0/16']\n{2}\n"
        "[[probe]]\nname = '{0}-h'\nsite = '{0}'\nposition = 'handoff'\ncarrier = 'Blue'\n",
        site, ++number, *site == 'a' ? "via = ['h']" : "");
  }
  const config::History history{{0, config::parse_network(text, "network.toml").value()}};
  const results::Episode loss{.start = 100, .end = 125, .sent = 1000, .lost = 300};
  const auto beside = [&](results::Segment step, const results::Episode& unplaced) {
    std::array rows{row_with("ab", step, loss), row_with("ac", results::Segment::wan, unplaced)};
    rows[0].from = "h-h";
    rows[0].carrier = step == results::Segment::leg ? "Blue" : "";
    rows[1].from = "a-h";
    rows[1].carrier = "";
    return group_incidents(rows, history);
  };
  const std::vector<Incident> one = beside(results::Segment::transit, loss);
  ASSERT_EQ(one.size(), 1);
  EXPECT_EQ(std::tuple(one[0].site, one[0].lost, one[0].end_to_end_paths.size()), std::tuple("h", 300U, 1U));
  EXPECT_EQ(beside(results::Segment::leg, loss).size(), 2);
  EXPECT_EQ(beside(results::Segment::transit, {.start = 20, .end = 400, .sent = 15'000, .lost = 4500}).size(), 2);
}

}  // namespace
}  // namespace sojourn::reports
