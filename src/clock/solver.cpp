#include "clock/solver.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "clock/blame.h"

namespace sojourn::clock {
namespace {

/// A bound also covers packets this much slower or faster than any that the solver was shown.
constexpr Us lead_margin = 2000;
/// A delay is rounded to whole microseconds.
constexpr Us rounding = 0.5;
constexpr SlotRange every_slot{earliest_slot, latest_slot};

Nanos rounded_up(Us time) { return Nanos(static_cast<int64_t>(std::ceil(std::min(time, 1e15) * 1000))); }
int32_t clamped(Us time) { return static_cast<int32_t>(std::clamp(time, -2e9, 2e9)); }

/// One way to time a pair: both ends placed on the same clock.
struct Timing {
  const Placement* departure = nullptr;
  const Placement* arrival = nullptr;
  Us scale_error = 0;  ///< From measuring the delay on a crystal, and not on true time.

  [[nodiscard]] Us error() const { return departure->error + arrival->error + scale_error + rounding; }
  [[nodiscard]] Us wobble() const { return std::min(2 * error(), departure->wobble + arrival->wobble + 2 * rounding); }
};

/// The tighter bound wins, but where neither is tight enough, variation matters as much.
bool better(Us error, Us wobble, Us other_error, Us other_wobble) {
  if (std::min(error, other_error) <= in_us(degraded_above)) return error < other_error;
  return error + wobble < other_error + other_wobble;
}

bool breaks_causality(std::span<const Timeline> timelines, const Crossing& crossing, Us min_delay) {
  const Timeline& from = timelines[crossing.from];
  const Timeline& to = timelines[crossing.to];
  if (from.header(crossing.sent.slot) == nullptr || to.header(crossing.received.slot) == nullptr) return false;
  const auto sent = from.true_time(crossing.sent);
  const auto received = to.true_time(crossing.received);
  return sent && received && received->high - sent->low < min_delay;
}

/// The usual case, which needs no graph: every probe stands alone, and no packet says otherwise.
bool anchors_suffice(const config::Network& network, std::span<const Timeline> timelines,
                     std::span<const Crossing> crossings, std::span<const Crossing> hops) {
  if (!std::ranges::all_of(timelines, &Timeline::stands_alone)) return false;
  std::vector<Us> min_delays;
  for (const Timeline& from : timelines) {
    for (const Timeline& to : timelines) min_delays.push_back(min_delay_between(network, from, to));
  }
  const auto breaks = [&](const Crossing& crossing) {
    return breaks_causality(timelines, crossing, min_delays[crossing.from * timelines.size() + crossing.to]);
  };
  return std::ranges::none_of(crossings, breaks) && std::ranges::none_of(hops, breaks);
}

std::vector<Timeline> timelines_of(std::span<const ProbeClock> probes, Second second) {
  std::vector<Timeline> timelines;
  timelines.reserve(probes.size());
  for (const ProbeClock& probe : probes) timelines.emplace_back(probe, second);
  return timelines;
}

Traffic traffic_of(const config::Network& network, std::span<const Timeline> timelines, Second second,
                   std::span<const Crossing> crossings) {
  Traffic traffic;
  const std::vector<Crossing> hops = hop_crossings(timelines);
  if (anchors_suffice(network, timelines, crossings, hops)) return traffic;
  add_traffic(timelines, second, crossings, traffic);
  add_traffic(timelines, second, hops, traffic);
  return traffic;
}

}  // namespace

struct Solution::State {
  struct Answer {
    PairBound bound;
    Stopwatch stopwatch;
  };

  State(const config::Network& network, Second second, std::span<const ProbeClock> probes,
        std::span<const Crossing> crossings)
      : network(network),
        second(second),
        timelines(timelines_of(probes, second)),
        traffic(traffic_of(network, timelines, second, crossings)),
        solved(consistent_graph(network, timelines, traffic)),
        answers(probes.size() * probes.size()) {}

