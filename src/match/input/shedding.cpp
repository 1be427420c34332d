// The part of Shedding for cores that slices list (batch/shared_cores.h). Most lanes have none.
#include "match/input/shedding.h"

#include "batch/shared_cores.h"

namespace sojourn::match {

void Shedding::for_each_stage(auto visit) const {
  for (unsigned rest = stages_; rest != 0; rest &= rest - 1) visit(*track_, std::countr_zero(rest));
  for (unsigned rest = other_stages_; rest != 0; rest &= rest - 1) visit(*other_, std::countr_zero(rest));
}

std::optional<uint64_t> Shedding::listed_digest(const Group& group, const Sighting& sighting) const {
  if (!batch::has_id_outside_core(track_->flow(group.flow))) return std::nullopt;
  const uint64_t digest = track_->groups().digest_of(group, sighting);
  bool is_listed = false;
  for_each_stage([&](const Track& track, Stage stage) {
    is_listed = is_listed || track.thinned(stage, slots_).lists_core(packet::core_of(digest));
  });
  return is_listed ? std::optional(digest) : std::nullopt;
}

int Shedding::zeros_beside_lists(const Group& group, const Sighting& sighting) const {
  const auto digest = listed_digest(group, sighting);
  return digest ? batch::zeros_by_id(*digest) : group.leading_zeros;
}

bool Shedding::sheds_its_core(const Track& track, Stage stage, const Group& group, const Sighting& sighting) const {
  const uint32_t core = packet::core_of(track_->groups().digest_of(group, sighting));
  const size_t kind = sighting.is_watched ? 1 : 0;
  const auto lists_it = [&](const Block& block) {
    return block.shared_cores && std::ranges::binary_search(*block.shared_cores, core);
  };
  for (const Block& block : track.blocks(stage, slots_)) {
    if (lists_it(block)) continue;
    uint8_t bits = sighting.is_watched ? block.watch_shed_bits : block.shed_bits;
    if (block.thinned) {
      bits = std::max(bits, (*block.thinned)[kind].shed_bits_of(track_->flow(group.flow)));
      for (const Alias& alias : track_->aliases_of(group.flow))
        bits = std::max(bits, (*block.thinned)[kind].shed_bits_of(track_->flow(alias.flow)));
    }
    if (bits > group.leading_zeros) return true;
  }
  // A header's rate is for the directions that have no slice.
  for (const Holdings* probe : track.probes(stage)) {
    for (const Held& held : probe->batches(slots_)) {
      if (held.header->shed_bits[kind] > group.leading_zeros &&
          track.blocks(stage, {held.slot, held.slot + 1}).size() < track.probes(stage).size())
        return true;
    }
  }
  return false;
}

bool Shedding::is_thinned_unlike(const Group& group, const Sighting& sighting, std::optional<Stage> only_at) const {
  if (!lists_cores_ || !listed_digest(group, sighting)) return false;
  bool is_found = false;
  for_each_stage([&](const Track& track, Stage stage) {
    is_found = is_found || (stage == only_at.value_or(stage) && sheds_its_core(track, stage, group, sighting));
  });
  return is_found;
}

}  // namespace sojourn::match
