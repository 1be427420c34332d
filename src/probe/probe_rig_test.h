// Real probes in a simulated world, against collectors that keep whatever the report link hands them.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "fakes/fake_disk.h"
#include "fakes/world.h"
#include "probe/probe.h"

namespace sojourn::probe {

/// What the collectors together hold of one probe.
struct Received {
  RangeSet covered;
  std::map<Slot, batch::Header> batches;
  std::map<Slot, Nanos> arrivals;
  std::vector<batch::Gap> gaps;
  size_t resends = 0;
  batch::ProbeStatus status;

  [[nodiscard]] uint64_t records() const {
    uint64_t total = 0;
    for (const auto& [slot, header] : batches) total += header.records;
    return total;
  }
};

class TestCollector final : public batch::ReportSink {
 public:
  enum class Mood : uint8_t { saving, refusing, hanging };

  TestCollector(fakes::World& world, const std::string& name, std::map<config::ProbeId, Received>& received)
      : host(world.boot({Role::collector, name})), world_(world), received_(received), server_(host, *this) {
    or_throw(host.listen({}, [this](std::unique_ptr<Connection> connection) {
      ++connections;
      server_.serve(std::move(connection));
    }));
    set_reign(0xf0000001);  // As long on the wire as a real one.
  }

  [[nodiscard]] batch::ReignId reign() const { return reign_; }
  void set_reign(batch::ReignId reign) { host.set_banner(reign_ = reign); }

  void save(batch::Report report, std::function<void(Result<>)> done) override {
    if (mood == Mood::hanging) return;
    if (mood == Mood::refusing || batch::slots_of(report).contains(poisoned) ||
        batch::slots_of(report).begin >= room_until)
      return done(fail("the disk is full"));
    ++saved;
    if (const auto* gap = std::get_if<batch::Gap>(&report)) {
      received_[gap->probe].gaps.push_back(*gap);
      received_[gap->probe].covered.add(gap->slots);
    } else {
      const batch::Header& header = std::get<batch::Batch>(report).header;
      Received& of_probe = received_[header.probe];
      const auto [held, first] = of_probe.batches.emplace(header.slot, header);
      EXPECT_TRUE(held->second == header) << "two different batches for slot " << header.slot;
      of_probe.resends += first ? 0 : 1;
      of_probe.arrivals.emplace(header.slot, world_.now());
      of_probe.covered.add(header.slot);
    }
    host.schedule(save_time, [done = std::move(done)] { done({}); });
  }
  void hear(config::ProbeId probe, uint64_t /*incarnation*/, const batch::ProbeStatus& status) override {
    received_[probe].status = status;
  }
  [[nodiscard]] std::shared_ptr<const batch::Directory> directory() const override { return published; }
  [[nodiscard]] std::optional<batch::Milestone> milestone() const override { return reached; }
  [[nodiscard]] batch::ReignId welcome(config::ProbeId /*probe*/, const batch::ProbeStatus& status) const override {
    return status.pin.reign == 0 || status.pin.reign == reign_ || status.pin.reign == succeeds ? reign_ : 0;
  }
  [[nodiscard]] batch::Allowance allowance() const override { return {.last_slot = last_slot}; }
  [[nodiscard]] bool knows_time() const override { return gives_pongs; }

  fakes::Host& host;
  Mood mood = Mood::saving;
  batch::ReignId succeeds = 0;
  bool gives_pongs = true;
  Nanos save_time = 5ms;
  Slot poisoned = latest_slot;
  Slot room_until = latest_slot;  ///< As on a disk that is nearly full.
  std::optional<Slot> last_slot;  ///< What it says of that.
  size_t saved = 0;
  size_t connections = 0;
  std::shared_ptr<const batch::Directory> published;
  std::optional<batch::Milestone> reached;

 private:
  fakes::World& world_;
  std::map<config::ProbeId, Received>& received_;
  batch::ReignId reign_ = 0;
  batch::ReportServer server_;
};

/// A probe's machine. Its tap sees distinct UDP packets at an even pace.
class TestProbe {
 public:
  static constexpr Nanos block_time = 50ms;

  TestProbe(fakes::World& world, ProbeSettings settings) : settings(std::move(settings)), world_(world) {}

  void boot() {
    host = &world_.boot({Role::probe, settings.name});
    host->set_clock_offset(clock_offset);
    ending.reset();
    probe = or_throw(Probe::start(*host, *disk, *host, settings, [this](Result<> outcome) {
      ending = std::move(outcome);
      host->crash(false);
    }));
    if (settings.capture != packet::CaptureKind::file) host->post([this] { capture(); });
  }

  void crash() {
    host->crash(true);
    probe.reset();
    disk->crash(world_.random());
  }

  /// One block's packets, which end at `until` on the tap's clock.
  void feed(Nanos until, bool ended = false) {
    const size_t count = packets_per_second * block_time / 1s;
    std::vector<std::array<uint8_t, 50>> packets(
        count,
        {0,  0, 0, 0, 0,  0, 0, 0, 0, 0, 0, 0, 8, 0,  0x45, 0, 0, 36, 0, 0, 0, 0, 64, 17, 0, 0,  // Ethernet, IPv4
         10, 1, 0, 1, 10, 2, 0, 1, 0, 9, 0, 9, 0, 16, 0,    0});                                 // Addresses, UDP
    std::vector<packet::Frame> frames;
    for (auto& bytes : packets) {
      ++packets_seen;
      bytes[23] = protocol;
      if (transit_subnets > 0 && packets_seen % 2 == 0) {
        bytes[27] = 2;
        bytes[28] = bytes[32] = packets_seen / 2 % transit_subnets;
        bytes[29] = 2;
      }
      std::memcpy(&bytes[42], &packets_seen, sizeof packets_seen);
      frames.push_back({until - block_time + block_time * frames.size() / count, bytes, 50});
    }
    if (other_frame) frames = {{until - block_time, *other_frame, static_cast<uint32_t>(other_frame->size())}};
    packet::CaptureBlock block{.frames = frames, .caught_up = true, .ended = ended};
    if (settings.capture == packet::CaptureKind::interface) block.read_through = until - reading_lag;
    probe->consume(block, {host->steady_now(), host->wall_now()});
  }

