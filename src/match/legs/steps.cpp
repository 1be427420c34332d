#include "match/legs/steps.h"

#include "match/fate/loss/packet_balance.h"
#include "match/legs/copies.h"
#include "match/legs/group_steps.h"
#include "match/legs/overhearing.h"
#include "match/legs/sieve.h"
#include "match/legs/step_book.h"
#include "match/legs/twin_steps.h"
#include "match/legs/unicast_steps.h"

namespace sojourn::match {
namespace {

bool is_at(const Visit& visit, const Place& place) { return bits_of<Place>(*visit.seen) == bits_of(place); }

/// Whether each side of each site on its way has one frame, for a journey with an arrival and no departure.
bool passes_once(const Burst& burst, const Journey& journey) {
  bool is_whole = journey.size() == burst.on_the_way.size() + 1 && burst.on_the_way.size() % 2 == 0;
  for (size_t index = 0; is_whole && index < burst.on_the_way.size(); ++index) {
    const Visit& visit = journey[index];
    is_whole = (visit.role == Role::comes) == (index % 2 == 0) && !visit.is_guess && visit.extra_copies == 0 &&
               visit.later_fragments == 0 && (index % 2 == 0 || visit.hop_limit < journey[index - 1].hop_limit);
  }
  return is_whole;
}

/// Whether it left several times, and `wan` took each for one packet.
bool counts_each_copy(const Burst& burst, const RuledSenders& senders) {
  const auto is_one = [](const RuledSender& one) { return one.ruling.count == 1 && !one.ruling.is_repeat; };
  return senders.size() > 1 && senders.size() == burst.sent.size() && !burst.may_be_scattered &&
         std::ranges::all_of(senders, is_one);
}

class StepFollower {
 public:
  StepFollower(const Route& route, Window& window, Itinerary& itinerary, const WanOutcomes& outcomes)
      : route_(route), window_(window), itinerary_(itinerary), outcomes_(outcomes) {}

  Steps run() {
    // At a leaky hub, only the whole journeys of a lone sighting's flow show which side of the hub it is.
    std::vector<Burst> lone;
    Sieve sieve(route_, window_, itinerary_, outcomes_, steps_);
    itinerary_.for_each_burst(sieve.add_plain_steps(), [&](Burst& burst) {
      burst.on_the_way.size() == 1 && itinerary_.leaky() != 0 ? lone.push_back(burst) : follow(burst);
    });
    for (Burst& burst : lone) follow(burst);
    book_.close();
    sieve.add_pursuers();
    return std::move(steps_);
  }

 private:
  [[nodiscard]] bool begins_a_step(const Burst& burst) const {
    const auto own = [&](const Visit& visit) { return book_.is_own(visit); };
    return std::ranges::any_of(burst.sent, own) || std::ranges::any_of(burst.on_the_way, own);
  }

  /// False unless their times tell the twins apart, and `wan` agrees or has yet to say.
  bool follow_one_by_one(const Burst& twins) {
    if (twins.sent.size() < 2 || twins.may_be_scattered || !itinerary_.is_sound()) return false;
    std::vector<Burst> packets = itinerary_.timetable().tell_apart(twins);
    std::erase_if(packets, [&](const Burst& one) { return !begins_a_step(one); });
    const auto wan_agrees = [&](const Burst& one) {
      const auto outcome = outcomes_.find(second_of(one.sent.front().seen->slot));
      return outcome == outcomes_.end() ||
             std::ranges::any_of(outcome->second.on(*one.group), [&](const Ruling& ruling) {
               const Packet& packet = ruling.packet;
               return is_at(one.sent.front(), ruling.sent) && packet.count == 1 && packet.duplicates == 0 &&
                      !packet.is_repeat &&
                      (one.arrived.empty() ? packet.fate != Fate::delivered
                                           : ruling.arrival && is_at(one.arrived.front(), *ruling.arrival));
             });
    };
    if (packets.empty() || !std::ranges::all_of(packets, wan_agrees)) return false;
    for (Burst& one : packets) follow(one);
    return true;
  }

