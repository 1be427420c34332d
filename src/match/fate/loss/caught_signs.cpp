#include "match/fate/loss/caught_signs.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/input/hop_audit.h"
#include "packet/numbers.h"

namespace sojourn::match {
namespace {

constexpr size_t stragglers_one_in = 8;
constexpr double chance_of_a_false_hole = 1e-6;

}  // namespace

void LeakSigns::for_kin_of(const Account& account, auto visit) {
  if (const auto flow = flows_.find(&account); flow != flows_.end()) visit(flow->second);
  if (const auto host = hosts_.find(account.host()); host != hosts_.end()) visit(host->second);
}

LeakSigns::LeakSigns(const PacketBalance& balance, std::span<const Unmatched* const> unexplained)
    : balance_(balance), unexplained_(unexplained.size()) {
  for (const Unmatched* stranger : unexplained) {
    const Unmatched& one = *stranger;
    Kin& flow = flows_[one.account];
    if (flow.strangers++ == 0) flow.first_stranger = one.at;
    ++hosts_[one.account->host()].strangers;
  }
  for (const Account& account : balance.accounts()) {
    const Trail& trail = account.trail;
    if (trail.matched.empty()) continue;
    for_kin_of(account, [&](Kin& kin) {
      kin.matched += trail.matched.size();
      kin.nodes |= trail.nodes;
      kin.saw(trail.matched.front(), trail.matched.back());
    });
  }
  for (const Unmatched& one : balance.missing()) {
    for_kin_of(*one.account, [&](Kin& kin) {
      ++kin.missing;
      kin.saw(one.at, one.at);
    });
  }
  mark_moved();
  for (const Unmatched* stranger : unexplained) add(*stranger);
  // Strays from anywhere hit a few known hosts by chance.
  if (of_flows_ == 0 && (signs_.size() <= more_than_strays || 2 * signs_.size() < unexplained_)) signs_.clear();
  if (spare_known_flows()) std::erase_if(signs_, [](const Sign& sign) { return !sign.is_of_flow; });
}

bool LeakSigns::spare_known_flows() const {
  const size_t found = std::ranges::count(signs_, true, &Sign::is_of_flow);
  if (found == signs_.size()) return false;
  // Of the packets that crossed meanwhile, those that would have been signs of their flows.
  const Time from = signs_.front().stranger->at - balance_.median_delay() - slot_time;
  const Time to = signs_.back().stranger->at - balance_.median_delay() + slot_time;
  size_t crossed = 0;
  size_t followed = 0;
  for (const Account& account : balance_.accounts()) {
    const Trail& trail = account.trail;
    if (trail.matched.empty()) continue;
    crossed += trail.matched_within(from, to);
    followed += trail.matched_within(from, std::min(to, trail.matched.back() - balance_.median_delay() - 1));
  }
  return spares_known_flows(signs_.size(), found, static_cast<double>(followed) / static_cast<double>(crossed + 1));
}

void LeakSigns::mark_moved() {
  const auto has_left = [](const Account* account, const Kin& flow) {
    return flow.strangers > more_than_strays &&
           account->trail.matched_within(flow.first_stranger, INT64_MAX) * stragglers_one_in < flow.strangers;
  };
  Time since = INT64_MAX;
  size_t other_strangers = unexplained_;
  for (const auto& [account, flow] : flows_) {
    if (!has_left(account, flow)) continue;
    since = std::min(since, flow.first_stranger);
    other_strangers -= flow.strangers;
  }
  size_t other_matches = 0;
  for (const Account& account : balance_.accounts()) {
    const auto flow = flows_.find(&account);
    if (flow == flows_.end() || !has_left(&account, flow->second))
      other_matches += account.trail.matched_within(since, INT64_MAX);
  }
  for (auto& [account, flow] : flows_) flow.has_moved = other_matches > other_strangers && has_left(account, flow);
}

void LeakSigns::add(const Unmatched& stranger) {
  // If little else crosses, the few that do are as likely all that a bad tap sees.
  if (stranger.is_elsewhere && like_numbers * balance_.matched() > unexplained_) return;
  const Kin& flow = flows_.at(stranger.account);
  if (flow.has_moved) return;
  for (const Kin* kin : {&flow, &std::as_const(hosts_).at(stranger.account->host())}) {
    if (kin->is_rewritten()) return;
    if (kin->matched > 0 && kin->last_seen > stranger.at) {
      of_flows_ |= flow.nodes;
      return signs_.push_back({&stranger, kin, kin == &flow});
    }
    // A busy flow that is seen no more has moved.
    if (flow.matched > more_than_strays) return;
  }
}

/// Whether a run of them takes the place of all matches, at about their rate. Other traffic would come beside those.
bool LeakSigns::fill_a_hole() const {
  const Trails all(balance_, all_together);
  const std::vector<Time>& matched = all.at(0).matched;
  const auto left = [&](const Sign& sign) { return sign.stranger->at - balance_.median_delay(); };
  for (auto first = signs_.begin(); first != signs_.end();) {
    const auto next = std::ranges::upper_bound(matched, left(*first));
    if (next == matched.end()) return false;
    const auto end = std::ranges::lower_bound(first, signs_.end(), *next, {}, left);
    const size_t run = end - std::exchange(first, end);
    if (next == matched.begin() || run <= more_than_strays) continue;
    const Time hole = *next - next[-1];
    const size_t beside = all.at(0).matched_within(next[-1] - hole, *next + hole) / 2;
    // Where other traffic outnumbers the matches, it makes such runs by chance.
    const auto around = std::ranges::lower_bound(signs_, *next + hole, {}, left) -
                        std::ranges::lower_bound(signs_, next[-1] - hole, {}, left);
    if (2 * run < beside || run > 2 * beside || 4 * static_cast<size_t>(around) > 5 * run) continue;
    // So does a second sender with the same addresses, as in a shared tunnel, somewhere among thousands of matches.
    const auto others = static_cast<double>(signs_.size() - run);
    const auto gaps = static_cast<double>(matched.size());
    if (gaps * std::pow(others / (others + gaps), run) < chance_of_a_false_hole) return true;
  }
  return false;
}

bool LeakSigns::are_proof() const {
  if (fill_a_hole()) return true;
  boost::unordered_flat_set<uint64_t> subnets;
  for (const auto& [stranger, kin, is_of_flow] : signs_) {
    const Account& account = *stranger->account;
    if (!is_of_flow || stranger->is_elsewhere || account.flow.proto == packet::protocol::esp ||
        kin->first_seen >= stranger->at - balance_.delays().least)
      continue;
    if (account.has_addresses) subnets.insert(by_source_subnet(account));
    if (subnets.size() > 1 ||
        account.trail.matched_within(stranger->at, INT64_MAX) >= steady_matches + 2 * kin->strangers)
      return true;
  }
  return false;
}

}  // namespace sojourn::match
