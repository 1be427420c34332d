#include "demo/readers.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>

#include "demo/real_time.h"
#include "demo/usage.h"
#include "emulator/check/truth.h"

namespace sojourn::demo {
namespace {

using emulator::Emulation;
using emulator::in_seconds;

constexpr Nanos request_timeout = 4s;
constexpr Nanos retry_pause = 50ms;

struct Reader {
  const Emulation& emulation;
  ClusterClient client;
  Record& record;
  ReadFigures& figures;
  std::atomic<Nanos>& last_row_at;
  std::stop_token stop;

  void pause(Nanos length) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
  }

  void note(const Error& error) {
    ++figures.failures;
    figures.last_failure = error.message;
    pause(retry_pause);
  }
};

class Follower {
 public:
  Follower(Reader& reader, size_t site) : reader_(reader), site_(site) {
    for (const emulator::Site& other : reader.emulation.sites())
      site_numbers_.emplace(other.name, site_numbers_.size());
  }

  void run() {
    std::optional<std::string> cursor;
    for (bool more = true; more;) {
      const bool stopping = reader_.stop.stop_requested();
      api::Target target("/api/v1/stream");
      target.add("kind", "path").add("start", seconds_of(reader_.emulation).begin).add("wait", stopping ? 0 : 1);
      target.add("src_site", reader_.emulation.sites()[site_].name);
      if (cursor) target.add("cursor", *cursor);
      const Result<api::Page> page = reader_.client.get_page(target);
      more = !stopping || (page && !page->rows.empty());
      if (!page) {
        reader_.note(page.error());
        continue;
      }
      cursor = page->next;
      if (!page->rows.empty()) take(page->rows);
      if (!page->unavailable.empty()) reader_.note({"unavailable: " + page->unavailable.front().text});
    }
  }

 private:
  void take(const std::vector<results::Row>& rows) {
    const double now = in_seconds(time_into(reader_.emulation));
    const auto is_of_the_run = [end = seconds_of(reader_.emulation).end](const results::Row& row) {
      return row.time < end;
    };
    if (std::ranges::any_of(rows, is_of_the_run)) reader_.last_row_at = wall_now();
    std::vector<Arrival>& arrivals = reader_.figures.arrivals;
    const size_t known = arrivals.size();
    for (const results::Row& row : rows) {
      const auto second = static_cast<int32_t>(row.time - reader_.emulation.start());
      const uint16_t dst = site_numbers_[row.dst_site];
      const auto [group, is_new] = groups_.try_emplace({second, dst, row.segment}, arrivals.size());
      if (is_new)
        arrivals.push_back({second, static_cast<float>(now - second - 1), static_cast<uint16_t>(site_), dst, true});
      if (group->second < known) {
        reader_.record.report(
            emulator::Fault::final_changed,
            fmt::format("a row from {} to {} at {} came after its second was final", row.from, row.dst_site, row.time));
      }
      const bool degraded = row.delay && row.delay->degraded();
      if (degraded || row.lost > 0 || !row.unknown_because.empty()) arrivals[group->second].tidy = false;
    }
    reader_.record.observe(rows, reader_.client.url());
  }

  Reader& reader_;
  size_t site_;
  std::map<std::string, uint16_t> site_numbers_;
  boost::unordered_flat_map<std::tuple<int32_t, uint16_t, results::Segment>, size_t> groups_;
};

struct Poll {
  const char* name;
  Nanos interval;
  Result<> (*ask)(Reader& reader, Second now, size_t round);
};

Result<> ask_latest_rows(Reader& reader, Second now, size_t round) {
  const std::vector<emulator::Site>& sites = reader.emulation.sites();
  api::Target target("/api/v1/paths");
  target.add("start", std::max(now - 4, reader.emulation.start()))
      .add("end", now + 1)
      .add("src_site", sites[round % sites.size()].name);
  return reader.client.get_page(target).map(
      [&](const api::Page& page) { reader.record.observe(page.rows, reader.client.url()); });
}

Result<> ask_matrix(Reader& reader, Second /*now*/, size_t /*round*/) {
  return reader.client.get(api::Target("/api/v1/matrix")).map([](const std::string&) {});
}

Result<> ask_worst_flows(Reader& reader, Second now, size_t /*round*/) {
  api::Target target("/api/v1/flows");
  target.add("start", now - 60)
      .add("end", now)
      .add("step", "all")
      .add("segment", "wan")
      .add("order", "loss")
      .add("limit", 100);
  return reader.client.get(target).map([](const std::string&) {});
}

constexpr std::array polls{Poll{"a site's last 5 s", 1s, ask_latest_rows}, Poll{"the matrix", 1s, ask_matrix},
                           Poll{"the minute's worst 100 flows", 10s, ask_worst_flows}};

void keep_polling(Reader& reader, size_t number) {
  const Poll& poll = polls[number % polls.size()];
  reader.pause(-time_into(reader.emulation) + poll.interval * (number * 37 % 100) / 100);
  for (size_t round = number; !reader.stop.stop_requested(); ++round) {
    const Nanos asked = wall_now();
    const Result<> answer = poll.ask(reader, asked / 1s, round);
    reader.figures.poll_seconds[poll.name].push_back(static_cast<float>(in_seconds(wall_now() - asked)));
    if (!answer) reader.note(answer.error());
    reader.pause(asked + poll.interval - wall_now());
  }
}

}  // namespace

Readers::Readers(const emulator::EmulationPtr& emulation, const Apis& apis, size_t count, Record& record)
    : figures_(count) {
  const size_t followers = count - count / 5;
  for (size_t number = 0; number < count; ++number) {
    threads_.emplace_back([=, this, &record](const std::stop_token& stop) {
      // Pollers of one kind are spread over the collectors.
      const size_t first_collector = number < followers ? number : (number - followers) / polls.size();
      Reader reader{*emulation,   ClusterClient(apis, first_collector, request_timeout),
                    record,       figures_[number],
                    last_row_at_, stop};
      if (number < followers) {
        Follower(reader, number % emulation->sites().size()).run();
      } else {
        keep_polling(reader, number - followers);
      }
      reader.figures.cpu = cpu_of(pthread_self());
    });
  }
}

Nanos Readers::idle_for() const { return wall_now() - last_row_at_.load(); }

ReadFigures Readers::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  ReadFigures total;
  for (const ReadFigures& own : figures_) {
    total.arrivals.insert(total.arrivals.end(), own.arrivals.begin(), own.arrivals.end());
    for (const auto& [name, seconds] : own.poll_seconds)
      std::ranges::copy(seconds, std::back_inserter(total.poll_seconds[name]));
    total.failures += own.failures;
    if (own.failures > 0) total.last_failure = own.last_failure;
    total.cpu += own.cpu;
  }
  return total;
}

}  // namespace sojourn::demo
