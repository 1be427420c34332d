#include "cluster/judging/judging.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// A review visits every site, and copies the input of each that has changed. So a larger network gets fewer.
constexpr Nanos least_review_spacing = 3ms;
constexpr Nanos review_spacing_per_site = 160us;
/// Time for one shard's joins to show in the process's memory, before the next keeps its own again.
constexpr Nanos keeping_spacing = 500ms;
constexpr Nanos roll_up_interest = 15s;
constexpr Nanos idle_closing_time = 500ms;

}  // namespace

Judging::Judging(JudgingContext context, const Peers& peers, Agreement& agreement, Chains& chains,
                 ProbeRuns& probe_runs)
    : context_(std::move(context)),
      peers_(peers),
      jobs_(context_.loop, context_.scheduler, sources(), [this] { carry_on_.request(); }),
      review_(context_.loop, least_review_spacing,
              [this] {
                const auto sites = std::ssize(context_.agreement.timeline()->sites());
                review_.set_spacing(std::max(least_review_spacing, review_spacing_per_site * sites));
                for (ShardWork& work : shards_) work.review();
                // All at once, so that one job serves many lanes, and each batch is read while it is on the shelf.
                if (const Nanos now = context_.loop.steady_now(); now >= next_scouting_) {
                  next_scouting_ = now + slot_length - now % slot_length;
                  for (ShardWork& work : shards_) work.call_scouts();
                }
                hand_out_work();
              }),
      carry_on_(context_.loop, 0ms, [this] { hand_out_work(); }) {
  context_.heads_known_from = second_of(slot_at(context_.loop.wall_now()));
  context_.scheduler.make_room = std::bind_front(&Judging::drop_joins, this);
  context_.on_room = [this] { carry_on_.request(); };
  for (Signal* signal : {&context_.intake.on_input, &probe_runs.on_change})
    signal->listen([this] { review_.request(); });
  for (Signal* signal : {&chains.on_advance, &agreement.on_reach, &context_.outboxes.on_change})
    signal->listen(context_.on_room);
}

std::vector<ErrandSource*> Judging::sources() {
  std::vector<ErrandSource*> all(shard_count);
  for (Shard shard = 0; shard < shard_count; ++shard) all[shard] = &shards_.emplace_back(context_, shard);
  return all;
}

void Judging::connect(const Outlets& outlets) {
  context_.notices =
      std::make_shared<NoticeDesk>(Reviewer::Parts{context_.loop, outlets.registry, context_.agreement, peers_,
                                                   context_.intake, context_.coverage, outlets.liveness},
                                   outlets.tell);
}

void Judging::tick() {
  const Nanos now = context_.loop.steady_now();
  // One collector's wrong clock must not make live seconds look old, or yet to come.
  const Nanos own = context_.loop.wall_now();
  context_.clock_error = own - peers_.clock_vote().agreed_time(now, own);
  if (context_.agreement.synced() ||
      std::ranges::any_of(peers_.all(), [](const Peer* peer) { return peer->condition.synced; }))
    context_.heads_known_from = earliest_slot;
  Slot unscouted = latest_slot;
  for (const ShardWork& work : shards_) unscouted = std::min(unscouted, work.overdue_to_scout().value_or(latest_slot));
  if (unscouted != latest_slot) context_.notices->post_late_scouts(unscouted);
  context_.notices->reviewer().tick();
  keep_joins_again();
  review_.request();
}

void Judging::describe(Condition& condition) {
  Second lag = 0;
  size_t largest_lane_bytes = 0;
  const RangeSet unfiled = context_.notices->reviewer().unfiled_seconds();
  Unscouted unscouted{unfiled, unfiled};
  for (const Shard shard : each(context_.agreement.held())) {
    unscouted |= shards_[shard].unscouted();
    condition.late |= shards_[shard].is_late() ? only(shard) : 0;
    lag = std::max(lag, shards_[shard].lag());
    condition.postponing |= shards_[shard].has_old_seconds_in_view() ? only(shard) : 0;
    largest_lane_bytes = std::max(largest_lane_bytes, shards_[shard].largest_lane_bytes());
  }
  condition.unscouted = unscouted.for_a_beat();
  condition.live &= ~jobs_.hung();
  context_.scheduler.note_matching(std::popcount(condition.late), lag, condition.postponing != 0);
  context_.scheduler.note_joins(std::ranges::count(shards_, false, &ShardWork::keeps_joins), largest_lane_bytes);
  context_.scheduler.note_others(others());
  condition.load = context_.scheduler.load();
  describe_roll_ups(condition);
}

