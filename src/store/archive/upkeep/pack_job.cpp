#include "store/archive/upkeep/pack_job.h"

namespace sojourn::store {

void PackJob::add_stage(std::vector<Source> sources, Walk::Rules rules, Step step) {
  if (!rules.interval_at) rules.interval_at = std::bind_front(period_at, pack().tier);
  stages_.push_back({std::move(sources), std::move(rules), std::move(step)});
}

results::SheetName PackJob::name_for(Group group, Table table) const {
  const auto& [src_site, dst_site] = directions_[group.front().direction];
  return {walk_->interval().begin, src_site, dst_site, table};
}

Result<> PackJob::add_sums(Group group, const results::MergeRules& rules, const std::function<Result<>()>& beside) {
  constexpr size_t most_unwritten = 256;
  const auto write = [&] {
    return (beside ? beside() : Result<>()).and_then([&] { return writer_->add(std::exchange(unwritten_, {})); });
  };
  sheet_writer_.begin(name_for(group, results::table_of(rules.kind)), rules.kind);
  Result<> written;
  SOJOURN_TRY(merger_.merge(walk_->sheets_of(group), rules,
                            [&](const FlowKey& flow, std::span<const results::Figures* const> rows) {
                              sheet_writer_.add(flow, rows);
                              if (unwritten_.size() >= most_unwritten) written = write();
                              return written.has_value();
                            }));
  SOJOURN_TRY(written);
  sheet_writer_.finish();
  return write();
}

Result<> PackJob::add_copies(Group group) {
  for (const Walk::Ref& ref : group) {
    auto bytes = walk_->read(ref);
    SOJOURN_TRY(bytes);
    unwritten_.push_back({name_for(group, ref.table()),
                          ref.outline != nullptr ? std::optional(*ref.outline) : std::nullopt, std::move(*bytes)});
    SOJOURN_TRY(writer_->add(std::exchange(unwritten_, {})));
  }
  return {};
}

Result<> PackJob::add_pool(Group group, const FlowPool& pool, std::span<const results::LazySheet> sheets) {
  results::SheetName name = name_for(group, pool.is_of_paths ? Table::paths : Table::pools);
  results::MergeRules rules{.kind = pool.is_of_paths ? results::RowKind::path : results::RowKind::flow,
                            .roll_up = true,
                            .by_carrier = true,
                            .pools = !pool.is_of_paths,
                            .wants_flow = std::bind_front(&FlowPool::takes, &pool)};
  const auto write = [&](const FlowKey&, std::span<const results::Figures* const> rows) {
    const FlowKey key = pool.key();
    pool_builder_.begin(name);
    for (const results::Figures* row : rows) pool_builder_.add_row(*row);
    pool_builder_.end_flow(key);
    pool_builder_.finish();
    unwritten_.back().name.table = Table::pools;
    unwritten_.back().outline = {key, key};
    return true;
  };
  if (!pool.cut_hour) return pool_merger_.merge(sheets, rules, write);
  std::map<Second, std::vector<results::LazySheet>> minutes;
  for (const results::LazySheet& sheet : sheets) minutes[sheet.time].push_back(sheet);
  for (const auto& [minute, parts] : minutes) {
    name.time = minute;
    SOJOURN_TRY(pool_merger_.merge(parts, rules, write));
  }
  return {};
}

Result<> PackJob::take_a_step() {
  if (next_group_ == walk_->groups().size()) {
    next_group_ = 0;
    const auto more = walk_->next();
    SOJOURN_TRY(more);
    if (*more) return {};
    walk_.reset();
    stages_.pop_front();
    return {};
  }
  const auto is_finished = stages_.front().step(walk_->groups()[next_group_]);
  SOJOURN_TRY(is_finished);
  next_group_ += *is_finished ? 1 : 0;
  return writer_->add(std::exchange(unwritten_, {}));
}

Result<bool> PackJob::work(int64_t& budget) {
  while (budget > 0 && !stages_.empty()) {
    if (!walk_) walk_.emplace(library_.reader(), directions_, stages_.front().sources, stages_.front().rules);
    const uint64_t before = walk_->cost();
    SOJOURN_TRY(take_a_step());
    if (walk_) budget -= static_cast<int64_t>(walk_->cost() - before);
  }
  if (!stages_.empty()) return false;
  // A month has a thousand shortcuts for each shard, and on a small network they are all tiny.
  budget -= is_shortcut(pack().tier) ? 1 << 18 : 1 << 20;
  return finish().map([] { return true; });
}

bool PackJob::has_lost_a_source() const {
  const HistoryPtr history = library_.history(pack().shard);
  return std::ranges::any_of(stages_, [&](const Stage& stage) {
    const Second reached = walk_ && &stage == &stages_.front() ? walk_->interval().begin : all_time.begin;
    return std::ranges::any_of(stage.sources, [&](const Source& source) {
      return source.pack() != nullptr && source.times.hull().end > reached && !history->holds(*source.pack());
    });
  });
}

}  // namespace sojourn::store
