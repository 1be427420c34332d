#include "analyze/file_order.h"

#include <algorithm>
#include <list>

#include "analyze/pieces.h"
#include "probe/seal/capture_clock.h"

namespace sojourn::analyze {
namespace {

struct Part {
  Capture file;
  Piece piece;
  size_t interface = 0;  ///< Parts that overlap in time are different ones'.
};

/// What to read, and the time for which no file of some interface is there. Both are in order of their start.
struct Plan {
  std::vector<Part> parts;
  std::vector<packet::Impairment> holes;
  std::vector<std::string> warnings;
  size_t interfaces = 0;
};

Plan plan_for(std::vector<Part> parts) {
  std::ranges::stable_sort(parts, {}, [](const Part& part) { return part.piece.first; });
  Plan plan{.parts = std::move(parts)};
  const auto add_hole = [&](Nanos begin, Nanos end, const Part& part, std::string_view where) {
    plan.holes.push_back({begin, end, Reason::not_capturing});
    if (end - begin >= 1s)
      plan.warnings.push_back(fmt::format("{}: no file covers the {} s {} it, so they are unknown", part.file.label,
                                          (end - begin) / 1s, where));
  };
  std::vector<const Part*> latest;  // Of each interface.
  Nanos end = Nanos::min();
  for (Part& part : plan.parts) {
    end = std::max(end, part.piece.last);
    const auto before =
        std::ranges::find_if(latest, [&](const Part* other) { return other->piece.ends_before(part.piece); });
    part.interface = before - latest.begin();
    if (before == latest.end()) {
      if (!latest.empty()) add_hole(plan.parts.front().piece.first, part.piece.first, part, "before");
      latest.push_back(&part);
      continue;
    }
    if (!(*before)->piece.leads_to(part.piece)) add_hole((*before)->piece.last, part.piece.first, part, "before");
    *before = &part;
  }
  for (const Part* part : latest) {
    if (part->piece.last < end) add_hole(part->piece.last, end, *part, "after");
  }
  plan.interfaces = latest.size();
  std::ranges::sort(plan.holes, {}, &packet::Impairment::begin);
  return plan;
}

/// Opens each part only when its time comes, since a ring may have thousands.
class MergedSource final : public packet::CaptureSource {
 public:
  explicit MergedSource(std::shared_ptr<const Plan> plan)
      : plan_(std::move(plan)), parts_(plan_->parts), holes_(plan_->holes) {}

  Result<packet::CaptureBlock> read(Nanos patience) override {
    frames_.clear();
    impairments_.clear();
    warnings_ = parts_.size() == plan_->parts.size() ? plan_->warnings : std::vector<std::string>();
    for (Reader& reader : readers_) SOJOURN_TRY(refill(reader, patience));
    readers_.remove_if([](const Reader& reader) { return reader.frames.empty(); });
    for (; !parts_.empty() && parts_.front().piece.first <= horizon(); parts_ = parts_.subspan(1)) {
      auto source = parts_.front().file.open();
      SOJOURN_TRY(source);
      SOJOURN_TRY(refill(
          readers_.emplace_back(Reader{parts_.front().piece, parts_.front().interface, std::move(*source)}), patience));
    }
    const Nanos until = horizon();
    for (Reader& reader : readers_) take(reader, until);
    for (; !holes_.empty() && holes_.front().begin <= until; holes_ = holes_.subspan(1))
      impairments_.push_back(holes_.front());
    return packet::CaptureBlock{.frames = frames_,
                                .impairments = impairments_,
                                .warnings = warnings_,
                                .ended = readers_.empty(),
                                .stamp_unit = stamp_unit_,
                                .interfaces = interfaces_};
  }

  [[nodiscard]] packet::CaptureKind kind() const override { return packet::CaptureKind::file; }

 private:
  struct Reader {
    Piece piece;
    size_t interface = 0;
    std::unique_ptr<packet::CaptureSource> source;
    std::span<const packet::Frame>
        frames;  ///< Read and not yet delivered. Empty after refill() once the piece has ended.
    uint64_t frames_read = 0;
  };

  Result<> refill(Reader& reader, Nanos patience) {
    const Piece& piece = reader.piece;
    while (reader.frames.empty() && reader.frames_read < piece.end_frame) {
      const auto block = reader.source->read(patience);
      SOJOURN_TRY(block);
      const uint64_t before = std::exchange(reader.frames_read, reader.frames_read + block->frames.size());
      const auto index_of = [&](uint64_t frame) { return std::clamp(frame, before, reader.frames_read) - before; };
      reader.frames = block->frames.first(index_of(piece.end_frame)).subspan(index_of(piece.first_frame));
      for (const packet::Impairment& any : block->impairments) {
        if (any.end >= piece.first && any.begin <= piece.last)
          impairments_.push_back({std::max(any.begin, piece.first), any.end, any.reason});
      }
      warnings_.insert(warnings_.end(), block->warnings.begin(), block->warnings.end());
      stamp_unit_ = std::max(stamp_unit_, block->stamp_unit);
      for (size_t index = 0; index < block->interfaces.size(); ++index) {
        const size_t place = place_of(reader, index);
        interfaces_.resize(std::max(interfaces_.size(), place + 1));
        interfaces_[place].is_up |= block->interfaces[index].is_up;
      }
      if (block->ended) break;
    }
    return {};
  }

