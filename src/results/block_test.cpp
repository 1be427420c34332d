#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "results/row_text.h"
#include "results/sheets/roll_up_writer.h"
#include "results/sheets/sheet_merge.h"
#include "samples/archive_rig.h"

namespace sojourn::results {
namespace {

using samples::midnight;

std::vector<Row> sorted(std::vector<Row> rows) {
  std::ranges::sort(rows, [](const Row& a, const Row& b) { return comes_first(Order::time, a, b); });
  return rows;
}

TEST(Block, HoldsTheRowsOfSettledSegmentsOnly) {
  std::mt19937_64 random(1);
  for (const uint32_t flows : {0, 1, 20, 900}) {
    match::Verdict verdict = samples::random_verdict(random, midnight, "north", "ops", flows);
    verdict.segments[0].settled = false;
    const SharedBytes body = encode_body(std::span(&verdict, 1));
    verdict.segments.erase(verdict.segments.begin());
    for (const RowKind kind : {RowKind::path, RowKind::flow}) {
      std::vector<Row> stored;
      std::vector<Row> expected;
      or_throw(for_each_row(body, kind, [&](const Row& row) { stored.push_back(row); }));
      for_each_row(verdict, kind, State::final, [&](const Row& row) { expected.push_back(row); });
      EXPECT_EQ(sorted(stored), sorted(expected));
    }
  }
}

std::vector<Row> rolled_up_rows(const std::vector<Sheet>& sheets, std::vector<Sheet>& rolled_up) {
  std::vector<LazySheet> flows;
  for (const Sheet& sheet : sheets) {
    if (sheet.outline) flows.push_back({midnight, sheet.outline->first, [&] { return sheet.bytes; }});
  }
  Labels labels;
  RollUpWriter writer(labels, rolled_up);
  writer.begin({midnight, "north", "ops"}, RowKind::flow);
  std::vector<Row> rows;
  or_throw(SheetMerger(labels).merge(flows, {.kind = RowKind::flow, .roll_up = true},
                                     [&](const FlowKey& flow, std::span<const Figures* const> some) {
                                       writer.add(flow, some);
                                       for (const Figures* figures : some)
                                         fill_row(rows.emplace_back(Row{.flow = flow}), *figures, labels);
                                       return true;
                                     }));
  writer.finish();
  return rows;
}

TEST(Block, PlainFlowsReadAsTheyWereWrittenInSecondsAndRollUps) {
  std::mt19937_64 random(6);
  for (int round = 0; round < 100; ++round) {
    const match::Verdict verdict =
        samples::plain_verdict(random, midnight, "north", "ops", round % 10 == 0 ? 2000 : 1 + round);
    const SharedBytes body = encode_body(std::span(&verdict, 1));
    std::vector<Row> stored;
    std::vector<Row> expected;
    or_throw(for_each_row(body, RowKind::flow, [&](const Row& row) { stored.push_back(row); }));
    for_each_row(verdict, RowKind::flow, State::final, [&](const Row& row) { expected.push_back(row); });
    ASSERT_EQ(stored, sorted(expected));

    std::vector<Sheet> minute;
    std::vector<Sheet> again;
    const std::vector<Row> from_seconds = rolled_up_rows(or_throw(sheets_of(body)), minute);
    ASSERT_EQ(rolled_up_rows(minute, again), from_seconds);
  }
}

TEST(Block, DenseFlowsKeepEveryValueAndSurviveDamage) {
  std::mt19937_64 random(7);
  for (Second seconds = 1; seconds < 40; ++seconds) {
    std::vector<match::Verdict> verdicts;
    for (Second time = midnight; time < midnight + seconds; ++time)
      verdicts.push_back(samples::random_verdict(random, time, "north", "ops", 20));
    const std::vector<Sheet> all = or_throw(sheets_of(encode_body(verdicts)));
    std::vector<Sheet> halves;
    std::vector<Sheet> minute;
    for (const auto half : {std::span(all).first(all.size() / 2), std::span(all).subspan(all.size() / 2)})
      rolled_up_rows({half.begin(), half.end()}, halves);
    ASSERT_EQ(rolled_up_rows(halves, minute), rolled_up_rows(all, minute));

    Sheet damaged = *std::ranges::find(minute, Table::flows, [](const Sheet& sheet) { return sheet.name.table; });
    Bytes bytes(damaged.bytes.view().begin(), damaged.bytes.view().end());
    for (int flips = 0; flips < 20; ++flips) {
      bytes[random() % bytes.size()] ^= 1U << random() % 8;
      damaged.bytes = Bytes(bytes);
      Labels labels;
      std::ignore = for_each_row(damaged, labels, [](const Row& row) {
        EXPECT_TRUE(!row.delay || (row.delay->min <= row.delay->p50 && row.delay->p50 <= row.delay->max));
      });
    }
  }
}

TEST(Block, ExtrasKeepTheirCountsAndWeightsInSecondsRollUpsAndJson) {
  std::vector<match::Verdict> verdicts;
  for (const uint32_t one_in : {1, 16}) {
    const match::Tally tally{
        .counts = {.delivered = 1, .repeats = 2, .unseen = 3, .missed = 4, .fragments = 5, .lost_fragments = 6},
        .timed = 1};
    const match::Entry entry{"north-h", tally, {tally}, {{.one_in = one_in, .delay_error = 5us}}, {20'000}};
    verdicts.push_back({midnight + one_in, "north", "ops", 2000, {FlowKey()}, {{.settled = true, .entries = {entry}}}});
  }
  const SharedBytes body = encode_body(verdicts);
  constexpr Extras each{2, 3, 4, 5, 6};
  std::vector<Extras> stored;
  for (const RowKind kind : {RowKind::path, RowKind::flow})
    or_throw(for_each_row(body, kind, [&](const Row& row) { stored.push_back(row.extras); }));
  EXPECT_EQ(stored, std::vector(4, each));

  std::vector<Sheet> minute;
  std::vector<Sheet> again;
  const Row sum = rolled_up_rows(or_throw(sheets_of(body)), minute).at(0);
  EXPECT_EQ(sum.extras, each.weighed(2));
  EXPECT_EQ(sum.estimates().extras, each.weighed(17));
  EXPECT_EQ(rolled_up_rows(minute, again), std::vector{sum});
  std::string json;
  append_json(json, sum);
  const Row read = or_throw(row_from_json(boost::json::parse(json)));
  EXPECT_EQ(std::pair(read.extras, read.estimates()), std::pair(sum.extras, sum.estimates()));
}

TEST(Block, AnyChangeOfMeaningChangesTheHashAndCrashesNoReader) {
  std::mt19937_64 random(2);
  const match::Verdict verdict = samples::random_verdict(random, midnight, "north", "ops", 4);
  const Bytes body = encode_body(std::span(&verdict, 1));
  for (size_t at = 0; at < body.size(); ++at) {
    Bytes changed = body;
    changed[at] ^= static_cast<uint8_t>(1 + random() % 255);
    EXPECT_TRUE(hash_of_body(changed) != hash_of_body(body) || body_of(or_throw(sheets_of(changed))) == body);
    for (const RowKind kind : {RowKind::path, RowKind::flow})
      std::ignore = for_each_row(changed, kind, [](const Row&) {});
    changed.resize(at);
    EXPECT_TRUE(at == 0 || !sheets_of(changed));
  }
}

TEST(Sketch, IsAFunctionOfItsValuesAlone) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 200; ++round) {
    const uint64_t spread = uint64_t{1} << random() % 24;
    std::vector<int32_t> values(1 + random() % (round % 10 == 0 ? 9000 : 300));
    std::ranges::generate(
        values, [&] { return static_cast<int32_t>(random() % (random() % 40 == 0 ? 50 * spread : spread)) - 100; });
    Sketch pieces;
    Sketch piece;
    for (std::span rest(values); !rest.empty();) {
      const size_t size = 1 + random() % std::min<size_t>(rest.size(), 90);

      piece.assign(rest.first(size), 32);
      pieces.add(piece);
      if (random() % 30 == 0) pieces.settle(32);
      rest = rest.subspan(size);
    }
    pieces.settle(32);
    std::ranges::sort(values);
    Sketch whole;
    whole.assign(values, 32);
    ByteWriter stored;
    pieces.write(stored);
    ByteReader in(stored.view());
    pieces.read(in, 0);
    EXPECT_EQ(pieces.error(), whole.error());
    EXPECT_EQ(pieces.mean_tenths(), whole.mean_tenths());
    for (unsigned percent = 1; percent <= 100; ++percent)
      ASSERT_EQ(pieces.percentile(percent), whole.percentile(percent));
    EXPECT_LE(std::abs(whole.percentile(99) - values[rank_of(99, values.size())]), whole.error());
  }
}

TEST(Sketch, AStrayPacketCostsNoResolution) {
  std::vector<int32_t> values;
  for (int32_t value = 300'000; value < 300'480; ++value) values.push_back(value);
  values.push_back(1'900'000);
  Sketch sketch;
  sketch.assign(values, 32);
  EXPECT_EQ(sketch.error(), 8);
}

TEST(Merge, APageEndsWhereAnyPartStoppedShort) {
  const auto at = [](Second time) { return Row{.time = time}; };
  const Answer merged =
      merge({.limit = 3}, {{.rows = {at(1), at(6)}, .unavailable = {{"x"}}},
                           {.rows = {at(2)}, .next = cursor_at({.time = 5}), .unavailable = {{"x"}}}});
  EXPECT_EQ(merged.rows, std::vector({at(1), at(2)}));
  EXPECT_EQ(merged.next, cursor_at({.time = 5}));
  EXPECT_EQ(texts_of(merged.unavailable), std::vector<std::string>{"x"});
  EXPECT_EQ(merge({.limit = 1}, {{.rows = {at(2)}}, {.rows = {at(1)}}}).next, cursor_at({.time = 2}));
  EXPECT_FALSE(page_start({.cursor = {1, 2}}));
}

}  // namespace
}  // namespace sojourn::results
