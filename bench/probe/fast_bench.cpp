// The feeds of bench/probe/fast. Each prints its counts as JSON.
//
// fast_bench network: prints the network file that the frames belong to.
// fast_bench send RATE SECONDS BYTES [timed]: four threads send on the interface "wire". With `timed`, the kernel times
//   its BPF programs meanwhile.
// fast_bench idle: holds an XDP program that does nothing on the interface "tap", to show the cost of that timing.
// fast_bench rings RATE SECONDS BYTES [STALL_MS]: four threads fill XDP's rings from memory, and a sealer reads them.
#include <bpf/bpf.h>
#include <net/if.h>

#include <atomic>
#include <thread>

#include "base/allocator_settings.h"
#include "packet/packet_socket.h"
#include "packet/ring_merge.h"
#include "packet/test_frames.h"
#include "packet/xdp/head_check.h"
#include "packet/xdp/memory_feed.h"
#include "reference_tap.h"

using namespace sojourn;
using namespace sojourn::packet;

namespace {

constexpr size_t feeders = 4;
constexpr size_t burst = 64;
constexpr uint64_t flows = 12'500;

constexpr std::string_view network_text = R"([sampling]
one_in = 16
[[site]]
name = "a"
prefixes = ["10.1.0.0/16"]
link_mbps = 100000
[[site]]
name = "b"
prefixes = ["10.2.0.0/16"]
link_mbps = 100000
[[probe]]
name = "a1"
site = "a"
position = "edge"
clock = { source = "declared", max_error_us = 25 }
[[probe]]
name = "b1"
site = "b"
position = "edge"
)";

struct Load {
  double rate = 0;
  Nanos length{};
  uint32_t frame_bytes = 0;
};

Nanos steady_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

struct Fed {
  std::atomic<uint64_t> frames = 0;
  std::atomic<double> cpu_seconds = 0;
  std::atomic<size_t> running = feeders;
};

