#pragma once

#include "base/registry.h"
#include "io/event_loop.h"
#include "io/secrets.h"

namespace sojourn::etcd {

/// Talks to etcd's JSON gateway over mutual TLS, starting with the first member and moving on when one fails.
[[nodiscard]] Result<std::unique_ptr<Registry>> open_registry(io::EventLoop& loop, const std::vector<Endpoint>& members,
                                                              const std::filesystem::path& secrets,
                                                              const std::string& collector);

}  // namespace sojourn::etcd
