// A notice that a new outside tunnel carries none of one site's packets, since it was as busy while they all crossed.
// A long outage leaves a verdict no such time to read, so the finding is saved (docs/matching.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

struct TunnelUser {
  /// It passes for a notice of a host that nobody has, so a release that does not know it ignores it.
  static constexpr uint8_t mark = most_one_in_log2;
  static constexpr uint32_t most_frames = 0xfff;

  uint32_t name = 0;    ///< Of the tunnel and the site.
  uint32_t frames = 0;  ///< In its busiest second.

  /// It is stored, so it must never change.
  [[nodiscard]] static uint32_t name_of(uint32_t ends, config::SiteId site) {
    return static_cast<uint32_t>((uint64_t{ends} << 32 | site) * 0x9e3779b97f4a7c15 >> 32) & ~most_frames;
  }
  [[nodiscard]] static std::optional<TunnelUser> in(const auto& notice) {
    if (notice.kind != Notice::Kind::host_elsewhere || notice.one_in_log2 != mark) return std::nullopt;
    return TunnelUser{notice.trait & ~most_frames, notice.trait & most_frames};
  }
  [[nodiscard]] Notice notice(SlotRange slots) const {
    return {slots, Notice::Kind::host_elsewhere, name | std::min(frames, most_frames), mark};
  }
};

}  // namespace sojourn::batch
