// A file is in no hurry, so it waits long for frames that are out of order.
#include <utility>

#include "probe/seal/capture_clock.h"
#include "probe/seal/stray_finder.h"

namespace sojourn::probe {
namespace {

constexpr Nanos roomy_wait = 30s;
constexpr Nanos crowded_wait = 2s;
/// Stamps that keep leaping this far ahead and falling back are two clocks'. Less may be a writer's buffering.
constexpr Nanos least_clock_gap = 1500ms;
/// Files that were joined end to end fall back too, but only once each.
constexpr int setbacks_of_two_clocks = 3;

/// Takes half the instructions of std::is_sorted, and sees every frame.
bool is_in_order(std::span<const packet::Frame> frames) {
  Nanos previous = Nanos::min();
#pragma GCC unroll 8
  for (const packet::Frame& frame : frames) {
    if (frame.stamp < previous) return false;
    previous = frame.stamp;
  }
  return true;
}

class FileClock final : public CaptureClock {
 public:
  void read(const packet::CaptureBlock& block, HostTime /*now*/, bool crowded, BlockTimes& times) override {
    if (block.frames.empty()) return;
    const bool in_order = is_in_order(block.frames);
    times.runs.push_back({block.frames.size(), 0ns, in_order});
    strays_.read(block.frames, 0ns, times);
    Progress& progress = edit_progress();
    Nanos previous = previous_.value_or(tamed(block.frames.front().stamp));
    Nanos confirmed = confirmed_.value_or(tamed(Nanos::min()));
    std::span<const packet::Frame> frames = block.frames;
    std::array<packet::Frame, 3> ends;
    if (frames.size() > ends.size() && in_order && (setbacks_ == 0 || previous - last_setback_.end > roomy_wait)) {
      // Of frames that are in order, no others can matter.
      ends = {frames.front(), frames[frames.size() - 2], frames.back()};
      frames = ends;
    }
    for (const packet::Frame& frame : frames) {
      const Nanos stamp = tamed(frame.stamp);
      if (previous - stamp > roomy_wait) {
        // One of the two is wrong, and its packet really passed near the other.
        for (const Nanos time : {previous, stamp}) times.impairments.push_back({time, time, Reason::clock_step});
      }
      has_leapt_ |= stamp - previous > least_clock_gap;
      if (previous - stamp > least_clock_gap) note_setback({stamp, previous}, times);
      // It takes two frames to move on, so that a lone stamp from the future does not close everything before it.
      if (previous_ || &frame != frames.data()) confirmed = std::max(confirmed, std::min(previous, stamp));
      if (previous - std::max(stamp, confirmed) <= roomy_wait) highest_ = std::max(highest_, previous);
      previous = stamp;
    }
    for (const Stretch& step : times.steps) times.impairments.push_back({step.begin, step.end, Reason::clock_step});
    previous_ = previous;
    confirmed_ = confirmed;
    progress.reached = std::max(highest_, previous);
    const Nanos through = confirmed - (crowded ? crowded_wait : roomy_wait);
    progress.read_through = std::max(progress.read_through.value_or(through), through);
  }

 private:
  void note_setback(Stretch setback, BlockTimes& times) {
    const Nanos later_by = setback.begin - last_setback_.begin;
    const bool recurs = std::exchange(has_leapt_, false) && setbacks_ > 0 && later_by > -least_clock_gap &&
                        later_by < roomy_wait &&
                        std::chrono::abs(setback.end - last_setback_.end - later_by) < least_clock_gap;
    setbacks_ = recurs ? std::min(setbacks_ + 1, setbacks_of_two_clocks) : 1;
    if (!recurs) doubted_from_ = setback.begin - (setback.end - setback.begin);
    last_setback_ = setback;
    if (setbacks_ < setbacks_of_two_clocks) return;
    // Either clock may be the true one, so the frames of both may belong anywhere between them.
    const Stretch doubted{std::exchange(doubted_from_, setback.begin), setback.end};
    if (!times.steps.empty() && times.steps.back().end >= doubted.begin) {
      times.steps.back().end = std::max(times.steps.back().end, doubted.end);
    } else {
      times.steps.push_back(doubted);
    }
    times.clock_gap = std::max(times.clock_gap, setback.end - setback.begin);
  }

  StrayFinder strays_;
  Stretch last_setback_;
  int setbacks_ = 0;
  bool has_leapt_ = false;  // Since then. Interfaces that take turns fall back too, but go on from where they were.
  Nanos doubted_from_{};
  Nanos highest_ = Nanos::min();  // But for lone stamps from the future.
  std::optional<Nanos> previous_;
  std::optional<Nanos> confirmed_;
};

}  // namespace

std::unique_ptr<CaptureClock> make_file_clock() { return std::make_unique<FileClock>(); }

}  // namespace sojourn::probe
