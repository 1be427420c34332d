#include "cluster/input/runs.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr size_t most_runs = 64;
/// As many as fit in the time for which a probe keeps its reports.
constexpr size_t most_gaps_per_run = 6h / slot_length / 2;

auto order_of(const Runs::value_type& run) { return std::pair(run.second.rank, run.first); }

void add_gaps(Run& run, Reason reason, const RangeSet& slots) {
  RangeSet& gaps = run.gaps[reason] |= slots;
  if (gaps.range_count() > most_gaps_per_run) gaps -= SlotRange{earliest_slot, (gaps.end() - most_gaps_per_run)->begin};
}

/// Of a run that is long over, only the gaps that it declared for good still count.
void fold_oldest(Runs& runs) {
  const auto oldest = runs.extract(std::ranges::min_element(runs.upper_bound(earlier_runs), runs.end(), {}, order_of));
  for (const auto& [reason, slots] : oldest.mapped().gaps) {
    if (reason != batch::frameless_reason) add_gaps(runs[earlier_runs], reason, slots);
  }
}

}  // namespace

Runs runs_of(const batch::Gap& gap) {
  Run run;
  if (gap.slots.end >= latest_slot) {
    run.endings[gap.reason] = gap.slots.begin;
  } else {
    run.gaps[gap.reason] = gap.slots;
  }
  return {{gap.incarnation, run}};
}

Runs merged(Runs into, const Runs& more) {
  for (const auto& [incarnation, added] : more) {
    Run& run = into[incarnation];
    run.rank = std::max(run.rank, added.rank);
    for (const auto& [reason, slots] : added.gaps) add_gaps(run, reason, slots);
    for (const auto& [reason, from] : added.endings) {
      Slot& earliest = run.endings.try_emplace(reason, from).first->second;
      earliest = std::min(earliest, from);
    }
  }
  while (into.size() > most_runs) fold_oldest(into);
  return into;
}

Runs::const_iterator current_run(const Runs& runs) { return std::ranges::max_element(runs, {}, order_of); }

bool follows_an_ending(Runs runs) {
  if (runs.size() < 2) return false;
  runs.erase(current_run(runs));
  return !current_run(runs)->second.endings.empty();
}

}  // namespace sojourn::cluster
