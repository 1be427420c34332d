#include "cluster/commit/outbox.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos proposal_retry_step = 50ms;
constexpr int most_counted_failures = 8;
constexpr Nanos stuck_after = 3s;
constexpr Nanos spill_period = 250ms;
/// All shards propose together, and so share their syncs, messages and swap. A larger cluster asks no more of etcd.
constexpr Nanos least_round_spacing = 30ms;
constexpr Nanos round_spacing_per_peer = 5ms;
/// Shared by the shards that are behind. Each block is in memory several times over, on each of its replicas.
constexpr int64_t backlog_bytes_a_round = 4 << 20;

}  // namespace

const Chains::Tip& Outbox::tip() const { return all_.the_.chains.tip(shard_); }

void Outbox::start_afresh(std::optional<Judging> judging) {
  judging_ = std::move(judging);
  ++starts_;
  board_ = {};
  queue_ = {};
  proposed_.reset();
  seen_head_ = tip().head;
}

void Outbox::add(Finding finding, uint64_t job) {
  const Nanos now = all_.the_.loop.steady_now();
  if (queue_.empty()) waiting_since_ = now;
  Question& question = finding.question;
  if (question.wanted == 0 || (finding.settled == 0 && !question.needs_rows)) return;
  const match::SegmentSet done = tip().final->at(question.lane, question.second);
  if (done == match::all_segments) return;
  queue_.add(finding, job, done);
  if ((finding.settled & ~done) != 0) {
    Nanos wait = question.second < judging_->live_from() ? 0ns : CommitTiming::longest_wait;
    if (wait > 0ns && (finding.settled_rows[0] || finding.settled_rows[1]))
      wait = all_.timing_.wait_for(all_.the_.peers.wall_now() - std::chrono::seconds(question.second + 1), now);
    propose_by_ = std::min(propose_by_.value_or(Nanos::max()), now + wait);
  }
  if (question.needs_rows) return board_.post(std::move(finding), job);
  board_.strike(question.second, question.lane_index, finding.settled);
}

Outbox::News Outbox::carry_on() {
  News news;
  if (!judging_) return news;
  const Nanos now = all_.the_.loop.steady_now();
  const bool advanced = std::exchange(seen_head_, tip().head) != tip().head;
  if (advanced) {
    news.is_foreign = seen_head_.hash != proposed_;
    board_.remove_final(*tip().final);
    queue_.remove_final(*tip().final);
    waiting_since_ = now;
  }
  // What is judged again while nothing can be committed would only be dropped again.
  if (all_.the_.agreement.can_commit() && !queue_.dropped().empty() && (advanced || now - retold_at_ > stuck_after)) {
    retold_at_ = now;
    news.dropped = queue_.take_dropped();
  }
  news.unshown = board_.trim(judging_->live_from());
  return news;
}

bool Outbox::can_judge() const {
  const Agreement& agreement = all_.the_.agreement;
  return judging_ && judging_->timeline == agreement.timeline() &&
         (all_.the_.chains.is_current(shard_) || agreement.records()[shard_].head.hash == proposed_);
}

bool Outbox::committing() const {
  return all_.the_.agreement.can_commit() &&
         (queue_.empty() || all_.the_.loop.steady_now() - waiting_since_ < stuck_after);
}

match::SegmentSet Outbox::firm(Second second, uint32_t lane_index) const {
  match::SegmentSet segments = 0;
  queue_.for_each(lane_index, {second, second + 1},
                  [&](const Settlement& one) { segments |= one.reads_gaps ? 0 : one.segments; });
  return segments;
}

void Outbox::collect(SlotRange seconds, results::RowKind kind, const std::function<bool(const Question&)>& concerns,
                     UnfinalRows& rows) const {
  board_.collect(seconds, kind, concerns, rows.verdicts);
  queue_.for_each(seconds, [&](const Settlement& one) {
    if (!concerns(one.question)) return;
    for (const store::SettledRowsPtr& some : one.rows) {
      if (some) rows.settled.push_back(some);
    }
  });
}

RangeSet Outbox::answered(uint32_t lane_index, int direction, match::Segment segment, SlotRange seconds) const {
  RangeSet all;
  queue_.for_each(lane_index, seconds, [&](const Settlement& one) {
    const store::SettledRowsPtr& rows = one.rows.at(direction);
    const bool has_rows = rows && (rows->with_entries() & results::only(segment)) != 0;
    if ((one.segments & match::segment_bit(direction, segment)) != 0 && (has_rows || !one.reads_gaps))
      all.add(one.question.second);
  });
  return all;
}

RangeSet Outbox::dropped(uint32_t lane_index) const {
  const auto found = queue_.dropped().find(lane_index);
  return found == queue_.dropped().end() ? RangeSet() : found->second;
}

