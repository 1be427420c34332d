#include "cluster/charter/agreement.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/charter/balance.h"
#include "cluster/charter/charter_keys.h"
#include "results/query.h"

namespace sojourn::cluster {
namespace {

constexpr Format etcd_value_format{"a value in etcd", 1};
constexpr Nanos poll_period = 500ms;
constexpr Nanos retry_period = 50ms;
/// etcd takes 128 operations in a request.
constexpr size_t most_writes = 120;
constexpr size_t most_ranges_in_a_span = 256;

// The small values lie under one prefix, which is read often. The charter is read only when its stamp changes.
const std::string state_prefix = "state/";
const std::string stamp_key = "state/stamp";
std::string record_key(Shard shard) { return fmt::format("state/shard/{:02}", shard); }
const std::string generation_prefix = "state/disk/";
std::string generation_key(const std::string& collector) { return generation_prefix + collector; }
const std::string span_prefix = "span/";
std::string span_key(Shard shard) { return fmt::format("{}{:02}", span_prefix, shard); }
const std::string unfinished_prefix = "unfinished/";
std::string unfinished_key(Shard shard) { return fmt::format("{}{:02}", unfinished_prefix, shard); }
std::string win_prefix(const std::string& collector) { return fmt::format("won/{}/", collector); }
std::string win_key(const std::string& collector, Shard shard) {
  return fmt::format("{}{:02}", win_prefix(collector), shard);
}

struct Stamp {
  uint64_t cluster = 0;
  uint64_t version = 0;
};

template <typename T>
std::string value_of(const T& value) {
  return std::string(text_of(pack(etcd_value_format, value)));
}

std::string value_of_span(const RangeSet& span) {
  return value_of(span.range_count() > most_ranges_in_a_span ? RangeSet(span.hull()) : span);
}

template <typename T>
T find_value(const Registry::Entries& entries, const std::string& key) {
  const auto found = entries.find(key);
  return found == entries.end() ? T{} : unpack<T>(etcd_value_format, bytes_of(found->second)).value_or(T{});
}

uint64_t newest_generation(const Registry::Entries& entries) {
  uint64_t newest = 0;
  for (const auto& [key, value] : entries) {
    if (key.starts_with(generation_prefix)) newest = std::max(newest, find_value<uint64_t>(entries, key));
  }
  return newest;
}

}  // namespace

Agreement::Agreement(Loop& loop, Registry& registry, std::string self, Levels levels, Charter draft,
                     NetworkTimelinePtr timeline)
    : loop_(loop),
      registry_(registry),
      self_(std::move(self)),
      levels_(levels),
      charter_(std::move(draft)),
      timeline_(std::move(timeline)) {
  poll_ = loop_.after(0ns, [this] { read(); });
}

ShardSet Agreement::shards_of(const std::string& collector) const {
  ShardSet shards = 0;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    if (std::ranges::count(records_[shard].placement.replicas, collector) > 0) shards |= only(shard);
  }
  return shards;
}

Result<> Agreement::learn_charter(const SharedBytes& encoded) { return take_charter(encoded, false); }

Result<> Agreement::take_charter(const SharedBytes& encoded, bool even_if_no_newer) {
  if (encoded == encoded_charter_) return {};
  auto charter = decode_charter(encoded.view(), levels_.newest);
  SOJOURN_TRY(charter);
  if (founded() && charter->cluster != charter_.cluster) return fail("it belongs to another cluster");
  if (founded() && charter->version < charter_.version + (even_if_no_newer ? 0 : 1)) return {};
  if (charter->level < levels_.oldest) {
    return fail(
        "the cluster is at level {0}, but this release has only {1}; go back to one that has level {0}, and run "
        "`sojourn raise-level` first",
        charter->level, format_levels(levels_));
  }
  const auto same = [](const config::Revision& a, const config::Revision& b) {
    return a.version == b.version && a.in_force_from == b.in_force_from && a.text == b.text;
  };
  if (!std::ranges::equal(charter->revisions, charter_.revisions, same) || charter->lost != charter_.lost) {
    const auto timeline = NetworkTimeline::draw(charter->revisions, timeline_.get(), charter->withdrawn,
                                                charter->last_unnamed_version, charter->lost);
    SOJOURN_TRY(timeline);
    timeline_ = *timeline;
  }
  charter_ = std::move(*charter);
  quorum_ = Quorum(charter_.seats, records_);
  encoded_charter_ = Bytes(encoded.view().begin(), encoded.view().end());
  vacant_ = false;
  saved_charter_ = std::min(saved_charter_, charter_.version - 1);
  spans_written_.clear();
  ++changes_;
  on_charter.raise();
  return {};
}

