#include "cluster/commit/finding.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

size_t bytes_of_verdict(const VerdictPtr& verdict) {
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

/// With no flows yet.
match::Verdict copy_of_segments(const match::Verdict& verdict, bool settled) {
  match::Verdict part{verdict.time, verdict.src_site, verdict.dst_site, verdict.loss_wait_ms, {}, {}};
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if (segment.settled == settled) part.segments.push_back(segment);
  }
  return part;
}

void keep_only_the_path(match::Entry& entry) {
  const auto delays = std::span(entry.delays_us).subspan(entry.path.first_delay, entry.path.timed);
  entry.delays_us = std::vector(delays.begin(), delays.end());
  entry.flows = std::vector<match::Tally>();
  entry.circumstances = std::vector{entry.circumstances[entry.path.circumstances]};
  for (match::Tally& one : entry.classes) one.first_delay -= std::min(one.first_delay, entry.path.first_delay);
  entry.path.circumstances = entry.path.first_delay = 0;
}

/// The metrics count paths, and the flows of watches.
match::Verdict counted_part(const match::Verdict& verdict, const config::Network& network) {
  match::Verdict part = copy_of_segments(verdict, true);
  constexpr uint32_t unwatched = UINT32_MAX;
  std::vector<uint32_t> places(network.watches.empty() ? 0 : verdict.flows.size(), unwatched);
  for (size_t index = 0; index < places.size(); ++index) {
    const FlowKey& flow = verdict.flows[index];
    if (std::ranges::none_of(network.watches, [&](const auto& watch) { return watch.matches(flow); })) continue;
    places[index] = static_cast<uint32_t>(part.flows.size());
    part.flows.push_back(flow);
  }
  for (match::SegmentVerdict& segment : part.segments) {
    for (match::Entry& entry : segment.entries) {
      if (part.flows.empty() && !entry.circumstances.empty()) keep_only_the_path(entry);
      for (match::Tally& tally : entry.flows) tally.flow = places[tally.flow];
      std::erase_if(entry.flows, [](const match::Tally& tally) { return tally.flow == unwatched; });
    }
  }
  return part;
}

}  // namespace

size_t memory_of(const Finding& finding) {
  size_t bytes = sizeof finding + bytes_of_verdict(finding.verdicts[0]) + bytes_of_verdict(finding.verdicts[1]);
  for (const store::SettledRowsPtr& rows : finding.settled_rows) bytes += rows ? rows->encoded_bytes() : 0;
  return bytes;
}

void encode_settled(Finding& finding, const config::Network& network, Level level) {
  for (int direction = 0; direction < 2; ++direction) {
    VerdictPtr& verdict = finding.verdicts[direction];
    if (!verdict || std::ranges::none_of(verdict->segments, &match::SegmentVerdict::settled)) continue;
    finding.settled_rows[direction] =
        std::make_shared<const store::SettledRows>(*verdict, counted_part(*verdict, network), level);
    match::Verdict draft = copy_of_segments(*verdict, false);
    const bool has_rows = std::ranges::any_of(draft.segments, [](const auto& one) { return !one.entries.empty(); });
    if (has_rows) draft.flows = verdict->flows;
    verdict = has_rows ? std::make_shared<const match::Verdict>(std::move(draft)) : nullptr;
  }
  finding.bytes = memory_of(finding);
}

void drop_flows(Finding& finding) {
  for (VerdictPtr& verdict : finding.verdicts) {
    if (!verdict) continue;
    match::Verdict paths = copy_of_segments(*verdict, false);
    for (match::SegmentVerdict& segment : paths.segments) {
      for (match::Entry& entry : segment.entries) {
        if (!entry.circumstances.empty()) keep_only_the_path(entry);
      }
    }
    verdict = std::make_shared<const match::Verdict>(std::move(paths));
  }
  finding.bytes = memory_of(finding);
}

}  // namespace sojourn::cluster
