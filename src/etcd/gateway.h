// JSON requests to whichever etcd member answers, over kept-alive mutual TLS. Use only on the loop's thread.
#pragma once

#include <boost/json/object.hpp>

#include "io/event_loop.h"
#include "io/expiry.h"

namespace sojourn::etcd {

/// Several times what a write takes between the farthest zones.
inline constexpr Nanos slow_reply = 400ms;

class Gateway {
 public:
  using Reply = Result<boost::json::object>;

  [[nodiscard]] static Result<std::unique_ptr<Gateway>> open(io::EventLoop& loop, const std::vector<Endpoint>& members,
                                                             const io::Credentials& credentials);
  ~Gateway();

  /// It leaves a member that keeps answering slowly.
  /// Tries the members in turn until one takes the request, and never sends it twice: after an error it may have been
  /// carried out. `needs_leader` makes a member that is cut off refuse at once.
  void post(const std::string& path, const boost::json::object& body, bool needs_leader,
            std::function<void(Reply)> done);
  /// The same for one of etcd's pages of JSON. One that is a list comes as the field `list`.
  void get(const std::string& path, std::function<void(Reply)> done);
  /// The certificate that each member shows to a new connection, valid or not. One that is out of reach is left out.
  void ask_certificates(std::function<void(io::Certificates)> done);
  /// The index of the member that is tried first.
  [[nodiscard]] size_t current() const;
  /// The next one is tried first from now on, if this one was.
  void move_on_from(size_t member);

 private:
  struct State;
  explicit Gateway(std::shared_ptr<State> state);
  std::shared_ptr<State> state_;
};

/// A transaction that etcd orders in its log as it would a write. Debian 12's etcd can answer a plain linearizable read
/// with old data after its leader was paused (etcd issue 20418).
[[nodiscard]] boost::json::object through_the_log(boost::json::array operations);

/// The gateway leaves out every field that has its default value, so absence is no error.
[[nodiscard]] std::string_view text_field(const boost::json::value& object, std::string_view name);
[[nodiscard]] const boost::json::value& object_field(const boost::json::value& object, std::string_view name);
[[nodiscard]] bool flag_field(const boost::json::value& object, std::string_view name);
[[nodiscard]] std::span<const boost::json::value> list_field(const boost::json::value& object, std::string_view name);

}  // namespace sojourn::etcd
