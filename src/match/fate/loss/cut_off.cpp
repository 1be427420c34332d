#include "match/fate/loss/cut_off.h"

#include <ranges>

#include "config/routes.h"
#include "match/fate/loss/cut_off_signs.h"
#include "match/fate/loss/far_names.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/partners.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// When the first and the last packet to a subnet left, of the sampled ones that arrived, on the lane or off it.
struct Matches {
  Time first = INT64_MAX;
  Time last = INT64_MIN;
};
using MatchesBySubnet = boost::unordered_flat_map<packet::Place, Matches>;

/// Walks from one end of the window until every subnet has a match. Only within the second is its time exact.
void note_matches(const Window& window, auto blocks, Time Matches::*end, MatchesBySubnet& subnets) {
  const Track& track = *window.route.track;
  const bool wants_first = end == &Matches::first;
  const StageTraces traces(window.route, window.route.stages[window.to], window.slots);
  StrangeSubnets strange(window);
  size_t unmatched = subnets.size();
  for (const Block& block : blocks) {
    for (const Group* group : block.groups) {
      if (unmatched == 0 && !window.own_slots.contains(block.slot)) return;
      // Of twins, the first may be the one that arrived.
      const Sighting& sent = group->within(window.from, window.slots).front();
      if (sent.slot != block.slot) continue;
      const auto found = subnets.find(to_subnet(track.flow(group->flow).dst));
      if (found == subnets.end()) continue;
      if (group->within(window.to, window.slots).empty() &&
          (!traces.find(track, *group, sent, {slot_holding(sent.at() - window.slack) - 1, window.slots.end}).is_sure ||
           strange.has(track.flow(group->flow).dst)))
        continue;
      Time& time = found->second.*end;
      unmatched -= time == Matches().*end ? 1 : 0;
      time = wants_first ? std::min(time, sent.at()) : std::max(time, sent.at());
    }
  }
}

struct CutOffExcuse {
  Reason reason = Reason::inconclusive;
  bool is_for_blindness = false;    ///< Its only signs are answers that a blind far probe may have missed.
  NodeSet deaf = 0;                 ///< It has no sign, but these near probes were blind and may have missed one.
  bool ends_with_the_path = false;  ///< It holds only for the packets that left while other subnets got theirs.
};

/// Asks for input only as each question needs it.
class Inquiry {
 public:
  /// Only the blindness of the near probes that are `heeded` raises a doubt.
  Inquiry(Window& window, const std::function<PacketBalance&()>& back, NodeSet heeded)
      : window_(window), back_(back), heeded_(heeded) {}

  /// For a subnet to which no sampled packet gets through in the slots `unmatched`, which are open at one end.
  [[nodiscard]] std::optional<CutOffExcuse> about_subnet(const Address& host, SlotRange unmatched, bool to_the_end) {
    const Silence silence = usual().silence_of(host, unmatched, to_the_end);
    // Packets that expire make a subnet look singled out.
    if (silence.asked_alone >= least_run && !signs().questions_to(host).may_expire)
      return about_singled_out(host, silence, unmatched, to_the_end);
    if (silence.asked < least_answers) return std::nullopt;
    if (const auto excuse = about_outage(host, silence)) return excuse;
    return to_the_end ? about_unheard_move(host, silence) : std::nullopt;
  }

  [[nodiscard]] bool holds_for(const CutOffExcuse& excuse, const Address& host, Time sent) {
    return !excuse.ends_with_the_path || signs().was_open_to_others(host, sent);
  }

