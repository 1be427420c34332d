#include "match/fate/follow.h"

#include <ranges>

#include "match/circuits.h"
#include "match/fate/copies_across_changes.h"
#include "match/fate/fragment_counts.h"
#include "match/fate/fragments.h"
#include "match/fate/lone.h"
#include "match/fate/loss/packet_balance.h"
#include "match/fate/thinned_by_id.h"
#include "match/fate/twins/bystanders.h"
#include "match/fate/twins/twins.h"
#include "match/fate/unseen_departures.h"

namespace sojourn::match {
namespace {

class Follower {
 public:
  explicit Follower(Window& window) : window_(window), track_(*window.route.track) {}

  Followed run(std::span<const Block> blocks) {
    // Over the whole window, since shedding one twin leaves the other looking alone.
    followed_.shedding = Shedding(track_, {window_.from, window_.to}, window_.slots);
    // Where the near stage was blind, no packet is plain until its delay has been compared with its neighbours'.
    const bool blind = !window_.blindness_to_twins(window_.from).empty();
    Fragments fragments(window_);
    const bool none_plain = blind || fragments.may_be_torn();
    const DelayRange timely{-window_.slack - 1, none_plain ? INT64_MIN : patience_.longest_timely_delay()};
    pick_out_plain_packets(blocks, timely);
    if (origins_.look_back_for_copies(others_)) pick_out_plain_packets(blocks, timely);
    const bool leaks = !blind && hides_twins_unawares();
    if (leaks) pick_out_plain_packets(blocks, {0, INT64_MIN});
    const Spells far_blind(window_.blindness(window_.to, window_.slots));
    const FlowSet copied = far_blind.empty() ? FlowSet() : flows_that_may_arrive_twice(far_blind);
    const UnseenDepartures unseen(window_);
    if (const auto delays = without_outliers()) pick_out_plain_packets(blocks, *delays);
    const std::vector<Blindness> changes = spans_of_orphaned_copies(window_);
    const bool has_odd_copies = followed_.onward.has_lone_ones(window_, others_) || !changes.empty() ||
                                !copied.empty() || may_have_thinned_a_run(blocks);
    const bool follows_all = has_odd_copies || !unseen.empty() || may_be_second_copies_;
    if (follows_all) pick_out_plain_packets(blocks, {0, INT64_MIN});
    followed_.plain_fragments = fragments_of_plain_packets(window_, followed_.shedding, others_);
    if (window_.segment == Segment::wan) follow_each_carriers_copy(blocks);
    if ((blind || leaks) && !follows_all && !fragments.may_be_torn()) pick_out_bystanders(blocks);
    followed_.packets.reserve(followed_.packets.size() + others_.size() + others_.size() / 2);
    for (const Group* group : others_) {
      if (const Group* own = own_copies(group)) follow(*own);
    }
    if (followed_.shedding.lists_cores()) doubt_those_thinned_by_id(window_, followed_.shedding, followed_.packets);
    doubt_unseen_copies(blind || leaks);
    if (blind) doubt_first_departures();
    if (!far_blind.empty()) doubt_first_arrivals(copied, far_blind);
    unseen.doubt(followed_.packets);
    fragments.judge(followed_.packets, patience_, fragments.may_be_torn() && hides_twins());
    doubt_orphaned_copies(window_, changes, followed_.packets);
    followed_.onward.discount_lone_ones(followed_.shedding, followed_.packets);
    followed_.open = patience_.open();
    return std::move(followed_);
  }

 private:
  const Group* own_copies(const Group* group) {
    return window_.route.network->multicast.empty() ? group : followed_.onward.leave_out(window_, *group);
  }

  void follow(const Group& group) {
    const Origins::Repeat repeat = origins_.overdue(group);
    if (repeat == Origins::Repeat::unclear) twins_.doubt_repeats(group);
    if (repeat == Origins::Repeat::no && !follow_lone(group)) twins_.follow(group);
  }

