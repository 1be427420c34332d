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
  std::filesystem::path token_file;  ///< Needed, or a trusted proxy, to listen off loopback.
  std::vector<Prefix> trusted_proxies;
};

/// Serves on threads of its own until it is destroyed, and calls `service` on `loop`.
class Server {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Server>> start(io::EventLoop& loop, cluster::Service& service,
                                                             const Settings& settings);
  ~Server();

 private:
  struct State;
  explicit Server(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::api
