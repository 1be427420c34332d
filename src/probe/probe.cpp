#include "probe/probe.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "batch/auto_rates.h"
#include "batch/roster.h"
#include "probe/feed_memory.h"
#include "probe/handover.h"
#include "probe/known_vias.h"
#include "probe/orders.h"
#include "probe/stranding.h"
#include "probe/uplink/preference.h"

namespace sojourn::probe {
namespace {

using packet::CaptureKind;

constexpr Nanos chore_interval = 1s;
constexpr Nanos time_to_stop = 2s;
constexpr Nanos longest_wait_for_future = 10min;
/// A batch is never sent unsaved. A probe that could otherwise exit waits this long for a disk that refuses writes.
constexpr Nanos last_disk_patience = 30s;
/// A disk job that takes longer makes rows late.
constexpr Nanos longest_disk_job = 5s;
/// The sealer is given a new order this long before it applies, and holds one at a time.
constexpr Slot order_lead_slots = 2 * slots_per_second;
/// A file could be read to its end under outdated settings before the cluster's come, so it waits this long for them.
constexpr Nanos directory_patience = 5s;
constexpr Nanos time_to_seal = 5s;
/// Before a collector that the cluster does not list is dialled. A restart may be for the sake of one.
constexpr Nanos patience_with_the_cluster = 60s;
constexpr Nanos first_patience_with_the_cluster = 2s;
/// A file is read no further while this much is spooled, or waits for a disk that takes no more.
constexpr uint64_t file_spool_bytes = 256 << 20;
constexpr size_t file_unsaved_bytes = 8 << 20;
/// A file can wait for the link, so at a fixed rate it sheds only to keep a report within what a collector takes.
constexpr size_t file_batch_bytes = batch::largest_report_bytes / 8;
/// More than a satellite link holds. Any beyond these are a backlog.
constexpr uint64_t most_batches_in_flight = 6;
/// A sealer's epochs count up from its incarnation.
constexpr uint64_t generation_stride = 1000;
/// A frame that is less far behind may be a straggler.
constexpr Nanos least_skipped = 2s;
/// The sampler repeats a warning each minute while its cause lasts.
constexpr Nanos frame_warning_life = 90s;
/// With no word from a collector. What is spooled in an outage is backlog, which adds nothing to an overload.
constexpr Nanos thinning_lasts = 10s;
/// They go out on the budget.
constexpr size_t most_warnings = 6;

uint8_t most_shed_bits_in(const batch::Batch& whole) {
  uint8_t most = 0;
  batch::Slice slice;
  for (const batch::EncodedSlice& encoded : whole.slices) {
    if (batch::decode_slice(encoded.bytes.view(), slice)) most = std::max(most, slice.shed_bits);
  }
  return most;
}

}  // namespace

class Probe::State {
 public:
  State(Loop& loop, Disk& disk, Transport& transport, ProbeSettings settings, std::unique_ptr<Spool> spool,
        std::function<void(Result<>)> on_end)
      : loop_(loop),
        settings_(std::move(settings)),
        on_end_(std::move(on_end)),
        incarnation_(spool->ledger().incarnation),
        origin_(spool->ledger().origin),
        started_(loop.steady_now()),
        orders_(loop, disk, settings_.name, settings_.network, settings_.collectors,
                settings_.capture == CaptureKind::file ? earliest_slot : slot_at(loop.wall_now()),
                settings_.levels.newest),
        own_traffic_(loop, disk, settings_.resolve, orders_.own_traffic()),
        feed_(loop, disk),
        sampling_(sampler_settings()),
        handover_(sealer_settings(spool->ledger().resume_at)),
        outbox_(loop, std::move(spool), settings_.capture != CaptureKind::file, outbox_hooks()),
        uplink_(loop, transport, outbox_, settings_.name, incarnation_, uplink_hooks()) {
    follow_orders();
    do_chores();
    read_clock();
    await_directory(false);
  }

  void consume(const packet::CaptureBlock& block, HostTime now) {
    if (!handover_.consume(block, now)) return;
    loop_.post([this] {
      outbox_.announce(handover_.with_sealer([](const Sealer& sealer) { return sealer.frameless_gap(); }));
      outbox_.wake();
    });
  }

