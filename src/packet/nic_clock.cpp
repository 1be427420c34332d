#include "packet/nic_clock.h"

#include <fcntl.h>

#include <cmath>
#include <ctime>

namespace sojourn::packet {
namespace {

/// Readings closer than this say more about their own jitter than about the clocks' rates.
constexpr Nanos shortest_baseline = 100ms;

Nanos read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now.tv_sec * 1s + now.tv_nsec * 1ns;
}

}  // namespace

Nanos system_time_of(Nanos stamp, const ClockPair& earlier, const ClockPair& later) {
  const Nanos baseline = later.nic - earlier.nic;
  const Nanos gained = later.system - earlier.system - baseline;
  const double drift = baseline < shortest_baseline ? 0 : static_cast<double>(gained.count()) / baseline.count();
  const Nanos since = stamp - later.nic;
  return later.system + since + Nanos(std::llround(drift * since.count()));
}

Result<NicClock> NicClock::open(const std::string& device) {
  Descriptor descriptor(::open(device.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor) return fail("cannot open the NIC's clock {}: {}", device, errno_text());
  return NicClock(std::move(descriptor));
}

void NicClock::refresh(bool drained) {
  const ClockPair now = read_both();
  if (drained && now.nic - earlier_.nic > 10 * shortest_baseline) earlier_ = later_;
  later_ = now;
}

ClockPair NicClock::read_both() const {
  // clock_gettime(2) gives this encoding of a descriptor as a clock.
  const auto nic_clock = static_cast<clockid_t>(~static_cast<unsigned>(device_.get()) << 3 | 3);
  ClockPair best;
  Nanos narrowest = Nanos::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Nanos before = read_clock(CLOCK_REALTIME);
    const Nanos nic = read_clock(nic_clock);
    const Nanos width = read_clock(CLOCK_REALTIME) - before;
    if (width < narrowest) best = {nic, before + width / 2};
    narrowest = std::min(narrowest, width);
  }
  return best;
}

}  // namespace sojourn::packet
