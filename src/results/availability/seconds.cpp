#include "results/availability/seconds.h"

#include <algorithm>
#include <boost/sort/spinsort/spinsort.hpp>
#include <utility>

#include "base/bits.h"

namespace sojourn::results {
namespace {

constexpr Second minute = Minutes::length;
constexpr uint64_t whole_minute = Minutes::whole;

int64_t minute_of(Second time) { return time / minute - (time % minute < 0 ? 1 : 0); }

/// How a run of minutes is written.
enum Form : uint8_t { all_good, good_or_silent, troubled, forms };

/// A thin path has one bit in most masks, so the lowest goes by its place.
void write_mask(ByteWriter& out, uint64_t mask) {
  if (mask == 0) return out.varint(0);
  const unsigned lowest = std::countr_zero(mask);
  const uint64_t rest = mask >> lowest >> 1;
  out.varint(2 * (lowest + 1) + (rest != 0 ? 1 : 0));
  if (rest != 0) out.varint(rest);
}

uint64_t read_mask(ByteReader& in) {
  const uint64_t code = in.varint();
  if (code < 2) return 0;
  return (((code % 2 != 0 ? in.varint() : 0) << 1 | 1) << (code / 2 - 1) % minute) & whole_minute;
}

/// The bits of those seconds that lie in the minute with this number.
uint64_t mask_of(const RangeSet& seconds, int64_t number) {
  const SlotRange whole{number * minute, (number + 1) * minute};
  if (!seconds.overlaps(whole)) return 0;
  uint64_t mask = 0;
  for (Second time = whole.begin; time < whole.end; ++time)
    mask |= uint64_t{seconds.contains(time)} << (time - whole.begin);
  return mask;
}

/// One minute of the run, with only these seconds.
Minutes part_of(const Minutes& run, int64_t number, uint64_t kept) {
  return {number, 1, run.good & kept, run.unclear & kept, run.failed & kept, run.proven & kept, run.vanished & kept};
}

void add_seconds(Minutes& all, const Minutes& more) {
  all.good |= more.good;
  all.unclear |= more.unclear;
  all.failed |= more.failed;
  all.proven |= more.proven;
  all.vanished |= more.vanished;
}

/// Goes through runs that are in order, by the numbers of minutes.
class Stepper {
 public:
  explicit Stepper(std::span<const Minutes> runs) : runs_(runs) {}

  /// Moves on to `number`. INT64_MAX if all is silent from there on.
  int64_t next_heard(int64_t number) {
    while (!runs_.empty() && runs_.front().first + runs_.front().count <= number) runs_ = runs_.subspan(1);
    return runs_.empty() ? INT64_MAX : std::max(number, runs_.front().first);
  }
  [[nodiscard]] const Minutes& at(int64_t number) const { return has(number) ? runs_.front() : silence; }
  [[nodiscard]] int64_t next_change(int64_t number) const {
    return runs_.empty() ? INT64_MAX : runs_.front().first + (has(number) ? runs_.front().count : 0);
  }

 private:
  static constexpr Minutes silence{};

  [[nodiscard]] bool has(int64_t number) const { return !runs_.empty() && runs_.front().first <= number; }

