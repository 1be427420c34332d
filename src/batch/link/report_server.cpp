#include <spdlog/spdlog.h>

#include <deque>

#include "base/thin_link.h"
#include "batch/link/directory_codec.h"
#include "batch/link/turnstile.h"
#include "batch/multicast.h"
#include "batch/wire.h"

namespace sojourn::batch {
namespace {

constexpr Nanos silence_limit = 15s;
constexpr Nanos least_time_between_warnings = 10s;
/// A probe keeps one connection to a collector. The others are left over from its earlier attempts.
constexpr size_t most_connections_per_probe = 3;
/// A probe that keeps to its window stays under these.
constexpr size_t most_unanswered_reports = window_reports + channel_count;
constexpr size_t most_unanswered_bytes = window_bytes + channel_count * largest_report_bytes;
constexpr size_t most_unread_reply_bytes = largest_directory_bytes + (1 << 20);
constexpr uint64_t least_reply_rate = 1000;
/// The kernel does not pace a connection's first ten segments. Under this rate they could overfill a budget's window,
/// so each piece of a directory gets a window of its own.
constexpr uint64_t kernel_paced_rate = 250'000;
constexpr Nanos spaced_piece_time = 100ms;
constexpr Nanos piece_spacing = 110ms;
/// Each reply costs the probe's link an acknowledgement that nothing paces. So on a very thin link a receipt waits for
/// the next pong, at most this long, and shares its segment.
constexpr Nanos longest_wait_for_a_pong = 500ms;

/// The sink's directory, encoded once for all probes that hold the same network file.
class PublishedDirectory {
 public:
  void refresh(const ReportSink& sink) {
    auto current = sink.directory();
    if (!current || current == source_) return;
    // A probe that has yet to hear of a version holds one of the last directory's.
    earlier_ = std::exchange(source_, std::move(current));
    digest = digest_of(*source_);
    encoded_.clear();
    bases_.clear();
    for (const auto& directory : {earlier_, source_}) {
      for (size_t index = 0; directory && index < directory->revisions.size(); ++index)
        bases_[digest_of_text(directory->revisions[index].text)] = directory->revisions[index].text;
    }
  }

  /// All of it, as one piece.
  [[nodiscard]] DirectoryPiece for_holder_of(uint64_t held, Level level) {
    const bool is_known = bases_.contains(held);
    SharedBytes& bytes = encoded_[{is_known ? std::optional(held) : std::nullopt, level}];
    if (bytes.empty()) bytes = encode_directory(*source_, is_known ? bases_[held] : "", level);
    return {is_known, true, bytes};
  }

  [[nodiscard]] Level level() const { return source_ ? source_->level : first_level; }

  uint64_t digest = 0;

 private:
  std::shared_ptr<const Directory> source_;
  std::shared_ptr<const Directory> earlier_;
  std::map<uint64_t, std::string_view> bases_;
  std::map<std::pair<std::optional<uint64_t>, Level>, SharedBytes> encoded_;
};

class Session;

/// What all of a server's sessions share.
struct Shared {
  void admit();
  [[nodiscard]] Nanos wall_now() const { return sink.agreed_time(loop.steady_now(), loop.wall_now()); }

  Loop& loop;
  ReportSink& sink;
  Levels levels;
  PublishedDirectory directory;
  Turnstile turnstile;
  std::array<std::deque<std::weak_ptr<Session>>, channel_count> waiting;  // They take turns, a report each.
  bool admitting = false;
  Nanos quiet_until{};
};

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Shared& shared, std::unique_ptr<Connection> connection)
      : shared_(shared),
        name_(connection->peer().name),
        probe_(config::id_of(name_)),
        connection_(std::move(connection)),
        last_heard_(shared.loop.steady_now()) {}

  void start() {
    constexpr size_t room_for_fields = 1024;
    connection_->start({.on_message = [this](const SharedBytes& bytes) { receive(bytes); },
                        .on_close = [this](const Error&) { connection_.reset(); },
                        .largest_message = largest_chunk_bytes + room_for_fields});
  }

  [[nodiscard]] bool over() const { return !connection_ || shared_.loop.steady_now() - last_heard_ > silence_limit; }

  void tell(const CollectorMessage& message) {
    if (connection_ && incarnation_) reply(message);
  }

