#include "results/availability/up_seconds.h"

#include <algorithm>
#include <bit>

namespace sojourn::results {
namespace {

constexpr uint32_t id_of_up_seconds(uint32_t watch) { return ~watch; }

WatchTime up_seconds_entry(uint32_t watch, const SecondStates& states) {
  WatchTime entry{id_of_up_seconds(watch)};
  for (const Minutes& run : states.minutes()) entry.availability.available += run.count * std::popcount(run.good);
  return entry;
}

}  // namespace

void add_up_seconds(Row& path, const Timeline& timeline) {
  if (timeline.has_old_time() || timeline.has_unrecorded()) return;
  path.watches.push_back(up_seconds_entry(config::id_of(""), timeline.states()));
  for (const WatchedSeconds& watch : timeline.watches())
    path.watches.push_back(up_seconds_entry(watch.id, watch.states));
}

std::optional<uint64_t> up_seconds_of(const Row& path, std::string_view watch) {
  const auto entry_of = [&](std::string_view name) {
    return std::ranges::find(path.watches, id_of_up_seconds(config::id_of(name)), &WatchTime::id);
  };
  if (entry_of("") == path.watches.end()) return std::nullopt;
  const auto own = entry_of(watch);
  return own != path.watches.end() ? own->availability.available : 0;
}

}  // namespace sojourn::results
