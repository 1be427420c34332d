#include "api/client.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/json.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "api/http/message.h"
#include "results/omission_json.h"
#include "results/row_text.h"

namespace sojourn::api {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace json = boost::json;

constexpr uint64_t largest_body_bytes = uint64_t{1} << 30;
constexpr Nanos longest_connect = 5s;

/// Each step blocks until it ends, and throws boost::system::system_error. Asio times out asynchronous steps only.
class Link {
 public:
  Link(const Endpoint& server, asio::ssl::context* tls, Nanos timeout) : timeout_(timeout) {
    const auto addresses = asio::ip::tcp::resolver(context_).resolve(server.host, std::to_string(server.port));
    tcp_.expires_after(std::min(timeout, longest_connect));
    await([&](auto done) { tcp_.async_connect(addresses, done); });
    tcp_.socket().set_option(asio::ip::tcp::no_delay(true));
    if (tls == nullptr) return;
    tls_.emplace(tcp_, *tls);
    tls_->set_verify_mode(asio::ssl::verify_peer);
    tls_->set_verify_callback(asio::ssl::host_name_verification(server.host));
    SSL_set_tlsext_host_name(tls_->native_handle(), server.host.c_str());
    await([&](auto done) { tls_->async_handshake(asio::ssl::stream_base::client, done); });
  }

  Client::Reply exchange(const beast::http::request<beast::http::empty_body>& request) {
    beast::http::response_parser<beast::http::string_body> parser;
    parser.body_limit(largest_body_bytes);
    tcp_.expires_after(timeout_);
    const auto over = [&](auto& stream) {
      await([&](auto done) { beast::http::async_write(stream, request, done); });
      await([&](auto done) { beast::http::async_read(stream, buffer_, parser, done); });
    };
    buffer_.reserve(size_t{1} << 16);
    tls_ ? over(*tls_) : over(tcp_);
    return {parser.get().result_int(), std::move(parser.get().body()), parser.get().count(out_of_reach_header) > 0};
  }

 private:
  template <typename Start>
  void await(Start start) {
    beast::error_code outcome;
    start([&outcome](beast::error_code error, auto&&...) { outcome = error; });
    context_.restart();
    context_.run();
    if (outcome) throw boost::system::system_error(outcome);
  }

  Nanos timeout_;
  asio::io_context context_{1};
  beast::tcp_stream tcp_{context_};
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_;
  beast::flat_buffer buffer_;
};

}  // namespace

Target& Target::add(std::string_view name, std::string_view value) {
  text_ += fmt::format("{}{}={}", text_.find('?') == std::string::npos ? '?' : '&', name,
                       boost::urls::encode(value, boost::urls::unreserved_chars));
  return *this;
}

Target& Target::set(std::string_view name, std::string_view value) {
  const size_t found = std::min(text_.find(fmt::format("?{}=", name)), text_.find(fmt::format("&{}=", name)));
  if (found == std::string::npos) return add(name, value);
  const size_t start = found + name.size() + 2;
  text_.replace(start, text_.find('&', start) - start, boost::urls::encode(value, boost::urls::unreserved_chars));
  return *this;
}

struct Client::State {
  ClientSettings settings;
  Endpoint server;
  std::string base_path;
  std::optional<asio::ssl::context> tls;
  std::optional<Link> link;
};

Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Result<Client> Client::open(ClientSettings settings) {
  const auto url = boost::urls::parse_uri(settings.url);
  const bool secure = url && url->scheme_id() == boost::urls::scheme::https;
  if (!url || !(secure || url->scheme_id() == boost::urls::scheme::http) || url->encoded_host().empty()) {
    return fail("\"{}\" must have the form http://HOST:PORT or https://HOST:PORT", settings.url);
  }
  auto state = std::make_unique<State>();
  state->server = {url->host_address(), url->has_port() ? url->port_number() : uint16_t(secure ? 443 : 80)};
  state->base_path = std::string(url->encoded_path());
  if (state->base_path.ends_with('/')) state->base_path.pop_back();
  if (secure) {
    auto& tls = state->tls.emplace(asio::ssl::context::tls_client);
    try {
      settings.authority.empty() ? tls.set_default_verify_paths() : tls.load_verify_file(settings.authority);
    } catch (const boost::system::system_error& error) {
      return fail("cannot read a certificate from {}: {}", settings.authority.string(), error.code().message());
    }
  }
  state->settings = std::move(settings);
  return Client(std::move(state));
}

Result<Client::Reply> Client::request(const std::string& target) {
  State& state = *state_;
  beast::http::request<beast::http::empty_body> request(beast::http::verb::get, state.base_path + target, 11);
  request.set(beast::http::field::host, format_endpoint(state.server));
  if (!state.settings.token.empty()) request.set(beast::http::field::authorization, "Bearer " + state.settings.token);
  while (true) {
    const bool reused = state.link.has_value();
    try {
      if (!reused) state.link.emplace(state.server, state.tls ? &*state.tls : nullptr, state.settings.timeout);
      return state.link->exchange(request);
    } catch (const boost::system::system_error& error) {
      state.link.reset();
      // The server may have closed a connection that lay idle, which is no failure.
      if (reused && error.code() != beast::error::timeout) continue;
      return fail("no answer from {}: {}", state.settings.url, error.code().message());
    }
  }
}

Error Client::refusal(const Reply& reply) const {
  beast::error_code ignored;
  const json::value body = json::parse(reply.body, ignored);
  const json::value* cause = body.find_pointer("/error", ignored);
  return {
      fmt::format("{} answered {}: {}", state_->settings.url, reply.status,
                  cause != nullptr && cause->is_string() ? cause->as_string().c_str() : "this is not Sojourn's API")};
}

Result<std::string> Client::get(const std::string& target) {
  auto reply = request(target);
  SOJOURN_TRY(reply);
  if (reply->status != 200) return fail(refusal(*reply));
  return std::move(reply->body);
}

Result<Page> Client::get_page(const std::string& target) { return get(target).and_then(parse_page); }

Result<Page> parse_page(std::string_view body) {
  try {
    json::monotonic_resource arena(body.size() * 3);
    const json::value answer = json::parse(body, &arena);
    Page page{.unavailable = results::read_omissions(answer.as_object())};
    if (!answer.at("next").is_null()) page.next = json::value_to<std::string>(answer.at("next"));
    if (const json::value* unseen = answer.as_object().if_contains("unseen")) {
      for (const json::value& path : unseen->as_array())
        page.unseen.emplace_back(path.at("src_site").as_string(), path.at("dst_site").as_string());
    }
    if (const json::value* progress = answer.as_object().if_contains("progress"))
      page.progress = progress->to_number<double>();
    if (const json::value* coverage = answer.as_object().if_contains("coverage"))
      std::ranges::transform(coverage->as_array(), std::back_inserter(page.coverage), results::coverage_from_json);
    page.rows.reserve(answer.at("rows").as_array().size());
    for (const json::value& item : answer.at("rows").as_array()) {
      auto row = results::row_from_json(item);
      SOJOURN_TRY(row);
      page.rows.push_back(std::move(*row));
    }
    return page;
  } catch (const std::exception& error) {
    return fail("the answer is not a page of rows: {}", error.what());
  }
}

}  // namespace sojourn::api
