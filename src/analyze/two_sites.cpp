#include "analyze/two_sites.h"

#include <fmt/ranges.h>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "analyze/survey.h"
#include "packet/blind_spots.h"
#include "packet/invariant.h"
#include "probe/seal/stamp_grain.h"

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
  uint8_t hop_limit = 0;
  uint64_t frame = 0;
  bool repeated = false;
};
using Sightings = boost::unordered_flat_map<uint64_t, Sighting>;

/// What is compared beside a packet's first bytes, for streams that differ only further on. `no_headers` instead leaves
/// out all that a NAT changes.
enum class Also : uint8_t { nothing, checksum, payload, no_headers };

std::optional<uint64_t> hash_of(const packet::IpPacket& found, uint32_t compared_bytes, Also also) {
  if (also == Also::no_headers) return digest_of_data(found, compared_bytes);
  const packet::Invariant words = packet::invariant_of(found, std::min(found.held, compared_bytes));
  size_t hash = boost::hash_value(words.head);
  boost::hash_range(hash, words.body.begin(), words.body.end());
  if (also == Also::checksum) boost::hash_combine(hash, packet::check_of(found));
  if (also == Also::payload)
    boost::hash_range(hash, found.transport + std::min(found.held, compared_bytes), found.transport + found.held);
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

/// Keeps the hashes up to `largest_hash`, which it lowers if they are too many. Lowers `held_by_all` to the transport
/// bytes that the capture holds of every packet, and raises `tick` to its clock's.
Result<Sightings> sight(const Capture& capture, uint32_t compared_bytes, Also also, uint64_t& largest_hash,
                        uint32_t& held_by_all, Nanos& tick) {
  Sightings sightings;
  probe::StampGrain grain;
  uint64_t frames = 0;
  packet::Layers layers;
  SOJOURN_TRY(read_through(capture, [&](const packet::CaptureBlock& block) {
    held_by_all = std::min<uint32_t>(held_by_all, packet::transport_bytes_held(block.frames));
    grain.note(block.frames);
    tick = std::max(tick, block.stamp_unit);
    for (const packet::Frame& frame : block.frames) {
      ++frames;
      if (layers.read_outermost(frame) != packet::Found::ip) continue;
      layers.open_tunnels([](const packet::IpPacket&) {});
      if (is_to_group(frame, layers)) continue;
      const std::optional<uint64_t> hash = hash_of(layers.innermost(), compared_bytes, also);
      if (!hash || *hash > largest_hash) continue;
      const FlowKey flow = layers.innermost().flow();
      const auto [first, is_new] = sightings.try_emplace(
          *hash, Sighting{{flow.src, flow.dst}, frame.stamp, layers.innermost().hop_limit(), frames});
      first->second.repeated |= abs(frame.stamp - first->second.stamp) > copy_span;
    }
    while (sightings.size() > most_sightings) {
      largest_hash /= 2;
      erase_if(sightings, [&](const auto& entry) { return entry.first > largest_hash; });
    }
    return Result<>();
  }));
  tick = std::max(tick, grain.tick());
  return sightings;
}

/// Leads by the packets' frames at a, whose order no step of a clock upsets.
using Course = std::vector<std::pair<uint64_t, Nanos>>;

/// The packets of one sender and receiver that both captures hold.
struct Crossings {
  Course course;
  std::vector<Nanos> leads;  ///< By how much b's stamps are later than a's, in rising order.
  int64_t falls = 0;         ///< How many more have a lower hop limit at b than a higher one.
  /// By how many places, in all, they come later among the shared packets at b than at a. A packet from a falls behind
  /// those that it meets on the way, whatever the clocks say.
  int64_t places = 0;
  int64_t surplus = 0;  ///< How many more only a holds than only b, while both captures ran.
};
using Leads = std::map<Hosts, Crossings>;

struct Comparison {
  Leads leads;
  // The senders and receivers in each capture.
  std::set<Hosts> at_a;
  std::set<Hosts> at_b;
  Nanos tick{};                                      ///< Of the coarser clock.
  uint32_t held_by_all = packet::most_hashed_bytes;  ///< As in sight().
};

/// `shared` are those of `own` that the other capture holds too, in order.
void add_surplus(const Sightings& own, const Sightings& other, std::span<const Sighting* const> shared, int64_t sign,
                 Leads& leads) {
  for (const auto& [hash, sighting] : own) {
    const auto known = leads.find(sighting.hosts);
    if (known != leads.end() && !other.contains(hash) && shared.front()->frame < sighting.frame &&
        sighting.frame < shared.back()->frame)
      known->second.surplus += sign;
  }
}

Leads leads_of(const Sightings& at_a, const Sightings& at_b) {
  Leads leads;
  std::array<std::vector<const Sighting*>, 2> shared;
  for (const auto& [hash, sighting] : at_a) {
    const auto other = at_b.find(hash);
    if (other == at_b.end() || sighting.repeated || other->second.repeated) continue;
    shared[0].push_back(&sighting);
    shared[1].push_back(&other->second);
    Crossings& crossings = leads[sighting.hosts];
    crossings.leads.push_back(other->second.stamp - sighting.stamp);
    crossings.course.emplace_back(sighting.frame, crossings.leads.back());
    // No path has more routers than this, so a firewall has set the limit anew.
    const int fall = sighting.hop_limit - other->second.hop_limit;
    crossings.falls += std::abs(fall) <= packet::low_hop_limit ? std::clamp(fall, -1, 1) : 0;
  }
  for (auto& [hosts, crossings] : leads) {
    std::ranges::sort(crossings.leads);
    std::ranges::sort(crossings.course);
  }
  for (auto& order : shared) std::ranges::sort(order, {}, &Sighting::frame);
  for (int64_t place = 0; place < std::ssize(shared[0]); ++place) {
    leads[shared[0][place]->hosts].places -= place;
    leads[shared[1][place]->hosts].places += place;
  }
  add_surplus(at_a, at_b, shared[0], 1, leads);
  add_surplus(at_b, at_a, shared[1], -1, leads);
  return leads;
}

Result<Comparison> compare_captures(const Capture& a, const Capture& b) {
  Comparison comparison;
  Leads& leads = comparison.leads;
  uint32_t& held_by_all = comparison.held_by_all;
  bool has_repeats = false;
  bool shares_repeats = false;
  const auto compare = [&](uint32_t compared_bytes, Also also = Also::nothing) -> Result<> {
    uint64_t largest_hash = UINT64_MAX;
    auto at_a = sight(a, compared_bytes, also, largest_hash, held_by_all, comparison.tick);
    SOJOURN_TRY(at_a);
    const auto at_b = sight(b, compared_bytes, also, largest_hash, held_by_all, comparison.tick);
    SOJOURN_TRY(at_b);
    // Both must be thinned alike, or one would seem to have more packets.
    erase_if(*at_a, [&](const auto& entry) { return entry.first > largest_hash; });
    leads.merge(leads_of(*at_a, *at_b));
    for (const auto& [hash, sighting] : *at_a) comparison.at_a.insert(sighting.hosts);
    for (const auto& [hash, sighting] : *at_b) comparison.at_b.insert(sighting.hosts);
    shares_repeats |=
        leads.empty() && std::ranges::any_of(*at_a, [&](const auto& entry) { return at_b->contains(entry.first); });
    has_repeats = std::ranges::any_of(*at_a, [&](const auto& entry) {
      return entry.second.repeated && !leads.contains(entry.second.hosts) &&
             comparison.at_b.contains(entry.second.hosts);
    });
    return {};
  };
  SOJOURN_TRY(compare(telling_bytes));
  // Some packets, such as QUIC's, begin alike.
  if (has_repeats && held_by_all > telling_bytes) SOJOURN_TRY(compare(held_by_all));
  // A traffic generator's may differ only in a signature at their end.
  if (has_repeats) {
    SOJOURN_TRY(compare(held_by_all, Also::checksum));
    SOJOURN_TRY(compare(held_by_all, Also::payload));
  }
  // Frames that are cut very short hold fewer.
  if (leads.empty()) SOJOURN_TRY(compare(packet::fewest_hashed_bytes));
  if (!leads.empty()) return comparison;
  if (shares_repeats) {
    return fail(
        "{} and {} share only packets that are all alike, so nothing shows which way they run; give a network file, "
        "with --config",
        a.label, b.label);
  }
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

/// The lead of `own` less that of `reverse`, by packets that passed one after the other. Its size is the round trip.
Nanos lead_over(const Course& own, const Course& reverse) {
  std::vector<Nanos> differences;
  for (auto one = own.begin(), other = reverse.begin(); one != own.end() && other != reverse.end();) {
    const bool is_first = one->first < other->first;
    auto& earlier = is_first ? one : other;
    const auto next = earlier + 1;
    if (next == (is_first ? own : reverse).end() || next->first > (is_first ? other : one)->first)
      differences.push_back(one->second - other->second);
    ++earlier;
  }
  std::ranges::sort(differences);
  // With no majority, a step lies between the few that there are.
  const Nanos low = differences[(differences.size() - 1) / 2];
  return low > 0ns ? low : std::min(median(differences), 0ns);
}

/// Hosts that send each other packets show which way each runs, and so what the clocks' offset is just then.
class Gauge {
 public:
  /// Leads that differ by no more than `blur` may be equal.
  Gauge(const Leads& leads, Nanos blur) {
    for (const auto& [hosts, crossings] : leads) {
      const auto reverse = leads.find({hosts.second, hosts.first});
      const Nanos trip = reverse == leads.end() ? 0ns : lead_over(crossings.course, reverse->second.course);
      if (abs(trip) <= 2 * blur) continue;
      // Only the leads themselves are limits: any share of the round trip may be one direction's queue.
      std::ranges::copy(crossings.course, std::back_inserter(trip > 0ns ? at_most_ : at_least_));
    }
    std::ranges::sort(at_most_);
    std::ranges::sort(at_least_);
  }

  /// How many more of these packets surely run from a than from b.
  [[nodiscard]] int64_t way_of(const Course& course) const {
    int64_t way = 0;
    for (const auto& [frame, lead] : course) {
      const auto most = around(at_most_, frame);
      const auto least = around(at_least_, frame);
      way += (most && lead >= most->second ? 1 : 0) - (least && lead <= least->first ? 1 : 0);
    }
    return way;
  }

 private:
  /// The limits just before a frame and just after, the lower first. One holds, wherever a clock stepped.
  static std::optional<std::pair<Nanos, Nanos>> around(const Course& limits, uint64_t frame) {
    const auto next = std::ranges::lower_bound(limits, frame, {}, &Course::value_type::first);
    if (next == limits.end() || (next == limits.begin() && next->first != frame)) return std::nullopt;
    return std::minmax((next->first == frame ? next : next - 1)->second, next->second);
  }

  // Limits on the lead that divides the two directions.
  Course at_most_;
  Course at_least_;
};

/// Unless a clock steps, packets from a to b have leads above `lead`, and those from b to a have leads below it.
struct Divide {
  Nanos lead{};
  Nanos round_trip = Nanos::max() / 2;  ///< Declared clocks divide leads of any size.
};

/// Nothing unless two hosts send each other packets.
std::optional<Divide> divide_of(const Leads& leads) {
  std::optional<Divide> divide;
  size_t most_evidence = 0;
  for (const auto& [hosts, crossings] : leads) {
    const auto reverse = leads.find({hosts.second, hosts.first});
    if (reverse == leads.end()) continue;
    const std::vector<Nanos>& forth = crossings.leads;
    const std::vector<Nanos>& back = reverse->second.leads;
    const size_t evidence = std::min(forth.size(), back.size());
    const Nanos round_trip = lead_over(crossings.course, reverse->second.course);
    if (round_trip <= 0ns || evidence <= most_evidence) continue;
    most_evidence = evidence;
    // The fast end of each direction, since queues would pull the middle towards the slower one.
    const Nanos below = back[back.size() * 9 / 10];
    divide = {below + (forth[forth.size() / 10] - below) / 2, round_trip};
  }
  return divide;
}

/// Positive for a host at a.
using Votes = std::map<Address, int64_t>;

/// For leads that ticks or the clocks' errors have blurred. Positive if the hosts' packets run from a, and 0 if nothing
/// shows their way.
double way_without_stamps(const Leads& leads, const Hosts& hosts, bool is_two_way, bool stamps_say_from_a) {
  const Crossings& own = leads.at(hosts);
  const auto mean_places = [](const Crossings& some) {
    return static_cast<double>(some.places) / static_cast<double>(some.leads.size());
  };
  const auto reverse = leads.find({hosts.second, hosts.first});
  if (reverse != leads.end() && mean_places(own) != mean_places(reverse->second))
    return mean_places(own) - mean_places(reverse->second);
  if (own.falls == 0) return is_two_way ? mean_places(own) : 0;
  // A firewall may raise hop limits. Where they contradict the stamps, the tap that has more packets was first.
  return static_cast<double>((own.falls > 0) != stamps_say_from_a && own.surplus != 0 ? own.surplus : own.falls);
}

Votes votes_of(const Leads& leads, Nanos tick, std::optional<double> clock_error_us) {
  constexpr Nanos longest_delay = 1s;
  std::optional<Divide> divide = divide_of(leads);
  const bool is_two_way = std::ranges::any_of(leads, [&](const auto& entry) {
    return leads.contains({entry.first.second, entry.first.first});
  });
  Nanos blur = tick > 1us ? 2 * tick : 0ns;
  const Gauge gauge(leads, blur);
  if (!divide && clock_error_us) {
    divide = Divide();
    blur += std::chrono::ceil<Nanos>(std::chrono::duration<double, std::micro>(2 * *clock_error_us));
  }
  // With traffic one way only and no router between, clocks far apart say nothing: take it to run from a to b.
  const Nanos any_lead = median(leads.begin()->second.leads);
  Votes votes;
  for (const auto& [hosts, crossings] : leads) {
    const Nanos lead = median(crossings.leads);
    // A lead far from those that gave the divide may lie beyond a step.
    const Nanos excess = divide ? abs(lead - divide->lead) - blur - divide->round_trip : 0ns;
    const bool is_divided = divide && excess <= (crossings.falls != 0 || blur > 0ns ? 0ns : longest_delay);
    const Nanos like = divide ? lead : any_lead;
    const Nanos guess = (abs(like) < longest_delay ? 0ns : like - longest_delay) - tick;
    const Nanos beyond = lead - (divide && excess <= longest_delay ? divide->lead : guess);
    const bool is_blurred = blur > 0ns && (!is_divided || abs(beyond) <= blur || divide->round_trip <= blur);
    auto way = static_cast<double>(gauge.way_of(crossings.course));
    if (way == 0 && is_blurred) way = way_without_stamps(leads, hosts, is_two_way, beyond >= 0ns);
    if (way == 0 && !is_divided) way = static_cast<double>(crossings.falls);
    const bool is_from_a = way != 0 ? way > 0 : beyond >= 0ns;
    const int64_t weight = (is_from_a ? 1 : -1) * std::ssize(crossings.leads);
    votes[hosts.first] += weight;
    votes[hosts.second] -= weight;
  }
  return votes;
}

/// A host whose packets pass one tap on their way to the other side is behind that tap, though none of them arrives.
/// But if answers reach it there, the other tap merely lacks that traffic. `side` is the vote for the tap's own.
void place_senders(const std::set<Hosts>& seen, int64_t side, const Votes& placed, Votes& out) {
  const auto is_across = [&](const Address& host) {
    const auto found = placed.find(host);
    return found != placed.end() && (found->second > 0) != (side > 0);
  };
  std::set<Address> answered;
  for (const auto& [sender, receiver] : seen) {
    if (is_across(sender)) answered.insert(receiver);
  }
  for (const auto& [sender, receiver] : seen) {
    if (is_across(receiver) && !placed.contains(sender) && !answered.contains(sender)) out[sender] += side;
  }
}

bool is_measured(const Hosts& hosts, const Votes& votes) {
  const auto& [sender, receiver] = hosts;
  return votes.contains(sender) && votes.contains(receiver) && (votes.at(sender) > 0) != (votes.at(receiver) > 0);
}

std::string name_of(const Hosts& hosts) {
  return fmt::format("{} > {}", format_address(hosts.first), format_address(hosts.second));
}

std::string name_a_few(std::span<const std::string> names) {
  constexpr size_t most_named = 5;
  if (names.size() <= most_named) return fmt::to_string(fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(most_named), ", "), names.size() - most_named);
}

/// The traffic that passes both taps, and whose hosts are not on opposite sides.
std::vector<std::string> undirected_traffic(const Comparison& comparison, const Votes& votes) {
  std::vector<std::string> names;
  for (const Hosts& hosts : comparison.at_a) {
    if (!is_measured(hosts, votes) && comparison.at_b.contains(hosts)) names.push_back(name_of(hosts));
  }
  return names;
}

/// The traffic that the taps see under different addresses, and that is measured under neither. It is not placed, since
/// a NAT's address may also stand for hosts that are behind neither tap, whose packets would then read as lost.
Result<std::vector<std::string>> translated_traffic(const Capture& a, const Capture& b, Comparison& comparison,
                                                    const Votes& votes) {
  // Fewer may have the same data by chance.
  constexpr size_t fewest_shared = 3;
  const auto is_left_out = [&](const Hosts& hosts) { return !is_measured(hosts, votes); };
  std::vector<std::string> names;
  if (std::ranges::none_of(comparison.at_a, is_left_out) || std::ranges::none_of(comparison.at_b, is_left_out))
    return names;
  uint64_t largest_hash = UINT64_MAX;
  const uint32_t compared_bytes = comparison.held_by_all;
  const auto at_a = sight(a, compared_bytes, Also::no_headers, largest_hash, comparison.held_by_all, comparison.tick);
  SOJOURN_TRY(at_a);
  const auto at_b = sight(b, compared_bytes, Also::no_headers, largest_hash, comparison.held_by_all, comparison.tick);
  SOJOURN_TRY(at_b);
  std::map<std::pair<Hosts, Hosts>, size_t> shared;
  for (const auto& [hash, one] : *at_a) {
    const auto other = at_b->find(hash);
    if (other != at_b->end() && other->second.hosts != one.hosts) ++shared[{one.hosts, other->second.hosts}];
  }
  for (const auto& [both, packets] : shared) {
    if (packets >= fewest_shared && is_left_out(both.first) && is_left_out(both.second))
      names.push_back(fmt::format("{} ({} at b)", name_of(both.first), name_of(both.second)));
  }
  return names;
}

}  // namespace

