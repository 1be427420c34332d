#include "etcd/member_watch.h"

#include <algorithm>
#include <boost/json/value.hpp>
#include <set>

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

constexpr Nanos look_period = 1s;
/// A zero byte, in base64.
constexpr const char* unused_key = "AA==";
/// Longer than an election, or than a new connection takes after a member's restart.
constexpr Nanos patience = 2500ms;

/// A member that has never run has only its peers' address.
std::string address_of(const json::value& member) {
  for (const char* field : {"clientURLs", "peerURLs"}) {
    const auto urls = list_field(member, field);
    if (urls.empty() || !urls.front().is_string()) continue;
    const std::string_view url = urls.front().get_string();
    return std::string(url.substr(url.rfind('/') + 1));
  }
  return {};
}

}  // namespace

MemberWatch::MemberWatch(io::EventLoop& loop, std::vector<Endpoint> given, io::Credentials credentials,
                         Listener on_look)
    : loop_(loop), given_(std::move(given)), credentials_(std::move(credentials)), on_look_(std::move(on_look)) {
  for (const Endpoint& member : given_) seats_.push_back({{}, {format_endpoint(member), format_endpoint(member)}});
  timer_ = loop_.after(0ns, [this] { look(); });
}

void MemberWatch::open_lines() {
  std::set<std::string> addresses;
  for (const Endpoint& member : given_) addresses.insert(format_endpoint(member));
  for (const Seat& seat : seats_) {
    if (seat.member.fault.empty()) addresses.insert(seat.member.address);
  }
  std::erase_if(lines_, [&](const auto& line) { return !addresses.contains(line.first); });
  for (const std::string& address : addresses) {
    Line& line = lines_[address];
    if (line.gateway) continue;
    auto gateway = parse_endpoint(address).and_then(
        [this](const Endpoint& member) { return Gateway::open(loop_, {member}, credentials_); });
    gateway ? void(line.gateway = std::move(*gateway)) : void(line.failure = gateway.error().message);
  }
}

void MemberWatch::look() {
  open_lines();
  const auto count = [this] {
    if (--awaited_ == 0) report();
  };
  awaited_ = 1;
  for (const auto& [address, line] : lines_) {
    if (!line.gateway) continue;
    ++awaited_;
    const auto done = [this, count, address = address](Gateway::Reply reply) {
      take(address, std::move(reply));
      count();
    };
    // A member whose disk has stalled still gives the list, from memory. For a read it must catch up with the log.
    Gateway& gateway = *line.gateway;
    const json::object range{{"request_range", json::object{{"key", unused_key}}}};
    gateway.post("/v3/kv/txn", {{"success", json::array(1, range)}}, true,
                 [=, this, &gateway, &slow_since = lines_.at(address).slow_since,
                  asked = loop_.steady_now()](Gateway::Reply read) {
                   slow_since = loop_.steady_now() - asked > slow_reply ? std::optional(slow_since.value_or(asked))
                                                                        : std::nullopt;
                   read ? gateway.post("/v3/cluster/member/list", {}, true, done) : done(std::move(read));
                 });
  }
  count();
}

void MemberWatch::take(const std::string& address, Gateway::Reply reply) {
  Line& line = lines_.at(address);
  line.failure = reply ? "" : reply.error().message;
  if (!reply) return;
  const json::value list = std::move(*reply);
  line.member_id = text_field(object_field(list, "header"), "member_id");
  line.sound_at = loop_.steady_now();
  seats_.clear();
  for (const json::value& listed : list_field(list, "members")) {
    EtcdMember member{std::string(text_field(listed, "name")), address_of(listed), !flag_field(listed, "isLearner")};
    if (member.name.empty()) member.name = member.address;
    if (!member.votes) member.fault = "it is still joining, and has no vote";
    if (list_field(listed, "clientURLs").empty()) member.fault = "it has never run";
    seats_.push_back({std::string(text_field(listed, "ID")), std::move(member)});
  }
}

/// Where all are slow, the cause may be the leader, or this machine.
bool MemberWatch::is_slower_than_another(const Line& line) const {
  const auto is_quick = [](const auto& other) { return other.second.failure.empty() && !other.second.slow_since; };
  return line.slow_since && loop_.steady_now() - *line.slow_since > 2 * patience &&
         std::ranges::any_of(lines_, is_quick);
}

std::string MemberWatch::fault_of(const Seat& seat) const {
  if (!seat.member.fault.empty()) return seat.member.fault;
  std::string fault;
  for (const auto& [address, line] : lines_) {
    const bool is_its_own = line.member_id.empty() ? address == seat.member.address : line.member_id == seat.id;
    if (is_its_own && (line.failure.empty() || (line.sound_at && loop_.steady_now() - *line.sound_at < patience)))
      return is_slower_than_another(line) ? "it answers slowly; check its disk" : "";
    if (is_its_own || address == seat.member.address)
      fault = line.failure.empty() ? "another etcd answers at " + address : line.failure;
  }
  return fault;
}

void MemberWatch::report() {
  std::vector<EtcdMember> members;
  members.reserve(seats_.size());
  for (const Seat& seat : seats_) members.emplace_back(seat.member).fault = fault_of(seat);
  std::ranges::sort(members, {}, &EtcdMember::name);
  on_look_(std::move(members));
  timer_ = loop_.after(look_period, [this] { look(); });
}

}  // namespace sojourn::etcd
