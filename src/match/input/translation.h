// The second step of the join, for packets whose headers change between two stages (docs/nat.md).
//
// Such a packet has a group under each set of headers. While a Translation lives, the two are one, so every rule sees
// an ordinary packet. It is undone afterwards: pairs that outlived a verdict would make the next depend on slots that
// it did not ask for, and each segment needs flows named as at its own near stage.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// Gives a sighting the digest's last bits that `model` has, so that the two count as the same bytes.
inline void make_alike(Sighting& sighting, const Sighting& model) {
  sighting.tail = model.tail;
  sighting.bits_cut = model.bits_cut;
}

/// When the stage's probes were blind, or have yet to report.
[[nodiscard]] std::vector<Blindness> unseen_spans(const Window& window, Stage stage);

struct Look;

class Translation {
 public:
  /// Sightings that have gone from one group to another.
  struct Move {
    Group* source;
    Group* target;
    Group::Cell cell;  ///< As it was.
    Stage stage;
  };

  /// Between the window's stages, in either track of its route. That must be joined, and not change meanwhile.
  Translation(const Window& window, Track& track);
  Translation(const Translation&) = delete;
  Translation& operator=(const Translation&) = delete;
  ~Translation();

  [[nodiscard]] bool empty() const { return moves_.empty(); }
  [[nodiscard]] std::span<const Move> moves() const { return moves_; }
  /// Pairs the packets of earlier slots too. No sighting moves that could already be read.
  void reach_back(Slot begin);

 private:
  [[nodiscard]] bool has_candidates() const;
  /// Visits a Look for each group that the stage has in these slots, unless it is paired already.
  void look_at(Stage stage, SlotRange slots, auto visit) const;
  void gather(SlotRange settled, std::vector<Look>& looks) const;
  /// Sightings in `settled` stay where they are.
  void pair(SlotRange settled);
  void merge(const Group& source, const Group& target, const Sighting& model, SlotRange settled);
  void relist(SlotRange slots);

  Track& track_;
  Stage from_;
  Stage to_;
  SlotRange slots_;
  Time slack_;
  std::vector<Blindness> blind_;
  bool is_sketch_ = false;  // Only the packets of the verdict's own second are paired.
  Slot earliest_moved_ = latest_slot;
  std::vector<Move> moves_;
  std::forward_list<Crowd> crowds_;
  // What the blocks had before.
  std::vector<std::pair<const Group**, const Group*>> listings_;
  std::vector<std::pair<Block*, Remarks>> remarks_;
};

/// Both directions of a route. Packets that come back bound the clocks, and show which hosts answer.
class Translations {
 public:
  /// In an outage, only the way back shows which addresses are one host's.
  explicit Translations(const Window& window) : forth_(window, *window.route.track) {
    if (records_in(window.route.track->blocks(window.from, window.slots)) > 0)
      back_.emplace(window, *window.route.reverse);
  }

 private:
  Translation forth_;
  std::optional<Translation> back_;
};

}  // namespace sojourn::match
