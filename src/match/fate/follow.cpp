#include "match/fate/follow.h"

#include <algorithm>

#include "match/fate/leg.h"
#include "match/fate/lone.h"
#include "match/fate/unseen_twins.h"

namespace sojourn::match {
namespace {

/// A group with more frames than this at one stage is a flood, and is counted without being paired.
constexpr size_t most_frames = 1 << 15;
/// Chance puts two different packets in one group now and then. Only a forged slice puts more there than this.
constexpr size_t most_kinds = 4;

bool is_flood(std::span<const Sighting> sightings) {
  size_t frames = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.flooded) return true;
    frames += 1 + sighting.copies;
  }
  return frames > most_frames;
}

struct PlainRules {
  DelayRange delays;
  Time closed_before = 0;
  unsigned most_copies = 0;
  unsigned one_in_log2 = 0;
  unsigned shed_bits = 0;
};

/// For a group's only sightings at the two stages.
[[gnu::always_inline]] inline bool is_plain(const PlainRules& rules, const Group& group, const Sighting& sent,
                                            const Sighting& arrival) {
  const Time delay = arrival.at() - sent.at();
  return rules.delays.least <= delay && delay <= rules.delays.most &&
         std::max(sent.at(), arrival.at()) < rules.closed_before && sent.copies <= rules.most_copies &&
         sent.one_in_log2 == rules.one_in_log2 && !sent.watch_only && !sent.flooded && !arrival.flooded &&
         same_bytes(sent, arrival) && group.leading_zeros >= rules.shed_bits;
}

class Follower {
 public:
  explicit Follower(Window& window) : window_(window), route_(window.route) {}

  Followed run() {
    const auto blocks = route_.track->blocks(window_.from, window_.own_slots);
    if (blocks.empty()) return {};
    // Over the whole window, since shedding one twin leaves the other looking alone.
    followed_.shedding = Shedding(*route_.track, {window_.from, window_.to}, window_.slots);
    near_stage_blind_ = !window_.blindness_to_twins(window_.from).empty();
    followed_.plain.resize(records_in(blocks));
    next_plain_ = followed_.plain.data();
    for (const Block& block : blocks) follow(block);
    followed_.plain.resize(next_plain_ - followed_.plain.data());
    for (const PlainPacket& packet : followed_.plain) note_if_fastest(packet);
    if (near_stage_blind_) distrust_odd_delays_near_blindness(window_, followed_.packets);
    return std::move(followed_);
  }

 private:
  void follow(const Block& block) {
    const GroupTable& groups = route_.track->groups();
    const Stage from = window_.from;
    const Stage to = window_.to;
    const StageSet both = 1U << from | 1U << to;
    const SlotRange slots = window_.slots;
    const PlainRules rules = plain_rules(block);
    const PlainPacket* const first = next_plain_;
    for (const GroupId id : block.groups) {
      const Group& group = groups[id];
      const Sighting& sent = group.cells[from].sole;
      const Sighting& arrival = group.cells[to].sole;
      if ((group.sole & both) == both && slots.contains(arrival.slot) && is_plain(rules, group, sent, arrival)) {
        *next_plain_++ = {&sent, &arrival, group.flow};
      } else {
        follow(group, block, rules);
      }
    }
    if (next_plain_ != first) followed_.plain_run_ends.push_back(next_plain_ - followed_.plain.data());
  }

  [[gnu::noinline]] void follow(const Group& group, const Block& block, const PlainRules& rules) {
    const Sighting& first = group.within(window_.from, window_.own_slots).front();
    if (first.slot != block.slot || first.node != block.node || !followed_.shedding.keeps(group, first)) return;
    const auto sent = group.within(window_.from, window_.slots);
    const auto seen = group.within(window_.to, window_.slots);
    if (sent.size() == 1 && seen.size() == 1 && is_plain(rules, group, first, seen.front())) {
      *next_plain_++ = {&first, seen.data(), group.flow};
    } else if (!follow_lone(group, sent, seen)) {
      follow_group(group);
    }
  }

