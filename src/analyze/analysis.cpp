#include "analyze/analysis.h"

#include <algorithm>
#include <atomic>

#include "analyze/sweep.h"

namespace sojourn::analyze {
namespace {

constexpr size_t most_landmarks_in_all = 2'000'000;

packet::SamplerSettings settings_for(const Capture& capture, packet::SamplerSettings settings) {
  settings.site = settings.network->probe(capture.probe)->site;
  return settings;
}

Result<std::vector<Survey>> survey_all(const std::vector<Capture>& captures, const packet::SamplerSettings& settings,
                                       const Listener& listener) {
  std::atomic<uint64_t> frames_read = 0;
  std::vector<std::future<Result<Survey>>> running;
  running.reserve(captures.size());
  for (const Capture& capture : captures) {
    running.push_back(std::async(std::launch::async, survey, std::cref(capture), settings_for(capture, settings),
                                 most_landmarks_in_all / captures.size(), std::ref(frames_read)));
  }
  std::vector<Survey> surveys;
  for (auto& future : running) {
    while (future.wait_for(200ms) != std::future_status::ready) {
      if (listener.on_progress) listener.on_progress("reading", frames_read);
    }
    auto found = future.get();
    SOJOURN_TRY(found);
    surveys.push_back(std::move(*found));
  }
  return surveys;
}

void warn_about(const Capture& capture, const Survey& found, const Alignment& alignment, const Listener& listener) {
  const auto warn = [&](const std::string& text) { listener.on_warning(fmt::format("{}: {}", capture.label, text)); };
  for (const std::string& warning : found.warnings) listener.on_warning(warning);
  const packet::FrameCounts& counts = found.counts;
  if (counts.seen == 0) {
    warn("it holds no frames, so it vouches for no time");
  } else if (counts.seen == counts.off_lane + counts.not_ip + counts.malformed) {
    warn(fmt::format("none of its {} frames runs between its probe's site and another; check the sites' prefixes",
                     counts.seen));
  }
  if (counts.merged > 0)
    warn(fmt::format("{} frames were merged by offload; turn off GRO, LRO and TSO", counts.merged));
  if (counts.cut_short > 0)
    warn(fmt::format("{} frames are cut too short to hash; capture 384 bytes or more", counts.cut_short));
  if (alignment.front().shift != 0ns) {
    warn(fmt::format("its clock is about {:+.2f} s from the others', so its packets were moved by as much",
                     -std::chrono::duration<double>(alignment.front().shift).count()));
  }
  if (alignment.size() > 1) warn(fmt::format("its clock stepped or drifted far, {} times", alignment.size() - 1));
}

/// Lowers `settings.hashed_transport_bytes` to what every capture holds, and finds each one's place in time.
Result<std::vector<Alignment>> prepare(const std::vector<Capture>& captures, packet::SamplerSettings& settings,
                                       const Listener& listener) {
  auto surveys = survey_all(captures, settings, listener);
  SOJOURN_TRY(surveys);
  const auto shortest = std::ranges::min_element(*surveys, {}, &Survey::transport_bytes);
  if (std::ranges::any_of(*surveys, [](const Survey& found) { return found.counts.cut_short > 0; })) {
    settings.hashed_transport_bytes = shortest->transport_bytes;
    listener.on_warning(
        fmt::format("{}: its frames are cut short, so only {} bytes from the transport header on are compared",
                    captures[shortest - surveys->begin()].label, shortest->transport_bytes));
    surveys = survey_all(captures, settings, listener);
    SOJOURN_TRY(surveys);
  }

  std::vector<Timeline> timelines;
  for (size_t i = 0; i < captures.size(); ++i) {
    const config::ClockSource source = settings.network->probe(captures[i].probe)->clock.source;
    timelines.push_back({source == config::ClockSource::declared, (*surveys)[i].landmarks});
  }
  std::vector<Alignment> alignments = align(timelines);
  for (size_t i = 0; i < captures.size(); ++i) warn_about(captures[i], (*surveys)[i], alignments[i], listener);
  return alignments;
}

}  // namespace

Result<> run(const config::NetworkPtr& network, const packet::HashSecret& secret, const std::vector<Capture>& captures,
             const Listener& listener) {
  if (captures.empty()) return fail("there is no capture to analyze");
  packet::SamplerSettings sampling{.network = network, .secret = secret};
  for (const config::Collector& collector : network->collectors)
    sampling.collectors.push_back(collector.member.address);
  const auto alignments = prepare(captures, sampling, listener);
  SOJOURN_TRY(alignments);

  std::deque<Feed> feeds;
  for (size_t i = 0; i < captures.size(); ++i) {
    auto source = captures[i].open();
    SOJOURN_TRY(source);
    feeds.emplace_back(
        std::move(*source),
        probe::SealerSettings{.sampler = settings_for(captures[i], sampling), .probe = captures[i].probe},
        (*alignments)[i]);
  }
  std::vector<config::ProbeId> absent;
  for (const config::Probe& probe : network->probes) {
    if (std::ranges::find(captures, probe.id, &Capture::probe) != captures.end()) continue;
    absent.push_back(probe.id);
    listener.on_warning(fmt::format("probe {} has no capture, so whatever depends on it is unknown", probe.name));
  }
  return sweep(network, feeds, absent, listener);
}

}  // namespace sojourn::analyze
