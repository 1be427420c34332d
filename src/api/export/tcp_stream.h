// A TCP connection to write to. A write succeeds even if the peer has gone, so the writer must ask what became of it.
#pragma once

#include <cstdio>

#include "base/time.h"
#include "base/transport.h"

namespace sojourn::api {

/// The caller closes it.
[[nodiscard]] Result<FILE*> open_tcp_stream(const Endpoint& endpoint);
/// Waits until the peer's machine has all that was flushed. Fails if the connection is reset, now or earlier.
[[nodiscard]] Result<> await_acknowledgement(FILE* stream);
/// An idle connection is probed each second, so this stays short while the peer's machine runs.
[[nodiscard]] Nanos time_since_acknowledgement(FILE* stream);
/// The peer has closed its end in good order, which it can do only with nothing unread.
[[nodiscard]] bool is_closed_by_peer(FILE* stream);

}  // namespace sojourn::api
