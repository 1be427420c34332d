// Two receivers' sums of a multicast flow may be of different parts of their step, as when one is declared halfway
// through it, and sums do not say which packets they share. So a sum's share is added up from its seconds' shares.
#pragma once

#include <functional>

#include "api/export/group_counts.h"

namespace sojourn::api {

class GroupSums {
 public:
  using Visit = std::function<void(const results::Row&)>;
  /// Visits, in order, the rows of `unit` seconds that the export's flows to `groups` have in `time`. Returns false if
  /// some are no longer kept.
  using ReadParts = std::function<bool(SlotRange time, Second unit, std::string_view groups, const Visit& visit)>;

  explicit GroupSums(ReadParts read_parts) : read_parts_(std::move(read_parts)) {}

  /// As GroupCounts::share_of(). Nothing unless the row is a group's sum whose parts are kept. Give them in order of
  /// time.
  [[nodiscard]] std::optional<uint64_t> share_of(const results::Row& row);
  /// Whether some sum's seconds were gone, so that its group's count may be too low.
  [[nodiscard]] bool has_lacked_seconds() const { return has_lacked_seconds_; }

 private:
  using Shares = std::map<results::Position, uint64_t>;

  [[nodiscard]] Shares read_shares(SlotRange time, std::string_view groups);

  ReadParts read_parts_;
  std::pair<Second, Second> step_;
  std::map<std::string_view, Shares> shares_;  // Of that step, by family.
  bool has_lacked_seconds_ = false;
};

}  // namespace sojourn::api
