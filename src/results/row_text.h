// Rows as JSON, CSV and a table for the terminal.
#pragma once

#include <boost/json/fwd.hpp>
#include <string>

#include "results/coverage.h"
#include "results/row.h"

namespace sojourn::results {

void append_json(std::string& out, const Row& row);
[[nodiscard]] Result<Row> row_from_json(const boost::json::value& json);

enum class TextFormat : uint8_t { table, csv, jsonl };

/// Quotes a user's text, and puts an apostrophe before any that a spreadsheet would run as a formula.
[[nodiscard]] std::string csv_cell(std::string_view text);

/// The line that comes before the rows, with its newline, or nothing if the format has none.
[[nodiscard]] std::string heading(TextFormat format);
/// Only the table shows `coverage`. The others hold rows as `verify` proves them.
void append_line(std::string& out, const Row& row, TextFormat format, const Coverage& coverage = {});

}  // namespace sojourn::results
