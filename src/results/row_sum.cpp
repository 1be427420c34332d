#include "results/row_sum.h"

#include <algorithm>
#include <cmath>

namespace sojourn::results {

void RowSum::add(const Row& row) {
  delivered += row.delivered;
  lost += row.lost;
  unknown += row.unknown;
  pending += row.pending;
  packets += row.estimates();
  overweight += row.overweight;
  coarsest = std::max(coarsest, row.one_in);
}

void RowSum::add_unseen(Missed more) {
  missed += more.all;
  unseen += more.bypassing;
  packets += {.unknown = more.all, .squares = more.all * coarsest};
}

double RowSum::unseen_share() const {
  return unseen == 0 ? 0 : static_cast<double>(unseen) / static_cast<double>(packets.sent());
}

std::optional<Bounds> RowSum::loss_range() const {
  if (packets.sent() == 0) return std::nullopt;
  return coarsest == 1 ? loss_of_samples(packets) : loss_of_all(packets, coarsest, overweight);
}

void WanSight::add_time(Segment segment, uint32_t active_seconds, uint32_t blind_seconds, bool is_blind) {
  if (segment == Segment::egress) seconds_ = std::max({seconds_, active_seconds, 1U});
  if (segment == Segment::wan)
    blind_seconds_ = std::max(blind_seconds_, active_seconds == 0 ? uint32_t{is_blind} : blind_seconds);
}

WanSight& WanSight::operator+=(const WanSight& interval) {
  const Missed missed = interval.missed();
  const uint64_t explained = missed.all - missed.bypassing;
  // A hand-off that was blind for a part of it leaves more untimed than `wan` lacks, and that is no sign of anything.
  untimed_ += interval.blind_seconds_ > 0 ? missed.bypassing : interval.untimed_;
  left_the_edge_ += interval.left_the_edge_ - explained;
  entered_the_wan_ += interval.entered_the_wan_;
  coarsest_ = std::max(coarsest_, interval.coarsest_);
  return *this;
}

// Two signs must agree, since each has innocent causes. Identical packets pass a hand-off and are not timed there. And
// `wan` may count fewer than `egress` by chance, since they differ in their rates and in where their seconds begin.
Missed WanSight::missed() const {
  const uint64_t all = std::min(untimed_, left_the_edge_ - std::min(left_the_edge_, entered_the_wan_));
  // If far more go untimed, as while the two taps sample differently, the shortfall must be beyond chance by itself.
  constexpr uint64_t squared_deviations = 16;
  if (untimed_ > 2 * all && static_cast<double>(all) < std::sqrt(squared_deviations * coarsest_ * entered_the_wan_))
    return {};
  if (all == 0 || blind_seconds_ == 0) return {all, all};
  // A sum does not tell how busy its blind seconds were, so they may have had twice their share.
  const double blind_share = std::min(1.0, 2.0 * blind_seconds_ / std::max(seconds_, 1U));
  return {all, all - std::min(all, static_cast<uint64_t>(blind_share * static_cast<double>(left_the_edge_)))};
}

double WanSight::unseen_share() const {
  const auto [all, bypassing] = missed();
  return bypassing == 0 ? 0 : static_cast<double>(bypassing) / static_cast<double>(all + entered_the_wan_);
}

std::map<Direction, Missed> unseen_by_wan(std::span<const Row> rows) {
  std::map<Direction, WanSight> sights;
  for (const Segment segment : {Segment::egress, Segment::wan}) {
    for (const Row& row : rows) {
      if (row.segment != segment) continue;
      const Direction direction{row.src_site, row.dst_site};
      if (segment == Segment::wan && !sights.contains(direction)) continue;
      const uint64_t timed = row.delay ? row.delay->count + row.delay->unbounded : 0;
      WanSight& sight = sights[direction];
      sight.add(segment, row, timed, row.one_in, row.estimates());
      const bool is_late = std::ranges::count(row.waiting_for, row.from) > 0;
      sight.add_time(segment, row.active_seconds, is_late ? UINT32_MAX : row.blind_seconds,
                     is_late || std::ranges::count(row.unknown_because, row.from, &match::Cause::probe) > 0);
    }
    if (sights.empty()) break;
  }
  std::map<Direction, Missed> unseen;
  for (const auto& [direction, sight] : sights) {
    if (sight.missed().all > 0) unseen[direction] = sight.missed();
  }
  return unseen;
}

}  // namespace sojourn::results
