// A sighting keeps only the microsecond in which it passed, and a burst's packets may share one. But a probe lists a
// flow's records in its tap's order. So the order within a microsecond is looked up there, for the few that tie.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "match/input/window.h"

namespace sojourn::match {

/// For the packets with no twin that entered a segment at one probe.
class PhotoFinish {
 public:
  PhotoFinish(const Window& window, Node from) : window_(window), from_(from) {}

  /// Whether a packet of its flow that left later came before it, in the microsecond of its arrival. `followers` left
  /// after it in its own microsecond, and came in the same one too.
  [[nodiscard]] bool is_overtaken(MarkedFlow flow, const Place& sent, const Place& arrival, size_t followers);

 private:
  /// A departure's slot and microsecond, and its place in its block.
  using Turn = std::tuple<Slot, uint64_t, size_t>;
  /// By flow and microsecond, where several share those. Each list is in order of arrival.
  using Ties = std::map<std::pair<uint32_t, uint64_t>, std::vector<Turn>>;

  [[nodiscard]] const Block& block_of(Stage stage, const Place& place) const;
  [[nodiscard]] size_t place_in_its_block(const Group& group, const Sighting& sent);
  [[nodiscard]] Ties ties_in(const Block& block);

  const Window& window_;
  Node from_;
  std::map<const Block*, Ties> ties_;
  boost::unordered_flat_map<const Group*, size_t> places_;  // Of the near blocks that have been read.
};

}  // namespace sojourn::match
