#include "probe/feed_memory.h"

#include <spdlog/spdlog.h>

#include <charconv>

namespace sojourn::probe {
namespace {

using Names = std::set<std::string>;

constexpr const char* fed_marker = "fed-by-mirror";
constexpr std::string_view sessions_folder = "mirror-sessions/";
constexpr const char* plain_port_marker = "mirror-sessions/beside-a-plain-port";

Names names_of(const packet::Feeds& feeds) {
  Names names;
  if (feeds.is_fed) names.insert(fed_marker);
  if (feeds.has_plain_port && !feeds.sessions.empty()) names.insert(plain_port_marker);
  for (const uint64_t key : feeds.sessions) names.insert(fmt::format("{}{:016x}", sessions_folder, key));
  return names;
}

/// Returns the files that are there afterwards.
Names save(Disk& disk, Names saved, const Names& wanted) {
  for (const std::string& name : wanted) {
    if (!saved.contains(name) && disk.create(name).has_value()) saved.insert(name);
  }
  std::erase_if(saved,
                [&](const std::string& name) { return !wanted.contains(name) && disk.remove(name).has_value(); });
  return saved;
}

}  // namespace

FeedMemory::FeedMemory(Loop& loop, Disk& disk) : loop_(loop), disk_(disk) {
  for (const FileInfo& file : disk.list(std::string(sessions_folder)).value_or(std::vector<FileInfo>()))
    saved_.insert(file.name);
  if (!disk.open(fed_marker).has_value()) return;
  saved_.insert(fed_marker);
  spdlog::info("a remote mirror last fed this tap; if none does now, delete {} in the data folder", fed_marker);
}

packet::Feeds FeedMemory::feeds() const {
  packet::Feeds feeds{.is_fed = saved_.contains(fed_marker), .has_plain_port = saved_.contains(plain_port_marker)};
  for (const std::string& name : saved_) {
    if (!name.starts_with(sessions_folder)) continue;
    uint64_t key = 0;
    const char* end = name.data() + name.size();
    const auto [stop, error] = std::from_chars(name.data() + sessions_folder.size(), end, key, 16);
    if (error == std::errc() && stop == end) feeds.sessions.push_back(key);
  }
  return feeds;
}

void FeedMemory::note(const packet::Feeds& feeds) {
  Names wanted = names_of(feeds);
  if (wanted == saved_ || std::exchange(is_busy_, true)) return;
  loop_.compute(
      Pool::disk, [this, saved = saved_, wanted = std::move(wanted)] { return save(disk_, saved, wanted); },
      [this](Names saved) {
        saved_ = std::move(saved);
        is_busy_ = false;
      });
}

}  // namespace sojourn::probe
