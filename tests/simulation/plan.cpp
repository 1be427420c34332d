#include "simulation/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/describe/enum_to_string.hpp>

#include "emulator/check/truth.h"
#include "fakes/world.h"

namespace sojourn::simulation {
namespace {

using emulator::in_seconds;

constexpr auto mixed_trouble_count = static_cast<size_t>(Trouble::failing_reads);
constexpr Nanos traffic_begin = fakes::World::start - emulator::Emulation::capture_begin;

/// A verdict may read this far back, so these seconds after a loss go with it.
constexpr Second seconds_written_off = 22;

emulator::Window draw_window(Dice& dice, double seconds) {
  const double from_s = in_seconds(dice.between(0s, emulator::from_seconds(seconds)));
  return {from_s, from_s + in_seconds(dice.between(100ms, 2s))};
}

/// Traffic is thin, for the matcher has its own tests. Links are thin too, so that catching up meets the budget.
emulator::Scenario draw_scenario(Dice& dice, double seconds, bool skewed_clocks) {
  emulator::Scenario scenario{.name = "simulation", .seconds = seconds, .one_in = 1};
  scenario.loss_wait_ms = dice.choose({1000U, 2000U});
  emulator::Sites& sites = scenario.sites;
  sites.count = dice.choose({2U, 2U, 3U, 3U, 4U});
  std::tie(sites.edges, sites.handoffs) =
      dice.choose<std::pair<uint32_t, uint32_t>>({{0, 1}, {1, 1}, {1, 1}, {0, 2}, {1, 2}});
  sites.link_mbps = (sites.edges + sites.handoffs) * dice.choose({40.0, 100.0, 500.0});
  scenario.traffic = {.packets_per_second = 40, .flows = 8, .loss_share = 0.04};
  scenario.traffic.identical_share = dice.one_in(4) ? 0.02 : 0;
  if (dice.one_in(3)) scenario.path.push_back({draw_window(dice, seconds), "north", "*", emulator::Hop::wan, 0, 1, 1});
  if (dice.one_in(2)) scenario.tap.push_back({draw_window(dice, seconds), "ops-h1", dice.choose({0.5, 1.0}), true});
  if (skewed_clocks) {
    scenario.clock.push_back({.probe = dice.choose({"*", "!(north-*)", "*-h1"}),
                              .source = emulator::Source::none,
                              .offset_ms = dice.choose({30.0, 8000.0, 7.2e6}),
                              .drift_ppm = 100});
  }
  return scenario;
}

std::vector<Trouble> draw_some(Dice& dice, std::initializer_list<Trouble> troubles) {
  std::vector<Trouble> some{dice.pick(troubles)};
  std::ranges::copy_if(troubles, std::back_inserter(some),
                       [&](Trouble one) { return one != some[0] && dice.one_in(3); });
  return some;
}

Plan draw_mixed_faults(Dice& dice) {
  Plan plan{.founders = dice.choose({1, 2, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5}), .skewed_clocks = dice.one_in(4)};
  // Few kinds at a time reach states that all of them together would never let come about.
  const uint64_t rarity = dice.choose({1, 2, 4, 4, 8, 8, 16});
  for (size_t trouble = 0; trouble < mixed_trouble_count; ++trouble) {
    if (dice.one_in(rarity)) plan.armed.push_back(static_cast<Trouble>(trouble));
  }
  // Some runs are long enough for the cluster to give up on an absent collector.
  const bool long_run = dice.one_in(40);
  plan.mean_gap = long_run ? 6s : dice.choose<Nanos>({400ms, 1s, 2s});
  plan.longest_spell = long_run ? 150s : dice.choose<Nanos>({1500ms, 4s, 8s});
  plan.faults_begin = fakes::World::start + (dice.one_in(4) ? 0s : 3s);
  plan.faults_end = plan.faults_begin + (long_run ? 90s : dice.between(8s, 18s));
  return plan;
}

/// Faults outlast the 10 s, so that waiting for one to end is no way to keep the promise.
Plan draw_single_faults(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::single, .founders = dice.choose({3, 3, 3, 4, 5}), .skewed_clocks = dice.one_in(4)};
  plan.armed =
      draw_some(dice, {collector_crash, collector_pause, isolation, collector_link_cut, slow_links, wrong_clock,
                       slow_work, failing_disk, full_disk, old_disk, empty_disk, etcd_cut, member_destroyed});
  plan.one_at_a_time = true;
  plan.mean_gap = 1s;
  plan.longest_spell = 30s;
  plan.faults_begin = fakes::World::start + 3s;
  plan.faults_end = plan.faults_begin + 30s;
  return plan;
}

Plan draw_overloading_faults(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::overload, .founders = 3, .headroom = dice.choose({1.2, 1.5})};
  plan.armed = draw_some(dice, {collector_crash, blackout, collector_pause, isolation, empty_disk, probe_cut});
  plan.mean_gap = dice.choose<Nanos>({2s, 6s});
  plan.longest_spell = 30s;
  plan.faults_begin = fakes::World::start + 12s;
  plan.faults_end = plan.faults_begin + dice.between(15s, 35s);
  return plan;
}

