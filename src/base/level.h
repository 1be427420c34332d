// Levels let two releases run side by side (docs/formats/levels.md).
//
// A level names everything that processes must agree on: messages, stored formats and the rules that judge a second.
// A cluster has one level in force. A newer release behaves as that level asks until an administrator raises it.
#pragma once

#include <cstdint>
#include <string>

namespace sojourn {

using Level = uint32_t;
inline constexpr Level first_level = 1;

/// The levels at which a release can run.
struct Levels {
  Level oldest = first_level;
  Level newest = first_level;

  [[nodiscard]] bool has(Level level) const { return oldest <= level && level <= newest; }
  bool operator==(const Levels&) const = default;
};

[[nodiscard]] Levels levels_of_this_release();

/// "level 1", or "levels 1 to 2".
[[nodiscard]] std::string format_levels(Levels levels);

/// A field that level `From` added to a format. Below that level it is not written, and is read as its default.
template <Level From, typename T>
struct Since {
  static constexpr Level since = From;
  T value{};

  bool operator==(const Since&) const = default;
};

}  // namespace sojourn
