// How much of the asked period and of its traffic a figure rests on (docs/api.md#coverage).
//
// Counts cannot tell: a probe that is dead or blind counts nothing, so what is left reads as 0% loss. The collector
// therefore says so beside each sum, and readers only show what it says. This is no part of a row, since it depends on
// the question, and a final row never changes.
#pragma once

#include <boost/json/fwd.hpp>
#include <optional>
#include <string>
#include <vector>

namespace sojourn::results {

/// The share of loss that stands out from the background. A gap matters if it could hide this much.
inline constexpr double notable_loss = 0.003;

/// Each is worse than the one before: a reader who waits may see the others' gaps too.
enum class Fullness : uint8_t { whole, not_known, not_yet };
[[nodiscard]] const char* name_of(Fullness fullness);

struct Coverage {
  Fullness fullness = Fullness::whole;
  double time = 1;     ///< The share of the period in which the packets that entered were counted.
  double traffic = 1;  ///< The share of those packets whose fate is decided.
  /// A notable part of the period is missing. Any number of packets may have been lost in it, so no range holds.
  bool is_uncounted = false;
  std::vector<std::string> reasons;  ///< The first few. Empty only if it is whole.

  void add_reason(Fullness how_far, std::string reason);
  /// For a figure that rests on both.
  void take_worst(const Coverage& other);
  [[nodiscard]] std::string why() const;
  bool operator==(const Coverage&) const = default;
};

[[nodiscard]] boost::json::object coverage_json(const Coverage& coverage);
/// Throws if it is not what coverage_json() makes.
[[nodiscard]] Coverage coverage_from_json(const boost::json::value& json);

/// Rounds down to four digits, so that no part reads as the whole.
[[nodiscard]] double rounded_share(double share);

}  // namespace sojourn::results