  /// False unless they left by circuits that cannot meet, and `wan` counted each.
  bool follow_copies_apart(const Burst& burst, const RuledSenders& senders) {
    if (!counts_each_copy(burst, senders)) return false;
    std::vector<Burst> copies = copies_apart(route_, window_.slack, burst);
    for (Burst& copy : copies) follow(copy);
    return !copies.empty();
  }

  /// False unless a hub sent it back, so that the source's taps saw it go, come and go again by another hand-off.
  bool follow_there_and_back(const Burst& burst, const RuledSenders& senders) {
    if (burst.sent.size() != 3 || burst.on_the_way.size() != 2 || burst.arrived.size() > 1 || senders.size() != 1 ||
        burst.has_twins)
      return false;
    Journey there{burst.sent[0], burst.on_the_way[0], burst.on_the_way[1]};
    const Visit& back = burst.sent[1];
    Journey onward{burst.sent[2]};
    if (back.node() != there[0].node() || onward[0].node() == back.node() || there[1].node() != there[2].node() ||
        there[2].hop_limit >= there[1].hop_limit || there[2].at() + window_.slack >= back.at())
      return false;
    there[2].role = Role::goes;
    book_.add_steps(burst, there, &got_across);
    const Packet& ruling = senders.front().ruling;
    if (ruling.fate == Fate::delivered && !burst.arrived.empty()) onward.push_back(burst.arrived.front());
    book_.add_steps(burst, onward, &ruling);
    return true;
  }

  void follow(Burst& burst) {
    if (!begins_a_step(burst) || follow_one_by_one(burst)) return;
    if (is_multicast(route_, burst.group->flow)) return groups_.follow(burst);
    const RuledSenders senders = senders_.senders_of(burst);
    if (senders.empty()) return follow_stranger(burst);
    if (follow_copies_apart(burst, senders) || follow_there_and_back(burst, senders)) return;
    if (burst.on_the_way.empty() && !burst.may_be_scattered &&
        (senders.size() > 1 || !senders.front().ruling.left_once)) {
      for (const RuledSender& sender : senders) follow_directly(burst, sender);
    } else if (follow_copies(burst, senders)) {
      return;
    } else if (const RuledSender* passing = the_one_that_passed(senders, burst)) {
      for (const RuledSender& sender : senders)
        follow(burst, sender, &sender == passing ? burst.on_the_way : Journey());
    } else {
      twins_.follow(burst, senders);
    }
  }

  /// The sender that the sightings on the way belong to, or null if several may have made them. Of copies that went
  /// over several carriers, it is the one on the carrier by which they came.
  [[nodiscard]] const RuledSender* the_one_that_passed(const RuledSenders& senders, const Burst& burst) const {
    const auto is_several = [&](const RuledSender& one) {
      // Further arrivals are a twin's, unless `wan` took them for copies.
      const bool has_company = one.arrival &&
                               one.sent.extra_copies + one.arrival->extra_copies > one.ruling.duplicates &&
                               burst.arrived.size() + burst.sent.size() > 2;
      const bool is_unplaced = burst.may_be_scattered && !one.arrival;
      return one.ruling.count > 1 || one.ruling.is_repeat || one.ruling.stands_in || has_company || is_unplaced ||
             may_be_a_thinned_run(burst, one);
    };
    if (std::ranges::any_of(senders, is_several)) return nullptr;
    if (burst.on_the_way.empty()) return &senders.front();
    if (senders.size() == 1) return twins_.may_have_gone_two_ways(burst) ? nullptr : &senders.front();
    if (twins_.has_copies_apart(burst.on_the_way, -1)) return nullptr;
    const Node first = std::ranges::max_element(burst.on_the_way, {}, &Visit::hop_limit)->node();
    const auto fit = [&](const RuledSender& one) { return affinity(route_, one.sent.node(), first); };
    const RuledSender& best = *std::ranges::max_element(senders, {}, fit);
    if (std::ranges::count(senders, fit(best), fit) > 1) return nullptr;
    // `wan` gives each copy the arrival on its own carrier, which a hub need not keep to.
    const Node last = std::ranges::min_element(burst.on_the_way, {}, &Visit::hop_limit)->node();
    const auto fits_better = [&](const Visit& other) {
      return affinity(route_, last, other.node()) > (best.arrival ? affinity(route_, last, best.arrival->node()) : 0);
    };
    return std::ranges::any_of(burst.arrived, fits_better) ? nullptr : &best;
  }

