#include "probe/seal/interface_watch.h"

#include <fmt/format.h>

#include <utility>

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {
namespace {

constexpr Nanos warning_period = 1min;

}  // namespace

void InterfaceWatch::update(std::span<const packet::InterfaceState> interfaces) {
  interfaces_.resize(std::max(interfaces_.size(), interfaces.size()));
  for (size_t index = 0; index < interfaces.size(); ++index) {
    packet::InterfaceState& state = interfaces_[index].state;
    state.is_silent = std::exchange(state, interfaces[index]).is_silent;
  }
}

void InterfaceWatch::add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift) {
  // The watch on the whole tap is all that a single interface needs.
  if (interfaces_.size() < 2) return;
  std::optional<Nanos> last_hollow;
  for (const packet::Frame& frame : frames) {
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

Nanos InterfaceWatch::advance(Nanos through, Nanos harmless, std::vector<packet::Impairment>& out,
                              std::vector<std::string>& warnings) {
  if (interfaces_.size() < 2) return through;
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
  std::ranges::transform(interfaces_, std::back_inserter(states), &Interface::state);
  return states;
}

}  // namespace sojourn::probe
