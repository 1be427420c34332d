#include "match/fate/loss/left_group.h"

#include <map>
#include <set>

#include "batch/multicast.h"
#include "config/routes.h"
#include "match/ways/chains.h"
#include "match/ways/signs.h"

namespace sojourn::match {
namespace {

/// One of these probes that has no batch in the window, and so cannot tell of a leave that it saw.
std::optional<Blindness> absentee(const Window& window, NodeSet taps) {
  std::optional<Blindness> found;
  for_each_node(taps, [&](Node node) {
    const Holdings& holdings = *window.route.taps[node].holdings;
    const std::optional<Reason> reason = holdings.gap_reason(window.own_slots.begin);
    if (reason && holdings.batches(window.slots).empty()) found = {.reason = *reason, .nodes = only(node)};
  });
  return found;
}

/// What some of the receiver's taps say of whether it wants one flow's group.
class Interest {
 public:
  Interest(Window& window, FlowId flow, NodeSet taps) : slack_(window.slack), is_hub_(may_pass_on(window.route, flow)) {
    const Route& route = window.route;
    window.require(taps, window.slots);
    // A hub's own prunes go towards the source, so those on any other circuit are its spokes'.
    if (is_hub_) taps &= ~route.unusable;
    const NodeSet edges = route.stages[destination_edges];
    const Address& group = route.track->flow(flow).dst;
    // A router may go on taking a group that no host behind it wants.
    all_ = signs_of_group(window, group, taps, window.to == destination_edges ? edges : taps);
    if (all_.leaves.empty()) return;
    hosts_ = signs_of_group(window, group, edges);
    hosts_.arrivals = all_.arrivals;
    for_each_node(route.departures() != 0 ? taps & ~edges : 0, [&](Node tap) {
      handoffs_.push_back(signs_of_channel(window, group, route.taps[first_of(route.departures())].probe->site, tap));
    });
  }

  /// Why a missing packet that was sent then is not lost, if a leave may have stopped it.
  [[nodiscard]] std::optional<Reason> excuse(Time sent) const {
    // Hosts speak for the site. A join at a hand-off may be for another site, so it does not end their leave.
    if (hosts_.had_left(sent, slack_)) return Reason::left_group;
    if (!all_.had_left(sent, slack_)) return std::nullopt;
    // A hand-off speaks only for its own circuit. Those by which a hub sends the group on hear from its spokes.
    const auto brings_it = [&](const Signs& own) {
      return own.hop_limit != 0 &&
             own.hop_limit == std::ranges::max_element(handoffs_, {}, &Signs::hop_limit)->hop_limit;
    };
    const auto has_joined = [&](const Signs& own) {
      return own.had_joined(sent, slack_) && (!is_hub_ || brings_it(own));
    };
    const auto still_wants_it = [&](const Signs& own) { return has_joined(own) && !may_have_moved_from(own); };
    if (std::ranges::any_of(handoffs_, still_wants_it)) return std::nullopt;
    return is_hub_ || std::ranges::any_of(handoffs_, has_joined) ? Reason::inconclusive : Reason::left_group;
  }

  [[nodiscard]] bool joins_within(DelayRange span) const {
    return std::ranges::any_of(all_.joins,
                               [&](Time at) { return span.least - slack_ <= at && at <= span.most + slack_; });
  }

  [[nodiscard]] bool arrives_after(Time sent) const { return all_.last_arrival() > sent; }

 private:
  /// A router cannot prune on a link that is down. It joins on another, which then brings the group alone.
  [[nodiscard]] bool may_have_moved_from(const Signs& joined) const {
    return std::ranges::any_of(handoffs_, [&](const Signs& other) {
      return !other.joins.empty() && std::ranges::max(other.joins) > std::ranges::max(joined.joins) &&
             other.last_arrival() > joined.last_wanted() + in_micros(batch::time_to_leave);
    });
  }

