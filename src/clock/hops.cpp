#include "clock/hops.h"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/prefetch.h"
#include "batch/hop_lists.h"
#include "clock/site_memo.h"
#include "packet/digest.h"

namespace sojourn::clock {
namespace {

/// A hop sample this far ahead of its pair's median is taken for two different packets with the same bytes.
constexpr Us implausible_head_start = 5000;
constexpr size_t least_hop_samples = 3;
/// Stands for a depth of one, with no test of plausibility.
constexpr size_t spot_check = 0;

/// The timelines of one site's probes, in order of probe. The crossings made from them name places in this list.
using Site = std::span<const Timeline* const>;

/// A tap that was missing frames may have kept only the second of two identical packets. Paired with the first, it
/// would seem to arrive before it left.
bool may_follow_a_missed_twin(const batch::Header& header, uint32_t offset_us) {
  return std::ranges::any_of(header.unhealthy, [&](const batch::Unhealthy& part) {
    return part.begin_us <= offset_us && offset_us < part.end_us + implausible_head_start;
  });
}

/// What reached the second tap while the first was blind may be a twin of what the first saw later. While another
/// hand-off was blind, it may be that one's copy.
bool arrived_unseen(Site site, const Crossing& crossing, bool outbound) {
  const Timeline* first = site[crossing.from];
  return std::ranges::any_of(site, [&](const Timeline* tap) {
    if (tap != first && (outbound || !tap->shares_stage_with(*first))) return false;
    const batch::Header* header = tap->header(crossing.received.slot);
    return header != nullptr && may_follow_a_missed_twin(*header, crossing.received.offset_us);
  });
}

/// The first `depth` samples in each direction of each header, which are those that probes share most.
template <typename Visit>
void for_each_hop_sample(const Timeline& timeline, size_t depth, Visit&& visit) {
  for (Slot slot = timeline.slots().begin; slot < timeline.slots().end; ++slot) {
    const batch::Header* header = timeline.header(slot);
    if (header == nullptr) continue;
    std::array<size_t, 2> taken{};
    for (const batch::HopSample& sample : header->hop_samples) {
      if (sample.repeated) continue;
      const bool wanted = taken[sample.direction == batch::Direction::outbound ? 0 : 1]++ < depth;
      if (wanted && !may_follow_a_missed_twin(*header, sample.offset_us)) visit(slot, sample);
      if (taken[0] >= depth && taken[1] >= depth) break;
    }
  }
}

void prefetch_hop_samples(const Timeline& timeline) {
  constexpr size_t samples_per_line = 64 / sizeof(batch::HopSample);
  for (Slot slot = timeline.slots().begin; slot < timeline.slots().end; ++slot) {
    const batch::Header* header = timeline.header(slot);
    for (size_t at = 0; header != nullptr && at < header->hop_samples.size(); at += samples_per_line)
      prefetch_line(&header->hop_samples[at]);
  }
}

/// What one site's edges and hand-offs saw of one digest.
struct Hop {
  uint64_t digest = 0;
  std::array<uint32_t, 2> sightings{};
  Crossing crossing;  ///< From the edge to the hand-off.
  batch::Direction direction = batch::Direction::outbound;
  bool is_unfit = false;

