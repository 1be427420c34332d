#pragma once

#include <filesystem>

#include "base/disk.h"

namespace sojourn::io {

/// Creates the folder if need be, and locks it against a second process.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_folder(const std::filesystem::path& folder);

}  // namespace sojourn::io
