#include "match/fate/twins/passage.h"

#include <algorithm>

namespace sojourn::match {
namespace {

/// A group with more than this at one stage is a flood, and is counted without being paired. So many records can only
/// be telemetry whose checks differ, at some 50,000 packets a second.
constexpr size_t most_records = 1 << 18;
constexpr size_t most_copies = 1 << 15;
/// A copy's original is looked for among this many passages, which bounds the work on a flood.
constexpr size_t most_passages_back = 32;
/// Of a loop, or of a trip to a firewall and back.
constexpr Time longest_lap = 1'000'000;

struct Record {
  const Sighting* sighting;
  batch::Fall fall;
};

/// Whether the first of them begins a stream at its hop limit, with nothing in between. The way to the tap has then
/// become longer.
bool come_by_a_new_way(std::span<const Record> records) {
  const Record& first = records.front();
  for (const auto& [sighting, fall] : records.first(std::min(records.size(), most_passages_back))) {
    if (sighting->node != first.sighting->node) continue;
    if (fall.hops != first.fall.hops) return false;
    if (sighting->at() - first.sighting->at() > copy_spacing) return true;
  }
  return false;
}

class PassageFinder {
 public:
  /// The probes that have `fallen` frames need no habit to tell their laps.
  PassageFinder(const Habits& habits, NodeSet fallen, bool mingle, std::vector<Passage>& passages)
      : habits_(habits), mingle_(mingle), passages_(passages), copies_(habits.copies) {
    for_each_node(habits.lapping & fallen, [&](Node node) { copies_[node] = (copies_[node] - 1) / 2; });
  }

  /// Adds the first of the records that are left.
  void add_next(std::span<const Record> records) {
    const auto& [sighting, fall] = records.front();
    const bool may_be_lap = fall.hops > entry_falls_[sighting->node] &&
                            sighting->at() - last_at_[sighting->node] <= longest_lap &&
                            ((habits_.falling & only(sighting->node)) != 0 || !come_by_a_new_way(records));
    if (may_be_lap && add_laps(*sighting, 1 + sighting->copies)) return;
    entry_falls_[sighting->node] = fall.hops;
    for (int frame = 0; frame <= sighting->copies - fall.copies; ++frame) add(*sighting, frame > 0);
    if (fall.copies > 0 && !add_laps(*sighting, fall.copies)) passages_.back().copies += fall.copies;
  }

 private:
  /// Frames with a lower hop limit have been through a router since they last passed. False if none did.
  bool add_laps(const Sighting& sighting, uint32_t frames) {
    const std::span recent = std::span(passages_).last(std::min(passages_.size(), most_passages_back));
    const auto original = std::find_if(recent.rbegin(), recent.rend(), [&](const Passage& earlier) {
      const bool is_due = !habits_.laps_once || ((lapped_[&earlier - passages_.data()] & only(sighting.node)) == 0 &&
                                                 sighting.at() - earlier.at <= usual_longest_echo);
      return is_due && (earlier.seen_by & only(sighting.node)) != 0 && !checks_differ(sighting, *earlier.sighting);
    });
    if (original == recent.rend()) return false;
    lapped_[&*original - passages_.data()] |= only(sighting.node);
    original->copies += frames;
    original->is_slow |= sighting.at() - original->at > copy_spacing;
    last_at_[sighting.node] = sighting.at();
    return true;
  }

  void add(const Sighting& sighting, bool folded) {
    const NodeSet node = only(sighting.node);
    const bool follows_closely =
        sighting.at() - std::exchange(last_at_[sighting.node], sighting.at()) <= habits_.copy_gap;
    bool doubtful = false;
    bool unclear = false;
    size_t original = passages_.size();
    const size_t stop = passages_.size() - std::min(passages_.size(), most_passages_back);
    for (size_t index = passages_.size(); index-- > stop;) {
      const Passage& earlier = passages_[index];
      const bool same_probe = (earlier.seen_by & node) != 0;
      const Time apart = sighting.at() - earlier.at;
      if (apart > habits_.spread) break;
      if (checks_differ(sighting, *earlier.sighting) || (earlier.seen_by == node && apart > copy_spacing)) continue;
      doubtful = true;
      unclear |= folded || apart <= in_micros(batch::fold_window);
      const bool may_mirror = !same_probe && habits_.mirrored && apart <= habits_.mirror_gap;
      const bool is_unusual = may_mirror && (mingle_ || habits_.is_unusual({sighting, *earlier.sighting}));
      unclear |= is_unusual;
      if (same_probe
              ? copies_due_[index][sighting.node] > 0 && follows_closely &&
                    apart <= habits_.copy_gap + (earlier.sighting->node != sighting.node ? habits_.mirror_gap : 0)
              : may_mirror && !is_unusual)
        original = index;
      if (original == index && same_probe) break;
    }
    if (original == passages_.size()) {
      passages_.push_back({.at = sighting.at(),
                           .sighting = &sighting,
                           .seen_by = node,
                           .doubtful = doubtful,
                           .unclear = unclear,
                           .folded = folded});
      copies_due_.push_back(copies_);
      lapped_.push_back(0);
      return;
    }
    if ((passages_[original].seen_by & node) != 0) --copies_due_[original][sighting.node];
    passages_[original].seen_by |= node;
    ++passages_[original].copies;
  }

  const Habits& habits_;
  bool mingle_;
  std::vector<Passage>& passages_;
  ExtraFrames copies_;  // With the packet's own hop limit.
  std::array<uint8_t, node_count> entry_falls_{};
  std::array<Time, node_count> last_at_{};
  boost::container::small_vector<ExtraFrames, 16> copies_due_;  // For each passage.
  boost::container::small_vector<NodeSet, 16> lapped_;          // Likewise.
};

}  // namespace

FlowSet flows_with_runs(const Window& window, Stage stage, const Habits& habits) {
  const auto is_run = [&](const Sighting& sighting) { return sighting.copies > habits.copies[sighting.node]; };
  FlowSet flows;
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (!block.has_copies) continue;
    for_each_group(block.groups, [&](const Group& group) {
      if (std::ranges::any_of(group.within(stage, {block.slot, block.slot + 1}), is_run)) flows.insert(group.flow);
    });
  }
  return flows;
}

bool is_flood(std::span<const Sighting> sightings) {
  size_t copies = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.flooded) return true;
    copies += sighting.copies;
  }
  return sightings.size() > most_records || copies > most_copies;
}

void find_passages(std::span<const Sighting> sightings, const Sighting& like, const Habits& habits, bool mingle,
                   std::vector<Passage>& passages, const std::function<batch::Fall(const Sighting&)>& fall_of) {
  boost::container::small_vector<Record, 16> in_order;
  NodeSet fallen = 0;
  for (const Sighting& sighting : sightings) {
    if (!same_bytes(sighting, like)) continue;
    const bool tells = fall_of && (!habits.laps_once || (habits.falling & only(sighting.node)) != 0);
    in_order.push_back({&sighting, tells ? fall_of(sighting) : batch::Fall()});
    fallen |= in_order.back().fall != batch::Fall() ? only(sighting.node) : 0;
  }
  const auto place = [](const Record& record) { return std::pair(record.sighting->at(), record.sighting); };
  if (!std::ranges::is_sorted(in_order, {}, place)) std::ranges::sort(in_order, {}, place);
  passages.clear();
  PassageFinder finder(habits, fallen, mingle, passages);
  for (std::span<const Record> left(in_order.data(), in_order.size()); !left.empty(); left = left.subspan(1))
    finder.add_next(left);
}

}  // namespace sojourn::match
