#include "cluster/judging/survey.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// A probe that is this quiet, or this far behind the rest, does not hold back its lanes. Any other is only late, as
/// all are when the cluster is busy. Judging without it would have to be done again, and keep the cluster busy.
constexpr Nanos stalled_after = 2s;
constexpr Slot most_lag_slots = 7 * slots_per_second;
constexpr Slot usual_lag_slots = 6;
constexpr Nanos lull = 750ms;
/// A slot reaches a site in many steps, and only the last lets its lanes go on. Other changes are news after this long.
constexpr Nanos longest_silence = 200ms;
constexpr Nanos pace_check_period = 100ms;

Slot end_of(const RangeSet& slots) { return slots.empty() ? earliest_slot : slots.hull().end; }

RangeSet seconds_with(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots) seconds.add({second_of(range.begin), second_of(range.end - 1) + 1});
  return seconds;
}

}  // namespace

Survey::Survey(const Atlas& atlas, Shard shard) : atlas_(atlas), shard_(shard) {
  std::map<config::SiteId, uint32_t> places;
  const auto place_of = [&](config::SiteId id) {
    const auto [place, is_new] = places.try_emplace(id, sites_.size());
    if (is_new) sites_.push_back({.id = id});
    return place->second;
  };
  for (const LaneLife& life : atlas.lanes(shard))
    std::ranges::transform(atlas.sites_of(life.lane), std::back_inserter(routes_.emplace_back()), place_of);
}

void Survey::update(const Coverage& coverage, Nanos wall_now, bool reader_waits) {
  const Coverage::Vantage vantage = coverage.vantage(shard_);
  for (Site& site : sites_) {
    if (std::exchange(site.has_news, false)) site.changed = site.changed_widely = site.filled = {};
    if (const SiteInputPtr& input = coverage.site(vantage, site.id); input != site.input)
      take_in(site, input, vantage.now);
  }
  front_ = std::min(is_moving_ ? newest_ : latest_slot, slot_at(wall_now));
  const bool checks_paces = vantage.now - paces_checked_at_ >= pace_check_period;
  if (checks_paces) paces_checked_at_ = vantage.now;
  has_news_ = false;
  for (Site& site : sites_) {
    if (!site.news_by && !checks_paces) continue;
    const Slot progress = progress_of(site, vantage.now);
    const bool is_awaited = reader_waits && site.added.overlaps({earliest_slot, slot_at(wall_now) - usual_lag_slots});
    if (std::exchange(site.progress, progress) != progress || is_awaited ||
        vantage.now >= site.news_by.value_or(Nanos::max()))
      make_news(site);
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

void Survey::take_in(Site& site, SiteInputPtr input, Nanos now) {
  static const Usable nothing;
  site.paces.resize(input->probes.size());
  bool got_batch = false;
  bool has_ended = false;
  for (size_t place = 0; place < input->probes.size(); ++place) {
    const Usable& usable = input->probes[place].second;
    const Usable& before = site.input ? site.input->probes[place].second : nothing;
    got_batch |= usable.known != before.known;
    has_ended |= usable.may_resume && !before.may_resume;
    site.added |= (usable.covered - before.covered) | (usable.batches - before.batches);
    const Slot through = end_of(usable.batches);
    if (through != site.paces[place].through) site.paces[place] = {through, now};
    is_moving_ |= site.input && through > newest_;
    newest_ = std::max(newest_, through);
  }
  site.input = std::move(input);
  // The first batch after a lull may open seconds of which the status knows nothing.
  const bool ends_lull = got_batch && now - std::exchange(site.got_batch_at, now) > lull;
  // A second that is still open when the endings come to cover it would be judged, and turn final with no rows.
  site.news_by = ends_lull || has_ended ? now : site.news_by.value_or(now + longest_silence);
}

void Survey::make_news(Site& site) const {
  site.changed = atlas_.readers(site.added, Reach::usual);
  site.changed_widely = atlas_.readers(site.added, Reach::widest);
  site.filled = seconds_with(site.added);
  RangeSet known;
  RangeSet replayed;
  RangeSet holes;
  for (const auto& [probe, usable] : site.input->probes) {
    known |= usable.known;
    replayed |= usable.replayed;
    if (usable.batches.range_count() > 1) holes |= RangeSet(usable.batches.hull()) - usable.covered;
  }
  site.near = atlas_.readers(known, Reach::usual);
  site.replayed = atlas_.readers(replayed, Reach::widest);
  // Seconds after the last batch have no rows. They are left idle, since streams that have all ended may be back.
  const bool may_resume =
      std::ranges::any_of(site.input->probes, [](const auto& probe) { return probe.second.may_resume; });
  site.may_resume_from = may_resume && !known.empty() ? second_of(end_of(known) - 1) + 1 : latest_slot;
  site.near -= SlotRange{site.may_resume_from, latest_slot};
  site.complete = site.nearly_complete = site.holed = site.unlisted = {};
  for (const Era& era : atlas_.eras()) {
    const config::Site* then = era.network->site(site.id);
    if (then == nullptr) {
      site.unlisted |= era.seconds;
      continue;
    }
    RangeSet slots(all_time);
    for (const auto& [probe, usable] : site.input->probes) {
      if (std::ranges::count(then->probes, probe) > 0) slots &= usable.covered;
    }
    site.complete |= era.seconds_within(slots, era.reach(0, Reach::usual));
    site.nearly_complete |= era.seconds_within(slots, era.likely_reach(0));
    if (!holes.empty())
      site.holed |= RangeSet(era.seconds) - era.seconds_within(RangeSet(all_time) - holes, era.likely_reach(0));
  }
  find_silences(site);
  site.added = {};
  site.news_by.reset();
  site.has_news = true;
}

void Survey::find_silences(Site& site) const {
  site.unheard = site.absent = {};
  for (const auto& [id, usable] : site.input->probes) {
    RangeSet gaps;
    for (const batch::Gap& gap : usable.gaps) gaps.add(gap.slots);
    const RangeSet absent = seconds_with(gaps & usable.term);
    const RangeSet unheard = seconds_with(RangeSet(usable.term) - usable.covered);
    for (const Era& era : atlas_.eras()) {
      if (!absent.overlaps(era.seconds) && !unheard.overlaps(era.seconds)) continue;
      const config::Probe* probe = era.network->probe(id);
      if (probe == nullptr || probe->site != site.id) continue;
      for (const config::Position position : {config::Position::edge, config::Position::handoff}) {
        const auto is_there = [&](config::ProbeId other) { return era.network->probe(other)->position == position; };
        if (probe->position != position && std::ranges::any_of(era.network->site(site.id)->probes, is_there)) continue;
        site.absent.at(static_cast<size_t>(position)) |= absent & era.seconds;
        site.unheard.at(static_cast<size_t>(position)) |= unheard & era.seconds;
      }
    }
  }
}

Slot Survey::progress_of(const Site& site, Nanos now) const {
  Slot progress = latest_slot;
  for (const auto [through, since] : site.paces) {
    if (now - since < stalled_after && through >= front_ - most_lag_slots) progress = std::min(progress, through);
  }
  return progress;
}

}  // namespace sojourn::cluster
