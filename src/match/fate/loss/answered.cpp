#include "match/fate/loss/answered.h"

namespace sojourn::match {
namespace {

/// Ever wider circles around a flow's far end.
enum class Circle : uint8_t { flow, pair, host, subnet, path };

template <Circle Width, bool Back>
uint64_t key_of(const Account& account) {
  if (Width == Circle::path) return 0;
  if (!account.has_addresses) return Back ? account.name : ~account.name;
  FlowKey flow = account.flow;
  if (!Back) flow = {flow.dst, flow.src, flow.dst_port, flow.src_port, flow.proto};
  // Answers that are only witnesses go by their tags.
  if (Width == Circle::flow) return Ledger::tagged_name(flow);
  if (Width > Circle::pair) flow.dst = {};
  if (Width > Circle::host) std::fill(flow.src.begin() + (is_ipv4(flow.src) ? 15 : 8), flow.src.end(), 0);
  return boost::hash_value(std::pair(flow.src, flow.dst));
}

template <Circle Width>
void excuse_within(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets) {
  // Strays and pings speak only for their own hosts, and so do the strangers of a device that rewrites one direction.
  constexpr bool wide = Width > Circle::host;
  boost::unordered_flat_map<uint64_t, std::vector<Time>> answers;
  const bool edits_tcp = shows_tcp_edited(back);
  for (const Loose& answer : back.strangers()) {
    const Account& flow = *answer.account;
    if (answer.hidden_by != nullptr || (wide && flow.is_icmp()) || (Width == Circle::flow && flow.name > UINT16_MAX))
      continue;
    if (!flow.is_tcp() || !edits_tcp) answers[key_of<Width, true>(flow)].push_back(answer.at);
  }
  if (answers.empty()) return;
  const Trails asked(forth, key_of<Width, false>);
  const Trails answered(back, key_of<Width, true>);
  const Time trip = usual_longest_delay + window.slack;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::missing) continue;
    const uint64_t key = key_of<Width, false>(forth.account_of(packet.group->flow));
    const auto found = answers.find(key);
    if (found == answers.end() || (wide && found->second.size() < more_than_strays + 2 * back.missing().size()))
      continue;
    const auto silent = [&](Time from, Time to) {
      return asked.at(key).matched_within(from, to) + answered.at(key).matched_within(from, to) == 0;
    };
    const Time sent = packet.sent->at();
    if (silent(std::min(sent + trip, found->second.back() - (wide ? trip : 0)), window.end()) ||
        silent(window.begin(), std::max(sent, found->second.front() + (wide ? trip : -trip))))
      packet.give_up(Reason::address_moved, window.route.stages[window.to]);
  }
}

/// Whether pings to `host` were answered, with no record at the far stage, at any time that a verdict can read.
bool answers_pings(Window& window, const Address& host) {
  const Stretch back = reverse_stretch(window, window.from, window.to);
  const Time memory = window.longest_memory();
  if (!window.require_deep(back.track, back.from, memory) || !window.require_deep(back.track, back.to, memory))
    return false;
  const SlotRange slots = window.deep_slots(memory);
  if (!window.blindness(window.to, window.slots).empty()) return false;
  bool answered = false;
  for (const Block& block : back.track.blocks(back.to, {slots.begin + slots_per_second, slots.end - 1})) {
    for (const Group* group : block.groups) {
      if (back.track.flow(group->flow).src != host) continue;
      if (!group->within(back.from, slots).empty()) return false;
      answered = true;
    }
  }
  return answered;
}

}  // namespace

void excuse_pings(Window& window, std::span<Packet> packets) {
  if (window.route.network->one_in == 1 || window.to != stage_count - 1) return;
  boost::unordered_flat_map<Address, bool> routers;
  for (Packet& packet : packets) {
    const FlowKey& flow = window.route.track->flow(packet.group->flow);
    // Only those that reached the site's hand-offs, if it has any.
    if (packet.fate != Fate::missing || !Account{flow}.is_icmp() ||
        (window.route.stages[window.to - 1] != 0 && packet.group->within(window.to - 1, window.slots).empty()))
      continue;
    const auto [router, is_new] = routers.try_emplace(flow.dst);
    if (is_new) router->second = answers_pings(window, flow.dst);
    if (router->second) packet.give_up(Reason::address_moved, window.route.stages[window.to]);
  }
}

void excuse_answered(const Window& window, Ledger& forth, const Ledger& back, std::span<Packet> packets) {
  excuse_within<Circle::flow>(window, forth, back, packets);
  excuse_within<Circle::pair>(window, forth, back, packets);
  excuse_within<Circle::host>(window, forth, back, packets);
  excuse_within<Circle::subnet>(window, forth, back, packets);
  excuse_within<Circle::path>(window, forth, back, packets);
}

}  // namespace sojourn::match
