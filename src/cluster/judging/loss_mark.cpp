#include "cluster/judging/loss_mark.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// Time enough to notice a peer that has gone, and for one that has not to save what is on its way.
constexpr Nanos level_margin = 1s;

}  // namespace

void LossMark::show_losses_before(Second second) {
  losses_before_ = std::max(losses_before_, second);
  level_before_ = std::max(level_before_, second);
}

void LossMark::review(const Condition& own) {
  Second saved_by_all = saved_level_before_;
  // A retired probe that returns may show that a packet which seemed lost got through.
  bool level = !own.commits && own.able == agreement_.held() && own.synced && agreement_.charter().retired.empty();
  for (const Peer* peer : peers_.all()) {
    show_losses_before(peer->condition.losses_before);
    saved_by_all = std::min(saved_by_all, peer->condition.saved_level_before);
    level &= peer->reachable && !peer->condition.commits && peer->condition.able == peer->shards;
  }
  show_losses_before(saved_by_all);
  const Nanos now = loop_.steady_now();
  if (!level) level_since_ = now;
  if (now - level_since_ < level_margin) return;
  const Slot reach = agreement_.timeline()->eras().back().reach(0, Reach::usual).end;
  const auto level_at = [&](Slot slot) { return second_of(slot - level_margin / slot_length - reach); };
  const Slot slot = slot_at(peers_.wall_now());
  // A fast clock must not vouch for input that has yet to come.
  if (level_at(slot) > level_before_)
    level_before_ = std::max(level_before_, level_at(std::min(slot, intake_.known_through())));
}

void LossMark::describe(Condition& own) {
  review(own);
  own.losses_before = losses_before_;
  own.saved_level_before = saved_level_before_;
}

}  // namespace sojourn::cluster
