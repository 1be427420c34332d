#include "batch/slicer.h"

#include <algorithm>
#include <map>

#include "batch/repeats.h"
#include "batch/shedding.h"

namespace sojourn::batch {
namespace {

constexpr size_t hop_samples_per_direction = 8;
/// Seconds of jumbo frames at line rate. Only a clock that stepped back leaves so many waiting.
constexpr size_t most_waiting_segments = 1 << 20;

using Place = std::pair<config::SiteId, Direction>;

uint32_t offset_in(const ClockEvidence& clock, Nanos stamp) {
  return std::chrono::floor<Micros>(std::max(stamp - clock.start, 0ns)).count();
}

std::vector<HopSample> choose_hop_samples(std::span<const Kept> records, const ClockEvidence& clock) {
  std::array<std::vector<HopSample>, 2> smallest;
  for (const Kept& kept : records) {
    const packet::Sample& sample = *kept.sample;
    std::vector<HopSample>& chosen = smallest[static_cast<size_t>(sample.direction)];
    if (kept.repeated || (chosen.size() == hop_samples_per_direction && sample.digest > chosen.back().digest)) continue;
    chosen.insert(std::ranges::upper_bound(chosen, sample.digest, {}, &HopSample::digest),
                  {sample.digest, offset_in(clock, sample.stamp), sample.direction});
    if (chosen.size() > hop_samples_per_direction) chosen.pop_back();
  }
  smallest[0].insert(smallest[0].end(), smallest[1].begin(), smallest[1].end());
  // The first of several packets that differ only in their checks is not marked as repeated, but the later ones are.
  for (const Kept& kept : records) {
    if (!kept.repeated) continue;
    std::erase_if(smallest[0], [&](const HopSample& hop) { return hop.digest == kept.sample->digest; });
  }
  return std::move(smallest[0]);
}

}  // namespace

struct Slicer::State {
  struct RunPlace {
    Slice* slice = nullptr;
    uint32_t run = 0;
  };

  /// Makes a run for each flow, and counts its records.
  void open_runs(std::span<const Kept> records, uint8_t base_log2) {
    runs.clear();
    places.clear();
    for (const Kept& kept : records) {
      const packet::Sample& sample = *kept.sample;
      RunPlace& place = runs[sample.flow];
      if (place.slice == nullptr) {
        Slice& slice = slices[{sample.peer, sample.direction}];
        place = {&slice, static_cast<uint32_t>(slice.runs.size())};
        // A watched flow may be too slow to repeat itself before its first records are sent.
        slice.runs.push_back({.flow = sample.flow,
                              .one_in_log2 = sample.one_in_log2,
                              .has_checks = sample.one_in_log2 < base_log2 || repeats.needs_checks(sample.flow)});
      }
      ++place.slice->runs[place.run].count;
      places.push_back(place);
    }
  }

  void fill_runs(std::span<const Kept> records, const ClockEvidence& clock) {
    for (auto& [place, slice] : slices) {
      uint32_t next = 0;
      for (FlowRun& run : slice.runs) {
        run.first = next;
        next += std::exchange(run.count, 0);
      }
      slice.records.resize(next);
    }
    for (size_t i = 0; i < records.size(); ++i) {
      const packet::Sample& sample = *records[i].sample;
      Slice& slice = *places[i].slice;
      FlowRun& run = slice.runs[places[i].run];
      const uint32_t index = run.first + run.count++;
      slice.records[index] = {.digest = sample.digest,
                              .offset_us = offset_in(clock, sample.stamp),
                              .check = run.has_checks ? sample.check : uint16_t{0},
                              .copies = records[i].copies,
                              .watch_only = sample.watch_only};
      if (records[i].unrecorded > 0) slice.floods.push_back({index, records[i].unrecorded});
    }
    for (auto& [place, slice] : slices) std::ranges::sort(slice.floods, {}, &Flood::record);
  }

  void take_large_segments(const ClockEvidence& clock) {
    std::erase_if(large_segments, [&](const packet::LargeSegment& segment) {
      if (segment.stamp >= clock.start + clock.length) return false;
      uint16_t& largest = slices[{segment.peer, segment.direction}].largest_segment;
      largest = std::max(largest, segment.data_bytes);
      return true;
    });
  }

  void fit(Header& header, size_t budget_bytes) {
    // The counts, still to come, take a few bytes more.
    const size_t header_bytes = encode_report(Batch{.header = header}).size() + 8;
    std::vector<Slice*> all;
    for (auto& [place, slice] : slices) all.push_back(&slice);
    if (all.empty() || (header_bytes < budget_bytes && shed_to_fit(all, budget_bytes - header_bytes))) return;
    slices.clear();
    header.hop_samples.clear();
    const auto length_us = static_cast<uint32_t>(std::chrono::ceil<Micros>(header.clock.length).count());
    header.unhealthy.push_back({0, length_us, Reason::over_budget});
  }

  RepeatFinder repeats;
  std::vector<packet::LargeSegment> large_segments;
  std::map<Place, Slice> slices;
  boost::unordered_flat_map<FlowKey, RunPlace> runs;
  std::vector<RunPlace> places;  ///< For each record.
};

Slicer::Slicer() : state_(std::make_unique<State>()) {}
Slicer::Slicer(Slicer&&) noexcept = default;
Slicer& Slicer::operator=(Slicer&&) noexcept = default;
Slicer::~Slicer() = default;

void Slicer::note(std::span<const packet::LargeSegment> segments) {
  std::vector<packet::LargeSegment>& waiting = state_->large_segments;
  if (waiting.size() > most_waiting_segments) waiting.erase(waiting.begin(), waiting.begin() + waiting.size() / 2);
  waiting.insert(waiting.end(), segments.begin(), segments.end());
}

void Slicer::fill(Batch& batch, std::span<const packet::Sample> samples, size_t wire_budget_bytes) {
  State& state = *state_;
  Header& header = batch.header;
  const std::span<const Kept> records = state.repeats.fold(samples);
  header.hop_samples = choose_hop_samples(records, header.clock);
  state.slices.clear();
  state.open_runs(records, header.one_in_log2);
  state.fill_runs(records, header.clock);
  state.take_large_segments(header.clock);
  state.fit(header, wire_budget_bytes);

  batch.slices.clear();
  header.records = header.doubled_records = 0;
  for (const auto& [place, slice] : state.slices) {
    header.records += slice.records.size();
    header.doubled_records +=
        std::ranges::count_if(slice.records, [](const Record& record) { return record.copies > 0; });
    batch.slices.push_back({place.first, place.second, encode_slice(slice)});
  }
}

}  // namespace sojourn::batch
