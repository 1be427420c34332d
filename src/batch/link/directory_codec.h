// The directory as it crosses the link. A new network file mostly repeats the one that the probe holds, so it is
// compressed against that, and reaches a probe on a thin link in time.
#pragma once

#include "batch/link/report_sink.h"

namespace sojourn::batch {

[[nodiscard]] uint64_t digest_of_text(std::string_view network_file);
/// `base` is a text that both ends have, or empty.
[[nodiscard]] Bytes encode_directory(const Directory& directory, std::string_view base, Level level);
[[nodiscard]] Result<Directory> decode_directory(ByteView bytes, std::string_view base, Level newest);

}  // namespace sojourn::batch
