#include "match/fate/loss/columns.h"

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "batch/columns.h"

namespace sojourn::match {
namespace {

/// Packets that overtake each other blur the counts, so they must agree at this many matches on either side. One of
/// `most_beside` may differ.
constexpr ptrdiff_t least_beside = 4;
constexpr ptrdiff_t most_beside = 6;
constexpr Slot slots_beside = 3;
/// Counts wrap round at 256, and a burst of so many lost packets leaves more samples than this.
constexpr ptrdiff_t most_missing_together = 8;
/// Counts that are blurred by more packets than this cannot tell one loss from none.
constexpr double most_error = 0.5;
/// In standard errors: how far jitter alone may put the mean delays on two sides apart.
constexpr double most_chance_shift = 3;

/// The records that a column is about, and its value for each.
struct Column {
  std::span<const uint8_t> values;
  int zero_bits = 0;
};
using ColumnOf = Column (*)(const batch::Evidence&);

Column sizes_of(const batch::Evidence& evidence) { return {evidence.sizes}; }
Column ordinals_of(const batch::Evidence& evidence) { return {evidence.ordinals.counts, evidence.ordinals.zero_bits}; }

/// Visits (group, sighting, value) for the packets that the stage saw once.
void for_each_cell(const Window& window, Stage stage, SlotRange slots, ColumnOf column_of, auto visit) {
  std::vector<std::pair<const Group*, const Sighting*>> cells;
  for (const Block& block : window.route.track->blocks(stage, slots)) {
    const Column column = column_of(block.evidence);
    if (column.values.empty()) continue;
    cells.clear();
    for_each_group(block.groups, [&](const Group& group) {
      if (group.leading_zeros < column.zero_bits) return;
      for (const Sighting& sighting : group.within(stage, {block.slot, block.slot + 1})) {
        if (block.holds(sighting)) cells.emplace_back(&group, &sighting);
      }
    });
    if (cells.size() != column.values.size()) continue;
    std::ranges::sort(cells, {}, [](const auto& cell) {
      const auto& [group, sighting] = cell;
      return std::pair(batch::column_order(sighting->offset_us, group->leading_zeros, sighting->tail), group->key);
    });
    for (size_t index = 0; const auto& [group, sighting] : cells) {
      const uint8_t value = column.values[index++];
      if (group->within(stage, window.slots).size() == 1) visit(*group, *sighting, value);
    }
  }
}

/// Visits (sent, its value, arrival, its value) for the packets that are in the column at both stages.
void for_each_crossing(const Window& window, SlotRange sent_in, ColumnOf column_of, auto visit) {
  const SlotRange seen_in{std::max(slot_holding(time_of(sent_in.begin) - window.slack), window.slots.begin),
                          std::min(slot_holding(time_of(sent_in.end) + usual_longest_delay) + 1, window.slots.end)};
  boost::unordered_flat_map<const Group*, std::pair<const Sighting*, uint8_t>> arrivals;
  for_each_cell(window, window.to, seen_in, column_of, [&](const Group& group, const Sighting& arrival, uint8_t value) {
    arrivals.try_emplace(&group, &arrival, value);
  });
  if (arrivals.empty()) return;
  for_each_cell(window, window.from, sent_in, column_of, [&](const Group& group, const Sighting& sent, uint8_t value) {
    const auto found = arrivals.find(&group);
    if (found != arrivals.end() && same_bytes(sent, *found->second.first))
      visit(sent, value, *found->second.first, found->second.second);
  });
}

/// A match, and how many more packets the near probe had counted by then than the far one, give or take a constant.
struct Mark {
  Time at = 0;
  uint8_t shortfall = 0;
  Time delay = 0;
};
/// Counts agree only where all that passes one near probe comes to one far probe, and nothing else does.
using MarksByProbes = boost::container::flat_map<std::pair<Node, Node>, std::vector<Mark>>;

/// Each pair's are in order.
MarksByProbes marks_in(const Window& window, SlotRange slots) {
  MarksByProbes by_probes;
  for_each_crossing(window, slots, ordinals_of,
                    [&](const Sighting& sent, uint8_t near, const Sighting& arrival, uint8_t far) {
                      by_probes[{static_cast<Node>(sent.node), static_cast<Node>(arrival.node)}].push_back(
                          {sent.at(), static_cast<uint8_t>(near - far), arrival.at() - sent.at()});
                    });
  for (auto& [probes, marks] : by_probes) std::ranges::stable_sort(marks, {}, &Mark::at);
  return by_probes;
}

std::optional<uint8_t> steady_shortfall(std::span<const Mark> marks) {
  if (std::ssize(marks) < least_beside) return std::nullopt;
  for (const Mark& mark : marks.first(2)) {
    if (std::ranges::count(marks, mark.shortfall, &Mark::shortfall) >= std::min(std::ssize(marks), most_beside - 1))
      return mark.shortfall;
  }
  return std::nullopt;
}

/// How far the shortfall rose across a moment, and the standard error of that.
struct Rise {
  double packets = 0;
  double error = INFINITY;
};

/// A slow packet is overtaken by as many others as its delay says, so a line through the delays takes out most of what
/// reordering adds to the marks. It has one slope on both sides. A queue slows all packets alike and lets none
/// overtake, so the line is of no use if the lane's own delay has moved.
Rise rise_across(Time sent, std::span<const Mark> marks) {
  const auto next = std::ranges::upper_bound(marks, sent, {}, &Mark::at);
  const std::array<std::span<const Mark>, 2> sides{{{marks.begin(), next}, {next, marks.end()}}};
  if (std::ranges::any_of(sides, [](auto side) { return std::ssize(side) < most_beside; })) return {};
  const auto shortfall = [&](const Mark& mark) -> double {
    return static_cast<int8_t>(mark.shortfall - next->shortfall);
  };
  std::array<double, 2> mean_delay{};
  std::array<double, 2> mean_shortfall{};
  double delay_squares = 1;  // Never zero.
  double shortfall_squares = 0;
  double products = 0;
  double weight = 0;
  for (const size_t side : {0, 1}) {
    const auto count = static_cast<double>(sides[side].size());
    weight += 1 / count;
    for (const Mark& mark : sides[side]) {
      mean_delay[side] += static_cast<double>(mark.delay) / count;
      mean_shortfall[side] += shortfall(mark) / count;
    }
    for (const Mark& mark : sides[side]) {
      const double later = static_cast<double>(mark.delay) - mean_delay[side];
      const double shorter = shortfall(mark) - mean_shortfall[side];
      delay_squares += later * later;
      shortfall_squares += shorter * shorter;
      products += later * shorter;
    }
  }
  const double slope = products / delay_squares;
  const double slower = mean_delay[1] - mean_delay[0];
  const double per_square = weight / static_cast<double>(marks.size() - 2);
  if (std::abs(slower) > most_chance_shift * std::sqrt(delay_squares * per_square))
    return {mean_shortfall[1] - mean_shortfall[0], std::sqrt(shortfall_squares * per_square)};
  const double variance = std::max(shortfall_squares - slope * products, 0.0) / static_cast<double>(marks.size() - 3);
  return {mean_shortfall[1] - mean_shortfall[0] - slope * slower,
          std::sqrt(variance * (weight + slower * slower / delay_squares))};
}

/// Whether more marks could show that nothing was lost. Reading them is dear, and ordinary loss is far from that.
bool may_be_level(Rise rise) { return rise.error <= 4 * most_error && std::abs(rise.packets) < 4 * rise.error; }
double allowed_for(Rise rise) { return std::max(2 * rise.error, 0.5); }
bool is_level(Rise rise) { return rise.error <= most_error && std::abs(rise.packets) < allowed_for(rise); }

/// Loss never lowers the shortfall, but overtaking does. Where that is common, a few marks can agree by chance, and so
/// they yield to an average that says otherwise.
bool may_agree_by_chance(Time sent, std::span<const Mark> marks) {
  ptrdiff_t falls = 0;
  for (size_t n = 1; n < marks.size(); ++n)
    falls += static_cast<int8_t>(marks[n].shortfall - marks[n - 1].shortfall) < 0 ? 1 : 0;
  if (most_beside * falls <= std::ssize(marks)) return false;
  const Rise rise = rise_across(sent, marks);
  return rise.packets >= allowed_for(rise);
}

/// `marks` and `missing` are in order.
bool is_counted(Time sent, std::span<const Mark> marks, std::span<const Time> missing) {
  const auto next = std::ranges::upper_bound(marks, sent, {}, &Mark::at);
  const std::span before(next - std::min(most_beside, next - marks.begin()), next);
  const std::span after(next, next + std::min(most_beside, marks.end() - next));
  const std::optional<uint8_t> shortfall = steady_shortfall(before);
  return shortfall && shortfall == steady_shortfall(after) &&
         std::ranges::upper_bound(missing, after.front().at) - std::ranges::lower_bound(missing, before.back().at) <=
             most_missing_together &&
         !may_agree_by_chance(sent, marks);
}

}  // namespace

NodeSet probes_that_lengthen_segments(const Window& window) {
  NodeSet merging = 0;
  for_each_crossing(window, window.slots, sizes_of,
                    [&](const Sighting&, uint8_t near, const Sighting& arrival, uint8_t far) {
                      merging |= near != 0 && far > near ? only(arrival.node) : 0;
                    });
  return merging;
}

void excuse_counted(const Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && packet.group->within(window.to, window.slots).empty();
  };
  std::vector<Time> missing;
  for (const Packet& packet : packets) {
    if (is_suspect(packet)) missing.push_back(packet.sent->at());
  }
  if (missing.empty()) return;
  std::ranges::sort(missing);
  const SlotRange around{std::max(slot_holding(missing.front()) - slots_beside, window.slots.begin),
                         std::min(slot_holding(missing.back()) + slots_beside + 1, window.slots.end)};
  std::optional<MarksByProbes> whole_window;
  for (const auto& [probes, marks] : marks_in(window, around)) {
    // An average is weaker than exact counts, so it speaks only for a flow that may be rewritten as a whole.
    const auto is_counted_on_average = [&](const Packet& packet) {
      if (std::ssize(missing) > most_missing_together || !may_be_level(rise_across(packet.sent->at(), marks)))
        return false;
      if (!whole_window) whole_window = marks_in(window, window.slots);
      return is_level(rise_across(packet.sent->at(), (*whole_window)[probes])) &&
             ledger().account_of(packet.group->flow).trail.matched.empty();
    };
    for (Packet& packet : packets) {
      if (is_suspect(packet) && packet.sent->node == probes.first &&
          (is_counted(packet.sent->at(), marks, missing) || is_counted_on_average(packet)))
        packet.give_up(Reason::inconclusive, only(probes.second));
    }
  }
}

}  // namespace sojourn::match
