// The console's files, which are built into the binary.
#pragma once

#include <optional>
#include <string_view>

namespace sojourn::console {

struct Asset {
  std::string_view content_type;
  std::string_view body;
};

/// `path` is a request's, such as "/".
[[nodiscard]] std::optional<Asset> find_asset(std::string_view path);

}  // namespace sojourn::console
