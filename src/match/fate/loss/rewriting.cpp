#include "match/fate/loss/rewriting.h"

#include <cmath>

#include "match/fate/loss/caught.h"

namespace sojourn::match {
namespace {

/// The two ends sample rewritten packets independently. This many in a row all but surely leave strangers.
constexpr size_t long_run = 32;
/// And this many may be missing beyond like numbers, by chance.
constexpr size_t sampling_luck = 12;

/// A window is too short to show that ordinary loss is below this.
constexpr double least_loss_share = 1.0 / 64;

/// What else may have made the strangers.
struct Context {
  Reason reason = Reason::packets_rewritten;
  const Blindness* trouble = nullptr;  ///< At the near stage.
  const Ledger* back = nullptr;        ///< The other direction's.
};

/// The closest packets to a missing one that got through unchanged while strangers were arriving.
enum class Alibi : uint8_t { none, path, host, flow };

struct Stray : Loose {
  bool in_place = false;  // Its flow is as it was at the near stage.
  bool may_be_tunnel = true;
  bool joined = false;  // It seems to have joined the path between the stages.
  bool may_have_moved = false;
  bool settled = false;
};

struct Suspect : Loose {
  Packet* packet = nullptr;
  Alibi alibi = Alibi::none;  // In the pool at hand.
  bool settled = false;       // A stranger is spent on it.
};

/// Strangers, and the missing packets that they could be. Both are in order of time.
struct Pool {
  std::vector<Stray*> strays;
  std::vector<Suspect*> suspects;
  bool is_wide = false;  // They have no end in common.
};

template <typename Loose>
size_t count_between(const std::vector<Loose*>& packets, Time from, Time to) {
  return std::ranges::upper_bound(packets, to, {}, &Loose::at) -
         std::ranges::lower_bound(packets, from, {}, &Loose::at);
}

size_t noise_in(size_t count) { return static_cast<size_t>(4 * std::sqrt(count)); }

class Weighing {
 public:
  Weighing(const Window& window, Ledger& ledger, const Context& context, std::span<Packet> packets)
      : window_(window),
        context_(context),
        delays_(ledger.delays()),
        hosts_(ledger, by_host),
        kinds_(ledger, by_kind),
        edits_tcp_(shows_tcp_edited(ledger)),
        mostly_crosses_(ledger.matched() > ledger.missing().size()) {
    gather_strays(ledger);
    gather_suspects(ledger, packets);
    drop_outages(Trails(ledger, all_together).at(0));
    const auto loners = std::ranges::count_if(
        ledger.accounts(), [&](const Account& account) { return hosts_.of(account).matched.size() == 1; });
    const auto cut_off =
        std::ranges::count_if(suspects_, [&](const Suspect& one) { return hosts_.of(*one.account).matched.empty(); });
    const double ordinary_loss = 2 * ledger.share_missing(0) + least_loss_share;
    loners_get_through_ = static_cast<double>(cut_off) <= static_cast<double>(loners) * ordinary_loss + 1;
    const auto keeps_losing = [](const Suspect& one) {
      return one.account->trail.matched.empty() && one.account->trail.missing > 1;
    };
    const auto is_tunnel = [](const Stray& one) {
      return one.may_be_tunnel && one.account->has_addresses && one.account->flow.dst_port == 0;
    };
    is_at_work_ = strays_.size() >= sampling_luck || std::ranges::any_of(strays_, is_tunnel) ||
                  (strays_.size() > 1 && std::ranges::any_of(suspects_, keeps_losing));
  }

  void run() {
    weigh_pools([](const Account& flow) { return flow.name + 1; });
    for (Stray& stray : strays_) stray.settled |= stray.in_place;
    weigh_pools([](const Account& flow) { return flow.server; });
    weigh_pools([](const Account& flow) { return flow.has_addresses ? end_of(flow.flow, packet::Side::source) : 0; });
    weigh_pools([](const Account& flow) { return flow.is_icmp() ? 0 : flow.flow.proto + 1; }, true);
    for (Stray& stray : strays_) stray.settled |= !stray.may_be_tunnel;
    weigh_pools([](const Account&) { return 1; }, true);
    if (!sampled_) return;
    weigh_totals([](const Stray& stray) { return stray.account->is_tcp(); }, &Account::is_tcp);
    weigh_totals([](const Stray& stray) { return stray.may_be_tunnel || (stray.in_place && !stray.account->is_tcp()); },
                 [&](const Account& flow) { return !edits_tcp_ || !flow.is_tcp(); });
  }

