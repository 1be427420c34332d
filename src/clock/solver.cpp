#include "clock/solver.h"

#include <algorithm>

#include "clock/timekeeper.h"

namespace sojourn::clock {
namespace {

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
  const std::vector<Crossing> hops = hop_crossings(timelines);
  if (anchors_suffice(network, timelines, crossings, hops)) return {};
  return summarise(timelines, second, crossings, hops);
}

}  // namespace

struct Solution::State {
  State(const config::Network& network, Second second, std::span<const ProbeClock> probes,
        std::span<const Crossing> crossings)
      : timelines(timelines_of(probes, second)),
        traffic(traffic_of(network, timelines, second, crossings)),
        solved(consistent_graph(network, timelines, traffic)),
        timekeeper(network, second, timelines, traffic, solved),
        answers(probes.size() * probes.size()) {}

  const Timed& answer(Node from, Node to) {
    std::unique_ptr<Timed>& known = answers[from * timelines.size() + to];
    if (!known) known = std::make_unique<Timed>(timekeeper.time(from, to));
    return *known;
  }

  std::vector<Timeline> timelines;
  Traffic traffic;
  Consistent solved;
  Timekeeper timekeeper;
  std::vector<std::unique_ptr<Timed>> answers;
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
