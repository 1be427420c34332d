// In which seconds a path worked.
//
// Senders fall silent in an outage, so a share of packets hides it: a path that is dead for half a minute may lose
// seven. As in ITU-T Y.1540, time is unavailable when the share lost in it passes a threshold. But here nobody sends on
// a schedule, so a silent second must take its state from the seconds around it, and those may lie in another roll-up.
// A roll-up therefore keeps each second's state, a few bits, and only the finished row counts seconds.
#pragma once

#include <vector>

#include "base/codec.h"
#include "base/range_set.h"
#include "base/time.h"

namespace sojourn::results {

/// A state lasts through a silence of up to TCP's longest wait between two tries. Beyond it there is no traffic.
inline constexpr Second longest_silence = 120;

/// A sender that backs off tries seven times in 13 s. A packet a second with 1% loss loses so many in so short a time
/// once in four months.
inline constexpr size_t least_vanished = 5;
inline constexpr Second vanishing_span = 15;

/// For one second's samples.
constexpr bool is_outage(uint64_t lost, uint64_t sent) { return 4 * lost > 3 * sent; }

/// In seconds. Those with no traffic near them are in none of these.
struct Availability {
  uint64_t available = 0;
  uint64_t unavailable = 0;
  uint64_t suspect = 0;     ///< Lone losses, vanished packets, silence around either, and a busy sampled path's gaps.
  uint64_t unknown = 0;     ///< The taps could not tell.
  uint64_t unrecorded = 0;  ///< They had rows, in roll-ups from before timelines were kept.
  uint64_t outages = 0;

  [[nodiscard]] uint64_t seconds() const { return available + unavailable + suspect + unknown + unrecorded; }
  Availability& operator+=(const Availability& more);
  bool operator==(const Availability&) const = default;
};

struct Outage {
  Second begin = 0;
  Second end = 0;
  Second quiet_until = 0;    ///< The next good second if it comes within the longest silence, and otherwise `end`.
  uint64_t unavailable = 0;  ///< Its part of the unavailable seconds.
  /// The path loses so many lone samples that it would lose these in a row, too. That matters only if it is sampled.
  bool may_be_chance = false;
};

/// Parts may come in any order. After adding, call settle() before reading or writing it.
class Timeline {
 public:
  /// Counts of one second's samples.
  struct Fates {
    uint64_t sent = 0;
    uint64_t delivered = 0;
    uint64_t lost = 0;
    bool blind = false;     ///< The entry probe may have missed packets.
    uint64_t vanished = 0;  ///< With no samples: the packets that went in, of which none came out.
  };

  void clear(uint64_t unrecorded_seconds = 0) {
    minutes_.clear();
    unrecorded_ = unrecorded_seconds;
  }
  void add(Second time, const Fates& fates);
  void add(const Timeline& other);
  void settle();
  [[nodiscard]] bool has_unrecorded() const { return unrecorded_ > 0; }

  /// `end` is that of the row's interval. Unless `one_in` is 1, a silence may hide packets that were sent and lost.
  /// The silent seconds in `left_out` are cut out of time, so what comes after them follows straight on.
  [[nodiscard]] Availability availability(Second end, uint32_t one_in, const RangeSet& left_out = {}) const;
  /// The same, but outages that may be chance are suspect time. This is what rows give.
  [[nodiscard]] Availability sure_availability(Second end, uint32_t one_in, const RangeSet& left_out) const;
  /// A copy in which the silence after each range of `left_out` is suspect, if `there` shows the path down at its end.
  [[nodiscard]] Timeline after(const RangeSet& left_out, const Timeline& there) const;
  [[nodiscard]] std::vector<Outage> outages() const;
  /// Their parts that failed seconds bear out. Only a delivery ends an outage, so one may span hours that nobody saw.
  [[nodiscard]] std::vector<Outage> shown_outages() const;
  /// The stretches in which so many packets vanished, with no sample delivered, that stray losses are no likely cause.
  [[nodiscard]] std::vector<SlotRange> vanishings() const;

  /// `time` is the sheet's. Without `with_vanished`, it must have no vanished packets.
  void write(ByteWriter& out, Second time, bool with_vanished) const;
  void read(ByteReader& in, Second time, bool with_vanished);

 private:
  /// Each mask has a bit for each second.
  struct Minutes {
    int64_t first = 0;
    int64_t count = 1;  ///< More only if every second of them is good.
    uint64_t good = 0;
    uint64_t unclear = 0;
    uint64_t failed = 0;
    uint64_t proven = 0;  ///< Those of the failed or the vanished that lost enough to be an outage by themselves.
    uint64_t vanished = 0;

    [[nodiscard]] uint64_t troubled() const { return unclear | failed | vanished; }
  };

  class Reckoner;

  void append(const Minutes& more);
  [[nodiscard]] Reckoner reckon(Second end, uint32_t one_in, const RangeSet& left_out) const;
  [[nodiscard]] bool is_ailing_before(Second time) const;
  [[nodiscard]] RangeSet silent_among(RangeSet seconds) const;

  std::vector<Minutes> minutes_;
  uint64_t unrecorded_ = 0;
};

}  // namespace sojourn::results
