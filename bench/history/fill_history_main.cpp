// Fills a folder for `sojourn up` with made-up history, for bench/history/month. Every verdict passes through a real
// archive, which seals, rolls up and expires it. The same rows of `wan` are written as CSV, to check answers against.
#include <fmt/os.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <future>

#include "cluster/upkeep/disk_upkeep.h"
#include "io/folder_disk.h"
#include "made_history.h"
#include "store/archive/archive.h"

namespace sojourn::bench {
namespace {

namespace fs = std::filesystem;
using results::Shard;

/// A real shard commits 14,400 blocks an hour, which would take too long. With these two, its largest packs still hold
/// three days, as they do there. Collectors read packs of any layout that nests in their own.
constexpr size_t blocks_an_hour = 14;
constexpr store::ArchiveLayout short_layout{.fan = 2, .quire_pages = 1};

struct Options {
  fs::path folder;
  Shape shape;
  int collectors = 3;
  unsigned threads = std::max(std::thread::hardware_concurrency(), 1U);
};

class PlainRows {
 public:
  PlainRows(const fs::path& folder, Shard shard)
      : paths_(fmt::output_file((folder / fmt::format("paths-{}.csv", shard)).string())),
        flows_(fmt::output_file((folder / fmt::format("flows-{}.csv", shard)).string())) {}

  void add(const match::Verdict& verdict) {
    for (const match::Entry& entry : verdict.segments.at(static_cast<size_t>(match::Segment::wan)).entries) {
      const auto columns = [&](const match::Tally& tally) {
        const auto delays = std::span(entry.delays_us).subspan(tally.first_delay, tally.timed);
        return fmt::format(
            "{},{},{},{},{},{},{}", verdict.time, verdict.src_site, verdict.dst_site, entry.carrier,
            tally.counts.sent(), tally.counts.lost,
            delays.empty()
                ? "0,,"
                : fmt::format("{},{},{}", std::accumulate(delays.begin(), delays.end(), int64_t{0}),
                              std::ranges::max(delays), std::ranges::max(delays) - std::ranges::min(delays)));
      };
      paths_.print("{}\n", columns(entry.path));
      for (const match::Tally& tally : entry.flows) {
        const FlowKey& flow = verdict.flows[tally.flow];
        flows_.print("{},{},{},{},{},{},{}\n", columns(tally), format_address(flow.src), format_address(flow.dst),
                     flow.src_port, flow.dst_port, flow.proto, flow.dscp);
      }
    }
  }

 private:
  fmt::ostream paths_;
  fmt::ostream flows_;
};

/// Makes one shard's history in a folder of its own, so that shards need not wait for each other.
class ShardFiller {
 public:
  ShardFiller(const Options& options, const MadeHistory& history, config::NetworkPtr network, Shard shard)
      : history_(history),
        network_(std::move(network)),
        folder_(options.folder / fmt::format("shard-{}", shard)),
        disk_(or_throw(io::open_folder(folder_))),
        rows_(options.folder / "rows", shard),
        last_{.shard = shard} {
    for (int src = 0; src < options.shape.sites; ++src) {
      for (int dst = 0; dst < options.shape.sites; ++dst) {
        if (src != dst && store::shard_of(lane_of(src, dst)) == shard) directions_.emplace_back(src, dst);
      }
    }
  }

  /// Returns the folder.
  fs::path fill() && {
    if (directions_.empty()) return folder_;
    open(short_layout);
    for (const Second start : history_.hours()) {
      add_hour(start);
      if (blocks_.size() >= 24 * blocks_an_hour) commit();
    }
    commit();
    or_throw(archive_->sync());
    open({});
    maintain();
    // A day is summed only once it has stayed the same for a while.
    maintain();
    return folder_;
  }

 private:
  static config::Lane lane_of(int src, int dst) {
    return config::Lane::between(config::id_of(MadeHistory::site_name(src)),
                                 config::id_of(MadeHistory::site_name(dst)));
  }

  void open(store::ArchiveLayout layout) {
    archive_.reset();
    archive_ = or_throw(store::Archive::open(*disk_, layout));
    archive_->set_watches({{second_of(earliest_slot), network_}});
  }

  void add_hour(Second start) {
    for (size_t turn = 0; turn < blocks_an_hour; ++turn) {
      std::vector<match::Verdict> verdicts;
      for (const auto& [src, dst] : directions_) {
        if (static_cast<size_t>(src + dst) % blocks_an_hour != turn) continue;
        history_.add_verdicts(start, src, dst, verdicts);
        final_.add(lane_of(src, dst), SlotRange{history_.year_start() - day, start + hour});
      }
      for (const match::Verdict& verdict : verdicts) rows_.add(verdict);
      const SharedBytes body = results::encode_body(verdicts);
      last_ = {last_.shard, last_.height + 1, last_.height == 0 ? results::Hash{} : hash_of(last_),
               results::hash_of_body(body), final_.encode()};
      blocks_.push_back({last_, body});
    }
  }

