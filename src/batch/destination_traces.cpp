#include "batch/destination_traces.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/sender_traces.h"
#include "config/routes.h"

namespace sojourn::batch {
namespace {

/// One trace in a few seconds is enough for a flow.
constexpr size_t most_fanned_out_flows = 32;

void add_fanned_out_flows(std::span<const packet::Sample> samples, std::vector<packet::Trace>& traces) {
  boost::unordered_flat_map<uint64_t, const packet::Sample*> firsts;
  boost::unordered_flat_map<uint64_t, uint64_t> flows;  // Each with a rank that differs from slot to slot.
  for (const packet::Sample& sample : samples) {
    if (sample.direction != Direction::outbound) continue;
    const packet::Sample* first = firsts.try_emplace(packet::portable_part_of(sample.digest), &sample).first->second;
    if (first->peer == sample.peer) continue;
    for (const packet::Sample* one : {first, &sample})
      flows.try_emplace(fanned_out_digest(one->flow), boost::hash_value(std::pair(one->digest, one->stamp.count())));
  }
  std::vector<std::pair<uint64_t, uint64_t>> ranked;
  for (const auto& [digest, rank] : flows) ranked.emplace_back(rank, digest);
  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), most_fanned_out_flows));
  for (const auto& [rank, digest] : ranked)
    traces.push_back({samples.front().stamp, digest, 0, packet::OffLane::extra});
}

}  // namespace

uint64_t fanned_out_digest(const FlowKey& flow) { return rate_hash(flow); }

uint16_t destination_number(const config::Network& network, config::SiteId site) {
  return std::ranges::count_if(network.sites, [&](const config::Site& one) { return one.id < site; });
}

bool is_a_hub(const config::Network& network, config::SiteId site) {
  return std::ranges::any_of(
      network.sites, [&](const config::Site& one) { return one.id != site && std::ranges::count(one.via, site) > 0; });
}

void add_destination_traces(const config::Network& network, config::SiteId home,
                            std::span<const packet::Sample> samples, std::vector<packet::Trace>& traces) {
  add_sender_traces(network, home, samples, traces);
  if (std::ranges::all_of(network.sites, [](const config::Site& site) { return site.via.empty(); })) return;
  add_fanned_out_flows(samples, traces);
  if (!is_a_hub(network, home)) return;
  boost::unordered_flat_map<config::SiteId, uint16_t> numbers;
  for (const packet::Sample& sample : samples) {
    const bool passes = sample.direction == Direction::through;
    if ((!passes && sample.direction != Direction::inbound) || config::is_multicast({sample.flow.dst, 128})) continue;
    const config::SiteId other = packet::destination_in(sample.peer);
    const auto [number, is_new] = numbers.try_emplace(passes ? other : home);
    if (is_new) number->second = destination_number(network, number->first);
    traces.push_back({sample.stamp, marked_for_source(sample.digest, passes ? packet::source_in(sample.peer) : other),
                      number->second, packet::OffLane::transit});
  }
}

}  // namespace sojourn::batch
