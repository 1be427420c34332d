// One row's numbers as they lie in a sheet, unless its flow is plain (docs/formats/block.md).
#pragma once

#include "results/sheets/legend.h"

namespace sojourn::results {

/// How much of a row is written.
enum class Form : uint8_t {
  one_packet,  // Delivered and timed: its delay alone.
  few,         // Every packet delivered and timed, and few enough to list: no counts.
  full,        // Preceded by its size, so that a reader can step over it.
};

/// A row starts with its kind's number, and then this many bits for its form.
inline constexpr unsigned form_bits = 2;

/// Every packet was delivered and timed, and it has nothing else but perhaps duplicates.
[[nodiscard]] bool has_only_delays(const Figures& figures);
[[nodiscard]] Form form_of(const Figures& figures);
void write_figures(ByteWriter& out, const Figures& figures, Form form, Second time);
/// Sets all but the terms and `rolled_up`, which must be set already. `base` is 0 except in a sheet of version 1.
void read_figures(ByteReader& in, Figures& figures, Form form, unsigned version, int64_t base, Second time);

/// The same for the full form, but it may stop after the counts and extras, and leave the timeline empty.
void read_at_least_counts(ByteReader& in, Figures& figures, unsigned version, int64_t base, Second time);

/// The ends of write_figures() and read_figures(). Only the full form has one.
void write_all_but_sketches(ByteWriter& out, const Figures& figures, Second time);
void read_all_but_sketches(ByteReader& in, Figures& figures, Form form, unsigned version, Second time);

}  // namespace sojourn::results
