#include "clock/envelope.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace sojourn::clock {
namespace {

constexpr Us vote_length = 125'000;
constexpr size_t least_voters = 3;
/// One limit in this many may be a stray, if it is this far below the rest.
constexpr size_t limits_per_stray = 16;
constexpr Us stray_distance = 2000;
constexpr size_t most_strays = 4;

void sort_by_time(std::vector<Limit>& limits) {
  const auto earlier = [](const Limit& a, const Limit& b) {
    return std::tie(a.sent, a.received) < std::tie(b.sent, b.received);
  };
  if (!std::ranges::is_sorted(limits, earlier)) std::ranges::sort(limits, earlier);
}

bool below_chord(const Limit& before, const Limit& limit, const Limit& after) {
  return (limit.lead() - before.lead()) * (after.sent - before.sent) <
         (after.lead() - before.lead()) * (limit.sent - before.sent);
}

/// Drops each limit that follows from another, if leads change no faster than `rate`. They are in order of time.
void drop_implied(std::vector<Limit>& limits, double rate) {
  size_t kept = 0;
  Us least = unbounded;
  // Without branches, which would be a coin's toss.
  for (const Limit limit : limits) {
    const Us level = limit.lead() - rate * limit.sent;
    limits[kept] = limit;
    kept += level < least ? 1 : 0;
    least = std::min(least, level);
  }
  limits.resize(kept);
  least = unbounded;
  for (const Limit limit : std::views::reverse(limits)) {
    const Us level = limit.lead() + rate * limit.sent;
    limits[kept - 1] = limit;
    kept -= level < least ? 1 : 0;
    least = std::min(least, level);
  }
  limits.erase(limits.begin(), limits.begin() + static_cast<ptrdiff_t>(kept));
}

Limit vote(std::span<Limit> voters, double drift) {
  std::ranges::sort(voters, {}, [](const Limit& limit) { return std::pair(limit.lead(), limit.sent); });
  const auto fastest = voters.first(std::min(voters.size(), std::max(least_voters, (voters.size() + 1) / 2)));
  Span times;
  for (const Limit& limit : fastest) times.include(limit.sent);
  Us lead = -unbounded;
  for (const Limit& limit : fastest)
    lead = std::max(lead, limit.lead() + drift * std::abs(limit.sent - times.middle()));
  return {times.middle(), times.middle() + lead};
}

}  // namespace

Envelope::Envelope(std::vector<Limit> limits, Freedom freedom) : hull_(std::move(limits)), freedom_(freedom) {
  sort_by_time(hull_);
  if (freedom.slew > 0) {
    const auto are_far_apart = [](const Limit& one, const Limit& next) {
      return quiet_slew * (next.sent - one.sent) / 4 > least_step;
    };
    has_gap_ = std::ranges::adjacent_find(hull_, are_far_apart) != hull_.end();
    drop_implied(hull_, freedom.drift + freedom.slew);
    nearby_ = hull_;
    // Packets in a standing queue fill no gap. Where a fast slew is allowed for, none is dropped but beside a jump.
    if (freedom.slew <= quiet_slew) has_gap_ = std::ranges::adjacent_find(hull_, are_far_apart) != hull_.end();
  }
  size_t kept = 0;
  for (const Limit limit : hull_) {
    while (kept >= 2 && !below_chord(hull_[kept - 2], hull_[kept - 1], limit)) --kept;
    hull_[kept++] = limit;
  }
  hull_.resize(kept);
  for (const Limit& corner : hull_)
    least_lead_ = std::min(least_lead_, corner.lead() - 1e-12 * std::abs(corner.lead()));
}

void drop_strays(std::vector<Limit>& limits) {
  const size_t allowed = std::min(limits.size() / limits_per_stray, most_strays);
  if (allowed == 0) return;
  const Us least = least_lead(limits);
  size_t close = 0;
  for (auto limit = limits.begin(); limit != limits.end() && close <= allowed; ++limit)
    close += limit->lead() - stray_distance <= least ? 1 : 0;
  if (close > allowed) return;
  std::vector<Limit> lowest(allowed + 1);
  std::ranges::partial_sort_copy(limits, lowest, {}, &Limit::lead, &Limit::lead);
  std::erase_if(limits, [&](const Limit& limit) { return limit.lead() < lowest.back().lead() - stray_distance; });
}

std::vector<Limit> outvote_late_stamps(std::vector<Limit> limits, double drift) {
  sort_by_time(limits);
  std::vector<Limit> votes;
  for (std::span<Limit> rest(limits); !rest.empty();) {
    size_t count = std::min(least_voters, rest.size());
    while (count < rest.size() && rest[count].sent - rest.front().sent < vote_length) ++count;
    if (rest.size() - count < least_voters) count = rest.size();
    votes.push_back(vote(rest.first(count), drift));
    rest = rest.subspan(count);
  }
  return votes;
}

}  // namespace sojourn::clock
