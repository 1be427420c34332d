#include "results/evidence.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "results/row_text.h"
#include "samples/archive_rig.h"

namespace sojourn::results {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Auditing : public testing::Test {
 protected:
  Auditing() {
    for (Second second = 0; second < 30; ++second) replica.commit(chains.finalize({samples::midnight + second}));
    replica.maintain();
  }

  void export_rows(RowKind kind, uint32_t step, Second begin = 10, Second end = 20) {
    const Query query{.kind = kind,
                      .start = samples::midnight + begin,
                      .end = samples::midnight + end,
                      .step = step,
                      .src_site = "north",
                      .dst_site = "ops"};
    for (const Row& row : replica.read(query).rows) append_json(lines.emplace_back(), row);
  }

  Result<std::vector<Audit::Finding>> audit(const std::function<void(std::vector<Evidence>&)>& tamper = {}) {
    Audit audit;
    for (size_t line = 0; line < lines.size(); ++line) SOJOURN_TRY(audit.add_row(line + 1, lines[line]));
    for (const auto& [kind, scope] : audit.scopes()) {
      const Query query{.kind = kind,
                        .start = scope.start,
                        .end = scope.end,
                        .src_site = scope.src_site,
                        .dst_site = scope.dst_site,
                        .after = Heights(),
                        .evidence = true};
      EvidencePage page = or_throw(
          decode_evidence(encode_evidence({replica.archive->answer(query, samples::both_shards, {}).evidence})));
      if (tamper) tamper(page.blocks);
      for (const Evidence& block : page.blocks) SOJOURN_TRY(audit.add_evidence(block));
    }
    if (has_expired) audit.note_expiry();
    for (const Row& row : unfinished) audit.note_unfinished(row);
    left_out = or_throw(audit.left_out(source, 1));
    return audit.findings(source);
  }

