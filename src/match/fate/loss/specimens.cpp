#include "match/fate/loss/specimens.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/ways/chains.h"
#include "packet/specimens.h"

namespace sojourn::match {
namespace {

constexpr uint32_t specimen_flow_bits = (uint32_t{1} << packet::bits_after_service) - 1;

/// What a NAT leaves of a specimen.
uint32_t service_and_mark(batch::Specimen one) { return (one.name >> packet::bits_after_service) << 16 | one.mark; }

bool has_slot_within(const std::vector<Slot>& sorted, SlotRange slots) {
  const auto next = std::ranges::lower_bound(sorted, slots.begin);
  return next != sorted.end() && *next < slots.end;
}

}  // namespace

SpecimenComparison::SpecimenComparison(const Window& window, SlotRange departures)
    : window_(window), near_blindness_(window.blindness(window.from, window.own_slots)) {
  const auto read = [&](Stage stage, SlotRange slots, std::vector<Listed>& lists) {
    for (const Block& block : window.route.track->blocks(stage, slots)) {
      if (block.evidence.headcount.empty()) continue;
      if (const batch::Specimens listed(block.evidence); listed.are_listed()) lists.push_back({block.slot, listed});
    }
  };
  read(window.from, departures, near_);
  read(window.to, window.slots, far_);
}

std::optional<uint32_t> SpecimenComparison::name_of(const Packet& packet) const {
  if (near_.empty() || is_multicast(window_.route, packet.group->flow)) return std::nullopt;
  return packet::specimen_name(window_.route.track->flow(packet.group->flow));
}

SlotRange SpecimenComparison::due_slots(const Packet& packet) const {
  const Time sent = packet.sent->at();
  return {slot_holding(sent - window_.slack - in_micros(packet::specimen_period)),
          std::min(slot_holding(sent + window_.loss_wait + window_.slack) + 1, window_.slots.end)};
}

size_t SpecimenComparison::count_that_left(uint32_t name) const {
  size_t count = 0;
  for (const Listed& list : near_) count += std::ranges::distance(list.specimens.named(name, name));
  return count;
}

bool SpecimenComparison::came(uint32_t name, SlotRange slots) const {
  return std::ranges::any_of(
      far_, [&](const Listed& list) { return slots.contains(list.slot) && !list.specimens.named(name, name).empty(); });
}

bool SpecimenComparison::lists_all(Stage stage, SlotRange slots) const {
  const auto is_listed = [](const Block& block) {
    return (!block.evidence.traffic && block.groups.empty() && !block.damaged) ||
           batch::Specimens(block.evidence).are_listed();
  };
  bool names_every_direction = true;
  for_each_node(window_.route.stages[stage], [&](Node node) {
    for (const Held& held : window_.route.taps[node].holdings->batches(slots))
      names_every_direction &= held.header->counts_every_direction;
  });
  return names_every_direction && std::ranges::all_of(window_.route.track->blocks(stage, slots), is_listed);
}

const SpecimenComparison::Unpaired& SpecimenComparison::unpaired(uint32_t first, uint32_t last) {
  const auto [known, is_new] = unpaired_.try_emplace({first, last});
  Unpaired& found = known->second;
  if (!is_new) return found;
  const auto for_each_in = [&](const std::vector<Listed>& lists, auto visit) {
    for (const Listed& list : lists) {
      for (const batch::Specimen one : list.specimens.named(first, last)) visit(one, list.slot);
    }
  };
  boost::unordered_flat_map<uint32_t, bool> has_come;  // By the names that left.
  for_each_in(near_, [&](batch::Specimen one, Slot) { has_come.emplace(one.name, false); });
  std::vector<std::pair<batch::Specimen, Slot>> unsent;
  for_each_in(far_, [&](batch::Specimen one, Slot slot) {
    const auto left = has_come.find(one.name);
    if (left == has_come.end()) unsent.emplace_back(one, slot);
    if (left != has_come.end()) left->second = true;
  });
  if (unsent.empty()) return found;

  boost::unordered_flat_map<uint32_t, uint32_t> absent;  // The names that never came, by what a NAT leaves.
  for_each_in(near_, [&](batch::Specimen one, Slot) {
    if (!has_come[one.name]) absent.emplace(service_and_mark(one), one.name);
  });
  boost::unordered_flat_set<uint32_t> new_names;
  for (const auto& [one, slot] : unsent) {
    const auto former = absent.find(service_and_mark(one));
    if (former == absent.end()) continue;
    new_names.insert(one.name);
    found.renamed.push_back(former->second);
  }
  boost::unordered_flat_set<uint32_t> strange_names;
  for (const auto& [one, slot] : unsent) {
    if (new_names.contains(one.name)) continue;
    strange_names.insert(one.name);
    found.strangers.push_back(slot);
  }
  std::ranges::sort(found.strangers);
  std::ranges::sort(found.renamed);
  if (found.renamed.empty() || found.strangers.empty()) return found;

  boost::unordered_flat_map<uint32_t, size_t> vanished;  // By name.
  size_t unlucky_flows = 0;
  for_each_in(near_, [&](batch::Specimen one, Slot slot) {
    if (window_.slots.contains(slot) && !has_come[one.name] && !std::ranges::binary_search(found.renamed, one.name))
      unlucky_flows += ++vanished[one.name] == packet::specimens_of_a_flow ? 1 : 0;
  });
  found.nat_explains_strangers = unlucky_flows >= strange_names.size();
  return found;
}

bool SpecimenComparison::show_that_its_flow_crosses(const Packet& packet) {
  const std::optional<uint32_t> name = name_of(packet);
  if (!name) return false;
  const auto [known, is_new] = crosses_.try_emplace(*name);
  if (!is_new) return known->second;
  std::vector<uint16_t> marks;
  const auto has_one_of_those = [&](const Listed& list) {
    return std::ranges::any_of(list.specimens.named(*name, *name),
                               [&](batch::Specimen one) { return std::ranges::count(marks, one.mark) > 0; });
  };
  for (const Listed& list : near_) {
    for (const batch::Specimen one : list.specimens.named(*name, *name)) marks.push_back(one.mark);
  }
  return known->second = !marks.empty() && std::ranges::any_of(far_, has_one_of_those);
}

FlowChange SpecimenComparison::change_in_flow_of(const Packet& packet) {
  const std::optional<uint32_t> name = name_of(packet);
  if (!name) return FlowChange::none;
  // Otherwise what seems changed may have left unlisted, or unseen.
  if (!is_near_whole_) is_near_whole_ = lists_all(window_.from, window_.slots);
  const auto lasts = [&](const Blindness& span) { return span.end > packet.sent->at(); };
  if (!*is_near_whole_ || std::ranges::any_of(near_blindness_, lasts)) return FlowChange::none;
  if (came(*name, due_slots(packet))) return FlowChange::edited;
  const Unpaired& of_service = unpaired(*name & ~specimen_flow_bits, *name | specimen_flow_bits);
  if (!has_slot_within(of_service.strangers, due_slots(packet)) || came(*name, window_.slots) ||
      std::ranges::binary_search(of_service.renamed, *name))
    return FlowChange::none;
  const bool are_others = of_service.nat_explains_strangers && count_that_left(*name) < packet::specimens_of_a_flow;
  return are_others ? FlowChange::none : FlowChange::renamed;
}

bool SpecimenComparison::may_all_be_lost(const Packet& packet, double share_lost) const {
  // As for ordinals: 99% of losses must be found, with a margin.
  constexpr double most_hidden = 1.0 / 200;
  const std::optional<uint32_t> name = name_of(packet);
  const size_t specimens = name ? count_that_left(*name) : 0;
  return specimens >= packet::specimens_of_a_flow && std::pow(share_lost, specimens) > most_hidden;
}

bool SpecimenComparison::show_that_nothing_came_for(const Packet& packet, const PacketBalance& balance) {
  const std::optional<uint32_t> name = name_of(packet);
  const SlotRange due = due_slots(packet);
  if (!name || due.begin < window_.slots.begin || !lists_all(window_.to, due) || came(*name, due)) return false;
  // A packet that is sampled is no specimen.
  const uint8_t proto = window_.route.track->flow(packet.group->flow).proto;
  const auto is_alike = [&](const Unmatched& one) { return one.account->flow.proto == proto; };
  if (std::ranges::any_of(between(balance.strangers(), packet.sent->at() - window_.slack, time_of(due.end)), is_alike))
    return false;
  const Unpaired& all = unpaired(0, UINT32_MAX);
  return std::ranges::binary_search(all.renamed, *name) || !has_slot_within(all.strangers, due);
}

}  // namespace sojourn::match
