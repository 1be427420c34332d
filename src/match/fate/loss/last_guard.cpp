#include "match/fate/loss/last_guard.h"

#include <cmath>
#include <numeric>

#include "match/fate/loss/outside.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/loss/whose_tunnel.h"

namespace sojourn::match {
namespace {

/// Stands for the time to a match that is not in the window.
constexpr Time unbounded = 3600 * one_second;

/// Weighs the frames at the far stage that may hold the lane's packets.
class Carriage {
 public:
  /// Which packets the frames may hold.
  struct Claim {
    Time least_absence = 0;  ///< A flow whose matches lie closer together stayed on the lane.
    size_t packets_for_each_frame = 1;
    bool spares_outages = false;  ///< Otherwise only those beside which the frames are mere keepalives.
  };

  Carriage(const Window& window, Ledger& ledger, Time lead) : window_(window), ledger_(ledger), lead_(lead) {}

  [[nodiscard]] double packets_in(const Series& frames, SlotRange slots) const {
    return static_cast<double>(frames.sum(slots)) / ledger_.frames_for_each(1);
  }

  [[nodiscard]] bool is_anothers(const Series& frames) const {
    return others_frames_a_second(ledger_, frames, lead_) > 0;
  }

  /// Of the tunnels between the two sites' own addresses that only the far stage sees.
  [[nodiscard]] Series frames_of_own_tunnels() const {
    Series frames(window_.slots);
    for (const Loose& one : between(ledger_.strangers(), window_.begin(), window_.end() - 1)) {
      if (one.account->is_tunnel && !one.is_traced && one.account->trail.matched.empty())
        frames.add(slot_holding(one.at), std::llround(ledger_.weight_of(one) * ledger_.frames_for_each(1)));
    }
    return frames;
  }

  /// Whether a tunnel was idle for a while in which the lane was not. So an outage makes no steady one seem new.
  [[nodiscard]] bool comes_or_goes(const Series& frames) const {
    constexpr Slot idle = 2 * slots_per_second;
    for (Slot slot = window_.slots.begin; slot + idle <= window_.slots.end; ++slot) {
      if (frames.sum({slot, slot + idle}) > 0) continue;
      const std::vector<Time>& matches = ledger_.all_matches();
      const auto first = std::ranges::lower_bound(matches, time_of(slot));
      const std::span meanwhile(first,
                                std::lower_bound(first, matches.end(), time_of(slot + idle) - ledger_.median_delay()));
      if (!meanwhile.empty() && meanwhile.back() - meanwhile.front() >= one_second / 2 &&
          ledger_.gap_around(std::midpoint(meanwhile.front(), meanwhile.back())) < one_second / 2)
        return true;
    }
    return false;
  }

  /// Excuses as many packets as the frames' busiest stretch could hold, of those that were due when one came. Those
  /// whose flow was away from the lane the longest go first.
  void excuse(const Series& frames, Claim claim, std::span<Packet> packets) const {
    const Time reach = std::min(window_.loss_wait, ledger_.median_delay() + longest_detour) + window_.slack;
    std::vector<std::pair<Time, Packet*>> due;
    for (Packet& packet : packets) {
      if (!may_be_disguised(window_, packet)) continue;
      const Time sent = packet.sent->at();
      const double brought = packets_in(frames, {slot_holding(sent - lead_), slot_holding(sent + reach) + 1});
      if (brought == 0) continue;
      // Among many missing packets, a frame is unlikely to hold one of the few that were sampled.
      if (window_.route.network->one_in > 1 && !claim.spares_outages &&
          lacked(ledger_, sent - one_second, sent + one_second) > like_numbers * brought + 1 && ledger_.lists_all())
        continue;
      const Time absence = absence_around(packet);
      if ((absence >= claim.least_absence || packet.stands_in) && !is_in_outage(sent, frames, claim))
        due.emplace_back(absence, &packet);
    }
    std::ranges::stable_sort(due, std::greater(), &std::pair<Time, Packet*>::first);
    const double most = most_in_reach(frames);
    // Sampling may keep more than its share of them.
    const double mean = most / window_.route.network->one_in;
    const auto room = static_cast<size_t>(std::ceil(std::min(most, mean + 4 * std::sqrt(mean) + 2)));
    due.resize(std::min(due.size(), room * claim.packets_for_each_frame));
    for (const auto& [absence, packet] : due) packet->give_up(Reason::inconclusive, window_.route.stages[window_.to]);
  }

