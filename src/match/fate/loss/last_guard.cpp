#include "match/fate/loss/last_guard.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/fate/loss/outside.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/loss/tunnel_room.h"
#include "match/fate/loss/whose_tunnel.h"

namespace sojourn::match {
namespace {

/// Stands for the time to a match that is not in the window.
constexpr Time unbounded = 3600 * one_second;

/// From the last match before that time to the first after it.
Time absence_around(const Trail& trail, Time sent) {
  const auto [before, after] = trail.matches_around(sent);
  return after.value_or(sent + unbounded) - before.value_or(sent - unbounded);
}

/// Weighs the frames at the far stage that may hold the lane's packets.
class Carriage {
 public:
  Carriage(const Window& window, PacketBalance& balance, Time lead) : window_(window), balance_(balance), lead_(lead) {}

  [[nodiscard]] double packets_in(const Series& frames, SlotRange slots) const {
    return static_cast<double>(frames.sum(slots)) / balance_.frames_for_each(1);
  }

  /// Whether the lane began to lack more just as the tunnel appeared. It may carry more than this lane.
  [[nodiscard]] bool begins_with_loss(const Series& frames) const {
    Slot first = window_.slots.begin;
    while (first < window_.slots.end && frames[first] == 0) ++first;
    const Time onset = time_of(first) - balance_.median_delay();
    const Trail lane{balance_.all_matches()};
    const auto missing = [&](Time from, Time to) { return between(balance_.unarrived(), from, to).size(); };
    // Packets that are not yet overdue may be slow ones. They count only if they are many beside the frames.
    const Time likely_due = window_.end() - balance_.median_delay() - usual_longest_delay;
    const bool are_many = like_numbers * lacked(balance_, onset, likely_due) >= packets_in(frames, window_.slots);
    const Time last = are_many ? likely_due : balance_.missing_until();
    const auto sent = [&](Time from, Time to) {
      return static_cast<double>(missing(from, to) + lane.matched_within(from, to) + 1);
    };
    const double share_before = static_cast<double>(missing(INT64_MIN, onset - 1) + 1) / sent(INT64_MIN, onset - 1);
    const auto rises_within = [&](Time span, double chance) {
      const Time to = std::min(onset + span, last);
      return to > onset && is_beyond_chance(missing(onset, to), share_before * sent(onset, to), chance);
    };
    return rises_within(2 * slot_time, 0.5) && rises_within(2 * one_second, 1e-4);
  }

  /// For frames that are the lane's. Nothing says which packets they hold, so this excuses all that were due when one
  /// came, unless their flow crossed beside the tunnel.
  void excuse_all(const Series& frames, std::span<Packet> packets) const {
    for (Packet& packet : packets) {
      if (!may_be_disguised(window_, packet)) continue;
      const auto may_be_held = [&](const Sighting& twin) {
        const Time sent = twin.at();
        const double brought = packets_due(frames, sent);
        return brought > 0 && !crosses_beside(frames, packet, sent) && is_ample(brought, sent);
      };
      // Any of its twins may be the missing one.
      const auto twins =
          packet.stands_in ? packet.group->within(window_.from, window_.slots) : std::span(packet.sent, 1);
      if (std::ranges::any_of(twins, may_be_held)) excuse(packet);
    }
  }

  /// For frames that go with the flows that never cross. Any of those flows' packets may be in one that came in time.
  void excuse_absent_flows(const Series& frames, std::span<Packet> packets) const {
    const size_t most = most_packets_for(frames, balance_);
    for (Packet& packet : packets) {
      if (!is_of_an_absent_flow(packet) || balance_.account_of(packet.group->flow).trail.missing > most) continue;
      const Time sent = packet.sent->at();
      // An outage would have stopped the tunnel too.
      const bool goes_on = frames[slot_holding(sent + balance_.median_delay())] > 0;
      if (goes_on || (packets_due(frames, sent) > 0 && !is_in_outage(sent))) excuse(packet);
    }
  }

