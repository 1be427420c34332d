// Takes the leadership from a member that is sick and not dead.
//
// etcd replaces a leader only when its heartbeats stop. They are small and touch no disk, so a leader whose large
// packets are dropped, or whose disk is slow, leads on while every write waits. Only its own machine can move it.
#pragma once

#include "etcd/gateway.h"

namespace sojourn::etcd {

/// Times a write through the member twice a second while that leads. Use only on the loop's thread.
class LeaderWatch {
 public:
  /// `gateway` reaches only this member. `freeze` stops its process for the time given, which forces an election.
  LeaderWatch(Loop& loop, std::unique_ptr<Gateway> gateway, std::filesystem::path data_dir,
              std::function<void(Nanos)> freeze);

 private:
  void look();
  void look_after(Nanos pause);
  void note_answer(Nanos asked_at);
  void note_failure();
  /// Blocks.
  [[nodiscard]] bool has_a_slow_disk() const;
  void hand_over();
  void rest();

  Loop& loop_;
  std::unique_ptr<Gateway> gateway_;
  std::filesystem::path data_dir_;
  std::function<void(Nanos)> freeze_;
  bool leads_ = false;  // When it last said.
  Nanos quick_at_{};    // When a write was last quick, or the member did not lead.
  std::optional<Nanos> failing_since_;
  int failures_ = 0;
  Timer timer_;
};

}  // namespace sojourn::etcd
