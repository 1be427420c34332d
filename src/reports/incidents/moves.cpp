#include "reports/incidents/moves.h"

#include <algorithm>
#include <map>
#include <set>

#include "reports/incidents/likeness.h"
#include "reports/incidents/spates.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

/// Routers at a circuit's two ends do not switch in the same second.
constexpr Second move_slack = 5;

bool is_near(Second one, Second other) { return std::abs(one - other) <= move_slack; }

struct Move {
  const results::Row* left = nullptr;   ///< Null if that circuit kept other traffic of the path.
  const results::Row* taken = nullptr;  ///< Null if that circuit had other traffic of the path already.
  SlotRange time;
  bool is_back = true;
};

/// If `leaving` ends a spell in which its circuit stood in for one that was never left silent, this is that spell. Then
/// only a part of the path's traffic had come, and it is now going back.
const Item* partial_relief_before(const Item& leaving, const Items& items) {
  const auto relief = std::ranges::find_if(items, [&](const Item* other) {
    return other->row == leaving.row && other->episode->trouble == Trouble::relief && !other->episode->suspected &&
           other->episode->start < leaving.episode->start && is_near(other->episode->end, leaving.episode->start);
  });
  if (relief == items.end()) return nullptr;
  const auto came_from = [&](const Item* other) {
    return other->episode->trouble == Trouble::moved && other->row->from != leaving.row->from &&
           is_near(other->episode->start, (*relief)->episode->start);
  };
  return std::ranges::any_of(items, came_from) ? nullptr : *relief;
}

/// Whether it is a relief by a circuit that had been idle, and is too long for a stray packet.
bool outlasts_chance(const results::Episode& episode) {
  return episode.trouble == Trouble::relief && !episode.suspected &&
         episode.end > std::max(episode.quiet_until, episode.start + results::longest_steady_silence);
}

/// Whether `relief` took some flows of a circuit that kept others, and has not given them back. Such flows were on the
/// other circuit for a while before, where one that is sprayed from its start has both in use at once.
bool is_a_lasting_partial_relief(const Item& relief, const Items& items, std::span<const results::Row* const> rows) {
  const results::Episode& own = *relief.episode;
  if (!outlasts_chance(own)) return false;
  // A whole move to it, its own return from one, or the end of its spell.
  const auto is_a_move_of_its_own = [&](const Item* other) {
    const results::Episode& move = *other->episode;
    return move.trouble == Trouble::moved && (is_near(move.start, own.start) || is_near(move.end, own.start) ||
                                              (other->row->from == relief.row->from && is_near(move.start, own.end)));
  };
  const auto is_its_leg = [&](const Item* other) {
    return relief.row->segment == results::Segment::wan && other->row->segment == results::Segment::leg &&
           other->row->from == relief.row->from && is_near(other->episode->start, own.start);
  };
  const auto was_in_use_before = [&](const results::Row* other) {
    return other->segment == relief.row->segment && other->from != relief.row->from &&
           other->active_seconds > relief.row->active_seconds + results::longest_steady_silence;
  };
  return std::ranges::none_of(items, is_a_move_of_its_own) && std::ranges::none_of(items, is_its_leg) &&
         std::ranges::any_of(rows, was_in_use_before);
}

/// `items` are one direction's, in order of their start.
void add_moves(const Items& items, Second heard_until, std::vector<Move>& moves) {
  const size_t first = moves.size();
  for (const Item* item : items) {
    const results::Episode& own = *item->episode;
    const auto is_told_by_its_leg = [&](const Item* other) {
      return item->row->segment == results::Segment::wan && other->row->segment == results::Segment::leg &&
             other->row->from == item->row->from && is_near(other->episode->start, own.start);
    };
    const auto is_the_way_back = [&](const Move& earlier) {
      return earlier.left != nullptr && earlier.left->from != item->row->from && is_near(earlier.time.end, own.start);
    };
    if (own.trouble != Trouble::moved || std::ranges::any_of(items, is_told_by_its_leg) ||
        std::ranges::any_of(std::span(moves).subspan(first), is_the_way_back))
      continue;
    const auto find_relief = [&](bool stops_at_once) {
      return std::ranges::find_if(items, [&](const Item* other) {
        return other->episode->trouble == Trouble::relief && other->episode->suspected == stops_at_once &&
               other->row->segment == item->row->segment && other->row->from != item->row->from &&
               is_near(other->episode->start, own.start);
      });
    };
    const auto relief = find_relief(false);
    const bool is_relieved = relief != items.end();
    // Senders fall silent in an outage, so there only a circuit that wakes shows a move.
    if (own.suspected && !is_relieved) continue;
    // A flow that is spread over two circuits leaves one of them first, when it simply ends or pauses.
    if (!is_relieved && find_relief(true) != items.end()) continue;
    if (const Item* spell = partial_relief_before(*item, items)) {
      // Chance can give a circuit a flow's packets for as long as it can give it none.
      if (own.start - spell->episode->start > own.quiet_until - own.start)
        moves.push_back({nullptr, item->row, {spell->episode->start, own.start}});
      if (!is_relieved) continue;
    }
    // A thin one's end looks like any of its silences.
    if (own.end == results::not_back_yet && !is_relieved &&
        own.quiet_until - own.start > results::longest_steady_silence)
      continue;
    const Second end = own.end != results::not_back_yet ? own.end : is_relieved ? (*relief)->episode->end : heard_until;
    if (end > own.quiet_until)
      moves.push_back({item->row, is_relieved ? (*relief)->row : nullptr, {own.start, end}, end == own.end});
  }
}

