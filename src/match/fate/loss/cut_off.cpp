#include "match/fate/loss/cut_off.h"

#include <boost/container/flat_set.hpp>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/volumes.h"

namespace sojourn::match {
namespace {

/// A stage sees nothing of some packets if it counts under this share of them. Slow packets reach a subnet's old place
/// for seconds, counts are rounded, and a tap may repeat each frame.
constexpr int64_t trickle = 8;
/// Fewer packets in a row may all be lost by chance, and fewer answers may be strays or slow.
constexpr int64_t least_run = 6;
constexpr int64_t least_answers = 4;

packet::Place to_subnet(const Address& address) { return packet::place_of(address, packet::destination_place); }

packet::Place from_subnet(const Address& address) { return packet::place_of(address, packet::source_place); }

/// When the first and the last packet to a subnet left, of the sampled ones that arrived.
struct Matches {
  Time first = INT64_MAX;
  Time last = INT64_MIN;
};
using MatchesBySubnet = boost::unordered_flat_map<packet::Place, Matches>;

/// Stops once every subnet has a match, unless `to_the_end`.
void note_matches(const Window& window, SlotRange slots, bool to_the_end, MatchesBySubnet& subnets) {
  const Track& track = *window.route.track;
  size_t unmatched = subnets.size();
  for (const Block& block : track.blocks(window.from, slots)) {
    for (const Group* group : block.groups) {
      const auto sent = group->within(window.from, window.slots);
      // Of twins, the first may be the one that arrived.
      if (group->within(window.to, window.slots).empty() || !slots.contains(sent.front().slot)) continue;
      const auto found = subnets.find(to_subnet(track.flow(group->flow).dst));
      if (found == subnets.end()) continue;
      Matches& matches = found->second;
      unmatched -= matches.last < time_of(slots.begin) ? 1 : 0;
      matches = {std::min(matches.first, sent.front().at()), std::max(matches.last, sent.front().at())};
      if (unmatched == 0 && !to_the_end) return;
    }
  }
}

/// The slots, up to an end of the window, in which a subnet gets nothing.
struct Silence {
  SlotRange slots;
  int64_t asked = 0;        ///< The packets sent to it.
  int64_t asked_alone = 0;  ///< Those sent while other subnets got theirs.
};

/// The counts of both directions over some slots.
class Census {
 public:
  /// Answers are looked for at the near stage, and with `everywhere` at those in between.
  Census(const Window& window, SlotRange slots, bool everywhere)
      : window_(window),
        slots_(slots),
        trip_((usual_longest_delay + window.slack) / slot_time + 1),
        last_heard_(everywhere ? window.to - 1 : window.from),
        by_samples_(lacks_places()),
        sent_(*window.route.track, window.from, slots, by_samples_),
        arrived_(*window.route.track, window.to, slots, by_samples_),
        left_(*window.route.reverse, opposite(window.to), slots, by_samples_),
        far_blind_(window.blindness(window.to, slots)) {
    for (Stage stage = window.from; stage <= last_heard_; ++stage)
      heard_.emplace_back(*window.route.reverse, opposite(stage), slots, by_samples_);
  }

  /// Those in which answers to the packets of a silence, and to no earlier ones, come back.
  [[nodiscard]] SlotRange answer_slots(SlotRange silent) const { return {silent.begin + trip_, silent.end}; }
  [[nodiscard]] bool ever_reaches(const Address& host) const { return arrived_[to_subnet(host)].sum(slots_) > 0; }