  [[nodiscard]] std::optional<CutOffExcuse> about_ping(const Address& host) {
    const packet::Place answerer = packet::place_of(host, packet::host_place);
    if (usual().left(answerer) > 0) return std::nullopt;
    // A router's answer that is lost on its way back has still passed its site's hand-offs.
    if (usual().is_behind(host) && usual().strangers(answerer, window_.slots, false) == 0 &&
        at_destination_handoffs(*window_.route.reverse)[answerer].peak() == 0)
      return std::nullopt;
    const Whereabouts* counts = deep();
    if (counts == nullptr || counts->left(answerer) > 0) return std::nullopt;
    if (counts->strangers(answerer, window_.deep_slots()) > 0 && counts->sees_the_way_back(host))
      return CutOffExcuse{Reason::address_moved};
    // The far stage was blind when it answered, and has never seen it since.
    if (counts->strangers(answerer, window_.deep_slots(), false) > 0 && counts->sees_the_way_back(host))
      return CutOffExcuse{.is_for_blindness = true};
    // Routers need not answer, and nothing shows that this subnet has ever been behind the tap.
    return inconclusive_if(!counts->is_behind(host) && (counts->is_overtaken(host) || ends_within_site(host) ||
                                                        signs().askers_hearing_outside(host, window_.slots, 0) > 0));
  }

 private:
  static std::optional<CutOffExcuse> inconclusive_if(bool doubt) {
    return doubt ? std::optional(CutOffExcuse()) : std::nullopt;
  }

  /// The path works, so the subnet is down or elsewhere. Any sign of an answer will do.
  [[nodiscard]] std::optional<CutOffExcuse> about_singled_out(const Address& host, const Silence& silence,
                                                              SlotRange unmatched, bool to_the_end) {
    const auto proof = [&](const Whereabouts& counts, SlotRange silent) -> std::optional<CutOffExcuse> {
      const int64_t answers = counts.strangers(from_subnet(host), silent);
      if (answers < least_answers) return std::nullopt;
      const bool may_be_strays = trickle * trickle * answers < silence.asked;
      return CutOffExcuse{may_be_strays || counts.answers_another_way(host, silent) ? Reason::inconclusive
                                                                                    : Reason::address_moved};
    };
    if (const auto excuse = proof(usual(), silence.slots)) return excuse;
    const Whereabouts* counts = deep();
    if (counts == nullptr) return std::nullopt;
    const SlotRange silent = to_the_end ? counts->silence_of(host, unmatched, true).slots : silence.slots;
    if (const auto excuse = proof(*counts, silent)) return excuse;
    const auto hears_strangers = [&](bool sure) {
      return counts->strangers(from_subnet(host), silent, sure) > 0 || counts->hears_a_gateway(host, silent, sure);
    };
    if (hears_strangers(false)) return CutOffExcuse{.is_for_blindness = !hears_strangers(true)};
    if (counts->hears_nobody(host, silent) || is_near_blind(host, silent, silence)) {
      CutOffExcuse excuse;
      for (const Blindness& span : near_blindness(silent)) excuse.deaf |= span.nodes;
      return excuse;
    }
    return about_disguises(host, {silent.begin + usual().trip(), silent.end}, silence.slots, silence.asked);
  }

  /// Nothing gets through. Strays and slow packets come in an outage too, so it takes more to doubt one.
  [[nodiscard]] std::optional<CutOffExcuse> about_outage(const Address& host, const Silence& silence) {
    const SlotRange silent = silence.slots;
    if (usual().answers_another_way(host, silent)) return std::nullopt;
    const int64_t answers = usual().strangers(from_subnet(host), silent);
    if (answers >= least_answers + usual().left(from_subnet(host)) / (2 * trickle)) {
      const bool is_clear = usual().is_most_of_the_traffic(silence) && trickle * answers > 2 * silence.asked;
      return CutOffExcuse{is_clear ? Reason::address_moved : Reason::inconclusive};
    }
    // The subnet may have moved just before the outage, and then only the answers to this second's packets come.
    const bool is_fresh = silent.begin >= window_.own_slots.begin;
    const SlotRange answering{silent.begin + (is_fresh ? 0 : usual().trip()), silent.end};
    const Questions& questions = signs().questions_to(host);
    if (2 * signs().askers_hearing_outside(host, answering, is_fresh ? 0 : silence.asked) > questions.askers.size())
      return CutOffExcuse();
    if (!is_fresh || std::cmp_less(questions.overtaken, least_answers) || questions.may_expire) return std::nullopt;
    return about_disguises(host, answering, silent,
                           static_cast<int64_t>(questions.overtaken) * window_.route.network->one_in);
  }

