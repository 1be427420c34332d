#include "match/legs/steps.h"

#include "match/fate/loss/ledger.h"
#include "match/fate/patience.h"
#include "match/fate/twins/habits.h"
#include "match/legs/copies.h"

namespace sojourn::match {
namespace {

bool is_at(const Visit& visit, const Place& place) { return bits_of<Place>(*visit.seen) == bits_of(place); }

const Visit* find_at(const Journey& visits, const Place& place) {
  const auto found = std::ranges::find_if(visits, [&](const Visit& one) { return is_at(one, place); });
  return found != visits.end() ? &*found : nullptr;
}

/// A packet as `wan` counted it.
struct Sender {
  Visit sent;
  std::optional<Visit> arrival;
  Packet ruling;
};
using Senders = boost::container::small_vector<Sender, 1>;

/// The ruling for a step that is known to have delivered its packet, though no sighting ends it.
constexpr Packet got_across{.fate = Fate::delivered};

class StepFollower {
 public:
  StepFollower(const Route& route, Window& window, Itinerary& itinerary, const WanOutcomes& outcomes)
      : route_(route), window_(window), itinerary_(itinerary), outcomes_(outcomes) {}

  Steps run() {
    // At a leaky hub, only the whole journeys of a lone sighting's flow show which side of the hub it is.
    std::vector<Burst> lone;
    itinerary_.for_each_burst(window_.own_slots, [&](Burst& burst) {
      burst.on_the_way.size() == 1 && itinerary_.leaky() != 0 ? lone.push_back(burst) : follow(burst);
    });
    for (Burst& burst : lone) follow(burst);
    // These need all that the second's journeys show of the taps.
    for (Followed& followed : steps_.by_role) {
      followed.shedding = itinerary_.shedding();
      for (Packet& packet : followed.packets) doubt_a_direct_leg(packet);
    }
    for (const Missing& missing : missing_) decide(missing);
    find_pursuers();
    for (Followed& followed : steps_.by_role) {
      for (Packet& packet : followed.packets) doubt_own_traffic(packet);
    }
    return std::move(steps_);
  }

 private:
  /// A step with no end.
  struct Missing {
    Visit from;
    size_t index = 0;  // Among the packets.
    std::optional<Packet> ruling;
  };

  [[nodiscard]] bool is_own(const Visit& visit) const { return window_.own_slots.contains(visit.seen->slot); }
  [[nodiscard]] std::vector<Packet>& packets_of(const Visit& from) {
    return steps_.by_role[static_cast<size_t>(from.role)].packets;
  }

  /// What overtakes a step begins no more than the spread of its delays later.
  void find_pursuers() {
    Time spread = 0;
    for (const Followed& followed : steps_.by_role) {
      ByNode<std::optional<DelayRange>> delays;
      for (const Packet& packet : followed.packets) {
        if (packet.arrival == nullptr) continue;
        const Time delay = delay_of(packet);
        std::optional<DelayRange>& range = delays[packet.sent->node];
        range =
            range ? DelayRange{std::min(range->least, delay), std::max(range->most, delay)} : DelayRange{delay, delay};
        spread = std::max(spread, range->most - range->least);
      }
    }
    const Time last = time_of(window_.own_slots.end) + spread + window_.slack + copy_spacing;
    const SlotRange after{window_.own_slots.end, std::min(slot_holding(last) + 1, window_.slots.end)};
    itinerary_.for_each_burst(after, [&](Burst& burst) {
      if (burst.has_twins || burst.sent.size() != 1) return;
      const Journey journey =
          trace_journey(route_, itinerary_.customs(), burst.group->flow, window_.slack, burst.sent.data(),
                        burst.on_the_way, burst.arrived.empty() ? nullptr : burst.arrived.data());
      for (size_t index = 0; index + 1 < journey.size(); ++index) {
        const Visit& from = journey[index];
        const Visit& to = journey[index + 1];
        if (after.contains(from.seen->slot) && from.role != to.role && !from.is_guess && !to.is_guess)
          steps_.pursuers[static_cast<size_t>(from.role)].push_back({from.seen, to.seen, burst.group});
      }
    });
  }