/// All clocks are wrong alike, or one is, or two are in opposite ways.
Plan draw_skewed_collectors(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::skewed, .skewed_clocks = true};
  const Nanos skew = dice.choose({-1, 1}) * dice.choose<Nanos>({200ms, 400ms, 3s, 3s});
  plan.collector_skews = dice.choose<std::vector<Nanos>>({{skew, skew, skew}, {skew, 0s, 0s}, {skew, 0s, -skew}});
  plan.armed = draw_some(dice, {collector_crash, collector_pause, isolation, slow_links, probe_crash, probe_cut});
  // A collector that starts while another is away cannot tell whose clock is wrong.
  plan.one_at_a_time = plan.collector_skews[1] != skew;
  plan.mean_gap = 1s;
  plan.longest_spell = 4s;
  plan.faults_begin = fakes::World::start + 3s;
  plan.faults_end = plan.faults_begin + dice.between(8s, 18s);
  return plan;
}

Plan draw_split_time(Dice& dice) {
  Plan plan{.mode = Mode::split, .founders = 2, .skewed_clocks = true};
  const Nanos skew = dice.choose({-1, 1}) * 3s;
  plan.collector_skews = dice.choose<std::vector<Nanos>>({{skew, 0s}, {0s, skew}});
  plan.faults_begin = fakes::World::start + 3s;
  plan.faults_end = plan.faults_begin + dice.between(2s, 10s);
  return plan;
}

Plan draw_disaster(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::disaster, .founders = dice.choose({1, 2, 3, 3, 3, 4, 5}), .skewed_clocks = dice.one_in(4)};
  plan.armed = draw_some(dice, {collector_crash, blackout, collector_pause, isolation, slow_links, slow_work,
                                failing_disk, etcd_outage, late_swaps, probe_crash, probe_cut});
  plan.mean_gap = dice.choose<Nanos>({1s, 3s});
  plan.longest_spell = 4s;
  plan.faults_begin = fakes::World::start + 3s;
  plan.copied_at = plan.faults_begin + dice.between(0s, 10s);
  plan.disaster_at = plan.copied_at + dice.between(3s, 8s);
  plan.faults_end = plan.disaster_at + dice.between(1s, 16s);
  plan.whole_from = plan.faults_end / 1s + seconds_written_off;
  return plan;
}

Plan draw_restore(Dice& dice) {
  Plan plan = draw_disaster(dice);
  plan.mode = Mode::restore;
  plan.etcd_goes_back = dice.one_in(2);
  return plan;
}

Plan draw_upkeep(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::upkeep, .founders = dice.choose({1, 3, 3, 3, 4, 5}), .skewed_clocks = dice.one_in(4)};
  plan.armed = draw_some(
      dice, {failing_reads, probe_failing_reads, bare_folder, bare_folders, stream_returns, change_while_away});
  std::ranges::copy(draw_some(dice, {collector_crash, collector_pause, full_disk, etcd_outage, probe_crash, probe_cut}),
                    std::back_inserter(plan.armed));
  plan.mean_gap = dice.choose<Nanos>({2s, 5s});
  plan.longest_spell = 30s;
  plan.faults_begin = fakes::World::start + 5s;
  plan.faults_end = plan.faults_begin + dice.between(25s, 50s);
  return plan;
}

/// Shortages begin only once some history has been packed and rolled up, and so could expire.
Plan draw_aged(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::aged, .founders = dice.choose({1, 3, 3, 3, 4})};
  plan.armed =
      draw_some(dice, {etcd_outage, collector_crash, blackout, empty_disk, old_disk, failing_reads, member_change});
  plan.armed.push_back(full_disk);
  plan.mean_gap = 2s;
  plan.longest_spell = 20s;
  plan.faults_begin = fakes::World::start + 300s;
  plan.faults_end = plan.faults_begin + dice.between(20s, 40s);
  return plan;
}

