#include "results/row_sum.h"

#include <algorithm>
#include <cmath>

namespace sojourn::results {

void RowSum::add(const Row& row) {
  delivered += row.delivered;
  lost += row.lost;
  unknown += row.unknown;
  pending += row.pending;
  repeats += row.extras.repeats;
  packets += row.estimates();
  overweight += row.overweight;
  coarsest = std::max(coarsest, row.one_in);
}

RowSum& RowSum::operator+=(const RowSum& more) {
  for (const auto count : {&RowSum::delivered, &RowSum::lost, &RowSum::unknown, &RowSum::pending, &RowSum::repeats,
                           &RowSum::missed, &RowSum::unseen})
    this->*count += more.*count;
  packets += more.packets;
  overweight += more.overweight;
  coarsest = std::max(coarsest, more.coarsest);
  return *this;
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

void WanSight::add(Segment segment, uint32_t one_in, const Estimates& packets) {
  if (segment == Segment::wan || segment == Segment::egress) coarsest_ = std::max(coarsest_, one_in);
  if (segment == Segment::wan) entered_the_wan_ += packets.sent();
  if (segment != Segment::egress) return;
  counted_.all += packets.extras.unseen + packets.extras.missed;
  counted_.bypassing += packets.extras.unseen;
  untimed_ += packets.extras.unexplained;
  left_the_edge_ += packets.delivered + packets.unknown;
}

void WanSight::add_time(Segment segment, uint32_t active_seconds, uint32_t blind_seconds, bool is_blind) {
  if (segment == Segment::egress) seconds_ = std::max({seconds_, active_seconds, 1U});
  if (segment == Segment::wan)
    blind_seconds_ = std::max(blind_seconds_, active_seconds == 0 ? uint32_t{is_blind} : blind_seconds);
}

WanSight& WanSight::operator+=(const WanSight& interval) {
  const Missed more = interval.missed();
  counted_ = {counted_.all + more.all, counted_.bypassing + more.bypassing};
  left_the_edge_ += interval.left_the_edge_;
  return *this;
}

Missed WanSight::missed() const {
  const Missed more = inferred();
  return {counted_.all + more.all, counted_.bypassing + more.bypassing};
}

// Two signs must agree, since each has innocent causes. Identical packets pass a hand-off and are not timed there. And
// `wan` may count fewer than `egress` by chance, since they differ in their rates and in where their seconds begin.
Missed WanSight::inferred() const {
  const uint64_t all = std::min(untimed_, left_the_edge_ - std::min(left_the_edge_, entered_the_wan_ + counted_.all));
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
  const uint64_t bypassing = missed().bypassing;
  return bypassing == 0 ? 0 : static_cast<double>(bypassing) / static_cast<double>(left_the_edge_);
}

std::map<Direction, Missed> unseen_by_wan(std::span<const Row> rows) {
  std::map<Direction, WanSight> sights;
  for (const Segment segment : {Segment::egress, Segment::wan}) {
    for (const Row& row : rows) {
      if (row.segment != segment) continue;
      const Direction direction{row.src_site, row.dst_site};
      if (segment == Segment::wan && !sights.contains(direction)) continue;
      WanSight& sight = sights[direction];
      sight.add(segment, row.one_in, row.estimates());
      sight.add_time(segment, row.active_seconds, row.blind_seconds,
                     std::ranges::count(row.unknown_because, row.from, &match::Cause::probe) > 0);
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
