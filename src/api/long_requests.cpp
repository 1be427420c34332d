#include "api/long_requests.h"

#include <boost/json.hpp>
#include <charconv>

#include "api/client.h"
#include "api/parameters.h"

namespace sojourn::api {
namespace {

constexpr int64_t longest_wait_seconds = 50;
constexpr int64_t usual_wait_seconds = 45;
constexpr Nanos kept_for = 30s;
/// Beyond either, work is dropped when its reader is put off or it is finished, and begins again if the reader returns.
constexpr size_t most_without_a_reader = 256;
constexpr size_t most_kept_bytes = size_t{48} << 20;

/// A cursor for waiting on is "wNUMBER.COUNT.CURSOR". The count makes each differ, since clients take a repeated
/// redirection for a loop. With the route's own cursor, a collector that does not know the number can begin again.
std::optional<uint64_t> take_number(std::string& cursor) {
  const size_t last_dot = cursor.rfind('.');
  uint64_t number = 0;
  if (!cursor.starts_with('w') || last_dot == std::string::npos ||
      std::from_chars(&cursor[1], &cursor[last_dot], number, 16).ec != std::errc())
    return std::nullopt;
  cursor.erase(0, last_dot + 1);
  return number;
}

std::string value_of(const Request& request, std::string_view name) {
  return Parameters(request).text(name).value_or("");
}

/// Its reader must follow `next` in any case.
bool is_paged(const Request& request) {
  const std::string order = value_of(request, "order");
  return (request.path.ends_with("/paths") || request.path.ends_with("/flows")) && (order.empty() || order == "time");
}

Result<std::optional<int64_t>> take_wait(Request& request) {
  const auto is_wait = [](const auto& parameter) { return parameter.first == "wait"; };
  Request only_wait;
  std::ranges::copy_if(request.parameters, std::back_inserter(only_wait.parameters), is_wait);
  std::erase_if(request.parameters, is_wait);
  Parameters parameters(only_wait);
  const auto wait = parameters.integer("wait", 1, longest_wait_seconds);
  return parameters.check().map([&] { return wait; });
}

}  // namespace

void LongRequests::handle(Request request, const Reply& reader, const Handler& route) {
  const auto wait = take_wait(request);
  if (!wait) return reader(error_response(400, wait.error().message));
  std::optional<uint64_t> known;
  const auto cursor = std::ranges::find(request.parameters, "cursor", &std::pair<std::string, std::string>::first);
  if (cursor != request.parameters.end()) known = take_number(cursor->second);
  if (cursor != request.parameters.end() && cursor->second.empty()) request.parameters.erase(cursor);
  if (const auto found = known ? work_.find(*known) : work_.end();
      found != work_.end() && found->second.request.path == request.path &&
      std::ranges::is_permutation(found->second.request.parameters, request.parameters)) {
    if (found->second.response) return reader(std::move(*work_.extract(found).mapped().response));
    if (found->second.reader) (*found->second.reader)(not_yet(*known, found->second));
    return attach(*known, reader, *wait);
  }

  const uint64_t number = loop_.random();
  const auto sink = std::make_shared<Reply::Sink>(std::bind_front(&LongRequests::finish, this, number));
  work_[number] = {request, sink};
  attach(number, reader, *wait);
  // One who has had a cursor may have lost the connection, and return with it.
  const auto has_left = [this, number] {
    const auto work = work_.find(number);
    return work == work_.end() || (work->second.cursors_given == 0 && work->second.reader->abandoned());
  };
  const auto advance = [this, number](double share) {
    if (const auto work = work_.find(number); work != work_.end())
      work->second.progress = std::max(work->second.progress, share);
  };
  route(request, Reply(sink, has_left, reader.peer(), advance));
}

void LongRequests::attach(uint64_t number, const Reply& reader, std::optional<int64_t> wait) {
  Work& work = work_.at(number);
  work.reader = reader;
  work.wait = wait;
  work.timer = loop_.after(wait.value_or(usual_wait_seconds) * 1s, [this, number] { put_off(number); });
}

void LongRequests::put_off(uint64_t number) {
  Work& work = work_.at(number);
  const Reply reader = *std::exchange(work.reader, std::nullopt);
  const bool may_return = work.cursors_given++ > 0 || !reader.abandoned();
  Response response = not_yet(number, work);
  work.timer = loop_.after(kept_for, [this, number] { work_.erase(number); });
  const size_t without_a_reader = std::ranges::count_if(work_, [](const auto& one) { return !one.second.reader; });
  if (!may_return || without_a_reader > most_without_a_reader) work_.erase(number);
  reader(std::move(response));
}

Response LongRequests::not_yet(uint64_t number, const Work& work) {
  const std::string cursor = fmt::format("w{:x}.{}.{}", number, work.cursors_given, value_of(work.request, "cursor"));
  Target again("");
  for (const auto& [name, value] : work.request.parameters) {
    if (name != "cursor") again.add(name, value);
  }
  if (work.wait) again.add("wait", *work.wait);
  again.add("cursor", cursor);

  const double progress = std::min(work.progress, 0.99);
  const std::string fields =
      fmt::format(R"("next":{},"progress":{:.2f})", boost::json::serialize(boost::json::string_view(cursor)), progress);
  if (!work.wait && is_paged(work.request))
    return make_response(json_type, fmt::format(R"({{"rows":[],{},"unavailable":[],"omissions":[]}})", fields));
  Response response = make_response(json_type, '{' + fields + '}');
  if (work.wait && value_of(work.request, "format") == "html") {
    response =
        make_response("text/html; charset=utf-8",
                      fmt::format("<!doctype html>\n<html lang=\"en\">\n<title>Reading</title>\n"
                                  "<p><progress value=\"{:.2f}\"></progress> Reading: {:.0f}% done.</p>\n</html>\n",
                                  progress, 100 * progress));
  }
  response.status = work.wait ? 202 : 307;
  response.headers.emplace_back(work.wait ? "Refresh" : "Location", (work.wait ? "0; url=" : "") + again.text());
  return response;
}

void LongRequests::finish(uint64_t number, Response response) {
  const auto found = work_.find(number);
  if (found == work_.end()) return;
  Work& work = found->second;
  if (work.reader && (work.cursors_given == 0 || !work.reader->abandoned()))
    return (*work_.extract(found).mapped().reader)(std::move(response));
  size_t kept_bytes = 0;
  for (const auto& [other, one] : work_) kept_bytes += one.response ? one.response->body->size() : 0;
  if (kept_bytes > most_kept_bytes) return void(work_.erase(found));
  work.reader.reset();
  work.response = std::move(response);
  work.timer = loop_.after(kept_for, [this, number] { work_.erase(number); });
}

}  // namespace sojourn::api
