#include "match/fate/loss/whereabouts.h"

#include <cmath>

#include "match/fate/loss/far_names.h"
#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {
namespace {

Stage last_listener(const Window& window, bool everywhere) { return everywhere ? window.to - 1 : window.from; }

bool lack_places(const Window& window, SlotRange slots, bool everywhere) {
  const Route& route = window.route;
  bool reported = Volumes::are_reported(*route.track, window.from, slots) &&
                  Volumes::are_reported(*route.track, window.to, slots) &&
                  Volumes::are_reported(*route.reverse, opposite(window.to), slots);
  for (Stage stage = window.from; stage <= last_listener(window, everywhere); ++stage)
    reported &= Volumes::are_reported(*route.reverse, opposite(stage), slots);
  return !reported;
}

bool is_source(packet::Place place) { return place >= packet::places_of_a_kind; }

}  // namespace

Whereabouts::Whereabouts(const Window& window, SlotRange slots, bool everywhere)
    : slots_(slots),
      trip_((usual_longest_delay + window.slack) / slot_time + 1),
      by_samples_(lack_places(window, slots, everywhere)),
      sent_(*window.route.track, window.from, slots, by_samples_),
      arrived_(far_volumes(window, *window.route.track, slots, by_samples_)),
      left_(far_volumes(window, *window.route.reverse, slots, by_samples_)),
      far_blind_(window.blindness(window.to, slots)) {
  for (Stage stage = window.from; stage <= last_listener(window, everywhere); ++stage)
    heard_.emplace_back(*window.route.reverse, opposite(stage), slots, by_samples_);
}

Silence Whereabouts::silence_of(const Address& host, SlotRange within, bool to_the_end) const {
  const Series& sent = sent_[to_subnet(host)];
  const Series& arrived = arrived_[to_subnet(host)];
  // Later packets may be on their way.
  const Slot due_end = slots_.end - trip_;
  int64_t lead = -trickle * arrived.sum(to_the_end ? SlotRange{due_end, slots_.end}
                                                   : SlotRange{slots_.begin, slots_.begin + trip_});
  int64_t best_lead = 1;
  Silence best;
  Silence run;
  for (Slot step = 0; step < due_end - slots_.begin; ++step) {
    const Slot slot = to_the_end ? due_end - 1 - step : slots_.begin + step;
    // Packets that expire on the way would pass for a silence, even while the others arrive.
    if (!within.contains(slot)) break;
    run.slots = to_the_end ? SlotRange{slot, slots_.end} : SlotRange{slots_.begin, slot + 1};
    run.asked += sent[slot];
    run.asked_alone += singled_out(host, slot);
    lead += sent[slot] - trickle * arrived[to_the_end ? slot : slot + trip_];
    if (lead >= best_lead) std::tie(best, best_lead) = std::pair(run, lead);
  }
  return best;
}

/// How many more packets it would have got from the slot had it fared like the others, if it got next to none and they
/// crossed from before the slot until after.
int64_t Whereabouts::singled_out(const Address& host, Slot slot) const {
  const Series& arrived = arrived_[to_subnet(host)];
  const int64_t sent = sent_[to_subnet(host)][slot];
  const auto others_cross = [&](Slot at) {
    return (arrived_.all()[at] - arrived[at]) * trickle > sent_.all()[slot] - sent;
  };
  const auto may_cross = [&](Slot at) {
    return others_cross(at) || far_blind_.find(time_of(at), time_of(at + 1)) != nullptr;
  };
  if (2 * arrived.sum({slot, slot + trip_ + 1}) > sent || !may_cross(slot - 1) || !others_cross(slot) ||
      (!may_cross(slot + trip_) && sent_.all()[slot + trip_] > 0))
    return 0;
  const int64_t crossed = arrived_.all()[slot] - arrived[slot];
  return std::lround(static_cast<double>(sent) * static_cast<double>(crossed) /
                     static_cast<double>(std::max(crossed, sent_.all()[slot] - sent)));
}

bool Whereabouts::is_overtaken(const Address& host) const {
  const Series& sent = sent_[to_subnet(host)];
  for (Slot slot = slots_.begin; slot < slots_.end; ++slot) {
    if (sent[slot] > 0 && arrived_.all().sum({slot + 1, slot + trip_ + 1}) * trickle > sent_.all()[slot]) return true;
  }
  return false;
}

int64_t Whereabouts::strangers(packet::Place source, SlotRange slots, bool sure) const {
  int64_t most = 0;
  for (const Volumes& stage : heard_) {
    int64_t heard = 0;
    for (Slot slot = slots.begin + trip_; slot < slots.end; ++slot) {
      if (!sure || far_blind_.find(time_of(slot - trip_), time_of(slot + 1)) == nullptr) heard += stage[source][slot];
    }
    most = std::max(most, heard);
  }
  return left_[source].sum(slots) * trickle <= most ? most : 0;
}

bool Whereabouts::answers_another_way(const Address& host, SlotRange silent) const {
  const SlotRange rest =
      silent.end == slots_.end ? SlotRange{slots_.begin, silent.begin} : SlotRange{silent.end + trip_, slots_.end};
  return 2 * arrived_[to_subnet(host)].sum(rest) > sent_[to_subnet(host)].sum(rest) &&
         strangers(from_subnet(host), rest) >= least_answers;
}

bool Whereabouts::sees_the_way_back(const Address& host) const {
  return left_.all().peak() > 0 || heard_from_others(host).sum(slots_) < least_answers;
}

bool Whereabouts::hears_a_gateway(const Address& host, SlotRange silent, bool sure) const {
  const Series& sent = sent_[to_subnet(host)];
  for (const auto& [place, heard] : heard_.front().by_place()) {
    if (!is_source(place) || strangers(place, silent, sure) < least_answers) continue;
    for (Slot slot = silent.begin; slot < silent.end; ++slot) {
      if (sent[slot] > 0 && heard[slot] * trickle >= sent[slot]) return true;
    }
  }
  return false;
}

bool Whereabouts::hears_nobody(const Address& host, SlotRange silent) const {
  const Series& sent = sent_[to_subnet(host)];
  for (Slot slot = silent.begin, mute = 0; slot < silent.end; ++slot) {
    mute = sent[slot - trip_] > 0 && heard_.front().all()[slot] == 0 ? mute + 1 : 0;
    if (mute == slots_per_second) return heard_from_others(host).peak() >= least_answers;
  }
  return false;
}

Series Whereabouts::heard_from_others(const Address& host) const {
  Series others(slots_);
  for (const auto& [place, heard] : heard_.front().by_place()) {
    if (!is_source(place) || place == from_subnet(host) || place == packet::place_of(host, packet::host_place))
      continue;
    for (Slot slot = slots_.begin; slot < slots_.end; ++slot) others.add(slot, heard[slot]);
  }
  return others;
}

}  // namespace sojourn::match
