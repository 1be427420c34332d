// Failures are returned values. Only a command turns one into an exception, which ends the program with its message.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace sojourn {

/// Names the cause in words for an operator, and the remedy where there is one.
struct Error {
  std::string message;
  /// The bytes were read, and are wrong. Any other failure to read may pass, and proves nothing gone.
  bool is_damage = false;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

template <typename... Args>
[[nodiscard]] tl::unexpected<Error> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<Error>(Error{fmt::format(format, std::forward<Args>(args)...)});
}

[[nodiscard]] inline tl::unexpected<Error> fail(Error error) { return tl::unexpected<Error>(std::move(error)); }

template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace sojourn

/// Returns from the enclosing function if `expression`, a Result, holds an error.
#define SOJOURN_TRY(expression)                                                                 \
  do {                                                                                          \
    if (auto&& attempted = (expression); !attempted) return ::sojourn::fail(attempted.error()); \
  } while (false)
