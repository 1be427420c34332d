// How often incidents are joined, missed or changed on made-up days (docs/incidents.md).
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "reports/incidents/made_day_test.h"
#include "reports/incidents/settling.h"

namespace sojourn::reports {
namespace {

constexpr int trials = 200;

/// Among 12 sites, `long_paths` at one of them lose 10% for ten minutes. Meanwhile `bursts` of 3 s hit paths between
/// the others. Returns how many of those are taken into the long incident.
ptrdiff_t bursts_taken_in(uint64_t long_paths, uint64_t bursts, std::mt19937_64& random) {
  constexpr uint64_t other_sites = 11;
  std::vector<results::Row> rows;
  const auto add = [&](uint64_t src, uint64_t dst, Second start, uint32_t seconds) {
    rows.push_back({.src_site = fmt::to_string(src), .dst_site = fmt::to_string(dst), .carrier = "Blue"});
    rows.back().from = fmt::format("{}{}", seconds == 3 ? "burst" : "long", rows.size());
    rows.back().episodes = {{.start = start, .end = start + seconds, .sent = 100UL * seconds, .lost = 10UL * seconds}};
  };
  for (uint64_t path = 0; path < long_paths; ++path)
    path % 2 == 0 ? add(other_sites, path / 2, 100, 600) : add(path / 2, other_sites, 100, 600);
  for (uint64_t burst = 0; burst < bursts; ++burst) {
    const uint64_t src = random() % other_sites;
    const uint64_t dst = (src + 1 + random() % (other_sites - 1)) % other_sites;
    add(src, dst, static_cast<Second>(100 + random() % 597), 3);
  }
  const std::vector<Incident> incidents = group_incidents(rows, blank_history());
  return std::ranges::count_if(std::ranges::max_element(incidents, {}, &Incident::lost)->paths,
                               [](const PathHit& path) { return path.from.starts_with("burst"); });
}

TEST(IncidentErrors, ALongLossTakesInNoBurstOfABusyPathThatWasOtherwiseClean) {
  std::mt19937_64 random(1);
  for (const int long_paths : {2, 6, 22}) {
    for (const int bursts : {1, 3, 6}) {
      for (int trial = 0; trial < trials; ++trial)
        ASSERT_EQ(bursts_taken_in(long_paths, bursts, random), 0) << long_paths << " " << bursts;
    }
  }
}

TEST(IncidentErrors, EveryIncidentOfADayOnThinPathsIsFoundOrItsPathIsNamed) {
  DayShape shape;
  shape.seed = 2;
  shape.sites = 12;
  shape.samples_per_path = 10;
  const DayScore score = MadeDay(shape).score();
  EXPECT_THAT(score.unnamed_misses, testing::IsEmpty());
  EXPECT_LE(score.misses.size(), 5) << "naming a path is no leave to find less";
  EXPECT_EQ(score.invented, 0);
}

/// Those that had settled after `known` seconds, as they are listed once `recorded` seconds are final.
std::set<std::string> settled_incidents(DayShape day, Second known, Second recorded) {
  day.known_seconds = recorded;
  std::set<std::string> texts;
  for (const Incident& one : MadeDay(day).score().incidents) {
    if (settled_by(one) <= MadeDay::midnight + known) texts.insert(json::serialize(json_of(one)));
  }
  return texts;
}

void expect_no_later_change(double samples_per_path, double background_loss, uint64_t seed) {
  const DayShape day{4, 6 * 3600, samples_per_path, background_loss, 450, seed};
  for (const Second known : {3600, 2 * 3600}) {
    const std::set<std::string> then = settled_incidents(day, known, known);
    EXPECT_FALSE(then.empty());
    EXPECT_EQ(then, settled_incidents(day, known, day.seconds)) << samples_per_path;
  }
}

TEST(IncidentErrors, LaterSecondsChangeNoIncidentThatHasSettled) {
  for (const double rate : {3, 320}) expect_no_later_change(rate, 0.001, 1);
  expect_no_later_change(10, 0.005, 1);
}

TEST(IncidentErrors, NorOnThinPathsThatAlwaysLoseTwoPercent) { expect_no_later_change(10, 0.02, 25); }

}  // namespace
}  // namespace sojourn::reports
