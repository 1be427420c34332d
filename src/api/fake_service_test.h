// A cluster whose results are set by the test.
#pragma once

#include <algorithm>

#include "base/loop.h"
#include "cluster/service.h"
#include "reports/sample_rows_test.h"

namespace sojourn::api {

using reports::path_row;
using reports::test_network;

class FakeService final : public cluster::Service {
 public:
  explicit FakeService(Loop& loop) : loop_(loop) {}

  void commit(results::Shard shard, std::vector<results::Row> rows, bool announce = true) {
    chains.at(shard).push_back(std::move(rows));
    if (announce) events.on_final();
  }

  void use(config::NetworkPtr network) { network_ = std::move(network); }

  void query(results::Query query, std::function<void(results::Answer)> done, cluster::ProgressPtr progress) override {
    last_progress = std::move(progress);
    queries.push_back(query);
    loop_.schedule(latency, [this, query, done] {
      done(query.after ? follow(query) : answer_to ? answer_to(query) : answer);
    });
  }
  void status(std::function<void(cluster::Status)> done) override { done(state); }
  [[nodiscard]] cluster::CollectorView self() const override { return view; }
  [[nodiscard]] config::NetworkPtr network() const override { return network_; }
  [[nodiscard]] config::History history() const override {
    return versions.empty() ? config::History{{0, network_}} : versions;
  }
  [[nodiscard]] cluster::NetworkFiles network_files() const override { return {former.size() + 1, history(), former}; }
  void watch_commits(cluster::CommitEvents given) override { events = std::move(given); }

  Nanos latency = 2ms;
  results::Answer answer;                                           ///< For any query without `after`.
  std::function<results::Answer(const results::Query&)> answer_to;  ///< If set, in place of that.
  config::History versions;
  cluster::FormerFiles former;
  std::array<std::vector<std::vector<results::Row>>, 4> chains;
  std::optional<results::Shard> unreachable;
  uint64_t expired_blocks = 0;  ///< Of the first shard.
  std::vector<results::Query> queries;
  cluster::Status state{.answered_by = "c1", .now = 2000s, .newest_final = 999};
  cluster::CollectorView view{.name = "c1", .ready = true};
  cluster::CommitEvents events;
  cluster::ProgressPtr last_progress;

 private:
  [[nodiscard]] results::Answer follow(const results::Query& query) const {
    results::Answer found{.heights = *query.after};
    for (size_t shard = 0; shard < chains.size(); ++shard) {
      if (unreachable == shard) {
        found.unavailable.push_back({"a shard", results::Omission::Kind::unreachable});
        continue;
      }
      if (found.heights[shard] > chains[shard].size()) {
        found.unavailable.push_back(results::foreign_cursor());
        continue;
      }
      if (shard == 0 && found.heights[0] < expired_blocks) {
        found.heights[0] = expired_blocks;
        if (query.start < query.end) found.unavailable.push_back({"expired", results::Omission::Kind::expired});
      }
      const bool capped = query.through && query.through->contains(shard);
      const uint64_t last = std::min<uint64_t>(capped ? query.through->at(shard) : UINT64_MAX, chains[shard].size());
      for (uint64_t& height = found.heights[shard]; height < last && found.rows.size() < query.limit; ++height) {
        std::ranges::copy_if(chains[shard][height], std::back_inserter(found.rows), [&](const results::Row& row) {
          if (query.src_sites && std::ranges::count(*query.src_sites, config::id_of(row.src_site)) == 0) return false;
          if (query.src_site.value_or(row.src_site) != row.src_site) return false;
          return row.time >= query.start && row.time < query.end && query.from.value_or(row.from) == row.from;
        });
      }
    }
    return found;
  }

  Loop& loop_;
  config::NetworkPtr network_ = test_network();
};

}  // namespace sojourn::api
