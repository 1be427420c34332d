#include "results/omission.h"

#include <algorithm>

namespace sojourn::results {

Omission foreign_cursor() {
  return {"the rows up to this cursor, which is from another cluster or from before a loss; start again without it",
          Omission::Kind::foreign_cursor};
}

void add_omission(Omissions& all, Omission one) {
  const auto same = std::ranges::find(all, one.text, &Omission::text);
  if (same == all.end()) return all.push_back(std::move(one));
  same->seconds = same->seconds && one.seconds ? std::optional(*same->seconds | *one.seconds) : std::nullopt;
  if (same->shard != one.shard) same->shard.reset();
  if (!same->lanes || !one.lanes) return same->lanes.reset();
  std::vector<Omission::Lane> lanes;
  std::ranges::set_union(*same->lanes, *one.lanes, std::back_inserter(lanes));
  same->lanes = lanes.size() <= most_omitted_lanes ? std::optional(std::move(lanes)) : std::nullopt;
}

void add_omissions(Omissions& all, Omissions more) {
  for (Omission& one : more) add_omission(all, std::move(one));
}

bool has_any(std::span<const Omission> all, std::initializer_list<Omission::Kind> kinds) {
  return std::ranges::find_first_of(all, kinds, {}, &Omission::kind) != all.end();
}

bool lacks_rows(std::span<const Omission> all) { return !std::ranges::all_of(all, &Omission::is_silence); }

std::vector<std::string> texts_of(std::span<const Omission> all) { return {all.begin(), all.end()}; }

}  // namespace sojourn::results
