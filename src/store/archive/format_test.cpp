// Files written by version 1 must give the same rows for ever. Never make this fixture again: add another.
#include <gmock/gmock.h>

#include <fstream>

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

TEST(ArchiveFormat, FilesOfVersionOneReadWhole) {
  samples::Replica replica;
  const Bytes fixture = content_of("tests/fixtures/archive-v1.files");
  for (const auto& [name, bytes] : or_throw(unpack<std::map<std::string, Bytes>>({"the fixture", 1}, fixture))) {
    or_throw(or_throw(replica.disk->create(name))->append(bytes));
  }
  replica.reopen();
  EXPECT_EQ(sampled_rows(replica), text_of(content_of("tests/fixtures/archive-v1.rows")));
  EXPECT_FALSE(replica.archive->lacking(0));

  const results::BlockHeader next = replica.archive->staged(0).at(0);
  EXPECT_EQ(next.parent, hash_of(*replica.archive->tip(0)));
  EXPECT_EQ(next.body, results::hash_of_body(replica.archive->find(0, next.height, hash_of(next))->body));
}

}  // namespace
}  // namespace sojourn::store
