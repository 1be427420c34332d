#include "cluster/recovery/lost_file.h"

#include <algorithm>

#include "cluster/charter/counters.h"

namespace sojourn::cluster {

Result<> make_up_for_lost_file(Charter& charter, const std::string& text, std::optional<uint64_t> followed,
                               Second first_open, Second now) {
  if (text.empty())
    return fail("the probes follow a newer network file than the collectors have; give that file with --config");
  SOJOURN_TRY(config::parse_network(text, "the network file"));
  // Twice. Spooled batches must not look older than their seconds' version, and probes take only a newer one than
  // theirs.
  const config::Revision last = charter.revisions.back();
  const Second from = std::max(first_open, last.in_force_from + 1);
  // Any other lost version may have had other addresses, so its batches must not pass for this one's.
  const uint64_t version = followed.value_or(last.version + 1);
  charter.revisions.push_back({version, from, text});
  charter.revisions.push_back(
      {next_file_version(version, charter.version), std::max(from, now) + revision_lead_seconds, text});
  return {};
}

}  // namespace sojourn::cluster
