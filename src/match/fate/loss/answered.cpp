#include "match/fate/loss/answered.h"

namespace sojourn::match {
namespace {

/// One packet in this many.
constexpr ptrdiff_t heavy_loss = 16;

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
  for (const Loose& answer : strangers) {
    if (!circle.is_wide || !answer.account->is_icmp()) answers[circle.of_answer(*answer.account)].push_back(answer.at);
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
    const Time sent = packet.sent->at();
    const Time last = std::min(sent + trip, times.back() - margin);
    const Time first = std::max(sent, times.front() - trip + 2 * margin);
    const bool has_left =
        !asked.at(key).matched_after(std::min(sent + copy_spacing, last)) && !answered.at(key).matched_after(last);
    if (has_left || (!asked.at(key).matched_before(first) && !answered.at(key).matched_before(first)))
      packet.give_up(Reason::address_moved, window.route.stages[window.to]);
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

/// Whether, even in the deep slots, the far stage has seen nothing of a host that answers, or of a whole subnet.
bool is_before_the_tap(Window& window, const Address& host, bool needs_no_answer) {
  const Stretch forth = forward_stretch(window, window.from, window.to);
  const Stretch back = reverse_stretch(window, window.from, window.to);
  const auto is_host = [&](const Address& address) { return address == host; };
  const auto is_in_subnet = [subnet = subnet_of(host)](const Address& address) { return subnet_of(address) == subnet; };
  const auto is_behind = [&](SlotRange slots, auto is_meant) {
    return arrivals_of(forth, slots, [&](const FlowKey& flow) { return is_meant(flow.dst); }).second ||
           arrivals_of(back, slots, [&](const FlowKey& flow) { return is_meant(flow.src); }).second;
  };
  if (is_behind(window.slots, is_host)) return false;
  bool joined = true;
  for (const Stretch* stretch : {&forth, &back}) {
    for (const Stage stage : {stretch->from, stretch->to}) joined &= window.require_deep(stretch->track, stage);
  }
  const SlotRange slots = window.deep_slots();
  if (!joined || is_behind(slots, is_host)) return false;
  return (needs_no_answer && !is_behind(slots, is_in_subnet)) ||
         arrivals_of(back, slots, [&](const FlowKey& flow) { return flow.src == host; }).first > 0;
}

}  // namespace

void excuse_answered(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets) {
  const bool edits_tcp = shows_tcp_edited(back);
  std::vector<Loose> answers(back.strangers().begin(), back.strangers().end());
  std::erase_if(answers,
                [&](const Loose& one) { return one.hidden_by != nullptr || (edits_tcp && one.account->is_tcp()); });
  for (const Circle& circle : circles) excuse_within(circle, window, forth, back, answers, packets);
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
  // Sampling may pass over every answer. A ping that vanishes inside a site, where little else does, then has to do.
  const auto lists_some = [](const Block& block) { return block.evidence.witness_zero_bits != 0; };
  const auto sent = static_cast<ptrdiff_t>(records_in(track.blocks(window.from, window.own_slots)));
  const bool needs_no_answer =
      window.route.network->one_in > 1 && window.route.stages[handoffs] != 0 &&
      std::ranges::any_of(window.route.reverse->blocks(opposite(window.from), window.slots), lists_some) &&
      std::ranges::count_if(packets, [&](const Packet& packet) { return is_suspect(packet) && !is_ping(packet); }) *
              heavy_loss <=
          sent;
  boost::unordered_flat_map<Address, bool> routers;
  for (Packet& packet : packets) {
    if (!is_suspect(packet) || !is_ping(packet)) continue;
    const FlowKey& flow = track.flow(packet.group->flow);
    const auto [router, is_new] = routers.try_emplace(flow.dst);
    if (is_new) router->second = is_before_the_tap(window, flow.dst, needs_no_answer);
    if (router->second) packet.give_up(Reason::address_moved, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
