#include "analyze/lookout.h"

#include "packet/blind_spots.h"
#include "packet/invariant.h"
#include "packet/layers.h"

namespace sojourn::analyze {
namespace {

/// What the frames hold of the UDP datagrams that are cut beyond their hashed bytes, if that is all that can tell them
/// apart: their checksums are unfinished, or those of another capture `are_unfinished`.
uint16_t udp_bytes_to_check(std::span<const packet::Frame> frames, bool are_unfinished) {
  // A finished one looks so once in 65,535 times.
  constexpr size_t beyond_chance = 3;
  uint32_t least = UINT16_MAX;
  size_t unfinished = 0;
  packet::Layers layers;
  for (const packet::Frame& frame : frames) {
    if (layers.read_outermost(frame) != packet::Found::ip || layers.open_tunnels([](const packet::IpPacket&) {}))
      continue;
    const packet::IpPacket& found = layers.innermost();
    if (found.proto != packet::protocol::udp || found.fragment == packet::Fragment::later ||
        found.held == found.length || found.held <= packet::most_hashed_bytes)
      continue;
    least = std::min(least, std::max(packet::trusted_bytes(frame, layers), packet::most_hashed_bytes + 1));
    unfinished += packet::has_unfinished_checksum(found) ? 1 : 0;
  }
  return are_unfinished || unfinished >= beyond_chance ? least : UINT16_MAX;
}

}  // namespace

Result<> Lookout::check(const Capture& capture, const packet::CaptureBlock& block, const packet::FrameCounts& before,
                        const packet::FrameCounts& after) {
  frames_ += block.frames.size();
  // A slice that seems long enough may end in a broker's trailer, and the sampler does not notice that.
  constexpr size_t spot_check = 128;
  const size_t checked =
      after.cut_short > before.cut_short ? block.frames.size() : std::min(block.frames.size(), spot_check);
  const uint16_t held =
      std::min(packet::transport_bytes_held(block.frames.first(checked)),
               udp_bytes_to_check(block.frames.first(checked), hashed_transport_bytes_ != UINT16_MAX));
  const std::scoped_lock lock(mutex_);
  if (held < (cut_ ? cut_->transport_bytes : hashed_transport_bytes_)) cut_ = {capture.label, held};
  if (cut_) return fail("{} has frames that are cut short", cut_->label);
  warnings_.insert(warnings_.end(), block.warnings.begin(), block.warnings.end());
  if (block.ended) warn_about(capture, after);
  return {};
}

void Lookout::warn(const Capture& capture, std::span<const std::string> warnings) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& text : warnings) warnings_.push_back(fmt::format("{}: {}", capture.label, text));
}

void Lookout::warn_about(const Capture& capture, const packet::FrameCounts& counts) {
  const auto warn = [&](const std::string& text) { warnings_.push_back(fmt::format("{}: {}", capture.label, text)); };
  if (counts.seen == 0) {
    warn("it holds no frames, so it vouches for no time");
  } else if (counts.seen == counts.off_lane + counts.not_ip + counts.malformed) {
    warn(fmt::format("none of its {} frames runs between its probe's site and another; check the sites' prefixes",
                     counts.seen));
  }
  if (counts.merged > 0)
    warn(fmt::format("{} frames were merged by offload; turn off GRO, LRO and TSO", counts.merged));
  if (counts.cut_short > 0)
    warn(fmt::format("{} frames are cut too short to hash; capture 384 bytes or more", counts.cut_short));
}

std::optional<Lookout::Cut> Lookout::cut() const {
  const std::scoped_lock lock(mutex_);
  return cut_;
}

std::vector<std::string> Lookout::take_warnings() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(warnings_, {});
}

}  // namespace sojourn::analyze
