#include "match/fate/loss/merged.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "batch/columns.h"
#include "batch/headcount.h"
#include "match/fate/loss/whereabouts.h"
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

/// What the far tap's tally lacks at each waymark that both have. `far` is in order of name. Two packets that share a
/// name only give a lack that recurs nowhere.
std::vector<uint64_t> lacks_at_waymarks(std::span<const batch::Waymark> near, std::span<const batch::Waymark> far) {
  std::vector<uint64_t> lacks;
  for (const batch::Waymark& sent : near) {
    const auto came = std::ranges::lower_bound(far, sent.name, {}, &batch::Waymark::name);
    if (came != far.end() && came->name == sent.name) lacks.push_back(sent.tally - came->tally);
  }
  return lacks;
}

/// How much more the far tap lacks at one waymark than at an earlier one.
struct TallyRise {
  uint64_t segments;
  uint64_t bytes;
  uint64_t hashes;

  TallyRise(uint64_t earlier, uint64_t later) {
    const uint64_t rise = (later - earlier) % (uint64_t{1} << batch::Waymark::tally_bits);
    segments = rise % (1U << packet::tally_count_bits);
    bytes = (rise >> packet::tally_count_bits) % (1U << packet::tally_byte_bits);
    hashes = rise >> (packet::tally_count_bits + packet::tally_byte_bits);
  }
};

bool has_same_data_in_fewer_segments(std::span<const uint64_t> lacks) {
  // A waymark that was overtaken is out of step, so the next is also compared with those before it. Each further
  // comparison could agree by chance.
  constexpr size_t compared = 4;
  for (size_t later = 1; later < lacks.size(); ++later) {
    for (const uint64_t earlier : lacks.first(later).last(std::min(later, compared))) {
      const TallyRise rise(earlier, lacks[later]);
      if (rise.segments > 0 && rise.bytes == 0 && rise.hashes == 0) return true;
    }
  }
  return false;
}

/// Where a firewall shifts sequence numbers, the hashes keep parting, and only the bytes compare. Overtaking can make
/// up for lost bytes at one waymark, so it takes a run of them at which no byte more is lacking.
bool has_shifted_data_in_fewer_segments(std::span<const uint64_t> lacks) {
  int64_t run = 1;
  size_t partings = 0;
  bool has_fewer = false;
  for (size_t later = 1; later < lacks.size(); ++later) {
    const TallyRise rise(lacks[later - 1], lacks[later]);
    // A count that falls wraps round, and borrows from the bytes.
    if (rise.bytes != 0) {
      run = 1;
      partings = 0;
      has_fewer = false;
      continue;
    }
    partings += rise.hashes != 0 ? 1 : 0;
    has_fewer |= rise.segments > 0;
    // The hashes also part once at a burst of loss whose bytes just wrap round.
    if (++run >= least_run && partings > 1 && has_fewer) return true;
  }
  return false;
}

bool has_fewer_segments(std::span<const batch::Waymark> near, std::span<const batch::Waymark> far) {
  const std::vector<uint64_t> lacks = lacks_at_waymarks(near, far);
  return has_same_data_in_fewer_segments(lacks) || has_shifted_data_in_fewer_segments(lacks);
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
