#include "match/fate/loss/caught.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/fragment_counts.h"
#include "match/fate/loss/answered.h"
#include "match/fate/loss/caught_edits.h"
#include "match/fate/loss/caught_signs.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/merged.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/strangers.h"
#include "match/fate/twins/wildcards.h"
#include "match/input/hop_audit.h"
#include "match/input/own_traffic.h"
#include "match/notices/heed.h"

namespace sojourn::match {
namespace {

/// Two misses this close together are no lone strays, whatever else goes missing.
constexpr Time burst_length = 500'000;
/// Misses that could hide this share of the packets count, however many more are truly lost.
constexpr double share_that_matters = 0.02;
constexpr Time longest_distrust = 2'500'000;
constexpr size_t records_of_a_thin_stretch = 2048;
/// A slot with so small a share of a window's records has about a tenth of the usual.
constexpr size_t pause_one_in = 256;
/// With a looser axis, a packet may seem to reach a site's second stage well before its first.
constexpr Time most_slack_within_site = 100'000;

/// Whether a leak of `share` could be much of the loss. Packets that a tap lacks only in other flows excuse no more.
bool could_explain(double share, double share_missing) { return 2 * like_numbers * share >= share_missing; }

/// When slow packets may have left unseen, as far back as the verdict looks.
Spells recent_blindness(const Window& window, const Stretch& stretch) {
  std::vector<Blindness> spans =
      window.blindness(window.stage_of(stretch.track, stretch.from), window.deep_slots(window.memory));
  // Every capture begins with an absence, so that counts only for as long as packets are waited for.
  std::erase_if(spans, [&](const Blindness& span) {
    return !drops_frames(span) && span.reason != Reason::tap_silent && span.end <= window.begin();
  });
  return Spells(std::move(spans));
}

/// The probes of a stage that cannot be told from `named`. Only a flow that keeps to one probe says which missed it.
NodeSet with_their_partners(NodeSet named, NodeSet stage, const PacketBalance& balance) {
  size_t kept_to_one = 0;
  for (const Account& account : balance.accounts()) {
    if (account.trail.nodes == 0) continue;
    if (!is_single(account.trail.nodes)) return stage;
    kept_to_one += account.trail.matched.size() - 1;
  }
  return named != 0 && kept_to_one >= steady_matches ? named : stage;
}

/// `signs` are in order.
std::vector<const Unmatched*> in_bursts(std::span<const LeakSigns::Sign> signs) {
  std::vector<const Unmatched*> caught;
  for (size_t index = 0; index < signs.size(); ++index) {
    const Time at = signs[index].stranger->at;
    if ((index > 0 && at - signs[index - 1].stranger->at <= burst_length) ||
        (index + 1 < signs.size() && signs[index + 1].stranger->at - at <= burst_length))
      caught.push_back(signs[index].stranger);
  }
  return caught;
}

size_t flows_that_matched(const PacketBalance& balance) {
  return std::ranges::count_if(balance.accounts(), [](const Account& one) { return !one.trail.matched.empty(); });
}

/// Where nearly every packet is of a flow and host of its own, a leak cannot show in those that the tap sees. Its
/// misses still come from the subnets that pass it, and are like in number to what goes missing the other way.
std::vector<Blindness> misses_among_lone_flows(const PacketBalance& balance,
                                               std::span<const Unmatched* const> strangers, NodeSet stage,
                                               const PacketBalance& opposite) {
  if (!has_mostly_lone_flows(balance)) return {};
  const size_t flows = flows_that_matched(balance);
  const Trails subnets(balance, by_source_subnet);
  std::vector<Blindness> misses;
  for (const Unmatched* one : strangers) {
    if (one->account->has_addresses && !one->account->is_icmp() && !one->account->is_tunnel && !one->is_elsewhere &&
        !subnets.of(*one->account).matched.empty())
      misses.push_back(
          {one->at - balance.delays().most, one->at - balance.delays().least, Reason::inconclusive, stage});
  }
  const bool is_telling =
      misses.size() > 1 && like_numbers * misses.size() >= opposite.missing().size() &&
      !spares_known_flows(misses.size(), 0, 1 - static_cast<double>(flows) / static_cast<double>(balance.matched()));
  return is_telling ? misses : std::vector<Blindness>();
}

/// When so many packets in a row had passed the `leaky` probes after their last miss that the leak must have ended.
/// Unset if too few did, as when the way back fails meanwhile. The last `strangers` before that are no known misses,
/// since their flows are not seen again, but they break the row. Both lists are in order, and there are several misses.
std::optional<Time> shown_sound_at(const PacketBalance& balance, NodeSet leaky, std::span<const Blindness> misses,
                                   std::span<const Unmatched* const> strangers) {
  size_t meanwhile = 0;
  std::vector<Time> since;
  for (const Account& account : balance.accounts()) {
    if ((account.trail.nodes & leaky) == 0) continue;
    meanwhile += account.trail.matched_within(misses.front().end, misses.back().end);
    // A packet that is missed before a public NAT leaves no stranger.
    if (account.is_rewritten) continue;
    // While a probe says that it is blind, the stage's misses are put down to that.
    std::ranges::copy_if(account.trail.matched, std::back_inserter(since),
                         [&](Time at) { return at > misses.back().end && !balance.was_blind(at - copy_spacing, at); });
  }
  const size_t enough = more_than_strays * (meanwhile / (misses.size() - 1) + 1);
  std::ranges::sort(since);
  std::span<const Time> row = since;
  for (const Unmatched* stranger : strangers) {
    const Time left = stranger->at - balance.median_delay();
    if (row.size() <= enough || row[enough] < left) break;
    row = {std::ranges::upper_bound(row, left), row.end()};
  }
  return row.size() > enough ? std::optional(row[enough]) : std::nullopt;
}

enum class Detour : uint8_t { none, unseen, disguised };

/// Whether the flows of `strangers`, which are in order, went round the first stage for a while. They were disguised
/// there if about as many packets went missing just then, in flows that never cross.
Detour detour_of(const PacketBalance& balance, std::span<const Unmatched* const> strangers) {
  if (strangers.empty()) return Detour::none;
  const Time first = strangers.front()->at - balance.median_delay();
  const Time last = strangers.back()->at - balance.median_delay();
  boost::unordered_flat_set<const Account*> hit;
  for (const Unmatched* one : strangers) hit.insert(one->account);
  Absence absence(first, last);
  for (const Account& account : balance.accounts()) {
    const bool is_hit = hit.contains(&account);
    for (const Time at : account.trail.matched) absence.add(at, is_hit);
  }
  for (const Unmatched& one : balance.missing()) {
    if (one.account->trail.matched.empty()) absence.add_missing(one.at);
  }
  if (absence.is_disguised(strangers.size())) return Detour::disguised;
  return absence.is_of_whole_flows() ? Detour::unseen : Detour::none;
}

/// Whether the near stage also lacks every packet that the far one does and its site's later stage has, on the `hop`.
/// It would have seen what the far tap merely missed.
bool went_round_both_ends(Window& window, const Stretch& hop) {
  const Route& route = window.route;
  if (&hop.track != route.track || !window.blindness(window.from, window.slots).empty() ||
      !window.run_alike(route.stages[window.from] | route.stages[window.to], window.slots))
    return false;
  const Shedding shedding(hop.track, {window.from}, window.slots);
  const std::vector<Stranger> strangers = Strangers(window, hop, hop.slots, hop.slack).confirmed();
  return strangers.size() > more_than_strays && std::ranges::all_of(strangers, [&](const Stranger& one) {
           return shedding.keeps(*one.group, *one.sighting) && one.group->within(window.from, window.slots).empty();
         });
}

/// How many records the far stage has of each flow.
boost::unordered_flat_map<FlowId, size_t> flows_at_far_stage(const Window& window) {
  boost::unordered_flat_map<FlowId, size_t> flows;
  for (const Block& block : window.route.track->blocks(window.to, window.slots))
    for_each_group(block.groups, [&](const Group& group) { ++flows[group.flow]; });
  return flows;
}

/// Packets that the near stage and a later one both saw, and the far stage did not. A tunnel takes whole flows past it.
void add_passers_by(Window& window, std::vector<Blindness>& misses) {
  const Route& route = window.route;
  const Shedding shedding(*route.track, {window.to}, window.slots);
  const Time spread = copy_spacing + window.slack;
  const SlotRange sent_in{window.witness_slots().begin, window.slots.end};
  const DisputedOwnTraffic dispute(window);
  std::vector<std::pair<FlowId, Blindness>> passed;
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
          if (dispute.has(route.track->flow(group.flow))) return;
          // The later stage may have seen a slow twin, which passed the far one before the window.
          if (!window.require_deep(*route.track, window.to) || !group.within(window.to, window.deep_slots()).empty())
            return;
          return passed.push_back(
              {group.flow, {sent->at(), later->at(), Reason::tap_missed_packets, route.stages[window.to]}});
        }
      });
  if (passed.empty()) return;
  // What passed while a probe was absent says nothing of its tap.
  const Spells blind(window.blindness(window.to, window.slots));
  const auto is_away = [](const Blindness& span) { return is_absence(span.reason); };
  std::erase_if(passed,
                [&](const auto& one) { return blind.find(one.second.begin, one.second.end, is_away) != nullptr; });
  if (passed.empty()) return;
  const auto flows = flows_at_far_stage(window);
  size_t records = 0;
  size_t with_kin = 0;
  for (const auto& [flow, count] : flows) {
    records += count;
    with_kin += count > 1 ? count : 0;
  }
  const size_t found = std::ranges::count_if(passed, [&](const auto& one) { return flows.contains(one.first); });
  const bool are_apart =
      spares_known_flows(passed.size(), found, static_cast<double>(with_kin) / static_cast<double>(records + 1));
  const auto [first, last] = std::ranges::minmax(passed, {}, [](const auto& one) { return one.second.end; });
  Absence absence(first.second.end, last.second.end);
  boost::unordered_flat_set<FlowId> hit;
  for (const auto& [flow, miss] : passed) hit.insert(flow);
  for (const Block& block : route.track->blocks(window.to, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      absence.add(group.within(window.to, window.slots).front().at(), hit.contains(group.flow));
    });
  }
  for (auto& [flow, miss] : passed) {
    // Beside a tap that says it was blind, a miss accuses neither that one nor its siblings.
    if (found == 0 || absence.is_of_whole_flows() || blind.find(miss.begin, miss.end) != nullptr)
      miss.reason = Reason::inconclusive;
    if (!are_apart || flows.contains(flow)) misses.push_back(miss);
  }
}

