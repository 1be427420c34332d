#include "match/fate/loss/edited.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace sojourn::match {
namespace {

/// Where so many strangers are expected, none comes under once in 2,000 times.
constexpr size_t expected_to_show = 8;
/// A disguised packet may take this much more or less time than any that matched.
constexpr Time jitter = 1000;
constexpr size_t most_thin_matches = 256;

uint64_t by_flow(const Account& flow) { return flow.name + 1; }
/// What a middlebox picks its flows by. A key of zero is none.
constexpr std::array<Trails::Key, 6> policies{
    by_flow,        by_server, by_destination_port,
    by_source_port, by_host,   [](const Account& flow) { return uint64_t{flow.flow.proto}; }};

/// The flows with one key. A flow crosses if it has a match.
struct Kin {
  std::vector<const Unmatched*> strangers;
  std::vector<Suspect> suspects;
  size_t crossing_strangers = 0;
  size_t missing = 0;  // These two leave out outages.
  size_t crossing_missing = 0;
  size_t matched = 0;
  size_t matched_with_others = 0;  // In flows with several matches.

  /// With so few packets missing, the strangers are traffic that joined the path between the stages.
  [[nodiscard]] bool is_native() const { return strangers.size() > 2 * suspects.size() + long_run; }

  /// Strangers that only follow the missing packets may come from a sender that has moved.
  [[nodiscard]] bool go_missing_meanwhile() const {
    return !suspects.empty() && strangers[strangers.size() / 2]->at <= suspects.back().at + one_second;
  }

  /// For one flow, where every packet is listed. A few at the window's ends have their senders outside it.
  [[nodiscard]] bool stand_for_their_own() const {
    return matched == 0 && !suspects.empty() && strangers.size() < suspects.size() + more_than_strays;
  }

  /// For one flow. Witnesses have no exact times. And a match under other headers may be another flow's packet with
  /// the same data, which has another way and delay.
  [[nodiscard]] bool is_timed_well(const PacketBalance& balance) const {
    return !balance.has_witnesses() && !(strangers.size() >= long_run && strangers.front()->account->is_rewritten);
  }

  [[nodiscard]] bool shows_whole_flows_edited() const {
    const size_t count = strangers.size() - crossing_strangers;
    const size_t most = matched == 0 ? like_numbers * count + long_run : 2 * count;
    return count > 0 && missing - crossing_missing <= most;
  }

  /// `odds` are those of a packet going missing in other flows.
  [[nodiscard]] bool shows_some_packets_edited(double odds) const {
    const size_t count = strangers.size();
    // A few strangers may be late packets, which say nothing of ordinary loss.
    if (count < more_than_strays && missing > 2 * count &&
        !is_beyond_chance(missing, 2 * odds * static_cast<double>(matched), 0.1))
      return false;
    // Where nearly all are edited, a flow's odd match is just a packet that had nothing to edit.
    const size_t samples = std::ranges::count(suspects, false, &Suspect::is_extra);
    if (count >= long_run + 2 * like_numbers * matched && samples <= like_numbers * count) return true;
    // An edited packet would have a match in its flow as often as a matched one has another.
    return (crossing_strangers > 0 || count >= more_than_strays) &&
           missing <= like_numbers * count + more_than_strays &&
           count * matched_with_others < (like_numbers * crossing_strangers + expected_to_show) * (matched + 1);
  }
};

boost::unordered_flat_map<uint64_t, Kin> kin_by(Trails::Key key, const PacketBalance& balance,
                                                std::span<const Unmatched* const> strangers,
                                                std::span<const Suspect> suspects) {
  boost::unordered_flat_map<uint64_t, Kin> all;
  for (const Unmatched* one : strangers) {
    if (one->account->is_tunnel || key(*one->account) == 0 || (one->account->is_icmp() && key != by_flow)) continue;
    Kin& kin = all[key(*one->account)];
    kin.strangers.push_back(one);
    kin.crossing_strangers += one->account->trail.matched.empty() ? 0 : 1;
  }
  if (all.empty()) return all;
  for (const Suspect& one : suspects) {
    const auto kin = all.find(key(*one.account));
    if (kin == all.end()) continue;
    kin->second.suspects.push_back(one);
    if (one.in_outage || one.is_unlisted) continue;
    ++kin->second.missing;
    kin->second.crossing_missing += one.account->trail.matched.empty() ? 0 : 1;
  }
  for (const Account& flow : balance.accounts()) {
    const auto kin = all.find(key(flow));
    if (kin == all.end()) continue;
    kin->second.matched += flow.trail.matched.size();
    kin->second.matched_with_others += flow.trail.matched.size() > 1 ? flow.trail.matched.size() : 0;
  }
  return all;
}

}  // namespace

