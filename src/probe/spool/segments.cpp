#include "probe/spool/segments.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

namespace sojourn::probe {
namespace {

/// A segment is read whole to index it, and its room is freed whole, so it stays small and covers a minute at most.
constexpr uint64_t full_segment_bytes = 4 << 20;
constexpr size_t most_appends = 240;

}  // namespace

std::string Segments::name_of(const Segment& segment) const {
  return fmt::format("{}{:012}_{}", folder_, segment.number, segment.first);
}

Result<Segments> Segments::open(Disk& disk, std::string folder) {
  Segments series(disk, std::move(folder));
  const auto files = disk.list(series.folder_);
  SOJOURN_TRY(files);
  for (const FileInfo& file : *files) {
    Segment segment{.bytes = file.size};
    const char* end = file.name.data() + file.name.size();
    const char* separator = std::from_chars(file.name.data() + series.folder_.size(), end, segment.number).ptr;
    if (separator != end) std::from_chars(separator + 1, end, segment.first);
    if (series.name_of(segment) != file.name || segment.first < earliest_slot || segment.first > latest_slot) continue;
    series.next_number_ = segment.number + 1;
    // A power loss can bring back one whose first write failed in an earlier run, and its slot would be out of order.
    if (file.size == 0 && disk.remove(file.name)) continue;
    series.segments_.push_back(segment);
    series.bytes_ += segment.bytes;
  }
  return series;
}

void Segments::close_tail_if_removed() {
  if (!tail_ || open_by_name(segments_.back()).value_or(tail_) != nullptr) return;
  spdlog::warn("{} was removed from the data folder, so a restart would lose its reports", name_of(segments_.back()));
  segments_.back().removed_file = tail_;
  close_tail();
}

Result<uint64_t> Segments::append(Slot first, ByteView records) {
  close_tail_if_removed();
  if (!tail_ || tail_->size() >= full_segment_bytes || tail_appends_ >= most_appends) {
    close_tail();
    const Segment segment{next_number_, first};
    auto file = disk_->create(name_of(segment));
    SOJOURN_TRY(file);
    ++next_number_;
    segments_.push_back(segment);
    tail_ = std::move(*file);
    tail_appends_ = 0;
  }
  const uint64_t offset = tail_->size();
  if (const auto written = tail_->append(records).and_then([&] { return tail_->sync(); }); !written) {
    // The caller keeps these records, and a crash must not bring back a second copy.
    std::ignore = offset == 0 ? wipe(segments_.back()) : tail_->truncate(offset).has_value();
    close_tail();
    if (offset == 0) remove(segments_.size() - 1);
    return fail(written.error());
  }
  ++tail_appends_;
  segments_.back().bytes += records.size();
  bytes_ += records.size();
  return offset;
}

Result<std::shared_ptr<File>> Segments::file_of(const Segment& segment) const {
  if (is_tail(segment)) return tail_;
  if (segment.removed_file) return segment.removed_file;
  return open_by_name(segment);
}

Result<std::shared_ptr<File>> Segments::open_by_name(const Segment& segment) const {
  auto file = disk_->open(name_of(segment));
  if (file) return file;
  if (const auto listed = disk_->list(name_of(segment)); listed && listed->empty()) return nullptr;
  return file;
}

void Segments::remove(size_t position) {
  const Segment segment = segments_.at(position);
  if (is_tail(segment)) close_tail();
  // A file that cannot be removed is found again, and tried again, at the next start.
  std::ignore = disk_->remove(name_of(segment));
  bytes_ -= segment.bytes;
  segments_.erase(segments_.begin() + static_cast<ptrdiff_t>(position));
}

void Segments::measure() {
  const auto files = disk_->list(folder_);
  if (!files) return;
  bytes_ = 0;
  for (Segment& segment : segments_) {
    const std::string name = name_of(segment);
    const auto found = std::ranges::lower_bound(*files, name, {}, &FileInfo::name);
    segment.bytes = found != files->end() && found->name == name ? found->size : 0;
    bytes_ += segment.bytes;
  }
}

}  // namespace sojourn::probe
