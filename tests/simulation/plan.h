// What a seed decides before its run starts: the network, the cluster, and which faults may strike (docs/testing.md).
#pragma once

#include "emulator/chance.h"
#include "emulator/emulation.h"

namespace sojourn::simulation {

// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Trouble, uint8_t,
    collector_crash, blackout, collector_pause, isolation, collector_link_cut, slow_links, wrong_clock,
    slow_work, failing_disk, full_disk, damaged_disk, old_disk, empty_disk,
    etcd_cut, etcd_outage, late_swaps, etcd_lost,
    probe_crash, probe_stop, probe_pause, probe_cut, probe_disk_ailing, probe_disk_lost,
    member_change, member_destroyed, network_change, retirement, input_ends,
    // Only `upkeep` draws these.
    failing_reads, probe_failing_reads, bare_folder, bare_folders, stream_returns, change_while_away,
    // Only `zones`, `uneven` and `wide` draw these.
    zone_crash, zone_pause, zone_cut, zone_emptied,
    // Only `waiting` draws this.
    ends_away,
    // Only `no_etcd` draws these.
    etcd_stays_away, waiting_rows_damaged,
    // Only `sick` draws these.
    two_down, slow_disk)
// clang-format on

/// `single`: one collector suffers at a time, and every second must be final in time throughout.
/// `overload`: work takes time, and two of the three collectors can only just carry the load.
/// `skewed`: the founders' clocks are wrong throughout, and some probes take the axis from them.
/// `disaster`: among other faults, every collector's disk is emptied or put back from a copy at once.
/// `split`: one of two collectors has a wrong clock. North's probes reach only the first, and the rest only the second.
/// `restore`: the same, and etcd is emptied or put back too. Some disks may come from a backup.
/// `upkeep`: ordinary mishaps and operators' steps, which last long enough for patience to run out.
/// `aged`: disks fill up, and collectors copy history, once some of it is packed and rolled up.
/// `expiring`: seconds are kept only briefly, so shards move and disks are refilled while history expires.
/// `zones`: one of three equal zones suffers at a time, and every second must be final in time throughout.
/// `uneven`: two to four zones of any size suffer among other faults, while collectors come and go.
/// `wide`: 12 to 30 sites and nine collectors in three zones, under the faults of `single` and `zones`, or of `mixed`.
/// `upgrade`: each process in turn gets a release with one more level, some go back, and the level is raised.
/// `routes`: hubs, a standby circuit and multicast, under the faults of `single` or of `mixed`.
/// `waiting`: both ends of a path are cut off for minutes, while its hub reports and has traffic of its own.
/// `growing`: six collectors measure two sites, so some have no lane. After the faults, two more sites are added.
/// `no_etcd`: settled rows wait in files for most of the run, while collectors, disks and probes suffer.
/// `sick`: two of five or six collectors are down at once, and disks stay slow, long enough for shards to move.
BOOST_DEFINE_FIXED_ENUM_CLASS(Mode, uint8_t, mixed, single, overload, skewed, disaster, split, restore, upkeep, aged,
                              expiring, zones, uneven, wide, upgrade, routes, waiting, growing, no_etcd, sick)

/// Unlike the standard distributions, it draws alike in every library. Each part of a run has dice of its own, so that
/// a seed keeps most of its faults when the product changes.
class Dice {
 public:
  explicit Dice(uint64_t seed) : chance_(seed) {}

  uint64_t below(uint64_t count) { return chance_.bits() % count; }
  Dice split() { return Dice(chance_.bits()); }
  bool one_in(uint64_t count) { return below(count) == 0; }
  Nanos between(Nanos least, Nanos most) { return least + Nanos(below((most - least).count() + 1)); }
  template <typename List>
  decltype(auto) pick(List& list) {
    return *std::next(std::begin(list), static_cast<ptrdiff_t>(below(std::size(list))));
  }
  template <typename T>
  T choose(std::initializer_list<T> list) {
    return pick(list);
  }

 private:
  emulator::Chance chance_;
};

/// Times are true Unix times.
struct Plan {
  Mode mode = Mode::mixed;
  emulator::EmulationPtr emulation;
  uint64_t emulation_seed = 0;
  config::NetworkPtr network;
  config::NetworkPtr smaller_network;  ///< In `growing`, the one that founds the cluster.
  int founders = 3;
  size_t most_members = 5;     ///< None is added beyond this, unless another leaves.
  size_t most_collectors = 7;  ///< Those that have left count too.
  int zones = 0;
  /// Some probes have no clock source, and so take the axis from collectors.
  bool skewed_clocks = false;
  /// In `skewed` and `split`, how far each founder's clock is ahead.
  std::vector<Nanos> collector_skews;

  /// In `overload`, the capacity of two collectors over the load without faults.
  double headroom = 0;

  std::vector<Trouble> armed;
  bool one_at_a_time = false;
  Nanos mean_gap{};  ///< Between faults.
  Nanos longest_spell{};
  Nanos faults_begin{};
  Nanos faults_end{};
  /// In `restore`, etcd goes back to when the disks were copied. Otherwise it is emptied.
  bool etcd_goes_back = false;
  /// In `disaster` and `restore`, when the disks are copied and when they are lost.
  Nanos copied_at{};
  Nanos disaster_at{};
  /// Earlier seconds may have been written off, so their rows are held only to what readers have seen.
  Second whole_from = earliest_slot;
  bool is_audited = false;  ///< The run is over, and seconds() leaves those out.
  Nanos deadline{};         ///< For everything to be repaired, carried out and final.

  /// Empty if there are no zones.
  [[nodiscard]] std::string zone_of(const std::string& collector) const;
  [[nodiscard]] bool is_always_in_time() const {
    return armed.empty() || mode == Mode::single || mode == Mode::zones || (mode == Mode::wide && one_at_a_time);
  }
  [[nodiscard]] bool has_disaster() const { return mode == Mode::disaster || mode == Mode::restore; }
  [[nodiscard]] bool may_have_expired(Second second, Nanos now) const {
    return now - std::chrono::seconds(second + 1) > network->retention.flow_seconds;
  }
  [[nodiscard]] Nanos traffic_begin() const { return std::chrono::seconds(emulation->start()); }
  [[nodiscard]] Nanos largest_skew() const;
  /// All seconds that can have a row with packets, even under a poor estimate of the axis.
  [[nodiscard]] SlotRange seconds() const;
  [[nodiscard]] std::string describe() const;
};

/// Probes with no clock source take the axis from collectors' clocks, which are then wrong by no more than this.
inline constexpr Nanos small_clock_error = 20ms;
/// Seconds that begin this long after the last fault are calm.
inline constexpr Nanos time_to_calm = 5s;

/// `chosen`, unless empty, is armed in place of the faults that are drawn.
[[nodiscard]] Plan draw_plan(Dice dice, Mode mode, const std::vector<Trouble>& chosen);

/// Such as "12.345", in seconds of the run.
[[nodiscard]] std::string run_time(Nanos unix_time);

}  // namespace sojourn::simulation
