// Pools and shortcuts must give just what a plain sum of the seconds gives.
#include <gmock/gmock.h>

#include "samples/archive_rig.h"
#include "store/archive/query/sums.h"

namespace sojourn::store {
namespace {

using results::Order;
using results::Query;
using results::RowKind;
using samples::midnight;
using samples::Replica;

constexpr Second hour = 3600;
constexpr Second day = 24 * hour;

const config::FlowFilter watched{.dst = Prefix{*parse_address("10.2.0.9"), 128}};

config::History watching(const std::vector<config::Watch>& watches,
                         const std::vector<config::Maintenance>& windows = {}) {
  return {{0, std::make_shared<const config::Network>(config::Network{.watches = watches, .maintenance = windows})}};
}

size_t files_named(const Replica& replica, std::string_view part) {
  return std::ranges::count_if(or_throw(replica.disk->list("")),
                               [&](const FileInfo& file) { return file.name.find(part) != std::string::npos; });
}

void settle(Replica& replica, Nanos elapsed = 5min) {
  for (const Nanos step : {elapsed, Nanos(5min)}) {
    for (replica.maintain(step); replica.archive->has_work_left();) replica.maintain();
  }
}

class StoredSums : public testing::Test {
 protected:
  void commit(std::span<const match::Verdict> verdicts) {
    last_ = maker_.next(verdicts);
    for (const Replica* one : {&replica_, &seconds_}) one->commit({&last_, 1});
  }

  /// A few flows last, and the others for a few minutes. Some of those come back.
  void add_second(Second time, uint32_t flows = 12) {
    std::array verdicts{samples::random_verdict(random_, time, "ops", "north", flows),
                        samples::random_verdict(random_, time, "north", "ops", 2)};
    for (FlowKey& flow : std::span(verdicts.front().flows).subspan(4))
      flow.dst_port = static_cast<uint16_t>(time / 600 % 40);
    commit(verdicts);
  }

  /// Some busy hours of three days.
  void add_days() {
    for (const Second start : {0 * hour, 7 * hour, 23 * hour, 24 * hour, 31 * hour, 50 * hour, 53 * hour}) {
      for (Second time = start; time < start + hour; time += 170) add_second(midnight + time);
    }
  }

  void expect_same(const Query& query) const {
    const results::Answer answer = replica_.read(query);
    EXPECT_THAT(texts_of(answer.unavailable), testing::IsEmpty());
    EXPECT_THAT(answer.rows, testing::Not(testing::IsEmpty()));
    EXPECT_EQ(answer.rows, seconds_.read(query).rows);
  }

  static Query whole(RowKind kind, uint32_t step = 0) {
    return {.kind = kind, .start = midnight - day, .end = midnight + 3 * day, .step = step};
  }

  static Query of_the_watch() {
    Query query = whole(RowKind::flow);
    query.flows = {watched};
    query.by_carrier = query.pools = true;
    return query;
  }

  void expect_all_the_same() const {
    expect_same(of_the_watch());
    for (const RowKind kind : {RowKind::path, RowKind::flow}) {
      Query ragged = whole(kind);
      ragged.start = midnight + 1234;
      for (Query query : {whole(kind), whole(kind, hour), whole(kind, day), ragged}) {
        for (const Order order : {Order::time, Order::loss, Order::delay, Order::variation}) {
          SCOPED_TRACE(fmt::format("kind {}, step {}, order {}", int(kind), query.step, int(order)));
          query.order = order;
          query.limit = order == Order::time ? 700 : 30;
          expect_same(query);
        }
      }
    }
    Query one_host = whole(RowKind::flow);
    one_host.flows = {{.src = Prefix{*parse_address("10.1.0.10"), 128}}};
    expect_same(one_host);
  }

