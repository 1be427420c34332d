#include "cluster/judging/dispatcher.h"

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

Dispatcher::Dispatcher(WorkerContext context, const Peers& peers, Agreement& agreement, Chains& chains,
                       ProbeRuns& probe_runs)
    : context_(std::move(context)),
      peers_(peers),
      review_(context_.loop, least_review_spacing,
              [this] {
                const auto sites = std::ssize(context_.agreement.timeline()->sites());
                review_.set_spacing(std::max(least_review_spacing, review_spacing_per_site * sites));
                for (Worker& worker : workers_) worker.review();
                hand_out_work();
              }),
      carry_on_(context_.loop, 0ms, [this] { hand_out_work(); }) {
  for (Shard shard = 0; shard < shard_count; ++shard) workers_.emplace_back(context_, shard);
  context_.heads_known_from = second_of(slot_at(context_.loop.wall_now()));
  context_.scheduler.make_room = std::bind_front(&Dispatcher::drop_joins, this);
  context_.on_room = [this] { carry_on_.request(); };
  for (Signal* signal : {&context_.intake.on_input, &probe_runs.on_change})
    signal->listen([this] { review_.request(); });
  for (Signal* signal : {&chains.on_advance, &agreement.on_reach, &context_.outboxes.on_change})
    signal->listen(context_.on_room);
}

void Dispatcher::connect(const Outlets& outlets) {
  context_.notices =
      std::make_shared<NoticeDesk>(Reviewer::Parts{context_.loop, outlets.registry, context_.agreement, peers_,
                                                   context_.intake, context_.coverage, outlets.liveness},
                                   outlets.tell);
}

void Dispatcher::tick() {
  const Nanos now = context_.loop.steady_now();
  // One collector's wrong clock must not make live seconds look old, or yet to come.
  const Nanos own = context_.loop.wall_now();
  context_.clock_error = own - peers_.clock_vote().agreed_time(now, own);
  if (context_.agreement.synced() ||
      std::ranges::any_of(peers_.all(), [](const Peer* peer) { return peer->condition.synced; }))
    context_.heads_known_from = earliest_slot;
  Slot unscouted = latest_slot;
  for (const Worker& worker : workers_)
    unscouted = std::min(unscouted, worker.overdue_to_scout().value_or(latest_slot));
  if (unscouted != latest_slot) context_.notices->post_late_scouts(unscouted);
  context_.notices->reviewer().tick();
  keep_joins_again();
  review_.request();
}

void Dispatcher::describe(Condition& condition) {
  Second lag = 0;
  const RangeSet unfiled = context_.notices->reviewer().unfiled_seconds();
  Unscouted unscouted{unfiled, unfiled};
  for (const Shard shard : each(context_.agreement.held())) {
    unscouted |= workers_[shard].unscouted();
    condition.late |= workers_[shard].is_late() ? only(shard) : 0;
    lag = std::max(lag, workers_[shard].lag());
    condition.postponing |= workers_[shard].has_old_seconds_in_view() ? only(shard) : 0;
    if (workers_[shard].is_hung()) condition.live &= ~only(shard);
  }
  condition.unscouted = unscouted.for_a_beat();
  // With every thread hung, the other shards get no turn either.
  if (std::cmp_greater_equal(std::ranges::count_if(workers_, &Worker::is_hung), context_.scheduler.matching_threads()))
    condition.live = 0;
  context_.scheduler.note_matching(std::popcount(condition.late), lag, condition.postponing != 0);
  context_.scheduler.note_joins(std::ranges::count_if(workers_, &Worker::takes_turns),
                                std::ranges::max_element(workers_, {}, &Worker::live_bytes)->live_bytes());
  context_.scheduler.note_others(others());
  condition.load = context_.scheduler.load();
  describe_roll_ups(condition);
}

