// Reads a cluster through whichever of its collectors answers.
#pragma once

#include "api/client.h"

namespace sojourn::demo {

/// One for each collector.
using Apis = std::vector<api::ClientSettings>;

/// Stays with one collector, and moves to the next whenever a request fails or part of an answer is unavailable.
/// One thread at a time may use it.
class ClusterClient {
 public:
  /// Starts at the collector `first`, counted round `apis`.
  ClusterClient(Apis apis, size_t first, Nanos timeout);

  [[nodiscard]] Result<std::string> get(const api::Target& target);
  [[nodiscard]] Result<api::Page> get_page(const api::Target& target);
  /// The rows of every page, from the first collector that has nothing unavailable. Each is asked at most once.
  [[nodiscard]] Result<std::vector<results::Row>> get_rows(const api::Target& target);

  [[nodiscard]] const std::string& url() const { return apis_[current_].url; }

 private:
  [[nodiscard]] Result<std::vector<results::Row>> read_pages(const api::Target& target);
  void move_on();

  Apis apis_;
  size_t current_;
  std::optional<api::Client> client_;
};

}  // namespace sojourn::demo
