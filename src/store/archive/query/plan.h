// Chooses the files and verdicts that answer a query, each height at the coarsest resolution that fits its rows.
#pragma once

#include <set>
#include <unordered_map>

#include "results/query.h"
#include "store/archive/settled_rows.h"
#include "store/archive/walk.h"

namespace sojourn::store {

/// The intervals that a query's rows cover.
class Grid {
 public:
  explicit Grid(const results::Query& query);

  /// All of them together, from the cursor on.
  [[nodiscard]] Range window() const { return window_; }
  [[nodiscard]] Range interval_at(Second time) const;
  [[nodiscard]] Second length() const { return step_ != 0 ? step_ : window_.end - window_.begin; }
  /// A report needs what only a roll-up has, such as its outages, even of a single second.
  [[nodiscard]] bool rolls_up() const { return length() > 1 || is_for_a_report_; }
  /// The times at which a sheet of that tier lies inside one interval.
  [[nodiscard]] RangeSet served_by(Tier tier) const;
  /// Those at which no coarser one does.
  [[nodiscard]] RangeSet served_only_by(Tier tier) const;

 private:
  Second step_;
  bool has_hours_;
  bool is_for_a_report_;
  Range window_;
  std::vector<Second> cuts_;  ///< The ends of the query's exclusions.
};

/// What is not committed.
struct Verdicts {
  std::span<const std::shared_ptr<const match::Verdict>> all;
  Second losses_before = 0;                 ///< From here on, their lost packets are shown as pending.
  std::span<const SettledRowsPtr> settled;  ///< These beat the same segments of `all`.
  std::set<const SettledRows*> unreadable;  ///< Those of them that are only to be named.
};

/// Encodes each provisional verdict once, however many readers ask for it. Any thread may call.
class ProvisionalSheets {
 public:
  [[nodiscard]] Result<std::shared_ptr<const LooseSheets>> of(const std::shared_ptr<const match::Verdict>& verdict,
                                                              results::RowKind kind, uint8_t segments);
  [[nodiscard]] Result<std::shared_ptr<const LooseSheets>> of(const SettledRowsPtr& rows, results::RowKind kind);
  void drop_idle() { kept_.drop_idle(); }
  void limit_cache(MemoryBudget budget) { kept_.set_capacity(budget.provisional_sheets()); }

 private:
  struct Kept {
    std::weak_ptr<const void> source;  ///< Tells a new source from an old one at the same address.
    LooseSheets sheets;
  };

  [[nodiscard]] Result<std::shared_ptr<const LooseSheets>> find_or_make(
      const std::shared_ptr<const void>& source, results::RowKind kind, uint8_t segments,
      const std::function<Result<LooseSheets>()>& make);

  LruCache<std::tuple<const void*, results::RowKind, uint8_t>, const Kept> kept_{MemoryBudget().provisional_sheets()};
};

[[nodiscard]] bool wants_direction(const results::Query& query, std::string_view src_site, std::string_view dst_site);
/// Empty if the query takes every direction. The query must outlive it.
[[nodiscard]] DirectionFilter direction_filter_of(const results::Query& query);

/// False if the query names both sites, and their lane is not in this shard.
[[nodiscard]] bool may_hold_path(const results::Query& query, const History& history);
/// No block in `hole`, a range of lacking heights, has a row at or after this time.
[[nodiscard]] Second end_of_times_in(Reader& reader, const History& history, Range hole);
/// For `unavailable`.
[[nodiscard]] results::Omission lacking_results(Shard shard);

/// What is known about one direction's seconds.
struct Standing {
  std::array<RangeSet, match::segment_count> final_seconds;
  RangeSet doubtful;  ///< Rows of these seconds may be missing here.
  RangeSet lost;      ///< Named as lost. Some are still open, and a provisional row could take back a final loss.
  size_t part = 0;    ///< The index of its shard's sources.
};

/// The times in which one shard's rows may be missing.
struct Gaps {
  RangeSet doubtful;                           ///< No sum is given over these.
  RangeSet expired;                            ///< Nor over these, in the lanes that had them final by then.
  std::optional<FinalRanges> final_at_expiry;  ///< Holds all that the expired blocks made final. Unset if not known.
  RangeSet gone;                               ///< No collector has their roll-ups.
  RangeSet lost;                               ///< Their blocks were written off, in some lanes at least.

