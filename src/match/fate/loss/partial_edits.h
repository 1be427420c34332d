// A gateway may edit some packets of a flow and pass the rest. A match is then no alibi, and where the ends sample
// independently, each flow has too few strangers to show it. So flows are weighed together (journal/rows-12.md).
#pragma once

#include "match/fate/loss/suspects.h"

namespace sojourn::match {

/// Strangers, and the missing packets that they may stand for. Both are indices, in order.
struct PartialEdit {
  std::vector<size_t> strangers;
  std::vector<size_t> suspects;
};

/// Each is the narrowest set of flows that has strangers and missing packets in like numbers, and too few matches to
/// show that its strangers keep to flows of their own. The suspects' outages must have been marked.
[[nodiscard]] std::vector<PartialEdit> find_partial_edits(const Ledger& ledger, std::span<const Loose* const> strangers,
                                                          std::span<const Suspect> suspects);

/// Leaves out those that are shown to be edited packets, and so no sign that the first stage misses any: they come just
/// when missing packets of their flows are due, or keep to the flows that lose packets. They are in order.
[[nodiscard]] std::vector<const Loose*> without_edited(const Ledger& ledger, std::vector<const Loose*> strangers);

}  // namespace sojourn::match
