#include "cluster/admin/fleet.h"

#include <fmt/format.h>

#include "batch/link/messages.h"

namespace sojourn::cluster {
namespace {

std::string some_of(std::span<const std::string> names) {
  constexpr size_t most_named = 12;
  const size_t named = std::min(names.size(), most_named);
  return fmt::format("{}{}", fmt::join(names.first(named), ", "),
                     named < names.size() ? fmt::format(" and {} more", names.size() - named) : "");
}

}  // namespace

Fleet::Fleet(const Agreement& agreement, const Peers& peers, const ProbeLiveness& liveness)
    : in_force_(agreement.level()), own_(agreement.levels()), collectors_{{agreement.self(), own_}} {
  for (const Peer* peer : peers.all())
    collectors_[peer->name] = peer->reachable ? std::optional(peer->levels) : std::nullopt;
  for (const config::Probe& probe : agreement.timeline()->newest()->probes) {
    if (agreement.charter().retired.contains(probe.id)) continue;
    const ProbeLiveness::Heard* heard = liveness.heard(probe.id);
    probes_[probe.name] = heard != nullptr ? std::optional(heard->status.levels) : std::nullopt;
  }
}

std::vector<std::string> Fleet::lagging(const Releases& releases) const {
  std::vector<std::string> names;
  for (const auto& [name, levels] : releases) {
    if (!levels || levels->newest <= in_force_) names.push_back(name);
  }
  return names;
}

void Fleet::describe(Status& status) const {
  status.level = {in_force_, in_force_ + 1, lagging(collectors_), lagging(probes_)};
  if (status.level.lagging_collectors.size() == collectors_.size() &&
      status.level.lagging_probes.size() == probes_.size())
    status.level = {in_force_};
  for (const auto& [name, levels] : probes_) {
    if (!levels) continue;
    if (!status.level.next && levels->newest < in_force_) status.level.lagging_probes.push_back(name);
    if (batch::level_of_link(in_force_, own_, *levels)) continue;
    status.problems.push_back(
        levels->oldest > in_force_
            ? fmt::format("{} spools its reports, since its release has only {}; give it one with level {}, or run "
                          "`sojourn raise-level`",
                          name, format_levels(*levels), in_force_)
            : fmt::format("{} takes no reports from {}, whose release has only {}; upgrade that probe",
                          status.answered_by, name, format_levels(*levels)));
  }
}

Result<Level> Fleet::level_to_raise_to(bool leaves_probes) const {
  const Level next = in_force_ + 1;
  const std::vector<std::string> collectors = lagging(collectors_);
  if (collectors.size() == collectors_.size()) return in_force_;
  if (!collectors.empty())
    return fail("these collectors lack level {}, or are out of reach: {}; upgrade or start them", next,
                some_of(collectors));
  if (const std::vector<std::string> probes = lagging(probes_); !probes.empty() && !leaves_probes) {
    return fail("these probes lack level {}, or have not been heard: {}; upgrade them, or give --leave-probes", next,
                some_of(probes));
  }
  return next;
}

Result<> Fleet::check_all_can_read(const config::Network& network) const {
  if (in_force_ < network.needed_level) {
    return fail("{} needs level {}, and level {} is in force; finish the upgrade, and run `sojourn raise-level`",
                network.newest_key, network.needed_level, in_force_);
  }
  std::vector<std::string> behind;
  for (const auto& [name, levels] : probes_) {
    if (levels && levels->newest < network.needed_level && network.probe(config::id_of(name)) != nullptr)
      behind.push_back(name);
  }
  if (behind.empty()) return {};
  return fail("{} needs level {}, which these probes lack: {}; upgrade them first", network.newest_key,
              network.needed_level, some_of(behind));
}

}  // namespace sojourn::cluster