  [[nodiscard]] Nanos next_batch_due() {
    return handover_.with_sealer([](const Sealer& sealer) { return sealer.next_batch_due(); });
  }

  [[nodiscard]] bool has_room() const { return !awaits_directory_ && spool_has_room_ && handover_.has_room(); }

  void stop() {
    if (stop_timer_) return;
    handover_.interrupt();
    stop_timer_ = loop_.after(time_to_stop, [this] {
      out_of_time_ = true;
      notice_progress();
    });
    outbox_.wake();
  }

  ProbeView view() {
    const Member* collector = uplink_.collector();
    const auto newest = handover_.newest_batch();
    SpoolUsage spool = outbox_.usage();
    if (outbox_.busy_for() > longest_disk_job)
      spool.problem = fmt::format("the spool's disk has not answered for {} s", outbox_.busy_for() / 1s);
    return {status(),
            uplink_.counts(),
            std::move(spool),
            collector != nullptr ? collector->name : "",
            newest ? std::optional(newest->header.slot) : std::nullopt,
            certificate_expires_,
            handover_.with_sealer([](const Sealer& sealer) { return sealer.interfaces(); })};
  }

  void note_certificate(Second expires) { certificate_expires_ = expires; }

 private:
  [[nodiscard]] const config::Network& network() const { return *orders_.current().network; }
  [[nodiscard]] const config::Probe& self() const { return *network().probe(config::id_of(settings_.name)); }
  [[nodiscard]] Budget budget() const {
    return budget_of(network(), *network().site(self().site), orders_.collectors());
  }
  [[nodiscard]] size_t batch_bytes() const {
    return settings_.capture == CaptureKind::file && !network().is_auto ? file_batch_bytes : budget().batch_bytes;
  }
  [[nodiscard]] packet::SamplerSettings sampler_settings() {
    packet::SamplerSettings sampling{orders_.current().network, self().site, settings_.secret,
                                     own_traffic_.addresses_of(orders_.own_traffic())};
    sampling.network_version = orders_.current().version;
    sampling.level = orders_.level();
    sampling.probe = self().id;
    return sampling;
  }

  [[nodiscard]] SealerSettings sealer_settings(Slot resume_at) const {
    packet::SamplerSettings sampling = sampling_;
    if (settings_.capture != CaptureKind::file) sampling.feeds = feed_.feeds();
    if (settings_.file_begins) sampling.feeds.left_groups = feed_.groups_left_before(*settings_.file_begins);
    return {sampling,
            self().id,
            settings_.capture,
            incarnation_,
            resume_at,
            batch_bytes(),
            true,
            generation_,
            settings_.may_use_thread,
            feed_.source_was_disputed()};
  }

  void remember_feeds() {
    const auto [seen, wanted, is_disputed] = handover_.with_sealer([](const Sealer& sealer) {
      return std::tuple(sealer.feeds(), sealer.wanted_groups(), sealer.source_is_disputed());
    });
    if (settings_.capture != CaptureKind::file) feed_.note(seen, is_disputed);
    if (settings_.file_begins) feed_.note_file(*settings_.file_begins, seen.left_groups, wanted);
  }

  std::vector<Sealed> collect_sealed() {
    std::vector<Sealed> all = handover_.collect();
    for (Sealed& sealed : all) {
      auto* whole = std::get_if<batch::Batch>(&sealed.report);
      if (whole == nullptr) continue;
      whole->header.vias = vias_.for_next(*whole, uplink_.collector() != nullptr);
      whole->header.out_of_touch |= uplink_.is_turned_away();  // It gets pongs then, but no notices.
      seals_under_orders_ = whole->header.network_version != 0;
    }
    return all;
  }

  Outbox::Hooks outbox_hooks() {
    return {.collect = [this] { return collect_sealed(); },
            .place =
                [this](const batch::Report& report) {
                  return handover_.with_sealer([&](const Sealer& sealer) { return sealer.place(report); });
                },
            .on_change =
                [this] {
                  uplink_.pump();
                  notice_progress();
                }};
  }

