#include "cluster/commit/chains.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cluster/peers/absence.h"

namespace sojourn::cluster {
namespace {

constexpr size_t most_heads_remembered = 64;
constexpr size_t most_backfills = 3;
constexpr size_t least_backfill_bytes = 4 << 10;
constexpr size_t most_backfill_bytes = 2 << 20;
constexpr Nanos fetch_limit = 10s;
constexpr Nanos former_replica_patience = 10s;
/// For a replica that restarts. Until expiry is believed, the roll-ups that outlive the blocks are not copied.
constexpr Nanos poll_patience = 60s;

Chains::Tip tip_of(const store::Archive& archive, Shard shard) {
  const auto tip = archive.tip(shard);
  return tip ? Chains::Tip{{tip->header.height, tip->hash}, {tip, &tip->final_ranges}} : Chains::Tip{};
}

bool has_been_heard(const Peer& peer) { return peer.reachable_since != Nanos(); }

/// `recover` makes these, and has heard every collector that is not gone for good.
bool is_write_off(const results::Block& block) {
  const auto final = store::FinalRanges::decode(block.header.final_ranges.view());
  return final && std::ranges::any_of(final->write_offs, [&](const store::WriteOff& write_off) {
           return write_off.hole.heights.end == static_cast<int64_t>(block.header.height);
         });
}

}  // namespace

Chains::Chains(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, store::Archive& archive)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      archive_(archive),
      backfill_bytes_(least_backfill_bytes, most_backfill_bytes),
      flush_(loop, 0ns, [this] { flush(); }),
      advance_(loop, 0ns, [this] { advance(); }) {
  std::map<Shard, ShardRecord> tips;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    chains_[shard].tip = tip_of(archive, shard);
    tips[shard].head = tip(shard).head;
    if (tip(shard).head.height > 0) kept_ |= only(shard);
  }
  if (agreement.founded()) agreement.learn(tips);
  const Task follow = [this] {
    kept_ |= agreement_.held();
    for (const Shard shard : each(agreement_.held())) {
      const Head& head = agreement_.records()[shard].head;
      if (!is_current(shard)) chains_[shard].heads[head.height] = head.hash;
    }
    advance_.request();
  };
  follow();
  agreement.on_head.listen(follow);
  agreement.on_placement.listen(follow);
  verify_shrunk_shards();
  agreement.on_placement.listen([this] { verify_shrunk_shards(); });
  repeat(loop, 100ms, [this] { backfill(); });
  serve_peers();
}

void Chains::serve_peers() {
  peers_.serve<Stage>([this](Stage request, const Peers::Respond<Stage>& respond) {
    ShardSet shards = 0;
    const ShardSet unconfirmed = this->unconfirmed();
    std::erase_if(request.blocks, [&](const results::Block& block) {
      const results::BlockHeader& header = block.header;
      if (header.shard >= shard_count || !has(agreement_.held(), header.shard) || agreement_.rolled_back()) return true;
      if (has(unconfirmed, header.shard) && !is_write_off(block)) return true;
      // A slow replica hears of the commit first, and still wants the block.
      const Head& head = agreement_.records()[header.shard].head;
      if (header.height <= head.height && results::hash_of(header) != head.hash) return true;
      shards |= only(header.shard);
      return false;
    });
    stage(std::move(request.blocks), [respond, shards](bool staged) { respond({staged ? shards : 0}); });
  });
  peers_.serve<ListStaged>([this](const ListStaged& request, const Peers::Respond<ListStaged>& respond) {
    respond(staged(request.shards));
  });
  peers_.serve<CopyStaged>([this](const CopyStaged& request, const Peers::Respond<CopyStaged>& respond) {
    copy_staged(request.blocks, [respond] { respond({}); });
  });
  peers_.serve<Offer>([this](const Offer& offer, const Peers::Respond<Offer>& respond) {
    Offer::Reply wants;
    for (const Shard shard : each(offer.shards & agreement_.held())) {
      auto wanted = archive_.wanted(shard);
      if (!wanted) continue;
      wants[shard] = std::move(*wanted);
      chains_[shard].giver = peers_.find(offer.giver);
    }
    respond(std::move(wants));
  });
  peers_.serve<FetchBlock>([this](const FetchBlock& request, const auto& respond) { give(request, respond); });
  peers_.serve<FetchHistory>([this](const FetchHistory& request, const auto& respond) { give(request, respond); });
}