/// Whether this lane has so many packets on the hop that a leak of `share` would show in their own flows.
bool would_show(const Window& window, const PacketBalance& hop, NodeSet suspects, double share) {
  ByNode<size_t> followed;
  for (const Account& account : hop.accounts()) {
    const Trail& trail = account.trail;
    if (trail.matched.empty()) continue;
    for_each_node(trail.nodes, [&](Node node) { followed[node] += (trail.matched.size() - 1) / size_of(trail.nodes); });
  }
  // A probe that this lane's packets do not come by may leak as it likes.
  const auto arrivals = window.route.track->blocks(window.to, window.slots);
  return hop.matched() > 0 && std::ranges::all_of(arrivals, [&](const Block& block) {
           return block.groups.empty() || (suspects & only(block.node)) == 0 ||
                  spares_known_flows(followed[block.node], 0, share);
         });
}

/// A probe with no clock source takes the collectors' time, and is misplaced beside one with a source if that is wrong.
bool share_an_axis(const Window& window, Stage sibling, const Stretch& hop) {
  bool borrows = false;
  bool has_source = false;
  bool disputes = false;
  for_each_node(window.route.stages[window.to] | window.route.stages[sibling], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      (held.header->clock.anchor ? has_source : borrows) = true;
      disputes |= held.disputes_collectors;
    }
  });
  if (!borrows || !has_source) return true;
  // A probe that has just started has heard no collector to dispute.
  ptrdiff_t votes = 0;
  for_each_lone_crossing(hop, hop.slots, ClockAgreement::most_witnesses,
                         [&](const Sighting& sent, const Sighting& seen) {
                           votes += std::abs(seen.at() - sent.at()) <= hop.slack + copy_spacing ? 1 : -1;
                         });
  return !disputes && votes > 0;
}

