#include "config/history.h"

#include <algorithm>
#include <ranges>

#include "config/routes.h"

namespace sojourn::config {
namespace {

bool have_one_in_common(const auto& these, const auto& those) {
  auto sorted = these;
  std::ranges::sort(sorted);
  return std::ranges::any_of(those, [&](const auto& one) { return std::ranges::binary_search(sorted, one); });
}

/// What `site` of `own` is in the version before or after it, or null if it is not there.
const Site* counterpart(const Site& site, const Network& own, const Network& next) {
  if (const Site* same = next.site(site.id)) return same;
  const auto found = std::ranges::find_if(next.sites, [&](const Site& other) {
    return own.site(other.id) == nullptr &&
           (have_one_in_common(other.probes, site.probes) || have_one_in_common(other.prefixes, site.prefixes));
  });
  return found == next.sites.end() ? nullptr : &*found;
}

}  // namespace

std::span<const Version> versions_during(const History& history, Second start, Second end) {
  const auto first = std::ranges::upper_bound(history.begin() + 1, history.end(), start, {}, &Version::since) - 1;
  return {first, std::ranges::lower_bound(first + 1, history.end(), end, {}, &Version::since)};
}

bool is_remembered(const History& history, Second time) { return history.front().since <= std::max<Second>(time, 0); }

std::vector<std::string> other_names(const History& history, std::string_view site, Second start, Second end) {
  std::vector<std::string> names;
  const auto note = [&](const Site* followed, size_t index) {
    const bool is_in_time =
        (index == 0 || history[index].since < end) && (index + 1 == history.size() || history[index + 1].since > start);
    if (followed != nullptr && followed->name != site && is_in_time && std::ranges::count(names, followed->name) == 0)
      names.push_back(followed->name);
  };
  const auto follow = [&](auto indices) {
    const Site* followed = nullptr;
    const Network* last = nullptr;
    for (const size_t index : indices) {
      const Network& network = *history[index].network;
      followed = followed != nullptr ? counterpart(*followed, *last, network) : network.site(id_of(site));
      last = &network;
      note(followed, index);
    }
  };
  const auto indices = std::views::iota(size_t{0}, history.size());
  follow(indices | std::views::reverse);
  // A name that was given to another site means that one from then on.
  size_t last_bearer = 0;
  for (const size_t index : indices)
    last_bearer = history[index].network->site(id_of(site)) != nullptr ? index : last_bearer;
  follow(std::views::iota(last_bearer, history.size()));
  return names;
}

std::vector<std::string> all_names(const History& history, const std::optional<std::string>& site, Second start,
                                   Second end) {
  if (!site) return {};
  std::vector<std::string> names = other_names(history, *site, start, end);
  names.push_back(*site);
  return names;
}

bool has_path(const Network& network, SiteId src_site, SiteId dst_site, std::string_view carrier) {
  if (network.site(src_site) == nullptr || network.site(dst_site) == nullptr) return false;
  const auto is_on_it = [&](ProbeId probe) { return network.probe(probe)->carrier == carrier; };
  const auto uses_it = [&](SiteId site) { return std::ranges::any_of(network.site(site)->probes, is_on_it); };
  return carrier.empty() || uses_it(src_site) ||
         (src_site != dst_site &&
          std::ranges::any_of(sites_on_the_way(network, Lane::between(src_site, dst_site)), uses_it));
}

const Network& newest_with(const History& history, SiteId src_site, SiteId dst_site, std::string_view carrier) {
  const auto found = std::find_if(history.rbegin(), history.rend(), [&](const Version& version) {
    return has_path(*version.network, src_site, dst_site, carrier);
  });
  return *(found == history.rend() ? history.back() : *found).network;
}

}  // namespace sojourn::config
