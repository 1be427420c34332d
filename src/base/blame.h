// Why a delay is degraded, as text: one or more faults, separated by "; ". A fault names its own probe first.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace sojourn {

/// The views point into `blame`.
[[nodiscard]] std::vector<std::string_view> faults_in(std::string_view blame);

/// The fault without its figure, which differs from path to path and from second to second.
[[nodiscard]] std::string kind_of_fault(std::string_view fault);

/// Appends the faults of `more` whose kind `blame` lacks.
void add_blame(std::string& blame, std::string_view more);

/// Keeps the first `most`, and after those each path whose `blame` has a fault that none before it has. Returns how
/// many it took out.
template <typename Path>
[[nodiscard]] size_t keep_every_fault(std::vector<Path>& paths, size_t most) {
  if (paths.size() <= most) return 0;
  std::set<std::string> faults;
  std::vector<Path> kept;
  for (Path& path : paths) {
    const size_t known = faults.size();
    for (const std::string_view fault : faults_in(path.blame)) faults.insert(kind_of_fault(fault));
    if (kept.size() < most || faults.size() > known) kept.push_back(std::move(path));
  }
  std::swap(paths, kept);
  return kept.size() - paths.size();
}

}  // namespace sojourn
