#include "match/ways/signs.h"

#include "batch/multicast.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

using packet::GroupSign;

/// A join must travel towards the source before the group comes back.
constexpr Time time_to_join = 1'000'000;
/// A leave acts on packets that are already on their way, but by no more than a path's usual delay.
constexpr Time longest_lead = 1'000'000;

Time latest(const std::vector<Time>& times) { return times.empty() ? 0 : std::ranges::max(times); }

Time last_by(const std::vector<Time>& times, Time until) {
  Time last = 0;
  for (const Time time : times) last = time <= until ? std::max(last, time) : last;
  return last;
}

/// For the tag of a channel's entry that has an arrival.
void note_hop_limit(uint32_t tag, Signs& signs) {
  const auto limit = static_cast<uint8_t>(tag & batch::hop_limit_bits);
  signs.hop_limits = {signs.hop_limit != 0 ? std::min(signs.hop_limits.least, limit) : limit,
                      std::max(signs.hop_limits.most, limit)};
  signs.hop_limit = limit;
}

/// Adds the entries whose tags are wanted.
void add_signs(const Window& window, Node tap, const auto& is_wanted, Signs& signs, bool are_channels = false) {
  constexpr uint64_t oldest_ms = uint64_t{1} << 40;
  Slot heard_until = window.slots.begin;
  for (const Held& held : window.route.taps[tap].holdings->batches(window.slots)) {
    const Slot away_from = std::exchange(heard_until, held.slot + 1);
    for (const batch::Membership& entry : held.header->memberships) {
      if (!is_wanted(entry.group, held.slot)) continue;
      const auto add = [&](GroupSign::Kind kind, std::vector<Time>& times) {
        const auto age = static_cast<Time>(std::min(entry.ages_ms[kind], oldest_ms)) * 1000;
        if (age > 0) times.push_back(time_of(held.slot + 1) - age);
        return age > 0;
      };
      add(GroupSign::joined, signs.joins);
      if (add(GroupSign::arrived, signs.arrivals) && are_channels) note_hop_limit(entry.group, signs);
      // A probe dates the leaves that it remembers to its restart, though they stood while it was away.
      if (add(GroupSign::left, signs.leaves) && away_from < held.slot)
        signs.leaves.push_back(std::min(signs.leaves.back(), time_of(away_from)));
    }
  }
}

Signs signs_under(const Window& window, uint32_t own, Node tap) {
  Signs signs;
  add_signs(
      window, tap, [&](uint32_t tag, Slot) { return tag == own; }, signs);
  return signs;
}

}  // namespace

Time Signs::last_arrival() const { return latest(arrivals); }

Time Signs::last_arrival_by(Time until) const { return last_by(arrivals, until); }

Time Signs::first_arrival() const { return arrivals.empty() ? INT64_MAX : std::ranges::min(arrivals); }

Time Signs::last_wanted() const { return std::max(latest(joins), latest(arrivals)); }

bool Signs::had_left(Time sent, Time slack) const {
  const Time lead = longest_lead + slack;
  return std::ranges::any_of(leaves, [&](Time left) {
    const auto joined_within = [&](Time until) {
      return std::ranges::any_of(joins, [&](Time joined) { return left < joined && joined <= until; });
    };
    // An arrival that no join brought back shows that the group never stopped.
    const auto goes_on = [&](Time arrived) {
      return arrived > left + in_micros(batch::time_to_leave) && (arrived <= sent || !joined_within(arrived + lead));
    };
    return left <= sent + lead && !joined_within(sent - time_to_join - slack) &&
           std::ranges::none_of(arrivals, goes_on);
  });
}

bool Signs::had_joined(Time sent, Time slack) const {
  const auto stands = [&](Time joined) {
    return joined <= sent - time_to_join - slack && sent < joined + life_of_a_join;
  };
  return std::ranges::any_of(joins, stands) && !had_left(sent, slack);
}

bool Signs::was_wanted(Time sent, Time slack) const {
  const Time joined = last_by(joins, sent + slack);
  return last_by(leaves, sent - slack) <= joined && std::max(joined, last_by(arrivals, sent)) > sent - life_of_a_join;
}

