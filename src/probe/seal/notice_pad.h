// Where a probe keeps the notices that collectors send it, until its batches have told every lane (docs/leaky-taps.md).
#pragma once

#include "batch/batch.h"
#include "probe/seal/clock_readings.h"

namespace sojourn::probe {

class NoticePad {
 public:
  /// `present` is the slot that is sealed next.
  void add(const batch::Notice& notice, Slot present);
  void observe(const RoundTrip& round_trip) { last_trip_ = round_trip; }

  /// Sets the header's notices, and whether it is out of touch. `steady_now` is the time of sealing.
  void write(batch::Header& header, size_t budget_bytes, Nanos steady_now);
  /// Whether a notice against its clock source covered the last batch that was in touch.
  [[nodiscard]] bool doubts_source() const { return doubts_source_; }

 private:
  struct Entry {
    batch::Notice notice;
    Slot first_told = 0;
    Slot last_told = 0;
    Slot due = 0;  ///< When it is next written.
  };

  std::vector<Entry> entries_;
  std::optional<RoundTrip> last_trip_;
  std::optional<Nanos> sealed_at_;
  bool doubts_source_ = false;
  Nanos haste_{};  // How much traffic has lately been sealed with no time passing.
};

}  // namespace sojourn::probe
