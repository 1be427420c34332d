#include "match/fate/loss/local_frames.h"

#include <boost/container/flat_map.hpp>

#include "match/fate/loss/suspects.h"
#include "packet/local_end.h"

namespace sojourn::match {
namespace {

constexpr size_t most_packets_to_an_answer = 16;
/// A receiver that merges 64 KiB still acknowledges that often.
constexpr size_t most_segments_to_an_answer = 64;

/// The share of answers that would get back. Flows that are cut off say nothing of those that a NAT takes.
double share_delivered(const Ledger& back) {
  // A flow's first match only makes it known.
  size_t matched = 0;
  size_t missing = 0;
  for (const Account& flow : back.accounts()) {
    if (flow.trail.matched.empty()) continue;
    matched += flow.trail.matched.size() - 1;
    missing += flow.trail.missing;
  }
  const auto share = [](size_t some, size_t others) {
    return static_cast<double>(some) / static_cast<double>(some + others + 1);
  };
  return 2 * back.missing().size() <= back.matched()
             ? 1
             : std::max(share(matched, missing), share(back.matched(), back.missing().size()));
}

/// Of so many packets, those whose answers would get back.
size_t answerable(const Window& window, size_t packets, const std::function<Ledger&()>& back) {
  const Track& answers = *window.route.reverse;
  const bool is_cut = answers.blocks(opposite(window.from), window.own_slots).empty() &&
                      !answers.blocks(opposite(window.to), window.slots).empty();
  return is_cut ? 0 : static_cast<size_t>(static_cast<double>(packets) * share_delivered(back()));
}

/// Whether the answers to so many translated packets would have left more strangers on the way back than there are.
bool lacks_answers(const Window& window, size_t packets, const std::function<Ledger&()>& back) {
  return packets >= long_run &&
         answerable(window, packets, back) >= long_run + most_packets_to_an_answer * back().strangers().size();
}

/// The missing packets to one port.
struct Service {
  uint64_t samples = 0;
  uint16_t port = 0;
  bool is_tcp = false;
};

/// TCP never runs one way, so a run of local segments is just a bulk transfer. It may be the lane's only if the lane
/// gets answers, or is too thin to show them and lacks about as many packets.
bool is_a_local_transfer(const Window& window, Service service, uint64_t frames, const std::function<Ledger&()>& back) {
  // Taps that see nothing come back show no lack of answers.
  if (!service.is_tcp || back().matched() == 0) return false;
  const auto is_answer = [&](const Loose& one) {
    return one.account->is_tcp() && (!one.account->has_addresses || one.account->flow.src_port == service.port);
  };
  const size_t packets =
      answerable(window, service.samples, back) * (back().lists_all() ? window.route.network->one_in : 1);
  const size_t answers = std::ranges::count_if(back().strangers(), is_answer);
  return packets >= most_segments_to_an_answer * (2 * answers + (back().lists_all() ? 1 : like_numbers)) ||
         (answers == 0 && packets > 0 && frames > like_numbers * (service.samples + 1) * window.route.network->one_in);
}

}  // namespace

void choose_local_frames(const Window& window, Outside& outside, const std::function<Ledger&()>& forth,
                         const std::function<Ledger&()>& back, std::span<const Packet> packets) {
  const auto is_heard = [&](const Packet& packet) {
    if (packet.fate != Fate::missing) return false;
    const Ends ends(window.route.track->flow(packet.group->flow));
    return outside.at(ends, window.slots) || (ends.service != 0 && outside.local_frames(ends.service) > 0);
  };
  if (std::ranges::none_of(packets, is_heard)) return;
  size_t heard = 0;
  boost::container::flat_map<uint32_t, Service> by_end;
  const Trails services(forth(), by_destination_port);
  for (const Loose& one : forth().missing()) {
    const Account& flow = *one.account;
    if (flow.trail.matched_before(one.at) && flow.trail.matched_after(one.at)) continue;
    const bool has_heard = static_cast<bool>(outside.at(Ends(flow), window.slots));
    heard += has_heard ? 1 : 0;
    // A balancer that changes the server's address too is taken to have its whole service.
    const bool is_tied = has_heard || !services.of(flow).matched_after(one.at);
    if (one.is_extra || flow.flow.dst_port == 0 || !is_tied) continue;
    Service& service = by_end[packet::one_way_end(flow.flow)];
    service = {service.samples + 1, flow.flow.dst_port, flow.is_tcp()};
  }
  // A port ties frames to a packet only loosely, so they must be enough to be all that it loses, and
  // more than ordinary loss.
  boost::container::flat_set<uint32_t> ports;
  uint64_t carried = 0;
  for (const auto& [end, service] : by_end) {
    const uint64_t frames = outside.local_frames(end);
    if (like_numbers * frames < service.samples * window.route.network->one_in ||
        is_a_local_transfer(window, service, frames, back))
      continue;
    ports.insert(end);
    carried += service.samples;
  }
  if (carried < more_than_strays) ports.clear();
  outside.count_local(!lacks_answers(window, heard, back), std::move(ports));
}

void excuse_thin_services(const Window& window, const Outside& outside, const std::function<Ledger&()>& forth,
                          std::span<Packet> packets) {
  std::optional<Trails> services;
  for (Packet& packet : packets) {
    const FlowKey& flow = window.route.track->flow(packet.group->flow);
    if (packet.fate != Fate::missing || flow.dst_port == 0) continue;
    const auto frames_in = [&](SlotRange slots) {
      return outside.local_frames(packet::one_way_end(flow), slots) +
             outside.local_frames(packet::unanswered_end(flow.dst_port), slots);
    };
    const uint64_t frames = frames_in(window.slots);
    if (frames == 0) continue;
    if (!services) services.emplace(forth(), by_destination_port);
    const Account& account = forth().account_of(packet.group->flow);
    const Trail& service = services->of(account);
    if (!service.matched.empty() || service.missing >= more_than_strays ||
        frames > like_numbers * service.missing * window.route.network->one_in)
      continue;
    // A frame that waited for its answer may be in the next batch.
    const auto lacks_a_frame = [&](const Loose& one) {
      const Time latest = one.at + forth().delays().most + window.slack;
      const SlotRange due{slot_holding(one.at - window.slack), slot_holding(latest) + 2};
      return by_destination_port(*one.account) == by_destination_port(account) && due.end <= window.slots.end &&
             frames_in(due) == 0;
    };
    if (std::ranges::none_of(forth().missing(), lacks_a_frame)) packet.give_up(Reason::inconclusive, outside.nodes());
  }
}

}  // namespace sojourn::match