  const Answer& answer(Node from, Node to) {
    std::unique_ptr<Answer>& known = answers[from * timelines.size() + to];
    if (!known) known = std::make_unique<Answer>(work_out(from, to));
    return *known;
  }

  const Placement* keep(Placement placement) { return &placements.emplace_back(std::move(placement)); }

  /// Fits one straight line, over `span` of a probe's own clock, to what the graph allows for another vertex.
  [[nodiscard]] Placement place_on(size_t vertex, Node node, Span span) const {
    const Graph& graph = solved.graph;
    const Timeline& timeline = timelines[node];
    if (span.empty() || graph.doubts().rates[node]) return {};
    const Reading first = graph.readings_when(node, span.low)[vertex];
    const Reading last = graph.readings_when(node, span.high)[vertex];
    if (first.span.empty() || last.span.empty()) return {};
    const Span at_first{first.span.low - span.low, first.span.high - span.low};
    const Span at_last{last.span.low - span.high, last.span.high - span.high};

    const Freedom freedom = graph.freedom_between(node, vertex);
    const Us most_change = freedom.drift * span.width();
    const Span change{std::clamp(at_last.low - at_first.high, -most_change, most_change),
                      std::clamp(at_last.high - at_first.low, -most_change, most_change)};
    // A tight bound's middle follows the clock. A wide one's follows the queues, which would spoil the variation.
    const bool tight = std::max(at_first.width(), at_last.width()) <= 4 * in_us(degraded_above);
    const Us tilt = tight ? std::clamp(at_last.middle() - at_first.middle(), change.low, change.high) : change.middle();
    const Us bow = freedom.wander * span.width() / 2;
    const Us blur = timeline.lateness() + 1;
    const Span offset{std::min(at_first.low, at_last.low - tilt) - bow - timeline.lateness(),
                      std::max(at_first.high, at_last.high - tilt) + bow + 1};
    const bool finite = std::isfinite(offset.width());
    const double slope = span.width() > 0 ? tilt / span.width() : 0;
    return {.ruler = timeline.by_line((finite ? offset.middle() : 0) - slope * span.low, slope),
            .error = offset.width() / 2,
            .wobble = std::max(tilt - change.low, change.high - tilt) + 2 * bow + blur + graph.hidden_step(node),
            .basis = std::max({first.low_basis, first.high_basis, last.low_basis, last.high_basis})};
  }

  const Placement* place_on_true_time(Node node, SlotRange slots, Span span) {
    const Graph& graph = solved.graph;
    if (graph.pinned(node)) return keep(timelines[node].by_anchors(slots));
    Placement chained = place_on(graph.true_time(), node, span);
    if (graph.doubts().anchors[node]) return keep(std::move(chained));
    Placement direct = timelines[node].by_anchors(slots);
    const bool use_direct = direct.error > 0 && better(direct.error, direct.wobble, chained.error, chained.wobble);
    return keep(std::move(use_direct ? direct : chained));
  }

  /// For two probes without pins, which may be close to each other and far from true time.
  Timing time_on_arrival_clock(Node from, Node to, Span leads) {
    const Timeline& far = timelines[to];
    if (solved.graph.doubts().rates[to]) return {keep({}), keep({})};
    const Placement* departure = keep(place_on(to, from, timelines[from].second()));
    const Us blur = far.lateness() + 1;
    const Us spread_error = far.drift() * leads.width();
    const Placement* arrival =
        keep({far.by_line(0.5 - far.lateness() / 2, 0), blur / 2, blur + spread_error, Basis::anchor});
    const Span second_span = timelines[from].second();
    if (departure->error == unbounded) return {departure, arrival};
    const Us least_offset = solved.graph.readings_when(from, second_span.low)[to].span.low - second_span.low;
    const Us longest = leads.high + lead_margin - least_offset;
    return {departure, arrival, far.drift() * 1.002 * std::max(longest, 0.0)};
  }

