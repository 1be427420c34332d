#include "results/row_sum.h"

#include <algorithm>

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

void RowSum::add_unseen(uint64_t more) {
  unseen += more;
  packets += {.unknown = more, .squares = more * coarsest};
}

double RowSum::unseen_share() const {
  return unseen == 0 ? 0 : static_cast<double>(unseen) / static_cast<double>(packets.sent());
}

std::optional<Bounds> RowSum::loss_range() const {
  if (packets.sent() == 0) return std::nullopt;
  return coarsest == 1 ? loss_of_samples(packets) : loss_of_all(packets, coarsest, overweight);
}

// Two signs must agree, since each has innocent causes. Identical packets pass a hand-off and are not timed there. And
// `wan` may count fewer than `egress` by chance, since they differ in their rates and in where their seconds begin.
uint64_t WanSight::unseen() const {
  return std::min(untimed_, left_the_edge_ - std::min(left_the_edge_, entered_the_wan_));
}

double WanSight::unseen_share() const {
  return unseen() == 0 ? 0 : static_cast<double>(unseen()) / static_cast<double>(unseen() + entered_the_wan_);
}

std::map<Direction, uint64_t> unseen_by_wan(std::span<const Row> rows) {
  std::map<Direction, WanSight> sights;
  for (const Segment segment : {Segment::egress, Segment::wan}) {
    for (const Row& row : rows) {
      if (row.segment != segment) continue;
      const Direction direction{row.src_site, row.dst_site};
      if (segment == Segment::wan && !sights.contains(direction)) continue;
      const uint64_t timed = row.delay ? row.delay->count + row.delay->unbounded : 0;
      sights[direction].add(segment, row, timed, row.one_in, row.estimates());
    }
    if (sights.empty()) break;
  }
  std::map<Direction, uint64_t> unseen;
  for (const auto& [direction, sight] : sights) {
    if (sight.unseen() > 0) unseen[direction] = sight.unseen();
  }
  return unseen;
}

}  // namespace sojourn::results
