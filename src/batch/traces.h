// Header::traces: the digests of a slot's selected frames that were on no lane (docs/formats/batch.md#traces).
#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "packet/digest.h"

namespace sojourn::batch {

/// How much of a packet a trace shows, weakest first.
enum class Likeness : uint8_t {
  none,
  core,   ///< Its core, and one of its ports or its destination. TCP's numbers, UDP's IP ID or an echo's ID differ.
  whole,  ///< All but its addresses and ports.
};

/// A watch-only packet leaves a trace only if the watch still matches it. Traces have no time but their batch's.
class Traces {
 public:
  /// No bytes say that no such frame was selected. check_report() has refused any that fail here.
  [[nodiscard]] static Result<Traces> decode(ByteView bytes);

  /// The best that any trace shows of this packet. Only the portable bits of `digest` count.
  [[nodiscard]] Likeness likeness_of(uint64_t digest, const FlowKey& flow) const;
  /// The port tags of the traces that agree with `digest` in all its portable bits.
  [[nodiscard]] std::vector<uint16_t> tags_with(uint64_t digest) const;
  /// The portable parts of the digests that have this core.
  [[nodiscard]] std::vector<uint64_t> with_core(uint32_t core) const;
  /// The digests of the traces that this packet may have left, if it is a SYN that was edited (packet/extra_traces.h).
  [[nodiscard]] std::vector<uint64_t> syns_like(uint64_t digest, const FlowKey& flow) const;
  /// False if no extra trace could be like any of this flow's packets in its core.
  [[nodiscard]] bool may_show_proxy(const FlowKey& flow) const;
  /// To fit the budget, only digests that start with this many zeros are sure to be listed.
  [[nodiscard]] int shed_bits(packet::OffLane kind) const { return shed_bits_[static_cast<size_t>(kind)]; }
  /// False for a report from before version 6, whose probe kept no traces and counted no tunnels, and whose digests
  /// have no core.
  [[nodiscard]] bool were_kept() const { return were_kept_; }
  [[nodiscard]] size_t size() const { return entries_.size(); }

 private:
  std::vector<uint64_t> entries_;  // In order. Each is a digest's portable bits, and then a port's tag.
  std::array<uint8_t, packet::off_lane_kinds> shed_bits_{};
  std::bitset<1 << packet::port_tag_bits> extra_tags_;
  bool were_kept_ = true;
};

/// Sheds the most numerous kind first, until they fit in `most_bytes` or none is left. A few of each service
/// then count as extra, so that a busy one does not crowd it out. Before that, those in transit are shed to their own
/// limit.
[[nodiscard]] Bytes encode_traces(std::span<const packet::Trace> traces, size_t most_bytes,
                                  size_t most_transit_bytes = SIZE_MAX);
/// What decode_report() gives a report from before version 6.
[[nodiscard]] Bytes traces_not_kept();

}  // namespace sojourn::batch
