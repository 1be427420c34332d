// Readers who turn to a random collector for every request, all through the run.
#pragma once

#include "simulation/collector_machine.h"
#include "simulation/history.h"

namespace sojourn::simulation {

class Readers {
 public:
  using Done = std::function<void(results::Answer)>;

  Readers(Stage& stage, Collectors& collectors, History& history);

  /// Gives the answer to the history, and then to `done`. There is none if the collector crashes first.
  void ask(CollectorMachine& machine, results::Query query, Done done);
  /// The path groups that the follower of the final stream has had.
  [[nodiscard]] const std::set<GroupKey>& streamed() const { return streamed_; }

 private:
  [[nodiscard]] results::Query draw_query();
  void browse();
  void save_flows();
  void follow();

  Stage& stage_;
  Dice dice_ = stage_.dice.split();
  Collectors& collectors_;
  History& history_;
  results::Heights heights_;
  std::set<GroupKey> streamed_;
  uint64_t follows_ = 0;  // The answer to an earlier one is ignored, as by a client that has timed out.
  Nanos follow_again_at_{};
  const CollectorMachine* unhelpful_ = nullptr;  // The last one asked, until it gives a whole answer.
};

}  // namespace sojourn::simulation
