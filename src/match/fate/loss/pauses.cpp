#include "match/fate/loss/pauses.h"

#include <numeric>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A timeout that has doubled twice.
constexpr Time longest_pause = 1'250'000;

/// Of the far stage's records of the lane, in order.
std::vector<Time> arrivals_of(const Window& window) {
  std::vector<Time> arrivals;
  for (const Block& block : window.route.track->blocks(window.to, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& seen : group.within(window.to, {block.slot, block.slot + 1})) arrivals.push_back(seen.at());
    });
  }
  std::ranges::sort(arrivals);
  return arrivals;
}

}  // namespace

void discount_pauses(Window& window, Time lead, std::vector<Blindness>& blind) {
  const auto is_brief = [&](const Blindness& span) {
    return span.reason == Reason::tap_silent && span.begin > window.begin() && span.end - span.begin <= longest_pause;
  };
  // A partner's answers say nothing of this tap.
  if (!is_single(window.route.stages[window.to]) || std::ranges::none_of(blind, is_brief)) return;
  const Ledger back(window, reverse_stretch(window, window.from, window.to), lead);
  const std::vector<Time>& answers = back.all_matches();
  if (answers.size() < long_run || !back.strangers().empty() || like_numbers * back.missing().size() > answers.size())
    return;

  const Spells silences(blind);
  Time usual_gap = copy_spacing;
  for (size_t next = 1; next < answers.size(); ++next) {
    if (silences.find(answers[next - 1] + slot_time / 2, answers[next] - slot_time / 2) == nullptr ||
        answers[next] - answers[next - 1] < slot_time)
      usual_gap = std::max(usual_gap, answers[next] - answers[next - 1]);
  }
  const Spells near_blind(window.blindness(window.from, window.slots));
  const std::vector<Time> arrivals = arrivals_of(window);
  std::erase_if(blind, [&](const Blindness& span) {
    const auto next = std::ranges::upper_bound(answers, std::midpoint(span.begin, span.end));
    if (!is_brief(span) || next == answers.begin()) return false;
    const Time from = next[-1];
    const Time to = next == answers.end() ? window.end() - back.delays().most - window.slack : *next;
    const bool would_show = (to - from) * std::ssize(answers) >= Time{long_run} * (answers.back() - answers.front()) &&
                            near_blind.find(from - window.slack, to + back.delays().most + window.slack) == nullptr;
    // The answers must not have paused for a reason of their own, while the lane's packets went on arriving.
    const auto arrival = std::ranges::upper_bound(arrivals, from + usual_gap);
    return would_show && to - from > 2 * usual_gap && to - from <= longest_pause + usual_gap &&
           (arrival == arrivals.end() || *arrival >= to - usual_gap);
  });
}

}  // namespace sojourn::match
