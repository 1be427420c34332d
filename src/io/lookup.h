// Host names to addresses. Asio's own resolver has one thread for a whole loop and cannot give up on a lookup, so one
// name that hangs would keep every other peer out of reach.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/time.h"
#include "base/transport.h"

namespace sojourn::io {

using Addresses = std::vector<boost::asio::ip::tcp::endpoint>;

/// Gives the last answer again while the name server fails or is slow. With none, fails within `patience`.
[[nodiscard]] boost::asio::awaitable<Result<Addresses>> look_up(Endpoint endpoint, Nanos patience);
/// Later lookups give this address last. A dial's time may run out at a name's first address, and the next dial must
/// then begin with another.
void note_failed_dial(const boost::asio::ip::tcp::endpoint& address);

}  // namespace sojourn::io
