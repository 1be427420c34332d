#include "probe/feed_memory.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <map>

namespace sojourn::probe {
namespace {

using Names = std::set<std::string>;

constexpr const char* fed_marker = "fed-by-mirror";
constexpr const char* dispute_marker = "source-in-dispute";
constexpr std::string_view sessions_folder = "mirror-sessions/";
constexpr std::string_view groups_folder = "left-groups/";
constexpr const char* plain_port_marker = "mirror-sessions/beside-a-plain-port";
constexpr std::string_view fed_port_prefix = "mirror-sessions/interface-";
/// Its names are TAG-STAMP-left or TAG-STAMP-wanted, with a capture's first stamp. So they sort by group, then time.
constexpr std::string_view words_folder = "groups-in-files/";
constexpr size_t most_words_on_a_group = 64;

std::string word_of(uint32_t tag, Nanos file_begins, std::string_view state) {
  return fmt::format("{}{:08x}-{:020}-{}", words_folder, tag, file_begins.count(), state);
}

std::map<uint32_t, Names> words_by_group(const Names& names) {
  std::map<uint32_t, Names> words;
  for (const std::string& name : names) {
    uint32_t tag = 0;
    if (name.starts_with(words_folder) &&
        std::from_chars(name.data() + words_folder.size(), name.data() + name.size(), tag, 16).ec == std::errc())
      words[tag].insert(name);
  }
  return words;
}

Names names_of(const packet::Feeds& feeds) {
  Names names;
  if (feeds.is_fed) names.insert(fed_marker);
  if (feeds.has_plain_port && !feeds.sessions.empty()) names.insert(plain_port_marker);
  for (const uint64_t key : feeds.sessions) names.insert(fmt::format("{}{:016x}", sessions_folder, key));
  for (const uint8_t port : feeds.fed_ports) names.insert(fmt::format("{}{:x}", fed_port_prefix, port));
  for (const uint32_t tag : feeds.left_groups) names.insert(fmt::format("{}{:08x}", groups_folder, tag));
  return names;
}

/// Those of the folder's files whose names are numbers.
template <typename Number>
std::vector<Number> numbers_in(const Names& names, std::string_view folder) {
  std::vector<Number> numbers;
  for (const std::string& name : names) {
    if (!name.starts_with(folder)) continue;
    Number number = 0;
    const char* end = name.data() + name.size();
    const auto [stop, error] = std::from_chars(name.data() + folder.size(), end, number, 16);
    if (error == std::errc() && stop == end) numbers.push_back(number);
  }
  return numbers;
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
  for (const std::string_view folder : {sessions_folder, groups_folder, words_folder}) {
    for (const FileInfo& file : disk.list(std::string(folder)).value_or(std::vector<FileInfo>()))
      saved_.insert(file.name);
  }
  if (disk.open(dispute_marker).has_value()) saved_.insert(dispute_marker);
  if (!disk.open(fed_marker).has_value()) return;
  saved_.insert(fed_marker);
  spdlog::info("a remote mirror last fed this tap; if none does now, delete {} in the data folder", fed_marker);
}

packet::Feeds FeedMemory::feeds() const {
  std::vector<uint32_t> left = numbers_in<uint32_t>(saved_, groups_folder);
  std::ranges::copy(groups_left_before(Nanos::max()), std::back_inserter(left));
  return {.is_fed = saved_.contains(fed_marker),
          .sessions = numbers_in<uint64_t>(saved_, sessions_folder),
          .has_plain_port = saved_.contains(plain_port_marker),
          .left_groups = std::move(left),
          .fed_ports = numbers_in<uint8_t>(saved_, fed_port_prefix)};
}

void FeedMemory::note(const packet::Feeds& feeds, bool source_is_disputed) {
  Names names = names_of(feeds);
  if (source_is_disputed) names.insert(dispute_marker);
  keep(std::move(names));
}

bool FeedMemory::source_was_disputed() const { return saved_.contains(dispute_marker); }

std::vector<uint32_t> FeedMemory::groups_left_before(Nanos file_begins) const {
  std::vector<uint32_t> tags;
  for (const auto& [tag, words] : words_by_group(saved_)) {
    const auto later = words.lower_bound(word_of(tag, file_begins, ""));
    if (later != words.begin() && std::prev(later)->ends_with("left")) tags.push_back(tag);
  }
  return tags;
}

void FeedMemory::note_file(Nanos file_begins, std::span<const uint32_t> left, std::span<const uint32_t> wanted) {
  Names names = saved_;
  const auto say = [&](uint32_t tag, std::string_view state, std::string_view opposite) {
    names.erase(word_of(tag, file_begins, opposite));
    names.insert(word_of(tag, file_begins, state));
  };
  for (const uint32_t tag : wanted) say(tag, "wanted", "left");
  for (const uint32_t tag : left) say(tag, "left", "wanted");
  for (auto& [tag, words] : words_by_group(names)) {
    // This file's own leave stays however old it is, since the next file is likely to follow it.
    words.erase(word_of(tag, file_begins, "left"));
    for (; words.size() > most_words_on_a_group; words.erase(words.begin())) names.erase(*words.begin());
  }
  keep(std::move(names));
}

void FeedMemory::keep(Names wanted) {
  if (wanted == saved_ || std::exchange(is_busy_, true)) return;
  loop_.compute(
      Pool::disk, [this, saved = saved_, wanted = std::move(wanted)] { return save(disk_, saved, wanted); },
      [this](Names saved) {
        saved_ = std::move(saved);
        is_busy_ = false;
      });
}

}  // namespace sojourn::probe
