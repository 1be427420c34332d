#include "cluster/input/roll.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos longest_wait = 6h;
constexpr Nanos wait_granularity = 1min;
/// Longer than a status takes to come round, so that retiring a live probe by mistake costs nothing.
constexpr Nanos retired_silence = 2500ms;
constexpr Nanos removed_silence = 30s;
/// A status that was on its way when the probe died must not end its retirement.
constexpr Nanos least_retirement = 1s;
constexpr Nanos offer_lasts = 1min;

}  // namespace

Roll::Roll(Loop& loop, Agreement& agreement) : loop_(loop), agreement_(agreement), started_(loop.steady_now()) {
  const Task follow = [this] {
    const auto before = std::exchange(retired_, {});
    for (const config::ProbeId probe : agreement_.charter().retired) {
      retired_[probe] = before.contains(probe) ? before.at(probe) : loop_.steady_now();
    }
  };
  follow();
  agreement.on_charter.listen(follow);
}

void Roll::hear(config::ProbeId probe, const batch::ProbeStatus& status) {
  const Nanos now = loop_.steady_now();
  heard_[probe] = {agreement_.self(), now, status};
  if (!retired_.contains(probe) || now - retired_[probe] < least_retirement || std::exchange(amending_, true)) return;
  agreement_.amend([probe](Charter& charter) { return std::erase(charter.retired, probe) > 0; },
                   [this](const Result<>&) { amending_ = false; });
}

void Roll::merge(const std::string& collector, std::span<const Hearing> hearings) {
  for (const Hearing& hearing : hearings) {
    const Nanos at = loop_.steady_now() - hearing.age;
    if (!heard_.contains(hearing.probe) || heard_[hearing.probe].at < at)
      heard_[hearing.probe] = {collector, at, hearing.status};
  }
}

std::vector<Hearing> Roll::own_hearings() const {
  std::vector<Hearing> hearings;
  for (const auto& [probe, heard] : heard_) {
    if (heard.collector == agreement_.self()) hearings.push_back({probe, loop_.steady_now() - heard.at, heard.status});
  }
  return hearings;
}

const Roll::Heard* Roll::heard(config::ProbeId probe) const {
  const auto found = heard_.find(probe);
  return found == heard_.end() ? nullptr : &found->second;
}

Nanos Roll::last_heard(config::ProbeId probe) const {
  const Heard* last = heard(probe);
  return last != nullptr ? last->at : started_;
}

std::optional<Nanos> Roll::retired_since(config::ProbeId probe) const {
  if (const auto retired = retired_.find(probe); retired != retired_.end()) {
    return std::max(retired->second, last_heard(probe) + retired_silence);
  }
  if (agreement_.atlas()->eras().size() == 1 || agreement_.atlas()->newest()->probe(probe) != nullptr)
    return std::nullopt;
  return last_heard(probe) + removed_silence;
}

RangeSet Roll::given_up(config::ProbeId probe) const {
  if (overdue_.empty() || loop_.steady_now() - started_ < offer_lasts) return {};
  const Heard* last = heard(probe);
  if (last == nullptr || loop_.steady_now() - last->at > offer_lasts || !last->status.oldest_unacknowledged)
    return overdue_;
  return overdue_ - SlotRange{*last->status.oldest_unacknowledged, latest_slot};
}

Slot Roll::oldest_offered() const {
  Slot oldest = latest_slot;
  for (const auto& [probe, last] : heard_) {
    if (loop_.steady_now() - last.at < retired_silence)
      oldest = std::min(oldest, last.status.oldest_unacknowledged.value_or(latest_slot));
  }
  return oldest;
}

void Roll::note_waits(std::vector<Wait>& waits, Nanos running_for, const RangeSet& needed) {
  RangeSet fresh = needed;
  overdue_ = {};
  for (Wait& wait : waits) {
    fresh -= wait.slots &= needed;
    if (running_for - wait.since >= longest_wait) overdue_ |= wait.slots;
  }
  std::erase_if(waits, [](const Wait& wait) { return wait.slots.empty(); });
  // Rounding the start up lets neighbours share an entry, and never shortens a wait.
  const Nanos since = (running_for / wait_granularity + 1) * wait_granularity;
  if (waits.empty() || waits.back().since != since) waits.push_back({since, {}});
  waits.back().slots |= fresh;
}

}  // namespace sojourn::cluster
