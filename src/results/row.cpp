#include "results/row.h"

#include <cmath>

#include "results/figures.h"

namespace sojourn::results {
namespace {

constexpr std::array segment_names{"egress", "wan", "ingress", "end_to_end"};
constexpr std::array state_names{"provisional", "final"};
constexpr std::array basis_names{"anchor", "declared", "holdover", "traffic"};

template <typename Enum, size_t Size>
const char* name_in(const std::array<const char*, Size>& names, Enum value) {
  return static_cast<size_t>(value) < Size ? names[static_cast<size_t>(value)] : "unknown";
}

template <typename Enum, size_t Size>
std::optional<Enum> value_in(const std::array<const char*, Size>& names, std::string_view name) {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt : std::optional(static_cast<Enum>(found - names.begin()));
}

}  // namespace

const char* name_of(Segment segment) { return name_in(segment_names, segment); }
const char* name_of(State state) { return name_in(state_names, state); }
const char* name_of(batch::Basis basis) { return name_in(basis_names, basis); }
std::optional<Segment> segment_named(std::string_view name) { return value_in<Segment>(segment_names, name); }
std::optional<State> state_named(std::string_view name) { return value_in<State>(state_names, name); }

std::optional<LossInterval> loss_interval(uint64_t lost, uint64_t delivered) {
  if (lost + delivered == 0) return std::nullopt;
  constexpr double z = 1.96;
  const auto losses = static_cast<double>(lost);
  const auto decided = static_cast<double>(lost + delivered);
  const double centre = (losses + z * z / 2) / (decided + z * z);
  const double reach = z * std::sqrt(losses * (decided - losses) / decided + z * z / 4) / (decided + z * z);
  return LossInterval{lost == 0 ? 0 : centre - reach, delivered == 0 ? 1 : centre + reach};
}

void for_each_row(const match::Verdict& verdict, RowKind kind, State state, const RowVisitor& visit) {
  Labels labels;
  Summariser summariser(labels);
  // One for each of an entry's circumstances, so that no name is copied for each tally.
  std::vector<Row> rows;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    
    for (const match::Entry& entry : segment.entries) {
      const std::vector<Terms> terms = summariser.terms_of(verdict, segment.segment, entry);
      if (rows.size() < terms.size()) rows.resize(terms.size(), {.time = verdict.time, .state = state, .src_site = verdict.src_site, .dst_site = verdict.dst_site});
      for (size_t i = 0; i < terms.size(); ++i) {
        fill_names(rows[i], terms[i].label, labels);
        if (state == State::provisional) rows[i].waiting_for = segment.waiting_for;
      }
      for (const match::Tally& tally : kind == RowKind::path ? std::span(&entry.path, 1) : std::span(entry.flows)) {
        Row& row = rows[tally.circumstances];
 fill_numbers(row, summariser.summarise(entry, tally, terms[tally.circumstances], kind));
        if (kind == RowKind::flow) row.flow = verdict.flows[tally.flow];
        visit(row);
      }
    }
  }
}

}  // namespace sojourn::results
