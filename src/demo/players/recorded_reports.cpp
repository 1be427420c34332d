#include "demo/players/recorded_reports.h"

#include "base/codec.h"
#include "batch/link/messages.h"

namespace sojourn::demo {
namespace {

constexpr Format sealing_moment_format{"a recorded report", 1};

}  // namespace

Bytes encode_recorded(const RecordedReport& recorded) {
  ByteWriter out;
  for (const Bytes& piece : {pack(sealing_moment_format, recorded.sealed, levels_of_this_release().newest),
                             batch::encode_report(recorded.report)}) {
    out.fixed(static_cast<uint32_t>(piece.size()));
    out.raw(piece);
  }
  return out.take();
}

Result<SharedBytes> RecordedReportReader::next_piece() {
  uint32_t size = 0;
  in_.read(reinterpret_cast<char*>(&size), sizeof size);
  Bytes piece(size <= batch::largest_report_bytes ? size : 0);
  if (piece.empty() || !in_.read(reinterpret_cast<char*>(piece.data()), size)) return fail("it is cut short");
  return SharedBytes(std::move(piece));
}

Result<RecordedReport> RecordedReportReader::next() {
  auto sealed = next_piece().and_then(
      [](const SharedBytes& bytes) { return unpack<SealingMoment>(sealing_moment_format, bytes); });
  auto report = sealed.and_then([&](const SealingMoment&) { return next_piece(); }).and_then(batch::decode_report);
  if (!report) return fail("cannot play {}: {}; delete it, and record again", file_.string(), report.error().message);
  return RecordedReport{std::move(*sealed), std::move(*report)};
}

void move_to_run(batch::Report& report, Second start, uint64_t incarnation) {
  const auto move = [&](Slot& slot) {
    if (slot != earliest_slot && slot != latest_slot) slot += (start - recorded_start) * slots_per_second;
  };
  if (auto* gap = std::get_if<batch::Gap>(&report)) {
    move(gap->slots.begin);
    move(gap->slots.end);
    gap->incarnation = incarnation;
    return;
  }
  batch::Header& header = std::get<batch::Batch>(report).header;
  move(header.slot);
  header.clock.start += std::chrono::seconds(start - recorded_start);
  header.clock.epoch += incarnation;
  header.incarnation = incarnation;
}

}  // namespace sojourn::demo