  /// Where one carrier's tap was blind, its copy of a packet may be all that a later stage saw. In `ingress`, it may be
  /// what the far stage saw first.
  void doubt_unseen_copies(bool is_troubled) {
    if (is_single(window_.route.stages[window_.from])) return;
    for (Packet& packet : followed_.packets) {
      const bool is_in_wan = window_.segment == Segment::wan && packet.seen_later;
      const bool is_timed = is_troubled && packet.fate == Fate::delivered && packet.arrival != nullptr;
      const bool may_have_arrived =
          packet.fate == Fate::missing && !packet.group->within(window_.to, window_.slots).empty();
      if (!is_in_wan && !(window_.segment == Segment::ingress && (is_timed || may_have_arrived))) continue;
      NodeSet others = ~NodeSet{0};
      for (const Sighting& seen : packet.group->within(window_.from, window_.slots))
        others &= packet.left_once ? ~only(seen.node) : ~only(packet.sent->node);
      const Time reach = may_have_arrived ? window_.loss_wait : copy_spacing;
      const Blindness* span = survey_.segment().blind().find(
          packet.sent->at() - reach, packet.sent->at() + (may_have_arrived ? reach : 0), others);
      if (span == nullptr) continue;
      // Behind a rewrite, only the far stage's frames show that there was a copy.
      const bool was_doubled = is_timed && packet.arrival->copies > packet.sent->copies &&
                               window_.require(window_.from - 1) &&
                               packet.group->within(window_.from - 1, window_.slots).empty();
      if (!is_in_wan && !was_doubled && !left_by_several_carriers(*packet.group)) continue;
      packet.arrival = nullptr;
      if (!is_timed) packet.mark_unknown(span->reason, span->nodes);
    }
  }

  void doubt_first_departures() {
    for (Packet& packet : followed_.packets) {
      if (packet.fate == Fate::delivered && packet.arrival != nullptr && survey_.may_lack_its_first_frame(*packet.sent))
        packet.arrival = nullptr;
    }
  }

  /// However far apart: one copy may wait in the source's router.
  bool left_by_several_carriers(const Group& group) {
    if (size_of(window_.route.stages[source_handoffs]) < 2) return false;
    window_.require(source_handoffs);
    return carriers_at(window_, group, source_handoffs) > 1;
  }

  /// A far tap that returns between a packet and its copy sees a lone arrival, which jitter can make look like any
  /// other.
  [[nodiscard]] FlowSet flows_under_way_in_blindness(const Spells& far_blind) const {
    FlowSet flows;
    for (const Block& block : track_.blocks(window_.from, window_.own_slots)) {
      for (const Group* group : block.groups) {
        const auto near = group->within(window_.from, window_.own_slots);
        const auto far = group->within(window_.to, window_.slots);
        if (near.size() == 1 && far.size() == 1 &&
            far_blind.find(near[0].at() - window_.slack, far[0].at(), only(far[0].node)) != nullptr &&
            far_blind.find(far[0].at() + 1, far[0].at() + 1, only(far[0].node)) == nullptr)
          flows.insert(group->flow);
      }
    }
    return flows;
  }

  /// As over two carriers. Two taps that see one arrival do so at once.
  [[nodiscard]] bool arrives_twice(const Group& group, SlotRange slots) const {
    const auto far = group.within(window_.to, slots);
    return far.size() > group.within(window_.from, window_.slots).size() && far.size() > 1 &&
           std::abs(far.back().at() - far.front().at()) > in_micros(batch::fold_window);
  }

  /// Whether it left by more carriers than it was seen to come by, where no edge shows which copy came first.
  [[nodiscard]] bool lacks_a_copy(const Group& group) const {
    if (!times_first_copies_) return false;
    return carriers_at(window_, group, source_handoffs) >
           std::max<size_t>(group.within(window_.to, window_.slots).size(), 1);
  }