  ProbeSettings settings;
  std::unique_ptr<fakes::FakeDisk> disk = std::make_unique<fakes::FakeDisk>();
  fakes::Host* host = nullptr;
  std::unique_ptr<Probe> probe;
  std::optional<Result<>> ending;
  Nanos clock_offset{};
  Nanos stamp_lag{};
  Nanos reading_lag{};  ///< How long an interface may still hold back frames, beside those that it gives.
  size_t packets_per_second = 200;
  uint8_t protocol = 17;
  std::optional<Bytes> other_frame;  ///< If set, each block has this alone.
  uint8_t transit_subnets = 0;       ///< If any, every other packet is between such subnets of the other site.
  uint64_t packets_seen = 0;

 private:
  void capture() {
    feed(host->wall_now() - stamp_lag);
    host->schedule(block_time, [this] { capture(); });
  }

  fakes::World& world_;
};

class ProbeRig : public testing::Test {
 protected:
  static constexpr double usual_link_mbps = 400;
  static constexpr const char* declared_clock = "{ source = 'declared', max_error_us = 25 }";

  explicit ProbeRig(uint64_t seed = 1) : world(seed) {
    spdlog::set_level(std::getenv("SPDLOG_LEVEL") != nullptr ? spdlog::level::debug : spdlog::level::off);
    for (const char* name : {"c1", "c2", "c3"}) boot_collector(name);
    world.watch_wire([this](const std::string& from, const std::string&, size_t bytes) {
      if (!from.starts_with('p')) return;
      window_.emplace_back(world.now(), bytes);
      in_window_ += bytes;
      for (; window_.front().first <= world.now() - budget_window; window_.pop_front())
        in_window_ -= window_.front().second;
      peak_percent = std::max(peak_percent, static_cast<double>(in_window_) * 8 * 10 / (link_mbps * 1e6) * 100);
    });
  }

  /// Site "a" has the probes p0 to p3.
  static std::string network_text(int one_in = 1, const std::string& clock = declared_clock,
                                  double mbps = usual_link_mbps) {
    std::string text = fmt::format(
        "[sampling]\none_in = {}\n[[site]]\nname = 'a'\nprefixes = ['10.1.0.0/16']\nlink_mbps = {}\n"
        "[[site]]\nname = 'b'\nprefixes = ['10.2.0.0/16']\n",
        one_in, mbps);
    for (int number = 0; number < 4; ++number) {
      text += fmt::format("[[probe]]\nname = 'p{}'\nsite = 'a'\nposition = 'edge'\nclock = {}\n", number, clock);
    }
    return text;
  }

  TestCollector& boot_collector(const std::string& name) {
    return *(collectors[name] = std::make_unique<TestCollector>(world, name, received));
  }

  TestProbe& add_probe(const std::string& text = network_text()) {
    return probes.emplace_back(world,
                               ProbeSettings{.network = or_throw(config::parse_network(text, "test")),
                                             .name = fmt::format("p{}", probes.size()),
                                             .collectors = {{"c1", {"h", 1}}, {"c2", {"h", 2}}, {"c3", {"h", 3}}}});
  }

  Received& from(const TestProbe& probe) { return received[config::id_of(probe.settings.name)]; }
  TestCollector& collector_of(const TestProbe& probe) { return *collectors.at(probe.probe->view().collector); }

  void set_cut(const TestProbe& probe, bool cut) {
    for (const auto& [name, collector] : collectors) world.set_cut(probe.settings.name, name, cut);
  }
  void set_delay(const TestProbe& probe, Nanos delay) {
    for (const auto& [name, collector] : collectors) {
      world.link(probe.settings.name, name).delay = world.link(name, probe.settings.name).delay = delay;
    }
  }

  /// Whether collectors hold every slot up to `lag` ago.
  bool current(const TestProbe& probe, Nanos lag = 1s) {
    return from(probe).covered.contains({earliest_slot, slot_at(world.now() - lag)});
  }
  /// The longest time from the end of one of these slots until a collector had its batch.
  Nanos worst_lag(const TestProbe& probe, Nanos begin, Nanos end) {
    Nanos worst{};
    for (Slot slot = slot_at(begin); slot < slot_at(end); ++slot) {
      const auto found = from(probe).arrivals.find(slot);
      worst = std::max(worst, found == from(probe).arrivals.end() ? Nanos::max() : found->second - start_of(slot + 1));
    }
    return worst;
  }

  fakes::World world;
  std::map<config::ProbeId, Received> received;
  std::map<std::string, std::unique_ptr<TestCollector>> collectors;
  std::deque<TestProbe> probes;
  double link_mbps = usual_link_mbps;
  double peak_percent = 0;  ///< Of the link, in the busiest 100 ms.

 private:
  std::deque<std::pair<Nanos, size_t>> window_;
  size_t in_window_ = 0;
};

}  // namespace sojourn::probe
