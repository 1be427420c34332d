// What results cost to encode, store, roll up and read (docs/performance.md). One archive holds every shard and one
// thread does all the work, where a cluster spreads reads over its collectors. A recording of the real matcher's
// verdicts is played in a loop, with new times.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "io/folder_disk.h"
#include "recording.h"
#include "results/row_text.h"
#include "samples/archive_rig.h"
#include "store/inventory.h"

namespace sojourn::bench {
namespace {

using results::Answer;
using results::Order;
using results::Query;
using results::RowKind;
using results::Shard;
using samples::midnight;

/// As a shard commits them at the reference load.
constexpr size_t blocks_a_second = 15;
/// With the usual loss wait.
constexpr Second provisional_seconds = 3;

struct Options {
  std::string folder;
  std::string scenario = "reference";
  uint64_t seed = 1;
  Second recorded_seconds = 60;
  Second seconds = 200;
  std::optional<size_t> only_shard;
  std::string only_queries;
  int repeats = 20;
  bool keep = false;
};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double cpu_of(const std::function<void()>& work) {
  const double before = cpu_seconds();
  work();
  return cpu_seconds() - before;
}

/// Segments with loss settle a loss wait after the others, and so go into another block.
match::Verdict part_of(match::Verdict verdict, bool lossy) {
  std::erase_if(verdict.segments, [&](const match::SegmentVerdict& one) {
    return std::ranges::any_of(one.entries, [](const auto& entry) { return entry.path.counts.lost > 0; }) != lossy;
  });
  return verdict;
}

struct Draft {
  std::vector<match::Verdict> settled;  ///< Without their rows.
  std::vector<results::Sheet> sheets;
};

struct RecordedSecond {
  std::map<Shard, std::array<Draft, blocks_a_second>> drafts;
  std::map<Shard, uint64_t> records;  ///< Each packet at each stage that saw it.
  std::map<Shard, uint64_t> wan_sent;
};

/// One flow of the busiest direction, to follow.
struct Sample {
  size_t flows = 0;
  std::string src_site;
  std::string dst_site;
  FlowKey flow;
};

class Bench {
 public:
  explicit Bench(Options options) : options_(std::move(options)), disk_(or_throw(io::open_folder(options_.folder))) {}

  void encode() {
    double cpu = 0;
    replay(*disk_, options_.scenario, options_.seed, options_.recorded_seconds, [&](const auto& verdicts) {
      const auto number = static_cast<Second>(recording_.size());
      RecordedSecond& second = recording_.emplace_back();
      std::map<std::pair<Shard, size_t>, std::vector<match::Verdict>> blocks;
      for (const match::Verdict& verdict : verdicts) {
        const auto lane = config::Lane::between(config::id_of(verdict.src_site), config::id_of(verdict.dst_site));
        const Shard shard = store::shard_of(lane);
        if (options_.only_shard.value_or(shard) != shard) continue;
        for (const bool lossy : {false, true}) {
          const size_t turn = (lane.low / 7 + lane.high / 7 + (lossy ? blocks_a_second / 2 : 0)) % blocks_a_second;
          blocks[{shard, turn}].push_back(part_of(verdict, lossy));
        }
        count(verdict, shard, second);
        if (number < provisional_seconds) hold_as_provisional(verdict, number);
      }
      for (const auto& [key, some] : blocks) {
        SharedBytes body;
        cpu += cpu_of([&, &some = some] { std::ignore = results::hash_of_body(body = results::encode_body(some)); });
        Draft& draft = second.drafts[key.first][key.second];
        draft.sheets = or_throw(results::sheets_of(body));
        for (const match::Verdict& verdict : some) {
          draft.settled.push_back({.src_site = verdict.src_site, .dst_site = verdict.dst_site});
          for (const auto& one : verdict.segments) draft.settled.back().segments.push_back({one.segment, true});
        }
      }
    });
    fmt::print("encode and hash          {:8.4f} cores\n", cpu / static_cast<double>(recording_.size()));
  }

