#include "results/sheets/classes.h"

#include "results/sheets/figures_codec.h"

namespace sojourn::results {
namespace {

void write_class(ByteWriter& out, uint8_t dscp, const Figures& figures) {
  const Form form = form_of(figures);
  out.varint(dscp);
  out.varint(uint64_t{figures.terms.one_in} << form_bits | static_cast<unsigned>(form));
  write_figures(out, figures, form, 0);
}

/// A class's own bounds are not stored, so it takes the path's whether it is summed from seconds or from roll-ups.
void inherit_terms(Figures& one, const Figures& path, uint32_t one_in) {
  one.terms = path.terms;
  one.terms.one_in = one_in;
  one.pooled = one.allows_for_sampling = one.rolled_up;
  if (one.rolled_up) one.settle(RowKind::path);
}

/// The path as its own only class.
Figures sole_class(const Figures& path) {
  Figures one = path;
  one.classes.clear();
  one.traffic.reset();
  one.unsampled.clear();
  one.timeline.clear();
  one.vanished = one.active_seconds = one.blind_seconds = 0;
  inherit_terms(one, path, path.terms.one_in);
  return one;
}

void make_pending(Figures& figures) {
  figures.pending += std::exchange(figures.lost, 0);
  figures.extras.lost_fragments = 0;
  for (match::WatchTally& watch : figures.unsampled.watches) watch.lost = 0;
}

}  // namespace

Bytes classes_of(const match::Entry& entry, const Terms& terms, Summariser& summariser) {
  if (entry.classes.size() == 1) return {static_cast<uint8_t>(entry.classes.front().flow)};
  ByteWriter out;
  for (const match::Tally& tally : entry.classes) {
    const auto delays = std::span(entry.delays_us).subspan(tally.first_delay, tally.timed);
    write_class(out, tally.flow, summariser.summarise(tally.counts, delays, terms, RowKind::path));
  }
  return out.take();
}

bool for_each_class(const Figures& path, const ClassVisitor& visit) {
  if (path.classes.size() < 2) {
    visit(path.classes.empty() ? no_class : std::min(path.classes.front(), no_class), sole_class(path));
    return true;
  }
  Figures one{.rolled_up = path.rolled_up};
  for (ByteReader in(path.classes); !in.rest().empty();) {
    const uint64_t dscp = in.varint();
    const uint64_t tag = in.varint();
    const auto form = static_cast<Form>(tag % (1U << form_bits));
    if (dscp > no_class || form > Form::full) return false;
    read_figures(in, one, form, newest_version, 0, 0);
    if (in.failed()) return false;
    inherit_terms(one, path, static_cast<uint32_t>(tag >> form_bits));
    visit(dscp, one);
  }
  return true;
}

bool leave_losses_pending(Figures& row) {
  make_pending(row);
  if (row.classes.size() < 2) return true;
  ByteWriter out;
  const bool is_sound = for_each_class(row, [&](uint8_t dscp, Figures one) {
    make_pending(one);
    write_class(out, dscp, one);
  });
  row.classes = out.take();
  return is_sound;
}

bool ClassSums::add(const Figures& part, Second time, Labels& labels) {
  if (part.classes.empty() && part.sent() + part.extras.repeats == 0) return true;
  return for_each_class(part, [&](uint8_t dscp, const Figures& one) {
    const auto [sum, is_new] = sums_.try_emplace(dscp);
    if (is_new) sum->second.start_roll_up(one.terms.label);
    sum->second.add(one, time, labels);
  });
}

void ClassSums::write_to(Figures& total) {
  ByteWriter out;
  for (auto& [dscp, sum] : sums_) {
    sum.settle(RowKind::path);
    // Seconds with no sample are in no class, but their rate counts in the path's.
    const bool is_the_path = sums_.size() == 1 && sum.terms.one_in == total.terms.one_in &&
                             sum.mixture.has_value() == total.mixture.has_value();
    is_the_path ? out.varint(dscp) : write_class(out, dscp, sum);
  }
  total.classes = out.take();
}

}  // namespace sojourn::results
