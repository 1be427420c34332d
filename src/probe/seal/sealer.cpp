#include "probe/seal/sealer.h"

#include <utility>

#include "probe/seal/axis.h"
#include "probe/seal/busiest_peer.h"
#include "probe/seal/intake.h"
#include "probe/seal/notice_pad.h"
#include "probe/seal/slicing_stage.h"
#include "probe/seal/stamp_grain.h"

namespace sojourn::probe {
namespace {

/// A batch is steered by up to this much. Further from the axis than `most_steered`, tiling starts afresh.
constexpr Nanos steering = 25ms;
constexpr Nanos most_steered = 300ms;
/// That costs time, so a better estimate which lies within the error stated for the last one is steered to from
/// further.
constexpr Nanos most_refined = 2s;
/// How long batches wait for the first word from a collector, which places them better than place() can.
constexpr Nanos collector_patience = 3s;
/// Beyond these numbers of samples held, stragglers get less time, and then sealing waits for nothing.
constexpr size_t crowded_samples = size_t{1} << 16;
constexpr size_t most_samples_held = size_t{1} << 22;
/// A silence that is already over costs a batch for each slot. The middle of a longer one becomes a gap, and so does
/// that of any once the allowance is spent.
constexpr Nanos longest_vouched_silence = 1h;
/// In a live capture it is more likely a leap of the clock, and a gap leaves that time free to be reported again.
constexpr Nanos longest_live_silence = 50s;
constexpr Nanos silence_allowance = 12h;
/// A stream with a partner and no frame may be a standby. It gives up the present, and this much from before its start.
constexpr Nanos frameless_lead = 10s;

const config::ClockSettings& clock_of(const config::Network& network, config::ProbeId id) {
  static const config::ClockSettings no_source;
  const config::Probe* probe = network.probe(id);
  return probe != nullptr ? probe->clock : no_source;
}

bool has_partner(const config::Network& network, config::ProbeId id) {
  const config::Probe* probe = network.probe(id);
  return probe != nullptr && std::ranges::any_of(network.probes, [&](const config::Probe& other) {
           return config::are_partners(*probe, other);
         });
}

std::unique_ptr<CaptureClock> make_clock(packet::CaptureKind capture, const config::ClockSettings& settings) {
  if (capture == packet::CaptureKind::file) return make_file_clock();
  return capture == packet::CaptureKind::stream ? make_stream_clock(settings) : make_interface_clock(settings);
}

/// Every bound allows for a microsecond. A writer with a longer unit may round either way.
void allow_for_coarse_stamps(batch::ClockEvidence& clock, Nanos unit) {
  if (unit <= 1us) return;
  clock.stamp_lateness += unit;
  clock.axis_error += unit;
  if (clock.anchor) clock.anchor->error += unit;
}

}  // namespace

struct Sealer::State {
  /// Where the next batch begins.
  struct Cursor {
    Slot slot = 0;
    Nanos start{};
  };

  /// How the slots that were numbered by the machine's clock map onto the axis.
  struct Renumbering {
    Slot slots = 0;
    Nanos error{};
    Nanos measured_at{};
    bool is_assumed = false;
  };

  explicit State(const SealerSettings& settings)
      : settings(settings),
        may_be_standby(has_partner(*settings.sampler.network, settings.probe)),
        drift_ppm(clock_of(*settings.sampler.network, settings.probe).max_drift_ppm),
        clock(make_clock(settings.capture, clock_of(*settings.sampler.network, settings.probe))),
        axis(clock_of(*settings.sampler.network, settings.probe), settings.capture, settings.source_was_disputed),
        intake(settings.sampler, settings.wire_budget_bytes, settings.capture, may_be_standby),
        epoch(author()) {}

  [[nodiscard]] uint64_t author() const { return settings.incarnation + settings.generation; }

