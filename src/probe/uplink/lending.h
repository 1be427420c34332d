// A probe's side of lending: what it has promised not to send, and what it has been lent. Times are steady.
#pragma once

#include "probe/uplink/budget.h"
#include "probe/uplink/contact.h"

namespace sojourn::probe {

class Lending {
 public:
  batch::Bid bid(const Contact& contact, const Budget& budget, double used_rate, bool has_backlog, Nanos now) {
    batch::Bid bid{.site = budget.site, .wants = has_backlog, .second = (now + contact.wall_offset) / 1s + 2};
    const double spare = budget.paced_rate * 0.9 - used_rate * 1.5;
    const Nanos latest_start = bid.second * 1s - contact.wall_offset;
    if (has_backlog || !wanted_ || spare <= 0 || latest_start < offered_until_ - 100ms) return bid;
    bid.offered = static_cast<uint64_t>(spare);
    offered_until_ = latest_start + 1s;
    promises_.push_back({latest_start - doubt_ - budget_window, offered_until_ + budget_window, spare});
    return bid;
  }

  void receive(const batch::Loan& loan, Nanos ping_round_trip) {
    wanted_ = loan.wanted;
    doubt_ = ping_round_trip;
    loans_[loan.second] += static_cast<double>(loan.rate);
  }

  /// Loans hold only on the clock of the collector that made them.
  void forget_loans() { loans_.clear(); }

  /// What to add to the probe's own rate until `now + span`.
  double change(const Contact* contact, Nanos now, Nanos span) {
    std::erase_if(promises_, [&](const Promise& promise) { return promise.until < now; });
    double lent = 0;
    for (const Promise& promise : promises_) lent = std::max(lent, promise.from < now + span ? promise.rate : 0);
    if (lent > 0 || contact == nullptr) return -lent;
    const Second first = (now + contact->wall_offset) / 1s;
    loans_.erase(loans_.begin(), loans_.lower_bound(first));
    return std::min(loans_[first], loans_[(now + contact->wall_offset + doubt_ + span) / 1s]);
  }

 private:
  struct Promise {
    Nanos from{};
    Nanos until{};
    double rate = 0;
  };
  std::vector<Promise> promises_;
  std::map<Second, double> loans_;
  Nanos offered_until_{};
  Nanos doubt_{};
  bool wanted_ = false;
};

}  // namespace sojourn::probe
