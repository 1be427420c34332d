#include "batch/batch.h"

#include <algorithm>

#include "base/codec.h"
#include "batch/traces.h"

namespace sojourn::batch {
namespace {

constexpr Format report_format{"a report", 6};

bool is_named(Reason reason) { return boost::describe::enum_to_string(reason, nullptr) != nullptr; }

bool on_axis(Slot slot) { return earliest_slot <= slot && slot <= latest_slot; }
bool on_axis(SlotRange slots) { return on_axis(slots.begin) && on_axis(slots.end) && slots.begin <= slots.end; }
/// Small enough for two to be added or subtracted without overflow.
bool on_axis(Nanos time) { return start_of(earliest_slot) <= time && time <= start_of(latest_slot); }
bool is_span(Nanos duration) { return duration >= 0ns && on_axis(duration); }

Result<> check_clock(const ClockEvidence& clock) {
  if (!on_axis(clock.start) || !is_span(clock.axis_error) || !is_span(clock.stamp_lateness) ||
      !is_span(clock.stamp_error)) {
    return fail("a batch's clock is out of range");
  }
  if (clock.length < 0ns || clock.length > longest_batch) {
    return fail("a batch lasts {} ns, but the limit is {} ns", clock.length.count(), longest_batch.count());
  }
  if (const auto& anchor = clock.anchor;
      anchor && !(on_axis(anchor->offset_at_start) && on_axis(anchor->offset_at_end) && is_span(anchor->error) &&
                  anchor->basis <= Basis::traffic)) {
    return fail("a batch's clock anchor is out of range");
  }
  return {};
}

bool is_too_long(const OutsideTraffic& traffic) {
  return traffic.ends.size() > most_outside_ends || traffic.unnamed_ends.size() > most_unnamed_end_bytes;
}

Result<> check_multicast(const Header& header) {
  size_t paths = 0;
  for (const Audience& audience : header.audiences) {
    paths += audience.paths.size();
    if (audience.paths.size() > config::most_sites) return fail("a batch has too many multicast receivers");
    if (std::ranges::any_of(audience.paths, [](const Filing& path) { return path.second > Direction::through; }))
      return fail("a batch names an unknown direction");
  }
  if (paths > most_slices || header.memberships.size() > most_memberships)
    return fail("a batch has too many multicast receivers or groups");
  return {};
}

Result<> check(const Batch& batch) {
  const Header& header = batch.header;
  if (!on_axis(header.slot)) return fail("a batch's slot {} is off the time axis", header.slot);
  if (header.one_in_log2 > most_one_in_log2 || std::ranges::max(header.shed_bits) > most_shed_bits)
    return fail("a batch's sampling rate is out of range");
  SOJOURN_TRY(check_clock(header.clock));
  if (header.unhealthy.size() > most_unhealthy_ranges || header.hop_samples.size() > most_hop_samples ||
      is_too_long(header.outside) || is_too_long(header.outside_answers) || batch.slices.size() > most_slices) {
    return fail("a batch has too many unhealthy ranges, hop samples, outside ends or slices");
  }
  if (header.traces.size() > most_trace_bytes || header.tunnels.size() > most_tunnels ||
      header.notices.size() > most_notices || header.passing.size() > most_passing ||
      header.vias.size() > config::most_sites) {
    return fail("a batch has too many traces, tunnels, notices, passing packets or third sites");
  }
  SOJOURN_TRY(Traces::decode(header.traces));
  for (const Notice& notice : header.notices) {
    if (!on_axis(notice.slots) || notice.kind > Notice::Kind::late_scouts || notice.one_in_log2 > most_one_in_log2)
      return fail("a batch has a notice that is out of range");
  }
  for (const Unhealthy& range : header.unhealthy) {
    if (range.begin_us > range.end_us || !is_named(range.reason)) return fail("a batch has a bad unhealthy range");
  }
  const std::vector<Pause>& pauses = header.additions.value.pauses;
  if (pauses.size() > most_unhealthy_ranges ||
      std::ranges::any_of(pauses, [](const Pause& pause) { return pause.begin_us > pause.end_us; }))
    return fail("a batch has too many pauses, or a bad one");
  const auto has_direction = [](const auto& item) { return is_own(item.direction); };
  const auto is_filed = [](const EncodedSlice& slice) { return slice.direction <= Direction::multicast; };
  if (!std::ranges::all_of(header.hop_samples, has_direction) || !std::ranges::all_of(batch.slices, is_filed) ||
      !std::ranges::all_of(header.tunnels, has_direction)) {
    return fail("a batch names an unknown direction");
  }
  SOJOURN_TRY(check_multicast(header));
  const auto place = [](const EncodedSlice& slice) { return std::pair(slice.peer, slice.direction); };
  if (std::ranges::adjacent_find(batch.slices, std::greater_equal(), place) != batch.slices.end()) {
    return fail("a batch's slices are repeated or out of order");
  }
  return {};
}

Result<> check(const Gap& gap) {
  if (!on_axis(gap.slots)) return fail("a gap's slots are off the time axis");
  if (!is_named(gap.reason)) return fail("a gap has an unknown reason");
  return {};
}

// Spools and collectors' disks may still hold earlier versions. Each version has only added fields at the ends of
// structs, so an earlier one is told by how many fields it had. The rest keep their defaults.
template <typename T>
constexpr std::array<size_t, report_format.version - 1> fields_by_version{};
template <>
constexpr std::array<size_t, 5> fields_by_version<Header>{12, 13, 14, 14, 17};
template <>
constexpr std::array<size_t, 5> fields_by_version<ClockEvidence>{8, 8, 8, 8, 9};
template <>
constexpr std::array<size_t, 5> fields_by_version<HopSample>{3, 3, 5, 5, 6};
template <>
constexpr std::array<size_t, 5> fields_by_version<OutsideTraffic>{2, 2, 2, 3, 3};
template <>
constexpr std::array<size_t, 5> fields_by_version<Batch>{2, 2, 2, 2, 2};
template <>
constexpr std::array<size_t, 5> fields_by_version<Gap>{4, 4, 4, 4, 4};

template <typename T>
void get_earlier(ByteReader& in, uint8_t version, T& value) {
  if constexpr (std::is_same_v<T, std::vector<HopSample>>) {
    value.resize(in.count());
    for (HopSample& hop : value) get_earlier(in, version, hop);
  } else if constexpr (fields_by_version<T>[0] == 0) {
    get(in, value);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
      if (index < fields_by_version<T>[version - 1]) get_earlier(in, version, field);
    });
  }
}

