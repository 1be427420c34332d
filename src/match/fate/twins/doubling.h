// Repeats at the first stage that keep their hop limit, and yet are one packet: it passed two taps in a row, or one tap
// on both sides of a queue or a bridge. No earlier stage can tell, so later ones are asked.
//
// Such repeats arrive once. So do a lost packet and its retransmission, but then the flow's next packet gets through
// at its first try, while a way through the site takes them all. Under heavy loss the two look much alike. So those
// that look like copies count as such only on proof, and are otherwise left as repeats.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/spells.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match {

class Survey;

/// How the first stage sees one packet.
struct Pattern {
  uint32_t frames = 0;            ///< 0 if that is not known.
  DelayRange gaps{INT64_MAX, 0};  ///< From the first frame to the last.
  NodeSet firsts = 0;             ///< Where the first one passes.
  bool changes_probes = false;    ///< Always, so it says nothing of repeats at one probe.
};

class Doubling {
 public:
  /// Later stages are required if the first has repeats that they could explain. Both must outlive this.
  Doubling(Window& window, Survey& survey);
  ~Doubling();

  /// False if sort_out() would leave them as they are.
  [[nodiscard]] static bool may_explain(std::span<const Passage> senders);
  /// Makes copies of the senders that are, and unclear those that may well be.
  void sort_out(const Group& group, std::span<const Passage> arrivals, std::vector<Passage>& senders);

 private:
  /// What the packets before and after some repeats say: whether they had as many frames for each arrival.
  struct Votes {
    size_t ayes = 0;
    size_t noes = 0;
  };
  struct Repeat;
  /// On one repeat.
  struct Finding {
    Votes votes;
    size_t arrivals = 0;
  };
  /// A flow that has repeats.
  struct Flow {
    Pattern pattern;  ///< Of those that arrive once.
    Votes votes;
    std::array<size_t, 3> arrived{};  ///< Its repeats that did so never, once and more often.
    bool passes_once = false;         ///< Several of its packets do, and most.

    [[nodiscard]] bool may_be_doubled() const;
  };

  /// Of some repeats that arrive once.
  struct Tally {
    Votes votes;
    size_t arrive_once = 0;
    size_t from_the_first = 0;  ///< Those that go on from their first frames.
  };

  void find_repeats();
  [[nodiscard]] size_t unexplained_groups() const;
  /// Among the flows that have a pattern, or among the others. It reads every record of the stage.
  void take_votes(bool with_a_pattern);
  void find_usual_pattern(std::span<const Repeat> repeats);
  void find_quick_gap(Window& window, std::span<const Repeat> repeats);
  void find_common_gap(std::span<const Repeat> repeats);
  /// Takes for copies all that look like them.
  void gather(const Group& group, std::span<const Passage> arrivals, std::vector<Passage>& senders);
  [[nodiscard]] bool are_on_the_wire(const Group& group, std::span<const Passage> senders);
  [[nodiscard]] bool goes_on_from_its_first_frame(const Repeat& repeat);
  void add_up_repeats();
  /// For a packet that seems to have so many frames.
  [[nodiscard]] bool are_no_resends(FlowId id, uint32_t frames, Time gap);

  Window& window_;
  Survey& survey_;
  std::vector<Repeat> repeats_;
  std::vector<Tally> tallies_;           // Of the first so many of them, once asked for.
  Votes of_all_packets_;                 // Likewise: whether a sample of the stage's packets repeat.
  uint32_t fewest_frames_ = UINT32_MAX;  // Likewise: of those that arrive once.
  bool owes_votes_ = false;
  /// Twins that each lose a frame there look like one packet.
  Spells overruns_;
  boost::unordered_flat_map<FlowId, Flow> flows_;
  boost::unordered_flat_map<uint64_t, Finding> findings_;  // By the group's key.
  /// What the flows show together, for those with too few packets of their own.
  Pattern usual_;
  /// Together they show pairs under heavy loss, among which one flow may seem doubled by chance.
  bool pairs_are_lossy_ = false;
  /// Repeats this close arrive once as a rule, whatever their flows do. Negative if they do not.
  Time quick_gap_ = -1;
  /// So do those this close, but they may be retransmissions, and their flows do not say.
  Time unclear_gap_ = -1;
  /// Pairs this close are too many to be retransmissions, unless their flows otherwise pass once.
  Time common_gap_ = -1;
};

}  // namespace sojourn::match
