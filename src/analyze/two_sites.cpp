#include "analyze/two_sites.h"

#include <fmt/ranges.h>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "analyze/survey.h"
#include "packet/blind_spots.h"
#include "packet/invariant.h"

namespace sojourn::analyze {
namespace {

constexpr size_t most_sightings = 500'000;
constexpr size_t most_hosts = 50'000;
/// Few enough for the usual snap lengths, and enough to reach sequence numbers.
constexpr uint32_t telling_bytes = 20;

using Hosts = std::pair<Address, Address>;

struct Sighting {
  Hosts hosts;
  Nanos stamp{};
  bool repeated = false;
};
using Sightings = boost::unordered_flat_map<uint64_t, Sighting>;

uint64_t hash_of(const packet::IpPacket& found, uint32_t compared_bytes) {
  const packet::Invariant words = packet::invariant_of(found, std::min(found.held, compared_bytes));
  size_t hash = boost::hash_value(words.head);
  boost::hash_range(hash, words.body.begin(), words.body.end());
  return hash;
}

/// Multicast and broadcast reach taps that their sender's other packets never pass.
bool is_to_group(const packet::Frame& frame, const packet::Layers& layers) {
  const packet::IpPacket& found = layers.innermost();
  const bool may_be_broadcast = !found.ipv6 && (found.dst[3] & 3) == 3;
  const bool is_to_all =
      frame.link_type == packet::link::ethernet && packet::load<uint32_t>(frame.bytes.data()) == UINT32_MAX;
  return found.is_multicast() || (may_be_broadcast && is_to_all);
}

/// Lowers `held_by_all` to the transport bytes that the capture holds of every packet.
Result<Sightings> sight(const Capture& capture, uint32_t compared_bytes, uint32_t& held_by_all) {
  Sightings sightings;
  uint64_t largest_hash = UINT64_MAX;
  packet::Layers layers;
  SOJOURN_TRY(read_through(capture, [&](const packet::CaptureBlock& block) {
    held_by_all = std::min<uint32_t>(held_by_all, packet::transport_bytes_held(block.frames));
    for (const packet::Frame& frame : block.frames) {
      if (layers.read_outermost(frame) != packet::Found::ip) continue;
      layers.open_tunnels([](const packet::IpPacket&) {});
      if (is_to_group(frame, layers)) continue;
      const uint64_t hash = hash_of(layers.innermost(), compared_bytes);
      if (hash > largest_hash) continue;
      const FlowKey flow = layers.innermost().flow();
      const auto [first, is_new] = sightings.try_emplace(hash, Sighting{{flow.src, flow.dst}, frame.stamp});
      first->second.repeated |= abs(frame.stamp - first->second.stamp) > copy_span;
    }
    while (sightings.size() > most_sightings) {
      largest_hash /= 2;
      erase_if(sightings, [&](const auto& entry) { return entry.first > largest_hash; });
    }
    return Result<>();
  }));
  return sightings;
}

/// For each sender and receiver, by how much b's stamps are later than a's, in rising order.
using Leads = std::map<Hosts, std::vector<Nanos>>;

Leads leads_of(const Sightings& at_a, const Sightings& at_b) {
  Leads leads;
  for (const auto& [hash, sighting] : at_a) {
    const auto other = at_b.find(hash);
    if (other == at_b.end() || sighting.repeated || other->second.repeated) continue;
    leads[sighting.hosts].push_back(other->second.stamp - sighting.stamp);
  }
  for (auto& [hosts, values] : leads) std::ranges::sort(values);
  return leads;
}

Result<Leads> leads_between(const Capture& a, const Capture& b) {
  Leads leads;
  uint32_t held_by_all = packet::most_hashed_bytes;
  bool has_repeats = false;
  const auto compare = [&](uint32_t compared_bytes) -> Result<> {
    const auto at_a = sight(a, compared_bytes, held_by_all);
    SOJOURN_TRY(at_a);
    const auto at_b = sight(b, compared_bytes, held_by_all);
    SOJOURN_TRY(at_b);
    leads.merge(leads_of(*at_a, *at_b));
    has_repeats = std::ranges::any_of(
        *at_a, [&](const auto& entry) { return entry.second.repeated && !leads.contains(entry.second.hosts); });
    return {};
  };
  SOJOURN_TRY(compare(telling_bytes));
  // Some packets, such as QUIC's, begin alike.
  if (has_repeats && held_by_all > telling_bytes) SOJOURN_TRY(compare(held_by_all));
  // Frames that are cut very short hold fewer.
  if (leads.empty()) SOJOURN_TRY(compare(packet::fewest_hashed_bytes));
  if (!leads.empty()) return leads;
  for (const Capture* capture : {&a, &b}) {
    SOJOURN_TRY(read_through(*capture, [&](const packet::CaptureBlock& block) -> Result<> {
      for (const packet::Frame& frame : block.frames) {
        if (const auto obstacle = packet::obstacle_in(frame)) {
          return fail("{} and {} have no packet in common that can be read: {} has frames with {}", a.label, b.label,
                      capture->label, packet::name_of(*obstacle));
        }
      }
      return {};
    }));
  }
  return fail(
      "{} and {} have no packet in common: they cover different traffic, it is all multicast, or something between "
      "them rewrites it",
      a.label, b.label);
}

Nanos median(const std::vector<Nanos>& sorted) { return sorted[sorted.size() / 2]; }

/// Packets from a to b have leads above this, and those from b to a have leads below it.
Nanos dividing_lead(const Leads& leads) {
  // With traffic one way only, clocks far apart say nothing of its direction: take it to run from a to b.
  const Nanos any_lead = median(leads.begin()->second);
  Nanos divide = abs(any_lead) < 1s ? 0ns : any_lead - 1s;
  size_t most_evidence = 0;
  for (const auto& [hosts, forth] : leads) {
    const auto back = leads.find({hosts.second, hosts.first});
    if (back == leads.end() || median(forth) <= median(back->second)) continue;
    if (const size_t evidence = std::min(forth.size(), back->second.size()); evidence > most_evidence) {
      most_evidence = evidence;
      // The fast end of each direction, since queues would pull the middle towards the slower one.
      const Nanos below = back->second[back->second.size() * 9 / 10];
      divide = below + (forth[forth.size() / 10] - below) / 2;
    }
  }
  return divide;
}

}  // namespace

Result<config::NetworkPtr> infer_two_sites(const Capture& a, const Capture& b, std::optional<double> clock_error_us) {
  const auto leads = leads_between(a, b);
  SOJOURN_TRY(leads);
  const Nanos divide = dividing_lead(*leads);
  std::map<Address, int64_t> votes_for_a;
  for (const auto& [hosts, values] : *leads) {
    const int64_t votes = median(values) >= divide ? std::ssize(values) : -std::ssize(values);
    votes_for_a[hosts.first] += votes;
    votes_for_a[hosts.second] -= votes;
  }
  if (votes_for_a.size() > most_hosts)
    return fail("the captures have over {} hosts; give their prefixes in a network file, with --config", most_hosts);
  std::map<char, std::vector<std::string>> sides;
  for (const auto& [host, votes] : votes_for_a) sides[votes > 0 ? 'a' : 'b'].push_back(format_address(host));

  std::string text = "[sampling]\none_in = 1\n";
  for (const auto& [name, hosts] : sides) {
    text += fmt::format(
        "[[site]]\nname = '{0}'\nprefixes = ['{1}']\n[[probe]]\nname = '{0}'\nsite = '{0}'\nposition = 'edge'\n", name,
        fmt::join(hosts, "', '"));
    if (clock_error_us) text += fmt::format("clock = {{ source = 'declared', max_error_us = {} }}\n", *clock_error_us);
  }
  if (sides.size() < 2) return fail("cannot tell which hosts are on which side; give a network file, with --config");
  return config::parse_network(text, "the inferred network");
}

}  // namespace sojourn::analyze
