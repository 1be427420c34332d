// From capture blocks to reports that tile the time axis. The probe and `analyze` both run this.
#pragma once

#include "batch/batch.h"

namespace sojourn::probe {

/// The machine's two clocks, read together.
struct HostTime {
  Nanos steady{};
  Nanos wall{};
};

/// A collector read `collector_wall` at some moment between two readings of this machine's steady clock.
struct RoundTrip {
  Nanos sent_steady{};
  Nanos collector_wall{};
  Nanos received_steady{};
};

/// True time was the stamps' clock plus `offset`, give or take `error`, at the stamp `as_of`.
struct SourceReading {
  Nanos as_of{};
  Nanos offset{};
  Nanos error{};
  Nanos expires{};  ///< After this stamp the reading is only a start for holdover.
};

/// Asks chrony, or reads the clock file. Blocks for up to a second.
[[nodiscard]] Result<SourceReading> read_clock_source(const config::ClockSettings& settings);

struct SealerSettings {
  packet::SamplerSettings sampler;
  config::ProbeId probe = 0;
  packet::CaptureKind capture = packet::CaptureKind::file;
  uint64_t incarnation = 0;
  /// Earlier runs reported everything before this slot, and the axis never runs backwards.
  Slot resume_at = earliest_slot;
  size_t wire_budget_bytes = SIZE_MAX;  ///< For each batch.
};

struct Sealed {
  batch::Report report;
  /// False until a live probe with no clock source has heard from a collector. Such a report has a slot by the probe's
  /// own clock: keep it, and pass it through place() before it is first sent.
  bool placed = true;
};

/// Reads no clock, disk or socket. One thread at a time may use it.
class Sealer {
 public:
  explicit Sealer(const SealerSettings& settings);
  Sealer(Sealer&&) noexcept;
  Sealer& operator=(Sealer&&) noexcept;
  ~Sealer();

  /// Call for every block, empty ones too. `now` is ignored for a file. A block that ends the capture seals the rest.
  void consume(const packet::CaptureBlock& block, HostTime now);
  /// The reports finished since the last call, in order of time.
  [[nodiscard]] std::vector<Sealed> take();

  void observe(const RoundTrip& round_trip);
  void observe(const Result<SourceReading>& reading);
  /// Takes effect from `from`, or from the next slot if that has passed.
  void reconfigure(const packet::SamplerSettings& sampler, size_t wire_budget_bytes, Slot from);

  /// An unplaced report moved onto the axis, or nothing while no collector has been heard.
  [[nodiscard]] std::optional<batch::Report> place(batch::Report report) const;

  [[nodiscard]] packet::FrameCounts counts() const;
  /// Why the clock source is not trusted, or empty.
  [[nodiscard]] std::string clock_problem() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::probe
