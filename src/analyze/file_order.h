// The files of a capture ring are often given, or joined, in the order of their names and not of their stamps. The
// sealer waits only seconds for a late frame, so they are put in order first.
#pragma once

#include <atomic>

#include "analyze/analysis.h"

namespace sojourn::analyze {

/// One probe's files as one capture, in order of stamp. It reads each file once. Files that overlap are taken for
/// separate interfaces, and the capture vouches only for the time that all of those cover.
[[nodiscard]] Result<Capture> in_order(std::span<const Capture> files, bool clock_is_declared);

/// A lone file is nearly always in order, and reading it first would cost a third more. This reads it as it is. If it
/// proves to need in_order(), the reading fails and `is_out_of_order`, which must outlive it, is set.
[[nodiscard]] Capture presumed_in_order(const Capture& file, bool clock_is_declared,
                                        std::atomic<bool>& is_out_of_order);

}  // namespace sojourn::analyze
