#include "match/fate/twins/pairing.h"

#include <algorithm>
#include <cmath>

namespace sojourn::match {
namespace {

constexpr uint32_t none = Pairing::none;
/// More twins than this are not looked through, which bounds the work on a flood.
constexpr size_t most_in_one_row = 256;
/// A twin that is later than this behind another was more likely held up than copied.
constexpr Time slowest_unseen_echo = 400'000;

template <typename T>
using Few = boost::container::small_vector<T, 8>;

class Pairer {
 public:
  Pairer(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
         Pairing& pairing)
      : senders_(senders), arrivals_(arrivals), rules_(rules), pairing_(pairing) {}

  void run() {
    pairing_.senders.assign(senders_.size(), {});
    pairing_.arrivals.assign(arrivals_.size(), Pairing::Arrival::packet);
    pairing_.originals.clear();
    find_candidates();
    largest_pairing(any, any, [&](uint32_t sender, uint32_t arrival) { facts_[arrival].owner = sender; });
    for (size_t index = 0; index < facts_.size(); ++index) {
      const bool may_be_anothers = !arrivals_[index].odd || senders_.size() < fewest_in_a_stream;
      if (facts_[index].owner == none || (arrivals_[index].contested && may_be_anothers))
        strays_.push_back(arrivals_[index].at);
    }
    discount_chance_fits();
    find_forced_pairs();
    NodeSet rows = 0;
    for (const Passage& sender : senders_) rows |= judged(sender) ? only(sender.sighting->node) : 0;
    for_each_node(rows, [&](Node node) { judge_row(node); });
    hand_out_copies();
  }

 private:
  struct Arrival {
    uint32_t first_sender = 0;  // Those that can have sent it.
    uint32_t end_sender = 0;
    bool sender_known = false;
    bool may_be_copy = false;
    bool proves = false;    // It is not optional.
    bool timely = false;    // It is within the loss wait of any of them.
    uint32_t owner = none;  // Its sender in one largest pairing.
  };

  static constexpr auto any = [](const auto&...) { return true; };

  [[nodiscard]] bool judged(const Passage& sender) const { return rules_.judged.contains(sender.sighting->slot); }
  [[nodiscard]] bool presumed() const { return rules_.delays.most < rules_.possible.most; }

  /// Returns its size. Ranges of equal width let each sender in turn take the earliest arrival left.
  template <typename Sends, typename Counts, typename Paired = decltype(any)>
  int64_t largest_pairing(Sends&& sends, Counts&& counts, Paired paired = any) const {
    int64_t pairs = 0;
    uint32_t next = 0;
    for (uint32_t sender = 0; sender < senders_.size(); ++sender) {
      if (!sends(senders_[sender])) continue;
      while (next < facts_.size() && (facts_[next].end_sender <= sender || !counts(facts_[next]))) ++next;
      if (next == facts_.size() || facts_[next].first_sender > sender) continue;
      paired(sender, next++);
      ++pairs;
    }
    return pairs;
  }

  void find_candidates() {
    DelayRange delays = rules_.delays;
    delays.most += widest_blur(senders_);
    delays.least -= widest_blur(arrivals_);
    // What several probes saw leave may come by several ways.
    const bool left_by_several = !is_single(seeing_all(senders_)) && seeing_all(senders_) != 0;
    uint32_t first = 0;
    uint32_t end = 0;
    uint32_t last_bunched = none;  // The latest sender so far that closely follows another.
    for (const Passage* before = nullptr; const Passage& arrival : arrivals_) {
      for (; end < senders_.size() && senders_[end].at + delays.least <= arrival.at; ++end) {
        const bool close = end > 0 && senders_[end].at - senders_[end - 1].at <= 2 * copy_spacing;
        // The arrival of what may be a copy must not deliver the packet before it.
        if (close || (end > 0 && senders_[end].doubtful)) last_bunched = senders_[end].unclear ? none : end;
      }
      while (first < end && senders_[first].at + delays.most < arrival.at) ++first;
      Arrival facts{first, end};
      facts.sender_known = arrival.at - delays.most >= rules_.senders_known_from &&
                           arrival.at - delays.least < rules_.senders_known_until;
      // Twins that left together arrive together, but not much closer.
      const Time left_apart = last_bunched != none ? senders_[last_bunched].at - senders_[last_bunched - 1].at : 0;
      const bool left_bunched =
          before != nullptr && last_bunched != none && last_bunched >= first &&
          (2 * (arrival.at - before->at) >= left_apart ||
           ((left_apart <= side_by_side || arrival.seen_by != before->seen_by) && (!arrival.odd || before->odd)));
      facts.may_be_copy =
          before != nullptr &&
          (arrival.at - before->at < rules_.echo || (arrival.doubtful && !left_bunched) ||
           is_out_of_step(*before, arrival) || (left_by_several && (arrival.seen_by & before->seen_by) == 0));
      // After a contested arrival, one that is not has the usual delay, which a copy would have only by chance.
      facts.proves =
          facts.sender_known && !arrival.contested && !arrival.unclear && (!facts.may_be_copy || before->contested);
      // Whichever twin the arrival before it leaves over may be this one, though past the loss wait.
      const bool leaves_one = before != nullptr && facts_.back().first_sender + 1 < facts_.back().end_sender;
      const uint32_t earliest = leaves_one && !eliminated_before(facts_.size()) ? facts_.back().first_sender : first;
      facts.proves &= earliest == first || arrival.at - senders_[earliest].at <= rules_.timely;
      facts.timely = first == end || arrival.at - senders_[first].at <= rules_.timely;
      facts_.push_back(facts);
      before = &arrival;
    }
  }

