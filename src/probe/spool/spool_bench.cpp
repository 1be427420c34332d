// Fills a spool with an outage's batches on the real disk, restarts, and drains it.
//
//     spool_bench FOLDER [HOURS=6] [BATCH_BYTES=125000]
#include <sys/resource.h>

#include "batch/link/messages.h"
#include "io/folder_disk.h"
#include "probe/spool/spool.h"

namespace sojourn::probe {
namespace {

void timed(std::string_view step, const std::function<void()>& work) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  work();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:8} {:8.3f} s, {:7.3f} s of CPU, peak memory so far {} MiB\n", step,
             std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(),
             static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC, usage.ru_maxrss >> 10);
}

void run(const std::filesystem::path& folder, Slot slots, size_t batch_bytes) {
  const auto disk = or_throw(io::open_folder(folder));
  if (!or_throw(disk->list("")).empty()) throw std::runtime_error("the folder must be empty");
  auto spool = or_throw(Spool::open(*disk, {}, 1));
  const SharedBytes slice = Bytes(batch_bytes, 1);
  timed("fill", [&] {
    for (Slot slot = 0; slot < slots; ++slot)
      spool->append({{batch::Batch{{.slot = slot}, {{.bytes = slice}}}}}, {}, {});
  });
  fmt::print("{} batches, {} MiB in {} files\n", slots, spool->usage().bytes >> 20, or_throw(disk->list("")).size());
  timed("restart", [&] { spool = or_throw(Spool::open(*disk, {}, 1)); });

  Slot drained = 0;
  timed("drain", [&] {
    while (!spool->ledger().owed.empty()) {
      RangeSet sent;
      for (const batch::Report& report : or_throw(spool->read(*spool->ledger().owed.begin(), 512 << 10))) {
        sent.add(batch::slots_of(report));
        const auto* whole = std::get_if<batch::Batch>(&report);
        drained += whole != nullptr && whole->slices.at(0).bytes == slice ? 1 : 0;
      }
      spool->append({}, sent, {});
    }
  });
  fmt::print("{} of {} batches came back intact, and {} bytes are left\n", drained, slots, spool->usage().bytes);
}

}  // namespace
}  // namespace sojourn::probe

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const double hours = words.size() > 1 ? std::stod(words[1]) : 6;
  sojourn::probe::run(words.at(0), static_cast<sojourn::Slot>(hours * 3600 * sojourn::slots_per_second),
                      words.size() > 2 ? std::stoul(words[2]) : 125'000);
}
