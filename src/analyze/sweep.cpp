#include "analyze/sweep.h"

#include <map>
#include <ranges>
#include <set>

#include "analyze/panel.h"
#include "clock/blame.h"
#include "match/carriers.h"

namespace sojourn::analyze {
namespace {

/// What passes a tap up to so many seconds after a second can put that in doubt.
constexpr Second scouting_lead = 3;
/// A clock that is seconds off shows only that much later. Scouts look no further back than this.
constexpr Second longest_scouting_lead = 15;

Slot first_slot(const batch::Report& report) {
  const auto* gap = std::get_if<batch::Gap>(&report);
  return gap != nullptr ? gap->slots.begin : std::get<batch::Batch>(report).header.slot;
}

class Sweep {
 public:
  Sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds, const Listener& listener, Placement& placement,
        size_t slice_bytes_a_second)
      : network_(*network),
        feeds_(feeds),
        listener_(listener),
        placement_(placement),
        panel_(network, slice_bytes_a_second) {}

  Result<> run(std::span<const config::ProbeId> absent, Second& first_unjudged) {
    for (const config::ProbeId probe : absent) panel_.add(batch::Gap{probe, {earliest_slot, latest_slot}});
    for (const config::Probe& probe : network_.probes) {
      if (probe.clock.source == config::ClockSource::declared && std::ranges::count(absent, probe.id) == 0)
        declared_.insert(probe.site);
    }
    for (Second second = second_of(earliest_slot);; ++second) {
      const auto next = next_second_with_a_batch(second);
      SOJOURN_TRY(next);
      if (!*next) return {};
      second = **next;
      SOJOURN_TRY(scout_ahead_of(second));
      if (second >= first_unjudged) SOJOURN_TRY(judge(second));
      first_unjudged = std::max(first_unjudged, second + 1);
      // A later second's reach may grow backwards too.
      panel_.forget({earliest_slot, match::reach(network_, second, 24h).begin});
      lanes_by_second_.erase(lanes_by_second_.begin(), lanes_by_second_.lower_bound(second_of(reach(second).begin)));
      if (listener_.on_progress) listener_.on_progress("matching", frames_);
    }
  }

 private:
  [[nodiscard]] SlotRange reach(Second second) const { return match::reach(network_, second, axis_error_); }

  [[nodiscard]] Slot needed_until(Second second, Second lead) const {
    // A packet may pass a hub in the second before the one in which, by a loose clock, it left.
    const Slot read = has_hubs_ ? match::reach(network_, second, 24h).end : reach(second).end;
    return std::max(read, first_slot_of(second + lead + 1) + 1);
  }

  Result<> scout_ahead_of(Second second) {
    for (Second lead = scouting_lead; lead <= longest_scouting_lead; ++lead) {
      // Feeding may raise the axis error, and the reach with it.
      for (Slot fed = earliest_slot; fed < needed_until(second, lead);)
        SOJOURN_TRY(feed_before(fed = needed_until(second, lead)));
      for (auto next = unscouted_.begin(); next != unscouted_.end() && next->first <= second + lead;) {
        for (const config::Lane lane : panel_.scout(next->second, next->first)) note_agreement(lane);
        next = unscouted_.erase(next);
      }
      if (!has_an_untried_clock(second)) break;
    }
    return {};
  }

  void note_agreement(config::Lane lane) {
    const config::SiteId kept = borne_out_.try_emplace(lane.low, lane.low).first->second;
    const config::SiteId merged = borne_out_.try_emplace(lane.high, kept).first->second;
    if (merged != kept) std::ranges::replace(borne_out_ | std::views::values, merged, kept);
  }

  /// That costs another reading, so it waits for traffic between declared clocks that no chain of lanes shows to agree.
  Result<> compare_captures_if_needed(const std::set<config::Lane>& lanes) {
    const auto is_in_doubt = [&](config::Lane lane) {
      return declared_.contains(lane.low) && declared_.contains(lane.high) &&
             (!borne_out_.contains(lane.low) || !borne_out_.contains(lane.high) ||
              borne_out_.at(lane.low) != borne_out_.at(lane.high));
    };
    if (has_compared_captures_ || std::ranges::none_of(lanes, is_in_doubt)) return {};
    has_compared_captures_ = true;
    const auto notices = placement_.expose_far_clocks();
    SOJOURN_TRY(notices);
    for (const match::TapNotice& notice : *notices) panel_.add(notice);
    return {};
  }

  /// Whether a site with a declared clock has lately begun to have traffic, and none of it has borne that clock out.
  [[nodiscard]] bool has_an_untried_clock(Second second) const {
    return std::ranges::any_of(debuts_, [&](const auto& debut) {
      return !borne_out_.contains(debut.first.first) && second < debut.second + longest_scouting_lead;
    });
  }

  Result<> feed_before(Slot end) {
    for (Feed& feed : feeds_) {
      for (;; feed.pop()) {
        const auto report = feed.peek();
        SOJOURN_TRY(report);
        if (*report == nullptr || first_slot(**report) >= end) break;
        std::visit([this](const auto& content) { panel_.add(content); }, **report);
        if (const auto* batch = std::get_if<batch::Batch>(*report)) note(*batch);
      }
    }
    return {};
  }

