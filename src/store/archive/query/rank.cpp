// The worst rows of a period. A minute holds tens of millions of flow rows, so they are ranked in two passes. The first
// finds which rows are worst, from the table of losses or from the few sheets whose peaks are high enough. The second
// reads only those flows.
#include "store/archive/query/scan.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::Order;
using results::Position;
using results::Row;
using Refs = std::span<const Walk::Ref>;

/// Rows with this score are not ranked. They only fill a list that would otherwise be short.
constexpr int64_t least_score(Order order) { return order == Order::loss ? 0 : results::no_peak; }

int64_t score_of(Order order, const Figures& figures) {
  // The table of losses has no rates, since its counts are weighed already.
  if (order == Order::loss)
    return static_cast<int64_t>(figures.terms.one_in == 0 ? figures.lost : figures.estimates().lost);
  return order == Order::delay ? results::delay_peak(figures) : results::variation_peak(figures);
}

int64_t score_of(const results::Query& query, const results::Outline& outline) {
  const auto& peaks = query.order == Order::variation ? outline.variation_peaks : outline.delay_peaks;
  return query.segment ? peaks[index_of(results::filed_under(*query.segment)) % peaks.size()] : std::ranges::max(peaks);
}

/// The rows with the highest scores so far. A row may be offered again with a higher score.
class Leaders {
 public:
  Leaders(size_t limit, int64_t least) : limit_(limit), least_(least) {}

  [[nodiscard]] int64_t to_beat() const { return ranked_.size() < limit_ ? least_ : -ranked_.rbegin()->first; }
  /// Whether a row with that score, of that flow or a later one, could be among them. Of equals, the first are listed.
  [[nodiscard]] bool could_take(int64_t score, Second time, const Direction& direction, const FlowKey& flow) const {
    if (score != to_beat() || score == least_) return score > to_beat();
    const Position& last = ranked_.rbegin()->second;
    return std::tie(time, direction.first, direction.second, flow) <=
           std::tie(last.time, last.src_site, last.dst_site, last.flow);
  }
  [[nodiscard]] std::vector<results::Leader> worst_first() const {
    std::vector<results::Leader> leaders;
    leaders.reserve(ranked_.size());
    for (const auto& [negated, position] : ranked_) leaders.push_back({-negated, position});
    return leaders;
  }

  void offer(const Position& position, int64_t score) {
    const auto [known, is_new] = scores_.try_emplace(position, score);
    if (!is_new && score <= known->second) return;
    ranked_.erase({-std::exchange(known->second, score), position});
    ranked_.emplace(-score, position);
    if (ranked_.size() > limit_) scores_.erase(ranked_.extract(std::prev(ranked_.end())).value().second);
  }

 private:
  size_t limit_;
  int64_t least_;
  std::map<Position, int64_t> scores_;
  std::set<std::pair<int64_t, Position>> ranked_;
};

/// `note`, if given, is shown every row's score.
Result<> offer_rows(Scanner& scanner, Walk& walk, Refs refs, Leaders& leaders,
                    const std::function<void(const FlowKey&, int64_t)>& note = {}, std::span<const FlowKey> only = {}) {
  int64_t score = 0;
  const auto beats = [&](const FlowKey& flow, const Figures& figures) {
    score = score_of(scanner.query().order, figures);
    if (note) note(flow, score);
    return score >= leaders.to_beat() &&
           leaders.could_take(score, walk.interval().begin, scanner.direction_of(refs.front()), flow);
  };
  Scanner::Selection selection{.only_flows = only, .filter = beats};
  if (scanner.query().order != Order::loss)
    selection.wants_peaks = [&](const results::Outline& peaks) {
      return score_of(scanner.query(), peaks) >= leaders.to_beat();
    };
  return scanner.scan(walk, refs, selection, [&](const Row& row) {
    leaders.offer(results::position_of(row), score);
    return true;
  });
}

/// One direction's sheets: first those with no outline, and then the ranked losses, the highest first.
class RankedSheets {
 public:
  RankedSheets(const results::Query& query, Refs refs) : refs_(refs.begin(), refs.end()), slacks_(refs.size() + 1) {
    constexpr int64_t unbounded = int64_t{1} << 48;
    const auto bound_of = [&](const Walk::Ref& ref) {
      if (ref.outline == nullptr) return INT64_MAX;
      const int64_t peak = score_of(query, *ref.outline);
      return peak == INT32_MAX ? unbounded : std::max<int64_t>(peak, 0);
    };
    std::ranges::stable_sort(refs_, std::greater(), bound_of);
    // A row is in at most one sheet of each hour or day.
    std::map<Second, int64_t> highest;
    for (size_t at = refs_.size(); at-- > 0;) {
      const int64_t bound = bound_of(refs_[at]);
      slacks_[at] =
          bound == INT64_MAX ? bound : slacks_[at + 1] + bound - std::exchange(highest[refs_[at].entry->time], bound);
    }
  }

