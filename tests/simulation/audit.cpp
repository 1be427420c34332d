#include "simulation/audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "batch/roster.h"
#include "cluster/notices/reviewer.h"
#include "config/routes.h"
#include "emulator/check/checker.h"
#include "match/matcher.h"
#include "match/notices/unchecked.h"

namespace sojourn::simulation {
namespace {

using emulator::Fault;
using results::Row;

constexpr Nanos promised_time_to_final = 10s;

Promise promise_broken_by(Fault fault) {
  switch (fault) {
    case Fault::false_loss:
    case Fault::missed_loss:
    case Fault::unknown_without_cause:
    case Fault::false_cause:
      return Promise::no_false_loss;
    case Fault::double_count:
    case Fault::false_duplicates:
    case Fault::extra_row:
    case Fault::rows_disagree:
      return Promise::counts_once;
    case Fault::short_count:
    case Fault::missing_row:
      return Promise::saved_survives;
    case Fault::delay_outside_bound:
    case Fault::variation_outside_bound:
    case Fault::good_clocks_degraded:
      return Promise::bounds_hold;
    default:
      return Promise::final_stays;
  }
}

/// A slot with no batch may have been declared gone for several reasons, and any of them is right.
std::vector<Row> with_gaps_alike(std::vector<Row> rows) {
  for (Row& row : rows) {
    auto& causes = row.unknown_because;
    for (match::Cause& cause : causes) {
      if (cause.reason == Reason::spool_lost || cause.reason == Reason::retired || cause.reason == Reason::clock_step)
        cause.reason = Reason::not_capturing;
    }
    std::ranges::sort(causes);
    causes.erase(std::ranges::unique(causes).begin(), causes.end());
  }
  return rows;
}

/// What collectors may have taken for the probe's term when they judged `second`. Its first gap may not have reached
/// them, and an ending holds only while no probe reports.
std::vector<SlotRange> terms_of(const Receipts& receipts, const Receipts::Account& account, Second second) {
  const SlotRange own{first_slot_of(second), first_slot_of(second + 1)};
  const Slot first = account.acknowledged.empty() ? latest_slot : account.acknowledged.hull().begin;
  std::vector<SlotRange> terms{{first, latest_slot}};
  if (first > own.begin) terms.push_back({std::min(first, account.opened_at), latest_slot});
  for (const auto& [incarnation, slots] : account.endings) {
    if (RangeSet(slots).overlaps(own) && receipts.may_be_the_end(slots)) terms.push_back({first, slots.begin});
  }
  return terms;
}

/// What the reviews in etcd say of the sites that they closed without, and nothing else.
match::ReviewsPtr unchecked_sites(Stage& stage) {
  match::Reviews reviews;
  for (const auto& [key, value] : stage.world.etcd().entries) {
    auto entry = key.starts_with("review/") ? cluster::review_in(value) : std::nullopt;
    if (!entry) continue;
    std::erase_if(entry->second.doubts, [](const auto& doubt) { return !match::is_of_unchecked_lanes(doubt.first); });
    if (!entry->second.doubts.empty()) reviews[entry->first].doubts = std::move(entry->second.doubts);
  }
  return std::make_shared<const match::Reviews>(std::move(reviews));
}

/// What the rows must be under one version of the network file.
class Reference {
 public:
  Reference(Stage& stage, config::NetworkPtr network)
      : receipts_(stage.receipts),
        network_(std::move(network)),
        matcher_(network_),
        unchecked_(unchecked_sites(stage)) {
    for (const config::Probe& probe : network_->probes) {
      const Receipts::Account& account = stage.receipts.of(probe.id);
      for (const auto& [slot, batch] : account.offered) {
        if (account.acknowledged.contains(slot)) matcher_.add(as_due(batch));
        axis_error_ = std::max(axis_error_, batch.header.clock.axis_error);
      }
      for (const SlotRange gap : RangeSet({earliest_slot, latest_slot}) - account.acknowledged)
        matcher_.add(batch::Gap{probe.id, gap});
      accounts_[probe.id] = &account;
      doubtful_[probe.site] |= stage.receipts.doubtful(probe.id);
    }
  }

  /// Whether the receipts leave the rows of `wan` and beyond open. `egress` and `ingress` read no hub.
  [[nodiscard]] bool has_a_doubtful_hub(config::Lane lane, Second second) {
    return std::ranges::any_of(config::sites_on_the_way(*network_, lane),
                               [&](config::SiteId site) { return is_doubtful(site, second); });
  }

