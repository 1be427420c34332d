// Seeded properties of the whole matcher: against a slow matcher, against the truth, and against itself.
#include <gtest/gtest.h>

#include <random>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

constexpr std::array<std::pair<Segment, std::pair<int, int>>, 4> segments{
    {{Segment::egress, {0, 1}}, {Segment::wan, {1, 2}}, {Segment::ingress, {2, 3}}, {Segment::end_to_end, {0, 3}}}};
constexpr Second seconds = 5;

/// Random traffic through four stages of two probes each, and the truth about it.
struct World {
  struct Trip {
    Bytes bytes;
    std::array<std::optional<Nanos>, 4> at;
  };

  std::mt19937_64 random;
  Lab lab{{"ae0", "ae1", "ah0", "ah1", "bh0", "bh1", "be0", "be1"}};
  std::vector<Trip> trips;
  uint64_t close_repeats = 0;  ///< Which nothing can tell from copies.

  static std::string probe(int stage, uint64_t number) {
    return std::array{"ae", "ah", "bh", "be"}[stage] + std::to_string(number % 2);
  }
  bool one_in(uint64_t n) { return random() % n == 0; }
  Nanos up_to(Nanos most) { return Micros(random() % (most / 1us)); }

  World(uint64_t seed, bool twins) : random(seed) {
    const Nanos floor = 1ms + up_to(400ms);
    const Nanos jitter = 100us + up_to(one_in(2) ? 1ms : 30ms);
    for (uint64_t id = 0, packets = 1 + random() % 600; id < packets; ++id) {
      const Bytes bytes{.id = id, .src_port = static_cast<uint16_t>(random() % 20), .backwards = one_in(4)};
      Nanos sent = up_to(seconds * 1s);
      for (bool again = true; again;) {
        send(bytes, sent, floor + up_to(jitter) + (!twins && one_in(50) ? 2100ms : 0ms));
        const Nanos gap = 10us + up_to(one_in(2) ? 5ms : 1500ms);
        sent += gap;
        again = twins && one_in(8);
        close_repeats += again && !bytes.backwards && gap <= batch::fold_window ? 1 : 0;
      }
    }
  }

  void send(const Bytes& bytes, Nanos time, Nanos wan_delay) {
    Trip trip{bytes};
    for (int stage = 0; stage < 4 && (stage == 0 || !one_in(20)); ++stage) {
      trip.at[stage] = time += stage == 2 ? wan_delay : 30us + up_to(20us);
      lab.see(probe(bytes.backwards ? 3 - stage : stage, bytes.src_port >> stage), time, bytes);
    }
    if (!bytes.backwards) trips.push_back(trip);
  }

  /// What the rules give for distinct packets, one packet at a time.
  [[nodiscard]] Sum expect(std::pair<int, int> ends, Second second, const std::function<bool(Nanos)>& vouches) const {
    Sum sum;
    for (const Trip& trip : trips) {
      const auto sent = trip.at[ends.first];
      const auto arrived = trip.at[ends.second];
      if (!sent || *sent / 1s != second) continue;
      if (arrived && *arrived - *sent <= 2s) {
        ++sum.counts.delivered;
        sum.delays_us.push_back((*arrived - *sent) / 1us);
      } else {
        ++(vouches(*sent) ? sum.counts.lost : sum.counts.unknown);
      }
    }
    std::ranges::sort(sum.delays_us);
    return sum;
  }
};

TEST(Properties, DistinctPacketsGetWhatASlowMatcherGives) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    World world(seed, false);
    // The tap owns up to drops without having missed anything, so that the other rules stay simple.
    const int blind_stage = 1 + seed % 3;
    const Nanos blind_from = world.up_to(7s);
    world.lab.blind(World::probe(blind_stage, seed), blind_from, blind_from + 100ms);
    Matcher matcher = world.lab.matcher();
    for (const auto& [segment, ends] : segments) {
      const auto vouches = [&, far = ends.second](Nanos sent) {
        return far != blind_stage || sent - 50us >= blind_from + 100ms || sent + 2s + 50us < blind_from;
      };
      for (Second second = 0; second < seconds + 3; ++second) {
        const Sum expected = world.expect(ends, second, vouches);
        const Sum found = path_rows(matcher, second, segment);
        ASSERT_EQ(found.counts, expected.counts) << "seed " << seed << ", second " << second;
        ASSERT_EQ(found.delays_us.size(), expected.delays_us.size());
        ASSERT_TRUE(among(found.delays_us, expected.delays_us));
      }
    }
  }
}

