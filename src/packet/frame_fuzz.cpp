// Any bytes as a frame. The first three choose the link type, how much was cut off, and how much is hashed.
#include <cassert>

#include "packet/blind_spots.h"
#include "packet/test_frames.h"

using namespace sojourn;
using namespace sojourn::packet;

namespace {

Sampler sampler_hashing(uint16_t bytes, Vectors vectors = widest_vectors()) {
  // Half of all addresses are on each side, so that most packets get as far as the hash.
  SamplerSettings settings = test::settings_at("low", 2,
                                               "[[site]]\nname = 'low'\nprefixes = ['0.0.0.0/1', '::/1']\n"
                                               "[[site]]\nname = 'high'\nprefixes = ['128.0.0.0/2', '8000::/2']\n"
                                               "[[probe]]\nname = 'l'\nsite = 'low'\nposition = 'edge'\n"
                                               "[[probe]]\nname = 'h'\nsite = 'high'\nposition = 'edge'\n"
                                               "[[watch]]\nname = 'w'\nproto = 17\none_in = 1\n");
  settings.hashed_transport_bytes = bytes;
  settings.vectors = vectors;
  return Sampler(settings);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static std::array samplers{sampler_hashing(UINT16_MAX), sampler_hashing(13)};
  static std::array quick{sampler_hashing(UINT16_MAX), sampler_hashing(13)};
  static std::array general{sampler_hashing(UINT16_MAX, Vectors::none), sampler_hashing(13, Vectors::none)};
  constexpr std::array<uint16_t, 12> link_types{1, 0, 9, 51, 101, 104, 113, 219, 276, 999, 197, 239};
  if (size < 3) return 0;
  const Bytes bytes(data + 3, data + size);
  const std::array frames{Frame{.bytes = bytes,
                                .wire_length = static_cast<uint32_t>(bytes.size() + data[1] * data[1]),
                                .link_type = link_types[data[0] % link_types.size()]}};
  const size_t choice = data[2] % samplers.size();
  Sampled out;
  samplers[choice].sample(frames, out);
  assert(test::outcome_of(quick[choice], frames) == test::outcome_of(general[choice], frames));
  assert(out.samples.size() + out.impairments.size() <= 2);  // A mirror's numbers may have skipped as well.
  std::ignore = obstacle_in(frames[0]);
  assert(transport_bytes_held(frames) >= 8);
  return 0;
}
