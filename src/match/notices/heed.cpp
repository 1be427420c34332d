#include "match/notices/heed.h"

#include <cmath>
#include <ranges>
#include <set>

#include "batch/uncleared.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/suspects.h"
#include "match/notices/disputes.h"
#include "match/notices/lacked_flows.h"
#include "match/notices/late_scouts.h"
#include "match/notices/new_notices.h"
#include "match/notices/sites_at_odds.h"
#include "match/notices/unchecked.h"

namespace sojourn::match {
namespace {

using Kind = batch::Notice::Kind;

/// A tap that misses one packet in so many, or more, vouches for nothing. A smaller leak leaves an outage standing.
constexpr uint8_t blinding_one_in_log2 = 6;

bool is_missing(const Packet& packet) { return packet.fate == Fate::missing || packet.fate == Fate::late; }

bool is_of_misses(const TapDoubt& doubt) { return doubt.kind == Kind::misses || doubt.kind == Kind::seems_to_miss; }

bool is_of_unknown_lead(const TapDoubt& doubt) {
  return doubt.kind == Kind::wrong_source && std::abs(Contradiction::in(doubt).lead) == unknown_lead;
}

bool is_of_earlier_unknown_lead(const TapDoubt& doubt) {
  return doubt.kind == Kind::wrong_source && Contradiction::in(doubt).lead == earlier_unknown_lead;
}

/// The verdict waits for the reviews of the `awaited` probes alone.
TapDoubts doubts_about(Window& window, NodeSet nodes, NodeSet awaited = ~NodeSet{0}) {
  TapDoubts doubts;
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      for (const batch::Notice& notice : held.header->notices) {
        if (seconds_of(notice).contains(window.second) && !is_of_late_scouts(notice))
          doubts[doubt_of(notice)] |= only(node);
      }
    }
    if (window.route.open_review != OpenReview::none && !(awaited.contains(node) && was_out_of_touch(window, node)))
      return;
    for (const TapDoubt& doubt : window.require_review(node)) doubts[doubt] |= only(node);
  });
  return doubts;
}

/// Waits for the reviews of the probes that were told of late scouts, and adds what those found.
TapDoubts with_late_finds(Window& window, NodeSet nodes, TapDoubts doubts) {
  const auto concerns_it = [&](const batch::Notice& notice) {
    return is_of_late_scouts(notice) && seconds_of(notice).contains(window.second);
  };
  const auto was_told = [&](const Held& held) { return std::ranges::any_of(held.header->notices, concerns_it); };
  for_each_node(nodes, [&](Node node) {
    if (std::ranges::none_of(window.route.taps[node].holdings->batches(window.slots), was_told)) return;
    for (const TapDoubt& doubt : window.require_review(node)) doubts[doubt] |= only(node);
  });
  return doubts;
}

TapDoubts doubts_about_taps(Window& window, Stage stage) {
  const NodeSet nodes = window.route.stages[stage];
  return with_late_finds(window, nodes, doubts_about(window, nodes));
}

/// Whether the probe has none of the lane's packets, which go by its partners.
bool stands_by(const Window& window, Stage stage, Node node) {
  const std::span blocks = window.route.track->blocks(stage, window.slots);
  return records_in(blocks) >= long_run &&
         std::ranges::none_of(blocks, [&](const Block& block) { return block.node == node && !block.groups.empty(); });
}

/// Drops the probations that have ended, and those that no packet of the lane could end.
void drop_idle_probations(const Window& window, Stage stage, TapDoubts& doubts) {
  NodeSet cleared = 0;
  for (const auto& [doubt, nodes] : doubts) cleared |= batch::is_a_clearance(doubt) ? nodes : 0;
  for (auto& [doubt, nodes] : doubts) {
    if (!batch::is_of_an_uncleared_tap(doubt)) continue;
    for_each_node(nodes, [&](Node node) { cleared |= stands_by(window, stage, node) ? only(node) : 0; });
    nodes &= ~cleared;
  }
  std::erase_if(doubts, [](const auto& entry) { return entry.second == 0 || batch::is_a_clearance(entry.first); });
}

