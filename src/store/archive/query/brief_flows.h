// Completes a merge of shortcuts with the flows that they only mention, by fetching just those from their minutes.
#pragma once

#include "store/archive/query/plan.h"

namespace sojourn::store {

/// As SheetMerger::merge(), for one direction's `refs`, some of which may be mentions.
[[nodiscard]] Result<> merge_with_brief_flows(Plan& plan, Walk& walk, std::span<const Walk::Ref> refs,
                                              results::SheetMerger& merger, const results::MergeRules& rules,
                                              const results::SheetMerger::Visitor& visit);

}  // namespace sojourn::store
