#include "cluster/orders/admin.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos reply_limit = 4s;
constexpr Nanos pause = 250ms;
constexpr size_t largest_reply_bytes = 256 << 20;
constexpr size_t most_orders_at_once = 24;
constexpr Nanos quick_reply = 3s;

/// Kept alive by its pending time-out.
struct OrderErrand {
  Loop& loop;
  Transport& transport;
  std::vector<Member> collectors;
  Order order;
  Nanos patience;
  std::function<void(const std::string&)> progress;
  std::function<void(Result<std::string>)> done;

  std::weak_ptr<OrderErrand> itself;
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

struct Round {
  Loop& loop;
  Transport& transport;
  Orders orders;
  std::function<void(Replies)> done;
  Replies replies;
  size_t given = 0;
  size_t answered = 0;
  size_t at_once = 1;
};

/// A bulky reply takes about ten round trips, so one at a time would leave a long link idle. Many at a time would
/// all run out of time on a thin one.
void give_more(const std::shared_ptr<Round>& round) {
  if (round->answered == round->orders.size()) return round->done(std::move(round->replies));
  for (; round->given < std::min(round->orders.size(), round->answered + round->at_once); ++round->given) {
    auto note = [round, index = round->given, began = round->loop.steady_now()](Result<std::string> reply) {
      round->replies[index] = std::move(reply);
      ++round->answered;
      const bool was_quick = round->loop.steady_now() - began < quick_reply;
      round->at_once = std::clamp<size_t>(was_quick ? round->at_once + 3 : round->at_once / 2, 1, most_orders_at_once);
      give_more(round);
    };
    const auto& [collector, order] = round->orders[round->given];
    give_order(
        round->loop, round->transport, {collector}, order, 0s, [](const std::string&) {}, std::move(note));
  }
}

}  // namespace

void give_order(Loop& loop, Transport& transport, std::vector<Member> collectors, const Order& order, Nanos patience,
                std::function<void(const std::string&)> progress, std::function<void(Result<std::string>)> done) {
  const auto errand = std::make_shared<OrderErrand>(
      OrderErrand{loop, transport, std::move(collectors), order, patience, std::move(progress), std::move(done)});
  errand->itself = errand;
  errand->deadline = loop.steady_now() + patience;
  errand->ask();
}

void give_orders(Loop& loop, Transport& transport, Orders orders, std::function<void(Replies)> done) {
  Replies replies(orders.size());
  give_more(std::make_shared<Round>(Round{loop, transport, std::move(orders), std::move(done), std::move(replies)}));
}

}  // namespace sojourn::cluster
