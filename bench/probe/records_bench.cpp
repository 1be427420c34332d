// records_bench [SCENARIO [SECONDS [ONE_IN]]]: bytes and CPU time for each record, from a probe's batch to a matcher's
// slice, over a tenth of the scenario's probes. Each starts on a new connection, and every batch must arrive unchanged.
#include "batch/link/report_client.h"
#include "reference_tap.h"

using namespace sojourn;

namespace {

struct Totals {
  double records = 0;
  double runs = 0;
  double slices = 0;
  double shed_slices = 0;
  double stored_bytes = 0;
  double payload_bytes = 0;
  double wire_bytes = 0;
  double encoding_seconds = 0;
  double receiving_seconds = 0;
  double decoding_seconds = 0;
};

/// Adds the CPU time of `work` to `seconds`.
template <typename Work>
auto timed(double& seconds, Work work) {
  const double start = bench::thread_seconds();
  auto result = work();
  seconds += bench::thread_seconds() - start;
  return result;
}

void measure(const bench::EmulatedTaps& taps, size_t tap, Totals& totals) {
  batch::WireEncoder encoder;
  batch::WireDecoder decoder;
  batch::Slice slice;
  const size_t chunk = taps.budget(tap).chunk_bytes;
  taps.seal(tap, *taps.open(tap), [&](batch::Batch sealed) {
    const batch::Report report = std::move(sealed);
    const SharedBytes wire = or_throw(timed(totals.encoding_seconds, [&] { return encoder.encode(report); }));
    const batch::Report received = or_throw(timed(totals.receiving_seconds, [&] { return decoder.decode(wire); }));
    if (received != report) throw std::runtime_error("a batch changed on the wire");
    const auto& batch = std::get<batch::Batch>(received);
    const size_t records = timed(totals.decoding_seconds, [&] {
      size_t count = 0;
      for (const batch::EncodedSlice& encoded : batch.slices) {
        or_throw(batch::decode_slice(encoded.bytes.view(), slice));
        count += slice.records.size();
        totals.runs += slice.runs.size();
        totals.shed_slices += slice.shed_bits > 0 ? 1 : 0;
      }
      return count;
    });
    if (records != batch.header.records) throw std::runtime_error("the slices lack some records");
    totals.records += records;
    totals.slices += batch.slices.size();
    totals.stored_bytes += batch::encode_report(report).size();
    totals.payload_bytes += wire.size();
    for (size_t sent = 0; sent < wire.size(); sent += chunk)
      totals.wire_bytes += batch::chunk_cost(std::min(chunk, wire.size() - sent));
  });
}

}  // namespace

int main(int argc, char** argv) {
  emulator::Scenario scenario = or_throw(emulator::load_scenario(argc > 1 ? argv[1] : "reference"));
  if (argc > 2) scenario.seconds = std::stod(argv[2]);
  if (argc > 3) scenario.one_in = std::stoul(argv[3]);
  const bench::EmulatedTaps taps(scenario, 1);
  Totals totals;
  // An odd stride meets every position of a site.
  for (size_t tap = 0; tap < taps.size(); tap += 11) measure(taps, tap, totals);

  const double records = totals.records;
  fmt::print("{:.0f} records, {:.2f} a run; {:.0f} of {:.0f} slices shed\n", records, records / totals.runs,
             totals.shed_slices, totals.slices);
  fmt::print("ns a record: to the wire {:.1f}, from the wire {:.1f}, decoding slices {:.1f}\n",
             1e9 * totals.encoding_seconds / records, 1e9 * totals.receiving_seconds / records,
             1e9 * totals.decoding_seconds / records);
  fmt::print("bytes a record: stored {:.2f}, sent {:.2f}, with TLS, TCP, IP and Ethernet {:.2f}\n",
             totals.stored_bytes / records, totals.payload_bytes / records, totals.wire_bytes / records);
}
