#include "probe/orders.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/record_file.h"
#include "probe/uplink/budget.h"

namespace sojourn::probe {
namespace {

constexpr Format directory_format{"the saved directory", 3};
const std::string directory_file = "directory";
constexpr Nanos retry_period = 5s;

Result<config::NetworkPtr> network_for(const std::string& probe, const config::Revision& revision) {
  auto network = config::parse_network(revision.text, "the cluster's file");
  SOJOURN_TRY(network);
  if ((*network)->probe(config::id_of(probe)) == nullptr) return fail("it has no probe \"{}\"", probe);
  SOJOURN_TRY(check_budgets(**network));
  return network;
}

/// With no revisions, it only says at which level the folder has been used.
struct Saved {
  batch::Directory directory;
  batch::ReignId reign = 0;
};

Result<Saved> unpack_directory(const SharedBytes& bytes, Level newest) {
  using First = std::pair<std::vector<config::Revision>, std::vector<Member>>;
  if (const auto first = unpack<First>({directory_format.name, 1}, bytes)) return Saved{{first->first, first->second}};
  if (const auto second = unpack<std::pair<First, uint64_t>>({directory_format.name, 2}, bytes))
    return Saved{{second->first.first, second->first.second, second->second}};
  return unpack<Saved>(directory_format, bytes, newest);
}

Level level_of_heading(const SharedBytes& bytes) {
  ByteReader in(bytes);
  return in.fixed<uint8_t>() == level_mark ? static_cast<Level>(in.varint()) : first_level;
}

std::pair<uint64_t, uint64_t> versions_of(const batch::Directory& directory) {
  return {directory.revisions.empty() ? 0 : directory.revisions.back().version, directory.charter_version};
}

}  // namespace

Result<> check_level_of_folder(Disk& disk, Level newest) {
  const SharedBytes bytes = load_whole(disk, directory_file).value_or(std::nullopt).value_or(SharedBytes());
  if (bytes.empty() || bytes.view().front() != level_mark) return {};
  ByteReader in(bytes);
  return get_heading(in, directory_format, newest);
}

bool has_had_orders(Disk& disk) {
  const std::optional<SharedBytes> bytes = load_whole(disk, directory_file).value_or(SharedBytes());
  if (!bytes) return false;
  const auto saved = unpack_directory(*bytes, levels_of_this_release().newest);
  return !saved || !saved->directory.revisions.empty();
}

Orders::Orders(Loop& loop, Disk& disk, std::string probe, config::NetworkPtr own_file, std::vector<Member> given,
               Slot first, Level newest)
    : loop_(loop),
      disk_(disk),
      probe_(std::move(probe)),
      newest_level_(newest),
      given_(std::move(given)),
      current_{std::move(own_file)} {
  for (const config::Collector& collector : current_.network->collectors) {
    if (given_.empty()) filed_.push_back(collector.member);
  }
  if (const auto loaded = load(); !loaded)
    spdlog::warn("starting from the network file given: {}", loaded.error().message);
  while (coming_.size() > 1 && coming_[1].from <= first) coming_.pop_front();
  advance(first);
}

Result<> Orders::load() {
  const auto bytes = load_whole(disk_, directory_file);
  SOJOURN_TRY(bytes);
  if (*bytes) {
    const auto saved = unpack_directory(**bytes, newest_level_);
    SOJOURN_TRY(saved);
    folder_level_ = level_of_heading(**bytes);
    if (!saved->directory.revisions.empty()) {
      adopt(saved->directory, saved->reign);
      return {};
    }
  }
  if (folder_level_ < newest_level_)
    SOJOURN_TRY(save_whole(disk_, directory_file, pack(directory_format, Saved{}, newest_level_)));
  level_ = folder_level_ = newest_level_;
  return {};
}

void Orders::receive(const batch::Directory& directory, batch::ReignId reign) {
  // A collector that lags must not undo what another has said.
  if (directory.revisions.empty() || (reign == reign_ && versions_of(directory) < newest_received_)) return;
  adopt(directory, reign);
  unsaved_ = pack(directory_format, Saved{directory, reign}, folder_level_);
  save();
}

void Orders::lower_folder() {
  if (!folder_is_above_level()) return;
  folder_level_ = level_;
  unsaved_ = std::exchange(lowered_, {});
  save();
}

void Orders::adopt(const batch::Directory& directory, batch::ReignId reign) {
  reign_ = reign;
  level_ = std::min(directory.level, newest_level_);
  folder_level_ = std::max(folder_level_, level_);
  if (folder_is_above_level()) lowered_ = pack(directory_format, Saved{directory, reign}, level_);
  newest_received_ = versions_of(directory);
  listed_ = directory.collectors;
  zones_ = directory.zones;
  recollection_ = directory.recollection();
  coming_.clear();
  for (const config::Revision& revision : directory.revisions) {
    const bool in_force = &revision == directory.revisions.data();
    // The sealer is given an order ahead of its time, so the one in force may already be behind it.
    if (revision.version < current_.version && directory.revisions.back().version >= current_.version) continue;
    const auto network = revision.text == current_.network->text ? current_.network : network_for(probe_, revision);
    if (!network) {
      spdlog::error("passing over version {} of the network file: {}", revision.version, network.error().message);
      continue;
    }
    const Second from = std::clamp(revision.in_force_from, second_of(earliest_slot), second_of(latest_slot));
    const bool again = revision.version == current_.version;
    coming_.push_back({*network, revision.version,
                       again      ? current_.from
                       : in_force ? earliest_slot
                                  : first_slot_of(from)});
  }
}

bool Orders::advance(Slot by) {
  if (coming_.empty() || coming_.front().from > by) return false;
  if (coming_.front().network != current_.network) {
    spdlog::info("following version {} of the cluster's network file", coming_.front().version);
  }
  current_ = std::move(coming_.front());
  coming_.pop_front();
  return true;
}

void Orders::save() {
  if (saving_ || !unsaved_) return;
  saving_ = true;
  const SharedBytes bytes = *std::exchange(unsaved_, {});
  loop_.compute(
      Pool::disk, [this, bytes] { return save_whole(disk_, directory_file, bytes.view()); },
      [this, bytes](const Result<>& saved) {
        saving_ = false;
        if (!saved && !retry_) spdlog::warn("cannot save the cluster's directory: {}", saved.error().message);
        retry_ = nullptr;
        if (saved || unsaved_) return save();
        unsaved_ = bytes;
        retry_ = loop_.after(retry_period, [this] { save(); });
      });
}

std::vector<Member> Orders::collectors(bool stranded) const {
  std::vector<Member> members = given_;
  for (const Member& member : listed_) {
    if (std::ranges::find(members, member.name, &Member::name) == members.end()) members.push_back(member);
  }
  for (const Member& member : filed_) {
    if (std::ranges::find(members, member) == members.end()) members.push_back(member);
  }
  if (!stranded) std::erase_if(members, [this](const Member& member) { return !lists(member.name); });
  return members;
}

bool Orders::lists(const std::string& collector) const {
  return listed_.empty() || std::ranges::find(listed_, collector, &Member::name) != listed_.end();
}

std::vector<Endpoint> Orders::own_traffic() const {
  std::vector<Endpoint> addresses;
  for (const Member& member : listed_.empty() ? collectors() : listed_) addresses.push_back(member.address);
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace sojourn::probe
