#include "store/archive/settled_rows.h"

#include "results/block.h"
#include "results/sheets/sheet_writer.h"

namespace sojourn::store {
namespace {

/// Only the process that wrote it reads it, so it may change with any release.
constexpr Format counted_format{"a waiting verdict", 1};
constexpr size_t counted_record = 2;
/// A file has this name only for a moment, or after a crash.
const std::string spill_name = "waiting.new";
constexpr uint64_t spill_file_bytes = uint64_t{64} << 20;

}  // namespace

SettledRows::SettledRows(const match::Verdict& verdict, const match::Verdict& counted, Level level)
    : time_(verdict.time), src_site_(verdict.src_site), dst_site_(verdict.dst_site) {
  for (const match::SegmentVerdict& one : verdict.segments) {
    if (one.settled) segments_ |= results::only(one.segment);
    if (one.settled && !one.entries.empty()) with_entries_ |= results::only(one.segment);
  }
  results::Labels labels;
  std::vector<results::Sheet> sheets;
  results::SheetWriter writer(labels, sheets, level);
  std::array<Bytes, 3> payloads;
  for (const results::RowKind kind : {results::RowKind::path, results::RowKind::flow}) {
    results::write_sheets(verdict, kind, &match::SegmentVerdict::settled, writer);
    payloads.at(static_cast<size_t>(kind)) = results::body_of(sheets);
    sheets.clear();
  }
  payloads[counted_record] = pack(counted_format, counted, levels_of_this_release().newest);
  ByteWriter out;
  out.reserve(payloads[0].size() + payloads[1].size() + payloads[2].size() + payloads.size() * record_header_bytes);
  for (size_t index = 0; index < payloads.size(); ++index) {
    frame_record(out, payloads[index]);
    ends_[index] = static_cast<uint32_t>(out.view().size());
  }
  records_ = out.take();
}

Result<SharedBytes> SettledRows::record(size_t index) const {
  const uint32_t begin = index == 0 ? 0 : ends_[index - 1];
  const uint32_t size = ends_[index] - begin;
  if (file_) return read_record(*file_, {offset_ + begin, size});
  return records_.share(records_.view().subspan(begin, size).subspan(record_header_bytes));
}

Result<std::vector<results::Sheet>> SettledRows::sheets(results::RowKind kind) const {
  return record(static_cast<size_t>(kind)).and_then(results::sheets_of);
}

Result<match::Verdict> SettledRows::counted() const {
  return record(counted_record).and_then([](const SharedBytes& packed) {
    return unpack<match::Verdict>(counted_format, packed);
  });
}

SpillFiles::SpillFiles(Disk& disk) : disk_(disk) { std::ignore = disk_.remove(spill_name); }

Result<SettledRowsPtr> SpillFiles::spill(const SettledRows& rows) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<File> file = current_.lock();
  if (!file || file->size() >= spill_file_bytes) {
    auto created = disk_.create(spill_name);
    SOJOURN_TRY(created);
    SOJOURN_TRY(disk_.remove(spill_name));
    current_ = file = std::move(*created);
  }
  SettledRows spilled = rows;
  spilled.records_ = {};
  spilled.file_ = file;
  spilled.offset_ = file->size();
  SOJOURN_TRY(file->append(rows.records_.view()));
  return std::make_shared<const SettledRows>(std::move(spilled));
}

}  // namespace sojourn::store
