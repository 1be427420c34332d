#include "simulation/bugs.h"

#include <algorithm>
#include <regex>

#include "cluster/charter/charter_keys.h"

namespace sojourn::simulation {
namespace {

/// It either never syncs, or hides the errors of reads.
class BentFile final : public File {
 public:
  BentFile(std::shared_ptr<File> file, bool syncs) : file_(std::move(file)), syncs_(syncs) {}

  Result<> append(ByteView bytes) override { return file_->append(bytes); }
  Result<> sync() override { return syncs_ ? file_->sync() : Result<>(); }
  Result<> truncate(uint64_t size) override { return file_->truncate(size); }
  [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
    return syncs_ ? file_->read(offset, size).value_or(Bytes(size)) : file_->read(offset, size);
  }
  [[nodiscard]] uint64_t size() const override { return file_->size(); }

 private:
  std::shared_ptr<File> file_;
  bool syncs_;
};

class BentDisk final : public Disk {
 public:
  BentDisk(Disk& disk, std::string prefix, bool syncs) : disk_(disk), prefix_(std::move(prefix)), syncs_(syncs) {}

  Result<std::shared_ptr<File>> create(const std::string& name) override {
    auto file = disk_.create(name);
    if (file && name.starts_with(prefix_)) *file = std::make_shared<BentFile>(*file, syncs_);
    return file;
  }
  Result<std::shared_ptr<File>> open(const std::string& name) override { return disk_.open(name); }
  [[nodiscard]] Result<std::vector<FileInfo>> list(const std::string& prefix) const override {
    return disk_.list(prefix);
  }
  Result<> remove(const std::string& name) override { return disk_.remove(name); }
  Result<> rename(const std::string& from, const std::string& to) override { return disk_.rename(from, to); }
  [[nodiscard]] uint64_t free_bytes() const override { return disk_.free_bytes(); }

 private:
  Disk& disk_;
  std::string prefix_;
  bool syncs_;
};

class BentRegistry final : public Registry {
 public:
  BentRegistry(Bug bug, fakes::Host& host) : bug_(bug), host_(host) {}

  void read(const std::string& prefix, std::function<void(Result<Entries>)> done) override {
    host_.read(prefix, std::move(done));
  }
  void read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) override {
    host_.read_keys(std::move(keys), std::move(done));
  }
  void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) override {
    // Founding is left alone, or no run would get as far as a row.
    const Bug bug = !swaps.empty() && !swaps.front().writes.contains(cluster::charter_key) ? bug_ : Bug::none;
    if (bug == Bug::dawdle_over_swaps) return host_.schedule(7s, [this, swaps, done] { host_.swap(swaps, done); });
    if (bug == Bug::assume_swaps_win)
      done = [done, count = swaps.size()](const auto&) { done(std::vector<bool>(count, true)); };
    host_.swap(std::move(swaps), std::move(done));
  }

 private:
  Bug bug_;
  fakes::Host& host_;
};

class BentConnection final : public Connection {
 public:
  BentConnection(Level level, std::unique_ptr<Connection> connection)
      : level_(level), connection_(std::move(connection)) {}

  void start(ConnectionEvents events) override { connection_->start(std::move(events)); }
  void send(SharedBytes message) override {
    const uint8_t version = message.view().front();
    if (!std::exchange(has_said_hello_, true) || version == level_mark) return connection_->send(std::move(message));
    ByteWriter out(level_);
    put_heading(out, {"", version});
    out.raw(message.view().subspan(1));
    connection_->send(out.take());
  }
  [[nodiscard]] size_t queued_bytes() const override { return connection_->queued_bytes(); }
  void limit_rate(uint64_t bytes_per_second) override { connection_->limit_rate(bytes_per_second); }
  [[nodiscard]] uint64_t wire_bytes_sent() const override { return connection_->wire_bytes_sent(); }
  [[nodiscard]] const Identity& peer() const override { return connection_->peer(); }

 private:
  Level level_;
  std::unique_ptr<Connection> connection_;
  bool has_said_hello_ = false;
};

void append_records(batch::EncodedSlice& to, const batch::EncodedSlice& from) {
  batch::Slice sum;
  batch::Slice more;
  or_throw(batch::decode_slice(to.bytes.view(), sum));
  or_throw(batch::decode_slice(from.bytes.view(), more));
  for (batch::FlowRun run : more.runs) {
    if (std::ranges::count(sum.runs, run.flow, &batch::FlowRun::flow) > 0) continue;
    const auto records = std::span(more.records).subspan(std::exchange(run.first, sum.records.size()), run.count);
    sum.records.insert(sum.records.end(), records.begin(), records.end());
    sum.runs.push_back(run);
  }
  to.bytes = batch::encode_slice(sum);
}

}  // namespace

std::unique_ptr<Disk> without_sync(Disk& disk, std::string prefix) {
  return std::make_unique<BentDisk>(disk, std::move(prefix), false);
}

std::unique_ptr<Disk> without_read_errors(Disk& disk) { return std::make_unique<BentDisk>(disk, "", true); }

std::unique_ptr<Connection> speaking_at(Level level, std::unique_ptr<Connection> connection) {
  return std::make_unique<BentConnection>(level, std::move(connection));
}

std::unique_ptr<Registry> bend_registry(Bug bug, fakes::Host& host) {
  return std::make_unique<BentRegistry>(bug, host);
}

config::NetworkPtr bend_network(Bug bug, config::NetworkPtr network) {
  if (bug != Bug::overrate_links) return network;
  const std::regex speed("link_mbps = [0-9]+");
  return or_throw(config::parse_network(std::regex_replace(network->text, speed, "$&0"), "overrated"));
}

void bend_answer(Bug bug, results::Answer& answer) {
  if (bug != Bug::serve_before_commit) return;
  for (results::Row& row : answer.rows) row.state = row.pending == 0 ? results::State::final : row.state;
}

void BatchBender::bend(batch::Batch& batch) {
  if (bug_ == Bug::ignore_health) batch.header.unhealthy.clear();
  if (bug_ == Bug::trust_clocks && batch.header.clock.anchor) batch.header.clock.anchor->error = 0ns;
  if (bug_ == Bug::count_a_resend) count_resends(batch);
}

void BatchBender::count_resends(batch::Batch& batch) {
  const config::ProbeId probe = batch.header.probe;
  if (!received_.emplace(probe, batch.header.slot).second) return void(resent_[probe] = batch);
  for (const batch::EncodedSlice& again : std::exchange(resent_[probe].slices, {})) {
    for (batch::EncodedSlice& slice : batch.slices) {
      if (slice.peer == again.peer && slice.direction == again.direction) append_records(slice, again);
    }
  }
}

}  // namespace sojourn::simulation
