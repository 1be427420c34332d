#include "cluster/judging/worker.h"

#include <algorithm>
#include <numeric>

#include "base/blame.h"
#include "cluster/wan_spared.h"
#include "match/carriers.h"

namespace sojourn::cluster {
namespace {

/// Of one job's findings. Short jobs soon give way to live seconds.
constexpr size_t backlog_budget_bytes = 4 << 20;
constexpr Nanos thrifty_job_spacing = 400ms;
/// From the start of a slot until its batches can be read.
constexpr Nanos usual_input_lag = 500ms;
/// Word that scouting is late must itself reach probes within the loss wait.
constexpr Nanos longest_scouting_pause = 1s;
/// Scouting ahead of the seconds that are due holds the joins of all that lies between.
constexpr Second most_lag_for_scouting_ahead = 4;
constexpr Second most_seconds_scouted_at_once = 2;
/// A shard's last collector may have been silent for this long before another stepped in.
constexpr Nanos time_to_step_in = 700ms;
/// A turn reads about 5 s of input besides the seconds that it judges. Rarer ones would be cheaper, but their notices
/// would not reach a leaky tap's other lanes within the loss wait.
constexpr Nanos turn_period = 1s;
constexpr Nanos late_after = 1s;
constexpr Nanos hung_after = 10s;
constexpr Nanos blame_lasts = 10s;
constexpr Second overdue_after_seconds = 2;
/// What the API asks up to when a request has no `end`.
constexpr Second end_of_an_open_window = UINT32_MAX;
/// A query may pass its share of input to finish a second. The joins of more would not fit beside a large shard's own.
constexpr size_t most_overdraft = 2;
constexpr size_t most_listed = 256;

Second whole_second(Nanos time) { return std::chrono::floor<std::chrono::seconds>(time).count(); }

Docket only_to_scout(Docket docket) {
  for (Question& question : docket.questions)
    question = {question.second, question.lane_index, question.lane, 0, false};
  return docket;
}

/// Rolled-up rows are whole, so they reach past the query's ends.
SlotRange seconds_read_by(const results::Query& query) {
  const Second step = std::max<Second>(query.step, 1);
  const auto on_axis = [](Second second) { return std::clamp(second, earliest_slot, latest_slot); };
  const auto resumed = query.step > 0 ? results::resume_position(query) : results::Position{.time = query.start};
  const Second start = std::max(query.start, resumed ? resumed->time : query.start);
  return {on_axis(start) - step + 1, on_axis(query.end) + step - 1};
}

}  // namespace

Worker::Worker(WorkerContext& context, Shard shard) : context_(context), shard_(shard) {}

void Worker::set_acting(bool acting) {
  if (std::exchange(acting_, acting) == acting) return;
  scouted_until_ = context_.wall_now() - usual_input_lag - time_to_step_in;
  start_afresh();
  context_.on_room();
}

void Worker::start_afresh() {
  first_valid_job_ = ++jobs_;
  agenda_.emplace(context_.agreement.timeline(), shard_, context_.survey_memo);
  const Outbox::Judging judging{context_.agreement.timeline(), std::bind_front(&Agenda::rowless, &*agenda_),
                                std::bind_front(&Agenda::has_idle_seconds, &*agenda_),
                                std::bind_front(&Agenda::has_quiet_seconds, &*agenda_),
                                std::bind_front(&Agenda::live_from, &*agenda_)};
  outbox_.start_afresh(acting_ ? std::optional(judging) : std::nullopt);
  blame_.clear();
  unreviewed_ = {};
  live_ = {acting_ ? new_judge() : nullptr};
  backlog_ = {};
  next_turn_.reset();
  free_at_ = context_.loop.steady_now();
  if (acting_) survey();
}

std::shared_ptr<Judge> Worker::new_judge() const {
  return std::make_shared<Judge>(context_.store, shard_, context_.bin);
}

void Worker::survey(bool reader_waits) {
  if (!agenda_ || &agenda_->timeline() != context_.agreement.timeline().get()) start_afresh();
  agenda_->review(context_.coverage, tip().final,
                  {context_.loop.steady_now(), context_.wall_now(), committing(), context_.scheduler.is_thrifty(),
                   context_.roll_ups, reader_waits, context_.store.is_filling()});
  if (acting_ && agenda_->has_opened_older_seconds()) context_.on_older_seconds.raise();
}

bool Worker::has_ripe_seconds() {
  survey();
  return agenda_->has_ripe_seconds();
}

void Worker::review() {
  if (!acting_) return;
  note_if_free();
  survey();
}

/// Under strain fresh seconds are left waiting on purpose. If they counted, the strain would keep itself up.
void Worker::note_if_free() {
  const std::optional<Second> next = agenda_->next_live();
  const bool rests = !live_.judge && !turn_due();
  const bool is_pressed = agenda_->lag() > 0 || (next && agenda_->is_urgent(*next));
  if (!is_pressed || rests) free_at_ = context_.loop.steady_now();
}

bool Worker::is_late() const {
  return can_judge() && agenda_->lag() > 0 && context_.loop.steady_now() - free_at_ > late_after;
}

Second Worker::lag() const {
  return is_late() ? std::max<Second>(agenda_->lag() - (takes_turns() ? turn_period / 1s : 0), 0) : 0;
}

bool Worker::is_hung() const {
  return !running_.empty() && context_.loop.steady_now() - running_.begin()->second > hung_after * patience_;
}

bool Worker::has_old_seconds_in_view() const {
  return acting_ && committing() &&
         (backlog_.busy || agenda_->has_backlog() || agenda_->is_gathering() || !unreviewed_.empty());
}

void Worker::carry_on() {
  if (!acting_) return;
  const Nanos now = context_.loop.steady_now();
  const Outbox::News news = outbox_.carry_on();
  if (news.is_foreign) {
    agenda_->note_foreign_block();
    survey();
  }
  for (const auto& [lane_index, seconds] : news.dropped) agenda_->judge_again(lane_index, seconds);
  for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
    for (const auto& [lane_index, seconds] : news.unshown.at(static_cast<size_t>(kind)))
      agenda_->note_unshown(lane_index, seconds, kind);
  }
  resume_reviewed();
  if (!backlog_.busy && !agenda_->has_backlog()) backlog_.judge = nullptr;
  if (!is_in_turn() || live_.busy) return;
  const bool scouts = can_scout() && scouted_at_ < *next_turn_;
  const bool presses = (scouts || can_judge_pressing()) && context_.scheduler.has_thread_for(Work::backlog);
  // Each turn also tries the fresh seconds. Other lanes need their notices, and if input stops they are never overdue.
  const bool owes_a_job = fresh_job_at_ < *next_turn_ && (agenda_->next_live() || agenda_->must_skim(now));
  if (!can_judge() || (agenda_->lag() <= 0 && !presses && !owes_a_job)) end_turn();
}