Plan draw_expiring(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::expiring, .founders = dice.choose({1, 3, 3, 3, 4, 5})};
  plan.armed = draw_some(dice, {collector_crash, blackout, isolation, etcd_outage, empty_disk, old_disk, damaged_disk,
                                failing_reads, full_disk, member_change, member_destroyed, probe_cut});
  plan.mean_gap = dice.choose<Nanos>({5s, 15s});
  plan.longest_spell = 20s;
  plan.faults_begin = fakes::World::start + dice.between(100s, 300s);
  plan.faults_end = fakes::World::start + dice.between(380s, 440s);
  return plan;
}

Plan draw_zone_faults(Dice& dice) {
  using enum Trouble;
  Plan plan = draw_single_faults(dice);
  plan.mode = Mode::zones;
  plan.founders = dice.choose({3, 6, 6, 9, 12});
  plan.zones = 3;
  plan.armed = draw_some(dice, {zone_crash, zone_pause, zone_cut, zone_emptied});
  return plan;
}

/// With two zones a shard has two replicas in one of them, so two disks are not enough.
Plan draw_uneven_zones(Dice& dice) {
  using enum Trouble;
  Plan plan = draw_mixed_faults(dice);
  plan.mode = Mode::uneven;
  plan.founders = dice.choose({3, 4, 5});
  plan.zones = dice.choose({2, 2, 3, 3, 4});
  plan.armed = draw_some(dice, {zone_crash, zone_pause, zone_cut, collector_crash, blackout, slow_links, slow_work,
                                failing_disk, member_change, member_destroyed, network_change, probe_cut});
  plan.armed.push_back(zone_emptied);
  return plan;
}

/// Half of the runs have no other fault, so every second must be final in time throughout.
Plan draw_upgrade(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::upgrade, .founders = dice.choose({3, 3, 3, 4, 6})};
  if (dice.one_in(2)) {
    plan.armed =
        draw_some(dice, {collector_crash, blackout, collector_pause, isolation, slow_links, old_disk, empty_disk,
                         etcd_outage, late_swaps, etcd_lost, probe_crash, probe_cut, network_change});
  }
  plan.mean_gap = 3s;
  plan.longest_spell = 4s;
  plan.faults_begin = fakes::World::start + 3s;
  plan.faults_end = plan.faults_begin + dice.between(14s, 24s);
  return plan;
}

Plan draw_wide(Dice& dice) {
  using enum Trouble;
  Plan plan = dice.one_in(3) ? draw_single_faults(dice) : draw_mixed_faults(dice);
  plan.mode = Mode::wide;
  plan.founders = 9;
  plan.most_members = 11;
  plan.most_collectors = 13;
  plan.zones = 3;
  if (dice.one_in(2))
    std::ranges::copy(draw_some(dice, {zone_crash, zone_pause, zone_cut, zone_emptied}),
                      std::back_inserter(plan.armed));
  return plan;
}

/// The wait outlasts the age at which collectors rewrite their input without the lanes that are final.
Plan draw_waiting(Dice& dice) {
  Plan plan{.mode = Mode::waiting, .founders = dice.choose({3, 6}), .zones = 3, .armed = {Trouble::ends_away}};
  plan.armed.push_back(dice.choose({Trouble::empty_disk, Trouble::member_change, Trouble::network_change}));
  plan.mean_gap = 10s;
  plan.longest_spell = 8s;
  plan.faults_begin = fakes::World::start + 5s;
  plan.faults_end = plan.faults_begin + dice.between(100s, 150s);
  return plan;
}

Plan draw_growing(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::growing, .founders = 6, .zones = 3};
  plan.armed = draw_some(dice, {collector_crash, collector_pause, isolation, empty_disk, etcd_outage, probe_cut});
  plan.mean_gap = 5s;
  plan.longest_spell = 4s;
  plan.faults_begin = fakes::World::start + 5s;
  plan.faults_end = plan.faults_begin + dice.between(15s, 25s);
  plan.whole_from = plan.faults_end / 1s + seconds_written_off;
  return plan;
}

