#include "results/row_sum.h"

#include <algorithm>

namespace sojourn::results {

void RowSum::add(const Row& row) {
  delivered += row.delivered;
  lost += row.lost;
  unknown += row.unknown;
  pending += row.pending;
  packets += row.estimates();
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
  return coarsest == 1 ? loss_of_samples(packets) : loss_of_all(packets, coarsest);
}

// Two signs must agree, since each has innocent causes. Identical packets pass a hand-off and are not timed there. And
// `wan` may count fewer than `egress` by chance, since they differ in their rates and in where their seconds begin.
std::map<Direction, uint64_t> unseen_by_wan(std::span<const Row> rows) {
  struct Signs {
    uint64_t untimed = 0;
    uint64_t left_the_edge = 0;
    uint64_t entered_the_wan = 0;
  };
  std::map<Direction, Signs> signs;
  for (const Row& row : rows) {
    if (row.segment != Segment::egress) continue;
    Signs& sum = signs[{row.src_site, row.dst_site}];
    const Estimates packets = row.estimates();
    const uint64_t timed = row.delay ? row.delay->count + row.delay->unbounded : 0;
    sum.untimed += (row.delivered + row.unknown - std::min(timed, row.delivered)) * row.one_in;
    sum.left_the_edge += packets.delivered + packets.unknown;
  }
  std::erase_if(signs, [](const auto& path) { return path.second.untimed == 0; });
  for (const Row& row : signs.empty() ? std::span<const Row>() : rows) {
    if (row.segment != Segment::wan) continue;
    if (const auto found = signs.find({row.src_site, row.dst_site}); found != signs.end())
      found->second.entered_the_wan += row.estimates().sent();
  }
  std::map<Direction, uint64_t> unseen;
  for (const auto& [direction, sum] : signs) {
    if (sum.left_the_edge > sum.entered_the_wan)
      unseen[direction] = std::min(sum.untimed, sum.left_the_edge - sum.entered_the_wan);
  }
  return unseen;
}

}  // namespace sojourn::results
