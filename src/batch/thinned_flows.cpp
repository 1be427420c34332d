#include "batch/thinned_flows.h"

#include <algorithm>

#include "batch/slice_layout.h"
#include "packet/outside.h"

namespace sojourn::batch {
namespace {

/// The low bits of each gap between tags that are written as they are. A unary code gives the rest.
unsigned plain_gap_bits(unsigned tag_bits, size_t count) {
  return tag_bits - std::min<unsigned>(tag_bits, std::bit_width(count));
}

/// Flows whose tags become equal take the highest of their shed bits.
ThinnedFlows cut_to(uint8_t tag_bits, ThinnedFlows thinned) {
  using Flow = ThinnedFlows::Flow;
  std::vector<Flow>& flows = thinned.flows;
  for (Flow& flow : flows) flow.tag >>= thinned.tag_bits - tag_bits;
  std::ranges::sort(flows, {}, [](const Flow& flow) { return std::pair(flow.tag, -flow.shed_bits); });
  flows.erase(std::ranges::unique(flows, {}, &Flow::tag).begin(), flows.end());
  return {tag_bits, std::move(flows)};
}

}  // namespace

uint64_t rate_hash(const FlowKey& flow) {
  using enum packet::Side;
  const uint64_t ends = uint64_t{packet::end_of(flow, source)} << 32 | packet::end_of(flow, destination);
  return (ends ^ ends >> 29) * 0xbf58476d1ce4e5b9;
}

ThinnedFlows ThinnedFlows::of(std::vector<Flow> flows) {
  if (flows.empty()) return {};
  // A short list can afford long tags. Widths are even, since a reader looks a flow up once for each that it meets.
  const size_t wanted = std::bit_width(flows.size()) + 8 + 96 / flows.size();
  const auto tag_bits = static_cast<uint8_t>(std::min<size_t>((wanted + 1) / 2 * 2, widest_tag));
  return cut_to(tag_bits, {widest_tag, std::move(flows)});
}

void merge_thinned(ThinnedFlows& into, const ThinnedFlows& more) {
  if (more.flows.empty()) return;
  const uint8_t tag_bits = into.flows.empty() ? more.tag_bits : std::min(into.tag_bits, more.tag_bits);
  into = cut_to(tag_bits, std::move(into));
  std::ranges::copy(cut_to(tag_bits, more).flows, std::back_inserter(into.flows));
  into = cut_to(tag_bits, std::move(into));
}

uint8_t ThinnedFlows::shed_bits_of(const FlowKey& flow) const {
  if (flows.empty()) return 0;
  const auto tag = static_cast<uint32_t>(rate_hash(flow) >> (64 - tag_bits));
  const auto found = std::ranges::lower_bound(flows, tag, {}, &Flow::tag);
  return found != flows.end() && found->tag == tag ? found->shed_bits : 0;
}

uint8_t ThinnedFlows::most_shed() const {
  return flows.empty() ? 0 : std::ranges::max(flows, {}, &Flow::shed_bits).shed_bits;
}

void write_thinned(BitWriter& out, const ThinnedFlows& thinned) {
  out.code(thinned.flows.size());
  if (thinned.flows.empty()) return;
  out.code(thinned.tag_bits);
  const unsigned plain_bits = plain_gap_bits(thinned.tag_bits, thinned.flows.size());
  for (uint64_t next = 0; const auto [tag, shed_bits] : thinned.flows) {
    const uint64_t gap = tag - std::exchange(next, uint64_t{tag} + 1);
    out.unary(gap >> plain_bits);
    out.bits(gap & low_bits(plain_bits), plain_bits);
    out.unary(shed_bits - 1);
  }
}

std::optional<ThinnedFlows> read_thinned(BitReader& in) {
  ThinnedFlows thinned;
  thinned.flows.resize(in.number(std::min<size_t>(in.left() / 2, UINT32_MAX)));
  if (thinned.flows.empty()) return thinned;
  thinned.tag_bits = in.number(widest_tag);
  const unsigned plain_bits = plain_gap_bits(thinned.tag_bits, thinned.flows.size());
  const auto read_unary = [&] {
    uint64_t zeros = 0;
    while (in.left() > 0 && in.bits(1) == 0) ++zeros;
    return zeros;
  };
  for (uint64_t next = 0; ThinnedFlows::Flow & flow : thinned.flows) {
    next += read_unary() << plain_bits;
    next += in.bits(plain_bits);
    const uint64_t shed_bits = read_unary() + 1;
    if (next >> thinned.tag_bits != 0 || shed_bits > most_shed_bits || thinned.tag_bits == 0) return std::nullopt;
    flow = {static_cast<uint32_t>(next++), static_cast<uint8_t>(shed_bits)};
  }
  return thinned;
}

}  // namespace sojourn::batch