void Agreement::learn(const std::map<Shard, ShardRecord>& records) {
  bool moved = false;
  bool advanced = false;
  for (const auto& [shard, record] : records) {
    if (shard >= shard_count) continue;
    ShardRecord& known = records_[shard];
    if (record.head > known.head) {
      known.head = record.head;
      advanced = true;
    }
    if (record.placement.version > known.placement.version) {
      known.placement = record.placement;
      moved = true;
    }
  }
  if (moved || advanced) ++changes_;
  if (moved) {
    held_ = shards_of(self_);
    quorum_ = Quorum(charter_.seats, records_);
    placed_at_ = loop_.steady_now();
    on_placement.raise();
  }
  if (advanced) on_head.raise();
}

void Agreement::learn(const batch::ProbeStatus& status) {
  const batch::Milestone& milestone = status.milestone;
  if (status.pin.reign != 0 && status.pin.reign != charter_.reign.id) return;
  if (!founded() || milestone.blocks <= std::max(witnessed_blocks_, blocks_in(records_))) return;
  if (milestone.seal != milestone_of(charter_.cluster, milestone.blocks).seal) return;
  witnessed_blocks_ = milestone.blocks;
  refresh([](const Result<>&) {});
}

void Agreement::note_succeeded() { witnessed_blocks_ = std::max(witnessed_blocks_, blocks_in(records_) + 1); }

std::optional<batch::Milestone> Agreement::milestone() const {
  return synced_ ? std::optional(milestone_of(charter_.cluster, blocks_in(records_))) : std::nullopt;
}

void Agreement::refresh(Done done) {
  waiting_.push_back(std::move(done));
  read();
}

void Agreement::read() {
  if (std::exchange(reading_, true)) return;
  poll_ = nullptr;
  const Done finish = [this, callers = std::exchange(waiting_, {})](const Result<>& outcome) {
    for (const Done& caller : callers) caller(outcome);
    reading_ = false;
    const Nanos pause = !waiting_.empty() ? 0ns : outcome || rolled_back_ ? poll_period : retry_period;
    poll_ = loop_.after(pause, [this] { read(); });
  };
  Known known{records_, charter_.version, witnessed_blocks_, synced_ || has_confirmers()};
  registry_.read(state_prefix, [this, finish, known = std::move(known)](Result<Registry::Entries> entries) {
    awaits_confirmers_ = false;
    if (entries) return digest(*entries, known, finish);
    note_reach(false);
    finish(fail("cannot reach etcd: {}", entries.error().message));
  });
}

void Agreement::digest(const Registry::Entries& entries, const Known& known, Done done) {
  permit_.note(entries);
  const auto stamp = find_value<Stamp>(entries, stamp_key);
  stamp_read_ = entries.contains(stamp_key) ? std::optional(entries.at(stamp_key)) : std::nullopt;
  if (!recorded_generation_) recorded_generation_ = find_value<uint64_t>(entries, generation_key(self_));
  vacant_ = !founded() && !stamp_read_;

  const bool foreign = founded() && stamp.cluster != 0 && stamp.cluster != charter_.cluster;
  bool older = foreign || stamp.version < known.version;
  std::map<Shard, ShardRecord> records;
  uint64_t blocks = 0;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const ShardRecord& record = records[shard] = find_value<ShardRecord>(entries, record_key(shard));
    blocks += record.head.height;
    older |=
        record.head < known.records[shard].head || record.placement.version < known.records[shard].placement.version;
  }
  older |= blocks < known.blocks;
  if (!synced_) as_found_ = {blocks, newest_generation(entries) * 1ms};
  if (older != std::exchange(rolled_back_, older)) {
    older ? spdlog::error("etcd was rolled back or lost, so nothing more turns final; run `sojourn recover`")
          : spdlog::info("etcd is whole again");
  }
  if (older || stamp.cluster == 0) {
    note_reach(true);
    return done(older ? fail("etcd was rolled back or lost; run `sojourn recover`")
                      : fail("the cluster is not founded yet"));
  }
  const Done adopt = [this, records = std::move(records), done = std::move(done),
                      is_witnessed = known.is_witnessed](const Result<>& outcome) {
    if (outcome) learn(records);
    awaits_confirmers_ = outcome && !synced_ && !has_written_all_ && !(is_witnessed && has_confirmers());
    synced_ |= outcome && !awaits_confirmers_;
    note_reach(outcome.has_value());
    done(awaits_confirmers_ ? fail("{} {}", self_, results::has_just_started) : outcome);
  };
  stamp.version > charter_.version || from_backup() ? read_charter(adopt) : adopt({});
}

