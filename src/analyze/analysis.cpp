#include "analyze/analysis.h"

#include <algorithm>
#include <set>

#include "analyze/placement.h"
#include "analyze/sweep.h"

namespace sojourn::analyze {
namespace {

/// Hashes as much as it can until some frame proves too short, and then starts again with less. Seconds that were
/// judged by then stand, since no frame in their reach was short.
class Analysis {
 public:
  Analysis(const config::NetworkPtr& network, const packet::HashSecret& secret, const std::vector<Capture>& captures,
           const Listener& listener)
      : captures_(captures), listener_(listener), sampling_{.network = network, .secret = secret} {
    for (const config::Collector& collector : network->collectors)
      sampling_.collectors.push_back(collector.member.address);
  }

  Result<> run() {
    for (std::optional<Lookout::Cut> cut;;) {
      Lookout lookout(sampling_.hashed_transport_bytes);
      const Result<> outcome = attempt(lookout);
      if (lookout.cut()) {
        cut = lookout.cut();
        sampling_.hashed_transport_bytes = cut->transport_bytes;
        continue;
      }
      for (const std::string& warning : lookout.take_warnings()) warn(warning);
      if (cut) {
        warn(fmt::format("{}: its frames are cut short, so only {} bytes from the transport header on are compared",
                         cut->label, cut->transport_bytes));
      }
      return outcome;
    }
  }

 private:
  Result<> attempt(Lookout& lookout) {
    Listener once = listener_;
    once.on_warning = std::bind_front(&Analysis::warn, this);
    Placement placement(captures_, sampling_, once, lookout);
    const auto alignments = placement.align_captures();
    SOJOURN_TRY(alignments);
    if (listener_.on_placed) listener_.on_placed(placement.time_errors());
    Transits transits;
    once.on_verdict = [&](match::Verdict verdict) {
      transits.rename_carriers(verdict, *sampling_.network);
      mark_guessed_seconds(verdict, placement.time_errors());
      listener_.on_verdict(std::move(verdict));
    };
    std::deque<Feed> feeds;
    for (size_t i = 0; i < captures_.size(); ++i) {
      auto source = captures_[i].open();
      SOJOURN_TRY(source);
      const auto error = placement.time_errors().find(sampling_.network->probe(captures_[i].probe)->name);
      const UncheckedEnds ends = error != placement.time_errors().end() ? error->second.ends : UncheckedEnds();
      feeds.emplace_back(captures_[i], std::move(*source), settings_for(captures_[i], sampling_), (*alignments)[i],
                         ends, lookout, transits);
    }
    std::vector<config::ProbeId> absent;
    for (const config::Probe& probe : sampling_.network->probes) {
      if (std::ranges::find(captures_, probe.id, &Capture::probe) != captures_.end()) continue;
      absent.push_back(probe.id);
      warn(fmt::format("probe {} has no capture, so whatever depends on it is unknown", probe.name));
    }
    return sweep(sampling_.network, feeds, absent, once, placement, first_unjudged_);
  }

  void warn(const std::string& warning) {
    if (warned_.insert(warning).second) listener_.on_warning(warning);
  }

  const std::vector<Capture>& captures_;
  const Listener& listener_;
  packet::SamplerSettings sampling_;
  Second first_unjudged_ = second_of(earliest_slot);
  std::set<std::string> warned_;
};

}  // namespace

Result<> run(const config::NetworkPtr& network, const packet::HashSecret& secret, const std::vector<Capture>& captures,
             const Listener& listener) {
  if (captures.empty()) return fail("there is no capture to analyze");
  return Analysis(network, secret, captures, listener).run();
}

}  // namespace sojourn::analyze
