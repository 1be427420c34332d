// Typed, checked reading of one TOML table. Private to this module.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/flow.h"

namespace sojourn::config {

/// What ends the reading of a file. parse_network() catches it and adds the file's name.
struct Mistake {
  size_t line = 0;
  std::string message;
};

/// "; did you mean \"x\"?" if one of `known` is close to `word`, and otherwise a list of the first few.
[[nodiscard]] std::string suggest(std::string_view word, std::span<const std::string_view> known);

/// Every member throws a Mistake at the line that is to blame. The table must outlive the section.
class Section {
 public:
  using Keys = std::initializer_list<std::string_view>;

  /// Refuses any key but `keys`. `title` is the table as users write it, such as "[[site]]".
  Section(const toml::table& table, std::string title, Keys keys) : Section(table, std::move(title), std::span(keys)) {}

  /// Empty if the key is absent.
  [[nodiscard]] Section table(std::string_view key, Keys keys) const { return table_with(key, keys); }
  /// The same, for keys that depend on the file. There must be one.
  [[nodiscard]] Section table_with(std::string_view key, std::span<const std::string_view> keys) const;
  [[nodiscard]] std::vector<Section> tables(std::string_view key, size_t most, Keys keys) const;

  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] bool has_text(std::string_view key) const { return (*table_)[key].is_string(); }
  /// `example` is a value to show in the remedy.
  void require(std::string_view key, std::string_view example) const;

  [[nodiscard]] std::optional<std::string> text(std::string_view key) const;
  [[nodiscard]] std::optional<double> number(std::string_view key, double least, double most) const;
  template <typename T>
  [[nodiscard]] std::optional<T> integer(std::string_view key, T least = 0,
                                         T most = std::numeric_limits<T>::max()) const {
    const auto value = wide_integer(key, least, most);
    return value ? std::optional(static_cast<T>(*value)) : std::nullopt;
  }
  /// A date and time in Unix seconds. It is UTC unless it says.
  [[nodiscard]] std::optional<int64_t> time(std::string_view key) const;
  /// The index of the value among `choices`.
  [[nodiscard]] std::optional<size_t> choice(std::string_view key, std::span<const std::string_view> choices) const;

  struct PrefixAt {
    Prefix prefix;
    size_t line = 0;
  };
  /// Takes one prefix or a list that is not empty.
  [[nodiscard]] std::vector<PrefixAt> prefixes(std::string_view key, bool may_be_empty = false) const;

  struct NameAt {
    std::string name;
    size_t line = 0;
  };
  /// Takes one name or a list, in which none may recur.
  [[nodiscard]] std::vector<NameAt> names(std::string_view key) const;

  /// Takes one whole number or text, or a list that is not empty, and leaves out repeats. `parse` is given each as
  /// text. `expected` ends the sentence "KEY must be".
  template <typename T>
  [[nodiscard]] std::vector<T> list(std::string_view key, std::optional<T> (*parse)(std::string_view),
                                    std::string_view expected) const {
    std::set<T> values;
    for (const auto& [text, line] : items_as_text(key)) {
      const std::optional<T> value = parse(text);
      if (!value) throw Mistake{line, fmt::format("{} must be {}", key, expected)};
      values.insert(*value);
    }
    return {values.begin(), values.end()};
  }

  /// The key's line, or the table's if the key is absent.
  [[nodiscard]] size_t line(std::string_view key) const;
  template <typename... Args>
  [[noreturn]] void refuse(std::string_view key, fmt::format_string<Args...> format, Args&&... args) const {
    throw Mistake{line(key), fmt::format(format, std::forward<Args>(args)...)};
  }

 private:
  Section(const toml::table& table, std::string title, std::span<const std::string_view> keys);

  /// With their lines. An item that is neither text nor a whole number is empty.
  [[nodiscard]] std::vector<std::pair<std::string, size_t>> items_as_text(std::string_view key) const;
  [[nodiscard]] std::optional<int64_t> wide_integer(std::string_view key, int64_t least, int64_t most) const;

  const toml::table* table_;
  std::string title_;
};

}  // namespace sojourn::config