  samples::Chains chains{2};
  samples::Replica replica;
  std::vector<std::string> lines;
  Audit::Source source = Audit::Source::gave_all;
  bool has_expired = false;
  std::vector<Row> unfinished;
  Audit::LeftOut left_out;
};

TEST_F(Auditing, TrueRowsOfEveryKindPassHoweverTheirNumbersAreSpelt) {
  for (const uint32_t step : {1, 5}) {
    export_rows(RowKind::path, step);
    export_rows(RowKind::flow, step);
  }
  for (std::string& line : lines) boost::replace_all(line, ".0,", ", ");
  EXPECT_THAT(or_throw(audit()), IsEmpty());
}

TEST_F(Auditing, ChangedInventedAndRepeatedRowsAreNamed) {
  export_rows(RowKind::path, 1);
  boost::replace_first(lines[0], R"("sent":)", R"("sent":9)");
  boost::replace_first(lines[1], R"("from":"north)", R"("from":"other)");
  boost::replace_first(lines[2], "final", "provisional");
  lines[4] = lines[3];
  const auto findings = or_throw(audit());
  ASSERT_EQ(findings.size(), 4);
  EXPECT_THAT(findings[0].problem, HasSubstr("sent is 9"));
  EXPECT_THAT(findings[1].problem, HasSubstr("no such row"));
  EXPECT_THAT(findings[2].problem, HasSubstr("provisional"));
  EXPECT_THAT(findings[3].problem, HasSubstr("repeats line 4"));
}

TEST_F(Auditing, RowsThatAreLeftOutAreFoundAmongEveryKind) {
  for (const RowKind kind : {RowKind::path, RowKind::flow}) {
    for (const uint32_t step : {1, 2, 0}) {
      lines.clear();
      export_rows(kind, step, step == 0 ? 11 : 10);
      EXPECT_THAT(or_throw(audit()), IsEmpty());
      EXPECT_EQ(left_out.rows, 0);
      if (step == 0) continue;
      const size_t gone = std::erase_if(lines, [](const std::string& line) {
        return line.find(fmt::format(R"("time":{},)", samples::midnight + 14)) != std::string::npos;
      });
      EXPECT_THAT(or_throw(audit()), IsEmpty());
      ASSERT_EQ(left_out.rows, gone);
      EXPECT_EQ(left_out.first.at(0).time, samples::midnight + 14);
    }
  }
}

TEST_F(Auditing, ASumThatIsNotFinalIsNotLeftOut) {
  export_rows(RowKind::path, 5, 10, 15);
  export_rows(RowKind::path, 5, 20, 25);
  EXPECT_THAT(or_throw(audit()), IsEmpty());
  ASSERT_GT(left_out.rows, 0);
  while (left_out.rows > 0 && unfinished.size() < lines.size()) {
    unfinished.push_back(left_out.first.at(0));
    EXPECT_THAT(or_throw(audit()), IsEmpty());
  }
  EXPECT_EQ(left_out.rows, 0);
}

TEST_F(Auditing, EvidenceShowsOnlyThePathAskedFor) {
  export_rows(RowKind::path, 1);
  size_t shown = 0;
  or_throw(audit([&](std::vector<Evidence>& blocks) {
    for (const Evidence& block : blocks) {
      for (const auto& item : block.sheets) shown += item.index();
    }
  }));
  EXPECT_EQ(shown, 10);
}

TEST_F(Auditing, AlteredEvidenceIsRefused) {
  export_rows(RowKind::path, 1);
  const auto problem = [&](const auto& tamper) { return audit(tamper).error().message; };
  EXPECT_THAT(problem([](auto& blocks) { blocks[4].sheets.pop_back(); }), HasSubstr("does not match its hash"));
  EXPECT_THAT(problem([](auto& blocks) { blocks.erase(blocks.begin() + 4); }), HasSubstr("broken"));
  EXPECT_THAT(problem([](auto& blocks) { blocks[4].header.final_ranges = {}; }), HasSubstr("broken"));
}

TEST_F(Auditing, BlocksThatExpiredAmidTheRowsAreNamedAndBridgeNothing) {
  export_rows(RowKind::path, 1);
  has_expired = true;
  const auto problem = [&](const auto& tamper) { return audit(tamper).error().message; };
  EXPECT_THAT(problem([](auto& blocks) { blocks.erase(blocks.begin() + 4); }), HasSubstr("have expired"));
  EXPECT_THAT(problem([](auto& blocks) { blocks[4].header.final_ranges = {}; }), HasSubstr("broken"));
}

TEST_F(Auditing, AFileProvesASumOnlyIfItShowsEveryOneOfItsSeconds) {
  source = Audit::Source::may_have_hidden_some;
  export_rows(RowKind::path, 0, 0, 2);
  std::erase_if(lines,
                [](const std::string& line) { return line.find(R"("active_seconds":2,)") == std::string::npos; });
  ASSERT_FALSE(lines.empty());
  ASSERT_THAT(or_throw(audit()), IsEmpty());
  for (std::string& line : lines) boost::replace_first(line, R"("seconds":2,)", R"("seconds":30,)");
  const auto findings = or_throw(audit([](std::vector<Evidence>& blocks) {
    std::erase_if(blocks, [](const Evidence& block) { return block.header.height > 2; });
  }));
  ASSERT_EQ(findings.size(), lines.size());
  EXPECT_THAT(findings[0].problem, HasSubstr("cannot show that the sum lacks nothing"));
}

TEST_F(Auditing, AFileThatClaimsToBeAnOlderReleasesIsNotTrustedWithNewerSheets) {
  source = Audit::Source::names_its_periods;
  export_rows(RowKind::flow, 5);
  const auto findings = or_throw(audit());
  ASSERT_EQ(findings.size(), lines.size());
  EXPECT_THAT(findings.at(0).problem, HasSubstr("cannot show that the sum lacks nothing"));
}

// A limit: a sum rests on the word of a file that 0.5.0 saved.
TEST(Evidence, CannotShowWhetherAHiddenSheetWasAnotherPathsOrItsOwn) {
  const auto shown_beside = [](const std::string& hidden_source) {
    const match::Entry entry{.from = "h", .path = {.counts = {.lost = 1}}, .circumstances = {{}}};
    const std::vector<match::SegmentVerdict> wan{{.settled = true, .entries = {entry}}};
    const std::vector<match::Verdict> verdicts{{0, "north", "ops", 2000, {}, wan},
                                               {1, hidden_source, "ops", 2000, {}, wan}};
    const SharedBytes body = encode_body(verdicts);
    const Evidence evidence = or_throw(
        evidence_of({{.body = hash_of_body(body)}, body}, [](const SheetName& name) { return name.time == 0; }));
    EXPECT_TRUE(is_genuine(evidence));
    std::vector<std::string> shown;
    for (const auto& item : evidence.sheets) {
      const Sheet* sheet = std::get_if<Sheet>(&item);
      shown.emplace_back(sheet != nullptr ? text_of(sheet->bytes.view()) : "a hash");
    }
    return shown;
  };
  EXPECT_THAT(shown_beside("north"), testing::ElementsAre(testing::_, "a hash"));
  EXPECT_EQ(shown_beside("north"), shown_beside("south"));
}

TEST_F(Auditing, PathsAndFlowsOfDifferentTimesFormOneChain) {
  export_rows(RowKind::path, 1, 0, 3);
  export_rows(RowKind::flow, 1, 25, 28);
  EXPECT_THAT(or_throw(audit()), IsEmpty());
}

}  // namespace
}  // namespace sojourn::results