  [[nodiscard]] FlowSet flows_that_may_arrive_twice(const Spells& far_blind) {
    const SlotRange so_far{window_.slots.begin, window_.own_slots.end};
    bool has_copies = false;
    track_.groups().find_irregular(so_far, any_scatter,
                                   [&](const Group& group) { return has_copies = arrives_twice(group, so_far); });
    FlowSet flows = flows_under_way_in_blindness(far_blind);
    // With no copy in sight, only those that are slower than others are in doubt.
    may_be_second_copies_ = !flows.empty();
    if (!has_copies) flows.clear();
    for (const Group* group : others_) {
      if (arrives_twice(*group, window_.slots)) flows.insert(group->flow);
    }
    const auto has_several = [&](Stage stage) { return size_of(window_.route.stages[stage]) > 1; };
    times_first_copies_ = window_.segment == Segment::end_to_end && window_.to == destination_handoffs &&
                          has_several(window_.to) && has_several(source_handoffs) && window_.require(source_handoffs);
    if (!times_first_copies_) return flows;
    track_.groups().for_each_irregular(so_far, any_scatter, [&](const Group& group) {
      if (!group.within(window_.from, window_.own_slots).empty() && lacks_a_copy(group)) flows.insert(group.flow);
    });
    return flows;
  }

  /// In such a flow, a packet's only arrival may be its second, if the far stage was blind while it was under way.
  /// So may that of a packet whose second copy has meanwhile entered by another hand-off.
  void doubt_first_arrivals(const FlowSet& copied, const Spells& far_blind) {
    for (Packet& packet : followed_.packets) {
      if (packet.fate != Fate::delivered || packet.arrival == nullptr) continue;
      const auto is_second_copy = [&](const Sighting& seen) {
        return seen.node != packet.sent->node && seen.at() - packet.sent->at() > in_micros(batch::fold_window) &&
               seen.at() <= packet.arrival->at() + window_.slack;
      };
      const bool may_be_second =
          (copied.contains(packet.group->flow) && packet.group->within(window_.to, window_.slots).size() == 1) ||
          (window_.segment == Segment::ingress &&
           std::ranges::any_of(packet.group->within(window_.from, window_.slots), is_second_copy));
      const NodeSet own = only(packet.arrival->node);
      const NodeSet unheard = (may_be_second ? own : 0) | (lacks_a_copy(*packet.group) ? ~own : 0);
      if (far_blind.find(packet.sent->at() - window_.slack, packet.arrival->at(), unheard) != nullptr)
        packet.arrival = nullptr;
    }
  }

  bool hides_twins() {
    const Spells& blind = survey_.segment().blind();
    return std::ranges::any_of(blind.all(), [&](const Blindness& span) {
      return span.reason == Reason::tap_silent || cuts_in(window_.slots, blind, span);
    });
  }

  /// A tap that leaks hides twins like one that says that it is blind. One of them may be among the plain packets.
  bool hides_twins_unawares() {
    const auto& extremes = followed_.plain.extremes();
    Spread plain;
    for (const PlainPacket& packet : extremes) plain.include(delay_of(packet));
    if (followed_.plain.size() > 1 && plain.width() <= in_micros(batch::fold_window) &&
        std::ranges::none_of(track_.blocks(window_.to, window_.own_slots), &Block::has_copies))
      return false;
    return survey_.leak(window_.from, window_.to).has_value();
  }

  /// A tap that misses all but one packet of a close run leaves no stranger, and the rest arrive like copies.
  bool may_have_thinned_a_run(std::span<const Block> blocks) {
    const auto has_more_than_its_taps = [&](const Block& block) {
      return block.most_copies > survey_.habits(window_.to).copies[block.node];
    };
    const auto has_copies = [](const PlainEntry& entry) {
      return std::ranges::any_of(entry.flows, [](const PlainFlow& flow) { return flow.duplicates > 0; });
    };
    const auto grew = [&](const Group* group) {
      const auto far = group->within(window_.to, window_.slots);
      return far.size() == 1 && far[0].copies > survey_.habits(window_.to).copies[far[0].node] &&
             far[0].copies > group->within(window_.from, window_.slots)[0].copies && survey_.may_send_runs(group->flow);
    };
    return std::ranges::any_of(followed_.plain.entries(), has_copies) &&
           std::ranges::any_of(track_.blocks(window_.to, window_.slots), has_more_than_its_taps) &&
           std::ranges::any_of(blocks, [&](const Block& block) { return std::ranges::any_of(block.groups, grew); });
  }