bool Outbox::can_propose() const {
  // The queue is up to date only once carry_on() has seen the tip.
  return !proposing_ && can_judge() && all_.the_.chains.is_current(shard_) && tip().head == seen_head_ &&
         all_.the_.agreement.can_commit() && all_.the_.loop.steady_now() >= next_proposal_ &&
         (!queue_.empty() || judging_->has_idle_seconds(*tip().final) || judging_->has_quiet_seconds(tip().final));
}

Nanos Outbox::propose_by() {
  if (!can_propose()) return Nanos::max();
  const Nanos now = all_.the_.loop.steady_now();
  // What is in the queue by now was left over by the last block.
  if (!propose_by_)
    propose_by_ = queue_.empty() && !judging_->has_idle_seconds(*tip().final) ? now + CommitTiming::longest_wait : now;
  return *propose_by_;
}

void Outbox::propose(int64_t backlog_bytes) {
  const Outboxes::Parts& the = all_.the_;
  propose_by_.reset();
  proposing_ = true;
  the.proposer.expect();
  const auto finish = [this](bool committed) {
    // Each try sends the whole block again.
    failures_ = committed ? 0 : std::min(failures_ + 1, most_counted_failures);
    if (!committed) next_proposal_ = all_.the_.loop.steady_now() + (failures_ - 1) * proposal_retry_step;
    proposing_ = false;
    all_.on_change.raise();
  };
  // A slow disk must not take a thread from matching.
  the.loop.compute(
      queue_.spilled_bytes() > 0 ? Pool::disk : Pool::compute,
      [timeline = judging_->timeline, shard = shard_, parent = tip(),
       settlements = queue_.next_block(judging_->live_from(), backlog_bytes),
       rowless = judging_->rowless(tip().final)] {
        return build_block(*timeline, shard, parent, settlements, rowless);
      },
      [this, finish, starts = starts_, base = the.agreement.records()[shard_],
       version = the.agreement.charter().version](Proposal proposal) {
        if (starts == starts_) proposed_ = proposal.hash;
        queue_.drop(std::exchange(proposal.unreadable, {}));
        all_.the_.proposer.propose(std::move(proposal), base, version, finish);
      });
}

/// Rows can be made again and input cannot, so they give up their room on a disk that is filling.
void Outbox::spill() {
  if (queue_.empty() || committing()) return;
  const Nanos now = all_.the_.loop.steady_now();
  const bool has_room = !all_.the_.store.is_filling();
  if (!has_room) queue_.drop_spilled();
  if (!has_room || now - spilling_since_.value_or(now) > stuck_after) return queue_.trim(judging_->live_from());
  if (spilling_since_) return;
  std::vector<store::SettledRowsPtr> in_memory = queue_.in_memory();
  if (in_memory.empty()) return queue_.trim(judging_->live_from());
  spilling_since_ = now;
  using Spilled = std::map<store::SettledRowsPtr, store::SettledRowsPtr>;
  const auto write = [&files = all_.spill_files_, in_memory = std::move(in_memory)] {
    Spilled spilled;
    for (const store::SettledRowsPtr& rows : in_memory) {
      if (auto copy = files.spill(*rows)) spilled[rows] = std::move(*copy);
    }
    return spilled;
  };
  all_.the_.loop.compute(Pool::disk, write, [this](const Spilled& spilled) {
    spilling_since_.reset();
    queue_.replace(spilled);
    if (judging_ && !committing()) queue_.trim(judging_->live_from());
  });
}

Outboxes::Outboxes(const Parts& parts)
    : the_(parts), spill_files_(parts.disk), round_(parts.loop, least_round_spacing, [this] { begin_round(); }) {
  for (Shard shard = 0; shard < shard_count; ++shard) outboxes_.emplace_back(*this, shard);
  repeat(the_.loop, spill_period, [this] { std::ranges::for_each(outboxes_, &Outbox::spill); });
}

void Outboxes::plan_round() {
  Nanos due = round_due_;
  for (Outbox& outbox : outboxes_) due = std::min(due, outbox.propose_by());
  if (std::exchange(round_due_, due) == due) return;
  round_timer_ = the_.loop.after(std::max(due - the_.loop.steady_now(), 0ns), [this] { round_.request(); });
}

void Outboxes::begin_round() {
  round_due_ = Nanos::max();
  round_timer_ = nullptr;
  round_.set_spacing(std::max<Nanos>(least_round_spacing, round_spacing_per_peer * the_.peers.all().size()));
  const auto is_behind = [](const Outbox& outbox) { return outbox.queue_.spilled_bytes() > 0 || outbox.is_full(); };
  const int64_t backlog_bytes =
      backlog_bytes_a_round / std::max<int64_t>(std::ranges::count_if(outboxes_, is_behind), 2);
  for (Outbox& outbox : outboxes_) {
    if (outbox.can_propose()) outbox.propose(backlog_bytes);
  }
}

uint64_t Outboxes::spilled_bytes() const {
  uint64_t bytes = 0;
  for (const Outbox& outbox : outboxes_) bytes += outbox.queue_.spilled_bytes();
  return bytes;
}

}  // namespace sojourn::cluster
