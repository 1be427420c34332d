#include <algorithm>
#include <cassert>

#include "base/bytes.h"
#include "config/network.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace sojourn;
  const auto parsed = config::parse_network(std::string(text_of({data, size})), "f");
  if (!parsed) {
    assert(parsed.error().message.starts_with("f:"));
    assert(parsed.error().message.find('\n') == std::string::npos);
    return 0;
  }
  const config::Network& network = **parsed;
  for (const config::Probe& probe : network.probes) {
    assert(network.probe(config::id_of(probe.name)) == &probe);
    assert(std::ranges::count(network.site(probe.site)->probes, probe.id) == 1);
  }
  for (const config::MinDelay& floor : network.min_delays) assert(network.probe(floor.from) && network.probe(floor.to));
  return 0;
}
