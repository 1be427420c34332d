#include "emulator/check/unseen_subnets.h"

#include "packet/outside.h"

namespace sojourn::emulator {
namespace {

/// A /24 or a /64.
Address destination_subnet(const Passage& passage) {
  Address address = passage.flow.dst;
  std::fill(address.begin() + (is_ipv4(address) ? 15 : 8), address.end(), 0);
  return address;
}

}  // namespace

std::vector<FlowKey> UnseenSubnets::pinged_in_vain(std::span<const Passage> passages) {
  for (const Passage& passage : passages) {
    if (passage.delay) reached_.insert(destination_subnet(passage));
  }
  std::vector<FlowKey> flows;
  for (const Passage& passage : passages) {
    if (!passage.delivered && packet::is_icmp(passage.flow) && !reached_.contains(destination_subnet(passage)))
      flows.push_back(passage.flow);
  }
  return flows;
}

}  // namespace sojourn::emulator
