// What collectors say to each other (docs/formats/peers.md). Each declaration is its format.
#pragma once

#include "cluster/charter/charter.h"
#include "cluster/gaps/idle.h"
#include "cluster/gaps/runs.h"
#include "cluster/service.h"
#include "store/archive/archive.h"
#include "store/input_store.h"

namespace sojourn::cluster {

/// Opens a connection, and voids what the sender's earlier connections said of its disk. The other end
/// answers that of a control connection with its own, which shows who is at that address. It is always sent
/// at the first level, so that any two releases can tell each other theirs.
struct Hello {
  uint64_t session = 0;  ///< Differs for each run of the process.
  uint64_t cluster = 0;
  uint8_t stream = 0;  ///< Which of the sender's connections this is. Only the first, for control, voids anything.
  Levels levels;       ///< Of the sender's release.
  Level level = first_level;  ///< The one in force, as far as it knows.
};

/// Sent ahead of any other message whenever the sender has learned more.
struct News {
  SharedBytes charter;  ///< Empty if unchanged.
  std::map<Shard, ShardRecord> records;
};

struct Condition {
  ShardSet intact = 0;      ///< It has lost none of the input that it ever saved, or has caught up since.
  ShardSet whole = 0;       ///< It has all the history there is, and needs nothing more from a former replica.
  ShardSet able = 0;        ///< It has all the input that waits, or nearly.
  ShardSet live = 0;        ///< It has the head and what live seconds read, so it could propose.
  ShardSet late = 0;        ///< It acts, but live seconds are waiting for it.
  ShardSet acting = 0;      ///< It matches, and has the provisional rows.
  ShardSet relieving = 0;   ///< It acts in place of a replica that was late, which stands by meanwhile.
  ShardSet postponing = 0;  ///< It has old seconds in view, and will judge them in its own time.
  bool commits = false;
  bool synced = false;
  bool disk_fails = false;
  bool saves_charter = true;         ///< Its last try to put the charter on its disk did not fail.
  uint64_t saved_charter = 0;        ///< The version on its disk.
  RollUps roll_ups = RollUps::none;  ///< What its readers have lately asked for.
  bool spares_idle_seconds = false;  ///< It would close more of them if a reader asked for roll-ups.
  Load load;
  /// Provisional rows show losses only before this second. It moves only while etcd is away and every collector is
  /// level, since a loss that one of them shows must be shown by whichever is asked next.
  Second losses_before = earliest_slot;
  Second saved_level_before = earliest_slot;  ///< What `losses_before` would be after a restart.
  std::vector<std::string> out_of_reach;      ///< The members that it does not reach.
  RangeSet unscouted;                         ///< Overdue seconds whose input it has, and may yet find a notice in.
  bool misses_the_gone = false;               ///< Some collector is given up, and no other holds some final results.
  Since<2, std::vector<Second>> kept_from;    ///< As in store::Archive. A smaller disk expires results sooner.
  Since<3, bool> disk_is_slow;