  /// Whether a hub's copies may be the rest of a run that the source's tap missed. That tap was then blind, or
  /// `wan` doubts it, or neither times the packet nor counts its copies.
  [[nodiscard]] bool may_be_a_thinned_run(const Burst& burst, const RuledSender& sender) const {
    const Packet& ruling = sender.ruling;
    const bool is_doubted = doubts_the_source(burst, ruling) || (ruling.fate == Fate::delivered && !sender.arrival &&
                                                                 burst.sent.size() == 1 && ruling.duplicates == 0);
    const auto is_a_run = [&](const Visit& one) {
      return one.extra_copies > 1 || (one.extra_copies > 0 && !twins_.makes_copies(one.node()));
    };
    const Time left = sender.sent.at();
    return std::ranges::any_of(burst.on_the_way, is_a_run) &&
           (is_doubted ||
            itinerary_.ends_blind()[0].find(left - copy_spacing, left + copy_spacing, sender.sent.nodes) != nullptr);
  }

  /// Whether a probe's copies came too long after its visit's first sighting to be a mirror's.
  [[nodiscard]] bool has_twins_on_the_way(const Burst& burst, const Journey& journey) const {
    return std::ranges::any_of(burst.on_the_way, [&](const Visit& one) {
      return std::ranges::none_of(journey, [&](const Visit& visit) {
        return visit.nodes.contains(one.node()) && one.hop_limit <= visit.hop_limit &&
               std::abs(one.at() - visit.at()) <= in_micros(batch::fold_window);
      });
    });
  }

  /// Whether a hub's late copies may be a twin that left while the source was blind, or before the window.
  bool may_hide_a_twin(const Burst& burst, const RuledSender& sender) {
    const Time reach = burst.on_the_way.back().at() - burst.on_the_way.front().at() + usual_longest_delay;
    if (itinerary_.ends_blind()[0].find(sender.sent.at() - reach, sender.sent.at() + reach) != nullptr) return true;
    Journey at_plain_taps;
    std::ranges::copy_if(burst.on_the_way, std::back_inserter(at_plain_taps),
                         [&](const Visit& one) { return !twins_.makes_copies(one.node()); });
    return burst.sent.size() == 1 && sender.ruling.duplicates == 0 &&
           (at_plain_taps.size() == burst.on_the_way.size() || has_two_alike(at_plain_taps));
  }

  /// Whether `wan` gave up on a unicast packet that was seen to leave once, for the sake of the source's taps alone.
  [[nodiscard]] bool doubts_the_source(const Burst& burst, const Packet& ruling) const {
    return burst.sent.size() == 1 && ruling.fate == Fate::unknown && ruling.blamed != 0 &&
           (ruling.blamed & ~route_.departures()) == 0;
  }

  /// Whether a hub had it over two carriers, where the source may have missed one of them unawares.
  [[nodiscard]] bool has_a_missed_copy(const Burst& burst, const Packet& ruling) const {
    return doubts_the_source(burst, ruling) && passes_abreast(route_, burst.on_the_way) &&
           (twins_.has_copies_apart(burst.on_the_way, 2 * window_.slack) ||
            twins_.has_copies_apart(burst.arrived, in_micros(batch::fold_window)));
  }

  const Blindness* hiding_a_twin(const Visit& sent, const Visit& next) {
    const Blindness* blind =
        itinerary_.ends_blind()[0].find(std::min(sent.at(), next.at() - usual_longest_delay), next.at());
    return blind != nullptr && itinerary_.is_unusual(sent, next) ? blind : nullptr;
  }

