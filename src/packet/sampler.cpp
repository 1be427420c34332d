#include "packet/sampler.h"

#include "packet/admission.h"
#include "packet/fingerprint.h"
#include "packet/joined_datagrams.h"
#include "packet/mirrored_end.h"
#include "packet/quiet_services.h"
#include "packet/renamed_copies.h"
#include "packet/shortcut.h"
#include "packet/specimens.h"
#include "packet/steady_cores.h"

namespace sojourn::packet {

namespace {

/// The trimmings go through a multiply-shift hash, keyed by bits of the core's own hash. The IP ID is laid over that
/// as it is, low bits first, so that packets which differ only by a counting ID never collide.
uint64_t digest_from(HashBlock core_hash, Trimmings trimmings) {
  if (trimmings.is_syn_without_id) [[unlikely]]
    return digest_of_syn(static_cast<uint64_t>(core_hash), trimmings.numbers);
  const uint64_t multiplier = static_cast<uint64_t>(core_hash >> 64) | 1;
  const uint32_t id = uint32_t{std::rotr(trimmings.id, portable_bits - core_bits)} << 16 | trimmings.id;
  return static_cast<uint64_t>(core_hash) ^ (trimmings.numbers * multiplier >> core_bits & numbered_bits) ^ id;
}

/// Where a tunnel gives the flow, nothing else tells its hosts apart.
Trimmings with_hosts(Trimmings trimmings, const IpPacket& inner) {
  FlowKey flow = inner.flow();
  flow.dscp = 0;
  trimmings.numbers ^= hash_value(flow);
  return trimmings;
}

}  // namespace

struct Sampler::State {
  /// A sample or a trace, which waits for the hash of its core.
  struct Pending {
    Trimmings trimmings;
    bool is_trace = false;
    CheckBasis check_basis;
    Trace trace;
    std::optional<Trimmings> as_tunnelled;  ///< For a second trace, in case a tunnel on a lane was its flow.
  };

  /// A packet that is open to a device which changes what selection hashes. Its ports are as they lie in memory.
  struct OpenRow {
    uint32_t src = 0;  ///< As for specimen_name().
    uint32_t dst = 0;
    uint32_t ports = 0;
    uint16_t row = 0;
    bool is_to_group = false;
  };

  explicit State(const SamplerSettings& settings)
      : network(settings.network),
        site(settings.site),
        level(settings.level),
        admission(settings),
        hashing{admission.hashed_limit(), settings.level >= level_that_spares_quotes},
        shortcut(hashing),
        takes_shortcut(settings.vectors >= Vectors::avx2),
        selection(settings.secret, "selection", settings.network->key_epoch, settings.vectors),
        digest(settings.secret, "digest", settings.network->key_epoch, settings.vectors) {
    ByteWriter rules;
    put(rules, std::array<uint32_t, 3>{profile_version, settings.network->key_epoch, admission.hashed_limit()});
    admission.rates().describe(rules);
    for (const config::Site& site : settings.network->sites) {
      std::vector<Prefix> prefixes = site.prefixes;
      std::ranges::sort(prefixes);
      put(rules, std::pair(site.id, prefixes));
      if (!site.via.empty()) put(rules, site.via);
    }
    if (!settings.network->multicast.empty()) put(rules, settings.network->multicast);
    derive(settings.secret, "fingerprint", rules.view(),
           {reinterpret_cast<uint8_t*>(&fingerprint), sizeof fingerprint});
  }

  void sample_chunk(std::span<const Frame> frames, Sampled& out) {
    size_t rows = 0;
    if (takes_shortcut) {
      rows = add_quickly(frames, out);
    } else {
      for (const Frame& frame : frames) {
        candidates[rows] = &frame;
        rows += add_any(frame, rows, out) ? 1 : 0;
      }
    }
    const std::span<const HashBlock> hashes = selection.finish(rows);
    if (!admission.census().singled_out().empty()) describe_unsampled(hashes, out);
    if (level >= level_with_headcounts) find_steady_rows(hashes);
    if (level >= level_with_headcounts && network->one_in > 1) pick_specimens(hashes, out);
    open_row_count = 0;
    keep_selected(hashes, out);
    if (!admission.only_mirrored().empty()) name_only_mirrored(out);
    if (!admission.perhaps_proxied().empty()) trace_datagrams(out);
    if (!bare_syns.empty()) trace_syns(out);
    if (!quiet_services.taken.empty() || !quiet_services.signs_of_busy.empty()) trace_quiet_services(out);
    admission.counts().seen += frames.size();
  }

