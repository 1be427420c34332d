#include "cluster/peers/peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Format format{"a message between collectors", 6};
constexpr Nanos beat_period = 100ms;
// Silence is counted in beats, so a collector whose own loop is late does not blame its peers for it.
constexpr int unreachable_after_beats = 7;
/// There is nobody to take over from the last peer in reach, so giving it up early would only stop all saving.
constexpr int last_unreachable_after_beats = 30;
constexpr int last_after_beats = 15;
constexpr int redial_after_beats = 35;
constexpr size_t look_at_queue_bytes = 1 << 20;
constexpr size_t largest_message_bytes = 256 << 20;
constexpr size_t largest_hello_bytes = 256;

// The connections to one peer, by number.
constexpr size_t control_stream = 0;
constexpr size_t block_stream = 1;
constexpr size_t answer_stream = 2;
constexpr size_t first_input_stream = 3;
/// By default Linux lets a connection have about 3 MB in flight, which at 70 ms is what two collectors alone must send
/// each other at the reference load. They need twice that to catch up (journal/links-between-collectors.md).
constexpr size_t input_streams = 4;
constexpr size_t stream_count = first_input_stream + input_streams;
/// Input stays on one connection until either has passed, so that small deliveries still share system calls.
constexpr uint64_t stripe_bytes = 256 << 10;
constexpr Nanos stripe_time = 2ms;
constexpr size_t most_unnamed = 2 * stream_count;

template <typename... Kinds>
bool is_any_of(const Body& body) {
  return (std::holds_alternative<Kinds>(body) || ...);
}

/// New input means the same whatever the heads are, and is most of what is said.
bool is_new_input(const Message& message) {
  const auto* notice = std::get_if<Notice>(&message.body);
  return notice != nullptr ? notice->removed.empty() : is_any_of<Delivery>(message.body) && !message.is_reply;
}

/// Saves growing the buffer, and copying it each time.
SharedBytes encode(const Message& message, Level level) {
  size_t bytes = 256;
  if (const auto* delivery = std::get_if<Delivery>(&message.body)) {
    for (const store::Parcel& parcel : delivery->parts) bytes += parcel.bytes() + 8 * parcel.records.size() + 64;
  } else if (const auto* stage = std::get_if<Stage>(&message.body)) {
    for (const results::Block& block : stage->blocks)
      bytes += block.body.size() + block.header.final_ranges.size() + 128;
  }
  ByteWriter out(level);
  out.reserve(bytes);
  put_heading(out, format);
  put(out, message);
  return out.take();
}

}  // namespace

struct Peers::Stream {
  std::unique_ptr<Connection> out;
  bool open = false;
  size_t sent_bytes = 0;  // Since queued_bytes was last looked at.
  size_t queued_bytes = 0;
  std::vector<SharedBytes> waiting;  // They go ahead of the next message.
  uint64_t told_changes = 0;
  uint64_t told_arrangements = 0;
  uint64_t told_charter = 0;
  std::array<std::pair<uint64_t, uint64_t>, shard_count> told_records{};  // The height, and the placement's version.
};

struct Peers::Link : Peer {
  [[nodiscard]] Stream& control() { return streams[control_stream]; }
  [[nodiscard]] bool is_open() const { return std::ranges::all_of(streams, &Stream::open); }
  [[nodiscard]] std::span<const Stream> input() const { return std::span(streams).subspan(first_input_stream); }

  [[nodiscard]] bool listens_on(const Connection* connection) const {
    return std::ranges::count(in, connection, &std::unique_ptr<Connection>::get) > 0;
  }

