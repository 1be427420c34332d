#include "results/episodes/find.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace sojourn::results {
namespace {

/// Among a billion seconds of thin paths a day, chance does lose three samples in a row.
constexpr uint64_t least_lost_in_an_outage = 4;
/// A tap shows its fault only in seconds with a missing packet, and a clock only in those with a timed one.
constexpr Second longest_lull = 10;

Episode episode_of(const Outage& outage, const Trace& trace) {
  Episode episode{Trouble::outage, outage.begin, outage.end, outage.quiet_until};
  for (auto loss = std::ranges::lower_bound(trace.losses, outage.begin, {}, &Trace::Loss::time);
       loss != trace.losses.end() && loss->time < outage.end; ++loss) {
    episode.sent += loss->sent;
    episode.lost += loss->lost;
  }
  return episode;
}

void add_outages(const Trace& trace, const Reckoning& time, std::vector<Episode>& episodes) {
  for (const Outage& outage : time.outages) {
    const auto loss = std::ranges::lower_bound(trace.losses, outage.begin, {}, &Trace::Loss::time);
    if (outage.may_be_chance && loss != trace.losses.end() && loss->one_in != 1) continue;
    if (const Episode episode = episode_of(outage, trace); episode.lost >= least_lost_in_an_outage)
      episodes.push_back(episode);
  }
}

/// Only after bursts have been sought, or the lone tries between an outage's parts would pass for one.
void keep_shown_parts(const Trace& trace, const Reckoning& time, std::vector<Episode>& outages) {
  RangeSet whole;
  for (const Episode& outage : std::exchange(outages, {})) whole |= SlotRange{outage.start, outage.end};
  if (whole.empty()) return;
  for (const Outage& part : time.shown) {
    if (const Episode episode = episode_of(part, trace); whole.contains(part.begin) && episode.lost > 0)
      outages.push_back(episode);
  }
}

/// The losses outside the outages, which are in order. An outage seldom fills its first and last second.
std::vector<Trace::Loss> losses_outside(std::span<const Episode> outages, const Trace& trace) {
  std::vector<Trace::Loss> losses;
  for (auto next = outages.begin(); const Trace::Loss& loss : trace.losses) {
    while (next != outages.end() && next->quiet_until < loss.time) ++next;
    if (next == outages.end() || loss.time < next->start - 1) losses.push_back(loss);
  }
  return losses;
}

/// Heavy loss takes all of a thin path's packets in some seconds. As outages, those would cut it into pieces.
void drop_outages_of_bursts(const Trace& trace, const Volumes& volumes, std::vector<Episode>& outages) {
  constexpr uint64_t least_lost_between = 10;
  if (outages.empty()) return;
  const std::vector<Trace::Loss> outside = losses_outside(outages, trace);
  const auto sum_of = [](std::span<const Trace::Loss> losses, const Episode& burst) {
    Episode sum;
    for (auto loss = std::ranges::lower_bound(losses, burst.start, {}, &Trace::Loss::time);
         loss != losses.end() && loss->time < burst.end; ++loss) {
      sum.sent += loss->sent;
      sum.lost += loss->lost;
    }
    return sum;
  };
  for (Episode burst : find_loss_bursts(trace.losses, volumes, trace)) {
    const Episode between = sum_of(outside, burst);
    if (burst.suspected || between.lost < least_lost_between) continue;
    burst.sent = between.sent + burst.sent - std::min(burst.sent, sum_of(trace.losses, burst).sent);
    burst.lost = between.lost;
    std::erase_if(outages, [&](const Episode& outage) {
      return outage.start >= burst.start && outage.end <= burst.end && could_explain(burst, outage, 1);
    });
  }
}

/// A second with no loss has no count of its own, so it is taken to have had as many packets as the rest of its minute.
std::optional<double> weighed_loss(const Episode& episode, const Trace& trace) {
  if (episode.lost == episode.sent) return 1;
  double sent = 0;
  double lost = 0;
  const auto first = std::ranges::upper_bound(trace.volumes, episode.start, {}, &Trace::Volume::end);
  for (const Trace::Volume& minute : std::span(first, trace.volumes.end())) {
    if (minute.begin >= episode.end) break;
    if (minute.packets == 0) return std::nullopt;
    auto clean_packets = static_cast<double>(minute.packets);
    Second clean_seconds = minute.end - minute.begin;
    Second clean_inside = std::min(minute.end, episode.end) - std::max(minute.begin, episode.start);
    auto loss = std::ranges::lower_bound(trace.losses, minute.begin, {}, &Trace::Loss::time);
    for (; loss != trace.losses.end() && loss->time < minute.end; ++loss) {
      const double packets = static_cast<double>(loss->sent) * loss->one_in;
      clean_packets -= packets;
      --clean_seconds;
      if (loss->time < episode.start || loss->time >= episode.end) continue;
      --clean_inside;
      sent += packets;
      lost += static_cast<double>(loss->lost) * loss->one_in;
    }
    // In an outage, the other seconds were silent.
    if (episode.trouble == Trouble::loss && clean_seconds > 0)
      sent += std::max(clean_packets, 0.0) * static_cast<double>(clean_inside) / static_cast<double>(clean_seconds);
  }
  return sent > 0 ? std::optional(lost / sent) : std::nullopt;
}

/// `episodes` are outages and bursts, which say more.
void add_suspected_outages(const Reckoning& time, std::vector<Episode>& episodes) {
  RangeSet known;
  for (const Episode& one : episodes) known |= SlotRange{one.start, std::max(one.end, one.quiet_until)};
  for (const SlotRange& spell : time.vanishings) {
    if (!known.overlaps(spell))
      episodes.push_back({.trouble = Trouble::outage, .start = spell.begin, .end = spell.end, .suspected = true});
  }
}

/// The outages of single watches, as when a filter blocks them. `episodes` are the path's outages and bursts.
std::vector<Episode> outages_of_watches(const Timeline& timeline, std::span<const Episode> episodes) {
  RangeSet path_down;
  for (const Episode& one : episodes) {
    if (one.trouble == Trouble::outage) path_down |= SlotRange{one.start - 1, std::max(one.end, one.quiet_until) + 1};
  }
  std::vector<Episode> outages;
  for (const WatchedSeconds& watch : timeline.watches()) {
    for (const Outage& shown : watch.failures.empty() ? std::vector<Outage>() : timeline.of(watch).reckon().shown) {
      Episode outage{.trouble = Trouble::outage,
                     .start = shown.begin,
                     .end = shown.end,
                     .quiet_until = shown.quiet_until,
                     .watch = watch.id};
      for (auto second = std::ranges::lower_bound(watch.failures, shown.begin, {}, &WatchedSeconds::Failure::time);
           second != watch.failures.end() && second->time < shown.end; ++second) {
        if (path_down.contains(second->time)) continue;
        outage.sent += second->sent;
        outage.lost += second->lost;
      }
      const auto explains_it = [&](const Episode& burst) {
        return burst.trouble == Trouble::loss && burst.start < outage.end && outage.start < burst.end &&
               could_explain(burst, outage, 1);
      };
      if (outage.lost < least_lost_in_an_outage || std::ranges::any_of(episodes, explains_it)) continue;
      outage.loss_share = static_cast<double>(outage.lost) / static_cast<double>(outage.sent);
      outages.push_back(outage);
    }
  }
  return outages;
}

/// Trouble seldom fills its first and last second, so some of its loss falls in the seconds around it. Of their samples
/// it takes as many as keep its share lost. `episodes` are outages and bursts.
void add_edges(const Trace& trace, std::vector<Episode>& episodes) {
  RangeSet taken;
  for (const Episode& episode : episodes) taken |= SlotRange{episode.start, episode.end};
  for (Episode& episode : episodes) {
    const double samples_per_loss = static_cast<double>(episode.sent) / static_cast<double>(episode.lost);
    auto loss = std::ranges::lower_bound(trace.losses, episode.start - 1, {}, &Trace::Loss::time);
    for (; loss != trace.losses.end() && loss->time <= std::max(episode.end, episode.quiet_until); ++loss) {
      if (taken.contains(loss->time)) continue;
      taken |= SlotRange{loss->time, loss->time + 1};
      episode.sent += std::min<uint64_t>(std::llround(loss->lost * samples_per_loss), loss->sent);
      episode.lost += loss->lost;
      (loss->time < episode.start ? episode.lost_before : episode.lost_after) = true;
    }
  }
}

/// Captures do not all begin and end in the same second. They are taken to have ended if the path has no later sample
/// in the time that may still change an episode.
bool is_a_ragged_end(const Trace::Fault& fault, const Trace& trace) {
  if (fault.cause.reason != Reason::not_capturing || fault.end - fault.begin > longest_lull) return false;
  const auto later = std::ranges::upper_bound(trace.volumes, fault.end + 1, {}, &Trace::Volume::end);
  return later == trace.volumes.end() || later->begin >= settled_by(fault.end) ||
         fault.begin <= trace.volumes.front().begin + 1;
}

void add_blind_taps(const Trace& trace, std::vector<Episode>& episodes) {
  for (const Trace::Fault& fault : trace.faults) {
    if (fault.cause.reason == Reason::clock_uncertain || is_a_ragged_end(fault, trace)) continue;
    Episode* const last = episodes.empty() ? nullptr : &episodes.back();
    if (last != nullptr && last->cause == fault.cause && fault.begin - last->end <= longest_lull) {
      last->end = fault.end;
    } else {
      episodes.push_back({.trouble = Trouble::blind_tap, .start = fault.begin, .end = fault.end, .cause = fault.cause});
    }
  }
}

/// A degraded stretch, once for each end that was at fault in it. Evidence takes a moment to single out one of two
/// ends, and seconds that are not final have no suspects, so the first and last to be named take in those.
std::vector<Episode> by_suspect(const Episode& stretch, const Trace& trace) {
  struct Share {
    SlotRange span{latest_slot, earliest_slot};
    Second seconds = 0;
  };
  std::map<match::Cause, Share> shares;
  for (const Trace::Fault& fault : trace.faults) {
    const SlotRange part{std::max(fault.begin, stretch.start), std::min(fault.end, stretch.end)};
    if (fault.cause.reason != Reason::clock_uncertain || part.end <= part.begin) continue;
    Share& share = shares[fault.cause];
    share.span = {std::min(share.span.begin, part.begin), std::max(share.span.end, part.end)};
    share.seconds += part.end - part.begin;
  }
  std::vector<Episode> episodes;
  SlotRange named{latest_slot, earliest_slot};
  for (const auto& [cause, share] : shares) {
    if (cause.probe.empty() && shares.size() > 1 && share.seconds <= longest_lull) continue;
    episodes.push_back(
        {.trouble = Trouble::bad_clock, .start = share.span.begin, .end = share.span.end, .cause = cause});
    named = {std::min(named.begin, share.span.begin), std::max(named.end, share.span.end)};
  }
  if (episodes.empty()) return {stretch};
  for (Episode& episode : episodes) {
    if (episode.start == named.begin) episode.start = stretch.start;
    if (episode.end == named.end) episode.end = stretch.end;
  }
  return episodes;
}

void add_bad_clocks(const Trace& trace, const Volumes& volumes, std::vector<Episode>& episodes) {
  std::vector<Episode> stretches;
  for (bool open = false; const Trace::Level& level : trace.levels) {
    if (level.degraded && !(open && level.begin - stretches.back().end <= longest_silence))
      stretches.push_back({.trouble = Trouble::bad_clock, .start = level.begin});
    open = level.degraded;
    if (open) stretches.back().end = level.end;
  }
  for (const Episode& stretch : stretches) {
    for (Episode& episode : by_suspect(stretch, trace)) {
      episode.sent = static_cast<uint64_t>(volumes.between(episode.start, episode.end));
      episodes.push_back(std::move(episode));
    }
  }
}

/// The time in which the row's ends contradicted each other, degraded or not. It is `suspected`: no trouble by itself,
/// but it says who is to blame for that of other rows.
void add_disputes(const Trace& trace, std::vector<Episode>& episodes) {
  const match::Cause dispute{Reason::clock_uncertain, ""};
  for (bool is_first = true; const Trace::Fault& fault : trace.faults) {
    if (fault.cause != dispute) continue;
    if (std::exchange(is_first, false) || fault.begin - episodes.back().end > longest_lull)
      episodes.push_back({.trouble = Trouble::bad_clock, .start = fault.begin, .cause = dispute, .suspected = true});
    episodes.back().end = fault.end;
  }
}

}  // namespace