  PlainRules plain_rules(const Block& block) {
    // Where the near stage was blind, every packet's delay is compared with its neighbours'.
    return {.delays = {-window_.slack - 1, near_stage_blind_ ? INT64_MIN : longest_timely_delay()},
            .closed_before = window_.end() - window_.slack - copy_spacing,
            .most_copies = block.has_copies && (habits(window_.from).doubling & only(block.node)) != 0 ? 1U : 0U,
            .one_in_log2 = window_.one_in_log2(block.node),
            .shed_bits = followed_.shedding.base_bits};
  }

  void note_if_fastest(const PlainPacket& packet) {
    const Time delay = packet.arrival->at() - packet.sent->at();
    uint16_t& place = fastest_places_[packet.sent->node % config::most_probes_per_site]
                                     [packet.arrival->node % config::most_probes_per_site];
    if (place == 0) {
      followed_.fastest.push_back(packet);
      fastest_delays_.push_back(delay);
      place = fastest_delays_.size();
    } else if (delay < fastest_delays_[place - 1]) {
      followed_.fastest[place - 1] = packet;
      fastest_delays_[place - 1] = delay;
    }
  }

  /// For one packet, perhaps seen by several probes of a stage. False if it needs a closer look.
  bool follow_lone(const Group& group, std::span<const Sighting> near, std::span<const Sighting> far) {
    const Sighting* sent = one_packet(window_.from, near);
    const Sighting* arrival = one_packet(window_.to, far);
    if (sent == nullptr || arrival == nullptr || !same_bytes(*sent, *arrival)) return false;
    Packet packet{.sent = sent, .arrival = arrival, .group = &group, .fate = Fate::delivered};
    for (const Sighting& sighting : near) {
      if (sighting.copies > 1 || (sighting.copies == 1 && (habits(window_.from).doubling & only(sighting.node)) == 0))
        return false;
      packet.duplicates += sighting.copies + (&sighting != sent ? 1 : 0);
    }
    for (const Sighting& sighting : far) {
      packet.duplicates += sighting.copies + (&sighting != arrival ? 1 : 0);
      packet.to |= only(sighting.node);
    }
    const Time delay = arrival->at() - sent->at();
    if (arrival->slot < window_.witness_slots().begin || delay > window_.loss_wait + window_.slack) return false;
    // An arrival from before the packet left still counts, so that the solver learns of a clock that lies.
    const bool impossible = delay < -window_.slack - 1;
    if (impossible && near_stage_blind_) return false;
    if (!window_.own_slots.contains(sent->slot)) return true;
    if (impossible) await_deadline(packet);
    await_arrival(packet, arrival->at());
    followed_.packets.push_back(packet);
    return true;
  }

  const Sighting* one_packet(Stage stage, std::span<const Sighting> sightings) {
    if (sightings.size() < 2) return lone_sighting(sightings, 0);
    return habits(stage).mirrored ? lone_sighting(sightings, habits(stage).spread) : nullptr;
  }

  /// Beyond this, the axis alone cannot say that a packet was in time.
  [[nodiscard]] Time longest_timely_delay() const {
    return std::max(window_.loss_wait - window_.slack, window_.loss_wait / 2);
  }

  /// A packet is closed once no unseen twin could have sent its arrival, and copies have had time to show.
  void await_arrival(Packet& packet, Time arrived) {
    const Time sent = packet.sent->at();
    if (packet.arrival != nullptr && arrived - sent > longest_timely_delay()) {
      packet.fate = Fate::borderline;
      await_deadline(packet);
    }
    await(packet, std::min(std::max(sent, arrived), sent + window_.loss_wait));
  }

  void await_deadline(Packet& packet) { await(packet, packet.sent->at() + window_.loss_wait); }

  void await(Packet& packet, Time time) {
    if (has_passed(time)) return;
    packet.fate = Fate::pending;
    followed_.open = true;
  }

  [[nodiscard]] bool has_passed(Time time) const { return time + window_.slack + copy_spacing < window_.end(); }

