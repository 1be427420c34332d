#include "emulator/check/troubles.h"

#include <algorithm>

#include "config/routes.h"

namespace sojourn::emulator {
namespace {

/// A verdict may look this much further back than the loss wait, for a twin or a slow packet's departure. It
/// reads whole slots.
constexpr double look_back_s = 4.25;
/// It looks this far if a tap seems to have missed packets, which may be slow ones from an earlier spell.
constexpr double longest_look_back_s = 12.25;
/// Without a common clock, a delay is known only as well as the fastest packets' is, which take up to this long.
constexpr Nanos unanchored_doubt = 700ms;
/// Closer ones may be taken for a packet and its copy.
constexpr Nanos twins_apart = 50ms;
constexpr double ample_samples_per_second = 50;
/// A tunnel's frames are counted by the slot, and declared clocks may differ a little.
constexpr double tunnel_blur_s = 0.26;

Window around_step(const ClockRule& rule) {
  const double size_s = std::abs(rule.step_ms) / 1e3;
  return {rule.step_at_s - size_s, rule.step_at_s + size_s};
}

/// Whether a probe gives this reason of its own tap.
bool is_a_taps_own_word(Reason reason) {
  using enum Reason;
  constexpr std::array reasons{capture_drops,   offload,        frames_cut_short, not_capturing, spool_lost,
                               retired,         never_reported, clock_step,       tap_silent,    frames_unreadable,
                               settings_differ, over_budget,    clock_uncertain};
  return std::ranges::count(reasons, reason) > 0;
}

bool may_hold_sampled_pings(const results::Row& row) {
  return row.one_in > 1 && (!row.flow || row.flow->proto == proto_icmp || row.flow->proto == 58);
}

/// Whether the route's taps see another route's public NAT, or answers from a subnet that has moved.
bool has_untraced_neighbours(const Emulation& emulation, const Route& route, double from_s, double until_s) {
  const auto is_shared = [&](size_t site) { return site == route.src || site == route.dst; };
  const auto moves = [&](const StreamRule& rule) { return !rule.moved_to.empty() && rule.moved_at_s <= until_s; };
  const auto is_public = [&](const PathRule& rule) {
    return rule.rewrite == Rewrite::public_nat && rule.overlaps(from_s, until_s);
  };
  return std::ranges::any_of(emulation.routes(), [&](const Route& other) {
    return ((is_shared(other.src) || is_shared(other.dst)) && std::ranges::any_of(other.rules, is_public)) ||
           (other.src == route.dst && other.dst == route.src && std::ranges::any_of(other.streams, moves));
  });
}

/// Whether some packets reach a later stage from the site that its own taps did not see leave as they are.
bool sends_strangers(const Emulation& emulation, size_t site, double from_s, double until_s) {
  const auto rewrites = [&](const PathRule& rule) {
    return rule.rewrite != Rewrite::none && rule.overlaps(from_s, until_s);
  };
  const auto strays = [&](const StreamRule& rule) { return rule.stray && rule.overlaps(from_s, until_s); };
  const auto is_answered_elsewhere = [&](const StreamRule& rule) {
    return !rule.moved_to.empty() && rule.moved_at_s <= until_s;
  };
  return std::ranges::any_of(emulation.routes(), [&](const Route& other) {
    if (other.dst == site) return std::ranges::any_of(other.streams, is_answered_elsewhere);
    return other.src == site &&
           (std::ranges::any_of(other.rules, rewrites) || std::ranges::any_of(other.streams, strays));
  });
}

}  // namespace

bool is_true_to_its_word(const Tap& tap) {
  const ClockRule& rule = tap.clock.rule;
  return rule.source == Source::declared && rule.offset_ms == 0 && rule.drift_ppm == 0 && rule.step_ms == 0 &&
         rule.slew_ppm == 0;
}

Troubles::Troubles(const Emulation& emulation, const Route& route, const Mishaps& mishaps)
    : emulation_(emulation),
      route_(route),
      loss_wait_s_(emulation.scenario().loss_wait_ms / 1e3),
      thinned_(mishaps.thinned),
      stated_errors_s_(mishaps.stated_errors_s) {
  for (const std::vector<size_t>& stage : route.stages) {
    for (const size_t tap : stage) {
      spells_[tap] = spells_with(mishaps, tap);
      any_spell_ = any_spell_ || !spells_[tap].empty();
    }
  }
  for (const size_t handoff : route.stages[stage_into_hub(0)]) {
    for (const size_t tap : emulation.sites()[emulation.taps()[handoff].site].taps) {
      if (!spells_.contains(tap)) spells_beside_hubs_[tap] = spells_with(mishaps, tap);
    }
  }
  if (has_doubtful_clocks()) axis_error_s_ = emulation.scenario().axis_tolerance_ms / 1e3;
}

std::vector<Troubles::Spell> Troubles::spells_with(const Mishaps& mishaps, size_t tap) const {
  std::vector<Spell> spells = spells_of(emulation_.taps()[tap]);
  if (mishaps.absences.contains(tap)) {
    for (const Window& window : mishaps.absences.at(tap)) spells.push_back({Kind::absence, window});
  }
  for (const Window& window : mishaps.unsettled) spells.push_back({Kind::other_settings, window});
  if (mishaps.outdated.contains(tap)) {
    for (const Window& window : mishaps.outdated.at(tap)) spells.push_back({Kind::other_settings, window});
  }
  if (mishaps.wrong_time_given && emulation_.taps()[tap].clock.rule.source == Source::none)
    spells.push_back({Kind::false_clock, {}});
  return spells;
}

std::vector<Troubles::Spell> Troubles::spells_of(const Tap& tap) const {
  std::vector<Spell> spells;
  for (const TapRule& rule : tap.rules) {
    if (rule.declared) spells.push_back({Kind::drops, rule});
    if (rule.disguise != Disguise::none) spells.push_back({Kind::disguise, rule});
    if (rule.missed_share > 0) spells.push_back({rule.is_total() ? Kind::silence : Kind::misses, rule});
    // Nothing in a capture tells a tap that never recovers from a probe that was stopped.
    if (rule.is_total() && rule.lldp_gap_s == 0 && rule.disguise == Disguise::none && rule.every_s == 0 &&
        rule.until_s >= in_seconds(emulation_.capture_end()))
      spells.push_back({Kind::idleness, rule});
    if (rule.offload) spells.push_back({Kind::offload, rule});
  }
  if (tap.framing.snap_length < FramingRule().snap_length) spells.push_back({Kind::cut_short, {}});
  if (tap.clock.rule.step_ms != 0) spells.push_back({Kind::clock_step, around_step(tap.clock.rule)});
  if (const ClockRule& rule = tap.clock.rule; rule.slew_ppm != 0)
    spells.push_back({Kind::clock_step, {rule.slew_at_s, rule.slew_at_s + rule.slew_for_s}});
  if (tap.clock.rule.source == Source::declared && !is_true_to_its_word(tap)) spells.push_back({Kind::false_clock, {}});
  // With no steady frames, a capture begins and ends with the traffic, and falls silent with it.
  if (!emulation_.scenario().traffic.chatter) spells.push_back({Kind::idleness, {}});
  return spells;
}

Troubles::Span Troubles::around(Second second, double before_s, double after_s) const {
  const auto from_s = static_cast<double>(second - emulation_.start());
  return {from_s - before_s - axis_error_s_, from_s + 1 + after_s + axis_error_s_};
}

Troubles::Span Troubles::reach_from(Nanos time) const {
  return around(emulation_.start() + time / 1s, loss_wait_s_ + longest_look_back_s, loss_wait_s_ + distrust_s);
}

bool Troubles::names_a_tap_of(const match::Cause& cause, std::initializer_list<int> stages) const {
  const auto is_named = [&](size_t tap) { return emulation_.taps()[tap].name == cause.probe; };
  return std::ranges::any_of(stages, [&](int stage) { return std::ranges::any_of(route_.stages[stage], is_named); });
}

bool Troubles::has(size_t tap, std::initializer_list<Kind> kinds, Span span) const {
  return std::ranges::any_of((spells_.contains(tap) ? spells_ : spells_beside_hubs_).at(tap), [&](const Spell& spell) {
    return std::ranges::count(kinds, spell.kind) > 0 && spell.window.overlaps(span.from_s, span.until_s);
  });
}

bool Troubles::has_any(size_t tap, Span span) const {
  return std::ranges::any_of(spells_.at(tap),
                             [&](const Spell& spell) { return spell.window.overlaps(span.from_s, span.until_s); });
}

bool Troubles::rewrites(const SegmentEnds& ends, Span span, const FlowKey* flow) const {
  // Frames that are cut so short may keep TCP's numbers in their core.
  const bool is_sliced =
      std::ranges::any_of(emulation_.scenario().framing, [](const auto& rule) { return rule.sliced; });
  return std::ranges::any_of(route_.rules, [&](const PathRule& rule) {
    const int hop = static_cast<int>(rule.hop);
    const bool is_within =
        is_step(ends.segment) ? rule.hop == Hop::wan : ends.near_stage <= hop && hop < ends.far_stage;
    const bool is_paired = rule.rewrite == Rewrite::nat || (rule.rewrite == Rewrite::sequence && !is_sliced);
    return rule.rewrite != Rewrite::none && is_within && rule.overlaps(span.from_s, span.until_s) &&
           (flow == nullptr || (emulator::rewrites(rule, *flow) && !is_paired));
  });
}

/// Nothing tells a stray from a missing packet that was rewritten.
bool Troubles::has_strays(const SegmentEnds& ends, Span span) const {
  return crosses_wan(ends) && std::ranges::any_of(route_.streams, [&](const StreamRule& rule) {
           return rule.stray && rule.overlaps(span.from_s, span.until_s);
         });
}

/// If the packets `came_in` by the far site's hand-offs, they are in no tunnel that those saw too.
bool Troubles::has_unlisted_tunnel(const SegmentEnds& ends, bool came_in, Span span) const {
  const bool may_be_joined =
      !came_in || std::ranges::any_of(route_.stages[2], [&](size_t tap) { return has_any(tap, span); });
  return tunnels_.has_unlisted(ends.far_stage, may_be_joined, span.from_s, span.until_s);
}

bool Troubles::may_be_in_a_tunnel(const Packet& packet, Nanos entered, const SegmentEnds& step) const {
  // A step has the losses of `wan`.
  const SegmentEnds ends = is_step(step.segment) ? SegmentEnds{results::Segment::wan, 1, 2} : step;
  const double entered_s = in_seconds(is_step(step.segment) ? packet.at[1] : entered);
  // Any of its twins in the second may be the missing one.
  const double blur_s = tunnel_blur_s + 4 * axis_error_s_ + (packet.identical ? 1 : 0);
  const Span wait{entered_s - blur_s, entered_s + loss_wait_s_ + blur_s};
  if (tunnels_.has_own(ends.near_stage, ends.far_stage, wait.from_s, wait.until_s)) return true;
  const auto is_its_two_ended_exit = [&](size_t index) {
    const Tap& tap = emulation_.taps()[index];
    return tap.ordinal == packet.via[1] && tunnels_.is_on_a_two_ended_circuit(tap);
  };
  if (ends.near_stage == 1 && ends.far_stage == 2 && std::ranges::any_of(route_.stages[1], is_its_two_ended_exit))
    return false;
  return !emulation_.declares_tunnels_unrelated(ends.far_stage < 2 ? route_.src : route_.dst) &&
         has_unlisted_tunnel(ends, ends.near_stage == 2, wait);
}

bool Troubles::is_near_a_leave(uint32_t group, Nanos entered) const {
  // Routers may go on sending for 5 s after a leave, and take a moment to heed a join.
  constexpr double longest_lingering_s = 6;
  constexpr double longest_joining_s = 1;
  const double time_s = in_seconds(entered);
  const double slack_s = 0.01 + 2 * axis_error_s_;
  return std::ranges::any_of(emulation_.scenario().leave, [&](LeaveRule rule) {
    if (rule.others_stay) rule.until_s = std::min(rule.until_s, rule.from_s + longest_lingering_s);
    return rule.group == group && name_matches(rule.site, site_name(route_.dst)) &&
           rule.overlaps(time_s - longest_joining_s - slack_s, time_s + loss_wait_s_ + slack_s);
  });
}

bool Troubles::has_strays_around(Nanos entered, const SegmentEnds& ends) const {
  const double reach_s = loss_wait_s_ + 1 + axis_error_s_;
  return has_strays(ends, {in_seconds(entered) - reach_s, in_seconds(entered) + reach_s});
}

/// Other packets show that a stage missed some, but not always which of its taps did. So a healthy tap may be named
/// beside its guilty partner, though never alone.
bool Troubles::was_caught(int stage, const results::Row& row, Span span) const {
  return std::ranges::any_of(route_.stages[stage], [&](size_t tap) {
    const std::string& name = emulation_.taps()[tap].name;
    return std::ranges::count(row.unknown_because, name, &match::Cause::probe) > 0 &&
           has(tap, {Kind::misses, Kind::silence, Kind::offload, Kind::cut_short, Kind::clock_step, Kind::absence},
               span);
  });
}

bool Troubles::has_doubtful_clocks() const {
  return !std::ranges::all_of(spells_, [&](auto& tap) { return is_true_to_its_word(emulation_.taps()[tap.first]); });
}

double Troubles::stated_slack_s(const SegmentEnds& ends, Span span) const {
  double slack_s = 0;
  for (const int stage : {ends.near_stage, ends.far_stage}) {
    double largest_s = 0;
    for (const auto& [tap, errors] : stated_errors_s_) {
      if (std::ranges::count(route_.stages[stage], tap) == 0) continue;
      for (const auto& [second, error_s] : errors) {
        if (span.from_s <= static_cast<double>(second) && static_cast<double>(second) < span.until_s)
          largest_s = std::max(largest_s, error_s);
      }
    }
    slack_s += largest_s;
  }
  return slack_s;
}

bool Troubles::bear_out(const match::Cause& cause, const results::Row& row, const SegmentEnds& ends,
                        Doubts doubts) const {
  if (cause.reason == Reason::way_unknown)
    return doubts.several_ways && names_a_tap_of(cause, {1, 2, stage_into_hub(0)});
  if (cause.reason == Reason::never_joined) return doubts.unjoined && names_a_tap_of(cause, {2, 3});
  // A source's router that has been pruned drops the group before its hand-offs, as a fault there would.
  if (cause.reason == Reason::left_group && ends.far_stage < 2)
    return doubts.near_a_leave && names_a_tap_of(cause, {2});
  // Either stage of a receiver may be the one that knows of a leave.
  const auto is_named_and_absent = [&](size_t tap) {
    return emulation_.taps()[tap].name == cause.probe && has(tap, {Kind::absence}, around(row.time, 0, 0));
  };
  for (const int stage : {2, 3}) {
    if (doubts.multicast && ends.far_stage >= 2 && std::ranges::any_of(route_.stages[stage], is_named_and_absent))
      return bear_out_between(cause, row, {ends.segment, ends.near_stage, stage}, doubts);
  }
  // Only a hub's taps could show that its balancer did not move a datagram.
  if ((doubts.missing_datagram || doubts.bypassed) && crosses_wan(ends)) {
    const std::optional<size_t> tap = named_at_a_hub(cause, ends);
    if (tap && is_a_taps_own_word(cause.reason) && bear_out_at(*tap, ends.far_stage, cause, row, ends, doubts))
      return true;
  }
  if (!is_step(ends.segment)) return bear_out_between(cause, row, ends, doubts);
  // A packet that is missing from a leg may have gone by any of the route's hand-offs.
  const int hubs = stage_into_hub(0);
  return bear_out_between(cause, row, {ends.segment, 1, 2}, doubts) ||
         bear_out_between(cause, row, {ends.segment, 1, hubs}, doubts) ||
         bear_out_between(cause, row, {ends.segment, hubs, 2}, doubts);
}

bool Troubles::bear_out_between(const match::Cause& cause, const results::Row& row, const SegmentEnds& ends,
                                Doubts doubts) const {
  const auto is_named = [&](size_t tap) { return emulation_.taps()[tap].name == cause.probe; };
  const int stage = std::ranges::any_of(route_.stages[ends.near_stage], is_named) ? ends.near_stage : ends.far_stage;
  const auto named = std::ranges::find_if(route_.stages[stage], is_named);
  return named != route_.stages[stage].end() && bear_out_at(*named, stage, cause, row, ends, doubts);
}

/// Of the route's hubs, or a hand-off of a destination that is a hub.
std::optional<size_t> Troubles::named_at_a_hub(const match::Cause& cause, const SegmentEnds& ends) const {
  std::vector<size_t> taps;
  for (const size_t handoff : route_.stages[stage_into_hub(0)])
    std::ranges::copy(emulation_.sites()[emulation_.taps()[handoff].site].taps, std::back_inserter(taps));
  if (ends.far_stage == 3 && !emulation_.sites()[route_.dst].transit_routes.empty())
    std::ranges::copy(route_.stages[2], std::back_inserter(taps));
  const auto named = std::ranges::find(taps, cause.probe, [&](size_t tap) { return emulation_.taps()[tap].name; });
  return named != taps.end() ? std::optional(*named) : std::nullopt;
}

bool Troubles::bear_out_at(size_t tap, int stage, const match::Cause& cause, const results::Row& row,
                           const SegmentEnds& ends, Doubts doubts) const {
  const double slack_s = stated_slack_s(ends, around(row.time, 0, loss_wait_s_ + distrust_s));
  const Span span = around(row.time, loss_wait_s_ + look_back_s + 2 * slack_s, loss_wait_s_ + distrust_s + slack_s);
  const Span long_span = around(row.time, loss_wait_s_ + longest_look_back_s, loss_wait_s_ + distrust_s);
  // On an axis that nothing vouches for, a twin's departure is sought twice both ends' errors further back.
  const Span wait = around(row.time, loss_wait_s_ + 4 * axis_error_s_, loss_wait_s_);
  const bool beyond_capture =
      wait.from_s <= in_seconds(Emulation::capture_begin) || wait.until_s >= in_seconds(emulation_.capture_end());
  // As in `was_caught`, a healthy tap may be named beside its partner, though never alone.
  const auto is_named_and_troubled = [&](size_t one) {
    return std::ranges::count(row.unknown_because, emulation_.taps()[one].name, &match::Cause::probe) > 0 &&
           has_any(one, long_span);
  };
  const auto site_at = [&](int one) { return one < 2 ? route_.src : route_.dst; };
  switch (cause.reason) {
    case Reason::capture_drops:
      return has(tap, {Kind::drops}, span);
    case Reason::offload:
      return has(tap, {Kind::offload}, span);
    case Reason::frames_cut_short:
      return has(tap, {Kind::cut_short}, span);
    case Reason::not_capturing:
      return beyond_capture || has(tap, {Kind::absence, Kind::idleness}, span);
    case Reason::spool_lost:
    case Reason::retired:
    case Reason::never_reported:
      return has(tap, {Kind::absence}, span);
    case Reason::clock_step:
      return has(tap, {Kind::clock_step, Kind::absence}, span);
    case Reason::tap_silent:
      // A step forward leaves the same hole in a tap's stamps.
      return has(tap, {Kind::silence, Kind::idleness}, span) ||
             (emulation_.taps()[tap].clock.rule.step_ms > 0 && has(tap, {Kind::clock_step}, span));
    case Reason::over_budget:
      return row.one_in > emulation_.scenario().one_in || is_thinned(row.time) ||
             (doubts.left_while_thinned && stage == 1);
    case Reason::tap_missed_packets:
      return was_caught(stage, row, span);
    case Reason::packets_rewritten:
      return rewrites(ends, span, nullptr) || has_strays(ends, span);
    case Reason::clock_uncertain:
      return doubts.borderline || has_doubtful_clocks();
    case Reason::identical_packets:
      return doubts.twins;
    case Reason::settings_differ:
      return has(tap, {Kind::other_settings}, span);
    case Reason::frames_unreadable:
      return has(tap, {Kind::disguise, Kind::cut_short}, span);
    case Reason::ttl_expired:
      return doubts.short_lived;
    case Reason::left_group:
      return doubts.near_a_leave && stage == ends.far_stage;
    case Reason::unlisted_tunnel: {
      const double blur_s = tunnel_blur_s + 3 * axis_error_s_ + slack_s;
      return stage == ends.far_stage &&
             has_unlisted_tunnel(ends, ends.near_stage == 2,
                                 doubts.twins ? span : around(row.time, blur_s, loss_wait_s_ + blur_s));
    }
    case Reason::address_moved:
      return doubts.bypassed;
    case Reason::inconclusive:
      return doubts.bypassed || may_hold_sampled_pings(row) || rewrites(ends, span, nullptr) ||
             has_strays(ends, span) ||
             has_untraced_neighbours(emulation_, route_, long_span.from_s, long_span.until_s) ||
             std::ranges::any_of(route_.stages[ends.near_stage],
                                 [&](size_t near) { return has_any(near, long_span); }) ||
             std::ranges::any_of(route_.stages[stage], is_named_and_troubled) ||
             (stage == ends.far_stage && doubts.ping_in_vain) ||
             sends_strangers(emulation_, site_at(stage), long_span.from_s, long_span.until_s) ||
             // The near tap may then have missed a twin. A row names the far ones for that too.
             (doubts.twins &&
              sends_strangers(emulation_, site_at(ends.near_stage), long_span.from_s, long_span.until_s)) ||
             (stage == ends.far_stage && row.one_in > 1 &&
              tunnels_.has_stragglers(ends.near_stage, wait.from_s, wait.until_s));
    default:
      return false;
  }
}

bool Troubles::may_withhold(size_t tap, Second second) const {
  return has(tap, {Kind::cut_short, Kind::clock_step, Kind::absence, Kind::other_settings}, around(second, 0, 0));
}

bool Troubles::is_absent(size_t tap, Nanos time) const {
  return has(tap, {Kind::absence}, around(emulation_.start() + time / 1s, 1, 1));
}

bool Troubles::runs_throughout(size_t tap, Nanos since, Nanos until) const {
  return !has(tap, {Kind::absence}, {in_seconds(since), in_seconds(until) + loss_wait_s_});
}

bool Troubles::is_within_reach(const Window& window, Nanos time) const {
  const Span span = reach_from(time);
  return window.overlaps(span.from_s, span.until_s);
}

bool Troubles::has_trouble_within_reach(std::span<const size_t> taps, Nanos time) const {
  return any_spell_ && std::ranges::any_of(taps, [&](size_t tap) { return has_any(tap, reach_from(time)); });
}

bool Troubles::is_thinned(Second second) const {
  const Span span = around(second, loss_wait_s_ + look_back_s, loss_wait_s_ + distrust_s);
  return std::ranges::any_of(thinned_,
                             [&](const Window& window) { return window.overlaps(span.from_s, span.until_s); });
}

bool Troubles::leave_measurable(const FlowKey& flow, Nanos entered, const SegmentEnds& ends, bool saw_it) const {
  const double entered_s = in_seconds(entered);
  const double margin_s = loss_wait_s_ + distrust_s + axis_error_s_;
  const Span span{entered_s - margin_s, entered_s + margin_s};
  if (rewrites(ends, span, &flow)) return false;
  const auto is_troubled = [&](size_t tap) { return has_any(tap, span); };
  const auto is_far_and_troubled = [&](size_t tap) {
    return saw_it ? has(tap,
                        {Kind::offload, Kind::cut_short, Kind::clock_step, Kind::false_clock, Kind::absence,
                         Kind::other_settings},
                        span)
                  : has_any(tap, span);
  };
  const auto is_away = [&](size_t tap) { return has(tap, {Kind::absence}, span); };
  if (!saw_it && ends.far_stage >= 2 && config::is_multicast({flow.dst, 128}) &&
      (std::ranges::any_of(route_.stages[2], is_away) || std::ranges::any_of(route_.stages[3], is_away)))
    return false;
  // Only if all of a route's hand-offs vouch is it known where a missing packet ended.
  const auto has_trouble = [&](int stage) { return std::ranges::any_of(route_.stages[stage], is_troubled); };
  if (is_step(ends.segment) && !saw_it && (has_trouble(1) || has_trouble(2) || has_trouble(stage_into_hub(0))))
    return false;
  return !any_spell_ || (std::ranges::none_of(route_.stages[ends.near_stage], is_troubled) &&
                         std::ranges::none_of(route_.stages[ends.far_stage], is_far_and_troubled));
}

bool Troubles::leave_twins_apart(Nanos entered, Nanos gap) const {
  const auto [first, last] = std::minmax({entered, entered + gap});
  const auto blurs = [](const PathRule& rule) {
    return rule.delay_ms + rule.jitter_ms + rule.queue_ms + rule.duplicate_after_ms > 0 || rule.both_carriers ||
           rule.fail_over || rule.rewrite != Rewrite::none || rule.loss_share > 0 || rule.torn_share > 0;
  };
  const auto has_rules = [&](const auto& tap) { return !emulation_.taps()[tap.first].rules.empty(); };
  return last - first >= twins_apart && (first - 1ms) / 1s == (last + 1ms) / 1s && !any_spell_ && axis_error_s_ == 0 &&
         std::ranges::none_of(spells_, has_rules) &&
         route_.packets_per_second >= ample_samples_per_second * emulation_.scenario().one_in &&
         std::ranges::none_of(route_.rules, blurs);
}

Nanos Troubles::clock_doubt(const SegmentEnds& ends) const {
  if (axis_error_s_ > 0) return unanchored_doubt;
  double largest_us = 0;
  for (const int stage : {ends.near_stage, ends.far_stage}) {
    for (const size_t tap : route_.stages[stage])
      largest_us = std::max(largest_us, emulation_.taps()[tap].clock.rule.max_error_us);
  }
  // Each of two clocks may be off by its error, and a verdict must allow for as much again, and for rounding.
  return from_millis(4 * largest_us / 1e3) + 5us;
}

}  // namespace sojourn::emulator
