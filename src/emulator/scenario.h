// A scenario file as values (docs/scenarios.md). Each member is the key of the same name.
#pragma once

#include <boost/describe/enum.hpp>
#include <cmath>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace sojourn::emulator {

inline constexpr double forever = std::numeric_limits<double>::infinity();

inline constexpr uint16_t watched_port = 6999;

constexpr Nanos from_seconds(double seconds) { return Nanos(static_cast<int64_t>(seconds * 1e9)); }
constexpr Nanos from_millis(double millis) { return from_seconds(millis / 1e3); }
constexpr double in_seconds(Nanos time) { return static_cast<double>(time.count()) / 1e9; }

/// Hop n leads from stage n to stage n + 1. `transit` is across a hub.
BOOST_DEFINE_FIXED_ENUM_CLASS(Hop, uint8_t, egress, wan, ingress, transit)
/// `payload` edits TCP's timestamps and data, and so its core. The last two use public addresses, which belong to no
/// site.
BOOST_DEFINE_FIXED_ENUM_CLASS(Rewrite, uint8_t, none, nat, sequence, payload, ipsec, public_nat, public_ipsec)
BOOST_DEFINE_FIXED_ENUM_CLASS(Feed, uint8_t, undeclared, source, hub)
BOOST_DEFINE_FIXED_ENUM_CLASS(Source, uint8_t, declared, file, none)
/// What a tap gets in place of a frame: an EtherType or a link type that is reserved for experiments.
BOOST_DEFINE_FIXED_ENUM_CLASS(Disguise, uint8_t, none, tag, link_type)
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Wrap, uint8_t,
    ethernet, raw_ip, linux_cooked, vlan, qinq, mpls, pppoe, ip_in_ip, gre, vxlan, geneve, erspan)
// clang-format on

/// In seconds from the start of the traffic.
struct Window {
  double from_s = -forever;
  double until_s = forever;
  std::string story;   ///< What the demo says while the window lasts.
  double every_s = 0;  ///< If not 0, the window comes round again at this interval.

  /// `time` in seconds, taken back to the window's first round.
  [[nodiscard]] double wound_back(Nanos time) const {
    return every_s > 0 ? std::fmod(in_seconds(time), every_s) : in_seconds(time);
  }
  [[nodiscard]] bool covers(Nanos time) const { return from_s <= wound_back(time) && wound_back(time) < until_s; }
  [[nodiscard]] bool is_always() const { return from_s <= 0 && until_s == forever; }
  /// Whether it covers any moment from `begin_s` to `end_s`.
  [[nodiscard]] bool overlaps(double begin_s, double end_s) const {
    const double rounds_s =
        every_s > 0 && begin_s >= until_s ? (std::floor((begin_s - until_s) / every_s) + 1) * every_s : 0;
    return from_s + rounds_s <= end_s && begin_s < until_s + rounds_s;
  }
};

/// Sites that are built alike.
struct SiteGroup {
  uint32_t count = 3;
  uint32_t edges = 2;
  uint32_t handoffs = 2;
  double link_mbps = 2000;
};

/// The mesh: sites that talk to each other, and are the hubs of any spokes. The delays hold for spokes too.
struct Sites : SiteGroup {
  uint32_t peers = 40;  ///< A site talks to no more than this many others of the mesh.
  double least_delay_ms = 5;
  double most_delay_ms = 300;
  double least_report_round_trip_ms = 5;
  double most_report_round_trip_ms = 300;
};

/// More sites, which talk only to those of the mesh.
struct Spokes : SiteGroup {
  double weight = 1;  ///< Each sends, and receives, this many times `traffic.packets_per_second`.
  uint32_t hubs = 2;  ///< Each talks to this many, or to all if there are fewer.
};

/// What `demo` and `bench` play the scenario into.
struct Cluster {
  uint32_t collectors = 3;
  uint32_t zones = 0;     ///< If not 0, the collectors are dealt out over this many.
  uint32_t cores = 32;    ///< On a machine with fewer, `bench` scales the load down.
  double memory_gib = 1;  ///< Each collector's budget.
};

struct Traffic {
  double packets_per_second = 4000;  ///< From each site of the mesh to the others, before sampling.
  uint32_t flows = 300;              ///< In the whole network.
  double ipv6_share = 0.2;
  double replaced_share = 0.01;  ///< Of flows, each second.
  double hot_lane_share = 0;     ///< If not 0, the first two sites exchange this much of the mesh's traffic.
  double watched_share = 0;      ///< Of packets. Their flows go to `watched_port`, which is watched at 1 in 1.
  double loss_share = 0.001;
  double identical_share = 0;      ///< Packets that are one of a pair with the same bytes.
  double retransmitted_share = 0;  ///< Lost TCP packets that are sent again with the same bytes.
  double least_repeat_ms = 10;
  double most_repeat_ms = 400;
  bool one_way = false;       ///< Sites send only to later sites.
  bool every_frame = false;   ///< Taps also see the packets that sampling does not keep.
  bool unkept_apart = false;  ///< They see those too, each with a time and fate of its own, as on all thin routes.
  bool chatter = true;        ///< Taps see local frames too, so that captures outlast the traffic.
  double chatter_gap_ms = 10;
  bool jitter = true;  ///< Without it, every packet takes its hop's least delay.
  /// Packets a second that each tap sees come from the internet: to 10,000 web connections, and to one VPN user.
  double browsing_per_second = 0;
  double vpn_per_second = 0;
  double vpn_from_s = -forever;
  /// The network file says `outside_tunnels = "unrelated"` of each site of which that is true.
  bool vpn_declared = true;
};

