// What has been captured and not yet sealed. All times are on the probe's own clock.
#pragma once

#include <utility>

#include "batch/slicer.h"
#include "batch/torrent_gate.h"
#include "probe/seal/capture_clock.h"
#include "probe/seal/foreigners.h"
#include "probe/seal/group_memory.h"
#include "probe/seal/health.h"
#include "probe/seal/interface_watch.h"
#include "probe/seal/passers_by.h"
#include "probe/seal/samplers.h"
#include "probe/seal/silence.h"
#include "probe/seal/stamp_queue.h"

namespace sojourn::probe {

class Intake {
 public:
  Intake(const packet::SamplerSettings& settings, size_t wire_budget_bytes, packet::CaptureKind kind, bool has_partner)
      : samplers_(settings, wire_budget_bytes),
        silence_({has_partner, kind == packet::CaptureKind::stream}),
        interfaces_(kind),
        groups_(settings.feeds.left_groups) {}

  /// `to_axis` is about what must be added to the own clock to give the axis.
  void add(const packet::CaptureBlock& block, const BlockTimes& times, Nanos shift, Nanos to_axis);
  /// Returns the time, no later than `read_through`, up to which the tap's health is known.
  [[nodiscard]] Nanos judge_silence(Nanos read_through, std::optional<Nanos> awaited_from = std::nullopt);
  /// The capture has run since then, with or without frames.
  void watch_from(Nanos time) {
    silence_.watch_from(time);
    interfaces_.watch_from(time);
  }
  void set_partnered(bool has_partner) { silence_.set_partnered(has_partner); }
  void impair(const packet::Impairment& impairment);
  void note_step(Stretch step) { steps_.push_back(step); }
  /// For the start of a batch that is about to be sealed, which after a step may overlap the last one.
  void impair_unsealed(const packet::Impairment& impairment) { health_.add(impairment); }

  [[nodiscard]] Samplers& samplers() { return samplers_; }
  [[nodiscard]] const Samplers& samplers() const { return samplers_; }
  [[nodiscard]] packet::Feeds feeds() const {
    packet::Feeds feeds = samplers_.feeds();
    feeds.left_groups = groups_.left_groups();
    return feeds;
  }
  [[nodiscard]] const Health& health() const { return health_; }
  [[nodiscard]] const GroupMemory& groups() const { return groups_; }
  [[nodiscard]] const InterfaceWatch& interfaces() const { return interfaces_; }
  [[nodiscard]] size_t samples_held() const {
    return samples_.size() + unsampled_.size() + fragments_.size() + traces_.size();
  }
  [[nodiscard]] std::optional<Nanos> next_frame();
  [[nodiscard]] uint64_t frames_too_late() const { return frames_too_late_; }
  [[nodiscard]] Nanos sealed_until() const { return sealed_until_; }

  [[nodiscard]] std::vector<packet::OutsideFrame> take_outside_frames() { return std::exchange(outside_frames_, {}); }
  void warn(std::string text) { sampled_.warnings.push_back(std::move(text)); }
  [[nodiscard]] std::vector<std::string> take_warnings() { return std::exchange(sampled_.warnings, {}); }
  [[nodiscard]] const Foreigners& foreigners() const { return foreigners_; }
  [[nodiscard]] Foreigners& foreigners() { return foreigners_; }
  [[nodiscard]] std::vector<batch::PassingPath> passing() const { return passers_by_.at(tamed(sealed_until_)); }
  void drop_before(Nanos time);
  /// Moves all that lies within `header.clock` into the header and the result, which is valid until the next add().
  /// What lies before it is dropped.
  [[nodiscard]] std::span<const packet::Sample> take(batch::Header& header);
  /// The rest of what the last take() was for. It is valid as long.
  [[nodiscard]] batch::Sidelights take_sidelights();
  /// Whether the clock stepped before `end`. Forgets the steps that are over by then.
  [[nodiscard]] bool take_steps(Nanos end);
  /// How far off the stamps of the last take()'s `samples` may be. Forgets the strays that lie before its end.
  [[nodiscard]] Nanos take_strays(std::span<const packet::Sample> samples);

 private:
  void count_directions(std::span<Tick> ticks);
  void add_run(std::span<const packet::Frame> frames, Nanos shift, bool in_order, Nanos to_axis);
  /// `ticks` are those of `frames`.
  void sample(std::span<const packet::Frame> frames, std::span<const Tick> ticks, Nanos shift);
  void listen_for_hellos(std::span<const packet::Frame> frames, Nanos shift);
  void keep_ticks(std::span<const Tick> ticks, Nanos shift);
  /// Gives the busy directions' counts a time.
  void end_spell();
  /// The same for their places, which are too many to sum up more than once a slot.
  void end_round();

  Samplers samplers_;
  SilenceWatch silence_;
  std::optional<config::SiteId> last_sender_;  // Of the samples that it has been told of.
  InterfaceWatch interfaces_;
  Health health_;
  Foreigners foreigners_;
  GroupMemory groups_;
  PassersBy passers_by_;
  batch::TorrentGate torrents_;
  StampQueue<packet::Sample> samples_;
  StampQueue<Tick> ticks_;
  StampQueue<Tick> unjudged_ticks_;
  std::vector<Stretch> steps_;
  StampQueue<Stray> strays_;
  StampQueue<packet::LaneFrame> lane_frames_;
  StampQueue<packet::PlaceFrames> place_frames_;
  StampQueue<packet::Sample> unsampled_;
  StampQueue<packet::FragmentFrame> fragments_;
  StampQueue<packet::Trace> traces_;
  StampQueue<packet::TunnelFrame> tunnel_frames_;
  StampQueue<packet::SteadyFrames> steady_frames_;
  StampQueue<packet::SpecimenFrame> specimens_;
  std::optional<Stretch> spell_;  // Of the frames that the samplers have not summed up.
  std::optional<Stretch> round_;  // Of those whose places they have not.
  packet::Sampled sampled_;       // Holds only warnings between calls.
  std::vector<Tick> run_ticks_;
  std::vector<packet::OutsideFrame> outside_frames_;
  uint64_t frames_too_late_ = 0;
  size_t frames_listened_to_ = 0;
  std::optional<Nanos> sealed_from_;
  Nanos sealed_until_ = Nanos::min();
  Level level_ = levels_of_this_release().newest;  // Of the batch that ends then.
};

}  // namespace sojourn::probe
