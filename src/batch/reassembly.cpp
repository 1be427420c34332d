#include "batch/reassembly.h"

#include <ranges>

namespace sojourn::batch {
namespace {

/// Beyond this, only the datagrams that have records are remembered past their slot.
constexpr size_t most_datagrams = 1 << 16;
/// Of 64 KiB on the shortest links, with every other fragment missing.
constexpr size_t most_pieces = 64;

/// Some hosts give all their datagrams one identification, so the name of one's own pieces has more to it. Readers take
/// it apart, so it must never change.
uint32_t own_name_of(uint32_t name, uint64_t digest, Nanos stamp) {
  return static_cast<uint32_t>(name ^ digest ^ stamp / 1us);
}

}  // namespace

bool may_be_note_of(const Incomplete& note, uint64_t digest, int digest_bits, Nanos clock_start) {
  const int bits_cut = 64 - digest_bits;
  // The offset was rounded down.
  return std::ranges::any_of(std::array{0ns, 1us - 1ns}, [&](Nanos rest) {
    const Nanos stamp = clock_start + Micros(note.offset_us) + rest;
    return uint64_t{own_name_of(note.datagram, digest, stamp) ^ note.own_name} >> bits_cut == 0;
  });
}

void Reassembly::follow(std::span<const packet::FragmentFrame> frames, const ClockEvidence& clock, Nanos loss_wait,
                        size_t most_orphans, const EvidenceOf& evidence_of) {
  later_fragments_.clear();
  for (const packet::FragmentFrame& frame : frames) add(frame, clock);
  for (const uint64_t key : std::exchange(touched_, {})) tell(datagrams_.at(key), most_orphans, evidence_of);
  for (Datagram& datagram : std::exchange(replaced_, {})) tell(datagram, most_orphans, evidence_of);
  const Nanos end = clock.start + clock.length;
  const bool crowded = datagrams_.size() > most_datagrams;
  boost::unordered::erase_if(datagrams_, [&](const auto& entry) {
    const Datagram& datagram = entry.second;
    const bool is_awaited = !datagram.is_whole() && (datagram.is_told || !crowded);
    return std::chrono::abs(end - datagram.last_seen) > (is_awaited ? loss_wait + slot_length : fragment_copy_window);
  });
}

void Reassembly::count_fragments(std::span<Record> records) const {
  if (later_fragments_.empty()) return;
  for (Record& record : records) {
    const auto found = later_fragments_.find({record.digest, record.offset_us});
    if (found != later_fragments_.end()) record.later_fragments = found->second;
  }
}

bool Reassembly::make_way(const packet::FragmentFrame& frame, Datagram& datagram) {
  if (datagram.pieces.empty() || !datagram.has_first()) return true;
  const bool is_first = frame.begin == 0;
  const bool is_copy =
      is_first && frame.content == datagram.content && frame.stamp - datagram.first_seen <= fold_window;
  datagram.has_copy |= is_copy;
  if (!datagram.is_whole() && (is_copy || !is_first)) return true;
  // What seemed a copy may have been the start of the next one, sent backwards.
  if (datagram.is_whole() && frame.stamp - datagram.last_seen <= fragment_copy_window &&
      (is_copy || !is_first || datagram.had_extra)) {
    datagram.had_extra |= !is_first && !datagram.has_copy;
    return false;
  }
  const bool had_news = datagram.has_news;
  if (had_news && (datagram.is_told || !datagram.untold.empty())) replaced_.push_back(std::move(datagram));
  datagram = {.has_news = had_news};
  return true;
}

void Reassembly::add(const packet::FragmentFrame& frame, const ClockEvidence& clock) {
  if (frame.wrapping != 0 && frame.begin > 0) {
    if (whole_wrappings_.size() == most_datagrams) whole_wrappings_.clear();
    whole_wrappings_.insert(frame.wrapping);
  }
  Datagram& datagram = datagrams_[frame.datagram];
  if (!make_way(frame, datagram)) return;
  if (frame.begin == 0 && (datagram.pieces.empty() || !datagram.has_first())) {
    datagram.content = frame.content;
    datagram.wrapping = frame.wrapping;
    datagram.first_seen = frame.stamp;
  }
  if (!std::exchange(datagram.has_news, true)) touched_.push_back(frame.datagram);
  datagram.last_seen = frame.stamp;
  const auto name = static_cast<uint32_t>(frame.datagram >> 32);
  const auto holds_it = [&](const Piece& piece) { return piece.begin <= frame.begin && frame.end <= piece.end; };
  datagram.fragments += std::ranges::none_of(datagram.pieces, holds_it) ? 1 : 0;
  if (frame.digest && !datagram.record) datagram.record = {*frame.digest, offset_in(clock, frame.stamp)};
  if (datagram.record) later_fragments_[*datagram.record] = std::min<uint32_t>(datagram.fragments - 1, UINT8_MAX);
  if (datagram.pieces.size() < most_pieces || frame.begin == 0)
    add_piece(datagram.pieces, Piece{name, frame.begin, frame.is_last ? to_the_end : frame.end});
  // The first fragment of a tunnel shows the lane of the packet inside.
  if (frame.is_on_lane && (frame.begin == 0 || !datagram.path)) datagram.path = {frame.peer, frame.direction};
  if (frame.digest && datagram.untold.size() < most_pieces) {
    const uint32_t offset_us = offset_in(clock, frame.stamp);
    datagram.own_name = datagram.own_name.value_or(own_name_of(name, *frame.digest, frame.stamp));
    datagram.untold.push_back({static_cast<uint32_t>(*frame.digest >> 32), offset_us, name, *datagram.own_name});
  }
  if (!datagram.is_whole()) return;
  datagram.untold.clear();
  // Another datagram with its identification may have come between a torn copy and this one, which share a record.
  for (Datagram& earlier : std::views::reverse(replaced_)) {
    if (datagram.first_seen - earlier.last_seen > fold_window + fragment_copy_window) break;
    if (earlier.content == datagram.content && earlier.pieces.front().datagram == name &&
        datagram.first_seen - earlier.first_seen <= fold_window)
      earlier.untold.clear();
  }
}

void Reassembly::tell(Datagram& datagram, size_t& orphans_left, const EvidenceOf& evidence_of) const {
  datagram.has_news = false;
  datagram.is_told |= !datagram.untold.empty();
  // An orphan's first fragment may have taken another hand-off, since routers balance load by ports that it lacks.
  if (!datagram.path || (!datagram.is_told && datagram.has_first())) return;
  Evidence& evidence = evidence_of(datagram.path->first, datagram.path->second);
  if (!datagram.is_told && orphans_left == 0) {
    evidence.omits_pieces = true;
    return;
  }
  orphans_left -= datagram.is_told ? 0 : 1;
  evidence.incomplete.insert(evidence.incomplete.end(), datagram.untold.begin(), datagram.untold.end());
  for (Piece piece : datagram.pieces) {
    if (datagram.is_told) piece.datagram = *datagram.own_name;
    if (datagram.wrapping != 0 && !whole_wrappings_.contains(datagram.wrapping)) piece.end = 0;
    evidence.pieces.push_back(piece);
  }
  datagram.untold.clear();
}

}  // namespace sojourn::batch
