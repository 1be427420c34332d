// Reads [[watch]] tables. Private to this module.
#pragma once

#include "config/network.h"
#include "config/section.h"

namespace sojourn::config {

[[nodiscard]] std::optional<uint32_t> read_one_in(const Section& section);

/// Appends a Watch for each combination of the table's lists. The network's rate must have been read.
void read_watch(const Section& section, const std::string& name, Network& network);

}  // namespace sojourn::config
