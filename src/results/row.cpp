#include "results/row.h"

#include <algorithm>

namespace sojourn::results {
namespace {

constexpr std::array segment_names{"egress", "wan", "ingress", "end_to_end", "leg", "transit"};
constexpr std::array state_names{"provisional", "final"};
constexpr std::array basis_names{"anchor", "declared", "holdover", "traffic"};

template <typename Enum, size_t Size>
const char* name_in(const std::array<const char*, Size>& names, Enum value) {
  return static_cast<size_t>(value) < Size ? names[static_cast<size_t>(value)] : "unknown";
}

template <typename Enum, size_t Size>
std::optional<Enum> value_in(const std::array<const char*, Size>& names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt : std::optional(static_cast<Enum>(found - names.begin()));
}

}  // namespace

WatchTime time_of(const Row& path, std::string_view watch) {
  const auto own = std::ranges::find(path.watches, config::id_of(watch), &WatchTime::id);
  if (!watch.empty() && own != path.watches.end()) return *own;
  return {0, path.availability.value_or(Availability()), path.episodes};
}

const char* name_of(Segment segment) { return name_in(segment_names, segment); }
const char* name_of(State state) { return name_in(state_names, state); }
const char* name_of(batch::Basis basis) { return name_in(basis_names, basis); }
std::optional<Segment> segment_named(std::string_view name) { return value_in<Segment>(segment_names, name); }
std::optional<State> state_named(std::string_view name) { return value_in<State>(state_names, name); }

}  // namespace sojourn::results
