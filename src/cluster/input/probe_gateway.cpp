#include "cluster/input/probe_gateway.h"

namespace sojourn::cluster {
namespace {

/// A second's last packets arrive in the first two slots of the next, and the slowest rows end their loss wait in a
/// last slot. So rows seldom wait for the one between, and it can be saved in fewer, larger groups.
constexpr Slot unhurried_slot = 2;
/// On the Unix clock, so that all collectors' groups reach a disk together.
constexpr Nanos group_period = 50ms;
constexpr Slot live_slots = 4;

}  // namespace

void ProbeGateway::brief(const batch::Allowance& allowance, const ClockVote& clock_vote,
                         std::optional<batch::Milestone> milestone) {
  const std::scoped_lock lock(mutex_);
  allowance_ = allowance;
  clock_vote_ = clock_vote;
  milestone_ = milestone;
}

std::optional<batch::Milestone> ProbeGateway::milestone() const {
  const std::scoped_lock lock(mutex_);
  return milestone_;
}

void ProbeGateway::note_live_save(Nanos took) { save_times_.push_back(took); }

batch::Allowance ProbeGateway::allowance() const {
  const std::scoped_lock lock(mutex_);
  return allowance_;
}

Nanos ProbeGateway::agreed_time(Nanos steady_now, Nanos wall_now) const {
  const std::scoped_lock lock(mutex_);
  return clock_vote_.agreed_time(steady_now, wall_now);
}

bool ProbeGateway::knows_time() const {
  const std::scoped_lock lock(mutex_);
  return clock_vote_.is_settled();
}

bool ProbeGateway::confirms_time(Nanos steady_now, Nanos wall_now) const {
  const std::scoped_lock lock(mutex_);
  return clock_vote_.confirms(steady_now, wall_now);
}

void ProbeGateway::tell_too_late(std::string probe, Slot slot) {
  front_.post([this, probe = std::move(probe), slot] { server_.tell_too_late(probe, slot); });
}

void ProbeGateway::tell(std::string probe, batch::Notice notice) {
  front_.post([this, probe = std::move(probe), notice] { server_.tell(probe, notice); });
}

void ProbeGateway::tell(std::string probe, batch::Vias vias) {
  front_.post([this, probe = std::move(probe), vias = std::move(vias)] { server_.tell(probe, vias); });
}

void ProbeGateway::publish(std::shared_ptr<const batch::Directory> directory, config::NetworkPtr newest) {
  front_.post([this, directory = std::move(directory), newest = std::move(newest)] {
    directory_ = directory;
    newest_ = newest;
  });
}

void ProbeGateway::set_welcome(std::shared_ptr<const Welcome> welcome) {
  front_.post([this, welcome = std::move(welcome)] { welcome_ = welcome; });
}

void ProbeGateway::save(batch::Report report, std::function<void(Result<>)> done) {
  Intake::Done answer = [this, done = std::move(done)](Result<> outcome) mutable {
    front_.post([done = std::move(done), outcome = std::move(outcome)] { done(outcome); });
  };
  if (const auto* gap = std::get_if<batch::Gap>(&report))
    return logic_.post([this, gap = *gap, answer = std::move(answer)] { hooks_.save_gap(gap, answer); });
  const auto& batch = std::get<batch::Batch>(report);
  group_.emplace_back(Arrival(batch), std::move(answer));
  const Nanos now = front_.wall_now();
  const Slot slot = batch.header.slot;
  if (slot < slot_at(now) - live_slots || slot - first_slot_of(second_of(slot)) != unhurried_slot) {
    // After the other sockets that are ready.
    if (!std::exchange(hurrying_, true)) group_timer_ = front_.after(0ns, [this] { hand_over(); });
  } else if (!group_timer_) {
    group_timer_ = front_.after(group_period - now % group_period, [this] { hand_over(); });
  }
}

void ProbeGateway::hand_over() {
  group_timer_ = nullptr;
  hurrying_ = false;
  logic_.post([this, group = std::exchange(group_, {}), save_times = std::exchange(save_times_, {})]() mutable {
    for (const Nanos took : save_times) hooks_.note_live_save(took);
    for (auto& [arrival, answer] : group) hooks_.save_batch(arrival, std::move(answer));
  });
}

void ProbeGateway::hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status) {
  logic_.post([this, probe, incarnation, status] { hooks_.hear(probe, incarnation, status); });
}

}  // namespace sojourn::cluster