  Time slack_;
  bool is_hub_;
  Signs all_;
  Signs hosts_;
  std::vector<Signs> handoffs_;
};

/// It did not cross the WAN, and a leave would be the better reason.
bool is_in_doubt(const Window& window, const Packet& packet) {
  return packet.fate == Fate::unknown && packet.reason == Reason::inconclusive && window.segment == Segment::wan &&
         packet.group->within(window.to, window.slots).empty();
}

/// When the source's hand-offs saw each group go out.
class Exits {
 public:
  explicit Exits(const Window& window) {
    const Track& track = *window.route.track;
    for (const Block& block : track.blocks(source_handoffs, window.slots)) {
      for (const Group* group : block.groups) {
        if (!is_multicast(window.route, group->flow)) continue;
        for (const Sighting& seen : group->within(source_handoffs, {block.slot, block.slot + 1}))
          times_[track.flow(group->flow).dst].insert(seen.at());
      }
    }
  }

  /// From the last one before that time to the next, if the window has both.
  [[nodiscard]] std::optional<DelayRange> gap_around(const Address& group, Time time) {
    const std::set<Time>& times = times_[group];
    const auto next = times.upper_bound(time);
    if (next == times.begin() || next == times.end()) return std::nullopt;
    return DelayRange{*std::prev(next), *next};
  }

 private:
  std::map<Address, std::set<Time>> times_;
};

}  // namespace

void leave_out_plain_groups(const Window& window, const Ledger& ledger, std::vector<Suspect>& suspects) {
  if (window.route.network->multicast.empty()) return;
  // If nothing crosses, the whole lane may have failed over, into a tunnel that is new for only a minute.
  const Time since = window.end() - (ledger.matched() > 0 ? life_of_a_join : in_micros(1min));
  std::map<Address, bool> is_plain;
  std::erase_if(suspects, [&](const Suspect& one) {
    const Address& group = one.account->flow.dst;
    if (!config::is_multicast({group, 128})) return false;
    // Scattered loss stays, since it shows how much of the other flows' is ordinary.
    const auto [before, after] = one.account->trail.matches_around(one.at);
    if (before && after && *after - *before < slot_time) return false;
    const auto [known, is_new] = is_plain.try_emplace(group);
    if (is_new) {
      known->second = signs_of_group(window, group, window.route.stages[window.to]).last_wanted() > since;
    }
    return known->second;
  });
}

void excuse_left_groups(Window& window, std::span<Packet> packets) {
  const Route& route = window.route;
  if (route.network->multicast.empty()) return;
  // Hosts leave at the edge, and routers at the hand-off.
  const NodeSet in_use = route.stages[destination_handoffs] | route.stages[destination_edges];
  std::map<std::pair<Address, NodeSet>, Interest> interests;
  // A leave reaches the source only through a hand-off.
  const NodeSet hearers = at_source(window.to) ? route.arrivals() : in_use;
  std::optional<Exits> exits;
  for (Packet& packet : packets) {
    const FlowId flow = packet.group->flow;
    if ((packet.fate != Fate::missing && !is_in_doubt(window, packet)) || !is_multicast(route, flow)) continue;
    const auto interest_at = [&](NodeSet taps) -> const Interest& {
      return interests.try_emplace({route.track->flow(flow).dst, taps}, window, flow, taps).first->second;
    };
    const Time sent = packet.sent->at();
    if (at_source(window.to)) {
      if (!exits) exits.emplace(window);
      // A source that goes on sending the group out was not told to stop. In a longer gap, one of the other receivers
      // may have been the last to leave, and one have joined.
      const std::optional<DelayRange> gap = exits->gap_around(route.track->flow(flow).dst, sent);
      if (gap && (!interest_at(in_use).excuse(sent) || !interest_at(in_use).joins_within(*gap)) &&
          (gap->most - gap->least <= in_micros(1s) || !has_other_receivers(route, flow)))
        continue;
    }
    const bool has_stopped = !interest_at(in_use).arrives_after(sent);
    std::optional<Reason> reason = interest_at(in_use).excuse(sent);
    // A prune may be the very reason why a circuit is idle.
    if (!reason && has_stopped) reason = interest_at(in_use | with_standbys(route, destination_handoffs)).excuse(sent);
    if (reason) {
      packet.give_up(*reason, route.stages[std::max(window.to, route.arrival_stage())]);
    } else if (const std::optional<Blindness> absent = has_stopped ? absentee(window, hearers) : std::nullopt) {
      packet.give_up(absent->reason, absent->nodes);
    }
  }
}

}  // namespace sojourn::match