  void commit() {
    or_throw(archive_->stage(std::exchange(blocks_, {})));
    or_throw(archive_->commit(last_.shard, last_.height, hash_of(last_)));
    maintain();
  }

  /// Until no file changes. An archive's clock moves by an hour a call at most, so an hour of it stands for a day.
  void maintain() {
    const config::Retention usual;
    const config::Retention retention{usual.flow_seconds / 24, usual.flow_minutes / 24};
    clock_ += 1h;
    const auto bytes_on_disk = [&] {
      uint64_t bytes = 0;
      for (const FileInfo& file : or_throw(disk_->list("results/"))) bytes += file.size;
      return bytes;
    };
    for (uint64_t before = 0, after = 1; before != after || archive_->has_work_left();
         before = std::exchange(after, bytes_on_disk()))
      or_throw(archive_->maintain(clock_, retention));
  }

  const MadeHistory& history_;
  config::NetworkPtr network_;
  fs::path folder_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<store::Archive> archive_;
  PlainRows rows_;
  std::vector<std::pair<int, int>> directions_;
  store::FinalRanges final_;
  results::BlockHeader last_;
  std::vector<results::Block> blocks_;  ///< Not yet committed.
  Nanos clock_{};
};

fs::path data_folder(const Options& options, int collector) {
  return options.folder / "cluster" / "data" / fmt::format("collector-c{}", collector);
}

/// Packs never change, so the collectors share theirs.
void hand_out(const fs::path& filled, const Options& options) {
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(filled)) {
    const fs::path name = file.path().lexically_relative(filled);
    if (!file.is_regular_file() || *name.begin() != "results" || name.parent_path().filename() == "staged") continue;
    const bool is_pack = std::ranges::count(name.filename().string(), '_') > 1;
    for (int collector = 1; collector <= options.collectors; ++collector) {
      const fs::path copy = data_folder(options, collector) / name;
      create_directories(copy.parent_path());
      if (!exists(copy)) fs::copy(file, copy, is_pack ? fs::copy_options::create_hard_links : fs::copy_options::none);
    }
  }
  remove_all(filled);
}

std::string facts_of(const MadeHistory& history) {
  boost::json::array outages;
  for (const auto& [seconds, site, carrier] : history.outages())
    outages.push_back({{"start", seconds.begin},
                       {"end", seconds.end},
                       {"site", MadeHistory::site_name(site)},
                       {"carrier", carriers.at(carrier)}});
  return serialize(boost::json::object{{"year_start", history.year_start()},
                                       {"month_start", history.month_start()},
                                       {"end", period_end},
                                       {"maintenance", {history.maintenance().begin, history.maintenance().end}},
                                       {"outages", outages}});
}

void fill(const Options& options) {
  if (exists(options.folder) && !is_empty(options.folder))
    throw std::runtime_error(options.folder.string() + " is not empty");
  create_directories(options.folder / "rows");
  const MadeHistory history(options.shape);
  const config::NetworkPtr network = or_throw(config::parse_network(history.network_file(), "the made-up network"));
  std::atomic<Shard> next = 0;
  std::mutex handing_out;
  const auto work = [&] {
    for (Shard shard = next++; shard < store::shard_count; shard = next++) {
      const fs::path filled = ShardFiller(options, history, network, shard).fill();
      const std::lock_guard lock(handing_out);
      hand_out(filled, options);
    }
  };
  std::vector<std::future<void>> threads(options.threads);
  for (auto& thread : threads) thread = std::async(std::launch::async, work);
  for (auto& thread : threads) thread.get();

  // As after `restore`, `up` then rebuilds etcd from the collectors' folders.
  const cluster::Charter charter{
      .cluster = 1, .version = 1, .revisions = {{1, second_of(earliest_slot), network->text}}};
  for (int collector = 1; collector <= options.collectors; ++collector)
    or_throw(cluster::finish_restoring(*or_throw(io::open_folder(data_folder(options, collector))), charter));
  fmt::output_file((options.folder / "network.toml").string()).print("{}", network->text);
  fmt::output_file((options.folder / "facts.json").string()).print("{}\n", facts_of(history));
}

}  // namespace
}  // namespace sojourn::bench

int main(int argc, char** argv) try {
  sojourn::bench::Options options;
  CLI::App app("Fills a cluster's folder with made-up history");
  app.option_defaults()->always_capture_default();
  app.add_option("folder", options.folder, "An empty folder")->required();
  app.add_option("--seed", options.shape.seed);
  app.add_option("--sites", options.shape.sites)->check(CLI::Range(3, 100));
  app.add_option("--flows", options.shape.flows, "At any one time, but at least two a path")
      ->check(CLI::Range(1, 5'000'000));
  app.add_option("--seconds-an-hour", options.shape.seconds_an_hour, "Those with traffic")->check(CLI::Range(1, 3600));
  app.add_option("--days", options.shape.days, "The month's length")->check(CLI::Range(1, 30));
  app.add_option("--earlier-days", options.shape.earlier_days, "The rest of the year")->check(CLI::Range(0, 335));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argc, argv);
  sojourn::bench::fill(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
