// The rates at which some stages can be compared (docs/rates.md).
//
// A probe lowers a flow's rate by keeping only the digests that start with so many zeros, its shed bits. Those rates
// nest, so the stages have in common what passes the most shed bits that any of their slices gives the flow.
#pragma once

#include "match/input/track.h"

namespace sojourn::match {

class Shedding {
 public:
  Shedding() = default;
  /// Valid until the track next changes.
  Shedding(const Track& track, std::initializer_list<Stage> stages, SlotRange slots) : track_(&track), slots_(slots) {
    for (const Stage stage : stages) include(track, stage);
  }

  /// Heeds one more stage, which may be of one other track. Groups must still be those of the first.
  void include(const Track& track, Stage stage) {
    if (&track != track_) other_ = &track;
    (&track == track_ ? stages_ : other_stages_) |= 1U << stage;
    for (const Holdings* probe : track.probes(stage)) {
      if (!probe->may_be_shed()) continue;
      for (const Held& held : probe->batches(slots_)) {
        const auto [unwatched, watched] = held.header->shed_bits;
        raise(unwatched, watched, watched);
      }
    }
    if (!track.may_be_shed()) return;
    for (const Block& block : track.blocks(stage, slots_)) {
      raise(block.shed_bits, block.watch_shed_bits, block.most_thinned);
      (&track == track_ ? listing_ : other_listing_) |= block.most_thinned > 0 ? 1U << stage : 0;
      lists_cores_ |= block.shared_cores != nullptr;
    }
  }

  /// The shed bits of an unwatched flow.
  [[nodiscard]] uint8_t bits_of(FlowId flow) const { return std::max(unwatched_bits_, listed_bits(flow, false)); }
  /// The same for the flow of any sighting. They apply to the rate at which it was selected.
  [[nodiscard]] uint8_t bits_of(const Group& group, const Sighting& sighting) const {
    if (!sighting.is_watched && !sighting.watch_only) return bits_of(group.flow);
    return watched_bits_of(group.flow);
  }
  [[nodiscard]] uint8_t watched_bits_of(FlowId flow) const { return std::max(watched_bits_, listed_bits(flow, true)); }
  /// No watched flow has more.
  [[nodiscard]] uint8_t most_watched_bits() const {
    return (listing_ | other_listing_) == 0 ? watched_bits_ : std::max(watched_bits_, base_bits);
  }
  /// For flows whose slices are too old to say that they are watched.
  [[nodiscard]] uint8_t watched_bits() const { return watched_bits_; }
  /// Those of an unwatched flow that no slice lists.
  [[nodiscard]] uint8_t unlisted_bits() const { return unwatched_bits_; }

  /// What shed bits are compared with: the digest's leading zeros, unless a slice lists its core.
  [[nodiscard]] int zeros_of(const Group& group, const Sighting& sighting) const {
    return lists_cores_ ? zeros_beside_lists(group, sighting) : group.leading_zeros;
  }
  [[nodiscard]] bool lists_cores() const { return lists_cores_; }
  [[nodiscard]] bool goes_by_id(const Group& group, const Sighting& sighting) const {
    return lists_cores_ && listed_digest(group, sighting);
  }
  /// Whether a slice lists its core, and another, which does not, would have left it out.
  [[nodiscard]] bool is_thinned_unlike(const Group& group, const Sighting& sighting,
                                       std::optional<Stage> only_at = {}) const;

  /// Whether it is in the path's even sample, and so would have been kept whatever its flow.
  [[nodiscard]] bool is_even(const Group& group, const Sighting& sighting) const {
    return zeros_of(group, sighting) >= base_bits && !sighting.watch_only;
  }
  /// Whether a row counts it.
  [[nodiscard]] bool is_sample(const Group& group, const Sighting& sighting) const {
    return is_even(group, sighting) || zeros_of(group, sighting) >= bits_of(group, sighting);
  }
  /// Whether every probe of the stages would have kept it.
  [[nodiscard]] bool keeps(const Group& group, const Sighting& sighting) const {
    return is_sample(group, sighting) && (!lists_cores_ || !is_thinned_unlike(group, sighting));
  }

  [[nodiscard]] bool thins_unlisted_flows() const { return unwatched_bits_ > 0 || watched_bits_ > 0; }
  [[nodiscard]] bool keeps_all() const { return base_bits == 0 && watched_bits_ == 0; }

  uint8_t base_bits = 0;  ///< Those of the even sample: the most that any flow has.

 private:
  void for_each_stage(auto visit) const;
  [[nodiscard]] std::optional<uint64_t> listed_digest(const Group& group, const Sighting& sighting) const;
  [[nodiscard]] int zeros_beside_lists(const Group& group, const Sighting& sighting) const;
  [[nodiscard]] bool sheds_its_core(const Track& track, Stage stage, const Group& group,
                                    const Sighting& sighting) const;

  void raise(uint8_t unwatched, uint8_t watched, uint8_t most_thinned) {
    unwatched_bits_ = std::max(unwatched_bits_, unwatched);
    watched_bits_ = std::max(watched_bits_, watched);
    base_bits = std::max({base_bits, unwatched, most_thinned});
  }

  /// Beyond a NAT, probes list the flow under another name.
  [[nodiscard]] uint8_t listed_bits(FlowId flow, bool is_watched) const {
    if ((listing_ | other_listing_) == 0) return 0;
    uint8_t bits = bits_under(flow, is_watched);
    for (const Alias& alias : track_->aliases_of(flow)) bits = std::max(bits, bits_under(alias.flow, is_watched));
    return bits;
  }

  [[nodiscard]] uint8_t bits_under(FlowId flow, bool is_watched) const {
    uint8_t bits = 0;
    for (unsigned rest = listing_; rest != 0; rest &= rest - 1)
      bits = std::max(bits,
                      track_->thinned(std::countr_zero(rest), slots_).shed_bits(flow, track_->flow(flow), is_watched));
    for (unsigned rest = other_listing_; rest != 0; rest &= rest - 1)
      bits = std::max(bits, other_->thinned(std::countr_zero(rest), slots_).shed_bits(track_->flow(flow), is_watched));
    return bits;
  }

  uint8_t unwatched_bits_ = 0;  // These two are for flows that no slice lists.
  uint8_t watched_bits_ = 0;
  unsigned listing_ = 0;  // A bit for each stage that lists some.
  unsigned other_listing_ = 0;
  unsigned stages_ = 0;  // A bit for each that is heeded.
  unsigned other_stages_ = 0;
  bool lists_cores_ = false;
  const Track* track_ = nullptr;
  const Track* other_ = nullptr;
  SlotRange slots_;
};

}  // namespace sojourn::match
