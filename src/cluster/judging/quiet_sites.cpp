#include "cluster/judging/quiet_sites.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr size_t sites_for_a_second_of_patience = 50;
constexpr int patience_under_strain = 10;

void for_each_place(const boost::dynamic_bitset<>& places, const auto& visit) {
  for (size_t place = places.find_first(); place < places.size(); place = places.find_next(place))
    visit(static_cast<SitePlace>(place));
}

}  // namespace

QuietSites::QuietSites(const NetworkTimeline& timeline, Shard shard, const Survey& survey)
    : timeline_(timeline),
      layout_(timeline.sites_in(shard)),
      ends_(timeline.ends(shard)),
      survey_(survey),
      sites_(layout_.size()),
      to_skim_(layout_.size()),
      odd_(layout_.size()),
      gaining_(layout_.size()),
      awake_(ends_.size()) {
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    boost::dynamic_bitset<> hubs(sites_.size());
    for (const uint32_t index : layout_[place].lanes) {
      for (const SitePlace end : ends_[index]) {
        for (const SitePlace hub : layout_[end].vias) hubs[hub] |= std::ranges::count(ends_[index], hub) == 0;
      }
    }
    for_each_place(hubs, [&](SitePlace hub) {
      sites_[place].hubs.push_back(hub);
      sites_[hub].spokes.push_back(place);
    });
  }
}

void QuietSites::review(Moment moment, bool sweeping) {
  moment_ = std::move(moment);
  sweeping |= std::exchange(owes_sweep_, false);
  if (!sweeping && !survey_.has_news()) return;
  sweeping |= review_hours(sweeping);
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    const Survey::Site& news = survey_.at(place);
    if (!sweeping && !news.has_news) continue;
    sweeping || news.has_other_seconds || sites_[place].stranded_since ? review_site(place, sweeping)
                                                                       : review_reading(place);
  }
}

bool QuietSites::review_hours(bool sweeping) {
  if (sweeping) near_ = {};
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    if (sweeping || survey_.at(place).has_other_seconds) near_ |= survey_.at(place).outline->near;
  }
  const RangeSet before = std::exchange(near_hours_, whole_roll_ups(near_));
  if (sweeping || near_hours_ != before) known_hours_ = near_hours_ | whole_roll_ups(moment_.final->gained_since({}));
  return near_hours_ != before;
}

void QuietSites::review_site(SitePlace place, bool sweeping) {
  const Outline& outline = *survey_.at(place).outline;
  Site& site = sites_[place];
  if (sweeping) tidy(place);
  if (std::exchange(site.near_end, outline.near.hull().end) != outline.near.hull().end) site.near_end_at = moment_.now;
  if (layout_[place].lanes.empty()) return review_reading(place);
  const RangeSet unfinished = unfinished_at(place);
  const Second oldest = site.open.empty() ? latest_slot : site.open.hull().begin;
  site.open = outline.near & unfinished;
  if (site.open.overlaps({earliest_slot, oldest})) oldest_opened_ = std::min(oldest_opened_, site.open.hull().begin);

  site.odd = site.troubled;
  for (const RangeSet& absent : outline.absent) {
    if (!absent.empty()) site.odd |= absent & known_hours_;
  }
  site.odd |= timeline_.maybe_below_floors(layout_[place].id);
  site.odd &= unfinished;
  const RangeSet reported = outline.reported & unfinished & near_hours_;
  site.calm = reported & outline.near;
  RangeSet unseen = reported - outline.near;
  if (!unseen.empty()) {
    const RangeSet idle =
        unseen & outline.complete & SlotRange{earliest_slot, outline.may_resume_from} &
        closable_seconds(outline.near, moment_.now - site.near_end_at, moment_.present, moment_.roll_ups);
    site.calm |= idle;
    unseen -= idle;
  }
  site.calm -= site.odd;
  // The rest are stranded: they turn final only in the lanes whose other end has batches about then. A site that is
  // catching up may yet close them by itself.
  if (!site.stranded_since || site.near_end <= moment_.present)
    site.stranded_since = std::max(site.stranded_since.value_or(moment_.now), site.near_end_at);
  if (moment_.now - *site.stranded_since >= patience()) site.odd |= unseen;
  if (unseen.empty()) site.stranded_since.reset();
  site.late = survey_.has_stopped(place, moment_.now - patience()) ? late_seconds(place, unfinished) : RangeSet();
  if (!site.hubs.empty()) {
    for (const auto& [probe, usable] : outline.input->probes) {
      for (const batch::Gap& gap : usable.gaps) site.blind |= timeline_.readers(gap.slots, Reach::quiet) & site.open;
    }
    site.blind &= unfinished;
    site.odd |= held_up_by_hubs(site);
  }
  review_reading(place);
}

RangeSet QuietSites::awaiting(const Site& site, SitePlace hub) const {
  return sites_[hub].loose.empty() ? site.blind : site.blind | site.open;
}

