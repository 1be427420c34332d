// The packets of a window that its near stage's blindness does not concern, and which can therefore stay plain.
#pragma once

#include "match/fate/twins/survey.h"

namespace sojourn::match {

class Bystanders {
 public:
  /// The segment's neighbours must have all their witnesses.
  Bystanders(const Window& window, Survey& survey) : window_(window), survey_(survey) {}

  /// For a group's only sender and arrival: true if it took a usual delay, and no unseen twin or copy is suspected.
  [[nodiscard]] bool include(const Group& group, const Sighting& sent, const Sighting& arrival);

 private:
  /// What all packets between some probes have in common.
  struct Way {
    NodeSet nodes = 0;
    const Custom* custom = nullptr;
    Spread shaded;  ///< The times at which an arrival may have to do with a blind spell.
  };

  const Way& way_between(NodeSet nodes);

  const Window& window_;
  Survey& survey_;
  Leg* leg_ = nullptr;  // Making it may ask for more input, so that waits for the first packet.
  std::vector<Way> ways_;
};

}  // namespace sojourn::match
