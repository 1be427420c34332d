#include "cluster/earlier_versions.h"

#include <algorithm>

#include "config/history.h"

namespace sojourn::cluster {
namespace {

/// Each is held parsed while the report is made, and goes into its evidence.
constexpr size_t most_versions = 1000;
constexpr size_t most_added_bytes = size_t{64} << 20;

}  // namespace

Result<config::History> history_reaching(const NetworkFiles& files, uint64_t version, Second start) {
  Result<config::History> kept = files.history_at(version);
  SOJOURN_TRY(kept);
  config::History history = *kept;
  for (size_t added_bytes = 0; !config::is_remembered(history, start);) {
    const auto is_earlier = [&](const FormerFile& file) {
      return file.version < version && file.in_force_from < history.front().since;
    };
    const auto last = std::find_if(files.former.rbegin(), files.former.rend(), is_earlier);
    if (last == files.former.rend() || history.size() >= most_versions || added_bytes > most_added_bytes) return kept;
    const Result<config::History> earlier = files.history_at(last->version);
    if (!earlier) return kept;
    for (const config::Version& one : *earlier) added_bytes += one.network->text.size();
    history.insert(history.begin(), earlier->begin(), earlier->end());
  }
  return history;
}

}  // namespace sojourn::cluster
