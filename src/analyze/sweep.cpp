#include "analyze/sweep.h"

#include <map>
#include <set>

#include "analyze/panel.h"
#include "clock/blame.h"
#include "match/carriers.h"

namespace sojourn::analyze {
namespace {

/// What passes a tap up to so many seconds after a second can put that in doubt.
constexpr Second scouting_lead = 3;

Slot first_slot(const batch::Report& report) {
  const auto* gap = std::get_if<batch::Gap>(&report);
  return gap != nullptr ? gap->slots.begin : std::get<batch::Batch>(report).header.slot;
}

class Sweep {
 public:
  Sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds, const Listener& listener,
        const std::function<Result<>()>& on_contradiction, size_t slice_bytes_a_second)
      : network_(*network),
        feeds_(feeds),
        listener_(listener),
        on_contradiction_(on_contradiction),
        panel_(network, slice_bytes_a_second) {}

  Result<> run(std::span<const config::ProbeId> absent, Second& first_unjudged) {
    for (const config::ProbeId probe : absent) panel_.add(batch::Gap{probe, {earliest_slot, latest_slot}});
    for (Second second = second_of(earliest_slot);; ++second) {
      const auto next = next_second_with_a_batch(second);
      SOJOURN_TRY(next);
      if (!*next) return {};
      second = **next;
      // Feeding may raise the axis error, and the reach with it.
      for (Slot fed = earliest_slot; fed < needed_until(second);) SOJOURN_TRY(feed_before(fed = needed_until(second)));
      scout_ahead_of(second);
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

  [[nodiscard]] Slot needed_until(Second second) const {
    // A packet may pass a hub in the second before the one in which, by a loose clock, it left.
    if (has_hubs_) return match::reach(network_, second, 24h).end;
    return std::max(reach(second).end, first_slot_of(second + scouting_lead + 1) + 1);
  }

  void scout_ahead_of(Second second) {
    for (auto next = unscouted_.begin(); next != unscouted_.end() && next->first <= second + scouting_lead;) {
      panel_.scout(next->second, next->first);
      next = unscouted_.erase(next);
    }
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
    for (const batch::EncodedSlice& slice : batch.slices)
      unscouted.insert(*lanes.insert(batch::lane_of(batch.header.site, slice)).first);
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
    for (auto& [lane, judgement] : panel_.judge(lanes, second)) {
      if (judgement.settled != match::all_segments) return fail("second {} stayed open with all input given", second);
      for (size_t direction = 0; direction < 2; ++direction) {
        match::Verdict& verdict = judgement.verdicts.at(direction);
        const std::string& blame = judgement.clock_blame.at(direction);
        if (resists_timing(verdict) || blame.starts_with(clock::contradiction_blamed)) SOJOURN_TRY(on_contradiction_());
        if (!blame.empty() && degraded_.emplace(lane, direction).second) {
          listener_.on_warning(
              fmt::format("delay from {} to {} is degraded: {}", verdict.src_site, verdict.dst_site, blame));
        }
        for (const std::string& sentence : match::contradicted_circuits(verdict, network_)) {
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
  const std::function<Result<>()>& on_contradiction_;
  Panel panel_;
  std::map<Second, std::set<config::Lane>> lanes_by_second_;  // Has an entry for each held second with a batch.
  std::map<Second, std::set<config::Lane>> unscouted_;
  std::set<std::pair<config::Lane, size_t>> degraded_;
  std::set<std::tuple<std::string, std::string, std::string, match::Segment>> timed_;
  std::set<std::string> contradictions_;
  Nanos axis_error_{};
  uint64_t frames_ = 0;
};

}  // namespace

Result<> sweep(const config::NetworkPtr& network, std::deque<Feed>& feeds, std::span<const config::ProbeId> absent,
               const Listener& listener, const std::function<Result<>()>& on_contradiction, Second& first_unjudged) {
  size_t slice_bytes_a_second = 0;
  for (Feed& feed : feeds) {
    SOJOURN_TRY(feed.peek());
    slice_bytes_a_second += feed.slice_bytes_a_second();
  }
  return Sweep(network, feeds, listener, on_contradiction, slice_bytes_a_second).run(absent, first_unjudged);
}

}  // namespace sojourn::analyze
