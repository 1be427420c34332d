// The demo's table of paths.
#pragma once

#include <span>
#include <string>

#include "results/row.h"

namespace sojourn::demo {

/// One line for each direction and `from` probe in `rows`, which are path rows of one segment, in order of time. If
/// there are more than `most_lines`, those with the most to say are kept.
[[nodiscard]] std::string live_table(std::span<const results::Row> rows, size_t most_lines);

}  // namespace sojourn::demo
