#include "demo/players/recordings.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "base/descriptor.h"
#include "demo/feeder.h"
#include "demo/parallel.h"
#include "demo/players/recorder.h"
#include "demo/real_time.h"
#include "demo/usage.h"
#include "emulator/chance.h"
#include "io/cores.h"

namespace sojourn::demo {
namespace {

namespace fs = std::filesystem;

constexpr size_t sites_for_each_real_one = 20;
constexpr size_t recordings_kept = 3;
constexpr std::string_view recordings_prefix = "reports-";
/// Of a site, and of a stream, in the sample of a load.
constexpr double sample_packets_per_second = 4000;
constexpr double sample_stream_per_second = 50;

uint64_t hash_of_text(std::string_view text) { return std::hash<std::string_view>()(text); }

std::string text_of_scenario(const std::string& name) {
  const auto built_in = std::ranges::find(emulator::built_in_scenarios(), name, &emulator::BuiltInScenario::name);
  if (built_in != emulator::built_in_scenarios().end()) return std::string(built_in->text);
  std::ifstream file(name);
  return {std::istreambuf_iterator<char>(file), {}};
}

/// A change to the emulator or the sealer outdates recorded reports, but most builds change neither. So the build is
/// known by what it seals of a light second of the load, at its first site and its last.
Result<uint64_t> hash_of_sample(emulator::Scenario scenario, uint64_t seed, const packet::HashSecret& secret) {
  scenario.seconds = 1;
  scenario.traffic.packets_per_second = std::min(scenario.traffic.packets_per_second, sample_packets_per_second);
  for (emulator::StreamRule& stream : scenario.stream)
    stream.per_second = std::min(stream.per_second, sample_stream_per_second);
  const auto sample = emulator::Emulation::create(std::move(scenario), seed, recorded_start);
  SOJOURN_TRY(sample);
  const auto network = (*sample)->network();
  SOJOURN_TRY(network);
  uint64_t hash = 0;
  for (const emulator::Site* site : {&(*sample)->sites().front(), &(*sample)->sites().back()}) {
    SOJOURN_TRY(seal_reports(*sample, *network, secret, site->taps, [&](size_t, const RecordedReport& recorded) {
      const Bytes bytes = encode_recorded(recorded);
      hash = emulator::key_of(hash, hash_of_text({reinterpret_cast<const char*>(bytes.data()), bytes.size()}));
    }));
  }
  return hash;
}

void delete_old_recordings(const fs::path& folder) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> by_use;
  std::error_code gone;  // Another process may be at the same work.
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().filename().string().starts_with(recordings_prefix) && fs::exists(entry.path() / "about.txt", gone))
      by_use.emplace(entry.last_write_time(gone), entry.path());
  }
  for (size_t rank = 0; const auto& [used_at, path] : by_use) {
    if (++rank > recordings_kept) fs::remove_all(path, gone);
  }
}

}  // namespace

Result<ProbeKinds> choose_players(const emulator::Emulation& emulation, const RecordingSettings& settings, size_t part,
                                  size_t parts) {
  const bool has_players = !settings.folder.empty();
  if (has_players && (emulation.scenario().is_auto || emulation.scenario().traffic.every_frame))
    return fail("automatic rates and --every-frame need real probes, so leave out --recorded");
  for (const std::string& pattern : settings.real) {
    if (std::ranges::none_of(emulation.taps(), [&](auto& tap) { return emulator::name_matches(pattern, tap.name); }))
      return fail("--real {} matches no probe of this scenario", pattern);
  }
  ProbeKinds kinds;
  for (size_t index = 0; index < emulation.taps().size(); ++index) {
    const emulator::Tap& tap = emulation.taps()[index];
    if (tap.site % parts != part) continue;
    const bool is_real =
        !has_players || (emulation.sites().size() - 1 - tap.site) % sites_for_each_real_one == 0 ||
        tap.clock.rule.source == emulator::Source::file ||
        std::ranges::any_of(settings.real, [&](auto& pattern) { return emulator::name_matches(pattern, tap.name); });
    (is_real ? kinds.real : kinds.played).push_back(index);
  }
  return kinds;
}