  [[nodiscard]] Span leads_of(Node from, Node to) const {
    const auto crossed = traffic.find({from, to});
    const Span seen = crossed == traffic.end() || crossed->second.leads.empty() ? Span{0, 0} : crossed->second.leads;
    return {seen.low - lead_margin, seen.high + lead_margin};
  }

  /// The delays that a stopwatch can give only to packets whose lead is within `leads`.
  [[nodiscard]] Span delays_within(const Timing& timing, Node from, Node to, Span leads) const {
    const Span arrival = corrections(timing.arrival->ruler, timelines[to]);
    const Span departure = corrections(timing.departure->ruler, timelines[from]);
    if (arrival.empty() || departure.empty()) return {0, 0};
    return {leads.low + arrival.middle() - departure.middle(), leads.high + arrival.middle() - departure.middle()};
  }

  /// What a ruler adds to a probe's readings around the second.
  [[nodiscard]] Span corrections(const Ruler& ruler, const Timeline& timeline) const {
    Span added;
    for (Slot slot = timeline.slots().begin; slot < timeline.slots().end; ++slot) {
      const auto placed = ruler.read({slot});
      if (placed) added.include(std::ldexp(static_cast<Us>(*placed), -Ruler::fraction_bits) - timeline.reading({slot}));
    }
    return added;
  }

  Answer work_out(Node from, Node to) {
    const Graph& graph = solved.graph;
    const SlotRange own_slots{first_slot_of(second), first_slot_of(second + 1)};
    const Span departures = timelines[from].second();
    const Span leads = leads_of(from, to);
    const Span arrivals{departures.low + leads.low - lead_margin, departures.high + leads.high + lead_margin};
    const Timing absolute{place_on_true_time(from, own_slots, departures),
                          place_on_true_time(to, every_slot, arrivals)};
    Timing timing = absolute;
    if (!graph.pinned(from) && !graph.pinned(to)) {
      const Timing relative = time_on_arrival_clock(from, to, leads);
      if (better(relative.error(), relative.wobble(), timing.error(), timing.wobble())) timing = relative;
    }

    Answer answer{.stopwatch = {&timing.departure->ruler, &timing.arrival->ruler}};
    answer.bound.variation_error = rounded_up(timing.wobble());
    if (!graph.pinned(to)) {
      const Span covered = delays_within(timing, from, to, leads);
      answer.stopwatch.least_us = clamped(covered.low);
      answer.stopwatch.most_us = clamped(covered.high);
    }
    if (timing.error() != unbounded) {
      answer.bound.delay_error = rounded_up(timing.error());
      answer.bound.basis = std::max(timing.departure->basis, timing.arrival->basis);
      // A packet that would have arrived before it left had a stamp later than any that the bound allows for.
      answer.stopwatch.least_us = std::max(answer.stopwatch.least_us, clamped(-std::ceil(timing.error())));
    }
    if (timing.error() > in_us(degraded_above)) {
      answer.bound.blame =
          blame(network, timelines, solved, {from, absolute.departure->error}, {to, absolute.arrival->error});
    }
    return answer;
  }

  const config::Network& network;
  Second second;
  std::vector<Timeline> timelines;
  Traffic traffic;
  Consistent solved;
  std::deque<Placement> placements;
  std::vector<std::unique_ptr<Answer>> answers;
};

Solution::Solution(const config::Network& network, Second second, std::span<const ProbeClock> probes,
                   std::span<const Crossing> crossings)
    : state_(std::make_unique<State>(network, second, probes, crossings)) {}
Solution::Solution(Solution&&) noexcept = default;
Solution& Solution::operator=(Solution&&) noexcept = default;
Solution::~Solution() = default;

const PairBound& Solution::bound(Node from, Node to) const { return state_->answer(from, to).bound; }
const Stopwatch& Solution::stopwatch(Node from, Node to) const { return state_->answer(from, to).stopwatch; }

}  // namespace sojourn::clock