/// Ordinary loss takes the last packets of flows no more often than the others.
bool loss_takes_whole_flows(const PacketBalance& balance) {
  const size_t flows =
      std::ranges::count_if(balance.accounts(), [](const Account& one) { return !one.trail.matched.empty(); });
  const size_t followed = std::ranges::count_if(
      balance.missing(), [](const Unmatched& one) { return one.account->trail.matched_after(one.at); });
  const double odds = static_cast<double>(followed + 1) / static_cast<double>(balance.matched() - flows + 2);
  return singles_out_flows(balance.missing().size() - followed, flows, odds);
}

/// Says of each missing packet whether a doubt concerns it.
class Hearing {
 public:
  Hearing(const Window& window, PacketBalance& balance, TapDoubts doubts)
      : window_(window),
        balance_(balance),
        doubts_(std::move(doubts)),
        takes_whole_flows_(loss_takes_whole_flows(balance)) {
    const double share_missing = balance.share_missing(like_numbers);
    const bool is_outage = is_in_an_outage(window, balance);
    for (const auto& [doubt, nodes] : doubts_) {
      // A tap that once missed some packets would still see others.
      if (!is_of_misses(doubt) || (batch::is_of_an_uncleared_tap(doubt) && is_outage)) continue;
      if (doubt.one_in_log2 <= blinding_one_in_log2 || std::ldexp(like_numbers, -doubt.one_in_log2) >= share_missing)
        (doubt.kind == Kind::misses ? caught_ : suspected_) |= nodes;
    }
    if (doubts_.rbegin()->first.kind == Kind::host_elsewhere) follow_named_hosts();
  }

  /// A host that gets packets under other addresses may not have moved. Their sender may have, to the third site.
  void note_disguised(std::span<const Packet> packets) {
    if (crossings_.empty()) return;
    for (const Packet& packet : packets) {
      if (packet.fate == Fate::unknown && packet.reason == Reason::packets_rewritten)
        reached_in_disguise_.insert(window_.route.track->flow(packet.group->flow).dst);
    }
  }

  void decide(Packet& packet) {
    const FlowKey& flow = window_.route.track->flow(packet.group->flow);
    const Time sent = packet.sent->at();
    if (is_elsewhere(flow.dst, sent)) {
      // If an outage was just beginning, the third site may only have forwarded the host's packets until then.
      const bool is_unsure = reached_in_disguise_.contains(flow.dst) || is_in_outage(sent, window_.end()) ||
                             gets_strangers_after(flow.dst, sent);
      return packet.mark_unknown(is_unsure ? Reason::inconclusive : Reason::address_moved,
                                 window_.route.stages[window_.to]);
    }
    if (caught_ != 0) return packet.mark_unknown(Reason::tap_missed_packets, caught_);
    const NodeSet doubted = suspected_ | lacking_its_flow(packet);
    if (doubted != 0) packet.mark_unknown(Reason::inconclusive, doubted);
  }

 private:
  /// When the first and the last of some packets that crossed had left.
  struct Crossings {
    Time first = INT64_MAX;
    Time last = INT64_MIN;

    void include(const Trail& trail) {
      *this = {std::min(first, trail.matched.front()), std::max(last, trail.matched.back())};
    }
    [[nodiscard]] bool around(Time from, Time to) const { return first < from && last > to; }
  };

  [[nodiscard]] NodeSet about(Kind kind, batch::Trait trait) const {
    const auto found = doubts_.find({kind, trait});
    return found != doubts_.end() ? found->second : 0;
  }

  [[nodiscard]] NodeSet lacking_flows(batch::Trait trait) const {
    return about(Kind::lacks_flows, trait) | (takes_whole_flows_ ? about(Kind::seems_to_lack_flows, trait) : 0);
  }

  [[nodiscard]] NodeSet lacking_a_trait_of(const FlowKey& flow, Time sent) {
    NodeSet nodes = 0;
    for (const batch::Trait trait : batch::traits_of(flow)) {
      const NodeSet lacking = lacking_flows(trait);
      if (lacking == 0) continue;
      if (!seen_) seen_.emplace(window_, window_.to);
      if (!seen_->around(trait, sent - window_.slack, sent + usual_longest_delay + window_.slack)) nodes |= lacking;
    }
    return nodes;
  }

