// Changes the charter and the placement: on an administrator's order, and unasked when copies are lost or uneven.
#pragma once

#include <deque>

#include "cluster/admin/zone_watch.h"
#include "cluster/charter/balance.h"
#include "cluster/commit/chains.h"
#include "cluster/input/intake.h"
#include "cluster/orders/admin.h"
#include "cluster/recovery/recovery.h"

namespace sojourn::cluster {

class AdminService {
 public:
  AdminService(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, const Intake& intake,
               const ProbeRuns& probe_runs, const ProbeLiveness& liveness, const Chains& chains, Recovery& recovery);

  /// `connection` has not been started, and its peer is an administrator.
  void serve(std::unique_ptr<Connection> connection);

 private:
  using Reply = std::function<void(Outcome)>;

  void carry_out(const order::Apply& order, const Reply& reply);
  void carry_out(const order::Retire& order, const Reply& reply);
  void carry_out(const order::ChangeMembers& order, const Reply& reply);
  void carry_out(const order::RaiseLevel& order, const Reply& reply);
  void carry_out(const order::Recover& order, const Reply& reply);
  void carry_out(const order::ReadState& order, const Reply& reply);
  void carry_out(const FetchBlock& order, const Reply& reply);
  void carry_out(const FetchHistory& order, const Reply& reply);
  void amend(std::function<Result<bool>(Charter&)> edit, std::function<Outcome()> outcome, const Reply& reply,
             Agreement::Premise premise = Agreement::Premise::charter);
  void reply_once_saved(uint64_t version, const Outcome& outcome, const Reply& reply, Nanos deadline);
  /// Gives the first slot that an open second of any shard reads, or that a probe at work may yet send.
  void find_first_needed(std::function<void(Slot)> done);
  /// `final_until` is the end of the newest second that is final in any shard.
  void apply(const config::NetworkPtr& network, Slot first_needed, Second final_until, const Reply& reply);
  [[nodiscard]] Second first_second_of_revision(const config::Network& network, Second final_until) const;
  [[nodiscard]] Result<std::string> zone_of_newcomer(const Charter& charter, const order::ChangeMembers& order) const;
  [[nodiscard]] Result<bool> change_seats(Charter& charter, const order::ChangeMembers& order) const;
  /// What the administrator must do before a collector that is gone can leave, if anything.
  [[nodiscard]] std::optional<std::string> next_step_without(const std::string& leaver) const;
  [[nodiscard]] Outcome progress_of(const order::ChangeMembers& order) const;

  [[nodiscard]] std::vector<Candidate> candidates() const;
  void found_if_vacant();
  void balance();
  void give_next_piece();

  Loop& loop_;
  const Scheduler& scheduler_;
  Agreement& agreement_;
  Peers& peers_;
  const Intake& intake_;
  const ProbeRuns& probe_runs_;
  const ProbeLiveness& liveness_;
  const Chains& chains_;
  Recovery& recovery_;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  uint64_t last_connection_ = 0;
  std::deque<std::pair<FetchHistory, Reply>> pieces_asked_;  // By backups. The first is being read.
  ZoneWatch zone_watch_;
  bool moving_ = false;
};

}  // namespace sojourn::cluster
