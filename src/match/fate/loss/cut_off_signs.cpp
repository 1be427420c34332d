#include "match/fate/loss/cut_off_signs.h"

#include <cmath>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A packet that arrives shows that the path was open to those that left this long before it.
constexpr Time just_before = slot_time;

struct Sent {
  std::vector<uint32_t> askers;
  std::vector<Time> missing;
  Time last_match = INT64_MIN;
  bool gets_strangers = false;  // Around the second.
};

/// Whether so many frames answer at least one in so many of the packets asked.
bool are_enough(uint64_t frames, int64_t one_in, int64_t asked) {
  return std::cmp_greater_equal(frames * one_in, asked);
}

/// A twin may have left before an outage or after it. It does not show that the path was open to the window's first.
bool may_be_a_twins_arrival(const Window& window, const Group& group) {
  const auto [first, last] = std::ranges::minmax(group.within(window.from, window.slots), {}, &Sighting::at);
  return last.at() - first.at() > just_before ||
         std::ranges::max(group.within(window.to, window.slots), {}, &Sighting::at).at() <
             first.at() - window.slack - just_before;
}

}  // namespace

AnswerSigns::AnswerSigns(Window& window, const std::function<PacketBalance&()>& back, Slot trip)
    : window_(window), back_(back) {
  const Track& track = *window.route.track;
  const SlotRange around{std::max(window.own_slots.begin - trip, window.slots.begin), window.own_slots.end + trip};
  boost::unordered_flat_map<packet::Place, Sent> subnets;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const FlowKey& flow = track.flow(group.flow);
      // Within a slot, sightings are in order of probe and not of time.
      const Sighting& first = *std::ranges::min_element(group.within(window.from, window.slots), {}, &Sighting::at);
      Sent& sent = subnets[to_subnet(flow.dst)];
      sent.askers.push_back(end_of(reversed(flow), packet::Side::destination));
      if (!block.holds(first)) return;
      const Remark* remark = block.remarks.on(group, first);
      if (remark != nullptr && remark->hop_limit != 0) questions_[to_subnet(flow.dst)].may_expire = true;
      const bool arrived = !group.within(window.to, window.slots).empty();
      if (arrived) served_.emplace(sent.askers.back(), to_subnet(flow.dst));
      if (arrived) sent.last_match = std::max(sent.last_match, first.at());
      if (arrived && may_be_a_twins_arrival(window, group)) return;
      if (around.contains(block.slot)) (arrived ? matched_ : sent.missing).push_back(first.at());
    });
  }
  for (const Block& block : track.blocks(window.to, {around.begin, std::min(around.end + trip, window.slots.end)})) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto sent = subnets.find(to_subnet(track.flow(group.flow).dst));
      if (sent != subnets.end() && group.within(window.from, window.slots).empty()) sent->second.gets_strangers = true;
    });
  }
  std::ranges::sort(matched_);
  for (auto& [subnet, sent] : subnets) {
    Questions& questions = questions_[subnet];
    questions.askers.insert(sent.askers.begin(), sent.askers.end());
    questions.missing = std::move(sent.missing);
    std::ranges::sort(questions.missing);
    std::ranges::copy(questions.missing, std::back_inserter(missing_));
    // Packets that arrive edited go missing too.
    if (sent.gets_strangers) continue;
    questions.overtaken = std::ranges::count_if(questions.missing, [&, since = sent.last_match](Time at) {
      const auto next = std::ranges::upper_bound(matched_, at);
      // At the end of an outage the packets before it did not arrive either.
      return at > since && next != matched_.begin() && next != matched_.end() && *next - next[-1] <= just_before;
    });
  }
  std::ranges::sort(missing_);
}

bool AnswerSigns::was_open_to_others(const Address& host, Time sent) const {
  const auto next = std::ranges::upper_bound(matched_, sent);
  if (next == matched_.begin() || sent - next[-1] > just_before) return false;
  const auto since_then = [&](const std::vector<Time>& times) {
    return std::ranges::upper_bound(times, sent) - std::ranges::upper_bound(times, next[-1]);
  };
  return since_then(missing_) - since_then(questions_to(host).missing) < least_run;
}