void Worker::set_taking_turns(bool takes_turns) {
  next_turn_ = takes_turns ? std::optional(context_.loop.steady_now()) : std::nullopt;
  if (takes_turns && !live_.busy) end_turn();
  if (!takes_turns && !live_.judge) begin_turn();
}

std::optional<Nanos> Worker::turn_due() const {
  const bool is_due =
      next_turn_ && !live_.judge && context_.loop.steady_now() >= *next_turn_ && can_judge() &&
      (agenda_->next_live() || agenda_->has_pressing() || agenda_->must_skim(context_.loop.steady_now()));
  return is_due ? next_turn_ : std::nullopt;
}

void Worker::begin_turn() { live_.judge = new_judge(); }

/// Each shard has its own place in the period, so that few need room at once.
void Worker::end_turn() {
  live_.judge = nullptr;
  const Nanos now = context_.loop.steady_now();
  next_turn_ = now + turn_period - (now + turn_period * shard_ / shard_count) % turn_period;
}

size_t Worker::drop_backlog_joins() {
  has_read_in_vain_ = true;
  return std::exchange(backlog_.judge, nullptr) ? backlog_.bytes : 0;
}

void Worker::resume_reviewed() {
  WaitingRoom::Released released = unreviewed_.release(context_.notices->reviewer().reviews());
  for (WaitingRoom::Kept& kept : released.standing) {
    const Question question = kept.finding.question;
    if (agenda_->outdated(question.lane_index).contains(question.second)) {
      agenda_->note_reviewed(question.lane_index, SlotRange{question.second, question.second + 1});
    } else {
      agenda_->note_answer(kept.finding);
      take_in(std::move(kept.finding), kept.job);
    }
  }
  for (const auto& [lane_index, seconds] : released.to_judge) agenda_->note_reviewed(lane_index, seconds);
}

