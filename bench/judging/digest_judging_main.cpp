// Judges an emulated load on one thread, with no cluster, and prints a digest of what was settled and when, as JSON
// with a value on each line. `compare.py` compares two builds' digests (docs/equal-rows.md).
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/allocator_settings.h"
#include "batch/slice.h"
#include "cli/load_options.h"
#include "replay.h"
#include "results/row.h"

namespace sojourn::replay {
namespace {

/// The hash tells a change in the emulator or the probe from one in the matcher.
void print_input(const SealedLoad& load) {
  results::Hash hash{};
  uint64_t records = 0;
  batch::Slice decoded;
  for (const auto& [slot, reports] : load.reports) {
    ByteWriter out(levels_of_this_release().newest);
    put(out, hash);
    put(out, reports);
    hash = results::hash_of_sums(out.view());
    for (const batch::Report& report : reports) {
      const auto* batch = std::get_if<batch::Batch>(&report);
      if (batch == nullptr) continue;
      for (const batch::EncodedSlice& slice : batch->slices)
        records += batch::decode_slice(slice.bytes.view(), decoded) ? decoded.records.size() : 0;
    }
  }
  fmt::print("\"input\": {:?},\n\"records\": {},\n", results::to_hex(hash), records);
}

void print_outcome(const Outcome& outcome) {
  std::vector<std::string> segments;
  segments.reserve(outcome.segments.size());
  for (const SettledSegment& one : outcome.segments) {
    segments.push_back(fmt::format(
        R"({{"second": {}, "src": {:?}, "dst": {:?}, "segment": {:?}, "slot": {}, "rows": {:?}, "counts": [{}, {}, {}]}})",
        one.second, one.src_site, one.dst_site, results::name_of(one.segment), one.slot, results::to_hex(one.body),
        one.counts.delivered, one.counts.lost, one.counts.unknown));
  }
  std::vector<std::string> notices;
  notices.reserve(outcome.notices.size());
  for (const auto& [second, text] : outcome.notices) notices.push_back(fmt::format("[{}, {:?}]", second, text));
  fmt::print("\"judging_ns\": {},\n\"encoding_ns\": {},\n\"segments\": [\n{}\n],\n\"notices\": [\n{}\n]\n",
             outcome.judging.count(), outcome.encoding.count(), fmt::join(segments, ",\n"), fmt::join(notices, ",\n"));
}

int run(int argc, char** argv) {
  demo::Load load{.scenario = "plain"};
  uint64_t seed = 1;
  CLI::App app("Judges an emulated load on one thread, and prints a digest of its rows and their cost");
  cli::add_load_options(app, load, seed);
  CLI11_PARSE(app, argc, argv);
  const SealedLoad sealed = seal_load(or_throw(demo::make_scenario(load)), seed);
  const Outcome outcome = replay(sealed);
  fmt::print("{{\n");
  print_input(sealed);
  print_outcome(outcome);
  fmt::print("}}\n");
  return 0;
}

}  // namespace
}  // namespace sojourn::replay

int main(int argc, char** argv) {
  try {
    return sojourn::replay::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
