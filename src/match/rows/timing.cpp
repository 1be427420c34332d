#include "match/rows/timing.h"

#include <algorithm>

#include "match/fate/lone.h"

namespace sojourn::match {
namespace {

/// Between good anchors, other packets only check that no clock lies.
constexpr size_t checks_per_block = 4;
constexpr size_t witnesses_per_block = 256;

constexpr bool at_source(Stage stage) { return stage < stage_count / 2; }

}  // namespace

Timing::Timing(Window& window, std::span<Packet> packets) {
  if (std::ranges::none_of(packets, [](const Packet& packet) { return packet.arrival != nullptr; })) return;
  const Route& route = window.route;
  include(window, route.stages[window.from] | route.stages[window.to]);
  const bool anchored = std::ranges::all_of(
      clocks_, [](const clock::ProbeClock& probe) { return probe.headers.empty() || clock::stands_alone(probe); });

  std::vector<clock::Crossing> crossings;
  const auto gather = [&](Stage from, Stage to, size_t most_per_block) {
    const bool backwards = from > to;
    const Stretch stretch = backwards ? reverse_stretch(window, to, from) : forward_stretch(window, from, to);
    // A tap that was blind may have missed a twin, whose arrival would then seem to disprove a good clock.
    const Time least = window.blindness(from, window.slots).empty() ? INT64_MIN : -window.slack;
    for_each_lone_crossing(
        stretch, window.witness_slots(), most_per_block, [&](const Sighting& sent, const Sighting& arrival) {
          if (arrival.at() - sent.at() < least) return;
          if (arrival.slot >= window.witness_slots().begin && arrival.at() - sent.at() <= window.loss_wait)
            crossings.push_back(crossing(sent, arrival));
        });
  };
  if (anchored) {
    gather(window.to, window.from, checks_per_block);
  } else {
    std::vector<Stage> stages;
    for (Stage stage = 0; stage < stage_count; ++stage) {
      const bool site_involved = at_source(stage) == at_source(window.from) || at_source(stage) == at_source(window.to);
      if (route.stages[stage] == 0 || !site_involved) continue;
      window.require(stage);
      include(window, route.stages[stage]);
      stages.push_back(stage);
    }
    for (size_t next = 1; next < stages.size(); ++next) {
      gather(stages[next - 1], stages[next], witnesses_per_block);
      gather(stages[next], stages[next - 1], witnesses_per_block);
    }
  }
  for (const Packet& packet : packets) {
    if (packet.arrival != nullptr) crossings.push_back(crossing(*packet.sent, *packet.arrival));
  }

  solution_.emplace(*route.network, window.second, clocks_, crossings);
  for (Packet& packet : packets) {
    if (packet.arrival != nullptr) packet.delay_us = solution_->delay_us(crossing(*packet.sent, *packet.arrival));
  }
  decide_borderline(window, packets);
}

const clock::PairBound& Timing::bound(Node from, Node to) const { return solution_->bound(places_[from], places_[to]); }

void Timing::include(const Window& window, NodeSet nodes) {
  for_each_node(nodes & ~included_, [&](Node node) {
    const Tap& tap = window.route.taps[node];
    places_[node] = clocks_.size();
    clock::ProbeClock& clock = clocks_.emplace_back(clock::ProbeClock{tap.probe});
    tap.holdings->for_each_header(window.slots, [&](const batch::Header& header) { clock.headers.push_back(&header); });
  });
  included_ |= nodes;
}

clock::Crossing Timing::crossing(const Sighting& sent, const Sighting& arrival) const {
  return {places_[sent.node], places_[arrival.node], {sent.slot, sent.offset_us}, {arrival.slot, arrival.offset_us}};
}

void Timing::decide_borderline(const Window& window, std::span<Packet> packets) const {
  if (std::ranges::find(packets, Fate::borderline, &Packet::fate) == packets.end()) return;
  Time fastest = INT64_MAX;
  for (const Packet& packet : packets) {
    if (packet.arrival != nullptr) fastest = std::min(fastest, packet.arrival->at() - packet.sent->at());
  }
  for (Packet& packet : packets) {
    if (packet.fate != Fate::borderline) continue;
    const auto& error = bound(packet.sent->node, packet.arrival->node).delay_error;
    const bool bounded = error && packet.delay_us;
    if (bounded && *packet.delay_us + in_micros(*error) <= window.loss_wait) {
      packet.fate = Fate::delivered;
    } else if (bounded ? *packet.delay_us - in_micros(*error) > window.loss_wait
                       : packet.arrival->at() - packet.sent->at() - fastest > window.loss_wait + copy_spacing) {
      packet.fate = Fate::late;
    } else {
      packet.give_up(Reason::clock_uncertain, only(packet.arrival->node));
    }
  }
}

}  // namespace sojourn::match
