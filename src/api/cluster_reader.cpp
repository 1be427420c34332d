#include "api/cluster_reader.h"

#include <algorithm>

namespace sojourn::api {
namespace {

/// A queue's turns may hold this many rows, which take over 1 KiB each until they are sent.
constexpr size_t most_rows_of_a_kind = 60'000;
/// A query with no limit has a row for each path.
constexpr uint32_t rows_of_a_sum = 25'000;
/// An answer this short fits in its socket, so even every connection can have one.
constexpr uint32_t short_page_rows = 200;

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

std::string too_slow_note(const results::Query& query) {
  const results::Position next = results::resume_position(query).value_or(results::Position{});
  return fmt::format("{}: there was too much to read in time; ask for a shorter period",
                     next.src_site.empty() ? "every path"
                                           : fmt::format("the path from {} to {}, and those after it in order of name",
                                                         next.src_site, next.dst_site));
}

}  // namespace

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
      overview_(loop, 250ms, 250ms, std::bind_front(&ClusterReader::fresh_overview, this)) {}

void ClusterReader::fresh_overview(std::function<void(std::shared_ptr<const Overview>)> done) {
  service_loop_.post([this, done = back_here(std::move(done))] {
    service_.status([this, done](cluster::Status status) {
      done(std::make_shared<const Overview>(Overview{std::move(status), service_.self(), service_.network()}));
    });
  });
}

void ClusterReader::query(results::Query query, Answered done) {
  service_loop_.post([this, query = std::move(query), done = back_here(std::move(done))]() mutable {
    if (query.step != 1) query.rates = rates_for(query, service_.history());
    service_.query(std::move(query), std::move(done));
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
  query(std::move(waiting.query), [this, &queue, end_turn, place = queue.running.insert(std::move(waiting.key)),
                                   readers = std::move(waiting.readers),
                                   respond = std::move(waiting.respond)](results::Answer answer) {
    queue.running.erase(place);
    respond(std::move(answer), [readers, turn = std::shared_ptr<void>(nullptr, end_turn)](const Response& response) {
      for (const Reply& reader : readers) reader(response);
    });
    start_queued(queue);
  });
}

void ClusterReader::query_all_pages(const results::Query& query, const std::optional<Reply>& reader, Nanos deadline,
                                    Answered done, results::Answer so_far) {
  if (is_past(deadline)) {
    so_far.unavailable.push_back({too_slow_note(query), results::Omission::Kind::unfinished});
    return done(std::move(so_far));
  }
  Answered on_page = [this, query = query, reader, deadline, done = std::move(done),
                      all = std::move(so_far)](results::Answer page) mutable {
    query.cursor = std::move(page.next);
    append_page(all, std::move(page));
    if (query.cursor.empty()) return done(std::move(all));
    query_all_pages(query, reader, deadline, std::move(done), std::move(all));
  };
  reader ? queue_query(query, *reader,
                       [on_page = std::move(on_page)](results::Answer page, const auto&) { on_page(std::move(page)); })
         : this->query(query, std::move(on_page));
}

void ClusterReader::self(std::function<void(cluster::CollectorView)> done) {
  service_loop_.post([this, done = back_here(std::move(done))] { done(service_.self()); });
}

}  // namespace sojourn::api
