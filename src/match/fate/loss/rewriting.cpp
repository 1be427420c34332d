#include "match/fate/loss/rewriting.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/partial_edits.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// Beside a middlebox, ordinary loss may outnumber the disguised packets this many times.
constexpr size_t most_lost_for_each_disguised = 16;
/// So many strangers in a row, at the pace of the missing packets, are no strays.
constexpr size_t burst = 3;
/// A disguised packet may take this much more or less time than any that matched, and still be as fast as they are.
constexpr Time jitter = 1000;

struct Stray : Loose {
  bool in_place = false;  // The near stage has its flow too.
  bool spent = false;
};

/// What strangers have in common with the packets that they could be, closest first.
enum class Kin : uint8_t { flow, server, client, protocol, none };
constexpr std::array all_kin{Kin::flow, Kin::server, Kin::client, Kin::protocol, Kin::none};

/// Zero if it has no such kin.
uint64_t key_of(const Account& account, Kin kin) {
  switch (kin) {
    case Kin::flow:
      return account.name + 1;
    case Kin::server:
      return uint64_t{account.server} + 1;
    case Kin::client:
      return account.has_addresses ? end_of(account.flow, packet::Side::source) : 0;
    case Kin::protocol:
      return account.is_icmp() ? 0 : account.flow.proto + 1;
    default:
      return 1;
  }
}

/// Strangers, and the missing packets that they could be. Both are in order of time.
struct Pool {
  std::vector<Stray*> strays;
  std::vector<Suspect*> suspects;
  bool is_reached = false;  // Some such packets match.
  size_t flows_with_one_match = 0;
};

template <typename One>
std::span<One* const> within(const std::vector<One*>& packets, Time from, Time to) {
  const auto first = std::ranges::lower_bound(packets, from, {}, &One::at);
  return {first, std::ranges::upper_bound(first, packets.end(), to, {}, &One::at)};
}

/// How much wider the delays may range than the few packets that matched show. They may all have taken one carrier, so
/// even equal delays leave room in proportion to their length.
Time unseen_spread(const Ledger& ledger) {
  if (ledger.matched() == 0) return 0;
  const Time spread = ledger.delays().most - ledger.delays().least + std::abs(ledger.median_delay());
  return spread * static_cast<Time>(more_than_strays) / static_cast<Time>(ledger.matched() + more_than_strays);
}

class Weighing {
 public:
  Weighing(const Window& window, Ledger& ledger, const Ledger& back, std::span<Packet> packets)
      : window_(window), ledger_(ledger), suspects_(suspects_of(window, ledger, packets)), by_(suspects_.size()) {
    gather_strays(back);
    if (strays_.empty()) return;
    give_alibis();
    odds_ = mark_outages(ledger, suspects_, [&](Gap gap) { return strangers_stop(gap.from, gap.to); });
    for (const Kin kin : all_kin) {
      for_each_pool(kin, [&](const Pool& pool) {
        weigh(pool, kin, kin < Kin::protocol && (!pool.is_reached || (kin == Kin::flow && !is_native(pool))));
      });
      // Once some pools show a NAT, a shared end is no coincidence in the others.
      if (translates_ != nullptr && (kin == Kin::server || kin == Kin::client))
        for_each_pool(kin, [&](const Pool& pool) { weigh(pool, kin, true); });
    }
    if (sampled_) excuse_unsampled_kin();
    if (sampled_) excuse_partly_edited();
    excuse_whole_flows([](const Suspect&) { return true; });
    for (const Kin kin : all_kin) for_each_pool(kin, [&](const Pool& pool) { pair_off(pool, kin); });
    // The ledger takes a twin that arrives at another probe for a copy.
    excuse_whole_flows([&](const Suspect& one) {
      return one.packet != nullptr && one.packet->group->within(window.from, window.slots).size() > 1;
    });
  }

