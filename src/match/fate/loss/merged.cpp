#include "match/fate/loss/merged.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "batch/columns.h"
#include "batch/headcount.h"
#include "packet/numbers.h"
#include "packet/stream_tally.h"

namespace sojourn::match {
namespace {

/// Visits (group, sighting, size) for the segments with data that the stage saw once.
void for_each_size(const Window& window, Stage stage, auto visit) {
  std::vector<std::pair<const Group*, const Sighting*>> listed;
  std::vector<uint64_t> turns;  // Each has a record's offset, and below that its place in the list.
  decltype(listed) cells;
  const auto order_of = [&](const std::pair<const Group*, const Sighting*>& cell) {
    const auto [group, sighting] = cell;
    const uint64_t digest = window.route.track->groups().digest_of(*group, *sighting);
    return std::pair(batch::column_order(sighting->offset_us, group->leading_zeros, digest), group->key);
  };
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (block.evidence.sizes.empty()) continue;
    listed.clear();
    turns.clear();
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& sighting : group.within(stage, {block.slot, block.slot + 1})) {
        if (!block.holds(sighting)) continue;
        turns.push_back(uint64_t{sighting.offset_us} << 32 | listed.size());
        listed.emplace_back(&group, &sighting);
      }
    });
    if (listed.size() != block.evidence.sizes.size()) continue;
    boost::sort::pdqsort_branchless(turns.begin(), turns.end());
    cells.resize(turns.size());
    std::ranges::transform(turns, cells.begin(), [&](uint64_t turn) { return listed[static_cast<uint32_t>(turn)]; });
    for (size_t first = 0, end = 1; first < turns.size(); first = end++) {
      while (end < turns.size() && turns[end] >> 32 == turns[first] >> 32) ++end;
      if (end > first + 1) std::ranges::sort(std::span(cells).subspan(first, end - first), {}, order_of);
    }
    for (size_t index = 0; const auto& [group, sighting] : cells) {
      // A rewritten packet's record now has its sender's digest and flow, which order those of one instant otherwise.
      const auto ties_with = [&, own = sighting](size_t other) {
        return other < cells.size() && std::get<const Sighting*>(cells[other])->offset_us == own->offset_us;
      };
      const bool is_misplaced = window.route.track->has_aliases() && (ties_with(index - 1) || ties_with(index + 1));
      const uint8_t size = block.evidence.sizes[index++];
      if (size != 0 && !is_misplaced && group->within(stage, window.slots).size() == 1) visit(*group, *sighting, size);
    }
  }
}

/// In order of time.
std::vector<batch::Waymark> waymarks_of(const Window& window, Stage stage, Node node) {
  std::vector<batch::Waymark> waymarks;
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (block.node == node && !block.evidence.headcount.empty()) batch::read_waymarks(block.evidence, waymarks);
  }
  return waymarks;
}

/// `far` is in order of name. Two packets that share a name only give a lack that recurs nowhere.
bool has_fewer_segments(std::span<const batch::Waymark> near, std::span<const batch::Waymark> far) {
  // A waymark that was overtaken is out of step, so the next is also compared with those before it. Each further
  // comparison could agree by chance.
  constexpr size_t compared = 4;
  std::vector<uint64_t> lacks;
  for (const batch::Waymark& sent : near) {
    const auto came = std::ranges::lower_bound(far, sent.name, {}, &batch::Waymark::name);
    if (came == far.end() || came->name != sent.name) continue;
    const uint64_t lack = sent.tally - came->tally;
    for (const uint64_t earlier : std::span(lacks).last(std::min(lacks.size(), compared))) {
      const uint64_t rise = (lack - earlier) % (uint64_t{1} << batch::Waymark::tally_bits);
      if (rise > 0 && rise >> packet::tally_count_bits == 0) return true;
    }
    lacks.push_back(lack);
  }
  return false;
}

}  // namespace

bool may_be_of_protocol(const FlowKey& flow, uint8_t proto) {
  return flow.proto == proto || std::ranges::count(packet::protocol::tunnels, flow.proto) > 0 ||
         (flow.proto == packet::protocol::udp && std::ranges::count(packet::port::tunnels, flow.dst_port) > 0);
}

NodeSet probes_that_lengthen_segments(const Window& window) {
  boost::unordered_flat_map<const Group*, std::pair<const Sighting*, uint8_t>> arrivals;
  const auto has_sizes = [](const Block& block) { return !block.evidence.sizes.empty(); };
  if (std::ranges::none_of(window.route.track->blocks(window.from, window.slots), has_sizes)) return 0;
  size_t sizes = 0;
  for (const Block& block : window.route.track->blocks(window.to, window.slots)) sizes += block.evidence.sizes.size();
  arrivals.reserve(sizes);
  for_each_size(window, window.to, [&](const Group& group, const Sighting& arrival, uint8_t size) {
    arrivals.try_emplace(&group, &arrival, size);
  });
  if (arrivals.empty()) return 0;
  NodeSet merging = 0;
  for_each_size(window, window.from, [&](const Group& group, const Sighting& sent, uint8_t size) {
    const auto found = arrivals.find(&group);
    if (found == arrivals.end()) return;
    const auto [arrival, far_size] = found->second;
    merging |= same_bytes(sent, *arrival) && far_size > size ? only(arrival->node) : 0;
  });
  return merging;
}

void excuse_merged_streams(const Window& window, std::span<Packet> packets) {
  const auto is_missing_tcp = [&](const Packet& one) {
    return one.fate == Fate::missing && may_be_of_protocol(window.route.track->flow(one.group->flow), tcp);
  };
  NodeSet senders = 0;
  for (const Packet& packet : packets) senders |= is_missing_tcp(packet) ? only(packet.sent->node) : 0;
  if (senders == 0) return;
  std::vector<std::vector<batch::Waymark>> sent;
  for_each_node(senders, [&](Node node) { sent.push_back(waymarks_of(window, window.from, node)); });
  NodeSet merging = 0;
  for_each_node(window.route.stages[window.to], [&](Node node) {
    std::vector<batch::Waymark> came = waymarks_of(window, window.to, node);
    std::ranges::stable_sort(came, {}, &batch::Waymark::name);
    if (std::ranges::any_of(sent, [&](const auto& near) { return has_fewer_segments(near, came); }))
      merging |= only(node);
  });
  for (Packet& packet : packets) {
    if (merging != 0 && is_missing_tcp(packet)) packet.mark_unknown(Reason::offload, merging);
  }
}

}  // namespace sojourn::match