  /// A subnet that fell silent before the others may have moved, and the outage have taken all its answers. What was
  /// sent to it in the outage is lost wherever it lives.
  [[nodiscard]] std::optional<CutOffExcuse> about_unheard_move(const Address& host, const Silence& silence) {
    const Questions& questions = signs().questions_to(host);
    if (std::cmp_less(questions.overtaken, least_answers) || questions.may_expire ||
        !usual().hears_nobody(host, silence.slots))
      return std::nullopt;
    return CutOffExcuse{.ends_with_the_path = true};
  }

  [[nodiscard]] std::optional<CutOffExcuse> about_disguises(const Address& host, SlotRange answering, SlotRange silent,
                                                            int64_t asked) {
    if (signs().are_strangers_enough(silent, asked, false))
      return CutOffExcuse{.is_for_blindness = !signs().are_strangers_enough(silent, asked, true)};
    return inconclusive_if(signs().askers_hearing_outside(host, answering, asked) > 0 ||
                           signs().hears_a_tunnel(host, answering, asked));
  }

  /// Whether any answer went round the far stage, as far back as a verdict reads. One blink may then hide the next.
  [[nodiscard]] bool answers_seldom(const Address& host) {
    const Track& back = *window_.route.reverse;
    const Time memory = window_.longest_memory();
    if (!window_.require_deep(back, opposite(window_.to), memory) ||
        !window_.require_deep(back, opposite(window_.from), memory))
      return true;
    const SlotRange slots = window_.deep_slots(memory);
    const auto answers_at = [&](Stage stage) {
      return Volumes(back, opposite(stage), slots, false)[from_subnet(host)].sum(slots);
    };
    return answers_at(window_.from) > trickle * answers_at(window_.to);
  }

  [[nodiscard]] std::vector<Blindness> near_blindness(SlotRange slots) const {
    std::vector<Blindness> spans = window_.blindness(window_.from, slots);
    std::erase_if(spans, [&](const Blindness& span) { return (span.nodes & heeded_) == 0; });
    return spans;
  }

  /// Whether it may have missed every answer: it did not listen for one whole second in which some were due.
  [[nodiscard]] bool is_near_blind(const Address& host, SlotRange silent, const Silence& silence) {
    const Spells blind(near_blindness(silent));
    if (blind.empty()) return false;
    // Nor can it then show that an outside tunnel ran without the subnet's packets.
    const TunnelFrames tunnels = tunnel_frames(window_, *window_.route.track, window_.to, window_.slots);
    if (2 * (tunnels.old.sum(silence.slots) + tunnels.fresh.sum(silence.slots)) >= silence.asked) return true;
    const SlotRange due{silence.slots.begin + usual().trip(), silence.slots.end};
    if (silence.asked * slots_per_second < least_run * (silence.slots.end - silence.slots.begin)) return true;
    for (Slot slot = due.begin; slot + slots_per_second <= due.end; ++slot) {
      if (blind.find(time_of(slot - usual().trip()), time_of(slot + slots_per_second)) == nullptr)
        return answers_seldom(host);
    }
    return true;
  }

  /// Of either track. Empty unless the segment runs from them, or past them, to the edges.
  [[nodiscard]] Volumes at_destination_handoffs(const Track& track) const {
    const Stage handoffs = destination_handoffs;
    const bool are_passed = window_.from <= handoffs && handoffs < window_.to && window_.require(handoffs);
    const SlotRange slots = are_passed ? window_.slots : SlotRange();
    const Stage stage = window_.stage_of(track, handoffs);
    return {track, stage, slots, !Volumes::are_reported(track, stage, slots)};
  }

  /// Whether packets to the subnet came as far as its site's hand-offs, and next to no others that could show an outage
  /// there.
  [[nodiscard]] bool ends_within_site(const Address& host) {
    const Volumes entered = at_destination_handoffs(*window_.route.track);
    const int64_t own = entered[to_subnet(host)].sum(window_.slots);
    return own > 0 && entered.all().sum(window_.slots) - own < least_run;
  }

