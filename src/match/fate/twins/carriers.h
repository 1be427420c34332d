// Packets that are sent over several named carriers at once. In `wan` each copy counts under its own carrier.
//
// The network file says which taps are on which circuit. But taps that see each other's frames also show one packet on
// two carriers, and its copy on the second must then be neither counted nor called lost. Other packets tell which it
// is.
#pragma once

#include <list>
#include <map>
#include <set>

#include "match/fate/lone.h"
#include "match/fate/twins/onward.h"

namespace sojourn::match {

/// A group that holds only one carrier's sightings at the segment's stages, and none at later ones.
struct Share {
  Group group{};
  const Group* whole = nullptr;
  std::array<Crowd, 2> crowds;
  NodeSet probes = 0;
  /// Set if its own sightings cannot decide it: its tap may only have seen another carrier's frame, or the far stage
  /// does not tell carriers apart.
  std::optional<Fate> fate;
  std::optional<Blindness> hidden_by;       ///< Another carrier's near tap was blind to what arrived by it.
  std::optional<Blindness> copy_missed_by;  ///< What arrived may be a copy that left unseen, and that a hub swapped.
  bool may_be_image = false;                ///< Its tap may only have seen the frames that another share counts.
  bool may_have_strayed = false;            ///< Another carrier has an arrival that may be its own.
};

class Carriers {
 public:
  Carriers(Window& window, OnwardCopies& onward);

  /// Appends a share for each carrier by which the group left. False if it is to be followed whole.
  bool split(const Group& group, std::list<Share>& shares);

  /// Whether one of these seems to have changed carriers, though packets go over several at once. Its own copy may be
  /// lost, and the other have left unseen.
  bool may_be_two_copies(std::span<const PlainPacket> packets);

  /// Whether a hub swaps the copies in `shares`, while a near tap misses some. All groups must then be split anew.
  bool finds_missed_copies(const std::list<Share>& shares);

  /// Later slots could still show how the taps are placed.
  [[nodiscard]] bool is_unsure() const { return taps_ == Taps::unclear; }

 private:
  /// A bit for each carrier: that of its first near probe.
  using Set = NodeSet;
  enum class Taps : uint8_t { separate, overlapping, unclear };
  struct Votes;
  /// What the window's packets show of one carrier.
  struct Service {
    bool brings_copies = false;
    // When the first and the last packet left that it alone took, and delivered.
    Time first = INT64_MAX;
    Time last = INT64_MIN;
  };

  [[nodiscard]] Set carriers_of(std::span<const Sighting> sightings) const;
  [[nodiscard]] const Blindness* blindness_on(Set carriers) const;
  [[nodiscard]] const Blindness* hiding_its_original(std::span<const Sighting> near, Set carrier, Set came) const;
  [[nodiscard]] bool meet_at_a_hub(Set carriers) const { return (carriers & ~at_one_hub_) == 0; }
  [[nodiscard]] const Blindness* missing_a_copy(const Group& group, const Sighting& sent) const;
  [[nodiscard]] Taps survey();
  [[nodiscard]] Taps weigh(SlotRange sent_in);
  void go_by_circuits();
  const Service& service_of(Set carrier);
  bool are_queued_copies(Set left);
  bool may_be_flooded(const Group& group, Set carrier);
  bool doubt_copies_to_a_hub(const Group& group, Set left, std::list<Share>& shares);
  bool arrivals_pass_one_tap();
  bool split_by_count(const Group& group, std::list<Share>& shares);
  void vote(bool forward, SlotRange sent_in, Votes& votes) const;
  void add_share(const Group& group, Set carrier, std::list<Share>& shares) const;

  Window& window_;
  OnwardCopies& onward_;
  ByNode<Set> carrier_of_;        // 0 for a probe that is on none of them.
  Set at_one_hub_ = 0;            // A site on the way may pass a packet from one of these to another.
  Set unmatched_ = 0;             // No far probe has their names.
  Set changing_ = 0;              // Only their circuits lead them to a far probe.
  std::vector<Blindness> blind_;  // The near taps, by their own word.
  std::vector<Blindness> missing_copies_;
  std::set<Address> copying_hosts_;  // Only if there are such spells.
  std::optional<Taps> taps_;
  bool goes_by_circuits_ = false;
  bool hub_crosses_ = false;       // Packets are seen to change carriers where those meet at a hub.
  bool only_hub_crosses_ = false;  // And nothing else speaks for taps that overlap.
  std::optional<bool> copies_arrive_;
  std::optional<bool> arrivals_pass_one_tap_;
  std::map<Node, Service> services_;  // By the carrier's bit, once asked for.
  std::set<FlowId> briefly_copied_;   // With those: the flows that leave by several carriers only for a spell.
  // At the near site and the far one: the carriers whose frames have passed unseen by any other carrier's tap.
  std::array<Set, 2> exclusive_{};
};

/// When the first stage's tap on one carrier missed, unawares, a copy that the next stage saw, in order. Such an
/// arrival is no stranger, since the other carrier's tap saw the same bytes.
[[nodiscard]] std::vector<Blindness> missed_copies(const Window& window, const Stretch& stretch);

}  // namespace sojourn::match
