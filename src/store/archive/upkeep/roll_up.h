// Makes one pack from others, a little at a time.
#pragma once

#include "results/sheets/sheet_writer.h"
#include "store/archive/library.h"
#include "store/archive/walk.h"

namespace sojourn::store {

struct Recipe {
  Tier tier = Tier::minutes;
  Range heights;
  std::vector<PackPtr> inputs;  ///< Together they cover `heights`. None if `page` does.
  PagePtr page;                 ///< One that will never be sealed.
  Second page_stamp = 0;

  [[nodiscard]] Shard shard() const { return page ? page->shard : inputs.front()->shard; }
  /// On the archive's clock.
  [[nodiscard]] Second stamp() const;
};

/// A pack that the shard should have and can make. One that lets finer data expire comes before one that only joins
/// small packs. A page that spans well under a minute waits for the rest of its quire, unless it was sealed before
/// `overdue_before`. Minutes wait for the rest of their book, unless it can never be whole. Nothing waits `over_cap`.
[[nodiscard]] std::optional<Recipe> next_recipe(const History& history, const ArchiveLayout& layout,
                                                Second overdue_before, bool over_cap);

class RollUp {
 public:
  RollUp(Library& library, const Recipe& recipe);

  [[nodiscard]] Shard shard() const { return writer_->pack().shard; }
  /// Works until it has read about `budget` bytes, which it takes off. True once the pack is installed. After a failure
  /// start afresh.
  [[nodiscard]] Result<bool> work(int64_t& budget);

 private:
  void start_walk(results::RowKind kind);
  Result<> add_up(std::span<const Walk::Ref> group);

  Library& library_;
  std::unique_ptr<PackWriter> writer_;
  std::vector<Source> sources_;
  Directions directions_;
  results::Labels labels_;
  results::SheetMerger merger_{labels_};
  std::vector<results::Sheet> sheets_;
  results::SheetWriter sheet_writer_{labels_, sheets_, true};
  results::RowKind kind_ = results::RowKind::path;
  std::optional<Walk> walk_;
  size_t next_group_ = 0;
};

}  // namespace sojourn::store