void excuse_edited(const Window& window, const PacketBalance& balance, std::vector<const Unmatched*>& strangers,
                   std::vector<Suspect>& suspects, const Excuse& excuse) {
  mark_outages(balance, suspects, [](Time, Time) { return Outage::spares_the_cover; });
  const size_t missing = std::ranges::count_if(suspects, [](auto& one) { return !one.in_outage && !one.is_unlisted; });
  boost::unordered_flat_set<const Account*> edited;
  for (const Unmatched* one : strangers) edited.insert(one->account);
  boost::unordered_flat_set<const Account*> spent;
  boost::unordered_flat_set<const Account*> edited_in_place;
  const bool lists_all = balance.lists_all();
  for (const Trails::Key key : policies) {
    for (const auto& [name, kin] : kin_by(key, balance, strangers, suspects)) {
      if (kin.is_native()) continue;
      const double odds =
          static_cast<double>(missing - kin.missing + 1) / static_cast<double>(balance.matched() - kin.matched + 1);
      // Where every packet is listed, pair_off() tells which were edited, by when they were due.
      const bool takes_some =
          (!lists_all || (key == by_flow && !kin.is_timed_well(balance))) && kin.shows_some_packets_edited(odds);
      const bool takes_whole = (key == by_flow || key == by_server) && kin.shows_whole_flows_edited();
      const bool is_proved =
          kin.matched == 0 && kin.go_missing_meanwhile() &&
          std::cmp_greater_equal(std::ranges::count(kin.strangers, nullptr, &Unmatched::hidden_by), more_than_strays);
      for (const Suspect& one : kin.suspects) {
        const size_t matched = one.account->trail.matched.size();
        // A busy flow with no stranger speaks for itself.
        const bool is_spared =
            matched * kin.strangers.size() >= expected_to_show * (kin.strangers.size() + kin.matched) &&
            !edited.contains(one.account);
        if (!(takes_whole && matched == 0) && (!takes_some || is_spared)) continue;
        // Where every packet is listed, or in an outage, a stranger must have come in time.
        const auto next =
            std::ranges::lower_bound(kin.strangers, one.at - window.slack - batch::witness_step_us, {}, &Unmatched::at);
        const Time wait =
            (matched == 0 && !(one.in_outage && balance.matched() > 0) ? window.loss_wait : usual_longest_delay) +
            window.slack;
        if ((!lists_all && !one.in_outage) || (next != kin.strangers.end() && (*next)->at <= one.at + wait))
          excuse(one, *kin.strangers.front(), is_proved);
      }
      if (key == by_flow) pair_off(balance, kin.strangers, kin.suspects, excuse);
      if (key == by_flow && lists_all && kin.stand_for_their_own())
        edited_in_place.insert(kin.strangers.front()->account);
      if (!takes_whole || !is_proved || kin.strangers.size() > kin.suspects.size() + kin.suspects.size() / like_numbers)
        continue;
      for (const Unmatched* one : kin.strangers) spent.insert(one->account);
      for (const Suspect& one : kin.suspects) spent.insert(one.account);
    }
  }
  std::erase_if(strangers, [&](const Unmatched* one) {
    return spent.contains(one->account) || edited_in_place.contains(one->account);
  });
  std::erase_if(suspects, [&](const Suspect& one) { return spent.contains(one.account); });
}

void pair_off(const PacketBalance& balance, std::span<const Unmatched* const> strays, std::span<const Suspect> suspects,
              const Excuse& excuse) {
  if (strays.size() > 2 * suspects.size() + more_than_strays) return;
  // The few packets that matched may all have taken one carrier.
  const auto [least, most] = balance.delays();
  const Time spread = (most - least + std::abs(balance.median_delay())) * Time{more_than_strays} /
                      static_cast<Time>(balance.matched() + more_than_strays);
  const Time blur =
      jitter + (balance.matched() > 0 ? spread : 0) + (balance.has_witnesses() ? batch::witness_step_us : 0);
  std::array<std::vector<const Suspect*>, 2> waiting;  // Those whose flows do not cross come first.
  const bool lists_all = balance.lists_all();
  auto next = suspects.begin();
  for (const Unmatched* stray : strays) {
    // A busy lane's witnesses show many more strays than its samples do, and each would hide a loss.
    if (stray->is_extra && !stray->account->is_tunnel && !stray->account->has_addresses &&
        balance.matched() > most_thin_matches)
      continue;
    for (; next != suspects.end() && next->at <= stray->at - least + blur; ++next)
      waiting[next->account->trail.matched.empty() ? 0 : 1].push_back(&*next);
    for (std::vector<const Suspect*>& some : waiting) {
      const Time wait = &some == waiting.data() ? std::max(most, usual_longest_delay) : most;
      if (some.empty() || some.back()->at < stray->at - wait - blur) continue;
      if (&some != waiting.data() && !lists_all && some.back()->account != stray->account) continue;
      // Within its own flow, it may be any that left just then.
      do {
        excuse(*some.back(), *stray, false);
        some.pop_back();
      } while (!some.empty() && some.back()->account == stray->account && some.back()->at >= stray->at - most - blur);
      break;
    }
  }
}

}  // namespace sojourn::match
