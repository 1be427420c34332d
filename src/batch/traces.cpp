// A trace keeps the port that a middlebox is likeliest to spare. For `outside` that is the port of the end in a site,
// or else the lower one. For `leaving` it is the source's, and for `local` and `transit` the destination's.
//
// An extra trace of a datagram makes it unknown, and its service's other missing ones too, unless their flow crossed on
// both sides of them with no such trace between. Either of a SYN's two extra traces makes it unknown, unless the near
// stage has the same trace.
#include "batch/traces.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/bits.h"
#include "packet/extra_traces.h"

namespace sojourn::batch {
namespace {

using packet::port_tag_bits;

constexpr unsigned entry_bits = packet::portable_bits + port_tag_bits;
static_assert(entry_bits <= bit_window);
/// No digest is listed at this many shed bits.
constexpr unsigned all_shed = packet::portable_bits + 1;
constexpr uint8_t not_kept = 0;
constexpr auto extra = static_cast<size_t>(packet::OffLane::extra);

uint64_t entry_of(uint64_t digest, uint16_t tag) { return packet::portable_part_of(digest) << port_tag_bits | tag; }

constexpr auto portable_part = [](uint64_t entry) { return entry >> port_tag_bits; };
constexpr auto core_in = [](uint64_t entry) { return packet::core_of(entry << (64 - entry_bits)); };

std::array<uint16_t, 3> tags_of(const FlowKey& flow) {
  return {packet::port_tag(flow.src_port), packet::port_tag(flow.dst_port),
          packet::port_tag(packet::host_tag(flow.dst))};
}

/// So many low bits of each entry are written out. The rest rise slowly, and are written as their rise.
unsigned plain_bits_for(size_t count) { return entry_bits - (std::bit_width(count | 1) - 1); }

/// The traces of one kind.
struct List {
  std::vector<uint64_t> entries;
  unsigned shed_bits = 0;

