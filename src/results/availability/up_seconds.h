// The seconds in which a path's or a watch's own packets got through.
//
// A row's available seconds take in the short silences after those, and final rows never change. A report must not
// call such silence available, since a downlink that stops in the middle of a pass would then read as 100%. So a
// report's row has this count too. It travels as further entries of Row::watches, under ids that no watch has, so that
// a collector of an earlier release passes over them at any level.
#pragma once

#include "results/row.h"

namespace sojourn::results {

/// Adds nothing for time that 0.6.0 made final, which knew only of samples.
void add_up_seconds(Row& path, const Timeline& timeline);

/// Of the path itself if `watch` is empty. Unset if the row does not tell.
[[nodiscard]] std::optional<uint64_t> up_seconds_of(const Row& path, std::string_view watch);

}  // namespace sojourn::results
