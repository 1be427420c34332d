#include "api/export/ipfix_exporter.h"

#include <fixbuf/public.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>

#include "api/export/tcp_stream.h"
#include "base/codec.h"

namespace sojourn::api {
namespace {

constexpr uint16_t first_template = 256;
constexpr size_t header_bytes = 16;
constexpr size_t set_header_bytes = 4;

struct Element {
  const char* name;
  uint16_t number;
  uint16_t size;
  fbInfoElementDataType_t type;
};

/// RFC 9951's, which are newer than libfixbuf.
constexpr std::array<Element, 4> delay_elements{{{"pathDelayMeanDeltaMicroseconds", 530, 4, FB_UINT_32},
                                                 {"pathDelayMinDeltaMicroseconds", 531, 4, FB_UINT_32},
                                                 {"pathDelayMaxDeltaMicroseconds", 532, 4, FB_UINT_32},
                                                 {"pathDelaySumDeltaMicroseconds", 533, 8, FB_UINT_64}}};

constexpr std::array<Element, 17> own_elements{{{"sourceSite", 1, FB_IE_VARLEN, FB_STRING},
                                                {"destinationSite", 2, FB_IE_VARLEN, FB_STRING},
                                                {"segment", 3, FB_IE_VARLEN, FB_STRING},
                                                {"fromProbe", 4, FB_IE_VARLEN, FB_STRING},
                                                {"deliveredPackets", 5, 8, FB_UINT_64},
                                                {"lostPackets", 6, 8, FB_UINT_64},
                                                {"unknownPackets", 7, 8, FB_UINT_64},
                                                {"partlyUnknown", 8, 1, FB_BOOL},
                                                {"timedPackets", 9, 8, FB_UINT_64},
                                                {"delayP50Microseconds", 10, 4, FB_UINT_32},
                                                {"delayP99Microseconds", 11, 4, FB_UINT_32},
                                                {"delayErrorMicroseconds", 12, 4, FB_UINT_32},
                                                {"delayDegraded", 13, 1, FB_BOOL},
                                                {"estimatedDeliveredPackets", 14, 8, FB_UINT_64},
                                                {"estimatedLostPackets", 15, 8, FB_UINT_64},
                                                {"sampledPackets", 16, 8, FB_UINT_64},
                                                {"countedPackets", 17, 8, FB_UINT_64}}};

/// Each shape of record has a template, so that a figure which a row lacks is absent and never zero.
struct Shape {
  enum Family : uint8_t { path, ipv4, ipv6 };
  Family family = path;
  bool has_delay = false;
  bool has_weights = true;
  bool has_traffic = false;
  bool is_counted_elsewhere = false;

