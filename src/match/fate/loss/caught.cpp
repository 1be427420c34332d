#include "match/fate/loss/caught.h"

#include "match/input/hop_audit.h"

namespace sojourn::match {
namespace {

/// So many misses so close together catch a tap, whatever else goes missing.
constexpr size_t burst_of_misses = 4;
constexpr Time burst_length = 1'000'000;

/// The probes that should have seen a stranger leave, or none if it may have come by another way or in disguise.
NodeSet passed_by(const Loose& stranger, const Trails& hosts, const Ledger& ledger) {
  if (stranger.is_elsewhere) return 0;
  const Trail& flow = stranger.account->trail;
  for (const Trail* trail : {&flow, &hosts.of(*stranger.account)}) {
    if (trail->matched.size() <= trail->missing && trail->nodes != 0) return 0;
    if (trail->matched_before(stranger.at - ledger.delays().most) && trail->matched_after(stranger.at))
      return trail->nodes;
    // A busy flow that has ceased to match has moved.
    if (flow.matched.size() > more_than_strays) break;
  }
  return 0;
}

/// `misses` are in order.
std::vector<Blindness> in_bursts(std::span<const Blindness> misses) {
  std::vector<Blindness> caught;
  for (size_t end = burst_of_misses, taken = 0; end <= misses.size(); ++end) {
    if (misses[end - 1].begin - misses[end - burst_of_misses].begin > burst_length) continue;
    caught.insert(caught.end(), misses.begin() + std::max(taken, end - burst_of_misses), misses.begin() + end);
    taken = end;
  }
  return caught;
}

/// Packets that the near stage and a later one both saw, and the far stage did not.
void add_passers_by(const Window& window, std::vector<Blindness>& misses) {
  const Route& route = window.route;
  const Shedding shedding(*route.track, {window.to}, window.slots);
  const Time spread = copy_spacing + window.slack;
  const SlotRange sent_in{window.witness_slots().begin, window.slots.end};
  route.track->groups().for_each_irregular(
      sent_in, {sent_in.begin - window.slots.begin, spread}, [&](const Group& group) {
        if (!group.within(window.to, window.slots).empty()) return;
        const Sighting* sent = lone_sighting(group.within(window.from, window.slots), spread);
        if (sent == nullptr || !sent_in.contains(sent->slot) || !shedding.keeps(group, *sent)) return;
        for (Stage stage = window.to + 1; stage < stage_count; ++stage) {
          const Sighting* later = lone_sighting(
              group.within(stage, {std::max<Slot>(sent->slot - 1, window.slots.begin), window.slots.end}), spread);
          if (later == nullptr || !same_bytes(*sent, *later) || later->at() + spread + distrust >= window.end())
            continue;
          return misses.push_back({sent->at(), later->at(), Reason::tap_missed_packets, route.stages[window.to]});
        }
      });
}

}  // namespace

std::vector<Blindness> misses_in(const Window& window, const Stretch& stretch, const Ledger& ledger,
                                 double share_missing) {
  if (ledger.strangers().empty()) return {};
  const Trails hosts(ledger, by_host);
  const DelayRange delays = ledger.delays();
  const bool merges = largest_segment(stretch.track.blocks(stretch.from, stretch.slots)) >
                      largest_segment(stretch.track.blocks(stretch.to, stretch.slots));
  std::vector<Blindness> misses;  // Those that show nothing by themselves name no probe at first.
  size_t proven = 0;
  NodeSet of_hosts = 0;
  NodeSet of_flows = 0;  // A host's flows may pass several probes, so only a flow says which of them missed it.
  for (const Loose& stranger : ledger.strangers()) {
    if (stranger.hidden_by != nullptr) continue;
    const Reason reason = merges && stranger.account->is_tcp() ? Reason::offload : Reason::tap_missed_packets;
    const NodeSet nodes = passed_by(stranger, hosts, ledger);
    misses.push_back({stranger.at - delays.most, stranger.at - delays.least, reason, nodes});
    proven += nodes != 0 ? 1 : 0;
    of_hosts |= nodes;
    of_flows |= nodes & stranger.account->trail.nodes;
  }
  if (of_flows == 0 && (proven <= more_than_strays || 2 * proven < misses.size())) return {};
  const NodeSet guilty = of_flows != 0 ? of_flows : of_hosts;
  // A tap misses packets of quiet flows too, so the rest count unless they are too many to have the same cause.
  if (proven * like_numbers < misses.size()) std::erase_if(misses, [](auto& miss) { return miss.nodes == 0; });
  for (Blindness& miss : misses) miss.nodes = (miss.nodes & guilty) != 0 ? miss.nodes & guilty : guilty;

  // A few may be strays, slow packets from a blind spell, or the missing packets of their own direction in disguise.
  // But each one that sampling kept stands for many.
  const bool few = misses.size() <= (window.route.network->one_in > 1 ? 1 : more_than_strays);
  if (misses.size() <= more_than_strays)
    std::erase_if(misses, [&](auto& miss) { return ledger.was_blind(miss.end - window.loss_wait, miss.end); });
  if (misses.empty()) return {};
  const auto is_seen = [&](const Loose& packet) { return (hosts.of(*packet.account).nodes & guilty) != 0; };
  const auto meanwhile =
      between(ledger.missing(), misses.front().begin - burst_length / 2, misses.back().end + burst_length / 2);
  const bool stand_out = !few || std::ssize(misses) > std::ranges::count_if(meanwhile, is_seen);
  const auto could_hide = static_cast<double>(misses.size() * like_numbers * (few ? 1 : 2 * like_numbers));
  return stand_out && could_hide >= share_missing * static_cast<double>(ledger.matched()) ? misses : in_bursts(misses);
}

std::vector<Blindness> misses_within_site(Window& window) {
  const Route& route = window.route;
  const Stage sibling = window.to ^ 1;
  window.require(sibling);
  for (Stage stage = window.to + 1; stage < stage_count; ++stage) window.require(stage);
  if (window.lacking() != 0) return {};
  std::vector<Blindness> misses = audit_hops(window, window.to, sibling);
  if (std::any_of(route.stages.begin() + window.to + 1, route.stages.end(), std::identity()) &&
      window.run_alike(route.stages[window.from] | route.stages[window.to], window.slots))
    add_passers_by(window, misses);
  return misses;
}

}  // namespace sojourn::match