  /// Fills a row for each frame that is to be hashed, and returns their number.
  [[SOJOURN_AVX2]] size_t add_quickly(std::span<const Frame> frames, Sampled& out) {
    size_t rows = 0;
    for (const Frame& frame : frames) {
      candidates[rows] = &frame;
      EthernetFront front(frame);  // g++ would keep a constant one in memory.
      Fate fate = Fate::unusual;
      if (front.is<false>()) {
        fate = add_outermost<false>(frame, front.start(), rows, out);
      } else if (front.is<true>()) {
        fate = add_outermost<true>(frame, front.start(), rows, out);
      } else if (!frame.merged) [[unlikely]] {
        fate = add_otherwise_framed(frame, rows, out);
      }
      if (fate == Fate::unusual) [[unlikely]] {
        rows += add_any(frame, rows, out) ? 1 : 0;
      } else if (fate != Fate::skipped) [[likely]] {
        tickets[rows] = admission.ticket();
        fates[rows++] = fate;
      }
    }
    return rows;
  }

  [[SOJOURN_AVX2, gnu::noinline]] Fate add_otherwise_framed(const Frame& frame, size_t row, Sampled& out) {
    IpStart start;
    locate_packet(frame, start);
    if (start.header == nullptr) return Fate::unusual;
    return start.ipv6 ? add_outermost<true>(frame, start, row, out) : add_outermost<false>(frame, start, row, out);
  }

  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::always_inline]] Fate add_outermost(const Frame& frame, IpStart start, size_t row, Sampled& out) {
    if (admission.blind_spots().has_mirror_beside()) [[unlikely]]
      return Fate::unusual;
    const Recipe* recipe = shortcut.recipe_for<Ipv6>(start);
    if (recipe == nullptr) [[unlikely]]
      return add_uncommon<Ipv6>(frame, start.header, start.held, row, out);
    return add_bare<Ipv6>(frame, start, recipe, row, out);
  }

  /// For a packet that is in no tunnel.
  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::always_inline]] Fate add_bare(const Frame& frame, IpStart start, const Recipe* recipe,
                                                     size_t row, Sampled& out) {
    if (admission.blind_spots().may_bypass_mirror(frame)) [[unlikely]]
      return Fate::unusual;
    const Fate fate = admission.admit_ordinary(
        plain_packet<Ipv6>(start), plain_packet<Ipv6>(start), frame,
        out, [&](Route route) __attribute__((always_inline)) {
          note_outside<Ipv6>(frame, start.header, start.held, route, out);
        });
    if (fate == Fate::hashed) [[likely]] {
      admission.blind_spots().note_lane_packet(frame, {});
      quiet_services.note_if_datagram(plain_packet<Ipv6>(start), frame);
      note_if_open(row, plain_packet<Ipv6>(start));
    } else if (fate != Fate::traced) {
      return fate;
    }
    set_quickly<Ipv6>(frame, fate, row, start, recipe);
    return fate;
  }

  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::always_inline]] void set_quickly(const Frame& frame, Fate fate, size_t row, const IpStart& start,
                                                        const Recipe* recipe) {
    if (!shortcut.set<Ipv6, true>(selection, row, start, recipe) && fate == Fate::hashed) [[unlikely]]
      note_if_syn<Ipv6>(frame, row, start.header, start.held);
  }

  template <bool Ipv6>
  [[gnu::noinline]] void note_if_syn(const Frame& frame, size_t row, const uint8_t* header, uint32_t held) {
    note_if_syn(frame, row, plain_packet<Ipv6>({header, held}));
  }
  void note_if_syn(const Frame& frame, size_t row, const IpPacket& packet) {
    if (is_syn_without_id(packet) && !packet.is_multicast()) {
      const auto folded = [&](const uint8_t* address) {
        const auto word = [&](int index) { return load<uint32_t>(address + 4 * index); };
        return packet.ipv6 ? word(0) ^ word(1) ^ word(2) ^ word(3) : word(0);
      };
      open_rows[open_row_count++] = {folded(packet.src), folded(packet.dst), load<uint32_t>(packet.transport),
                                     static_cast<uint16_t>(row)};
    }
    if (is_bare_syn(packet, admission.hashed_limit())) bare_syns.push_back(&frame);
    quiet_services.note_if_syn(packet, frame);
  }

  /// TCP and UDP are mixed, so the protocol has no branch of its own.
  [[gnu::always_inline]] void note_if_open(size_t row, const IpPacket& packet) {
    if (packet.ipv6 || packet.held < 4) return;
    open_rows[open_row_count] = {load<uint32_t>(packet.src), load<uint32_t>(packet.dst),
                                 load<uint32_t>(packet.transport), static_cast<uint16_t>(row), packet.is_multicast()};
    open_row_count += packet.proto == protocol::udp ? 1 : 0;
  }

  void pick_specimens(std::span<const HashBlock> hashes, Sampled& out) {
    const uint32_t base_one_in = uint32_t{1} << admission.rates().base_log2();
    for (const OpenRow& open : std::span(open_rows).first(open_row_count)) {
      const HashBlock hash = hashes[open.row];
      const Way way = tickets[open.row].direction;
      if (passes(hash, base_one_in) || way >= 2 * network->sites.size()) continue;
      const uint32_t ports = __builtin_bswap32(open.ports);
      const uint32_t name = specimen_name(open.src, open.dst, ports >> 16, ports);
      const auto rank = static_cast<uint16_t>(hash >> 32);
      const Nanos stamp = candidates[open.row]->stamp;
      if (!specimens.picks(name, rank, stamp) || open.is_to_group) continue;
      const auto [peer, direction] = filing_of(*network, way);
      out.specimens.push_back(
          {stamp, static_cast<config::SiteId>(peer), name, rank, static_cast<uint16_t>(hash >> 48), direction});
    }
  }

  /// Reads the header again, so that the usual path can keep what it read in registers.
  template <bool Ipv6>
  [[gnu::noinline]] void note_outside(const Frame& frame, const uint8_t* header, uint32_t held, Route route,
                                      Sampled& out) {
    const IpPacket packet = plain_packet<Ipv6>({header, held});
    admission.note_outside(packet, route, frame.stamp, out);
    admission.note_if_hollow(frame, &packet, out);
  }

  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::noinline]] Fate add_large(const Frame& frame, IpStart start, const Recipe* recipe, size_t row,
                                                 Sampled& out) {
    const Fate fate = add_bare<Ipv6>(frame, start, recipe, row, out);
    const IpPacket packet = plain_packet<Ipv6>(start);
    if (fate == Fate::hashed) admission.note_if_large(frame.stamp, {&packet, &packet, admission.route_of(packet)}, out);
    return fate;
  }

  /// For an ordinary packet in one tunnel, or a large one in none.
  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::noinline]] Fate add_uncommon(const Frame& frame, const uint8_t* header, uint32_t held,
                                                    size_t row, Sampled& out) {
    const IpStart outer{header, held, Ipv6};
    const IpPacket tunnel = plain_packet<Ipv6>(outer);
    if (tunnel.length > longest_ordinary) {
      if (const Recipe* recipe = shortcut.recipe_for<Ipv6, true>(outer))
        return add_large<Ipv6>(frame, outer, recipe, row, out);
    }
    if (!is_plain<Ipv6>(outer) || held < tunnel.transport - header || tunnel.length > UINT16_MAX) return Fate::unusual;
    admission.blind_spots().note_outermost(frame, tunnel);
    if (admission.blind_spots().is_anothers_mirror(frame, tunnel)) return Fate::unusual;
    IpStart start;
    locate_tunnelled(tunnel.proto, tunnel.transport, tunnel.held, tunnel.length, start);
    if (start.header == nullptr) return Fate::unusual;
    return start.ipv6 ? add_inner<true>(frame, tunnel, start, row, out)
                      : add_inner<false>(frame, tunnel, start, row, out);
  }

  template <bool Ipv6>
  [[SOJOURN_AVX2, gnu::always_inline]] Fate add_inner(const Frame& frame, const IpPacket& tunnel, IpStart start,
                                                      size_t row, Sampled& out) {
    const Recipe* recipe = shortcut.recipe_for<Ipv6>(start);
    if (recipe == nullptr) [[unlikely]]
      return Fate::unusual;
    const IpPacket packet = plain_packet<Ipv6>(start);
    if (holds_more_datagrams(tunnel, packet)) return Fate::unusual;
    // A packet that crosses between sites is not outside.
    const auto on_outside = [&](Route route) { admission.note_outside(packet, route, frame.stamp, out); };
    const bool crosses = admission.is_carrier(packet);
    const bool is_tunnels = !crosses && admission.gives_the_flow(tunnel);
    const Fate fate = is_tunnels ? admission.admit_ordinary(tunnel, packet, frame, out, [](Route) {})
                                 : admission.admit_ordinary(packet, packet, frame, out, on_outside);
    if (fate == Fate::unusual) return fate;
    if (!crosses && !is_tunnels) admission.note_wrapping(tunnel, frame.stamp, out);
    BlindSpots& blind_spots = admission.blind_spots();
    const bool is_mirrored =
        (tunnel.proto == protocol::gre && blind_spots.follow_mirror(tunnel, packet, frame.stamp, out)) ||
        is_mirror_protocol(tunnel) || blind_spots.is_unanswered(frame, tunnel, packet, out);
    if (fate == Fate::hashed) {
      blind_spots.note_lane_packet(frame, {is_mirrored, blind_spots.is_mirror_between_sites(tunnel)});
      quiet_services.note_if_datagram(packet, frame);
      note_if_open(row, packet);
    }
    if (fate != Fate::skipped) [[likely]]
      set_quickly<Ipv6>(frame, fate, row, start, recipe);
    return fate;
  }

  /// Fills a row, if the frame is to be hashed.
  [[gnu::noinline]] bool add_any(const Frame& frame, size_t row, Sampled& out) {
    Sighting sighting;
    const Fate fate = admission.admit(frame, sighting, out);
    if (fate == Fate::skipped) return false;
    const IpPacket& packet = *sighting.packet;
    selection.set(row, read_core_and_id(packet, hashing));
    fates[row] = fate;
    tickets[row] = admission.ticket();
    if (sighting.one_in_log2 != admission.rates().base_log2()) watched.emplace_back(row, sighting.one_in_log2);
    if (fate == Fate::traced) return true;
    quiet_services.note_if_datagram(packet, frame);
    note_if_open(row, packet);
    note_if_syn(frame, row, packet);
    if (sighting.is_fragment) first_fragments.emplace_back(row, out.fragments.size() - 1);
    if (packet.length > longest_ordinary) admission.note_if_large(frame.stamp, sighting, out);
    return true;
  }

  /// Asking for zero bits makes the rates nest: what 1 in 32 keeps, 1 in 16 keeps too.
  static bool passes(HashBlock hash, uint32_t one_in) { return (static_cast<uint32_t>(hash) & (one_in - 1)) == 0; }

  [[gnu::noinline]] void describe_unsampled(std::span<const HashBlock> hashes, Sampled& out) {
    std::vector<const Frame*>& frames = admission.census().singled_out();
    for (size_t row = 0; const Frame* frame : frames) {
      while (candidates[row] != frame) ++row;
      if (passes(hashes[row], 1U << admission.rates().base_log2())) continue;
      const Sighting sighting = admission.recall(*frame);
      if (passes(hashes[row], 1U << sighting.one_in_log2)) continue;
      Sample& sample = out.unsampled.emplace_back(Sample{frame->stamp, static_cast<uint64_t>(hashes[row] >> 64)});
      admission.describe(sighting, sample);
      sample.tally = tickets[row].tally;
      cut_copies->reconcile(sample, admission.check_basis(*sighting.packet));
      renamed_witnesses.reconcile(sample, sighting.packet->id != 0);
    }
    frames.clear();
  }

  void find_steady_rows(std::span<const HashBlock> hashes) {
    for (size_t row = 0; row < hashes.size(); ++row) {
      const auto hash = static_cast<uint64_t>(hashes[row] >> 64);
      if (fates[row] == Fate::hashed && steady_cores.is_steady(tickets[row].direction, hash, candidates[row]->stamp))
        steady_rows.push_back(row);
    }
  }

  /// `digests` are those of `chosen`. Alike packets that follow one another within a millisecond are noted together.
  [[gnu::noinline]] void count_steady_rows(std::span<const HashBlock> hashes, std::span<const HashBlock*> chosen,
                                           std::span<const uint64_t> digests, Sampled& out) {
    const auto kind_of = [&](size_t row) {
      return std::tuple(hashes[row], tickets[row].direction, candidates[row]->stamp / 1ms);
    };
    for (std::optional<size_t> last; const size_t row : steady_rows) {
      if (!last || kind_of(*last) != kind_of(row)) {
        Sample any;
        admission.describe(admission.recall(*candidates[row]), any);
        const auto place = std::ranges::lower_bound(chosen, &hashes[row]);
        const bool is_kept = place != chosen.end() && *place == &hashes[row];
        out.steady_frames.push_back({candidates[row]->stamp, any.peer, any.direction,
                                     is_kept && !passes(hashes[row], 1U << admission.rates().base_log2()),
                                     is_kept ? core_of(digests[place - chosen.begin()]) : 0});
      }
      ++out.steady_frames.back().packets;
      last = row;
    }
    steady_rows.clear();
  }

  /// Those that sampling would have kept. There are few, so each is hashed on its own.
  [[gnu::noinline]] void name_only_mirrored(Sampled& out) {
    for (const Frame* frame : std::exchange(admission.only_mirrored(), {})) {
      const Sighting sighting = admission.recall(*frame);
      selection.set(0, read_core_and_id(*sighting.packet, hashing));
      if (!passes(selection.finish(1)[0], 1U << sighting.one_in_log2)) continue;
      const auto [flow, its_digest] = flow_and_digest_of(*frame);
      out.outside_frames.push_back({frame->stamp, any_mirrored_end});
      out.outside_frames.push_back({frame->stamp, mirrored_end(flow, std::countl_zero(its_digest), its_digest)});
    }
  }

  /// The digest lacks its flow's mark.
  std::pair<FlowKey, uint64_t> flow_and_digest_of(const Frame& frame) {
    const Sighting sighting = admission.recall(frame);
    prepare_digest(sighting, 0);
    return {sighting.carrier->flow(), digest_from(digest.finish(1)[0], pending[0].trimmings)};
  }

  [[gnu::noinline]] void trace_datagrams(Sampled& out) {
    for (const Frame* frame : admission.perhaps_proxied()) {
      const auto [flow, its_digest] = flow_and_digest_of(*frame);
      Trace usual;
      admission.describe(admission.recall(*frame), usual);
      out.traces.push_back({frame->stamp, its_digest, usual.port, OffLane::extra});
      if (usual.kind == OffLane::local)
        out.traces.push_back({frame->stamp, its_digest, host_tag(flow.src), OffLane::extra});
    }
    admission.perhaps_proxied().clear();
  }

  [[gnu::noinline]] void trace_syns(Sampled& out) {
    for (const Frame* frame : bare_syns) {
      const auto [flow, its_digest] = flow_and_digest_of(*frame);
      const auto [of_flow, of_numbers] = traces_of_syn(its_digest, flow);
      for (const uint64_t trace : {of_flow, of_numbers}) out.traces.push_back({frame->stamp, trace, 0, OffLane::extra});
    }
    bare_syns.clear();
  }

  [[gnu::noinline]] void trace_quiet_services(Sampled& out) {
    const std::vector<config::Site>& sites = network->sites;
    for (const Frame* frame : quiet_services.taken) {
      const Sighting sighting = admission.recall(*frame);
      const auto [from, to] = sighting.route;
      const bool has_service_cores = level >= level_with_service_cores;
      const bool is_to_group = has_service_cores && sighting.packet->is_multicast();
      // A tunnel's flow does not show its packets' service, and only a path's two ends compare these.
      if (sighting.carrier != sighting.packet || from >= sites.size() ||
          (!is_to_group && (to >= sites.size() || (sites[from].id != site && sites[to].id != site))))
        continue;
      const uint16_t id = sighting.packet->id;
      const bool spares_only_service = has_service_cores && !has_varied_datagram(*sighting.packet, hashing);
      const auto [flow, its_digest] = flow_and_digest_of(*frame);
      const config::SiteId to_site = is_to_group ? any_receiver : sites[to].id;
      const uint32_t core = spares_only_service ? core_of_service(flow, sites[from].id, to_site)
                                                : lasting_core(its_digest, flow, sites[from].id, to_site);
      const uint32_t changing = flow.proto == protocol::udp ? id ^ id >> 14 : core_of(its_digest) >> 8;
      out.traces.push_back(service_trace(frame->stamp, core, changing, service_tag(flow)));
    }
    quiet_services.taken.clear();
    std::ranges::copy(std::exchange(quiet_services.signs_of_busy, {}), std::back_inserter(out.traces));
  }

  void keep_selected(std::span<const HashBlock> hashes, Sampled& out) {
    const uint32_t base_one_in = uint32_t{1} << admission.rates().base_log2();
    std::array<const HashBlock*, KeyedHash::most_rows> chosen;
    size_t kept = 0;
#pragma GCC unroll 8
    for (const HashBlock& hash : hashes) {
      chosen[kept] = &hash;
      kept += passes(hash, base_one_in) ? 1 : 0;
    }
    if (!watched.empty()) {
      for (const auto& [row, one_in_log2] : watched) {
        if (passes(hashes[row], 1U << one_in_log2) && !passes(hashes[row], base_one_in)) chosen[kept++] = &hashes[row];
      }
      std::sort(chosen.begin(), chosen.begin() + kept);
      watched.clear();
    }
    keep(hashes, std::span(chosen).first(kept), out);
  }

  /// `chosen` point into `hashes`, in order.
  void keep(std::span<const HashBlock> hashes, std::span<const HashBlock*> chosen, Sampled& out) {
    size_t next_sample = out.samples.size();
    // Reading the few kept frames again costs less than remembering all of them.
    for (size_t i = 0; i < chosen.size(); ++i) {
      const size_t row = chosen[i] - hashes.data();
      pending[i].is_trace = fates[row] == Fate::traced;
      if (pending[i].is_trace) {
        pending[i].as_tunnelled.reset();
        read_again(*candidates[row], i, pending[i].trace);
        continue;
      }
      Sample& sample = out.samples.emplace_back();
      sample.ordinal = tickets[row].ordinal;
      sample.tally = tickets[row].tally;
      sample.watch_only = !passes(*chosen[i], 1U << admission.rates().base_log2());
      read_again(*candidates[row], i, sample);
    }
    admission.counts().kept += out.samples.size() - next_sample;

    const std::span<const HashBlock> cores = digest.finish(chosen.size());
    std::array<uint64_t, KeyedHash::most_rows> digests;
    for (size_t i = 0; i < chosen.size(); ++i) {
      const Pending& one = pending[i];
      digests[i] = digest_from(cores[i], one.trimmings);
      if (one.is_trace) {
        out.traces.emplace_back(one.trace).digest = digests[i];
        if (one.as_tunnelled) out.traces.emplace_back(one.trace).digest = digest_from(cores[i], *one.as_tunnelled);
      } else {
        Sample& sample = out.samples[next_sample++];
        sample.digest = digests[i];
        cut_copies->reconcile(sample, one.check_basis);
        renamed_samples.reconcile(sample, one.trimmings.id != 0);
        sample.digest = digests[i] ^= flow_mark(sample.flow);
      }
    }
    if (!steady_rows.empty()) count_steady_rows(hashes, chosen, digests, out);
    for (const auto& [row, fragment] : first_fragments) {
      out.fragments[fragment].content = static_cast<uint32_t>(hashes[row] >> 64);
      const auto place = std::ranges::lower_bound(chosen, &hashes[row]);
      if (place != chosen.end() && *place == &hashes[row])
        out.fragments[fragment].digest = digests[place - chosen.begin()];
    }
    first_fragments.clear();
  }

  /// Fills in a sample or a trace, all but its digest, and prepares that in `row`.
  template <typename Kept>
  void read_again(const Frame& frame, size_t row, Kept& kept) {
    kept.stamp = frame.stamp;
    if (!takes_shortcut || !keep_quickly(frame, row, kept)) keep_any(frame, row, kept);
  }

  template <typename Kept>
  [[SOJOURN_AVX2]] bool keep_quickly(const Frame& frame, size_t row, Kept& kept) {
    EthernetFront front(frame);
    if (front.is<false>()) return keep_ordinary<false>(front.start(), row, kept);
    return front.is<true>() && keep_ordinary<true>(front.start(), row, kept);
  }

  template <bool Ipv6, typename Kept>
  [[SOJOURN_AVX2, gnu::always_inline]] bool keep_ordinary(const IpStart& start, size_t row, Kept& kept) {
    const Recipe* recipe = shortcut.recipe_for<Ipv6, true>(start);
    if (recipe == nullptr) return false;
    const IpPacket packet = plain_packet<Ipv6>(start);
    if (admission.rates().may_apply_rule(packet)) return false;
    shortcut.set<Ipv6, false>(digest, row, start, recipe);
    pending[row].trimmings = read_trimmings(packet, hashing);
    pending[row].check_basis = admission.check_basis(packet);
    admission.describe({&packet, &packet, admission.route_of(packet), admission.rates().base_log2()}, kept);
    return true;
  }

  template <typename Kept>
  [[gnu::noinline]] void keep_any(const Frame& frame, size_t row, Kept& kept) {
    const Sighting sighting = admission.recall(frame);
    admission.describe(sighting, kept);
    pending[row].check_basis = admission.check_basis(*sighting.packet);
    prepare_digest(sighting, row);
  }

  void prepare_digest(const Sighting& sighting, size_t row) {
    const IpPacket& packet = *sighting.packet;
    digest.set(row, read_core(packet, hashing));
    const Trimmings trimmings = read_trimmings(packet, hashing);
    pending[row].trimmings = sighting.carrier == &packet ? trimmings : with_hosts(trimmings, packet);
    if (sighting.is_in_outside_tunnel) pending[row].as_tunnelled = with_hosts(trimmings, packet);
  }

  config::NetworkPtr network;
  config::SiteId site;
  Level level;
  Admission admission;
  QuietServices quiet_services{network->one_in};
  Hashing hashing;
  Shortcut shortcut;
  bool takes_shortcut;
  KeyedHash selection;
  KeyedHash digest;
  std::shared_ptr<CutCopies> cut_copies = std::make_shared<CutCopies>();
  RenamedCopies renamed_samples;
  RenamedCopies renamed_witnesses;
  SteadyCores steady_cores{2 * network->sites.size()};
  uint64_t fingerprint = 0;
  /// The frame of each row.
  std::array<const Frame*, KeyedHash::most_rows> candidates{};
  std::array<Fate, KeyedHash::most_rows> fates{};      ///< Of each row's packet.
  std::array<Ticket, KeyedHash::most_rows> tickets{};  ///< Of each row that is on a lane.
  std::vector<uint8_t> steady_rows;
  SpecimenPicker specimens;
  std::array<OpenRow, KeyedHash::most_rows> open_rows{};
  size_t open_row_count = 0;
  std::array<Pending, KeyedHash::most_rows> pending{};      ///< For each row of `digest`.
  std::vector<std::pair<uint8_t, uint8_t>> watched;         ///< Each row with a rate of its own, and that rate.
  std::vector<std::pair<uint8_t, size_t>> first_fragments;  ///< Each one's row, and its index in Sampled::fragments.
  std::vector<const Frame*> bare_syns;                      ///< On the lanes.
};

