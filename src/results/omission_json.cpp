#include "results/omission_json.h"

#include <algorithm>
#include <boost/json.hpp>

namespace sojourn::results {
namespace {

namespace json = boost::json;

constexpr auto kind_names = std::to_array<std::string_view>(
    {"unreadable", "provisional", "awaited", "unwatched", "expired", "lost", "lacking", "unreachable", "cut_off",
     "starting", "foreign_cursor", "former_cluster", "renamed", "forgotten", "unmeasured", "unrecorded", "unattributed",
     "unfinished", "busy"});
static_assert(kind_names.size() == static_cast<size_t>(Omission::Kind::busy) + 1);

/// The last range takes in any beyond these.
constexpr size_t most_ranges = 100;

json::array times_json(const RangeSet& seconds) {
  // No row lies outside these, and JavaScript cannot hold the axis's own ends.
  const auto within_rows = [](Second time) { return std::clamp<Second>(time, 0, UINT32_MAX); };
  json::array times;
  for (const SlotRange& range : seconds) {
    if (times.size() < most_ranges) times.push_back(json::object{{"start", within_rows(range.begin)}});
    times.back().as_object()["end"] = within_rows(range.end);
  }
  return times;
}

json::object json_of(const Omission& omission) {
  json::object entry{{"kind", kind_names.at(static_cast<size_t>(omission.kind))}, {"text", omission.text}};
  write_lanes_and_times(entry, omission);
  if (omission.shard) entry["shard"] = *omission.shard;
  return entry;
}

Omission omission_of(const json::value& entry) {
  Omission omission{json::value_to<std::string>(entry.at("text"))};
  if (const auto* name = std::ranges::find(kind_names, std::string_view(entry.at("kind").as_string()));
      name != kind_names.end())
    omission.kind = static_cast<Omission::Kind>(name - kind_names.begin());
  if (!entry.at("lanes").is_null()) omission.lanes = json::value_to<std::vector<Omission::Lane>>(entry.at("lanes"));
  if (entry.at("times").is_null()) return omission;
  RangeSet& seconds = omission.seconds.emplace();
  for (const json::value& range : entry.at("times").as_array())
    seconds.add({range.at("start").to_number<Second>(), range.at("end").to_number<Second>()});
  return omission;
}

}  // namespace

void write_lanes_and_times(json::object& entry, const Omission& omission) {
  entry["lanes"] = nullptr;
  entry["times"] = omission.seconds ? json::value(times_json(*omission.seconds)) : json::value();
  if (!omission.lanes) return;
  json::array& lanes = entry["lanes"].emplace_array();
  for (const auto& [site, other_site] : *omission.lanes) lanes.push_back(json::array{site, other_site});
}

void write_omissions(json::object& answer, std::span<const Omission> all) {
  answer["unavailable"] = json::value_from(texts_of(all));
  json::array& entries = answer["omissions"].emplace_array();
  for (const Omission& one : all) entries.emplace_back(json_of(one));
}

std::string omission_members(std::span<const Omission> all) {
  json::object members;
  write_omissions(members, all);
  const std::string text = json::serialize(members);
  return text.substr(1, text.size() - 2);
}

Omission omission_of_old_text(std::string text) {
  using enum Omission::Kind;
  for (const auto& [words, kind] : {std::pair("some provisional rows of ", provisional),
                                    {" past their retention have expired", expired},
                                    {" has lost the results that it had ", lost},
                                    {": no collector in reach can answer", unreachable},
                                    {" reaches neither etcd nor every other collector", cut_off},
                                    {" has just started, and waits a moment", starting}}) {
    if (text.find(words) != std::string::npos) return {std::move(text), kind};
  }
  return {std::move(text)};
}

Omissions read_omissions(const json::object& answer) {
  Omissions all;
  if (const json::value* entries = answer.if_contains("omissions")) {
    std::ranges::transform(entries->as_array(), std::back_inserter(all), omission_of);
    return all;
  }
  for (const json::value& text : answer.at("unavailable").as_array())
    all.push_back(omission_of_old_text(json::value_to<std::string>(text)));
  return all;
}

}  // namespace sojourn::results
