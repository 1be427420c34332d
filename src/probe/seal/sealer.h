// From capture blocks to reports that tile the time axis. The probe and `analyze` both run this.
#pragma once

#include "batch/batch.h"
#include "batch/thinning.h"
#include "batch/transit.h"
#include "probe/seal/clock_readings.h"

namespace sojourn::probe {

struct SealerSettings {
  packet::SamplerSettings sampler;
  config::ProbeId probe = 0;
  packet::CaptureKind capture = packet::CaptureKind::file;
  uint64_t incarnation = 0;
  /// Earlier runs reported everything before this slot, and the axis never runs backwards.
  Slot resume_at = earliest_slot;
  size_t wire_budget_bytes = SIZE_MAX;  ///< For each batch.
  /// Hash less once a short snap length is seen to cut frames, as every probe with that snap length does.
  bool fits_snap_length = false;
  /// Added to the incarnation of its batches, since an earlier sealer of the same run may have had their slots.
  uint64_t generation = 0;
  /// A big batch is then finished on another thread, and comes out of a later take(). Its bytes are the same.
  bool may_use_thread = false;
  bool source_was_disputed = false;  ///< When the last run ended.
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

  /// Call for every block, empty ones too, and for a live capture at least every 100 ms. `now` is the time just after
  /// the block was read, and is ignored for a file. A block that ends the capture seals the rest.
  void consume(const packet::CaptureBlock& block, HostTime now);
  /// On the steady clock: no block that is read before this finishes a batch. 0 if that is not known.
  [[nodiscard]] Nanos next_batch_due() const;
  /// The reports finished since the last call, in order of time.
  [[nodiscard]] std::vector<Sealed> take();
  /// What the operator should know of frames that cannot be read, since the last call.
  [[nodiscard]] std::vector<std::string> take_warnings();
  /// Names the subnets of other sites that the tap has lately seen here.
  [[nodiscard]] std::vector<std::string> misplaced_subnets() const;
  /// The paths between other sites that the tap has lately seen.
  [[nodiscard]] std::vector<batch::PassingPath> passing() const;

  void observe(const RoundTrip& round_trip);
  /// The next batches pass it on to every lane.
  void observe(const batch::Notice& notice);
  /// The source that readings must come from. A new network file changes it only once it is in force.
  [[nodiscard]] config::ClockSettings clock_source() const;
  void observe(const Result<SourceReading>& reading);
  /// Takes effect from `from`, or from the next slot if that has passed.
  void reconfigure(const packet::SamplerSettings& sampler, size_t wire_budget_bytes, Slot from);
  /// From the next batch on, whatever the budget.
  void limit_batches(size_t wire_bytes);
  void thin(batch::Thinning thinning);

  /// An unplaced report moved onto the axis, or nothing while no collector has been heard. One that would land before
  /// `resume_at` becomes an empty gap.
  [[nodiscard]] std::optional<batch::Report> place(batch::Report report) const;

  /// While a stream has had no frame, the time that rows need not wait for. It is not reported for good, since the
  /// first frame may turn out to be older.
  [[nodiscard]] std::optional<batch::Gap> frameless_gap() const;

  /// Where the capture's clock last stood on the axis. Unlike the reports, it follows a clock that steps back.
  [[nodiscard]] std::optional<Nanos> present() const;

  [[nodiscard]] packet::Feeds feeds() const;
  [[nodiscard]] std::vector<uint32_t> wanted_groups() const;
  [[nodiscard]] packet::FrameCounts counts() const;
  /// Empty for a file or stream.
  [[nodiscard]] std::vector<packet::InterfaceState> interfaces() const;
  /// Those that came after their batch was sealed.
  [[nodiscard]] uint64_t frames_too_late() const;
  /// Whether a file seems stamped by two clocks, which sorting it would only hide.
  [[nodiscard]] bool has_two_clocks() const;
  /// Why the clock source is not trusted, or empty.
  [[nodiscard]] std::string clock_problem() const;
  /// Whether the collectors' time, or packets that other probes saw, contradict its clock source.
  [[nodiscard]] bool source_is_disputed() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::probe