  /// Set if what the first hub saw may be a twin that the source's taps missed.
  std::optional<Packet> doubt_of_a_missed_twin(const Burst& burst, const Journey& journey, const Packet& ruling) {
    const bool is_early = journey[1].at() + window_.slack < journey[0].at();
    if (!is_early && route_.arrivals().contains(journey.back().node())) return std::nullopt;
    Packet unsure;
    if (const Blindness* blind = hiding_a_twin(journey[0], journey[1])) {
      unsure.mark_unknown(blind->reason, blind->nodes);
    } else if (doubts_the_source(burst, ruling) && !burst.arrived.empty() &&
               itinerary_.is_unusual(journey[0], journey[1])) {
      unsure.mark_unknown(ruling.reason, ruling.blamed);
    } else if (is_early && itinerary_.is_an_earlier_twin(*journey[1].seen, *journey[0].seen)) {
      unsure.mark_unknown(Reason::inconclusive, journey[0].nodes);
    } else {
      return std::nullopt;
    }
    return unsure;
  }

  /// Whether the last site saw only one side of it, and has its host.
  bool ends_at_a_hub(const Burst& burst, const Journey& journey) {
    const Visit& last = journey.back();
    return route_.on_the_way.contains(last.node()) &&
           (journey.size() < 2 || !route_.taps[last.node()].site.contains(journey[journey.size() - 2].node())) &&
           itinerary_.lives_there(burst.group->flow, last, Role::comes) &&
           !itinerary_.was_to_cross(burst.group->flow, journey);
  }

  /// For a packet that ended at the hub to which its host has moved. Unless answers date the move, the hub may have
  /// dropped it just before.
  void doubt_its_transit(const Burst& burst, const Journey& journey) {
    const Visit& last = journey.back();
    if (route_.on_the_way.contains(last.node()) && !itinerary_.answers_date_the_move(burst.group->flow, last))
      book_.add_doubt(burst, last, {.reason = Reason::address_moved, .nodes = only(last.node())}, true, nullptr);
  }

  void follow(const Burst& burst, const RuledSender& sender, Journey on_the_way) {
    const Packet& ruling = sender.ruling;
    const Visit* arrival = sender.arrival && ruling.fate == Fate::delivered ? &*sender.arrival : nullptr;
    // One that is late in all may have been in time on each step.
    if (ruling.fate == Fate::lost && !burst.arrived.empty() && book_.is_slow(sender.sent, burst.arrived.front()))
      arrival = &burst.arrived.front();
    // `wan` could not pair it with its arrival, but a hub's sighting could be.
    if (ruling.fate == Fate::unknown && burst.arrived.size() == 1 && burst.arrived.front().group != burst.group &&
        !on_the_way.empty())
      arrival = &burst.arrived.front();
    Journey journey = itinerary_.trace(burst, &sender.sent, std::move(on_the_way), arrival);
    // Its host has moved to the hub where it was last seen, so it has no transit there.
    if (ruling.fate == Fate::unknown &&
        ((ruling.reason == Reason::address_moved && journey.back().role == Role::comes &&
          !itinerary_.was_to_cross(burst.group->flow, journey)) ||
         ends_at_a_hub(burst, journey))) {
      const bool is_torn = route_.on_the_way.contains(journey.back().node()) && itinerary_.is_torn(journey.back());
      const bool is_late = journey.size() > 1 && book_.is_slow(journey[journey.size() - 2], journey.back());
      doubt_its_transit(burst, journey);
      journey.pop_back();
      return book_.add_steps(burst, journey, is_torn || is_late ? &ruling : &got_across);
    }
    const bool passes_a_hub = journey.size() > 1 && route_.on_the_way.contains(journey[1].node());
    if (passes_a_hub && ((has_twins_on_the_way(burst, journey) && may_hide_a_twin(burst, sender)) ||
                         twins_.has_an_unseen_copy(burst) || has_a_missed_copy(burst, ruling)))
      return twins_.follow(burst, {sender});
    // What the hub saw on another carrier may be a copy that the source missed.
    if (passes_a_hub && doubts_the_source(burst, ruling) && ruling.blamed != sender.sent.nodes &&
        journey[1].role == Role::comes && best_affinity(route_, journey[0].nodes, journey[1].nodes) < 0) {
      book_.add_steps(burst, {journey.front()}, &ruling);
      return follow_stranger(burst);
    }
    if (const auto unsure = passes_a_hub ? doubt_of_a_missed_twin(burst, journey, ruling) : std::nullopt) {
      book_.add_steps(burst, {journey.front()}, &*unsure);
      journey.erase(journey.begin());
      // The one that the source saw may have gone direct.
      if (arrival != nullptr && itinerary_.may_come_direct(*arrival)) journey.pop_back();
      return void(book_unicast(book_, itinerary_, burst, journey, &*unsure));
    }
    if (ruling.fate == Fate::lost && may_end_with_a_taps_copy(burst, journey)) {
      Packet unsure;
      unsure.mark_unknown(Reason::inconclusive, only(journey.back().node()));
      book_.add_twin(burst, journey.back(), 1, true, false);
      journey.pop_back();
      return book_.add_steps(burst, journey, &unsure);
    }
    if (ruling.fate == Fate::lost && ruling.later_fragments > 0) return datagrams_.follow(burst, journey, ruling);
    if (book_unicast(book_, itinerary_, burst, journey, &ruling)) doubt_the_arrival(journey);
  }

