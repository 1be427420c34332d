#include "cluster/judging/board.h"

namespace sojourn::cluster {
namespace {

// For each shard. A collector leads 16 of them, or 24 while another is down.
constexpr size_t most_bytes_with_flows = 1 << 20;
constexpr size_t most_bytes_without_flows = 1 << 20;

VerdictPtr paths_of(const match::Verdict& verdict, int direction, match::SegmentSet kept) {
  match::Verdict paths{verdict.time, verdict.src_site, verdict.dst_site, verdict.loss_wait_ms, {}, {}};
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if ((kept & match::segment_bit(direction, segment.segment)) == 0) continue;
    auto& entries =
        paths.segments.emplace_back(match::SegmentVerdict{segment.segment, false, segment.waiting_for, {}}).entries;
    for (const match::Entry& entry : segment.entries) {
      const auto delays = std::span(entry.delays_us).subspan(entry.path.first_delay, entry.path.timed);
      match::Entry& copy = entries.emplace_back(match::Entry{entry.from,
                                                             entry.path,
                                                             {},
                                                             {entry.circumstances[entry.path.circumstances]},
                                                             {delays.begin(), delays.end()},
                                                             entry.carrier,
                                                             entry.other_carriers});
      copy.path.circumstances = copy.path.first_delay = 0;
      copy.vanished = entry.vanished;
      copy.passed = entry.passed;
      copy.untold = entry.untold;
      copy.deserted = entry.deserted;
      copy.relieves = entry.relieves;
      copy.rowless = entry.rowless;
      copy.watches = entry.watches;
      copy.traffic = entry.traffic;
      copy.classes = entry.classes;
      for (match::Tally& one : copy.classes) one.first_delay -= std::min(one.first_delay, entry.path.first_delay);
    }
  }
  return std::make_shared<const match::Verdict>(std::move(paths));
}

void drop_flows(Finding& finding) {
  for (int direction = 0; direction < 2; ++direction) {
    VerdictPtr& verdict = finding.verdicts[direction];
    if (verdict) verdict = paths_of(*verdict, direction, finding.question.wanted);
  }
  finding.bytes = bytes_of(finding);
}

/// One segment's rows say nothing of another's: the far site has blind rows of its own for a sender that is late.
bool has_silent_segment(const Finding& finding) {
  // More input gives no row to a segment that has settled, unless it takes the place of a gap.
  const int sure = finding.reads_gaps ? 0 : finding.settled;
  return std::ranges::any_of(std::array{0, 1}, [&](int direction) {
    const int open = finding.question.wanted & ~sure & match::segments_in_direction(direction);
    const auto is_silent = [&](const match::SegmentVerdict& one) {
      return (open & match::segment_bit(direction, one.segment)) != 0 && one.entries.empty();
    };
    const VerdictPtr& verdict = finding.verdicts.at(direction);
    return verdict ? std::ranges::any_of(verdict->segments, is_silent) : (open & match::main_segments) != 0;
  });
}

}  // namespace

void Board::post(Finding finding, uint64_t job) {
  const auto place = drafts_.try_emplace({finding.question.second, finding.question.lane_index}).first;
  if (place->second.job > job) return;
  if (finding.verdicts[0] || finding.verdicts[1]) {
    place->second = {std::move(finding), job};
  } else {
    drafts_.erase(place);
  }
}

void Board::remove_final(const store::FinalRanges& final) {
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    Finding& finding = next->second.finding;
    const match::SegmentSet done = final.at(finding.question.lane, finding.question.second);
    finding.settled &= ~done;
    finding.question.wanted &= ~done;
    next = finding.question.wanted == 0 ? drafts_.erase(next) : std::next(next);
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

void Board::trim(Agenda& agenda, bool committing) {
  size_t with_flows = 0;
  size_t without_flows = 0;
  for (auto next = drafts_.lower_bound({agenda.live_from(), 0}); next != drafts_.begin();) {
    Draft& draft = (--next)->second;
    const auto [second, lane_index] = next->first;
    if (committing && draft.finding.settled != 0) continue;
    with_flows += draft.has_flows ? draft.finding.bytes : 0;
    if (draft.has_flows && with_flows > most_bytes_with_flows) {
      agenda.note_unshown(lane_index, SlotRange{second, second + 1}, results::RowKind::flow);
      draft.has_flows = false;
      if (without_flows <= most_bytes_without_flows) drop_flows(draft.finding);
    }
    without_flows += draft.has_flows ? 0 : draft.finding.bytes;
    if (!draft.has_flows && without_flows > most_bytes_without_flows) {
      agenda.note_unshown(lane_index, SlotRange{second, second + 1}, results::RowKind::path);
      next = drafts_.erase(next);
    }
  }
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
