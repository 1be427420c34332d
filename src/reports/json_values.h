// Small conversions shared by the JSON views.
#pragma once

#include <boost/json.hpp>
#include <optional>
#include <string>

#include "base/time.h"

namespace sojourn::reports {

namespace json = boost::json;

/// Boost's serialize() writes 25.5 as 2.55E1, which is hard on people who read an answer with curl.
[[nodiscard]] std::string write_json(const json::value& value);

/// Null if it is unset, and otherwise what `convert` makes of it.
template <typename T, typename Convert = std::identity>
json::value or_null(const std::optional<T>& value, Convert convert = {}) {
  return value ? json::value(convert(*value)) : json::value();
}

inline json::value or_null(const std::string& text) { return text.empty() ? json::value() : json::value(text); }

inline double in_seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }
inline double in_millis(Nanos time) { return std::chrono::duration<double, std::milli>(time).count(); }
inline std::optional<double> in_millis_if_set(std::optional<Nanos> time) {
  return time ? std::optional(in_millis(*time)) : std::nullopt;
}
inline double in_micros(Nanos time) { return std::chrono::duration<double, std::micro>(time).count(); }

}  // namespace sojourn::reports