  /// The one that runs to the window's end, or else from its start, in which most is sent and least arrives.
  [[nodiscard]] Silence silence_of(const Address& host, bool to_the_end) const {
    const Series& sent = sent_[to_subnet(host)];
    const Series& arrived = arrived_[to_subnet(host)];
    const Slot due_end = slots_.end - trip_;
    Silence best{};
    Silence run;
    int64_t lead = to_the_end ? -trickle * arrived.sum({due_end, slots_.end})
                              : -trickle * arrived.sum({slots_.begin, slots_.begin + trip_});
    for (int64_t step = 0, best_lead = 0; step < due_end - slots_.begin; ++step) {
      const Slot slot = to_the_end ? due_end - 1 - step : slots_.begin + step;
      run = {to_the_end ? SlotRange{slot, slots_.end} : SlotRange{slots_.begin, slot + 1}, run.asked + sent[slot],
             run.asked_alone + (is_singled_out(host, slot) ? sent[slot] : 0)};
      lead += sent[slot] - trickle * arrived[to_the_end ? slot : slot + trip_];
      // Answers may come to packets that were lost to the count, so the silence is taken to be as long as it can be.
      if (lead > 0 && lead >= best_lead) std::tie(best, best_lead) = std::pair(run, lead);
    }
    return best;
  }

  /// The packets from a place that came back in these slots, if the far stage saw next to none leave. Those that it
  /// may have missed while blind are not `sure`.
  [[nodiscard]] int64_t strangers(packet::Place source, SlotRange slots, bool sure = true) const {
    int64_t most = 0;
    for (const Volumes& stage : heard_) {
      int64_t heard = 0;
      for (Slot slot = slots.begin + trip_; slot < slots.end; ++slot)
        heard += sure && far_blind_.find(time_of(slot - trip_), time_of(slot + 1)) != nullptr ? 0 : stage[source][slot];
      most = std::max(most, heard);
    }
    return left_[source].sum(slots) * trickle <= most ? most : 0;
  }
  [[nodiscard]] int64_t left(packet::Place source) const { return left_[source].sum(slots_); }
  [[nodiscard]] bool is_all_there_is(const Silence& silence) const {
    return sent_.all().sum(silence.slots) < 2 * silence.asked;
  }

  /// Whether a NAT or a tunnel sends back about as much as the subnet is asked, at some time in its silence.
  [[nodiscard]] bool hears_a_gateway(const Address& host, SlotRange silent) const {
    const Series& sent = sent_[to_subnet(host)];
    return std::ranges::any_of(heard_.front().by_place(), [&](const auto& source) {
      if (source.first < packet::places_of_a_kind || strangers(source.first, silent) < least_answers) return false;
      for (Slot slot = silent.begin; slot < silent.end; ++slot) {
        if (sent[slot] > 0 && source.second[slot] * trickle >= sent[slot]) return true;
      }
      return false;
    });
  }

  /// Whether the way back, which carries other subnets' packets at other times, fell silent in a subnet's silence.
  [[nodiscard]] bool hears_nobody(const Address& host, SlotRange silent) const {
    const Series& sent = sent_[to_subnet(host)];
    Slot mute = 0;
    Slot longest = 0;
    for (Slot slot = silent.begin; slot < silent.end; ++slot) {
      mute = sent[slot - trip_] > 0 && heard_.front().all()[slot] == 0 ? mute + 1 : 0;
      longest = std::max(longest, mute);
    }
    Series others(slots_);
    for (const auto& [place, heard] : heard_.front().by_place()) {
      if (place < packet::places_of_a_kind || place == from_subnet(host)) continue;
      for (Slot slot = slots_.begin; slot < slots_.end; ++slot) others.add(slot, heard[slot]);
    }
    return longest >= slots_per_second && others.peak() >= least_answers;
  }

  /// Whether a subnet got packets as the window began and gets none as it ends, while others still do.
  [[nodiscard]] bool has_stopped(const Address& host) const {
    const Series& arrived = arrived_[to_subnet(host)];
    const SlotRange last{slots_.end - slots_per_second, slots_.end};
    return arrived.sum(last) * trickle < arrived.peak() && arrived.sum(slots_) >= least_run &&
           arrived_.all().sum(last) - arrived.sum(last) >= least_answers;
  }

