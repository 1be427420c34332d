#include "match/fate/loss/caught_edits.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// An edited packet may take this much more or less time than any that matched.
constexpr Time time_to_edit = 1000;

/// What a gateway picks its flows by.
constexpr std::array<Trails::Key, 5> caught_policies{
    [](const Account& one) { return uint64_t{one.server}; },
    [](const Account& one) { return uint64_t{one.flow.dst_port} << 8 | one.flow.proto; },
    [](const Account& one) { return uint64_t{one.flow.src_port} << 8 | one.flow.proto; },
    [](const Account& one) { return one.host(); },
    [](const Account& one) { return uint64_t{one.flow.proto}; },
};

/// Those for which a packet of their flow left at the usual time, or `earlier` than that, and is missing.
std::vector<bool> paired(const PacketBalance& balance, std::span<const Unmatched* const> strangers, DelayRange due,
                         Time earlier) {
  boost::unordered_flat_map<const Account*, std::deque<Time>> missing;
  for (const Unmatched& one : balance.missing()) {
    if (!one.account->trail.matched.empty()) missing[one.account].push_back(one.at + earlier);
  }
  std::vector<bool> is_paired;
  for (const Unmatched* one : strangers) {
    const auto flow = missing.find(one->account);
    while (flow != missing.end() && !flow->second.empty() && flow->second.front() < one->at - due.most)
      flow->second.pop_front();
    is_paired.push_back(flow != missing.end() && !flow->second.empty() && flow->second.front() <= one->at - due.least);
    if (is_paired.back()) flow->second.pop_front();
  }
  return is_paired;
}

bool pair_off(const PacketBalance& balance, std::span<const Unmatched* const> strangers) {
  const Time blur = time_to_edit + (balance.has_witnesses() ? batch::witness_step_us : 0);
  // One twin that is taken for another would stretch the range to the loss wait.
  const DelayRange due{std::max(balance.delays().least, balance.median_delay() - copy_spacing) - blur,
                       std::min(balance.delays().most, balance.median_delay() + copy_spacing) + blur};
  const auto pairs = [&](Time earlier) { return std::ranges::count(paired(balance, strangers, due, earlier), true); };
  // The last ones' packets are not yet listed as missing.
  const auto listed = std::ranges::count_if(
      strangers, [&](const Unmatched* one) { return one->at - due.least < balance.missing_until(); });
  const auto found = pairs(0);
  return 10 * found >= 9 * listed && found > 2 * pairs(2 * (due.most - due.least));
}

/// Whether the sets of flows that have strangers also lose as many packets, and far more often than the others.
bool keep_to_lossy_flows(const PacketBalance& balance, std::span<const Unmatched* const> strangers, Trails::Key key) {
  boost::unordered_flat_set<uint64_t> keys;
  for (const Unmatched* one : strangers) keys.insert(key(*one->account));
  std::array<double, 2> missing{};  // Of the others, and of those.
  std::array<double, 2> matched{};
  for (const Account& flow : balance.accounts()) {
    if (flow.trail.matched.empty()) continue;
    const size_t has_strangers = keys.contains(key(flow)) ? 1 : 0;
    missing[has_strangers] += static_cast<double>(flow.trail.missing);
    matched[has_strangers] += static_cast<double>(flow.trail.matched.size());
  }
  // The others may be a few pings, which ordinary loss has spared by chance.
  const double expected = (missing[0] + 1 + 2 * std::sqrt(missing[0] + 1)) / (matched[0] + 1) * matched[1];
  return is_beyond_chance(static_cast<size_t>(missing[1]), 2 * expected, 1e-2) &&
         static_cast<double>(strangers.size()) <= missing[1] + 4 * std::sqrt(2 * missing[1]);
}

}  // namespace

std::vector<const Unmatched*> unedited_strangers(const PacketBalance& balance,
                                                 std::vector<const Unmatched*> strangers) {
  const auto is_in_crossing_flow = [](const Unmatched* one) { return !one->account->trail.matched.empty(); };
  std::vector<const Unmatched*> in_crossing_flows;
  std::ranges::copy_if(strangers, std::back_inserter(in_crossing_flows), is_in_crossing_flow);
  if (in_crossing_flows.empty() || balance.missing().empty()) return strangers;
  const auto shows_them = [&](Trails::Key policy) { return keep_to_lossy_flows(balance, in_crossing_flows, policy); };
  if (balance.lists_all() ? pair_off(balance, in_crossing_flows) : std::ranges::any_of(caught_policies, shows_them))
    std::erase_if(strangers, is_in_crossing_flow);
  return strangers;
}

bool may_have_passed_outside(const Window& window, Stage stage, std::span<const Unmatched* const> strangers) {
  if (strangers.empty()) return false;
  if (std::ranges::any_of(strangers, &Unmatched::is_traced)) return true;
  const SlotRange slots{std::max(slot_holding(strangers.front()->at - usual_longest_delay), window.slots.begin),
                        std::min(slot_holding(strangers.back()->at) + 1, window.slots.end)};
  uint64_t frames = 0;
  for_each_node(window.route.stages[stage], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(slots)) {
      for (const batch::Tunnel& tunnel : held.header->tunnels) frames += tunnel.frames;
    }
  });
  const size_t samples = std::ranges::count(strangers, false, &Unmatched::is_extra);
  return 2 * frames > std::max(samples * window.route.network->one_in, strangers.size());
}

}  // namespace sojourn::match
