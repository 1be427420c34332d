#include "api/http/listener.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include <future>
#include <list>
#include <thread>

#include "api/client.h"

namespace sojourn::api {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr size_t large_answer = 32 << 20;
constexpr int receive_buffer_bytes = 128 << 10;
constexpr size_t more_than_sockets_hold = 2 << 20;

class RawReader {
 public:
  RawReader(uint16_t port, std::string_view request) : socket_(::socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    setsockopt(socket_, SOL_SOCKET, SO_RCVBUF, &receive_buffer_bytes, sizeof(int));
    EXPECT_EQ(connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    send(socket_, request.data(), request.size(), MSG_NOSIGNAL);
  }
  RawReader(const RawReader&) = delete;
  ~RawReader() { close(socket_); }

  void await_answer() const {
    char first = 0;
    recv(socket_, &first, 1, MSG_PEEK);
  }
  /// Less if the server closes the connection.
  [[nodiscard]] std::string read_up_to(size_t bytes) const {
    std::string text;
    std::array<char, 65'536> piece{};
    for (ssize_t size = 0; (size = read(socket_, piece.data(), std::min(piece.size(), bytes - text.size()))) > 0;)
      text.append(piece.data(), size);
    return text;
  }
  [[nodiscard]] std::string read_all() const { return read_up_to(SIZE_MAX); }
  /// While the server does not write. The kernel may pause for a probe of the window, which takes 200 ms.
  [[nodiscard]] size_t read_what_was_sent() const {
    size_t bytes = 0;
    std::array<char, 65'536> piece{};
    pollfd readable{.fd = socket_, .events = POLLIN};
    for (ssize_t size = 0; poll(&readable, 1, 500) > 0 && (size = read(socket_, piece.data(), piece.size())) > 0;)
      bytes += size;
    return bytes;
  }

 private:
  int socket_;
};

/// Once its clock is stopped, only the test moves it, so a busy machine makes no reader stall. Timers still run.
class SteppedLoop : public io::EventLoop {
 public:
  using EventLoop::EventLoop;

  void stop_clock() { stopped_at_ = EventLoop::steady_now(); }
  void advance_clock(Nanos time) { *stopped_at_ += time; }

  [[nodiscard]] Nanos steady_now() const override { return stopped_at_.value_or(EventLoop::steady_now()); }

 private:
  std::optional<Nanos> stopped_at_;
};

class ListenerTest : public testing::Test {
 protected:
  void start(ListenerLimits limits = {}) {
    listener = or_throw(Listener::open(loop, {"127.0.0.1", 0}, {}, limits, [this](const Request& request, Reply reply) {
      if (request.path == "/never") return;
      while_answering();
      if (request.path == "/slow") return loop.schedule(400ms, [this, reply] { note_and_answer(reply); });
      std::string echo = request.path == "/large" ? std::string(large_answer, 'x') : request.path;
      for (const auto& [name, value] : request.parameters) echo += fmt::format("[{}={}]", name, value);
      reply(make_response("text/plain", echo));
    }));
    port = listener->port();
    thread = std::thread([this] { loop.run(); });
  }
  void note_and_answer(const Reply& reply) {
    ++(reply.abandoned() ? abandoned : awaited);
    reply(make_response("text/plain", "late"));
  }
  /// The listener looks for stalled readers every 100 ms, and timers run in order.
  void on_loop_after_a_check(const std::function<void()>& work) {
    const auto task = std::make_shared<std::packaged_task<void()>>(work);
    const std::future<void> done = task->get_future();
    loop.post([this, task] { loop.schedule(110ms, [task] { (*task)(); }); });
    done.wait();
  }
  void TearDown() override {
    loop.post([this] { loop.stop(); });
    thread.join();
  }
  [[nodiscard]] Client client() const { return or_throw(Client::open({fmt::format("http://127.0.0.1:{}", port)})); }
  [[nodiscard]] std::string exchange(std::string_view request) const { return RawReader(port, request).read_all(); }

