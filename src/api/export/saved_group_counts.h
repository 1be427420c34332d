// Keeps an export's GroupCounts in a file beside its cursor, so that after a restart a late receiver's rows do not
// count their packets again.
//
// Each line of the file has the shares of one page. A row that comes again gets the same share, so the file may be
// ahead of the cursor, and a line that was cut short belongs to rows that will come again.
#pragma once

#include <filesystem>

#include "api/export/group_counts.h"

namespace sojourn::api {

class SavedGroupCounts {
 public:
  /// Fills `counts`, which must outlive it. With no cursor the export starts afresh, and so do its counts.
  [[nodiscard]] static Result<SavedGroupCounts> open(const std::filesystem::path& cursor_file, GroupCounts& counts);

  /// Call it before the cursor moves past the rows that have been counted. They are then on disk.
  [[nodiscard]] Result<> save();

 private:
  SavedGroupCounts(std::filesystem::path file, GroupCounts& counts) : file_(std::move(file)), counts_(counts) {}
  [[nodiscard]] Result<> rewrite();

  std::filesystem::path file_;
  GroupCounts& counts_;
  uint64_t saved_ = 0;    ///< Of GroupCounts::ever_counted().
  uint64_t in_file_ = 0;  ///< Shares, forgotten ones included.
};

}  // namespace sojourn::api
