#include "match/fate/loss/outside.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/calm_spell.h"
#include "match/fate/loss/expired.h"
#include "match/fate/loss/local_frames.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A NAT is named if this share of the packets that nothing speaks for had their servers hear from outside in time.
constexpr double share_that_proves = 0.85;
/// A flow may have moved onto a detour just after matching this near the window's edge, too near for a surge to show.
constexpr Time window_edge = 1'000'000;

/// What a policy picks flows by, for a NAT or a tunnel. A key of zero is none.
constexpr std::array<Trails::Key, 4> policies{[](const Account& flow) { return flow.name + 1; }, by_host,
                                              by_destination_port, by_source_port};

/// One way in which missing packets may have passed: to their own ends, or encrypted.
struct Disguise {
  size_t packets = 0;  // Those that nothing speaks for, and that such frames could be.
  size_t flows_with_one_match = 0;
  boost::unordered_flat_map<std::pair<size_t, uint64_t>, size_t> by_policy;  // Where nothing with their key matches.
  bool is_at_work = false;
};

class Inquiry {
 public:
  Inquiry(Window& window, const Outside& outside, Ledger& ledger, std::span<Packet> packets)
      : window_(window), outside_(outside), ledger_(ledger), suspects_(suspects_of(window, ledger, packets)) {
    // Neither the packets nor the outside frames were counted while the far stage was blind.
    std::erase_if(suspects_, [&](const Suspect& one) {
      return one.packet == nullptr && blind_.find(one.at, one.at + usual_longest_delay) != nullptr;
    });
    drop_the_expired(suspects_, ledger);
    for (Suspect& one : suspects_) one.alibi = one.account->trail.matched.empty() ? Alibi::none : Alibi::flow;
    odds_ = mark_outages(ledger, suspects_, [&](Gap gap) { return gap.is_proved || is_unheard(gap); });
    survey_crossing_flows();
    weigh();
  }

  void excuse() {
    for (const Suspect& suspect : suspects_) {
      if (suspect.packet == nullptr || crosses(suspect.account->trail, suspect.at)) continue;
      if (const NodeSet nodes = may_be_translated(suspect)) {
        suspect.packet->give_up(is_proved_ ? Reason::packets_rewritten : Reason::inconclusive, nodes);
      } else if (const NodeSet tunnelling = may_be_encrypted(suspect)) {
        suspect.packet->give_up(Reason::inconclusive, tunnelling);
      } else if ((takes_all_ && suspect.account->is_icmp()) || may_be_tunnelled(suspect.at)) {
        suspect.packet->give_up(Reason::inconclusive, window_.route.stages[window_.to]);
      }
    }
  }

 private:
  /// A traceroute's flows lose packets for a reason of their own, and so show no disguise.
  void drop_the_expired(std::vector<Suspect>& suspects, Ledger& ledger) const {
    boost::unordered_flat_set<const Account*> expiring;
    for (const FlowId flow : flows_that_may_expire(window_)) expiring.insert(&ledger.account_of(flow));
    std::erase_if(suspects,
                  [&](const Suspect& one) { return one.packet == nullptr && expiring.contains(one.account); });
  }

  [[nodiscard]] SlotRange slots_within(Time sent, Time delay) const {
    return {slot_holding(sent - window_.slack), slot_holding(sent + delay + window_.slack) + 1};
  }
  [[nodiscard]] SlotRange when_due(Time sent) const {
    const Time delay = ledger_.matched() > 0 ? std::min(ledger_.delays().most, 2 * ledger_.median_delay()) : 0;
    return slots_within(sent, std::max(delay, usual_longest_delay));
  }

  /// Whether such packets got through unchanged around then.
  [[nodiscard]] bool crosses(const Trail& trail, Time sent) const {
    return trail.matched_within(std::min(sent, window_.begin() + window_edge),
                                std::max(sent, window_.end() - window_edge)) > 0 ||
           (trail.matched_before(sent) && trail.matched_after(sent));
  }
  [[nodiscard]] bool crosses(const Trail& trail) const { return crosses(trail, time_of(window_.own_slots.begin)); }

