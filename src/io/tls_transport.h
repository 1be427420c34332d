#pragma once

#include "io/certificate.h"
#include "io/event_loop.h"
#include "io/secrets.h"
#include "io/segment_size.h"

namespace sojourn::io {

/// Where a transport does its work. Null stands for its own loop.
struct SideLoops {
  EventLoop* handshakes =
      nullptr;  ///< Of what it accepts. Each takes a millisecond or two, and a whole fleet may dial at once.
  EventLoop* probes = nullptr;      ///< Theirs are handed over on this loop, and belong to it.
  EventLoop* collectors = nullptr;  ///< Does the reading, writing and TLS of theirs, unseen by their user.
};

/// Mutual TLS over TCP. Refuses credentials that are unreadable, expired or not those of `self`. With `own_dates`
/// ignored, it opens with expired ones, and peers refuse it until they are renewed.
[[nodiscard]] Result<std::unique_ptr<Transport>> open_tls_transport(
    EventLoop& loop, const std::filesystem::path& secrets, const Identity& self, SideLoops sides = {},
    Dates own_dates = Dates::checked, std::shared_ptr<SegmentSize> segment_size = std::make_shared<SegmentSize>());

}  // namespace sojourn::io
