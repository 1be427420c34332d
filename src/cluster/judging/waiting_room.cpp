#include "cluster/judging/waiting_room.h"

#include <limits>

namespace sojourn::cluster {
namespace {

constexpr size_t most_backlog_bytes = 2 << 20;
/// At the reference load a shard's second takes about 1.5 MiB, and waits for up to four more.
constexpr size_t most_live_bytes = 6 << 20;

bool say_the_same(const match::Reviews& before, const match::Reviews& now, config::ProbeId probe, SlotRange seconds) {
  static const match::Review blank;
  const match::Review& one = before.contains(probe) ? before.at(probe) : blank;
  const match::Review& other = now.contains(probe) ? now.at(probe) : blank;
  for (Second second = seconds.begin; second < seconds.end; ++second) {
    if (one.doubts_in(second) != other.doubts_in(second) ||
        !std::ranges::equal(one.vias_in(second), other.vias_in(second)))
      return false;
  }
  return true;
}

RangeSet moved_back(const RangeSet& seconds, Second by) {
  RangeSet moved;
  for (const SlotRange range : seconds) moved.add({range.begin - by, range.end - by});
  return moved;
}

}  // namespace

bool WaitingRoom::holds(uint32_t lane_index, Second second) const {
  for (auto one = awaited_.lower_bound({lane_index, 0, std::numeric_limits<Second>::min()});
       one != awaited_.end() && one->first.lane_index == lane_index; ++one) {
    if (one->second.contains(second + one->first.offset)) return true;
  }
  return false;
}

bool WaitingRoom::has_room(bool for_backlog) const {
  return for_backlog ? backlog_bytes_ < most_backlog_bytes : live_bytes_ < most_live_bytes;
}

bool WaitingRoom::has_whole_answer_to(const Question& question) const {
  const auto kept = kept_.find({question.lane_index, question.second});
  return kept != kept_.end() && (question.wanted & ~kept->second.finding.settled) == 0 &&
         !kept->second.finding.reads_gaps;
}

void WaitingRoom::note(const Finding& finding) {
  const Question& question = finding.question;
  if (question.wanted == 0) return;
  take(question.lane_index, question.second);
  for (const config::ProbeId probe : finding.unreviewed) {
    for (Second second = finding.review_seconds.begin; second < finding.review_seconds.end; ++second)
      awaited_[{question.lane_index, probe, second - question.second}].add(second);
    seen_ = nullptr;
  }
}

void WaitingRoom::keep(Kept kept) {
  (kept.is_backlog ? backlog_bytes_ : live_bytes_) += kept.finding.bytes;
  const std::pair key(kept.finding.question.lane_index, kept.finding.question.second);
  kept_.emplace(key, std::move(kept));
}

std::optional<WaitingRoom::Kept> WaitingRoom::take(uint32_t lane_index, Second second) {
  auto node = kept_.extract({lane_index, second});
  if (!node) return std::nullopt;
  (node.mapped().is_backlog ? backlog_bytes_ : live_bytes_) -= node.mapped().finding.bytes;
  return std::move(node.mapped());
}

WaitingRoom::Released WaitingRoom::release(const match::ReviewsPtr& reviews) {
  Released released;
  if (empty() || std::exchange(seen_, reviews) == reviews) return released;
  std::map<uint32_t, RangeSet> closed;
  for (auto& [need, seconds] : awaited_) {
    if (!reviews->contains(need.probe)) continue;
    closed[need.lane_index] |= moved_back(seconds & reviews->at(need.probe).closed, need.offset);
    seconds -= reviews->at(need.probe).closed;
  }
  std::erase_if(awaited_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [need, seconds] : awaited_) closed[need.lane_index] -= moved_back(seconds, need.offset);

  for (const auto& [lane_index, seconds] : closed) {
    for (const SlotRange range : seconds) {
      for (Second second = range.begin; second < range.end; ++second) {
        std::optional<Kept> kept = take(lane_index, second);
        const bool stands = kept && std::ranges::all_of(kept->finding.unreviewed, [&](config::ProbeId probe) {
                              return say_the_same(*kept->reviews, *reviews, probe, kept->finding.review_seconds);
                            });
        // A backlog's job is slow. A later try, with the input that it lacked, may have come back first and waited too.
        const bool may_hide_a_later_try =
            kept && kept->is_backlog && (kept->finding.question.wanted & ~kept->finding.settled) != 0;
        if (!stands || may_hide_a_later_try) released.to_judge[lane_index].add(second);
        if (stands) released.standing.push_back(std::move(*kept));
      }
    }
  }
  return released;
}

}  // namespace sojourn::cluster
