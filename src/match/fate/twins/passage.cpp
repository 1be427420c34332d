#include "match/fate/twins/passage.h"

#include <algorithm>

namespace sojourn::match {
namespace {

/// A group with more than this at one stage is a flood, and is counted without being paired. So many records can only
/// be telemetry whose checks differ, at some 50,000 packets a second.
constexpr size_t most_passage_records = 1 << 18;
constexpr size_t most_copies = 1 << 15;
/// A copy's original is looked for among this many passages, which bounds the work on a flood.
constexpr size_t most_passages_back = 32;
/// Of a loop, or of a trip to a firewall and back.
constexpr Time longest_lap = 1'000'000;
/// A retransmission may take a longer carrier, but not a longer one each time.
constexpr size_t fewest_laps = 3;

struct Record {
  const Sighting* sighting;
  batch::Fall fall;
  Time at = sighting->at();
  Time blur = 0;
  /// If not 0, it stands for one packet at a tap whose copies trail, which has so many frames of it.
  uint32_t frames = 0;
  uint8_t low_limit = 0;
  bool is_in_a_loop = false;  ///< It is a later lap of the record before it at its probe.
};
using Records = boost::container::small_vector<Record, 16>;

/// Marks the laps of a routing loop, whose limit falls time after time. They need no habit of the tap, nor the packet's
/// first sighting, which may be long past. A lap at which the probe had forgotten the packet is known by its beat.
void mark_loops(Node node, Records& records, const std::function<size_t()>& packets_sent) {
  boost::container::small_vector<Record*, 16> own;
  for (Record& record : records) {
    if (record.sighting->node == node) own.push_back(&record);
  }
  const auto gap = [&](size_t index) { return own[index]->at - own[index - 1]->at; };
  const auto descends = [&](size_t index) {
    if (index == 0 || index == own.size()) return false;
    const Record& before = *own[index - 1];
    const Record& record = *own[index];
    if (gap(index) > longest_lap || checks_differ(*before.sighting, *record.sighting)) return false;
    return before.low_limit > 0 ? record.low_limit > 0 && record.low_limit < before.low_limit
                                : record.fall.hops > before.fall.hops;
  };
  const auto is_forgotten = [&](size_t index) {
    const auto keeps_beat = [&](size_t other) {
      return descends(other) && 8 * std::abs(gap(other) - gap(index)) <= gap(index);
    };
    // A probe forgets nothing within a slot, and a low limit needs no memory.
    return index < own.size() && own[index - 1]->low_limit == 0 && own[index]->fall.hops == 0 &&
           own[index]->sighting->slot != own[index - 1]->sighting->slot &&
           (keeps_beat(index - 1) || keeps_beat(index + 1));
  };
  for (size_t first = 0, end = 1; first < own.size(); first = end++) {
    bool is_loop = false;
    bool falls_again = false;
    for (size_t falls = 0; descends(end) || is_forgotten(end); ++end) {
      falls = descends(end) ? falls + 1 : 0;
      falls_again |= falls > 1;
      // One that has fallen far has had its laps before the window.
      is_loop |=
          falls >= fewest_laps || (falls > 0 && (own[end]->low_limit > 0 || own[end]->fall.hops > 2 * fewest_laps));
    }
    if (!is_loop || end - first <= fewest_laps) continue;
    // Twins that take routes of unequal length in turn fall too, but each of them left.
    // So does each packet's copy over a longer carrier, though only once.
    if (packets_sent && (falls_again ? 2 : fewest_laps + 1) * packets_sent() > own.size()) return;
    for (size_t index = first + 1; index < end; ++index) own[index]->is_in_a_loop = true;
  }
}

/// Hop limits tell copies better than their number does, unless the probe forgot a packet before its copy came.
bool falls_tell(Node node, const Trailing& trail, const Records& records) {
  uint32_t frames = 0;
  uint32_t fallen = 0;
  for (const Record& record : records) {
    if (record.sighting->node != node) continue;
    frames += 1 + record.sighting->copies;
    fallen += record.fall.hops > 0 ? 1 + record.sighting->copies : record.fall.copies;
  }
  return frames - fallen <= (frames + trail.frames - 1) / trail.frames;
}

/// Replaces a trailing tap's records with one for each packet. The frames of close twins mingle, so only their number
/// is known: a later twin's first frame may be any that was taken for a copy.
void gather_trailing_copies(Node node, const Trailing& trail, Records& records) {
  struct Sender {
    Record record;
    Time last = 0;
    size_t earliest = 0;  // Of the frames that may be its first.
  };
  boost::container::small_vector<Sender, 8> senders;
  boost::container::small_vector<Time, 16> stamps;
  for (const Record& record : records) {
    const Sighting& sighting = *record.sighting;
    for (int frame = 0; sighting.node == node && frame <= sighting.copies; ++frame) {
      const std::span recent =
          std::span(senders.data(), senders.size()).last(std::min(senders.size(), most_passages_back));
      const auto twin = std::find_if(recent.rbegin(), recent.rend(), [&](const Sender& earlier) {
        return record.at - earlier.last <= trail.reach && !checks_differ(sighting, *earlier.record.sighting);
      });
      if (twin != recent.rend() && twin->record.frames < trail.frames && record.at - twin->record.at <= trail.reach) {
        ++twin->record.frames;
        twin->last = record.at;
      } else {
        senders.push_back({{.sighting = &sighting, .blur = frame > 0 ? in_micros(batch::fold_window) : 0, .frames = 1},
                           record.at,
                           twin != recent.rend() ? twin->earliest + 1 : stamps.size()});
      }
      stamps.push_back(record.at);
    }
  }
  records.erase(std::ranges::remove_if(records, [&](const Record& one) { return one.sighting->node == node; }).begin(),
                records.end());
  for (auto [record, last, earliest] : senders) {
    const bool lacks_frames = trail.overruns && record.frames < trail.frames;
    const Time at = std::max(lacks_frames ? INT64_MIN : stamps[earliest], last - trail.reach);
    record.blur += std::exchange(record.at, at) - at;
    records.push_back(record);
  }
}

/// Whether the first of them begins a stream at its hop limit, with nothing in between. The way to the tap has then
/// become longer.
bool come_by_a_new_way(std::span<const Record> records) {
  const Record& first = records.front();
  for (const Record& record : records.first(std::min(records.size(), most_passages_back))) {
    if (record.sighting->node != first.sighting->node) continue;
    if (record.fall.hops != first.fall.hops) return false;
    if (record.at - first.at > copy_spacing) return true;
  }
  return false;
}

class PassageFinder {
 public:
  /// The probes that have `fallen` frames need no habit to tell their laps.
  PassageFinder(const Habits& habits, NodeSet fallen, bool mingle, std::vector<Passage>& passages)
      : habits_(habits), mingle_(mingle), passages_(passages), copies_(habits.copies) {
    for_each_node(habits.lapping & fallen, [&](Node node) { copies_[node] = (copies_[node] - 1) / 2; });
    for_each_node(habits.trailing, [&](Node node) { copies_[node] = 0; });
  }

