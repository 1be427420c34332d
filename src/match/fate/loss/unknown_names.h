// A probe lists a thinned flow under the name that it sees. Only a pair shows which flow that was before a NAT, and the
// probe may have kept too few of its packets to make one (journal/bugs/rates-8.md).
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// The most shed bits that the far stage lists in `due` for a name that fits no flow which is known, or 0. A missing
/// packet with fewer leading zeros may have arrived under that name, and been left out.
[[nodiscard]] uint8_t shed_bits_of_unknown_names(const Window& window, SlotRange due);

}  // namespace sojourn::match