  [[nodiscard]] Refs first(size_t count) const { return Refs(refs_).first(count); }
  /// The most that any row has lost in the sheets after the first `count`.
  [[nodiscard]] int64_t slack_after(size_t count) const { return slacks_[count]; }
  /// The fewest that leave no more than that.
  [[nodiscard]] size_t count_for(int64_t slack) const {
    return std::ranges::lower_bound(slacks_, slack, std::greater()) - slacks_.begin();
  }

 private:
  std::vector<Walk::Ref> refs_;
  std::vector<int64_t> slacks_;
};

/// For scores that add up. It reads the sheets of the highest losses, until those left could give a row only half of
/// what it takes to lead. They are then read for just the flows that have the other half.
Result<> offer_sums(Scanner& scanner, Walk& walk, Refs refs, Leaders& leaders) {
  if (std::ranges::count(refs, Table::ranked_losses, &Walk::Ref::table) == 0)
    return offer_rows(scanner, walk, refs, leaders);
  const RankedSheets sheets(scanner.query(), refs);
  const auto enough = [&] { return sheets.count_for(leaders.to_beat() / 2); };
  // Sums of a few sheets are too low, if anything, so they raise the mark without harm.
  const size_t unranked = sheets.count_for(INT64_MAX - 1);
  for (size_t ranked = 4; unranked + 4 * ranked < enough(); ranked *= 4)
    SOJOURN_TRY(offer_rows(scanner, walk, sheets.first(unranked + ranked).subspan(unranked), leaders));

  const size_t count = enough();
  const int64_t slack = sheets.slack_after(count);
  if (slack == 0) return offer_rows(scanner, walk, sheets.first(count), leaders);
  std::vector<std::pair<FlowKey, int64_t>> hopefuls;
  SOJOURN_TRY(offer_rows(scanner, walk, sheets.first(count), leaders, [&](const FlowKey& flow, int64_t score) {
    if (score + slack >= leaders.to_beat()) hopefuls.emplace_back(flow, score + slack);
  }));
  std::vector<FlowKey> flows;
  for (const auto& [flow, most] : hopefuls) {
    if (most >= leaders.to_beat()) flows.push_back(flow);
  }
  if (flows.empty()) return {};
  std::vector<Walk::Ref> theirs = refs_within(refs, Table::ranked_losses, {.only_flows = flows});
  std::ranges::copy(sheets.first(unranked), std::back_inserter(theirs));
  return offer_rows(scanner, walk, theirs, leaders, {}, flows);
}

/// A sheet, or the minutes of one direction's hour that a shortcut has only the peaks of.
struct Prospect {
  int64_t peak = 0;
  const Walk::Ref* ref = nullptr;
  size_t sheets_read = 0;  ///< Of such an hour. Its peak is that of the next.

  /// Among equals the first comes first, so that ties are soon settled.
  bool operator<(const Prospect& other) const { return peak != other.peak ? peak < other.peak : ref > other.ref; }
};
using Prospects = std::priority_queue<Prospect>;

Prospects prospects_in(const Scanner& scanner, const Walk& walk, int64_t least) {
  std::vector<Prospect> all;
  for (const auto& group : walk.groups()) {
    for (const Walk::Ref& ref : group) {
      if (const int64_t peak = score_of(scanner.query(), *ref.outline); peak >= least) all.push_back({peak, &ref});
    }
  }
  return Prospects({}, std::move(all));
}

bool could_lead(Scanner& scanner, const Walk& walk, const Prospect& one, const Leaders& leaders) {
  return leaders.could_take(one.peak, walk.interval().begin, scanner.direction_of(*one.ref), one.ref->outline->first);
}

/// Reads as many of the hour's sheets again as have been read, and puts it back if it has more.
Result<> offer_more_of(Scanner& scanner, const Prospect& hour, Prospects& prospects, Leaders& leaders) {
  const auto read = [&](Walk& minutes, Refs) -> Result<> {
    Prospects sheets = prospects_in(scanner, minutes, leaders.to_beat());
    const size_t end = 2 * hour.sheets_read + 2;
    for (size_t place = 0; place < end && !sheets.empty(); ++place, sheets.pop()) {
      if (place >= hour.sheets_read && could_lead(scanner, minutes, sheets.top(), leaders))
        SOJOURN_TRY(offer_rows(scanner, minutes, {sheets.top().ref, 1}, leaders));
    }
    // A sheet that peaks above the hour's brief flows does so with a flow that has a sum.
    if (!sheets.empty()) prospects.push({std::min(hour.peak, sheets.top().peak), hour.ref, end});
    return {};
  };
  return scanner.plan().walk_behind(*hour.ref, period_at(Tier::hours, hour.ref->entry->time),
                                    scanner.walk_rules(Table::flows), read);
}

