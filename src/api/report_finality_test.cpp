// What a report calls final is final on every collector, and never changes.
#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "api/fake_service_test.h"
#include "api/routes.h"
#include "fakes/world.h"

namespace sojourn::api {
namespace {

struct ReportFinality : testing::Test {
  /// Of Blue's report on the seconds from 600 to 900.
  boost::json::value state_at(std::string_view pointer) {
    std::optional<Response> response;
    const auto sink = std::make_shared<Reply::Sink>([&](Response given) { response = std::move(given); });
    routes.handle({.path = "/api/v1/report", .parameters = {{"start", "600"}, {"end", "900"}, {"carrier", "Blue"}}},
                  Reply(sink, {}, Address()));
    EXPECT_TRUE(world.run_until([&] { return response.has_value(); }, 60s));
    return boost::json::parse(*response.value().body).at_pointer(pointer);
  }

  fakes::World world{1};
  fakes::Host& host = world.boot({Role::collector, "c1"});
  FakeService service{host};
  Routes routes{host, host, service};
};

TEST_F(ReportFinality, ATotalWaitsForTheOtherCollectorsNextWord) {
  service.state.collectors = {{.name = "c1"}, {.name = "c2"}};
  service.state.oldest_unfinished = 899;
  EXPECT_EQ(state_at("/total/state"), "provisional");
  host.schedule(500ms, [this] { service.state.oldest_unfinished = 900; });
  EXPECT_EQ(state_at("/total/state"), "final");
}

TEST_F(ReportFinality, NorDoesAWordThatIsLateOrListsAHoldupMakeItProvisional) {
  service.state.collectors = {{.name = "c1"}, {.name = "c2"}};
  service.state.oldest_unfinished = 800;
  service.state.holdups = {{"north", "ops", 800}};
  service.state.others_heard_after = host.steady_now() - 1s;
  const auto late_word = host.after(2s, [this] { service.state = {.now = 2000s}; });
  EXPECT_EQ(state_at("/total/state"), "final");
}

TEST_F(ReportFinality, ATotalSaysThatItsStateIsNotKnownIfAWordNeverComes) {
  service.state.collectors = {{.name = "c1"}, {.name = "c2"}};
  service.state.oldest_unfinished = 899;
  EXPECT_THAT(serialize(state_at("/unavailable")), testing::Not(testing::HasSubstr("whether the total is final")));
  service.state.others_heard_after = host.steady_now() - 1s;
  world.run_for(5s);
  EXPECT_THAT(serialize(state_at("/unavailable")), testing::HasSubstr("whether the total is final"));
}

TEST_F(ReportFinality, ADeadLegIsNotFinalWhileTheRowsThatNameItsCarriersAreLacking) {
  service.use(or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16", via = ["hub"]}, {name = "ops", prefixes = "10.1.0.0/16"},
        {name = "hub", prefixes = "10.3.0.0/16"}]
probe = [{name = "north-h1", site = "north", position = "handoff", carrier = "Blue"},
         {name = "hub-h1", site = "hub", position = "handoff", carrier = "Red"},
         {name = "hub-h2", site = "hub", position = "handoff", carrier = "Blue"},
         {name = "ops-h1", site = "ops", position = "handoff", carrier = "Blue"}]
)",
                                             "test")));
  results::Row dead = path_row(600);
  dead.segment = results::Segment::leg;
  dead.carrier = "Blue";
  dead.lost = std::exchange(dead.delivered, 0);
  results::Answer earlier;
  service.answer_to = [&](const results::Query& query) {
    return query.episodes ? results::Answer() : query.start == 600 ? results::Answer{{dead}} : earlier;
  };
  EXPECT_EQ(state_at("/lines/0/state"), "final");
  earlier = {.unavailable = {{"out of reach", results::Omission::Kind::unreachable}}};
  EXPECT_EQ(state_at("/lines/0/state"), "provisional");
  earlier = {};
  earlier.silences[{config::id_of("north"), config::id_of("ops")}].awaited = SlotRange{540, 600};
  EXPECT_EQ(state_at("/lines/0/state"), "provisional");

  // Some packets arrived, and others may yet turn out to have crossed another carrier.
  results::Row alive = dead;
  alive.delivered = std::exchange(alive.lost, 0);
  earlier.rows = {alive};
  EXPECT_EQ(state_at("/lines/0/state"), "provisional");
  earlier = {.rows = {alive}, .unavailable = {{"out of reach", results::Omission::Kind::unreachable}}};
  EXPECT_EQ(state_at("/lines/0/state"), "provisional");
  earlier = {{alive}};
  EXPECT_EQ(state_at("/lines/0/state"), "final");
  earlier.rows[0].pending = 1;
  EXPECT_EQ(state_at("/lines/0/state"), "provisional");
}

}  // namespace
}  // namespace sojourn::api