  /// Among the tap's interfaces, for one of the part's own.
  [[nodiscard]] size_t place_of(const Reader& reader, size_t interface) const {
    return std::min(interface * plan_->interfaces + reader.interface, packet::most_interfaces - 1);
  }

  /// Every open part has been read up to here.
  [[nodiscard]] Nanos horizon() const {
    Nanos until = Nanos::max();
    for (const Reader& reader : readers_) {
      if (!reader.frames.empty()) until = std::min(until, reader.frames.back().stamp);
    }
    return until;
  }

  void take(Reader& reader, Nanos until) {
    // From the back, so that the part that set the horizon gives all of its frames, even if some are out of order.
    auto end = reader.frames.end();
    while (end != reader.frames.begin() && std::prev(end)->stamp > until) --end;
    const auto known = std::ssize(frames_);
    frames_.insert(frames_.end(), reader.frames.begin(), end);
    for (packet::Frame& frame : std::span(frames_).subspan(known)) frame.interface = place_of(reader, frame.interface);
    reader.frames = {end, reader.frames.end()};
    if (known > 0) std::ranges::stable_sort(frames_, {}, &packet::Frame::stamp);
  }

  std::shared_ptr<const Plan> plan_;
  std::span<const Part> parts_;  // Those not opened yet.
  std::span<const packet::Impairment> holes_;
  std::list<Reader> readers_;
  std::vector<packet::Frame> frames_;
  std::vector<packet::Impairment> impairments_;
  std::vector<std::string> warnings_;
  std::vector<packet::InterfaceState> interfaces_;
  Nanos stamp_unit_{};
};

/// Passes a source's blocks on, and calls `on_setback` before the first in which its stamps run back far.
class WatchedSource final : public packet::CaptureSource {
 public:
  WatchedSource(std::unique_ptr<packet::CaptureSource> source, std::function<Result<>()> on_setback)
      : source_(std::move(source)), on_setback_(std::move(on_setback)) {}

  Result<packet::CaptureBlock> read(Nanos patience) override {
    auto block = source_->read(patience);
    if (!block || !on_setback_) return block;
    Nanos previous = last_;
    Nanos furthest{};
    for (const packet::Frame& frame : block->frames) {
      if (frame.stamp < previous) [[unlikely]]
        furthest = std::max(furthest, probe::tamed(previous) - probe::tamed(frame.stamp));
      previous = frame.stamp;
    }
    last_ = previous;
    if (furthest > least_setback) SOJOURN_TRY(std::exchange(on_setback_, {})());
    return block;
  }

  [[nodiscard]] packet::CaptureKind kind() const override { return source_->kind(); }

 private:
  std::unique_ptr<packet::CaptureSource> source_;
  std::function<Result<>()> on_setback_;
  Nanos last_ = Nanos::min();
};

}  // namespace

Capture presumed_in_order(const Capture& file, bool clock_is_declared, std::atomic<bool>& is_out_of_order) {
  const auto on_setback = [file, clock_is_declared, &is_out_of_order]() -> Result<> {
    const auto pieces = pieces_of(file, clock_is_declared);
    SOJOURN_TRY(pieces);
    if (pieces->size() <= 1) return {};
    is_out_of_order = true;
    return fail(
        "{}: it was joined from {} pieces that are out of order, so the rows so far may be wrong; give each file with "
        "its own --capture, or sort this one with reordercap",
        file.label, pieces->size());
  };
  const auto open = [file, on_setback]() -> Result<std::unique_ptr<packet::CaptureSource>> {
    auto source = file.open();
    SOJOURN_TRY(source);
    return std::make_unique<WatchedSource>(std::move(*source), on_setback);
  };
  return {file.probe, file.label, open};
}

Result<Capture> in_order(std::span<const Capture> files, bool clock_is_declared) {
  std::vector<Part> parts;
  for (const Capture& file : files) {
    const auto pieces = pieces_of(file, clock_is_declared);
    SOJOURN_TRY(pieces);
    for (const Piece& piece : *pieces) parts.push_back({file, piece});
  }
  if (parts.size() <= 1) return parts.empty() ? files.front() : parts.front().file;
  const auto plan = std::make_shared<const Plan>(plan_for(std::move(parts)));
  const std::string more = files.size() > 1 ? fmt::format(" and {} more", files.size() - 1) : "";
  return Capture{
      files.front().probe, files.front().label + more,
      [plan]() -> Result<std::unique_ptr<packet::CaptureSource>> { return std::make_unique<MergedSource>(plan); }};
}

}  // namespace sojourn::analyze
