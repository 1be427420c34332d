// How many packets stand behind a stage's repeats of the same bytes, by what an earlier stage saw leave.
//
// If one packet left, every repeat is a copy, however late and by whichever carrier. If close twins left, a sighting
// by another probe may be a copy of either, and is taken for neither.
#pragma once

#include "match/fate/twins/survey.h"

namespace sojourn::match {

class Origins {
 public:
  /// Both must outlive this.
  Origins(Window& window, Survey& survey) : window_(window), survey_(survey) {}

  /// Comes first, with the groups that are not plain. A copy that the WAN held up since before the window would be
  /// counted again, so this says whether slots() now reach further back.
  bool look_back_for_copies(std::span<const Group* const> others);
  [[nodiscard]] SlotRange slots() const { return window_.deep_slots(memory_); }

  enum class Repeat : uint8_t { no, copy, unclear };
  /// Whether the group's sightings in the second repeat some from before it, and nothing has left lately for them.
  [[nodiscard]] Repeat overdue(const Group& group);

  /// Whether a stage before the near one vouches that only one packet had the group's bytes.
  [[nodiscard]] bool left_once(const Group& group);
  /// Whether one hand-off saw the bytes leave again, later, though the source site is not seen to make such copies.
  [[nodiscard]] bool may_be_missed_twins(const Group& group);
  /// For a segment behind the WAN: whether the bytes left by several carriers at once.
  [[nodiscard]] bool took_several_carriers(const Group& group);
  /// For such bytes, and each of their near `passages`: the index of the first that the carriers' usual delays trace to
  /// the same departure. Unset if they trace it to none.
  [[nodiscard]] std::vector<std::optional<size_t>> first_copies(const Group& group, const Sighting& kind,
                                                                std::span<const Passage> passages);
  /// For a segment that ends where the carriers have met again: whether one sender's copy over a slower carrier may
  /// pass there for a later sender.
  [[nodiscard]] bool copies_may_pass_for_twins(const Group& group, std::span<const Passage> senders);
  /// The same for a pair's two arrivals, where no neighbours show which delays are usual.
  [[nodiscard]] bool may_be_one_twins_copies(const Group& group, std::span<const Passage> senders);
  /// Whether the stage's probes each get a copy of their own, and twins left too close together to tell whose.
  [[nodiscard]] bool twins_mingle(const Group& group, Stage stage);
  /// Replaces `passages` with the packets of one kind that passed a stage.
  void find_passages(const Group& group, Stage stage, const Sighting& kind, std::vector<Passage>& passages) {
    match::find_passages(window_, group, stage, kind, survey_.habits(stage), twins_mingle(group, stage), passages);
  }
  /// Whether nearly all of a flow's packets pass several of a stage's probes at once.
  [[nodiscard]] bool is_mirrored(Stage stage, FlowId flow);

 private:
  enum class Word : uint8_t { none, likely, firm };
  /// How well a stage kept watch over the window.
  struct Watch {
    Spells blind;
    bool has_strangers = false;
  };

  [[nodiscard]] bool are_side_by_side(Stage stage, std::span<const Sighting> sightings);
  [[nodiscard]] bool has_one_each(Stage stage, std::span<const Sighting> sightings);
  /// Its deep slots must have been required.
  [[nodiscard]] const Watch& watch_of(Stage stage);
  [[nodiscard]] Word word_of(Stage stage, Time from, Time to);
  [[nodiscard]] bool are_images(const Group& group, Stage stage, std::span<const Sighting> sightings);
  [[nodiscard]] bool came_by_each_carrier(Time left, std::span<const Sighting> near);
  [[nodiscard]] bool passed_several_at_once(const Group& group, Stage handoffs);
  /// The packets that left the stage before the WAN, each with its copies on all carriers.
  [[nodiscard]] std::vector<Passage> departures(const Group& group, const Sighting& kind);
  /// From that stage.
  [[nodiscard]] const Custom& delays_to(Node node);
  [[nodiscard]] bool has_separate_ways(Stage stage);

  Window& window_;
  Survey& survey_;
  Time memory_ = 0;
  std::array<std::optional<bool>, stage_count> separate_;
  std::array<std::optional<Watch>, stage_count> watches_;
  std::optional<size_t> site_repeats_;
  std::array<std::optional<FlowSet>, stage_count> mirrored_;
  std::vector<Custom> carriers_delays_;  // To each near probe.
  std::vector<Passage> passages_;
};

}  // namespace sojourn::match
