// Any bytes as a capture file.
#include <sys/mman.h>

#include <cassert>
#include <numeric>

#include "base/descriptor.h"
#include "packet/capture.h"

using namespace sojourn;
using namespace sojourn::packet;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Descriptor file(memfd_create("capture", 0));
  if (write(file.get(), data, size) != static_cast<ssize_t>(size)) return 0;
  const auto capture = or_throw(open_capture(fmt::format("/proc/self/fd/{}", file.get())));
  for (auto block = capture->read(1s); block; block = capture->read(1s)) {
    for (const Frame& frame : block->frames) {
      assert(frame.bytes.size() <= frame.wire_length);
      assert(std::accumulate(frame.bytes.begin(), frame.bytes.end(), size_t{0}) <= UINT8_MAX * frame.bytes.size());
    }
    for (const Impairment& impairment : block->impairments) assert(impairment.begin <= impairment.end);
    if (block->ended) break;
  }
  return 0;
}