  Uplink::Hooks uplink_hooks() {
    return {.status = [this] { return status_for_collectors(); },
            .network = [this] { return orders_.current().network; },
            .on_round_trip =
                [this](const RoundTrip& trip) {
                  handover_.with_sealer([&](Sealer& sealer) { sealer.observe(trip); });
                  outbox_.allow_placing();
                  return_from_future(trip);
                  refuse_far_future(std::max(trip.collector_wall, loop_.wall_now()));
                },
            .on_directory =
                [this](const batch::Directory& directory) {
                  orders_.receive(directory, outbox_.pin().reign);
                  follow_orders();
                  awaits_directory_ = false;
                },
            .on_acknowledged =
                [this](const Member& collector) {
                  saved_by_ = collector.name;
                  notice_progress();
                },
            .on_distrust =
                [this](Error why) {
                  // A tap's traffic cannot be had again, and a folder that has had orders was set up rightly once.
                  if (settings_.capture == CaptureKind::file || orders_.current().version == 0)
                    end(fail(std::move(why)));
                },
            .on_notice =
                [this](const batch::Notice& notice) {
                  handover_.with_sealer([&](Sealer& sealer) { sealer.observe(notice); });
                },
            .on_vias = [this](const batch::Vias& vias) { vias_.hear(vias); },
            .on_thinning = [this](batch::Thinning thinning) { thin(thinning); }};
  }

  /// A file can wait for the collectors, so its rows never depend on their load.
  void thin(batch::Thinning thinning) {
    thinning_heard_at_ = loop_.steady_now();
    if (settings_.capture != CaptureKind::file) handover_.with_sealer([&](Sealer& sealer) { sealer.thin(thinning); });
  }

  /// A cluster that turns the probe away has a directory for it later.
  void await_directory(bool was_turned_away) {
    directory_timer_ = loop_.after(directory_patience, [this, was_turned_away] {
      if (was_turned_away || uplink_.is_turned_away()) return await_directory(uplink_.is_turned_away());
      awaits_directory_ = false;
    });
  }

  void hand_on_order() {
    packet::SamplerSettings sampling = sampler_settings();
    if (sampling.network == sampling_.network && sampling.network_version == sampling_.network_version &&
        sampling.collectors == sampling_.collectors && sampling.level == sampling_.level)
      return;
    sampling_ = std::move(sampling);
    handover_.with_sealer(
        [&](Sealer& sealer) { sealer.reconfigure(sampling_, batch_bytes(), orders_.current().from); });
  }

  void follow_orders() {
    const auto newest = handover_.newest_batch();
    Slot now = newest ? newest->header.slot + 1 : slot_at(loop_.wall_now());
    // Frames are sampled as they come, which may be seconds ahead of sealing. An order that is early waits for its
    // time.
    if (settings_.capture != CaptureKind::file) now = std::max(now, slot_at(loop_.wall_now()));
    // A file may be from the time of any of them.
    while (orders_.current().from <= now && orders_.advance(now + order_lead_slots)) hand_on_order();
    hand_on_order();
    if (const Member* active = uplink_.collector(); active != nullptr && orders_.lists(active->name)) {
      // One that merely answers may be all that is left of a cluster which has been restored under other names.
      const bool has_worked = saved_by_ && orders_.lists(*saved_by_);
      stranded_at_ = std::max(stranded_at_, (has_worked ? loop_.steady_now() : started_) + patience_with_the_cluster);
    }
    uplink_.configure(
        by_preference(settings_.name, orders_.collectors(loop_.steady_now() >= stranded_at_), orders_.zones()),
        budget());
  }

