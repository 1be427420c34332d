#include "match/fate/loss/left_group.h"

#include <map>
#include <set>

#include "batch/multicast.h"
#include "config/routes.h"
#include "match/fate/spells.h"
#include "match/ways/chains.h"
#include "match/ways/signs.h"

namespace sojourn::match {
namespace {

/// One of these probes that has no batch in the window, and so cannot tell of a leave that it saw.
std::optional<Blindness> absentee(const Window& window, NodeSet taps) {
  std::optional<Blindness> found;
  for_each_node(absent_among(window, taps), [&](Node node) {
    found = {.reason = *window.route.taps[node].holdings->gap_reason(window.own_slots.begin), .nodes = only(node)};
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
    for_each_node(route.departures() != 0 ? taps & ~edges : 0, [&](Node tap) {
      handoffs_.push_back(signs_of_channel(window, group, route.taps[first_of(route.departures())].probe->site, tap));
    });
    // What another site sends may go on arriving for a hub's spokes.
    std::vector<Time> own;
    for (const Signs& handoff : handoffs_) own.insert(own.end(), handoff.arrivals.begin(), handoff.arrivals.end());
    const std::vector<Time>& arrivals = is_hub_ && !own.empty() && window.to != destination_edges ? own : all_.arrivals;
    hosts_.arrivals.insert(hosts_.arrivals.end(), arrivals.begin(), arrivals.end());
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

/// When a segment's far stage saw each group, and each of its flows.
class Exits {
 public:
  explicit Exits(const Window& window) {
    const Track& track = *window.route.track;
    for (const Block& block : track.blocks(window.to, window.slots)) {
      for (const Group* group : block.groups) {
        if (!is_multicast(window.route, group->flow)) continue;
        const FlowKey& flow = track.flow(group->flow);
        for (const Sighting& seen : group->within(window.to, {block.slot, block.slot + 1})) {
          for (const Address& sender : {flow.src, Address()}) times_[{flow.dst, sender}].insert(seen.at());
        }
      }
    }
  }

  /// From the last one before that time to the next, if the window has both.
  [[nodiscard]] std::optional<DelayRange> gap_around(Time time, const Address& group, const Address& sender = {}) {
    const std::set<Time>& times = times_[{group, sender}];
    const auto next = times.upper_bound(time);
    if (next == times.begin() || next == times.end()) return std::nullopt;
    return DelayRange{*std::prev(next), *next};
  }

 private:
  std::map<std::pair<Address, Address>, std::set<Time>> times_;
};

/// What the taps of one of the receiver's stages say of one of a group's senders.
class Refusal {
 public:
  Refusal(const Window& window, const FlowKey& flow, NodeSet taps) : slack_(window.slack) {
    for_each_node(taps, [&](Node tap) {
      Signs sender = signs_of_sender(window, flow, tap);
      Signs group = signs_of_group(window, flow.dst, only(tap));
      const bool is_a_handoff = !window.route.stages[destination_edges].contains(tap);
      const auto own =
          is_a_handoff && sender.leaves.empty() ? signs_of_senders_channel(window, flow, tap) : std::nullopt;
      // A hand-off that takes only the group's other senders has no reason to refuse this one.
      if (own && own->last_wanted() == 0 && signs_of_channel(window, flow.dst, 0, tap).joins.empty()) return;
      // One that has left the whole group lists no refusal, though it took this sender.
      // Another sender's prune is a leave of the group too, but none of this one's.
      if (own && own->last_wanted() > 0)
        sender = signs_of_channel(window, flow.dst, 0, tap).leaves.empty() ? *own : group;
      signs_.emplace_back(std::move(sender), std::move(group));
    });
  }

  /// Some tap has seen it refused, and so has each that wants the group.
  [[nodiscard]] bool stands(Time sent) const {
    bool any = false;
    for (const auto& [sender, group] : signs_) {
      const bool is_refused = sender.had_left(sent, slack_);
      if (!is_refused && group.last_wanted() > 0 && !group.had_left(sent, slack_)) return false;
      any |= is_refused;
    }
    return any;
  }

 private:
  Time slack_;
  std::vector<std::pair<Signs, Signs>> signs_;
};

class Leaves {
 public:
  explicit Leaves(Window& window) : window_(window), route_(window.route) {}

  /// Why a missing packet of a group is not lost, and whose word that is.
  std::optional<Blindness> excuse(FlowId flow, Time sent) {
    if (at_source(window_.to) && goes_on_leaving(flow, sent)) return std::nullopt;
    const bool has_stopped = !interest_at(flow, in_use_).arrives_after(sent);
    std::optional<Reason> reason = interest_at(flow, in_use_).excuse(sent);
    const bool is_unwanted = !reason && is_refused(flow, sent);
    // A prune may be the very reason why a circuit is idle. Or the router has joined by it, and a hub sends nothing.
    if (has_stopped && !is_unwanted) {
      const NodeSet standbys = reason ? standbys_of(flow) : with_standbys(route_, destination_handoffs);
      reason = interest_at(flow, in_use_ | standbys).excuse(sent);
    }
    if (is_unwanted) reason = Reason::left_group;
    if (reason)
      return Blindness{.reason = *reason, .nodes = route_.stages[std::max(window_.to, route_.arrival_stage())]};
    // A leave reaches the source only through a hand-off.
    return has_stopped ? absentee(window_, at_source(window_.to) ? route_.arrivals() : in_use_) : std::nullopt;
  }

 private:
  const Interest& interest_at(FlowId flow, NodeSet taps) {
    return interests_.try_emplace({route_.track->flow(flow).dst, taps}, window_, flow, taps).first->second;
  }
  NodeSet standbys_of(FlowId flow) {
    const auto [known, is_new] = standbys_.try_emplace(route_.track->flow(flow).dst, 0);
    if (is_new) known->second = standbys_to_hear(window_, known->first);
    return known->second;
  }
  Exits& exits() { return exits_ ? *exits_ : exits_.emplace(window_); }

  /// A source that goes on sending the flow out was not told to stop. In a longer gap, one of the other receivers may
  /// have been the last to leave, and one have joined.
  bool goes_on_leaving(FlowId flow, Time sent) {
    const FlowKey key = route_.track->flow(flow);
    const Interest& interest = interest_at(flow, in_use_);
    const std::optional<DelayRange> gap = exits().gap_around(sent, key.dst);
    return gap && (!interest.excuse(sent) || !interest.joins_within(*gap)) && !is_refused(flow, sent) &&
           (gap->most - gap->least <= in_micros(1s) || !has_other_receivers(route_, flow));
  }

  /// A sender that no hand-off in use has ever taken may have come by a circuit that its prune has left idle.
  NodeSet taps_that_know(const FlowKey& flow, Stage stage) {
    bool is_a_stranger = stage == destination_handoffs;
    for_each_node(is_a_stranger ? route_.stages[stage] : 0, [&](Node tap) {
      const std::optional<Signs> own = signs_of_senders_channel(window_, flow, tap);
      is_a_stranger &= own && own->last_wanted() == 0;
    });
    const NodeSet taps = is_a_stranger ? with_standbys(route_, stage) : route_.stages[stage];
    window_.require(taps, window_.slots);
    return taps;
  }

  /// A router may go on taking what the hosts refuse.
  bool is_refused(FlowId flow, Time sent) {
    const FlowKey key = route_.track->flow(flow);
    const auto stands_at = [&](Stage stage) {
      auto known = refusals_.find({key.dst, key.src, stage});
      if (known == refusals_.end())
        known = refusals_.try_emplace({key.dst, key.src, stage}, window_, key, taps_that_know(key, stage)).first;
      return known->second.stands(sent);
    };
    if (!stands_at(destination_handoffs) && !stands_at(destination_edges)) return false;
    const std::optional<DelayRange> gap = exits().gap_around(sent, key.dst, key.src);
    return !gap || interest_at(flow, in_use_).joins_within(*gap);
  }

  Window& window_;
  const Route& route_;
  // Hosts leave at the edge, and routers at the hand-off.
  NodeSet in_use_ = route_.stages[destination_handoffs] | route_.stages[destination_edges];
  std::map<std::pair<Address, NodeSet>, Interest> interests_;
  std::map<std::tuple<Address, Address, Stage>, Refusal> refusals_;
  std::map<Address, NodeSet> standbys_;
  std::optional<Exits> exits_;
};

}  // namespace

void leave_out_plain_groups(const Window& window, const PacketBalance& balance, std::vector<Suspect>& suspects) {
  if (window.route.network->multicast.empty()) return;
  // If nothing crosses, the whole lane may have failed over, into a tunnel that is new for only a minute.
  const Time since = window.end() - (balance.matched() > 0 ? life_of_a_join : in_micros(1min));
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
  if (window.route.network->multicast.empty()) return;
  Leaves leaves(window);
  // Inside the source, a blind hand-off is the nearer reason.
  const Spells blind(at_source(window.to) ? window.blindness(window.to, window.slots) : std::vector<Blindness>());
  const auto is_declared = [](const Blindness& span) { return span.reason != Reason::tap_silent; };
  for (Packet& packet : packets) {
    const FlowId flow = packet.group->flow;
    if ((packet.fate != Fate::missing && !is_in_doubt(window, packet)) || !is_multicast(window.route, flow)) continue;
    const Time sent = packet.sent->at();
    if (const std::optional<Blindness> excuse = leaves.excuse(flow, sent)) {
      const Blindness* nearer = blind.find(sent, sent + window.loss_wait, is_declared);
      nearer != nullptr ? packet.mark_unknown(nearer->reason, nearer->nodes)
                        : packet.mark_unknown(excuse->reason, excuse->nodes);
    }
  }
}

std::function<bool(FlowId, Time)> test_of_leaves(Window& window) {
  return [leaves = Leaves(window)](FlowId flow, Time sent) mutable { return leaves.excuse(flow, sent).has_value(); };
}

}  // namespace sojourn::match
