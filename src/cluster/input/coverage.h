// Decides what input a verdict may rest on. Neither a loss nor a final row can be taken back, so a batch counts only
// once it is on two disks, and a gap only once no batch can be hiding behind it.
#pragma once

#include "cluster/gaps/frameless.h"
#include "cluster/gaps/step_guard.h"
#include "cluster/input/intake.h"
#include "cluster/input/probe_liveness.h"

namespace sojourn::cluster {

/// One probe's input, for one shard.
struct Usable {
  /// By incarnation. A slot counts from one run only.
  boost::container::small_vector<std::pair<uint64_t, RangeSet>, 1> runs;
  RangeSet batches;              ///< The union of those.
  std::vector<batch::Gap> gaps;  ///< They overlap neither each other nor any batch.
  RangeSet covered;              ///< Batches and gaps.
  RangeSet known;                ///< Batches on any disk, which is what opens a second.
  RangeSet replayed;             ///< Those of a capture that is replayed after a loss, which may lie below a floor.
  /// No later slot has ever counted as covered, at any replica. An earlier one may have, even if it does not now.
  Slot claimed_through = earliest_slot;
  bool fleeting = false;    ///< It changes with time alone.
  bool may_resume = false;  ///< Its term has ended with all live streams, and its next run may be out of reach.
  SlotRange term;           ///< See term.h.

  bool operator==(const Usable&) const = default;
};

/// One site's input, for one shard.
struct SiteInput {
  std::vector<std::pair<config::ProbeId, Usable>> probes;  ///< In the order of NetworkTimeline::sites().
  NetworkTimelinePtr timeline;
};
using SiteInputPtr = std::shared_ptr<const SiteInput>;

class Coverage {
 public:
  /// What holds for all of a shard's probes at one moment.
  struct Vantage {
    Shard shard = 0;
    bool lone = false;
    ShardSet alike = 0;  ///< The shards with the same replicas, in the same condition.
    boost::container::small_vector<const Peer*, replicas_per_shard> others;
    /// Every batch that was acknowledged before this, on the steady clock, is known here.
    Nanos sure_through{};
    Slot sure_slot = 0;  ///< The same moment on the axis.
    Nanos now{};
  };

  Coverage(const Loop& loop, Agreement& agreement, Peers& peers, Intake& intake, ProbeRuns& probe_runs,
           const ProbeLiveness& liveness);

  [[nodiscard]] Vantage vantage(Shard shard) const;
  /// The same pointer for as long as the input is the same, and then it costs next to nothing. The reference is valid
  /// until the next call.
  [[nodiscard]] const SiteInputPtr& site(const Vantage& vantage, config::SiteId id) const;

 private:
  /// One answer of site(), which serves all shards that would get the same.
  struct View {
    ShardSet shards = 0;
    SiteInputPtr input;
    bool fleeting = false;
    Nanos made_at{};
    uint64_t epoch = 0;
    uint64_t stale_probes = 0;  ///< A bit for each index, modulo 64.
    Nanos renewed_at{};
  };
  struct Place {
    std::vector<View>* views = nullptr;
    uint64_t bit = 0;
  };

  [[nodiscard]] Usable usable(const Vantage& vantage, config::ProbeId probe) const;
  void allow_for_loss(Usable& usable, config::ProbeId probe, const LostTime& lost) const;
  void follow_timeline();
  void follow_peers();
  void note_change(config::ProbeId probe, ShardSet shards);
  void renew(View& view, const Vantage& vantage, config::SiteId id) const;
  [[nodiscard]] ShardSet held_alike(const Vantage& vantage, config::ProbeId probe) const;
  void add_gaps(Usable& usable, const Vantage& vantage, config::ProbeId probe, RangeSet& taken) const;
  /// The slots that the probe may yet fill from another data folder than that of its current run.
  [[nodiscard]] RangeSet left_to_other_copies(config::ProbeId probe, const Runs& runs, bool& fleeting) const;
  /// Whether no probe has reported for long after `ended`, and none does now.
  [[nodiscard]] bool is_all_over(const Vantage& vantage, Slot ended) const;
  /// Where the ending that `run` declared from `from` stops.
  [[nodiscard]] Slot end_of_ending(const Vantage& vantage, config::ProbeId probe, const Runs::value_type& ended,
                                   Slot from) const;
  /// Vantage::sure_slot, as far as the probes' batches agree.
  [[nodiscard]] Slot borne_out(const Vantage& vantage, config::ProbeId probe) const;
  [[nodiscard]] Slot claimed_through(config::ProbeId probe, const RangeSet& known) const;
  [[nodiscard]] RangeSet paused_slots(const Vantage& vantage) const;
  /// Whether the probe has come back after its input ended, with batches that were old by then.
  [[nodiscard]] bool replays(config::ProbeId probe) const;

  const Loop& loop_;
  const Agreement& agreement_;
  const Peers& peers_;
  const Intake& intake_;
  const ProbeRuns& probe_runs_;
  const ProbeLiveness& liveness_;
  NetworkTimelinePtr timeline_;
  FramelessStreams frameless_;
  Slot newest_known_ = intake_.newest_slot();  // On any disk, since this one may be full.
  Nanos newest_known_at_ = loop_.steady_now();
  mutable bool is_any_offered_ = false;
  mutable Nanos offers_checked_at_{};
  mutable StepGuard step_guard_;
  mutable std::optional<bool> any_replays_;  // Worked out when first needed after each comeback.
  mutable boost::unordered_flat_map<config::SiteId, std::vector<View>> views_;
  boost::unordered_flat_map<config::ProbeId, boost::container::small_vector<Place, 1>> places_;
  std::vector<std::pair<bool, ShardSet>> peer_standings_;  // Whether each is in reach, and where it is intact.
  uint64_t epoch_ = 1;                                     // Grows with whatever can change any probe's input.
};

}  // namespace sojourn::cluster
