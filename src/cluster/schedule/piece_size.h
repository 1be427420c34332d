// Sizes the pieces of a long task by how long they take, so that none holds up live work on any machine.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sojourn::cluster {

class PieceSize {
 public:
  /// Whatever is queued behind a piece waits this long.
  static constexpr Nanos brief = 200ms;

  PieceSize(size_t least, size_t most) : least_(least), most_(most), size_(least) {}

  [[nodiscard]] size_t next() const { return size_; }

  void note(Nanos took, Nanos longest = brief) {
    size_ = std::clamp(took > longest ? size_ / 2 : took < longest / 2 ? size_ * 2 : size_, least_, most_);
  }

 private:
  size_t least_;
  size_t most_;
  size_t size_;
};

}  // namespace sojourn::cluster
