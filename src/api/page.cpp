#include "api/page.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "base/codec.h"
#include "reports/json_values.h"
#include "results/omission_json.h"
#include "results/row_text.h"

namespace sojourn::api {
namespace {

constexpr Format cursor_format{"cursor", 1};

}  // namespace

std::string format_cursor(const Cursor& cursor) {
  std::string text;
  boost::algorithm::hex_lower(pack(cursor_format, cursor), std::back_inserter(text));
  return text;
}

Result<Cursor> parse_cursor(std::string_view text) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    bytes.clear();
  }
  auto cursor = unpack<Cursor>(cursor_format, bytes);
  const auto is_time = [](Second second) { return second >= -Second{UINT32_MAX} && second <= UINT32_MAX; };
  if (cursor && is_time(cursor->start) && is_time(cursor->end) && cursor->start <= cursor->end) return cursor;
  return fail("cursor must be the next of an earlier answer, unchanged");
}

void PageWriter::reserve(size_t rows) { body_.reserve((rows + 1) * usual_row_bytes); }

void PageWriter::add(const results::Row& row) {
  add_json("");
  results::append_json(body_, row);
}

void PageWriter::add_json(std::string_view row) {
  if (rows_++ > 0) body_ += ',';
  body_ += row;
}

std::string PageWriter::finish(const std::optional<Cursor>& next, const results::Omissions& unavailable,
                               const std::map<results::Direction, double>& unseen, std::optional<double> progress,
                               std::string_view coverage) && {
  body_ += fmt::format(R"(],"next":{},{})", next ? fmt::format("\"{}\"", format_cursor(*next)) : "null",
                       omission_members(unavailable));
  boost::json::array paths;
  for (const auto& [direction, share] : unseen)
    paths.push_back({{"src_site", direction.first}, {"dst_site", direction.second}, {"share", share}});
  if (!paths.empty()) body_ += R"(,"unseen":)" + reports::write_json(paths);
  if (progress) body_ += fmt::format(R"(,"progress":{:.2f})", *progress);
  body_ += coverage;
  body_ += '}';
  return std::move(body_);
}

std::string write_page(const results::Answer& answer, const std::optional<Cursor>& next, std::optional<double> progress,
                       std::string_view coverage) {
  PageWriter page;
  page.reserve(answer.rows.size());
  for (const results::Row& row : answer.rows) page.add(row);
  return std::move(page).finish(next, answer.unavailable, answer.unseen, progress, coverage);
}

}  // namespace sojourn::api
