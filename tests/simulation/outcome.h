// What a run showed.
#pragma once

#include <boost/describe/enum.hpp>
#include <map>
#include <string>

#include "base/time.h"

namespace sojourn::simulation {

/// One for each promise (docs/testing.md), one for progress, and one for the product throwing.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Promise, uint8_t,
    no_false_loss, counts_once, saved_survives, final_stays, bounds_hold, final_in_time, within_budget,
    progress, no_crash)
// clang-format on

struct Outcome {
  std::map<Promise, std::string> broken;   ///< With the first evidence for each.
  uint64_t trace = 0;                      ///< A hash of every message's time and size, and every row that was read.
  std::map<std::string, uint64_t> counts;  ///< What happened and what was checked, by name.

  bool operator==(const Outcome&) const = default;
};

}  // namespace sojourn::simulation
