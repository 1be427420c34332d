#include "cluster/notices/notice_desk.h"

#include "match/notices/late_scouts.h"

namespace sojourn::cluster {
namespace {

/// Real faults last, so a probe is also told of one that collectors have found this late.
constexpr Second latest_telling_seconds = 10;
/// A notice is backdated by this much.
constexpr Slot backdated_slots = 2 * slots_per_second;

}  // namespace

void NoticeDesk::post(const match::TapNotice& found) {
  if (found.for_review || match::seconds_of(found.notice).begin < late_until_)
    reviewer_.file(found.probe, found.notice);
  const Second too_old = second_of(slot_at(peers_.wall_now())) - latest_telling_seconds;
  const Second until = match::seconds_of(found.notice).end;
  if (until <= too_old) return;
  Second& told_until = told_until_.try_emplace({found.probe, match::doubt_of(found.notice)}, too_old).first->second;
  if (until <= told_until) return;
  told_until = until;
  tell_(found.probe, found.notice);
  std::erase_if(told_until_, [&](const auto& told) { return told.second <= too_old; });
}

void NoticeDesk::post_late_scouts(Slot unscouted) {
  const Second until = second_of(slot_at(peers_.wall_now())) + 2;
  if (std::exchange(late_until_, until) != until)
    tell_(every_probe, match::word_of_late_scouts({unscouted - backdated_slots, first_slot_of(until)}));
}

}  // namespace sojourn::cluster