  [[nodiscard]] uint16_t template_id() const {
    return first_template + (is_counted_elsewhere ? 24 : 0) + (has_traffic ? 12 : 0) + (has_weights ? 0 : 6) +
           2 * family + (has_delay ? 1 : 0);
  }
};

double error_of(const results::Delay& delay) {
  constexpr double rounding_us = 0.5;
  return std::ceil(delay.error_bound.value_or(0) + delay.percentile_error.value_or(0) + rounding_us);
}

Shape shape_of(const results::Row& row) {
  // The elements are unsigned, and clamping a negative delay would hide a bad clock.
  const auto& delay = row.delay;
  return {!row.flow                ? Shape::path
          : is_ipv4(row.flow->src) ? Shape::ipv4
                                   : Shape::ipv6,
          delay && delay->error_bound && delay->min >= 0 && error_of(*delay) <= UINT32_MAX,
          row.overweight == results::Estimates(), row.traffic.has_value()};
}

/// An interface's index is positive, and fits in 31 bits.
uint32_t interface_of(const std::string& probe) { return std::max(config::id_of(probe) & INT32_MAX, 1U); }

/// Gives `field` each element's name and its value as libfixbuf takes it. Templates and records both come from here.
template <typename Field>
void describe(const results::Row& row, Shape shape, uint64_t packets, Field field) {
  const auto text = [](std::string_view value) {
    return fbVarfield_t{value.size(), const_cast<uint8_t*>(bytes_of(value).data())};
  };
  const auto truth = [](bool value) -> uint8_t { return value ? 1 : 2; };
  const auto micros = [](double value) { return static_cast<uint32_t>(std::llround(value)); };
  field("flowStartMilliseconds", row.time * 1000);
  field("flowEndMilliseconds", (row.time + row.seconds) * 1000);
  // Many receivers ignore a record's sampling rate, so the one count that they all read is already scaled.
  const bool has_count = shape.has_weights && !shape.is_counted_elsewhere;
  if (has_count) field("packetDeltaCount", packets);
  field("deliveredPackets", row.delivered);
  field("lostPackets", row.lost);
  field("unknownPackets", row.unknown);
  field("sourceSite", text(row.src_site));
  field("destinationSite", text(row.dst_site));
  field("segment", text(results::name_of(row.segment)));
  field("fromProbe", text(row.from));
  field("partlyUnknown", truth(!row.unknown_because.empty()));
  if (const FlowKey flow = row.flow.value_or(FlowKey()); shape.family != Shape::path) {
    if (shape.family == Shape::ipv4) {
      field("sourceIPv4Address", boost::endian::load_big_u32(&flow.src[12]));
      field("destinationIPv4Address", boost::endian::load_big_u32(&flow.dst[12]));
    } else {
      field("sourceIPv6Address", flow.src);
      field("destinationIPv6Address", flow.dst);
    }
    field("sourceTransportPort", flow.src_port);
    field("destinationTransportPort", flow.dst_port);
    field("protocolIdentifier", flow.proto);
    field("ipDiffServCodePoint", flow.dscp);
  }
  if (const results::Delay delay = row.delay.value_or(results::Delay()); shape.has_delay) {
    if (shape.has_weights) field("pathDelayMeanDeltaMicroseconds", micros(delay.mean));
    field("pathDelayMinDeltaMicroseconds", micros(delay.min));
    field("pathDelayMaxDeltaMicroseconds", micros(delay.max));
    // Readers get the mean by dividing this by packetDeltaCount, so a packet that was not timed counts at the mean.
    if (has_count) field("pathDelaySumDeltaMicroseconds", std::llround(delay.mean * static_cast<double>(packets)));
    field("timedPackets", delay.count);
    field("delayP50Microseconds", micros(delay.p50));
    field("delayP99Microseconds", micros(delay.p99));
    field("delayErrorMicroseconds", micros(error_of(delay)));
    field("delayDegraded", truth(delay.degraded()));
  }
  field("sampledPackets", row.sent());
  if (shape.has_weights) {
    field("estimatedDeliveredPackets", row.estimates().delivered);
    field("estimatedLostPackets", row.estimates().lost);
  }
  if (const batch::Traffic traffic = row.traffic.value_or(batch::Traffic()); shape.has_traffic) {
    field("countedPackets", traffic.packets);
    field("octetDeltaCount", traffic.bytes);
  }
  // Some receivers, such as akvorado, drop a record that lacks either.
  field("ingressInterface", interface_of(row.from));
  field("samplingInterval", uint32_t{1});
}

/// On the wire, with the header of a set. Each field is taken to have an enterprise number.
size_t most_template_bytes(Shape shape) {
  size_t bytes = set_header_bytes + 4;
  describe({}, shape, 0, [&](const char*, const auto&) { bytes += 8; });
  return bytes;
}

/// On the wire, with the header of a set. A text's length takes one byte or three.
size_t most_record_bytes(const results::Row& row, Shape shape) {
  size_t bytes = set_header_bytes;
  describe(row, shape, 0, [&](const char*, auto value) {
    if constexpr (std::is_same_v<decltype(value), fbVarfield_t>) {
      bytes += value.len + (value.len < UINT8_MAX ? 1 : 3);
    } else {
      bytes += sizeof value;
    }
  });
  return bytes;
}

void add_elements(fbInfoModel_t* model, std::span<const Element> elements, uint32_t enterprise) {
  for (const Element& element : elements) {
    fbInfoElement_t added{.ref = {.name = element.name},
                          .ent = enterprise,
                          .num = element.number,
                          .len = element.size,
                          .flags = element.type == FB_STRING ? 0U : FB_IE_F_ENDIAN,
                          .type = static_cast<uint8_t>(element.type)};
    fbInfoModelAddElement(model, &added);
  }
}

/// A reader finds each message by the length of the one before, so it could read nothing that follows a torn one.
Result<> cut_torn_message(const std::string& path) {
  constexpr uint16_t ipfix_version = 10;
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  std::ifstream in;
  if (!error) in.open(path, std::ios::binary);
  if (!in.is_open()) return {};
  uint64_t whole = 0;
  for (std::array<uint8_t, 4> start{};
       in.seekg(static_cast<std::streamoff>(whole)).read(reinterpret_cast<char*>(start.data()), start.size());) {
    const uint16_t length = boost::endian::load_big_u16(&start[2]);
    if (boost::endian::load_big_u16(start.data()) != ipfix_version || length < header_bytes)
      return fail("cannot add to {}: it is not IPFIX from byte {} on; move it aside", path, whole);
    if (whole + length > size) break;
    whole += length;
  }
  if (whole < size) std::filesystem::resize_file(path, whole, error);
  if (error) return fail("cannot write {}: {}", path, error.message());
  return {};
}

}  // namespace

struct IpfixExporter::State {
  /// Takes the error that a call into libfixbuf has just left.
  tl::unexpected<Error> failure() {
    const auto cause = fail("cannot export to {}: {}", destination, error->message);
    g_clear_error(&error);
    return cause;
  }

