#include "match/fate/twins/senders.h"

namespace sojourn::match {
namespace {

/// Two equal gaps that are shorter may be a copy's and a twin's, by chance.
constexpr Time longest_trail = 500'000;
constexpr ptrdiff_t fewest_that_mingle = 4;

/// Makes copies of the rest. Returns how far they trail, with some room.
Time keep_the_first(std::vector<Passage>& senders) {
  const Time echo = senders.back().at - senders.front().at + copy_spacing;
  for (const Passage& copy : std::span(senders).subspan(1)) senders[0].copies += 1 + copy.copies;
  senders.resize(1);
  return echo;
}

/// Even where few packets pass two probes, that is the likeliest reading if nothing else speaks for twins.
bool are_mirror_images(const Habits& habits, std::span<const Passage> senders) {
  return std::cmp_equal(size_of(nodes_of(senders)), senders.size()) && habits.at_once &&
         senders.back().at - senders.front().at <= *habits.at_once;
}

/// No earlier stage can tell the first one's copies from packets, so the far stage is asked.
void drop_copies_at_first_stage(const Window& window, Survey& survey, Origins& origins, const Group& group,
                                std::span<const Passage> arrivals, std::vector<Passage>& senders) {
  const Habits& habits = survey.habits(window.from);
  const bool are_images = are_mirror_images(habits, senders) && !survey.sends_runs(window.from, group.flow) &&
                          (arrivals.size() < 2 || origins.is_mirrored(window.from, group.flow));
  if (are_images) return static_cast<void>(keep_the_first(senders));
  // The tap's own habit has counted them already.
  const auto is_whole = [&](const Passage& sender) {
    return (habits.mirrored || sender.seen_by == senders[0].seen_by) && (sender.seen_by & ~habits.trailing) == 0 &&
           sender.copies > 0;
  };
  if (!std::ranges::all_of(senders, is_whole) && Doubling::may_explain(senders))
    survey.doubling().sort_out(group, arrivals, senders);
}

/// Repeats that an earlier stage saw only once were made on the way. Returns how far they trail, with some room.
Time drop_copies_made_upstream(const Pairing& upstream, bool may_be_twins, std::vector<Passage>& senders) {
  Time echo = 0;
  size_t kept = 0;
  std::vector<size_t> places(upstream.originals.size());
  for (size_t index = 0; index < senders.size(); ++index) {
    const Passage sender = senders[index];
    if (upstream.arrivals[index] == Pairing::Arrival::copy && !may_be_twins) {
      const bool is_named = !places.empty() && upstream.originals[index] != Pairing::none;
      Passage& original = senders[is_named ? places[upstream.originals[index]] : kept - 1];
      if (!is_named) echo = std::max(echo, sender.at - original.at + copy_spacing);
      if (is_named || share_a_row(std::span(senders).first(kept))) original.copies += 1 + sender.copies;
      continue;
    }
    if (!places.empty()) places[index] = kept;
    senders[kept] = sender;
    senders[kept++].unclear |= upstream.arrivals[index] != Pairing::Arrival::packet;
  }
  senders.resize(kept);
  return echo;
}

/// For repeats that the earlier stages should have seen, and did not. Any may be the network's copy, unless it keeps a
/// beat that at least one other does.
void doubt_repeats(std::span<Passage> senders) {
  std::vector<Time> gaps(senders.size() - 1);
  std::ranges::transform(senders.subspan(1), senders, gaps.begin(), std::minus(), &Passage::at, &Passage::at);
  std::vector<Time> sorted = gaps;
  std::ranges::sort(sorted);
  const Time beat = sorted[sorted.size() / 2];
  const auto keeps_beat = [&](Time gap) { return std::abs(gap - beat) <= std::min(beat / 8, side_by_side); };
  const bool has_beat = std::ranges::count_if(gaps, keeps_beat) > (beat > longest_trail ? 1 : 2);
  for (size_t index = 1; index < senders.size(); ++index)
    senders[index].unclear |= !has_beat || !keeps_beat(gaps[index - 1]) || senders[index].seen_by != senders[0].seen_by;
}

/// Close repeats that pass several probes at every stage may be one packet, which each stage mirrors.
void doubt_mirror_images(std::span<Passage> senders) {
  for (size_t index = 1; index < senders.size(); ++index)
    senders[index].unclear |= senders[index].doubtful && senders[index].seen_by != senders[index - 1].seen_by;
}

/// At a tap that copies every frame, two frames that each lack their copy may be one packet. A step of the clock puts
/// them further apart than the tap does.
void doubt_lone_frames(const Habits& habits, std::span<Passage> senders) {
  const auto is_lone = [&](const Passage& one) {
    return one.copies == 0 && (one.seen_by & habits.trailing) != 0 && !habits.trails[one.sighting->node].overruns;
  };
  for (size_t index = 1; index < senders.size(); ++index) {
    const Passage& before = senders[index - 1];
    senders[index].unclear |= is_lone(before) && is_lone(senders[index]) && before.seen_by == senders[index].seen_by;
  }
}

/// For twins that were each copied onto several carriers. A sighting is surely a new packet only if its probe has had
/// its copy of all those before.
void doubt_other_carriers_copies(std::span<const Sighting> sightings, const Habits& habits,
                                 std::span<Passage> senders) {
  for (size_t packets = 0; Passage & sender : senders) {
    const Node node = sender.sighting->node;
    size_t frames = 0;
    for (const Sighting& seen : sightings) frames += seen.node == node && seen.at() < sender.at ? 1 + seen.copies : 0;
    sender.unclear |= frames < packets * (1 + habits.copies[node]);
    packets += sender.unclear ? 0 : 1;
  }
}

/// The pairing takes the last sightings for the copies. If an earlier one may be a copy instead, they stay, in doubt.
Time sort_out_carriers_copies(const Pairing& upstream, std::span<const Sighting> sightings, const Habits& habits,
                              std::vector<Passage>& senders) {
  std::vector<Passage> all = senders;
  const Time echo = drop_copies_made_upstream(upstream, false, senders);
  doubt_other_carriers_copies(sightings, habits, senders);
  if (std::ranges::none_of(senders, &Passage::unclear)) return echo;
  senders = std::move(all);
  drop_copies_made_upstream(upstream, true, senders);
  doubt_other_carriers_copies(sightings, habits, senders);
  return echo;
}

/// Makes one packet of the senders that left as one, and of their arrivals. Returns nothing if they are no
/// stream, or one cannot be traced. Both lists are then as they were.
std::optional<Copying> gather_carriers_copies(Window& window, Survey& survey, const Group& group, const Sighting& kind,
                                              std::span<const std::optional<size_t>> firsts,
                                              std::vector<Passage>& senders, std::vector<Passage>& arrivals) {
  const auto matters = [&](size_t index) {
    return window.own_slots.contains(senders[firsts[index].value_or(index)].sighting->slot);
  };
  size_t copies = 0;
  for (size_t index = 0; index < senders.size(); ++index) {
    // The seconds beside this one must take the same way. What passes early may have left before the window.
    if (!firsts[index] && senders[index].sighting->slot >= window.own_slots.begin - slots_per_second)
      return std::nullopt;
    copies += firsts[index].value_or(index) != index ? 1 : 0;
  }
  // The pairing sees to a few twins, whose arrivals too many are plain.
  if (copies == 0 || senders.size() - copies < fewest_in_a_stream) return std::nullopt;
  // Where most packets come twice, the far tap seems to make late copies of its own, or laps.
  Habits habits = survey.habits(window.to);
  for_each_node(std::exchange(habits.trailing, {}), [&](Node node) { habits.copies[node] = 0; });
  habits.trails = {};
  habits.falling = habits.lapping = 0;
  find_passages(window, group, window.to, kind, habits, false, arrivals);
  std::vector<Passage> marked = arrivals;
  const std::vector<Pairing::Sender> fates = survey.segment().pair(group, senders, marked, window.slots).senders;
  const auto absorb = [](Passage& original, Passage& copy) {
    original.copies += 1 + copy.copies;
    original.seen_by |= copy.seen_by;
    copy.sighting = nullptr;
  };
  // Its arrival could then pass for the other's.
  const auto meets_another = [&](size_t index) {
    return senders[index].at - senders[index - 1].at <= side_by_side ||
           (index + 1 < senders.size() && senders[index + 1].at - senders[index].at <= side_by_side);
  };
  // Closer ones are untimed even where their delay is known, and then keep to their own arrivals.
  const bool are_spaced = shortest_gap(senders) > copy_spacing;
  Copying copying;
  for (size_t index = 0; index < senders.size(); ++index) {
    const size_t first = firsts[index].value_or(index);
    if (fates[index].arrival != Pairing::none) arrivals[fates[index].arrival].doubtful = false;
    if (first == index) {
      senders[index].doubtful &= !firsts[index];
      senders[index].unclear &= !firsts[index];
      continue;
    }
    const auto [earlier, later] = std::minmax(fates[first].arrival, fates[index].arrival);
    if (later != Pairing::none) {
      absorb(arrivals[earlier], arrivals[later]);
    } else if (matters(index) && fates[index].fate != Fate::missing && meets_another(index)) {
      copying.hides_fates = true;
    } else if (are_spaced && earlier == Pairing::none && fates[first].fate != Fate::missing &&
               fates[index].fate != Fate::missing) {
      // Both may have arrived, and the second arrival must deliver no other beat.
      const auto due = std::ranges::lower_bound(arrivals, senders[index].at - window.slack, {}, &Passage::at);
      if (due != arrivals.end()) due->unclear = true;
    }
    senders[first].comes_again = true;
    absorb(senders[first], senders[index]);
  }
  for (std::vector<Passage>* passages : {&senders, &arrivals})
    std::erase_if(*passages, [](const Passage& one) { return one.sighting == nullptr; });
  return copying;
}

/// Such frames never pause, so which of them are copies would depend on where the window begins.
bool mingle_with_their_copies(std::span<const Passage> beats) {
  const auto mingles = [](const Passage& beat) { return beat.blur > in_micros(batch::fold_window); };
  return std::ranges::count_if(beats, mingles) >= fewest_that_mingle &&
         beats.back().at - beats.front().at > longest_trail;
}

/// Copies keep no beat, so a fast heartbeat's packets are not in doubt for following each other closely.
void trust_a_rhythm(std::span<Passage> senders) {
  if (senders.size() < fewest_in_a_rhythm) return;
  const Time beat = (senders.back().at - senders.front().at) / (std::ssize(senders) - 1);
  for (size_t index = 1; index < senders.size(); ++index) {
    const Time gap = senders[index].at - senders[index - 1].at;
    senders[index].doubtful &= senders[index].unclear || 4 * std::abs(gap - beat) > beat;
  }
}

/// The first stage before the near one that has usable records of these bytes.
std::optional<Stage> stage_upstream(Window& window, const Group& group, const Sighting& kind) {
  for (Stage stage = 0; stage < window.from; ++stage) {
    window.require(stage);
    const auto sightings = group.within(stage, window.slots);
    if (!sightings.empty() && !is_flood(sightings) &&
        Shedding(*window.route.track, {stage}, window.slots).keeps(group, kind))
      return stage;
  }
  return std::nullopt;
}

}  // namespace

Copying find_senders(Window& window, Survey& survey, Origins& origins, const Group& group, const Sighting& kind,
                     std::vector<Passage>& arrivals, std::vector<Passage>& senders) {
  origins.find_passages(group, window.from, kind, senders);
  if (senders.size() < 2) return {};
  if (mingle_with_their_copies(senders)) return {.hides_count = true};
  if (origins.left_once(group)) return {keep_the_first(senders)};
  doubt_lone_frames(survey.habits(window.from), senders);
  const bool took_several = origins.took_several_carriers(group);
  if (took_several) {
    const auto firsts = origins.first_copies(group, kind, senders);
    if (const auto traced = gather_carriers_copies(window, survey, group, kind, firsts, senders, arrivals))
      return *traced;
    if (senders.size() >= fewest_in_a_rhythm) return {.hides_count = true};
  }
  const auto& stages = window.route.stages;
  Time echo = 0;
  std::vector<Passage> earlier;
  if (const auto stage = stage_upstream(window, group, kind)) {
    origins.find_passages(group, *stage, kind, earlier);
    const Pairing& upstream = survey.leg(*stage, window.from).pair(group, earlier, senders, window.slots);
    if (took_several) {
      echo = sort_out_carriers_copies(upstream, group.within(window.from, window.slots), survey.habits(window.from),
                                      senders);
    } else {
      echo = drop_copies_made_upstream(upstream, *stage == source_edges && origins.may_be_missed_twins(group), senders);
    }
  } else if (std::any_of(stages.begin(), stages.begin() + window.from, std::identity())) {
    doubt_repeats(senders);
  } else {
    drop_copies_at_first_stage(window, survey, origins, group, arrivals, senders);
    // With no edge to count them, another hand-off's sighting may be a copy that waited in the source's router.
    if (window.from == source_handoffs && window.segment == Segment::end_to_end && !is_single(nodes_of(senders)))
      doubt_other_carriers_copies(group.within(window.from, window.slots), survey.habits(window.from), senders);
  }
  const bool may_be_images =
      size_of(nodes_of(arrivals)) > 1 || (earlier.empty() && !survey.habits(window.from).at_once);
  if (!is_single(nodes_of(earlier)) && may_be_images) doubt_mirror_images(senders);
  trust_a_rhythm(senders);
  if (arrivals.size() == 2 && origins.may_be_one_twins_copies(group, senders)) arrivals[1].unclear = true;
  return {echo, mingle_with_their_copies(arrivals) || origins.copies_may_pass_for_twins(group, senders)};
}

}  // namespace sojourn::match
