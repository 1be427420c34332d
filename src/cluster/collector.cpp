#include "cluster/collector.h"

#include <algorithm>
#include <ranges>

#include "base/record_file.h"
#include "cluster/admin/admin_service.h"
#include "cluster/charter/network_history.h"
#include "cluster/input/probe_gateway.h"
#include "cluster/input/via_teller.h"
#include "cluster/overview.h"
#include "cluster/query/gatherer.h"

namespace sojourn::cluster {
namespace {

/// For a collector with no peer to echo.
constexpr Nanos briefing_period = 500ms;
constexpr Nanos status_patience = 50ms;
/// Through a brief fault probes keep sending, since they then resume soonest.
constexpr Nanos longest_refusing = 2s;

/// What was on the disk at the start.
struct Opened {
  Recalled recalled;
  store::InputStore::Opened input;
  std::unique_ptr<store::Archive> archive;
};

Charter draft_charter(const CollectorSettings& settings) {
  Charter charter{.revisions = {{1, second_of(earliest_slot), settings.network->text}}};
  for (const Member& founder : settings.founders) {
    const auto given = settings.zones.find(founder.name);
    charter.seats.push_back(
        {.member = founder,
         .zone = given != settings.zones.end() ? given->second : zone_in(*settings.network, founder.name)});
  }
  std::ranges::sort(charter.seats, {}, &Seat::member);
  return charter;
}

class Node final : public Collector {
 public:
  Node(Loop& loop, Disk& disk, Transport& transport, Registry& registry, std::unique_ptr<Agreement> agreement,
       Opened opened, const CollectorSettings& settings)
      : loop_(loop),
        transport_(transport),
        store_(std::move(opened.input.store)),
        archive_(std::move(opened.archive)),
        agreement_(std::move(agreement)),
        scheduler_(loop,
                   {matching_threads(settings), settings.memory, settings.gauge, std::clamp(settings.cores, 1U, 12U)}),
        peers_(loop, transport, *agreement_, settings.memory),
        chains_(loop, scheduler_, *agreement_, peers_, *archive_),
        probe_runs_(loop, disk, *agreement_, peers_),
        liveness_(loop, *agreement_, peers_, probe_runs_),
        intake_(loop, scheduler_, *agreement_, peers_, probe_runs_, *store_, std::move(opened.input.inventory),
                std::move(opened.input.unsure)),
        puller_(loop, scheduler_, *agreement_, peers_, intake_, chains_, *store_),
        coverage_(loop, *agreement_, peers_, intake_, probe_runs_, liveness_),
        proposer_(loop, *agreement_, peers_, chains_),
        outboxes_({loop, disk, *store_, *agreement_, peers_, chains_, proposer_}),
        roles_({loop, scheduler_, *agreement_, chains_, coverage_, intake_, *store_, outboxes_}, *agreement_, peers_,
               chains_, probe_runs_, puller_),
        upkeep_({loop, disk, *store_, *archive_, *agreement_, peers_, intake_, chains_, liveness_, roles_, outboxes_},
                opened.recalled.memory, settings.network->retention.disk_cap_bytes),
        answerer_(loop, scheduler_, *agreement_, peers_, chains_, roles_, *store_, *archive_),
        gatherer_(loop, scheduler_, *agreement_, peers_, answerer_),
        succession_({loop, *agreement_, peers_, intake_, probe_runs_, liveness_},
                    opened.recalled.memory.generation > 0),
        recovery_({loop, *agreement_, peers_, chains_, *archive_, intake_, probe_runs_, liveness_, succession_},
                  opened.recalled.memory.generation > 0),
        admin_service_(loop, scheduler_, *agreement_, peers_, intake_, probe_runs_, liveness_, chains_, recovery_),
        overview_({loop, disk, scheduler_, *store_, *archive_, *agreement_, peers_, intake_, chains_, probe_runs_,
                   liveness_, proposer_, roles_, upkeep_, succession_}),
        gateway_(settings.probe_loop != nullptr ? *settings.probe_loop : loop, loop, settings.levels,
                 {std::bind_front(&Node::save_batch, this), std::bind_front(&Node::save_gap, this),
                  std::bind_front(&Node::hear, this), std::bind_front(&Node::note_live_save, this)}) {
    roles_.judging().connect({registry, liveness_, std::bind_front(&Node::tell_notice, this)});
    intake_.oldest_offered = [this] { return liveness_.oldest_offered(); };
    intake_.is_closed = std::bind_front(&Node::is_closed, this);
    intake_.on_too_late = std::bind_front(&Node::note_too_late, this);
    intake_.probes_offering_before = std::bind_front(&ProbeLiveness::probes_offering_before, &liveness_);
    if (!probe_runs_.load() || opened.input.damaged) intake_.on_damage.raise();
    peers_.on<ProbeNotice>([this](Peer&, const ProbeNotice& passed) { tell_here(passed); });
    follow_charter();
    agreement_->on_charter.listen([this] { follow_charter(); });
    agreement_->on_head.listen([this] {
      if (on_final_) on_final_();
    });
    const auto brief_gateway = [this] {
      gateway_.brief(allowance(), peers_.clock_vote(), milestone());
      review_welcome();
    };
    brief_gateway();
    peers_.on_echo.listen(brief_gateway);
    agreement_->on_reach.listen(brief_gateway);
    peers_.on_change.listen([this] {
      if (!welcome_) review_welcome();
    });
    repeat(loop, briefing_period, brief_gateway);
  }