Scheduler::Others Dispatcher::others() const {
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

void Dispatcher::hand_out_work() {
  for (Worker& worker : workers_) worker.carry_on();
  context_.outboxes.plan_round();
  hand_out_turns();
  hand_out_scouts();
  hand_out_overdue();
  while (context_.scheduler.has_thread_for(Work::live)) {
    Worker& next = *std::ranges::min_element(
        workers_, {}, [](const Worker& worker) { return worker.next_live().value_or(latest_slot); });
    if (!next.next_live()) break;
    next.judge_live();
  }
  // Live losses wait for these two, so they do not give way to the stream as older seconds do.
  for (Worker& worker : workers_) {
    if (context_.scheduler.has_spare_thread() && worker.can_judge_awaited()) worker.judge_pressing();
  }
  const auto can_judge_older = [this] { return context_.scheduler.has_thread_for(Work::backlog); };
  for (Worker& worker : workers_) {
    while (can_judge_older() && worker.can_judge_pressing()) worker.judge_pressing();
    if (context_.scheduler.has_spare_thread() && worker.can_scout()) worker.scout();
  }
  if (can_judge_older()) hand_out_backlog();
}

/// Scouting takes about a tenth of the time of judging. While it is late, every lossy second of every collector waits
/// for a review, and many are judged twice. So a collector that let it wait for spare time would never have any again.
void Dispatcher::hand_out_scouts() {
  const auto has_thread = [this] { return context_.scheduler.has_thread_for(Work::live); };
  std::vector<Worker*> scouts;
  for (Worker& worker : workers_) {
    while (has_thread() && worker.can_scout_passed_over()) worker.scout_passed_over();
    if (worker.must_scout()) scouts.push_back(&worker);
  }
  std::ranges::stable_sort(scouts, {}, [](const Worker* worker) { return worker->next_live().value_or(latest_slot); });
  for (Worker* worker : scouts) {
    if (has_thread()) worker->scout();
  }
}

/// Early tries fill whatever time there is, so a busy collector can be a little late for ever. Older seconds must not
/// wait for that to end.
void Dispatcher::hand_out_overdue() {
  for (Worker& worker : workers_) {
    if (context_.scheduler.can_delay_live_work() && worker.can_judge_awaited()) worker.judge_pressing();
  }
  if (context_.scheduler.owes_the_backlog_a_job()) hand_out_backlog();
  if (context_.scheduler.keeps_a_thread_for_the_backlog()) hand_out_backlog(1);
}

/// One shard can always have its turn, or a collector with no room would judge nothing.
void Dispatcher::hand_out_turns() {
  for (;;) {
    Worker& next = *std::ranges::min_element(
        workers_, {}, [](const Worker& worker) { return worker.turn_due().value_or(Nanos::max()); });
    if (!next.turn_due()) return;
    if (!context_.scheduler.has_bytes_for(Work::live, next.live_bytes()) &&
        std::ranges::any_of(workers_, &Worker::is_in_turn))
      return;
    context_.scheduler.take_bytes(next.live_bytes());
    next.begin_turn();
  }
}

/// Live shards go before the last run of the backlog, since they keep time by taking turns, and it would only crawl.
/// Both would read their input again, so both stay unless there is time for that.
size_t Dispatcher::drop_joins(size_t bytes) {
  size_t dropped = 0;
  const auto drop_backlog = [&](ptrdiff_t spared) {
    ptrdiff_t runs = std::ranges::count_if(workers_, &Worker::is_in_backlog);
    for (Worker& worker : workers_) {
      if (dropped < bytes && worker.is_in_backlog() && runs-- > spared) dropped += worker.drop_backlog_joins();
    }
  };
  drop_backlog(1);
  if (context_.scheduler.saving() != Saving::joins) return dropped;
  std::vector<Worker*> keeping;
  for (Worker& worker : workers_) {
    if (!worker.takes_turns() && worker.live_bytes() > 0) keeping.push_back(&worker);
  }
  // The largest would need the same room for each of its turns.
  std::ranges::stable_sort(keeping, {}, &Worker::live_bytes);
  for (size_t index = 0; index + 1 < keeping.size() && dropped < bytes; ++index) {
    dropped += keeping[index]->live_bytes();
    keeping[index]->set_taking_turns(true);
  }
  drop_backlog(0);
  return dropped;
}

void Dispatcher::keep_joins_again() {
  if (context_.scheduler.saving() == Saving::none) {
    for (Worker& worker : workers_) {
      if (worker.takes_turns()) worker.set_taking_turns(false);
    }
  }
  if (context_.loop.steady_now() < next_keeping_) return;
  for (Worker& worker : workers_) {
    if (!worker.takes_turns() || !context_.scheduler.has_lasting_room_for(worker.live_bytes())) continue;
    next_keeping_ = context_.loop.steady_now() + keeping_spacing;
    return worker.set_taking_turns(false);
  }
}

/// The shard that is furthest behind starts first, since it keeps the most input on the disks.
void Dispatcher::hand_out_backlog(size_t most_jobs) {
  auto runs = static_cast<size_t>(std::ranges::count_if(workers_, &Worker::is_in_backlog));
  const size_t most_runs = context_.scheduler.backlog_runs();
  std::vector<std::pair<Second, Shard>> waiting;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    if (const auto second = workers_[shard].next_backlog()) waiting.emplace_back(*second, shard);
  }
  std::ranges::sort(waiting);
  for (const auto& [second, shard] : waiting) {
    Worker& worker = workers_[shard];
    if (!context_.scheduler.has_thread_for(Work::backlog) && !context_.scheduler.owes_the_backlog_a_job()) return;
    if (!worker.is_in_backlog() && runs++ >= most_runs) continue;
    // A run holds about as much as the shard's live seconds do.
    if (!worker.is_in_backlog() && runs > 1 && !context_.scheduler.has_bytes_for(Work::backlog, worker.live_bytes()))
      continue;
    worker.judge_backlog();
    if (--most_jobs == 0) return;
  }
}

Nanos Dispatcher::note_query(const results::Query& query) {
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

void Dispatcher::describe_roll_ups(Condition& condition) {
  for (const RollUps kind : {RollUps::minutes, RollUps::hours}) {
    if (context_.loop.steady_now() < wanted_until_.at(static_cast<size_t>(kind))) condition.roll_ups = kind;
  }
  condition.spares_idle_seconds = std::ranges::any_of(workers_, &Worker::spares_idle_seconds);
  context_.roll_ups = condition.roll_ups;
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable) context_.roll_ups = std::max(context_.roll_ups, peer->condition.roll_ups);
  }
}

}  // namespace sojourn::cluster
