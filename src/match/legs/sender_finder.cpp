#include "match/legs/sender_finder.h"

namespace sojourn::match {

RuledSenders SenderFinder::senders_of(const Burst& burst) {
  RuledSenders senders;
  for (std::optional<Second> asked; const Visit& sent : burst.sent) {
    const Second second = second_of(sent.seen->slot);
    if (asked && second <= *asked) continue;
    asked = second;
    const WanOutcome* wan = steps_.consult(outcomes_, window_, second);
    if (wan == nullptr) {
      // Twins may go on for seconds, and each of those needs a provisional row.
      if (burst.sent.size() > 1 || burst.arrived.empty())
        senders.push_back({sent, std::nullopt, {.fate = Fate::pending, .is_repeat = burst.sent.size() > 1}});
      continue;
    }
    for (const Ruling& ruling : wan->on(*burst.group)) {
      const Visit* left = find_at(burst.sent, ruling.sent);
      const Visit* came = ruling.arrival ? find_at(burst.arrived, *ruling.arrival) : nullptr;
      if (left != nullptr)
        senders.push_back({*left, came != nullptr ? std::optional(*came) : std::nullopt, ruling.packet});
    }
    if (burst.sent.size() > 1) add_if_plain(burst, sent, *wan, senders);
  }
  if (senders.empty() && burst.sent.size() == 1 && !burst.arrived.empty())
    senders.push_back({burst.sent.front(), burst.arrived.front(), {.fate = Fate::delivered, .left_once = true}});
  if (senders.empty() && arrived_translated(burst))
    senders.push_back({burst.sent.front(), std::nullopt, {.fate = Fate::delivered, .left_once = true}});
  doubt_stand_ins(burst, senders);
  if (senders.size() == 1) add_thinned_twins(burst, senders);
  if (senders.size() == 1) {
    take_swapped_arrival(burst, senders.front());
    add_copies(burst, senders.front());
  }
  return senders;
}

/// `wan` may call one twin delivered in the place of another, which is in another burst with their arrival.
void SenderFinder::doubt_stand_ins(const Burst& burst, RuledSenders& senders) {
  const auto is_delivered = [](const RuledSender& one) { return one.ruling.fate == Fate::delivered; };
  if (!burst.has_twins || std::cmp_less_equal(std::ranges::count_if(senders, is_delivered), frames_in(burst.arrived)))
    return;
  for (RuledSender& one : senders) {
    if (is_delivered(one) && one.ruling.stands_in) one.ruling.mark_unknown(Reason::identical_packets, one.sent.nodes);
  }
}

/// Another second's `wan` has no ruling on a twin that its own rate passed over. That is no copy of this one.
void SenderFinder::add_thinned_twins(const Burst& burst, RuledSenders& senders) {
  const RuledSender ruled = senders.front();
  if (ruled.ruling.left_once || ruled.ruling.duplicates > 0) return;
  for (const Visit& sent : burst.sent) {
    if (sent.node() == ruled.sent.node() && second_of(sent.seen->slot) != second_of(ruled.sent.seen->slot))
      senders.push_back({sent, std::nullopt, {.fate = Fate::unknown, .is_repeat = true}});
  }
}

/// For a packet with no ruling and no arrival. `wan` then paired it with one under other headers, which this longer
/// window has left unpaired. That one has its core.
bool SenderFinder::arrived_translated(const Burst& burst) {
  const auto wan = outcomes_.find(window_.second);
  if (burst.sent.size() != 1 || !book_.is_own(burst.sent.front()) || burst.has_twins || wan == outcomes_.end() ||
      wan->second.horizon == earliest_slot || !wan->second.on(*burst.group).empty())
    return false;
  const auto core_of = [&](const Group& group, Stage stage) {
    return packet::core_of(route_.track->groups().digest_of(group, group.within(stage, window_.slots).front()));
  };
  if (!arrived_cores_) {
    arrived_cores_.emplace();
    for (const Block& block : route_.track->blocks(route_.arrival_stage(), window_.slots)) {
      for (const Group* group : block.groups) arrived_cores_->insert(core_of(*group, route_.arrival_stage()));
    }
  }
  return arrived_cores_->contains(core_of(*burst.group, route_.departure_stage()));
}

/// If a twin went over two carriers, `wan` looked for this one only on its own. The hub shows that it changed them.
void SenderFinder::take_swapped_arrival(const Burst& burst, RuledSender& sender) {
  if (sender.ruling.fate != Fate::lost || burst.on_the_way.empty() || burst.arrived.empty()) return;
  const Visit& arrival = burst.arrived.front();
  if (affinity(route_, sender.sent.node(), arrival.node()) >= 0 || book_.is_slow(sender.sent, arrival) ||
      is_seen_twice(burst) || arrival.at() + window_.slack < burst.on_the_way.back().at() ||
      book_.later_fragments(arrival) < book_.later_fragments(sender.sent) || datagrams_.arrives_torn(burst, arrival))
    return;
  sender.arrival = arrival;
  sender.ruling.fate = Fate::delivered;
}

/// `wan` keeps no ruling on a packet that arrived and had no twin in its window, which may be shorter than this one.
void SenderFinder::add_if_plain(const Burst& burst, const Visit& sent, const WanOutcome& wan,
                                RuledSenders& senders) const {
  const SlotRange read{full_window(second_of(sent.seen->slot), window_.loss_wait, 0).begin, wan.horizon};
  const auto was_read = [&](const Visit& one) { return read.contains(one.seen->slot); };
  const auto arrival = std::ranges::find_if(burst.arrived, was_read);
  if (wan.on(*burst.group).empty() && std::ranges::count_if(burst.sent, was_read) == 1 &&
      arrival != burst.arrived.end())
    senders.push_back({sent, *arrival, {.fate = Fate::delivered, .left_once = true}});
}

void SenderFinder::add_copies(const Burst& burst, RuledSender& sender) {
  for (const Visit& copy : burst.sent) {
    if (copy.seen != sender.sent.seen) sender.sent.add_copy(copy);
  }
  for (const Visit& copy : burst.arrived) {
    if (sender.arrival && copy.seen != sender.arrival->seen) sender.arrival->add_copy(copy);
  }
}

}  // namespace sojourn::match
