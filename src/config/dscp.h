// Traffic classes as operators write them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace sojourn::config {

/// A number from 0 to 63, or a name such as "EF", "AF41" or "CS6", in any case.
[[nodiscard]] std::optional<uint8_t> parse_dscp(std::string_view text);

}  // namespace sojourn::config
