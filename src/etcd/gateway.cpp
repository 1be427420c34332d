#include "etcd/gateway.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/json.hpp>

#include "etcd/dial.h"
#include "io/tls_context.h"

namespace sojourn::etcd {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
namespace json = boost::json;

using Stream = beast::ssl_stream<beast::tcp_stream>;
using Request = http::request<http::string_body>;

/// About as long as an election takes. A request caught in one would otherwise hang for etcd's own 7 s.
constexpr Nanos reply_timeout = 1s;
/// A network file takes longer, both to send and for etcd to copy: this much for each byte of a large request, which is
/// 1 Mb/s. A reply may take as long as it keeps coming.
constexpr Nanos time_per_byte = 8us;
constexpr int64_t small_request_bytes = 32 << 10;
constexpr Nanos connect_timeout = 700ms;
constexpr int most_slow_replies = 4;  // In a row.
constexpr size_t most_idle_streams = 8;
/// Beast would otherwise read 512 bytes for each turn of the loop, and a busy loop would run out of time.
constexpr size_t read_bytes = 64 << 10;
constexpr uint64_t largest_reply = 64 << 20;

const json::value* field(const json::value& object, std::string_view name) {
  return object.is_object() ? object.get_object().if_contains(name) : nullptr;
}

/// etcd 3.6 gives only `message`. Earlier ones give `error`, mostly beside it.
std::string cause_in(const json::value& reply, const http::response<http::string_body>& response) {
  for (const char* name : {"message", "error"}) {
    if (const std::string_view cause = text_field(reply, name); !cause.empty()) return std::string(cause);
  }
  return response.body().empty() ? fmt::format("HTTP status {}", response.result_int()) : response.body();
}

}  // namespace

struct Gateway::State {
  State(asio::io_context& context, std::vector<Endpoint> members, io::TlsContextSource tls)
      : context(context), members(std::move(members)), tls(std::move(tls)) {}

  /// `shown`, if given, is set to the member's certificate if the authority signed it, even if it has expired.
  asio::awaitable<std::unique_ptr<Stream>> connect(Endpoint member, std::shared_ptr<const X509>* shown = nullptr) {
    auto stream = std::make_unique<Stream>(context, *tls.current());
    stream->set_verify_callback([host = member.host, shown](bool valid, asio::ssl::verify_context& check) {
      X509_STORE_CTX* chain = check.native_handle();
      if (shown != nullptr && X509_STORE_CTX_get_error_depth(chain) == 0 &&
          (valid || X509_STORE_CTX_get_error(chain) == X509_V_ERR_CERT_HAS_EXPIRED))
        shown->reset(X509_dup(X509_STORE_CTX_get0_cert(chain)), &X509_free);
      return asio::ssl::host_name_verification(host)(valid, check);
    });
    co_await dial(stream->next_layer(), member, connect_timeout);
    stream->next_layer().socket().set_option(asio::ip::tcp::no_delay(true));
    co_await stream->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
    co_return stream;
  }

  static asio::awaitable<json::object> exchange(Stream& stream, const Request& request) {
    const int64_t further_bytes = std::max<int64_t>(std::ssize(request.body()) - small_request_bytes, 0);
    stream.next_layer().expires_after(reply_timeout + further_bytes * time_per_byte);
    co_await http::async_write(stream, request, asio::use_awaitable);
    beast::flat_buffer buffer;
    buffer.reserve(read_bytes);
    http::response_parser<http::string_body> parser;
    parser.body_limit(largest_reply);
    while (!parser.is_done()) {
      co_await http::async_read_some(stream, buffer, parser, asio::use_awaitable);
      stream.next_layer().expires_after(reply_timeout);
    }
    boost::system::error_code not_json;
    json::value reply = json::parse(parser.get().body(), not_json);
    if (reply.is_array()) reply = json::object{{"list", std::move(reply)}};
    const bool complete = request.method() == http::verb::get ? reply.is_object() : field(reply, "header") != nullptr;
    if (parser.get().result() != http::status::ok || !complete) throw std::runtime_error(cause_in(reply, parser.get()));
    co_return std::move(reply.get_object());
  }

  void move_on_from(size_t member) {
    if (member != current) return;
    current = (current + 1) % members.size();
    idle.clear();
    slow_replies = 0;
  }

  void note_pace(size_t member, Nanos took) {
    if (member != current || members.size() == 1) return;
    slow_replies = took > slow_reply ? slow_replies + 1 : 0;
    if (slow_replies > most_slow_replies) move_on_from(member);
  }

  /// The member at their far end may have a key that has been replaced since.
  void drop_streams_of_old_files() {
    const io::TlsContext newest = tls.current();
    std::erase_if(
        idle, [&](const auto& stream) { return SSL_get_SSL_CTX(stream->native_handle()) != newest->native_handle(); });
  }