  /// A mirror's copy may have a lower hop limit, so that a packet which never reached a hub's other tap seems to have
  /// turned round. One that did would have left more than two frames at a tap that makes copies.
  [[nodiscard]] bool may_end_with_a_taps_copy(const Burst& burst, const Journey& journey) const {
    if (journey.size() < 3) return false;
    const Visit& last = journey.back();
    const Visit& coming = journey[journey.size() - 2];
    return last.role == Role::goes && coming.node() == last.node() && coming.extra_copies + last.extra_copies == 0 &&
           std::ranges::count(burst.on_the_way, last.node(), &Visit::node) == 2 &&
           (itinerary_.customs().mates_of(last.node()) & ~last.nodes) != 0 && twins_.makes_copies(last.node());
  }

  /// For a journey that has just been booked. The last leg may have lost the packet, while a twin left unseen and went
  /// direct.
  void doubt_the_arrival(const Journey& journey) {
    if (journey.size() < 2 || !route_.arrivals().contains(journey.back().node())) return;
    const Visit& from = journey[journey.size() - 2];
    if (!route_.on_the_way.contains(from.node()) || !book_.is_own(from)) return;
    Packet& packet = book_.packets_of(from).back();
    const Blindness* blind = packet.arrival != nullptr ? hiding_a_twin(from, journey.back()) : nullptr;
    if (blind == nullptr || !itinerary_.may_come_direct(journey.back())) return;
    packet = {.sent = packet.sent, .group = packet.group};
    packet.mark_unknown(blind->reason, blind->nodes);
  }

