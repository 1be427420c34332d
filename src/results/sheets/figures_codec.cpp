#include "results/sheets/figures_codec.h"

namespace sojourn::results {
namespace {

/// A full row has those of its counts that are not 0, after a bit for each and then these.
using Counts = std::array<uint64_t, 7>;
enum Content : uint16_t {
  has_timeline = 1 << Counts().size(),
  has_mixture = has_timeline << 1,
  has_vanished = has_mixture << 1,
  has_watched = has_vanished << 1,  // Before version 5: it has a row, though packets vanished.
  has_unsampled = has_watched,      // From version 5 on.
  allows_for_sampling = has_watched << 1,
  has_extras = allows_for_sampling << 1,
  has_traffic = has_extras << 1,
  has_classes = has_traffic << 1,
  contents_end = has_classes << 1
};

/// What a second shows beyond its samples starts with these flags.
enum Shown : uint8_t {
  rowless = 1,
  passed = 2,
  untold = 4,
  deserted = 8,
  has_watches = 16,
  relieves = 32,
  shown_end = 64
};

void write_unsampled(ByteWriter& out, const Unsampled& shown) {
  out.varint((shown.rowless ? rowless : 0) | (shown.passed ? passed : 0) | (shown.untold ? untold : 0) |
             (shown.deserted ? deserted : 0) | (shown.watches.empty() ? 0 : has_watches) |
             (shown.relieves ? relieves : 0));
  if (!shown.watches.empty()) put(out, shown.watches);
}

void read_unsampled(ByteReader& in, Unsampled& shown) {
  const uint64_t flags = in.varint();
  if (flags >= shown_end) return in.reject();
  shown.rowless = (flags & rowless) != 0;
  shown.passed = (flags & passed) != 0;
  shown.untold = (flags & untold) != 0;
  shown.deserted = (flags & deserted) != 0;
  shown.relieves = (flags & relieves) != 0;
  if ((flags & has_watches) != 0) get(in, shown.watches);
}

/// A bit for each count that is not 0.
unsigned present_in(std::span<const uint64_t> counts) {
  unsigned present = 0;
  for (size_t i = 0; i < counts.size(); ++i) present |= (counts[i] != 0 ? 1U : 0U) << i;
  return present;
}

void write_present(ByteWriter& out, std::span<const uint64_t> counts, unsigned present) {
  for (; present != 0; present &= present - 1) out.varint(counts[std::countr_zero(present)]);
}

void read_present(ByteReader& in, std::span<uint64_t> counts, uint64_t present) {
  if (present >> counts.size() != 0) return in.reject();
  for (; present != 0; present &= present - 1) counts[std::countr_zero(present)] = in.varint();
}

void write_extras(ByteWriter& out, const Extras& extras) {
  const ExtraList counts = list_of(extras);
  const unsigned present = present_in(counts);
  out.varint(present);
  write_present(out, counts, present);
}

Extras read_extras(ByteReader& in) {
  ExtraList counts{};
  read_present(in, counts, in.varint());
  return extras_in(counts);
}

/// All but its extras, in their stored order.
auto counts_in(auto& mixture) {
  auto& all = mixture.packets;
  return std::array{&all.delivered, &all.lost,    &all.unknown,           &all.pending,
                    &all.timed,     &all.squares, &mixture.timed_samples, &mixture.bounded_samples};
}

void write_counts(ByteWriter& out, const Figures& figures, Second time) {
  const Counts counts{figures.delivered - figures.timed_samples(),
                      figures.lost,
                      figures.unknown,
                      figures.pending,
                      figures.duplicates,
                      figures.active_seconds,
                      figures.blind_seconds};
  const unsigned present = present_in(counts);
  const bool is_timed = figures.active_seconds > 0 || (figures.rolled_up && figures.is_rowless());
  const bool with_extras = figures.extras != Extras();
  const bool with_unsampled = figures.unsampled != Unsampled();
  out.varint(present | (is_timed ? has_timeline : 0) | (figures.mixture ? has_mixture : 0) |
             (figures.vanished > 0 ? has_vanished : 0) | (with_unsampled ? has_unsampled : 0) |
             (figures.allows_for_sampling ? allows_for_sampling : 0) | (with_extras ? has_extras : 0) |
             (figures.traffic ? has_traffic : 0) | (figures.classes.empty() ? 0 : has_classes));
  write_present(out, counts, present);
  if (figures.vanished > 0) out.varint(figures.vanished);
  if (with_unsampled) write_unsampled(out, figures.unsampled);
  if (with_extras) write_extras(out, figures.extras);
  if (figures.traffic) put(out, *figures.traffic);
  if (!figures.classes.empty()) out.sized(figures.classes);
  if (is_timed) {
    figures.timeline.write(out, time);
    thread_local ByteWriter trace;
    trace.clear();
    figures.trace.write(trace, time, figures.mixture.has_value());
    out.sized(trace.view());
  }
  if (!figures.mixture) return;
  for (const uint64_t* count : counts_in(*figures.mixture)) out.varint(*count);
  if (with_extras) write_extras(out, figures.mixture->packets.extras);
}

void set_counts(Figures& figures, const Counts& counts) {
  figures.delivered = figures.timed_samples() + counts[0];
  figures.lost = counts[1];
  figures.unknown = counts[2];
  figures.pending = counts[3];
  figures.duplicates = counts[4];
  figures.active_seconds = static_cast<uint32_t>(counts[5]);
  figures.blind_seconds = static_cast<uint32_t>(counts[6]);
}

/// Returns whether it read all of them.
bool read_counts(ByteReader& in, Figures& figures, unsigned version, Second time, bool may_stop) {
  Counts counts{};
  const uint64_t contents = in.varint();
  const auto has = [contents](Content flag) { return (contents & flag) != 0; };
  if (contents >= (version < 5 ? has_extras : contents_end) || (has(has_mixture) && !figures.rolled_up)) in.reject();
  read_present(in, counts, contents % has_timeline);
  figures.allows_for_sampling |= has(allows_for_sampling);
  if (has(has_vanished)) figures.vanished = in.varint();
  if (version < 5) {
    figures.unsampled.rowless = figures.vanished > 0 && !has(has_watched) && !figures.rolled_up;
  } else if (has(has_unsampled)) {
    read_unsampled(in, figures.unsampled);
  }
  if (has(has_extras)) figures.extras = read_extras(in);
  // A mixture comes last, and only the timeline tells that a row with no seconds is rowless.
  if (may_stop && !has(has_mixture) && counts[5] > 0) {
    figures.timeline.clear();
    set_counts(figures, counts);
    return false;
  }
  if (has(has_traffic)) get(in, figures.traffic.emplace());
  if (has(has_classes)) {
    const ByteView classes = in.sized();
    figures.classes.assign(classes.begin(), classes.end());
  }
  if (has(has_timeline)) {
    version < 5 ? figures.timeline.read_old(in, time, figures.vanished > 0) : figures.timeline.read(in, time);
    figures.stored_trace = in.sized();
  } else {
    figures.timeline.clear(counts[5]);
  }
  if (has(has_mixture) && figures.rolled_up) {
    Mixture& mixture = figures.mixture.emplace();
    for (uint64_t* count : counts_in(mixture)) *count = in.varint();
    if (has(has_extras)) mixture.packets.extras = read_extras(in);
  }
  set_counts(figures, counts);
  return true;
}

int64_t read_offset(ByteReader& in) { return tamed(static_cast<int64_t>(in.varint())); }

void read_sketches(ByteReader& in, Figures& figures, int64_t base) {
  figures.delay.read(in, base);
  if (figures.rolled_up) figures.variation.read(in, 0);
}

void read_the_rest(ByteReader& in, Figures& figures, Form form, unsigned version, Second time, bool may_stop) {
  figures.variation_blur = 0;
  figures.vanished = 0;
  figures.extras = {};
  figures.unsampled.clear();
  figures.traffic.reset();
  figures.classes.clear();
  figures.variation_max = figures.variation.max();
  figures.mixture.reset();
  figures.stored_trace = {};
  if (form != Form::full) {
    figures.timeline.clear();
    return set_counts(figures, {});
  }

  if (!read_counts(in, figures, version, time, may_stop)) return;
  if (figures.rolled_up) {
    figures.variation_blur = read_offset(in);
    if (figures.variation_blur > 0) figures.variation_max = read_offset(in);
    if (figures.lost > 0) {
      get(in, figures.worst_second);
      figures.worst_second.time = time + tamed(figures.worst_second.time);
    }
  } else if (figures.delay.error() > 0) {
    figures.p50 = figures.delay.min() + read_offset(in);
    figures.p99 = figures.delay.min() + read_offset(in);
  }
}

}  // namespace

bool has_only_delays(const Figures& figures) {
  const uint64_t timed = figures.delay.count();
  return (figures.lost | figures.unknown | figures.pending | figures.vanished) == 0 && figures.delivered == timed &&
         (!figures.rolled_up || (figures.variation.count() == timed && figures.active_seconds == 0)) &&
         !figures.mixture && figures.extras == Extras() && figures.unsampled == Unsampled() && !figures.is_rowless() &&
         !figures.traffic && figures.classes.empty();
}

Form form_of(const Figures& figures) {
  if (figures.duplicates > 0 || figures.delay.has_buckets() || !has_only_delays(figures)) return Form::full;
  return figures.delay.count() == 1 ? Form::one_packet : Form::few;
}

void write_figures(ByteWriter& out, const Figures& figures, Form form, Second time) {
  if (form == Form::one_packet) return put(out, figures.delay.min());
  figures.delay.write(out);
  if (figures.rolled_up) figures.variation.write(out);
  if (form == Form::full) write_all_but_sketches(out, figures, time);
}

void write_all_but_sketches(ByteWriter& out, const Figures& figures, Second time) {
  write_counts(out, figures, time);
  if (figures.rolled_up) {
    out.varint(figures.variation_blur);
    if (figures.variation_blur > 0) out.varint(figures.variation_max);
    const auto& [worst_time, sent, lost] = figures.worst_second;
    if (figures.lost > 0) put(out, WorstSecond{worst_time - time, sent, lost});
  } else if (figures.delay.error() > 0) {
    out.varint(figures.p50 - figures.delay.min());
    out.varint(figures.p99 - figures.delay.min());
  }
}

void read_figures(ByteReader& in, Figures& figures, Form form, unsigned version, int64_t base, Second time) {
  if (form == Form::one_packet) {
    figures.delay.assign_one(base + tamed(unzigzag(in.varint())));
    if (figures.rolled_up) figures.variation.assign_one(0);
  } else {
    read_sketches(in, figures, base);
  }
  read_all_but_sketches(in, figures, form, version, time);
}

void read_at_least_counts(ByteReader& in, Figures& figures, unsigned version, int64_t base, Second time) {
  read_sketches(in, figures, base);
  read_the_rest(in, figures, Form::full, version, time, true);
}

void read_all_but_sketches(ByteReader& in, Figures& figures, Form form, unsigned version, Second time) {
  read_the_rest(in, figures, form, version, time, false);
}

}  // namespace sojourn::results
