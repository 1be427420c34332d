#include "probe/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

namespace sojourn::probe {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

double seconds(Nanos time) { return std::chrono::duration<double>(time).count(); }

class Families {
 public:
  /// A name that ends in _total is a counter's. The samples of one name are added one after another.
  void add(const std::string& name, const std::string& help, auto value, Labels labels = {}) {
    const std::string full_name = "sojourn_probe_" + name;
    if (families.empty() || families.back().name != full_name) {
      using prometheus::MetricType;
      families.push_back({full_name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
    }
    prometheus::ClientMetric& sample = families.back().metric.emplace_back();
    sample.label = std::move(labels);
    sample.counter.value = sample.gauge.value = static_cast<double>(value);
  }

  std::vector<prometheus::MetricFamily> families;
};

void add_capture(Families& out, const ProbeView& view) {
  const packet::FrameCounts& frames = view.status.frames;
  out.add("frames_total", "Frames that the tap saw.", frames.seen);
  out.add("frames_kept_total", "Frames that were sampled.", frames.kept);
  for (const auto& [reason, count] : {std::pair("not_ip", frames.not_ip),
                                      {"malformed", frames.malformed},
                                      {"cut_short", frames.cut_short},
                                      {"merged", frames.merged},
                                      {"unreadable", frames.unreadable},
                                      {"later_fragment", frames.later_fragments},
                                      {"off_lane", frames.off_lane}}) {
    out.add("frames_skipped_total", "Frames that could not be sampled.", count, {{"reason", reason}});
  }
  out.add("capture_healthy", "1 if the probe vouches for all of its newest batch.",
          view.newest_batch && !view.status.unhealthy);
  if (view.newest_batch) {
    out.add("newest_batch_timestamp_seconds", "The end of the newest batch.",
            seconds(start_of(*view.newest_batch + 1)));
    out.add("axis_error_seconds", "How far a record may be from its place in time.", seconds(view.status.axis_error));
  }
  if (view.status.clock_error) {
    out.add("clock_error_seconds", "The error bound of the clock source.", seconds(*view.status.clock_error));
  }
  out.add("sampling_halvings", "Times that sampling was halved to fit the newest batch in the budget.",
          view.status.shed_bits);
}

void add_interfaces(Families& out, const ProbeView& view) {
  using packet::InterfaceState;
  const auto add = [&](const std::string& name, const std::string& help, auto field) {
    for (const InterfaceState& one : view.interfaces) out.add(name, help, one.*field, {{"interface", one.name}});
  };
  add("interface_frames_total", "Frames that came by this interface.", &InterfaceState::frames);
  add("interface_ring_drops_total", "Frames that found its capture ring full.", &InterfaceState::ring_drops);
  add("interface_up", "1 if it is up and has a carrier.", &InterfaceState::is_up);
  if (view.interfaces.size() > 1)
    add("interface_silent", "1 while its silence makes the tap blind.", &InterfaceState::is_silent);
}

void add_delivery(Families& out, const ProbeView& view) {
  const batch::ProbeStatus& status = view.status;
  out.add("spool_bytes", "The spool's size on disk.", status.spool_bytes);
  out.add("spool_cap_bytes", "The size beyond which reports older than 6 hours are dropped.", status.spool_cap_bytes);
  out.add("spool_writable", "1 if the last write to the spool succeeded.", view.spool.problem.empty());
  out.add("spool_lost_seconds_total", "Time declared unknown because the spool lacked it.",
          seconds(slot_length * view.spool.slots_lost));
  out.add("unacknowledged_batches", "Batches that no collector has acknowledged.", status.unacknowledged_batches);
  if (status.oldest_unacknowledged) {
    out.add("oldest_unacknowledged_timestamp_seconds", "The start of the oldest of those batches.",
            seconds(start_of(*status.oldest_unacknowledged)));
  }
  out.add("connected", "1 if a collector is in reach.", !view.collector.empty());
  out.add("failovers_total", "Times that a failing collector was left.", view.uplink.failovers);
  out.add("reports_acknowledged_total", "Batches and gaps that were acknowledged.", view.uplink.reports_acknowledged);
  out.add("reports_refused_total", "Batches and gaps that were refused, and kept.", view.uplink.reports_refused);
  out.add("batches_too_late_total", "Batches that came after their second was final.", view.uplink.batches_too_late);
  out.add("records_sent_total", "Records sent, resends included.", status.records_sent);
  out.add("wire_bytes_sent_total", "Bytes sent, with headers and retransmissions.", status.wire_bytes_sent);
  out.add("budget_bytes_per_second", "This probe's share of its link.", status.budget_bits_per_second / 8);
}

}  // namespace

std::string format_metrics(const ProbeView& view) {
  Families out;
  out.add("build_info", "The release that is running.", 1, {{"version", SOJOURN_VERSION}});
  out.add("network_version", "The version of the network file in force; 0 is the probe's own file.",
          view.status.network_version);
  if (view.certificate_expires) {
    out.add("certificate_expiry_timestamp_seconds", "When its certificate, or the authority's, runs out.",
            *view.certificate_expires);
  }
  add_capture(out, view);
  add_interfaces(out, view);
  add_delivery(out, view);
  return prometheus::TextSerializer().Serialize(out.families);
}

std::optional<std::string> health_problem(const ProbeView& view) {
  if (!view.spool.problem.empty()) return view.spool.problem;
  if (view.collector.empty()) return "no collector is in reach";
  if (!view.newest_batch) return "nothing has been captured yet";
  if (view.status.unhealthy) return fmt::format("capture is unhealthy: {}", name_of(*view.status.unhealthy));
  return std::nullopt;
}

}  // namespace sojourn::probe
