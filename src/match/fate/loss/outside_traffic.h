// What a stage's probes saw of traffic with an address of no site, slot by slot (packet/outside.h).
//
// Such traffic is ordinary. It says something of a missing packet only if it came to that packet's own end or was
// encrypted, and is enough to carry it (journal/rows-3.md).
#pragma once

#include <boost/container/flat_set.hpp>

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// The ends of a flow that a NAT may have left alone.
struct Ends {
  uint32_t server = 0;
  uint32_t client = 0;
  uint32_t service = 0;    ///< Its packet::one_way_end(), if its port is known.
  bool may_answer = true;  ///< In disguise, its packets may be among a batch's `outside_answers`.
  bool is_tag = false;     ///< Only a witness's 16 bits of the server are known.

  Ends() = default;
  explicit Ends(const FlowKey& flow);
  explicit Ends(const Account& account);
};

/// The outside frames that could be some packets.
struct Heard {
  NodeSet nodes = 0;
  uint64_t frames = 0;
  uint64_t busiest_slot = 0;
  uint64_t busiest_second = 0;
  size_t slots = 0;
  /// Otherwise only a bit was set, as another end may have done. The frames are then those of all unnamed ends.
  bool is_named = false;

  explicit operator bool() const { return nodes != 0; }
};

class Outside {
 public:
  Outside(const Window& window, Stage stage, SlotRange slots);
  Outside(const Window& window, Stage stage) : Outside(window, stage, window.slots) {}

  /// Says whether the lane may have been working in slots that have no far record.
  using MayWork = std::function<bool(const Outside&, SlotRange)>;
  /// Its at() also counts local frames to the server, where those may be the lane's (packet/local_end.h).
  [[nodiscard]] static Outside at_far_stage(Window& window, std::span<const Packet> packets,
                                            const MayWork& may_work = nullptr);
  [[nodiscard]] bool counts_local() const { return counts_local_; }
  [[nodiscard]] bool counts_by_port() const { return !one_way_services_.empty(); }
  /// Says anew which local frames at() counts: those to the server, and those that run one way to one of `services`.
  /// Call it before chance().
  void count_local(bool to_servers, boost::container::flat_set<uint32_t> services) {
    counts_local_ = to_servers;
    one_way_services_ = std::move(services);
  }
  /// Of an end from packet/local_end.h, if a batch names it.
  [[nodiscard]] uint64_t local_frames(uint32_t end, SlotRange slots = {earliest_slot, latest_slot}) const;

  [[nodiscard]] Heard at(const Ends& ends, SlotRange slots) const;
  [[nodiscard]] Heard encrypted(SlotRange slots) const;
  [[nodiscard]] Heard all(SlotRange slots) const;
  [[nodiscard]] NodeSet nodes() const { return nodes_; }
  /// That ends like these would seem to have heard in these slots, though they did not.
  [[nodiscard]] double chance(const Ends& like, SlotRange slots) const;

 private:
  [[nodiscard]] Heard gather(SlotRange slots, auto frames_in) const;

  SlotRange range_;
  boost::container::small_vector<boost::container::small_vector<std::pair<Node, const batch::Header*>, 2>, 32> slots_;
  NodeSet nodes_ = 0;
  bool counts_local_ = false;
  boost::container::flat_set<uint32_t> one_way_services_;
  mutable boost::unordered_flat_map<std::tuple<Slot, Slot, bool, bool>, double> chances_;
};

/// Tells whether some packets' ends heard from outside more often than other ends' bits would make them seem to.
class Hearings {
 public:
  explicit Hearings(const Outside& outside) : outside_(outside) {}

  Heard add(const Ends& ends, SlotRange slots);

  [[nodiscard]] size_t heard() const { return heard_; }
  [[nodiscard]] size_t named() const { return named_; }
  /// Whether those that are not named are more than the unheard ones imply.
  [[nodiscard]] bool beat_chance() const;
  /// Whether the batches show that most heard nothing.
  [[nodiscard]] bool are_mostly_unheard() const;

 private:
  struct Question {
    Ends ends;
    SlotRange slots;
    bool is_heard;
  };

  const Outside& outside_;
  std::vector<Question> unnamed_;
  size_t heard_ = 0;
  size_t named_ = 0;
};

/// Whether so many outside frames are enough to be the packets that so many samples stand for.
[[nodiscard]] bool can_hide(uint64_t frames, uint64_t samples, unsigned one_in_log2);

}  // namespace sojourn::match
