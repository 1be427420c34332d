#include "reports/json_values.h"

#include <fmt/compile.h>

#include <algorithm>

namespace sojourn::reports {
namespace {

// Boost's serializer is slow to start, so it is left only the texts that need escaping.
void append_text(std::string& out, std::string_view text) {
  if (std::ranges::any_of(text, [](unsigned char c) { return c < ' ' || c == '"' || c == '\\'; })) {
    out += json::serialize(json::string_view(text));
    return;
  }
  out += '"';
  out += text;
  out += '"';
}

void append_number(std::string& out, auto number) {
  std::array<char, 32> digits{};
  out.append(digits.data(), fmt::format_to(digits.data(), FMT_COMPILE("{}"), number));
}

void append(std::string& out, const json::value& value) {
  const auto separate = [&] {
    if (out.back() != '[' && out.back() != '{') out += ',';
  };
  if (const json::object* object = value.if_object()) {
    out += '{';
    for (const auto& [key, member] : *object) {
      separate();
      append_text(out, key);
      out += ':';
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
  } else if (value.is_string()) {
    append_text(out, value.get_string());
  } else if (value.is_double()) {
    append_number(out, value.get_double());
  } else if (value.is_int64()) {
    append_number(out, value.get_int64());
  } else if (value.is_uint64()) {
    append_number(out, value.get_uint64());
  } else {
    out += value.is_null() ? "null" : value.get_bool() ? "true" : "false";
  }
}

}  // namespace

std::string write_json(const json::value& value) {
  std::string text;
  append(text, value);
  return text;
}

}  // namespace sojourn::reports
