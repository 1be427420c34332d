#include "results/sheets/sheet_merge.h"

#include <algorithm>

namespace sojourn::results {
namespace {

bool next_among(SheetReader& reader, std::span<const FlowKey> only, const FlowKey& first) {
  for (const FlowKey* lowest = &std::max(first, only.front()); reader.next_flow(*lowest);) {
    const auto candidate = std::ranges::lower_bound(only, reader.flow());
    if (candidate == only.end()) return false;
    if (*candidate == reader.flow()) return true;
    lowest = &*candidate;
  }
  return false;
}

bool next_wanted_flow(SheetReader& reader, const LazySheet& sheet, const MergeRules& rules) {
  if (!sheet.chosen_flows.empty()) return next_among(reader, sheet.chosen_flows, {});
  const std::span<const FlowKey> only = rules.only_flows;
  while (only.empty() ? reader.next_flow(rules.first_flow) : next_among(reader, only, rules.first_flow)) {
    const FlowKey& flow = reader.flow();
    if (rules.last_source && compare_addresses(flow.src, *rules.last_source) > 0) return false;
    if (rules.end_flow && flow >= *rules.end_flow) return false;
    if (rules.wants_flow && !rules.wants_flow(flow)) continue;
    if (!rules.wants_peaks) return true;
    if (Outline peaks; !reader.skim_peaks(peaks) || rules.wants_peaks(peaks)) return true;
  }
  return false;
}

/// With no histogram to tell how many samples were timed, such a sum always has a mixture.
void add_weights(Figures& total, const Terms& terms, const Estimates& packets, uint64_t timed, Labels& labels) {
  total.terms.label = labels.join(total.terms.label, terms.label);
  total.terms.one_in = std::max(total.terms.one_in, terms.one_in);
  Mixture& sum = total.mixture ? *total.mixture : total.mixture.emplace();
  sum.packets += packets;
  sum.timed_samples += timed;
}

void add_counts(Figures& total, const Figures& part, Labels& labels) {
  add_weights(total, part.terms, part.estimates(), part.timed_samples(), labels);
  total.delivered += part.delivered;
  total.lost += part.lost;
  total.unknown += part.unknown;
  total.pending += part.pending;
  total.extras += part.extras;
}

auto undecodable(const char* what, const LazySheet& sheet) {
  return fail("{} of time {} cannot be decoded", what, sheet.time);
}

}  // namespace

/// The sheets, ordered by the next flow that each may hold.
class SheetMerger::Inputs {
 public:
  struct Input {
    FlowKey next;
    const LazySheet* sheet = nullptr;
    std::unique_ptr<SheetReader> reader;  // Null until `next` is reached.
    size_t bytes = 0;
  };

  Inputs(std::span<const LazySheet> sheets, const MergeRules& rules, Labels& labels) : rules_(rules), labels_(labels) {
    inputs_.reserve(sheets.size());
    for (const LazySheet& sheet : sheets)
      heap_.push_back({coarse_rank(sheet.first), &inputs_.emplace_back(Input{sheet.first, &sheet})});
    std::sort(heap_.begin(), heap_.end());
  }

  [[nodiscard]] Input* first() const { return heap_.empty() ? nullptr : heap_.front().input; }

  /// Moves the first input on to its next wanted flow, opening it if need be.
  Result<> advance() {
    Input& input = *heap_.front().input;
    if (!input.reader) SOJOURN_TRY(open(input));
    const bool more = next_wanted_flow(*input.reader, *input.sheet, rules_);
    if (input.reader->failed()) return undecodable("rows", *input.sheet);

    if (more) {
      input.next = input.reader->flow();
      sink(&input);
    } else {
      open_bytes_ -= input.bytes;
      input.reader.reset();
      Input* const last = heap_.back().input;
      heap_.pop_back();
      if (!heap_.empty()) sink(last);
    }
    return {};
  }

 private:
  struct Place {
    uint64_t rank = 0;
    Input* input = nullptr;

