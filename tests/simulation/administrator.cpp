#include "simulation/administrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace sojourn::simulation {
namespace {

constexpr Nanos patience = 5s;

/// Changes that leave the truth as it is: with every packet made, sparser sampling only leaves some out.
std::string draw_network_text(Stage& stage, Dice& dice) {
  const Plan& plan = stage.plan;
  std::string text = plan.network->text;
  const int one_in = dice.choose({1, 1, 2});
  boost::replace_first(text, "one_in = 1", fmt::format("one_in = {}\nkey_epoch = {}", one_in, dice.below(3)));
  uint32_t loss_wait_ms = dice.choose({1000, 2000});
  if (plan.mode == Mode::upkeep && dice.one_in(3)) loss_wait_ms = stage.raised_loss_wait_ms = 6000;
  boost::replace_first(text, fmt::format("loss_wait_ms = {}", plan.emulation->scenario().loss_wait_ms),
                       fmt::format("loss_wait_ms = {}", loss_wait_ms));
  if (dice.one_in(3)) text += "[[site]]\nname = 'spare'\nprefixes = ['10.200.0.0/16']\n";
  return text;
}

/// An order that timed out may have been carried out, and the operator then expects its leaver to be gone. Collectors
/// that lose power and etcd together may have forgotten a removal, and the operator then does as the refusal says.
cluster::Order resumed(cluster::Order order, const Error& refusal, const Collectors& collectors) {
  if (auto* change = std::get_if<cluster::order::ChangeMembers>(&order)) change->resumed = true;
  if (auto* recover = std::get_if<cluster::order::Recover>(&order)) {
    recover->without_one = std::ranges::any_of(collectors, [&](const Machine& machine) {
      return machine.switched_off && refusal.message.starts_with(machine.name() + " cannot be reached");
    });
  }
  return order;
}

}  // namespace

void Administrator::give(const std::string& title, const cluster::Order& order, const Task& done) {
  spdlog::info("* ordered: {}", title);
  pending_.insert(title);
  attempt(title, order, done);
}

void Administrator::attempt(const std::string& title, const cluster::Order& order, const Task& done) {
  const auto progress = [title](const std::string& stage) { spdlog::info("{}: {}", title, stage); };
  cluster::give_order(host_, host_, stage_.members, order, patience, progress,
                      [this, title, order, done](const Result<std::string>& outcome) {
                        spdlog::info("{}: {}", title, outcome ? *outcome : outcome.error().message);
                        // A leaver that may hold the last copy of something is not switched off.
                        if (!outcome || outcome->find("cannot leave yet") != std::string::npos) {
                          const Error why = outcome ? Error{*outcome} : outcome.error();
                          return host_.schedule(500ms, [=, this, next = resumed(order, why, collectors_)] {
                            attempt(title, next, done);
                          });
                        }
                        pending_.erase(pending_.find(title));
                        done();
                      });
}

CollectorMachine* Administrator::pick_leaver() {
  if (anchor_.empty()) anchor_ = collectors_[dice_.below(stage_.plan.founders)].name();
  const std::string name = dice_.pick(stage_.members).name;
  return name == anchor_ ? nullptr : &*std::ranges::find(collectors_, name, &Machine::name);
}

void Administrator::change_members(bool add, CollectorMachine* leaver) {
  cluster::order::ChangeMembers order;
  if (add)
    order.add = member_named(collectors_.emplace_back(stage_, fmt::format("c{}", collectors_.size() + 1)).name());
  if (add) order.zone = stage_.named_zone(order.add->name);
  if (leaver != nullptr) order.remove = leaver->name();
  changing_members_ = true;
  const std::string title =
      fmt::format("add {}, remove {}", add ? order.add->name : "none", order.remove.value_or("none"));
  give(title, order, [this, order, leaver] {
    changing_members_ = false;
    if (order.add) stage_.members.push_back(*order.add);
    if (leaver == nullptr) return;
    std::erase(stage_.members, member_named(leaver->name()));
    leaver->switched_off = true;
    leaver->crash(true);
  });
}

void Administrator::change_network() {
  if (!pending_.contains("apply")) apply(draw_network_text(stage_, dice_));
}

void Administrator::apply(std::string text) {
  stage_.receipts.order_revision(stage_.world.now() / 1s);
  give("apply", cluster::order::Apply{"next.toml", std::move(text)}, [] {});
}

void Administrator::raise_level() {
  const std::string title = "raise-level";
  if (!pending_.contains(title)) give(title, cluster::order::RaiseLevel{.leaves_probes = true}, [] {});
}

void Administrator::retire(const std::string& probe) {
  stage_.receipts.retire(config::id_of(probe));
  give("retire " + probe, cluster::order::Retire{probe}, [] {});
}

void Administrator::recover(const Task& done) { give("recover", cluster::order::Recover{}, done); }

}  // namespace sojourn::simulation