  void give_up(bool clocks_may_lie) const {
    // A near tap that misses packets leaves strangers too, but most are in flows that cross.
    const bool proved = disguises_ >= more_than_strays && disguises_ > in_crossing_flows_;
    const Reason doubt = clocks_may_lie ? Reason::clock_uncertain
                         : proved       ? Reason::packets_rewritten
                                        : Reason::inconclusive;
    for (const Suspect& suspect : suspects_) {
      const Stray* stray = by(suspect);
      if (suspect.packet == nullptr || stray == nullptr) continue;
      if (stray->hidden_by != nullptr && !proved) {
        suspect.packet->give_up(stray->hidden_by->reason, stray->hidden_by->nodes);
      } else {
        suspect.packet->give_up(doubt, only(stray->node));
      }
    }
  }

 private:
  void gather_strays(const Ledger& back) {
    const MovedSources moved(back);
    // A NAT's outer subnet looks as if it had moved. What it sends goes to servers whose own packets go missing.
    boost::unordered_flat_set<uint32_t> servers;
    for (const Suspect& one : suspects_) {
      if (one.account->trail.matched.empty() && !one.account->is_icmp()) servers.insert(one.account->server);
    }
    for (const Loose& stranger : ledger_.strangers()) {
      const Account& flow = *stranger.account;
      if (moved.sent(stranger) && !servers.contains(flow.server)) continue;
      const bool crosses = !flow.trail.matched.empty();
      if (crosses && (stranger.hidden_by != nullptr || stranger.may_be_late)) continue;
      in_crossing_flows_ += crosses ? 1 : 0;
      strays_.push_back({stranger, (crosses || flow.trail.missing > 0) && !flow.is_tunnel});
    }
    if (ledger_.has_witnesses() && !ledger_.is_thin()) drop_stray_witnesses();
  }

  /// A busier lane's witnesses are there to show a middlebox on a few of its flows. They also show many more strays
  /// than its samples do, and each would hide a loss. So a few that have no kin among the missing packets do not count.
  void drop_stray_witnesses() {
    boost::unordered_flat_set<uint32_t> servers;
    for (const Suspect& suspect : suspects_) servers.insert(suspect.account->server);
    const auto has_no_kin = [&](const Stray& one) {
      return one.is_extra && !one.in_place && !one.account->is_tunnel && !servers.contains(one.account->server);
    };
    if (std::cmp_less(std::ranges::count_if(strays_, has_no_kin), long_run)) std::erase_if(strays_, has_no_kin);
  }

  /// A firewall that shifts acknowledgement numbers spares a SYN. So beside one that edits TCP, a flow's first match
  /// counts only if most of its host's packets match. Nor do matches count that their flow's strangers outnumber.
  void give_alibis() {
    boost::unordered_flat_map<const Account*, size_t> strangers;
    bool edits_tcp = false;
    for (const Stray& stray : strays_) {
      const Trail& trail = stray.account->trail;
      strangers[stray.account] += stray.is_repeat || trail.matched_after(stray.at) ? 0 : 1;
      edits_tcp |= stray.account->is_tcp() && trail.missing > 0 && trail.matched.size() <= 1;
    }
    const auto hosts = edits_tcp ? std::optional(Trails(ledger_, by_host)) : std::nullopt;
    for (Suspect& suspect : suspects_) {
      const Account& flow = *suspect.account;
      const bool is_past_matches = !flow.trail.matched_after(suspect.at);
      const bool may_be_syn = hosts && flow.is_tcp() && flow.trail.matched.size() == 1 &&
                              hosts->of(flow).matched.size() <= hosts->of(flow).missing;
      const auto own = strangers.find(&flow);
      const bool is_outnumbered = own != strangers.end() && own->second >= flow.trail.matched.size();
      suspect.alibi =
          !(is_past_matches && (may_be_syn || is_outnumbered)) && has_alibi(suspect) ? Alibi::flow : Alibi::none;
    }
  }

