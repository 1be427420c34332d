#include "simulation/collector_machine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/events.h"

namespace sojourn::simulation {

namespace {

std::string describe(const config::Network& network, const batch::Report& report) {
  if (const auto* gap = std::get_if<batch::Gap>(&report)) {
    return fmt::format("{}'s gap from {} to {}: {}", network.probe(gap->probe)->name,
                       run_time(start_of(gap->slots.begin)), run_time(start_of(gap->slots.end)), name_of(gap->reason));
  }
  const batch::Header& header = std::get<batch::Batch>(report).header;
  return fmt::format(
      "{}'s batch of {}: {} records, 1 in {}, version {}, settings {:04x}, axis error {} us, {} unhealthy ranges",
      network.probe(header.probe)->name, run_time(start_of(header.slot)), header.records, 1 << header.one_in_log2,
      header.network_version, header.fingerprint & 0xffff, header.clock.axis_error / 1us, header.unhealthy.size());
}

}  // namespace

class CollectorMachine::Process final : public Transport, public batch::ReportSink, public MemoryGauge {
 public:
  Process(Stage& stage, fakes::Host& host, Levels levels)
      : stage_(stage), host_(host), levels_(levels), reports_(host, *this, levels) {}

  Result<> start(Disk& disk, const std::string& name) {
    if (stage_.bug == Bug::acknowledge_before_sync) bent_disk_ = without_sync(disk, "input/");
    if (stage_.bug == Bug::endings_close_all) cluster::repeat(host_, 1s, [this] { hear_all_again(); });
    cluster::CollectorSettings settings{member_named(name), stage_.members, stage_.network};
    if (stage_.plan.smaller_network) settings.network = stage_.plan.smaller_network;
    settings.levels = levels_;
    if (std::ranges::count(settings.founders, settings.self) == 0) settings.founders.push_back(settings.self);
    for (const Member& founder : settings.founders) settings.zones[founder.name] = stage_.named_zone(founder.name);
    if (stage_.squeeze == Squeeze::memory) settings.gauge = this;
    return cluster::Collector::start(host_, bent_disk_ ? *bent_disk_ : disk, *this, *registry_, settings)
        .map([this](std::unique_ptr<cluster::Collector> started) { collector_ = std::move(started); });
  }

  [[nodiscard]] cluster::Collector* collector() const { return collector_.get(); }

  std::unique_ptr<Connection> connect(const Member& member) override {
    return stage_.bug == Bug::speak_too_soon ? speaking_at(levels_.newest, host_.connect(member))
                                             : host_.connect(member);
  }
  void set_banner(uint32_t banner) override { host_.set_banner(banner); }

  Result<> listen(const Endpoint& address, std::function<void(std::unique_ptr<Connection>)> accept) override {
    return host_.listen(address, [this, accept = std::move(accept)](std::unique_ptr<Connection> connection) {
      connection->peer().role == Role::probe ? reports_.serve(std::move(connection)) : accept(std::move(connection));
    });
  }

  void save(batch::Report report, std::function<void(Result<>)> done) override {
    stage_.receipts.offer(report);
    std::function<void(Result<>)> answer = [this, report, done = std::move(done)](const Result<>& saved) {
      if (spdlog::should_log(spdlog::level::trace))
        spdlog::trace("{} {}", saved ? "acknowledges" : "refuses", describe(*stage_.network, report));
      if (saved) stage_.receipts.acknowledge(report, slot_at(stage_.world.now()));
      done(saved);
    };
    if (stage_.bug == Bug::acknowledge_on_arrival) std::exchange(answer, [](const Result<>&) {})({});
    if (auto* batch = std::get_if<batch::Batch>(&report)) stage_.bender.bend(*batch);
    collector_->save(std::move(report), std::move(answer));
  }

  void hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status) override {
    stage_.witnessed[probe] = status.milestone.blocks;
    collector_->hear(probe, incarnation, status);
    if (stage_.bug == Bug::endings_close_all) last_heard_[probe] = {incarnation, status};
  }

  [[nodiscard]] Nanos agreed_time(Nanos steady_now, Nanos wall_now) const override {
    return collector_->agreed_time(steady_now, wall_now);
  }
  [[nodiscard]] bool knows_time() const override { return collector_->knows_time(); }
  [[nodiscard]] bool confirms_time(Nanos steady_now, Nanos wall_now) const override {
    return collector_->confirms_time(steady_now, wall_now);
  }
  [[nodiscard]] std::optional<batch::Milestone> milestone() const override {
    std::optional<batch::Milestone> given = collector_->milestone();
    if (given && stage_.bug == Bug::give_no_milestones) given->seal = 1;
    return given;
  }
  [[nodiscard]] batch::ReignId welcome(config::ProbeId probe, const batch::ProbeStatus& status) const override {
    return collector_->welcome(probe, status);
  }
  [[nodiscard]] batch::Allowance allowance() const override {
    const batch::Allowance allowance = collector_->allowance();
    if (allowance.thinning.steps == 0) return allowance;
    stage_.outcome.counts["runs in which probes were asked to thin"] = 1;
    if (stage_.plan.is_always_in_time())
      stage_.report(Promise::progress, "a load that the cluster can carry was thinned");
    return allowance;
  }
  void note_live_save(Nanos took) override { collector_->note_live_save(took); }
  [[nodiscard]] std::shared_ptr<const batch::Directory> directory() const override { return collector_->directory(); }

  /// Enough to have joins dropped, and not enough to count as overload.
  [[nodiscard]] size_t resident_bytes() const override {
    return stage_.world.now() % 36s < 24s ? size_t{962} << 20 : 0;
  }
  void give_back() override {
    if (collector_->self().shards_without_memory > 0) stage_.outcome.counts["runs in which shards had no memory"] = 1;
  }

 private:
  void hear_all_again() {
    for (auto& [probe, heard] : last_heard_) {
      ++heard.second.running_seconds;
      collector_->hear(probe, heard.first, heard.second);
    }
  }

  Stage& stage_;
  fakes::Host& host_;
  Levels levels_;
  std::unique_ptr<Disk> bent_disk_;
  std::unique_ptr<Registry> registry_ = bend_registry(stage_.bug, host_);
  std::unique_ptr<cluster::Collector> collector_;
  batch::ReportServer reports_;
  std::map<config::ProbeId, std::pair<uint64_t, batch::ProbeStatus>> last_heard_;
};

CollectorMachine::CollectorMachine(Stage& stage, const std::string& name)
    : Machine(stage.world, {Role::collector, name}), stage_(stage) {}

CollectorMachine::~CollectorMachine() = default;

cluster::Collector* CollectorMachine::collector() const { return process_ ? process_->collector() : nullptr; }

bool CollectorMachine::settled() const {
  if (collector() == nullptr) return false;
  const cluster::CollectorView view = collector()->self();
  return view.ready && view.shards_catching_up == 0;
}

Result<> CollectorMachine::launch(fakes::Host& host) {
  process_ = std::make_unique<Process>(stage_, host, levels);
  SOJOURN_TRY(process_->start(disk(), name()));
  return {};
}

void CollectorMachine::halt() { process_ = nullptr; }

Member member_named(const std::string& name) { return {name, {name, 7441}}; }

}  // namespace sojourn::simulation