 private:
  /// Whether a subnet did not get what it was sent in a slot, though others got theirs from before it until after.
  [[nodiscard]] bool is_singled_out(const Address& host, Slot slot) const {
    const Series& arrived = arrived_[to_subnet(host)];
    const int64_t sent = sent_[to_subnet(host)][slot];
    const auto others_cross = [&](Slot at) {
      return (arrived_.all()[at] - arrived[at]) * trickle > sent_.all()[slot] - sent;
    };
    return 2 * arrived.sum({slot, slot + trip_ + 1}) <= sent && others_cross(slot - 1) && others_cross(slot) &&
           others_cross(slot + trip_);
  }

  [[nodiscard]] bool lacks_places() const {
    const Route& route = window_.route;
    bool reported = Volumes::are_reported(*route.track, window_.from, slots_) &&
                    Volumes::are_reported(*route.track, window_.to, slots_) &&
                    Volumes::are_reported(*route.reverse, opposite(window_.to), slots_);
    for (Stage stage = window_.from; stage <= last_heard_; ++stage)
      reported &= Volumes::are_reported(*route.reverse, opposite(stage), slots_);
    return !reported;
  }

  const Window& window_;
  SlotRange slots_;
  Slot trip_;
  Stage last_heard_;
  bool by_samples_;
  Volumes sent_;
  Volumes arrived_;
  Volumes left_;
  std::vector<Volumes> heard_;
  Spells far_blind_;
};

/// Asks for input only as each question needs it.
class Inquiry {
 public:
  Inquiry(Window& window, const std::function<Ledger&()>& back) : window_(window), back_(back) {}

  /// For a subnet to which no sampled packet gets through any longer, or yet.
  [[nodiscard]] std::optional<Reason> about_subnet(const Address& host, bool to_the_end) {
    const Silence silence = usual().silence_of(host, to_the_end);
    if (silence.asked_alone < least_run) {
      // A near stage that goes blind counts neither the questions nor the answers.
      if (to_the_end && usual().has_stopped(host) && is_near_blind({window_.own_slots.begin, window_.slots.end}))
        return Reason::inconclusive;
      return silence.asked >= least_answers ? during_outage(host, silence) : std::nullopt;
    }
    if (usual().strangers(from_subnet(host), silence.slots) >= least_answers) return Reason::address_moved;
    const Census* census = deep();
    if (census == nullptr) return std::nullopt;
    const SlotRange silent = to_the_end ? census->silence_of(host, true).slots : silence.slots;
    if (census->strangers(from_subnet(host), silent) >= least_answers) return Reason::address_moved;
    const bool may_answer = census->strangers(from_subnet(host), silent, false) > 0 ||
                            census->hears_a_gateway(host, silent) || census->hears_nobody(host, silent) ||
                            is_near_blind(silent) || hears_strangers(silence) ||
                            askers_hearing(host, silent).first > 0 || hears_from_outside(packet::hidden_end, silent);
    return may_answer ? std::optional(Reason::inconclusive) : std::nullopt;
  }

  [[nodiscard]] std::optional<Reason> about_ping(const Address& host) {
    const packet::Place answerer = packet::place_of(host, packet::host_place);
    // A router between the far site's stages may answer to no avail.
    const bool has_inner_stage = window_.to == stage_count - 1 && window_.from < window_.to - 1;
    if (usual().left(answerer) > 0) return std::nullopt;
    if (usual().ever_reaches(host) && usual().strangers(answerer, window_.slots) == 0 &&
        !(has_inner_stage && answers_within_site(answerer)))
      return std::nullopt;
    const Census* census = deep();
    if (census == nullptr || census->left(answerer) > 0) return std::nullopt;
    if (census->strangers(answerer, window_.deep_slots()) > 0) return Reason::address_moved;
    // Routers need not answer, and nothing shows that this host has ever been behind the tap.
    if (census->ever_reaches(host)) return std::nullopt;
    const Silence silence = census->silence_of(host, true);
    if (silence.asked_alone == 0 && askers_hearing(host, silence.slots).first == 0) return std::nullopt;
    return Reason::inconclusive;
  }

