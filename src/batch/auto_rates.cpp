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
/// Each direction's even sample gets this many records in a slot. If that takes half of the budget, they get all of it.
constexpr double fewest_even_records = 8;
/// A direction's new flows together count as this part of the probe's other flows, so a scan thins only its own lane.
constexpr double newcomers_part = 1.0 / 4;
constexpr double fewest_newcomers = 16;

/// The most that a slice for each direction may take.
constexpr double slices_part = 0.5;

// A batch's size varies by chance, and a small one's most.
constexpr double calm_part = 0.9;
constexpr double margin_bytes = 500;
/// With this part, a backlog is sent in about 1.5 times the time that it took to build up.
constexpr double behind_part = 0.62;

constexpr double most_owed_slots = 3.0 * slots_per_second;

// Costs, in bits.
constexpr double record_bits = 74;
constexpr double key_bits = 100;
constexpr double listing_bits = 2;
constexpr double first_listing_bits = 16;
constexpr double slice_bits = 200;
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

size_t aimed_bytes(size_t budget_bytes) {
  const auto budget = static_cast<double>(budget_bytes);
  return static_cast<size_t>(std::max(budget * behind_part, budget * calm_part - margin_bytes));
}

size_t budget_when_behind(size_t budget_bytes) {
  const auto budget = static_cast<double>(budget_bytes);
  return std::min(budget_bytes, static_cast<size_t>((budget * behind_part + margin_bytes) / calm_part));
}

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
  shared_cores_.begin_slot(budget_bytes, network->loss_wait);
  count(samples);
  measure_paces();
  limit_bits_ = 8 * static_cast<double>(budget_bytes);
  budget_bits_ = 8 * static_cast<double>(aimed_bytes(budget_bytes));
  pool_lanes();
  if (thinning.steps == 0 && can_keep_all()) {
    allowed_ = {};
  } else {
    share_out(thinning);
  }
  for (Flow& flow : flows_) {
    flow.shed_bits = shed_bits(flow, allowed_);
    if (flow.shed_bits == 0) continue;
    uint8_t& most = memories_.at({flow.hash, lanes_[flow.lane].way}).most_bits[0];
    most = std::max(most, flow.shed_bits);
  }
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
    const bool has_id = has_id_outside_core(sample.flow);
    if (has_id) shared_cores_.note(sample, flow.streak);
    const int zeros = has_id && sample.one_in_log2 > 0 ? zeros_by_id(sample.digest) : std::countl_zero(sample.digest);
    flow.packets += zeros >= sample.one_in_log2 ? 1U << sample.one_in_log2 : 1;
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
  const auto stretch = static_cast<uint32_t>(network_->loss_wait / slot_length + 1);
  if (slot_ / stretch != memory.slot / stretch) memory.most_bits = {0, memory.most_bits[0]};
  memory.slot = slot_;
  memory.index = flows_.size();
  flows_.push_back({.hash = hash,
                    .lane = lane,
                    .watch_bits = memory.watch_bits,
                    .is_new = is_new,
                    .earlier_bits = std::ranges::max(memory.most_bits),
                    .streak = memory.streak});
  return memory.index;
}