  /// Where no neighbours vouch for the second delay, only their spacing shows that two arrivals are two packets.
  [[nodiscard]] bool is_out_of_step(const Passage& before, const Passage& arrival) const {
    const bool is_unvouched =
        rules_.lacks_neighbours || (arrival.odd && !before.odd && arrival.at - before.at <= slowest_unseen_echo);
    if (!is_unvouched || senders_.size() < 2 || senders_.size() >= fewest_in_a_rhythm) return false;
    for (size_t later = 1; later < senders_.size(); ++later) {
      for (const Passage& earlier : senders_.first(later)) {
        if (std::abs(senders_[later].at - earlier.at - (arrival.at - before.at)) <= side_by_side) return false;
      }
    }
    return true;
  }

  /// Whether the arrivals before this one account for every sender that any of them can have had.
  [[nodiscard]] bool eliminated_before(size_t index) const { return facts_[index - 1].end_sender <= index; }

  /// Where some of a stream's arrivals fit no sender, others fit one whose own packet did not come. As many as could do
  /// so, but once in a million times, prove nothing. They are taken from the fastest and the slowest, so that whichever
  /// is timed wrongly lies among true delays.
  void discount_chance_fits() {
    if (!presumed() || senders_.size() < fewest_in_a_rhythm) return;
    std::vector<std::pair<Time, uint32_t>> fits;
    const Arrival* last = nullptr;
    double paired = 0;
    double misfits = 0;  // Between paired arrivals, like the senders that are unanswered.
    double unanswered = 0;
    for (uint32_t index = 0; index < facts_.size(); ++index) {
      const Arrival& facts = facts_[index];
      if (facts.owner == none || !facts.sender_known) continue;
      if (facts.proves && judged(senders_[facts.owner]))
        fits.emplace_back(arrivals_[index].at - senders_[facts.owner].at, index);
      ++paired;
      // One beside an unanswered sender has merely strayed from the range.
      const int64_t skipped = last != nullptr ? facts.owner - last->owner - 1 : 0;
      misfits += last != nullptr ? static_cast<double>(std::max<int64_t>(&facts - last - 1 - skipped, 0)) : 0;
      unanswered += static_cast<double>(skipped);
      last = &facts;
    }
    if (misfits == 0 || unanswered == 0) return;
    const double expected = misfits / paired * unanswered / (paired + unanswered) * static_cast<double>(fits.size());
    const auto at_each_end = std::min(fits.size(), static_cast<size_t>(expected / 2 + 3 * std::sqrt(expected) + 1.5));
    std::ranges::sort(fits);
    for (size_t rank = 0; rank < at_each_end; ++rank)
      facts_[fits[rank].second].proves = facts_[fits[fits.size() - 1 - rank].second].proves = false;
  }

  [[nodiscard]] bool strays_within(Time from, Time to) const {
    const auto next = std::ranges::lower_bound(strays_, from);
    return next != strays_.end() && *next <= to;
  }

