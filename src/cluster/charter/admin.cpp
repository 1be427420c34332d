#include "cluster/charter/admin.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos reply_limit = 4s;
constexpr Nanos pause = 250ms;
constexpr size_t largest_reply_bytes = 256 << 20;

/// Kept alive by its pending time-out.
struct Errand {
  Loop& loop;
  Transport& transport;
  std::vector<Member> collectors;
  Order order;
  Nanos patience;
  std::function<void(const std::string&)> progress;
  std::function<void(Result<std::string>)> done;

  std::weak_ptr<Errand> itself;
  Nanos deadline{};
  size_t next = 0;
  size_t distrusted = 0;
  size_t tries_past_deadline = 0;  // Dead collectors may have used up the time of one that would answer.
  uint64_t attempt = 0;
  bool unanswered = false;
  std::string stage;
  std::string cause;
  std::unique_ptr<Connection> connection;

  void ask() {
    const Member& collector = collectors[next % collectors.size()];
    const auto unreached = [this, collector, attempt = ++attempt](const std::string& why) {
      if (attempt != this->attempt) return;
      distrusted += connection->distrusted() ? 1 : 0;
      if (cause.empty() || connection->distrusted())
        cause = fmt::format("cannot reach {} at {}: {}", collector.name, format_endpoint(collector.address), why);
      conclude({Outcome::Kind::try_another, {}});
    };
    connection = transport.connect(collector);
    unanswered = false;
    connection->start({.on_open = [this] { unanswered = true; },
                       .on_message =
                           [this](const SharedBytes& bytes) {
                             unanswered = false;
                             const auto outcome = unpack<Outcome>(admin_format, bytes);
                             conclude(outcome ? *outcome : Outcome{Outcome::Kind::refused, outcome.error().message});
                           },
                       .on_close = [unreached](const Error& error) { unreached(error.message); },
                       .largest_message = largest_reply_bytes});
    connection->send(pack(admin_format, order));
    const bool is_bulky = std::holds_alternative<FetchBlock>(order) || std::holds_alternative<FetchHistory>(order);
    loop.schedule(is_bulky ? longest_order : reply_limit,
                  [self = itself.lock(), unreached] { unreached("no answer"); });
  }

  void conclude(const Outcome& outcome) {
    // A collector that did not answer may have taken the order all the same.
    if (auto* change = std::get_if<order::ChangeMembers>(&order))
      change->resumed |= outcome.kind == Outcome::Kind::under_way || unanswered;
    ++attempt;
    connection = nullptr;
    if (outcome.kind == Outcome::Kind::done) return done(outcome.message);
    if (outcome.kind == Outcome::Kind::refused) return done(fail("{}", outcome.message));
    if (outcome.kind == Outcome::Kind::under_way) {
      deadline = loop.steady_now() + patience;
      if (std::exchange(stage, outcome.message) != outcome.message) progress(stage);
    } else {
      ++next;
      if (!outcome.message.empty()) cause = outcome.message;
      const bool out_of_time = loop.steady_now() >= deadline && ++tries_past_deadline >= collectors.size();
      if (out_of_time || distrusted >= collectors.size()) return done(fail("{}", cause));
    }
    const bool round_over = outcome.kind == Outcome::Kind::under_way || next % collectors.size() == 0;
    loop.schedule(round_over ? pause : 0ns, [self = itself.lock()] { self->ask(); });
  }
};

}  // namespace

void give_order(Loop& loop, Transport& transport, std::vector<Member> collectors, const Order& order, Nanos patience,
                std::function<void(const std::string&)> progress, std::function<void(Result<std::string>)> done) {
  const auto errand = std::make_shared<Errand>(
      Errand{loop, transport, std::move(collectors), order, patience, std::move(progress), std::move(done)});
  errand->itself = errand;
  errand->deadline = loop.steady_now() + patience;
  errand->ask();
}

}  // namespace sojourn::cluster
