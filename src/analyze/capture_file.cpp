#include "analyze/capture_file.h"

#include <cstdio>
#include <cstring>
#include <fstream>

namespace sojourn::analyze {

Result<Capture> capture_from(const std::string& path, config::ProbeId probe) {
  if (path != "-" && !std::filesystem::is_fifo(path))
    return Capture{probe, path, [path] { return packet::open_capture(path); }};

  FILE* opened = std::tmpfile();
  if (opened == nullptr) return fail("cannot make a temporary copy of {}: {}", path, std::strerror(errno));
  const std::shared_ptr<FILE> copy(opened, std::fclose);
  const std::string copy_path = fmt::format("/proc/self/fd/{}", fileno(opened));
  if (!(std::ofstream(copy_path) << std::ifstream(path == "-" ? "/dev/stdin" : path).rdbuf() << std::flush)) {
    return fail("cannot make a temporary copy of {}: it is empty, or the disk is full", path);
  }
  return Capture{probe, path, [copy, copy_path] { return packet::open_capture(copy_path); }};
}

}  // namespace sojourn::analyze
