#include <gmock/gmock.h>

#include <numeric>

#include "results/sketch.h"
#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using namespace results;
using namespace samples;
using testing::IsEmpty;

constexpr std::array both_kinds{RowKind::path, RowKind::flow};

void leave_losses_pending(match::Verdict& verdict) {
  for (match::SegmentVerdict& segment : verdict.segments) {
    for (match::Entry& entry : segment.entries) {
      for (match::Tally& tally : entry.flows) tally.counts.pending += std::exchange(tally.counts.lost, 0);
    }
  }
}

/// Seconds become final out of order, and some are years old.
class Queries : public testing::Test {
 protected:
  Queries() {
    std::vector<Second> seconds(150);
    std::iota(seconds.begin(), seconds.end(), midnight + 3530);
    std::mt19937_64 random(7);
    std::shuffle(seconds.begin() + 20, seconds.begin() + 90, random);
    seconds.insert(seconds.begin() + 50, {-2, -1, 0, 1'000'000'000});
    for (size_t at = 0; at < seconds.size(); at += 2) {
      const auto blocks = chains.finalize({seconds[at], seconds[at + 1]});
      fresh.commit(blocks);
      rolled.commit(blocks);
      rolled.maintain(1s);
    }
  }

  struct Truth {
    std::vector<double> delays;      ///< Those with a bound.
    std::vector<double> variations;  ///< Each above its second's minimum.
    size_t samples = 0;
    Estimates packets;
  };

  /// Straight from the verdicts. Each sample is there as many times as it has weight.
  [[nodiscard]] Truth truth_of(const Row& row) const {
    Truth truth;
    const auto take = [&](const match::Entry& entry, const match::Tally& tally) {
      const auto timed = std::span(entry.delays_us).subspan(tally.first_delay, tally.timed);
      const match::Circumstances& given = entry.circumstances[tally.circumstances];
      const int32_t least = timed.empty() ? 0 : std::ranges::min(timed);
      for (const int32_t delay : timed) {
        if (given.delay_error) truth.delays.insert(truth.delays.end(), given.one_in, delay);
        truth.variations.insert(truth.variations.end(), given.one_in, delay - least);
      }
      truth.samples += timed.size();
      const match::Counts& counts = tally.counts;
      truth.packets +=
          Estimates{counts.delivered, counts.lost, counts.unknown, 0, given.delay_error ? tally.timed : 0}.weighed(
              given.one_in);
    };
    for (const match::Verdict& verdict : chains.verdicts()) {
      if (verdict.time < row.time || verdict.time >= row.time + row.seconds || verdict.src_site != row.src_site ||
          verdict.dst_site != row.dst_site)
        continue;
      for (const match::Entry& entry :
           std::ranges::find(verdict.segments, row.segment, &match::SegmentVerdict::segment)->entries) {
        if (entry.from != row.from) continue;
        if (!row.flow) take(entry, entry.path);
        for (const match::Tally& tally : entry.flows) {
          if (verdict.flows[tally.flow] == row.flow) take(entry, tally);
        }
      }
    }
    std::ranges::sort(truth.delays);
    std::ranges::sort(truth.variations);
    return truth;
  }

  void check_figures(const Row& row) const {
    const auto [delays, variations, samples, packets] = truth_of(row);
    EXPECT_EQ(row.estimates(), packets);
    ASSERT_EQ(row.variation.has_value(), !variations.empty());
    if (variations.empty()) return;
    EXPECT_EQ(row.variation->max, variations.back());
    EXPECT_NEAR(row.variation->p50, variations[rank_of(50, variations.size())], *row.variation->percentile_error);
    EXPECT_NEAR(row.variation->p99, variations[rank_of(99, variations.size())], *row.variation->percentile_error);
    ASSERT_EQ(row.delay->error_bound.has_value(), !delays.empty());
    EXPECT_EQ(row.delay->count + row.delay->unbounded, samples);
    if (delays.empty()) return;
    EXPECT_EQ(row.delay->min, delays.front());
    EXPECT_EQ(row.delay->max, delays.back());
    EXPECT_NEAR(row.delay->mean, std::reduce(delays.begin(), delays.end()) / delays.size(), 0.0501);
    EXPECT_NEAR(row.delay->p50, delays[rank_of(50, delays.size())], *row.delay->percentile_error);
    EXPECT_NEAR(row.delay->p99, delays[rank_of(99, delays.size())], *row.delay->percentile_error);
  }

  Chains chains{1, true};
  Replica fresh;  // Never maintained, so it answers from seconds alone.
  Replica rolled;
};

TEST_F(Queries, SecondsReadAsAnalyzePrintsThemAtAnyPageSize) {
  for (const RowKind kind : both_kinds) {
    for (const uint32_t limit : {97U, 100'000U}) {
      Query query = everything(kind);
      query.limit = limit;
      EXPECT_EQ(fresh.read(query).rows, chains.rows(kind));
      EXPECT_EQ(rolled.read(query).rows, chains.rows(kind));
    }
  }
}

TEST_F(Queries, RolledUpRowsAreTheSameFromSecondsAndFromRollUps) {
  for (const RowKind kind : both_kinds) {
    for (const uint32_t step : {7U, 60U, 120U, 3600U, 7200U, 0U}) {
      Query query = everything(kind, step);
      query.start = midnight - 30;
      const Answer expected = fresh.read(query);
      query.limit = 41;
      const Answer answer = rolled.read(query);
      EXPECT_EQ(answer.rows, expected.rows) << step;
      EXPECT_THAT(answer.unavailable, IsEmpty());
    }
  }
}

TEST_F(Queries, EpisodesPoolsAndExclusionsAreTheSameFromSecondsAndFromRollUps) {
  Query episodes = everything(RowKind::path, 0);
  episodes.start = midnight;
  Query excluding = episodes;
  Query pooled = episodes;
  episodes.episodes = episodes.by_carrier = true;
  pooled.kind = RowKind::flow;
  pooled.pools = true;
  pooled.exclusions = excluding.exclusions = {{midnight + 3541, midnight + 3661}};
  for (const Query& query : {episodes, excluding, pooled}) {
    EXPECT_THAT(fresh.read(query).rows, testing::Not(IsEmpty()));
    EXPECT_EQ(rolled.read(query).rows, fresh.read(query).rows);
  }
  const auto lost_in = [](const std::vector<Row>& rows) {
    return std::transform_reduce(rows.begin(), rows.end(), uint64_t{0}, std::plus(), std::mem_fn(&Row::lost));
  };
  std::vector<Row> kept = chains.rows(RowKind::path);
  std::erase_if(kept, [&](const Row& row) {
    return row.time < midnight || (row.time >= midnight + 3541 && row.time < midnight + 3661);
  });
  EXPECT_EQ(lost_in(rolled.read(excluding).rows), lost_in(kept));
  EXPECT_EQ(lost_in(rolled.read(pooled).rows), lost_in(kept));
}

/// Four minutes of one flow that leaves by Blue. Strays arrive by Red, and the second minute is slow or down.
std::vector<Block> blocks_with_strays(int32_t slow_us = 0) {
  std::vector<Block> blocks;
  ChainMaker maker(0);
  for (Second at = 0; at < 240; ++at) {
    match::Entry entry{.from = "ops-blue", .circumstances = {{.delay_error = 0ns}}, .carrier = "Blue"};
    const bool strays = at % 30 == 20;
    if (at / 60 == 1 && !strays && slow_us == 0) {
      entry.path.counts.lost = 4;
    } else {
      entry.path.timed = entry.path.counts.delivered = 4;
      entry.delays_us.assign(4, at / 60 == 1 && slow_us != 0 ? slow_us : 1000);
      entry.circumstances[0].to = {strays ? "north-red" : "north-blue"};
    }
    if (strays) entry.other_carriers = {"Red"};
    entry.flows = {entry.path};
    const match::Verdict verdict{.time = midnight + at,
                                 .src_site = "ops",
                                 .dst_site = "north",
                                 .loss_wait_ms = 2000,
                                 .flows = {{}},
                                 .segments = {{Segment::wan, true, {}, {entry}}}};
    blocks.push_back(maker.next({&verdict, 1}));
  }
  return blocks;
}

Query without(std::vector<results::Exclusion> exclusions) {
  return {.start = midnight, .end = midnight + 240, .step = 0, .by_carrier = true, .exclusions = std::move(exclusions)};
}

const results::Exclusion reds_window{midnight + 60, midnight + 180, "", "Red", {"north-red"}};
const results::Exclusion doubtful_window{midnight + 60, midnight + 180, "ops", "Red", {"ops-blue"}, "north", true};

TEST(Exclusions, GoByWherePacketsLeftAndSoTakeTheSameAtEveryAge) {
  using Sums = std::vector<std::tuple<bool, uint64_t, uint64_t>>;
  Replica replica;
  replica.commit(blocks_with_strays());
  for (const auto age : {0h, 2h, 48h}) {
    if (age > 0h) replica.maintain(age);
    for (const RowKind kind : {RowKind::path, RowKind::flow}) {
      const auto sums = [&](Query query) {
        query.kind = kind;
        query.pools = kind == RowKind::flow;
        Sums found;
        for (const Row& row : replica.read(query).rows) found.emplace_back(row.is_in_doubt, row.sent(), row.lost);
        std::ranges::sort(found);
        return found;
      };
      EXPECT_EQ(sums(without({reds_window})), (Sums{{false, 960, 232}}));
      EXPECT_EQ(sums(without({doubtful_window})), (Sums{{false, 480, 0}, {true, 480, 232}}));
      EXPECT_EQ(sums(without({doubtful_window, {midnight, midnight + 120}})), (Sums{{false, 240, 0}, {true, 240, 0}}));
    }
  }
}

TEST(Exclusions, APercentilesRangeAllowsForThePacketsInDoubtAndNoMore) {
  for (const int32_t doubtful_us : {200, 1000, 50'000}) {
    Replica replica;
    replica.commit(blocks_with_strays(doubtful_us));
    const results::Answer answer = replica.read(without({doubtful_window}));
    const results::Delay delay = std::ranges::find(answer.rows, false, &Row::is_in_doubt)->delay.value();
    EXPECT_EQ(delay.p99, 1000);
    EXPECT_NEAR(delay.p99_range.value().low, 1000, 20);
    EXPECT_NEAR(delay.p99_range.value().high, std::max(doubtful_us, 1000), 20);
  }
}

TEST(Reports, OfOneSecondHaveItsOutage) {
  const match::Entry entry{.from = "ops-blue", .path = {.counts = {.lost = 8}}, .circumstances = {{}}};
  const match::Verdict verdict{
      .time = midnight, .src_site = "ops", .dst_site = "north", .segments = {{Segment::wan, true, {}, {entry}}}};
  Replica replica;
  replica.commit(std::vector{ChainMaker(0).next({&verdict, 1})});
  const auto row = replica.read({.start = midnight, .end = midnight + 1, .step = 0, .by_carrier = true}).rows.at(0);
  EXPECT_EQ(row.availability, (results::Availability{.unavailable = 1, .outages = 1}));
  EXPECT_TRUE(row.worst_second);
}

TEST(Reports, KeepTheRowsOfEgressThatMayStillChange) {
  const match::Entry entry{.from = "ops-e", .path = {.counts = {.lost = 8}}, .circumstances = {{}}};
  const match::Verdict verdict{
      .time = midnight, .src_site = "ops", .dst_site = "north", .segments = {{Segment::egress, true, {}, {entry}}}};
  Replica replica;
  replica.commit(std::vector{ChainMaker(0).next({&verdict, 1})});
  Query query{.start = midnight, .end = midnight + 1, .step = 0, .segment = Segment::wan};
  query.by_carrier = query.with_egress = true;
  EXPECT_THAT(replica.read(query).rows, IsEmpty());
  query.end = midnight + 2;
  EXPECT_THAT(replica.read(query).rows, testing::ElementsAre(testing::Field(&Row::state, State::provisional)));
}

TEST(Exclusions, TheSilenceAfterOneIsSuspectIfThePathWasDownAtItsEnd) {
  const auto suspect_seconds = [](Second delivers_in_window_at) {
    std::vector<Block> blocks;
    ChainMaker maker(0);
    for (Second at = 0; at < 300; ++at) {
      const bool delivers = at < 100 || at >= 200 || at == delivers_in_window_at;
      if (!delivers && at >= 110) continue;
      match::Entry entry{.from = "ops-blue", .circumstances = {{}}, .carrier = "Blue"};
      (delivers ? entry.path.counts.delivered : entry.path.counts.lost) = 4;
      const match::Verdict verdict{.time = midnight + at,
                                   .src_site = "ops",
                                   .dst_site = "north",
                                   .segments = {{Segment::wan, true, {}, {entry}}}};
      blocks.push_back(maker.next({&verdict, 1}));
    }
    Replica replica;
    replica.commit(blocks);
    const Query query{.start = midnight,
                      .end = midnight + 300,
                      .step = 0,
                      .by_carrier = true,
                      .exclusions = {{midnight + 60, midnight + 180}}};
    const results::Availability time = replica.read(query).rows.at(0).availability.value();
    EXPECT_EQ(time.seconds(), 180);
    replica.maintain(2h);
    EXPECT_EQ(replica.read(query).rows.at(0).availability, time);
    return time.suspect;
  };
  EXPECT_EQ(suspect_seconds(0), 20);
  EXPECT_EQ(suspect_seconds(170), 0);
}

TEST(Unseen, IsNothingWhoseRowOfWanMayBeInABlockThatTheReplicaLacks) {
  ChainMaker maker(0);
  const auto block_of = [&](Second time, Segment segment) {
    const match::Entry entry{.from = "ops-e", .path = {.counts = {.delivered = 100}}, .circumstances = {{}}};
    const match::Verdict verdict{
        .time = time, .src_site = "ops", .dst_site = "north", .segments = {{segment, true, {}, {entry}}}};
    return maker.next({&verdict, 1});
  };
  const std::array blocks{block_of(midnight, Segment::egress), block_of(midnight, Segment::wan),
                          block_of(midnight + 1, Segment::wan)};
  Replica replica;
  replica.commit(std::array{blocks[0], blocks[2]});
  const Query query{.start = midnight, .end = midnight + 1, .segment = Segment::wan, .notes_unseen = true};
  const Answer answer = replica.archive->answer(query, both_shards, {});
  EXPECT_THAT(answer.unavailable, testing::Not(IsEmpty()));
  EXPECT_THAT(answer.unseen, IsEmpty());
}

TEST_F(Queries, RolledUpRowsKeepExactCountsTheWorstSecondAndTheirStatedErrors) {
  for (const RowKind kind : both_kinds) {
    std::map<Position, std::vector<Row>> seconds;
    for (const Row& row : chains.rows(kind)) {
      Position key = position_of(row);
      key.time -= (key.time % 60 + 60) % 60;
      seconds[key].push_back(row);
    }
    const Answer answer = rolled.read(everything(kind, 60));
    ASSERT_EQ(answer.rows.size(), seconds.size());
    for (const Row& row : answer.rows) {
      const std::vector<Row>& parts = seconds.at(position_of(row));
      const auto total = [&](auto field) {
        return std::transform_reduce(parts.begin(), parts.end(), uint64_t{0}, std::plus(), std::mem_fn(field));
      };
      EXPECT_EQ(row.sent(), total(&Row::sent));
      EXPECT_EQ(row.lost, total(&Row::lost));
      EXPECT_EQ(row.unknown, total(&Row::unknown));
      EXPECT_EQ(row.duplicates, total(&Row::duplicates));
      EXPECT_EQ(row.active_seconds, kind == RowKind::path ? parts.size() : 0);
      EXPECT_EQ(row.worst_second.value_or(WorstSecond{}).lost, std::ranges::max(parts, {}, &Row::lost).lost);
      EXPECT_EQ(row.state == State::final, row.time == midnight + 3540 || row.time == midnight + 3600);
      check_figures(row);
    }
  }
}

TEST_F(Queries, AnyWindowStepAndPageSizeCountEachSecondOnce) {
  std::mt19937_64 random(8);
  const auto draw = [&](int64_t count) { return static_cast<int64_t>(random() % count); };
  const std::array all{chains.rows(RowKind::path), chains.rows(RowKind::flow)};
  for (int round = 0; round < 150; ++round) {
    Query query{.kind = both_kinds[draw(2)], .start = midnight + 3500 + draw(150)};
    query.end = query.start + 1 + draw(150);
    query.step = std::array<int64_t, 6>{0, 1, 2 + draw(100), 60 * (1 + draw(5)), 3600, INT32_MAX}[draw(6)];
    query.limit = 5 + draw(400);
    SCOPED_TRACE(fmt::format("{} to {} by {}", query.start, query.end, query.step));
    std::map<Position, std::pair<uint64_t, uint64_t>> expected;
    for (const Row& row : all[static_cast<size_t>(query.kind)]) {
      Position key = position_of(row);
      const Second step = query.step;
      key.time = step == 0 ? query.start : row.time - (row.time % step + step) % step;
      const bool inside = step == 0 ? row.time >= query.start && row.time < query.end
                                    : key.time < query.end && key.time + step > query.start;
      if (inside) expected[key] = {expected[key].first + row.sent(), expected[key].second + row.lost};
    }
    std::vector<std::pair<const Position, std::pair<uint64_t, uint64_t>>> counted;
    for (const Row& row : rolled.read(query).rows) counted.push_back({position_of(row), {row.sent(), row.lost}});
    ASSERT_TRUE(std::ranges::equal(counted, expected));
  }
}

TEST_F(Queries, FiltersKeepExactlyTheMatchingRows) {
  Query query = everything(RowKind::flow);
  query.src_site = "north";
  query.dst_site = "ops";
  query.segment = Segment::wan;
  query.from = "north-2";
  query.flows = {{.src = *parse_prefix("10.1.0.4/30")}, {.src = *parse_prefix("2001:db8:3::/48")}};
  query.dscps = {0};
  std::vector<Row> expected = chains.rows(RowKind::flow);
  std::erase_if(expected, [&](const Row& row) {
    return row.src_site != "north" || row.segment != Segment::wan || row.from != "north-2" || row.flow->dscp != 0 ||
           !(query.flows[0].matches(*row.flow) || query.flows[1].matches(*row.flow));
  });
  ASSERT_GT(expected.size(), 50);
  EXPECT_EQ(rolled.read(query).rows, expected);
}

TEST_F(Queries, RankingGivesTheWorstOfAllRows) {
  for (const RowKind kind : both_kinds) {
    for (const uint32_t step : {1U, 60U, 0U}) {
      Query query = everything(kind, step);
      std::vector<Row> all = fresh.read(query).rows;
      for (const Order order : {Order::loss, Order::delay, Order::variation}) {
        std::ranges::sort(all, [&](const Row& a, const Row& b) { return comes_first(order, a, b); });
        query.order = order;
        query.limit = step == 60 ? 10'000 : 12;
        const std::vector<Row> worst = rolled.read(query).rows;
        ASSERT_EQ(worst.size(), std::min<size_t>(all.size(), query.limit));
        for (size_t rank = 0; rank < worst.size(); ++rank) EXPECT_EQ(worst[rank], all[rank]) << step << " " << rank;
      }
    }
  }
}

TEST_F(Queries, AFollowerGetsEveryRowOnceWhileBlocksCommit) {
  Query query = everything(RowKind::flow);
  query.limit = 500;
  query.after.emplace();
  std::vector<Row> rows;
  for (Second late = 0;; ++late) {
    if (late < 10) rolled.commit(chains.finalize({midnight + late}));
    const Answer answer = rolled.archive->answer(query, both_shards, {});
    if (std::exchange(*query.after, answer.heights) == answer.heights) break;
    rows.insert(rows.end(), answer.rows.begin(), answer.rows.end());
  }
  std::ranges::sort(rows, [](const Row& a, const Row& b) { return comes_first(Order::time, a, b); });
  EXPECT_EQ(rows, chains.rows(RowKind::flow));
}

TEST(Archive, AProvisionalRowGivesWayToItsFinalOne) {
  Replica replica;
  std::mt19937_64 random(3);
  ChainMaker maker(0);
  match::Verdict early = random_verdict(random, midnight, "ops", "north");
  for (auto& segment : early.segments) segment.waiting_for = {"far-1"};
  const std::array held{std::make_shared<const match::Verdict>(early)};
  const auto count = [&](State state, uint32_t step) {
    const Answer answer = replica.archive->answer(everything(RowKind::path, step), both_shards, held);
    for (const Row& row : answer.rows)
      EXPECT_EQ(row.waiting_for.empty(), row.segment == Segment::wan && replica.archive->tip(0));
    return static_cast<size_t>(std::ranges::count(answer.rows, state, &Row::state));
  };
  const size_t others = early.segments[0].entries.size() + early.segments[2].entries.size();
  EXPECT_EQ(count(State::provisional, 1), others + early.segments[1].entries.size());

  // The final verdict counts the packets under another probe.
  match::Verdict last = early;
  last.segments[0].settled = last.segments[2].settled = false;
  last.segments[1].entries.resize(1);
  last.segments[1].entries[0] = {.from = "ops-9", .path = {.counts = {.lost = 1}}, .circumstances = {{}}};
  replica.commit(std::array{maker.next({&last, 1})});
  EXPECT_EQ(count(State::final, 1), 1);
  EXPECT_EQ(count(State::provisional, 1), others);
  EXPECT_EQ(count(State::provisional, 60), others + 1);
}

TEST(Archive, ASegmentThatTurnsFinalBetweenPagesIsNeverFinalInPart) {
  for (const std::optional<State> state : {std::optional<State>(), std::optional(State::final)}) {
    for (uint32_t limit = 1; limit < 60; limit += 7) {
      std::mt19937_64 random(4);
      const match::Verdict whole = random_verdict(random, midnight, "ops", "north", 40);
      match::Verdict early = whole;
      match::Verdict late = whole;
      early.segments[1].settled = late.segments[0].settled = late.segments[2].settled = false;
      ChainMaker maker(0);
      Replica replica;
      replica.commit(std::array{maker.next({&early, 1})});

      Query query = everything(RowKind::flow);
      query.state = state;
      const std::array held{std::make_shared<const match::Verdict>(early)};
      const Answer expected = replica.archive->answer(query, both_shards, held);
      query.limit = limit;
      std::vector<Answer> parts{replica.archive->answer(query, both_shards, held)};
      query.limit = limit / 2 + 1;
      Answer paged = merge(query, std::move(parts));
      replica.commit(std::array{maker.next({&late, 1})});
      query.cursor = paged.next;
      std::ranges::move(replica.read(query).rows, std::back_inserter(paged.rows));
      ASSERT_GT(std::ranges::count(replica.read(everything(RowKind::flow)).rows, Segment::wan, &Row::segment), 10);
      EXPECT_EQ(paged.rows, expected.rows);
    }
  }
}

TEST(Archive, RankingCountsProvisionalSecondsWithAndWithoutLoss) {
  Chains chains(9);
  Replica replica;
  for (Second second = 0; second < 3; ++second) replica.commit(chains.finalize({midnight + second}, 40));
  std::ignore = chains.finalize({midnight + 3, midnight + 4}, 40);
  std::vector<std::shared_ptr<const match::Verdict>> held;
  for (match::Verdict verdict : chains.verdicts()) {
    if (verdict.time < midnight + 3) continue;
    if (verdict.time == midnight + 4) leave_losses_pending(verdict);
    held.push_back(std::make_shared<const match::Verdict>(std::move(verdict)));
  }
  for (const uint32_t step : {1U, 0U}) {
    Query query = everything(RowKind::flow, step);
    query.limit = 100'000;
    std::vector<Row> all = replica.archive->answer(query, both_shards, held).rows;
    // Short of all rows with loss, so that none without is needed to fill the list.
    query.limit = std::ranges::count_if(all, [](const Row& row) { return row.lost > 0; }) * 9 / 10;
    for (const Order order : {Order::loss, Order::delay}) {
      std::ranges::sort(all, [&](const Row& a, const Row& b) { return comes_first(order, a, b); });
      query.order = order;
      const std::vector<Row> worst = replica.archive->answer(query, both_shards, held).rows;
      EXPECT_EQ(worst, std::vector(all.begin(), all.begin() + query.limit)) << step;
      EXPECT_GT(std::ranges::count(worst, State::provisional, &Row::state), 0);
    }
  }
}

/// Together the packs list more sheets than one walk may hold.
TEST(Archive, ALargeNetworkIsReadSlabBySlabAndShardByShard) {
  constexpr size_t directions = 1100;
  constexpr Second seconds = 500;
  Replica replica;
  std::mt19937_64 random(5);
  for (const Shard shard : both_shards) {
    match::Verdict verdict = random_verdict(random, midnight, "a", "b", 1);
    verdict.segments = {
        {Segment::wan, true, {}, {{.from = "p", .path = {.counts = {.lost = 1}}, .circumstances = {{}}}}}};
    Sheet sheet = or_throw(sheets_of(encode_body(std::span(&verdict, 1)))).front();
    ChainMaker maker(shard);
    for (Second first = 0; first < seconds; first += seconds / small_layout.page_blocks) {
      std::vector<Sheet> sheets;
      std::vector<match::Verdict> settled;
      for (size_t index = 0; index < directions * seconds / small_layout.page_blocks; ++index) {
        sheet.name = {midnight + first + static_cast<Second>(index / directions), std::to_string(shard),
                      fmt::format("to-{}", index % directions)};
        sheets.push_back(sheet);
        if (index < directions)
          settled.push_back({sheet.name.time, sheet.name.src_site, sheet.name.dst_site, 0, {}, {{Segment::wan, true}}});
      }
      replica.commit(std::array{maker.next(settled, body_of(sheets))});
    }
  }
  or_throw(replica.archive->maintain(replica.wall, {}, both_shards));
  const auto expect_lost = [&](const Query& query, size_t rows, uint64_t each) {
    const Answer answer = replica.read(query);
    EXPECT_THAT(answer.unavailable, IsEmpty());
    EXPECT_EQ(answer.rows.size(), rows);
    EXPECT_THAT(answer.rows, testing::Each(testing::Field(&Row::lost, each)));
  };
  expect_lost({.start = midnight + 98, .end = midnight + 103}, 2 * directions * 5, 1);
  expect_lost({.start = midnight, .end = midnight + seconds, .dst_site = "to-7"}, 2 * seconds, 1);
  expect_lost({.start = midnight, .end = midnight + seconds, .step = 0}, 2 * directions, seconds);
}

TEST(Archive, ABusyPathSpansManySheets) {
  Chains chains(5);
  Replica fresh;
  Replica rolled;
  for (Second second = 0; second < 5; ++second) {
    const auto blocks = chains.finalize({midnight + second}, second < 2 ? 700 : 1);
    fresh.commit(blocks);
    rolled.commit(blocks);
  }
  rolled.maintain();
  Query query = everything(RowKind::flow);
  query.limit = 1000;
  EXPECT_EQ(rolled.read(query).rows, chains.rows(RowKind::flow));
  query.step = 60;
  std::vector<Row> minutes = fresh.read(query).rows;
  EXPECT_EQ(rolled.read(query).rows, minutes);
  query.flows = {{.src = *parse_prefix("10.1.2.0/24")}};
  std::erase_if(minutes, [&](const Row& row) { return !query.flows[0].matches(*row.flow); });
  EXPECT_EQ(rolled.read(query).rows, minutes);
}

TEST(Unseen, IsWhatEgressCountedThoughWanHasYetToShow) {
  for (const uint32_t unseen : {0, 40}) {
    const match::Entry edge{
        .from = "north-e1", .path = {.counts = {.delivered = 40, .unseen = unseen}}, .circumstances = {{.one_in = 1}}};
    const match::Verdict verdict{midnight, "north", "ops",
                                 2000,     {},      {{.segment = Segment::egress, .settled = true, .entries = {edge}}}};
    Replica replica;
    replica.commit(std::array{ChainMaker(0).next({&verdict, 1})});
    const Query query{.start = midnight, .end = midnight + 1, .notes_unseen = true};
    EXPECT_EQ(replica.archive->answer(query, both_shards, {}).unseen.size(), unseen > 0 ? 1 : 0);
  }
}

}  // namespace
}  // namespace sojourn::store
