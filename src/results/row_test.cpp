#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "results/figures.h"
#include "results/row_text.h"
#include "samples/archive_rig.h"

namespace sojourn::results {
namespace {

using testing::HasSubstr;

match::Verdict verdict_with(std::vector<int32_t> delays_us, std::optional<Nanos> error) {
  const auto timed = static_cast<uint32_t>(delays_us.size());
  const match::Tally tally{.counts = {.delivered = timed, .lost = 3}, .timed = timed};
  const match::Circumstances given{
      .to = {"ops-h2"}, .one_in = 16, .delay_error = error, .variation_error = 4us, .basis = batch::Basis::anchor};
  const match::Entry entry{"north-h2", tally, {tally}, {given}, std::move(delays_us)};
  const FlowKey flow{*parse_address("10.2.0.7"), *parse_address("2001:db8::9"), 4991, 4992, 17, 46};
  return {1767225604, "north", "ops", 2000, {flow}, {{.segment = Segment::wan, .settled = true, .entries = {entry}}}};
}

Row only_row(const match::Verdict& verdict, RowKind kind = RowKind::flow) {
  Row only;
  for_each_row(verdict, kind, State::final, [&](const Row& row) { only = row; });
  return only;
}

std::string text_of(const Row& row, TextFormat format) {
  std::string text;
  append_line(text, row, format);
  return text;
}

TEST(Row, PrintsTheDocumentedJson) {
  EXPECT_EQ(text_of(only_row(verdict_with({19310, 19040, 21411}, 50'950ns)), TextFormat::jsonl),
            R"({"time":1767225604,"seconds":1,"state":"final","src_site":"north","dst_site":"ops","segment":"wan",)"
            R"("from":"north-h2","to":["ops-h2"],"flow":{"src":"10.2.0.7","dst":"2001:db8::9","proto":17,)"
            R"("src_port":4991,"dst_port":4992,"dscp":46},"one_in":16,"loss_wait_ms":2000,"sent":6,"delivered":3,)"
            R"("lost":3,"unknown":0,"pending":0,"duplicates":0,"repeats":0,"reordered":0,)"
            R"("loss_interval":[0.187612,0.812388],)"
            R"("delay_us":{"count":3,"min":19040.0,"mean":19920.3,"p50":19310.0,"p99":21411.0,"max":21411.0,)"
            R"("error_bound":51.0,"degraded":false,"basis":"anchor"},)"
            R"("variation_us":{"p50":270.0,"p99":2371.0,"max":2371.0,"error_bound":4.0},)"
            R"("unknown_because":[],"waiting_for":[]})"
            "\n");
}

TEST(Row, PercentilesAreExactNearestRanksAtEverySize) {
  std::mt19937_64 random(1);
  for (const int32_t spread : {1, 50, 3000, 1'000'000, INT32_MAX}) {
    for (const size_t count : {1, 2, 32, 33, 64, 65, 100, 101, 200, 5000}) {
      std::vector<int32_t> delays(count);
      std::ranges::generate(delays, [&] {
        return static_cast<int32_t>(random() % spread / (random() % 50 == 0 ? 1 : 100)) - spread / 200;
      });
      const match::Verdict verdict = verdict_with(delays, 1us);
      std::ranges::sort(delays);
      for (const RowKind kind : {RowKind::path, RowKind::flow}) {
        const Delay delay = *only_row(verdict, kind).delay;
        EXPECT_EQ(delay.min, delays.front());
        EXPECT_EQ(delay.p50, delays[(count + 1) / 2 - 1]);
        EXPECT_EQ(delay.p99, delays[count - count / 100 - 1]);
        EXPECT_EQ(delay.max, delays.back());
      }
    }
  }
}

TEST(Row, NoFiniteBoundGivesNullFiguresAndKeepsVariation) {
  const std::string json = text_of(only_row(verdict_with({-5, 7}, std::nullopt)), TextFormat::jsonl);
  EXPECT_THAT(
      json,
      HasSubstr(
          R"({"count":2,"min":null,"mean":null,"p50":null,"p99":null,"max":null,"error_bound":null,"degraded":true)"));
  EXPECT_THAT(json, HasSubstr(R"("variation_us":{"p50":0.0,"p99":12.0)"));
}

TEST(Row, NoTimedPacketGivesNoDelay) {
  EXPECT_THAT(text_of(only_row(verdict_with({}, 1us)), TextFormat::jsonl),
              HasSubstr(R"("delay_us":null,"variation_us":null)"));
}

TEST(Row, IsDegradedOnlyAboveTwoHundredMicroseconds) {
  EXPECT_FALSE(only_row(verdict_with({1}, 199'950ns)).delay->degraded());
  EXPECT_TRUE(only_row(verdict_with({1}, 200'001ns)).delay->degraded());
}

TEST(Row, ASmallNegativeMeanKeepsItsSign) {
  EXPECT_THAT(text_of(only_row(verdict_with({-1, 0, 0}, 5us)), TextFormat::jsonl),
              HasSubstr(R"("min":-1.0,"mean":-0.3)"));
}

TEST(Row, EveryRowSurvivesJsonAndFillsEveryCsvColumn) {
  samples::Chains chains(4, true);
  samples::Replica replica;
  replica.commit(chains.finalize({samples::midnight, samples::midnight + 1, samples::midnight + 2}));
  for (const RowKind kind : {RowKind::path, RowKind::flow}) {
    for (const uint32_t step : {1, 60}) {
      for (Row& row : replica.read(samples::everything(kind, step)).rows) {
        EXPECT_EQ(std::ranges::count(text_of(row, TextFormat::csv), ','),
                  std::ranges::count(heading(TextFormat::csv), ','));
        row.src_site = "S\xc3\xa3o \"P\"\\\n";
        EXPECT_EQ(or_throw(row_from_json(boost::json::parse(text_of(row, TextFormat::jsonl)))), row);
      }
    }
  }
}

TEST(Row, OneThatAnOlderReleaseMadeFinalHasTheFieldsThatItHadThen) {
  for (const bool is_old : {true, false}) {
    Row row;
    fill_numbers(row, {.terms = {.one_in = 16, .is_old = is_old}, .vanished = 1});
    const boost::json::object json = boost::json::parse(text_of(row, TextFormat::jsonl)).as_object();
    EXPECT_EQ(std::pair(json.contains("availability"), json.contains("repeats")), std::pair(is_old, !is_old));
  }
}

TEST(Row, BadJsonNamesTheField) {
  EXPECT_THAT(row_from_json(boost::json::parse(R"({"time":1,"seconds":-1})")).error().message,
              HasSubstr("\"seconds\""));
  EXPECT_FALSE(row_from_json(boost::json::parse("[]")));
}

TEST(Row, CsvKeepsNamesAsText) {
  EXPECT_EQ(csv_cell("north"), "north");
  EXPECT_EQ(csv_cell("a,\"b\""), R"("a,""b""")");
  EXPECT_EQ(csv_cell("=1+1"), R"("'=1+1")");
}

TEST(Row, TheTableNeverRoundsLossToNone) {
  Row row = only_row(verdict_with({1}, 1us));
  row.delivered = 10'000'000;
  EXPECT_THAT(text_of(row, TextFormat::table), HasSubstr("<0.001%"));
}

}  // namespace
}  // namespace sojourn::results