  void consume(const packet::CaptureBlock& block, HostTime now) {
    if (ended) return;
    started = started.value_or(now.steady);
    consumed_at = now.steady;
    axis.observe(now);
    stamp_unit = std::max(stamp_unit, block.stamp_unit);
    // A declared error covers the ticks.
    if (settings.capture != packet::CaptureKind::interface && axis.source().source != config::ClockSource::declared)
      grain.note(block.frames);
    BlockTimes times;
    clock->read(block, now, intake.samples_held() > crowded_samples, times);
    if (times.restarted) axis.restart_source();
    if (times.clock_gap > clock_gap && std::exchange(clock_gap, times.clock_gap) == 0ns) {
      intake.warn(
          "the stamps keep falling back by seconds, as if two clocks made them, so that time is unknown; capture "
          "again with one clock for both directions");
    }
    const Progress& progress = clock->progress();
    if (!block.frames.empty()) newest = tamed(block.frames.back().stamp) + progress.shift;
    if (block.read_through) newest = tamed(*block.read_through) + progress.shift;
    find_axis();
    fit_snap_length(block);
    const Nanos to_axis = offset_at(progress.reached.value_or(0ns)).offset;
    intake.samplers().plan(to_axis, intake.sealed_until());
    if (progress.watching_since) intake.watch_from(*progress.watching_since);
    intake.add(block, times, progress.shift, to_axis);
    slicing.note(intake.take_outside_frames());
    if (block.ended) return finish();
    if (!progress.read_through) return;
    Nanos through =
        intake.judge_silence(short_of_uncounted_drops(block, *progress.read_through), progress.awaited_from);
    if (progress.awaited_from && (progress.awaits_always || !may_be_standby))
      through = std::min(through, *progress.awaited_from);
    through = std::min(through, axis.checked_until(progress).value_or(through));
    const bool ready = progress.settled && (renumbering || now.steady - *started >= collector_patience);
    if (ready || intake.samples_held() > most_samples_held) seal_until(through, through);
  }

  /// Drops that are reported a little late still keep packets from counting as lost, since their wait is not over.
  [[nodiscard]] Nanos short_of_uncounted_drops(const packet::CaptureBlock& block, Nanos through) const {
    const Nanos shift = clock->progress().shift;
    if (!block.uncounted || through >= tamed(block.uncounted->due) + shift) return through;
    return std::min(through, tamed(block.uncounted->since) + shift + intake.samplers().network().loss_wait / 2);
  }

  void fit_snap_length(const packet::CaptureBlock& block) {
    const std::optional<uint16_t> held = packet::transport_bytes_within(block.snap_length);
    if (!settings.fits_snap_length || !held || !intake.samplers().cuts_a_lanes_packet(block.frames)) return;
    settings.fits_snap_length = false;
    intake.samplers().shorten_hashes(*held);
  }

  /// Notes the first moment at which the axis is known.
  void find_axis() {
    if (renumbering) return;
    const Progress& progress = clock->progress();
    const Nanos time = progress.reached.value_or(started.value_or(0ns) - progress.to_steady);
    const std::optional<Offset> known = axis.offset_at(time, progress);
    if (!known || !started) return;
    const Nanos correction = known->offset - axis.offset_to_machine(progress).offset;
    const Slot slots = axis.fixed() ? 0 : slot_at(correction + slot_length / 2);
    renumbering = {slots, known->error + std::chrono::abs(correction - start_of(slots)), time, axis.is_assumed()};
    stated_error = renumbering->error;
    if (!cursor) return;
    cursor->slot += slots;
    if (cursor->slot < settings.resume_at) skip_to(settings.resume_at);
  }

  [[nodiscard]] Offset offset_at(Nanos time) const {
    if (renumbering) return *axis.offset_at(time, clock->progress());
    return axis.offset_to_machine(clock->progress());
  }

  [[nodiscard]] Nanos own_start_of(Slot slot, Nanos near) const {
    return std::chrono::floor<Micros>(start_of(slot) - offset_at(near).offset);
  }

  [[nodiscard]] Slot slot_of(Nanos time) const { return slot_at(tamed(time + offset_at(time).offset)); }

  void emit_gap(SlotRange slots, Reason reason) {
    if (!slots.empty()) slicing.add_gap({settings.probe, slots, settings.incarnation, reason}, renumbering.has_value());
  }

  /// Moves the cursor to the start of a slot, and does not vouch for the part of it before `from`.
  void start_at(Slot slot, Nanos from, Reason reason) {
    cursor = {slot, own_start_of(slot, from)};
    if (cursor->start < from) intake.impair_unsealed({cursor->start, from - 1ns, reason});
  }

  /// The axis never runs backwards, so a clock that is found to be ahead waits for it.
  void skip_to(Slot slot) {
    start_at(slot, cursor->start, Reason::clock_step);
    intake.impair_unsealed({cursor->start, cursor->start + slot_length - 1ns, Reason::clock_step});
    ++epoch;
  }

