#include "results/sheets/legend.h"

#include <algorithm>

#include "base/bits.h"

namespace sojourn::results {
namespace {

using Probes = boost::container::small_vector<ProbeNumber, 16>;

/// A sheet's first number has these flags, and from version 2 on its segments above the first two. Each version sets
/// the flags of those before it.
enum Start : uint16_t {
  is_rolled_up = 1,
  is_second_version = 2,
  is_third_version = 64,
  is_fourth_version = 128,
  is_fifth_version = 256,
  is_dense = 512
};
constexpr unsigned start_flag_bits = 2;

/// A label starts with a number: the segment in its lowest two bits, then these, then how many probes are in `to`. In
/// version 2 the last two flags have moved to the kinds, version 3 has one for carriers, and version 5 has one for a
/// third bit of the segment.
enum Flag : uint8_t { has_causes = 4, new_settings = 8, new_bounds = 16, has_carriers = 8, is_later_segment = 16 };
constexpr unsigned flag_bits_of(unsigned version) { return version == 2 ? 3 : version == 3 ? 4 : 5; }

/// A kind starts with a number: its label's place times `kind_codes`, this flag, and below it those for new settings
/// and bounds. Before version 5 it lacked this flag.
constexpr unsigned is_old_kind = 4;
constexpr unsigned kind_codes = 2 * is_old_kind;

/// As they are stored.
struct Settings {
  uint32_t one_in = 0;
  uint32_t loss_wait_ms = 0;
  batch::Basis basis = batch::Basis::anchor;
  uint8_t clocks = 0;  ///< Suspects times 2, plus 1 if unbounded.

  bool operator==(const Settings&) const = default;
};

Settings settings_of(const Terms& terms) {
  return {terms.one_in, terms.loss_wait_ms, terms.basis,
          static_cast<uint8_t>(2 * static_cast<int>(terms.suspects) + (terms.unbounded ? 1 : 0))};
}

void read_settings(ByteReader& in, Terms& terms) {
  Settings settings;
  get(in, settings);
  if (settings.clocks / 2 > static_cast<int>(ClockSuspects::either)) return in.reject();
  terms.one_in = settings.one_in;
  terms.loss_wait_ms = settings.loss_wait_ms;
  terms.basis = settings.basis;
  terms.unbounded = settings.clocks % 2 != 0;
  terms.suspects = static_cast<ClockSuspects>(settings.clocks / 2);
}

auto bounds_of(auto& terms) { return std::tie(terms.delay_error_ns, terms.variation_error_ns); }

/// A name is spelt out where it first appears: the start that it shares with the one before, and then the rest.
void write_probe(ByteWriter& out, ProbeNumber probe, Probes& known, const Labels& labels) {
  const auto place = static_cast<size_t>(std::ranges::find(known, probe) - known.begin());
  out.varint(place);
  if (place < known.size()) return;
  const std::string_view name = labels.probe(probe);
  const std::string_view previous = known.empty() ? std::string_view() : labels.probe(known.back());
  const auto shared = static_cast<size_t>(std::ranges::mismatch(name, previous).in1 - name.begin());
  out.varint(shared);
  out.sized(bytes_of(name.substr(shared)));
  known.push_back(probe);
}

ProbeNumber read_probe(ByteReader& in, Probes& known, std::string& name, Labels& labels) {
  constexpr size_t longest_name = 1024;
  const uint64_t place = in.varint();
  if (place < known.size()) return known[place];
  const uint64_t shared = in.varint();
  if (place > known.size() || shared > std::min(name.size(), longest_name)) in.reject();
  name.resize(in.failed() ? 0 : shared);
  name += text_of(in.sized());
  return known.emplace_back(labels.number_of(name));
}

void write_label(ByteWriter& out, const Label& label, Probes& known, const Labels& labels) {
  const bool has_own = label.carrier != no_carrier;
  const size_t carriers = 2 * label.other_carriers.size() + (has_own ? 1 : 0);
  out.varint(label.to.size() << flag_bits_of(newest_version) | (carriers == 0 ? 0 : has_carriers) |
             (label.unknown_because.empty() ? 0 : has_causes) |
             (match::is_part_of_wan(label.segment) ? is_later_segment : 0) |
             static_cast<unsigned>(label.segment) % match::main_segment_count);
  write_probe(out, label.from, known, labels);
  for (const ProbeNumber probe : label.to) write_probe(out, probe, known, labels);
  if (!label.unknown_because.empty()) out.varint(label.unknown_because.size());
  for (const auto& [reason, probe] : label.unknown_because) {
    put(out, reason);
    write_probe(out, probe, known, labels);
  }
  if (carriers > 0) out.varint(carriers);
  if (has_own) write_probe(out, label.carrier, known, labels);
  for (const ProbeNumber carrier : label.other_carriers) write_probe(out, carrier, known, labels);
}

class LabelReader {
 public:
  LabelReader(Labels& labels, unsigned version) : labels_(labels), version_(version) {}