  /// The part of `expired` in which one direction may have had rows that the query reads.
  [[nodiscard]] RangeSet expired_in(const results::Query& query, config::SiteId src_site,
                                    config::SiteId dst_site) const;
};

class Plan {
 public:
  /// All must outlive the plan. Answering shard by shard takes less memory, and mostly more time.
  /// At the `avoided` times a tier is not read.
  Plan(Reader& reader, const results::Query& query, std::span<const HistoryPtr> histories, const Verdicts& provisional,
       ProvisionalSheets& provisional_sheets, bool shard_by_shard, const ByTier<RangeSet>& avoided = {});

  [[nodiscard]] const results::Query& query() const { return query_; }
  [[nodiscard]] const Grid& grid() const { return grid_; }
  /// Sets of sources that share no direction, and that can thus be answered one after the other.
  [[nodiscard]] const std::vector<std::vector<Source>>& parts() const { return parts_; }
  [[nodiscard]] const results::Omissions& unavailable() const { return unavailable_; }
  [[nodiscard]] const results::Expiry& expired() const { return expired_; }
  [[nodiscard]] Directions& directions() { return directions_; }
  /// Valid for the life of the plan.
  [[nodiscard]] const Standing& standing(uint32_t direction);

  /// Fails if a file that the plan depends on could not be read.
  [[nodiscard]] const Result<>& soundness() const { return soundness_; }
  [[nodiscard]] Reader& reader() const { return reader_; }
  /// The whole days whose episodes are found one by one (day_episodes.h). If there are any, the sources may lack
  /// traces.
  [[nodiscard]] const RangeSet& episode_days() const { return episode_days_; }

  /// As in Walk::Rules.
  void set_goes_on(std::function<bool()> goes_on) { goes_on_ = std::move(goes_on); }
  [[nodiscard]] bool can_be_stopped() const { return goes_on_ != nullptr; }
  /// Adds what holds for every walk of the query.
  [[nodiscard]] Walk::Rules completed(Walk::Rules rules) const;

  /// What would be read at these times if there were no shortcuts.
  [[nodiscard]] std::vector<Source> sources_behind(const History& history, const RangeSet& asked);
  using GroupVisitor = std::function<Result<>(Walk&, std::span<const Walk::Ref>)>;
  /// Walks through those, for the direction of a stored sheet.
  [[nodiscard]] Result<> walk_behind(const Walk::Ref& stored, const RangeSet& times, Walk::Rules rules,
                                     const GroupVisitor& visit);

  /// As MergeRules::finest_rate. It notes the sheets whose weights are in doubt.
  [[nodiscard]] uint32_t finest_rate(const FlowKey& flow, const results::LazySheet& sheet, uint32_t one_in);
  /// Adds the times of those sheets that a finer tier still holds. False if there are none.
  [[nodiscard]] bool avoid_doubted(ByTier<RangeSet>& avoided) const;

 private:
  /// Those that the query can use, the longest first.
  [[nodiscard]] std::vector<Tier> useful_shortcuts() const;
  /// Returns the times at which no other file need be read.
  RangeSet add_shortcuts(const History& history, const RangeSet& avoided, std::vector<Source>& sources);
  /// Those at which a roll-up lacks the pool.
  RangeSet times_without(const FlowPool& pool, const PackPtr& pack);
  /// Lets hours serve the minutes that have expired, where they have kept those (pools.h).
  void find_cut_hours();
  /// Those of a tier's times that the next finer one still holds.
  [[nodiscard]] RangeSet still_in_parts(Tier tier, RangeSet times) const;
  Gaps note_gaps(Reader& reader, const History& history);
  void add_provisional(const Verdicts& provisional, ProvisionalSheets& provisional_sheets);
  /// The number of the direction, unless the query takes no provisional rows of it in that second.
  [[nodiscard]] std::optional<uint32_t> provisional_direction(Second time, const std::string& src_site,
                                                              const std::string& dst_site);
  /// Those that are not final.
  [[nodiscard]] results::Segments open_segments(uint32_t direction, Second time);
  /// The times at which the sheets of these heights are wanted from this tier, and not from a coarser one.
  [[nodiscard]] RangeSet wanted(const History& history, Tier tier, Range heights) const;

  Reader& reader_;
  const results::Query& query_;
  Grid grid_;
  std::optional<FlowPool> pool_;
  std::vector<FlowPool> cut_pools_;
  RangeSet episode_days_;
  Result<> soundness_;
  std::function<bool()> goes_on_;
  ByTier<RangeSet> served_;
  ByTier<RangeSet> of_mixed_rates_;
  std::span<const HistoryPtr> histories_;
  std::vector<Gaps> gaps_;  ///< Beside the histories.
  std::vector<std::vector<Source>> parts_;
  results::Omissions unavailable_;
  results::Expiry expired_;
  Directions directions_;
  std::unordered_map<uint32_t, Standing> standings_;
};

}  // namespace sojourn::store
