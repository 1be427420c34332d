#include "etcd/membership.h"

#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <boost/json/value.hpp>
#include <fstream>
#include <set>
#include <thread>
#include <utility>

#include "etcd/gateway.h"
#include "etcd/leader_watch.h"
#include "etcd/roll_call.h"
#include "etcd/write_ahead_log.h"
#include "io/replace_file.h"

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

const std::string token_option = "--initial-cluster-token=";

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

std::string header_field(const json::value& reply, std::string_view name) {
  return std::string(text_field(object_field(reply, "header"), name));
}

std::vector<Seat> seats_in(const json::value& list) {
  std::vector<Seat> seats;
  for (const json::value& member : list_field(list, "members")) {
    const auto peers = list_field(member, "peerURLs");
    seats.push_back({std::string(text_field(member, "ID")), std::string(text_field(member, "name")),
                     peers.empty() ? "" : std::string(peers.front().as_string()),
                     !list_field(member, "clientURLs").empty(), flag_field(member, "isLearner")});
  }
  return seats;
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
      SOJOURN_TRY(ask(member, "kv/txn", through_the_log({}), true));
      return ask(member, "cluster/member/list", {});
    });
    return reply.map(seats_in);
  }

  /// The highest place in the log that the leader has seen this member acknowledge, or 0 if no leader answers.
  [[nodiscard]] uint64_t acknowledged_by(uint64_t id) const {
    uint64_t highest = 0;
    for (const Endpoint& member : members_) {
      const json::value variables = get(member, "/debug/vars").value_or(json::value());
      const json::value& progress = object_field(object_field(variables, "raft.status"), "progress");
      boost::system::error_code absent;
      const json::value& match = object_field(object_field(progress, fmt::format("{:x}", id)), "match");
      highest = std::max(highest, match.to_number<uint64_t>(absent));
    }
    return highest;
  }

  /// The ids of the seats, as any member lists them to its peers. It does so even if it has never had a majority.
  [[nodiscard]] std::set<uint64_t> ids_told_to_peers() const {
    std::set<uint64_t> ids;
    for (const Endpoint& member : members_) {
      const json::value page = get(peer_address(member), "/members").value_or(json::value());
      boost::system::error_code absent;
      for (const json::value& seat : list_field(page, "list"))
        ids.insert(object_field(seat, "id").to_number<uint64_t>(absent));
    }
    return ids;
  }

  /// The replies of those that answer, up to the first that `suffices`.
  [[nodiscard]] std::vector<json::value> ask_each(const std::string& route, const json::object& request,
                                                  const std::function<bool(const json::value&)>& suffices = {}) const {
    std::vector<json::value> replies;
    for (const Endpoint& member : members_) {
      if (auto reply = ask(member, route, request)) replies.push_back(std::move(*reply));
      if (suffices && !replies.empty() && suffices(replies.back())) break;
    }
    return replies;
  }

  /// The option that gave the running cluster its token, from a founder.
  [[nodiscard]] Result<json::value> founding_option() const {
    return ask_any([&](const Endpoint& member) -> Result<json::value> {
      SOJOURN_TRY(ask(member, "kv/txn", through_the_log({}), true));
      const json::value variables = get(member, "/debug/vars").value_or(json::value());
      for (const json::value& word : list_field(variables, "cmdline")) {
        if (word.is_string() && word.get_string().starts_with(token_option)) return word;
      }
      return fail("no member knows the token");
    });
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
  [[nodiscard]] Result<json::value> ask(const Endpoint& member, const std::string& route, const json::object& request,
                                        bool needs_leader = false) const {
    return await_reply(member,
                       [&](Gateway& gateway, auto done) { gateway.post("/v3/" + route, request, needs_leader, done); });
  }

  [[nodiscard]] Result<json::value> get(const Endpoint& member, const std::string& path) const {
    return await_reply(member, [&](Gateway& gateway, auto done) { gateway.get(path, done); });
  }

  using Send = std::function<void(Gateway&, std::function<void(Gateway::Reply)>)>;
  [[nodiscard]] Result<json::value> await_reply(const Endpoint& member, const Send& send) const {
    io::EventLoop loop(1);
    const auto gateway = Gateway::open(loop, {member}, credentials_);
    SOJOURN_TRY(gateway);
    Gateway::Reply reply;
    send(**gateway, [&](Gateway::Reply answer) {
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

std::filesystem::path token_file(const MemberSettings& settings) { return settings.data_dir / "founding"; }

/// The same once etcd has a log, for founders that are yet to run.
std::filesystem::path founded_file(const MemberSettings& settings) { return settings.data_dir / "founded"; }
/// The tokens on which another member may have counted this one.
std::filesystem::path promises_file(const MemberSettings& settings) { return settings.data_dir / "promised"; }

/// In the member's folder, once its database has proved to differ from the others'.
const std::string damage_note = "damaged";

std::set<std::string> tokens_in(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istream_iterator<std::string>(file), {}};
}

Result<> note_promise(const MemberSettings& settings, const std::string& token) {
  std::set<std::string> tokens = tokens_in(promises_file(settings));
  if (!tokens.insert(token).second) return {};
  return io::replace_file(promises_file(settings), fmt::format("{}\n", fmt::join(tokens, "\n")))
      .or_else([](const Error& error) { spdlog::warn("{}", error.message); });
}

/// As etcd derives those of members and clusters.
uint64_t id_from(const std::string& text) {
  std::array<uint8_t, SHA_DIGEST_LENGTH> hash{};
  SHA1(bytes_of(text).data(), text.size(), hash.data());
  return boost::endian::load_big_u64(hash.data());
}

uint64_t founders_id(const std::string& peer_url, const std::string& token) { return id_from(peer_url + token); }

/// Whether the running cluster was founded by just these members.
bool are_the_founders(const std::vector<Member>& members, const std::string& token, const Roster& roster) {
  std::set<uint64_t> ids;
  for (const Member& member : members) ids.insert(founders_id(url_of(peer_address(member.address)), token));
  std::string text;
  for (const boost::endian::big_uint64_t id : ids) text.append(id.data(), id.data() + sizeof id);
  const json::value list = roster.call("list", {}).value_or(json::value());
  return header_field(list, "cluster_id") == std::to_string(id_from(text));
}

/// The one of `tokens` with which another member has started etcd.
std::optional<std::string> token_in_use(const std::set<std::string>& tokens, const std::string& peer_url,
                                        const Roster& roster) {
  const std::set<uint64_t> ids = tokens.empty() ? std::set<uint64_t>() : roster.ids_told_to_peers();
  const auto found = std::ranges::find_if(
      tokens, [&](const std::string& token) { return ids.contains(founders_id(peer_url, token)); });
  return found != tokens.end() ? std::optional(*found) : std::nullopt;
}

Roster others_of(const MemberSettings& settings) {
  std::vector<Endpoint> others;
  for (const Member& member : settings.members) {
    if (member.name != settings.name) others.push_back(member.address);
  }
  return {others, io::credentials_of(settings.secrets, {Role::etcd, settings.name})};
}

/// By loopback, which every member's certificate names, since a NAT may not turn the member's own address back to it.
Endpoint by_loopback(const Endpoint& address) {
  return {address.host.starts_with("127.") ? address.host : "127.0.0.1", address.port};
}

Roster itself(const MemberSettings& settings, const Endpoint& address) {
  return {{by_loopback(address)}, io::credentials_of(settings.secrets, {Role::etcd, settings.name})};
}

bool is_anothers(const std::vector<Seat>& seats, const std::string& peer_url, uint64_t id) {
  return std::ranges::any_of(
      seats, [&](const Seat& seat) { return seat.peer_url == peer_url && seat.id != std::to_string(id); });
}

/// Says why, if the others have a majority without this member and show its folder to be out of date.
std::optional<std::string> why_outdated(const std::filesystem::path& member, const std::string& peer_url,
                                        const Roster& roster) {
  const auto id = member_id_in(member);
  if (!id) return std::nullopt;
  const auto seats = roster.seats();
  if (!seats) return std::nullopt;
  if (exists(member / damage_note)) return "has a damaged database";
  if (is_anothers(*seats, peer_url, *id)) return "is from before etcd was rebuilt or the member was replaced";
  if (roster.acknowledged_by(*id) > last_index_in(member)) return "lacks writes that the member has acknowledged";
  return std::nullopt;
}

/// Takes a learner's seat in place of any earlier one, and returns the members as etcd's --initial-cluster wants them.
Result<std::vector<std::string>> join(const Roster& roster, const std::string& name, const std::string& peer_url) {
  std::vector<std::string> cluster;
  SOJOURN_TRY(keep_trying([&]() -> Result<> {
    SOJOURN_TRY(
        roster.change("remove", [&](const Seat& seat) { return seat.name == name || seat.peer_url == peer_url; }));
    const auto added = roster.call("add", {{"peerURLs", json::array{peer_url}}, {"isLearner", true}});
    SOJOURN_TRY(added);
    for (const Seat& seat : seats_in(*added))
      cluster.push_back((seat.peer_url == peer_url ? name : seat.name) + "=" + seat.peer_url);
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
                                   "--election-timeout=700",  // Ten times the longest round trip that is allowed.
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

/// etcd's options for a member with no data, once it may found a cluster or has a seat in the others'.
Result<std::vector<std::string>> first_options(const MemberSettings& settings, const Endpoint& address,
                                               const Roster& roster) {
  std::vector<Member> others;
  std::vector<std::string> cluster;
  for (const Member& member : settings.members) {
    if (member.name != settings.name) others.push_back({member.name, peer_address(member.address)});
    cluster.push_back(member.name + "=" + url_of(peer_address(member.address)));
  }
  const auto options_with = [&](const std::string& option) {
    return std::vector{option, fmt::format("--initial-cluster={}", fmt::join(cluster, ","))};
  };
  const std::string peer_url = url_of(peer_address(address));
  const std::set<std::string> promised_before = tokens_in(promises_file(settings));
  std::optional<std::string> owed;
  const auto has_begun = [&] {
    owed = token_in_use(promised_before, peer_url, roster);
    return owed || roster.call("list", {}).has_value();
  };
  std::filesystem::remove(founded_file(settings));
  const auto token = hold_roll_call({settings.name, listening_address(peer_address(address))}, others,
                                    io::credentials_of(settings.secrets, {Role::etcd, settings.name}), has_begun,
                                    std::bind_front(note_promise, std::cref(settings)), token_file(settings));
  SOJOURN_TRY(token);
  if (const std::optional<std::string>& agreed = *token) return options_with(token_option + *agreed);
  if (owed)
    return io::replace_file(token_file(settings), *owed + "\n").map([&] { return options_with(token_option + *owed); });

  const auto seats = keep_trying([&] { return roster.seats(); }).map_error(cannot_join);
  SOJOURN_TRY(seats);
  const auto is_founder_yet_to_run = [&](const Seat& seat) {
    return seat.peer_url == peer_url && !seat.has_run && !seat.learner;
  };
  // It must start as the others did: two members that take their ids from a running cluster at once wait for each
  // other.
  if (std::ranges::any_of(*seats, is_founder_yet_to_run)) {
    if (const auto option = roster.founding_option()) {
      const std::string word(option->as_string());
      const std::string founding_token = word.substr(token_option.size());
      SOJOURN_TRY(io::replace_file(founded_file(settings), founding_token + "\n"));
      if (are_the_founders(settings.members, founding_token, roster)) return options_with(word);
      // Its own list would give it another cluster's id.
      cluster.clear();
      for (const Seat& seat : *seats)
        cluster.push_back((seat.peer_url == peer_url ? settings.name : seat.name) + "=" + seat.peer_url);
      return options_with("--initial-cluster-state=existing");
    }
  }
  spdlog::info("{} has no data, so it joins the running etcd cluster as a learner", settings.name);
  auto joined = join(roster, settings.name, peer_url).map_error(cannot_join);
  SOJOURN_TRY(joined);
  cluster = std::move(*joined);
  return options_with("--initial-cluster-state=existing");
}

}  // namespace

Result<std::vector<std::string>> prepare_member(const MemberSettings& settings) {
  const auto address = own_address(settings);
  SOJOURN_TRY(address);
  const Roster roster = others_of(settings);
  const std::filesystem::path member = settings.data_dir / "member";
  forget_founding(settings);
  const auto why = has_log(member) ? why_outdated(member, url_of(peer_address(*address)), roster) : "has no log";
  if (why && exists(member)) {
    const std::filesystem::path aside = settings.data_dir / "outdated";
    spdlog::warn("{} {}, so it is moved to {}", member.string(), *why, aside.string());
    std::filesystem::remove_all(aside);
    std::filesystem::rename(member, aside);
  }
  std::vector<std::string> command = server_command(settings, *address);
  // Should etcd find no log after all, it must not found a cluster of its own.
  const auto options =
      why ? first_options(settings, *address, roster) : std::vector<std::string>{"--initial-cluster-state=existing"};
  SOJOURN_TRY(options);
  command.insert(command.end(), options->begin(), options->end());
  // etcd ignores it by now, but shows it to a founder that is late.
  for (const std::string& token : why ? std::set<std::string>() : tokens_in(founded_file(settings)))
    command.push_back(token_option + token);
  return command;
}

void forget_founding(const MemberSettings& settings) {
  std::error_code ignored;
  const bool is_founding = exists(token_file(settings), ignored) || exists(promises_file(settings), ignored);
  if (!is_founding || !has_log(settings.data_dir / "member")) return;
  remove(promises_file(settings), ignored);
  rename(token_file(settings), founded_file(settings), ignored);
}

bool has_lost_its_seat(const MemberSettings& settings) {
  const auto address = own_address(settings);
  const auto id = member_id_in(settings.data_dir / "member");
  if (!address || !id) return false;
  const auto seats = others_of(settings).seats();
  return seats && is_anothers(*seats, url_of(peer_address(*address)), *id);
}

// Members are at different revisions whenever the cluster writes, so they are compared at one that most have reached.
// It comes from the others, since damage can change this member's own. etcd's hashes would be smaller than the keys,
// but 3.4's gateway has none that takes a revision.
bool note_if_damaged(const MemberSettings& settings) {
  const auto address = own_address(settings);
  if (!address || settings.members.size() < 3) return false;
  const size_t majority = settings.members.size() / 2 + 1;
  const Roster self = itself(settings, *address);
  const Roster others = others_of(settings);
  const std::vector<json::value> own_status = self.ask_each("maintenance/status", {});
  if (own_status.empty()) return false;
  const auto is_of_this_cluster = [&](const json::value& reply) {
    return header_field(reply, "cluster_id") == header_field(own_status.front(), "cluster_id");
  };

  std::vector<int64_t> revisions;
  for (const json::value& status : others.ask_each("maintenance/status", {})) {
    if (is_of_this_cluster(status)) revisions.push_back(std::atoll(header_field(status, "revision").c_str()));
  }
  if (revisions.size() < majority) return false;
  std::ranges::sort(revisions, std::greater());
  const json::object every_key{
      {"key", "AA=="}, {"range_end", "AA=="}, {"serializable", true}, {"revision", revisions[majority - 1]}};

  const std::vector<json::value> own = self.ask_each("kv/range", every_key);
  if (own.empty()) return false;
  const auto agrees = [&](const json::value& reply) {
    return object_field(reply, "kvs") == object_field(own.front(), "kvs");
  };
  std::vector<json::value> votes;
  for (const json::value& reply : others.ask_each("kv/range", every_key, agrees)) {
    if (is_of_this_cluster(reply) && !agrees(reply)) votes.push_back(object_field(reply, "kvs"));
  }
  const auto wins = [&](const json::value& vote) {
    return std::cmp_greater_equal(std::ranges::count(votes, vote), majority);
  };
  return std::ranges::any_of(votes, wins) && io::replace_file(settings.data_dir / "member" / damage_note, "");
}

Result<> check_members(const MemberSettings& settings) {
  const auto address = own_address(settings);
  SOJOURN_TRY(address);
  const auto list = itself(settings, *address).call("list", {});
  if (!list) return {};
  std::set<std::string> given;
  for (const Member& member : settings.members) given.insert(url_of(peer_address(member.address)));
  std::set<std::string> seated;
  std::vector<std::string> names;
  for (const Seat& seat : seats_in(*list)) {
    seated.insert(seat.peer_url);
    names.push_back(seat.name.empty() ? seat.peer_url : seat.name);
  }
  if (given == seated) return {};
  return fail(
      "{}'s --member list is out of date, since etcd's members are {}; restart it with those, or it cannot found or "
      "join etcd once it has no data",
      settings.name, fmt::join(names, ", "));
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

Result<> watch_leadership(const MemberSettings& settings, std::function<void(Nanos)> freeze) {
  const auto address = own_address(settings);
  SOJOURN_TRY(address);
  if (settings.members.size() == 1) return {};
  io::EventLoop loop(1);
  auto gateway =
      Gateway::open(loop, {by_loopback(*address)}, io::credentials_of(settings.secrets, {Role::etcd, settings.name}));
  SOJOURN_TRY(gateway);
  const LeaderWatch watch(loop, std::move(*gateway), settings.data_dir, std::move(freeze));
  loop.run();
  return {};
}

Result<> remove_member(const MemberSettings& settings) {
  const Roster roster = others_of(settings);
  return keep_trying(
      [&] { return roster.change("remove", [&](const Seat& seat) { return seat.name == settings.name; }); });
}

}  // namespace sojourn::etcd
