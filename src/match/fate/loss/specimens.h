// Compares the two stages' specimens (packet/specimens.h). They tell a thin flow's loss from a device that changes
// which of its packets the far stage samples, though the samples are the same in both cases.
#pragma once

#include <map>

#include "batch/headcount.h"
#include "match/fate/loss/packet_balance.h"
#include "match/fate/packet.h"

namespace sojourn::match {

enum class FlowChange : uint8_t {
  none,
  edited,   ///< Packets of the flow arrive, and none is known to have left like that.
  renamed,  ///< The same for a flow of its service that never left, which it may have become.
};

/// Each question is about one of those_drawn_anew(). Where the probes listed too little, the answer is no, or none.
class SpecimenComparison {
 public:
  /// It reads the near stage's specimens in `departures`, and the far stage's in the window.
  SpecimenComparison(const Window& window, SlotRange departures);

  /// Whether the two stages have a specimen of its flow in common.
  [[nodiscard]] bool show_that_its_flow_crosses(const Packet& packet);
  /// For a packet whose flow is not shown to cross.
  [[nodiscard]] FlowChange change_in_flow_of(const Packet& packet);
  /// Whether losing that share of packets takes all of its flow's specimens so often that a change would hide much
  /// loss.
  [[nodiscard]] bool may_all_be_lost(const Packet& packet, double share_lost) const;
  /// Whether nothing of its flow came when it was due, and nor did any flow that never left.
  [[nodiscard]] bool show_that_nothing_came_for(const Packet& packet, const PacketBalance& balance);

 private:
  struct Listed {
    Slot slot = 0;
    batch::Specimens specimens;
  };
  /// What became of the flows in a range of names that only one stage lists.
  struct Unpaired {
    std::vector<Slot> strangers;          ///< When those came that share no specimen with a flow that left. In order.
    std::vector<uint32_t> renamed;        ///< Those that left, and came unchanged under another name. In order.
    bool nat_explains_strangers = false;  ///< As many flows that left may have lost just their specimens.
  };

  [[nodiscard]] std::optional<uint32_t> name_of(const Packet& packet) const;
  /// The slots in which the packet, had it arrived, would have a specimen of its flow before it.
  [[nodiscard]] SlotRange due_slots(const Packet& packet) const;
  /// A flow with fewer than packet::specimens_of_a_flow has no other unsampled packets.
  [[nodiscard]] size_t count_that_left(uint32_t name) const;
  [[nodiscard]] bool came(uint32_t name, SlotRange slots) const;
  [[nodiscard]] bool lists_all(Stage stage, SlotRange slots) const;
  [[nodiscard]] const Unpaired& unpaired(uint32_t first, uint32_t last);

  const Window& window_;
  std::vector<Blindness> near_blindness_;  // In the second.
  std::vector<Listed> near_;
  std::vector<Listed> far_;
  std::optional<bool> is_near_whole_;
  std::map<uint32_t, bool> crosses_;                            // By name.
  std::map<std::pair<uint32_t, uint32_t>, Unpaired> unpaired_;  // By range of names.
};

}  // namespace sojourn::match
