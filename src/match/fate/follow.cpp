#include "match/fate/follow.h"

#include <algorithm>

#include "match/fate/leg.h"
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
    if (sighting.unrecorded > 0) return true;
    frames += 1 + sighting.copies;
  }
  return frames > most_frames;
}

class Follower {
 public:
  explicit Follower(Window& window) : window_(window), route_(window.route) {}

  Followed run() {
    const Track& track = *route_.track;
    followed_.shedding = Shedding(track, window_, window_.from, window_.to);
    track.for_each_block(route_.stages[window_.from], window_.own_slots, [&](const Block& block) {
      for (const GroupId id : block.groups) follow(track.group(id), block);
    });
    distrust_odd_delays_near_blindness(window_, followed_.packets);
    return std::move(followed_);
  }

 private:
  void follow(const Group& group, const Block& block) {
    const auto sent = group.within(window_.from, window_.slots);
    const auto seen = group.within(window_.to, window_.slots);
    const Sighting& first = group.within(window_.from, window_.own_slots).front();
    if (first.slot != block.slot || first.node != block.node || !followed_.shedding.keeps(group, first)) return;
    if (sent.size() == 1 && seen.size() == 1 && follow_lone(group, first, seen.front())) return;
    follow_group(group);
  }

  /// False if the packet needs a closer look.
  bool follow_lone(const Group& group, const Sighting& sent, const Sighting& arrival) {
    if (sent.unrecorded > 0 || arrival.unrecorded > 0 || !same_bytes(sent, arrival)) return false;
    if (sent.copies > 1 || (sent.copies == 1 && (habits(window_.from).doubling & only(sent.node)) == 0)) return false;
    const Time delay = arrival.at() - sent.at();
    if (arrival.slot < window_.witness_slots().begin || delay > window_.loss_wait + window_.slack) return false;
    // An arrival from before the packet left still counts, so that the solver learns of a clock that lies.
    const bool impossible = delay < -window_.slack - 1;
    if (impossible && !window_.blindness(window_.from, window_.slots).empty()) return false;
    Packet& packet = followed_.packets.emplace_back(Packet{.sent = &sent,
                                                           .arrival = &arrival,
                                                           .group = &group,
                                                           .to = only(arrival.node),
                                                           .duplicates = uint32_t{sent.copies} + arrival.copies,
                                                           .fate = Fate::delivered});
    if (impossible) await_deadline(packet);
    await_arrival(packet, arrival.at());
    return true;
  }

  /// A packet is closed once no unseen twin could have sent its arrival, and copies have had time to show.
  void await_arrival(Packet& packet, Time arrived) {
    const Time sent = packet.sent->at();
    if (packet.arrival != nullptr &&
        arrived - sent > std::max(window_.loss_wait - window_.slack, window_.loss_wait / 2)) {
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
      const uint32_t frames = 1 + sighting.copies + sighting.unrecorded;
      const uint32_t copies = (habits(window_.from).doubling & only(sighting.node)) != 0 ? frames / 2 : 0;
      followed_.packets.push_back({.sent = &sighting, .group = &group, .count = frames - copies, .duplicates = copies});
      followed_.packets.back().give_up(Reason::identical_packets, only(sighting.node));
    }
  }

  void follow_twins(const Group& group, const Sighting& kind) {
    find_passages(group.within(window_.from, window_.slots), kind, habits(window_.from), senders_);
    const Time echo = drop_copies_made_upstream(group, kind);
    find_passages(group.within(window_.to, window_.slots), kind, habits(window_.to), others_);
    const Pairing& pairing = leg(window_.from, window_.to).pair(senders_, others_, window_.own_slots, echo);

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

  /// Repeats that an earlier stage saw only once were made on the way, and are duplicates here. Returns the time within
  /// which such copies may follow their packets at the far stage.
  Time drop_copies_made_upstream(const Group& group, const Sighting& kind) {
    if (senders_.size() < 2) return 0;
    bool has_upstream = false;
    for (Stage stage = 0; stage < window_.from; ++stage) {
      has_upstream |= route_.stages[stage] != 0;
      window_.require(stage);
      const auto sightings = group.within(stage, window_.slots);
      if (sightings.empty() || is_flood(sightings) ||
          !Shedding(*route_.track, window_, stage, stage).keeps(group, kind))
        continue;
      find_passages(sightings, kind, habits(stage), others_);
      return drop_copies(leg(stage, window_.from).pair(others_, senders_, window_.slots));
    }
    for (Passage& sender : senders_) sender.unclear |= has_upstream && sender.doubtful;
    return 0;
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
    if (!habits_[stage]) habits_[stage] = habits_of(window_, stage, {window_.own_slots.begin - 1, window_.slots.end});
    return *habits_[stage];
  }

  Leg& leg(Stage from, Stage to) { return legs_.try_emplace({from, to}, window_, from, to).first->second; }

  Window& window_;
  const Route& route_;
  Followed followed_;
  std::array<std::optional<Habits>, stage_count> habits_;
  std::map<std::pair<Stage, Stage>, Leg> legs_;
  std::vector<Passage> senders_;
  std::vector<Passage> others_;
};

}  // namespace

Followed follow_packets(Window& window) { return Follower(window).run(); }

}  // namespace sojourn::match