  /// Adds the first of the records that are left.
  void add_next(std::span<const Record> records) {
    const auto& [sighting, fall, at, blur, frames, low_limit, is_in_a_loop] = records.front();
    if (is_in_a_loop && add_laps(*sighting, 1 + sighting->copies, true)) return;
    if (frames > 0) {
      Passage& passage = add(*sighting, at, at == sighting->at() && blur > 0);
      passage.copies += frames - 1;
      if (passage.sighting == sighting) passage.blur = blur;
      return;
    }
    const bool may_be_lap = fall.hops > entry_falls_[sighting->node] &&
                            sighting->at() - last_at_[sighting->node] <= longest_lap &&
                            ((habits_.falling & only(sighting->node)) != 0 || !come_by_a_new_way(records));
    if (may_be_lap && add_laps(*sighting, 1 + sighting->copies)) return;
    entry_falls_[sighting->node] = fall.hops;
    for (int frame = 0; frame <= sighting->copies - fall.copies; ++frame) add(*sighting, at, frame > 0);
    if (fall.copies > 0 && !add_laps(*sighting, fall.copies)) passages_.back().copies += fall.copies;
  }

 private:
  /// Frames with a lower hop limit have been through a router since they last passed. False if none did.
  bool add_laps(const Sighting& sighting, uint32_t frames, bool is_in_a_loop = false) {
    const std::span recent = std::span(passages_).last(std::min(passages_.size(), most_passages_back));
    const auto is_lapped = [&](const Passage& one) {
      return (lapped_[&one - passages_.data()] & only(sighting.node)) != 0;
    };
    const auto may_be_its = [&](const Passage& earlier) {
      const bool is_due = is_in_a_loop || !habits_.laps_once ||
                          (!is_lapped(earlier) && sighting.at() - earlier.at <= usual_longest_echo);
      return is_due && (earlier.seen_by & only(sighting.node)) != 0 && !checks_differ(sighting, *earlier.sighting);
    };
    // Where every packet has a lap, one twin does not have two while another has none.
    const auto lacks_its_lap = [&](const Passage& earlier) {
      return !is_lapped(earlier) && sighting.at() - earlier.at <= habits_.trails[sighting.node].reach &&
             may_be_its(earlier);
    };
    const auto first_due = std::ranges::find_if(recent, lacks_its_lap);
    const auto original = first_due != recent.end() ? std::make_reverse_iterator(first_due + 1)
                                                    : std::find_if(recent.rbegin(), recent.rend(), may_be_its);
    if (original == recent.rend()) return false;
    lapped_[&*original - passages_.data()] |= only(sighting.node);
    // Laps that are folded into one record may be several twins'.
    const uint32_t own = first_due != recent.end() ? 1 : frames;
    original->copies += own;
    original->is_slow |= sighting.at() - original->at > copy_spacing;
    last_at_[sighting.node] = sighting.at();
    if (own < frames && !add_laps(sighting, frames - own)) original->copies += frames - own;
    return true;
  }

