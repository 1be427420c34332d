#include "results/coverage.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>

namespace sojourn::results {

const char* name_of(Fullness fullness) {
  return std::array{"whole", "not_known", "not_yet"}.at(static_cast<size_t>(fullness));
}

void Coverage::add_reason(Fullness how_far, std::string reason) {
  constexpr size_t most_reasons = 3;
  fullness = std::max(fullness, how_far);
  if (reasons.size() < most_reasons && std::ranges::count(reasons, reason) == 0) reasons.push_back(std::move(reason));
}

void Coverage::take_worst(const Coverage& other) {
  time = std::min(time, other.time);
  traffic = std::min(traffic, other.traffic);
  is_uncounted |= other.is_uncounted;
  for (const std::string& reason : other.reasons) add_reason(other.fullness, reason);
}

std::string Coverage::why() const { return fmt::to_string(fmt::join(reasons, "; ")); }

double rounded_share(double share) { return std::floor(share * 1e4 + 1e-9) / 1e4; }

boost::json::object coverage_json(const Coverage& coverage) {
  boost::json::object fields{{"state", name_of(coverage.fullness)},
                             {"time", rounded_share(coverage.time)},
                             {"traffic", rounded_share(coverage.traffic)}};
  if (coverage.is_uncounted) fields["uncounted"] = true;
  if (!coverage.reasons.empty()) fields["why"] = coverage.why();
  return fields;
}

Coverage coverage_from_json(const boost::json::value& json) {
  const boost::json::object& fields = json.as_object();
  Coverage coverage{.time = fields.at("time").to_number<double>(),
                    .traffic = fields.at("traffic").to_number<double>(),
                    .is_uncounted = fields.contains("uncounted")};
  if (const boost::json::value* why = fields.if_contains("why")) {
    coverage.add_reason(fields.at("state") == name_of(Fullness::not_yet) ? Fullness::not_yet : Fullness::not_known,
                        std::string(why->as_string()));
  }
  return coverage;
}

}  // namespace sojourn::results
