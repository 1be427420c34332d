#include "cluster/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Format format{"a message between collectors", 1};
constexpr Nanos beat_period = 100ms;
constexpr Nanos unreachable_after = 700ms;
constexpr Nanos redial_after = 3s;
constexpr size_t congested_bytes = 16 << 20;
constexpr size_t largest_queue_bytes = 256 << 20;
constexpr size_t largest_message_bytes = 256 << 20;

}  // namespace

struct Peers::Link : Peer {
  std::optional<Endpoint> address;  // Unset once it is no member.

  std::unique_ptr<Connection> out;
  bool open = false;
  Nanos dialled{};
  uint64_t told_changes = 0;
  uint64_t told_charter = 0;
  ShardRecords told_records;

  std::unique_ptr<Connection> in;
  uint64_t session = 0;
  Nanos last_beat{};  // On its clock.
};

Peers::Peers(Loop& loop, Transport& transport, Agreement& agreement)
    : loop_(loop),
      transport_(transport),
      agreement_(agreement),
      session_(loop.random() | 1),
      last_call_(loop.random() >> 8),
      announce_(loop, 0ns, [this] {
        for (auto& [name, link] : links_) tell_news(*link);
      }) {
  follow_charter();
  agreement.on_charter.listen([this] { follow_charter(); });
  agreement.on_placement.listen([this] { follow_charter(); });
  agreement.on_head.listen([this] { announce_.request(); });
  repeat(loop, beat_period, [this] { tick(); });
}

Peers::~Peers() = default;

Peer* Peers::find(const std::string& name) const {
  const auto found = links_.find(name);
  return found != links_.end() && found->second->address ? found->second.get() : nullptr;
}

void Peers::follow_charter() {
  const Charter& charter = agreement_.charter();
  for (const Seat& seat : charter.seats) {
    if (seat.member.name == agreement_.self() || links_.contains(seat.member.name)) continue;
    Link& link = *(links_[seat.member.name] = std::make_unique<Link>());
    link.name = seat.member.name;
  }
  members_.clear();
  for (auto& [name, link] : links_) {
    const Seat* seat = charter.seat(name);
    const auto address = seat != nullptr ? std::optional(seat->member.address) : std::nullopt;
    if (std::exchange(link->address, address) != address) {
      link->reachable_at = loop_.steady_now();
      link->inventory = address ? std::move(link->inventory) : store::Inventory();
      hang_up(*link);
    }
    link->shards = agreement_.shards_of(name);
    if (address) members_.push_back(link.get());
  }
  announce_.request();
}

void Peers::set_condition(const Condition& condition) {
  if (std::exchange(condition_, condition) == condition) return;
  for (auto& [name, link] : links_) beat(*link, false);
}

void Peers::tick() {
  for (auto& [name, link] : links_) {
    if (!link->address) link->in = nullptr;
    if (link->out && loop_.steady_now() - std::max(link->dialled, link->heard_through) > redial_after) hang_up(*link);
    if (!link->out && link->address) dial(*link);
    beat(*link, false);
    judge_reach(*link);
  }
}

void Peers::dial(Link& link) {
  link.open = false;
  link.dialled = loop_.steady_now();
  link.out = transport_.connect({link.name, *link.address});
  link.out->start({.on_open = [this, &link] { greet(link); },
                   .on_message = [](const SharedBytes&) {},
                   .on_close =
                       [this, &link](const Error& error) {
                         if (link.out->distrusted()) link.problem = error.message;
                         hang_up(link);
                       }});
}

/// Whoever is sending must not be called back, so the loss is judged afterwards.
void Peers::hang_up(Link& link) {
  link.out = nullptr;
  link.open = false;
  loop_.post([this, &link] { judge_reach(link); });
}

void Peers::greet(Link& link) {
  link.open = true;
  link.told_changes = link.told_charter = 0;
  link.told_records = {};
  put(link, pack(format, Message{0, false, Hello{session_, agreement_.charter().cluster}}));
  for (const auto& greeting : greetings_) greeting(link);
  beat(link, true);
}

void Peers::beat(Link& link, bool urgent) {
  last_beat_ = std::max(last_beat_ + 1ns, loop_.steady_now());
  send(link, Beat{last_beat_, link.session, link.last_beat, urgent, condition_});
}

Nanos Peers::sound() {
  const Nanos from = std::max(last_beat_ + 1ns, loop_.steady_now());
  for (auto& [name, link] : links_) beat(*link, true);
  return from;
}

void Peers::tell_news(Link& link) {
  if (!link.open || std::exchange(link.told_changes, agreement_.changes()) == agreement_.changes()) return;
  News news;
  const uint64_t version = agreement_.charter().version;
  if (std::exchange(link.told_charter, version) != version) news.charter = agreement_.encoded_charter();
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const ShardRecord& record = agreement_.records()[shard];
    if (record != link.told_records[shard]) news.records[shard] = link.told_records[shard] = record;
  }
  put(link, pack(format, Message{0, false, std::move(news)}));
}