void Agreement::read_charter(Done done) {
  registry_.read(charter_key, [this, done = std::move(done)](Result<Registry::Entries> entries) {
    if (!entries) return done(fail("cannot reach etcd: {}", entries.error().message));
    // A restored charter has the version of its backup, but only a guess at the members.
    done(take_charter(join_charter(*entries), from_backup()));
  });
}

void Agreement::note_reach(bool reached) {
  reaches_etcd_ = reached;
  on_reach.raise();
}

void Agreement::swap(std::vector<Change> changes, uint64_t charter_version,
                     std::function<void(Result<ShardSet>)> done) {
  if (rolled_back_) return loop_.post([done] { done(fail("etcd was rolled back")); });
  std::vector<Swap> swaps;
  swaps.reserve(changes.size());
  for (const Change& change : changes) {
    swaps.push_back({{{stamp_key, value_of(Stamp{charter_.cluster, charter_version})},
                      {record_key(change.shard), value_of(change.base)}},
                     {{record_key(change.shard), value_of(change.next)}}});
    if (change.next.head != change.base.head)
      swaps.back().writes[win_key(self_, change.shard)] = value_of(change.next.head);
    if (change.span && *change.span != spans_written_[change.shard])
      swaps.back().writes[span_key(change.shard)] = value_of_span(*change.span);
    // It names its head, so one that is outdated needs no write to take it back.
    if (!change.unfinished.empty())
      swaps.back().writes[unfinished_key(change.shard)] = value_of(std::pair(change.next.head, change.unfinished));
  }
  registry_.swap(std::move(swaps), [this, charter_version, changes = std::move(changes),
                                    done = std::move(done)](Result<std::vector<bool>> took) {
    if (!took) {
      note_reach(false);
      refresh([](const Result<>&) {});
      return done(fail(took.error()));
    }
    std::map<Shard, ShardRecord> changed;
    ShardSet shards = 0;
    for (size_t i = 0; i < changes.size(); ++i) {
      if (!(*took)[i]) continue;
      changed[changes[i].shard] = changes[i].next;
      shards |= only(changes[i].shard);
      if (changes[i].span && charter_version == charter_.version) spans_written_[changes[i].shard] = *changes[i].span;
    }
    learn(changed);
    if (changed.size() < changes.size()) refresh([](const Result<>&) {});
    done(shards);
  });
}

void Agreement::write_charter(const Charter& charter, Swap swap, std::function<void(Result<bool>)> done) {
  const SharedBytes encoded = encode_charter(charter);
  Registry::Entries parts = split_charter(encoded.view());
  swap.writes[stamp_key] = value_of(Stamp{charter.cluster, charter.version});
  swap.writes[charter_key] = std::move(parts.extract(charter_key).mapped());
  auto learn = [this, encoded, done = std::move(done)](const Result<bool>& took) {
    if (!took)
      return done(fail("etcd did not answer, so the change may or may not have been made: {}", took.error().message));
    if (!*took) return done(false);
    done(learn_charter(encoded).map([] { return true; }));
  };
  if (parts.empty() && split_charter(encoded_charter_.view()).size() == 1) return write_parts({}, swap, learn);
  // Whoever else is writing parts now will fail to swap if this swap lands, so all that are there can go with it.
  registry_.read(charter_key + "/", [this, parts, swap, learn](const Result<Registry::Entries>& present) mutable {
    if (!present) return learn(fail(present.error()));
    for (const auto& [key, value] : *present) {
      if (!parts.contains(key) && swap.writes.size() < most_writes) swap.writes[key] = std::nullopt;
    }
    write_parts(std::move(parts), std::move(swap), learn);
  });
}

void Agreement::write_parts(Registry::Entries parts, Swap last, std::function<void(Result<bool>)> done) {
  const bool is_last = parts.empty();
  Swap next = is_last ? last : Swap{last.expected, {*parts.begin()}};
  if (!is_last) parts.erase(parts.begin());
  registry_.swap({std::move(next)}, [this, is_last, parts = std::move(parts), last = std::move(last),
                                     done = std::move(done)](const Result<std::vector<bool>>& took) mutable {
    if (!took) return done(fail(took.error()));
    is_last || !took->front() ? done(static_cast<bool>(took->front()))
                              : write_parts(std::move(parts), std::move(last), std::move(done));
  });
}

void Agreement::write_everything(const Charter& charter, const ShardRecords& records, const Spans& spans, Done done) {
  Swap swap{{{stamp_key, stamp_read_}}, {}};
  for (Shard shard = 0; shard < shard_count; ++shard) {
    swap.writes[record_key(shard)] = value_of(records[shard]);
    swap.writes[span_key(shard)] = spans.contains(shard) ? std::optional(value_of_span(spans.at(shard))) : std::nullopt;
  }
  write_charter(charter, std::move(swap), [this, done = std::move(done)](const Result<bool>& took) {
    has_written_all_ |= took.value_or(false);
    took ? refresh(done) : done(fail(took.error()));
  });
}

