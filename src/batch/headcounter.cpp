#include "batch/headcounter.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

#include "packet/specimens.h"

namespace sojourn::batch {
namespace {

/// The lengths and the mark around a headcount's parts.
constexpr size_t headcount_frame_bytes = 8;
/// For a batch with no budget, as of a file.
constexpr size_t most_bytes_of_specimens = 1 << 18;

/// Of the candidates, which it sorts, each flow's lowest.
std::vector<Specimen> lowest_of_each_flow(std::vector<uint64_t>& candidates) {
  boost::sort::pdqsort_branchless(candidates.begin(), candidates.end());
  candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
  constexpr size_t each = packet::specimens_of_a_flow;
  std::vector<Specimen> lowest;
  for (const uint64_t candidate : candidates) {
    const Specimen one{static_cast<uint32_t>(candidate >> 32), static_cast<uint16_t>(candidate)};
    if (lowest.size() < each || lowest[lowest.size() - each].name != one.name) lowest.push_back(one);
  }
  return lowest;
}

}  // namespace

Headcounter::Counted* Headcounter::find(Peer peer, Direction direction) {
  const auto filing_of = [](const Draft& draft) { return Filing(draft.peer, draft.direction); };
  const auto draft = std::ranges::lower_bound(drafts_, Filing(peer, direction), {}, filing_of);
  const bool is_found = draft != drafts_.end() && filing_of(*draft) == Filing(peer, direction);
  return is_found ? &counted_[draft - drafts_.begin()] : nullptr;
}

void Headcounter::begin(std::span<Draft> drafts, const Sidelights& sidelights) {
  drafts_ = drafts;
  counted_.resize(drafts.size());
  for (Counted& counted : counted_) {
    counted.steady.clear();
    counted.servers.clear();
    counted.ordinals.clear();
    counted.specimens.clear();
    counted.waymarks = {};
    counted.ties.clear();
  }
  for (const packet::Sample& witness : sidelights.unsampled) {
    if (Counted* counted = find(witness.peer, witness.direction)) counted->waymarks.offer(witness);
  }
  for (const packet::SteadyFrames& some : sidelights.steady_frames) {
    if (Counted* counted = find(some.peer, some.direction))
      counted->steady.push_back({some.core, some.packets, some.watch_only});
  }
  for (const packet::PlaceFrames& some : sidelights.places) {
    Counted* counted = packet::is_server_place(some.place) ? find(some.peer, some.direction) : nullptr;
    if (counted != nullptr) counted->servers.push_back({packet::host_of_server_place(some.place), 1});
  }
}

void Headcounter::note_ties(std::vector<std::pair<Filing, Tie>> ties, size_t allowance) {
  for (auto& [filing, tie] : ties) {
    // A name takes up to three bytes, and so do the offset and the count.
    const size_t bytes = 3 * (tie.names.size() + 2);
    Counted* counted = is_own(filing.second) ? find(filing.first, filing.second) : nullptr;
    if (counted == nullptr || bytes > allowance) continue;
    allowance -= bytes;
    counted->ties.push_back(std::move(tie));
  }
}

bool Headcounter::write(size_t allowance) {
  std::vector<Headcount> headcounts(drafts_.size());
  std::vector<size_t> own(allowance > 0 ? drafts_.size() : 0);
  std::iota(own.begin(), own.end(), 0);
  std::erase_if(own, [&](size_t index) { return !is_own(drafts_[index].direction); });
  std::ranges::stable_sort(own, {}, [&](size_t index) { return counted_[index].ordinals.size(); });

  size_t used = 0;
  for (const size_t index : own) {
    // Where every packet is listed, an edited one shows by itself.
    if (counted_[index].ordinals.empty() || drafts_[index].slice.evidence.witness_zero_bits == 0) continue;
    Bytes ordinals = encode_ordinals(counted_[index].ordinals);
    if (used + headcount_frame_bytes + ordinals.size() > allowance) break;
    used += headcount_frame_bytes + ordinals.size();
    headcounts[index].ordinals = std::move(ordinals);
  }
  const size_t used_by_ordinals = used;
  for (const size_t index : own) {
    if (counted_[index].servers.empty()) continue;
    const Places servers(counted_[index].servers);
    headcounts[index].servers.assign(servers.bytes().begin(), servers.bytes().end());
    used += servers.bytes().size() + (headcounts[index].ordinals.empty() ? headcount_frame_bytes : 0);
  }
  const bool lists_servers = allowance > 0 && used <= allowance;
  if (!lists_servers) used = used_by_ordinals;
  for (const size_t index : own) {
    Bytes waymarks = counted_[index].waymarks.encode();
    const size_t bytes = waymarks.size() + (headcounts[index].ordinals.empty() ? headcount_frame_bytes : 0);
    if (waymarks.empty() || used + bytes > allowance) continue;
    used += bytes;
    headcounts[index].waymarks = std::move(waymarks);
  }
  for (size_t index = 0; Headcount & headcount : headcounts) {
    if (!lists_servers) headcount.servers.clear();
    if (!counted_[index].steady.empty()) headcount.steady = sum_steady_cores(counted_[index].steady);
    headcount.ties = std::move(counted_[index].ties);
    drafts_[index++].slice.evidence.headcount = encode_headcount(headcount);
  }
  return lists_servers;
}

void Headcounter::add_specimens(std::span<const packet::SpecimenFrame> frames, size_t allowance) {
  allowance = std::min(allowance, most_bytes_of_specimens);
  for (const packet::SpecimenFrame& frame : frames) {
    if (Counted* counted = find(frame.peer, frame.direction))
      counted->specimens.push_back(uint64_t{frame.name} << 32 | uint32_t{frame.rank} << 16 | frame.mark);
  }
  std::vector<size_t> order(drafts_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return counted_[index].specimens.size(); });
  for (const size_t index : order) {
    const Slice& slice = drafts_[index].slice;
    if (!is_own(drafts_[index].direction) || (!slice.evidence.traffic && slice.records.empty())) continue;
    const std::vector<Specimen> specimens = lowest_of_each_flow(counted_[index].specimens);
    const size_t bytes = headcount_frame_bytes + specimen_bytes * specimens.size();
    if (bytes > allowance) return;
    allowance -= bytes;
    Specimens::append(specimens, drafts_[index].slice.evidence);
  }
}

}  // namespace sojourn::batch