TEST(Properties, IdenticalPacketsNeverContradictTheTruth) {
  uint64_t sent = 0;
  uint64_t unknown = 0;
  uint64_t undecidable = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const World world(seed, true);
    undecidable += segments.size() * world.close_repeats;
    Matcher matcher = world.lab.matcher();
    for (const auto& [segment, ends] : segments) {
      for (Second second = 0; second < seconds + 3; ++second) {
        SCOPED_TRACE(fmt::format("seed {}, segment {}, second {}", seed, static_cast<int>(segment), second));
        const Sum truth = world.expect(ends, second, [](Nanos) { return true; });
        const Sum found = path_rows(matcher, second, segment);
        ASSERT_EQ(most_sent(found.counts), truth.counts.sent());
        ASSERT_LE(found.counts.delivered, truth.counts.delivered);
        ASSERT_LE(found.counts.lost, truth.counts.lost);
        ASSERT_TRUE(among(found.delays_us, truth.delays_us));
        sent += most_sent(found.counts);
        unknown += found.counts.unknown + found.counts.repeats;
      }
    }
  }
  EXPECT_LT(unknown, undecidable + sent / 80);
}

/// Judges each segment on its own, so that the numbering of flows does not depend on what else was asked for.
void expect_settled_like(Matcher& matcher, Matcher& whole, std::map<std::pair<Second, Segment>, bool>& settled) {
  for (Second second = 0; second < seconds; ++second) {
    for (const auto& [segment, ends] : segments) {
      const Verdict verdict = Lab::judge(matcher, second, segment);
      const SegmentVerdict& rows = verdict.segments.at(0);
      bool& was_settled = settled[{second, segment}];
      ASSERT_TRUE(rows.settled || !was_settled);
      was_settled = rows.settled;
      if (rows.settled) {
        ASSERT_TRUE(verdict == Lab::judge(whole, second, segment));
      } else {
        for (const Entry& entry : rows.entries) ASSERT_EQ(entry.path.counts.lost, 0);
      }
    }
  }
}

TEST(Properties, AMatcherThatRereadsItsSlicesGivesTheSameVerdicts) {
  size_t rereads = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const World world(seed, seed % 2 == 0);
    const std::vector<batch::Batch> batches = world.lab.batches();
    Matcher forgetful(world.lab.network, [&](const batch::Header& header, batch::Peer peer, batch::Direction way) {
      ++rereads;
      const auto& slices = std::ranges::find(batches, header, &batch::Batch::header)->slices;
      return std::ranges::find_if(slices, [&](const auto& one) { return one.peer == peer && one.direction == way; })
          ->bytes;
    });
    for (const batch::Batch& batch : batches) forgetful.add(batch);
    Matcher whole = world.lab.matcher();
    for (const auto& [segment, ends] : segments) {
      for (Second second = 0; second < seconds + 3; ++second)
        ASSERT_TRUE(Lab::judge(forgetful, second, segment) == Lab::judge(whole, second, segment)) << seed;
    }
  }
  EXPECT_GT(rereads, 0U);
}

