#include "simulation/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "results/row_text.h"
#include "store/inventory.h"

namespace sojourn::simulation {
namespace {

using results::Row;
using results::State;

std::string json_of(const Row& row) {
  std::string text;
  results::append_json(text, row);
  return text;
}

/// Answers name a lane by its sites, or by its shard. Every collector knows the sites of the first network file.
bool is_named(const results::Answer& answer, const GroupKey& key, const config::Network& first_network) {
  if (answer.unavailable.empty()) return false;
  const auto lane = config::Lane::between(config::id_of(key.src_site), config::id_of(key.dst_site));
  const std::array names{fmt::format("{} <-> {}", key.src_site, key.dst_site),
                         fmt::format("{} <-> {}", key.dst_site, key.src_site),
                         fmt::format("shard {} ", store::shard_of(lane))};
  return std::ranges::any_of(answer.unavailable, [&](const results::Omission& entry) {
    // A program goes by these, and a person by the text, so both must name it.
    if (entry.lanes &&
        std::ranges::count(*entry.lanes, results::Omission::Lane(std::minmax(key.src_site, key.dst_site))) == 0)
      return false;
    if (entry.seconds && !entry.seconds->contains(key.time)) return false;
    const auto says = [&](std::string_view words) { return entry.text.find(words) != std::string::npos; };
    const auto is_unheard = [&](const std::string& site) {
      return first_network.site(config::id_of(site)) == nullptr && !says(site + " <->") && !says("<-> " + site);
    };
    return (says(results::unheard_sites) && (is_unheard(key.src_site) || is_unheard(key.dst_site))) ||
           std::ranges::any_of(names, says);
  });
}

/// An entry lists only so many lanes, and gives the number and the shards of the rest.
struct Unlisted {
  size_t count = 0;
  std::set<unsigned> shards;
};

/// The lane that a query asks for is always listed.
Unlisted unlisted_in(const results::Answer& answer, const results::Query& query) {
  constexpr std::string_view words = " more site pairs (in shards";
  Unlisted unlisted;
  for (const std::string& entry : answer.unavailable) {
    const size_t end = entry.find(words);
    if (end == std::string::npos || (query.src_site && query.dst_site)) continue;
    unlisted.count += std::stoul(entry.substr(entry.rfind(' ', end - 1)));
    std::istringstream list(entry.substr(end + words.size()));
    char separator = ',';
    for (unsigned shard = 0; separator == ',' && list >> shard >> separator;) unlisted.shards.insert(shard);
  }
  return unlisted;
}

uint64_t packets_in(std::span<const Row> rows) {
  uint64_t packets = 0;
  for (const Row& row : rows) packets += row.delivered + row.lost + row.unknown;
  return packets;
}

bool asks_for(const results::Query& query, const GroupKey& key) {
  return query.start <= key.time && key.time < query.end && query.src_site.value_or(key.src_site) == key.src_site &&
         query.dst_site.value_or(key.dst_site) == key.dst_site && query.segment.value_or(key.segment) == key.segment;
}

}  // namespace

bool names_expiry(const std::string& lack) { return lack.starts_with("seconds past their retention have expired"); }

Groups group(std::vector<Row> rows) {
  Groups groups;
  for (Row& row : rows) groups[{row.time, row.src_site, row.dst_site, row.segment}].push_back(std::move(row));
  for (auto& [key, members] : groups)
    std::ranges::sort(members, {}, [](const Row& row) { return std::tie(row.flow, row.from); });
  return groups;
}

std::string describe(const GroupKey& key) {
  return fmt::format("second {} of {} to {}, {}", key.time - fakes::World::start / 1s, key.src_site, key.dst_site,
                     results::name_of(key.segment));
}

std::string difference(std::span<const Row> a, std::span<const Row> b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a, b);
  return fmt::format("\n      {}\n      {}", in_a == a.end() ? "no row" : json_of(*in_a),
                     in_b == b.end() ? "no row" : json_of(*in_b));
}

void History::observe(const std::string& collector, const results::Query& query, Nanos asked_at,
                      const results::Answer& answer) {
  if (stage_.plan.has_disaster() && asked_at >= stage_.plan.disaster_at) forget_early_losses();
  auto& known = known_.at(static_cast<size_t>(query.kind));
  const auto where = [&](const GroupKey& key) {
    return fmt::format("{}, asked at {} for {}", collector, run_time(asked_at), describe(key));
  };
  const Unlisted unlisted = unlisted_in(answer, query);
  std::set<config::Lane> excused;
  const auto owns_up_to = [&](const GroupKey& key) {
    if (is_named(answer, key, *stage_.network)) return true;
    const auto lane = config::Lane::between(config::id_of(key.src_site), config::id_of(key.dst_site));
    if (!unlisted.shards.contains(store::shard_of(lane))) return false;
    excused.insert(lane);
    return excused.size() <= unlisted.count;
  };
  Groups groups = group(answer.rows);
  stage_.outcome.counts["rows read"] += answer.rows.size();
  ++stage_.outcome.counts[answer.unavailable.empty() ? "whole answers" : "answers that name a lack"];
  for (auto entry = known.lower_bound({query.start}); !query.after && entry != known.end(); ++entry) {
    const GroupKey& key = entry->first;
    if (stage_.plan.may_have_expired(key.time, stage_.world.now()) &&
        std::ranges::any_of(answer.unavailable, names_expiry))
      continue;
    if (asks_for(query, key) && !groups.contains(key)) {
      if (const auto promise = broken_by_absence(entry->second, query, asked_at); promise && !owns_up_to(key))
        stage_.report(*promise, where(key) + ": the rows are gone");
    }
  }
  for (auto& [key, rows] : groups) {
    for (const Row& row : rows) stage_.trace(row.delivered << 32 | row.lost << 16 | row.pending);
    Known& group = known[key];
    const bool was_final = group.final_at.has_value();
    check_group(
        key, group, std::move(rows), asked_at, [&, &key = key] { return owns_up_to(key); },
        [&, &key = key](Promise promise, const std::string& what) {
          stage_.report(promise, where(key) + ": " + what);
        });
    if (!was_final && group.final_at) final_at_.try_emplace(key, *group.final_at);
  }
}

