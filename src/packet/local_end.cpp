#include "packet/local_end.h"

namespace sojourn::packet {
namespace {

constexpr size_t most_pairs = 1 << 16;
/// No client asks so often before it is answered.
constexpr uint8_t unanswered_frames = 8;

}  // namespace

bool OneWayTraffic::note(Conversation conversation) {
  const auto [hash, is_upward] = conversation;
  pairs_.resize(most_pairs);
  Pair& pair = pairs_[hash % most_pairs];
  if (const auto tag = static_cast<uint16_t>(hash >> 32); pair.tag != tag) pair = {tag};
  uint8_t& sent = pair.frames[is_upward ? 1 : 0];
  sent = std::min<uint8_t>(sent + 1, unanswered_frames);
  pair.frames[is_upward ? 0 : 1] = 0;
  return sent == unanswered_frames;
}

}  // namespace sojourn::packet