std::optional<Second> Worker::next_live() const {
  if (!can_judge_live()) return std::nullopt;
  const std::optional<Second> second = agenda_->next_live();
  if (agenda_->must_skim(context_.loop.steady_now()))
    return agenda_->lag() > 0 ? agenda_->overdue_before() - agenda_->lag() : second.value_or(agenda_->overdue_before());
  // Fewer and larger jobs cost less.
  const bool can_wait = context_.scheduler.is_thrifty() && second && !agenda_->is_urgent(*second) &&
                        context_.loop.steady_now() - fresh_job_at_ < thrifty_job_spacing;
  return can_wait ? std::nullopt : second;
}

void Worker::judge_live() {
  const Slot oldest = agenda_->oldest_live_slot();
  if (!agenda_->is_urgent(agenda_->next_live().value_or(latest_slot))) fresh_job_at_ = context_.loop.steady_now();
  auto docket = agenda_->take_live(final());
  note_if_free();
  run_live(std::move(docket), oldest);
}

void Worker::run_live(std::optional<Docket> docket, Slot oldest) {
  docket = agenda_->with_skims(std::move(docket));
  if (!docket) return;
  run(live_, std::move(*docket), [oldest](Judge& judge, const Docket& docket) {
    judge.forget_before(oldest);
    return judge.hear_live(docket);
  });
}

bool Worker::can_scout() const {
  const Nanos pause = context_.loop.steady_now() - scouted_at_;
  if (!can_judge_live() || pause < slot_length) return false;
  // A slow job would hold up the seconds that fall due meanwhile. Losses then wait for their reviews instead.
  return !context_.scheduler.is_thrifty() || (pause >= 2 * slot_length && live_.took < slot_length);
}

bool Worker::must_scout() const {
  return can_judge_live() && context_.loop.steady_now() - scouted_at_ >= slot_length &&
         context_.wall_now() - usual_input_lag - scouted_until_ >= longest_scouting_pause / 2 &&
         agenda_->lag() <= most_lag_for_scouting_ahead;
}

std::optional<Slot> Worker::overdue_to_scout() const {
  const Nanos due =
      context_.wall_now() - usual_input_lag - longest_scouting_pause - (takes_turns() ? slot_length : 0ns);
  if (!acting_ || scouted_until_ >= due) return std::nullopt;
  // A shard that has only just had input owes nothing for the time before.
  const SlotRange seconds{whole_second(scouted_until_), whole_second(due) + 1};
  const Second first = agenda_->first_to_scout(seconds);
  if (first == seconds.end) return std::nullopt;
  return std::max(first_slot_of(first), slot_at(scouted_until_));
}

