#include "packet/underlay.h"

namespace sojourn::packet {
namespace {

/// Each costs a question to the kernel at every check, and some sockets.
constexpr size_t most_watched = 16;

}  // namespace

std::vector<std::string> Underlay::survey(const Interface& upper) {
  std::vector<std::string> warnings;
  auto [links, goes_on_elsewhere] = upper.beneath();
  if (goes_on_elsewhere)
    warnings.emplace_back("an interface beneath it is in another namespace, so its drops read as loss; capture there");
  if (links.size() > most_watched) {
    warnings.push_back(
        fmt::format("over {} interfaces are beneath it, and drops of the rest read as loss", most_watched));
    links.resize(most_watched);
  }
  // One that was taken out is no longer needed. One that vanished is missed until another takes its place.
  const bool has_newcomer =
      std::ranges::any_of(links, [&](const LinkState& link) { return !by_index_.contains(link.index); });
  std::erase_if(by_index_, [&](const auto& entry) {
    return std::ranges::count(links, entry.first, &LinkState::index) == 0 &&
           (has_newcomer || upper.link_state_of(entry.first));
  });
  for (LinkState& link : links) {
    // A newcomer may have dropped frames before it was noticed.
    if (surveyed_) link.drops = {};
    by_index_.try_emplace(link.index, link);
  }
  surveyed_ = true;
  return warnings;
}

std::vector<LinkTrouble> Underlay::check(const Interface& upper) {
  std::vector<LinkTrouble> troubles;
  for (auto& [index, lower] : by_index_) {
    lower.sinks.fill();
    const std::optional<LinkState> link = upper.link_state_of(index);
    // A bond of two mirror ports stays up with one of them, and is then blind in one direction.
    if (!link) {
      troubles.push_back(
          {Reason::link_down,
           fmt::format("{}, beneath it, is gone; if it is not needed, restart the probe", lower.link.name)});
      continue;
    }
    if (!link->has_stayed_up_since(lower.link)) {
      troubles.push_back({Reason::link_down,
                          fmt::format("{}, beneath it, is or was down; if it is not needed, take it out", link->name)});
    }
    if (const char* counter = link->risen_since(lower.link)) {
      troubles.push_back({Reason::capture_drops,
                          fmt::format("{}, beneath it, is dropping frames: {} has risen", link->name, counter)});
    }
    lower.link = *link;
  }
  return troubles;
}

}  // namespace sojourn::packet
