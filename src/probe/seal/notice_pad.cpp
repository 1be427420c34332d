#include "probe/seal/notice_pad.h"

#include "batch/tunnel_user.h"
#include "batch/uncleared.h"
#include "batch/unseen_departures.h"

namespace sojourn::probe {
namespace {

constexpr size_t most_entries = 256;
/// A tap that is caught again within this time has the same fault still.
constexpr Slot memory_slots = 60 * slots_per_second;
/// Every verdict reads the batches of its own second, so a notice is written once in each.
constexpr Slot repeat_slots = slots_per_second;
/// Each notice of a probation reaches past the next.
constexpr Slot probation_slots = 2 * repeat_slots;
/// A batch carries one notice for so many bytes of its budget, and always two.
constexpr size_t budget_per_notice = 256;
/// Pongs come four times a second.
constexpr Nanos longest_silence = 1500ms;
/// A batch that is sealed so long after its slot is of a replay, or of a probe that was paused.
constexpr Nanos longest_lag = 5s;
/// A probe that catches up seals a whole loss wait before a notice about its start can come back.
constexpr Nanos most_haste = 1s;
constexpr int fastest_calm_pace = 2;

bool is_of_a_fault(const batch::Notice& notice) {
  return notice.kind != batch::Notice::Kind::host_elsewhere && notice.kind != batch::Notice::Kind::late_scouts &&
         !batch::is_of_an_uncleared_tap(notice);
}

/// One that only clears a tunnel, or asks for more rows, must not crowd out a doubt.
bool is_a_doubt(const batch::Notice& notice) {
  return !batch::TunnelUser::in(notice) && !batch::is_of_unseen_departures(notice);
}

}  // namespace

void NoticePad::add(const batch::Notice& notice, Slot present) {
  const bool ends_a_probation = batch::is_a_clearance(notice) && std::erase_if(entries_, [](const Entry& entry) {
                                                                   return batch::is_of_an_uncleared_tap(entry.notice);
                                                                 }) > 0;
  // A clearance must outlast what the batches have said of the probation.
  const Slot least_end = present + (ends_a_probation ? probation_slots : 1);
  const auto known = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.notice.kind == notice.kind && entry.notice.trait == notice.trait &&
           entry.notice.one_in_log2 == notice.one_in_log2;
  });
  const SlotRange slots{std::clamp(notice.slots.begin, present - memory_slots, present),
                        std::clamp(notice.slots.end, least_end, present + memory_slots)};
  if (known == entries_.end()) {
    const auto worth = [](const Entry& entry) { return std::pair(is_a_doubt(entry.notice), entry.last_told); };
    if (entries_.size() == most_entries && !is_a_doubt(notice)) return;
    if (entries_.size() == most_entries) entries_.erase(std::ranges::min_element(entries_, {}, worth));
    return entries_.push_back({{slots, notice.kind, notice.trait, notice.one_in_log2}, present, present, present});
  }
  SlotRange& doubted = known->notice.slots;
  if (doubted.end < slots.begin) doubted.begin = slots.begin;
  // Real faults last, and a notice can be late or lost. So the doubt goes on for as long again.
  const Slot lasted = is_of_a_fault(notice) ? present - known->first_told : 0;
  doubted.end = std::max({doubted.end, slots.end, present + std::min(lasted, memory_slots)});
  known->last_told = present;
}

void NoticePad::write(batch::Header& header, size_t budget_bytes, Nanos steady_now) {
  // A quiet tap's empty batches often come together, since its silence holds them back.
  const Nanos gained =
      (header.frames > 0 ? slot_length : 0ns) - fastest_calm_pace * (steady_now - sealed_at_.value_or(steady_now));
  sealed_at_ = steady_now;
  haste_ = std::clamp(haste_ + gained, 0ns, most_haste + slot_length);
  header.out_of_touch = haste_ > most_haste || !last_trip_ ||
                        steady_now - last_trip_->received_steady > longest_silence ||
                        last_trip_->collector_wall - start_of(header.slot) > longest_lag;
  // A probation ends only with a clearance, however long collectors are away.
  for (Entry& entry : entries_) {
    if (!batch::is_of_an_uncleared_tap(entry.notice)) continue;
    entry.notice.slots.end = std::max(entry.notice.slots.end, header.slot + probation_slots);
    entry.last_told = header.slot;
  }
  std::erase_if(entries_, [&](const Entry& entry) { return std::abs(header.slot - entry.last_told) > memory_slots; });
  doubts_source_ =
      (doubts_source_ && header.out_of_touch) || std::ranges::any_of(entries_, [&](const Entry& entry) {
        return entry.notice.kind == batch::Notice::Kind::wrong_source && header.slot < entry.notice.slots.end;
      });
  // What concerns every flow goes first, and then what has waited longest.
  std::ranges::stable_sort(entries_, {}, [](const Entry& one) {
    return std::tuple(!is_a_doubt(one.notice), one.notice.trait != 0, one.due);
  });
  const size_t room = std::max<size_t>(budget_bytes / budget_per_notice, 2);
  for (Entry& entry : entries_) {
    if (header.notices.size() == room) return;
    if (entry.due > header.slot || entry.due >= entry.notice.slots.end) continue;
    header.notices.push_back(entry.notice);
    entry.due = header.slot + repeat_slots;
  }
}

}  // namespace sojourn::probe