  Result<fbExporter_t*> connect(bool append) {
    is_udp = destination.starts_with("udp://");
    is_tcp = destination.starts_with("tcp://");
    if (!is_udp && !is_tcp) {
      syncs = append && destination != "-";
      if (syncs) SOJOURN_TRY(cut_torn_message(destination));
      file.reset(destination == "-" ? stdout : std::fopen(destination.c_str(), append ? "ab" : "wb"));
      if (!file) return fail("cannot write {}: {}", destination, std::strerror(errno));
      return fbExporterAllocFP(file.get());
    }
    auto address = parse_endpoint(std::string_view(destination).substr(std::strlen("udp://")));
    SOJOURN_TRY(address);
    if (is_tcp) {
      const auto stream = open_tcp_stream(*address);
      if (!stream) return fail("cannot export to {}: {}", destination, stream.error().message);
      file.reset(*stream);
      return fbExporterAllocFP(file.get());
    }
    std::string port = std::to_string(address->port);
    fbConnSpec_t spec{.transport = FB_UDP, .host = address->host.data(), .svc = port.data()};
    return fbExporterAllocNet(&spec);
  }

  Result<> add_template(fbSession_t* session, Shape shape) {
    shapes[shape.template_id()] = shape;
    fbTemplate_t* layout = fbTemplateAlloc(model.get());
    describe({}, shape, 0, [&](const char* name, auto value) {
      const bool is_text = std::is_same_v<decltype(value), fbVarfield_t>;
      fbInfoElementSpec_t spec{const_cast<char*>(name), is_text ? uint16_t{FB_IE_VARLEN} : uint16_t{sizeof value}, 0};
      if (error == nullptr) fbTemplateAppendSpec(layout, &spec, 0, &error);
    });
    for (const bool internal : {true, false}) {
      if (error == nullptr) fbSessionAddTemplate(session, internal, shape.template_id(), layout, &error);
    }
    if (error != nullptr) return failure();
    return {};
  }

  Result<> end_message() {
    message_bytes = header_bytes;
    if (!fBufEmit(buffer.get(), &error)) return failure();
    return {};
  }

  /// libfixbuf has no setting for the size of a UDP message, so each is ended before it outgrows ours.
  Result<> make_room(size_t bytes) {
    if (is_udp && message_bytes + bytes > udp_message_bytes) SOJOURN_TRY(end_message());
    message_bytes += bytes;
    return {};
  }

  Result<> send_templates() {
    templates_sent = std::chrono::steady_clock::now();
    for (const auto& [id, shape] : shapes) {
      SOJOURN_TRY(make_room(most_template_bytes(shape)));
      if (!fbSessionExportTemplate(fBufGetSession(buffer.get()), id, &error)) return failure();
    }
    return {};
  }

