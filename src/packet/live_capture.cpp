// Frames from each interface's ring, and the evidence of when it could have missed some.
#include "packet/live_capture.h"

#include <map>
#include <set>
#include <thread>

#include "packet/ring.h"
#include "packet/ring_merge.h"
#include "packet/underlay.h"
#include "packet/xdp/xdp_ring.h"

namespace sojourn::packet {
namespace {

/// A frame is stamped before it waits in the kernel's queues, so it may reach the ring this much later.
constexpr Nanos settling_time = 25ms;
/// No more than settling_time, so that asking never holds back read_through.
constexpr Nanos link_check_period = 20ms;
/// Within the counting lag of any interface that has others beneath it.
constexpr Nanos survey_period = 1s;
constexpr Nanos warning_period = 1min;
/// Some drivers reset the link when they are given an XDP program.
constexpr Nanos longest_reset = 5s;
/// A host that has a use for a port shows it this soon after the link comes up.
constexpr Nanos setup_time = 3s;

Nanos system_now() { return std::chrono::system_clock::now().time_since_epoch(); }

struct OpenedRing {
  std::unique_ptr<Ring> ring;
  std::string method;  ///< How it captures, and why.
  std::vector<std::string> warnings;
  Nanos hidden_for{};  ///< Another probe's XDP program hides the frames until that probe has noticed this one.
};

OpenedRing read_by_xdp(const Interface& interface, std::unique_ptr<Ring> ring) {
  return {std::move(ring), fmt::format("{} is read by XDP, since the host does not use it", interface.name())};
}

/// By XDP, unless there is an objection to that, or one turns up.
Result<OpenedRing> open_ring(const Interface& interface, const LinkState& link, std::optional<Error> objection) {
  const std::string& name = interface.name();
  if (!objection) {
    auto ring = open_xdp_ring(interface, link);
    if (ring) return read_by_xdp(interface, std::move(*ring));
    objection = ring.error();
  }
  std::vector<std::string> warnings;
  for (const Offload& offload : interface.offloads()) {
    if (!offload.on_receive) continue;
    warnings.push_back(fmt::format("{0}: {1} merges frames before capture; run `ethtool -K {0} {1} off`",
                                   offload.device, offload.name));
  }
  std::optional<NicClock> clock;
  if (const auto device = interface.stamping_clock()) {
    auto opened = NicClock::open(*device);
    if (opened) clock = std::move(*opened);
    if (!opened) warnings.push_back(fmt::format("{}: {}; using the kernel's stamps", name, opened.error().message));
  }
  auto ring = open_packet_ring(name, link, std::move(clock));
  SOJOURN_TRY(ring);
  const bool has_xdp = interface.link_state().value_or(link).has_xdp;
  return OpenedRing{std::move(*ring), fmt::format("{} is read by AF_PACKET, since {}", name, objection->message),
                    std::move(warnings), has_xdp ? 2 * survey_period : 0ns};
}

/// The state to go on from, once a link that was as `before` has got over being given an XDP program.
LinkState await_reset(const Interface& interface, const LinkState& before) {
  for (Nanos waited{};; waited += link_check_period) {
    LinkState link = interface.link_state().value_or(before);
    if (link.has_xdp == before.has_xdp) return before;
    if (link.up || !before.up || waited >= longest_reset) return link;
    std::this_thread::sleep_for(link_check_period);
  }
}

/// What an interface is to its tap.
struct Membership {
  uint8_t place = 0;
  Nanos tap_opened_at{};  ///< The tap may have frames from then on, before this interface has a ring.
  std::optional<Error> objection_to_xdp;
};

class InterfaceRing final : public TapRing {
 public:
  InterfaceRing(Membership membership, Interface interface, const LinkState& link, OpenedRing opened)
      : membership_(std::move(membership)),
        interface_(std::move(interface)),
        link_(await_reset(interface_, link)),
        ring_(std::move(opened.ring)),
        hidden_at_first_(opened.hidden_for),
        awaits_setup_(!link.up),
        fresh_warnings_(std::move(opened.warnings)) {
    survey();
  }

