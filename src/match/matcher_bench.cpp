// Times the matcher from encoded slices onwards, on one thread.
//
//   matcher_bench batch [RECORDS.csv]   all input first, then rows with their statistics. The file gets the same
//                                       records, for bench/matcher_vs_duckdb.py.
//   matcher_bench live [SCENARIO]       as a collector calls it, with every verdict checked against the truth. It takes
//                                       one lane in four of the scenario, by default the reference load.
#include <fmt/os.h>
#include <jemalloc/jemalloc.h>

#include <ctime>
#include <set>

#include "base/allocator_settings.h"
#include "batch/slicer.h"
#include "emulator/chance.h"
#include "emulator/check/checker.h"
#include "emulator/traffic.h"
#include "match/matcher.h"

namespace sojourn::match {
namespace {

/// Four probes on each of 132 paths for 10 seconds: 4 M records, 50,000 flows, 1% loss and 0.5% duplicates.
constexpr std::string_view batch_scenario = R"(
seconds = 10
sites = { count = 12, edges = 1, handoffs = 1 }
traffic = { packets_per_second = 160000, flows = 50000, loss_share = 0.01 }
path = [{ share = 0.005, duplicate_after_ms = 0.5 }]
)";
constexpr Second live_seconds = 12;
constexpr size_t live_lane_share = 4;
/// A collector judges a second once its probes are this many slots past its end, and again when the wait is over.
constexpr std::array<Slot, 3> checkpoints{1, 2, 3};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
size_t bytes_in_use() {
  uint64_t refresh = 1;
  mallctl("epoch", nullptr, nullptr, &refresh, sizeof refresh);
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("stats.allocated", &bytes, &size, nullptr, 0);
  return bytes;
}

/// The emulator's packets as batches, without the detour through frames.
struct Load {
  emulator::EmulationPtr emulation;
  config::NetworkPtr network;
  std::set<config::Lane> lanes;
  SlotRange seconds;
  std::map<Slot, std::vector<batch::Batch>> batches;
  uint64_t records = 0;

  /// Takes one lane in `lane_share`, and the packets that pass `keep`. Records are also written to `csv`, unless that
  /// is null.
  Load(emulator::Scenario scenario, size_t lane_share, const std::function<bool(const emulator::Packet&)>& keep,
       fmt::ostream* csv)
      : emulation(or_throw(emulator::Emulation::create(std::move(scenario), 1))),
        network(or_throw(emulation->network())),
        seconds{emulation->start() - 1, emulation->start() + emulation->last_arrival() / 1s + 1},
        csv_(csv) {
    std::vector<emulator::Packet> packets;
    for (const emulator::Route& route : emulation->routes()) {
      if (!takes(route, lane_share)) continue;
      lanes.insert(config::Lane::between(site_id(route.src), site_id(route.dst)));
      for (emulator::Tick tick = 0; tick * emulator::tick_length < emulation->traffic_end(); ++tick) {
        packets.clear();
        make_packets(*emulation, route, tick, packets);
        for (const emulator::Packet& packet : packets) {
          if (keep(packet)) capture(route, packet);
        }
      }
    }
    for (size_t tap = 0; tap < emulation->taps().size(); ++tap) seal(tap);
  }

  static bool takes(const emulator::Route& route, size_t lane_share) {
    return (route.src + route.dst) % lane_share == 1 % lane_share;
  }

 private:
  [[nodiscard]] config::SiteId site_id(size_t site) const { return config::id_of(emulation->sites()[site].name); }
  [[nodiscard]] uint8_t one_in_log2() const { return std::countr_zero(network->one_in); }
  static bool is_declared(const emulator::Tap& tap) { return tap.clock.rule.source == emulator::Source::declared; }

  void capture(const emulator::Route& route, const emulator::Packet& packet) {
    for (int stage = 0; stage < emulator::stage_count_with_hubs; ++stage) {
      for (const size_t index : route.stages.at(stage)) {
        const emulator::Tap& tap = emulation->taps()[index];
        const emulator::Sighting sighting = sight(tap, packet, stage);
        if (!sighting.seen) continue;
        const emulator::Datagram datagram = datagram_at(route, packet, stage);
        const Nanos at = packet.at.at(stage);
        packet::Sample sample{.stamp = is_declared(tap) ? emulation->stamp(tap, at) : emulation->start() * 1s + at,
                              .digest = emulator::key_of(datagram.identity, datagram.flow.proto),
                              .flow = datagram.flow,
                              .peer = site_id(stage < 2 ? route.dst : route.src),
                              .direction = stage < 2 ? packet::Direction::outbound : packet::Direction::inbound,
                              .one_in_log2 = one_in_log2()};
        if (emulator::is_at_a_hub(stage)) {
          sample.peer = packet::peer_between(site_id(route.src), site_id(route.dst));
          sample.direction = packet::Direction::through;
          sample.hop_limit = datagram.ttl;
        }
        record(index, stage, sample, 0ns);
        if (sighting.doubled_after > 0ns) record(index, stage, sample, sighting.doubled_after);
        if (packet.is_duplicated_at(stage)) record(index, stage, sample, packet.duplicate_after);
      }
    }
  }