  /// A tunnel's frames may be anybody's, so they count only if they are enough to be the gap's packets.
  [[nodiscard]] bool is_unheard(Gap gap) const {
    Hearings hearings(outside_);
    size_t samples = 0;
    for (const Suspect& one : between(suspects_, gap.from, gap.to)) {
      hearings.add(Ends(*one.account), when_due(one.at));
      samples += one.is_extra ? 0 : 1;
    }
    const SlotRange slots{slot_holding(gap.from), when_due(gap.to).end};
    const Heard encrypted = outside_.encrypted(slots);
    return hearings.are_mostly_unheard() && !(encrypted && is_enough(encrypted.busiest_second, samples));
  }

  /// It goes by the busiest second, since an outage in part of the window must not make the rest look like loss.
  [[nodiscard]] bool is_enough(uint64_t frames_a_second, size_t samples) const {
    return is_enough(frames_a_second, samples, std::countr_zero(window_.route.network->one_in));
  }
  [[nodiscard]] bool is_enough(uint64_t frames_a_second, size_t samples, unsigned one_in_log2) const {
    const uint64_t seconds = (window_.slots.end - window_.slots.begin - 1) / slots_per_second + 1;
    return can_hide(frames_a_second * seconds, samples, one_in_log2);
  }

  void survey_crossing_flows() {
    for (const Account& flow : ledger_.accounts()) {
      const std::vector<Time>& matched = flow.trail.matched;
      if (matched.empty()) continue;
      const SlotRange due = when_due(matched[matched.size() / 2]);
      const bool is_heard = static_cast<bool>(outside_.at(Ends(flow), due));
      if (matched.size() == 1) {
        translated_.flows_with_one_match += is_heard ? 1 : 0;
        encrypted_.flows_with_one_match += outside_.encrypted(due) ? 1 : 0;
      }
      if (!crosses(flow.trail)) continue;
      reached_.insert(flow.server);
      ++crossing_;
      crossing_heard_ += is_heard ? 1 : 0;
    }
  }

  void weigh() {
    for (const Trails::Key policy : policies) kin_.emplace_back(ledger_, policy);
    Hearings hearings(outside_);
    size_t open = 0;
    size_t answered = 0;
    boost::unordered_flat_map<uint32_t, uint64_t> frames_by_server;
    std::vector<const Suspect*> unnamed;
    for (const Suspect& one : suspects_) {
      const Account& flow = *one.account;
      if (crosses(flow.trail, one.at)) continue;
      by_server_[{flow.server, one.in_outage}].add(one);
      all_.add(one);
      if (one.in_outage) continue;
      ++open;
      const Heard heard = hearings.add(Ends(flow), when_due(one.at));
      if (heard.is_named)
        frames_by_server[flow.server] = std::max(frames_by_server[flow.server], heard.frames / heard.slots);
      if (heard.is_named) note(translated_, one);
      if (heard && !heard.is_named) unnamed.push_back(&one);
      // Pings that never arrive may be a router's.
      if (!outside_.encrypted(when_due(one.at)) || (flow.is_icmp() && crossing_ > 0)) continue;
      note(encrypted_, one);
      beside_tunnel_.add(one);
      answered += is_answered(flow) ? 1 : 0;
    }
    beats_chance_ = hearings.beat_chance();
    if (beats_chance_) {
      for (const Suspect* one : unnamed) note(translated_, *one);
    }
    for (Disguise* disguise : {&translated_, &encrypted_}) {
      disguise->is_at_work = crossing_ == 0
                                 ? disguise->packets > 0
                                 : singles_out_flows(disguise->packets, disguise->flows_with_one_match, odds_);
    }
    encrypted_.is_at_work &= like_numbers * answered <= encrypted_.packets;
    const size_t reappeared = ledger_.strangers().size() + (translated_.is_at_work ? hearings.named() : 0);
    are_otherwise_disguised_ = 4 * reappeared > 3 * encrypted_.packets;
    takes_all_ = crossing_ == 0 && 2 * translated_.packets > open;
    // A server's own visitors from outside are not about as many as its missing packets.
    uint64_t frames = 0;
    for (const auto& [server, peak] : frames_by_server) frames += peak;
    is_proved_ = !outside_.counts_by_port() && hearings.named() >= long_run && 2 * crossing_heard_ <= crossing_ &&
                 static_cast<double>(hearings.heard()) >= share_that_proves * static_cast<double>(open) &&
                 frames * slots_per_second <= like_numbers * open * window_.route.network->one_in;
  }

