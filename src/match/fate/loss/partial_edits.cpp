#include "match/fate/loss/partial_edits.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace sojourn::match {
namespace {

/// Where so many strangers are expected, none comes under once in 2,000 times.
constexpr double expected_to_show = 8;

/// What a gateway picks its flows by. A key of zero is none.
struct Policy {
  Trails::Key key;
  size_t
      chance_surplus;  // Of missing packets. A narrow set has little real loss, and may have few strangers by chance.
};

uint64_t service(const Account& flow, uint16_t port) { return port == 0 ? 0 : uint64_t{port} << 8 | flow.flow.proto; }

constexpr std::array<Policy, 5> policies{{
    {[](const Account& flow) { return uint64_t{flow.server} + 1; }, 2 * more_than_strays},
    {[](const Account& flow) { return service(flow, flow.flow.dst_port); }, more_than_strays},
    {[](const Account& flow) { return service(flow, flow.flow.src_port); }, more_than_strays},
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

  [[nodiscard]] bool is_plausible(size_t chance_surplus) const {
    // An edited packet would have a match in its flow as often as a matched one has another.
    const double expected =
        static_cast<double>(strangers.size() * matched_with_others) / static_cast<double>(matched + 1);
    return (in_crossing_flows > 0 || strangers.size() >= more_than_strays) &&
           expected < static_cast<double>(like_numbers * in_crossing_flows) + expected_to_show &&
           suspects.size() <= like_numbers * strangers.size() + chance_surplus &&
           strangers.size() <= 2 * suspects.size() + long_run;
  }
};

}  // namespace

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
      if (candidate.suspects.empty() || !candidate.is_plausible(chance_surplus)) continue;
      for (const size_t index : candidate.strangers) is_spent[index] = true;
      for (const size_t index : candidate.suspects) is_taken[index] = true;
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