  /// The one that is to carry `bytes` of this message.
  [[nodiscard]] Stream& choose_stream(const Body& body, size_t bytes, Nanos now) {
    if (is_any_of<Stage, FetchBlock::Reply>(body)) return streams[block_stream];
    if (is_any_of<FetchHistory::Reply, ShardQuery::Reply>(body)) return streams[answer_stream];
    if (!is_any_of<Delivery>(body)) return control();
    if (stripe_filled >= stripe_bytes || now - stripe_since >= stripe_time) {
      stripe = (stripe + 1) % input_streams;
      stripe_filled = 0;
      stripe_since = now;
    }
    stripe_filled += bytes;
    return streams[first_input_stream + stripe];
  }

  std::optional<Endpoint> address;  // Unset once it is no member.
  std::array<Stream, stream_count> streams;
  size_t stripe = 0;
  size_t stripe_filled = 0;
  Nanos stripe_since{};
  int beats_since_dial = 0;
  int silent_beats = 0;  // Since its echo last advanced. A busy peer's echoes come late, but they come.

  std::deque<std::unique_ptr<Connection>> unnamed;  // Their hello will say which they are.
  std::array<std::unique_ptr<Connection>, stream_count> in;
  std::array<uint64_t, stream_count> in_sessions{};
  uint64_t session = 0;
  // Two processes may have its name, as when its old machine boots. The member is the one at the seat's address.
  uint64_t answering = 0;  // The session there. 0 until it has answered this dial.
  uint64_t doubted = 0;    // One that has said hello since, and that this dial is to confirm.
  uint64_t impostor = 0;
  Nanos last_beat{};  // On its clock.
};

Peers::Peers(Loop& loop, Transport& transport, Agreement& agreement, MemoryBudget budget)
    : loop_(loop),
      transport_(transport),
      agreement_(agreement),
      budget_(budget),
      session_(loop.random() | 1),
      last_call_(loop.random() >> 8),
      announce_(loop, 0ns, [this] {
        for (auto& [name, link] : links_) tell_news(*link, link->control());
      }) {
  follow_charter();
  agreement.on_charter.listen([this] { follow_charter(); });
  agreement.on_placement.listen([this] { follow_charter(); });
  // What a peer has announced, it has announced to all. Passing that on at once would square the number of messages.
  agreement.on_head.listen([this] {
    if (!hearing_news_) announce_.request();
  });
  hold_clock_vote();
  repeat(loop, beat_period, [this] { tick(); });
}

Peers::~Peers() = default;

Peer* Peers::find(const std::string& name) const {
  const auto found = links_.find(name);
  return found != links_.end() && found->second->address ? found->second.get() : nullptr;
}

void Peers::follow_charter() {
  ++arrangements_;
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
    link->zone = zone_number(charter.seats, name);
    if (address) members_.push_back(link.get());
  }
  zone_ = zone_number(charter.seats, agreement_.self());
  announce_.request();
}

void Peers::set_condition(const Condition& condition) {
  if (std::exchange(condition_, condition) == condition) return;
  for (auto& [name, link] : links_) beat(*link, false);
}

void Peers::tick() {
  if (agreement_.founded()) strangers_.clear();
  beats_with_one_peer_ = std::ranges::count_if(members_, &Peer::reachable) == 1
                             ? std::min(beats_with_one_peer_ + 1, last_after_beats + 1)
                             : 0;
  for (auto& [name, link] : links_) {
    if (!link->address) refuse(*link, {});
    link->silent_beats = std::min(link->silent_beats + 1, redial_after_beats);
    link->beats_since_dial = std::min(link->beats_since_dial + 1, redial_after_beats);
    const bool stuck = link->silent_beats == redial_after_beats || !link->is_open();
    if (link->control().out && stuck && link->beats_since_dial == redial_after_beats) hang_up(*link);
    if (!link->control().out && link->address) dial(*link);
    beat(*link, false);
    judge_reach(*link);
  }
  hold_clock_vote();
}

void Peers::hold_clock_vote() {
  std::vector<PeerClock> clocks;
  for (const Peer* peer : members_) {
    if (peer->reachable) clocks.push_back(peer->clock);
  }
  clock_vote_.hold(clocks, members_.size() - clocks.size(), loop_.steady_now(), loop_.wall_now());
}

