// Decides when live work alone does not fit, and by how much probes must then thin their sampling (docs/load.md).
//
// Being late is no proof. After any fault a cluster is late for a while and then catches up, and samples that were
// never taken cannot be had again. So a step is taken only once live work has been far behind for a long spell and has
// gained nothing. A step is taken back only if there is room, and one that proves too early is not soon tried again.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "cluster/schedule/load.h"

namespace sojourn::cluster {

class Overload {
 public:
  /// How live work fared in one second.
  struct Reading {
    Second lag = 0;     ///< Of matching, behind input that is all there. The worst in the trio.
    Nanos save_time{};  ///< Of the quickest live report.
    bool lacks_memory = false;
    double use = 0;  ///< Of whatever is scarcest, from 0 to 1.
  };

  /// Call once a second. A process that was frozen thus counts that as one second.
  void note(const Reading& reading);

  [[nodiscard]] batch::Thinning thinning() const { return thinning_; }
  [[nodiscard]] Shortage shortage() const { return shortage_; }

 private:
  /// A step back that had to be taken again.
  struct Setback {
    double use = 0;  ///< Just before it.
    int patience = 0;
  };

  [[nodiscard]] Shortage lasting_shortage() const;
  [[nodiscard]] bool has_room() const;
  void thin(Shortage shortage);
  void relax();

  batch::Thinning thinning_;
  Shortage shortage_{};
  std::deque<Reading> recent_;  // Since the last step, oldest first.
  int calm_seconds_ = 0;
  double use_ = 0;                      // Smoothed.
  std::optional<double> relaxed_from_;  // The use before a step back that has yet to prove itself.
  int trial_seconds_ = 0;
  std::optional<Setback> setback_;
};

}  // namespace sojourn::cluster