  void note(Disguise& disguise, const Suspect& one) const {
    disguise.packets += one.alibi == Alibi::none || crossing_ == 0 ? 1 : 0;
    for (size_t policy = 0; policy < policies.size(); ++policy) {
      const uint64_t key = policies[policy](*one.account);
      if (key != 0 && !crosses(kin_[policy].at(key), one.at)) ++disguise.by_policy[{policy, key}];
    }
  }

  /// Whether the disguise takes more packets than ordinary loss would, of all flows or of some like this one.
  [[nodiscard]] bool takes(const Disguise& disguise, const Account& flow) const {
    for (size_t policy = 0; policy < policies.size() && !disguise.is_at_work; ++policy) {
      const auto missing = disguise.by_policy.find({policy, policies[policy](flow)});
      if (missing != disguise.by_policy.end() && singles_out_flows(missing->second, 0, odds_)) return true;
    }
    return disguise.is_at_work;
  }

  /// The probes at which its end heard from outside.
  [[nodiscard]] NodeSet may_be_translated(const Suspect& suspect) {
    const Account& flow = *suspect.account;
    const Heard all = outside_.at(Ends(flow), window_.slots);
    const Missed& missed = by_server_.at({flow.server, suspect.in_outage});
    // Unlike a tunnel's, these frames are tied to the packet, so one busy slot will do.
    if (!all || !is_enough(all.busiest_slot * slots_per_second, missed.samples)) return 0;
    if (all.is_named && 2 * all.slots > static_cast<size_t>(window_.slots.end - window_.slots.begin) &&
        blind_.empty()) {
      if (!calm_) calm_.emplace(window_, window_.to, all_);
      if (calm_->explains_visitors(flow.flow, missed)) return 0;
    }
    if (takes(translated_, flow)) {
      const Heard in_time = outside_.at(Ends(flow), slots_within(suspect.at, window_.loss_wait));
      const bool is_telling = in_time.is_named || beats_chance_;
      if (is_telling && suspect.alibi != Alibi::outage) return in_time.nodes;
    }
    // An outage may spare the way through the NAT.
    const Slot arrival = slot_holding(suspect.at + ledger_.median_delay());
    const Heard due = outside_.at(
        Ends(flow), suspect.alibi == Alibi::outage ? SlotRange{arrival, arrival + 1} : when_due(suspect.at));
    if (!due.is_named && !(due && beats_chance_ && takes(translated_, flow))) return 0;
    // A server that has visitors from outside at all times says little, if both it and the sender are seen to get
    // through.
    const bool is_public = all.slots > like_numbers * flow.trail.missing;
    const bool are_both_reached = reached_.contains(flow.server) && crosses(kin_[1].of(flow), suspect.at);
    return is_public && (are_both_reached || suspect.alibi == Alibi::outage) && !takes(translated_, flow) ? 0
                                                                                                          : due.nodes;
  }

  [[nodiscard]] NodeSet may_be_encrypted(const Suspect& suspect) {
    const Heard all = outside_.encrypted(window_.slots);
    if (!all || !takes(encrypted_, *suspect.account) || !is_enough(all.busiest_second, beside_tunnel_.samples) ||
        is_answered(*suspect.account))
      return 0;
    // Witnesses stand for no more than themselves, but each needs a frame.
    if (!is_enough(all.busiest_second, encrypted_.packets, 0) ||
        (suspect.in_outage && suspect.alibi != Alibi::none && are_otherwise_disguised_) || !is_singled_out(suspect))
      return 0;
    if (!calm_beside_tunnel_) calm_beside_tunnel_.emplace(window_, window_.to, beside_tunnel_);
    if (blind_.empty() && calm_beside_tunnel_->explains_encrypted(beside_tunnel_)) return 0;
    // An outage that spares the tunnel leaves its traffic as it was.
    const Slot arrival = slot_holding(suspect.at + ledger_.median_delay());
    if (suspect.alibi == Alibi::outage &&
        2 * slots_per_second * outside_.encrypted({arrival, arrival + 1}).frames <= all.busiest_second)
      return 0;
    return outside_.encrypted(slots_within(suspect.at, window_.loss_wait)).nodes;
  }

