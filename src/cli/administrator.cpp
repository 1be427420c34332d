#include "cli/administrator.h"

#include <CLI/CLI.hpp>

#include "cli/named_cluster.h"
#include "io/tls_transport.h"

namespace sojourn::cli {

void Administrator::add_options(CLI::App& command) {
  command.add_option("--dir", dir, "The folder of `sojourn up`");
  command.add_option("--secrets", secrets, "The folder with the administrator's certificate");
  command.add_option("--collector", collectors, "NAME=HOST:PORT of a collector to ask [default: the file's]")
      ->allow_extra_args(false);
  command.add_option("--config", config, "The network file");
}

std::vector<Member> Administrator::members() const {
  std::vector<Member> members = members_in(collectors);
  if (members.empty() && !dir.empty()) members = local_collectors(dir).members;
  if (members.empty() && !config.empty()) members = collectors_in({}, or_throw(config::load_network(config)));
  if (members.empty() || (dir.empty() && secrets.empty())) {
    throw std::runtime_error(
        "say which cluster: --dir DIR, or --secrets with --collector NAME=HOST:PORT or a --config that lists the "
        "collectors");
  }
  return members;
}

std::unique_ptr<Transport> Administrator::open_transport(io::EventLoop& loop) const {
  return or_throw(io::open_tls_transport(loop, secrets.empty() ? dir / "secrets" : secrets, {Role::admin, "admin"}));
}

Result<std::string> Administrator::give(const std::vector<Member>& asked, const cluster::Order& order,
                                        Nanos patience) const {
  io::EventLoop loop(1);
  const auto transport = open_transport(loop);
  Result<std::string> outcome;
  cluster::give_order(
      loop, *transport, asked, order, patience, [](const std::string& stage) { fmt::print(stderr, "{}\n", stage); },
      [&](Result<std::string> ended) {
        outcome = std::move(ended);
        loop.stop();
      });
  loop.run();
  return outcome;
}

}  // namespace sojourn::cli
