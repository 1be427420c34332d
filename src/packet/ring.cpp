#include "packet/ring.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/net_tstamp.h>
#include <net/if_arp.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>

#include "packet/numbers.h"
#include "packet/packet_socket.h"
#include "packet/sinks.h"

namespace sojourn::packet {
namespace {

/// The ring rides out a stall of 0.2 s or more at 2 Gb/s, and of 2 s on a quiet link, where blocks close by time.
constexpr uint32_t block_bytes = 256 << 10;
constexpr uint32_t block_count = 256;
constexpr uint32_t block_timeout_ms = 8;
constexpr size_t ring_bytes = size_t{block_bytes} * block_count;
constexpr uint32_t most_blocks_taken = 4;
constexpr size_t lookahead_bytes = 4096;
constexpr size_t cache_line = 64;
/// All of an ordinary frame, so that its check can be computed even where the checksum field is unfinished.
constexpr uint32_t snap_bytes = 1600;
/// Sequence numbers tell TCP's segments apart, so the kernel need copy no more of them than is hashed.
constexpr uint32_t tcp_snap_bytes = 160;
/// The MTU leaves out the Ethernet header, tags and labels.
constexpr uint32_t longest_link_header = 64;
/// TP_STATUS_GSO_TCP, which Linux sets from 6.3 on.
constexpr uint32_t merged_tcp_status = 1 << 8;
/// PACKET_VNET_HDR puts a virtio_net_hdr before each frame. Its second byte is not 0 if any protocol was merged.
constexpr ptrdiff_t merging_kind_at = -9;

/// A load that fails drops the frame, and nothing counts it. So short frames are taken at once, and offsets are from
/// the start of the frame: before April 2025, one from SKF_NET_OFF fails where a driver keeps the IP header in a page.
std::array<sock_filter, 11> snap_filter(bool ethernet) {
  const uint32_t ip_at = ethernet ? ETH_HLEN : 0;
  const auto type_at = static_cast<uint32_t>(ethernet ? ETH_HLEN - 2 : SKF_AD_OFF + SKF_AD_PROTOCOL);
  return {{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, tcp_snap_bytes, 0, 8),
           BPF_STMT(BPF_LD | BPF_H | BPF_ABS, type_at), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 0, 2),
           BPF_STMT(BPF_LD | BPF_B | BPF_ABS, ip_at + 9), BPF_STMT(BPF_JMP | BPF_JA, 2),
           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 0, 3), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, ip_at + 6),
           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_TCP, 0, 1), BPF_STMT(BPF_RET | BPF_K, tcp_snap_bytes),
           BPF_STMT(BPF_RET | BPF_K, snap_bytes)}};
}

/// For a kind of merging that it cannot describe, the kernel counts a drop, but leaves a record of which only the
/// length is written. The rest is old payload, or an old header that take() has spoilt.
bool is_whole(const tpacket3_hdr& header, size_t record_bytes) {
  const size_t used = size_t{header.tp_mac} + header.tp_snaplen;
  return header.tp_mac >= TPACKET3_HDRLEN && used <= record_bytes && record_bytes - used < TPACKET_ALIGNMENT;
}

/// Without its link header, only the kernel's word says what a frame is. That goes into a cooked header, in the 16
/// bytes that the kernel leaves free before the frame.
void cook(const sockaddr_ll& origin, uint8_t* bytes, Frame& frame) {
  const std::array<uint16_t, 8> cooked{htons(origin.sll_pkttype), htons(origin.sll_hatype), 0, 0, 0, 0, 0,
                                       origin.sll_protocol};
  std::memcpy(bytes - sizeof cooked, cooked.data(), sizeof cooked);
  frame.bytes = {bytes - sizeof cooked, frame.bytes.size() + sizeof cooked};
  frame.wire_length += sizeof cooked;
  frame.link_type = link::cooked;
}

std::atomic_ref<uint32_t> status_of(tpacket_block_desc& block) { return std::atomic_ref(block.hdr.bh1.block_status); }

