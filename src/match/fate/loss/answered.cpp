#include "match/fate/loss/answered.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

namespace sojourn::match {
namespace {

/// Some hosts around a flow's far end, and how many answers it takes to speak for them.
struct Circle {
  Trails::Key of_question;
  Trails::Key of_answer;
  size_t least_answers;
  bool is_wide;  // Pings do not speak for it.
};

FlowKey reversed(const FlowKey& flow) { return {flow.dst, flow.src, flow.dst_port, flow.src_port, flow.proto}; }

/// A flow that has only witnesses is in no circle but its own, which goes by its tag.
const std::array<Circle, 5> circles{{
    {[](const Account& one) { return one.has_addresses ? batch::flow_tag(reversed(one.flow)) : ~one.name; },
     [](const Account& one) { return one.tag(); }, 1, false},
    {[](const Account& one) { return boost::hash_value(std::pair(one.flow.dst, one.flow.src)); },
     [](const Account& one) { return boost::hash_value(std::pair(one.flow.src, one.flow.dst)); }, 1, false},
    {[](const Account& one) { return boost::hash_value(one.flow.dst); },
     [](const Account& one) { return boost::hash_value(one.flow.src); }, 2, false},
    {by_destination_subnet, by_source_subnet, 2, true},
    {all_together, all_together, more_than_strays, true},
}};

void excuse_within(const Circle& circle, const Window& window, Ledger& forth, const Ledger& back,
                   std::span<const Loose> strangers, std::span<Packet> packets) {
  boost::unordered_flat_map<uint64_t, std::vector<Time>> answers;
  boost::unordered_flat_set<uint64_t> not_elsewhere;
  for (const Loose& answer : strangers) {
    if (circle.is_wide && answer.account->is_icmp()) continue;
    answers[circle.of_answer(*answer.account)].push_back(answer.at);
    if (!answer.is_elsewhere || circle.of_answer == all_together)
      not_elsewhere.insert(circle.of_answer(*answer.account));
  }
  const Trails asked(forth, circle.of_question);
  const Trails answered(back, circle.of_answer);
  // Answers still match while the first questions to go astray are on their way, and traffic may simply begin or end.
  const Time slowest = forth.matched() > 0 ? forth.delays().most + copy_spacing : 0;
  const Time trip = std::max(usual_longest_delay, slowest) + window.slack;
  const Time margin = circle.is_wide ? trip : 0;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const uint64_t key = circle.of_question(forth.account_of(packet.group->flow));
    const auto found = answers.find(key);
    if (found == answers.end() || found->second.size() < circle.least_answers) continue;
    const std::vector<Time>& times = found->second;
    // A device that rewrites the other direction leaves as many missing there.
    if (circle.of_answer == all_together && times.size() <= 2 * back.missing().size()) continue;
    // Strays that also come while the questions get through say nothing of an outage.
    if (circle.is_wide && asked.at(key).matched_within(times[1] + trip, times[times.size() - 2] - trip) > 0) continue;
    const Time sent = packet.sent->at();
    const Time last = std::min(sent + trip, times.back() - margin);
    const Time first = std::max(sent, times.front() - trip + 2 * margin);
    // A pinged router shares its subnet with the tunnels and NATs that it runs.
    const bool only_stragglers =
        !not_elsewhere.contains(key) && times.front() <= sent + trip && !forth.account_of(packet.group->flow).is_icmp();
    const bool has_left = !asked.at(key).matched_after(std::min(sent + copy_spacing, last)) &&
                          (!answered.at(key).matched_after(last) || only_stragglers);
    if (has_left || (!asked.at(key).matched_before(first) && !answered.at(key).matched_before(first)))
      packet.give_up(Reason::address_moved, window.route.stages[window.to]);
  }
}

/// Rewritten answers do not say whose they are. But they outnumber the packets that went missing on their way, by about
/// as many as a subnet has been asked since it was cut off.
void excuse_by_surplus(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets) {
  const Trails subnets(forth, by_destination_subnet);
  // Later packets may be on their way, and so not yet missing.
  const auto longest = [](const Ledger& ledger) { return ledger.matched() > 0 ? ledger.delays().most : 0; };
  const Time until =
      std::max(window.end() - std::max(longest(forth), longest(back)) - window.slack, time_of(window.own_slots.end));
  const auto is_answered = [&](uint64_t subnet, Time since) {
    const auto is_to_it = [&](const Loose& one) { return by_destination_subnet(*one.account) == subnet; };
    const auto is_answer = [](const Loose& one) { return one.hidden_by == nullptr && !one.account->is_icmp(); };
    const ptrdiff_t asked = std::ranges::count_if(between(forth.missing(), since, until), is_to_it) -
                            std::ranges::count_if(between(forth.strangers(), since, until), is_to_it);
    const ptrdiff_t strangers = std::ranges::count_if(between(back.strangers(), since, until), is_answer);
    const ptrdiff_t missing = std::ssize(between(back.missing(), since - back.delays().least, until));
    const ptrdiff_t unanswered =
        std::ranges::count_if(between(forth.missing(), until - usual_longest_delay, until), is_to_it);
    const ptrdiff_t surplus = strangers - missing;
    const double noise = window.route.network->one_in > 1 ? 2 * std::sqrt(strangers + missing) : 0;
    return static_cast<double>(surplus) > more_than_strays + noise && asked - unanswered <= 2 * surplus &&
           surplus <= 2 * asked;
  };
  boost::unordered_flat_map<uint64_t, bool> answered;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const uint64_t subnet = by_destination_subnet(forth.account_of(packet.group->flow));
    const Trail& trail = subnets.at(subnet);
    if (trail.matched_after(packet.sent->at() + copy_spacing)) continue;
    const auto [known, is_new] = answered.try_emplace(subnet);
    if (is_new) known->second = is_answered(subnet, trail.matched.empty() ? window.begin() : trail.matched.back());
    if (known->second) packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

/// How many of a stretch's arrivals are in `wanted` flows, and whether one of those matched.
std::pair<size_t, bool> arrivals_of(const Stretch& stretch, SlotRange slots, auto wanted) {
  size_t records = 0;
  for (const Block& block : stretch.track.blocks(stretch.to, slots)) {
    for (const Group* group : block.groups) {
      if (!wanted(stretch.track.flow(group->flow))) continue;
      if (!group->within(stretch.from, slots).empty()) return {records, true};
      ++records;
    }
  }
  return {records, false};
}

/// Why pings to a host may never pass the far stage, which even in the deep slots has seen nothing of it: it answers,
/// or nothing of its whole subnet is seen either.
std::optional<Reason> why_before_the_tap(Window& window, const Address& host, bool needs_no_answer) {
  const Stretch forth = forward_stretch(window, window.from, window.to);
  const Stretch back = reverse_stretch(window, window.from, window.to);
  const auto is_host = [&](const Address& address) { return address == host; };
  const auto is_in_subnet = [subnet = subnet_of(host)](const Address& address) { return subnet_of(address) == subnet; };
  const auto is_behind = [&](SlotRange slots, auto is_meant) {
    return arrivals_of(forth, slots, [&](const FlowKey& flow) { return is_meant(flow.dst); }).second ||
           arrivals_of(back, slots, [&](const FlowKey& flow) { return is_meant(flow.src); }).second;
  };
  if (is_behind(window.slots, is_host)) return std::nullopt;
  bool joined = true;
  for (const Stretch* stretch : {&forth, &back}) {
    for (const Stage stage : {stretch->from, stretch->to}) joined &= window.require_deep(stretch->track, stage);
  }
  const SlotRange slots = window.deep_slots();
  if (!joined || is_behind(slots, is_host)) return std::nullopt;
  // An answer that is lost on its way back still passed the far site's hand-offs.
  const Stretch within_site = reverse_stretch(window, window.to - 1, window.to);
  const auto has_left = [&](const Block& block) {
    return std::ranges::any_of(block.groups, [&](const Group* one) { return back.track.flow(one->flow).src == host; });
  };
  if (std::ranges::any_of(back.track.blocks(back.from, slots), has_left)) return std::nullopt;
  // What arrives as the slots begin may have left before them.
  const auto is_answer = [&](const FlowKey& flow) { return flow.src == host && Account{flow}.is_icmp(); };
  if (arrivals_of(within_site, window.slots, is_answer).first > 0 ||
      arrivals_of(back, {slots.begin + usual_longest_delay / slot_time + 1, slots.end}, is_answer).first > 0)
    return Reason::address_moved;
  return needs_no_answer && !is_behind(slots, is_in_subnet) ? std::optional(Reason::inconclusive) : std::nullopt;
}

}  // namespace

void excuse_answered(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets) {
  const bool edits_tcp = shows_tcp_edited(back);
  std::vector<Loose> answers(back.strangers().begin(), back.strangers().end());
  std::erase_if(answers,
                [&](const Loose& one) { return one.hidden_by != nullptr || (edits_tcp && one.account->is_tcp()); });
  for (const Circle& circle : circles) excuse_within(circle, window, forth, back, answers, packets);
  excuse_by_surplus(window, forth, back, packets);
}

void excuse_pings(Window& window, std::span<Packet> packets) {
  if (window.to != stage_count - 1) return;
  const Track& track = *window.route.track;
  const Stage handoffs = window.to - 1;
  const auto is_ping = [&](const Packet& packet) { return Account{track.flow(packet.group->flow)}.is_icmp(); };
  const auto reached_site = [&](const Packet& packet) { return !packet.group->within(handoffs, window.slots).empty(); };
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && (window.route.stages[handoffs] == 0 || reached_site(packet));
  };
  // Sampling may pass over every answer. A ping that vanishes where most packets do not then proves nothing.
  const auto sent = static_cast<ptrdiff_t>(records_in(track.blocks(window.from, window.own_slots)));
  const ptrdiff_t suspects = std::ranges::count_if(packets, is_suspect);
  const ptrdiff_t others =
      std::ranges::count_if(packets, [&](const Packet& packet) { return is_suspect(packet) && !is_ping(packet); });
  const bool needs_no_answer =
      window.route.network->one_in > 1 && 2 * others <= sent && (window.route.stages[handoffs] != 0 || sent > suspects);
  boost::unordered_flat_map<Address, std::optional<Reason>> routers;
  for (Packet& packet : packets) {
    if (!is_suspect(packet) || !is_ping(packet)) continue;
    const FlowKey& flow = track.flow(packet.group->flow);
    const auto [router, is_new] = routers.try_emplace(flow.dst);
    if (is_new) router->second = why_before_the_tap(window, flow.dst, needs_no_answer);
    if (const std::optional<Reason> reason = router->second) packet.give_up(*reason, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
