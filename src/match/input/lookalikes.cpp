#include "match/input/lookalikes.h"

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <numeric>

#include "match/input/chance_pairs.h"

namespace sojourn::match {
namespace {

/// Kin are compared each with each, so a larger crowd is left unpaired.
constexpr size_t most_kin = 512;
/// So many pairs, with data of their own, show that a lane translates.
constexpr int convincing_pairs = 3;
/// A flow that fails over into a NAT may repeat a few packets on both ways. One that is merely sent twice repeats most.
constexpr uint32_t pairs_for_each_lookalike = 4;

/// So many chances in 2^46 for each record leave half of the 1 in 10^12 to the pairs that their flows bear out.
constexpr double most_chances_a_record = 32;

using Kin = std::span<const Look* const>;

bool same_source(const FlowKey& a, const FlowKey& b) {
  return a.src_port == b.src_port && compare_addresses(a.src, b.src) == 0;
}
bool same_destination(const FlowKey& a, const FlowKey& b) {
  return a.dst_port == b.dst_port && compare_addresses(a.dst, b.dst) == 0;
}
bool same_ends(const FlowKey& a, const FlowKey& b) { return same_source(a, b) && same_destination(a, b); }

bool same_ports(const FlowKey& a, const FlowKey& b) { return a.src_port == b.src_port && a.dst_port == b.dst_port; }

bool share_a_port(const FlowKey& a, const FlowKey& b) { return a.src_port == b.src_port || a.dst_port == b.dst_port; }

/// A NAT that must change one flow's port may give it another's, so ports tell only if none seems to have changed.
bool all_keep_their_ports(Kin kin) {
  return kin.size() > 2 && std::ranges::all_of(kin, [&](const Look* look) {
           const auto left_with_them = [&](const Look* one) {
             return one->sides != Look::came && same_ports(*one->key, *look->key);
           };
           return std::ranges::count_if(kin, left_with_them) == 1;
         });
}

bool is_renumbered(const LookPair& pair) { return pair.left->portable != pair.came->portable; }

/// For two packets that agree in their cores alone.
bool may_be_one_renumbered(const Look& a, const Look& b) {
  const bool source = same_source(*a.key, *b.key);
  const bool destination = same_destination(*a.key, *b.key);
  return a.may_be_renumbered && (a.key->proto == packet::protocol::tcp ? source || destination : source != destination);
}

/// For two looks of one kinship. Higher is likelier, and 0 rules the pair out.
int likeness(const Look& a, const Look& b, bool keeps_ports) {
  const FlowKey& one = *a.key;
  const FlowKey& other = *b.key;
  if (one.proto != other.proto) return 0;
  const int ends = (same_source(one, other) ? 1 : 0) + (same_destination(one, other) ? 1 : 0);
  const int kept = keeps_ports && same_ports(one, other) ? 1 : 0;
  if (a.portable == b.portable) return share_a_port(one, other) ? 4 + ends + kept : 1;
  return may_be_one_renumbered(a, b) ? 1 + ends : 0;
}

uint32_t hash_of(uint64_t kinship) { return kinship * 0x9e3779b97f4a7c15 >> 32; }

/// Gives each look its kinship's number, counting from 0 in order of first appearance.
std::vector<uint32_t> number_kin(std::span<const Look> looks) {
  constexpr size_t ahead = 16;
  constexpr uint32_t vacant = UINT32_MAX;
  std::vector<uint32_t> table(std::bit_ceil(looks.size() + looks.size() / 2 + 1), vacant);
  // An entry's low bits are its first look's index. The others are from its hash, and save most visits to that look.
  const uint32_t mask = table.size() - 1;
  std::vector<uint32_t> numbers(looks.size());
  for (uint32_t i = 0, next = 0; i < looks.size(); ++i) {
    if (i + ahead < looks.size()) prefetch_line(&table[hash_of(looks[i + ahead].kinship()) & mask]);
    const uint64_t kinship = looks[i].kinship();
    const uint32_t hash = hash_of(kinship);
    const auto is_its = [&](uint32_t entry) {
      return (entry ^ hash) <= mask && looks[entry & mask].kinship() == kinship;
    };
    uint32_t at = hash & mask;
    while (table[at] != vacant && !is_its(table[at])) at = (at + 1) & mask;
    numbers[i] = table[at] == vacant ? next++ : numbers[table[at] & mask];
    if (table[at] == vacant) table[at] = (hash & ~mask) | i;
  }
  return numbers;
}

class Matchmaker {
 public:
  Matchmaker(std::span<const Look> looks, const LookRules& rules) : rules_(rules) {
    gather_kin(looks);
    for (const Look& look : looks) {
      if (look.flow >= flows_.size()) flows_.resize(2 * size_t{look.flow} + 1);
      if (flows_[look.flow].sides == 0) flows_[look.flow].mark = packet::flow_mark(*look.key);
      flows_[look.flow].sides |= look.sides;
      flows_[look.flow].crosses |= look.sides == Look::crossed;
      if (look.sides == Look::crossed) crossing_protocols_.set(look.key->proto);
    }
  }