  /// The far hand-offs, if an edge got a frame when a copy that seems lost was due, and more frames than they all saw.
  NodeSet passed_unseen_at(const Share& share, const Sighting& sent) {
    if (window_.to != destination_handoffs || !window_.require(destination_edges)) return 0;
    size_t entered = 0;
    for (const Sighting& seen : share.whole->within(window_.to, window_.slots)) entered += 1 + seen.copies;
    const auto arrivals = share.whole->within(destination_edges, window_.slots);
    ByNode<size_t> frames;
    for (const Sighting& seen : arrivals) frames[seen.node] += 1 + seen.copies;
    const Time room = in_micros(batch::fold_window) + window_.slack + window_.axis_error(destination_edges).largest;
    // The loss rules see to its own hand-off's blindness, and another's accounts for the frame.
    const Spells blind(window_.blindness(window_.to, window_.slots));
    const auto may_be_it = [&](const Sighting& seen) {
      if (blind.find(seen.at() - room, seen.at() + room) != nullptr) return false;
      if (frames[seen.node] <= entered || doubles_other_lanes(window_, seen.node) ||
          copy_lag_of(window_, seen.node) > 0)
        return false;
      const Custom& custom = survey_.segment().neighbours().custom_between(share.probes);
      return custom.empty() || custom.oddness(seen.at() - sent.at()) <= room;
    };
    return std::ranges::any_of(arrivals, may_be_it) ? window_.route.stages[window_.to] : 0;
  }

  void follow_each_carriers_copy(std::span<const Block> blocks) {
    if (is_single(window_.route.stages[window_.from])) return;
    Carriers carriers(window_, followed_.onward);
    const bool may_cross = changes_carriers_at_a_hub();
    if (carriers.may_be_two_copies(followed_.plain.extremes())) pick_out_plain_packets(blocks, {0, INT64_MIN});
    const auto splits = [&](const Group* group) {
      const Group* own = own_copies(group);
      return own == nullptr || carriers.split(*own, followed_.shares);
    };
    std::erase_if(others_, splits);
    if (carriers.finds_missed_copies(followed_.shares)) {
      followed_.shares.clear();
      pick_out_plain_packets(blocks, {0, INT64_MIN});
      std::erase_if(others_, splits);
    }
    const auto is_in_doubt = [](const Share& share) { return share.fate == Fate::unknown; };
    if (carriers.is_unsure() && std::ranges::any_of(followed_.shares, is_in_doubt)) patience_.await_the_whole_wait();
    // Such packets are not plain, and may be all that shows a carrier's delays.
    if (followed_.shares.size() >= Spread::fewest) add_witnesses();
    for (const Share& share : followed_.shares) {
      const size_t first = followed_.packets.size();
      if (!share.group.within(window_.from, window_.own_slots).empty()) follow(share.group);
      for (Packet& packet : std::span(followed_.packets).subspan(first)) {
        packet.probes = share.probes;
        packet.is_repeat |= share.may_be_image;
        if (may_cross && packet.fate == Fate::delivered && left_apart(share)) packet.arrival = nullptr;
        const bool overruled = share.fate || (share.may_have_strayed && packet.fate == Fate::missing);
        if (const NodeSet leaky =
                packet.fate == Fate::missing && !overruled ? passed_unseen_at(share, *packet.sent) : 0)
          packet.mark_unknown(Reason::inconclusive, leaky);
        if (packet.fate == Fate::pending || !overruled) continue;
        packet = {.sent = packet.sent,
                  .group = packet.group,
                  .count = packet.count,
                  .fate = share.fate.value_or(Fate::unknown),
                  .is_repeat = packet.is_repeat,
                  .blamed = only(packet.sent->node)};
        if (!share.fate && share.hidden_by) packet.mark_unknown(share.hidden_by->reason, share.hidden_by->nodes);
        if (share.copy_missed_by) packet.mark_unknown(share.copy_missed_by->reason, share.copy_missed_by->nodes);
      }
    }
  }

