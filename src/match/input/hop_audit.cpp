#include "match/input/hop_audit.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "batch/hop_lists.h"

namespace sojourn::match {
namespace {

/// Rewriting between the stages leaves about as many samples at each that the other lacks.
constexpr size_t least_misses = 4;
constexpr size_t misses_for_each_missing = 4;
/// Hosts whose other samples both stages list are not rewritten, however many packets are lost between the two.
constexpr size_t least_misses_of_known_hosts = 2;
constexpr size_t most_lost_one_in = 16;
constexpr size_t most_misplaced_one_in = 2;
/// A sample is looked for in the slots on either side too, which must leave room for the hop. A probe with no clock
/// source states the larger error, and needs more of them.
constexpr Time tight_axis_error = 100'000;
constexpr Time most_audited_axis_error = 250'000;
constexpr Slot loose_reach = 3;

/// Whether a fair coin would fall this unevenly less than once in a million times.
bool is_beyond_chance(size_t more, size_t fewer) {
  constexpr size_t squared_deviations = 20;
  return more > fewer && (more - fewer) * (more - fewer) >= squared_deviations * (more + fewer);
}

using Batches = boost::container::small_vector<std::pair<Node, const batch::Header*>, 12>;

/// How many slots away `others` may have placed the packets of `held`.
Slot reach_of(const Route& route, NodeSet others, const Held& held) {
  Time error = held.axis_error;
  for_each_node(others, [&](Node node) {
    for (const Held& other : route.taps[node].holdings->batches({held.slot - 1, held.slot + 2}))
      error = std::max<Time>(error, other.axis_error);
  });
  return error <= tight_axis_error ? 1 : loose_reach;
}

/// The batches of `others` around `held`, or none unless all of them vouch for what they list.
Batches batches_around(const Route& route, NodeSet others, const Held& held, Slot reach) {
  Batches batches;
  for_each_node(others, [&](Node node) {
    for (const Held& other : route.taps[node].holdings->batches({held.slot - reach, held.slot + reach + 1})) {
      // A hop sample does not say whether its digest depends on the level, which only a header's fingerprint has.
      if (!other.troubled && other.header->fingerprint == held.header->fingerprint &&
          other.header->own_traffic == held.header->own_traffic && other.axis_error <= most_audited_axis_error)
        batches.emplace_back(node, other.header.get());
    }
  });
  return std::ssize(batches) == (2 * reach + 1) * size_of(others) ? batches : Batches();
}

/// Whether the header would list this digest, had its probe seen it.
bool covers(const batch::Header& header, const batch::HopSample& sample) {
  const auto& listed = header.hop_samples;
  if (!listed.empty() && listed.front().source == 0) return false;
  return batch::lists_all_hops(header, sample.direction) ||
         std::ranges::any_of(listed, [&](const batch::HopSample& other) {
           return other.direction == sample.direction && other.digest >= sample.digest;
         });
}

const std::vector<Unshared>& unshared_of(const Route& route, NodeSet others, const Held& held, Slot reach) {
  static const std::vector<Unshared> none;
  if (held.unshared) return *held.unshared;
  Batches batches = batches_around(route, others, held, reach);
  if (batches.empty() || held.axis_error > most_audited_axis_error) return none;
  // Nearly every sample is found in its own slot, or lies beyond the end of a list there.
  const auto other_slots =
      std::ranges::partition(batches, [&](const auto& one) { return one.second->slot == held.slot; });
  std::vector<Unshared> unshared;
  for (const batch::HopSample& sample : held.header->hop_samples) {
    const auto lists = [&](auto field) {
      return [&, field](const auto& batch) {
        return std::ranges::find(batch.second->hop_samples, sample.*field, field) != batch.second->hop_samples.end();
      };
    };
    if (sample.source == 0 || sample.repeated ||
        std::any_of(batches.begin(), other_slots.begin(), lists(&batch::HopSample::digest)) ||
        !std::ranges::all_of(batches, [&](const auto& batch) { return covers(*batch.second, sample); }) ||
        std::ranges::any_of(other_slots, lists(&batch::HopSample::digest)))
      continue;
    NodeSet positions = 0;
    for (const auto& batch : batches)
      positions |= lists(&batch::HopSample::source)(batch) ? only(route.taps[batch.first].position) : 0;
    unshared.push_back({sample, positions});
  }
  return *(held.unshared = std::make_shared<const std::vector<Unshared>>(std::move(unshared)));
}

/// Visits (batch, sample) for those of `nodes` that `others` lack. A packet that several probes list is one packet.
void for_each_unshared(const Window& window, NodeSet nodes, NodeSet others, batch::Direction direction, auto visit) {
  boost::unordered_flat_set<uint64_t> visited;
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches({window.slots.begin + 1, window.slots.end - 1})) {
      const Slot reach = reach_of(window.route, others, held);
      if (!window.slots.contains(held.slot - reach) || !window.slots.contains(held.slot + reach)) continue;
      for (const Unshared& one : unshared_of(window.route, others, held, reach)) {
        if (one.sample.direction == direction && visited.insert(one.sample.digest).second) visit(held, one);
      }
    }
  });
}