  std::mt19937_64 random_{5};
  samples::ChainMaker maker_{0};
  results::Block last_;
  Replica replica_;
  Replica seconds_{ArchiveLayout()};  ///< It is never maintained.
};

TEST_F(StoredSums, GiveThePlainSumsAlsoAfterARestart) {
  replica_.archive->set_watches(watching({{"voice", watched}}));
  add_days();
  settle(replica_);
  for (int starts = 0; starts < 2; ++starts, replica_.reopen()) {
    for (const char* tier : {"pathdays", "pooldays", "episodedays", "flowdays"})
      EXPECT_EQ(files_named(replica_, tier), 2);
    EXPECT_EQ(files_named(replica_, "flowhours"), 6);
    expect_all_the_same();
  }
}

TEST_F(StoredSums, StandInForTheHoursOfTheirDays) {
  replica_.archive->set_watches(watching({{"voice", watched}}));
  add_days();
  settle(replica_);
  for (Query query : {whole(RowKind::path), of_the_watch()}) {
    query.end = midnight + 2 * day;
    int reads = 0;
    std::ignore = replica_.archive->answer(query, samples::both_shards, {}, 0, [&] { return ++reads > 0; });
    EXPECT_EQ(reads, 8) << "a file, a listing and two sheets for each day";
    EXPECT_THAT(replica_.archive->answer(query, samples::both_shards, {}, 0, [] { return false; }).rows,
                testing::IsEmpty());
    EXPECT_FALSE(replica_.archive->suspects_damage(0));
  }
}

TEST_F(StoredSums, AreNotUsedOnceALateSecondHasComeAndAreMadeAgain) {
  replica_.archive->set_watches(watching({{"voice", watched}}));
  add_days();
  settle(replica_);
  for (const Second late : {7 * hour + 1, 12 * hour}) add_second(midnight + late);
  expect_all_the_same();
  replica_.reopen();
  expect_same(whole(RowKind::flow));
  settle(replica_);
  EXPECT_EQ(files_named(replica_, "flowhours"), 7);
  EXPECT_EQ(files_named(replica_, "flowdays"), 2);
  expect_all_the_same();
}

TEST_F(StoredSums, AreMadeAgainAfterDamageAndGoWithWhatTheyWereMadeFrom) {
  add_days();
  settle(replica_);
  for (const FileInfo& file : or_throw(replica_.disk->list("results/0/flow")))
    or_throw(or_throw(replica_.disk->open(file.name))->truncate(file.size / 2));
  settle(replica_, 2h);
  EXPECT_FALSE(replica_.archive->lacking(0));
  expect_same(whole(RowKind::flow));

  replica_.retention = {.flow_seconds = 1h, .flow_minutes = 1h};
  settle(replica_, 2h);
  EXPECT_EQ(files_named(replica_, "flowdays"), 0);
  EXPECT_EQ(files_named(replica_, "pathdays"), 2);
}

TEST_F(StoredSums, RankManyFlowsExactly) {
  for (Second time = 0; time < 52 * hour; time += 3 * hour + 17) add_second(midnight + time, 3000);
  settle(replica_);
  Query query = whole(RowKind::flow);
  query.end = midnight + 2 * day;
  for (const Order order : {Order::loss, Order::delay, Order::variation}) {
    query.order = order;
    for (const uint32_t limit : {1, 100}) {
      query.limit = limit;
      query.segment = limit == 1 ? std::nullopt : std::optional(results::Segment::wan);
      expect_same(query);
    }
  }
}

TEST_F(StoredSums, OfANewWatchAreAddedToOldHoursAndOutliveTheFlowsOnEveryReplica) {
  add_days();
  settle(replica_);
  replica_.archive->set_watches(watching({{"voice", watched}, {"all", {}}}));
  expect_same(of_the_watch());
  settle(replica_);
  replica_.retention = {.flow_seconds = 1h, .flow_minutes = 1h};
  settle(replica_, 2h);
  ASSERT_THAT(replica_.read(whole(RowKind::flow)).rows, testing::IsEmpty());
  replica_.reopen();
  Query query = of_the_watch();
  expect_same(query);
  query.exclusions = {{midnight + 7 * hour, midnight + 24 * hour}};
  expect_same(query);

  Replica copy;
  copy.commit({&last_, 1});
  copy.backfill_from(replica_);
  EXPECT_EQ(copy.read(query).rows, seconds_.read(query).rows);

  // One that comes too late has no sums, and says so.
  query.dscps = {46};
  replica_.archive->set_watches(watching({{"voice", watched, 1, 46}}));
  settle(replica_);
  const results::Answer answer = replica_.read(query);
  EXPECT_THAT(answer.rows, testing::IsEmpty());
  EXPECT_TRUE(has_any(answer.unavailable, {results::Omission::Kind::expired}));
}

/// As after an upgrade: the hours have no pools, and their minutes are due to expire.
class UnpooledMinutes : public StoredSums {
 protected:
  UnpooledMinutes() {
    add_days();
    replica_.retention.flow_seconds = 1h;
    for (int hours = 0; hours < 3; ++hours) settle(replica_, 1h);
    replica_.reopen();
    replica_.retention.flow_minutes = -1s;
    replica_.archive->set_watches(watching({{"voice", watched}}, {window_}));
  }