std::optional<Docket> Worker::begin_scouting(Second from) {
  scouted_at_ = context_.loop.steady_now();
  const Second newest = whole_second(context_.wall_now() - usual_input_lag);
  const Second first = std::min(std::max(from, whole_second(scouted_until_)), newest);
  const SlotRange owed{first, std::min(first + most_seconds_scouted_at_once, newest + 1)};
  Agenda::SecondsByLane seconds;
  for (const uint32_t index : agenda_->awake()) {
    if (RangeSet open = agenda_->open(index) & owed; !open.empty())
      seconds.emplace_hint(seconds.end(), index, std::move(open));
  }
  std::optional<Docket> docket = agenda_->docket(seconds, final());
  if (!docket) scouted_until_ = std::min<Nanos>(context_.wall_now() - usual_input_lag, std::chrono::seconds(owed.end));
  // The live judge holds one era's input, and must not be pulled back and forth between two.
  if (!docket || docket->era.seconds.begin > agenda_->live_from()) return std::nullopt;
  return only_to_scout(std::move(*docket));
}

void Worker::scout() {
  const Slot oldest = agenda_->oldest_live_slot();
  const std::optional<Second> due = agenda_->next_live();
  if (!due || !agenda_->is_urgent(*due) || !context_.scheduler.has_slow_live_jobs()) {
    if (auto docket = begin_scouting(agenda_->live_from())) run_live(std::move(docket), oldest);
    return;
  }
  // Where jobs are slow, scouts are late in any case, and must not cost an urgent second a job of its own.
  std::optional<Docket> docket = agenda_->take_live(final());
  note_if_free();
  if (const auto ahead = begin_scouting(*due + 1); docket && ahead && ahead->era.version == docket->era.version) {
    std::ranges::copy(ahead->questions, std::back_inserter(docket->questions));
    docket->input.insert(ahead->input.begin(), ahead->input.end());
  }
  run_live(std::move(docket), oldest);
}

void Worker::scout_passed_over() {
  if (auto docket = agenda_->take_passed_over(final()))
    run(live_, only_to_scout(std::move(*docket)), &Judge::hear_live);
}

bool Worker::can_judge_pressing() const { return can_judge_live() && agenda_->has_pressing(); }

/// The live judge has most of their input in memory.
void Worker::judge_pressing() {
  if (auto docket = agenda_->take_pressing(final())) run(live_, std::move(*docket), &Judge::hear_live);
}

std::optional<Second> Worker::next_backlog() const {
  return can_judge() && !backlog_.busy && !(outbox_.is_full() && committing()) ? agenda_->next_backlog() : std::nullopt;
}

void Worker::judge_backlog() {
  auto docket = agenda_->take_backlog(final());
  if (!docket) return;
  if (!backlog_.judge) backlog_.judge = new_judge();
  // The first second of a run reads many, which were sampled in full. Live seconds that waited for all of that would
  // pass for more overload.
  if (!std::exchange(has_read_in_vain_, false) && context_.scheduler.expects_long_jobs())
    docket->most_read_bytes = backlog_reading_.next();
  run(backlog_, std::move(*docket), [seconds = backlog_seconds_.next()](Judge& judge, const Docket& docket) {
    return docket.questions.empty() ? judge.skim(docket) : judge.hear(docket, backlog_budget_bytes, seconds);
  });
}

Unscouted Worker::unscouted() {
  if (!acting_) return {};
  RangeSet seconds = agenda_->unread();
  if (backlog_.busy) seconds |= backlog_.unread;
  if (live_.busy) seconds |= live_.unread & SlotRange{earliest_slot, agenda_->live_from()};
  RangeSet owed = live_.busy ? live_.unread : RangeSet();
  if (const std::optional<Slot> live = overdue_to_scout()) {
    seconds.add({second_of(*live), latest_slot});
    owed.add({second_of(*live), latest_slot});
  }
  return {seconds, (owed & seconds) | agenda_->settle_owed(seconds)};
}

void Worker::strike_what_is_known(Question& question) {
  const auto known = question.needs_rows || !committing() ? &Outbox::firm : &Outbox::settled;
  question.wanted &= ~(outbox_.*known)(question.second, question.lane_index);
  // Reviews are slow under strain, and a second try would join its input anew.
  if (committing() && unreviewed_.has_whole_answer_to(question)) question.wanted = 0;
}