 private:
  static uint64_t by_kind(const Account& account) { return account.is_tcp() ? 1 : 0; }

  /// Pings go to routers too.
  static uint64_t by_subnet_of_replies(const Account& one) { return one.is_icmp() ? 0 : by_destination_subnet(one); }

  void gather_strays(const Ledger& ledger) {
    boost::unordered_flat_map<const Account*, size_t> strangers;
    for (const Loose& stranger : ledger.strangers()) ++strangers[stranger.account];
    const Ledger* back = context_.back;
    const auto replies =
        back != nullptr ? std::optional<Trails>(std::in_place, *back, by_subnet_of_replies) : std::nullopt;
    const size_t strange_replies = replies ? std::ranges::count(back->strangers(), nullptr, &Loose::hidden_by) : 0;
    for (const Loose& stranger : ledger.strangers()) {
      const Account& flow = *stranger.account;
      const bool is_seen = !flow.trail.matched.empty();
      if (is_seen && stranger.hidden_by != nullptr) continue;
      const bool in_place = is_seen || (flow.is_tcp() && flow.trail.missing > 0);
      const bool edited = flow.is_tcp() && edits_tcp_;
      // Replies to a translated address come out translated, and those to a host that has moved do not come out.
      const Trail& to_it = replies ? replies->at(by_source_subnet(flow)) : Trail::none();
      const bool may_have_moved = replies && !edited && !to_it.matched_after(stranger.at) &&
                                  !hosts_.of(flow).matched_after(stranger.at) &&
                                  to_it.missing > like_numbers * strange_replies + 1;
      const bool moved = may_have_moved && ledger.matched() > 0 && stranger.at < back->last_match();
      strays_.push_back({stranger, in_place, !flow.is_icmp() && !in_place && !edited,
                         moved || (is_seen && strangers[&flow] > like_numbers * flow.trail.missing), may_have_moved});
    }
  }

  void gather_suspects(Ledger& ledger, std::span<Packet> packets) {
    std::vector<Suspect> own;
    for (Packet& packet : packets) {
      if (packet.fate == Fate::missing && packet.group->within(window_.to, window_.slots).empty())
        own.push_back({{packet.sent->at(), &ledger.account_of(packet.group->flow)}, &packet});
    }
    const auto place = [](const Loose& packet) { return std::pair(packet.at, packet.account->name); };
    std::ranges::sort(own, {}, place);
    suspects_ = own;
    for (const Loose& missing : ledger.missing()) {
      if (!std::ranges::binary_search(own, place(missing), {}, place)) suspects_.push_back({missing});
    }
    std::ranges::stable_sort(suspects_, {}, [](auto& one) { return std::pair(one.at, hash_value(one.account->flow)); });
  }

  /// Strangers come all the time, and then for a while neither they nor any other packet: what left then is lost.
  void drop_outages(const Trail& all) {
    if (strays_.empty() || all.matched.empty()) return;
    std::vector<Time> arrivals = all.matched;
    for (const Stray& stray : strays_)
      arrivals.insert(arrivals.end(), {stray.at - delays_.most, stray.at - delays_.least});
    std::ranges::sort(arrivals);
    // At its edges a few may have passed in disguise. So many in a row do once in a thousand times.
    const auto disguised =
        static_cast<double>(strays_.size()) / static_cast<double>(strays_.size() + all.matched.size());
    const auto edge = static_cast<ptrdiff_t>(std::ceil(std::log(1e-3) / std::log(disguised)));
    std::vector<Suspect> kept;
    for (auto first = suspects_.begin(); first != suspects_.end();) {
      const auto next = std::ranges::upper_bound(arrivals, first->at);
      const auto end = next == arrivals.end()
                           ? suspects_.end()
                           : std::ranges::lower_bound(first, suspects_.end(), *next, {}, &Suspect::at);
      const bool begins =
          first->at < arrivals.front() ||
          (all.matched_before(first->at) && between(strays_, window_.begin(), first->at).size() >= more_than_strays);
      const bool is_outage = end - first >= std::max<ptrdiff_t>(long_run, 3 * edge) && begins &&
                             (next == arrivals.end() || all.matched_after(end[-1].at));
      for (const auto begin = first; first != end; ++first) {
        const Trail& flow = first->account->trail;
        const bool never_crosses = flow.matched.empty() && flow.missing >= long_run;
        if (!is_outage || never_crosses || first - begin < edge || end - first <= edge) kept.push_back(*first);
      }
    }
    suspects_ = std::move(kept);
  }

