#include "batch/shedding.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "batch/shared_cores.h"

namespace sojourn::batch {
namespace {

/// However short the budget is, watch-only records may keep this share of it, so a scan does not hide a quiet watch.
constexpr size_t watch_share = 16;

/// A probe that sheds would otherwise always fill its link, and leave next to nothing for an outage's backlog. With
/// this part of the budget a backlog is sent in under twice the time that it took to build up.
constexpr double part_when_shedding = 0.68;
/// A budget of less is that of a very thin link, which has left most of that room already.
constexpr size_t least_reduced_bits = 8 * 850;
constexpr double part_when_very_thin = 0.8;

/// Thinning a quiet direction would blind it, and save the collectors next to nothing.
constexpr size_t least_thinned_records = 4;

/// Costs are in bits, and a little above what the encoding usually takes.
constexpr size_t slice_bits = 8 * 24;
constexpr size_t piece_bits = 8 * 11;
constexpr size_t incomplete_bits = 8 * 18 + 2 * piece_bits;
constexpr size_t flood_bits = 64;
constexpr size_t run_bits = 12;
constexpr size_t record_bits = 67;

bool goes_by_id(const Slice& slice, const FlowRun& run, const Record& record) {
  return std::ranges::binary_search(slice.shared_cores, packet::core_of(record.digest)) &&
         has_id_outside_core(run.flow);
}

/// The most shed bits that the record survives.
int endurance(const Slice& slice, const FlowRun& run, const Record& record) {
  const int zeros = goes_by_id(slice, run, record) ? zeros_by_id(record.digest) : std::countl_zero(record.digest);
  return std::min(zeros, most_shed_bits);
}
/// It names only a core, so it stays if that does not decide.
int endurance(const Slice& slice, const Incomplete& record) {
  if (std::ranges::binary_search(slice.shared_cores, record.digest_lead)) return most_shed_bits;
  return std::min(std::countl_zero(record.digest_lead), most_shed_bits);
}

/// What one slice's base or watch-only records cost at each number of shed bits.
struct Load {
  std::array<size_t, most_shed_bits + 1> cost_at{};
  uint8_t shed_bits = 0;

