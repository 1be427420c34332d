// The network file as values (docs/network-file.md). A Network is immutable once loaded, and any thread may read it.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/flow.h"
#include "base/level.h"
#include "base/time.h"
#include "base/transport.h"

namespace sojourn::config {

/// Hashes of names, so they mean the same in every version of the file. A file in which two collide is refused.
using SiteId = uint32_t;
using ProbeId = uint32_t;
[[nodiscard]] uint32_t id_of(std::string_view name);

inline constexpr size_t most_probes_per_site = 128;
/// Those that one lane can use, at its ends and on its way (config/routes.h).
inline constexpr size_t most_probes_per_route = 256;
inline constexpr size_t most_sites = 2048;
inline constexpr size_t most_via_sites = 8;
inline constexpr size_t most_multicast_tables = 256;
inline constexpr size_t most_watches = 256;
inline constexpr size_t largest_file_bytes = size_t{4} << 20;
inline constexpr uint32_t largest_one_in = uint32_t{1} << 16;

/// The IP protocol number for a name such as "udp", in any case.
[[nodiscard]] std::optional<uint8_t> protocol_number(std::string_view name);

/// An unordered pair of sites.
struct Lane {
  SiteId low = 0;
  SiteId high = 0;

  static Lane between(SiteId a, SiteId b) { return {std::min(a, b), std::max(a, b)}; }
  auto operator<=>(const Lane&) const = default;
};

enum class Position : uint8_t { edge, handoff };
enum class ClockSource : uint8_t { none, declared, chrony, file };
/// As the file spells them, by value.
inline constexpr std::array<std::string_view, 2> position_names{"edge", "handoff"};
inline constexpr std::array<std::string_view, 4> clock_source_names{"none", "declared", "chrony", "file"};

struct ClockSettings {
  ClockSource source = ClockSource::none;
  /// declared: the whole error of a stamp. chrony and file: what the source's own bound leaves out.
  Nanos max_error{};
  std::string path;  ///< file: the file to read. chrony: its socket or address, if not the usual one.
  double max_drift_ppm = 150;
  double holdover_drift_ppm = 5;

  [[nodiscard]] bool is_read() const { return source == ClockSource::chrony || source == ClockSource::file; }
  bool operator==(const ClockSettings&) const = default;
};

struct Probe {
  std::string name;
  ProbeId id = 0;
  SiteId site = 0;
  Position position = Position::edge;
  ClockSettings clock;
  std::string carrier;  ///< A label for reports; may be empty.
  std::string circuit;  ///< Hand-offs with the same are the ends of one circuit. Empty if it may reach any.
  /// The senders of any mirror between sites that feeds this tap. Unset if the file does not say.
  std::optional<std::vector<Prefix>> mirror_from;
};

/// Two taps of one stage, either of which may be the other's standby.
[[nodiscard]] inline bool are_partners(const Probe& one, const Probe& other) {
  return one.id != other.id && one.site == other.site && one.position == other.position;
}

/// What the operator says of tunnels to addresses of no site. `unrelated`: they carry no traffic between sites.
enum class OutsideTunnels : uint8_t { unknown, unrelated };
inline constexpr std::array<std::string_view, 2> outside_tunnels_names{"unknown", "unrelated"};

struct Site {
  std::string name;
  SiteId id = 0;
  std::vector<Prefix> prefixes;
  double link_mbps = 10;         ///< A link that the file does not describe may be thin.
  std::vector<ProbeId> probes;   ///< In order of name.
  std::string link_declared_at;  ///< File and line, for errors that only later checks find.
  bool link_assumed = false;     ///< The file does not give `link_mbps`.
  std::vector<SiteId> via;       ///< The other sites that its traffic may pass through, in order of id.
  OutsideTunnels outside_tunnels = OutsideTunnels::unknown;  ///< Its own, or else that of [matching].
};

/// Each receiver is owed what any other site sends to these groups. Among tables, the longest prefix wins.
struct Multicast {
  std::vector<Prefix> groups;
  std::vector<SiteId> receivers;  ///< In order of id.

  /// Where one receiver takes these groups from.
  struct Feed {
    SiteId receiver = 0;
    bool by_source = false;    ///< It may take them direct.
    std::vector<SiteId> hubs;  ///< In order of id.
  };
  std::vector<Feed> fed_by;  ///< A receiver that is not here may take them from anywhere.
};

/// Both ends belong to it.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  [[nodiscard]] bool contains(uint16_t port) const { return first <= port && port <= last; }
  auto operator<=>(const PortRange&) const = default;
};