  static asio::awaitable<void> carry(std::shared_ptr<State> self, Request request, std::function<void(Reply)> done) {
    self->drop_streams_of_old_files();
    Reply reply;
    bool sent = false;
    std::pair<size_t, Nanos> answered;  // By whom, and how soon.
    for (size_t tried = 0; tried < self->members.size() && !sent; ++tried) {
      const size_t member = self->current;
      try {
        std::unique_ptr<Stream> stream;
        if (self->idle.empty()) {
          stream = co_await self->connect(self->members[member]);
        } else {
          stream = std::move(self->idle.back());
          self->idle.pop_back();
        }
        sent = true;
        const auto sent_at = std::chrono::steady_clock::now();
        reply = co_await exchange(*stream, request);
        answered = {member, std::chrono::steady_clock::now() - sent_at};
        if (member == self->current && self->idle.size() < most_idle_streams) self->idle.push_back(std::move(stream));
      } catch (const boost::system::system_error& error) {
        reply = fail("etcd at {}: {}", format_endpoint(self->members[member]), error.code().message());
      } catch (const std::runtime_error& error) {
        reply = fail("etcd at {}: {}", format_endpoint(self->members[member]), error.what());
      }
      if (!reply) self->move_on_from(member);
    }
    const bool is_answered = reply.has_value();
    if (self->open) done(std::move(reply));
    // Only now, since `done` may ask which member answered.
    if (is_answered) self->note_pace(answered.first, answered.second);
  }

  static asio::awaitable<void> ask_certificates(std::shared_ptr<State> self,
                                                std::function<void(io::Certificates)> done) {
    io::Certificates all;
    for (const Endpoint& member : self->members) {
      std::shared_ptr<const X509> shown;
      try {
        co_await self->connect(member, &shown);
      } catch (const std::runtime_error& error) {
        spdlog::debug("etcd at {}: {}", format_endpoint(member), error.what());
      }
      if (shown) all[fmt::format("of the etcd member at {}", format_endpoint(member))] = shown;
    }
    if (self->open) done(std::move(all));
  }

  asio::io_context& context;
  std::vector<Endpoint> members;
  io::TlsContextSource tls;
  size_t current = 0;
  std::vector<std::unique_ptr<Stream>> idle;  // All to the current member.
  int slow_replies = 0;
  bool open = true;
};

Result<std::unique_ptr<Gateway>> Gateway::open(io::EventLoop& loop, const std::vector<Endpoint>& members,
                                               const io::Credentials& credentials) {
  if (members.empty()) return fail("no etcd member is given");
  auto tls = io::TlsContextSource::open(credentials);
  SOJOURN_TRY(tls);
  return std::unique_ptr<Gateway>(new Gateway(std::make_shared<State>(loop.context(), members, std::move(*tls))));
}

Gateway::Gateway(std::shared_ptr<State> state) : state_(std::move(state)) {}

Gateway::~Gateway() { state_->open = false; }

void Gateway::post(const std::string& path, const json::object& body, bool needs_leader,
                   std::function<void(Reply)> done) {
  Request request(http::verb::post, path, 11, json::serialize(body));
  request.set(http::field::host, "etcd");
  if (needs_leader) request.set("Grpc-Metadata-Hasleader", "true");
  request.prepare_payload();
  asio::co_spawn(state_->context, State::carry(state_, std::move(request), std::move(done)), asio::detached);
}

void Gateway::get(const std::string& path, std::function<void(Reply)> done) {
  Request request(http::verb::get, path, 11);
  request.set(http::field::host, "etcd");
  asio::co_spawn(state_->context, State::carry(state_, std::move(request), std::move(done)), asio::detached);
}

void Gateway::ask_certificates(std::function<void(io::Certificates)> done) {
  asio::co_spawn(state_->context, State::ask_certificates(state_, std::move(done)), asio::detached);
}

size_t Gateway::current() const { return state_->current; }

void Gateway::move_on_from(size_t member) { state_->move_on_from(member); }

json::object through_the_log(json::array operations) {
  // With nothing to compare, the second branch is never taken.
  const json::object write{{"request_delete_range", json::object{{"key", "AA=="}}}};
  return {{"success", std::move(operations)}, {"failure", json::array{write}}};
}

std::string_view text_field(const json::value& object, std::string_view name) {
  const json::value* found = field(object, name);
  return found != nullptr && found->is_string() ? std::string_view(found->get_string()) : std::string_view();
}

const json::value& object_field(const json::value& object, std::string_view name) {
  static const json::value absent;
  const json::value* found = field(object, name);
  return found != nullptr ? *found : absent;
}

bool flag_field(const json::value& object, std::string_view name) {
  const json::value* found = field(object, name);
  return found != nullptr && found->is_bool() && found->get_bool();
}

std::span<const json::value> list_field(const json::value& object, std::string_view name) {
  const json::value* found = field(object, name);
  if (found == nullptr || !found->is_array()) return {};
  return {found->get_array().data(), found->get_array().size()};
}

}  // namespace sojourn::etcd