  std::string destination;
  std::shared_ptr<GroupCounts> group_counts;
  std::shared_ptr<GroupSums> group_sums;
  Nanos template_interval{};
  size_t udp_message_bytes = 0;
  size_t message_bytes = header_bytes;  // At most, in the one being written.
  bool is_udp = false;
  bool is_tcp = false;
  bool syncs = false;
  std::unique_ptr<FILE, int (*)(FILE*)> file{nullptr, std::fclose};
  std::unique_ptr<fbInfoModel_t, decltype(&fbInfoModelFree)> model{fbInfoModelAlloc(), fbInfoModelFree};
  std::unique_ptr<fBuf_t, decltype(&fBufFree)> buffer{nullptr, fBufFree};  // Owns the session and the exporter.
  std::chrono::steady_clock::time_point templates_sent;
  std::map<uint16_t, Shape> shapes;  // Those that have a template, by its id.
  GError* error = nullptr;
};

Result<std::unique_ptr<IpfixExporter>> IpfixExporter::open(const IpfixSettings& settings) {
  auto state = std::make_unique<State>();
  state->destination = settings.destination;
  state->group_counts = settings.group_counts;
  state->group_sums = settings.group_sums;
  state->template_interval = settings.template_interval;
  state->udp_message_bytes = settings.udp_message_bytes;
  add_elements(state->model.get(), delay_elements, 0);
  add_elements(state->model.get(), own_elements, settings.enterprise);
  const auto exporter = state->connect(settings.append);
  SOJOURN_TRY(exporter);

  fbSession_t* session = fbSessionAlloc(state->model.get());
  fbSessionSetDomain(session, settings.observation_domain);
  Result<> added;
  for (const Shape::Family family : {Shape::path, Shape::ipv4, Shape::ipv6}) {
    for (const bool has_delay : {false, true}) {
      if (added) added = state->add_template(session, {family, has_delay});
    }
  }
  state->buffer.reset(fBufAllocForExport(session, *exporter));
  SOJOURN_TRY(added);
  SOJOURN_TRY(state->send_templates());
  auto opened = std::unique_ptr<IpfixExporter>(new IpfixExporter(std::move(state)));
  SOJOURN_TRY(opened->send({}));
  return opened;
}

IpfixExporter::IpfixExporter(std::unique_ptr<State> state) : state_(std::move(state)) {}
IpfixExporter::~IpfixExporter() = default;

Result<> IpfixExporter::send(std::span<const results::Row> rows) {
  State& state = *state_;
  if (state.is_udp && std::chrono::steady_clock::now() - state.templates_sent > state.template_interval) {
    SOJOURN_TRY(state.send_templates());
  }
  fBuf_t* buffer = state.buffer.get();
  for (const results::Row& row : rows) {
    Shape shape = shape_of(row);
    const std::optional<uint64_t> of_its_parts = state.group_sums ? state.group_sums->share_of(row) : std::nullopt;
    const uint64_t packets = of_its_parts ? *of_its_parts : state.group_counts->share_of(row);
    shape.is_counted_elsewhere = packets == 0 && row.sent() > 0;
    // An export of flows seldom needs the other templates, so they go only when they are needed.
    if (!state.shapes.contains(shape.template_id())) {
      SOJOURN_TRY(state.make_room(most_template_bytes(shape)));
      SOJOURN_TRY(state.add_template(fBufGetSession(buffer), shape));
    }
    if (state.is_udp) SOJOURN_TRY(state.make_room(most_record_bytes(row, shape)));
    ByteWriter writer;
    describe(row, shape, packets, [&](const char*, const auto& value) { writer.fixed(value); });
    Bytes record = writer.take();
    if (!fBufSetInternalTemplate(buffer, shape.template_id(), &state.error) ||
        !fBufSetExportTemplate(buffer, shape.template_id(), &state.error) ||
        !fBufAppend(buffer, record.data(), record.size(), &state.error)) {
      return state.failure();
    }
  }
  SOJOURN_TRY(state.end_message());
  if (!state.file) return {};
  // A pipe cannot be synced, and says EINVAL.
  if (std::fflush(state.file.get()) != 0 ||
      (state.syncs && fdatasync(fileno(state.file.get())) != 0 && errno != EINVAL)) {
    return fail("cannot write {}: {}", state.destination, std::strerror(errno));
  }
  if (const Result<> acknowledged = state.is_tcp ? await_acknowledgement(state.file.get()) : Result<>(); !acknowledged)
    return fail("cannot export to {}: {}", state.destination, acknowledged.error().message);
  return {};
}

bool IpfixExporter::is_closed_by_receiver() const { return state_->is_tcp && is_closed_by_peer(state_->file.get()); }

Nanos IpfixExporter::silent_for() const {
  return state_->is_tcp ? time_since_acknowledgement(state_->file.get()) : Nanos();
}

}  // namespace sojourn::api
