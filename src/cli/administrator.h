// How the commands that change or copy a cluster find it, and give it orders.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>

#include "cluster/orders/admin.h"
#include "io/event_loop.h"

namespace sojourn::cli {

/// Its methods throw if the options name no cluster.
struct Administrator {
  void add_options(CLI::App& command);
  [[nodiscard]] std::vector<Member> members() const;
  /// Blocks, and prints the order's progress.
  [[nodiscard]] Result<std::string> give(const std::vector<Member>& asked, const cluster::Order& order,
                                         Nanos patience) const;
  [[nodiscard]] std::unique_ptr<Transport> open_transport(io::EventLoop& loop) const;

  std::filesystem::path dir;
  std::filesystem::path secrets;
  std::filesystem::path config;
  std::vector<std::string> collectors;
};

}  // namespace sojourn::cli
