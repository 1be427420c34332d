#include "results/sheet.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>

#include "results/flow_delta.h"

namespace sojourn::results {
namespace {

/// A sheet ends with the flow that takes it past this.
constexpr size_t sheet_bytes = 16 << 10;

/// How much of a row is written. Most flow rows hold one delivered packet.
enum Form : uint8_t {
  one_packet,  // Delivered and timed: its delay alone.
  all_timed,   // Every packet delivered and timed: no counts.
  general,
};
constexpr unsigned form_bits = 2;

int32_t as_peak(int64_t value) {
  return static_cast<int32_t>(std::clamp<int64_t>(value, no_peak + 1, std::numeric_limits<int32_t>::max()));
}

Form form_of(const Figures& figures) {
  const uint64_t timed = figures.delay.count();
  const bool regular = (figures.lost | figures.unknown | figures.pending | figures.duplicates) == 0 &&
                       figures.delivered == timed &&
                       (!figures.rolled_up || (figures.variation.count() == timed && figures.active_seconds == 0));
  if (!regular) return general;
  return timed == 1 ? one_packet : all_timed;
}

void write_figures(ByteWriter& out, const Figures& figures, Form form, int64_t base, Second time) {
  if (form == one_packet) return out.varint(zigzag(figures.delay.min() - base));
  if (form == general) {
    for (const uint64_t count :
         {figures.delivered, figures.lost, figures.unknown, figures.pending, figures.duplicates}) {
      out.varint(count);
    }
  }
  figures.delay.write(out, base);
  if (figures.rolled_up) {
    figures.variation.write(out, 0);
    if (form == general) put(out, std::pair(figures.active_seconds, figures.blind_seconds));
    out.varint(figures.variation_blur);
    if (figures.variation_blur > 0) out.varint(figures.variation_max);
    if (figures.lost > 0)
      put(out, WorstSecond{figures.worst_second.time - time, figures.worst_second.sent, figures.worst_second.lost});
  } else if (figures.delay.error() > 0) {
    out.varint(figures.p50 - figures.delay.min());
    out.varint(figures.p99 - figures.delay.min());
  }
}

/// No true offset comes near this, and the cut keeps sums of damaged ones from overflowing.
int64_t tamed(int64_t offset) { return offset % (int64_t{1} << 40); }
int64_t read_offset(ByteReader& in) { return tamed(static_cast<int64_t>(in.varint())); }

void read_figures(ByteReader& in, Figures& figures, Form form, int64_t base, Second time) {
  figures.lost = figures.unknown = figures.pending = figures.duplicates = 0;
  figures.active_seconds = figures.blind_seconds = 0;
  if (form == one_packet) {
    figures.delivered = 1;
    figures.p50 = figures.p99 = base + tamed(unzigzag(in.varint()));
    figures.delay.assign_one(figures.p50);
    if (figures.rolled_up) figures.variation.assign_one(0);
    figures.variation_blur = figures.variation_max = 0;
    return;
  }
  if (form == general) {
    for (uint64_t* count :
         {&figures.delivered, &figures.lost, &figures.unknown, &figures.pending, &figures.duplicates}) {
      *count = in.varint();
    }
  }
  figures.delay.read(in, base);
  if (form == all_timed) figures.delivered = figures.delay.count();
  if (figures.rolled_up) {
    figures.variation.read(in, 0);
    if (form == general) {
      get(in, figures.active_seconds);
      get(in, figures.blind_seconds);
    }
    figures.variation_blur = read_offset(in);
    figures.variation_max = figures.variation_blur > 0 ? read_offset(in) : figures.variation.max();
    if (figures.lost > 0) {
      get(in, figures.worst_second);
      figures.worst_second.time = time + tamed(figures.worst_second.time);
    }
  } else if (figures.delay.error() > 0) {
    figures.p50 = figures.delay.min() + read_offset(in);
    figures.p99 = figures.delay.min() + read_offset(in);
  } else if (figures.delay.count() > 0) {
    figures.p50 = figures.delay.percentile(50);
    figures.p99 = figures.delay.percentile(99);
  }
}

struct HashTerms {
  size_t operator()(const Terms& terms) const {
    return boost::hash_value(std::tie(terms.label, terms.one_in, terms.delay_error_ns, terms.variation_error_ns));
  }
};

}  // namespace

bool is_well_formed(const Sheet& sheet) {
  const SheetName& name = sheet.name;
  return static_cast<size_t>(name.table) < table_count && sheet.outline.has_value() == (name.table == Table::flows) &&
         name.time >= second_of(earliest_slot) && name.time <= second_of(latest_slot);
}

int32_t delay_peak(const Figures& figures) {
  return figures.delay.count() == 0 || figures.terms.unbounded ? no_peak : as_peak(figures.delay.max());
}

int32_t variation_peak(const Figures& figures) {
  return (figures.rolled_up ? figures.variation : figures.delay).count() == 0 ? no_peak
                                                                              : as_peak(figures.highest_variation());
}

class SheetWriter::TableWriter {
 public:
  TableWriter(SheetName name, Table table, const Labels& labels, std::vector<Sheet>& out)
      : name_(std::move(name)), labels_(labels), out_(out) {
    name_.table = table;
  }

