#include "match/fate/loss/partial_edits.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

namespace sojourn::match {
namespace {

/// Where so many strangers are expected, none comes under once in 2,000 times.
constexpr double expected_to_show = 8;

/// An edited packet may take this much more or less time than any that matched.
constexpr Time time_to_edit = 1000;

/// What a gateway picks its flows by. A key of zero is none.
struct Policy {
  Trails::Key key;
  size_t
      chance_surplus;  // Of missing packets. A narrow set has little real loss, and may have few strangers by chance.
};

constexpr std::array<Policy, 5> policies{{
    {[](const Account& flow) { return uint64_t{flow.server} + 1; }, 2 * more_than_strays},
    {by_destination_port, more_than_strays},
    {by_source_port, more_than_strays},
    {by_host, more_than_strays},
    {[](const Account& flow) { return uint64_t{flow.flow.proto}; }, 0},
}};

struct Candidate : PartialEdit {
  size_t in_crossing_flows = 0;  // Of the strangers.
  size_t matched = 0;
  size_t matched_with_others = 0;  // In flows with several matches.

  [[nodiscard]] double share_edited() const {
    return static_cast<double>(strangers.size()) / static_cast<double>(strangers.size() + matched);
  }

  /// `odds` are those of a packet going missing in other flows.
  [[nodiscard]] bool is_plausible(size_t chance_surplus, double odds) const {
    // A few strangers may be late packets, which say nothing of ordinary loss.
    if (strangers.size() < more_than_strays && suspects.size() > 2 * strangers.size() &&
        !is_beyond_chance(suspects.size(), 2 * odds * static_cast<double>(matched), 0.1))
      return false;
    // An edited packet would have a match in its flow as often as a matched one has another.
    const double expected =
        static_cast<double>(strangers.size() * matched_with_others) / static_cast<double>(matched + 1);
    return (in_crossing_flows > 0 || strangers.size() >= more_than_strays) &&
           expected < static_cast<double>(like_numbers * in_crossing_flows) + expected_to_show &&
           suspects.size() <= like_numbers * strangers.size() + chance_surplus &&
           strangers.size() <= 2 * suspects.size() + long_run;
  }
};

/// Those for which a packet of their flow left at the usual time, or `earlier` than that, and is missing.
std::vector<bool> paired(const Ledger& ledger, std::span<const Loose* const> strangers, DelayRange due, Time earlier) {
  boost::unordered_flat_map<const Account*, std::deque<Time>> missing;
  for (const Loose& one : ledger.missing()) {
    if (!one.account->trail.matched.empty()) missing[one.account].push_back(one.at + earlier);
  }
  std::vector<bool> is_paired;
  for (const Loose* one : strangers) {
    const auto flow = missing.find(one->account);
    while (flow != missing.end() && !flow->second.empty() && flow->second.front() < one->at - due.most)
      flow->second.pop_front();
    is_paired.push_back(flow != missing.end() && !flow->second.empty() && flow->second.front() <= one->at - due.least);
    if (is_paired.back()) flow->second.pop_front();
  }
  return is_paired;
}

bool pair_off(const Ledger& ledger, std::span<const Loose* const> strangers) {
  const Time blur = time_to_edit + (ledger.has_witnesses() ? batch::witness_step_us : 0);
  // One twin that is taken for another would stretch the range to the loss wait.
  const DelayRange due{std::max(ledger.delays().least, ledger.median_delay() - copy_spacing) - blur,
                       std::min(ledger.delays().most, ledger.median_delay() + copy_spacing) + blur};
  const auto pairs = [&](Time earlier) { return std::ranges::count(paired(ledger, strangers, due, earlier), true); };
  // The last ones' packets are not yet listed as missing.
  const auto listed =
      std::ranges::count_if(strangers, [&](const Loose* one) { return one->at - due.least < ledger.missing_until(); });
  const auto found = pairs(0);
  return 10 * found >= 9 * listed && found > 2 * pairs(2 * (due.most - due.least));
}

/// Whether the sets of flows that have strangers also lose as many packets, and far more often than the others.
bool keep_to_lossy_flows(const Ledger& ledger, std::span<const Loose* const> strangers, Trails::Key key) {
  boost::unordered_flat_set<uint64_t> keys;
  for (const Loose* one : strangers) keys.insert(key(*one->account));
  std::array<double, 2> missing{};  // Of the others, and of those.
  std::array<double, 2> matched{};
  for (const Account& flow : ledger.accounts()) {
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

std::vector<const Loose*> without_edited(const Ledger& ledger, std::vector<const Loose*> strangers) {
  const auto is_in_crossing_flow = [](const Loose* one) { return !one->account->trail.matched.empty(); };
  std::vector<const Loose*> in_crossing_flows;
  std::ranges::copy_if(strangers, std::back_inserter(in_crossing_flows), is_in_crossing_flow);
  if (in_crossing_flows.empty() || ledger.missing().empty()) return strangers;
  const auto shows_them = [&](const Policy& policy) {
    return keep_to_lossy_flows(ledger, in_crossing_flows, policy.key);
  };
  if (ledger.lists_all() ? pair_off(ledger, in_crossing_flows) : std::ranges::any_of(policies, shows_them))
    std::erase_if(strangers, is_in_crossing_flow);
  return strangers;
}

std::vector<PartialEdit> find_partial_edits(const Ledger& ledger, std::span<const Loose* const> strangers,
                                            std::span<const Suspect> suspects) {
  // An edit keeps the addresses, so a sender that the near stage never saw is a NAT or a tunnel.
  const Trails hosts(ledger, by_host);
  std::vector<bool> is_spent(strangers.size());
  boost::unordered_flat_set<const Account*> edited_flows;
  for (size_t index = 0; const Loose* one : strangers) {
    const Account& flow = *one->account;
    const bool is_known = !flow.has_addresses || hosts.of(flow).missing + hosts.of(flow).matched.size() > 0;
    is_spent[index++] = !is_known || one->is_repeat || one->hidden_by != nullptr || flow.is_tunnel || flow.is_icmp();
    edited_flows.insert(&flow);
  }
  const size_t missing = std::ranges::count(suspects, false, &Suspect::in_outage);
  // A first tap that leaks leaves strangers in flows that cross too, but no packets go missing for them.
  const auto is_in_crossing_flow = [](const Loose* one) { return !one->account->trail.matched.empty(); };
  if (std::cmp_greater(std::ranges::count_if(strangers, is_in_crossing_flow),
                       missing + 4 * static_cast<size_t>(std::sqrt(2 * missing)) + more_than_strays))
    return {};
  std::vector<bool> is_taken(suspects.size());
  std::vector<PartialEdit> edits;
  for (const auto [key, chance_surplus] : policies) {
    boost::unordered_flat_map<uint64_t, Candidate> candidates;
    for (size_t index = 0; index < strangers.size(); ++index) {
      const Account& flow = *strangers[index]->account;
      if (is_spent[index] || key(flow) == 0) continue;
      Candidate& candidate = candidates[key(flow)];
      candidate.strangers.push_back(index);
      candidate.in_crossing_flows += flow.trail.matched.empty() ? 0 : 1;
    }
    if (candidates.empty()) continue;
    for (size_t index = 0; index < suspects.size(); ++index) {
      const auto found = candidates.find(key(*suspects[index].account));
      if (found != candidates.end() && !is_taken[index] && !suspects[index].in_outage)
        found->second.suspects.push_back(index);
    }
    for (const Account& flow : ledger.accounts()) {
      const auto found = candidates.find(key(flow));
      if (found == candidates.end()) continue;
      const size_t matched = flow.trail.matched.size();
      found->second.matched += matched;
      found->second.matched_with_others += matched > 1 ? matched : 0;
    }
    for (auto& [name, candidate] : candidates) {
      const double odds = static_cast<double>(missing - candidate.suspects.size() + 1) /
                          static_cast<double>(ledger.matched() - candidate.matched + 1);
      if (candidate.suspects.empty() || !candidate.is_plausible(chance_surplus, odds)) continue;
      // Beside sets with few strangers there are others with none, which only a wider set covers.
      if (candidate.strangers.size() >= long_run / 2) {
        for (const size_t index : candidate.strangers) is_spent[index] = true;
        for (const size_t index : candidate.suspects) is_taken[index] = true;
      }
      // A busy flow with no stranger speaks for itself.
      std::erase_if(candidate.suspects, [&, share = candidate.share_edited()](size_t index) {
        const Account* flow = suspects[index].account;
        return share * static_cast<double>(flow->trail.matched.size()) >= expected_to_show &&
               !edited_flows.contains(flow);
      });
      edits.push_back(std::move(candidate));
    }
  }
  return edits;
}

}  // namespace sojourn::match
