// Steady flows for the tests of the loss rules.
#pragma once

#include "batch/traces.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {

/// 100 packets a second for 8 seconds. `far` gives what bh sees of packet n, if anything.
inline void add_flow(Lab& lab, uint16_t src_port, const std::function<std::optional<Bytes>(Bytes, uint64_t)>& far) {
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes bytes{.id = src_port * 1000 + n, .src_port = src_port, .dst_port = static_cast<uint16_t>(src_port + 1)};
    lab.see("ah", n * 10ms, bytes);
    if (const auto seen = far(bytes, n)) lab.see("bh", n * 10ms + 20ms, *seen);
  }
}

inline std::optional<Bytes> lose_some(Bytes bytes, uint64_t n) {
  return n % 100 == 50 ? std::nullopt : std::optional(bytes);
}
inline std::optional<Bytes> lose_all(Bytes /*bytes*/, uint64_t /*n*/) { return std::nullopt; }
inline std::optional<Bytes> translate(Bytes bytes, uint64_t /*n*/) {
  return Bytes{.id = ~bytes.id, .src_port = 50'000, .dst_port = bytes.dst_port};
}

/// Their stamps count from the lab's start.
inline void add_traces(Lab& lab, std::vector<packet::Trace> traces, size_t most_bytes = 10'000,
                       const std::string& probe = "bh") {
  lab.tamper(probe, [traces = std::move(traces), most_bytes](batch::Batch& batch) {
    std::vector<packet::Trace> own;
    std::ranges::copy_if(traces, std::back_inserter(own), [&](const packet::Trace& trace) {
      return slot_at(std::chrono::seconds(start) + trace.stamp) == batch.header.slot;
    });
    batch.header.traces = batch::encode_traces(own, most_bytes);
  });
}

/// As `outside_tunnels = "unrelated"` does.
inline void declare_tunnels_unrelated(Lab& lab) {
  auto network = std::make_shared<config::Network>(*lab.network);
  for (config::Site& site : network->sites) site.outside_tunnels = config::OutsideTunnels::unrelated;
  lab.network = network;
}

}  // namespace sojourn::match::lab