  /// Called on the loop that the connection belongs to.
  void accept(std::unique_ptr<Connection> connection) {
    const Role role = connection->peer().role;
    if (role == Role::probe) return gateway_.serve(std::move(connection));
    if (role == Role::collector) return peers_.accept(std::move(connection));
    if (role == Role::admin) return admin_service_.serve(std::move(connection));
  }

  void save(batch::Report report, std::function<void(Result<>)> done) override {
    const auto* batch = std::get_if<batch::Batch>(&report);
    batch != nullptr ? save_batch(Arrival(*batch), std::move(done))
                     : save_gap(std::get<batch::Gap>(report), std::move(done));
  }

  void hear(config::ProbeId probe, uint64_t incarnation, const batch::ProbeStatus& status) override {
    // A probe that was removed must not keep its last seconds waiting, once it has nothing more for them.
    const Nanos now = peers_.wall_now();
    if (!was_listed(probe, std::min(slot_at(now), status.oldest_unacknowledged.value_or(latest_slot)))) return;
    liveness_.hear(probe, incarnation, status, now);
    if (welcome_ && !welcome_->reign.takes(status)) review_welcome();
    const config::NetworkPtr newest = network();
    if (newest->probe(probe) == nullptr || status.pin.reign != welcome(probe, status) || status.pin.reign == 0) return;
    if (auto vias = via_teller_.news_for(probe, incarnation, *newest, loop_.steady_now()); !vias.empty())
      gateway_.tell(newest->probe(probe)->name, std::move(vias));
  }

  [[nodiscard]] std::shared_ptr<const batch::Directory> directory() const override { return directory_; }

  [[nodiscard]] batch::Allowance allowance() const override {
    batch::Allowance allowance = scheduler_.allowance();
    allowance.last_slot = intake_.last_slot_to_offer();
    return allowance;
  }
  void note_live_save(Nanos took) override { scheduler_.note_live_save(took); }

  [[nodiscard]] Nanos agreed_time(Nanos steady_now, Nanos wall_now) const override {
    return peers_.clock_vote().agreed_time(steady_now, wall_now);
  }
  [[nodiscard]] bool knows_time() const override { return peers_.clock_vote().is_settled(); }
  [[nodiscard]] bool confirms_time(Nanos steady_now, Nanos wall_now) const override {
    return peers_.clock_vote().confirms(steady_now, wall_now);
  }
  [[nodiscard]] std::optional<batch::Milestone> milestone() const override { return agreement_->milestone(); }
  [[nodiscard]] batch::ReignId welcome(config::ProbeId probe, const batch::ProbeStatus& status) const override {
    return welcome_ ? welcome_->of(probe, status) : 0;
  }

