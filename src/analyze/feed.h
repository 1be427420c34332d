// One capture as the reports that a probe would have made of it, sealed a little ahead on another thread.
#pragma once

#include <deque>
#include <future>

#include "analyze/alignment.h"
#include "analyze/time_errors.h"
#include "analyze/transits.h"
#include "probe/seal/sealer.h"

namespace sojourn::analyze {

class Feed {
 public:
  /// `capture`, `lookout` and `transits` must outlive it.
  Feed(const Capture& capture, std::unique_ptr<packet::CaptureSource> source, const packet::SamplerSettings& sampling,
       Alignment alignment, UncheckedEnds ends, Lookout& lookout, Transits& transits);

  /// The next report, in order of time, or null after the last. Valid until pop().
  [[nodiscard]] Result<const batch::Report*> peek();
  void pop() { ready_.pop_front(); }
  /// On average over the reports that peek() has made ready.
  [[nodiscard]] size_t slice_bytes_a_second() const;

 private:
  using Reports = std::deque<batch::Report>;

  Result<Reports> seal_some();
  void consume(const packet::CaptureBlock& block, Reports& out);
  void collect(Reports& out, bool stretch_ends);

  // The sealing thread's, while `ahead_` is running.
  const Capture& capture_;
  Lookout& lookout_;
  Transits& transits_;
  std::unique_ptr<packet::CaptureSource> source_;
  probe::SealerSettings settings_;
  Alignment alignment_;
  size_t stretch_ = 0;
  probe::Sealer sealer_;
  bool has_sealed_ = false;  // A batch of this stretch.
  uint64_t frames_read_ = 0;
  bool ended_ = false;

  UncheckedEnds ends_;
  Reports ready_;
  std::future<Result<Reports>> ahead_;  // Last, so that its thread ends before the rest is destroyed.
};

}  // namespace sojourn::analyze
