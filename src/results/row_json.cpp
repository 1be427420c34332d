// Readers pull a million rows a second, so this builds no document, and checks for room once a row.
#include <boost/json/serialize.hpp>
#include <boost/json/string_view.hpp>
#include <charconv>
#include <utility>

#include "results/row_text.h"

namespace sojourn::results {
namespace {

/// At least the length of the row's JSON.
size_t room_for(const Row& row) {
  constexpr size_t without_names = 3840;
  constexpr size_t around_a_name = 96;
  constexpr size_t longest_escape = 6;
  size_t letters = row.src_site.size() + row.dst_site.size() + row.from.size() + row.carrier.size();
  for (const std::string& carrier : row.other_carriers) letters += carrier.size() + 1;
  for (const std::string& probe : row.to) letters += probe.size();
  for (const std::string& probe : row.waiting_for) letters += probe.size();
  for (const match::Cause& cause : row.unknown_because) letters += cause.probe.size();
  return without_names + letters * longest_escape +
         (row.to.size() + row.waiting_for.size() + row.unknown_because.size()) * around_a_name;
}

class JsonWriter {
 public:
  explicit JsonWriter(char* at) : at_(at) {}

  [[nodiscard]] char* end() const { return at_; }

  /// Each call takes the literal text that comes before its value. Inlined, its length is a constant.
  [[gnu::always_inline]] void text(std::string_view literal) { at_ = std::copy(literal.begin(), literal.end(), at_); }

  [[gnu::always_inline]] void integer(std::string_view before, std::integral auto value) {
    text(before);
    at_ = digits(at_, value);
  }

  [[gnu::always_inline]] void tenths(std::string_view before, std::optional<double> value) {
    text(before);
    if (!value) return text("null");
    if (*value < 0) text("-");
    const auto doubled = static_cast<uint64_t>(static_cast<int64_t>(std::abs(*value) * 20));
    const uint64_t rounded = (doubled + 1) / 2;
    at_ = digits(at_, rounded / 10);
    *at_++ = '.';
    *at_++ = static_cast<char>('0' + rounded % 10);
  }

  /// For a share, from 0 to 1.
  [[gnu::always_inline]] void millionths(std::string_view before, uint32_t count) {
    text(before);
    // The leading 1 keeps the zeros after it, and is then overwritten.
    digits(at_ + 1, 1'000'000 + count % 1'000'000);
    at_[0] = static_cast<char>('0' + count / 1'000'000);
    at_[1] = '.';
    at_ += 8;
  }

  [[gnu::always_inline]] void string(std::string_view before, std::string_view value) {
    text(before);
    at_ = quoted(at_, value);
  }

  [[gnu::always_inline]] void strings(std::string_view before, const std::vector<std::string>& values) {
    text(before);
    text("[");
    for (const std::string& value : values) string(&value == values.data() ? "" : ",", value);
    text("]");
  }

 private:
  static char* digits(char* at, std::integral auto value) {
    constexpr size_t most_digits = 20;
    if (static_cast<uint64_t>(value) >= 10) return std::to_chars(at, at + most_digits, value).ptr;
    *at = static_cast<char>('0' + value);
    return at + 1;
  }

  static char* quoted(char* start, std::string_view value) {
    char* at = start;
    bool needs_escapes = false;
    *at++ = '"';
    for (const char c : value) {
      needs_escapes |= static_cast<unsigned char>(c) < ' ' || c == '"' || c == '\\';
      *at++ = c;
    }
    *at++ = '"';
    return needs_escapes ? std::ranges::copy(boost::json::serialize(boost::json::string_view(value)), start).out : at;
  }

