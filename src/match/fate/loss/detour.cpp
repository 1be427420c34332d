#include "match/fate/loss/detour.h"

#include <algorithm>
#include <cmath>

#include "match/fate/loss/outside.h"

namespace sojourn::match {
namespace {

/// A surge is this many standard deviations above the usual.
constexpr double deviations = 5;
/// A packet is taken to reach the far stage from one slot before its own, given the axis error, to this many after.
constexpr Slot trip_slots = 2;
/// Ordinary loss takes no notice of surges. Packets must go missing in them this many times as often as otherwise.
constexpr size_t contrast = 4;

template <typename Value>
using BySlot = boost::container::small_vector<Value, 32>;

struct Fared {
  size_t packets = 0;
  size_t missing = 0;

  [[nodiscard]] double share_missing() const { return static_cast<double>(missing) / static_cast<double>(packets + 1); }
};

/// The far stage's outside frames beyond the usual.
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
    usual_ = std::ranges::min(frames_);
  }

  /// What comes from outside while this path's packets cross is another's, and so is usual.
  void discount(const BySlot<Fared>& slots) {
    const double worst = std::ranges::max(slots, {}, &Fared::share_missing).share_missing();
    const auto is_calm = [&](const Fared& slot) { return 2 * slot.share_missing() < worst; };
    for (Slot index = trip_slots; index + 1 < std::ssize(slots); ++index) {
      if (std::all_of(slots.begin() + index - trip_slots, slots.begin() + index + 2, is_calm))
        usual_ = std::max(usual_, frames_[index]);
    }
  }

  [[nodiscard]] NodeSet nodes() const { return nodes_; }
  [[nodiscard]] uint64_t peak() const { return std::ranges::max(frames_) - usual_; }
  [[nodiscard]] bool meet(Slot sent) const {
    const auto at = [&](Slot slot) {
      return frames_.begin() + std::clamp<Slot>(slot - first_, 0, std::ssize(frames_));
    };
    const uint64_t most = usual_ + static_cast<uint64_t>(deviations * std::sqrt(usual_));
    return std::any_of(at(sent - 1), at(sent + trip_slots + 1), [&](uint64_t frames) { return frames > most; });
  }

 private:
  Slot first_;
  BySlot<uint64_t> frames_;
  uint64_t usual_ = 0;
  NodeSet nodes_ = 0;
};

/// From the window's first slot, leaving out the last ones, whose packets may be on their way.
BySlot<Fared> fared_by_slot(const Window& window) {
  BySlot<Fared> slots;
  for (Slot slot = window.slots.begin; slot < std::max(window.slots.end - trip_slots, window.own_slots.end); ++slot) {
    Fared& fared = slots.emplace_back();
    for (const Block& block : window.route.track->blocks(window.from, {slot, slot + 1})) {
      fared.packets += block.groups.size();
      for_each_group(block.groups, [&](const Group& group) {
        fared.missing += group.within(window.to, window.slots).empty() ? 1 : 0;
      });
    }
  }
  return slots;
}

}  // namespace

void excuse_detoured(const Window& window, std::span<Packet> packets) {
  Surges surges(window);
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && surges.meet(packet.sent->slot);
  };
  if (surges.peak() == 0 || std::ranges::none_of(packets, is_suspect)) return;

  const BySlot<Fared> slots = fared_by_slot(window);
  surges.discount(slots);
  Fared in_surges;
  Fared otherwise;
  Slot surging_slots = 0;
  for (Slot slot = window.slots.begin; const Fared& one : slots) {
    const bool surging = surges.meet(slot++);
    surging_slots += surging ? 1 : 0;
    Fared& fared = surging ? in_surges : otherwise;
    fared = {fared.packets + one.packets, fared.missing + one.missing};
  }
  // Half a missing packet is added, so that a few calm packets which all arrived prove little.
  if (2 * in_surges.missing * (otherwise.packets + 1) <= contrast * (2 * otherwise.missing + 1) * in_surges.packets)
    return;
  // A surge may be another lane's, so it proves no cause.
  for (Packet& packet : packets) {
    if (is_suspect(packet) && can_hide(surges.peak() * surging_slots, in_surges.missing, packet.sent->one_in_log2))
      packet.give_up(Reason::inconclusive, surges.nodes());
  }
}

}  // namespace sojourn::match
