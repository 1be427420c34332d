// Answers a query from the library as it stands, whatever happens to its files meanwhile.
#pragma once

#include "store/archive/library.h"
#include "store/archive/query/plan.h"

namespace sojourn::store {

class Inquiry {
 public:
  /// All must outlive it.
  Inquiry(Library& library, ProvisionalSheets& provisional_sheets, const results::Query& query,
          std::function<bool()> goes_on = {})
      : library_(library), provisional_sheets_(provisional_sheets), query_(query), goes_on_(std::move(goes_on)) {}

  /// Names in `unavailable` whatever it cannot cover.
  [[nodiscard]] results::Answer answer(std::span<const Shard> shards, Verdicts provisional);
  /// Whether the answer could depend on heights that are lacking.
  [[nodiscard]] bool meets_a_hole(Shard shard);
  /// Whether it could depend on rows that have expired at or after these times, one for each tier.
  [[nodiscard]] bool meets_expiry(Shard shard, std::span<const Second> from);

 private:
  [[nodiscard]] std::vector<HistoryPtr> histories_of(std::span<const Shard> shards) const;
  Result<results::Answer> attempt(std::span<const HistoryPtr> histories, const Verdicts& provisional,
                                  bool shard_by_shard);
  Result<results::Answer> read(Plan& plan);
  /// Returns whether it found any more.
  bool find_unreadable(Verdicts& provisional);
  results::Answer answer_in_part(std::vector<HistoryPtr> histories, Verdicts provisional);

  Library& library_;
  ProvisionalSheets& provisional_sheets_;
  const results::Query& query_;
  std::function<bool()> goes_on_;
};

}  // namespace sojourn::store
