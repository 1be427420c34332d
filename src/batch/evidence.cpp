#include "batch/evidence.h"

#include <algorithm>

#include "packet/outside.h"

namespace sojourn::batch {
namespace {

/// Which parts follow.
enum Part : uint8_t {
  traffic = 1,
  most_hops = 2,
  zero_bits = 4,
  witnesses = 8,
  fragments = 16,
  places = 32,
  headcount = 64,
  sizes = 128
};

/// Slices before version 6 had another part in the headcount's place, which began with a lower byte.
constexpr uint8_t headcount_mark = 0xff;

constexpr uint8_t icmp_bit = 0x40;
constexpr uint8_t tcp_bit = 0x80;
constexpr uint8_t tunnel_bits = icmp_bit | tcp_bit;

void write_witnesses(ByteWriter& out, std::span<const Witness> list) {
  out.varint(list.size());
  for (const Witness& witness : list) {
    out.fixed(witness.id);
    out.fixed(witness.flow);
    out.fixed(witness.server);
    out.fixed<uint8_t>(witness.offset_us / witness_step_us | (witness.is_tcp ? tcp_bit : 0) |
                       (witness.is_icmp ? icmp_bit : 0) | (witness.is_tunnel ? tunnel_bits : 0));
  }
}

void read_witnesses(ByteReader& in, std::vector<Witness>& list) {
  list.resize(in.count());
  for (Witness& witness : list) {
    witness.id = in.fixed<uint32_t>();
    witness.flow = in.fixed<uint16_t>();
    witness.server = in.fixed<uint16_t>();
    const auto last = in.fixed<uint8_t>();
    witness.offset_us = last % icmp_bit * witness_step_us;
    witness.is_tcp = (last & tunnel_bits) == tcp_bit;
    witness.is_icmp = (last & tunnel_bits) == icmp_bit;
    witness.is_tunnel = (last & tunnel_bits) == tunnel_bits;
  }
}

}  // namespace

uint16_t flow_tag(const FlowKey& flow) { return server_tag(flow) ^ packet::end_of(flow, packet::Side::source) >> 16; }
uint16_t server_tag(const FlowKey& flow) { return packet::end_of(flow, packet::Side::destination) >> 16; }
uint16_t source_tag(const FlowKey& flow) {
  return std::max<uint16_t>(packet::end_of({.src = flow.src}, packet::Side::source) >> 16, 1);
}

void write_evidence(ByteWriter& out, const Evidence& evidence) {
  const bool has_fragments = !evidence.incomplete.empty() || !evidence.pieces.empty() || evidence.omits_pieces;
  out.fixed<uint8_t>((evidence.traffic ? traffic : 0) | (evidence.most_hops ? most_hops : 0) |
                     (evidence.witness_zero_bits ? zero_bits : 0) | (evidence.witnesses.empty() ? 0 : witnesses) |
                     (has_fragments ? fragments : 0) | (evidence.places.empty() ? 0 : places) |
                     (evidence.headcount.empty() ? 0 : headcount) | (evidence.sizes.empty() ? 0 : sizes));
  if (evidence.traffic) put(out, *evidence.traffic);
  if (evidence.most_hops) put(out, *evidence.most_hops);
  if (evidence.witness_zero_bits) put(out, *evidence.witness_zero_bits);
  if (!evidence.witnesses.empty()) write_witnesses(out, evidence.witnesses);
  if (!evidence.places.empty()) out.sized(evidence.places.bytes());
  if (!evidence.headcount.empty()) {
    out.fixed(headcount_mark);
    put(out, evidence.headcount);
  }
  if (!evidence.sizes.empty()) put(out, evidence.sizes);
  if (!has_fragments) return;
  put(out, evidence.incomplete);
  put(out, evidence.pieces);
  put(out, evidence.omits_pieces);
}

void read_evidence(ByteReader& in, Evidence& out) {
  const auto parts = in.fixed<uint8_t>();
  if ((parts & traffic) != 0) get(in, out.traffic.emplace());
  if ((parts & most_hops) != 0) get(in, out.most_hops.emplace());
  if ((parts & zero_bits) != 0) get(in, out.witness_zero_bits.emplace());
  if ((parts & witnesses) != 0) read_witnesses(in, out.witnesses);
  if ((parts & places) != 0) out.places = Places::from_bytes(in.sized());
  if ((parts & headcount) != 0) {
    const auto mark = in.fixed<uint8_t>();
    get(in, out.headcount);
    if (mark != headcount_mark) out.headcount.clear();
  }
  if ((parts & sizes) != 0) get(in, out.sizes);
  if ((parts & fragments) != 0) {
    get(in, out.incomplete);
    get(in, out.pieces);
    get(in, out.omits_pieces);
  }
  // Sums of a window's counts must not overflow.
  constexpr uint64_t most_counted = uint64_t{1} << 48;
  const bool is_countable = !out.traffic || std::max(out.traffic->packets, out.traffic->bytes) <= most_counted;
  if (!is_countable || out.witness_zero_bits > std::numeric_limits<uint32_t>::digits) in.reject();
}

}  // namespace sojourn::batch
