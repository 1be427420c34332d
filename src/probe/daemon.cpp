#include "probe/daemon.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "io/expiry.h"
#include "io/folder_disk.h"
#include "io/tls_context.h"
#include "io/tls_transport.h"
#include "probe/orders.h"

namespace sojourn::probe {
namespace {

constexpr Nanos read_patience = 50ms;
constexpr Nanos wait_for_room = 2ms;

Result<> capture(const std::stop_token& stop, packet::CaptureSource& source, Probe& probe) {
  bool snap_is_short = false;
  while (!stop.stop_requested()) {
    if (source.kind() == packet::CaptureKind::file && !probe.has_room()) {
      std::this_thread::sleep_for(wait_for_room);
      continue;
    }
    const auto block = source.read(read_patience);
    const HostTime now = read_host_time();
    SOJOURN_TRY(block);
    for (const std::string& warning : block->warnings) spdlog::warn(warning);
    if (packet::transport_bytes_within(block->snap_length) && !std::exchange(snap_is_short, true)) {
      spdlog::warn(
          "the snap length is only {} bytes, so longer packets match only those of probes with the same snap length; "
          "capture 160 bytes or more to match any",
          block->snap_length);
    }
    probe.consume(*block, now);
    if (block->ended) break;
    // Waking up is most of a quiet tap's cost, so frames are left to gather while no batch waits for them.
    if (const Nanos pause = source.safe_pause(); pause > 0ns && !block->frames.empty())
      std::this_thread::sleep_for(std::min(pause, probe.next_batch_due() - read_host_time().steady));
  }
  return {};
}

Result<> run(io::EventLoop& loop, Disk& disk, Transport& transport, packet::CaptureSource& source,
             DaemonSettings settings) {
  const io::Credentials credentials = io::credentials_of(settings.secrets, {Role::probe, settings.probe.name});
  Result<> outcome;
  const auto started = Probe::start(loop, disk, transport, std::move(settings.probe), [&](Result<> ending) {
    outcome = std::move(ending);
    loop.stop();
  });
  SOJOURN_TRY(started);
  Probe& probe = **started;
  const auto server = settings.serve ? settings.serve(loop, probe) : nullptr;
  if (!server) {
    loop.stop();
    loop.run();  // Waits for the work that the probe has already offloaded.
    return fail(server.error());
  }

  const io::ExpiryWatch expiry_watch(loop, {credentials},
                                     [&](const io::Expiry& expiry) { probe.note_certificate(expiry.at); });
  Result<> captured;
  std::jthread capturer([&](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "capture");
    captured = capture(stop, source, probe);
    if (captured) return;
    spdlog::error("{}; sending what was read before that", captured.error().message);
    if (source.kind() == packet::CaptureKind::interface) return loop.post([&] { probe.stop(); });
    probe.consume({.ended = true}, read_host_time());
  });
  loop.on_shutdown_signal([&] {
    capturer.request_stop();
    probe.stop();
  });
  loop.run();
  capturer.request_stop();
  capturer.join();
  return captured ? outcome : captured;
}

Result<std::unique_ptr<packet::CaptureSource>> open_input(const DaemonSettings& settings) {
  if (settings.tap.interfaces.empty()) return packet::open_capture(settings.file);
  auto tap = packet::open_tap(settings.tap);
  SOJOURN_TRY(tap);
  for (const std::string& method : tap->methods) spdlog::info(method);
  return std::move(tap->source);
}

}  // namespace

Result<> run_daemon(DaemonSettings settings) {
  ProbeSettings& probe = settings.probe;
  SOJOURN_TRY(check_settings(probe));
  io::EventLoop loop(1);
  const Identity self{Role::probe, probe.name};
  const auto segment_size = std::make_shared<io::SegmentSize>();
  probe.link_warning = std::bind_front(&io::SegmentSize::warning, segment_size);
  const auto transport = io::open_tls_transport(loop, settings.secrets, self, {}, io::Dates::ignored, segment_size);
  SOJOURN_TRY(transport);
  const auto secret = io::load_hash_secret(settings.secrets);
  SOJOURN_TRY(secret);
  const auto disk = io::open_folder(settings.data_dir);
  SOJOURN_TRY(disk);
  // A tap's traffic cannot be had again, so a probe that was once let in spools until its certificate is renewed.
  if (!has_had_orders(**disk)) SOJOURN_TRY(io::make_tls_context(io::credentials_of(settings.secrets, self)));
  auto opened = open_input(settings);
  SOJOURN_TRY(opened);
  packet::CaptureSource& source = **opened;
  probe.secret = *secret;
  probe.resolve = resolve_host;
  probe.capture = source.kind();
  probe.may_use_thread = probe.capture != packet::CaptureKind::file;
  // A large file takes long to look through, and until the probe has said hello, collectors do not wait for it.
  if (probe.capture == packet::CaptureKind::file) probe.file_begins = packet::first_stamp_of(settings.file);
  return run(loop, **disk, **transport, source, std::move(settings));
}

}  // namespace sojourn::probe
