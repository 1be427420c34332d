#include "api/final_stream.h"

#include <algorithm>

#include "api/parameters.h"
#include "results/row_text.h"

namespace sojourn::api {
namespace {

constexpr Nanos kept_for = 10s;
constexpr size_t most_json_bytes = size_t{24} << 20;
constexpr uint32_t piece_rows = 20'000;
/// Gathers the commits of a busy moment into one query.
constexpr Nanos least_gap = 10ms;
/// A wake-up can be lost with the collector that would have sent it.
constexpr Nanos poll_interval = 250ms;

std::optional<uint32_t> id_of(const std::optional<std::string>& name) {
  return name ? std::optional(config::id_of(*name)) : std::nullopt;
}

}  // namespace

results::Omissions FinalStream::Reader::notes() const {
  results::Omissions all = passed;
  add_omissions(all, unavailable);
  std::ranges::sort(all, {}, &results::Omission::text);
  return all;
}

void FinalStream::read(results::Query query, Nanos wait, std::optional<Unseen> unseen, const results::Omissions& gaps,
                       Reply reply) {
  Place place = place_at(*std::exchange(query.after, std::nullopt));
  const auto reader = std::make_shared<Reader>(
      Reader{std::move(query), std::move(place), std::move(reply), unseen.has_value(), unseen.value_or(Unseen())});
  add_omissions(reader->passed, gaps);
  reader->deadline = loop_.after(wait, [this, weak = std::weak_ptr(reader)] {
    const ReaderPtr late = weak.lock();
    late->overdue = true;
    if (parked_.remove(late) > 0) park(late);
  });
  const auto extend = [&](Nanos& until) { until = std::max(until, loop_.steady_now() + wait + kept_for); };
  extend(wanted_until_);
  if (reader->query.kind == results::RowKind::path) extend(sites_wanted_until_[id_of(reader->query.src_site)]);
  if (!following_ && !poll_) follow();
  advance(reader);
}

FinalStream::Place FinalStream::place_at(results::Heights heights) const {
  if (place_ && *place_ == heights) return place_;
  const auto found =
      std::find_if(pieces_.rbegin(), pieces_.rend(), [&](const Piece& piece) { return *piece.before == heights; });
  return found != pieces_.rend() ? found->before : std::make_shared<const results::Heights>(std::move(heights));
}

void FinalStream::wake() {
  woken_ = true;
  if (!following_ && poll_) follow();
}

void FinalStream::advance(const ReaderPtr& reader) {
  if (reader->reply.abandoned()) return;
  if (!reader->backlog.empty() && !reader->place->empty()) {
    const auto oldest = results::resume_position({.cursor = reader->backlog});
    if (oldest) reader->query.start = std::min(reader->start, oldest->time);
  }
  if (reader->place == place_) {
    reader->unavailable = unavailable_;
    return park(reader);
  }
  const bool wants_whole_paths = reader->query.kind == results::RowKind::path && !reader->query.by_dscp;
  if (!wants_whole_paths || !cluster_.has_room() || !serve_from_memory(reader)) ask_cluster(reader);
}

bool FinalStream::serve_from_memory(const ReaderPtr& reader) {
  const results::Query& query = reader->query;
  const auto found =
      std::find_if(pieces_.rbegin(), pieces_.rend(), [&](const Piece& piece) { return piece.before == reader->place; });
  const auto src_site = id_of(query.src_site);
  const auto has_site = [&](const Piece& piece) {
    return !piece.src_sites || (src_site && std::ranges::binary_search(*piece.src_sites, *src_site));
  };
  if (found == pieces_.rend() || !std::all_of(pieces_.rbegin(), std::next(found), has_site)) return false;

  const auto dst_site = id_of(query.dst_site);
  const auto from = id_of(query.from);
  PageWriter page;
  auto piece = std::prev(found.base());
  for (; piece != pieces_.end() && page.rows() < query.limit; ++piece) {
    add_omissions(reader->passed, piece->unavailable);
    const auto is_asked_for = [&](const Piece::Item& item) {
      return item.time >= query.start && item.time < query.end;
    };
    if (reader->may_miss && !piece->unseen.empty() && std::ranges::any_of(piece->items, is_asked_for))
      reader->unseen.merge(part_for(query, piece->unseen));
    size_t json_begin = 0;
    for (const Piece::Item& item : piece->items) {
      if (is_asked_for(item) && src_site.value_or(item.src_site) == item.src_site &&
          dst_site.value_or(item.dst_site) == item.dst_site && from.value_or(item.from) == item.from &&
          query.segment.value_or(item.segment) == item.segment) {
        page.add_json(std::string_view(piece->json).substr(json_begin, item.json_end - json_begin));
      }
      json_begin = item.json_end;
    }
  }
  reader->place = piece == pieces_.end() ? place_ : piece->before;
  reader->unavailable = unavailable_;
  if (page.rows() == 0) {
    park(reader);
  } else {
    reader->reply(make_response(json_type, std::move(page).finish(reader->cursor(), reader->notes(), reader->unseen)));
  }
  return true;
}

void FinalStream::ask_cluster(const ReaderPtr& reader) {
  results::Query query = reader->query;
  query.after = *reader->place;
  if (place_) query.through = *place_;
  auto respond = [this, reader, advances = advances_](results::Answer answer, std::function<void(Response)> send) {
    const bool moved = *std::exchange(reader->place, place_at(answer.heights)) != answer.heights;
    reader->unavailable = answer.unavailable;
    if (moved) add_omissions(reader->passed, answer.unavailable);
    if (answer.rows.empty())
      return !reader->overdue && (moved || advances != advances_) ? advance(reader) : park(reader);
    answer.unseen = reader->unseen;
    answer.unavailable = reader->notes();
    loop_.compute(
        Pool::read, [answer = std::move(answer), next = reader->cursor()] { return write_page(answer, next); },
        [send = std::move(send)](std::string body) { send(make_response(json_type, std::move(body))); });
  };
  cluster_.queue_query(std::move(query), reader->reply, [this, reader, respond](results::Answer page, auto send) {
    const SlotRange past = past_of(*reader, page);
    if (past.empty()) return respond(std::move(page), std::move(send));
    const results::Query then{.start = past.begin,
                              .end = past.end,
                              .src_site = reader->query.src_site,
                              .dst_site = reader->query.dst_site,
                              .state = results::State::final};
    find_unseen(cluster_, then, [reader, respond, page = std::move(page), send](results::Answer found) mutable {
      found.unseen.merge(reader->unseen);
      reader->unseen = std::move(found.unseen);
      respond(std::move(page), std::move(send));
    });
  });
}

SlotRange FinalStream::past_of(const Reader& reader, const results::Answer& page) const {
  constexpr Second oldest_live_row = 15;
  if (!reader.may_miss) return {};
  const Second live_from = loop_.wall_now() / 1s - oldest_live_row;
  RangeSet seconds;
  for (const results::Row& row : page.rows) seconds.add(row.time);
  if (!reader.place->empty()) return seconds.hull();
  // Time in which all went through a tunnel has no row to go by.
  return {reader.query.start, seconds.empty() ? std::min(reader.query.end, live_from) : seconds.hull().end};
}

void FinalStream::park(const ReaderPtr& reader) {
  if (!reader->overdue) return parked_.push_back(reader);
  reader->reply(make_response(json_type, PageWriter().finish(reader->cursor(), reader->notes(), reader->unseen)));
}

std::optional<std::vector<config::SiteId>> FinalStream::wanted_sites() {
  std::erase_if(sites_wanted_until_, [&](const auto& site) { return site.second < loop_.steady_now(); });
  std::vector<config::SiteId> sites;
  for (const auto& [site, until] : sites_wanted_until_) {
    if (!site) return std::nullopt;
    sites.push_back(*site);
  }
  return sites;
}

void FinalStream::forget() {
  place_.reset();
  pieces_.clear();
  json_bytes_ = 0;
  following_ = false;
}

void FinalStream::follow() {
  poll_.reset();
  if (loop_.steady_now() > wanted_until_) return forget();
  following_ = true;
  woken_ = false;
  results::Query query;
  // No block has rows so late, so without a place the answer is just each shard's tip.
  query.start = place_ ? -last_second : last_second;
  query.end = last_second;
  query.limit = piece_rows;
  query.after = place_ ? *place_ : results::Heights();
  query.src_sites = wanted_sites();
  cluster_.query(query, [this, sites = query.src_sites](results::Answer answer) {
    auto render = [answer = std::move(answer), sites]() mutable {
      Piece piece{.src_sites = std::move(sites), .unseen = unseen_in_egress(answer.rows)};
      piece.items.reserve(answer.rows.size());
      piece.json.reserve(answer.rows.size() * usual_row_bytes);
      for (const results::Row& row : std::exchange(answer.rows, {})) {
        results::append_json(piece.json, row);
        piece.items.push_back({row.time, config::id_of(row.src_site), config::id_of(row.dst_site),
                               config::id_of(row.from), row.segment, piece.json.size()});
      }
      return std::pair(std::move(piece), std::move(answer));
    };
    loop_.compute(Pool::compute, std::move(render),
                  [this](auto rendered) { on_followed(std::move(rendered.first), std::move(rendered.second)); });
  });
}

void FinalStream::on_followed(Piece piece, results::Answer answer) {
  // The cluster has disowned blocks that were followed here. This place would bound every reader for good.
  if (has_any(answer.unavailable, {results::Omission::Kind::foreign_cursor})) {
    forget();
    return follow();
  }
  const Nanos now = loop_.steady_now();
  const bool moved = !place_ || *place_ != answer.heights;
  woken_ = woken_ || piece.items.size() >= piece_rows;
  unavailable_ = std::move(answer.unavailable);
  if (place_ && moved) {
    piece.before = place_;
    piece.made = now;
    piece.unavailable = unavailable_;
    json_bytes_ += piece.json.capacity();
    pieces_.push_back(std::move(piece));
  }
  if (moved && (place_ || unavailable_.empty()))
    place_ = std::make_shared<const results::Heights>(std::move(answer.heights));
  while (pieces_.size() > 1 && (json_bytes_ > most_json_bytes || now - pieces_.front().made > kept_for)) {
    json_bytes_ -= pieces_.front().json.capacity();
    pieces_.pop_front();
  }
  if (moved) ++advances_;
  // Even if nothing moved: a reader whose own query could not reach a shard must try again.
  for (const ReaderPtr& reader : std::exchange(parked_, {})) {
    // One that was ahead, on another collector, may have been caught up with.
    if (reader->place.use_count() == 1) reader->place = place_at(*reader->place);
    advance(reader);
  }

  poll_ = loop_.after(least_gap, [this] {
    following_ = false;
    if (woken_) return follow();
    poll_ = loop_.after(poll_interval, [this] { follow(); });
  });
}

}  // namespace sojourn::api