/// A row's maximum is that of one of its sheets, so these are read one by one, the most promising first.
Result<> offer_peaks(Scanner& scanner, Walk& walk, Leaders& leaders) {
  Prospects prospects = prospects_in(scanner, walk, leaders.to_beat());
  while (!prospects.empty() && prospects.top().peak >= leaders.to_beat()) {
    const Prospect next = prospects.top();
    prospects.pop();
    if (!could_lead(scanner, walk, next, leaders)) continue;
    SOJOURN_TRY(next.ref->table() == Table::peaks ? offer_more_of(scanner, next, prospects, leaders)
                                                  : offer_rows(scanner, walk, {next.ref, 1}, leaders));
  }
  return {};
}

Result<std::vector<results::Leader>> find_leaders(Scanner& scanner) {
  const results::Query& query = scanner.query();
  Leaders leaders(query.limit, least_score(query.order));
  const Table table = query.kind == results::RowKind::path ? Table::paths
                      : query.order == Order::loss         ? Table::losses
                                                           : Table::flows;
  Walk::Rules rules = scanner.walk_rules(table);
  rules.brief_flows = Table::peaks;
  const auto offer_interval = [&](Walk& walk) -> Result<> {
    if (table == Table::flows) return offer_peaks(scanner, walk, leaders);
    // The direction with the most sheets is likely to set the highest mark for the others.
    std::vector<Refs> groups = walk.groups();
    std::ranges::stable_sort(groups, std::greater(), &Refs::size);
    for (const Refs group : groups) SOJOURN_TRY(offer_sums(scanner, walk, group, leaders));
    return {};
  };
  return scanner.for_each_slice(std::move(rules), offer_interval).map([&] { return leaders.worst_first(); });
}

/// `leaders` are in order.
Result<> read_leaders(Scanner& scanner, std::span<const Position> leaders, std::vector<Row>& rows) {
  std::map<Direction, std::map<Second, std::vector<FlowKey>>> wanted;
  Scanner::Shortlist shortlist;
  for (const Position& position : leaders) {
    const Direction direction{position.src_site, position.dst_site};
    wanted[direction][position.time].push_back(position.flow);
    shortlist[id_of(position.src_site, position.dst_site)].push_back(position.flow);
  }
  for (auto& [direction, flows] : shortlist) std::ranges::sort(flows);
  if (wanted.empty()) return {};
  Walk::Rules rules = scanner.walk_rules(results::table_of(scanner.query().kind), &shortlist);
  // The paths of a cut hour have outlines too, but those give a pool's key, and no flow.
  if (rules.table == Table::paths) rules.only_flows = nullptr;
  return scanner.for_each_slice(rules, [&](Walk& walk) -> Result<> {
    for (const auto& group : walk.groups()) {
      const auto& by_time = wanted.at(scanner.direction_of(group.front()));
      const auto found = by_time.find(walk.interval().begin);
      if (found == by_time.end()) continue;
      const std::vector<FlowKey>& flows = found->second;
      std::vector<Walk::Ref> refs;
      std::ranges::copy_if(group, std::back_inserter(refs), [&](const Walk::Ref& ref) {
        if (ref.outline == nullptr || !rules.only_flows) return true;
        const auto next = std::ranges::lower_bound(flows, ref.outline->first);
        return next != flows.end() && *next <= ref.outline->last;
      });

      SOJOURN_TRY(scanner.scan(walk, refs, {.only_flows = flows}, [&](Row& row) {
        if (std::ranges::binary_search(leaders, results::position_of(row))) rows.push_back(std::move(row));
        return true;
      }));
    }
    return {};
  });
}

}  // namespace

Result<results::Answer> rank_rows(Scanner& scanner) {
  const results::Query& query = scanner.query();
  results::Answer answer;
  if (query.limit == 0) return answer;
  std::vector<Position> leaders = query.leaders;
  if (leaders.empty()) {
    auto found = find_leaders(scanner);
    SOJOURN_TRY(found);
    if (query.scouts) return results::Answer{.leaders = std::move(*found)};
    for (results::Leader& leader : *found) leaders.push_back(std::move(leader.position));
  }
  std::ranges::sort(leaders);
  if (query.leaders.empty() && leaders.size() < query.limit) {
    auto others = list_rows(scanner, [&](const FlowKey&, const Figures& figures) {
      return score_of(query.order, figures) == least_score(query.order);
    });
    SOJOURN_TRY(others);
    answer.rows = std::move(others->rows);
  }
  SOJOURN_TRY(read_leaders(scanner, leaders, answer.rows));
  std::ranges::sort(answer.rows, [&](const Row& a, const Row& b) { return results::comes_first(query.order, a, b); });
  if (answer.rows.size() > query.limit) answer.rows.resize(query.limit);
  return answer;
}

}  // namespace sojourn::store