  [[nodiscard]] NodeSet lacking_its_flow(const Packet& packet) {
    const Trail& trail = balance_.account_of(packet.group->flow).trail;
    const Time sent = packet.sent->at();
    if (trail.matched_before(sent) && trail.matched_after(sent)) return 0;
    return lacking_a_trait_of(window_.route.track->flow(packet.group->flow), sent) | lacking_flows(0);
  }

  /// The trait under which a third site has named packets to this host, or 0.
  [[nodiscard]] batch::Trait name_of(const Address& host) const {
    const Route& route = window_.route;
    const batch::Bound bound = batch::bound_from(route.taps[first_of(route.stages[window_.from])].probe->site, host);
    for (const batch::Trait trait : {bound.for_host, bound.for_subnet}) {
      if (about(Kind::host_elsewhere, trait) != 0) return trait;
    }
    return 0;
  }

  void follow_named_hosts() {
    const auto is_unnamed = [&](const Account& one) { return one.has_addresses && name_of(one.flow.dst) == 0; };
    for (const Account& account : balance_.accounts()) {
      if (account.has_addresses && !account.trail.matched.empty())
        crossings_[name_of(account.flow.dst)].include(account.trail);
      if (is_unnamed(account)) std::ranges::copy(account.trail.matched, std::back_inserter(others_matched_));
    }
    std::ranges::sort(others_matched_);
    std::ranges::copy_if(balance_.missing(), std::back_inserter(others_missing_),
                         [&](const Unmatched& one) { return is_unnamed(*one.account); });
    // If named packets arrive all along, the third site only forwards them. If they arrive as strangers, it is their
    // sender that has moved there.
    are_delivered_ = std::ranges::any_of(balance_.strangers(), [&](const Unmatched& one) {
      return one.account->has_addresses && one.hidden_by == nullptr && name_of(one.account->flow.dst) != 0;
    });
    are_delivered_ |= std::ranges::any_of(crossings_, [&](const auto& named) {
      return named.first != 0 && named.second.around(window_.begin() + slot_time * 2, window_.end() - slot_time * 3);
    });
  }

  /// Whether nothing for the other hosts crosses, or a run of their packets went missing just then, and by `until`.
  [[nodiscard]] bool is_in_outage(Time sent, Time until) const {
    const auto next = std::ranges::upper_bound(others_matched_, sent);
    const Time from = next != others_matched_.begin() ? next[-1] : window_.begin();
    const Time to = next != others_matched_.end() ? *next : window_.end();
    return others_matched_.empty() || between(others_missing_, from, std::min(to, until)).size() > more_than_strays;
  }

  /// Whether packets that left later still reach it here. If the near stage was blind, they do not show that their
  /// sender has moved, but they still speak against a move of the host.
  [[nodiscard]] bool gets_strangers_after(const Address& host, Time sent) const {
    const auto is_for_it = [&](const Unmatched& one) {
      return one.account->has_addresses && one.account->flow.dst == host;
    };
    const Time since = sent + usual_longest_delay + window_.slack;
    return std::ranges::any_of(between(balance_.strangers(), since, INT64_MAX), is_for_it);
  }

  /// A third site sees its packets, and it gets none here while other hosts get theirs. An outage takes only
  /// the packets that left once it showed, since one that left a moment sooner has reached the third site.
  [[nodiscard]] bool is_elsewhere(const Address& host, Time sent) {
    const batch::Trait name = crossings_.empty() || are_delivered_ ? 0 : name_of(host);
    return name != 0 && !crossings_[name].around(sent - copy_spacing, sent + copy_spacing) && !is_in_outage(sent, sent);
  }

  const Window& window_;
  PacketBalance& balance_;
  TapDoubts doubts_;
  bool takes_whole_flows_;
  NodeSet caught_ = 0;
  NodeSet suspected_ = 0;
  std::optional<SeenTraits> seen_;
  std::map<batch::Trait, Crossings> crossings_;  // By name_of() their destination.
  std::vector<Time> others_matched_;             // Of the packets for hosts that are not named, in order.
  std::vector<Unmatched> others_missing_;
  std::set<Address> reached_in_disguise_;
  bool are_delivered_ = false;  // The packets that a third site names.
};