bool AnswerSigns::are_strangers_enough(SlotRange silent, int64_t asked, bool sure) const {
  // One that the far stage traced did not go round it.
  const auto counts = [&](const Unmatched& one) { return !one.is_traced && !(sure && one.hidden_by != nullptr); };
  return std::ranges::count_if(strangers_in(silent), counts) * window_.route.network->one_in * 2 * trickle >= asked;
}

size_t AnswerSigns::askers_hearing_outside(const Address& host, SlotRange slots, int64_t asked) const {
  Heard all;
  size_t named = 0;
  double unnamed = 0;  // Less those that chance gives.
  for (const uint32_t asker : questions_to(host).askers) {
    // An end that other subnets get packets from is a server's, which may well have visitors from outside.
    if (const auto served = served_.find(asker); served != served_.end() && served->second != to_subnet(host)) continue;
    const Heard heard = heard_at_end(window_, window_.from, asker, slots);
    all = {all.frames + heard.frames, all.bits + heard.bits, all.lucky_bits + heard.lucky_bits};
    named += heard.frames > 0 ? 1 : 0;
    if (heard.frames == 0) unnamed += heard.bits > 0 ? 1 : 1 - std::exp(heard.lucky_bits);
  }
  if (is_beyond_chance(all.bits, all.lucky_bits, 1e-3)) return named + static_cast<size_t>(std::max(unnamed, 1.0));
  return are_enough(all.frames, 2 * trickle, asked) ? named : 0;
}

bool AnswerSigns::hears_a_tunnel(const Address& host, SlotRange slots, int64_t asked) const {
  const Route& route = window_.route;
  const config::Site* site = route.network->site(route.taps[first_of(route.stages[window_.from])].probe->site);
  if (site->outside_tunnels == config::OutsideTunnels::unrelated) return false;
  const auto frames_in = [&](SlotRange some) {
    const TunnelFrames frames = tunnel_frames(window_, *window_.route.reverse, opposite(window_.from), some);
    return frames.old.sum(some) + frames.fresh.sum(some);
  };
  slots.begin = std::max(slots.begin, window_.slots.begin);
  const int64_t frames = slots.empty() ? 0 : frames_in(slots);
  if (frames == 0 || 2 * frames < asked) return false;
  // As many frames as came while the subnet still got its packets are somebody else's.
  const Track& track = *window_.route.track;
  const Time memory = window_.longest_memory();
  if (asked < int64_t{more_than_strays} * window_.route.network->one_in ||
      !window_.require_deep(track, window_.from, memory) || !window_.require_deep(track, window_.to, memory))
    return true;
  const SlotRange deep = window_.deep_slots(memory);
  // That is not so if its answers were in the tunnel then too.
  const Track& back = *window_.route.reverse;
  if (!window_.require_deep(back, opposite(window_.to), memory) ||
      !window_.require_deep(back, opposite(window_.from), memory))
    return true;
  const auto answers_at = [&](Stage stage) {
    return Volumes(back, opposite(stage), deep, false)[from_subnet(host)].sum(deep);
  };
  if (answers_at(window_.to) >= least_answers + trickle * answers_at(window_.from)) return true;
  const Volumes arrived(track, window_.to, deep, false);
  int64_t calm_slots = 0;
  int64_t calm_frames = 0;
  for (Slot slot = deep.begin; slot < deep.end; ++slot) {
    if (arrived[to_subnet(host)][slot] == 0) continue;
    ++calm_slots;
    calm_frames += frames_in({slot, slot + 1});
  }
  const int64_t usual = calm_frames * (slots.end - slots.begin) / std::max<int64_t>(calm_slots, 1);
  return int64_t{like_numbers} * std::max<int64_t>(frames - usual, std::lround(std::sqrt(usual))) >= asked;
}

std::span<const Unmatched> AnswerSigns::strangers_in(SlotRange silent) const {
  const SlotRange slots{std::max(silent.begin - 1, window_.slots.begin), silent.end};
  if (!PacketBalance::may_have_strangers(window_, reverse_stretch(window_, window_.from, window_.to), slots,
                                         window_.slack))
    return {};
  return between(back_().strangers(), time_of(slots.begin), time_of(slots.end));
}

}  // namespace sojourn::match
