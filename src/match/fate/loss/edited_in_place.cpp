#include "match/fate/loss/edited_in_place.h"

#include "match/fate/loss/ledger.h"
#include "match/fate/loss/partners.h"
#include "packet/quiet_services.h"

namespace sojourn::match {
namespace {

/// The traces of one stage's batches that list quiet services.
class Lists {
 public:
  Lists(const Window& window, Stage stage) {
    // This decodes them.
    const StageTraces traces(window.route, window.route.stages[stage], window.slots);
    for_each_node(window.route.stages[stage], [&](Node node) {
      for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
        if (held.traces && !held.traces->with_core(packet::lists_quiet_services).empty()) batches_.push_back(&held);
      }
    });
  }

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] bool has(const Held& held) const { return std::ranges::count(batches_, &held) > 0; }
  /// The portable parts of the digests.
  [[nodiscard]] std::vector<uint64_t> with_core(uint32_t core, SlotRange slots) const {
    std::vector<uint64_t> found;
    for (const Held* held : batches_) {
      if (slots.contains(held->slot)) std::ranges::copy(held->traces->with_core(core), std::back_inserter(found));
    }
    return found;
  }

 private:
  std::vector<const Held*> batches_;
};

/// Whether each near probe that had packets of the path then would have listed one of this flow's. Otherwise a repeat
/// of a lost packet could pass for the packet itself.
bool lists_all_of(const Window& window, const Lists& near, const FlowKey& flow, SlotRange slots) {
  const uint64_t busy = packet::portable_part_of(packet::sign_of_busy({}, packet::service_tag(flow)).digest);
  const auto is_listed = [&](const Block& block) {
    return near.has(window.route.taps[block.node].holdings->batches({block.slot, block.slot + 1})[0]);
  };
  return std::ranges::count(near.with_core(packet::service_is_busy, window.slots), busy) == 0 &&
         std::ranges::all_of(window.route.track->blocks(window.from, slots), is_listed);
}

}  // namespace

void excuse_edited_in_place(const Window& window, std::span<Packet* const> suspects) {
  if (suspects.empty()) return;
  const Lists far(window, window.to);
  if (far.empty()) return;
  const Lists near(window, window.from);
  const Route& route = window.route;
  const config::SiteId source = route.taps[first_of(route.departures())].probe->site;
  const config::SiteId destination = route.taps[first_of(route.arrivals())].probe->site;
  const auto around = [&](Time from, Time to) {
    return SlotRange{std::max(slot_holding(from - window.slack), window.slots.begin),
                     std::min(slot_holding(to + window.slack) + 1, window.slots.end)};
  };
  for (Packet* packet : suspects) {
    const FlowKey& flow = route.track->flow(packet->group->flow);
    const uint64_t digest = route.track->groups().digest_of(*packet->group, *packet->sent);
    const uint32_t core = packet::lasting_core(digest, flow, source, destination);
    const Time sent = packet->sent->at();
    // The shorter wait needs fewer of the near stage's lists to be whole.
    const bool is_prompt = !far.with_core(core, around(sent, sent + usual_longest_delay)).empty();
    const Time longest = is_prompt ? usual_longest_delay : window.loss_wait;
    const SlotRange due = around(sent, sent + longest);
    const std::vector<uint64_t> came = far.with_core(core, due);
    if (came.empty() || near.with_core(core, {packet->sent->slot, packet->sent->slot + 1}).empty()) continue;
    if (std::ranges::find_first_of(came, near.with_core(core, window.slots)) == came.end() &&
        lists_all_of(window, near, flow, around(time_of(due.begin) - longest, time_of(due.end))))
      packet->give_up(Reason::inconclusive, route.stages[window.to]);
  }
}

}  // namespace sojourn::match