Signs signs_of_group(const Window& window, const Address& group, NodeSet taps, NodeSet arrivals_at) {
  const uint32_t own = batch::group_tag(group);
  Signs signs;
  const auto read = [&](Node tap) {
    // Tag 0 stands only for groups that have no entry of their own.
    Slot last_listed = earliest_slot;
    for (const Held& held : window.route.taps[tap].holdings->batches(window.slots)) {
      if (std::ranges::count(held.header->memberships, own, &batch::Membership::group) > 0) last_listed = held.slot;
    }
    add_signs(
        window, tap, [&](uint32_t tag, Slot slot) { return tag == own || (tag == 0 && slot > last_listed); }, signs);
  };
  for_each_node(taps & ~arrivals_at, read);
  signs.arrivals.clear();
  for_each_node(taps & arrivals_at, read);
  return signs;
}

Signs signs_of_channel(const Window& window, const Address& group, config::SiteId source, Node tap) {
  const std::array wanted{batch::channel_tag(group, source), batch::channel_tag(group, 0)};
  const auto is_wanted = [&](uint32_t tag, Slot) {
    return std::ranges::count(wanted, tag & ~batch::hop_limit_bits) > 0;
  };
  Signs signs;
  add_signs(window, tap, is_wanted, signs, true);
  return signs;
}

Signs signs_of_sender(const Window& window, const FlowKey& flow, Node tap) {
  Signs own = signs_under(window, batch::sender_tag(flow.dst, flow.src), tap);
  if (!own.leaves.empty()) return own;
  Signs unnamed = signs_under(window, batch::sender_tag(flow.dst, {}), tap);
  if (unnamed.leaves.empty()) return own;
  const std::optional<Signs> channel = signs_of_senders_channel(window, flow, tap);
  return channel && channel->last_wanted() == 0 ? unnamed : own;
}

std::optional<Signs> signs_of_senders_channel(const Window& window, const FlowKey& flow, Node tap) {
  if (signs_under(window, batch::senders_channel_tag(), tap).last_wanted() == 0 ||
      !lists_every_channel(window, tap, window.slots))
    return std::nullopt;
  return signs_under(window, batch::senders_channel_tag(flow.dst, flow.src), tap);
}

NodeSet standbys_to_hear(Window& window, const Address& group) {
  const Route& route = window.route;
  const NodeSet edges = route.stages[destination_edges];
  const NodeSet standbys = with_standbys(route, route.arrival_stage()) & ~route.arrivals();
  window.require(route.arrivals() | edges, window.slots);
  const auto have_left = [&](NodeSet taps) {
    return signs_of_group(window, group, taps).had_left(time_of(window.own_slots.end), window.slack);
  };
  if (standbys == 0 || have_left(edges)) return 0;
  if (!have_left(route.arrivals() | edges)) return standbys;
  const NodeSet ends = route.whole_stages[source_handoffs] | route.whole_stages[destination_handoffs];
  NodeSet fed_by_hubs = 0;
  for_each_node(standbys, [&](Node tap) { fed_by_hubs |= (route.taps[tap].partners & ~ends) != 0 ? only(tap) : 0; });
  return fed_by_hubs;
}

NodeSet absent_among(const Window& window, NodeSet taps) {
  NodeSet absent = 0;
  for_each_node(taps, [&](Node node) {
    const Holdings& holdings = *window.route.taps[node].holdings;
    absent |= holdings.gap_reason(window.own_slots.begin) && holdings.batches(window.slots).empty() ? only(node) : 0;
  });
  return absent;
}

bool lists_every_channel(const Window& window, Node tap, SlotRange slots) {
  const std::span<const Held> batches = window.route.taps[tap].holdings->batches(slots);
  if (batches.empty()) return false;
  const std::vector<batch::Membership>& first = batches.front().header->memberships;
  // Channels come last. Once one has had a second turn, all have had theirs.
  const auto is_that_one = [&](const batch::Membership& entry) {
    return ((entry.group ^ first.back().group) & ~batch::hop_limit_bits) == 0;
  };
  return first.empty() || first.back().group == batch::naming_tag ||
         std::ranges::any_of(batches.subspan(1), [&](const Held& held) {
           return std::ranges::any_of(held.header->memberships, is_that_one);
         });
}

}  // namespace sojourn::match
