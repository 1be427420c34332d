// What a shard adds to the status.
#include <algorithm>

#include "base/blame.h"
#include "cluster/judging/shard_work.h"
#include "cluster/wan_spared.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos blame_lasts = 10s;
constexpr Second overdue_after_seconds = 2;
constexpr size_t most_listed = 256;

}  // namespace

void ShardWork::describe(Digest& digest) const {
  if (!acting_) return;
  digest.shards |= only(shard_);
  describe_holdups(digest);
  for (const auto& [sentence, found_at] : contradictions_) {
    const std::string problem = "finds that " + sentence;
    if (context_.loop.steady_now() - found_at <= blame_lasts && digest.problems.size() < most_listed &&
        std::ranges::count(digest.problems, problem) == 0)
      digest.problems.push_back(problem);
  }
  describe_clocks(digest);
}

void ShardWork::describe_holdups(Digest& digest) const {
  const NetworkTimeline& timeline = open_->timeline();
  const Second now = second_of(slot_at(context_.wall_now()));
  const Second overdue_before =
      now - overdue_after_seconds - second_of(timeline.era_at(now).reach(0, Reach::usual).end);
  for (const uint32_t index : open_->lanes_for_the_status(overdue_before)) {
    const config::Lane lane = open_->lanes()[index].lane;
    const RangeSet finished = final().seconds(lane) & SlotRange{earliest_slot, now};
    if (!finished.empty())
      digest.newest_final = std::max(digest.newest_final.value_or(earliest_slot), finished.hull().end - 1);
    const RangeSet open = open_->open(index) - finished;
    if (open.empty()) continue;
    const Second since = open.hull().begin;
    digest.oldest_unfinished = std::min(digest.oldest_unfinished.value_or(since), since);
    const Second expected = second_of(timeline.era_at(since).reach(since, Reach::usual).end) + overdue_after_seconds;
    if (expected >= now) continue;
    if (digest.holdups.size() >= most_listed) {
      ++digest.unlisted_holdups;
      continue;
    }
    std::vector<std::string> lacking = open_->lacking(index, since);
    const bool awaits_review = lane_at(index) != nullptr && lane_at(index)->plan.awaits_a_review_of(since);
    const char* why = !lacking.empty()                     ? "records are late"
                      : context_.agreement.rolled_back()   ? "etcd was rolled back"
                      : !context_.agreement.reaches_etcd() ? "etcd cannot be reached"
                      : !outbox_.committing()              ? "results cannot be put on two disks"
                      : awaits_review                      ? "a review for leaky taps is open"
                                                           : "the backlog is being matched";
    if (!lacking.empty() && !open_->is_wan_overdue(index, overdue_before)) why = wan_is_spared;
    digest.holdups.push_back(
        {timeline.site_name(lane.low), timeline.site_name(lane.high), since, std::move(lacking), why});
  }
}

void ShardWork::describe_clocks(Digest& digest) const {
  const NetworkTimeline& timeline = open_->timeline();
  std::set<std::string_view> kinds;
  for (const auto& [path, faults] : blame_) {
    const auto lasts = [&](const auto& fault) {
      return context_.loop.steady_now() - fault.second.second <= blame_lasts;
    };
    const size_t known = kinds.size();
    for (const auto& fault : faults) {
      if (lasts(fault)) kinds.insert(fault.first);
    }
    // One clock's many paths must not hide another clock.
    if (digest.degraded.size() >= most_listed && kinds.size() == known) {
      digest.unlisted_degraded += std::ranges::any_of(faults, lasts) ? 1 : 0;
      continue;
    }
    std::string blame;
    for (const auto& fault : faults) {
      if (lasts(fault)) add_blame(blame, fault.second.first);
    }
    if (blame.empty()) continue;
    const auto [low, high] = open_->lanes()[path.first].lane;
    digest.degraded.push_back(
        {timeline.site_name(path.second == 0 ? low : high), timeline.site_name(path.second == 0 ? high : low), blame});
  }
}

}  // namespace sojourn::cluster