  /// Many sites always have encrypted frames, so each chance run of loss would pass for a tunnel's.
  [[nodiscard]] bool is_long_run(size_t missing, const Ledger& ledger) const {
    return is_beyond_chance(missing, 2 * std::max(odds_, least_odds),
                            1e-3 / static_cast<double>(ledger.accounts().size()));
  }
  [[nodiscard]] bool has_long_run(const Disguise& disguise, const Account& flow, const Ledger& ledger) const {
    for (size_t policy = 0; policy < policies.size(); ++policy) {
      const auto missing = disguise.by_policy.find({policy, policies[policy](flow)});
      if (missing != disguise.by_policy.end() && is_long_run(missing->second, ledger)) return true;
    }
    return false;
  }

  /// Whether the window leaves no doubt that such packets are singled out, or the last 13 s bear it out.
  [[nodiscard]] bool is_singled_out(const Suspect& suspect) {
    if ((encrypted_.is_at_work && encrypted_.packets >= long_run) ||
        has_long_run(encrypted_, *suspect.account, ledger_))
      return true;
    if (!deep_) look_far_back();
    if (!deep_) return false;
    const Account& flow = deep_->account_of(suspect.packet->group->flow);
    return flow.trail.matched.empty() &&
           (encrypted_earlier_.is_at_work || has_long_run(encrypted_earlier_, flow, *deep_));
  }

  void look_far_back() {
    deep_ = ledger_.far_back();
    if (!deep_) return;
    std::vector<Suspect> missing = suspects_of(window_, *deep_, {});
    drop_the_expired(missing, *deep_);
    for (Suspect& one : missing) one.alibi = one.account->trail.matched.empty() ? Alibi::none : Alibi::flow;
    const double odds = mark_outages(*deep_, missing, [](Gap) { return true; });
    std::erase_if(missing, [](const Suspect& one) {
      return one.in_outage || one.alibi != Alibi::none || one.account->is_icmp();
    });
    for (size_t policy = 0; policy < policies.size(); ++policy) {
      const Trails kin(*deep_, policies[policy]);
      for (const Suspect& one : missing) {
        const uint64_t key = policies[policy](*one.account);
        if (key != 0 && kin.at(key).matched.empty()) ++encrypted_earlier_.by_policy[{policy, key}];
      }
    }
    const size_t flows_with_one_match =
        std::ranges::count(deep_->accounts(), 1U, [](auto& one) { return one.trail.matched.size(); });
    encrypted_earlier_.is_at_work =
        deep_->matched() == 0 ||
        (encrypted_.is_at_work && singles_out_flows(missing.size(), flows_with_one_match, odds));
  }

  /// Whether the far stage sees the flow's answers leave in the clear. A tunnel would take both directions.
  [[nodiscard]] bool is_answered(const Account& flow) {
    if (!answered_) {
      answered_.emplace();
      const Track& back = *window_.route.reverse;
      // Those at the window's edges may be from before a detour, or after it.
      const SlotRange slots{std::min(slot_holding(window_.begin() + window_edge), window_.own_slots.begin),
                            std::max(slot_holding(window_.end() - window_edge), window_.own_slots.end)};
      for (const Block& block : back.blocks(opposite(window_.to), slots)) {
        for_each_group(block.groups,
                       [&](const Group& group) { answered_->insert(tags_of(reversed(back.flow(group.flow)))); });
      }
    }
    return answered_->contains(flow.has_addresses ? tags_of(flow.flow) : flow.name);
  }

