#include "match/input/hop_audit.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace sojourn::match {
namespace {

/// Rewriting between the stages leaves about as many samples at each that the other lacks.
constexpr size_t least_misses = 4;
constexpr size_t misses_for_each_missing = 4;
/// A sample is looked for in the slots on either side too, which must leave room for the hop.
constexpr Time most_audited_axis_error = 100'000;

using Batches = boost::container::small_vector<std::pair<Node, const batch::Header*>, 12>;

/// The batches of `others` around `held`, or none unless all of them vouch for what they list.
Batches batches_around(const Route& route, NodeSet others, const Held& held) {
  Batches batches;
  for_each_node(others, [&](Node node) {
    for (const Held& other : route.taps[node].holdings->batches({held.slot - 1, held.slot + 2})) {
      if (!other.troubled && other.fingerprint == held.fingerprint && other.axis_error <= most_audited_axis_error)
        batches.emplace_back(node, other.header.get());
    }
  });
  return std::ssize(batches) == 3 * std::popcount(others) ? batches : Batches();
}

/// Whether the header would list this digest, had its probe seen it.
bool covers(const batch::Header& header, const batch::HopSample& sample) {
  const auto& listed = header.hop_samples;
  if (!listed.empty() && listed.front().source == 0) return false;
  return header.records <= listed.size() || std::ranges::any_of(listed, [&](const batch::HopSample& other) {
           return other.direction == sample.direction && other.digest >= sample.digest;
         });
}

const std::vector<Unshared>& unshared_of(const Route& route, NodeSet others, const Held& held) {
  static const std::vector<Unshared> none;
  if (held.unshared) return *held.unshared;
  const Batches batches = batches_around(route, others, held);
  if (batches.empty() || held.axis_error > most_audited_axis_error) return none;
  std::vector<Unshared> unshared;
  for (const batch::HopSample& sample : held.header->hop_samples) {
    const auto lists = [&](auto field) {
      return [&, field](const auto& batch) {
        return std::ranges::find(batch.second->hop_samples, sample.*field, field) != batch.second->hop_samples.end();
      };
    };
    if (sample.source == 0 || sample.repeated || std::ranges::any_of(batches, lists(&batch::HopSample::digest)) ||
        !std::ranges::all_of(batches, [&](const auto& batch) { return covers(*batch.second, sample); }))
      continue;
    uint32_t positions = 0;
    for (const auto& batch : batches)
      positions |= lists(&batch::HopSample::source)(batch) ? only(batch.first % config::most_probes_per_site) : 0;
    unshared.push_back({sample, positions});
  }
  return *(held.unshared = std::make_shared<const std::vector<Unshared>>(std::move(unshared)));
}

/// Visits (time, sample) for those of `nodes` that `others` lack.
void for_each_unshared(const Window& window, NodeSet nodes, NodeSet others, batch::Direction direction, auto visit) {
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches({window.slots.begin + 1, window.slots.end - 1})) {
      for (const Unshared& one : unshared_of(window.route, others, held)) {
        if (one.sample.direction == direction) visit(time_of(held.slot) + one.sample.offset_us, one);
      }
    }
  });
}

}  // namespace

std::vector<Blindness> audit_hops(const Window& window, Stage stage, Stage sibling) {
  const NodeSet audited = window.route.stages[stage];
  const NodeSet others = window.route.stages[sibling];
  if (others == 0) return {};
  const bool is_edge = stage == 0 || stage == stage_count - 1;
  const auto direction = is_edge ? batch::Direction::outbound : batch::Direction::inbound;
  const unsigned first_node = std::countr_zero(audited) / config::most_probes_per_site * config::most_probes_per_site;

  std::vector<Blindness> misses;
  std::vector<Blindness> strays;  // From hosts that the stage does not list, such as a router.
  boost::unordered_flat_set<uint16_t> sources;
  for_each_unshared(window, others, audited, direction, [&](Time at, const Unshared& one) {
    if (one.source_at != 0) return misses.push_back({at, at, Reason::tap_missed_packets, one.source_at << first_node});
    if (sources.insert(one.sample.source).second) strays.push_back({at, at, Reason::tap_missed_packets, 0});
  });
  if (misses.size() + strays.size() < least_misses) return {};
  size_t missing = 0;
  for_each_unshared(window, audited, others, direction, [&](Time, const Unshared&) { ++missing; });
  if (misses.size() + strays.size() < least_misses + misses_for_each_missing * missing) return {};

  NodeSet blamed = 0;
  for (const Blindness& miss : misses) blamed |= miss.nodes;
  for (Blindness& stray : strays) stray.nodes = blamed != 0 ? blamed : audited;
  misses.insert(misses.end(), strays.begin(), strays.end());
  return misses;
}

}  // namespace sojourn::match
