// A path's samples by DSCP (docs/formats/block.md#classes).
//
// They lie inside the path's row, so readers that do not ask for them meet no further rows. A path with one class, as
// most have, stores only its DSCP.
#pragma once

#include <map>

#include "results/figures.h"

namespace sojourn::results {

/// Figures::classes for the entry's path, whose terms these are.
[[nodiscard]] Bytes classes_of(const match::Entry& entry, const Terms& terms, Summariser& summariser);

/// The figures are valid during the visit. They have the path's names and error bounds, and no traffic or timeline.
using ClassVisitor = std::function<void(uint8_t dscp, const Figures&)>;

/// Visits in order of DSCP. A path with no classes is visited itself, as no_class. False if they are damaged.
[[nodiscard]] bool for_each_class(const Figures& path, const ClassVisitor& visit);

/// Makes the lost packets of a row pending, and those of its classes. False if these are damaged.
[[nodiscard]] bool leave_losses_pending(Figures& row);

/// Rolls up the classes of one path.
class ClassSums {
 public:
  /// As Figures::add(). False if the part's classes are damaged.
  [[nodiscard]] bool add(const Figures& part, Second time, Labels& labels);
  /// Sets the classes of `total`, which is the settled sum of the same parts.
  void write_to(Figures& total);

 private:
  std::map<uint8_t, Figures> sums_;
};

}  // namespace sojourn::results