void Chains::give(const FetchBlock& request, const Peers::Respond<FetchBlock>& respond) const {
  if (request.shard >= shard_count) return respond(std::nullopt);
  loop_.compute(
      Pool::disk, [this, request] { return archive_.find(request.shard, request.head.height, request.head.hash); },
      respond);
}

void Chains::give(const FetchHistory& request, const Peers::Respond<FetchHistory>& respond) const {
  if (request.shard >= shard_count) return respond({});
  const auto read = [this, request] {
    auto piece =
        archive_.give(request.shard, request.lacking, std::min<size_t>(request.about_bytes, most_backfill_bytes));
    return piece ? std::optional(std::move(*piece)) : std::nullopt;
  };
  loop_.compute(Pool::disk, read, respond);  // Readers must not hold up a repair.
}

void Chains::stage(std::vector<results::Block> blocks, std::function<void(bool)> done) {
  if (blocks.empty() || queue_bytes_ > scheduler_.budget().block_queue())
    return loop_.post([done = std::move(done)] { done(false); });
  for (results::Block& block : blocks) {
    chains_[block.header.shard].staging.insert(block.header.height);
    queue_bytes_ += block.body.size();
    queue_.push_back(std::move(block));
  }
  queue_callers_.push_back(std::move(done));
  flush_.request();
}

std::vector<StagedBlock> Chains::staged(ShardSet shards) const {
  std::vector<StagedBlock> blocks;
  for (const Shard shard : each(shards & agreement_.held())) {
    for (const results::BlockHeader& header : archive_.staged(shard))
      blocks.push_back({shard, {header.height, results::hash_of(header)}, header.parent});
  }
  return blocks;
}

void Chains::copy_staged(const std::vector<StagedBlock>& blocks, Task done) {
  const auto copies = std::make_shared<std::vector<results::Block>>();
  const auto awaited = std::make_shared<size_t>(1);
  const Task count = [this, copies, awaited, done = std::move(done)] {
    if (--*awaited == 0) stage(std::move(*copies), [done](bool) { done(); });
  };
  for (const StagedBlock& block : blocks) {
    if (block.shard >= shard_count || !has(agreement_.held(), block.shard)) continue;
    for (Peer* peer : peers_.all()) {
      if (!has(peer->shards, block.shard)) continue;
      ++*awaited;
      peers_.call(*peer, FetchBlock{block.shard, block.head}, fetch_limit, [=](std::optional<FetchBlock::Reply> reply) {
        if (reply && *reply && results::hash_of((*reply)->header) == block.head.hash) copies->push_back(**reply);
        count();
      });
    }
  }
  count();
}

void Chains::flush() {
  if (queue_.empty() || std::exchange(writing_, true)) return;
  queue_bytes_ = 0;
  const auto blocks = std::make_shared<const std::vector<results::Block>>(std::exchange(queue_, {}));
  loop_.compute(
      Pool::disk, [this, blocks] { return archive_.stage(*blocks); },
      [this, blocks, callers = std::exchange(queue_callers_, {})](const Result<>& outcome) {
        writing_ = false;
        if (!outcome && !disk_problem_) spdlog::error("cannot save results: {}", outcome.error().message);
        disk_problem_ = outcome ? std::nullopt : std::optional(outcome.error());
        for (const results::Block& block : *blocks) {
          auto& staging = chains_[block.header.shard].staging;
          staging.erase(staging.find(block.header.height));
        }
        for (const auto& caller : callers) caller(outcome.has_value());
        advance_.request();
        if (!queue_.empty()) flush_.request();
      });
}

