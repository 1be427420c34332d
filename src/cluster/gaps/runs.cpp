#include "cluster/gaps/runs.h"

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

/// Word of an event can only come late, so the first is the best.
Nanos earliest_known(Nanos one, Nanos other) { return one == 0ns || other == 0ns ? one + other : std::min(one, other); }

/// Of a run that is long over, only the gaps that it declared for good still count. A folder's first run must go before
/// its others, heard or not, since the folded gaps count only for a folder whose first run is among them.
void fold_oldest(Runs& runs) {
  const auto first = runs.upper_bound(earlier_runs);
  const auto oldest = runs.extract(first == current_run(runs) ? std::next(first) : first);
  for (const auto& [reason, slots] : oldest.mapped().gaps) {
    if (reason != batch::frameless_reason) add_gaps(runs[earlier_runs], reason, slots);
  }
}

Nanos time_of(uint64_t incarnation) { return std::min<uint64_t>(incarnation, Nanos::max() / 2ms) * 1ms; }

Runs::const_iterator first_heard(const Runs& runs, uint64_t origin) {
  return std::ranges::find_if(
      runs, [origin](const auto& run) { return run.second.origin == origin && run.second.began != 0ns; });
}

/// How far the probe's clock was behind the collectors', in the folder's first run that was heard.
Nanos clock_lag(const Runs& runs, uint64_t origin) {
  const auto first = first_heard(runs, origin);
  return first == runs.end() ? 0ns : first->second.began - time_of(first->first);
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
    run.origin = std::max(run.origin, added.origin);
    run.began = earliest_known(run.began, added.began);
    run.ended = earliest_known(run.ended, added.ended);
    run.returned_in = std::max(run.returned_in, added.returned_in);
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

bool shares_folder(const Runs& runs, const Runs::value_type& run, const Runs::value_type& declarer) {
  if (declarer.first == run.first) return true;
  const uint64_t origin = run.second.origin;
  if (origin == 0) {
    // A run on an empty disk accounts for all of time. One that has merely lost such a gap from its spool does not.
    const auto opening = run.second.gaps.find(Reason::not_capturing);
    return opening == run.second.gaps.end() || !opening->second.contains(earliest_slot);
  }
  if (declarer.first == earlier_runs) return !runs.contains(origin);
  // A run that was never heard has told nobody its origin, but incarnations grow.
  return declarer.second.origin != 0 ? declarer.second.origin == origin : declarer.first >= origin;
}

Runs::const_iterator last_run_of(const Runs& runs, uint64_t origin) {
  auto last = runs.end();
  for (auto run = runs.begin(); run != runs.end(); ++run)
    last = run->second.rank != 0 && run->second.origin == origin ? run : last;
  return last;
}

RangeSet gaps_of_folder(const Runs& runs, const Runs::value_type& run) {
  RangeSet gaps;
  for (const auto& declarer : runs) {
    if (!shares_folder(runs, run, declarer)) continue;
    for (const auto& [reason, slots] : declarer.second.gaps)
      gaps |= reason != batch::frameless_reason || declarer.first == run.first ? slots : RangeSet();
  }
  return gaps;
}

Slot folder_began(const Runs& runs, uint64_t origin) {
  Nanos began = origin != 0 ? time_of(origin) + std::min(clock_lag(runs, origin), 0ns) : Nanos::max();
  for (const auto& [incarnation, run] : runs)
    began = run.rank != 0 && run.origin == origin ? std::min(began, run.began) : began;
  return slot_at(began);
}

bool is_live_by_own_clock(uint64_t incarnation, Nanos age, Slot end) {
  return end >= slot_at(time_of(incarnation)) && end <= slot_at(time_of(incarnation) + age) + replay_age_slots;
}

bool ended_live(const Runs::value_type& run, Slot end) {
  const auto& [incarnation, known] = run;
  return end >= slot_at(known.began) || is_live_by_own_clock(incarnation, known.ended - known.began, end);
}

bool ends_a_replay(const Runs& runs) {
  const auto current = current_run(runs);
  const Run& run = current->second;
  if (run.endings.empty() || ended_live(*current, run.endings.begin()->second)) return false;
  if (run.gaps.size() > run.gaps.count(batch::frameless_reason)) return true;
  // A stream that got no frame has declared no gap either, and ends where its forerunner did.
  const RangeSet gaps = gaps_of_folder(runs, *current);
  return !gaps.contains(earliest_slot) || gaps.begin()->end < folder_began(runs, run.origin) - slots_per_second;
}

bool ends_a_stream(const Runs& runs) {
  return !runs.empty() && !current_run(runs)->second.endings.empty() && !ends_a_replay(runs);
}

RangeSet left_to_live_run(const Runs& runs, Slot margin) {
  const auto current = current_run(runs);
  Slot spooled_from = latest_slot;
  for (const auto& other : runs) {
    const auto& [incarnation, run] = other;
    if (run.origin == current->second.origin || run.rank == 0 || last_run_of(runs, run.origin)->first != incarnation)
      continue;
    if (run.endings.empty()) spooled_from = std::min(spooled_from, folder_began(runs, run.origin));
    // After a live stream, the next run may be out of reach.
    for (const auto& [reason, from] : run.endings)
      spooled_from = ended_live(other, from) ? std::min(spooled_from, from) : spooled_from;
  }
  if (spooled_from == latest_slot) return {};
  const RangeSet gaps = gaps_of_folder(runs, *current);
  const auto& endings = current->second.endings;
  const Slot end = endings.empty() ? latest_slot : endings.begin()->second;
  if (!gaps.contains(earliest_slot) && end != earliest_slot) return {};
  const Slot begin = end == earliest_slot ? end : gaps.begin()->end;
  if (begin >= folder_began(runs, current->second.origin) - replay_age_slots) return {};
  RangeSet left({spooled_from, latest_slot});
  for (const SlotRange file : RangeSet({begin, end}) - gaps) left -= SlotRange{file.begin - margin, file.end + margin};
  return left;
}

}  // namespace sojourn::cluster
