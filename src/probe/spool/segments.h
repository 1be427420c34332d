// A series of numbered, append-only files of records (docs/formats/spool.md). Calls block.
#pragma once

#include <deque>

#include "base/disk.h"
#include "base/time.h"

namespace sojourn::probe {

struct Segment {
  uint64_t number = 0;
  Slot first = 0;  ///< Where its reports begin. It is in the file's name, so that a start reads next to nothing.
  uint64_t bytes = 0;
  std::shared_ptr<File> removed_file;  ///< If someone removed it while it was open. This run can still read it.
};

class Segments {
 public:
  /// `folder` ends in '/'. Files that are not segments are left alone.
  [[nodiscard]] static Result<Segments> open(Disk& disk, std::string folder);

  /// Oldest first.
  [[nodiscard]] const std::deque<Segment>& all() const { return segments_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  /// Whether appends still go to this segment.
  [[nodiscard]] bool is_tail(const Segment& segment) const {
    return tail_ && segment.number == segments_.back().number;
  }

  /// Appends and syncs, and returns the offset in the newest segment. If the tail is full, closed or removed, that is a
  /// new segment which begins at `first`. A failure closes the tail.
  [[nodiscard]] Result<uint64_t> append(Slot first, ByteView records);
  void close_tail() { tail_.reset(); }
  void number_from(uint64_t least) { next_number_ = std::max(next_number_, least); }

  /// Null if someone has removed the file.
  [[nodiscard]] Result<std::shared_ptr<File>> file_of(const Segment& segment) const;
  [[nodiscard]] std::string name_of(const Segment& segment) const;
  /// `position` is in all().
  void remove(size_t position);
  /// The same, and no power cut brings its records back.
  void remove_for_good(size_t position) {
    std::ignore = wipe(segments_.at(position));
    remove(position);
  }
  /// Takes the sizes afresh from the disk, where someone may have removed files.
  void measure();

 private:
  Segments(Disk& disk, std::string folder) : disk_(&disk), folder_(std::move(folder)) {}
  /// As a restart would find it: null if it is not there.
  [[nodiscard]] Result<std::shared_ptr<File>> open_by_name(const Segment& segment) const;
  void close_tail_if_removed();
  /// Empties the file durably, which removing it does not.
  [[nodiscard]] bool wipe(const Segment& segment) { return disk_->create(name_of(segment)).has_value(); }

  Disk* disk_;
  std::string folder_;
  std::deque<Segment> segments_;
  uint64_t bytes_ = 0;
  uint64_t next_number_ = 0;
  std::shared_ptr<File> tail_;
  size_t tail_appends_ = 0;
};

}  // namespace sojourn::probe