/// Matches the flows that meet every condition given.
struct FlowFilter {
  std::optional<Prefix> src;
  std::optional<Prefix> dst;
  std::optional<uint8_t> proto;
  std::optional<PortRange> src_port;
  std::optional<PortRange> dst_port;

  [[nodiscard]] bool matches(const FlowKey& flow) const;
  auto operator<=>(const FlowFilter&) const = default;
};

/// A [[watch]] with lists becomes one of these for each combination, all under its name.
struct Watch {
  std::string name;
  FlowFilter flows;
  uint32_t one_in = 1;  ///< Never more than the network's, unless that is automatic.
  /// It narrows what is shown under the name, and not what is sampled, since a carrier may change it on the way.
  std::optional<uint8_t> dscp;

  [[nodiscard]] bool matches(const FlowKey& flow) const {
    return flows.matches(flow) && dscp.value_or(flow.dscp) == flow.dscp;
  }
};

/// The operator's word that no packet gets from one probe to the other faster than this.
struct MinDelay {
  ProbeId from = 0;
  ProbeId to = 0;
  Nanos delay{};
};

inline constexpr size_t longest_name = 63;
/// Whether it may be the name of a site, a carrier or a zone.
[[nodiscard]] bool is_label(std::string_view text);

struct Collector {
  Member member;
  std::optional<SiteId> site;  ///< Set if it sits behind that site's measured link.
  std::string zone;            ///< Collectors that can fail together have the same. Empty if it has none.
};

struct Retention {
  Nanos flow_seconds = 24h;
  Nanos flow_minutes = 30 * 24h;
  Nanos path_hours = 396 * 24h;
  std::optional<uint64_t> disk_cap_bytes;  ///< For each collector's results. Unset: most of its disk.
};

/// Thresholds for the paths that it matches. The last one that matches a path applies.
struct Sla {
  std::optional<SiteId> src_site;
  std::optional<SiteId> dst_site;
  std::optional<std::string> carrier;
  std::optional<double> max_loss_percent;
  std::optional<Nanos> max_p99_delay;
  std::optional<double> min_coverage_percent;
  std::optional<double> min_availability_percent;
  std::optional<Nanos> max_p99_variation;
  std::string watch;  ///< If not empty, the thresholds are for its flows, and not for whole paths.
};

/// A time that reports leave out, on the paths of this carrier that begin or end at this site. Empty takes all.
struct Maintenance {
  Second start = 0;
  Second end = 0;
  std::string carrier;
  std::string site;
};

struct Network {
  std::string text;  ///< The file as written, which is the form in which it is stored and passed on.
  uint32_t one_in = 16;
  /// `one_in = "auto"`: `one_in` is 1, and each probe thins flows to fit its budget, the fastest first.
  bool is_auto = false;
  uint32_t key_epoch = 0;  ///< Changing it rotates both hash keys.
  Nanos loss_wait = 2s;
  /// The first level whose releases can all read this file, and the key that needs it.
  Level needed_level = first_level;
  std::string newest_key;
  std::vector<Site> sites;    ///< In order of id.
  std::vector<Probe> probes;  ///< In order of id.
  std::vector<Watch> watches;
  std::vector<Multicast> multicast;
  std::vector<MinDelay> min_delays;
  std::vector<Collector> collectors;
  std::vector<Sla> slas;
  std::vector<Maintenance> maintenance;
  Retention retention;

  /// Null if there is none. Look a name up through id_of().
  [[nodiscard]] const Site* site(SiteId id) const;
  [[nodiscard]] const Probe* probe(ProbeId id) const;
  /// Empty if the probe has no carrier, or is not in the file.
  [[nodiscard]] std::string carrier_of(std::string_view probe_name) const;
  /// The thresholds for one direction over one carrier, which may be "". Null if there are none.
  [[nodiscard]] const Sla* sla(SiteId src_site, SiteId dst_site, std::string_view carrier,
                               std::string_view watch = "") const;
};

using NetworkPtr = std::shared_ptr<const Network>;

/// A mistake is reported with `file_name`, its line and the remedy.
[[nodiscard]] Result<NetworkPtr> parse_network(std::string text, const std::string& file_name);
[[nodiscard]] Result<NetworkPtr> load_network(const std::filesystem::path& file);

/// One version of the network file, as the cluster keeps it and hands it to probes.
struct Revision {
  uint64_t version = 0;
  Second in_force_from = 0;
  std::string text;
};

/// One version of the network file, as read. It is in force until the next one's `since`.
struct Version {
  Second since = 0;
  NetworkPtr network;
};
/// Oldest first, and never empty. The first also stands for all time before it.
using History = std::vector<Version>;

}  // namespace sojourn::config
