// The cluster, as reports and incidents read it.
#pragma once

#include "cluster/service.h"
#include "reports/errand.h"

namespace sojourn::reports {

/// Rows can be no later than this, so a later `end` means the same.
inline constexpr Second last_second = UINT32_MAX;

/// So many of the newest seconds may have no row yet, and not be named either.
inline constexpr Second youngest_seconds = 3;

using HistoryPtr = std::shared_ptr<const config::History>;

struct Overview {
  cluster::Status status;
  cluster::CollectorView self;
  config::NetworkPtr network;
  Nanos made_at{};  ///< On the steady clock.
  /// From overview_on_finality(): a collector that has not been heard in time may know that the period is final.
  bool may_be_final_elsewhere = false;

  /// The end of the newest second that is, or should by now be, final on every path. It follows the probes' time, not
  /// this machine's, so it also suits captures that are played back.
  [[nodiscard]] Second newest() const;
  /// A note if there may be much newer results than that, as after a pause of this collector.
  [[nodiscard]] results::Omissions doubt_of_newest(Nanos steady_now) const;
};

using OverviewPtr = std::shared_ptr<const Overview>;

/// Use on one thread, where every callback runs.
class Source {
 public:
  using Answered = std::function<void(results::Answer)>;

  virtual ~Source() = default;

  /// One page. Starts at once, so it is for queries that readers share.
  virtual void query(results::Query query, Answered done) = 0;
  /// Follows `next` to the last page, and hands over all rows at once.
  virtual void query_all_pages(const results::Query& query, const Errand& errand, Answered done) = 0;
  virtual void history(std::function<void(const HistoryPtr&)> done) = 0;
  virtual void overview(std::function<void(const OverviewPtr&)> done) = 0;
  /// Made after this call, where overview() may give one from a moment ago.
  virtual void fresh_overview(std::function<void(OverviewPtr)> done) = 0;
  /// Like that, for one who asks whether the seconds before `end` are final everywhere. A status rests on the other
  /// collectors' last word, which may be older than what one of them has since told a reader. So it may wait for the
  /// next.
  virtual void overview_on_finality(Second /*end*/, std::function<void(OverviewPtr)> done) {
    fresh_overview(std::move(done));
  }
};

}  // namespace sojourn::reports