  /// A hub may then pass each of two like packets to the other's carrier. If they left apart, each carrier's delay
  /// would be off by the gap, and a negative one would accuse good clocks. Named circuits keep copies apart.
  [[nodiscard]] bool changes_carriers_at_a_hub() const {
    const Route& route = window_.route;
    const auto changes = [&](const PlainPacket& packet) {
      return route.taps[packet.sent.node].probe->carrier != route.taps[packet.arrival.node].probe->carrier;
    };
    return route.on_the_way != 0 && std::ranges::any_of(followed_.plain.extremes(), changes) &&
           strands_of(route, route.stages[window_.from]).empty();
  }

  /// Whether each carrier took it once, and not at the same time.
  [[nodiscard]] bool left_apart(const Share& share) const {
    const auto near = share.whole->within(window_.from, window_.slots);
    return lone_sighting(near, copy_spacing + window_.slack) != nullptr &&
           lone_sighting(near, in_micros(batch::fold_window) + window_.slack) == nullptr;
  }

  void add_witnesses() {
    // Odd, so as not to meet the same one of two carriers every time.
    const size_t step = followed_.shares.size() / (4 * Spread::ample) | 1;
    for (size_t index = 0; const Share& share : followed_.shares) {
      const Crowd near = without_stated_copies(window_, share.group.within(window_.from, window_.slots));
      const Crowd far = without_stated_copies(window_, share.group.within(window_.to, window_.slots));
      if (index++ % step == 0 && near.size() == 1 && far.size() == 1)
        survey_.segment().neighbours().add(share.group, near[0], far[0]);
    }
  }

  /// A range of delays that leaves out the plain packets whose delay is grossly odd, if there are any.
  std::optional<DelayRange> without_outliers() {
    Spread usual;
    bool found = false;
    for (size_t index = 0; index < followed_.plain.extremes().size(); index += 2) {
      const PlainPacket& fastest = followed_.plain.extremes()[index];
      DelayRange range{delay_of(fastest), delay_of(followed_.plain.extremes()[index + 1])};
      if (range.most - range.least > gross_oddness || followed_.plain.size() < Spread::ample) {
        const Custom& custom = survey_.custom(fastest.sent.node, fastest.arrival.node);
        if (custom.empty() && range.most > usual_longest_delay && survey_.has_stragglers()) {
          found = true;
          range.most = usual_longest_delay;
        } else if (!custom.empty() &&
                   std::max(custom.oddness(range.least), custom.oddness(range.most)) > gross_oddness) {
          found = true;
          range = {std::max(range.least, custom.hull().least), std::min(range.most, custom.hull().most)};
        }
      }
      if (range.least <= range.most) usual.include({range, 1});
    }
    return found ? std::optional(usual.range) : std::nullopt;
  }

  PlainRules plain_rules(std::span<const Block> blocks, DelayRange delays) {
    const auto copies = std::ranges::any_of(blocks, &Block::has_copies) ? near_copies() : ExtraFrames();
    return {delays, patience_.closed_before(), copies, followed_.shedding, origins_.slots()};
  }

  void pick_out_plain_packets(std::span<const Block> blocks, DelayRange delays) {
    others_.clear();
    others_.reserve(records_in(blocks) / 16 + 8);
    followed_.plain.pick(window_, plain_rules(blocks, delays), others_);
  }

