#include "results/episodes/find.h"

namespace sojourn::results {
namespace {

/// Whether the circuit falls silent within a second of `time`, which is in the first of these minutes.
bool stops_after(Second time, std::span<const Minutes> minutes) {
  const Second left = minutes[0].start() + Minutes::length - time;
  uint64_t heard = minutes[0].heard() >> (Minutes::length - left);
  if (minutes.size() > 1 && minutes[1].first == minutes[0].first + 1) heard |= minutes[1].heard() << left;
  return (heard & 0b0110) == 0 || (heard & 0b1100) == 0;
}

}  // namespace

std::vector<Episode> find_moves(const SecondStates& seconds) {
  std::vector<Episode> episodes;
  std::optional<Episode> away;
  std::optional<Episode> relief;
  const auto end_relief = [&] {
    if (relief) episodes.push_back(*std::exchange(relief, std::nullopt));
  };
  const auto carry = [&](SlotRange time) {
    if (away && time.begin > away->quiet_until) episodes.emplace_back(*away).end = time.begin;
    away.reset();
    if (relief) relief->end = time.end;
  };
  const std::span<const Minutes> minutes = seconds.minutes();
  Second silent_since = earliest_slot;
  bool is_down = false;
  for (size_t index = 0; index < minutes.size(); ++index) {
    const Minutes& run = minutes[index];
    if (!run.is_eventful()) {
      silent_since = run.heard_until();
      is_down = false;
      carry({run.start() + std::countr_zero(run.good), silent_since});
      continue;
    }
    for (uint64_t left = run.heard(); left != 0; left &= left - 1) {
      const Second time = run.start() + std::countr_zero(left);
      const uint64_t bit = left & -left;
      const Health health = run.health_at(bit);
      if (health == Health::deserted) {
        end_relief();
        if (away) continue;
        away = {Trouble::moved, time, not_back_yet, time + longest_chance_silence(minutes, index)};
        away->suspected = is_down;
      } else if (health != Health::unclear) {
        const bool relieves = health == Health::good && (run.proven & bit) != 0;
        if (relieves && time - silent_since > longest_chance_silence(minutes, index)) {
          end_relief();
          relief = {Trouble::relief, time, time, time + longest_chance_silence(minutes, index)};
        } else if (relieves && stops_after(time, minutes.subspan(index)) &&
                   longest_chance_silence(minutes, index) <= longest_steady_silence) {
          episodes.push_back({.trouble = Trouble::relief, .start = time, .end = time + 1, .suspected = true});
        }
        silent_since = time + 1;
        is_down = health != Health::good;
        carry({time, silent_since});
      }
    }
  }
  end_relief();
  if (away) episodes.push_back(*away);
  return episodes;
}

}  // namespace sojourn::results