  void query(results::Query query, std::function<void(results::Answer)> done, ProgressPtr progress) override {
    if (query.start <= agreement_->charter().reign.founded_at && succession_.hears_of_a_former_cluster()) {
      done = [done = std::move(done)](results::Answer answer) {
        answer.unavailable.push_back({"any results of the cluster to which the probes reported before this one",
                                      results::Omission::Kind::former_cluster});
        done(std::move(answer));
      };
    }
    fit_page(query, scheduler_);
    const Nanos wait = roles_.judging().note_query(query);
    if (wait == 0ns) return gatherer_.query(std::move(query), std::move(done), std::move(progress));
    loop_.schedule(wait, [=, this, query = std::move(query)] { gatherer_.query(query, done, progress); });
  }

  void status(std::function<void(Status)> done) override {
    // An echo brings word of every acknowledged batch. But the status matters most when no echo comes.
    const auto answer =
        [this, waiting = std::make_shared<decltype(done)>(std::move(done))](std::optional<Second> oldest_elsewhere) {
          if (*waiting) std::exchange(*waiting, nullptr)(overview_.status(oldest_elsewhere));
        };
    gatherer_.confirm([this, answer](bool) { overview_.find_unfinished(status_patience, answer); });
    loop_.schedule(status_patience, [answer] { answer(std::nullopt); });
  }

  [[nodiscard]] CollectorView self() const override { return overview_.self(); }

  [[nodiscard]] config::NetworkPtr network() const override { return agreement_->timeline()->newest(); }
  [[nodiscard]] config::History history() const override { return history_of(*agreement_->timeline()); }
  [[nodiscard]] NetworkFiles network_files() const override {
    const Charter& charter = agreement_->charter();
    return {charter.revisions.back().version, history(), charter.former_files,
            charter.former_files.empty() ? charter.revisions : std::vector<config::Revision>()};
  }

  void note_certificate(Second expires, std::optional<std::string> warning) override {
    overview_.note_certificate(expires, std::move(warning));
  }

  void note_etcd_members(std::vector<EtcdMember> members) override { overview_.note_etcd_members(std::move(members)); }

  void watch_commits(CommitEvents events) override {
    on_final_ = std::move(events.on_final);
    proposer_.on_commit = std::move(events.on_own_commit);
  }

 private:
  /// The probe is connected to only some of the collectors.
  void tell_notice(config::ProbeId probe, const batch::Notice& notice) {
    tell_here({probe, notice});
    peers_.broadcast(ProbeNotice{probe, notice});
  }

  void tell_here(const ProbeNotice& addressed) {
    if (const config::Probe* probe = agreement_->timeline()->probe(addressed.probe))
      return gateway_.tell(probe->name, addressed.notice);
    // Many collectors may say the same at once.
    const Slot until = addressed.notice.slots.end;
    if (addressed.probe != NoticeDesk::every_probe || !agreement_->founded() ||
        std::exchange(all_told_until_, until) == until)
      return;
    for (const config::Probe& probe : agreement_->timeline()->newest()->probes)
      gateway_.tell(probe.name, addressed.notice);
  }

  /// Whether any network file that has the probe reads this slot or a later one.
  [[nodiscard]] bool was_listed(config::ProbeId probe, Slot slot) const {
    return std::ranges::any_of(agreement_->timeline()->eras() | std::views::reverse, [&](const Era& era) {
      return era.network->probe(probe) != nullptr && slot < era.reach(era.seconds.end - 1, Reach::widest).end;
    });
  }

  /// Whether each shard has a replica in reach that has kept its disk, or has its newest results. Folders with neither
  /// may be bare mount points, and what they take is gone once the disks are mounted.
  [[nodiscard]] bool carries_history() const {
    const auto carried = [](const Condition& condition) { return condition.intact | condition.able | condition.live; };
    ShardSet shards = carried(peers_.condition());
    for (const Peer* peer : peers_.all()) shards |= peer->reachable ? carried(peer->condition) & peer->shards : 0;
    return std::ranges::all_of(each(~shards), [this](Shard shard) { return chains_.is_current(shard); });
  }