  char* at_;
};

void write_flow(JsonWriter& out, const std::optional<FlowKey>& flow) {
  if (!flow) return out.text(R"(,"flow":null)");
  // A flow's rows follow each other, and an IPv6 address takes longer to print than the rest of a row.
  thread_local std::optional<FlowKey> last_flow;
  thread_local std::string last_text;
  if (std::exchange(last_flow, flow) == flow) return out.text(last_text);
  const char* const start = out.end();
  out.string(R"(,"flow":{"src":)", format_address(flow->src));
  out.string(R"(,"dst":)", format_address(flow->dst));
  out.integer(R"(,"proto":)", unsigned{flow->proto});
  out.integer(R"(,"src_port":)", unsigned{flow->src_port});
  out.integer(R"(,"dst_port":)", unsigned{flow->dst_port});
  out.integer(R"(,"dscp":)", unsigned{flow->dscp});
  out.text("}");
  last_text.assign(start, static_cast<size_t>(out.end() - start));
}

/// Those that are not 0.
void write_extras(JsonWriter& out, const Extras& extras) {
  for (size_t index = 0; const uint64_t count : list_of(extras)) {
    const std::string_view name = extra_names[index++];
    if (count == 0 || name.empty()) continue;
    out.string(",", name);
    out.integer(":", count);
  }
}

void write_estimates(JsonWriter& out, const Estimates& packets) {
  out.integer(R"(,"estimated":{"sent":)", packets.sent());
  out.integer(R"(,"delivered":)", packets.delivered);
  out.integer(R"(,"lost":)", packets.lost);
  out.integer(R"(,"unknown":)", packets.unknown);
  out.integer(R"(,"pending":)", packets.pending);
  out.integer(R"(,"timed":)", packets.timed);
  out.integer(R"(,"squares":)", packets.squares);
  write_extras(out, packets.extras);
  out.text("}");
}

void write_availability(JsonWriter& out, const Availability& time) {
  out.integer(R"(,"availability":{"available_seconds":)", time.available);
  out.integer(R"(,"unavailable_seconds":)", time.unavailable);
  out.integer(R"(,"suspect_seconds":)", time.suspect);
  out.integer(R"(,"unknown_seconds":)", time.unknown);
  out.integer(R"(,"outages":)", time.outages);
  out.text("}");
}

void write_counts(JsonWriter& out, const Row& row) {
  out.integer(R"(,"sent":)", row.sent());
  out.integer(R"(,"delivered":)", row.delivered);
  out.integer(R"(,"lost":)", row.lost);
  out.integer(R"(,"unknown":)", row.unknown);
  out.integer(R"(,"pending":)", row.pending);
  out.integer(R"(,"duplicates":)", row.duplicates);
  if (row.extras.repeats == 0 && !row.is_old) out.text(R"(,"repeats":0)");
  if (row.extras.reordered == 0 && !row.is_old) out.text(R"(,"reordered":0)");
  write_extras(out, row.extras);
  if (row.estimated) write_estimates(out, *row.estimated);
  if (row.overweight != Estimates()) {
    out.integer(R"(,"overweight":{"delivered":)", row.overweight.delivered);
    out.integer(R"(,"lost":)", row.overweight.lost);
    out.integer(R"(,"unknown":)", row.overweight.unknown);
    out.integer(R"(,"timed":)", row.overweight.timed);
    out.text(loss_share(row.estimates(), row.overweight) ? R"(,"loss_known":true})" : R"(,"loss_known":false})");
  }
  if (row.lost + row.delivered == 0) return out.text(R"(,"loss_interval":null)");
  const Bounds interval = loss_of_all(row.estimates(), row.one_in, row.overweight);
  out.millionths(R"(,"loss_interval":[)", static_cast<uint32_t>(interval.low * 1e6));
  const auto high = static_cast<uint32_t>(interval.high * 1e6);
  out.millionths(",", high + (high < interval.high * 1e6 ? 1 : 0));
  out.text("]");
}

void write_traffic(JsonWriter& out, const std::optional<batch::Traffic>& traffic) {
  if (!traffic) return out.text(R"(,"packets":null,"bytes":null)");
  out.integer(R"(,"packets":)", traffic->packets);
  out.integer(R"(,"bytes":)", traffic->bytes);
}

void write_range(JsonWriter& out, const std::optional<Bounds>& range) {
  if (!range) return;
  out.tenths(R"(,"p99_range":[)", range->low);
  out.tenths(",", range->high);
  out.text("]");
}

void write_delay(JsonWriter& out, const std::optional<Delay>& delay, bool rolled_up) {
  if (!delay) return out.text(R"(,"delay_us":null)");
  const auto if_bounded = [&](double figure) { return delay->error_bound ? std::optional(figure) : std::nullopt; };
  out.integer(R"(,"delay_us":{"count":)", delay->count);
  out.tenths(R"(,"min":)", if_bounded(delay->min));
  out.tenths(R"(,"mean":)", if_bounded(delay->mean));
  out.tenths(R"(,"p50":)", if_bounded(delay->p50));
  out.tenths(R"(,"p99":)", if_bounded(delay->p99));
  out.tenths(R"(,"max":)", if_bounded(delay->max));
  out.tenths(R"(,"error_bound":)", delay->error_bound);
  out.text(delay->degraded() ? R"(,"degraded":true)" : R"(,"degraded":false)");
  out.string(R"(,"basis":)", name_of(delay->basis));
  if (rolled_up) out.tenths(R"(,"percentile_error":)", delay->percentile_error);
  if (delay->unbounded > 0) out.integer(R"(,"unbounded":)", delay->unbounded);
  write_range(out, delay->p99_range);
  out.text("}");
}

void write_variation(JsonWriter& out, const std::optional<Variation>& variation) {
  if (!variation) return out.text(R"(,"variation_us":null)");
  out.tenths(R"(,"variation_us":{"p50":)", variation->p50);
  out.tenths(R"(,"p99":)", variation->p99);
  out.tenths(R"(,"max":)", variation->max);
  out.tenths(R"(,"error_bound":)", variation->error_bound);
  if (variation->percentile_error) out.tenths(R"(,"percentile_error":)", variation->percentile_error);
  write_range(out, variation->p99_range);
  out.text("}");
}

void write_row(JsonWriter& out, const Row& row) {
  out.integer(R"({"time":)", row.time);
  out.integer(R"(,"seconds":)", row.seconds);
  if (row.time_error_ms > 0) out.integer(R"(,"time_error_ms":)", row.time_error_ms);
  out.string(R"(,"state":)", name_of(row.state));
  out.string(R"(,"src_site":)", row.src_site);
  out.string(R"(,"dst_site":)", row.dst_site);
  out.string(R"(,"segment":)", name_of(row.segment));
  out.string(R"(,"from":)", row.from);
  out.strings(R"(,"to":)", row.to);
  if (!row.carrier.empty()) out.string(R"(,"carrier":)", row.carrier);
  if (!row.other_carriers.empty()) out.strings(R"(,"other_carriers":)", row.other_carriers);
  write_flow(out, row.flow);
  if (row.dscp) row.dscp == no_class ? out.text(R"(,"dscp":null)") : out.integer(R"(,"dscp":)", unsigned{*row.dscp});
  out.integer(R"(,"one_in":)", row.one_in);
  out.integer(R"(,"loss_wait_ms":)", row.loss_wait_ms);
  if (!row.flow && !row.is_old) write_traffic(out, row.traffic);
  write_counts(out, row);
  write_delay(out, row.delay, row.seconds > 1);
  write_variation(out, row.variation);
  if (row.active_seconds > 0) {
    out.integer(R"(,"active_seconds":)", row.active_seconds);
    out.integer(R"(,"blind_seconds":)", row.blind_seconds);
  }
  if (row.availability && row.availability->unrecorded == 0) write_availability(out, *row.availability);
  if (row.worst_second) {
    out.integer(R"(,"worst_second":{"time":)", row.worst_second->time);
    out.integer(R"(,"sent":)", row.worst_second->sent);
    out.integer(R"(,"lost":)", row.worst_second->lost);
    out.text("}");
  }
  out.text(R"(,"unknown_because":[)");
  for (const match::Cause& cause : row.unknown_because) {
    out.string(&cause == row.unknown_because.data() ? R"({"reason":)" : R"(,{"reason":)", name_of(cause.reason));
    out.string(R"(,"probe":)", cause.probe);
    out.text("}");
  }
  out.strings(R"(],"waiting_for":)", row.waiting_for);
  out.text("}");
}

}  // namespace

void append_json(std::string& out, const Row& row) {
  thread_local std::vector<char> buffer;
  buffer.resize(std::max(buffer.size(), room_for(row)));
  JsonWriter writer(buffer.data());
  write_row(writer, row);
  out.append(buffer.data(), static_cast<size_t>(writer.end() - buffer.data()));
}

}  // namespace sojourn::results