  bool begin(Nanos through) {
    std::optional<Nanos> first = intake.next_frame();
    if (const auto since = clock->progress().watching_since) first = std::min(first.value_or(*since), *since);
    if (!first || *first >= through) return false;
    const Slot slot = renumbering ? std::max(slot_of(*first), settings.resume_at) : slot_of(*first);
    emit_gap({renumbering ? settings.resume_at : earliest_slot, slot}, Reason::not_capturing);
    start_at(slot, *first, Reason::not_capturing);
    // Two runs place time differently, so where they seem to meet or overlap, some may have passed unseen.
    if (!axis.fixed() && slot == settings.resume_at)
      intake.impair_unsealed({cursor->start, cursor->start, Reason::not_capturing});
    last_frame = cursor->start;
    return true;
  }

  void rejoin_axis() {
    const Nanos ahead = start_of(cursor->slot) - (cursor->start + offset_at(cursor->start).offset);
    const Nanos refined = std::min(stated_error + offset_at(cursor->start).error, most_refined);
    if (std::chrono::abs(ahead) <= std::max(most_steered, refined)) return;
    if (ahead > 0ns) return skip_to(cursor->slot);
    const Slot slot = slot_of(cursor->start);
    emit_gap({cursor->slot, slot}, Reason::clock_step);
    start_at(slot, cursor->start, Reason::clock_step);
    ++epoch;
  }

  /// Where a wait for the axis ends was worked out from an offset that may have been put right since.
  void shorten_wait(Nanos read) {
    const Nanos now = std::max(read, intake.sealed_until());
    if (cursor->start <= now || cursor->start - own_start_of(cursor->slot, now) <= most_steered) return;
    const Slot slot = std::max(cursor->slot, slot_of(now));
    emit_gap({cursor->slot, slot}, Reason::clock_step);
    cursor->start = now;
    skip_to(slot);
  }

  void skip_long_silence(Nanos through) {
    const Nanos margin = intake.samplers().network().loss_wait + 1s;
    const Nanos resume = std::min(intake.next_frame().value_or(through), through) - margin;
    if (cursor->start < last_frame + margin || resume < cursor->start + 2 * slot_length) return;
    const Nanos longest =
        settings.capture == packet::CaptureKind::file ? longest_vouched_silence : longest_live_silence;
    if (resume - cursor->start <= longest && silence_vouched < silence_allowance) {
      silence_vouched += slot_length;
      return;
    }
    const Slot slot = cursor->slot + (resume - cursor->start) / slot_length;
    emit_gap({cursor->slot, slot}, intake.health().reason_for_silence(cursor->start, resume));
    cursor = {slot, cursor->start + start_of(slot - cursor->slot)};
  }

  [[nodiscard]] Nanos next_length() const {
    const auto allowed = [](Nanos length) {
      return std::clamp(length, slot_length - steering, slot_length + steering);
    };
    if (const Nanos change = intake.samplers().next_change(); change < cursor->start + 2 * slot_length) {
      if (change > cursor->start && allowed(change - cursor->start) == change - cursor->start)
        return change - cursor->start;
    }
    return allowed(own_start_of(cursor->slot + 1, cursor->start) - cursor->start);
  }

  /// Seals the batches that begin before `read` and end by `limit`.
  void seal_until(Nanos read, Nanos limit) {
    if (!cursor && !begin(read)) return;
    shorten_wait(read);
    intake.drop_before(std::min(cursor->start, read));
    while (cursor->start < read) {
      rejoin_axis();
      skip_long_silence(read);
      const Nanos length = next_length();
      if (cursor->start >= read || cursor->start + length > limit) return;
      seal(length);
    }
  }