RangeSet QuietSites::held_up_by_hubs(const Site& site) const {
  RangeSet seconds;
  for (const SitePlace hub : site.hubs) {
    const RangeSet waiting = awaiting(site, hub);
    if (!waiting.empty() && survey_.has_stopped(hub, moment_.now - patience()))
      seconds |= late_seconds(hub, waiting - survey_.at(hub).outline->unlisted);
  }
  return seconds;
}

void QuietSites::review_reading(SitePlace place) {
  const auto& probes = survey_.at(place).outline->input->probes;
  Site& site = sites_[place];
  site.has_news = true;
  site.unread = {};
  for (size_t position = 0; position < site.read.size(); ++position)
    site.unread |= probes[position].second.batches - site.read[position];
  RangeSet quiet = site.calm;
  if (!quiet.empty() && !site.unread.empty()) quiet -= timeline_.readers(site.unread, Reach::quiet);
  if (quiet != site.quiet || !site.spokes.empty()) {
    site.quiet = std::move(quiet);
    gains_beyond_ = nullptr;
  }
  mark(place);
}

/// How long it puts off waking lanes for seconds that can have no rows. When a large network starts or falls behind,
/// all of its sites look odd for a while, and waking every lane would keep it behind.
Nanos QuietSites::patience() const {
  return std::chrono::seconds(sites_.size() / sites_for_a_second_of_patience) *
         (moment_.thrifty ? patience_under_strain : 1);
}

RangeSet QuietSites::unfinished_at(SitePlace place) const {
  const ShardSite& listed = layout_[place];
  return listed.lanes.empty() ? RangeSet() : listed.seconds - moment_.final->of_site(listed.id);
}

void QuietSites::tidy(SitePlace place) {
  const auto& probes = survey_.at(place).outline->input->probes;
  Site& site = sites_[place];
  RangeSet unfinished = unfinished_at(place);
  site.troubled &= unfinished;
  for (const SitePlace spoke : site.spokes) unfinished |= unfinished_at(spoke);
  const RangeSet wanted = timeline_.reach(unfinished, Reach::quiet);
  site.read.resize(probes.size());
  for (size_t position = 0; position < probes.size(); ++position)
    site.read[position] = probes[position].second.batches - (wanted - site.read[position]);
}

RangeSet QuietSites::late_seconds(SitePlace place, const RangeSet& unfinished) const {
  RangeSet late = (near_ & unfinished) - survey_.at(place).outline->reported;
  return late.overlaps({earliest_slot, moment_.late_before}) ? late : RangeSet();
}

void QuietSites::mark(SitePlace place) {
  const Site& site = sites_[place];
  const auto has_lanes_asleep = [this](SitePlace one) { return sites_[one].lanes_awake < layout_[one].lanes.size(); };
  const bool may_wake_lanes = has_lanes_asleep(place) || std::ranges::any_of(site.spokes, has_lanes_asleep);
  if (to_skim_.test_set(place, may_wake_lanes && !site.unread.empty()) || to_skim_[place]) unread_.reset();
  gaining_[place] = has_lanes_asleep(place) && !site.quiet.empty();
  odd_[place] = !site.odd.empty() || !site.late.empty();
}

void QuietSites::note(std::span<const Contents::Batches> all) {
  boost::dynamic_bitset<> told(sites_.size());
  for (const Contents::Batches& batches : all) {
    const auto place =
        static_cast<SitePlace>(std::ranges::lower_bound(layout_, batches.site, {}, &ShardSite::id) - layout_.begin());
    Site& site = sites_[place];
    if (site.read.empty() || site.read[batches.position].contains(batches.slots)) continue;
    told.set(place);
    site.read[batches.position].add(batches.slots);
    batches.have_a_loose_clock ? void(site.loose.insert(batches.position)) : void(site.loose.erase(batches.position));
    if (layout_[place].lanes.empty()) continue;
    if (!batches.are_plain) site.troubled |= timeline_.readers(batches.slots, Reach::quiet);
    if ((!batches.would_see_departures || batches.have_a_loose_clock) && !site.hubs.empty())
      site.blind |= timeline_.readers(batches.slots, Reach::quiet);
    // When the settings change, all sites follow at the same second.
    const bool was_like_most = site.fingerprint && site.fingerprint == commonest_fingerprint();
    if (const auto before = std::exchange(site.fingerprint, batches.fingerprint); before != batches.fingerprint) {
      if (before && --sites_by_fingerprint_[*before] == 0) sites_by_fingerprint_.erase(*before);
      ++sites_by_fingerprint_[batches.fingerprint];
    }
    site.troubled |= check_fingerprint(seconds_with(batches.slots), batches.fingerprint,
                                       was_like_most ? batches.fingerprint : commonest_fingerprint());
  }
  for_each_place(told, [this](SitePlace place) {
    sites_[place].troubled.empty() ? review_reading(place) : review_site(place, false);
  });
}

uint64_t QuietSites::commonest_fingerprint() const {
  return std::ranges::max_element(sites_by_fingerprint_, {}, [](const auto& entry) { return entry.second; })->first;
}

