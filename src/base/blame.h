// Why a delay is degraded, as text: one or more faults, separated by "; ". A fault names its own probe first.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace sojourn {

/// The views point into `blame`.
[[nodiscard]] std::vector<std::string_view> faults_in(std::string_view blame);

/// The fault without its figure, which differs from path to path and from second to second.
[[nodiscard]] std::string kind_of_fault(std::string_view fault);

/// Appends the faults of `more` whose kind `blame` lacks.
void add_blame(std::string& blame, std::string_view more);

}  // namespace sojourn
