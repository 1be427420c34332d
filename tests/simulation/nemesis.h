// Strikes with the plan's faults at random times, as many at once as chance gives. Its only restraint is the fault
// model's: one store of data is lost at a time, and the next only once the cluster says that it is whole again.
#pragma once

#include <list>

#include "simulation/administrator.h"
#include "simulation/probe_machine.h"

namespace sojourn::simulation {

class Nemesis {
 public:
  /// Also lays the links, and starts the machines.
  Nemesis(Stage& stage, Collectors& collectors, Probes& probes, Administrator& administrator);

 private:
  /// Faults overlap, so none is undone. Whenever one begins or ends, all is mended and the rest are imposed again.
  struct Spell {
    Nanos until{};
    Task impose;
  };

  void tick();
  void reimpose();
  void lay_links();
  void cast(const std::string& what, Task impose);
  void cut(const std::vector<std::string>& side, const std::vector<std::string>& others);
  void cut_off(const ProbeMachine& machine, Nanos time);

  void strike(Trouble trouble);
  void strike_collector(Trouble trouble, CollectorMachine& machine);
  void strike_probe(Trouble trouble, ProbeMachine& machine);
  void strike_zone(Trouble trouble, const std::string& zone);
  /// Returns false if the fault model does not allow it now.
  [[nodiscard]] bool empty_zone(const std::string& zone, std::span<CollectorMachine* const> machines);
  void strike_etcd(Trouble trouble);
  void crash(Machine& machine, bool power_loss);
  void keep_down(Machine& machine);
  void pause(Machine& machine);
  void ail_disk(Trouble trouble, Machine& machine);
  void lose_data(Trouble trouble, CollectorMachine& machine);
  /// Of all collectors, if `only` is null.
  void unmount_disks(CollectorMachine* only);
  void plan_disaster();
  void plan_growth();
  void damage(CollectorMachine& machine);
  [[nodiscard]] bool is_last_sound_copy(const std::string& collector, const std::string& roll_up);
  void copy_for_restore();
  [[nodiscard]] bool has_witnesses() const;
  void change_members();
  void watch_repair();

  /// How far ahead two collectors' clocks both are, or a lone one's is.
  [[nodiscard]] Nanos unchallenged_lead() const;
  [[nodiscard]] bool all_is_well() const;
  [[nodiscard]] Nanos draw_spell();
  [[nodiscard]] std::vector<std::string> collector_names() const;

  Stage& stage_;
  Dice schedule_ = stage_.dice.split();
  Dice dice_ = stage_.dice.split();  // Each fault gets new ones.
  fakes::World& world_ = stage_.world;
  Collectors& collectors_;
  Probes& probes_;
  Administrator& administrator_;
  const Nanos lan_delay_ = dice_.choose<Nanos>({100us, 1ms, 10ms});
  std::list<Spell> spells_;
  Nanos next_fault_ = stage_.plan.faults_begin;
  std::map<std::string, std::unique_ptr<fakes::FakeDisk>> backups_;
  Registry::Entries etcd_copy_;
  std::optional<uint64_t> blocks_at_copy_;

  /// Data is lost, or the cluster has not yet made its first copies.
  bool short_of_copies_ = true;
  /// Damage shows only when it is read, so the cluster's word does not end it. A quiet spell does.
  bool damage_is_latent_ = false;
  struct DamagedRollUp {
    std::set<std::string> hit;  ///< The collectors whose copy was, at some time.
    std::set<Bytes> contents;   ///< What the damage left.
  };
  std::map<std::string, DamagedRollUp> damaged_roll_ups_;  // By its name without the stamp.
  bool ever_damaged_ = false;
  bool has_bare_folders_ = false;
  bool recovering_etcd_ = false;
  Nanos unsettled_at_{};
};

}  // namespace sojourn::simulation