Sampler::Sampler(const SamplerSettings& settings) : state_(std::make_unique<State>(settings)) {}
Sampler::Sampler(Sampler&&) noexcept = default;
Sampler& Sampler::operator=(Sampler&&) noexcept = default;
Sampler::~Sampler() = default;

void Sampler::sample(std::span<const Frame> frames, Sampled& out) {
  for (size_t done = 0; done < frames.size(); done += KeyedHash::most_rows) {
    const std::span<const Frame> chunk = frames.subspan(done, std::min(KeyedHash::most_rows, frames.size() - done));
    state_->admission.blind_spots().begin_chunk(chunk);
    state_->sample_chunk(chunk, out);
    state_->admission.end_chunk(chunk.back().stamp, out);
  }
}

void Sampler::go_on_from(const Sampler& earlier) {
  state_->admission.go_on_from(earlier.state_->admission);
  state_->cut_copies = earlier.state_->cut_copies;
}

void Sampler::sum_up(Nanos stamp, Sampled& out) { state_->admission.sum_up(stamp, out); }
void Sampler::sum_up_places(Nanos stamp, std::vector<PlaceFrames>& out) {
  state_->admission.census().sum_up_places(stamp, out);
}

bool Sampler::cuts_a_lanes_packet(std::span<const Frame> frames) const {
  std::vector<Frame> on_lanes;
  std::ranges::copy_if(frames, std::back_inserter(on_lanes),
                       [&](const Frame& frame) { return state_->admission.is_on_a_lane(frame); });
  return transport_bytes_held(on_lanes) != UINT16_MAX;
}

