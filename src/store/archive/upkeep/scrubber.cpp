#include "store/archive/upkeep/scrubber.h"

namespace sojourn::store {
namespace {

constexpr int64_t asked_bytes_a_call = int64_t{64} << 20;
constexpr uint64_t least_bytes_a_call = uint64_t{2} << 20;
constexpr uint64_t most_bytes_a_call = uint64_t{32} << 20;
/// Between those limits, a round takes about this many calls: a day's.
constexpr uint64_t calls_a_round = 86'400;
constexpr Second least_seconds_a_round = 3600;

/// A file that has since expired or been replaced is not missed.
bool is_in_use(const History& history, const Holder& holder) {
  const auto* pack = std::get_if<PackPtr>(&holder);
  return pack == nullptr || history.holds(**pack);
}

}  // namespace

void Scrubber::ask(Shard shard) {
  const std::lock_guard lock(mutex_);
  requests_[shard] = ++last_request_;
}

bool Scrubber::is_asked_for(Shard shard) const {
  const std::lock_guard lock(mutex_);
  return requests_.contains(shard);
}

std::unique_ptr<Scrubber::Pass> Scrubber::begin_pass(Shard shard, uint64_t request) const {
  auto pass = std::make_unique<Pass>(Pass{shard, request});
  const HistoryPtr history = library_.history(shard);
  // A request is about what could not be made again.
  if (request == 0) std::ranges::copy(history->shortcuts->all_packs(), std::back_inserter(pass->files));
  for (const auto& shelf : history->shelves->packs) {
    for (const auto& [first, pack] : shelf) pass->files.emplace_back(pack);
  }
  for (const auto& [first, page] : history->pages) pass->files.emplace_back(page);
  return pass;
}

bool Scrubber::carry_on(Pass& pass, int64_t& budget) {
  while (budget > 0 && (pass.check || !pass.files.empty())) {
    if (!pass.check) {
      pass.check.emplace(library_.disk(), std::move(pass.files.back()));
      pass.files.pop_back();
    }
    const bool in_use = is_in_use(*library_.history(pass.shard), pass.check->holder());
    const Result<bool> finished = in_use ? pass.check->work(budget) : true;
    if (!finished) library_.reader().suspect(suspect_of(pass.check->holder()));
    if (finished.value_or(true)) pass.check.reset();
  }
  return !pass.check && pass.files.empty();
}

void Scrubber::serve_requests() {
  for (int64_t budget = asked_bytes_a_call; budget > 0;) {
    std::unique_lock lock(mutex_);
    if (requests_.empty()) return;
    const auto [shard, request] = asked_ ? *requests_.find(asked_->shard) : *requests_.begin();
    lock.unlock();
    if (!asked_ || asked_->request != request) asked_ = begin_pass(shard, request);
    if (!carry_on(*asked_, budget)) return;
    asked_.reset();
    lock.lock();
    if (requests_.at(shard) == request) requests_.erase(shard);
  }
}

void Scrubber::work(Second now, uint64_t stored_bytes) {
  serve_requests();
  if (!routine_ && round_.empty() && now >= next_round_) {
    next_round_ = now + least_seconds_a_round;
    for (const HistoryPtr& history : library_.histories()) round_.push_back(history->shard);
    // Starting at another shard each time, so that frequent restarts starve none.
    if (!round_.empty()) std::ranges::rotate(round_, round_.begin() + now % std::ssize(round_));
  }
  auto budget = static_cast<int64_t>(std::clamp(stored_bytes / calls_a_round, least_bytes_a_call, most_bytes_a_call));
  while (budget > 0 && (routine_ || !round_.empty())) {
    if (!routine_) {
      routine_ = begin_pass(round_.back(), 0);
      round_.pop_back();
    }
    if (carry_on(*routine_, budget)) routine_.reset();
  }
}

}  // namespace sojourn::store
