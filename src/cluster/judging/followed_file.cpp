// `apply` puts a version in force 3 s ahead. One that raises the loss wait follows later by that much and 10 s more,
// since its first seconds read further back than input was kept. Seconds that turn final before a slow etcd has taken
// it keep the old version. A batch whose digests are those of no kept version vouches for nothing.
#include "cluster/judging/followed_file.h"

#include <ranges>

#include "batch/roster.h"

namespace sojourn::cluster {
namespace {

/// A batch that was stored before version 6 has a number, and one short digest at most.
std::optional<uint64_t> version_of_old(const batch::Header& header, const NetworkTimeline& timeline, uint64_t version) {
  const KeptFile& own = *timeline.files().at(version);
  const bool has_own_roster = header.roster == batch::short_roster(*own.network, header.site);
  if (header.network_version != 0) {
    const bool was_lost = header.network_version > version && !timeline.files().contains(header.network_version);
    return was_lost && !has_own_roster ? std::nullopt : std::optional(header.network_version);
  }
  // A probe from before batches named their version cannot have heard of a later one.
  if (header.roster == 0) return timeline.last_unnamed_version() < version ? timeline.last_unnamed_version() : 0;
  if (has_own_roster || header.roster == batch::short_addresses(own.addresses)) return 0;
  return std::nullopt;
}

std::optional<uint64_t> version_of(const batch::Header& header, const NetworkTimeline& timeline, uint64_t version) {
  const auto& files = timeline.files();
  if (!files.contains(version)) return std::nullopt;
  if (header.addresses == 0) return version_of_old(header, timeline, version);
  // A probe's own file need not list the site's other probes.
  if (header.network_version == 0)
    return header.addresses == files.at(version)->addresses ? std::optional<uint64_t>(0) : std::nullopt;
  // The probe may not have missed that version, but followed the one of its time, with other hand-offs or carriers.
  if (timeline.is_dated_back(version, second_of(header.slot)) &&
      header.roster != files.at(version)->roster(header.site))
    return std::nullopt;
  const auto fits = [&](uint64_t kept) {
    const auto file = files.find(kept);
    return file != files.end() && file->second->has_digests(header.addresses, header.site, header.roster);
  };
  for (const uint64_t likely : {header.network_version, version}) {
    if (fits(likely)) return likely;
  }
  for (const uint64_t other : files | std::views::keys) {
    if (fits(other)) return other;
  }
  return std::nullopt;
}

}  // namespace

std::shared_ptr<const batch::Header> with_followed_file(std::shared_ptr<const batch::Header> header,
                                                        const NetworkTimeline& timeline, uint64_t version) {
  const std::optional<uint64_t> followed = version_of(*header, timeline, version);
  if (followed == header->network_version) return header;
  auto judged = std::make_shared<batch::Header>(*header);
  if (followed) {
    judged->network_version = *followed;
  } else {
    const auto length_us = static_cast<uint32_t>(std::max(header->clock.length, slot_length) / 1us);
    judged->unhealthy.insert(judged->unhealthy.begin(), {0, length_us, Reason::settings_differ});
  }
  return judged;
}

}  // namespace sojourn::cluster
