// Follows the groups that are not simply one packet that arrived: identical packets, copies, floods and missing
// packets.
#pragma once

#include "match/fate/patience.h"
#include "match/fate/twins/origins.h"

namespace sojourn::match {

class TwinFollower {
 public:
  /// Appends to `packets`. All must outlive this.
  TwinFollower(Window& window, Patience& patience, Survey& survey, Origins& origins, std::vector<Packet>& packets)
      : window_(window), patience_(patience), survey_(survey), origins_(origins), packets_(packets) {}

  /// For a group that the near stage saw in the second. Earlier and later stages are required where they can help.
  void follow(const Group& group);
  /// For bytes that passed before, and may be copies: each passage in the second is a repeat.
  void doubt_repeats(const Group& group);
  /// Makes a packet that seems to be alone unknown, if its arrival may be that of a twin which the window does not
  /// show.
  void contest(Packet& packet);

 private:
  bool follow_vanished(const Group& group);
  void add_repeats(const Group& group, const Sighting& sighting, uint32_t frames);
  void give_up_on(const Group& group);
  bool count_lone_stream(const Group& group, const Sighting& kind);
  void follow_kind(const Group& group, const Sighting& kind);
  void add_packets(const Group& group, const Pairing& pairing, bool hides_fates);
  void doubt_surplus_copies(std::span<Packet> packets);
  bool hand_offs_count_as_many(const Group& group);
  void doubt_copies_beside_drops(const Group& group, size_t first);
  void look_further(const Group& group, const Sighting& kind, std::span<Packet> packets);

  Window& window_;
  Patience& patience_;
  Survey& survey_;
  Origins& origins_;
  std::vector<Packet>& packets_;
  std::vector<Passage> senders_;
  std::vector<Passage> arrivals_;  // At the stage that the senders were last paired with.
};

}  // namespace sojourn::match