 private:
  /// From its flow's last match before it to the first after it.
  [[nodiscard]] Time absence_around(const Packet& packet) const {
    const Time sent = packet.sent->at();
    const auto [before, after] = ledger_.account_of(packet.group->flow).trail.matches_around(sent);
    return after.value_or(sent + unbounded) - before.value_or(sent - unbounded);
  }

  /// Whether nothing crossed for a long run of packets.
  [[nodiscard]] bool is_in_outage(Time sent, const Series& frames, Claim claim) const {
    const std::vector<Time>& matches = ledger_.all_matches();
    const auto next = std::ranges::upper_bound(matches, sent);
    const Time from = next != matches.begin() ? next[-1] : window_.begin();
    const Time to = next != matches.end() ? *next : window_.end();
    const size_t run = between(ledger_.unarrived(), from, to).size();
    if (claim.spares_outages) return run >= more_than_strays && to - from >= slot_time;
    const double carried = packets_in(frames, {slot_holding(from), slot_holding(to + longest_detour) + 1});
    return run >= long_run && static_cast<double>(run) * ledger_.weight_of({}) > like_numbers * like_numbers * carried;
  }

  /// The most packets of one second that the frames could hold.
  [[nodiscard]] double most_in_reach(const Series& frames) const {
    double packets = 0;
    for (Slot slot = window_.own_slots.begin - 1; slot < window_.slots.end; ++slot)
      packets = std::max(packets, packets_in(frames, {slot, slot + slots_per_second + 1}));
    return packets;
  }

  const Window& window_;
  Ledger& ledger_;
  Time lead_;
};

}  // namespace

bool may_leak(const Ledger& forth, const Ledger& back) {
  double missed = 0;
  for (const Loose& one : back.strangers()) {
    // A tap that was off or dark missed everything then, which says nothing of the time since. Drops may go on untold.
    if (one.hidden_by != nullptr && one.hidden_by->reason != Reason::capture_drops) continue;
    if (!one.is_traced && !one.account->is_tunnel && !one.is_elsewhere && one.account->trail.matched_after(one.at))
      missed += back.weight_of(one);
  }
  const auto crossed = [](const Ledger& ledger) {
    return static_cast<double>(ledger.matched()) * ledger.weight_of({}) + 1;
  };
  return missed > 0 &&
         lacked(forth, INT64_MIN, forth.missing_until()) / crossed(forth) < like_numbers * missed / crossed(back);
}

void excuse_beside_new_tunnels(const Window& window, Time lead, const std::function<Ledger&()>& forth,
                               std::span<Packet> packets) {
  Series frames(window.slots);
  for (const auto& [ends, tunnel] : tunnels_at(window, *window.route.track, window.to, window.slots)) {
    if (!tunnel.is_new) continue;
    const Carriage carriage(window, forth(), lead);
    // A busier one has frames enough for cover.h to tell whose it is.
    if (carriage.packets_in(tunnel.frames, window.slots) < more_than_strays) frames.add(tunnel.frames);
  }
  // So few frames may be keepalives, which must not hide the loss of a busy flow.
  if (frames.peak() > 0) Carriage(window, forth(), lead).excuse(frames, {.least_absence = one_second}, packets);
}

void excuse_beside_own_tunnels(const Window& window, Time lead, Ledger& forth, std::span<Packet> packets) {
  const Carriage carriage(window, forth, lead);
  const Series frames = carriage.frames_of_own_tunnels();
  if (frames.peak() == 0 || !carriage.comes_or_goes(frames) || carriage.is_anothers(frames)) return;
  // These frames are surely the lane's, but nothing says which of its packets they hold.
  carriage.excuse(frames, {.least_absence = slot_time, .packets_for_each_frame = like_numbers, .spares_outages = true},
                  packets);
}

}  // namespace sojourn::match
