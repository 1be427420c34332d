#include "batch/hub_traces.h"

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/extra_traces.h"
#include "packet/ip_header.h"

namespace sojourn::batch {
namespace {

constexpr size_t trace_bytes = 7;

/// A hub's address, and the lower of a flow's ports.
using Service = std::pair<Address, uint16_t>;

Service service_of(const Address& at_hub, const FlowKey& flow) {
  return {at_hub, std::min(flow.src_port, flow.dst_port)};
}

/// One trace in a few seconds shows that a NAT is at work, however busy the hub's own hosts are.
void spare(const boost::unordered_flat_map<Service, packet::Trace>& smallest, size_t most,
           std::vector<packet::Trace>& traces) {
  std::vector<packet::Trace> spared;
  for (const auto& [service, trace] : smallest) spared.emplace_back(trace).kind = packet::OffLane::extra;
  // The last bits say nothing of how busy a service is, so all have the same chance.
  std::ranges::sort(spared, {},
                    [](const packet::Trace& one) { return std::pair(std::rotl(one.digest, 32), one.port); });
  std::copy_n(spared.begin(), std::min(most, spared.size()), std::back_inserter(traces));
}

/// A hub's NAT may begin to send the very bytes that one of its hosts sent until then. Only the address shows that.
void add_senders(const boost::container::flat_set<config::SiteId>& hubs, std::span<const packet::Sample> samples,
                 size_t room_bytes, std::vector<packet::Trace>& traces) {
  boost::unordered_flat_map<Service, const packet::Sample*> smallest;
  for (const packet::Sample& sample : samples) {
    if (sample.direction != Direction::inbound || sample.flow.proto == packet::protocol::tcp ||
        !hubs.contains(packet::destination_in(sample.peer)))
      continue;
    const packet::Sample*& least =
        smallest.try_emplace(service_of(sample.flow.src, sample.flow), &sample).first->second;
    if (sample.digest < least->digest) least = &sample;
  }
  // They must not crowd out the traces that show a NAT at all.
  if ((traces.size() + smallest.size()) * trace_bytes > room_bytes / 2) return;
  for (const auto& [service, sample] : smallest) {
    traces.push_back({sample->stamp, marked_for_its_sender(sample->digest), packet::host_tag(sample->flow.src),
                      packet::OffLane::transit});
  }
}

}  // namespace

void add_hub_traces(const config::Network& network, config::SiteId home, std::span<const packet::Sample> samples,
                    size_t room_bytes, std::vector<packet::Trace>& traces) {
  boost::container::flat_set<config::SiteId> hubs;
  for (const config::Site& site : network.sites) hubs.insert(site.via.begin(), site.via.end());
  if (hubs.empty()) return;
  const size_t earlier = traces.size();
  // Thinning keeps the smallest digests, so the packet's source is likeliest to have reported those.
  boost::unordered_flat_map<Service, packet::Trace> smallest;
  boost::unordered_flat_map<uint64_t, const Address*> first_hosts;  // By the portable part of a trace.
  for (const packet::Sample& sample : samples) {
    const auto trace = [&](config::SiteId hub, const Address& at_hub, uint16_t port_at_other_end) {
      if (!hubs.contains(hub)) return;
      traces.push_back({sample.stamp, marked_for_hub(sample.digest, hub, sample.direction), port_at_other_end,
                        packet::OffLane::transit});
      packet::Trace& least = smallest.try_emplace(service_of(at_hub, sample.flow), traces.back()).first->second;
      if (traces.back().digest < least.digest) least = traces.back();
      if (sample.flow.proto == packet::protocol::tcp) return;
      if (*first_hosts.try_emplace(packet::portable_part_of(traces.back().digest), &at_hub).first->second != at_hub)
        ++traces.emplace_back(packet::Trace(traces.back())).port;
    };
    if (sample.direction == Direction::inbound) {
      trace(packet::destination_in(sample.peer), sample.flow.src, sample.flow.dst_port);
    } else if (sample.direction == Direction::outbound) {
      trace(packet::destination_in(sample.peer), sample.flow.dst, sample.flow.src_port);
      trace(home, sample.flow.src, sample.flow.dst_port);
    }
  }
  add_senders(hubs, samples, room_bytes, traces);
  if ((traces.size() - earlier) * trace_bytes > room_bytes) spare(smallest, room_bytes / 2 / trace_bytes, traces);
}

}  // namespace sojourn::batch