  SteppedLoop loop{1};
  std::function<void()> while_answering = [] {};
  std::unique_ptr<Listener> listener;
  uint16_t port = 0;
  std::thread thread;
  std::atomic<int> abandoned = 0;
  std::atomic<int> awaited = 0;
};

TEST_F(ListenerTest, KnowsWhichReadersHaveLeft) {
  start();
  for (int i = 0; i < 3; ++i) RawReader(port, "GET /slow HTTP/1.1\r\nHost: x\r\n\r\n");
  EXPECT_EQ(client().get("/slow").value(), "late");
  while (abandoned + awaited < 4) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(abandoned, 3);
  EXPECT_EQ(awaited, 1);
}

TEST_F(ListenerTest, CarriesAnyTextInAParameter) {
  start();
  EXPECT_EQ(client().get(Target("/a").add("site", "Tromsø & +1=%").add("n", -5).text()).value(),
            "/a[site=Tromsø & +1=%][n=-5]");
  EXPECT_EQ(client().get("/a?site=two+words&&").value(), "/a[site=two words]");
}

TEST_F(ListenerTest, AnswersPipelinedRequestsInOrder) {
  start();
  const std::string answers = exchange("HEAD /one HTTP/1.1\r\n\r\nGET /two HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(answers, HasSubstr("Content-Length: 4\r\n\r\nHTTP/1.1 200"));
  EXPECT_THAT(answers, testing::EndsWith("/two"));
  EXPECT_THAT(answers, HasSubstr("Content-Security-Policy: default-src 'self'"));
}

TEST_F(ListenerTest, NamesWhatIsWrongWithARequest) {
  start();
  EXPECT_THAT(exchange("hello\r\n\r\n"), HasSubstr("not an HTTP request"));
  EXPECT_THAT(exchange("GET /?a=%zz HTTP/1.0\r\n\r\n"), HasSubstr("percent-encode"));
  EXPECT_THAT(exchange("DELETE / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 405"));
  EXPECT_THAT(exchange("GET /" + std::string(100'000, 'a') + " HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(exchange("GET / HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n"), StartsWith("HTTP/1.1 413"));
}

TEST_F(ListenerTest, GivesUpOnASlowRequestAndOnASlowAnswer) {
  start({.first_request = 500ms, .answer = 500ms});
  EXPECT_EQ(exchange("GET / HT"), "");
  EXPECT_EQ(client().request("/never")->status, 504);
}

TEST_F(ListenerTest, IdleConnectionsCannotLockOutAReader) {
  start({.connections = 4, .first_request = 1h});
  Client regular = client();
  EXPECT_TRUE(regular.get("/before"));
  std::list<RawReader> idle;
  for (int i = 0; i < 20; ++i) idle.emplace_back(port, "GET / HT");
  EXPECT_EQ(idle.front().read_all(), "");
  EXPECT_EQ(regular.get("/after").value(), "/after");
}

TEST_F(ListenerTest, DropsTheReaderThatHasLeftAnAnswerUnreadLongest) {
  start({.unsent_bytes = 1, .stall = 1h, .most_unsent_bytes = 1});
  const RawReader stalled(port, "GET /large HTTP/1.0\r\n\r\n");
  stalled.await_answer();
  EXPECT_EQ(client().get("/large")->size(), large_answer);
  EXPECT_LT(stalled.read_all().size(), large_answer);
}

TEST_F(ListenerTest, DropsReadersThatStallButNotAnEarlierOneThatIsSlow) {
  loop.stop_clock();
  start({.unsent_bytes = 1, .stall = 2s});
  const RawReader slow(port, "GET /large HTTP/1.0\r\n\r\n");
  slow.await_answer();
  const RawReader stalled(port, "GET /large HTTP/1.0\r\n\r\n");
  stalled.await_answer();
  size_t taken = 0;
  for (const Nanos step : {0ms, 1500ms, 1500ms, 0ms}) {
    taken += slow.read_up_to(more_than_sockets_hold).size();
    on_loop_after_a_check([&] { loop.advance_clock(step); });
  }
  EXPECT_LT(stalled.read_all().size(), large_answer);
  EXPECT_GT(taken + slow.read_all().size(), large_answer);
}

TEST_F(ListenerTest, DoesNotBlameAReaderForItsOwnStall) {
  loop.stop_clock();
  std::atomic<size_t> taken = 0;
  start({.unsent_bytes = 1, .stall = 2s});
  const RawReader reader(port, "GET /large HTTP/1.0\r\n\r\n");
  reader.await_answer();
  on_loop_after_a_check([&] {
    while_answering = [&] {
      taken = reader.read_what_was_sent();
      loop.advance_clock(3s);
    };
  });
  EXPECT_EQ(client().get("/dear").value(), "/dear");
  EXPECT_GT(taken + reader.read_all().size(), large_answer);
}

TEST_F(ListenerTest, NamesAPortInUse) {
  start();
  io::EventLoop other(1);
  EXPECT_THAT(Listener::open(other, {"127.0.0.1", port}, {}, {}, {}).error().message,
              HasSubstr(fmt::format("127.0.0.1:{}: Address already in use", port)));
}

}  // namespace
}  // namespace sojourn::api
