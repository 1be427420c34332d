#include "match/fate/loss/local_frames.h"

#include <boost/container/flat_map.hpp>
#include <map>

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

uint64_t unanswered_frames(const Outside& outside, const FlowKey& flow, SlotRange slots) {
  return outside.local_frames(packet::one_way_end(flow), slots) +
         outside.local_frames(packet::unanswered_end(flow.dst_port), slots);
}

/// The missing packets to one flow's port, beside the local frames to that port which got no answer.
class Timetable {
 public:
  Timetable(const Window& window, const Outside& outside, Ledger& ledger, FlowId flow)
      : window_(window), outside_(outside), ledger_(ledger), flow_(ledger.account_of(flow)) {
    for (const Account& other : ledger.accounts()) gets_through_ |= has_port(other) && !other.trail.matched.empty();
    for (const Loose& one : ledger.missing()) {
      if (!has_port(*one.account)) continue;
      ++missing_;
      samples_ += one.is_extra ? 0 : 1;
      lacking_ += lacks_a_frame(one.at) ? 1 : 0;
    }
  }

  [[nodiscard]] bool gets_through() const { return gets_through_; }
  [[nodiscard]] size_t missing() const { return missing_; }
  [[nodiscard]] size_t samples() const { return samples_; }
  [[nodiscard]] uint64_t frames() const { return unanswered_frames(outside_, flow_.flow, ledger_.slots()); }
  [[nodiscard]] bool none_lacks_a_frame() const { return lacking_ == 0; }
  [[nodiscard]] bool lacks_a_frame(Time sent) const {
    return when_due(sent).end <= ledger_.slots().end && unanswered_frames(outside_, flow_.flow, when_due(sent)) == 0;
  }

  /// Real loss takes a proxy's frames away, but adds none. Another sender adds frames, but takes none away. Frames that
  /// have nothing to do with the packets show as both.
  [[nodiscard]] bool frames_follow_packets() const {
    if (like_numbers * frames() < missing_) return false;
    return (!gets_through_ && lacking_ <= std::max<size_t>(missing_ / like_numbers, 1)) ||
           (ledger_.lists_all() && !has_a_stray_frame());
  }

  /// Whether nothing reaches its server, and that lacks more packets than ordinary loss would take.
  [[nodiscard]] bool is_singled_out() const {
    const Trails servers(ledger_, by_server);
    const Trail& server = servers.of(flow_);
    return !gets_through_ && server.matched.empty() && server.missing >= more_than_strays;
  }

 private:
  [[nodiscard]] bool has_port(const Account& other) const {
    return by_destination_port(other) == by_destination_port(flow_);
  }

  /// A frame that waited for its answer may be in the next batch.
  [[nodiscard]] SlotRange when_due(Time sent) const {
    return {slot_holding(sent - window_.slack), slot_holding(sent + ledger_.delays().most + window_.slack) + 2};
  }

  [[nodiscard]] bool has_a_stray_frame() const {
    // What comes earlier may have left before the ledger begins.
    Slot idle_from = when_due(time_of(ledger_.slots().begin)).end;
    const auto has_a_frame_before = [&](Time sent) {
      return unanswered_frames(outside_, flow_.flow, {idle_from, when_due(sent).begin}) > 0;
    };
    for (const Loose& one : ledger_.missing()) {
      // A witness names its server, and no port. Its time is rounded down.
      if (!has_port(*one.account) && one.account->server != flow_.server) continue;
      if (has_a_frame_before(one.at)) return true;
      idle_from = std::max(idle_from, when_due(one.at + (one.is_extra ? batch::witness_step_us : 0)).end);
    }
    return has_a_frame_before(ledger_.missing_until());
  }

  const Window& window_;
  const Outside& outside_;
  const Ledger& ledger_;
  const Account& flow_;
  bool gets_through_ = false;
  size_t missing_ = 0;  // Witnesses too.
  size_t samples_ = 0;
  size_t lacking_ = 0;
};

}  // namespace

bool is_merely_quiet(const Window& window, const Outside& outside, const std::function<Ledger&()>& forth,
                     SlotRange due) {
  if (window.route.track->blocks(window.to, window.slots).empty() || forth().matched() == 0) return false;
  const Ledger& ledger = forth();
  const Trails all(ledger, all_together);
  const std::vector<Time>& matched = all.at(0).matched;
  const auto next = std::ranges::lower_bound(matched, time_of(due.begin));
  if (next != matched.end() && *next < time_of(due.end)) return true;

  // A witness names its server, and no port.
  boost::container::flat_set<uint32_t> proxied;
  for (const Account& one : ledger.accounts()) {
    if (one.flow.dst_port != 0 && unanswered_frames(outside, one.flow, window.slots) > 0) proxied.insert(one.server);
  }
  const Trails servers(ledger, by_server);
  return std::ranges::all_of(between(ledger.missing(), next == matched.begin() ? INT64_MIN : next[-1],
                                     next == matched.end() ? INT64_MAX : *next),
                             [&](const Loose& one) {
                               return proxied.contains(one.account->server) && servers.of(*one.account).matched.empty();
                             });
}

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
                          const std::function<Ledger&()>& back, std::span<Packet> packets) {
  std::optional<std::unique_ptr<Ledger>> deep;
  const auto follow_far_back = [&](FlowId flow, bool is_drowned) {
    if (!deep) deep = forth().far_back();
    if (!*deep) return false;
    const Outside earlier(window, window.to, (*deep)->slots());
    const Timetable service(window, earlier, **deep, flow);
    return service.frames_follow_packets() && (!is_drowned || service.is_singled_out());
  };
  std::map<uint32_t, Timetable> timetables;
  boost::container::flat_map<uint32_t, bool> follow;
  for (Packet& packet : packets) {
    const FlowKey& flow = window.route.track->flow(packet.group->flow);
    if (packet.fate != Fate::missing || flow.dst_port == 0 || unanswered_frames(outside, flow, window.slots) == 0)
      continue;
    const uint32_t port = packet::one_way_end(flow);
    const Timetable& service = timetables.try_emplace(port, window, outside, forth(), packet.group->flow).first->second;
    if (service.gets_through() || service.samples() >= long_run || service.lacks_a_frame(packet.sent->at())) continue;
    // Beside so many frames any packet has one in time, so that speaks for no lone loss.
    const bool is_drowned = service.frames() > like_numbers * service.missing() * window.route.network->one_in;
    const bool is_few = service.missing() < more_than_strays;
    // Where the taps see both directions, many TCP segments with no answer are a local transfer.
    if (flow.proto == tcp && (is_drowned || (!is_few && back().matched() > 0))) continue;
    const auto [known, is_new] = follow.try_emplace(port);
    if (is_new)
      known->second =
          (is_few && !is_drowned && service.none_lacks_a_frame()) || follow_far_back(packet.group->flow, is_drowned);
    if (known->second) packet.give_up(Reason::inconclusive, outside.nodes());
  }
}

}  // namespace sojourn::match