Result<> share_hash_secret(const RecordingSettings& settings, const fs::path& secrets) {
  const fs::path kept = settings.folder / "hash.secret";
  const fs::path own = secrets / kept.filename();
  std::error_code error;
  fs::create_directories(settings.folder, error);
  if (!error) fs::copy_file(own, kept, fs::copy_options::skip_existing, error);
  if (!error) fs::copy_file(kept, own, fs::copy_options::overwrite_existing, error);
  if (error) return fail("cannot keep the hash secret in {}: {}", settings.folder.string(), error.message());
  return {};
}

Result<Recordings> Recordings::find(const emulator::Emulation& emulation, const RecordingSettings& settings,
                                    const packet::HashSecret& secret) {
  const emulator::Scenario& scenario = emulation.scenario();
  const Result<uint64_t> sample = hash_of_sample(scenario, settings.seed, secret);
  SOJOURN_TRY(sample);
  const auto recorded = emulator::Emulation::create(scenario, settings.seed, recorded_start);
  SOJOURN_TRY(recorded);
  const auto network = emulation.network();
  SOJOURN_TRY(network);
  const std::string about =
      fmt::format("seed {}, {} s, {} sites, {} packets/s, 1 in {}, sample {:016x}\n\n{}", settings.seed,
                  scenario.seconds, scenario.site_count(), scenario.traffic.packets_per_second, scenario.one_in,
                  *sample, text_of_scenario(settings.scenario));

  Recordings recordings;
  recordings.emulation_ = *recorded;
  recordings.network_ = *network;
  recordings.secret_ = secret;
  recordings.folder_ = settings.folder / fmt::format("{}{:016x}", recordings_prefix, hash_of_text(about));
  std::error_code error;
  fs::create_directories(recordings.folder_, error);
  if (!error) fs::last_write_time(recordings.folder_, fs::file_time_type::clock::now(), error);
  if (error) return fail("cannot use {}: {}", recordings.folder_.string(), error.message());
  std::ofstream(recordings.folder_ / "about.txt") << about;
  return recordings;
}

fs::path Recordings::file_of(size_t tap) const { return folder_ / emulation_->taps()[tap].name; }

Result<std::string> Recordings::complete(const std::vector<size_t>& taps) const {
  delete_old_recordings(folder_.parent_path());
  std::vector<size_t> lacking;
  std::ranges::copy_if(taps, std::back_inserter(lacking), [&](size_t tap) { return !fs::exists(file_of(tap)); });
  if (!lacking.empty()) spdlog::info("recording {} probes' reports in {}", lacking.size(), folder_.string());

  const Nanos cpu_before = cpu_of_process();
  const std::vector<std::vector<size_t>> shares = share_out_taps(*emulation_, lacking);
  std::mutex mutex;
  Result<> outcome;
  for_each_in_parallel(shares.size(), io::core_count(), [&](size_t share) {
    Result<> recorded = record(shares[share]);
    const std::scoped_lock lock(mutex);
    if (outcome) outcome = std::move(recorded);
  });
  SOJOURN_TRY(outcome);
  uintmax_t bytes = 0;
  for (const size_t tap : taps) bytes += fs::file_size(file_of(tap));
  return fmt::format("{} probes have recorded reports, of {:.0f} MB; recording {} of them took {:.1f} CPU seconds\n",
                     taps.size(), static_cast<double>(bytes) / 1e6, lacking.size(),
                     emulator::in_seconds(cpu_of_process() - cpu_before));
}

/// A file gets its name only once it is whole.
Result<> Recordings::record(const std::vector<size_t>& taps) const {
  const auto draft_of = [&](size_t tap) { return fs::path(fmt::format("{}.{}.new", file_of(tap).string(), getpid())); };
  std::map<size_t, std::ofstream> drafts;
  for (const size_t tap : taps) drafts.try_emplace(tap, draft_of(tap), std::ios::binary);
  Result<> outcome = seal_reports(emulation_, network_, secret_, taps, [&](size_t tap, const RecordedReport& recorded) {
    const Bytes bytes = encode_recorded(recorded);
    drafts.at(tap).write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  });
  for (auto& [tap, draft] : drafts) {
    draft.close();
    std::error_code error;
    if (outcome && draft) fs::rename(draft_of(tap), file_of(tap), error);
    if (outcome && (!draft || error)) outcome = fail("cannot write {}: {}", file_of(tap).string(), errno_text());
    fs::remove(draft_of(tap), error);
  }
  return outcome;
}

}  // namespace sojourn::demo