  [[nodiscard]] size_t most_bits() const {
    constexpr size_t head_bits = 48;
    return entries.empty() ? 0 : head_bits + entries.size() * (plain_bits_for(entries.size()) + 2);
  }
  void put_in_order() {
    std::ranges::sort(entries);
    entries.erase(std::ranges::unique(entries).begin(), entries.end());
  }
  void halve() {
    const uint64_t bar = ++shed_bits == all_shed ? 0 : uint64_t{1} << (entry_bits - shed_bits);
    std::erase_if(entries, [bar](uint64_t entry) { return entry >= bar; });
  }
  void write(BitWriter& out) const {
    out.code(shed_bits);
    out.code(entries.size());
    const unsigned plain_bits = plain_bits_for(entries.size());
    for (uint64_t high = 0; const uint64_t entry : entries) {
      out.unary((entry >> plain_bits) - high);
      out.bits(entry & low_bits(plain_bits), plain_bits);
      high = entry >> plain_bits;
    }
  }
};

/// One trace in a few seconds shows that a NAT or balancer is at work, and so saves its other packets from reading as
/// lost.
void spare_services(std::span<const packet::Trace> traces, List& spared) {
  constexpr uint16_t first_client_port = 32768;
  constexpr uint8_t spared_of_each = 2;
  std::array<uint8_t, 1 << port_tag_bits> counts{};
  for (const packet::Trace& trace : traces) {
    const uint16_t tag = packet::port_tag(trace.port);
    const bool may_arrive = trace.kind == packet::OffLane::outside || trace.kind == packet::OffLane::local;
    if (!may_arrive || trace.port >= first_client_port || counts[tag] == spared_of_each) continue;
    ++counts[tag];
    spared.entries.push_back(entry_of(trace.digest, tag));
  }
  spared.put_in_order();
}

void read_entries(BitReader& in, std::vector<uint64_t>& entries) {
  const uint32_t count = in.number();
  const unsigned plain_bits = plain_bits_for(count);
  uint64_t high = 0;
  for (uint32_t index = 0; index < count && !in.failed(); ++index) {
    for (unsigned zeros = bit_window; zeros == bit_window && !in.failed();) {
      zeros = std::countr_zero(in.peek() | uint64_t{1} << bit_window);
      in.skip(std::min(zeros + 1, bit_window));
      high += zeros;
    }
    const uint64_t entry = high << plain_bits | in.bits(plain_bits);
    if (high >> (entry_bits - plain_bits) != 0 || (index > 0 && entry <= entries.back())) return in.reject();
    entries.push_back(entry);
  }
}

}  // namespace

Result<Traces> Traces::decode(ByteView bytes) {
  Traces traces;
  traces.were_kept_ = bytes.size() != 1 || bytes.front() != not_kept;
  if (bytes.empty() || !traces.were_kept_) return traces;
  BitReader in(bytes);
  traces.entries_.reserve(8 * bytes.size() / plain_bits_for(bytes.size()));
  for (uint8_t& shed_bits : traces.shed_bits_) {
    shed_bits = in.number(all_shed);
    const ptrdiff_t earlier = std::ssize(traces.entries_);
    read_entries(in, traces.entries_);
    if (&shed_bits == &traces.shed_bits_[extra]) {
      for (const uint64_t entry : std::span(traces.entries_).subspan(earlier))
        traces.extra_tags_.set(entry & low_bits(port_tag_bits));
    }
    std::ranges::inplace_merge(traces.entries_, traces.entries_.begin() + earlier);
  }
  if (in.failed() || in.left() >= 8) return fail("a batch's traces are damaged or cut short");
  return traces;
}

Likeness Traces::likeness_of(uint64_t digest, const FlowKey& flow) const {
  if (std::ranges::binary_search(entries_, packet::portable_part_of(digest), {}, portable_part)) return Likeness::whole;
  const auto shares_a_port = [&](uint64_t entry) {
    return std::ranges::count(tags_of(flow), entry & low_bits(port_tag_bits)) > 0;
  };
  const auto alike = std::ranges::equal_range(entries_, packet::core_of(digest), {}, core_in);
  return std::ranges::any_of(alike, shares_a_port) ? Likeness::core : Likeness::none;
}

std::vector<uint16_t> Traces::tags_with(uint64_t digest) const {
  std::vector<uint16_t> tags;
  for (const uint64_t entry : std::ranges::equal_range(entries_, packet::portable_part_of(digest), {}, portable_part))
    tags.push_back(entry & low_bits(port_tag_bits));
  return tags;
}

std::vector<uint64_t> Traces::with_core(uint32_t core) const {
  std::vector<uint64_t> found;
  std::ranges::transform(std::ranges::equal_range(entries_, core, {}, core_in), std::back_inserter(found),
                         portable_part);
  return found;
}

std::vector<uint64_t> Traces::syns_like(uint64_t digest, const FlowKey& flow) const {
  const auto [of_flow, of_numbers] = packet::traces_of_syn(digest, flow);
  std::vector<uint64_t> found;
  if (std::ranges::binary_search(entries_, entry_of(of_numbers, 0))) found.push_back(of_numbers);
  for (const uint64_t entry : std::ranges::equal_range(entries_, packet::core_of(of_flow), {}, core_in)) {
    if ((entry & low_bits(port_tag_bits)) == 0) found.push_back(entry << (64 - entry_bits));
  }
  return found;
}

bool Traces::may_show_proxy(const FlowKey& flow) const {
  return std::ranges::any_of(tags_of(flow), [&](uint16_t tag) { return extra_tags_[tag]; });
}

Bytes encode_traces(std::span<const packet::Trace> traces, size_t most_bytes, size_t most_transit_bytes) {
  if (traces.empty()) return {};
  std::array<List, packet::off_lane_kinds> lists;
  for (const packet::Trace& trace : traces)
    lists[static_cast<size_t>(trace.kind)].entries.push_back(entry_of(trace.digest, packet::port_tag(trace.port)));
  for (List& list : lists) list.put_in_order();
  List& transit = lists[static_cast<size_t>(packet::OffLane::transit)];
  while (transit.most_bits() / 8 > most_transit_bytes) transit.halve();
  const auto most_bits = std::mem_fn(&List::most_bits);
  const auto fit = [&] {
    return std::transform_reduce(lists.begin(), lists.end(), size_t{0}, std::plus(), most_bits) <= 8 * most_bytes;
  };
  if (!fit()) spare_services(traces, lists[extra]);
  while (!fit()) std::ranges::max_element(lists, {}, most_bits)->halve();

  Bytes bytes;
  BitWriter out(bytes);
  for (const List& list : lists) list.write(out);
  bytes.resize(out.view().size());
  return bytes;
}

Bytes traces_not_kept() { return {not_kept}; }

}  // namespace sojourn::batch
