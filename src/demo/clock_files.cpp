#include "demo/clock_files.h"

#include <fstream>

#include "demo/real_time.h"

namespace sojourn::demo {

void refresh_clock_files(const emulator::Emulation& emulation, const std::filesystem::path& folder) {
  constexpr Second validity = 3;
  const Second now = wall_now() / 1s;
  for (const emulator::Tap& tap : emulation.taps()) {
    const emulator::ClockRule& rule = tap.clock.rule;
    if (rule.source != emulator::Source::file || emulator::in_seconds(time_into(emulation)) >= rule.lost_at_s) continue;
    const std::filesystem::path draft = folder / (tap.name + ".clock.new");
    std::ofstream(draft) << fmt::format("sojourn-clock-1 0 {:.9f} {} {}\n", rule.max_error_us / 1e6, now,
                                        now + validity);
    std::filesystem::rename(draft, folder / (tap.name + ".clock"));
  }
}

}  // namespace sojourn::demo
