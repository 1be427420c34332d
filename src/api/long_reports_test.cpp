// Weeks and bare rows only save work: each answer must have the same bytes as one made from whole sums of the seconds.
#include <gmock/gmock.h>

#include "api/fake_service_test.h"
#include "api/routes.h"
#include "fakes/world.h"
#include "samples/archive_rig.h"

namespace sojourn::api {
namespace {

using results::Segment;
using samples::midnight;
using samples::Replica;

constexpr Second hour = 3600;
constexpr Second day = 24 * hour;
constexpr Second week = 7 * day;
static_assert(midnight % week == 0);

config::NetworkPtr two_carriers() {
  return or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16"}, {name = "ops", prefixes = "10.1.0.0/16"}]
probe = [{name = "north-1", site = "north", position = "handoff", carrier = "Blue"},
         {name = "north-2", site = "north", position = "handoff", carrier = "Red"},
         {name = "ops-1", site = "ops", position = "handoff", carrier = "Blue"},
         {name = "ops-2", site = "ops", position = "handoff", carrier = "Red"}]
watch = [{name = "voice", dst = "10.2.0.9/32"}]
sla = [{max_loss_percent = 30, max_p99_delay_ms = 900}, {watch = "voice", min_availability_percent = 50}]
maintenance = [{carrier = "Blue", site = "ops", start = 2026-01-16T00:00:00Z, end = 2026-01-16T02:00:00Z}]
)",
                                        "test"));
}

class LongReports : public testing::TestWithParam<int> {
 protected:
  /// What happens to Red's circuit from `ops`.
  enum Case : uint8_t { nothing, crosses_blue_at_times, always_crosses_blue, is_dead, is_unnamed_at_times, cases };

  LongReports() {
    summed_.archive->set_watches({{0, network_}});
    // Some days have no rows, and some outages cross a midnight.
    for (Second start = midnight - day; start <= midnight + 3 * week + day; start += day) {
      if (start != midnight + 15 * day && draw(4) == 0) continue;
      add_run(start - 6 + draw(3) * hour);
    }
    add_run(midnight + 4 * week);
    settle();
  }

  Second draw(Second count) { return static_cast<Second>(random_() % count); }

  void add_run(Second start) {
    const std::string down = fmt::format("ops-{}", draw(3));
    std::vector<match::Verdict> verdicts;
    for (Second time = start; time < start + 12; ++time) {
      verdicts.push_back(verdict_at(time, "north", "ops", ""));
      verdicts.push_back(verdict_at(time, "ops", "north", time > start + 2 && time < start + 9 ? down : ""));
    }
    const results::Block block = maker_.next(verdicts);
    for (const Replica* one : {&summed_, &plain_}) one->commit({&block, 1});
  }

  void settle() {
    for (int round = 0; round < 2; ++round) {
      for (summed_.maintain(5min); summed_.archive->has_work_left();) summed_.maintain();
    }
  }

  void expect_the_same() const {
    for (const char* carrier : {"Blue", "Red"}) expect_the_same("report", {{"carrier", carrier}});
    for (const char* route : {"report", "matrix"}) expect_the_same(route, {});
    expect_the_same("incidents", {{"flows", "0"}});
  }

  Replica summed_;

 private:
  match::Verdict verdict_at(Second time, const std::string& src, const std::string& dst, const std::string& down) {
    const auto what = static_cast<Case>(GetParam() % cases);
    match::Verdict verdict = samples::random_verdict(random_, time, src, dst, 4);
    for (match::Entry& entry : verdict.segments.at(static_cast<size_t>(Segment::wan)).entries) {
      const Case own = entry.from == "ops-2" ? what : nothing;
      const bool is_one_of_the_times = time / day % 5 == 0;
      if (own != is_unnamed_at_times || !is_one_of_the_times)
        entry.carrier = entry.from.ends_with('1') ? "Blue" : "Red";
      if (own == always_crosses_blue || (own == crosses_blue_at_times && is_one_of_the_times))
        entry.other_carriers = {"Blue"};
      if (entry.from == down || own == is_dead) {
        const match::Tally lost{.counts = {.lost = 50}};
        entry.path = lost;
        entry.flows = {lost};
      }
    }
    return verdict;
  }

  [[nodiscard]] std::string body_of(const Request& request, bool is_plain) const {
    fakes::World world(1);
    fakes::Host& host = world.boot({Role::collector, "c1"});
    FakeService service(host);
    service.use(network_);
    service.answer_to = [&](results::Query query) {
      if (is_plain) query.focus.reset();
      return (is_plain ? plain_ : summed_).read(query);
    };
    Routes routes(host, host, service, [] { return true; });
    Response response{.status = 0};
    const auto sink = std::make_shared<Reply::Sink>([&](Response given) { response = std::move(given); });
    routes.handle(request, Reply(sink, {}, Address{}));
    EXPECT_TRUE(world.run_until([&] { return response.status != 0; }, 40s));
    EXPECT_EQ(response.status, 200);
    return response.body ? *response.body : "";
  }

  void expect_the_same(const std::string& route, decltype(Request::parameters) parameters) const {
    parameters.emplace_back("start", std::to_string(midnight - day));
    parameters.emplace_back("end", std::to_string(midnight + 3 * week + 2 * day));
    const Request request{.path = "/api/v1/" + route, .parameters = parameters};
    EXPECT_EQ(body_of(request, false), body_of(request, true)) << route;
  }

  config::NetworkPtr network_ = two_carriers();
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  samples::ChainMaker maker_{0};
  Replica plain_{store::ArchiveLayout()};  ///< It is never maintained.
};

TEST_P(LongReports, AreTheSameFromWeeksAndBareRowsAlsoAfterALateSecond) {
  expect_the_same();
  add_run(midnight + 9 * day + 5 * hour);
  expect_the_same();
  settle();
  summed_.reopen();
  for (const char* tier : {"pathweeks", "poolweeks", "episodeweeks"})
    EXPECT_GE(or_throw(summed_.disk->list(fmt::format("results/0/{}", tier))).size(), 3);
  expect_the_same();

  int reads = 0;
  const results::Query two_weeks{.start = midnight, .end = midnight + 2 * week, .step = 0};
  std::ignore = summed_.archive->answer(two_weeks, samples::both_shards, {}, 0, [&] { return ++reads > 0; });
  EXPECT_EQ(reads, 8) << "a file, a listing and two sheets for each week";
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongReports, testing::Range(0, 5));

}  // namespace
}  // namespace sojourn::api