  [[nodiscard]] bool is_one_packet() const { return sightings[0] == 1 && sightings[1] == 1 && !is_unfit; }
};

bool is_edge(const Timeline* timeline) { return timeline->probe().position == config::Position::edge; }

bool shows_inbound(const batch::Header* header, uint64_t digest) {
  return header != nullptr && std::ranges::any_of(header->hop_samples, [&](const batch::HopSample& sample) {
           return sample.direction == batch::Direction::inbound && sample.digest == digest;
         });
}

/// Whether a slot's inbound samples show this digest, or are too full to.
bool may_hold_inbound(const batch::Header* header, uint64_t digest) {
  if (header == nullptr) return false;
  bool has_inbound = false;
  bool is_covered = batch::lists_all_hops(*header, batch::Direction::inbound);
  for (const batch::HopSample& sample : header->hop_samples) {
    if (sample.direction == batch::Direction::outbound) continue;
    has_inbound = true;
    is_covered |= sample.digest > digest;
  }
  return (has_inbound && !is_covered) || shows_inbound(header, digest);
}

bool may_have_passed(const Timeline& handoff, uint64_t digest, Slot around) {
  return may_hold_inbound(handoff.header(around), digest) || shows_inbound(handoff.header(around - 1), digest) ||
         shows_inbound(handoff.header(around + 1), digest);
}

/// Whether the edge may have seen an inbound packet again when the hand-off did. What it saw earlier may then be a
/// faster carrier's copy, which the other hand-off missed without saying so.
bool may_have_come_again(const Timeline& edge, const Crossing& crossing, uint64_t digest) {
  return crossing.received.slot < crossing.sent.slot && may_hold_inbound(edge.header(crossing.sent.slot), digest);
}

/// Whether two hand-offs have an inbound sample in common.
bool has_inbound_copies(Site site) {
  if (std::ssize(site) - std::ranges::count_if(site, is_edge) < 2) return false;
  thread_local boost::unordered_flat_map<uint64_t, const Timeline*> scratch;
  auto& seen = scratch;
  seen.clear();
  for (const Timeline* timeline : site) {
    if (is_edge(timeline)) continue;
    // Those that repeat count too, since at a tap that makes copies nearly all do.
    for (Slot slot = timeline->slots().begin; slot < timeline->slots().end; ++slot) {
      const batch::Header* header = timeline->header(slot);
      if (header == nullptr) continue;
      for (const batch::HopSample& sample : header->hop_samples) {
        if (sample.direction == batch::Direction::inbound && (!sample.repeated || header->copy_lag_us > 0) &&
            seen.try_emplace(sample.digest, timeline).first->second != timeline)
          return true;
      }
    }
  }
  return false;
}

/// A NAT changes the end of each digest, so the hand-off beyond it shares too few with the edges to time a hop. Adds
/// the packets of such hand-offs by the part that a NAT leaves alone. Other flows may carry the same bytes, so all of
/// the site's samples with that part count as sightings.
void add_translated_hops(Site site, size_t depth, std::vector<Hop>& hops) {
  std::vector<size_t> shared(site.size());
  for (const Hop& hop : std::span(hops).subspan(1)) shared[hop.crossing.to] += hop.is_one_packet() ? 1 : 0;
  boost::unordered_flat_map<uint64_t, size_t> places;
  for (size_t node = 0; node < site.size(); ++node) {
    if (is_edge(site[node]) || shared[node] >= least_hop_samples) continue;
    for_each_hop_sample(*site[node], depth, [&](Slot slot, const batch::HopSample& sample) {
      if (!places.try_emplace(packet::portable_part_of(sample.digest), hops.size()).second) return;
      hops.push_back({.digest = sample.digest,
                      .crossing = {.to = static_cast<Node>(node), .received = {slot, sample.offset_us}},
                      .direction = sample.direction});
    });
  }
  const auto note = [&](size_t node, Slot slot, const batch::HopSample& sample) {
    const auto place = places.find(packet::portable_part_of(sample.digest));
    if (place == places.end()) return;
    Hop& hop = hops[place->second];
    ++hop.sightings[is_edge(site[node]) ? 0 : 1];
    if (!is_edge(site[node])) return;
    hop.crossing.from = node;
    hop.crossing.sent = {slot, sample.offset_us};
    hop.is_unfit |= sample.digest == hop.digest || sample.direction != hop.direction || sample.repeated ||
                    may_follow_a_missed_twin(*site[node]->header(slot), sample.offset_us);
  };
  for (size_t node = 0; node < site.size() && !places.empty(); ++node) {
    for (Slot slot = site[node]->slots().begin; slot < site[node]->slots().end; ++slot) {
      const batch::Header* header = site[node]->header(slot);
      if (header == nullptr) continue;
      for (const batch::HopSample& sample : header->hop_samples) note(node, slot, sample);
    }
  }
}

std::vector<Crossing> join(Site site, size_t depth) {
  size_t most = 0;
  for (const Timeline* timeline : site) {
    const auto slots = static_cast<size_t>(timeline->slots().end - timeline->slots().begin);
    most += is_edge(timeline) ? slots * std::min(2 * depth, batch::most_hop_samples) : 0;
  }
  for (const Timeline* timeline : site) prefetch_hop_samples(*timeline);
  thread_local std::vector<Hop> scratch;
  std::vector<Hop>& hops = scratch;
  hops.resize(1);
  // Open addressing, on places in `hops`. The first place takes the hand-offs' samples that no edge has.
  std::vector<uint32_t> index(std::bit_ceil(2 * most + 1));
  for (const bool at_edge : {true, false}) {
    for (size_t node = 0; node < site.size(); ++node) {
      if (is_edge(site[node]) != at_edge) continue;
      for_each_hop_sample(*site[node], depth, [&](Slot slot, const batch::HopSample& sample) {
        size_t place = sample.digest * 0x9e3779b97f4a7c15 >> 40;
        while (index[place &= index.size() - 1] != 0 && hops[index[place]].digest != sample.digest) ++place;
        if (index[place] == 0 && at_edge) {
          index[place] = hops.size();
          Hop& added = hops.emplace_back();
          added.digest = sample.digest;
          added.crossing.from = node;
          added.crossing.sent = {slot, sample.offset_us};
          added.direction = sample.direction;
        }
        Hop& hop = hops[index[place]];
        ++hop.sightings[at_edge ? 0 : 1];
        hop.crossing.to = node;
        hop.crossing.received = {slot, sample.offset_us};
      });
    }
  }
  add_translated_hops(site, depth, hops);
  const bool has_copies = depth > 1 && has_inbound_copies(site);
  std::vector<Crossing> joined;
  joined.reserve(hops.size());
  for (const Hop& hop : std::span(hops).subspan(1)) {
    if (!hop.is_one_packet()) continue;
    const auto& [edge, handoff, at_edge, at_handoff] = hop.crossing;
    const bool outbound = hop.direction == batch::Direction::outbound;
    const Crossing crossing = outbound ? hop.crossing : Crossing{handoff, edge, at_handoff, at_edge};
    // Where packets come over two carriers, the edge may have the other one's copy.
    const auto may_have_brought_it = [&](const Timeline* other) {
      return !is_edge(other) && other != site[hop.crossing.to] &&
             may_have_passed(*other, hop.digest, hop.crossing.sent.slot);
    };
    if (has_copies && !outbound &&
        (std::ranges::any_of(site, may_have_brought_it) || may_have_come_again(*site[edge], crossing, hop.digest)))
      continue;
    if (!arrived_unseen(site, crossing, outbound)) joined.push_back(crossing);
  }
  return joined;
}

void drop_implausible(Site site, std::vector<Crossing>& joined) {
  const auto lead = [&](const Crossing& crossing) {
    return site[crossing.to]->reading(crossing.received) - site[crossing.from]->reading(crossing.sent);
  };
  const auto pair_of = [&](const Crossing& crossing) { return crossing.from * site.size() + crossing.to; };
  std::vector<std::vector<Us>> leads(site.size() * site.size());
  for (const Crossing& crossing : joined) leads[pair_of(crossing)].push_back(lead(crossing));
  std::vector<Us> floors(leads.size(), unbounded);
  for (size_t pair = 0; pair < leads.size(); ++pair) {
    std::vector<Us>& found = leads[pair];
    if (found.size() < least_hop_samples) continue;
    const auto [least, most] = std::ranges::minmax(found);
    const auto median = found.begin() + std::ssize(found) / 2;
    // Where all lie close together, any of them will do.
    if (least <= most - implausible_head_start) std::ranges::nth_element(found, median);
    floors[pair] = *median - implausible_head_start;
  }
  std::erase_if(joined, [&](const Crossing& crossing) { return lead(crossing) <= floors[pair_of(crossing)]; });
}

void add_site(std::span<const Timeline> timelines, Site site, Second second, size_t depth, std::vector<Crossing>& out) {
  if (std::ranges::all_of(site, is_edge) || std::ranges::none_of(site, is_edge)) return;
  SiteMemo::Key key{second, depth};
  for (const Timeline* timeline : site) key.windows.emplace_back(timeline->probe().id, timeline->slots());
  SiteMemo own;
  SiteMemo& memo = site.front()->memo() != nullptr ? *site.front()->memo() : own;
  const std::vector<Crossing>& found = memo.hops(key, [&] {
    std::vector<Crossing> joined = join(site, std::max<size_t>(depth, 1));
    if (depth != spot_check) drop_implausible(site, joined);
    return joined;
  });
  const size_t first = out.size();
  out.insert(out.end(), found.begin(), found.end());
  for (Crossing& crossing : std::span(out).subspan(first)) {
    crossing.from = site[crossing.from] - timelines.data();
    crossing.to = site[crossing.to] - timelines.data();
  }
}

}  // namespace

std::vector<Crossing> hop_crossings(std::span<const Timeline> timelines, Second second, size_t depth) {
  boost::container::small_vector<const Timeline*, 8> in_order;
  for (const Timeline& timeline : timelines) in_order.push_back(&timeline);
  std::ranges::sort(in_order, {}, [](const Timeline* one) { return std::pair(one->probe().site, one->probe().id); });
  std::vector<Crossing> crossings;
  for (Site left(in_order.data(), in_order.size()); !left.empty();) {
    const auto elsewhere = [&](const Timeline* other) { return other->probe().site != left.front()->probe().site; };
    const Site site(left.begin(), std::ranges::find_if(left, elsewhere));
    add_site(timelines, site, second, depth, crossings);
    left = left.subspan(site.size());
  }
  return crossings;
}

std::vector<Crossing> unsifted_hop_crossings(std::span<const Timeline> site, size_t depth) {
  boost::container::small_vector<const Timeline*, 8> timelines;
  for (const Timeline& timeline : site) timelines.push_back(&timeline);
  return join({timelines.data(), timelines.size()}, depth);
}

std::vector<Crossing> spot_check_hops(std::span<const Timeline> timelines, Second second) {
  return hop_crossings(timelines, second, spot_check);
}

}  // namespace sojourn::clock
