#include "analyze/placement.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <future>
#include <set>

#include "analyze/rhythm.h"
#include "analyze/swaps.h"
#include "analyze/unchecked_ends.h"
#include "match/notices/contradictions.h"

namespace sojourn::analyze {
namespace {

constexpr size_t most_landmarks_in_all = 2'000'000;
/// Captures that were started or stopped together do so within this, on clocks that agree.
constexpr Nanos together = 1s;
/// Landmarks that are further apart than this, on average, can leave too few on one side of a step.
constexpr Nanos thin_spacing = 20ms;
/// Any row whose clock has no source may be this far off, and need not say so.
constexpr Nanos unstated_leeway = 250ms;
/// Scouts measure a smaller offset between two declared clocks themselves.
constexpr Nanos beyond_scouts = 12s;

/// Identical packets that took different carriers pass each hand-off once, and would meet each other. A tap that saw
/// both knows.
void drop_known_twins(std::vector<Survey>& surveys) {
  boost::unordered_flat_set<uint64_t> twins;
  for (const Survey& survey : surveys) {
    // Where most recur, it is the tap that repeats them.
    if (survey.recurring.size() < survey.landmarks.size())
      twins.insert(survey.recurring.begin(), survey.recurring.end());
  }
  for (Survey& survey : surveys)
    std::erase_if(survey.landmarks, [&](const Landmark& mark) { return twins.contains(mark.digest); });
}

void add_landmarks(Survey& survey, std::span<const Landmark> more) {
  survey.landmarks.insert(survey.landmarks.end(), more.begin(), more.end());
  std::ranges::stable_sort(survey.landmarks, {}, &Landmark::frame);
}

/// Only shared packets show a step. Without them, any break in a capture's stamps may be one. 0 if it has none.
Nanos largest_possible_step(std::span<const Break> breaks) {
  Nanos largest{};
  for (const Break& one : breaks) largest = std::max(largest, abs(one.size));
  // A step back is larger than it looks, by the silence in which it falls.
  return largest > most_wander ? largest + most_wander : 0ns;
}

/// Whether a break parts busy traffic, as a step does and a lull does not.
bool is_abrupt(const Survey& survey, const Break& one) {
  constexpr ptrdiff_t busy = 32;
  const std::vector<Landmark>& marks = survey.landmarks;
  const auto next = std::ranges::lower_bound(marks, one.frame, {}, &Landmark::frame);
  return abs(one.size) > most_wander && next - marks.begin() >= busy && marks.end() - next >= busy &&
         next[-1].stamp - next[-busy].stamp < abs(one.size) && next[busy - 1].stamp - next->stamp < abs(one.size);
}

/// The abrupt breaks of one capture that come before its first shared packet, or after its last.
std::vector<Break> unchecked_breaks(const Survey& survey, std::span<const Survey> all) {
  std::vector<Break> breaks;
  std::ranges::copy_if(survey.breaks, std::back_inserter(breaks), std::bind_front(is_abrupt, std::cref(survey)));
  if (breaks.empty()) return breaks;
  boost::unordered_flat_set<uint64_t> others;
  for (const Survey& other : all) {
    if (&other == &survey) continue;
    for (const Landmark& mark : other.landmarks) others.insert(mark.digest);
  }
  uint64_t first = UINT64_MAX;
  uint64_t last = 0;
  for (const Landmark& mark : survey.landmarks) {
    if (!others.contains(mark.digest)) continue;
    first = std::min(first, mark.frame);
    last = mark.frame;
  }
  std::erase_if(breaks, [&](const Break& one) { return first < one.frame && one.frame <= last; });
  return breaks;
}

/// Places one capture that is adrift, and that its rhythm puts elsewhere. False if there is none.
bool place_by_rhythm(std::span<Timeline> timelines, const std::vector<size_t>& adrift,
                     std::span<const Alignment> alignments, std::set<std::pair<size_t, size_t>>& tried) {
  for (const size_t lone : adrift) {
    if (timelines[lone].placed || alignments[lone].size() > 1) continue;
    for (size_t i = 0; i < timelines.size(); ++i) {
      if (std::ranges::count(adrift, i) > 0 || timelines[i].site == timelines[lone].site || alignments[i].size() > 1)
        continue;
      if (!tried.emplace(lone, i).second) continue;
      const auto shift = shift_by_rhythm(timelines[lone].landmarks, timelines[i].landmarks, alignments[i][0].shift);
      if (!shift || *shift == alignments[lone][0].shift) continue;
      timelines[lone].placed = {{.shift = *shift}};
      return true;
    }
  }
  return false;
}

/// A small leeway is not stated by itself, but an error that is stated must cover it.
void add_leeway(Nanos exact, size_t capture, std::map<size_t, Nanos>& guessed, UncheckedEnds& ends) {
  const auto leeway = std::chrono::ceil<std::chrono::milliseconds>(exact);
  if (leeway > unstated_leeway || (guessed.contains(capture) && guessed[capture] > 0ns)) {
    guessed[capture] += leeway;
  } else if (ends.most_ms > 0) {
    ends.most_ms += static_cast<uint32_t>(leeway.count());
  }
}

}  // namespace

packet::SamplerSettings settings_for(const Capture& capture, packet::SamplerSettings sampling) {
  sampling.site = sampling.network->probe(capture.probe)->site;
  sampling.probe = capture.probe;
  return sampling;
}

Result<std::vector<Alignment>> Placement::align_captures() {
  const auto is_declared = [&](const Capture& capture) {
    return probe_of(capture).clock.source == config::ClockSource::declared;
  };
  if (std::ranges::all_of(captures_, is_declared)) return std::vector<Alignment>(captures_.size(), {Stretch{}});
  SOJOURN_TRY(refuse_swaps());
  SOJOURN_TRY(survey_unsampled_if_thin());
  for (const std::string& warning : lookout_.take_warnings()) listener_.on_warning(warning);
  // Declared clocks that have only others' packets must place the rest by those.
  if (std::ranges::none_of(timelines(), [](const Timeline& one) { return one.declared && !one.landmarks.empty(); })) {
    for (size_t i = 0; i < captures_.size(); ++i) {
      if (is_declared(captures_[i])) add_landmarks(surveys_[i], std::exchange(surveys_[i].passing, {}));
    }
  }
  std::vector<size_t> adrift;
  std::vector<size_t> unmet;  // No shared packet ties them, though their rhythm may.
  std::map<size_t, Nanos> guessed;
  std::vector<Nanos> leeways(captures_.size());
  Nanos inherited{};
  const auto align_all = [&](const std::vector<Timeline>& all) {
    adrift.clear();
    // One with no landmark still has rows to place, or a time for which it vouches. With none declared, the first
    // stands for true time, unless it is a hub's and an end can.
    const bool may_place_first =
        std::ranges::any_of(captures_, is_declared) ||
        (!surveys_[0].passing.empty() && !std::ranges::all_of(all, std::ranges::empty, &Timeline::landmarks));
    for (size_t i = may_place_first ? 0 : 1; i < all.size(); ++i) {
      if (!all[i].declared && all[i].landmarks.empty()) adrift.push_back(i);
    }
    return align(
        all, [&](size_t index) { adrift.push_back(index); },
        // The fastest packets are taken to have arrived within the loss wait.
        [&](size_t index, int guesses) { guessed[index] = inherited + guesses * sampling_.network->loss_wait; },
        [&](size_t index, Nanos leeway) { leeways[index] = leeway; });
  };
  std::vector<Alignment> alignments = align_all(timelines());
  if (!adrift.empty()) {
    // Whatever places these may be one of those.
    for (const auto& [index, error] : guessed) inherited = std::max(inherited, error);
    for (const size_t index : adrift) {
      if (inherited > 0ns) guessed[index] = inherited;
    }
    std::vector<Timeline> again = timelines();
    for (size_t i = 0; i < again.size(); ++i) {
      if (std::ranges::count(adrift, i) == 0 && !again[i].landmarks.empty()) again[i].placed = alignments[i];
      again[i].leeway = leeways[i];
    }
    SOJOURN_TRY(add_landmarks_of_data());
    for (const size_t index : adrift) add_landmarks(surveys_[index], std::exchange(surveys_[index].passing, {}));
    for (size_t i = 0; i < again.size(); ++i) again[i].landmarks = surveys_[i].landmarks;
    alignments = align_all(again);
    unmet = adrift;
    std::set<std::pair<size_t, size_t>> tried;
    while (place_by_rhythm(again, adrift, alignments, tried)) alignments = align_all(again);
    SOJOURN_TRY(judge_adrift(adrift, alignments));
  }
  // One of its ends is stamped within `together` of another capture's, and is taken to have truly been as near.
  for (const size_t index : adrift) guessed[index] += 2 * together;
  std::vector<UncheckedEnds> ends = find_unchecked_ends(timelines(), alignments);
  for (size_t i = 0; i < captures_.size(); ++i) {
    if (is_declared(captures_[i])) continue;
    const Nanos step = largest_possible_step(
        std::ranges::count(unmet, i) > 0 ? surveys_[i].breaks : unchecked_breaks(surveys_[i], surveys_));
    if (step > 0ns) ends[i] = {};
    if (step > 0ns || ends[i].most_ms > 0) guessed[i] += step;
    add_leeway(leeways[i], i, guessed, ends[i]);
  }
  for (const auto& [i, error] : guessed) {
    // With no true time to go by, its own stamps are as good as the first capture's.
    if (std::ranges::none_of(captures_, is_declared) && alignments[i] == Alignment{Stretch{}}) continue;
    TimeError& stated = guessed_[probe_of(captures_[i]).name];
    stated.most_ms = static_cast<uint32_t>(std::min<int64_t>(error / 1ms, UINT32_MAX));
    stated.ends = ends[i];
    stated.is_idle = !surveys_[i].has_samples && std::ranges::count(adrift, i) > 0;
    for (const Stretch& stretch : alignments[i]) stated.shifts.push_back(stretch.shift);
  }
  for (size_t i = 0; i < captures_.size(); ++i) warn_of_moves(captures_[i], alignments[i]);
  return alignments;
}

Result<> Placement::survey_all(const packet::SamplerSettings& sampling) {
  SOJOURN_TRY(read_all([&](size_t i) {
    return survey(captures_[i], settings_for(captures_[i], sampling), most_landmarks_in_all / captures_.size(),
                  lookout_)
        .map([&](Survey found) {
          if (sampling.network != sampling_.network) found.has_samples = surveys_[i].has_samples;
          surveys_[i] = std::move(found);
        });
  }));
  drop_known_twins(surveys_);
  return {};
}

/// Files hold the packets that sampling passes over, and those place a clock as well as any.
Result<> Placement::survey_unsampled_if_thin() {
  bool is_thin = false;
  for (size_t i = 0; i < captures_.size(); ++i) {
    const Survey& found = surveys_[i];
    is_thin |= probe_of(captures_[i]).clock.source != config::ClockSource::declared &&
               4 * found.landmarks.size() < most_landmarks_in_all / captures_.size() &&
               std::ssize(found.landmarks) * thin_spacing <= abs(found.last - found.first);
  }
  if (!is_thin || sampling_.network->one_in == 1) return {};
  const auto unsampled = std::make_shared<config::Network>(*sampling_.network);
  unsampled->one_in = 1;
  unsampled->watches.clear();
  packet::SamplerSettings sampling = sampling_;
  sampling.network = unsampled;
  return survey_all(sampling);
}

Result<> Placement::refuse_swaps() {
  if (!surveys_.empty()) return {};
  surveys_.resize(captures_.size());
  SOJOURN_TRY(survey_all(sampling_));
  const auto swapped = find_swapped(timelines());
  if (!swapped) return {};
  const Capture& one = captures_[swapped->first];
  const Capture& other = captures_[swapped->second];
  return fail(
      "the captures seem to be swapped: between {} (given for {}) and {} (given for {}), packets arrive before they "
      "leave. Check each --capture, and the sites' prefixes and the probes' positions",
      one.label, probe_of(one).name, other.label, probe_of(other).name);
}

Result<std::vector<match::TapNotice>> Placement::expose_far_clocks() {
  SOJOURN_TRY(refuse_swaps());
  std::vector<match::TapNotice> notices;
  const auto tell = [&](const config::Probe& own, const config::Probe& other, match::Time lead) {
    const bool is_one_site = own.site == other.site;
    const auto what = is_one_site ? match::Contradiction{.lead = std::abs(lead)}
                                  : match::Contradiction{match::Contradiction::tag_of(other.site), lead};
    for (const Capture& capture : captures_) {
      if (is_one_site ? capture.probe == own.id : probe_of(capture).site == own.site)
        notices.push_back(
            {capture.probe, {{earliest_slot, latest_slot}, batch::Notice::Kind::wrong_source, what.trait()}});
    }
  };
  std::set<config::Lane> named;
  for (const auto& [i, j, by] : find_far_apart(timelines(), beyond_scouts)) {
    // Captures that miss each other wholly may hold two runs of the same test traffic.
    if (surveys_[i].first > surveys_[j].last) continue;
    const config::Probe& ahead = probe_of(captures_[i]);
    const config::Probe& behind = probe_of(captures_[j]);
    const match::Time lead = std::min<match::Time>(by / 1us, match::largest_lead);
    tell(ahead, behind, lead);
    tell(behind, ahead, -lead);
    if (!named.insert(config::Lane::between(ahead.site, behind.site)).second) continue;
    listener_.on_warning(fmt::format(
        "the declared clock of {} is about {:.0f} s ahead of that of {}. Correct the wrong one's stamps with "
        "`editcap -t`, or do not declare it",
        ahead.name, std::chrono::duration<double>(by).count(), behind.name));
  }
  return notices;
}

std::vector<Timeline> Placement::timelines() const {
  std::vector<Timeline> timelines;
  for (size_t i = 0; i < captures_.size(); ++i) {
    const config::ClockSettings& clock = probe_of(captures_[i]).clock;
    const bool is_declared = clock.source == config::ClockSource::declared;
    timelines.push_back({.declared = is_declared,
                         .landmarks = surveys_[i].landmarks,
                         .setback = surveys_[i].setback,
                         .declared_error = is_declared ? clock.max_error : 0ns,
                         .breaks = surveys_[i].breaks,
                         .all_breaks = surveys_[i].all_breaks,
                         .site = probe_of(captures_[i]).site,
                         .tick = surveys_[i].tick});
  }
  return timelines;
}

Result<> Placement::read_all(const std::function<Result<>(size_t)>& read) const {
  std::vector<std::future<Result<>>> readings;
  readings.reserve(captures_.size());
  for (size_t i = 0; i < captures_.size(); ++i) readings.push_back(std::async(std::launch::async, read, i));
  for (std::future<Result<>>& reading : readings) {
    while (reading.wait_for(200ms) != std::future_status::ready) {
      if (listener_.on_progress) listener_.on_progress("reading", lookout_.frames());
    }
    SOJOURN_TRY(reading.get());
  }
  return {};
}

Result<> Placement::add_landmarks_of_data() {
  return read_all([&](size_t i) {
    return survey_data(captures_[i], settings_for(captures_[i], sampling_), most_landmarks_in_all / captures_.size())
        .map([&](const std::vector<Landmark>& more) { add_landmarks(surveys_[i], more); });
  });
}

/// All that is left to go by is when the captures begin and end.
Result<> Placement::judge_adrift(const std::vector<size_t>& adrift, const std::vector<Alignment>& alignments) const {
  const auto ends_of = [&](size_t i) {
    return std::pair(surveys_[i].first + alignments[i].front().shift, surveys_[i].last + alignments[i].back().shift);
  };
  for (const size_t lone : adrift) {
    bool coincides = false;
    for (size_t i = 0; i < captures_.size(); ++i) {
      coincides |= std::ranges::count(adrift, i) == 0 && (abs(ends_of(i).first - ends_of(lone).first) < together ||
                                                          abs(ends_of(i).second - ends_of(lone).second) < together);
    }
    const Capture& capture = captures_[lone];
    if (!coincides && surveys_[lone].has_samples) {
      return fail(
          "{}: nothing places it in time: it shares no packet with the other captures, and starts and ends at other "
          "times. If its stamps are right, declare the clock of {}, as in clock = {{ source = \"declared\", "
          "max_error_us = 50000 }}; otherwise correct them with `editcap -t`",
          capture.label, probe_of(capture).name);
    }
    listener_.on_warning(fmt::format(
        "{}: no shared packet ties its clock to the others', so its rows follow its own stamps", capture.label));
  }
  return {};
}

void Placement::warn_of_moves(const Capture& capture, const Alignment& alignment) const {
  if (alignment.front().shift != 0ns) {
    listener_.on_warning(
        fmt::format("{}: its clock is about {:+.2f} s from the others', so its packets were moved by as much",
                    capture.label, -std::chrono::duration<double>(alignment.front().shift).count()));
  }
  if (alignment.size() > 1)
    listener_.on_warning(
        fmt::format("{}: its clock stepped or drifted far, {} times", capture.label, alignment.size() - 1));
}

}  // namespace sojourn::analyze