  [[nodiscard]] Result<> admit(config::ProbeId probe, Slot slot) const {
    if (!was_listed(probe, slot))
      return fail("the cluster's network file does not have this probe; add it and run `sojourn apply`");
    if (intake_.can_make_copies() && !carries_history())
      return fail("no collector in reach has the newest results; mount their disks, or run `sojourn recover`");
    return {};
  }

  void refuse(Error why, Intake::Done done) {
    loop_.post([why = std::move(why), done = std::move(done)] { done(fail(why)); });
  }

  void save_gap(const batch::Gap& gap, Intake::Done done) {
    const Result<> admitted = admit(gap.probe, gap.slots.begin);
    admitted ? intake_.save(gap, std::move(done)) : refuse(admitted.error(), std::move(done));
  }

  void save_batch(const Arrival& arrival, Intake::Done done) {
    const store::BatchId& id = arrival.parcel.id;
    if (const Result<> admitted = admit(id.probe, id.slot); !admitted) return refuse(admitted.error(), std::move(done));
    const ProbeLiveness::Heard* heard = liveness_.heard(id.probe);
    if (intake_.is_out_of_turn(
            id.slot, heard != nullptr ? heard->status.oldest_unacknowledged.value_or(latest_slot) : latest_slot))
      return refuse({"the disks are nearly full, so older input goes first"}, std::move(done));
    intake_.save(arrival, std::move(done));
  }

  /// Only a gap lets a second turn final without a probe's batch, and a gap closes all its lanes, so one lane tells.
  [[nodiscard]] std::optional<bool> is_closed(const store::Parcel& parcel) const {
    const Second second = second_of(parcel.id.slot);
    // Time before the oldest version that is kept is never judged.
    if (second < agreement_->timeline()->eras().front().seconds.begin) return true;
    const config::Probe* probe = agreement_->timeline()->probe(parcel.id.probe);
    if (probe == nullptr || parcel.records.empty()) return false;
    for (const auto& [shard, record] : parcel.records) {
      if (!has(agreement_->held(), shard)) continue;
      std::vector<batch::EncodedSlice> slices;
      store::unpack_slices(record.share(record.view().subspan(record_header_bytes)), slices);
      return !slices.empty() &&
             chains_.tip(shard).final->at(batch::lane_of(probe->site, slices.front()), second) == match::all_segments;
    }
    return std::nullopt;
  }

  void note_too_late(config::ProbeId id, Slot slot) {
    overview_.note_batch_too_late();
    if (const config::Probe* probe = agreement_->timeline()->probe(id)) gateway_.tell_too_late(probe->name, slot);
  }

  void follow_charter() {
    if (!agreement_->founded()) return;
    const Charter& charter = agreement_->charter();
    batch::Directory directory{.charter_version = charter.version, .level = charter.level};
    const Second now = second_of(slot_at(peers_.wall_now()));
    for (const config::Revision& revision : charter.revisions) {
      if (revision.in_force_from <= now) directory.revisions.clear();
      directory.revisions.push_back(revision);
    }
    for (const Seat& seat : charter.seats) {
      directory.collectors.push_back(seat.member);
      if (!seat.zone.empty()) directory.zones[seat.member.name] = seat.zone;
    }
    directory.retired = {charter.retirements().probes};
    directory_ = std::make_shared<const batch::Directory>(std::move(directory));
    gateway_.publish(directory_, agreement_->timeline()->newest());
    review_welcome();
  }

  /// A report that is refused moves its probe's sent mark all the same, and a restore gives up all below that mark. So
  /// probes are turned away while nothing can be saved.
  void review_welcome() {
    const Nanos now = loop_.steady_now();
    if (intake_.can_make_copies() && carries_history()) open_until_ = now + longest_refusing;
    if (auto welcome = now < open_until_ ? succession_.welcome() : nullptr; welcome != welcome_)
      gateway_.set_welcome(welcome_ = std::move(welcome));
    transport_.set_banner(welcome_ ? welcome_->banner() : 0);
  }

