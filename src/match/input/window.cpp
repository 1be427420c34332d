#include "match/input/window.h"

#include <algorithm>

namespace sojourn::match {
namespace {

constexpr int64_t assumed_error_factor = 5;

void note(std::vector<Blindness>& spans, const Blindness& span) {
  if (!spans.empty()) {
    Blindness& last = spans.back();
    if (last.nodes == span.nodes && last.reason == span.reason && last.touches(span.begin - 1, span.begin)) {
      last.end = std::max(last.end, span.end);
      return;
    }
  }
  spans.push_back(span);
}

void note_slot(std::vector<Blindness>& spans, const Tap& tap, Node node, Slot slot) {
  const auto whole = [&](Reason reason) { note(spans, {time_of(slot), time_of(slot + 1), reason, only(node)}); };
  const batch::Header* header = tap.holdings->header(slot);
  if (header == nullptr) {
    if (const auto reason = tap.holdings->gap_reason(slot)) whole(*reason);
    return;
  }
  if (header->site != tap.probe->site) whole(Reason::settings_differ);
  if (in_micros(header->clock.axis_error) > most_axis_error) whole(Reason::clock_uncertain);
  for (const batch::Unhealthy& range : header->unhealthy) {
    note(spans, {time_of(slot) + range.begin_us, time_of(slot) + range.end_us, range.reason, only(node)});
  }
}

}  // namespace

Time error_allowed(Nanos axis_error, bool assumed) {
  const Time stated = std::clamp<Time>(in_micros(axis_error), 0, most_axis_error);
  return std::min(stated * (assumed ? assumed_error_factor : 1), most_axis_error);
}

SlotRange full_window(Second second, Time loss_wait, Time slack) {
  return {slot_holding(time_of(first_slot_of(second)) - loss_wait - 2 * slack - copy_spacing),
          slot_holding(time_of(first_slot_of(second + 1)) + loss_wait + slack + copy_spacing) + 1};
}

Window::Window(const Route& route, Stage from, Stage to, Second second, Slot horizon)
    : route(route),
      from(from),
      to(to),
      second(second),
      own_slots{first_slot_of(second), first_slot_of(second + 1)},
      loss_wait(in_micros(route.network->loss_wait)),
      slots{own_slots.begin, horizon} {
  const AxisError near = axis_error(from);
  const AxisError far = axis_error(to);
  slack = near.largest + far.largest;
  assumed = near.assumed || far.assumed;
  slots.begin = full_window(second, loss_wait, slack).begin;
}

bool Window::require(NodeSet nodes, SlotRange wanted) {
  bool held = true;
  for_each_node(nodes, [&](Node node) {
    const Slot lacking = route.taps[node].holdings->first_lacking(wanted);
    if (lacking == wanted.end) return;
    held = false;
    first_lacking_[node] = (lacking_ & only(node)) != 0 ? std::min(first_lacking_[node], lacking) : lacking;
    lacking_ |= only(node);
  });
  return held;
}

AxisError Window::axis_error(Stage stage) const {
  AxisError error;
  for_each_node(route.stages[stage], [&](Node node) {
    route.taps[node].holdings->for_each_header({own_slots.begin, slots.end}, [&](const batch::Header& header) {
      error.largest = std::max(error.largest, error_allowed(header.clock.axis_error, header.clock.axis_assumed));
      error.assumed |= header.clock.axis_assumed;
    });
  });
  return error;
}

std::vector<Blindness> Window::blindness(Stage stage, SlotRange range) const {
  std::vector<Blindness> spans;
  for_each_node(route.stages[stage], [&](Node node) {
    for (Slot slot = range.begin; slot < range.end; ++slot) note_slot(spans, route.taps[node], node, slot);
  });
  route.track->for_each_block(route.stages[stage], range, [&](const Block& block) {
    if (block.damaged)
      note(spans, {time_of(block.slot), time_of(block.slot + 1), Reason::spool_lost, only(block.node)});
  });
  return spans;
}

}  // namespace sojourn::match
