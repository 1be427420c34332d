#include "cluster/peers/clock_vote.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// Two clocks drift apart by no more than one part in this many, even while NTP slews them.
constexpr int64_t drift_divisor = 1000;
constexpr Nanos tolerance = 20ms;
/// Each clock may be 50 ms from true time.
constexpr Nanos most_spread = 100ms;
/// Wider bounds, as of a peer that has been slow since it was first heard, bear out nothing.
constexpr Nanos widest_witness = 1s;
constexpr Nanos patience = 3s;
constexpr size_t fewest_to_outvote = 2;

}  // namespace

void PeerClock::note(Nanos wall, Nanos after, Nanos now) {
  PeerClock fresh{wall - now, wall - after, now};
  if (noted_at != 0ns) {
    const Nanos drift = (now - noted_at) / drift_divisor;
    const PeerClock both{std::max(fresh.least, least - drift), std::min(fresh.most, most + drift), now};
    if (both.least <= both.most) fresh = both;  // Otherwise its clock has stepped.
  }
  *this = fresh;
}

void ClockVote::hold(std::vector<PeerClock> peers, size_t absent, Nanos steady_now, Nanos wall_now) {
  const size_t others = peers.size() + absent;
  const std::vector<PeerClock> heard = peers;
  // A clock that was outvoted does not become right by losing a peer, so the last outcome votes in that one's place.
  if (const Nanos last = agreed_time(steady_now, wall_now); last != wall_now)
    peers.resize(std::clamp(fewest_to_outvote, peers.size(), others), {last - steady_now, last - steady_now});
  count(peers);

  const Nanos agreed = agreed_time(steady_now, wall_now);
  const auto backs = [offset = agreed - steady_now](const PeerClock& peer) {
    return peer.least <= offset + tolerance && offset - tolerance <= peer.most;
  };
  const size_t backers = std::ranges::count_if(peers, backs) + (agreed == wall_now ? 1 : 0);
  first_held_at_ = first_held_at_.value_or(steady_now);
  is_settled_ |= absent == 0 || 2 * backers > others + 1 || steady_now - *first_held_at_ >= patience;
  confirm(heard, others + 1, agreed - steady_now, wall_now - steady_now);
}

/// A member backs the time from below if its clock is not ahead, and from above if it is not behind. The median has a
/// majority on both sides even where no two clocks agree.
void ClockVote::confirm(const std::vector<PeerClock>& heard, size_t members, Nanos offset, Nanos own_offset) {
  size_t below = own_offset <= offset + most_spread ? 1 : 0;
  size_t above = own_offset >= offset - most_spread ? 1 : 0;
  bool is_contradicted = false;
  for (const PeerClock& peer : heard) {
    const bool is_ahead = peer.least > offset + most_spread;
    const bool is_behind = peer.most < offset - most_spread;
    is_contradicted |= is_ahead || is_behind;
    if (peer.noted_at == 0ns || peer.most - peer.least > widest_witness) continue;
    below += is_ahead ? 0 : 1;
    above += is_behind ? 0 : 1;
  }
  if (2 * std::min(below, above) > members) {
    confirmed_ = offset;
  } else if (is_contradicted) {
    confirmed_.reset();
  }
}

bool ClockVote::confirms(Nanos steady_now, Nanos wall_now) const {
  return confirmed_ && std::chrono::abs(agreed_time(steady_now, wall_now) - steady_now - *confirmed_) <= most_spread;
}

void ClockVote::count(std::vector<PeerClock> peers) {
  least_ = Nanos::min();
  most_ = Nanos::max();
  const size_t majority = (peers.size() + 1) / 2 + 1;
  if (peers.size() < majority) return;
  std::ranges::sort(peers, std::greater(), &PeerClock::least);
  least_ = peers[majority - 1].least;
  std::ranges::sort(peers, {}, &PeerClock::most);
  most_ = peers[majority - 1].most;
  in_place_of_fast_ = peers[majority - 1].least;  // Beats are answered late and arrive promptly, so this end is nearer.
}

Nanos ClockVote::agreed_time(Nanos steady_now, Nanos wall_now) const {
  const Nanos own = wall_now - steady_now;
  if (own + tolerance < least_) return steady_now + least_;
  return own - tolerance > most_ ? steady_now + in_place_of_fast_ : wall_now;
}

}  // namespace sojourn::cluster
