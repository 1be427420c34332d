// Capture files and live streams.
#include <algorithm>

#include "packet/file_format.h"
#include "packet/input.h"
#include "packet/unwritten_file.h"

namespace sojourn::packet {
namespace {

/// Drops are merged into fewer, longer ranges rather than exceed this.
constexpr size_t most_foreseen_impairments = 1 << 20;
/// The usual loss wait. Drops that a stream records within it still keep packets from counting as lost.
constexpr Nanos late_drops = 2s;

/// Turns an input into records, a buffer at a time.
class RecordReader {
 public:
  explicit RecordReader(Input input) : input_(std::move(input)) {}

  /// Replaces the content of `out`. Good records that come before damage are delivered before the error is.
  Result<> read(Nanos patience, Records& out) {
    out.clear();
    const auto deadline = std::chrono::steady_clock::now() + std::min<Nanos>(patience, 1h);
    while (!damage_ && !ended_) {
      const auto filled = input_.fill(deadline - std::chrono::steady_clock::now());
      SOJOURN_TRY(filled);
      if (!*filled) return {};
      parse(out);
      if (!damage_ && input_.ended()) SOJOURN_TRY(finish(out));
      if (!out.frames.empty() || std::chrono::steady_clock::now() >= deadline) return {};
    }
    if (damage_) return fail(*damage_);
    return {};
  }

  /// Passes over one more buffer of a packed input, whose checksum comes last. True once nothing is left to check.
  Result<bool> check_packing() {
    if (!input_.is_packed() || input_.ended()) return true;
    input_.consume(input_.unread().size());
    return input_.fill(0ns).map([](bool) { return false; });
  }

  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] bool has_read_header() const { return parser_ && parser_->has_read_header(); }
  [[nodiscard]] bool ended_before_header() const { return input_.ended() && !damage_ && !has_read_header(); }
  [[nodiscard]] Nanos safe_pause() const { return input_.safe_pause(); }
  /// A stream whose writer has not begun says nothing about the tap, so it is not caught up.
  [[nodiscard]] bool caught_up() const { return ended_ || (has_read_header() && !input_.ready()); }
  [[nodiscard]] bool may_record_drops_late() const { return !parser_ || parser_->records_drops_late(); }

 private:
  void parse(Records& out) {
    ByteView bytes = input_.unread();
    if (!parser_) {
      if (bytes.size() < magic_bytes) return;
      auto parser = parser_for(bytes.first<magic_bytes>());
      if (!parser) {
        damage_ = parser.error();
        return;
      }
      parser_ = std::move(*parser);
    }
    const Result<> parsed = parser_->parse(bytes, out);
    const size_t taken = input_.unread().size() - bytes.size();
    input_.consume(taken);
    position_ += taken;
    frames_ += out.frames.size();
    if (!parsed)
      damage_ = Error{fmt::format("{} (at byte {}, after {} frames)", parsed.error().message, position_, frames_)};
  }

  Result<> finish(Records& out) {
    const bool cut_off = input_.cut_off() || !input_.unread().empty();
    if (!has_read_header()) {
      return cut_off ? fail("it is too short to be a pcap or pcapng capture") : fail("it is empty");
    }
    parser_->finish(out);
    if (cut_off)
      out.warnings.push_back(fmt::format("it is cut off; the {} whole frames before the cut were read", frames_));
    ended_ = true;
    return {};
  }

  Input input_;
  std::unique_ptr<FormatParser> parser_;
  std::optional<Error> damage_;
  uint64_t position_ = 0;
  uint64_t frames_ = 0;
  bool ended_ = false;
};

/// A pcapng writer usually records its drops once, at the very end, when the batches that they touch would have been
/// sealed long ago. So a file is read twice: first for its drops alone.
class DropScout {
 public:
  explicit DropScout(Input input) : reader_(std::move(input)), records_{.wants_frames = false} {}

  /// Reads one buffer more, and says whether it is done. Damage is left for the main reader to report, unless it is in
  /// the packing: that shows only later, and any frame before may be garbled.
  Result<bool> advance() {
    if (done_) return reader_.check_packing();
    const bool readable = reader_.read(0ns, records_).has_value();
    foreseen_.insert(foreseen_.end(), records_.impairments.begin(), records_.impairments.end());
    done_ = !readable || reader_.ended() || !reader_.may_record_drops_late();
    if (done_ || foreseen_.size() > most_foreseen_impairments) {
      std::ranges::sort(foreseen_, std::greater(), &Impairment::begin);
    }
    if (foreseen_.size() > most_foreseen_impairments) merge_pairs();
    return done_ ? reader_.check_packing() : false;
  }

