// The commonest groups that are not plain, decided without gathering witnesses or habits.
//
// Those cost more than all the plain packets of a quiet lane. Each shortcut takes only groups that leave no room for
// another reading, and the rest go to the full rules.
#pragma once

#include "match/fate/patience.h"
#include "match/fate/twins/survey.h"

namespace sojourn::match {

class Shortcuts {
 public:
  /// Appends to `packets`. `extremes` are the segment's fastest and slowest plain packets. All must outlive this.
  Shortcuts(Window& window, Patience& patience, Survey& survey, const std::vector<PlainPacket>& extremes,
            std::vector<Packet>& packets)
      : window_(window), patience_(patience), survey_(survey), extremes_(extremes), packets_(packets) {}

  /// Where the network makes copies, one may land just when a lost twin was due.
  void expect_copies() { copies_expected_ = true; }
  /// False if the group needs the full rules. Nothing has then been added.
  bool follow(const Group& group);

 private:
  using Sightings = std::span<const Sighting>;

  bool follow_vanished(const Group& group, const Sighting& sent);
  bool follow_copied(const Group& group, const Sighting& sent, const Sighting& arrival);
  bool follow_spaced(const Group& group, Sightings near, Sightings far);
  void deliver(const Group& group, const Sighting& sent, const Sighting& arrival);
  [[nodiscard]] std::optional<DelayRange> plain_delays(const Sighting& sent, const Sighting& arrival) const;
  /// The first stage, which is then required. Unset if that is the near one.
  std::optional<Stage> upstream();
  bool is_blind(Stage stage);

  Window& window_;
  Patience& patience_;
  Survey& survey_;
  const std::vector<PlainPacket>& extremes_;
  std::vector<Packet>& packets_;
  std::array<std::optional<bool>, stage_count> blind_;
  bool copies_expected_ = false;
};

}  // namespace sojourn::match
