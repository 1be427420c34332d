#include "probe/seal/intake.h"

#include <bit>
#include <numeric>

#include "batch/multicast.h"
#include "packet/fingerprint.h"
#include "packet/hollow.h"
#include "packet/layers.h"

namespace sojourn::probe {
namespace {

packet::Impairment shifted(const packet::Impairment& impairment, Nanos shift) {
  return {tamed(impairment.begin) + shift, tamed(impairment.end) + shift, impairment.reason};
}

/// Busy directions are summed up for spells of this length. They divide the slots of the axis, so counts are exact
/// unless a batch is being steered.
constexpr Nanos spell_length = slot_length / 5;

/// Returns the tick that the first frame begins.
Tick first_tick(std::span<const packet::Frame> frames, Nanos shift, bool in_order) {
  const Nanos first = tamed(frames.front().stamp);
  const Nanos end = std::chrono::floor<std::chrono::milliseconds>(first + shift) + 1ms - shift;
  Nanos last = first;
  size_t count = 1;
  constexpr size_t stride = 16;
  while (in_order && count + stride < frames.size() && frames[count + stride].stamp >= first &&
         frames[count + stride].stamp < end)
    count += stride;
  for (; count < frames.size() && frames[count].stamp >= first && frames[count].stamp < end; ++count) {
    last = std::max(last, frames[count].stamp);
  }
  return {first + shift, last + shift, static_cast<uint32_t>(count)};
}

void extend(std::optional<Stretch>& stretch, const Tick& tick) {
  stretch = stretch ? Stretch{std::min(stretch->begin, tick.stamp), std::max(stretch->end, tick.last)}
                    : Stretch{tick.stamp, tick.last};
}

Nanos middle_of(Stretch stretch) { return std::midpoint(stretch.begin.count(), stretch.end.count()) * 1ns; }

template <typename Item>
void move_shifted(std::vector<Item>& items, Nanos shift, std::vector<Item>& to) {
  for (Item& item : items) item.stamp = tamed(item.stamp) + shift;
  to.insert(to.end(), items.begin(), items.end());
  items.clear();
}

/// Whether routers keep sending such a frame on a link that is otherwise idle.
bool is_hello(const packet::Frame& frame) {
  constexpr uint16_t bgp = 179;
  packet::Layers layers;
  // IS-IS, PPP and Ethernet's own checks need no IP.
  if (layers.read_outermost(frame) != packet::Found::ip) return true;
  layers.open_tunnels([](const packet::IpPacket&) {});
  const packet::IpPacket& packet = layers.innermost();
  return layers.is_tunnel() || is_greeting(packet) || packet.src_port() == bgp || packet.dst_port() == bgp;
}

}  // namespace

void Intake::add(const packet::CaptureBlock& block, const BlockTimes& times, Nanos shift, Nanos to_axis) {
  interfaces_.update(block.interfaces);
  std::span<const packet::Frame> frames = block.frames;
  for (const Run& run : times.runs) {
    if (run.frames > 0) add_run(frames.first(run.frames), run.shift, run.in_order, to_axis);
    frames = frames.subspan(run.frames);
  }
  for (const packet::Impairment& impairment : block.impairments) impair(shifted(impairment, shift));
  for (const packet::Impairment& impairment : times.impairments) impair(impairment);
  steps_.insert(steps_.end(), times.steps.begin(), times.steps.end());
  for (const Stray& stray : times.strays) {
    strays_.tail().push_back(stray);
    // From that far off, an arrival may not be found for its packet.
    if (4 * stray.off_by > 3 * samplers_.network().loss_wait)
      impair({stray.neighbours.begin, stray.neighbours.end, Reason::clock_step});
  }
}

void Intake::add_run(std::span<const packet::Frame> frames, Nanos shift, bool in_order, Nanos to_axis) {
  const auto spell_of = [&](Nanos time) {
    return std::chrono::floor<std::chrono::duration<int64_t, std::ratio<spell_length.count(), std::nano::den>>>(
        time + to_axis);
  };
  size_t waiting = 0;
  const auto sample_waiting = [&] {
    if (waiting > 0) sample(frames.first(waiting), run_ticks_, shift);
    frames = frames.subspan(std::exchange(waiting, 0));
    run_ticks_.clear();
  };
  while (waiting < frames.size()) {
    const Tick tick = first_tick(frames.subspan(waiting), shift, in_order);
    if (spell_ && spell_of(tick.stamp) != spell_of(spell_->begin)) {
      sample_waiting();
      end_spell();
    }
    if (round_ && slot_at(tick.stamp + to_axis) != slot_at(round_->begin + to_axis)) {
      sample_waiting();
      end_round();
    }
    extend(spell_, tick);
    extend(round_, tick);
    run_ticks_.push_back(tick);
    waiting += tick.frames;
  }
  sample_waiting();
}

void Intake::end_spell() {
  if (!spell_) return;
  samplers_.sum_up(middle_of(*spell_), sampled_);
  move_shifted(sampled_.lane_frames, 0ns, lane_frames_.tail());
  spell_.reset();
}

void Intake::end_round() {
  samplers_.sum_up_places(middle_of(*round_), place_frames_.tail());
  round_.reset();
}

void Intake::sample(std::span<const packet::Frame> frames, std::span<const Tick> ticks, Nanos shift) {
  std::vector<packet::Sample>& held = samples_.tail();
  const size_t known = held.size();
  held.swap(sampled_.samples);
  samplers_.sample(frames, shift, std::ranges::max(ticks, {}, &Tick::last).last, sampled_);
  held.swap(sampled_.samples);

  Nanos earliest = Nanos::max();
  for (packet::Sample& sample : std::span(held).subspan(known)) {
    sample.stamp = tamed(sample.stamp) + shift;
    earliest = std::min(earliest, sample.stamp);
  }
  if (earliest < sealed_until_) {
    const auto too_late = std::ranges::remove_if(held.begin() + known, held.end(), [&](const packet::Sample& sample) {
      if (sample.stamp >= sealed_until_) return false;
      impair({sample.stamp, sample.stamp, Reason::capture_drops});
      return true;
    });
    held.erase(too_late.begin(), too_late.end());
  }
  if (samplers_.network().is_auto && samplers_.next_real_change() == Nanos::max())
    torrents_.thin(held, known, samplers_.wire_budget_bytes());
  listen_for_hellos(frames, shift);
  interfaces_.add(frames, sampled_.hollow_frames, shift);
  interfaces_.note_samples(frames, std::span(held).subspan(known), shift);
  keep_ticks(ticks, shift);
  for (const packet::Impairment& impairment : std::exchange(sampled_.impairments, {}))
    impair(shifted(impairment, shift));
  move_shifted(sampled_.lane_frames, shift, lane_frames_.tail());
  move_shifted(sampled_.unsampled, shift, unsampled_.tail());
  move_shifted(sampled_.fragments, shift, fragments_.tail());
  move_shifted(sampled_.traces, shift, traces_.tail());
  move_shifted(sampled_.tunnel_frames, shift, tunnel_frames_.tail());
  move_shifted(sampled_.steady_frames, shift, steady_frames_.tail());
  move_shifted(sampled_.specimens, shift, specimens_.tail());
  move_shifted(sampled_.group_signs, shift, groups_.signs());
  move_shifted(sampled_.outside_frames, shift, outside_frames_);
  for (packet::ForeignFrame& frame : sampled_.foreign_frames) frame.stamp = tamed(frame.stamp) + shift;
  foreigners_.note(std::exchange(sampled_.foreign_frames, {}), std::span(held).subspan(known));
  passers_by_.note(std::exchange(sampled_.passing, {}), ticks.back().last);
}

void Intake::listen_for_hellos(std::span<const packet::Frame> frames, Nanos shift) {
  constexpr size_t first_frames = 64;
  // A lane's own packets may be the only beats.
  if (!sampled_.lane_frames.empty()) silence_.note_beat(tamed(sampled_.lane_frames.front().stamp) + shift);
  for (const packet::Frame& frame : frames) {
    if (frames_listened_to_ == first_frames) return;
    if (std::ranges::count(sampled_.hollow_frames, frame.stamp) > 0) continue;
    // So many are no strays either.
    if (++frames_listened_to_ == first_frames || is_hello(frame)) silence_.note_hello(tamed(frame.stamp) + shift);
  }
}

void Intake::keep_ticks(std::span<const Tick> ticks, Nanos shift) {
  auto hollow = sampled_.hollow_frames.begin();
  for (Tick tick : ticks) {
    const auto is_elsewhere = [&](Nanos stamp) {
      return tamed(stamp) + shift < tick.stamp || tamed(stamp) + shift > tick.last;
    };
    const auto most = hollow + std::min<ptrdiff_t>(tick.frames, sampled_.hollow_frames.end() - hollow);
    const auto first_hollow = std::exchange(hollow, std::find_if(hollow, most, is_elsewhere));
    if (tick.stamp < sealed_until_) {
      frames_too_late_ += tick.frames;
      continue;
    }
    ticks_.tail().push_back(tick);
    tick.frames -= hollow - first_hollow;
    unjudged_ticks_.tail().push_back(tick);
  }
  sampled_.hollow_frames.clear();
}

void Intake::impair(const packet::Impairment& impairment) {
  if (!sealed_from_ || impairment.begin >= sealed_until_) return health_.add(impairment);
  // A sealed batch cannot be taken back. But loss needs a whole loss wait vouched for, and that still lies partly
  // ahead.
  if (impairment.end >= *sealed_from_)
    health_.add({sealed_until_, std::max(sealed_until_, impairment.end), impairment.reason});
}

Nanos Intake::judge_silence(Nanos read_through, std::optional<Nanos> awaited_from) {
  // The first frame past the mark ends any silence before it, unless a straggler comes that is within the mark anyway.
  const std::span<const Tick> ahead = unjudged_ticks_.all();
  const auto next = std::ranges::lower_bound(ahead, read_through, {}, &Tick::stamp);
  const bool next_is_near = next != ahead.end() && next->stamp - read_through <= slot_length;
  const Nanos until = next_is_near ? next->stamp + 1ns : read_through;
  std::vector<packet::Impairment> silences;
  const std::span<Tick> ticks = unjudged_ticks_.take_before(until);
  count_directions(ticks);
  // Loss needs a whole loss wait vouched for.
  const Nanos harmless = samplers_.network().loss_wait / 2;
  const Nanos known = silence_.advance(ticks, until, awaited_from, harmless, silences);
  const Nanos known_of_each = interfaces_.advance(read_through, harmless, silences, sampled_.warnings);
  for (const packet::Impairment& silence : silences) impair(silence);
  return std::min({known, known_of_each, read_through});
}

void Intake::count_directions(std::span<Tick> ticks) {
  if (ticks.empty()) return;
  const std::span<const packet::Sample> samples = samples_.all();
  auto sample = std::ranges::lower_bound(samples, ticks.front().stamp, {}, &packet::Sample::stamp);
  for (Tick& tick : ticks) {
    for (; sample != samples.end() && sample->stamp <= tick.last; ++sample) {
      if (!is_own(sample->direction)) continue;
      const uint32_t frames = uint32_t{1} << sample->one_in_log2;
      tick.by_direction[static_cast<size_t>(sample->direction)] += frames;
      if (sample->direction == packet::Direction::outbound) {
        tick.answers += sample->peer == last_sender_ ? frames : 0;
      } else {
        tick.new_senders += std::exchange(last_sender_, sample->peer).value_or(sample->peer) != sample->peer ? 1 : 0;
      }
    }
  }
}

std::optional<Nanos> Intake::next_frame() {
  const std::span<const Tick> ticks = ticks_.all();
  return ticks.empty() ? std::nullopt : std::optional(ticks.front().stamp);
}

void Intake::drop_before(Nanos time) {
  ticks_.take_before(time);
  samples_.take_before(time);
  lane_frames_.take_before(time);
  place_frames_.take_before(time);
  unsampled_.take_before(time);
  fragments_.take_before(time);
  traces_.take_before(time);
  steady_frames_.take_before(time);
  specimens_.take_before(time);
  // A frame that waited for an answer may have missed its own batch.
  tunnel_frames_.take_before(tamed(time) - slot_length);
  health_.forget_before(time);
}

std::span<const packet::Sample> Intake::take(batch::Header& header) {
  const Nanos start = header.clock.start;
  const Nanos end = start + header.clock.length;
  sealed_from_ = sealed_from_.value_or(start);
  sealed_until_ = end;
  if (spell_ && spell_->begin < end) end_spell();
  if (round_ && round_->begin < end) end_round();
  drop_before(start);
  for (const Tick& tick : ticks_.take_before(end)) header.frames += tick.frames;

  // The batch takes the settings of its middle. If they changed inside it, it cannot vouch for the other part.
  const Nanos change = samplers_.next_real_change();
  const Samplers::Regime& regime = samplers_.in_force_at(start + header.clock.length / 2);
  const Nanos first = change > start && change <= start + header.clock.length / 2 ? change : start;
  const Nanos last = std::min(end, samplers_.next_real_change());
  if (first > start) health_.add({start, first - 1ns, Reason::settings_differ});
  if (last < end) health_.add({last, end - 1ns, Reason::settings_differ});
  header.site = regime.settings.site;
  header.network_version = regime.settings.network_version;
  header.roster = regime.roster;
  header.addresses = regime.addresses;
  header.own_traffic = regime.own_traffic;
  header.fingerprint = packet::fingerprint_at(regime.settings.level, regime.sampler.fingerprint());
  header.one_in_log2 = static_cast<uint8_t>(std::countr_zero(regime.settings.network->one_in));
  header.unhealthy = health_.within(start, header.clock.length);
  level_ = regime.settings.level;
  groups_.write(header, regime.wire_budget_bytes, level_ >= batch::level_with_channels);
  samples_.take_before(first);
  return samples_.take_before(last);
}

batch::Sidelights Intake::take_sidelights() {
  return {lane_frames_.take_before(sealed_until_),
          unsampled_.take_before(sealed_until_),
          fragments_.take_before(sealed_until_),
          place_frames_.take_before(sealed_until_),
          traces_.take_before(sealed_until_),
          tunnel_frames_.take_before(sealed_until_),
          steady_frames_.take_before(sealed_until_),
          specimens_.take_before(sealed_until_),
          level_};
}

bool Intake::take_steps(Nanos end) {
  const bool stepped = std::ranges::any_of(steps_, [&](const Stretch& step) { return step.begin < end; });
  std::erase_if(steps_, [&](const Stretch& step) { return step.end < end; });
  return stepped;
}

Nanos Intake::take_strays(std::span<const packet::Sample> samples) {
  Nanos off_by{};
  std::vector<Stray> unfinished;
  for (const Stray& stray : strays_.take_before(sealed_until_)) {
    const auto first = std::ranges::lower_bound(samples, stray.stamp, {}, &packet::Sample::stamp);
    if (first != samples.end() && first->stamp <= stray.last) off_by = std::max(off_by, stray.off_by);
    if (stray.last >= sealed_until_) unfinished.push_back({sealed_until_, stray.last, stray.off_by});
  }
  std::ranges::copy(unfinished, std::back_inserter(strays_.tail()));
  return off_by;
}

}  // namespace sojourn::probe