  void do_chores() {
    chore_timer_ = loop_.after(chore_interval, [this] {
      const uint64_t sent = uplink_.counts().wire_bytes_sent;
      report_bits_per_second_ = (sent - std::exchange(sent_at_last_chores_, sent)) * 8 * 1s / chore_interval;
      follow_orders();
      warn_of_assumed_link();
      warn_of_cut_frames();
      gather_warnings();
      note_skipping();
      if (loop_.steady_now() - thinning_heard_at_ > thinning_lasts) thin({});
      remember_feeds();
      if (settings_.capture != CaptureKind::file) {
        size_t most_bytes = uplink_.is_strained() ? budget().strained_batch_bytes : SIZE_MAX;
        if (network().is_auto && outbox_.unacknowledged_batches() > most_batches_in_flight)
          most_bytes = std::min(most_bytes, batch::budget_when_behind(budget().batch_bytes));
        handover_.with_sealer([&](Sealer& sealer) { sealer.limit_batches(most_bytes); });
      }
      if (loop_.steady_now() >= late_warning_due_) warn_of_late_frames();
      do_chores();
    });
  }

  void read_clock() {
    // A stream's batches wait for the next reading.
    const Nanos interval = settings_.capture == CaptureKind::stream ? slot_length : chore_interval;
    clock_timer_ = loop_.after(interval, [this] { read_clock(); });
    const config::ClockSettings clock =
        handover_.with_sealer([](const Sealer& sealer) { return sealer.clock_source(); });
    if (!clock.is_read() || std::exchange(reading_clock_, true)) return;
    loop_.compute(
        Pool::compute, [clock] { return read_clock_source(clock); },
        [this, clock](const Result<SourceReading>& reading) {
          reading_clock_ = false;
          handover_.with_sealer([&](Sealer& sealer) {
            if (sealer.clock_source() == clock) sealer.observe(reading);
          });
        });
  }

  void return_from_future(const RoundTrip& trip) {
    if (settings_.capture == CaptureKind::file || !outbox_.may_take_back()) return;
    const Slot until = outbox_.usage().reported_until;
    const bool machine_agrees = std::chrono::abs(loop_.wall_now() - trip.collector_wall) < batch::future_tolerance;
    const std::optional<Slot> from =
        stranding_.consider({.steady = trip.received_steady,
                             .collectors = trip.collector_wall,
                             .capture = handover_.with_sealer([](const Sealer& sealer) { return sealer.present(); }),
                             .is_independent = machine_agrees || self().clock.source == config::ClockSource::declared,
                             .reported_until = until,
                             .owed = outbox_.owed(),
                             .owed_gaps = outbox_.owed_gaps()});
    if (!from) return;
    generation_ += generation_stride;
    if (!handover_.start_over(sealer_settings(*from))) return;
    handover_.with_sealer([&](Sealer& sealer) { sealer.observe(trip); });
    outbox_.take_back(*from, incarnation_ + generation_);
    late_frames_told_ = 0;
    spdlog::warn("a clock ran {} s ahead and has come back, so the reports that it put in the future are dropped",
                 (start_of(until) - trip.collector_wall) / 1s);
  }

  /// How far the frames of the last second lay before time that is already reported, if they did.
  void note_skipping() {
    const auto [seen, present] =
        handover_.with_sealer([](const Sealer& sealer) { return std::pair(sealer.counts().seen, sealer.present()); });
    const bool has_frames = std::exchange(frames_at_last_chores_, seen) != seen;
    const Slot until = outbox_.usage().reported_until;
    const bool is_behind = present && until != earliest_slot && start_of(until) - *present > least_skipped;
    skipping_ = has_frames && is_behind && settings_.capture != CaptureKind::file ? start_of(until) - *present : 0ns;
  }

  void refuse_far_future(Nanos now) {
    const std::optional<Slot> next = outbox_.oldest_unacknowledged();
    if (settings_.capture != CaptureKind::file || !next || start_of(*next) - now <= longest_wait_for_future) return;
    end(fail(
        "the capture's stamps lie {} s in the future, and collectors take them only when they are due; run the same "
        "command then, or shift the stamps and empty the data folder",
        (start_of(*next) - now) / 1s));
  }

  void warn_of_assumed_link() {
    const config::Site& site = *network().site(self().site);
    if (!site.link_assumed || are_on_this_machine(orders_.collectors()) || std::exchange(warned_of_link_, true)) return;
    spdlog::warn(
        "site \"{}\" has no link_mbps, so reports keep to {:.0f} kb/s and sampling falls to fit; add it to the network "
        "file",
        site.name, budget().share * 8 / 1000);
  }

