#include "api/metrics/packet_totals.h"

#include <fmt/format.h>

#include <algorithm>

#include "clock/solver.h"
#include "reports/json_values.h"

namespace sojourn::api {
namespace {

std::span<const int32_t> delays_of(const match::Entry& entry, const match::Tally& tally) {
  return std::span(entry.delays_us).subspan(tally.first_delay, tally.timed);
}

}  // namespace

PacketTotals& PacketTotals::operator+=(const PacketTotals& more) {
  boost::pfr::for_each_field(*this, [&](auto& field, auto index) { field += boost::pfr::get<index>(more); });
  return *this;
}

PacketTotals counts_of(const match::Entry& entry, const match::Tally& tally) {
  const match::Counts& counts = tally.counts;
  const uint64_t one_in = entry.circumstances.at(tally.circumstances).one_in;
  return {.delivered = counts.delivered,
          .lost = counts.lost,
          .unknown = counts.unknown,
          .estimated_delivered = counts.delivered * one_in,
          .estimated_lost = counts.lost * one_in,
          .estimated_unknown = counts.unknown * one_in,
          .repeats = counts.repeats,
          .unseen = counts.unseen * one_in};
}

void add_delays(PacketTotals& totals, const match::Entry& entry, const match::Tally& tally, const config::Sla* sla) {
  const auto delays = delays_of(entry, tally);
  if (delays.empty()) return;
  int64_t sum = 0;
  int32_t least = delays.front();
  for (const int32_t delay : delays) {
    sum += delay;
    least = std::min(least, delay);
  }
  const match::Circumstances& given = entry.circumstances.at(tally.circumstances);
  const auto count_above = [&](Nanos limit) {
    return std::ranges::count_if(delays, [us = limit / 1us](int32_t delay) { return delay > us; }) * given.one_in;
  };
  const uint64_t timed = delays.size() * given.one_in;
  totals.timed += timed;
  if (delays.size() > 1 || given.one_in == 1) totals.compared += timed;
  totals.variation_us += static_cast<double>(sum - std::ssize(delays) * least) * given.one_in;
  if (sla != nullptr && sla->max_p99_variation)
    totals.varying += count_above(least * 1us + *sla->max_p99_variation + given.variation_error);

  const std::optional<Nanos> error = given.delay_error;
  if (!error || *error > clock::degraded_above) totals.degraded += timed;
  // Prometheus would take a sum that falls for a restart.
  if (!error || sum < 0) return;
  totals.bounded += timed;
  totals.delay_us += static_cast<double>(sum) * given.one_in;
  totals.error_us += static_cast<double>(timed) * reports::in_micros(*error);
  if (sla != nullptr && sla->max_p99_delay) totals.slow += count_above(*sla->max_p99_delay + *error);
}

std::string carrier_label_of(const std::string& carrier, const std::vector<std::string>& others) {
  return others.empty() ? carrier : fmt::format("{} + {}", carrier, fmt::join(others, " + "));
}

std::string hub_label_of(match::Segment segment, const std::string& from, const std::string& src_site,
                         const config::Network& network) {
  const config::Probe* probe = match::is_part_of_wan(segment) ? network.probe(config::id_of(from)) : nullptr;
  return probe == nullptr || probe->site == config::id_of(src_site) ? "" : network.site(probe->site)->name;
}

void RecentDelays::add(Second time, const match::Entry& entry, const match::Tally& tally) {
  const match::Circumstances& given = entry.circumstances.at(tally.circumstances);
  Minute& minute = minutes_.at(time / 60 & 1);
  if (tally.timed == 0 || !given.delay_error || time / 60 < minute.number) return;
  if (time / 60 > minute.number) minute = {time / 60};
  thread_local results::Sketch second;
  second.assign(delays_of(entry, tally), results::most_sketch_buckets);
  second.scale(given.one_in);
  minute.delays.add(second);
  minute.error = std::max(minute.error, *given.delay_error);
}

std::optional<DelayPercentiles> RecentDelays::percentiles(Second now) const {
  Minute both;
  for (const Minute& minute : minutes_) {
    if (minute.number + 1 < now / 60) continue;
    both.delays.add(minute.delays);
    both.error = std::max(both.error, minute.error);
  }
  results::Sketch& delays = both.delays;
  if (delays.count() == 0) return std::nullopt;
  delays.settle(results::most_sketch_buckets);
  return DelayPercentiles{static_cast<double>(delays.percentile(50)), static_cast<double>(delays.percentile(99)),
                          reports::in_micros(both.error) + static_cast<double>(delays.error())};
}

}  // namespace sojourn::api