RangeSet QuietSites::check_fingerprint(const RangeSet& seconds, uint64_t own, uint64_t likeliest) {
  if (fingerprints_[own].contains(seconds.hull())) return {};
  RangeSet fresh = seconds;
  for (const auto& [fingerprint, settled] : fingerprints_) fresh -= settled;
  fingerprints_[likeliest] |= fresh;
  return seconds - fingerprints_[own];
}

void QuietSites::forget_contents(const store::FinalRanges& final) {
  fingerprints_ = final.fingerprints;
  owes_sweep_ = true;
  gains_beyond_ = nullptr;
  for (SitePlace place = 0; place < sites_.size(); ++place) {
    Site& site = sites_[place];
    std::ranges::fill(site.read, RangeSet());
    site.quiet = {};
    mark(place);
  }
}

void QuietSites::note_lane(size_t lane_index, bool is_awake) {
  awake_[lane_index] = is_awake;
  gains_beyond_ = nullptr;
  for (const SitePlace place : ends_[lane_index]) {
    is_awake ? ++sites_[place].lanes_awake : --sites_[place].lanes_awake;
    mark(place);
    for (const SitePlace hub : sites_[place].hubs) mark(hub);
  }
}

RangeSet QuietSites::odd_seconds(size_t lane_index) const {
  const Site& low = site(lane_index, 0);
  const Site& high = site(lane_index, 1);
  // With over two probes, some segment may not read the one that is late. It turns final, and so do its roll-ups.
  return low.read.size() + high.read.size() > 2 ? low.odd | high.odd | low.late | high.late : low.odd | high.odd;
}

Nanos QuietSites::last_advance(size_t lane_index) const {
  const auto advance_of = [this](SitePlace place) { return std::pair(at(place).near_end, at(place).near_end_at); };
  auto last = advance_of(ends_[lane_index][0]);
  for (const SitePlace end : ends_[lane_index]) {
    last = std::max(last, advance_of(end));
    for (const SitePlace hub : layout_[end].vias) last = std::max(last, advance_of(hub));
  }
  return last.second;
}

void QuietSites::for_each_odd_lane(const std::function<void(uint32_t)>& visit) {
  if (odd_.none()) return;
  for_each_place(odd_, [&](SitePlace place) {
    for (const uint32_t index : layout_[place].lanes) {
      if ((site(index, 0).has_news || site(index, 1).has_news) && !odd_seconds(index).empty()) visit(index);
    }
  });
  for (Site& site : sites_) site.has_news = false;
}

RangeSet QuietSites::lacking(SitePlace place) const {
  const ShardSite& listed = layout_[place];
  if (sites_[place].lanes_awake == listed.lanes.size()) return {};
  return (near_ & listed.seconds) - moment_.final->of_site(listed.id);
}

const RangeSet& QuietSites::unread() const {
  if (unread_) return *unread_;
  RangeSet& all = unread_.emplace();
  for_each_place(to_skim_, [&](SitePlace place) { all |= sites_[place].unread; });
  return all;
}

std::vector<Skim> QuietSites::skims(SlotRange slots) const {
  std::vector<Skim> skims;
  for_each_place(to_skim_, [&](SitePlace place) {
    const Site& site = sites_[place];
    const SiteInputPtr& input = survey_.at(place).outline->input;
    for (uint32_t position = 0; position < site.read.size() && site.unread.overlaps(slots); ++position) {
      if (RangeSet unread = (input->probes[position].second.batches & slots) - site.read[position]; !unread.empty())
        skims.push_back({layout_[place].id, input, position, std::move(unread), site.lanes_awake > 0});
    }
  });
  return skims;
}

RangeSet QuietSites::gainable(SitePlace place) const {
  RangeSet seconds = sites_[place].quiet;
  for (const SitePlace hub : sites_[place].hubs) {
    const Outline& outline = *survey_.at(hub).outline;
    if (const RangeSet waiting = awaiting(sites_[place], hub); !waiting.empty())
      seconds -= waiting - outline.reported - outline.unlisted;
    if (!seconds.empty() && !sites_[hub].unread.empty()) seconds -= timeline_.readers(sites_[hub].unread, Reach::quiet);
  }
  return seconds;
}

const std::vector<std::pair<config::SiteId, RangeSet>>& QuietSites::gains(
    const std::shared_ptr<const store::FinalRanges>& final) const {
  if (gains_beyond_ == final) return gains_;
  gains_beyond_ = final;
  gains_.clear();
  for_each_place(gaining_, [&](SitePlace place) {
    const ShardSite& listed = layout_[place];
    const RangeSet fresh = gainable(place) - final->of_site(listed.id);
    RangeSet in_vain = fresh;
    for (auto index = listed.lanes.begin(); index != listed.lanes.end() && !in_vain.empty(); ++index) {
      if (awake_[*index]) continue;
      const SitePlace other = ends_[*index][ends_[*index][0] == place ? 1 : 0];
      in_vain -= gainable(other);
      if (!in_vain.empty()) in_vain -= final->of_site(layout_[other].id);
    }
    if (in_vain != fresh) gains_.emplace_back(listed.id, fresh - in_vain);
  });
  return gains_;
}

}  // namespace sojourn::cluster
