#include "demo/players/player.h"

#include "batch/own_traffic.h"
#include "batch/roster.h"
#include "demo/players/thin_batch.h"
#include "probe/uplink/preference.h"

namespace sojourn::demo {
namespace {

/// With no word from a collector, as in a real probe.
constexpr Nanos players_thinning_lasts = 10s;

bool is_last(const RecordedReport& recorded) { return batch::slots_of(recorded.report).end == latest_slot; }

}  // namespace

Player::Player(Loop& loop, Disk& disk, Transport& transport, std::unique_ptr<probe::Spool> spool,
               PlayerSettings settings)
    : loop_(loop),
      settings_(std::move(settings)),
      site_(*settings_.network->site(settings_.network->probe(config::id_of(settings_.name))->site)),
      reader_(settings_.recorded),
      incarnation_(spool->ledger().incarnation),
      resume_at_(spool->ledger().resume_at),
      started_(loop.steady_now()),
      orders_(loop, disk, settings_.name, settings_.network, settings_.collectors, slot_at(loop.wall_now())),
      budget_(probe::budget_of(*settings_.network, site_)),
      status_{.spool_cap_bytes = probe::usual_spool_cap_bytes,
              .budget_bits_per_second = static_cast<uint64_t>(budget_.share * 8),
              .origin = spool->ledger().origin},
      outbox_(loop, std::move(spool), true,
              {.collect = [this] { return std::exchange(waiting_, {}); },
               .place = [](const batch::Report& report) { return report; },
               .on_change = [this] { uplink_.pump(); }}),
      uplink_(loop, transport, outbox_, settings_.name, incarnation_, uplink_hooks()) {
  status_.levels = levels_of_this_release();
  status_.addresses = batch::addresses_digest(*settings_.network);
  status_.roster = batch::roster_digest(*settings_.network, site_.id);
  follow_orders();
}

probe::Uplink::Hooks Player::uplink_hooks() {
  return {.status = [this] { return status(); },
          .network = [this] { return settings_.network; },
          .on_round_trip = [this](const probe::RoundTrip& trip) { notices_.observe(trip); },
          .on_directory =
              [this](const batch::Directory& directory) {
                orders_.receive(directory, outbox_.pin().reign);
                follow_orders();
              },
          .on_acknowledged = [](const Member&) {},
          .on_distrust = [this](const Error& why) { progress_.problem = why.message; },
          .on_notice = [this](const batch::Notice& notice) { notices_.add(notice, slot_at(loop_.wall_now())); },
          .on_vias = [this](const batch::Vias& vias) { vias_.hear(vias); },
          .on_thinning =
              [this](batch::Thinning thinning) {
                thinning_ = thinning;
                thinning_heard_at_ = loop_.steady_now();
              }};
}

void Player::follow_orders() {
  for (bool has_more = true; has_more;) has_more = orders_.advance(latest_slot);
  if (orders_.current().network->text != settings_.network->text || orders_.level() != status_.levels.newest)
    progress_.problem = "the cluster has another network file or level than its reports were recorded under";
  own_traffic_ = batch::mark_own_traffic(*settings_.network, orders_.own_traffic());
  uplink_.configure(probe::by_preference(settings_.name, orders_.collectors(), orders_.zones()), budget_);
}

void Player::play(Second start) {
  start_ = start;
  advance(std::nullopt);
}

void Player::advance(std::optional<RecordedReport> due) {
  if (loop_.steady_now() - thinning_heard_at_ > players_thinning_lasts) thinning_ = {};
  auto* const whole = due ? std::get_if<batch::Batch>(&due->report) : nullptr;
  if (whole != nullptr) progress_.records += whole->header.records;
  const auto work = [this, step = Step{std::move(due)}, thinning = thinning_]() mutable -> Result<Step> {
    if (auto* batch = step.due ? std::get_if<batch::Batch>(&step.due->report) : nullptr)
      SOJOURN_TRY(thin_batch(*batch, thinning));
    if (step.due && is_last(*step.due)) return std::move(step);
    Result<RecordedReport> next = reader_.next();
    SOJOURN_TRY(next);
    step.next = std::move(*next);
    return std::move(step);
  };
  loop_.compute(Pool::read, work, [this](Result<Step> step) {
    if (!step) progress_.problem = step.error().message;
    if (!progress_.problem.empty()) return;
    if (step->due) hand_to_spool(std::move(*step->due));
    progress_.has_played_all = !step->next;
    if (!step->next) return;
    const Nanos wait = -lateness_of(*step->next);
    timer_ = loop_.after(wait, [this, next = std::move(step->next)]() mutable { advance(std::move(next)); });
  });
}

Nanos Player::lateness_of(const RecordedReport& recorded) const {
  return loop_.wall_now() - std::chrono::seconds(start_) - recorded.sealed.time;
}

void Player::hand_to_spool(RecordedReport recorded) {
  progress_.worst_lag = std::max(progress_.worst_lag, lateness_of(recorded));
  progress_.frames = recorded.sealed.frames.seen;
  status_.frames = recorded.sealed.frames;
  status_.passing = std::move(recorded.sealed.passing);
  move_to_run(recorded.report, start_, incarnation_);
  if (auto* whole = std::get_if<batch::Batch>(&recorded.report)) {
    batch::Header& header = whole->header;
    header.network_version = orders_.current().version;
    header.own_traffic = own_traffic_;
    header.vias = vias_.for_next(*whole, uplink_.collector() != nullptr);
    notices_.write(header, budget_.batch_bytes, loop_.steady_now());
    header.out_of_touch |= uplink_.is_turned_away();
    status_.axis_error = header.clock.axis_error;
    if (header.clock.anchor) status_.clock_error = header.clock.anchor->error;
    progress_.records_kept += header.records;
    progress_.notices += header.notices.size();
  } else {
    Slot& begin = std::get<batch::Gap>(recorded.report).slots.begin;
    begin = std::max(begin, resume_at_);
  }
  waiting_.push_back({std::move(recorded.report)});
  outbox_.wake();
}

batch::ProbeStatus Player::status() {
  batch::ProbeStatus status = status_;
  status.network_version = orders_.current().version;
  status.recollection = {orders_.recollection()};
  status.spool_bytes = outbox_.usage().bytes;
  status.unacknowledged_batches = outbox_.unacknowledged_batches();
  status.oldest_unacknowledged = outbox_.oldest_unacknowledged();
  status.owes_earlier_gap =
      outbox_.usage().saved_until == earliest_slot ||
      outbox_.owed().overlaps({earliest_slot, status.oldest_unacknowledged.value_or(latest_slot)});
  status.records_sent = uplink_.counts().records_sent;
  status.wire_bytes_sent = uplink_.counts().wire_bytes_sent;
  status.running_seconds = static_cast<uint32_t>((loop_.steady_now() - started_) / 1s);
  return status;
}

PlayerProgress Player::progress() const {
  PlayerProgress progress = progress_;
  progress.is_acknowledged = progress.has_played_all && outbox_.all_acknowledged();
  return progress;
}

}  // namespace sojourn::demo