  /// Rewriting begins and ends, so the flow must match between the packet and the last stranger, or the first.
  [[nodiscard]] bool has_alibi(const Suspect& suspect) const {
    const std::vector<Time>& matched = suspect.account->trail.matched;
    const Time from = std::min(suspect.at, strays_.front().at - likely_.least);
    const Time to = std::max(suspect.at, strays_.back().at - likely_.most);
    if (suspect.account->trail.matched_within(from, to) > 0) return true;
    // Or on both sides of it, while no stranger came, nor several by a slower way.
    const auto next = std::ranges::upper_bound(matched, suspect.at);
    if (next == matched.begin() || next == matched.end()) return false;
    const auto meanwhile = [&](DelayRange due) {
      return between(strays_, next[-1] + due.least, *next + due.most).size();
    };
    return meanwhile(usual_) == 0 && meanwhile(likely_) < burst;
  }

  [[nodiscard]] bool strangers_stop(Time from, Time to) const {
    const Time delay = ledger_.median_delay();
    const size_t during = between(strays_, from + delay, to + delay).size();
    const auto share =
        static_cast<double>(to - from) / static_cast<double>(window_.end() - window_.begin() - (to - from));
    return during == 0 ||
           static_cast<double>(like_numbers * during) < share * static_cast<double>(strays_.size() - during);
  }

  [[nodiscard]] bool could_be(const Stray& stray, Kin kin) const {
    if (stray.in_place || stray.account->is_tunnel) return kin == (stray.in_place ? Kin::flow : Kin::none);
    if (kin == Kin::flow) return false;
    return kin != Kin::none || (!stray.account->is_icmp() && !(edits_ != nullptr && stray.account->is_tcp()));
  }

  /// Of the strangers that are not yet spent, and the packets that are not yet excused.
  void for_each_pool(Kin kin, auto visit) {
    boost::unordered_flat_map<uint64_t, Pool> pools;
    for (Stray& stray : strays_) {
      const uint64_t key = key_of(*stray.account, kin);
      if (!stray.spent && key != 0 && could_be(stray, kin)) pools[key].strays.push_back(&stray);
    }
    if (pools.empty()) return;
    for (Suspect& suspect : suspects_) {
      const auto pool = pools.find(key_of(*suspect.account, kin));
      if (pool != pools.end() && by(suspect) == nullptr) pool->second.suspects.push_back(&suspect);
    }
    for (const Account& account : ledger_.accounts()) {
      const auto pool = account.trail.matched.empty() ? pools.end() : pools.find(key_of(account, kin));
      if (pool == pools.end()) continue;
      pool->second.is_reached = true;
      pool->second.flows_with_one_match += account.trail.matched.size() == 1 ? 1 : 0;
    }
    for (const auto& [key, pool] : pools) visit(pool);
  }

  /// How much two counts of the same disguised packets may differ: by four standard deviations, or by a few at the
  /// window's edges.
  [[nodiscard]] size_t noise_in(size_t count) const {
    return static_cast<size_t>((sampled_ ? 4 : 1) * std::sqrt(2 * count));
  }

  /// Whether a packet like it would be as likely to show as a stranger, were it disguised.
  [[nodiscard]] static bool weighs_against_strangers(const Suspect& one) {
    return !one.in_outage && !one.leaves_no_stranger;
  }

  /// With so few packets missing, the strangers are traffic that joined the path between the stages.
  [[nodiscard]] bool is_native(const Pool& pool) const {
    return pool.strays.size() > 2 * pool.suspects.size() + (sampled_ ? long_run : more_than_strays);
  }

