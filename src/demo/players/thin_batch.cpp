#include "demo/players/thin_batch.h"

#include "batch/shedding.h"
#include "batch/slice_layout.h"

namespace sojourn::demo {
namespace {

/// One for each run of `slice`, which was decoded from `bytes`.
std::vector<uint32_t> flow_numbers_in(ByteView bytes, const batch::Slice& slice) {
  batch::SliceFront front = *batch::SliceFront::read(bytes.subspan(1));
  std::vector<uint32_t> numbers(slice.runs.size());
  for (size_t family = 0; family < batch::family_count; ++family) {
    uint32_t next = 0;
    for (size_t run = 0; run < numbers.size(); ++run) {
      if (batch::family_of(slice.runs[run].flow) != family) continue;
      numbers[run] = next + front.numbers.number();
      next = numbers[run] + 1;
    }
  }
  return numbers;
}

int digest_bits_with(int spill_bytes, const batch::Slice& slice, const batch::FlowRun& run) {
  return batch::digest_capacity(run.count, batch::shed_zeros(slice, run), spill_bytes);
}

int spill_bytes_of(const batch::Slice& slice) {
  int bytes = 0;
  for (const batch::FlowRun& run : slice.runs) {
    while (bytes < batch::most_spill_bytes && digest_bits_with(bytes, slice, run) < run.digest_bits) ++bytes;
  }
  return bytes;
}

}  // namespace

Result<> thin_batch(batch::Batch& batch, batch::Thinning thinning) {
  if (thinning.steps == 0) return {};
  batch::Header& header = batch.header;
  header.records = header.doubled_records = 0;
  batch::Slice slice;
  for (batch::EncodedSlice& encoded : batch.slices) {
    SOJOURN_TRY(batch::decode_slice(encoded.bytes.view(), slice));
    const int spill_bytes = spill_bytes_of(slice);
    batch::Slice thinned = slice;
    batch::thin_slice(thinned, thinning);
    if (thinned.shed_bits > slice.shed_bits) {
      thinned.watch_shed_bits = std::max(thinned.watch_shed_bits, slice.watch_shed_bits);
      for (batch::FlowRun& run : thinned.runs)
        run.digest_bits = std::min<int>(run.digest_bits, digest_bits_with(spill_bytes, thinned, run));
      encoded.bytes = SharedBytes(batch::encode_slice(thinned, flow_numbers_in(encoded.bytes.view(), slice)));
      slice = std::move(thinned);
    }
    header.records += slice.records.size();
    header.doubled_records += std::ranges::count_if(slice.records, [](auto& record) { return record.copies > 0; });
  }
  return {};
}

}  // namespace sojourn::demo
