#include "simulation/readers.h"

#include <spdlog/spdlog.h>

namespace sojourn::simulation {
namespace {

constexpr uint32_t no_limit = 1'000'000;
constexpr Nanos follower_patience = 2s;

/// A collector that is short of memory cuts its pages. Together they must pass every check of a whole answer.
void read_all_pages(cluster::Collector& collector, results::Query query,
                    const std::function<void(results::Answer)>& done, results::Answer all) {
  if (all.next.empty()) return done(std::move(all));
  query.cursor = all.next;
  collector.query(query, [&collector, query, done, all = std::move(all)](results::Answer page) mutable {
    all.next = page.next;
    results::append_page(all, std::move(page));
    read_all_pages(collector, query, done, std::move(all));
  });
}

}  // namespace

Readers::Readers(Stage& stage, Collectors& collectors, History& history)
    : stage_(stage), collectors_(collectors), history_(history) {
  // Requests come in bursts, since a stale answer shows only right after a fresh one.
  stage.repeat([this] { return dice_.between(1ms, dice_.one_in(2) ? 30ms : 700ms); }, [this] { browse(); });
  stage.repeat([] { return 400ms; }, [this] { follow(); });
  if (stage.plan.mode == Mode::expiring) stage.repeat([] { return 3s; }, [this] { save_flows(); });
}

void Readers::ask(CollectorMachine& machine, results::Query query, Done done) {
  if (machine.host() == nullptr) return;
  query.limit = no_limit;
  auto on_answer = [this, &machine, query, asked_at = stage_.world.now(),
                    done = std::move(done)](results::Answer answer) {
    spdlog::trace("asked at {} for {} to {}: {} rows; unavailable: {}", run_time(asked_at), query.start % 1000,
                  query.end % 1000, answer.rows.size(), fmt::join(answer.unavailable, "; "));
    bend_answer(stage_.bug, answer);
    if (!answer.next.empty()) throw std::runtime_error("an answer that is far below its limit has a next page");
    if (query.step == 1) history_.observe(machine.name(), query, asked_at, answer);
    if (query.step > 1 && query.kind == results::RowKind::path) history_.observe_roll_up(machine.name(), answer);
    done(std::move(answer));
  };
  machine.host()->post([collector = machine.collector(), query = std::move(query), on_answer = std::move(on_answer),
                        may_be_cut = stage_.squeeze == Squeeze::memory] {
    if (!may_be_cut) return collector->query(query, on_answer);
    collector->query(query,
                     [=](results::Answer first) { read_all_pages(*collector, query, on_answer, std::move(first)); });
  });
}

results::Query Readers::draw_query() {
  const Second now = stage_.world.now() / 1s;
  const Second first = stage_.plan.seconds().begin;
  results::Query query{.start = now - 6, .end = now + 1};
  if (dice_.one_in(3)) {
    query.start = first + static_cast<Second>(dice_.below(std::max<Second>(now - first, 1)));
    query.end = query.start + 5;
  }
  query.start = std::clamp(query.start, first, stage_.plan.seconds().end - 1);
  query.end = std::clamp(query.end, query.start + 1, stage_.plan.seconds().end);
  if (dice_.one_in(10)) {
    query.step = dice_.choose({2U, 5U});
    return query;
  }
  if (dice_.one_in(6)) query.kind = results::RowKind::flow;
  if (dice_.one_in(6)) query.state = dice_.choose({results::State::final, results::State::provisional});
  if (dice_.one_in(2)) query.segment = results::Segment::wan;
  if (dice_.one_in(6) || query.kind == results::RowKind::flow) {
    const emulator::Route& route = dice_.pick(stage_.plan.emulation->routes());
    query.src_site = emulator::site_name(route.src);
    query.dst_site = emulator::site_name(route.dst);
  }
  return query;
}

void Readers::browse() {
  CollectorMachine& machine = dice_.pick(collectors_);
  ask(machine, draw_query(), [](const results::Answer&) {});
}

/// The follower takes only paths, and the audit needs the flows too.
void Readers::save_flows() {
  const Second now = stage_.world.now() / 1s;
  const Second start = std::max(now - stage_.plan.network->retention.flow_seconds / 1s, stage_.plan.seconds().begin);
  const Second end = std::min(now, stage_.plan.seconds().end);
  if (start < end)
    ask(dice_.pick(collectors_), {.kind = results::RowKind::flow, .start = start, .end = end},
        [](const results::Answer&) {});
}

void Readers::follow() {
  CollectorMachine& machine = dice_.pick(collectors_);
  if (stage_.world.now() < follow_again_at_ || machine.host() == nullptr) return;
  // Like a real client it moves on from one that failed it, or bad luck would pass for a late row.
  if (&machine == unhelpful_ && stage_.members.size() > 2) return;
  unhelpful_ = &machine;
  follow_again_at_ = stage_.world.now() + follower_patience;
  const SlotRange seconds = stage_.plan.seconds();
  ask(machine, {.start = seconds.begin, .end = seconds.end, .after = heights_},
      [this, &machine, follow = ++follows_](results::Answer answer) {
        if (follow != follows_) return;
        follow_again_at_ = {};
        if (answer.unavailable.empty()) unhelpful_ = nullptr;
        for (const auto& [shard, height] : answer.heights) heights_[shard] = height;
        for (const auto& [key, rows] : group(std::move(answer.rows))) {
          if (!streamed_.insert(key).second)
            stage_.report(Promise::counts_once, fmt::format("{} streamed {} again", machine.name(), describe(key)));
        }
      });
}

}  // namespace sojourn::simulation