  /// False unless it is one packet with a copy on each of several carriers, and all its sightings fit that.
  bool follow_copies(const Burst& burst, const RuledSenders& senders) {
    const auto fate_of = [](const RuledSender& one) { return one.ruling.fate; };
    const bool wan_knows_all =
        counts_each_copy(burst, senders) &&
        std::cmp_equal(std::ranges::count(senders, Fate::delivered, fate_of), burst.arrived.size());
    if (!wan_knows_all && !is_one_packet(burst, senders)) return false;
    const Copies copies = trace_copies(route_, window_, window_.slack, burst, itinerary_.blind_as_it_left(burst));
    if (!wan_knows_all && (!copies.are_clean || (copies.are_apart && !itinerary_.has_copies()))) return false;
    const auto is_spare = [&](const CopyStep& step, const Packet& ruling) {
      const auto was_passed_on = [&](const CopyStep& other) {
        return step.from.role == Role::comes && other.from.role == Role::goes &&
               route_.taps[step.from.node()].site.contains(other.from.node());
      };
      return ruling.fate == Fate::delivered ||
             (!wan_knows_all && (ruling.is_repeat || std::ranges::any_of(copies.steps, was_passed_on)));
    };
    const auto is_doubtful = [&](const CopyStep& step) {
      return !wan_knows_all && !copies.are_apart && beside(copies, step).has_value();
    };
    if (copies.steps.empty() || !(wan_knows_all || copies.are_apart || std::ranges::any_of(copies.steps, is_doubtful)))
      return false;
    // Any missing copy may be the one of which `wan` is least sure.
    const Packet& ruling = std::ranges::max_element(senders, {}, fate_of)->ruling;
    for (const CopyStep& step : copies.steps) {
      using enum CopyStep::End;
      if (!book_.is_own(step.from)) continue;
      if (const auto why = doubt_of_its_side(itinerary_, burst, step.from, window_.slack)) {
        book_.add_to_both_segments(burst, step.from, *why);
        continue;
      }
      if (step.end == seen && doubt_of_its_side(itinerary_, burst, step.to, window_.slack)) {
        book_.add_step(burst, step.from, nullptr, &got_across);
      } else if (is_doubtful(step) && !is_its_own_frame(burst, step.from, *beside(copies, step))) {
        book_.add_twin(burst, step.from, 1, true, false);
      } else if (step.end == seen && is_torn_on(burst, step)) {
        book_.add_step(burst, step.from, nullptr, ruling.fate == Fate::delivered ? nullptr : &ruling);
      } else if (step.end == missing && is_spare(step, ruling)) {
        book_.add_spare_copy(burst, step.from);
      } else {
        book_.add_step(burst, step.from, step.end == seen ? &step.to : nullptr,
                       step.end == missing ? &ruling : &got_across);
      }
      if (step.end == unclear)
        book_.packets_of(step.from).back().mark_unknown(Reason::identical_packets, step.from.nodes);
    }
    return true;
  }

  bool is_torn_on(const Burst& burst, const CopyStep& step) {
    return book_.later_fragments(step.to) < book_.later_fragments(step.from) &&
           (route_.on_the_way.contains(step.to.node()) ? itinerary_.is_torn(step.to)
                                                       : datagrams_.arrives_torn(burst, step.to));
  }

  /// Whether its sightings can only be copies of one packet, however `wan` counted them.
  [[nodiscard]] bool is_one_packet(const Burst& burst, const RuledSenders& senders) const {
    const auto is_plain = [](const RuledSender& one) {
      return one.ruling.count == 1 && one.ruling.later_fragments == 0;
    };
    // Beside a blind tap, a hub's going would pass for another copy's coming.
    const Time left = burst.sent.front().at();
    return itinerary_.blindness().find(left - window_.slack, left + usual_longest_delay + window_.slack) == nullptr &&
           !burst.has_twins && std::ranges::all_of(senders, is_plain) &&
           burst.sent.back().at() - burst.sent.front().at() <= in_micros(batch::fold_window) + window_.slack;
  }

  /// For a missing leg: the tap of a copy that left the same site by another carrier, and got across. The leg's own
  /// carrier may be dead, or its tap may see that one's frames.
  [[nodiscard]] std::optional<Node> beside(const Copies& copies, const CopyStep& step) const {
    if (step.from.role != Role::goes || step.end != CopyStep::End::missing) return std::nullopt;
    const Tap& tap = route_.taps[step.from.node()];
    const auto is_beside_it = [&](const CopyStep& other) {
      return other.from.role == Role::goes && other.end == CopyStep::End::seen &&
             tap.site.contains(other.from.node()) && affinity(route_, step.from.node(), other.to.node()) < 0;
    };
    const auto other = std::ranges::find_if(copies.steps, is_beside_it);
    return other != copies.steps.end() ? std::optional(other->from.node()) : std::nullopt;
  }

