// What a shard gives a reader of the rows that are not final.
#include <algorithm>
#include <numeric>

#include "cluster/judging/shard_work.h"

namespace sojourn::cluster {
namespace {

/// What the API asks up to when a request has no `end`.
constexpr Second end_of_an_open_window = UINT32_MAX;
/// A query may pass its share of input to finish a second. The joins of more would not fit beside a large shard's own.
constexpr size_t most_overdraft = 2;

/// Rolled-up rows are whole, so they reach past the query's ends.
SlotRange seconds_read_by(const results::Query& query) {
  const Second step = std::max<Second>(query.step, 1);
  const auto on_axis = [](Second second) { return std::clamp(second, earliest_slot, latest_slot); };
  const auto resumed = query.step > 0 ? results::resume_position(query) : results::Position{.time = query.start};
  const Second start = std::max(query.start, resumed ? resumed->time : query.start);
  return {on_axis(start) - step + 1, on_axis(query.end) + step - 1};
}

}  // namespace

RangeSet ShardWork::unshown(uint32_t index, results::RowKind kind) const {
  const LaneWork* lane = lane_at(index);
  if (lane == nullptr) return open_->unskimmed(index) & seconds_before(outlook_.live_from);
  return lane->plan.unshown(kind) | (outbox_.dropped(index) & open_->open(index));
}

RangeSet ShardWork::outdated(uint32_t index) const {
  const LaneWork* lane = lane_at(index);
  if (lane == nullptr) return open_->unskimmed(index);
  RangeSet added;
  for (const Survey::Site& site : open_->survey().sites(index)) added |= site.added;
  return lane->plan.outdated() | (open_->open(index) & open_->timeline().readers(added, Reach::usual));
}

RangeSet ShardWork::outdated_and_overdue(uint32_t index, SlotRange seconds) const {
  const LaneWork* lane = lane_at(index);
  if (lane == nullptr) return {};
  const LanePlan& plan = lane->plan;
  const Second overdue_before = first_short_of(open_->wait_slots(), first_slot_of(outlook_.shown_before));
  const SlotRange overdue{seconds.begin, std::min(seconds.end, overdue_before)};
  if (!plan.shown().overlaps(overdue) && !plan.premature().overlaps(seconds)) return {};
  return outdated(index) & plan.shown() & ((plan.premature() & seconds) | overdue);
}

RangeSet ShardWork::overdue_to_show(uint32_t index, SlotRange seconds) const {
  const SlotRange live{std::max(seconds.begin, outlook_.live_from), std::min(seconds.end, outlook_.shown_before)};
  const LaneWork* lane = lane_at(index);
  return (lane == nullptr ? open_->unskimmed(index) : open_->open(index) - lane->plan.shown()) & live;
}

std::vector<uint32_t> ShardWork::lanes_for(const results::Query& query, SlotRange seconds, bool needs_all) const {
  std::vector<uint32_t> lanes =
      needs_all ? std::vector<uint32_t>(open_->lanes().size()) : open_->lanes_for_a_reader(seconds);
  if (needs_all) std::iota(lanes.begin(), lanes.end(), 0);
  std::erase_if(lanes,
                [&, concerns = lane_filter(query)](uint32_t index) { return !concerns(open_->lanes()[index].lane); });
  return lanes;
}

bool ShardWork::prepare(const results::Query& query) {
  survey(true);
  if (!acting_ || is_late()) return false;
  const SlotRange seconds = seconds_read_by(query);
  bool waits = false;
  for (const uint32_t index : lanes_for(query, seconds, false)) {
    LaneWork* lane = lane_at(index);
    if (lane == nullptr) {
      const bool waits_for_skims = !overdue_to_show(index, seconds).empty();
      if (waits_for_skims && !live_skims_.is_away) call_for_skims(context_.wall_now());
      waits |= waits_for_skims;
      continue;
    }
    // Rows that were made before a late site's records came would pass its traffic off as none.
    if (RangeSet outdated = outdated_and_overdue(index, seconds); !outdated.empty())
      lane->plan.withdraw(outbox_.board().drop_silent(index, std::move(outdated)));
    if (seconds.end > outlook_.live_from)
      waits |= lane->plan.ask_for_rows(seconds, query.order == results::Order::time);
    line_up(index, *lane);
  }
  if (waits || !line(Work::live).empty()) context_.on_room();
  return waits;
}

void ShardWork::note_silences(uint32_t index, const results::Query& query, SlotRange seconds,
                              results::Silences& all) const {
  const config::Lane lane = open_->lanes()[index].lane;
  const RangeSet unshown = acting_ ? overdue_to_show(index, seconds) : RangeSet();
  // A path's row says that it waits for its sender. Its flows have no row until the late records have been matched.
  // Nor have the probes further on, and a reader who asks for one of them is not given the sender's row.
  const bool lacks_that_row = query.kind == results::RowKind::flow || query.from;
  const RangeSet outdated = acting_ && lacks_that_row ? outdated_and_overdue(index, seconds) : RangeSet();
  for (int direction = 0; direction < 2; ++direction) {
    const results::SitePair path = direction == 0 ? std::pair(lane.low, lane.high) : std::pair(lane.high, lane.low);
    if (!results::wants_path(query, path)) continue;
    for (int number = 0; number < match::segment_count; ++number) {
      const auto segment = static_cast<match::Segment>(number);
      if (query.segment.value_or(segment) != segment) continue;
      results::Silence silence{open_->unheard(index, direction, segment, seconds) | unshown,
                               open_->unwatched(index, direction, segment, seconds)};
      if (!outdated.empty())
        silence.awaited |= outbox_.board().made_without_sender(index, direction, segment, outdated);
      // A reader who gives no end asks for what there is, and not about the time after it.
      if (query.end < end_of_an_open_window) silence.awaited |= open_->after_the_end(index, direction, seconds);
      if (silence.empty()) continue;
      silence -= final().seconds(lane, match::segment_bit(direction, segment));
      silence -= outbox_.answered(index, direction, segment, seconds);
      if (!silence.empty()) all[path] |= silence;
    }
  }
}

RangeSet ShardWork::reviewed_seconds(config::Lane lane) const {
  const match::Reviews& all = *reviews();
  RangeSet closed;
  for (const config::SiteId site : open_->timeline().sites_of(lane)) {
    for (const config::ProbeId probe : open_->timeline().sites().at(site)) {
      if (all.contains(probe)) closed |= all.at(probe).closed;
    }
  }
  return closed;
}

void ShardWork::collect(const results::Query& query, Provisional& provisional) {
  SlotRange seconds = seconds_read_by(query);
  if (seconds.begin < context_.heads_known_from) {
    seconds.begin = std::min(context_.heads_known_from, seconds.end);
    provisional.lack(open_->lanes());
  }
  const auto concerns = lane_filter(query);
  const SlotRange past{earliest_slot,
                       std::max(second_of(slot_at(context_.wall_now() - 500ms)), provisional.losses_before)};
  const SlotRange shown_with_losses{seconds.begin, std::min(seconds.end, provisional.losses_before)};
  SecondsByLaneIndex lacking;
  // Another replica may not have read a review, and would take its losses back. So these are judged as if none were
  // closed.
  SecondsByLaneIndex reviewed;
  // A standby has skimmed nothing, and so cannot tell which lanes have traffic.
  for (const uint32_t index : lanes_for(query, seconds, !acting_ || !shown_with_losses.empty())) {
    const config::Lane lane = open_->lanes()[index].lane;
    note_silences(index, query, seconds, provisional.silences);
    if (!open_->open(index).overlaps(seconds)) continue;
    RangeSet absent = (acting_ ? unshown(index, query.kind) : open_->open(index) & past) & seconds;
    if (open_->open(index).overlaps(shown_with_losses))
      absent |= reviewed[index] = reviewed_seconds(lane) & open_->open(index) & shown_with_losses;
    if (open_->open(index).overlaps(shown_with_losses) &&
        (open_->may_have_lost_input(index, shown_with_losses) ||
         (acting_ && (outdated(index) - absent).overlaps(shown_with_losses))))
      provisional.doubt(lane);
    if (lane_at(index) != nullptr && lane_at(index)->plan.is_asked_for(seconds) && !context_.scheduler.is_strained())
      provisional.incomplete.insert(lane);
    if (!absent.empty()) lacking.emplace_hint(lacking.end(), index, absent);
  }
  // A ranked query has no pages, so it would judge all that waits, and so would one of many paths' flows. Nor may
  // readers take what live seconds need.
  const bool is_narrow = query.kind == results::RowKind::path || (query.src_site && query.dst_site) ||
                         open_->timeline().sites().size() <= 2;
  const bool judges =
      !lacking.empty() && is_narrow && query.order == results::Order::time && context_.scheduler.matches_for_queries();
  // A second can count as unshown and still have a draft, as when it was withdrawn with a job under way.
  // One that has gone back to being idle will never be judged again, so its draft says nothing.
  const auto takes_draft = [&](const Question& question) {
    const auto is_among = [&](const SecondsByLaneIndex& all) {
      return all.contains(question.lane_index) && all.at(question.lane_index).contains(question.second);
    };
    return concerns(question.lane) && open_->open(question.lane_index).contains(question.second) &&
           !is_among(reviewed) && !(judges && is_among(lacking));
  };
  outbox_.collect(seconds, query.kind, takes_draft, provisional);
  const auto leave_out = [&](SlotRange some) {
    for (const auto& [index, left_out] : lacking) {
      if (left_out.overlaps(some)) provisional.incomplete.insert(open_->lanes()[index].lane);
    }
  };
  if (!judges) return leave_out(seconds);
  Docket docket = docket_for(lacking);
  docket.most_read_bytes = most_overdraft * context_.scheduler.budget().query_input();
  if (!shown_with_losses.empty()) docket.reviews = std::make_shared<const match::Reviews>();
  leave_out({docket.questions.back().second + 1, latest_slot});
  provisional.dockets.emplace_back(shard_, std::move(docket));
}

}  // namespace sojourn::cluster
