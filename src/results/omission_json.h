// An answer's `unavailable` and `omissions` (docs/api.md).
#pragma once

#include <boost/json/object.hpp>

#include "results/omission.h"

namespace sojourn::results {

/// Sets `lanes` and `times`.
void write_lanes_and_times(boost::json::object& entry, const Omission& omission);
/// Sets both fields.
void write_omissions(boost::json::object& answer, std::span<const Omission> all);
/// The same, as the text of two members of an object.
[[nodiscard]] std::string omission_members(std::span<const Omission> all);
/// Releases up to 0.6.0 gave only the text, in answers and in files of evidence. This tells the kinds that commands
/// heed.
[[nodiscard]] Omission omission_of_old_text(std::string text);
/// Throws if `answer` has another shape.
[[nodiscard]] Omissions read_omissions(const boost::json::object& answer);

}  // namespace sojourn::results
