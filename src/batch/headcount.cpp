#include "batch/headcount.h"

#include <algorithm>
#include <map>

#include "base/bits.h"

namespace sojourn::batch {
namespace {

constexpr size_t most_named_steady_cores = 8;
constexpr uint8_t specimens_follow = 1;
constexpr unsigned ordinal_bits = 16;
constexpr unsigned ordinal_order_bits = 4;

template <typename Part>
Part read_front_of_headcount(const Evidence& evidence) {
  Part part;
  if (evidence.headcount.empty()) return part;
  ByteReader in(evidence.headcount);
  get(in, part);
  return in.failed() ? Part() : part;
}

/// Reads up to the waymarks, and copies nothing but the steady cores.
ByteView skip_to_waymarks(ByteReader& in) {
  std::vector<SteadyCore> steady;
  get(in, steady);
  std::ignore = in.sized();
  std::ignore = in.sized();
  return in.sized();
}

/// What is still true of a slice that gains or loses records.
Headcount unordered_part_of(const Evidence& evidence) {
  Headcount whole = headcount_in(evidence);
  return {std::move(whole.steady), std::move(whole.servers)};
}

/// What follows the Headcount.
ByteView tail_of_headcount(const Evidence& evidence) {
  ByteReader in(evidence.headcount);
  std::ignore = skip_to_waymarks(in);
  std::vector<Tie> ties;
  get(in, ties);
  return in.failed() ? ByteView() : in.rest();
}

void append_to_headcount(ByteView tail, Evidence& evidence) {
  if (evidence.headcount.empty() && !tail.empty()) {
    ByteWriter out;
    put(out, Headcount());
    evidence.headcount = out.take();
  }
  evidence.headcount.insert(evidence.headcount.end(), tail.begin(), tail.end());
}

}  // namespace

Specimens::Specimens(const Evidence& evidence) {
  const ByteView tail = tail_of_headcount(evidence);
  are_listed_ = tail.size() % specimen_bytes == 1 && tail.front() == specimens_follow;
  if (are_listed_) bytes_ = tail.subspan(1);
}

void Specimens::append(std::span<const Specimen> specimens, Evidence& evidence) {
  ByteWriter out;
  out.fixed(specimens_follow);
  for (const Specimen& one : specimens) {
    out.fixed(one.name);
    out.fixed(one.mark);
  }
  append_to_headcount(out.view(), evidence);
}

Bytes encode_headcount(const Headcount& headcount) {
  if (headcount == Headcount()) return {};
  ByteWriter out;
  put(out, headcount);
  return out.take();
}

Headcount headcount_in(const Evidence& evidence) { return read_front_of_headcount<Headcount>(evidence); }

std::vector<SteadyCore> steady_cores_in(const Evidence& evidence) {
  return read_front_of_headcount<std::vector<SteadyCore>>(evidence);
}

std::vector<PlaceCount> servers_in(const Evidence& evidence) {
  return Places::from_bytes(read_front_of_headcount<std::pair<std::vector<SteadyCore>, Bytes>>(evidence).second)
      .counts();
}

std::vector<Tie> ties_in(const Evidence& evidence) {
  ByteReader in(evidence.headcount);
  skip_to_waymarks(in);
  std::vector<Tie> ties;
  get(in, ties);
  return in.failed() ? std::vector<Tie>() : ties;
}

void read_waymarks(const Evidence& evidence, std::vector<Waymark>& out) {
  ByteReader in(evidence.headcount);
  const ByteView bytes = skip_to_waymarks(in);
  if (!in.failed()) decode_waymarks(bytes, out);
}

std::vector<SteadyCore> sum_steady_cores(std::vector<SteadyCore> some) {
  std::map<std::pair<uint32_t, bool>, uint32_t> sums;
  for (const SteadyCore& one : some) sums[{one.core, one.watch_only}] += one.packets;
  uint32_t unnamed = 0;
  some.clear();
  for (const auto& [name, packets] : sums) {
    if (name.first == 0) {
      unnamed += packets;
    } else {
      some.push_back({name.first, packets, name.second});
    }
  }
  std::ranges::stable_sort(some, std::greater(), &SteadyCore::packets);
  for (; some.size() > most_named_steady_cores; some.pop_back()) unnamed += some.back().packets;
  if (unnamed > 0) some.push_back({.packets = unnamed});
  return some;
}

void drop_ordinals(Evidence& evidence, const Evidence& other) {
  Headcount headcount = unordered_part_of(evidence);
  std::ranges::copy(steady_cores_in(other), std::back_inserter(headcount.steady));
  const Evidence before{.headcount = std::exchange(evidence.headcount, encode_headcount(headcount))};
  append_to_headcount(tail_of_headcount(before), evidence);
}

Bytes headcount_when_shed(const Evidence& evidence) { return encode_headcount(unordered_part_of(evidence)); }

Bytes encode_ordinals(std::span<const uint16_t> ordinals) {
  const unsigned mean_gap = static_cast<uint16_t>(ordinals.back() - ordinals.front()) / ordinals.size();
  const unsigned order = std::max<unsigned>(std::bit_width(mean_gap * 3 / 4), 1) - 1;
  thread_local Bytes memory;
  BitWriter out(memory);
  out.code(ordinals.size() - 1);
  out.bits(order, ordinal_order_bits);
  out.bits(ordinals.front(), ordinal_bits);
  for (size_t index = 1; index < ordinals.size(); ++index)
    out.code(static_cast<uint16_t>(ordinals[index] - ordinals[index - 1] - 1), order);
  return {out.view().begin(), out.view().end()};
}

std::vector<uint16_t> ordinals_in(const Evidence& evidence) {
  const Bytes bytes = headcount_in(evidence).ordinals;
  BitReader in(bytes);
  // Each takes a bit at least.
  std::vector<uint16_t> ordinals(size_t{in.number(8 * bytes.size())} + 1);
  const auto order = static_cast<unsigned>(in.bits(ordinal_order_bits));
  ordinals.front() = in.bits(ordinal_bits);
  for (size_t index = 1; index < ordinals.size(); ++index) ordinals[index] = ordinals[index - 1] + 1 + in.code(order);
  return in.failed() ? std::vector<uint16_t>() : ordinals;
}

}  // namespace sojourn::batch
