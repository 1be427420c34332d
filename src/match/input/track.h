// One direction of a lane: its slices, and the groups that they are joined into.
//
// A slice is decoded and joined when a verdict first reads its slot, and usually only then. The join is a cache: it is
// let go as the seconds settle, and made again from the slices if an older second is asked for.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "match/input/block.h"
#include "match/input/group_table.h"
#include "match/input/holdings.h"
#include "match/input/thinned_index.h"

namespace sojourn::match {

class Translation;

/// A flow's name beyond a device that rewrites headers. It is the same if only TCP's numbers change.
struct Alias {
  FlowId flow = 0;
  bool is_kept_alike = false;  ///< A watch may cover one of the names and not the other.

  bool operator==(const Alias&) const = default;
};

class Track {
 public:
  /// With `reread`, a block gives up its bytes once it is joined, and asks for them if it has to be joined again.
  explicit Track(StageSet stages, std::function<SharedBytes(const Block&)> reread = {})
      : stages_(stages), reread_(std::move(reread)), groups_(stages) {}

  /// Has each slice changed before it is joined.
  void edit_slices_with(void (*edit)(batch::SliceView&)) { edit_ = edit; }

  void add(Stage stage, Block block);
  void forget(SlotRange slots);
  /// A probe of the stage, whose headers may state rates. It must outlive the track.
  void add(Stage stage, const Holdings& probe) { probes_[stage].push_back(&probe); }
  [[nodiscard]] const auto& probes(Stage stage) const { return probes_[stage]; }

  /// Makes these slots readable for a verdict on `second`. References to groups and sightings last until the next call.
  void join(Second second, SlotRange slots);
  /// Whether join() would change nothing. They are kept joined for the next seconds, too.
  bool is_joined(Second second, SlotRange slots);
  /// No second before this one is likely to be judged again.
  void release_before(Second second);

  [[nodiscard]] bool empty() const { return std::ranges::all_of(blocks_, &BlockList::empty); }
  [[nodiscard]] StageSet stages() const { return stages_; }
  [[nodiscard]] Stage first_stage() const { return std::countr_zero(stages_); }
  /// About how much memory its slices and its join take.
  [[nodiscard]] size_t bytes() const { return groups_.bytes() + block_bytes_; }
  /// In order of slot and node.
  [[nodiscard]] std::span<const Block> blocks(Stage stage, SlotRange slots) const {
    return blocks_[stage].within(slots);
  }
  /// Changes whenever flow ids may have changed their meaning.
  [[nodiscard]] uint64_t version() const { return version_; }
  [[nodiscard]] const GroupTable& groups() const { return groups_; }
  [[nodiscard]] FlowId id_of(const FlowKey& flow) { return groups_.flows().intern(flow); }
  /// False if no joined block is. True says nothing about a given window.
  [[nodiscard]] bool may_be_shed() const { return may_be_shed_; }
  [[nodiscard]] bool may_be_damaged() const { return may_be_damaged_; }
  [[nodiscard]] bool may_have_remarks() const { return may_have_remarks_; }
  /// Valid until the next call, or the next change.
  [[nodiscard]] ThinnedIndex& thinned(Stage stage, SlotRange slots) const;
  /// Its DSCP is 0: each sighting has its own.
  [[nodiscard]] const FlowKey& flow(FlowId id) const { return groups_.flows()[id]; }
  [[nodiscard]] batch::Fall fall_of(const Group& group, Stage stage, const Sighting& sighting) const;
  /// How many sightings after this one a flood left without records.
  [[nodiscard]] uint32_t unrecorded(const Sighting& sighting) const;

  /// Null unless one has paired some of its packets (translation.h). The aliases last no longer than it could.
  [[nodiscard]] Translation* translation() const { return translation_; }
  [[nodiscard]] bool has_aliases() const { return !aliases_.empty(); }
  [[nodiscard]] std::span<const Alias> aliases_of(FlowId flow) const {
    if (flow >= aliases_.size()) return {};
    return {aliases_[flow].data(), aliases_[flow].size()};
  }
  /// The flow whose alias it is, or else itself.
  [[nodiscard]] FlowId origin_of(FlowId flow) const {
    const auto found = origins_.find(flow);
    return found != origins_.end() ? found->second : flow;
  }
  /// From two sightings of one packet.
  void add_alias(FlowId flow, const Sighting& before, FlowId alias, const Sighting& after);

 private:
  friend Translation;

  void join(Stage stage, Block& block, ByteView upcoming);
  /// Leaves out the first of them, as far as they are known to be joined.
  [[nodiscard]] SlotRange unsure(SlotRange slots) const;
  void start_over();

  StageSet stages_;
  std::function<SharedBytes(const Block&)> reread_;
  void (*edit_)(batch::SliceView&) = nullptr;
  std::array<BlockList, stage_count> blocks_;
  std::array<boost::container::small_vector<const Holdings*, 2>, stage_count> probes_;
  GroupTable groups_;
  std::map<std::tuple<Slot, Node, uint32_t, uint32_t>, uint32_t> floods_;    // By slot, node, offset and tail.
  mutable std::vector<std::tuple<Stage, SlotRange, ThinnedIndex>> thinned_;  // Those asked for since the last change.
  Translation* translation_ = nullptr;
  std::vector<boost::container::small_vector<Alias, 1>> aliases_;  // By flow.
  boost::unordered_flat_map<FlowId, FlowId> origins_;
  uint64_t version_ = 0;
  bool may_be_shed_ = false;
  bool may_be_damaged_ = false;
  bool may_have_remarks_ = false;
  size_t block_bytes_ = 0;
  SlotRange joined_;                // Every block in it is joined.
  Slot kept_from_ = earliest_slot;  // Earlier blocks cannot be joined without starting over.
  Slot look_back_ = 0;              // The most slots before its second that a recent verdict read.
  Second look_back_needed_ = 0;
};

}  // namespace sojourn::match