  /// Returns the passage that the frame begins, or is a copy of.
  Passage& add(const Sighting& sighting, Time at, bool folded) {
    const NodeSet node = only(sighting.node);
    const Time since_last = at - std::exchange(last_at_[sighting.node], at);
    const bool follows_closely = since_last <= habits_.copy_gap;
    const Trailing& trail = habits_.trails[sighting.node];
    bool unclear = trail.frames == 0 && trail.reach > 0 && since_last <= trail.reach && !passages_.empty() &&
                   !checks_differ(sighting, *passages_.back().sighting);
    bool doubtful = unclear;
    size_t original = passages_.size();
    const size_t stop = passages_.size() - std::min(passages_.size(), most_passages_back);
    for (size_t index = passages_.size(); index-- > stop;) {
      const Passage& earlier = passages_[index];
      const bool same_probe = (earlier.seen_by & node) != 0;
      // Another probe may have a stamp of its own for a twin whose frames mingled at this one.
      const Time blur = !same_probe && (earlier.seen_by & habits_.trailing) != 0 ? earlier.blur : 0;
      const Time apart = std::max<Time>(at - earlier.at - blur, 0);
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
      passages_.push_back({.at = at,
                           .sighting = &sighting,
                           .seen_by = node,
                           .doubtful = doubtful,
                           .unclear = unclear,
                           .blur = folded ? in_micros(batch::fold_window) : 0});
      copies_due_.push_back(copies_);
      lapped_.push_back(0);
      return passages_.back();
    }
    if ((passages_[original].seen_by & node) != 0) --copies_due_[original][sighting.node];
    passages_[original].seen_by |= node;
    ++passages_[original].copies;
    return passages_[original];
  }

  const Habits& habits_;
  bool mingle_;
  std::vector<Passage>& passages_;
  ExtraFrames copies_;  // With the packet's own hop limit.
  ByNode<uint8_t> entry_falls_;
  ByNode<Time> last_at_;
  boost::container::small_vector<ExtraFrames, 16> copies_due_;  // For each passage.
  boost::container::small_vector<NodeSet, 16> lapped_;          // Likewise.
};

/// The usual case: each sighting is one packet, long after the one before, with no copies beyond its tap's habit.
bool are_separate_packets(const Track& track, const Group& group, Stage stage, std::span<const Sighting> sightings,
                          const Sighting& like, const Habits& habits) {
  if (habits.trailing != 0) return false;
  for (Time last = INT64_MIN; const Sighting& one : sightings) {
    if (std::exchange(last, one.at()) >= one.at() - std::max(habits.spread, habits.trails[one.node].reach) ||
        !same_bytes(one, like) || one.copies > habits.copies[one.node] ||
        (track.may_have_remarks() && remark_on(track.blocks(stage, {one.slot, one.slot + 1}), group, one) != nullptr))
      return false;
  }
  return true;
}

}  // namespace

FlowSet flows_with_runs(const Window& window, Stage stage, const Habits& habits) {
  const auto is_run = [&](const Sighting& sighting) { return sighting.copies > habits.copies[sighting.node]; };
  FlowSet flows;
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (block.most_copies <= habits.copies[block.node]) continue;
    for_each_group(block.groups, [&](const Group& group) {
      if (std::ranges::any_of(group.within(stage, {block.slot, block.slot + 1}), is_run)) flows.insert(group.flow);
    });
  }
  return flows;
}