  /// Hands the channel's oldest whole report to the sink.
  void take_turn(size_t channel) {
    if (!connection_) return;
    Inflow& inflow = inflows_.at(channel);
    const auto [bytes, came_at] = std::move(inflow.whole.front());
    inflow.whole.pop_front();
    if (!inflow.whole.empty()) shared_.waiting.at(channel).push_back(weak_from_this());
    auto report = inflow.decoder.decode(bytes);
    if (!report) return expel(report.error().message);
    auto* batch = std::get_if<Batch>(&*report);
    const Result<> dealt = batch != nullptr ? deal_multicast(*batch) : Result<>();
    dealt ? save(std::move(*report), channel, bytes.size(), came_at) : expel(dealt.error().message);
  }

 private:
  /// One channel. Its reports are decoded strictly in turn, since each builds on those before it.
  struct Inflow {
    Bytes partial;
    size_t usual_bytes = 0;
    std::deque<std::pair<SharedBytes, Nanos>> whole;  // With when each came.
    WireDecoder decoder;
  };

  void receive(const SharedBytes& bytes) {
    last_heard_ = shared_.loop.steady_now();
    const auto message = unpack<ProbeMessage>(link_format, bytes, shared_.levels.newest);
    if (!message) return expel(message.error().message);
    if (std::holds_alternative<Hello>(*message) == incarnation_.has_value())
      return expel("it must say hello once, first");
    std::visit([this](const auto& content) { handle(content); }, *message);
  }

  void handle(const Hello& hello) {
    if (!config::is_label(hello.release)) return expel("its hello names no release");
    incarnation_ = hello.incarnation;
    levels_ = hello.levels;
    release_ = hello.release;
    handle(NewRate{hello.bytes_per_second});
  }

  void handle(const NewRate& wanted) {
    const uint64_t rate = std::max(wanted.bytes_per_second, least_reply_rate);
    connection_->limit_rate(rate);
    holds_receipts_ = rate < two_chunks_bytes_per_second;
    spaces_pieces_ = rate < kernel_paced_rate;
    const Nanos time = spaces_pieces_ ? spaced_piece_time : directory_piece_time;
    piece_bytes_ = std::min<uint64_t>(rate / (1s / time), largest_directory_bytes / 2);
  }

  void handle(const RemarksPiece& piece) {
    if (partial_remarks_.size() + piece.bytes.size() > largest_remarks_bytes) return expel("its remarks are too long");
    partial_remarks_.insert(partial_remarks_.end(), piece.bytes.view().begin(), piece.bytes.view().end());
    if (!piece.last) return;
    auto remarks = unpack<Remarks>(link_format, std::exchange(partial_remarks_, {}), shared_.levels.newest);
    if (!remarks) return expel(remarks.error().message);
    remarks_ = std::move(*remarks);
  }

  [[nodiscard]] ProbeStatus completed(ProbeStatus status) const {
    status.release = release_;
    if (!status.clock_problem.empty() || !status.warnings.empty() || !status.passing.empty()) return status;
    status.clock_problem = remarks_.clock_problem;
    status.warnings = remarks_.warnings;
    status.passing = remarks_.passing;
    return status;
  }

  void handle(const Ping& ping) {
    if (ping.status) shared_.sink.hear(probe_, *incarnation_, status_.emplace(completed(*ping.status)));
    owes_milestone_ |= ping.status.has_value();
    ++unanswered_pings_;
    answer_pings();
  }

  void answer_pings() {
    constexpr Nanos retry_after = 10ms;
    if (!shared_.sink.knows_time()) {
      pong_timer_ = shared_.loop.after(retry_after, [this] { answer_pings(); });
      return;
    }
    PublishedDirectory& directory = shared_.directory;
    directory.refresh(shared_.sink);
    const Nanos steady = shared_.loop.steady_now();
    const Nanos wall = shared_.loop.wall_now();
    Pong pong{.wall = shared_.sink.agreed_time(steady, wall), .is_confirmed = shared_.sink.confirms_time(steady, wall)};
    const Allowance allowance = shared_.sink.allowance();
    pong.thinning = allowance.thinning;
    pong.last_slot = {allowance.last_slot};
    if (shared_.sink.lists(probe_)) pong.directory_digest = directory.digest;
    pong.level = level().value_or(first_level);
    if (status_ && level()) pong.reign = shared_.sink.welcome(probe_, *status_);
    if (status_ && pong.reign != 0 && pong.reign != status_->pin.reign) pong.succeeds = status_->pin.reign;
    if (std::exchange(owes_milestone_, false)) pong.milestone = shared_.sink.milestone();
    release_receipts();
    for (; unanswered_pings_ > 0 && connection_; --unanswered_pings_) reply(pong);
  }

