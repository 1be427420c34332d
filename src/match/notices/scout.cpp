#include "match/notices/scout.h"

#include <set>

#include "batch/uncleared.h"
#include "config/stages.h"
#include "match/fate/loss/caught.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/one_way.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/loss/whose_tunnel.h"
#include "match/fate/twins/leaks.h"
#include "match/notices/disputes.h"
#include "match/notices/lacked_flows.h"
#include "match/notices/late_scouts.h"
#include "match/segment.h"

namespace sojourn::match {
namespace {

using Kind = batch::Notice::Kind;

/// A leak may have begun this long before the first miss that shows.
constexpr Time doubt_before = 2'000'000;
/// A destination is named when it is first seen, and then once a second.
constexpr Slot named_within_slots = slots_per_second + 1;
/// A tap that doubles every frame has no single ones, and may yet miss both frames at once.
constexpr double least_share_of_singles = 0.25;
/// Witnesses' times are rounded, so a probe this early may pass for being on time. Its last strangers have yet to
/// leave.
constexpr Time unnoticed_lead = copy_spacing + Time{3} * batch::witness_step_us;
constexpr size_t records_of_a_busy_stage = 4096;

bool is_under_review(const Held& held) {
  return held.header->out_of_touch || std::ranges::any_of(held.header->notices, is_of_late_scouts);
}

void address(const Route& route, const TapFind& find, Scouting& found) {
  for_each_node(find.nodes, [&](Node node) {
    const Tap& tap = route.taps[node];
    const Slot wait = in_micros(route.network->loss_wait) / slot_time + slots_per_second;
    const auto batches = tap.holdings->batches({find.notice.slots.begin - wait, find.notice.slots.end + wait});
    const bool others_rest_on_it =
        find.notice.kind <= Kind::lacks_flows && config::has_one_stage(*route.network, tap.probe->site);
    // The review may hold a probation from a time when the probe was out of touch.
    const bool is_for_review =
        others_rest_on_it || batch::is_a_clearance(find.notice) || std::ranges::any_of(batches, is_under_review);
    found.notices.push_back({tap.probe->id, find.notice, is_for_review});
  });
}

/// One for all of `misses`, which are in order and name the same probes.
TapFind sum_up(const Window& window, const PacketBalance& balance, std::span<const Blindness> misses) {
  size_t passed = misses.size();
  for (const Account& account : balance.accounts()) {
    if ((account.trail.nodes & misses[0].nodes) == 0) continue;
    // Several misses may be a leak that has only just begun.
    passed +=
        account.trail.matched_within(misses.size() > 1 ? misses[0].end - slot_time : window.begin(), window.end());
  }
  const double share = std::max(share_of_single_frames(window, window.from), least_share_of_singles);
  const auto one_in = static_cast<size_t>(share * static_cast<double>(passed)) / misses.size();
  const auto one_in_log2 = static_cast<uint8_t>((std::bit_width(one_in | 1) - 1) / 2 * 2);
  return {misses[0].nodes,
          {{slot_holding(misses[0].end - doubt_before),
            slot_holding(spells_around({misses.begin(), misses.end()}).back().end) + 1},
           misses[0].reason == Reason::tap_missed_packets ? Kind::misses : Kind::seems_to_miss,
           0,
           one_in_log2}};
}

/// Whether each may be a packet that left while the first stage was blind, and took a slower way than most do, as
/// through a hub.
bool may_have_left_unseen(const Window& window, std::span<const Blindness> misses) {
  if (at_source(window.from) == at_source(window.to) || misses.size() > more_than_strays) return false;
  const Spells blind(window.blindness(window.from, window.deep_slots(window.memory)));
  return std::ranges::all_of(
      misses, [&](const Blindness& miss) { return blind.find(miss.begin - usual_longest_delay, miss.end) != nullptr; });
}

/// The far probes at which more packets arrive after they left than before. A thin lane needs its witnesses for that.
NodeSet probes_on_time(const Stretch& stretch) {
  ByNode<ptrdiff_t> votes;
  const auto vote = [&](Node node, Time delay) {
    votes[node] += delay >= -stretch.slack - copy_spacing - batch::witness_step_us ? 1 : -1;
  };
  boost::unordered_flat_map<uint32_t, Time> left;
  for (const Block& block : stretch.track.blocks(stretch.from, stretch.slots)) {
    for (const batch::Witness& witness : block.evidence.witnesses)
      left.try_emplace(witness.id, time_of(block.slot) + witness.offset_us);
  }
  for (const Block& block : stretch.track.blocks(stretch.to, stretch.slots)) {
    for (const batch::Witness& witness : block.evidence.witnesses) {
      if (left.contains(witness.id)) vote(block.node, time_of(block.slot) + witness.offset_us - left.at(witness.id));
    }
    for_each_group(block.groups, [&](const Group& group) {
      const auto sent = group.within(stretch.from, stretch.slots);
      if (!sent.empty())
        vote(block.node, group.within(stretch.to, {block.slot, block.slot + 1}).back().at() - sent.front().at());
    });
  }
  NodeSet nodes = 0;
  for (Node node = 0; const ptrdiff_t balance : votes) {
    nodes |= balance > 0 ? only(node) : 0;
    ++node;
  }
  return nodes;
}

/// Whether the strangers may have yet to leave, because the probes that saw them stamp too early. No packet shows those
/// to be on time, and their partners get some that do, or the strangers have only just begun, or no other stage has any
/// traffic yet.
bool may_be_stamped_early(Window& window, const Stretch& stretch, std::span<const Unmatched> strangers) {
  if (strangers.front().at + window.slack + unnoticed_lead >= window.end()) return true;
  const NodeSet on_time = probes_on_time(stretch);
  return std::ranges::none_of(strangers, [&](const Unmatched& one) { return (on_time & only(one.node)) != 0; }) &&
         (on_time != 0 || strangers.front().at >= time_of(window.own_slots.begin) || is_ahead_of_its_site(window));
}

bool has_a_clock_out_of_step(const Window& window) {
  bool found = false;
  for_each_node(window.route.stages[window.from] | window.route.stages[window.to], [&](Node node) {
    found |= std::ranges::any_of(window.route.taps[node].holdings->batches(window.deep_slots()),
                                 [](const Held& held) { return held.lie > copy_spacing; });
  });
  return found;
}

/// Whether the first stage lacks all that leaves, and most of what should arrive.
bool sees_only_some_arrivals(Window& window, const Stretch& stretch, PacketBalance& leaving) {
  std::optional<PacketBalance> arriving;
  const auto made_once = [&]() -> PacketBalance& {
    return arriving ? *arriving
                    : arriving.emplace(window, reverse_stretch(window, window.from, window.to), window.slack);
  };
  return lacks_most_packets(window, stretch, made_once, [&]() -> PacketBalance& { return leaving; });
}

/// Where nearly every packet is of a flow of its own, no miss speaks for other flows. But the lane's own verdicts heed
/// these, so they too must outlast an outage.
std::vector<Blindness> misses_of_lone_flows(Window& window, const Stretch& stretch, const PacketBalance& balance) {
  if (balance.strangers().size() <= more_than_strays || balance.matched() < long_run || !has_mostly_lone_flows(balance))
    return {};
  const PacketBalance opposite(window, reverse_stretch(window, window.from, window.to), window.slack);
  std::vector<Blindness> misses = misses_in(window, stretch, balance, 0, &opposite);
  std::erase_if(misses, [](const Blindness& miss) { return miss.reason == Reason::offload; });
  return misses.size() > more_than_strays ? misses : std::vector<Blindness>();
}

std::vector<TapFind> inspect(Window& window, const Stretch& stretch, Leak& leak) {
  const ClockAgreement agreement = agreement_of(window);
  // Where a clock lies, packets seem to come from nowhere.
  if (agreement.may_lie || has_a_clock_out_of_step(window) || agreement.doubted != 0 || shows_a_lie(window, stretch) ||
      shows_a_lie(window, reverse_stretch(window, window.from, window.to)))
    return {};
  PacketBalance balance(window, stretch, std::max(window.slack, -agreement.delays.least));
  if (balance.strangers().empty() || may_be_stamped_early(window, stretch, balance.strangers())) return {};
  std::vector<TapFind> finds;
  std::vector<Blindness> misses = misses_for_other_lanes(window, stretch, balance);
  if (!misses.empty() && !may_have_left_unseen(window, misses)) finds.push_back(sum_up(window, balance, misses));
  // A tap that is given only arrivals may get one stray frame, and no later packet could clear it.
  if (balance.matched() > 1)
    leak.misses = misses.empty() ? misses_of_lone_flows(window, stretch, balance) : std::move(misses);
  if (!leak.misses.empty()) leak.one_in_log2 = sum_up(window, balance, leak.misses).notice.one_in_log2;
  // Earlier strangers were reported with their own second.
  if (between(balance.strangers(), time_of(window.own_slots.begin), window.end()).empty()) return finds;
  const SlotRange slots{slot_holding(time_of(window.own_slots.begin) - doubt_before),
                        slot_holding(balance.strangers().back().at + distrust) + 1};
  if (sees_only_some_arrivals(window, stretch, balance))
    finds.push_back({window.route.stages[window.from], {slots, Kind::seems_to_miss}});
  for (const TapDoubt& doubt : lacked_flows(window, stretch, balance, Audience::other_lanes))
    finds.push_back({window.route.stages[window.from], {slots, doubt.kind, doubt.trait, doubt.one_in_log2}});
  return finds;
}

NodeSet site_at(const Route& route, Stage stage) { return route.taps[first_of(route.stages[stage])].site; }

/// Tells every probe of both sites, unless a collector's clock has checked its source.
void note_lead(const Window& window, Time lead, Scouting& found) {
  const Route& route = window.route;
  const auto tell = [&](Stage stage, Stage other, Time own_lead) {
    const Contradiction what{Contradiction::tag_of(route.taps[first_of(route.stages[other])].probe->site), own_lead};
    for_each_node(site_at(route, stage), [&](Node node) {
      if (source_of(window, node) != Source::unchecked) return;
      address(route, {only(node), what.found_in(window.second)}, found);
      if (lead != unknown_lead || !found.notices.back().for_review) return;
      TapNotice lasting = found.notices.back();
      lasting.notice.trait = Contradiction{what.site, earlier_unknown_lead}.trait();
      lasting.notice.slots.end += 24h / slot_length;
      found.notices.push_back(lasting);
    });
  };
  tell(window.from, window.to, lead);
  tell(window.to, window.from, -lead);
}

/// Saves what the seconds before an outage show of the far site's new tunnels, for as long as those stay new.
std::vector<TapFind> clear_tunnels(Window& window, const Stretch& stretch) {
  // Each look reads far back, and one in an outage's first 12 s is enough.
  constexpr Second period = 4;
  constexpr size_t most_tunnels = 4;
  const auto has_records = [&](Stage stage) { return records_in(stretch.track.blocks(stage, window.slots)) > 0; };
  if (window.second % period != 0 || window.slots.end < first_horizon(window.second) || has_records(window.to) ||
      !has_records(window.from) || tunnel_frames(window, stretch.track, window.to, window.slots).fresh.peak() == 0)
    return {};
  std::vector<TapFind> finds;
  for (const batch::TunnelUser& user : find_tunnel_users(window, PacketBalance(window, stretch, window.slack))) {
    const SlotRange slots{window.own_slots.begin, window.own_slots.begin + 1min / slot_length};
    if (finds.size() < most_tunnels) finds.push_back({site_at(window.route, window.to), user.notice(slots)});
  }
  return finds;
}

enum class LookCost : uint8_t { lacks_input, cheap, dear };

/// No tap is doubted until the longest look back has shown that the packets it lacks were not merely slow.
LookCost look_at(const Route& route, Stage from, Stage to, Second second, Slot horizon, Probation& probation,
                 Scouting& found) {
  std::array<Time, 2> joined{};
  for (bool looks_far_back = false;;) {
    Window window(route, from, to, second, horizon);
    if (looks_far_back) window.memory = window.longest_memory();
    std::vector<TapFind> finds;
    std::vector<TapFind> clearances;
    std::vector<Time> leads;
    Leak leak;
    bool may_have_strangers = false;
    window.require(from);
    window.require(to);
    if (window.lacking() == 0) {
      route.track->join(second, window.deep_slots(joined[0]));
      if (at_source(from) != at_source(to) && has_unchecked_sources(window)) leads = leads_between_sites(window);
      const Stretch stretch = forward_stretch(window, from, to);
      if (at_source(from) != at_source(to)) clearances = clear_tunnels(window, stretch);
      may_have_strangers =
          PacketBalance::may_have_strangers(window, stretch, slots_to_audit(window, stretch), window.slack);
      if (may_have_strangers) {
        route.reverse->join(second, window.deep_slots(joined[1]));
        finds = inspect(window, stretch, leak);
      }
    }
    for_each_node(window.lacking(), [&](Node node) {
      found.awaited.emplace_back(route.taps[node].probe->id, window.first_lacking(node));
    });
    if (window.lacking() != 0) return LookCost::lacks_input;
    for (const size_t track : {0, 1}) joined[track] = std::max(joined[track], window.memory_required[track]);
    const bool doubts = !finds.empty() || !leak.misses.empty();
    if (window.must_join_deep || (doubts && !std::exchange(looks_far_back, true))) continue;
    if (const std::optional<TapFind> lasting = probation.follow(window, leak)) finds.push_back(*lasting);
    for (const TapFind& find : finds) address(route, find, found);
    for (const TapFind& find : clearances) address(route, find, found);
    for (const Time lead : leads) {
      if (lead > 0) note_lead(window, lead, found);
    }
    found.clocks_agree |= !leads.empty() && std::ranges::max(leads) == 0 &&
                          keeps_step(route, site_at(route, from) | site_at(route, to), second);
    const bool is_busy = records_in(route.track->blocks(to, window.slots)) > records_of_a_busy_stage;
    return may_have_strangers && is_busy ? LookCost::dear : LookCost::cheap;
  }
}

/// What two of the source's hand-offs name comes in by one and leaves by the other. One that is late may yet name it.
bool may_be_forwarded(const Route& route, batch::Passing passing, SlotRange slots) {
  const auto names_it = [&](const Held& held) { return std::ranges::count(held.header->passing, passing) > 0; };
  size_t handoffs = 0;
  for_each_node(route.stages[source_handoffs], [&](Node node) {
    const Holdings& holdings = *route.taps[node].holdings;
    if (holdings.first_lacking(slots) < slots.end || std::ranges::any_of(holdings.batches(slots), names_it)) ++handoffs;
  });
  return handoffs > 1;
}

/// Finds the sources that a site's other probes contradict. A verdict on `wan` does not read those probes.
void scout_clocks(const Route& route, NodeSet nodes, Second second, Scouting& found) {
  for_each_node(nodes, [&](Node node) {
    const Time lie = lie_within_site(route, node, second);
    const SlotRange whole{first_slot_of(second), first_horizon(second)};
    if (lie > 0 && !std::exchange(route.taps[node].holdings->batches(whole).back().has_notice, true))
      address(route, {only(node), Contradiction{.lead = lie}.found_in(second)}, found);
  });
}

}  // namespace

void scout_taps(const Route& route, Second second, const Scouted& before, Scouted& scouted, Scouting& found) {
  const SlotRange whole{first_slot_of(second), first_horizon(second)};
  for (const NodeSet& stage : route.stages) scout_clocks(route, stage, second, found);
  for (Stage from = 0, to = 1; to < stage_count; ++to) {
    if (route.stages[to] == 0) continue;
    const Stage stage = std::exchange(from, to);
    if (route.stages[stage] == 0 || scouted.until[stage] == whole.end) continue;
    Slot horizon = whole.end;
    for_each_node(route.stages[stage] | route.stages[to], [&](Node node) {
      horizon = route.taps[node].holdings->first_lacking({whole.begin, horizon});
    });
    const bool is_dear = ((before.dear | scouted.dear) >> stage & 1) != 0;
    if (horizon <= std::max(scouted.until[stage], whole.begin) || (is_dear && horizon < whole.end)) continue;
    // Each look at a second starts again from the one before.
    scouted.probations[stage] = before.probations[stage];
    const LookCost look = look_at(route, stage, to, second, horizon, scouted.probations[stage], found);
    if (look != LookCost::lacks_input) scouted.until[stage] = horizon;
    if (look == LookCost::dear) scouted.dear |= 1U << stage;
  }
}

void scout_sources(const Route& route, Second second, Scouted& scouted, Scouting& found) {
  std::set<std::pair<Node, TapDoubt>> told;
  for (const Dispute& dispute : find_disputes(route, second, scouted.compared)) {
    batch::Notice notice = dispute.what.found_in(second);
    notice.slots.end += dispute.stands_for;
    if (told.emplace(dispute.node, doubt_of(notice)).second) address(route, {only(dispute.node), notice}, found);
  }
}

void scout_passing(const Route& route, Second second, Scouting& found) {
  const NodeSet far = route.stages[destination_handoffs] | route.stages[destination_edges];
  if (far == 0) return;
  const config::SiteId destination = route.taps[first_of(far)].probe->site;
  for_each_node(route.stages[source_edges] | route.stages[source_handoffs], [&](Node node) {
    for (const Held& held : route.taps[node].holdings->batches({first_slot_of(second), first_slot_of(second + 1)})) {
      const SlotRange slots{slot_holding(time_of(held.slot) - usual_longest_delay), held.slot + named_within_slots};
      for (const batch::Passing& passing : held.header->passing) {
        if (passing.dst == destination &&
            !may_be_forwarded(route, passing, {held.slot - named_within_slots, held.slot + 2}))
          address(route, {far, {slots, Kind::host_elsewhere, passing.trait}}, found);
      }
    }
  });
}

}  // namespace sojourn::match
