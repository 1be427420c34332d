// Rows as JSON, CSV and a table for the terminal.
#pragma once

#include <boost/json/fwd.hpp>
#include <string>

#include "results/row.h"

namespace sojourn::results {

void append_json(std::string& out, const Row& row);
[[nodiscard]] Result<Row> row_from_json(const boost::json::value& json);

enum class TextFormat : uint8_t { table, csv, jsonl };

/// The line that comes before the rows, if the format has one.
[[nodiscard]] std::string heading(TextFormat format);
void append_line(std::string& out, const Row& row, TextFormat format);

}  // namespace sojourn::results
