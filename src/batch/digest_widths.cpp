#include "batch/digest_widths.h"

#include "packet/renumbering.h"

namespace sojourn::batch {
namespace {

/// With a longer loss wait a record meets so many others that its digest needs another byte.
constexpr Nanos longest_wait_for_one_word = 3s;
/// A verdict needs 512 records, of both ends, for each chance that it takes on a core alone (docs/nat.md). A direction
/// gets a byte for each of these that its recent records do not reach.
constexpr std::array<size_t, 2> enough_records{16, 320};
/// A probe with little to send gives all its directions one, which lets slow packets be paired too.
constexpr size_t most_records_with_a_spare_byte = 2048;
constexpr size_t budget_for_a_spare_byte = 32;
constexpr size_t remembered_slots = 8;

}  // namespace

void DigestWidths::choose(std::span<Draft> drafts, Nanos loss_wait, size_t budget_bytes) const {
  size_t all = 0;
  for (const Draft& draft : drafts) all += draft.slice.records.size();
  const int spare = all <= std::min(most_records_with_a_spare_byte, budget_bytes / budget_for_a_spare_byte) ? 1 : 0;
  for (Draft& draft : drafts) {
    const auto known = recent_.find({draft.peer, draft.direction});
    const size_t records =
        (known != recent_.end() ? known->second : 0) + (budget_bytes == 0 ? 0 : draft.slice.records.size());
    const int wanted = std::max<int>(spare, enough_records.end() - std::ranges::upper_bound(enough_records, records));
    draft.spill_bytes = loss_wait > longest_wait_for_one_word ? 1 : 0;
    if (wanted > draft.spill_bytes && std::ranges::any_of(draft.slice.runs, packet::may_be_renumbered, &FlowRun::flow))
      draft.spill_bytes = wanted;
  }
}

void DigestWidths::note(std::span<const Draft> drafts) {
  for (const Draft& draft : drafts) recent_[{draft.peer, draft.direction}] += draft.slice.records.size();
  for (auto& [way, records] : recent_) records = records * (remembered_slots - 1) / remembered_slots;
  erase_if(recent_, [](const auto& one) { return one.second == 0; });
}

}  // namespace sojourn::batch
