#include "etcd/membership.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <fstream>
#include <thread>

#include "etcd/gateway.h"
#include "etcd/roll_call.h"

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

struct Seat {
  std::string id;
  std::string name;
  std::string peer_url;
  bool has_run = false;
  bool learner = false;
};

std::string url_of(const Endpoint& address) { return "https://" + format_endpoint(address); }
Endpoint peer_address(const Endpoint& client) { return {client.host, static_cast<uint16_t>(client.port + 1)}; }

/// etcd listens only on literal addresses.
Endpoint listening_address(const Endpoint& address) {
  if (address.host.starts_with("127.")) return address;
  return {address.host.find(':') == std::string::npos ? "0.0.0.0" : "::", address.port};
}

/// etcd refuses changes until its members have been connected for 5 s, and a promotion until the learner is level.
auto keep_trying(const auto& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (;;) {
    auto outcome = attempt();
    if (outcome || std::chrono::steady_clock::now() > deadline) return outcome;
    std::this_thread::sleep_for(250ms);
  }
}

Error cannot_join(const Error& why) {
  return {"cannot join etcd, which needs most of its members running: " + why.message};
}

class Roster {
 public:
  Roster(std::vector<Endpoint> members, io::Credentials credentials)
      : members_(std::move(members)), credentials_(std::move(credentials)) {}

  [[nodiscard]] Result<json::value> call(const std::string& verb, const json::object& request) const {
    return ask_any([&](const Endpoint& member) { return ask(member, "cluster/member/" + verb, request); });
  }

  /// A member lists what it has heard so far, even when cut off, so it must first show that it is up to date.
  [[nodiscard]] Result<std::vector<Seat>> seats() const {
    const auto reply = ask_any([&](const Endpoint& member) -> Result<json::value> {
      SOJOURN_TRY(ask(member, "kv/txn", through_the_log({})));
      return ask(member, "cluster/member/list", {});
    });
    SOJOURN_TRY(reply);
    std::vector<Seat> seats;
    for (const json::value& member : list_field(*reply, "members")) {
      const auto peers = list_field(member, "peerURLs");
      seats.push_back({std::string(text_field(member, "ID")), std::string(text_field(member, "name")),
                       peers.empty() ? "" : std::string(peers.front().as_string()),
                       !list_field(member, "clientURLs").empty(), flag_field(member, "isLearner")});
    }
    return seats;
  }

  /// Applies `verb` to every seat that `chosen` picks.
  [[nodiscard]] Result<> change(const std::string& verb, const std::function<bool(const Seat&)>& chosen) const {
    const auto listed = seats();
    SOJOURN_TRY(listed);
    for (const Seat& seat : *listed) {
      if (chosen(seat)) SOJOURN_TRY(call(verb, {{"ID", seat.id}}));
    }
    return {};
  }

 private:
  [[nodiscard]] Result<json::value> ask(const Endpoint& member, const std::string& route,
                                        const json::object& request) const {
    io::EventLoop loop(1);
    const auto gateway = Gateway::open(loop, {member}, credentials_);
    SOJOURN_TRY(gateway);
    Gateway::Reply reply;
    (*gateway)->post("/v3/" + route, request, false, [&](Gateway::Reply answer) {
      reply = std::move(answer);
      loop.stop();
    });
    loop.run();
    SOJOURN_TRY(reply);
    return json::value(std::move(*reply));
  }

  /// Asks each member until one agrees, since a learner or a member that is starting refuses.
  [[nodiscard]] Result<json::value> ask_any(const std::function<Result<json::value>(const Endpoint&)>& ask_one) const {
    Result<json::value> reply = fail("there is no other etcd member");
    for (size_t member = 0; member < members_.size() && !reply; ++member) reply = ask_one(members_[member]);
    return reply;
  }

  std::vector<Endpoint> members_;
  io::Credentials credentials_;
};

Result<Endpoint> own_address(const MemberSettings& settings) {
  const auto self = std::ranges::find(settings.members, settings.name, &Member::name);
  if (self == settings.members.end()) return fail("{} is not among the members given", settings.name);
  return self->address;
}

Roster others_of(const MemberSettings& settings) {
  std::vector<Endpoint> others;
  for (const Member& member : settings.members) {
    if (member.name != settings.name) others.push_back(member.address);
  }
  return {others, io::credentials_of(settings.secrets, {Role::etcd, settings.name})};
}

/// The seats of the running cluster, or none if this member and most others are about to found one.
Result<std::vector<Seat>> await_seats(const MemberSettings& settings, const Endpoint& address, const Roster& roster) {
  std::vector<Member> others;
  for (const Member& member : settings.members) {
    if (member.name != settings.name) others.push_back({member.name, peer_address(member.address)});
  }
  bool running = false;
  SOJOURN_TRY(hold_roll_call(settings.name, listening_address(peer_address(address)), others,
                             [&] { return running = roster.call("list", {}).has_value(); }));
  if (!running) return std::vector<Seat>();
  return keep_trying([&] { return roster.seats(); }).map_error(cannot_join);
}