  /// `is_plain` if the strangers are disguises by their very looks.
  void weigh(const Pool& pool, Kin kin, bool is_plain) {
    const size_t tunnelled = std::ranges::count_if(pool.strays, [](auto* one) { return one->account->is_tunnel; });
    is_plain |= tunnelled > 0;
    // The ledger lists no missing packet for a copy, nor for what left as the window ended.
    const size_t strangers = std::ranges::count_if(pool.strays, [&](const Stray* one) {
      return !one->is_repeat && one->at - ledger_.median_delay() < ledger_.missing_until();
    });
    std::vector<Suspect*> open = pool.suspects;
    std::erase_if(open, [](const Suspect* one) { return one->alibi != Alibi::none; });
    if (kin == Kin::none) disguises_ += std::min(tunnelled, open.size());
    const bool hides = !open.empty() && excuse_open(pool, open, kin, is_plain);
    if (hides && kin < Kin::protocol) note_disguises(pool, kin, open.size());
    // In a flow that crosses, those with an alibi may each have a stranger too.
    const bool are_all_open = kin != Kin::flow || open.size() == pool.suspects.size();
    if (hides && are_all_open && strangers <= open.size() + noise_in(open.size())) return spend(pool.strays);

    // What is left over shows that the middlebox takes only some packets of a flow, or took it for a while.
    std::vector<Suspect*> crossing = pool.suspects;
    std::erase_if(crossing, [](const Suspect* one) { return one->alibi != Alibi::flow || one->in_outage; });
    const size_t spare = strangers - std::min<size_t>(strangers, std::ranges::count(open, false, &Suspect::in_outage));
    if (!crossing.empty() && spare >= more_than_strays + (sampled_ ? noise_in(strangers) : 0) && !is_native(pool) &&
        crossing.size() <= spare + (sampled_ || is_plain ? noise_in(spare) + spare / like_numbers : 0)) {
      excuse_due(pool, crossing, Kin::none, false);
      spend(pool.strays);
    } else if (hides && kin == Kin::none) {
      for (Stray* stray : pool.strays)
        stray->spent = stray->is_repeat || !within(open, stray->at - usual_.most, stray->at - usual_.least).empty();
    }
  }

  /// Excuses the packets that have no alibi, if the strangers show a middlebox.
  bool excuse_open(const Pool& pool, const std::vector<Suspect*>& open, Kin kin, bool is_plain) {
    const size_t strangers = pool.strays.size();
    const size_t missing = std::ranges::count(open, false, &Suspect::in_outage);
    const size_t cut_off = std::ranges::count_if(
        open, [](const Suspect* one) { return !one->in_outage && one->account->trail.matched.empty(); });
    const bool are_alike = missing <= strangers + (strangers >= long_run ? noise_in(strangers) : 0) && !is_native(pool);
    if (!is_plain && !are_alike && !singles_out_flows(cut_off, pool.flows_with_one_match, odds_)) return false;
    const size_t each = is_plain || kin < Kin::protocol ? most_lost_for_each_disguised : like_numbers;
    const size_t owed = std::ranges::count_if(open, [&](const Suspect* one) { return weighs_against_strangers(*one); });
    const bool are_enough = owed <= each * strangers + long_run;
    if (!are_enough && !come_in_a_burst(pool.strays, open)) return false;
    excuse_due(pool, open, kin, are_enough);
    return true;
  }

  static void spend(const std::vector<Stray*>& strays) {
    for (Stray* stray : strays) stray->spent = true;
  }

  void note_disguises(const Pool& pool, Kin kin, size_t missing) {
    const Stray* stray = pool.strays.front();
    const bool is_edit = kin == Kin::flow;
    // Only TCP is edited in place. In a flow that crosses, strangers may as well be late.
    if (is_edit && (pool.is_reached || !stray->account->is_tcp())) return;
    // A router's echo replies share their end with every other ping to their host.
    if (stray->account->is_icmp()) return;
    disguises_ += std::min<size_t>(missing, std::ranges::count(pool.strays, nullptr, &Stray::hidden_by));
    // An edited flow that only the far stage sampled looks translated.
    const Stray*& first = is_edit || (edits_ != nullptr && stray->account->is_tcp()) ? edits_ : translates_;
    if (first == nullptr || stray < first) first = stray;
  }