  /// A tunnel may end before the far stage, which then sees what came out of it. That is a stranger, even in a flow
  /// that also crosses in the clear.
  void excuse_opened(std::span<Packet> packets) const {
    const auto came_out = [](const Unmatched& one) { return !one.account->is_tunnel && !one.is_traced; };
    // A few strays say nothing of a busy tunnel that is down.
    const size_t most = like_numbers * std::ranges::count_if(balance_.strangers(), came_out) + more_than_strays;
    const Time blur = balance_.has_witnesses() ? batch::witness_step_us : 0;
    const Time longest = (balance_.matched() > 0 ? balance_.delays().most + copy_spacing : usual_longest_delay) + blur;
    for (Packet& packet : packets) {
      if (!is_of_an_absent_flow(packet)) continue;
      const Account& flow = balance_.account_of(packet.group->flow);
      if (!flow.is_tunnel || flow.trail.missing > most) continue;
      const Time sent = packet.sent->at();
      const std::span due = balance_.lists_all()
                                ? between(balance_.strangers(), sent - lead_ - blur, sent + longest + lead_)
                                : balance_.strangers();
      if (std::ranges::any_of(due, came_out))
        packet.mark_unknown(Reason::inconclusive, window_.route.stages[window_.to]);
    }
  }

  [[nodiscard]] bool is_of_an_absent_flow(const Packet& packet) const {
    return may_be_disguised(window_, packet) && balance_.account_of(packet.group->flow).trail.matched.empty();
  }

  /// For frames that may be keepalives. Excuses as many packets as their busiest stretch could hold, of those that
  /// were due when one came. Those whose conversation was away from the lane the longest go first.
  void excuse_some(const Series& frames, std::span<Packet> packets) const {
    const Trails conversations(balance_, by_conversation);
    std::vector<std::pair<Time, Packet*>> due;
    for (Packet& packet : packets) {
      if (!may_be_disguised(window_, packet)) continue;
      const Time sent = packet.sent->at();
      const double brought = packets_due(frames, sent);
      if (brought == 0) continue;
      // Among many missing packets, a frame is unlikely to hold one of the few that were sampled.
      if (window_.route.network->one_in > 1 &&
          lacked(balance_, sent - one_second, sent + one_second) > like_numbers * brought + 1 && balance_.lists_all())
        continue;
      const Time absence = absence_around(conversations.of(balance_.account_of(packet.group->flow)), sent);
      if ((absence >= one_second || packet.stands_in) && !outnumbers(frames, sent)) due.emplace_back(absence, &packet);
    }
    std::ranges::stable_sort(due, std::greater(), &std::pair<Time, Packet*>::first);
    const size_t room = most_sampled(most_in_reach(frames), window_.route.network->one_in);
    // Several carriers' copies of a packet take one place, as their frames count once. Twins each take their own.
    boost::unordered_flat_map<std::pair<uint64_t, Node>, size_t> twins;
    boost::unordered_flat_set<std::pair<uint64_t, size_t>> held;
    for (const auto& [absence, packet] : due) {
      const uint64_t key = packet->group->key;
      const std::pair place(key, twins[{key, +packet->sent->node}]++);
      if (held.size() < room) held.insert(place);
      if (held.contains(place)) excuse(*packet);
    }
  }

 private:
  void excuse(Packet& packet) const { packet.mark_unknown(Reason::unlisted_tunnel, window_.route.stages[window_.to]); }

  /// How many packets the frames hold that came when one which left at `sent` could have.
  [[nodiscard]] double packets_due(const Series& frames, Time sent) const {
    const Time reach = std::min(window_.loss_wait, balance_.median_delay() + longest_detour) + window_.slack;
    return packets_in(frames, {slot_holding(sent - lead_), slot_holding(sent + reach) + 1});
  }

  /// Any few frames may come beside real loss. They count if they could hold a fair share of what went missing in as
  /// long a time before.
  [[nodiscard]] bool is_ample(double brought, Time sent) const {
    const size_t missing = between(balance_.unarrived(), sent - longest_detour - slot_time, sent).size();
    return like_numbers * like_numbers * brought >= static_cast<double>(missing) * balance_.weight_of({});
  }

  /// Whether its flow crossed just before and after it, or while the tunnel was about as busy as when it was due.
  [[nodiscard]] bool crosses_beside(const Series& frames, const Packet& packet, Time sent) const {
    const Trail& flow = balance_.account_of(packet.group->flow).trail;
    if (!packet.stands_in && absence_around(flow, sent) < slot_time) return true;
    const auto is_as_busy_from = [&](Time from) {
      return 2 * packets_in(frames, {slot_holding(from), slot_holding(from) + slots_per_second + 1}) >
             packets_due(frames, sent);
    };
    // A slower tunnel's frames outlast its packets.
    const auto [before, after] = flow.matches_around(sent);
    // The odd match is that of a slow twin.
    const std::vector<Time>& lane = balance_.all_matches();
    const bool resumes = after && like_numbers * like_numbers * (lane.end() - std::ranges::lower_bound(lane, *after)) >=
                                      between(balance_.unarrived(), *after, INT64_MAX).size();
    return (before && is_as_busy_from(*before - one_second - slot_time)) ||
           (resumes && is_as_busy_from(*after + balance_.median_delay() + longest_detour + slot_time));
  }

