// Follows fragmented datagrams, so that a kept one whose later fragments did not pass is not taken for delivered.
//
// Only a first fragment can be selected, since only it has the transport header. Nearly all datagrams are whole by the
// end of their slot, and cost nothing. For the rest the probe lists the bytes that it saw, and the matcher puts
// together the lists of all the slots and probes at a stage.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>

#include "batch/batch.h"

namespace sojourn::batch {

/// A tap's copy of a fragment comes no later than this.
inline constexpr Nanos fragment_copy_window = 5ms;

/// Keeps `pieces`, which are of one datagram, in order and apart.
template <typename Pieces>
void add_piece(Pieces& pieces, Piece piece) {
  const auto first = std::ranges::lower_bound(pieces, piece.begin, {}, &Piece::end);
  auto last = first;
  for (; last != pieces.end() && last->begin <= piece.end; ++last) {
    piece.begin = std::min(piece.begin, last->begin);
    piece.end = std::max(piece.end, last->end);
  }
  pieces.insert(pieces.erase(first, last), piece);
}

/// A capture filter that names a port passes only first fragments. A tap that has seen no others of some wrapping lists
/// an empty piece: it cannot tell what came of the datagram.
inline bool is_cut_off(std::span<const Piece> pieces) { return !pieces.empty() && pieces.back().end == 0; }

/// Tells apart records with one core and offset, by the rest of the digest, which went into the note's `own_name`.
/// The record carries its first `digest_bits`. `clock_start` is that of its batch.
[[nodiscard]] bool may_be_note_of(const Incomplete& note, uint64_t digest, int digest_bits, Nanos clock_start);

/// Serves one probe, slot after slot.
class Reassembly {
 public:
  using EvidenceOf = std::function<Evidence&(Peer peer, Direction)>;

  /// `frames` are the slot's, in order of time. Lists no more than `most_orphans` datagrams that lack their first
  /// fragment.
  void follow(std::span<const packet::FragmentFrame> frames, const ClockEvidence& clock, Nanos loss_wait,
              size_t most_orphans, const EvidenceOf& evidence_of);
  /// Sets `later_fragments` in the records of the slot that was last followed. Their digests must still be whole.
  void count_fragments(std::span<Record> records) const;

 private:
  /// The digest and the offset.
  using RecordKey = std::pair<uint64_t, uint32_t>;

  struct Datagram {
    Nanos last_seen{};
    boost::container::small_vector<Piece, 2> pieces;
    std::optional<std::pair<Peer, Direction>> path;
    boost::container::small_vector<Incomplete, 1> untold;  ///< Its records in this slot.
    bool is_told = false;                                  ///< An earlier slot called it incomplete.
    bool has_news = false;
    bool has_copy = false;   ///< Of its first fragment.
    bool had_extra = false;  ///< A later fragment came after it was whole, and was no such copy's.
    uint32_t content = 0;
    uint32_t wrapping = 0;
    Nanos first_seen{};  ///< Its first fragment.
    std::optional<uint32_t> own_name;
    uint32_t fragments = 0;  ///< Those that brought new bytes.
    std::optional<RecordKey> record;

    [[nodiscard]] bool has_first() const { return pieces.front().begin == 0; }
    [[nodiscard]] bool is_whole() const { return !pieces.empty() && has_first() && pieces.front().end == to_the_end; }
  };

  void add(const packet::FragmentFrame& frame, const ClockEvidence& clock);
  /// Makes way if the frame is of another datagram with the same identification. False if it is a needless copy.
  bool make_way(const packet::FragmentFrame& frame, Datagram& datagram);
  void tell(Datagram& datagram, size_t& orphans_left, const EvidenceOf& evidence_of) const;

  boost::unordered_flat_map<uint64_t, Datagram> datagrams_;
  boost::unordered_flat_set<uint32_t> whole_wrappings_;            // Those of which the tap has seen a later fragment.
  boost::unordered_flat_map<RecordKey, uint8_t> later_fragments_;  // In this slot.
  std::vector<uint64_t> touched_;                                  // In this slot, in order of time.
  std::vector<Datagram> replaced_;                                 // In this slot, with something to tell.
};

}  // namespace sojourn::batch