  std::vector<LookPair> run() {
    pairs_.reserve(sorted_.size() / 2);
    for (uint32_t begin = 0; const uint32_t end : kin_ends_) {
      const std::span kin = std::span(sorted_).subspan(begin, end - begin);
      if (kin.size() > 2) std::ranges::sort(kin, {}, &Look::portable);
      propose(kin);
      begin = end;
    }
    if (pairs_.empty()) return {};
    elect_partners();
    const auto is_telling = [&](const LookPair& pair) {
      const Flow& flow = flows_[pair.left->flow];
      return !flow.shares_data && flow.lookalikes == 0;
    };
    rules_.shows_translation |= std::ranges::count_if(pairs_, is_telling) >= convincing_pairs;
    const double most = most_chances_a_record * static_cast<double>(std::max(sorted_.size(), rules_.records));
    const double lone_chances = chances_of_lone_pairs(most);
    is_crowded_ = lone_chances > most;
    if (std::ranges::any_of(pairs_, is_renumbered)) {
      note_loose_ends();
      drop_chance_pairs(is_crowded_ ? most : most - lone_chances);
    }
    std::erase_if(pairs_, [&](const LookPair& pair) { return !holds(pair); });
    for (const Kin kin : undecided_) pair_by_partners(kin);
    return std::move(pairs_);
  }

 private:
  /// A flow's name at the other stage, as its pairs vote.
  struct Election {
    uint32_t partner = 0;
    uint32_t lead = 0;
    uint32_t votes = 0;  // For the partner.
    uint32_t cast = 0;

    [[nodiscard]] bool is_won_by(uint32_t flow) const { return partner == flow && 2 * votes > cast; }
  };
  struct Flow {
    uint8_t sides = 0;
    bool crosses = false;      // With some packet unchanged.
    bool shares_data = false;  // Another flow had the same bytes at the same stage.
    uint32_t lookalikes = 0;   // Its packets whose bytes two flows had, of which one crossed unchanged.
    uint32_t mark = 0;
    Election onward;
    Election backward;
  };
  /// Of the packets with one address and port whose core the other stage lacks.
  struct LooseEnd {
    Time first_left = INT64_MAX;
    Time last_came = INT64_MIN;
  };

  /// Whether the digests agree in the last bits that both records carry, once their flows' marks are taken out.
  [[nodiscard]] bool end_alike(const LookPair& pair) const {
    Sighting renamed = *pair.left->seen;
    renamed.tail ^= flows_[pair.left->flow].mark ^ flows_[pair.came->flow].mark;
    renamed.tail ^= (renamed.tail ^ pair.came->seen->tail) & packet::numbered_bits;
    return same_bytes(renamed, *pair.came->seen);
  }

