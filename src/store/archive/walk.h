// Goes through many listings together, in order of time, and groups their sheets by interval and direction. Listings
// are read only as time reaches them, so memory holds one interval.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <queue>

#include "results/sheets/sheet_merge.h"
#include "store/archive/stretches.h"

namespace sojourn::store {

/// Sheets that are in no file. An entry's offset is an index into `sheets`.
struct LooseSheets {
  ByTable<Listing> listings;
  std::vector<SharedBytes> sheets;
};

/// A verdict that is not committed.
struct Provisional {
  std::shared_ptr<const match::Verdict> verdict;
  uint8_t segments = 0;  ///< One bit for each that is not final.
  bool shows_losses = false;
  /// Takes indices into the verdict's flows, or none for all.
  std::function<Result<std::shared_ptr<const LooseSheets>>(std::span<const uint32_t>)> write;
  bool is_encoded = false;  ///< `verdict` only names the segments, and `write` reads their sheets.
};

struct Source {
  RangeSet times;  ///< The sheets to take from it. Not empty.
  Holder holder;
  const PagedBlock* block = nullptr;          ///< Set if the holder is a page.
  std::optional<Provisional> provisional;     ///< If set, there is no holder.
  std::optional<Table> table;                 ///< In place of the walk's.
  std::shared_ptr<const LooseSheets> pooled;  ///< If set, there is no holder, and its flows are pools.
  std::optional<FlowKey> pool;                ///< The key of the only one to take.

  /// Null unless the holder is one.
  [[nodiscard]] const Pack* pack() const {
    const auto* held = std::get_if<PackPtr>(&holder);
    return held != nullptr ? held->get() : nullptr;
  }
  [[nodiscard]] Tier tier() const { return pack() != nullptr ? pack()->tier : Tier::seconds; }
};

/// Gives each direction a small number, for the length of one query or roll-up.
class Directions {
 public:
  [[nodiscard]] uint32_t number_of(DirectionId id, const Direction& direction);
  [[nodiscard]] const Direction& operator[](uint32_t number) const { return by_number_[number]; }
  [[nodiscard]] size_t size() const { return by_number_.size(); }

 private:
  std::deque<Direction> by_number_;
  boost::unordered_flat_map<DirectionId, uint32_t> numbers_;
};

class Walk {
 public:
  struct Opened {
    const Source* source = nullptr;
    Table table = Table::paths;
    std::shared_ptr<const Listing> listing;
    std::shared_ptr<const LooseSheets> loose;
    boost::container::small_vector<uint32_t, 16>
        directions;  ///< The walk's number for each of the listing's, or `unwanted`.
    size_t position = 0;
  };

  /// Valid until the walk moves on.
  struct Ref {
    const Opened* opened = nullptr;
    const Entry* entry = nullptr;
    const results::Outline* outline = nullptr;  ///< Set if its table has them.
    uint32_t direction = 0;
    Stretches::Number stretch = 0;

    [[nodiscard]] Table table() const { return opened->table; }
  };

  struct Rules {
    Table table = Table::paths;
    results::Segments segments = results::every_segment;  ///< Sheets with none of these are passed over.
    std::function<Range(Second)> interval_at;
    DirectionFilter wants_direction;                             ///< Empty to take all.
    std::function<bool(const results::Outline&)> wants_outline;  ///< Empty to take all.
    /// If given, the only flows of a direction that will be read, in order. Sheets may still hold others.
    std::function<std::span<const FlowKey>(const Direction&)> only_flows;
    /// In the table of flows: what is read of the flows that a shortcut has not summed.
    std::optional<Table> brief_flows = Table::mentions;
    std::function<bool()> goes_on;  ///< If given, it is asked before each read, which fails if it says no.
    /// An interval of over an hour may have more sheets than fit in memory. With this, the walk then takes them only up
    /// to a horizon(). It skips what lies before this place in the interval that starts at its time.
    std::optional<results::Position> slice_start;
  };

  /// All three must outlive the walk.
  Walk(Reader& reader, Directions& directions, std::span<const Source> sources, Rules rules);

  /// Moves to the next interval that a source has a sheet in, wanted or not. False at the end.
  [[nodiscard]] Result<bool> next();
  /// Calls `visit` after each next(), to the end or the first failure.
  [[nodiscard]] Result<> for_each_interval(const std::function<Result<>()>& visit);
  [[nodiscard]] Range interval() const { return interval_; }
  /// If set, the interval's groups lack the flows from here on, and the walk must go no further.
  [[nodiscard]] const std::optional<results::Position>& horizon() const { return horizon_; }
  /// Keeps a merge of one direction's group to the flows that it has whole.
  void keep_to_slice(const Direction& direction, results::MergeRules& rules) const;
  /// The interval's sheets, one group for each direction, in order of name.
  [[nodiscard]] const std::vector<std::span<const Ref>>& groups() const { return groups_; }

  [[nodiscard]] Result<SharedBytes> read(const Ref& ref);
  /// For a merge that ends before the walk moves on.
  [[nodiscard]] std::vector<results::LazySheet> sheets_of(std::span<const Ref> refs);
  /// Grows with the work done, about one for each byte read.
  [[nodiscard]] uint64_t cost() const { return cost_; }
  /// How many roll-ups of 0.3.0 have been read. A reader may doubt their weights, which a stored sum could not show.
  [[nodiscard]] uint64_t unweighed_sheets() const { return unweighed_sheets_; }

 private:
  static constexpr uint32_t unwanted = UINT32_MAX;

  /// A source, or one slab of a pack.
  struct Waiting {
    Second start = 0;
    const Source* source = nullptr;
    std::optional<Slab> slab;
    Table table = Table::paths;  ///< Of the slab.

    /// The earliest is the greatest, for the queue. Sources stay in the order given, so that runs repeat.
    bool operator<(const Waiting& other) const { return std::tie(other.start, other.source) < std::tie(start, source); }
  };

  /// Null if the walk needs nothing of it.
  [[nodiscard]] Result<std::shared_ptr<const LooseSheets>> encode(const Provisional& provisional) const;
  Result<> queue_slabs(const Source& source);
  Result<> queue_slabs(const Source& source, Table table);
  [[nodiscard]] bool wants(const Opened& opened, size_t index) const;
  void keep_only_wanted(Opened& opened) const;
  [[nodiscard]] bool is_in_slice(const Listing& listing, size_t index) const;
  void halve_slice();
  Result<> open(const Waiting& waiting);

  [[nodiscard]] Result<> check_going_on() const;
  void collect(Opened& opened);
  void group();

  Reader& reader_;
  Directions& directions_;
  Rules rules_;
  std::priority_queue<Waiting> waiting_;
  std::vector<std::unique_ptr<Opened>> open_;
  size_t open_entries_ = 0;
  size_t entries_after_halving_ = 0;
  Range interval_;
  std::optional<results::Position> horizon_;
  Stretches stretches_{reader_};
  std::vector<Ref> refs_;
  std::vector<std::span<const Ref>> groups_;
  uint64_t cost_ = 0;
  uint64_t unweighed_sheets_ = 0;
};

/// Those of `refs` that are of the table, and may hold a flow that lies within the rules' bounds and `only_flows`.
[[nodiscard]] std::vector<Walk::Ref> refs_within(std::span<const Walk::Ref> refs, Table table,
                                                 const results::MergeRules& rules);

}  // namespace sojourn::store
