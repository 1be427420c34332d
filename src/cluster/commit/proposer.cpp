#include "cluster/commit/proposer.h"

#include <algorithm>
#include <ranges>

#include "cluster/charter/final_lanes.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos stage_limit = 5s;
/// A large block takes long to build, and must not hold up the rest of its round.
constexpr Nanos longest_wait_for_company = 10ms;
/// Between data centres a swap takes two round trips, and other shards' rounds need not wait for it.
constexpr size_t most_swaps_in_flight = 6;
constexpr size_t most_uncertain = 8;  // For one shard.
constexpr Nanos settle_again_after = 100ms;

/// Adds all of its rows, or none.
bool add_settled_rows(const Settlement& settlement, std::vector<results::Sheet>& sheets, Proposal& proposal) {
  const std::pair before(sheets.size(), proposal.verdicts.size());
  for (const store::SettledRowsPtr& rows : settlement.rows) {
    if (!rows) continue;
    auto paths = rows->sheets(results::RowKind::path);
    auto flows = rows->sheets(results::RowKind::flow);
    auto counted = rows->counted();
    if (!paths || !flows || !counted) {
      sheets.resize(before.first);
      proposal.verdicts.resize(before.second);
      proposal.unreadable.push_back(rows);
      return false;
    }
    std::ranges::move(*paths, std::back_inserter(sheets));
    std::ranges::move(*flows, std::back_inserter(sheets));
    proposal.verdicts.push_back(std::make_shared<const match::Verdict>(std::move(*counted)));
  }
  return true;
}

}  // namespace

Proposal build_block(const NetworkTimeline& timeline, Shard shard, const Chains::Tip& parent,
                     std::span<const Settlement> settlements, const Rowless& rowless) {
  Proposal proposal;
  store::FinalRanges final = *parent.final;
  std::vector<results::Sheet> sheets;
  std::vector<const Settlement*> taken;
  for (const Settlement& settlement : settlements) {
    if (add_settled_rows(settlement, sheets, proposal)) taken.push_back(&settlement);
  }
  // In order of lane, which is quickest.
  for (const Settlement* settlement : taken | std::views::reverse)
    final.add(settlement->question.lane, settlement->question.second, settlement->segments);
  for (const auto& [lane, seconds] : rowless.lanes) final.add(lane, seconds);
  for (const auto& [lane, seconds] : rowless.withheld) final.withhold(lane, seconds);
  for (const auto& [site, seconds] : rowless.sites) final.add_to_site(shard, site, seconds);
  for (const auto& [fingerprint, seconds] : rowless.fingerprints) final.fingerprints[fingerprint] |= seconds;
  move_to_sites(timeline, shard, final);
  std::ranges::stable_sort(sheets, {}, [](const results::Sheet& sheet) { return sheet.name.table; });
  const SharedBytes body = results::body_of(sheets);
  proposal.block = {{shard, parent.head.height + 1, parent.head.hash, results::hash_of_body(body), final.encode()},
                    body};
  proposal.hash = results::hash_of(proposal.block.header);
  proposal.span = final.gained_since({});
  proposal.unfinished =
      unfinished_in(final, proposal.span, lanes_open_in(timeline, shard, final, older_part_of(proposal.span)));
  return proposal;
}

Proposer::Proposer(Loop& loop, Agreement& agreement, Peers& peers, Chains& chains)
    : loop_(loop), agreement_(agreement), peers_(peers), chains_(chains), swap_(loop, 0ns, [this] { swap(); }) {
  agreement.on_head.listen([this] { settle(); });
}

void Proposer::propose(Proposal proposal, const ShardRecord& base, uint64_t charter_version,
                       std::function<void(bool)> done) {
  const Shard shard = proposal.block.header.shard;
  const Agreement::Change change{shard,
                                 base,
                                 {{proposal.block.header.height, proposal.hash}, base.placement},
                                 std::move(proposal.span),
                                 std::move(proposal.unfinished)};
  unstaged_.push_back(
      std::make_shared<Attempt>(Attempt{std::move(proposal), change, charter_version, std::move(done)}));
  if (--expected_ == 0) return stage();
  if (!stage_timer_) stage_timer_ = loop_.after(longest_wait_for_company, [this] { stage(); });
}

