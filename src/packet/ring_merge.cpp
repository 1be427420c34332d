#include "packet/ring_merge.h"

#include <poll.h>

#include <algorithm>

namespace sojourn::packet {
namespace {

/// Nearly every frame is in its ring this soon after its stamp. A slower one comes out of order, as it does in one
/// ring.
constexpr Nanos usual_lateness = 1ms;
/// How often an empty ring is looked at while another's frames wait for it.
constexpr Nanos holding_period = 2ms;
/// For a ring that has no descriptor. Waking the reader would cost its writer more than a frame does.
constexpr Nanos looking_period = 10ms;
/// Far longer than a ring takes to hand a frame over. Those that wait longer were stamped before the clock stepped
/// back.
constexpr Nanos longest_hold = 50ms;

struct Member {
  std::unique_ptr<TapRing> ring;
  TapRing::Taken taken;  ///< Its frames are those that have yet to be merged.
  Nanos taken_at{};
  /// Once it holds no frame: it is unlikely to bring one with an earlier stamp.
  Nanos reached = Nanos::min();
  std::optional<Nanos> read_through;

  [[nodiscard]] bool holds_frames() const { return !taken.block.frames.empty(); }
  [[nodiscard]] bool has_more_ready() const { return !holds_frames() && !taken.block.caught_up; }
  /// Of its next frame. Between equal stamps, a frame that is there goes before one that may come.
  [[nodiscard]] std::pair<Nanos, bool> turn() const {
    return {holds_frames() ? taken.block.frames.front().stamp : reached, !holds_frames()};
  }

  /// Hands out its frames up to the first that is stamped after `limit`.
  std::span<const Frame> pass_through(Nanos limit) {
    std::span<const Frame>& held = taken.block.frames;
    const auto is_later = [&](const Frame& frame) { return frame.stamp > limit; };
    const std::span<const Frame> passed(held.begin(),
                                        limit == Nanos::max() ? held.end() : std::ranges::find_if(held, is_later));
    held = held.subspan(passed.size());
    if (!held.empty()) return passed;
    if (!passed.empty()) reached = passed.back().stamp;
    if (taken.empty_at) reached = std::max(passed.empty() ? Nanos::min() : reached, *taken.empty_at - usual_lateness);
    if (taken.block.read_through) read_through = taken.block.read_through;
    return passed;
  }
};

class RingMerge final : public CaptureSource {
 public:
  RingMerge(std::span<const std::string> interfaces, std::vector<std::unique_ptr<TapRing>> rings,
            std::function<Nanos()> steady_now)
      : steady_now_(std::move(steady_now)) {
    for (const std::string& name : interfaces) interfaces_.push_back({name});
    for (std::unique_ptr<TapRing>& ring : rings) members_.push_back({std::move(ring)});
  }

  Result<CaptureBlock> read(Nanos patience) override {
    wait(patience);
    take();
    CaptureBlock block{.frames = members_.size() == 1 ? members_.front().pass_through(Nanos::max()) : merge(),
                       .impairments = impairments_,
                       .warnings = warnings_,
                       .read_through = Nanos::max(),
                       .caught_up = true,
                       .interfaces = interfaces_};
    for (const Member& member : members_) {
      const CaptureBlock& own = member.taken.block;
      // Unset is the least of all.
      block.read_through = std::min(block.read_through, member.read_through);
      block.caught_up &= own.caught_up && !member.holds_frames();
      block.stamp_error = std::max(block.stamp_error, own.stamp_error);
      if (own.uncounted && (!block.uncounted || own.uncounted->since < block.uncounted->since))
        block.uncounted = own.uncounted;
    }
    return block;
  }

  [[nodiscard]] CaptureKind kind() const override { return CaptureKind::interface; }

 private:
  /// For any ring whose frames have all been handed out.
  void wait(Nanos patience) {
    awaited_.clear();
    for (const Member& member : members_) {
      if (member.holds_frames()) {
        patience = std::min(patience, holding_period);
      } else {
        member.ring->release();
        awaited_.push_back({member.ring->descriptor(), POLLIN, 0});
        if (awaited_.back().fd < 0) patience = std::min(patience, looking_period);
      }
    }
    if (patience <= 0ns || std::ranges::any_of(members_, &Member::has_more_ready)) return;
    const timespec timeout{patience / 1s, (patience % 1s).count()};
    ppoll(awaited_.data(), awaited_.size(), &timeout, nullptr);
  }

  void take() {
    impairments_.clear();
    warnings_.clear();
    now_ = steady_now_();
    for (Member& member : members_) {
      if (member.holds_frames()) continue;
      InterfaceState& interface = interfaces_.at(member.ring->interface());
      member.taken = member.ring->take(interface);
      member.taken_at = now_;
      const CaptureBlock& block = member.taken.block;
      interface.frames += block.frames.size();
      impairments_.insert(impairments_.end(), block.impairments.begin(), block.impairments.end());
      warnings_.insert(warnings_.end(), block.warnings.begin(), block.warnings.end());
      if (!member.holds_frames()) member.pass_through(Nanos::max());
    }
  }

  /// Goes on until it is the turn of a ring that has no frame in hand, and is worth waiting for.
  std::span<const Frame> merge() {
    frames_.clear();
    while (true) {
      Member& first = *std::ranges::min_element(members_, {}, &Member::turn);
      if (!first.holds_frames()) {
        const auto overdue = std::ranges::find_if(members_, [this](const Member& member) {
          return member.holds_frames() && now_ - member.taken_at > longest_hold;
        });
        const bool has_none_ready = first.taken_at == now_ && !first.has_more_ready();
        if (overdue == members_.end() || !has_none_ready) return frames_;
        first.reached = overdue->turn().first;
        continue;
      }
      Nanos limit = Nanos::max();
      for (const Member& other : members_) {
        if (&other != &first) limit = std::min(limit, other.turn().first);
      }
      const std::span<const Frame> passed = first.pass_through(limit);
      frames_.insert(frames_.end(), passed.begin(), passed.end());
    }
  }

  std::function<Nanos()> steady_now_;
  Nanos now_{};
  std::vector<InterfaceState> interfaces_;
  std::vector<Member> members_;
  std::vector<pollfd> awaited_;
  std::vector<Frame> frames_;
  std::vector<Impairment> impairments_;
  std::vector<std::string> warnings_;
};

}  // namespace

std::unique_ptr<CaptureSource> merge_rings(std::span<const std::string> interfaces,
                                           std::vector<std::unique_ptr<TapRing>> rings,
                                           std::function<Nanos()> steady_now) {
  return std::make_unique<RingMerge>(interfaces, std::move(rings), std::move(steady_now));
}

}  // namespace sojourn::packet
