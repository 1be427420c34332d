#pragma once

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include "base/time.h"

namespace sojourn {

/// Owns a file descriptor, or nothing if it is negative.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

  /// Whether it has data, has ended or has an error. A signal cuts the wait short.
  [[nodiscard]] bool wait_readable(Nanos patience) const {
    patience = std::max(patience, 0ns);
    const timespec timeout{patience / 1s, (patience % 1s).count()};
    pollfd wanted{number_, POLLIN, 0};
    return ppoll(&wanted, 1, &timeout, nullptr) > 0;
  }

 private:
  int number_;
};

inline std::string errno_text() { return std::system_category().message(errno); }

}  // namespace sojourn
