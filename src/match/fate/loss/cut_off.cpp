#include "match/fate/loss/cut_off.h"

#include <boost/container/flat_set.hpp>
#include <ranges>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/whereabouts.h"

namespace sojourn::match {
namespace {

/// When the first and the last packet to a subnet left, of the sampled ones that arrived.
struct Matches {
  Time first = INT64_MAX;
  Time last = INT64_MIN;
};
using MatchesBySubnet = boost::unordered_flat_map<packet::Place, Matches>;

/// Walks from one end of the window until every subnet has a match. Only within the second is its time exact.
void note_matches(const Window& window, auto blocks, Time Matches::*end, MatchesBySubnet& subnets) {
  const Track& track = *window.route.track;
  const bool wants_first = end == &Matches::first;
  size_t unmatched = subnets.size();
  for (const Block& block : blocks) {
    for (const Group* group : block.groups) {
      if (unmatched == 0 && !window.own_slots.contains(block.slot)) return;
      // Of twins, the first may be the one that arrived.
      const Sighting& sent = group->within(window.from, window.slots).front();
      if (sent.slot != block.slot || group->within(window.to, window.slots).empty()) continue;
      const auto found = subnets.find(to_subnet(track.flow(group->flow).dst));
      if (found == subnets.end()) continue;
      Time& time = found->second.*end;
      unmatched -= time == Matches().*end ? 1 : 0;
      time = wants_first ? std::min(time, sent.at()) : std::max(time, sent.at());
    }
  }
}

/// Asks for input only as each question needs it.
class Inquiry {
 public:
  Inquiry(Window& window, const std::function<Ledger&()>& back) : window_(window), back_(back) {}

  /// For a subnet to which no sampled packet gets through in the slots `unmatched`, which are open at one end.
  [[nodiscard]] std::optional<Reason> about_subnet(const Address& host, SlotRange unmatched, bool to_the_end) {
    const Silence silence = usual().silence_of(host, unmatched, to_the_end);
    if (silence.asked_alone >= least_run) return about_singled_out(host, silence, unmatched, to_the_end);
    // A near stage that goes blind counts neither the questions nor the answers.
    if (to_the_end && usual().has_stopped(host) && is_near_blind({window_.own_slots.begin, window_.slots.end}))
      return Reason::inconclusive;
    return silence.asked >= least_answers ? about_outage(host, silence) : std::nullopt;
  }

  [[nodiscard]] std::optional<Reason> about_ping(const Address& host) {
    const packet::Place answerer = packet::place_of(host, packet::host_place);
    if (usual().left(answerer) > 0) return std::nullopt;
    if (usual().ever_reaches(host) && usual().strangers(answerer, window_.slots) == 0 && !answers_within_site(answerer))
      return std::nullopt;
    const Whereabouts* counts = deep();
    if (counts == nullptr || counts->left(answerer) > 0) return std::nullopt;
    if (counts->strangers(answerer, window_.deep_slots()) > 0 && counts->sees_the_way_back(host))
      return Reason::address_moved;
    // Routers need not answer, and nothing shows that this subnet has ever been behind the tap.
    return inconclusive_if(!counts->ever_reaches(host) &&
                           (counts->is_overtaken(host) || askers_hearing(host, window_.slots).first > 0));
  }

 private:
  static std::optional<Reason> inconclusive_if(bool doubt) {
    return doubt ? std::optional(Reason::inconclusive) : std::nullopt;
  }

  /// The path works, so the subnet is down or elsewhere. Any sign of an answer will do.
  [[nodiscard]] std::optional<Reason> about_singled_out(const Address& host, const Silence& silence,
                                                        SlotRange unmatched, bool to_the_end) {
    const auto proof = [&](const Whereabouts& counts, SlotRange silent) -> std::optional<Reason> {
      if (counts.strangers(from_subnet(host), silent) < least_answers) return std::nullopt;
      return counts.answers_another_way(host, silent) ? Reason::inconclusive : Reason::address_moved;
    };
    if (const auto reason = proof(usual(), silence.slots)) return reason;
    const Whereabouts* counts = deep();
    if (counts == nullptr) return std::nullopt;
    const SlotRange silent = to_the_end ? counts->silence_of(host, unmatched, true).slots : silence.slots;
    if (const auto reason = proof(*counts, silent)) return reason;
    return inconclusive_if(counts->strangers(from_subnet(host), silent, false) > 0 || answered_at_first(host, silent) ||
                           counts->hears_a_gateway(host, silent) || hears_strangers(silence) ||
                           askers_hearing(host, silent).first > 0 || hears_from_outside(packet::hidden_end, silent) ||
                           counts->hears_nobody(host, silent) || is_near_blind(silent));
  }