/// The losses of a finding that presumed on reviews may yet be excused, so a reader gets rows that are made for it.
void Worker::leave_rows_to_readers(const Question& question) {
  for (const auto kind : {results::RowKind::path, results::RowKind::flow})
    agenda_->note_unshown(question.lane_index, SlotRange{question.second, question.second + 1}, kind);
}

void Worker::run(Bench& bench, Docket taken, std::function<Findings(Judge&, const Docket&)> hear) {
  std::ranges::for_each(taken.questions, std::bind_front(&Worker::strike_what_is_known, this));
  taken.reviews = context_.notices->reviewer().reviews();
  if (committing() && unreviewed_.has_room(&bench == &backlog_) &&
      (&bench == &backlog_ || context_.scheduler.is_thrifty()))
    taken.open_review = match::OpenReview::presume;
  taken.defers_to_reviews = committing() && &bench == &backlog_ && !unreviewed_.has_room(true);
  taken.scouts = true;
  bench.busy = true;
  bench.unread = taken.unread;
  bench.started_at = context_.loop.steady_now();
  const Work work = &bench == &live_ ? Work::live : Work::backlog;
  context_.scheduler.begin_job(work);
  running_[++jobs_] = bench.started_at;
  const Second end = taken.questions.empty() ? 0 : taken.questions.back().second + 1;
  const Nanos scouts_until = std::min<Nanos>(context_.wall_now() - usual_input_lag, std::chrono::seconds(end));
  const auto docket = std::make_shared<const Docket>(std::move(taken));
  context_.loop.compute(
      Pool::compute,
      [judge = bench.judge, bin = context_.bin, docket, hear = std::move(hear), level = context_.agreement.level(),
       newest = context_.agreement.timeline()->newest()] {
        bin->empty_out();
        Findings findings = hear(*judge, *docket);
        findings.bytes_held = judge->bytes();
        for (Finding& finding : findings.findings) {
          for (const VerdictPtr& verdict : finding.verdicts) {
            if (verdict && finding.settled != 0)
              std::ranges::move(match::contradicted_routes(*verdict, *newest),
                                std::back_inserter(finding.contradictions));
          }
          encode_settled(finding, *docket->era.network, level);
        }
        bin->empty_out();
        return findings;
      },
      [this, &bench, docket, work, scouts_until, job = jobs_](Findings findings) {
        // One that comes back late was only slow, and the next must be let finish.
        const Nanos took = context_.loop.steady_now() - running_.extract(job).mapped();
        context_.scheduler.end_job(work, shard_, took);
        if (took > hung_after * patience_) patience_ *= 2;
        if (took < hung_after && &bench == &backlog_) patience_ = 1;
        context_.intake.forget(findings.missing, findings.damaged);
        for (const match::TapNotice& notice : findings.notices) context_.notices->post(notice);
        context_.on_room();
        if (job < first_valid_job_) return;
        bench.busy = false;
        bench.took = took;
        scouted_until_ = std::max(std::min(scouted_until_, context_.wall_now()), scouts_until);
        bench.bytes = findings.bytes_held;
        if (docket->most_read_bytes != SIZE_MAX) backlog_reading_.note(took);
        if (&bench == &backlog_ && !docket->questions.empty()) {
          backlog_seconds_.note(context_.loop.steady_now() - bench.started_at);
          // Another shard gets its turn when a run is over.
          if (findings.findings.size() == docket->questions.size()) bench.judge = nullptr;
        }
        note(*docket, std::move(findings), job, &bench == &backlog_);
        if (!docket->skims.empty() || std::ranges::any_of(docket->questions, &Question::needs_rows))
          context_.on_rows.raise();
      });
}

