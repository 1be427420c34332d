// Requests and answers, free of sockets.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/flow.h"

namespace sojourn::api {

/// A GET or HEAD request.
struct Request {
  std::string path;
  std::vector<std::pair<std::string, std::string>> parameters;  ///< Unescaped, and in the order given.
  Address peer{};
  std::string host;
  std::string authorization;
  std::string proxy_user;
};

struct Response {
  unsigned status = 200;
  std::string_view content_type;  ///< A literal.
  std::shared_ptr<const std::string> body;
  std::vector<std::pair<std::string, std::string>> headers;  ///< These replace the usual ones of the same name.
};

/// On a report, a list of incidents or evidence that another collector may be able to give more of.
inline constexpr const char* out_of_reach_header = "Sojourn-Out-Of-Reach";

inline constexpr std::string_view json_type = "application/json";

[[nodiscard]] Response make_response(std::string_view content_type, std::string body);
/// {"error": message}. The message may quote a request, and need not be valid UTF-8.
[[nodiscard]] Response error_response(unsigned status, std::string_view message);

/// The way back to one reader. A copy may be kept or dropped anywhere, and is called once, on the listener's loop.
class Reply {
 public:
  using Sink = std::function<void(Response)>;

  /// `has_left` is called only while `sink` lives.
  explicit Reply(const std::shared_ptr<Sink>& sink, std::function<bool()> has_left = {}, const Address& peer = {},
                 std::function<void(double)> advance = {})
      : sink_(sink), has_left_(std::move(has_left)), peer_(peer), advance_(std::move(advance)) {}

  void operator()(Response response) const {
    if (const auto sink = sink_.lock()) (*sink)(std::move(response));
  }
  /// Nobody waits any longer, so the work may be skipped.
  [[nodiscard]] bool abandoned() const { return sink_.expired() || (has_left_ && has_left_()); }
  /// Notes the share of the work that is done, from 0 to 1.
  void advance(double share) const {
    if (advance_) advance_(share);
  }
  /// The same reader, whose progress goes to `advance`.
  [[nodiscard]] Reply advancing(std::function<void(double)> advance) const {
    Reply copy = *this;
    copy.advance_ = std::move(advance);
    return copy;
  }
  [[nodiscard]] const Address& peer() const { return peer_; }

 private:
  std::weak_ptr<Sink> sink_;
  std::function<bool()> has_left_;
  Address peer_;
  std::function<void(double)> advance_;
};

using Handler = std::function<void(const Request&, Reply)>;

}  // namespace sojourn::api
