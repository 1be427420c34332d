#include "batch/auto_rates.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <cmath>

namespace sojourn::batch {
namespace {

/// A level counts this many steps for each doubling above one packet a second.
constexpr int steps_in_a_doubling = 32;
constexpr int lowest_level = -(most_shed_bits + 1) * steps_in_a_doubling;

/// A pace forgets with this time constant, and a flow that is idle for twice as long is forgotten.
constexpr uint32_t memory_slots = 12s / slot_length;
constexpr size_t most_remembered_flows = 1 << 18;

/// The parts of the budget that the paths' even samples get, and that watched flows get before any others.
constexpr double even_part = 0.25;
constexpr double watched_part = 0.5;
/// A direction's new flows together count as this part of the probe's other flows, so a scan thins only its own lane.
constexpr double newcomers_part = 1.0 / 4;
constexpr double fewest_newcomers = 16;

constexpr double most_owed_slots = 3.0 * slots_per_second;

// Costs, in bits.
constexpr double record_bits = 74;
constexpr double key_bits = 100;
constexpr double listing_bits = 13;
/// Overloaded collectors gain nothing from thinning a probe that has only a few records.
constexpr double least_thinned_bits = 32 * record_bits;

int level_of(double per_second) {
  return static_cast<int>(std::ceil(steps_in_a_doubling * std::log2(std::max(per_second, 1.0))));
}

/// How often a pace must be halved to come within an allowance.
int halvings(int pace, int allowed) {
  return std::clamp((pace - allowed + steps_in_a_doubling - 1) / steps_in_a_doubling, 0, most_shed_bits);
}

/// Moves an allowance towards the highest at which `cost` is within `target`. It goes all the way only if it is far
/// off, since one slot's traffic is partly chance.
int steer(int allowed, int fastest, double target, const auto& cost) {
  constexpr double least_steady = 0.6;
  constexpr double most_steady = 1.4;
  constexpr int slots_to_settle = 8;
  allowed = std::min(allowed, fastest);
  const double now = cost(allowed);
  if (allowed == fastest && now <= target) return AutoRates::highest_level;
  int fits = lowest_level;
  for (int too_high = fastest + 1; too_high - fits > 1;) {
    const int middle = fits + (too_high - fits) / 2;
    (cost(middle) <= target ? fits : too_high) = middle;
  }
  if (now < least_steady * target || now > most_steady * target) return fits;
  return allowed + (fits - allowed) / slots_to_settle + std::clamp(fits - allowed, -1, 1);
}

/// A watch of a DSCP alone sets no rate, since the two ends may see different ones.
std::optional<uint8_t> watch_bits_of(const FlowKey& flow, const config::Network& network) {
  std::optional<uint8_t> bits;
  for (const config::Watch& watch : network.watches) {
    if (watch.flows != config::FlowFilter() && watch.flows.matches(flow))
      bits = std::min<uint8_t>(bits.value_or(most_shed_bits), std::countr_zero(watch.one_in));
  }
  return bits;
}

}  // namespace

AutoRates::Level AutoRates::Pace::add(uint32_t packets, uint32_t slot) {
  const auto elapsed = static_cast<float>(is_new() ? 1 : slot - last_slot_);
  const float left = std::exp(-elapsed / memory_slots);
  last_slot_ = slot;
  packets_ = packets_ * left + static_cast<float>(packets);
  slots_ = slots_ * left + (1 - left) * memory_slots;
  const double usual = packets_ / std::max<float>(slots_, slots_per_second);
  // A surge that is no chance counts at once.
  const double sudden = (packets - 3 * std::sqrt(packets)) / 2;
  return level_of(std::max(usual, sudden) * slots_per_second);
}

const AutoRates::Choice& AutoRates::choose(std::span<const packet::Sample> samples,
                                           std::span<const packet::FragmentFrame> fragments,
                                           const config::NetworkPtr& network, size_t budget_bytes, Thinning thinning) {
  if (std::exchange(network_, network) != network) memories_.clear();
  ++slot_;
  forget_idle_flows();
  count(samples);
  measure_paces();
  budget_bits_ = 8 * automatic_part * static_cast<double>(budget_bytes);
  if (thinning.steps == 0 && can_keep_all()) {
    allowed_ = {};
  } else {
    share_out(thinning);
  }
  for (Flow& flow : flows_) flow.shed_bits = shed_bits(flow, allowed_);
  expected_bits_ = cost(allowed_);
  thin(samples);
  thin(fragments);
  state_rates();
  return choice_;
}

void AutoRates::note_size(size_t bytes) {
  constexpr uint32_t slots_averaged = 8;
  other_bits_ += (8 * static_cast<double>(bytes) - expected_bits_ - other_bits_) / std::min(slot_, slots_averaged);
  debt_bits_ =
      std::clamp(debt_bits_ + 8 * static_cast<double>(bytes) - budget_bits_, 0.0, most_owed_slots * budget_bits_);
}

void AutoRates::forget_idle_flows() {
  const bool is_crowded = memories_.size() > most_remembered_flows;
  if (!is_crowded && slot_ % memory_slots != 0) return;
  const uint32_t longest_idle = is_crowded ? slots_per_second : 2 * memory_slots;
  boost::unordered::erase_if(memories_, [&](const auto& flow) { return slot_ - flow.second.slot > longest_idle; });
  if (memories_.size() > 2 * most_remembered_flows) memories_.clear();
}

void AutoRates::count(std::span<const packet::Sample> samples) {
  flows_.clear();
  flow_of_.clear();
  for (const packet::Sample* last = nullptr; const packet::Sample& sample : samples) {
    const bool goes_on = last != nullptr && last->flow == sample.flow && last->peer == sample.peer &&
                         last->direction == sample.direction;
    flow_of_.push_back(goes_on ? flow_of_.back() : open_flow(sample));
    Flow& flow = flows_[flow_of_.back()];
    flow.packets += std::countl_zero(sample.digest) >= sample.one_in_log2 ? 1U << sample.one_in_log2 : 1;
    flow.gate_bits = std::max(flow.gate_bits, sample.one_in_log2);
    last = &sample;
  }
}

uint32_t AutoRates::open_flow(const packet::Sample& sample) {
  const Way way{sample.peer, sample.direction};
  const uint64_t hash = rate_hash(sample.flow);
  const auto [found, is_new] = memories_.try_emplace({hash, way});
  Memory& memory = found->second;
  if (!is_new && memory.slot == slot_) return memory.index;
  if (is_new) memory.watch_bits = watch_bits_of(sample.flow, *network_);
  const uint32_t lane = lane_numbers_.try_emplace(way, lanes_.size()).first->second;
  if (lane == lanes_.size()) lanes_.push_back({way});
  memory.slot = slot_;
  memory.index = flows_.size();
  flows_.push_back({.hash = hash, .lane = lane, .watch_bits = memory.watch_bits, .is_new = is_new});
  return memory.index;
}

void AutoRates::measure_paces() {
  for (Lane& lane : lanes_) lane.packets = lane.new_flows[0] = lane.new_flows[1] = 0;
  fastest_ = 0;
  double lasting = 0;
  for (Flow& flow : flows_) {
    Lane& lane = lanes_[flow.lane];
    flow.pace = memories_.at({flow.hash, lane.way}).pace.add(flow.packets, slot_);
    fastest_ = std::max(fastest_, flow.pace);
    lane.packets += flow.packets;
    // When a probe starts, all flows are new to it.
    lane.new_flows[flow.watch_bits ? 1 : 0] += flow.is_new && busy_slots_ >= slots_per_second ? 1 : 0;
    lasting += flow.is_new ? 0 : 1;
  }
  busy_slots_ = flows_.empty() ? 0 : std::min(busy_slots_ + 1, memory_slots);
  const Level counted_as = level_of(std::max(lasting * newcomers_part, fewest_newcomers));
  for (Lane& lane : lanes_) {
    lane.pace = lane.all.add(lane.packets, slot_);
    for (const size_t watched : {0, 1})
      lane.default_pace[watched] = std::max(level_of(lane.new_flows[watched] * slots_per_second) - counted_as, 0);
    fastest_ = std::max({fastest_, lane.pace, lane.default_pace[0], lane.default_pace[1]});
  }
}

int AutoRates::default_bits(const Lane& lane, bool is_watched, const Allowances& allowed) {
  const int usual = std::min(halvings(lane.pace, allowed.lane),
                             halvings(std::max(lane.default_pace[0], lane.default_pace[1]), allowed.flow));
  return is_watched ? std::min(usual, halvings(lane.default_pace[1], allowed.watched_flow)) : usual;
}

int AutoRates::shed_bits(const Flow& flow, const Allowances& allowed) const {
  const Lane& lane = lanes_[flow.lane];
  int bits = std::min(halvings(flow.pace, allowed.flow), halvings(lane.pace, allowed.lane));
  if (flow.watch_bits)
    bits = std::min(bits, std::max<int>(*flow.watch_bits, halvings(flow.pace, allowed.watched_flow)));
  return std::max({bits, int{flow.gate_bits}, default_bits(lane, flow.watch_bits.has_value(), allowed)});
}

double AutoRates::cost(const Allowances& allowed, bool watched_only) const {
  double total = 0;
  for (const Flow& flow : flows_) {
    if (watched_only && !flow.watch_bits) continue;
    const int bits = shed_bits(flow, allowed);
    const double kept = flow.packets / static_cast<double>(1U << bits);
    total += kept * record_bits + (flow.is_new ? std::min(kept, 1.0) * key_bits : 0);
    if (bits > default_bits(lanes_[flow.lane], flow.watch_bits.has_value(), allowed))
      total += std::min(flow.packets - kept, 1.0) * listing_bits;
  }
  return total;
}

/// Traffic that fits on average may borrow for its peaks from the room for a backlog.
bool AutoRates::can_keep_all() const {
  const double most_owed = most_owed_slots * budget_bits_ / (allowed_.flow == highest_level ? 1 : 2);
  return debt_bits_ < most_owed && cost({}) + other_bits_ <= budget_bits_ / automatic_part;
}

void AutoRates::share_out(Thinning thinning) {
  constexpr Allowances everything;
  // On the thinnest links a header takes most of a batch, and records then come before the room for a backlog.
  double room = std::max(budget_bits_ - other_bits_, budget_bits_ / 4);
  double watched_room = room * watched_part;
  if (thinning.steps > 0) {
    const auto thinned = [](double bits, int times) { return std::max(std::ldexp(bits, -times), least_thinned_bits); };
    const double watched = cost(everything, true);
    const double watched_now = std::min(watched_room, watched);
    if (thinning.watch_halvings() > 0)
      watched_room = std::min(watched_room, thinned(watched_now, thinning.watch_halvings()));
    const double others_now = std::min(room - watched_now, cost(everything) - watched);
    room = std::min(room, thinned(others_now, thinning.halvings()) + std::min(watched_room, watched));
  }

  Allowances& allowed = allowed_;
  allowed.lane = steer(allowed.lane, fastest_, room * even_part, [&](Level level) {
    return cost({level, lowest_level, lowest_level});
  });
  allowed.watched_flow = steer(allowed.watched_flow, fastest_, watched_room, [&](Level level) {
    return cost({allowed.lane, level, lowest_level}, true);
  });
  allowed.flow = steer(allowed.flow, fastest_, room, [&](Level level) {
    return cost({allowed.lane, allowed.watched_flow, level});
  });
}

void AutoRates::thin(std::span<const packet::Sample> samples) {
  choice_.kept.clear();
  choice_.is_watched.clear();
  choice_.smallest_left_out.clear();
  std::array<boost::container::flat_set<uint64_t>, 4> smallest;  // By direction.
  for (size_t index = 0; const packet::Sample& sample : samples) {
    Flow& flow = flows_[flow_of_[index++]];
    if (std::countl_zero(sample.digest) >= flow.shed_bits) {
      choice_.kept.emplace_back(sample).one_in_log2 = 0;
      choice_.is_watched.push_back(flow.watch_bits.has_value());
    } else {
      flow.lost_some = true;
      auto& digests = smallest.at(static_cast<size_t>(sample.direction));
      if (digests.size() == most_hop_samples && sample.digest >= *digests.rbegin()) continue;
      if (digests.insert(sample.digest).second) choice_.smallest_left_out.push_back(&sample);
      if (digests.size() > most_hop_samples) digests.erase(digests.end() - 1);
    }
  }
}

void AutoRates::thin(std::span<const packet::FragmentFrame> fragments) {
  choice_.fragments.assign(fragments.begin(), fragments.end());
  if (fragments.empty() || choice_.smallest_left_out.empty()) return;
  std::vector<uint64_t> kept(choice_.kept.size());
  std::ranges::transform(choice_.kept, kept.begin(), &packet::Sample::digest);
  std::ranges::sort(kept);
  for (packet::FragmentFrame& frame : choice_.fragments) {
    if (frame.digest && !std::ranges::binary_search(kept, *frame.digest)) frame.digest.reset();
  }
}

void AutoRates::state_rates() {
  choice_.rates.clear();
  // A rate that left nothing out need not be stated, and the far end may then make use of more.
  std::map<Way, std::array<std::vector<ThinnedFlows::Flow>, 2>> lists;
  const Allowances allowed = allowed_;
  for (const Flow& flow : flows_) {
    if (!flow.lost_some) continue;
    const Lane& lane = lanes_[flow.lane];
    auto& list = lists[lane.way][flow.watch_bits ? 1 : 0];
    if (flow.shed_bits > default_bits(lane, flow.watch_bits.has_value(), allowed))
      list.push_back({static_cast<uint32_t>(flow.hash >> 32), flow.shed_bits});
  }
  for (auto& [way, both] : lists) {
    const Lane& lane = lanes_[lane_numbers_.at(way)];
    choice_.rates[way] = {static_cast<uint8_t>(default_bits(lane, false, allowed)),
                          static_cast<uint8_t>(default_bits(lane, true, allowed)),
                          {ThinnedFlows::of(std::move(both[0])), ThinnedFlows::of(std::move(both[1]))}};
  }
}

}  // namespace sojourn::batch
