#include "cluster/schedule/job_queue.h"

#include <algorithm>
#include <ranges>

namespace sojourn::cluster {
namespace {

/// What a job is filled to. It stops at twice this, so whatever comes next soon has a thread.
constexpr Nanos job_length = 25ms;

}  // namespace

void JobQueue::hand_out() {
  for (const Work work : {Work::scouts, Work::live, Work::backlog}) {
    while (scheduler_.has_thread_for(work)) {
      const std::optional<Shard> shard = next(work, all_shards, Nanos::max());
      if (!shard) break;
      start(work, *shard);
    }
  }
}

std::optional<Shard> JobQueue::next(Work work, ShardSet shards, Nanos room) const {
  std::optional<std::pair<Second, Shard>> first;
  for (const Shard shard : each(shards)) {
    const std::optional<ErrandSource::Offer> offer = sources_[shard]->offer(work);
    if (!offer || offer->least_expected > room || (offer->is_slow && would_take_the_last_thread(work, shard))) continue;
    if (!first || offer->second < first->first) first = {offer->second, shard};
  }
  return first ? std::optional(first->second) : std::nullopt;
}

/// A second cannot be judged in parts. So neither one shard's slow lanes nor the backlog's may have every thread.
bool JobQueue::would_take_the_last_thread(Work work, Shard shard) const {
  const auto is_alike = [&](const Job& job) {
    return job.work == work && (work == Work::backlog || has(job.shards, shard));
  };
  return scheduler_.free_threads() <= 1 && std::ranges::any_of(running_ | std::views::values, is_alike);
}

void JobQueue::start(Work work, Shard first) {
  Job job{work, 0, loop_.steady_now()};
  const auto errands = std::make_shared<std::vector<Errand>>();
  Nanos room = job_length;
  for (std::optional<Shard> shard = first; shard;) {
    room -= errands->emplace_back(sources_[*shard]->take(work, room)).expected;
    job.shards |= only(*shard);
    // One shard's lanes read the same batches.
    if (!next(work, only(*shard), room)) shard = next(work, all_shards, room);
  }
  running_[++jobs_] = job;
  scheduler_.begin_job(work);
  const uint64_t line = uint64_t{first} << 32 | errands->front().lane_index;
  loop_.offload(
      Pool::compute,
      [&loop = loop_, errands] {
        const IsTimeUp is_time_up = [&loop, end = loop.steady_now() + 2 * job_length] {
          return loop.steady_now() > end;
        };
        for (const Errand& errand : *errands) {
          errand.work(is_time_up);
          if (is_time_up()) break;
        }
      },
      [this, errands, work, line, number = jobs_] {
        const Nanos took = loop_.steady_now() - running_.extract(number).mapped().began;
        scheduler_.end_job(work, line, took);
        // One that comes back late was only slow, and the next must be let finish.
        if (took > hung_after * patience_) patience_ *= 2;
        if (took < hung_after && work == Work::backlog) patience_ = 1;
        for (const Errand& errand : std::exchange(*errands, {})) errand.done();
        // The thread would otherwise stand idle until the loop has seen to all shards.
        hand_out();
        on_room_();
      });
}

ShardSet JobQueue::hung() const {
  ShardSet shards = 0;
  size_t threads = 0;
  for (const Job& job : running_ | std::views::values) {
    if (loop_.steady_now() - job.began <= hung_after * patience_) break;
    shards |= job.shards;
    ++threads;
  }
  return threads >= scheduler_.matching_threads() ? all_shards : shards;
}

}  // namespace sojourn::cluster
