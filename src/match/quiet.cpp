#include "match/quiet.h"

#include "batch/unseen_departures.h"
#include "match/circuits.h"
#include "match/input/window.h"

namespace sojourn::match {
namespace {

/// With any more, a verdict on no traffic reads beyond its first horizon.
constexpr Time most_plain_axis_error = 600'000;
static_assert(2 * most_plain_axis_error + copy_spacing < first_horizon(0) * slot_time);
static_assert(4 * most_plain_axis_error <= late_memory);

}  // namespace

SlotRange quiet_reach(const config::Network& network) {
  return {full_window(0, in_micros(network.loss_wait), 2 * most_plain_axis_error).begin, first_horizon(0)};
}

bool is_plain(const batch::Header& header) {
  const auto concerns_every_lane = [](const batch::Unhealthy& part) {
    return part.reason == Reason::settings_differ || part.reason == Reason::over_budget;
  };
  return std::ranges::none_of(header.unhealthy, concerns_every_lane) &&
         error_allowed(header.clock.axis_error, header.clock.axis_assumed) <= most_plain_axis_error;
}

bool has_a_loose_clock(const batch::Header& header) { return 2 * header.clock.axis_error >= slot_length; }

bool would_see_departures(const config::Network& network, const batch::Header& header) {
  if (std::ranges::any_of(header.notices, batch::is_of_unseen_departures<batch::Notice>)) return false;
  const config::Probe* probe = header.unhealthy.empty() ? nullptr : network.probe(header.probe);
  if (probe == nullptr || probe->position != config::Position::handoff) return true;
  const auto is_a_partner = [&](config::ProbeId other) { return config::are_partners(*probe, *network.probe(other)); };
  return !probe->circuit.empty() && std::ranges::any_of(network.site(probe->site)->probes, is_a_partner) &&
         may_be_merely_idle(header);
}

bool would_see_departures(const config::Network& network, const Holdings& probe, Second second) {
  const SlotRange slots{full_window(second, in_micros(network.loss_wait), 0).begin, first_horizon(second)};
  const auto sees = [&](const Held& held) { return would_see_departures(network, *held.header); };
  return std::ranges::count_if(probe.batches(slots), sees) == slots.end - slots.begin;
}

}  // namespace sojourn::match
