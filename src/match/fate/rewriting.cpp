#include "match/fate/rewriting.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/fate/lone.h"

namespace sojourn::match {
namespace {

/// Rewritten packets are sampled afresh, so strangers need only be one to this many missing packets.
constexpr size_t like_numbers = 4;
/// And a difference is not believed unless it is this many standard deviations of that sampling.
constexpr double deviations = 5;
/// A flow that was rewritten for this many packets in a row has surely left strangers of its own.
constexpr size_t long_sampled_run = 28;
constexpr size_t long_unsampled_run = 8;
constexpr size_t more_than_strays = 3;
/// Strangers are looked for from this many slots before the second.
constexpr Slot lead_slots = 2;
/// Rewritten packets cannot be timed, and are taken to need no longer than this or the slowest matched packet.
constexpr Time usual_longest_delay = 400'000;

bool explained(std::span<const Sighting> sent, const Sighting& arrival, Time lead) {
  const auto sent_it = [&](const Sighting& sighting) {
    return sighting.at() <= arrival.at() + lead && same_bytes(sighting, arrival);
  };
  return sent.size() > node_count ? sent.front().at() <= arrival.at() + lead : std::ranges::any_of(sent, sent_it);
}

/// One end of a flow, which a NAT at the other end leaves alone: the flow with the rest blanked.
using End = FlowKey;
std::array<End, 2> ends_of(const FlowKey& flow) {
  return {End{.src = flow.src, .src_port = flow.src_port}, End{.dst = flow.dst, .dst_port = flow.dst_port}};
}

struct FlowEvidence {
  std::vector<Time> matched;  // When its packets left, in order.
  std::vector<Time> missing;
  size_t strangers = 0;
};

/// Consecutive missing packets of one flow.
struct Run {
  size_t length = 0;
  bool spared = false;  // The flow got through before it and after it, and while other flows were being rewritten.
};

class Evidence {
 public:
  Evidence(const Window& window, std::span<const Stranger> strangers, Slot since, Time lead) : window_(window) {
    gather_flows(since, lead);
    const auto blind = window.blindness_to_twins(window.from);
    for (const Stranger& stranger : strangers) {
      FlowEvidence& flow = flows_[stranger.flow];
      const Time at = stranger.sighting->at();
      const auto hides_sender = [&](const Blindness& span) {
        return span.touches(at - slowest_ - copy_spacing, at + window.slack);
      };
      if (!flow.matched.empty() && std::ranges::any_of(blind, hides_sender)) continue;
      ++flow.strangers;
      if (flow.matched.empty()) {
        first_stranger_ = std::min(first_stranger_, at + window.slack);
        last_stranger_ = std::max(last_stranger_, at + window.slack);
      }
      seen_by_ |= only(stranger.sighting->node);
    }
    relate_flows();
  }

  [[nodiscard]] NodeSet seen_by() const { return seen_by_; }

  [[nodiscard]] bool may_be_rewritten(const Packet& packet) const {
    const FlowEvidence& flow = flows_.at(packet.group->flow);
    if (alike(flow.strangers, flow.missing.size()) || (flow.strangers > 0 && flow.matched.empty())) return true;
    const Run run = run_holding(flow, packet.sent->at());
    // An outage can follow rewriting and outnumber its strangers, which still account for the packets of their time.
    const bool coincides =
        first_stranger_ - window_.loss_wait <= packet.sent->at() && packet.sent->at() <= last_stranger_;
    const auto account_for = [&](size_t strangers, size_t missing) {
      return alike(strangers, missing) || (coincides && strangers >= more_than_strays);
    };
    if (run.length < long_run_) return !run.spared && account_for(unmatched_strangers_, short_run_packets_);
    size_t related = unrelated_strangers_;
    for (const End& end : ends_of(window_.route.track->flow(packet.group->flow))) {
      if (const auto found = strangers_by_end_.find(end); found != strangers_by_end_.end()) related += found->second;
    }
    return account_for(related, run.length);
  }

 private:
  [[nodiscard]] bool alike(size_t strangers, size_t missing) const {
    if (strangers == 0 || strangers * like_numbers >= missing) return strangers > 0;
    return sampled_ && static_cast<double>(missing - strangers) < deviations * std::sqrt(missing + strangers);
  }

  void gather_flows(Slot since, Time lead) {
    const Track& track = *window_.route.track;
    const SlotRange slots = window_.slots;
    const Shedding shedding(track, {window_.to}, slots);
    for (const Block& block : track.blocks(window_.from, slots)) {
      for (const GroupId id : block.groups) {
        const Group& group = track.groups()[id];
        const Sighting& sent = group.within(window_.from, {block.slot, block.slot + 1}).front();
        const auto seen = group.within(window_.to, {std::max(slot_holding(sent.at() - lead), slots.begin), slots.end});
        FlowEvidence& flow = flows_[group.flow];
        if (!seen.empty()) {
          flow.matched.push_back(sent.at());
          slowest_ = std::max(slowest_, std::min(seen.front().at() - sent.at(), window_.loss_wait));
        } else if (block.slot >= since && sent.node == block.node && shedding.keeps(group, sent)) {
          flow.missing.push_back(sent.at());
        }
      }
    }
    // Packets of later seconds that are still on their way are not missing.
    const Time in_flight = std::max(window_.end() - slowest_ - window_.slack, time_of(window_.own_slots.end));
    for (auto& [id, flow] : flows_) {
      std::erase_if(flow.missing, [&](Time sent) { return sent >= in_flight; });
      std::ranges::sort(flow.matched);
      std::ranges::sort(flow.missing);
    }
  }

