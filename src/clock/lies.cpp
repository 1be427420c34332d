#include "clock/lies.h"

#include <algorithm>
#include <map>

#include "clock/hops.h"

namespace sojourn::clock {
namespace {

/// One or two may be twins of packets that a tap missed.
constexpr size_t several = 3;
constexpr size_t depth = 4;
/// Only the packets that left so lately speak for the second.
constexpr Slot recent_slots = 2 * slots_per_second;
/// A hop that seems slower has a wrong clock itself, and bears nobody out.
constexpr Us longest_hop = 100'000;
/// The kernel now and then stamps a burst of frames late, but not for this long.
constexpr Us shortest_new_lie = 100'000;

/// How long before it left the packet surely arrived. Unset if either probe has no source.
std::optional<Us> head_start_of(std::span<const Timeline> site, const Crossing& crossing) {
  const auto sent = site[crossing.from].true_time(crossing.sent);
  const auto received = site[crossing.to].true_time(crossing.received);
  return sent && received ? std::optional(sent->low - received->high) : std::nullopt;
}

bool has_sourced_samples(const Timeline& timeline, Second second) {
  for (Slot slot = first_slot_of(second); slot < first_slot_of(second + 1); ++slot) {
    const batch::Header* header = timeline.header(slot);
    if (header != nullptr && header->clock.anchor && !header->hop_samples.empty()) return true;
  }
  return false;
}

struct HeadStart {
  Us sent_at = 0;
  Us size = 0;
};

/// A clock that has only just gone wrong moves every packet from then on. Returns by how much, or 0.
Us new_lie(std::vector<HeadStart> hop) {
  std::ranges::sort(hop, std::greater(), &HeadStart::sent_at);
  hop.erase(std::ranges::find_if(hop, [](const HeadStart& one) { return one.size <= 0; }), hop.end());
  const bool lasts = hop.size() >= several && hop.front().sent_at - hop.back().sent_at >= shortest_new_lie;
  return lasts ? std::ranges::min(hop, {}, &HeadStart::size).size : 0;
}

}  // namespace

bool keep_step(std::span<const Timeline> site, Second second) {
  std::vector<bool> shares(site.size());
  for (const Crossing& crossing : spot_check_hops(site, second)) {
    if (head_start_of(site, crossing) > 0) return false;
    shares[crossing.from] = shares[crossing.to] = true;
  }
  for (size_t place = 0; place < site.size(); ++place) {
    if (!shares[place] && has_sourced_samples(site[place], second)) return false;
  }
  return true;
}

std::vector<Us> lies_within(std::span<const Timeline> site, Second second) {
  std::map<std::pair<Node, Node>, std::vector<HeadStart>> hops;
  for (const Crossing& crossing : unsifted_hop_crossings(site, depth)) {
    const auto head_start = head_start_of(site, crossing);
    const Slot slot = crossing.sent.slot - first_slot_of(second);
    if (head_start && slot >= -recent_slots)
      hops[{crossing.from, crossing.to}].push_back({in_us(slot * slot_length) + crossing.sent.offset_us, *head_start});
  }
  std::erase_if(hops, [](const auto& hop) { return hop.second.size() < several; });
  // A sender that is borne out is not late, and such a receiver is not early.
  std::vector<bool> may_be_late(site.size(), true);
  std::vector<bool> may_be_early(site.size(), true);
  std::map<std::pair<Node, Node>, Us> contradicted;
  for (auto& [ends, head_starts] : hops) {
    std::ranges::sort(head_starts, {}, &HeadStart::size);
    // A wrong clock moves every packet, so three in four must show it.
    const Us lie = std::max(head_starts[head_starts.size() / 4].size, new_lie(head_starts));
    const Us usual_delay = -head_starts[head_starts.size() / 2].size;
    if (lie > 0)
      contradicted[ends] = lie;
    else if (0 <= usual_delay && usual_delay <= longest_hop)
      may_be_late[ends.first] = may_be_early[ends.second] = false;
  }
  std::vector<Us> lies(site.size());
  for (const auto& [ends, lie] : contradicted) {
    const auto [from, to] = ends;
    if (may_be_late[from] || !may_be_early[to]) lies[from] = std::max(lies[from], lie);
    if (may_be_early[to] || !may_be_late[from]) lies[to] = std::max(lies[to], lie);
  }
  return lies;
}

}  // namespace sojourn::clock