  void follow_group(const Group& group) {
    const auto own = group.within(window_.from, window_.own_slots);
    boost::container::small_vector<const Sighting*, most_kinds> kinds;
    for (const Sighting& sighting : own) {
      const auto alike = [&](const Sighting* kind) { return same_bytes(*kind, sighting); };
      if (kinds.size() <= most_kinds && std::ranges::none_of(kinds, alike)) kinds.push_back(&sighting);
    }
    const auto fits_one_kind = [&](const Sighting& sighting) {
      return std::ranges::count_if(kinds, [&](const Sighting* kind) { return same_bytes(*kind, sighting); }) == 1;
    };
    if (kinds.size() > most_kinds || !std::ranges::all_of(own, fits_one_kind) ||
        is_flood(group.within(window_.from, window_.slots)) || is_flood(group.within(window_.to, window_.slots))) {
      return count_flood(group, own);
    }
    for (const Sighting* kind : kinds) follow_twins(group, *kind);
  }

  void count_flood(const Group& group, std::span<const Sighting> own) {
    // Two probes may have seen the same flood, so only one of them counts it.
    const bool mirrored = habits(window_.from).mirrored;
    for (const Sighting& sighting : own) {
      if (mirrored && sighting.node != own.front().node) continue;
      const uint32_t frames = 1 + sighting.copies + route_.track->unrecorded(sighting);
      const uint32_t copies = (habits(window_.from).doubling & only(sighting.node)) != 0 ? frames / 2 : 0;
      followed_.packets.push_back({.sent = &sighting, .group = &group, .count = frames - copies, .duplicates = copies});
      followed_.packets.back().give_up(Reason::identical_packets, only(sighting.node));
    }
  }

  void follow_twins(const Group& group, const Sighting& kind) {
    const auto near = group.within(window_.from, window_.slots);
    const auto far = group.within(window_.to, window_.slots);
    Habits near_habits = habits(window_.from);
    // Even where few packets pass two probes, that is the likeliest reading if no other stage speaks for twins.
    near_habits.mirrored |= !has_upstream() && far.size() < 2 && lone_sighting(near, side_by_side) != nullptr;
    find_passages(near, kind, near_habits, senders_);
    const Time echo = drop_copies_made_upstream(group, kind);
    find_passages(far, kind, habits(window_.to), others_);
    const Pairing& pairing = leg(window_.from, window_.to).pair(senders_, others_, window_.own_slots, echo);

    await_more_copies(pairing);
    const size_t first_packet = followed_.packets.size();
    bool any_missing = false;
    for (size_t index = 0; index < senders_.size(); ++index) {
      const Passage& sender = senders_[index];
      const Pairing::Sender& result = pairing.senders[index];
      if (!window_.own_slots.contains(sender.sighting->slot)) continue;
      const bool timed = result.fate == Fate::delivered && result.arrival != Pairing::none;
      Packet& packet =
          followed_.packets.emplace_back(Packet{.sent = sender.sighting,
                                                .arrival = timed ? others_[result.arrival].sighting : nullptr,
                                                .group = &group,
                                                .to = result.to,
                                                .duplicates = sender.copies + result.duplicates,
                                                .fate = result.fate,
                                                .stands_in = result.stands_in,
                                                .blamed = only(sender.sighting->node)});
      if (sender.unclear) packet.fate = Fate::unknown;
      if (packet.fate == Fate::delivered) {
        await_arrival(packet, timed ? packet.arrival->at() : result.last_arrival);
      } else {
        await_deadline(packet);
      }
      any_missing |= packet.fate == Fate::missing;
    }
    if (any_missing) look_further(group, kind, std::span(followed_.packets).subspan(first_packet));
  }

  /// Where the network repeats a packet some time later, the copies of others may be yet to come.
  void await_more_copies(const Pairing& pairing) {
    if (has_passed(time_of(window_.own_slots.end) + window_.loss_wait)) return;
    for (size_t index = 0; index < others_.size(); ++index) {
      followed_.open |= pairing.arrivals[index] == Pairing::Arrival::copy && !others_[index].unclear;
    }
  }

