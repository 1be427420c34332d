#include "analyze/unchecked_ends.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

namespace sojourn::analyze {
namespace {

/// All times here are aligned.
struct Interval {
  Nanos begin{};
  Nanos end{};
};

/// Unset for a frame that is not used.
std::optional<Nanos> shift_at(uint64_t frame, const Alignment& alignment) {
  const auto stretch = std::ranges::upper_bound(alignment, frame, {}, &Stretch::end_frame);
  return stretch != alignment.end() && frame >= stretch->first_frame ? std::optional(stretch->shift) : std::nullopt;
}

void for_each_aligned(const Timeline& timeline, const Alignment& alignment, const auto& visit) {
  for (const Landmark& mark : timeline.landmarks) {
    if (const auto shift = shift_at(mark.frame, alignment)) visit(mark.digest, mark.stamp + *shift);
  }
}

/// The free captures of one site.
class FreeSite {
 public:
  FreeSite(std::span<const Timeline> timelines, std::span<const Alignment> alignments, std::vector<size_t> own)
      : timelines_(timelines), alignments_(alignments), own_(std::move(own)) {}

  [[nodiscard]] UncheckedEnds unchecked_ends() const {
    const std::vector<Interval> silences = shared_silences();
    const std::optional<Interval> checked = silences.empty() ? std::nullopt : borne_out();
    UncheckedEnds ends;
    for (const Interval& silence : checked ? silences : std::vector<Interval>()) {
      if (silence.begin >= checked->end) {
        ends.from = std::min(ends.from, second_of(slot_at(silence.begin)));
      } else if (silence.end <= checked->begin) {
        ends.until = std::max(ends.until, second_of(slot_at(silence.end)) + 1);
      } else {
        continue;
      }
      const auto size = std::chrono::ceil<std::chrono::milliseconds>(silence.end - silence.begin).count();
      ends.most_ms = std::max(ends.most_ms, static_cast<uint32_t>(std::min<int64_t>(size, INT32_MAX)));
    }
    return ends;
  }

 private:
  /// Holes in one capture's stamps, cut down to the longest part in which no other has a landmark.
  [[nodiscard]] std::vector<Interval> shared_silences() const {
    std::vector<Interval> silences;
    for (const size_t index : own_) {
      for (const Break& hole : timelines_[index].breaks.value_or(std::span<const Break>())) {
        const auto shift = shift_at(hole.frame, alignments_[index]);
        // Where the shift changes, shared packets have shown the step.
        if (hole.size > most_wander && shift && shift == shift_at(hole.frame - 1, alignments_[index]))
          silences.push_back({hole.stamp - hole.size + *shift, hole.stamp + *shift});
      }
    }
    if (silences.empty()) return silences;
    std::vector<Nanos> heard;
    for (const size_t index : own_)
      for_each_aligned(timelines_[index], alignments_[index], [&](uint64_t, Nanos time) { heard.push_back(time); });
    std::ranges::sort(heard);
    for (Interval& silence : silences) {
      Interval longest;
      Nanos last = silence.begin;
      for (auto next = std::ranges::upper_bound(heard, last); last < silence.end; ++next) {
        const Nanos time = next != heard.end() ? std::min(*next, silence.end) : silence.end;
        if (time - last > longest.end - longest.begin) longest = {last, time};
        if (next == heard.end()) break;
        last = time;
      }
      silence = longest;
    }
    std::erase_if(silences, [](const Interval& silence) { return silence.end - silence.begin <= most_wander; });
    return silences;
  }

  /// From the first packet that another clock stamped too, at about the usual distance, to the last.
  [[nodiscard]] std::optional<Interval> borne_out() const {
    // By digest: how far the nearest other stamp lies from the site's own, and that.
    boost::unordered_flat_map<uint64_t, std::pair<Nanos, Nanos>> stamped;
    for (const size_t index : own_) {
      for_each_aligned(timelines_[index], alignments_[index],
                       [&](uint64_t digest, Nanos time) { stamped.try_emplace(digest, Nanos::max(), time); });
    }
    for (size_t index = 0; index < timelines_.size(); ++index) {
      if (std::ranges::count(own_, index) > 0) continue;
      for_each_aligned(timelines_[index], alignments_[index], [&](uint64_t digest, Nanos time) {
        if (const auto own = stamped.find(digest); own != stamped.end())
          own->second.first = std::min(own->second.first, abs(time - own->second.second));
      });
    }
    std::vector<std::pair<Nanos, Nanos>> distances_and_times;
    for (const auto& [digest, one] : stamped) {
      if (one.first != Nanos::max()) distances_and_times.push_back(one);
    }
    if (distances_and_times.empty()) return std::nullopt;
    const auto usual = distances_and_times.begin() + std::ssize(distances_and_times) / 2;
    std::ranges::nth_element(distances_and_times, usual);
    Interval checked{usual->second, usual->second};
    for (const auto& [distance, time] : distances_and_times) {
      if (distance <= usual->first + most_wander)
        checked = {std::min(checked.begin, time), std::max(checked.end, time)};
    }
    return checked;
  }

  std::span<const Timeline> timelines_;
  std::span<const Alignment> alignments_;
  std::vector<size_t> own_;
};

}  // namespace

std::vector<UncheckedEnds> find_unchecked_ends(std::span<const Timeline> timelines,
                                               std::span<const Alignment> alignments) {
  std::vector<UncheckedEnds> ends(timelines.size());
  if (std::ranges::none_of(timelines, &Timeline::declared)) return ends;
  std::map<config::SiteId, std::vector<size_t>> free_captures;
  for (size_t index = 0; index < timelines.size(); ++index) {
    if (!timelines[index].declared) free_captures[timelines[index].site].push_back(index);
  }
  for (const auto& [site, own] : free_captures) {
    const UncheckedEnds found = FreeSite(timelines, alignments, own).unchecked_ends();
    for (const size_t index : own) ends[index] = found;
  }
  return ends;
}

}  // namespace sojourn::analyze
