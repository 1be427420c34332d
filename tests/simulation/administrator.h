// An operator who gives orders through the real admin client, and repeats each until it is done.
#pragma once

#include "cluster/orders/admin.h"
#include "simulation/collector_machine.h"

namespace sojourn::simulation {

class Administrator {
 public:
  Administrator(Stage& stage, Collectors& collectors) : stage_(stage), collectors_(collectors) {}

  /// The orders that are not done yet.
  [[nodiscard]] const std::multiset<std::string>& pending() const { return pending_; }
  [[nodiscard]] bool is_changing_members() const { return changing_members_; }
  /// Null if no member may go: probes must still know one collector, and data needs two disks.
  [[nodiscard]] CollectorMachine* pick_leaver();

  void change_members(bool add, CollectorMachine* leaver);
  void change_network();
  void apply(std::string text);
  void raise_level();
  void retire(const std::string& probe);
  void recover(const Task& done);

 private:
  void give(const std::string& title, const cluster::Order& order, const Task& done);
  void attempt(const std::string& title, const cluster::Order& order, const Task& done);

  Stage& stage_;
  Dice dice_ = stage_.dice.split();
  Collectors& collectors_;
  fakes::Host& host_ = stage_.world.boot({Role::admin, "admin"});
  std::multiset<std::string> pending_;
  bool changing_members_ = false;
  std::string anchor_;  // A founder that stays.
};

}  // namespace sojourn::simulation