  /// Nothing gets through. Strays and slow packets come in an outage too, so it takes more to doubt one.
  [[nodiscard]] std::optional<Reason> about_outage(const Address& host, const Silence& silence) {
    if (usual().answers_another_way(host, silence.slots)) return std::nullopt;
    const int64_t answers = usual().strangers(from_subnet(host), silence.slots);
    if (answers >= least_answers + usual().left(from_subnet(host)) / (2 * trickle)) {
      const bool is_clear = usual().is_most_of_the_traffic(silence) && trickle * answers > 2 * silence.asked;
      return is_clear ? Reason::address_moved : Reason::inconclusive;
    }
    // Outside traffic has no finer time than its slot, so the last answers to come may be to this second's packets.
    const Slot lead = silence.slots.begin >= window_.own_slots.begin ? usual().trip() : 0;
    const auto [hearing, askers] = askers_hearing(host, {silence.slots.begin - lead, silence.slots.end});
    return inconclusive_if(2 * hearing > askers || is_answered_in_samples(host, silence.slots));
  }

  /// As a silence begins, counts cannot tell new answers from the last old ones. Samples can.
  [[nodiscard]] bool answered_at_first(const Address& host, SlotRange silent) {
    const Track& track = *window_.route.reverse;
    const SlotRange read = window_.deep_slots();
    const SlotRange first{std::max(silent.begin - 1, read.begin + usual().trip()),
                          std::min(silent.begin + usual().trip(), read.end)};
    return std::ranges::any_of(track.blocks(opposite(window_.from), first), [&](const Block& block) {
      return std::ranges::any_of(block.groups, [&](const Group* group) {
        return to_subnet(track.flow(group->flow).src) == to_subnet(host) &&
               group->within(opposite(window_.to), read).empty();
      });
    });
  }

  [[nodiscard]] bool is_near_blind(SlotRange slots) const { return !window_.blindness(window_.from, slots).empty(); }

  /// A router's answer that is lost on its way back has still passed its site's hand-offs.
  [[nodiscard]] bool answers_within_site(packet::Place answerer) const {
    const Stage handoffs = window_.to - 1;
    if (window_.to != stage_count - 1 || window_.from == handoffs) return false;
    window_.require(handoffs);
    const Track& track = *window_.route.reverse;
    const bool by_samples = !Volumes::are_reported(track, opposite(handoffs), window_.slots);
    return Volumes(track, opposite(handoffs), window_.slots, by_samples)[answerer].sum(window_.slots) > 0;
  }

  /// The ends to which a subnet's answers go. A NAT on their way back leaves those alone.
  [[nodiscard]] boost::container::flat_set<uint32_t> askers_of(const Address& host) const {
    const Track& track = *window_.route.track;
    std::vector<uint32_t> ends;
    for (const Block& block : track.blocks(window_.from, window_.slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        const FlowKey& flow = track.flow(group.flow);
        if (to_subnet(flow.dst) == to_subnet(host)) ends.push_back(end_of(reversed(flow), packet::Side::destination));
      });
    }
    return {ends.begin(), ends.end()};
  }

  /// How many of a subnet's askers get packets from outside, and how many there are.
  [[nodiscard]] std::pair<size_t, size_t> askers_hearing(const Address& host, SlotRange silent) {
    const auto askers = askers_of(host);
    const SlotRange slots{silent.begin + usual().trip(), silent.end};
    return {std::ranges::count_if(askers, [&](uint32_t end) { return hears_from_outside(end, slots); }), askers.size()};
  }

  [[nodiscard]] std::span<const Loose> strangers_in(SlotRange silent) const {
    const Stretch back = reverse_stretch(window_, window_.from, window_.to);
    if (!Ledger::may_have_strangers(window_, back, {std::max(silent.begin - 1, window_.slots.begin), silent.end},
                                    window_.slack))
      return {};
    return between(back_().strangers(), time_of(silent.begin - 1), time_of(silent.end));
  }

  /// Answers that are wrapped, or translated at both ends, say nothing of themselves but their number.
  [[nodiscard]] bool hears_strangers(const Silence& silence) const {
    return std::ssize(strangers_in(silence.slots)) * window_.route.network->one_in * 2 * trickle >= silence.asked;
  }

