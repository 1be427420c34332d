#pragma once

#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/tcp_stream.hpp>

#include "io/lookup.h"

namespace sojourn::etcd {

/// Looks the member up and connects, each within `patience`, or throws. The dial after a failed one begins at the
/// name's next address. The stream's time limit stays set.
inline boost::asio::awaitable<void> dial(boost::beast::tcp_stream& stream, Endpoint member, Nanos patience) {
  const io::Addresses addresses = or_throw(co_await io::look_up(std::move(member), patience));
  stream.expires_after(patience);
  try {
    co_await stream.async_connect(addresses, boost::asio::use_awaitable);
  } catch (const boost::system::system_error&) {
    io::note_failed_dial(addresses.front());
    throw;
  }
}

}  // namespace sojourn::etcd