  void seal(Nanos length) {
    const Offset known = offset_at(cursor->start);
    const Nanos astray = std::chrono::abs(start_of(cursor->slot) - cursor->start - known.offset);
    batch::Batch batch{.header = {.probe = settings.probe, .slot = cursor->slot, .incarnation = author()}};
    const bool stepped = intake.take_steps(cursor->start + length);
    batch.header.clock = {.epoch = epoch,
                          .start = cursor->start,
                          .length = length,
                          .axis_error = known.error + astray,
                          .timed = !stepped};
    stated_error = batch.header.clock.axis_error;
    if (stepped) ++epoch;
    const std::span<const packet::Sample> samples = intake.take(batch.header);
    const Samplers::Regime& regime = intake.samplers().in_force_at(cursor->start);
    if (regime.settings.level >= batch::Additions::level)
      batch.header.additions.value = {regime.rules_fingerprint, intake.health().pauses_within(cursor->start, length)};
    if (regime.settings.level >= batch::LaterAdditions::level) {
      batch.header.later_additions.value = {
          .busiest_peer = busiest_peer(regime.settings, samples),
          .pauses_may_be_a_fibres = intake.interfaces().has_several() && !batch.header.additions.value.pauses.empty()};
    }
    axis.reconfigure(clock_of(*regime.settings.network, settings.probe));
    axis.describe(batch.header.clock, clock->progress());
    allow_for_coarse_stamps(batch.header.clock, std::max(stamp_unit, grain.tick()));
    const Nanos strayed = intake.take_strays(samples);
    batch.header.clock.timed &= strayed == 0ns;
    batch.header.clock.axis_error += std::max(stepped ? clock_gap : 0ns, strayed);
    const size_t budget_bytes = std::min(regime.wire_budget_bytes, most_batch_bytes);
    notices.write(batch.header, budget_bytes, consumed_at);
    batch.header.passing = intake.foreigners().hosts().take(*regime.settings.network, batch.header, budget_bytes);
    cursor = {cursor->slot + 1, cursor->start + length};
    if (batch.header.frames > 0) last_frame = cursor->start;
    slicing.add_batch(std::move(batch), renumbering.has_value(),
                      {samples, intake.take_sidelights(), regime.settings.network, budget_bytes});
  }

  void finish() {
    ended = true;
    if (const std::optional<Nanos> reached = clock->progress().reached) {
      const Nanos judged = intake.judge_silence(*reached + 1ns);
      intake.impair({judged - 1ns + 1us, *reached + 2 * slot_length, Reason::not_capturing});
      seal_until(*reached + 1ns, Nanos::max());
    }
    slicing.finish();
    if (cursor) return emit_gap({cursor->slot, latest_slot}, Reason::not_capturing);
    slicing.add_gap({settings.probe, {settings.resume_at, latest_slot}, settings.incarnation}, true);
  }

  [[nodiscard]] batch::Report renumbered(batch::Report report) const {
    const auto moved = [&](Slot slot) {
      return slot == latest_slot ? slot
                                 : std::clamp(slot == earliest_slot ? slot : slot + renumbering->slots,
                                              settings.resume_at, latest_slot);
    };
    if (auto* gap = std::get_if<batch::Gap>(&report)) {
      gap->slots = {moved(gap->slots.begin), moved(gap->slots.end)};
      return report;
    }
    batch::Header& header = std::get<batch::Batch>(report).header;
    if (header.slot + renumbering->slots < settings.resume_at) {
      return batch::Gap{header.probe, {settings.resume_at, settings.resume_at}, header.incarnation, Reason::clock_step};
    }
    const Nanos age =
        renumbering->measured_at + axis.offset_to_machine(clock->progress()).offset - start_of(header.slot);
    header.slot += renumbering->slots;
    if (header.slot == settings.resume_at)
      header.unhealthy.insert(header.unhealthy.begin(), {0, 1, Reason::not_capturing});
    header.clock.axis_error += renumbering->error + drift_over(age, drift_ppm);
    if (!header.clock.anchor && renumbering->is_assumed) header.clock.axis_assumed = true;
    // The machine's clock may have been set between that run and this one.
    if (header.incarnation != author()) header.clock.axis_assumed = true;
    return report;
  }

