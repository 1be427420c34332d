// A host's loop and pools, on which work can take time.
#include "fakes/world_state.h"

namespace sojourn::fakes {
namespace {

Nanos scaled(Nanos effort, double slowness) { return std::chrono::duration_cast<Nanos>(effort * slowness); }

}  // namespace

Nanos FakeHost::steady_now() const {
  // A job runs in an instant, but must be able to tell how long it would have taken so far.
  const Nanos in_job = job_began_at_byte_ ? time_of_job() : 0ns;
  return world.now - World::start + 1h + in_job;
}
Nanos FakeHost::wall_now() const { return world.now + clock_offset; }
uint64_t FakeHost::random() { return world.random(); }
void FakeHost::schedule(Nanos delay, Task task) { world.schedule(this, delay, std::move(task)); }

void FakeHost::crash(bool power_loss) {
  alive = false;
  lost_power = power_loss;
  on_accept = nullptr;
}

void FakeHost::pause(Nanos duration) { paused_until = std::max(paused_until, world.now + duration); }

void FakeHost::set_slowness(Slowness slowness, const FakeDisk& disk) {
  slowness_ = slowness;
  disk_ = &disk;
}

void FakeHost::abandon_work() {
  waiting_tasks_.clear();
  for (std::deque<Job>& jobs : waiting_jobs_) jobs.clear();
}

void FakeHost::charge_loop(Nanos effort) {
  effort_.loop += effort;
  busy_until_ = std::max(busy_until_, world.now) + scaled(effort, slowness_.loop);
}

void FakeHost::run(const Task& task) {
  charge_loop(price::task);
  world.running = this;
  world.task_wrapper ? world.task_wrapper(identity.role, task) : task();
  world.running = nullptr;
}

void FakeHost::take(Task task) {
  if (waiting_tasks_.empty() && busy_until_ <= world.now) return run(task);
  waiting_tasks_.push_back(std::move(task));
  if (waiting_tasks_.size() == 1) run_waiting_task();
}

void FakeHost::run_waiting_task() {
  if (!alive) return;
  if (std::max(busy_until_, paused_until) <= world.now) {
    run(waiting_tasks_.front());
    waiting_tasks_.pop_front();
    if (waiting_tasks_.empty()) return;
  }
  world.schedule(nullptr, std::max(busy_until_, paused_until) - world.now, [this] { run_waiting_task(); });
}

void FakeHost::offload(Pool pool, Task work, Task done) {
  if (pool != Pool::disk && slowness_.jobs > 0) {
    std::deque<Job>& jobs = waiting_jobs_.at(static_cast<size_t>(pool));
    jobs.push_back({std::move(work), std::move(done)});
    if (jobs.size() == 1) world.schedule(nullptr, 0ns, [this, &jobs] { run_waiting_job(jobs); });
    return;
  }
  const Nanos half = pool_delays.at(static_cast<size_t>(pool)) / 2;
  schedule(world.up_to(half), [this, pool, half, work = std::move(work), done = std::move(done)]() mutable {
    if (pool == Pool::disk) work();
    const Nanos took = pool == Pool::disk ? 0ns : run_job(work);
    schedule(took + world.up_to(half), std::move(done));
  });
}

Nanos FakeHost::effort_of_job() const {
  const uint64_t bytes = disk_ != nullptr ? disk_->bytes_read() - *job_began_at_byte_ : 0;
  return price::job + price::byte_read_by_job * static_cast<int64_t>(bytes);
}

Nanos FakeHost::time_of_job() const { return scaled(effort_of_job(), slowness_.jobs) + time_taken_by_job_; }

Nanos FakeHost::run_job(const Task& work) {
  time_taken_by_job_ = 0ns;
  job_began_at_byte_ = disk_ != nullptr ? disk_->bytes_read() : 0;
  const FakeHost* const outer = std::exchange(world.running, this);
  work();
  world.running = outer;
  effort_.jobs += effort_of_job();
  const Nanos time = time_of_job();
  job_began_at_byte_.reset();
  return time;
}

void FakeHost::run_waiting_job(std::deque<Job>& jobs) {
  if (!alive) return;
  if (paused_until > world.now)
    return world.schedule(nullptr, paused_until - world.now, [this, &jobs] { run_waiting_job(jobs); });
  world.schedule(nullptr, run_job(jobs.front().work), [this, &jobs] {
    post(std::move(jobs.front().done));
    jobs.pop_front();
    if (!jobs.empty()) run_waiting_job(jobs);
  });
}

}  // namespace sojourn::fakes
