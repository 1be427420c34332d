// Lets the work for a request outlast it. A reader who has waited long enough is told how far the work has come, and
// gets a cursor with which to wait on (docs/api.md#long-queries).
#pragma once

#include <map>

#include "api/http/message.h"
#include "base/loop.h"

namespace sojourn::api {

/// Use only on the loop's thread.
class LongRequests {
 public:
  explicit LongRequests(Loop& loop) : loop_(loop) {}

  /// Passes the request on without its `wait`, unless its cursor names work that is still kept here.
  void handle(Request request, const Reply& reader, const Handler& route);

 private:
  struct Work {
    Request request;  ///< Without `wait`, and with the route's own cursor.
    std::shared_ptr<Reply::Sink> sink;
    std::optional<Reply> reader;
    std::optional<int64_t> wait;  ///< That reader's.
    uint32_t cursors_given = 0;
    double progress = 0;
    std::optional<Response> response;  ///< Once it is finished, until its reader returns.
    Timer timer;
  };

  void attach(uint64_t number, const Reply& reader, std::optional<int64_t> wait);
  void put_off(uint64_t number);
  [[nodiscard]] static Response not_yet(uint64_t number, const Work& work);
  void finish(uint64_t number, Response response);

  Loop& loop_;
  std::map<uint64_t, Work> work_;
};

}  // namespace sojourn::api