  void follow(Burst& burst) {
    const auto own = [&](const Visit& visit) { return is_own(visit); };
    if (std::ranges::none_of(burst.sent, own) && std::ranges::none_of(burst.on_the_way, own)) return;
    Senders senders = senders_of(burst);
    if (senders.empty()) return follow_stranger(burst);
    if (burst.on_the_way.empty() && !burst.may_be_scattered &&
        (senders.size() > 1 || !senders.front().ruling.left_once)) {
      for (const Sender& sender : senders) follow_directly(burst, sender);
    } else if (follow_copies(burst, senders)) {
      return;
    } else if (const Sender* passing = the_one_that_passed(senders, burst)) {
      for (const Sender& sender : senders) follow(burst, sender, &sender == passing ? burst.on_the_way : Journey());
    } else {
      follow_twins(burst, senders);
    }
  }

  [[nodiscard]] Senders senders_of(const Burst& burst) {
    Senders senders;
    bool is_heard = true;
    for (std::optional<Second> asked; const Visit& sent : burst.sent) {
      const Second second = second_of(sent.seen->slot);
      if (asked && second <= *asked) continue;
      asked = second;
      const auto outcome = outcomes_.find(second);
      if (outcome == outcomes_.end()) {
        steps_.unheard.insert(second);
        is_heard = false;
        continue;
      }
      steps_.open_until =
          std::max(steps_.open_until, time_of(outcome->second.horizon) - window_.slack - copy_spacing - 1);
      for (const Ruling& ruling : outcome->second.on(*burst.group)) {
        const Visit* left = find_at(burst.sent, ruling.sent);
        const Visit* came = ruling.arrival ? find_at(burst.arrived, *ruling.arrival) : nullptr;
        if (left != nullptr)
          senders.push_back({*left, came != nullptr ? std::optional(*came) : std::nullopt, ruling.packet});
      }
      if (burst.sent.size() > 1) add_if_plain(burst, sent, outcome->second, senders);
    }
    if (senders.empty() && burst.sent.size() == 1 && !burst.arrived.empty()) {
      senders.push_back({burst.sent.front(), burst.arrived.front(), {.fate = Fate::delivered, .left_once = true}});
    } else if (!is_heard) {
      senders.assign(1,
                     {burst.sent.front(), std::nullopt, {.fate = Fate::pending, .is_repeat = burst.sent.size() > 1}});
    }
    if (senders.size() == 1) add_copies(burst, senders.front());
    return senders;
  }

  /// `wan` keeps no ruling on a packet that arrived and had no twin in its window, which may be shorter than this one.
  void add_if_plain(const Burst& burst, const Visit& sent, const WanOutcome& wan, Senders& senders) const {
    const SlotRange read{full_window(second_of(sent.seen->slot), window_.loss_wait, 0).begin, wan.horizon};
    const auto was_read = [&](const Visit& one) { return read.contains(one.seen->slot); };
    const auto arrival = std::ranges::find_if(burst.arrived, was_read);
    if (wan.on(*burst.group).empty() && std::ranges::count_if(burst.sent, was_read) == 1 &&
        arrival != burst.arrived.end())
      senders.push_back({sent, *arrival, {.fate = Fate::delivered, .left_once = true}});
  }

  static void add_copies(const Burst& burst, Sender& sender) {
    for (const Visit& copy : burst.sent) {
      if (copy.seen != sender.sent.seen) sender.sent.add_copy(copy);
    }
    for (const Visit& copy : burst.arrived) {
      if (sender.arrival && copy.seen != sender.arrival->seen) sender.arrival->add_copy(copy);
    }
  }

  /// The sender that the sightings on the way belong to, or null if several may have made them. Of copies that went
  /// over several carriers, it is the one on the carrier by which they came.
  [[nodiscard]] const Sender* the_one_that_passed(const Senders& senders, const Burst& burst) const {
    const auto is_several = [&](const Sender& one) {
      // Further arrivals are a twin's, unless `wan` took them for copies.
      const bool has_company = one.arrival &&
                               one.sent.extra_copies + one.arrival->extra_copies > one.ruling.duplicates &&
                               burst.arrived.size() + burst.sent.size() > 2;
      const bool is_unplaced = burst.may_be_scattered && !one.arrival;
      return one.ruling.count > 1 || one.ruling.is_repeat || one.ruling.stands_in || has_company || is_unplaced;
    };
    if (std::ranges::any_of(senders, is_several)) return nullptr;
    if (burst.on_the_way.empty()) return &senders.front();
    if (senders.size() == 1) return may_have_gone_two_ways(burst) ? nullptr : &senders.front();
    if (has_copies_apart(burst.on_the_way, -1)) return nullptr;
    const Node first = std::ranges::max_element(burst.on_the_way, {}, &Visit::hop_limit)->node();
    const auto fit = [&](const Sender& one) { return affinity(route_, one.sent.node(), first); };
    const Sender& best = *std::ranges::max_element(senders, {}, fit);
    if (std::ranges::count(senders, fit(best), fit) > 1) return nullptr;
    // `wan` gives each copy the arrival on its own carrier, which a hub need not keep to.
    const Node last = std::ranges::min_element(burst.on_the_way, {}, &Visit::hop_limit)->node();
    const auto fits_better = [&](const Visit& other) {
      return affinity(route_, last, other.node()) > (best.arrival ? affinity(route_, last, best.arrival->node()) : 0);
    };
    return std::ranges::any_of(burst.arrived, fits_better) ? nullptr : &best;
  }

