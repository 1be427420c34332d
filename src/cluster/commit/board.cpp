#include "cluster/commit/board.h"

namespace sojourn::cluster {
namespace {

// For each shard. A collector leads 16 of them, or 24 while another is down.
constexpr size_t most_bytes_of_old_drafts = 1 << 20;

/// One segment's rows say nothing of another's: the far site has blind rows of its own for a sender that is late.
bool has_silent_segment(const Finding& finding) {
  return std::ranges::any_of(std::array{0, 1}, [&](int direction) {
    const int open = finding.question.wanted & match::segments_in_direction(direction);
    const auto is_silent = [&](const match::SegmentVerdict& one) {
      return (open & match::segment_bit(direction, one.segment)) != 0 && one.entries.empty();
    };
    const VerdictPtr& verdict = finding.verdicts.at(direction);
    return verdict ? std::ranges::any_of(verdict->segments, is_silent) : (open & match::main_segments) != 0;
  });
}

}  // namespace

void Board::post(Finding finding, uint64_t job) {
  Question& question = finding.question;
  const auto place = drafts_.try_emplace({question.second, question.lane_index}).first;
  if (place->second.job > job) return;
  question.wanted &= ~std::exchange(finding.settled, 0);
  if (question.wanted == 0) return void(drafts_.erase(place));
  trimmed_before_ = std::min(trimmed_before_, question.second);
  finding.settled_rows = {};
  finding.bytes = memory_of(finding);
  place->second = {std::move(finding), job};
}

void Board::strike(Second second, uint32_t lane_index, match::SegmentSet segments) {
  const auto found = drafts_.find({second, lane_index});
  if (found == drafts_.end()) return;
  match::SegmentSet& wanted = found->second.finding.question.wanted;
  wanted &= ~segments;
  if (wanted == 0) drafts_.erase(found);
}

void Board::remove_final(const store::FinalRanges& final) {
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    Question& question = next->second.finding.question;
    question.wanted &= ~final.at(question.lane, question.second);
    next = question.wanted == 0 ? drafts_.erase(next) : std::next(next);
  }
}

RangeSet Board::drop_silent(uint32_t lane_index, RangeSet seconds) {
  const SlotRange hull = seconds.hull();
  for (auto next = drafts_.lower_bound({hull.begin, 0}); next != drafts_.end() && next->first.first < hull.end;) {
    const auto [second, index] = next->first;
    const bool is_asked = index == lane_index && seconds.contains(second);
    const bool is_silent = is_asked && has_silent_segment(next->second.finding);
    if (is_asked && !is_silent) seconds -= SlotRange{second, second + 1};
    next = is_silent ? drafts_.erase(next) : std::next(next);
  }
  return seconds;
}

RangeSet Board::made_without_sender(uint32_t lane_index, int direction, match::Segment segment,
                                    const RangeSet& seconds) const {
  const auto lacks_a_sender = [&](const match::SegmentVerdict& one) {
    return one.segment == segment && std::ranges::any_of(one.entries, [&](const match::Entry& entry) {
             return !entry.rowless && entry.path.counts.sent() == 0 &&
                    entry.traffic.value_or(batch::Traffic()).packets == 0 &&
                    std::ranges::count(one.waiting_for, entry.from) > 0;
           });
  };
  RangeSet found;
  const SlotRange hull = seconds.hull();
  for (auto next = drafts_.lower_bound({hull.begin, 0}); next != drafts_.end() && next->first.first < hull.end;
       ++next) {
    const auto [second, index] = next->first;
    const VerdictPtr& verdict = next->second.finding.verdicts.at(direction);
    if (index == lane_index && seconds.contains(second) && verdict &&
        std::ranges::any_of(verdict->segments, lacks_a_sender))
      found.add(second);
  }
  return found;
}

Board::Trimmed Board::trim(Second live_from) {
  Trimmed trimmed;
  if (std::exchange(trimmed_before_, live_from) >= live_from) return trimmed;
  size_t bytes = 0;
  for (auto next = drafts_.lower_bound({live_from, 0}); next != drafts_.begin();) {
    Draft& draft = (--next)->second;
    const auto [second, lane_index] = next->first;
    const bool has_rows = draft.finding.verdicts[0] || draft.finding.verdicts[1];
    if (has_rows && std::exchange(draft.has_flows, false)) {
      trimmed[static_cast<size_t>(results::RowKind::flow)][lane_index].add(second);
      drop_flows(draft.finding);
    }
    bytes += draft.finding.bytes;
    if (bytes <= most_bytes_of_old_drafts) continue;
    if (has_rows) trimmed[static_cast<size_t>(results::RowKind::path)][lane_index].add(second);
    next = drafts_.erase(next);
  }
  return trimmed;
}

void Board::collect(SlotRange seconds, results::RowKind kind, const std::function<bool(const Question&)>& concerns,
                    std::vector<VerdictPtr>& verdicts) const {
  for (auto next = drafts_.lower_bound({seconds.begin, 0}); next != drafts_.end() && next->first.first < seconds.end;
       ++next) {
    const Draft& draft = next->second;
    if ((kind == results::RowKind::flow && !draft.has_flows) || !concerns(draft.finding.question)) continue;
    for (const VerdictPtr& verdict : draft.finding.verdicts) {
      if (verdict) verdicts.push_back(verdict);
    }
  }
}

}  // namespace sojourn::cluster