void Proposer::stage() {
  stage_timer_ = nullptr;
  const std::vector<AttemptPtr> attempts = std::exchange(unstaged_, {});
  std::vector<results::Block> blocks;
  for (const AttemptPtr& attempt : attempts) {
    blocks.push_back(attempt->proposal.block);
    attempt->unanswered = 1;
    attempt->quorum = agreement_.quorum();
  }
  chains_.stage(std::move(blocks), [this, attempts, zone = peers_.zone()](bool staged) {
    const ShardSet unconfirmed = chains_.unconfirmed();
    for (const AttemptPtr& attempt : attempts) {
      attempt->here = staged && !has(unconfirmed, attempt->change.shard);
      note_copy(attempt, zone, attempt->here);
    }
  });
  for (Peer* peer : peers_.all()) {
    if (!peer->reachable) continue;
    Stage request;
    std::vector<AttemptPtr> asked;
    for (const AttemptPtr& attempt : attempts) {
      if (std::ranges::count(attempt->change.base.placement.replicas, peer->name) == 0) continue;
      request.blocks.push_back(attempt->proposal.block);
      ++asked.emplace_back(attempt)->unanswered;
    }
    if (asked.empty()) continue;
    peers_.call(*peer, std::move(request), stage_limit,
                [this, asked, zone = peer->zone](std::optional<Stage::Reply> reply) {
                  for (const AttemptPtr& attempt : asked)
                    note_copy(attempt, zone, reply && has(reply->staged, attempt->change.shard));
                });
  }
}

void Proposer::note_copy(const AttemptPtr& attempt, ZoneNumber zone, bool staged) {
  --attempt->unanswered;
  if (staged) attempt->copies.add(zone, all_shards);
  const bool copied = attempt->here && has(attempt->quorum.met_by(attempt->copies), attempt->change.shard);
  if ((!copied && attempt->unanswered > 0) || std::exchange(attempt->decided, true)) return;
  if (!copied) return attempt->done(false);
  staged_.push_back(attempt);
  swap_.request();
}

void Proposer::swap() {
  if (swaps_in_flight_ >= most_swaps_in_flight) return;
  const uint64_t version = agreement_.charter().version;
  std::vector<AttemptPtr> attempts;
  std::vector<Agreement::Change> changes;
  for (const AttemptPtr& attempt : std::exchange(staged_, {})) {
    const Shard shard = attempt->change.shard;
    // A win would overwrite the proof of the one before.
    if (attempt->charter_version == version && attempt->change.base == agreement_.records()[shard] &&
        !is_unsettled(shard)) {
      changes.push_back(attempts.emplace_back(attempt)->change);
      swapping_ |= only(shard);
    } else {
      ++swaps_lost_;
      attempt->done(false);
    }
  }
  if (attempts.empty()) return;
  ++swaps_in_flight_;
  agreement_.swap(std::move(changes), version, [this, attempts](const Result<ShardSet>& won) {
    --swaps_in_flight_;
    for (const AttemptPtr& attempt : attempts) {
      const bool committed = won && has(*won, attempt->change.shard);
      // A slow peer's reply may keep the attempt alive, but must not keep its verdicts.
      Proposal proposal = std::exchange(attempt->proposal, {});
      swapping_ &= ~only(attempt->change.shard);
      if (committed) note_commit(proposal);
      if (!won) note_uncertain(std::move(proposal));
      swaps_lost_ += won && !committed ? 1 : 0;
      attempt->done(committed);
    }
    settle();
    if (!staged_.empty()) swap_.request();
  });
}

void Proposer::note_uncertain(Proposal proposal) {
  std::vector<Proposal>& proposals = uncertain_[proposal.block.header.shard];
  std::erase_if(proposals, [&](const Proposal& earlier) { return earlier.hash == proposal.hash; });
  if (proposals.size() >= most_uncertain) proposals.erase(proposals.begin());
  proposals.push_back(std::move(proposal));
}

bool Proposer::is_unsettled(Shard shard) const {
  const auto found = uncertain_.find(shard);
  return found != uncertain_.end() &&
         found->second.front().block.header.height <= agreement_.records()[shard].head.height;
}

/// The head does not tell who won it, since another replica may have built the very same block.
void Proposer::settle() {
  ShardSet shards = 0;
  for (const auto& [shard, proposals] : uncertain_) shards |= is_unsettled(shard) ? only(shard) : 0;
  shards &= ~swapping_;
  if (shards == 0 || std::exchange(settling_, true)) return;
  agreement_.read_wins([this, shards](Result<Agreement::Wins> wins) {
    for (const Shard shard : each(wins ? shards : 0)) {
      auto node = uncertain_.extract(shard);
      const auto winner = std::ranges::find(node.mapped(), (*wins)[shard].hash, &Proposal::hash);
      if (winner != node.mapped().end()) note_commit(*winner);
    }
    loop_.schedule(wins ? 0ms : settle_again_after, [this] {
      settling_ = false;
      settle();
    });
  });
}

void Proposer::note_commit(Proposal& proposal) {
  ++blocks_committed_;
  uncertain_.erase(proposal.block.header.shard);
  if (on_commit) on_commit(std::move(proposal.verdicts));
}

}  // namespace sojourn::cluster
