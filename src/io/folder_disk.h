#pragma once

#include <filesystem>

#include "base/disk.h"

namespace sojourn::io {

/// A subfolder that the file system refuses is replaced by one that holds only a file of this name. Nothing else shows
/// that its files are gone.
inline constexpr std::string_view lost_folder_note = "content-was-lost";

/// Creates the folder if need be, and locks it against a second process.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_folder(const std::filesystem::path& folder);

}  // namespace sojourn::io
