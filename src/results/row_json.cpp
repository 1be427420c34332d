// Rows to and from JSON. Readers pull hundreds of thousands of rows a second, so writing builds no document.
#include <fmt/compile.h>

#include <boost/json.hpp>
#include <cmath>

#include "base/codec.h"
#include "results/row_text.h"

namespace sojourn::results {
namespace {

namespace json = boost::json;

class JsonWriter {
 public:
  explicit JsonWriter(ByteWriter& out) : out_(out) {}

  /// Each call takes the literal text that comes before its value.
  void text(std::string_view literal) { out_.raw(bytes_of(literal)); }

  void integer(std::string_view before, std::integral auto value) {
    text(before);
    const fmt::format_int digits(value);
    text({digits.data(), digits.size()});
  }

  void tenths(std::string_view before, std::optional<double> value) {
    text(before);
    if (!value) return text("null");
    const int64_t whole_tenths = std::lrint(std::abs(*value) * 10);
    integer(*value < 0 ? "-" : "", whole_tenths / 10);
    out_.fixed('.');
    out_.fixed(static_cast<char>('0' + whole_tenths % 10));
  }

  void millionths(std::string_view before, double count) {
    text(before);
    const auto value = static_cast<uint32_t>(count);
    std::array<char, 16> digits{};
    text({digits.data(), fmt::format_to(digits.data(), FMT_COMPILE("{}.{:06}"), value / 1'000'000, value % 1'000'000)});
  }

  void string(std::string_view before, std::string_view value) {
    text(before);
    if (std::ranges::any_of(value, [](unsigned char c) { return c < ' ' || c == '"' || c == '\\'; })) {
      return text(json::serialize(json::string_view(value)));
    }
    out_.fixed('"');
    text(value);
    out_.fixed('"');
  }

  void strings(std::string_view before, const std::vector<std::string>& values) {
    text(before);
    out_.fixed('[');
    for (const std::string& value : values) string(&value == values.data() ? "" : ",", value);
    out_.fixed(']');
  }

