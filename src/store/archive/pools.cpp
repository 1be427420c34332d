#include "store/archive/pools.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <set>

#include "results/trace.h"

namespace sojourn::store {
namespace {

/// A report holds a watch that was removed to its last definition for the rest of the period.
constexpr Second pooled_after_removal = Second{32} * 86'400;

FlowPool in_order(FlowPool pool) {
  const auto make_set = [](auto& items) {
    std::ranges::sort(items);
    items.erase(std::ranges::unique(items).begin(), items.end());
  };
  make_set(pool.flows);
  make_set(pool.dscps);
  return pool;
}

std::map<std::string_view, FlowPool> pools_by_name(const config::Network& network) {
  std::map<std::string_view, FlowPool> pools;
  for (const config::Watch& watch : network.watches) {
    pools[watch.name].flows.push_back(watch.flows);
    if (watch.dscp) pools[watch.name].dscps.push_back(*watch.dscp);
  }
  for (auto& [name, pool] : pools) pool = in_order(std::move(pool));
  return pools;
}

}  // namespace

bool is_among(const FlowKey& flow, std::span<const config::FlowFilter> flows, std::span<const uint8_t> dscps) {
  const auto matches = [&](const config::FlowFilter& filter) { return filter.matches(flow); };
  return (dscps.empty() || std::ranges::count(dscps, flow.dscp) > 0) &&
         (flows.empty() || std::ranges::any_of(flows, matches));
}

bool FlowPool::takes(const FlowKey& flow) const { return is_among(flow, flows, dscps); }

SlotRange FlowPool::times() const {
  return cut_hour ? SlotRange{*cut_hour, *cut_hour + 3600} : SlotRange{earliest_slot, latest_slot};
}

FlowKey FlowPool::key() const {
  ByteWriter out;
  put(out, *this);
  return {.src = std::bit_cast<Address>(XXH3_128bits(out.view().data(), out.view().size())),
          .proto = static_cast<uint8_t>(is_of_paths)};
}

std::optional<FlowPool> pool_of(const results::Query& query) {
  if (!query.pools || query.kind != results::RowKind::flow) return std::nullopt;
  return in_order({query.flows, query.dscps});
}

WantedPools pools_wanted_by(const config::History& history) {
  WantedPools whole;
  WantedPools wanted;
  const auto cut_at = [&](Second time, FlowPool pool) {
    pool.cut_hour = results::hour_of(time);
    if (pool.cut_hour != time) wanted[pool] = latest_slot;
  };
  std::map<std::string_view, FlowPool> latest;
  // Also of windows that have been removed, since a report that was made with one must stay provable.
  std::set<Second> ends_of_windows;
  for (size_t index = 0; index < history.size(); ++index) {
    if (!history[index].network) return {};
    for (const config::Maintenance& window : history[index].network->maintenance)
      ends_of_windows.insert({window.start, window.end});
    for (const auto& [name, pool] : pools_by_name(*history[index].network)) {
      whole[pool] = index + 1 < history.size() ? history[index + 1].since + pooled_after_removal : latest_slot;
      FlowPool& before = latest.try_emplace(name, pool).first->second;
      if (before == pool) continue;
      cut_at(history[index].since, std::exchange(before, pool));
      cut_at(history[index].since, pool);
    }
  }
  for (const Second time : ends_of_windows) {
    cut_at(time, {.is_of_paths = true});
    for (const auto& [pool, until] : whole) {
      if (time < until) cut_at(time, pool);
    }
  }
  wanted.merge(whole);
  return wanted;
}

PoolGaps pools_wanted_in(const WantedPools& wanted, SlotRange times, bool with_cut_hours) {
  PoolGaps pools;
  for (const auto& [pool, until] : wanted) {
    if (pool.cut_hour ? with_cut_hours && RangeSet(times).overlaps(pool.times()) : times.begin < until)
      pools.try_emplace(pool);
  }
  return pools;
}

}  // namespace sojourn::store