  Taken take(InterfaceState& state) override {
    frames_.clear();
    impairments_.clear();
    // read_through starts in the past, before there was a ring.
    if (!std::exchange(started_, true))
      impairments_.push_back({std::min(membership_.tap_opened_at, ring_checked_) - 2 * settling_time,
                              ring_checked_ + hidden_at_first_, Reason::not_capturing});

    // The time is read first: all that the checks below rule out is then ruled out up to `now`.
    const Nanos now = system_now();
    if (ring_->take_link_loss()) {
      link_.up = false;
      check_link(now);
    } else if (std::chrono::abs(now - link_checked_) >= link_check_period) {
      check_link(now);
    }
    if (!ring_->take(link_.mtu, frames_)) {
      impair(read_through_, Reason::clock_step);
      warn("the NIC's clock or the system's has stepped, or cannot be read");
    }
    if (membership_.place != 0) {
      for (Frame& frame : frames_) frame.interface = membership_.place;
    }
    CaptureBlock block{.frames = frames_, .caught_up = !ring_->has_more_ready(), .stamp_error = ring_->stamp_error()};
    if (counting_lag_ > 0ns) block.uncounted = {link_checked_ - counting_lag_, Nanos::max()};
    const bool is_empty = ring_->is_empty();
    if (is_empty) {
      block.read_through = now - settling_time;
    } else if (!frames_.empty()) {
      block.read_through = std::min(frames_.back().stamp, now) - settling_time;
    }
    read_through_ = block.read_through.value_or(read_through_);
    if (const uint64_t drops = ring_->take_drops(); drops > 0) {
      state.ring_drops += drops;
      impair(ring_checked_, Reason::capture_drops);
      warn(
          "the capture ring overflowed, or refused merged frames; give the probe more CPU time, or run `sojourn "
          "doctor`");
    }
    ring_checked_ = now;
    state.is_up = link_.up;

    warnings_ = std::exchange(fresh_warnings_, {});
    block.impairments = impairments_;
    block.warnings = warnings_;
    return {block, is_empty ? std::optional(now) : std::nullopt};
  }

  void release() override { ring_->release(); }
  [[nodiscard]] int descriptor() const override { return ring_->descriptor(); }
  [[nodiscard]] uint8_t interface() const override { return membership_.place; }

 private:
  void check_link(Nanos now) {
    const Nanos since = std::exchange(link_checked_, now);
    const std::optional<LinkState> link = interface_.link_state();
    const bool same_device = link && link->index == ring_->interface_index();
    // A port that was renamed would go on filling the ring.
    if (!same_device) ring_->stop();
    if (!same_device || !link->has_stayed_up_since(link_)) {
      up_since_ = now;
      // A veth's peer refuses every frame while the link is down.
      if (link) link_.drops.back() = link->drops.back();
      impair(since, Reason::link_down);
      warn(link ? "the link is or was down" : "the interface is gone; waiting for it to return");
    }
    if (const char* counter = same_device ? link->risen_since(link_) : nullptr) {
      impair(since - counting_lag_, Reason::capture_drops);
      warn(fmt::format("the interface is dropping frames: {} has risen", counter));
    }
    for (const LinkTrouble& trouble : underlay_.check(interface_)) {
      impair(since - counting_lag_, trouble.reason);
      warn(trouble.text);
    }
    const bool is_survey_due = std::chrono::abs(now - surveyed_at_) >= survey_period;
    if (is_survey_due) survey();
    if (const Result<> fit = same_device ? ring_->review(interface_, *link, is_survey_due) : Result<>(); !fit) {
      replace_ring(*link, fit.error());
      impair(since - counting_lag_, Reason::not_capturing);
    }
    if (same_device && awaits_setup_ && now - up_since_ >= setup_time) try_xdp(*link);
    awaits_setup_ |= !same_device;
    if (same_device || (link && replace_ring(*link, membership_.objection_to_xdp.value_or(Error{"it is new"}))))
      link_ = *link;
    // A new device was attached only just now, so the time since `now` is in doubt as well.
    link_.up &= same_device;
  }

  void survey() {
    surveyed_at_ = link_checked_;
    for (const std::string& warning : underlay_.survey(interface_)) warn(warning);
  }