/// Whether a balance of the hop within a site is worth its cost. A tap that says it is blind leaves strangers too.
bool may_show_misses(Window& window, const Stretch& hop) {
  const SlotRange slots = slots_to_audit(window, hop);
  if (!PacketBalance::may_have_strangers(window, hop, slots, hop.slack) || shows_a_lie(window, hop)) return false;
  if (records_in(hop.track.blocks(hop.to, window.slots)) <= records_of_a_thin_stretch) return true;
  const Spells blind(window.blindness_to_twins(window.to));
  const Time room = hop.slack + copy_spacing;
  return std::ranges::any_of(Strangers(window, hop, slots, hop.slack).confirmed(), [&](const Stranger& one) {
    return blind.find(one.sighting->at() - room, one.sighting->at() + room) == nullptr;
  });
}

/// A stage that sees nothing of a path's steady traffic has no flow that it otherwise sees.
std::optional<Reason> why_all_are_strangers(Window& window, const PacketBalance& balance) {
  const Track& track = *window.route.track;
  if (!track.blocks(window.from, {window.slots.begin, window.own_slots.end}).empty()) return std::nullopt;
  const Time begin = time_of(window.own_slots.begin);
  const Time half = (time_of(window.own_slots.end) - begin) / 2;
  std::array<size_t, 2> halves{};
  boost::unordered_flat_set<uint64_t> subnets;
  for (const Unmatched& one : between(balance.strangers(), begin, begin + 2 * half - 1)) {
    if (one.hidden_by != nullptr || !one.account->has_addresses || one.account->is_icmp()) continue;
    ++halves[(one.at - begin) / half];
    subnets.insert(by_source_subnet(*one.account));
  }
  if (2 * std::ranges::min(halves) < more_than_strays + balance.missing().size() ||
      !window.require_deep(track, window.from, window.longest_memory()))
    return std::nullopt;
  // If it has lately seen the path, they may be the stragglers of traffic that has ended, or hosts that have moved.
  const auto earlier =
      track.blocks(window.from, {window.deep_slots(window.longest_memory()).begin, window.slots.begin});
  std::vector<const Unmatched*> strangers;
  for (const Unmatched& one : between(balance.strangers(), begin, begin + 2 * half - 1)) strangers.push_back(&one);
  const Reason reason =
      may_have_passed_outside(window, window.from, strangers) ? Reason::inconclusive : Reason::tap_missed_packets;
  if (earlier.empty()) return is_ahead_of_its_site(window) ? Reason::clock_uncertain : reason;
  const size_t slots = earlier.back().slot + 1 - earlier.front().slot;
  if ((halves[0] + halves[1]) * slots * like_numbers < records_in(earlier) * slots_per_second) return std::nullopt;
  return subnets.size() > 2 ? reason : Reason::inconclusive;
}

}  // namespace

