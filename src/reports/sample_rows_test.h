// A small network, and rows of its paths.
#pragma once

#include "config/network.h"
#include "results/row.h"

namespace sojourn::reports {

inline config::NetworkPtr test_network() {
  return or_throw(config::parse_network(R"(
site = [{name = "north", prefixes = "10.2.0.0/16"}, {name = "ops", prefixes = "10.1.0.0/16"},
        {name = "=<b>", prefixes = "10.3.0.0/16"}]
probe = [{name = "north-h1", site = "north", position = "handoff", carrier = "Blue"},
         {name = "north-h2", site = "north", position = "handoff", carrier = "Red"},
         {name = "north-h3", site = "north", position = "handoff", carrier = "Red"},
         {name = "ops-h1", site = "ops", position = "handoff"}]
watch = [{name = "telecommand", dst = "10.1.0.0/24", dst_port = 7001}]
sla = [{max_loss_percent = 1, max_p99_delay_ms = 20, min_coverage_percent = 99},
       {src_site = "=<b>", dst_site = "ops", max_loss_percent = 1}]
)",
                                        "test"));
}

inline results::Row path_row(Second time, const std::string& from = "north-h1") {
  const bool northbound = from.starts_with("ops");
  return {.time = time,
          .state = results::State::final,
          .src_site = northbound ? "ops" : "north",
          .dst_site = northbound ? "north" : "ops",
          .from = from,
          .delivered = 10};
}

}  // namespace sojourn::reports
