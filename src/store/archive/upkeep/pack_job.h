// Makes one pack from others, a little at a time: table by table, interval by interval and direction by direction.
#pragma once

#include "results/sheets/roll_up_writer.h"
#include "store/archive/library.h"
#include "store/archive/walk.h"

namespace sojourn::store {

class PackJob {
 public:
  virtual ~PackJob() = default;
  PackJob(const PackJob&) = delete;
  PackJob& operator=(const PackJob&) = delete;

  [[nodiscard]] const Pack& pack() const { return writer_->pack(); }
  /// Works until it has read about `budget` bytes, which it takes off. True once the pack is installed. After a failure
  /// start afresh.
  [[nodiscard]] Result<bool> work(int64_t& budget);
  /// A pack that it has yet to read has expired or been replaced, so it would fail.
  [[nodiscard]] bool has_lost_a_source() const;

 protected:
  /// One direction's sheets in one interval.
  using Group = std::span<const Walk::Ref>;
  /// Returns whether it has finished with the group. If not, it is given the same one again.
  using Step = std::function<Result<bool>(Group)>;

  PackJob(Library& library, const Pack& pack) : library_(library), writer_(library.start_pack(pack)) {}

  /// The intervals are those of the pack's tier, unless `rules` gives others.
  void add_stage(std::vector<Source> sources, Walk::Rules rules, Step step);
  /// After the last stage.
  [[nodiscard]] virtual Result<> finish() = 0;

  [[nodiscard]] Library& library() const { return library_; }
  [[nodiscard]] PackWriter& writer() { return *writer_; }
  [[nodiscard]] Walk& walk() { return *walk_; }
  [[nodiscard]] results::Labels& labels() { return labels_; }
  [[nodiscard]] results::SheetMerger& merger() { return merger_; }
  [[nodiscard]] results::SheetName name_for(Group group, Table table) const;
  /// What is put here is written once the step returns.
  [[nodiscard]] std::vector<results::Sheet>& unwritten() { return unwritten_; }

  /// These write sheets of the group's direction and interval. `beside`, if given, may add to unwritten() before each
  /// few megabytes of it are written.
  [[nodiscard]] Result<> add_sums(Group group, const results::MergeRules& rules,
                                  const std::function<Result<>()>& beside = {});
  [[nodiscard]] Result<> add_copies(Group group);
  /// `sheets` are of flows or paths, or of that pool. An interval may get several sheets of it, which readers add up.
  [[nodiscard]] Result<> add_pool(Group group, const FlowPool& pool, std::span<const results::LazySheet> sheets);

 private:
  struct Stage {
    std::vector<Source> sources;
    Walk::Rules rules;
    Step step;
  };

  Result<> take_a_step();

  Library& library_;
  std::unique_ptr<PackWriter> writer_;
  std::deque<Stage> stages_;
  Directions directions_;
  results::Labels labels_;
  results::SheetMerger merger_{labels_};
  std::vector<results::Sheet> unwritten_;
  results::RollUpWriter sheet_writer_{labels_, unwritten_};
  results::SheetMerger pool_merger_{labels_};
  results::SheetBuilder pool_builder_{labels_, unwritten_, true};
  std::optional<Walk> walk_;  ///< Of the first stage.
  size_t next_group_ = 0;
};

}  // namespace sojourn::store