  /// A counting sort. Kin keep the order of their first looks, so that all later steps find groups near each other in
  /// memory.
  void gather_kin(std::span<const Look> looks) {
    const std::vector<uint32_t> numbers = number_kin(looks);
    kin_ends_.resize(looks.empty() ? 0 : std::ranges::max(numbers) + 1);
    for (const uint32_t number : numbers) ++kin_ends_[number];
    std::exclusive_scan(kin_ends_.begin(), kin_ends_.end(), kin_ends_.begin(), 0U);
    sorted_.resize(looks.size());
    for (size_t i = 0; i < looks.size(); ++i) sorted_[kin_ends_[numbers[i]]++] = &looks[i];
  }

  /// The look of the other stage that is likelier than any other, or null.
  static const Look* likeliest(const Look& look, Kin kin, bool keeps_ports) {
    const Look* best = nullptr;
    int most = 0;
    for (const Look* other : kin) {
      const int score = (other->sides ^ look.sides) == Look::crossed ? likeness(look, *other, keeps_ports) : 0;
      if (score >= most) best = score > most ? other : nullptr;
      most = std::max(most, score);
    }
    return best;
  }
  static const Look* mutual(const Look& look, Kin kin, bool keeps_ports) {
    const Look* other = likeliest(look, kin, keeps_ports);
    return other != nullptr && (kin.size() == 2 || likeliest(*other, kin, keeps_ports) == &look) ? other : nullptr;
  }

  void propose(Kin kin) {
    if (kin.size() == 1) {
      if (kin[0]->sides != Look::crossed && kin[0]->group->leading_zeros >= rules_.even_bits) loose_.push_back(kin[0]);
      if (kin[0]->sides != Look::crossed && kin[0]->may_be_renumbered) left_over_.push_back(kin[0]);
      return;
    }
    note_shared_data(kin);
    if (kin.size() > most_kin) return;
    const bool keeps_ports = all_keep_their_ports(kin);
    bool is_decided = true;
    for (const Look* look : kin) {
      if (look->sides != Look::left) continue;
      const Look* came = mutual(*look, kin, keeps_ports);
      if (came != nullptr) pairs_.push_back({look, came});
      is_decided &= came != nullptr;
    }
    if (!is_decided && kin.size() > 2) undecided_.push_back(kin);
    note_left_over(kin, keeps_ports);
  }

  void note_left_over(Kin kin, bool keeps_ports) {
    const auto surplus =
        std::ranges::count(kin, Look::left, &Look::sides) - std::ranges::count(kin, Look::came, &Look::sides);
    if (surplus == 0) return;
    std::ranges::copy_if(kin, std::back_inserter(left_over_), [&](const Look* look) {
      return look->may_be_renumbered && look->sides == (surplus > 0 ? Look::left : Look::came) &&
             mutual(*look, kin, keeps_ports) == nullptr;
    });
  }

  void drop_chance_pairs(double most_chances) {
    const ChancePairs chances(pairs_, left_over_, rules_.even_bits);
    std::vector<LookPair> kept;
    kept.reserve(pairs_.size());
    for (size_t index = 0; index < pairs_.size(); ++index) {
      if (!is_renumbered(pairs_[index]) || chances.allows(index, most_chances)) kept.push_back(pairs_[index]);
    }
    pairs_ = std::move(kept);
  }

  void note_shared_data(Kin kin) {
    while (!kin.empty()) {
      const Kin same(kin.begin(),
                     std::ranges::find_if(kin, [&](const Look* one) { return one->portable != kin[0]->portable; }));
      std::array<size_t, 4> by_sides{};
      for (const Look* look : same) ++by_sides[look->sides];
      for (const Look* look : same) {
        if (by_sides[look->sides] > 1) flows_[look->flow].shares_data = true;
        if (by_sides[Look::crossed] > 0 && same.size() > 1) ++flows_[look->flow].lookalikes;
      }
      kin = kin.subspan(same.size());
    }
  }

