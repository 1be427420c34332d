// A capture program makes its file before it writes to it, so the newest of a ring may not have its header yet.
#pragma once

#include <filesystem>

namespace sojourn::packet {

/// Whether it is a file that ends before the header of a capture would, once it is unpacked.
[[nodiscard]] bool is_unwritten(const std::filesystem::path& path);

}  // namespace sojourn::packet
