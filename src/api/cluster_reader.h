// The collector as seen from the API's thread. It bounds what readers, however many, can ask of the collector's own.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "api/http/message.h"
#include "base/shared_answer.h"
#include "reports/source.h"

namespace sojourn::api {

using reports::Errand;
using reports::HistoryPtr;
using reports::Overview;

/// Wanted while any of them waits.
[[nodiscard]] Errand errand_of(std::vector<Reply> readers);

/// Use only on `loop`'s thread, where every callback runs. It calls `service` on `service_loop`.
class ClusterReader final : public reports::Source {
 public:
  /// Makes the response to an answer, and hands it on.
  using Respond = std::function<void(results::Answer, std::function<void(Response)>)>;

  /// False while readers have yet to take much of what was made for them.
  using HasRoom = std::function<bool()>;

  ClusterReader(Loop& loop, Loop& service_loop, cluster::Service& service, HasRoom has_room);

  [[nodiscard]] bool has_room() const { return has_room_(); }

  void query(results::Query query, Answered done) override { this->query(std::move(query), {}, std::move(done)); }
  void query(results::Query query, const Errand& errand, Answered done);
  /// Waits its turn among queries of its kind, and is dropped if `reader` has gone by then. The turn lasts until the
  /// function that `respond` is given has been destroyed, so answers cannot pile up before they are rendered.
  /// While there is no room, a page is cut short, and a large answer that cannot be waits.
  void queue_query(results::Query query, const Reply& reader, Respond respond) {
    share_query("", std::move(query), reader, std::move(respond));
  }
  /// Like queue_query(), for readers who poll. Those with the same `key` who come while its query runs wait together,
  /// and then share one query and one response. So none gets an answer from before it asked.
  void share_query(std::string key, results::Query query, const Reply& reader, Respond respond);
  /// Follows `next` to the last page, and hands over all rows at once. Pages wait their turn if they are for one
  /// reader.
  void query_all_pages(const results::Query& query, const std::optional<Reply>& reader, const Errand& errand,
                       Answered done, results::Answer so_far = {});
  void query_all_pages(const results::Query& query, const Errand& errand, Answered done) override {
    query_all_pages(query, std::nullopt, errand, std::move(done));
  }
  [[nodiscard]] Nanos deadline(Nanos within) const { return loop_.steady_now() + within; }
  [[nodiscard]] bool is_past(Nanos deadline) const { return loop_.steady_now() >= deadline; }

  void self(std::function<void(cluster::CollectorView)> done);
  void history(SharedAnswer<HistoryPtr>::Done done) override { history_.get(std::move(done)); }
  /// What history() gave while that version of the network file was the newest, or else what it gives now. `done` is
  /// told the version too. Former files are added, if that lets it reach back to `start`.
  void history_at(std::optional<uint64_t> version, Second start,
                  std::function<void(uint64_t, Result<config::History>)> done);
  void overview(SharedAnswer<std::shared_ptr<const Overview>>::Done done) override { overview_.get(std::move(done)); }
  void fresh_overview(std::function<void(std::shared_ptr<const Overview>)> done) override;
  void overview_on_finality(Second end, std::function<void(reports::OverviewPtr)> done) override;

 private:
  struct Waiting {
    std::string key;  ///< Empty if it is not shared.
    results::Query query;
    std::vector<Reply> readers;
    Respond respond;
  };
  struct Queue {
    size_t most_turns = 0;
    std::list<Waiting> waiting;
    std::multiset<std::string> running;  ///< The keys of those that the cluster has not answered.
    size_t turns = 0;
    size_t lingering = 0;  ///< Queries that have taken so long that they gave up their turns.
    size_t rows = 0;       ///< The most that those turns may hold.
    Timer retry;
  };

  /// Passes progress one way and the wish to stop the other, until the query is answered.
  void relay(const std::weak_ptr<Errand>& errand, const cluster::ProgressPtr& progress);
  void await_finality(Second end, Nanos asked_at, std::function<void(reports::OverviewPtr)> done);
  static void jump_the_queue(std::list<Waiting>& queue, Waiting waiting);
  void start_queued(Queue& queue);
  void start(Queue& queue, Waiting waiting);
  /// Wraps `done` so that the service may call it on its own thread.
  template <typename T>
  std::function<void(T)> back_here(std::function<void(T)> done);

  Loop& loop_;
  Loop& service_loop_;
  cluster::Service& service_;
  HasRoom has_room_;
  /// For paths, flows and surveys, so that none holds up a quicker kind.
  std::array<Queue, 3> queues_{{{8}, {8}, {2}}};
  /// A turn may end as the loop's unfinished work is destroyed, after this reader.
  std::shared_ptr<ClusterReader*> alive_ = std::make_shared<ClusterReader*>(this);
  SharedAnswer<HistoryPtr> history_;
  SharedAnswer<std::shared_ptr<const Overview>> overview_;
};

}  // namespace sojourn::api