 private:
  ByteWriter& out_;
};

void write_flow(JsonWriter& out, const std::optional<FlowKey>& flow) {
  if (!flow) return out.text(R"(,"flow":null)");
  out.string(R"(,"flow":{"src":)", format_address(flow->src));
  out.string(R"(,"dst":)", format_address(flow->dst));
  out.integer(R"(,"proto":)", unsigned{flow->proto});
  out.integer(R"(,"src_port":)", unsigned{flow->src_port});
  out.integer(R"(,"dst_port":)", unsigned{flow->dst_port});
  out.integer(R"(,"dscp":)", unsigned{flow->dscp});
  out.text("}");
}

void write_counts(JsonWriter& out, const Row& row) {
  out.integer(R"(,"sent":)", row.sent());
  out.integer(R"(,"delivered":)", row.delivered);
  out.integer(R"(,"lost":)", row.lost);
  out.integer(R"(,"unknown":)", row.unknown);
  out.integer(R"(,"pending":)", row.pending);
  out.integer(R"(,"duplicates":)", row.duplicates);
  const auto interval = loss_interval(row.lost, row.delivered);
  if (!interval) return out.text(R"(,"loss_interval":null)");
  out.millionths(R"(,"loss_interval":[)", std::floor(interval->low * 1e6));
  out.millionths(",", std::ceil(interval->high * 1e6));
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
  out.text("}");
}

void write_variation(JsonWriter& out, const std::optional<Variation>& variation) {
  if (!variation) return out.text(R"(,"variation_us":null)");
  out.tenths(R"(,"variation_us":{"p50":)", variation->p50);
  out.tenths(R"(,"p99":)", variation->p99);
  out.tenths(R"(,"max":)", variation->max);
  out.tenths(R"(,"error_bound":)", variation->error_bound);
  if (variation->percentile_error) out.tenths(R"(,"percentile_error":)", variation->percentile_error);
  out.text("}");
}

void write_row(JsonWriter& out, const Row& row) {
  out.integer(R"({"time":)", row.time);
  out.integer(R"(,"seconds":)", row.seconds);
  out.string(R"(,"state":)", name_of(row.state));
  out.string(R"(,"src_site":)", row.src_site);
  out.string(R"(,"dst_site":)", row.dst_site);
  out.string(R"(,"segment":)", name_of(row.segment));
  out.string(R"(,"from":)", row.from);
  out.strings(R"(,"to":)", row.to);
  write_flow(out, row.flow);
  out.integer(R"(,"one_in":)", row.one_in);
  out.integer(R"(,"loss_wait_ms":)", row.loss_wait_ms);
  write_counts(out, row);
  write_delay(out, row.delay, row.seconds > 1);
  write_variation(out, row.variation);
  if (row.active_seconds > 0) {
    out.integer(R"(,"active_seconds":)", row.active_seconds);
    out.integer(R"(,"blind_seconds":)", row.blind_seconds);
  }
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

/// Reads one object's fields. Throws an error that names the field at fault.
class Fields {
 public:
  explicit Fields(const json::value& value) : object_(value.if_object()) {
    if (object_ == nullptr) throw std::runtime_error("expected a JSON object");
  }

  [[nodiscard]] bool has(const char* name) const { return object_->contains(name) && !object_->at(name).is_null(); }

  template <typename T>
  [[nodiscard]] T get(const char* name) const {
    return checked(name, has(name) ? json::try_value_to<T>(object_->at(name)) : json::error::not_found);
  }
  template <typename T>
  [[nodiscard]] std::optional<T> maybe(const char* name) const {
    return has(name) ? std::optional(get<T>(name)) : std::nullopt;
  }
  /// `parse` takes the field's text and gives an optional or a Result.
  [[nodiscard]] auto parsed(const char* name, auto parse) const { return checked(name, parse(get<std::string>(name))); }
  [[nodiscard]] Fields inner(const char* name) const { return Fields(object_->at(name)); }

 private:
  template <typename Maybe>
  static typename Maybe::value_type checked(const char* name, Maybe value) {
    if (!value) throw std::runtime_error(fmt::format("\"{}\" is missing or has a wrong value", name));
    return std::move(*value);
  }

  const json::object* object_;
};

std::optional<batch::Basis> basis_named(std::string_view name) {
  using enum batch::Basis;
  for (const batch::Basis basis : {anchor, declared, holdover, traffic}) {
    if (name == name_of(basis)) return basis;
  }
  return std::nullopt;
}

std::optional<Reason> reason_named(const std::string& name) {
  std::optional<Reason> reason;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Reason>>([&](auto known) {
    if (name == known.name) reason = known.value;
  });
  return reason;
}

FlowKey read_flow(const Fields& in) {
  return {.src = in.parsed("src", parse_address),
          .dst = in.parsed("dst", parse_address),
          .src_port = in.get<uint16_t>("src_port"),
          .dst_port = in.get<uint16_t>("dst_port"),
          .proto = in.get<uint8_t>("proto"),
          .dscp = in.get<uint8_t>("dscp")};
}

Delay read_delay(const Fields& in) {
  return {.count = in.get<uint64_t>("count"),
          .min = in.maybe<double>("min").value_or(0),
          .mean = in.maybe<double>("mean").value_or(0),
          .p50 = in.maybe<double>("p50").value_or(0),
          .p99 = in.maybe<double>("p99").value_or(0),
          .max = in.maybe<double>("max").value_or(0),
          .error_bound = in.maybe<double>("error_bound"),
          .basis = in.parsed("basis", basis_named),
          .percentile_error = in.maybe<double>("percentile_error"),
          .unbounded = in.maybe<uint64_t>("unbounded").value_or(0)};
}

Row read_row(const Fields& in) {
  Row row{.time = in.get<Second>("time"),
          .seconds = in.get<uint32_t>("seconds"),
          .state = in.parsed("state", state_named),
          .src_site = in.get<std::string>("src_site"),
          .dst_site = in.get<std::string>("dst_site"),
          .segment = in.parsed("segment", segment_named),
          .from = in.get<std::string>("from"),
          .to = in.get<std::vector<std::string>>("to"),
          .one_in = in.get<uint32_t>("one_in"),
          .loss_wait_ms = in.get<uint32_t>("loss_wait_ms"),
          .delivered = in.get<uint64_t>("delivered"),
          .lost = in.get<uint64_t>("lost"),
          .unknown = in.get<uint64_t>("unknown"),
          .pending = in.get<uint64_t>("pending"),
          .duplicates = in.get<uint64_t>("duplicates"),
          .waiting_for = in.get<std::vector<std::string>>("waiting_for"),
          .active_seconds = in.maybe<uint32_t>("active_seconds").value_or(0),
          .blind_seconds = in.maybe<uint32_t>("blind_seconds").value_or(0)};
  if (in.has("flow")) row.flow = read_flow(in.inner("flow"));
  if (in.has("delay_us")) row.delay = read_delay(in.inner("delay_us"));
  if (in.has("variation_us")) {
    const Fields part = in.inner("variation_us");
    row.variation = {part.get<double>("p50"), part.get<double>("p99"), part.get<double>("error_bound"),
                     part.maybe<double>("max").value_or(0), part.maybe<double>("percentile_error")};
  }
  if (in.has("worst_second")) {
    const Fields part = in.inner("worst_second");
    row.worst_second = {part.get<Second>("time"), part.get<uint64_t>("sent"), part.get<uint64_t>("lost")};
  }
  for (const json::value& item : in.get<json::array>("unknown_because")) {
    const Fields cause(item);
    row.unknown_because.push_back({cause.parsed("reason", reason_named), cause.get<std::string>("probe")});
  }
  return row;
}

}  // namespace

void append_json(std::string& out, const Row& row) {
  thread_local ByteWriter buffer;
  buffer.clear();
  JsonWriter writer(buffer);
  write_row(writer, row);
  out += text_of(buffer.view());
}

Result<Row> row_from_json(const json::value& json) {
  try {
    return read_row(Fields(json));
  } catch (const std::exception& error) {
    return fail("not a row: {}", error.what());
  }
}

}  // namespace sojourn::results