  /// Those that are right. None if the receipts of an end leave it open.
  std::vector<Groups> rows(config::Lane lane, Second second) {
    if (is_doubtful(lane.low, second) || is_doubtful(lane.high, second)) return {};
    std::vector<config::SiteId> sites{lane.low, lane.high};
    std::ranges::copy(config::sites_on_the_way(*network_, lane), std::back_inserter(sites));
    std::vector<config::ProbeId> probes;
    for (const config::SiteId site : sites) std::ranges::copy(network_->site(site)->probes, std::back_inserter(probes));
    std::vector<Groups> choices;
    add_choices(lane, second, probes, choices);
    return choices;
  }

 private:
  [[nodiscard]] bool is_doubtful(config::SiteId site, Second second) {
    return doubtful_[site].overlaps(match::reach(*network_, second, axis_error_));
  }

  /// One that was sampled under the probe's own file vouches for nothing, unless that has this version's addresses.
  [[nodiscard]] batch::Batch as_due(batch::Batch batch) const {
    batch::Header& header = batch.header;
    if (header.network_version == 0 && header.addresses != batch::addresses_digest(*network_)) {
      const auto length_us = static_cast<uint32_t>(std::max(header.clock.length, slot_length) / 1us);
      header.unhealthy.insert(header.unhealthy.begin(), {0, length_us, Reason::settings_differ});
    }
    return batch;
  }

  void add_choices(config::Lane lane, Second second, std::span<const config::ProbeId> probes,
                   std::vector<Groups>& choices) {
    if (probes.empty()) {
      // A loss that only an absent third site could check is unknown, even if that site's batches come later.
      if (!unchecked_->empty()) {
        matcher_.consult(unchecked_, match::OpenReview::presume);
        choices.push_back(judge(lane, second));
        matcher_.consult(nullptr, match::OpenReview::await);
      }
      return choices.push_back(judge(lane, second));
    }
    for (const SlotRange term : terms_of(receipts_, *accounts_.at(probes.front()), second)) {
      matcher_.expect(probes.front(), term);
      add_choices(lane, second, probes.subspan(1), choices);
    }
  }

  Groups judge(config::Lane lane, Second second) {
    std::vector<Row> rows;
    for (const match::Verdict& verdict : matcher_.judge(lane, second).verdicts) {
      for (const auto kind : {results::RowKind::path, results::RowKind::flow})
        results::for_each_row(verdict, kind, results::State::final, [&](const Row& row) { rows.push_back(row); });
    }
    return group(std::move(rows));
  }