std::vector<const Unmatched*> unexplained_strangers(const Stretch& stretch, const PacketBalance& balance) {
  std::vector<Time> delays;
  for_each_lone_crossing(stretch, stretch.slots, ClockAgreement::most_witnesses,
                         [&](const Sighting& sent, const Sighting& seen) { delays.push_back(seen.at() - sent.at()); });
  std::ranges::sort(delays);
  const Time trip = delays.empty() ? 0 : 2 * delays[delays.size() * 3 / 4] + copy_spacing + stretch.slack;
  std::vector<const Unmatched*> strangers;
  // Packets that slow would go missing as well.
  const bool may_be_late = std::cmp_less_equal(std::ranges::count(balance.strangers(), true, &Unmatched::may_be_late),
                                               long_run + like_numbers * balance.missing().size());
  const auto cut_short = flows_cut_short(stretch);
  for (const Unmatched& one : balance.strangers()) {
    if (cut_short.contains(one.account->flow)) continue;
    const bool is_hidden =
        one.hidden_by != nullptr && (delays.empty() || balance.was_blind(one.at - trip, one.at + distrust));
    if (!is_hidden && !(may_be_late && one.may_be_late)) strangers.push_back(&one);
  }
  return strangers;
}

bool has_mostly_lone_flows(const PacketBalance& balance) { return 2 * flows_that_matched(balance) > balance.matched(); }