Feeds Sampler::feeds() const { return state_->admission.blind_spots().feeds(); }
uint64_t Sampler::fingerprint() const { return state_->fingerprint; }
const FrameCounts& Sampler::counts() const { return state_->admission.counts(); }

std::optional<uint16_t> transport_bytes_within(uint32_t snap_length) {
  // The same for every tap, whatever its tags and its mix of families.
  constexpr uint32_t header_bytes = ethernet_bytes + 2 * 4 + ipv6_header_bytes;
  if (snap_length == 0 || snap_length >= ethernet_bytes + ipv6_header_bytes + most_hashed_bytes) return std::nullopt;
  return std::max(snap_length, header_bytes + fewest_hashed_bytes) - header_bytes;
}

uint16_t transport_bytes_held(std::span<const Frame> frames) {
  uint16_t least = UINT16_MAX;
  size_t sliced_bytes = 0;
  Layers layers;
  for (const Frame& frame : frames) {
    if (layers.read_outermost(frame) != Found::ip || layers.open_tunnels([](const IpPacket&) {})) continue;
    const IpPacket& packet = layers.innermost();
    if (packet.fragment == Fragment::later || packet.held < fewest_hashed_bytes || packet.held == packet.length)
      continue;
    // Slicing repeats its length, and damage does not.
    const bool is_whole = frame.bytes.size() >= frame.wire_length && !layers.is_tunnel();
    if (is_whole && std::exchange(sliced_bytes, frame.bytes.size()) != frame.bytes.size()) continue;
    const uint32_t trusted = trusted_bytes(frame, layers);
    if (trusted < std::min(packet.length, most_hashed_bytes)) least = std::min<uint16_t>(least, trusted);
  }
  return least;
}

}  // namespace sojourn::packet