  Loop& loop_;
  Transport& transport_;
  std::unique_ptr<store::InputStore> store_;
  std::unique_ptr<store::Archive> archive_;
  std::unique_ptr<Agreement> agreement_;
  Scheduler scheduler_;
  Peers peers_;
  Chains chains_;
  ProbeRuns probe_runs_;
  ProbeLiveness liveness_;
  ViaTeller via_teller_{[this](config::ProbeId probe) {
    const ProbeLiveness::Heard* heard = liveness_.heard(probe);
    return heard != nullptr ? heard->status.passing : std::vector<batch::PassingPath>();
  }};
  Intake intake_;
  Puller puller_;
  Coverage coverage_;
  Proposer proposer_;
  Outboxes outboxes_;
  ShardRoles roles_;
  DiskUpkeep upkeep_;
  Answerer answerer_;
  Gatherer gatherer_;
  Succession succession_;
  Recovery recovery_;
  AdminService admin_service_;
  Overview overview_;
  std::shared_ptr<const batch::Directory> directory_;
  std::shared_ptr<const Welcome> welcome_;
  Nanos open_until_{};
  Task on_final_;
  Slot all_told_until_ = earliest_slot;  // By the last notice for every probe.
  ProbeGateway gateway_;
};

Result<Opened> open_disk(Disk& disk, const std::string& name, const std::vector<Seat>& founders) {
  SOJOURN_TRY(check_that_it_reads(disk));
  auto recalled = recall(disk, name, founders);
  SOJOURN_TRY(recalled);
  auto input = store::InputStore::open(disk);
  SOJOURN_TRY(input);
  auto archive = store::Archive::open(disk);
  SOJOURN_TRY(archive);
  SOJOURN_TRY(check_that_it_reads(disk));
  return Opened{std::move(*recalled), std::move(*input), std::move(*archive)};
}

}  // namespace

unsigned matching_threads(const CollectorSettings& settings) {
  // Each comes to hold the scratch memory of its largest job.
  const unsigned most = std::max<size_t>(6, 3 * (settings.memory.bytes >> 30));
  return std::clamp(settings.cores, 3U, most + 1) - 1;
}

Nanos input_beat(const config::Network& network) { return Intake::beat_for(network); }

Result<std::unique_ptr<Collector>> Collector::start(Loop& loop, Disk& disk, Transport& transport, Registry& registry,
                                                    const CollectorSettings& settings) {
  Charter draft = draft_charter(settings);
  if (draft.seats.empty() || draft.seats.size() > most_collectors)
    return fail("a cluster needs from 1 to {} collectors", most_collectors);
  const auto twin = std::ranges::adjacent_find(draft.seats, {}, [](const Seat& seat) { return seat.member.name; });
  if (twin != draft.seats.end()) return fail("collector {} is listed twice", twin->member.name);
  const auto timeline = NetworkTimeline::draw(draft.revisions, nullptr);
  SOJOURN_TRY(timeline);
  auto opened = open_disk(disk, settings.self.name, draft.seats);
  SOJOURN_TRY(opened);

  auto agreement =
      std::make_unique<Agreement>(loop, registry, settings.self.name, settings.levels, std::move(draft), *timeline);
  if (!opened->recalled.charter.empty()) {
    SOJOURN_TRY(agreement->learn_charter(opened->recalled.charter));
    agreement->learn(opened->recalled.memory.records);
  }
  // The node's timers cannot be taken back, so it is made only once nothing can fail.
  const auto listener = std::make_shared<Node*>();
  SOJOURN_TRY(transport.listen(settings.self.address, [listener](std::unique_ptr<Connection> connection) {
    (*listener)->accept(std::move(connection));
  }));
  auto node =
      std::make_unique<Node>(loop, disk, transport, registry, std::move(agreement), std::move(*opened), settings);
  *listener = node.get();
  return node;
}

}  // namespace sojourn::cluster
