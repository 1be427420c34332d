#include "match/input/chance_pairs.h"

#include "packet/outside.h"

namespace sojourn::match {
namespace {

constexpr double chance_of_a_core = 1 << (packet::portable_bits - packet::core_bits);

std::array<uint64_t, 2> ends_of(const Look& look) {
  return {end_of(*look.key, packet::Side::source), end_of(*look.key, packet::Side::destination)};
}

std::array<uint64_t, 1> flow_of(const Look& look) {
  const auto [source, destination] = ends_of(look);
  return {source << 32 | destination};
}

double count_near(std::span<const Time> times, Time middle, int fit) {
  const Time reach = (Time{1} << fit) - 1;
  return static_cast<double>(std::ranges::upper_bound(times, middle + reach) -
                             std::ranges::lower_bound(times, middle - reach));
}

}  // namespace

ChancePairs::ChancePairs(std::span<const LookPair> pairs, std::span<const Look* const> loose, uint8_t even_bits)
    : pairs_(pairs), even_bits_(even_bits), usual_delays_(pairs.size()) {
  if (loose.empty()) return;
  arrivals_.reserve(pairs.size());
  for (uint32_t index = 0; const auto [left, came] : pairs) {
    const Sighting& seen = *came->seen;
    arrivals_.push_back({static_cast<Node>(seen.node), seen.at(), seen.at() - left->seen->at(), index++});
  }
  std::ranges::sort(arrivals_);
  for (size_t index = 0; index < arrivals_.size(); ++index)
    usual_delays_[arrivals_[index].pair] = usual_delay(arrivals_[index].node, index, index + 1);

  for (const Look* look : loose) add_loose(*look);
  by_end_.add_up();
  by_flow_.add_up();
}

void ChancePairs::Ranking::add_up() {
  for (auto& [name, some] : rivals) {
    std::ranges::sort(some.missing);
    std::ranges::sort(some.orphans);
    if (some.missing.empty()) continue;
    for (const Time orphan : some.orphans) {
      for (int fit = 0; fit < fits; ++fit) among_loose[fit] += some.chance * count_near(some.missing, orphan, fit);
    }
  }
}

double ChancePairs::as_likely_as(size_t pair, const Ranking& ranking, auto names_of) const {
  const auto [left, came] = pairs_[pair];
  const Time due_to_leave = came->seen->at() - usual_delays_[pair];
  const int fit = std::min<int>(std::bit_width<uint64_t>(std::abs(left->seen->at() - due_to_leave)), fits - 1);
  const double own = std::max(chance_of(*left), chance_of(*came));
  double chances = own + ranking.among_loose[fit];
  // If the pair is false, its two looks are loose too.
  const auto add_rivals = [&](const Look& look, std::vector<Time> Rivals::*others, Time time) {
    for (const uint64_t name : names_of(look)) {
      if (const auto some = ranking.rivals.find(name); some != ranking.rivals.end())
        chances += std::max(own, some->second.chance) * count_near(some->second.*others, time, fit);
    }
  };
  add_rivals(*left, &Rivals::orphans, left->seen->at());
  add_rivals(*came, &Rivals::missing, due_to_leave);
  return chances;
}

bool ChancePairs::allows(size_t pair, double budget) const {
  const double for_ends = std::max(budget / 2, std::min(budget, chance_of_a_core));
  if (as_likely_as(pair, by_end_, ends_of) <= for_ends) return true;
  return flow_of(*pairs_[pair].left) == flow_of(*pairs_[pair].came) &&
         as_likely_as(pair, by_flow_, flow_of) <= budget - for_ends;
}

/// Its core counts, and the bits that it carries after the portable ones. Zeros that thinning demands do not, but a
/// record carries at least as many more bits.
double ChancePairs::chance_of(const Look& look) const {
  const int further = 64 - packet::portable_bits - static_cast<int>(look.seen->bits_cut);
  const int spare = std::max(further - std::min<int>(look.group->leading_zeros, even_bits_), 0);
  return chance_of_a_core / (1 << spare);
}

Time ChancePairs::usual_delay(Node node, size_t before, size_t after) const {
  if (before > 0 && arrivals_[before - 1].node == node) return arrivals_[before - 1].delay;
  return after < arrivals_.size() && arrivals_[after].node == node ? arrivals_[after].delay : 0;
}

void ChancePairs::add_loose(const Look& look) {
  Time time = look.seen->at();
  if (look.sides == Look::came) {
    const Arrival orphan{static_cast<Node>(look.seen->node), time};
    const size_t place = std::ranges::lower_bound(arrivals_, orphan) - arrivals_.begin();
    time -= usual_delay(orphan.node, place, place);
  }
  const auto join = [&](Rivals& some) {
    (look.sides == Look::came ? some.orphans : some.missing).push_back(time);
    some.chance = std::max(some.chance, chance_of(look));
  };
  for (const uint64_t name : ends_of(look)) join(by_end_.rivals[name]);
  join(by_flow_.rivals[flow_of(look)[0]]);
}

}  // namespace sojourn::match