void Chains::advance() {
  std::vector<store::BlockName> targets;
  for (const Shard shard : each(agreement_.held())) {
    Chain& chain = chains_[shard];
    std::erase_if(chain.heads, [&](const auto& head) { return Head{head.first, head.second} <= chain.tip.head; });
    while (chain.heads.size() > most_heads_remembered) chain.heads.erase(chain.heads.begin());
    const auto newest_first = chain.heads | std::views::reverse;
    const auto target =
        std::ranges::find_if(newest_first, [&](const auto& head) { return !chain.staging.contains(head.first); });
    if (target == newest_first.end() || std::exchange(chain.busy, true)) continue;
    targets.push_back({shard, target->first, target->second});
  }
  if (targets.empty()) return;
  const auto commit = [this, targets] {
    std::vector<Result<Tip>> tips;
    tips.reserve(targets.size());
    archive_.prepare_commits(targets);
    for (const store::BlockName& target : targets) {
      tips.push_back(archive_.commit(target.shard, target.height, target.hash).map([&] {
        return tip_of(archive_, target.shard);
      }));
    }
    return tips;
  };
  loop_.compute(Pool::disk, commit, [this, targets](std::vector<Result<Tip>> tips) {
    for (size_t i = 0; i < targets.size(); ++i) {
      const auto& [shard, height, hash] = targets[i];
      if (tips[i]) {
        chains_[shard].tip = std::move(*tips[i]);
        chains_[shard].busy = false;
      } else {
        fetch(shard, {height, hash});
      }
    }
    advance_.request();
    on_advance.raise();
  });
}

/// Replicas come up most often, but one that has handed the shard on may hold the only copy in reach.
Peer* Chains::next_source(Shard shard) {
  std::vector<Peer*> sources;
  const bool anyone = ++chains_[shard].turn % 8 == 0;
  for (Peer* peer : peers_.all()) {
    if (peer->reachable && (anyone || has(peer->shards, shard))) sources.push_back(peer);
  }
  return sources.empty() ? nullptr : sources[(chains_[shard].turn + chains_[shard].turn / 8) % sources.size()];
}

void Chains::retry_later(Shard shard) {
  loop_.schedule(50ms, [this, shard] {
    chains_[shard].busy = false;
    advance_.request();
  });
}

void Chains::fetch(Shard shard, Head head) {
  auto& [sought, asked] = chains_[shard].sought_in_vain;
  if (std::exchange(sought, head) != head) asked.clear();
  Peer* source = next_source(shard, asked);
  if (source == nullptr) return retry_later(shard);
  peers_.call(*source, FetchBlock{shard, head}, fetch_limit,
              [this, shard, head, source](std::optional<FetchBlock::Reply> reply) {
                if (reply && !*reply) chains_[shard].sought_in_vain.second.insert(source->name);
                if (!reply || !*reply || results::hash_of((*reply)->header) != head.hash) return retry_later(shard);
                // Later heads may have come meanwhile, and chasing them could go on for ever.
                adopt(std::move(**reply), [this, shard](Result<Tip> tip) {
                  if (!tip) {
                    disk_problem_ = disk_problem_.value_or(tip.error());
                    return retry_later(shard);
                  }
                  chains_[shard].tip = std::move(*tip);
                  chains_[shard].busy = false;
                  advance_.request();
                  on_advance.raise();
                });
              });
}

void Chains::adopt(results::Block block, std::function<void(Result<Tip>)> done) {
  const auto commit = [this, header = block.header] {
    return archive_.commit(header.shard, header.height, results::hash_of(header)).map([&] {
      return tip_of(archive_, header.shard);
    });
  };
  const auto yield = [this, header = block.header] { return archive_.yield_to(header); };
  loop_.compute(Pool::disk, yield,
                [this, block = std::move(block), commit, done = std::move(done)](const Result<>& yielded) {
                  if (!yielded) return done(fail(yielded.error()));
                  stage({block}, [this, commit, done](bool staged) {
                    staged ? loop_.compute(Pool::disk, commit, done) : done(fail("the block cannot be saved"));
                  });
                });
}

