// The real collector on a simulated machine. Probes' reports reach it through a witness, which writes the receipts.
#pragma once

#include <deque>

#include "cluster/collector.h"
#include "simulation/machine.h"
#include "simulation/stage.h"

namespace sojourn::simulation {

class CollectorMachine final : public Machine {
 public:
  CollectorMachine(Stage& stage, const std::string& name);
  ~CollectorMachine() override;

  /// Null while it is down.
  [[nodiscard]] cluster::Collector* collector() const;
  /// It says that it is a member, and has all that it should.
  [[nodiscard]] bool settled() const;

 private:
  class Process;

  Result<> launch(fakes::Host& host) override;
  void halt() override;

  Stage& stage_;
  std::unique_ptr<Process> process_;
};

using Collectors = std::deque<CollectorMachine>;

[[nodiscard]] Member member_named(const std::string& name);

}  // namespace sojourn::simulation
