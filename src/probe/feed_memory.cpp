#include "probe/feed_memory.h"

#include <spdlog/spdlog.h>

namespace sojourn::probe {
namespace {

constexpr const char* marker = "fed-by-mirror";

}  // namespace

FeedMemory::FeedMemory(Loop& loop, Disk& disk) : loop_(loop), disk_(disk), is_saved_(disk.open(marker).has_value()) {
  if (is_saved_)
    spdlog::info("a remote mirror last fed this tap; if none does now, delete {} in the data folder", marker);
}

void FeedMemory::note(bool is_fed) {
  if (is_fed == is_saved_ || std::exchange(is_busy_, true)) return;
  loop_.compute(
      Pool::disk,
      [this, is_fed] { return is_fed ? disk_.create(marker).has_value() : disk_.remove(marker).has_value(); },
      [this, is_fed](bool is_done) {
        is_saved_ = is_done ? is_fed : is_saved_;
        is_busy_ = false;
      });
}

}  // namespace sojourn::probe
