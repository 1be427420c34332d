// Asks for a packet's ways (way_search.h), with all the taps that may have missed it.
//
// Nearly all of a flow's packets are seen by the same taps in the same order, and so have the same ways. The search
// therefore runs once for each such shape.
#pragma once

#include <boost/container_hash/hash.hpp>

#include "match/legs/burst.h"
#include "match/legs/way_search.h"

namespace sojourn::match {

struct PossibleWay {
  Journey seen;
  uint64_t gaps = 0;      ///< A bit for each visit after which it may have passed a tap unseen.
  NodeSet missed_by = 0;  ///< The taps that must have missed it, if it went this way.
};
using PossibleWays = boost::container::small_vector<PossibleWay, 2>;

struct SharedStep {
  /// From the most that can be said of it to the least.
  enum class Kind : uint8_t {
    timed,      ///< Every way has it, and ends it at `to`.
    crossed,    ///< Every way has it, and has a later sighting. `to` is the latest of those.
    last,       ///< Every way ends with it.
    uncertain,  ///< Every way has it, and only some end with it.
    unshared,   ///< Some ways lack it.
  };

  Visit from;
  Visit to{};
  Kind kind = Kind::timed;
};
using SharedSteps = boost::container::small_vector<SharedStep, 6>;

/// Each step that some way has. If no way fits, each sighting may have begun any.
[[nodiscard]] SharedSteps shared_steps(const Route& route, const Burst& burst, const PossibleWays& ways);

class WayFinder {
 public:
  /// `ends_blind` is of the source's hand-offs and the destination's. Neither it nor `customs` is read until later.
  WayFinder(const Route& route, Window& window, const Customs& customs, const std::array<Spells, 2>& ends_blind)
      : route_(route), window_(window), customs_(customs), ends_blind_(ends_blind) {}

  /// For one packet with at most one arrival. Empty if no way fits.
  [[nodiscard]] PossibleWays find(const Burst& burst);
  /// The only way of a packet that arrived, if each stop on it was seen. Otherwise null. It lasts until the next call.
  [[nodiscard]] const Way* find_plain(FlowId flow, std::span<const Visit> visits);
  /// For a packet that arrived by those hand-offs: whether a hub's sighting is of a second copy, which left towards
  /// another that has joined the group. `wan` does not look for such a copy, since the source sent only one.
  [[nodiscard]] bool may_be_a_second_copy(FlowId flow, const Visit& one, std::span<const Visit> visits, NodeSet served);
  /// Whether all the copies of a missing packet that left the source were for other receivers.
  [[nodiscard]] bool left_only_for_others(const Burst& burst);

 private:
  /// All that a search reads of its question.
  using Shape = boost::container::small_vector<uint32_t, 16>;
  struct ShapeHash {
    size_t operator()(const Shape& shape) const { return boost::hash_range(shape.begin(), shape.end()); }
  };

  [[nodiscard]] WayQuestion question_on(FlowId flow, std::span<const Visit> visits) const;
  [[nodiscard]] NodeSet may_have_missed(std::span<const Visit> visits) const;
  [[nodiscard]] const Ways& answer(const WayQuestion& question);

  const Route& route_;
  Window& window_;
  const Customs& customs_;
  const std::array<Spells, 2>& ends_blind_;
  GroupWays group_ways_{route_, window_};
  TreeSigns signs_{route_, window_, group_ways_, customs_.blind()};
  boost::unordered_flat_map<Shape, Ways, ShapeHash> answers_;
  Ways latest_;  // An answer that is not kept.
};

}  // namespace sojourn::match