Volumes::Volumes(std::span<const Trace::Volume> minutes) : minutes_(minutes), sums_(1) {
  sums_.reserve(minutes.size() + 1);
  for (const Trace::Volume& minute : minutes) sums_.push_back(sums_.back() + static_cast<double>(minute.sent));
}

double Volumes::before(Second time) const {
  const auto minute = std::ranges::upper_bound(minutes_, time, {}, &Trace::Volume::end);
  const double whole = sums_[minute - minutes_.begin()];
  if (minute == minutes_.end() || time <= minute->begin) return whole;
  return whole + static_cast<double>(minute->sent) * static_cast<double>(time - minute->begin) /
                     static_cast<double>(minute->end - minute->begin);
}

// By Chernoff's bound, since an outage's seconds may have delivered a quarter of their samples. A run can begin in
// each second that has a sample.
bool could_explain(const Episode& loss, Episode outage, size_t paths) {
  constexpr double least_chance = 1e-4;
  // It has no samples, but at least so many packets vanished.
  if (outage.suspected) {
    outage.sent = outage.lost = least_vanished * std::max<Second>((outage.end - outage.start) / vanishing_span, 1);
  }
  const double share = loss.loss_share.value_or(static_cast<double>(loss.lost) / static_cast<double>(loss.sent));
  const auto all = static_cast<double>(outage.sent);
  const auto log_chance = [all](uint64_t some, double each) {
    const auto count = static_cast<double>(some);
    return some == 0 ? 0 : count * std::log(each * all / count);
  };
  const double tries = static_cast<double>(paths) * static_cast<double>(loss.end - loss.start) *
                       std::min(all / static_cast<double>(outage.end - outage.start), 1.0);
  return tries * std::exp(log_chance(outage.lost, share) + log_chance(outage.sent - outage.lost, 1 - share)) >=
         least_chance;
}

