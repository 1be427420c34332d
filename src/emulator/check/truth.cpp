#include "emulator/check/truth.h"

#include <algorithm>

#include "emulator/site_feed.h"

namespace sojourn::emulator {
namespace {

/// Paths of the Internet are shorter than this.
constexpr uint8_t ample_ttl = 41;

/// Fewer leave a verdict under 8 packets by which to learn a tap's habit.
constexpr double fewest_samples_per_second = 2.5;

constexpr Nanos tap_copies_span = 100us;

Second second_at(Nanos unix_time) { return std::chrono::floor<std::chrono::seconds>(unix_time).count(); }

/// How far a tap's packets may lie from their true time because its capture's place is a guess: as far as the guess
/// truly missed, and no further than its rows state. So a wide stated error excuses nothing by itself.
double misplacement_ms(const Emulation& emulation, size_t tap, const GuessedPlace& guess) {
  Nanos worst{};
  for (Nanos time{}; time <= emulation.last_arrival(); time += 100ms) {
    const Nanos offset = emulation.stamp(emulation.taps()[tap], time) - time - std::chrono::seconds(emulation.start());
    Nanos miss = Nanos::max();
    for (const Nanos shift : guess.shifts) miss = std::min(miss, std::chrono::abs(offset + shift));
    worst = std::max(worst, miss);
  }
  return std::min<double>(std::ceil(in_seconds(worst) * 1e3), guess.stated_error_ms);
}

/// How far from true time a packet's place on the axis can be, whatever its tap's clock.
Nanos widest_shift(const Emulation& emulation, const Mishaps& mishaps) {
  double millis = emulation.scenario().axis_tolerance_ms;
  for (const ClockRule& rule : emulation.scenario().clock) {
    const double drifted_ms = rule.drift_ppm * emulation.scenario().seconds / 1e3;
    if (rule.source == Source::declared) {
      millis = std::max(millis, rule.max_error_us / 1e3 + rule.offset_ms + std::abs(rule.step_ms) + drifted_ms);
    }
  }
  for (const auto& [tap, guess] : mishaps.guesses) millis = std::max(millis, misplacement_ms(emulation, tap, guess));
  return from_millis(millis);
}

std::pair<Second, Second> possible_seconds(const Emulation& emulation, const Tap& tap, Nanos time,
                                           double misplaced_ms) {
  const Source source = tap.clock.rule.source;
  if (source == Source::declared) {
    const Second second = second_at(emulation.stamp(tap, time));
    return {second, second};
  }
  const Nanos tolerance = from_millis(std::max(emulation.scenario().axis_tolerance_ms, misplaced_ms));
  return {emulation.start() + second_at(time - tolerance), emulation.start() + second_at(time + tolerance)};
}

int frames_of(const Sighting& sighting, const Packet& packet, int stage) {
  if (!sighting.seen) return 0;
  return sighting.copies * (packet.is_duplicated_at(stage) ? 2 : 1);
}

}  // namespace

std::vector<SegmentEnds> segments_of(const Route& route) {
  const bool edges = !route.stages[0].empty();
  const bool handoffs = !route.stages[1].empty();
  std::vector<SegmentEnds> segments{{Segment::wan, handoffs ? 1 : 0, handoffs ? 2 : 3},
                                    {Segment::end_to_end, edges ? 0 : 1, edges ? 3 : 2}};
  if (edges && handoffs) segments.insert(segments.end(), {{Segment::egress, 0, 1}, {Segment::ingress, 2, 3}});
  if (route.has_legs) segments.push_back({Segment::leg, 1, 2});
  if (!route.stages.back().empty()) segments.push_back({Segment::transit, stage_into_hub(0), stage_into_hub(0) + 1});
  return segments;
}

std::vector<size_t> entrances_of(const Route& route, const SegmentEnds& ends) {
  std::vector<size_t> taps = route.stages[ends.near_stage];
  if (ends.segment == Segment::leg) taps.insert(taps.end(), route.stages.back().begin(), route.stages.back().end());
  return taps;
}

RouteTruth::RouteTruth(const Emulation& emulation, const Route& route, const Mishaps& mishaps)
    : emulation_(emulation),
      route_(route),
      troubles_(emulation, route, mishaps),
      ways_(emulation, route),
      has_absences_(!mishaps.absences.empty()),
      time_errors_(emulation.taps().size()),
      widest_shift_(widest_shift(emulation, mishaps)),
      segments_(segments_of(route)) {
  for (const SegmentEnds& ends : segments_) entrances_[static_cast<size_t>(ends.segment)] = entrances_of(route, ends);
  for (const auto& [tap, guess] : mishaps.guesses) time_errors_[tap] = {guess, misplacement_ms(emulation, tap, guess)};
  if (mishaps.secret && emulation.scenario().is_auto) {
    selection_.emplace(packet::SamplerSettings{.network = or_throw(emulation.network()),
                                               .site = config::id_of(emulation.sites()[route.src].name),
                                               .secret = *mishaps.secret,
                                               .hashed_transport_bytes = transport_bytes_held(emulation)});
  }
}

std::pair<Second, Second> RouteTruth::seconds_for(size_t tap, Nanos time) const {
  const TimeError& error = time_errors_[tap];
  const auto within = [&](double millis) { return possible_seconds(emulation_, emulation_.taps()[tap], time, millis); };
  auto [first, last] = within(error.allowed_ms);
  // A second whose rows state less than the largest error is held to that.
  while (first < last && first < within(error.guess.stated_at(first)).first) ++first;
  while (first < last && last > within(error.guess.stated_at(last)).second) --last;
  return {first, last};
}

uint64_t RouteTruth::strays() const {
  const uint32_t one_in = emulation_.scenario().one_in;
  return std::max(kept_strays_, (strays_ + one_in - 1) / one_in);
}

Passages RouteTruth::take(Second second) {
  const Nanos horizon = std::chrono::seconds(second + 1 - emulation_.start()) + widest_shift_;
  for (; next_tick_ * tick_length < horizon; ++next_tick_) {
    packets_.clear();
    make_packets(emulation_, route_, next_tick_, packets_);
    for (size_t index = 0; index < packets_.size(); ++index) {
      const Packet& packet = packets_[index];
      strays_ += packet.stray ? 1 : 0;
      kept_strays_ += packet.stray && packet.keep_at(2) != Keep::no ? 1 : 0;
      const bool is_copied = index + 1 < packets_.size() && packets_[index + 1].is_second_copy;
      way_doubts_ = ways_.doubts_of(packet, troubles_);
      for (const SpareFrame& frame : way_doubts_.spares) file_spare(frame, packet);
      for (const SegmentEnds& ends : segments_) {
        // Each carrier answers for its own copy.
        if (ends.segment == Segment::wan) {
          file({&packet, 1}, ends);
        } else if (is_step(ends.segment)) {
          file_steps(packet, ends.segment);
        } else if (!packet.is_second_copy) {
          file({&packet, is_copied ? 2U : 1U}, ends);
        }
      }
    }
  }
  Passages passages = std::move(seconds_[second]);
  seconds_.erase(seconds_.begin(), seconds_.upper_bound(second));
  return passages;
}

void RouteTruth::file_steps(const Packet& packet, Segment segment) {
  for (int stage = 1; stage != 2; stage = packet.stage_after(stage).value()) {
    const bool enters_a_hub = stage % 2 == 0;
    if (enters_a_hub == (segment == Segment::transit))
      file({&packet, 1}, {segment, stage, packet.stage_after(stage).value()});
  }
}

void RouteTruth::file_spare(const SpareFrame& frame, const Packet& packet) {
  const std::vector<size_t>& taps = entrances(frame.segment);
  const auto place = std::ranges::find(taps, frame.tap);
  if (place == taps.end()) return;
  Passage spare{.flow = frame.flow,
                .from = uint64_t{1} << (place - taps.begin()),
                .near_copies = static_cast<uint8_t>(frame.copies - 1),
                .bypassed = packet.bypasses(2),
                .watch_only = packet.keep == Keep::for_watch,
                .has_several_ways = true,
                .is_spare = true};
  spare.identical = packet.identical || frame.is_a_copy;
  std::tie(spare.first, spare.last) = seconds_for(frame.tap, frame.at);
  for (Second second = spare.first; second <= spare.last; ++second)
    seconds_[second][static_cast<size_t>(frame.segment)].push_back(spare);
}

/// A packet is owed a fate only where all the ways that fit agree on it, and only if its receiver is seen to want it.
void RouteTruth::doubt_its_way(const Packet& packet, const SegmentEnds& ends, Nanos entered, Passage& passage) const {
  const WayDoubts& doubts = way_doubts_;
  const bool is_a_step = is_step(ends.segment);
  passage.has_several_ways = is_a_step ? doubts.of_steps : doubts.of_wan && ends.near_stage == 1;
  passage.is_unjoined = !passage.delivered && (ends.far_stage == 3 ? doubts.is_unjoined_at_edges : doubts.is_unjoined);
  // Whichever way it took, a packet that arrived got across its first leg.
  const bool ways_may_differ = is_a_step && doubts.is_shared && (ends.near_stage != 1 || packet.at[2] == never);
  const bool is_owed = ways_may_differ
                           ? !doubts.is_lasting && troubles_.leave_measurable(packet.sent.flow, entered, ends, false)
                           : !doubts.is_unclaimed || ends.segment != Segment::wan;
  passage.measurable = passage.measurable && is_owed && !passage.is_unjoined;
  passage.is_wayless = packet.group != 0 && passage.has_several_ways && !passage.measurable && !doubts.is_declared;
}

Nanos RouteTruth::enter(std::span<const Packet> copies, const SegmentEnds& ends, Passage& passage) const {
  const int stage = ends.near_stage;
  const std::vector<size_t>& entrances = entrances_[static_cast<size_t>(ends.segment)];
  Nanos entered = never;
  int frames = 0;
  for (const Packet& packet : copies) {
    for (size_t index : route_.stages[stage]) {
      const Tap& tap = emulation_.taps()[index];
      const Sighting sighting = sight(tap, packet, stage);
      if (!sighting.seen) continue;
      frames += frames_of(sighting, packet, stage);
      const Nanos time = packet.at[stage] + sighting.late_by;
      if (time < entered) passage.flow = datagram_at(route_, packet, stage).flow;
      entered = std::min(entered, time);
      const auto [first, last] = seconds_for(index, time);
      passage.first = std::min(passage.first, first);
      // A copy that nothing tells from a packet is a repeat in its own second.
      const Nanos copy_after = (packet.is_duplicated_at(stage) ? packet.duplicate_after : 0ns) +
                               (sighting.copies - 1) * sighting.doubled_after;
      passage.last = std::max({passage.last, last, seconds_for(index, time + copy_after).second});
      passage.from |= uint64_t{1} << (std::ranges::find(entrances, index) - entrances.begin());
      passage.may_be_absent = passage.may_be_absent || sighting.merged;
    }
  }
  passage.near_copies = static_cast<uint8_t>(frames - 1);
  return entered;
}

void RouteTruth::leave(std::span<const Packet> copies, const SegmentEnds& ends, Nanos entered, Passage& passage) const {
  Nanos left = never;
  Nanos seen = never;
  int frames = 0;
  for (const Packet& packet : copies) {
    const bool is_torn =
        like_stage(ends.near_stage) < packet.torn_from && packet.torn_from <= like_stage(ends.far_stage);
    // A copy that the near stage missed says nothing of the delay of a later one that it saw.
    const bool slipped_in = packet.at[ends.near_stage] < entered - tap_copies_span;
    if (!is_torn) left = std::min(left, packet.at[ends.far_stage]);
    // The leg to a host that has moved to a hub ends there.
    const bool may_end_at_a_hub = ends.segment == Segment::leg && ends.far_stage == 2 && packet.bypasses(2);
    for (size_t index : route_.stages[may_end_at_a_hub ? stage_into_hub(0) : ends.far_stage]) {
      const Sighting sighting = sight(emulation_.taps()[index], packet, ends.far_stage);
      frames += frames_of(sighting, packet, ends.far_stage);
      if (sighting.seen && !slipped_in) seen = std::min(seen, packet.at[ends.far_stage] + sighting.late_by);
    }
  }
  const Nanos loss_wait = std::chrono::milliseconds(emulation_.scenario().loss_wait_ms);
  passage.far_copies = static_cast<uint8_t>(std::max(0, frames - 1));
  passage.delivered = left != never && left - entered <= loss_wait;
  passage.borderline = left != never && left - entered > loss_wait / 4 &&
                       std::chrono::abs(left - entered - loss_wait) <= troubles_.clock_doubt(ends);
  if (passage.delivered && seen != never) passage.delay = seen - entered;
}

void RouteTruth::file(std::span<const Packet> copies, const SegmentEnds& ends) {
  const Packet& packet = copies.front();
  if (packet.is_public_at(ends.near_stage)) return;
  Passage passage{.first = std::numeric_limits<Second>::max(), .last = std::numeric_limits<Second>::min()};
  const Nanos entered = enter(copies, ends, passage);
  if (entered == never) return;
  leave(copies, ends, entered, passage);
  passage.expired = packet.expires_before(ends.far_stage) || (packet.is_unwanted && ends.far_stage >= 2);
  passage.is_near_a_leave =
      packet.group != 0 && (ends.far_stage >= 2 || !passage.delay) && troubles_.is_near_a_leave(packet.group, entered);
  passage.short_lived = packet.sent.ttl < ample_ttl;
  passage.bypassed = packet.bypasses(ends.far_stage) ||
                     ((packet.tunnelled_past >> ends.far_stage & 1) != 0 &&
                      like_stage(ends.near_stage) < packet.rewritten_from && crosses_wan(ends)) ||
                     (packet.before_move && crosses_wan(ends) && !passage.delay);
  passage.seems_lost = passage.delivered && !passage.delay && seems_lost(copies, ends, entered);
  if (is_step(ends.segment)) passage.left_source = emulation_.start() + second_at(packet.at[1]);
  passage.identical = packet.identical;
  passage.copies_are_moot = passage.near_copies > 0 && are_copies_moot(copies, ends);
  passage.same_hash = packet.same_hash || packet.is_second_copy;
  // Packets with one hash may be thinned by their IP IDs instead.
  if (selection_ && (!passage.delivered || passage.seems_lost) && !packet.same_hash)
    passage.halvings_survived = or_throw(selection_->halvings_survived(route_, packet));
  passage.watch_only = packet.keep_at(ends.near_stage) == Keep::for_watch;
  const bool is_distinct = !packet.identical || troubles_.leave_twins_apart(entered, packet.twin_gap);
  passage.measurable =
      is_distinct && !passage.borderline && !passage.bypassed &&
      (passage.delivered || !(passage.short_lived || (passage.is_near_a_leave && ends.far_stage >= 2))) &&
      troubles_.leave_measurable(packet.sent.flow, entered, ends, passage.delay && !packet.identical);
  doubt_its_way(packet, ends, entered, passage);
  if (passage.measurable && !passage.delivered)
    passage.measurable = !troubles_.may_be_in_a_tunnel(packet, entered, ends);
  passage.is_beside_strays = !passage.delivered && troubles_.has_strays_around(entered, ends);
  passage.witnessed = !has_absences_ || is_witnessed(packet);
  for (Second second = passage.first; second <= passage.last; ++second) {
    seconds_[second][static_cast<size_t>(ends.segment)].push_back(passage);
  }
}

bool RouteTruth::are_copies_moot(std::span<const Packet> copies, const SegmentEnds& ends) const {
  const auto any_tap = [&](int stage, const auto& test) {
    return std::ranges::any_of(route_.stages[stage], [&](size_t index) {
      const Tap& tap = emulation_.taps()[index];
      return std::ranges::any_of(copies, [&](const Packet& packet) { return test(tap, packet); });
    });
  };
  const auto sees_it = [](int stage) {
    return [=](const Tap& tap, const Packet& packet) { return sight(tap, packet, stage).seen; };
  };
  // The WAN made them, and no tap before it saw the packet. Or a NAT has made two hosts' pings alike.
  const Packet& packet = copies.front();
  const bool is_alike = packet.rewritten_from == ends.near_stage && packet.sent.flow.src_port == 0;
  if (ends.segment == Segment::ingress && packet.duplicated_from == ends.near_stage &&
      (is_alike || !(any_tap(0, sees_it(0)) || any_tap(1, sees_it(1)))))
    return true;
  // A tap made them in one of its rarer ways, and the lane has too few samples to show that.
  const auto is_rare = [&](const TapRule& rule) {
    return rule.covers(packet.at[ends.near_stage]) &&
           (rule.copies > 2 || rule.each_copy || (rule.sees_siblings && ends.segment == Segment::wan));
  };
  double packets_per_second = route_.packets_per_second;
  for (const StreamRule& stream : route_.streams) packets_per_second += stream.stray ? 0 : stream.per_second;
  return packets_per_second < fewest_samples_per_second * emulation_.scenario().one_in &&
         any_tap(ends.near_stage,
                 [&](const Tap& tap, const Packet&) { return std::ranges::any_of(tap.rules, is_rare); });
}

bool RouteTruth::seems_lost(std::span<const Packet> copies, const SegmentEnds& ends, Nanos entered) {
  bool unnoticed = false;
  for (const Packet& packet : copies) {
    for (std::optional next = ends.far_stage; next; next = packet.stage_after(*next)) {
      const int stage = *next;
      const auto saw_it = [&](size_t tap) { return sight(emulation_.taps()[tap], packet, stage).seen; };
      const bool is_rewritten =
          like_stage(ends.near_stage) < packet.rewritten_from && packet.rewritten_from <= like_stage(stage);
      const bool in_time =
          packet.at[stage] != never && packet.at[stage] - entered <= from_millis(emulation_.scenario().loss_wait_ms);
      if (in_time && !(is_rewritten && stage != ends.far_stage) && std::ranges::any_of(route_.stages[stage], saw_it))
        return false;
    }
    const Nanos time = packet.at[ends.far_stage];
    if (time == never || packet.bypasses(ends.far_stage)) continue;
    const size_t index = *std::ranges::find_if(route_.stages[ends.far_stage], [&](size_t one) {
      const Tap& tap = emulation_.taps()[one];
      return tap.ordinal == packet.via[ends.far_stage] &&
             (!is_at_a_hub(ends.far_stage) || tap.site == packet.hub_at(ends.far_stage));
    });
    const Tap& tap = emulation_.taps()[index];
    const Nanos deadline = entered + from_millis(emulation_.scenario().loss_wait_ms);
    unnoticed = unnoticed || (!sight(tap, packet, ends.far_stage).captured &&
                              telltales_.try_emplace(index, emulation_, tap).first->second.are_lacking(time, deadline));
  }
  return unnoticed;
}

bool RouteTruth::is_witnessed(const Packet& packet) const {
  for (int stage = 0; stage < stage_count; ++stage) {
    for (const size_t tap : route_.stages[stage]) {
      if (sight(emulation_.taps()[tap], packet, stage).seen && !troubles_.is_absent(tap, packet.at[stage])) return true;
    }
  }
  return false;
}

SecondRange seconds_of(const Emulation& emulation, const Mishaps& mishaps) {
  const Nanos shift = widest_shift(emulation, mishaps);
  return {emulation.start() + second_at(-shift), emulation.start() + second_at(emulation.last_arrival() + shift) + 1};
}

}  // namespace sojourn::emulator