void Worker::note(const Docket& docket, Findings findings, uint64_t job, bool is_backlog) {
  agenda_->note_contents(std::move(findings.contents), findings.missing.empty());
  for (const Question& question : std::span(docket.questions).subspan(findings.findings.size()))
    agenda_->put_back(question, docket.unread.contains(question.second));
  for (Finding& finding : findings.findings) {
    const Question& question = finding.question;
    agenda_->note_answer(finding);
    if (!findings.missing.empty()) agenda_->ask_again(question);
    unreviewed_.note(finding);
    if (question.needs_rows && unreviewed_.has_whole_answer_to(question)) leave_rows_to_readers(question);
    for (const config::ProbeId probe : finding.unreviewed) {
      for (Second second = finding.review_seconds.begin; second < finding.review_seconds.end; ++second)
        context_.notices->reviewer().want(probe, second, finding.is_in_touch);
    }
    if (finding.is_deferred) {
      leave_rows_to_readers(question);
    } else if (finding.unreviewed.empty() || docket.open_review == match::OpenReview::await) {
      take_in(std::move(finding), job);
    } else {
      leave_rows_to_readers(question);
      unreviewed_.keep({std::move(finding), job, docket.reviews, is_backlog});
    }
  }
}

void Worker::take_in(Finding finding, uint64_t job) {
  const Nanos now = context_.loop.steady_now();
  for (int direction = 0; direction < 2 && finding.settled != 0; ++direction) {
    const std::string blame = std::exchange(finding.clock_blame[direction], {});
    for (const std::string_view fault : faults_in(blame))
      blame_[{finding.question.lane_index, direction}][kind_of_fault(fault)] = {std::string(fault), now};
  }
  for (std::string& sentence : std::exchange(finding.contradictions, {})) contradictions_[std::move(sentence)] = now;
  outbox_.add(std::move(finding), job);
}

std::vector<uint32_t> Worker::lanes_for(const results::Query& query, SlotRange seconds, bool needs_all) const {
  std::vector<uint32_t> lanes =
      needs_all ? std::vector<uint32_t>(agenda_->lanes().size()) : agenda_->lanes_for_a_reader(seconds);
  if (needs_all) std::iota(lanes.begin(), lanes.end(), 0);
  std::erase_if(lanes,
                [&, concerns = lane_filter(query)](uint32_t index) { return !concerns(agenda_->lanes()[index].lane); });
  return lanes;
}

bool Worker::prepare(const results::Query& query) {
  survey(true);
  if (!acting_ || is_late()) return false;
  const SlotRange seconds = seconds_read_by(query);
  bool waits = false;
  for (const uint32_t index : lanes_for(query, seconds, false)) {
    // Rows that were made before a late site's records came would pass its traffic off as none.
    if (RangeSet outdated = agenda_->outdated_and_overdue(index, seconds); !outdated.empty())
      agenda_->withdraw(index, outbox_.board().drop_silent(index, std::move(outdated)));
    if (seconds.end > agenda_->live_from())
      waits |= agenda_->ask_for_rows(index, seconds, query.order == results::Order::time);
  }
  if (waits || agenda_->next_live()) context_.on_room();
  return waits;
}

