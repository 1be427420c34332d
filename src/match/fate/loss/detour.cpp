#include "match/fate/loss/detour.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <ranges>
#include <unordered_map>

#include "match/fate/loss/outside_traffic.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A surge is this many standard deviations above the usual.
constexpr double deviations = 5;
/// A packet is taken to reach the far stage from one slot before its own, given the axis error, to this many after.
constexpr Slot trip_slots = 2;
/// Ordinary loss takes no notice of surges. Packets must go missing in them this many times as often as otherwise.
constexpr double contrast = 4;

SlotRange when_due(Slot sent) { return {sent - 1, sent + trip_slots + 1}; }

bool all_flows(FlowId /*flow*/) { return true; }

struct Sent {
  Slot slot = 0;
  FlowId flow = 0;
  std::optional<Slot> arrived;
};

struct Fared {
  size_t packets = 0;
  size_t missing = 0;

  [[nodiscard]] double share_missing() const { return static_cast<double>(missing) / static_cast<double>(packets + 1); }
  void add(const Sent& one) { *this = {packets + 1, missing + (one.arrived ? 0 : 1)}; }
};

/// Some outside frames, slot by slot.
class Level {
 public:
  /// In the `calm` slots this path's packets crossed, so their frames are another's.
  Level(SlotRange slots, std::span<const Slot> calm, auto heard_in) : first_(slots.begin) {
    for (Slot slot = slots.begin; slot < slots.end; ++slot) frames_.push_back(heard_in({slot, slot + 1}).frames);
    usual_ = std::ranges::min(frames_);
    for (const Slot slot : calm) usual_ = std::max(usual_, frames_[slot - first_]);
  }

  [[nodiscard]] bool surges(Slot slot) const {
    return slot >= first_ && slot - first_ < std::ssize(frames_) &&
           frames_[slot - first_] > usual_ + static_cast<uint64_t>(deviations * std::sqrt(usual_));
  }
  [[nodiscard]] bool meets(Slot sent) const {
    return std::ranges::any_of(std::views::iota(when_due(sent).begin, when_due(sent).end),
                               [&](Slot slot) { return surges(slot); });
  }
  [[nodiscard]] uint64_t usual() const { return usual_; }
  /// How far the busiest slot is above the usual, and all slots together.
  [[nodiscard]] uint64_t rise() const { return std::ranges::max(frames_) - usual_; }
  [[nodiscard]] uint64_t surplus() const {
    uint64_t surplus = 0;
    for (const uint64_t frames : frames_) surplus += std::max(frames, usual_) - usual_;
    return surplus;
  }

 private:
  Slot first_;
  std::vector<uint64_t> frames_;
  uint64_t usual_ = 0;
};