/// The site that all the paths share, if they join more than two.
std::string shared_site(std::span<const PathHit> paths) {
  const auto is_on_all = [&](const std::string& site) {
    return std::ranges::all_of(paths,
                               [&](const PathHit& path) { return path.src_site == site || path.dst_site == site; });
  };
  const bool shares_source = is_on_all(paths.front().src_site);
  if (shares_source == is_on_all(paths.front().dst_site)) return "";
  return shares_source ? paths.front().src_site : paths.front().dst_site;
}

/// Stands for the row of the circuit that kept some of the traffic. It is known if the site has only one other.
results::Row row_left_for(const results::Row& taken, const config::Network& network) {
  results::Row row{
      .src_site = taken.src_site, .dst_site = taken.dst_site, .segment = taken.segment, .from = taken.from};
  const config::Probe* standby = network.probe(config::id_of(taken.from));
  if (standby == nullptr) return row;
  std::vector<const config::Probe*> others;
  for (const config::ProbeId id : network.site(standby->site)->probes) {
    const config::Probe* other = network.probe(id);
    if (other != standby && other->position == standby->position) others.push_back(other);
  }
  if (others.size() == 1) std::tie(row.from, row.carrier) = std::tie(others.front()->name, others.front()->carrier);
  return row;
}

void add_to_an_incident(const Move& move, const config::History& history, std::vector<Incident>& incidents) {
  const bool is_partial = move.left == nullptr;
  const results::Row row = is_partial ? row_left_for(*move.taken, network_at(move.time.begin, history)) : *move.left;
  auto incident = std::find_if(incidents.rbegin(), incidents.rend(), [&](const Incident& one) {
    // A hub's own traffic has no legs, and moves along with what passes through.
    const bool is_alike =
        one.segment == row.segment || (!row.carrier.empty() && one.segment && results::is_in_the_wan(*one.segment) &&
                                       results::is_in_the_wan(row.segment));
    return !is_near(one.start, move.time.begin) || (one.carrier == row.carrier && is_alike);
  });
  if (incident == incidents.rend() || !is_near(incident->start, move.time.begin)) {
    incidents.push_back(
        {.kind = Trouble::moved, .start = move.time.begin, .segment = row.segment, .carrier = row.carrier});
    incident = incidents.rbegin();
  }
  incident->is_partial.value |= is_partial;
  if (!move.is_back) incident->rests_until.value = results::not_back_yet;
  incident->end = std::max(incident->end, move.time.end);
  incident->paths.push_back({row.src_site, row.dst_site, row.from, move.time});
  if (move.taken != nullptr && incident->moved_to.empty()) {
    const bool is_told_by_name = !move.taken->carrier.empty() && move.taken->carrier != row.carrier;
    incident->moved_to = is_told_by_name ? move.taken->carrier : move.taken->from;
  }
}

}  // namespace

std::vector<Incident> group_moves(std::span<const results::Row> rows, const config::History& history,
                                  const std::function<Second(const std::string& site)>& heard_until) {
  std::vector<Item> all;
  for (const results::Row& row : rows) {
    for (const results::Episode& episode : row.episodes) {
      if (episode.trouble == Trouble::moved || episode.trouble == Trouble::relief) all.push_back({&row, &episode});
    }
  }
  std::ranges::stable_sort(all, {}, [](const Item& item) { return item.episode->start; });
  std::map<std::pair<std::string, std::string>, Items> by_direction;
  for (Item& item : all) by_direction[{item.row->src_site, item.row->dst_site}].push_back(&item);
  std::vector<Move> moves;
  std::map<std::pair<std::string, std::string>, std::vector<const results::Row*>> circuits;
  for (const results::Row& row : rows) {
    if (by_direction.contains({row.src_site, row.dst_site})) circuits[{row.src_site, row.dst_site}].push_back(&row);
  }
  for (const auto& [sites, items] : by_direction) {
    add_moves(items, heard_until(sites.first), moves);
    for (const Item* item : items) {
      if (is_a_lasting_partial_relief(*item, items, circuits[sites]))
        moves.push_back({nullptr, item->row, {item->episode->start, item->episode->end}, false});
    }
  }
  std::ranges::stable_sort(moves, {}, [](const Move& move) { return move.time.begin; });
  std::vector<Incident> incidents;
  for (const Move& move : moves) add_to_an_incident(move, history, incidents);
  for (Incident& incident : incidents) incident.site = shared_site(incident.paths);
  return incidents;
}

void add_relieved_circuits(Source& cluster, const results::Query& period, results::Answer answer, const Errand& errand,
                           Source::Answered done) {
  std::set<results::SitePair> directions;
  for (const results::Row& row : answer.rows) {
    if (std::ranges::any_of(row.episodes, outlasts_chance))
      directions.emplace(config::id_of(row.src_site), config::id_of(row.dst_site));
  }
  if (directions.empty()) return done(std::move(answer));
  const results::Query query{.start = period.start,
                             .end = period.end,
                             .step = 0,
                             .segment = results::Segment::wan,
                             .limit = results::no_limit,
                             .directions = std::vector(directions.begin(), directions.end()),
                             .with_legs = true};
  cluster.query_all_pages(
      query, errand, [all = std::move(answer), done = std::move(done)](results::Answer sums) mutable {
        if (has_any(sums.unavailable, {results::Omission::Kind::unreachable, results::Omission::Kind::unreadable}))
          add_omissions(all.unavailable, std::move(sums.unavailable));
        std::ranges::move(sums.rows, std::back_inserter(all.rows));
        done(std::move(all));
      });
}

}  // namespace sojourn::reports