 private:
  /// Strays and slow packets come in an outage too, so it takes more to doubt one.
  [[nodiscard]] std::optional<Reason> during_outage(const Address& host, const Silence& silence) {
    const int64_t answers = usual().strangers(from_subnet(host), silence.slots);
    if (answers >= least_answers + usual().left(from_subnet(host)) / (2 * trickle)) {
      const bool is_clear = usual().is_all_there_is(silence) && 2 * answers >= silence.asked;
      return is_clear ? Reason::address_moved : Reason::inconclusive;
    }
    const auto [hearing, askers] = askers_hearing(host, silence.slots);
    return 2 * hearing > askers || is_answered_in_samples(host, silence.slots) ? std::optional(Reason::inconclusive)
                                                                               : std::nullopt;
  }

  [[nodiscard]] bool is_near_blind(SlotRange slots) const { return !window_.blindness(window_.from, slots).empty(); }

  [[nodiscard]] bool answers_within_site(packet::Place answerer) const {
    const Stage handoffs = window_.to - 1;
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
    const SlotRange slots = usual().answer_slots(silent);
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
    const auto askers = strangers.empty() ? boost::container::flat_set<uint32_t>() : askers_of(host);
    return std::ranges::any_of(strangers, [&](const Loose& one) {
      const FlowKey& flow = one.account->flow;
      // A translated answer to an earlier packet is a stranger too, and all of a host's pings have one end.
      const bool is_telling = to_subnet(flow.src) == to_subnet(host) ||
                              (one.at >= time_of(usual().answer_slots(silent).begin) && !packet::is_icmp(flow));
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

  const Census& usual() { return usual_ ? *usual_ : usual_.emplace(window_, window_.slots, false); }

  /// Null if the verdict must be tried again.
  const Census* deep() {
    if (deep_) return &*deep_;
    bool joined = window_.require_deep(*window_.route.track, window_.from);
    for (Stage stage = window_.from; stage <= window_.to; ++stage)
      joined &= window_.require_deep(*window_.route.reverse, opposite(stage));
    return joined ? &deep_.emplace(window_, window_.deep_slots(), true) : nullptr;
  }

  Window& window_;
  const std::function<Ledger&()>& back_;
  std::optional<Census> usual_;
  std::optional<Census> deep_;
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
  const SlotRange own = window.own_slots;
  note_matches(window, {window.slots.begin, own.begin}, false, subnets);
  note_matches(window, {own.end, window.slots.end}, false, subnets);
  const auto is_steady = [&](const auto& subnet) {
    return subnet.second.first < time_of(own.begin) && subnet.second.last >= time_of(own.end);
  };
  if (!std::ranges::all_of(subnets, is_steady)) note_matches(window, own, true, subnets);

  Inquiry inquiry(window, back);
  enum Question : uint8_t { has_left, has_not_come, is_router };
  boost::unordered_flat_map<std::pair<Question, uint64_t>, std::optional<Reason>> known;
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const FlowKey& flow = flow_of(packet);
    const auto ask = [&](Question question) {
      const auto [answer, is_new] =
          known.try_emplace({question, question == is_router ? boost::hash_value(flow.dst) : to_subnet(flow.dst)});
      if (is_new)
        answer->second =
            question == is_router ? inquiry.about_ping(flow.dst) : inquiry.about_subnet(flow.dst, question == has_left);
      return answer->second;
    };
    const Matches& matches = subnets.at(to_subnet(flow.dst));
    std::optional<Reason> reason = packet::is_icmp(flow) ? ask(is_router) : std::nullopt;
    if (!reason && matches.last <= packet.sent->at() + copy_spacing) reason = ask(has_left);
    if (!reason && matches.first >= packet.sent->at()) reason = ask(has_not_come);
    if (reason) packet.give_up(*reason, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
