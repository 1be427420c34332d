#include "api/metrics/watch_counters.h"

namespace sojourn::api {

void WatchCounters::add(const match::Verdict& verdict, const config::Network& network) {
  newest_ = std::max(newest_, verdict.time);
  // One watch's filters lie together.
  for (auto watch = network.watches.begin(); watch != network.watches.end();) {
    const std::string& name = watch->name;
    std::vector<bool> watched;
    for (; watch != network.watches.end() && watch->name == name; ++watch) {
      for (size_t flow = 0; flow < verdict.flows.size(); ++flow) {
        if (!watch->matches(verdict.flows[flow])) continue;
        watched.resize(verdict.flows.size());
        watched[flow] = true;
      }
    }
    if (!watched.empty()) add(verdict, network, name, watched);
  }
}

void WatchCounters::add(const match::Verdict& verdict, const config::Network& network, const std::string& watch,
                        const std::vector<bool>& watched) {
  for (const match::SegmentVerdict& segment : verdict.segments) {
    if (!segment.settled || segment.segment == match::Segment::egress || segment.segment == match::Segment::ingress)
      continue;
    for (const match::Entry& entry : segment.entries) {
      const std::string carrier = carriers_.of(verdict, segment.segment, entry, network);
      const config::Sla* sla =
          network.sla(config::id_of(verdict.src_site), config::id_of(verdict.dst_site), carrier, watch);
      const std::string hub = hub_label_of(segment.segment, entry.from, verdict.src_site, network);
      const std::tuple key(watch, verdict.src_site, verdict.dst_site, segment.segment, carrier, hub);
      if (series_.size() >= most_series && !series_.contains(key)) continue;
      for (KeptSeries* kept = nullptr; const match::Tally& tally : entry.flows) {
        if (!watched[tally.flow]) continue;
        if (kept == nullptr)
          kept =
              &series_
                   .try_emplace(
                       key,
                       KeptSeries{{verdict.src_site, verdict.dst_site, segment.segment, carrier, watch, {}, {}, hub}})
                   .first->second;
        add_delays(kept->series.totals += counts_of(entry, tally), entry, tally, sla);
        kept->delays.add(verdict.time, entry, tally);
      }
    }
  }
}

std::vector<Series> WatchCounters::series(Second newest_final) const {
  std::vector<Series> all;
  all.reserve(series_.size());
  for (const auto& [key, one] : series_) all.push_back(one.as_of(std::max(newest_, newest_final)));
  return all;
}

}  // namespace sojourn::api
