#include "match/fate/loss/local_frames.h"

#include <boost/container/flat_map.hpp>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

constexpr size_t most_packets_to_an_answer = 16;

/// Whether the answers to so many translated packets would have left more strangers on the way back than there are.
bool lacks_answers(const Window& window, size_t packets, const std::function<Ledger&()>& back) {
  const Track& answers = *window.route.reverse;
  const bool is_cut = answers.blocks(opposite(window.from), window.own_slots).empty() &&
                      !answers.blocks(opposite(window.to), window.slots).empty();
  return packets >= long_run && !is_cut && back().missing().size() <= back().matched() &&
         packets >= long_run + most_packets_to_an_answer * back().strangers().size();
}

}  // namespace

void choose_local_frames(const Window& window, Outside& outside, const std::function<Ledger&()>& forth,
                         const std::function<Ledger&()>& back, std::span<const Packet> packets) {
  const auto is_heard = [&](const Packet& packet) {
    if (packet.fate != Fate::missing) return false;
    const Ends ends(window.route.track->flow(packet.group->flow));
    return outside.at(ends, window.slots) || outside.one_way_frames(ends.port) > 0;
  };
  if (std::ranges::none_of(packets, is_heard)) return;
  size_t heard = 0;
  boost::container::flat_map<uint16_t, uint64_t> samples_by_port;
  const Trails services(forth(), by_destination_port);
  for (const Loose& one : forth().missing()) {
    const Account& flow = *one.account;
    if (flow.trail.matched_before(one.at) && flow.trail.matched_after(one.at)) continue;
    const bool has_heard = static_cast<bool>(outside.at(Ends(flow), window.slots));
    heard += has_heard ? 1 : 0;
    // A balancer that changes the server's address too is taken to have its whole service.
    const bool is_tied = has_heard || !services.of(flow).matched_after(one.at);
    if (!one.is_extra && flow.flow.dst_port != 0 && is_tied) ++samples_by_port[flow.flow.dst_port];
  }
  // A port ties frames to a packet only loosely, so they must be enough to be all that it loses, and
  // more than ordinary loss.
  boost::container::flat_set<uint16_t> ports;
  uint64_t carried = 0;
  for (const auto& [port, samples] : samples_by_port) {
    if (like_numbers * outside.one_way_frames(port) < samples * window.route.network->one_in) continue;
    ports.insert(port);
    carried += samples;
  }
  if (carried < more_than_strays) ports.clear();
  outside.count_local(!lacks_answers(window, heard, back), std::move(ports));
}

}  // namespace sojourn::match
