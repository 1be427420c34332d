#include "match/fate/twins/leaks.h"

#include "match/fate/loss/caught.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/strangers.h"
#include "match/fate/twins/carriers.h"

namespace sojourn::match {
namespace {

/// Reading far back is dear, and only so many strangers can be that late.
constexpr size_t most_late_packets = 256;

void include(std::optional<Blindness>& leak, const Blindness& miss) {
  if (!leak) leak = {miss.begin, miss.end, Reason::inconclusive};
  if (miss.reason == Reason::tap_missed_packets) leak->reason = miss.reason;
  leak->nodes |= miss.nodes;
  leak->begin = std::min(leak->begin, miss.begin - distrust);
  leak->end = std::max(leak->end, miss.end + distrust);
}

Leaks leaks_of(std::span<const Blindness> misses) {
  std::optional<Blindness> leak;
  for (const Blindness& miss : misses) include(leak, miss);
  return {leak, leak};
}

/// Such strangers are no sign of a leak, and reading back for their senders would wait for a probe's backlog.
bool all_follow_blindness(Window& window, const Stretch& stretch) {
  const Spells blind(window.blindness_to_twins(stretch.from));
  const SlotRange seen_in = window.witness_slots();
  Slot clear_from = seen_in.begin;
  for (Slot slot = seen_in.begin; slot <= seen_in.end; ++slot) {
    if (slot < seen_in.end && blind.find(time_of(slot) - usual_longest_delay, time_of(slot + 1)) == nullptr) continue;
    if (clear_from < slot && !Strangers(window, stretch, {clear_from, slot}, stretch.slack).seem_none()) return false;
    clear_from = slot + 1;
  }
  return true;
}

/// `signs` is set to the number of strangers on which the answer rests.
Leaks shown_by_strangers(Window& window, const Stretch& stretch, Time memory, size_t& signs) {
  const Time usual_memory = std::exchange(window.memory, memory);
  // Where a clock lies, every packet seems to arrive before it left.
  const Ledger ledger(window, stretch, std::max(stretch.slack, -agreement_of(window).delays.least));
  window.memory = usual_memory;
  Leaks leaks = leaks_of(misses_in(window, stretch, ledger, 0));
  const Time spread = std::min(ledger.delays().most - ledger.delays().least, usual_longest_delay) + copy_spacing;
  signs = 0;
  for (const Loose& stranger : ledger.strangers()) {
    const Time left = stranger.at - ledger.delays().least;
    const Trail& flow = stranger.account->trail;
    if (flow.nodes == 0 || stranger.is_elsewhere || ledger.was_blind(left - spread, left + copy_spacing)) continue;
    const Blindness miss{left - spread, left, Reason::inconclusive, flow.nodes};
    ++signs;
    include(leaks.possible, miss);
    // One that a blind spell explains only if it was slow is no sign against the tap, but a twin may be as slow.
    if (stranger.hidden_by != nullptr && flow.matched.size() > flow.missing) include(leaks.likely, miss);
  }
  return leaks;
}

}  // namespace

Leaks leaks_between(Window& window, Stage from, Stage to) {
  // What a probe has yet to report would all seem missed, and the verdict cannot settle anyway.
  if (window.lacking() != 0) return {};
  Stretch stretch = forward_stretch(window, from, to);
  stretch.slack = window.axis_error(from).largest + window.axis_error(to).largest;
  if (const auto misses = missed_copies(window, stretch); !misses.empty()) return leaks_of(misses);
  const Strangers strangers(window, stretch, window.witness_slots(), stretch.slack);
  if (strangers.seem_none() || all_follow_blindness(window, stretch)) return {};
  const size_t seeming = strangers.confirmed(window.memory).size();
  if (seeming == 0) return {};
  size_t signs = 0;
  const Leaks leaks = shown_by_strangers(window, stretch, window.memory, signs);
  if (!leaks.possible || signs > most_late_packets) return leaks;
  // If most were late, the rest are later still.
  if (strangers.confirmed(window.longest_memory()).size() * like_numbers <= seeming) return {};
  return shown_by_strangers(window, stretch, window.longest_memory(), signs);
}

}  // namespace sojourn::match
