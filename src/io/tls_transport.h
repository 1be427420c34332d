#pragma once

#include "io/event_loop.h"
#include "io/secrets.h"

namespace sojourn::io {

/// Mutual TLS over TCP. Refuses credentials that are unreadable, expired or not those of `self`.
[[nodiscard]] Result<std::unique_ptr<Transport>> open_tls_transport(EventLoop& loop,
                                                                    const std::filesystem::path& secrets,
                                                                    const Identity& self);

}  // namespace sojourn::io
