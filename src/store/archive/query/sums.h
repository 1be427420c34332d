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

/// The rows that the query gave beside these sums.
[[nodiscard]] Result<std::vector<results::Row>> rows_of_sums(const results::Query& query, const results::Sums& sums);

}  // namespace sojourn::store
