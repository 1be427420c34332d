#include "match/input/window.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "match/input/translation.h"
#include "match/matcher.h"

namespace sojourn::match {
namespace {

/// It must lie within the reach at the largest axis error, which is what collectors keep.
constexpr Time longest_late_memory = 12'000'000;
static_assert(longest_late_memory <= late_memory + 4 * most_axis_error);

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

void note_tap(std::vector<Blindness>& spans, const Route& route, Node node, SlotRange range) {
  const Tap& tap = route.taps[node];
  const auto whole = [&](Slot slot, Reason reason) {
    note(spans, {time_of(slot), time_of(slot + 1), reason, only(node)});
  };
  Slot next = range.begin;
  const auto note_gaps_before = [&](Slot end) {
    for (; next < end; ++next) {
      if (const auto reason = tap.holdings->gap_reason(next)) whole(next, *reason);
    }
  };
  for (const Held& held : tap.holdings->batches(range)) {
    note_gaps_before(held.slot);
    ++next;
    for (const auto [version, slots] : route.superseded) {
      if (held.header->network_version == version && slots.contains(held.slot))
        whole(held.slot, Reason::settings_differ);
    }
    if (!held.troubled) continue;
    if (held.header->site != tap.probe->site) whole(held.slot, Reason::settings_differ);
    if (in_micros(held.header->clock.axis_error) > most_axis_error) whole(held.slot, Reason::clock_uncertain);
    for (const batch::Unhealthy& part : held.header->unhealthy) {
      note(spans, {time_of(held.slot) + part.begin_us, time_of(held.slot) + part.end_us, part.reason, only(node)});
    }
  }
  note_gaps_before(range.end);
}

}  // namespace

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

std::vector<TapDoubt> Window::require_review(Node node) {
  if (route.reviews == nullptr) return {};
  static const Review blank;
  const auto found = route.reviews->find(route.taps[node].probe->id);
  const Review& review = found != route.reviews->end() ? found->second : blank;
  if (!review.closed.contains(second)) route.unreviewed |= only(node);
  if ((route.unreviewed & ~lacking_ & only(node)) != 0 && route.open_review == OpenReview::await) {
    first_lacking_[node] = latest_slot;
    lacking_ |= only(node);
  }
  return review.doubts_in(second);
}

AxisError Window::axis_error(Stage stage) const {
  AxisError error;
  for_each_node(route.stages[stage], [&](Node node) {
    error.include(route.taps[node].holdings->axis_error({own_slots.begin, slots.end}));
  });
  return error;
}

std::vector<Blindness> Window::blindness(Stage stage, SlotRange range) const {
  std::vector<Blindness> spans;
  for_each_node(route.stages[stage], [&](Node node) { note_tap(spans, route, node, range); });
  if (!route.track->may_be_damaged()) return spans;
  for (const Block& block : route.track->blocks(stage, range)) {
    if (block.damaged)
      note(spans, {time_of(block.slot), time_of(block.slot + 1), Reason::spool_lost, only(block.node)});
  }
  return spans;
}

std::vector<Blindness> Window::blindness_to_twins(Stage stage) const {
  std::vector<Blindness> spans = blindness(stage, slots);
  const auto compare = [&](Node node, Node with) {
    const std::span<const Held> own = route.taps[with].holdings->batches(own_slots);
    if (own.empty()) return;
    for (const Held& held : route.taps[node].holdings->batches(slots)) {
      if (held.fingerprint == own.front().fingerprint && held.fingerprint == own.back().fingerprint) continue;
      note(spans, {time_of(held.slot), time_of(held.slot + 1), Reason::settings_differ, only(node)});
    }
  };
  for_each_node(route.stages[stage], [&](Node node) {
    compare(node, node);
    // An earlier stage is asked about this segment's twins, and sees only those that it hashes alike.
    if (stage < from) for_each_node(route.stages[from], [&](Node entry) { compare(node, entry); });
  });
  return spans;
}

uint8_t Window::one_in_log2(Node node) const {
  const std::span<const Held> batches = route.taps[node].holdings->batches(own_slots);
  if (batches.empty()) return std::countr_zero(route.network->one_in);
  return std::ranges::max_element(batches, {}, &Held::one_in_log2)->one_in_log2;
}

bool Window::run_alike(NodeSet nodes, SlotRange range) const {
  const auto knows_both_sites = [&](const Held& held) {
    return std::ranges::count(route.superseded, held.header->network_version, &Superseded::version) == 0;
  };
  boost::container::small_vector<const Held*, 4> kinds;
  bool alike = true;
  for_each_node(nodes, [&](Node node) {
    for (const Held& held :
         route.taps[node].holdings->batches({std::max(range.begin, slots.begin), std::min(range.end, slots.end)})) {
      const auto is_its_kind = [&](const Held* kind) {
        return kind->fingerprint == held.fingerprint && kind->header->site == held.header->site &&
               kind->header->network_version == held.header->network_version;
      };
      if (!alike || std::ranges::any_of(kinds, is_its_kind)) continue;
      alike = std::ranges::all_of(kinds, [&](const Held* kind) {
        return kind->fingerprint == held.fingerprint ||
               (kind->samples_like(held) && knows_both_sites(*kind) && knows_both_sites(held));
      });
      kinds.push_back(&held);
    }
  });
  return alike;
}

Slot earliest_read(const config::Network& network, Second second) {
  return full_window(second, in_micros(network.loss_wait), 0).begin - longest_late_memory / slot_time;
}

Time Window::longest_memory() const {
  return std::max(late_memory, begin() - time_of(earliest_read(*route.network, second)));
}

bool Window::require_deep(const Track& track, Stage stage, Time memory) {
  const bool forward = &track == route.track;
  Time& required = memory_required[forward ? 0 : 1];
  required = std::max(required, memory);
  require(route.stages[stage_of(track, stage)], deep_slots(memory));
  const bool joined = (forward ? route.track : route.reverse)->is_joined(second, deep_slots(memory));
  must_join_deep |= !joined;
  if (track.translation() != nullptr) {
    require(route.stages[from] | route.stages[to], deep_slots(memory));
    if (joined) track.translation()->reach_back(deep_slots(memory).begin);
  }
  return joined;
}

}  // namespace sojourn::match
