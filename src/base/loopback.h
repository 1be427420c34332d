#pragma once

#include <string_view>

namespace sojourn {

/// `host` is a name or an address, with no port or brackets.
[[nodiscard]] bool is_loopback(std::string_view host);

}  // namespace sojourn
