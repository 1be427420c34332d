#include "analyze/survey.h"

#include <algorithm>
#include <array>
#include <boost/container_hash/hash.hpp>

#include "packet/invariant.h"
#include "packet/layers.h"
#include "packet/site_table.h"
#include "probe/seal/stamp_grain.h"

namespace sojourn::analyze {
namespace {

uint8_t stage_of(config::Position position, packet::Direction direction) {
  const bool edge = position == config::Position::edge;
  if (direction != packet::Direction::inbound) return edge ? 0 : 1;
  return edge ? 3 : 2;
}

/// Leaves one landmark for a packet and its close copies, and none for bytes that recur. Returns the digests of those.
std::vector<uint64_t> drop_repeats(std::vector<Landmark>& landmarks) {
  std::ranges::sort(landmarks, {}, [](const Landmark& mark) { return std::pair(mark.digest, mark.stamp); });
  std::vector<Landmark> unique;
  std::vector<uint64_t> recurring;
  for (auto first = landmarks.begin(); first != landmarks.end();) {
    const auto end =
        std::find_if(first, landmarks.end(), [&](const Landmark& mark) { return mark.digest != first->digest; });
    if (std::prev(end)->stamp - first->stamp <= copy_span) {
      unique.push_back(*first);
    } else {
      recurring.push_back(first->digest);
    }
    first = end;
  }
  std::ranges::sort(unique, {}, &Landmark::frame);
  landmarks = std::move(unique);
  return recurring;
}

/// Keeps those with the smallest digests, so that all captures keep the same ones.
void thin_out(std::vector<Landmark>& landmarks, size_t most, uint64_t& largest_digest) {
  while (landmarks.size() > most && largest_digest > 0) {
    largest_digest /= 2;
    std::erase_if(landmarks, [&](const Landmark& mark) { return mark.digest > largest_digest; });
  }
}

const packet::IpPacket* innermost_of(const packet::Frame& frame, packet::Layers& layers) {
  if (layers.read_outermost(frame) != packet::Found::ip) return nullptr;
  layers.open_tunnels([](const packet::IpPacket&) {});
  return &layers.innermost();
}

/// Asks for two frames on each side, so that one wrong stamp is no setback.
class SetbackFinder {
 public:
  void add(Nanos stamp) {
    last_ = {last_[1], last_[2], last_[3], probe::tamed(stamp)};
    const Nanos size = last_[1] - last_[2];
    if (++frames_ < last_.size() || size <= most_wander) return;
    if (std::min(last_[0], last_[1]) <= std::max(last_[2], last_[3]) + size / 2) return;
    ++found_;
    latest_ = {frames_ - 2, size};
  }

  [[nodiscard]] std::optional<Setback> only() const { return found_ == 1 ? std::optional(latest_) : std::nullopt; }

