#include "api/server.h"

#include <thread>

#include "api/http/access.h"
#include "api/http/listener.h"
#include "api/routes.h"
#include "cluster/schedule/scheduler.h"
#include "io/secrets.h"

namespace sojourn::api {
namespace {

constexpr unsigned rendering_threads = 2;

Result<Access> access_for(const Settings& settings) {
  Access access{.trusted_proxies = settings.trusted_proxies};
  if (!settings.token_file.empty()) {
    const auto token = read_token(settings.token_file);
    SOJOURN_TRY(token);
    access.token = *token;
  }
  if (!access.needs_sign_in() && !is_loopback(settings.address.host)) {
    return fail("the API would be open to anyone at {}; give --api-token-file or --api-trusted-proxy, or use 127.0.0.1",
                format_endpoint(settings.address));
  }
  return access;
}

std::optional<TlsFiles> tls_for(const Settings& settings) {
  if (!settings.certificate.empty()) return TlsFiles{settings.certificate, settings.key};
  if (settings.token_file.empty()) return std::nullopt;
  const io::Credentials own = io::credentials_of(settings.secrets, {Role::collector, settings.collector});
  return TlsFiles{own.certificate, own.key};
}

}  // namespace

struct Server::State {
  io::EventLoop loop{rendering_threads};
  std::optional<Routes> routes;
  std::unique_ptr<Listener> listener;
  uint16_t port = 0;
  std::thread thread;
};

Result<std::unique_ptr<Server>> Server::start(io::EventLoop& loop, cluster::Service& service,
                                              const Settings& settings) {
  const auto access = access_for(settings);
  SOJOURN_TRY(access);
  auto state = std::make_unique<State>();
  const auto serve = [&routes = state->routes, access = *access](const Request& request, const Reply& reply) {
    if (auto refusal = access.refuse(request)) return reply(std::move(*refusal));
    routes->handle(request, reply);
  };
  auto listener = Listener::open(
      state->loop, settings.address, tls_for(settings),
      {.unsent_bytes = settings.memory.unsent_answers(), .most_unsent_bytes = settings.memory.most_unsent_answers()},
      serve);
  SOJOURN_TRY(listener);
  state->listener = std::move(*listener);
  state->port = state->listener->port();
  const auto has_room = [listener = state->listener.get(), gauge = settings.gauge,
                         ceiling = cluster::memory_ceiling(cluster::Work::stream, settings.memory)] {
    // Readers must not wait for memory that live work is going to keep.
    return listener->has_room() &&
           (gauge == nullptr || gauge->saving != Saving::joins || gauge->resident_bytes() <= ceiling);
  };
  state->routes.emplace(state->loop, loop, service, has_room);
  state->thread = std::thread([&own = state->loop] { own.run(); });
  return std::unique_ptr<Server>(new Server(std::move(state)));
}

Server::Server(std::unique_ptr<State> state) : state_(std::move(state)) {}

Server::~Server() {
  // Posted, so that it cannot come before run() has begun.
  state_->loop.post([&own = state_->loop] { own.stop(); });
  state_->thread.join();
}

uint16_t Server::port() const { return state_->port; }

}  // namespace sojourn::api
