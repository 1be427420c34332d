#include "store/archive/upkeep/shortcut_job.h"

#include "store/archive/query/day_episodes.h"

namespace sojourn::store {
namespace {

/// They have no traces, which are most of an hour's bytes.
class PathSums final : public ShortcutJob {
 public:
  using ShortcutJob::ShortcutJob;

 private:
  Result<> add_stages(const WantedPools& /*pools*/) override {
    results::MergeRules rules{.roll_up = true, .by_carrier = true, .classes = true};
    // A reader may doubt the weights of what 0.3.0 rolled up, hour by hour.
    rules.finest_rate = [this](const FlowKey&, const results::LazySheet&, uint32_t one_in) {
      give_up();
      return one_in;
    };
    return add_stage_for({}, {},
                         [this, rules](Group group) { return add_sums(group, rules).map([] { return true; }); });
  }
};

class PoolSums final : public ShortcutJob {
 public:
  using ShortcutJob::ShortcutJob;

 private:
  Result<> add_stages(const WantedPools& wanted) override {
    for (const auto& [pool, gaps] : pools_wanted_in(wanted, pack().times)) SOJOURN_TRY(add_stage_of(pool));
    return {};
  }

  /// A pool that roll-ups still lack is left out. The shortcut is made again once they have it.
  Result<> add_stage_of(const FlowPool& pool) {
    auto found = sources_for({.kind = results::RowKind::flow, .flows = pool.flows, .dscps = pool.dscps, .pools = true});
    SOJOURN_TRY(found);
    auto& sources = *found;
    const auto is_cheap = [](const Source& source) { return source.pool || source.tier() == Tier::seconds; };
    if (!sources || !std::ranges::all_of(*sources, is_cheap)) return {};
    pools().try_emplace(pool);
    add_stage(std::move(*sources), {.table = Table::flows}, [this, pool](Group group) {
      return add_pool(group, pool, walk().sheets_of(group)).map([] { return true; });
    });
    return {};
  }
};

class Episodes final : public ShortcutJob {
 public:
  using ShortcutJob::ShortcutJob;

 private:
  Result<> add_stages(const WantedPools& /*pools*/) override {
    const Range reach = reach_of(pack().tier, pack().times);
    return add_stage_for({}, {.interval_at = [reach](Second) { return reach; }}, [this](Group group) {
      return encode_episodes(pack(), walk(), group).map([&](Bytes bytes) {
        unwritten().push_back({name_for(group, Table::episodes), std::nullopt, std::move(bytes)});
        unwritten().back().name.time = pack().times.begin;
        return true;
      });
    });
  }
};

}  // namespace

Result<std::unique_ptr<PackJob>> ShortcutJob::start(Library& library, const HistoryPtr& history, Tier tier,
                                                    Range period, const WantedPools& pools) {
  std::unique_ptr<ShortcutJob> job;
  switch (tier) {
    case Tier::path_days:
    case Tier::path_weeks:
      job = std::make_unique<PathSums>(library, history, tier, period);
      break;
    case Tier::pool_days:
    case Tier::pool_weeks:
      job = std::make_unique<PoolSums>(library, history, tier, period);
      break;
    case Tier::episode_days:
    case Tier::episode_weeks:
      job = std::make_unique<Episodes>(library, history, tier, period);
      break;
    default:
      job = job_for_flows(library, history, tier, period);
  }
  SOJOURN_TRY(job->add_stages(pools));
  return job;
}

ShortcutJob::ShortcutJob(Library& library, const HistoryPtr& history, Tier tier, Range period)
    : PackJob(library, {history->shard, tier, {1, history->height() + 1}, period}), history_(history) {}

Result<std::optional<std::vector<Source>>> ShortcutJob::sources_for(results::Query query) const {
  const Range reach = reach_of(pack().tier, pack().times);
  query.start = reach.begin;
  query.end = reach.end;
  query.step = 0;
  ProvisionalSheets none;
  Plan plan(library().reader(), query, {&history_, 1}, {}, none, true);
  std::vector<Source> sources = plan.sources_behind(*history_, reach);
  SOJOURN_TRY(plan.soundness());
  if (has_any(plan.unavailable(), {results::Omission::Kind::expired})) return std::nullopt;
  return sources;
}

Result<> ShortcutJob::add_stage_for(const results::Query& query, Walk::Rules rules, Step step) {
  return sources_for(query).map([&](std::optional<std::vector<Source>> sources) {
    sources ? add_stage(std::move(*sources), std::move(rules), std::move(step)) : give_up();
  });
}

Result<> ShortcutJob::finish() {
  const Tier tier = pack().tier;
  const Range period = pack().times;
  const HistoryPtr now = library().history(history_->shard);
  if (changed_since(*now, *history_->tip, history_->lost()).overlaps(reach_of(tier, period))) return {};
  const Result<PackPtr> made = has_given_up_ || writer().empty() ? PackPtr() : writer().finish(pools_);
  SOJOURN_TRY(made);
  return library().change_shortcuts(now->shard, [&](Shortcuts& all, std::vector<PackPtr>&) {
    *made ? all.add(*made) : all.shelves[tier].done.add(period);
  });
}

}  // namespace sojourn::store