  void store() {
    clear();
    archive_ = or_throw(store::Archive::open(*disk_));
    std::map<Shard, samples::ChainMaker> makers;
    double commit_cpu = 0;
    double upkeep_cpu = 0;
    uint64_t records = 0;
    for (Second second = 0; second < options_.seconds; ++second) {
      RecordedSecond& recorded = recording_[second % recording_.size()];
      for (const auto& [shard, count] : recorded.records) records += count;
      for (size_t turn = 0; turn < blocks_a_second; ++turn) {
        std::vector<results::Block> blocks;
        for (auto& [shard, drafts] : recorded.drafts) {
          for (match::Verdict& verdict : drafts[turn].settled) verdict.time = midnight + second;
          for (results::Sheet& sheet : drafts[turn].sheets) sheet.name.time = midnight + second;
          auto& maker = makers.try_emplace(shard, shard).first->second;
          blocks.push_back(maker.next(drafts[turn].settled, results::body_of(drafts[turn].sheets)));
        }
        commit_cpu += cpu_of([&] {
          or_throw(archive_->stage(blocks));
          for (const auto& [header, body] : blocks)
            or_throw(archive_->commit(header.shard, header.height, hash_of(header)));
        });
      }
      upkeep_cpu += cpu_of([&] { or_throw(archive_->maintain(std::chrono::seconds(second), {})); });
    }
    // Roll-ups come in bursts, so the last of them is let finish and is counted.
    for (uint64_t before = 0; std::exchange(before, bytes_on_disk()) != bytes_on_disk();) {
      upkeep_cpu += cpu_of([&] { or_throw(archive_->maintain(std::chrono::seconds(options_.seconds), {})); });
    }
    const auto seconds = static_cast<double>(options_.seconds);
    fmt::print("stage and commit         {:8.4f} cores a replica\n", commit_cpu / seconds);
    fmt::print("seal and roll up         {:8.4f} cores a replica\n", upkeep_cpu / seconds);
    fmt::print("load                     {:8.0f} records/s for {} s\n", static_cast<double>(records) / seconds,
               seconds);
    print_sizes(records);
  }