  /// The shards of which it has all the input and history.
  [[nodiscard]] ShardSet settled() const { return intact & whole & able; }
  [[nodiscard]] bool reaches(const std::string& member) const { return std::ranges::count(out_of_reach, member) == 0; }
  bool operator==(const Condition&) const = default;
};

/// An echo proves that everything which its sender had said by the echoed time has arrived.
struct Beat {
  Nanos sent{};  ///< On the sender's steady clock.
  uint64_t echoed_session = 0;
  Nanos echoed{};
  bool urgent = false;  ///< Echo this at once.
  Condition condition;
  Nanos wall{};  ///< The sender's Unix time.
};

/// Changes to what the sender holds durably. This is also how a delivery is acknowledged.
struct Notice {
  std::vector<store::Holding> added;
  std::vector<store::Holding> removed;
  std::vector<store::Holding> unsure;  ///< Of those added, the ones that a killed process may have failed to sync.
  /// Of a delivery, the batches whose seconds are final, where its sender has no shard of theirs to tell by.
  Since<2, std::vector<store::BatchId>> closed;
};

struct ProbeRunsNews {
  Book probes;
  bool saved = false;
};

struct Delivery {
  std::vector<store::Parcel> parts;
};

/// For whichever collectors the probe is connected to.
struct ProbeNotice {
  config::ProbeId probe = 0;
  batch::Notice notice;
};

struct Hearing {
  config::ProbeId probe = 0;
  Nanos age{};
  batch::ProbeStatus status;
};

/// For the status page, about twice a second.
struct Digest {
  CollectorView view;
  std::vector<Hearing> hearings;
  std::optional<Second> newest_final;
  std::optional<Second> newest_row;
  ShardSet shards = 0;  ///< Those that the next three cover.
  std::optional<Second> oldest_unfinished;
  std::vector<Holdup> holdups;
  std::vector<DegradedPath> degraded;
  uint64_t unlisted_holdups = 0;
  uint64_t unlisted_degraded = 0;
  std::vector<std::string> problems;
  Since<3, RangeSet> multicast_seconds;  ///< All of Status's in a greeting, and after that the new ones.
};

// Requests, each with its reply.

struct Pull {
  using Reply = Delivery;
  std::vector<store::Holding> wanted;
};

struct Stage {
  struct Reply {
    ShardSet staged = 0;
  };
  std::vector<results::Block> blocks;
};

struct FetchBlock {
  using Reply = std::optional<results::Block>;
  Shard shard = 0;
  Head head;
};

struct FetchHistory {
  using Reply = std::optional<store::Backfill>;  ///< Nothing if it could not be read.
  Shard shard = 0;
  Bytes lacking;
  uint64_t about_bytes = 0;
};

/// From a collector that is about to delete its copy of shards which have moved.
struct Offer {
  using Reply = std::map<Shard, Bytes>;  ///< What the replica would ask for in a FetchHistory, if anything.
  std::string giver;
  ShardSet shards = 0;
};

struct StagedBlock {
  Shard shard = 0;
  Head head;
  results::Hash parent{};
};

/// For `recover`.
struct ListStaged {
  using Reply = std::vector<StagedBlock>;
  ShardSet shards = all_shards;
};

/// For `recover`, which is about to make heads of blocks that only one disk has. Each replica stages them.
struct CopyStaged {
  struct Reply {};
  std::vector<StagedBlock> blocks;
};

/// What one disk holds of one shard's chain.
struct Stock {
  std::optional<results::BlockHeader> tip;
  std::vector<results::BlockHeader> staged;
  std::vector<store::Hole> holes;
  std::map<config::SiteId, RangeSet> needed;  ///< The slots that its seconds can still read.
  bool from_backup = false;  ///< The disk was restored, and its collector has not been up to date since.
  /// The head that it knew by itself: at its start, or when it was last up to date. Nothing if the disk is new, or is
  /// no replica's.
  std::optional<uint64_t> own_height;
};

/// For `recover`. It covers every shard, held or not.
struct TakeStock {
  using Reply = std::map<Shard, Stock>;
};

/// For the status. A digest may be older than a batch that the asker knows to be acknowledged.
struct FindUnfinished {
  struct Reply {
    std::optional<Second> oldest;
  };
  ShardSet shards = 0;
};

/// The news that precedes it holds the heads that the answer must reach.
struct ShardQuery {
  struct Reply {
    SharedBytes answer;  ///< Packed and unpacked off the loop, since it may be large.
    ShardSet declined = 0;
    std::optional<ShardSet> unread;  ///< If set, the survey goes on with these, and there is no answer yet.
  };
  results::Query query;
  ShardSet shards = 0;
  bool last_resort = false;  ///< Answer even with holes in the history, and name them.
  bool stored_only = false;  ///< No provisional verdict can add to the answer.
  uint64_t survey = 0;  ///< If not 0, it may take any time. Asking again with this number waits for the same reading.
};

using Body =
    std::variant<Hello, News, Beat, Notice, ProbeRunsNews, Delivery, Digest, Pull, Stage, Stage::Reply, FetchBlock,
                 FetchBlock::Reply, FetchHistory, FetchHistory::Reply, ShardQuery, ShardQuery::Reply, ListStaged,
                 ListStaged::Reply, TakeStock, TakeStock::Reply, Offer, Offer::Reply, CopyStaged, CopyStaged::Reply,
                 FindUnfinished, FindUnfinished::Reply, ProbeNotice>;

struct Message {
  uint64_t call = 0;  ///< Pairs a request with its reply. 0 in other messages.
  bool is_reply = false;
  Body body;
};

}  // namespace sojourn::cluster