/// Takes a learner's seat in place of any earlier one, and returns the members as etcd's --initial-cluster wants them.
Result<std::vector<std::string>> join(const Roster& roster, const std::string& name, const std::string& peer_url) {
  std::vector<std::string> cluster;
  SOJOURN_TRY(keep_trying([&]() -> Result<> {
    SOJOURN_TRY(
        roster.change("remove", [&](const Seat& seat) { return seat.name == name || seat.peer_url == peer_url; }));
    const auto others = roster.seats();
    SOJOURN_TRY(others);
    SOJOURN_TRY(roster.call("add", {{"peerURLs", json::array{peer_url}}, {"isLearner", true}}));
    cluster = {name + "=" + peer_url};
    for (const Seat& seat : *others) cluster.push_back(seat.name + "=" + seat.peer_url);
    return {};
  }));
  return cluster;
}

std::vector<std::string> server_command(const MemberSettings& settings, const Endpoint& address) {
  const io::Credentials credentials = io::credentials_of(settings.secrets, {Role::etcd, settings.name});
  std::vector<std::string> command{"etcd",
                                   "--name=" + settings.name,
                                   "--data-dir=" + settings.data_dir.string(),
                                   "--listen-client-urls=" + url_of(listening_address(address)),
                                   "--advertise-client-urls=" + url_of(address),
                                   "--listen-peer-urls=" + url_of(listening_address(peer_address(address))),
                                   "--initial-advertise-peer-urls=" + url_of(peer_address(address)),
                                   "--heartbeat-interval=50",
                                   "--election-timeout=500",
                                   "--pre-vote",  // A member that was cut off does not unseat the leader on return.
                                   "--auto-compaction-mode=periodic",
                                   "--auto-compaction-retention=5m",
                                   "--snapshot-count=10000",
                                   "--max-txn-ops=1024",
                                   "--logger=zap",
                                   "--log-level=warn"};
  for (const std::string side : {"--", "--peer-"}) {
    command.insert(
        command.end(),
        {side + "client-cert-auth", side + "trusted-ca-file=" + credentials.authority.string(),
         side + "cert-file=" + settings.checked_key.string(), side + "key-file=" + settings.checked_key.string()});
  }
  return command;
}

/// etcd creates its log with three records, and only then writes the members to it. One that was stopped in between
/// would start with no members, and wait for ever.
bool was_stopped_at_its_first_start(const std::filesystem::path& member) {
  std::ifstream log(member / "wal" / "0000000000000000-0000000000000000.wal", std::ios::binary);
  for (int records = 0; records <= 3; ++records) {
    // A record's length, with that of its padding in the top byte.
    uint64_t frame = 0;
    if (!log.read(reinterpret_cast<char*>(&frame), sizeof frame)) return false;
    if (frame == 0) return records == 3;
    log.seekg(static_cast<std::streamoff>((frame << 8 >> 8) + (frame >> 56 & 7)), std::ios::cur);
  }
  return false;
}

}  // namespace

Result<std::vector<std::string>> prepare_member(const MemberSettings& settings) {
  const auto address = own_address(settings);
  SOJOURN_TRY(address);
  std::vector<std::string> command = server_command(settings, *address);

  std::vector<std::string> cluster;
  cluster.reserve(settings.members.size());
  for (const Member& member : settings.members)
    cluster.push_back(member.name + "=" + url_of(peer_address(member.address)));
  if (was_stopped_at_its_first_start(settings.data_dir / "member"))
    std::filesystem::remove_all(settings.data_dir / "member");
  if (!std::filesystem::exists(settings.data_dir / "member" / "wal")) {
    const std::string peer_url = url_of(peer_address(*address));
    const Roster roster = others_of(settings);
    const auto is_founder_yet_to_run = [&](const Seat& seat) {
      return seat.peer_url == peer_url && !seat.has_run && !seat.learner;
    };
    const auto seats = await_seats(settings, *address, roster);
    SOJOURN_TRY(seats);
    if (!seats->empty() && std::ranges::none_of(*seats, is_founder_yet_to_run)) {
      spdlog::info("{} has no data, so it joins the running etcd cluster as a learner", settings.name);
      auto joined = join(roster, settings.name, peer_url);
      if (!joined) return fail(cannot_join(joined.error()));
      cluster = std::move(*joined);
      command.emplace_back("--initial-cluster-state=existing");
    }
  }
  command.push_back(fmt::format("--initial-cluster={}", fmt::join(cluster, ",")));
  return command;
}

Result<> await_vote(const MemberSettings& settings) {
  const auto address = own_address(settings);
  SOJOURN_TRY(address);
  if (settings.members.size() == 1) return {};
  const Roster roster = others_of(settings);
  const std::string peer_url = url_of(peer_address(*address));
  const auto promote = [&] {
    return roster.change("promote", [&](const Seat& seat) { return seat.learner && seat.peer_url == peer_url; });
  };
  // etcd never promotes a learner by itself, and has room for only one.
  for (Result<> voting = keep_trying(promote); !voting; voting = keep_trying(promote))
    spdlog::warn("cannot tell yet whether {} has a vote: {}", settings.name, voting.error().message);
  return {};
}

Result<> remove_member(const MemberSettings& settings) {
  const Roster roster = others_of(settings);
  return keep_trying(
      [&] { return roster.change("remove", [&](const Seat& seat) { return seat.name == settings.name; }); });
}

}  // namespace sojourn::etcd