/// A host's or a flow's samples: those that only the other stage lists, only the audited one, and both.
struct Kin {
  size_t lacked = 0;
  size_t missing = 0;
  size_t shared = 0;
  bool is_counted = false;

  [[nodiscard]] bool passes() const { return shared > 0 && lacked > 2 * missing; }
};

/// Sorts samples by host or by flow.
class Kinship {
 public:
  using Key = uint32_t (*)(const batch::HopSample&);

  explicit Kinship(Key key) : key_(key) {}

  Kin& of(const batch::HopSample& sample) { return kin_[key_(sample)]; }

  /// Whether the kin of shared samples have about as many missing as lacked, and more than a few: some are edited.
  [[nodiscard]] bool is_edited() const {
    size_t lacked = 0;
    size_t missing = 0;
    for (const auto& [key, kin] : kin_) {
      lacked += kin.shared > 0 ? kin.lacked : 0;
      missing += kin.shared > 0 ? kin.missing : 0;
    }
    return missing >= least_misses && lacked <= 2 * missing && missing <= 2 * lacked;
  }

  /// Whether the lacked samples keep away from the kin of the shared ones, as a leak would not.
  [[nodiscard]] bool sets_the_lacked_apart() const {
    size_t lacked = 0;
    size_t found = 0;
    size_t shared = 0;
    size_t with_kin = 0;
    for (const auto& [key, kin] : kin_) {
      lacked += kin.lacked;
      found += kin.shared > 0 ? kin.lacked : 0;
      shared += kin.shared;
      with_kin += kin.shared > 1 ? kin.shared : 0;
    }
    return spares_known_flows(lacked, found, static_cast<double>(with_kin) / static_cast<double>(shared + 1));
  }

 private:
  Key key_;
  boost::unordered_flat_map<uint32_t, Kin> kin_;
};

uint32_t by_host(const batch::HopSample& sample) { return sample.source; }
/// Samples before version 5 name no flow, and have no kin.
uint32_t by_flow(const batch::HopSample& sample) {
  return sample.flow != 0 ? uint32_t{sample.flow} << 16 | sample.source : sample.digest ^ sample.digest >> 32;
}

void for_each_listed(const Window& window, NodeSet nodes, batch::Direction direction, auto visit) {
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      for (const batch::HopSample& sample : held.header->hop_samples) {
        if (sample.direction == direction) visit(sample, time_of(held.slot) + sample.offset_us);
      }
    }
  });
}

/// A host's flows may pass several probes, so one is named alone only if nearly all the hosts are listed by it.
NodeSet guilty_among(NodeSet audited, std::span<const Blindness> misses) {
  NodeSet guilty = 0;
  for_each_node(audited, [&](Node node) {
    const size_t its = std::ranges::count(misses, only(node), &Blindness::nodes);
    const size_t others =
        std::ranges::count_if(misses, [&](const Blindness& miss) { return (miss.nodes & ~only(node)) != 0; });
    if (is_beyond_chance(its, others)) guilty = only(node);
  });
  return guilty != 0 ? guilty : audited;
}

NodeSet those_at(const Route& route, NodeSet nodes, NodeSet positions) {
  NodeSet found = 0;
  for_each_node(nodes, [&](Node node) { found |= positions.contains(route.taps[node].position) ? only(node) : 0; });
  return found;
}

}  // namespace

