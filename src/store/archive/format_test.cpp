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
                                         "tests/fixtures/archive-v3"));

TEST(ArchiveFixture, DISABLED_WriteFixture) {
  samples::Replica replica;
  replica.retention = {.flow_seconds = 5h, .flow_minutes = 20h};
  std::mt19937_64 random(2);
  samples::ChainMaker maker(0);
  for (Second block = 0; block < 31; ++block) {
    const Second time = samples::midnight + block / 2 * 700 + block % 2;
    std::array verdicts{samples::random_verdict(random, time, "ops", "north", 5),
                        samples::plain_verdict(random, time, "north", "ops", 12)};
    samples::add_carriers(verdicts.front());
    const std::array blocks{maker.next(verdicts)};
    block < 30 ? replica.commit(blocks) : or_throw(replica.archive->stage(blocks));
    replica.maintain(1h);
  }
  Files files;
  for (const FileInfo& file : or_throw(replica.disk->list("")))
    files[file.name] = or_throw(or_throw(replica.disk->open(file.name))->read(0, file.size));
  std::ofstream("tests/fixtures/archive-v3.files", std::ios::binary) << text_of(pack(fixture_format, files));
  std::ofstream("tests/fixtures/archive-v3.rows") << sampled_rows(replica);
}

TEST_P(ArchiveFormat, ReadsWhole) {
  samples::Replica replica;
  for (const auto& [name, bytes] : or_throw(unpack<Files>(fixture_format, content_of(GetParam() + ".files")))) {
    or_throw(or_throw(replica.disk->create(name))->append(bytes));
  }
  replica.reopen();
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

}  // namespace
}  // namespace sojourn::store
