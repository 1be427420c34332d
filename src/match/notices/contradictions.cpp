#include "match/notices/contradictions.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <map>
#include <ranges>

#include "clock/lies.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/packet_balance.h"
#include "match/matcher.h"
#include "match/rows/timing.h"

namespace sojourn::match {
namespace {

/// A clock may have been wrong for this long before packets show it, and may stay so.
constexpr Slot unseen_slots = 3 * slots_per_second;
/// One or two may be twins of packets that a tap missed.
constexpr size_t several = 3;

std::vector<clock::Timeline> timelines_of(const Route& route, NodeSet nodes, Second second, SlotRange slots) {
  std::vector<clock::Timeline> timelines;
  for_each_node(nodes, [&](Node node) { timelines.emplace_back(clock_of(route.taps[node], slots), second); });
  return timelines;
}

using HeadStarts = std::map<std::pair<Node, Node>, std::vector<Time>>;

/// For a sample of the window's packets, how long before leaving each surely arrived, if it did so in `slots`.
HeadStarts head_starts_in(const Window& window, SlotRange slots) {
  Stretch stretch = forward_stretch(window, window.from, window.to);
  stretch.slots = slots;
  HeadStarts head_starts;
  for_each_lone_crossing(stretch, window.slots, ClockAgreement::most_witnesses,
                         [&](const Sighting& sent, const Sighting& seen) {
                           // An earlier arrival may be of a twin that left before the slots.
                           if (seen.at() > time_of(slots.begin) + usual_longest_delay)
                             head_starts[{+sent.node, +seen.node}].push_back(sent.at() - seen.at() - window.slack);
                         });
  return head_starts;
}

/// Whether both stages are busy in the second with flows that have an end in common, and yet no packet has a core in
/// common. A flow may be over sooner than a lie is long, but its server stays.
bool shares_ends_but_no_packet(const Window& window) {
  const Route& route = window.route;
  const Track& track = *route.track;
  const auto is_busy = [&](Stage stage) {
    return records_in(track.blocks(stage, window.own_slots)) > more_than_strays;
  };
  if (!is_busy(window.from) || !is_busy(window.to) ||
      !window.run_alike(route.stages[window.from] | route.stages[window.to], window.slots))
    return false;
  const auto core_at = [&](const Group& group, const Block& block) {
    return packet::core_of(track.groups().digest_of(group, group.within(block.stage, window.slots).front()));
  };
  const auto ends_of = [&](const Group& group) {
    const FlowKey& flow = track.flow(group.flow);
    return std::array{end_of(flow, packet::Side::source), end_of(flow, packet::Side::destination)};
  };
  boost::unordered_flat_set<uint32_t> ends;
  boost::unordered_flat_set<uint32_t> cores;
  // A capture that ends just as the other begins shares no packet with it either.
  const std::vector<Blindness> blind = window.blindness(window.from, window.slots);
  for (const Block& block : track.blocks(window.to, window.own_slots)) {
    NodeSet watching = route.stages[window.from];
    for (const Blindness& span : blind) {
      if (span.touches(time_of(block.slot) - usual_longest_delay, time_of(block.slot + 1))) watching &= ~span.nodes;
    }
    if (watching == 0) continue;
    for (const Group* group : block.groups | std::views::take(ClockAgreement::most_witnesses)) {
      for (const uint32_t end : ends_of(*group)) ends.insert(end);
      cores.insert(core_at(*group, block));
    }
  }
  bool shares_ends = false;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    for (const Group* group : block.groups) {
      if (std::ranges::none_of(ends_of(*group), [&](uint32_t end) { return ends.contains(end); })) continue;
      if (cores.contains(core_at(*group, block))) return false;
      shares_ends = true;
    }
  }
  return shares_ends;
}

Time known_lie(const Window& window, Node node) {
  Time lie = 0;
  for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) lie = std::max(lie, held.lie);
  return lie;
}

}  // namespace

bool Contradiction::is_by_a_site_of(const Route& route, const NodeSet& probes) const {
  bool found = false;
  for_each_node(probes, [&](Node node) { found |= tag_of(route.taps[node].probe->site) == site; });
  return found;
}

batch::Notice Contradiction::found_in(Second second) const {
  // The packets that show it lie that far apart on the axis, and either end may be the wrong one.
  const Slot room = std::abs(lead) / slot_time + unseen_slots;
  // An acquittal reaches back as far as the notices of the last seconds did.
  const Slot begin = first_slot_of(second) - room - (is_acquittal() ? unseen_slots : 0);
  Contradiction scaled = *this;
  uint8_t doublings = 0;
  for (; scaled.is_slight() && !is_acquittal(); ++doublings) scaled.lead *= 2;
  return {{begin, first_horizon(second) + room}, batch::Notice::Kind::wrong_source, scaled.trait(), doublings};
}

