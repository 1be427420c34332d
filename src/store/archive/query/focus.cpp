#include "store/archive/query/focus.h"

#include <algorithm>

namespace sojourn::store {

using results::Figures;
using results::Label;

bool Focus::is_only_compared(const Label& label) const {
  return query_.focus && query_.with_egress && label.segment == match::Segment::egress &&
         query_.segment == match::Segment::wan;
}

bool Focus::is_of_another_carrier(const Label& label) const {
  return label.segment == query_.segment &&
         (label.carrier == results::no_carrier || labels_.probe(label.carrier) != query_.focus);
}

/// A row that names no carrier takes those of the network file.
bool Focus::may_have_crossed_it(const Label& label) const {
  const auto is_it = [&](results::ProbeNumber carrier) { return labels_.probe(carrier) == query_.focus; };
  return label.carrier == results::no_carrier || std::ranges::any_of(label.other_carriers, is_it);
}

bool Focus::leaves_bare(const Label& label) {
  if (!may_leave_others_ || !is_of_another_carrier(label) || may_have_crossed_it(label)) return is_only_compared(label);
  has_left_others_ = true;
  return true;
}

// A path that delivered nothing takes the carriers that it crossed before or after. And a watch's line takes its time
// from all rows of its carrier, so one row that is needed brings the others.
bool Focus::was_too_narrow(std::span<const Figures* const> sums) {
  const auto is_needed = [&](const Figures* sum) {
    const Label& label = labels_[sum->terms.label];
    return is_of_another_carrier(label) && (sum->delivered == 0 || may_have_crossed_it(label));
  };
  if (!has_left_others_ || std::ranges::none_of(sums, is_needed)) return false;
  keep_other_carriers_whole();
  return true;
}

bool Focus::is_bare(const Figures& sum) const {
  // A reader of episodes must learn of time that has no trace.
  if (query_.episodes) return query_.focus && !sum.timeline.has_unrecorded();
  const Label& label = labels_[sum.terms.label];
  return is_only_compared(label) || (has_left_others_ && is_of_another_carrier(label));
}

void fill_counts(results::Row& row, const Figures& sum) {
  row.one_in = sum.terms.one_in;
  row.delivered = sum.delivered;
  row.lost = sum.lost;
  row.unknown = sum.unknown;
  row.pending = sum.pending;
  row.extras = sum.extras;
  row.estimated = sum.estimates();
  row.active_seconds = sum.active_seconds;
  row.blind_seconds = sum.blind_seconds;
}

}  // namespace sojourn::store