/// Starts threads that call `deliver(thread, frames)` with bursts of distinct datagrams. It returns how many it took.
std::vector<std::jthread> start_feeding(Load load, Fed& fed, auto deliver) {
  std::vector<std::jthread> threads;
  threads.reserve(feeders);
  for (size_t thread = 0; thread < feeders; ++thread) {
    threads.emplace_back([=, &fed] {
      constexpr size_t port_at = 34;
      constexpr size_t payload_at = 42;
      std::vector<Bytes> frames(burst, test::ethernet(test::ipv4(17, test::udp(Bytes(load.frame_bytes - payload_at)))));
      const Nanos start = steady_now();
      uint64_t sent = 0;
      for (Nanos now = start; now < start + load.length; now = steady_now()) {
        const Nanos due = start + std::chrono::round<Nanos>(static_cast<double>(sent * feeders) / load.rate * 1s);
        if (due > now + 200us) std::this_thread::sleep_for(due - now);
        for (uint64_t number = start.count() + sent; Bytes & frame : frames) {
          const uint64_t unique = (++number * feeders + thread) * 0x9e3779b97f4a7c15;
          const uint16_t port = __builtin_bswap16(10'000 + (unique >> 32) % flows);
          std::memcpy(&frame[payload_at], &unique, sizeof unique);
          std::memcpy(&frame[port_at], &port, sizeof port);
        }
        sent += deliver(thread, frames);
      }
      fed.frames += sent;
      fed.cpu_seconds += bench::thread_seconds();
      --fed.running;
    });
  }
  return threads;
}

void send(Load load, bool is_timed) {
  const Descriptor timing(is_timed ? bpf_enable_stats(BPF_STATS_RUN_TIME) : -1);
  if (is_timed && !timing) throw std::runtime_error("the kernel will not time BPF programs: " + errno_text());
  std::array<Descriptor, feeders> sockets;
  for (Descriptor& out : sockets) {
    out = Descriptor(socket(AF_PACKET, SOCK_RAW, 0));
    if (!bind_to(out, static_cast<int>(if_nametoindex("wire")), 0) ||
        !set_option(out, SOL_PACKET, PACKET_QDISC_BYPASS, 1))
      throw std::runtime_error(errno_text());
  }
  Fed fed;
  start_feeding(load, fed, [&](size_t thread, std::vector<Bytes>& frames) {
    std::array<iovec, burst> parts{};
    std::array<mmsghdr, burst> messages{};
    for (size_t i = 0; i < burst; ++i) {
      parts.at(i) = {frames[i].data(), frames[i].size()};
      messages.at(i).msg_hdr = {.msg_iov = &parts.at(i), .msg_iovlen = 1};
    }
    return std::max(sendmmsg(sockets.at(thread).get(), messages.data(), burst, 0), 0);
  });
  fmt::print("{{\"sent\": {}, \"cpu_seconds\": {}}}\n", fed.frames.load(), fed.cpu_seconds.load());
}

void hold_idle_program() {
  const std::array<bpf_insn, 2> code{{{.code = BPF_ALU64 | BPF_MOV, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  static const bpf_prog_load_opts options{.sz = sizeof options, .prog_flags = BPF_F_XDP_HAS_FRAGS};
  const Descriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "idle", "", code.data(), code.size(), &options));
  const Descriptor link(bpf_link_create(program.get(), static_cast<int>(if_nametoindex("tap")), BPF_XDP, nullptr));
  if (!link) throw std::runtime_error(errno_text());
  pause();
}

/// Does for each frame what an interface's XDP ring does.
class MemoryRing final : public TapRing {
 public:
  explicit MemoryRing(XdpMemory memory) : rings_(memory) {}

  Taken take(InterfaceState& state) override {
    const Nanos now = steady_now();
    frames_.clear();
    const bool is_drained = rings_.take(now - 200us, frames_);
    for (Frame& frame : frames_) {
      frame.stamp += to_system_;
      frame.live = true;
    }
    std::ignore = head_check_.needs_whole(frames_, now);
    state.ring_drops += rings_.take_drops();
    const Nanos reached = is_drained ? now + to_system_ : frames_.back().stamp;
    return {{.frames = frames_, .read_through = reached - 25ms, .caught_up = is_drained}};
  }
  void release() override { rings_.release(); }
  [[nodiscard]] int descriptor() const override { return -1; }
  [[nodiscard]] uint8_t interface() const override { return 0; }

 private:
  CoreRings rings_;
  HeadCheck head_check_;
  std::vector<Frame> frames_;
  Nanos to_system_ = std::chrono::system_clock::now().time_since_epoch() - steady_now();
};

void read_rings(Load load, Nanos stall) {
  MemoryFeed feed(feeders, xdp_blocks_for(100'000, feeders));
  std::vector<std::unique_ptr<TapRing>> rings;
  rings.push_back(std::make_unique<MemoryRing>(feed.memory()));
  const auto tap = merge_rings(std::array{std::string("memory")}, std::move(rings), steady_now);
  const config::NetworkPtr network = or_throw(config::parse_network(std::string(network_text), "network.toml"));
  const config::SiteId site = config::id_of("a");
  probe::Sealer sealer({.sampler = {.network = network, .site = site},
                        .probe = config::id_of("a1"),
                        .capture = CaptureKind::interface,
                        .wire_budget_bytes = probe::budget_of(*network, *network->site(site)).batch_bytes,
                        .may_use_thread = true});

  const std::clock_t cpu_before = std::clock();
  const double reader_before = bench::thread_seconds();
  Fed fed;
  const auto threads = start_feeding(load, fed, [&](size_t core, const std::vector<Bytes>& frames) {
    // The stamps are spread as a busy queue's are, so that the merge must take turns among the rings.
    Nanos stamp = steady_now() - burst * 30ns;
    for (const Bytes& frame : frames) feed.write(core, stamp += 30ns, frame, frame.size());
    return frames.size();
  });
  uint64_t sealed_frames = 0;
  Nanos longest_pause{};
  Nanos stall_at = steady_now() + load.length / 2;
  Nanos end = Nanos::max();
  for (bool has_ended = false; !has_ended;) {
    if (fed.running == 0) end = std::min(end, steady_now() + 100ms);
    const CaptureBlock block = or_throw(tap->read(50ms));
    const probe::HostTime now = probe::read_host_time();
    sealer.consume(block, now);
    has_ended = now.steady >= end && block.caught_up;
    if (has_ended) sealer.consume({.ended = true}, now);
    for (const probe::Sealed& sealed : sealer.take()) {
      if (const auto* batch = std::get_if<batch::Batch>(&sealed.report)) sealed_frames += batch->header.frames;
    }
    if (fed.running > 0) longest_pause = std::max(longest_pause, steady_now() - now.steady);
    if (now.steady >= stall_at) {
      std::this_thread::sleep_for(stall);
      stall_at = Nanos::max();
    }
  }
  fmt::print(
      R"({{"sent": {}, "sealed": {}, "dropped": {}, "cpu_seconds": {}, "reader_seconds": {}, "longest_pause_ms": {}}})"
      "\n",
      fed.frames.load(), sealed_frames, or_throw(tap->read(0ns)).interfaces.front().ring_drops,
      static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC - fed.cpu_seconds,
      bench::thread_seconds() - reader_before, longest_pause / 1.0ms);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() == 1 && words[0] == "network") {
    fmt::print("{}", network_text);
    return 0;
  }
  if (words.size() == 1 && words[0] == "idle") {
    hold_idle_program();
    return 0;
  }
  if (words.size() < 4 || (words[0] != "send" && words[0] != "rings") || std::stoi(words[3]) < 60) {
    fmt::print(stderr, "run bench/probe/fast, or see the top of fast_bench.cpp\n");
    return 1;
  }
  const Load load{std::stod(words[1]), std::chrono::round<Nanos>(std::stod(words[2]) * 1s),
                  static_cast<uint32_t>(std::stoi(words[3]))};
  if (words[0] == "send") send(load, words.size() > 4);
  if (words[0] == "rings") read_rings(load, words.size() > 4 ? std::stoi(words[4]) * 1ms : 0ms);
}
