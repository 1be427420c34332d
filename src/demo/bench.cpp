#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "demo/audit.h"
#include "demo/demo.h"
#include "demo/latency.h"
#include "demo/local_run.h"
#include "demo/real_time.h"
#include "demo/usage.h"
#include "io/cores.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;
using emulator::in_seconds;

/// How long collectors that are behind get to catch up, and how long those that have fallen idle do.
constexpr Nanos catch_up_patience = 120s;
constexpr Nanos idle_patience = 30s;
constexpr Nanos idle_enough = 2s;
constexpr Nanos usage_interval = 500ms;
constexpr size_t memory_points = 10;

double mebibytes(uint64_t bytes) { return static_cast<double>(bytes) / (1 << 20); }
double per(double amount, uint64_t count) { return amount / static_cast<double>(std::max<uint64_t>(count, 1)); }

/// Costs from the start of the traffic on.
class Costs {
 public:
  Costs(const Emulation& emulation, const LocalRun& run) : emulation_(emulation), run_(run) {}

  void step() {
    const Nanos time = time_into(emulation_);
    if (time < next_sample_) return;
    next_sample_ = time + usage_interval;
    sample();
    if (moments_.empty()) {
      for (RoleUsage* role : {&collectors_, &etcd_, &probes_}) role->restart_cpu();
      bytes_before_ = wire_bytes();
      players_cpu_before_ = players_cpu_;
    }
    if (!moments_.empty() && time >= emulation_.traffic_end()) return;
    moments_.push_back({time, {probes_.cpu(), etcd_.cpu(), collectors_.cpu()}, collectors_.resident_bytes()});
  }

  void sample() {
    collectors_.sample(run_.cluster().collectors());
    etcd_.sample(run_.cluster().etcd());
    probes_.sample(run_.cluster().probes());
    relay_cpu_ = run_.relay().cpu();
    players_cpu_ = Players::cpu();
    sampled_at_ = time_into(emulation_);
  }

  [[nodiscard]] std::string describe_roles(const FeedFigures& feed, const ReadFigures& reads) const {
    const Nanos players_cpu = players_cpu_ - players_cpu_before_;
    std::string text = fmt::format(
        "cores for emulation, not part of Sojourn: generators {:.2f}, relay {:.2f}, readers {:.2f}, players {:.2f}\n",
        cores(feed.cpu), cores(relay_cpu_), cores(reads.cpu), cores(players_cpu));
    text += fmt::format("CPU seconds to make a million records, in generators, probes and players: {:.2f}\n",
                        1e6 * per(in_seconds(feed.cpu + probes_.cpu() + players_cpu), feed.records));
    text += fmt::format(
        "in all: CPU time of the first {:.0f} s over the seconds of traffic; steady: its second half alone\n",
        in_seconds(sampled_at_));
    const Moment& middle = moments_[moments_.size() / 2];
    const Moment& last = moments_.back();
    size_t index = 0;
    for (const auto& [name, role] : {std::pair("probes", &probes_), {"etcd", &etcd_}, {"collectors", &collectors_}}) {
      const double steady = in_seconds(last.cpu[index] - middle.cpu[index]) / in_seconds(last.time - middle.time);
      text += fmt::format("{}: {:.2f} cores in all, {:.2f} steady, largest process {:.0f} MiB\n", name,
                          cores(role->cpu()), steady, mebibytes(role->peak_bytes()));
      ++index;
    }
    std::vector<double> memory;
    for (size_t point = 1; point <= memory_points; ++point) {
      memory.push_back(mebibytes(moments_[(moments_.size() - 1) * point / memory_points].collector_bytes));
    }
    text += fmt::format("largest collector after each tenth of the run: {:.0f} MiB\n", fmt::join(memory, " "));
    return text + fmt::format("records per collector CPU second: {:.0f}\n",
                              static_cast<double>(feed.records) / in_seconds(collectors_.cpu()));
  }

  [[nodiscard]] std::string describe_links(uint64_t records) const {
    double least = 0;
    double most = 0;
    Nanos lateness{};
    for (size_t site = 0; const LinkMeter& meter : run_.relay().meters()) {
      const double one_percent = emulation_.scenario().group_of(site++).link_mbps * 1e4;
      least = std::max(least, meter.least_peak_bits_per_second() / one_percent);
      if (meter.peak_bits_per_second() / one_percent > most) lateness = meter.peak_lateness();
      most = std::max(most, meter.peak_bits_per_second() / one_percent);
    }
    return fmt::format(
               "peak report rate in any 100 ms: at least {:.3f}% of its link, and {:.3f}% as read, up to {} ms late\n",
               least, most, lateness / 1ms) +
           fmt::format("wire bytes per record: {:.2f}\n",
                       per(static_cast<double>(wire_bytes() - bytes_before_), records));
  }

 private:
  struct Moment {
    Nanos time;
    std::array<Nanos, 3> cpu;  ///< Of probes, etcd and collectors.
    uint64_t collector_bytes;
  };

  [[nodiscard]] double cores(Nanos cpu) const { return in_seconds(cpu) / in_seconds(emulation_.traffic_end()); }

  [[nodiscard]] uint64_t wire_bytes() const {
    uint64_t total = 0;
    for (const LinkMeter& meter : run_.relay().meters()) total += meter.wire_bytes();
    return total;
  }

