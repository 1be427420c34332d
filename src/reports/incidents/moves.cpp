#include "reports/incidents/moves.h"

#include <algorithm>
#include <map>

#include "reports/incidents/spates.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

/// Routers at a circuit's two ends do not switch in the same second.
constexpr Second move_slack = 5;

bool is_near(Second one, Second other) { return std::abs(one - other) <= move_slack; }

struct Move {
  const results::Row* left = nullptr;
  const results::Row* taken = nullptr;  ///< Null if that circuit had other traffic of the path already.
  SlotRange time;
};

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
      return earlier.left->from != item->row->from && is_near(earlier.time.end, own.start);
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
    // A thin one's end looks like any of its silences.
    if (own.end == results::not_back_yet && !is_relieved &&
        own.quiet_until - own.start > results::longest_steady_silence)
      continue;
    const Second end = own.end != results::not_back_yet ? own.end : is_relieved ? (*relief)->episode->end : heard_until;
    if (end > own.quiet_until) moves.push_back({item->row, is_relieved ? (*relief)->row : nullptr, {own.start, end}});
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

void add_to_an_incident(const Move& move, std::vector<Incident>& incidents) {
  const results::Row& row = *move.left;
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
  incident->end = std::max(incident->end, move.time.end);
  incident->paths.push_back({row.src_site, row.dst_site, row.from, move.time});
  if (move.taken != nullptr && incident->moved_to.empty()) {
    const bool is_told_by_name = !move.taken->carrier.empty() && move.taken->carrier != row.carrier;
    incident->moved_to = is_told_by_name ? move.taken->carrier : move.taken->from;
  }
}

}  // namespace

std::vector<Incident> group_moves(std::span<const results::Row> rows,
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
  for (const auto& [sites, items] : by_direction) add_moves(items, heard_until(sites.first), moves);
  std::ranges::stable_sort(moves, {}, [](const Move& move) { return move.time.begin; });
  std::vector<Incident> incidents;
  for (const Move& move : moves) add_to_an_incident(move, incidents);
  for (Incident& incident : incidents) incident.site = shared_site(incident.paths);
  return incidents;
}

}  // namespace sojourn::reports