  /// Whether one site saw the bytes twice with the same hop limit, more than `gap` apart.
  [[nodiscard]] bool has_copies_apart(const Journey& visits, Time gap) const {
    return std::ranges::any_of(visits, [&](const Visit& one) {
      return std::ranges::any_of(visits, [&](const Visit& other) {
        return &other > &one && other.hop_limit == one.hop_limit && other.at() - one.at() > gap &&
               route_.taps[one.node()].site.contains(other.node());
      });
    });
  }

  /// Whether it is a group's copy for other receivers.
  [[nodiscard]] bool is_for_others(const Burst& burst, const Journey& journey, const Visit& one) const {
    return is_multicast(route_, burst.group->flow) && std::ranges::none_of(journey, [&](const Visit& visit) {
             return visit.nodes.contains(one.node()) && visit.hop_limit == one.hop_limit;
           });
  }

  /// Whether a probe's copies came too long after its visit's first sighting to be a mirror's.
  [[nodiscard]] bool has_twins_on_the_way(const Burst& burst, const Journey& journey) const {
    return std::ranges::any_of(burst.on_the_way, [&](const Visit& one) {
      return !is_for_others(burst, journey, one) && std::ranges::none_of(journey, [&](const Visit& visit) {
        return visit.nodes.contains(one.node()) && one.hop_limit <= visit.hop_limit &&
               std::abs(one.at() - visit.at()) <= in_micros(batch::fold_window);
      });
    });
  }

  /// Taps that see each other's frames do so at once.
  [[nodiscard]] bool may_have_gone_two_ways(const Burst& burst) const {
    const auto is_elsewhere = [&](const Visit& one) { return one.node() != burst.sent.front().node(); };
    const Time gap = in_micros(batch::fold_window);
    return std::ranges::any_of(burst.sent, is_elsewhere) &&
           (has_copies_apart(burst.on_the_way, gap) || has_copies_apart(burst.arrived, gap));
  }

  /// Whether a hub's late copies may be a twin that left while the source was blind, or before the window.
  bool may_hide_a_twin(const Burst& burst, const Sender& sender) {
    const Time reach = burst.on_the_way.back().at() - burst.on_the_way.front().at() + usual_longest_delay;
    if (itinerary_.ends_blind()[0].find(sender.sent.at() - reach, sender.sent.at() + reach) != nullptr) return true;
    return burst.sent.size() == 1 && sender.ruling.duplicates == 0 &&
           std::ranges::none_of(burst.on_the_way, [&](const Visit& one) { return makes_copies(one.node()); });
  }

  /// Whether a copy on another carrier may have left while that carrier's tap was blind.
  bool has_an_unseen_copy(const Burst& burst) {
    return passes_abreast(route_, burst.on_the_way) && !is_multicast(route_, burst.group->flow) &&
           itinerary_.ends_blind()[0].find(burst.on_the_way.front().at() - usual_longest_delay,
                                           burst.on_the_way.back().at()) != nullptr;
  }

  const Blindness* hiding_a_twin(const Visit& sent, const Visit& next) {
    const Blindness* blind =
        itinerary_.ends_blind()[0].find(std::min(sent.at(), next.at() - usual_longest_delay), next.at());
    return blind != nullptr && itinerary_.is_unusual(sent, next) ? blind : nullptr;
  }

  /// Whether the last site saw only one side of it, and has its host.
  bool ends_at_a_hub(const Burst& burst, const Journey& journey) {
    const Visit& last = journey.back();
    return route_.on_the_way.contains(last.node()) &&
           (journey.size() < 2 || !route_.taps[last.node()].site.contains(journey[journey.size() - 2].node())) &&
           itinerary_.lives_there(burst.group->flow, last, Role::comes);
  }

