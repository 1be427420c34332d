#include "store/archive/query/scan.h"

#include <set>

#include "results/episodes/find.h"
#include "store/archive/query/exclusions.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::Position;
using results::Query;
using results::Row;
using results::RowKind;
using results::State;

constexpr size_t most_open_bytes = size_t{128} << 20;
/// A page ends early at this cost, so that a rare flow cannot tie a thread up for minutes.
constexpr uint64_t page_budget = uint64_t{256} << 20;

/// Flows are in order of source address, so a source prefix rules out whole sheets.
bool may_hold_flows(const Query& query, const results::Outline& outline) {
  return query.flows.empty() || std::ranges::any_of(query.flows, [&](const config::FlowFilter& filter) {
           if (!filter.src) return true;
           const Address& lowest = filter.src->address;
           // An IPv6 prefix may span the IPv4 addresses without containing them.
           const bool may_skip = is_ipv4(lowest) || !is_ipv4(outline.first.src);
           return lowest <= outline.last.src &&
                  (outline.first.src <= lowest || !may_skip || filter.src->contains(outline.first.src));
         });
}

Address last_address_of(const Prefix& prefix) {
  Address last = prefix.address;
  for (size_t bit = prefix.length; bit < 8 * last.size(); ++bit) last[bit / 8] |= 0x80U >> bit % 8;
  return last;
}

/// The lowest and highest source address of any flow that the query wants, if it limits them.
std::optional<std::pair<Address, Address>> sources_of(const Query& query) {
  if (query.kind == RowKind::path) return std::nullopt;
  std::optional<std::pair<Address, Address>> sources;
  for (const config::FlowFilter& filter : query.flows) {
    if (!filter.src) return std::nullopt;
    const std::pair own(filter.src->address, last_address_of(*filter.src));
    sources = sources ? std::pair(std::min(sources->first, own.first), std::max(sources->second, own.second)) : own;
  }
  return sources;
}

/// By segment: nothing if no verdict of it is provisional, or else the probes that those verdicts wait for.
using Waits = std::array<std::optional<std::set<std::string>>, match::segment_count>;

Waits waits_in(std::span<const Walk::Ref> refs) {
  Waits waits;
  for (const Walk::Ref& ref : refs) {
    const auto& provisional = ref.opened->source->provisional;
    if (!provisional) continue;
    for (const match::SegmentVerdict& one : provisional->verdict->segments) {
      if ((provisional->segments >> index_of(one.segment) & 1) == 0) continue;
      auto& probes = waits[index_of(one.segment)];
      if (!probes) probes.emplace();
      probes->insert(one.waiting_for.begin(), one.waiting_for.end());
    }
  }
  return waits;
}

/// Rows of `egress` come first. If they timed every packet that was not lost, `wan` cannot have missed any.
std::span<const Figures* const> without_plain_egress(std::span<const Figures* const> rows,
                                                     const results::Labels& labels) {
  size_t plain = 0;
  for (; plain < rows.size() && labels[rows[plain]->terms.label].segment == match::Segment::egress; ++plain) {
    if (rows[plain]->delivered + rows[plain]->unknown > rows[plain]->timed_samples()) return rows;
  }
  return rows.subspan(plain);
}

std::array<State, match::segment_count> states_of(unsigned final_segments) {
  std::array<State, match::segment_count> states{};
  for (size_t segment = 0; segment < states.size(); ++segment)
    states[segment] = (final_segments >> segment & 1) != 0 ? State::final : State::provisional;
  return states;
}

/// A reader of episodes must learn of tunnels, and of time that has no trace, or it would take them for no trouble.
bool may_hide_trouble(const Figures& figures, Second end) {
  return figures.extras.unseen != 0 || figures.timeline.availability(end, 1).unrecorded != 0;
}

}  // namespace

bool wants_flow(const Query& query, const FlowKey& flow) {
  if (query.kind == RowKind::path) return true;
  const auto matches = [&](const config::FlowFilter& filter) { return filter.matches(flow); };
  return (query.dscps.empty() || std::ranges::count(query.dscps, flow.dscp) > 0) &&
         (query.flows.empty() || std::ranges::any_of(query.flows, matches));
}

bool wants_entrance(const Query& query, match::Segment segment, const std::string& from) {
  const bool is_asked = query.segment.value_or(segment) == segment ||
                        (query.with_egress && segment == match::Segment::egress) ||
                        (query.with_legs && query.segment == results::filed_under(segment));
  return is_asked && (!query.from || *query.from == from);
}

Walk Scanner::walk(Table table, const Shortlist* only) {
  Walk::Rules rules{.table = table, .segments = segments_of(query())};
  rules.interval_at = [this](Second time) { return plan_.grid().interval_at(time); };
  if (only != nullptr) {
    rules.wants_direction = [only](std::string_view src_site, std::string_view dst_site) {
      return only->contains(id_of(src_site, dst_site));
    };
  } else {
    rules.wants_direction = direction_filter_of(query());
  }
  rules.wants_outline = [this](const results::Outline& outline) { return may_hold_flows(query(), outline); };
  if (only != nullptr)
    rules.only_flows = [only](const Direction& direction) {
      return std::span(only->at(id_of(direction.first, direction.second)));
    };
  return {reader_, plan_.directions(), sources_, std::move(rules)};
}

