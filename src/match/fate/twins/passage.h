// From a stage's sightings of the same bytes to the packets that passed it, with copies set aside.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/twins/habits.h"

namespace sojourn::match {

/// A repeat this soon may well be the network's copy. Retransmissions mostly take longer.
inline constexpr Time usual_longest_echo = 100'000;

/// One packet at one stage.
struct Passage {
  Time at = 0;
  const Sighting* sighting = nullptr;
  NodeSet seen_by = 0;
  uint32_t copies = 0;    ///< Sightings that are known to be copies of it.
  bool is_slow = false;   ///< One of those came over copy_spacing later.
  bool doubtful = false;  ///< It may be a copy of the passage before it.
  bool unclear = false;   ///< Nothing can tell it from a copy.
  /// If not 0, it has no stamp that is surely its own, and passed up to this long after `at`.
  Time blur = 0;
  bool comes_again = false;  ///< Another carrier brought it later, and that copy may be the one that goes on.
  // As an arrival:
  bool odd = false;        ///< Neighbours show the usual delays, and no sender is left for it at one of those.
  bool shaded = false;     ///< A wildcard could have sent it, so it is no copy for sure.
  bool contested = false;  ///< A wildcard explains it as well as a known sender does.

  void lose_stamp() { blur = std::max(blur, in_micros(batch::fold_window)); }
};

/// The same bytes this many times are a stream, and more of them are to be expected.
inline constexpr size_t fewest_in_a_stream = 3;
inline constexpr size_t fewest_in_a_rhythm = 16;

inline NodeSet nodes_of(std::span<const Passage> passages) {
  NodeSet nodes = 0;
  for (const Passage& passage : passages) nodes |= only(passage.sighting->node);
  return nodes;
}

/// The probes that saw every one of them.
inline NodeSet seeing_all(std::span<const Passage> passages) {
  NodeSet nodes = ~NodeSet{0};
  for (const Passage& passage : passages) nodes &= passage.seen_by;
  return nodes;
}

inline Time shortest_gap(std::span<const Passage> passages) {
  Time gap = INT64_MAX;
  for (size_t index = 1; index < passages.size(); ++index)
    gap = std::min(gap, passages[index].at - passages[index - 1].at);
  return gap;
}

inline Time widest_blur(std::span<const Passage> passages) {
  return passages.empty() ? 0 : std::ranges::max_element(passages, {}, &Passage::blur)->blur;
}

using FlowSet = boost::unordered_flat_set<FlowId>;

/// Those of which a probe folded more frames into one record than its own copying explains.
[[nodiscard]] FlowSet flows_with_runs(const Window& window, Stage stage, const Habits& habits);
/// Those whose identical packets are stamped apart, but so close that a queue may bring them together.
[[nodiscard]] FlowSet flows_with_close_repeats(const Window& window, Stage stage, const Habits& habits);

/// Whether a stage's sightings of a group are too many to pair.
[[nodiscard]] bool is_flood(std::span<const Sighting> sightings);

/// What a record says of its hop limit.
struct Hops {
  batch::Fall fall;
  uint8_t low_limit = 0;  ///< 0 unless it is low.
};

/// In order of time. Leaves out the sightings whose bytes differ from `like`. If twins `mingle`, no probe's
/// sighting is known for a copy of another's. `packets_sent` tells how many with these bytes an earlier stage saw.
void find_passages(std::span<const Sighting> sightings, const Sighting& like, const Habits& habits, bool mingle,
                   std::vector<Passage>& passages, const std::function<Hops(const Sighting&)>& hops_of = {},
                   const std::function<size_t()>& packets_sent = {});

/// Of a stage's sightings in the window. The first stage is required if they seem to go round a loop.
void find_passages(Window& window, const Group& group, Stage stage, const Sighting& like, const Habits& habits,
                   bool mingle, std::vector<Passage>& passages);

}  // namespace sojourn::match