  /// One pool for each key but 0.
  void weigh_pools(auto key, bool is_wide = false) {
    boost::unordered_flat_map<uint64_t, Pool> pools;
    for (Stray& stray : strays_) {
      if (!stray.settled && key(*stray.account) != 0) pools[key(*stray.account)].strays.push_back(&stray);
    }
    for (Suspect& suspect : suspects_) {
      const auto pool = suspect.settled ? pools.end() : pools.find(key(*suspect.account));
      if (pool != pools.end()) pool->second.suspects.push_back(&suspect);
    }
    for (auto& [name, pool] : pools) {
      pool.is_wide = is_wide;
      const std::vector<Suspect*> hidden = hidden_among(pool);
      const bool balances = !hidden.empty() && pool.strays.size() <= hidden.size() + noise_in(hidden.size());
      for (Suspect* suspect : hidden) {
        excuse(*suspect, nearest(pool, *suspect));
        suspect->settled = balances;
      }
      for (Stray* stray : pool.strays) stray->settled = balances;
      if (!balances && !is_native(pool)) pair_off(pool);
    }
  }

  /// A small pool may have no stranger by chance, so the whole path speaks for the flows that lost few packets.
  void weigh_totals(auto is_stray, auto is_suspect) {
    Pool pool{.is_wide = true};
    for (Stray& stray : strays_) {
      if (std::invoke(is_stray, stray)) pool.strays.push_back(&stray);
    }
    for (Suspect& suspect : suspects_) {
      if (std::invoke(is_suspect, *suspect.account)) pool.suspects.push_back(&suspect);
    }
    const std::vector<Suspect*> hidden = hidden_among(pool);
    boost::unordered_flat_map<const Account*, size_t> runs;
    for (const Suspect* suspect : hidden) ++runs[suspect->account];
    for (const Suspect* suspect : hidden) {
      if (runs[suspect->account] < long_run) excuse(*suspect, nearest(pool, *suspect));
    }
  }

  void excuse(const Suspect& suspect, const Stray& by) const {
    if (suspect.packet == nullptr || suspect.packet->fate != Fate::missing) return;
    const Blindness* cause = by.hidden_by != nullptr || !mostly_crosses_ ? by.hidden_by : context_.trouble;
    if (cause != nullptr) return suspect.packet->give_up(cause->reason, cause->nodes);
    // Only TCP is edited in place, and a few strangers beside traffic that crosses may be anything.
    const bool has_other_cause = by.may_have_moved || by.joined || (by.in_place && !by.account->is_tcp()) ||
                                 (!is_at_work_ && (mostly_crosses_ || context_.trouble != nullptr));
    const bool is_doubtful = has_other_cause && context_.reason == Reason::packets_rewritten;
    suspect.packet->give_up(is_doubtful ? Reason::inconclusive : context_.reason, only(by.node));
  }

  [[nodiscard]] const Stray& nearest(const Pool& pool, const Suspect& suspect) const {
    return **std::ranges::lower_bound(pool.strays.begin(), pool.strays.end() - 1, suspect.at + delays_.least, {},
                                      &Stray::at);
  }

  /// With so few packets missing, the strangers are traffic that joined the path between the stages.
  [[nodiscard]] bool is_native(const Pool& pool) const {
    const size_t joined = std::ranges::count_if(pool.strays, &Stray::joined);
    return context_.trouble == nullptr &&
           (pool.strays.size() > 2 * pool.suspects.size() + sampling_luck || 2 * joined > pool.strays.size());
  }

