#pragma once

#include <utility>
#include <vector>

#include "base/loop.h"

namespace sojourn::api {

/// One answer that all readers share, so that its cost does not grow with their number. Use only on the loop's thread.
template <typename T>
class SharedAnswer {
 public:
  using Done = std::function<void(const T&)>;

  /// An answer older than `fresh` is fetched again. Until it is `usable` old, readers get it meanwhile and never wait.
  SharedAnswer(Loop& loop, Nanos fresh, Nanos usable, std::function<void(std::function<void(T)>)> fetch)
      : loop_(loop), fresh_(fresh), usable_(usable), fetch_(std::move(fetch)) {}

  /// May call `done` at once.
  void get(Done done) {
    const Nanos age = value_ ? loop_.steady_now() - fetched_ : Nanos::max();
    if (age < usable_) {
      done(*value_);
    } else {
      waiting_.push_back(std::move(done));
    }
    if (age < fresh_ || std::exchange(fetching_, true)) return;
    fetch_([this](T value) {
      value_ = std::move(value);
      fetched_ = loop_.steady_now();
      fetching_ = false;
      for (const Done& waiter : std::exchange(waiting_, {})) waiter(*value_);
    });
  }

  /// Destroying it now would lose nothing.
  [[nodiscard]] bool is_spent() const { return !fetching_ && loop_.steady_now() - fetched_ >= usable_; }

 private:
  Loop& loop_;
  Nanos fresh_;
  Nanos usable_;
  std::function<void(std::function<void(T)>)> fetch_;
  std::optional<T> value_;
  Nanos fetched_{};
  bool fetching_ = false;
  std::vector<Done> waiting_;
};

}  // namespace sojourn::api
