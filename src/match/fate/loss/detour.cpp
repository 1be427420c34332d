#include "match/fate/loss/detour.h"

#include <algorithm>
#include <cmath>

#include "match/fate/loss/outside.h"

namespace sojourn::match {
namespace {

/// A surge is this many standard deviations above the quietest slot.
constexpr double deviations = 5;
/// A packet is taken to reach the far stage from one slot before its own, given the axis error, to this many after.
constexpr Slot trip_slots = 2;
/// Ordinary loss takes no notice of surges. Packets must go missing in them this many times as often as otherwise.
constexpr size_t contrast = 4;
constexpr size_t chance_losses = 6;

/// The far stage's outside frames beyond those of the window's quietest slot.
class Surges {
 public:
  explicit Surges(const Window& window) : first_(window.slots.begin), frames_(window.slots.end - first_) {
    for_each_node(window.route.stages[window.to], [&](Node node) {
      for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
        const uint64_t frames = frames_in(held.header->outside);
        frames_[held.slot - first_] += frames;
        nodes_ |= frames > 0 ? only(node) : 0;
      }
    });
    const uint64_t least = std::ranges::min(frames_);
    const auto noise = static_cast<uint64_t>(deviations * std::sqrt(least));
    for (uint64_t& frames : frames_) frames = frames > least + noise ? frames - least : 0;
  }

  [[nodiscard]] NodeSet nodes() const { return nodes_; }
  [[nodiscard]] uint64_t peak() const { return std::ranges::max(frames_); }
  [[nodiscard]] bool meet(Slot sent) const {
    const auto at = [&](Slot slot) {
      return frames_.begin() + std::clamp<Slot>(slot - first_, 0, std::ssize(frames_));
    };
    return std::any_of(at(sent - 1), at(sent + trip_slots + 1), std::identity());
  }

 private:
  Slot first_;
  boost::container::small_vector<uint64_t, 32> frames_;
  NodeSet nodes_ = 0;
};

struct Fared {
  size_t packets = 0;
  size_t missing = 0;
};

}  // namespace

void excuse_detoured(const Window& window, std::span<Packet> packets) {
  const Surges surges(window);
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && surges.meet(packet.sent->slot);
  };
  if (surges.peak() == 0 || std::ranges::none_of(packets, is_suspect)) return;

  Fared in_surges;
  Fared otherwise;
  Slot surging_slots = 0;
  for (Slot slot = window.slots.begin; slot < std::max(window.slots.end - trip_slots, window.own_slots.end); ++slot) {
    surging_slots += surges.meet(slot) ? 1 : 0;
    Fared& fared = surges.meet(slot) ? in_surges : otherwise;
    for (const Block& block : window.route.track->blocks(window.from, {slot, slot + 1})) {
      fared.packets += block.groups.size();
      for_each_group(block.groups, [&](const Group& group) {
        fared.missing += group.within(window.to, window.slots).empty() ? 1 : 0;
      });
    }
  }
  // Half a missing packet is added, so that a few calm packets which all arrived prove little.
  if (2 * in_surges.missing * (otherwise.packets + 1) <= contrast * (2 * otherwise.missing + 1) * in_surges.packets)
    return;
  // A surge may be another lane's, and meet a few losses by chance.
  const Reason reason = in_surges.missing > chance_losses ? Reason::packets_rewritten : Reason::inconclusive;
  for (Packet& packet : packets) {
    if (is_suspect(packet) && can_hide(surges.peak() * surging_slots, in_surges.missing, packet.sent->one_in_log2))
      packet.give_up(reason, surges.nodes());
  }
}

}  // namespace sojourn::match
