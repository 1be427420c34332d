#include "recording.h"

#include "analyze/analysis.h"
#include "base/record_file.h"
#include "emulator/site_feed.h"

namespace sojourn::bench {
namespace {

constexpr Format format{"a recording", 1};

void record(File& file, const std::string& name, uint64_t seed, Second seconds) {
  emulator::Scenario scenario = or_throw(emulator::load_scenario(name));
  // The first second is left out, since its paths are still filling.
  scenario.seconds = static_cast<double>(seconds + 1);
  const emulator::EmulationPtr emulation = or_throw(emulator::Emulation::create(scenario, seed));
  const config::NetworkPtr network = or_throw(emulation->network());
  std::vector<analyze::Capture> captures;
  for (size_t tap = 0; tap < emulation->taps().size(); ++tap) {
    const std::string& probe = emulation->taps()[tap].name;
    captures.push_back({config::id_of(probe), probe, [&, tap] { return open_tap(emulation, network, {}, tap); }});
  }
  std::vector<match::Verdict> second;
  const auto flush = [&] {
    ByteWriter out;
    frame_record(out, pack(format, std::exchange(second, {})));
    or_throw(file.append(out.view()));
  };
  const auto keep = [&](const match::Verdict& verdict) {
    if (verdict.time <= emulation->start() || verdict.time > emulation->start() + seconds) return;
    if (!second.empty() && second.back().time != verdict.time) flush();
    second.push_back(verdict);
  };
  or_throw(analyze::run(network, {}, captures, {.on_verdict = keep, .on_warning = [](const std::string&) {}}));
  flush();
}

}  // namespace

void replay(Disk& disk, const std::string& scenario, uint64_t seed, Second seconds,
            const std::function<void(const std::vector<match::Verdict>&)>& visit) {
  const std::string name = fmt::format("recording-{}-{}-{}.verdicts", scenario, seed, seconds);
  if (or_throw(disk.list(name)).empty()) {
    record(*or_throw(disk.create("recording.new")), scenario, seed, seconds);
    or_throw(disk.rename("recording.new", name));
  }
  or_throw(scan_records(*or_throw(disk.open(name)), [&](Extent, ByteView payload) {
    visit(or_throw(unpack<std::vector<match::Verdict>>(format, payload)));
  }));
}

}  // namespace sojourn::bench