  /// Where none is plain yet, makes plain those that the other rules would only find delivered.
  void pick_out_bystanders(std::span<const Block> blocks) {
    const PlainRules rules = plain_rules(blocks, {-window_.slack - 1, patience_.longest_timely_delay()});
    const Slot first_arrivals = window_.witness_slots().begin;
    Bystanders bystanders(window_, survey_);
    std::vector<std::vector<PairedPacket>> by_probe;
    for (const Group* group : others_) {
      const auto near = group->within(window_.from, rules.alone_in);
      const auto far = group->within(window_.to, window_.slots);
      if (near.size() != 1 || far.size() != 1 || near[0].flooded || far[0].flooded || !same_bytes(near[0], far[0]) ||
          far[0].slot < first_arrivals || far[0].at() - near[0].at() > rules.delays.most ||
          (track_.may_have_remarks() && remark_on(blocks, *group, near[0]) != nullptr) ||
          !bystanders.include(*group, near[0], far[0]))
        continue;
      if (by_probe.empty() || by_probe.back().back().sent->node != near[0].node) by_probe.emplace_back();
      by_probe.back().push_back({group, near.data(), far.data()});
    }
    std::vector<PairedPacket> refused;
    followed_.plain.pick(window_, rules, by_probe, refused);
    // All three lists are in the same order.
    const auto offered = std::views::join(by_probe);
    auto next_offered = offered.begin();
    auto next_refused = refused.begin();
    const auto takes = [](auto& next, auto end, const Group* group) {
      if (next == end || next->group != group) return false;
      ++next;
      return true;
    };
    size_t kept = 0;
    for (const Group* group : others_) {
      if (!takes(next_offered, offered.end(), group) || takes(next_refused, refused.end(), group))
        others_[kept++] = group;
    }
    others_.resize(kept);
  }

  /// For one packet that arrived, perhaps seen by several probes of a stage. False if it is anything else.
  bool follow_lone(const Group& group) {
    const auto near = group.within(window_.from, window_.slots);
    const auto far = group.within(window_.to, window_.slots);
    const Sighting* sent = one_packet(window_.from, near);
    const Sighting* arrival = one_packet(window_.to, far);
    if (sent == nullptr || arrival == nullptr || !same_bytes(*sent, *arrival)) return false;
    if (origins_.twins_mingle(group, window_.from)) return false;
    const Time delay = arrival->at() - sent->at();
    if (arrival->slot < window_.witness_slots().begin || delay > window_.loss_wait + window_.slack) return false;

    Packet packet{.sent = sent, .arrival = arrival, .group = &group, .fate = Fate::delivered, .left_once = true};
    for (const Sighting& sighting : near) {
      // More copies at the far stage, from a tap that makes none, are a run.
      if (sighting.copies > 0 && (sighting.copies > near_copies()[sighting.node] ||
                                  arrival->copies > survey_.habits(window_.to).copies[arrival->node]))
        return false;
      packet.duplicates += sighting.copies + (&sighting != sent ? 1 : 0);
    }
    for (const Sighting& sighting : far) {
      packet.duplicates += sighting.copies + (&sighting != arrival ? 1 : 0);
      packet.to |= only(sighting.node);
    }
    if (!window_.own_slots.contains(sent->slot)) return true;
    patience_.await_arrival(packet, arrival->at());
    if (packet.fate != Fate::pending) twins_.contest(packet);
    followed_.packets.push_back(packet);
    return true;
  }

  const Sighting* one_packet(Stage stage, std::span<const Sighting> sightings) {
    if (sightings.size() < 2) return lone_sighting(sightings, 0);
    const Habits& habits = survey_.habits(stage);
    const bool alike = habits.mirrored && !habits.is_unusual({sightings.front(), sightings.back()});
    return alike ? lone_sighting(sightings, std::min(habits.spread, habits.mirror_gap)) : nullptr;
  }

  const ExtraFrames& near_copies() { return survey_.habits(window_.from).copies; }

  Window& window_;
  const Track& track_;
  Followed followed_;
  std::vector<const Group*> others_;
  bool may_be_second_copies_ = false;
  bool times_first_copies_ = false;  // Of those that the source sent over several carriers, to hand-offs.
  Patience patience_{window_};
  Survey survey_{window_, followed_.plain.even_extremes()};
  Origins origins_{window_, survey_};
  TwinFollower twins_{window_, patience_, survey_, origins_, followed_.packets};
};

}  // namespace

Followed follow_packets(Window& window) {
  const auto blocks = window.route.track->blocks(window.from, window.own_slots);
  return blocks.empty() ? Followed() : Follower(window).run(blocks);
}

}  // namespace sojourn::match