/// A clock that is off by much of the loss wait puts a packet's two sightings in different windows.
void excuse_wrong_sources(Window& window, std::span<Packet> packets) {
  const auto is_lost = [](const Packet& packet) { return packet.fate == Fate::lost; };
  if (std::ranges::none_of(packets, is_lost)) return;
  const NodeSet far = window.route.stages[window.to];
  NodeSet unproved = 0;
  for (const Packet& packet : packets) unproved |= is_lost(packet) ? only(packet.sent->node) : 0;
  for_each_lone_crossing(forward_stretch(window, window.from, window.to), window.slots, ClockAgreement::most_witnesses,
                         [&](const Sighting& sent, const Sighting& seen) {
                           if (seen.at() - sent.at() < window.loss_wait / 2) unproved &= ~only(sent.node);
                         });
  const NodeSet wrong = wrong_sources(window, window.loss_wait / 2, far | unproved);
  for (Packet& packet : packets) {
    const NodeSet blamed = wrong & (far | only(packet.sent->node));
    if (blamed != 0 && is_lost(packet)) packet.mark_unknown(Reason::clock_uncertain, blamed);
  }
}

NodeSet with_sources(const Window& window, const NodeSet& probes) {
  NodeSet nodes = 0;
  for_each_node(probes, [&](Node node) { nodes |= source_of(window, node) != Source::none ? only(node) : 0; });
  return nodes;
}

/// What is said against the probes' sources. For the `awaited` ones, the verdict waits for all that the second's own
/// packets can give: for the review of a probe that was out of touch, and for the next batches of a live one.
TapDoubts doubts_about_sources(Window& window, NodeSet probes, NodeSet awaited, Reach reach) {
  TapDoubts doubts = doubts_about(window, probes, with_sources(window, awaited & probes));
  for (const auto& [node, slots] : await_new_notices(window, awaited & probes, reach)) {
    doubts = with_late_finds(window, only(node), std::move(doubts));
    for (const Held& held : window.route.taps[node].holdings->batches(slots)) {
      for (const batch::Notice& notice : held.header->notices) {
        // What only later packets show is left out, as it is by a verdict that had no need to wait.
        if (notice.kind == Kind::wrong_source && seconds_of(notice).contains(window.second) &&
            notice.slots.begin <= Contradiction::in(doubt_of(notice)).found_in(window.second).slots.begin)
          doubts[doubt_of(notice)] |= only(node);
      }
    }
  }
  return doubts;
}

/// Of the probes whose own sites contradict them.
NodeSet wrong_within_sites(const TapDoubts& doubts, Time least) {
  NodeSet wrong = 0;
  for (const auto& [doubt, nodes] : doubts) {
    const Contradiction what = Contradiction::in(doubt);
    if (doubt.kind == Kind::wrong_source && what.site == 0 && what.lead >= least) wrong |= nodes;
  }
  return wrong;
}

std::vector<Contradiction> by_other_sites(const TapDoubts& doubts, const NodeSet& probes) {
  std::vector<Contradiction> found;
  for (const auto& [doubt, nodes] : doubts) {
    const Contradiction what = Contradiction::in(doubt);
    if (doubt.kind == Kind::wrong_source && what.site != 0 && !what.is_slight() &&
        std::abs(what.lead) <= largest_lead && (nodes & probes) != 0)
      found.push_back(what);
  }
  return found;
}

/// Those with other sites, over leads that a usual delay can hide.
std::vector<Dispute> disputes_among(const TapDoubts& doubts) {
  std::vector<Dispute> disputes;
  for (const auto& [doubt, nodes] : doubts) {
    const Contradiction what = Contradiction::in(doubt);
    if (doubt.kind == Kind::wrong_source && what.site != 0 && std::abs(what.lead) <= lead_error)
      for_each_node(nodes, [&](Node node) { disputes.push_back({node, what}); });
  }
  return disputes;
}

