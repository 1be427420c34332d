#include "results/row_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "results/variation.h"

namespace sojourn::results {
namespace {

constexpr std::string_view csv_heading =
    "time,seconds,state,src_site,dst_site,segment,from,to,src,dst,proto,src_port,dst_port,dscp,one_in,loss_wait_ms,"
    "sent,delivered,lost,unknown,pending,duplicates,delay_count,delay_min_us,delay_mean_us,delay_p50_us,delay_p99_us,"
    "delay_max_us,delay_error_bound_us,degraded,basis,percentile_error_us,variation_p50_us,variation_p99_us,"
    "variation_max_us,variation_error_bound_us,worst_second_time,worst_second_lost,unknown_because,waiting_for,"
    "carrier,other_carriers,estimated_sent,estimated_delivered,estimated_lost,estimated_unknown,unavailable_seconds,"
    "suspect_seconds,repeats,time_error_ms,packets,bytes,reordered\n";

constexpr std::string_view table_line =
    "{:<19}  {:<11}  {:<24}  {:<10}  {:<12} {:>8} {:>6} {:>8} {:>7} {:>9} {:>9} {:>8} {:>8}  {}";

std::string causes_of(const Row& row) {
  std::vector<std::string> causes;
  causes.reserve(row.unknown_because.size());
  for (const match::Cause& cause : row.unknown_because) {
    causes.push_back(fmt::format("{}:{}", name_of(cause.reason), cause.probe));
  }
  return fmt::to_string(fmt::join(causes, " "));
}

void append_csv(std::string& out, const Row& row) {
  const auto to_out = std::back_inserter(out);
  fmt::format_to(to_out, "{},{},{},{},{},{},{},{},", row.time, row.seconds, name_of(row.state), csv_cell(row.src_site),
                 csv_cell(row.dst_site), name_of(row.segment), csv_cell(row.from),
                 csv_cell(fmt::to_string(fmt::join(row.to, " "))));
  if (const auto& flow = row.flow) {
    fmt::format_to(to_out, "{},{},{},{},{},{},", format_address(flow->src), format_address(flow->dst), flow->proto,
                   flow->src_port, flow->dst_port, flow->dscp);
  } else {
    out += row.dscp.value_or(no_class) == no_class ? ",,,,,," : fmt::format(",,,,,{},", row.dscp.value_or(0));
  }
  fmt::format_to(to_out, "{},{},{},{},{},{},{},{},", row.one_in, row.loss_wait_ms, row.sent(), row.delivered, row.lost,
                 row.unknown, row.pending, row.duplicates);
  if (const auto& delay = row.delay; delay && delay->error_bound) {
    fmt::format_to(to_out, "{},{:.1f},{:.1f},{:.1f},{:.1f},{:.1f},{:.1f},{},{},{},", delay->count, delay->min,
                   delay->mean, delay->p50, delay->p99, delay->max, *delay->error_bound, delay->degraded(),
                   name_of(delay->basis),
                   delay->percentile_error ? fmt::format("{:.1f}", *delay->percentile_error) : "");
  } else if (delay) {
    fmt::format_to(to_out, "{},,,,,,,true,{},,", delay->count, name_of(delay->basis));
  } else {
    out += "0,,,,,,,,,,";
  }
  if (const auto& variation = row.variation) {
    fmt::format_to(to_out, "{:.1f},{:.1f},{:.1f},{:.1f},", variation->p50, variation->p99, variation->max,
                   variation->error_bound);
  } else {
    out += ",,,,";
  }
  out += row.worst_second ? fmt::format("{},{},", row.worst_second->time, row.worst_second->lost) : ",,";
  fmt::format_to(to_out, "{},{}", csv_cell(causes_of(row)), csv_cell(fmt::to_string(fmt::join(row.waiting_for, " "))));
  const Estimates packets = row.estimates();
  fmt::format_to(to_out, ",{},{},", csv_cell(row.carrier),
                 csv_cell(fmt::to_string(fmt::join(row.other_carriers, " + "))));
  if (row.overweight == Estimates()) {
    fmt::format_to(to_out, "{},{},{},{},", packets.sent(), packets.delivered, packets.lost, packets.unknown);
  } else {
    out += ",,,,";
  }
  const auto& time = row.availability;
  out += time && time->unrecorded == 0 ? fmt::format("{},{}", time->unavailable, time->suspect) : ",";
  fmt::format_to(to_out, ",{},{}", row.is_old ? "" : fmt::to_string(row.extras.repeats), row.time_error_ms);
  out += row.traffic ? fmt::format(",{},{},", row.traffic->packets, row.traffic->bytes) : ",,,";
  if (!row.is_old) fmt::format_to(to_out, "{}", row.extras.reordered);
}

/// Never rounds real loss to none, nor some delivery to none.
std::string loss_percent_of(const Row& row, const Coverage& coverage) {
  const auto share = loss_share(row.estimates(), row.overweight);
  if (!share) return "-";
  if (coverage.fullness != Fullness::whole && *share <= notable_loss) return "?";
  const double percent = 100 * *share;
  if (row.lost > 0 && percent < 0.001) return "<0.001%";
  if (row.delivered > 0 && percent > 99.999) return ">99.999%";
  return fmt::format("{:.3f}%", percent);
}

std::string endpoint_text(const Address& address, uint16_t port) {
  return port == 0 ? format_address(address) : format_endpoint({format_address(address), port});
}

std::string traffic_text(const batch::Traffic& traffic, uint32_t seconds) {
  const double megabits = 8e-6 * static_cast<double>(traffic.bytes) / seconds;
  return megabits < 1 ? fmt::format("{} packets, {:.1f} kb/s", traffic.packets, 1000 * megabits)
                      : fmt::format("{} packets, {:.1f} Mb/s", traffic.packets, megabits);
}

/// Nothing where the share that the samples lost can be taken for that of all packets.
std::optional<std::string> loss_range_text(const Row& row) {
  constexpr double widest_unstated = 0.01;
  if (row.lost + row.delivered == 0) return std::nullopt;
  const auto [least, most] = loss_of_all(row.estimates(), row.one_in, row.overweight);
  if (row.unknown + row.extras.repeats > 0)
    return fmt::format("loss may be up to {:.1f}%", std::ceil(1000 * most) / 10);
  if (row.one_in == 1 || most - least <= widest_unstated) return std::nullopt;
  return fmt::format("loss may be {:.1f} to {:.1f}%", std::floor(1000 * least) / 10, std::ceil(1000 * most) / 10);
}

std::string notes_of(const Row& row, const Coverage& coverage) {
  std::vector<std::string> notes;
  if (const auto& flow = row.flow) {
    const std::string proto = flow->proto == 6    ? "tcp"
                              : flow->proto == 17 ? "udp"
                                                  : fmt::format("proto {}", flow->proto);
    notes.push_back(fmt::format("{} {} > {}{}", proto, endpoint_text(flow->src, flow->src_port),
                                endpoint_text(flow->dst, flow->dst_port),
                                flow->dscp == 0 ? "" : fmt::format(" dscp {}", flow->dscp)));
  }
  if (row.dscp) notes.push_back(row.dscp == no_class ? "no class" : fmt::format("dscp {}", *row.dscp));
  if (row.seconds > 1) notes.push_back(fmt::format("over {} s", row.seconds));
  if (row.availability && row.availability->unavailable > 0)
    notes.push_back(fmt::format("unavailable for {} s", row.availability->unavailable));
  if (row.availability && row.availability->suspect > 0)
    notes.push_back(fmt::format("suspect for {} s", row.availability->suspect));
  if (row.time_error_ms > 0) notes.push_back(fmt::format("time may be off by {} ms", row.time_error_ms));
  if (row.extras.repeats > 0) notes.push_back(fmt::format("{} more may be copies", row.extras.repeats));
  if (row.extras.undrawn.value > 0)
    notes.push_back(fmt::format("{} identical packets not sampled", row.extras.undrawn.value));
  if (row.extras.reordered > 0) notes.push_back(fmt::format("{} samples reordered", row.extras.reordered));
  if (coverage.fullness != Fullness::whole) {
    notes.push_back(fmt::format("covers {:.0f}% of the time and {:.0f}% of its packets: {}",
                                std::floor(100 * coverage.time), std::floor(100 * coverage.traffic), coverage.why()));
  }
  if (auto range = loss_range_text(row); range && !coverage.is_uncounted) notes.push_back(std::move(*range));
  if (row.delay && row.delay->degraded()) notes.emplace_back(row.delay->error_bound ? "degraded" : "no clock bound");
  if (row.overweight != Estimates()) notes.emplace_back("sampling rates not known");
  if (row.pending > 0) notes.push_back(fmt::format("{} pending", row.pending));
  if (!row.unknown_because.empty()) notes.push_back(causes_of(row));
  const std::string waiting = fmt::format("waiting for {}", fmt::join(row.waiting_for, " "));
  if (!row.waiting_for.empty() && std::ranges::count(coverage.reasons, waiting) == 0) notes.push_back(waiting);
  if (row.one_in > 1) notes.push_back(fmt::format("1 in {}", row.one_in));
  if (row.traffic) notes.push_back(traffic_text(*row.traffic, row.seconds));
  return fmt::to_string(fmt::join(notes, "; "));
}

void append_table(std::string& out, const Row& row, const Coverage& coverage) {
  const auto milliseconds = [](double micros) { return fmt::format("{:.3f}", micros / 1000); };
  const bool bounded = row.delay && row.delay->error_bound;
  // The bound is rounded up, so that it still holds.
  const std::string bound = bounded ? milliseconds(std::ceil(*row.delay->error_bound)) : "-";
  fmt::format_to(std::back_inserter(out), table_line, fmt::format("{:%F %T}", fmt::gmtime(row.time)),
                 name_of(row.state), fmt::format("{} > {}", row.src_site, row.dst_site), name_of(row.segment), row.from,
                 row.sent(), row.lost, loss_percent_of(row, coverage), row.unknown,
                 bounded ? milliseconds(row.delay->p50) : "-", bounded ? milliseconds(row.delay->p99) : "-", bound,
                 row.variation ? (understates_variation(row) ? ">=" : "") + milliseconds(row.variation->p99) : "-",
                 notes_of(row, coverage));
  out.erase(out.find_last_not_of(' ') + 1);
}

}  // namespace

std::string csv_cell(std::string_view text) {
  // One that already begins with the apostrophe gets another, so that no two texts share a cell.
  const size_t first = text.find_first_not_of('\'');
  const bool looks_like_formula = first != std::string_view::npos && text.find_first_of("=+-@\t\r") == first;
  if (!looks_like_formula && text.find_first_of(",;\"\r\n") == std::string_view::npos) return std::string(text);
  std::string cell = looks_like_formula ? "\"'" : "\"";
  for (const char c : text) cell.append(c == '"' ? 2 : 1, c);
  return cell + '"';
}

std::string heading(TextFormat format) {
  if (format == TextFormat::csv) return std::string(csv_heading);
  if (format == TextFormat::jsonl) return "";
  return fmt::format(table_line, "TIME (UTC)", "STATE", "PATH", "SEGMENT", "FROM", "SAMPLES", "LOST", "LOSS", "UNKNOWN",
                     "P50 ms", "P99 ms", "+/- ms", "VAR99 ms", "NOTES\n");
}

void append_line(std::string& out, const Row& row, TextFormat format, const Coverage& coverage) {
  switch (format) {
    case TextFormat::table:
      append_table(out, row, coverage);
      break;
    case TextFormat::csv:
      append_csv(out, row);
      break;
    case TextFormat::jsonl:
      append_json(out, row);
      break;
  }
  out += '\n';
}

}  // namespace sojourn::results
