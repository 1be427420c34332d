#include "match/segment.h"

#include <algorithm>

#include "match/fate/loss.h"
#include "match/fate/rewriting.h"

namespace sojourn::match {
namespace {

/// A probe is named as late once another probe of its lane is this many slots ahead of it.
constexpr Slot late_after_slots = 2;

bool has_records(const Window& window, NodeSet nodes, SlotRange slots) {
  bool found = false;
  window.route.track->for_each_block(nodes, slots,
                                     [&](const Block& block) { found |= block.damaged || !block.groups.empty(); });
  return found;
}

bool is_capturing(const Window& window, NodeSet nodes) {
  bool found = false;
  for_each_node(nodes, [&](Node node) {
    window.route.taps[node].holdings->for_each_header(window.own_slots, [&](const batch::Header&) { found = true; });
  });
  return found;
}

/// When the near stage was blind during the second, by its own word or as the far stage's records show.
std::vector<Blindness> blindness_at_entry(Window& window) {
  const NodeSet near = window.route.stages[window.from];
  const NodeSet both = near | window.route.stages[window.to];
  if (!has_records(window, both, window.slots) || !is_capturing(window, both)) return {};
  std::vector<Blindness> blind = window.blindness(window.from, window.own_slots);
  if (blind.empty() && !has_records(window, near, window.own_slots) &&
      window.blindness(window.from, window.slots).empty() &&
      !find_strangers(window, window.own_slots, window.slack).empty()) {
    blind.push_back({time_of(window.own_slots.begin), time_of(window.own_slots.end), Reason::tap_missed_packets, near});
  }
  return blind;
}

std::vector<std::string> late_probes(const Window& window) {
  const Route& route = window.route;
  Slot furthest = window.own_slots.begin;
  for (const NodeSet nodes : route.stages) {
    for_each_node(nodes, [&](Node node) {
      furthest = std::max(furthest, route.taps[node].holdings->first_lacking(
                                        {window.own_slots.begin, window.slots.end + late_after_slots}));
    });
  }
  std::vector<std::string> names;
  for_each_node(window.lacking(), [&](Node node) {
    const Slot lacking = window.first_lacking(node);
    if (lacking < window.own_slots.end || lacking + late_after_slots <= furthest)
      names.push_back(route.taps[node].probe->name);
  });
  std::ranges::sort(names);
  return names;
}

void join(const Window& window) {
  window.route.track->join(~NodeSet{0}, window.deep_slots());
  window.route.reverse->join(~NodeSet{0}, window.slots);
}

/// Grows until it covers the loss wait and the axis errors of the batches that it takes in.
Slot full_horizon(const Route& route, SegmentEnds ends, Second second) {
  for (Slot horizon = first_slot_of(second + 1);;) {
    const Window window(route, ends.from, ends.to, second, horizon);
    const Slot needed = full_window(second, window.loss_wait, window.slack).end;
    if (needed <= horizon) return horizon;
    horizon = needed;
  }
}

}  // namespace

std::optional<SegmentEnds> ends_of(const Route& route, Segment segment) {
  const auto has = [&](Stage stage) { return route.stages[stage] != 0; };
  SegmentEnds ends;
  switch (segment) {
    case Segment::egress:
      ends = {0, 1};
      break;
    case Segment::wan:
      ends = {has(1) ? 1 : 0, has(2) ? 2 : 3};
      break;
    case Segment::ingress:
      ends = {2, 3};
      break;
    case Segment::end_to_end:
      ends = {has(0) ? 0 : 1, has(3) ? 3 : 2};
      break;
  }
  return has(ends.from) && has(ends.to) ? std::optional(ends) : std::nullopt;
}

SegmentJudgement judge_segment(const Route& route, Segment segment, Second second, FlowIndex& flows) {
  const SegmentEnds ends = *ends_of(route, segment);
  Slot horizon = full_horizon(route, ends, second);
  std::optional<Window> window;
  Followed followed;
  do {
    window.emplace(route, ends.from, ends.to, second, horizon++);
    window->require(ends.from);
    window->require(ends.to);
    join(*window);
    followed = follow_packets(*window);
  } while (followed.open && window->lacking() == 0);

  const std::vector<Blindness> blind = blindness_at_entry(*window);
  const Timing timing(*window, followed.packets);
  if (window->lacking() == 0) decide_losses(*window, followed.packets);

  SegmentJudgement judgement{.verdict = {.segment = segment, .settled = window->lacking() == 0}};
  NodeSet entries = 0;
  for (const Blindness& span : blind) entries |= span.nodes;
  for (Packet& packet : followed.packets) {
    entries |= only(packet.sent->node);
    if (!judgement.verdict.settled && packet.fate != Fate::delivered) packet.fate = Fate::pending;
  }
  for_each_node(window->lacking(), [&](Node node) {
    judgement.awaited.emplace_back(route.taps[node].probe->id, window->first_lacking(node));
    const bool hides_packets =
        (route.stages[ends.from] & only(node)) != 0 && window->first_lacking(node) < window->own_slots.end;
    if (hides_packets && has_records(*window, ~NodeSet{0}, window->slots)) entries |= only(node);
  });
  judgement.verdict.waiting_for = late_probes(*window);
  for_each_node(entries, [&](Node from) {
    judgement.verdict.entries.push_back(
        tally_entry(*window, from, followed, timing, blind, flows, judgement.clock_blame));
  });
  return judgement;
}

}  // namespace sojourn::match
