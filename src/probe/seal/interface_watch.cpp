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

}  // namespace

void InterfaceWatch::update(std::span<const packet::InterfaceState> interfaces) {
  is_live_ |= !interfaces.empty();
  interfaces_.resize(std::max(interfaces_.size(), interfaces.size()));
  for (size_t index = 0; index < interfaces.size(); ++index) {
    packet::InterfaceState& state = interfaces_[index].state;
    state.is_silent = std::exchange(state, interfaces[index]).is_silent;
  }
}

void InterfaceWatch::add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift) {
  // The watch on the whole tap is all that a single interface needs.
  if (interfaces_.size() < 2) {
    if (is_live_ || is_stream_) return;
    frames = {std::ranges::find_if(frames, [](const packet::Frame& one) { return one.interface > 0; }), frames.end()};
    while (!frames.empty() && !hollow.empty() && hollow.front() < frames.front().stamp) hollow = hollow.subspan(1);
  }
  std::optional<Nanos> last_hollow;
  for (const packet::Frame& frame : frames) {
    while (!is_live_ && interfaces_.size() <= frame.interface)
      interfaces_.push_back({.state = {fmt::format("interface {} of the capture", interfaces_.size())}});
    // Any frame with that stamp may be the hollow one, so none of them counts.
    for (; !hollow.empty() && hollow.front() == frame.stamp; hollow = hollow.subspan(1)) last_hollow = frame.stamp;
    if (frame.stamp == last_hollow) continue;
    const Nanos time = tamed(frame.stamp) + shift;
    std::vector<Tick>& ticks = interfaces_.at(frame.interface).ticks.tail();
    const bool joins = interfaces_[frame.interface].ticks.size() > 0 && ticks.back().stamp <= time &&
                       ticks.back().stamp / 1ms == time / 1ms;
    Tick& tick = joins ? ticks.back() : ticks.emplace_back(Tick{time, time});
    tick.last = std::max(tick.last, time);
    ++tick.frames;
  }
}

void InterfaceWatch::note_samples(std::span<const packet::Frame> frames, std::span<const packet::Sample> samples,
                                  Nanos shift, bool (*is_hello)(const packet::Frame&)) {
  if (is_live_ || interfaces_.size() < 2) return;
  // A sample is known only by its stamp, which several interfaces' frames may share.
  boost::unordered_flat_map<int64_t, uint32_t> heard_by;
  for (const packet::Frame& frame : frames) {
    const Nanos time = tamed(frame.stamp) + shift;
    heard_by[time.count()] |= 1U << frame.interface;
    Nanos& first_hello = interfaces_[frame.interface].first_hello;
    if (time < first_hello && is_hello(frame)) first_hello = time;
  }
  for (const packet::Sample& sample : samples) {
    const uint32_t some = heard_by[sample.stamp.count()];
    if (is_own(sample.direction) && std::has_single_bit(some))
      samples_.tail().push_back(
          {sample.stamp, static_cast<uint8_t>(std::countr_zero(some)), {sample.peer, sample.direction}});
  }
}

void InterfaceWatch::take_turns(Nanos through) {
  for (const auto& [stamp, index, way] : samples_.take_before(through)) {
    const uint8_t before = std::exchange(last_to_bring_.try_emplace(way, index).first->second, index);
    if (before != index) interfaces_[before].end_turn(stamp);
    interfaces_[index].last_sample = stamp;
    auto& turns = interfaces_[index].turns;
    if (turns.empty() || turns.back().second != Nanos::max()) turns.emplace_back(stamp, Nanos::max());
    while (turns.front().second < stamp - memory_of_turns) turns.pop_front();
  }
}

void InterfaceWatch::keep_within_turns(const Interface& interface, size_t known,
                                       std::vector<packet::Impairment>& silences) {
  const std::vector whole(silences.begin() + static_cast<ptrdiff_t>(known), silences.end());
  silences.resize(known);
  for (const auto& [begin, end, reason] : whole) {
    // Only the turn in which it fell silent matters, since it can begin no other meanwhile.
    const auto next = std::ranges::upper_bound(interface.turns, begin, {}, &std::pair<Nanos, Nanos>::first);
    if (begin >= interface.first_hello && next != interface.turns.begin() && begin < std::prev(next)->second)
      silences.push_back({begin, std::min(end, std::prev(next)->second), reason});
  }
}

Nanos InterfaceWatch::advance(Nanos through, Nanos harmless, std::vector<packet::Impairment>& out,
                              std::vector<std::string>& warnings) {
  if (interfaces_.size() < 2) return through;
  take_turns(through);
  Nanos known = through;
  std::vector<std::span<const Tick>> taken;
  for (Interface& interface : interfaces_) {
    taken.emplace_back(interface.ticks.take_before(through));
    for (Interface& other : interfaces_) {
      if (&other != &interface) other.silence.note_others(taken.back());
    }
  }
  for (auto own = taken.begin(); Interface & interface : interfaces_) {
    if (watching_since_) interface.silence.watch_from(*watching_since_);
    const size_t found = out.size();
    const std::span<const Tick> ticks = *own++;
    known = std::min(known, interface.silence.advance(ticks, through, std::nullopt, harmless, out));
    if (!is_live_) keep_within_turns(interface, found, out);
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
  return known;
}

std::vector<packet::InterfaceState> InterfaceWatch::states() const {
  std::vector<packet::InterfaceState> states;
  if (is_live_) std::ranges::transform(interfaces_, std::back_inserter(states), &Interface::state);
  return states;
}

}  // namespace sojourn::probe