  void elect_partners() {
    hold_vote(pairs_, &LookPair::left, &LookPair::came, &Flow::onward);
    hold_vote(pairs_, &LookPair::came, &LookPair::left, &Flow::backward);
    // With no majority the order of votes decides. So those flows vote again, in an order that their digests give.
    std::vector<LookPair> contested;
    std::ranges::copy_if(pairs_, std::back_inserter(contested), [&](const LookPair& pair) {
      const Election& election = flows_[pair.left->flow].onward;
      return !election.is_won_by(election.partner);
    });
    std::ranges::stable_sort(contested, {}, [&](const LookPair& pair) {
      return std::pair(hash_of(pair.left->kinship()) % std::bit_ceil(sorted_.size()), pair.left->kinship());
    });
    for (const LookPair& pair : contested) flows_[pair.left->flow].onward = {};
    hold_vote(contested, &LookPair::left, &LookPair::came, &Flow::onward);
  }

  /// Boyer and Moore's majority vote, which needs no table of pairs of flows.
  void hold_vote(std::span<const LookPair> pairs, const Look* LookPair::*voter, const Look* LookPair::*candidate,
                 Election Flow::*ballot) {
    const auto for_each_vote = [&](auto count) {
      for (const LookPair& pair : pairs) count(flows_[(pair.*voter)->flow].*ballot, (pair.*candidate)->flow);
    };
    for_each_vote([](Election& election, uint32_t flow) {
      if (election.lead == 0) election.partner = flow;
      election.partner == flow ? ++election.lead : --election.lead;
    });
    for_each_vote([](Election& election, uint32_t flow) {
      ++election.cast;
      election.votes += election.partner == flow ? 1 : 0;
    });
  }

  void note_loose_ends() {
    Time first_left = INT64_MAX;
    Time slowest = 0;
    for (const auto [left, came] : pairs_) {
      first_left = std::min(first_left, left->seen->at());
      slowest = std::max(slowest, came->seen->at() - left->seen->at());
    }
    for (const Look* look : loose_) {
      // It may have left before the slots began.
      if (look->sides == Look::came && look->seen->at() <= first_left + 2 * slowest) continue;
      for (const packet::Side side : {packet::Side::source, packet::Side::destination}) {
        LooseEnd& end = loose_ends_[end_of(*look->key, side)];
        if (look->sides == Look::left) end.first_left = std::min(end.first_left, look->seen->at());
        if (look->sides == Look::came) end.last_came = std::max(end.last_came, look->seen->at());
      }
    }
  }

  /// A false pair takes a lost packet, and an arrival whose sender was missed. A bare segment's core may have just its
  /// IP ID, which cannot rule that out where both are to be had, at each end that the pair shares.
  [[nodiscard]] bool may_be_chance(const LookPair& pair) const {
    const FlowKey& flow = *pair.left->key;
    const auto is_loose = [&](packet::Side side) {
      const auto end = loose_ends_.find(end_of(flow, side));
      return end != loose_ends_.end() && end->second.first_left <= end->second.last_came;
    };
    return (!same_source(flow, *pair.came->key) || is_loose(packet::Side::source)) &&
           (!same_destination(flow, *pair.came->key) || is_loose(packet::Side::destination));
  }

  /// Each missing packet has one chance to pass for each later orphan with one of its ports. Thinning leaves digests
  /// that begin alike, and multiplies that. A count that is far below `most` is only an upper bound.
  [[nodiscard]] double chances_of_lone_pairs(double most) {
    // A false pair has taken two that would have been loose.
    auto chances = static_cast<double>(loose_.size() + 1);
    const double bound = std::ldexp(chances * chances, rules_.even_bits);
    has_few_loose_ = bound <= most / 16;
    if (has_few_loose_) return bound;
    std::ranges::sort(loose_, {}, [&](const Look* look) {
      return std::pair(look->seen->at() + (look->sides == Look::came ? rules_.slack + 1 : 0), look->sides);
    });
    boost::unordered_flat_map<std::tuple<uint8_t, bool, uint16_t>, uint32_t> missing;
    for (const Look* look : loose_) {
      const FlowKey& flow = *look->key;
      for (const bool is_source : {true, false}) {
        uint32_t& earlier = missing[{flow.proto, is_source, is_source ? flow.src_port : flow.dst_port}];
        if (look->sides == Look::came) chances += earlier;
        if (look->sides == Look::left) ++earlier;
      }
    }
    return std::ldexp(chances, rules_.even_bits);
  }

