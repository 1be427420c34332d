#include "cluster/former_files.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/charter/charter.h"
#include "cluster/earlier_versions.h"

namespace sojourn::cluster {
namespace {

using Texts = std::vector<std::pair<Second, std::string>>;

std::string file_with(std::string_view comment) {
  return fmt::format(R"(# {}
site = [{{name = "ops", prefixes = ["10.1.0.0/16"]}}, {{name = "north", prefixes = ["10.2.0.0/16"]}}]
probe = [{{name = "ops-h1", site = "ops", position = "handoff"}},
         {{name = "north-h1", site = "north", position = "handoff"}}]
)",
                     comment);
}

std::string noise(std::mt19937_64& random, size_t length) {
  std::string text(length, ' ');
  std::ranges::generate(text, [&] { return static_cast<char>('a' + random() % 26); });
  return text;
}

void revise(Charter& charter, Second in_force_from, std::string text) {
  const config::Revision next{charter.revisions.back().version + 1, in_force_from, std::move(text)};
  charter.make_way_for(next);
  if (charter.revisions.size() == 5) charter.revisions.erase(charter.revisions.begin());
  charter.revisions.push_back(next);
}

Result<Texts> texts_at(const Charter& charter, uint64_t version) {
  const auto& [newest, since, text] = charter.revisions.back();
  const NetworkFiles files{newest, {{since, or_throw(config::parse_network(text, "file"))}}, charter.former_files};
  return files.history_at(version).map([](const config::History& history) {
    Texts texts;
    for (const config::Version& one : history) texts.emplace_back(one.since, one.network->text);
    return texts;
  });
}

TEST(FormerFiles, GiveEachVersionsHistoryAgainThoughSomeWereWithdrawnOrForgotten) {
  // As an earlier release left it.
  Charter charter{.revisions = {{1, 0, file_with("first")}, {2, 10, file_with("second")}}};
  std::mt19937_64 random(1);
  std::map<uint64_t, Texts> truth;
  for (int edit = 0; edit < 100; ++edit) {
    const config::Revision& last = charter.revisions.back();
    for (const config::Revision& one : charter.revisions) truth[last.version].emplace_back(one.in_force_from, one.text);
    revise(charter, last.in_force_from + static_cast<Second>(random() % 10) - 2, file_with(noise(random, 9)));
  }
  charter = or_throw(decode_charter(encode_charter(charter)));
  for (const auto& [version, texts] : truth) EXPECT_EQ(or_throw(texts_at(charter, version)), texts) << version;
  EXPECT_THAT(texts_at(charter, 103).error().message, testing::HasSubstr("its oldest is 1 and its newest 102"));
}

TEST(FormerFiles, LetAHistoryReachBackToAnEarlierPeriod) {
  Charter charter{.revisions = {{1, 0, file_with("0")}}};
  for (Second since = 10; since <= 200; since += 10) {
    revise(charter, since + 5, file_with("withdrawn"));
    revise(charter, since, file_with(std::to_string(since)));
  }
  NetworkFiles files{charter.revisions.back().version, {}, charter.former_files};
  for (const config::Revision& one : charter.revisions)
    files.history.push_back({one.in_force_from, or_throw(config::parse_network(one.text, "file"))});
  for (const auto& [version, newest] : {std::pair(files.newest_version, 200), {files.newest_version - 2, 190}}) {
    const config::History history = or_throw(history_reaching(files, version, 35));
    EXPECT_LE(history.front().since, 30);
    EXPECT_EQ(history.back().since, newest);
    for (Second since = history.front().since; const config::Version& one : history) {
      EXPECT_EQ(std::pair(one.since, one.network->text), std::pair(since, file_with(std::to_string(since))));
      since += 10;
    }
  }
  files.former.erase(files.former.begin(), files.former.begin() + 20);
  EXPECT_EQ(or_throw(history_reaching(files, files.newest_version, 35)).size(), files.history.size());
}

TEST(FormerFiles, TakeLittleRoomForASmallEditAndGiveUpTheOldestForLargeOnes) {
  std::mt19937_64 random(2);
  const std::string large = file_with(noise(random, 700'000));
  Charter charter{.revisions = {{1, 0, large}}};
  revise(charter, 1, "# New\n" + large + "# More\n");
  EXPECT_LT(charter.former_files.back().difference.size(), 150);
  EXPECT_EQ(or_throw(texts_at(charter, 1)), (Texts{{0, large}}));
  for (const Second since : {2, 3, 4}) revise(charter, since, file_with(noise(random, 700'000)));
  EXPECT_FALSE(texts_at(charter, 2));
  EXPECT_TRUE(texts_at(charter, 3));
}

TEST(FormerFiles, AreNotNeededForTheVersionsThatAnEarlierReleaseLeft) {
  const std::vector<config::Revision> revisions{{1, 0, file_with("first")}, {2, 10, file_with("second")}};
  const NetworkFiles files{2, {{10, or_throw(config::parse_network(revisions[1].text, "file"))}}, {}, revisions};
  EXPECT_EQ(or_throw(files.history_at(1)).back().network->text, revisions[0].text);
}

}  // namespace
}  // namespace sojourn::cluster