  LabelId read(ByteReader& in, uint64_t start) {
    const bool is_later = version_ >= 5 && (start & is_later_segment) != 0;
    const uint64_t segment = start % match::main_segment_count + (is_later ? match::main_segment_count : 0);
    if (segment >= match::segment_count) in.reject();
    label_.segment = static_cast<match::Segment>(segment % match::segment_count);
    label_.from = probe(in);
    label_.to.clear();
    for (uint64_t count = start >> flag_bits_of(version_); count > 0 && !in.failed(); --count)
      label_.to.push_back(probe(in));
    label_.unknown_because.clear();
    for (size_t count = (start & has_causes) != 0 ? in.count() : 0; count > 0; --count) {
      const auto reason = static_cast<Reason>(in.varint());
      label_.unknown_because.emplace_back(reason, probe(in));
    }
    const uint64_t carriers = version_ >= 3 && (start & has_carriers) != 0 ? in.varint() : 0;
    label_.carrier = carriers % 2 != 0 ? probe(in) : no_carrier;
    label_.other_carriers.clear();
    for (uint64_t count = carriers / 2; count > 0 && !in.failed(); --count) label_.other_carriers.push_back(probe(in));
    return labels_.intern(label_);
  }

 private:
  ProbeNumber probe(ByteReader& in) { return read_probe(in, known_, name_, labels_); }

  Labels& labels_;
  unsigned version_;
  Probes known_;
  std::string name_;
  Label label_;
};

void read_changes(ByteReader& in, Terms& terms, uint64_t flags) {
  const auto get_all = [&](auto&... fields) { (get(in, fields), ...); };
  if ((flags & new_settings) != 0) read_settings(in, terms);
  if ((flags & new_bounds) != 0) std::apply(get_all, bounds_of(terms));
}

void read_first_version(ByteReader& in, Legend& legend, Labels& labels) {
  LabelReader reader(labels, 1);
  Terms terms{.is_old = true};
  for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
    const uint64_t start = in.varint();
    terms.label = reader.read(in, start);
    read_changes(in, terms, start);
    legend.kinds.push_back({terms, {.base = tamed(unzigzag(in.varint()))}});
  }
}

/// A direction's names are the same from one second to the next, so each spelling is parsed once. A spelling begins at
/// the start of `sheet`, so that it includes the version.
std::span<const LabelId> read_names(ByteReader& in, ByteView sheet, unsigned version, Labels& labels) {
  ByteReader names(in.sized());
  if (in.failed()) return {};
  const ByteView spelling = sheet.first(sheet.size() - in.rest().size());
  if (const auto* known = labels.spelt(text_of(spelling))) return *known;
  LabelReader reader(labels, version);
  std::vector<LabelId> ids;
  while (!names.rest().empty()) ids.push_back(reader.read(names, names.varint()));
  if (!names.failed()) return labels.keep_spelling(text_of(spelling), std::move(ids));
  in.reject();
  return {};
}

/// In an order that does not depend on which flow came first.
auto kinds_by_label(const Legend& legend, const Labels& labels) {
  boost::container::small_vector<const Kind*, 16> kinds;
  for (const Kind& kind : legend.kinds) {
    const auto same_label = [&](const Kind* other) { return other->terms.label == kind.terms.label; };
    if (std::ranges::none_of(kinds, same_label)) kinds.push_back(&kind);
  }
  const auto name = [&](ProbeNumber probe) { return std::string_view(labels.probe(probe)); };
  std::ranges::sort(kinds, [&](const Kind* one, const Kind* other) {
    const Label& a = labels[one->terms.label];
    const Label& b = labels[other->terms.label];
    if (a.segment != b.segment) return a.segment < b.segment;
    if (a.from != b.from) return name(a.from) < name(b.from);
    if (a.carrier != b.carrier) return labels.carrier_of(one->terms.label) < labels.carrier_of(other->terms.label);
    return std::ranges::lexicographical_compare(a.to, b.to, {}, name, name);
  });
  return kinds;
}

uint8_t read_order(ByteReader& in) { return std::min<uint8_t>(in.fixed<uint8_t>(), highest_code_order); }

void read_shapes(ByteReader& in, Legend& legend, size_t count) {
  for (; count > 0 && !in.failed(); --count) {
    Shape& shape = legend.shapes.emplace_back();
    for (size_t rows = in.varint() % Shape::most_rows + 1; rows > 0; --rows) {
      const uint64_t code = in.varint();
      if (code / 4 >= legend.kinds.size()) return in.reject();
      shape.rows.push_back({static_cast<uint32_t>(code / 4), static_cast<uint32_t>(code % 4)});
    }
    shape.excess = tamed(unzigzag(in.varint()));
    shape.remainder_order = read_order(in);
  }
}

}  // namespace