  [[nodiscard]] Run run_holding(const FlowEvidence& flow, Time sent) const {
    const auto after = std::ranges::upper_bound(flow.matched, sent);
    const bool has_before = after != flow.matched.begin();
    const bool has_after = after != flow.matched.end();
    const auto begin = has_before ? std::ranges::lower_bound(flow.missing, after[-1]) : flow.missing.begin();
    const auto end = has_after ? std::ranges::lower_bound(flow.missing, *after) : flow.missing.end();
    const Time longest_trip = 2 * window_.slack + std::max(slowest_, usual_longest_delay);
    const auto during = [&](Time matched) {
      return first_stranger_ <= matched && matched + longest_trip <= last_stranger_;
    };
    return {static_cast<size_t>(end - begin), has_before && has_after && (during(after[-1]) || during(*after))};
  }

  void relate_flows() {
    const Track& track = *window_.route.track;
    boost::unordered_flat_set<End> broken_ends;
    for (const auto& [id, flow] : flows_) {
      bool broken = false;
      for (const Time sent : flow.missing) {
        const Run run = run_holding(flow, sent);
        if (run.length < long_run_ && !run.spared) ++short_run_packets_;
        broken |= run.length >= long_run_ || !run.spared;
      }
      if (!broken) continue;
      for (const End& end : ends_of(track.flow(id))) broken_ends.insert(end);
    }
    for (const auto& [id, flow] : flows_) {
      if (flow.strangers == 0 || !flow.matched.empty()) continue;
      unmatched_strangers_ += flow.strangers;
      if (!flow.missing.empty()) continue;
      const auto ends = ends_of(track.flow(id));
      for (const End& end : ends) strangers_by_end_[end] += flow.strangers;
      if (!broken_ends.contains(ends[0]) && !broken_ends.contains(ends[1])) unrelated_strangers_ += flow.strangers;
    }
  }

  const Window& window_;
  bool sampled_ = window_.route.network->one_in > 1;
  size_t long_run_ = sampled_ ? long_sampled_run : long_unsampled_run;
  boost::unordered_flat_map<FlowId, FlowEvidence> flows_;
  Time slowest_ = 0;
  Time first_stranger_ = time_of(latest_slot);  // Of those in flows of which no packet matched.
  Time last_stranger_ = time_of(earliest_slot);
  NodeSet seen_by_ = 0;
  size_t short_run_packets_ = 0;    // Missing, in runs that are short and not spared.
  size_t unmatched_strangers_ = 0;  // In flows of which no packet matched.
  size_t unrelated_strangers_ = 0;  // In new flows that share no end with a flow that broke off.
  boost::unordered_flat_map<End, size_t> strangers_by_end_;
};

std::vector<Stranger> strangers_given(const Window& window, SlotRange seen_in, SlotRange sent_in, Time lead) {
  const Track& track = *window.route.track;
  const Shedding shedding(track, {window.from}, sent_in);
  std::vector<Stranger> strangers;
  const Time room = lead + copy_spacing;
  track.groups().for_each_irregular(seen_in, {seen_in.begin - sent_in.begin, room}, [&](const Group& group) {
    for (const Sighting& arrival : group.within(window.to, seen_in)) {
      if (arrival.at() + room >= window.end() || !shedding.keeps(group, arrival)) continue;
      if (!explained(group.within(window.from, sent_in), arrival, room)) strangers.push_back({group.flow, &arrival});
    }
  });
  return strangers;
}

}  // namespace

std::vector<Stranger> find_strangers(Window& window, SlotRange seen_in, Time lead) {
  if (strangers_given(window, seen_in, window.slots, lead).empty() || !window.require_deep(window.from)) return {};
  return strangers_given(window, seen_in, window.deep_slots(), lead);
}

void excuse_rewritten(Window& window, Time lead, std::span<Packet> packets) {
  bool any_crossed = false;
  for_each_lone_crossing(
      forward_stretch(window, window.from, window.to), window.slots, 16,
      [&](const Sighting& sent, const Sighting& arrival) { any_crossed |= arrival.at() >= sent.at() - lead; });
  // A thin path on which nothing matches needs all the evidence that there is.
  const Slot since =
      any_crossed ? std::max(window.own_slots.begin - lead_slots, window.slots.begin) : window.slots.begin;
  const auto strangers = find_strangers(window, {since, window.slots.end}, lead);
  if (strangers.empty()) return;

  const Evidence evidence(window, strangers, since, lead);
  const Reason reason = window.assumed && !any_crossed ? Reason::clock_uncertain : Reason::packets_rewritten;
  for (Packet& packet : packets) {
    if (packet.fate == Fate::missing && evidence.may_be_rewritten(packet)) packet.give_up(reason, evidence.seen_by());
  }
}

}  // namespace sojourn::match