  void note(const batch::Batch& batch) {
    frames_ += batch.header.frames;
    axis_error_ = std::max(axis_error_, batch.header.clock.axis_error);
    std::set<config::Lane>& lanes = lanes_by_second_[second_of(batch.header.slot)];
    std::set<config::Lane>& unscouted = unscouted_[second_of(batch.header.slot)];
    for (const batch::EncodedSlice& slice : batch.slices) {
      const config::Lane lane = batch::lane_of(batch.header.site, slice);
      lanes.insert(lane);
      unscouted.insert(lane);
      if (!declared_.contains(lane.low) || !declared_.contains(lane.high)) continue;
      for (const config::SiteId site : {lane.low, lane.high}) {
        if (!borne_out_.contains(site))
          debuts_.try_emplace({site, site == batch.header.site}, second_of(batch.header.slot));
      }
    }
    for (const batch::Passing& passing : batch.header.passing)
      unscouted.insert(config::Lane::between(batch.header.site, passing.dst));
  }

  /// Leaps over gaps, which may be years long.
  Result<std::optional<Second>> next_second_with_a_batch(Second from) {
    for (;;) {
      if (const auto held = lanes_by_second_.lower_bound(from); held != lanes_by_second_.end()) return held->first;
      Slot next = latest_slot;
      for (Feed& feed : feeds_) {
        const auto report = feed.peek();
        SOJOURN_TRY(report);
        if (*report != nullptr) next = std::min(next, first_slot(**report));
      }
      if (next == latest_slot) return std::nullopt;
      SOJOURN_TRY(feed_before(next + 1));
    }
  }

  Result<> judge(Second second) {
    const SlotRange slots = reach(second);
    std::set<config::Lane> lanes;
    for (auto held = lanes_by_second_.lower_bound(second_of(slots.begin));
         held != lanes_by_second_.end() && first_slot_of(held->first) < slots.end; ++held) {
      lanes.insert(held->second.begin(), held->second.end());
    }
    SOJOURN_TRY(compare_captures_if_needed(lanes));
    for (auto& [lane, judgement] : panel_.judge(lanes, second)) {
      if (judgement.settled != match::all_segments) return fail("second {} stayed open with all input given", second);
      for (size_t direction = 0; direction < 2; ++direction) {
        match::Verdict& verdict = judgement.verdicts.at(direction);
        const std::string& blame = judgement.clock_blame.at(direction);
        if (resists_timing(verdict) || blame.starts_with(clock::contradiction_blamed))
          SOJOURN_TRY(placement_.refuse_swaps());
        if (!blame.empty() && degraded_.emplace(lane, direction).second) {
          listener_.on_warning(
              fmt::format("delay from {} to {} is degraded: {}", verdict.src_site, verdict.dst_site, blame));
        }
        for (const std::string& sentence : match::contradicted_routes(verdict, network_)) {
          if (contradictions_.insert(sentence).second) listener_.on_warning(sentence);
        }
        listener_.on_verdict(std::move(verdict));
      }
    }
    return {};
  }

  /// Whether packets cross a segment on which none has been timed yet.
  bool resists_timing(const match::Verdict& verdict) {
    bool resists = false;
    for (const match::SegmentVerdict& segment : verdict.segments) {
      for (const match::Entry& entry : segment.entries) {
        const std::tuple key(entry.from, verdict.src_site, verdict.dst_site, segment.segment);
        if (entry.path.timed > 0) timed_.insert(key);
        const bool doubts_clock = std::ranges::count(entry.circumstances.at(entry.path.circumstances).unknown_because,
                                                     Reason::clock_uncertain, &match::Cause::reason) > 0;
        resists |= (entry.path.counts.delivered > 0 || doubts_clock) && !timed_.contains(key);
      }
    }
    return resists;
  }

  const config::Network& network_;
  const bool has_hubs_ =
      std::ranges::any_of(network_.sites, [](const config::Site& site) { return !site.via.empty(); });
  std::deque<Feed>& feeds_;
  const Listener& listener_;
  Placement& placement_;
  Panel panel_;
  std::map<Second, std::set<config::Lane>> lanes_by_second_;  // Has an entry for each held second with a batch.
  std::map<Second, std::set<config::Lane>> unscouted_;
  std::set<config::SiteId> declared_;  // Those with a capture on a declared clock.
  /// Those whose clocks are seen to agree with another site's. All that agree map to the same one of them.
  std::map<config::SiteId, config::SiteId> borne_out_;
  bool has_compared_captures_ = false;
  /// When each site's traffic was first seen: by other sites' probes, and by its own.
  std::map<std::pair<config::SiteId, bool>, Second> debuts_;
  std::set<std::pair<config::Lane, size_t>> degraded_;
  std::set<std::tuple<std::string, std::string, std::string, match::Segment>> timed_;
  std::set<std::string> contradictions_;
  Nanos axis_error_{};
  uint64_t frames_ = 0;
};

}  // namespace

Result<> sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds, std::span<const config::ProbeId> absent,
               const Listener& listener, Placement& placement, Second& first_unjudged) {
  size_t slice_bytes_a_second = 0;
  for (Feed& feed : feeds) {
    SOJOURN_TRY(feed.peek());
    slice_bytes_a_second += feed.slice_bytes_a_second();
  }
  return Sweep(network, feeds, listener, placement, slice_bytes_a_second).run(absent, first_unjudged);
}

}  // namespace sojourn::analyze
