#include "config/dscp.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <map>

namespace sojourn::config {

std::optional<uint8_t> parse_dscp(std::string_view text) {
  // RFC 2474, 2597, 3246, 5865 and 8622.
  static const auto known = [] {
    std::map<std::string, uint8_t> all{{"BE", 0}, {"DF", 0}, {"LE", 1}, {"VA", 44}, {"EF", 46}};
    for (uint8_t dscp = 0; dscp < 64; ++dscp) {
      const int rank = dscp / 8;
      all[fmt::to_string(dscp)] = dscp;
      if (dscp % 8 == 0) {
        all[fmt::format("CS{}", rank)] = dscp;
      } else if (rank >= 1 && rank <= 4 && dscp % 2 == 0) {
        all[fmt::format("AF{}{}", rank, dscp % 8 / 2)] = dscp;
      }
    }
    return all;
  }();
  const auto found = known.find(boost::algorithm::to_upper_copy(std::string(text)));
  return found == known.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace sojourn::config