  /// The time around a missing packet in which nothing crossed.
  [[nodiscard]] std::pair<Time, Time> gap_at(Time sent) const {
    const std::vector<Time>& matches = balance_.all_matches();
    const auto next = std::ranges::upper_bound(matches, sent);
    // What was lost before the lane fell silent says nothing of this packet.
    const bool follows_silence = between(balance_.unarrived(), sent - one_second, sent - 1).empty();
    const Time from = follows_silence ? sent : next != matches.begin() ? next[-1] : window_.begin();
    return {from, next != matches.end() ? *next : window_.end()};
  }

  [[nodiscard]] bool is_in_outage(Time sent) const {
    const auto [from, to] = gap_at(sent);
    return between(balance_.unarrived(), from, to).size() >= more_than_strays && to - from >= slot_time;
  }

  /// Whether it is in a long run of missing packets, beside which the frames are mere keepalives.
  [[nodiscard]] bool outnumbers(const Series& frames, Time sent) const {
    const auto [from, to] = gap_at(sent);
    const size_t run = between(balance_.unarrived(), from, to).size();
    const double carried = packets_in(frames, {slot_holding(from), slot_holding(to + longest_detour) + 1});
    return run >= long_run && static_cast<double>(run) * balance_.weight_of({}) > like_numbers * like_numbers * carried;
  }

  /// The most packets of one second that the frames could hold.
  [[nodiscard]] double most_in_reach(const Series& frames) const {
    double packets = 0;
    for (Slot slot = window_.own_slots.begin - 1; slot < window_.slots.end; ++slot)
      packets = std::max(packets, packets_in(frames, {slot, slot + slots_per_second + 1}));
    return packets;
  }

  const Window& window_;
  PacketBalance& balance_;
  Time lead_;
};

}  // namespace

bool may_leak(const PacketBalance& forth, const PacketBalance& back) {
  double missed = 0;
  for (const Unmatched& one : back.strangers()) {
    // A tap that was off or dark missed everything then, which says nothing of the time since. Drops may go on untold.
    if (one.hidden_by != nullptr && one.hidden_by->reason != Reason::capture_drops) continue;
    if (!one.is_traced && !one.account->is_tunnel && !one.is_elsewhere && one.account->trail.matched_after(one.at))
      missed += back.weight_of(one);
  }
  const auto crossed = [](const PacketBalance& balance) {
    return static_cast<double>(balance.matched()) * balance.weight_of({}) + 1;
  };
  return missed > 0 &&
         lacked(forth, INT64_MIN, forth.missing_until()) / crossed(forth) < like_numbers * missed / crossed(back);
}

void excuse_beside_new_tunnels(const Window& window, Time lead, const std::function<PacketBalance&()>& forth,
                               std::span<Packet> packets) {
  const std::map<uint32_t, Tunnel> tunnels = tunnels_at(window, *window.route.track, window.to, window.slots);
  if (tunnels.empty()) return;
  const Carriage carriage(window, forth(), lead);
  Series frames(window.slots);
  for (const auto& [ends, tunnel] : tunnels) {
    if (!tunnel.is_new) continue;
    // A busier one has frames enough to tell whose it is.
    if (carriage.packets_in(tunnel.frames, window.slots) < more_than_strays) frames.add(tunnel.frames);
    if (std::cmp_less(tunnel.frames.sum(window.slots), more_than_strays)) continue;
    if (carriage.begins_with_loss(tunnel.frames)) carriage.excuse_all(tunnel.frames, packets);
  }
  if (frames.peak() > 0) carriage.excuse_some(frames, packets);
  if (std::ranges::none_of(packets, [&](const Packet& one) { return carriage.is_of_an_absent_flow(one); })) return;
  for (const Series& fitting : tunnels_of_absent_flows(window, forth())) carriage.excuse_absent_flows(fitting, packets);
}

void excuse_opened_tunnels(const Window& window, Time lead, PacketBalance& forth, std::span<Packet> packets) {
  Carriage(window, forth, lead).excuse_opened(packets);
}

}  // namespace sojourn::match