  [[nodiscard]] bool is_answered_in_samples(const Address& host, SlotRange silent) {
    const std::span<const Loose> strangers = strangers_in(silent);
    if (strangers.empty()) return false;
    const auto askers = askers_of(host);
    // A silence's first slot may still have a trickle.
    const Time last_old_answer =
        time_of(silent.begin) + slot_time / 2 + std::min(back_().delays().most, usual_longest_delay) + window_.slack;
    return std::ranges::any_of(strangers, [&](const Loose& one) {
      const FlowKey& flow = one.account->flow;
      // Where the way back translates between the stages, the answers to earlier packets are strangers too. And all
      // of a host's pings have one end.
      const bool is_new = !one.account->trail.matched.empty() || one.at >= last_old_answer;
      const bool is_telling = to_subnet(flow.src) == to_subnet(host) || (is_new && !packet::is_icmp(flow));
      return one.hidden_by == nullptr && is_telling && askers.contains(end_of(flow, packet::Side::destination));
    });
  }

  /// By name, or by its bit in most of the batches that have bits.
  [[nodiscard]] bool hears_from_outside(uint32_t end, SlotRange slots) const {
    bool heard = false;
    for_each_node(window_.route.stages[window_.from], [&](Node node) {
      int lead = 0;
      for (const Held& held : window_.route.taps[node].holdings->batches(slots)) {
        const batch::OutsideTraffic& outside = held.header->outside;
        heard |= outside.names(end);
        if (!outside.unnamed_ends.empty()) lead += outside.may_hold(end) ? 1 : -1;
      }
      heard |= lead > 0;
    });
    return heard;
  }

  const Whereabouts& usual() { return usual_ ? *usual_ : usual_.emplace(window_, window_.slots, false); }

  /// Null if the verdict must be tried again.
  const Whereabouts* deep() {
    if (deep_) return &*deep_;
    bool joined = window_.require_deep(*window_.route.track, window_.from);
    for (Stage stage = window_.from; stage <= window_.to; ++stage)
      joined &= window_.require_deep(*window_.route.reverse, opposite(stage));
    return joined ? &deep_.emplace(window_, window_.deep_slots(), true) : nullptr;
  }

  Window& window_;
  const std::function<Ledger&()>& back_;
  std::optional<Whereabouts> usual_;
  std::optional<Whereabouts> deep_;
};

}  // namespace

void excuse_cut_off(Window& window, const std::function<Ledger&()>& back, std::span<Packet> packets) {
  const auto flow_of = [&](const Packet& packet) -> auto& { return window.route.track->flow(packet.group->flow); };
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && flow_of(packet).proto != packet::protocol::esp;
  };
  MatchesBySubnet subnets;
  for (const Packet& packet : packets) {
    if (is_suspect(packet)) subnets.try_emplace(to_subnet(flow_of(packet).dst));
  }
  if (subnets.empty()) return;
  const std::span<const Block> blocks = window.route.track->blocks(window.from, window.slots);
  note_matches(window, blocks, &Matches::first, subnets);
  note_matches(window, std::views::reverse(blocks), &Matches::last, subnets);

  Inquiry inquiry(window, back);
  boost::unordered_flat_map<Address, std::optional<Reason>> routers;
  std::array<boost::unordered_flat_map<packet::Place, std::optional<Reason>>, 2> silences;
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const FlowKey& flow = flow_of(packet);
    const auto ask = [&](SlotRange unmatched, bool to_the_end) {
      const auto [known, is_new] = silences[to_the_end ? 1 : 0].try_emplace(to_subnet(flow.dst));
      if (is_new) known->second = inquiry.about_subnet(flow.dst, unmatched, to_the_end);
      return known->second;
    };
    std::optional<Reason> reason;
    if (packet::is_icmp(flow)) {
      const auto [router, is_new] = routers.try_emplace(flow.dst);
      if (is_new) router->second = inquiry.about_ping(flow.dst);
      reason = router->second;
    }
    const auto [first, last] = subnets.at(to_subnet(flow.dst));
    const Time sent = packet.sent->at();
    if (!reason && last <= sent + copy_spacing) reason = ask({slot_holding(last), latest_slot}, true);
    if (!reason && first >= sent) reason = ask({earliest_slot, slot_holding(first) + 1}, false);
    if (reason) packet.give_up(*reason, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