  void follow(const Burst& burst, const Sender& sender, Journey on_the_way) {
    const Packet& ruling = sender.ruling;
    const Visit* arrival = sender.arrival && ruling.fate == Fate::delivered ? &*sender.arrival : nullptr;
    // One that is late in all may have been in time on each step.
    if (ruling.fate == Fate::lost && !burst.arrived.empty() && is_slow(sender.sent, burst.arrived.front()))
      arrival = &burst.arrived.front();
    Journey journey = itinerary_.trace(burst, &sender.sent, std::move(on_the_way), arrival);
    // Its host has moved to the hub where it was last seen, so it has no transit there.
    if (ruling.fate == Fate::unknown &&
        ((ruling.reason == Reason::address_moved && journey.back().role == Role::comes) ||
         ends_at_a_hub(burst, journey))) {
      journey.pop_back();
      return add_steps(burst, journey, &got_across);
    }
    // While a group changes its route, the hub may have lost it, or only have got its own copy.
    if (ruling.fate == Fate::lost && arrival == nullptr && journey.back().role == Role::comes &&
        itinerary_.customs().goes_direct(burst.group->flow)) {
      Packet unsure;
      unsure.give_up(Reason::inconclusive, only(journey.back().node()));
      journey.pop_back();
      return add_steps(burst, journey, &unsure);
    }
    const bool passes_a_hub = journey.size() > 1 && route_.on_the_way.contains(journey[1].node());
    if (passes_a_hub &&
        ((has_twins_on_the_way(burst, journey) && may_hide_a_twin(burst, sender)) || has_an_unseen_copy(burst)))
      return follow_twins(burst, {sender});
    // A twin may have left while the source was blind, and be what the hub saw.
    if (const Blindness* blind = passes_a_hub && arrival == nullptr ? hiding_a_twin(journey[0], journey[1]) : nullptr) {
      Packet unsure;
      unsure.give_up(blind->reason, blind->nodes);
      add_steps(burst, {journey.front()}, &unsure);
      journey.erase(journey.begin());
      return add_steps(burst, journey, &unsure);
    }
    if (ruling.fate == Fate::lost && ruling.later_fragments > 0) return follow_datagram(burst, journey, ruling);
    add_steps(burst, journey, &ruling);
  }

  /// False unless it is one packet with a copy on each of several carriers, and all its sightings fit that.
  bool follow_copies(const Burst& burst, const Senders& senders) {
    const auto is_one = [](const Sender& one) { return one.ruling.count == 1 && !one.ruling.is_repeat; };
    if (senders.size() < 2 || senders.size() != burst.sent.size() || burst.may_be_scattered ||
        !std::ranges::all_of(senders, is_one))
      return false;
    const std::vector<CopyStep> steps =
        trace_copies(route_, window_.slack, burst.sent, burst.on_the_way, burst.arrived);
    const auto fate_of = [](const Sender& one) { return one.ruling.fate; };
    if (steps.empty() ||
        std::cmp_not_equal(std::ranges::count(senders, Fate::delivered, fate_of), burst.arrived.size()))
      return false;
    // Any missing copy may be the one of which `wan` is least sure.
    const Packet& ruling = std::ranges::max_element(senders, {}, fate_of)->ruling;
    for (const CopyStep& step : steps) {
      using enum CopyStep::End;
      if (!is_own(step.from)) continue;
      add_step(burst, step.from, step.end == seen ? &step.to : nullptr, step.end == missing ? &ruling : &got_across);
      if (step.end == unclear) packets_of(step.from).back().give_up(Reason::identical_packets, step.from.nodes);
    }
    return true;
  }

  /// A datagram is lost on each step that drops a fragment of it, and what is left goes on as a packet of its own.
  void follow_datagram(const Burst& burst, const Journey& journey, const Packet& ruling) {
    const bool has_arrived_torn = !burst.arrived.empty() && !route_.arrivals().contains(journey.back().node());
    Packet unsure;
    Journey part;
    bool is_placed = false;
    for (const Visit& visit : journey) {
      // One tap's pieces of a datagram are listed once, however often it passes.
      const bool turns_round = !part.empty() && part.back().node() == visit.node() && has_arrived_torn;
      const bool is_torn = !part.empty() && !turns_round && route_.on_the_way.contains(visit.node()) &&
                           later_fragments(visit) < later_fragments(part.back()) && itinerary_.is_torn(visit);
      if (turns_round) unsure.give_up(Reason::inconclusive, only(visit.node()));
      if (is_torn || turns_round) add_steps(burst, std::exchange(part, {}), unsure.blamed != 0 ? &unsure : &ruling);
      is_placed |= is_torn;
      part.push_back(visit);
    }
    if (has_arrived_torn && is_placed && later_fragments(burst.arrived.front()) >= later_fragments(part.back()))
      part.push_back(burst.arrived.front());
    add_steps(burst, part, unsure.blamed != 0 ? &unsure : &ruling);
  }