HopAudit audit_hops(const Window& window, Stage stage, Stage sibling) {
  const NodeSet audited = window.route.whole_stages[stage];
  const NodeSet others = window.route.whole_stages[sibling];
  if (others == 0) return {};
  const bool is_edge = is_edges(stage);
  const auto direction = is_edge ? batch::Direction::outbound : batch::Direction::inbound;

  std::vector<std::pair<batch::HopSample, Blindness>> lacked;
  for_each_unshared(window, others, audited, direction, [&](const Held& held, const Unshared& one) {
    // Rewriting can be told from misses only where the samples can be compared the other way too.
    if (batches_around(window.route, others, held, 1).empty()) return;
    const Time at = time_of(held.slot) + one.sample.offset_us;
    lacked.push_back({one.sample, {at, at, Reason::inconclusive, those_at(window.route, audited, one.source_at)}});
  });
  if (lacked.size() < least_misses_of_known_hosts) return {};

  boost::unordered_flat_set<uint64_t> listed;
  for_each_listed(window, audited, direction,
                  [&](const batch::HopSample& sample, Time) { listed.insert(sample.digest); });
  // A clock that lies puts its samples in other slots.
  const size_t misplaced = std::erase_if(lacked, [&](const auto& one) { return listed.contains(one.first.digest); });
  if (misplaced * most_misplaced_one_in > lacked.size() || lacked.empty()) return {};

  Kinship hosts(by_host);
  Kinship flows(by_flow);
  const auto count = [&](const batch::HopSample& sample, size_t Kin::*kind) {
    for (Kinship* kinship : {&hosts, &flows}) ++(kinship->of(sample).*kind);
  };
  for (const auto& [sample, miss] : lacked) count(sample, &Kin::lacked);
  const auto [first, last] = std::ranges::minmax(lacked, {}, [](const auto& one) { return one.second.begin; });
  Absence absence(first.second.begin, last.second.begin);
  size_t missing = 0;
  for_each_unshared(window, audited, others, direction, [&](const Held& held, const Unshared& one) {
    ++missing;
    absence.add_missing(time_of(held.slot) + one.sample.offset_us);
    count(one.sample, &Kin::missing);
  });
  // More than loss would leave, and as many as are lacking, are rewritten.
  if (lacked.size() <= missing && missing * most_lost_one_in > listed.size()) return {};
  size_t shared = 0;
  for_each_listed(window, others, direction, [&](const batch::HopSample& sample, Time at) {
    if (listed.erase(sample.digest) == 0) return;
    ++shared;
    absence.add(at, flows.of(sample).lacked > 0);
    count(sample, &Kin::shared);
  });

  // Their disguises are what the stage has and the other lacks.
  const bool went_round = absence.is_of_whole_flows();
  if (flows.is_edited() || absence.is_disguised(lacked.size())) return {};

  HopAudit audit;
  std::vector<Blindness> of_known_hosts;
  for (const auto& [sample, miss] : lacked) {
    Kin& host = hosts.of(sample);
    if (flows.of(sample).passes()) audit.misses.push_back(miss);
    if (host.passes() && 2 * host.shared > host.lacked) of_known_hosts.push_back(miss);
    // A host that the stage does not list counts once, since it may be a router.
    if (miss.nodes != 0 || !std::exchange(host.is_counted, true)) audit.suspected.push_back(miss);
  }
  const bool stand_out = audit.suspected.size() >= least_misses + misses_for_each_missing * missing;
  if (!stand_out) audit.suspected = std::move(of_known_hosts);
  if (audit.suspected.size() < least_misses_of_known_hosts) return {};
  audit.share_lacked = static_cast<double>(stand_out ? lacked.size() : audit.suspected.size()) /
                       static_cast<double>(lacked.size() + shared);
  const bool are_apart = hosts.sets_the_lacked_apart() || flows.sets_the_lacked_apart();
  const bool is_proved = stand_out && is_beyond_chance(audit.suspected.size(), missing) && !are_apart && !went_round &&
                         audit.misses.size() >= least_misses;
  if (are_apart) audit.suspected.clear();
  const NodeSet guilty = guilty_among(audited, are_apart ? audit.misses : audit.suspected);
  if (audit.misses.size() < least_misses_of_known_hosts) audit.misses.clear();
  // Once it is known to leak, the others are its misses too.
  if (is_proved) audit.misses = std::exchange(audit.suspected, {});
  for (std::vector<Blindness>* some : {&audit.misses, &audit.suspected}) {
    for (Blindness& miss : *some)
      miss = {miss.begin, miss.end, is_proved ? Reason::tap_missed_packets : Reason::inconclusive, guilty};
  }
  return audit;
}

}  // namespace sojourn::match
