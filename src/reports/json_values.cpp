#include "reports/json_values.h"

#include <fmt/format.h>

namespace sojourn::reports {
namespace {

void append(std::string& out, const json::value& value) {
  const auto separate = [&] {
    if (out.back() != '[' && out.back() != '{') out += ',';
  };
  if (const json::object* object = value.if_object()) {
    out += '{';
    for (const auto& [key, member] : *object) {
      separate();
      out += json::serialize(key) + ':';
      append(out, member);
    }
    out += '}';
  } else if (const json::array* array = value.if_array()) {
    out += '[';
    for (const json::value& item : *array) {
      separate();
      append(out, item);
    }
    out += ']';
  } else {
    out += value.is_double() ? fmt::format("{}", value.get_double()) : json::serialize(value);
  }
}

}  // namespace

std::string write_json(const json::value& value) {
  std::string text;
  append(text, value);
  return text;
}

}  // namespace sojourn::reports