results::Segments Scanner::final_segments(const Walk& walk, uint32_t direction) {
  const Standing& standing = plan_.standing(direction);
  unsigned segments = 0;
  for (size_t segment = 0; segment < standing.final_seconds.size(); ++segment)
    segments |= (standing.final_seconds[segment].contains(walk.interval()) ? 1U : 0U) << segment;
  return static_cast<results::Segments>(segments);
}

results::MergeRules Scanner::rules_for(const Selection& selection) {
  const Query& asked = query();
  const bool rolls_up = plan_.grid().rolls_up();
  results::MergeRules rules{.kind = asked.kind,
                            .roll_up = rolls_up,
                            .by_carrier = asked.by_carrier,
                            .traces = asked.episodes && rolls_up,
                            .pools = asked.pools && rolls_up,
                            .classes = asked.by_dscp && rolls_up,
                            .first_flow = selection.first_flow,
                            .only_flows = selection.only_flows,
                            .most_open_bytes = most_open_bytes};
  if (const auto sources = sources_of(asked)) {
    rules.first_flow = std::max(rules.first_flow, FlowKey{.src = sources->first});
    rules.last_source = sources->second;
  }
  rules.wants_flow = [&](const FlowKey& flow) { return wants_flow(asked, flow); };
  if (!asked.rates.empty()) rules.finest_rate = std::bind_front(&Plan::finest_rate, &plan_);
  return rules;
}

void Scanner::note_sight(uint32_t direction, std::span<const Figures* const> rows) {
  sights_.resize(std::max<size_t>(sights_.size(), direction + 1));
  results::WanSight sight;
  for (const Figures* row : rows) {
    const match::Segment segment = labels_[row->terms.label].segment;
    sight.add(segment, row->terms.one_in, row->estimates());
    sight.add_time(segment, row->active_seconds, row->blind_seconds, labels_.is_blind(row->terms.label));
  }
  sights_[direction] += sight;
}

std::map<Direction, double> Scanner::unseen() {
  std::map<Direction, double> shares;
  for (uint32_t direction = 0; direction < sights_.size(); ++direction) {
    if (const double share = sights_[direction].unseen_share(); share >= results::notable_unseen)
      shares[plan_.directions()[direction]] = share;
  }
  return shares;
}