void AutoRates::measure_paces() {
  for (Lane& lane : lanes_) lane.packets = lane.new_flows[0] = lane.new_flows[1] = 0;
  fastest_ = 0;
  double lasting = 0;
  for (Flow& flow : flows_) {
    Lane& lane = lanes_[flow.lane];
    Memory& memory = memories_.at({flow.hash, lane.way});
    memory.streak = flow.streak;
    flow.pace = memory.pace.add(flow.packets, slot_);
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

/// A direction needs a slice to state rates of its own. If those would take most of the budget, only the fastest few
/// have them. The others count as equally fast, and so share one rate, as they would under a fixed one.
void AutoRates::pool_lanes() {
  constexpr uint32_t slots_averaged = 16;
  busy_lanes_ = 0;
  std::vector<Level> paces;
  for (Lane& lane : lanes_) {
    lane.busy_share += ((lane.packets > 0 ? 1 : 0) - lane.busy_share) / std::clamp(busy_slots_, 1U, slots_averaged);
    busy_lanes_ += lane.busy_share;
    paces.push_back(lane.pace);
  }
  const double affordable = budget_bits_ * slices_part / slice_bits;
  is_pooled_ = busy_lanes_ > affordable * (is_pooled_ ? 0.8 : 1);
  if (!is_pooled_) return;
  const auto first_pooled = paces.begin() + static_cast<ptrdiff_t>(affordable / 4);
  std::ranges::nth_element(paces, first_pooled, std::greater());
  pooled_pace_ = *first_pooled;
  for (Lane& lane : lanes_) lane.pace = std::max(lane.pace, pooled_pace_);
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
  std::vector<double> records(is_pooled_ ? lanes_.size() : 0);
  for (const Flow& flow : flows_) {
    if (watched_only && !flow.watch_bits) continue;
    const int bits = shed_bits(flow, allowed);
    const double kept = flow.packets / static_cast<double>(1U << bits);
    if (is_pooled_) records[flow.lane] += kept;
    total += kept * record_bits + (flow.is_new ? std::min(kept, 1.0) * key_bits : 0);
    if (bits > default_bits(lanes_[flow.lane], flow.watch_bits.has_value(), allowed))
      total += flow.is_new ? first_listing_bits : listing_bits;
  }
  // Otherwise nearly every direction has a slice, whatever its rate.
  for (const double expected : records) total -= std::expm1(-expected) * slice_bits;
  return total;
}

/// Traffic that fits on average may use the whole budget for its peaks.
bool AutoRates::can_keep_all() const {
  const double most_owed = most_owed_slots * budget_bits_ / (allowed_.flow == highest_level ? 1 : 2);
  return debt_bits_ < most_owed && cost({}) + other_bits_ <= limit_bits_;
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
  const double least_even_bits = busy_lanes_ * fewest_even_records * record_bits;
  if (is_pooled_ || least_even_bits > room - watched_room) {
    allowed.flow = lowest_level;
    allowed.watched_flow = steer(allowed.watched_flow, fastest_, watched_room, [&](Level level) {
      return cost({lowest_level, level, lowest_level}, true);
    });
    allowed.lane = steer(allowed.lane, fastest_, room, [&](Level level) {
      return cost({level, allowed.watched_flow, lowest_level});
    });
    return;
  }
  allowed.lane = steer(allowed.lane, fastest_, std::max(least_even_bits, room * even_part), [&](Level level) {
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
  choice_.may_repeat.clear();
  choice_.smallest_left_out.clear();
  std::array<boost::container::flat_set<uint64_t>, 4> smallest;  // By direction.
  for (size_t index = 0; const packet::Sample& sample : samples) {
    const Flow& flow = flows_[flow_of_[index++]];
    const int leading_zeros = std::countl_zero(sample.digest);
    const int zeros = shared_cores_.has(sample) ? zeros_by_id(sample.digest) : leading_zeros;
    if (zeros >= flow.shed_bits) {
      choice_.kept.emplace_back(sample).one_in_log2 = 0;
      choice_.is_watched.push_back(flow.watch_bits.has_value());
      choice_.may_repeat.push_back(std::min(zeros, leading_zeros) < flow.earlier_bits);
    } else {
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
  // A rate is stated even if it left nothing out. Otherwise a packet that was kept by luck would stand only for itself,
  // and lost ones, which the far end has no chance to leave out, would be too large a share.
  std::map<Way, std::array<std::vector<ThinnedFlows::Flow>, 2>> lists;
  const Allowances allowed = allowed_;
  for (const Flow& flow : flows_) {
    if (flow.shed_bits == 0) continue;
    const Lane& lane = lanes_[flow.lane];
    auto& list = lists[lane.way][flow.watch_bits ? 1 : 0];
    if (flow.shed_bits > default_bits(lane, flow.watch_bits.has_value(), allowed))
      list.push_back({static_cast<uint32_t>(flow.hash >> 32), flow.shed_bits});
  }
  const auto defaults_of = [&](const Lane& lane) {
    return Rates{static_cast<uint8_t>(default_bits(lane, false, allowed)),
                 static_cast<uint8_t>(default_bits(lane, true, allowed))};
  };
  for (auto& [way, both] : lists) {
    Rates& rates = choice_.rates[way] = defaults_of(lanes_[lane_numbers_.at(way)]);
    rates.thinned = {ThinnedFlows::of(std::move(both[0])), ThinnedFlows::of(std::move(both[1]))};
  }
  if (!lists.empty()) {
    for (auto& [way, cores] : shared_cores_.lists()) choice_.rates[way].shared_cores = std::move(cores);
  }
  choice_.common = is_pooled_ ? defaults_of({.pace = pooled_pace_}) : Rates();
}

}  // namespace sojourn::batch