bool is_ahead_of_its_site(Window& window) {
  const Stage sibling = sibling_of(window.to);
  if (window.route.stages[sibling] == 0) return false;
  size_t others = 0;
  for (Stage stage = 0; stage < stage_count; ++stage) {
    if (stage == window.to || window.route.stages[stage] == 0) continue;
    if (!window.require(stage) || records_in(window.route.track->blocks(stage, window.own_slots)) > 0) return false;
    ++others;
  }
  return others > 1;
}

bool shows_a_lie(const Window& window, const Stretch& hop) {
  const Time room = hop.slack + copy_spacing;
  size_t early = 0;
  hop.track.groups().for_each_irregular(window.slots, {.reversal = room}, [&](const Group& group) {
    const Sighting* sent = lone_sighting(group.within(hop.from, window.slots), room);
    const Sighting* arrival = lone_sighting(group.within(hop.to, window.slots), room);
    early += sent != nullptr && arrival != nullptr && arrival->at() < sent->at() - room ? 1 : 0;
  });
  // One may be a twin of a packet that the tap missed.
  return early > 1;
}

Merging::Merging(const Stretch& stretch) {
  const auto first = stretch.track.blocks(stretch.from, stretch.slots);
  const auto last = stretch.track.blocks(stretch.to, stretch.slots);
  merges_tcp_ = largest_segment(first) > largest_segment(last);
  merges_udp_ =
      std::ranges::any_of(first, &Block::has_large_datagram) && std::ranges::none_of(last, &Block::has_large_datagram);
}

bool Merging::may_hold(const Unmatched& stranger) const {
  const FlowKey& flow = stranger.account->flow;
  return (merges_tcp_ && may_be_of_protocol(flow, tcp)) || (merges_udp_ && may_be_of_protocol(flow, udp));
}