  void warn_of_cut_frames() {
    if (warned_of_cut_frames_ ||
        handover_.with_sealer([](const Sealer& sealer) { return sealer.counts().cut_short; }) == 0)
      return;
    warned_of_cut_frames_ = true;
    spdlog::warn(
        "some frames are cut too short to hash, so loss around them is unknown; capture 160 bytes or more, or 256 with "
        "tunnels");
  }

  /// Logs each once, and keeps it for the status while its cause lasts.
  void gather_warnings() {
    const Nanos now = loop_.steady_now();
    const auto keep = [&](std::vector<std::string> texts, Nanos lasting) {
      for (std::string& text : texts) {
        if (warnings_until_.size() == most_warnings && !warnings_until_.contains(text)) continue;
        const auto [entry, is_new] = warnings_until_.insert_or_assign(std::move(text), now + lasting);
        if (is_new) spdlog::warn(entry->first);
      }
    };
    keep(handover_.with_sealer([](Sealer& sealer) { return sealer.take_warnings(); }), frame_warning_life);
    keep(handover_.with_sealer([](const Sealer& sealer) { return sealer.misplaced_subnets(); }), 0ns);
    if (auto warning = settings_.link_warning()) keep({std::move(*warning)}, 0ns);
    std::erase_if(warnings_until_, [&](const auto& entry) { return entry.second < now; });
  }

  void warn_of_late_frames() {
    const uint64_t late = handover_.with_sealer([](const Sealer& sealer) { return sealer.frames_too_late(); });
    if (late == late_frames_told_) return;
    late_warning_due_ = loop_.steady_now() + 1min;
    spdlog::warn(
        "{} frames came after their time had been reported, so they are left out; the capture stalled, or is out of "
        "order",
        late - std::exchange(late_frames_told_, late));
  }

  /// An older release would take reports of a higher level for damage, so the folder keeps it out until they are gone.
  void lower_folder_once_delivered() {
    const SpoolUsage& usage = outbox_.usage();
    if (!orders_.folder_is_above_level() || !outbox_.idle() || usage.holds_unplaced || usage.holds_unsaved ||
        usage.end_is_unread || !(seals_under_orders_ || handover_.drained()))
      return;
    if (!higher_level_until_) higher_level_until_ = usage.reported_until;
    if (outbox_.owed().overlaps({earliest_slot, *higher_level_until_})) return;
    if (outbox_.has_unsaved_acknowledgements()) return outbox_.flush();
    higher_level_until_.reset();
    orders_.lower_folder();
  }

  void notice_progress() {
    lower_folder_once_delivered();
    const SpoolUsage& usage = outbox_.usage();
    spool_has_room_ = usage.bytes < file_spool_bytes && usage.unsaved_bytes < file_unsaved_bytes;
    const bool is_file = settings_.capture == CaptureKind::file;
    if (usage.holds_unsaved &&
        outbox_.failing_for() >= (is_file || handover_.drained() ? last_disk_patience : disk_patience)) {
      if (is_file) return end(fail("{}; mend that, and the same command carries on from there", usage.problem));
      outbox_.stop_waiting_for_disk();
    }
    // Beyond their limit they would be dropped.
    if (!is_file && !usage.problem.empty() && usage.unsaved_bytes > SpoolSettings().unsaved_bytes / 4 * 3)
      outbox_.stop_waiting_for_disk();
    const bool waiting_is_useless = stop_timer_ && (out_of_time_ || uplink_.collector() == nullptr);
    if (!handover_.drained() || !(outbox_.all_acknowledged() || waiting_is_useless)) return;
    if (outbox_.has_unsaved_acknowledgements()) outbox_.flush();
    if (!outbox_.idle()) return;
    if (is_file && stop_timer_) {
      return end(fail("stopped before the whole file was acknowledged; the same command carries on from there"));
    }
    if (end_timer_) return;
    gather_warnings();
    if (!feed_.is_busy() && !std::exchange(has_noted_last_feeds_, true)) remember_feeds();
    if (((feed_.is_busy() || orders_.is_saving()) && !out_of_time_) || !uplink_.send_last_status(!out_of_time_)) {
      last_status_timer_ = loop_.after(budget_window, [this] { notice_progress(); });
      return;
    }
    if (!handover_.newest_batch() && status().frames.seen > 0)
      spdlog::warn("no frame was new: this data folder has already reported their time, or later time");
    warn_of_cut_frames();
    warn_of_late_frames();
    end_timer_ = loop_.after(0ns, [this] { end(outcome_of_a_whole_run()); });  // By then the status has been written.
  }