    bool operator<(const Place& other) const {
      if (rank != other.rank) return rank < other.rank;
      return input->next != other.input->next && input->next < other.input->next;
    }
  };

  /// Replaces the top of the heap, in half the steps of a pop and a push.
  void sink(Input* input) {
    const Place place{coarse_rank(input->next), input};
    size_t hole = 0;
    for (size_t child = 1; child < heap_.size(); child = 2 * hole + 1) {
      if (child + 1 < heap_.size()) child += heap_[child + 1] < heap_[child] ? 1 : 0;
      if (!(heap_[child] < place)) break;
      heap_[std::exchange(hole, child)] = heap_[child];
    }
    heap_[hole] = place;
  }

  Result<> open(Input& input) {
    auto bytes = input.sheet->load();
    SOJOURN_TRY(bytes);
    input.bytes = bytes->size();
    open_bytes_ += input.bytes;
    if (open_bytes_ > rules_.most_open_bytes) return fail("one row would cover too much data; use a smaller step");
    input.reader = std::make_unique<SheetReader>(std::move(*bytes), input.sheet->time, labels_, rules_.wants_label,
                                                 rules_.only_counts);
    return {};
  }

  const MergeRules& rules_;
  Labels& labels_;
  std::vector<Input> inputs_;
  std::vector<Place> heap_;
  size_t open_bytes_ = 0;
};

Result<> SheetMerger::merge(std::span<const LazySheet> sheets, const MergeRules& rules, const Visitor& visit) {
  used_ = 0;
  class_sums_.clear();
  // One sum needs no order of flows. In the order given, which is mostly that of time, its timeline needs no sorting.
  if (rules.pools || rules.kind == RowKind::path) {
    for (const LazySheet& sheet : sheets) {
      auto bytes = sheet.load();
      SOJOURN_TRY(bytes);
      SheetReader reader(std::move(*bytes), sheet.time, labels_, rules.wants_label, rules.only_counts);
      while (next_wanted_flow(reader, sheet, rules)) {
        if (!take_rows(reader, sheet, rules)) return undecodable("classes", sheet);
      }
      if (reader.failed()) return undecodable("rows", sheet);
    }
    visit_rows({}, rules, visit);
    return {};
  }
  Inputs inputs(sheets, rules, labels_);
  while (inputs.first() != nullptr) {
    const FlowKey flow = inputs.first()->next;
    for (Inputs::Input* input = inputs.first(); input != nullptr && input->next == flow; input = inputs.first()) {
      if (input->reader && !take_rows(*input->reader, *input->sheet, rules))
        return undecodable("classes", *input->sheet);
      SOJOURN_TRY(inputs.advance());
    }
    if (!visit_rows(flow, rules, visit)) break;
  }
  return {};
}

Result<> SheetMerger::visit_parts(std::span<const LazySheet> sheets, const MergeRules& rules,
                                  const PartVisitor& visit) {
  for (Inputs inputs(sheets, rules, labels_); const Inputs::Input* input = inputs.first();) {
    if (input->reader && !visit(*input->reader, *input->sheet)) break;
    SOJOURN_TRY(inputs.advance());
  }
  return {};
}

void SheetMerger::take_plain_second(const SheetReader& reader, const MergeRules& rules) {
  for (size_t row = 0; const auto& [kind, copies] : plain_.shape->rows) {
    const auto delays = std::span(plain_.delays[row++]).first(plain_.packets);
    const Terms* terms = reader.terms_of(kind);
    if (terms == nullptr) continue;
    Figures& total = total_for(terms->label, rules);
    if (reader.is_only_counted(kind)) {
      const Estimates samples{.delivered = delays.size(), .timed = terms->unbounded ? 0 : delays.size()};
      add_weights(total, *terms, samples.weighed(terms->one_in), delays.size(), labels_);
      total.delivered += delays.size();
    } else {
      total.add_plain(*terms, delays, copies, labels_);
    }
  }
}

bool SheetMerger::take_rows(SheetReader& reader, const LazySheet& sheet, const MergeRules& rules) {
  if (rules.roll_up && rules.weighs && !rules.skips && reader.read_plain_second(plain_)) {
    take_plain_second(reader, rules);
    return true;
  }
  for (Figures* row = nullptr; reader.next_row(*(row = rules.roll_up ? &read_ : &spare_row()), plain_);) {
    if (rules.skips && rules.skips(*row, sheet)) continue;
    if (sheet.losses_pending && !leave_losses_pending(*row)) return false;
    if (row->is_rowless()) {
      if (rules.roll_up) total_for(row->terms.label, rules).add_time(*row, sheet.time, labels_);
    } else if (rules.roll_up) {
      Figures& total = total_for(row->terms.label, rules);
      // A second with no sample names no way out, so its carriers must not join those of a row.
      if (total.is_rowless() && !total.timeline.has_old_time()) total.terms.label = row->terms.label;
      if (!rules.weighs) total.terms.one_in = row->terms.one_in = std::max(total.terms.one_in, row->terms.one_in);
      // Today's roll-up of an old one keeps its lack of a timeline.
      const bool is_old = reader.version() < 3 || (row->active_seconds > 0 && row->timeline.has_unrecorded());
      if (is_old && row->rolled_up && row->active_seconds != 1 && rules.finest_rate)
        total.doubt_weights(*row, rules.finest_rate(reader.flow(), sheet, row->terms.one_in));
      reader.is_only_counted(reader.kind()) ? add_counts(total, *row, labels_) : total.add(*row, sheet.time, labels_);
      if (rules.kind == RowKind::path) total.add_time(*row, sheet.time, labels_);
      if (rules.traces) total.add_trace(*row, sheet.time, labels_);
      if (rules.classes && !class_sums_[&total].add(*row, sheet.time, labels_)) return false;
    } else {
      ++used_;
    }
  }
  return true;
}

Figures& SheetMerger::total_for(LabelId label, const MergeRules& rules) {
  const uint64_t entrance = rules.by_carrier ? labels_.circuit(label) : labels_.entrance(label);
  for (size_t index = 0; index < used_; ++index) {
    if (entrances_[index] == entrance) return *rows_[index];
  }
  entrances_.resize(used_);
  entrances_.push_back(entrance);
  Figures& row = spare_row();
  ++used_;
  row.start_roll_up(label);
  row.pooled = rules.pools;
  return row;
}

Figures& SheetMerger::spare_row() {
  if (used_ == rows_.size()) rows_.push_back(&kept_.emplace_back());
  return *rows_[used_];
}

bool SheetMerger::visit_rows(const FlowKey& flow, const MergeRules& rules, const Visitor& visit) {
  const auto rows = std::span(rows_).first(std::exchange(used_, 0));
  const auto comes_first = [&](const Figures* one, const Figures* other) {
    const uint32_t a = labels_.entrance(one->terms.label);
    const uint32_t b = labels_.entrance(other->terms.label);
    if (a == b) return labels_.carrier_of(one->terms.label) < labels_.carrier_of(other->terms.label);
    constexpr uint32_t segments = match::segment_count;
    return a % segments != b % segments ? a % segments < b % segments
                                        : labels_.probe(a / segments) < labels_.probe(b / segments);
  };
  if (!std::ranges::is_sorted(rows, comes_first)) std::ranges::sort(rows, comes_first);
  // A pool gets no more buckets than a flow, or its percentiles would change when its seconds are rolled up.
  for (Figures* row : rules.roll_up ? rows : std::span<Figures*>()) row->settle(rules.kind);
  if (rules.classes) {
    for (auto& [total, sums] : std::exchange(class_sums_, {})) sums.write_to(*total);
  }
  return rows.empty() || visit(flow, rows);
}

}  // namespace sojourn::results
