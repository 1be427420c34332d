#include "packet/tunnel_warning.h"

#include <fmt/ranges.h>

#include "packet/unanswered.h"

namespace sojourn::packet {

void TunnelWarning::note(const Address& one_end, const Address& other_end, Nanos stamp) {
  constexpr size_t most_named = 3;
  constexpr Nanos period = 1min;
  const bool is_first = named_.empty();
  const std::pair<Address, Address> ends = std::minmax(one_end, other_end);
  if (const auto known = std::ranges::find(named_, ends, &Named::ends); known != named_.end()) {
    known->seen_at = stamp;
  } else {
    std::erase_if(named_, [&](const Named& one) { return stamp > one.seen_at && is_due(stamp, one.seen_at, period); });
    if (named_.size() < most_named) {
      named_.push_back({ends, stamp});
      has_news_ = true;
    }
  }
  if (!is_first && !is_due(stamp, warned_at_, has_news_ ? Nanos(1s) : period)) return;
  warned_at_ = stamp;
  is_owed_ = true;
}

void TunnelWarning::report(const config::Site& site, std::vector<std::string>& warnings) {
  if (!std::exchange(is_owed_, false)) return;
  has_news_ = false;
  std::vector<std::string> pairs;
  pairs.reserve(named_.size());
  for (const Named& one : named_)
    pairs.push_back(fmt::format("{} and {}", format_address(one.ends.first), format_address(one.ends.second)));
  warnings.push_back(fmt::format(
      "{}, as between {}; it is in no row, and missing packets that it could have carried are unknown "
      "(unlisted_tunnel); if it joins two sites, add a [[tunnel]] with their names as sites and its addresses as "
      "outer; if no such tunnel does, add outside_tunnels = \"unrelated\" to the [[site]] \"{}\"",
      tunnel_warning, fmt::join(pairs, ", or "), site.name));
}

}  // namespace sojourn::packet