/// TPACKET_V3, which the kernel fills a block at a time.
class PacketRing final : public Ring {
 public:
  PacketRing(Descriptor socket, std::shared_ptr<uint8_t> memory, uint16_t link_type, std::optional<NicClock> clock)
      : Ring(std::move(socket)), memory_(std::move(memory)), link_type_(link_type), clock_(std::move(clock)) {}

  void release() override;
  bool take(uint32_t mtu, std::vector<Frame>& frames) override;
  [[nodiscard]] Nanos stamp_error() const override { return clock_line_.error(); }
  [[nodiscard]] bool has_more_ready() const override;
  [[nodiscard]] bool is_empty() const override;
  uint64_t take_drops() override;
  [[nodiscard]] size_t sinks() const override { return sinks_.size(); }
  void stop() override {
    std::array<sock_filter, 1> take_none{{BPF_STMT(BPF_RET | BPF_K, 0)}};
    is_stopped_ = is_stopped_ || set_filter(bound_socket(), take_none);
  }
  Result<> review(const Interface& /*interface*/, const LinkState& /*link*/, bool /*thoroughly*/) override {
    if (is_stopped_) return fail(Error{stopped_ring_reason});
    return {};
  }

 private:
  [[nodiscard]] tpacket_block_desc& block(uint64_t number) const;
  /// False if its stamp cannot be converted.
  [[nodiscard]] bool add_frame(tpacket3_hdr& header, uint32_t mtu, std::vector<Frame>& frames);

  std::shared_ptr<uint8_t> memory_;
  uint16_t link_type_;
  std::optional<NicClock> clock_;
  ClockLine clock_line_;
  Sinks sinks_;
  uint64_t released_ = 0;
  uint64_t taken_ = 0;
  bool was_drained_ = true;
  bool is_stopped_ = false;
};

}  // namespace

Result<std::unique_ptr<Ring>> open_packet_ring(const std::string& name, const LinkState& link,
                                               std::optional<NicClock> clock) {
  // For any other kind of link the kernel strips the header, leaving bare IP.
  const bool loopback = link.hardware_type == ARPHRD_LOOPBACK;
  const bool ethernet = loopback || link.hardware_type == ARPHRD_ETHER;
  Descriptor packets(socket(AF_PACKET, (ethernet ? SOCK_RAW : SOCK_DGRAM) | SOCK_CLOEXEC, 0));
  if (!packets && errno == EPERM) {
    return fail(
        "no permission to capture on {}: it takes CAP_NET_RAW. Run as root, or give it with "
        "`sudo setcap cap_net_raw+ep $(command -v sojourn)`",
        name);
  }
  auto snap = snap_filter(ethernet);
  const tpacket_req3 layout{.tp_block_size = block_bytes,
                            .tp_block_nr = block_count,
                            .tp_frame_size = block_bytes,
                            .tp_frame_nr = block_count,
                            .tp_retire_blk_tov = block_timeout_ms};
  // Loopback shows each frame twice, once each way. Without SO_TIMESTAMP a frame is stamped later, as it enters the
  // ring.
  if (!packets || !set_option(packets, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}) || !set_filter(packets, snap) ||
      !set_option(packets, SOL_SOCKET, SO_TIMESTAMP, 1) ||
      !set_option(packets, SOL_PACKET, PACKET_IGNORE_OUTGOING, int{loopback}) ||
      !set_option(packets, SOL_PACKET, PACKET_TIMESTAMP, clock ? int{SOF_TIMESTAMPING_RAW_HARDWARE} : 0) ||
      (ethernet && !set_option(packets, SOL_PACKET, PACKET_VNET_HDR, 1)) ||
      !set_option(packets, SOL_PACKET, PACKET_RX_RING, layout)) {
    return fail("cannot set up capture on {}: {}", name, errno_text());
  }
  void* mapped = mmap(nullptr, ring_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, packets.get(), 0);
  if (mapped == MAP_FAILED) return fail("cannot map the capture ring of {}: {}", name, errno_text());
  std::shared_ptr<uint8_t> memory(static_cast<uint8_t*>(mapped), [](uint8_t* start) { munmap(start, ring_bytes); });

  if (!listen_promiscuously(packets, link.index, htons(ETH_P_ALL)))
    return fail("cannot capture on {}: {}", name, errno_text());
  return std::make_unique<PacketRing>(std::move(packets), std::move(memory), ethernet ? link::ethernet : link::raw,
                                      std::move(clock));
}

