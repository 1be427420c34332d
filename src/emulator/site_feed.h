// The frames that a site's taps capture, stepped through true time by the caller.
#pragma once

#include <deque>
#include <map>

#include "emulator/selection.h"

namespace sojourn::emulator {

/// What `analyze` will hash, which is no more than the shortest snap length leaves.
[[nodiscard]] uint16_t transport_bytes_held(const Emulation& emulation);

/// Needs nothing from the feeds of other sites, which may run in other processes. One thread at a time may use it.
class SiteFeed {
 public:
  /// `taps` must all be of one site. `network` is the emulation's, and `secret` the one that its probes use.
  SiteFeed(EmulationPtr emulation, const config::NetworkPtr& network, const packet::HashSecret& secret,
           const std::vector<size_t>& taps);

  /// What `tap` captured since the last call, up to the true time `until`. The block is valid until the next call, and
  /// is `ended` once `until` reaches the emulation's capture_end(). Frames wait in memory for every one of the taps.
  [[nodiscard]] Result<packet::CaptureBlock> take(size_t tap, Nanos until);

  /// The records that the probes will make of all frames made so far: kept packets, less a tap's own copies.
  [[nodiscard]] uint64_t records() const { return records_; }

 private:
  struct Passing {
    Nanos time;
    Datagram datagram;
    bool with_unkept = false;  ///< Every smaller nonce gives a packet that is not kept.
    bool is_lldp = false;
    Disguise disguise = Disguise::none;
  };
  struct Queue {
    std::deque<std::vector<Passing>> ticks;
    Tick first_tick = 0;
    Nanos taken_until = Emulation::capture_begin;
    Nanos last_frame = Emulation::capture_begin;

    void add(const Passing& passing);
  };

  [[nodiscard]] Result<> make_tick();
  [[nodiscard]] Result<> make_route(const Route& route);
  [[nodiscard]] Result<> make_transit(const Route& route);
  /// False if the route to another receiver has taken this multicast packet past that stage's hand-off already.
  bool is_new_here(const Packet& packet, int stage);
  void enqueue(const Route& route, const Packet& packet, int stage, const Tap& tap, Queue& queue);
  void collect_due(const Tap& tap, Queue& queue, Nanos until);
  void add_local_frames(const Tap& tap, Nanos from, Nanos until);
  void capture(const Tap& tap, Queue& queue, const Passing& passing);
  /// The variants of `frame` with the nonces below its own.
  void add_unkept(const Tap& tap, const Passing& passing, Nanos gap, const FrameBytes& frame);
  [[nodiscard]] uint8_t* make_room(size_t size);
  void add_frame(const Tap& tap, const Passing& passing, const FrameBytes& frame);
  [[nodiscard]] static uint16_t link_type(const Tap& tap, const Passing& passing);

  EmulationPtr emulation_;
  size_t site_;
  /// By the site whose view they take: this one's, and for each of its guest routes the source's.
  std::map<size_t, NonceSearch> nonces_;
  std::map<size_t, Queue> queues_;
  Tick next_tick_ = 0;
  uint64_t records_ = 0;

  std::vector<Packet> packets_;
  std::set<std::tuple<uint64_t, uint8_t, bool>> multicast_passed_;  // In this tick: key, hand-off and direction.
  std::vector<Passing> due_;
  Bytes bytes_;
  size_t bytes_used_ = 0;
  std::vector<packet::Frame> frames_;
  std::vector<packet::Impairment> impairments_;
};

/// One tap's whole capture, as if from a file, made as it is read.
[[nodiscard]] std::unique_ptr<packet::CaptureSource> open_tap(EmulationPtr emulation, const config::NetworkPtr& network,
                                                              const packet::HashSecret& secret, size_t tap);

}  // namespace sojourn::emulator
