#include "api/metrics/metrics.h"

#include <gmock/gmock.h>

#include "api/fake_service_test.h"
#include "store/inventory.h"

namespace sojourn::api {
namespace {

TEST(Metrics, ACounterOutlastsItsThresholdOnceItHasCounted) {
  Series series{"north", "ops", match::Segment::wan, "Blue", "with-no-sla"};
  const auto text = [&] { return metrics_text({.network = test_network()}, {series}, 1s); };
  const auto has_slow = testing::HasSubstr("sojourn_watch_slow_packets_total{");
  const auto has_varying = testing::HasSubstr("sojourn_watch_varying_packets_total{");
  EXPECT_THAT(text(), testing::Not(testing::AnyOf(has_slow, has_varying)));
  series.totals.slow = series.totals.varying = 5;
  EXPECT_THAT(text(), testing::AllOf(has_slow, has_varying));
}

TEST(Metrics, OnlyACollectorThatHasTheWholePeriodGivesPercentiles) {
  const Series series{"north", "ops", match::Segment::wan, "Blue", "", {}, DelayPercentiles{100, 200, 1}};
  Overview overview{.network = test_network()};
  EXPECT_THAT(metrics_text(overview, {series}, 1s), testing::HasSubstr("delay_p50_seconds"));
  overview.status.shards_lately_led_elsewhere = {
      store::shard_of(config::Lane::between(config::id_of("north"), config::id_of("ops")))};
  EXPECT_THAT(metrics_text(overview, {series}, 1s), testing::Not(testing::HasSubstr("delay_p50_seconds")));
}

TEST(Metrics, ABacklogExplainsOnlyTheLatenessOfItsOwnPaths) {
  Overview overview{.network = test_network()};
  cluster::Status& status = overview.status;
  status.now = 1001s;
  cluster::ProbeView& probe = status.probes.emplace_back(cluster::ProbeView{"isle-blue", "isle"});
  probe.collector = "c1";
  probe.silent_for = 0s;
  probe.status.unacknowledged_batches = 600 * slots_per_second;
  status.holdups = {{"isle", "ops", 100}, {"east", "ops", 200, {"isle-blue"}}, {"north", "ops", 900}};
  EXPECT_THAT(metrics_text(overview, {}, 1s),
              testing::AllOf(testing::HasSubstr("\nsojourn_cluster_unexplained_lag_seconds 900\n"),
                             testing::HasSubstr("\nsojourn_cluster_lag_apart_from_backlogs_seconds 100\n")));
}

}  // namespace
}  // namespace sojourn::api
