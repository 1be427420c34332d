#include "probe/doctor/doctor.h"

#include <algorithm>
#include <array>

#include "batch/link/messages.h"
#include "io/tls_transport.h"
#include "packet/interface.h"
#include "packet/sampler.h"
#include "probe/seal/clock_readings.h"
#include "probe/seal/interface_watch.h"

namespace sojourn::probe {
namespace {

using OnFinding = std::function<void(const Finding&)>;

constexpr Nanos listening_time = 2s;
constexpr Nanos connecting_time = 5s;
/// Two probes whose errors sum to no more than twice this are never degraded.
constexpr Nanos good_clock_error = 90us;

void check_link(const packet::Interface& interface, const OnFinding& report) {
  const std::string& name = interface.name();
  if (const auto link = interface.link_state(); link && link->up) {
    report({Grade::ok, "link", fmt::format("{} is up, with an MTU of {}", name, link->mtu)});
  } else {
    report({Grade::failure, "link", fmt::format("{} is down, or has no carrier", name),
            fmt::format("ip link set {} up, and check the cable", name)});
  }

  const std::vector<packet::Offload> offloads = interface.offloads();
  std::string fix;
  for (std::string device; const packet::Offload& offload : offloads) {
    if (std::exchange(device, offload.device) != offload.device)
      fix += fmt::format("{}ethtool -K {}", fix.empty() ? "" : "; ", device);
    fix += fmt::format(" {} off", offload.name);
  }
  if (offloads.empty()) {
    report({Grade::ok, "offload", "frames are captured as they cross the wire"});
  } else if (std::ranges::any_of(offloads, &packet::Offload::on_receive)) {
    report({Grade::failure, "offload", "received frames are merged before they are captured", fix});
  } else {
    report({Grade::warning, "offload", "frames that this machine sends are captured before they are cut to size", fix});
  }

  const auto clock = interface.stamping_clock();
  report({Grade::ok, "stamps", clock ? fmt::format("from the NIC, by {}", *clock) : "from the kernel"});
}

struct Heard {
  uint64_t frames = 0;
  uint64_t hollow_frames = 0;
  std::array<uint64_t, 2> by_direction{};
  std::optional<Reason> impaired;
  std::vector<std::string> warnings;
  std::vector<packet::InterfaceState> interfaces;
};

/// Only the watch's states are of use here.
void watch_silence(InterfaceWatch& watch, const packet::CaptureBlock& block, std::span<const Nanos> hollow) {
  watch.update(block.interfaces);
  watch.add(block.frames, hollow, 0ns);
  if (!block.read_through) return;
  watch.watch_from(*block.read_through);
  packet::Sampled unused;
  std::ignore = watch.advance(*block.read_through, 0ns, unused.impairments, unused.warnings);
}

/// If all are silent, the tap as a whole has been blamed already.
void check_each(std::span<const packet::InterfaceState> interfaces, const OnFinding& report) {
  if (interfaces.size() < 2 || std::ranges::all_of(interfaces, &packet::InterfaceState::is_silent)) return;
  for (const packet::InterfaceState& one : interfaces) {
    if (one.is_silent) {
      report({Grade::failure, "capture", fmt::format("{} is silent, which makes the whole tap blind", one.name),
              "check its fibre; if that direction is idle, run BFD or the like, or leave the interface out"});
    } else {
      report({Grade::ok, "capture", fmt::format("{} of them on {}", one.frames, one.name)});
    }
  }
}

/// `sampler` may be null.
Result<Heard> listen(packet::CaptureSource& capture, packet::Sampler* sampler) {
  Heard heard;
  InterfaceWatch watch;
  for (const auto end = std::chrono::steady_clock::now() + listening_time; std::chrono::steady_clock::now() < end;) {
    const auto block = capture.read(50ms);
    SOJOURN_TRY(block);
    packet::Sampled sampled{.impairments = {block->impairments.begin(), block->impairments.end()}};
    if (sampler != nullptr) sampler->sample(block->frames, sampled);
    watch_silence(watch, *block, sampled.hollow_frames);
    heard.frames += block->frames.size();
    heard.hollow_frames += sampled.hollow_frames.size();
    std::ranges::move(sampled.warnings, std::back_inserter(heard.warnings));
    for (const packet::Sample& sample : sampled.samples) {
      if (is_own(sample.direction)) ++heard.by_direction.at(static_cast<size_t>(sample.direction));
    }
    for (const packet::Impairment& impairment : sampled.impairments) {
      if (impairment.reason != Reason::not_capturing) heard.impaired = impairment.reason;
    }
  }
  heard.interfaces = watch.states();
  return heard;
}

void check_traffic(const Examination& examination, const config::Probe* probe, const OnFinding& report) {
  const auto capture = packet::open_tap(examination.tap);
  if (!capture) return report({Grade::failure, "capture", capture.error().message});
  for (const std::string& method : capture->methods) report({Grade::ok, "method", method});
  std::optional<packet::Sampler> sampler;
  if (probe != nullptr) {
    auto keeping_all = std::make_shared<config::Network>(*examination.network);
    keeping_all->one_in = 1;
    sampler.emplace(packet::SamplerSettings{.network = keeping_all, .site = probe->site, .probe = probe->id});
  }
  const auto heard = listen(*capture->source, sampler ? &*sampler : nullptr);
  if (!heard) return report({Grade::failure, "capture", heard.error().message});

  const std::string frames = fmt::format("{} frames in {} s", heard->frames, listening_time / 1s);
  if (heard->impaired) {
    report({Grade::failure, "capture", fmt::format("{}, but unhealthy: {}", frames, name_of(*heard->impaired))});
  } else if (heard->frames == heard->hollow_frames) {
    report({Grade::warning, "capture", frames + (heard->frames > 0 ? ", all of kinds that any port gets" : ""),
            "check the tap or mirror session; on a standby link, run BFD or the like, or the path's loss is unknown"});
  } else {
    report({Grade::ok, "capture", frames});
  }
  check_each(heard->interfaces, report);
  for (const std::string& warning : heard->warnings) report({Grade::warning, "frames", warning});
  if (!sampler || heard->frames == 0) return;
  const auto [outbound, inbound] = heard->by_direction;
  Finding traffic{Grade::ok, "traffic", fmt::format("{} packets to other sites, {} from them", outbound, inbound)};
  if (outbound == 0 || inbound == 0) {
    traffic.grade = Grade::warning;
    traffic.fix = outbound == inbound ? "check the sites' prefixes, NAT addresses included, and tap outside encryption"
                                      : "unless traffic runs one way here, mirror both directions";
  }
  report(traffic);
}

Finding check_clock(const config::ClockSettings& clock) {
  if (clock.source == config::ClockSource::none) {
    return {Grade::warning, "clock", "no source is set, so delays rest on the site's other probes or on traffic",
            R"(run chrony on GNSS or PTP, and set clock = { source = "chrony" })"};
  }
  Nanos error = clock.max_error;
  if (clock.source != config::ClockSource::declared) {
    const auto reading = read_clock_source(clock);
    if (!reading) {
      return {Grade::failure, "clock", reading.error().message,
              clock.source == config::ClockSource::chrony
                  ? "start chronyd, and give it a GNSS, PTP or NTP source that `chronyc sources` shows as selected"
                  : fmt::format("start the program that writes {}, and let this user read it", clock.path)};
    }
    const Nanos age = reading->read_at.value_or(reading->as_of) - reading->as_of + reading->unchecked_for;
    error += reading->error + drift_over(age, clock.holdover_drift_ppm);
  }
  const std::string text = fmt::format("within {} us of true time{}", std::chrono::ceil<Micros>(error).count(),
                                       clock.source == config::ClockSource::declared ? ", as declared" : "");
  if (error <= good_clock_error) return {Grade::ok, "clock", text};
  return {Grade::warning, "clock", text + "; delays may be flagged degraded",
          fmt::format("use GNSS or PTP, read every 2 s (`poll 1` in chrony.conf), to get within {} us",
                      good_clock_error / 1us)};
}

/// How far a collector has let this probe come.
struct Visit {
  bool opened = false;
  std::optional<Result<batch::Pong>> outcome;
};

Finding judge(const Member& collector, const Visit& visit) {
  const std::string who = fmt::format("{} at {}", collector.name, format_endpoint(collector.address));
  if (visit.opened && !visit.outcome)
    return {Grade::warning, "collector", who + " takes the connection, but is not ready", "see `sojourn status`"};
  const Result<batch::Pong> pong = visit.outcome.value_or(fail("no answer in {} s", connecting_time / 1s));
  if (!pong) {
    return {Grade::failure, "collector", fmt::format("{}: {}", who, pong.error().message),
            visit.opened
                ? "copy this probe's newest bundle, since its key may have been replaced, and upgrade collectors "
                  "before probes"
                : "check that it runs, that TCP reaches that port, and that both certificates have one issuer"};
  }
  if (pong->directory_digest != 0) return {Grade::ok, "collector", who + " answers"};
  return {Grade::warning, "collector", who + " answers, but has no network file that lists this probe",
          "`sojourn apply` the file"};
}

void check_collectors(const Examination& examination, const OnFinding& report) {
  io::EventLoop loop(1);
  const auto transport = io::open_tls_transport(loop, examination.secrets, {Role::probe, examination.name});
  if (!transport) return report({Grade::failure, "secrets", transport.error().message});
  if (const auto secret = io::load_hash_secret(examination.secrets); !secret) {
    return report({Grade::failure, "secrets", secret.error().message});
  }
  report({Grade::ok, "secrets", "the certificate and the hash secret are usable"});
  if (examination.collectors.empty()) {
    return report(
        {Grade::failure, "collector", "none is named", "add [[collector]] to the network file, or --collector"});
  }

  // All are tried at once, so that several that are down cost one wait.
  std::vector<Visit> visits(examination.collectors.size());
  std::vector<std::unique_ptr<Connection>> connections;
  for (const Member& collector : examination.collectors) {
    Visit& visit = visits[connections.size()];
    Connection& connection = *connections.emplace_back((*transport)->connect(collector));
    const auto settle = [&](Result<batch::Pong> outcome) {
      if (!visit.outcome) visit.outcome = std::move(outcome);
      if (std::ranges::all_of(visits, [](const Visit& one) { return one.outcome.has_value(); })) loop.stop();
    };
    // A collector judges the key only after this end's handshake is over. A ping with no status changes nothing there.
    const auto ping = [&] {
      visit.opened = true;
      for (const batch::ProbeMessage& message :
           {batch::ProbeMessage(batch::Hello{}), batch::ProbeMessage(batch::Ping{})})
        connection.send(pack(batch::link_format, message));
    };
    const auto hear = [settle](const SharedBytes& bytes) {
      const auto message = unpack<batch::CollectorMessage>(batch::link_format, bytes);
      if (!message) return settle(fail(message.error()));
      if (const auto* pong = std::get_if<batch::Pong>(&*message)) settle(*pong);
    };
    connection.start({.on_open = ping,
                      .on_message = hear,
                      .on_close = [settle](Error why) { settle(fail(std::move(why))); },
                      .largest_message = batch::largest_chunk_bytes});
  }
  loop.schedule(connecting_time, [&] { loop.stop(); });
  loop.run();
  for (size_t index = 0; index < visits.size(); ++index) report(judge(examination.collectors[index], visits[index]));
}

}  // namespace

void examine(const Examination& examination, const OnFinding& report) {
  const config::Probe* probe =
      examination.network ? examination.network->probe(config::id_of(examination.name)) : nullptr;
  if (examination.network && probe == nullptr) {
    report({Grade::failure, "network", fmt::format("the file has no probe named \"{}\"", examination.name),
            "correct --name, or add a [[probe]]"});
  }
  size_t found = 0;
  for (const std::string& name : examination.tap.interfaces) {
    if (const auto interface = packet::Interface::find(name)) {
      check_link(*interface, report);
      ++found;
    } else {
      report({Grade::failure, "link", interface.error().message});
    }
  }
  if (found > 0 && found == examination.tap.interfaces.size()) check_traffic(examination, probe, report);
  if (probe == nullptr) return;
  report(check_clock(probe->clock));
  if (!examination.secrets.empty()) check_collectors(examination, report);
}

}  // namespace sojourn::probe