  std::span<const Minutes> runs_;
};

}  // namespace

Health health_of(const Fates& fates) {
  if (fates.passed || (fates.sent > 0 && !is_outage(fates.sent - fates.delivered, fates.sent))) return Health::good;
  // A sample or two say little of the packets that nobody could follow.
  if (is_outage(fates.lost, fates.sent))
    return fates.untold && fates.lost < least_proof ? Health::vanished : Health::failed;
  if (fates.vanished > 0) return fates.is_inside_a_site && !fates.is_old ? Health::hidden : Health::vanished;
  if (fates.deserted) return Health::deserted;
  return fates.sent > 0 || fates.blind || fates.untold ? Health::unclear : Health::silent;
}

Health Minutes::health_at(uint64_t bit) const {
  const auto has = [bit](uint64_t mask) { return (mask & bit) != 0; };
  if (has(failed)) return Health::failed;
  if (has(unclear)) return has(vanished) ? Health::hidden : has(proven) ? Health::deserted : Health::unclear;
  return has(vanished) ? Health::vanished : has(good) ? Health::good : Health::silent;
}

void SecondStates::add(Second time, Health health, uint64_t missing, bool relieves) {
  using enum Health;
  if (health == silent) return;
  const int64_t number = minute_of(time);
  const auto bit_if = [&](bool is_so) { return uint64_t{is_so} << (time - number * minute); };
  const bool is_down = health == failed || health == vanished;
  append({.first = number,
          .good = bit_if(health == good),
          .unclear = bit_if(health != good && !is_down),
          .failed = bit_if(health == failed),
          .proven = bit_if(health == deserted || (is_down && missing >= least_proof) || (health == good && relieves)),
          .vanished = bit_if(health == vanished || health == hidden)});
}

void SecondStates::add(const SecondStates& other) {
  // Once its first two have been joined with what is here, the rest can join nothing more.
  const auto rest = other.minutes_.begin() + std::min<ptrdiff_t>(std::ssize(other.minutes_), 2);
  for (const Minutes& more : std::span(other.minutes_.begin(), rest)) append(more);
  minutes_.insert(minutes_.end(), rest, other.minutes_.end());
}

void SecondStates::append(const Minutes& more) {
  if (minutes_.empty() || minutes_.back().first != more.first) {
    minutes_.push_back(more);
  } else {
    add_seconds(minutes_.back(), more);
  }
  if (minutes_.size() < 2) return;
  Minutes& before = minutes_[minutes_.size() - 2];
  const Minutes& last = minutes_.back();
  if ((before.good & last.good) != whole_minute || before.is_eventful() || last.is_eventful() ||
      before.first + before.count != last.first)
    return;
  before.count += last.count;
  minutes_.pop_back();
}

void SecondStates::settle() {
  if (!std::ranges::is_sorted(minutes_, {}, &Minutes::first)) put_in_order();
}

void SecondStates::put_in_order() {
  // They mostly come as a few long stretches that are each in order, which this sort only has to merge.
  std::vector<Minutes> all = std::exchange(minutes_, {});
  boost::sort::spinsort(all.begin(), all.end(), [](const Minutes& a, const Minutes& b) { return a.first < b.first; });
  minutes_.reserve(all.size());
  for (const Minutes& more : all) append(more);
}

RangeSet SecondStates::silent_among(RangeSet seconds) const {
  RangeSet heard;
  const SlotRange hull = seconds.hull();
  for (const Minutes& run : minutes_) {
    const SlotRange all{run.first * minute, (run.first + run.count) * minute};
    if (all.end <= hull.begin || all.begin >= hull.end || !seconds.overlaps(all)) continue;
    if (run.count > 1) heard.add(all);
    for (uint64_t left = run.good | run.troubled(); left != 0; left &= left - 1)
      heard.add(all.begin + std::countr_zero(left));
  }
  return seconds -= heard;
}

SecondStates SecondStates::within(SlotRange range) const {
  SecondStates kept;
  for (const Minutes& run : minutes_) {
    const SlotRange all{run.start(), run.start() + run.count * minute};
    if (all.end <= range.begin || all.begin >= range.end) continue;
    if (all.begin >= range.begin && all.end <= range.end) {
      kept.append(run);
      continue;
    }
    for (int64_t number = run.first; number < run.first + run.count; ++number) {
      if (const Minutes part = part_of(run, number, mask_of(range, number)); part.heard() != 0) kept.append(part);
    }
  }
  return kept;
}

SecondStates SecondStates::laid_over(const SecondStates& path, Second patience) const {
  RangeSet awaiting_a_try;
  std::optional<Second> down_until;
  for (const Minutes& run : minutes_) {
    for (uint64_t left = down_until || run.troubled() != 0 ? run.heard() : 0; left != 0; left &= left - 1) {
      const Second time = run.start() + std::countr_zero(left);
      if (down_until && time - *down_until <= patience) awaiting_a_try.add({*down_until, time});
      down_until = (run.troubled() & left & -left) != 0 ? std::optional(time + 1) : std::nullopt;
    }
  }
  SecondStates both;
  both.minutes_.reserve(std::max(minutes_.size(), path.minutes_.size()));
  Stepper own(minutes_);
  Stepper other(path.minutes_);
  for (int64_t number = std::min(own.next_heard(INT64_MIN), other.next_heard(INT64_MIN)); number != INT64_MAX;) {
    const Minutes& its = own.at(number);
    const Minutes& run = other.at(number);
    int64_t end = std::min(own.next_change(number), other.next_change(number));
    uint64_t awaited = 0;
    if (!awaiting_a_try.empty() && awaiting_a_try.overlaps({number * minute, end * minute})) {
      end = number + 1;
      awaited = mask_of(awaiting_a_try, number);
    }
    const uint64_t reliefs = its.good & run.good & run.proven;
    Minutes part = part_of(run, number, reliefs | ~(its.heard() | (run.good & awaited)));
    part.count = end - number;
    add_seconds(part, its);
    if (part.heard() != 0) both.append(part);
    number = std::min(own.next_heard(end), other.next_heard(end));
  }
  return both;
}

void SecondStates::write(ByteWriter& out, Second time) const {
  out.varint(minutes_.size());
  for (int64_t next = minute_of(time); const Minutes& run : minutes_) {
    const Form form = run.is_eventful() ? troubled : run.good == whole_minute ? all_good : good_or_silent;
    out.varint((run.first - std::exchange(next, run.first + run.count)) * forms + form);
    form == all_good ? out.varint(run.count - 1) : write_mask(out, run.good);
    if (form != troubled) continue;
    for (const uint64_t mask : {run.unclear, run.failed, run.proven, run.vanished}) write_mask(out, mask);
  }
}

void SecondStates::read(ByteReader& in, Second time, bool with_vanished) {
  constexpr uint64_t most_minutes = 1 << 20;
  clear();
  int64_t next = minute_of(time);
  for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
    const uint64_t code = in.varint();
    const auto mask = [&] { return read_mask(in); };
    Minutes run{.first = next + static_cast<int64_t>(code / forms % most_minutes)};
    if (code % forms == all_good) run.count += static_cast<int64_t>(in.varint() % most_minutes);
    run.good = code % forms == all_good ? whole_minute : mask();
    if (code % forms == troubled) run = {run.first, 1, run.good, mask(), mask(), mask(), with_vanished ? mask() : 0};
    if ((run.good | run.troubled()) == 0) return in.reject();
    minutes_.push_back(run);
    next = run.first + run.count;
  }
}

}  // namespace sojourn::results
