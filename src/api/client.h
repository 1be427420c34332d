// A blocking client of the HTTP API, for commands and benchmarks.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "results/coverage.h"
#include "results/omission.h"
#include "results/row.h"

namespace sojourn::api {

/// A path and its escaped parameters.
class Target {
 public:
  explicit Target(std::string path) : text_(std::move(path)) {}

  Target& add(std::string_view name, std::string_view value);
  Target& add(std::string_view name, int64_t value) { return add(name, std::to_string(value)); }
  /// Like add(), in place of any value that it had.
  Target& set(std::string_view name, std::string_view value);
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  std::string text_;
};

struct Page {
  std::vector<results::Row> rows;
  std::optional<std::string> next;
  results::Omissions unavailable;
  std::vector<std::pair<std::string, std::string>> unseen;  ///< The paths on which `wan` does not see all packets.
  std::optional<double> progress;
  std::vector<results::Coverage> coverage;  ///< Of each row, if they are sums.
};

struct ClientSettings {
  std::string url;                  ///< "http://host:port" or "https://host:port".
  std::string token;                ///< Sent if it is not empty.
  std::filesystem::path authority;  ///< Signs the server's certificate. Empty: the system's authorities.
  Nanos timeout = 40s;              ///< For a whole request, so it must exceed a stream's `wait`.
};

/// Keeps one connection, which it opens when needed and again after any failure. Use on one thread at a time.
class Client {
 public:
  [[nodiscard]] static Result<Client> open(ClientSettings settings);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  struct Reply {
    unsigned status = 0;
    std::string body;
    bool is_partial = false;  ///< It has out_of_reach_header.
  };
  /// Fails only if no answer came.
  [[nodiscard]] Result<Reply> request(const std::string& target);
  /// The server's words for a reply whose status is not 200.
  [[nodiscard]] Error refusal(const Reply& reply) const;
  /// The body. Any status but 200 is a failure, with the server's words.
  [[nodiscard]] Result<std::string> get(const std::string& target);
  /// For the routes that answer with rows.
  [[nodiscard]] Result<Page> get_page(const std::string& target);

 private:
  struct State;
  explicit Client(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

/// The body of an answer with rows.
[[nodiscard]] Result<Page> parse_page(std::string_view body);

}  // namespace sojourn::api
