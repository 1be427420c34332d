#include "api/cluster_reader.h"

#include <algorithm>

#include "cluster/earlier_versions.h"
#include "cluster/events.h"
#include "config/history.h"

namespace sojourn::api {
namespace {

/// A queue's turns may hold this many rows, which take over 1 KiB each until they are sent.
constexpr size_t most_rows_of_a_kind = 60'000;
/// A query with no limit has a row for each path.
constexpr uint32_t rows_of_a_sum = 25'000;
/// An answer this short fits in its socket, so even every connection can have one.
constexpr uint32_t short_page_rows = 200;
constexpr Nanos relay_period = 250ms;
/// After this a query lets the next one start, so that a few long ones keep nobody waiting for minutes.
constexpr Nanos longest_turn = 10s;
constexpr size_t most_lingering = 4;
/// A shard's third replica gets a block a moment after it is final.
constexpr Nanos replicas_level_within = 750ms;
/// They come twice a second.
constexpr Nanos longest_wait_for_digests = 3s;
constexpr Nanos finality_poll = 150ms;

size_t rows_of(const results::Query& query) { return query.limit == results::no_limit ? rows_of_a_sum : query.limit; }

/// A stream's page has whole blocks, and those of flows may be large.
bool has_whole_blocks(const results::Query& query) {
  return query.after && (query.evidence || query.kind == results::RowKind::flow);
}

/// Its reader has taken a page before.
bool is_resumed(const results::Query& query) { return !query.cursor.empty() || (query.after && !query.after->empty()); }

/// Its reader must follow `next` in any case.
bool may_be_short(const results::Query& query) {
  return query.order == results::Order::time && query.limit != results::no_limit && !has_whole_blocks(query);
}

}  // namespace

Errand errand_of(std::vector<Reply> readers) {
  return {[readers] { return !std::ranges::all_of(readers, &Reply::abandoned); },
          [readers](double share) {
            for (const Reply& reader : readers) reader.advance(share);
          }};
}

template <typename T>
std::function<void(T)> ClusterReader::back_here(std::function<void(T)> done) {
  return [this, done = std::move(done)](T value) mutable {
    loop_.post([done = std::move(done), value = std::move(value)]() mutable { done(std::move(value)); });
  };
}

ClusterReader::ClusterReader(Loop& loop, Loop& service_loop, cluster::Service& service, HasRoom has_room)
    : loop_(loop),
      service_loop_(service_loop),
      service_(service),
      has_room_(std::move(has_room)),
      history_(loop, 250ms, 1s,
               [this](auto done) {
                 service_loop_.post([this, done = back_here(std::move(done))] {
                   done(std::make_shared<const config::History>(service_.history()));
                 });
               }),
      overview_(loop, 250ms, 250ms, std::bind_front(&ClusterReader::fresh_overview, this)) {
  // Multicast must be noted though nobody reads.
  cluster::repeat(loop, 20s, [this] { overview([](const reports::OverviewPtr&) {}); });
}

void ClusterReader::fresh_overview(std::function<void(std::shared_ptr<const Overview>)> done) {
  const auto finish = back_here<Overview>(
      [done = std::move(done)](Overview overview) { done(std::make_shared<const Overview>(std::move(overview))); });
  service_loop_.post([this, finish] {
    service_.status([this, finish](cluster::Status status) {
      finish({std::move(status), service_.self(), service_.network(), service_loop_.steady_now()});
    });
  });
}

void ClusterReader::overview_on_finality(Second end, std::function<void(reports::OverviewPtr)> done) {
  await_finality(end, loop_.steady_now(), std::move(done));
}

void ClusterReader::await_finality(Second end, Nanos asked_at, std::function<void(reports::OverviewPtr)> done) {
  fresh_overview([=, this](const reports::OverviewPtr& overview) {
    const cluster::Status& status = overview->status;
    if (status.oldest_unfinished.value_or(end) >= end || status.collectors.size() <= 1 || end > status.now / 1s)
      return done(overview);
    const bool has_heard_all = status.others_heard_after >= asked_at;
    const bool is_held_up =
        std::ranges::any_of(status.holdups, [end](const cluster::Holdup& one) { return one.since < end - 1; });
    const Nanos waited = loop_.steady_now() - asked_at;
    if (has_heard_all && (is_held_up || waited >= replicas_level_within)) return done(overview);
    if (waited < longest_wait_for_digests)
      return loop_.schedule(finality_poll, [=, this] { await_finality(end, asked_at, done); });
    Overview in_doubt = *overview;
    in_doubt.may_be_final_elsewhere = true;
    done(std::make_shared<const Overview>(std::move(in_doubt)));
  });
}

void ClusterReader::history_at(std::optional<uint64_t> version, Second start,
                               std::function<void(uint64_t, Result<config::History>)> done) {
  const auto choose =
      back_here<cluster::NetworkFiles>([this, version, start, done = std::move(done)](cluster::NetworkFiles files) {
        const uint64_t asked = version.value_or(files.newest_version);
        if (!version && config::is_remembered(files.history, start)) return done(asked, std::move(files.history));
        loop_.compute(
            Pool::read, [=, files = std::move(files)] { return cluster::history_reaching(files, asked, start); },
            std::bind_front(done, asked));
      });
  service_loop_.post([this, choose] { choose(service_.network_files()); });
}

void ClusterReader::relay(const std::weak_ptr<Errand>& errand, const cluster::ProgressPtr& progress) {
  loop_.schedule(relay_period, [this, errand, progress] {
    const auto unanswered = errand.lock();
    if (!unanswered) return;
    unanswered->advance(progress->share);
    if (!unanswered->is_wanted()) progress->is_dropped = true;
    relay(errand, progress);
  });
}

void ClusterReader::query(results::Query query, const Errand& errand, Answered done) {
  cluster::ProgressPtr progress;
  if (!query.after) {
    progress = std::make_shared<cluster::Progress>();
    const auto kept = std::make_shared<Errand>(errand);
    relay(kept, progress);
    done = [kept, done = std::move(done)](results::Answer answer) {
      if (answer.next.empty()) kept->advance(1);
      done(std::move(answer));
    };
  }
  service_loop_.post([this, progress, query = std::move(query), done = back_here(std::move(done))]() mutable {
    if (query.step != 1) query.rates = rates_for(query, service_.history());
    service_.query(std::move(query), std::move(done), std::move(progress));
  });
}

void ClusterReader::share_query(std::string key, results::Query query, const Reply& reader, Respond respond) {
  Queue& queue = queues_.at(cluster::is_survey(query) ? 2 : static_cast<size_t>(query.kind));
  const auto same = key.empty() ? queue.waiting.end() : std::ranges::find(queue.waiting, key, &Waiting::key);
  if (same != queue.waiting.end()) {
    same->readers.push_back(reader);
  } else {
    Waiting waiting{std::move(key), std::move(query), {reader}, std::move(respond)};
    has_room_() ? queue.waiting.push_back(std::move(waiting)) : jump_the_queue(queue.waiting, std::move(waiting));
  }
  start_queued(queue);
}

/// Each answer that is never read keeps the room for seconds. So those who are known to read go first, and then each
/// address has one place, for its newest request: the older ones are likelier to be of the crowd that took the room.
void ClusterReader::jump_the_queue(std::list<Waiting>& queue, Waiting waiting) {
  auto place = std::ranges::find_if_not(queue, is_resumed, &Waiting::query);
  if (!is_resumed(waiting.query)) {
    const Address own = waiting.readers.front().peer();
    for (std::set<Address> placed; place != queue.end() && placed.insert(place->readers.front().peer()).second;
         ++place) {
      if (place->readers.front().peer() == own) std::swap(*place, waiting);
    }
  }
  queue.insert(place, std::move(waiting));
}

void ClusterReader::start_queued(Queue& queue) {
  const bool has_room = has_room_();
  // Once one large query must wait, so must those behind it, or they could keep it waiting for ever.
  bool takes_large = has_room;
  for (auto next = queue.waiting.begin(); next != queue.waiting.end() && queue.turns < queue.most_turns;) {
    const results::Query& query = next->query;
    const bool is_cut = !has_room && may_be_short(query);
    const bool is_large = !is_cut && (query.limit > short_page_rows || has_whole_blocks(query));
    const bool is_behind_its_like = !next->key.empty() && queue.running.contains(next->key);
    if (is_large && !is_behind_its_like) takes_large &= queue.rows + rows_of(query) <= most_rows_of_a_kind;
    if (is_behind_its_like || (is_large && !takes_large)) {
      ++next;
      continue;
    }
    if (is_cut) next->query.limit = std::min(query.limit, short_page_rows);
    Waiting waiting = std::move(*next);
    next = queue.waiting.erase(next);
    std::erase_if(waiting.readers, std::mem_fn(&Reply::abandoned));
    if (!waiting.readers.empty()) start(queue, std::move(waiting));
  }
  if (!has_room && !queue.waiting.empty()) queue.retry = loop_.after(50ms, [this, &queue] { start_queued(queue); });
}

void ClusterReader::start(Queue& queue, Waiting waiting) {
  const size_t rows = rows_of(waiting.query);
  ++queue.turns;
  queue.rows += rows;
  const auto end_turn = [&loop = loop_, alive = std::weak_ptr(alive_), &queue, rows](void*) {
    if (alive.expired()) return;
    loop.post([self = *alive.lock(), &queue, rows] {
      --queue.turns;
      queue.rows -= rows;
      self->start_queued(queue);
    });
  };
  const auto lingers = std::make_shared<bool>(false);
  const auto give_way = std::make_shared<Timer>();
  if (!waiting.query.after)
    *give_way = loop_.after(longest_turn, [this, &queue, rows, lingers] {
      if (queue.lingering == most_lingering) return;
      *lingers = true;
      ++queue.lingering;
      --queue.turns;
      queue.rows -= rows;
      start_queued(queue);
    });
  const Errand errand = errand_of(waiting.readers);
  query(std::move(waiting.query), errand,
        [this, &queue, rows, lingers, give_way, end_turn, place = queue.running.insert(std::move(waiting.key)),
         readers = std::move(waiting.readers), respond = std::move(waiting.respond)](results::Answer answer) {
          queue.running.erase(place);
          if (*lingers) {
            --queue.lingering;
            ++queue.turns;
            queue.rows += rows;
          }
          *give_way = nullptr;
          respond(std::move(answer),
                  [readers, turn = std::shared_ptr<void>(nullptr, end_turn)](const Response& response) {
                    for (const Reply& reader : readers) reader(response);
                  });
          start_queued(queue);
        });
}

void ClusterReader::query_all_pages(const results::Query& query, const std::optional<Reply>& reader,
                                    const Errand& errand, Answered done, results::Answer so_far) {
  if (!errand.is_wanted()) {
    so_far.unavailable.push_back(cluster::dropped_reading());
    return done(std::move(so_far));
  }
  Answered on_page = [this, query = query, reader, errand, done = std::move(done),
                      all = std::move(so_far)](results::Answer page) mutable {
    query.cursor = std::move(page.next);
    append_page(all, std::move(page));
    if (query.cursor.empty()) return done(std::move(all));
    query_all_pages(query, reader, errand, std::move(done), std::move(all));
  };
  reader ? queue_query(query, reader->advancing(errand.advance),
                       [on_page = std::move(on_page)](results::Answer page, const auto&) { on_page(std::move(page)); })
         : this->query(query, errand, std::move(on_page));
}

void ClusterReader::self(std::function<void(cluster::CollectorView)> done) {
  service_loop_.post([this, done = back_here(std::move(done))] { done(service_.self()); });
}

}  // namespace sojourn::api
