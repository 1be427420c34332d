#include "emulator/demand.h"

#include <algorithm>
#include <numeric>

#include "emulator/chance.h"
#include "emulator/emulation.h"

namespace sojourn::emulator {
namespace {

/// No other draw from the run's seed uses this number.
constexpr uint8_t weight_draw = 2;

/// Lanes get heavy-tailed weights, which are then balanced until every site sends and receives about the same, as if
/// all filled their taps.
std::vector<std::vector<double>> mesh_weights(const Scenario& scenario, uint64_t seed) {
  const size_t count = scenario.sites.count;
  std::vector weights(count, std::vector<double>(count));
  for (size_t a = 0; a < count; ++a) {
    for (size_t b = 0; b < a; ++b) {
      if (count - 1 > scenario.sites.peers && std::min(a - b, count - a + b) > scenario.sites.peers / 2) continue;
      weights[a][b] = weights[b][a] = std::pow(Chance(key_of(seed, weight_draw, a, b)).between(0.002, 1), -1.0);
    }
  }
  for (int round = 0; round < 30; ++round) {
    std::vector<double> sums;
    sums.reserve(count);
    for (const auto& row : weights) sums.push_back(std::reduce(row.begin(), row.end()));
    for (size_t a = 0; a < count; ++a) {
      for (size_t b = 0; b < count; ++b) weights[a][b] /= std::sqrt(sums[a] * sums[b]);
    }
  }
  if (const double hot = scenario.traffic.hot_lane_share; hot > 0) {
    const double others = static_cast<double>(count) - 2 * weights[0][1];
    for (auto& row : weights) {
      for (double& weight : row) weight *= (1 - hot) * static_cast<double>(count) / std::max(others, 1e-9);
    }
    weights[0][1] = weights[1][0] = hot * static_cast<double>(count) / 2;
  }
  return weights;
}

/// The network file owes a group to each receiver, even one that has no other traffic with its source.
void reach_all_receivers(const StreamRule& stream, Demand& demand) {
  for (size_t src = 0; src < demand.size(); ++src) {
    if (!name_matches(stream.src, site_name(src))) continue;
    for (size_t dst = 0; dst < demand.size(); ++dst) {
      if (dst == src || !name_matches(stream.dst, site_name(dst))) continue;
      demand[src].try_emplace(dst, 0);
      demand[dst].try_emplace(src, 0);
    }
  }
}

}  // namespace

Demand draw_demand(const Scenario& scenario, uint64_t seed) {
  const size_t hubs = scenario.sites.count;
  Demand demand(scenario.site_count());
  const auto mesh = mesh_weights(scenario, seed);
  for (size_t src = 0; src < hubs; ++src) {
    for (size_t dst = 0; dst < hubs; ++dst) {
      if (mesh[src][dst] != 0) demand[src][dst] = mesh[src][dst];
    }
  }
  // The hubs take turns at being a spoke's first. Its second gets half as much, its third a third, and so on.
  for (size_t spoke = hubs; spoke < demand.size(); ++spoke) {
    const Spokes& kind = *scenario.spokes_of(spoke);
    std::vector<double> shares(std::min<size_t>(kind.hubs, hubs));
    std::ranges::generate(shares, [rank = 0]() mutable { return 1.0 / ++rank; });
    const double all = std::reduce(shares.begin(), shares.end());
    for (size_t rank = 0; rank < shares.size(); ++rank) {
      const size_t hub = (spoke + rank) % hubs;
      demand[spoke][hub] = demand[hub][spoke] = kind.weight * shares[rank] / all;
    }
  }
  for (const StreamRule& stream : scenario.stream) {
    if (stream.group != 0) reach_all_receivers(stream, demand);
  }
  return demand;
}

}  // namespace sojourn::emulator