  /// An arrival is a sender's first copy if nobody else is left to have sent it, and nothing else can be that copy.
  void find_forced_pairs() {
    bool has_spare = false;  // Then some that seem to be packets are not, and elimination proves nothing.
    for (size_t index = 0; index < facts_.size(); ++index)
      has_spare |= facts_[index].owner == none && facts_[index].sender_known && !arrivals_[index].doubtful;
    // A stream has strays of its own. In a pair or a run, one shows that the presumed range may not hold for them.
    const bool few = senders_.size() < fewest_in_a_stream || senders_.back().at - senders_.front().at <= copy_spacing;
    const DelayRange rivals = few ? DelayRange{rules_.possible.least, INT32_MAX} : rules_.delays;
    uint32_t run_begin = 0;  // The latest run of senders that are all paired.
    uint32_t run_end = 0;
    uint32_t clouded_end = 0;  // Senders before this one may have sent an arrival that stayed unpaired.
    for (uint32_t index = 0; index < facts_.size(); ++index) {
      const Arrival& facts = facts_[index];
      const Passage& arrival = arrivals_[index];
      const bool by_elimination = !has_spare && !arrival.doubtful && run_begin <= facts.first_sender;
      const uint32_t sender = by_elimination ? std::max(facts.first_sender, run_end) : facts.first_sender;
      const bool forced = facts.proves && sender + 1 == facts.end_sender && sender >= std::max(run_end, clouded_end);
      if (!forced || arrival.blur > 0 || senders_[sender].blur > 0 ||
          ((presumed() || arrival.shaded || arrival.at - senders_.front().at > rules_.timely) &&
           strays_within(senders_[sender].at + rivals.least, senders_[sender].at + rivals.most))) {
        clouded_end = facts.end_sender;
        continue;
      }
      pairing_.senders[sender].arrival = index;
      if (sender != run_end) run_begin = sender;
      run_end = sender + 1;
    }
  }

  void judge_row(Node node) {
    const auto in_row = [&](const Passage& sender) { return judged(sender) && sender.sighting->node == node; };
    const auto proves = [](const Arrival& arrival) { return arrival.proves && arrival.timely; };
    const auto sure = [&](const Passage& sender) { return in_row(sender) && !sender.doubtful && !sender.unclear; };
    int64_t delivered = largest_pairing(any, proves) - largest_pairing(std::not_fn(in_row), proves);
    int64_t missing = std::ranges::count_if(senders_, sure) - largest_pairing(sure, any);

    Few<std::pair<uint32_t, uint32_t>> undecided;  // Each with the first arrival that it can have sent.
    uint32_t next = 0;
    for (uint32_t sender = 0; sender < senders_.size(); ++sender) {
      if (!in_row(senders_[sender])) continue;
      while (next < facts_.size() && facts_[next].end_sender <= sender) ++next;
      if (const uint32_t arrival = pairing_.senders[sender].arrival; arrival != none) {
        deliver(sender, arrival);
        --delivered;
      } else if (next < facts_.size() && facts_[next].first_sender <= sender) {
        undecided.emplace_back(sender, next);
      } else if (sure(senders_[sender])) {
        miss(sender, sender);
        --missing;
      }
    }
    const uint32_t last = undecided.empty() ? 0 : undecided.back().first;
    // What may be a copy must not be delivered in the place of a packet, which would then count too.
    std::ranges::stable_partition(undecided, [&](const auto& one) { return sure(senders_[one.first]); });
    for (const auto& [sender, arrival] : undecided) {
      pairing_.senders[sender].stands_in = undecided.size() > 1;
      if (sure(senders_[sender]) && missing-- > 0) {
        miss(sender, last);
      } else if (!senders_[sender].unclear && delivered-- > 0) {
        deliver(sender, arrival);
      }
    }
  }

  void deliver(uint32_t sender, uint32_t arrival) {
    Pairing::Sender& result = pairing_.senders[sender];
    result.fate = Fate::delivered;
    result.to = result.arrival == arrival ? arrivals_[arrival].seen_by : saw_every_arrival_;
    result.last_arrival = arrivals_[arrival].at;
  }

