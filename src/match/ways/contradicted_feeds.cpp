#include "match/ways/contradicted_feeds.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "config/routes.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// What one flow's legs say of the sites that may have fed its receiver.
struct FeedSigns {
  const config::Multicast* table = nullptr;
  const config::Multicast::Feed* feed = nullptr;
  bool is_borne_out = false;
  std::set<std::string> unlisted;  // Each began a leg that ended at the receiver.
  bool is_delivered_untimed = false;
  bool unlisted_hubs_are_rivals = false;
};

void note_a_leg(const config::Network& network, config::SiteId from, const Verdict& verdict, const Tally& leg,
                const Circumstances& circumstances, FeedSigns& signs) {
  const bool ends_at_the_receiver = std::ranges::any_of(circumstances.to, [&](const std::string& name) {
    const config::Probe* far = network.probe(config::id_of(name));
    return far != nullptr && far->site == signs.feed->receiver;
  });
  const bool is_the_source = from == config::id_of(verdict.src_site);
  if (std::ranges::binary_search(signs.feed->hubs, from) || (is_the_source && signs.feed->by_source)) {
    signs.is_borne_out |= !is_the_source || ends_at_the_receiver;
  } else if (ends_at_the_receiver) {
    signs.unlisted.insert(is_the_source ? "direct" : "from " + network.site(from)->name);
  } else if (!is_the_source && leg.counts.repeats > 0) {
    signs.unlisted_hubs_are_rivals |=
        std::ranges::count(circumstances.unknown_because, Reason::way_unknown, &Cause::reason) > 0;
  }
  signs.is_delivered_untimed |=
      is_the_source && leg.timed == 0 && leg.counts.delivered > 0 && leg.counts.delivered == leg.counts.sent();
}

std::string feed_sentence(const config::Network& network, const Verdict& verdict, const FeedSigns& signs,
                          std::string_view way) {
  std::vector<std::string_view> listed;
  listed.reserve(signs.feed->hubs.size() + 1);
  for (const config::SiteId hub : signs.feed->hubs) listed.emplace_back(network.site(hub)->name);
  if (signs.feed->by_source) listed.emplace_back("source");
  return fmt::format(
      R"({} gets what {} sends to {} {}, though its fed_by is ["{}"]; correct fed_by in the network file{})",
      verdict.dst_site, verdict.src_site, format_prefix(signs.table->groups.front()), way, fmt::join(listed, R"(", ")"),
      signs.feed->hubs.empty() ? "" : ", or tap the hand-offs by which the group passes that hub");
}

}  // namespace

std::vector<std::string> contradicted_feeds(const Verdict& verdict, const config::Network& network) {
  const config::SiteId receiver = config::id_of(verdict.dst_site);
  const auto feeds_it = [&](const config::Multicast& table) { return feed_of(table, receiver) != nullptr; };
  if (std::ranges::none_of(network.multicast, feeds_it)) return {};
  const auto legs = std::ranges::find(verdict.segments, Segment::leg, &SegmentVerdict::segment);
  if (legs == verdict.segments.end()) return {};

  std::map<uint32_t, FeedSigns> flows;
  for (const Entry& entry : legs->entries) {
    const config::Probe* near = network.probe(config::id_of(entry.from));
    if (near == nullptr) continue;
    for (const Tally& leg : entry.flows) {
      const Address& group = verdict.flows.at(leg.flow).dst;
      const config::Multicast* table = config::is_multicast({group, 128}) ? table_of(network, group) : nullptr;
      if (table == nullptr || !feeds_it(*table)) continue;
      FeedSigns& signs = flows.try_emplace(leg.flow, FeedSigns{table, feed_of(*table, receiver)}).first->second;
      note_a_leg(network, near->site, verdict, leg, entry.circumstances.at(leg.circumstances), signs);
    }
  }
  std::set<std::string> sentences;
  for (const auto& [flow, signs] : flows) {
    if (signs.is_borne_out) continue;
    for (const std::string& way : signs.unlisted) sentences.insert(feed_sentence(network, verdict, signs, way));
    if (signs.unlisted.empty() && signs.unlisted_hubs_are_rivals && signs.is_delivered_untimed)
      sentences.insert(feed_sentence(network, verdict, signs, "by another way"));
  }
  return {sentences.begin(), sentences.end()};
}

}  // namespace sojourn::match