  void read_many() {
    const Second end = midnight + options_.seconds;
    const Query matrix{.start = end - 10, .end = end, .step = 0, .segment = results::Segment::wan, .limit = 100'000};
    time_query("live matrix, 10 s", matrix,
               [&](const Answer& answer) { return total_sent(answer) == wan_sent(matrix); });
    const Query page{.start = end - 30, .end = end - 29, .state = results::State::final};
    time_query("all paths of 1 s", page, [](const Answer& answer) { return !answer.rows.empty(); });
    for (const auto& [name, kind] : {std::pair("paths", RowKind::path), {"flows", RowKind::flow}}) {
      time_query(
          fmt::format("first page of {}", name), {.kind = kind, .end = end, .state = results::State::final},
          [](const Answer& answer) { return !answer.next.empty(); }, 1);
    }
    const Query all_time{
        .start = midnight + 1, .end = end, .step = 0, .segment = results::Segment::wan, .limit = 100'000};
    time_query("every path, whole time", all_time,
               [&](const Answer& answer) { return total_sent(answer) == wan_sent(all_time); });
  }

  /// What the API asks for long periods. Each covers the whole hours stored, as a month's report mostly does.
  void read_surveys() {
    const Second hours = options_.seconds / 3600;
    if (hours == 0) return;
    Query report{.start = midnight,
                 .end = midnight + hours * 3600,
                 .step = 0,
                 .segment = results::Segment::wan,
                 .limit = results::no_limit,
                 .by_carrier = true};
    const auto has_all = [&](const Answer& answer) { return total_sent(answer) == wan_sent(report); };
    time_query(fmt::format("survey {} h: report", hours), report, has_all);
    Query incidents = report;
    incidents.state = results::State::final;
    incidents.episodes = true;
    const auto is_whole = [](const Answer& answer) { return answer.next.empty(); };
    time_query(fmt::format("survey {} h: wan incidents", hours), incidents, is_whole);
    incidents.segment.reset();
    time_query(fmt::format("survey {} h: all incidents", hours), incidents, is_whole);
    Query watch = report;
    watch.kind = RowKind::flow;
    watch.pools = true;
    watch.flows = {{.dst_port = config::PortRange{sample_.flow.dst_port, sample_.flow.dst_port}}};
    time_query(fmt::format("survey {} h: port watch", hours), watch,
               [](const Answer& answer) { return total_sent(answer) > 0; });
  }

  void read_few() {
    const Second end = midnight + options_.seconds;
    for (const auto& [name, order] :
         {std::pair("loss", Order::loss), {"delay", Order::delay}, {"variation", Order::variation}}) {
      Query worst{.kind = RowKind::flow,
                  .start = end - 60,
                  .end = end,
                  .step = 0,
                  .segment = results::Segment::wan,
                  .order = order,
                  .limit = 100};
      const auto is_full = [](const Answer& answer) { return answer.rows.size() == 100; };
      time_query(fmt::format("worst 100, {}", name), worst, is_full);
      worst.start = std::max(midnight, end / 60 * 60 - 3600);
      time_query(fmt::format("the same over {} min", (end - worst.start) / 60), worst, is_full);
    }
    const Query live{.kind = RowKind::flow,
                     .start = end + provisional_seconds - 60,
                     .end = end + provisional_seconds,
                     .step = 0,
                     .segment = results::Segment::wan,
                     .order = Order::loss,
                     .limit = 100};
    time_query("worst 100, loss, live", live, [](const Answer& answer) { return answer.rows.size() == 100; });
    Query flow{.kind = RowKind::flow,
               .start = midnight,
               .end = end,
               .step = 60,
               .src_site = sample_.src_site,
               .dst_site = sample_.dst_site,
               .segment = results::Segment::wan};
    flow.flows = {{Prefix{sample_.flow.src, 128}, Prefix{sample_.flow.dst, 128}, sample_.flow.proto,
                   config::PortRange{sample_.flow.src_port, sample_.flow.src_port},
                   config::PortRange{sample_.flow.dst_port, sample_.flow.dst_port}}};
    uint64_t sent = 0;
    time_query("one flow, by minute", flow, [&](const Answer& answer) { return (sent = total_sent(answer)) > 0; });
    flow.step = 1;
    time_query("one flow, by second", flow, [&](const Answer& answer) { return total_sent(answer) == sent; });
    flow.step = 60;
    flow.src_site = flow.dst_site = std::nullopt;
    time_query("one flow, no sites given", flow, [&](const Answer& answer) { return total_sent(answer) == sent; });
    time_export({.kind = RowKind::flow, .start = end - 1, .end = end});
  }

  void restart() {
    archive_.reset();
    const auto began = std::chrono::steady_clock::now();
    archive_ = or_throw(store::Archive::open(*disk_));
    fmt::print("start-up                 {:8.0f} ms, {} files\n", milliseconds_since(began),
               or_throw(disk_->list("results/")).size());
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("peak memory              {:8} MiB, with the recording\n", usage.ru_maxrss >> 10);
  }

  [[nodiscard]] bool has_archive() const { return bytes_on_disk() > 0; }

  void clear() {
    archive_.reset();
    for (const FileInfo& file : or_throw(disk_->list("results/"))) or_throw(disk_->remove(file.name));
  }

 private:
  static double milliseconds_since(std::chrono::steady_clock::time_point began) {
    return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - began).count();
  }

  static uint64_t total_sent(const Answer& answer) {
    uint64_t sent = 0;
    for (const results::Row& row : answer.rows) sent += row.sent();
    return sent;
  }

  /// These follow the stored seconds. Only the oldest has waited long enough to show loss.
  void hold_as_provisional(match::Verdict verdict, Second number) {
    verdict.time = midnight + options_.seconds + number;
    for (match::SegmentVerdict& one : verdict.segments) {
      for (match::Entry& entry : one.entries) {
        for (match::Tally& tally : entry.flows) {
          if (number > 0) tally.counts.pending += std::exchange(tally.counts.lost, 0);
        }
      }
    }
    provisional_.push_back(std::move(verdict));
  }

  void count(const match::Verdict& verdict, Shard shard, RecordedSecond& second) {
    for (const match::SegmentVerdict& one : verdict.segments) {
      for (const match::Entry& entry : one.entries) {
        const match::Counts& counts = entry.path.counts;
        second.records[shard] += one.segment == results::Segment::end_to_end ? counts.delivered : counts.sent();
        if (one.segment != results::Segment::wan) continue;
        second.wan_sent[shard] += counts.sent();
        if (entry.flows.size() <= sample_.flows) continue;
        const auto busiest = std::ranges::max(entry.flows, {}, &match::Tally::timed);
        sample_ = {entry.flows.size(), verdict.src_site, verdict.dst_site, verdict.flows[busiest.flow]};
      }
    }
  }

  [[nodiscard]] uint64_t wan_sent(const Query& query) const {
    uint64_t sent = 0;
    for (Second time = query.start; time < query.end; ++time) {
      for (const auto& [shard, count] : recording_[(time - midnight) % recording_.size()].wan_sent) sent += count;
    }
    return sent;
  }

  [[nodiscard]] uint64_t bytes_on_disk() const {
    uint64_t bytes = 0;
    for (const FileInfo& file : or_throw(disk_->list("results/"))) bytes += file.size;
    return bytes;
  }

  void print_sizes(uint64_t records) const {
    std::map<std::string, uint64_t> bytes;
    for (const FileInfo& file : or_throw(disk_->list("results/"))) {
      const std::string name = file.name.substr(file.name.rfind('/') + 1);
      if (name.find('_') != std::string::npos)
        bytes[name.starts_with("page") ? "seconds" : name.substr(0, name.find('_'))] += file.size;
    }
    for (const auto& [tier, size] : bytes) {
      fmt::print("stored {:<17} {:8.3f} bytes a record, {} MiB\n", tier,
                 static_cast<double>(size) / static_cast<double>(records), size >> 20);
    }
  }

  [[nodiscard]] Answer read_pages(Query query, size_t most_pages) const {
    const std::vector<Shard> shards = archive_->shards();
    // New pointers each time make the archive take them for new verdicts, as live ones are.
    std::vector<std::shared_ptr<const match::Verdict>> provisional;
    for (const match::Verdict& verdict : provisional_) {
      if (verdict.time < query.end) provisional.emplace_back(&verdict, [](const match::Verdict*) {});
    }
    if (query.order != Order::time) {
      query.scouts = true;
      for (const results::Leader& leader : archive_->answer(query, shards, provisional).leaders)
        query.leaders.push_back(leader.position);
      query.scouts = false;
      if (query.leaders.size() < query.limit) query.leaders.clear();
    }
    Answer all;
    do {
      Answer page = archive_->answer(query, shards, provisional);
      if (!page.unavailable.empty()) throw std::runtime_error(page.unavailable.front());
      if (all.rows.empty()) std::swap(all.rows, page.rows);
      std::ranges::move(page.rows, std::back_inserter(all.rows));
      query.cursor = all.next = page.next;
    } while (!query.cursor.empty() && --most_pages > 0);
    return all;
  }

  void time_query(const std::string& name, const Query& query, const std::function<bool(const Answer&)>& is_right,
                  size_t most_pages = SIZE_MAX) const {
    if (name.find(options_.only_queries) == std::string::npos) return;
    std::vector<double> times;
    size_t rows = 0;
    for (int repeat = 0; repeat < options_.repeats; ++repeat) {
      const auto began = std::chrono::steady_clock::now();
      const Answer answer = read_pages(query, most_pages);
      times.push_back(milliseconds_since(began));
      if (!is_right(answer)) throw std::runtime_error(name + ": wrong answer");
      rows = answer.rows.size();
    }
    std::ranges::sort(times);
    fmt::print("{:<24} {:8.1f} ms median, {:.1f} slowest, {} rows\n", name, times[times.size() / 2], times.back(),
               rows);
  }

  void time_export(Query query) const {
    double read_cpu = 0;
    double json_cpu = 0;
    double millions = 0;
    std::string text;
    do {
      Answer page;
      read_cpu += cpu_of([&] { page = archive_->answer(query, archive_->shards(), {}); });
      json_cpu += cpu_of([&] {
        text.clear();
        for (const results::Row& row : page.rows) append_json(text, row);
      });
      millions += static_cast<double>(page.rows.size()) / 1e6;
      query.cursor = page.next;
    } while (!query.cursor.empty());
    fmt::print("all flow rows of 1 s     {:8.2f} M rows/s read, {:.2f} M rows/s to JSON\n", millions / read_cpu,
               millions / json_cpu);
  }

  Options options_;
  std::unique_ptr<Disk> disk_;
  std::vector<RecordedSecond> recording_;
  std::vector<match::Verdict> provisional_;
  Sample sample_;
  std::unique_ptr<store::Archive> archive_;
};

}  // namespace
}  // namespace sojourn::bench

int main(int argc, char** argv) {
  sojourn::bench::Options options;
  CLI::App app("Times the archive of results");
  app.add_option("folder", options.folder, "For scratch files. The recording stays there for the next run")->required();
  app.add_option("--scenario", options.scenario);
  app.add_option("--seed", options.seed);
  app.add_option("--recorded-seconds", options.recorded_seconds)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "How much history to store")->check(CLI::Range(60, 1'000'000));
  app.add_option("--only-shard", options.only_shard, "Store one shard, so that a day fits a small disk");
  app.add_option("--only-queries", options.only_queries, "Time those whose names hold this text");
  app.add_option("--repeats", options.repeats, "Runs of each query")->check(CLI::PositiveNumber);
  app.add_flag("--keep", options.keep, "Leave the archive, and read one that a run with the same options left");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  sojourn::bench::Bench bench(options);
  bench.encode();
  if (!options.keep || !bench.has_archive()) bench.store();
  bench.restart();
  bench.read_many();
  bench.read_few();
  bench.read_surveys();
  if (!options.keep) bench.clear();
  return 0;
}
