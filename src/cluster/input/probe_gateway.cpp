#include "cluster/input/probe_gateway.h"

namespace sojourn::cluster {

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
  const Nanos now = front_.wall_now();
  if (const auto* gap = std::get_if<batch::Gap>(&report))
    return add_to_group([this, gap = *gap, answer = std::move(answer)] { hooks_.save_gap(gap, answer); }, now);
  const auto& batch = std::get<batch::Batch>(report);
  add_to_group([this, arrival = Arrival(batch),
                answer = std::move(answer)]() mutable { hooks_.save_batch(arrival, std::move(answer)); },
               newest_ ? timing_.due(batch.header.slot, newest_->loss_wait, now) : now);
}

void ProbeGateway::hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status) {
  const Nanos now = front_.wall_now();
  add_to_group([this, probe, incarnation, status] { hooks_.hear(probe, incarnation, status); },
               welcome(probe, status) != 0 ? GroupTiming::next_group(now) : now);
}

void ProbeGateway::add_to_group(Task task, Nanos due) {
  group_.push_back(std::move(task));
  const Nanos wait = std::clamp(due - front_.wall_now(), 0ns, GroupTiming::period);
  if (group_timer_ && group_due_ <= front_.steady_now() + wait + 1ms) return;
  group_due_ = front_.steady_now() + wait;
  // Even with no wait, the other sockets that are ready are read first.
  group_timer_ = front_.after(wait, [this] { hand_over(); });
}

void ProbeGateway::hand_over() {
  group_timer_ = nullptr;
  logic_.post([this, group = std::exchange(group_, {}), save_times = std::exchange(save_times_, {})] {
    for (const Nanos took : save_times) hooks_.note_live_save(took);
    for (const Task& task : group) task();
  });
}

}  // namespace sojourn::cluster
