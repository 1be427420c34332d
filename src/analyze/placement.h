// Where each capture lies in time, and whether it can be its probe's at all.
#pragma once

#include "analyze/alignment.h"
#include "analyze/time_errors.h"
#include "match/notices/review.h"

namespace sojourn::analyze {

[[nodiscard]] packet::SamplerSettings settings_for(const Capture& capture, packet::SamplerSettings sampling);

/// All that it is given must outlive it.
class Placement {
 public:
  Placement(const std::vector<Capture>& captures, const packet::SamplerSettings& sampling, const Listener& listener,
            Lookout& lookout)
      : captures_(captures), sampling_(sampling), listener_(listener), lookout_(lookout) {}

  /// Reads nothing if every clock is declared.
  [[nodiscard]] Result<std::vector<Alignment>> align_captures();
  /// The probes whose packets align_captures() may have left in other seconds than they passed in.
  [[nodiscard]] const TimeErrors& time_errors() const { return guessed_; }
  /// Fails if two captures are each other's. It surveys them, unless that has been done.
  [[nodiscard]] Result<> refuse_swaps();
  /// Notices, for all time, about the declared clocks that are further apart than scouts read. It surveys too.
  [[nodiscard]] Result<std::vector<match::TapNotice>> expose_far_clocks();

 private:
  [[nodiscard]] const config::Probe& probe_of(const Capture& capture) const {
    return *sampling_.network->probe(capture.probe);
  }
  [[nodiscard]] std::vector<Timeline> timelines() const;
  /// Calls `read` with each capture's index, on a thread of its own.
  [[nodiscard]] Result<> read_all(const std::function<Result<>(size_t)>& read) const;
  [[nodiscard]] Result<> survey_all(const packet::SamplerSettings& sampling);
  [[nodiscard]] Result<> survey_unsampled_if_thin();
  [[nodiscard]] Result<> add_landmarks_of_data();
  [[nodiscard]] Result<> judge_adrift(const std::vector<size_t>& adrift,
                                      const std::vector<Alignment>& alignments) const;
  void warn_of_moves(const Capture& capture, const Alignment& alignment) const;

  const std::vector<Capture>& captures_;
  const packet::SamplerSettings& sampling_;
  const Listener& listener_;
  Lookout& lookout_;
  std::vector<Survey> surveys_;
  TimeErrors guessed_;
};

}  // namespace sojourn::analyze
