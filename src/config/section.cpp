#include "config/section.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numeric>
#include <set>

namespace sojourn::config {
namespace {

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char from : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 0; i < b.size(); ++i) {
      const bool same = std::tolower(from) == std::tolower(static_cast<unsigned char>(b[i]));
      diagonal = std::exchange(row[i + 1], std::min({row[i] + 1, row[i + 1] + 1, diagonal + (same ? 0 : 1)}));
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view word, std::span<const std::string_view> known) {
  constexpr size_t longest_compared = 100;
  constexpr size_t most_listed = 12;
  if (known.empty()) return "; none is defined";
  word = word.substr(0, longest_compared);
  const auto nearest = *std::ranges::min_element(known, {}, [&](auto other) { return edit_distance(word, other); });
  if (edit_distance(word, nearest) <= std::max<size_t>(2, word.size() / 3)) {
    return fmt::format("; did you mean \"{}\"?", nearest);
  }
  return fmt::format("; use one of: {}{}", fmt::join(known.first(std::min(known.size(), most_listed)), ", "),
                     known.size() > most_listed ? ", ..." : "");
}

Section::Section(const toml::table& table, std::string title, std::span<const std::string_view> keys)
    : table_(&table), title_(std::move(title)) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    throw Mistake{key.source().begin.line,
                  fmt::format("unknown key \"{}\" in {}{}", key.str(), title_, suggest(key.str(), keys))};
  }
}

Section Section::table_with(std::string_view key, std::span<const std::string_view> keys) const {
  static const toml::table absent;
  if (has(key) && !(*table_)[key].is_table()) {
    refuse(key, "{0} must be a table: write {0} = {{ {1} = ... }}, or [{0}] above its keys", key, *keys.begin());
  }
  return {has(key) ? *(*table_)[key].as_table() : absent, fmt::format("[{}]", key), keys};
}

std::vector<Section> Section::tables(std::string_view key, size_t most, Keys keys) const {
  std::vector<Section> sections;
  if (!has(key)) return sections;
  const toml::array* items = (*table_)[key].as_array();
  if (items == nullptr || !(items->empty() || items->is_array_of_tables())) {
    refuse(key, "start each {0} with a line [[{0}]], in double brackets", key);
  }
  for (const toml::node& item : *items) {
    if (sections.size() == most) {
      throw Mistake{item.source().begin.line, fmt::format("the limit is {} [[{}]] tables; remove some", most, key)};
    }
    sections.emplace_back(*item.as_table(), fmt::format("[[{}]]", key), keys);
  }
  return sections;
}

void Section::require(std::string_view key, std::string_view example) const {
  if (!has(key)) refuse(key, "{0} lacks {1}; add, for example, {1} = {2}", title_, key, example);
}

std::optional<std::string> Section::text(std::string_view key) const {
  if (has(key) && !has_text(key)) refuse(key, "{} must be text in quotes", key);
  return (*table_)[key].value<std::string>();
}

std::optional<double> Section::number(std::string_view key, double least, double most) const {
  if (!has(key)) return std::nullopt;
  const auto node = (*table_)[key];
  const double value = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
  if (!(value >= least && value <= most)) {
    refuse(key, "{} must be a number from {} to {}, with no quotes", key, least, most);
  }
  return value;
}

std::optional<int64_t> Section::time(std::string_view key) const {
  if (!has(key)) return std::nullopt;
  const auto given = (*table_)[key].value_exact<toml::date_time>();
  if (!given || given->date.year < 1971 || given->date.year > 2100)
    refuse(key, "{} must be a time such as 2026-01-31T02:00:00Z, with no quotes", key);
  using namespace std::chrono;
  const sys_days date = year(given->date.year) / given->date.month / given->date.day;
  const minutes offset(given->offset ? given->offset->minutes : 0);
  return (date.time_since_epoch() + hours(given->time.hour) + minutes(given->time.minute) - offset) / 1s +
         given->time.second;
}

std::optional<int64_t> Section::wide_integer(std::string_view key, int64_t least, int64_t most) const {
  if (!has(key)) return std::nullopt;
  const auto value = (*table_)[key].value_exact<int64_t>();
  if (!value || *value < least || *value > most) {
    refuse(key, "{} must be a whole number from {} to {}, with no quotes", key, least, most);
  }
  return value;
}

std::optional<size_t> Section::choice(std::string_view key, std::span<const std::string_view> choices) const {
  const auto value = text(key);
  if (!value) return std::nullopt;
  const auto found = std::ranges::find(choices, *value);
  if (found == choices.end()) refuse(key, "{} cannot be \"{}\"{}", key, *value, suggest(*value, choices));
  return found - choices.begin();
}

std::vector<Section::PrefixAt> Section::prefixes(std::string_view key, bool may_be_empty) const {
  std::vector<PrefixAt> found;
  const auto add = [&](const toml::node& node) {
    const size_t line = node.source().begin.line;
    if (!node.is_string()) throw Mistake{line, fmt::format("{} must hold prefixes in quotes, as \"10.2.0.0/16\"", key)};
    const auto prefix = parse_prefix(node.as_string()->get());
    if (!prefix) throw Mistake{line, fmt::format("{}: {}", key, prefix.error().message)};
    found.push_back({*prefix, line});
  };
  if (const toml::array* list = (*table_)[key].as_array()) {
    if (list->empty() && !may_be_empty)
      refuse(key, "{} is empty; list at least one prefix, such as \"10.2.0.0/16\"", key);
    std::ranges::for_each(*list, add);
  } else if (has(key)) {
    add(*table_->get(key));
  }
  return found;
}

std::vector<Section::NameAt> Section::names(std::string_view key) const {
  std::vector<NameAt> found;
  std::set<std::string_view> seen;
  const auto add = [&](const toml::node& node) {
    const size_t line = node.source().begin.line;
    if (!node.is_string()) throw Mistake{line, fmt::format("{0} must hold names in quotes, as {0} = [\"hub\"]", key)};
    const std::string& name = node.as_string()->get();
    if (!seen.insert(name).second)
      throw Mistake{line, fmt::format("{} names \"{}\" twice; list it only once", key, name)};
    found.push_back({name, line});
  };
  if (const toml::array* list = (*table_)[key].as_array()) {
    std::ranges::for_each(*list, add);
  } else if (has(key)) {
    add(*table_->get(key));
  }
  return found;
}

std::vector<std::pair<std::string, size_t>> Section::items_as_text(std::string_view key) const {
  std::vector<std::pair<std::string, size_t>> found;
  const auto add = [&](const toml::node& node) {
    const auto number = node.value_exact<int64_t>();
    found.emplace_back(number ? std::to_string(*number) : node.value_or(""), node.source().begin.line);
  };
  if (const toml::array* list = (*table_)[key].as_array()) {
    if (list->empty()) refuse(key, "{0} is empty; list at least one value, or remove {0}", key);
    std::ranges::for_each(*list, add);
  } else if (has(key)) {
    add(*table_->get(key));
  }
  return found;
}

size_t Section::line(std::string_view key) const {
  return std::max<size_t>(1, (has(key) ? table_->get(key) : table_)->source().begin.line);
}

}  // namespace sojourn::config
