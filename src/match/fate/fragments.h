// A datagram is delivered only if every fragment that entered the segment left it. A record stands for its first
// fragment, and probes list the pieces of the datagrams that they did not see whole (batch/reassembly.h).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/patience.h"
#include "match/fate/spells.h"

namespace sojourn::match {

class Fragments {
 public:
  explicit Fragments(Window& window);

  /// False if every first fragment that arrived stands for a whole datagram.
  [[nodiscard]] bool may_be_torn() const { return may_be_torn_; }
  /// Takes back the delivery of those that arrived with less than they left with. If the near stage `hides_twins`, a
  /// whole arrival does not make up for a torn one.
  void judge(std::span<Packet> packets, Patience& patience, bool hides_twins);

  /// Whether the sighting is of a first fragment, and its probe did not see all the others.
  [[nodiscard]] bool is_torn(Stage stage, const Group& group, const Sighting& first) const {
    return pieces_of(stage, group, first, {only(first.node), first.at() + window_.loss_wait}).has_value();
  }

 private:
  using Pieces = std::vector<batch::Piece>;
  enum class Arrival : uint8_t { none, torn, cut_off, unclear, scattered, mixed, whole };

  /// What one block has under one name.
  struct Listing {
    const Block* block = nullptr;
    Pieces pieces;
  };

  /// These probes, in the slots that begin by then.
  struct Scope {
    NodeSet probes = 0;
    Time until = 0;
  };

  /// What a stage saw of a datagram, whose first fragment passed at `first`.
  [[nodiscard]] Pieces pieces_of(Stage stage, const batch::Incomplete& datagram, const Place& first, Scope scope) const;
  /// The same for a sighting's. Nothing if it is whole.
  [[nodiscard]] std::optional<Pieces> pieces_of(Stage stage, const Group& group, const Sighting& sighting,
                                                Scope scope) const;
  [[nodiscard]] Arrival arrival_at(Stage stage, const Packet& packet) const;
  /// Only the tap that has a tunnel's first piece knows whose bytes the others carry. Whether `pieces` may lack some
  /// that one of `others` saw just then.
  [[nodiscard]] bool may_be_scattered(Stage stage, const Pieces& pieces, NodeSet others, Slot slot) const;
  [[nodiscard]] const Spells& near_blind();
  void doubt_torn_entry(Packet& packet);
  void excuse_torn_in_the_wan(Packet& packet);
  void judge(Packet& packet, Patience& patience);

  Window& window_;
  const Track& track_;
  boost::unordered_flat_map<std::pair<Stage, uint32_t>, std::vector<Listing>> pieces_;
  boost::unordered_flat_set<const Group*> unsorted_;  // Some sighting of these may be a twin or a copy.
  boost::unordered_flat_map<std::pair<Stage, Slot>, NodeSet> orphans_;  // The probes that list pieces with no start.
  std::optional<Spells> near_blind_;
  bool may_be_torn_ = false;
  bool hides_twins_ = false;
};

}  // namespace sojourn::match
