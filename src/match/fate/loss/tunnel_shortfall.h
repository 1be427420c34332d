// A busy tunnel between the two sites has a frame in every packet's wait, so by its frames alone nothing is ever lost
// beside it. But the far stage counts those frames among the direction's packets. What it lacks against the near
// stage's count was therefore lost, in the tunnel or outside it (journal/loss-beside-a-tunnel.md).
//
// The count does not say whose packets those were. They are taken to be those of the flows that cross in the clear, and
// only if the count has a lost packet for each.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/loss/packet_balance.h"
#include "match/fate/loss/volumes.h"
#include "match/fate/packet.h"

namespace sojourn::match {

class TunnelShortfall {
 public:
  /// `frames` are the tunnels' at the far stage.
  TunnelShortfall(const Window& window, PacketBalance& balance, const Series& frames);

  /// Whether the count has room for this missing packet's loss, and its flow crossed beside the tunnel. Its flow's
  /// samples just before and after it must have crossed, unless nothing came even by a slower tunnel.
  [[nodiscard]] bool includes(const Packet& packet);

 private:
  /// Of the packets that left from `first` to `last`, sampled or not.
  [[nodiscard]] double least_lost(Time first, Time last) const;
  /// What the count would lack if the tunnel lost packets as the flows beside it do. If it lacks more, the tunnel may
  /// be holding packets back, or packing several into a frame, and so may have the missing ones too.
  [[nodiscard]] double most_lost_like(double missing_samples, Time first, Time last) const;
  /// Whether the tunnel has frames whenever anything comes. One that begins or ends takes flows or gives them back.
  [[nodiscard]] bool is_at_work_throughout() const;
  [[nodiscard]] bool nothing_came_for(Time sent) const;

  const Window& window_;
  PacketBalance& balance_;
  const Series& frames_;
  Series left_;
  Series came_;
  bool has_room_ = false;
  boost::unordered_flat_map<const Account*, std::vector<Time>> missing_;  // Of the flows that cross, in order.
};

}  // namespace sojourn::match