  /// A stray may be this packet after all, or one of those up to `last` that it stands for. So may the arrival of what
  /// may be its copy, or of an unseen packet whose copy it may be.
  void miss(uint32_t sender, uint32_t last) {
    const Passage& own = senders_[sender];
    const auto later = senders_.subspan(sender + 1).first(std::min(most_in_one_row, senders_.size() - sender - 1));
    const auto copy = std::ranges::find_if(later, [&](const Passage& other) {
      if (other.seen_by == own.seen_by)
        return other.unclear && other.at - own.at <= std::max(rules_.echo, usual_longest_echo);
      return other.unclear || (other.doubtful && rules_.possible.least < -side_by_side);
    });
    // Of two carriers' copies, either may be the one that is in doubt.
    const auto is_its_faster_copy = [&](const Arrival& arrival) {
      if (arrival.owner >= sender) return false;
      const Passage& other = senders_[arrival.owner];
      return other.unclear && (other.seen_by & own.seen_by) == 0 && own.at - other.at <= slowest_unseen_echo;
    };
    const bool may_have_arrived =
        (facts_.size() <= most_in_one_row && std::ranges::any_of(facts_, is_its_faster_copy)) ||
        (presumed() && strays_within(own.at + rules_.possible.least, senders_[last].at + rules_.possible.most)) ||
        (strays_within(own.at - rules_.echo, own.at) && arrivals_.front().shaded) ||
        (copy != later.end() && !arrivals_.empty() &&
         arrivals_.back().at + arrivals_.back().blur >= copy->at + rules_.possible.least);
    pairing_.senders[sender].fate = may_have_arrived ? Fate::unknown : Fate::missing;
  }

  /// An arrival is a copy in every pairing if those before it that are not optional account for every sender so far.
  void hand_out_copies() {
    const bool unclear_senders = std::ranges::any_of(senders_, &Passage::unclear);
    uint32_t accounted = 0;
    uint32_t left = 0;
    for (size_t index = 0; index < facts_.size(); ++index) {
      const Arrival& facts = facts_[index];
      const Passage& arrival = arrivals_[index];
      while (left < senders_.size() && senders_[left].at + rules_.possible.least <= arrival.at) ++left;
      Pairing::Arrival& kind = pairing_.arrivals[index];
      if (facts.owner != none) {
        accounted += facts.proves ? 1 : 0;
        if (facts.may_be_copy || (arrival.doubtful && (!facts.proves || unclear_senders)))
          kind = Pairing::Arrival::unclear;
        const auto candidates = senders_.first(facts.end_sender).subspan(facts.first_sender);
        const bool is_timed = pairing_.senders[facts.owner].arrival == index;
        const bool next_is_due =
            facts.end_sender < senders_.size() &&
            senders_[facts.end_sender].at + rules_.delays.least <= arrival.at + in_micros(batch::fold_window);
        const bool are_its_own = rules_.drops_arrivals ? is_timed && !next_is_due : is_timed || strays_.empty();
        credit(facts.owner, index, candidates, are_its_own ? arrival.copies : 0);
      } else if (left > 0 && accounted == left && !arrival.shaded &&
                 arrival.at - rules_.possible.least < rules_.senders_known_until &&
                 arrival.at - senders_[left - 1].at <= rules_.possible.most &&
                 (facts_[index - 1].owner != none || pairing_.arrivals[index - 1] == Pairing::Arrival::copy)) {
        kind = Pairing::Arrival::copy;
        credit(left - 1, index, senders_.first(left), 1 + arrival.copies);
      } else if (facts.may_be_copy || arrival.doubtful ||
                 (index > 0 && left > 0 && (arrival.odd || senders_.size() < fewest_in_a_stream))) {
        kind = Pairing::Arrival::unclear;
      }
    }
  }

  /// The arrival's frames may repeat any of `originals`.
  void credit(uint32_t sender, size_t index, std::span<const Passage> originals, uint32_t copies) {
    Pairing::Sender& result = pairing_.senders[sender];
    if (result.fate != Fate::delivered) return;
    if (result.arrival == index || share_a_row(originals)) {
      result.duplicates += copies;
      result.to |= arrivals_[index].seen_by;
    }
    if (facts_[index].owner != none) result.last_arrival = std::max(result.last_arrival, arrivals_[index].at);
  }

  std::span<const Passage> senders_;
  std::span<const Passage> arrivals_;
  const PairingRules& rules_;
  Pairing& pairing_;
  Few<Arrival> facts_;
  NodeSet saw_every_arrival_ = seeing_all(arrivals_);
  Few<Time> strays_;  // The arrivals for which no sender is left, or that fit one only by chance.
};

}  // namespace

bool share_a_row(std::span<const Passage> passages) {
  const auto row_of = [](const Passage& passage) {
    return std::pair<Second, Node>(second_of(passage.sighting->slot), +passage.sighting->node);
  };
  const auto in_last_row = [&](const Passage& passage) { return row_of(passage) == row_of(passages.back()); };
  return passages.size() <= most_in_one_row && std::ranges::all_of(passages, in_last_row);
}

void pair_up(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
             Pairing& pairing) {
  Pairer(senders, arrivals, rules, pairing).run();
}

}  // namespace sojourn::match
