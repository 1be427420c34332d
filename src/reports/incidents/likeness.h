// The measures by which episodes are compared, to tell whether they have one cause.
#pragma once

#include <algorithm>

#include "base/range_set.h"
#include "config/history.h"
#include "results/episodes/episode.h"

namespace sojourn::reports {

/// How far two paths' times for one cause may lie apart.
inline constexpr Second slack = 3;
/// This many paths that share no site with the strongest show that the carrier itself failed.
inline constexpr size_t least_paths_elsewhere = 3;

/// With no more, a few stray losses can stretch an episode by minutes.
inline constexpr uint64_t most_vague_losses = 40;
/// One cause's shares lost on two paths differ by no more.
inline constexpr double widest_ratio = 3;

inline const config::Network& network_at(Second time, const config::History& history) {
  return *config::versions_during(history, time, time + 1).front().network;
}

inline bool is_vague(const results::Episode& episode) {
  return episode.trouble == results::Trouble::loss && episode.lost <= most_vague_losses;
}

inline double share_lost(const results::Episode& episode) {
  return episode.lost == 0 ? 1 : static_cast<double>(episode.lost) / static_cast<double>(episode.sent);
}

inline double share_of_time_in(const results::Episode& episode, const results::Episode& other) {
  const Second shared = std::min(episode.end, other.end) - std::max(episode.start, other.start);
  return shared <= 0 ? 0 : static_cast<double>(shared) / static_cast<double>(episode.end - episode.start);
}

inline SlotRange time_of(const auto& one) { return {one.start - slack, one.end + slack}; }

/// Whether `seconds` hold most of it. An outage was one throughout, where a burst's ends may be stray losses.
inline bool is_mostly_in(const results::Episode& episode, const RangeSet& seconds) {
  const auto inside = static_cast<Second>((seconds & SlotRange{episode.start, episode.end}).size());
  return 4 * inside >= (episode.trouble == results::Trouble::outage ? 3 : 2) * (episode.end - episode.start);
}

inline bool overlap(const auto& one, const auto& other) {
  return one.start < other.end + slack && other.start < one.end + slack;
}

}  // namespace sojourn::reports