/// A surge may be another lane's, so it proves no cause.
class Inquiry {
 public:
  Inquiry(const Window& window, const Outside& outside, std::span<Packet> packets)
      : window_(window), outside_(outside), packets_(packets) {
    // The last slots' packets may be on their way.
    const SlotRange slots{window.slots.begin, std::max(window.slots.end - trip_slots, window.own_slots.end)};
    std::vector<Fared> fared(slots.end - slots.begin);
    for (const Block& block : window.route.track->blocks(window.from, slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        const auto seen = group.within(window.to, window.slots);
        sent_.push_back({block.slot, group.flow, seen.empty() ? std::nullopt : std::optional<Slot>(seen.front().slot)});
        fared[block.slot - slots.begin].add(sent_.back());
      });
    }
    const double worst = std::ranges::max(fared, {}, &Fared::share_missing).share_missing();
    const auto is_calm = [&](const Fared& slot) { return 2 * slot.share_missing() < worst; };
    for (Slot index = trip_slots; index + 1 < std::ssize(fared); ++index) {
      if (std::ranges::all_of(std::span(fared).subspan(index - trip_slots, trip_slots + 2), is_calm))
        calm_.push_back(slots.begin + index);
    }
  }

  /// A NAT's packets come to the missing ones' own ends.
  void excuse_translated() const {
    std::unordered_map<FlowId, Level> levels;
    const auto ends = [&](FlowId flow) { return Ends(window_.route.track->flow(flow)); };
    const auto level_of = [&](FlowId flow) -> const Level& {
      const auto heard_in = [&](SlotRange slots) { return outside_.at(ends(flow), slots); };
      return levels.try_emplace(flow, window_.slots, calm_, heard_in).first->second;
    };
    Hearings hearings(outside_);
    for (const Sent& one : sent_) {
      if (!one.arrived) hearings.add(ends(one.flow), when_due(one.slot));
    }
    const auto meets = [&, believes_bits = hearings.beat_chance()](Slot slot, FlowId flow) {
      const Heard heard = outside_.at(ends(flow), when_due(slot));
      return heard && (heard.is_named || believes_bits) && level_of(flow).meets(slot);
    };
    if (std::ranges::none_of(packets_, [&](const Packet& one) { return is_suspect(one, meets); })) return;
    const size_t missing = missing_if_they_follow(meets, all_flows);
    boost::unordered_flat_set<uint32_t> servers;
    uint64_t frames = 0;
    for (const Sent& one : sent_) {
      if (!one.arrived && meets(one.slot, one.flow) && servers.insert(ends(one.flow).server).second)
        frames += level_of(one.flow).surplus();
    }
    if (missing == 0 || !is_enough(frames, missing)) return;
    // A quiet flow that is always behind the NAT makes surges too, which say nothing of its server's other flows.
    boost::unordered_flat_set<FlowId> crossing;
    for (const Sent& one : sent_) {
      if (one.arrived) crossing.insert(one.flow);
    }
    const bool moves_flows = missing_if_they_follow(meets, [&](FlowId flow) { return crossing.contains(flow); }) > 0;
    excuse([&](Slot slot, FlowId flow) { return (moves_flows || !crossing.contains(flow)) && meets(slot, flow); });
  }

  void excuse_encrypted() const {
    const Level level(window_.slots, calm_, [&](SlotRange slots) { return outside_.encrypted(slots); });
    const auto meets = [&](Slot slot, FlowId /*flow*/) { return level.meets(slot); };
    const size_t missing = missing_if_they_follow(meets, all_flows, level.surplus());
    if (missing > 0 && is_enough(level.surplus(), missing)) excuse_stopped_flows(level);
  }

  /// A tunnel of an unknown kind shows no tie to its packets. It must then stand out, and bring about as many.
  void excuse_unknown_tunnel() const {
    const Level level(window_.slots, calm_, [&](SlotRange slots) { return outside_.all(slots); });
    const uint64_t missing =
        missing_if_they_follow([&](Slot slot, FlowId /*flow*/) { return level.meets(slot); }, all_flows) << rate_;
    if (missing > 0 && level.surplus() <= 2 * missing && missing <= 2 * level.surplus() &&
        level.rise() >= level.usual())
      excuse_stopped_flows(level);
  }

 private:
  static bool is_suspect(const Packet& packet, auto meets) {
    return packet.fate == Fate::missing && meets(packet.sent->slot, packet.group->flow);
  }

  void excuse(auto meets) const {
    for (Packet& packet : packets_) {
      if (is_suspect(packet, meets)) packet.give_up(Reason::inconclusive, outside_.nodes());
    }
  }

  [[nodiscard]] bool is_enough(uint64_t frames, size_t missing) const { return can_hide(frames, missing, rate_); }

  /// How many packets go missing as they meet a surge. Zero if that is no more than at other times. Each of the
  /// surge's `frames` carries one packet, so what is missing beyond them is no sign of it.
  [[nodiscard]] size_t missing_if_they_follow(auto meets, auto counts, uint64_t frames = UINT32_MAX) const {
    Fared in_surges;
    Fared otherwise;
    for (const Sent& one : sent_) {
      if (counts(one.flow)) (meets(one.slot, one.flow) ? in_surges : otherwise).add(one);
    }
    // Half a missing packet is added, so that a few calm packets which all arrived prove little.
    const double expected = (static_cast<double>(otherwise.missing) + 0.5) /
                            static_cast<double>(otherwise.packets + 1) * static_cast<double>(in_surges.packets);
    const size_t explained = std::min<size_t>(in_surges.missing, frames + static_cast<size_t>(expected));
    const bool follow =
        static_cast<double>(explained) > contrast * expected && is_beyond_chance(explained, expected, 0.05);
    return follow ? in_surges.missing : 0;
  }

  /// A tunnel takes whole flows. A surge that fills the link takes some packets of any, and the flows go on arriving.
  void excuse_stopped_flows(const Level& level) const {
    const auto is_amid = [&](Slot slot) {
      return level.surges(slot - 1) && level.surges(slot) && level.surges(slot + 1);
    };
    boost::unordered_flat_map<FlowId, size_t> arrivals;
    for (const Sent& one : sent_) {
      if (one.arrived && is_amid(*one.arrived)) ++arrivals[one.flow];
    }
    // How many packets have another of their flow that arrived amid the surge: of the missing, and of those that
    // arrived.
    std::array<size_t, 2> packets{};
    std::array<size_t, 2> with_another{};
    for (const Sent& one : sent_) {
      if (one.arrived ? !is_amid(*one.arrived) : !level.meets(one.slot)) continue;
      const size_t arrived = one.arrived ? 1 : 0;
      const auto flow = arrivals.find(one.flow);
      ++packets[arrived];
      with_another[arrived] += flow != arrivals.end() && flow->second > arrived ? 1 : 0;
    }
    if (with_another[0] > 1 && 2 * with_another[0] * packets[1] >= with_another[1] * packets[0]) return;
    excuse([&](Slot slot, FlowId flow) { return level.meets(slot) && !arrivals.contains(flow); });
  }

  const Window& window_;
  const Outside& outside_;
  std::span<Packet> packets_;
  const unsigned rate_ = std::countr_zero(window_.route.network->one_in);
  std::vector<Sent> sent_;
  std::vector<Slot> calm_;
};

}  // namespace

void excuse_detoured(Window& window, std::span<Packet> packets) {
  const Outside outside = Outside::at_far_stage(window, packets);
  if (outside.nodes() == 0) return;
  const Level encrypted(window.slots, {}, [&](SlotRange slots) { return outside.encrypted(slots); });
  const Level all(window.slots, {}, [&](SlotRange slots) { return outside.all(slots); });
  const auto is_suspect = [&](const Packet& packet) {
    const Slot slot = packet.sent->slot;
    return packet.fate == Fate::missing &&
           (encrypted.meets(slot) || (all.meets(slot) && all.rise() >= all.usual()) ||
            outside.at(Ends(window.route.track->flow(packet.group->flow)), when_due(slot)));
  };
  if (std::ranges::none_of(packets, is_suspect)) return;
  const Inquiry inquiry(window, outside, packets);
  inquiry.excuse_translated();
  inquiry.excuse_encrypted();
  inquiry.excuse_unknown_tunnel();
}

}  // namespace sojourn::match
