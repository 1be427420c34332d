// The API on real collectors in a simulated world: what readers are told stays true, whichever collector they ask next.
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "api/client.h"
#include "api/routes.h"
#include "cluster/rig_test.h"

namespace sojourn::api {
namespace {

/// A rig whose collectors each serve the API. All its hand-offs are on Blue.
class ServedRig : public cluster::Rig {
 public:
  using Asked = std::vector<std::pair<std::string, std::string>>;

  ServedRig(uint64_t seed, int collectors) : Rig(seed, collectors, 4) {
    std::string text = cluster::network_text(sites);
    const std::string_view handoff = "position = \"handoff\"\n";
    for (size_t at = 0; (at = text.find(handoff, at)) != std::string::npos; at += handoff.size())
      text.insert(at + handoff.size(), "carrier = \"Blue\"\n");
    or_throw(order(cluster::order::Apply{"test", text}));
    world.run_for(10s);
    for (const auto& [name, server] : servers) serve(name);
    all_go_live();
  }

  void kill(const std::string& name) {
    servers[name].host->crash(true);
    routes_.erase(name);
    crash(name, true);
  }
  void revive(const std::string& name) {
    start(name);
    serve(name);
  }
  [[nodiscard]] std::string any() { return fmt::format("c{}", 1 + world.random()() % servers.size()); }

  /// Nothing if the collector is down, refuses, or takes over 8 s.
  [[nodiscard]] std::optional<std::string> get(const std::string& name, const std::string& route, const Asked& asked) {
    if (!routes_.contains(name)) return std::nullopt;
    const auto response = std::make_shared<std::optional<Response>>();
    const auto sink = std::make_shared<Reply::Sink>([response](Response given) { *response = std::move(given); });
    servers[name].host->post([routes = routes_[name].get(), reply = Reply(sink, {}, Address()), route, asked] {
      routes->handle({.path = "/api/v1/" + route, .parameters = {asked.begin(), asked.end()}}, reply);
    });
    if (!world.run_until([&] { return response->has_value(); }, 8s) || (*response)->status != 200) return std::nullopt;
    return *(*response)->body;
  }

 private:
  void serve(const std::string& name) {
    const Server& server = servers[name];
    routes_[name] = std::make_unique<Routes>(*server.host, *server.host, *server.collector);
  }

  std::map<std::string, std::unique_ptr<Routes>> routes_;
};

/// Every few seconds it ends the last fault, and kills, pauses or cuts off a collector, or cuts off a probe.
class Mischief {
 public:
  explicit Mischief(ServedRig& rig) : rig_(rig) {}

  void go_on() {
    if (rig_.world.now() < next_at_) return;
    end();
    auto& random = rig_.world.random();
    next_at_ = rig_.world.now() + 1s * (2 + random() % 12);
    const std::string name = rig_.any();
    switch (random() % 4) {
      case 0:
        return rig_.kill(dead_.emplace(name));
      case 1:
        return rig_.servers[name].host->pause(next_at_ - rig_.world.now());
      case 2:
        return rig_.isolate(name, random() % 2 == 0);
      default:
        std::next(rig_.probes.begin(), static_cast<ptrdiff_t>(random() % rig_.probes.size()))->second.cut = true;
    }
  }
  void end() {
    if (dead_) rig_.revive(*std::exchange(dead_, std::nullopt));
    rig_.world.heal_all();
    for (auto& [name, probe] : rig_.probes) probe.cut = false;
  }

 private:
  ServedRig& rig_;
  Nanos next_at_{};
  std::optional<std::string> dead_;
};

struct StreamFollower {
  ServedRig::Asked asked;
  size_t rows_a_second = 0;
  std::string cursor;
  std::string collector = "c1";
  std::map<results::Position, int> times_given;

