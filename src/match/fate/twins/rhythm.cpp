#include "match/fate/twins/rhythm.h"

namespace sojourn::match {
namespace {

/// Candidate delays times arrivals. It bounds the work, and allows about 150 packets a second.
constexpr size_t most_steps = 1 << 18;
/// An uneven rhythm fits one delay far better than the others.
constexpr Time worse_fit = 4;
constexpr Time stamp_noise = 50;
constexpr size_t long_rhythm = 48;

/// The delays of the arrivals, if each has a sender within `room` of `delay`. Sets `skips` if several senders in a row
/// then have no arrival.
std::optional<Spread> fit(std::span<const Passage> senders, std::span<const Passage> arrivals,
                          const PairingRules& rules, Time delay, Time room, bool& skips) {
  Spread delays;
  bool skipped = false;
  auto next = senders.begin();
  for (const Passage& arrival : arrivals) {
    // Every delay is tried on the same arrivals, or an outlier would count against the true one alone.
    if (arrival.at - rules.timely - room < rules.senders_known_from ||
        arrival.at - rules.possible.least + room >= rules.senders_known_until)
      continue;
    const auto from = next;
    const Time left = arrival.at - delay;
    while (next != senders.end() && next->at < left - room) ++next;
    const bool fits = next != senders.end() && next->at <= left + room;
    if (!fits && !arrival.contested) return std::nullopt;
    if (!fits) continue;
    skipped |= delays.packets > 0 && next - from > 1;
    if (!arrival.contested) delays.include(arrival.at - next->at);
    ++next;
  }
  if (delays.packets < 2 || delays.width() > room || delays.range.most > rules.timely) return std::nullopt;
  skips |= skipped;
  return delays;
}

/// How much one packet's delay differs from the last one's. One outlier, or one change of route, does not move it.
Time median_step(std::span<const Time> delays) {
  std::vector<Time> steps;
  for (size_t next = 1; next < delays.size(); ++next) steps.push_back(std::abs(delays[next] - delays[next - 1]));
  const auto median = steps.begin() + std::ssize(steps) / 2;
  std::ranges::nth_element(steps, median);
  return *median;
}

}  // namespace

std::vector<Spread> steady_delays(std::span<const Passage> senders, std::span<const Passage> arrivals,
                                  const PairingRules& rules) {
  const auto anchor = std::ranges::find_if(arrivals, [&](const Passage& arrival) {
    return arrival.at >= time_of(rules.judged.begin) && !arrival.contested;
  });
  const auto after = std::ranges::lower_bound(senders, time_of(rules.judged.end), {}, &Passage::at);
  // A few packets can keep a beat by chance if they took several carriers, or left as close together as jitter is wide.
  const bool is_telling =
      senders.size() >= fewest_in_a_rhythm ||
      (seeing_all(senders) != 0 && seeing_all(arrivals) != 0 && shortest_gap(senders) > copy_spacing);
  if (senders.size() < fewest_in_a_stream || !is_telling || anchor == arrivals.end() || after == senders.begin() ||
      after[-1].at + rules.possible.most >= rules.senders_known_until ||
      std::ranges::any_of(senders, &Passage::comes_again) || std::ranges::any_of(senders, &Passage::unclear) ||
      std::ranges::any_of(arrivals, &Passage::unclear))
    return {};
  // A beat with no stamp of its own would rule out the true delay, and leave only false ones.
  if (std::max(widest_blur(senders), widest_blur(arrivals)) > in_micros(batch::fold_window)) return {};
  const std::span candidates(std::ranges::lower_bound(senders, anchor->at - rules.timely, {}, &Passage::at),
                             std::ranges::upper_bound(senders, anchor->at - rules.possible.least, {}, &Passage::at));
  if (candidates.size() * arrivals.size() > most_steps) return {};
  const Time room = std::min(copy_spacing, shortest_gap(senders) / 2);
  std::vector<Spread> found;
  bool skips = false;
  const auto try_delay = [&](Time delay) {
    if (const auto delays = fit(senders, arrivals, rules, delay, room, skips)) found.push_back(*delays);
  };
  for (const Passage& sender : candidates) try_delay(anchor->at - sender.at);
  // A change to a slower route looks like a burst of loss, and a burst that ends on a faster one like a shorter burst.
  if (found.empty() || skips) return {};
  const Spread best = std::ranges::min(found, {}, &Spread::width);
  if (best.packets >= fewest_in_a_rhythm)
    std::erase_if(found, [&](const Spread& delays) { return delays.width() > worse_fit * best.width() + stamp_noise; });
  return found;
}

std::optional<DelayRange> better_fit_than(DelayRange usual, std::span<const Passage> senders,
                                          std::span<const Passage> arrivals, const PairingRules& rules) {
  if (senders.size() < fewest_in_a_rhythm || senders.size() * arrivals.size() > most_steps) return std::nullopt;
  std::vector<std::pair<ptrdiff_t, Time>> pairs;  // The last sender that is usual for an arrival, and when that came.
  for (const Passage& arrival : arrivals) {
    const auto next = std::ranges::upper_bound(senders, arrival.at - usual.least, {}, &Passage::at);
    if (!arrival.contested && next != senders.begin() && arrival.at - next[-1].at <= usual.most)
      pairs.emplace_back(next - senders.begin() - 1, arrival.at);
  }
  if (pairs.size() < fewest_in_a_rhythm) return std::nullopt;
  const Time half_a_beat = shortest_gap(senders) / 2;
  std::vector<Time> each;
  // Leaves the delays in `each`.
  const auto delays_from = [&](ptrdiff_t beats_later, Time widest) {
    Spread delays;
    each.clear();
    for (const auto& [sender, came] : pairs) {
      const ptrdiff_t other = sender + beats_later;
      if (other < 0 || other >= std::ssize(senders)) continue;
      delays.include(each.emplace_back(came - senders[other].at));
      if (delays.width() > widest) return Spread();
    }
    return delays;
  };
  delays_from(0, INT64_MAX);
  const Time usual_step = median_step(each) - stamp_noise;
  // Among so many delays, chance gives a short stream one with small steps. So its whole width must be as small.
  const Time widest = pairs.size() < long_rhythm ? std::min(usual_step, half_a_beat) / worse_fit : half_a_beat;
  std::optional<DelayRange> found;
  for (ptrdiff_t beats = -std::ssize(senders); usual_step > 0 && beats < std::ssize(senders); ++beats) {
    const Spread delays = delays_from(beats, widest);
    if (delays.packets < std::max(fewest_in_a_rhythm, pairs.size() * 3 / 4) ||
        delays.range.least < rules.delays.least || delays.range.most > rules.timely ||
        worse_fit * median_step(each) > usual_step)
      continue;
    // A rhythm that repeats fits several delays.
    if (found) return std::nullopt;
    found = {std::max(delays.range.least - half_a_beat, rules.delays.least),
             std::min(delays.range.most + half_a_beat, rules.delays.most)};
  }
  return found;
}

}  // namespace sojourn::match
