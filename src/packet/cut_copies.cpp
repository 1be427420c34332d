#include "packet/cut_copies.h"

namespace sojourn::packet {
namespace {

/// A packet is remembered for at least this long, or until this many others have come.
constexpr Nanos memory = 1s;
constexpr size_t most_packets = 1 << 16;

}  // namespace

uint16_t CutCopies::Checks::give(const Checks& later) {
  if (!of_payload) of_payload = later.of_payload;
  if (later.of_payload && later.of_payload != of_payload) *this = later;
  return given;
}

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
  sample.check = first.give(own);
  // A borrowed check is not kept alive, or a stream with equal heads would have it for good.
  if (older == older_.end() || sample.check != own.given) return;
  newer_.emplace(key, first);
  older_.erase(older);
}

/// A cut frame has only the field, so it and a whole one take the check of whichever came first. Cut frames are
/// remembered only beside wrong checksums, which are rare.
void CutCopies::allow_for_a_wrong_checksum(Sample& sample, CheckBasis basis) {
  const bool is_whole = basis.kind == CheckBasis::Kind::whole_frame;
  if (std::chrono::abs(sample.stamp - last_wrong_one_) > memory || wrong_ones_.size() == most_packets) {
    wrong_ones_.clear();
    if (!is_whole) return;
  }
  if (is_whole) last_wrong_one_ = sample.stamp;
  const Checks own{sample.check, is_whole ? std::optional(sample.check) : std::nullopt};
  sample.check = wrong_ones_.try_emplace(sample.digest ^ basis.field, own).first->second.give(own);
}

}  // namespace sojourn::packet
