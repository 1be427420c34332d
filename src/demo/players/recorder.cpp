#include "demo/players/recorder.h"

#include "demo/real_time.h"
#include "emulator/site_feed.h"
#include "probe/seal/sealer.h"
#include "probe/uplink/budget.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;

/// The steady clock of a machine that has long been up, at the start of the traffic.
constexpr Nanos steady_at_start = 1h;
/// How long a probe has been connected when its capture begins.
constexpr Nanos connected_for = 1s;

probe::Sealer live_sealer(const Emulation& emulation, const config::NetworkPtr& network,
                          const packet::HashSecret& secret, const emulator::Tap& tap) {
  const config::Site& site = *network->site(config::id_of(emulation.sites()[tap.site].name));
  packet::SamplerSettings sampling{.network = network, .site = site.id, .secret = secret};
  sampling.level = levels_of_this_release().newest;
  sampling.probe = config::id_of(tap.name);
  return probe::Sealer({.sampler = sampling,
                        .probe = sampling.probe,
                        .capture = packet::CaptureKind::stream,
                        .wire_budget_bytes = probe::budget_of(*network, site).batch_bytes,
                        .fits_snap_length = true});
}

}  // namespace

Result<> seal_reports(const emulator::EmulationPtr& emulation, const config::NetworkPtr& network,
                      const packet::HashSecret& secret, const std::vector<size_t>& taps,
                      const OnRecorded& on_recorded) {
  emulator::SiteFeed feed(emulation, network, secret, taps);
  std::map<size_t, probe::Sealer> sealers;
  for (const size_t tap : taps) sealers.emplace(tap, live_sealer(*emulation, network, secret, emulation->taps()[tap]));
  const Nanos round_trip = emulation->sites()[emulation->taps()[taps.front()].site].report_round_trip;

  for (Nanos time = Emulation::capture_begin - connected_for; time < emulation->capture_end();) {
    time += emulator::tick_length;
    const probe::HostTime now{.steady = steady_at_start + time,
                              .wall = std::chrono::seconds(emulation->start()) + time};
    const bool has_pong = (now.steady % slot_length) < emulator::tick_length;
    if (abandoned()) return fail("interrupted");
    for (auto& [tap, sealer] : sealers) {
      if (has_pong) sealer.observe(probe::RoundTrip{now.steady - round_trip, now.wall - round_trip / 2, now.steady});
      Result<packet::CaptureBlock> block = feed.take(tap, time);
      SOJOURN_TRY(block);
      // As a pipe gives it.
      block->read_through.reset();
      block->caught_up = block->frames.empty();
      block->snap_length = emulation->taps()[tap].framing.snap_length;
      sealer.consume(*block, now);
      for (probe::Sealed& sealed : sealer.take())
        on_recorded(tap, {{time, sealer.counts(), sealer.passing()}, std::move(sealed.report)});
    }
  }
  return {};
}

}  // namespace sojourn::demo
