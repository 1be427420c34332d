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

constexpr uint64_t ranking_budget = uint64_t{4} << 30;

/// Rows with this score are not ranked. They only fill a list that would otherwise be short.
constexpr int64_t least_score(Order order) { return order == Order::loss ? 0 : results::no_peak; }

int64_t score_of(Order order, const Figures& figures) {
  // The table of losses has no rates, since its counts are weighed already.
  if (order == Order::loss)
    return static_cast<int64_t>(figures.terms.one_in == 0 ? figures.lost : figures.estimates().lost);
  return order == Order::delay ? results::delay_peak(figures) : results::variation_peak(figures);
}

int64_t score_of(const results::Query& query, const results::Outline& outline) {
  const auto& peaks = query.order == Order::delay ? outline.delay_peaks : outline.variation_peaks;
  return query.segment ? peaks[index_of(results::filed_under(*query.segment)) % peaks.size()] : std::ranges::max(peaks);
}

/// The rows with the highest scores so far. A row may be offered again with a higher score.
class Leaders {
 public:
  Leaders(size_t limit, int64_t least) : limit_(limit), least_(least) {}

  [[nodiscard]] int64_t to_beat() const { return ranked_.size() < limit_ ? least_ : -ranked_.rbegin()->first; }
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

Result<> for_each_interval(Walk& walk, const std::function<Result<>()>& visit) {
  for (;;) {
    const auto more = walk.next();
    SOJOURN_TRY(more);
    if (!*more) return {};
    SOJOURN_TRY(visit());
  }
}

Result<> offer_rows(Scanner& scanner, Walk& walk, std::span<const Walk::Ref> refs, Leaders& leaders) {
  if (walk.cost() > ranking_budget) return fail("there are too many rows to rank; shorten the period or name a path");
  int64_t score = 0;
  const auto beats = [&](const FlowKey&, const Figures& figures) {
    score = score_of(scanner.query().order, figures);
    return score > leaders.to_beat();
  };
  return scanner.scan(walk, refs, {.filter = beats}, [&](const Row& row) {
    leaders.offer(results::position_of(row), score);
    return true;
  });
}

/// A row's maximum is that of one of its sheets, so these are read one by one, the most promising first.
Result<> offer_peaks(Scanner& scanner, Walk& walk, Leaders& leaders) {
  std::vector<std::pair<int64_t, const Walk::Ref*>> sheets;
  for (const auto& group : walk.groups()) {
    for (const Walk::Ref& ref : group) {
      if (const int64_t peak = score_of(scanner.query(), *ref.outline); peak > leaders.to_beat())
        sheets.emplace_back(peak, &ref);
    }
  }
  std::ranges::stable_sort(sheets, std::greater(), [](const auto& sheet) { return sheet.first; });
  for (const auto& [peak, ref] : sheets) {
    if (peak <= leaders.to_beat()) break;
    SOJOURN_TRY(offer_rows(scanner, walk, {ref, 1}, leaders));
  }
  return {};
}

Result<std::vector<results::Leader>> find_leaders(Scanner& scanner) {
  const results::Query& query = scanner.query();
  Leaders leaders(query.limit, least_score(query.order));
  const Table table = query.kind == results::RowKind::path ? Table::paths
                      : query.order == Order::loss         ? Table::losses
                                                           : Table::flows;
  Walk walk = scanner.walk(table);
  const auto offer_interval = [&]() -> Result<> {
    if (table == Table::flows) return offer_peaks(scanner, walk, leaders);
    for (const auto& group : walk.groups()) SOJOURN_TRY(offer_rows(scanner, walk, group, leaders));
    return {};
  };
  return for_each_interval(walk, offer_interval).map([&] { return leaders.worst_first(); });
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
  Walk walk = scanner.walk(results::table_of(scanner.query().kind), &shortlist);
  return for_each_interval(walk, [&]() -> Result<> {
    for (const auto& group : walk.groups()) {
      const auto& by_time = wanted.at(scanner.direction_of(group.front()));
      const auto found = by_time.find(walk.interval().begin);
      if (found == by_time.end()) continue;
      const std::vector<FlowKey>& flows = found->second;
      std::vector<Walk::Ref> refs;
      std::ranges::copy_if(group, std::back_inserter(refs), [&](const Walk::Ref& ref) {
        if (ref.outline == nullptr) return true;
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
