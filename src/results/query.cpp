#include "results/query.h"

#include <algorithm>
#include <limits>

#include "base/codec.h"
#include "results/spares_steps.h"

namespace sojourn::results {
namespace {

constexpr Format cursor_format{"the cursor", 3};

auto key_of(const Row& row) {
  return std::tie(row.time, row.src_site, row.dst_site, row.flow, row.segment, row.from, row.dscp);
}

double badness(Order order, const Row& row) {
  constexpr double none = -std::numeric_limits<double>::infinity();
  switch (order) {
    case Order::loss:
      return static_cast<double>(row.estimates().lost);
    case Order::delay:
      return row.delay && row.delay->error_bound ? row.delay->max : none;
    case Order::variation:
      return row.variation ? row.variation->max : none;
    case Order::time:
      break;
  }
  return none;
}

template <typename T>
void move_onto(std::vector<T>& all, std::vector<T>& more) {
  all.insert(all.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
}

void add_gaps(Answer& all, const Answer& part) {
  for (const auto& [path, silence] : part.silences) all.silences[path] |= silence;
  all.expired.seconds |= part.expired.seconds;
  all.expired.minutes |= part.expired.minutes;
}

/// Moves each row once, since rows are large. A part vouches only for what lies before its `next`.
void merge_sorted(const Query& query, std::vector<Answer>& parts, Answer& merged) {
  std::optional<Position> horizon;
  std::vector<Row*> rows;
  for (Answer& part : parts) {
    if (const auto next = unpack<Cursor>(cursor_format, part.next); next && (!horizon || next->position < *horizon)) {
      horizon = next->position;
      merged.next = part.next;
    }
    const auto old_size = std::ssize(rows);
    for (Row& row : part.rows) rows.push_back(&row);
    std::inplace_merge(rows.begin(), rows.begin() + old_size, rows.end(),
                       [&](const Row* a, const Row* b) { return comes_first(query.order, *a, *b); });
    merged.partly_final.merge(part.partly_final);
  }
  if (horizon) {
    rows.erase(std::ranges::partition_point(rows, [&](const Row* row) { return position_of(*row) < *horizon; }),
               rows.end());
  }
  const size_t kept = std::min<size_t>(rows.size(), query.limit);
  merged.rows.reserve(kept);
  for (Row* row : std::span(rows).first(kept)) merged.rows.push_back(std::move(*row));
  if (kept < rows.size() && query.order == Order::time) merged.next = cursor_after(merged, *rows[kept]);
}

void merge_leaders(const Query& query, std::vector<Answer>& parts, std::vector<Leader>& leaders) {
  for (Answer& part : parts) move_onto(leaders, part.leaders);
  std::ranges::sort(leaders, [](const Leader& a, const Leader& b) {
    return std::tie(b.score, a.position) < std::tie(a.score, b.position);
  });
  leaders.resize(std::min<size_t>(leaders.size(), query.limit));
}

}  // namespace

bool Exclusion::covers_path(std::string_view src_site, std::string_view dst_site) const {
  const auto is_an_end = [&](const std::string& name) { return name.empty() || name == src_site || name == dst_site; };
  return is_an_end(site) && is_an_end(far_site);
}

bool Exclusion::covers_entrance(Segment segment, std::string_view from, std::string_view its_carrier) const {
  if (match::is_part_of_wan(segment) && std::ranges::count(probes, spares_steps) > 0) return false;
  const auto names_it = [&](const std::string& name) {
    return name.starts_with(from) && (name == from || name == entrance_name(segment, from));
  };
  return carrier.empty() || carrier == its_carrier || std::ranges::any_of(probes, names_it);
}

bool Exclusion::names_a_segment() const {
  return std::ranges::any_of(probes, [](const std::string& name) { return name.find('/') != std::string::npos; });
}

std::string entrance_name(Segment segment, std::string_view from) {
  return fmt::format("{}/{}", from, name_of(segment));
}

RangeSet excluded_seconds(std::span<const Exclusion> exclusions, const Row& row) {
  RangeSet seconds;
  for (const Exclusion& one : exclusions) {
    if (one.covers_path(row.src_site, row.dst_site) && one.covers_entrance(row.segment, row.from, row.carrier) &&
        !(one.is_in_doubt && row.is_in_doubt))
      seconds |= SlotRange{one.start, one.end};
  }
  return seconds;
}

Silence& Silence::operator|=(const Silence& more) {
  awaited |= more.awaited;
  unwatched |= more.unwatched;
  return *this;
}

Silence& Silence::operator-=(const RangeSet& seconds) {
  awaited -= seconds;
  unwatched -= seconds;
  return *this;
}

Position position_of(const Row& row) {
  return {row.time, row.src_site, row.dst_site, row.flow.value_or(FlowKey{}), row.segment, row.from, row.dscp};
}

Bytes cursor_at(const Position& position) { return pack(cursor_format, Cursor{position}); }

Bytes cursor_after(const Answer& page, const Row& row) {
  const auto group_of = [](const Row& one) { return Position{one.time, one.src_site, one.dst_site}; };
  const Position group = group_of(row);
  if (page.rows.empty() || group_of(page.rows.back()) != group) return cursor_at(group);
  const auto known = page.partly_final.find(group);
  return pack(cursor_format,
              Cursor{position_of(row), known == page.partly_final.end() ? every_segment : known->second});
}

Result<Cursor> page_start(const Query& query) {
  if (query.cursor.empty()) return Cursor{{.time = std::numeric_limits<Second>::min()}};
  return unpack<Cursor>(cursor_format, query.cursor);
}

Result<Position> resume_position(const Query& query) {
  return page_start(query).map([](Cursor cursor) { return std::move(cursor.position); });
}

std::vector<Rate> rates_for(const Query& query, const config::History& history) {
  // Probes take a new file up a moment after it is applied.
  constexpr Second lag = 10;
  constexpr Second for_ever = second_of(latest_slot);
  std::vector<Rate> rates;
  // A cluster's first version holds from the start of time. If that one is no longer kept, any rate may have been.
  if (const Second known = history.front().since; known > 0 && query.start - query.step < known + lag)
    rates.push_back({-for_ever, known + lag, 1});
  for (size_t index = 0; index < history.size() && history[index].network; ++index) {
    const Second start = index == 0 ? -for_ever : history[index].since;
    const Second end = index + 1 == history.size() ? for_ever : history[index + 1].since + lag;
    if (start - query.step >= query.end || end + query.step <= query.start) continue;
    const config::Network& network = *history[index].network;
    rates.push_back({start, end, network.one_in});
    if (query.kind == RowKind::path) continue;
    for (const config::Watch& watch : network.watches)
      rates.push_back({start, end, watch.one_in, watch.flows, watch.dscp});
  }
  return rates;
}

Segments segments_of(const Query& query) {
  if (!query.segment) return every_segment;
  return (query.with_legs ? unfiled(only(*query.segment)) : only(*query.segment)) |
         (query.with_egress || query.notes_unseen ? only(Segment::egress) : 0);
}

bool wants_path(const Query& query, SitePair path) {
  return (!query.src_site || config::id_of(*query.src_site) == path.first) &&
         (!query.dst_site || config::id_of(*query.dst_site) == path.second) &&
         (!query.src_sites || std::ranges::binary_search(*query.src_sites, path.first)) &&
         (!query.directions || std::ranges::binary_search(*query.directions, path));
}

std::function<bool(config::Lane)> lane_filter(const Query& query) {
  const auto id_of = [](const std::optional<std::string>& site) {
    return site ? std::optional(config::id_of(*site)) : std::nullopt;
  };
  return [src = id_of(query.src_site), dst = id_of(query.dst_site)](config::Lane lane) {
    return (!src || src == lane.low || src == lane.high) && (!dst || dst == lane.low || dst == lane.high);
  };
}

bool comes_first(Order order, const Row& a, const Row& b) {
  const double badness_of_a = badness(order, a);
  const double badness_of_b = badness(order, b);
  return badness_of_a != badness_of_b ? badness_of_a > badness_of_b : key_of(a) < key_of(b);
}

void append_page(Answer& all, Answer page) {
  move_onto(all.rows, page.rows);
  add_gaps(all, page);
  all.sums.merge(page.sums);
  all.unseen.merge(page.unseen);
  add_omissions(all.unavailable, std::move(page.unavailable));
}

Answer merge(const Query& query, std::vector<Answer> parts) {
  Answer merged;
  if (query.after) {
    merged.heights = *query.after;
    for (Answer& part : parts) {
      move_onto(merged.rows, part.rows);
      move_onto(merged.evidence, part.evidence);
      for (const auto& [shard, place] : part.heights) {
        if (uint64_t& furthest = merged.heights[shard]; height_at(place) > height_at(furthest)) furthest = place;
      }
    }
  } else if (query.scouts) {
    merge_leaders(query, parts, merged.leaders);
  } else {
    merge_sorted(query, parts, merged);
  }
  for (Answer& part : parts) merged.unseen.merge(part.unseen);
  for (Answer& part : parts) merged.sums.merge(part.sums);
  for (const Answer& part : parts) add_gaps(merged, part);
  for (Answer& part : parts) add_omissions(merged.unavailable, std::move(part.unavailable));
  std::ranges::sort(merged.unavailable, {}, &Omission::text);
  return merged;
}

}  // namespace sojourn::results
