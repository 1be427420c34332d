// The body of an answer with rows, and the cursor that leads on from it.
#pragma once

#include <span>
#include <string>

#include "results/query.h"
#include "results/row_sum.h"

namespace sojourn::api {

/// A little more than most rows take as JSON.
inline constexpr size_t usual_row_bytes = 640;

/// It holds the window, so that one which depends on the time of asking stays put from page to page.
struct Cursor {
  Second start = 0;
  Second end = 0;
  Bytes position;                           ///< The cluster's own cursor. In /stream: empty, or its backlog's start.
  std::optional<results::Heights> heights;  ///< In /stream.
};

[[nodiscard]] std::string format_cursor(const Cursor& cursor);
[[nodiscard]] Result<Cursor> parse_cursor(std::string_view text);

class PageWriter {
 public:
  void reserve(size_t rows);
  void add(const results::Row& row);
  void add_json(std::string_view row);
  [[nodiscard]] size_t rows() const { return rows_; }
  [[nodiscard]] std::string finish(const std::optional<Cursor>& next, const results::Omissions& unavailable,
                                   const std::map<results::Direction, double>& unseen = {},
                                   std::optional<double> progress = {}, std::string_view coverage = {}) &&;

 private:
  std::string body_ = R"({"rows":[)";
  size_t rows_ = 0;
};

/// `coverage` is what a CoverageWriter made.
[[nodiscard]] std::string write_page(const results::Answer& answer, const std::optional<Cursor>& next,
                                     std::optional<double> progress = {}, std::string_view coverage = {});

}  // namespace sojourn::api
