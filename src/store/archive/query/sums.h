// The sums behind a report's rows, as evidence (docs/formats/evidence.md).
//
// Packs are cut by height and joined as time passes, so their bytes differ between replicas and over the months. A sum
// is the same bytes whether it is drawn from seconds, minutes, hours or days, so its hash lasts.
#pragma once

#include "store/archive/query/row_maker.h"

namespace sojourn::store {

/// Adds the subject's sums, which end wherever one of the query's exclusions begins or ends.
[[nodiscard]] Result<> add_sums(const RowMaker::Subject& subject, std::span<const results::LazySheet> sheets,
                                results::Sums& sums);

/// For a long period of a pool that roll-ups lack, whose flows' listings would not fit in memory together: the same
/// sources, but with those minutes summed hour by hour.
[[nodiscard]] Result<std::vector<Source>> with_minutes_pooled(Plan& plan, const std::vector<Source>& sources);

/// The rows that the query gave beside these sums.
[[nodiscard]] Result<std::vector<results::Row>> rows_of_sums(const results::Query& query, const results::Sums& sums);

}  // namespace sojourn::store