ShardSet Chains::unconfirmed() const {
  ShardSet shards = 0;
  for (const Peer* peer : peers_.all()) {
    if (maybe_put_back_ && !has_been_heard(*peer) && !agreement_.charter().seat(peer->name)->leaving)
      shards |= peer->shards;
  }
  return shards & agreement_.held();
}

ShardSet Chains::whole() const {
  ShardSet shards = 0;
  for (const Shard shard : each(agreement_.held())) {
    if ((tip(shard).head.height == 0 && !is_current(shard)) || archive_.suspects_damage(shard)) continue;
    if (has(verifying_, shard) && !archive_.verified(shard)) continue;
    if (!archive_.lacking(shard) || nobody_has_more(shard)) shards |= only(shard);
  }
  return shards;
}

ShardSet Chains::bereft() const {
  ShardSet shards = 0;
  for (const Shard shard : each(agreement_.held())) {
    const Head& sought = chains_[shard].sought_in_vain.first;
    const auto& asked = chains_[shard].sought_in_vain.second;
    const auto lacks_it = [&](const Peer* peer) {
      return asked.contains(peer->name) || is_gone(*peer, peers_, agreement_.charter(), loop_.steady_now());
    };
    const bool is_bereft =
        is_current(shard) ? !archive_.lacking_blocks(shard).empty() && nobody_has_more(shard)
                          : sought == agreement_.records()[shard].head && std::ranges::all_of(peers_.all(), lacks_it);
    // On a full disk the head may be staged here, and only wait for its page.
    const auto is_head = [&](const results::BlockHeader& header) { return results::hash_of(header) == sought.hash; };
    if (is_bereft && (is_current(shard) || std::ranges::none_of(archive_.staged(shard), is_head)))
      shards |= only(shard);
  }
  return shards;
}

/// A collector that has handed the shard on deletes its copy once the replicas are whole, so it must be asked first.
bool Chains::nobody_has_more(Shard shard) const {
  return std::ranges::all_of(peers_.all(), [&](const Peer* peer) {
    const bool away = !peer->reachable && loop_.steady_now() - peer->reachable_at > former_replica_patience;
    return chains_[shard].asked_in_vain.contains(peer->name) || (away && !has(peer->shards, shard)) ||
           is_gone(*peer, peers_, agreement_.charter(), loop_.steady_now());
  });
}

ShardSet Chains::lately_bereft_of_roll_ups() const {
  constexpr Nanos told_for = 24h;
  ShardSet shards = 0;
  for (const Shard shard : each(agreement_.held())) {
    const std::optional<Nanos>& since = chains_[shard].lacks_roll_ups_since;
    if (since && loop_.steady_now() - *since < told_for && nobody_has_more(shard)) shards |= only(shard);
  }
  return shards;
}

/// A newcomer's copy is checked as it arrives. Where none comes, damage must be found before the spare copy goes.
void Chains::verify_shrunk_shards() {
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const size_t copies = agreement_.records()[shard].placement.replicas.size();
    if (std::exchange(copies_[shard], copies) <= copies || !has(agreement_.held(), shard)) continue;
    archive_.verify(shard);
    verifying_ |= only(shard);
  }
}

Peer* Chains::next_source(Shard shard, const std::set<std::string>& asked) {
  Peer* source = next_source(shard);
  if (source == nullptr || !asked.contains(source->name)) return source;
  const auto other = std::ranges::find_if(
      peers_.all(), [&](const Peer* peer) { return peer->reachable && !asked.contains(peer->name); });
  return other == peers_.all().end() ? source : *other;
}

