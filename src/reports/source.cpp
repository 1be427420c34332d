#include "reports/source.h"

#include <algorithm>

namespace sojourn::reports {

Second Overview::newest() const {
  constexpr Second oldest_live_end = 30;
  const Second usual_lag = std::chrono::ceil<std::chrono::seconds>(network->loss_wait).count() + 1;
  std::optional<Second> newest;
  if (status.newest_final) newest = *status.newest_final + 1;
  for (const cluster::ProbeView& probe : status.probes) {
    if (probe.reported_through)
      newest = std::max(newest, std::optional(second_of(*probe.reported_through) - usual_lag));
  }
  const Second end = std::min(newest.value_or(INT64_MAX), status.now / 1s + 1);
  // A capture's end is followed by some final seconds that have no rows.
  const bool has_ended = end < status.now / 1s - oldest_live_end;
  if (has_ended && status.newest_row && *status.newest_row < end) return *status.newest_row + 1;
  // Paths with loss turn final a loss wait after the others, and should not look late for it.
  return std::clamp(status.oldest_unfinished.value_or(end), end - usual_lag, end);
}

results::Omissions Overview::doubt_of_newest(Nanos steady_now) const {
  const Nanos age = steady_now - made_at;
  const Second due = (status.now + age - network->loss_wait) / 1s - youngest_seconds;
  if (newest() >= due || (!status.is_out_of_touch && age < youngest_seconds * 1s)) return {};
  return {
      {fmt::format("any newer results: {} has not heard from most collectors lately, so this period may end too early",
                   status.answered_by),
       results::Omission::Kind::cut_off}};
}

}  // namespace sojourn::reports
