#include "cluster/sizing.h"

#include "cluster/charter/charter.h"

namespace sojourn::cluster {
namespace {

// Fitted to profiles of three collectors, over all three (journal/links-between-collectors.md).
constexpr double idle_cores = 0.5;
constexpr double seconds_a_batch = 185e-6;
constexpr double seconds_a_direction = 700e-6;
constexpr double seconds_a_record = 580e-9;
// For each record, and one copy.
constexpr double input_bytes = 17;
constexpr double result_bytes = 4;

constexpr double seconds_of_input_kept = 30;
constexpr double catch_up = 2;

}  // namespace

Sizing size_collectors(const config::Network& network, double records_per_second, size_t collectors) {
  const auto sites = static_cast<double>(network.sites.size());
  const auto batches = static_cast<double>(network.probes.size() * slots_per_second);
  const double directions = std::min(sites * (sites - 1), records_per_second);
  const auto working = static_cast<double>(collectors > 2 ? collectors - 1 : collectors);
  const double copies = std::min<double>(working, replicas_per_shard);
  const double held = records_per_second * copies / working;
  const double cores =
      idle_cores + batches * seconds_a_batch + directions * seconds_a_direction + records_per_second * seconds_a_record;
  // A batch may arrive at a collector that holds none of its shards. A block is made by one that holds it.
  const double sent = input_bytes * copies * (1 - 1 / working) + result_bytes * (copies - 1);
  return {.cores = catch_up * cores / working,
          .disk_bytes_written = catch_up * held * (input_bytes + 2 * result_bytes),
          .input_bytes = held * input_bytes * seconds_of_input_kept,
          .result_bytes_a_day = held * result_bytes * (24h / 1s),
          .bytes_to_peers = catch_up * records_per_second / working * sent};
}

}  // namespace sojourn::cluster
