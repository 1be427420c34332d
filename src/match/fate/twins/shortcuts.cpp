#include "match/fate/twins/shortcuts.h"

#include "match/fate/neighbours.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match {
namespace {

/// A longer series may be a stream, whose beat can match the difference between two carriers.
constexpr size_t most_spaced = 4;

/// One probe's sightings of the same bytes, each one packet, and further apart than `gap`.
bool are_spaced(const Window& window, std::span<const Sighting> sightings, const Sighting& like, Time gap) {
  const unsigned copies = sightings[0].copies;
  for (size_t index = 0; index < sightings.size(); ++index) {
    const Sighting& sighting = sightings[index];
    if (sighting.copies != copies || sighting.flooded || sighting.has_check || sighting.node != sightings[0].node ||
        !same_bytes(sighting, like) || (index > 0 && sighting.at() - sightings[index - 1].at() <= gap))
      return false;
  }
  return copies == 0 || (copies == 1 && doubles_other_lanes(window, sightings[0].node));
}

/// Whether each of `later` follows the one of `earlier` in its place, all by about the same time.
bool keep_step(std::span<const Sighting> earlier, std::span<const Sighting> later) {
  if (earlier.size() < later.size()) return false;
  const Time first = later[0].at() - earlier[0].at();
  for (size_t index = 1; index < later.size(); ++index) {
    if (std::abs(later[index].at() - earlier[index].at() - first) > side_by_side) return false;
  }
  return true;
}

}  // namespace

bool Shortcuts::follow(const Group& group) {
  const Sightings near = group.within(window_.from, window_.slots);
  const Sightings far = group.within(window_.to, window_.slots);
  if (near.size() > 1) return !far.empty() && !copies_expected_ && follow_spaced(group, near, far);
  if (far.size() > 1 || near[0].flooded) return false;
  return far.empty() ? follow_vanished(group, near[0]) : follow_copied(group, near[0], far[0]);
}

/// One packet that no later stage saw.
bool Shortcuts::follow_vanished(const Group& group, const Sighting& sent) {
  if (sent.copies > 0) return false;
  Packet packet{.sent = &sent, .group = &group, .blamed = only(sent.node)};
  patience_.await_deadline(packet);
  for (Stage stage = window_.to + 1; stage < stage_count && packet.fate == Fate::missing; ++stage) {
    window_.require(stage);
    if (!group.within(stage, window_.slots).empty()) return false;
  }
  packets_.push_back(packet);
  return true;
}

/// One packet with close copies that an earlier stage did not see.
bool Shortcuts::follow_copied(const Group& group, const Sighting& sent, const Sighting& arrival) {
  const auto delays = plain_delays(sent, arrival);
  const Time delay = arrival.at() - sent.at();
  if (sent.copies == 0 || !delays || delay < delays->least || delay > delays->most || arrival.flooded ||
      !same_bytes(sent, arrival) || is_blind(window_.from))
    return false;
  const auto stage = upstream();
  if (!stage || is_blind(*stage)) return false;
  const Sightings before = group.within(*stage, window_.slots);
  if (before.size() != 1 || !are_spaced(window_, before, sent, 0) ||
      sent.at() - before[0].at() > window_.loss_wait / 2 || before[0].at() > sent.at() + window_.slack ||
      survey_.leak(*stage, window_.from))
    return false;
  deliver(group, sent, arrival);
  return true;
}

/// A few identical packets, far apart, that all took the delay of the plain ones. The last may be on their way.
bool Shortcuts::follow_spaced(const Group& group, Sightings near, Sightings far) {
  const auto delays = plain_delays(near[0], far[0]);
  if (near.size() > most_spaced || far.size() > near.size() || !delays) return false;
  const Time gap = side_by_side + delays->most - delays->least;
  // Both ends may see a packet twice.
  const bool has_fallen = window_.route.track->fall_of(group, window_.from, near[1]).hops > 0;
  if (has_fallen || !are_spaced(window_, near, near[0], std::max(gap, copy_spacing)) ||
      !are_spaced(window_, far, near[0], side_by_side) || is_blind(window_.from))
    return false;
  for (size_t index = 0; index < far.size(); ++index) {
    const Time delay = far[index].at() - near[index].at();
    if (delay < delays->least || delay > delays->most) return false;
    // Where delays move that much, a twin may be far faster than the second's own packets, and overtake this one.
    if (gap > 2 * copy_spacing && index + 1 < near.size() && near[index + 1].at() < far[index].at()) return false;
  }
  // While the far tap is blind, only slow packets are plain, and an arrival at their delay may be a later twin's.
  if (far.size() < near.size() && (near[far.size()].slot < window_.own_slots.end ||
                                   near[far.size()].at() + delays->most < window_.end() || is_blind(window_.to)))
    return false;
  if (const auto stage = upstream()) {
    const Sightings before = group.within(*stage, window_.slots);
    if (!keep_step(before, near) || !are_spaced(window_, before, near[0], side_by_side)) return false;
  }
  for (size_t index = 0; index < far.size(); ++index) {
    if (window_.own_slots.contains(near[index].slot)) deliver(group, near[index], far[index]);
  }
  return true;
}

void Shortcuts::deliver(const Group& group, const Sighting& sent, const Sighting& arrival) {
  Packet& packet = packets_.emplace_back(Packet{.sent = &sent,
                                                .arrival = &arrival,
                                                .group = &group,
                                                .to = only(arrival.node),
                                                .duplicates = static_cast<uint32_t>(sent.copies + arrival.copies),
                                                .fate = Fate::delivered,
                                                .blamed = only(sent.node)});
  patience_.await_arrival(packet, arrival.at());
}

/// Their range between the two probes, with room on both sides.
std::optional<DelayRange> Shortcuts::plain_delays(const Sighting& sent, const Sighting& arrival) const {
  for (size_t index = 0; index < extremes_.size(); index += 2) {
    if (extremes_[index].sent.node != sent.node || extremes_[index].arrival.node != arrival.node) continue;
    const DelayRange range{delay_of(extremes_[index]), delay_of(extremes_[index + 1])};
    const Time margin = std::min(range.most - range.least, side_by_side) + Spread::least_margin;
    return DelayRange{range.least - margin, range.most + margin};
  }
  return std::nullopt;
}

std::optional<Stage> Shortcuts::upstream() {
  const Stage first = window_.route.track->first_stage();
  if (first == window_.from) return std::nullopt;
  window_.require(first);
  return first;
}

bool Shortcuts::is_blind(Stage stage) {
  if (!blind_[stage]) blind_[stage] = !window_.blindness_to_twins(stage).empty();
  return *blind_[stage];
}

}  // namespace sojourn::match