/// Cuts and pauses make two replicas judge a shard, so that each has rows waiting when etcd is back.
Plan draw_no_etcd(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::no_etcd, .founders = dice.choose({1, 3, 3, 3, 3, 4, 5}), .skewed_clocks = dice.one_in(4)};
  plan.armed = draw_some(dice, {collector_crash, blackout, collector_pause, isolation, collector_link_cut, slow_work,
                                full_disk, failing_reads, waiting_rows_damaged, empty_disk, late_swaps, probe_cut,
                                probe_crash, stream_returns, retirement, network_change});
  plan.armed.push_back(etcd_stays_away);
  plan.mean_gap = dice.choose<Nanos>({1s, 3s});
  plan.longest_spell = 8s;
  plan.faults_begin = fakes::World::start + 5s;
  plan.faults_end = plan.faults_begin + dice.between(25s, 50s);
  return plan;
}

Plan draw_sick_parts(Dice& dice) {
  using enum Trouble;
  Plan plan{.mode = Mode::sick, .founders = dice.choose({5, 5, 6})};
  plan.zones = plan.founders == 6 ? 3 : 0;
  plan.armed = draw_some(dice, {slow_disk, collector_crash, isolation, collector_link_cut, old_disk, empty_disk,
                                late_swaps, probe_cut, probe_disk_lost, retirement});
  plan.armed.push_back(two_down);
  plan.mean_gap = dice.choose<Nanos>({2s, 5s});
  plan.longest_spell = 20s;
  plan.faults_begin = fakes::World::start + 5s;
  plan.faults_end = plan.faults_begin + dice.between(20s, 40s);
  return plan;
}

/// A rewrite must halve the input, so the hub's own traffic is most of it.
void add_busy_hub(emulator::Scenario& scenario) {
  scenario.sites.count = 4;
  scenario.sites.link_mbps = 4000;
  scenario.via.emplace_back().hubs = {"south"};
  scenario.stream.push_back({.src = "south", .dst = "east", .per_second = 1000, .flows = 20});
}

/// Nearly every shard gets several lanes. Those between spokes are idle, as most are in a large network.
void add_spokes(Dice& dice, emulator::Scenario& scenario) {
  const auto sites = dice.choose({12U, 12U, 16U, 20U, 30U});
  emulator::Spokes& spokes = scenario.spokes.emplace_back(emulator::Spokes{{sites - scenario.sites.count}, 0.25});
  spokes.edges = scenario.sites.edges;
  spokes.handoffs = 1;
  spokes.link_mbps = scenario.sites.link_mbps;
  spokes.hubs = dice.choose({1U, 2U});
  // A hub's batch has a slice for each of its spokes.
  scenario.sites.link_mbps *= sites / 4.0;
}

void add_routes(Dice& dice, emulator::Scenario& scenario) {
  scenario.sites.count = dice.choose({3U, 3U, 4U});
  if (!dice.one_in(4)) {
    emulator::ViaRule& via = scenario.via.emplace_back();
    via.hubs.assign(scenario.sites.count - 2, "*");
    via.turn_round = dice.one_in(3);
    if (dice.one_in(3)) via.from_s = draw_window(dice, scenario.seconds).from_s;
  }
  if (dice.one_in(3)) {
    emulator::StandbyRule& standby = scenario.standby.emplace_back();
    standby.between = {"north", "ops"};
    standby.from_s = draw_window(dice, scenario.seconds).from_s;
  }
  if (dice.one_in(2)) scenario.stream.push_back({.dst = "*", .per_second = 10, .flows = 2, .group = 1});
  // Drawn from a copy, so that the rest of a seed's plan is the same with and without it.
  if (Dice apart = dice; apart.one_in(2)) {
    emulator::PathRule& device = scenario.path.emplace_back();
    device.hop = apart.choose({emulator::Hop::egress, emulator::Hop::wan});
    device.rewrite = apart.choose({emulator::Rewrite::nat, emulator::Rewrite::sequence});
  }
  // A hub reports its own traffic, and twice what passes through.
  scenario.sites.link_mbps *= 2;
}

/// Enough probes and records that they, and not the collectors' beats, are most of the work.
void make_busy(emulator::Scenario& scenario) {
  scenario.sites.count = 6;
  scenario.sites.edges = 1;
  scenario.sites.handoffs = 2;
  scenario.sites.link_mbps = 150;
  scenario.traffic = {.packets_per_second = 200, .flows = 60, .loss_share = 0.005, .identical_share = 0};
}

}  // namespace