  void add(const FlowKey& flow, const Figures& figures) {
    if (!rows_.view().empty() && flow != flow_) {
      end_flow();
      if (flows_.view().size() >= sheet_bytes) finish();
    }
    flow_ = flow;
    rolled_up_ = figures.rolled_up;
    const auto [found, is_new] = kind_numbers_.try_emplace(figures.terms, kinds_.size());
    if (is_new) kinds_.push_back({figures.terms, figures.delay.min(), labels_[figures.terms.label].segment});
    const Kind& kind = kinds_[found->second];
    const Form form = form_of(figures);
    rows_.varint(found->second << form_bits | form);
    write_figures(rows_, figures, form, kind.base, name_.time);

    const auto segment = static_cast<size_t>(kind.segment);
    outline_.delay_peaks[segment] = std::max(outline_.delay_peaks[segment], delay_peak(figures));
    outline_.variation_peaks[segment] = std::max(outline_.variation_peaks[segment], variation_peak(figures));
  }

  void finish() {
    if (!rows_.view().empty()) end_flow();
    if (flows_.view().empty()) return;
    ByteWriter sheet;
    sheet.reserve(flows_.view().size() + kinds_.size() * 48);
    write_kinds(sheet);
    sheet.raw(flows_.view());
    out_.push_back({name_, name_.table == Table::flows ? std::optional(outline_) : std::nullopt, sheet.take()});
    flows_.clear();
    kinds_.clear();
    kind_numbers_.clear();
    outline_ = {};
  }

 private:
  struct Kind {
    Terms terms;
    int64_t base = 0;
    Segment segment = Segment::wan;
  };

  void end_flow() {
    if (flows_.view().empty()) outline_.first = flow_;
    write_flow_delta(flows_, outline_.last, flow_);
    flows_.sized(rows_.view());
    outline_.last = flow_;
    rows_.clear();
  }

  /// A label is written in full once, and after that as the number of the kind that first had it.
  void write_kinds(ByteWriter& out) const {
    put(out, rolled_up_);
    out.varint(kinds_.size());
    boost::unordered_flat_map<LabelId, size_t> first_with;
    for (size_t number = 0; const Kind& kind : kinds_) {
      const auto [first, is_new] = first_with.try_emplace(kind.terms.label, ++number);
      out.varint(is_new ? 0 : first->second);
      if (is_new) out.sized(labels_.encoded(kind.terms.label));
      Terms terms = kind.terms;
      terms.label = 0;
      put(out, terms);
      put(out, kind.base);
    }
  }

  SheetName name_;
  const Labels& labels_;
  std::vector<Sheet>& out_;
  bool rolled_up_ = false;
  std::vector<Kind> kinds_;
  boost::unordered_flat_map<Terms, uint64_t, HashTerms> kind_numbers_;
  Outline outline_;
  ByteWriter flows_;
  FlowKey flow_;
  ByteWriter rows_;  // Those of flow_.
};

SheetWriter::SheetWriter(const SheetName& name, RowKind kind, const Labels& labels, std::vector<Sheet>& out)
    : rows_(std::make_unique<TableWriter>(name, table_of(kind), labels, out)),
      losses_(kind == RowKind::flow ? std::make_unique<TableWriter>(name, Table::losses, labels, out) : nullptr) {}

SheetWriter::~SheetWriter() = default;

void SheetWriter::add(const FlowKey& flow, const Figures& figures) {
  rows_->add(flow, figures);
  if (losses_ && figures.lost > 0) {
    lost_only_.terms.label = figures.terms.label;
    lost_only_.lost = figures.lost;
    losses_->add(flow, lost_only_);
  }
}

void SheetWriter::finish() {
  rows_->finish();
  if (losses_) losses_->finish();
}

SheetReader::SheetReader(SharedBytes bytes, Second time, Labels& labels)
    : bytes_(std::move(bytes)), in_(bytes_.view()), time_(time) {
  get(in_, rolled_up_);
  const size_t kinds = in_.count();
  kinds_.reserve(kinds);
  while (kinds_.size() < kinds) {
    const uint64_t earlier = in_.varint();
    std::optional<LabelId> label;
    if (earlier == 0) {
      label = labels.intern(in_.sized());
    } else if (earlier <= kinds_.size()) {
      label = kinds_[earlier - 1].terms.label;
    }
    if (!label) {
      in_.reject();
      return;
    }
    Kind& kind = kinds_.emplace_back();
    get(in_, kind.terms);
    kind.terms.label = *label;
    kind.base = tamed(unzigzag(in_.varint()));
  }
}

bool SheetReader::next_flow() {
  if (in_.rest().empty()) return false;
  read_flow_delta(in_, flow_);
  rows_ = ByteReader(in_.sized());
  return !in_.failed();
}

bool SheetReader::next_row(Figures& figures) {
  if (rows_.rest().empty()) return false;
  const uint64_t tag = rows_.varint();
  const auto form = static_cast<Form>(tag & ((1U << form_bits) - 1));
  if (tag >> form_bits < kinds_.size() && form <= general) {
    const Kind& kind = kinds_[tag >> form_bits];
    figures.terms = kind.terms;
    figures.rolled_up = rolled_up_;
    read_figures(rows_, figures, form, kind.base, time_);
  } else {
    rows_.reject();
  }
  if (rows_.failed()) in_.reject();
  return !rows_.failed();
}

Result<> for_each_row(const Sheet& sheet, Labels& labels, const RowVisitor& visit) {
  const SheetName& name = sheet.name;
  if (name.table == Table::losses) return {};
  Row row{.time = name.time, .state = State::final, .src_site = name.src_site, .dst_site = name.dst_site};
  Figures figures;
  SheetReader reader(sheet.bytes, name.time, labels);
  while (reader.next_flow()) {
    if (name.table == Table::flows) row.flow = reader.flow();
    while (reader.next_row(figures)) {
      fill_row(row, figures, labels);
      visit(row);
    }
  }
  if (reader.failed()) return fail("the rows from {} to {} at {} are damaged", name.src_site, name.dst_site, name.time);
  return {};
}

}  // namespace sojourn::results
