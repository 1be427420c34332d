#include "batch/slice.h"

#include <algorithm>

#include "base/codec.h"

namespace sojourn::batch {
namespace {

constexpr uint8_t slice_version = 1;
constexpr size_t ipv4_start = 12;

enum RunFlag : uint8_t { ipv4 = 1, with_checks = 2 };

void put_run(ByteWriter& out, const FlowRun& run) {
  const bool short_addresses = is_ipv4(run.flow.src) && is_ipv4(run.flow.dst);
  out.fixed<uint8_t>((short_addresses ? ipv4 : 0) | (run.has_checks ? with_checks : 0));
  for (const ByteView address : {ByteView(run.flow.src), ByteView(run.flow.dst)}) {
    out.raw(address.subspan(short_addresses ? ipv4_start : 0));
  }
  out.fixed(run.flow.src_port);
  out.fixed(run.flow.dst_port);
  out.fixed(std::array{run.flow.proto, run.flow.dscp, run.digest_bits, run.one_in_log2});
  out.varint(run.count);
}

FlowRun get_run(ByteReader& in) {
  FlowRun run;
  const auto flags = in.fixed<uint8_t>();
  run.has_checks = (flags & with_checks) != 0;
  for (Address* address : {&run.flow.src, &run.flow.dst}) {
    if ((flags & ipv4) != 0) {
      (*address)[ipv4_start - 2] = (*address)[ipv4_start - 1] = 0xff;
      std::ranges::copy(in.fixed<std::array<uint8_t, 4>>(), address->begin() + ipv4_start);
    } else {
      *address = in.fixed<Address>();
    }
  }
  run.flow.src_port = in.fixed<uint16_t>();
  run.flow.dst_port = in.fixed<uint16_t>();
  run.flow.proto = in.fixed<uint8_t>();
  run.flow.dscp = in.fixed<uint8_t>();
  run.digest_bits = in.fixed<uint8_t>();
  run.one_in_log2 = in.fixed<uint8_t>();
  run.count = in.count();
  if (run.count == 0 || run.digest_bits < least_digest_bits || run.digest_bits > 64 || run.one_in_log2 > 31)
    in.reject();
  return run;
}

}  // namespace

Bytes encode_slice(const Slice& slice) {
  ByteWriter out;
  out.fixed(std::array{slice_version, slice.shed_bits, slice.watch_shed_bits});
  out.fixed(slice.largest_segment);
  out.varint(slice.runs.size());
  for (const FlowRun& run : slice.runs) {
    put_run(out, run);
    uint32_t previous_us = 0;
    for (const Record& record : std::span(slice.records).subspan(run.first, run.count)) {
      out.fixed(record.digest);
      out.varint(uint64_t{record.offset_us - previous_us} << 2 | (record.copies > 0 ? 2 : 0) | record.watch_only);
      if (record.copies > 0) out.fixed(record.copies);
      if (run.has_checks) out.fixed(record.check);
      previous_us = record.offset_us;
    }
  }
  put(out, slice.floods);
  return out.take();
}

Result<> decode_slice(ByteView bytes, Slice& out) {
  ByteReader in(bytes);
  if (const auto version = in.fixed<uint8_t>(); !in.failed() && version != slice_version) {
    return fail("a slice has format version {}, but this release reads version {}", version, slice_version);
  }
  out.shed_bits = in.fixed<uint8_t>();
  out.watch_shed_bits = in.fixed<uint8_t>();
  out.largest_segment = in.fixed<uint16_t>();
  out.runs.clear();
  out.records.clear();
  for (size_t runs = in.count(); runs > 0 && !in.failed(); --runs) {
    FlowRun& run = out.runs.emplace_back(get_run(in));
    run.first = out.records.size();
    uint32_t offset_us = 0;
    for (uint32_t left = run.count; left > 0 && !in.failed(); --left) {
      Record& record = out.records.emplace_back(Record{.digest = in.fixed<uint64_t>()});
      const uint64_t step = in.varint();
      record.offset_us = offset_us += step >> 2;
      record.watch_only = (step & 1) != 0;
      if ((step & 2) != 0) record.copies = in.fixed<uint8_t>();
      if (run.has_checks) record.check = in.fixed<uint16_t>();
    }
  }
  get(in, out.floods);
  const auto dangles = [&](const Flood& flood) { return flood.record >= out.records.size(); };
  if (in.failed() || !in.rest().empty() || out.shed_bits > out.watch_shed_bits ||
      out.watch_shed_bits > most_shed_bits || std::ranges::any_of(out.floods, dangles)) {
    return fail("a slice is damaged or cut short");
  }
  return {};
}

}  // namespace sojourn::batch