  const Receipts& receipts_;
  config::NetworkPtr network_;
  std::map<config::ProbeId, const Receipts::Account*> accounts_;
  match::Matcher matcher_;
  match::ReviewsPtr unchecked_;
  Nanos axis_error_{};
  std::map<config::SiteId, RangeSet> doubtful_;
};

/// Segments turn final apart, so each may equal any one of `choices`.
void compare(Stage& stage, const emulator::Route& route, Second second, std::span<const Groups> choices,
             const Groups& rows, bool only_within_sites) {
  for (const auto& [src, dst] : {std::pair(route.src, route.dst), std::pair(route.dst, route.src)}) {
    for (const emulator::SegmentEnds& ends : emulator::segments_of(route)) {
      if (only_within_sites && ends.segment != match::Segment::egress && ends.segment != match::Segment::ingress)
        continue;
      const GroupKey key{second, emulator::site_name(src), emulator::site_name(dst), ends.segment};
      const auto rows_in = [&](const Groups& groups) {
        return groups.contains(key) ? with_gaps_alike(groups.at(key)) : std::vector<Row>();
      };
      const std::vector<Row> served = rows_in(rows);
      const auto equal = std::ranges::find(choices, served, rows_in);
      const std::vector<Row> due = rows_in(equal != choices.end() ? *equal : choices.back());
      stage.outcome.counts["rows equal to the reference"] += due == served ? due.size() : 0;
      if (due == served) continue;
      stage.report(Promise::saved_survives, fmt::format("{}, from acknowledged batches and as served:{}", describe(key),
                                                        difference(due, served)));
    }
  }
}

/// Checks each batch's place on the axis against the error that it states, and returns the largest true error.
Nanos check_axis(Stage& stage) {
  const emulator::Emulation& emulation = *stage.plan.emulation;
  const bool misled = std::ranges::count(stage.plan.armed, Trouble::wrong_clock) > 0 && stage.plan.skewed_clocks;
  Nanos largest{};
  for (const emulator::Tap& tap : emulation.taps()) {
    for (const auto& [slot, batch] : stage.receipts.of(config::id_of(tap.name)).offered) {
      const batch::ClockEvidence& clock = batch.header.clock;
      const Nanos stamp = emulation.stamp(tap, start_of(slot) - stage.plan.traffic_begin());
      const Nanos error = std::chrono::abs(clock.start - stamp);
      largest = std::max(largest, error + std::chrono::abs(clock.length - slot_length));
      const bool outvoted = std::ranges::count(stage.plan.collector_skews, 0ns) == 2;
      const Nanos lent = clock.anchor || outvoted ? 0ns : stage.plan.largest_skew();
      if (error <= clock.axis_error + lent + (misled ? small_clock_error : 0ns)) continue;
      stage.report(Promise::bounds_hold, fmt::format("{} placed {} with an error of {} us, and stated {} us", tap.name,
                                                     run_time(start_of(slot)), error / 1us, clock.axis_error / 1us));
    }
  }
  return largest;
}

/// When each probe's batches did not all count, as seen on the report links. What a batch says of its own health plays
/// no part.
emulator::Mishaps mishaps_of(Stage& stage) {
  const Plan& plan = stage.plan;
  const SlotRange run{first_slot_of(plan.seconds().begin - 60), first_slot_of(plan.seconds().end + 60)};
  const auto windows_of = [&](const RangeSet& slots) {
    std::vector<emulator::Window> windows;
    for (const SlotRange range : slots) {
      windows.push_back({emulator::in_seconds(start_of(range.begin) - plan.traffic_begin()),
                         emulator::in_seconds(start_of(range.end) - plan.traffic_begin())});
    }
    return windows;
  };
  emulator::Mishaps mishaps{.thinned = windows_of(stage.receipts.sampled_sparsely()),
                            .wrong_time_given = plan.largest_skew() > 0ns};
  std::map<Slot, std::set<uint64_t>> fingerprints;
  for (size_t tap = 0; tap < plan.emulation->taps().size(); ++tap) {
    const Receipts::Account& account = stage.receipts.of(config::id_of(plan.emulation->taps()[tap].name));
    RangeSet absent = (RangeSet(run) - account.acknowledged) | account.contested;
    // Any input from before a disaster may have gone with the disks, and a site that was added had none before.
    if (plan.whole_from != earliest_slot) absent.add({run.begin, first_slot_of(plan.whole_from)});
    RangeSet outdated;
    // A run begins and ends partway through a batch.
    for (const auto& [slot, batch] : account.offered) {
      const auto is_same_run = [&, &batch = batch](Slot other) {
        return account.offered.contains(other) &&
               account.offered.at(other).header.incarnation == batch.header.incarnation;
      };
      if (!is_same_run(slot - 1) || !is_same_run(slot + 1)) absent.add(slot);
      double& stated = mishaps.stated_errors_s[tap][second_of(slot) - plan.emulation->start()];
      stated = std::max(stated, emulator::in_seconds(batch.header.clock.axis_error));
      for (const Slot near : {slot, slot + 1}) fingerprints[near].insert(batch.header.fingerprint);
      if (stage.receipts.follows_an_outdated_file(batch.header)) outdated.add(slot);
    }
    mishaps.absences[tap] = windows_of(absent);
    mishaps.outdated[tap] = windows_of(outdated);
  }
  RangeSet unsettled;
  for (const auto& [slot, in_use] : fingerprints) {
    if (in_use.size() > 1) unsettled.add(slot);
  }
  mishaps.unsettled = windows_of(unsettled);
  return mishaps;
}

}  // namespace

void check_against_truth(Stage& stage, const Groups& rows) {
  const Plan& plan = stage.plan;
  const Nanos axis_tolerance = check_axis(stage) + 1ms;
  emulator::Scenario scenario = plan.emulation->scenario();
  scenario.axis_tolerance_ms = emulator::in_seconds(axis_tolerance) * 1e3;
  scenario.loss_wait_ms = std::max(scenario.loss_wait_ms, stage.raised_loss_wait_ms);
  const auto same_run = or_throw(emulator::Emulation::create(scenario, plan.emulation_seed, plan.emulation->start()));
  const emulator::Emulation& emulation = *same_run;
  const emulator::Mishaps mishaps = mishaps_of(stage);
  emulator::Score score;
  for (const emulator::Route& route : emulation.routes()) {
    std::map<Second, std::vector<Row>> seconds;
    for (const auto& [key, members] : rows) {
      if (key.src_site == emulator::site_name(route.src) && key.dst_site == emulator::site_name(route.dst))
        std::ranges::copy(members, std::back_inserter(seconds[key.time]));
    }
    emulator::RouteChecker checker(emulation, route, 0, mishaps);
    for (Second second = plan.seconds().begin; second < plan.seconds().end; ++second)
      checker.check(second, seconds[second]);
    score += checker.finish();
  }
  for (const std::string& example : score.examples) spdlog::info(example);
  for (const auto& [fault, count] : score.faults) {
    const std::string name = boost::describe::enum_to_string(fault, "");
    const auto example = std::ranges::find_if(score.examples, [&](auto& text) { return text.starts_with(name); });
    stage.report(promise_broken_by(fault), example != score.examples.end() ? *example : name);
  }
  if (score.short_paths > 0) stage.report(Promise::no_false_loss, score.shortfalls.front());
  stage.outcome.counts["packets"] += score.packets;
  stage.outcome.counts["packets delivered"] += score.delivered;
  stage.outcome.counts["packets lost"] += score.lost;
}

void check_against_receipts(Stage& stage, const Groups& rows) {
  std::map<uint64_t, Reference> references;
  const auto reference_of = [&](const config::Revision& revision) -> Reference& {
    if (!references.contains(revision.version))
      references.try_emplace(revision.version, stage, or_throw(config::parse_network(revision.text, "a revision")));
    return references.at(revision.version);
  };
  const SlotRange seconds = stage.plan.seconds();
  for (Second second = seconds.begin; second < seconds.end; ++second) {
    const std::vector<const config::Revision*> revisions = stage.receipts.revisions_for(second);
    for (const emulator::Route& route : stage.plan.emulation->routes()) {
      if (route.src > route.dst) continue;
      const auto lane = config::Lane::between(config::id_of(emulator::site_name(route.src)),
                                              config::id_of(emulator::site_name(route.dst)));
      std::vector<Groups> choices;
      bool is_known = true;
      bool has_a_doubtful_hub = false;
      for (const config::Revision* revision : revisions) {
        std::vector<Groups> expected = reference_of(*revision).rows(lane, second);
        is_known &= !expected.empty();
        has_a_doubtful_hub |= reference_of(*revision).has_a_doubtful_hub(lane, second);
        std::ranges::move(expected, std::back_inserter(choices));
      }
      ++stage.outcome.counts[is_known && !has_a_doubtful_hub ? "lane seconds with a reference"
                                                             : "lane seconds without a reference"];
      if (is_known) compare(stage, route, second, choices, rows, has_a_doubtful_hub);
    }
  }
}

void check_spools(Stage& stage, const Probes& probes) {
  for (const ProbeMachine& probe : probes) {
    const Receipts::Account& account = stage.receipts.of(config::id_of(probe.name()));
    RangeSet lost = probe.spooled();
    for (const batch::ClockEvidence& clock : account.acknowledged_clocks)
      lost -= SlotRange{clock.start / 1ms, (clock.start + clock.length) / 1ms + 1};
    if (lost.empty()) continue;
    const auto when = [&](int64_t stamp_ms) { return run_time(stamp_ms * 1ms - probe.tap().clock.offset); };
    stage.report(Promise::saved_survives, fmt::format("{} never delivered what it captured from {} to {}", probe.name(),
                                                      when(lost.begin()->begin), when(lost.begin()->end)));
  }
}

void check_time_to_final(Stage& stage, const History& history) {
  const Plan& plan = stage.plan;
  const Nanos calm_from = plan.is_always_in_time() ? plan.traffic_begin() : plan.faults_end + time_to_calm;
  for (const auto& [key, at] : history.final_at()) {
    const Nanos begin = std::chrono::seconds(key.time);
    if (begin < calm_from) continue;
    ++stage.outcome.counts["calm groups timed"];
    stage.outcome.counts["calm groups that took over half the promised time"] +=
        at - (begin + 1s) > promised_time_to_final / 2 ? 1 : 0;
    if (at - (begin + 1s) > promised_time_to_final) {
      stage.report(Promise::final_in_time, fmt::format("{} was first final at {}; the faults ended at {}",
                                                       describe(key), run_time(at), run_time(plan.faults_end)));
    }
  }
}

}  // namespace sojourn::simulation
