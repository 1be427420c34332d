#include "results/sheets/figures_codec.h"

namespace sojourn::results {
namespace {

/// A full row has those of its counts that are not 0, after a bit for each and then these.
using Counts = std::array<uint64_t, 7>;
enum Extra : uint16_t {
  has_timeline = 1 << Counts().size(),
  has_mixture = has_timeline << 1,
  has_vanished = has_mixture << 1,
  has_watched = has_vanished << 1,
  allows_for_sampling = has_watched << 1
};

void write_counts(ByteWriter& out, const Figures& figures, Second time) {
  const Counts counts{figures.delivered - figures.timed_samples(),
                      figures.lost,
                      figures.unknown,
                      figures.pending,
                      figures.duplicates,
                      figures.active_seconds,
                      figures.blind_seconds};
  unsigned present = 0;
  for (size_t i = 0; i < counts.size(); ++i) present |= (counts[i] != 0 ? 1U : 0U) << i;
  const bool is_timed = figures.active_seconds > 0 || (figures.rolled_up && figures.vanished > 0);
  out.varint(present | (is_timed ? has_timeline : 0) | (figures.mixture ? has_mixture : 0) |
             (figures.vanished > 0 ? has_vanished : 0) | (figures.has_watched ? has_watched : 0) |
             (figures.allows_for_sampling ? allows_for_sampling : 0));
  for (; present != 0; present &= present - 1) out.varint(counts[std::countr_zero(present)]);
  if (figures.vanished > 0) out.varint(figures.vanished);
  if (is_timed) {
    figures.timeline.write(out, time, figures.vanished > 0);
    thread_local ByteWriter trace;
    trace.clear();
    figures.trace.write(trace, time, figures.mixture.has_value());
    out.sized(trace.view());
  }
  if (figures.mixture) put(out, *figures.mixture);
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

int64_t read_offset(ByteReader& in) { return tamed(static_cast<int64_t>(in.varint())); }

}  // namespace

Form form_of(const Figures& figures) {
  const uint64_t timed = figures.delay.count();
  const bool regular =
      (figures.lost | figures.unknown | figures.pending | figures.duplicates | figures.vanished) == 0 &&
      figures.delivered == timed && !figures.delay.has_buckets() &&
      (!figures.rolled_up || (figures.variation.count() == timed && figures.active_seconds == 0)) && !figures.mixture;
  if (!regular) return Form::full;
  return timed == 1 ? Form::one_packet : Form::few;
}

void write_figures(ByteWriter& out, const Figures& figures, Form form, Second time) {
  if (form == Form::one_packet) return put(out, figures.delay.min());
  figures.delay.write(out);
  if (figures.rolled_up) figures.variation.write(out);
  if (form == Form::few) return;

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

void read_figures(ByteReader& in, Figures& figures, Form form, int64_t base, Second time) {
  if (form == Form::one_packet) {
    figures.delay.assign_one(base + tamed(unzigzag(in.varint())));
    if (figures.rolled_up) figures.variation.assign_one(0);
  } else {
    figures.delay.read(in, base);
    if (figures.rolled_up) figures.variation.read(in, 0);
  }
  figures.variation_blur = 0;
  figures.vanished = 0;
  figures.variation_max = figures.variation.max();
  figures.mixture.reset();
  figures.stored_trace = {};
  if (form != Form::full) {
    figures.timeline.clear();
    return set_counts(figures, {});
  }

  Counts counts{};
  const uint64_t contents = in.varint();
  for (uint64_t present = contents % has_timeline; present != 0; present &= present - 1) {
    counts[std::countr_zero(present)] = in.varint();
  }
  figures.has_watched = (contents & has_watched) != 0;
  figures.allows_for_sampling |= (contents & allows_for_sampling) != 0;
  if ((contents & has_vanished) != 0) figures.vanished = in.varint();
  (contents & has_timeline) != 0 ? figures.timeline.read(in, time, figures.vanished > 0)
                                 : figures.timeline.clear(counts[5]);
  if ((contents & has_timeline) != 0) figures.stored_trace = in.sized();
  if ((contents & has_mixture) != 0) figures.rolled_up ? get(in, figures.mixture.emplace()) : in.reject();
  set_counts(figures, counts);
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

}  // namespace sojourn::results