void Worker::note_silences(size_t lane_index, const results::Query& query, SlotRange seconds,
                           results::Silences& all) const {
  const config::Lane lane = agenda_->lanes()[lane_index].lane;
  const RangeSet unshown = acting_ ? agenda_->overdue_to_show(lane_index, seconds) : RangeSet();
  // A path's row says that it waits for its sender. Its flows have no row until the late records have been matched.
  // Nor have the probes further on, and a reader who asks for one of them is not given the sender's row.
  const bool lacks_that_row = query.kind == results::RowKind::flow || query.from;
  const RangeSet outdated = acting_ && lacks_that_row ? agenda_->outdated_and_overdue(lane_index, seconds) : RangeSet();
  for (int direction = 0; direction < 2; ++direction) {
    const results::SitePair path = direction == 0 ? std::pair(lane.low, lane.high) : std::pair(lane.high, lane.low);
    if (!results::wants_path(query, path)) continue;
    for (int index = 0; index < match::segment_count; ++index) {
      const auto segment = static_cast<match::Segment>(index);
      if (query.segment.value_or(segment) != segment) continue;
      results::Silence silence{agenda_->unheard(lane_index, direction, segment, seconds) | unshown,
                               agenda_->unwatched(lane_index, direction, segment, seconds)};
      if (!outdated.empty())
        silence.awaited |= outbox_.board().made_without_sender(lane_index, direction, segment, outdated);
      // A reader who gives no end asks for what there is, and not about the time after it.
      if (query.end < end_of_an_open_window) silence.awaited |= agenda_->after_the_end(lane_index, direction, seconds);
      if (silence.empty()) continue;
      silence -= final().seconds(lane, match::segment_bit(direction, segment));
      silence -= outbox_.answered(lane_index, direction, segment, seconds);
      if (!silence.empty()) all[path] |= silence;
    }
  }
}

RangeSet Worker::reviewed_seconds(config::Lane lane) const {
  const match::Reviews& reviews = *context_.notices->reviewer().reviews();
  RangeSet closed;
  for (const config::SiteId site : agenda_->timeline().sites_of(lane)) {
    for (const config::ProbeId probe : agenda_->timeline().sites().at(site)) {
      if (reviews.contains(probe)) closed |= reviews.at(probe).closed;
    }
  }
  return closed;
}

void Worker::collect(const results::Query& query, Provisional& provisional) {
  SlotRange seconds = seconds_read_by(query);
  if (seconds.begin < context_.heads_known_from) {
    seconds.begin = std::min(context_.heads_known_from, seconds.end);
    provisional.lack(agenda_->lanes());
  }
  const auto concerns = lane_filter(query);
  const SlotRange past{earliest_slot, std::max(whole_second(context_.wall_now() - 500ms), provisional.losses_before)};
  const SlotRange shown_with_losses{seconds.begin, std::min(seconds.end, provisional.losses_before)};
  Agenda::SecondsByLane unshown;
  // Another replica may not have read a review, and would take its losses back. So these are judged as if none were
  // closed.
  Agenda::SecondsByLane reviewed;
  // A standby has skimmed nothing, and so cannot tell which lanes have traffic.
  for (const uint32_t index : lanes_for(query, seconds, !acting_ || !shown_with_losses.empty())) {
    const config::Lane lane = agenda_->lanes()[index].lane;
    note_silences(index, query, seconds, provisional.silences);
    if (!agenda_->open(index).overlaps(seconds)) continue;
    RangeSet absent = (acting_ ? agenda_->unshown(index, query.kind) | (outbox_.dropped(index) & agenda_->open(index))
                               : agenda_->open(index) & past) &
                      seconds;
    if (agenda_->open(index).overlaps(shown_with_losses))
      absent |= reviewed[index] = reviewed_seconds(lane) & agenda_->open(index) & shown_with_losses;
    if (agenda_->open(index).overlaps(shown_with_losses) &&
        (agenda_->may_have_lost_input(index, shown_with_losses) ||
         (acting_ && (agenda_->outdated(index) - absent).overlaps(shown_with_losses))))
      provisional.doubt(lane);
    if (agenda_->is_asked_for(index, seconds) && !context_.scheduler.is_thrifty()) provisional.incomplete.insert(lane);
    if (!absent.empty()) unshown.emplace_hint(unshown.end(), index, absent);
  }
  // A ranked query has no pages, so it would judge all that waits. Nor may readers take what live seconds need.
  const bool judges =
      !unshown.empty() && query.order == results::Order::time && context_.scheduler.matches_for_queries();
  // A second can count as unshown and still have a draft, as when it was withdrawn with a job under way.
  // One that has gone back to being idle will never be judged again, so its draft says nothing.
  const auto takes_draft = [&](const Question& question) {
    const auto is_among = [&](const Agenda::SecondsByLane& all) {
      return all.contains(question.lane_index) && all.at(question.lane_index).contains(question.second);
    };
    return concerns(question.lane) && agenda_->open(question.lane_index).contains(question.second) &&
           !is_among(reviewed) && !(judges && is_among(unshown));
  };
  outbox_.collect(seconds, query.kind, takes_draft, provisional);
  const auto leave_out = [&](SlotRange some) {
    for (const auto& [index, left_out] : unshown) {
      if (left_out.overlaps(some)) provisional.incomplete.insert(agenda_->lanes()[index].lane);
    }
  };
  if (!judges) return leave_out(seconds);
  Docket docket = *agenda_->docket(unshown, final());
  docket.most_read_bytes = most_overdraft * context_.scheduler.budget().query_input();
  docket.reviews =
      shown_with_losses.empty() ? context_.notices->reviewer().reviews() : std::make_shared<const match::Reviews>();
  leave_out({docket.questions.back().second + 1, latest_slot});
  provisional.dockets.emplace_back(shard_, std::move(docket));
}

