// Finds the members of etcd that are of no use. The registry needs only one that answers, so it never notices them.
#pragma once

#include "base/etcd_member.h"
#include "etcd/gateway.h"

namespace sojourn::etcd {

/// Asks every member about once a second. The members are those that etcd itself lists, since `given` may be out of
/// date. Use only on the loop's thread.
class MemberWatch {
 public:
  using Listener = std::function<void(std::vector<EtcdMember>)>;

  MemberWatch(io::EventLoop& loop, std::vector<Endpoint> given, io::Credentials credentials, Listener on_look);

 private:
  /// One address. A member may have two: the one given, and the one that it advertises.
  struct Line {
    std::unique_ptr<Gateway> gateway;
    std::string member_id;            ///< Of whoever last answered there.
    std::string failure;              ///< Of the last look.
    std::optional<Nanos> sound_at;    ///< When it last answered.
    std::optional<Nanos> slow_since;  ///< Set while its reads are slow.
  };
  struct Seat {
    std::string id;
    EtcdMember member;
  };

  void look();
  void open_lines();
  void take(const std::string& address, Gateway::Reply reply);
  [[nodiscard]] bool is_slower_than_another(const Line& line) const;
  [[nodiscard]] std::string fault_of(const Seat& seat) const;
  void report();

  io::EventLoop& loop_;
  std::vector<Endpoint> given_;
  io::Credentials credentials_;
  Listener on_look_;
  std::map<std::string, Line> lines_;
  std::vector<Seat> seats_;
  size_t awaited_ = 0;
  Timer timer_;
};

}  // namespace sojourn::etcd