/// Those whose disputes the packets between the window's two stages do not end.
NodeSet in_dispute_on_segment(const Window& window, const TapDoubts& doubts) {
  const std::vector<Dispute> disputes = disputes_among(doubts);
  // A site's sources are accused together, and then still agree with each other.
  if (disputes.empty() || at_source(window.from) == at_source(window.to)) return 0;
  std::vector<PlainPacket> steps;
  for (const auto stretch_of : {forward_stretch, reverse_stretch}) {
    for_each_lone_crossing(stretch_of(window, window.from, window.to), window.own_slots, ClockAgreement::most_witnesses,
                           [&](const Sighting& sent, const Sighting& seen) {
                             steps.push_back({sent, seen});
                           });
  }
  return still_in_dispute(window, disputes, steps);
}

NodeSet wrong_by(Window& window, const TapDoubts& doubts, Time least) {
  const NodeSet near = window.route.stages[window.from];
  const NodeSet far = window.route.stages[window.to];
  NodeSet wrong = wrong_within_sites(doubts, least);
  const std::vector<Contradiction> of_near = by_other_sites(doubts, near);
  const std::vector<Contradiction> of_far = by_other_sites(doubts, far);
  if (least == 0) wrong |= in_dispute_on_segment(window, doubts);
  if (is_divided(of_near, least)) wrong |= near;
  if (is_divided(of_far, least)) wrong |= far;
  if (at_source(window.from) != at_source(window.to) && may_be_at_odds(window, of_near, of_far, least))
    wrong |= (of_near.empty() ? 0 : near) | (of_far.empty() ? 0 : far);
  return wrong;
}

/// Those about the segment's probes, including the ones that have no batch in the window.
TapDoubts doubts_about_captures(Window& window) {
  const Route& route = window.route;
  const NodeSet probes = route.stages[window.from] | route.stages[window.to];
  TapDoubts doubts = doubts_about(window, probes, 0);
  // A probe with no batch cannot say that it read a file, but the lane's others can.
  bool is_backlog = false;
  for (const NodeSet& stage : route.stages)
    for_each_node(stage, [&](Node node) { is_backlog |= was_out_of_touch(window, node); });
  for_each_node(is_backlog ? probes : 0, [&](Node node) {
    if (source_of(window, node) != Source::unchecked) return;
    for (const TapDoubt& doubt : window.require_review(node)) doubts[doubt] |= only(node);
  });
  return doubts;
}

/// The probes whose captures may truly have begun or ended at other times than their stamps say.
NodeSet misplaced_captures(Window& window, const TapDoubts& doubts) {
  const NodeSet probes = window.route.stages[window.from] | window.route.stages[window.to];
  const bool is_within_site = at_source(window.from) == at_source(window.to);
  return is_within_site && is_outvoted(window, by_other_sites(doubts, probes))
             ? probes
             : wrong_by(window, doubts, lie_tolerance);
}

/// Whether a lead beyond what scouts read may lie between the segment's ends.
bool may_have_an_unknown_lead(Window& window) {
  const NodeSet probes = window.route.stages[window.from] | window.route.stages[window.to];
  const TapDoubts doubts = doubts_about(window, probes, with_sources(window, probes));
  return std::ranges::any_of(doubts | std::views::keys, is_of_unknown_lead) && may_be_far_apart(window);
}

}  // namespace

NodeSet wrong_sources(Window& window, Time least, NodeSet awaited) {
  const NodeSet probes = window.route.stages[window.from] | window.route.stages[window.to];
  return wrong_by(window, doubts_about_sources(window, probes, awaited, reach_of(window)), least);
}

NodeSet wrong_lenders(Window& window, NodeSet lenders) {
  const TapDoubts doubts = doubts_about_sources(window, lenders, lenders, reach_of(window));
  return wrong_within_sites(doubts, 0) | in_dispute_on_segment(window, doubts);
}

NodeSet in_dispute_on_steps(Window& window, NodeSet probes, std::span<const PlainPacket> steps) {
  const TapDoubts doubts = doubts_about_sources(window, probes, probes, Reach::between_sites);
  return still_in_dispute(window, disputes_among(doubts), steps);
}

NodeSet wrong_sources_among(Window& window, NodeSet probes, Time least, NodeSet awaited) {
  const TapDoubts doubts = doubts_about_sources(window, probes, awaited, reach_of(window));
  NodeSet wrong = wrong_within_sites(doubts, least);
  for_each_node(probes, [&](Node node) {
    for (const Contradiction& one : by_other_sites(doubts, only(node)))
      wrong |= std::abs(one.lead) >= least && one.is_by_a_site_of(window.route, probes) ? only(node) : 0;
  });
  return wrong;
}