  [[nodiscard]] bool are_partners(const LookPair& pair) const {
    return same_ends(*pair.left->key, *pair.came->key) || (flows_[pair.left->flow].onward.is_won_by(pair.came->flow) &&
                                                           flows_[pair.came->flow].backward.is_won_by(pair.left->flow));
  }

  [[nodiscard]] bool holds(const LookPair& pair) const {
    const Flow& near = flows_[pair.left->flow];
    const Flow& far = flows_[pair.came->flow];
    const bool is_renamed = !same_ends(*pair.left->key, *pair.came->key);
    if (!end_alike(pair)) return false;
    if (is_renumbered(pair) && (!may_be_one_renumbered(*pair.left, *pair.came) || may_be_chance(pair))) return false;
    if (is_renamed && std::max(near.lookalikes, far.lookalikes) * pairs_for_each_lookalike > near.onward.votes)
      return false;
    if ((near.shares_data || far.shares_data) && !are_partners(pair)) return false;
    if (near.onward.partner == pair.came->flow && near.onward.votes > 1) return true;

    // No other packet bears it out.
    if (is_crowded_ || pair.came->seen->at() < pair.left->seen->at() - rules_.slack - 1) return false;
    if (!share_a_port(*pair.left->key, *pair.came->key) && !(has_few_loose_ && rules_.shows_translation)) return false;
    const int names_at_both = (near.sides == Look::crossed ? 1 : 0) + (far.sides == Look::crossed ? 1 : 0);
    if (rules_.shows_translation) return !is_renamed || names_at_both < 2;
    const auto may_hide_a_sender = [&](const Blindness& span) {
      return span.touches(pair.left->seen->at() - copy_spacing, pair.came->seen->at() + rules_.slack);
    };
    if (std::ranges::any_of(rules_.blind, may_hide_a_sender)) return false;
    if (!is_renamed) return !near.crosses;
    return names_at_both == 0 && (!is_renumbered(pair) || !crossing_protocols_[pair.left->key->proto]);
  }

  /// Where several flows carry the same bytes, their other packets may have shown which is which.
  void pair_by_partners(Kin kin) {
    boost::container::small_vector<const Look*, 8> open;
    const bool keeps_ports = all_keep_their_ports(kin);
    std::ranges::copy_if(kin, std::back_inserter(open),
                         [&](const Look* one) { return mutual(*one, kin, keeps_ports) == nullptr; });
    const auto fit = [&](const Look* left, const Look* came) {
      return left->sides == Look::left && came->sides == Look::came && left->portable == came->portable &&
             are_partners({left, came});
    };
    for (const Look* left : open) {
      const auto fits_it = [&](const Look* came) { return fit(left, came); };
      if (std::ranges::count_if(open, fits_it) != 1) continue;
      const Look* came = *std::ranges::find_if(open, fits_it);
      if (std::ranges::count_if(open, [&](const Look* other) { return fit(other, came); }) == 1 && holds({left, came}))
        pairs_.push_back({left, came});
    }
  }

  LookRules rules_;
  bool has_few_loose_ = false;       // So few that a lone pair is no chance even if it shares no port.
  bool is_crowded_ = false;          // With so many losses and orphans that a lone pair may be chance.
  std::vector<const Look*> sorted_;  // Kin lie together, and within them those with the same bytes.
  std::vector<uint32_t> kin_ends_;
  std::vector<Flow> flows_;
  std::bitset<256> crossing_protocols_;
  std::vector<LookPair> pairs_;
  std::vector<Kin> undecided_;
  std::vector<const Look*> loose_;      // Those of the even sample that have no kin.
  std::vector<const Look*> left_over_;  // All that could be half of a false renumbered pair.
  boost::unordered_flat_map<uint32_t, LooseEnd> loose_ends_;
};

}  // namespace

std::vector<LookPair> pair_lookalikes(std::span<const Look> looks, const LookRules& rules) {
  return Matchmaker(looks, rules).run();
}

}  // namespace sojourn::match
