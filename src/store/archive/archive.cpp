#include "store/archive/archive.h"

#include <ranges>

#include "store/archive/forks.h"
#include "store/archive/query/inquiry.h"
#include "store/archive/staging.h"
#include "store/archive/upkeep/backfill.h"
#include "store/archive/upkeep/default_cap.h"
#include "store/archive/upkeep/expiry.h"
#include "store/archive/upkeep/long_sums.h"
#include "store/archive/upkeep/roll_up.h"
#include "store/archive/upkeep/scrubber.h"

namespace sojourn::store {
namespace {

/// Pages fill at about the same time in all shards. Their roll-ups are spread over this many calls, which is less than
/// a quire can take to fill, so that no burst takes a core from the live seconds.
constexpr uint64_t calls_a_roll_up = 24;
constexpr uint64_t least_roll_up_bytes_a_call = uint64_t{4} << 20;
constexpr uint64_t most_roll_up_bytes_a_call = uint64_t{32} << 20;
constexpr Second roll_up_late_after = 60;

/// How long a page waits for the rest of its quire.
constexpr Second patience_for_a_quire = 150;

constexpr Second cache_seconds = 20;

/// How long a roll-up is left to another replica: several times what that needs at the reference load.
constexpr Second patience_for_a_page = 300;
constexpr Second patience_for_a_join = 1800;

constexpr uint64_t checkpoint_bytes = uint64_t{64} << 20;
constexpr Second checkpoint_seconds = 30;

/// Ages are measured on a clock of the archive's own, which counts the time that it has been open. A wall clock that
/// jumps thus expires nothing. The clock starts high, so that copied files may be older than it.
constexpr Second first_clock_reading = Second{1} << 32;
constexpr Second longest_clock_step = 3600;

RangeSet decided_heights(const History& history) {
  return history.blocks() | history.shelves->accounted(Tier::seconds);
}

}  // namespace

struct Archive::State {
  State(Disk& disk, ArchiveLayout layout) : library(disk, layout), staging(disk), default_cap(disk) {}

  Result<> commit(Shard shard, uint64_t height, const Hash& hash);
  std::map<uint64_t, Hash> missing_parents(Shard shard);
  Result<> fill_from_staged(Shard shard);
  [[nodiscard]] uint64_t stored_bytes() const;

  void advance_clock(Nanos steady_now);
  void sweep_caches();
  Result<bool> expire(const config::Retention& retention, uint64_t passing_bytes, uint64_t working_bytes);
  Result<> repair();
  Result<> seal();
  Result<> checkpoint_if_due();
  Result<> checkpoint();
  Result<> sync_pages();
  std::optional<Recipe> own_recipe(const History& history, bool is_followed);
  std::vector<Recipe> own_recipes(std::span<const Shard> followed);
  Result<> roll_up(std::span<const Shard> followed);
  Result<> make_long_sums();
  void abandon_jobs(Shard shard);

  Library library;
  Staging staging;
  Backfiller backfiller{library};
  Scrubber scrubber{library};
  ProvisionalSheets provisional_sheets;
  std::atomic<Second> clock = first_clock_reading;

