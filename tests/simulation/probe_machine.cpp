#include "simulation/probe_machine.h"

namespace sojourn::simulation {
namespace {

constexpr packet::HashSecret secret{1, 2, 3};
constexpr Nanos block_time = 100ms;
/// From capture until a batch is surely on a healthy disk.
constexpr Nanos time_to_spool = 1500ms;
constexpr Nanos wait_for_collector = 3s;
/// For a disk to finish the slow job that it had begun.
constexpr Nanos time_to_recover = 4s;

}  // namespace

ProbeMachine::ProbeMachine(Stage& stage, size_t tap)
    : Machine(stage.world, {Role::probe, stage.plan.emulation->taps()[tap].name}),
      stage_(stage),
      tap_(tap),
      kind_(dice_.choose({packet::CaptureKind::interface, packet::CaptureKind::stream})),
      feed_(stage.plan.emulation, stage.plan.network, secret, {tap}) {}

packet::CaptureBlock ProbeMachine::take_frames() {
  const Nanos time = world.now() - stage_.plan.traffic_begin();
  // A stream's stamps need not come from this machine's clock.
  if (kind_ == packet::CaptureKind::interface) host()->set_clock_offset(tap().clock.error_at(time));
  packet::CaptureBlock block = or_throw(feed_.take(tap_, time));
  if (kind_ == packet::CaptureKind::stream) block.read_through.reset();
  return block;
}

Result<> ProbeMachine::launch(fakes::Host& host) {
  std::ignore = take_frames();
  if (stage_.bug == Bug::spool_without_sync) bent_disk_ = without_sync(disk(), "spool/");
  if (stage_.bug == Bug::misread_as_damage) bent_disk_ = without_read_errors(disk());
  const auto on_end = [this, &host](const Result<>& ended) {
    if (!ended) stage_.report(Promise::progress, fmt::format("{} gave up: {}", name(), ended.error().message));
    switched_off = !stopping_;
    world.schedule(0ns, [this, &host] {
      if (this->host() == &host) crash(false);
    });
  };
  probe::ProbeSettings settings{stage_.network, name(), secret, stage_.members, kind_};
  settings.levels = levels;
  auto started = probe::Probe::start(host, bent_disk_ ? *bent_disk_ : disk(), host, std::move(settings), on_end);
  SOJOURN_TRY(started);
  probe_ = std::move(*started);
  stopping_ = has_frames_ = has_placed_ = false;
  host.schedule(dice_.between(1ms, block_time), [this] { capture(); });
  return {};
}

void ProbeMachine::halt() { probe_ = nullptr; }

void ProbeMachine::stop() {
  if (host() == nullptr) return;
  host()->post([this] {
    stopping_ = true;
    probe_->stop();
  });
}

void ProbeMachine::end_input() {
  if (host() == nullptr) return;
  host()->post([this] {
    if (std::exchange(stopping_, true)) return;
    packet::CaptureBlock block = take_frames();
    block.ended = true;
    probe_->consume(block, {host()->steady_now(), host()->wall_now()});
  });
}

void ProbeMachine::capture() {
  if (stopping_) return;
  const packet::CaptureBlock block = take_frames();
  probe_->consume(block, {host()->steady_now(), host()->wall_now()});
  if (block.ended) return;
  // A stream begins with its first frame.
  if (!has_frames_) spooling_from_ = world.now();
  has_frames_ |= !block.frames.empty();
  // A stream shows that time has passed only by its next frame.
  if (!block.frames.empty()) note_spooling();
  host()->schedule(block_time, [this] { capture(); });
}

void ProbeMachine::note_spooling() {
  const Nanos now = world.now();
  // After a pause, what waited in the ring has only just been sealed.
  if (now - std::exchange(captured_at_, now) > 2 * block_time)
    spooling_well_from_ = std::max(spooling_well_from_, now + time_to_spool);
  if (ailments != Ailments{.kept_down = ailments.kept_down}) spooling_well_from_ = now + time_to_recover;
  // With no clock source, nothing is sealed until a collector has been heard or waited for.
  has_placed_ = has_placed_ || tap().clock.rule.source == emulator::Source::declared ||
                probe_->view().uplink.reports_acknowledged > 0 || now - spooling_from_ > wait_for_collector;
  if (!has_placed_) spooling_well_from_ = std::max(spooling_well_from_, now + time_to_spool);
  const auto stamp_at = [&](Nanos time) {
    return stage_.plan.emulation->stamp(tap(), time - stage_.plan.traffic_begin()) / 1ms;
  };
  if (now >= spooling_well_from_)
    spooled_.add({stamp_at(spooling_from_ + 2 * slot_length), stamp_at(now - time_to_spool)});
}

}  // namespace sojourn::simulation