  /// A NAT shows even if no server was sampled at both ends: one new address uses several servers, and the same
  /// services as the missing packets.
  [[nodiscard]] const Stray* find_translated() const {
    boost::unordered_flat_set<std::pair<uint8_t, uint16_t>> services;
    for (const Suspect& one : suspects_) {
      if (one.alibi == Alibi::none) services.emplace(one.account->flow.proto, one.account->flow.dst_port);
    }
    const Trails hosts(ledger_, by_host);
    boost::unordered_flat_map<Address, uint32_t> first_servers;
    for (const Stray& stray : strays_) {
      const Account& one = *stray.account;
      if (one.flow.dst_port == 0 || !services.contains({one.flow.proto, one.flow.dst_port})) continue;
      if (hosts.of(one).matched.size() + hosts.of(one).missing > 0) continue;
      if (first_servers.emplace(one.flow.src, one.server).first->second != one.server) return &stray;
    }
    return nullptr;
  }

  [[nodiscard]] static bool come_in_a_burst(const std::vector<Stray*>& strays, const std::vector<Suspect*>& suspects) {
    const Time pace = (suspects.back()->at - suspects.front()->at) / std::ssize(suspects);
    for (size_t last = burst - 1; last < strays.size(); ++last) {
      if (strays[last]->at - strays[last + 1 - burst]->at <= static_cast<Time>(burst * like_numbers) * pace)
        return true;
    }
    return false;
  }

  /// Excuses the suspects that the pool's strangers may be, or when sampled may stand for.
  void excuse_due(const Pool& pool, const std::vector<Suspect*>& suspects, Kin kin, bool are_enough) {
    const auto excuse_near = [&](const std::vector<Stray*>& strays, DelayRange due, size_t neighbours) {
      for (size_t index = 0; index < suspects.size(); ++index) {
        const Time from = index >= neighbours ? suspects[index - neighbours]->at : window_.begin();
        const Time to = index + neighbours < suspects.size() ? suspects[index + neighbours]->at : window_.end();
        const auto due_then = within(strays, from + due.least, to + due.most);
        if (!due_then.empty()) by(*suspects[index]) = due_then.front();
      }
    };
    if (sampled_) return excuse_near(pool.strays, likely_, are_enough ? suspects.size() : long_run);
    if (kin < Kin::protocol) return excuse_near(pool.strays, possible_, 0);
    excuse_near(pool.strays, usual_, 0);
    // One that no packet left in time for took a slower way. Those that come last may be of packets still in flight.
    std::vector<Stray*> slow = pool.strays;
    std::erase_if(slow, [&](const Stray* one) {
      return one->hidden_by != nullptr || one->is_repeat ||
             !within(pool.suspects, one->at - usual_.most, one->at - usual_.least).empty() ||
             one->at - usual_.least + usual_.most + window_.slack >= window_.end();
    });
    excuse_near(slow, possible_, 0);
  }

  /// A quiet flow's disguised packets may all have been passed over, so a middlebox on others speaks for it too.
  void excuse_unsampled_kin() {
    const Stray* gateway = find_translated();
    if (translates_ == nullptr) translates_ = gateway;
    size_t unexplained = 0;
    boost::unordered_flat_map<const Account*, size_t> runs;  // Of packets that left while strangers came.
    for (const Suspect& one : suspects_) {
      if (one.alibi != Alibi::none || !weighs_against_strangers(one) || by(one) != nullptr) continue;
      ++unexplained;
      const Time due = one.at + ledger_.median_delay();
      runs[one.account] += between(strays_, due, due + usual_longest_delay).empty() ? 0 : 1;
    }
    const bool is_sure = gateway != nullptr || disguises_ >= more_than_strays;
    if (!is_sure && unexplained > most_lost_for_each_disguised * strays_.size() + long_run) return;
    for (const Suspect& one : suspects_) {
      if (one.alibi != Alibi::none || by(one) != nullptr || (runs[one.account] >= long_run && ledger_.matched() > 0))
        continue;
      by(one) = translates_ != nullptr || !one.account->is_tcp() ? translates_ : edits_;
    }
  }

