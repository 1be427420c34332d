#include "demo/link_meter.h"

#include <algorithm>

namespace sojourn::demo {
namespace {

constexpr uint64_t header_bytes = 20 + 32;
constexpr uint64_t payload_bytes = 1500 - header_bytes;

}  // namespace

void LinkMeter::add(Nanos now, uint64_t bytes, uint64_t segments) {
  const uint64_t wire = bytes + header_bytes * std::max(segments, (bytes + payload_bytes - 1) / payload_bytes);
  wire_bytes_ += wire;
  recent_.emplace_back(now, wire);
  recent_bytes_ += wire;
  for (; recent_.front().first <= now - window; recent_.pop_front()) recent_bytes_ -= recent_.front().second;
  peak_bytes_ = std::max(peak_bytes_, recent_bytes_);
}

double LinkMeter::peak_bits_per_second() const { return static_cast<double>(peak_bytes_) * 8 * (1s / window); }

}  // namespace sojourn::demo
