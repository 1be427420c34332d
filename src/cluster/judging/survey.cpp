#include "cluster/judging/survey.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// A probe that is this quiet, or this far behind the rest, does not hold back its lanes. Any other is only late, as
/// all are when the cluster is busy. Judging without it would have to be done again, and keep the cluster busy.
constexpr Nanos stalled_after = 2s;
/// Longer than probes take to come back together after a blackout.
constexpr Nanos stopped_after = 5s;
constexpr Slot most_lag_slots = 7 * slots_per_second;
constexpr Slot usual_lag_slots = 6;
constexpr Nanos lull = 750ms;
/// A slot reaches a site in many steps, and only the last lets its lanes go on. Other changes are news after this long.
constexpr Nanos longest_silence = 200ms;
constexpr Nanos pace_check_period = 100ms;

Slot end_of(const RangeSet& slots) { return slots.empty() ? earliest_slot : slots.hull().end; }

/// Scouts read from a second and a slot before a second until a slot after it. They name any more that they need.
RangeSet scouted_with(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots)
    seconds.add({second_of(range.begin - 1), second_of(range.end + slots_per_second) + 1});
  return seconds;
}

}  // namespace

RangeSet seconds_with(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots) seconds.add({second_of(range.begin), second_of(range.end - 1) + 1});
  return seconds;
}

Outline::Outline(const NetworkTimeline& timeline, config::SiteId site, SiteInputPtr its_input, RangeSet new_slots)
    : input(std::move(its_input)),
      added(std::move(new_slots)),
      changed(timeline.readers(added, Reach::usual)),
      changed_for_scouts(scouted_with(added)),
      filled(seconds_with(added)) {
  RangeSet known;
  RangeSet replayed_slots;
  RangeSet holes;
  for (const auto& [probe, usable] : input->probes) {
    known |= usable.known;
    replayed_slots |= usable.replayed;
    if (usable.batches.range_count() > 1) holes |= RangeSet(usable.batches.hull()) - usable.covered;
  }
  near = timeline.readers(known, Reach::usual);
  replayed = timeline.readers(replayed_slots, Reach::widest);
  // Seconds after the last batch have no rows. They are left idle, since streams that have all ended may be back.
  const bool may_resume = std::ranges::any_of(input->probes, [](const auto& probe) { return probe.second.may_resume; });
  may_resume_from = may_resume && !known.empty() ? second_of(end_of(known) - 1) + 1 : latest_slot;
  near -= SlotRange{may_resume_from, latest_slot};
  for (const Era& era : timeline.eras()) {
    const config::Site* then = era.network->site(site);
    if (then == nullptr) {
      unlisted |= era.seconds;
      continue;
    }
    RangeSet slots(all_time);
    for (const auto& [probe, usable] : input->probes) {
      if (std::ranges::count(then->probes, probe) > 0) slots &= usable.covered;
    }
    complete |= era.seconds_within(slots, era.reach(0, Reach::usual));
    nearly_complete |= era.seconds_within(slots, era.likely_reach(0));
    reported |= era.seconds_within(slots, era.reach(0, Reach::quiet));
    if (!holes.empty())
      holed |= RangeSet(era.seconds) - era.seconds_within(RangeSet(all_time) - holes, era.likely_reach(0));
  }
  find_silences(timeline, site);
}

void Outline::find_silences(const NetworkTimeline& timeline, config::SiteId site) {
  for (const auto& [id, usable] : input->probes) {
    if (usable.may_resume && !usable.covered.empty())
      unaccounted_from = std::min(unaccounted_from, second_of(usable.covered.hull().end));
    RangeSet gaps;
    for (const batch::Gap& gap : usable.gaps) gaps.add(gap.slots);
    const RangeSet off = seconds_with(gaps & usable.term);
    const RangeSet silent = seconds_with(RangeSet(usable.term) - usable.covered);
    for (const Era& era : timeline.eras()) {
      if (!off.overlaps(era.seconds) && !silent.overlaps(era.seconds)) continue;
      const config::Probe* probe = era.network->probe(id);
      if (probe == nullptr || probe->site != site) continue;
      for (const config::Position position : {config::Position::edge, config::Position::handoff}) {
        const auto is_there = [&](config::ProbeId other) { return era.network->probe(other)->position == position; };
        if (probe->position != position && std::ranges::any_of(era.network->site(site)->probes, is_there)) continue;
        absent.at(static_cast<size_t>(position)) |= off & era.seconds;
        unheard.at(static_cast<size_t>(position)) |= silent & era.seconds;
      }
    }
  }
}

