// The links to the other collectors. Each collector dials every other and speaks only on the connections that it
// dialled. All that bears on safety goes in order over one of them. Input, blocks and answers have their own, so that
// none queues behind another, and no queue can make a busy collector look dead.
#pragma once

#include <deque>

#include "cluster/charter/agreement.h"
#include "cluster/peers/clock_vote.h"
#include "cluster/peers/messages.h"

namespace sojourn::cluster {

/// Lives as long as the collector, even after it has left the cluster.
struct Peer {
  std::string name;
  ShardSet shards = 0;  ///< Those that it is a replica of.
  ZoneNumber zone = 0;
  Levels levels;  ///< Of its release, while it is reachable.
  bool reachable = false;
  Nanos reachable_at{};  ///< The last time it was, or when this collector first knew of it.
  Nanos reachable_since{};
  /// On our steady clock: everything that it had said by then has arrived.
  Nanos heard_through{};
  Nanos steady_to_wall{};  ///< Its Unix time is at least our steady clock plus this.
  PeerClock clock;
  Condition condition;
  store::Inventory inventory;
  Book saved_runs;  ///< What the list of runs on its disk holds.
  std::string problem;

  /// Reachable for long enough that each side has found out what it missed.
  [[nodiscard]] bool is_steady(Nanos now) const { return reachable && now - reachable_since > 1500ms; }
};

class Peers {
 public:
  Peers(Loop& loop, Transport& transport, Agreement& agreement, MemoryBudget budget);
  ~Peers();

  /// The other members.
  [[nodiscard]] const std::vector<Peer*>& all() const { return members_; }
  /// Null for this collector, and for one that is no member.
  [[nodiscard]] Peer* find(const std::string& name) const;
  /// This collector's.
  [[nodiscard]] ZoneNumber zone() const { return zone_; }
  [[nodiscard]] const Condition& condition() const { return condition_; }
  void set_condition(const Condition& condition);
  [[nodiscard]] const ClockVote& clock_vote() const { return clock_vote_; }
  /// Unix time: this machine's, unless the peers in reach outvote it.
  [[nodiscard]] Nanos wall_now() const { return clock_vote_.agreed_time(loop_.steady_now(), loop_.wall_now()); }

  /// `connection` has not been started, and its peer is a collector.
  void accept(std::unique_ptr<Connection> connection);

  /// Lost if there is no connection. The next one starts with a greeting.
  void send(Peer& peer, Body body) { transmit(peer, {0, false, std::move(body)}); }
  void send(std::span<Peer* const> peers, Body body) { transmit(peers, {0, false, std::move(body)}); }
  void broadcast(Body body) { send(members_, std::move(body)); }
  /// For a message of the control connection that can wait for the next, which a beat brings within 100 ms.
  void send_with_next(std::span<Peer* const> peers, Body body);
  /// So much is queued that data which the peer can fetch later should be left out.
  [[nodiscard]] bool congested(const Peer& peer) const;
  /// Asks every peer for an echo. Once its heard_through reaches the time returned, all that it knew now is known here.
  Nanos sound();

  /// `done` gets nothing if the peer becomes unreachable, or `limit` passes.
  template <typename Request>
  void call(Peer& peer, Request request, Nanos limit,
            std::function<void(std::optional<typename Request::Reply>)> done) {
    start_call(peer, std::move(request), limit, [done = std::move(done)](Body* reply) {
      auto* typed = std::get_if<typename Request::Reply>(reply);
      typed != nullptr ? done(std::move(*typed)) : done(std::nullopt);
    });
  }

  template <typename Content>
  void on(std::function<void(Peer&, Content)> handler) {
    handlers_[Body(Content{}).index()] = [handler = std::move(handler)](Peer& peer, Message message) {
      handler(peer, std::get<Content>(std::move(message.body)));
    };
  }

  template <typename Request>
  using Respond = std::function<void(typename Request::Reply)>;

  template <typename Request>
  void serve(std::function<void(Request, Respond<Request>)> handler) {
    handlers_[Body(Request{}).index()] = [this, handler = std::move(handler)](Peer& peer, Message message) {
      handler(std::get<Request>(std::move(message.body)),
              [this, &peer, call = message.call](typename Request::Reply reply) {
                transmit(peer, {call, true, std::move(reply)});
              });
    };
  }

  /// `greet` sends a peer what it must know before the first beat of a new connection.
  void greet_with(std::function<void(Peer&)> greet) { greetings_.push_back(std::move(greet)); }

  Signal on_change;  ///< A peer's reachability or condition.
  Signal on_echo;

 private:
  struct Link;
  struct Stream;
  struct Call {
    const Peer* peer = nullptr;
    std::function<void(Body*)> done;
    Timer limit;
  };

  void follow_charter();
  void tick();
  void dial(Link& link);
  void hang_up(Link& link);
  [[nodiscard]] SharedBytes own_hello(size_t stream) const;
  [[nodiscard]] Result<Message> decode(const SharedBytes& bytes) const;
  [[nodiscard]] Result<> check_levels(const Hello& hello) const;
  void greet(Link& link, size_t stream);
  void beat(Link& link, bool urgent);
  void tell_news(Link& link, Stream& stream);
  void transmit(Peer& peer, const Message& message) { transmit(std::array{&peer}, message); }
  void transmit(std::span<Peer* const> peers, const Message& message);
  void put(Link& link, Stream& stream, const SharedBytes& encoded);
  void note_answer(Link& link, const SharedBytes& bytes);
  void hear_stranger(std::unique_ptr<Connection> connection);
  void adopt(Link& link, Connection* connection, const SharedBytes& bytes);
  void receive(Link& link, const SharedBytes& bytes);
  void receive(Link& link, const Hello& hello);
  void receive(Link& link, const Beat& beat);
  void refuse(Link& link, const std::string& problem);
  void hold_clock_vote();
  void judge_reach(Link& link);
  void start_call(Peer& peer, Body request, Nanos limit, std::function<void(Body*)> done);
  void finish_call(uint64_t call, Body* reply);

  Loop& loop_;
  Transport& transport_;
  Agreement& agreement_;
  MemoryBudget budget_;
  uint64_t session_;
  uint64_t last_call_;
  uint64_t arrangements_ = 0;  // Counts the changes of the charter and of placements.
  Nanos last_beat_{};
  int beats_with_one_peer_ = 0;
  bool hearing_news_ = false;
  ZoneNumber zone_ = 0;
  ClockVote clock_vote_;
  Condition condition_;
  std::map<std::string, std::unique_ptr<Link>> links_;
  std::vector<Peer*> members_;
  std::deque<std::unique_ptr<Connection>> strangers_;
  std::map<uint64_t, Call> calls_;
  std::array<std::function<void(Peer&, Message)>, std::variant_size_v<Body>> handlers_;
  std::vector<std::function<void(Peer&)>> greetings_;
  Paced announce_;
};

}  // namespace sojourn::cluster