Result<> Scanner::scan(Walk& walk, std::span<const Walk::Ref> refs, const Selection& selection, const Visitor& visit) {
  if (refs.empty()) return {};
  const Query& asked = query();
  const Range interval = walk.interval();
  const Waits waits = waits_in(refs);
  // A sum with parts missing would be wrong, where an absent row is only incomplete, and named as such.
  const bool may_lack_rows = plan_.standing(refs.front().direction).doubtful.overlaps(interval);
  if (plan_.grid().rolls_up() && may_lack_rows) return {};
  const auto states = states_of(selection.final_segments & final_segments(walk, refs.front().direction));

  const Direction& direction = direction_of(refs.front());
  results::MergeRules rules = rules_for(selection);
  Excluder excluder(asked, direction.first, direction.second, labels_);
  std::map<uint64_t, Row> in_doubt;  // By circuit.
  const auto is_listed = [&](const results::Label& label) {
    return wants_entrance(asked, label.segment, labels_.probe(label.from)) &&
           (!asked.state || asked.episodes || *asked.state == states[index_of(label.segment)]);
  };
  const bool compares = asked.notes_unseen && !may_lack_rows;
  rules.wants_label = [&](const results::Label& label) {
    return (compares && label.segment <= match::Segment::wan) || is_listed(label);
  };
  const auto row_of = [&](const FlowKey& flow, const Figures& figures, bool is_in_doubt) {
    Row row{.time = interval.begin,
            .seconds = static_cast<uint32_t>(std::min<Second>(interval.end - interval.begin, UINT32_MAX)),
            .src_site = direction.first,
            .dst_site = direction.second};
    row.is_in_doubt = is_in_doubt;
    results::fill_names(row, figures.terms.label, labels_);
    asked.by_carrier || !asked.exclusions.empty()
        ? results::fill_report_numbers(row, figures, excluded_seconds(asked.exclusions, row),
                                       excluder.left_out_of(figures))
        : results::fill_numbers(row, figures);
    row.state = states[index_of(row.segment)];
    if (asked.kind == RowKind::flow) row.flow = flow;
    if (const auto& probes = waits[index_of(row.segment)]) row.waiting_for.assign(probes->begin(), probes->end());
    return row;
  };
  const auto visit_row = [&](const FlowKey& flow, const Figures& figures, std::optional<uint8_t> dscp) {
    if (compares && !is_listed(labels_[figures.terms.label])) return true;
    // Only a report has a use for time without samples.
    if (figures.is_rowless() && (!asked.by_carrier || figures.vanished == 0)) return true;
    if (selection.filter && !selection.filter(flow, figures)) return true;
    std::vector<results::Episode> episodes;
    if (asked.episodes) episodes = results::find_episodes(figures.trace, figures.timeline);
    if (asked.episodes && episodes.empty() && !may_hide_trouble(figures, interval.end)) return true;
    Row row = row_of(flow, figures, false);
    row.dscp = dscp;
    if (asked.episodes) row.episodes = std::move(episodes);
    if (const auto doubtful = in_doubt.find(labels_.circuit(figures.terms.label)); doubtful != in_doubt.end())
      allow_for(doubtful->second, figures, row);
    return visit(row);
  };

  const auto sheets = walk.sheets_of(refs);
  SOJOURN_TRY(excluder.sum_what_is_in_doubt(merger_, sheets, rules, [&](const FlowKey& flow, const Figures& sum) {
    in_doubt[labels_.circuit(sum.terms.label)] = row_of(flow, sum, true);
  }));
  for (auto [circuit, row] : in_doubt) {
    if (!visit(row)) return {};
  }
  excluder.apply_to(rules);
  bool is_sound = true;
  const auto visit_classes = [&](const Figures* path) {
    if (path->is_rowless()) return true;
    bool goes_on = true;
    is_sound &= results::for_each_class(
        *path, [&](uint8_t dscp, const Figures& one) { goes_on = goes_on && visit_row({}, one, dscp); });
    return goes_on;
  };
  SOJOURN_TRY(merger_.merge(sheets, rules, [&](const FlowKey& flow, std::span<const Figures* const> rows) {
    if (compares) note_sight(refs.front().direction, rows);
    // A report must learn that they may still change.
    if (asked.with_egress && (!asked.by_carrier || states[index_of(match::Segment::egress)] == State::final))
      rows = without_plain_egress(rows, labels_);
    if (asked.by_dscp) return std::ranges::all_of(rows, visit_classes);
    return std::ranges::all_of(rows, [&](const Figures* figures) { return visit_row(flow, *figures, std::nullopt); });
  }));
  if (!is_sound) return fail("classes of time {} cannot be decoded", interval.begin);
  return {};
}

Result<results::Answer> list_rows(Scanner& scanner, const Scanner::Filter& filter) {
  const Query& query = scanner.query();
  const auto cursor = results::page_start(query);
  SOJOURN_TRY(cursor);
  const Position* const resume = &cursor->position;
  const auto resume_group = std::tie(resume->time, resume->src_site, resume->dst_site);
  results::Answer answer;
  // A reader who is paging will most likely get a full page.
  if (!query.cursor.empty()) answer.rows.reserve(std::min(query.limit, Query().limit));
  Walk walk = scanner.walk(results::table_of(query.kind));
  for (bool progressed = false;;) {
    const auto more = walk.next();
    SOJOURN_TRY(more);
    if (!*more) return answer;
    const Second time = walk.interval().begin;
    if (time > resume->time && progressed && walk.cost() > page_budget) {
      answer.next = results::cursor_at({.time = time});
      return answer;
    }
    for (std::span<const Walk::Ref> group : walk.groups()) {
      const uint32_t direction = group.front().direction;
      const auto& [src_site, dst_site] = scanner.direction_of(group.front());
      const auto place = std::tie(time, src_site, dst_site) <=> resume_group;
      if (place < 0) continue;
      if (place > 0 && progressed && walk.cost() > page_budget) {
        answer.next = results::cursor_at({time, src_site, dst_site});
        return answer;
      }
      std::vector<Walk::Ref> rest;
      if (place == 0) {
        std::ranges::copy_if(group, std::back_inserter(rest), [&](const Walk::Ref& ref) {
          return ref.outline == nullptr || ref.outline->last >= resume->flow;
        });
        group = rest;
      }
      Scanner::Selection selection{.filter = filter};
      if (place == 0) selection = {resume->flow, {}, filter, cursor->final_segments};
      if (const results::Segments final = selection.final_segments & scanner.final_segments(walk, direction);
          final != results::every_segment) {
        answer.partly_final[{time, src_site, dst_site}] = final;
      }
      SOJOURN_TRY(scanner.scan(walk, group, selection, [&](Row& row) {
        if (place == 0 && results::position_of(row) < *resume) return true;
        if (answer.rows.size() >= query.limit) {
          answer.next = results::cursor_after(answer, row);
          return false;
        }
        answer.rows.push_back(std::move(row));
        return true;
      }));
      if (!answer.next.empty()) return answer;
      progressed = true;
    }
    progressed = progressed || time > resume->time;
  }
}

}  // namespace sojourn::store
