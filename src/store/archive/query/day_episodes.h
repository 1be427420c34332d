// Finds the episodes of a long period day by day, so that each day's can be stored.
//
// A day's episodes are found with some hours on each side in view. If no outage, loss or delay crosses either midnight,
// the day stands alone. The rest of the period is read in unbroken stretches. A day that has no shortcut is treated in
// just the same way, so every replica finds the same episodes, whatever it has stored.
#pragma once

#include "store/archive/query/plan.h"

namespace sojourn::store {

/// Tells one direction's rows apart.
struct RowName {
  match::Segment segment = match::Segment::wan;
  std::string from;
  std::string carrier;

  auto operator<=>(const RowName&) const = default;
};
[[nodiscard]] RowName row_name(const results::Figures& row, const results::Labels& labels);

/// A reader of episodes must learn of tunnels, and of time that has no trace, or it would take them for no trouble.
[[nodiscard]] inline bool may_hide_trouble(const results::Figures& row) {
  return row.extras.unseen != 0 || row.timeline.has_unrecorded();
}

/// A row with none is there too if it may have a move, or hide trouble. Any other is of no interest to that reader.
using EpisodesByRow = std::map<RowName, std::vector<results::Episode>>;

/// A sheet for a shortcut of episodes. `refs` are one direction's paths, over its reach.
[[nodiscard]] Result<Bytes> encode_episodes(const Pack& shortcut, Walk& walk, std::span<const Walk::Ref> refs);

/// Those of the plan's whole window, but for moves. `refs` are one direction's paths and episodes in it.
[[nodiscard]] Result<EpisodesByRow> episodes_by_days(Plan& plan, Walk& walk, std::span<const Walk::Ref> refs);
/// Completes one row's. Moves may last any time, and need only the timeline, which days keep.
[[nodiscard]] std::vector<results::Episode> with_moves(std::vector<results::Episode> episodes,
                                                       const results::Timeline& timeline);

}  // namespace sojourn::store
