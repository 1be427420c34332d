// Any bytes as a slice, as a stored report and as reports on the wire. Whatever decodes must survive encoding again.
#include <algorithm>
#include <cassert>

#include "batch/wire.h"

using namespace sojourn;
using namespace sojourn::batch;

namespace {

void try_slice(ByteView bytes) {
  Slice slice;
  Slice again;
  if (!decode_slice(bytes, slice)) return;
  // The unary part of a time far beyond any batch would be too long to write in a fuzzer's time.
  if (std::ranges::any_of(slice.records, [](const Record& record) { return record.offset_us > longest_batch / 1us; }))
    return;
  assert(decode_slice(encode_slice(slice), again) && again == slice);
}

void try_report(const Result<Report>& report) {
  if (!report) return;
  assert(decode_report(encode_report(*report)).value() == *report);
  WireEncoder encoder;
  WireDecoder decoder;
  for (int round = 0; round < 2; ++round) assert(decoder.decode(encoder.encode(*report).value()).value() == *report);
  if (const auto* batch = std::get_if<Batch>(&*report)) {
    for (const EncodedSlice& slice : batch->slices) try_slice(slice.bytes.view());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const SharedBytes bytes(Bytes(data, data + size));
  try_slice(bytes.view());
  try_report(decode_report(bytes));
  try_report(Batch{.slices = {{1, Direction::inbound, bytes}}});
  // The same bytes once more, as the slices that follow a sound header.
  Bytes headed = WireEncoder().encode(Batch{}).value();
  headed.insert(headed.end(), data, data + size);
  WireDecoder decoder;
  for (const SharedBytes& message : {bytes, SharedBytes(headed), SharedBytes(headed)})
    try_report(decoder.decode(message));
  return 0;
}
