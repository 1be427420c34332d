// Catch-up and the lag of live batches, in simulated time, at a fifth of the reference link and load.
#include <algorithm>

#include "probe/probe_rig_test.h"

namespace sojourn::probe {
namespace {

class CatchUp : public ProbeRig {
 public:
  explicit CatchUp(const std::array<size_t, 4>& packets_per_second) {
    for (const size_t rate : packets_per_second) {
      set_delay(add_probe(), 40ms);
      probes.back().packets_per_second = rate;
      probes.back().boot();
    }
    world.run_for(10s);
  }

  /// With `surge`, the last probe's traffic jumps to that rate 5 s into the catch-up.
  void measure(std::string_view name, size_t probes_cut, size_t surge = 0) {
    const Nanos calm_lag = worst_lag(probes.back(), world.now() - 5s, world.now() - 1s);
    for (size_t index = 0; index < probes_cut; ++index) set_cut(probes[index], true);
    world.run_for(30s);
    world.heal_all();
    const Nanos healed = world.now();
    if (surge > 0) world.schedule(5s, [&] { probes.back().packets_per_second = surge; });
    world.run_until([&] { return std::ranges::all_of(probes, [&](const auto& one) { return current(one); }); }, 600s);
    const Nanos taken = world.now() - healed;
    world.run_for(10s);
    fmt::print("{:44} {:10.1f} {:8} {:9} {:9.3f}\n", name, static_cast<double>(taken / 1ms) / 1000, calm_lag / 1ms,
               worst_lag(probes.back(), healed + 4s, world.now() - 2s) / 1ms, peak_percent);
  }

 private:
  void TestBody() override {}
};

}  // namespace
}  // namespace sojourn::probe

int main() {
  using sojourn::probe::CatchUp;
  fmt::print("{:44} catch-up s  calm ms  later ms  peak %\n", "30 s cut; lags are the last probe's");
  CatchUp({5000, 5000, 5000, 5000}).measure("whole site", 4);
  CatchUp({5000, 5000, 5000, 5000}).measure("one probe, busy siblings", 1);
  CatchUp({5000, 5000, 200, 200}).measure("one probe, two quiet siblings", 1);
  CatchUp({5000, 5000, 200, 200}).measure("whole site, two quiet probes", 4);
  CatchUp({5000, 5000, 200, 200}).measure("one probe, and a quiet sibling turns busy", 1, 5000);
}
