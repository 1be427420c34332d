#include "cluster/query/surveyor.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos tick_period = 1s;
/// Its threads stop this long after the last tick, so that no survey holds up the end of the process.
constexpr Nanos lease = 5s;
constexpr Nanos longest_unasked = 30s;
constexpr Nanos longest_stall = 15s;
constexpr Nanos longest_stall_as_a_last_resort = 45s;

/// The scheduler promises a thread the memory for a page of the usual size. Each shard may fill a page of its own.
size_t places_for(const results::Query& query) {
  return query.limit == results::no_limit ? 1 : 1 + (std::max(query.limit, 1U) - 1) / results::Query().limit;
}

}  // namespace

void Surveyor::answer(ShardQuery request, Answerer::Respond respond, bool for_peer) {
  const ShardSet shards = request.shards;
  SurveyPtr& known = surveys_[request.survey];
  if (!known) {
    known = std::make_shared<Survey>(Survey{std::move(request), for_peer, shards, shards, loop_.steady_now()});
    fit_page(known->request.query, scheduler_);
    keep_going(known);
  }
  const SurveyPtr survey = known;
  survey->asked_at = loop_.steady_now();
  survey->respond = std::move(respond);
  if (shards == 0) return end(survey, {});
  if (survey->is_finished) return end(survey, std::move(survey->found));
  start_shards();
}

void Surveyor::keep_going(const SurveyPtr& survey) {
  survey->pulse->wanted_until = loop_.steady_now() + lease;
  survey->tick = loop_.after(tick_period, [this, weak = std::weak_ptr(survey)] { tick(weak.lock()); });
}

void Surveyor::tick(const SurveyPtr& survey) {
  if (loop_.steady_now() - survey->asked_at > longest_unasked || (survey->respond && is_stalled(*survey)))
    return end(survey, {.declined = survey->shards});
  keep_going(survey);
  start_shards();
  if (survey->respond) std::exchange(survey->respond, nullptr)({.unread = survey->unread});
}

/// One that only waits for a thread is not stalled while another is reading.
bool Surveyor::is_stalled(const Survey& survey) const {
  Nanos moved_at = std::max(survey.moved_at, survey.pulse->last_beat.load());
  for (const auto& [number, other] : surveys_) {
    if (survey.pulse->readings == 0) moved_at = std::max(moved_at, other->pulse->last_beat.load());
  }
  return loop_.steady_now() - moved_at > (survey.request.last_resort ? longest_stall_as_a_last_resort : longest_stall);
}

void Surveyor::start_shards() {
  for (const size_t threads = scheduler_.threads_for_surveys();;) {
    SurveyPtr next;
    for (const auto& [number, survey] : surveys_) {
      // Rows must not pile up faster than they are merged.
      if (survey->request.shards != 0 && survey->merges < 2 && survey->running() < survey->most_running &&
          (!next || survey->running() < next->running()))
        next = survey;
    }
    if (!next || (next->running() > 0 && places_taken_ + places_for(next->request.query) > threads)) return;
    const Shard shard = each(next->request.shards).front();
    next->request.shards &= ~only(shard);
    places_taken_ += places_for(next->request.query);
    if (places_taken_ > 1 && !memory_watch_) watch_memory();
    ShardQuery part = next->request;
    part.shards = only(shard);
    answerer_.answer_part(std::move(part), next->pulse,
                          [this, next, shard](Answerer::Found found) { take(next, shard, std::move(found)); });
  }
}

void Surveyor::watch_memory() {
  memory_watch_ = loop_.after(Scheduler::tick_period, [this] {
    for (const auto& [number, survey] : surveys_) {
      const ShardSet running = survey->unread & ~survey->request.shards & ~survey->pulse->halted;
      if (std::popcount(running) < 2 || scheduler_.has_bytes_for(Work::queries)) continue;
      survey->most_running = std::popcount(running) / 2;
      survey->pulse->halted |= running & ~only(each(running).front());
    }
    places_taken_ > 1 ? watch_memory() : memory_watch_.reset();
  });
}

void Surveyor::take(const SurveyPtr& survey, Shard shard, Answerer::Found found) {
  places_taken_ -= places_for(survey->request.query);
  survey->moved_at = loop_.steady_now();
  if ((survey->pulse->halted.fetch_and(~only(shard)) & found.declined) != 0) {
    survey->request.shards |= only(shard);
    return start_shards();
  }
  survey->unread &= ~only(shard);
  survey->found.declined |= found.declined;
  survey->found.incomplete.merge(found.incomplete);
  survey->parts.push_back(std::move(found.answer));
  merge_if_due(survey);
  start_shards();
}

void Surveyor::merge_if_due(const SurveyPtr& survey) {
  size_t rows = 0;
  for (const results::Answer& part : survey->parts) rows += part.rows.size() + part.leaders.size();
  const bool is_last = survey->unread == 0 && survey->merges == 0;
  if (survey->is_over ||
      (!is_last && (survey->parts.size() < 2 || rows <= std::max(survey->request.query.limit, results::Query().limit))))
    return;
  ++survey->merges;
  auto merge = [query = survey->request.query, parts = std::exchange(survey->parts, {}), found = survey->found, is_last,
                packs = survey->for_peer, level = agreement_.level(), timeline = agreement_.timeline()]() mutable {
    found.answer = results::merge(query, std::move(parts));
    if (is_last) found.finish(*timeline, query, packs, level);
    return std::move(found);
  };
  loop_.compute(Pool::survey, std::move(merge), [this, survey, is_last](Answerer::Found found) {
    --survey->merges;
    if (!is_last) {
      survey->parts.push_back(std::move(found.answer));
      merge_if_due(survey);
      return start_shards();
    }
    if (survey->respond) return end(survey, std::move(found));
    survey->found = std::move(found);
    survey->is_finished = true;
  });
}

void Surveyor::end(const SurveyPtr& survey, Answerer::Found found) {
  survey->is_over = true;
  survey->pulse->wanted_until = Nanos::min();
  survey->tick = nullptr;
  surveys_.erase(survey->request.survey);
  if (!survey->respond) return;
  loop_.post([respond = std::exchange(survey->respond, nullptr), found = std::move(found)]() mutable {
    respond(std::move(found));
  });
}

}  // namespace sojourn::cluster