/// Names in rules are shell patterns.
struct PathRule : Window {
  std::string src = "*";
  std::string dst = "*";
  Hop hop = Hop::wan;
  uint32_t carrier = 0;  ///< From 1. 0 is all of them.
  double share = 1;      ///< Of packets, each picked on its own.
  double loss_share = 0;
  double burst_ms = 0;  ///< If not 0, loss takes whole spells of this length.
  double delay_ms = 0;
  double jitter_ms = 0;
  double queue_ms = 0;  ///< Builds to this by the middle of the window, and drains by its end.
  double duplicate_after_ms = 0;
  bool fail_over = false;  ///< Packets take the next carrier.
  bool remark = false;     ///< DSCP, ECN, flow label, MSS, window, and IP options or extension headers change.
  bool fragment = false;
  Rewrite rewrite = Rewrite::none;
  double host_share = 1;       ///< The rule holds for this share of the source site's hosts.
  double torn_share = 0;       ///< Of fragmented datagrams, those that lose one of their later fragments.
  bool both_carriers = false;  ///< A copy of each packet takes the next carrier, and both go on to the far edge.
  /// Which leg of `wan`, or which hub of `transit`, from 1. 0 is the last leg, or every hub.
  uint32_t leg = 0;
  bool multicast_only = false;
};

/// Sends the traffic between two sites through others. The last rule that covers a packet's departure applies.
struct ViaRule : Window {
  std::string src = "north";
  std::string dst = "ops";
  std::vector<std::string> hubs;  ///< In the order in which packets from `src` pass them.
  bool one_way = false;           ///< Packets from `dst` do not come back by the same hubs.
  bool same_hub = false;          ///< Traffic with a site's preferred hub goes direct, and not by another that matches.
  bool turn_round = false;        ///< A hub sends packets on by the hand-off that brought them, and not by its next.
  double flow_share = 1;
};

/// One more hand-off at each of two sites. It carries nothing, but for their traffic while the window lasts.
struct StandbyRule : Window {
  StandbyRule() { from_s = forever; }

  std::vector<std::string> between;
};

/// A receiver leaves a multicast group, and joins again at the window's end.
struct LeaveRule : Window {
  std::string site = "ops";
  uint32_t group = 1;
  double lingers_s = 2;      ///< The group goes on arriving for this long.
  bool others_stay = false;  ///< It never stops, since other hosts there still want it.
};

struct TapRule : Window {
  std::string probe = "*";
  double missed_share = 0;  ///< At 1 the tap is wholly silent.
  bool declared = false;    ///< The capture reports drops.
  bool doubled = false;
  bool sees_siblings = false;          ///< Also sees what the stage's other probes see.
  bool offload = false;                ///< TCP packets are merged.
  uint32_t copies = 1;                 ///< Of each frame. `doubled` is the same as 2.
  double most_copy_gap_ms = 0.02;      ///< Each packet's copies are from a tenth of this to all of it apart.
  bool copies_lose_hops = false;       ///< Each has a TTL one lower, as on both sides of a router.
  bool each_copy = false;              ///< Each copy is missed on its own, as when a doubling mirror overruns.
  bool inbound_only = false;           ///< The rule holds only for packets from other sites.
  Disguise disguise = Disguise::none;  ///< Missed frames do reach the probe, in this form.
  double lldp_gap_s = 0;               ///< If not 0, the probe's own host sends LLDP, whether or not the mirror works.

  /// It takes every frame, the local ones too.
  [[nodiscard]] bool is_total() const { return missed_share == 1 && !inbound_only; }
};

/// How a tap's frames look. The last rule that names a probe applies.
struct FramingRule {
  std::string probe = "*";
  Wrap wrap = Wrap::ethernet;
  bool trailer = false;  ///< Padding that is not zero, and a frame check sequence.
  bool unfinished_checksums = false;
  uint32_t snap_length = 65535;
  bool sliced = false;  ///< A broker cut the frames to `snap_length`, so the capture takes them for whole ones.
};