Segments segments_in(ByteView sheet) {
  const bool tells = !sheet.empty() && (sheet.front() & is_second_version) != 0;
  return tells ? unfiled(sheet.front() >> start_flag_bits & filed_segments) : every_segment;
}

bool predates_weights(ByteView sheet) { return !sheet.empty() && (sheet.front() & is_third_version) == 0; }

void write_legend(ByteWriter& out, const Legend& legend, const Labels& labels) {
  const auto by_label = kinds_by_label(legend, labels);
  unsigned segments = 0;
  for (const Kind* kind : by_label) segments |= only(filed_under(labels[kind->terms.label].segment));
  out.varint(segments << start_flag_bits | is_second_version | is_third_version | is_fourth_version | is_fifth_version |
             (legend.rolled_up ? is_rolled_up : 0) | (legend.is_dense ? is_dense : 0));
  thread_local ByteWriter names;
  names.clear();
  Probes known;
  for (const Kind* kind : by_label) write_label(names, labels[kind->terms.label], known, labels);
  out.sized(names.view());

  out.varint(legend.shapes.size());
  for (const Kind* kind : std::span(by_label.data(), legend.shapes.empty() && !legend.is_dense ? 0 : by_label.size())) {
    put(out, kind->scale.base);
    put(out, kind->scale.order);
    if (legend.rolled_up) put(out, kind->scale.variation_order);
  }

  const auto put_all = [&](const auto&... fields) { (put(out, fields), ...); };
  out.varint(legend.kinds.size());
  for (Terms previous; const auto& [terms, scale] : legend.kinds) {
    const auto place = std::ranges::find(by_label, terms.label, [](const Kind* kind) { return kind->terms.label; });
    const unsigned flags = (settings_of(terms) == settings_of(previous) ? 0 : new_settings) |
                           (bounds_of(terms) == bounds_of(previous) ? 0 : new_bounds);
    out.varint((place - by_label.begin()) * kind_codes + (terms.is_old ? is_old_kind : 0) + flags / new_settings);
    if ((flags & new_settings) != 0) put(out, settings_of(terms));
    if ((flags & new_bounds) != 0) std::apply(put_all, bounds_of(terms));
    previous = terms;
  }
  for (const Shape& shape : legend.shapes) {
    out.varint(shape.rows.size() - 1);
    for (const Shape::Row& row : shape.rows) out.varint(row.kind * 4 + row.copies);
    put(out, shape.excess);
    put(out, shape.remainder_order);
  }
}

unsigned read_legend(ByteReader& in, Legend& legend, Labels& labels) {
  const ByteView sheet = in.rest();
  const uint64_t start = in.varint();
  legend.rolled_up = (start & is_rolled_up) != 0;
  legend.is_dense = (start & is_dense) != 0;
  if (legend.is_dense && !legend.rolled_up) in.reject();
  if (start < is_second_version) {
    read_first_version(in, legend, labels);
    return 1;
  }
  if ((start & is_second_version) == 0 || start >= 2 * uint64_t{is_dense}) in.reject();
  const unsigned version = (start & is_fifth_version) != 0 ? 5 : (start & is_third_version) != 0 ? 3 : 2;
  const std::span<const LabelId> names = read_names(in, sheet, version, labels);
  const size_t shapes = in.count();
  boost::container::small_vector<Scale, 16> scales(names.size());
  for (Scale& scale : std::span(scales.data(), shapes == 0 && !legend.is_dense ? 0 : scales.size()))
    scale = {tamed(unzigzag(in.varint())), read_order(in), legend.rolled_up ? read_order(in) : uint8_t{0}};

  Terms terms;
  const unsigned codes = version < 5 ? is_old_kind : kind_codes;
  for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
    const uint64_t code = in.varint();
    if (code / codes >= names.size()) {
      in.reject();
      break;
    }
    terms.label = names[code / codes];
    terms.is_old = version < 5 || (code & is_old_kind) != 0;
    read_changes(in, terms, code % 4 * new_settings);
    legend.kinds.push_back({terms, scales[code / codes]});
  }
  read_shapes(in, legend, shapes);
  return version;
}

}  // namespace sojourn::results