void SurveyMemo::Site::compare(const SiteInputPtr& earlier, const SiteInputPtr& later) {
  if (before == earlier && after == later) return;
  static const Usable nothing;
  *this = {.before = earlier, .after = later, .outline = std::move(outline)};
  for (size_t position = 0; position < later->probes.size(); ++position) {
    const Usable& now = later->probes[position].second;
    const Usable& then = earlier ? earlier->probes[position].second : nothing;
    got_batch |= now.known != then.known;
    has_ended |= now.may_resume && !then.may_resume;
    added |= (now.covered - then.covered) | (now.batches - then.batches);
  }
}

Survey::Survey(const NetworkTimeline& timeline, Shard shard, SurveyMemo& memo)
    : timeline_(timeline), shard_(shard), memo_(memo), layout_(timeline.sites_in(shard)), ends_(timeline.ends(shard)) {
  sites_.reserve(layout_.size());
  for (const ShardSite& site : layout_) sites_.push_back({.id = site.id});
}

void Survey::update(const Coverage& coverage, Nanos wall_now, bool reader_waits) {
  const Coverage::Vantage vantage = coverage.vantage(shard_);
  memo_.sites.resize(timeline_.sites().size());
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    Site& site = sites_[place];
    site.has_news = site.has_other_seconds = false;
    if (const SiteInputPtr& input = coverage.site(vantage, site.id); input != site.input)
      take_in(site, input, memo_.sites[layout_[place].index], vantage.now);
  }
  front_ = std::min(is_moving_ ? newest_ : latest_slot, slot_at(wall_now));
  const bool checks_paces = vantage.now - paces_checked_at_ >= pace_check_period;
  if (checks_paces) paces_checked_at_ = vantage.now;
  has_news_ = false;
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    Site& site = sites_[place];
    if (!site.news_by && !checks_paces) continue;
    const Slot progress = progress_of(site, vantage.now);
    const bool is_awaited = reader_waits && site.added.overlaps({earliest_slot, slot_at(wall_now) - usual_lag_slots});
    if (std::exchange(site.progress, progress) != progress || !site.outline || is_awaited ||
        vantage.now >= site.news_by.value_or(Nanos::max()))
      make_news(site, memo_.sites[layout_[place].index]);
    has_news_ |= site.has_news;
  }
  rear_ = front_;
  for (const Site& site : sites_) rear_ = std::min(rear_, site.progress);
}

RangeSet Survey::unannounced() const {
  RangeSet slots;
  for (const Site& site : sites_) slots |= site.added;
  return seconds_with(slots);
}

void Survey::take_in(Site& site, const SiteInputPtr& input, SurveyMemo::Site& memo, Nanos now) {
  memo.compare(site.input, input);
  site.added |= memo.added;
  site.paces.resize(input->probes.size());
  for (size_t position = 0; position < input->probes.size(); ++position) {
    const Slot through = end_of(input->probes[position].second.batches);
    if (through != site.paces[position].through) site.paces[position] = {through, now};
    is_moving_ |= site.input && through > newest_;
    newest_ = std::max(newest_, through);
  }
  site.input = input;
  if (memo.got_batch && now - std::exchange(got_batch_at_, now) > stalled_after) lull_ended_at_ = now;
  // The first batch after a lull may open seconds of which the status knows nothing.
  const bool ends_lull = memo.got_batch && now - std::exchange(site.got_batch_at, now) > lull;
  // A second that is still open when the endings come to cover it would be judged, and turn final with no rows.
  site.news_by = ends_lull || memo.has_ended ? now : site.news_by.value_or(now + longest_silence);
}

void Survey::make_news(Site& site, SurveyMemo::Site& memo) const {
  if (!memo.outline || memo.outline->input != site.input || memo.outline->added != site.added)
    memo.outline = std::make_shared<const Outline>(timeline_, site.id, site.input, site.added);
  const auto seconds_of = [](const Outline& one) { return std::tie(one.near, one.reported, one.absent); };
  site.has_other_seconds = !site.outline || seconds_of(*site.outline) != seconds_of(*memo.outline);
  site.outline = memo.outline;
  site.added = {};
  site.news_by.reset();
  site.has_news = true;
}

Survey::Route Survey::sites(size_t lane_index) const {
  Route route{site(lane_index, 0), site(lane_index, 1)};
  for (const SitePlace end : ends_[lane_index]) {
    for (const SitePlace via : layout_[end].vias) {
      if (std::ranges::count(route, sites_[via].id, &Site::id) == 0) route.emplace_back(sites_[via]);
    }
  }
  return route;
}

bool Survey::has_stopped(SitePlace place, Nanos now) const {
  return std::ranges::any_of(sites_[place].paces, [&](const Pace& pace) {
    return now - std::max(pace.since, lull_ended_at_) >= stopped_after;
  });
}

Slot Survey::progress_of(const Site& site, Nanos now) const {
  Slot progress = latest_slot;
  for (const auto [through, since] : site.paces) {
    if (now - since < stalled_after && through >= front_ - most_lag_slots) progress = std::min(progress, through);
  }
  return progress;
}

}  // namespace sojourn::cluster