void blame_wrong_sources(Window& window, std::span<Blindness> blind, std::span<Packet> packets) {
  std::optional<bool> is_any_wrong;
  std::optional<bool> is_any_far_off;
  std::optional<NodeSet> misplaced;
  bool may_be_misplaced = false;
  auto is_unknown = [&window, known = std::optional<bool>()]() mutable {
    return known ? *known : known.emplace(may_have_an_unknown_lead(window));
  };
  const auto correct = [&](Reason& reason, const NodeSet& blamed) {
    if (reason == Reason::tap_missed_packets || reason == Reason::address_moved) {
      if (!is_any_wrong) is_any_wrong = wrong_sources(window, 0, ~NodeSet{0}) != 0;
      if (*is_any_wrong) reason = Reason::clock_uncertain;
    } else if (reason == Reason::inconclusive) {
      if (!is_any_far_off) is_any_far_off = wrong_sources(window, window.loss_wait / 2, ~NodeSet{0}) != 0;
      if (*is_any_far_off) reason = Reason::clock_uncertain;
    } else if (reason == Reason::not_capturing) {
      if (!misplaced) {
        const TapDoubts doubts = doubts_about_captures(window);
        misplaced = misplaced_captures(window, doubts);
        may_be_misplaced = at_source(window.from) != at_source(window.to) &&
                           std::ranges::any_of(doubts | std::views::keys, is_of_earlier_unknown_lead) &&
                           may_be_far_apart(window);
      }
      if (may_be_misplaced) reason = Reason::inconclusive;
      if ((*misplaced & blamed) != 0) reason = Reason::clock_uncertain;
    }
    const bool names_a_cause =
        reason == Reason::packets_rewritten || reason == Reason::tap_missed_packets || reason == Reason::address_moved;
    if (names_a_cause && is_unknown()) reason = Reason::inconclusive;
  };
  for (Blindness& span : blind) correct(span.reason, span.nodes);
  for (Packet& packet : packets) {
    if (packet.fate == Fate::unknown) correct(packet.reason, packet.blamed);
  }
  excuse_wrong_sources(window, packets);
  for (Packet& packet : packets) {
    if (packet.fate == Fate::lost && is_unknown())
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

std::vector<Blindness> noticed_leaks(Window& window, Stage stage) {
  std::vector<Blindness> leaks;
  TapDoubts doubts = doubts_about_taps(window, stage);
  drop_idle_probations(window, stage, doubts);
  for (const auto& [doubt, nodes] : doubts) {
    if (is_of_misses(doubt) && doubt.one_in_log2 <= blinding_one_in_log2)
      leaks.push_back({window.begin(), window.end(), Reason::inconclusive, nodes});
  }
  return leaks;
}

std::vector<batch::TunnelUser> noticed_tunnel_users(Window& window) {
  std::vector<batch::TunnelUser> users;
  for (const auto& [doubt, nodes] : doubts_about_taps(window, window.to)) {
    if (const auto user = batch::TunnelUser::in(doubt)) users.push_back(*user);
  }
  return users;
}

void excuse_noticed(Window& window, const std::function<PacketBalance&()>& forth, const PacketBalance* back,
                    std::span<Packet> packets) {
  if (std::ranges::none_of(packets, is_missing)) return;
  TapDoubts doubts = doubts_about_taps(window, window.to);
  add_checks_by_other_lanes(window, forth, doubts);
  drop_idle_probations(window, window.to, doubts);
  if (back != nullptr) {
    const Stretch stretch = reverse_stretch(window, window.from, window.to);
    for (const TapDoubt& doubt : lacked_flows(window, stretch, *back, Audience::this_lane)) {
      doubts[doubt] |= window.route.stages[window.to];
      window.strangers_may_be_late = true;
    }
  }
  if (doubts.empty() || window.lacking() != 0) return;
  Hearing hearing(window, forth(), std::move(doubts));
  hearing.note_disguised(packets);
  for (Packet& packet : packets) {
    if (is_missing(packet)) hearing.decide(packet);
  }
}

}  // namespace sojourn::match