void Peers::dial(Link& link) {
  link.answering = 0;
  link.beats_since_dial = 0;
  for (size_t number = 0; number < stream_count; ++number) {
    Stream& stream = link.streams[number] = {transport_.connect({link.name, *link.address})};
    const auto on_close = [this, &link, &stream](const Error& error) {
      if (stream.out->distrusted()) link.problem = error.message;
      hang_up(link);
    };
    stream.out->start({.on_open = [this, &link, number] { greet(link, number); },
                       .on_message = [this, &link](const SharedBytes& bytes) { note_answer(link, bytes); },
                       .on_close = on_close,
                       .largest_message = largest_hello_bytes});
  }
}

/// Whoever is sending must not be called back, so the loss is judged afterwards.
void Peers::hang_up(Link& link) {
  link.streams = {};
  link.answering = 0;
  loop_.post([this, &link] { judge_reach(link); });
}

SharedBytes Peers::own_hello(size_t stream) const {
  const Hello hello{session_, agreement_.charter().cluster, static_cast<uint8_t>(stream), agreement_.levels(),
                    agreement_.level()};
  return encode({0, false, hello}, first_level);
}

Result<Message> Peers::decode(const SharedBytes& bytes) const {
  return unpack<Message>(format, bytes, agreement_.levels().newest);
}

Result<> Peers::check_levels(const Hello& hello) const {
  if (hello.levels.newest < agreement_.level())
    return fail("its release has only {}, and {} runs at level {}", format_levels(hello.levels), agreement_.self(),
                agreement_.level());
  if (agreement_.levels().newest < hello.level)
    return fail("it runs at level {}, and the release of {} has only {}", hello.level, agreement_.self(),
                format_levels(agreement_.levels()));
  return {};
}

void Peers::greet(Link& link, size_t number) {
  Stream& stream = link.streams[number];
  stream.open = true;
  put(link, stream, own_hello(number));
  if (number == control_stream) {
    for (const auto& greeting : greetings_) greeting(link);
  }
  beat(link, true);
}

void Peers::beat(Link& link, bool urgent) {
  last_beat_ = std::max(last_beat_ + 1ns, loop_.steady_now());
  send(link, Beat{last_beat_, link.session, link.last_beat, urgent, condition_, loop_.wall_now()});
}

Nanos Peers::sound() {
  const Nanos from = std::max(last_beat_ + 1ns, loop_.steady_now());
  for (auto& [name, link] : links_) beat(*link, true);
  return from;
}

void Peers::tell_news(Link& link, Stream& stream) {
  if (!stream.open) return;
  stream.told_arrangements = arrangements_;
  if (std::exchange(stream.told_changes, agreement_.changes()) == agreement_.changes()) return;
  News news;
  const uint64_t version = agreement_.charter().version;
  if (std::exchange(stream.told_charter, version) != version) news.charter = agreement_.encoded_charter();
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const ShardRecord& record = agreement_.records()[shard];
    const std::pair current(record.head.height, record.placement.version);
    const auto told = std::exchange(stream.told_records[shard], current);
    if (told != current)
      news.records[shard] = told.second != current.second ? record : ShardRecord{.head = record.head};
  }
  put(link, stream, encode({0, false, std::move(news)}, agreement_.level()));
}

void Peers::transmit(std::span<Peer* const> peers, const Message& message) {
  const auto is_dialled = [](Peer* peer) { return static_cast<Link*>(peer)->control().out != nullptr; };
  if (std::ranges::none_of(peers, is_dialled)) return;
  const SharedBytes encoded = encode(message, agreement_.level());
  for (Peer* peer : peers) {
    auto& link = static_cast<Link&>(*peer);
    Stream& stream = link.choose_stream(message.body, encoded.size(), loop_.steady_now());
    if (!is_new_input(message) || stream.told_arrangements != arrangements_) tell_news(link, stream);
    put(link, stream, encoded);
  }
}

