#include "api/server.h"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <fstream>
#include <thread>

#include "api/client.h"
#include "api/fake_service_test.h"
#include "api/http/access.h"
#include "io/certificate.h"
#include "io/scratch_folder_test.h"
#include "io/secrets.h"

namespace sojourn::api {
namespace {

using testing::HasSubstr;

constexpr const char* token = "0123456789abcdef";

unsigned status_of(const Access& access, const Request& request) {
  return access.refuse(request).value_or(Response()).status;
}

TEST(Access, OnLoopbackRefusesANameThatAWebPageCouldHaveRebound) {
  for (const char* host : {"localhost:8441", "127.0.0.1:8441", "[::1]:8441", "LOCALHOST", "c1.localhost", ""}) {
    EXPECT_EQ(status_of({}, {.host = host}), 200) << host;
  }
  for (const char* host : {"evil.example:8441", "127.0.0.1.evil.example", "localhost.evil.example", "["}) {
    EXPECT_EQ(status_of({}, {.host = host}), 403) << host;
  }
}

TEST(Access, TakesTheTokenAsABearerOrAsABrowsersPassword) {
  const Access access{token};
  EXPECT_EQ(status_of(access, {.authorization = "Bearer 0123456789abcdef"}), 200);
  EXPECT_EQ(status_of(access, {.authorization = "Basic bWU6MDEyMzQ1Njc4OWFiY2RlZg=="}), 200);
  EXPECT_EQ(status_of(access, {.path = "/healthz"}), 200);
  for (const char* wrong : {"", "Bearer ", "Bearer 0123456789abcde", "Basic !", "Basic bWU6eA==", "0123456789abcdef"}) {
    EXPECT_EQ(status_of(access, {.host = "localhost", .authorization = wrong, .proxy_user = "me"}), 401) << wrong;
  }
}

TEST(Access, BelievesAUsersNameOnlyFromTheProxy) {
  const Access access{.trusted_proxies = {*parse_prefix("192.0.2.1")}};
  EXPECT_EQ(status_of(access, {.peer = *parse_address("192.0.2.1"), .proxy_user = "me"}), 200);
  EXPECT_EQ(status_of(access, {.peer = *parse_address("192.0.2.1")}), 403);
  EXPECT_EQ(status_of(access, {.peer = *parse_address("192.0.2.2"), .authorization = "Bearer ", .proxy_user = "me"}),
            403);
}

TEST(Server, WillNotListenOffLoopbackForEveryone) {
  io::EventLoop loop(1);
  FakeService service(loop);
  EXPECT_THAT(Server::start(loop, service, {.address = {"0.0.0.0", 0}}).error().message, HasSubstr("--api-token-file"));
}

TEST(Server, RefusesAKeyOfAnotherTypeThanItsCertificate) {
  const io::ScratchFolder folder;
  const Identity identity{Role::collector, "c1"};
  or_throw(io::create_secrets(folder.path));
  or_throw(io::issue_certificate(folder.path, identity, {}));
  Settings settings{{"127.0.0.1", 0}};
  settings.certificate = io::credentials_of(folder.path, identity).certificate;
  settings.key = folder.path / "other.key";
  std::ofstream(settings.key) << io::to_pem(io::Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), &EVP_PKEY_free));
  io::EventLoop loop(1);
  FakeService service(loop);
  const auto server = Server::start(loop, service, settings);
  ASSERT_FALSE(server);
  EXPECT_THAT(server.error().message, HasSubstr("does not belong"));
}

TEST(Server, WithATokenSpeaksOnlyTls) {
  const io::ScratchFolder folder;
  const Settings settings{{"127.0.0.1", 0}, folder.path / "secrets", "c1", folder.path / "token"};
  const Identity identity{Role::collector, "c1"};
  or_throw(io::create_secrets(settings.secrets));
  or_throw(io::issue_certificate(settings.secrets, identity, {"127.0.0.1"}));
  io::EventLoop loop(1);
  FakeService service(loop);
  std::ofstream(settings.token_file) << "short\n";
  EXPECT_THAT(Server::start(loop, service, settings).error().message, HasSubstr("openssl rand"));
  std::ofstream(settings.token_file) << token << "\r\n";
  const auto server = or_throw(Server::start(loop, service, settings));
  std::thread thread([&] { loop.run(); });

  const auto ask = [&](std::string_view origin, const std::string& offered, const std::filesystem::path& authority) {
    const auto body =
        Client::open({fmt::format("{}:{}", origin, server->port()), offered, authority})->get("/api/v1/status");
    return body ? *body : body.error().message;
  };
  const std::filesystem::path authority = io::credentials_of(settings.secrets, identity).authority;
  EXPECT_THAT(ask("https://127.0.0.1", token, authority), HasSubstr(R"("answered_by":"c1")"));
  EXPECT_THAT(ask("https://127.0.0.1", "guess", authority), HasSubstr("401: the token is wrong"));
  EXPECT_THAT(ask("https://127.0.0.1", token, ""), HasSubstr("certificate verify failed"));
  EXPECT_THAT(ask("https://localhost", token, authority), HasSubstr("certificate verify failed"));
  EXPECT_THAT(ask("http://127.0.0.1", token, ""), HasSubstr("no answer"));
  loop.post([&] { loop.stop(); });
  thread.join();
}

}  // namespace
}  // namespace sojourn::api
