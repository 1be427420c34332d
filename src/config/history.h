// What the network file said in the past. A period is shown under the names that it had.
#pragma once

#include <span>

#include "config/network.h"

namespace sojourn::config {

/// Those in force at some time from `start` to `end`. There is always one.
[[nodiscard]] std::span<const Version> versions_during(const History& history, Second start, Second end);

/// Whether every version since `time` is kept. A cluster's first holds from the start of time.
[[nodiscard]] bool is_remembered(const History& history, Second time);

/// The names, other than its own, under which the site was measured from `start` to `end`. Sites of two versions
/// in a row are the same if each one's name is missing from the other version, and they share a prefix or a probe.
[[nodiscard]] std::vector<std::string> other_names(const History& history, std::string_view site, Second start,
                                                   Second end);

/// Those and its own. Empty if no site is given.
[[nodiscard]] std::vector<std::string> all_names(const History& history, const std::optional<std::string>& site,
                                                 Second start, Second end);

/// Whether it has both sites and, unless it is empty, that carrier at the source.
[[nodiscard]] bool has_path(const Network& network, SiteId src_site, SiteId dst_site, std::string_view carrier);

/// The newest version that has the path, or else the newest of all. Thresholds are taken from it, so that a new limit
/// can be held against past months, and a renaming does not take the old limit away.
[[nodiscard]] const Network& newest_with(const History& history, SiteId src_site, SiteId dst_site,
                                         std::string_view carrier);

}  // namespace sojourn::config