void Peers::send_with_next(std::span<Peer* const> peers, Body body) {
  const SharedBytes encoded = encode({0, false, std::move(body)}, agreement_.level());
  for (Peer* peer : peers) {
    if (Stream& control = static_cast<Link*>(peer)->control(); control.open) control.waiting.push_back(encoded);
  }
}

void Peers::put(Link& link, Stream& stream, const SharedBytes& encoded) {
  if (!stream.open) return;
  for (SharedBytes& earlier : stream.waiting) {
    stream.sent_bytes += earlier.size();
    stream.out->send(std::move(earlier));
  }
  stream.waiting.clear();
  stream.out->send(encoded);
  // Asking costs a system call, and a queue does not get this long quickly.
  stream.sent_bytes += encoded.size();
  if (stream.sent_bytes < look_at_queue_bytes) return;
  stream.sent_bytes = 0;
  stream.queued_bytes = stream.out->queued_bytes();
  if (stream.queued_bytes > budget_.peer_queue()) hang_up(link);
}

bool Peers::congested(const Peer& peer) const {
  const auto& link = static_cast<const Link&>(peer);
  const size_t congested_bytes = budget_.deliveries() / input_streams / std::max<size_t>(members_.size(), 2);
  return std::ranges::any_of(link.input(), [congested_bytes](const Stream& stream) {
    return !stream.open || (stream.queued_bytes > congested_bytes && stream.out->queued_bytes() > congested_bytes);
  });
}

void Peers::accept(std::unique_ptr<Connection> connection) {
  Peer* peer = find(connection->peer().name);
  if (peer == nullptr) return hear_stranger(std::move(connection));
  auto& link = static_cast<Link&>(*peer);
  if (link.unnamed.size() >= most_unnamed) link.unnamed.pop_front();
  Connection* accepted = link.unnamed.emplace_back(std::move(connection)).get();
  const auto on_message = [this, &link, accepted](const SharedBytes& bytes) {
    link.listens_on(accepted) ? receive(link, bytes) : adopt(link, accepted, bytes);
  };
  const auto on_close = [this, &link, accepted](const Error&) {
    if (link.listens_on(accepted)) refuse(link, link.problem);
  };
  accepted->start({.on_message = on_message, .on_close = on_close, .largest_message = largest_message_bytes});
}

/// Members that joined after the founders may be the only ones to remember the cluster.
void Peers::hear_stranger(std::unique_ptr<Connection> connection) {
  if (agreement_.founded()) return;
  if (strangers_.size() >= most_collectors * stream_count) strangers_.pop_front();
  const auto on_message = [this](const SharedBytes& bytes) {
    const auto message = decode(bytes);
    const auto* news = message ? std::get_if<News>(&message->body) : nullptr;
    if (news != nullptr && !agreement_.founded() && !news->charter.empty())
      std::ignore = agreement_.learn_charter(news->charter);
  };
  strangers_.emplace_back(std::move(connection))
      ->start({.on_message = on_message, .on_close = [](const Error&) {}, .largest_message = largest_message_bytes});
}

void Peers::note_answer(Link& link, const SharedBytes& bytes) {
  const auto message = decode(bytes);
  const auto* hello = message ? std::get_if<Hello>(&message->body) : nullptr;
  if (hello == nullptr) return;
  link.answering = hello->session;
  if (link.impostor == link.answering) link.impostor = 0;
  if (const uint64_t doubted = std::exchange(link.doubted, 0); doubted != 0 && doubted != link.answering) {
    link.impostor = doubted;
    spdlog::warn("turning away a process that calls itself {}, but is not the one at {}", link.name,
                 format_endpoint(link.address.value_or(Endpoint())));
  }
  for (size_t number = 0; number < stream_count; ++number) {
    if (link.in_sessions[number] != link.answering) link.in[number] = nullptr;
  }
  judge_reach(link);
}