  /// Twins that no site on the way saw have one leg, on which they fare as in `wan`.
  void follow_directly(const Burst& burst, const Sender& sender) {
    if (!is_own(sender.sent)) return;
    const Packet& ruling = sender.ruling;
    Journey journey{sender.sent};
    if (sender.arrival && ruling.fate == Fate::delivered) journey.push_back(*sender.arrival);
    add_steps(burst, journey, &ruling);
    Packet& packet = packets_of(sender.sent).back();
    packet.count = ruling.count;
    packet.duplicates = ruling.duplicates;
    packet.is_repeat = ruling.is_repeat;
  }

  /// The source's taps did not see it, or took it for a copy.
  void follow_stranger(const Burst& burst) {
    if (burst.on_the_way.empty()) return;
    std::optional<Visit> arrival;
    for (const Visit& copy : burst.arrived) arrival ? arrival->add_copy(copy) : void(arrival = copy);
    const bool is_torn = arrival && later_fragments(*arrival) < burst.on_the_way.front().later_fragments;
    const Journey journey =
        itinerary_.trace(burst, nullptr, burst.on_the_way, arrival && !is_torn ? &*arrival : nullptr);
    if (journey.empty()) return;
    if (ends_at_a_hub(burst, journey)) return add_steps(burst, {journey.begin(), journey.end() - 1}, &got_across);
    // It may be a slow packet, or a late copy of one that has been counted.
    const bool arrives_twice = has_copies_apart(burst.arrived, in_micros(batch::fold_window)) &&
                               !(is_single(arrival->nodes) && makes_copies(arrival->node()));
    if (burst.has_twins || arrives_twice || has_an_unseen_copy(burst) || has_twins_on_the_way(burst, journey)) {
      for (const Journey& side : sides_of(burst, journey)) add_frames(burst, side, 0, false);
    } else if (is_torn) {
      Packet unsure;
      unsure.give_up(Reason::inconclusive, only(journey.back().node()));
      follow_datagram(burst, journey, unsure);
    } else {
      add_steps(burst, journey, nullptr);
    }
  }

  /// Identical packets that were under way together. If they all arrived, each step delivered those that took it.
  void follow_twins(const Burst& burst, const Senders& senders) {
    const auto arrived = [](const Sender& one) { return one.ruling.fate == Fate::delivered; };
    const auto is_sure = [&](const Sender& one) { return !one.ruling.is_repeat || arrived(one); };
    // Of copies that went two ways, one may have been lost on a step though the packet arrived.
    const bool all_arrived = std::ranges::count_if(senders, arrived) == std::ranges::count_if(senders, is_sure) &&
                             std::ranges::any_of(senders, arrived) &&
                             (senders.size() >= burst.sent.size() || !may_have_gone_two_ways(burst));
    for (const Sender& sender : senders)
      add_twin(burst, sender.sent, sender.ruling.count, !is_sure(sender), all_arrived);
    const Journey journey =
        trace_journey(route_, itinerary_.customs(), burst.group->flow, window_.slack, &senders.front().sent,
                      burst.on_the_way, burst.arrived.empty() ? nullptr : &burst.arrived.front());
    const auto frames_in = [](const Journey& visits) {
      uint32_t frames = 0;
      for (const Visit& visit : visits) frames += 1 + visit.extra_copies;
      return frames;
    };
    const ptrdiff_t sure = std::ranges::count_if(senders, is_sure);
    // A tap's copies could make up for a twin that went another way, or that it missed.
    const auto has_all = [&](const Journey& side) {
      return all_arrived && frames_in(side) == frames_in(burst.sent) &&
             std::ranges::none_of(side, [&](const Visit& one) { return makes_copies(one.node()); });
    };
    const std::vector<Journey> sides = sides_of(burst, journey);
    for (const Journey& side : sides) {
      const NodeSet site = route_.taps[side.front().node()].site;
      const auto shows_a_gap = [&](const Journey& other) {
        return site.contains(other.front().node()) && has_all(other);
      };
      if (frames_in(side) < frames_in(burst.sent) && sure == std::ssize(senders) &&
          std::ranges::any_of(sides, shows_a_gap))
        itinerary_.note_gap(burst.sent.front(), burst.on_the_way.back(), site & route_.on_the_way);
      ptrdiff_t packets = side.front().is_guess ? 0 : 1;
      if (has_all(side)) packets = sure;
      // A repeat may be a lost packet, so it must be in the same row as those that are called delivered.
      const bool is_one_row = std::ranges::all_of(side, [&](const Visit& one) {
        return one.node() == side.front().node() && is_own(one) == is_own(side.front());
      });
      // And the one that arrived must not be one that the site missed.
      const bool sees_all = (itinerary_.leaky() & site) == 0 &&
                            itinerary_.blindness().find(burst.sent.front().at(), journey.back().at(), site) == nullptr;
      add_frames(
          burst, side, packets,
          all_arrived && !has_an_unseen_copy(burst) && ((is_one_row && sees_all) || sure == std::ssize(senders)));
    }
  }

