#include "batch/witnesses.h"

#include <algorithm>
#include <bit>

namespace sojourn::batch {
namespace {

/// So many show by themselves what becomes of a direction's packets.
constexpr size_t ample_records = 12;
/// One flow's records say little of the others'.
constexpr uint32_t most_that_count_in_a_flow = 4;
/// A batch with fewer records than this makes up the number with witnesses, so that a quiet site is seen whole.
constexpr size_t small_batch = 1024;

uint64_t sightings_in(const Slice& slice) {
  uint64_t sightings = 0;
  for (const Record& record : slice.records) sightings += 1 + record.copies;
  for (const Flood& flood : slice.floods) sightings += flood.unrecorded;
  return sightings;
}

void keep_smallest(Slice& slice, size_t most) {
  Evidence& evidence = slice.evidence;
  std::vector<Witness>& witnesses = evidence.witnesses;
  const bool offers_all = evidence.traffic && evidence.traffic->packets == witnesses.size() + sightings_in(slice);
  std::ranges::stable_sort(witnesses, {}, &Witness::id);
  witnesses.erase(std::ranges::unique(witnesses, {}, &Witness::id).begin(), witnesses.end());
  const int zero_bits = witnesses.size() > most ? std::countl_zero(witnesses[most].id) + 1 : 0;
  if (offers_all && zero_bits <= std::numeric_limits<uint32_t>::digits) evidence.witness_zero_bits = zero_bits;
  witnesses.resize(std::min(witnesses.size(), most));
}

}  // namespace

void choose_witnesses(std::span<Draft> drafts, size_t allowance) {
  std::vector<Slice*> quiet;
  size_t room = small_batch;
  for (Draft& draft : drafts) {
    room -= std::min(room, draft.slice.records.size());
    size_t telling = 0;
    for (const FlowRun& run : draft.slice.runs) telling += std::min(run.count, most_that_count_in_a_flow);
    if (telling < ample_records) {
      quiet.push_back(&draft.slice);
    } else {
      draft.slice.evidence.witnesses.clear();
    }
  }
  // The quietest have least else to show, and leave what they do not need to the rest.
  std::ranges::stable_sort(quiet, {}, [](const Slice* slice) { return slice->evidence.witnesses.size(); });
  for (size_t left = quiet.size(); Slice * slice : quiet) {
    keep_smallest(*slice,
                  std::min(std::max(usual_witnesses, room / left), allowance / left + (allowance % left > 0 ? 1 : 0)));
    allowance -= slice->evidence.witnesses.size();
    room -= std::min(room, slice->evidence.witnesses.size());
    --left;
  }
}

}  // namespace sojourn::batch
