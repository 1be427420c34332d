#include "results/legend.h"

#include <algorithm>

namespace sojourn::results {
namespace {

using Probes = boost::container::small_vector<ProbeNumber, 16>;

/// A kind starts with a number: the segment in its lowest two bits, then these, then how many probes are in `to`.
enum Flag : uint8_t { has_causes = 4, new_settings = 8, new_bounds = 16 };
constexpr unsigned flag_bits = 5;

auto settings_of(auto& terms) { return std::tie(terms.one_in, terms.loss_wait_ms, terms.basis, terms.unbounded); }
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

}  // namespace

void write_legend(ByteWriter& out, const Legend& legend, const Labels& labels) {
  const auto put_all = [&](const auto&... fields) { (put(out, fields), ...); };
  Probes known;
  Terms previous;
  out.varint(legend.size());
  for (const auto& [terms, base] : legend) {
    const Label& label = labels[terms.label];
    const unsigned flags = (label.unknown_because.empty() ? 0 : has_causes) |
                           (settings_of(terms) == settings_of(previous) ? 0 : new_settings) |
                           (bounds_of(terms) == bounds_of(previous) ? 0 : new_bounds);
    out.varint(label.to.size() << flag_bits | flags | static_cast<unsigned>(label.segment));
    write_probe(out, label.from, known, labels);
    for (const ProbeNumber probe : label.to) write_probe(out, probe, known, labels);
    if ((flags & has_causes) != 0) out.varint(label.unknown_because.size());
    for (const auto& [reason, probe] : label.unknown_because) {
      put(out, reason);
      write_probe(out, probe, known, labels);
    }
    if ((flags & new_settings) != 0) std::apply(put_all, settings_of(terms));
    if ((flags & new_bounds) != 0) std::apply(put_all, bounds_of(terms));
    put(out, base);
    previous = terms;
  }
}

void read_legend(ByteReader& in, Legend& legend, Labels& labels) {
  const auto get_all = [&](auto&... fields) { (get(in, fields), ...); };
  Probes known;
  std::string name;
  Terms terms;
  Label label;
  for (size_t left = in.count(); left > 0 && !in.failed(); --left) {
    const uint64_t start = in.varint();
    label.segment = static_cast<match::Segment>(start % match::segment_count);
    label.from = read_probe(in, known, name, labels);
    label.to.clear();
    for (uint64_t count = start >> flag_bits; count > 0 && !in.failed(); --count)
      label.to.push_back(read_probe(in, known, name, labels));
    label.unknown_because.clear();
    for (size_t count = (start & has_causes) != 0 ? in.count() : 0; count > 0; --count) {
      const auto reason = static_cast<Reason>(in.varint());
      label.unknown_because.emplace_back(reason, read_probe(in, known, name, labels));
    }
    if ((start & new_settings) != 0) std::apply(get_all, settings_of(terms));
    if ((start & new_bounds) != 0) std::apply(get_all, bounds_of(terms));
    terms.label = labels.intern(label);
    legend.push_back({terms, tamed(unzigzag(in.varint()))});
  }
}

}  // namespace sojourn::results