bool has_hops(const Route& route, Node node) {
  bool found = false;
  for_each_node(route.taps[node].site,
                [&](Node other) { found |= route.taps[other].probe->position != route.taps[node].probe->position; });
  return found;
}

Time lie_within_site(const Route& route, Node node, Second second) {
  const SlotRange whole{first_slot_of(second), first_horizon(second)};
  const auto last_of = [&](Node one) { return route.taps[one].holdings->batches({whole.end - 1, whole.end}); };
  const std::span<const Held> own = last_of(node);
  if (!own.empty() && own.front().is_compared_with_all) return own.front().lie;
  if (own.empty() || !has_hops(route, node)) return 0;
  const SlotRange deep{earliest_read(*route.network, second), whole.end};
  NodeSet present = 0;
  bool is_new = false;
  for_each_node(route.taps[node].site, [&](Node one) {
    for (const Held& last : last_of(one)) {
      present |= only(one);
      is_new |= !std::exchange(last.is_compared, true);
    }
  });
  if (!is_new) {
    const config::Site& site = *route.network->site(route.taps[node].probe->site);
    own.front().is_compared_with_all = std::cmp_equal(size_of(present), site.probes.size());
    return own.front().lie;
  }
  const bool in_step = clock::keep_step(timelines_of(route, present, second, whole), second);
  for_each_node(present, [&](Node one) { last_of(one).front().keeps_step = in_step; });
  if (!in_step) {
    // A capture whose clock is behind seems to have ended already.
    const std::vector<clock::Us> lies =
        clock::lies_within(timelines_of(route, route.taps[node].site, second, deep), second);
    auto lie = lies.begin();
    for_each_node(route.taps[node].site, [&](Node one) {
      for (const Held& last : last_of(one)) last.lie = static_cast<Time>(std::ceil(*lie));
      ++lie;
    });
  }
  return last_of(node).front().lie;
}

Source source_of(const Window& window, Node node) {
  const Tap& tap = window.route.taps[node];
  const std::span<const Held> batches = tap.holdings->batches(window.slots);
  // A capture whose clock is wrong seems to begin and end at other times.
  if (batches.empty())
    return tap.probe->clock.source == config::ClockSource::declared ? Source::unchecked : Source::none;
  const batch::ClockEvidence& clock = batches.back().header->clock;
  return !clock.anchor ? Source::none : clock.concord == batch::Concord::unknown ? Source::unchecked : Source::checked;
}

bool has_unchecked_sources(const Window& window) {
  bool is_unchecked = false;
  for (const Stage stage : {window.from, window.to}) {
    bool has_source = false;
    for_each_node(window.route.stages[stage], [&](Node node) {
      const Source source = source_of(window, node);
      has_source |= source != Source::none;
      // A live probe's lanes need not look far back just because the other end is off.
      is_unchecked |= source == Source::unchecked && !window.route.taps[node].holdings->batches(window.slots).empty();
    });
    if (!has_source) return false;
  }
  return is_unchecked;
}

bool keeps_step(const Route& route, const NodeSet& site, Second second) {
  bool all = true;
  for_each_node(site, [&](Node node) {
    const auto last = route.taps[node].holdings->batches({first_horizon(second) - 1, first_horizon(second)});
    all &= !last.empty() && lie_within_site(route, node, second) == 0 && last.front().keeps_step;
  });
  return all;
}

std::vector<Time> leads_between_sites(Window& window) {
  const Route& route = window.route;
  if (records_in(route.track->blocks(window.from, window.own_slots)) == 0) return {};
  HeadStarts pairs = head_starts_in(window, window.slots);
  // Where one probe is wrong, the others may be wrong by more than the window.
  const bool is_any_wrong =
      std::ranges::any_of(pairs, [](const auto& pair) { return std::abs(pair.second[0]) > 2 * usual_longest_delay; });
  if (pairs.empty() || is_any_wrong) {
    const Time memory = window.longest_memory();
    if (!window.require_deep(*route.track, window.from, memory) ||
        !window.require_deep(*route.track, window.to, memory))
      return {};
    pairs = head_starts_in(window, window.deep_slots(memory));
  }
  std::vector<Time> leads;
  if (pairs.empty() && shares_ends_but_no_packet(window)) leads.push_back(unknown_lead);
  for (auto& [ends, head_starts] : pairs) {
    std::ranges::sort(head_starts);
    // A wrong clock moves every packet, so three in four must show it.
    const Time lead = head_starts[head_starts.size() / 4];
    // Packets that seem very slow may show the opposite lead, which only the other direction can prove.
    if (-2 * usual_longest_delay < lead && lead < lie_tolerance) leads.push_back(0);
    const Time explained = std::max(known_lie(window, ends.first), known_lie(window, ends.second));
    if (lead >= lie_tolerance && head_starts.size() >= several &&
        std::abs(lead - explained) > std::min(explained, usual_longest_delay))
      leads.push_back(lead);
  }
  return leads;
}

}  // namespace sojourn::match
