#include "cluster/gaps/frameless.h"

#include <ranges>

namespace sojourn::cluster {
namespace {

constexpr Nanos first_grace = 4s;
/// When one late writer begins, the others are probably about to. Seconds that can still be final in time wait briefly
/// for them, and older ones longer.
constexpr Nanos live_grace = 5s;
constexpr Nanos old_grace = 30s;
constexpr Nanos live_time = 10s;

}  // namespace

bool FramelessStreams::note_runs(config::ProbeId probe, const Runs& runs, Nanos now) {
  const auto current = current_run(runs);
  if (current == runs.end() || !current->second.gaps.contains(batch::frameless_reason)) {
    streams_.erase(probe);
    return false;
  }
  const bool has_begun = current->second.gaps.size() > 1;  // Its first frame brings a gap for good.
  const Stream fresh{current->first, now, has_begun};
  Stream& stream = streams_.try_emplace(probe, fresh).first->second;
  if (stream.incarnation != fresh.incarnation) stream = fresh;
  return has_begun && note_batch(probe, fresh.incarnation, now);
}

bool FramelessStreams::note_batch(config::ProbeId probe, uint64_t incarnation, Nanos now) {
  const auto stream = streams_.find(probe);
  if (stream == streams_.end() || stream->second.incarnation != incarnation ||
      std::exchange(stream->second.begun, true))
    return false;
  last_beginning_ = now;
  return true;
}

bool FramelessStreams::holds(config::ProbeId probe) const {
  const auto stream = streams_.find(probe);
  return stream != streams_.end() && !stream->second.begun;
}

/// A stage's taps cannot all be standbys. A lone one has done this waiting itself, before it declared anything.
bool FramelessStreams::awaits_whole_stage(config::ProbeId probe, const NetworkTimeline& timeline, Nanos now) const {
  const config::Probe* own = timeline.probe(probe);
  if (own == nullptr || now - streams_.at(probe).noticed_at >= batch::writer_patience) return false;
  auto partners = timeline.sites().at(own->site) | std::views::filter([&](config::ProbeId id) {
                    const config::Probe* other = timeline.newest()->probe(id);
                    return other != nullptr && config::are_partners(*own, *other);
                  });
  return !partners.empty() && std::ranges::all_of(partners, [this](config::ProbeId id) { return holds(id); });
}

RangeSet FramelessStreams::closed_by(config::ProbeId probe, const Run& run, const NetworkTimeline& timeline, Nanos now,
                                     Slot present) const {
  if (awaits_whole_stage(probe, timeline, now)) return {};
  const Nanos since = last_beginning_ ? now - *last_beginning_ : old_grace;
  if (now - streams_.at(probe).noticed_at < first_grace || since < live_grace) return {};
  const RangeSet& declared = run.gaps.at(batch::frameless_reason);
  return since < old_grace ? declared - SlotRange{earliest_slot, present - (since + live_time) / slot_length}
                           : declared;
}

}  // namespace sojourn::cluster