 private:
  std::array<Nanos, 4> last_{};
  uint64_t frames_ = 0;
  uint64_t found_ = 0;
  Setback latest_;
};

void note_stamp(Survey& found, uint64_t frame, Nanos stamp) {
  if (frame == 0) found.first = found.last = stamp;
  if (abs(stamp - found.last) > most_wander / 2) {
    found.breaks.push_back({frame, stamp - found.last, stamp});
    found.all_breaks.push_back(found.breaks.back());
  }
  found.last = stamp;
}

/// A hole in which the capture says that it dropped frames needs no step to explain it.
void forget_explained(std::vector<Break>& breaks, const packet::Impairment& impairment) {
  auto first = breaks.end();
  while (first != breaks.begin() && std::prev(first)->stamp > impairment.begin) --first;
  breaks.erase(
      std::remove_if(first, breaks.end(),
                     [&](const Break& one) { return one.size > 0ns && one.stamp - one.size < impairment.end; }),
      breaks.end());
}

/// A coarse clock's ticks would each pass for a step. The packets of one are spread over it, in their order.
void smooth_ticks(Survey& found) {
  const Nanos tick = found.tick;
  if (tick <= most_wander / 8) return;
  std::erase_if(found.breaks, [&](const Break& one) { return one.size > 0ns && one.size - tick <= most_wander / 2; });
  for (std::span rest(found.landmarks); !rest.empty();) {
    const auto is_later = [&](const Landmark& mark) { return mark.stamp != rest.front().stamp; };
    const std::span marks(rest.begin(), std::ranges::find_if(rest, is_later));
    rest = rest.subspan(marks.size());
    for (int64_t place = 0; Landmark & mark : marks) mark.stamp += tick * ++place / (std::ssize(marks) + 1);
  }
}

}  // namespace

std::optional<uint64_t> digest_of_data(const packet::IpPacket& found, uint32_t hashed_bytes) {
  constexpr uint32_t fewest_data_bytes = 8;
  const uint32_t start = packet::shape_of(found.proto).bytes;
  const uint32_t end = std::min({found.length, hashed_bytes, packet::most_hashed_bytes});
  if (found.fragment == packet::Fragment::later || found.held < end || end < start + fewest_data_bytes)
    return std::nullopt;
  size_t hash = boost::hash_range(found.transport + start, found.transport + end);
  boost::hash_combine(hash, found.id);
  return hash;
}

Result<> read_through(const Capture& capture, const std::function<Result<>(const packet::CaptureBlock&)>& visit) {
  const auto source = capture.open();
  SOJOURN_TRY(source);
  for (;;) {
    const auto block = (*source)->read(1s);
    SOJOURN_TRY(block);
    SOJOURN_TRY(visit(*block));
    if (block->ended) return {};
  }
}

Result<Survey> survey(const Capture& capture, const packet::SamplerSettings& settings, size_t most_landmarks,
                      Lookout& lookout) {
  const config::Position position = settings.network->probe(capture.probe)->position;
  packet::Sampler sampler(settings);
  packet::Sampled sampled;
  std::vector<Landmark> landmarks;
  SetbackFinder setbacks;
  uint64_t largest_digest = UINT64_MAX;
  uint64_t largest_passing = UINT64_MAX;
  uint64_t frames_before = 0;
  std::optional<packet::Impairment> last_drops;
  packet::Layers layers;
  probe::StampGrain grain;
  Survey found;

  SOJOURN_TRY(read_through(capture, [&](const packet::CaptureBlock& block) {
    const packet::FrameCounts before = sampler.counts();
    grain.note(block.frames);
    found.tick = std::max(found.tick, block.stamp_unit);
    sampled = {};
    sampler.sample(block.frames, sampled);
    size_t frame = 0;
    for (const packet::Sample& sample : sampled.samples) {
      while (frame + 1 < block.frames.size() && block.frames[frame].stamp != sample.stamp) ++frame;
      const bool passes = packet::source_in(sample.peer) != 0;
      if (sample.digest > (passes ? largest_passing : largest_digest)) continue;
      // Another frame may have the same stamp.
      const packet::IpPacket* seen = innermost_of(block.frames[frame], layers);
      (passes ? found.passing : landmarks)
          .push_back({sample.digest, frames_before + frame, sample.stamp,
                      passes ? in_transit : stage_of(position, sample.direction),
                      seen != nullptr && seen->flow() == sample.flow ? seen->hop_limit() : uint8_t{0}});
      // Packets that share a stamp keep their order.
      if (frame + 1 < block.frames.size() && block.frames[frame + 1].stamp == sample.stamp) ++frame;
    }
    for (const packet::Frame& one : block.frames) {
      setbacks.add(one.stamp);
      note_stamp(found, frames_before++, probe::tamed(one.stamp));
    }
    // A report may come before the frame that ends its hole, or after it.
    if (last_drops) forget_explained(found.breaks, *last_drops);
    for (const packet::Impairment& impairment : block.impairments) {
      if (impairment.reason == Reason::capture_drops) forget_explained(found.breaks, last_drops.emplace(impairment));
    }
    thin_out(landmarks, most_landmarks, largest_digest);
    thin_out(found.passing, most_landmarks, largest_passing);
    return lookout.check(capture, block, before, sampler.counts());
  }));
  found.recurring = drop_repeats(landmarks);
  found.landmarks = std::move(landmarks);
  drop_repeats(found.passing);
  found.tick = std::max(found.tick, grain.tick());
  smooth_ticks(found);
  found.has_samples = sampler.counts().kept > 0;
  found.setback = setbacks.only();
  return found;
}

Result<std::vector<Landmark>> survey_data(const Capture& capture, const packet::SamplerSettings& settings,
                                          size_t most_landmarks) {
  const config::Network& network = *settings.network;
  const config::Position position = network.probe(capture.probe)->position;
  const packet::SiteTable sites(network);
  const packet::SiteTable::Index home =
      std::ranges::find(network.sites, settings.site, &config::Site::id) - network.sites.begin();
  packet::Layers layers;
  std::vector<Landmark> landmarks;
  uint64_t largest_digest = UINT64_MAX;
  uint64_t frames = 0;
  SOJOURN_TRY(read_through(capture, [&](const packet::CaptureBlock& block) {
    for (const packet::Frame& frame : block.frames) {
      const uint64_t place = frames++;
      const packet::IpPacket* seen = innermost_of(frame, layers);
      if (seen == nullptr || seen->is_multicast()) continue;
      const bool leaves = sites.find(seen->src, seen->ipv6) == home;
      const std::optional<uint64_t> digest = digest_of_data(*seen, settings.hashed_transport_bytes);
      if (leaves == (sites.find(seen->dst, seen->ipv6) == home) || !digest || *digest > largest_digest) continue;
      landmarks.push_back({*digest, place, probe::tamed(frame.stamp),
                           stage_of(position, leaves ? packet::Direction::outbound : packet::Direction::inbound)});
    }
    thin_out(landmarks, most_landmarks, largest_digest);
    return Result<>();
  }));
  drop_repeats(landmarks);
  return landmarks;
}

}  // namespace sojourn::analyze
