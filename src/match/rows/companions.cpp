#include "match/rows/companions.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace sojourn::match {
namespace {

/// By the value's last byte. Each of n equal values has n - 1 companions.
std::array<uint64_t, 64> count_equals(std::vector<uint64_t>& values) {
  std::array<uint64_t, 64> sums{};
  std::ranges::sort(values);
  for (uint64_t index = 1, earlier = 0; index < values.size(); ++index) {
    earlier = values[index] == values[index - 1] ? earlier + 1 : 0;
    sums[static_cast<uint8_t>(values[index])] += 2 * earlier;
  }
  return sums;
}

/// Those of a path's even sample, whatever their flows.
struct PathCompanions {
  std::vector<uint64_t> samples;  ///< Of one block: each one's core, and then a byte for its DSCP.
  std::array<uint64_t, 64> by_class{};
  uint64_t in_all = 0;

  void end_block() {
    std::ranges::transform(by_class, count_equals(samples), by_class.begin(), std::plus());
    for (uint64_t& sample : samples) sample &= ~uint64_t{UINT8_MAX};
    in_all += count_equals(samples)[0];
    samples.clear();
  }
};

using ByFlow = boost::unordered_flat_map<uint32_t, uint64_t>;

bool is_watched(const config::Network& network, FlowKey flow, const Sighting& sent) {
  flow.dscp = sent.dscp;
  return std::ranges::any_of(network.watches, [&](const config::Watch& watch) { return watch.matches(flow); });
}

/// A watch's sum adds up its flows' rows. So those also count their companions in other watched flows.
class WatchedCompanions {
 public:
  void add(uint32_t core, uint32_t row) {
    ++by_core_[core];
    ++by_core_and_row_[{core, row}];
  }
  void end_block(ByFlow& by_flow) {
    for (const auto& [key, own] : by_core_and_row_) {
      if (const uint64_t others = by_core_[key.first] - own; others > 0) by_flow[key.second] += own * others;
    }
    by_core_.clear();
    by_core_and_row_.clear();
  }

 private:
  boost::unordered_flat_map<uint32_t, uint64_t> by_core_;
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, uint64_t> by_core_and_row_;
};

}  // namespace

void count_companions(const Window& window, Node from, const Shedding& shedding, FlowIndex& flows, Entry& entry) {
  const Track& track = *window.route.track;
  const config::Network& network = *window.route.network;
  ByFlow by_flow;
  WatchedCompanions watched;
  PathCompanions path;
  for (const Block& block : track.blocks(window.from, window.own_slots)) {
    if (block.node != from || !block.repeats_a_core) continue;
    // A block is in order of flow and time, so a flow's samples with one core are neighbours.
    std::optional<std::pair<FlowId, uint32_t>> last;
    uint64_t earlier = 0;
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& sent = group.within(window.from, {block.slot, block.slot + 1}).front();
      const std::pair kind(group.flow, packet::core_of(track.groups().digest_of(group, sent)));
      earlier = std::exchange(last, kind) == kind ? earlier + 1 : 0;
      if (!shedding.keeps(group, sent)) return;
      // Selection takes a datagram's IP ID too, but shedding does only if its core is listed.
      const FlowKey& flow = track.flow(group.flow);
      if (flow.proto == udp && is_ipv4(flow.src) && (shedding.base_bits == 0 || shedding.goes_by_id(group, sent)))
        return;
      const auto row = [&] { return flows.number({group.flow, static_cast<uint32_t>(sent.dscp)}); };
      if (earlier > 0) by_flow[row()] += 2 * earlier;
      if (is_watched(network, flow, sent)) watched.add(kind.second, row());
      if (shedding.is_even(group, sent)) path.samples.push_back(uint64_t{kind.second} << 8 | sent.dscp);
    });
    path.end_block();
    watched.end_block(by_flow);
  }
  if (by_flow.empty() && path.in_all == 0) return;
  const auto write = [&](Tally& row, uint64_t companions) {
    if (entry.circumstances[row.circumstances].one_in > 1 && row.counts.sent() > 0)
      row.counts.companions = std::min<uint64_t>(companions, UINT32_MAX);
  };
  write(entry.path, path.in_all);
  if (entry.classes.size() > 1 && entry.path.counts.companions > 0) {
    for (Tally& row : entry.classes) row.counts.companions = std::min<uint64_t>(path.by_class[row.flow], UINT32_MAX);
  }
  for (Tally& row : entry.flows) {
    if (const auto found = by_flow.find(row.flow); found != by_flow.end()) write(row, found->second);
  }
}

}  // namespace sojourn::match