std::vector<Blindness> misses_in(const Window& window, const Stretch& stretch, const PacketBalance& balance,
                                 double share_missing, const PacketBalance* opposite) {
  if (balance.strangers().empty()) return {};
  const std::vector<const Unmatched*> unexplained = unexplained_strangers(stretch, balance);
  const std::vector<const Unmatched*> unedited = unedited_strangers(balance, unexplained);
  // Two taps that both leak look like an edit between them. But only a leak takes a like share of what comes in.
  const double share_edited =
      static_cast<double>(unexplained.size() - unedited.size()) / static_cast<double>(balance.matched() + 1);
  const bool may_both_leak = 3 * share_edited > share_missing && 3 * share_missing > share_edited &&
                             unexplained.size() >= unedited.size() + long_run;
  const std::vector<const Unmatched*>& strangers = may_both_leak ? unexplained : unedited;
  if (strangers.empty()) return {};
  const LeakSigns signs(balance, strangers);
  const NodeSet stage = window.route.stages[window.stage_of(stretch.track, stretch.from)];
  if (signs.all().empty())
    return opposite != nullptr ? misses_among_lone_flows(balance, strangers, stage, *opposite)
                               : std::vector<Blindness>();
  const Detour detour = detour_of(balance, strangers);
  if (detour == Detour::disguised) return {};
  const auto share = static_cast<double>(signs.all().size()) / static_cast<double>(balance.matched() + 1);
  if (signs.nodes_of_flows() == 0 && !could_explain(share, share_missing)) return {};
  const NodeSet named = with_their_partners(signs.nodes_of_flows(), stage, balance);
  std::vector<const Unmatched*> missed;
  std::ranges::transform(signs.all(), std::back_inserter(missed), &LeakSigns::Sign::stranger);

  // Each one that sampling kept stands for many.
  const bool few = missed.size() <= (window.route.network->one_in > 1 ? 1 : more_than_strays);
  size_t passed = 0;
  for (const Account& account : balance.accounts())
    passed += (account.trail.nodes & named) != 0 ? account.trail.matched.size() : 0;
  const auto could_hide = static_cast<double>(missed.size() * like_numbers * (few ? 1 : 2 * like_numbers));
  if (could_hide < std::min(share_missing, share_that_matters) * static_cast<double>(passed))
    missed = in_bursts(signs.all());
  if (missed.empty()) return {};
  const Spells blind = recent_blindness(window, stretch);
  // Slow packets go missing as they leave, in like numbers.
  const bool may_be_slow = !blind.empty() && missed.size() <= more_than_strays + 2 * balance.missing().size();

  // A few may also be the missing packets of their own direction in disguise.
  const DelayRange delays = balance.delays();
  const size_t meanwhile =
      between(balance.missing(), missed.front()->at - delays.most - burst_length, missed.back()->at).size();
  // So may many that are about as many, where sampling cannot pair them.
  const bool may_be_edited =
      !balance.lists_all() && missed.size() <= 2 * meanwhile && meanwhile <= 2 * strangers.size();
  const bool is_proved = !may_be_edited && !may_both_leak && detour == Detour::none && signs.are_proof() &&
                         (missed.size() > std::min(meanwhile, more_than_strays)) && !may_be_slow &&
                         !may_have_passed_outside(window, window.stage_of(stretch.track, stretch.from), missed);
  if (!is_proved && opposite != nullptr)
    std::erase_if(missed, [moved = MovedSources(*opposite)](const Unmatched* one) { return moved.sent(*one); });
  const Merging merging(stretch);
  std::vector<Blindness> misses;
  for (const Unmatched* stranger : missed) {
    const Reason reason = merging.may_hold(*stranger) ? Reason::offload
                          : is_proved                 ? Reason::tap_missed_packets
                                                      : Reason::inconclusive;
    misses.push_back({stranger->at - delays.most, stranger->at - delays.least, reason, named});
  }
  if (share_missing > 0 && misses.size() > 1) {
    const NodeSet leaky = signs.nodes_of_flows() != 0 ? signs.nodes_of_flows() : stage;
    const Time sound_at = shown_sound_at(balance, leaky, misses, strangers).value_or(window.end());
    misses.back().end = std::max(misses.back().end, sound_at - distrust);
  }
  return misses;
}

std::vector<Blindness> misses_for_other_lanes(const Window& window, const Stretch& stretch,
                                              const PacketBalance& balance) {
  std::vector<Blindness> misses = misses_in(window, stretch, balance, 0);
  std::erase_if(misses, [](const Blindness& miss) { return miss.reason == Reason::offload; });
  if (misses.empty()) return misses;
  std::vector<const Unmatched*> in_seen_flows = unexplained_strangers(stretch, balance);
  std::erase_if(in_seen_flows, [](const Unmatched* one) { return one->account->trail.matched.empty(); });
  // A firewall answers in the names of hosts that the tap sees, and the odd rewritten packet finds no partner.
  const bool are_telling =
      in_seen_flows.size() > long_run ||
      std::ranges::any_of(in_seen_flows, [](const Unmatched* one) { return !one->account->is_rewritten; });
  if (!are_telling) return {};
  if (detour_of(balance, in_seen_flows) != Detour::none || std::ranges::any_of(in_seen_flows, &Unmatched::is_traced))
    misses.clear();
  return misses;
}

std::vector<Blindness> misses_at_entry(Window& window) {
  const Stretch stretch = forward_stretch(window, window.from, window.to);
  if (Strangers(window, stretch, {window.own_slots.begin, window.slots.end}, window.slack).seem_none()) return {};
  // Where a clock lies, every packet seems to arrive before it left.
  const ClockAgreement agreement = agreement_of(window);
  const Time lead = std::max(window.slack, -agreement.delays.least);
  const PacketBalance balance(window, stretch, lead);
  const Time begin = time_of(window.own_slots.begin);
  const Time end = time_of(window.own_slots.end);
  std::vector<Blindness> misses = misses_in(window, stretch, balance, 0);
  const bool few = misses.size() <= more_than_strays;
  std::erase_if(misses, [&](const Blindness& miss) {
    return !miss.touches(begin, end - 1) || (few && miss.reason == Reason::inconclusive);
  });
  for (Blindness& miss : misses) miss.reason = agreement.may_lie ? Reason::clock_uncertain : miss.reason;
  if (const std::optional<Reason> reason = why_all_are_strangers(window, balance))
    misses.push_back({begin, end, *reason, window.route.stages[window.from]});
  return misses;
}