/// The last rule that names a probe applies. Each probe draws half to all of the offset and drift, with either sign.
struct ClockRule {
  std::string probe = "*";
  Source source = Source::declared;
  double max_error_us = 25;
  double offset_ms = 0;
  double drift_ppm = 0;
  double step_at_s = forever;
  double step_ms = 0;
  double lost_at_s = 0;  ///< The drift starts here, and a `file` source is no longer refreshed.
  std::string story;
  double slew_ppm = 0;  ///< The clock runs this much faster for `slew_for_s`, as when a daemon corrects it.
  double slew_at_s = 0;
  double slew_for_s = 1;
};

/// One more flow in each direction that matches, sent at even intervals.
struct StreamRule : Window {
  std::string src = "north";
  std::string dst = "ops";
  double per_second = 1;
  uint32_t dst_port = 7001;
  uint32_t cycle = 0;  ///< If not 0, the bytes repeat after this many packets, and sampling keeps them all.
  uint32_t run = 1;    ///< Each packet is sent this many times, as a bare TCP acknowledgement if more than once.
  double run_gap_ms = 0.1;
  bool tail_differs = false;  ///< Packets differ beyond the hashed bytes, and so in their checksums.
  bool scan = false;          ///< Each packet opens a new flow.
  uint32_t watch_one_in = 0;  ///< If not 0, the network file watches the port.
  uint32_t flows = 1;         ///< Packets take turns among this many flows.
  bool fragmented = false;    ///< The source sends each datagram as three fragments.
  uint32_t least_ttl = 64;    ///< A packet needs 2 to reach its hand-off, 9 the far one, and 10 the far edge.
  uint32_t most_ttl = 0;  ///< If not 0, the TTL climbs to this and starts again, and the port climbs too: a traceroute.
  bool answered = false;  ///< Each packet that arrives gets a reply.
  bool to_router = false;  ///< They are pings to the far site's router, which lies between its hand-offs and edges.
  bool stray = false;      ///< They reach the far site without passing any tap of their own.
  std::string moved_to;    ///< From `moved_at_s` on, the destinations' subnet is at this site.
  double moved_at_s = 0;
  uint32_t group = 0;  ///< If not 0, each source sends one stream to this multicast group, and all of `dst` receive it.
  /// Unless it is `undeclared`, the network file has a true `fed_by` for the group. All its flows then go direct, or
  /// all follow each [[via]] that applies, whatever its `flow_share`.
  Feed fed_by = Feed::undeclared;
};

/// Cuts probes off from the collectors.
struct CutRule : Window {
  std::string probe = "*";
};

/// Kills a collector and its etcd member, and starts both again at the window's end.
struct KillRule : Window {
  uint32_t collector = 1;
};

struct Scenario {
  std::string name;
  std::string about;
  uint32_t seed = 0;  ///< Mixed into the run's seed, so that scenarios that run together differ in their packets.
  double seconds = 8;
  uint32_t one_in = 16;
  bool is_auto = false;  ///< one_in = "auto": one_in is 1, so every packet is made, and probes choose their rates.
  uint32_t loss_wait_ms = 2000;
  double least_decided_share = 0.999;  ///< Of distinct packets.
  /// How far from true time a probe with no clock source may place a packet.
  double axis_tolerance_ms = 250;
  std::string network;  ///< Added to the end of the network file.
  Cluster cluster;
  Sites sites;
  std::vector<Spokes> spokes;
  Traffic traffic;
  std::vector<PathRule> path;
  std::vector<ViaRule> via;
  std::vector<StandbyRule> standby;
  std::vector<LeaveRule> leave;
  std::vector<TapRule> tap;
  std::vector<FramingRule> framing;
  std::vector<ClockRule> clock;
  std::vector<StreamRule> stream;
  std::vector<CutRule> cut;
  std::vector<KillRule> kill;

  /// Sites are numbered from 0: first the mesh, and then each group of spokes.
  [[nodiscard]] size_t site_count() const;
  /// Null for a site of the mesh.
  [[nodiscard]] const Spokes* spokes_of(size_t site) const;
  [[nodiscard]] const SiteGroup& group_of(size_t site) const;
  /// All sites' traffic, in units of `traffic.packets_per_second`.
  [[nodiscard]] double total_weight() const;
  /// Of the packets that are in no stream, those that sampling keeps.
  [[nodiscard]] double kept_share() const { return traffic.watched_share + (1 - traffic.watched_share) / one_in; }
};

struct BuiltInScenario {
  std::string_view group;  ///< Its folder under scenarios/.
  std::string_view name;
  std::string_view text;
};

[[nodiscard]] std::span<const BuiltInScenario> built_in_scenarios();

/// A mistake, or an unknown key, is reported with `name` and its line.
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view text, const std::string& name);
/// Takes a built-in scenario's name, or a file's.
[[nodiscard]] Result<Scenario> load_scenario(const std::string& name);

[[nodiscard]] bool name_matches(const std::string& pattern, const std::string& name);

}  // namespace sojourn::emulator
