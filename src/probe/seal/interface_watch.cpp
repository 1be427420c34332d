#include "probe/seal/interface_watch.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {
namespace {

constexpr Nanos warning_period = 1min;
/// What lies further back has been sealed, and a lane that has been idle for so long may be gone.
constexpr Nanos memory_of_turns = 1min;
/// An interface that brings a lane again so soon had not handed it over.
constexpr Nanos longest_alternation = 1s;

}  // namespace

void InterfaceWatch::widen_to(size_t count) {
  while (interfaces_.size() < count) {
    interfaces_.push_back({.state = {fmt::format("interface {} of the capture", interfaces_.size())}});
  }
}

void InterfaceWatch::update(std::span<const packet::InterfaceState> interfaces) {
  // The watch on the whole tap is all that a single interface needs.
  if (is_live() || interfaces.size() > 1) widen_to(interfaces.size());
  for (size_t index = 0; index < std::min(interfaces.size(), interfaces_.size()); ++index) {
    packet::InterfaceState& state = interfaces_[index].state;
    state.is_up = interfaces[index].is_up;
    if (is_live()) state.is_silent = std::exchange(state, interfaces[index]).is_silent;
  }
}

void InterfaceWatch::add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift) {
  if (interfaces_.size() < 2) {
    if (is_live()) return;
    frames = {std::ranges::find_if(frames, [](const packet::Frame& one) { return one.interface > 0; }), frames.end()};
    while (!frames.empty() && !hollow.empty() && hollow.front() < frames.front().stamp) hollow = hollow.subspan(1);
  }
  std::optional<Nanos> last_hollow;
  for (const packet::Frame& frame : frames) {
    if (!is_live()) widen_to(frame.interface + size_t{1});
    // Any frame with that stamp may be the hollow one, so none of them counts.
    for (; !hollow.empty() && hollow.front() == frame.stamp; hollow = hollow.subspan(1)) last_hollow = frame.stamp;
    if (frame.stamp == last_hollow) continue;
    const Nanos time = tamed(frame.stamp) + shift;
    if (!is_live()) watch_from(time);
    last_frame_ = std::max(last_frame_, time);
    std::vector<Tick>& ticks = interfaces_.at(frame.interface).ticks.tail();
    const bool joins = interfaces_[frame.interface].ticks.size() > 0 && ticks.back().stamp <= time &&
                       ticks.back().stamp / 1ms == time / 1ms;
    Tick& tick = joins ? ticks.back() : ticks.emplace_back(Tick{time, time});
    tick.last = std::max(tick.last, time);
    ++tick.frames;
  }
}

void InterfaceWatch::note_samples(std::span<const packet::Frame> frames, std::span<const packet::Sample> samples,
                                  Nanos shift) {
  if (is_live() || interfaces_.size() < 2) return;
  // A sample is known only by its stamp, which several interfaces' frames may share.
  boost::unordered_flat_map<int64_t, uint32_t> heard_by;
  for (const packet::Frame& frame : frames) {
    heard_by[(tamed(frame.stamp) + shift).count()] |= 1U << frame.interface;
  }
  for (const packet::Sample& sample : samples) {
    if (sample.direction != packet::Direction::outbound) first_arrival_ = std::min(first_arrival_, sample.stamp);
    const uint32_t some = heard_by[sample.stamp.count()];
    if (is_own(sample.direction) && std::has_single_bit(some))
      samples_.tail().push_back(
          {sample.stamp, static_cast<uint8_t>(std::countr_zero(some)), {sample.peer, sample.direction}});
  }
}

void InterfaceWatch::take_turns(Nanos through) {
  for (const auto& [stamp, index, way] : samples_.take_before(through)) {
    Bringers& bringers = bringers_.try_emplace(way, Bringers{index}).first->second;
    const uint8_t before = std::exchange(bringers.last, index);
    const std::optional<Nanos> last_time = std::exchange(bringers.at.at(index), stamp);
    if (before != index && last_time && stamp - *last_time < longest_alternation)
      bringers.share_it.set(before).set(index);
    if (before != index && !(bringers.share_it[before] && bringers.share_it[index]))
      interfaces_[before].end_turn(stamp);
    interfaces_[index].last_sample = stamp;
    auto& turns = interfaces_[index].turns;
    if (turns.empty() || turns.back().second != Nanos::max()) turns.emplace_back(stamp, Nanos::max());
    while (turns.front().second < stamp - memory_of_turns) turns.pop_front();
  }
}

void InterfaceWatch::keep_within_turns(const Interface& interface, size_t known,
                                       std::vector<packet::Impairment>& silences) const {
  const std::vector whole(silences.begin() + static_cast<ptrdiff_t>(known), silences.end());
  silences.resize(known);
  for (const auto& [begin, end, reason] : whole) {
    if (interface.state.is_up && begin < std::min(interface.first_frame, first_arrival_))
      silences.push_back({begin, std::min(end, first_arrival_), reason});
    // Only the turn in which it fell silent matters, since it can begin no other meanwhile.
    const auto next = std::ranges::upper_bound(interface.turns, begin, {}, &std::pair<Nanos, Nanos>::first);
    if (next != interface.turns.begin() && begin < std::prev(next)->second)
      silences.push_back({begin, std::min(end, std::prev(next)->second), reason});
  }
}

Nanos InterfaceWatch::advance(Nanos through, Nanos harmless, std::vector<packet::Impairment>& out,
                              std::vector<std::string>& warnings) {
  if (interfaces_.size() < 2) return through;
  // After a stream's last frame its writer may have stalled, which is for the watch on the whole tap to judge.
  const Nanos judged = kind_ == packet::CaptureKind::stream ? std::min(through, last_frame_ + 1ns) : through;
  take_turns(judged);
  Nanos known = judged;
  std::vector<std::span<const Tick>> taken;
  for (Interface& interface : interfaces_) {
    taken.emplace_back(interface.ticks.take_before(judged));
    for (Interface& other : interfaces_) {
      if (&other != &interface) other.silence.note_others(taken.back());
    }
  }
  for (auto own = taken.begin(); Interface & interface : interfaces_) {
    if (watching_since_) interface.silence.watch_from(*watching_since_);
    const size_t found = out.size();
    const std::span<const Tick> ticks = *own++;
    known = std::min(known, interface.silence.advance(ticks, judged, std::nullopt, harmless, out));
    if (!ticks.empty()) interface.first_frame = std::min(interface.first_frame, ticks.front().stamp);
    if (!is_live()) keep_within_turns(interface, found, out);
    if (!ticks.empty() && ticks.back().last > interface.last_sample + memory_of_turns)
      interface.end_turn(ticks.back().last);
    if (!ticks.empty()) interface.state.is_silent = false;
    if (std::ranges::count(std::span(out).subspan(found), Reason::tap_silent, &packet::Impairment::reason) == 0)
      continue;
    interface.state.is_silent = ticks.empty();
    if (through < interface.next_warning) continue;
    interface.next_warning = through + warning_period;
    warnings.push_back(fmt::format(
        "{} is or was silent, so the whole tap is blind for that time; check its fibre, or run BFD or the like",
        interface.state.name));
  }
  return known < judged ? known : through;
}

std::vector<packet::InterfaceState> InterfaceWatch::states() const {
  std::vector<packet::InterfaceState> states;
  if (is_live()) std::ranges::transform(interfaces_, std::back_inserter(states), &Interface::state);
  return states;
}

}  // namespace sojourn::probe
