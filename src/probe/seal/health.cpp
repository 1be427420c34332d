#include "probe/seal/health.h"

#include <algorithm>
#include <ranges>

namespace sojourn::probe {
namespace {

/// Ranges with one reason that are closer than this become one.
constexpr Nanos joined_within = 10ms;
constexpr int recent_impairments = 4;

/// Their parts that lie within a batch.
std::vector<batch::Unhealthy> clip(std::span<const packet::Impairment> impairments, Nanos start, Nanos length) {
  std::vector<batch::Unhealthy> clipped;
  for (const packet::Impairment& impairment : impairments) {
    if (impairment.end < start || impairment.begin >= start + length) continue;
    const auto offset = [&](Nanos time) {
      return static_cast<uint32_t>(std::clamp(time - start, 0ns, length - 1ns) / 1us);
    };
    clipped.push_back({offset(impairment.begin), offset(impairment.end) + 1, impairment.reason});
  }
  return clipped;
}

}  // namespace

void Health::add(const packet::Impairment& impairment) {
  if (impairment.reason == mere_pause) {
    if (pauses_.empty() || pauses_.back().end + 1ns != impairment.begin) pauses_.push_back(impairment);
    pauses_.back().end = impairment.end;
    return;
  }
  for (packet::Impairment& held : impairments_ | std::views::reverse | std::views::take(recent_impairments)) {
    if (held.reason != impairment.reason) continue;
    if (impairment.begin > held.end + joined_within || impairment.end < held.begin - joined_within) continue;
    held = {std::min(held.begin, impairment.begin), std::max(held.end, impairment.end), held.reason};
    return;
  }
  impairments_.push_back(impairment);
}

void Health::forget_before(Nanos time) {
  for (auto* some : {&impairments_, &pauses_})
    std::erase_if(*some, [&](const packet::Impairment& impairment) { return impairment.end < time; });
}

Reason Health::reason_for_silence(Nanos from, Nanos to) const {
  const auto known = std::ranges::find_if(impairments_, [&](const packet::Impairment& one) {
    return (one.reason == Reason::capture_drops || one.reason == Reason::link_down) && one.begin <= from &&
           one.end >= to;
  });
  return known != impairments_.end() ? known->reason : Reason::tap_silent;
}

std::vector<batch::Unhealthy> Health::within(Nanos start, Nanos length) const {
  std::vector<batch::Unhealthy> clipped = clip(impairments_, start, length);
  std::ranges::sort(clipped, {}, [](const batch::Unhealthy& range) { return std::pair(range.reason, range.begin_us); });
  std::vector<batch::Unhealthy> joined;
  for (const batch::Unhealthy& range : clipped) {
    if (joined.empty() || joined.back().reason != range.reason ||
        range.begin_us > joined.back().end_us + joined_within / 1us) {
      joined.push_back(range);
    }
    joined.back().end_us = std::max(joined.back().end_us, range.end_us);
  }
  std::ranges::stable_sort(joined, {}, &batch::Unhealthy::begin_us);
  return joined;
}

std::vector<batch::Pause> Health::pauses_within(Nanos start, Nanos length) const {
  std::vector<batch::Pause> pauses;
  for (const batch::Unhealthy& part : clip(pauses_, start, length)) pauses.push_back({part.begin_us, part.end_us});
  return pauses;
}

}  // namespace sojourn::probe