  void record(size_t tap, int stage, packet::Sample sample, Nanos later) {
    sample.stamp = std::chrono::floor<Micros>(sample.stamp + later);
    samples_[{tap, slot_at(sample.stamp)}].push_back(sample);
    if (csv_ == nullptr) return;
    const size_t flow = flow_numbers_.try_emplace(sample.flow, flow_numbers_.size()).first->second;
    csv_->print("{},{},{},{}\n", stage, sample.digest, sample.stamp.count(), flow);
  }

  void seal(size_t index) {
    const emulator::Tap& tap = emulation->taps()[index];
    batch::Slicer slicer;
    for (Slot slot = reach(*network, seconds.begin, 1s).begin; slot < reach(*network, seconds.end, 1s).end; ++slot) {
      batch::Batch& batch = batches[slot].emplace_back();
      batch.header = {
          .probe = config::id_of(tap.name), .site = site_id(tap.site), .slot = slot, .one_in_log2 = one_in_log2()};
      batch.header.clock = {.start = start_of(slot), .axis_error = is_declared(tap) ? 25us : 60ms};
      if (is_declared(tap)) batch.header.clock.anchor = {.error = 25us};
      const auto samples = samples_.extract({index, slot});
      slicer.fill(batch, samples ? samples.mapped() : std::span<const packet::Sample>(), SIZE_MAX);
      records += batch.header.records;
    }
  }

  fmt::ostream* csv_;
  std::map<std::pair<size_t, Slot>, std::vector<packet::Sample>> samples_;
  boost::unordered_flat_map<FlowKey, size_t> flow_numbers_;
};

void print_speed(const Load& load, double cpu) {
  fmt::print("{} records, {:.3f} CPU seconds, {:.1f} ns a record, {:.2f} M records per CPU second\n", load.records, cpu,
             cpu * 1e9 / load.records, load.records / cpu / 1e6);
}

void run_batch(const char* csv_name) {
  std::optional<fmt::ostream> csv;
  if (csv_name != nullptr) csv.emplace(fmt::output_file(csv_name));
  // The SQL files a packet under its first probe's second on every segment, so it agrees only on packets like these.
  const auto stays_in_its_second = [](const emulator::Packet& packet) {
    const Nanos last = packet.at[2] != emulator::never ? packet.at[2] : packet.at[0];
    return (packet.at[0] + 999ms) / 1s == (last + 1001ms) / 1s;
  };
  const Load load(or_throw(emulator::parse_scenario(batch_scenario, "batch")), 1, stays_in_its_second,
                  csv ? &*csv : nullptr);

  std::array<int64_t, 4> totals{};
  const auto add_up = [&](const results::Row& row) {
    ++totals[0];
    totals[1] += row.sent();
    totals[2] += row.delay ? row.delay->count : 0;
    totals[3] += row.delay ? static_cast<int64_t>(row.delay->p99) : 0;
  };
  const double began = cpu_seconds();
  {
    Matcher matcher(load.network);
    for (const auto& [slot, batches] : load.batches) {
      for (const batch::Batch& batch : batches) matcher.add(batch);
    }
    for (const config::Lane lane : load.lanes) {
      for (Second second = load.seconds.begin; second < load.seconds.end; ++second) {
        for (const Verdict& verdict : matcher.judge(lane, second).verdicts) {
          results::for_each_row(verdict, results::RowKind::flow, results::State::final, add_up);
        }
      }
    }
  }
  print_speed(load, cpu_seconds() - began);
  fmt::print("totals: {} rows, {} sent, {} matched, {} p99 sum\n", totals[0], totals[1], totals[2], totals[3]);
}

class LiveRun {
 public:
  explicit LiveRun(const Load& load) : load_(load), matcher_(load.network) {
    for (const emulator::Route& route : load.emulation->routes()) {
      if (!Load::takes(route, live_lane_share)) continue;
      const auto& sites = load.emulation->sites();
      checkers_.try_emplace({sites[route.src].name, sites[route.dst].name}, *load.emulation, route);
    }
  }