Result<config::NetworkPtr> infer_two_sites(const Capture& a, const Capture& b, std::optional<double> clock_error_us,
                                           const std::function<void(const std::string&)>& warn) {
  auto comparison = compare_captures(a, b);
  SOJOURN_TRY(comparison);
  Votes votes_for_a = votes_of(comparison->leads, comparison->tick, clock_error_us);
  Votes senders;
  place_senders(comparison->at_a, 1, votes_for_a, senders);
  place_senders(comparison->at_b, -1, votes_for_a, senders);
  std::erase_if(senders, [](const auto& sender) { return sender.second == 0; });
  votes_for_a.merge(senders);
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
  if (const std::vector<std::string> names = undirected_traffic(*comparison, votes_for_a); !names.empty()) {
    warn(fmt::format(
        "both captures hold traffic that is not measured, since nothing shows which way it runs: {}. Give the sites' "
        "prefixes in a network file, with --config",
        name_a_few(names)));
  }
  const auto translated = translated_traffic(a, b, *comparison, votes_for_a);
  SOJOURN_TRY(translated);
  if (!translated->empty()) {
    warn(fmt::format(
        "both captures hold traffic that is not measured, since a NAT changes its addresses: {}. Give each site's "
        "private and public prefixes in a network file, with --config",
        name_a_few(*translated)));
  }
  return config::parse_network(text, "the inferred network");
}

}  // namespace sojourn::analyze