  /// Appends the drops that begin by `stamp`, each once.
  void release(Nanos stamp, std::vector<Impairment>& out) {
    for (; !foreseen_.empty() && foreseen_.back().begin <= stamp; foreseen_.pop_back()) out.push_back(foreseen_.back());
  }
  [[nodiscard]] bool has_more() const { return !foreseen_.empty(); }

 private:
  void merge_pairs() {
    for (size_t i = 0; i < foreseen_.size(); i += 2) {
      const Impairment& earlier = foreseen_[std::min(i + 1, foreseen_.size() - 1)];
      foreseen_[i / 2] = {earlier.begin, std::max(earlier.end, foreseen_[i].end), Reason::capture_drops};
    }
    foreseen_.resize((foreseen_.size() + 1) / 2);
  }

  RecordReader reader_;
  Records records_;
  std::vector<Impairment> foreseen_;  ///< Once done, the earliest is last.
  bool done_ = false;
};

class FileCapture final : public CaptureSource {
 public:
  FileCapture(std::string name, Input input, std::optional<DropScout> scout)
      : name_(std::move(name)), reader_(std::move(input)), scout_(std::move(scout)) {}

  Result<CaptureBlock> read(Nanos patience) override {
    const Result<bool> scouted = scout_ ? scout_->advance() : true;
    if (!scouted) return fail("{}: {}; none of it can be trusted", name_, scouted.error().message);
    if (!*scouted) return CaptureBlock{};
    if (const Result<> read = reader_.read(patience, records_); !read)
      return fail("{}: {}", name_, read.error().message);
    if (scout_) {
      records_.impairments.clear();
      if (scout_->has_more() && !records_.frames.empty()) {
        scout_->release(std::ranges::max(records_.frames, {}, &Frame::stamp).stamp, records_.impairments);
      }
    }
    if (!scout_) warn_of_late_drops();
    for (std::string& warning : records_.warnings) warning = fmt::format("{}: {}", name_, warning);
    return CaptureBlock{.frames = records_.frames,
                        .impairments = records_.impairments,
                        .warnings = records_.warnings,
                        .caught_up = records_.frames.empty() && reader_.caught_up(),
                        .ended = reader_.ended(),
                        .uncounted = scout_ ? std::nullopt : records_.uncounted,
                        .snap_length = records_.snap_length,
                        .stamp_unit = records_.stamp_unit,
                        .interfaces = records_.interfaces};
  }

  [[nodiscard]] CaptureKind kind() const override { return scout_ ? CaptureKind::file : CaptureKind::stream; }
  [[nodiscard]] Nanos safe_pause() const override { return reader_.safe_pause(); }

 private:
  void warn_of_late_drops() {
    for (const Impairment& drops : records_.impairments) {
      const bool awaited = awaited_ && drops.begin >= awaited_->since && drops.end < awaited_->due;
      if (awaited || drops.end - drops.begin <= late_drops || std::exchange(warned_of_late_drops_, true)) continue;
      records_.warnings.push_back(fmt::format(
          "its writer dropped frames at some time since Unix time {}, and said so only {} s later, so they may have "
          "been counted as lost; capture with --interface, or read a file",
          drops.begin / 1s, (drops.end - drops.begin) / 1s));
    }
    awaited_ = records_.uncounted;
  }

  std::string name_;
  RecordReader reader_;
  std::optional<DropScout> scout_;
  Records records_;
  std::optional<Uncounted> awaited_;
  bool warned_of_late_drops_ = false;
};

}  // namespace

std::optional<Nanos> first_stamp_of(const std::filesystem::path& path) {
  auto input = Input::open(path);
  if (!input) return std::nullopt;
  RecordReader reader(std::move(*input));
  for (Records records; !reader.ended() && reader.read(1s, records);) {
    if (!records.frames.empty()) return records.frames.front().stamp;
  }
  return std::nullopt;
}

bool is_unwritten(const std::filesystem::path& path) {
  if (std::error_code absent; !std::filesystem::is_regular_file(path, absent)) return false;
  auto input = Input::open(path);
  if (!input) return false;
  RecordReader reader(std::move(*input));
  for (Records records; !reader.has_read_header() && reader.read(1s, records);) {
  }
  return reader.ended_before_header();
}

Result<std::unique_ptr<CaptureSource>> open_capture(const std::filesystem::path& path) {
  std::string name = path == "-" ? "standard input" : path.string();
  auto input = Input::open(path);
  if (!input) return fail("{}: {}", name, input.error().message);
  std::optional<DropScout> scout;
  if (input->is_file()) {
    auto second = input->reopen();
    if (!second) return fail("{}: {}", name, second.error().message);
    scout.emplace(std::move(*second));
  }
  return std::make_unique<FileCapture>(std::move(name), std::move(*input), std::move(scout));
}

}  // namespace sojourn::packet
