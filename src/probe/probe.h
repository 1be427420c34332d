// A whole probe, from capture blocks to acknowledged reports (docs/probe.md). It is handed its loop, disk and network,
// so the same code runs in the daemon and in the seeded simulation.
#pragma once

#include "base/transport.h"
#include "probe/own_traffic.h"
#include "probe/spool/spool.h"
#include "probe/uplink/uplink.h"

namespace sojourn::probe {

struct ProbeSettings {
  config::NetworkPtr network;  ///< In force until the cluster says otherwise.
  std::string name;
  packet::HashSecret secret{};
  std::vector<Member> collectors;  ///< Their addresses win over the cluster's. With none, the file's are used.
  packet::CaptureKind capture = packet::CaptureKind::interface;
  uint64_t spool_cap_bytes = usual_spool_cap_bytes;
  Resolver resolve;
  std::optional<Nanos> file_begins;  ///< As in SpoolSettings.
  Levels levels = levels_of_this_release();
  bool may_use_thread = false;  ///< As in SealerSettings.
  /// What the transport has found wrong with the way to the collectors.
  std::function<std::optional<std::string>()> link_warning = [] { return std::nullopt; };
};

[[nodiscard]] Result<> check_settings(const ProbeSettings& settings);

struct ProbeView {
  batch::ProbeStatus status;
  UplinkCounts uplink;
  SpoolUsage spool;
  std::string collector;  ///< Empty if none is in reach.
  std::optional<Slot> newest_batch;
  std::optional<Second> certificate_expires;
  std::vector<packet::InterfaceState> interfaces;
};

class Probe {
 public:
  /// Reads the disk on the calling thread, which is the loop's.
  ///
  /// `on_end` is called once at most. It gets success when the capture has ended and all is acknowledged, or after
  /// stop(), and an error if no collector accepts the probe's certificate.
  [[nodiscard]] static Result<std::unique_ptr<Probe>> start(Loop& loop, Disk& disk, Transport& transport,
                                                            ProbeSettings settings,
                                                            std::function<void(Result<>)> on_end);
  ~Probe();

  /// As Sealer::consume(), with `now.steady` on the loop's clock. One thread at a time may call it, the loop's or
  /// another. It never waits for the disk or the network: what cannot be held becomes a gap.
  void consume(const packet::CaptureBlock& block, HostTime now);
  /// As Sealer::next_batch_due(). Any thread may call it.
  [[nodiscard]] Nanos next_batch_due() const;
  /// Whoever reads a file waits for this before each block, and then nothing is ever dropped. Any thread may call it.
  [[nodiscard]] bool has_room() const;

  /// Ignores further blocks, seals and spools what it holds, and gives collectors a moment to acknowledge. Later time
  /// is not declared unknown: rows wait for the probe, and its next run declares the gap.
  void stop();

  void note_certificate(Second expires);
  [[nodiscard]] ProbeView view() const;

 private:
  class State;
  explicit Probe(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::probe
