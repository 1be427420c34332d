// Feeds a matcher from the input store and asks it for verdicts. This is the part that runs off the loop.
#pragma once

#include <mutex>

#include "cluster/coverage.h"
#include "match/matcher.h"

namespace sojourn::cluster {

using VerdictPtr = std::shared_ptr<const match::Verdict>;

struct Question {
  Second second = 0;
  uint32_t lane_index = 0;  ///< Among the shard's lanes in the atlas.
  config::Lane lane;
  match::SegmentSet wanted = 0;
};

/// Questions of one era, in order of time, with a copy of all that is needed to answer them.
struct Docket {
  Era era;
  std::vector<Question> questions;
  std::map<config::ProbeId, Usable> input;
};

struct Finding {
  Question question;
  match::SegmentSet settled = 0;
  std::array<VerdictPtr, 2> verdicts;  ///< Null where there is no row and nothing to commit.
  bool reads_wide = false;             ///< It waits for input beyond the usual reach.
  bool waits_in_full = false;  ///< What is unsettled looks lost, so it is no use asking again before the loss wait.
  std::array<std::string, 2> clock_blame;
};

struct Findings {
  std::vector<Finding> findings;  ///< For the first questions, as far as the budget went.
  std::vector<store::Holding> missing;
  bool damaged = false;
  size_t bytes_read = 0;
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

  /// Stops between two seconds once it has read `budget_bytes`, and twice what the first second took.
  [[nodiscard]] Findings hear(const Docket& docket, size_t budget_bytes);
  void forget_before(Slot slot);

 private:
  void update_gaps(const Docket& docket);
  /// Returns whether anything was added.
  bool feed(const Docket& docket, config::Lane lane, SlotRange slots, Findings& findings);
  bool feed(config::ProbeId probe, const Usable& usable, SlotRange slots, Findings& findings);
  [[nodiscard]] Finding answer(const Docket& docket, const Question& question, Findings& findings);

  store::InputStore& store_;
  Shard shard_;
  std::weak_ptr<Bin> bin_;
  config::NetworkPtr network_;
  std::optional<match::Matcher> matcher_;
  std::map<config::ProbeId, RangeSet> loaded_;
  std::map<config::ProbeId, std::vector<batch::Gap>> gaps_;
  Slot forgotten_before_ = earliest_slot;
};

}  // namespace sojourn::cluster
