// Real collectors in a simulated world, fed by scripted probes whose traffic follows from arithmetic.
#pragma once

#include <set>

#include "cluster/collector.h"
#include "cluster/orders/admin.h"
#include "fakes/fake_disk.h"
#include "fakes/world.h"

namespace sojourn::cluster {

inline constexpr Second rig_start = std::chrono::duration_cast<std::chrono::seconds>(fakes::World::start).count();

/// Sites s0, s1 and so on, each with the probes sN-e and sN-h.
[[nodiscard]] std::string network_text(int sites);

/// Enough to have joins dropped, and not enough to count as overload.
struct FullMemory final : MemoryGauge {
  [[nodiscard]] size_t resident_bytes() const override { return size_t{962} << 20; }
  void give_back() override {}
};

class Rig {
 public:
  struct Server {
    std::unique_ptr<fakes::FakeDisk> disk = std::make_unique<fakes::FakeDisk>();
    Levels levels = levels_of_this_release();  ///< For its next start.
    MemoryGauge* gauge = nullptr;              ///< Likewise.
    fakes::Host* host = nullptr;
    std::unique_ptr<Collector> collector;  ///< Null while it is down.
  };

  /// Keeps each report until it is acknowledged, and tries one collector after another.
  struct Probe {
    int site = 0;
    bool edge = false;
    uint64_t incarnation = 1;
    uint64_t origin = 0;
    Nanos started{};    ///< When its run began, if that was before it was first heard.
    bool live = false;  ///< It makes a batch as each slot ends.
    bool cut = false;
    uint64_t network_version = 0;
    uint32_t addresses = 0;
    uint32_t roster = 0;
    Levels levels = levels_of_this_release();
    batch::Pin pin;
    std::optional<batch::Milestone> milestone;  ///< If it has one, it keeps the furthest, as a real probe does.
    batch::Recollection recollection;
    Nanos axis_error = 25us;
    Slot lag = 0;  ///< It holds each report back for this many slots.
    std::map<std::pair<Slot, uint64_t>, std::pair<batch::Report, Nanos>> unacknowledged;  ///< With when to send it.
    size_t target = 0;
  };

  /// The collectors c1, c2 and so on are dealt out over the zones z1, z2 and so on.
  Rig(uint64_t seed, int collectors, int sites, int zones = 0);

  void start(const std::string& name);
  void crash(const std::string& name, bool power_loss);
  void fit_new_disk(const std::string& name) { servers[name].disk = std::make_unique<fakes::FakeDisk>(); }
  void isolate(const std::string& name, bool from_etcd);

  /// Starts a run now, on an empty disk.
  void go_live(const std::string& probe);
  void all_go_live();
  /// Its batches and status name this network file from now on.
  void follow_file(const std::string& probe, uint64_t version, const std::string& text);
  void all_follow_file(uint64_t version, const std::string& text);
  void replay(const std::string& probe, Second begin, Second end);
  void offer(const std::string& probe, batch::Report report);
  [[nodiscard]] batch::Batch batch_of(const std::string& probe, Slot slot) const;
  [[nodiscard]] size_t unacknowledged() const;

  /// Reads from a random collector again and again, and fails the test if a final row or a loss ever goes back.
  void keep_reading();
  [[nodiscard]] results::Answer ask(const std::string& name, results::Query query);
  /// The wan path rows of these seconds.
  [[nodiscard]] results::Answer paths(const std::string& name, Second begin, Second end);
  /// Empty if every path has exact final rows for these seconds, and otherwise the first fault.
  [[nodiscard]] std::string fault_in(const std::string& name, Second begin, Second end);
  /// Runs until fault_in() is empty, and returns it.
  [[nodiscard]] std::string await_final(const std::string& name, Second begin, Second end, Nanos limit);
  [[nodiscard]] Status status(const std::string& name);
  [[nodiscard]] Result<std::string> order(const Order& order);
  [[nodiscard]] bool await_settled(Nanos limit);
  [[nodiscard]] Second now() const { return second_of(slot_at(world.now())); }

  fakes::World world;
  std::map<std::string, Server> servers;
  std::map<std::string, Probe> probes;
  int sites;
  /// Whether one site sends to another in a slot. fault_in() takes it that all always do.
  std::function<bool(int, int, Slot)> sends = [](int, int, Slot) { return true; };
  /// The longest that keep_reading() has seen from a second's end until its row was final.
  Nanos worst_time_to_final{};

 private:
  void tick();
  void send(const std::string& name, Probe& probe);
  void check_history(const results::Query& query, const results::Answer& answer, Nanos asked_at);

  struct Seen {
    std::string text;  ///< Once final.
    uint64_t lost = 0;
    Nanos at{};
  };

  CollectorSettings settings_;
  Slot next_slot_;
  uint64_t reports_ = 0;
  std::map<std::tuple<Second, std::string, std::string, results::Segment>, Seen> seen_;
};

}  // namespace sojourn::cluster
