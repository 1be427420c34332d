// One collector's input at the reference load, as fast as the store takes it: appends in groups, a proposer's reads,
// and a sweep for every second. With `held` set to 1, one site's lanes wait throughout.
//
// The files go under TMPDIR, which should be on the kind of disk that a collector would have.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>

#include "io/folder_disk.h"
#include "io/scratch_folder_test.h"
#include "store/input_store.h"
#include "store/needs_of_lanes_test.h"

namespace sojourn::store {
namespace {

constexpr config::SiteId site_count = 40;
constexpr config::ProbeId probe_count = 160;
constexpr size_t batch_bytes = 110'000;
constexpr size_t group_parts = 8;
constexpr Second seconds = 60;
constexpr Slot needed_slots = 80;
constexpr Shard shards_led = 16;

config::SiteId site_id(config::SiteId site) { return config::id_of(fmt::format("site{}", site)); }

std::vector<batch::Batch> make_batches() {
  std::mt19937_64 random(1);
  std::vector<batch::Batch> batches;
  for (config::ProbeId probe = 0; probe < probe_count; ++probe) {
    batch::Batch batch{{.probe = probe, .site = site_id(probe % site_count)}, {}};
    for (config::SiteId step = 1; step < site_count; ++step) {
      for (const auto direction : {batch::Direction::outbound, batch::Direction::inbound}) {
        Bytes bytes(batch_bytes / 2 / step * 100 / 425);  // Zipf: the sum of 1/step is 4.25.
        std::ranges::generate(bytes, std::ref(random));
        batch.slices.push_back({site_id((probe + step) % site_count), direction, std::move(bytes)});
      }
    }
    std::ranges::sort(batch.slices, {}, [](const auto& slice) { return std::pair(slice.peer, slice.direction); });
    batches.push_back(std::move(batch));
  }
  return batches;
}

Needs needs_at(Slot now, bool held) {
  SlotsByLane lanes;
  for (config::SiteId a = 0; a < site_count; ++a) {
    for (config::SiteId b = a + 1; b < site_count; ++b) {
      const SlotRange slots{held && a == 0 ? 0 : now - needed_slots, now + needed_slots};
      lanes[config::Lane::between(site_id(a), site_id(b))] = slots;
    }
  }
  return needs_of_lanes(lanes);
}

double bytes_written() {
  std::ifstream counters("/proc/self/io");
  double value = 0;
  for (std::string name; counters >> name >> value && name != "write_bytes:";) continue;
  return value;
}

void run(benchmark::State& state, InputStore& store) {
  std::vector<batch::Batch> batches = make_batches();
  std::vector<double> append_ms;
  double appended = 0;
  const double written_before = bytes_written();
  for ([[maybe_unused]] auto round : state) {
    for (Slot slot = 0; slot < first_slot_of(seconds); ++slot) {
      for (batch::Batch& batch : batches) {
        batch.header.slot = slot;
        for (const batch::EncodedSlice& slice : batch.slices) appended += static_cast<double>(slice.bytes.size());
      }
      for (size_t first = 0; first < batches.size(); first += group_parts) {
        const auto started = std::chrono::steady_clock::now();
        std::vector<Parcel> parcels;
        for (const batch::Batch& batch : std::span(batches).subspan(first, group_parts))
          parcels.push_back(pack_parcel(batch, all_shards));
        or_throw(store.append(parcels));
        append_ms.push_back(
            std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - started).count());
      }
      for (Shard shard = 0; shard < shards_led; ++shard) {
        for (const batch::Batch& batch : batches) {
          if (or_throw(store.load({batch.header.probe, slot, 0}, only(shard))).shards == 0)
            return state.SkipWithError("a part is missing");
        }
      }
      if (slot % slots_per_second == 0) or_throw(store.sweep(needs_at(slot, state.range(0) != 0)));
    }
  }
  std::ranges::sort(append_ms);
  state.counters["append_p99_ms"] = append_ms[append_ms.size() * 99 / 100];
  state.counters["append_max_ms"] = append_ms.back();
  state.counters["written_per_byte"] = (bytes_written() - written_before) / appended;
  state.counters["stored_MB"] = static_cast<double>(store.stored_bytes()) / 1e6;
  state.SetBytesProcessed(static_cast<int64_t>(appended));
}

void segments(benchmark::State& state) {
  const io::ScratchFolder folder;
  const auto disk = or_throw(io::open_folder(folder.path));
  run(state, *or_throw(InputStore::open(*disk)).store);
}
BENCHMARK(segments)->ArgName("held")->Arg(0)->Arg(1)->Iterations(1)->MeasureProcessCPUTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace sojourn::store

BENCHMARK_MAIN();
