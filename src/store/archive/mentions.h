// What the table of mentions holds for one flow: the minutes in which it has rows (docs/formats/archive.md).
#pragma once

#include "base/codec.h"
#include "base/time.h"

namespace sojourn::store {

inline constexpr uint64_t longest_mentioned_run = 8;

/// `minutes` are their starts, in order, and none is before `time`, which is the sheet's.
inline void write_mentions(ByteWriter& out, std::span<const Second> minutes, Second time) {
  while (!minutes.empty()) {
    size_t run = 1;
    while (run < std::min(minutes.size(), longest_mentioned_run) && minutes[run] == minutes[run - 1] + 60) ++run;
    out.varint((minutes.front() - time) / 60 * longest_mentioned_run + run - 1);
    time = minutes[run - 1] + 60;
    minutes = minutes.subspan(run);
  }
}

/// Adds to `minutes`.
inline void read_mentions(ByteView bytes, Second time, std::vector<Second>& minutes) {
  for (ByteReader in(bytes); !in.rest().empty();) {
    const auto code = static_cast<uint32_t>(in.varint());
    time += static_cast<Second>(code / longest_mentioned_run) * 60;
    for (uint64_t left = code % longest_mentioned_run + 1; left > 0; --left, time += 60) minutes.push_back(time);
  }
}

}  // namespace sojourn::store
