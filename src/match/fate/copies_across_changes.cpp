#include "match/fate/copies_across_changes.h"

#include "match/fate/twins/leaks.h"
#include "match/fate/twins/trailing.h"

namespace sojourn::match {

std::vector<Blindness> spans_of_orphaned_copies(const Window& window) {
  std::vector<Blindness> spans;
  for_each_node(window.route.stages[window.from], [&](Node node) {
    const auto batches = window.route.taps[node].holdings->batches({window.own_slots.begin - 1, window.own_slots.end});
    for (size_t next = 1; next < batches.size(); ++next) {
      if (batches[next].fingerprint == batches[next - 1].fingerprint) continue;
      Time lag = std::max<Time>(copy_lag_of(window, node), batches[next - 1].header->copy_lag_us);
      if (lag == 0 && doubles_other_lanes(window, node)) lag = in_micros(batch::fold_window);
      const Time change = time_of(batches[next].slot);
      if (lag > 0) spans.push_back({change, change + lag + 1, Reason::settings_differ, only(node)});
    }
  });
  return spans;
}

void doubt_orphaned_copies(const Window& window, std::span<const Blindness> spans, std::span<Packet> packets) {
  for (const Blindness& span : spans) {
    for (Packet& packet : packets) {
      const Sighting& sent = *packet.sent;
      if (!span.nodes.contains(sent.node) || !span.touches(sent.at(), sent.at()) || sent.copies > 0) continue;
      const auto is_at_its_tap = [&](const Sighting& one) { return one.node == sent.node; };
      if (std::ranges::count_if(packet.group->within(window.from, window.slots), is_at_its_tap) > 1) continue;
      packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = true};
      packet.give_up(span.reason, span.nodes);
    }
  }
}

}  // namespace sojourn::match
