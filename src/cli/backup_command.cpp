// `backup` and `restore`.
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "cli/administrator.h"
#include "cluster/backup/backup.h"
#include "io/folder_disk.h"
#include "launch/layout.h"

namespace sojourn::cli {
namespace {

namespace fs = std::filesystem;

struct BackupOptions {
  Administrator administrator;
  fs::path backup;
  bool rereads = false;
  fs::path data_dir;
  fs::path up_dir;
  int collectors = 3;
  bool is_drill = false;
};

std::string describe(const cluster::BackupSummary& summary) {
  return fmt::format("{:.1f} MB, {}", static_cast<double>(summary.bytes) / 1e6,
                     summary.newest_row ? fmt::format("with rows up to {:%F %T} UTC", fmt::gmtime(*summary.newest_row))
                                        : "with no rows");
}

/// Results hold the addresses of flows.
std::unique_ptr<Disk> open_private_folder(const fs::path& folder) {
  auto disk = or_throw(io::open_folder(folder));
  std::error_code error;
  if (or_throw(disk->list("")).empty()) permissions(folder, fs::perms::owner_all, error);
  if (error) spdlog::warn("cannot make {} private: {}", folder.string(), error.message());
  return disk;
}

cluster::BackupSummary in_folder(const fs::path& folder, const Result<cluster::BackupSummary>& summary) {
  if (!summary) throw std::runtime_error(fmt::format("{}: {}", folder.string(), summary.error().message));
  for (const std::string& warning : summary->warnings) spdlog::warn(warning);
  return *summary;
}

void back_up(const BackupOptions& options) {
  const std::vector<Member> collectors = options.administrator.members();
  const auto ask = [&](const cluster::Orders& orders) {
    io::EventLoop loop(1);
    const auto transport = options.administrator.open_transport(loop);
    cluster::Replies replies;
    cluster::give_orders(loop, *transport, orders, [&](cluster::Replies given) {
      replies = std::move(given);
      loop.stop();
    });
    loop.run();
    return replies;
  };
  const auto summary = in_folder(
      options.backup, cluster::back_up(*open_private_folder(options.backup), collectors, ask, options.rereads));
  fmt::print("Copied {:.1f} MB. {} holds {}.\n", static_cast<double>(summary.bytes_copied) / 1e6,
             options.backup.string(), describe(summary));
}

void restore(const BackupOptions& options) {
  std::vector<fs::path> folders;
  if (!options.data_dir.empty()) folders.push_back(options.data_dir);
  for (int number = 1; !options.up_dir.empty() && number <= options.collectors; ++number)
    folders.push_back(launch::Layout{options.up_dir}.data_of("collector", fmt::format("c{}", number)));
  if (folders.empty()) throw std::runtime_error("say where to: --data-dir of a collector, or --dir for `sojourn up`");
  const auto backup = or_throw(io::open_folder(options.backup));
  bool is_whole = true;
  for (const fs::path& folder : folders) {
    const auto summary = in_folder(fmt::format("{} to {}", options.backup.string(), folder.string()),
                                   cluster::restore(*backup, *open_private_folder(folder), options.is_drill));
    fmt::print("{} holds {}.\n", folder.string(), describe(summary));
    is_whole &= summary.warnings.empty();
  }
  fmt::print("{}", options.up_dir.empty() ? "Start every collector and etcd member, then run `sojourn recover`.\n"
                                          : "Run `sojourn up` on that folder.\n");
  if (!is_whole) throw std::runtime_error("the backup was not whole, and all that it had is restored");
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& backup =
      *app.add_subcommand("backup", "Copy a running cluster's new final results and its settings to a folder");
  backup.add_option("--to", options->backup, "An empty folder, or this cluster's earlier backup")->required();
  backup.add_flag("--reread", options->rereads, "Also check all that the folder holds, and copy again what is damaged");
  options->administrator.add_options(backup);
  backup.callback([options] { back_up(*options); });

  CLI::App& command = *app.add_subcommand("restore", "Fill a stopped collector's empty data folder from a backup");
  command.add_option("--from", options->backup, "The folder of `sojourn backup`")
      ->required()
      ->check(CLI::ExistingDirectory);
  auto* data_dir = command.add_option("--data-dir", options->data_dir, "One collector's data folder");
  auto* up_dir = command.add_option("--dir", options->up_dir, "The folder for `sojourn up`")->excludes(data_dir);
  command.add_option("--collectors", options->collectors, "How many collectors `up` will run")
      ->needs(up_dir)
      ->check(CLI::Range(1, 48))
      ->capture_default_str();
  command.add_flag("--drill", options->is_drill,
                   "Make a cluster of its own, which takes none of the original's probes");
  command.callback([options] { restore(*options); });
}

}  // namespace sojourn::cli