  void handle(const DirectoryRequest& request) {
    if (!shared_.sink.lists(probe_)) return expel("it is not in the network file");
    if (shared_.directory.digest == 0) return;
    if (request.held) unsent_directory_ = shared_.directory.for_holder_of(*request.held, level().value_or(first_level));
    const Nanos wait = piece_sent_at_ + piece_spacing - shared_.loop.steady_now();
    if (!spaces_pieces_ || wait <= 0ns) return send_piece();
    piece_timer_ = shared_.loop.after(wait, [this] { send_piece(); });
  }

  void send_piece() {
    if (!connection_) return;
    piece_sent_at_ = shared_.loop.steady_now();
    SharedBytes& rest = unsent_directory_.bytes;
    const size_t size = std::min(rest.size(), piece_bytes_);
    const DirectoryPiece piece{unsent_directory_.builds_on_held, size == rest.size(),
                               rest.share(rest.view().first(size))};
    rest = rest.share(rest.view().subspan(size));
    reply(piece);
  }

  void handle(const Chunk& chunk) {
    const auto channel = static_cast<size_t>(chunk.channel);
    if (channel >= channel_count) return expel("it used an unknown channel");
    Inflow& inflow = inflows_.at(channel);
    if (inflow.partial.size() + chunk.bytes.size() > largest_report_bytes) return expel("a report is too long");
    if (inflow.partial.empty() && !chunk.last) inflow.partial.reserve(inflow.usual_bytes);
    inflow.partial.insert(inflow.partial.end(), chunk.bytes.view().begin(), chunk.bytes.view().end());
    if (!chunk.last) return;
    unanswered_bytes_ += inflow.partial.size();
    if (++unanswered_reports_ > most_unanswered_reports || unanswered_bytes_ > most_unanswered_bytes) {
      return expel("it sent too much without waiting for answers");
    }
    inflow.usual_bytes = inflow.partial.size() * 5 / 4;
    inflow.whole.emplace_back(std::exchange(inflow.partial, {}), last_heard_);
    if (inflow.whole.size() > 1) return;
    shared_.waiting.at(channel).push_back(weak_from_this());
    shared_.admit();
  }

  void save(Report report, size_t channel, size_t size, Nanos came_at) {
    const auto* gap = std::get_if<Gap>(&report);
    if ((gap != nullptr ? gap->probe : std::get<Batch>(report).header.probe) != probe_) {
      return expel("it sent a report in another probe's name");
    }
    const SlotRange slots = slots_of(report);
    const Nanos age = shared_.wall_now() - start_of(due_slot(slots));
    const auto ticket = shared_.turnstile.enter(static_cast<Channel>(channel), size, age, shared_.loop.steady_now());
    auto answer = [&shared = shared_, weak = weak_from_this(), slots, ticket, size, came_at](const Result<>& outcome) {
      shared.turnstile.leave(ticket);
      if (ticket.channel == Channel::live && outcome) shared.sink.note_live_save(shared.loop.steady_now() - came_at);
      if (const auto self = weak.lock(); self && self->connection_) self->send_receipt(slots, size, outcome);
      shared.admit();
    };
    if (-age > future_tolerance) return answer(fail("the report lies {} s in this collector's future", -age / 1s));
    shared_.sink.save(std::move(report), std::move(answer));
  }

  void send_receipt(SlotRange slots, size_t size, const Result<>& outcome) {
    --unanswered_reports_;
    unanswered_bytes_ -= size;
    held_receipts_.push_back({slots, outcome ? std::nullopt : std::optional(outcome.error().message)});
    if (!holds_receipts_ || !outcome) return release_receipts();
    if (held_receipts_.size() == 1)
      receipt_timer_ = shared_.loop.after(longest_wait_for_a_pong, [this] { release_receipts(); });
  }

  void release_receipts() {
    receipt_timer_.reset();
    for (Receipt& receipt : held_receipts_) {
      if (connection_) reply(std::move(receipt));
    }
    held_receipts_.clear();
  }

  [[nodiscard]] std::optional<Level> level() const {
    return level_of_link(shared_.directory.level(), shared_.levels, levels_);
  }