  /// Repeats that an earlier stage saw only once were made on the way, and are duplicates here. Returns the time within
  /// which such copies may follow their packets at the far stage.
  Time drop_copies_made_upstream(const Group& group, const Sighting& kind) {
    if (senders_.size() < 2) return 0;

    for (Stage stage = 0; stage < window_.from; ++stage) {
      window_.require(stage);
      const auto sightings = group.within(stage, window_.slots);
      if (sightings.empty() || is_flood(sightings) || !shedding(stage).keeps(group, kind)) continue;
      find_passages(sightings, kind, habits(stage), others_);
      return drop_copies(leg(stage, window_.from).pair(others_, senders_, window_.slots));
    }
    for (Passage& sender : senders_) sender.unclear |= has_upstream() && sender.doubtful;
    return 0;
  }

  [[nodiscard]] bool has_upstream() const {
    return std::any_of(route_.stages.begin(), route_.stages.begin() + window_.from, std::identity());
  }

  Time drop_copies(const Pairing& upstream) {
    Time echo = 0;
    size_t kept = 0;
    for (size_t index = 0; index < senders_.size(); ++index) {
      const Passage sender = senders_[index];
      if (upstream.arrivals[index] == Pairing::Arrival::copy) {
        echo = std::max(echo, sender.at - senders_[kept - 1].at + copy_spacing);
        if (share_a_row(std::span(senders_).first(kept))) senders_[kept - 1].copies += 1 + sender.copies;
        continue;
      }
      senders_[kept] = sender;
      senders_[kept++].unclear |= upstream.arrivals[index] == Pairing::Arrival::unclear;
    }
    senders_.resize(kept);
    return echo;
  }

  /// A packet that the far stage missed was delivered all the same if a later stage saw it.
  void look_further(const Group& group, const Sighting& kind, std::span<Packet> packets) {
    for (Stage stage = window_.to + 1; stage < stage_count; ++stage) {
      window_.require(stage);
      const auto sightings = group.within(stage, window_.slots);
      if (sightings.empty()) continue;
      const Pairing* pairing = nullptr;
      if (!is_flood(sightings)) {
        find_passages(sightings, kind, habits(stage), others_);
        pairing = &leg(window_.from, stage).pair(senders_, others_, window_.own_slots);
      }
      auto packet = packets.begin();
      for (size_t index = 0; index < senders_.size(); ++index) {
        if (!window_.own_slots.contains(senders_[index].sighting->slot)) continue;
        reconsider(*packet++, pairing != nullptr ? pairing->senders[index] : Pairing::Sender{});
      }
    }
  }

  static void reconsider(Packet& packet, const Pairing::Sender& later) {
    if (packet.fate != Fate::missing || later.fate == Fate::missing) return;
    packet.fate =
        later.fate == Fate::delivered && !later.stands_in && !packet.stands_in ? Fate::delivered : Fate::unknown;
  }

  const Habits& habits(Stage stage) {
    if (!habits_[stage]) habits_[stage] = habits_of(window_, stage);
    return *habits_[stage];
  }

  const Shedding& shedding(Stage stage) {
    if (!shedding_[stage]) shedding_[stage] = Shedding(*route_.track, {stage}, window_.slots);
    return *shedding_[stage];
  }

  Leg& leg(Stage from, Stage to) { return legs_.try_emplace({from, to}, window_, from, to).first->second; }

  Window& window_;
  const Route& route_;
  Followed followed_;
  bool near_stage_blind_ = false;
  PlainPacket* next_plain_ = nullptr;
  std::array<std::array<uint16_t, config::most_probes_per_site>, config::most_probes_per_site> fastest_places_{};
  std::vector<Time> fastest_delays_;
  std::array<std::optional<Habits>, stage_count> habits_;
  std::array<std::optional<Shedding>, stage_count> shedding_;
  std::map<std::pair<Stage, Stage>, Leg> legs_;
  std::vector<Passage> senders_;
  std::vector<Passage> others_;
};

}  // namespace

Followed follow_packets(Window& window) { return Follower(window).run(); }

}  // namespace sojourn::match