std::vector<Episode> find_episodes(const Trace& trace, const Timeline& timeline) {
  const Volumes volumes(trace.volumes);
  std::vector<Episode> episodes;
  const Reckoning time = timeline.reckon();
  add_outages(trace, time, episodes);
  drop_outages_of_bursts(trace, volumes, episodes);
  const std::vector<Episode> bursts = find_loss_bursts(losses_outside(episodes, trace), volumes, trace);
  keep_shown_parts(trace, time, episodes);
  std::ranges::remove_copy_if(bursts, std::back_inserter(episodes), &Episode::suspected);
  for (Episode& episode : episodes) episode.loss_share = weighed_loss(episode, trace);
  add_edges(trace, episodes);
  add_suspected_outages(time, episodes);
  std::ranges::move(outages_of_watches(timeline, episodes), std::back_inserter(episodes));
  std::ranges::move(find_added_delay(trace, volumes), std::back_inserter(episodes));
  add_blind_taps(trace, episodes);
  add_bad_clocks(trace, volumes, episodes);
  add_disputes(trace, episodes);
  std::ranges::move(find_moves(timeline.states()), std::back_inserter(episodes));
  // These have no share lost: they were picked for having a high one.
  std::ranges::copy_if(bursts, std::back_inserter(episodes), &Episode::suspected);
  return episodes;
}

}  // namespace sojourn::results