TEST(Properties, AHubsSliceIsRereadByBothOfItsSites) {
  Lab lab({"ah", "hh-1", "hh-2", "bh"});
  for (Second second = 0; second < 8; ++second) {
    for (Nanos at = second * 1s; const char* probe : {"ah", "hh-1", "hh-2", "bh"})
      lab.see(probe, at += 1ms, {.id = static_cast<uint64_t>(second)});
  }
  const std::vector<batch::Batch> batches = lab.batches();
  size_t at_the_hub = 0;
  Matcher matcher(lab.network, [&](const batch::Header& header, auto peer, batch::Direction way) {
    const auto& slices = std::ranges::find(batches, header, &batch::Batch::header)->slices;
    const auto slice =
        std::ranges::find_if(slices, [&](const auto& one) { return one.peer == peer && one.direction == way; });
    EXPECT_NE(slice, slices.end());
    at_the_hub += way == batch::Direction::through ? 1 : 0;
    return slice != slices.end() ? slice->bytes : SharedBytes();
  });
  for (const batch::Batch& batch : batches) matcher.add(batch);
  for (const Second second : {0, 7, 0}) std::ignore = Lab::judge(matcher, second, Segment::leg);
  EXPECT_GT(at_the_hub, 0U);
}

TEST(Properties, ASettledVerdictIgnoresOrderRepeatsAndLaterInput) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, seed % 3 != 0);
    if (seed % 2 == 0) world.lab.tamper("ae1", [](batch::Batch& batch) { batch.header.clock.anchor.reset(); });
    Matcher whole = world.lab.matcher();
    // Mostly in order of time, as in life, with some batches far behind.
    std::multimap<Slot, batch::Batch> arriving;
    for (const batch::Batch& batch : world.lab.batches()) {
      arriving.emplace(batch.header.slot + world.random() % (world.one_in(30) ? 30 : 2), batch);
      if (world.one_in(20)) arriving.emplace(batch.header.slot + world.random() % 10, batch);
    }
    Matcher matcher(world.lab.network);
    std::map<std::pair<Second, Segment>, bool> settled;
    for (const auto& [when, batch] : arriving) {
      matcher.add(batch);
      if (when < first_slot_of(start) || !world.one_in(12)) continue;
      ASSERT_NO_FATAL_FAILURE(expect_settled_like(matcher, whole, settled));
    }
    ASSERT_NO_FATAL_FAILURE(expect_settled_like(matcher, whole, settled));
    for (const auto& [key, is_settled] : settled) EXPECT_TRUE(is_settled);
  }
}

TEST(Properties, LooksWithoutRowsSettleAtTheSameSlotAndAlike) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const World world(seed, true);
    Matcher brief(world.lab.network);
    std::vector<batch::Batch> held;
    for (const batch::Batch& batch : world.lab.batches()) {
      brief.add(held.emplace_back(batch));
      const Slot past = batch.header.slot - first_slot_of(start + 3);
      if (batch.header.probe != world.lab.network->probes.back().id || past < 0 || past > 10) continue;
      Matcher fresh(world.lab.network);
      for (const batch::Batch& earlier : held) fresh.add(earlier);
      for (int bit = 0; bit < 2 * segment_count; ++bit) {
        const Judgement found = brief.judge(Lab::lane(), start + 2, 1U << bit, Unsettled::nothing);
        const Judgement expected = fresh.judge(Lab::lane(), start + 2, 1U << bit);
        ASSERT_EQ(found.settled, expected.settled) << seed;
        ASSERT_TRUE(found.settled == 0 ? !found.awaited.empty() : found.verdicts == expected.verdicts) << seed;
      }
    }
  }
}

TEST(Properties, AVerdictReadsNothingOutsideItsReach) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    const World world(seed, seed % 2 == 0);
    Matcher whole = world.lab.matcher();
    Matcher sliding(world.lab.network);
    const auto batches = world.lab.batches();
    for (const Second second : {4, 0, 1, 2, 9, 3}) {
      const SlotRange needed = reach(*world.lab.network, start + second, 25us);
      sliding.forget({earliest_slot, needed.begin});
      sliding.forget({needed.end, latest_slot});
      for (const batch::Batch& batch : batches) {
        if (needed.contains(batch.header.slot)) sliding.add(batch);
      }
      const Judgement judgement = sliding.judge(Lab::lane(), start + second);
      ASSERT_EQ(judgement.settled, all_segments);
      ASSERT_TRUE(judgement.verdicts == whole.judge(Lab::lane(), start + second).verdicts) << seed << " " << second;
    }
  }
}