  bool is_its_own_frame(const Burst& burst, const Visit& visit, Node other) {
    const auto [deaf, is_new] = deaf_.try_emplace({visit.node(), other});
    if (is_new) deaf->second = is_deaf_to(route_, window_.slots, visit.node(), other);
    return deaf->second || (itinerary_.has_copies() && itinerary_.customs().goes_on(burst.group->flow, visit));
  }

  /// Twins that no site on the way saw have one leg, on which they fare as in `wan`.
  void follow_directly(const Burst& burst, const RuledSender& sender) {
    const Packet& ruling = sender.ruling;
    const Visit* arrival = sender.arrival && ruling.fate == Fate::delivered ? &*sender.arrival : nullptr;
    const Journey journey = itinerary_.put_in_order(burst, &sender.sent, {}, arrival);
    if (!book_.is_own(journey.front())) return;
    book_.add_steps(burst, journey, &ruling);
    Packet& packet = book_.packets_of(sender.sent).back();
    packet.count = ruling.count;
    packet.duplicates = ruling.duplicates;
    packet.is_repeat = ruling.is_repeat;
  }

  /// A stranger's two frames at a tap that makes copies are one passing. One that the hub bridged would have left more.
  [[nodiscard]] Journey as_one_passing(const Burst& burst) const {
    const Journey& frames = burst.on_the_way;
    if (!burst.sent.empty() || frames.size() != 2 || frames_in(frames) != 2 || !has_two_alike(frames) ||
        !twins_.makes_copies(frames[0].node()))
      return frames;
    Journey one{frames[0]};
    one[0].add_copy(frames[1]);
    return one;
  }

  /// For a stranger that sound taps saw only leave a hub. The hub has held it since before the window, or a host
  /// there sent it. Its address does not tell which, since many hosts may share one, but its flow's later packets do.
  bool may_have_begun_at_a_hub(const Burst& burst, const Journey& journey) {
    const Visit& first = journey.front();
    // Two taps that see each other's frames make its leaving look like a bridge.
    const bool seems_bridged = journey.size() > 1 && journey[1].role == Role::goes &&
                               journey[1].node() != first.node() && journey[1].hop_limit == first.hop_limit;
    const Time since = first.at() - usual_longest_delay - window_.slack;
    if (!burst.sent.empty() || !(seems_bridged || (first.role == Role::goes && itinerary_.hubs_see_all())) ||
        itinerary_.ends_blind()[0].find(since, first.at() + window_.slack) != nullptr)
      return false;
    if (!last_departures_) {
      last_departures_.emplace();
      for (const Block& block : route_.track->blocks(route_.departure_stage(), window_.slots)) {
        for (const Group* group : block.groups) (*last_departures_)[group->flow] = block.slot;
      }
    }
    const auto last = last_departures_->find(burst.group->flow);
    // A host's old place still answers while the first questions reach its new one.
    return last == last_departures_->end() || last->second <= slot_holding(first.at() + usual_longest_delay);
  }

  /// For a stranger that seems to have begun at a hub. If nothing saw it again, the source's tap may instead have
  /// missed it unawares, and the hub have dropped it.
  void doubt_a_lone_coming(const Burst& burst) {
    const Visit& frame = burst.on_the_way.front();
    if (burst.on_the_way.size() == 1 && burst.arrived.empty() &&
        itinerary_.customs().usual_role_of(frame) != Role::goes &&
        !itinerary_.lives_there(burst.group->flow, frame, Role::goes))
      book_.add_doubt(burst, frame, {.reason = Reason::inconclusive, .nodes = route_.departures()}, true, nullptr);
  }

