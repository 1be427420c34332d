#include "batch/wire.h"

namespace sojourn::batch {

struct WireEncoder::State {};

WireEncoder::WireEncoder() = default;
WireEncoder::WireEncoder(WireEncoder&&) noexcept = default;
WireEncoder& WireEncoder::operator=(WireEncoder&&) noexcept = default;
WireEncoder::~WireEncoder() = default;

Result<Bytes> WireEncoder::encode(const Report& report) { return encode_report(report); }

struct WireDecoder::State {};

WireDecoder::WireDecoder() = default;
WireDecoder::WireDecoder(WireDecoder&&) noexcept = default;
WireDecoder& WireDecoder::operator=(WireDecoder&&) noexcept = default;
WireDecoder::~WireDecoder() = default;

Result<Report> WireDecoder::decode(const SharedBytes& bytes) { return decode_report(bytes); }

}  // namespace sojourn::batch
