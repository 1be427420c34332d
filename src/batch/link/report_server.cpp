#include <spdlog/spdlog.h>

#include <deque>

#include "batch/link/messages.h"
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

/// The sink's directory, encoded once for all probes.
class PublishedDirectory {
 public:
  void refresh(const ReportSink& sink) {
    auto current = sink.directory();
    if (!current || current == source_) return;
    source_ = std::move(current);
    digest = digest_of(*source_);
    message = pack(link_format, CollectorMessage(*source_));
  }

  uint64_t digest = 0;
  SharedBytes message;

 private:
  std::shared_ptr<const Directory> source_;
};

/// What all of a server's sessions share.
struct Shared {
  Loop& loop;
  ReportSink& sink;
  PublishedDirectory directory;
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

 private:
  /// One channel. Its reports are decoded off the loop, and strictly in turn, since each builds on those before it.
  struct Inflow {
    Bytes partial;
    std::deque<SharedBytes> whole;  // The first is being decoded.
    std::shared_ptr<WireDecoder> decoder;
  };

  void receive(const SharedBytes& bytes) {
    last_heard_ = shared_.loop.steady_now();
    const auto message = unpack<ProbeMessage>(link_format, bytes);
    if (!message) return expel(message.error().message);
    if (std::holds_alternative<Hello>(*message) == incarnation_.has_value())
      return expel("it must say hello once, first");
    std::visit([this](const auto& content) { handle(content); }, *message);
  }

  void handle(const Hello& hello) {
    incarnation_ = hello.incarnation;
    connection_->limit_rate(std::max(hello.bytes_per_second, least_reply_rate));
  }

  void handle(const Ping& ping) {
    if (ping.status) shared_.sink.hear(probe_, *incarnation_, *ping.status);
    PublishedDirectory& directory = shared_.directory;
    directory.refresh(shared_.sink);
    reply(
        pack(link_format, CollectorMessage(Pong{shared_.loop.wall_now(), directory.digest, directory.message.size()})));
  }

  void handle(const DirectoryRequest& /*request*/) {
    if (!shared_.directory.message.empty()) reply(shared_.directory.message);
  }

  void handle(const Chunk& chunk) {
    if (static_cast<size_t>(chunk.channel) >= channel_count) return expel("it used an unknown channel");
    Inflow& inflow = inflows_.at(static_cast<size_t>(chunk.channel));
    if (inflow.partial.size() + chunk.bytes.size() > largest_report_bytes) return expel("a report is too long");
    inflow.partial.insert(inflow.partial.end(), chunk.bytes.view().begin(), chunk.bytes.view().end());
    if (!chunk.last) return;
    unanswered_bytes_ += inflow.partial.size();
    if (++unanswered_reports_ > most_unanswered_reports || unanswered_bytes_ > most_unanswered_bytes) {
      return expel("it sent too much without waiting for answers");
    }
    inflow.whole.emplace_back(std::exchange(inflow.partial, {}));
    if (inflow.whole.size() == 1) decode_next(inflow);
  }

  void decode_next(Inflow& inflow) {
    if (!inflow.decoder) inflow.decoder = std::make_shared<WireDecoder>();
    shared_.loop.compute(
        Pool::compute, [decoder = inflow.decoder, bytes = inflow.whole.front()] { return decoder->decode(bytes); },
        [weak = weak_from_this(), &inflow](Result<Report> report) {
          const auto self = weak.lock();
          if (!self || !self->connection_) return;
          if (!report) return self->expel(report.error().message);
          const size_t size = inflow.whole.front().size();
          inflow.whole.pop_front();
          if (!inflow.whole.empty()) self->decode_next(inflow);
          self->save(std::move(*report), size);
        });
  }

  void save(Report report, size_t size) {
    const auto* gap = std::get_if<Gap>(&report);
    if ((gap != nullptr ? gap->probe : std::get<Batch>(report).header.probe) != probe_) {
      return expel("it sent a report in another probe's name");
    }
    const SlotRange slots = slots_of(report);
    auto answer = [weak = weak_from_this(), slots, size](const Result<>& outcome) {
      const auto self = weak.lock();
      if (!self || !self->connection_) return;
      --self->unanswered_reports_;
      self->unanswered_bytes_ -= size;
      Receipt receipt{slots, outcome ? std::nullopt : std::optional(outcome.error().message)};
      self->reply(pack(link_format, CollectorMessage(std::move(receipt))));
    };
    if (const Nanos ahead = start_of(due_slot(slots)) - shared_.loop.wall_now(); ahead > future_tolerance) {
      return answer(fail("the report lies {} s in this collector's future", ahead / 1s));
    }
    shared_.sink.save(std::move(report), std::move(answer));
  }

  void reply(SharedBytes message) {
    if (connection_->queued_bytes() > most_unread_reply_bytes) return expel("it does not read its replies");
    connection_->send(std::move(message));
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
  std::array<Inflow, channel_count> inflows_;
  size_t unanswered_reports_ = 0;
  size_t unanswered_bytes_ = 0;
};

}  // namespace

struct ReportServer::State {
  void sweep() {
    for (auto& [name, of_probe] : sessions)
      std::erase_if(of_probe, [](const auto& session) { return session->over(); });
    std::erase_if(sessions, [](const auto& entry) { return entry.second.empty(); });
    sweep_timer = shared.loop.after(1s, [this] { sweep(); });
  }

  Shared shared;
  std::map<std::string, std::deque<std::shared_ptr<Session>>> sessions;  // By probe, oldest first.
  Timer sweep_timer;
};

ReportServer::ReportServer(Loop& loop, ReportSink& sink) : state_(std::make_unique<State>(State{{loop, sink}})) {}
ReportServer::~ReportServer() = default;

void ReportServer::serve(std::unique_ptr<Connection> connection) {
  if (!state_->sweep_timer) state_->sweep();
  auto& of_probe = state_->sessions[connection->peer().name];
  if (of_probe.size() == most_connections_per_probe) of_probe.pop_front();
  of_probe.emplace_back(std::make_shared<Session>(state_->shared, std::move(connection)))->start();
}

}  // namespace sojourn::batch
