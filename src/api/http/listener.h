// HTTP/1.1 on Boost.Beast, with a limit on everything that a reader can hold.
//
// At a limit the listener closes the connection that has been stuck the longest, and never refuses the new one, so
// readers who stall cannot lock out those who do not. A reader who takes an answer slowly is not stuck.
#pragma once

#include <filesystem>
#include <optional>

#include "api/http/message.h"
#include "base/transport.h"
#include "io/event_loop.h"

namespace sojourn::api {

struct ListenerLimits {
  size_t connections = 512;
  size_t request_bytes = 16 << 10;
  /// Of all answers together. Above this, readers who have stalled are dropped, and large answers should wait.
  size_t unsent_bytes = 48 << 20;
  Nanos stall = 3s;
  size_t most_unsent_bytes = 192 << 20;  ///< Above this, readers are dropped before they have stalled.
  Nanos first_request = 10s;
  Nanos next_request = 75s;
  Nanos answer = 60s;  ///< To work it out, and as long again to send it.
};

/// PEM files. They are read again when the certificate changes.
struct TlsFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

/// Calls `handler` on `loop`, which must be stopped before the listener is destroyed and must outlive it.
class Listener {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Listener>> open(io::EventLoop& loop, const Endpoint& address,
                                                              std::optional<TlsFiles> tls, ListenerLimits limits,
                                                              Handler handler);
  ~Listener();

  /// Useful if the address gave port 0.
  [[nodiscard]] uint16_t port() const;
  /// For another large answer.
  [[nodiscard]] bool has_room() const;

  class State;

 private:
  explicit Listener(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::api