  const AnswerSigns& signs() { return signs_ ? *signs_ : signs_.emplace(window_, back_, usual().trip()); }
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
  const std::function<PacketBalance&()>& back_;
  NodeSet heeded_;
  std::optional<AnswerSigns> signs_;
  std::optional<Whereabouts> usual_;
  std::optional<Whereabouts> deep_;
};

/// The far probes that were blind at some time in the window. All of them if none was, since answers reach further
/// back.
NodeSet blind_far_probes(const Window& window) {
  NodeSet blind = 0;
  for (const Blindness& span : window.blindness(window.to, window.slots)) blind |= span.nodes;
  return blind != 0 ? blind : window.route.stages[window.to];
}

}  // namespace

void excuse_cut_off(Window& window, const std::function<PacketBalance&()>& back, std::span<Packet> packets) {
  const auto flow_of = [&](const Packet& packet) -> auto& { return window.route.track->flow(packet.group->flow); };
  const auto is_suspect = [&](const Packet& packet) {
    // A group neither moves nor answers.
    return packet.fate == Fate::missing && flow_of(packet).proto != packet::protocol::esp &&
           !config::is_multicast({flow_of(packet).dst, 128});
  };
  MatchesBySubnet subnets;
  for (const Packet& packet : packets) {
    if (is_suspect(packet)) subnets.try_emplace(to_subnet(flow_of(packet).dst));
  }
  if (subnets.empty()) return;
  const std::span<const Block> blocks = window.route.track->blocks(window.from, window.slots);
  note_matches(window, blocks, &Matches::first, subnets);
  note_matches(window, std::views::reverse(blocks), &Matches::last, subnets);

  // What entered a circuit with no third end did not go to a host that has moved, whatever other circuits' taps missed.
  NodeSet heeded = 0;
  for (const Packet& packet : packets) {
    const Node exit = packet.sent->node;
    if (!is_suspect(packet) || heeded.contains(exit)) continue;
    heeded |= window.to == destination_handoffs && sole_ends_of(window.route, exit) != 0 ? only(exit) : ~NodeSet{0};
  }
  Inquiry inquiry(window, back, heeded);
  const NodeSet blind = blind_far_probes(window);
  boost::unordered_flat_map<Address, std::optional<CutOffExcuse>> routers;
  std::array<boost::unordered_flat_map<packet::Place, std::optional<CutOffExcuse>>, 2> silences;
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const FlowKey& flow = flow_of(packet);
    const auto ask = [&](SlotRange unmatched, bool to_the_end) {
      const auto [known, is_new] = silences[to_the_end ? 1 : 0].try_emplace(to_subnet(flow.dst));
      if (is_new) known->second = inquiry.about_subnet(flow.dst, unmatched, to_the_end);
      const std::optional<CutOffExcuse>& found = known->second;
      return found && inquiry.holds_for(*found, flow.dst, packet.sent->at()) ? found : std::nullopt;
    };
    std::optional<CutOffExcuse> excuse;
    if (packet::is_icmp(flow)) {
      const auto [router, is_new] = routers.try_emplace(flow.dst);
      if (is_new) router->second = inquiry.about_ping(flow.dst);
      excuse = router->second;
    }
    const auto [first, last] = subnets.at(to_subnet(flow.dst));
    const Time sent = packet.sent->at();
    if (!excuse && last <= sent + copy_spacing) excuse = ask({slot_holding(last), latest_slot}, true);
    if (!excuse && first >= sent) excuse = ask({earliest_slot, slot_holding(first) + 1}, false);
    if (!excuse) continue;
    const NodeSet far = excuse->is_for_blindness ? blind : window.route.stages[window.to];
    packet.mark_unknown(excuse->reason, excuse->deaf != 0 ? excuse->deaf : far);
  }
}

}  // namespace sojourn::match
