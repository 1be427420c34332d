#include "api/matrix.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "reports/coverage/assessor.h"
#include "reports/json_values.h"
#include "results/omission_json.h"
#include "results/variation.h"

namespace sojourn::api {
namespace {

namespace json = boost::json;

/// One direction between two sites, over all the probes that packets entered at.
struct Cell {
  static constexpr unsigned provisional = 1;
  static constexpr unsigned partly_unknown = 2;
  static constexpr unsigned degraded = 4;
  static constexpr unsigned understates_variation = 8;
  static constexpr unsigned partly_uncounted = 16;

  results::RowSum sum;
  std::optional<double> delay_p50;
  std::optional<double> delay_p99;
  std::optional<double> variation_p99;
  std::optional<double> error_bound;
  std::optional<double> percentile_error;
  std::optional<double> variation_error;
  unsigned flags = 0;
  size_t coverage = 0;  ///< Its place in the list.

  /// Adds all but its counts. Percentiles cannot be merged, so a cell shows its worst carrier's.
  void add(const results::Row& row) {
    const auto raise = [](std::optional<double>& worst, double value) {
      worst = std::max(worst.value_or(value), value);
    };
    if (row.state == results::State::provisional) flags |= provisional;
    if (!row.unknown_because.empty()) flags |= partly_unknown;
    if (results::understates_variation(row)) flags |= understates_variation;
    if (row.variation) {
      raise(variation_p99, row.variation->p99);
      raise(variation_error, row.variation->error_bound + row.variation->percentile_error.value_or(0));
    }
    if (!row.delay) return;
    if (row.delay->degraded()) flags |= degraded;
    if (!row.delay->error_bound) return;
    raise(delay_p50, row.delay->p50);
    raise(delay_p99, row.delay->p99);
    raise(error_bound, *row.delay->error_bound);
    raise(percentile_error, row.delay->percentile_error.value_or(0));
  }

  void add_unseen(results::Missed packets) {
    sum.add_unseen(packets);
    if (static_cast<double>(sum.missed) >= results::notable_unseen * static_cast<double>(sum.packets.sent()))
      flags |= partly_unknown;
    if (sum.unseen_share() < results::notable_unseen) sum.unseen = 0;
  }
};

/// Of one direction's rows. Carriers side by side count different packets, and are added. Legs or transits in a row
/// count the same ones, so this takes the site whose step lost the most, or else has the most that is not delivered.
results::RowSum counts_of(std::span<const results::Row* const> rows, const config::Network& network) {
  std::map<uint32_t, results::RowSum> steps;
  for (const results::Row* row : rows) {
    const config::Probe* probe = network.probe(config::id_of(row->from));
    steps[!match::is_part_of_wan(row->segment) ? 0
          : probe != nullptr                   ? probe->site
                                               : config::id_of(row->from)]
        .add(*row);
  }
  return std::ranges::max(std::views::values(steps), {}, [](const results::RowSum& step) {
    const double loss = step.loss().value_or(0);
    return std::tuple(loss > results::notable_loss ? step.packets.lost : 0,
                      step.packets.sent() - step.packets.delivered, step.sent());
  });
}

/// The share lost, and the two ends of its range.
std::array<std::string, 3> loss_figures(const results::RowSum& sum) {
  const auto text = [](double share) { return fmt::format("{:.6g}", share); };
  const auto share = sum.loss();
  const auto range = sum.loss_range();
  return {share ? text(*share) : "null", range ? text(range->low) : "null", range ? text(range->high) : "null"};
}

/// Most cells have the same coverage as many others, so each gives only its place in this list.
class CoverageList {
 public:
  size_t place_of(const results::Coverage& coverage) {
    if (coverage == results::Coverage()) return 0;
    const json::object entry = coverage_json(coverage);
    const auto [found, is_new] = places_.try_emplace(json::serialize(entry), entries_.size());
    if (is_new) entries_.emplace_back(entry);
    return found->second;
  }
  [[nodiscard]] std::string text() const { return reports::write_json(entries_); }

