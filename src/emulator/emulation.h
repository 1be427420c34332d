// A scenario and a seed, laid out as sites, taps, clocks and routes. Times here are true times, counted from the
// start of the traffic, unless they are called stamps.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <set>

#include "config/network.h"
#include "emulator/scenario.h"

namespace sojourn::emulator {

/// Packets are made a tick at a time.
using Tick = int64_t;
inline constexpr Nanos tick_length = 20ms;

/// Source edges, source hand-offs, destination hand-offs, destination edges.
inline constexpr int stage_count = 4;
/// Between the two sites' hand-offs a packet may pass hubs. Each adds two stages, for the hand-offs by which the packet
/// comes and leaves, and they are numbered after the ends' four.
inline constexpr int most_hubs = 2;
inline constexpr int stage_count_with_hubs = stage_count + 2 * most_hubs;
constexpr int stage_into_hub(int hub) { return stage_count + 2 * hub; }
constexpr bool is_at_a_hub(int stage) { return stage >= stage_count; }
/// The ends' stage at which a packet looks as it does at this one. Nothing alters it before its last leg.
constexpr int like_stage(int stage) { return is_at_a_hub(stage) ? 1 : stage; }

/// 2026-01-01 00:00:00 UTC, for runs that are not in real time.
inline constexpr Second default_start = 1767225600;

struct Clock {
  ClockRule rule;
  Nanos offset{};  ///< The stamp less true Unix time, before any drift or step.
  double drift = 0;

  /// The stamp less true Unix time.
  [[nodiscard]] Nanos error_at(Nanos time) const;
};

struct Tap {
  std::string name;
  size_t site = 0;
  config::Position position = config::Position::edge;
  uint8_t ordinal = 0;  ///< Among its site's taps of that position.
  Clock clock;
  FramingRule framing;
  std::vector<TapRule> rules;
};

struct Site {
  std::string name;
  std::vector<size_t> taps;
  std::vector<size_t> routes;        ///< To it and from it.
  std::vector<size_t> guest_routes;  ///< Between other sites, to or from a subnet that has moved here.
  Nanos report_round_trip{};
  std::set<size_t> via;             ///< The hubs that it lists in the network file.
  std::set<size_t> transit_routes;  ///< Those that may pass through it.
  bool has_unrelated_tunnels = false;
};

struct Route;

struct Detour {
  ViaRule rule;
  std::vector<size_t> hubs;
  /// From the source to the first hub. Multicast takes it once for all the receivers there and behind it. Null if
  /// multicast goes direct.
  const Route* trunk = nullptr;
};

struct Standby {
  StandbyRule rule;
  uint8_t ordinal = 0;
};

/// One direction between two sites.
struct Route {
  size_t src = 0;
  size_t dst = 0;
  uint64_t key = 0;
  double packets_per_second = 0;  ///< Before sampling.
  uint32_t flows = 1;
  std::vector<Nanos> carrier_delays;
  /// The taps that it can use. A stage may have none. Each stage at a hub has those of all that its ends list.
  std::array<std::vector<size_t>, stage_count_with_hubs> stages;
  std::vector<PathRule> rules;
  std::vector<StreamRule> streams;
  std::optional<size_t> reverse;  ///< The route that replies take.
  std::vector<Detour> detours;
  std::vector<Standby> standbys;
  bool has_legs = false;    ///< An end lists a hub.
  bool is_trunk = false;    ///< Of another route's detour.
  uint64_t source_key = 0;  ///< The same for all routes from its source.
};

/// Any thread may use an emulation.
class Emulation {
 public:
  /// The same arguments give the same run, in any process.
  [[nodiscard]] static Result<std::shared_ptr<Emulation>> create(Scenario scenario, uint64_t seed,
                                                                 Second start = default_start);

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const std::vector<Site>& sites() const { return sites_; }
  [[nodiscard]] const std::vector<Tap>& taps() const { return taps_; }
  [[nodiscard]] const std::vector<Route>& routes() const { return routes_; }
  /// Those whose packets may pass the site's taps.
  [[nodiscard]] std::vector<const Route*> routes_past(size_t site) const;
  /// Whether the network file says that no tunnel with an outside address carries the site's traffic.
  [[nodiscard]] bool declares_tunnels_unrelated(size_t site) const { return sites_[site].has_unrelated_tunnels; }
  /// Its `text` is the network file. A `file` clock source is named NAME.clock, in `clock_folder`.
  [[nodiscard]] Result<config::NetworkPtr> network(const std::filesystem::path& clock_folder = ".") const;

  /// The Unix second in which the traffic starts.
  [[nodiscard]] Second start() const { return start_; }
  /// Moves a run whose start was not known when it was laid out. Call it before anything else uses the run.
  void start_at(Second start) { start_ = start; }
  [[nodiscard]] Nanos stamp(const Tap& tap, Nanos time) const;

  /// No packet is made from here on.
  [[nodiscard]] Nanos traffic_end() const { return traffic_end_; }
  /// Shortens the run. No feed may have been taken past `time`.
  void end_traffic_by(Nanos time);
  /// The last packet has passed its last tap.
  [[nodiscard]] Nanos last_arrival() const { return traffic_end() + longest_journey_; }
  /// Captures start before the traffic and outlast it, so that taps can vouch for all of it.
  static constexpr Nanos capture_begin = -2s;
  [[nodiscard]] Nanos capture_end() const;

 private:
  Emulation(Scenario scenario, uint64_t seed, Second start);
  void link_routes();
  void declare_tunnels();

  Scenario scenario_;
  Second start_;
  std::vector<Site> sites_;
  std::vector<Tap> taps_;
  std::vector<Route> routes_;
  Nanos longest_journey_{};
  std::atomic<Nanos> traffic_end_;
};

using EmulationPtr = std::shared_ptr<const Emulation>;

[[nodiscard]] std::string site_name(size_t site);

/// The third site to which the stream's destinations move, if the run has it.
[[nodiscard]] std::optional<size_t> new_home(const Scenario& scenario, const Route& route, const StreamRule& stream);

/// An address in one of the site's two prefixes.
[[nodiscard]] Address host_address(size_t site, uint16_t host, bool ipv6);

}  // namespace sojourn::emulator
