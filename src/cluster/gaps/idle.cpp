#include "cluster/gaps/idle.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Second minute = 60;
constexpr Second hour = 3600;
/// The hour after the last file is the likeliest to get another, so it is given time even if a reader waits.
constexpr Nanos hour_closed_after = 5min;
/// As long as any other missing range is waited for.
constexpr Nanos closed_unasked_after = 6h;

Second round_down(Second second, Second step) { return second - (second % step + step) % step; }
Second round_up(Second second, Second step) { return round_down(second + step - 1, step); }

}  // namespace

RollUps roll_ups_for(Second step) {
  return step <= 1 ? RollUps::none : minute % step == 0 ? RollUps::minutes : RollUps::hours;
}

Second end_of_roll_ups(Second second) { return round_up(second + 1, hour); }

RangeSet whole_roll_ups(const RangeSet& seconds) {
  RangeSet whole;
  for (const SlotRange range : seconds) whole.add({round_down(range.begin, hour), round_up(range.end, hour)});
  return whole;
}

RangeSet closable_seconds(const RangeSet& near, Nanos quiet_for, Second now, RollUps wanted, Second spooled_from) {
  const Second last = near.hull().end;
  // Probes that report the present will not be given files of the time that they missed.
  if (last > now || quiet_for > closed_unasked_after) wanted = RollUps::hours;
  if (wanted == RollUps::none) return {};
  const Second step = wanted == RollUps::hours ? hour : minute;
  const Second end = round_up(last, quiet_for > hour_closed_after ? step : minute);
  RangeSet closable;
  for (const SlotRange range : near)
    closable.add({round_down(range.begin, step), std::min(round_up(range.end, step), end)});
  return quiet_for > closed_unasked_after ? closable : closable - SlotRange{spooled_from, latest_slot};
}

}  // namespace sojourn::cluster