  std::mutex upkeep;  // Held while finished files change. Guards the rest.
  std::optional<Second> last_steady_second;
  Second last_checkpoint = 0;
  Second last_cache_sweep = 0;
  DefaultCap default_cap;
  uint64_t losses_made_up_for = 0;
  bool over_cap = false;
  bool awaits_pools = false;  // Some minutes cannot expire until their pools are made.
  std::unique_ptr<RollUp> job;
  size_t next_turn = 0;
  LongSums long_sums{library};
  config::History network_history;
  bool has_roll_ups_left = false;
  int64_t rolled_up_bytes = 0;  // In the last call.
};

Result<> Archive::State::commit(Shard shard, uint64_t height, const Hash& hash) {
  const RangeSet decided = decided_heights(*library.history(shard));
  std::vector<std::pair<uint64_t, Hash>> chain{{height, hash}};
  const std::vector<results::BlockHeader> headers = staging.headers(shard);
  for (auto at = headers.rbegin(); at != headers.rend(); ++at) {
    if (at->height != chain.back().first || results::hash_of(*at) != chain.back().second) continue;
    if (at->height == 1 || decided.contains(static_cast<int64_t>(at->height) - 1)) break;
    chain.emplace_back(at->height - 1, at->parent);
  }
  // Oldest first, so that readers never see a hole that is about to be filled.
  for (auto at = chain.rbegin(); at != chain.rend(); ++at) {
    if (const auto block = staging.find(shard, at->first, at->second))
      SOJOURN_TRY(library.add_blocks(shard, {&*block, 1}));
  }
  const HistoryPtr history = library.history(shard);
  const RangeSet now_decided = decided_heights(*history);
  staging.forget(shard, now_decided);
  if (height > greatest_height || !now_decided.contains(static_cast<int64_t>(height))) {
    return fail("block {} of shard {} is not staged", height, shard);
  }
  if (const auto held = library.reader().hash_at(*history, static_cast<int64_t>(height)); held && *held != hash) {
    return fail("block {} of shard {} belongs to another chain than the one held here", height, shard);
  }
  return {};
}

std::map<uint64_t, Hash> Archive::State::missing_parents(Shard shard) {
  const HistoryPtr history = library.history(shard);
  std::map<uint64_t, Hash> parents;
  for (const Range& hole : history->lacking(Tier::seconds)) {
    if (const auto child = library.reader().block_at(*history, hole.end)) parents[hole.end - 1] = child->header.parent;
    for (const WriteOff& write_off : history->write_offs()) {
      if (write_off.hole.heights.begin == hole.end) parents[hole.end - 1] = write_off.hole.parent;
    }
  }
  return parents;
}

/// A block can be in its page while its parent is only staged: after a crash, or when the child came from elsewhere.
Result<> Archive::State::fill_from_staged(Shard shard) {
  for (const auto& [height, hash] : missing_parents(shard)) {
    if (staging.find(shard, height, hash)) SOJOURN_TRY(commit(shard, height, hash));
  }
  staging.forget(shard, decided_heights(*library.history(shard)));
  library.note_rests_of_write_offs(shard);
  return {};
}

uint64_t Archive::State::stored_bytes() const {
  uint64_t total = staging.bytes();
  for (const HistoryPtr& history : library.histories()) total += history->bytes();
  return total;
}

void Archive::State::advance_clock(Nanos steady_now) {
  const Second steady_second = std::chrono::floor<std::chrono::seconds>(steady_now).count();
  clock += std::clamp<Second>(steady_second - last_steady_second.value_or(steady_second), 0, longest_clock_step);
  last_steady_second = steady_second;
}

void Archive::State::sweep_caches() {
  provisional_sheets.drop_idle();
  if (clock < last_cache_sweep + cache_seconds) return;
  last_cache_sweep = clock;
  library.reader().drop_idle();
}

Result<bool> Archive::State::expire(const config::Retention& retention, uint64_t passing_bytes,
                                    uint64_t working_bytes) {
  const uint64_t stored = stored_bytes();
  const uint64_t cap =
      retention.disk_cap_bytes
          ? *retention.disk_cap_bytes
          : default_cap.follow(stored + passing_bytes + library.disk().free_bytes(), stored, clock, working_bytes);
  // Pools cannot be written to a full disk, so there the two would wait for each other. The default cap ends such a
  // wait by falling, once the shortage has lasted. Above the cap, only pools that are sure to be made are waited for.
  const uint64_t free = library.disk().free_bytes();
  const bool is_stuck = stored > cap ? free <= stored / 10 : retention.disk_cap_bytes && free <= stored / 100;
  const auto unpooled = is_stuck ? std::map<Shard, RangeSet>() : long_sums.unpooled_heights(stored > cap);
  awaits_pools = !unpooled.empty();
  return expire_some(library, retention, cap, clock, stored, unpooled);
}

Result<> Archive::State::repair() {
  Result<> outcome;
  for (const Suspect& suspect : library.reader().suspects()) {
    if (auto repaired = library.repair(suspect)) {
      library.reader().acquit(suspect);
    } else {
      outcome = std::move(repaired);
    }
  }
  return outcome;
}

Result<> Archive::State::seal() {
  for (const HistoryPtr& history : library.histories()) {
    for (const auto& [first, page] : history->pages) {
      // A pack is read whole, so it waits for the roll-ups of any pieces that turned up late.
      const RangeSet rolled_up = history->shelves->accounted(Tier::minutes) & page->heights;
      if (page->is_full() && (rolled_up.empty() || rolled_up.contains(page->heights)))
        SOJOURN_TRY(library.seal(*page, clock));
    }
  }
  return {};
}

Result<> Archive::State::checkpoint_if_due() {
  // The log is a second copy, which in a young archive would be a large share of it.
  const bool is_large = staging.bytes() > std::min(checkpoint_bytes, stored_bytes() / 16);
  const bool is_due = clock >= last_checkpoint + (is_large ? 4 : checkpoint_seconds);
  return is_due && staging.bytes() > 0 ? checkpoint() : Result<>();
}

Result<> Archive::State::checkpoint() {
  last_checkpoint = clock;
  for (const HistoryPtr& history : library.histories()) staging.forget(history->shard, decided_heights(*history));
  return staging.checkpoint([this] { return sync_pages(); });
}

/// A page that was rewritten may have lost blocks of which the logs have the last copy.
Result<> Archive::State::sync_pages() {
  for (const HistoryPtr& history : library.histories()) SOJOURN_TRY(library.sync_pages(history->shard));
  const uint64_t losses = library.losses();
  if (losses == losses_made_up_for) return {};
  const auto logged = staging.logged([&](const results::BlockHeader& header) {
    return library.history(header.shard)->lacking(Tier::seconds).contains(static_cast<int64_t>(header.height));
  });
  SOJOURN_TRY(logged);
  // The newest first, since only the tip or a child shows which proposal won.
  for (const Block& block : *logged | std::views::reverse) {
    const auto& header = block.header;
    const auto tip = library.history(header.shard)->tip;
    const Hash hash = results::hash_of(header);
    if (hash == tip->hash || hash == missing_parents(header.shard)[header.height])
      SOJOURN_TRY(library.add_blocks(header.shard, {&block, 1}));
  }
  losses_made_up_for = losses;
  for (const HistoryPtr& history : library.histories()) SOJOURN_TRY(library.sync_pages(history->shard));
  return library.losses() == losses ? Result<>() : fail("the disk keeps losing blocks that were written to it");
}

std::optional<Recipe> Archive::State::own_recipe(const History& history, bool is_followed) {
  auto recipe = next_recipe(history, library.layout(), clock - patience_for_a_quire, over_cap);
  const bool is_of_pages = recipe && !recipe->page && recipe->inputs.front()->tier == Tier::seconds;
  const bool waits =
      recipe && is_followed && !over_cap &&
      clock - recipe->stamp() < (is_of_pages || recipe->page ? patience_for_a_page : patience_for_a_join);
  std::optional<Backfiller::Wish> wish;
  // The other replica may have rolled the quire's pages up one by one.
  if (waits) wish = {recipe->tier, is_of_pages ? recipe->inputs.front()->heights : recipe->heights};
  backfiller.set_wish(history.shard, wish);
  // A copy that stopped half way would keep its draft for ever.
  if (!backfiller.request(history.shard, true)) backfiller.abandon(history.shard);
  return waits ? std::nullopt : recipe;
}

std::vector<Recipe> Archive::State::own_recipes(std::span<const Shard> followed) {
  std::vector<Recipe> recipes;
  for (const HistoryPtr& history : library.histories()) {
    const bool is_followed = std::ranges::find(followed, history->shard) != followed.end();
    if (auto recipe = own_recipe(*history, is_followed)) recipes.push_back(std::move(*recipe));
  }
  return recipes;
}

Result<> Archive::State::roll_up(std::span<const Shard> followed) {
  std::vector<Recipe> recipes = own_recipes(followed);
  uint64_t due_bytes = 0;
  for (const Recipe& recipe : recipes) {
    for (const PackPtr& input : recipe.inputs) due_bytes += input->bytes;
  }
  const bool is_behind =
      std::ranges::any_of(recipes, [&](const Recipe& recipe) { return clock - recipe.stamp() > roll_up_late_after; });
  auto budget = static_cast<int64_t>(std::clamp(is_behind ? UINT64_MAX : due_bytes / calls_a_roll_up,
                                                least_roll_up_bytes_a_call, most_roll_up_bytes_a_call));
  const int64_t allowed = budget;
  for (; budget > 0; recipes = own_recipes(followed)) {
    if (!job && recipes.empty()) break;
    // In turn, so that a recipe that keeps failing holds up no other.
    if (!job) {
      auto started = RollUp::start(library, recipes[next_turn++ % recipes.size()], long_sums.pools());
      SOJOURN_TRY(started);
      job = std::move(*started);
    }
    const auto finished = job->work(budget);
    if (!finished || *finished) job.reset();
    SOJOURN_TRY(finished);
  }
  has_roll_ups_left = budget <= 0;
  rolled_up_bytes = allowed - budget;
  return {};
}

/// They get what the roll-ups leave of a call's work, and nothing while the disk has no room for them.
Result<> Archive::State::make_long_sums() {
  int64_t budget = static_cast<int64_t>(most_roll_up_bytes_a_call) - rolled_up_bytes;
  if (over_cap && awaits_pools) SOJOURN_TRY(long_sums.make_pools(budget));
  return long_sums.work(clock, over_cap ? 0 : budget);
}

void Archive::State::abandon_jobs(Shard shard) {
  if (job && job->pack().shard == shard) job.reset();
  long_sums.abandon(shard);
}

Archive::Archive(std::unique_ptr<State> state) : state_(std::move(state)) {}
Archive::~Archive() = default;

void Archive::limit_caches(MemoryBudget budget) {
  state_->library.reader().limit_cache(budget);
  state_->staging.limit_cache(budget);
  state_->provisional_sheets.limit_cache(budget);
}

Result<std::unique_ptr<Archive>> Archive::open(Disk& disk, ArchiveLayout layout) {
  auto state = std::make_unique<State>(disk, layout);
  const auto files = disk.list("results/");
  SOJOURN_TRY(files);
  SOJOURN_TRY(state->library.load(*files));
  SOJOURN_TRY(state->staging.load(*files));
  // On a full disk the collector must still start, and maintain() tries again.
  std::ignore = state->library.mark_version();
  for (const auto& [shard, height, hash] : state->staging.winners()) {
    if (!decided_heights(*state->library.history(shard)).contains(static_cast<int64_t>(height)))
      std::ignore = state->commit(shard, height, hash);
  }
  for (const HistoryPtr& history : state->library.histories()) {
    // On a full disk the hole is left to maintain().
    std::ignore = state->fill_from_staged(history->shard);
    for (const auto& shelf : history->shelves->packs) {
      for (const auto& [first, pack] : shelf) state->clock = std::max<Second>(state->clock, pack->stamp);
    }
  }
  state->last_checkpoint = state->clock;
  return std::unique_ptr<Archive>(new Archive(std::move(state)));
}

Result<> Archive::stage(std::span<const Block> blocks) {
  std::vector<const Block*> undecided;
  for (const Block& block : blocks) {
    SOJOURN_TRY(check_block(block));
    const RangeSet decided = decided_heights(*state_->library.history(block.header.shard));
    if (!decided.contains(static_cast<int64_t>(block.header.height))) undecided.push_back(&block);
  }
  return state_->staging.add(undecided);
}

std::optional<Block> Archive::find(Shard shard, uint64_t height, const results::Hash& hash) const {
  if (auto staged = state_->staging.find(shard, height, hash)) return staged;
  if (height > greatest_height) return std::nullopt;
  auto block = state_->library.reader().block_at(*state_->library.history(shard), static_cast<int64_t>(height));
  return block && results::hash_of(block->header) == hash ? std::optional(std::move(*block)) : std::nullopt;
}

Result<> Archive::commit(Shard shard, uint64_t height, const results::Hash& hash) {
  prepare_commits(std::array{BlockName{shard, height, hash}});
  return state_->commit(shard, height, hash);
}

/// A disk whose syncs fail still serves what it has, since it may be the only one.
void Archive::prepare_commits(std::span<const BlockName> blocks) { std::ignore = state_->staging.note_winners(blocks); }

Result<> Archive::yield_to(const results::BlockHeader& header) {
  const auto own = static_cast<int64_t>(header.height);
  for (const auto& [height, hash] : {std::pair(own, results::hash_of(header)), std::pair(own - 1, header.parent)}) {
    const HistoryPtr history = state_->library.history(header.shard);
    if (!history->blocks().contains(height) ||
        state_->library.reader().hash_at(*history, height).value_or(hash) == hash)
      continue;
    const std::lock_guard lock(state_->upkeep);
    state_->abandon_jobs(header.shard);
    SOJOURN_TRY(state_->library.disown(header.shard, height));
  }
  return {};
}

Result<> Archive::check_successor(const Tip& newer) const {
  return check_write_offs(newer, state_->library.reader(), *state_->library.history(newer.header.shard));
}

std::shared_ptr<const Tip> Archive::tip(Shard shard) const { return state_->library.history(shard)->tip; }

std::vector<results::BlockHeader> Archive::staged(Shard shard) const {
  std::vector<results::BlockHeader> headers = state_->staging.headers(shard);
  const RangeSet decided = decided_heights(*state_->library.history(shard));
  std::erase_if(headers, [&](const auto& header) { return decided.contains(static_cast<int64_t>(header.height)); });
  return headers;
}

std::optional<Second> Archive::newest_row() const {
  std::optional<Second> newest;
  const auto note = [&](Range times) {
    newest = times.empty() ? newest : std::max(newest, std::optional(times.end - 1));
  };
  for (const HistoryPtr& history : state_->library.histories()) {
    const auto& packs = history->shelves->by_end[index_of(Tier::seconds)];
    if (!packs.empty()) note(packs.rbegin()->second->times);
    for (const auto& [first, page] : history->pages) {
      for (const Page::Held& block : page->blocks) note(block.times);
    }
  }
  return newest;
}

std::vector<Shard> Archive::shards() const {
  const std::vector<Shard> staged = state_->staging.shards();
  std::set<Shard> all(staged.begin(), staged.end());
  for (const HistoryPtr& history : state_->library.histories()) all.insert(history->shard);
  return {all.begin(), all.end()};
}

std::optional<Bytes> Archive::lacking(Shard shard) const { return state_->backfiller.request(shard, false); }

std::optional<Bytes> Archive::wanted(Shard shard) const { return state_->backfiller.request(shard, true); }

RangeSet Archive::lacking_blocks(Shard shard) const { return state_->library.history(shard)->lacking(Tier::seconds); }

RangeSet Archive::expired_blocks(Shard shard) const {
  return state_->library.history(shard)->shelves->expired[index_of(Tier::seconds)].heights;
}

std::vector<Hole> Archive::holes(Shard shard) const {
  const HistoryPtr history = state_->library.history(shard);
  const RangeSet held = history->blocks();
  const auto final_at = [&](int64_t height, const FinalRanges& otherwise) {
    if (!held.contains(height)) return otherwise;
    const auto decode = [](const Block& block) { return FinalRanges::decode(block.header.final_ranges.view()); };
    return state_->library.reader().block_at(*history, height).and_then(decode).value_or(otherwise);
  };
  std::vector<Hole> holes;
  for (const Range& heights : history->lacking(Tier::seconds)) {
    const int64_t below = heights.begin - 1;
    holes.push_back(
        {heights, final_at(heights.end, history->tip->final_ranges).gained_since(final_at(below, {})),
         held.contains(below) ? state_->library.reader().hash_at(*history, below).value_or(Hash{}) : Hash{}});
  }
  return holes;
}

std::map<uint64_t, results::Hash> Archive::missing_parents(Shard shard) const { return state_->missing_parents(shard); }

void Archive::note_search(Shard shard, bool was_in_vain) { state_->library.note_search(shard, was_in_vain); }

bool Archive::suspects_damage(Shard shard) const {
  const std::set<Suspect> suspects = state_->library.reader().suspects();
  return std::ranges::find(suspects, shard, &Suspect::shard) != suspects.end();
}

void Archive::verify(Shard shard) { state_->scrubber.ask(shard); }

bool Archive::verified(Shard shard) const { return !state_->scrubber.is_asked_for(shard) && !suspects_damage(shard); }

Result<Backfill> Archive::give(Shard shard, ByteView lacking, size_t about_bytes) const {
  return state_->backfiller.give(shard, lacking, about_bytes, state_->clock).map([](Bytes bytes) {
    return Backfill{std::move(bytes)};
  });
}

Result<> Archive::take(Shard shard, const Backfill& backfill, Second oldest) {
  const std::lock_guard lock(state_->upkeep);
  SOJOURN_TRY(state_->backfiller.take(shard, backfill.bytes, state_->clock, oldest));
  return state_->fill_from_staged(shard);
}

Result<> Archive::drop(Shard shard) {
  const std::lock_guard lock(state_->upkeep);
  state_->abandon_jobs(shard);
  state_->backfiller.abandon(shard);
  state_->backfiller.set_wish(shard, std::nullopt);
  state_->staging.forget(shard, Range{0, greatest_height + 1});
  return state_->library.drop(shard);
}

bool Archive::lacks_for(const results::Query& query, Shard shard) const {
  return Inquiry(state_->library, state_->provisional_sheets, query).meets_a_hole(shard);
}

std::vector<Second> Archive::kept_from() const {
  std::vector<Second> ends(all_tiers.size(), earliest_slot);
  for (const HistoryPtr& history : state_->library.histories()) {
    for (size_t tier = 0; tier < ends.size(); ++tier) {
      if (const RangeSet& gone = history->shelves->expired[tier].times; !gone.empty())
        ends[tier] = std::max(ends[tier], gone.hull().end);
    }
  }
  return ends;
}

bool Archive::has_expired_sooner(const results::Query& query, Shard shard, std::span<const Second> kept_from) const {
  return Inquiry(state_->library, state_->provisional_sheets, query).meets_expiry(shard, kept_from);
}

results::Answer Archive::answer(const results::Query& query, std::span<const Shard> shards,
                                std::span<const std::shared_ptr<const match::Verdict>> verdicts, Second losses_before,
                                std::function<bool()> goes_on, std::span<const SettledRowsPtr> settled) const {
  return Inquiry(state_->library, state_->provisional_sheets, query, std::move(goes_on))
      .answer(shards, {verdicts, losses_before, settled});
}

Result<> Archive::maintain(Nanos steady_now, const config::Retention& retention, std::span<const Shard> followed,
                           uint64_t passing_bytes, uint64_t working_bytes) {
  State& state = *state_;
  const std::lock_guard lock(state.upkeep);
  state.advance_clock(steady_now);
  state.sweep_caches();
  // Each runs even if an earlier one failed: on a full disk it is expiry that lets the others work again.
  const auto over_cap = state.expire(retention, passing_bytes, working_bytes);
  state.over_cap = over_cap.value_or(true);
  state.library.try_those_aside(state.clock);
  for (const HistoryPtr& history : state.library.histories()) {
    const RangeSet holes = history->lacking(Tier::seconds);
    const auto may_fill = [&](const results::BlockHeader& header) {
      return holes.contains(static_cast<int64_t>(header.height));
    };
    if (!holes.empty() && std::ranges::any_of(state.staging.headers(history->shard), may_fill))
      std::ignore = state.fill_from_staged(history->shard);
    state.library.note_rests_of_write_offs(history->shard);
  }
  state.scrubber.work(state.clock, state.stored_bytes());
  for (const Result<>& outcome : {state.library.mark_version(), state.repair(), state.seal(), state.checkpoint_if_due(),
                                  state.roll_up(followed), state.make_long_sums()})
    SOJOURN_TRY(outcome);
  SOJOURN_TRY(over_cap);
  return {};
}

void Archive::set_watches(const config::History& history) {
  const std::lock_guard lock(state_->upkeep);
  const auto key_of = [](const config::Version& version) { return std::tie(version.since, version.network); };
  if (std::ranges::equal(history, state_->network_history, {}, key_of, key_of)) return;
  state_->network_history = history;
  state_->long_sums.set_pools(pools_wanted_by(history));
}

void Archive::forgo_shortcuts() {
  const std::lock_guard lock(state_->upkeep);
  state_->long_sums.forgo_shortcuts();
}

bool Archive::has_work_left() const {
  const std::lock_guard lock(state_->upkeep);
  return state_->has_roll_ups_left || (state_->over_cap ? state_->awaits_pools : state_->long_sums.has_work_left());
}

Result<> Archive::sync() {
  const std::lock_guard lock(state_->upkeep);
  return state_->checkpoint();
}

uint64_t Archive::stored_bytes() const { return state_->stored_bytes(); }

bool Archive::may_have_lost_staged() const { return state_->staging.had_unreadable_logs(); }

}  // namespace sojourn::store
