#include <boost/json.hpp>

#include "results/row_text.h"

namespace sojourn::results {
namespace {

namespace json = boost::json;

/// Reads one object's fields. Throws an error that names the field at fault.
class Fields {
 public:
  explicit Fields(const json::value& value) : object_(value.if_object()) {
    if (object_ == nullptr) throw std::runtime_error("expected a JSON object");
  }

  [[nodiscard]] bool has(const char* name) const { return find(name) != nullptr; }
  [[nodiscard]] bool has_even_if_null(const char* name) const { return object_->contains(name); }

  template <typename T>
  [[nodiscard]] T get(const char* name) const {
    return checked(name, maybe<T>(name));
  }
  template <typename T>
  [[nodiscard]] std::optional<T> maybe(const char* name) const {
    const json::value* value = find(name);
    return value != nullptr ? std::optional(checked(name, json::try_value_to<T>(*value))) : std::nullopt;
  }
  /// `parse` takes the field's text and gives an optional or a Result.
  [[nodiscard]] auto parsed(const char* name, auto parse) const { return checked(name, parse(get<std::string>(name))); }
  [[nodiscard]] Fields inner(const char* name) const { return Fields(object_->at(name)); }

 private:
  /// Null if the field is absent or null.
  [[nodiscard]] const json::value* find(const char* name) const {
    const json::value* value = object_->if_contains(name);
    return value != nullptr && !value->is_null() ? value : nullptr;
  }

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

Extras read_extras(const Fields& in) {
  ExtraList counts{};
  for (size_t index = 0; index < counts.size(); ++index) {
    if (*extra_names[index] != '\0') counts[index] = in.maybe<uint64_t>(extra_names[index]).value_or(0);
  }
  return extras_in(counts);
}

Estimates read_estimates(const Fields& in) {
  return {in.get<uint64_t>("delivered"),
          in.get<uint64_t>("lost"),
          in.get<uint64_t>("unknown"),
          in.get<uint64_t>("pending"),
          in.get<uint64_t>("timed"),
          in.get<uint64_t>("squares"),
          read_extras(in)};
}

Availability read_availability(const Fields& in) {
  return {.available = in.get<uint64_t>("available_seconds"),
          .unavailable = in.get<uint64_t>("unavailable_seconds"),
          .suspect = in.get<uint64_t>("suspect_seconds"),
          .unknown = in.get<uint64_t>("unknown_seconds"),
          .outages = in.get<uint64_t>("outages")};
}

std::optional<Bounds> read_range(const Fields& in) {
  const auto range = in.maybe<std::array<double, 2>>("p99_range");
  return range ? std::optional(Bounds{range->front(), range->back()}) : std::nullopt;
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
          .unbounded = in.maybe<uint64_t>("unbounded").value_or(0),
          .p99_range = read_range(in)};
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
          .blind_seconds = in.maybe<uint32_t>("blind_seconds").value_or(0),
          .carrier = in.maybe<std::string>("carrier").value_or(""),
          .other_carriers = in.maybe<std::vector<std::string>>("other_carriers").value_or(std::vector<std::string>())};
  row.extras = read_extras(in);
  row.is_old = !in.has("repeats");
  row.time_error_ms = in.maybe<uint32_t>("time_error_ms").value_or(0);
  if (in.has("packets")) row.traffic = {in.get<uint64_t>("packets"), in.get<uint64_t>("bytes")};
  if (in.has_even_if_null("dscp")) row.dscp = in.maybe<uint8_t>("dscp").value_or(no_class);
  if (in.has("estimated")) row.estimated = read_estimates(in.inner("estimated"));
  if (in.has("overweight")) {
    const Fields part = in.inner("overweight");
    row.overweight = {part.get<uint64_t>("delivered"), part.get<uint64_t>("lost"), part.get<uint64_t>("unknown"), 0,
                      part.get<uint64_t>("timed")};
  }
  if (in.has("availability")) row.availability = read_availability(in.inner("availability"));
  if (in.has("flow")) row.flow = read_flow(in.inner("flow"));
  if (in.has("delay_us")) row.delay = read_delay(in.inner("delay_us"));
  if (in.has("variation_us")) {
    const Fields part = in.inner("variation_us");
    row.variation = {part.get<double>("p50"),
                     part.get<double>("p99"),
                     part.get<double>("error_bound"),
                     part.maybe<double>("max").value_or(0),
                     part.maybe<double>("percentile_error"),
                     read_range(part)};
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

Result<Row> row_from_json(const json::value& json) {
  try {
    return read_row(Fields(json));
  } catch (const std::exception& error) {
    return fail("not a row: {}", error.what());
  }
}

}  // namespace sojourn::results
