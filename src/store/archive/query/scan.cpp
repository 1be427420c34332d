#include "store/archive/query/scan.h"

#include <set>

#include "store/archive/query/brief_flows.h"
#include "store/archive/query/sums.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::Position;
using results::Query;
using results::Row;
using results::RowKind;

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

bool may_slice(const Plan& plan) {
  return plan.query().kind == RowKind::flow && !plan.query().pools && plan.grid().length() > resolution_of(Tier::hours);
}

using Waits = RowMaker::Waits;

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

}  // namespace

bool wants_flow(const Query& query, const FlowKey& flow) {
  return query.kind == RowKind::path || is_among(flow, query.flows, query.dscps);
}

Walk::Rules Scanner::walk_rules(Table table, const Shortlist* only) const {
  Walk::Rules rules = plan_.completed({.table = table});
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
  return rules;
}

Result<> Scanner::for_each_slice(Walk::Rules rules, const std::function<Result<>(Walk&)>& visit) {
  if (query().step == 0 && may_slice(plan_)) rules.slice_start.emplace();
  do {
    Walk slice = walk(rules);
    SOJOURN_TRY(slice.for_each_interval([&] { return visit(slice); }));
    rules.slice_start = slice.horizon();
  } while (rules.slice_start);
  return {};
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
                            .traces = asked.episodes && rolls_up && plan_.episode_days().empty(),
                            .pools = asked.pools && rolls_up,
                            .classes = asked.by_dscp && rolls_up,
                            .first_flow = selection.first_flow,
                            .only_flows = selection.only_flows,
                            .wants_peaks = selection.wants_peaks,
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
  const uint32_t direction = refs.front().direction;
  // A sum with parts missing would be wrong, where an absent row is only incomplete, and named as such.
  const bool may_lack_rows = plan_.standing(direction).doubtful.overlaps(walk.interval());
  if (plan_.grid().rolls_up() && may_lack_rows) return {};
  RowMaker::Subject subject{query(), direction_of(refs.front()), walk.interval(),
                            static_cast<results::Segments>(selection.final_segments & final_segments(walk, direction)),
                            waits_in(refs)};
  std::vector<Walk::Ref> paths;
  if (!plan_.episode_days().empty()) {
    auto found = episodes_by_days(plan_, walk, refs);
    SOJOURN_TRY(found);
    if (found->empty()) return {};
    subject.episodes = std::move(*found);
    refs = paths = refs_within(refs, Table::paths, {});
  }
  if (query().sums) SOJOURN_TRY(add_sums(subject, walk.sheets_of(refs), sums_));

  RowMaker maker(std::move(subject), labels_, selection.filter, visit);
  results::MergeRules rules = rules_for(selection);
  walk.keep_to_slice(plan_.directions()[direction], rules);
  const bool compares = query().notes_unseen && !may_lack_rows;
  rules.wants_label = [&](const results::Label& label) {
    return (compares && label.segment <= match::Segment::wan) || maker.is_listed(label);
  };
  if (!query().exclusions.empty()) {
    const auto goes_on = maker.apply_exclusions(merger_, walk.sheets_of(refs), rules);
    SOJOURN_TRY(goes_on);
    if (!*goes_on) return {};
  }
  const auto take = [&](const FlowKey& flow, std::span<const Figures* const> rows) {
    if (compares) note_sight(direction, rows);
    return maker.take(flow, rows);
  };
  maker.apply_focus(rules);
  do {
    SOJOURN_TRY(merge_with_brief_flows(plan_, walk, refs, merger_, rules, take));
  } while (maker.needs_another_merge());
  return maker.outcome();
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
  Walk::Rules rules = scanner.walk_rules(results::table_of(query.kind));
  if (may_slice(scanner.plan())) rules.slice_start = *resume;
  Walk walk = scanner.walk(std::move(rules));
  const uint64_t budget = scanner.plan().can_be_stopped() ? UINT64_MAX : page_budget;
  for (bool progressed = false;;) {
    const auto more = walk.next();
    SOJOURN_TRY(more);
    if (!*more) return answer;
    const Second time = walk.interval().begin;
    if (time > resume->time && progressed && walk.cost() > budget) {
      answer.next = results::cursor_at({.time = time});
      return answer;
    }
    for (std::span<const Walk::Ref> group : walk.groups()) {
      const uint32_t direction = group.front().direction;
      const auto& [src_site, dst_site] = scanner.direction_of(group.front());
      const auto place = std::tie(time, src_site, dst_site) <=> resume_group;
      if (place < 0) continue;
      if (place > 0 && progressed && walk.cost() > budget) {
        answer.next = results::cursor_at({time, src_site, dst_site});
        return answer;
      }
      std::vector<Walk::Ref> rest;
      if (place == 0) {
        std::ranges::copy_if(group, std::back_inserter(rest), [&](const Walk::Ref& ref) {
          return ref.table() != Table::flows || ref.outline->last >= resume->flow;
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
    if (const auto& horizon = walk.horizon()) {
      answer.next = results::cursor_at(*horizon);
      return answer;
    }
    progressed = progressed || time > resume->time;
  }
}

}  // namespace sojourn::store
