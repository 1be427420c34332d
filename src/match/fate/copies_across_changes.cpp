#include "match/fate/copies_across_changes.h"

#include "batch/copy_habit.h"
#include "match/fate/twins/leaks.h"
#include "match/fate/twins/trailing.h"

namespace sojourn::match {
namespace {

/// How often a tap saw a packet, and for how long.
struct Frames {
  size_t count = 0;
  Time lag = 0;

  auto operator<=>(const Frames&) const = default;
};

Frames frames_at(const Window& window, Node node, const Group& group) {
  Frames frames;
  std::optional<Time> first;
  for (const Sighting& one : group.within(window.from, window.slots)) {
    if (one.node != node) continue;
    first = first.value_or(one.at());
    frames = {frames.count + 1 + one.copies, one.at() - *first};
  }
  return frames;
}

/// What the tap makes of a packet that lies clear of the change: the median count, and the longest lag with that. A
/// probe states a lag only if it has each frame twice.
Frames usual_frames(const Window& window, Node node, Time change) {
  const Time reach = in_micros(batch::longest_copy_lag);
  std::vector<Frames> all;
  for (const Block& block : window.route.track->blocks(window.from, window.slots)) {
    if (block.node != node) continue;
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& first = group.within(window.from, window.slots).front();
      const Frames frames = frames_at(window, node, group);
      if (block.holds(first) && std::abs(first.at() - change) > reach && frames.lag <= reach) all.push_back(frames);
    });
  }
  if (all.empty()) return {};
  std::ranges::sort(all);
  return std::ranges::upper_bound(all, all[all.size() / 2].count, {}, &Frames::count)[-1];
}

}  // namespace

std::vector<Blindness> spans_of_orphaned_copies(const Window& window) {
  std::vector<Blindness> spans;
  for_each_node(window.route.stages[window.from], [&](Node node) {
    const auto batches = window.route.taps[node].holdings->batches({window.own_slots.begin - 1, window.own_slots.end});
    for (size_t next = 1; next < batches.size(); ++next) {
      if (batches[next].fingerprint == batches[next - 1].fingerprint) continue;
      Time lag = std::max<Time>(copy_lag_of(window, node), batches[next - 1].header->copy_lag_us);
      if (lag == 0 && doubles_other_lanes(window, node)) lag = in_micros(batch::fold_window);
      const Time change = time_of(batches[next].slot);
      if (const Frames usual = usual_frames(window, node, change); usual.count > 1)
        lag = std::max(lag, usual.lag + in_micros(batch::fold_window));
      if (lag > 0) spans.push_back({change, change + lag + 1, Reason::settings_differ, only(node)});
    }
  });
  return spans;
}

void doubt_orphaned_copies(const Window& window, std::span<const Blindness> spans, std::span<Packet> packets) {
  for (const Blindness& span : spans) {
    const size_t whole = std::max<size_t>(usual_frames(window, first_of(span.nodes), span.begin).count, 2);
    for (Packet& packet : packets) {
      const Sighting& sent = *packet.sent;
      if (!span.nodes.contains(sent.node) || !span.touches(sent.at(), sent.at()) ||
          frames_at(window, sent.node, *packet.group).count >= whole)
        continue;
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = true};
      packet.mark_unknown(span.reason, span.nodes);
    }
  }
}

}  // namespace sojourn::match