  const config::Maintenance window_{midnight + 600, midnight + 1800};
};

TEST_F(UnpooledMinutes, ExpireOnlyOnceTheyArePooled) {
  settle(replica_);
  ASSERT_TRUE(has_any(replica_.read(whole(RowKind::flow)).unavailable, {results::Omission::Kind::expired}));
  for (Query query : {of_the_watch(), whole(RowKind::path)}) {
    query.by_carrier = true;
    query.exclusions = {{window_.start, window_.end}};
    expect_same(query);
  }
}

TEST_F(UnpooledMinutes, StillGiveWayToTheCap) {
  const size_t before = files_named(replica_, "minutes");
  replica_.retention.disk_cap_bytes = 1;
  settle(replica_);
  EXPECT_LT(files_named(replica_, "minutes"), before);
}

TEST_F(UnpooledMinutes, ExpireOverTheCapThoughTheyKeepToTheirShareOfIt) {
  const uint64_t packed = replica_.archive->stored_bytes();
  add_second(midnight + 60 * hour, 60'000);  // It lies in an open page, which cannot expire.
  ASSERT_GT(replica_.archive->stored_bytes(), 4 * packed);
  replica_.retention.disk_cap_bytes = replica_.archive->stored_bytes() - packed;
  replica_.maintain();
  EXPECT_TRUE(has_any(replica_.read(whole(RowKind::flow)).unavailable, {results::Omission::Kind::expired}));
}

TEST_F(UnpooledMinutes, ArePooledBeforeTheyGiveWayToTheCap) {
  replica_.retention.flow_minutes = 720h;
  const uint64_t cap = *(replica_.retention.disk_cap_bytes = replica_.archive->stored_bytes() / 10 * 8);
  settle(replica_);
  EXPECT_LE(replica_.archive->stored_bytes(), cap);
  const results::Answer flows = replica_.read(whole(RowKind::flow));
  EXPECT_TRUE(has_any(flows.unavailable, {results::Omission::Kind::expired}));
  expect_same(of_the_watch());
}

TEST_F(UnpooledMinutes, ThatGaveWayLeaveNoShortSumAndAreNamed) {
  replica_.retention.flow_minutes = 720h;
  replica_.retention.disk_cap_bytes = replica_.archive->stored_bytes() / 10 * 8;
  replica_.disk->set_capacity(0);
  std::ignore = replica_.archive->maintain({}, replica_.retention);
  replica_.disk->set_capacity(uint64_t{1} << 40);
  replica_.retention = {.flow_seconds = 1h, .flow_minutes = -1s};
  settle(replica_);
  std::set<bool> outcomes;
  for (Query query = of_the_watch(); query.start < midnight + 32 * hour; query.start += hour) {
    const results::Answer answer = replica_.read(query);
    const bool is_named = has_any(answer.unavailable, {results::Omission::Kind::expired});
    EXPECT_EQ(answer.rows, is_named ? std::vector<results::Row>() : seconds_.read(query).rows);
    outcomes.insert(is_named);
  }
  EXPECT_EQ(outcomes.size(), 2) << "the minutes that were left are still pooled";
}

TEST_F(UnpooledMinutes, OutlastOtherFilesThatFillTheDiskForAWhile) {
  replica_.disk->set_capacity(0);
  std::ignore = replica_.archive->maintain({}, replica_.retention);
  replica_.disk->set_capacity(uint64_t{1} << 40);
  settle(replica_);
  expect_same(of_the_watch());
}

TEST_F(UnpooledMinutes, StillGiveWayOnAFullDisk) {
  const size_t before = files_named(replica_, "minutes");
  replica_.retention.disk_cap_bytes = UINT64_MAX;
  replica_.disk->set_capacity(0);
  std::ignore = replica_.archive->maintain({}, replica_.retention);
  EXPECT_LT(files_named(replica_, "minutes"), before);
}

TEST_F(StoredSums, OfAReportAreTheSameBytesFromEveryTierEvenWhereAWindowCutsAnHour) {
  const config::Maintenance window{midnight + 7 * hour + 600, midnight + 24 * hour + 1800};
  add_days();
  Query paths = whole(RowKind::path);
  paths.by_carrier = true;
  const auto expect_same_sums = [&] {
    for (Query query : {paths, of_the_watch()}) {
      query.sums = true;
      query.exclusions = {{window.start, window.end}, {.start = midnight, .end = midnight + hour, .is_in_doubt = true}};
      const results::Answer answer = replica_.archive->answer(query, samples::both_shards, {});
      const results::Answer plain = seconds_.archive->answer(query, samples::both_shards, {});
      EXPECT_EQ(answer.sums.size(), 8);
      EXPECT_EQ(answer.rows, plain.rows);
      EXPECT_TRUE(pack({"sums", 1}, answer.sums) == pack({"sums", 1}, plain.sums));
      EXPECT_THAT(or_throw(rows_of_sums(query, answer.sums)), testing::UnorderedElementsAreArray(plain.rows));
    }
  };
  settle(replica_);
  expect_same_sums();
  replica_.archive->set_watches(watching({{"voice", watched}}, {window}));
  settle(replica_);
  expect_same_sums();
  replica_.retention = {.flow_seconds = 1h, .flow_minutes = 1h};
  settle(replica_, 2h);
  ASSERT_THAT(replica_.read(whole(RowKind::flow)).rows, testing::IsEmpty());
  expect_same_sums();
}

TEST_F(StoredSums, RankPathsFromInsideACutHourWhoseMinutesHaveExpired) {
  replica_.archive->set_watches(watching({}, {{midnight + 7 * hour + 600, midnight + 8 * hour}}));
  add_days();
  settle(replica_);
  replica_.retention = {.flow_seconds = 1h, .flow_minutes = 1h};
  settle(replica_, 2h);
  expect_same({.start = midnight + 7 * hour + 1200, .end = midnight + day, .step = 0, .order = Order::loss});
}

TEST(WantedPools, StillCutTheHourOfAWindowThatWasRemoved) {
  config::History history = watching({}, {{midnight + 600, midnight + hour}});
  history.push_back({midnight + hour, watching({}).front().network});
  EXPECT_TRUE(pools_wanted_by(history).contains({.is_of_paths = true, .cut_hour = midnight}));
}

/// Late seconds, edits of the network file, upkeep, restarts, copying and expiry come in any order.
class StoredSumsInAnyOrder : public StoredSums, public testing::WithParamInterface<int> {
 protected:
  Second draw(Second count) { return static_cast<Second>(random_() % count); }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[draw(std::ssize(choices))];
  }

  Second any_time(Second unit) { return midnight + (draw(3) * day + draw(3 * hour)) / unit * unit; }

  /// With carriers, and with legs in place of `end_to_end` for some.
  void add_a_run() {
    for (Second time = any_time(1), left = draw(25); left-- > 0; time += 1 + draw(120)) {
      if (!used_.insert(time).second) continue;
      std::array verdicts{samples::random_verdict(random_, time / 60, "ops", "north", 24)};
      // A flow's minute is one row, so a probe keeps its carrier for a whole one.
      samples::add_carriers(verdicts.front());
      verdicts.front().time = time;
      for (FlowKey& flow : std::span(verdicts.front().flows).subspan(4)) flow.dst_port = time / 300 % 9;
      if (time / 900 % 2 == 0) verdicts.front().segments.back().segment = results::Segment::leg;
      commit(verdicts);
    }
  }

  void edit_the_file() {
    const Second start = any_time(60);
    windows_.push_back({start, start + 60 + draw(90) * 60});
    file_ = watching({{"voice", one_of({watched, {}})}}, {windows_.back()});
  }

  void replace_the_replica() {
    Replica copy;
    copy.commit({&last_, 1});
    copy.backfill_from(replica_);
    std::swap(replica_.disk, copy.disk);
    std::swap(replica_.archive, copy.archive);
  }

  Query any_query() {
    const Second unit = one_of<Second>({1, 60, hour, day, day, day});
    Query query = one_of({whole(RowKind::path), whole(RowKind::flow), of_the_watch()});
    query.start = any_time(unit);
    query.end = std::max(query.start, any_time(unit)) + day;
    query.segment = one_of<std::optional<results::Segment>>({{}, results::Segment::wan, results::Segment::leg});
    if (query.pools || (query.kind == RowKind::path && draw(2) == 0)) {
      const config::Maintenance& window = windows_[draw(std::ssize(windows_))];
      query.by_carrier = true;
      query.exclusions.resize(draw(2), {window.start, window.end});
      return query;
    }
    query.step = one_of<uint32_t>({0, 0, hour, day});
    query.order = one_of({Order::time, Order::loss, Order::delay, Order::variation});
    query.limit = query.order == Order::time ? 400 : 1 + draw(30);
    if (query.kind == RowKind::flow && draw(3) == 0) query.dscps = {46};
    if (draw(4) == 0) query.from = "ops-2";
    return query;
  }

  config::History file_;

 private:
  std::set<Second> used_;
  std::vector<config::Maintenance> windows_;
};

TEST_P(StoredSumsInAnyOrder, GiveThePlainSumsOrSayThatRowsHaveExpired) {
  random_.seed(GetParam());
  edit_the_file();
  add_second(midnight + 4 * day);
  for (int turn = 0; turn < 40 && !HasFailure(); ++turn) {
    if (turn == 25) replica_.retention = {.flow_seconds = 1h, .flow_minutes = 3h};
    if (draw(2) == 0) add_a_run();
    if (draw(8) == 0) edit_the_file();
    if (draw(8) == 0) replica_.reopen();
    if (draw(16) == 0) replace_the_replica();
    replica_.archive->set_watches(file_);
    if (draw(3) != 0) settle(replica_, one_of<Nanos>({1min, 1h}));
    for (int count = 0; count < 4; ++count) {
      const Query query = any_query();
      const results::Answer answer = replica_.read(query);
      if (turn >= 25 && has_any(answer.unavailable, {results::Omission::Kind::expired})) continue;
      SCOPED_TRACE(fmt::format("turn {}, query {}", turn, count));
      EXPECT_THAT(texts_of(answer.unavailable), testing::IsEmpty());
      EXPECT_EQ(answer.rows, seconds_.read(query).rows);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoredSumsInAnyOrder, testing::Range(10, 13));

TEST(LongRows, WithTooManySheetsAreReadInSlices) {
  constexpr uint32_t flows = 1000;
  constexpr Second seconds = 300;
  std::vector<results::Sheet> sheets;
  for (uint32_t number = 1; number <= flows; ++number) {
    const match::Tally tally{.counts = {.lost = number}};
    const match::Entry entry{"p", tally, {tally}, {{.one_in = 1}}};
    const match::Verdict verdict{0,
                                 "ops",
                                 number % 9 == 0 ? "west" : "north",
                                 0,
                                 {{.src_port = static_cast<uint16_t>(number)}},
                                 {{.settled = true, .entries = {entry}}}};
    sheets.push_back(or_throw(results::sheets_of(results::encode_body(std::span(&verdict, 1)))).at(1));
  }
  Replica replica(ArchiveLayout{.page_blocks = 10, .fan = 1000, .quire_pages = 1000});
  samples::ChainMaker maker(0);
  for (Second time = midnight; time < midnight + seconds; ++time) {
    for (results::Sheet& sheet : sheets) sheet.name.time = time;
    replica.commit(std::array{maker.next({}, results::body_of(sheets))});
  }
  replica.maintain();
  const Query query{.kind = RowKind::flow, .start = midnight, .end = midnight + day, .step = 0};
  EXPECT_LT(replica.archive->answer(query, samples::both_shards, {}, 0, [] { return true; }).rows.size(), flows);
  const std::vector<results::Row> rows = replica.read(query).rows;
  EXPECT_EQ(rows.size(), flows);
  for (const results::Row& row : rows) ASSERT_EQ(row.lost, seconds * row.flow.value().src_port);

  Query ranking = query;
  ranking.order = Order::loss;
  for (const results::Row& row : rows) ranking.leaders.push_back(position_of(row));
  std::vector<results::Row> ranked = replica.read(ranking).rows;
  std::ranges::sort(ranked, std::bind_front(results::comes_first, Order::time));
  EXPECT_TRUE(ranked == rows);
}

TEST_F(StoredSums, HoldEachEpisodeOnceAndWhole) {
  const std::vector<SlotRange> outages{{5 * hour, 5 * hour + 20},
                                       {2 * day - 15, 2 * day + 15},
                                       {3 * day + hour, 3 * day + hour + 9},
                                       {4 * day + 5 * hour, 4 * day + 5 * hour + 9}};
  for (const SlotRange& outage : outages) {
    for (Second time = outage.begin - 10; time < outage.end + 10; ++time) {
      match::Entry entry{.from = "ops-1", .circumstances = {{.one_in = 1}}};
      (outage.contains(time) ? entry.path.counts.lost : entry.path.counts.delivered) = 50;
      match::Verdict verdict{.time = midnight + time, .src_site = "ops", .dst_site = "north"};
      verdict.segments.push_back({.segment = results::Segment::wan, .settled = true, .entries = {entry}});
      commit({&verdict, 1});
    }
  }
  Query query = whole(RowKind::path);
  query.end = midnight + 5 * day;
  query.state = results::State::final;
  query.by_carrier = query.episodes = true;
  settle(replica_);
  EXPECT_EQ(files_named(replica_, "episodedays"), 4);
  expect_same(query);
  std::vector<SlotRange> found;
  const results::Answer answer = replica_.read(query);
  for (const results::Episode& one : answer.rows.at(0).episodes)
    found.push_back({one.start - midnight, one.end - midnight});
  EXPECT_EQ(found, outages);
}

TEST_F(StoredSums, GiveTheEpisodesThatOneLookAtTheWholePeriodFinds) {
  for (Second start = 0; start <= 4 * day; start += day) {
    for (Second time = start - 20; time < start + 20; ++time) {
      const match::Tally tally{.counts = {.delivered = 4}, .timed = 4};
      match::Entry entry{"ops-1", tally, {}, {{.one_in = 1, .delay_error = 5ms}}, {9, 9, 9, 9}};
      entry.circumstances.front().unknown_because = {{Reason::capture_drops, "north-1"}};
      match::Verdict verdict{.time = midnight + time, .src_site = "ops", .dst_site = "north"};
      verdict.segments.push_back({.segment = results::Segment::wan, .settled = true, .entries = {entry}});
      // This circuit's traffic is away for three days.
      match::Entry other{.from = "ops-2", .circumstances = {{.one_in = 1}}};
      other.rowless = other.deserted = time == 15;
      other.path.counts.delivered = other.deserted ? 0 : 50;
      if (time <= 15 || time > 3 * day) verdict.segments.back().entries.push_back(other);
      commit({&verdict, 1});
    }
  }
  settle(replica_);
  Query query = whole(RowKind::path);
  query.end = midnight + 5 * day;
  query.by_carrier = query.episodes = true;
  const std::vector<results::Row> at_once = seconds_.read(query).rows;
  ASSERT_EQ(at_once.at(0).episodes.size(), 10);
  ASSERT_EQ(at_once.at(1).episodes.at(0).end, midnight + 3 * day + 1);
  query.state = results::State::final;
  EXPECT_EQ(replica_.read(query).rows, at_once);
}

}  // namespace
}  // namespace sojourn::store
