// Verdicts to lines of text. A flow row costs more to write than to match, so other threads do it.
#pragma once

#include <cstdio>
#include <deque>
#include <future>

#include "results/row_text.h"

namespace sojourn::analyze {

/// Prints rows in the order of their verdicts, after the format's heading. It holds a few pages of text at most,
/// however large a verdict is.
class Printer {
 public:
  /// `by_dscp` prints a row for each of a path's classes in place of its own.
  Printer(std::FILE* out, std::vector<results::RowKind> kinds, results::TextFormat format, bool by_dscp = false);

  void print(match::Verdict verdict);
  /// Prints all that is still held.
  [[nodiscard]] Result<> finish();

 private:
  /// Consecutive rows of one verdict.
  struct Passage {
    std::shared_ptr<const match::Verdict> verdict;
    results::RowKind kind;
    size_t first;
    size_t rows;
  };

  void start_page();
  void write_page();

  std::FILE* out_;
  std::vector<results::RowKind> kinds_;
  results::TextFormat format_;
  bool by_dscp_;
  std::string heading_;
  std::vector<Passage> held_;
  size_t held_rows_ = 0;
  size_t held_tallies_ = 0;  // Printed or not, they stay in memory until their page is done.
  std::deque<std::future<std::string>> pages_;
  std::vector<std::string> spare_text_;  // Fresh memory would cost a page fault for every few rows.
};

}  // namespace sojourn::analyze
