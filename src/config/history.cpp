#include "config/history.h"

#include <algorithm>

namespace sojourn::config {
namespace {

bool have_one_in_common(const auto& these, const auto& those) {
  auto sorted = these;
  std::ranges::sort(sorted);
  return std::ranges::any_of(those, [&](const auto& one) { return std::ranges::binary_search(sorted, one); });
}

/// What `site` of `after` was in `before`, or null if it is new.
const Site* forerunner(const Site& site, const Network& after, const Network& before) {
  if (const Site* same = before.site(site.id)) return same;
  const auto found = std::ranges::find_if(before.sites, [&](const Site& old) {
    return after.site(old.id) == nullptr &&
           (have_one_in_common(old.probes, site.probes) || have_one_in_common(old.prefixes, site.prefixes));
  });
  return found == before.sites.end() ? nullptr : &*found;
}

}  // namespace

std::span<const Version> versions_during(const History& history, Second start, Second end) {
  const auto first = std::ranges::upper_bound(history.begin() + 1, history.end(), start, {}, &Version::since) - 1;
  return {first, std::ranges::lower_bound(first + 1, history.end(), end, {}, &Version::since)};
}

std::vector<std::string> former_names(const History& history, std::string_view site, Second start, Second end) {
  std::vector<std::string> names;
  const Site* followed = nullptr;
  for (size_t index = history.size(); index-- > 0;) {
    const Network& network = *history[index].network;
    followed =
        followed != nullptr ? forerunner(*followed, *history[index + 1].network, network) : network.site(id_of(site));
    const bool began_in_time = index == 0 || history[index].since < end;
    if (followed != nullptr && followed->name != site && began_in_time &&
        std::ranges::count(names, followed->name) == 0)
      names.push_back(followed->name);
    if (history[index].since <= start) break;
  }
  return names;
}

std::vector<std::string> all_names(const History& history, const std::optional<std::string>& site, Second start,
                                   Second end) {
  if (!site) return {};
  std::vector<std::string> names = former_names(history, *site, start, end);
  names.push_back(*site);
  return names;
}

bool has_path(const Network& network, SiteId src_site, SiteId dst_site, std::string_view carrier) {
  const Site* src = network.site(src_site);
  const auto is_on_it = [&](ProbeId probe) { return network.probe(probe)->carrier == carrier; };
  return src != nullptr && network.site(dst_site) != nullptr &&
         (carrier.empty() || std::ranges::any_of(src->probes, is_on_it));
}

const Network& newest_with(const History& history, SiteId src_site, SiteId dst_site, std::string_view carrier) {
  const auto found = std::find_if(history.rbegin(), history.rend(), [&](const Version& version) {
    return has_path(*version.network, src_site, dst_site, carrier);
  });
  return *(found == history.rend() ? history.back() : *found).network;
}

}  // namespace sojourn::config