  [[nodiscard]] bool makes_copies(Node node) const {
    return doubles_other_lanes(window_, node) || copy_lag_of(window_, node) > 0;
  }

  /// The sightings of twins at each side of each site on the way, with their roles. `journey` has them all as one.
  [[nodiscard]] std::vector<Journey> sides_of(const Burst& burst, const Journey& journey) const {
    std::vector<Journey> sides;
    for (Visit twin : burst.on_the_way) {
      const NodeSet site = route_.taps[twin.node()].site;
      const auto likeness = [&](const Visit& visit) {
        return std::tuple(site.contains(visit.node()), -std::abs(visit.hop_limit - twin.hop_limit),
                          visit.nodes.contains(twin.node()));
      };
      const Visit& alike = *std::ranges::max_element(journey, {}, likeness);
      if (!site.contains(alike.node()) || is_for_others(burst, journey, twin)) continue;
      const bool is_routed = std::ranges::any_of(
          journey, [&](const Visit& one) { return site.contains(one.node()) && one.hop_limit != alike.hop_limit; });
      const std::optional<Role> known =
          is_routed ? std::nullopt : itinerary_.customs().role_of(burst.group->flow, twin);
      twin.role = known.value_or(alike.role);
      twin.is_guess = !known && alike.is_guess;
      const auto side = std::ranges::find_if(sides, [&](const Journey& one) {
        return one.front().role == twin.role && site.contains(one.front().node());
      });
      (side != sides.end() ? *side : sides.emplace_back()).push_back(twin);
    }
    return sides;
  }

  /// The first so many of one side's frames are `packets`, and the rest are repeats.
  void add_frames(const Burst& burst, const Journey& side, ptrdiff_t packets, bool are_delivered) {
    for (const Visit& twin : side) {
      for (uint32_t frame = 0; frame <= twin.extra_copies; ++frame)
        add_twin(burst, twin, 1, packets-- <= 0, are_delivered);
      if (const uint32_t more = route_.through->unrecorded(*twin.seen); more > 0)
        add_twin(burst, twin, more, true, false);
    }
  }

  void add_twin(const Burst& burst, const Visit& from, uint32_t count, bool is_repeat, bool is_delivered) {
    if (!is_own(from)) return;
    Packet& packet = packets_of(from).emplace_back(Packet{
        .sent = from.seen, .group = burst.group, .count = count, .fate = Fate::delivered, .is_repeat = is_repeat});
    if (is_repeat || !is_delivered) packet.give_up(Reason::identical_packets, only(from.node()));
  }

  [[nodiscard]] bool is_slow(const Visit& from, const Visit& to) const {
    return to.at() - from.at() > patience_.longest_timely_delay();
  }

  void add_steps(const Burst& burst, const Journey& journey, const Packet* ruling) {
    const bool is_in_order = runs_forwards(journey, window_.slack);
    for (size_t index = 0; index < journey.size(); ++index) {
      const Visit& from = journey[index];
      if (!is_own(from) || route_.arrivals().contains(from.node())) continue;
      if (from.has_either_role) {
        add_to_both_segments(burst, from);
        continue;
      }
      add_step(burst, from, index + 1 < journey.size() ? &journey[index + 1] : nullptr, ruling, is_in_order);
    }
  }

