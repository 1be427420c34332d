#include "api/ranking.h"

#include <algorithm>

namespace sojourn::api {
namespace {

/// Beyond this a holdup is ranked by minutes, which are far fewer.
constexpr Second most_ranked_seconds = 3600;

bool lacks_open_sums(const results::Query& query, const results::Answer& answer) {
  return !has_any(answer.unavailable, {results::Omission::Kind::unfinished}) && query.step == 0 &&
         query.order != results::Order::time && !query.state &&
         has_any(answer.unavailable, {results::Omission::Kind::provisional});
}

/// The first `whole` rows are sums of the whole period, and stay.
void keep_worst_parts(const results::Query& query, std::vector<results::Row>& rows, size_t whole) {
  const auto is_worse = [&](const results::Row& a, const results::Row& b) { return comes_first(query.order, a, b); };
  std::ranges::sort(std::span(rows).subspan(whole), is_worse);
  std::set<results::Position> listed;
  std::erase_if(rows, [&](const results::Row& row) {
    results::Position entrance = position_of(row);
    entrance.time = 0;
    return !listed.insert(std::move(entrance)).second;
  });
  std::ranges::sort(rows, is_worse);
  rows.resize(std::min<size_t>(rows.size(), query.limit));
}

/// Both directions of the lanes that wait, if the status names them all. Other lanes have whole sums.
std::optional<std::vector<results::SitePair>> held_up(const cluster::Status& status) {
  if (status.holdups.empty() || status.unlisted_holdups > 0) return std::nullopt;
  std::set<results::SitePair> directions;
  for (const cluster::Holdup& holdup : status.holdups) {
    directions.emplace(config::id_of(holdup.site), config::id_of(holdup.other_site));
    directions.emplace(config::id_of(holdup.other_site), config::id_of(holdup.site));
  }
  return std::vector(directions.begin(), directions.end());
}

void ask_for_parts(ClusterReader& cluster, std::vector<results::Query> parts, results::Answer all,
                   ClusterReader::Answered done) {
  std::erase_if(parts, [](const results::Query& part) { return part.start >= part.end; });
  if (parts.empty()) return done(std::move(all));
  results::Query next = std::move(parts.back());
  parts.pop_back();
  cluster.query(std::move(next), [&cluster, parts, all = std::move(all), done](results::Answer part) mutable {
    append_page(all, std::move(part));
    ask_for_parts(cluster, std::move(parts), std::move(all), std::move(done));
  });
}

}  // namespace

void add_final_parts(ClusterReader& cluster, const results::Query& query, results::Answer answer,
                     ClusterReader::Answered done) {
  if (!lacks_open_sums(query, answer)) return done(std::move(answer));
  cluster.overview([&cluster, query, answer = std::move(answer), done = std::move(done)](const auto& overview) {
    // Nothing is awaited in `before`, but a sum over seconds in which no probe ran is not called final.
    results::Query before = query;
    before.directions = held_up(overview->status);
    results::Query since = before;
    since.state = results::State::final;
    before.end = since.start =
        std::clamp(overview->status.oldest_unfinished.value_or(query.end), query.start, query.end);
    since.step = since.end - since.start > most_ranked_seconds ? 60 : 1;
    ask_for_parts(cluster, {before, since}, answer, [query, whole = answer.rows.size(), done](results::Answer all) {
      keep_worst_parts(query, all.rows, whole);
      done(std::move(all));
    });
  });
}

}  // namespace sojourn::api