/// The input behind a provisional loss may have gone with the disks.
void History::forget_early_losses() {
  if (std::exchange(has_forgotten_, true)) return;
  for (auto& groups : known_) {
    for (auto& [key, known] : groups) known.losses.clear();
  }
}

std::optional<Promise> History::broken_by_absence(const Known& known, const results::Query& query, Nanos asked_at) {
  if (known.final_at && *known.final_at < asked_at && query.state != State::provisional) return Promise::final_stays;
  const bool showed_loss =
      std::ranges::any_of(known.losses, [&](const auto& loss) { return loss.second.at < asked_at; });
  return showed_loss && !query.state ? std::optional(Promise::no_false_loss) : std::nullopt;
}

void History::check_group(const GroupKey& key, Known& known, std::vector<Row> rows, Nanos binding_before,
                          const std::function<bool()>& is_named, const Complain& complain) {
  const auto twin = std::ranges::adjacent_find(rows, {}, [](const Row& row) { return std::tie(row.flow, row.from); });
  if (twin != rows.end()) return complain(Promise::counts_once, "twice in one answer: " + json_of(*twin));
  const auto finals = static_cast<size_t>(std::ranges::count(rows, State::final, &Row::state));
  if (finals != 0 && finals != rows.size()) return complain(Promise::final_stays, "only some rows are final");
  if (const auto at = final_at_.find(key);
      finals == 0 && at != final_at_.end() && at->second < binding_before && !is_named())
    complain(Promise::final_stays, fmt::format("final at {}, and now {}", run_time(at->second), json_of(rows.front())));
  if (finals != 0 && known.final_at && rows != known.final_rows)
    complain(Promise::final_stays, "a final row changed:" + difference(known.final_rows, rows));

  const Nanos now = stage_.world.now();
  for (const results::Row& was : known.final_rows) {
    if (finals != 0) break;
    const auto row = std::ranges::find(rows, results::position_of(was), results::position_of);
    if (known.final_at < binding_before && row != rows.end() && row->lost < was.lost)
      complain(Promise::no_false_loss, fmt::format("{} were finally lost, and now {}", was.lost, json_of(*row)));
  }
  for (const auto& [position, loss] : known.losses) {
    const auto row = std::ranges::find(rows, position, results::position_of);
    if ((finals != 0 || loss.at < binding_before) &&
        (row == rows.end() ? finals != 0 || !is_named() : row->lost < loss.lost)) {
      complain(Promise::no_false_loss, fmt::format("{} were lost at {}, and now {}", loss.lost, run_time(loss.at),
                                                   row == rows.end() ? "there is no row" : json_of(*row)));
    }
  }
  for (const Row& row : rows) {
    if (finals != 0 || row.lost == 0) continue;
    Loss& loss = known.losses[results::position_of(row)];
    if (row.lost > loss.lost) loss = {row.lost, now};
    ++stage_.outcome.counts["provisional rows with loss"];
  }
  if (finals == 0 || known.final_at) return;
  known.final_at = now;
  known.final_rows = std::move(rows);
}

void History::observe_roll_up(const std::string& collector, const results::Answer& answer) {
  for (const Row& row : answer.rows) {
    if (row.state == State::final)
      roll_ups_.emplace_back(fmt::format("{} at {}", collector, run_time(stage_.world.now())), row);
  }
}

std::vector<Row> History::final_rows() const {
  std::vector<Row> rows;
  for (const auto& groups : known_) {
    for (const auto& [key, known] : groups) std::ranges::copy(known.final_rows, std::back_inserter(rows));
  }
  return rows;
}

void History::check_total(const std::string& collector, const results::Answer& minutes) {
  uint64_t due = 0;
  for (const auto& [key, known] : known_.at(static_cast<size_t>(results::RowKind::path)))
    due += packets_in(known.final_rows);
  if (const uint64_t given = packets_in(minutes.rows); given != due) {
    stage_.report(Promise::final_stays, fmt::format("{}'s minutes have {} of {} packets, and lack [{}]", collector,
                                                    given, due, fmt::join(minutes.unavailable, "; ")));
  }
}

void History::check_roll_ups() {
  const auto& paths = known_.at(static_cast<size_t>(results::RowKind::path));
  for (const auto& [where, sum] : roll_ups_) {
    if (sum.time < stage_.plan.whole_from) continue;
    Row rest = sum;
    for (Second second = sum.time; second < sum.time + sum.seconds; ++second) {
      const auto known = paths.find({second, sum.src_site, sum.dst_site, sum.segment});
      if (known == paths.end()) continue;
      for (const Row& row : known->second.final_rows) {
        if (row.from != sum.from) continue;
        rest.delivered -= row.delivered;
        rest.lost -= row.lost;
        rest.unknown -= row.unknown;
      }
    }
    if (rest.delivered != 0 || rest.lost != 0 || rest.unknown != 0)
      stage_.report(Promise::final_stays,
                    fmt::format("{} gave what is not the sum of its seconds: {}", where, json_of(sum)));
  }
  stage_.outcome.counts["final roll-ups checked"] += roll_ups_.size();
}

}  // namespace sojourn::simulation