  /// The new device may have another kind of link, and another clock. What the old ring holds is read first.
  bool replace_ring(const LinkState& link, const Error& objection_to_xdp) {
    if (!ring_->is_empty()) return false;
    auto opened = open_ring(interface_, link, objection_to_xdp);
    if (!opened) {
      warn(opened.error().message);
      return false;
    }
    adopt(std::move(*opened));
    return true;
  }

  void try_xdp(const LinkState& link) {
    awaits_setup_ = false;
    if (membership_.objection_to_xdp) return;
    auto ring = open_xdp_ring(interface_, link, ring_->sinks());
    if (!ring) return;
    adopt(read_by_xdp(interface_, std::move(*ring)));
    // A busy ring is never empty, so what the old one held is given up.
    impair(std::min(read_through_, link_checked_ - counting_lag_), Reason::not_capturing);
  }

  void adopt(OpenedRing opened) {
    ring_ = std::move(opened.ring);
    counting_lag_ = interface_.counting_lag();
    if (opened.hidden_for > 0ns)
      impairments_.push_back({link_checked_, system_now() + opened.hidden_for, Reason::not_capturing});
    fresh_warnings_.push_back(opened.method);
    std::ranges::move(opened.warnings, std::back_inserter(fresh_warnings_));
  }

  /// From `since`, when the evidence was last clean, to this moment.
  void impair(Nanos since, Reason reason) {
    const auto [begin, end] = std::minmax({since, system_now()});
    impairments_.push_back({begin - settling_time, end, reason});
  }

  void warn(const std::string& problem) {
    const auto now = std::chrono::steady_clock::now();
    auto& quiet_until = quiet_until_[problem];
    if (now < quiet_until) return;
    quiet_until = now + warning_period;
    fresh_warnings_.push_back(fmt::format("{}: {}", interface_.name(), problem));
  }

  Membership membership_;
  Interface interface_;
  LinkState link_;
  std::unique_ptr<Ring> ring_;
  Nanos hidden_at_first_;
  bool awaits_setup_;  // It was down or new when its ring was opened, so XDP has yet to be tried.
  Underlay underlay_;
  Nanos surveyed_at_{};
  Nanos counting_lag_ = interface_.counting_lag();
  Nanos link_checked_ = system_now();
  Nanos up_since_ = link_checked_;
  Nanos ring_checked_ = link_checked_;
  Nanos read_through_ = link_checked_;
  bool started_ = false;
  std::vector<Frame> frames_;
  std::vector<Impairment> impairments_;
  std::vector<std::string> warnings_;
  std::vector<std::string> fresh_warnings_;
  std::map<std::string, std::chrono::steady_clock::time_point> quiet_until_;
};

}  // namespace

Result<OpenedTap> open_tap(const TapSettings& settings) {
  const std::vector<std::string>& names = settings.interfaces;
  if (names.empty() || names.size() > most_interfaces) return fail("a tap has 1 to {} interfaces", most_interfaces);
  const Nanos opened_at = system_now();
  std::vector<std::unique_ptr<TapRing>> rings;
  std::set<int> devices;
  OpenedTap tap;
  const auto objection = settings.avoids_xdp ? std::optional(Error{"--no-xdp is given"}) : std::nullopt;
  for (const std::string& name : names) {
    auto interface = Interface::find(name);
    SOJOURN_TRY(interface);
    const LinkState link = interface->link_state().value_or(LinkState{});
    if (!devices.insert(link.index).second) return fail("the interface {} is given twice; give each one once", name);
    auto ring = open_ring(*interface, link, objection);
    SOJOURN_TRY(ring);
    tap.methods.push_back(ring->method);
    const Membership membership{static_cast<uint8_t>(rings.size()), opened_at, objection};
    rings.push_back(std::make_unique<InterfaceRing>(membership, std::move(*interface), link, std::move(*ring)));
  }
  tap.source = merge_rings(names, std::move(rings), [] { return std::chrono::steady_clock::now().time_since_epoch(); });
  return tap;
}

}  // namespace sojourn::packet