  void excuse_partly_edited() {
    std::vector<const Loose*> strangers;
    strangers.reserve(strays_.size());
    for (const Stray& stray : strays_) strangers.push_back(&stray);
    for (const PartialEdit& edit : find_partial_edits(ledger_, strangers, suspects_)) {
      Pool pool;
      for (const size_t index : edit.strangers) pool.strays.push_back(&strays_[index]);
      for (const size_t index : edit.suspects) pool.suspects.push_back(&suspects_[index]);
      excuse_due(pool, pool.suspects, Kin::none, true);
      spend(pool.strays);
    }
  }

  /// A middlebox that may have one packet of a flow that never crosses may have them all.
  void excuse_whole_flows(auto wanted) {
    boost::unordered_flat_map<const Account*, const Stray*> flows;
    for (const Suspect& suspect : suspects_) {
      if (by(suspect) != nullptr && suspect.account->trail.matched.empty()) flows.emplace(suspect.account, by(suspect));
    }
    for (const Suspect& suspect : suspects_) {
      const auto flow = flows.find(suspect.account);
      if (flow != flows.end() && wanted(suspect)) by(suspect) = flow->second;
    }
  }

  /// Spends each stranger on the last packet that left in time to be it.
  void pair_off(const Pool& pool, Kin kin) {
    if (is_native(pool)) return;
    for (const Alibi alibi : {Alibi::none, Alibi::outage, Alibi::flow}) {
      const DelayRange due = alibi == Alibi::none && (sampled_ || kin < Kin::protocol) ? possible_ : usual_;
      std::vector<Suspect*> waiting;
      auto next = pool.suspects.begin();
      for (Stray* stray : pool.strays) {
        for (; next != pool.suspects.end() && (*next)->at <= stray->at - usual_.least; ++next) {
          if ((*next)->alibi == alibi) waiting.push_back(*next);
        }
        if (stray->spent || waiting.empty() || waiting.back()->at < stray->at - due.most) continue;
        stray->spent = true;
        // A tunnel's packet says nothing of which it is, so all that left just then are unknown.
        const bool may_be_any = alibi == Alibi::none && stray->account->is_tunnel && ledger_.matched() > 0;
        do {
          by(*waiting.back()) = stray;
          waiting.pop_back();
        } while (may_be_any && !waiting.empty() && waiting.back()->at >= stray->at - usual_.most);
      }
    }
  }

  [[nodiscard]] const Stray*& by(const Suspect& suspect) { return by_[&suspect - suspects_.data()]; }
  [[nodiscard]] const Stray* by(const Suspect& suspect) const { return by_[&suspect - suspects_.data()]; }

  const Window& window_;
  const Ledger& ledger_;
  const bool sampled_ = !ledger_.lists_all();
  // How long a disguised packet takes: as long as the others, by a slower way, and at the very most.
  const Time blur_ = jitter + unseen_spread(ledger_) + (ledger_.has_witnesses() ? batch::witness_step_us : 0);
  const DelayRange usual_{ledger_.delays().least - blur_, ledger_.delays().most + blur_};
  const DelayRange possible_{std::min(usual_.least, -window_.slack - blur_), window_.loss_wait + window_.slack + blur_};
  const DelayRange likely_{possible_.least, std::min(std::max(2 * usual_.most, usual_longest_delay), possible_.most)};
  std::vector<Suspect> suspects_;
  std::vector<const Stray*> by_;  // For each suspect, a stranger that excuses it.
  std::vector<Stray> strays_;
  double odds_ = 0;
  // The first strangers that show a middlebox which edits TCP, and one which translates addresses.
  const Stray* edits_ = nullptr;
  const Stray* translates_ = nullptr;
  size_t disguises_ = 0;  // Strangers that some middlebox explains.
  size_t in_crossing_flows_ = 0;
};

}  // namespace

void excuse_rewritten(const Window& window, Ledger& ledger, const Ledger& back, bool clocks_may_lie,
                      std::span<Packet> packets) {
  Weighing(window, ledger, back, packets).give_up(clocks_may_lie);
}

}  // namespace sojourn::match