  /// Where the NAT takes all but a tunnel's flows, nothing matches, so no delay says which packet the tunnel's was.
  /// That the others are heard just then tells this from a keepalive in a blackout.
  [[nodiscard]] bool may_be_tunnelled(Time sent) const {
    const Time last = sent + usual_longest_delay + window_.slack;
    const auto is_tunnel = [](const Loose& one) { return one.account->is_tunnel; };
    if (ledger_.matched() > 0 ||
        std::ranges::none_of(between(ledger_.strangers(), sent - window_.slack, last), is_tunnel))
      return false;
    const auto soon = between(suspects_, sent, last);
    const auto next = soon.first(std::min(soon.size(), long_run));
    const auto is_named = [&](const Suspect& one) {
      return outside_.at(Ends(*one.account), when_due(one.at)).is_named;
    };
    return 2 * std::ranges::count_if(next, is_named) >= std::ssize(next);
  }

  Window& window_;
  const Outside& outside_;
  const Ledger& ledger_;
  const Spells blind_{window_.blindness(window_.to, window_.slots)};
  std::vector<Suspect> suspects_;
  double odds_ = 0;
  std::vector<Trails> kin_;  // For each policy.
  // Of the flows that cross.
  size_t crossing_ = 0;
  size_t crossing_heard_ = 0;
  boost::unordered_flat_set<uint32_t> reached_;
  // Of the missing packets of other flows.
  boost::unordered_flat_map<std::pair<uint32_t, bool>, Missed> by_server_;  // Those in outages apart.
  Missed all_;
  Missed beside_tunnel_;  // Outside outages, while encrypted frames came.
  std::optional<CalmSpell> calm_;
  std::optional<CalmSpell> calm_beside_tunnel_;
  std::unique_ptr<Ledger> deep_;
  Disguise encrypted_earlier_;  // By that ledger.
  Disguise translated_;
  Disguise encrypted_;
  bool beats_chance_ = false;
  bool is_proved_ = false;
  /// Most of the packets that speak for a tunnel came as strangers or by a NAT, so it need not hide an outage's.
  bool are_otherwise_disguised_ = false;
  bool takes_all_ = false;  // Then pings that a router took before the far stage leave no trace at all.
  std::optional<boost::unordered_flat_set<uint64_t>> answered_;  // By their tags.
};

}  // namespace

bool may_answer_the_outside(const Window& window, Stage stage, std::span<const Loose* const> strangers) {
  const Outside outside(window, stage);
  if (outside.nodes() == 0 || strangers.empty()) return false;
  const SlotRange slots{slot_holding(strangers.front()->at - 2 * usual_longest_delay),
                        slot_holding(strangers.back()->at) + 1};
  size_t samples = 0;
  size_t known = 0;
  size_t asked = 0;
  for (const Loose* one : strangers) {
    samples += one->is_extra ? 0 : 1;
    known += one->account->has_addresses ? 1 : 0;
    asked += one->account->has_addresses && outside.at(Ends(reversed(one->account->flow)), slots).is_named ? 1 : 0;
  }
  const uint64_t frames = 2 * asked > known ? outside.all(slots).frames : outside.encrypted(slots).frames;
  return 2 * frames > std::max(samples * window.route.network->one_in, strangers.size());
}

void excuse_gone_outside(Window& window, const std::function<Ledger&()>& ledger, const std::function<Ledger&()>& back,
                         std::span<Packet> packets) {
  Outside outside = Outside::at_far_stage(
      window, packets, [&](const Outside& far, SlotRange due) { return is_merely_quiet(window, far, ledger, due); });
  const bool may_be_local = outside.counts_local();
  if (may_be_local) choose_local_frames(window, outside, ledger, back, packets);
  const auto is_suspect = [&](const Packet& packet) {
    if (packet.fate != Fate::missing) return false;
    const SlotRange since{slot_holding(packet.sent->at() - window.slack), window.slots.end};
    return outside.encrypted(since) || outside.at(Ends(window.route.track->flow(packet.group->flow)), since);
  };
  if (outside.nodes() != 0 && std::ranges::any_of(packets, is_suspect))
    Inquiry(window, outside, ledger(), packets).excuse();
  if (may_be_local) excuse_thin_services(window, outside, ledger, back, packets);
}

}  // namespace sojourn::match