  SealerSettings settings;
  bool may_be_standby;
  double drift_ppm;
  std::unique_ptr<CaptureClock> clock;
  Axis axis;
  Intake intake;
  SlicingStage slicing{settings.may_use_thread};
  NoticePad notices;
  size_t most_batch_bytes = SIZE_MAX;
  uint64_t epoch;
  std::optional<Nanos> started;
  Nanos consumed_at{};
  std::optional<Nanos> newest;  ///< The own clock in the last block that showed it.
  std::optional<Renumbering> renumbering;
  std::optional<Cursor> cursor;
  Nanos stamp_unit{};
  StampGrain grain;
  Nanos stated_error{};
  Nanos last_frame{};
  Nanos silence_vouched{};
  Nanos clock_gap{};
  bool ended = false;
};

Sealer::Sealer(const SealerSettings& settings) : state_(std::make_unique<State>(settings)) {}
Sealer::Sealer(Sealer&&) noexcept = default;
Sealer& Sealer::operator=(Sealer&&) noexcept = default;
Sealer::~Sealer() = default;

void Sealer::consume(const packet::CaptureBlock& block, HostTime now) { state_->consume(block, now); }
std::vector<Sealed> Sealer::take() { return state_->slicing.take(); }

std::vector<std::string> Sealer::take_warnings() {
  for (std::string& warning : state_->slicing.take_warnings()) state_->intake.warn(std::move(warning));
  return state_->intake.take_warnings();
}

std::vector<std::string> Sealer::misplaced_subnets() const {
  const Intake& intake = state_->intake;
  return intake.foreigners().describe(intake.samplers().settings(), tamed(intake.sealed_until()));
}

std::vector<batch::PassingPath> Sealer::passing() const { return state_->intake.passing(); }

void Sealer::observe(const RoundTrip& round_trip) {
  state_->axis.observe(round_trip);
  state_->find_axis();
  // A file is sealed far faster than a notice could come.
  if (state_->settings.capture != packet::CaptureKind::file) state_->notices.observe(round_trip);
}

void Sealer::observe(const batch::Notice& notice) {
  if (state_->cursor && state_->settings.capture != packet::CaptureKind::file)
    state_->notices.add(notice, state_->cursor->slot);
}

void Sealer::observe(const Result<SourceReading>& reading) {
  const std::optional<Stretch> jump = state_->axis.observe(reading, state_->clock->progress());
  // An interface's own clock is the crystal, so there it was the source that moved.
  if (jump && state_->settings.capture == packet::CaptureKind::stream) state_->intake.note_step(*jump);
  state_->find_axis();
}

config::ClockSettings Sealer::clock_source() const { return state_->axis.source(); }

void Sealer::reconfigure(const packet::SamplerSettings& sampler, size_t wire_budget_bytes, Slot from) {
  state_->intake.samplers().schedule(sampler, wire_budget_bytes, from);
  // It decides only how long frames are waited for, so it need not change where a batch begins.
  state_->may_be_standby = has_partner(*sampler.network, state_->settings.probe);
  state_->intake.set_partnered(state_->may_be_standby);
}

void Sealer::limit_batches(size_t wire_bytes) { state_->most_batch_bytes = wire_bytes; }

void Sealer::thin(batch::Thinning thinning) { state_->slicing.thin(thinning); }

std::optional<batch::Report> Sealer::place(batch::Report report) const {
  if (!state_->renumbering) return std::nullopt;
  return state_->renumbered(std::move(report));
}

std::optional<batch::Gap> Sealer::frameless_gap() const {
  const std::optional<Stretch> idle = state_->clock->progress().frameless;
  if (!idle || !state_->renumbering || state_->ended) return std::nullopt;
  const SealerSettings& settings = state_->settings;
  const bool is_awaited = idle->end - idle->begin < batch::writer_patience;
  if (is_awaited && !state_->may_be_standby) return std::nullopt;
  const Slot begin = is_awaited ? state_->slot_of(idle->begin - frameless_lead) : earliest_slot;
  const SlotRange slots{std::max(begin, settings.resume_at), state_->slot_of(idle->end)};
  return slots.empty()
             ? std::nullopt
             : std::optional(batch::Gap{settings.probe, slots, settings.incarnation, batch::frameless_reason});
}

Nanos Sealer::next_batch_due() const {
  const Progress& progress = state_->clock->progress();
  if (!state_->cursor || !progress.settled) return 0ns;
  return state_->cursor->start + state_->next_length() + progress.to_steady;
}

std::optional<Nanos> Sealer::present() const {
  if (!state_->newest || !state_->renumbering) return std::nullopt;
  return *state_->newest + state_->offset_at(*state_->newest).offset;
}

packet::Feeds Sealer::feeds() const { return state_->intake.feeds(); }
std::vector<uint32_t> Sealer::wanted_groups() const { return state_->intake.groups().wanted_groups(); }
packet::FrameCounts Sealer::counts() const { return state_->intake.samplers().counts(); }
std::vector<packet::InterfaceState> Sealer::interfaces() const { return state_->intake.interfaces().states(); }
uint64_t Sealer::frames_too_late() const { return state_->intake.frames_too_late(); }
bool Sealer::has_two_clocks() const { return state_->clock_gap > 0ns; }
std::string Sealer::clock_problem() const {
  std::string problem = state_->axis.problem();
  if (!problem.empty() || !state_->notices.doubts_source()) return problem;
  return "by its source and another probe's, packets arrive before they left: mend whichever is wrong, unless a "
         "hand-off of its site is off";
}

bool Sealer::source_is_disputed() const { return state_->axis.is_disputed() || state_->notices.doubts_source(); }

}  // namespace sojourn::probe