  /// Nobody may read the log of a script's replay.
  [[nodiscard]] Result<> outcome_of_a_whole_run() const {
    const uint64_t wasted = uplink_.counts().batches_wasted;
    if (settings_.capture != CaptureKind::file || wasted == 0) return {};
    return fail(
        "{} of the file's batches count in no row, since the cluster has closed their time; `sojourn analyze` reads "
        "such files",
        wasted);
  }

  void end(Result<> outcome) {
    if (on_end_) std::exchange(on_end_, nullptr)(std::move(outcome));
  }

  batch::ProbeStatus status_for_collectors() {
    batch::ProbeStatus told = status();
    if (std::exchange(digested_, orders_.current().network) != orders_.current().network)
      digests_ = {batch::addresses_digest(network()), batch::roster_digest(network(), self().site)};
    std::tie(told.addresses, told.roster) = digests_;
    told.recollection = {orders_.recollection()};
    if (settings_.capture != CaptureKind::file) count_pauses_as_backlog(told);
    told.owes_earlier_gap = outbox_.usage().saved_until == earliest_slot ||
                            outbox_.owed().overlaps({earliest_slot, told.oldest_unacknowledged.value_or(latest_slot)});
    return told;
  }

  /// Its backlog takes in the pauses between runs, and what has no place on the axis yet.
  void count_pauses_as_backlog(batch::ProbeStatus& told) {
    // A stream that has no frame never seals.
    const bool has_sealed = handover_.newest_batch() || loop_.steady_now() - started_ > time_to_seal;
    const Slot now = slot_at(loop_.wall_now());
    const RangeSet slots = outbox_.unaccounted(now, has_sealed, origin_ != 0 ? slot_at(origin_ * 1ms) : now);
    told.unacknowledged_batches = slots.size();
    told.oldest_unacknowledged = slots.empty() ? std::nullopt : std::optional(slots.hull().begin);
  }

  batch::ProbeStatus status() {
    batch::ProbeStatus status{.network_version = orders_.current().version,
                              .spool_bytes = outbox_.usage().bytes,
                              .spool_cap_bytes = settings_.spool_cap_bytes,
                              .unacknowledged_batches = outbox_.unacknowledged_batches(),
                              .oldest_unacknowledged = outbox_.oldest_unacknowledged(),
                              .records_sent = uplink_.counts().records_sent,
                              .wire_bytes_sent = uplink_.counts().wire_bytes_sent,
                              .budget_bits_per_second = static_cast<uint64_t>(budget().share * 8),
                              .report_bits_per_second = report_bits_per_second_,
                              .origin = origin_,
                              .running_seconds = static_cast<uint32_t>((loop_.steady_now() - started_) / 1s)};
    handover_.with_sealer([&](const Sealer& sealer) {
      status.frames = sealer.counts();
      status.clock_problem = sealer.clock_problem();
    });
    status.levels = settings_.levels;
    status.passing = handover_.passing();
    for (const auto& [text, until] : warnings_until_) status.warnings.push_back(text);
    if (const auto newest = handover_.newest_batch()) {
      const batch::Header& header = newest->header;
      if (!header.unhealthy.empty()) status.unhealthy = header.unhealthy.back().reason;
      if (header.clock.anchor) status.clock_error = header.clock.anchor->error;
      status.axis_error = header.clock.axis_error;
      // Automatic rates are meant to fill the budget, so they raise no alarm.
      status.shed_bits = network().is_auto ? 0 : most_shed_bits_in(*newest);
    }
    if (skipping_ > 0ns) {
      status.unhealthy = Reason::clock_step;
      status.clock_problem =
          fmt::format("frames are skipped, since they lie {} s before time that is already reported", skipping_ / 1s);
    }
    return status;
  }

