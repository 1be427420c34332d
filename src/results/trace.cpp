#include "results/trace.h"

#include <algorithm>

#include "base/bits.h"
#include "clock/solver.h"
#include "results/episodes/find.h"

namespace sojourn::results {
namespace {

constexpr int64_t highest_level = 1 << 20;
constexpr unsigned count_order = 5;

Second minute_of(Second time) { return time - (time % 60 + 60) % 60; }

/// The others are the traffic's doing, or last for as long as the set-up does.
bool blinds_a_tap(Reason reason) {
  using enum Reason;
  constexpr std::array reasons{capture_drops, link_down, not_capturing,  spool_lost,         tap_silent,
                               over_budget,   retired,   never_reported, tap_missed_packets, frames_unreadable};
  return std::ranges::count(reasons, reason) > 0;
}

// Each takes `more` into `last`, if the two are one entry.

bool join(Trace::Volume& last, const Trace::Volume& more) {
  if (minute_of(last.begin) != minute_of(more.begin)) return false;
  last = {std::min(last.begin, more.begin), std::max(last.end, more.end), last.sent + more.sent,
          last.packets == 0 || more.packets == 0 ? 0 : last.packets + more.packets, std::max(last.way, more.way)};
  return true;
}

bool join(Trace::Level& last, const Trace::Level& more) {
  if (last.end != more.begin || last.level != more.level || last.degraded != more.degraded) return false;
  last.end = more.end;
  return true;
}

bool join(Trace::Fault& last, const Trace::Fault& more) {
  if (last.end != more.begin || last.cause != more.cause) return false;
  last.end = more.end;
  return true;
}

template <typename Entry>
void append(std::vector<Entry>& list, Entry more) {
  if (list.empty() || !join(list.back(), more)) list.push_back(std::move(more));
}

template <typename Entry>
void put_in_order(std::vector<Entry>& list, auto key) {
  if (std::ranges::is_sorted(list, {}, key)) return;
  std::ranges::sort(list, {}, key);
  for (Entry& entry : std::exchange(list, {})) append(list, std::move(entry));
}

/// Codes take 33 bits. Only damage makes a number larger, or a gap negative.
void write_number(BitWriter& out, int64_t number, unsigned order = 0) {
  out.code(std::clamp<int64_t>(number, 0, UINT32_MAX), order);
}

int64_t read_number(BitReader& in, unsigned order = 0) { return static_cast<int64_t>(in.code(order)); }

/// Calls `read` for each entry of a list.
void read_list(BitReader& in, const auto& read) {
  for (uint64_t left = in.code(); left > 0 && !in.failed(); --left) read();
}

auto losses_in(auto& losses, const Trace::Volume& volume) {
  return std::span(std::ranges::lower_bound(losses, volume.begin, {}, &Trace::Loss::time),
                   std::ranges::lower_bound(losses, std::max(volume.begin, volume.end), {}, &Trace::Loss::time));
}

/// Most minutes have one rate, which is a power of two, and the same as the minute's before.
void write_weights(BitWriter& out, const Trace& trace) {
  out.bits(1, 1);
  for (int64_t before = 0; const Trace::Volume& volume : trace.volumes) {
    const auto losses = losses_in(trace.losses, volume);
    const uint64_t one_in = volume.packets / std::max<uint64_t>(volume.sent, 1);
    const bool is_plain = std::has_single_bit(one_in) && one_in * volume.sent == volume.packets &&
                          std::ranges::all_of(losses, [&](const Trace::Loss& loss) { return loss.one_in == one_in; });
    const auto form = static_cast<int64_t>(is_plain ? std::bit_width(one_in) : 0);
    out.code(zigzag(form - std::exchange(before, form)));
    if (is_plain) continue;
    write_number(out, static_cast<int64_t>(volume.packets), count_order);
    for (const Trace::Loss& loss : losses) write_number(out, loss.one_in);
  }
}

/// Without them, all are at `one_in`.
void read_weights(BitReader& in, std::span<Trace::Volume> volumes, std::span<Trace::Loss> losses, uint32_t one_in) {
  const bool are_stored = one_in == 0 && in.bits(1) != 0;
  for (int64_t form = 0; Trace::Volume & volume : volumes) {
    if (are_stored) {
      form = std::clamp<int64_t>(form + unzigzag(in.code()), 0, 32);
      one_in = form == 0 ? 0 : uint32_t{1} << (form - 1);
    }
    const bool is_listed = are_stored && form == 0;
    volume.packets = is_listed ? in.code(count_order) : volume.sent * one_in;
    for (Trace::Loss& loss : losses_in(losses, volume)) loss.one_in = is_listed ? in.number() : one_in;
  }
}

/// Nothing is written if the roll-up's own names and counts tell them.
void write_ways(BitWriter& out, std::span<const Trace::Volume> volumes) {
  const auto is_told = [&](const Trace::Volume& one) {
    return one.way == volumes.front().way && one.way != Trace::Way::other_carriers;
  };
  if (volumes.size() < 2 || std::ranges::all_of(volumes, is_told)) return;
  out.bits(1, 1);
  for (const Trace::Volume& volume : volumes) out.bits(static_cast<unsigned>(volume.way), 2);
}

void read_ways(BitReader& in, std::span<Trace::Volume> volumes, Trace::Way of_all) {
  const bool are_stored = in.bits(1) != 0;
  if (of_all == Trace::Way::other_carriers && volumes.size() > 1) of_all = Trace::Way::unrecorded;
  for (Trace::Volume& volume : volumes) volume.way = are_stored ? static_cast<Trace::Way>(in.bits(2)) : of_all;
}

}  // namespace

void Trace::clear() {
  slight_losses.clear();
  volumes.clear();
  losses.clear();
  levels.clear();
  faults.clear();
}

void Trace::add_counts(Second time, uint64_t sent, uint64_t lost, uint32_t one_in, Way way) {
  if (sent == 0) return;
  append(volumes, {time, time + 1, sent, sent * one_in, way});
  if (lost * most_samples_for_a_loss >= sent) {
    losses.push_back({time, static_cast<uint32_t>(sent), static_cast<uint32_t>(lost), one_in});
  } else if (lost > 0) {
    slight_losses[hour_of(time)] += lost;
  }
}

void Trace::add_delay(Second time, int64_t median_us, std::optional<Nanos> error) {
  const int64_t level = error && *error <= Micros(level_us) ? 1 + std::max<int64_t>(median_us, 0) / level_us : no_level;
  append(levels, {time, time + 1, static_cast<int32_t>(std::min(level, highest_level)),
                  !error || *error > clock::degraded_above});
}

void Trace::add_fault(Second time, Reason reason, const std::string& probe) {
  if (blinds_a_tap(reason)) append(faults, {{reason, probe}, time, time + 1});
}

void Trace::add_suspects(Second time, ClockSuspects suspects, const std::string& near, const std::string& far) {
  const auto add = [&](const std::string& probe) {
    append(faults, {{Reason::clock_uncertain, probe}, time, time + 1});
  };
  if (suspects == ClockSuspects::either) add("");
  if (suspects == ClockSuspects::near || suspects == ClockSuspects::each) add(near);
  if (suspects == ClockSuspects::far || suspects == ClockSuspects::each) add(far);
}

void Trace::settle() {
  put_in_order(volumes, &Volume::begin);
  put_in_order(levels, &Level::begin);
  put_in_order(faults, std::identity());
  if (!std::ranges::is_sorted(losses, {}, &Loss::time)) std::ranges::sort(losses, {}, &Loss::time);
}

void Trace::write(ByteWriter& out, Second time, bool with_weights) const {
  thread_local Bytes memory;
  BitWriter bits(memory);
  bits.code(volumes.size());
  for (Volume before{time, time}; const Volume& volume : volumes) {
    write_number(bits, volume.begin - before.end);
    write_number(bits, 60 - (volume.end - volume.begin));
    write_number(bits, static_cast<int64_t>(volume.sent),
                 std::min<unsigned>(std::bit_width(before.sent), highest_code_order));
    before = volume;
  }
  bits.code(losses.size());
  for (Second next = time; const Loss& loss : losses) {
    write_number(bits, loss.time - std::exchange(next, loss.time + 1), 2);
    write_number(bits, loss.lost - 1);
    write_number(bits, loss.sent - loss.lost, count_order);
  }
  bits.code(levels.size());
  for (Level before{time, time}; const Level& level : levels) {
    write_number(bits, level.begin - before.end);
    write_number(bits, level.end - level.begin - 1);
    bits.code(zigzag(level.level - before.level));
    bits.bits(level.degraded ? 1 : 0, 1);
    before = level;
  }
  if (with_weights) write_weights(bits, *this);
  write_ways(bits, volumes);
  out.sized(bits.view());
  for (const Fault* before = nullptr; const Fault& fault : faults) {
    const bool is_new = before == nullptr || before->cause != fault.cause;
    out.varint(2 * (fault.end - fault.begin) + (is_new ? 1 : 0));
    put(out, fault.begin - (is_new ? time : before->end));
    if (is_new) put(out, fault.cause);
    before = &fault;
  }
}

void Trace::add_stored(ByteView bytes, Second time, uint32_t one_in, uint64_t all_lost, Way way) {
  ByteReader in(bytes);
  BitReader bits(in.sized());
  std::vector<Volume> minutes;
  const size_t earlier_losses = losses.size();
  Volume volume{time, time};
  read_list(bits, [&] {
    volume.begin = volume.end + read_number(bits);
    volume.end = volume.begin + 60 - read_number(bits) % 60;
    volume.sent = bits.code(std::min<unsigned>(std::bit_width(volume.sent), highest_code_order));
    minutes.push_back(volume);
  });
  Loss loss{time - 1};
  read_list(bits, [&] {
    loss.time += 1 + read_number(bits, 2);
    loss.lost = 1 + bits.number(INT32_MAX - 1);
    loss.sent = loss.lost + static_cast<uint32_t>(read_number(bits, count_order) % INT32_MAX);
    losses.push_back(loss);
    all_lost -= std::min<uint64_t>(all_lost, loss.lost);
  });
  // A roll-up of 0.3.0 has no trace, so its loss may have been of any kind.
  if (all_lost > 0 && !minutes.empty()) slight_losses[hour_of(time)] += all_lost;
  Level level{time, time};
  read_list(bits, [&] {
    level.begin = level.end + read_number(bits);
    level.end = level.begin + 1 + read_number(bits) % 3600;
    level.level = static_cast<int32_t>(std::clamp<int64_t>(level.level + unzigzag(bits.code()), 0, highest_level));
    level.degraded = bits.bits(1) != 0;
    append(levels, level);
  });
  read_weights(bits, minutes, std::span(losses).subspan(earlier_losses), one_in);
  read_ways(bits, minutes, way);
  for (const Volume& minute : minutes) append(volumes, minute);
  for (Fault fault{.end = time}; !in.rest().empty();) {
    const auto code = static_cast<uint32_t>(in.varint());
    fault.begin = (code % 2 != 0 ? time : fault.end) + static_cast<int32_t>(unzigzag(in.varint()));
    fault.end = fault.begin + code / 2;
    if (code % 2 != 0) get(in, fault.cause);
    if (!in.failed()) append(faults, fault);
  }
}

}  // namespace sojourn::results
