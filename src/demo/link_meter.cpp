#include "demo/link_meter.h"

#include <algorithm>

namespace sojourn::demo {
namespace {

constexpr uint64_t header_bytes = 20 + 32;
constexpr uint64_t payload_bytes = 1500 - header_bytes;

}  // namespace

void LinkMeter::add(Nanos since, Nanos now, uint64_t bytes, uint64_t segments) {
  const uint64_t wire = bytes + header_bytes * std::max(segments, (bytes + payload_bytes - 1) / payload_bytes);
  wire_bytes_ += wire;
  as_read_.add(now, now, wire, now - since);
  surely_.add(since, now, wire, now - since);
}

void LinkMeter::Peak::add(Nanos since, Nanos now, uint64_t bytes, Nanos lateness) {
  recent_.push_back({since, bytes, lateness});
  recent_bytes_ += bytes;
  for (; !recent_.empty() && recent_.front().since <= now - window; recent_.pop_front())
    recent_bytes_ -= recent_.front().bytes;
  if (recent_bytes_ <= most_bytes_) return;
  most_bytes_ = recent_bytes_;
  lateness_ = std::ranges::max(recent_, {}, &Read::lateness).lateness;
}

double LinkMeter::Peak::bits_per_second() const { return static_cast<double>(most_bytes_) * 8 * (1s / window); }

}  // namespace sojourn::demo
