#include "store/archive/query/inquiry.h"

#include "store/archive/query/scan.h"
#include "store/archive/query/sums.h"

namespace sojourn::store {

using results::Answer;

std::vector<HistoryPtr> Inquiry::histories_of(std::span<const Shard> shards) const {
  std::vector<HistoryPtr> histories;
  histories.reserve(shards.size());
  for (const Shard shard : shards) histories.push_back(library_.history(shard));
  return histories;
}

Result<Answer> Inquiry::attempt(std::span<const HistoryPtr> histories, const Verdicts& provisional,
                                bool shard_by_shard) {
  if (query_.after) {
    std::vector<Answer> answers;
    auto answer = follow_blocks(library_.reader(), query_, histories);
    SOJOURN_TRY(answer);
    answers.push_back(std::move(*answer));
    return results::merge(query_, std::move(answers));
  }
  // What 0.3.0 rolled up over a change of rate is read again from finer rows, while those last.
  for (ByTier<RangeSet> avoided;;) {
    Plan plan(library_.reader(), query_, histories, provisional, provisional_sheets_, shard_by_shard, avoided);
    auto answer = read(plan);
    if (!answer || !plan.avoid_doubted(avoided)) return answer;
  }
}

Result<Answer> Inquiry::read(Plan& plan) {
  SOJOURN_TRY(plan.soundness());
  plan.set_goes_on(goes_on_);
  std::vector<Answer> answers(1, {.unavailable = plan.unavailable(), .expired = plan.expired()});
  size_t unmerged_rows = 0;
  for (const std::vector<Source>& sources : plan.parts()) {
    const bool is_a_long_pool =
        query_.pools && query_.step == 0 && !query_.notes_unseen && plan.grid().length() > resolution_of(Tier::hours);
    const auto pooled = is_a_long_pool ? with_minutes_pooled(plan, sources) : std::vector<Source>();
    SOJOURN_TRY(pooled);
    Scanner scanner(plan, is_a_long_pool ? *pooled : sources);
    auto answer = query_.order == results::Order::time ? list_rows(scanner) : rank_rows(scanner);
    SOJOURN_TRY(answer);
    answer->unseen = scanner.unseen();
    answer->sums = scanner.take_sums();
    if (plan.parts().size() == 1) {
      answer->unavailable = plan.unavailable();
      answer->expired = plan.expired();
      return answer;
    }
    unmerged_rows += answers.emplace_back(std::move(*answer)).rows.size();
    if (unmerged_rows < query_.limit) continue;
    unmerged_rows = 0;
    Answer merged = results::merge(query_, std::exchange(answers, {}));
    answers.push_back(std::move(merged));
  }
  return results::merge(query_, std::move(answers));
}

bool Inquiry::find_unreadable(Verdicts& provisional) {
  const size_t known = provisional.unreadable.size();
  for (const SettledRowsPtr& rows : provisional.settled) {
    if (!rows->is_in_memory() && (!goes_on_ || goes_on_()) && !provisional_sheets_.of(rows, query_.kind))
      provisional.unreadable.insert(rows.get());
  }
  return provisional.unreadable.size() > known;
}

/// A shard that cannot be read is treated as if it lacked all its blocks, and the others still answer.
Answer Inquiry::answer_in_part(std::vector<HistoryPtr> histories, Verdicts provisional) {
  results::Omissions causes;
  for (HistoryPtr& history : histories) {
    if (const auto alone = attempt({&history, 1}, {}, true); !alone) {
      causes.push_back({.text = alone.error().message, .shard = history->shard});
      history = std::make_shared<const History>(History{.shard = history->shard, .tip = history->tip});
    }
  }
  for (const SettledRowsPtr& rows : provisional.settled) {
    if (!rows->is_in_memory()) provisional.unreadable.insert(rows.get());
  }
  auto rest = attempt(histories, provisional, true);
  if (!rest) causes.push_back({rest.error().message});
  std::vector<Answer> parts(1, {.unavailable = std::move(causes)});
  if (rest) parts.push_back(std::move(*rest));
  return results::merge(query_, std::move(parts));
}

Answer Inquiry::answer(std::span<const Shard> shards, Verdicts provisional) {
  // A file may be replaced or expire while it is being read, and a second look then finds what took its place. If no
  // file has changed, the shards may have been too large to read together.
  constexpr int most_attempts = 4;
  std::vector<HistoryPtr> histories = histories_of(shards);
  bool shard_by_shard = false;
  for (int attempts = 1; attempts <= most_attempts; ++attempts) {
    auto answer = attempt(histories, provisional, shard_by_shard);
    if (answer) return std::move(*answer);
    if (find_unreadable(provisional)) continue;
    const std::vector<HistoryPtr> before = std::exchange(histories, histories_of(shards));
    const bool same_files = std::ranges::equal(before, histories, {}, &History::shelves, &History::shelves);
    if (shard_by_shard && same_files) break;
    shard_by_shard = same_files || attempts > 1;
  }
  return answer_in_part(std::move(histories), std::move(provisional));
}

bool Inquiry::meets_a_hole(Shard shard) {
  const HistoryPtr history = library_.history(shard);
  if (query_.after && query_.after->contains(shard)) {
    const auto done =
        static_cast<int64_t>(std::min<uint64_t>(results::height_at(query_.after->at(shard)), greatest_height));
    return history->lacking(Tier::seconds).overlaps({done + 1, greatest_height + 1});
  }
  const auto is_whole = [&](Tier tier) { return history->lacking(tier).empty(); };
  if (std::ranges::all_of(all_tiers, is_whole) && !history->outruns_tip()) return false;
  const Plan plan(library_.reader(), query_, {&history, 1}, {}, provisional_sheets_, false);
  return has_any(plan.unavailable(), {results::Omission::Kind::lacking});
}

bool Inquiry::meets_expiry(Shard shard, std::span<const Second> from) {
  const HistoryPtr history = library_.history(shard);
  const Grid grid(query_);
  for (const Tier tier : all_tiers) {
    if (index_of(tier) >= from.size()) break;
    const Expired& expired = history->shelves->expired[index_of(tier)];
    const RangeSet times = expired.times & Range{from[index_of(tier)], latest_slot};
    if (!query_.after) {
      if (!(times & grid.served_only_by(tier)).empty()) return true;
    } else if (tier == Tier::seconds && times.overlaps(grid.window())) {
      const uint64_t done = query_.after->contains(shard) ? results::height_at(query_.after->at(shard)) : 0;
      return std::cmp_less(done, expired.heights.hull().end - 1);
    }
  }
  return false;
}

}  // namespace sojourn::store
