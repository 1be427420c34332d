#include "store/archive/upkeep/default_cap.h"

#include <algorithm>

#include "base/record_file.h"

namespace sojourn::store {
namespace {

constexpr Format format{"the cap on results", 1};
const std::string file_name = "results/cap.v1";
/// A shortage must last through a whole watch, so up to twice as long. Probes' spools outlast that.
constexpr Second watch_seconds = Second{2} * 3600;
/// Whatever else fills the disk must not squeeze the results down to nothing.
constexpr uint64_t least_after_a_fall = uint64_t{1} << 30;

Result<uint64_t> load(Disk& disk) {
  return load_whole(disk, file_name).and_then([](const std::optional<SharedBytes>& bytes) {
    return unpack<uint64_t>(format, bytes.value_or(SharedBytes()));
  });
}

}  // namespace

uint64_t DefaultCap::follow(uint64_t room, uint64_t stored_bytes, Second now, uint64_t working_bytes) {
  if (!cap_) {
    saved_ = load(disk_).value_or(0);
    cap_ = std::max(saved_, stored_bytes);
    watch_began_ = now;
  }
  highest_in_watch_ = std::max(highest_in_watch_, room / 5 * 4);
  uint64_t& cap = *cap_ = std::max(*cap_, highest_in_watch_);
  if (now - watch_began_ >= watch_seconds) {
    cap = std::max(std::exchange(highest_in_watch_, 0), std::min(cap, least_after_a_fall));
    watch_began_ = now;
  }
  // A restart on a full disk must not end the wait.
  if ((cap < saved_ || cap - saved_ > cap / 100) && save_whole(disk_, file_name, pack(format, cap))) saved_ = cap;
  // The fifth that the cap leaves may be too little for input, and with no room for that nothing turns final.
  const uint64_t lasting_room = cap / 4 * 5;
  return std::clamp(lasting_room - std::min(lasting_room, working_bytes), cap / 4, cap);
}

}  // namespace sojourn::store
