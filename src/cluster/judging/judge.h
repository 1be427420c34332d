// Feeds a matcher from the input store and asks it for verdicts. This is the part that runs off the loop.
#pragma once

#include <mutex>
#include <set>

#include "cluster/commit/finding.h"
#include "cluster/judging/contents.h"
#include "match/matcher.h"

namespace sojourn::cluster {

/// Questions of one era, in order of time, with a copy of all that is needed to answer them.
struct Docket {
  Era era;
  std::vector<Question> questions;
  boost::unordered_flat_map<config::SiteId, SiteInputPtr> input;
  match::ReviewsPtr reviews;
  match::OpenReview open_review = match::OpenReview::await;
  bool scouts = false;  ///< Its findings are to have notices and contents.
  /// A second that is sure enough to wait for the review of a probe that was out of touch is only scouted until then.
  bool defers_to_reviews = false;
  std::vector<Skim> skims;
  RangeSet unread;                    ///< Its seconds that have input which no job has scouted.
  size_t most_read_bytes = SIZE_MAX;  ///< hear() answers no question that needs more, not even the first.
};

struct Findings {
  std::vector<Finding> findings;  ///< For the first questions, as far as the budget went.
  std::vector<store::Holding> missing;
  bool damaged = false;
  size_t bytes_read = 0;
  size_t bytes_held = 0;  ///< By the judge, afterwards.
  std::vector<match::TapNotice> notices;
  Contents contents;
};

/// Verdicts take long to free, and mostly die on the loop. They wait here for the next job. Any thread may call.
class Bin {
 public:
  void add(const match::Verdict* verdict);
  void empty_out();

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<const match::Verdict>> verdicts_;
};

/// Keeps what it has read for the next docket. One thread at a time may use it.
class Judge {
 public:
  /// With no `bin`, its verdicts are freed where they die.
  Judge(store::InputStore& store, Shard shard, std::weak_ptr<Bin> bin = {})
      : store_(store), shard_(shard), bin_(std::move(bin)) {}
  Judge(Judge&&) = delete;  // Its matcher calls it back.

  /// Forgets nothing by itself.
  [[nodiscard]] Findings hear_live(const Docket& docket);
  /// Forgets input as it passes it. Stops between two seconds once it has read `budget_bytes` and twice what the first
  /// second took, once its findings are that large, or after `most_seconds`.
  [[nodiscard]] Findings hear(const Docket& docket, size_t budget_bytes, size_t most_seconds = SIZE_MAX);
  /// Only the skims, of which it keeps nothing.
  [[nodiscard]] Findings skim(const Docket& docket);
  void forget_before(Slot slot);
  /// Of the input and joins that it holds.
  [[nodiscard]] size_t bytes() const { return matcher_ ? matcher_->bytes() : 0; }

 private:
  void prepare(const Docket& docket);
  void start_afresh(const Docket& docket, match::Reread reread);
  SharedBytes reread(const batch::Header& header, config::SiteId peer, batch::Direction direction);
  void update_gaps(config::ProbeId probe, const Usable& usable);
  /// Returns whether anything was added.
  bool feed(const Docket& docket, config::Lane lane, auto slots_of, Findings& findings);
  /// Calls `take` with each of the probe's batches among `slots` that can be read.
  void read(const std::pair<config::ProbeId, Usable>& probe, const RangeSet& slots, Findings& findings, auto take);
  void add(const store::Part& part);
  void skim(const Docket& docket, Slot kept_from, Findings& findings);
  void note_version(const batch::Header& header);
  /// Calls `ask` until the matcher has all that its answer awaits, or all that there is.
  auto with_input(const Docket& docket, const Question& question, auto ask, bool& reads_wide, Findings& findings);
  /// Of the lane's probes, in any of these slots.
  [[nodiscard]] std::vector<config::ProbeId> out_of_touch(config::Lane lane, SlotRange slots) const;
  /// Those whose reviews the question is to wait for, without being judged.
  [[nodiscard]] std::vector<config::ProbeId> deferred_to(const Docket& docket, const Question& question) const;
  [[nodiscard]] Finding answer(const Docket& docket, const Question& question, Findings& findings);

  store::InputStore& store_;
  Shard shard_;
  std::weak_ptr<Bin> bin_;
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
  size_t most_read_bytes_ = SIZE_MAX;
  Slot forgotten_before_ = earliest_slot;
};

}  // namespace sojourn::cluster
