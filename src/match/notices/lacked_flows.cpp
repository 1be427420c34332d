#include "match/notices/lacked_flows.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/caught.h"
#include "match/fate/loss/caught_edits.h"

namespace sojourn::match {
namespace {

constexpr size_t most_traits_told = 8;
/// Flows that share nothing may be strays, unless they carry one packet in so many.
constexpr size_t telling_one_in = 16;

/// The strangers that only a tunnel or a gap in the first stage's view accounts for.
std::vector<const Unmatched*> unseen_packets(const Stretch& stretch, const PacketBalance& balance) {
  std::vector<const Unmatched*> strangers = unexplained_strangers(stretch, balance);
  // Routers send ICMP from anywhere, and a tunnel may begin anywhere.
  std::erase_if(strangers, [merging = Merging(stretch)](const Unmatched* one) {
    return merging.may_hold(*one) || one->is_repeat || one->account->is_icmp() || one->account->is_tunnel ||
           one->account->trail.matched_after(one->at);
  });
  // A proxy between the stages makes as many packets go missing, in flows that never cross.
  const size_t swallowed = std::ranges::count_if(balance.missing(), [&](const Unmatched& one) {
    return !one.account->trail.matched_after(one.at) && !strangers.empty() && one.at < strangers.back()->at;
  });
  if (strangers.size() <= more_than_strays + like_numbers * swallowed ||
      std::ranges::any_of(strangers, &Unmatched::is_traced))
    strangers.clear();
  return strangers;
}

/// The strangers that had a trait while the tap saw nothing of it.
struct Lack {
  size_t strangers = 0;
  Address sender{};
  /// Their senders are in several subnets, or behind the tap. A router before it, or a subnet that has moved, says
  /// nothing of the tap's ports and protocols.
  bool is_general = false;
};

/// The commonest first.
std::vector<batch::Trait> lacked_traits(std::span<const Unmatched* const> strangers, const PacketBalance& balance,
                                        const SeenTraits& seen, Audience audience) {
  boost::unordered_flat_map<batch::Trait, Lack> lacks;
  for (const Unmatched* one : strangers) {
    if (!one->account->has_addresses) continue;
    const FlowKey& flow = one->account->flow;
    const Time left = one->at - balance.median_delay();
    const bool is_behind = seen.around(batch::subnet_trait(flow.src), left, left);
    for (const batch::Trait trait : batch::traits_of(flow)) {
      if (seen.around(trait, left + usual_longest_delay, left - usual_longest_delay)) continue;
      // A subnet that has moved leaves strangers too, and those say nothing of whom they go to.
      if (!is_behind && (trait == batch::host_trait(flow.dst) || trait == batch::subnet_trait(flow.dst))) continue;
      Lack& lack = lacks.try_emplace(trait, 0, flow.src).first->second;
      ++lack.strangers;
      const batch::Trait subnet = batch::subnet_trait(flow.src);
      lack.is_general |=
          is_behind || (trait == subnet ? lack.sender != flow.src : batch::subnet_trait(lack.sender) != subnet);
    }
  }
  std::vector<batch::Trait> traits;
  for (const auto& [trait, lack] : lacks) {
    if (lack.strangers > 1 && (lack.is_general || audience == Audience::this_lane)) traits.push_back(trait);
  }
  std::ranges::sort(traits, std::greater(), [&](batch::Trait one) { return std::pair(lacks.at(one).strangers, one); });
  if (audience == Audience::other_lanes) traits.resize(std::min(traits.size(), most_traits_told));
  return traits;
}

/// Nearly each is in a flow of its own.
bool may_be_a_scan(std::span<const Unmatched* const> strangers) {
  boost::unordered_flat_set<const Account*> flows;
  for (const Unmatched* one : strangers) flows.insert(one->account);
  return telling_one_in * (strangers.size() - flows.size()) < strangers.size();
}

/// Whether a good share of the packets are of flows that the tap lacks, from subnets that are behind it.
bool lacks_any_flow(std::span<const Unmatched* const> strangers, const PacketBalance& balance, const SeenTraits& seen) {
  boost::unordered_flat_set<const Account*> flows;
  size_t named = 0;
  size_t from_behind = 0;
  for (const Unmatched* one : strangers) {
    if (!one->account->has_addresses) continue;
    ++named;
    const Time left = one->at - balance.median_delay();
    if (!seen.around(batch::subnet_trait(one->account->flow.src), left, left)) continue;
    ++from_behind;
    flows.insert(one->account);
  }
  // Witnesses name no subnet, and are taken to be like the samples.
  return flows.size() > 1 && telling_one_in * strangers.size() * from_behind > balance.matched() * named;
}

}  // namespace

SeenTraits::SeenTraits(const Window& window, Stage stage) {
  for (const Track* track : {window.route.track, window.route.reverse}) {
    const Stage own = window.stage_of(*track, stage);
    boost::unordered_flat_map<FlowId, Span> flows;
    for (const Block& block : track->blocks(own, window.slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        const Time at = group.within(own, {block.slot, block.slot + 1}).front().at();
        flows[group.flow].include({at, at});
      });
    }
    for (const auto& [flow, span] : flows) {
      for (const batch::Trait trait : batch::traits_of(track->flow(flow))) seen_[trait].include(span);
    }
  }
}

bool SeenTraits::around(batch::Trait trait, Time from, Time to) const {
  const auto found = seen_.find(trait);
  return found != seen_.end() && found->second.first < from && found->second.last > to;
}

std::vector<TapDoubt> lacked_flows(const Window& window, const Stretch& stretch, const PacketBalance& balance,
                                   Audience audience) {
  const std::vector<const Unmatched*> strangers = unseen_packets(stretch, balance);
  if (strangers.empty()) return {};
  const Stage stage = window.stage_of(stretch.track, stretch.from);
  const SeenTraits seen(window, stage);
  using enum batch::Notice::Kind;
  const auto kind =
      may_be_a_scan(strangers) || may_have_passed_outside(window, stage, strangers) ? seems_to_lack_flows : lacks_flows;
  std::vector<TapDoubt> doubts;
  if (lacks_any_flow(strangers, balance, seen)) doubts.push_back({kind});
  for (const batch::Trait trait : lacked_traits(strangers, balance, seen, audience)) doubts.push_back({kind, trait});
  return doubts;
}

}  // namespace sojourn::match