void Worker::describe(Digest& digest) const {
  static const std::string hangs =
      fmt::format("has been matching some seconds for over {} s; check its disk", hung_after / 1s);
  if (is_hung() && std::ranges::count(digest.problems, hangs) == 0) digest.problems.push_back(hangs);
  if (!acting_) return;
  digest.shards |= only(shard_);
  const NetworkTimeline& timeline = agenda_->timeline();
  const Second now = whole_second(context_.wall_now());
  const Second overdue_before =
      now - overdue_after_seconds - second_of(timeline.era_at(now).reach(0, Reach::usual).end);
  for (const uint32_t index : agenda_->lanes_for_the_status(overdue_before)) {
    const config::Lane lane = agenda_->lanes()[index].lane;
    const RangeSet finished = final().seconds(lane) & SlotRange{earliest_slot, now};
    if (!finished.empty())
      digest.newest_final = std::max(digest.newest_final.value_or(earliest_slot), finished.hull().end - 1);
    const RangeSet open = agenda_->open(index) - finished;
    if (open.empty()) continue;
    const Second since = open.hull().begin;
    digest.oldest_unfinished = std::min(digest.oldest_unfinished.value_or(since), since);
    const Second expected = second_of(timeline.era_at(since).reach(since, Reach::usual).end) + overdue_after_seconds;
    if (expected >= now) continue;
    if (digest.holdups.size() >= most_listed) {
      ++digest.unlisted_holdups;
      continue;
    }
    std::vector<std::string> lacking = agenda_->lacking(index, since);
    const char* why = !lacking.empty()                     ? "records are late"
                      : context_.agreement.rolled_back()   ? "etcd was rolled back"
                      : !context_.agreement.reaches_etcd() ? "etcd cannot be reached"
                      : !committing()                      ? "results cannot be put on two disks"
                      : unreviewed_.holds(index, since)    ? "a review for leaky taps is open"
                                                           : "the backlog is being matched";
    if (!lacking.empty() && !agenda_->is_wan_overdue(index, overdue_before)) why = wan_is_spared;
    digest.holdups.push_back(
        {timeline.site_name(lane.low), timeline.site_name(lane.high), since, std::move(lacking), why});
  }
  for (const auto& [sentence, found_at] : contradictions_) {
    const std::string problem = "finds that " + sentence;
    if (context_.loop.steady_now() - found_at <= blame_lasts && digest.problems.size() < most_listed &&
        std::ranges::count(digest.problems, problem) == 0)
      digest.problems.push_back(problem);
  }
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
    const auto [low, high] = agenda_->lanes()[path.first].lane;
    digest.degraded.push_back(
        {timeline.site_name(path.second == 0 ? low : high), timeline.site_name(path.second == 0 ? high : low), blame});
  }
}

}  // namespace sojourn::cluster