Result<Report> unpack_earlier_version(const SharedBytes& bytes) {
  ByteReader in(bytes);
  const auto version = in.fixed<uint8_t>();
  const uint64_t choice = in.varint();
  Report report = choice == 0 ? Report(Batch{}) : Report(Gap{});
  std::visit([&](auto& content) { get_earlier(in, version, content); }, report);
  if (choice != report.index() || in.failed() || !in.rest().empty())
    return fail("{} is damaged or cut short", report_format.name);
  if (auto* batch = std::get_if<Batch>(&report)) batch->header.traces = traces_not_kept();
  return report;
}

}  // namespace

Bytes encode_report(const Report& report) {
  const auto* batch = std::get_if<Batch>(&report);
  if (batch != nullptr && batch->header.later_additions.value != LaterAdditions{})
    return pack(report_format, report, LaterAdditions::level);
  const bool has_additions = batch != nullptr && batch->header.additions.value != Additions{};
  return pack(report_format, report, has_additions ? Additions::level : first_level);
}

Result<> check_report(const Report& report) {
  return std::visit([](const auto& content) { return check(content); }, report);
}

Result<Report> decode_report(const SharedBytes& bytes) {
  const bool is_old = !bytes.empty() && bytes.view().front() >= 1 && bytes.view().front() < report_format.version;
  auto report = is_old ? unpack_earlier_version(bytes) : unpack<Report>(report_format, bytes);
  SOJOURN_TRY(report);
  SOJOURN_TRY(check_report(*report));
  return report;
}

}  // namespace sojourn::batch
