// One answer that all readers share, so that its cost does not grow with their number.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/loop.h"

namespace sojourn {

/// Use only on the loop's thread.
template <typename T>
class SharedAnswer {
 public:
  using Done = std::function<void(const T&)>;

  /// An answer older than `fresh` is fetched again. Until it is `usable` old, readers get it meanwhile and never wait.
  /// Both grow if fetching takes more than `busy_share` of the time.
  SharedAnswer(Loop& loop, Nanos fresh, Nanos usable, std::function<void(std::function<void(T)>)> fetch,
               double busy_share = 1)
      : loop_(loop), fresh_(fresh), usable_(usable), fetch_(std::move(fetch)), busy_share_(busy_share) {}

  /// May call `done` at once.
  void get(Done done) {
    const Nanos age = value_ ? loop_.steady_now() - fetched_ - grace_ : Nanos::max();
    if (age < usable_) {
      done(*value_);
    } else {
      waiting_.push_back(std::move(done));
    }
    if (age < fresh_ || std::exchange(fetching_, true)) return;
    fetch_([this, started = loop_.steady_now()](T value) {
      value_ = std::move(value);
      fetched_ = loop_.steady_now();
      const auto rest = std::chrono::duration_cast<Nanos>((fetched_ - started) * (1 / busy_share_ - 1));
      grace_ = std::clamp<Nanos>(rest - fresh_, 0ns, longest_grace);
      fetching_ = false;
      for (const Done& waiter : std::exchange(waiting_, {})) waiter(*value_);
    });
  }

  /// Whether get() would call `done` at once.
  [[nodiscard]] bool is_usable() const { return value_ && loop_.steady_now() - fetched_ < usable_ + grace_; }
  void forget() { value_.reset(); }
  /// It must not be destroyed meanwhile.
  [[nodiscard]] bool is_fetching() const { return fetching_; }
  /// Destroying it now would lose nothing.
  [[nodiscard]] bool is_spent() const { return !fetching_ && !is_usable(); }

 private:
  static constexpr Nanos longest_grace = 5s;

  Loop& loop_;
  Nanos fresh_;
  Nanos usable_;
  std::function<void(std::function<void(T)>)> fetch_;
  double busy_share_;
  Nanos grace_{};
  std::optional<T> value_;
  Nanos fetched_{};
  bool fetching_ = false;
  std::vector<Done> waiting_;
};

}  // namespace sojourn
