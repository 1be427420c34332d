#include "probe/seal/circuit_watch.h"

#include "config/routes.h"

namespace sojourn::probe {
namespace {

constexpr Slot memory_slots = 2min / slot_length;
/// A switch floods the odd frame to the wrong port.
constexpr uint64_t least_batches = 3;
constexpr size_t most_described = 2;

}  // namespace

void CircuitWatch::note(const batch::Batch& batch, const config::NetworkPtr& network) {
  if (network != network_) {
    network_ = network;
    probe_ = network->probe(batch.header.probe);
    lanes_.clear();
  }
  if (probe_ == nullptr || probe_->circuit.empty()) return;
  now_ = batch.header.slot;
  for (const batch::EncodedSlice& slice : batch.slices) {
    // A circuit rightly carries a group to only some of its receivers.
    if (slice.direction == batch::Direction::multicast) continue;
    // A hub that receives a group counts it as inbound, even where it is on its way out.
    const auto passes_on = [&](const batch::EncodedSlice& one) {
      return one.direction == batch::Direction::multicast && packet::source_in(one.peer) == slice.peer;
    };
    if (slice.direction == batch::Direction::inbound && std::ranges::any_of(batch.slices, passes_on)) continue;
    const config::Lane lane = batch::lane_of(batch.header.site, slice);
    if (network->site(lane.low) == nullptr || network->site(lane.high) == nullptr) continue;
    const auto [entry, is_new] = lanes_.try_emplace(lane);
    Seen& seen = entry->second;
    if (is_new) seen.is_in_reach = config::may_carry(*network, *probe_, lane);
    seen.batches = now_ - std::exchange(seen.last, now_) > memory_slots ? 1 : seen.batches + 1;
  }
}

std::vector<std::string> CircuitWatch::take_warnings() {
  std::vector<std::string> sentences;
  if (now_ - warned_at_ < 1min / slot_length) return sentences;
  for (const auto& [lane, seen] : lanes_) {
    if (seen.is_in_reach || seen.batches < least_batches || seen.last <= warned_at_) continue;
    const auto [one, other] = std::minmax(network_->site(lane.low)->name, network_->site(lane.high)->name);
    sentences.push_back(fmt::format(
        "traffic between {} and {} passes this hand-off, though circuit \"{}\" does not lead that way; correct "
        "circuit or via in the network file",
        one, other, probe_->circuit));
    if (sentences.size() == most_described) break;
  }
  if (!sentences.empty()) warned_at_ = now_;
  return sentences;
}

}  // namespace sojourn::probe