std::vector<Blindness> misses_within_site(Window& window, const std::function<double()>& share_missing) {
  const Route& route = window.route;
  const Stage sibling = sibling_of(window.to);
  window.require(sibling);
  for (Stage stage = window.to + 1; stage < stage_count; ++stage) window.require(stage);
  if (window.lacking() != 0) return {};
  std::vector<Blindness> misses;
  if (std::any_of(route.stages.begin() + window.to + 1, route.stages.end(), std::identity()) &&
      window.run_alike(route.stages[window.from] | route.stages[window.to], window.slots))
    add_passers_by(window, misses);
  if (route.stages[sibling] == 0) return misses;

  // What passes from the far stage to its sibling is spared the rewriting and the outages of the way between sites.
  Stretch hop =
      sibling > window.to ? forward_stretch(window, window.to, sibling) : reverse_stretch(window, sibling, window.to);
  const Time error = window.axis_error(sibling).largest;
  hop.slack += error;
  if (!share_an_axis(window, sibling, hop) || wrong_sources_among(window, route.stages[sibling], lie_tolerance) != 0)
    return misses;
  const HopAudit audit = audit_hops(window, window.to, sibling);
  bool is_cleared = false;
  if (error <= most_slack_within_site &&
      window.run_alike(route.stages[sibling] | route.stages[window.to], window.slots) &&
      (audit.suspected.empty() && audit.misses.empty() ? sibling != window.from && may_show_misses(window, hop)
                                                       : !shows_a_lie(window, hop))) {
    const PacketBalance balance(window, hop, hop.slack);
    // The lane's records tell a detour from a leak far sooner than the few hop samples do.
    const Detour detour = detour_of(balance, unexplained_strangers(hop, balance));
    if (detour == Detour::disguised || (detour == Detour::unseen && went_round_both_ends(window, hop))) return misses;
    const std::vector<Blindness> own = misses_in(window, hop, balance, share_missing());
    std::ranges::copy(own, std::back_inserter(misses));
    is_cleared = own.empty() && !audit.suspected.empty() &&
                 would_show(window, balance, audit.suspected[0].nodes, audit.share_lacked);
  }
  std::ranges::copy(audit.misses, std::back_inserter(misses));
  if (!is_cleared && !audit.suspected.empty() &&
      (!audit.misses.empty() || could_explain(audit.share_lacked, share_missing())))
    std::ranges::copy(audit.suspected, std::back_inserter(misses));
  return misses;
}

std::vector<Blindness> spells_around(std::vector<Blindness> misses) {
  if (misses.empty()) return misses;
  const auto [first, last] = std::ranges::minmax(misses, {}, &Blindness::end);
  const Time gap = misses.size() > 2 ? (last.end - first.end) / (std::ssize(misses) - 1) : longest_distrust;
  const Time after = std::clamp(gaps_that_end_a_spell * gap, distrust, longest_distrust);
  for (Blindness& miss : misses) miss = {miss.begin - distrust, miss.end + after, miss.reason, miss.nodes};
  return misses;
}

SlotRange slots_to_audit(const Window& window, const Stretch& stretch) {
  const size_t records = records_in(stretch.track.blocks(stretch.to, window.slots));
  // While next to nothing passes, only earlier packets can show a leak.
  bool pauses = false;
  for (Slot slot = window.own_slots.begin; slot < window.own_slots.end; ++slot)
    pauses |= records_in(stretch.track.blocks(stretch.to, {slot, slot + 1})) < records / pause_one_in;
  if (records > records_of_a_thin_stretch && !pauses) return window.witness_slots();
  // What arrives as the window begins left before it, and only the deep slots can show that.
  return {window.slots.begin + usual_longest_delay / slot_time + 1, window.slots.end};
}

}  // namespace sojourn::match
