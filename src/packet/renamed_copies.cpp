#include "packet/renamed_copies.h"

namespace sojourn::packet {
namespace {

/// A host forwards a packet within this time, unless it waits in a queue.
constexpr Nanos forwarding_time = 1ms;
constexpr size_t most_earlier_samples = 2048;
constexpr size_t most_known_pairs = 1 << 16;

/// A NAT changes one end. One that also balances changes both addresses, but not both ports.
bool may_be_one_flow(const FlowKey& before, const FlowKey& after) {
  const bool has_source = before.src == after.src && before.src_port == after.src_port;
  const bool has_destination = before.dst == after.dst && before.dst_port == after.dst_port;
  if (before.proto != after.proto || (has_source && has_destination)) return false;
  return has_source || has_destination || before.src_port == after.src_port || before.dst_port == after.dst_port;
}

}  // namespace

void RenamedCopies::reconcile(Sample& sample, bool has_ip_id) {
  if (!is_own(sample.direction)) return;
  if (newer_.size() == most_earlier_samples) {
    older_.swap(newer_);
    newer_.clear();
  }
  const uint64_t key = sample.digest + (sample.peer << 1 | static_cast<uint64_t>(sample.direction));
  const Earlier own{sample.stamp, sample.flow, sample.check, sample.hop_limit};
  const auto [latest, is_new] = newer_.try_emplace(key, own);
  if (is_new) {
    const auto older = older_.find(key);
    if (older == older_.end()) return;
    latest->second = older->second;
  }
  Earlier& first = latest->second;
  if (!is_copy_of(first, sample, has_ip_id)) {
    first = own;
    return;
  }
  const uint8_t dscp = sample.flow.dscp;
  sample.flow = first.flow;
  sample.flow.dscp = dscp;
  sample.check = first.check;
}

bool RenamedCopies::is_copy_of(const Earlier& first, const Sample& sample, bool has_ip_id) {
  if (sample.hop_limit + 1 != first.hop_limit || !may_be_one_flow(first.flow, sample.flow)) return false;
  // A stamp that runs backwards wraps round.
  const Nanos lag(static_cast<uint64_t>(sample.stamp.count()) - static_cast<uint64_t>(first.stamp.count()));
  if (lag < 0ns || lag > slot_length) return false;
  const uint64_t pair = hash_value(first.flow) + 3 * hash_value(sample.flow);
  // With no IP ID, a host that is one router further off may send the same heartbeat.
  if (lag > forwarding_time) return has_ip_id || known_pairs_.contains(pair);
  if (known_pairs_.size() == most_known_pairs) known_pairs_.clear();
  known_pairs_.insert(pair);
  return true;
}

}  // namespace sojourn::packet