std::optional<store::Backfill> Chains::weigh(Shard shard, const Peer& source, const store::Backfill& reply) {
  std::optional<Poll>& poll = chains_[shard].poll;
  const Nanos now = loop_.steady_now();
  if (reply.is_word_of_expiry()) {
    chains_[shard].asked_in_vain.erase(source.name);
    if (!poll) poll = {reply, now};
  } else if (!reply.bytes.empty()) {
    poll.reset();
    return reply;
  }
  if (!poll) return std::nullopt;
  poll->asked.insert(source.name);
  const auto has_had_its_turn = [&](const Peer* peer) {
    const Nanos patience = has(peer->shards, shard) ? poll_patience : former_replica_patience;
    return poll->asked.contains(peer->name) || is_gone(*peer, peers_, agreement_.charter(), now) ||
           now - (peer->reachable ? poll->began : peer->reachable_at) > patience;
  };
  if (!std::ranges::all_of(peers_.all(), has_had_its_turn)) return std::nullopt;
  return std::exchange(poll, std::nullopt)->word;
}

void Chains::backfill() {
  for (const Shard shard : each(agreement_.held())) {
    Chain& chain = chains_[shard];
    if (backfills_ >= most_backfills || loop_.steady_now() < chain.backfill_at) continue;
    const bool lacks = archive_.lacking(shard).has_value();
    if (!lacks) chain.asked_in_vain.clear();
    const bool is_in_vain = lacks && nobody_has_more(shard);
    archive_.note_search(shard, is_in_vain);
    if (!lacks) chain.lacks_roll_ups_since.reset();
    if (is_in_vain && !chain.lacks_roll_ups_since && archive_.lacking_blocks(shard).empty())
      chain.lacks_roll_ups_since = loop_.steady_now();
    auto wanted = archive_.wanted(shard);
    if (!wanted) {
      chain.poll.reset();
      continue;
    }
    Peer* source = std::exchange(chain.giver, nullptr);
    if (source == nullptr || !source->reachable)
      source = next_source(shard, chain.poll ? chain.poll->asked : chain.asked_in_vain);
    if (source != nullptr) backfill(shard, *source, std::move(*wanted));
  }
}

void Chains::backfill(Shard shard, Peer& source, Bytes lacking) {
  ++backfills_;
  chains_[shard].backfill_at = Nanos::max();
  const auto finish = [this, shard](Nanos rest, Nanos pause) {
    chains_[shard].backfill_at = loop_.steady_now() + pause;
    loop_.schedule(rest, [this] {
      --backfills_;
      backfill();
    });
  };
  const bool has_holes = tip(shard).head.height > 0 && archive_.lacking(shard);
  const auto take = [=, this, &source, asked = loop_.steady_now()](std::optional<FetchHistory::Reply> answer) {
    const FetchHistory::Reply reply = std::move(answer).value_or(std::nullopt);
    auto piece = reply ? weigh(shard, source, *reply) : std::nullopt;
    if (!piece && reply && reply->bytes.empty() && has_holes && !chains_[shard].asked_in_vain.contains(source.name)) {
      return seek_parents(shard, source, [finish] { finish(0ns, 200ms); });
    }
    // With no holes it only awaits a roll-up, which can wait.
    if (!piece) return finish(0ns, reply && !has_holes && !chains_[shard].poll ? 2s : 200ms);
    chains_[shard].asked_in_vain.clear();
    loop_.compute(
        Pool::disk, [this, shard, piece = std::move(*piece)] { return archive_.take(shard, piece); },
        [=, this, &source,
         rest = scheduler_.end_piece(backfill_bytes_, loop_.steady_now() - asked, source.condition.load)](
            const Result<>& taken) {
          // Holes are otherwise filled from the replicas in turn, so that these share the work.
          if (taken && !(has_holes && has(source.shards, shard))) chains_[shard].giver = &source;
          if (!taken) spdlog::warn("cannot restore results: {}", taken.error().message);
          // Blocks of a chain that has forked may be in the way, and yield only to one that is asked for by its hash.
          taken ? finish(rest, 0ms) : seek_parents(shard, source, [=] { finish(rest, 500ms); });
          on_advance.raise();
        });
  };
  peers_.call(source, FetchHistory{shard, std::move(lacking), backfill_bytes_.next()}, fetch_limit, take);
}

