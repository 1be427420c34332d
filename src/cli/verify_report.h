// What `sojourn verify` does with a report (docs/results.md).
#pragma once

#include "cli/reading.h"

namespace sojourn::cli {

/// Checks the report's lines against `saved` evidence, or else against the cluster's, and prints the outcome. Returns
/// the evidence. Throws if a line differs.
[[nodiscard]] SharedBytes verify_report(const std::string& name, std::string_view text, const ApiOptions& api,
                                        const std::optional<SharedBytes>& saved);

/// Says what the evidence lacks, and throws. What could not be reached is unchecked, and need not be wrong.
[[noreturn]] void refuse_claims(std::string_view which, std::string_view source, const results::Omissions& unavailable);

}  // namespace sojourn::cli