  Loop& loop_;
  ProbeSettings settings_;
  std::function<void(Result<>)> on_end_;
  uint64_t incarnation_;
  uint64_t origin_;
  Nanos started_;
  Nanos stranded_at_ = started_ + first_patience_with_the_cluster;
  std::optional<std::string> saved_by_;  // The collector that acknowledged last.
  Orders orders_;
  OwnTraffic own_traffic_;
  FeedMemory feed_;
  bool seals_under_orders_ = false;
  std::optional<Slot> higher_level_until_;
  bool has_noted_last_feeds_ = false;
  packet::SamplerSettings sampling_;  // As last given to the sealer.
  config::NetworkPtr digested_;
  std::pair<uint32_t, uint32_t> digests_;  // Of its addresses, and of this site's probes.
  uint64_t generation_ = 0;
  Handover handover_;
  KnownVias vias_;
  Outbox outbox_;
  Uplink uplink_;

  std::atomic<bool> awaits_directory_ = true;
  std::atomic<bool> spool_has_room_ = true;
  Stranding stranding_;
  uint64_t frames_at_last_chores_ = 0;
  Nanos skipping_{};
  Nanos thinning_heard_at_{};
  bool reading_clock_ = false;
  bool warned_of_link_ = false;
  bool warned_of_cut_frames_ = false;
  std::map<std::string, Nanos> warnings_until_;
  uint64_t late_frames_told_ = 0;
  Nanos late_warning_due_{};
  bool out_of_time_ = false;
  uint64_t sent_at_last_chores_ = 0;
  uint64_t report_bits_per_second_ = 0;
  std::optional<Second> certificate_expires_;
  Timer directory_timer_;
  Timer chore_timer_;
  Timer clock_timer_;
  Timer stop_timer_;
  Timer last_status_timer_;
  Timer end_timer_;
};

Result<> check_settings(const ProbeSettings& settings) {
  const config::Probe* probe = settings.network->probe(config::id_of(settings.name));
  if (probe == nullptr || probe->name != settings.name)
    return fail("the network file has no probe \"{}\"", settings.name);
  if (settings.collectors.empty() && settings.network->collectors.empty())
    return fail("no collector is known: give --collector, or add a [[collector]]");
  return check_budgets(*settings.network);
}

Result<std::unique_ptr<Probe>> Probe::start(Loop& loop, Disk& disk, Transport& transport, ProbeSettings settings,
                                            std::function<void(Result<>)> on_end) {
  const config::ProbeId id = config::id_of(settings.name);
  SOJOURN_TRY(check_settings(settings));
  SpoolSettings spooling{.probe = id, .cap_bytes = settings.spool_cap_bytes};
  if (settings.capture == CaptureKind::file)
    spooling = {.probe = id, .cap_bytes = std::nullopt, .unsaved_bytes = SIZE_MAX, .file_begins = settings.file_begins};
  auto spool = check_level_of_folder(disk, settings.levels.newest).and_then([&] {
    // By the clock, so that incarnations keep increasing when the disk is replaced.
    return Spool::open(disk, spooling, std::max(loop.wall_now() / 1ms, int64_t{1}));
  });
  if (!spool) return fail("cannot use the data folder: {}", spool.error().message);
  return std::unique_ptr<Probe>(new Probe(
      std::make_unique<State>(loop, disk, transport, std::move(settings), std::move(*spool), std::move(on_end))));
}

Probe::Probe(std::unique_ptr<State> state) : state_(std::move(state)) {}
Probe::~Probe() = default;
void Probe::consume(const packet::CaptureBlock& block, HostTime now) { state_->consume(block, now); }
Nanos Probe::next_batch_due() const { return state_->next_batch_due(); }
bool Probe::has_room() const { return state_->has_room(); }
void Probe::stop() { state_->stop(); }
void Probe::note_certificate(Second expires) { state_->note_certificate(expires); }
ProbeView Probe::view() const { return state_->view(); }

}  // namespace sojourn::probe
