#include "cluster/commit/settled_queue.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

// For each shard. A collector leads 16 of them, or 24 while another is down.
constexpr int64_t most_queued_bytes = 4 << 20;
/// What stays in memory of a settlement that is in a file.
constexpr int64_t settlement_bytes = sizeof(Settlement) + 2 * sizeof(store::SettledRows);

int64_t bytes_in_a_block(const Settlement& settlement) {
  int64_t bytes = settlement_bytes;
  for (const store::SettledRowsPtr& rows : settlement.rows)
    bytes += rows ? static_cast<int64_t>(rows->encoded_bytes()) : 0;
  return bytes;
}

bool is_spilled(const Settlement& settlement) {
  return std::ranges::any_of(settlement.rows, [](const auto& rows) { return rows && !rows->is_in_memory(); });
}

}  // namespace

void SettledQueue::count(const Settlement& settlement, int sign) {
  for (const store::SettledRowsPtr& rows : settlement.rows) {
    if (rows)
      (rows->is_in_memory() ? encoded_bytes_ : spilled_bytes_) += sign * static_cast<int64_t>(rows->encoded_bytes());
  }
}

SettledQueue::Entries::iterator SettledQueue::erase(Entries::iterator entry, match::SegmentSet replaced) {
  const bool is_given_up = (entry->second.segments & ~replaced) != 0;
  if (is_given_up) dropped_[entry->first.first].add(entry->first.second);
  const auto end = is_given_up ? entries_.upper_bound(entry->first) : std::next(entry);
  for (auto next = entry; next != end; ++next) count(next->second, -1);
  return entries_.erase(entry, end);
}

void SettledQueue::add(const Finding& finding, uint64_t job, match::SegmentSet final) {
  const Question& question = finding.question;
  const std::pair key(question.lane_index, question.second);
  match::SegmentSet taken = final;
  for (auto [next, end] = entries_.equal_range(key); next != end;) {
    const Settlement& other = next->second;
    if (other.job >= job) taken |= other.segments;
    next = other.job < job && (other.segments & question.wanted) != 0 ? erase(next, question.wanted) : std::next(next);
  }
  if (finding.settled == 0) return;
  const auto added =
      entries_.emplace(key, Settlement{question, finding.settled, finding.reads_gaps, job, finding.settled_rows});
  count(added->second, 1);
  if ((finding.settled & taken) != 0) erase(added, taken);
}

void SettledQueue::remove_final(const store::FinalRanges& final) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Question& question = next->second.question;
    const match::SegmentSet done = final.at(question.lane, question.second);
    next = (done & next->second.segments) != 0 ? erase(next, done) : std::next(next);
  }
}

void SettledQueue::drop(std::span<const store::SettledRowsPtr> rows) {
  for (auto next = entries_.begin(); !rows.empty() && next != entries_.end();) {
    const auto& own = next->second.rows;
    next = std::ranges::find_first_of(own, rows) != own.end() ? erase(next) : std::next(next);
  }
}

void SettledQueue::trim(Second live_from) {
  const auto is_too_large = [this] {
    return encoded_bytes_ + std::ssize(entries_) * settlement_bytes > most_queued_bytes;
  };
  if (!is_too_large()) return;
  std::vector<Entries::iterator> old;
  for (auto next = entries_.begin(); next != entries_.end(); next = entries_.upper_bound(next->first)) {
    if (next->first.second < live_from) old.push_back(next);
  }
  std::ranges::stable_sort(old, {}, [](Entries::iterator entry) { return entry->first.second; });
  for (auto next = old.begin(); next != old.end() && is_too_large(); ++next) erase(*next);
}

void SettledQueue::drop_spilled() {
  for (auto next = entries_.begin(); spilled_bytes_ > 0 && next != entries_.end();)
    next = is_spilled(next->second) ? erase(next) : std::next(next);
}

std::vector<store::SettledRowsPtr> SettledQueue::in_memory() const {
  std::vector<store::SettledRowsPtr> all;
  for (auto next = entries_.begin(); encoded_bytes_ > 0 && next != entries_.end(); ++next) {
    std::ranges::copy_if(next->second.rows, std::back_inserter(all),
                         [](const store::SettledRowsPtr& rows) { return rows && rows->is_in_memory(); });
  }
  return all;
}

void SettledQueue::replace(const std::map<store::SettledRowsPtr, store::SettledRowsPtr>& rows) {
  for (auto& [key, settlement] : entries_) {
    count(settlement, -1);
    for (store::SettledRowsPtr& own : settlement.rows) {
      if (const auto found = rows.find(own); found != rows.end()) own = found->second;
    }
    count(settlement, 1);
  }
}

bool SettledQueue::is_full() const { return encoded_bytes_ > most_queued_bytes / 2; }

void SettledQueue::for_each(uint32_t lane_index, SlotRange seconds,
                            const std::function<void(const Settlement&)>& visit) const {
  const std::pair end(lane_index, seconds.end);
  for (auto next = entries_.lower_bound({lane_index, seconds.begin}); next != entries_.end() && next->first < end;
       ++next)
    visit(next->second);
}

void SettledQueue::for_each(SlotRange seconds, const std::function<void(const Settlement&)>& visit) const {
  for (auto next = entries_.begin(); next != entries_.end();
       next = entries_.upper_bound({next->first.first, std::numeric_limits<Second>::max()}))
    for_each(next->first.first, seconds, visit);
}

std::vector<Settlement> SettledQueue::next_block(Second live_from, int64_t backlog_bytes) const {
  std::vector<const Settlement*> candidates;
  // A later one may rest on an earlier one, as legs do on their `wan`, so it waits for the next block.
  for (auto next = entries_.begin(); next != entries_.end(); next = entries_.upper_bound(next->first))
    candidates.push_back(&next->second);
  std::ranges::sort(candidates, std::greater(), [](const Settlement* settlement) {
    return std::pair(settlement->question.second, settlement->question.lane_index);
  });
  std::vector<Settlement> block;
  for (const Settlement* settlement : candidates) {
    const bool is_backlog = settlement->question.second < live_from || is_spilled(*settlement);
    if (is_backlog && backlog_bytes <= 0) continue;
    block.push_back(*settlement);
    backlog_bytes -= is_backlog ? bytes_in_a_block(*settlement) : 0;
  }
  return block;
}

}  // namespace sojourn::cluster
