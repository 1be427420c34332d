#include "packet/local_end.h"

namespace sojourn::packet {
namespace {

constexpr size_t most_pairs = 1 << 16;
/// No client asks so often before it is answered.
constexpr uint8_t unanswered_frames = 8;

}  // namespace

bool OneWayTraffic::note(const FlowKey& flow, bool forgets) {
  const bool is_upward = flow.src < flow.dst;
  // A client's port changes too often to wait for.
  const uint64_t hash = hash_value(FlowKey{.src = is_upward ? flow.src : flow.dst,
                                           .dst = is_upward ? flow.dst : flow.src,
                                           .dst_port = std::min(flow.src_port, flow.dst_port),
                                           .proto = flow.proto});
  pairs_.resize(most_pairs);
  Pair& pair = pairs_[hash % most_pairs];
  if (const auto tag = static_cast<uint16_t>(hash >> 32); pair.tag != tag) pair = {tag};
  uint8_t& sent = pair.frames[is_upward ? 1 : 0];
  sent = std::min<uint8_t>(sent + 1, unanswered_frames);
  if (forgets) pair.frames[is_upward ? 0 : 1] = 0;
  return sent == unanswered_frames && pair.frames[is_upward ? 0 : 1] == 0;
}

}  // namespace sojourn::packet