TEST(Properties, SegmentsJudgedTogetherNameTheSameFlowsAsApart) {
  const auto flows_of = [](const Verdict& verdict, size_t segment) {
    std::map<std::pair<std::string, FlowKey>, uint32_t> sent;
    for (const Entry& entry : verdict.segments.at(segment).entries) {
      for (const Tally& tally : entry.flows) sent[{entry.from, verdict.flows.at(tally.flow)}] += tally.counts.sent();
    }
    return sent;
  };
  for (uint64_t seed = 0; seed < 8; ++seed) {
    World world(seed, false);
    // A stranger makes a later segment join the input again, from further back.
    world.lab.see("be0", 4500ms, {.id = UINT32_MAX});
    Matcher together = world.lab.matcher();
    Matcher apart = world.lab.matcher();
    for (Second second = 0; second < seconds; ++second) {
      const Verdict verdict = together.judge(Lab::lane(), start + second).verdicts.at(Lab::direction());
      for (size_t index = 0; index < segments.size(); ++index) {
        ASSERT_TRUE(flows_of(verdict, index) == flows_of(Lab::judge(apart, second, segments[index].first), 0)) << seed;
      }
    }
  }
}

TEST(Properties, ALaneWithNoSliceSettlesLikeOneWhoseTrafficIsOutOfReach) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    Lab lab({"ae", "ah", "bh", "be"});
    lab.see("ae", -21s, {});
    lab.blind(seed % 2 == 0 ? "ae" : "bh", 0s, 1s);
    const uint64_t most_error_us = seed < 20 ? 400'000 : 3'000'000;
    lab.tamper("be", [&](batch::Batch& batch) { batch.header.clock.axis_error = Micros(random() % most_error_us); });
    std::vector<batch::Batch> batches = lab.batches();
    Matcher busy(lab.network);
    Matcher idle(lab.network);
    busy.add(*std::ranges::find_if(batches, [](const batch::Batch& batch) { return !batch.slices.empty(); }));
    std::ranges::shuffle(batches, random);
    for (batch::Batch& batch : batches) {
      batch.slices.clear();
      busy.add(batch);
      idle.add(batch);
      idle.forget({earliest_slot, slots.begin});  // Drops what the last look left of the lane.
      const Judgement expected = busy.judge(Lab::lane(), start);
      const Judgement found = idle.judge(Lab::lane(), start);
      ASSERT_EQ(found.settled, expected.settled) << seed;
      ASSERT_EQ(found.awaited, expected.awaited) << seed;
      ASSERT_TRUE(found.verdicts == expected.verdicts) << seed;
    }
  }
}

TEST(Properties, ForgedInputStillSettles) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    World world(seed, true);
    Matcher matcher(world.lab.network);
    for (batch::Batch& batch : world.lab.batches()) {
      if (world.one_in(4))
        edit_slices(batch, [&](batch::Slice& slice) {
          for (batch::Record& record : slice.records) record.copies = world.one_in(3) ? world.random() : 0;
          if (!slice.records.empty() && world.one_in(5)) slice.floods = {{0, UINT32_MAX}};
        });
      for (batch::EncodedSlice& slice : batch.slices) {
        sojourn::Bytes bytes(slice.bytes.view().begin(), slice.bytes.view().end());
        if (world.one_in(3)) bytes[world.random() % bytes.size()] = world.random();
        slice.bytes = std::move(bytes);
      }
      if (world.one_in(100)) batch.header.clock.axis_error = world.up_to(100h);
      if (world.one_in(100)) batch.header.site = 7;
      matcher.add(batch);
    }
    for (Second second = 0; second < seconds; ++second) {
      EXPECT_TRUE(matcher.judge(Lab::lane(), start + second).settled == all_segments) << seed;
    }
  }
}

}  // namespace
}  // namespace sojourn::match::lab
