#include "packet/census.h"

#include "packet/declared_ways.h"

namespace sojourn::packet {
namespace {

/// A direction that yields more samples than this in a slot shows by them what becomes of its packets.
constexpr uint64_t most_quiet_samples = 8;
/// But they may miss a middlebox on a few of its flows, and a probe has time for more if its thin directions have
/// so few frames in a slot together.
constexpr uint64_t small_probe_frames = 4096;
constexpr uint64_t most_quiet_samples_if_small = 64;
constexpr uint64_t most_singled_out = 1024;

/// A stamp that runs backwards wraps round, and so ends it too.
bool is_slot_over(Nanos since, Nanos stamp) {
  return static_cast<uint64_t>(stamp.count()) - static_cast<uint64_t>(since.count()) >= slot_length.count();
}

}  // namespace

Census::Census(config::NetworkPtr network)
    : network_(std::move(network)),
      paces_(2 * (network_->sites.size() + network_->multicast.size())),
      by_place_(paces_.size()),
      was_quiet_(paces_.size()) {}

void Census::single_out(Way way, const Frame& frame, Sampled& out) {
  singled_out_.push_back(&frame);
  was_quiet_[way] = true;
  count_unhashed(way, 1, std::exchange(sums_[way], 0) - one_packet, frame.stamp, out);
}

void Census::count_unhashed(Way way, uint32_t packets, uint32_t bytes, Nanos stamp, Sampled& out) {
  if (sums_[way] != 0) {
    sums_[way] += packets * one_packet + bytes;
    return;
  }
  note(way, packets, bytes, stamp, out);
  Pace& pace = paces_[way];
  if (is_slot_over(pace.since, stamp)) pace = {stamp};
  if (++pace.frames < most_quiet_frames()) return;
  sums_[way] = busy;
  busy_ways_.push_back(way);
}

void Census::sum_up(Nanos stamp, Sampled& out) {
  std::erase_if(busy_ways_, [&](Way way) {
    const uint64_t sum = std::exchange(sums_[way], busy) & ~busy;
    if (sum != 0) note(way, sum / one_packet, sum % one_packet, stamp, out);
    Pace& pace = paces_[way];
    pace.frames += sum / one_packet;
    if (!is_slot_over(pace.since, stamp)) return false;
    const uint64_t frames = std::exchange(pace, {stamp, 0, pace.frames >= most_singled_out}).frames;
    if (frames < most_quiet_frames()) sums_[way] = 0;
    if (sums_[way] == 0) was_quiet_[way] = true;
    return sums_[way] == 0;
  });
}

void Census::sum_up_places(Nanos stamp, std::vector<PlaceFrames>& out) {
  // Nearly all counts are zero, and this many are tested at once.
  constexpr size_t stride = 32;
  static constexpr std::array<uint32_t, stride> zeros{};
  for (Way way = 0; way < by_place_.size(); ++way) {
    if (sums_[way] == 0 && !was_quiet_[way]) continue;
    was_quiet_[way] = false;
    const auto [peer, direction] = filing_of(*network_, way);
    for (size_t first = 0; first < place_count; first += stride) {
      uint32_t* const counts = &by_place_[way].counts[first];
      if (std::memcmp(counts, zeros.data(), sizeof zeros) == 0) continue;
      for (size_t index = 0; index < stride; ++index) {
        if (counts[index] == 0) continue;
        out.push_back({stamp, peer, direction, static_cast<Place>(first + index), std::exchange(counts[index], 0)});
      }
    }
    for (Place first = 0; uint64_t & hosts : by_place_[way].servers) {
      for (; hosts != 0; hosts &= hosts - 1)
        out.push_back({stamp, peer, direction, server_place_of(first + std::countr_zero(hosts)), 1});
      first += 64;
    }
  }
}

uint64_t Census::most_quiet_frames() const {
  const bool is_small = network_->one_in > 1 && std::max(frames_before_, all_.frames) < small_probe_frames;
  return std::min((is_small ? most_quiet_samples_if_small : most_quiet_samples) * network_->one_in, most_singled_out);
}

void Census::note(Way way, uint32_t packets, uint64_t bytes, Nanos stamp, Sampled& out) {
  // A busy direction's sum is stamped a little before the quiet ones' latest frames.
  if (is_slot_over(all_.since, stamp) && is_slot_over(stamp, all_.since))
    frames_before_ = std::exchange(all_, {stamp}).frames;
  all_.frames += paces_[way].is_beyond_witnesses ? 0 : packets;
  const auto [peer, direction] = filing_of(*network_, way);
  out.lane_frames.push_back({.stamp = stamp, .peer = peer, .direction = direction, .packets = packets, .bytes = bytes});
}

}  // namespace sojourn::packet