void Chains::seek_parents(Shard shard, Peer& source, const Task& done) {
  loop_.compute(
      Pool::read, [this, shard] { return archive_.missing_parents(shard); },
      [=, this, &source](Parents parents) { seek_staged(shard, source, std::move(parents), done); });
}

/// A collector that has handed the shard on may have final blocks only staged, if it crashed before it heard of their
/// wins.
void Chains::seek_staged(Shard shard, Peer& source, Parents parents, const Task& done) {
  if (parents.empty()) {
    chains_[shard].asked_in_vain.insert(source.name);
    return done();
  }
  const auto newest = parents.extract(std::prev(parents.end()));
  const Head head{newest.key(), newest.mapped()};
  const auto take = [=, this, &source](std::optional<FetchBlock::Reply> reply) {
    if (!reply) return done();
    if (!*reply || results::hash_of((*reply)->header) != head.hash) return seek_staged(shard, source, parents, done);
    chains_[shard].asked_in_vain.clear();
    adopt(std::move(**reply), [done](const Result<Tip>&) { done(); });
  };
  peers_.call(source, FetchBlock{shard, head}, fetch_limit, take);
}

uint64_t Chains::drops(ShardSet shards) const {
  uint64_t drops = 0;
  for (const Shard shard : each(shards)) drops += drops_[shard];
  return drops;
}

void Chains::find_spare(ShardSet shards, std::function<void(ShardSet)> done) {
  struct Answers {
    ShardSet shards = 0;
    size_t awaited = 1;
    std::vector<std::pair<Shard, Bytes>> wants;
  };
  const auto answers = std::make_shared<Answers>(Answers{shards});
  const Task count = [this, answers, done = std::move(done)] {
    if (--answers->awaited == 0) keep_spare(std::move(answers->wants), answers->shards, done);
  };
  for (Peer* peer : peers_.all()) {
    const ShardSet offered = shards & peer->shards;
    if (offered == 0) continue;
    ++answers->awaited;
    peers_.call(*peer, Offer{agreement_.self(), offered}, fetch_limit, [=](std::optional<Offer::Reply> reply) {
      if (!reply) answers->shards &= ~offered;
      if (reply) answers->wants.insert(answers->wants.end(), reply->begin(), reply->end());
      count();
    });
  }
  count();
}

void Chains::keep_spare(std::vector<std::pair<Shard, Bytes>> wants, ShardSet shards,
                        std::function<void(ShardSet)> done) {
  const auto look = [this, wants = std::move(wants), shards] {
    ShardSet spare = shards;
    for (const auto& [shard, wanted] : wants) {
      if (shard >= shard_count || !has(spare, shard)) continue;
      if (const auto piece = archive_.give(shard, wanted, 1); !piece || !piece->bytes.empty()) spare &= ~only(shard);
    }
    return spare;
  };
  loop_.compute(Pool::disk, look, std::move(done));
}

void Chains::drop(ShardSet shards) {
  for (const Shard shard : each(shards & kept_)) {
    Chain& chain = chains_[shard];
    if (chain.busy || !chain.staging.empty() || chain.backfill_at == Nanos::max()) continue;
    chain = {.busy = true};
    kept_ &= ~only(shard);
    ++drops_[shard];
    loop_.compute(
        Pool::disk, [this, shard] { return archive_.drop(shard); },
        [this, shard](const Result<>& dropped) {
          if (!dropped) spdlog::warn("cannot delete a shard that has moved: {}", dropped.error().message);
          retry_later(shard);
        });
  }
}

}  // namespace sojourn::cluster
