#include "cluster/board.h"

#include <ranges>

namespace sojourn::cluster {
namespace {

// For each shard. A collector leads 16 of them, or 24 while another is down.
constexpr size_t most_bytes_with_flows = 4 << 20;
constexpr size_t most_bytes_without_flows = 1 << 20;
constexpr size_t most_uncommitted_bytes = 4 << 20;

size_t bytes_of(const VerdictPtr& verdict) {
  if (!verdict) return 0;
  size_t bytes = sizeof *verdict + verdict->flows.size() * sizeof(FlowKey);
  for (const match::SegmentVerdict& segment : verdict->segments) {
    for (const match::Entry& entry : segment.entries) {
      bytes += sizeof segment + sizeof entry + entry.flows.size() * sizeof(match::Tally) +
               entry.delays_us.size() * sizeof(int32_t) + entry.circumstances.size() * 2 * sizeof(match::Circumstances);
    }
  }
  return bytes;
}

size_t bytes_of(const Finding& finding) {
  return sizeof finding + bytes_of(finding.verdicts[0]) + bytes_of(finding.verdicts[1]);
}

VerdictPtr paths_of(const match::Verdict& verdict, int direction, match::SegmentSet kept) {
  match::Verdict paths{verdict.time, verdict.src_site, verdict.dst_site, verdict.loss_wait_ms, {}, {}};
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if ((kept & match::segment_bit(direction, segment.segment)) == 0) continue;
    auto& entries =
        paths.segments.emplace_back(match::SegmentVerdict{segment.segment, false, segment.waiting_for, {}}).entries;
    for (const match::Entry& entry : segment.entries) {
      const auto delays = std::span(entry.delays_us).subspan(entry.path.first_delay, entry.path.timed);
      match::Tally& path = entries
                               .emplace_back(match::Entry{entry.from,
                                                          entry.path,
                                                          {},
                                                          {entry.circumstances[entry.path.circumstances]},
                                                          {delays.begin(), delays.end()}})
                               .path;
      path.circumstances = path.first_delay = 0;
    }
  }
  return std::make_shared<const match::Verdict>(std::move(paths));
}

}  // namespace

void Board::count(const Draft& draft, int sign) {
  if (draft.finding.settled == 0) return;
  uncommitted_ += sign;
  uncommitted_bytes_ += sign * static_cast<int64_t>(draft.bytes);
}

void Board::post(Finding finding, uint64_t job) {
  const auto place = drafts_.try_emplace({finding.question.second, finding.question.lane_index}).first;
  Draft& draft = place->second;
  if (draft.job > job) return;
  count(draft, -1);
  const size_t bytes = bytes_of(finding);
  draft = {std::move(finding), job, bytes, true};
  count(draft, 1);
  const auto& verdicts = draft.finding.verdicts;
  if (draft.finding.settled == 0 && !verdicts[0] && !verdicts[1]) drafts_.erase(place);
}

void Board::remove_final(const store::FinalRanges& final) {
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    Finding& finding = next->second.finding;
    const match::SegmentSet done = final.at(finding.question.lane, finding.question.second);
    count(next->second, -1);
    finding.settled &= ~done;
    finding.question.wanted &= ~done;
    count(next->second, 1);
    next = done == match::all_segments ? drafts_.erase(next) : std::next(next);
  }
}

void Board::drop_flows(Draft& draft, Agenda::LaneState& lane) {
  Finding& finding = draft.finding;
  count(draft, -1);
  if (std::exchange(finding.settled, 0) != 0) lane.shelved.add(finding.question.second);
  lane.unshown[static_cast<size_t>(results::RowKind::flow)].add(finding.question.second);

  for (int direction = 0; direction < 2; ++direction) {
    VerdictPtr& verdict = finding.verdicts[direction];
    if (verdict) verdict = paths_of(*verdict, direction, finding.question.wanted);
  }

  draft.bytes = bytes_of(finding);
  draft.has_flows = false;
}

void Board::trim(Agenda& agenda, bool committing) {
  size_t with_flows = 0;
  size_t without_flows = 0;
  for (auto next = drafts_.lower_bound({agenda.live_from(), 0}); next != drafts_.begin();) {
    Draft& draft = (--next)->second;
    const Question& question = draft.finding.question;
    if (committing && draft.finding.settled != 0) continue;
    Agenda::LaneState& lane = agenda.state(question.lane_index);
    with_flows += draft.has_flows ? draft.bytes : 0;
    if (draft.has_flows && with_flows > most_bytes_with_flows) drop_flows(draft, lane);
    without_flows += draft.has_flows ? 0 : draft.bytes;
    if (!draft.has_flows && without_flows > most_bytes_without_flows) {
      lane.unshown[static_cast<size_t>(results::RowKind::path)].add(question.second);
      next = drafts_.erase(next);
    }
  }
}

bool Board::is_full() const { return static_cast<size_t>(uncommitted_bytes_) > most_uncommitted_bytes; }

std::vector<Finding> Board::uncommitted() const {
  std::vector<Finding> findings;
  size_t bytes = 0;
  for (const auto& [key, draft] : drafts_ | std::views::reverse) {
    if (findings.size() == static_cast<size_t>(uncommitted_) || bytes > 8 * most_uncommitted_bytes) break;
    if (draft.finding.settled == 0) continue;
    findings.push_back(draft.finding);
    bytes += draft.bytes;
  }
  return findings;
}

void Board::collect(SlotRange seconds, results::RowKind kind, std::vector<VerdictPtr>& verdicts) const {
  for (auto next = drafts_.lower_bound({seconds.begin, 0}); next != drafts_.end() && next->first.first < seconds.end;
       ++next) {
    const Draft& draft = next->second;
    if (kind == results::RowKind::flow && !draft.has_flows) continue;
    for (const VerdictPtr& verdict : draft.finding.verdicts) {
      if (verdict) verdicts.push_back(verdict);
    }
  }
}

}  // namespace sojourn::cluster