  /// With no `to`, the ruling decides it.
  void add_step(const Burst& burst, const Visit& from, const Visit* to, const Packet* ruling, bool is_in_order = true) {
    Packet& packet = packets_of(from).emplace_back(
        Packet{.sent = from.seen, .group = burst.group, .duplicates = from.extra_copies, .fate = Fate::delivered});
    packet.later_fragments = later_fragments(from);
    if (to != nullptr && to->at() - from.at() <= window_.loss_wait + window_.slack) {
      arrive(packet, from, *to, is_in_order);
    } else if (to == nullptr && ruling != nullptr && ruling->fate == Fate::delivered) {
      packet.seen_later = true;
    } else if (await(packet, deadline_of(window_, from.at()))) {
      missing_.push_back(
          {from, packets_of(from).size() - 1, ruling != nullptr ? std::optional(*ruling) : std::nullopt});
    }
  }

  /// It began a leg or a transit, so it is among the `repeats` of each.
  void add_to_both_segments(const Burst& burst, const Visit& from) {
    const NodeSet site = route_.taps[from.node()].site & route_.on_the_way;
    const Blindness* blind = itinerary_.blindness().find(window_.begin(), window_.end(), site);
    Packet packet{.sent = from.seen, .group = burst.group, .is_repeat = true};
    blind != nullptr ? packet.give_up(blind->reason, blind->nodes) : packet.give_up(Reason::tap_missed_packets, site);
    for (Followed& followed : steps_.by_role) followed.packets.push_back(packet);
  }

  [[nodiscard]] uint8_t later_fragments(const Visit& visit) const {
    if (route_.on_the_way.contains(visit.node())) return visit.later_fragments;
    const auto blocks =
        route_.track->blocks(visit.role == Role::goes ? route_.departure_stage() : route_.arrival_stage(),
                             {visit.seen->slot, visit.seen->slot + 1});
    if (std::ranges::none_of(blocks, [](const Block& block) { return block.remarks.most_later_fragments() > 0; }))
      return 0;
    const Remark* remark = remark_on(blocks, *visit.group, *visit.seen);
    return remark != nullptr ? remark->later_fragments : 0;
  }

  void arrive(Packet& packet, const Visit& from, const Visit& to, bool is_in_order) {
    const bool is_one_site = route_.taps[from.node()].site.contains(to.node());
    const bool is_next = to.role != from.role && is_one_site == (from.role == Role::comes) &&
                         (is_one_site || !skips_a_site(route_, from.node(), to.node()));
    const Time deadline = deadline_of(window_, from.at());
    if (!await(packet, is_slow(from, to) ? deadline : std::min(std::max(from.at(), to.at()), deadline))) return;
    packet.seen_later = !is_next || !is_in_order || to.is_guess || from.is_guess;
    if (packet.seen_later) return;
    packet.arrival = to.seen;
    packet.to = only(to.node());
    packet.probes = to.nodes;
    packet.duplicates += to.extra_copies;
    if (is_slow(from, to)) packet.fate = Fate::borderline;
  }

  /// False if the window ends too soon.
  bool await(Packet& packet, Time time) {
    steps_.open_until = std::max(steps_.open_until, time);
    if (time >= patience_.closed_before()) packet.fate = Fate::pending;
    return packet.fate != Fate::pending;
  }

  /// A site whose taps saw neither side of a packet leaves two legs looking like one.
  void doubt_a_direct_leg(Packet& packet) const {
    if (packet.arrival == nullptr || (itinerary_.blindness().empty() && itinerary_.leaky() == 0)) return;
    const Node from = packet.sent->node;
    const Node to = packet.arrival->node;
    if (route_.taps[from].site.contains(to)) return;
    const int fit = affinity(route_, from, to);
    NodeSet between = 0;
    for_each_node(route_.taps[from].partners & route_.on_the_way & ~route_.taps[to].site,
                  [&](Node node) { between |= fit <= 0 || affinity(route_, from, node) >= fit ? only(node) : 0; });
    if ((between & itinerary_.leaky()) == 0 &&
        itinerary_.blindness().find(packet.sent->at() - window_.slack, packet.arrival->at() + window_.slack, between) ==
            nullptr)
      return;
    packet.arrival = nullptr;
    packet.to = 0;
    packet.seen_later = true;
    if (packet.fate == Fate::borderline) packet.give_up(Reason::inconclusive, between);
  }

  /// With some of its sightings left out, neither a packet's loss nor its delay can be put on one step.
  void doubt_own_traffic(Packet& packet) const {
    if (packet.fate == Fate::pending || !itinerary_.is_disputed(packet.group->flow)) return;
    packet = {.sent = packet.sent, .group = packet.group, .count = packet.count, .is_repeat = packet.is_repeat};
    packet.give_up(Reason::settings_differ, only(packet.sent->node));
  }