  void reply(const CollectorMessage& message) {
    // Asking costs a system call.
    if (most_queued_bytes_ > most_unread_reply_bytes) most_queued_bytes_ = connection_->queued_bytes();
    if (most_queued_bytes_ > most_unread_reply_bytes) return expel("it does not read its replies");
    constexpr size_t most_framing_bytes = 128;
    Bytes bytes = pack(link_format, message, level().value_or(first_level));
    most_queued_bytes_ += bytes.size() + most_framing_bytes;
    connection_->send(std::move(bytes));
  }

  void expel(std::string_view why) {
    connection_.reset();
    if (shared_.loop.steady_now() < shared_.quiet_until) return;
    shared_.quiet_until = shared_.loop.steady_now() + least_time_between_warnings;
    spdlog::warn("closed the connection of probe {}: {}", name_, why);
  }

  Shared& shared_;
  std::string name_;
  config::ProbeId probe_;
  std::unique_ptr<Connection> connection_;
  Nanos last_heard_;
  std::optional<uint64_t> incarnation_;
  Levels levels_;
  std::string release_;
  std::array<Inflow, channel_count> inflows_;
  std::optional<ProbeStatus> status_;
  Remarks remarks_;
  Bytes partial_remarks_;
  DirectoryPiece unsent_directory_;
  size_t piece_bytes_ = 0;
  bool owes_milestone_ = false;
  size_t unanswered_pings_ = 0;
  bool spaces_pieces_ = false;
  Nanos piece_sent_at_{};
  Timer piece_timer_;
  Timer pong_timer_;
  bool holds_receipts_ = false;
  std::vector<Receipt> held_receipts_;
  Timer receipt_timer_;
  size_t unanswered_reports_ = 0;
  size_t unanswered_bytes_ = 0;
  size_t most_queued_bytes_ = 0;  // The connection has no more than this.
};

void Shared::admit() {
  if (std::exchange(admitting, true)) return;  // The sink may answer at once.
  const Nanos now = loop.steady_now();
  turnstile.allow(sink.allowance(), now);
  for (size_t channel = 0; channel < channel_count; ++channel) {
    auto& sessions = waiting.at(channel);
    while (!sessions.empty() && turnstile.has_room(static_cast<Channel>(channel), now)) {
      const auto session = sessions.front().lock();
      sessions.pop_front();
      if (session) session->take_turn(channel);
    }
    if (!sessions.empty()) break;  // No backlog goes while live batches wait.
  }
  admitting = false;
}

}  // namespace

struct ReportServer::State {
  void sweep() {
    for (auto& [name, of_probe] : sessions)
      std::erase_if(of_probe, [](const auto& session) { return session->over(); });
    std::erase_if(sessions, [](const auto& entry) { return entry.second.empty(); });
    for (auto& waiting : shared.waiting) std::erase_if(waiting, [](const auto& session) { return session.expired(); });
    shared.admit();
    sweep_timer = shared.loop.after(1s, [this] { sweep(); });
  }

  void tell(const std::string& probe, const CollectorMessage& message) {
    const auto found = sessions.find(probe);
    if (found == sessions.end()) return;
    for (const auto& session : found->second) session->tell(message);
  }

  Shared shared;
  std::map<std::string, std::deque<std::shared_ptr<Session>>> sessions;  // By probe, oldest first.
  Timer sweep_timer;
};

ReportServer::ReportServer(Loop& loop, ReportSink& sink, Levels levels)
    : state_(std::make_unique<State>(State{{loop, sink, levels}})) {}
ReportServer::~ReportServer() = default;

void ReportServer::tell_too_late(const std::string& probe, Slot slot) { state_->tell(probe, TooLate{slot}); }

void ReportServer::tell(const std::string& probe, const Notice& notice) { state_->tell(probe, notice); }

void ReportServer::tell(const std::string& probe, const Vias& vias) { state_->tell(probe, vias); }

void ReportServer::serve(std::unique_ptr<Connection> connection) {
  if (!state_->sweep_timer) state_->sweep();
  auto& of_probe = state_->sessions[connection->peer().name];
  if (of_probe.size() == most_connections_per_probe) of_probe.pop_front();
  of_probe.emplace_back(std::make_shared<Session>(state_->shared, std::move(connection)))->start();
}

}  // namespace sojourn::batch
