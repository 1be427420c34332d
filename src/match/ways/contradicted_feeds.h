// A packet that `fed_by` leaves no way is followed without it (legs/way_search.h). So a verdict's legs show where the
// declaration is wrong: none of a group's packets came from a site that it lists, and some came from another.
#pragma once

#include "config/network.h"
#include "match/verdict.h"

namespace sojourn::match {

/// A sentence for each way by which the verdict's groups came, though their `fed_by` does not list it.
[[nodiscard]] std::vector<std::string> contradicted_feeds(const Verdict& verdict, const config::Network& network);

}  // namespace sojourn::match