FlowSet flows_with_close_repeats(const Window& window, Stage stage, const Habits& habits) {
  const auto is_a_repeat = [&](const Sighting& one, const Sighting& next) {
    return one.node == next.node && habits.copies[one.node] == 0 && next.at() - one.at() <= copy_spacing;
  };
  FlowSet flows;
  window.route.track->groups().for_each_irregular(window.slots, any_scatter, [&](const Group& group) {
    const auto seen = group.within(stage, window.slots);
    if (std::ranges::adjacent_find(seen, is_a_repeat) != seen.end()) flows.insert(group.flow);
  });
  return flows;
}

bool is_flood(std::span<const Sighting> sightings) {
  size_t copies = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.flooded) return true;
    copies += sighting.copies;
  }
  return sightings.size() > most_passage_records || copies > most_copies;
}

void find_passages(std::span<const Sighting> sightings, const Sighting& like, const Habits& habits, bool mingle,
                   std::vector<Passage>& passages, const std::function<Hops(const Sighting&)>& hops_of,
                   const std::function<size_t()>& packets_sent) {
  Records in_order;
  const NodeSet telling = habits.laps_once ? habits.falling : ~NodeSet{0};
  const bool may_loop = hops_of && sightings.size() > fewest_laps;
  NodeSet with_hops = 0;
  for (const Sighting& sighting : sightings) {
    if (!same_bytes(sighting, like)) continue;
    const Hops hops = may_loop || (hops_of && (telling & only(sighting.node)) != 0) ? hops_of(sighting) : Hops();
    in_order.push_back({.sighting = &sighting, .fall = hops.fall, .low_limit = hops.low_limit});
    with_hops |= hops.fall.hops > 0 || hops.low_limit > 0 ? only(sighting.node) : 0;
  }
  const auto place = [](const Record& record) { return std::pair(record.at, record.sighting); };
  if (!std::ranges::is_sorted(in_order, {}, place)) std::ranges::sort(in_order, {}, place);
  for_each_node(may_loop ? with_hops : 0, [&](Node node) { mark_loops(node, in_order, packets_sent); });
  NodeSet looping = 0;
  for (const Record& record : in_order) looping |= record.is_in_a_loop ? only(record.sighting->node) : 0;
  NodeSet fallen = 0;
  for (Record& record : in_order) {
    if (((telling | looping) & only(record.sighting->node)) == 0) record.fall = {};
    fallen |= record.fall != batch::Fall() ? only(record.sighting->node) : 0;
  }
  for_each_node(habits.trailing & ~looping, [&](Node node) {
    if ((fallen & only(node)) != 0 && falls_tell(node, habits.trails[node], in_order)) return;
    gather_trailing_copies(node, habits.trails[node], in_order);
    std::ranges::stable_sort(in_order, {}, place);
  });
  passages.clear();
  PassageFinder finder(habits, fallen, mingle, passages);
  for (std::span<const Record> left(in_order.data(), in_order.size()); !left.empty(); left = left.subspan(1))
    finder.add_next(left);
}

void find_passages(Window& window, const Group& group, Stage stage, const Sighting& like, const Habits& habits,
                   bool mingle, std::vector<Passage>& passages) {
  const Track& track = *window.route.track;
  const auto sightings = group.within(stage, window.slots);
  if (are_separate_packets(track, group, stage, sightings, like, habits)) {
    passages.clear();
    for (const Sighting& one : sightings)
      passages.push_back({one.at(), &one, only(one.node), static_cast<uint32_t>(one.copies)});
    return;
  }
  const auto hops_of = [&](const Sighting& sighting) {
    const Remark* remark = remark_on(track.blocks(stage, {sighting.slot, sighting.slot + 1}), group, sighting);
    return remark != nullptr ? Hops{track.fall_of(group, stage, sighting), remark->hop_limit} : Hops();
  };
  const auto packets_sent = [&]() -> size_t {
    const Stage first = track.first_stage();
    if (first >= stage || !window.require(first)) return 0;
    ByNode<size_t> sent;
    for (const Sighting& one : group.within(first, window.slots))
      sent[one.node] += track.fall_of(group, first, one).hops == 0 ? 1 : 0;
    return std::ranges::max(sent);
  };
  find_passages(sightings, like, habits, mingle, passages, std::ref(hops_of), std::ref(packets_sent));
}

}  // namespace sojourn::match
