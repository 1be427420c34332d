#include "reports/incidents/spates.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

/// Bursts a second, at a site that has had none.
constexpr double least_usual_rate = 0.005;
/// Loss that lasts longer or hits more paths is found in parts, which are then joined.
constexpr Second longest_part = 120;
constexpr size_t most_in_a_part = 64;
constexpr Second longest_pause = 10;

struct Part {
  size_t first = 0;
  size_t last = 0;
  double evidence = 0;
};

Second start_of(const Item* item) { return item->episode->start; }

/// The best part that begins with this burst, weighed against twice the rate in the rest of the `usual` seconds.
Part best_part_from(size_t first, const Items& pool, Second usual) {
  const Second start = start_of(pool[first]);
  const Second hour = results::hour_of(start);
  const auto all = static_cast<double>(std::ranges::lower_bound(pool, hour + 3600, {}, start_of) -
                                       std::ranges::lower_bound(pool, hour - results::usual_span, {}, start_of));
  Part best;
  for (size_t last = first + 1; last < std::min(pool.size(), first + most_in_a_part); ++last) {
    const Second seconds = start_of(pool[last]) + 1 - start;
    if (seconds > std::min(longest_part, usual / 4)) break;
    const auto count = static_cast<double>(last + 1 - first);
    const double due = std::max(2 * (all - count) / static_cast<double>(usual - seconds), least_usual_rate) *
                       static_cast<double>(seconds);
    if (count <= due) continue;
    if (const double evidence = count * std::log(count / due) - count + due; evidence > best.evidence)
      best = {first, last, evidence};
  }
  return best;
}

/// A stray loss stretches one path's burst by many seconds, so the outermost do not give the times.
void trim(Spate& spate) {
  const size_t outermost = std::min<size_t>(spate.items.size() / 4, 2);
  std::vector<Second> ends;
  for (const Item* item : spate.items) ends.push_back(item->episode->end);
  std::ranges::sort(ends, std::greater());
  spate.start = start_of(spate.items[outermost]);
  spate.end = ends[outermost];
}

void add_spates(const Items& pool, std::vector<Spate>& spates) {
  Second measured = 0;
  for (const Item* item : pool) measured = std::max<Second>(measured, item->row->active_seconds);
  std::vector<Part> parts;
  for (size_t first = 0; first < pool.size(); ++first) {
    const Part part = best_part_from(first, pool, std::min(measured, results::usual_span + 3600));
    if (part.evidence >= results::least_evidence) parts.push_back(part);
  }
  // The best first, since a part stays above the bar with a chance burst from well before it.
  std::ranges::stable_sort(parts, std::greater(), &Part::evidence);
  std::vector<bool> chosen(pool.size());
  for (const Part& part : parts) {
    const auto begin = chosen.begin() + static_cast<ptrdiff_t>(part.first);
    const auto end = chosen.begin() + static_cast<ptrdiff_t>(part.last + 1);
    if (std::find(begin, end, true) == end) std::fill(begin, end, true);
  }
  const size_t earlier = spates.size();
  for (size_t at = 0; at < pool.size(); ++at) {
    if (!chosen[at]) continue;
    if (spates.size() == earlier || start_of(pool[at]) > spates.back().end + longest_pause)
      spates.push_back({.start = start_of(pool[at])});
    spates.back().end = std::max(spates.back().end, pool[at]->episode->end);
    spates.back().items.push_back(pool[at]);
  }
  std::ranges::for_each(std::span(spates).subspan(earlier), trim);
}

}  // namespace

Second Item::quiet_until() const {
  Second until = episode->quiet_until;
  if (until <= episode->end) return until;
  for (const results::Episode& other : path().episodes) {
    if (other.trouble == results::Trouble::moved && other.end > episode->end)
      until = std::min(until, std::max(other.start, episode->end));
  }
  return until;
}

std::vector<std::string_view> Item::carriers() const {
  std::vector<std::string_view> all(row->other_carriers.begin(), row->other_carriers.end());
  all.emplace_back(row->carrier);
  std::ranges::sort(all);
  return all;
}

std::vector<Spate> find_spates(const Items& faint) {
  using results::Segment;
  std::map<std::tuple<std::string_view, Segment, std::vector<std::string_view>>, Items> pools;
  for (Item* item : faint) {
    const results::Row& row = *item->row;
    if (row.segment != Segment::ingress) pools[{row.src_site, row.segment, item->carriers()}].push_back(item);
    if (row.segment != Segment::egress) pools[{row.dst_site, row.segment, item->carriers()}].push_back(item);
  }
  std::vector<Spate> spates;
  for (const auto& [place, pool] : pools) add_spates(pool, spates);
  std::ranges::stable_sort(spates, std::greater(), [](const Spate& spate) { return spate.items.size(); });
  return spates;
}

}  // namespace sojourn::reports
