#include "match/fate/loss/packet_balance.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/fate/loss/partners.h"
#include "match/input/own_traffic.h"

namespace sojourn::match {
namespace {

/// Beyond this, witnesses count only if they are the rule, as beside one busy flow.
constexpr size_t few_records = 256;
constexpr size_t most_late_packets = 64;
constexpr size_t most_unmatched = 32768;
/// Slow packets still reach a host's old place after it has moved, and are answered from there.
constexpr size_t stragglers_one_in = 8;
constexpr uint64_t first_untagged_name = uint64_t{1} << 32;

uint64_t name_from_tags(uint16_t flow_tag, uint16_t server_tag) { return uint64_t{server_tag} << 16 | flow_tag; }

bool is_quiet(const Stretch& stretch) {
  const auto far = stretch.track.blocks(stretch.to, stretch.slots);
  size_t beside_witnesses = 0;
  for (const Block& block : far) beside_witnesses += block.evidence.witness_zero_bits ? block.groups.size() : 0;
  const auto has_witnesses = [](const Block& block) { return !block.evidence.witnesses.empty(); };
  const size_t records = records_in(far);
  return (records <= few_records || (records <= most_quiet_records && 2 * beside_witnesses > records)) &&
         std::ranges::any_of(far, has_witnesses);
}

/// Whether a stage would list this witness, had it passed in these slots.
bool would_list(const Stretch& stretch, Stage stage, SlotRange slots, uint32_t id) {
  const SlotRange read{std::max(slots.begin, stretch.slots.begin), std::min(slots.end, stretch.slots.end)};
  return std::ranges::all_of(stretch.track.blocks(stage, read), [&](const Block& block) {
    return block.evidence.witness_zero_bits && std::countl_zero(id) >= *block.evidence.witness_zero_bits;
  });
}

struct Seen {
  const batch::Witness* witness;
  Time at;
  Node node;
  Time again = INT64_MAX;  ///< When its next twin passed.
};
using Witnesses = boost::unordered_flat_map<std::pair<uint32_t, uint16_t>, Seen>;

/// The first sighting of each, or of those whose ids are in a sorted list.
Witnesses witnesses_at(const Track& track, Stage stage, SlotRange slots, std::span<const uint32_t> ids = {}) {
  size_t count = 0;
  for (const Block& block : track.blocks(stage, slots)) count += block.evidence.witnesses.size();
  Witnesses witnesses;
  witnesses.reserve(ids.empty() ? count : ids.size());
  for (const Block& block : track.blocks(stage, slots)) {
    for (const batch::Witness& witness : block.evidence.witnesses) {
      if (!ids.empty() && !std::ranges::binary_search(ids, witness.id)) continue;
      const Time at = time_of(block.slot) + witness.offset_us;
      Seen& first = witnesses.try_emplace({witness.id, witness.flow}, &witness, at, block.node).first->second;
      if (at > first.at + copy_spacing + batch::witness_step_us) first.again = std::min(first.again, at);
    }
  }
  return witnesses;
}

/// The zero bits that a strange witness must have. A late one may have left in any of these slots.
int strangers_zero_bits(const Stretch& stretch, SlotRange sent_in) {
  int zero_bits = 0;
  for (const Block& block : stretch.track.blocks(stretch.from, sent_in))
    zero_bits = std::max<int>(zero_bits, block.evidence.witness_zero_bits.value_or(0));
  return zero_bits;
}

/// Appends the ids of a far block's witnesses that start with `zero_bits`, and that no near block in `sent_in` lists.
/// An id depends on the packet's core alone.
void add_unsent(const Stretch& stretch, const Block& far, SlotRange sent_in, int zero_bits,
                std::vector<uint32_t>& ids) {
  // Each block is in some twenty windows.
  const std::optional<WitnessSenders>& known = far.witness_senders;
  if (far.evidence.witnesses.empty() ||
      (known && known->stage == stretch.from && known->zero_bits <= zero_bits &&
       sent_in.contains(far.slot + known->first) && sent_in.contains(far.slot + known->last)))
    return;
  const size_t first = ids.size();
  for (const batch::Witness& witness : far.evidence.witnesses) {
    if (std::countl_zero(witness.id) >= zero_bits) ids.push_back(witness.id);
  }
  WitnessSenders senders{static_cast<uint8_t>(stretch.from), static_cast<uint8_t>(zero_bits)};
  const auto strikes_off_the_rest = [&](const Block& near) {
    auto sent = near.evidence.witnesses.begin();
    const auto end = near.evidence.witnesses.end();
    size_t kept = first;
    for (const uint32_t id : std::span(ids).subspan(first)) {
      while (sent != end && sent->id < id) ++sent;
      if (sent == end || sent->id != id) ids[kept++] = id;
    }
    ids.resize(kept);
    senders.first = std::min(senders.first, static_cast<int16_t>(near.slot - far.slot));
    senders.last = std::max(senders.last, static_cast<int16_t>(near.slot - far.slot));
    return kept == first;
  };
  const auto earlier = stretch.track.blocks(stretch.from, {sent_in.begin, far.slot + 1});
  if (std::any_of(earlier.rbegin(), earlier.rend(), strikes_off_the_rest) ||
      std::ranges::any_of(stretch.track.blocks(stretch.from, {far.slot + 1, sent_in.end}), strikes_off_the_rest))
    far.witness_senders = senders;
}

/// The far witnesses that no near one in `sent_in` accounts for.
std::vector<Seen> strange_witnesses(const Stretch& stretch, SlotRange sent_in, Time trip) {
  // One that comes as the window begins left before it, perhaps unlisted. As it ends, one may seem not to have left.
  const SlotRange seen_in{stretch.slots.begin + 3, sent_in.end};
  const Time last = time_of(sent_in.end) - stretch.slack - copy_spacing - batch::witness_step_us;
  const int zero_bits = strangers_zero_bits(stretch, sent_in);
  std::vector<uint32_t> unsent;
  for (const Block& far : stretch.track.blocks(stretch.to, seen_in))
    add_unsent(stretch, far, sent_in, zero_bits, unsent);
  if (unsent.empty()) return {};
  std::ranges::sort(unsent);
  std::vector<Seen> strangers;
  for (const auto& [id, seen] : witnesses_at(stretch.track, stretch.to, seen_in, unsent)) {
    const SlotRange left_in{std::max(slot_holding(seen.at - trip), stretch.slots.begin),
                            slot_holding(seen.at + stretch.slack + copy_spacing) + 1};
    if (seen.at < last &&
        would_list(stretch, stretch.from, stretch.track.blocks(stretch.from, left_in).empty() ? stretch.slots : left_in,
                   id.first))
      strangers.push_back(seen);
  }
  return strangers;
}

/// The zero bits that a digest needs for no more than about `most_unmatched` packets to be listed as missing.
int bits_to_thin_by(const Stretch& stretch) {
  size_t sampled = 1;
  size_t unmatched = 0;
  const auto near = stretch.track.blocks(stretch.from, stretch.slots);
  if (records_in(near) > most_unmatched) {
    for_each_sample(near, few_records, [&](const Group& group, const Block&) {
      ++sampled;
      unmatched += group.within(stretch.to, stretch.slots).empty() ? 1 : 0;
    });
  }
  return static_cast<int>(std::bit_width(records_in(near) * unmatched / sampled / most_unmatched));
}

/// One flow's are nearly always in order already.
void put_in_order(std::vector<Time>& times) {
  if (!std::ranges::is_sorted(times)) boost::sort::pdqsort_branchless(times.begin(), times.end());
}

void put_in_order(std::vector<Unmatched>& packets) {
  const auto rank = [](const Unmatched& one) {
    return std::tuple(one.node, hash_value(one.account->flow), one.account->server);
  };
  std::ranges::sort(
      packets, [&](const Unmatched& a, const Unmatched& b) { return a.at != b.at ? a.at < b.at : rank(a) < rank(b); });
}

/// Other probes' sightings are copies, and bytes that seem to leave after they arrive were not rewritten.
void drop_copies_and_leavers(const Stretch& stretch, std::vector<Stranger>& strangers) {
  std::erase_if(strangers, [&](const Stranger& one) {
    const Sighting& first = one.group->within(stretch.to, stretch.slots).front();
    return (one.sighting->node != first.node && one.sighting->at() <= first.at() + usual_longest_delay) ||
           !one.group->within(stretch.from, stretch.slots).empty();
  });
}

}  // namespace

bool PacketBalance::may_have_strangers(Window& window, const Stretch& stretch, SlotRange seen_in, Time lead) {
  return !Strangers(window, stretch, seen_in, lead).seem_none() ||
         (is_quiet(stretch) && !strange_witnesses(stretch, stretch.slots, usual_longest_delay).empty());
}

PacketBalance::PacketBalance(Window& window, const Stretch& stretch, Time lead)
    : window_(window),
      stretch_(stretch),
      lead_(window.assumed ? std::max(lead, usual_longest_delay) : lead),
      memory_(std::min(window.memory + window.begin() - time_of(stretch.slots.begin), window.longest_memory())),
      quiet_(is_quiet(stretch)),
      blind_(window.blindness_to_twins(window.stage_of(stretch.track, stretch.from))) {
  thinned_bits_ = bits_to_thin_by(stretch_);
  enter_records();
  if (quiet_) enter_witnesses();
  close();
}

std::unique_ptr<PacketBalance> PacketBalance::far_back(bool needs_strangers) const {
  // The rest of the memory tells its strangers from late packets.
  const Time memory = std::max(window_.longest_memory() - (needs_strangers ? late_memory : 0), late_memory);
  if (!window_.require_deep(stretch_.track, stretch_.from, memory) ||
      !window_.require_deep(stretch_.track, stretch_.to, memory))
    return nullptr;
  Stretch deep = stretch_;
  deep.slots = window_.deep_slots(memory);
  deep.shedding = Shedding(deep.track, {deep.from, deep.to}, deep.slots);
  return std::make_unique<PacketBalance>(window_, deep, lead_);
}

Account& PacketBalance::open(FlowId flow) {
  const FlowKey& key = stretch_.track.flow(flow);
  const uint64_t name =
      quiet_ ? name_from_tags(batch::flow_tag(key), batch::server_tag(key)) : first_untagged_name + flow;
  Account*& account = by_name_[name];
  if (account != nullptr) return *account;
  const uint32_t server = quiet_ ? batch::server_tag(key) : end_of(key, packet::Side::destination);
  return *(account = &accounts_.emplace_back(key, true, name, server, packet::is_tunnel(key)));
}

Account& PacketBalance::open(const batch::Witness& witness) {
  const uint64_t name = name_from_tags(witness.flow, witness.server);
  Account*& account = by_name_[name];
  if (account != nullptr) return *account;
  const FlowKey key{.proto = witness.is_tcp ? tcp : witness.is_icmp ? icmp : udp};
  return *(account = &accounts_.emplace_back(key, false, name, witness.server, witness.is_tunnel));
}

void PacketBalance::enter(Account& account, Unmatched packet, std::optional<Time> arrived, bool counts_if_missing) {
  if (arrived) return enter_match(account, packet.at, packet.node, *arrived);
  packet.account = &account;
  if (counts_if_missing) missing_.push_back(packet);
}

[[gnu::always_inline]] inline void PacketBalance::enter_match(Account& account, Time sent, Node node, Time arrived) {
  ++matched_;
  last_match_ = std::max(last_match_, sent);
  account.trail.matched.push_back(sent);
  account.trail.nodes |= only(node);
  const Time delay = arrived - sent;
  slowest_ = std::max(slowest_, delay);
  if (-lead_ <= delay && delay <= window_.loss_wait) timings_.push_back(delay);
}

void PacketBalance::enter_rewritten(Account& account, Unmatched packet, std::optional<Time> arrived) {
  account.is_rewritten = shows_rewriting_ = true;
  // An arrival so early gives no timing.
  enter(account, packet, arrived.value_or(packet.at - lead_ - 1), false);
}

/// Whether an arrival may be that of a later twin: one that was seen to leave, or one that left in a blind spell. It
/// would then show its flow crossing at a time when it did not.
bool PacketBalance::may_be_a_twins(Time sent, Time sent_again, Time arrived) const {
  return sent_again <= arrived + lead_ || arrived < sent - lead_ - usual_longest_delay ||
         (arrived - sent > window_.loss_wait / 2 && was_blind(arrived - usual_longest_delay, arrived));
}

[[gnu::always_inline]] inline bool PacketBalance::enter_plain(const Group& group, std::span<Account*> by_flow) {
  if (!group.ordinary || by_flow[group.flow] == nullptr || group.sole_at(stretch_.to) == nullptr) return false;
  const Words& sent = group.cells[stretch_.from].words;
  const Words& arrival = group.cells[stretch_.to].words;
  const Time left = sent.at();
  const Time delay = arrival.at() - left;
  if (!stretch_.slots.contains(arrival.slot()) || delay < -lead_ || delay > window_.loss_wait / 2) return false;
  ++lone_matches_;
  lone_frames_ += 1 + arrival.copies();
  enter_match(*by_flow[group.flow], left, static_cast<Node>(sent.node()), left + delay);
  return true;
}

void PacketBalance::enter_records() {
  const Track& track = stretch_.track;
  const SlotRange slots = stretch_.slots;
  shows_rewriting_ = track.has_aliases();
  std::vector<Stranger> strangers = Strangers(window_, stretch_, slots, lead_, thinned_bits_).confirmed(memory_);
  drop_copies_and_leavers(stretch_, strangers);
  StrangersByCore partners(track, strangers);
  const auto probes_at = [&](Stage stage) { return window_.route.stages[window_.stage_of(track, stage)]; };
  const DisputedOwnTraffic own_traffic(window_, track, stretch_.from, slots, stretch_.to, slots);
  const StageTraces far_traces(window_, probes_at(stretch_.to), slots);
  std::vector<Account*> by_flow(track.groups().flows().size());
  for (const Block& block : track.blocks(stretch_.from, slots)) {
    const auto enter_any = [&](const Group& group) {
      const Sighting& sent = group.within(stretch_.from, {block.slot, block.slot + 1}).front();
      if (sent.node != block.node) return;
      const auto seen = group.within(stretch_.to, slots);
      if (seen.empty() && own_traffic.has(track.flow(group.flow))) return;
      const auto twins = group.within(stretch_.from, slots);
      const auto next = std::ranges::upper_bound(twins, sent.at() + copy_spacing, {}, &Sighting::at);
      const Time sent_again = next != twins.end() ? next->at() : INT64_MAX;
      if (!seen.empty() && twins.front().slot < sent.slot) {
        // The first arrivals are those of earlier twins.
        const Time due = std::max(sent.at() - lead_, seen.front().at() + sent.at() - twins.front().at() - copy_spacing);
        const auto own = std::ranges::lower_bound(seen, due, {}, &Sighting::at);
        if (own == seen.end()) missing_repeats_.push_back({.at = sent.at(), .account = &open(group.flow)});
        if (own == seen.end() || may_be_a_twins(sent.at(), sent_again, own->at())) return;
      } else if (!seen.empty() && may_be_a_twins(sent.at(), sent_again, seen.front().at())) {
        return;
      }
      const Unmatched packet{
          .at = sent.at(), .node = static_cast<Node>(sent.node), .is_extra = !stretch_.shedding.is_even(group, sent)};
      Account& account = *(by_flow[group.flow] = &open(group.flow));
      account.is_rewritten |= !std::ranges::all_of(track.aliases_of(group.flow), &Alias::is_kept_alike);
      const bool is_lone = twins.back().at() - twins.front().at() <= copy_spacing;
      if (is_lone && !seen.empty()) {
        ++lone_matches_;
        for (const Sighting& copy : seen) lone_frames_ += 1 + copy.copies;
      }
      if (!seen.empty()) return enter(account, packet, seen.front().at(), false);
      if (const auto* partner = partners.find(group, sent)) {
        const bool is_timed = !partner->varies && twins.back().at() == sent.at();
        if (partners.is_sure(*partner, group, sent) && partner->last >= sent.at() - lead_ &&
            partner->first < sent_again)
          enter_rewritten(account, packet, is_timed ? std::optional(partner->first) : std::nullopt);
        return;
      }
      const auto trace = far_traces.find(track, group, sent, {slot_holding(sent.at() - lead_) - 1, slots.end});
      if (trace.is_sure && is_lone) enter_rewritten(account, packet, std::nullopt);
      if (trace.node != 0) return;
      // A packet that may have expired must not take another's stranger.
      const Remark* remark = block.remarks.on(group, sent);
      enter(account, packet, std::nullopt,
            stretch_.shedding.keeps(group, sent) && (remark == nullptr || remark->hop_limit == 0));
    };
    for_each_group(block.groups_with(thinned_bits_), [&](const Group& group) {
      if (lists(group) && !enter_plain(group, by_flow)) enter_any(group);
    });
  }
  if (strangers.empty()) return;
  find_other_partners(partners);
  const StageTraces near_traces(window_.route, probes_at(stretch_.from), slots);
  // The first ones left before these slots, when their flows may have been thinned further.
  const Time filled = time_of(slots.begin) + usual_longest_delay;
  const Shedding earlier_rates(track, {stretch_.from, stretch_.to},
                               {slot_holding(time_of(slots.begin) - usual_longest_delay), slots.end});
  for (const auto& [group, sighting] : strangers) {
    if (partners.was_found({group, sighting})) continue;
    // Its sender was thinned under the flow's first name. If that is not known, it may have had any rate.
    const FlowId origin = track.origin_of(group->flow);
    const Shedding& rates = sighting->at() < filled ? earlier_rates : stretch_.shedding;
    const int bits = by_flow[origin] == nullptr ? rates.base_bits
                     : sighting->is_watched     ? std::min(rates.watched_bits_of(origin), rates.base_bits)
                                                : rates.bits_of(origin);
    if (shows_rewriting_ && group->leading_zeros < bits) continue;
    strangers_.push_back({.at = sighting->at(),
                          .account = &open(origin),
                          .node = static_cast<Node>(sighting->node),
                          .is_repeat = sighting != &group->within(stretch_.to, slots).front(),
                          .is_traced = near_traces.find(track, *group, *sighting, slots).node != 0});
  }
}

void PacketBalance::find_other_partners(StrangersByCore& partners) const {
  const Track& track = stretch_.track;
  const SlotRange slots = stretch_.slots;
  // The first strangers' partners left before the window. A thinned balance can bear a few late ones.
  const Slot earliest = window_.deep_slots(thinned_bits_ > 0 ? 2 * usual_longest_delay : memory_).begin;
  const SlotRange deep{earliest, slots.end};
  for (const Block& block : track.blocks(stretch_.from, {earliest, shows_rewriting_ ? slots.end : slots.begin})) {
    for_each_group(block.groups_with(thinned_bits_), [&](const Group& group) {
      // As a flow fails over, one twin may be rewritten and the next cross unchanged.
      const bool has_twins = shows_rewriting_ && group.within(stretch_.from, deep).size() > 1;
      if (lists(group) && (has_twins || group.within(stretch_.to, deep).empty()))
        partners.find(group, group.within(stretch_.from, {block.slot, block.slot + 1}).front());
    });
  }
}

void PacketBalance::enter_witnesses() {
  const Time trip = std::max(slowest_, usual_longest_delay) + window_.slack;
  const Witnesses arrived = witnesses_at(stretch_.track, stretch_.to, stretch_.slots);
  boost::unordered_flat_set<uint32_t> cores;  // Of those that left in no such flow.
  const Witnesses left = witnesses_at(stretch_.track, stretch_.from, stretch_.slots);
  for (const auto& [id, seen] : arrived) {
    if (!left.contains(id)) cores.insert(id.first);
  }

  // A slow arrival may be that of a twin which left in a busier slot, where the first stage listed fewer witnesses.
  const Time slow = matched_ > 0 ? slowest_ + copy_spacing + batch::witness_step_us : trip;
  const auto may_be_unlisted_twins = [&](const Seen& sent, const Seen& far) {
    const SlotRange meanwhile{slot_holding(sent.at), slot_holding(far.at + lead_ + batch::witness_step_us) + 1};
    return far.at - sent.at > window_.loss_wait + lead_ ||
           (far.at - sent.at > slow && !would_list(stretch_, stretch_.from, meanwhile, sent.witness->id));
  };
  const DisputedOwnTraffic dispute(window_, stretch_.track, stretch_.from, stretch_.slots, stretch_.to, stretch_.slots);
  // A tunnel that only the last stage sees is a stranger at any level.
  const auto is_disputed = [&](const batch::Witness& witness) {
    if (!dispute.any()) return false;
    const Account& account = open(witness);
    return dispute.may_be_hashed_unlike(account.flow) && (account.is_icmp() || !account.trail.matched.empty());
  };
  for (const auto& [id, sent] : left) {
    const auto far = arrived.find(id);
    if (far == arrived.end() && is_disputed(*sent.witness)) continue;
    if (far != arrived.end() && may_be_a_twins(sent.at, sent.again, far->second.at + batch::witness_step_us)) continue;
    if (far != arrived.end() && may_be_unlisted_twins(sent, far->second)) continue;
    const Unmatched packet{.at = sent.at, .node = sent.node, .is_extra = true};
    if (far == arrived.end() && cores.contains(id.first)) {
      // Bare TCP segments of different flows may share an id.
      if (!sent.witness->is_tcp) enter_rewritten(open(*sent.witness), packet, std::nullopt);
      continue;
    }
    enter(open(*sent.witness), packet, far != arrived.end() ? std::optional(far->second.at) : std::nullopt,
          would_list(stretch_, stretch_.to, {slot_holding(sent.at - window_.slack), slot_holding(sent.at + trip) + 1},
                     id.first));
  }
  if (strange_witnesses(stretch_, stretch_.slots, trip).empty() ||
      !window_.require_deep(stretch_.track, stretch_.from, memory_))
    return;
  const SlotRange sent_in = window_.deep_slots(memory_);
  const bool has_unlisted = std::ranges::any_of(stretch_.track.blocks(stretch_.from, sent_in),
                                                [](const Block& block) { return !block.evidence.witness_zero_bits; });
  omits_strangers_ = std::ranges::any_of(stretch_.track.blocks(stretch_.from, sent_in),
                                         [](const Block& block) { return block.evidence.witness_zero_bits > 0; });
  for (const Seen& seen : strange_witnesses(stretch_, sent_in, trip)) {
    if (is_disputed(*seen.witness)) continue;
    Unmatched one{.at = seen.at,
                  .account = &open(*seen.witness),
                  .node = seen.node,
                  .may_be_late = has_unlisted,
                  .is_extra = true};
    strangers_.push_back(one);
    // A tunnel that does not number its frames wraps twins alike.
    one.at = seen.again;
    one.is_repeat = true;
    if (seen.witness->is_tunnel && seen.again != INT64_MAX) strangers_.push_back(one);
  }
}

void PacketBalance::close() {
  extra_weight_ = std::ldexp(1, thinned_bits_);
  weight_ = lists_all()
                ? 1
                : std::ldexp(window_.route.network->one_in, std::max<int>(stretch_.shedding.base_bits, thinned_bits_));
  const bool timed = !timings_.empty();
  delays_ = {-window_.slack, window_.loss_wait + window_.slack};
  if (timed) {
    const auto middle = timings_.begin() + std::ssize(timings_) / 2;
    std::ranges::nth_element(timings_, middle);
    median_delay_ = *middle;
    delays_ = {std::ranges::min(timings_), std::ranges::max(timings_)};
  }
  // Packets of later seconds that are still on their way are not missing.
  missing_until_ = std::max(window_.end() - (timed ? delays_.most : 0) - window_.slack, time_of(window_.own_slots.end));
  put_in_order(missing_);
  put_in_order(missing_repeats_);
  overdue_ = between(missing_, INT64_MIN, missing_until_ - 1).size();
  for (const Unmatched& packet : missing()) ++by_name_.at(packet.account->name)->trail.missing;
  for (Account& account : accounts_) put_in_order(account.trail.matched);
  // Under other keys every packet is a stranger.
  std::erase_if(strangers_, [&](const Unmatched& stranger) {
    return !window_.run_alike(
        window_.route.stages[window_.from] | window_.route.stages[window_.to],
        {slot_holding(stranger.at - delays_.most - window_.slack), slot_holding(stranger.at) + 1});
  });
  // Late packets are few. A middlebox's strangers are no reason to read far back for ever.
  const size_t few = matched_ == 0 && !missing().empty()
                         ? std::min(most_late_packets, missing().size() / like_numbers / like_numbers)
                         : std::max(most_late_packets, matched_ / most_late_packets);
  window_.strangers_may_be_late |= !strangers_.empty() && strangers_.size() <= few;
  put_in_order(strangers_);

  for (Unmatched& stranger : strangers_) {
    const Time latest = stranger.at - std::min(delays_.least, -window_.slack) + batch::witness_step_us;
    stranger.hidden_by = blind_.find(stranger.at - std::max(delays_.most, slowest_) - copy_spacing, latest);
  }
  if (strangers_.size() <= more_than_strays) return;
  mark_elsewhere([](const Account& one) { return one.name; });
  mark_elsewhere([](const Account& one) { return one.has_addresses ? by_source_subnet(one) : one.name; });
}

void PacketBalance::mark_elsewhere(Trails::Key key) {
  struct Kin {
    std::vector<Unmatched*> strangers;
    size_t matched_since = 0;    // Since the first of them.
    bool matched_after = false;  // The last.
  };
  boost::unordered_flat_map<uint64_t, Kin> kin;
  for (Unmatched& stranger : strangers_) {
    if (stranger.hidden_by == nullptr) kin[key(*stranger.account)].strangers.push_back(&stranger);
  }
  erase_if(kin, [](const auto& some) { return some.second.strangers.size() <= more_than_strays; });
  if (kin.empty()) return;
  for (const Account& account : accounts_) {
    const auto found = kin.find(key(account));
    if (found == kin.end()) continue;
    Kin& some = found->second;
    some.matched_since += account.trail.matched_within(some.strangers.front()->at, INT64_MAX);
    some.matched_after |= account.trail.matched_after(some.strangers.back()->at);
  }
  for (const auto& [name, some] : kin) {
    if (some.matched_after || some.matched_since * stragglers_one_in > some.strangers.size()) continue;
    for (Unmatched* stranger : some.strangers) stranger->is_elsewhere = true;
  }
}

const std::vector<Time>& PacketBalance::all_matches() const {
  if (all_matches_.empty()) all_matches_ = Trails(*this, all_together).at(0).matched;
  return all_matches_;
}

Time PacketBalance::gap_around(Time time) const {
  const std::vector<Time>& matches = all_matches();
  const auto next = std::ranges::upper_bound(matches, time);
  return (next != matches.end() ? *next : time_of(slots().end)) -
         (next != matches.begin() ? next[-1] : time_of(slots().begin));
}

bool PacketBalance::lists_all() const {
  if (stretch_.shedding.base_bits > 0 || thinned_bits_ > 0 || omits_strangers_) return false;
  const auto lists_all_at = [&](Stage stage) {
    return std::ranges::all_of(stretch_.track.blocks(stage, stretch_.slots),
                               [](const Block& block) { return block.evidence.witness_zero_bits == 0; });
  };
  return window_.route.network->one_in == 1 || (quiet_ && lists_all_at(stretch_.from) && lists_all_at(stretch_.to));
}

double PacketBalance::share_missing(size_t spared) const {
  size_t missing = 0;
  for (const Account& account : accounts_) missing += account.trail.matched.empty() ? 0 : account.trail.missing;
  return static_cast<double>(missing - std::min(missing, spared)) / static_cast<double>(matched_ + missing + 1);
}

Trails::Trails(const PacketBalance& balance, Key key) : key_(key) {
  for (const Account& account : balance.accounts()) {
    Trail& trail = trails_[key(account)];
    trail.matched.insert(trail.matched.end(), account.trail.matched.begin(), account.trail.matched.end());
    trail.missing += account.trail.missing;
    trail.nodes |= account.trail.nodes;
  }
  for (auto& [name, trail] : trails_) put_in_order(trail.matched);
}

bool shows_tcp_edited(const PacketBalance& balance) {
  const size_t in_place = std::ranges::count_if(balance.strangers(), [&](const Unmatched& stranger) {
    const Trail& flow = stranger.account->trail;
    return stranger.account->is_tcp() && flow.missing > flow.matched.size();
  });
  return in_place * like_numbers >= balance.strangers().size();
}

const Trail& Trails::at(uint64_t key) const {
  const auto found = trails_.find(key);
  return found != trails_.end() ? found->second : Trail::none();
}

}  // namespace sojourn::match