  /// Returns whether the stream may have more.
  bool take_a_page(ServedRig& rig) {
    ServedRig::Asked all = asked;
    all.emplace_back("wait", "0");
    if (!cursor.empty()) all.emplace_back("cursor", cursor);
    const std::optional<std::string> body = rig.get(collector, "stream", all);
    if (!body || rig.world.random()() % 8 == 0) collector = rig.any();
    if (!body) return true;
    const Page page = or_throw(parse_page(*body));
    for (const results::Row& row : page.rows) ++times_given[position_of(row)];
    cursor = page.next.value();
    return !page.rows.empty() || !page.unavailable.empty();
  }
};

class ClusterReaders : public testing::TestWithParam<uint64_t> {};

TEST_P(ClusterReaders, AStreamGivesEveryRowOnceThroughFaultsAndFromAnyCollector) {
  ServedRig rig(GetParam(), GetParam() % 2 == 0 ? 3 : 6);
  const Second start = rig.now() + 3;
  constexpr Second seconds = 40;
  // Twelve paths have four segments each. Small pages keep a follower behind what a collector has in memory.
  std::vector<StreamFollower> followers{{{}, 48},
                                        {{{"limit", "5"}}, 48},
                                        {{{"src_site", "s1"}, {"segment", "wan"}}, 3},
                                        {{{"kind", "flow"}, {"dst_site", "s2"}}, 12}};
  for (StreamFollower& follower : followers)
    follower.asked.insert(follower.asked.end(),
                          {{"start", fmt::to_string(start)}, {"end", fmt::to_string(start + seconds)}});
  Mischief mischief(rig);
  for (; rig.now() < start + seconds + 5; rig.world.run_for(100ms)) {
    mischief.go_on();
    for (StreamFollower& follower : followers) follower.take_a_page(rig);
  }
  mischief.end();
  ASSERT_EQ(rig.await_final("c1", start, start + seconds, 120s), "");
  rig.world.run_for(15s);
  for (StreamFollower& follower : followers) {
    for (int dry = 0, pages = 0; dry < 5 && pages < 2000; ++pages, rig.world.run_for(100ms))
      dry = follower.take_a_page(rig) ? 0 : dry + 1;
    EXPECT_EQ(follower.times_given.size(), seconds * follower.rows_a_second) << follower.asked.front().first;
    EXPECT_THAT(follower.times_given, testing::Each(testing::Pair(testing::_, 1)));
  }
}

/// Blue's report on one second. Null if there is none, or it names something that it lacks.
boost::json::value whole_report(ServedRig& rig, const std::string& name, Second second) {
  const auto body = rig.get(
      name, "report", {{"carrier", "Blue"}, {"start", fmt::to_string(second)}, {"end", fmt::to_string(second + 1)}});
  const boost::json::value report = boost::json::parse(body.value_or("null"));
  return report.is_object() && report.at("unavailable").as_array().empty() ? report : nullptr;
}

bool has_a_final_total(const boost::json::value& report) {
  return report.is_object() && report.at_pointer("/total/state") == "final";
}

TEST_P(ClusterReaders, ATotalThatOneCollectorCallsFinalIsTheSameOnAllThroughFaults) {
  ServedRig rig(GetParam(), 6);
  Mischief mischief(rig);
  rig.world.run_for(5s);
  int compared = 0;
  for (const Second end = rig.now() + 90; rig.now() < end;) {
    const Second second = rig.now() - 2;
    boost::json::value first;
    for (; !has_a_final_total(first) && rig.now() < end; rig.world.run_for(50ms)) {
      mischief.go_on();
      first = whole_report(rig, rig.any(), second);
    }
    mischief.go_on();
    for (int others = 0; others < 3 && has_a_final_total(first); ++others) {
      const std::string name = rig.any();
      const boost::json::value next = whole_report(rig, name, second);
      if (next.is_null()) continue;
      ++compared;
      ASSERT_TRUE(has_a_final_total(next)) << name << " for second " << second;
      ASSERT_EQ(next.at("lines"), first.at("lines"));
    }
  }
  EXPECT_GT(compared, 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterReaders, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace sojourn::api
