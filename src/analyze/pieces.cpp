#include "analyze/pieces.h"

#include <algorithm>

#include "analyze/survey.h"
#include "probe/seal/capture_clock.h"

namespace sojourn::analyze {
namespace {

/// Each piece costs a reading of the file up to it.
constexpr size_t most_pieces = 1024;
/// Fewer may be wrong stamps, or thin traffic on both sides of a step that happens to interleave.
constexpr uint64_t fewest_frames = 8;
/// The sealer sorts no frame that is later than this.
constexpr Nanos hopeless_setback = 30s;

/// From the frame before `frame` to that one.
struct Leap {
  uint64_t frame = 0;
  Nanos from{};
  Nanos to{};

  [[nodiscard]] Nanos length() const { return to - from; }
};

/// A file's setbacks, and its longest pauses, among which are any that another piece belongs in.
class Outline {
 public:
  void add(std::span<const packet::Frame> frames) {
    if (frames.empty()) return;
    if (whole.end_frame == 0) whole.first = whole.last = probe::tamed(frames.front().stamp);
    Leap leap{.frame = whole.end_frame, .to = whole.last};
    for (const packet::Frame& frame : frames) {
      leap.from = std::exchange(leap.to, probe::tamed(frame.stamp));
      if (leap.length() > least_pause_ || leap.length() < -least_setback) [[unlikely]]
        note(leap);
      ++leap.frame;
    }
    whole.end_frame = leap.frame;
    whole.last = leap.to;
  }

  Piece whole;
  std::vector<Leap> setbacks;
  std::vector<Leap> pauses;

 private:
  void note(const Leap& leap) {
    if (leap.length() < 0ns) {
      if (setbacks.size() < most_pieces) setbacks.push_back(leap);
      return;
    }
    pauses.push_back(leap);
    if (pauses.size() < 4 * most_pieces) return;
    std::ranges::nth_element(pauses, pauses.begin() + 2 * most_pieces, std::greater(), &Leap::length);
    least_pause_ = pauses[2 * most_pieces].length();
    pauses.resize(2 * most_pieces);
  }

  Nanos least_pause_ = 1ms;
};

/// The setbacks, and each pause in which a piece starts. That makes another piece, which may start in another pause.
std::vector<Leap> joints_of(const Outline& outline) {
  std::vector<Leap> joints = outline.setbacks;
  std::vector<Leap> pauses = outline.pauses;
  const auto cut_around = [&](const Leap& start) {
    const auto holding = std::ranges::partition(pauses, [&](const Leap& pause) {
      const bool is_its_own = pause.frame - start.frame < fewest_frames;
      return is_its_own || start.to < pause.from || start.to >= pause.to;
    });
    joints.insert(joints.end(), holding.begin(), holding.end());
    pauses.erase(holding.begin(), holding.end());
  };
  if (!joints.empty()) cut_around({.to = outline.whole.first});
  for (size_t done = 0; done < std::min(joints.size(), most_pieces); ++done) cut_around(Leap(joints[done]));
  return joints;
}

std::vector<Piece> cut_at(std::vector<Leap> joints, const Outline& outline) {
  std::ranges::sort(joints, {}, &Leap::frame);
  std::vector<Piece> pieces{outline.whole};
  for (const Leap& joint : joints) {
    pieces.back().end_frame = joint.frame;
    pieces.back().last = joint.from;
    pieces.push_back({joint.frame, outline.whole.end_frame, joint.to, outline.whole.last});
  }
  for (const Leap& pause : outline.pauses) {
    Piece& piece = *std::ranges::upper_bound(pieces, pause.frame, {}, &Piece::end_frame);
    if (pause.frame > piece.first_frame) piece.longest_pause = std::max(piece.longest_pause, pause.length());
  }
  std::ranges::stable_sort(pieces, {}, &Piece::first);
  return pieces;
}

/// Leaves out those that a leap forward undoes within a few frames, as around a wrong stamp.
std::vector<Leap> lasting_setbacks(const Outline& outline) {
  std::vector<Leap> setbacks = outline.setbacks;
  std::erase_if(setbacks, [&](const Leap& setback) {
    return std::ranges::any_of(outline.pauses, [&](const Leap& pause) {
      return std::max(pause.frame, setback.frame) - std::min(pause.frame, setback.frame) < fewest_frames &&
             2 * pause.length() > -setback.length() &&
             std::chrono::abs(pause.length() + setback.length()) < hopeless_setback;
    });
  });
  return setbacks;
}

bool are_all_long(std::span<const Piece> pieces) {
  return pieces.size() < most_pieces && std::ranges::all_of(pieces, [](const Piece& piece) {
           return piece.end_frame - piece.first_frame >= fewest_frames;
         });
}

/// A clock that is set back covers the same time twice, or leaves a long hole. A ring's files fit end to end.
bool is_ring(std::span<const Piece> pieces, bool clock_is_declared) {
  bool fit = clock_is_declared;
  size_t slivers = 0;
  for (size_t i = 0; i < pieces.size(); ++i) {
    const bool is_last = i + 1 == pieces.size();
    // The last file of a ring holds whatever came before the capture was stopped.
    if (pieces[i].end_frame - pieces[i].first_frame < fewest_frames && !(is_last && pieces[i - 1].leads_to(pieces[i])))
      ++slivers;
    if (is_last) break;
    if (!pieces[i].ends_before(pieces[i + 1])) return false;
    fit = fit || pieces[i].leads_to(pieces[i + 1]);
  }
  return fit && slivers == 0 && pieces.size() < most_pieces;
}

}  // namespace

Result<std::vector<Piece>> pieces_of(const Capture& file, bool clock_is_declared) {
  Outline outline;
  SOJOURN_TRY(read_through(file, [&](const packet::CaptureBlock& block) {
    outline.add(block.frames);
    return Result<>();
  }));
  if (outline.whole.end_frame == 0) return {};
  if (outline.setbacks.empty()) return cut_at({}, outline);
  if (std::vector<Piece> pieces = cut_at(joints_of(outline), outline); is_ring(pieces, clock_is_declared))
    return pieces;
  const std::vector<Leap> setbacks = lasting_setbacks(outline);
  const Nanos furthest = setbacks.empty() ? 0ns : -std::ranges::min(setbacks, {}, &Leap::length).length();
  if (clock_is_declared && furthest > hopeless_setback && are_all_long(cut_at(setbacks, outline))) {
    return fail(
        "{}: its stamps run back by {} s, and cover that time twice. If it was joined from several captures, give each "
        "with its own --capture; if its clock was set, do not declare it",
        file.label, furthest / 1s);
  }
  return cut_at({}, outline);
}

}  // namespace sojourn::analyze
