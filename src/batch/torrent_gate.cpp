#include "batch/torrent_gate.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>

#include "batch/shared_cores.h"

namespace sojourn::batch {
namespace {

/// Fewer samples cost less to hold than to count.
constexpr size_t fewest_held = 1 << 18;
/// A torrent is among the first flows to come.
constexpr size_t most_flows = 1 << 12;
/// A flow keeps at least a sample for each so many bytes of the budget, which is more than will fit.
constexpr size_t bytes_for_a_sample = 8;

}  // namespace

void TorrentGate::thin(std::vector<packet::Sample>& samples, size_t first, size_t budget_bytes) {
  if (samples.size() < fewest_held || first == samples.size()) return;
  if (std::chrono::abs(samples[first].stamp - since_) >= slot_length) {
    since_ = samples[first].stamp;
    packets_.clear();
  }
  const int unthinned_bits = static_cast<int>(std::bit_width(2 * (budget_bytes / bytes_for_a_sample)));
  boost::container::flat_map<uint64_t, std::array<packet::Sample, 2>> extremes;
  size_t kept = first;
  for (packet::Sample& sample : std::span(samples).subspan(first)) {
    const uint64_t hash = rate_hash(sample.flow);
    const auto flow = packets_.size() < most_flows ? packets_.try_emplace(hash).first : packets_.find(hash);
    const uint64_t packets = flow != packets_.end() ? ++flow->second : 0;
    sample.one_in_log2 = std::min<uint8_t>(std::bit_width(packets >> unthinned_bits), most_shed_bits);
    // Whether its core is listed is not known yet.
    if (std::countl_zero(sample.digest) >= sample.one_in_log2 ||
        (has_id_outside_core(sample.flow) && zeros_by_id(sample.digest) >= sample.one_in_log2)) {
      samples[kept++] = sample;
      continue;
    }
    auto found = extremes.find(hash);
    if (found == extremes.end()) found = extremes.emplace(hash, std::array{sample, sample}).first;
    auto& [earliest, latest] = found->second;
    if (sample.stamp < earliest.stamp) earliest = sample;
    if (sample.stamp > latest.stamp) latest = sample;
    earliest.one_in_log2 = latest.one_in_log2 = sample.one_in_log2;
  }
  samples.resize(kept);
  for (const auto& [hash, both] : extremes) {
    samples.push_back(both[0]);
    if (both[1].stamp > both[0].stamp) samples.push_back(both[1]);
  }
}

}  // namespace sojourn::batch