void Judging::describe(Digest& digest) const {
  if (jobs_.hung() != 0) {
    digest.problems.push_back(
        fmt::format("has been matching some seconds for over {} s; check its disk", JobQueue::hung_after / 1s));
  }
  for (const ShardWork& work : shards_) work.describe(digest);
}

Scheduler::Others Judging::others() const {
  Scheduler::Others others;
  for (const Peer* peer : peers_.all()) {
    if (!peer->reachable) continue;
    const Load& load = peer->condition.load;
    others.thinning = std::max(others.thinning, load.thinning);
    if ((peer->shards & context_.agreement.held()) == 0) continue;
    ++others.count;
    others.strained |= load.strained;
    others.late |= peer->condition.late != 0;
    others.has_backlog |= peer->condition.postponing != 0;
    others.lag = std::max<Second>(others.lag, load.lag);
  }
  return others;
}

void Judging::hand_out_work() {
  for (ShardWork& work : shards_) work.carry_on();
  context_.outboxes.plan_round();
  jobs_.hand_out();
}

/// The smallest shards go first, since the largest would need the same room for its errands.
size_t Judging::drop_joins(size_t bytes) {
  std::vector<ShardWork*> keeping;
  for (ShardWork& work : shards_) {
    if (work.keeps_joins() && work.live_bytes() > 0) keeping.push_back(&work);
  }
  std::ranges::stable_sort(keeping, {}, &ShardWork::live_bytes);
  size_t dropped = 0;
  for (size_t index = 0; index + 1 < keeping.size() && dropped < bytes; ++index) {
    dropped += keeping[index]->live_bytes();
    keeping[index]->set_keeping_joins(false);
  }
  return dropped;
}

void Judging::keep_joins_again() {
  const Nanos now = context_.loop.steady_now();
  for (ShardWork& work : shards_) {
    if (work.keeps_joins()) continue;
    const bool has_room = now >= next_keeping_ && context_.scheduler.has_lasting_room_for(work.live_bytes());
    if (has_room) next_keeping_ = now + keeping_spacing;
    work.set_keeping_joins(has_room || context_.scheduler.saving() == Saving::none);
  }
}

Nanos Judging::note_query(const results::Query& query) {
  const RollUps wanted = roll_ups_for(query.step);
  if (wanted == RollUps::none) return 0ns;
  const Nanos now = context_.loop.steady_now();
  wanted_until_.at(static_cast<size_t>(wanted)) = now + roll_up_interest;
  if (wanted > context_.roll_ups) {
    const auto spares = [](const Peer* peer) { return peer->reachable && peer->condition.spares_idle_seconds; };
    if (peers_.condition().spares_idle_seconds || std::ranges::any_of(peers_.all(), spares))
      idle_closed_by_ = now + idle_closing_time;
  }
  return std::max(idle_closed_by_ - now, 0ns);
}

void Judging::describe_roll_ups(Condition& condition) {
  for (const RollUps kind : {RollUps::minutes, RollUps::hours}) {
    if (context_.loop.steady_now() < wanted_until_.at(static_cast<size_t>(kind))) condition.roll_ups = kind;
  }
  condition.spares_idle_seconds = std::ranges::any_of(shards_, &ShardWork::spares_idle_seconds);
  context_.roll_ups = condition.roll_ups;
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable) context_.roll_ups = std::max(context_.roll_ups, peer->condition.roll_ups);
  }
}

}  // namespace sojourn::cluster
