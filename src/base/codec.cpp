#include "base/codec.h"

namespace sojourn {

Result<> get_heading(ByteReader& in, Format format, Level newest) {
  auto version = in.fixed<uint8_t>();
  if (version == level_mark) {
    const uint64_t level = in.varint();
    if (level > newest) {
      return fail("{} is at level {}, but this release has only up to level {}; install a newer one", format.name,
                  level, newest);
    }
    if (level <= first_level) in.reject();
    in.set_level(static_cast<Level>(level));
    version = in.fixed<uint8_t>();
  }
  if (in.failed()) return fail("{} is damaged or cut short", format.name);
  if (version != format.version)
    return fail("{} has format version {}, but this release reads version {}", format.name, version, format.version);
  return {};
}

}  // namespace sojourn
