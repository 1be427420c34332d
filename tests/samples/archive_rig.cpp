#include "samples/archive_rig.h"

#include <ostream>

#include "results/row_text.h"

namespace sojourn::samples {

std::vector<results::Block> Chains::finalize(const std::vector<Second>& seconds, uint32_t flows) {
  std::vector<results::Block> blocks;
  for (const results::Shard shard : both_shards) {
    const size_t first = verdicts_.size();
    const std::string peer = shard == 0 ? "north" : "south";
    for (const Second second : seconds) {
      verdicts_.push_back(random_verdict(random_, second, "ops", peer, flows));
      verdicts_.push_back(random_verdict(random_, second, peer, "ops", flows));
    }
    if (with_carriers_) std::ranges::for_each(std::span(verdicts_).subspan(first), add_carriers);
    blocks.push_back(makers_[shard].next(std::span(verdicts_).subspan(first)));
  }
  return blocks;
}

std::vector<results::Row> Chains::rows(results::RowKind kind) const {
  std::vector<results::Row> rows;
  for (const match::Verdict& verdict : verdicts_) {
    results::for_each_row(verdict, kind, results::State::final, [&](const results::Row& row) { rows.push_back(row); });
  }
  std::ranges::sort(rows, [](const auto& a, const auto& b) { return comes_first(results::Order::time, a, b); });
  return rows;
}

void Replica::reopen() {
  archive.reset();
  archive = or_throw(store::Archive::open(*disk, layout));
}

void Replica::commit(std::span<const results::Block> blocks) const {
  or_throw(archive->stage(blocks));
  for (const auto& [header, body] : blocks) or_throw(archive->commit(header.shard, header.height, hash_of(header)));
}

void Replica::maintain(Nanos elapsed) {
  const Nanos until = wall + elapsed;
  for (or_throw(archive->maintain(wall, retention)); wall < until;) {
    wall = std::min(until, wall + 1h);
    or_throw(archive->maintain(wall, retention));
  }
  for (uint64_t before = 0; std::exchange(before, archive->stored_bytes()) != archive->stored_bytes();) {
    or_throw(archive->maintain(wall, retention));
  }
}

void Replica::backfill_from(const Replica& giver, size_t about_bytes) const {
  for (const results::Shard shard : both_shards) {
    while (const auto lacking = archive->lacking(shard)) {
      const store::Backfill gift = or_throw(giver.archive->give(shard, *lacking, about_bytes));
      if (gift.bytes.empty()) break;
      or_throw(archive->take(shard, gift));
    }
  }
}

results::Answer Replica::read(results::Query query) const {
  results::Answer all;
  do {
    results::Answer page = archive->answer(query, both_shards, {});
    std::ranges::move(page.rows, std::back_inserter(all.rows));
    std::ranges::move(page.unavailable, std::back_inserter(all.unavailable));
    query.cursor = page.next;
  } while (!query.cursor.empty());
  return all;
}

results::Query everything(results::RowKind kind, uint32_t step) {
  return {.kind = kind, .start = -3600, .end = midnight + 864'000, .step = step};
}

}  // namespace sojourn::samples

void sojourn::results::PrintTo(const Row& row, std::ostream* out) {
  std::string json;
  append_json(json, row);
  *out << json;
}
