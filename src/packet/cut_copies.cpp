#include "packet/cut_copies.h"

namespace sojourn::packet {
namespace {

/// A packet is remembered for at least this long, or until this many others have come.
constexpr Nanos memory = 1s;
constexpr size_t most_packets = 1 << 16;

}  // namespace

void CutCopies::follow(Sample& sample, bool is_whole) {
  // Stamps may be slightly out of order, so the period before is no new one.
  const int64_t period = sample.stamp / memory;
  if (period > period_ || period < period_ - 1 || newer_.size() == most_packets) {
    if (std::abs(period - period_) > 1) newer_.clear();
    older_.swap(newer_);
    newer_.clear();
    period_ = period;
  }
  FlowKey flow = sample.flow;
  flow.dscp = 0;
  const uint64_t key = sample.digest ^ hash_value(flow);
  const Checks own{sample.check, is_whole ? std::optional(sample.check) : std::nullopt};
  const auto older = older_.find(key);
  Checks& first = older != older_.end() ? older->second : newer_.try_emplace(key, own).first->second;
  if (is_whole && !first.of_payload) first.of_payload = sample.check;
  if (is_whole && first.of_payload != sample.check) first = own;
  sample.check = first.given;
  // A borrowed check is not kept alive, or a stream with equal heads would have it for good.
  if (older == older_.end() || sample.check != own.given) return;
  newer_.emplace(key, first);
  older_.erase(older);
}

}  // namespace sojourn::packet