  bool run() {
    size_t held_bytes = 0;
    for (const auto& [slot, batches] : load_.batches) {
      const double began = cpu_seconds();
      for (const batch::Batch& batch : batches) matcher_.add(batch);
      advance(slot + 1);
      cpu_ += cpu_seconds() - began;
      for (const Verdict& verdict : std::exchange(settled_, {}))
        kept_[{verdict.src_site, verdict.dst_site}][verdict.time].push_back(verdict);
      if (slot == first_slot_of(load_.emulation->start() + live_seconds) - 1) held_bytes = bytes_held();
    }
    const emulator::Score score = check();
    fmt::print("{}settled segments with traffic, by slots past the second's end:", score.summary());
    for (const auto& [slots, count] : settled_after_) fmt::print(" {}: {}", slots, count);
    fmt::print("\n{:.0f} bytes held for each record a second\n",
               static_cast<double>(held_bytes) * live_seconds / load_.records);
    print_speed(load_, cpu_);
    return score.wrong() == 0;
  }

 private:
  void advance(Slot horizon) {
    for (Second second = load_.seconds.begin; second < load_.seconds.end; ++second) {
      const Slot past = horizon - first_slot_of(second + 1);
      if (std::ranges::count(checkpoints, past) == 0 && horizon < reach(*load_.network, second, 0ns).end) continue;
      for (const config::Lane lane : load_.lanes) judge(lane, second, past);
    }
    const Second oldest = second_of(horizon - reach(*load_.network, 0, 0ns).end) - 1;
    matcher_.forget({earliest_slot, reach(*load_.network, oldest, 0ns).begin});
  }

  void judge(config::Lane lane, Second second, Slot past) {
    SegmentSet& done = done_[{second, lane}];
    if (done == all_segments) return;
    Judgement judgement =
        matcher_.judge(lane, second, ~done, past == checkpoints[0] ? Unsettled::rows : Unsettled::nothing);
    done |= judgement.settled;
    for (Verdict& verdict : judgement.verdicts) {
      std::erase_if(verdict.segments, [](const auto& segment) { return !segment.settled || segment.entries.empty(); });
      if (verdict.segments.empty()) continue;
      settled_after_[past] += verdict.segments.size();
      settled_.push_back(std::move(verdict));
    }
  }

  /// By the matcher. A second copy of the verdicts shows how much of the memory in use is theirs.
  [[nodiscard]] size_t bytes_held() const {
    const size_t in_use = bytes_in_use();
    const auto copy = kept_;  // NOLINT(performance-unnecessary-copy-initialization)
    return in_use - (bytes_in_use() - in_use) - bytes_at_start_;
  }

  emulator::Score check() {
    emulator::Score score;
    for (auto& [sites, checker] : checkers_) {
      for (const auto& [second, verdicts] : kept_[sites]) {
        std::vector<results::Row> rows;
        for (const Verdict& verdict : verdicts) {
          for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
            results::for_each_row(verdict, kind, results::State::final, [&](const auto& row) { rows.push_back(row); });
          }
        }
        checker.check(second, rows);
      }
      score += checker.finish();
    }
    return score;
  }

  using Sites = std::pair<std::string, std::string>;
  const Load& load_;
  size_t bytes_at_start_ = bytes_in_use();
  Matcher matcher_;
  std::map<std::pair<Second, config::Lane>, SegmentSet> done_;
  std::map<Sites, emulator::RouteChecker> checkers_;
  std::vector<Verdict> settled_;
  std::map<Sites, std::map<Second, std::vector<Verdict>>> kept_;

  std::map<Slot, size_t> settled_after_;
  double cpu_ = 0;
};

}  // namespace
}  // namespace sojourn::match

int main(int argc, char** argv) {
  using namespace sojourn;
  const std::string_view mode = argc > 1 ? argv[1] : "batch";
  if (mode == "batch") {
    match::run_batch(argc > 2 ? argv[2] : nullptr);
    return 0;
  }
  emulator::Scenario scenario = or_throw(emulator::load_scenario(argc > 2 ? argv[2] : "reference"));
  scenario.seconds = match::live_seconds;
  const match::Load load(
      scenario, match::live_lane_share, [](const emulator::Packet&) { return true; }, nullptr);
  return match::LiveRun(load).run() ? 0 : 1;
}
