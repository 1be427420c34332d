// What ties a long reading to those who wait for it.
#pragma once

#include <algorithm>
#include <functional>

#include "base/shared_answer.h"

namespace sojourn::reports {

struct Errand {
  /// Once this is false the reading may stop, and name the rest as unfinished.
  std::function<bool()> is_wanted = [] { return true; };
  /// Is told the share of the work that is done, from 0 to 1.
  std::function<void(double)> advance = [](double) {};

  /// For the step that takes the work from one share to another.
  [[nodiscard]] Errand part(double from, double to) const {
    return {is_wanted, [advance = advance, from, to](double share) { advance(from + share * (to - from)); }};
  }
};

/// A SharedAnswer that is fetched for as long as any of its readers waits, and tells them all how far it has come.
template <typename T>
class SharedErrand {
 public:
  using Fetch = std::function<void(const Errand&, std::function<void(T)>)>;

  SharedErrand(Loop& loop, Nanos fresh, Nanos usable, Fetch fetch, double busy_share)
      : fetch_(std::move(fetch)),
        answer_(loop, fresh, usable, std::bind_front(&SharedErrand::start, this), busy_share) {}
  SharedErrand(const SharedErrand&) = delete;
  SharedErrand& operator=(const SharedErrand&) = delete;

  void get(Errand errand, typename SharedAnswer<T>::Done done) {
    if (!answer_.is_usable()) waiting_.push_back(std::move(errand));
    answer_.get(std::move(done));
  }
  [[nodiscard]] bool is_fetching() const { return answer_.is_fetching(); }
  [[nodiscard]] bool is_spent() const { return answer_.is_spent(); }

 private:
  [[nodiscard]] bool is_wanted() const {
    return answer_.is_usable() || std::ranges::any_of(waiting_, [](const Errand& one) { return one.is_wanted(); });
  }

  void start(const std::function<void(T)>& fetched) {
    was_dropped_ = false;
    const Errand for_all{[this] { return !(was_dropped_ = was_dropped_ || !is_wanted()); },
                         [this](double share) {
                           for (const Errand& one : waiting_) one.advance(share);
                         }};
    fetch_(for_all, [this, fetched](T value) {
      // What was cut short is of no use to a reader who has come since, or comes later.
      if (was_dropped_ && is_wanted()) return start(fetched);
      waiting_.clear();
      fetched(std::move(value));
      if (was_dropped_) answer_.forget();
    });
  }

  Fetch fetch_;
  SharedAnswer<T> answer_;
  std::vector<Errand> waiting_;
  bool was_dropped_ = false;
};

}  // namespace sojourn::reports
