#include "demo/feeder.h"

#include <algorithm>
#include <ranges>

#include "demo/real_time.h"
#include "demo/tap_pipe.h"
#include "demo/usage.h"
#include "emulator/site_feed.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;

/// Even when it is late. A longer one makes more than a pipe takes at once, so the backlog would only grow.
constexpr Nanos step = 10ms;
constexpr Nanos longest_sleep = 50ms;
constexpr Nanos full_pipe_pause = 2ms;

/// One thread cannot make more kept packets a second than this for all of a site's taps.
constexpr double most_packets_per_thread = 250'000;

/// Returns the number of frames.
uint64_t play(const Emulation& emulation, emulator::SiteFeed& feed, std::map<size_t, TapPipe>& pipes,
              const std::stop_token& stop) {
  uint64_t frames = 0;
  Nanos until = Emulation::capture_begin;
  const auto any_pipe = [&](auto test) {
    return std::ranges::any_of(pipes, [&](auto& entry) { return (entry.second.*test)(); });
  };
  while (!stop.stop_requested() && any_pipe(&TapPipe::is_open)) {
    const Nanos due = time_into(emulation) - until;
    const bool advances = due >= step && until < emulation.capture_end();
    if (advances) until += step;
    for (auto& [tap, pipe] : pipes) {
      if (advances) {
        const Result<packet::CaptureBlock> block = feed.take(tap, until);
        if (!block) pipe.abandon(block.error().message);
        if (!block) continue;
        frames += block->frames.size();
        pipe.add(*block, until);
      }
      pipe.flush(time_into(emulation));
    }
    if (advances) continue;
    std::this_thread::sleep_for(any_pipe(&TapPipe::is_full) ? full_pipe_pause : std::min(step - due, longest_sleep));
  }
  return frames;
}

}  // namespace

std::vector<std::vector<size_t>> share_out_taps(const Emulation& emulation, const std::vector<size_t>& all) {
  std::map<size_t, std::vector<size_t>> taps_by_site;
  for (const size_t tap : all) taps_by_site[emulation.taps()[tap].site].push_back(tap);
  std::vector<std::vector<size_t>> shares;
  for (const auto& [site, taps] : taps_by_site) {
    double packets = 0;
    for (const size_t route : emulation.sites()[site].routes) packets += emulation.routes()[route].packets_per_second;
    if (packets * emulation.scenario().kept_share() <= most_packets_per_thread) {
      shares.push_back(taps);
    } else {
      for (const size_t tap : taps) shares.push_back({tap});
    }
  }
  return shares;
}

Feeder::Feeder(const emulator::EmulationPtr& emulation, const config::NetworkPtr& network,
               const packet::HashSecret& secret, const std::map<size_t, int>& pipes) {
  const auto fed = std::views::keys(pipes);
  const std::vector<std::vector<size_t>> shares = share_out_taps(*emulation, {fed.begin(), fed.end()});
  threads_playing_ = shares.size();
  for (const std::vector<size_t>& taps : shares) {
    threads_.emplace_back([=, this](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "feeder");
      std::map<size_t, TapPipe> own;
      for (size_t tap : taps)
        own.try_emplace(tap, emulation->taps()[tap], pipes.at(tap), emulation->scenario().traffic.every_frame);
      emulator::SiteFeed feed(emulation, network, secret, taps);
      const uint64_t frames = play(*emulation, feed, own, stop);

      const std::scoped_lock lock(mutex_);
      figures_.frames += frames;
      figures_.records += feed.records();
      figures_.cpu += cpu_of(pthread_self());
      for (const auto& [tap, pipe] : own) {
        if (pipe.problem().empty()) {
          figures_.worst_lag = std::max(figures_.worst_lag, pipe.worst_lag());
        } else {
          figures_.abandoned.push_back(pipe.problem());
        }
      }
      --threads_playing_;
    });
  }
}

FeedFigures Feeder::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  return figures_;
}

}  // namespace sojourn::demo
