// Files written by a release must give the same rows for ever. Never make such a fixture again: add another.
#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>
#include <sstream>

#include "base/codec.h"
#include "results/row_text.h"
#include "samples/archive_rig.h"

namespace sojourn::store {
namespace {

using results::RowKind;

Bytes content_of(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

/// A few rows at each resolution, and how many there are.
std::string sampled_rows(const samples::Replica& replica) {
  std::string text;
  for (const auto& [kind, step] : {std::pair(RowKind::path, 1),
                                   {RowKind::flow, 1},
                                   {RowKind::path, 60},
                                   {RowKind::flow, 60},
                                   {RowKind::path, 3600}}) {
    const results::Answer answer = replica.read(samples::everything(kind, step));
    text += fmt::format("{} rows, {} notes\n", answer.rows.size(), answer.unavailable.size());
    for (size_t i = 0; i < answer.rows.size(); i += answer.rows.size() / 12 + 1)
      append_line(text, answer.rows[i], results::TextFormat::jsonl);
  }
  return text;
}

/// What releases up to 0.3.0 printed of a row, less what they got wrong: they weighed no sample, and left unknown
/// packets out of the interval. `row` is today's, and `old` theirs.
void keep_what_both_have(boost::json::object& row, boost::json::object& old) {
  const bool weighed = row.erase("estimated") > 0;
  row.erase("availability");
  for (boost::json::object* one : {&row, &old}) {
    if (weighed || one->at("unknown") != 0) one->erase("loss_interval");
    for (const char* name : {"delay_us", "variation_us"}) {
      auto* figures = one->at(name).if_object();
      if (figures != nullptr) figures->erase("p99_range");
      if (figures == nullptr || !weighed) continue;
      for (const char* figure : {"mean", "p50", "p99"}) figures->erase(figure);
    }
  }
}

void expect_rows_of(const std::string& fixture, const samples::Replica& replica) {
  std::istringstream rows(sampled_rows(replica));
  std::ifstream stored(fixture + ".rows");
  for (std::string line, old_line; std::getline(stored, old_line);) {
    ASSERT_TRUE(std::getline(rows, line));
    if (fixture >= "tests/fixtures/archive-v3" || !line.starts_with('{')) {
      EXPECT_EQ(line, old_line);
      continue;
    }
    boost::json::object row = boost::json::parse(line).as_object();
    boost::json::object old = boost::json::parse(old_line).as_object();
    keep_what_both_have(row, old);
    EXPECT_EQ(row, old);
  }
  EXPECT_EQ(rows.peek(), EOF);
}

using Files = std::map<std::string, Bytes>;
constexpr Format fixture_format{"the fixture", 1};

class ArchiveFormat : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, ArchiveFormat,
                         testing::Values("tests/fixtures/archive-v1", "tests/fixtures/archive-v2",
                                         "tests/fixtures/archive-v3", "tests/fixtures/archive-v4",
                                         "tests/fixtures/archive-v6", "tests/fixtures/archive-v7",
                                         "tests/fixtures/archive-v8"));

const config::FlowFilter watched_host{.dst = Prefix{*parse_address("10.2.0.9"), 128}};

/// The rows of a report on paths and a watch, over a day and a week.
std::string long_sums(const samples::Replica& replica) {
  std::string text;
  for (const Second length : {86'400, 604'800}) {
    const results::Query paths{
        .start = samples::midnight, .end = samples::midnight + length, .step = 0, .by_carrier = true};
    results::Query watch = paths;
    watch.kind = RowKind::flow;
    watch.flows = {watched_host};
    watch.pools = true;
    for (const results::Query& query : {paths, watch}) {
      const results::Answer answer = replica.read(query);
      EXPECT_THAT(texts_of(answer.unavailable), testing::IsEmpty());
      EXPECT_FALSE(answer.rows.empty());
      for (const results::Row& row : answer.rows) append_line(text, row, results::TextFormat::jsonl);
    }
  }
  return text;
}

TEST(ArchiveFixture, DISABLED_WriteFixture) {
  samples::Replica replica;
  replica.archive->set_watches(
      {{0, std::make_shared<const config::Network>(config::Network{.watches = {{"voice", watched_host}}})}});
  replica.retention = {.flow_seconds = 5h, .flow_minutes = 20h};
  std::mt19937_64 random(2);
  samples::ChainMaker maker(0);
  for (Second block = 0; block < 31; ++block) {
    // Days and weeks are summed only once later ones have rows.
    const Second day = block < 20 ? 0 : (block - 20) / 2 * 2;
    const Second time = samples::midnight + day * 86'400 + block / 2 * 700 + block % 2;
    std::array verdicts{samples::random_verdict(random, time, "ops", "north", 5),
                        samples::plain_verdict(random, time, "north", "ops", 12)};
    if (auto& wan = verdicts.front().segments.at(1).entries; block % 3 == 0 && !wan.empty())
      wan.front() = {.from = wan.front().from,
                     .circumstances = {{.one_in = 16}},
                     .vanished = 1 + static_cast<uint32_t>(block % 4)};
    samples::add_carriers(verdicts.front());
    for (match::Entry& entry : verdicts.front().segments.at(1).entries) {
      for (match::Circumstances& some : entry.circumstances)
        some.suspects = static_cast<ClockSuspects>(some.delay_error.value_or(1s) > 200us ? 1 + block % 4 : 0);
    }
    const std::array both{&std::as_const(verdicts).front(), &std::as_const(verdicts).back()};
    const std::array blocks{maker.next(verdicts, results::encode_body(both, 2))};
    block < 30 ? replica.commit(blocks) : or_throw(replica.archive->stage(blocks));
    replica.maintain(1h);
  }
  Files files;
  for (const FileInfo& file : or_throw(replica.disk->list("")))
    files[file.name] = or_throw(or_throw(replica.disk->open(file.name))->read(0, file.size));
  std::ofstream("tests/fixtures/archive-v8.files", std::ios::binary) << text_of(pack(fixture_format, files));
  std::ofstream("tests/fixtures/archive-v8.rows") << sampled_rows(replica);
  std::ofstream("tests/fixtures/archive-v8.sums") << long_sums(replica);
}

void load(samples::Replica& replica, const std::string& fixture) {
  for (const auto& [name, bytes] : or_throw(unpack<Files>(fixture_format, content_of(fixture + ".files")))) {
    or_throw(or_throw(replica.disk->create(name))->append(bytes));
  }
  replica.reopen();
}

TEST(ArchiveFixture, GivesTheSameLongSums) {
  for (const std::string fixture :
       {"tests/fixtures/archive-v6", "tests/fixtures/archive-v7", "tests/fixtures/archive-v8"}) {
    samples::Replica replica;
    load(replica, fixture);
    EXPECT_EQ(long_sums(replica), text_of(content_of(fixture + ".sums")));
    EXPECT_FALSE(replica.archive->suspects_damage(0));
    for (const std::string tier : {"pathdays", "pathweeks", "poolweeks", "episodeweeks"})
      EXPECT_FALSE(or_throw(replica.disk->list("results/0/" + tier)).empty()) << tier;
  }
}

/// Gives the rows of that step, as the API asks for them when the file has always said 1 in `one_in`.
std::vector<results::Row> rows_at(const samples::Replica& replica, RowKind kind, uint32_t step, uint32_t one_in) {
  results::Query query = samples::everything(kind, step);
  query.rates = {{0, 2 * samples::midnight, one_in}};
  return replica.read(query).rows;
}

TEST(OldRollUps, AreWeighedFromTheirSecondsWhileThoseLastAndThenSayThatTheyCannotBe) {
  samples::Replica replica;
  load(replica, "tests/fixtures/archive-v2");
  size_t mended = 0;
  for (const RowKind kind : {RowKind::path, RowKind::flow}) {
    std::map<results::Position, results::Estimates> truth;
    for (results::Row& row : replica.read(samples::everything(kind)).rows) {
      row.time -= row.time % 60;
      truth[position_of(row)] += row.estimates();
    }
    const std::vector<results::Row> believed = replica.read(samples::everything(kind, 60)).rows;
    const std::vector<results::Row> rows = rows_at(replica, kind, 60, 1);
    ASSERT_EQ(rows.size(), believed.size());
    size_t not_known = 0;
    for (size_t at = 0; at < rows.size(); ++at) {
      const results::Row& row = rows[at];
      if (row.time >= truth.begin()->first.time) {
        EXPECT_EQ(row.estimates(), truth[position_of(row)]);
        EXPECT_EQ(row.overweight, results::Estimates());
        mended += row.estimates() != believed[at].estimates() ? 1 : 0;
      } else if (row.overweight.lost > 0 && row.overweight.delivered > 0) {
        EXPECT_FALSE(loss_share(row.estimates(), row.overweight));
        const results::Estimates least{row.delivered * row.one_in, row.lost, row.unknown * row.one_in};
        EXPECT_LE(loss_of_all(row.estimates(), row.one_in, row.overweight).low, loss_of_samples(least).low);
        ++not_known;
      }
    }
    EXPECT_GT(not_known, 0);
  }
  EXPECT_GT(mended, 0);
}

TEST(OldRollUps, AreBelievedAtTheOneRateThatTheFileAskedForAndNewOnesAlways) {
  for (const auto& [fixture, one_in] :
       {std::pair("tests/fixtures/archive-v2", 1U << 16), {"tests/fixtures/archive-v3", 1U}}) {
    samples::Replica replica;
    load(replica, fixture);
    for (const uint32_t step : {60, 3600})
      EXPECT_EQ(rows_at(replica, RowKind::path, step, one_in),
                replica.read(samples::everything(RowKind::path, step)).rows);
  }
}

TEST_P(ArchiveFormat, ReadsWhole) {
  samples::Replica replica;
  load(replica, GetParam());
  expect_rows_of(GetParam(), replica);
  EXPECT_FALSE(replica.archive->lacking(0));

  const results::BlockHeader next = replica.archive->staged(0).at(0);
  EXPECT_EQ(next.parent, replica.archive->tip(0)->hash);
  EXPECT_EQ(next.body, results::hash_of_body(replica.archive->find(0, next.height, hash_of(next))->body));

  // The scrub finds no fault, and another replica can copy it all.
  replica.archive->verify(0);
  replica.maintain();
  EXPECT_TRUE(replica.archive->verified(0) && !replica.archive->lacking(0));
  samples::Replica copy;
  const results::BlockHeader tip = replica.archive->tip(0)->header;
  copy.commit(std::array{*replica.archive->find(0, tip.height, hash_of(tip))});
  copy.backfill_from(replica);
  copy.maintain();
  expect_rows_of(GetParam(), copy);
}

/// A carrier may hold a hash that was made from these bytes.
TEST(ReportSums, KeepTheirBytesFromReleaseToRelease) {
  samples::Replica replica;
  load(replica, "tests/fixtures/archive-v4");
  results::Query query = samples::everything(RowKind::path, 0);
  query.by_carrier = query.sums = true;
  ByteWriter all;
  for (const auto& [name, sum] : replica.archive->answer(query, samples::both_shards, {}).sums) put(all, sum.sheet);
  EXPECT_GT(all.view().size(), 1000);
  EXPECT_EQ(results::to_hex(results::hash_of_sums(all.view())),
            "f45ff4b6f28d6699313051d7ada63f76b787101a04cf697b33eb602e2a30b238");
}

TEST_P(ArchiveFormat, GainsLongSumsThatGiveTheSameRows) {
  samples::Replica replica;
  load(replica, GetParam());
  const Tip tip = *replica.archive->tip(0);
  FinalRanges later = tip.final_ranges;
  later.add(config::Lane::between(1, 2), SlotRange{samples::midnight + 200'000, samples::midnight + 200'001});
  replica.commit(
      std::array{results::Block{{0, tip.header.height + 1, tip.hash, results::hash_of_body({}), later.encode()}}});

  const results::Query paths{.start = samples::midnight,
                             .end = samples::midnight + 86'400,
                             .step = 0,
                             .rates = {{0, 2 * samples::midnight, 1}}};
  results::Query flows = paths;
  flows.kind = RowKind::flow;
  // The first minutes have expired.
  flows.start = replica.read(samples::everything(RowKind::flow, 60)).rows.at(0).time;
  results::Query watch = flows;
  watch.flows = {{}};
  watch.pools = watch.by_carrier = true;
  const auto all_rows = [&] {
    return std::array{replica.read(paths).rows, replica.read(flows).rows, replica.read(watch).rows};
  };
  const auto before = all_rows();
  EXPECT_THAT(before, testing::Each(testing::Not(testing::IsEmpty())));
  replica.archive->set_watches({{0, std::make_shared<const config::Network>(config::Network{.watches = {{"all"}}})}});
  replica.maintain(1h);
  EXPECT_EQ(all_rows(), before);
  // The first fixture has no hour with all its minutes.
  if (GetParam().ends_with("v1")) return;
  for (const char* made : {"flowhours", "episodedays", "_1.v1"}) {
    EXPECT_THAT(or_throw(replica.disk->list("")),
                testing::Contains(testing::Field(&FileInfo::name, testing::HasSubstr(made))));
  }
}

}  // namespace
}  // namespace sojourn::store
