// The stream of final rows.
//
// A reader's place is the height that it has reached in each shard's chain, which means the same on every collector.
// If each reader asked the cluster after each commit, the cost would be readers times commits. So the collector follows
// the chains once, keeps the last few seconds of the path rows that its readers want as JSON, and serves from memory
// any reader whose place is where one of those pieces begins. Other readers ask the cluster, but only as far as the
// newest piece, and so fall into step. Rows of flows and of classes are not kept: their readers always ask the cluster,
// and share only the waking.
#pragma once

#include <list>
#include <set>

#include "api/cluster_reader.h"
#include "api/page.h"
#include "api/unseen.h"

namespace sojourn::api {

/// Use only on the loop's thread.
class FinalStream {
 public:
  FinalStream(Loop& loop, ClusterReader& cluster) : loop_(loop), cluster_(cluster) {}

  /// Replies once the query, which must have `after`, has a row, or with none after `wait`. It names `gaps` too.
  /// `unseen` is that of the newest seconds, and is unset if the query's rows can lack nothing.
  ///
  /// A reader who starts at the newest results also wants the older seconds that were still waiting then. The query's
  /// `cursor` is then at the oldest of those, and takes the place of `start` once the reader has a place in the chains.
  void read(results::Query query, Nanos wait, std::optional<Unseen> unseen, const results::Omissions& gaps,
            Reply reply);
  /// Some shard may have a new block.
  void wake();

 private:
  /// Readers who are in step share the pointers of the pieces, since comparing heights for each would be most of the
  /// cost.
  using Place = std::shared_ptr<const results::Heights>;

  /// The path rows of the blocks between two places.
  struct Piece {
    struct Item {
      Second time = 0;
      config::SiteId src_site = 0;
      config::SiteId dst_site = 0;
      config::ProbeId from = 0;
      results::Segment segment{};
      size_t json_end = 0;
    };

    Place before;
    std::optional<std::vector<config::SiteId>> src_sites;  ///< In order. Unset if it has all.
    Nanos made{};
    std::vector<Item> items;
    std::string json;
    results::Omissions unavailable;
    Unseen unseen;  ///< By its rows of `egress`.
  };

  struct Reader {
    results::Query query;  ///< Without its `after`.
    Place place;
    Reply reply;
    bool may_miss = false;
    Unseen unseen;
    results::Omissions unavailable;
    Timer deadline;
    bool overdue = false;
    results::Omissions passed;   ///< What was named as its place moved on, and will not be named again.
    Second start = query.start;  ///< As it was asked for.
    Bytes backlog = std::exchange(query.cursor, {});

    [[nodiscard]] results::Omissions notes() const;
    [[nodiscard]] Cursor cursor() const { return {start, query.end, backlog, *place}; }
  };
  using ReaderPtr = std::shared_ptr<Reader>;

  [[nodiscard]] Place place_at(results::Heights heights) const;
  void advance(const ReaderPtr& reader);
  [[nodiscard]] bool serve_from_memory(const ReaderPtr& reader);
  void ask_cluster(const ReaderPtr& reader);
  /// The seconds of a page from the cluster, for which the reader's `unseen` may be too old or too new.
  [[nodiscard]] SlotRange past_of(const Reader& reader, const results::Answer& page) const;
  void park(const ReaderPtr& reader);

  [[nodiscard]] std::optional<std::vector<config::SiteId>> wanted_sites();
  void forget();
  void follow();
  void on_followed(Piece piece, results::Answer answer);

  Loop& loop_;
  ClusterReader& cluster_;
  std::list<ReaderPtr> parked_;
  Nanos wanted_until_{};
  /// The same for the path rows of each source site, and of all.
  std::map<std::optional<config::SiteId>, Nanos> sites_wanted_until_;

  Place place_;  ///< Where the newest piece ends. Null until every shard has been reached.
  std::deque<Piece> pieces_;
  size_t json_bytes_ = 0;
  results::Omissions unavailable_;
  uint64_t advances_ = 0;
  bool following_ = false;
  bool woken_ = false;
  Timer poll_;
};

}  // namespace sojourn::api
