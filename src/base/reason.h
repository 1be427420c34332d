#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <cstdint>

namespace sojourn {

/// Why something is unknown. The names appear in rows, and the numbers in stored data: add only at the end.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Reason, uint8_t,
    capture_drops,      // The ring, the NIC or the capture file's writer dropped frames.
    link_down,
    offload,            // The tap saw merged frames that never crossed the wire.
    frames_cut_short,
    not_capturing,      // Before the first frame, after the last, or between two runs.
    spool_lost,
    clock_step,
    tap_silent,         // A busy tap fell wholly silent.
    over_budget,
    retired,
    never_reported,     // Six hours of waiting passed.
    settings_differ,
    tap_missed_packets, // A later stage saw packets that this stage did not.
    packets_rewritten,
    clock_uncertain,
    identical_packets)
// clang-format on

inline const char* name_of(Reason reason) { return boost::describe::enum_to_string(reason, "unknown"); }

}  // namespace sojourn
