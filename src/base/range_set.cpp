#include "base/range_set.h"

#include <algorithm>

namespace sojourn {

const RangeSet::Range* RangeSet::first_past(int64_t value) const {
  return std::partition_point(ranges_.data(), ranges_.data() + ranges_.size(),
                              [&](const Range& held) { return held.end <= value; });
}

void RangeSet::add(Range range) {
  if (range.empty()) return;
  const auto first = ranges_.begin() + (first_past(range.begin - 1) - ranges_.data());
  auto last = first;
  while (last != ranges_.end() && last->begin <= range.end) ++last;
  if (first == last) {
    ranges_.insert(first, range);
    return;
  }
  *first = {std::min(range.begin, first->begin), std::max(range.end, (last - 1)->end)};
  ranges_.erase(first + 1, last);
}

bool RangeSet::contains(Range range) const {
  if (range.empty()) return true;
  if (empty() || ranges_.back().end < range.end) return false;
  const Range* held = first_past(range.begin);
  return held->begin <= range.begin && range.end <= held->end;
}

bool RangeSet::overlaps(Range range) const {
  if (range.empty() || empty() || ranges_.back().end <= range.begin) return false;
  return first_past(range.begin)->begin < range.end;
}

int64_t RangeSet::size() const {
  int64_t values = 0;
  for (const Range range : ranges_) values += range.end - range.begin;
  return values;
}

RangeSet& RangeSet::operator|=(const RangeSet& other) {
  if (&other != this) {
    for (const Range range : other) add(range);
  }
  return *this;
}

RangeSet operator&(const RangeSet& a, const RangeSet& b) {
  RangeSet both;
  for (auto left = a.begin(), right = b.begin(); left != a.end() && right != b.end();) {
    const SlotRange common{std::max(left->begin, right->begin), std::min(left->end, right->end)};
    if (!common.empty()) both.ranges_.push_back(common);
    ++(left->end < right->end ? left : right);
  }
  return both;
}

RangeSet operator-(const RangeSet& a, const RangeSet& b) {
  RangeSet rest;
  auto cut = b.begin();
  for (SlotRange range : a) {
    for (; cut != b.end() && cut->begin < range.end; ++cut) {
      if (cut->begin > range.begin) rest.ranges_.push_back({range.begin, cut->begin});
      range.begin = std::max(range.begin, cut->end);
      if (cut->end > range.end) break;
    }
    if (!range.empty()) rest.ranges_.push_back(range);
  }
  return rest;
}

void put(ByteWriter& out, const RangeSet& set) {
  out.varint(set.range_count());
  int64_t previous = 0;
  for (const SlotRange range : set) {
    out.varint(zigzag(range.begin - previous));
    out.varint(zigzag(range.end - range.begin));
    previous = range.end;
  }
}

void get(ByteReader& in, RangeSet& set) {
  set = {};
  int64_t position = 0;
  const auto step = [&] {
    if (__builtin_add_overflow(position, unzigzag(in.varint()), &position) || position < 2 * earliest_slot ||
        position > 2 * latest_slot) {
      in.reject();
      position = 0;
    }
    return position;
  };
  for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
    const int64_t begin = step();
    set.add({begin, step()});
  }
}

}  // namespace sojourn