  [[nodiscard]] Alibi alibi_of(const Suspect& suspect, const Pool& pool) const {
    const Time from = std::min(suspect.at, pool.strays.front()->at + window_.slack);
    const Time to = std::max(suspect.at, pool.strays.back()->at - due(Alibi::path).most);
    const auto crossed = [&](const Trail& trail) { return trail.matched_within(from, to) > 0; };
    const Trail& flow = suspect.account->trail;
    if (crossed(flow)) return Alibi::flow;
    if (!pool.is_wide && pool.strays.front()->account == suspect.account && flow.matched.empty() &&
        !pool.strays.front()->joined)
      return Alibi::none;
    // A host may have translated flows beside its others, and ordinary loss seldom takes all of several packets.
    const Trail& host = hosts_.of(*suspect.account);
    const bool ordinary =
        crossed(host) ? flow.missing < 2 || !flow.matched.empty() : loners_get_through_ && host.missing < 2;
    if (ordinary && !(sampled_ && is_at_work_)) return Alibi::host;
    const auto crossed_about = [&](const Trail& trail) {
      return trail.matched_within(from - delays_.most - moment, std::max(to, pool.strays.back()->at) + moment) > 0;
    };
    return crossed_about(kinds_.of(*suspect.account)) || crossed_about(kinds_.at(1)) ? Alibi::path : Alibi::none;
  }

  /// How long after it left a packet may have arrived in disguise, perhaps by a slower way than the others.
  [[nodiscard]] DelayRange due(Alibi alibi) const {
    const Time least = std::min(delays_.least, -window_.slack) - (sampled_ ? batch::witness_step_us : 0);
    if (alibi == Alibi::none) return {least, window_.loss_wait + window_.slack};
    if (alibi == Alibi::host && !sampled_) return {delays_.least - copy_spacing, delays_.most + copy_spacing};
    return {least, std::min(std::max(2 * delays_.most, usual_longest_delay), window_.loss_wait) + window_.slack};
  }

  /// The suspects that come in like numbers with the strangers. Those with the weakest alibi have the first claim.
  [[nodiscard]] std::vector<Suspect*> hidden_among(const Pool& pool) const {
    std::vector<Suspect*> hidden;
    if (pool.strays.empty()) return hidden;
    for (Suspect* suspect : pool.suspects) suspect->alibi = alibi_of(*suspect, pool);
    const bool native = is_native(pool);
    const size_t claimed = std::ranges::count_if(
        pool.suspects, [](const Suspect* suspect) { return suspect->alibi < Alibi::flow || suspect->settled; });
    const bool to_spare = pool.strays.size() >= claimed + more_than_strays + (sampled_ ? noise_in(2 * claimed) : 0);
    for (const Alibi alibi : {Alibi::none, Alibi::path, Alibi::host, Alibi::flow}) {
      if (alibi == Alibi::flow && !to_spare) break;
      std::vector<Suspect*> rivals = pool.suspects;
      std::erase_if(rivals, [&](const Suspect* suspect) { return suspect->alibi > alibi; });
      for (size_t index = 0; index < rivals.size(); ++index) {
        const Trail& flow = rivals[index]->account->trail;
        // The ledger counts none of a flow's packets as missing if they left with a low hop limit.
        const bool cut_off = alibi == Alibi::none || (flow.matched.empty() && (flow.missing > 2 || flow.missing == 0));
        if (rivals[index]->alibi == alibi && (cut_off || !native) && is_alike(pool, rivals, index))
          hidden.push_back(rivals[index]);
      }
    }
    return hidden;
  }