  const Emulation& emulation_;
  const LocalRun& run_;
  Nanos next_sample_ = -100ms;
  RoleUsage collectors_;
  RoleUsage etcd_;
  RoleUsage probes_;
  Nanos relay_cpu_{};
  Nanos players_cpu_{};
  Nanos players_cpu_before_{};
  Nanos sampled_at_{};
  uint64_t bytes_before_ = 0;
  std::vector<Moment> moments_;  ///< While the traffic ran.
};

Result<std::string> read_status(const Apis& apis) {
  ClusterClient client(apis, 0, 10s);
  Result<std::string> status = client.get(api::Target("/api/v1/status"));
  if (!status) status = client.get(api::Target("/api/v1/status"));
  return status;
}

/// By the probes' own word, since the emulator cannot know what automatic rates keep.
uint64_t records_reported(const Apis& apis) {
  const Result<std::string> status = read_status(apis);
  if (!status) return 0;
  uint64_t records = 0;
  const boost::json::value json = boost::json::parse(*status);
  for (const boost::json::value& probe : json.at("probes").as_array())
    records += probe.at("reports").at("records").to_number<uint64_t>();
  return records;
}

std::string describe_storage(const Apis& apis, uint64_t records) {
  const Result<std::string> status = read_status(apis);
  if (!status) return fmt::format("stored bytes per record: no answer: {}\n", status.error().message);
  double bytes = 0;
  size_t answering = 0;
  const boost::json::value json = boost::json::parse(*status);
  for (const boost::json::value& collector : json.at("collectors").as_array()) {
    if (!collector.at("reachable").as_bool()) continue;
    bytes += collector.at("result_bytes").to_number<double>();
    ++answering;
  }
  const double copies = std::min(3.0, static_cast<double>(apis.size())) * static_cast<double>(answering) /
                        static_cast<double>(apis.size());
  return fmt::format("stored bytes per record, for one copy: {:.2f}\n", per(bytes / copies, records));
}

std::string describe_load(const RunSettings& settings, const Emulation& emulation, const FeedFigures& feed) {
  const double seconds = in_seconds(emulation.traffic_end());
  std::string text =
      fmt::format("{}, seed {}, {:.0f} s on {} cores: {} sites, {} probes, {} collectors, {} readers, {}\n",
                  settings.scenario.name, settings.seed, seconds, io::core_count(), emulation.sites().size(),
                  emulation.taps().size(), settings.scenario.cluster.collectors, settings.readers,
                  settings.scenario.is_auto ? "automatic rates" : fmt::format("1 in {}", settings.scenario.one_in));
  text += fmt::format("{:.0f} records/s; {:.0f} frames/s a probe ({}); frames reached probes up to {:.3f} s late\n",
                      static_cast<double>(feed.records) / seconds,
                      per(static_cast<double>(feed.frames), emulation.taps().size()) / seconds,
                      settings.scenario.traffic.every_frame ? "every frame" : "generators skip what would not be kept",
                      in_seconds(feed.worst_lag));
  if (!feed.abandoned.empty())
    text += fmt::format("{} probes were no longer fed, such as {}\n", feed.abandoned.size(), feed.abandoned.front());
  return text;
}

}  // namespace

Result<> run_bench(const RunSettings& settings) {
  catch_signals(FirstSignal::abandons_run);
  const auto started = LocalRun::start(settings);
  SOJOURN_TRY(started);
  LocalRun& run = **started;
  const Emulation& emulation = *run.emulation();
  const Apis apis = run.apis();

  Record record;
  Readers readers(run.emulation(), apis, settings.readers, record);
  Costs costs(emulation, run);
  Result<FeedFigures> feed = run.play([&] { costs.step(); });
  SOJOURN_TRY(feed);
  const PlayFigures played = run.played();
  if (!played.problems.empty()) return fail("a player stopped: {}", played.problems.front());
  feed->frames += played.frames;
  feed->records += played.records;
  feed->worst_lag = std::max(feed->worst_lag, played.worst_lag);
  // Waiting for the final rows reads them all, which is no part of the load. Costs stop when the followers fall idle.
  const Nanos deadline = wall_now() + catch_up_patience;
  for (; readers.idle_for() < idle_enough && wall_now() < deadline && !abandoned(); std::this_thread::sleep_for(100ms))
    costs.step();
  costs.sample();
  if (settings.scenario.is_auto) feed->records = records_reported(apis);
  const std::string links = costs.describe_links(feed->records);
  const Result<> settled = await_rows_while_they_come(emulation, apis, idle_patience, readers);
  const ReadFigures reads = readers.stop();
  const std::string figures = describe_load(settings, emulation, *feed) +
                              (played.players > 0 ? played.describe() : "") + describe_reads(emulation, reads) +
                              costs.describe_roles(*feed, reads) + describe_storage(apis, feed->records) + links +
                              describe_time_to_final(emulation, reads);
  if (!settled) {
    run.keep_folder();
    fmt::print("{}", figures);
    return fail("nothing was checked: {}; the logs are in {}", settled.error().message, run.folder().string());
  }
  const Nanos audit_began = wall_now();
  const Nanos cpu_before_audit = cpu_of_process();
  const emulator::Score score = audit(emulation, apis, record, settings.flow_seconds);
  if (abandoned()) return fail("interrupted");
  fmt::print("{}the check took {:.1f} s, and {:.1f} CPU seconds outside the cluster\n{}", score.summary(),
             in_seconds(wall_now() - audit_began), in_seconds(cpu_of_process() - cpu_before_audit), figures);
  const Result<> outcome = score.outcome();
  if (outcome) return {};
  run.keep_folder();
  return fail("{}; the logs are in {}", outcome.error().message, run.folder().string());
}

}  // namespace sojourn::demo
