// Feeds a matcher from the input store and asks it for verdicts. This is the part that runs off the loop.
#pragma once

#include <set>

#include "cluster/commit/finding.h"
#include "cluster/judging/contents.h"
#include "cluster/judging/shelf.h"
#include "cluster/schedule/job_queue.h"
#include "match/matcher.h"

namespace sojourn::cluster {

/// Questions of one era, in order of time, with a copy of all that is needed to answer them.
struct Docket {
  Era era;
  std::vector<Question> questions;
  boost::unordered_flat_map<config::SiteId, SiteInputPtr> input;
  match::ReviewsPtr reviews;
  RangeSet scouted;  ///< These seconds are scouted before they are judged.
  /// These are not judged while the review of a probe that was out of touch in them is open.
  RangeSet deferrable;
  /// The input and joins of seconds from this one on are kept, and so are those of questions that do not settle. If it
  /// is unset, input is forgotten as it is passed.
  std::optional<Second> kept_from;
  size_t most_read_bytes = SIZE_MAX;  ///< No question that needs more is answered, not even the first.
};

using AwaitedSlots = std::vector<std::pair<config::ProbeId, Slot>>;

/// What a question would have to wait for to get further.
struct Waits {
  AwaitedSlots verdict;  ///< Any of these.
  AwaitedSlots scouts;
  bool is_unreadable = false;  ///< Some of its input has come, and could not be read.
};

struct Findings {
  std::vector<Finding> findings;  ///< For the first questions, as far as the time or the budget went.
  std::vector<Waits> waits;       ///< For each of those.
  std::vector<store::Holding> missing;
  bool damaged = false;
  size_t bytes_read = 0;  ///< From the disk.
  std::vector<match::TapNotice> notices;
  Contents contents;  ///< Of the batches that were read from the disk.
};

/// Reads batches for their contents. It leaves them on the shelf for the lanes.
[[nodiscard]] Findings skim(store::InputStore& store, Shard shard, std::span<const Skim> skims, Shelf& shelf,
                            const IsTimeUp& is_time_up);

/// Keeps what it has read for the next docket. One thread at a time may use it.
class Judge {
 public:
  /// The one lane that it will be asked about.
  struct Seat {
    config::Lane lane;
    std::shared_ptr<Shelf> shelf;
    bool leaves_slices = false;  ///< Another judge of the lane will come for them.
  };

  /// With no `seat` it takes in all of the shard's lanes.
  Judge(store::InputStore& store, Shard shard, std::optional<Seat> seat = {})
      : store_(store), shard_(shard), seat_(std::move(seat)) {}
  Judge(Judge&&) = delete;  // Its matcher calls it back.

  /// Stops when the time is up, but not before it has got somewhere. If the docket keeps nothing, that may be no more
  /// than reading some of the input, which the next call then has.
  [[nodiscard]] Findings work(const Docket& docket, const IsTimeUp& is_time_up);
  /// For a reader. Stops between two seconds once it has read `budget_bytes` and twice what the first second took, or
  /// once its findings are that large.
  [[nodiscard]] Findings hear(const Docket& docket, size_t budget_bytes);
  /// Of the input and joins that it holds.
  [[nodiscard]] size_t bytes() const { return matcher_ ? matcher_->bytes() : 0; }

 private:
  void prepare(const Docket& docket);
  void start_afresh(const Docket& docket, match::Reread reread);
  void keep_from(const Era& era, Second second);
  SharedBytes reread(const batch::Header& header, batch::Peer peer, batch::Direction direction);
  void update_gaps(config::ProbeId probe, const Usable& usable);
  /// Returns whether anything was added.
  bool feed(const Docket& docket, config::Lane lane, auto slots_of, Findings& findings);
  [[nodiscard]] std::optional<store::Part> fetch(const store::BatchId& id, config::SiteId site, uint32_t position,
                                                 Findings& findings);
  void add(const store::Part& part);
  void note_version(const batch::Header& header);
  /// Calls `ask` until the matcher has all that its answer awaits, or all that there is.
  auto with_input(const Docket& docket, const Question& question, auto ask, Findings& findings);
  /// Of the lane's probes, in any of these slots.
  [[nodiscard]] std::vector<config::ProbeId> out_of_touch(config::Lane lane, SlotRange slots) const;
  /// Those whose reviews the question is to wait for, without being judged.
  [[nodiscard]] std::vector<config::ProbeId> deferred_to(const Docket& docket, const Question& question) const;
  /// Returns false, and adds no finding, if it had to stop reading.
  bool answer(const Docket& docket, const Question& question, Findings& findings);
  [[nodiscard]] Finding finding_of(const Docket& docket, const Question& question, match::Judgement judgement) const;

  store::InputStore& store_;
  Shard shard_;
  std::optional<Seat> seat_;
  config::NetworkPtr network_;
  uint64_t version_ = 0;  // Of that file.
  SlotRange era_slots_;
  std::set<uint64_t> superseded_;  // The earlier versions that the matcher has been told of.
  NetworkTimelinePtr timeline_;
  std::optional<match::Matcher> matcher_;
  std::map<store::BatchId, store::Part> reread_;  // For the question in hand, which asks for both directions.
  bool misled_ = false;                           // The matcher has asked again for a slice that is damaged or gone.
  boost::unordered_flat_map<config::ProbeId, RangeSet> loaded_;
  boost::unordered_flat_map<config::ProbeId, RangeSet> out_of_touch_;  // The slots in which each was.
  boost::unordered_flat_map<config::ProbeId, std::vector<batch::Gap>> gaps_;
  Slot forgotten_before_ = earliest_slot;
  std::function<bool(const Findings&)> must_stop_reading_;  // For the docket in hand.
  bool has_stopped_reading_ = false;
};

}  // namespace sojourn::cluster