  void decide(const Missing& missing) {
    const Visit& from = missing.from;
    Packet& packet = packets_of(from)[missing.index];
    const Tap& tap = route_.taps[from.node()];
    const NodeSet ahead = from.role == Role::goes ? tap.partners : tap.site;
    const NodeSet next = (from.is_guess ? tap.partners | tap.site : ahead) & (route_.on_the_way | route_.arrivals());
    // A sighting that was taken for a packet's coming may have been its going, if the site's taps missed the first.
    const Time since = from.at() - window_.slack - (from.role == Role::comes ? copy_spacing : 0);
    const Time until = from.at() + window_.loss_wait + window_.slack;
    const Fate ruled = missing.ruling ? missing.ruling->fate : Fate::unknown;
    if (ruled == Fate::pending) {
      packet.fate = Fate::pending;
    } else if (const Blindness* blind = itinerary_.blindness().find(since, until, next)) {
      packet.give_up(blind->reason, blind->nodes);
    } else if (const NodeSet leaky = next & route_.on_the_way & (itinerary_.leaky() | noticed())) {
      packet.give_up(Reason::tap_missed_packets, leaky);
    } else if (ruled == Fate::lost) {
      packet.fate = Fate::lost;
      packet.lost_fragments = missing.ruling->lost_fragments;
    } else {
      decide_without_wan(packet, missing, next, {since, until});
    }
    if (packet.fate != Fate::lost) packet.later_fragments = 0;
  }

  /// While one of the path's ends is blind, `wan` says nothing. A step between probes that can see still loses a packet
  /// if its flow gets across there, which shows that nothing hides it.
  void decide_without_wan(Packet& packet, const Missing& missing, NodeSet next, DelayRange wait) {
    const auto& [source_blind, destination_blind] = itinerary_.ends_blind();
    const bool is_for_blindness =
        missing.ruling
            ? destination_blind.find(wait.least, wait.most, missing.ruling->blamed) != nullptr
            : source_blind.find(wait.least - window_.loss_wait, missing.from.at() + window_.slack) != nullptr;
    if (const Blindness* blind = destination_blind.find(wait.least, wait.most, next))
      return packet.give_up(blind->reason, blind->nodes);
    if (!window_.run_alike(next | only(missing.from.node()), window_.slots))
      return packet.give_up(Reason::settings_differ, next);
    if (is_for_blindness && !missing.from.is_guess && (next & noticed()) == 0 &&
        itinerary_.customs().goes_on(packet.group->flow, missing.from)) {
      const bool ends_there = (next & route_.arrivals()) != 0;
      if (ends_there) window_.require(route_.stages[destination_edges], window_.slots);
      packet.seen_later = ends_there && !packet.group->within(destination_edges, window_.slots).empty();
      packet.fate = packet.seen_later ? Fate::delivered : Fate::lost;
    } else if (missing.ruling && missing.ruling->fate == Fate::unknown) {
      packet.give_up(missing.ruling->reason, missing.ruling->blamed);
    } else {
      packet.give_up(Reason::inconclusive, next != 0 ? next : only(missing.from.node()));
    }
  }

  /// The probes that other lanes have caught missing packets (docs/leaky-taps.md).
  NodeSet noticed() {
    if (noticed_) return *noticed_;
    const auto is_caught = [&](const batch::Notice& notice) {
      using enum batch::Notice::Kind;
      return (notice.kind == misses || notice.kind == lacks_flows) && seconds_of(notice).contains(window_.second);
    };
    NodeSet nodes = 0;
    for_each_node(route_.on_the_way | route_.arrivals(), [&](Node node) {
      for (const Held& held : route_.taps[node].holdings->batches(window_.slots))
        nodes |= std::ranges::any_of(held.header->notices, is_caught) ? only(node) : 0;
    });
    return noticed_.emplace(nodes);
  }

  const Route& route_;
  Window& window_;
  Itinerary& itinerary_;
  const WanOutcomes& outcomes_;
  Patience patience_{window_};
  Steps steps_;
  std::vector<Missing> missing_;
  std::optional<NodeSet> noticed_;
};

}  // namespace

Steps follow_steps(const Route& route, Window& window, Itinerary& itinerary, const WanOutcomes& outcomes) {
  return StepFollower(route, window, itinerary, outcomes).run();
}

}  // namespace sojourn::match
