#include "match/fate/twins/bystanders.h"

namespace sojourn::match {

const Bystanders::Way& Bystanders::way_between(NodeSet nodes) {
  if (const auto known = std::ranges::find(ways_, nodes, &Way::nodes); known != ways_.end()) return *known;
  Way& way = ways_.emplace_back(nodes, &leg_->neighbours().custom_between(nodes));
  if (way.custom->empty()) return way;
  Spread delays{way.custom->hull()};
  if (const Custom& any = leg_->neighbours().custom_between(Neighbours::all_nodes); !any.empty())
    delays.include({any.hull()});
  for (const Blindness& span : leg_->blind().all())
    way.shaded.include({{span.begin + delays.range.least, span.end + delays.range.most + copy_spacing}, 1});
  return way;
}

bool Bystanders::include(const Group& group, const Sighting& sent, const Sighting& arrival) {
  if (leg_ == nullptr) leg_ = &survey_.segment();
  const Way& way = way_between(only(sent.node) | leg_->neighbours().way_of(group) | only(arrival.node));
  const Time left = sent.at();
  const Time came = arrival.at();
  const auto holds = [](DelayRange range, Time time) { return range.least <= time && time <= range.most; };
  if (std::ranges::none_of(way.custom->ranges(), [&](DelayRange usual) { return holds(usual, came - left); }))
    return false;
  if (arrival.copies > sent.copies && arrival.copies > survey_.habits(window_.to).copies[arrival.node]) return false;
  if (survey_.may_lack_its_first_frame(sent)) return false;
  if (!holds(way.shaded.range, came)) return true;
  // A copy that another hand-off missed may be what arrived first.
  const auto hides_a_copy = [](const Blindness& span) { return !is_absence(span.reason); };
  if (window_.segment == Segment::ingress && leg_->blind().find(left - copy_spacing, left, hides_a_copy) != nullptr)
    return false;
  Passage passage{.at = came, .sighting = &arrival};
  std::ignore = leg_->contest(group, sent, passage);
  return !passage.contested;
}

}  // namespace sojourn::match
