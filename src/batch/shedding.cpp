#include "batch/shedding.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

#include "batch/headcount.h"
#include "batch/shared_cores.h"

namespace sojourn::batch {
namespace {

/// However short the budget is, watch-only records may keep this share of it, so a scan does not hide a quiet watch.
constexpr size_t watch_share = 16;
/// The notes of their torn datagrams come on top, up to this share in all.
constexpr size_t noted_watch_share = 4;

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

/// What ties the note of an incomplete datagram to its record: the core and the offset.
using NoteKey = std::pair<uint32_t, uint32_t>;
NoteKey key_of(const Incomplete& note) { return {note.digest_lead, note.offset_us}; }
NoteKey key_of(const Record& record) { return {packet::core_of(record.digest), record.offset_us}; }

/// What some of one slice's records cost at each number of shed bits.
struct Load {
  std::array<size_t, most_shed_bits + 1> cost_at{};
  std::array<size_t, most_shed_bits + 1> notes_at{};  ///< The part of that which is for torn datagrams.
  uint8_t shed_bits = 0;

  [[nodiscard]] size_t cost_of_records() const { return cost_at[shed_bits] - notes_at[shed_bits]; }
  [[nodiscard]] size_t cost() const { return cost_at[shed_bits]; }
};

/// `watch` is of the watch-only records, and `base` of the others. `both` is of those among the latter that are
/// watched.
void weigh(const Draft& draft, Load& base, Load& watch, Load& both) {
  const Slice& slice = draft.slice;
  base.shed_bits = slice.shed_bits;
  watch.shed_bits = both.shed_bits = slice.watch_shed_bits;
  // A record's notes stay as long as it does, and so do those of its copies.
  boost::unordered_flat_map<uint32_t, size_t> costs_by_name;
  for (const Incomplete& note : slice.evidence.incomplete) costs_by_name[note.own_name] += incomplete_bits;
  boost::unordered_flat_map<NoteKey, size_t> note_costs;
  for (const Incomplete& note : slice.evidence.incomplete)
    note_costs[key_of(note)] += std::exchange(costs_by_name[note.own_name], 0);
  const auto take_note_cost = [&](const Record& record) {
    const auto found = note_costs.find(key_of(record));
    return found == note_costs.end() ? 0 : std::exchange(found->second, 0);
  };
  for (size_t index = 0; index < slice.runs.size(); ++index) {
    const FlowRun& run = slice.runs[index];
    const size_t record_cost = record_bits + 8 * draft.spill_bytes + (run.has_checks ? 16 : 0);
    const size_t run_cost = run_bits + draft.key_bits[index];
    int base_endurance = -1;
    int watch_endurance = -1;
    for (const Record& record : std::span(slice.records).subspan(run.first, run.count)) {
      const int bits = endurance(slice, run, record);
      const size_t note_cost = take_note_cost(record);
      const auto charge = [&](Load& load) {
        load.cost_at[bits] += record_cost + note_cost;
        load.notes_at[bits] += note_cost;
      };
      charge(record.watch_only ? watch : base);
      if (run.is_watched && !record.watch_only) charge(both);
      int& longest = record.watch_only ? watch_endurance : base_endurance;
      longest = std::max(longest, bits);
    }
    if (base_endurance >= 0) base.cost_at[base_endurance] += run_cost;
    if (base_endurance >= 0 && run.is_watched) both.cost_at[base_endurance] += run_cost;
    if (watch_endurance > base_endurance) watch.cost_at[watch_endurance] += run_cost;
  }
  for (const Flood& flood : slice.floods) {
    const Record& record = slice.records[flood.record];
    const FlowRun& run = std::ranges::upper_bound(slice.runs, flood.record, {}, &FlowRun::first)[-1];
    (record.watch_only ? watch : base).cost_at[endurance(slice, run, record)] += flood_bits;
  }
  for (Load* load : {&base, &watch, &both}) {
    for (auto* costs : {&load->cost_at, &load->notes_at})
      std::partial_sum(costs->rbegin(), costs->rend(), costs->rbegin());
  }
}

using Cost = size_t (Load::*)() const;

size_t total_cost(const std::vector<Load>& loads, Cost cost = &Load::cost) {
  return std::transform_reduce(loads.begin(), loads.end(), size_t{0}, std::plus(), std::mem_fn(cost));
}

/// Halves the heaviest load again and again, so a lane that is flooded pays before a quiet one does.
bool lighten(std::vector<Load>& loads, size_t budget, Cost cost = &Load::cost) {
  while (total_cost(loads, cost) > budget) {
    Load& heaviest = *std::ranges::max_element(loads, {}, cost);
    if (heaviest.shed_bits == most_shed_bits) return false;
    ++heaviest.shed_bits;
  }
  return true;
}

bool lighten_watches(std::vector<Load>& loads, size_t budget, size_t spare = 0) {
  return lighten(loads, std::max(spare, budget / watch_share), &Load::cost_of_records) &&
         lighten(loads, std::max(spare, budget / noted_watch_share));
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
  evidence.headcount = headcount_when_shed(evidence);
  if (evidence.incomplete.empty()) return;
  boost::unordered_flat_set<NoteKey> kept;
  for (const Record& record : slice.records) kept.insert(key_of(record));
  // A copy's note has no record of its own, and shares its pieces with the first's.
  boost::unordered_flat_set<uint32_t> shed;
  for (const Incomplete& note : evidence.incomplete) shed.insert(note.own_name);
  for (const Incomplete& note : evidence.incomplete) {
    if (kept.contains(key_of(note))) shed.erase(note.own_name);
  }
  std::erase_if(evidence.incomplete, [&](const Incomplete& note) { return shed.contains(note.own_name); });
  std::erase_if(evidence.pieces, [&](const Piece& piece) { return shed.contains(piece.datagram); });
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
    fixed_bits += packet::core_bits * draft.slice.shared_cores.size();
    fixed_bits += 8 * headcount_when_shed(evidence).size();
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
  std::vector<Load> both(drafts.size());
  for (size_t i = 0; i < drafts.size(); ++i) weigh(drafts[i], base[i], watch[i], both[i]);

  const size_t spare = budget - std::min(budget, total_cost(base));
  if (!lighten_watches(watch, budget, spare)) return false;
  // A watch that costs little is not shed along with its direction. If no direction is, `base` has paid for it.
  if (!lighten_watches(both, budget)) return false;
  const size_t rest = budget - total_cost(watch);
  if (total_cost(base) > rest && !lighten(base, rest - total_cost(both))) return false;
  for (size_t i = 0; i < drafts.size(); ++i) {
    shed_to(drafts[i].slice, base[i].shed_bits,
            std::max(std::min(base[i].shed_bits, both[i].shed_bits), watch[i].shed_bits));
  }
  return true;
}

}  // namespace sojourn::batch