void Peers::adopt(Link& link, Connection* connection, const SharedBytes& bytes) {
  const auto place = std::ranges::find(link.unnamed, connection, &std::unique_ptr<Connection>::get);
  std::unique_ptr<Connection> adopted = std::move(*place);
  link.unnamed.erase(place);
  const auto message = decode(bytes);
  const auto* hello = message ? std::get_if<Hello>(&message->body) : nullptr;
  if (hello == nullptr) return refuse(link, message ? "it did not say hello" : message.error().message);
  if (hello->cluster != 0 && agreement_.founded() && hello->cluster != agreement_.charter().cluster)
    return refuse(link, "it belongs to another cluster");
  if (hello->stream >= stream_count) return refuse(link, "it opened a connection of an unknown kind");
  if (hello->session == link.impostor) return;
  if (const Result<> fits = check_levels(*hello); !fits) return refuse(link, fits.error().message);
  // After a power loss our connection to its last run still looks open.
  if (link.address && link.answering != 0 && link.answering != hello->session) {
    link.doubted = hello->session;
    dial(link);
  }
  link.in[hello->stream] = std::move(adopted);
  link.in_sessions[hello->stream] = hello->session;
  if (hello->stream == control_stream) {
    connection->send(own_hello(control_stream));
    receive(link, *hello);
  }
  judge_reach(link);
}

void Peers::refuse(Link& link, const std::string& problem) {
  if (problem != std::exchange(link.problem, problem) && !problem.empty())
    spdlog::warn("collector {}: {}", link.name, problem);
  link.in = {};
  judge_reach(link);
}

void Peers::receive(Link& link, const SharedBytes& bytes) {
  auto message = decode(bytes);
  if (!message) return refuse(link, message.error().message);
  Body& body = message->body;
  if (message->is_reply) return finish_call(message->call, &body);

  if (const auto* beat = std::get_if<Beat>(&body)) return receive(link, *beat);
  if (const auto* news = std::get_if<News>(&body)) {
    const Result<> learned = news->charter.empty() ? Result<>() : agreement_.learn_charter(news->charter);
    if (!learned) return refuse(link, learned.error().message);
    hearing_news_ = true;
    agreement_.learn(news->records);
    hearing_news_ = false;
    return;
  }
  if (const auto& handler = handlers_[body.index()]) handler(link, std::move(*message));
}

void Peers::receive(Link& link, const Hello& hello) {
  link.heard_through = link.last_beat = {};
  link.problem.clear();
  link.inventory = {};
  link.saved_runs.clear();
  link.condition = {};
  link.session = hello.session;
  link.levels = hello.levels;
  if (link.address && !link.control().out) dial(link);
}

void Peers::receive(Link& link, const Beat& beat) {
  link.last_beat = beat.sent;
  link.steady_to_wall = beat.wall - loop_.steady_now();
  if (beat.echoed_session == session_ && beat.echoed != 0ns)
    link.clock.note(beat.wall, beat.echoed, loop_.steady_now());
  if (beat.echoed_session == session_ && beat.echoed > link.heard_through) {
    link.heard_through = beat.echoed;
    link.silent_beats = 0;
  }
  if (beat.urgent) this->beat(link, false);
  const bool changed = std::exchange(link.condition, beat.condition) != beat.condition;
  judge_reach(link);
  if (changed) on_change.raise();
  on_echo.raise();
}

void Peers::judge_reach(Link& link) {
  const Nanos now = loop_.steady_now();
  const int patience = link.reachable && beats_with_one_peer_ > last_after_beats ? last_unreachable_after_beats
                                                                                 : unreachable_after_beats;
  const bool reachable = link.is_open() && std::ranges::none_of(link.in, std::logical_not()) &&
                         link.heard_through != 0ns && link.silent_beats < patience;
  if (reachable) link.reachable_at = now;
  if (std::exchange(link.reachable, reachable) == reachable) return;
  link.reachable_since = now;
  hold_clock_vote();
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
