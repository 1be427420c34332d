// Decides when live work alone does not fit, and by how much probes must then thin their sampling (docs/load.md).
//
// Being late is no proof. After any fault a cluster is late for a while and then catches up, and samples that were
// never taken cannot be had again. So a step is taken only once live work has been far behind for a long spell and has
// gained nothing. A step is taken back only if there is room, and one that proves too early is not soon tried again.
#pragma once

#include <optional>
#include <vector>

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
    double use = 0;            ///< Of whatever is scarcest, from 0 to 1.
    bool has_backlog = false;  ///< Old seconds waited throughout, somewhere in the trio.
  };

  /// Call once a second. A process that was frozen thus counts that as one second.
  void note(const Reading& reading);
  /// A peer has come or gone, which explains a new spell of being behind.
  void note_upheaval();

  [[nodiscard]] batch::Thinning thinning() const { return thinning_; }
  [[nodiscard]] Shortage shortage() const { return shortage_; }

 private:
  /// Overloaded collectors keep losing sight of each other, so only one in so many seconds is an excuse.
  static constexpr int upheaval_spacing = 60;

  /// A step back that had to be taken again.
  struct Setback {
    batch::Thinning thinning;  ///< These two are from just before it.
    double use = 0;
    int patience = 0;
  };

  /// Probes thin, or have only just stopped.
  [[nodiscard]] bool is_known() const;
  [[nodiscard]] Shortage lasting_shortage() const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] int first_halvings(Shortage shortage) const;
  void thin(Shortage shortage);
  void relax();

  batch::Thinning thinning_;
  Shortage shortage_{};
  std::vector<Reading> recent_;  // Since the last step, oldest first.
  Second unheeded_ = 0;          // Readings still to come that cannot show the last step.
  int since_upheaval_ = upheaval_spacing;
  int calm_seconds_ = 0;
  double use_ = 0;                      // Smoothed.
  std::optional<double> relaxed_from_;  // The use before a step back that has yet to prove itself.
  int since_step_ = 0;
  int left_to_catch_up_ = 0;  // For the seconds that were given up before the last thinning.
  std::optional<Setback> setback_;
};

}  // namespace sojourn::cluster
