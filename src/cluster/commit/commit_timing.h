// How long a settled verdict may wait for company on its way into a block (journal/fuller-blocks.md).
//
// A round of commits costs about the same however little it carries, so verdicts wait for each other. But the slowest
// few decide how late rows can be, so none waits beyond the age at which those settle.
#pragma once

#include <array>

#include "base/time.h"

namespace sojourn::cluster {

class CommitTiming {
 public:
  static constexpr Nanos longest_wait = 180ms;

  /// A live verdict has settled, `age` after the end of its second. `now` is on the steady clock.
  [[nodiscard]] Nanos wait_for(Nanos age, Nanos now);

 private:
  std::array<uint32_t, 150> counts_{};  // Of recent verdicts, by age.
  Nanos age_of_the_slowest_{};
  Nanos weighed_at_{};
};

}  // namespace sojourn::cluster
