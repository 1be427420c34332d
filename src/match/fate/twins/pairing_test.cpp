// Compares pair_up() with a search through every possible pairing.
#include "match/fate/twins/pairing.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace sojourn::match {
namespace {

constexpr uint32_t none = Pairing::none;

struct Case {
  std::vector<Sighting> sightings;  // One for each sender.
  std::vector<Passage> senders;
  std::vector<Passage> arrivals;
  PairingRules rules;

  explicit Case(uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto times = [&](size_t most) {
      std::set<Time> chosen;
      for (size_t left = random() % (most + 1); left > 0; --left) chosen.insert(random() % 40 * 50'000);
      return chosen;
    };
    for (const Time at : times(6)) sightings.push_back({{.node = random() % 2, .slot = slot_holding(at)}, {}});
    std::set<Time> sent;
    for (const Sighting& sighting : sightings) {
      Time at = time_of(sighting.slot);
      while (!sent.insert(at).second) at += 50'000;
      senders.push_back({.at = at, .sighting = &sighting});
    }
    for (const Time at : times(6)) arrivals.push_back({.at = at + 7});
    const Time most = random() % 1'500'000;
    rules = {.delays = {0, most}, .possible = {0, most}, .judged = {2, 6}};
  }

  /// Each is a list of every sender's arrival.
  [[nodiscard]] std::vector<std::vector<uint32_t>> largest_pairings() const {
    std::vector<std::vector<uint32_t>> all{{}};
    for (const Passage& sender : senders) {
      std::vector<std::vector<uint32_t>> longer;
      for (const auto& pairing : all) {
        longer.emplace_back(pairing).push_back(none);
        for (uint32_t index = 0; index < arrivals.size(); ++index) {
          const Time delay = arrivals[index].at - sender.at;
          if (delay >= 0 && delay <= rules.delays.most && std::ranges::count(pairing, index) == 0)
            longer.emplace_back(pairing).push_back(index);
        }
      }
      all = std::move(longer);
    }
    const auto unpaired = [](const auto& pairing) { return std::ranges::count(pairing, none); };
    const auto fewest = unpaired(std::ranges::min(all, {}, unpaired));
    std::erase_if(all, [&](const auto& pairing) { return unpaired(pairing) > fewest; });
    return all;
  }

  [[nodiscard]] bool in_row(size_t sender, Node node) const {
    return rules.judged.contains(sightings[sender].slot) && sightings[sender].node == node;
  }
};

TEST(Pairing, ClaimsExactlyWhatEveryLargestPairingAgreesOn) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    const Case problem(seed);
    Pairing claimed;
    pair_up(problem.senders, problem.arrivals, problem.rules, claimed);
    const auto pairings = problem.largest_pairings();
    for (const Node node : {0, 1}) {
      const auto count = [&](const auto& holds) {
        size_t total = 0;
        for (size_t sender = 0; sender < problem.senders.size(); ++sender)
          total += problem.in_row(sender, node) && holds(sender);
        return total;
      };
      size_t delivered = SIZE_MAX;
      size_t missing = SIZE_MAX;
      for (const auto& pairing : pairings) {
        delivered = std::min(delivered, count([&](size_t sender) { return pairing[sender] != none; }));
        missing = std::min(missing, count([&](size_t sender) { return pairing[sender] == none; }));
      }
      ASSERT_EQ(count([&](size_t sender) { return claimed.senders[sender].fate == Fate::delivered; }), delivered)
          << seed;
      ASSERT_EQ(count([&](size_t sender) { return claimed.senders[sender].fate == Fate::missing; }), missing) << seed;
    }
  }
}

TEST(Pairing, ASpareArrivalIsACopyOnlyIfEverySenderThatItCanHaveIsKnown) {
  const Sighting sighting{};
  const std::array senders{Passage{.at = 100'000, .sighting = &sighting}};
  const std::array arrivals{Passage{.at = 0, .sighting = &sighting}, Passage{.at = 220'000, .sighting = &sighting}};
  const DelayRange delays{-150'000, 2'000'000};
  for (const Time until : {250'000, 500'000}) {
    Pairing claimed;
    pair_up(senders, arrivals, {.delays = delays, .possible = delays, .senders_known_until = until, .judged = {0, 4}},
            claimed);
    EXPECT_EQ(claimed.arrivals[1], until == 250'000 ? Pairing::Arrival::unclear : Pairing::Arrival::copy);
  }
}

TEST(Pairing, TimesAnArrivalOnlyIfNoOtherSenderCanHaveIt) {
  size_t timed = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    const Case problem(seed);
    Pairing claimed;
    pair_up(problem.senders, problem.arrivals, problem.rules, claimed);
    const auto pairings = problem.largest_pairings();
    for (size_t sender = 0; sender < problem.senders.size(); ++sender) {
      const uint32_t arrival = claimed.senders[sender].arrival;
      if (arrival == none) continue;
      ++timed;
      for (const auto& pairing : pairings) {
        // A pairing may give the sender a later copy instead, but then leaves this arrival to nobody.
        ASSERT_TRUE(pairing[sender] == arrival ||
                    (pairing[sender] > arrival && pairing[sender] != none && std::ranges::count(pairing, arrival) == 0))
            << seed;
      }
    }
  }
  EXPECT_GT(timed, 1000);
}

}  // namespace
}  // namespace sojourn::match