int Ring::interface_index() const {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return address.sll_ifindex;
}

tpacket_block_desc& PacketRing::block(uint64_t number) const {
  return *reinterpret_cast<tpacket_block_desc*>(memory_.get() + number % block_count * block_bytes);
}

void PacketRing::release() {
  for (; released_ < taken_; ++released_) {
    block(released_).hdr.bh1.num_pkts = 0;
    status_of(block(released_)).store(TP_STATUS_KERNEL, std::memory_order_release);
  }
}

bool PacketRing::has_more_ready() const {
  return (status_of(block(taken_)).load(std::memory_order_acquire) & TP_STATUS_USER) != 0;
}

bool PacketRing::is_empty() const {
  return std::atomic_ref(block(taken_).hdr.bh1.num_pkts).load(std::memory_order_acquire) == 0 && !has_more_ready();
}

inline bool PacketRing::add_frame(tpacket3_hdr& header, uint32_t mtu, std::vector<Frame>& frames) {
  auto* record = reinterpret_cast<uint8_t*>(&header);
  const auto& origin = *reinterpret_cast<const sockaddr_ll*>(record + TPACKET_ALIGN(sizeof header));
  if (origin.sll_protocol != htons(ETH_P_IP)) sinks_.claim(origin);
  std::optional<Nanos> stamp = header.tp_sec * 1s + header.tp_nsec * 1ns;
  if ((header.tp_status & TP_STATUS_TS_RAW_HARDWARE) != 0) stamp = clock_line_.to_system(*stamp);
  if (!stamp) return false;
  uint8_t* bytes = record + header.tp_mac;
  const bool marked =
      link_type_ == link::ethernet ? bytes[merging_kind_at] != 0 : (header.tp_status & merged_tcp_status) != 0;
  frames.push_back({.stamp = *stamp,
                    .bytes = {bytes, header.tp_snaplen},
                    .wire_length = header.tp_len,
                    .link_type = link_type_,
                    .merged = marked || header.tp_len > uint64_t{mtu} + longest_link_header,
                    .own = origin.sll_pkttype == PACKET_OUTGOING || origin.sll_pkttype == PACKET_HOST,
                    .live = true});
  if (link_type_ == link::raw && origin.sll_protocol != htons(ETH_P_IP) &&
      ntohs(origin.sll_protocol) >= ETH_P_802_3_MIN)
    cook(origin, bytes, frames.back());
  return true;
}

bool PacketRing::take(uint32_t mtu, std::vector<Frame>& frames) {
  if (clock_) clock_line_.add(clock_->read_both(), was_drained_);
  bool whole = true;
  for (; taken_ - released_ < most_blocks_taken && has_more_ready(); ++taken_) {
    tpacket_block_desc& ready = block(taken_);
    uint8_t* at = reinterpret_cast<uint8_t*>(&ready) + ready.hdr.bh1.offset_to_first_pkt;
    uint8_t* const end = reinterpret_cast<uint8_t*>(&ready) + ready.hdr.bh1.blk_len;
    const uint8_t* fetched = at;
    for (uint32_t left = ready.hdr.bh1.num_pkts; left > 0; --left) {
      // Another core wrote the block, and each frame is found through the one before it.
      for (const uint8_t* wanted = std::min(at + lookahead_bytes, end); fetched < wanted; fetched += cache_line)
        __builtin_prefetch(fetched);
      auto& header = *reinterpret_cast<tpacket3_hdr*>(at);
      if (is_whole(header, left > 1 ? header.tp_next_offset : end - at)) [[likely]]
        whole &= add_frame(header, mtu, frames);
      header.tp_mac = 0;
      at += header.tp_next_offset;
    }
  }
  was_drained_ = !has_more_ready();
  return whole;
}

uint64_t PacketRing::take_drops() {
  tpacket_stats_v3 counts{};
  socklen_t size = sizeof counts;
  getsockopt(descriptor(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_drops;
}

bool Ring::take_link_loss() {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error != 0;
}

}  // namespace sojourn::packet
