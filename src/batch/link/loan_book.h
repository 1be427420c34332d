// Passes the rate that a site's probes do not need to those of its probes that have a backlog.
//
// Lenders promise first, for one second of this collector's clock, so the sum holds whatever is lost or late.
#pragma once

#include <map>
#include <set>

#include "batch/link/messages.h"

namespace sojourn::batch {

class LoanBook {
 public:
  Loan trade(config::ProbeId probe, const Bid& bid, Second now) {
    std::erase_if(seconds_, [&](const auto& entry) { return entry.first.second <= now; });
    if (bid.offered > 0 && bid.second > now && bid.second <= now + 3)
      seconds_[{bid.site, bid.second}].offered += bid.offered;
    if (bid.wants) seconds_[{bid.site, now + 2}].borrowers.insert(probe);
    Loan loan{.second = now + 1};
    for (const Second second : {now + 1, now + 2}) loan.wanted |= !seconds_[{bid.site, second}].borrowers.empty();
    Pot& pot = seconds_[{bid.site, loan.second}];
    if (pot.borrowers.contains(probe)) {
      loan.rate = pot.offered / pot.borrowers.size();
      pot.offered -= loan.rate;
      pot.borrowers.erase(probe);
    }
    return loan;
  }

 private:
  struct Pot {
    uint64_t offered = 0;
    std::set<config::ProbeId> borrowers;
  };
  std::map<std::pair<config::SiteId, Second>, Pot> seconds_;
};

}  // namespace sojourn::batch
