// A made-up year of verdicts on the reference network (docs/history.md). A path has traffic in only a few seconds of
// each hour, so that a month of every path's hours can be made in minutes.
#pragma once

#include "match/verdict.h"

namespace sojourn::bench {

inline constexpr Second hour = 3600;
inline constexpr Second day = 24 * hour;
/// The month and the year both end as 2026 begins.
inline constexpr Second period_end = 1'767'225'600;
inline constexpr std::array<const char*, 2> carriers{"Blue", "Red"};

struct Shape {
  uint64_t seed = 1;
  int sites = 40;
  int flows = 5000;  ///< At any one time.
  int seconds_an_hour = 1;
  int days = 30;
  int earlier_days = 335;  ///< These have traffic in one hour each.
};

/// One carrier loses every packet to and from a site.
struct Outage {
  SlotRange seconds;
  int site = 0;
  size_t carrier = 0;
};

class MadeHistory {
 public:
  explicit MadeHistory(Shape shape);

  [[nodiscard]] static std::string site_name(int site) { return fmt::format("s{:02}", site); }
  [[nodiscard]] std::string network_file() const;
  [[nodiscard]] Second month_start() const { return period_end - shape_.days * day; }
  [[nodiscard]] Second year_start() const { return month_start() - shape_.earlier_days * day; }
  /// Of the first carrier.
  [[nodiscard]] SlotRange maintenance() const { return {month_start() + 2 * hour, month_start() + 4 * hour}; }
  [[nodiscard]] const std::vector<Outage>& outages() const { return outages_; }
  /// The starts of the hours that have traffic, in order.
  [[nodiscard]] std::vector<Second> hours() const;
  /// Adds one direction's verdicts for the hour that begins at `start`.
  void add_verdicts(Second start, int src, int dst, std::vector<match::Verdict>& verdicts) const;

 private:
  [[nodiscard]] uint32_t flows_at(Second time, int src, int dst) const;
  /// `outage` is given in its seconds and the two beside them, which have no other loss.
  [[nodiscard]] match::Verdict verdict_at(Second time, int src, int dst, const Outage* outage) const;

  Shape shape_;
  double all_weights_ = 0;
  std::vector<Outage> outages_;  ///< In order.
};

}  // namespace sojourn::bench