Plan draw_plan(Dice dice, Mode mode, const std::vector<Trouble>& chosen) {
  Plan plan = mode == Mode::mixed      ? draw_mixed_faults(dice)
              : mode == Mode::single   ? draw_single_faults(dice)
              : mode == Mode::disaster ? draw_disaster(dice)
              : mode == Mode::restore  ? draw_restore(dice)
              : mode == Mode::upkeep   ? draw_upkeep(dice)
              : mode == Mode::aged     ? draw_aged(dice)
              : mode == Mode::expiring ? draw_expiring(dice)
              : mode == Mode::zones    ? draw_zone_faults(dice)
              : mode == Mode::uneven   ? draw_uneven_zones(dice)
              : mode == Mode::routes   ? (dice.one_in(3) ? draw_single_faults : draw_mixed_faults)(dice)
              : mode == Mode::waiting  ? draw_waiting(dice)
              : mode == Mode::growing  ? draw_growing(dice)
              : mode == Mode::no_etcd  ? draw_no_etcd(dice)
              : mode == Mode::sick     ? draw_sick_parts(dice)
              : mode == Mode::wide     ? draw_wide(dice)
              : mode == Mode::upgrade  ? draw_upgrade(dice)
              : mode == Mode::skewed   ? draw_skewed_collectors(dice)
              : mode == Mode::split    ? draw_split_time(dice)
                                       : draw_overloading_faults(dice);
  if (!chosen.empty()) plan.armed = chosen;
  plan.deadline = plan.faults_end + (mode == Mode::overload || plan.has_disaster() ? 80s : 40s);
  // A cluster that catches up only once the traffic stops must not pass.
  const Nanos calm_traffic = mode == Mode::overload             ? 15s
                             : plan.whole_from != earliest_slot ? seconds_written_off * 1s
                                                                : 2s;
  const double seconds = in_seconds(plan.faults_end + time_to_calm + calm_traffic - traffic_begin);
  emulator::Scenario scenario = draw_scenario(dice, seconds, plan.skewed_clocks);
  if (mode == Mode::overload) make_busy(scenario);
  if (mode == Mode::routes) add_routes(dice, scenario);
  if (mode == Mode::waiting) add_busy_hub(scenario);
  if (mode == Mode::growing) {
    scenario.sites.count = 2;
    plan.smaller_network = or_throw(or_throw(emulator::Emulation::create(scenario, 1, traffic_begin / 1s))->network());
    scenario.sites.count = 4;
  }
  if (mode == Mode::wide) add_spokes(dice, scenario);
  if (mode == Mode::aged || mode == Mode::expiring) scenario.sites.count = 2;
  // Between two sources, of which one disputes its collector's time, delays rightly have no bound.
  if (mode == Mode::split) scenario.clock.front().probe = dice.choose({"*", "!(north-*)"});
  plan.emulation_seed = dice.below(UINT64_MAX);
  plan.emulation = or_throw(emulator::Emulation::create(std::move(scenario), plan.emulation_seed, traffic_begin / 1s));
  plan.network = or_throw(plan.emulation->network());
  if (mode == Mode::expiring)
    plan.network =
        or_throw(config::parse_network(plan.network->text + "\n[retention]\nflow_seconds_days = 0.001\n", "a plan"));
  return plan;
}

std::string Plan::zone_of(const std::string& collector) const {
  return zones == 0 ? "" : fmt::format("z{}", (std::stoi(collector.substr(1)) - 1) % zones + 1);
}

Nanos Plan::largest_skew() const {
  Nanos largest{};
  for (const Nanos skew : collector_skews) largest = std::max(largest, std::chrono::abs(skew));
  return largest;
}

SlotRange Plan::seconds() const {
  const emulator::SecondRange range = emulator::seconds_of(*emulation);
  const Second skew = std::chrono::ceil<std::chrono::seconds>(largest_skew()).count();
  return {std::max(range.begin - 4 - skew, is_audited ? whole_from : earliest_slot), range.end + 1 + skew};
}

std::string Plan::describe() const {
  std::vector<const char*> names;
  names.reserve(armed.size());
  for (const Trouble trouble : armed) names.push_back(boost::describe::enum_to_string(trouble, ""));
  return fmt::format("{} collectors, {} sites, {} probes with {} clocks; faults from {} to {}: {}", founders,
                     emulation->sites().size(), emulation->taps().size(), skewed_clocks ? "skewed" : "declared",
                     run_time(faults_begin), run_time(faults_end), fmt::join(names, " "));
}

std::string run_time(Nanos unix_time) { return fmt::format("{:.3f}", in_seconds(unix_time - fakes::World::start)); }

}  // namespace sojourn::simulation