void Peers::transmit(Peer& peer, const Message& message) {
  auto& link = static_cast<Link&>(peer);
  tell_news(link);
  if (link.open) put(link, pack(format, message));
}

void Peers::broadcast(Body body) {
  const SharedBytes encoded = pack(format, Message{0, false, std::move(body)});
  for (auto& [name, link] : links_) {
    tell_news(*link);
    put(*link, encoded);
  }
}

void Peers::put(Link& link, const SharedBytes& encoded) {
  if (!link.open) return;
  link.out->queued_bytes() > largest_queue_bytes ? hang_up(link) : link.out->send(encoded);
}

bool Peers::congested(const Peer& peer) const {
  const auto& link = static_cast<const Link&>(peer);
  return !link.open || link.out->queued_bytes() > congested_bytes;
}

void Peers::accept(std::unique_ptr<Connection> connection) {
  Peer* peer = find(connection->peer().name);
  if (peer == nullptr) return;
  auto& link = static_cast<Link&>(*peer);
  link.in = std::move(connection);
  link.heard_through = link.last_beat = {};
  link.in->start({.on_message = [this, &link](const SharedBytes& bytes) { receive(link, bytes); },
                  .on_close = [this, &link](const Error&) { refuse(link, link.problem); },
                  .largest_message = largest_message_bytes});
  judge_reach(link);
}

void Peers::refuse(Link& link, const std::string& problem) {
  if (problem != std::exchange(link.problem, problem)) spdlog::warn("collector {}: {}", link.name, problem);
  link.in = nullptr;
  judge_reach(link);
}

void Peers::receive(Link& link, const SharedBytes& bytes) {
  auto message = unpack<Message>(format, bytes);
  if (!message) return refuse(link, message.error().message);
  Body& body = message->body;
  if (message->is_reply) return finish_call(message->call, &body);
  if (const auto* hello = std::get_if<Hello>(&body)) return receive(link, *hello);
  if (const auto* beat = std::get_if<Beat>(&body)) return receive(link, *beat);
  if (const auto* news = std::get_if<News>(&body)) {
    const Result<> learned = news->charter.empty() ? Result<>() : agreement_.learn_charter(news->charter);
    return learned ? agreement_.learn(news->records) : refuse(link, learned.error().message);
  }
  if (const auto& handler = handlers_[body.index()]) handler(link, std::move(*message));
}

void Peers::receive(Link& link, const Hello& hello) {
  if (hello.cluster != 0 && agreement_.founded() && hello.cluster != agreement_.charter().cluster) {
    return refuse(link, "it belongs to another cluster");
  }
  link.problem.clear();
  link.inventory = {};
  link.condition = {};
  // After a power loss our connection to its last run still looks open.
  const uint64_t before = std::exchange(link.session, hello.session);
  const bool stale = before != 0 && before != hello.session && loop_.steady_now() - link.dialled > beat_period;
  if (link.address && (stale || !link.out)) dial(link);
}

void Peers::receive(Link& link, const Beat& beat) {
  link.last_beat = beat.sent;
  if (beat.echoed_session == session_) link.heard_through = std::max(link.heard_through, beat.echoed);
  if (beat.urgent) this->beat(link, false);
  const bool changed = std::exchange(link.condition, beat.condition) != beat.condition;
  judge_reach(link);
  if (changed) on_change.raise();
  on_echo.raise();
}

void Peers::judge_reach(Link& link) {
  const Nanos now = loop_.steady_now();
  const bool reachable =
      link.open && link.in && link.heard_through != 0ns && now - link.heard_through < unreachable_after;
  if (reachable) link.reachable_at = now;
  if (std::exchange(link.reachable, reachable) == reachable) return;
  spdlog::info("collector {} is {}", link.name, reachable ? "reachable" : "unreachable");
  std::vector<uint64_t> failed;
  for (const auto& [id, call] : calls_) {
    if (call.peer == &link && !reachable) failed.push_back(id);
  }
  on_change.raise();
  for (const uint64_t id : failed) finish_call(id, nullptr);
}

void Peers::start_call(Peer& peer, Body request, Nanos limit, std::function<void(Body*)> done) {
  const uint64_t id = ++last_call_;
  calls_[id] = {&peer, std::move(done),
                loop_.after(peer.reachable ? limit : 0ns, [this, id] { finish_call(id, nullptr); })};
  if (peer.reachable) transmit(peer, {id, false, std::move(request)});
}

void Peers::finish_call(uint64_t call, Body* reply) {
  if (auto node = calls_.extract(call)) node.mapped().done(reply);
}

}  // namespace sojourn::cluster