  /// The source's taps did not see it, or took it for a copy.
  void follow_stranger(const Burst& burst) {
    if (burst.on_the_way.empty()) return;
    std::optional<Visit> arrival;
    for (const Visit& copy : burst.arrived) arrival ? arrival->add_copy(copy) : void(arrival = copy);
    const bool is_torn = arrival && datagrams_.arrives_torn(burst, *arrival);
    const Journey journey =
        itinerary_.trace(burst, nullptr, as_one_passing(burst), arrival && !is_torn ? &*arrival : nullptr);
    if (journey.empty()) return doubt_a_lone_coming(burst);
    if (ends_at_a_hub(burst, journey)) {
      doubt_its_transit(burst, journey);
      return book_.add_steps(burst, {journey.begin(), journey.end() - 1}, &got_across);
    }
    const bool arrives_twice = twins_.has_copies_apart(burst.arrived, in_micros(batch::fold_window)) &&
                               !(is_single(arrival->nodes) && twins_.makes_copies(arrival->node()));
    // With no departure to count them by, one tap's copies may be identical packets that were sent back to back.
    const bool may_be_a_run = journey.front().extra_copies > 0 && is_single(journey.front().nodes);
    // It may be a slow packet, or a late copy of one that has been counted.
    if (burst.has_twins || (arrives_twice && !passes_once(burst, journey)) || twins_.has_an_unseen_copy(burst) ||
        has_twins_on_the_way(burst, journey) || may_be_a_run) {
      for (const Journey& side : twins_.sides_of(burst, journey)) twins_.add_frames(burst, side, 0, false);
    } else if (may_have_begun_at_a_hub(burst, journey)) {
      for (const Visit& visit : journey) {
        if (route_.on_the_way.contains(visit.node()))
          book_.add_doubt(burst, visit, {.reason = Reason::inconclusive, .nodes = only(visit.node())}, true, nullptr);
      }
    } else if (arrives_twice) {
      // Only its last leg is in doubt.
      for (size_t index = 0; index + 2 < journey.size(); ++index) {
        if (book_.is_own(journey[index])) book_.add_step(burst, journey[index], &journey[index + 1], nullptr);
      }
      book_.add_twin(burst, journey[journey.size() - 2], 1, false, false);
    } else if (is_torn) {
      Packet unsure;
      unsure.mark_unknown(Reason::inconclusive, only(journey.back().node()));
      datagrams_.follow(burst, journey, unsure);
    } else if (book_unicast(book_, itinerary_, burst, journey, nullptr)) {
      doubt_the_arrival(journey);
    }
  }

  const Route& route_;
  Window& window_;
  Itinerary& itinerary_;
  const WanOutcomes& outcomes_;
  std::map<std::pair<Node, Node>, bool> deaf_;  // What is_deaf_to() has said.
  std::optional<boost::unordered_flat_map<FlowId, Slot>> last_departures_;
  Steps steps_;
  StepBook book_{route_, window_, itinerary_, steps_};
  DatagramFollower datagrams_{route_, window_, itinerary_, book_};
  SenderFinder senders_{route_, window_, outcomes_, steps_, book_, datagrams_};
  TwinSteps twins_{route_, window_, itinerary_, book_};
  GroupFollower groups_{window_, itinerary_, outcomes_, steps_, book_, datagrams_};
};

}  // namespace

const WanOutcome* Steps::consult(const WanOutcomes& outcomes, const Window& window, Second second) {
  const auto outcome = outcomes.find(second);
  if (outcome == outcomes.end()) {
    unheard.insert(second);
    return nullptr;
  }
  open_until = std::max(open_until, time_of(outcome->second.horizon) - window.slack - copy_spacing - 1);
  return &outcome->second;
}

Steps follow_steps(const Route& route, Window& window, Itinerary& itinerary, const WanOutcomes& outcomes) {
  // A packet that seemed to go direct may have passed a tap that turns out to leak.
  for (NodeSet leaky = itinerary.leaky();; leaky = itinerary.leaky()) {
    Steps steps = StepFollower(route, window, itinerary, outcomes).run();
    if (itinerary.leaky() == leaky) return steps;
  }
}

}  // namespace sojourn::match
