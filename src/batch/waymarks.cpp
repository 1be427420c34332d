#include "batch/waymarks.h"

#include <algorithm>

namespace sojourn::batch {
namespace {

constexpr size_t waymark_bytes = sizeof(Waymark::name) + Waymark::tally_bits / 8;
constexpr size_t offers_for_each_waymark = 32;

}  // namespace

void WaymarkPicker::keep(const packet::Sample& sample) {
  smallest_.insert(std::ranges::upper_bound(smallest_, sample.digest, {}, &packet::Sample::digest), &sample);
  if (smallest_.size() <= most) return;
  smallest_.pop_back();
  bar_ = smallest_.back()->digest;
}

Bytes WaymarkPicker::encode() const {
  if (std::ranges::all_of(smallest_, [](const packet::Sample* sample) { return sample->tally == 0; })) return {};
  auto chosen = smallest_;
  chosen.resize(std::min(chosen.size(), 1 + offered_ / offers_for_each_waymark));
  std::ranges::sort(chosen, {}, [](const packet::Sample* sample) { return std::pair(sample->stamp, sample->digest); });
  Bytes bytes(chosen.size() * waymark_bytes);
  for (uint8_t* next = bytes.data(); const packet::Sample* sample : chosen) {
    boost::endian::store_little_u16(next, packet::core_of(sample->digest));
    boost::endian::store_little_u40(next + sizeof(Waymark::name), sample->tally);
    next += waymark_bytes;
  }
  return bytes;
}

void decode_waymarks(ByteView bytes, std::vector<Waymark>& out) {
  for (; bytes.size() >= waymark_bytes; bytes = bytes.subspan(waymark_bytes)) {
    out.push_back(
        {boost::endian::load_little_u16(bytes.data()), boost::endian::load_little_u40(&bytes[sizeof(Waymark::name)])});
  }
}

}  // namespace sojourn::batch
