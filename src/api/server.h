// The HTTP API and the console (docs/api.md).
#pragma once

#include <filesystem>

#include "cluster/service.h"
#include "io/event_loop.h"

namespace sojourn::api {

struct Settings {
  Endpoint address;
  std::filesystem::path secrets;
  std::string collector;
  std::filesystem::path token_file;  ///< Needed, or a trusted proxy, to listen off loopback. It turns TLS on.
  std::vector<Prefix> trusted_proxies;
  std::filesystem::path certificate;  ///< With `key`, it turns TLS on, and replaces the collector's own certificate.
  std::filesystem::path key;
  MemoryBudget memory;
  const MemoryGauge* gauge = nullptr;
};

/// Serves on threads of its own until it is destroyed, and calls `service` on `loop`. Start it on that loop's thread,
/// and destroy it only after the loop has stopped for good.
class Server {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Server>> start(io::EventLoop& loop, cluster::Service& service,
                                                             const Settings& settings);
  ~Server();

  /// Useful if the address gave port 0.
  [[nodiscard]] uint16_t port() const;

 private:
  struct State;
  explicit Server(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::api
