// send_bench INTERFACE: sends ten seconds of one reference tap's frames, at full length and 400,000 a second.
// send_bench: prints the network file that they belong to.
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "base/descriptor.h"
#include "reference_tap.h"

using namespace sojourn;

namespace {

constexpr size_t frames_per_second = 400'000;
constexpr size_t frame_count = 10 * frames_per_second;
constexpr size_t burst = 64;
/// A veth pair's receiving side runs on the sender's core, and one core cannot do both at this rate.
constexpr size_t senders = 4;

/// The captured bytes of a frame, then zeros.
using Parts = std::array<iovec, 2>;

void send_share(const std::string& interface, std::span<Parts> frames, size_t share,
                std::chrono::steady_clock::time_point start) {
  const Descriptor out(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface.c_str()))};
  if (bind(out.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    throw std::runtime_error(errno_text());
  std::array<mmsghdr, burst> messages{};
  for (size_t first = share * burst; first + burst <= frames.size(); first += senders * burst) {
    std::this_thread::sleep_until(start + first * Nanos(1s) / frames_per_second);
    for (size_t i = 0; i < burst; ++i) messages.at(i).msg_hdr = {.msg_iov = frames[first + i].data(), .msg_iovlen = 2};
    if (sendmmsg(out.get(), messages.data(), burst, 0) != burst) throw std::runtime_error(errno_text());
  }
}

}  // namespace

int main(int argc, char** argv) {
  emulator::Scenario scenario = or_throw(emulator::load_scenario("reference"));
  scenario.traffic.every_frame = true;
  const bench::EmulatedTaps taps(scenario, 1);
  if (argc < 2) {
    fmt::print("{}", taps.network().text);
    return 0;
  }

  Bytes zeros(UINT16_MAX);
  std::deque<Bytes> captured;
  std::vector<Parts> frames;
  for (const auto source = taps.open(0); frames.size() < frame_count;) {
    for (const packet::Frame& frame : or_throw(source->read(1s)).frames) {
      Bytes& bytes = captured.emplace_back(frame.bytes.begin(), frame.bytes.end());
      frames.push_back({iovec{bytes.data(), bytes.size()}, iovec{zeros.data(), frame.wire_length - bytes.size()}});
    }
  }
  frames.resize(frame_count);
  std::ranges::shuffle(frames, std::mt19937(1));

  std::atomic<double> cpu_seconds = 0;
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  threads.reserve(senders);
  for (size_t share = 0; share < senders; ++share) {
    threads.emplace_back([&, share] {
      send_share(argv[1], frames, share, start);
      cpu_seconds += bench::thread_seconds();
    });
  }
  threads.clear();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("{{\"frames\": {}, \"seconds\": {}, \"cpu_seconds\": {}}}\n", frame_count, elapsed.count(),
             cpu_seconds.load());
}
