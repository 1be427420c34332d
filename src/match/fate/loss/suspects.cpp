#include "match/fate/loss/suspects.h"

#include <cmath>

namespace sojourn::match {
namespace {

/// Of taking ordinary loss just before an outage for its beginning.
constexpr double chance_of_wrong_edge = 1e-5;
constexpr ptrdiff_t matches_beside = 4;

bool has_flow_alibi(const Suspect& suspect) { return suspect.alibi == Alibi::flow; }

/// A flow's first match only makes it known, so it does not count.
double odds_of_loss(const PacketBalance& balance, std::span<const Suspect> suspects) {
  const auto known =
      std::ranges::count_if(balance.accounts(), [](const Account& one) { return !one.trail.matched.empty(); });
  const auto lost =
      std::ranges::count_if(suspects, [](const Suspect& one) { return has_flow_alibi(one) && !one.in_outage; });
  return static_cast<double>(lost + 1) / static_cast<double>(balance.matched() - known + 2);
}

}  // namespace

bool is_beyond_chance(size_t count, double mean, double chance) {
  // Chernoff's bound on the tail of a Poisson distribution.
  const auto seen = static_cast<double>(count);
  return seen > mean && seen - mean + seen * std::log(mean / seen) < std::log(chance);
}

std::vector<Suspect> suspects_of(const Window& window, PacketBalance& balance, std::span<Packet> packets) {
  const Shedding shedding(*window.route.track, {window.from, window.to}, window.slots);
  std::vector<Suspect> own;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet)) continue;
    own.push_back(
        {{.at = packet.sent->at(),
          .account = &balance.account_of(packet.group->flow),
          .is_extra = !shedding.is_even(*packet.group, *packet.sent),
          .is_unlisted = !balance.lists(*packet.group) || !packet.group->within(window.to, window.slots).empty()},
         &packet});
    if (!packet.stands_in) continue;
    // Any of its twins may be the missing one, so each needs an alibi.
    const auto twins = packet.group->within(window.from, window.own_slots);
    for (const Sighting* twin : {&twins.front(), &twins.back()})
      own.push_back({{.at = twin->at(), .account = own.back().account, .is_unlisted = true}, &packet});
  }
  const auto place = [](const Unmatched& packet) { return std::pair(packet.at, packet.account->name); };
  std::ranges::sort(own, {}, place);
  std::vector<Suspect> suspects = own;
  const Spells blind(window.blindness(window.to, balance.slots()));
  for (const Unmatched& missing : balance.missing()) {
    // The far stage saw neither the packet nor its cover.
    if (blind.find(missing.at + balance.median_delay(), missing.at + balance.median_delay()) != nullptr) continue;
    if (!std::ranges::binary_search(own, place(missing), {}, place)) suspects.push_back({missing});
  }
  std::ranges::stable_sort(suspects, [](const Suspect& a, const Suspect& b) {
    return a.at != b.at ? a.at < b.at : hash_value(a.account->flow) < hash_value(b.account->flow);
  });
  return suspects;
}

void mark_outages(const PacketBalance& balance, std::span<Suspect> suspects,
                  const std::function<Outage(Time, Time)>& outage_in) {
  const std::vector<Time>& matched = balance.all_matches();
  // Sampling may pass over all that another carrier brings meanwhile.
  const ptrdiff_t least_lost = balance.lists_all() ? more_than_strays : long_run;
  // A witness's time is rounded down, so one that was lost in the outage may seem to have left before it.
  const Time blur = balance.has_witnesses() ? batch::witness_step_us : 0;
  std::vector<std::span<Suspect>> outages;
  for (auto first = suspects.begin(); first != suspects.end();) {
    const auto next = std::ranges::upper_bound(matched, first->at);
    const auto end =
        std::ranges::lower_bound(first, suspects.end(), next == matched.end() ? INT64_MAX : *next, {}, &Suspect::at);
    const std::span run(std::exchange(first, end), end);
    const bool is_long =
        std::ranges::count(run, false, &Suspect::is_unlisted) >= least_lost && run.back().at - run.front().at >= blur;
    const Outage outage = is_long ? outage_in(run.front().at, run.back().at) : Outage::none;
    for (Suspect& suspect : run) {
      suspect.in_outage = outage != Outage::none;
      suspect.outnumbers_cover = outage == Outage::spares_the_cover;
    }
    if (outage == Outage::total && std::ranges::count_if(run, has_flow_alibi) >= least_lost) outages.push_back(run);
  }

  const double odds = odds_of_loss(balance, suspects);
  // Slow packets may outlast an outage, and so cut its end into gaps. The loss next to a gap shows that.
  const auto edge_beside = [&](Time from, Time to) {
    const auto lost = static_cast<double>(std::ranges::count_if(between(suspects, from, to), has_flow_alibi));
    const double local = std::max(odds, lost / matches_beside);
    return std::log(chance_of_wrong_edge) / std::log(local / (1 + local));
  };
  for (const std::span<Suspect> run : outages) {
    const ptrdiff_t next = std::ranges::upper_bound(matched, run.front().at) - matched.begin();
    const double first =
        edge_beside(next > matches_beside ? matched[next - matches_beside - 1] : INT64_MIN, run.front().at - 1);
    const double last = edge_beside(
        run.back().at + 1, next + matches_beside < std::ssize(matched) ? matched[next + matches_beside] : INT64_MAX);
    const auto lost = static_cast<double>(std::ranges::count_if(run, has_flow_alibi));
    Time begun = INT64_MAX;
    for (double before = 0; Suspect & suspect : run) {
      if (has_flow_alibi(suspect)) {
        if (++before >= first) begun = std::min(begun, suspect.at + blur);
      } else if (suspect.at >= begun && lost - before >= last) {
        suspect.alibi = Alibi::outage;
      }
    }
  }
}

bool singles_out_flows(size_t missing, size_t flows_with_one_match, double odds) {
  // Twice the mean, since the odds are an estimate and loss comes in bursts.
  return is_beyond_chance(missing, 2 * std::max(odds, least_odds) * static_cast<double>(flows_with_one_match + 1),
                          1e-2);
}

}  // namespace sojourn::match