  /// Rewriting begins and ends, and so do outages. So either side of the packet will do, or the whole window.
  [[nodiscard]] bool is_alike(const Pool& pool, const std::vector<Suspect*>& rivals, size_t index) const {
    const std::vector<Stray*>& strays = pool.strays;
    const Alibi alibi = rivals[index]->alibi;
    const Time at = rivals[index]->at;
    const auto [least, most] = due(alibi);
    const Time earlier = index >= long_run ? rivals[index - long_run]->at : window_.begin();
    const Time later = index + long_run < rivals.size() ? rivals[index + long_run]->at : window_.end();
    if (count_between(strays, (sampled_ ? earlier : at) + least, (sampled_ ? later : at) + most) == 0) return false;

    // One stranger will do for a flow that keeps losing all, or where a middlebox is plainly at work.
    const bool likely = alibi == Alibi::none || (alibi == Alibi::path && rivals[index]->account->trail.missing > 1) ||
                        (alibi < Alibi::flow && is_at_work_);
    const auto holds = [&](Time from, Time to, bool whole) {
      const size_t strangers = count_between(strays, from + least, to + most);
      const size_t missing = count_between(rivals, from, to);
      const bool lucky = sampled_ && (alibi == Alibi::none || (alibi == Alibi::path && (whole || likely)));
      if (sampled_ && whole && missing < 2 * strangers) return true;
      if (strangers < (lucky || likely ? 1 : more_than_strays)) return false;
      if (alibi >= Alibi::host && !likely)
        return missing <= strangers + (sampled_ ? noise_in(strangers) : strangers / like_numbers);
      // Where nothing gets through unchanged, nothing says how much is really lost.
      const size_t each = like_numbers * (alibi == Alibi::none && strangers >= more_than_strays ? like_numbers : 1);
      return missing <= each * strangers + (lucky ? sampling_luck : 0);
    };
    return holds(std::min(earlier, at - most), at, false) || holds(at, std::max(later, at + most), false) ||
           holds(window_.begin(), window_.end(), true);
  }

  /// Spends each stranger on the last packet that left in time to be it.
  void pair_off(const Pool& pool) const {
    for (const Alibi alibi : {Alibi::none, Alibi::path, Alibi::host, Alibi::flow}) {
      const Time most = alibi == Alibi::flow ? delays_.most + copy_spacing
                                             : due(alibi == Alibi::host ? Alibi::path : Alibi::none).most;
      std::vector<Suspect*> waiting;
      auto next = pool.suspects.begin();
      for (Stray* stray : pool.strays) {
        for (; next != pool.suspects.end() && (*next)->at <= stray->at - delays_.least + jitter; ++next) {
          if ((*next)->alibi == alibi) waiting.push_back(*next);
        }
        if (stray->settled || stray->joined || waiting.empty() || waiting.back()->at < stray->at - most) continue;
        stray->settled = waiting.back()->settled = true;
        excuse(*waiting.back(), *stray);
        waiting.pop_back();
      }
    }
  }

  static constexpr Time jitter = 500;
  static constexpr Time moment = 50'000;

  const Window& window_;
  Context context_;
  const bool sampled_ = window_.route.network->one_in > 1;
  DelayRange delays_;
  Trails hosts_;
  Trails kinds_;
  bool edits_tcp_;
  bool mostly_crosses_;
  bool is_at_work_ = false;          // There is more sign of a middlebox than a few strays.
  bool loners_get_through_ = false;  // Nearly all hosts that send one packet do, so the rest may have ordinary loss.
  std::vector<Stray> strays_;
  std::vector<Suspect> suspects_;
};

}  // namespace

void excuse_rewritten(const Window& window, Ledger& ledger, const Ledger& back, bool clocks_may_lie,
                      std::span<Packet> packets) {
  std::vector<Blindness> troubles = window.blindness_to_twins(window.from);
  // A slot with no batch is closed under whichever of these came first, so none of them may change a verdict.
  std::erase_if(troubles, [](const Blindness& span) {
    using enum Reason;
    return std::ranges::count(std::array{not_capturing, retired, spool_lost, clock_step}, span.reason) > 0;
  });
  if (troubles.empty()) troubles = misses_in(window, forward_stretch(window, window.from, window.to), ledger, 0);
  const Context context{clocks_may_lie ? Reason::clock_uncertain : Reason::packets_rewritten,
                        troubles.empty() ? nullptr : troubles.data(), &back};
  Weighing(window, ledger, context, packets).run();
}

}  // namespace sojourn::match
