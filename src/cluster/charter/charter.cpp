#include "cluster/charter/charter.h"

#include <zstd.h>

#include <algorithm>

#include "cluster/charter/milestone.h"

namespace sojourn::cluster {
namespace {
constexpr Format format{"the cluster's charter", 4};
/// Every collector holds each revision parsed, and etcd must hand over the whole charter within a second.
constexpr size_t most_plain_bytes = 16 * config::largest_file_bytes;
constexpr size_t most_encoded_bytes = 3 * config::largest_file_bytes;
/// The one in force, and the one to come.
constexpr size_t fewest_revisions = 2;

Bytes compress(const Bytes& plain) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  // The usual window is shorter than a large revision, and would miss that the next one repeats it.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  Bytes packed(ZSTD_compressBound(plain.size()));
  packed.resize(ZSTD_compress2(context.get(), packed.data(), packed.size(), plain.data(), plain.size()));
  return packed;
}

/// Before format 4, which added zones.
struct OldSeat {
  Member member;
  bool leaving = false;
};

std::vector<Seat> upgraded(const std::vector<OldSeat>& old) {
  std::vector<Seat> seats;
  seats.reserve(old.size());
  for (const OldSeat& seat : old) seats.push_back({seat.member, seat.leaving});
  return seats;
}

/// Format 1, which did not date retirements.
struct FirstCharter {
  uint64_t cluster = 0;
  uint64_t version = 0;
  std::vector<OldSeat> seats;
  std::vector<config::Revision> revisions;
  std::vector<config::ProbeId> retired;
};

Charter upgraded(FirstCharter first) {
  Charter charter{first.cluster, first.version, upgraded(first.seats), std::move(first.revisions)};
  for (const config::ProbeId probe : first.retired) charter.retired[probe] = first.version;
  if (!charter.revisions.empty()) charter.last_unnamed_version = charter.revisions.back().version;
  return charter;
}

/// Format 2. Format 3 added `last_unnamed_version`.
struct SecondCharter {
  uint64_t cluster = 0;
  uint64_t version = 0;
  std::vector<OldSeat> seats;
  std::vector<config::Revision> revisions;
  std::map<config::ProbeId, uint64_t> retired;
  std::vector<config::Revision> withdrawn;
};

Charter upgraded(const SecondCharter& second) {
  return {second.cluster, second.version, upgraded(second.seats), second.revisions, second.retired, second.withdrawn};
}

Result<Charter> unpack_charter(const Bytes& plain, Level newest) {
  if (auto first = unpack<FirstCharter>({format.name, 1}, plain)) return upgraded(std::move(*first));
  if (const auto second = unpack<SecondCharter>({format.name, 2}, plain)) return upgraded(*second);
  const auto third = unpack<std::pair<SecondCharter, uint64_t>>({format.name, 3}, plain);
  if (!third) return unpack<Charter>(format, plain, newest);
  Charter charter = upgraded(third->first);
  charter.last_unnamed_version = third->second;
  return charter;
}

}  // namespace

void Charter::make_way_for(const config::Revision& next) {
  keep_as_former(former_files, revisions, next);
  for (; !revisions.empty() && revisions.back().in_force_from >= next.in_force_from; revisions.pop_back()) {
    if (withdrawn.size() >= most_revisions) withdrawn.erase(withdrawn.begin());
    withdrawn.push_back(revisions.back());
  }
}

batch::Retirements Charter::retirements() const {
  batch::Retirements listed{version};
  for (const auto& [probe, since] : retired) listed.probes.push_back(probe);
  return listed;
}

const Seat* Charter::seat(const std::string& name) const {
  const auto found = std::ranges::find(seats, name, [](const Seat& seat) { return seat.member.name; });
  return found == seats.end() ? nullptr : &*found;
}

Bytes encode_charter(Charter charter) {
  const auto leave_one_out = [&charter] {
    auto& revisions = charter.withdrawn.empty() ? charter.revisions : charter.withdrawn;
    revisions.erase(revisions.begin());
  };
  for (;; leave_one_out()) {
    const Bytes plain = pack(format, charter, charter.level);
    const bool needs_all = charter.revisions.size() <= fewest_revisions && charter.withdrawn.empty();
    if (plain.size() > most_plain_bytes && !needs_all) continue;
    if (Bytes packed = compress(plain); packed.size() <= most_encoded_bytes || needs_all) return packed;
  }
}

Result<Charter> decode_charter(ByteView bytes, Level newest) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > (most_revisions + 1) * config::largest_file_bytes) return fail("{} is damaged", format.name);
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), size, bytes.data(), bytes.size()) != size)
    return fail("{} is damaged", format.name);
  auto charter = unpack_charter(plain, newest);
  if (charter && charter->reign.id == 0) charter->reign.id = first_reign_of(charter->cluster);
  return charter;
}

}  // namespace sojourn::cluster