 private:
  json::array entries_ = json::array(1, coverage_json(results::Coverage()));
  boost::unordered_flat_map<std::string, size_t> places_;
};

}  // namespace

std::string matrix_json(const results::Query& query, const results::Answer& answer, const reports::Overview& overview) {
  const config::Network& network = *overview.network;
  json::array sites;
  boost::unordered_flat_map<std::string, size_t> indexes;
  // A site that has left the file may still have rows, and comes last.
  const auto index_of = [&](const std::string& site) {
    const auto [found, fresh] = indexes.try_emplace(site, sites.size());
    if (fresh) sites.emplace_back(site);
    return found->second;
  };
  std::set<std::string> names;
  for (const config::Site& site : network.sites) names.insert(site.name);
  std::ranges::for_each(names, index_of);
  std::map<std::pair<size_t, size_t>, Cell> cells;
  std::map<std::pair<size_t, size_t>, std::vector<const results::Row*>> rows;
  for (const results::Row& row : answer.rows) {
    if (row.segment != query.segment) continue;
    rows[{index_of(row.src_site), index_of(row.dst_site)}].push_back(&row);
  }
  results::RowSum total;
  for (const auto& [path, own] : rows) {
    Cell& cell = cells[path];
    for (const results::Row* row : own) cell.add(*row);
    cell.sum = counts_of(own, network);
    total += cell.sum;
  }
  for (const auto& [direction, packets] :
       query.with_egress ? results::unseen_by_wan(answer.rows) : std::map<results::Direction, results::Missed>()) {
    cells[{index_of(direction.first), index_of(direction.second)}].add_unseen(packets);
    total.add_unseen(packets);
  }

  const reports::Assessor assessor(overview, query, answer, answer);
  CoverageList coverages;
  results::Coverage of_parts;
  for (auto& [path, cell] : cells) {
    const results::Coverage coverage = assessor.of_sum(rows[path], cell.sum);
    if (coverage.is_uncounted) cell.flags |= Cell::partly_uncounted;
    cell.coverage = coverages.place_of(coverage);
    of_parts.take_worst(coverage.is_uncounted ? coverage : results::Coverage{.time = coverage.time});
  }

  const auto [loss, low, high] = loss_figures(total);
  std::string body = fmt::format(
      R"({{"start":{},"end":{},"segment":"{}","sites":{},{},"total":{{"sent":{},"lost":{},"unknown":{},)"
      R"("pending":{},"repeats":{},"loss":{},"loss_low":{},"loss_high":{},"unseen":{:.3g},"coverage":{}}},)"
      R"("coverage":{},"gaps":{},)"
      R"("columns":["src","dst","sent","lost","unknown",)"
      R"("pending","delay_p50_us","delay_p99_us","variation_p99_us","error_bound_us","flags","loss","loss_low",)"
      R"("loss_high","estimated","estimated_decided","unseen","percentile_error_us","variation_error_us",)"
      R"("repeats","coverage"],"cells":[)",
      query.start, query.end, results::name_of(*query.segment), json::serialize(sites),
      omission_members(answer.unavailable), total.sent(), total.lost, total.unknown, total.pending, total.repeats, loss,
      low, high, total.unseen_share(), reports::write_json(coverage_json(assessor.of_total(of_parts, total))),
      coverages.text(), reports::write_json(gaps_json(assessor.gaps())));
  const auto figure = [](std::optional<double> value) { return value ? fmt::format("{:.12g}", *value) : "null"; };
  for (const auto& [path, cell] : cells) {
    const results::RowSum& sum = cell.sum;
    body += fmt::format("{}[{},{},{},{},{},{},{},{},{},{},{},{},{},{},{:.3g},{},{},{},{}]",
                        body.back() == '[' ? "" : ",", path.first, path.second, sum.sent(), sum.lost, sum.unknown,
                        sum.pending, figure(cell.delay_p50), figure(cell.delay_p99), figure(cell.variation_p99),
                        figure(cell.error_bound), cell.flags, fmt::join(loss_figures(sum), ","), sum.packets.sent(),
                        sum.packets.lost + sum.packets.delivered, sum.unseen_share(), figure(cell.percentile_error),
                        figure(cell.variation_error), sum.repeats, cell.coverage);
  }
  return body + "]}";
}

}  // namespace sojourn::api
