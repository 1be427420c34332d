#include "probe/own_traffic.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/flow.h"
#include "base/record_file.h"

namespace sojourn::probe {
namespace {

constexpr Nanos look_up_interval = 10s;
constexpr Format addresses_format{"the saved addresses", 1};
const std::string addresses_file = "addresses";

bool is_name(const Endpoint& collector) { return !parse_prefix(collector.host); }

}  // namespace

Result<std::vector<std::string>> resolve_host(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  // With no flags, every probe gets both families, whichever it has itself.
  const auto found = boost::asio::ip::tcp::resolver(context).resolve(host, "0", {}, error);
  if (error) return fail("cannot resolve {}: {}", host, error.message());
  std::vector<std::string> addresses;
  for (const auto& entry : found) addresses.push_back(entry.endpoint().address().to_string());
  return addresses;
}

OwnTraffic::OwnTraffic(Loop& loop, Disk& disk, Resolver resolve, const std::vector<Endpoint>& collectors)
    : loop_(loop), disk_(disk), resolve_(std::move(resolve)) {
  if (const auto bytes = load_whole(disk_, addresses_file); bytes && *bytes)
    saved_ = unpack<Addresses>(addresses_format, **bytes).value_or(Addresses());
  std::vector<Endpoint> unknown = collectors;
  std::erase_if(unknown, [this](const Endpoint& collector) { return saved_.contains(collector.host); });
  by_name_ = look_up(unknown, {});
  by_name_.insert(saved_.begin(), saved_.end());
  if (saved_.empty()) next_look_up_ = loop.steady_now() + look_up_interval;
  save();
}

/// If it fails, the next look-up tries again.
void OwnTraffic::save() {
  Addresses resolved = by_name_;
  std::erase_if(resolved, [](const auto& name) { return name.second.empty(); });
  if (resolved == saved_ || std::exchange(saving_, true)) return;
  loop_.compute(
      Pool::disk, [this, bytes = pack(addresses_format, resolved)] { return save_whole(disk_, addresses_file, bytes); },
      [this, resolved](const Result<>& saved) {
        saving_ = false;
        if (saved) saved_ = resolved;
      });
}

OwnTraffic::Addresses OwnTraffic::look_up(const std::vector<Endpoint>& collectors, Addresses known) const {
  Addresses found;
  for (const Endpoint& collector : collectors) {
    if (!resolve_ || !is_name(collector) || found.contains(collector.host)) continue;
    const auto addresses = resolve_(collector.host);
    if (!addresses && !known.contains(collector.host)) spdlog::warn(addresses.error().message);
    found[collector.host] = addresses.value_or(known[collector.host]);
  }
  return found;
}

std::vector<Endpoint> OwnTraffic::addresses_of(const std::vector<Endpoint>& collectors) {
  std::vector<Endpoint> addresses;
  bool due = false;
  for (const Endpoint& collector : collectors) {
    const auto known = by_name_.find(collector.host);
    due |= resolve_ && is_name(collector) && (known == by_name_.end() || loop_.steady_now() >= next_look_up_);
    if (known == by_name_.end()) {
      addresses.push_back(collector);
      continue;
    }
    for (const std::string& address : known->second) addresses.push_back({address, collector.port});
  }
  if (due && !std::exchange(looking_up_, true)) {
    loop_.compute(
        Pool::read, [this, collectors, known = by_name_] { return look_up(collectors, known); },
        [this](Addresses found) {
          by_name_ = std::move(found);
          next_look_up_ = loop_.steady_now() + look_up_interval;
          looking_up_ = false;
          save();
        });
  }
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  return addresses;
}

}  // namespace sojourn::probe