void Agreement::found(Level level) {
  if (!std::exchange(vacant_, false)) return;
  Charter charter = charter_;
  charter.cluster = loop_.random() | 1;
  charter.version = 1;
  charter.level = level;
  charter.reign = {.id = first_reign_of(charter.cluster), .founded_at = second_of(slot_at(loop_.wall_now()))};
  write_everything(charter, first_placement(charter.seats), {}, [](const Result<>& outcome) {
    if (!outcome) spdlog::warn("cannot found the cluster yet: {}", outcome.error().message);
  });
}

void Agreement::restore(const Charter& charter, const ShardRecords& records, const Spans& spans, Done done) {
  // An earlier attempt may have landed meanwhile. Writing again could undo what has turned final since.
  if (!rolled_back_) return done({});
  write_everything(charter, records, spans, std::move(done));
}

void Agreement::read_spans(std::function<void(Result<Spans>)> done) {
  registry_.read(span_prefix, [done = std::move(done)](const Result<Registry::Entries>& entries) {
    if (!entries) return done(fail("cannot reach etcd: {}", entries.error().message));
    Spans spans;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      if (auto span = find_value<RangeSet>(*entries, span_key(shard)); !span.empty()) spans[shard] = std::move(span);
    }
    done(std::move(spans));
  });
}

void Agreement::read_unfinished(const ShardRecords& records, std::function<void(Result<UnfinishedByShard>)> done) {
  registry_.read(unfinished_prefix, [records, done = std::move(done)](const Result<Registry::Entries>& entries) {
    if (!entries) return done(fail("cannot reach etcd: {}", entries.error().message));
    UnfinishedByShard found;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      auto [head, unfinished] = find_value<std::pair<Head, std::vector<Unfinished>>>(*entries, unfinished_key(shard));
      if (head == records[shard].head) found[shard] = std::move(unfinished);
    }
    done(std::move(found));
  });
}

void Agreement::read_wins(std::function<void(Result<Wins>)> done) {
  registry_.read(win_prefix(self_), [this, done = std::move(done)](const Result<Registry::Entries>& entries) {
    if (!entries) return done(fail("cannot reach etcd: {}", entries.error().message));
    Wins wins;
    for (Shard shard = 0; shard < shard_count; ++shard) wins[shard] = find_value<Head>(*entries, win_key(self_, shard));
    done(std::move(wins));
  });
}

void Agreement::amend(std::function<Result<bool>(Charter&)> edit, Done done, Premise premise, int tries) {
  refresh([this, edit = std::move(edit), done = std::move(done), premise, tries](const Result<>& current) {
    if (!current && !awaits_confirmers_) return done(current);
    Charter charter = charter_;
    const Result<bool> changed = edit(charter);
    if (!changed || !*changed) return done(changed.map([](bool) {}));
    ++charter.version;
    Swap swap{{{stamp_key, value_of(Stamp{charter_.cluster, charter_.version})}}, {}};
    for (const Shard shard : each(premise == Premise::charter ? 0 : all_shards))
      swap.expected[record_key(shard)] = value_of(records_[shard]);
    // A version that landed late would find the input of its first seconds deleted.
    if (charter.revisions.back().version != charter_.revisions.back().version && !permit_.spend_on(swap)) {
      if (tries == 0) return done(fail("etcd is too slow to take a new version; try again"));
      return permit_.issue([this, edit, done, premise, tries](const Result<>& issued) {
        issued ? amend(edit, done, premise, tries - 1) : done(issued);
      });
    }
    write_charter(charter, swap, [this, edit, done, premise, tries](const Result<bool>& took) {
      if (!took || *took) return done(took.map([](bool) {}));
      tries > 1 ? amend(edit, done, premise, tries - 1) : done(fail("other changes kept coming first; try again"));
    });
  });
}

void Agreement::fence(Done done) {
  // Every swap compares the charter's version.
  amend([](Charter&) { return true; },
        [this, done = std::move(done)](const Result<>& amended) { amended ? refresh(done) : done(amended); });
}

void Agreement::record_generation(uint64_t generation) {
  if (!can_commit() || std::exchange(recording_, true)) return;
  registry_.swap({Swap{{}, {{generation_key(self_), value_of(generation)}}}},
                 [this](const Result<std::vector<bool>>&) { recording_ = false; });
}

}  // namespace sojourn::cluster
