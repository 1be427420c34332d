#include "sealed_load.h"

#include "analyze/feed.h"
#include "analyze/placement.h"
#include "emulator/site_feed.h"

namespace sojourn::replay {

SealedLoad seal_load(const emulator::Scenario& scenario, uint64_t seed) {
  const emulator::EmulationPtr emulation = or_throw(emulator::Emulation::create(scenario, seed));
  SealedLoad load{.network = or_throw(emulation->network())};
  const packet::SamplerSettings sampling{.network = load.network,
                                         .secret = {1, 2, 3},
                                         .hashed_transport_bytes = emulator::transport_bytes_held(*emulation)};
  std::vector<analyze::Capture> captures;
  for (const emulator::Tap& tap : emulation->taps()) {
    captures.push_back({config::id_of(tap.name), tap.name, [&, index = captures.size()] {
                          return emulator::open_tap(emulation, load.network, sampling.secret, index);
                        }});
  }
  const analyze::Listener listener{.on_warning = [](const std::string&) {}};
  analyze::Lookout lookout(sampling.hashed_transport_bytes);
  const auto alignments = or_throw(analyze::Placement(captures, sampling, listener, lookout).align_captures());
  analyze::Transits transits;
  for (size_t tap = 0; tap < captures.size(); ++tap) {
    analyze::Feed feed(captures[tap], or_throw(captures[tap].open()), analyze::settings_for(captures[tap], sampling),
                       alignments[tap], {}, lookout, transits);
    for (; const batch::Report* report = or_throw(feed.peek()); feed.pop()) {
      const auto* gap = std::get_if<batch::Gap>(report);
      load.reports[gap != nullptr ? gap->slots.begin : std::get<batch::Batch>(*report).header.slot].push_back(*report);
    }
  }
  return load;
}

}  // namespace sojourn::replay