  [[nodiscard]] size_t cost() const { return cost_at[shed_bits]; }
};

void weigh(const Draft& draft, Load& base, Load& watch) {
  const Slice& slice = draft.slice;
  base.shed_bits = slice.shed_bits;
  watch.shed_bits = slice.watch_shed_bits;
  for (size_t index = 0; index < slice.runs.size(); ++index) {
    const FlowRun& run = slice.runs[index];
    const size_t record_cost = record_bits + 8 * draft.spill_bytes + (run.has_checks ? 16 : 0);
    const size_t run_cost = run_bits + draft.key_bits[index];
    int base_endurance = -1;
    int watch_endurance = -1;
    for (const Record& record : std::span(slice.records).subspan(run.first, run.count)) {
      const int bits = endurance(slice, run, record);
      (record.watch_only ? watch : base).cost_at[bits] += record_cost;
      int& longest = record.watch_only ? watch_endurance : base_endurance;
      longest = std::max(longest, bits);
    }
    if (base_endurance >= 0) base.cost_at[base_endurance] += run_cost;
    if (watch_endurance > base_endurance) watch.cost_at[watch_endurance] += run_cost;
  }
  for (const Flood& flood : slice.floods) {
    const Record& record = slice.records[flood.record];
    const FlowRun& run = std::ranges::upper_bound(slice.runs, flood.record, {}, &FlowRun::first)[-1];
    (record.watch_only ? watch : base).cost_at[endurance(slice, run, record)] += flood_bits;
  }
  for (const Incomplete& incomplete : slice.evidence.incomplete)
    base.cost_at[endurance(slice, incomplete)] += incomplete_bits;
  for (Load* load : {&base, &watch})
    std::partial_sum(load->cost_at.rbegin(), load->cost_at.rend(), load->cost_at.rbegin());
}

size_t total_cost(const std::vector<Load>& loads) {
  return std::transform_reduce(loads.begin(), loads.end(), size_t{0}, std::plus(), std::mem_fn(&Load::cost));
}

/// Halves the heaviest load again and again, so a lane that is flooded pays before a quiet one does.
bool lighten(std::vector<Load>& loads, size_t budget) {
  while (total_cost(loads) > budget) {
    Load& heaviest = *std::ranges::max_element(loads, {}, &Load::cost);
    if (heaviest.shed_bits == most_shed_bits) return false;
    ++heaviest.shed_bits;
  }
  return true;
}

void remove_shed_records(Slice& slice) {
  uint32_t records = 0;
  size_t floods = 0;
  auto flood = slice.floods.begin();
  for (FlowRun& run : slice.runs) {
    const uint32_t first = records;
    for (uint32_t index = run.first; index < run.first + run.count; ++index) {
      const Record& record = slice.records[index];
      const int bits = endurance(slice, run, record);
      const bool kept = (!record.watch_only && bits >= slice.shed_bits) ||
                        ((record.watch_only || run.is_watched) && bits >= slice.watch_shed_bits);
      if (flood != slice.floods.end() && flood->record == index) {
        if (kept) slice.floods[floods++] = {records, flood->unrecorded};
        ++flood;
      }
      if (kept) slice.records[records++] = record;
    }
    run.first = first;
    run.count = records - first;
  }
  slice.records.resize(records);
  slice.floods.resize(floods);
}

/// Records come first, so only the evidence stays that a wrong verdict on them hangs on.
void remove_shed_evidence(Slice& slice) {
  Evidence& evidence = slice.evidence;
  evidence.witnesses.clear();
  evidence.witness_zero_bits.reset();
  evidence.sizes.clear();
  std::vector<uint32_t> shed;
  std::erase_if(evidence.incomplete, [&](const Incomplete& record) {
    const bool goes = endurance(slice, record) < slice.shed_bits;
    if (goes) shed.push_back(record.own_name);
    return goes;
  });
  std::ranges::sort(shed);
  std::erase_if(evidence.pieces, [&](const Piece& piece) { return std::ranges::binary_search(shed, piece.datagram); });
}

}  // namespace

int shed_zeros(const Slice& slice, const FlowRun& run) {
  const int usual = run.is_watched ? std::min(slice.watch_shed_bits, slice.shed_bits) : slice.shed_bits;
  const ThinnedFlows& list = slice.thinned[run.is_watched ? 1 : 0];
  if (list.flows.empty()) return usual;
  // The list alone may claim too much, since flows can share a tag.
  std::optional<uint64_t> digests;
  for (const Record& record : std::span(slice.records).subspan(run.first, run.count)) {
    if (!goes_by_id(slice, run, record)) digests = digests.value_or(0) | record.digest;
  }
  const int zeros = digests ? std::countl_zero(*digests) : 0;
  return zeros <= usual ? usual : std::clamp<int>(list.shed_bits_of(run.flow), usual, zeros);
}

void shed_to(Slice& slice, uint8_t shed_bits, uint8_t watch_shed_bits) {
  slice.shed_bits = shed_bits;
  slice.watch_shed_bits = watch_shed_bits;
  if (shed_bits > 0 || watch_shed_bits > 0) remove_shed_records(slice);
  remove_shed_evidence(slice);
}

void thin_slice(Slice& slice, Thinning thinning) {
  int bits = thinning.halvings();
  while (bits > 0 && slice.records.size() >> bits < least_thinned_records) --bits;
  if (bits == 0) return;
  shed_to(slice, bits, std::min(bits, thinning.watch_halvings()));
}

bool shed_to_fit(std::span<Draft> drafts, size_t budget_bytes) {
  size_t fixed_bits = 0;
  for (const Draft& draft : drafts) {
    const Evidence& evidence = draft.slice.evidence;
    fixed_bits += slice_bits + piece_bits * (evidence.pieces.size() -
                                             std::min(evidence.pieces.size(), 2 * evidence.incomplete.size()));
  }
  if (8 * budget_bytes < fixed_bits) return false;
  const size_t room = 8 * budget_bytes - fixed_bits;
  const auto part_of_room = [room](double part) { return static_cast<size_t>(static_cast<double>(room) * part); };
  const size_t budget =
      std::clamp(least_reduced_bits, part_of_room(part_when_shedding), part_of_room(part_when_very_thin));
  std::vector<Load> base(drafts.size());
  std::vector<Load> watch(drafts.size());
  for (size_t i = 0; i < drafts.size(); ++i) weigh(drafts[i], base[i], watch[i]);

  const size_t spare = budget - std::min(budget, total_cost(base));
  if (!lighten(watch, std::max(spare, budget / watch_share))) return false;
  if (!lighten(base, budget - total_cost(watch))) return false;
  for (size_t i = 0; i < drafts.size(); ++i)
    shed_to(drafts[i].slice, base[i].shed_bits, std::max(base[i].shed_bits, watch[i].shed_bits));
  return true;
}

}  // namespace sojourn::batch
