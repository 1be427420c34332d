#include "results/sheet.h"

#include "results/sheets/flow_delta.h"

namespace sojourn::results {

bool is_well_formed(const Sheet& sheet) { return sheet.name.table != Table::pools && is_well_formed_sum(sheet); }

bool is_well_formed_sum(const Sheet& sheet) {
  const SheetName& name = sheet.name;
  return name.table <= Table::pools && sheet.outline.has_value() == has_outlines(name.table) &&
         name.time >= second_of(earliest_slot) && name.time <= second_of(latest_slot);
}

void write_outline(ByteWriter& out, const Outline& previous, const Outline& outline) {
  write_flow_delta(out, previous.first, outline.first);
  write_flow_delta(out, previous.last, outline.last);
  for (const auto* peaks : {&outline.delay_peaks, &outline.variation_peaks}) {
    for (const int32_t peak : *peaks) out.varint(peak == no_peak ? 0 : zigzag(peak) + 1);
  }
}

void read_outline(ByteReader& in, Outline& outline) {
  read_flow_delta(in, outline.first);
  read_flow_delta(in, outline.last);
  for (auto* peaks : {&outline.delay_peaks, &outline.variation_peaks}) {
    for (int32_t& peak : *peaks) {
      const uint64_t code = in.varint();
      peak = code == 0 ? no_peak : static_cast<int32_t>(unzigzag(code - 1));
    }
  }
}

}  // namespace sojourn::results
